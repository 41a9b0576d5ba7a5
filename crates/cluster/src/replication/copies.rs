//! Making the copies of a segment.
//!
//! Bytes are always pulled: to place a copy is to ask a node to keep the segment, and tell it who has it.
//! Staging, repair and caching are thus one path, which ends with a checksum and a sync.
//!
//! Copies belong with the holders of the segment's shard. If a holder is away or has no room, another node
//! takes its copy, in a zone that has none if it can, and repair brings it home later. A commit never has fewer copies for that.
//! Only a shuffle's rows, which can be made again, do with the copies that can be had.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use store::SegmentId;
use tokio::time::{Instant, timeout, timeout_at};

use super::fetch::Fetcher;
use super::given_up::GivenUp;
use super::scratch::{ScratchWrites, is_scratch};
use super::surplus::Surplus;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record::Revision;
use crate::catalog::view::View;
use crate::context::Context;
use crate::disk::{CHUNK_BYTES, Disk};
use crate::placement::Member;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;
use crate::{Error, NodeId, Place, Result, Segment, Staged, WriteId};

/// How many segments of one commit get missing copies made at a time.
const COPYING_MAX: usize = 16;
/// How many segments are searched for at a time. They share a sweep.
const SEARCHES_MAX: usize = 256;
/// One more node is asked for a copy when none has been made for so long, and the time for its bytes at this rate.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);
const OVERDUE_BYTES_A_SECOND: f64 = 200e3;
/// How often an acknowledgement may find that copies were lost while it made others, even if its time is up.
const LOOKS_MIN: usize = 5;
static NOBODY: BTreeSet<String> = BTreeSet::new();

tokio::task_local! {
    /// The nodes that one attempt to secure copies does without: it neither counts theirs nor offers them any.
    pub(crate) static PASSED_OVER: BTreeSet<NodeId>;
}

pub(super) fn is_passed_over(node: NodeId) -> bool {
    PASSED_OVER.try_with(|nodes| nodes.contains(&node)).unwrap_or(false)
}

/// Gives new segments their copies, and keeps copies for others.
pub(crate) struct Replicator {
    context: Arc<Context>,
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    fetcher: Arc<Fetcher>,
    surplus: Arc<Surplus>,
    scratch: Arc<ScratchWrites>,
    pub given_up: GivenUp,
    /// See [`crate::Write::set_in_use`].
    pub in_use: Mutex<BTreeMap<WriteId, BTreeSet<Segment>>>,
}

impl Replicator {
    pub fn new(
        context: &Arc<Context>,
        disk: &Arc<dyn Disk>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
        fetcher: &Arc<Fetcher>,
        surplus: &Arc<Surplus>,
        scratch: &Arc<ScratchWrites>,
    ) -> Arc<Replicator> {
        Arc::new(Replicator {
            context: context.clone(),
            disk: disk.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            fetcher: fetcher.clone(),
            surplus: surplus.clone(),
            scratch: scratch.clone(),
            given_up: GivenUp::default(),
            in_use: Mutex::default(),
        })
    }

    pub async fn stage_bytes(&self, write: WriteId, place: Place, content: Bytes) -> Result<Staged> {
        self.stage_bytes_among(write, place, content, PingTimeout::Long, &NOBODY).await
    }

    pub async fn stage_bytes_among(
        &self,
        write: WriteId,
        place: Place,
        content: Bytes,
        ping_timeout: PingTimeout,
        preferred: &BTreeSet<String>,
    ) -> Result<Staged> {
        let segment = Segment(SegmentId::of(write.0, place.tag(), &content));
        let unstored = match self.store(segment, content.clone()).await {
            Err(Error::DiskFull(_)) if self.catalog.view().map.members.len() > 1 => Some(content),
            stored => stored.map(|()| None)?,
        };
        self.stage(segment, unstored, ping_timeout, preferred).await
    }

    /// Gives a segment its copies, on the `preferred` nodes if they will do. It is synced here, or else `unstored` for want of room.
    pub async fn stage(
        &self,
        segment: Segment,
        unstored: Option<Bytes>,
        ping_timeout: PingTimeout,
        preferred: &BTreeSet<String>,
    ) -> Result<Staged> {
        self.scratch.note(&segment);
        let view = self.catalog.view();
        if segment.home(view.map.shard_count()) >= view.map.shard_count() {
            return Err(Error::Invalid(format!("there is no {:?}", segment.place())));
        }
        let small = segment.bytes() <= CHUNK_BYTES && view.map.copies() > 1;
        let _offer = unstored.clone().map(|content| self.fetcher.offer(segment, content));
        let content = match unstored {
            None if small => self.disk.read_range(segment, 0, CHUNK_BYTES).await?,
            content => content.filter(|_| small),
        };
        let sources = vec![self.context.settings.address.clone()];
        let copies = self.replicate(segment, Vec::new(), sources, content, ping_timeout, preferred).await?;
        if segment.place() != Place::Replicated && view.me.is_none_or(|me| !copies.contains(&me)) {
            let surplus = self.surplus.clone();
            self.context.spawn(async move { drop(surplus.shed(&view, &[segment]).await) });
        }
        Ok(Staged { segment, copies })
    }

