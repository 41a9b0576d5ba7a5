//! Machines whose voters are supervised by the real code, and run a model of etcd.
//!
//! The model keeps what supervision relies on or must guard against. Each log has its own list of members, and is elected by
//! a quorum of those whose logs are no better. An entry needs a quorum, and a leader overwrites its followers' logs. So old
//! disks that are started together do lose writes here. A node has one core, which handshakes and calls queue for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::world::{address, machine_at};
use crate::catalog::mark::{LogEnd, Mark, Reign};
use crate::config::Peering;
use crate::disk::folder::Folder;
use crate::voters::history::History;
use crate::voters::host::{Aside, CaughtUp, Change, Exit, Host, Start, Status};
use crate::voters::known::Known;
use crate::voters::membership::{DiskReport, EtcdMember, LastChange, MemberId, Membership, Question, Report};
use crate::voters::supervisor::Supervisor;
use crate::{Error, Result};

const HANDSHAKE_TAKES: Duration = Duration::from_millis(3);
const CALL_TAKES: Duration = Duration::from_millis(1);

#[derive(Clone, Default)]
pub struct Log {
    pub id: MemberId,
    pub end: LogEnd,
    pub members: Vec<EtcdMember>,
    members_changed_at: u64,
    term_began_after: u64,
    history: History,
    pub writes: BTreeSet<u64>,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub log: Option<Log>,
    pub cluster: Option<u64>,
    membership: Membership,
    files: BTreeMap<String, Vec<u8>>,
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub zone: Option<String>,
    pub node: Option<(Arc<Supervisor<Port>>, CancellationToken)>,
    pub runs_etcd: bool,
    /// Nothing reaches it or leaves it.
    pub is_cut_off: bool,
    /// It reaches only others that are.
    pub is_behind_cut: bool,
    /// As the map is to have it.
    pub is_ailing: bool,
    pub is_retiring: bool,
    /// Its etcd logs nothing, but still knows its leader.
    pub is_stalled: bool,
    /// Its log can be neither read nor removed.
    pub has_bad_log: bool,
    /// Its saved membership cannot be read.
    pub has_bad_membership: bool,
    /// Its etcd takes no calls from other nodes, but for Raft's.
    pub has_closed_port: bool,
    /// The nodes whose calls reach neither it nor its etcd.
    pub deaf_to: BTreeSet<usize>,
    /// For each answer to a client. It keeps up with its leader all the same.
    pub etcd_takes: Duration,
    /// The nodes that have called it, and its etcd.
    pub links: BTreeSet<usize>,
    pub etcd_links: BTreeSet<usize>,
    busy_until: Option<Instant>,
}

pub struct Model {
    pub machines: Vec<Machine>,
    /// A name such as `host-1+2` leads to those machines.
    pub seeds: Vec<String>,
    pub founders: usize,
    leaders: BTreeSet<usize>,
    /// How often a member has been added.
    pub additions: usize,
    pub calls: usize,
    pub random: StdRng,
}

impl Model {
    pub fn new(seed: u64, zones: Vec<Option<String>>) -> Model {
        let machines = Vec::from_iter(zones.into_iter().map(|zone| Machine { zone, ..Machine::default() }));
        let (seeds, random) = ((0..machines.len().min(5)).map(address).collect(), StdRng::seed_from_u64(seed));
        Model { founders: machines.len(), machines, seeds, leaders: BTreeSet::new(), additions: 0, calls: 0, random }
    }

    fn running(&self, node: usize) -> Option<&Log> {
        self.machines[node].disk.log.as_ref().filter(|_| self.machines[node].runs_etcd)
    }

    pub fn reaches(&self, from: usize, to: usize) -> bool {
        let (one, other) = (&self.machines[from], &self.machines[to]);
        from == to || (!one.is_cut_off && !other.is_cut_off && one.is_behind_cut == other.is_behind_cut)
    }

    /// The members of a node's log that it is in touch with, each with whether it votes.
    fn followers(&self, node: usize) -> impl Iterator<Item = (usize, bool)> {
        let members = self.running(node).into_iter().flat_map(|log| &log.members);
        members.filter_map(move |member| {
            let at = machine_at(&member.address);
            (self.reaches(node, at) && self.running(at)?.id == member.id).then_some((at, !member.learner))
        })
    }

