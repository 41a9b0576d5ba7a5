//! Making copies of a segment, and finding one.
//!
//! Bytes are always pulled: to place a copy is to ask a node to keep the segment, and tell it who has it.
//! Staging, repair and caching are thus one path, which ends with a checksum and a sync.
//!
//! Copies belong with the holders of the segment's shard, but may lie elsewhere for a while: with a
//! substitute, because a holder was away, or with a former holder. Nothing records that. A reader that
//! the holders cannot help asks their cell, and then everyone.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use store::SegmentId;
use tokio::time::{Instant, sleep};

use crate::disk::Receiver;
use crate::message::{Reply, Request};
use crate::node::{Node, RETRY_AFTER};
use crate::peers::Patience;
use crate::placement::NodeId;
use crate::view::View;
use crate::{Error, Place, Result, Segment, Staged, WriteId};

/// How much of a segment one message carries.
const CHUNK_BYTES: u64 = 1 << 20;
/// How many chunks are asked for ahead.
const CHUNKS_IN_FLIGHT: usize = 3;
/// How many segments of one commit get missing copies made at a time.
const COPYING_MAX: usize = 16;

/// A lock for each segment that is being fetched, so that it is fetched once.
#[derive(Default)]
pub(crate) struct Fetches(Mutex<BTreeMap<Segment, Weak<tokio::sync::Mutex<()>>>>);

impl Fetches {
    async fn lock(&self, segment: Segment) -> tokio::sync::OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&segment).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(segment, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}

/// A copy that is partly here. All sources have the same bytes, so any can go on where another stopped.
struct Download {
    segment: Segment,
    receiver: Option<Box<dyn Receiver>>,
    offset: u64,
}

impl Node {
    pub async fn stage_bytes(self: &Arc<Self>, write: WriteId, place: Place, content: Bytes) -> Result<Staged> {
        let segment = Segment(SegmentId::of(write.0, place.tag(), &content));
        self.store(segment, content).await?;
        self.stage(segment).await
    }

    /// Gives a segment that is synced here the rest of its copies.
    pub async fn stage(self: &Arc<Self>, segment: Segment) -> Result<Staged> {
        let view = self.view();
        if segment.home(view.map.shard_count()) >= view.map.shard_count() {
            return Err(Error::Invalid(format!("there is no {:?}", segment.place())));
        }
        let small = segment.bytes() <= CHUNK_BYTES && view.map.copies() > 1;
        let content = if small { self.disk.read_range(segment, 0, CHUNK_BYTES).await? } else { None };
        let copies = self.replicate(segment, Vec::new(), vec![self.settings.address.clone()], content).await?;
        if segment.place() != Place::Whole && view.me.is_none_or(|me| !copies.contains(&me)) {
            let node = self.clone();
            self.spawn(async move { drop(node.shed(&view, &[segment]).await) });
        }
        Ok(Staged { segment, copies })
    }

    /// Makes sure that every copy is still there, since a node may have died since it took one.
    pub async fn secure(self: &Arc<Self>, staged: &[Staged]) -> Result<()> {
        let view = self.view();
        let mut expected = BTreeMap::<NodeId, Vec<Segment>>::new();
        for Staged { segment, copies } in staged {
            for node in copies.iter().filter(|node| view.map.members.get(node).is_some_and(|member| member.is_up())) {
                expected.entry(*node).or_default().push(*segment);
            }
        }
        let mut found = self.who_holds(&view, expected, None).await;
        let mut copying = Vec::new();
        for Staged { segment, .. } in staged {
            let copies = found.remove(segment).unwrap_or_default();
            if copies.len() < view.map.copies() {
                let sources = copies.iter().map(|&node| view.map.address(node).into()).collect();
                copying.push(self.replicate(*segment, copies, sources, None));
            }
        }
        let mut copying = futures::stream::iter(copying).buffer_unordered(COPYING_MAX);
        while let Some(copied) = copying.next().await {
            copied?;
        }
        Ok(())
    }

