//! A lone node or a cluster of real processes in a temporary folder, and the faults that can be done to them.
//!
//! It relies only on what is documented: `whatif node`, `whatif cluster up`, `cluster.json` and `whatif cluster recover`.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use serde::Deserialize;
use tempfile::TempDir;

use crate::fallbacks::{self, Fallbacks};
use crate::{Connection, Login};

const START_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);
/// Below the ports that the kernel gives to outgoing connections, so that none takes a stopped node's port.
const PORTS: std::ops::Range<u16> = 10_000..20_000;
/// A node listens for clients, peers and perhaps the catalog's two protocols; this leaves room for more.
const PORTS_A_NODE: usize = 8;
const MAX_PORT_DRAWS: usize = 200;
const LOG_LINES_SHOWN: usize = 30;
/// What a voter logs after the cold start of a small cluster of which no log is missing, before the node to ask.
const COLD_START: &str = "nothing is lost when you run `whatif cluster recover --via ";

#[derive(Deserialize)]
struct Node {
    sql: String,
    data: PathBuf,
    command: Vec<String>,
    /// Its process group, while it runs.
    pid: Option<i32>,
    #[serde(skip)]
    child: Option<Child>,
}

/// Running nodes, which are killed when this is dropped. That panics if one has taken a watched fallback that was not expected.
pub struct Service {
    nodes: Vec<Node>,
    folder: TempDir,
    expected_fallbacks: Vec<&'static str>,
    _ports: Vec<UdpSocket>,
    /// How long the log was at the last recovery.
    heeded_bytes: Mutex<usize>,
}

impl Service {
    /// Starts `whatif node` if `nodes` is 1, or else `whatif cluster up`, and waits until it serves.
    pub fn start(binary: impl AsRef<Path>, nodes: usize) -> Result<Service> {
        Service::start_in(&std::env::temp_dir(), binary, nodes)
    }

    /// The same, with its folder under this one.
    pub fn start_in(parent: &Path, binary: impl AsRef<Path>, nodes: usize) -> Result<Service> {
        Service::start_in_with(parent, binary, nodes, &[])
    }

    /// The same with more environment variables, such as `FAILPOINTS`, until a node is restarted.
    pub fn start_in_with(
        parent: &Path,
        binary: impl AsRef<Path>,
        nodes: usize,
        environment: &[(&str, &str)],
    ) -> Result<Service> {
        let binary = std::path::absolute(binary)?;
        let (port, _ports) = reserve_ports(nodes * PORTS_A_NODE)?;
        let mut service = Service {
            nodes: Vec::new(),
            expected_fallbacks: Vec::new(),
            _ports,
            heeded_bytes: Mutex::default(),
            folder: tempfile::Builder::new().prefix("whatif-").tempdir_in(parent)?,
        };
        let data = service.folder().join("data");
        if nodes == 1 {
            let sql = format!("127.0.0.1:{port}");
            let command = [&binary.to_string_lossy(), "node", "--data", &data.to_string_lossy(), "--sql", &sql];
            let command = command.map(str::to_owned).to_vec();
            service.nodes.push(Node { sql, data, command, pid: None, child: None });
            service.restart_with(0, environment)?;
        } else {
            let mut up = service.logged(Command::new(&binary))?;
            up.args(["cluster", "up", "--nodes", &nodes.to_string(), "--port", &port.to_string(), "--data"]).arg(&data);
            up.envs(environment.iter().copied());
            ensure!(up.status()?.success(), "`whatif cluster up` failed:\n{}", service.log_tail());
            let mut description: serde_json::Value = serde_json::from_slice(&fs::read(data.join("cluster.json"))?)?;
            service.nodes = serde_json::from_value(description["nodes"].take())?;
        }
        service.connect(0)?;
        Ok(service)
    }

