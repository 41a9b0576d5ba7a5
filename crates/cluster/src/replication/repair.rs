//! Each node makes its own disk match the catalog: it fetches what it owes, sheds what others now hold,
//! and collects what nothing names.
//!
//! Collection cannot race with a commit. A segment carries the number of the write that staged it, which
//! is the catalog's revision when that write began. A view at that revision or later shows whether the
//! write still runs, and once it does not, no manifest can ever take up a segment of it that none lists
//! now (`change`). So what one view finds to be garbage is garbage for ever, however stale the view.
//!
//! Shedding cannot race with itself. A node sheds a copy only if all the holders confirm theirs under the
//! very map by which it is no holder, and it neither sheds nor confirms by a map that it has left behind.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock};
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::fetch::Fetcher;
use super::manifests::{LiveSet, Manifests};
use crate::catalog::lease::CatalogClient;
use crate::catalog::record::Revision;
use crate::catalog::snapshot::Manifest;
use crate::catalog::view::View;
use crate::context::UNREACHABLE_TIMEOUT;
use crate::disk::Disk;
use crate::encoding::decode;
use crate::transport::latency::PingTimeout;
use crate::transport::peers::Peers;
use crate::{NodeId, Place, Result, Segment, Shard, WriteId};

/// A pass also follows every change in the catalog, but not more often than `PASS_GAP` allows.
const PASS_EVERY: Duration = Duration::from_secs(30);
const PASS_GAP: Duration = Duration::from_millis(500);
const UNFINISHED_PASS_GAP: Duration = Duration::from_secs(2);
/// What repair and scrubbing may take from a node that is also serving.
const REPAIR_BYTES_A_SECOND: f64 = 48e6;
const SCRUB_BYTES_A_SECOND: f64 = 8e6;
const SCRUB_PAUSE: Duration = Duration::from_secs(600);
const FETCHES_MAX: usize = 4;

/// Keeps this node's disk as the catalog says it should be.
pub(crate) struct Repair {
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    fetcher: Arc<Fetcher>,
    manifests: Arc<Manifests>,
    wanted: Notify,
    /// The shards of which this node held every segment at the last pass.
    whole_shards: Mutex<BTreeSet<Shard>>,
    shedding: RwLock<()>,
    /// Set once the node knows which shards it has.
    pub begun: CancellationToken,
    /// Set once this node is retiring, and nothing depends on it any more.
    pub drained: CancellationToken,
}

impl Repair {
    pub fn new(
        disk: &Arc<dyn Disk>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
        fetcher: &Arc<Fetcher>,
        manifests: &Arc<Manifests>,
    ) -> Arc<Repair> {
        Arc::new(Repair {
            disk: disk.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            fetcher: fetcher.clone(),
            manifests: manifests.clone(),
            wanted: Notify::new(),
            whole_shards: Mutex::default(),
            shedding: RwLock::default(),
            begun: CancellationToken::new(),
            drained: CancellationToken::new(),
        })
    }

    pub fn wake(&self) {
        self.wanted.notify_one();
    }

    pub fn has_all_of(&self, shards: &[Shard]) -> bool {
        let whole = self.whole_shards.lock();
        shards.iter().all(|shard| whole.contains(shard))
    }

    pub async fn keep_copies(self: Arc<Self>) {
        loop {
            let finished = self.pass(&self.catalog.view()).await;
            let finished = finished.inspect_err(|error| tracing::warn!(%error, "repair failed")).unwrap_or(false);
            sleep(PASS_GAP).await;
            tokio::select! {
                biased;
                () = self.catalog.reloaded.notified() => {}
                () = self.wanted.notified() => {}
                () = sleep(if finished { PASS_EVERY } else { UNFINISHED_PASS_GAP }) => {}
            }
        }
    }

