//! Where parcels arrive.
//!
//! A parcel that nobody takes is not refused at once. Its node's order may be yet to come. Or that node's part has failed, and
//! the coordinator is to hear why from there, and not of a refusal from elsewhere.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use bytes::Bytes;
use exact::{Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::broken;

/// An order may be long on its way, since it can carry a join's whole side. A failed attempt is ended sooner, by its coordinator.
const UNTAKEN_FOR_MAX: Duration = Duration::from_secs(300);
const SUCCESSES_KEPT: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct AttemptId {
    /// Drawn at random.
    pub exchange: u64,
    /// Only the latest attempt at an exchange is waited for.
    pub number: u32,
}

/// What is written on a parcel.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Label {
    pub attempt: AttemptId,
    pub hop: usize,
    pub from: usize,
    /// How many have come before it along its lane.
    pub number: u64,
    pub is_last: bool,
}

/// What is in a parcel. A row has its shard in a last column.
pub(super) enum Cargo {
    /// It stays on its node.
    Rows(RecordBatch),
    /// Arrow's stream of the same. No bytes are no rows.
    Encoded(Bytes),
}

impl Cargo {
    fn unpack(self) -> Result<Vec<RecordBatch>> {
        match self {
            Cargo::Rows(rows) => Ok(vec![rows]),
            Cargo::Encoded(bytes) if bytes.is_empty() => Ok(vec![]),
            Cargo::Encoded(bytes) => {
                StreamReader::try_new(&bytes[..], None).and_then(Iterator::collect).map_err(Error::internal)
            }
        }
    }
}

/// One node's, for all attempts in which it has a part.
#[derive(Default)]
pub(crate) struct Inboxes {
    open: watch::Sender<HashMap<AttemptId, Arc<Inbox>>>,
    /// The latest that have taken all their parcels. A sender may not have heard so.
    succeeded: parking_lot::Mutex<VecDeque<AttemptId>>,
}

struct Inbox {
    /// By hop and sender.
    lanes: HashMap<(usize, usize), Mutex<Lane>>,
    superseded: CancellationToken,
}

struct Lane {
    taken: u64,
    /// That of all the hop's lanes. It tells whether a parcel is a lane's last.
    reader: mpsc::Sender<(Cargo, bool)>,
}

/// An inbox is open for as long as this is kept.
pub(super) struct Open<'a> {
    inboxes: &'a Inboxes,
    attempt: AttemptId,
    /// An attempt may not hear that it was given up, if the node that called this one is silent. It would keep its permits.
    pub superseded: CancellationToken,
}

/// The rows that one hop brings. They end only when all have come.
pub(super) type Incoming = BoxStream<'static, Result<RecordBatch>>;

impl Inboxes {
    /// Begins to take parcels from these sources, which are given for each hop.
    pub(super) fn open(&self, attempt: AttemptId, sources: Vec<Vec<usize>>) -> Result<(Open<'_>, Vec<Incoming>)> {
        let (mut lanes, mut hops) = (HashMap::new(), vec![]);
        for (hop, sources) in sources.into_iter().enumerate() {
            let (reader, parcels) = mpsc::channel(1);
            hops.push(incoming(parcels, sources.len()));
            let lane = |from| ((hop, from), Mutex::new(Lane { taken: 0, reader: reader.clone() }));
            lanes.extend(sources.into_iter().map(lane));
        }
        let superseded = CancellationToken::new();
        let is_latest = self.open.send_if_modified(|all| {
            let others = || all.iter().filter(|(other, _)| other.exchange == attempt.exchange);
            if others().any(|(other, _)| other.number >= attempt.number) {
                return false;
            }
            others().for_each(|(_, earlier)| earlier.superseded.cancel());
            all.insert(attempt, Arc::new(Inbox { lanes, superseded: superseded.clone() }));
            true
        });
        if is_latest { Ok((Open { inboxes: self, attempt, superseded }, hops)) } else { Err(given_up()) }
    }

    /// Returns when the parcel has been taken. One that comes twice counts once.
    pub(super) async fn deliver(&self, label: Label, cargo: Cargo) -> Result<()> {
        let Some(inbox) = timeout(UNTAKEN_FOR_MAX, self.of(label.attempt)).await.map_err(|_| given_up())? else {
            return Ok(());
        };
        let lane = inbox.lanes.get(&(label.hop, label.from)).ok_or_else(|| broken("some came along no lane"))?;
        let mut lane = lane.lock().await;
        if label.number > lane.taken {
            return Err(broken("some were lost on their way"));
        }
        if label.number == lane.taken {
            if lane.reader.send((cargo, label.is_last)).await.is_err() {
                sleep(UNTAKEN_FOR_MAX).await;
                return Err(given_up());
            }
            lane.taken += 1;
        }
        Ok(())
    }

    /// Waits for the attempt's inbox. There is none if it has taken all.
    async fn of(&self, attempt: AttemptId) -> Option<Arc<Inbox>> {
        let mut open = self.open.subscribe();
        let known = open.wait_for(|open| open.contains_key(&attempt) || self.succeeded.lock().contains(&attempt));
        known.await.expect("the inboxes are there").get(&attempt).cloned()
    }
}

impl Open<'_> {
    /// Closes it once all its rows have been read.
    pub fn succeed(self) {
        let mut succeeded = self.inboxes.succeeded.lock();
        succeeded.push_front(self.attempt);
        succeeded.truncate(SUCCESSES_KEPT);
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.inboxes.open.send_modify(|all| drop(all.remove(&self.attempt)));
    }
}

fn incoming(parcels: mpsc::Receiver<(Cargo, bool)>, lanes: usize) -> Incoming {
    let parcels = stream::try_unfold((parcels, lanes), async |(mut parcels, unended)| {
        if unended == 0 {
            return Result::Ok(None);
        }
        // The senders may never keep it waiting, and other work shares this thread.
        tokio::task::yield_now().await;
        let (cargo, is_last) = parcels.recv().await.ok_or_else(given_up)?;
        Ok(Some((stream::iter(cargo.unpack()?).map(Ok), (parcels, unended - usize::from(is_last)))))
    });
    parcels.map_err(|error: Error| error).try_flatten().boxed()
}

pub(super) fn given_up() -> Error {
    broken("nobody waits for them")
}