    /// Nodes that have yet to be started by these commands, on data in this folder.
    pub fn stopped(folder: TempDir, commands: Vec<Vec<String>>) -> Result<Service> {
        let node = |command: Vec<String>| {
            let value = |flag| command.iter().skip_while(|word| *word != flag).nth(1).cloned().context(flag);
            Ok(Node { sql: value("--sql")?, data: value("--data")?.into(), command, pid: None, child: None })
        };
        Ok(Service {
            nodes: commands.into_iter().map(node).collect::<Result<_>>()?,
            folder,
            expected_fallbacks: vec![],
            _ports: vec![],
            heeded_bytes: Mutex::default(),
        })
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Each node's `HOST:PORT` for clients.
    pub fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.sql.clone()).collect()
    }

    /// The folder that holds everything, and is removed at the end.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// What its first node runs.
    pub fn program(&self) -> &Path {
        Path::new(&self.nodes[0].command[0])
    }

    pub fn data(&self, node: usize) -> &Path {
        &self.nodes[node].data
    }

    /// Connects as the administrator, waiting for a node that is still starting. It is the operator of a cold start.
    pub fn connect(&self, node: usize) -> Result<Connection> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            match Connection::open(&self.nodes[node].sql, &Login::default(), CONNECT_TIMEOUT) {
                Ok(connection) => return Ok(connection),
                Err(error) if Instant::now() > deadline => bail!("node {node}: {error:#}\n{}", self.log_tail()),
                Err(_) => self.attend()?,
            }
        }
    }

    /// Waits a moment, or recovers a catalog of few voters that have restarted, if a log asks for that. It heeds no other request.
    pub fn attend(&self) -> Result<()> {
        std::thread::sleep(POLL);
        let mut heeded_bytes = self.heeded_bytes.lock().expect("no recovery panics");
        let log = self.log();
        let Some((_, rest)) = log.get(*heeded_bytes..).and_then(|news| news.split_once(COLD_START)) else {
            return Ok(());
        };
        let Some((via, _)) = rest.split_once(' ') else { return Ok(()) };
        ensure!(self.nodes.len() < 5, "five nodes or more have asked for an operator:\n{}", self.log_tail());
        let command = &self.nodes[0].command;
        let program = command.iter().take_while(|word| *word != "node").last().context("a command has no program")?;
        let credentials = command.iter().skip_while(|word| *word != "--credentials").take(2);
        let mut recover = self.logged(Command::new(program))?;
        let status = recover.args(["cluster", "recover", "--via", via]).args(credentials).status()?;
        *heeded_bytes = self.log().len();
        ensure!(status.success(), "`whatif cluster recover` failed:\n{}", self.log_tail());
        Ok(())
    }

    /// `kill -9` of the node and all that it runs. Its disk stays.
    pub fn kill(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::SIGKILL)?;
        let node = &mut self.nodes[node];
        if let Some(mut child) = node.child.take() {
            child.wait()?;
        }
        // Not every process is our child, so the sign that they are gone is that the port is free again.
        let deadline = Instant::now() + START_TIMEOUT;
        while node.pid.is_some() && !is_free(node.sql.parse()?) {
            ensure!(Instant::now() < deadline, "{} is still taken after a kill", node.sql);
            std::thread::sleep(POLL);
        }
        node.pid = None;
        Ok(())
    }

    pub fn pause(&self, node: usize) -> Result<()> {
        self.signal(node, Signal::SIGSTOP)
    }

    pub fn resume(&self, node: usize) -> Result<()> {
        self.signal(node, Signal::SIGCONT)
    }

    /// Kills the node and removes its disk.
    pub fn wipe(&mut self, node: usize) -> Result<()> {
        self.kill(node)?;
        Ok(fs::remove_dir_all(self.data(node))?)
    }

    /// Kills the node if it runs, and starts it again. It does not wait: [`Service::connect`] does.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.restart_with(node, &[])
    }

    /// [`Service::restart`] with more environment variables, such as `FAILPOINTS`.
    pub fn restart_with(&mut self, node: usize, environment: &[(&str, &str)]) -> Result<()> {
        self.kill(node)?;
        let (program, arguments) = self.nodes[node].command.split_first().context("a node has an empty command")?;
        let mut command = self.logged(Command::new(program))?;
        let child = command.args(arguments).envs(environment.iter().copied()).process_group(0).spawn();
        let child = child.with_context(|| format!("starting {program}"))?;
        self.nodes[node].pid = Some(child.id().try_into()?);
        self.nodes[node].child = Some(child);
        Ok(())
    }

    /// Gives a flag of the node's command this value, from its next start on.
    pub fn set_flag(&mut self, node: usize, flag: &str, value: &str) {
        let command = &mut self.nodes[node].command;
        match command.iter().position(|word| word == flag) {
            Some(at) => command[at + 1] = value.into(),
            None => command.extend([flag, value].map(str::to_owned)),
        }
    }

    /// [`Service::restart`] with more flags, which it keeps from then on.
    pub fn restart_with_flags(&mut self, node: usize, flags: &[&str]) -> Result<()> {
        self.nodes[node].command.extend(flags.iter().map(|&flag| flag.to_owned()));
        self.restart(node)
    }

    /// Stops the node cleanly, and has it be another program at its next start.
    pub fn upgrade(&mut self, node: usize, program: &str) -> Result<()> {
        let pid = self.nodes[node].pid.context("the node is not running")?;
        // The node alone, so that its voter outlives its last statements.
        kill(Pid::from_raw(pid), Signal::SIGTERM)?;
        let lock = File::open(self.data(node).join("lock"))?;
        lock.lock_shared()?;
        drop(lock);
        self.nodes[node].command[0] = program.into();
        self.kill(node)
    }

    /// Kills every node, and then starts them all as another program.
    pub fn upgrade_all(&mut self, program: &str) -> Result<()> {
        (0..self.nodes.len()).try_for_each(|node| self.kill(node))?;
        self.nodes.iter_mut().for_each(|node| node.command[0] = program.into());
        (0..self.nodes.len()).try_for_each(|node| self.restart(node))
    }

    /// [`Service::restart_with_flags`] on this one core, which it keeps to from then on. It needs Linux's `taskset`.
    pub fn restart_on_core(&mut self, node: usize, core: usize, flags: &[&str]) -> Result<()> {
        self.nodes[node].command.splice(..0, ["taskset", "--cpu-list", &core.to_string()].map(str::to_owned));
        self.restart_with_flags(node, flags)
    }

    /// A number from Linux's status of the node's process, such as `VmHWM` in KiB, or `Threads`.
    pub fn process_status(&self, node: usize, field: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.nodes[node].pid?)).ok()?;
        status.split_once(&format!("{field}:"))?.1.split_whitespace().next()?.parse().ok()
    }

    /// The processor time that the node's process has used, as Linux tells it.
    pub fn cpu_time(&self, node: usize) -> Option<Duration> {
        const TICK_MS: u64 = 10;
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.nodes[node].pid?)).ok()?;
        let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        Some(Duration::from_millis(
            TICK_MS * user_and_system.filter_map(|ticks| ticks.parse::<u64>().ok()).sum::<u64>(),
        ))
    }

    /// Waits for the node's own answer, for a node that [`Service::connect`] cannot sign in to.
    pub fn wait_until_listening(&self, node: usize) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while ask_for_tls(&self.nodes[node].sql).is_err() {
            ensure!(Instant::now() < deadline, "node {node} does not listen:\n{}", self.log_tail());
            self.attend()?;
        }
        Ok(())
    }

    /// SIGTERM. It does not wait: [`Service::wait_for_exit`] does.
    pub fn terminate(&self, node: usize) -> Result<()> {
        self.signal(node, Signal::SIGTERM)
    }

    pub fn wait_for_exit(&mut self, node: usize) -> Result<ExitStatus> {
        Ok(self.nodes[node].child.as_mut().context("the node was not started from here")?.wait()?)
    }

    /// Whether a node that was started from here has exited.
    pub fn has_lost_a_node(&mut self) -> bool {
        let mut children = self.nodes.iter_mut().filter_map(|node| node.child.as_mut());
        children.any(|child| child.try_wait().is_ok_and(|status| status.is_some()))
    }

    /// All that the processes started from here have printed.
    pub fn log(&self) -> String {
        fs::read_to_string(self.folder().join("log")).unwrap_or_else(|error| error.to_string())
    }

    /// Lets its nodes fall back to these.
    pub fn expect_fallbacks(&mut self, fallbacks: &[&'static str]) {
        self.expected_fallbacks.extend(fallbacks);
    }

    /// All that its nodes have logged so far.
    pub fn fallbacks(&self) -> Fallbacks {
        let mut counts = Fallbacks::new();
        self.logs().for_each(|log| fallbacks::count(&log, &mut counts));
        counts
    }

    fn was_made_short_of_memory(&self) -> bool {
        self.nodes.iter().flat_map(|node| &node.command).any(|word| word.starts_with("--memory-mib"))
            || self.logs().any(|log| log.contains("shrink_thresholds"))
    }

    /// `cluster up` gives each node one of its own.
    fn logs(&self) -> impl Iterator<Item = String> {
        let own = self.nodes.iter().filter_map(|node| fs::read_to_string(node.data.with_extension("log")).ok());
        own.chain([self.log()])
    }

    /// The last lines of the log.
    pub fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
    }

    fn logged(&self, mut command: Command) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.folder().join("log"))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        match self.nodes[node].pid.map(|pid| killpg(Pid::from_raw(pid), signal)) {
            None | Some(Ok(()) | Err(Errno::ESRCH)) => Ok(()),
            Some(Err(error)) => Err(error.into()),
        }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        for node in 0..self.nodes.len() {
            if let Err(error) = self.kill(node) {
                eprintln!("node {node} may still be running: {error:#}");
            }
        }
        let (mut unexpected, mut expected) = (self.fallbacks(), self.expected_fallbacks.clone());
        expected.extend(self.was_made_short_of_memory().then_some(fallbacks::TABLE_EXECUTOR));
        unexpected.retain(|taken, _| taken.is_unexpected(&expected));
        assert!(
            unexpected.is_empty() || std::thread::panicking(),
            "the nodes have fallen back, which may hide a bug: {unexpected:?}. If that is meant, use Service::expect_fallbacks."
        );
    }
}

