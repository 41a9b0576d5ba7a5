//! Keeping the files of a catalog that may have gone on elsewhere.
//!
//! An operator may recover the catalog from any voter's log, also beyond a cut, and may later keep either side (`voters::dispute`).
//! The names of the side that is kept then list files from before the two parted, and all copies of some lie on the other.
//!
//! Neither side can see the other. So while a member is away that may be on another, the controller holds what had a name at their
//! *parting*, as a reader would. That is never more than the cluster stored then. It ends when the member is back or is ordered to
//! retire, and for no other reason: a purge says that it is not done (`erasure`), and a full disk stays full.
//!
//! A voter's etcd may lag behind its node, or outlive it. So only the etcd's own word counts: its log ends somewhere from the last
//! revision that it has shown, up to the one by which it has shown no progress for a lease ([`Logs`]).
//!
//! A recovered catalog may also lack changes that the other side has. Each node keeps those files by itself (`replication::given_up`,
//! `replication::undecided`). And a log may end outside its parting, so the side to keep is looked over first (`replication::inventory`).

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Segment;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record::{Heartbeat, Revision};
use crate::placement::{HEARTBEAT, LEASE};

/// The revisions between which another catalog may have branched off from this one.
#[derive(Clone, Copy)]
pub(super) struct Parting {
    pub earliest: Revision,
    pub latest: Revision,
}

impl Parting {
    /// Whether that catalog may name a manifest which this one has superseded at that revision.
    pub fn may_name(&self, manifest: Segment, superseded: Revision) -> bool {
        manifest.write().0 < self.latest && superseded > self.earliest
    }
}

/// What the controller knows of the voters' logs, by their nodes' addresses.
#[derive(Default)]
pub(super) struct Logs(BTreeMap<String, Log>);

struct Log {
    /// The revision that it is known to have.
    reach: Revision,
    /// When that last changed, or the controller had reason to start counting afresh.
    since: Instant,
    /// The revision at which the controller first found that longer ago than a lease.
    stalled_by: Option<Revision>,
    /// What its etcd has shown the controller itself, since its node's last heartbeat.
    shown: Arc<Mutex<Revision>>,
}

impl Logs {
    /// Takes the last heartbeat of each member that stays, with its time, as the catalog had them at this revision. Asks the
    /// voters whose nodes are late, for a later call.
    pub fn follow<'a>(
        &mut self,
        catalog: &CatalogClient,
        revision: Revision,
        members: impl Iterator<Item = (&'a String, &'a Heartbeat, Instant)>,
    ) {
        let mut before = std::mem::take(&mut self.0);
        for (address, heartbeat, heard) in members.filter(|(_, it, _)| it.votes || it.has_an_empty_seat) {
            let told = heartbeat.logged.unwrap_or(heartbeat.seen);
            let new = || Log { reach: told, since: heard, stalled_by: None, shown: Arc::default() };
            let mut log = before.remove(address).unwrap_or_else(new);
            if heard.elapsed() > 2 * HEARTBEAT {
                let (backend, voter, shown) = (catalog.backend.clone(), address.clone(), log.shown.clone());
                catalog.context.spawn(async move {
                    if backend.has_caught_up(&voter).await {
                        *shown.lock() = revision;
                    }
                });
            } else {
                log.shown = Arc::default();
            }
            let reach = told.max(*log.shown.lock());
            if reach != log.reach {
                (log.reach, log.since, log.stalled_by) = (reach, Instant::now(), None);
            }
            log.stalled_by = log.stalled_by.or((log.since.elapsed() > LEASE).then_some(revision));
            self.0.insert(address.clone(), log);
        }
    }

    /// While the catalog or the controller was away, a want of progress meant nothing.
    pub fn count_afresh(&mut self) {
        self.0.values_mut().for_each(|log| log.since = Instant::now());
    }

    /// The revision that every log has which still grows. Nothing that was superseded later may go yet.
    pub fn reached_by_all(&self) -> Revision {
        self.0.values().filter(|log| log.stalled_by.is_none()).map(|log| log.reach).min().unwrap_or(Revision::MAX)
    }

    /// Where the catalog may have been recovered from one of the others.
    pub fn partings(&self) -> Vec<Parting> {
        self.0.values().filter_map(|log| Some(Parting { earliest: log.reach, latest: log.stalled_by? })).collect()
    }
}
