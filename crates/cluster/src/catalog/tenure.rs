//! Only one process at a time holds an address's lease.
//!
//! A machine that hangs may be replaced under its name, and wake later. Notices then reach only one of the two, so the
//! other must have no lease. Each heartbeat therefore names its process, and is a compare-and-swap on the one before.
//! A process that finds another's heartbeat takes its place only when that other can hold no lease: it is known to be
//! dead, it is marked down, or it has been silent for a whole lease. If it goes on instead, the finder must exit.

use tokio::time::{Instant, sleep};

use super::lease::CatalogClient;
use super::record::{self, Heartbeat, Revision};
use super::trust::Viewing;
use super::{Outcome, Read, Transaction};
use crate::placement::{HEARTBEAT, LEASE, Map};
use crate::{Error, Result};

/// One heartbeat may be the late copy of a dead process's. So many show a living one.
const HEARTBEATS_OF_A_TWIN: u32 = 3;

/// What a process knows of the heartbeat under its address.
#[derive(Default)]
pub(super) struct Tenure {
    /// That of its own last heartbeat.
    stamp: Revision,
    rival: Option<Rival>,
}

struct Rival {
    stamp: Revision,
    since: Instant,
    heartbeats: u32,
}

impl CatalogClient {
    /// Sends a heartbeat until an outcome shows that very one as the address's. Gives that, and the digest of its state.
    pub(super) async fn send_heartbeat(
        &self,
        tenure: &mut Tenure,
        ours: &Heartbeat,
        viewing: Viewing,
    ) -> Result<(Outcome, Option<u64>)> {
        let key = record::heartbeat_key(&self.context.settings.address);
        let mut conditions = Transaction::default().expect(&key, tenure.stamp);
        loop {
            let (outcome, state) =
                self.ask_with(&conditions.put(&key, ours).read(Read::Key, &key), Some(viewing)).await?;
            let found: Option<Heartbeat> = outcome.get(&key).unwrap_or_default();
            if found.as_ref().is_some_and(|found| found.process != ours.process) {
                conditions = Box::pin(self.outlast_rival(tenure, &key, outcome)).await?;
                continue;
            }
            *tenure = Tenure { stamp: outcome.stamp(&key), rival: None };
            if found.is_some_and(|found| found.number == ours.number) {
                return Ok((outcome, state));
            }
            conditions = Transaction::default().expect(&key, tenure.stamp);
        }
    }

    /// The conditions under which no other process holds the address's lease, once there are such. The outcome has the
    /// heartbeat and the map.
    async fn outlast_rival(&self, tenure: &mut Tenure, key: &str, mut outcome: Outcome) -> Result<Transaction> {
        let settings = &self.context.settings;
        loop {
            let stamp = outcome.stamp(key);
            let unchanged = Transaction::default().expect(key, stamp);
            let found: Option<Heartbeat> = outcome.get(key).unwrap_or_default();
            let has_our_lock =
                |found: Heartbeat| found.process.is_some_and(|it| it.folder_lock == settings.folder_lock);
            if settings.folder_lock.is_none() || found.is_none_or(has_our_lock) {
                return Ok(unchanged);
            }
            let map: Map = outcome.get(record::MAP)?.unwrap_or_default();
            if map.find(&settings.address).is_none_or(|member| !map.members[&member].is_up()) {
                return Ok(unchanged.expect(record::MAP, outcome.stamp(record::MAP)));
            }
            let rival = tenure.rival.get_or_insert(Rival { stamp, since: Instant::now(), heartbeats: 0 });
            if rival.stamp != stamp {
                *rival = Rival { stamp, since: Instant::now(), heartbeats: rival.heartbeats + 1 };
            }
            if rival.heartbeats >= HEARTBEATS_OF_A_TWIN {
                let address = &settings.address;
                let error =
                    Error::Invalid(format!("another process is running as node {address}; stop one of the two"));
                self.context.fail(error.clone());
                return Err(error);
            } else if rival.since.elapsed() > LEASE {
                return Ok(unchanged);
            }
            // After a power cut, every node is here at once.
            sleep((HEARTBEAT / 2).min(LEASE.saturating_sub(rival.since.elapsed()))).await;
            let look = Transaction::default().read(Read::Key, key);
            (outcome, _) = self.ask_with(&look, Some(Viewing::Map { is_urgent: false })).await?;
        }
    }
}
