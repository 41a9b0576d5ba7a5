//! Each node makes its own disk match the catalog: it fetches what it owes, sheds what others now hold,
//! and collects what nothing names.
//!
//! A pass reads the lists of the shards that the node holds or has files of. Most passes look only at the files that have come since
//! the last, and at those in lists that have changed (`agenda`). A *survey* is a pass that looks at all: it follows each change
//! of the map, and finds what was lost behind the node's back.
//!
//! No copy waits for its holder. One that has no room, or whose disk has failed, has substitutes keep its copies.
//! Nor does a copy wait for a file that cannot be removed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::agenda::{Agenda, held_shards};
use super::copies::Replicator;
use super::fetch::Fetcher;
use super::manifests::Manifests;
use super::scratch::is_scratch;
use super::surplus::Surplus;
use super::tree::Trees;
use super::tree::vouch::Claim;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record::Revision;
use crate::catalog::view::View;
use crate::context::UNREACHABLE_TIMEOUT;
use crate::disk::Disk;
use crate::placement::COPIES;
use crate::{Error, NodeId, Result, Segment, Shard};

const SURVEY_EVERY: Duration = Duration::from_secs(30);
/// A pass follows every change in the catalog that concerns the node, but not more often than this allows.
const PASS_GAP: Duration = Duration::from_millis(500);
const UNFINISHED_PASS_GAP: Duration = Duration::from_secs(2);
/// What repair may take from a node that is also serving.
const REPAIR_BYTES_A_SECOND: f64 = 48e6;
/// A file costs calls and syncs however small it is, so it is paced as if it had so much at least.
const FILE_BYTES_MIN: u64 = 256 << 10;
const FETCHES_MAX: usize = 4;
/// A pass verifies for so long, and copies for so long, and leaves the rest to the next. Garbage must not wait for it.
const SLICE: Duration = Duration::from_secs(5);

/// What a pass leaves to the next.
#[derive(Clone, Copy, PartialEq)]
enum Left {
    Nothing,
    /// What must wait for other nodes, or for room.
    Waiting,
    /// What it had no time for.
    Work,
}

impl Left {
    fn waiting_if(is_waiting: bool) -> Left {
        if is_waiting { Left::Waiting } else { Left::Nothing }
    }
}

/// How far fetching has got.
#[derive(Default)]
struct Restoration {
    missing: Vec<Segment>,
    is_out_of_time: bool,
    /// Whether it is this node's own disk that cannot take them.
    is_disk_at_fault: bool,
}

/// Keeps this node's disk as the catalog says it should be.
pub(crate) struct Repair {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) catalog: Arc<CatalogClient>,
    fetcher: Arc<Fetcher>,
    manifests: Arc<Manifests>,
    surplus: Arc<Surplus>,
    pub(super) replicator: Arc<Replicator>,
    pub(super) trees: Arc<Trees>,
    wanted: Notify,
    /// The shards of which this node held every segment at the last pass.
    whole_shards: Mutex<BTreeSet<Shard>>,
    /// Moves on with each fetch that fails, so that every missing segment comes first in some pass.
    first_fetched: AtomicUsize,
    /// The same for the copies that other nodes are asked to make.
    first_copied: AtomicUsize,
    /// The segments of running writes that were here at the last pass.
    unnamed: Mutex<BTreeSet<Segment>>,
    /// Those that no name listed at the last pass, and that this node's statements were reading.
    being_read: Mutex<BTreeSet<Claim>>,
    /// Those whose writes were above the catalog's revision at the last pass.
    pub(super) ahead: Mutex<BTreeSet<Segment>>,
    /// See [`Repair::cannot_list`].
    cannot_list: AtomicBool,
    /// Set once the node knows which shards it has.
    pub begun: CancellationToken,
    /// Set once this node is retiring, and nothing depends on it any more.
    pub drained: CancellationToken,
}

