//! Making the copies of a segment.
//!
//! Bytes are always pulled: to place a copy is to ask a node to keep the segment, and tell it who has it.
//! Staging, repair and caching are thus one path, which ends with a checksum and a sync.
//!
//! Copies belong with the holders of the segment's shard. If a holder is away or has no room, another node
//! takes its copy, and repair brings it home later. A commit never has fewer copies for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use store::SegmentId;
use tokio::time::{Instant, sleep};

use crate::catalog::Revision;
use crate::fetch::CHUNK_BYTES;
use crate::message::{Reply, Request};
use crate::node::{Node, RETRY_AFTER};
use crate::peers::Patience;
use crate::placement::NodeId;
use crate::view::View;
use crate::{Error, Place, Result, Segment, Staged, WriteId};

/// How many segments of one commit get missing copies made at a time.
const COPYING_MAX: usize = 16;

impl Node {
    pub async fn stage_bytes(self: &Arc<Self>, write: WriteId, place: Place, content: Bytes) -> Result<Staged> {
        let segment = Segment(SegmentId::of(write.0, place.tag(), &content));
        self.store(segment, content).await?;
        self.stage(segment, Patience::Long).await
    }

    /// Gives a segment that is synced here the rest of its copies.
    pub async fn stage(self: &Arc<Self>, segment: Segment, patience: Patience) -> Result<Staged> {
        let view = self.view();
        if segment.home(view.map.shard_count()) >= view.map.shard_count() {
            return Err(Error::Invalid(format!("there is no {:?}", segment.place())));
        }
        let small = segment.bytes() <= CHUNK_BYTES && view.map.copies() > 1;
        let content = if small { self.disk.read_range(segment, 0, CHUNK_BYTES).await? } else { None };
        let sources = vec![self.settings.address.clone()];
        let copies = self.replicate(segment, Vec::new(), sources, content, patience).await?;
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
        let mut found = self.who_holds(&view, expected, None, Patience::Ordinary.duration()).await;
        let mut copying = Vec::new();
        for Staged { segment, .. } in staged {
            let copies = found.remove(segment).unwrap_or_default();
            if copies.len() < view.map.copies() {
                let sources = copies.iter().map(|&node| view.map.address(node).into()).collect();
                copying.push(self.replicate(*segment, copies, sources, None, Patience::Long));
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
        map: Option<Revision>,
        patience: Duration,
    ) -> BTreeMap<Segment, Vec<NodeId>> {
        let requests = asked.iter().map(|(&node, segments)| (node, Request::Holds { segments: segments.clone(), map }));
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for (node, reply) in self.survey(view, requests.collect(), patience).await {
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
        patience: Patience,
    ) -> Result<Vec<NodeId>> {
        let (request, mut deadline) = (Request::Keep { segment, sources, content }, None);
        loop {
            let map = self.view().map;
            let mut keepers = self.likeliest_first(&map, map.keepers(&segment));
            keepers.retain(|node| !copies.contains(node));
            let keep = async |node| (node, self.ask(map.address(node), request.clone(), patience.duration()).await);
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
                return Err(refusal.unwrap_or(Error::Unreachable(format!("{segment}: {unreachable}"))));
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
}
