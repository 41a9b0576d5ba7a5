//! Finding a segment that this node lacks.
//!
//! Its holders usually have it. If they cannot help, the map tells where else it may lie: with a substitute, a node that is
//! leaving, or a former holder. The last resort is a [search](super::search) of all nodes, but not while a holder is merely silent:
//! the likeliest cause of that is that all want the segment at once. If most of its group is silent too, it is likelier that this
//! node is cut off from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use store::{Aligned, SegmentId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::scratch::ScratchWrites;
use super::search::Search;
use crate::catalog::lease::CatalogClient;
use crate::context::Context;
use crate::disk::{CHUNK_BYTES, Disk, Receiver};
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;
use crate::transport::tree::CANDIDATES_MAX;
use crate::{Error, NodeId, Place, Result, Segment};

/// How many chunks are asked for ahead.
const CHUNKS_IN_FLIGHT: usize = 3;
/// The same for all the large segments of shards together, and again for those of repair. Whatever an analyst sends queues behind these.
const BULK_CHUNKS_IN_FLIGHT: usize = 2;
/// A proxy whose disk has stalled may still answer pings. It gets so long, and the time for the bytes at this rate.
const PROXY_AWAITED_FOR: Duration = Duration::from_secs(1);
const PROXY_BYTES_A_SECOND: f64 = 1e6;
/// Of those that a search has found, which may be all nodes.
const SOURCES_TRIED_MAX: usize = 8;
/// How often a reader fetches a copy that is damaged or shed again before it can be read.
pub(crate) const FETCHES_A_READ_MAX: usize = 3;

/// A copy that is partly here. All sources have the same bytes, so any can go on where another stopped.
struct Download {
    segment: Segment,
    offset: u64,
    /// Without one, the bytes go to `memory`.
    receiver: Option<Box<dyn Receiver>>,
    memory: Aligned,
    /// The sources that have said that they lack it.
    declined: BTreeSet<String>,
    /// Its chunks are then paced, here and at the source.
    is_repair: bool,
}

impl Download {
    fn of(segment: Segment) -> Download {
        let memory = Aligned::with_capacity(0);
        Download { segment, offset: 0, receiver: None, memory, declined: BTreeSet::new(), is_repair: false }
    }
}

/// Reads segments, from this disk or from other nodes.
pub(crate) struct Fetcher {
    context: Arc<Context>,
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    scratch: Arc<ScratchWrites>,
    pub search: Arc<Search>,
    /// For each segment that is being fetched, so that it is fetched once.
    locks: Mutex<BTreeMap<Segment, Weak<tokio::sync::Mutex<()>>>>,
    /// See [`Fetcher::offer`].
    offered: Mutex<BTreeMap<Segment, Weak<Bytes>>>,
    bulk_chunks: Semaphore,
    repair_chunks: Semaphore,
    /// See [`Fetcher::keep_no_more`].
    keeps_no_more: AtomicBool,
}

impl Fetcher {
    pub fn new(
        context: &Arc<Context>,
        disk: &Arc<dyn Disk>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
        scratch: &Arc<ScratchWrites>,
    ) -> Arc<Fetcher> {
        Arc::new(Fetcher {
            context: context.clone(),
            disk: disk.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            scratch: scratch.clone(),
            search: Search::new(catalog, peers),
            locks: Mutex::default(),
            offered: Mutex::default(),
            bulk_chunks: Semaphore::new(BULK_CHUNKS_IN_FLIGHT),
            repair_chunks: Semaphore::new(BULK_CHUNKS_IN_FLIGHT),
            keeps_no_more: AtomicBool::default(),
        })
    }

    /// From now on readers get what this disk lacks in memory only. Tells whether no copy is still on its way to the disk.
    pub fn keep_no_more(&self) -> bool {
        self.keeps_no_more.store(true, Ordering::SeqCst);
        self.locks.lock().values().all(|lock| lock.strong_count() == 0)
    }

