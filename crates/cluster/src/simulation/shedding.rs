//! More scans than the nodes can do, and a node that cannot do any.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::client::{Job, Work, all_shards};
use super::cores::{SLOW, take_core};
use super::gates::{Stream, answered};
use super::world::World;
use crate::node::Node;
use crate::{Error, LatencyClass, Place, Result, Ticket};

/// Each of six nodes has one shard, and the slower half can do so many a second.
pub const CAPACITY: u64 = 20;
pub const IN_TIME: Duration = Duration::from_secs(2);

async fn start() -> Arc<World> {
    start_with(6).await
}

pub async fn start_with(nodes: usize) -> Arc<World> {
    let world = World::found_with(SeedableRng::seed_from_u64(0), nodes, false).await;
    sleep(Duration::from_secs(5)).await;
    assert!(traffic(&world, "ada", 0..6, 5, 2).await.iter().all(Result::is_ok));
    world
}

async fn ask(node: Arc<Node>, user: &str) -> Result<Duration> {
    ask_for(node, user, 1000 / CAPACITY).await
}

pub async fn ask_for(node: Arc<Node>, user: &str, ms: u64) -> Result<Duration> {
    ask_to(node, user, Job::Scan(ms)).await
}

pub async fn ask_to(node: Arc<Node>, user: &str, job: Job) -> Result<Duration> {
    let (Job::Scan(ms) | Job::ScanKept(ms)) = job else { unreachable!("only a scan is booked") };
    let (began, ticket) = (Instant::now(), Ticket::new(user, &format!("scan_{ms}"), Duration::from_secs(1)));
    let work = Arc::new(Work { node: node.clone(), job });
    node.gatherer.gather_for(&ticket, work, &all_shards(&node), LatencyClass::Interactive).await?;
    Ok(began.elapsed())
}

/// The waits of scans that are sent through these nodes.
async fn traffic(
    world: &World,
    user: &'static str,
    nodes: std::ops::Range<u64>,
    a_second: u64,
    seconds: u64,
) -> Vec<Result<Duration>> {
    let mut asked = JoinSet::new();
    for _ in 0..a_second * seconds {
        asked.spawn(ask(world.serving(world.draw(nodes.clone()) as usize).unwrap(), user));
        world.pass_time(0..2000 / a_second + 1).await;
    }
    asked.join_all().await
}

#[tokio::test(start_paused = true)]
async fn four_times_the_capacity_is_answered_in_time_or_refused_at_once() {
    // The nodes that take the statements are not those at which they pile up.
    for coordinators in [0..3, 0..6] {
        let waits = traffic(&*start().await, "ada", coordinators, 4 * CAPACITY, 60).await;
        let in_time = waits.iter().flatten().filter(|wait| **wait < IN_TIME).count() as u64;
        assert!(
            in_time > CAPACITY * 60 * 9 / 10,
            "{in_time} of {:?}",
            Vec::from_iter(waits.iter().flatten().step_by(10))
        );
        assert!(waits.iter().all(|wait| matches!(wait, Ok(_) | Err(Error::Overloaded(_)))));
    }
}

#[tokio::test(start_paused = true)]
async fn slow_machines_leave_to_others_what_they_cannot_do() {
    let world = start_with(16).await;
    let map = world.serving(0).unwrap().catalog.view().map;
    // As many as can be, while the second holders of their shards stay quick.
    let (mut slow, mut quick) = (vec![], vec![map.find("0").unwrap()]);
    for holders in (0..map.shard_count()).map(|shard| map.holders(shard)) {
        if !quick.contains(&holders[0]) && !slow.contains(&holders[1]) {
            slow.push(holders[0]);
            quick.push(holders[1]);
        }
    }
    SLOW.set(slow.into_iter().map(|node| map.address(node).into()).collect());
    let waits = traffic(&world, "ada", 0..1, CAPACITY / 3, 60).await;
    let missed = waits.iter().filter(|wait| !wait.as_ref().is_ok_and(|wait| *wait < IN_TIME));
    assert_eq!(missed.count(), 0, "{:?}", Vec::from_iter(waits.iter().step_by(10)));
}

#[tokio::test(start_paused = true)]
async fn overload_is_refused_though_each_coordinator_is_seldom_asked() {
    let world = start_with(96).await;
    SLOW.set((0..96).map(|node| node.to_string()).collect());
    let waits = traffic(&world, "ada", 0..96, CAPACITY / 2, 60).await;
    let answered = Vec::from_iter(waits.iter().skip(waits.len() / 3).flatten().copied());
    assert!(answered.len() as u64 > CAPACITY / 4 * 40 * 8 / 10, "{}", answered.len());
    assert!(answered.iter().all(|wait| *wait < 2 * IN_TIME), "{:?}", answered.iter().max());
}