    /// Asks nodes about segments, and lists for each segment those that have it.
    pub async fn who_holds(
        self: &Arc<Self>,
        view: &View,
        asked: BTreeMap<NodeId, Vec<Segment>>,
        map: Option<u64>,
    ) -> BTreeMap<Segment, Vec<NodeId>> {
        let requests = asked.iter().map(|(&node, segments)| (node, Request::Holds { segments: segments.clone(), map }));
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for (node, reply) in self.survey(view, requests.collect(), Patience::Ordinary.duration()).await {
            let Reply::Held(held) = reply else { continue };
            for (segment, _) in asked[&node].iter().zip(held).filter(|(_, held)| *held) {
                let nodes = found.entry(*segment).or_default();
                if !nodes.contains(&node) {
                    nodes.push(node);
                }
            }
        }
        found
    }

    /// Adds to `copies` until there are enough, on the holders if they answer and on substitutes if not.
    async fn replicate(
        self: &Arc<Self>,
        segment: Segment,
        mut copies: Vec<NodeId>,
        sources: Vec<String>,
        content: Option<Bytes>,
    ) -> Result<Vec<NodeId>> {
        let (request, mut deadline) = (Request::Keep { segment, sources, content }, None);
        loop {
            let map = self.view().map;
            let mut keepers = self.likeliest_first(&map, map.keepers(&segment));
            keepers.retain(|node| !copies.contains(node));
            let keep =
                async |node| (node, self.ask(map.address(node), request.clone(), Patience::Long.duration()).await);
            let (mut keepers, mut keeping, mut refusal) = (keepers.into_iter(), FuturesUnordered::new(), None);
            while copies.len() < map.copies() {
                keeping.extend(keepers.by_ref().take(map.copies() - copies.len() - keeping.len()).map(&keep));
                match keeping.next().await {
                    Some((node, Ok(Reply::Done))) => copies.push(node),
                    Some((_, Ok(Reply::Failed(error @ (Error::DiskFull(_) | Error::Io(_)))))) => refusal = Some(error),
                    // The keeper has waited for a source already, and the next would do the same.
                    Some((_, Ok(Reply::Failed(error)))) if deadline.is_some_and(|at| Instant::now() >= at) => {
                        return Err(error);
                    }
                    Some(_) => drop(deadline.get_or_insert(Instant::now() + self.unreachable_timeout())),
                    None => break,
                }
            }
            if copies.len() >= map.copies() {
                return Ok(copies);
            }
            if deadline.is_none_or(|at| Instant::now() >= at) {
                let (have, need) = (copies.len(), map.copies());
                let unreachable = format!("only {have} of the {need} nodes needed for its copies are reachable");
                return Err(refusal.unwrap_or(Error::Unreachable(format!("{}: {unreachable}", describe(segment)))));
            }
            sleep(RETRY_AFTER).await;
        }
    }

    pub async fn keep(self: &Arc<Self>, segment: Segment, sources: Vec<String>, content: Option<Bytes>) -> Result<()> {
        match content {
            _ if self.disk.holds(segment).await? => Ok(()),
            Some(content) => self.store(segment, content).await,
            None => self.fetch(segment, sources, self.unreachable_timeout()).await,
        }
    }

    async fn store(&self, segment: Segment, content: Bytes) -> Result<()> {
        self.disk.receive().await?.append(content).await?.finish(segment).await
    }

    pub async fn read(self: &Arc<Self>, segment: Segment) -> Result<Bytes> {
        if let Some(content) = self.disk.read(segment).await? {
            return Ok(content);
        }
        Box::pin(self.bring(segment)).await?;
        self.disk.read(segment).await?.ok_or_else(|| unreachable(segment))
    }

    pub async fn read_chunk(&self, segment: Segment, offset: u64) -> Result<Reply> {
        Ok(self.disk.read_range(segment, offset, CHUNK_BYTES).await?.map_or(Reply::Declined, Reply::Chunk))
    }

