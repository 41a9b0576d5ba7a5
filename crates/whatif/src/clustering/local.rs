//! A cluster of processes on this machine.
//!
//! ```text
//! DIR/cluster.json   each node's address for clients, folder, process and command
//! DIR/credentials/   outside the nodes' folders, so that a node can lose its own
//! DIR/credentials/roll/   an empty file for each node that has started with those, named by its peer address
//! DIR/node-N/        all the state of node N
//! DIR/node-N.log
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cluster::{FOUNDERS_WITHOUT_INIT_MIN, PEER_PORTS, Recovered, Remote};
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

const DESCRIPTION: &str = "cluster.json";
const CREDENTIALS: &str = "credentials";
const ROLL: &str = "roll";
const SEEDS: usize = 5;
const START_WITHIN: Duration = Duration::from_secs(300);
const REPORT_AFTER: Duration = Duration::from_secs(35);
const DRAIN_WITHIN: Duration = Duration::from_secs(35);
const POLL: Duration = Duration::from_millis(50);
const LOG_LINES_SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct UpFlags {
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// The folder for the nodes' folders, their logs and cluster.json. A cluster that is there starts again
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The first port. Clients connect to the first N, and the nodes use 3 N more
    #[arg(long, value_name = "P")]
    port: u16,
    /// Where the first node serves the workbench [default: a free port of 127.0.0.1]
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
    /// More flags for every node
    #[arg(last = true, value_name = "FLAGS")]
    node_flags: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Description {
    nodes: Vec<Node>,
}

#[derive(Serialize, Deserialize)]
struct Node {
    sql: String,
    peer: String,
    data: PathBuf,
    pid: u32,
    command: Vec<String>,
    /// Not in its command, which has to work whoever has taken this port since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    http: Option<String>,
}

pub async fn up(flags: &UpFlags) -> Result<()> {
    let folder = std::path::absolute(&flags.data)?;
    let credentials = folder.join(CREDENTIALS);
    let mut description = describe(flags, &folder, &credentials)?;
    if folder.join(DESCRIPTION).try_exists()? {
        let old = read(&folder)?.nodes;
        ensure!(running(&old)?.is_empty(), "the cluster in {} is running already", folder.display());
        ensure!(
            old.iter().map(|node| &node.peer).eq(description.nodes.iter().map(|node| &node.peer)),
            "the cluster in {} was made with other --nodes or --port",
            folder.display()
        );
    }
    fs::create_dir_all(&folder)?;
    if !cluster::has_credentials(&credentials)? {
        cluster::make_credentials(&credentials, &[])?;
    }
    fs::create_dir_all(credentials.join(ROLL))?;
    let mut children = Vec::new();
    if let Err(error) = start(&folder, &mut description, &mut children).await {
        for mut child in children {
            if child.try_wait()?.is_none() {
                signal(killpg(Pid::from_raw(child.id().try_into()?), Signal::SIGKILL))?;
                child.wait()?;
            }
        }
        return Err(error);
    }
    let ports = (flags.port..).zip(&description.nodes).filter(|(_, node)| !cluster::has_retired(&node.data));
    let ports = Vec::from_iter(ports.map(|(port, _)| port));
    let first = ports.first().context("all its nodes have been retired")?;
    println!("{} nodes serve: psql -h 127.0.0.1 -p {first} -U whatif", ports.len());
    for address in description.nodes.iter().flat_map(|node| &node.http) {
        println!("The workbench is at http://{address}/");
    }
    match cluster::losses_survived(ports.len()) {
        2 => println!("The loss of any two nodes is survived."),
        losses => println!("The loss of {losses} of them is survived. It takes five nodes to survive two."),
    }
    Ok(())
}

fn describe(flags: &UpFlags, folder: &Path, credentials: &Path) -> Result<Description> {
    let (count, first) = (usize::from(flags.nodes), usize::from(flags.port));
    let peer_port = |node: usize| first + count + node * usize::from(PEER_PORTS);
    ensure!(peer_port(count) <= 1 << 16, "{count} nodes need more ports than there are from {first} up");
    let peers: Vec<_> = (0..count).map(|node| format!("127.0.0.1:{}", peer_port(node))).collect();
    let text = |path: &Path| path.to_str().map(String::from).with_context(|| format!("{path:?} is not UTF-8"));
    let (program, seeds) = (text(&std::env::current_exe()?)?, peers[..count.min(SEEDS)].join(","));
    let nodes = peers.iter().enumerate().map(|(node, peer)| {
        let (sql, data) = (format!("127.0.0.1:{}", first + node), folder.join(format!("node-{node}")));
        let own = [&program, "node", "--data", &text(&data)?, "--sql", &sql, "--peer", peer].map(String::from);
        let shared = ["--seeds", &seeds, "--nodes", &count.to_string(), "--credentials", &text(credentials)?];
        let command = own.into_iter().chain(shared.map(String::from)).chain(flags.node_flags.clone()).collect();
        Ok(Node { sql, peer: peer.clone(), data, pid: 0, command, http: None })
    });
    let mut nodes: Vec<_> = nodes.collect::<Result<_>>()?;
    if let Some(first) = nodes.iter_mut().find(|node| !cluster::has_retired(&node.data))
        && !flags.node_flags.iter().any(|flag| flag.starts_with("--http"))
    {
        first.http = Some(flags.http.clone().map_or_else(|| crate::demo::free_address(0), Ok)?);
    }
    Ok(Description { nodes })
}

async fn start(folder: &Path, description: &mut Description, children: &mut Vec<Child>) -> Result<()> {
    // A node that has signed the roll may hold a cluster, whatever has become of the other files here.
    let is_fresh =
        !folder.join(DESCRIPTION).try_exists()? && fs::read_dir(folder.join(CREDENTIALS).join(ROLL))?.next().is_none();
    for node in &mut description.nodes {
        // Otherwise whatever has the port would be taken for the node.
        drop(std::net::TcpListener::bind(&node.sql).with_context(|| format!("cannot listen on {}", node.sql))?);
        // It has the text of statements, and so the rows that they insert.
        let log = File::options().create(true).append(true).mode(0o600).open(node.data.with_extension("log"))?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).args(node.http.iter().flat_map(|address| ["--http", address]));
        command.process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.envs(is_fresh.then_some((super::FRESH_VARIABLE, "1"))).spawn()?;
        node.pid = child.id();
        children.push(child);
    }
    fs::write(folder.join(DESCRIPTION), serde_json::to_string_pretty(description)? + "\n")?;
    tokio::select! {
        served = await_service(folder, &description.nodes, is_fresh) => served,
        failed = watch_for_exits(children, &description.nodes) => failed,
        Err(error) = recover(folder, &description.nodes), if !is_fresh => Err(error),
    }
}