    fn could_lead(&self, node: usize) -> bool {
        let Some(log) = self.running(node) else { return false };
        let is_free = |at| self.leaders.contains(&node) || self.leader_of(at).is_none();
        let grants = |&(at, votes): &(usize, bool)| votes && is_free(at) && self.running(at).unwrap().end <= log.end;
        self.followers(node).any(|it| it == (node, true))
            && self.followers(node).filter(grants).count() > log.members.iter().filter(|it| !it.learner).count() / 2
    }

    fn leader_of(&self, node: usize) -> Option<usize> {
        self.leaders.iter().copied().find(|&leader| self.followers(leader).any(|(at, _)| at == node))
    }

    pub fn leader(&self) -> Option<usize> {
        self.leaders.iter().copied().find(|&leader| self.could_lead(leader))
    }

    /// Ends the reigns without a quorum, may elect a leader, and brings the followers up to date.
    pub fn tick(&mut self) {
        self.leaders = self.leaders.iter().copied().filter(|&leader| self.could_lead(leader)).collect();
        for node in 0..self.machines.len() {
            if !self.leaders.contains(&node) && self.could_lead(node) && self.random.random_ratio(1, 20) {
                self.elect(node);
            }
        }
        self.leaders.clone().into_iter().for_each(|leader| self.replicate(leader));
    }

    fn elect(&mut self, node: usize) {
        self.leaders.insert(node);
        _ = self.append(node, |log| (log.end.term, log.term_began_after) = (log.end.term + 1, log.end.index - 1));
    }

    pub fn append(&mut self, via: usize, entry: impl FnOnce(&mut Log)) -> Result<()> {
        let leader = self.leader_of(via).filter(|&leader| self.could_lead(leader)).ok_or_else(unreachable)?;
        let log = self.machines[leader].disk.log.as_mut().unwrap();
        log.end.index += 1;
        entry(log);
        self.replicate(leader);
        Ok(())
    }

    fn replicate(&mut self, leader: usize) {
        for (node, _) in Vec::from_iter(self.followers(leader).filter(|(node, _)| !self.machines[*node].is_stalled)) {
            let log = Log { id: self.running(node).unwrap().id, ..self.running(leader).unwrap().clone() };
            self.machines[node].disk.log = Some(log);
        }
    }

    pub fn kill(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        machine.node.take().inspect(|(_, stop)| stop.cancel());
        (machine.runs_etcd, machine.links, machine.etcd_links) = Default::default();
    }
}

fn unreachable() -> Error {
    Error::Unreachable("simulated".into())
}

#[derive(Clone)]
pub struct Port {
    pub model: Arc<Mutex<Model>>,
    pub node: usize,
}

impl Port {
    /// Starts the node, unless it runs.
    pub async fn boot(self) {
        if self.machine(|machine| machine.node.is_some()) {
            return;
        }
        let (disk, zone) = self.machine(|machine| (machine.disk.clone(), machine.zone.clone()));
        let seeds = self.model.lock().seeds.clone();
        let founders = self.model.lock().founders;
        let known = Known {
            peering: Arc::new(Peering { address: address(self.node), seeds, founders, zone, ..Peering::default() }),
            cluster: Arc::new(disk.cluster.map_or_else(OnceLock::new, OnceLock::from)),
            has_history: disk.cluster.is_some(),
            membership: self.saved_membership().await.unwrap_or_default(),
            ..Known::default()
        };
        let node = Supervisor::new(self.clone(), Arc::new(self.clone()), known).await.unwrap();
        let stop = CancellationToken::new();
        tokio::spawn(until(stop.clone(), node.clone().run()));
        self.machine(|machine| machine.node = Some((node, stop)));
    }

    fn machine<T>(&self, look: impl FnOnce(&mut Machine) -> T) -> T {
        look(&mut self.model.lock().machines[self.node])
    }