    /// Tells whether nothing is left to do.
    async fn pass(&self, view: &View) -> Result<bool> {
        let Some(me) = view.me else {
            // It was retired while it was away.
            self.drained.cancel();
            return Ok(true);
        };
        let live = self.manifests.live(view.state.holds()).await;
        let here = self.disk.list().await?;
        let unread = live.unread;
        let live = concerning(view, me, &live, &here);
        let owed = live.iter().filter(|segment| view.map.holders_of(segment).contains(&me));
        let owed: Vec<_> = owed.copied().collect();
        let absent: Vec<_> = owed.iter().filter(|segment| here.binary_search(segment).is_err()).copied().collect();
        self.note_whole_shards(view, me, &absent);
        let open = view.state.open_writes()?;
        let is_open = |write: WriteId| (write.0 > view.revision && !write.is_scratch()) || open.contains(&write);
        // Collecting comes first, as it may free the room that fetching needs.
        let collected = unread == 0
            && self.collect(view, &live, here.iter().copied().filter(|it| !is_open(it.write())).collect()).await?;
        let missing = self.restore(view, &owed).await?;
        self.note_whole_shards(view, me, &missing);

        let retiring = view.map.members[&me].retiring;
        // What is superseded or not yet committed is not moved, but waited for. Later writes put copies here only
        // from a node that has yet to see the map, and those too are counted on.
        let is_awaited = |write: WriteId| write.0 <= view.map_stamp || is_open(write);
        let is_read = here.iter().any(|segment| is_awaited(segment.write()) && !live.contains(segment));
        let surplus = here.into_iter().filter(|segment| live.contains(segment) && owed.binary_search(segment).is_err());
        let surplus: Vec<_> = surplus.filter(|segment| retiring || segment.place() != Place::Replicated).collect();
        let shed = self.shed(view, &surplus).await?;
        let finished = collected && missing.is_empty() && shed;
        let is_writing = !self.catalog.running_writes.lock().is_empty();
        let has_duties = self.catalog.votes_here() || is_writing;
        if retiring && finished && !is_read && !has_duties && !view.map.holds_shards(me) {
            self.drained.cancel();
        }
        Ok(finished && !retiring)
    }

    fn note_whole_shards(&self, view: &View, me: NodeId, missing: &[Segment]) {
        let held = (0..view.map.shard_count()).filter(|&shard| view.map.holders(shard).contains(&me));
        let whole = held.filter(|&shard| missing.iter().all(|segment| segment.place() != Place::Shard(shard)));
        *self.whole_shards.lock() = whole.collect();
        self.begun.cancel();
    }

    /// Removes those of the segments of ended writes that nothing names, unless a manifest cannot be read.
    async fn collect(&self, view: &View, live: &BTreeSet<Segment>, mut garbage: BTreeSet<Segment>) -> Result<bool> {
        garbage.retain(|segment| !live.contains(segment));
        let superseded = view.state.superseded.iter().map(|(.., it)| (it.manifest, it.carried));
        let proposed = view.state.proposed_manifests()?.into_iter().map(|manifest| (manifest, false));
        for (manifest, is_listed_elsewhere) in superseded.chain(proposed) {
            garbage.remove(&manifest);
            if !is_listed_elsewhere && !garbage.is_empty() {
                // It may have been released and collected since this view, so it is not waited for.
                let Ok(manifest) = UNREACHABLE_TIMEOUT.scope(Duration::ZERO, self.fetcher.read(manifest)).await else {
                    return Ok(false);
                };
                let manifest: Manifest = decode(&manifest)?;
                for segment in &manifest.segments {
                    garbage.remove(segment);
                }
            }
        }
        for segment in garbage {
            self.disk.remove(segment).await?;
        }
        Ok(true)
    }