impl Repair {
    pub fn new(
        disk: &Arc<dyn Disk>,
        catalog: &Arc<CatalogClient>,
        fetcher: &Arc<Fetcher>,
        manifests: &Arc<Manifests>,
        surplus: &Arc<Surplus>,
        replicator: &Arc<Replicator>,
        trees: &Arc<Trees>,
    ) -> Arc<Repair> {
        Arc::new(Repair {
            disk: disk.clone(),
            catalog: catalog.clone(),
            fetcher: fetcher.clone(),
            manifests: manifests.clone(),
            surplus: surplus.clone(),
            replicator: replicator.clone(),
            trees: trees.clone(),
            wanted: Notify::new(),
            whole_shards: Mutex::default(),
            first_fetched: AtomicUsize::default(),
            first_copied: AtomicUsize::default(),
            unnamed: Mutex::default(),
            ahead: Mutex::default(),
            being_read: Mutex::default(),
            cannot_list: AtomicBool::default(),
            begun: CancellationToken::new(),
            drained: CancellationToken::new(),
        })
    }

    /// Asks for a survey.
    pub fn wake(&self) {
        self.wanted.notify_one();
    }

    /// Those of them that this node does not have whole.
    pub fn lacking_among(&self, shards: &[Shard]) -> Vec<Shard> {
        let whole = self.whole_shards.lock();
        shards.iter().copied().filter(|shard| !whole.contains(shard)).collect()
    }

    pub fn has_all_of(&self, shards: &[Shard]) -> bool {
        self.lacking_among(shards).is_empty()
    }

    /// Whether the last pass could not tell what is on the disk, and so has done nothing.
    pub fn cannot_list(&self) -> bool {
        self.cannot_list.load(Ordering::Relaxed)
    }

    pub async fn keep_copies(self: Arc<Self>) {
        let (mut agenda, mut survey_at, mut left) = (Agenda::default(), Instant::now(), Left::Nothing);
        loop {
            agenda.note_arrivals(self.disk.take_arrivals());
            let view = self.catalog.view();
            let is_survey = Instant::now() >= survey_at || agenda.needs_survey(&view) || self.is_leaving(&view);
            let is_due = is_survey || left != Left::Nothing || agenda.is_due(&view);
            drop(view);
            if is_due {
                let passed = self.pass(&mut agenda, is_survey).await;
                if matches!(passed, Ok(Left::Work) | Err(_)) {
                    survey_at = Instant::now();
                } else if is_survey {
                    survey_at = Instant::now() + SURVEY_EVERY;
                }
                left = passed.inspect_err(|error| tracing::warn!(%error, "repair failed")).unwrap_or(Left::Waiting);
            }
            let next_at = match left {
                Left::Work => continue,
                Left::Nothing => survey_at,
                Left::Waiting => Instant::now() + PASS_GAP + UNFINISHED_PASS_GAP,
            };
            sleep(PASS_GAP).await;
            tokio::select! {
                biased;
                () = self.wanted.notified() => survey_at = Instant::now(),
                () = self.catalog.reloaded.notified() => {}
                () = sleep_until(next_at) => {}
            }
        }
    }