    async fn lock(&self, segment: Segment) -> tokio::sync::OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&segment).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(segment, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// Whether another waits for the one who is fetching it.
    fn is_awaited(&self, segment: Segment) -> bool {
        self.locks.lock().get(&segment).is_some_and(|lock| lock.strong_count() > 1)
    }

    /// A verified copy of a segment.
    pub async fn read(&self, segment: Segment) -> Result<Bytes> {
        for _ in 0..FETCHES_A_READ_MAX {
            match self.context.pulse.watch(segment, self.disk.read(segment)).await {
                Ok(Some(content)) => return Ok(content),
                Ok(None) => {}
                Err(error) if self.catalog.view().map.members.len() == 1 => return Err(error),
                Err(_) => break,
            }
            match Box::pin(self.bring(segment)).await {
                Err(Error::DiskFull(_) | Error::Io(_)) => break,
                brought => brought?,
            }
        }
        // This disk cannot keep a copy, or keep it intact.
        Box::pin(self.borrow(segment)).await
    }

    /// Lets other nodes fetch a segment that is only in memory here, for as long as the result is held.
    pub fn offer(&self, segment: Segment, content: Bytes) -> Arc<Bytes> {
        let mut offered = self.offered.lock();
        offered.retain(|_, content| content.strong_count() > 0);
        let content = offered.get(&segment).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(content));
        offered.insert(segment, Arc::downgrade(&content));
        content
    }

    pub async fn read_chunk(&self, segment: Segment, offset: u64, is_repair: bool) -> Result<Reply> {
        if let Some(content) = self.offered.lock().get(&segment).and_then(Weak::upgrade) {
            let [start, end] = [offset, offset.saturating_add(CHUNK_BYTES)].map(|at| at.min(segment.bytes()) as usize);
            return Ok(Reply::Chunk(content.slice(start..end)));
        }
        OptionFuture::from(is_repair.then(|| self.peers.desk.pace_repair())).await;
        let chunk = self.context.pulse.watch(segment, self.disk.read_range(segment, offset, CHUNK_BYTES)).await?;
        Ok(chunk.map_or(Reply::Declined, Reply::Chunk))
    }

    /// Fetches a segment for a reader. Fails like a broken disk once writes are stuck, if memory can hold it instead.
    pub async fn bring(&self, segment: Segment) -> Result<()> {
        let is_small = segment.place() == Place::Replicated || segment.bytes() < CHUNK_BYTES;
        let can_borrow = is_small && self.catalog.view().map.members.len() > 1;
        tokio::select! {
            biased;
            () = self.context.pulse.writes_stick(), if can_borrow => Err(Error::Io("the disk takes no writes".into())),
            fetched = self.fetch_through_proxy(segment) => fetched,
        }
    }

    /// What every node will want enters each group once, through one node.
    async fn fetch_through_proxy(&self, segment: Segment) -> Result<()> {
        let view = self.catalog.view();
        let began = Instant::now();
        let mut sources = Vec::new();
        let away = |group: &u32| *group != view.map.group_of(segment.home(view.map.shard_count()));
        let group = view.me.filter(|_| segment.place() == Place::Replicated).map(|me| view.map.members[&me].group);
        if let Some(group) = group.filter(away).filter(|_| !self.context.unreachable_timeout().is_zero()) {
            let proxies = self.peers.likeliest_first(&view.map, view.map.group(group, segment.0.scatter()));
            let patience = PROXY_AWAITED_FOR + Duration::from_secs_f64(segment.bytes() as f64 / PROXY_BYTES_A_SECOND);
            // After one that was silent the holders are asked, since a reader cannot wait for a second.
            let is_early = |_: &NodeId| began.elapsed() < PingTimeout::Short.duration();
            for proxy in
                proxies.into_iter().take(CANDIDATES_MAX).take_while(is_early).map(|proxy| view.map.address(proxy))
            {
                let keep = Request::Keep { segment, sources: Vec::new(), content: None };
                let keeping = timeout(patience, self.peers.ask(proxy, keep, PingTimeout::Short.duration()));
                if let Ok(Ok(reply)) = keeping.await {
                    sources.extend(matches!(reply, Reply::Done).then(|| proxy.to_owned()));
                    break;
                }
            }
        }
        self.fetch(segment, sources, self.context.unreachable_timeout().saturating_sub(began.elapsed())).await
    }

    /// Gets a synced copy from `hints`, the holders or anyone. Searches twice, and then again and again for `wait`.
    pub async fn fetch(&self, segment: Segment, hints: Vec<String>, wait: Duration) -> Result<()> {
        self.keep(Download::of(segment), hints, wait).await
    }

    /// The same for repair, which nobody waits for.
    pub async fn restore(&self, segment: Segment) -> Result<()> {
        self.keep(Download { is_repair: true, ..Download::of(segment) }, Vec::new(), Duration::ZERO).await
    }

    async fn keep(&self, mut download: Download, hints: Vec<String>, wait: Duration) -> Result<()> {
        let (segment, deadline) = (download.segment, Instant::now() + wait);
        let _fetching = self.lock(segment).await;
        if self.disk.holds(segment).await == Ok(true) {
            return Ok(());
        }
        if self.keeps_no_more.load(Ordering::SeqCst) {
            return Err(Error::Io("the disk of a retired node takes no files".into()));
        }
        download.receiver = Some(self.context.pulse.watch_write(0, self.disk.receive()).await?);
        self.download(&mut download, &hints, deadline).await?;
        let finishing = download.receiver.expect("a download keeps its receiver").finish(segment);
        self.context.pulse.watch_write(segment.bytes(), finishing).await.map(|()| self.scratch.note(&segment))
    }

    /// Reads a segment from other nodes without keeping it.
    pub async fn borrow(&self, segment: Segment) -> Result<Bytes> {
        let memory = Aligned::with_capacity(segment.bytes() as usize);
        let mut download = Download { memory, ..Download::of(segment) };
        self.download(&mut download, &[], Instant::now() + self.context.unreachable_timeout()).await?;
        let content = Bytes::from(download.memory);
        let is_intact = SegmentId::of(segment.0.owner, segment.0.tag, &content) == segment.0;
        is_intact.then_some(content).ok_or_else(|| unreachable(segment))
    }

    /// The first search is a quick one, among the nodes that are likely to answer.
    async fn download(&self, download: &mut Download, hints: &[String], deadline: Instant) -> Result<()> {
        let mut backoff = self.context.settings.backoff();
        let mut ping_timeout = PingTimeout::Short;
        while !self.pull(download, hints, ping_timeout.duration()).await?
            && !self.look(download, ping_timeout).boxed().await?
        {
            // A node that runs alone has no one to wait for.
            let is_alone = self.catalog.view().map.members.len() == 1;
            if ping_timeout == PingTimeout::Short && !is_alone {
                backoff.pause().await;
            } else if is_alone || !backoff.pause_until(deadline).await {
                return Err(unreachable(download.segment));
            }
            ping_timeout = PingTimeout::Ordinary;
        }
        Ok(())
    }

    /// One search, in ever wider circles. Tells whether it has finished the download.
    async fn look(&self, download: &mut Download, ping_timeout: PingTimeout) -> Result<bool> {
        let (segment, wait, is_quick) = (download.segment, ping_timeout.duration(), ping_timeout == PingTimeout::Short);
        let view = self.catalog.view().without_names();
        let map = &view.map;
        let is_likely = |node: &NodeId| self.peers.suspicion(map, *node) == 0;
        let is_asked = |node: &NodeId| !is_quick || is_likely(node);
        let addresses = |nodes: Vec<NodeId>| -> Vec<String> {
            let nodes = self.peers.likeliest_first(map, nodes).into_iter().filter(is_asked);
            nodes.map(|node| map.address(node).to_owned()).collect()
        };
        let mut holders = map.holders_of(&segment).to_vec();
        let turn = view.me.unwrap_or_default() as usize % holders.len();
        holders.rotate_left(turn);
        if self.pull(download, &addresses(holders), wait).await? {
            return Ok(true);
        }
        let places = BTreeSet::from_iter(map.likely_places(&segment));
        let asked = places.iter().copied().filter(is_asked).map(|node| (node, vec![segment])).collect();
        let found = self.peers.who_holds(&view, asked, None, wait).await.remove(&segment).unwrap_or_default();
        if self.pull(download, &addresses(found), wait).await? {
            return Ok(true);
        }
        let may_have_it = |node: &NodeId| map.members[node].is_up() && !download.declined.contains(map.address(*node));
        let is_cut_off = || {
            let mut near = map.group(map.group_of(segment.home(map.shard_count())), 0);
            near.retain(|node| map.members[node].is_up());
            2 * near.iter().copied().filter(is_likely).count() < near.len()
        };
        let is_hopeless = !map.holders_of(&segment).iter().any(may_have_it) || is_cut_off();
        if !is_hopeless || map.up().all(|node| places.contains(&node)) {
            return Ok(false);
        }
        let mut found = self.search.find(&view, segment).await;
        let turn = view.me.unwrap_or_default() as usize % found.len().max(1);
        found.rotate_left(turn);
        found.sort_by_cached_key(|address| self.peers.is_suspect(address));
        found.truncate(SOURCES_TRIED_MAX);
        self.pull(download, &found, wait).await
    }

    /// Tells whether these sources were enough to finish the download. Errors are this node's disk's.
    async fn pull(&self, download: &mut Download, sources: &[String], ping_timeout: Duration) -> Result<bool> {
        let segment = download.segment;
        let is_bulk = segment.place() != Place::Replicated && segment.bytes() > CHUNK_BYTES;
        let may_wait = is_bulk && download.is_repair;
        for source in sources {
            let offsets = (download.offset..segment.bytes()).step_by(CHUNK_BYTES as usize);
            let ask = |offset| async move {
                let is_repair = may_wait && !self.is_awaited(segment);
                let turns = if is_repair { &self.repair_chunks } else { &self.bulk_chunks };
                let _turn = OptionFuture::from(is_bulk.then(|| turns.acquire())).await;
                OptionFuture::from(is_repair.then(|| self.peers.desk.pace_repair())).await;
                self.peers.ask(source, Request::Read { segment, offset, is_repair }, ping_timeout).await
            };
            let mut chunks = futures::stream::iter(offsets).map(ask).buffered(CHUNKS_IN_FLIGHT);
            while let Some(Ok(reply)) = chunks.next().await {
                let Reply::Chunk(chunk) = reply else {
                    download.declined.insert(source.clone());
                    break;
                };
                download.offset += CHUNK_BYTES;
                match download.receiver.take() {
                    Some(receiver) => download.receiver = Some(receiver.append(chunk).await?),
                    None => download.memory.extend(&chunk),
                }
            }
            if download.offset >= segment.bytes() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn unreachable(segment: Segment) -> Error {
    Error::Unreachable(format!("no intact copy of {segment} is reachable"))
}
