//! The simulated machines, and the faults that can be done to them.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::client::Readers;
use super::history::History;
use super::machines::Port;
use super::traffic::Traffic;
use crate::Segment;
use crate::catalog::Stored;
use crate::context::Settings;
use crate::control::retirement::{TOMBSTONE_FILE, empty_store, retire, retired};
use crate::node::Node;
use crate::placement::COPIES;

/// Longer than any answer that was given before a fault can be on its way.
const CALM_AFTER: Duration = Duration::from_secs(10);
/// Of the clocks by which nodes count their leases, against the timers by which others wait those out.
const CLOCK_RATES: [f64; 3] = [0.951, 1.0, 1.04];

pub struct World {
    pub is_wild: bool,
    /// Whether every other retiring node lives to empty its store. If not, each loses its disk at its tombstone.
    pub empties_stores: Mutex<bool>,
    pub machines: Mutex<Vec<Machine>>,
    pub catalog: Mutex<BTreeMap<String, Stored>>,
    /// While only a bare quorum of voters is in touch: what the others have.
    pub laggards: Mutex<Option<BTreeMap<String, Stored>>>,
    /// How many steps have been taken to replace them.
    pub succession: Mutex<u64>,
    /// Nothing gets from the first node to the second.
    pub cuts: Mutex<BTreeSet<(usize, usize)>>,
    pub history: Mutex<History>,
    /// The segments that a node removed in calm times, though that left fewer than three copies.
    pub thinned: Mutex<BTreeSet<Segment>>,
    /// When a fault last began or ended.
    pub disturbed: Mutex<Instant>,
    /// If present, the first nodes run the voters. Otherwise the catalog is an operator's etcd, and costs nothing.
    pub traffic: Mutex<Option<Traffic>>,
    founders: usize,
    /// Among how many zones the founders are dealt, if they have any.
    racks: Option<usize>,
    began: Instant,
    random: Mutex<(StdRng, DefaultHasher)>,
}

#[derive(Default)]
pub struct Machine {
    pub node: Option<Arc<Node>>,
    pub disk: BTreeMap<Segment, Bytes>,
    pub folder: SmallFiles,
    /// What its next process is told.
    pub zone: Option<String>,
    pub is_paused: bool,
    /// Whether a third of its messages to and from other nodes come late, as if they had to be sent again.
    pub is_lossy: bool,
    /// The same, for the nodes of that zone alone.
    pub lossy_zone: Option<String>,
    /// The firewall that it is behind. That drops calls from outside, and lets the answers to its own through.
    pub firewall: Option<usize>,
    /// For how long its monotonic clock has stood still.
    pub slept: Duration,
    pub is_full: bool,
    /// The longest segment that its disk has room for.
    pub fits_bytes: Option<u64>,
    pub is_stalled: bool,
    /// Whether a stall holds up only writes, as that of a frozen file system does.
    pub still_reads: bool,
    pub has_failed_disk: bool,
    /// Whether its segments are listed, but give errors when they are read.
    pub is_unreadable: bool,
    /// Whether its segments can be read and written, but not listed.
    pub is_unlistable: bool,
    /// Whether its quarantine cannot be listed.
    pub has_bad_quarantine: bool,
    /// The files that give an error when they are removed or scrubbed.
    pub stuck: BTreeSet<Segment>,
    /// Those with damage that only scrubbing finds.
    pub rotten: BTreeSet<Segment>,
    /// For each file.
    pub scrubs_take: Duration,
    /// Those that its process has yet to read, which takes a minute for each.
    pub unverified: BTreeSet<Segment>,
    /// Those that its process has asked the disk about.
    pub looked_at: BTreeSet<Segment>,
    pub arrivals: Vec<Segment>,
    /// How long its disk takes for each segment, beyond the usual.
    pub writes_take: Duration,
    /// The same for a probe.
    pub probes_take: Duration,
    /// Whether its process dies a moment after each start, and is started again.
    pub is_crashing: bool,
    /// Whether its process calls itself by another spelling of its address.
    pub is_respelt: bool,
    /// Whether it cannot reach the catalog, even through a delegate.
    pub is_cut_from_catalog: bool,
    /// Whether only its own calls cannot.
    pub is_cut_from_voters: bool,
    /// Whether it gets no notice, and its errands get late answers, or earlier ones.
    pub has_bad_delegates: bool,
    pub repeated_reply: Option<Bytes>,
    /// Counts the faults done to it, so that a client can tell whether its own node was spared.
    pub faults: u64,
    /// Counts the times that it has offered the catalog's lead to another voter.
    pub hand_overs: u64,
    /// Counts the times that its disk lost something.
    pub losses: u64,
    /// Counts the messages with notices that it gets.
    pub notices: usize,
    old_disk: BTreeMap<Segment, Bytes>,
    old_folder: SmallFiles,
    is_serving: bool,
    has_left: bool,
}