    async fn travel(&self, to: usize) {
        let takes_ms = self.model.lock().random.random_range(1..5);
        sleep(Duration::from_millis(takes_ms)).await;
        let is_deaf = self.model.lock().machines[to].deaf_to.contains(&self.node);
        if is_deaf || !self.model.lock().reaches(self.node, to) {
            std::future::pending().await
        }
    }

    /// The log of a node's running etcd, and its leader.
    async fn etcd(&self, node: usize) -> Result<(Log, Option<MemberId>)> {
        self.travel(node).await;
        if node != self.node && self.model.lock().machines[node].has_closed_port {
            return std::future::pending().await;
        }
        let takes = self.model.lock().machines[node].etcd_takes;
        sleep(takes).await;
        let mut model = self.model.lock();
        model.machines[node].etcd_links.insert(self.node);
        let leader = model.leader_of(node).and_then(|leader| Some(model.running(leader)?.id));
        Ok((model.running(node).ok_or_else(unreachable)?.clone(), leader))
    }

    fn log<T: Default>(&self, look: impl FnOnce(&Log) -> T) -> Result<T> {
        let read = |machine: &mut Machine| machine.disk.log.as_ref().map(look).unwrap_or_default();
        self.machine(|machine| (!machine.has_bad_log).then(|| read(machine))).ok_or_else(unreachable)
    }
}

/// A process that has been killed does not take another step.
pub async fn until<T>(stop: CancellationToken, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        () = stop.cancelled() => None,
        done = work => Some(done),
    }
}

#[async_trait]
impl Folder for Port {
    async fn load(&self, file: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.machine(|machine| machine.disk.files.get(file).cloned()))
    }

    async fn save(&self, file: &str, content: Vec<u8>) -> Result<()> {
        self.machine(|machine| machine.disk.files.insert(file.into(), content));
        Ok(())
    }
}

#[async_trait]
impl Host for Port {
    type Process = ();

    async fn catch_up_through(&self, via: &str, node: &str) -> Result<CaughtUp> {
        self.travel(machine_at(via)).await;
        let (via, stop) = self.model.lock().machines[machine_at(via)].node.clone().ok_or_else(unreachable)?;
        until(stop, via.catch_up_for_another(node)).await.ok_or_else(unreachable)?
    }

    async fn ask(&self, node: &str, question: Question) -> Result<Report> {
        // No certificate has a node's other name.
        let to = node.parse().map_err(|_| unreachable())?;
        self.travel(to).await;
        let (turn, (node, stop)) = {
            let model = &mut *self.model.lock();
            model.calls += 1;
            let machine = &mut model.machines[to];
            let node = machine.node.clone().ok_or_else(unreachable)?;
            // The work is done even if the caller has given up by then.
            let takes = CALL_TAKES + HANDSHAKE_TAKES * machine.links.insert(self.node).into();
            let turn = machine.busy_until.max(Some(Instant::now())).unwrap() + takes;
            (*machine.busy_until.insert(turn), node)
        };
        sleep_until(turn).await;
        tokio::spawn(until(stop, node.answer(question))).await.unwrap().ok_or_else(unreachable)
    }

    async fn resolve(&self, node: &str) -> Result<Vec<SocketAddr>> {
        let machines = node.trim_start_matches("host-").split('+');
        Ok(machines.map(|machine| SocketAddr::from(([127, 0, 0, 1], machine_at(machine) as u16))).collect())
    }

    async fn saved_membership(&self) -> Result<Membership> {
        self.machine(|it| (!it.has_bad_membership).then(|| it.disk.membership.clone())).ok_or_else(unreachable)
    }

    async fn save_membership(&self, membership: &Membership) -> Result<()> {
        self.machine(|machine| machine.disk.membership = membership.clone());
        Ok(())
    }

    async fn look_at_disk(&self) -> Result<DiskReport> {
        Ok(DiskReport { progress: self.log(|log| log.end.index).unwrap_or(0), ..DiskReport::default() })
    }

    async fn is_short_of_room(&self) -> Result<bool> {
        Ok(false)
    }

    async fn allocate_ahead(&self) -> Result<()> {
        Ok(())
    }

    async fn read_log(&self) -> Result<Option<(MemberId, LogEnd)>> {
        self.log(|log| Some((log.id, log.end)))
    }

