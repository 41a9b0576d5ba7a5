//! How a node is set up.

use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;

/// Fewer founders wait for `whatif cluster init`, since two lost disks look just like a first start.
pub const FOUNDERS_WITHOUT_INIT_MIN: usize = 3;

/// The default of [`Config::verified_within`].
pub const VERIFIED_WITHIN: Duration = Duration::from_secs(7 * 24 * 3600);

/// What a node is started with.
#[derive(Clone, Debug)]
pub struct Config {
    /// The folder that holds all the node's state.
    pub data: PathBuf,
    /// The number of shards, if this start creates the cluster. By default 8 alone, and 4 a node otherwise.
    pub shards: Option<u32>,
    /// How long to wait for a shard or the catalog.
    pub unreachable_timeout: Duration,
    /// A file counts as a copy only if it was written or read whole so lately.
    pub verified_within: Duration,
    /// Shown in the list of nodes: where clients reach this one.
    pub label: String,
    /// Without it the node runs alone, on an embedded catalog, and opens no port.
    pub peering: Option<Peering>,
    /// Has what clients are to be told, while the node waits for `whatif cluster init`.
    pub advice: watch::Sender<Option<String>>,
}

impl Config {
    /// A node that runs alone in this folder, with the default settings.
    pub fn alone(data: impl Into<PathBuf>) -> Config {
        let unreachable_timeout = Duration::from_secs(10);
        Config {
            data: data.into(),
            shards: None,
            unreachable_timeout,
            verified_within: VERIFIED_WITHIN,
            label: String::new(),
            peering: None,
            advice: watch::Sender::default(),
        }
    }
}

/// How a node finds its cluster.
#[derive(Clone, Debug, Default)]
pub struct Peering {
    /// `HOST:PORT` at which the other nodes reach this one, and its identity. A voter uses the next two ports too.
    pub address: String,
    /// The addresses of a few nodes, the same on every node. The first one founds the cluster.
    pub seeds: Vec<String>,
    /// How many nodes must have started before the cluster is founded. Later it does not matter.
    pub founders: usize,
    /// Whether the cluster is known not to exist yet. Otherwise its founder first listens for voters that may be running.
    pub is_fresh: bool,
    /// The address that the folder had, if the operator says that its node has moved.
    pub moved_from: Option<String>,
    /// Names the nodes that may fail together with this one.
    pub zone: Option<String>,
    /// The folder with the cluster's credentials. Only a node on loopback may do without.
    pub credentials: Option<PathBuf>,
    /// The URLs of the user's own etcd. If there are none, the nodes run the voters.
    pub etcd: Vec<String>,
}

impl Peering {
    pub(crate) fn needs_init(&self) -> bool {
        self.founders < FOUNDERS_WITHOUT_INIT_MIN
    }

    /// What an operator types to aim one of the cluster's commands at this node.
    pub(crate) fn command(&self, name: &str) -> String {
        let credentials = self.credentials.as_ref().map(|folder| format!(" --credentials {}", folder.display()));
        format!("`whatif cluster {name} --via {}{}`", self.address, credentials.unwrap_or_default())
    }
}
