//! Watching the nodes of work that needs them all: each one's process and disk, and the link between every two.
//!
//! The coordinator sees only its own links. So it keeps a request open at each node, which answers when it has lost touch
//! with another, or its disk has stopped. Like all silence that is a guess, which costs only work that is done twice.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::disk::Disk;
use crate::transport::latency::{PingTimeout, listen_for};
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;

/// The addresses of a node that is silent or stalled, or of the two ends of a cut link. To do without one of them mends it.
pub type Fault = BTreeSet<String>;

/// Among more nodes, links are not watched: each would send hundreds of pings a second.
const LINKED_NODES_MAX: usize = 48;
/// A cut link may be one of many of the same node. The others show within this time.
const OTHER_LINKS_WITHIN: Duration = Duration::from_millis(150);
/// A peer that was silent before has only so long to answer.
const SUSPECT_PING_TIMEOUT: Duration = Duration::from_millis(100);
const LOOK_AT_DISK_EVERY: Duration = Duration::from_millis(100);
/// A disk is stalled if it gets no write done in this time.
const STALLED_AFTER: Duration = Duration::from_millis(400);

/// A fault that is there at the start of a look shows within this time.
const LOOK_LASTS: Duration = Duration::from_millis(800);
const BETWEEN_LOOKS_MIN: Duration = Duration::from_millis(150);
/// One that has shown and is still there shows again within this, and a new one does not.
const SHOWS_AGAIN_WITHIN: Duration = Duration::from_millis(350);
const CUT_LASTS_MIN: Duration = Duration::from_millis(1100);
/// A busy disk may hesitate for seconds.
const STALL_LASTS_MIN: Duration = Duration::from_secs(3);

pub(crate) struct Lookout {
    peers: Arc<Peers>,
    disk: Arc<dyn Disk>,
    /// The one that is under way, for all who watch.
    probe: Arc<Mutex<Option<Probe>>>,
}

struct Probe {
    /// The disk's, and since when it has been that.
    progress: u64,
    since: Instant,
}

impl Lookout {
    pub fn new(peers: &Arc<Peers>, disk: &Arc<dyn Disk>) -> Lookout {
        Lookout { peers: peers.clone(), disk: disk.clone(), probe: Arc::default() }
    }

    /// Returns when there are faults among these nodes.
    pub async fn faults_among(&self, nodes: &BTreeSet<String>) -> BTreeSet<Fault> {
        let linked = if nodes.len() <= LINKED_NODES_MAX { nodes.clone() } else { BTreeSet::new() };
        let mut reports: FuturesUnordered<_> = nodes.iter().map(|node| self.faults_at(node, &linked)).collect();
        let Some(mut faults) = reports.next().await else { return pending().await };
        let deadline = Instant::now() + OTHER_LINKS_WITHIN;
        while faults.iter().all(|fault| fault.len() > 1)
            && let Ok(Some(more)) = timeout_at(deadline, reports.next()).await
        {
            faults.extend(more);
        }
        faults
    }

    /// Returns faults that have lasted about as long as there had been none before, counted from the call. It looks ever more
    /// seldom, so long work pays for few probes.
    pub async fn lasting_faults_among(&self, nodes: &BTreeSet<String>) -> BTreeSet<Fault> {
        let began = Instant::now();
        loop {
            sleep(BETWEEN_LOOKS_MIN.max(began.elapsed() / 4)).await;
            let looked = Instant::now();
            let if_lasting = |fault: Fault| async move {
                let least = if fault.len() > 1 { CUT_LASTS_MIN } else { STALL_LASTS_MIN };
                loop {
                    sleep(LOOK_AT_DISK_EVERY).await;
                    timeout(SHOWS_AGAIN_WITHIN, self.faults_among(&fault)).await.ok()?.get(&fault)?;
                    if looked.elapsed() >= least.max(looked - began) {
                        return Some(fault);
                    }
                }
            };
            let found = timeout(LOOK_LASTS, self.faults_among(nodes)).await.unwrap_or_default();
            let lasting = BTreeSet::from_iter(join_all(found.into_iter().map(if_lasting)).await.into_iter().flatten());
            if !lasting.is_empty() {
                return lasting;
            }
        }
    }

    async fn faults_at(&self, node: &str, linked: &BTreeSet<String>) -> BTreeSet<Fault> {
        let report = async {
            match self.peers.call(node, Request::Watch(linked.clone())).await {
                Ok(Reply::Faults(faults)) => faults,
                // A call that fails is left to the ping.
                _ => pending().await,
            }
        };
        tokio::select! {
            biased;
            faults = report => faults,
            () = self.peers.silence(node, PingTimeout::Short.duration()) => [[node.to_owned()].into()].into(),
        }
    }

    /// Returns when this node's disk is stalled, or some of the others are out of its reach.
    pub async fn watch(&self, others: &BTreeSet<String>) -> BTreeSet<Fault> {
        let me = &self.peers.context.settings.address;
        let cut = async |other: &String| {
            self.lost_touch(other).await;
            Fault::from([me.clone(), other.clone()])
        };
        let mut cuts: FuturesUnordered<_> = others.iter().map(cut).collect();
        tokio::select! {
            biased;
            () = self.stall() => [[me.clone()].into()].into(),
            Some(first) = cuts.next() => std::iter::from_fn(|| cuts.next().now_or_never()?).chain([first]).collect(),
        }
    }

    async fn lost_touch(&self, other: &str) {
        let ping = || listen_for(SUSPECT_PING_TIMEOUT, self.peers.call(other, Request::Ping));
        if !self.peers.is_suspect(other) || matches!(ping().await, Some(Ok(_))) {
            self.peers.silence(other, PingTimeout::Short.duration()).await;
        }
    }

    /// Work that is over at once costs no probe.
    async fn stall(&self) {
        while !self.is_stalled() {
            sleep(LOOK_AT_DISK_EVERY).await;
            self.begin_probe();
        }
    }

    fn is_stalled(&self) -> bool {
        let progress = self.disk.progress();
        self.probe.lock().as_mut().is_some_and(|probe| {
            if probe.progress != progress {
                *probe = Probe { progress, since: Instant::now() };
            }
            probe.since.elapsed() >= STALLED_AFTER
        })
    }

    fn begin_probe(&self) {
        let mut probe = self.probe.lock();
        if probe.is_none() {
            *probe = Some(Probe { progress: self.disk.progress(), since: Instant::now() });
            let (disk, probe) = (self.disk.clone(), self.probe.clone());
            self.peers.context.spawn(async move {
                // A disk that gives errors fails the work itself.
                drop(disk.probe().await);
                *probe.lock() = None;
            });
        }
    }
}