    async fn pass(&self, agenda: &mut Agenda, is_survey: bool) -> Result<Left> {
        let here = if is_survey { self.list_disk().await? } else { self.present(&agenda.unsettled).await };
        let quarantined = BTreeSet::from_iter(tolerate(self.disk.list_quarantined().await).unwrap_or_default());
        let files = &here | &quarantined;
        let remembered_until = self.catalog.vouches_until(Revision::MAX);
        let view = self.catalog.view();
        if !is_survey && agenda.needs_survey(&view) {
            return Ok(Left::Work);
        }
        let has_news = agenda.take_news(&view);
        let live = self.manifests.live(view.state.pins()).await;
        let has_read_held = self.manifests.load_held().await.is_empty();
        let (being_read, manifests) = (self.trees.being_read_beside(&live), live.manifests());
        drop(live);

        // A writer's own copy of another shard's file is shed in a moment, and is not worth reading that shard's lists for.
        let open = view.state.open_writes()?;
        let stays = |it: &&Segment| !open.contains(&it.write()) && !is_scratch(it) && !agenda.fresh.contains(it);
        let mut shards = held_shards(&view);
        shards.extend(files.iter().filter(stays).filter_map(Segment::shard));
        let part = UNREACHABLE_TIMEOUT.scope(Duration::ZERO, self.trees.part(manifests.clone(), shards, None)).await;
        // The disk may stall at any time, and what is pinned here then stays on every node.
        let view = view.without_pins();
        let before = std::mem::replace(&mut agenda.named, Arc::new(part));
        *self.trees.named.lock() = agenda.named.clone();
        let dropped = if is_survey { BTreeSet::new() } else { &before.beyond(&agenda.named) - &files };
        let is_owed = |segment: &Segment| view.me.is_some_and(|me| view.map.holders_of(segment).contains(&me));
        let (owed, absent) = if is_survey {
            let owed = BTreeSet::from_iter(agenda.named.segments().filter(is_owed));
            (owed.clone(), &owed - &here)
        } else {
            let still_missing = &agenda.missing - &agenda.named.unlisted(agenda.missing.clone());
            let owed = agenda.named.beyond(&before).into_iter().filter(is_owed).chain(still_missing).collect();
            let present = self.present(&owed).await;
            (owed.clone(), &owed - &present)
        };
        self.note_whole_shards(&view, absent.iter().chain(&agenda.named.unread));
        let unnamed = agenda.named.unlisted(files.clone());
        let named = &files - &unnamed;
        let surplus = Vec::from_iter((&named & &here).into_iter().filter(|it| it.shard().is_some() && !is_owed(it)));

        // Collecting comes first, as it may free the room that fetching needs.
        let verdict = self.collect(&view, remembered_until, agenda, &unnamed).await?;
        let view = view.without_names();
        let spared = unnamed.difference(&verdict.garbage).filter(|segment| !is_scratch(segment));
        agenda.unsettled = spared.chain(&surplus).chain(&dropped).copied().collect();

        let restoration = self.restore(&view, &owed, absent).await;
        self.note_whole_shards(&view, restoration.missing.iter().chain(&agenda.named.unread));
        agenda.missing = restoration.missing.iter().copied().collect();
        let has_substitutes = restoration.is_disk_at_fault && self.secure(&view, &restoration.missing).await;
        let has_read_all = agenda.named.unread.is_empty();
        let is_whole =
            has_read_all && !restoration.is_out_of_time && (restoration.missing.is_empty() || has_substitutes);
        self.catalog.context.standing.lock().whole_by_map = if is_whole { view.map_stamp } else { 0 };

        let of_open_writes = here.iter().copied().filter(|segment| open.contains(&segment.write()));
        let are_unnamed_secure = self.secure_unnamed(&view, of_open_writes.collect()).await?;
        let are_read_secure = self.secure_being_read(&view, being_read, manifests).await && has_read_held;

        let is_shed = view.me.is_none() || tolerate(self.surplus.shed(&view, &surplus).await) == Some(true);
        let is_leaving = self.is_leaving(&view);
        if is_leaving && self.hand_over(&view, &named, &verdict.garbage).await? {
            self.drained.cancel();
        }
        let is_collected = has_read_all && verdict.is_final && (dropped.is_empty() || !has_news);
        let is_done =
            is_collected && restoration.missing.is_empty() && are_unnamed_secure && are_read_secure && is_shed;
        Ok(if restoration.is_out_of_time { Left::Work } else { Left::waiting_if(!is_done || is_leaving) })
    }

    async fn list_disk(&self) -> Result<BTreeSet<Segment>> {
        let here = self.disk.list().await;
        self.cannot_list.store(here.is_err(), Ordering::Relaxed);
        here.map(BTreeSet::from_iter)
    }

    /// Those of the segments that have a file here.
    async fn present(&self, segments: &BTreeSet<Segment>) -> BTreeSet<Segment> {
        let mut present = BTreeSet::new();
        for &segment in segments {
            present.extend((self.disk.has_file(segment).await == Ok(true)).then_some(segment));
        }
        present
    }

    fn is_leaving(&self, view: &View) -> bool {
        view.me.is_some_and(|me| view.map.members[&me].retiring) || self.catalog.is_struck_off(view)
    }

    /// Removes from a retiring node's disk each file of which three nodes that stay have just confirmed a copy, under the
    /// present map. Tells whether the disk is empty, and will stay so. Garbage is left to a pass. A file that cannot be
    /// removed is an error, once the others have been.
    pub async fn shed_all(&self) -> Result<bool> {
        let view = self.catalog.refresh().await?.without_names();
        if !self.is_leaving(&view) || view.map.copies() < COPIES {
            return Ok(false);
        }
        let is_nothing_coming = self.fetcher.keep_no_more();
        let here = [self.disk.list().await?, self.disk.list_quarantined().await?].concat();
        let short = self.replicator.find_short(&view, &here, Some(view.map_stamp)).await;
        let mut removed = Ok(());
        for segment in here.into_iter().filter(|segment| !short.contains_key(segment)) {
            if self.catalog.view().map_stamp != view.map_stamp {
                return Ok(false);
            }
            removed = removed.and(self.disk.remove(segment).await);
        }
        removed.map(|()| is_nothing_coming && short.is_empty())
    }

