//! A node counts as well only if its process lasts and its disk works, not because it answers pings.
//!
//! The watchdog probes the disk. Until it has worked for a while without a break, which it has not in a new process,
//! the node's heartbeats call it *unsteady*. A node that stays so loses its shards, as a silent one does. A disk that
//! does not answer at all would also hold up whoever asks the node for anything, so the node then falls silent.
//! One that reaches the catalog but not its placement group can fetch no copy, and is unsteady too. So is one that takes no calls.
//!
//! A machine that is merely overloaded or paused must not be taken for one with a failed disk. So a stall is counted
//! in ticks that this process was given, and begins anew whenever the disk gets any write done.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::links::Links;
use crate::Result;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record::{Fitness, Revision};
use crate::disk::Disk;
use crate::placement::COPIES;
use crate::replication::repair::Repair;
use crate::transport::peers::Peers;

const PROBE_EVERY: Duration = Duration::from_secs(2);
const STEADY_AFTER: Duration = Duration::from_secs(8);
const TICK: Duration = Duration::from_millis(500);
const STALLED_AFTER_TICKS: u32 = 30;
/// In a row. By then nodes that have died are marked down, or the view has grown too old to judge by.
const CUT_OFF_AFTER_PROBES: u32 = 10;

pub(crate) struct Watchdog {
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    links: Arc<Links>,
    repair: Arc<Repair>,
    /// Replaced when the disk answers again.
    stalled: Mutex<CancellationToken>,
}

impl Watchdog {
    pub fn new(
        disk: &Arc<dyn Disk>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
        links: &Arc<Links>,
        repair: &Arc<Repair>,
    ) -> Arc<Watchdog> {
        Arc::new(Watchdog {
            disk: disk.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            links: links.clone(),
            repair: repair.clone(),
            stalled: Mutex::default(),
        })
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled.lock().is_cancelled()
    }

    /// Gives up the work if the disk is stalled, or as soon as it is.
    pub async fn unless_stalled<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let stalled = self.stalled.lock().clone();
        stalled.run_until_cancelled(work).await
    }

    pub async fn keep_watching(self: Arc<Self>) {
        let mut works_since = Instant::now();
        let mut cut_off_probes = 0;
        loop {
            let moved_bytes = self.disk.moved_bytes();
            sleep(PROBE_EVERY).await;
            // Nobody could take a lone node's place.
            if self.catalog.view().map.members.len() > 1
                && let Err(error) = self.probe(moved_bytes).await
            {
                tracing::error!(%error, "this node's disk has failed, so other nodes will take its shards");
                works_since = Instant::now();
                self.fail();
            }
            let silent = self.silent_majority();
            cut_off_probes = if silent.is_some() { cut_off_probes + 1 } else { 0 };
            if cut_off_probes == CUT_OFF_AFTER_PROBES {
                self.report_cut(silent.unwrap_or_default()).await;
            }
            self.catalog.context.standing.lock().is_unsteady = works_since.elapsed() < STEADY_AFTER
                || cut_off_probes >= CUT_OFF_AFTER_PROBES
                || self.links.are_one_way();
        }
    }

    /// One or two neighbours may just as well be silent for their own stalled disks, and the catalog's lead must not go to them.
    /// No shard leaves this node then: they are unsteady too, and so too few nodes are well.
    async fn report_cut(&self, silent: usize) {
        if silent < COPIES {
            return tracing::warn!(
                "this node reaches the catalog but few of its neighbours: either their disks have stalled, or it is cut off"
            );
        }
        tracing::error!("this node reaches the catalog but few of its neighbours, which will take its shards");
        // Only the leader's node replaces lost voters. Once, since the heir may be cut off too.
        self.catalog.backend.hand_over().await;
    }

    /// How many of the other nodes of its group that hold a lease are silent to this one, if most are. Without a recent view,
    /// they may have died with the catalog.
    fn silent_majority(&self) -> Option<usize> {
        let view = self.catalog.view();
        let me = view.me.filter(|_| self.catalog.vouches_until(Revision::MAX).is_some())?;
        let mut others = view.map.group(view.map.members[&me].group, 0);
        others.retain(|other| *other != me && view.map.members[other].is_up());
        let silent = others.iter().filter(|other| self.peers.suspicion(&view.map, **other) > 0).count();
        (2 * silent > others.len()).then_some(silent)
    }

    /// `moved_bytes` are the disk's at the end of the probe before.
    async fn probe(&self, moved_bytes: i64) -> Result<()> {
        let mut probe = pin!(async {
            self.catalog.context.pulse.watch_write(0, self.disk.probe()).await?;
            // A listing is too dear for every probe, but without one this node makes no copies.
            if self.repair.cannot_list() { self.disk.list().await.map(drop) } else { Ok(()) }
        });
        let mut progress = self.disk.progress();
        let (mut ticks, mut idle_ticks) = (0, 0);
        while idle_ticks < STALLED_AFTER_TICKS {
            if let Ok(outcome) = timeout(TICK, &mut probe).await {
                let moved_bytes = self.disk.moved_bytes() - moved_bytes;
                self.catalog.context.pulse.pace.note_probe(PROBE_EVERY, TICK * ticks, moved_bytes);
                return outcome;
            }
            ticks += 1;
            let before = std::mem::replace(&mut progress, self.disk.progress());
            idle_ticks = if progress == before { idle_ticks + 1 } else { 0 };
        }
        tracing::error!("this node's disk does not answer, so the node takes no requests until it does");
        self.stalled.lock().cancel();
        while timeout(TICK, &mut probe).await.is_err() {
            self.fail();
        }
        *self.stalled.lock() = CancellationToken::new();
        Err(crate::Error::Io("it has been stalled".into()))
    }

    fn fail(&self) {
        self.catalog.context.standing.lock().is_unsteady = true;
        // A retiring node that cannot look at its disk leaves as a dead one does, when the others lack nothing.
        let view = self.catalog.view();
        match view.me.map(|me| &view.map.members[&me]) {
            Some(me) if me.retiring && me.is_ailing => self.catalog.set_fitness(Fitness::Leaving),
            None if self.catalog.is_struck_off(&view) => self.repair.drained.cancel(),
            _ => {}
        }
    }
}
