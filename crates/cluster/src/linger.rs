//! Work that outlives the relay that asked for it.
//!
//! A relay that dies or stalls is replaced by another, which gives its cell the same orders. Running them again would
//! double the work just when there is too much of it. So an order that came through a relay is run once, for all who ask,
//! and its result is kept for a while. Long work also runs on without a caller, until the coordinator says that the
//! gather is over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::gather::Ran;
use crate::message::Request;
use crate::node::Node;
use crate::peers::Patience;
use crate::{Pace, Result, Shard};

struct Grace {
    /// How long work runs without a caller.
    runs_on_for: Duration,
    /// How long a result is kept, if it is no larger than `kept_bytes_max`.
    kept_for: Duration,
    kept_bytes_max: usize,
}

/// Either is long enough for a relay to be given up.
const INTERACTIVE: Grace =
    Grace { runs_on_for: Duration::ZERO, kept_for: Duration::from_secs(2), kept_bytes_max: 256 << 10 };
const LONG: Grace =
    Grace { runs_on_for: Duration::from_secs(12), kept_for: Duration::from_secs(600), kept_bytes_max: 16 << 20 };

/// The coordinator's incarnation, and a count.
pub(crate) type GatherId = (u64, u64);

#[derive(Default)]
pub(crate) struct Lingering {
    begun: AtomicU64,
    orders: Mutex<BTreeMap<(GatherId, Vec<Shard>), Kept>>,
}

#[derive(Clone)]
struct Kept {
    work: Shared<BoxFuture<'static, Result<Ran>>>,
    /// Each caller holds a receiver.
    callers: watch::Sender<()>,
    stop: CancellationToken,
}

/// Names a gather. If that is long, dropping this ends its lingering work on every node.
pub(crate) struct Leash {
    pub id: GatherId,
    pace: Pace,
    node: Arc<Node>,
}

impl Drop for Leash {
    fn drop(&mut self) {
        if self.pace == Pace::Interactive {
            return;
        }
        let (node, id) = (self.node.clone(), self.id);
        self.node.spawn(async move {
            let view = node.view();
            let requests = view.map.up().map(|node| (node, Request::Forget(id))).collect();
            node.survey(&view, requests, Patience::Ordinary.duration()).await;
        });
    }
}

impl Node {
    pub fn leash(self: &Arc<Self>, pace: Pace) -> Leash {
        let count = self.lingering.begun.fetch_add(1, Ordering::Relaxed);
        Leash { id: (self.settings.incarnation, count), pace, node: self.clone() }
    }

    /// Does the work, unless it is being done or has been.
    pub async fn linger(
        self: &Arc<Self>,
        key: (GatherId, Vec<Shard>),
        pace: Pace,
        work: BoxFuture<'static, Result<Ran>>,
    ) -> Result<Ran> {
        let new = Kept { work: work.shared(), callers: watch::Sender::new(()), stop: CancellationToken::new() };
        let kept = self.lingering.orders.lock().entry(key.clone()).or_insert_with(|| new.clone()).clone();
        let (work, _calling) = (kept.work.clone(), kept.callers.subscribe());
        if kept.work.ptr_eq(&new.work) {
            let (node, grace) = (self.clone(), if pace == Pace::Long { LONG } else { INTERACTIVE });
            self.spawn(async move {
                kept.stop.run_until_cancelled(kept.drive(grace)).await;
                node.lingering.orders.lock().remove(&key);
            });
        }
        work.await
    }

    pub fn forget(&self, gather: GatherId) {
        self.lingering
            .orders
            .lock()
            .iter()
            .filter(|((id, _), _)| *id == gather)
            .for_each(|(_, kept)| kept.stop.cancel());
    }
}

impl Kept {
    /// Returns when the work is no longer worth keeping.
    async fn drive(&self, grace: Grace) {
        let unwanted = async {
            while !self.callers.is_closed() {
                self.callers.closed().await;
                sleep(grace.runs_on_for).await;
            }
        };
        tokio::select! {
            biased;
            ran = self.work.clone() => {
                if ran.is_ok_and(|ran| ran.outputs.iter().map(Bytes::len).sum::<usize>() <= grace.kept_bytes_max) {
                    sleep(grace.kept_for).await;
                }
            }
            () = unwanted => {}
        }
    }
}