/// Has a node that is started with the credentials of `up` be known to that, though it was started by hand.
pub fn sign_roll(credentials: &Path, peer: &str) {
    let roll = credentials.join(ROLL);
    if roll.metadata().is_ok()
        && let Err(error) = File::create(roll.join(peer)).and_then(|_| File::open(&roll)?.sync_all())
    {
        tracing::debug!(%error, "this node is not on the roll of `whatif cluster up`");
    }
}

/// A few voters cannot tell whether the cluster has had more nodes than they remember. The roll can, so once all of those answer,
/// the catalog is recovered. If anything else is amiss, the nodes' logs ask for an operator.
async fn recover(folder: &Path, nodes: &[Node]) -> Result<()> {
    let credentials = folder.join(CREDENTIALS);
    let (retired, staying): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| cluster::has_retired(&node.data));
    let Some(first) = staying.first() else { return Ok(()) };
    let mut all = BTreeSet::from_iter(staying.iter().map(|node| node.peer.clone()));
    for entry in fs::read_dir(credentials.join(ROLL))? {
        all.insert(entry?.file_name().to_string_lossy().into_owned());
    }
    all.retain(|peer| retired.iter().all(|node| node.peer != *peer));
    match Remote::new(&first.peer, Some(&credentials))?.recover_unattended(Vec::from_iter(all)).await {
        Ok(Recovered::Refounded { from, .. }) => eprintln!("The catalog goes on from the log of {from}."),
        Ok(_) => {}
        Err(error) => eprintln!("The catalog was not recovered: {error}"),
    }
    Ok(())
}

