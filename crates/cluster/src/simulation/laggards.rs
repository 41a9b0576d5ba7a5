//! People and programs on a cluster with four shards a node, while one holder falls far behind or a rack is lost.
//!
//! `NODES=200 SEED=7 cargo test --release -p cluster laggards -- --nocapture` chooses the size and the seed, and prints the waits.
//! The tests that are named for a seed heed neither. Their misses are `journal/bugs/waits_pass_their_bounds_when_holders_turn_slow.md`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{Instant, sleep};

use super::client::{Job, Work, all_shards, listing};
use super::cores::{BUILT, STARVED};
use super::gates::{Stream, Waits, answered, longest, setting};
use super::seeds::{hold, test_seeds};
use super::shedding::{IN_TIME, ask_to};
use super::world::{World, machine_at};
use crate::{Decision, Error, LatencyClass, Place};

const RACKS: usize = 8;
const BUILT_EVERY: Duration = Duration::from_secs(5);
const PROGRAM_IN_TIME: Duration = Duration::from_millis(250);
const SECOND: Duration = Duration::from_secs(1);
/// For so long a loss passes for a burst, and so long a burst may wait.
const BURST: Duration = Duration::from_secs(6);
/// Together they take the slower nodes half of their time.
const PEOPLE: Stream = Stream { user: "people", lengths_ms: &[2, 10, 4, 6, 50, 10, 2, 25, 6, 10], a_second: 6 };
const PROGRAMS: Stream = Stream { user: "programs", lengths_ms: &[1], a_second: 50 };

async fn start() -> Arc<World> {
    start_from(setting("SEED", 0), setting("NODES", 26)).await
}

/// Every shard has a segment and a circuit, and every shape a price. Circuits are built wherever shards are asked for.
async fn start_from(seed: u64, nodes: u64) -> Arc<World> {
    let world = World::found_in_racks(SeedableRng::seed_from_u64(seed), nodes as usize, RACKS).await;
    sleep(Duration::from_secs(5)).await;
    let node = world.serving(0).unwrap();
    let write = node.committer.begin("terms", Bytes::new()).await.unwrap();
    let mut staged = Vec::new();
    for shard in all_shards(&node) {
        staged.push(node.replicator.stage_bytes(write.id(), Place::Shard(shard), "terms".into()).await.unwrap());
    }
    let change = listing(None, &staged);
    write.commit(staged, |_| std::future::ready(Ok(Decision::of("terms", change.clone())))).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    BUILT.set(Some(Default::default()));
    node.context.clone().spawn(async move {
        loop {
            let work = Arc::new(Work { node: node.clone(), job: Job::Build });
            drop(node.gatherer.gather(work, &all_shards(&node), LatencyClass::Unhedged).await);
            sleep(BUILT_EVERY).await;
        }
    });
    sleep(2 * BUILT_EVERY).await;
    tokio::join!(PEOPLE.send(&world, 5, None), PROGRAMS.send(&world, 5, None));
    world
}

fn shards_led_by(world: &World, machine: usize) -> usize {
    let map = world.serving(0).unwrap().catalog.view().map;
    (0..map.shard_count()).filter(|&shard| machine_at(map.address(map.holders(shard)[0])) == machine).count()
}

fn share(waits: &Waits, counts: impl Fn(&crate::Result<Duration>) -> bool) -> f64 {
    waits.iter().filter(|(_, wait)| counts(wait)).count() as f64 / waits.len() as f64
}

fn share_within(waits: &Waits, limit: Duration) -> f64 {
    share(waits, |wait| wait.as_ref().is_ok_and(|wait| *wait < limit))
}

struct Traffic {
    began: Instant,
    people: Waits,
    programs: Waits,
}

impl Traffic {
    async fn send(world: &World, seconds: u64) -> Traffic {
        let began = Instant::now();
        let (people, programs) = tokio::join!(PEOPLE.send(world, seconds, None), PROGRAMS.send(world, seconds, None));
        Traffic { began, people, programs }
    }

    /// What was asked once so much time had passed.
    fn after(&self, time: Duration) -> Traffic {
        let began = self.began + time;
        let later = |waits: &Waits| waits.iter().filter(|(asked, _)| *asked >= began).cloned().collect();
        Traffic { began, people: later(&self.people), programs: later(&self.programs) }
    }
}

/// One holder turns 20 times slower, and then another 1,000 times. No person is refused, and each holder loses its shards until it is well.
async fn starve_holders(world: &World, seconds: u64) -> Vec<Traffic> {
    let mut rounds = Vec::new();
    for (laggard, times) in [(7, 20), (12, 1000)] {
        println!("{times} times slower");
        STARVED.set(Some((laggard.to_string(), times)));
        let traffic = Traffic::send(world, seconds).await;
        assert_eq!(answered(&traffic.people).count(), traffic.people.len());
        assert_eq!(shards_led_by(world, laggard), 0);
        rounds.push(traffic);

        STARVED.set(None);
        sleep(Duration::from_secs(90)).await;
        assert!(shards_led_by(world, laggard) >= 2);
    }
    rounds
}

