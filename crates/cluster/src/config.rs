//! How a node is set up.

use std::path::PathBuf;
use std::time::Duration;

/// What a node is started with.
#[derive(Clone, Debug)]
pub struct Config {
    /// The folder that holds all the node's state.
    pub data: PathBuf,
    /// The number of shards, if this start creates the cluster. By default 8 alone, and 4 a node otherwise.
    pub shards: Option<u32>,
    /// How long to wait for a shard or the catalog.
    pub unreachable_timeout: Duration,
    /// Shown in the list of nodes: where clients reach this one.
    pub label: String,
    /// Without it the node runs alone, on an embedded catalog, and opens no port.
    pub peering: Option<Peering>,
}

impl Config {
    /// A node that runs alone in this folder, with the default settings.
    pub fn alone(data: impl Into<PathBuf>) -> Config {
        let unreachable_timeout = Duration::from_secs(10);
        Config { data: data.into(), shards: None, unreachable_timeout, label: String::new(), peering: None }
    }
}

/// How a node finds its cluster.
#[derive(Clone, Debug)]
pub struct Peering {
    /// `HOST:PORT` at which the other nodes reach this one, and its identity. A voter uses the next two ports too.
    pub address: String,
    /// The addresses of a few nodes, the same on every node. The first one founds the cluster.
    pub seeds: Vec<String>,
    /// How many nodes must have started before the cluster is founded. Later it does not matter.
    pub founders: usize,
    /// Whether the cluster is known not to exist yet. Otherwise its founder first listens for voters that may be running.
    pub is_fresh: bool,
    /// The folder with the cluster's credentials. Only a node on loopback may do without.
    pub credentials: Option<PathBuf>,
    /// The URLs of the user's own etcd. If there are none, the nodes run the voters.
    pub etcd: Vec<String>,
}
