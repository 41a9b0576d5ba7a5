//! Segments that last only as long as the statement that reads them, and of which the catalog knows nothing.
//!
//! A scratch write's number says which node began it, and only that node remembers whether it still runs. Whoever has
//! segments of one asks it now and then. A write runs before it has any segment and never runs again, so one that its
//! node denies, after its segments were seen, is over for ever. The number is above every revision, so `repair` takes
//! the write for one that it has yet to hear of, and does not collect it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::catalog::lease::CatalogClient;
use crate::context::Context;
use crate::disk::Disk;
use crate::placement::Map;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;
use crate::{Error, NodeId, Result, Segment, WriteId};

const SCRATCH_BIT: u64 = 1 << 63;
const ASK_EVERY: Duration = Duration::from_secs(1);
/// All nodes may be asking the same one, so more than these take longer over a round.
const NODES_A_ROUND: u32 = 100;
/// The disk is searched once in so many rounds, for what a restart or a cancelled reader has left.
const ROUNDS_A_SEARCH: u64 = 60;

/// A write that is never committed. Its segments can be read until it is dropped.
pub struct Scratch {
    writes: Arc<ScratchWrites>,
    id: WriteId,
}

impl Scratch {
    /// What segments are staged under.
    pub fn id(&self) -> WriteId {
        self.id
    }

    /// Has these segments of it repaired, and their copies counted in the cluster's health, for as long as it runs.
    pub fn keep(&self, segments: impl IntoIterator<Item = Segment>) {
        self.writes.running.lock().entry(self.id).or_default().extend(segments);
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.writes.running.lock().remove(&self.id);
    }
}

/// Knows this node's scratch writes, and collects what any node's have left here.
pub(crate) struct ScratchWrites {
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    /// Each with the segments that it keeps.
    running: Mutex<BTreeMap<WriteId, Vec<Segment>>>,
    next_number: AtomicU32,
    /// The scratch segments that are known to be on this disk, by the node that began their write.
    here: Mutex<BTreeMap<NodeId, BTreeSet<Segment>>>,
}

impl ScratchWrites {
    pub fn new(
        context: &Context,
        disk: &Arc<dyn Disk>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
    ) -> Arc<ScratchWrites> {
        Arc::new(ScratchWrites {
            disk: disk.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            running: Mutex::default(),
            // A node that restarts should not use its numbers again.
            next_number: AtomicU32::new(context.settings.incarnation as u32),
            here: Mutex::default(),
        })
    }

    pub fn begin(self: &Arc<Self>) -> Result<Scratch> {
        let me = self.catalog.view().me.ok_or_else(|| Error::Unreachable("this node has left the cluster".into()))?;
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let id = WriteId(SCRATCH_BIT | u64::from(me) << 32 | u64::from(number));
        self.running.lock().insert(id, Vec::new());
        Ok(Scratch { writes: self.clone(), id })
    }

    pub fn running(&self) -> BTreeSet<WriteId> {
        self.running.lock().keys().copied().collect()
    }

    /// See [`Scratch::keep`].
    pub fn kept(&self) -> BTreeSet<Segment> {
        self.running.lock().values().flatten().copied().collect()
    }

    /// To be told of each segment that comes to this disk.
    pub fn note(&self, segment: &Segment) {
        if let Some(node) = coordinator(segment) {
            self.here.lock().entry(node).or_default().insert(*segment);
        }
    }

    pub async fn keep_collecting(self: Arc<Self>) {
        for round in 0.. {
            if let Err(error) = self.collect(round % ROUNDS_A_SEARCH == 0).await {
                tracing::warn!(%error, "collecting scratch segments failed");
            }
            let nodes = self.catalog.view().map.members.len() as u32;
            sleep(ASK_EVERY * nodes.div_ceil(NODES_A_ROUND).max(1)).await;
        }
    }

    async fn collect(&self, searches: bool) -> Result<()> {
        if searches {
            self.disk.list().await?.iter().for_each(|segment| self.note(segment));
        }
        let here = std::mem::take(&mut *self.here.lock());
        let map = self.catalog.view().map;
        try_join_all(here.into_iter().map(|(node, segments)| self.collect_from(&map, node, segments))).await.map(drop)
    }

    async fn collect_from(&self, map: &Map, node: NodeId, segments: BTreeSet<Segment>) -> Result<()> {
        let running = self.running_on(map, node).await;
        for segment in segments {
            match &running {
                Some(running) if !running.contains(&segment.write()) => self.disk.remove(segment).await?,
                _ => self.note(&segment),
            }
        }
        Ok(())
    }

    /// `None` if that cannot be told yet. A node that is silent and has lost its lease runs nothing.
    async fn running_on(&self, map: &Map, node: NodeId) -> Option<BTreeSet<WriteId>> {
        let Some(member) = map.members.get(&node) else { return map.has_known(node).then(BTreeSet::new) };
        match self.peers.ask(&member.address, Request::ScratchWrites, PingTimeout::Long.duration()).await {
            Ok(Reply::ScratchWrites(running)) => Some(running),
            _ => (!member.is_up()).then(BTreeSet::new),
        }
    }
}

pub(crate) fn is_scratch(segment: &Segment) -> bool {
    coordinator(segment).is_some()
}

/// The node that began the segment's write, if that is a scratch write.
fn coordinator(segment: &Segment) -> Option<NodeId> {
    let number = segment.write().0;
    (number & SCRATCH_BIT != 0).then_some(((number ^ SCRATCH_BIT) >> 32) as NodeId)
}
