//! Particular troubles in a cluster of two groups: mostly what a long gather costs when nodes die or its caller leaves.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::client::{Job, Work, all_shards, listing};
use super::world::World;
use crate::node::Node;
use crate::transport::tree::branches;
use crate::{Decision, LatencyClass, Place, Result, Shard, Staged, Write};

thread_local! {
    /// Each run of a shard, with its node, and a handle that the run holds while it lasts.
    static RUNS: RefCell<Vec<(Shard, String, Arc<()>)>> = RefCell::default();
    /// The address of a node that takes `SLOWNESS` times as long as the others.
    static SLOW: RefCell<Option<String>> = RefCell::default();
}

const SLOWNESS: u64 = 20;

pub async fn toil(node: &Node, shard: Shard, seconds: u64) {
    let running = Arc::new(());
    RUNS.with_borrow_mut(|runs| runs.push((shard, node.context.settings.address.clone(), running.clone())));
    let is_slow = SLOW.with_borrow(|slow| slow.as_ref() == Some(&node.context.settings.address));
    sleep(Duration::from_secs(seconds * if is_slow { SLOWNESS } else { 1 })).await;
}

fn still_running() -> usize {
    RUNS.with_borrow(|runs| runs.iter().filter(|(.., running)| Arc::strong_count(running) > 1).count())
}

/// Half of the shards are done after a second, and the others after a minute.
async fn start() -> (Arc<World>, Arc<Work>) {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 26, false).await;
    sleep(Duration::from_secs(5)).await;
    let node = world.serving(0).unwrap();
    let job = Job::Toil(all_shards(&node).into_iter().map(|shard| if shard % 4 < 2 { 1 } else { 60 }).collect());
    (world, Arc::new(Work { node, job }))
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_dies_costs_only_its_own_shards() {
    let (world, work) = start().await;
    let (node, view, shards) = (&work.node, work.node.catalog.view(), all_shards(&work.node));
    let home = view.map.members[&view.me.unwrap()].group;
    let other = view.map.members.values().find(|member| member.group != home).unwrap().group;
    let relay = view.map.address(node.peers.relays(&view, other)[0]);
    let kill = async {
        sleep(Duration::from_secs(10)).await;
        world.kill(relay.parse().unwrap());
    };
    let (gathered, ()) = tokio::join!(node.gatherer.gather(work.clone(), &shards, LatencyClass::Batch), kill);
    assert!(gathered.is_ok());
    let mut elsewhere: Vec<_> = RUNS.take().into_iter().filter(|run| run.1 != relay).map(|run| run.0).collect();
    elsewhere.sort_unstable();
    assert_eq!(elsewhere, shards);
}