async fn nobody_waits_for_a_holder_that_falls_far_behind(seed: u64) {
    let rounds = starve_holders(&*start_from(seed, 40).await, 20).await;
    let prompt = Vec::from_iter(rounds.iter().map(|it| share_within(&it.after(10 * SECOND).programs, PROGRAM_IN_TIME)));
    println!("in time: {prompt:.3?} of the programs of the second halves");
    hold(&[
        ("people", rounds.iter().all(|it| longest(&it.people) < IN_TIME)),
        ("programs", rounds.iter().all(|it| longest(&it.programs) < IN_TIME)),
        ("prompt programs", prompt.iter().all(|share| *share > 0.95)),
    ]);
}

test_seeds! {
    nobody_waits_for_a_holder_that_falls_far_behind:
    seed_0 = 0 misses "[prompt programs]",
    seed_1 = 1 misses "[people, programs, prompt programs]",
    seed_2 = 2 misses "[prompt programs]",
    seed_3 = 3 misses "[people]",
    seed_4 = 4 misses "[people, programs, prompt programs]",
    seed_5 = 5 misses "[prompt programs]",
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_falls_far_behind_loses_its_shards_until_it_is_well_and_most_programs_wait_under_a_second() {
    for Traffic { people, programs, .. } in starve_holders(&*start().await, 15).await {
        let prompt = share_within(&programs, SECOND);
        println!("within a second: {prompt:.2} of the programs");
        assert!(longest(&people) < IN_TIME && prompt > 0.8);
    }
}

#[tokio::test(start_paused = true)]
async fn work_that_only_a_laggard_can_do_fails_once_its_shards_have_gone() {
    let world = start().await;
    STARVED.set(Some(("7".into(), 1000)));
    let (node, began) = (world.serving(0).unwrap(), Instant::now());
    let asked = async { (ask_to(node, "ada", Job::ScanKept(50)).await, began.elapsed()) };
    let ((outcome, took), _) = tokio::join!(asked, PROGRAMS.send(&world, 10, None));
    assert!(matches!(outcome, Err(Error::Task { .. })) && took < Duration::from_secs(10), "{outcome:?} in {took:?}");
}

/// With the shares of the people and of the programs that are refused.
async fn lose_a_rack(world: &World) -> (Traffic, [f64; 2]) {
    world.machines.lock().iter_mut().for_each(|machine| machine.writes_take = Duration::from_secs(20));
    world.nodes().into_iter().filter(|node| node % RACKS == 3).for_each(|node| world.kill(node));
    let traffic = Traffic::send(world, 60).await;
    let refused = [&traffic.people, &traffic.programs].map(|waits| share(waits, Result::is_err));
    println!("refused: {refused:.3?} of the people and the programs");
    (traffic, refused)
}

async fn after_the_loss_of_a_rack_programs_are_refused_before_people_and_nobody_waits_long(seed: u64) {
    let (all, refused) = lose_a_rack(&*start_from(seed, 40).await).await;
    let (later, prompt) = (all.after(BURST), share_within(&all.programs, PROGRAM_IN_TIME));
    let [people, programs] = [&later.people, &later.programs].map(longest);
    println!("in time: {prompt:.3} of the programs; later: people within {people:?}, programs within {programs:?}");
    hold(&[
        ("refusals", refused[0] < 0.05),
        ("order of refusals", refused[0] <= refused[1]),
        ("prompt programs", prompt > 0.5),
        ("people", longest(&all.people) < IN_TIME),
        ("programs", longest(&all.programs) < 2 * IN_TIME),
        ("later people", people < IN_TIME),
        ("later programs", programs < 2 * IN_TIME),
        ("burst", longest(&all.people).max(longest(&all.programs)) < BURST),
    ]);
}

test_seeds! {
    after_the_loss_of_a_rack_programs_are_refused_before_people_and_nobody_waits_long:
    seed_0 = 0 misses "[people, programs, later people, later programs]",
    seed_1 = 1 misses "[programs, later programs]",
    seed_2 = 2 misses "[people, programs, later programs]",
    seed_3 = 3,
    seed_4 = 4 misses "[people, programs, later people, later programs]",
    seed_5 = 5,
}

#[tokio::test(start_paused = true)]
async fn after_the_loss_of_a_rack_programs_are_refused_before_people_who_wait_under_six_seconds() {
    let (Traffic { people, programs, .. }, refused) = lose_a_rack(&*start().await).await;
    let prompt = share_within(&programs, SECOND);
    let late = answered(&people).filter(|wait| *wait >= IN_TIME).count();
    println!("within a second: {prompt:.2} of the programs; late: {late} people");
    assert!(refused[0] < 0.05 && refused[0] <= refused[1]);
    assert!(late < people.len() / 6 && longest(&people) < BURST);
    assert!(prompt > 0.75);
}
