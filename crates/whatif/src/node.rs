//! `whatif node`: puts the cluster, the engine and the server together, and takes them apart again.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cluster::Cluster;
use engine::Engine;
use server::{Access, Server};
use tokio::net::TcpListener;

use crate::process;

const LOG_FILTER: &str = "warn,audit=info,whatif=info,server=info,engine=info,cluster=info";

#[derive(clap::Parser)]
pub struct NodeFlags {
    /// The folder for all the node's state
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Where PostgreSQL's clients connect
    #[arg(long, value_name = "HOST:PORT")]
    pub sql: String,
    /// A local folder that COPY may read from (repeatable)
    #[arg(long = "import-folder", value_name = "DIR")]
    pub import_folders: Vec<PathBuf>,
    /// The memory that joins, groups and sorts may hold before they spill to disk
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    pub memory_mib: usize,
    /// The most clients at a time
    #[arg(long, value_name = "N", default_value_t = server::CONNECTIONS_DEFAULT)]
    pub connections: usize,
    /// How long running statements may go on after SIGTERM
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub drain_s: u64,
}

pub fn run(flags: &NodeFlags) -> Result<()> {
    process::run(LOG_FILTER, async { Node::start(flags).await?.serve_until_stopped().await })
}

pub struct Node {
    cluster: Cluster,
    server: Arc<Server>,
    drain: Duration,
}

impl Node {
    pub async fn start(flags: &NodeFlags) -> Result<Node> {
        let addresses = resolve(&flags.sql).await?;
        let access = Access::new(&addresses, None, None).context("a listener off loopback needs --credentials")?;
        let cluster = Cluster::open(cluster_config(flags)).await?;
        let engine = Engine::open(cluster.clone(), engine_options(flags))?;
        let options = server::Options { access, connections_max: flags.connections };
        let server = Server::new(engine, cluster.clone(), options);
        // Last, because a port that accepts is taken for a node that serves.
        let listener = listen(&addresses).await?;
        tracing::info!(sql = %listener.local_addr()?, "serving");
        server.serve_sql(listener);
        Ok(Node { cluster, server, drain: Duration::from_secs(flags.drain_s) })
    }

    pub async fn serve_until_stopped(self) -> Result<()> {
        process::stop_signal().await?;
        tracing::info!("draining");
        tokio::select! {
            is_clean = self.server.drain(self.drain) => tracing::info!(is_clean, "drained"),
            again = process::stop_signal() => again?,
        }
        self.cluster.close().await;
        Ok(())
    }
}

fn cluster_config(flags: &NodeFlags) -> cluster::Config {
    cluster::Config { label: flags.sql.clone(), ..cluster::Config::alone(&flags.data) }
}

fn engine_options(flags: &NodeFlags) -> engine::Options {
    engine::Options {
        import_folders: flags.import_folders.clone(),
        memory_bytes: flags.memory_mib << 20,
        ..engine::Options::new(flags.data.join("scratch"))
    }
}

async fn resolve(address: &str) -> Result<Vec<SocketAddr>> {
    Ok(tokio::net::lookup_host(address).await.with_context(|| format!("{address} is no HOST:PORT"))?.collect())
}

async fn listen(addresses: &[SocketAddr]) -> Result<TcpListener> {
    TcpListener::bind(addresses).await.with_context(|| format!("cannot listen on {addresses:?}"))
}
