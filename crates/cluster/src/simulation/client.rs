//! The load. Every write puts one new number in every shard, and a read gathers the numbers of all shards.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::cores;
use super::history::{Ending, Kind, Read};
use super::world::World;
use crate::encoding::{decode, encode};
use crate::node::Node;
use crate::{
    AnyTask, Change, Decision, Error, Handler, LatencyClass, Names, Place, Result, Segment, Shard, Snapshot, Staged,
    Task, Turn, WriteId,
};

/// The first only grows. The second is replaced and dropped.
pub const NAMES: [&str; 2] = ["table", "capture"];
const WRITERS: usize = 2;
const READERS: usize = 2;
const HOLD_SNAPSHOT_MS_MAX: u64 = 7000;

pub struct Clients {
    stop: CancellationToken,
    tasks: JoinSet<()>,
}

pub fn start(world: &Arc<World>) -> Clients {
    let mut clients = Clients { stop: CancellationToken::new(), tasks: JoinSet::new() };
    for client in 0..WRITERS + READERS {
        let (world, stop) = (world.clone(), clients.stop.clone());
        clients.tasks.spawn(async move {
            while !stop.is_cancelled() {
                let (node, name) = (world.any_node(), NAMES[usize::from(world.draw(0..3) > 0)]);
                if client < WRITERS {
                    write(&world, node, name).await;
                    world.pass_time(0..4000).await;
                } else {
                    let hold_ms = if world.draw(0..16) == 0 { world.draw(0..HOLD_SNAPSHOT_MS_MAX) } else { 0 };
                    read(&world, node, name, Duration::from_millis(hold_ms)).await;
                    world.pass_time(0..600).await;
                }
            }
        });
    }
    clients
}

impl Clients {
    pub async fn stop(self) {
        self.stop.cancel();
        self.tasks.join_all().await;
    }
}

/// When all is calm, every node must give the same answer.
pub async fn read_everywhere(world: &Arc<World>) {
    for name in NAMES {
        let mut answers = BTreeSet::new();
        for node in world.nodes() {
            let answer = read(world, node, name, Duration::ZERO).await;
            answers.insert(answer.unwrap_or_else(|| panic!("node {node} of {:?} does not answer", world.nodes())));
        }
        assert_eq!(answers.len(), 1, "the nodes disagree about {name}: {answers:?}");
    }
}

/// Tells for how long the client itself has paused in the midst of it.
pub async fn write(world: &Arc<World>, index: usize, name: &'static str) -> Duration {
    let mut paused = Duration::ZERO;
    let Some(node) = world.serving(index) else { return paused };
    let kind = match world.draw(0..4) {
        _ if name == NAMES[0] => Kind::Append,
        0 => Kind::Drop,
        _ => Kind::Replace,
    };
    let number = world.history.lock().begin(name, kind);
    let losses = || world.machines.lock().iter().map(|machine| machine.losses).sum::<u64>();
    let work = async {
        let write = node.committer.begin(name, Bytes::new()).await?;
        if kind == Kind::Drop {
            return write.commit(Vec::new(), async |_| Ok(Decision::of(name, Change::Remove))).await;
        }
        let filling = Arc::new(Work { node: node.clone(), job: Job::Fill(write.id(), number) });
        let outputs = node.gatherer.gather(filling, &all_shards(&node), LatencyClass::Batch).await?.into_outputs();
        let staged: Vec<_> = outputs.into_iter().flat_map(|output| output.staged).collect();
        paused = Duration::from_millis(world.draw(0..1000));
        sleep(paused).await;
        let losses_before = losses();
        let check_copies = || {
            let machines = world.machines.lock();
            let copies = |it: &Staged| machines.iter().filter(|machine| machine.disk.contains_key(&it.segment)).count();
            let has_lost = machines.iter().map(|machine| machine.losses).sum::<u64>() != losses_before;
            // Only in a mild run is the write sure not to have been failed and collected by now.
            let may_be_gone = world.is_wild || has_lost || machines[index].faults > 0;
            assert!(may_be_gone || staged.iter().all(|it| copies(it) >= 3), "a commit on fewer than three copies");
        };
        let decide = async |names: Names| {
            let kept = if kind == Kind::Append { names.get(name).await? } else { None };
            check_copies();
            Ok(Decision::of(name, listing(kept, &staged)))
        };
        write.commit(staged.clone(), decide).await
    };
    let ending = match node.context.stop.run_until_cancelled(work).await {
        Some(Ok(())) => Ending::Acknowledged(Instant::now()),
        None | Some(Err(Error::OutcomeUnknown(_))) => Ending::Unknown,
        Some(Err(_)) => Ending::Refused,
    };
    world.history.lock().end(number, ending);
    paused
}

