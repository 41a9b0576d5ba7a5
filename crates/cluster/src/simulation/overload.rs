//! What a node asks of the others when it is in trouble, or they seem to be.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::SeedableRng;
use store::SegmentId;
use tokio::time::sleep;

use super::client::{Job, Work, all_shards};
use super::world::{World, machine_at};
use crate::node::Node;
use crate::transport::latency::PingTimeout;
use crate::transport::message::Request;
use crate::{LatencyClass, Place, Segment};

thread_local! {
    static CALLS: RefCell<Calls> = RefCell::default();
}

#[derive(Default)]
struct Calls {
    /// Those that the first machine has called.
    links: BTreeSet<usize>,
    /// How often each was asked whether it has segments.
    questions: BTreeMap<usize, usize>,
    runs: usize,
}

pub fn note_call(from: usize, to: usize, request: &Request) {
    CALLS.with_borrow_mut(|calls| {
        calls.links.extend((from == 0).then_some(to));
        *calls.questions.entry(to).or_default() += usize::from(matches!(request, Request::Holds { .. }));
        calls.runs += usize::from(matches!(request, Request::Run(_)));
    });
}

async fn start(nodes: usize) -> (Arc<World>, Arc<Node>) {
    let world = World::found_with(SeedableRng::seed_from_u64(0), nodes, false).await;
    sleep(Duration::from_secs(5)).await;
    (world.clone(), world.serving(0).unwrap())
}

async fn scan(node: &Arc<Node>, seconds: impl Fn(u32) -> u64) -> bool {
    let shards = all_shards(node);
    let work = Arc::new(Work { node: node.clone(), job: Job::Toil(shards.iter().copied().map(seconds).collect()) });
    node.gatherer.gather(work, &shards, LatencyClass::Interactive).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_node_among_many_keeps_to_few_links_even_when_all_seem_silent() {
    let (world, node) = start(400).await;
    let view = node.catalog.view();
    let ask_all = async || {
        let requests = view.map.up().map(|node| (node, Request::FreeBytes)).collect();
        node.peers.broadcast(&view, requests, PingTimeout::Ordinary.duration()).await.len()
    };
    // One link in a thousand is missing.
    world.cuts.lock().extend((0..160).map(|_| (world.any_node(), world.any_node())));
    assert_eq!(ask_all().await, 400);
    for other in view.map.up().step_by(3) {
        let asking = node.peers.ask(view.map.address(other), Request::ScratchWrites, PingTimeout::Short.duration());
        assert!(asking.await.is_ok());
    }
    let usual = CALLS.with_borrow(|calls| calls.links.clone());
    for shard in all_shards(&node) {
        let work = Arc::new(Work { node: node.clone(), job: Job::Consult(Vec::new()) });
        assert!(node.gatherer.gather(work, &[shard], LatencyClass::Interactive).await.is_ok());
    }
    assert!(CALLS.with_borrow(|calls| calls.links.difference(&usual).count()) < 4);
    world.cuts.lock().extend((1..400).map(|other| (other, 0)));
    assert_eq!(tokio::join!(ask_all(), scan(&node, |_| 0)), (1, false));
    let links = CALLS.take().links.len();
    assert!(links < 140, "{links}");
}

#[tokio::test(start_paused = true)]
async fn one_sweep_finds_the_stray_segments_that_a_whole_group_wants() {
    let (world, bystander) = start(80).await;
    let view = bystander.catalog.view();
    let map = &view.map;
    let mut shards = all_shards(&bystander).into_iter();
    let shard = shards.rfind(|&shard| map.group_of(shard) != map.members[&view.me.unwrap()].group).unwrap();
    let segment = |number: usize| Segment(SegmentId::of(1 << 40, Place::Shard(shard).tag(), &[number as u8]));
    let places = map.likely_places(&segment(0));
    let stray = map.up().filter(|node| !places.contains(node) && Some(*node) != view.me).last().unwrap();
    let readers = map.group(map.group_of(shard), 0).into_iter().map(|node| machine_at(map.address(node)));
    CALLS.take();
    let reads = readers.cycle().take(100).enumerate().map(async |(number, reader)| {
        world.machines.lock()[machine_at(map.address(stray))].disk.insert(segment(number), vec![number as u8].into());
        world.serving(reader).unwrap().fetcher.read(segment(number)).await.is_ok()
    });
    assert_eq!(join_all(reads).await, [true; 100]);
    let sweeps = CALLS.take().questions[&machine_at(map.address(stray))];
    assert!(sweeps <= 3, "{sweeps}");
}

#[tokio::test(start_paused = true)]
async fn hedges_are_a_share_of_first_tries() {
    let (_world, node) = start(6).await;
    CALLS.take();
    // Half of the shards lag, wherever they run.
    assert!(join_all((0..500).map(|_| scan(&node, |shard| u64::from(shard % 2)))).await.into_iter().all(|is_ok| is_ok));
    let runs = CALLS.take().runs;
    assert!(runs < 500 * 6 * 5 / 4, "{runs}");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_answer_only_now_and_then_are_not_unreachable() {
    let (world, node) = start(6).await;
    let stutter = async {
        loop {
            (1..6).for_each(|other| world.pause(other));
            sleep(Duration::from_secs(2)).await;
            world.mend();
            sleep(Duration::from_millis(250)).await;
        }
    };
    tokio::select! {
        is_answered = scan(&node, |_| 30) => assert!(is_answered),
        () = stutter => {}
    }
}
