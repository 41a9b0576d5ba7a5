//! Two nodes that are cut off from their own group. They answer other groups' pings, and cannot fetch what they lack.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use store::SegmentId;
use tokio::time::{Instant, sleep};

use super::client::{Job, Work, all_shards};
use super::keeping::{load, node};
use super::machines::{DEEPEST_CALL, stack_position};
use super::world::{World, machine_at};
use crate::context::UNREACHABLE_TIMEOUT;
use crate::node::Node;
use crate::placement::{GroupId, Map};
use crate::{Error, LatencyClass, NodeId, Place, Result, Segment, Shard};

const PROMPT: Duration = Duration::from_secs(2);
/// No statement goes so long without a reply.
const PATIENCE: Duration = Duration::from_secs(60);

/// A cluster of two groups, seen from a coordinator.
struct Scene {
    world: Arc<World>,
    coordinator: Arc<Node>,
    map: Arc<Map>,
    /// The group that the coordinator is not in.
    group: GroupId,
}

impl Scene {
    async fn new() -> Scene {
        let world = World::found_with(SeedableRng::seed_from_u64(0), 26, false).await;
        sleep(Duration::from_secs(5)).await;
        let coordinator = node(&world, 0);
        let view = coordinator.catalog.view();
        let home = view.map.members[&view.me.unwrap()].group;
        let group = view.map.members.values().find(|member| member.group != home).unwrap().group;
        Scene { world, coordinator, map: view.map, group }
    }

    fn machine(&self, id: NodeId) -> usize {
        machine_at(self.map.address(id))
    }

    fn cut_off(&self, stranded: &[NodeId]) {
        for other in self.map.group(self.group, 0).into_iter().filter(|other| !stranded.contains(other)) {
            let links = stranded.iter().map(|&id| (self.machine(id), self.machine(other)));
            self.world.cuts.lock().extend(links.flat_map(|(one, other)| [(one, other), (other, one)]));
        }
    }

    /// One of the group's shards. Its first two holders are left without its segment, which no name lists.
    async fn strand_two_holders(&self) -> (Shard, Segment, crate::Write) {
        let is_there = |shard: &Shard| self.map.group_of(*shard) == self.group;
        let shard = all_shards(&self.coordinator).into_iter().find(is_there).unwrap();
        let holders = self.map.holders(shard);
        self.cut_off(&holders[..2]);
        let writer = node(&self.world, self.machine(holders[2]));
        let write = writer.committer.begin("open", Bytes::new()).await.unwrap();
        let staged = writer.replicator.stage_bytes(write.id(), Place::Shard(shard), "rows".into()).await.unwrap();
        (shard, staged.segment, write)
    }

    /// How long it takes to read the segment.
    async fn gather(&self, segment: Segment, shards: &[Shard], latency: LatencyClass) -> Result<Duration> {
        let work = Arc::new(Work { node: self.coordinator.clone(), job: Job::Consult(vec![segment]) });
        let began = Instant::now();
        self.coordinator.gatherer.gather(work, shards, latency).await.map(|_| began.elapsed())
    }
}