pub async fn read(world: &Arc<World>, index: usize, name: &'static str, hold: Duration) -> Option<Vec<u64>> {
    let node = world.serving(index)?;
    let harm = || {
        let machine = &world.machines.lock()[index];
        (machine.faults, machine.is_paused || machine.is_full || machine.is_stalled || machine.is_crashing)
    };
    let (began, (faults, was_harmed)) = (Instant::now(), harm());
    let mut held = Duration::ZERO;
    let work = async {
        let Some(snapshot) = node.manifests.lookup(name).await? else { return Ok(Vec::new()) };
        sleep(hold).await;
        held = hold;
        let reading = Arc::new(Work { node: node.clone(), job: Job::Read(snapshot.id()) });
        let outputs =
            node.gatherer.gather(reading, &all_shards(&node), LatencyClass::Interactive).await?.into_outputs();
        let mut shards: Vec<_> = outputs.into_iter().flat_map(|output| output.numbers).collect();
        shards.sort();
        assert!(shards.iter().map(|(shard, _)| *shard).eq(all_shards(&node)), "shards were left out or repeated");
        assert!(shards.iter().all(|(_, numbers)| *numbers == shards[0].1), "a write is half visible");
        Ok::<_, Error>(shards.swap_remove(0).1)
    };
    let answer = node.context.stop.run_until_cancelled(work).await?;
    if !world.is_wild && !was_harmed && harm().0 == faults {
        assert!(answer.is_ok(), "a read was refused with only two nodes away: {answer:?}");
        let took = began.elapsed() - held;
        if took >= Duration::from_secs(2) {
            world.history.lock().slow_reads.as_mut().unwrap_or_else(|| panic!("a read took {took:?}")).push(took);
        }
    }
    let numbers = answer.ok()?;
    world.history.lock().reads.push(Read { name, began, ended: Instant::now(), numbers: numbers.clone() });
    Some(numbers)
}

/// A manifest with all the segments of an older one, and then these.
pub fn listing(kept: Option<Snapshot>, staged: &[Staged]) -> Change {
    let segments = kept.iter().flat_map(Snapshot::segments).copied().chain(staged.iter().map(Staged::segment));
    Change::Put { body: Bytes::new(), segments: segments.collect(), trees: Vec::new(), sources: Vec::from_iter(kept) }
}

pub fn all_shards(node: &Node) -> Vec<Shard> {
    (0..node.catalog.view().map.shard_count()).collect()
}

pub struct Readers(pub Weak<Node>);

#[async_trait]
impl Handler for Readers {
    async fn decode(&self, task: Bytes) -> Result<Arc<dyn AnyTask>> {
        let (node, job) = (self.0.upgrade().expect("a node that answers is alive"), decode(&task)?);
        if let Job::Consult(segments) = &job {
            consult(&node, segments, Place::Replicated).await?;
        }
        Ok(Arc::new(Work { node, job }))
    }
}

async fn consult(node: &Node, segments: &[Segment], place: Place) -> Result<()> {
    for &segment in segments.iter().filter(|segment| segment.place() == place) {
        node.fetcher.read(segment).await?;
    }
    Ok(())
}

pub struct Work {
    pub node: Arc<Node>,
    pub job: Job,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub enum Job {
    Fill(WriteId, u64),
    Read(Segment),
    /// Takes so many seconds for each shard.
    Toil(Vec<u64>),
    /// Takes the core of a node of the slower half for so many milliseconds a shard.
    Scan(u64),
    /// The same over a cached level, which only a node with the shard's circuit has.
    ScanKept(u64),
    /// Makes each shard's circuit.
    Build,
    /// Reads each shard's segments. The replicated ones are needed even to decode it, as a stage's manifests are.
    Consult(Vec<Segment>),
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Output {
    staged: Vec<Staged>,
    numbers: Vec<(Shard, Vec<u64>)>,
}

#[async_trait]
impl Task for Work {
    type Output = Output;

    fn encode(&self) -> Result<Bytes> {
        Ok(encode(&self.job))
    }

    fn guess(&self) -> Option<Duration> {
        matches!(self.job, Job::Scan(_) | Job::ScanKept(_)).then_some(Duration::from_millis(150))
    }

    async fn run_in_turn(&self, shards: &[Shard], turn: &Turn) -> Result<(Vec<Output>, Duration)> {
        let (Job::Scan(ms) | Job::ScanKept(ms)) = self.job else { unreachable!("only a scan is booked") };
        let unbuilt = shards.iter().filter(|&&shard| !cores::is_built(&self.node, shard)).count() as u64;
        if unbuilt > 0 && matches!(self.job, Job::ScanKept(_)) {
            return Err(Error::Task { reason: "the cached terms are gone".into(), detail: Bytes::new() });
        }
        let shards_worth = shards.len() as u64 + unbuilt * (cores::UNBUILT_TIMES - 1);
        Ok((Vec::new(), cores::scan(&self.node, turn, ms * shards_worth).await))
    }

    async fn run(&self, shard: Shard) -> Result<Output> {
        let mut output = Output::default();
        match self.job {
            Job::Fill(write, number) => {
                output
                    .staged
                    .push(self.node.replicator.stage_bytes(write, Place::Shard(shard), encode(&number)).await?);
            }
            Job::Toil(ref seconds) => super::gathering::toil(&self.node, shard, seconds[shard as usize]).await,
            Job::Scan(_) | Job::ScanKept(_) => unreachable!("a scan is booked"),
            Job::Build => cores::build(&self.node, shard).await,
            Job::Consult(ref segments) => consult(&self.node, segments, Place::Shard(shard)).await?,
            Job::Read(id) => {
                let (snapshot, mut numbers) =
                    (self.node.manifests.load(self.node.catalog.pins.pin(id)).await?, Vec::new());
                for segment in snapshot.segments().iter().filter(|segment| segment.place() == Place::Shard(shard)) {
                    numbers.push(decode(&self.node.fetcher.read(*segment).await?)?);
                }
                output.numbers.push((shard, numbers));
            }
        }
        Ok(output)
    }

    async fn combine(&self, outputs: Vec<Output>) -> Result<Vec<Output>> {
        let mut combined = Output::default();
        for output in outputs {
            combined.staged.extend(output.staged);
            combined.numbers.extend(output.numbers);
        }
        Ok(vec![combined])
    }

    fn encode_output(&self, output: Output) -> Result<Bytes> {
        Ok(encode(&output))
    }

    fn decode_output(&self, output: Bytes) -> Result<Output> {
        decode(&output)
    }
}