/// The first thing that a client may ask, which a node answers with one byte whoever asks.
fn ask_for_tls(address: &str) -> std::io::Result<()> {
    const REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(CONNECT_TIMEOUT))?;
    stream.write_all(&REQUEST)?;
    stream.read_exact(&mut [0])
}

/// Tells without listening there. A process that another thread starts would hold such a listener until its `exec`, and
/// so keep a node from its port, or be taken for it.
fn is_free(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)
        .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

/// The first of `count` free ports in a row, which no other test is given while this process lives.
pub fn free_ports(count: usize) -> Result<u16> {
    let (first, reservation) = reserve_ports(count)?;
    reservation.leak();
    Ok(first)
}

/// Keeps ports from other tests even while no node listens on them: each holds the UDP ports of its numbers.
pub fn reserve_ports(count: usize) -> Result<(u16, Vec<UdpSocket>)> {
    let count = u16::try_from(count)?;
    let reserve = |port| UdpSocket::bind(("127.0.0.1", port)).ok().filter(|_| is_free(([127, 0, 0, 1], port).into()));
    std::iter::repeat_with(|| rand::random_range(PORTS.start..PORTS.end - count))
        .take(MAX_PORT_DRAWS)
        .find_map(|first| Some((first, (first..first + count).map(reserve).collect::<Option<_>>()?)))
        .with_context(|| format!("found no {count} free ports in a row"))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_port_stays_reserved_and_a_listener_that_does_not_answer_is_no_node() {
        let address = SocketAddr::from(([127, 0, 0, 1], free_ports(1).unwrap()));
        assert!(is_free(address) && UdpSocket::bind(address).is_err());
        let ghost = TcpListener::bind(address).unwrap();
        let asking = std::thread::spawn(move || ask_for_tls(&address.to_string()));
        drop(ghost.accept().unwrap());
        assert!(asking.join().unwrap().is_err() && !is_free(address));
    }
}
