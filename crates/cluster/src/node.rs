//! One node's logic, put together from its parts, over a catalog, a network and a disk that are passed in.
//!
//! No part opens a socket or a file, draws a random number, iterates over a hash table or reads any clock but tokio's.
//! That is what lets the simulation replay a node from a seed.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::RwLock;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::backup::Backups;
use crate::catalog::Catalog;
use crate::catalog::lease::CatalogClient;
use crate::commit::committer::Committer;
use crate::context::{Context, RETRY_AFTER, Settings};
use crate::control::controller::stand_for_controller;
use crate::control::health::Monitor;
use crate::disk::Disk;
use crate::gather::gatherer::Gatherer;
use crate::replication::copies::Replicator;
use crate::replication::fetch::Fetcher;
use crate::replication::manifests::Manifests;
use crate::replication::repair::Repair;
use crate::transport::message::{Network, Reply, Request, Responder};
use crate::transport::peers::Peers;
use crate::{Error, Result};

/// Each part knows only those that are listed before it.
pub(crate) struct Node {
    pub context: Arc<Context>,
    pub disk: Arc<dyn Disk>,
    pub catalog: Arc<CatalogClient>,
    pub peers: Arc<Peers>,
    pub fetcher: Arc<Fetcher>,
    pub manifests: Arc<Manifests>,
    pub repair: Arc<Repair>,
    pub replicator: Arc<Replicator>,
    pub committer: Arc<Committer>,
    pub backups: Backups,
    pub gatherer: Arc<Gatherer>,
    pub monitor: Monitor,
    pub answerers: RwLock<BTreeMap<&'static str, Box<Answerer>>>,
}

/// Answers the questions of [`crate::Cluster::broadcast`].
pub(crate) type Answerer = dyn Fn(&[u8]) -> Option<Bytes> + Send + Sync;

impl Node {
    pub fn new(
        settings: Settings,
        backend: Arc<dyn Catalog>,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        stop: CancellationToken,
    ) -> Arc<Node> {
        Arc::new_cyclic(|node: &Weak<Node>| {
            let context = Arc::new(Context { settings, stop });
            let catalog = CatalogClient::new(&context, backend);
            let peers = Peers::new(&context, &catalog, network, node.clone());
            let fetcher = Fetcher::new(&context, &disk, &catalog, &peers);
            let manifests = Manifests::new(&catalog, &peers, &fetcher);
            let repair = Repair::new(&disk, &catalog, &peers, &fetcher, &manifests);
            let replicator = Replicator::new(&context, &disk, &catalog, &peers, &fetcher, &repair);
            let committer = Committer::new(&context, &catalog, &peers, &manifests, &replicator);
            let backups = Backups::new(&catalog, &fetcher, &manifests, &replicator, &committer);
            let gatherer = Gatherer::new(&context, &catalog, &peers, &repair);
            let monitor = Monitor::new(&context, &disk, &catalog, &peers, &manifests, &repair);
            Node {
                context,
                disk,
                catalog,
                peers,
                fetcher,
                manifests,
                repair,
                replicator,
                committer,
                backups,
                gatherer,
                monitor,
                answerers: RwLock::default(),
            }
        })
    }

    /// Starts the node's work, and returns once the map has it as up. `claim` is told which cluster this is,
    /// before anything on the disk is judged by its catalog.
    pub async fn join(&self, claim: impl FnOnce(u64) -> Result<()>) -> Result<()> {
        self.context.spawn(self.catalog.clone().keep_lease());
        self.context.spawn(stand_for_controller(self.context.clone(), self.catalog.clone()));
        while !self.catalog.view().is_up() {
            sleep(RETRY_AFTER / 10).await;
        }
        claim(self.catalog.view().map.cluster)?;
        self.context.spawn(self.catalog.clone().tend_proposals());
        self.context.spawn(self.peers.clone().keep_connections_warm());
        self.context.spawn(self.repair.clone().keep_copies());
        self.context.spawn(self.repair.clone().keep_scrubbing());
        Ok(())
    }

    async fn dispatch(&self, request: Request) -> Result<Reply> {
        Ok(match request {
            Request::Ping => Reply::Done,
            Request::WithNews(..) => return Err(Error::Invalid("a request has news twice".into())),
            Request::Notice(notice) => self.catalog.take_notice(notice).map(|()| Reply::Done)?,
            Request::Map(stamp) if self.catalog.view().map_stamp >= stamp => Reply::Done,
            Request::Map(_) => self.catalog.refresh().await.map(|_| Reply::Done)?,
            Request::FreeBytes => Reply::FreeBytes(self.disk.free_bytes().await?),
            Request::Read { segment, offset } => self.fetcher.read_chunk(segment, offset).await?,
            Request::Holds { segments, map } => Reply::Held(self.repair.confirm(&segments, map).await?),
            Request::ScratchWrites => Reply::ScratchWrites(Default::default()),
            Request::Relay { requests, ping_timeout } => {
                Reply::Relayed(self.peers.ask_each(requests, ping_timeout).await)
            }
            _ if self.catalog.view().me.is_none() => Reply::Declined,
            Request::Run(request) => self.gatherer.serve(request).await?,
            Request::Forget(gather) => {
                self.gatherer.forget(gather);
                Reply::Done
            }
            Request::Keep { segment, sources, content } => {
                self.replicator.keep(segment, sources, content).await.map(|()| Reply::Done)?
            }
            Request::Audit { map } => Reply::Audit(self.monitor.audit(map).await?),
            Request::Ask { topic, question } => {
                let answer = self.answerers.read().get(&*topic).and_then(|answer| answer(&question));
                answer.map_or(Reply::Declined, Reply::Answer)
            }
            Request::Health => Reply::Health(self.monitor.health().await?),
            Request::Retire(address) => self.monitor.retire(&address).await.map(|()| Reply::Done)?,
        })
    }
}

#[async_trait]
impl Responder for Node {
    async fn answer(&self, request: Request) -> Reply {
        self.peers.answer(request, async |request| self.dispatch(request).await.unwrap_or_else(Reply::Failed)).await
    }
}