    /// Tells whether nothing depends on this node any more. It has declined all copies since it got this view.
    async fn hand_over(&self, view: &View, live: &BTreeSet<Segment>, garbage: &BTreeSet<Segment>) -> Result<bool> {
        if view.me.is_some_and(|me| view.map.holds_shards(me)) {
            return Ok(false);
        }
        let by_map = view.me.map(|_| view.map_stamp);
        // Also what does not read well just now, since it may be the last copy and read well later.
        let mut here = [self.disk.list().await?, self.disk.list_quarantined().await?].concat();
        here.retain(|segment| !garbage.contains(segment));
        let short = self.replicator.find_short(view, &here, by_map).await;
        // What is named, its holders fetch at their own pace, as long as this node is on the map for them to find.
        let unwanted = short.keys().copied().filter(|segment| view.me.is_none() || !live.contains(segment));
        self.secure(view, &Vec::from_iter(unwanted)).await;
        Ok(short.is_empty() && (view.me.is_none() || !self.catalog.votes_here()))
    }

    /// No name lists a running write's segments, so a holder that lacks one cannot know that it owes it, and those who have
    /// it see to that. One that is new here may be being staged, and is left to the next pass unless the map has changed.
    async fn secure_unnamed(&self, view: &View, unnamed: BTreeSet<Segment>) -> Result<bool> {
        let before = std::mem::replace(&mut *self.unnamed.lock(), unnamed.clone());
        let is_due = |segment: &Segment| before.contains(segment) || segment.write().0 < view.map_stamp;
        let (due, new): (Vec<_>, Vec<_>) = unnamed.into_iter().partition(is_due);
        let mut short = self.replicator.find_short(view, &due, None).await;
        if short.is_empty() {
            return Ok(new.is_empty());
        }
        // The write may have ended, and the others have collected theirs.
        let open = self.catalog.refresh().await?.state.open_writes()?;
        short.retain(|segment, _| open.contains(&segment.write()));
        self.have_copied(view, short).await;
        Ok(false)
    }

    /// Most statements are over before the next pass, so what is new is left to that.
    async fn secure_being_read(&self, view: &View, claims: BTreeSet<Claim>, named: BTreeSet<Segment>) -> bool {
        let before = std::mem::replace(&mut *self.being_read.lock(), claims.clone());
        let (due, new): (BTreeSet<_>, BTreeSet<_>) = claims.into_iter().partition(|claim| before.contains(claim));
        let short = self.trees.find_short_being_read(view, due, named).await;
        let are_secure = short.is_empty() && new.is_empty();
        self.have_copied(view, short).await;
        are_secure
    }

    /// Has other nodes make the copies that these segments lack, for a while. Tells whether none was lacking.
    async fn secure(&self, view: &View, segments: &[Segment]) -> bool {
        let short = self.replicator.find_short(view, segments, None).await;
        let are_secure = short.is_empty();
        self.have_copied(view, short).await;
        are_secure
    }

    /// A segment that nobody has, or has room for, must not hold up the others.
    async fn have_copied(&self, view: &View, mut short: BTreeMap<Segment, Vec<NodeId>>) {
        // A node that is off the map has not asked itself.
        if view.me.is_some() {
            self.replicator.keep_repairable(view, &mut short).await;
        }
        let mut short = Vec::from_iter(short.into_keys());
        let first = self.first_copied.load(Ordering::Relaxed) % short.len().max(1);
        short.rotate_left(first);
        let began = Instant::now();
        for batch in short.chunks(FETCHES_MAX).take_while(|_| began.elapsed() < SLICE) {
            let paced = sleep(time_to_copy(batch.iter().map(paced_bytes).sum()));
            let copying = join_all(batch.chunks(1).map(|segment| self.replicator.secure(segment)));
            let copied = UNREACHABLE_TIMEOUT.scope(Duration::ZERO, copying).await;
            if let Some(error) = copied.iter().find_map(|copied| copied.as_ref().err()) {
                tracing::warn!(%error, "no other node could take a copy yet");
                self.first_copied.fetch_add(batch.len(), Ordering::Relaxed);
                return;
            }
            paced.await;
        }
    }