    /// Fetches a segment for a reader. What every node will want enters each cell once, through one node.
    pub async fn bring(self: &Arc<Self>, segment: Segment) -> Result<()> {
        let (view, began, mut sources) = (self.view(), Instant::now(), Vec::new());
        let away = |cell: &u32| *cell != view.map.cell_of(segment.home(view.map.shard_count()));
        let cell = view.me.filter(|_| segment.place() == Place::Whole).map(|me| view.map.members[&me].cell);
        if let Some(cell) = cell.filter(away) {
            let door = self.likeliest_first(&view.map, view.map.cell(cell, segment.0.scatter()))[0];
            let (door, keep) = (view.map.address(door), Request::Keep { segment, sources: Vec::new(), content: None });
            if let Ok(Reply::Done) = self.ask(door, keep, Patience::Short.duration()).await {
                sources.push(door.to_owned());
            }
        }
        self.fetch(segment, sources, self.unreachable_timeout().saturating_sub(began.elapsed())).await
    }

    /// Gets a synced copy from `hints`, the holders or anyone. Tries at least once, and again for `wait`.
    pub async fn fetch(self: &Arc<Self>, segment: Segment, hints: Vec<String>, wait: Duration) -> Result<()> {
        let mut download = Download { segment, receiver: None, offset: 0 };
        let (deadline, mut patience) = (Instant::now() + wait, Patience::Short.duration());
        let _fetching = self.fetches.lock(segment).await;
        while !self.disk.holds(segment).await? {
            let view = self.view();
            let map = &view.map;
            let addresses = |nodes: Vec<NodeId>| {
                self.likeliest_first(map, nodes).into_iter().map(|node| map.address(node).to_owned()).collect()
            };
            let mut holders = map.holders_of(&segment).to_vec();
            let turn = view.me.unwrap_or_default() as usize % holders.len();
            holders.rotate_left(turn);
            if self.pull(&mut download, [hints.clone(), addresses(holders)].concat(), patience).await? {
                break;
            }
            let cell = map.cell_of(segment.home(map.shard_count()));
            let (near, far): (Vec<_>, _) = map.up().partition(|node| map.members[node].cell == cell);
            for nodes in [near, far] {
                let asked = nodes.into_iter().map(|node| (node, vec![segment])).collect();
                let found = self.who_holds(&view, asked, None).await.remove(&segment).unwrap_or_default();
                if self.pull(&mut download, addresses(found), patience).await? {
                    return Ok(());
                }
            }
            // A node that runs alone has no one to wait for.
            if Instant::now() >= deadline || map.members.len() == 1 {
                return Err(unreachable(segment));
            }
            sleep(patience).await;
            patience = Patience::Ordinary.duration().min(patience * 2);
        }
        Ok(())
    }

    /// Tells whether these sources were enough to finish the download. Errors are this node's disk's.
    async fn pull(self: &Arc<Self>, download: &mut Download, sources: Vec<String>, patience: Duration) -> Result<bool> {
        let segment = download.segment;
        for source in sources.iter().filter(|source| **source != self.settings.address) {
            let offsets = (download.offset..segment.bytes()).step_by(CHUNK_BYTES as usize);
            let ask = |offset| self.ask(source, Request::Read { segment, offset }, patience);
            let mut chunks = futures::stream::iter(offsets).map(ask).buffered(CHUNKS_IN_FLIGHT);
            let mut receiver = match download.receiver.take() {
                Some(receiver) => receiver,
                None => self.disk.receive().await?,
            };
            while let Some(Ok(Reply::Chunk(chunk))) = chunks.next().await {
                download.offset += CHUNK_BYTES;
                receiver = receiver.append(chunk).await?;
            }
            if download.offset >= segment.bytes() {
                return receiver.finish(segment).await.map(|()| true);
            }
            download.receiver = Some(receiver);
        }
        Ok(false)
    }
}

fn describe(segment: Segment) -> String {
    match segment.place() {
        Place::Shard(shard) => format!("segment {:?} of shard {shard}", segment.0),
        Place::Whole => format!("segment {:?}", segment.0),
    }
}

pub(crate) fn unreachable(segment: Segment) -> Error {
    Error::Unreachable(format!("no intact copy of {} is reachable", describe(segment)))
}