    /// Makes sure that each segment has its copies, since a node may have died since it took one. Tells whether all had.
    pub async fn secure(&self, segments: &[Segment]) -> Result<bool> {
        let view = self.catalog.view().without_names();
        let short = self.find_short(&view, segments, None).await;
        let were_secure = short.is_empty();
        let map = &view.map;
        let copying = short.into_iter().map(|(segment, mut copies)| {
            // This node is a source too, should it be off the map.
            let sources = copies.iter().map(|&node| map.address(node)).chain([&*self.context.settings.address]);
            let sources = sources.map(str::to_owned).collect();
            copies.retain(|node| map.members[node].keeps_copies());
            self.replicate(segment, copies, sources, None, PingTimeout::Long, &NOBODY)
        });
        let mut copying = futures::stream::iter(Vec::from_iter(copying)).buffer_unordered(COPYING_MAX);
        while let Some(copied) = copying.next().await {
            copied?;
        }
        Ok(were_secure)
    }

    /// Returns only after a look that found every copy in place, since making some takes time in which others can go.
    /// Each look asks anew which segments are `due`.
    pub async fn secure_at_once<F: Future<Output = Result<Vec<Segment>>>>(&self, due: impl Fn() -> F) -> Result<()> {
        let deadline = Instant::now() + self.context.unreachable_timeout();
        let (mut looks, mut backoff) = (0, self.context.settings.backoff());
        while !self.secure(&due().await?).await? {
            looks += 1;
            if looks < LOOKS_MIN {
                continue;
            }
            if Instant::now() >= deadline {
                return Err(Error::Unreachable("the nodes that hold its copies keep failing".into()));
            }
            // A node that has just come back takes copies, but they count only once the map has it as up.
            backoff.pause_until(deadline).await;
            drop(timeout_at(deadline, self.catalog.refresh()).await);
        }
        Ok(())
    }

    /// Those of the segments that lack copies on nodes which are up and keep copies, each with all who have it.
    /// With `by_map`, a node counts only while it has that map (see `surplus`).
    pub async fn find_short(
        &self,
        view: &View,
        segments: &[Segment],
        by_map: Option<Revision>,
    ) -> BTreeMap<Segment, Vec<NodeId>> {
        let map = &view.map;
        let mut short: BTreeMap<_, _> = segments.iter().map(|&segment| (segment, Vec::new())).collect();
        let holders = |segment: &Segment| map.holders_of(segment).to_vec();
        let others = |segment: &Segment| {
            let mut places = map.likely_places(segment);
            places.retain(|&node| self.peers.suspicion(map, node) == 0);
            places
        };
        for places in [&holders as &(dyn Fn(&Segment) -> Vec<NodeId> + Sync), &others] {
            let mut asked = BTreeMap::<NodeId, Vec<Segment>>::new();
            for (segment, copies) in &short {
                let unasked =
                    places(segment).into_iter().filter(|node| map.members[node].is_up() && !copies.contains(node));
                unasked
                    .filter(|node| !is_passed_over(*node))
                    .for_each(|node| asked.entry(node).or_default().push(*segment));
            }
            for (segment, found) in self.peers.who_holds(view, asked, by_map, PingTimeout::Ordinary.duration()).await {
                short.entry(segment).or_default().extend(found);
            }
            short.retain(|segment, copies| !map.are_enough(segment.home(map.shard_count()), copies));
        }
        short
    }

    /// Leaves out of what [`Self::find_short`] found the segments of which no node has a copy. The map forgets a shard's
    /// former holders once the *named* files have moved, so the others' copies may be on any node.
    pub async fn keep_repairable(&self, view: &View, short: &mut BTreeMap<Segment, Vec<NodeId>>) {
        let unseen = short.iter().filter(|(_, copies)| copies.is_empty());
        let searches = unseen.map(async |(&segment, _)| {
            let is_anywhere = self.context.pulse.watch(segment, self.disk.holds(segment)).await == Ok(true)
                || !self.fetcher.search.find(view, segment).await.is_empty();
            (!is_anywhere).then_some(segment)
        });
        let lost: Vec<_> = futures::stream::iter(Vec::from_iter(searches)).buffered(SEARCHES_MAX).collect().await;
        lost.iter().flatten().for_each(|segment| drop(short.remove(segment)));
    }