    async fn last_change(&self) -> Result<LastChange> {
        self.log(|log| LastChange { index: log.members_changed_at, is_open: false })
    }

    async fn name_reign(&self, term: u64) -> Result<Option<Reign>> {
        let name = self.model.lock().random.random();
        self.log(|log| (log.end.term == term).then_some(Reign { term, after: log.term_began_after, name }))
    }

    async fn remove_log(&self, _: Option<Aside>) -> Result<()> {
        self.log(|_| ())?;
        self.machine(|machine| machine.disk.log = None);
        Ok(())
    }

    async fn hindrance(&self) -> Result<Option<String>> {
        Ok(None)
    }

    fn start(&self, start: Start) -> Result<()> {
        let id = self.model.lock().random.random();
        let founder = EtcdMember { id, address: address(self.node), learner: false };
        let log = match start {
            Start::Found => Log { id, end: LogEnd { term: 1, index: 1 }, members: vec![founder], ..Log::default() },
            Start::Join(_, id) => Log { id, ..Log::default() },
            Start::Resume => self.log(Log::clone)?,
            Start::Refound(_) => unreachable!("no operator is simulated"),
        };
        self.machine(|machine| (machine.disk.log, machine.runs_etcd) = (Some(log), true));
        Ok(())
    }

    fn exit_of(&self, (): &()) -> Option<Exit> {
        self.machine(|machine| (!machine.runs_etcd).then_some(Exit::Killed))
    }

    async fn stop(&self, (): ()) {
        self.machine(|machine| machine.runs_etcd = false);
    }

    async fn status(&self, node: &str) -> Result<Status> {
        let (log, leader) = self.etcd(machine_at(node)).await?;
        Ok(Status { id: log.id, leader, reach: log.end.index })
    }

    async fn catch_up(&self, node: &str) -> Result<CaughtUp> {
        let node = machine_at(node);
        self.etcd(node).await?;
        if self.model.lock().machines[node].is_stalled {
            return std::future::pending().await;
        }
        let mut model = self.model.lock();
        model.append(node, |_| ())?;
        let Log { end: LogEnd { term, index }, history, .. } = model.running(node).unwrap().clone();
        let applied = history.latest().filter(|it| it.term == term).map(|reign| Mark { epoch: 0, index, reign });
        Ok(CaughtUp { history, applied, term, etcd_cluster: None, history_stamp: 0 })
    }

    async fn read_membership(&self) -> Result<Membership> {
        let (Log { id, end, members, history, .. }, _) = self.etcd(self.node).await?;
        members.iter().find(|member| member.id == id && !member.learner).ok_or_else(unreachable)?;
        Ok(Membership { as_of: end.index, members, history, ..Membership::default() })
    }

    async fn swap_history(&self, _: i64, history: &History) -> Result<()> {
        self.etcd(self.node).await?;
        self.model.lock().append(self.node, |log| log.history = history.clone())
    }

    async fn change(&self, node: &str, change: &Change) -> Result<()> {
        let node = machine_at(node);
        self.etcd(node).await?;
        let mut model = self.model.lock();
        let mut members = model.running(node).unwrap().members.clone();
        match change {
            Change::Add(address) if members.iter().any(|it| it.address == *address) => return Err(unreachable()),
            Change::Add(address) => {
                model.additions += 1;
                members.push(EtcdMember { id: model.random.random(), address: address.clone(), learner: true });
            }
            Change::Promote(member) => members.iter_mut().for_each(|it| it.learner &= it.id != member.id),
            Change::Remove(member) => members.retain(|it| it.id != member.id),
            Change::PassLead(heir) => {
                let heir = model.followers(node).find(|(at, _)| model.running(*at).unwrap().id == *heir);
                let (heir, _) = heir.filter(|_| model.leaders.contains(&node)).ok_or_else(unreachable)?;
                model.append(node, |_| ())?;
                model.leaders.remove(&node);
                model.elect(heir);
                return Ok(());
            }
        }
        model.append(node, |log| (log.members, log.members_changed_at) = (members, log.end.index))
    }
}
