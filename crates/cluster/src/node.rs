//! One node's logic, over a catalog, a network and a disk that are passed in.
//!
//! Nothing here or in the modules that extend [`Node`] opens a socket or a file, draws a random number,
//! iterates over a hash table or reads any clock but tokio's. That is what lets the simulation replay it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::catalog::{Catalog, Outcome, Transaction};
use crate::disk::Disk;
use crate::fetch::Fetches;
use crate::lease::Lease;
use crate::linger::Lingering;
use crate::message::{Network, Reply, Request};
use crate::peers::Peers;
use crate::repair::Repair;
use crate::snapshot::Versions;
use crate::write::Writes;
use crate::{Error, Handler, Result};

/// The pause before something that failed is tried again.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(100);

tokio::task_local! {
    /// Overrides the node's `unreachable_timeout` for all that one statement does, on every node.
    pub(crate) static UNREACHABLE_TIMEOUT: Duration;
}

#[derive(Clone)]
pub(crate) struct Settings {
    pub address: String,
    pub label: String,
    /// Differs from one start to the next.
    pub incarnation: u64,
    /// With `shard_count`, what the cluster is founded with, if it does not exist yet.
    pub founders: usize,
    pub shard_count: u32,
    pub unreachable_timeout: Duration,
    /// The processor time that the node has used so far, for each of its cores.
    pub busy_for: Arc<dyn Fn() -> Duration + Send + Sync>,
}

pub(crate) struct Node {
    pub settings: Settings,
    pub catalog: Arc<dyn Catalog>,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
    pub handler: OnceLock<Arc<dyn Handler>>,
    pub stop: CancellationToken,
    pub lease: Lease,
    pub versions: Versions,
    pub writes: Writes,
    pub peers: Peers,
    pub fetches: Fetches,
    pub repair: Repair,
    pub lingering: Lingering,
    /// Held while a spare order runs.
    pub spare_turn: tokio::sync::Mutex<()>,
}

impl Node {
    pub fn new(
        settings: Settings,
        catalog: Arc<dyn Catalog>,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        stop: CancellationToken,
    ) -> Arc<Node> {
        Arc::new(Node {
            settings,
            catalog,
            network,
            disk,
            stop,
            handler: OnceLock::new(),
            lease: Lease::default(),
            versions: Versions::default(),
            writes: Writes::default(),
            peers: Peers::default(),
            fetches: Fetches::default(),
            repair: Repair::default(),
            lingering: Lingering::default(),
            spare_turn: tokio::sync::Mutex::default(),
        })
    }

    /// Starts the node's work, and returns once the map has it as up. `claim` is told which cluster this is,
    /// before anything on the disk is judged by its catalog.
    pub async fn join(self: &Arc<Self>, claim: impl FnOnce(u64) -> Result<()>) -> Result<()> {
        self.spawn(self.clone().keep_lease());
        self.spawn(self.clone().stand_for_steward());
        while !self.view().is_up() {
            sleep(RETRY_AFTER / 10).await;
        }
        claim(self.view().map.cluster)?;
        self.spawn(self.clone().tend_proposals());
        self.spawn(self.clone().keep_links_warm());
        self.spawn(self.clone().keep_copies());
        self.spawn(self.clone().keep_scrubbing());
        Ok(())
    }

    /// Runs something in the background until the node stops.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(work));
    }

    pub fn unreachable_timeout(&self) -> Duration {
        UNREACHABLE_TIMEOUT.try_get().unwrap_or(self.settings.unreachable_timeout)
    }

    pub async fn transact(&self, transaction: &Transaction) -> Result<Outcome> {
        self.with_catalog(self.catalog.transact(transaction)).await
    }

    /// Bounds something that waits for the catalog.
    pub async fn with_catalog<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        timeout(self.unreachable_timeout(), work).await.map_err(|_| catalog_is_unreachable())?
    }

    pub fn answer(self: &Arc<Self>, request: Request) -> BoxFuture<'_, Reply> {
        self.try_answer(request).map(|reply| reply.unwrap_or_else(Reply::Failed)).boxed()
    }

    async fn try_answer(self: &Arc<Self>, request: Request) -> Result<Reply> {
        Ok(match request {
            Request::Ping => Reply::Done,
            Request::Notice(notice) => self.take_notice(notice).map(|()| Reply::Done)?,
            Request::FreeBytes => Reply::FreeBytes(self.disk.free_bytes().await?),
            Request::Read { segment, offset } => self.read_chunk(segment, offset).await?,
            Request::Holds { segments, map } => Reply::Held(self.confirm(&segments, map).await?),
            Request::Relay { requests, patience } => Reply::Relayed(self.ask_each(requests, patience).await),
            _ if self.view().me.is_none() => Reply::Declined,
            Request::Run(order) => self.take_order(order).await?,
            Request::Forget(gather) => {
                self.forget(gather);
                Reply::Done
            }
            Request::Keep { segment, sources, content } => {
                self.keep(segment, sources, content).await.map(|()| Reply::Done)?
            }
            Request::Audit { map } => Reply::Audit(self.audit(map).await?),
            Request::Health => Reply::Health(self.health().await?),
            Request::Retire(address) => self.retire(&address).await.map(|()| Reply::Done)?,
        })
    }
}

pub(crate) fn catalog_is_unreachable() -> Error {
    Error::Unreachable("the catalog is unreachable".into())
}