    fn note_whole_shards<'a>(&self, view: &View, missing: impl Iterator<Item = &'a Segment>) {
        let whole = &held_shards(view) - &missing.filter_map(Segment::shard).collect();
        if std::mem::replace(&mut *self.whole_shards.lock(), whole.clone()) != whole {
            self.catalog.changed.notify_one();
        }
        self.begun.cancel();
    }

    /// Fetches what is absent or damaged of the segments that this node owes.
    async fn restore(&self, view: &View, owed: &BTreeSet<Segment>, absent: BTreeSet<Segment>) -> Restoration {
        let mut restoration = Restoration::default();
        let mut missing = absent;
        let began = Instant::now();
        for &segment in owed {
            // There may be thousands, and scenarios share this thread.
            consume_budget().await;
            if !missing.contains(&segment) && self.disk.holds(segment).await != Ok(true) {
                missing.insert(segment);
            }
            // What has been verified costs the next pass next to nothing.
            if began.elapsed() > SLICE {
                restoration.is_out_of_time = true;
                break;
            }
        }
        // Shard by shard, so that each can serve as soon as may be.
        let home = |segment: &Segment| segment.home(view.map.shard_count());
        let mut queue = VecDeque::from_iter(missing);
        queue.make_contiguous().sort_by_key(home);
        queue.rotate_left(self.first_fetched.load(Ordering::Relaxed) % queue.len().max(1));
        let mut searched = BTreeSet::new();
        let mut copied_for = Duration::ZERO;
        while !queue.is_empty() && !restoration.is_disk_at_fault && self.catalog.view().map_stamp == view.map_stamp {
            if copied_for > SLICE {
                restoration.is_out_of_time = true;
                break;
            }
            let began = Instant::now();
            let batch = Vec::from_iter(queue.drain(..FETCHES_MAX.min(queue.len())));
            let fetches = join_all(batch.iter().map(|&segment| self.fetcher.restore(segment))).await;
            let mut bytes = None;
            for (segment, fetched) in batch.into_iter().zip(fetches) {
                let Err(error) = fetched else {
                    metrics::counter!("whatif_repaired_bytes_total").increment(segment.bytes());
                    *bytes.get_or_insert(0) += paced_bytes(&segment);
                    continue;
                };
                tracing::warn!(%error, "a copy could not be made yet");
                self.first_fetched.fetch_add(1, Ordering::Relaxed);
                restoration.missing.push(segment);
                restoration.is_disk_at_fault |= matches!(error, Error::DiskFull(_) | Error::Io(_));
                // Searching for a segment that no one has is dear, so the rest of its shard is asked for all at once.
                if !restoration.is_disk_at_fault && searched.insert(home(&segment)) {
                    let rest = Vec::from_iter(queue.iter().copied().filter(|other| home(other) == home(&segment)));
                    let unfound = self.find_nowhere(view, rest).await;
                    queue.retain(|segment| !unfound.contains(segment));
                    restoration.missing.extend(unfound);
                }
            }
            if let Some(bytes) = bytes {
                sleep(time_to_copy(bytes).saturating_sub(began.elapsed())).await;
                copied_for += began.elapsed();
            }
        }
        restoration.missing.extend(queue);
        restoration
    }

    /// Those of the segments that none of their likely places has.
    async fn find_nowhere(&self, view: &View, segments: Vec<Segment>) -> BTreeSet<Segment> {
        let short = self.replicator.find_short(view, &segments, None).await;
        short.into_iter().filter(|(_, copies)| copies.is_empty()).map(|(segment, _)| segment).collect()
    }
}

/// For a failure that must not hold up the work on other files.
pub(super) fn tolerate<T>(outcome: Result<T>) -> Option<T> {
    outcome.inspect_err(|error| tracing::warn!(%error, "repair passes over a part of the store that fails")).ok()
}

fn paced_bytes(segment: &Segment) -> u64 {
    segment.bytes().max(FILE_BYTES_MIN)
}

fn time_to_copy(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / REPAIR_BYTES_A_SECOND)
}