    /// Adds to `copies` until there are enough, on the holders if they answer and on substitutes if not.
    async fn replicate(
        &self,
        segment: Segment,
        mut copies: Vec<NodeId>,
        sources: Vec<String>,
        content: Option<Bytes>,
        ping_timeout: PingTimeout,
        preferred: &BTreeSet<String>,
    ) -> Result<Vec<NodeId>> {
        let request = Request::Keep { segment, sources, content };
        let is_shuffled = is_scratch(&segment) && !preferred.is_empty();
        let overdue_after = OVERDUE_AFTER + Duration::from_secs_f64(segment.bytes() as f64 / OVERDUE_BYTES_A_SECOND);
        let (mut deadline, mut backoff) = (None, self.context.settings.backoff());
        loop {
            let map = self.catalog.view().map;
            let home = segment.home(map.shard_count());
            copies.retain(|node| map.members.get(node).is_some_and(Member::keeps_copies));
            let mut untried = map.copy_targets(&segment);
            let is_away = |node| self.peers.suspicion(&map, node) > 0 && !preferred.contains(map.address(node));
            untried.retain(|node| !(copies.contains(node) || is_passed_over(*node) || (is_shuffled && is_away(*node))));
            // Adds the best node to those that have a copy or are making one.
            let mut ask_another = |hoped: &mut Vec<NodeId>| {
                let places = untried.iter().enumerate().filter_map(|(place, &node)| {
                    let crowding = map.crowding(home, hoped, node)?;
                    Some((self.peers.suspicion(&map, node), !preferred.contains(map.address(node)), crowding, place))
                });
                let node = untried.remove(places.min()?.3);
                hoped.push(node);
                let asking = self.peers.ask(map.address(node), request.clone(), ping_timeout.duration());
                Some(async move { (node, asking.await) })
            };
            let (mut hoped, mut keeping) = (copies.clone(), FuturesUnordered::new());
            let mut refusal = None;
            while !map.are_enough(home, &copies) {
                while !map.are_enough(home, &hoped)
                    && let Some(asking) = ask_another(&mut hoped)
                {
                    keeping.push(asking);
                }
                let Ok(kept) = timeout(overdue_after, keeping.next()).await else {
                    if hoped.len() < 2 * map.copies() - 1 {
                        // Chosen as if the overdue would never answer.
                        let mut sure = copies.clone();
                        keeping.extend(ask_another(&mut sure));
                        hoped.extend(&sure[copies.len()..]);
                    }
                    continue;
                };
                if let Some((node, _)) = kept.as_ref().filter(|(_, reply)| !matches!(reply, Ok(Reply::Done))) {
                    hoped.retain(|other| other != node);
                }
                match kept {
                    Some((node, Ok(Reply::Done))) => copies.push(node),
                    Some((_, Ok(Reply::Failed(error @ (Error::DiskFull(_) | Error::Io(_)))))) => refusal = Some(error),
                    // The target has waited for a source already, and the next would do the same.
                    Some((_, Ok(Reply::Failed(error)))) if deadline.is_some_and(|at| Instant::now() >= at) => {
                        return Err(error);
                    }
                    Some(_) => drop(deadline.get_or_insert(Instant::now() + self.context.unreachable_timeout())),
                    None => break,
                }
            }
            if map.are_enough(home, &copies) || (is_shuffled && !copies.is_empty()) {
                return Ok(copies);
            }
            if deadline.is_none_or(|at| Instant::now() >= at) {
                let (have, need) = (copies.len(), map.copies());
                let unreachable = match have > 1 && !map.are_spread(home, &copies) {
                    true => "the nodes that are reachable for its copies are all in one zone".into(),
                    false => format!("only {have} of the {need} nodes needed for its copies are reachable"),
                };
                return Err(refusal.unwrap_or(Error::Unreachable(format!("{segment}: {unreachable}"))));
            }
            backoff.pause_until(deadline.unwrap_or_else(Instant::now)).await;
        }
    }

    /// A node that retires declines. It looks again once it has the copy, so whatever it has accepted was on its disk
    /// before it knew, and is handed over.
    pub async fn keep(&self, segment: Segment, sources: Vec<String>, content: Option<Bytes>) -> Result<Reply> {
        if !self.stays() {
            return Ok(Reply::Declined);
        }
        self.given_up.spare(&segment).await;
        match content {
            _ if self.context.pulse.watch(segment, self.disk.holds(segment)).await? => {}
            Some(content) => self.store(segment, content).await?,
            None => self.fetcher.fetch(segment, sources, self.context.unreachable_timeout()).await?,
        }
        self.scratch.note(&segment);
        Ok(if self.stays() { Reply::Done } else { Reply::Declined })
    }

    fn stays(&self) -> bool {
        let view = self.catalog.view();
        view.me.is_some_and(|me| !view.map.members[&me].retiring)
    }

    async fn store(&self, segment: Segment, content: Bytes) -> Result<()> {
        self.disk.receive().await?.append(content).await?.finish(segment).await
    }
}