    /// Fetches what is missing or damaged of these segments, and returns what still is.
    async fn restore(&self, view: &View, owed: &[Segment]) -> Result<Vec<Segment>> {
        let mut missing = Vec::new();
        for &segment in owed {
            // There may be thousands, and scenarios share this thread.
            consume_budget().await;
            if !self.disk.holds(segment).await? {
                missing.push(segment);
            }
        }
        let (mut left, mut stuck) = (Vec::new(), BTreeSet::new());
        for batch in missing.chunks(FETCHES_MAX) {
            let began = Instant::now();
            // Searching for a segment that no one has is dear, so one failure stands for its whole shard.
            let home = |segment: &Segment| segment.home(view.map.shard_count());
            let hopeless =
                |segment: &Segment| stuck.contains(&home(segment)) || self.catalog.view().map_stamp != view.map_stamp;
            let (skipped, batch): (Vec<_>, Vec<_>) = batch.iter().copied().partition(hopeless);
            left.extend(skipped);
            let fetches =
                join_all(batch.iter().map(|&segment| self.fetcher.fetch(segment, Vec::new(), Duration::ZERO))).await;
            let mut bytes = 0;
            for (segment, fetched) in batch.into_iter().zip(fetches) {
                if let Err(error) = fetched {
                    tracing::warn!(%error, "a copy could not be made yet");
                    stuck.insert(home(&segment));
                    left.push(segment);
                } else {
                    metrics::counter!("whatif_repaired_bytes_total").increment(segment.bytes());
                    bytes += segment.bytes();
                }
            }
            sleep(Duration::from_secs_f64(bytes as f64 / REPAIR_BYTES_A_SECOND).saturating_sub(began.elapsed())).await;
        }
        Ok(left)
    }

    /// Removes those of the segments that all their holders have, and tells whether that is so for all.
    pub async fn shed(&self, view: &View, segments: &[Segment]) -> Result<bool> {
        let mut asked = BTreeMap::<NodeId, Vec<Segment>>::new();
        for segment in segments {
            let holders = view.map.holders_of(segment).iter().filter(|&&node| Some(node) != view.me);
            holders.for_each(|&holder| asked.entry(holder).or_default().push(*segment));
        }
        asked.retain(|node, _| view.map.members[node].is_up());
        let found = self.peers.who_holds(view, asked, Some(view.map_stamp), PingTimeout::Ordinary.duration()).await;
        let safe = found.iter().filter(|(segment, nodes)| nodes.len() == view.map.holders_of(segment).len());
        let safe: Vec<_> = safe.map(|(segment, _)| *segment).collect();
        for segment in &safe {
            let _shedding = self.shedding.write().await;
            if self.catalog.view().map_stamp != view.map_stamp {
                return Ok(false);
            }
            if segment.place() != Place::Replicated {
                self.disk.remove(*segment).await?;
            }
        }
        Ok(safe.len() == segments.len())
    }

    pub async fn confirm(&self, segments: &[Segment], map: Option<Revision>) -> Result<Vec<bool>> {
        // Waits out a removal that an older map allowed. None can begin after this.
        let agrees = {
            let _not_shedding = self.shedding.read().await;
            map.is_none_or(|stamp| stamp == self.catalog.view().map_stamp)
        };
        let mut held = Vec::with_capacity(segments.len());
        for &segment in segments {
            held.push(agrees && self.disk.holds(segment).await?);
        }
        Ok(held)
    }

    /// Reads every segment again, slowly, to find damage where nobody reads.
    pub async fn keep_scrubbing(self: Arc<Self>) {
        loop {
            sleep(SCRUB_PAUSE).await;
            if let Err(error) = self.scrub().await {
                tracing::warn!(%error, "scrubbing failed");
            }
        }
    }

    async fn scrub(&self) -> Result<()> {
        for segment in self.disk.list().await? {
            if !self.disk.scrub(segment).await? {
                self.wake();
            }
            sleep(Duration::from_secs_f64(segment.bytes() as f64 / SCRUB_BYTES_A_SECOND)).await;
        }
        Ok(())
    }
}

/// The named segments of the shards that a node holds or has anything of.
fn concerning(view: &View, me: NodeId, live: &LiveSet, here: &[Segment]) -> BTreeSet<Segment> {
    let shard_count = view.map.shard_count();
    let mut concerns: Vec<_> = (0..shard_count).map(|shard| view.map.holders(shard).contains(&me)).collect();
    for segment in here {
        if let Place::Shard(shard) = segment.place()
            && shard < shard_count
        {
            concerns[shard as usize] = true;
        }
    }
    let is_of_concern = |segment: &Segment| match segment.place() {
        Place::Shard(_) => concerns[segment.home(shard_count) as usize],
        Place::Replicated => true,
    };
    live.segments().filter(is_of_concern).collect()
}