#[tokio::test(start_paused = true)]
async fn two_relays_get_a_manifest_of_their_own_group_from_another() {
    for (latency, wait_max) in [(LatencyClass::Interactive, PROMPT), (LatencyClass::Batch, Duration::from_secs(10))] {
        let scene = Scene::new().await;
        let (coordinator, map) = (&scene.coordinator, &scene.map);
        let relays = &coordinator.peers.relays(&coordinator.catalog.view(), scene.group)[..2];
        scene.cut_off(relays);
        let write = coordinator.committer.begin("open", Bytes::new()).await.unwrap();
        let is_out_of_reach = |content: &Bytes| {
            let segment = Segment(SegmentId::of(write.id().0, Place::Replicated.tag(), content));
            map.holders_of(&segment).iter().all(|id| map.members[id].group == scene.group && !relays.contains(id))
        };
        let content = (0..1000).map(|number| Bytes::from(number.to_string())).find(is_out_of_reach).unwrap();
        let staged = coordinator.replicator.stage_bytes(write.id(), Place::Replicated, content).await.unwrap();
        let wait = scene.gather(staged.segment, &all_shards(coordinator), latency).await.unwrap();
        assert!(wait < wait_max, "{latency:?} took {wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hedged_request_that_lags_too_is_not_waited_for() {
    let scene = Scene::new().await;
    let (shard, segment, _write) = scene.strand_two_holders().await;
    let sibling = (0..).find(|&other| scene.map.group_of(other) != scene.group).unwrap();
    let wait = scene.gather(segment, &[shard, sibling], LatencyClass::Interactive).await.unwrap();
    assert!(wait < PROMPT, "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn two_holders_that_cannot_fetch_a_segment_refuse_no_read() {
    for latency in [LatencyClass::Interactive, LatencyClass::Batch] {
        let scene = Scene::new().await;
        let (shard, segment, _write) = scene.strand_two_holders().await;
        // Alone, a request has no siblings to lag behind.
        for shards in [vec![shard], all_shards(&scene.coordinator)] {
            let wait = scene.gather(segment, &shards, latency).await.unwrap();
            assert!(wait < PATIENCE, "{latency:?} took {wait:?}");
        }
    }
}

/// Such a holder declines a first request, and is then the only one that can answer.
#[tokio::test(start_paused = true)]
async fn a_holder_that_lacks_another_tables_segment_answers_for_two_that_are_stranded() {
    let scene = Scene::new().await;
    let lacked = load(&scene.coordinator, "other").await;
    for machine in scene.world.machines.lock().iter_mut() {
        machine.disk.retain(|segment, _| !lacked.contains(segment));
    }
    let (shard, segment, _write) = scene.strand_two_holders().await;
    let holders = Vec::from_iter(scene.map.holders(shard).iter().map(|&id| node(&scene.world, scene.machine(id))));
    while holders.iter().any(|holder| holder.repair.has_all_of(&[shard])) {
        holders.iter().for_each(|holder| holder.repair.wake());
        sleep(Duration::from_secs(1)).await;
    }
    let wait = scene.gather(segment, &[shard], LatencyClass::Batch).await.unwrap();
    assert!(wait < PATIENCE, "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_nobody_has_is_not_waited_for_by_each_holder_in_turn() {
    let scene = Scene::new().await;
    let segment = Segment(SegmentId::of(1, Place::Shard(0).tag(), b"rows"));
    let began = Instant::now();
    let outcome = scene.gather(segment, &[0], LatencyClass::Batch).await;
    assert!(matches!(&outcome, Err(Error::Unreachable(reason)) if reason.contains("no intact copy")), "{outcome:?}");
    assert!(began.elapsed() < scene.coordinator.context.unreachable_timeout() * 3 / 2, "{:?}", began.elapsed());
}

/// Relays, holders and the other holders each search for it, and each search waits for the three.
#[tokio::test(start_paused = true)]
async fn a_segment_whose_three_holders_are_silent_is_refused_in_time() {
    for (latency, is_replicated) in
        [LatencyClass::Interactive, LatencyClass::Batch].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let scene = Scene::new().await;
        let (coordinator, map) = (&scene.coordinator, &scene.map);
        let shard = (0..).find(|&shard| map.group_of(shard) == scene.group).unwrap();
        let place = if is_replicated { Place::Replicated } else { Place::Shard(shard) };
        let numbered = |number: u32| Segment(SegmentId::of(1, place.tag(), &number.to_be_bytes()));
        let is_there = |segment: &Segment| map.group_of(segment.home(map.shard_count())) == scene.group;
        let segment = (0..).map(numbered).find(is_there).unwrap();
        map.holders_of(&segment).iter().for_each(|&holder| scene.world.pause(scene.machine(holder)));
        let began = Instant::now();
        let outcome = scene.gather(segment, &all_shards(coordinator), latency).await;
        assert!(matches!(outcome, Err(Error::Unreachable(_))), "{outcome:?}");
        let wait = began.elapsed();
        assert!((coordinator.context.unreachable_timeout()..PATIENCE).contains(&wait), "{latency:?} took {wait:?}");
    }
}

/// Each request is first taken for silent, and then ends with its connection.
#[tokio::test(start_paused = true)]
async fn holders_whose_connections_broke_are_asked_again_when_they_are_back() {
    for latency in [LatencyClass::Interactive, LatencyClass::Batch] {
        let scene = Scene::new().await;
        let shard = (0..).find(|&shard| scene.map.group_of(shard) == scene.group).unwrap();
        let members = scene.map.group(scene.group, shard);
        scene.world.cuts.lock().extend(members.iter().map(|&member| (0, scene.machine(member))));
        let mend = async {
            sleep(PATIENCE * 2 / 3).await;
            scene.world.cuts.lock().clear();
        };
        let job = Job::Toil(vec![0; all_shards(&scene.coordinator).len()]);
        let (work, shards) = (Arc::new(Work { node: scene.coordinator.clone(), job }), [shard]);
        let gather = scene.coordinator.gatherer.gather(work, &shards, latency);
        let (gathered, ()) = tokio::join!(UNREACHABLE_TIMEOUT.scope(PATIENCE, gather), mend);
        assert_eq!(gathered.err().map(|error| error.to_string()), None, "{latency:?}");
    }
}

/// The links never last as long as the work, until they are mended for good.
#[tokio::test(start_paused = true)]
async fn links_that_keep_breaking_do_not_use_up_the_stack() {
    const BREAKS: usize = 10;
    let (scene, top) = (Scene::new().await, stack_position());
    let shard = (0..).find(|&shard| scene.map.group_of(shard) == scene.group).unwrap();
    let members = scene.map.group(scene.group, shard);
    DEEPEST_CALL.set(top);
    let mut stack_bytes = Vec::new();
    let flap = async {
        for _ in 0..BREAKS {
            scene.world.cuts.lock().extend(members.iter().map(|&member| (scene.machine(member), 0)));
            sleep(Duration::from_secs(12)).await;
            scene.world.cuts.lock().clear();
            sleep(Duration::from_secs(1)).await;
            stack_bytes.push(top - DEEPEST_CALL.get());
        }
    };
    let job = Job::Toil(vec![2; all_shards(&scene.coordinator).len()]);
    let (work, shards) = (Arc::new(Work { node: scene.coordinator.clone(), job }), [shard]);
    let gather = scene.coordinator.gatherer.gather(work, &shards, LatencyClass::Interactive);
    let (gathered, ()) = tokio::join!(UNREACHABLE_TIMEOUT.scope(PATIENCE * 3, gather), flap);
    assert_eq!(gathered.err().map(|error| error.to_string()), None);
    assert!(stack_bytes[BREAKS - 1] <= stack_bytes[BREAKS / 2 - 1] * 5 / 4, "{stack_bytes:?}");
}
