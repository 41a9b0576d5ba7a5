//! `whatif cluster`, and the flags that join a node to one.

mod local;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use cluster::{Config, Peering, Recovered, Remote, credentials};

use crate::node::NodeFlags;
use crate::process;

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
    /// Bring back a catalog that has lost most of its voters for good, from the best log that is left
    Recover {
        /// The peer address of a node that is left
        #[arg(long, value_name = "HOST:PORT")]
        via: String,
        /// The folder with the cluster's credentials
        #[arg(long, value_name = "DIR")]
        credentials: Option<PathBuf>,
    },
    /// Make the credentials of one node, or of several that are to share them. Copy the folder there, and keep it secret but for ca.pem
    Issue {
        /// The folder that `credentials` made
        #[arg(value_name = "AUTHORITY")]
        authority: PathBuf,
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// A name or address by which nodes or clients will know it, such as *.example.com (repeatable)
        #[arg(long = "host", value_name = "NAME")]
        hosts: Vec<String>,
        /// How long they last
        #[arg(long, value_name = "N", default_value_t = credentials::CERTIFICATE_DAYS)]
        days: u16,
        /// A folder with the ca.pem of another authority, whose nodes are to be members too
        #[arg(long, value_name = "AUTHORITY")]
        also_trust: Option<PathBuf>,
    },
    /// Make a new cluster's authority, which issues the nodes' credentials. Keep the folder secret, and off the nodes
    Credentials {
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// A name by which clients will know a node that is given this very folder, for a trial (repeatable)
        #[arg(long = "host", value_name = "NAME")]
        hosts: Vec<String>,
    },
}

pub fn run(command: ClusterCommand) -> Result<()> {
    process::run("warn", async {
        match command {
            ClusterCommand::Up(flags) => local::up(&flags).await?,
            ClusterCommand::Down { data } => local::down(&data).await?,
            ClusterCommand::Retire { node, via, credentials } => {
                Remote::new(via.as_ref().unwrap_or(&node), credentials.as_deref())?.retire(&node).await?;
                println!("{node} is retiring; it leaves whatif.nodes when others have its shards");
            }
            ClusterCommand::Recover { via, credentials } => {
                let Recovered { from, lost_voters, has_every_write } =
                    Remote::new(&via, credentials.as_deref())?.recover().await?;
                println!("The catalog goes on from the log of {from}, without {}.", lost_voters.join(", "));
                println!(
                    "{}",
                    match has_every_write {
                        true => "It has every write that was acknowledged.",
                        false => "It may lack the last writes before the loss.",
                    }
                );
                println!("SELECT * FROM whatif.lost names the data of which no copy is left.");
            }
            ClusterCommand::Credentials { folder, hosts } => credentials::make_authority(&folder, &hosts)?,
            ClusterCommand::Issue { authority, folder, hosts, days, also_trust } => {
                credentials::issue(&authority, &folder, &hosts, days, also_trust.as_deref())?;
            }
        }
        Ok(())
    })
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterFlags {
    /// Where other nodes reach this one. It also uses the next two ports. Without it the node runs alone
    #[arg(long, value_name = "HOST:PORT")]
    peer: Option<String>,
    /// The peer addresses of a few nodes (five is best), the same on all. The first one founds the cluster
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',', requires = "peer")]
    seeds: Vec<String>,
    /// How many nodes a new cluster waits for before it is founded. More can join later [default: the seeds]
    #[arg(long, value_name = "N", requires = "peer")]
    nodes: Option<usize>,
    /// Use your own etcd, which must compact its history, instead of seeds and voters on the nodes
    #[arg(long, value_name = "URL,…", value_delimiter = ',', requires_all = ["peer", "nodes"], conflicts_with = "seeds")]
    etcd: Vec<String>,
    /// The number of shards of a new cluster [default: 4 a node, or alone 1 a core up to 32; at least 8]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// What fails together with this node, such as its rack. Once all have one, copies and voters are spread over them
    #[arg(long, value_name = "NAME", requires = "peer")]
    zone: Option<String>,
    /// How long a statement waits for a shard or the catalog before it is refused
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    unreachable_timeout_s: u32,
}

/// Each shard adds to the cost of small writes and small scenarios.
const SHARDS_ALONE_MAX: u32 = 32;

/// A stage runs each shard on one core, so a lone node with many cores needs as many shards.
fn shards_alone() -> Option<u32> {
    let cores = u32::try_from(std::thread::available_parallelism().ok()?.get()).ok()?;
    (cores > cluster::SHARDS_MIN).then_some(cores.min(SHARDS_ALONE_MAX))
}

pub fn config(node: &NodeFlags) -> Config {
    let flags = &node.cluster;
    let peering = flags.peer.clone().map(|address| Peering {
        address,
        seeds: flags.seeds.clone(),
        founders: flags.nodes.unwrap_or(flags.seeds.len()),
        credentials: node.credentials.clone(),
        etcd: flags.etcd.clone(),
    });
    Config {
        data: node.data.clone(),
        shards: flags.shards.or_else(|| shards_alone().filter(|_| peering.is_none())),
        unreachable_timeout: Duration::from_secs(flags.unreachable_timeout_s.into()),
        label: node.sql.clone(),
        zone: flags.zone.clone(),
        peering,
    }
}