#[tokio::test(start_paused = true)]
async fn no_shard_is_run_twice_when_relays_on_two_levels_freeze() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 400, false).await;
    sleep(Duration::from_secs(10)).await;
    let node = world.serving(0).unwrap();
    let (view, shards) = (node.catalog.view(), all_shards(&node));
    let branch = branches(&view.map, LatencyClass::Interactive).pop().unwrap();
    let index = |id| view.map.address(id).parse().unwrap();
    let branch_relay = node.peers.branch_relays(&view, &branch)[0];
    let at_branch_relay = world.serving(index(branch_relay)).unwrap();
    let frozen = [branch_relay, at_branch_relay.peers.relays(&at_branch_relay.catalog.view(), branch[0])[0]];
    let freeze = async {
        sleep(Duration::from_millis(900)).await;
        frozen.into_iter().for_each(|id| world.pause(index(id)));
    };
    let work = Arc::new(Work { node: node.clone(), job: Job::Toil(vec![1; shards.len()]) });
    let (gathered, ()) = tokio::join!(node.gatherer.gather(work, &shards, LatencyClass::Interactive), freeze);
    assert!(gathered.is_ok());
    let is_unharmed = |shard: &Shard| !frozen.contains(&view.map.holders(*shard)[0]);
    let mut runs: Vec<_> = RUNS.take().into_iter().map(|run| run.0).filter(is_unharmed).collect();
    runs.sort_unstable();
    assert_eq!(runs, Vec::from_iter(shards.into_iter().filter(is_unharmed)));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lags_is_not_waited_for() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 26, false).await;
    sleep(Duration::from_secs(5)).await;
    let (node, began) = (world.serving(0).unwrap(), Instant::now());
    let shards = all_shards(&node);
    let map = node.catalog.view().map;
    SLOW.set(Some(map.address(map.holders(0)[0]).into()));
    let work = Arc::new(Work { node: node.clone(), job: Job::Toil(vec![1; shards.len()]) });
    assert!(node.gatherer.gather(work, &shards, LatencyClass::Interactive).await.is_ok());
    assert!(began.elapsed() < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn dropping_a_gather_stops_its_work_on_every_node() {
    let (_world, work) = start().await;
    let shards = all_shards(&work.node);
    for latency in [LatencyClass::Interactive, LatencyClass::Batch] {
        let mut gather = Box::pin(work.node.gatherer.gather(work.clone(), &shards, latency));
        assert!(timeout(Duration::from_secs(10), &mut gather).await.is_err());
        assert!(still_running() > 0);
        drop(gather);
        sleep(Duration::from_millis(100)).await;
        assert_eq!(still_running(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn work_whose_coordinator_has_died_stops() {
    let (world, work) = start().await;
    let node = work.node.clone();
    let context = node.context.clone();
    context.spawn(async move { drop(node.gatherer.gather(work, &all_shards(&node), LatencyClass::Batch).await) });
    sleep(Duration::from_secs(5)).await;
    world.kill(0);
    sleep(Duration::from_secs(20)).await;
    assert_eq!(still_running(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_declined_is_asked_again_when_the_others_are_silent() {
    let (world, work) = start().await;
    let (node, view) = (&work.node, work.node.catalog.view());
    let shard = all_shards(node).into_iter().find(|&shard| Some(view.map.holders(shard)[0]) == view.me).unwrap();
    // With no room for its copy of one segment, the node does not count itself ready for the shard.
    world.fill_disk(0);
    let writer = world.serving(1).unwrap();
    let write = writer.committer.begin("name", Bytes::new()).await.unwrap();
    let staged = writer.replicator.stage_bytes(write.id(), Place::Shard(shard), "content".into()).await.unwrap();
    commit(write, staged).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert!(!node.repair.has_all_of(&[shard]));
    world.nodes().into_iter().skip(1).for_each(|other| world.pause(other));
    assert!(node.gatherer.gather(work.clone(), &[shard], LatencyClass::Interactive).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_a_substitute_keeps_is_not_missing() {
    let (world, work) = start().await;
    let (node, map) = (&work.node, work.node.catalog.view().map);
    let shard = all_shards(node).into_iter().find(|&shard| map.address(map.holders(shard)[0]) == "0").unwrap();
    world.fill_disk(map.address(map.holders(shard)[1]).parse().unwrap());
    let write = node.committer.begin("name", Bytes::new()).await.unwrap();
    let staged = node.replicator.stage_bytes(write.id(), Place::Shard(shard), "content".into()).await.unwrap();
    let substitute = staged.copies.iter().find(|node| !map.holders(shard).contains(node)).unwrap();
    let substitute: usize = map.address(*substitute).parse().unwrap();
    commit(write, staged).await.unwrap();
    assert_eq!(node.monitor.health().await.unwrap().missing_copies, 0);
    world.machines.lock()[substitute].disk.clear();
    assert!(node.monitor.health().await.unwrap().missing_copies > 0);
}

async fn commit(write: Write, staged: Staged) -> Result<()> {
    let change = listing(None, std::slice::from_ref(&staged));
    write.commit(vec![staged], |_| std::future::ready(Ok(Decision::of("name", change.clone())))).await
}

/// Cuts the first two of a node's relays in another group off from the rest of that group.
fn cut_off_relays(world: &World, node: &Node) {
    let view = node.catalog.view();
    let home = view.map.members[&view.me.unwrap()].group;
    let other = view.map.members.values().find(|member| member.group != home).unwrap().group;
    let machine = |node| view.map.address(node).parse::<usize>().unwrap();
    for relay in node.peers.relays(&view, other).into_iter().take(2).map(machine) {
        let neighbours = view.map.group(other, 0).into_iter().map(machine);
        world.cuts.lock().extend(neighbours.flat_map(|neighbour| [(relay, neighbour), (neighbour, relay)]));
    }
}

#[tokio::test(start_paused = true)]
async fn relays_that_cannot_reach_their_group_refuse_no_read() {
    for (latency, seconds_max) in [(LatencyClass::Interactive, 2), (LatencyClass::Batch, 15)] {
        let (world, work) = start().await;
        let (node, shards) = (work.node.clone(), all_shards(&work.node));
        cut_off_relays(&world, &node);
        let work = Arc::new(Work { node: node.clone(), job: Job::Toil(vec![0; shards.len()]) });
        let gather = timeout(Duration::from_secs(seconds_max), node.gatherer.gather(work, &shards, latency));
        assert!(gather.await.unwrap().is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn relays_that_cannot_reach_their_group_hide_none_of_it() {
    let (world, work) = start().await;
    cut_off_relays(&world, &work.node);
    assert_eq!(work.node.monitor.health().await.unwrap().nodes_up, 26);
}

#[tokio::test(start_paused = true)]
async fn work_whose_coordinator_is_paused_stops() {
    let (world, work) = start().await;
    let node = work.node.clone();
    let context = node.context.clone();
    let gather = async move { drop(node.gatherer.gather(work, &all_shards(&node), LatencyClass::Interactive).await) };
    // A simulated pause stops no timers, and the coordinator must not give up by itself.
    context.spawn(crate::context::UNREACHABLE_TIMEOUT.scope(Duration::from_secs(600), gather));
    sleep(Duration::from_millis(500)).await;
    world.pause(0);
    sleep(Duration::from_secs(20)).await;
    assert!(
        RUNS.with_borrow(|runs| runs.iter().all(|(_, node, running)| node == "0" || Arc::strong_count(running) == 1))
    );
}

#[tokio::test(start_paused = true)]
async fn each_fault_among_watched_nodes_is_found_within_a_second() {
    let cut = |world: &World| world.cuts.lock().extend([(3, 4), (4, 3)]);
    type Harm = fn(&World);
    let cases: [(Harm, &[&str]); 3] =
        [(|world| world.pause(3), &["3"]), (|world| world.stall_disk(3), &["3"]), (cut, &["3", "4"])];
    for (harm, at_fault) in cases {
        let world = World::found_with(SeedableRng::seed_from_u64(0), 5, false).await;
        sleep(Duration::from_secs(5)).await;
        let (node, nodes) = (world.serving(0).unwrap(), (0..5).map(|node| node.to_string()).collect());
        let mut faults = Box::pin(node.lookout.faults_among(&nodes));
        assert!(timeout(Duration::from_secs(5), &mut faults).await.is_err());
        harm(&world);
        let faults = timeout(Duration::from_secs(1), faults).await.unwrap();
        assert!(faults.iter().any(|fault| fault.iter().eq(at_fault)), "{faults:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_is_waited_for_about_as_long_as_the_work_that_needs_it_has_run() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 5, false).await;
    let node = world.serving(0).unwrap();
    for (has_run_s, waits_s) in [(0, 1..2), (6, 4..8)] {
        let mut silence = Box::pin(node.peers.lasting_silence("4"));
        assert!(timeout(Duration::from_secs(has_run_s), &mut silence).await.is_err());
        world.harm(4, |machine| machine.is_paused = true);
        let paused = tokio::time::Instant::now();
        silence.await;
        assert!(waits_s.contains(&paused.elapsed().as_secs()), "{:?}", paused.elapsed());
        world.harm(4, |machine| machine.is_paused = false);
    }
}

#[tokio::test(start_paused = true)]
async fn patient_work_hears_of_a_cut_link_or_a_stalled_disk_only_if_it_lasts() {
    let cut = |world: &World, is_cut: bool| *world.cuts.lock() = is_cut.then_some((3, 4)).into_iter().collect();
    let stall = |world: &World, is_stalled| world.harm(3, |machine| machine.is_stalled = is_stalled);
    type Harm = fn(&World, bool);
    let cases: [(Harm, &[&str], u64); 2] = [(cut, &["3", "4"], 2), (stall, &["3"], 4)];
    for (harm, at_fault, within_s) in cases {
        let world = World::found_with(SeedableRng::seed_from_u64(0), 5, false).await;
        sleep(Duration::from_secs(5)).await;
        let (node, nodes) = (world.serving(0).unwrap(), (0..5).map(|node| node.to_string()).collect());
        let mut of_old_work = Box::pin(node.lookout.lasting_faults_among(&nodes));
        for (is_harmed, lasts_s) in [(false, 6), (true, 3), (false, 20)] {
            harm(&world, is_harmed);
            assert!(timeout(Duration::from_secs(lasts_s), &mut of_old_work).await.is_err());
        }
        harm(&world, true);
        let faults = timeout(Duration::from_secs(within_s), node.lookout.lasting_faults_among(&nodes)).await.unwrap();
        assert!(faults.iter().any(|fault| fault.iter().eq(at_fault)), "{faults:?}");
    }
}
