//! Only one process at a time holds an address's lease.
//!
//! A machine that hangs may be replaced under its name, and wake later. Notices then reach only one of the two, so the
//! other must have no lease. Each heartbeat therefore names its process, and is a compare-and-swap on the one before.
//! A process that finds another's heartbeat takes its place only when that other can hold no lease: it is known to be
//! dead, it is marked down, or it has been silent for a whole lease. If it goes on instead, the finder must exit.

use tokio::time::{Instant, sleep};

use super::lease::CatalogClient;
use super::record::{self, Heartbeat, Revision};
use super::{Outcome, Read, Transaction};
use crate::context::RETRY_AFTER;
use crate::placement::Map;
use crate::{Error, Result};

/// One heartbeat may be the late copy of a dead process's. So many show a living one.
const HEARTBEATS_OF_A_TWIN: u32 = 3;

/// What a process knows of the heartbeat under its address.
#[derive(Default)]
pub(super) struct Tenure {
    /// Those of its own last heartbeat.
    stamp: Revision,
    number: u64,
    rival: Option<Rival>,
}

struct Rival {
    stamp: Revision,
    since: Instant,
    heartbeats: u32,
}

impl CatalogClient {
    /// Returns an outcome, with `reads`, in which this very heartbeat is the address's. It is sent if need be.
    pub(super) async fn read_under_heartbeat(
        &self,
        tenure: &mut Tenure,
        ours: &Heartbeat,
        reads: &Transaction,
    ) -> Result<Outcome> {
        let key = record::heartbeat_key(&self.context.settings.address);
        if tenure.number == ours.number {
            let outcome = self.ask(&reads.clone().read(Read::Stamp, &key)).await?;
            // A twin may have taken over since it was sent, and it is the twin that the map then has as up.
            if outcome.stamp(&key) == tenure.stamp {
                return Ok(outcome);
            }
        }
        let mut conditions = reads.clone().expect(&key, tenure.stamp);
        loop {
            let outcome = self.ask(&conditions.put(&key, ours).read(Read::Key, &key)).await?;
            let found: Option<Heartbeat> = outcome.get(&key).unwrap_or_default();
            if found.as_ref().is_some_and(|found| found.process != ours.process) {
                conditions = Box::pin(self.outlast_rival(tenure, &key, reads)).await?;
                continue;
            }
            *tenure = Tenure { stamp: outcome.stamp(&key), number: found.map_or(0, |found| found.number), rival: None };
            if tenure.number == ours.number {
                return Ok(outcome);
            }
            conditions = reads.clone().expect(&key, tenure.stamp);
        }
    }

    /// Adds to a transaction the conditions under which no other process holds the address's lease, once there are such.
    async fn outlast_rival(&self, tenure: &mut Tenure, key: &str, reads: &Transaction) -> Result<Transaction> {
        let settings = &self.context.settings;
        loop {
            let outcome = self.ask(&Transaction::default().read(Read::Key, key).read(Read::Key, record::MAP)).await?;
            let stamp = outcome.stamp(key);
            let unchanged = reads.clone().expect(key, stamp);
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
            } else if rival.since.elapsed() > map.lease() {
                return Ok(unchanged);
            }
            sleep(RETRY_AFTER.max(map.heartbeat() / 8)).await;
        }
    }
}