#[tokio::test(start_paused = true)]
async fn repair_keeps_to_its_share_beside_late_scans_but_goes_on() {
    let world = start().await;
    let node = world.serving(0).unwrap();
    let write = node.committer.begin("large", Bytes::new()).await.unwrap();
    let restore = async |byte, mib: usize| {
        let staged = node.replicator.stage_bytes(write.id(), Place::Shard(0), vec![byte; mib << 20].into()).await;
        let (segment, map) = (staged.unwrap().segment(), node.catalog.view().map);
        let others = (1..6).rev().map(|other| world.serving(other).unwrap());
        let mut others = others.filter(|other| !map.holders(0).contains(&other.catalog.view().me.unwrap()));
        sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        others.next().unwrap().fetcher.restore(segment).await.unwrap();
        began..Instant::now()
    };
    let idle = restore(1, 48).await;
    assert!(idle.end - idle.start < Duration::from_secs(1));
    let scans = Stream { user: "ada", lengths_ms: &[1000 / CAPACITY], a_second: 2 * CAPACITY };
    // The first overload begins as a burst, which may wait.
    for (byte, mib, limit) in [(2, 48, 3 * IN_TIME), (3, 48, IN_TIME), (4, 8, IN_TIME)] {
        let (repair, waits) = tokio::join!(restore(byte, mib), scans.send(&world, 10, None));
        let took = repair.end - repair.start;
        assert!((Duration::from_secs(2) * mib as u32 / 48..Duration::from_secs(6)).contains(&took), "{took:?}");
        let meanwhile =
            waits.iter().filter(|(asked, wait)| wait.as_ref().is_ok_and(|wait| repair.contains(&(*asked + *wait))));
        let (meanwhile, possible) = (meanwhile.count() as f64, CAPACITY as f64 * took.as_secs_f64());
        assert!(meanwhile + 1.0 >= possible * 0.75, "{meanwhile} scans in {took:?}");
        let in_time = answered(&waits).filter(|wait| *wait < limit).count() as u64;
        assert!(in_time > CAPACITY * 10 * 9 / 10, "{in_time}");
    }
}

#[tokio::test(start_paused = true)]
async fn bursts_are_not_refused() {
    let world = start().await;
    for _ in 0..3 {
        assert!(traffic(&world, "ada", 0..6, 4 * CAPACITY, 1).await.iter().all(Result::is_ok));
        sleep(Duration::from_secs(5)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_comes_to_all_nodes_at_once_is_not_all_let_in() {
    let world = start().await;
    let crowd = (0..360).map(|analyst| ask(world.serving(analyst % 6).unwrap(), "ada"));
    let longest = futures::future::join_all(crowd).await.into_iter().flatten().max().unwrap();
    assert!(longest < 3 * IN_TIME, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn one_users_flood_refuses_no_other() {
    let world = start().await;
    let (flood, modest) =
        tokio::join!(traffic(&world, "ada", 0..3, 4 * CAPACITY, 30), traffic(&world, "bob", 3..6, 2, 30));
    assert!(flood.iter().filter(|wait| wait.is_err()).count() > flood.len() / 2);
    assert!(modest.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_says_so_quickly() {
    let world = start().await;
    let node = world.serving(0).unwrap();
    world.cuts.lock().extend((1..6).flat_map(|other| [(0, other), (other, 0)]));
    world.cut_from_catalog(&[0]);
    // It would wait for the segments that it lacks.
    let _core = take_core("0");
    for seconds_max in [4, 2] {
        let began = Instant::now();
        assert!(matches!(ask(node.clone(), "ada").await, Err(Error::CutOff(_))));
        assert!(began.elapsed() < Duration::from_secs(seconds_max), "{:?}", began.elapsed());
    }
    world.mend();
    sleep(Duration::from_secs(1)).await;
    assert!(node.peers.check_in_touch().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn unhedged_work_stays_with_a_late_holder() {
    let world = start().await;
    let node = world.serving(0).unwrap();
    SLOW.set(vec!["5".into()]);
    let mut asked = JoinSet::new();
    for _ in 0..100 {
        let (node, ticket) = (node.clone(), Ticket::new("ada", "scan", Duration::ZERO));
        asked.spawn(async move {
            let work = Arc::new(Work { node: node.clone(), job: Job::Scan(1000 / CAPACITY) });
            node.gatherer
                .gather_for(&ticket, work, &all_shards(&node), LatencyClass::Unhedged)
                .await
                .unwrap()
                .node_count()
        });
        sleep(Duration::from_millis(2000 / CAPACITY)).await;
    }
    assert_eq!(asked.join_all().await, [6; 100]);
}