async fn await_service(folder: &Path, nodes: &[Node], is_fresh: bool) -> Result<()> {
    // At any later start, `init` would found a second cluster on an emptied node.
    if is_fresh && nodes.len() < FOUNDERS_WITHOUT_INIT_MIN {
        Remote::new(&nodes[0].peer, Some(&folder.join(CREDENTIALS)))?.init().await?;
    }
    let (began, mut has_reported) = (Instant::now(), false);
    for node in nodes {
        // A node that waits for `init` has its port open, to say so.
        let is_in_a_cluster = || cluster::claimed_cluster(&node.data).is_ok_and(|cluster| cluster.is_some());
        let serves = async || is_in_a_cluster() && TcpStream::connect(&node.sql).await.is_ok();
        while !cluster::has_retired(&node.data) && !serves().await {
            ensure!(began.elapsed() < START_WITHIN, "the node for {} does not serve:\n{}", node.sql, log_tail(node)?);
            // Its log may ask for a command, which needs the nodes running.
            if began.elapsed() > REPORT_AFTER && !std::mem::replace(&mut has_reported, true) {
                eprintln!("Still waiting for the node for {}, whose log ends:\n{}", node.sql, log_tail(node)?);
            }
            sleep(POLL).await;
        }
    }
    Ok(())
}

/// Returns only with an error.
async fn watch_for_exits(children: &mut [Child], nodes: &[Node]) -> Result<()> {
    loop {
        for (child, node) in children.iter_mut().zip(nodes) {
            if let Some(status) = child.try_wait()?.filter(|_| !cluster::has_retired(&node.data)) {
                bail!("the node for {} ended ({status}):\n{}", node.sql, log_tail(node)?);
            }
        }
        sleep(POLL).await;
    }
}

pub async fn down(folder: &Path) -> Result<()> {
    let nodes = read(folder)?.nodes;
    for pid in running(&nodes)? {
        // The node alone, so that its voter outlives its last statements.
        signal(kill(pid, Signal::SIGTERM))?;
        signal(killpg(pid, Signal::SIGCONT))?;
    }
    let deadline = Instant::now() + DRAIN_WITHIN;
    while let left @ [_, ..] = &running(&nodes)?[..] {
        if Instant::now() > deadline {
            left.iter().try_for_each(|&pid| signal(kill(pid, Signal::SIGKILL)))?;
        }
        sleep(POLL).await;
    }
    Ok(())
}

/// The processes that hold the nodes' folders now. Those in cluster.json may be long gone, and their numbers reused.
fn running(nodes: &[Node]) -> Result<Vec<Pid>> {
    let pids = nodes.iter().filter_map(|node| cluster::process_using(&node.data).transpose());
    pids.map(|pid| Ok(Pid::from_raw(pid?.try_into()?))).collect()
}

fn signal(sent: nix::Result<()>) -> Result<()> {
    match sent {
        Ok(()) | Err(Errno::ESRCH) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn read(folder: &Path) -> Result<Description> {
    let path = folder.join(DESCRIPTION);
    Ok(serde_json::from_slice(&fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?)?)
}

fn log_tail(node: &Node) -> Result<String> {
    let log = fs::read_to_string(node.data.with_extension("log"))?;
    let lines: Vec<_> = log.lines().collect();
    Ok(lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n"))
}
