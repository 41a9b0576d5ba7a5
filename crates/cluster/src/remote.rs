//! Asking a running cluster from outside, with its credentials but without joining it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::context::RETRY_AFTER;
use crate::etcd::forwarding::{leave_address, whereabouts};
use crate::etcd::recover::{RECOVER_METHOD, RECOVER_UNATTENDED_METHOD, Recovered, Sacrifice};
use crate::founding::{INIT_METHOD, Initialised};
use crate::transport::credentials::Tls;
use crate::transport::grpc::Connections;
use crate::transport::message::{Health, Incomplete, Reply, Request};
use crate::{Error, Result};

/// How long nodes that have just been started may take to listen.
const LISTENS_WITHIN: Duration = Duration::from_secs(15);

/// A connection to one node's peer port.
pub struct Remote {
    connections: Arc<Connections>,
    address: String,
    credentials: Option<PathBuf>,
}

impl Remote {
    /// Connects when it is first used.
    pub fn new(address: &str, credentials: Option<&Path>) -> Result<Remote> {
        let tls = credentials.map(|folder| Tls::for_host(folder, "localhost")).transpose()?;
        Ok(Remote {
            connections: Connections::new(tls),
            address: address.into(),
            credentials: credentials.map(Path::to_owned),
        })
    }

    /// Has the nodes found their cluster, unless there is one. See `founding`.
    pub async fn init(&self) -> Result<Initialised> {
        let deadline = Instant::now() + LISTENS_WITHIN;
        loop {
            match self.connections.invoke(&self.address, INIT_METHOD, false).await.and_then(|outcome| outcome) {
                Err(Error::Unreachable(_)) if Instant::now() < deadline => sleep(RETRY_AFTER).await,
                outcome => return outcome,
            }
        }
    }

    /// How the cluster is, as that node finds.
    pub async fn health(&self) -> Result<Health> {
        match self.connections.call_anyone(&self.address, Request::Health).await? {
            Reply::Health(health) => Ok(health),
            other => Err(other.into_error(&self.address)),
        }
    }

    /// Has the catalog go on from the best log that is left, or as it is if it runs. See `etcd::recover`.
    pub async fn recover(&self, sacrifice: Sacrifice) -> Result<Recovered> {
        self.await_listening().await;
        self.connections.invoke(&self.address, RECOVER_METHOD, sacrifice).await?
    }

    /// The same for one who has started every node that the cluster has had, but for the retired ones. It waits until the catalog
    /// runs, or until all of those answer and no voter's log is missing.
    pub async fn recover_unattended(&self, all_nodes: Vec<String>) -> Result<Recovered> {
        self.await_listening().await;
        self.connections.invoke(&self.address, RECOVER_UNATTENDED_METHOD, all_nodes).await?
    }

    async fn await_listening(&self) {
        let listening = async {
            while let Err(Error::Unreachable(_)) = self.connections.call_anyone(&self.address, Request::Ping).await {
                sleep(RETRY_AFTER).await;
            }
        };
        _ = timeout(LISTENS_WITHIN, listening).await;
    }

    /// The names with a file that no node which is up has.
    pub async fn incomplete_names(&self) -> Result<Incomplete> {
        match self.connections.call_anyone(&self.address, Request::IncompleteNames).await? {
            Reply::Incomplete(names) => Ok(names),
            other => Err(other.into_error(&self.address)),
        }
    }

    /// Says that the disk of the node which was retired at `address` is erased, so that no purge waits for it.
    pub async fn vouch(&self, address: &str) -> Result<()> {
        match self.connections.call_anyone(&self.address, Request::Erased(address.into())).await? {
            Reply::Done => Ok(()),
            other => Err(other.into_error(&self.address)),
        }
    }

    /// Has the node at `address`, dead or alive, give up its shards and its vote. A live one then exits.
    pub async fn retire(&self, address: &str) -> Result<()> {
        let whereabouts = whereabouts(&self.connections, &self.address).await.flatten();
        match self.connections.call_anyone(&self.address, Request::Retire(address.into())).await? {
            Reply::Done => {}
            other => return Err(other.into_error(&self.address)),
        }
        if let Some((credentials, whereabouts)) = self.credentials.as_ref().zip(whereabouts)
            && let Err(error) = leave_address(credentials, address, whereabouts)
        {
            tracing::warn!(%error, "no forwarding address was left in the credentials; keep a living node among --seeds");
        }
        Ok(())
    }
}