/// What a machine's folder has beside its segments.
#[derive(Clone, Default)]
pub struct SmallFiles {
    pub claim: Option<u64>,
    pub files: BTreeMap<String, Vec<u8>>,
}

pub fn address(node: usize) -> String {
    node.to_string()
}

/// An address may be spelt in several ways, such as `7` and `07`.
pub fn machine_at(address: &str) -> usize {
    address.parse().unwrap()
}

impl World {
    pub async fn found(seed: u64) -> Arc<World> {
        let mut random = StdRng::seed_from_u64(seed);
        // A few runs have two groups, and so relays.
        let founders = if random.random_ratio(1, 16) { 26 } else { random.random_range(5..9) };
        let is_wild = random.random();
        World::found_with(random, founders, is_wild).await
    }

    pub async fn found_with(random: StdRng, founders: usize, is_wild: bool) -> Arc<World> {
        World::found_on(random, founders, is_wild, None).await
    }

    pub async fn found_on(random: StdRng, founders: usize, is_wild: bool, traffic: Option<Traffic>) -> Arc<World> {
        World::unfounded(random, founders, is_wild, traffic).start_founders().await
    }

    /// With four shards for each node, as a real cluster has.
    pub async fn found_in_racks(random: StdRng, founders: usize, racks: usize) -> Arc<World> {
        World { racks: Some(racks), ..World::unfounded(random, founders, false, None) }.start_founders().await
    }

    fn unfounded(random: StdRng, founders: usize, is_wild: bool, traffic: Option<Traffic>) -> World {
        World {
            is_wild,
            empties_stores: Mutex::default(),
            machines: Mutex::default(),
            catalog: Mutex::default(),
            laggards: Mutex::default(),
            succession: Mutex::default(),
            cuts: Mutex::default(),
            history: Mutex::default(),
            thinned: Mutex::default(),
            disturbed: Mutex::new(Instant::now()),
            traffic: Mutex::new(traffic),
            founders,
            racks: None,
            began: Instant::now(),
            random: Mutex::new((random, DefaultHasher::new())),
        }
    }

    async fn start_founders(self) -> Arc<World> {
        let world = Arc::new(self);
        (0..world.founders).for_each(|_| world.add_node());
        while world.nodes().into_iter().any(|node| world.serving(node).is_none()) {
            sleep(Duration::from_millis(100)).await;
        }
        world
    }

