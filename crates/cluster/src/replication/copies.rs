//! Making the copies of a segment.
//!
//! Bytes are always pulled: to place a copy is to ask a node to keep the segment, and tell it who has it.
//! Staging, repair and caching are thus one path, which ends with a checksum and a sync.
//!
//! Copies belong with the holders of the segment's shard. If a holder is away or has no room, another node
//! takes its copy, and repair brings it home later. A commit never has fewer copies for that.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use store::SegmentId;
use tokio::time::{Instant, sleep};

use super::fetch::Fetcher;
use super::repair::Repair;
use crate::catalog::lease::CatalogClient;
use crate::context::{Context, RETRY_AFTER};
use crate::disk::{CHUNK_BYTES, Disk};
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;
use crate::{Error, NodeId, Place, Result, Segment, Staged, WriteId};

/// How many segments of one commit get missing copies made at a time.
const COPYING_MAX: usize = 16;

/// Gives new segments their copies, and keeps copies for others.
pub(crate) struct Replicator {
    context: Arc<Context>,
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    fetcher: Arc<Fetcher>,
    repair: Arc<Repair>,
}

impl Replicator {
    pub fn new(
        context: &Arc<Context>,
        disk: &Arc<dyn Disk>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
        fetcher: &Arc<Fetcher>,
        repair: &Arc<Repair>,
    ) -> Arc<Replicator> {
        Arc::new(Replicator {
            context: context.clone(),
            disk: disk.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            fetcher: fetcher.clone(),
            repair: repair.clone(),
        })
    }

    pub async fn stage_bytes(&self, write: WriteId, place: Place, content: Bytes) -> Result<Staged> {
        let segment = Segment(SegmentId::of(write.0, place.tag(), &content));
        self.store(segment, content).await?;
        self.stage(segment).await
    }

    /// Gives a segment that is synced here the rest of its copies.
    pub async fn stage(&self, segment: Segment) -> Result<Staged> {
        let view = self.catalog.view();
        if matches!(segment.place(), Place::Shard(shard) if shard >= view.map.shard_count()) {
            return Err(Error::Invalid(format!("there is no {:?}", segment.place())));
        }
        let small = segment.bytes() <= CHUNK_BYTES && view.map.copies() > 1;
        let content = if small { self.disk.read_range(segment, 0, CHUNK_BYTES).await? } else { None };
        let sources = vec![self.context.settings.address.clone()];
        let copies = self.replicate(segment, Vec::new(), sources, content).await?;
        if segment.place() != Place::Replicated && view.me.is_none_or(|me| !copies.contains(&me)) {
            let repair = self.repair.clone();
            self.context.spawn(async move { drop(repair.shed(&view, &[segment]).await) });
        }
        Ok(Staged { segment, copies })
    }

    /// Makes sure that every copy is still there, since a node may have died since it took one.
    pub async fn secure(&self, staged: &[Staged]) -> Result<()> {
        let view = self.catalog.view();
        let mut expected = BTreeMap::<NodeId, Vec<Segment>>::new();
        for Staged { segment, copies } in staged {
            for node in copies.iter().filter(|node| view.map.members.get(node).is_some_and(|member| member.is_up())) {
                expected.entry(*node).or_default().push(*segment);
            }
        }
        let mut found = self.peers.who_holds(&view, expected, None, PingTimeout::Ordinary.duration()).await;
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

    /// Adds to `copies` until there are enough, on the holders if they answer and on substitutes if not.
    async fn replicate(
        &self,
        segment: Segment,
        mut copies: Vec<NodeId>,
        sources: Vec<String>,
        content: Option<Bytes>,
    ) -> Result<Vec<NodeId>> {
        let request = Request::Keep { segment, sources, content };
        let mut deadline = None;
        loop {
            let map = self.catalog.view().map;
            let mut copy_targets = self.peers.likeliest_first(&map, map.copy_targets(&segment));
            copy_targets.retain(|node| !copies.contains(node));
            let keep = async |node| {
                (node, self.peers.ask(map.address(node), request.clone(), PingTimeout::Long.duration()).await)
            };
            let mut copy_targets = copy_targets.into_iter();
            let mut keeping = FuturesUnordered::new();
            let mut refusal = None;
            while copies.len() < map.copies() {
                keeping.extend(copy_targets.by_ref().take(map.copies() - copies.len() - keeping.len()).map(&keep));
                match keeping.next().await {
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

    pub async fn keep(&self, segment: Segment, sources: Vec<String>, content: Option<Bytes>) -> Result<()> {
        match content {
            _ if self.disk.holds(segment).await? => {}
            Some(content) => self.store(segment, content).await?,
            None => self.fetcher.fetch(segment, sources, self.context.unreachable_timeout()).await?,
        }
        Ok(())
    }

    async fn store(&self, segment: Segment, content: Bytes) -> Result<()> {
        self.disk.receive().await?.append(content).await?.finish(segment).await
    }
}
