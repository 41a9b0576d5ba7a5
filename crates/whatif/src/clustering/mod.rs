//! `whatif cluster`, and the flags that join a node to one.

mod local;
mod recover;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use cluster::{Config, Initialised, Peering, Remote, VERIFIED_WITHIN};

use crate::node::NodeFlags;
use crate::process;

/// Set for the first start of a cluster that `up` has just made. It is no flag, since a node's command is used again.
// It saves the 6 s for which a founder listens for voters. Off, since an emptied seed that does not listen founds a
// second cluster: never set it by hand. See journal/bugs/wiped_seed_founds_a_second_cluster.md.
const FRESH_VARIABLE: &str = "WHATIF_FRESH_CLUSTER";

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Start a cluster of node processes on this machine, and return when they serve
    Up(local::UpFlags),
    /// Stop the nodes that `up` started. Their data stays
    Down {
        /// The folder that `up` was given
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
    /// Found a new cluster whose nodes have been started. It waits for this if its founders are fewer than three,
    /// are all in one zone, or lack a seed
    Init {
        /// The peer address of one of the founders
        #[arg(long, value_name = "HOST:PORT")]
        via: String,
        /// The folder with the cluster's credentials
        #[arg(long, value_name = "DIR")]
        credentials: Option<PathBuf>,
    },
    /// Move a node's shards and vote to others, after which it exits. Also removes a dead node from the list
    Retire {
        /// The node's peer address, as `whatif.nodes` shows it
        #[arg(value_name = "HOST:PORT")]
        node: String,
        /// The peer address of a node to ask [default: the node itself]
        #[arg(long, value_name = "HOST:PORT")]
        via: Option<String>,
        /// The folder with the cluster's credentials
        #[arg(long, value_name = "DIR")]
        credentials: Option<PathBuf>,
    },
    /// Say that the disk of a node which was retired while it was dead is erased. Until then, PURGE gives WI004
    Vouch {
        /// The peer address that the node had
        #[arg(value_name = "HOST:PORT")]
        node: String,
        /// The peer address of a node to ask
        #[arg(long, value_name = "HOST:PORT")]
        via: String,
        /// The folder with the cluster's credentials
        #[arg(long, value_name = "DIR")]
        credentials: Option<PathBuf>,
    },
    /// Start a catalog that cannot prove itself current, as after a cold start of four nodes or fewer, or accept one that was restored, and say what is gone
    Recover(recover::RecoverFlags),
    /// Make a new cluster's credentials. Copy the folder to every node, and keep it secret but for ca.pem
    Credentials {
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// A name by which clients will know the nodes, such as *.example.com (repeatable)
        #[arg(long = "host", value_name = "NAME")]
        hosts: Vec<String>,
    },
}

pub fn run(command: ClusterCommand) -> Result<()> {
    process::run("warn", async {
        match command {
            ClusterCommand::Up(flags) => local::up(&flags).await?,
            ClusterCommand::Down { data } => local::down(&data).await?,
            ClusterCommand::Init { via, credentials } => match Remote::new(&via, credentials.as_deref())?.init().await?
            {
                Initialised::Founded => println!("The cluster is founded."),
                Initialised::Exists => println!("The cluster exists already, so nothing was changed."),
            },
            ClusterCommand::Retire { node, via, credentials } => {
                Remote::new(via.as_ref().unwrap_or(&node), credentials.as_deref())?.retire(&node).await?;
                println!("{node} is retiring; it leaves whatif.nodes when others have its shards");
                println!("If it is dead, then erase its disk and run `whatif cluster vouch {node}`, for PURGE's sake.");
            }
            ClusterCommand::Vouch { node, via, credentials } => {
                Remote::new(&via, credentials.as_deref())?.vouch(&node).await?;
                println!("The disk of {node} counts as erased.");
            }
            ClusterCommand::Recover(flags) => recover::recover(&flags).await?,
            ClusterCommand::Credentials { folder, hosts } => cluster::make_credentials(&folder, &hosts)?,
        }
        Ok(())
    })
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterFlags {
    /// Where other nodes reach this one. It also uses the next two ports. Without it the node runs alone
    // Gains copies that outlive a machine, and the cores of many. Off, so that one node needs no set-up. Give it when
    // the data must survive a lost disk, or outgrows a machine. journal/scale.md has what was measured.
    #[arg(long, value_name = "HOST:PORT")]
    peer: Option<String>,
    /// The peer addresses of a few nodes (five is best), the same on all. The first one founds the cluster
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',', requires = "peer")]
    seeds: Vec<String>,
    /// How many nodes a new cluster waits for before it is founded. Fewer than three also wait for `whatif cluster init`.
    /// More can join later [default: the seeds]
    #[arg(long, value_name = "N", requires = "peer")]
    nodes: Option<usize>,
    /// The rack or availability zone of this node. With three or more, the cluster survives the loss of any one
    // Off, since only the operator knows which machines fail together. Give it wherever some do. journal/zones.md has
    // what was measured.
    #[arg(long, value_name = "NAME", requires = "peer", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    zone: Option<String>,
    /// The --peer that this folder had, if its node has moved for good. It joins once its former self is down
    // Off, since a backup that is only tried out would take shards, and lose them when it is thrown away. There is no gain
    // to measure. See journal/bugs/copies_with_the_originals_seeds_take_its_rows.md.
    #[arg(long, value_name = "HOST:PORT", requires = "peer")]
    moved_from: Option<String>,
    /// Use your own etcd, which must compact its history, instead of seeds and voters on the nodes
    // Spares the nodes their voters. Off, since the operator must then keep etcd sound. Give it where an etcd is looked
    // after anyway. No gain was measured. See journal/bugs/old_etcd_snapshot_takes_nodes_back.md.
    #[arg(long, value_name = "URL,…", value_delimiter = ',', requires_all = ["peer", "nodes"], conflicts_with = "seeds")]
    etcd: Vec<String>,
    /// The number of shards, which is fixed at the first start [default: 4 a node, and at least 8]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// How long a statement waits for a shard or the catalog before it is refused
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    unreachable_timeout_s: u32,
    /// A file counts as a copy only if it was read whole so lately. The node reads all its files often enough
    #[arg(long, value_name = "SECONDS", default_value_t = VERIFIED_WITHIN.as_secs(), value_parser = clap::value_parser!(u64).range(10..))]
    verified_within_s: u64,
}

/// To be called before the node can join.
pub fn announce(node: &NodeFlags) {
    if let Some((credentials, peer)) = node.credentials.as_ref().zip(node.cluster.peer.as_ref()) {
        local::sign_roll(credentials, peer);
    }
}

pub fn config(node: &NodeFlags) -> Config {
    let flags = &node.cluster;
    let peering = flags.peer.clone().map(|address| Peering {
        address,
        seeds: flags.seeds.clone(),
        founders: flags.nodes.unwrap_or(flags.seeds.len()),
        is_fresh: std::env::var_os(FRESH_VARIABLE).is_some(),
        moved_from: flags.moved_from.clone(),
        zone: flags.zone.clone(),
        credentials: node.credentials.clone(),
        etcd: flags.etcd.clone(),
    });
    Config {
        data: node.data.clone(),
        shards: flags.shards,
        unreachable_timeout: Duration::from_secs(flags.unreachable_timeout_s.into()),
        verified_within: Duration::from_secs(flags.verified_within_s),
        label: node.sql.clone(),
        peering,
        advice: Default::default(),
    }
}