    /// Every draw goes into the digest with its time, so two runs with one digest did the same things.
    pub fn draw(&self, range: Range<u64>) -> u64 {
        let (random, digest) = &mut *self.random.lock();
        (range.end, self.began.elapsed()).hash(digest);
        random.random_range(range)
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn digest(&self) -> u64 {
        self.random.lock().1.finish()
    }

    pub async fn pass_time(&self, range_ms: Range<u64>) {
        sleep(Duration::from_millis(self.draw(range_ms))).await;
    }

    /// The machines that have not been retired.
    pub fn nodes(&self) -> Vec<usize> {
        self.machines.lock().iter().enumerate().filter(|(_, it)| !it.has_left).map(|(node, _)| node).collect()
    }

    pub fn any_node(&self) -> usize {
        let nodes = self.nodes();
        nodes[self.draw(0..nodes.len() as u64) as usize]
    }

    pub fn serving(&self, node: usize) -> Option<Arc<Node>> {
        let machine = &self.machines.lock()[node];
        machine.node.clone().filter(|_| machine.is_serving)
    }

    pub fn segments_on(&self, node: usize) -> BTreeSet<Segment> {
        self.machines.lock()[node].disk.keys().copied().collect()
    }

    /// Two nodes: often two holders of one shard, or the controller and another.
    pub fn victims(&self) -> Vec<usize> {
        let mut victims = vec![self.any_node(), self.any_node()];
        if let Some(node) = self.serving(self.any_node()) {
            let map = node.catalog.view().map;
            let holders = map.holders(self.draw(0..map.shard_count().into()) as u32);
            let controller = node.catalog.controller_seen().and_then(|seen| seen.address?.parse().ok());
            match self.draw(0..3) {
                0 => victims = holders[..2].iter().map(|&holder| map.address(holder).parse().unwrap()).collect(),
                1 => victims[0] = controller.unwrap_or(victims[0]),
                _ => {}
            }
        }
        victims
    }

    pub fn add_node(self: &Arc<Self>) {
        let node = self.machines.lock().len();
        let zone = self.racks.map(|racks| (node % racks).to_string());
        self.machines.lock().push(Machine { zone, ..Machine::default() });
        self.start(node);
    }

    /// A new node whose disk is an image of another's.
    pub fn add_clone(self: &Arc<Self>, original: usize) {
        let mut machines = self.machines.lock();
        let (disk, folder) = (machines[original].disk.clone(), machines[original].folder.clone());
        machines.push(Machine { disk, folder, ..Machine::default() });
        let node = machines.len() - 1;
        drop(machines);
        self.start(node);
    }

    /// A machine that is none of the nodes.
    pub fn unlisted_machine(self: &Arc<Self>) -> Arc<Port> {
        let mut machines = self.machines.lock();
        machines.push(Machine { has_left: true, ..Machine::default() });
        Arc::new(Port { world: Arc::downgrade(self), node: machines.len() - 1 })
    }

    pub async fn retire_one(&self) {
        if let Some(node) = self.serving(self.any_node()).filter(|node| node.catalog.view().map.node_count() > 5) {
            drop(retire(&node.catalog, &address(self.any_node())).await);
        }
    }

    pub fn start(self: &Arc<Self>, index: usize) {
        if self.machines.lock()[index].folder.files.contains_key(TOMBSTONE_FILE) {
            return self.take_away(index);
        }
        let (started, slowness) = (Instant::now(), 1 + index as u32 % 3);
        let port = Arc::new(Port { world: Arc::downgrade(self), node: index });
        let claim = self.machines.lock()[index].folder.claim;
        let is_respelt = self.machines.lock()[index].is_respelt;
        let folder_lock = (index as u64) << 32 | self.machines.lock()[index].losses;
        let zone = self.machines.lock()[index].zone.clone();
        let (clock, rate) = (port.clone(), CLOCK_RATES[index % CLOCK_RATES.len()]);
        let settings = Settings {
            address: if is_respelt { format!("0{index}") } else { address(index) },
            label: String::new(),
            zone,
            incarnation: self.draw(0..u64::MAX),
            folder_lock: Some(folder_lock),
            authority: 0,
            folder: port.clone(),
            cluster: Arc::new(claim.map_or_else(OnceLock::new, OnceLock::from)),
            founders: self.founders,
            founding: Arc::default(),
            shard_count: match self.racks {
                Some(_) => 4 * self.founders as u32,
                None if self.founders > 8 => 16,
                None => 6,
            },
            verified_within: crate::VERIFIED_WITHIN,
            unreachable_timeout: Duration::from_secs(10),
            busy_for: Arc::new(move || started.elapsed() * slowness / 2),
            other_clocks: Arc::new(move || {
                [started.elapsed().mul_f64(rate) + clock.world().machines.lock()[index].slept; 2]
            }),
        };
        let node = Node::new(settings, port.clone(), port.clone(), port, CancellationToken::new());
        self.machines.lock()[index].node = Some(node.clone());
        // Some nodes seem much slower than others, so that shards are handed over in the midst of faults.
        let (context, has_scans) = (node.context.clone(), self.racks.is_some());
        node.context.spawn(async move {
            loop {
                sleep(Duration::from_secs(1)).await;
                if has_scans || super::cores::has_scanned() {
                    return;
                }
                context.pace.pretend(Duration::from_millis(1250) * slowness, Duration::from_secs(1));
            }
        });
        let world = self.clone();
        node.context.clone().spawn(async move {
            match node.join(|_| Ok(())).await {
                Ok(()) if world.machines.lock()[index].is_crashing => return world.kill(index),
                Ok(()) => {
                    world.machines.lock()[index].folder.claim = node.context.cluster();
                    node.gatherer.handler.get_or_init(|| Arc::new(Readers(Arc::downgrade(&node))));
                    world.machines.lock()[index].is_serving = true;
                    tokio::select! {
                        biased;
                        () = node.retired() => {}
                        _ = node.context.failure.wait() => return world.kill(index),
                    }
                    if *world.empties_stores.lock() && index.is_multiple_of(2) {
                        empty_store(&node.repair, &node.catalog).await;
                    }
                }
                Err(_) if node.catalog.refusal().is_some() || node.context.failure.initialized() => {
                    return world.kill(index);
                }
                Err(error) => assert_eq!(error, retired()),
            }
            world.take_away(index);
        });
    }

    /// A retired node's disk is thrown away, which must lose nothing.
    fn take_away(&self, index: usize) {
        self.kill(index);
        let machine = &mut self.machines.lock()[index];
        (machine.has_left, machine.disk) = (true, BTreeMap::new());
    }

    /// Starts a machine that was taken away, with an empty folder.
    pub fn bring_back(self: &Arc<Self>, index: usize) {
        self.lose(index, |machine| {
            *machine = Machine { faults: machine.faults, losses: machine.losses, ..Machine::default() };
        });
        self.start(index);
    }

    pub fn harm(&self, node: usize, harm: impl FnOnce(&mut Machine)) {
        let machine = &mut self.machines.lock()[node];
        machine.faults += 1;
        *self.disturbed.lock() = Instant::now();
        harm(machine);
    }

    pub fn kill(&self, node: usize) {
        self.harm(node, |machine| {
            machine.node.take().inspect(|node| node.context.stop.cancel());
            (machine.is_serving, machine.is_paused) = (false, false);
        });
    }

    /// Holds up all that the node sends, receives and does on its disk. Its clients can still read its cache.
    pub fn pause(&self, node: usize) {
        self.harm(node, |machine| machine.is_paused = true);
    }

    pub fn wipe(&self, node: usize) {
        self.kill(node);
        self.lose(node, |machine| (machine.disk, machine.folder) = Default::default());
    }

    pub fn restore_old_disk(&self, node: usize) {
        self.kill(node);
        self.lose(node, |machine| {
            machine.disk = machine.old_disk.clone();
            machine.folder = machine.old_folder.clone();
        });
    }

    /// The store turns damage into absence, so this is what flipped bits and cut-off files look like here.
    pub fn damage(&self, node: usize) {
        self.lose(node, |machine| machine.disk.retain(|_, _| self.draw(0..2) == 0));
    }

    fn lose(&self, node: usize, lose: impl FnOnce(&mut Machine)) {
        self.harm(node, lose);
        self.machines.lock()[node].losses += 1;
    }

    pub fn fill_disk(&self, node: usize) {
        self.harm(node, |machine| machine.is_full = true);
    }

    /// Its files are gone and it gives only errors, while the process lives on.
    pub fn fail_disk(&self, node: usize) {
        self.lose(node, |machine| (machine.disk, machine.has_failed_disk) = (BTreeMap::new(), true));
    }

    pub fn stall_disk(&self, node: usize) {
        self.harm(node, |machine| (machine.is_stalled, machine.still_reads) = (true, false));
    }

    pub fn stall_writes(&self, node: usize) {
        self.harm(node, |machine| (machine.is_stalled, machine.still_reads) = (true, true));
    }

    /// Its disk is emptied, and from then on each process dies as soon as it has joined, if not before.
    pub fn crash_again_and_again(self: &Arc<Self>, node: usize) {
        self.harm(node, |machine| machine.is_crashing = true);
        self.wipe(node);
        let world = self.clone();
        let is_due = move |world: &World| {
            let machine = &world.machines.lock()[node];
            machine.is_crashing && !machine.has_left
        };
        tokio::spawn(async move {
            while is_due(&world) {
                world.kill(node);
                world.pass_time(500..1500).await;
                if is_due(&world) {
                    world.start(node);
                    world.pass_time(100..3000).await;
                }
            }
        });
    }

    /// On how many disks the segment is that a node could read it from.
    pub fn copies_of(&self, segment: &Segment) -> usize {
        let works = |machine: &&Machine| machine.node.is_some() && !machine.is_stalled && !machine.is_paused;
        self.machines.lock().iter().filter(works).filter(|machine| machine.disk.contains_key(segment)).count()
    }

    pub fn note_removal(&self, segment: Segment) {
        let left = self.machines.lock().iter().filter(|machine| machine.disk.contains_key(&segment)).count();
        if left < COPIES && self.disturbed.lock().elapsed() > CALM_AFTER {
            self.thinned.lock().insert(segment);
        }
    }

    /// Splits the nodes in two, in one direction or both.
    pub fn partition(&self) {
        let (left, right): (Vec<_>, Vec<_>) = self.nodes().into_iter().partition(|_| self.draw(0..3) == 0);
        let (both_ways, mut cuts) = (self.draw(0..2) == 0, self.cuts.lock());
        for (from, to) in left.iter().flat_map(|&from| right.iter().map(move |&to| (from, to))) {
            cuts.insert((from, to));
            cuts.extend(both_ways.then_some((to, from)));
        }
    }

    pub fn cut_from_catalog(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.harm(node, |machine| machine.is_cut_from_catalog = true));
    }

    /// Ends every fault, and takes the backups that a later one may put back.
    pub fn mend(self: &Arc<Self>) {
        *self.disturbed.lock() = Instant::now();
        self.cuts.lock().clear();
        for node in self.nodes() {
            let is_dead = {
                let machine = &mut self.machines.lock()[node];
                (machine.is_paused, machine.is_full, machine.is_cut_from_catalog) = (false, false, false);
                (machine.is_stalled, machine.has_failed_disk, machine.is_crashing) = (false, false, false);
                (machine.is_unreadable, machine.is_cut_from_voters, machine.has_bad_delegates) = (false, false, false);
                (machine.writes_take, machine.repeated_reply) = (Duration::ZERO, None);
                machine.old_disk = machine.disk.clone();
                machine.old_folder = machine.folder.clone();
                machine.node.is_none()
            };
            if is_dead {
                self.start(node);
            }
        }
    }
}
