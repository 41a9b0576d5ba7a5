//! People and programs on a cluster with four shards a node, while one holder falls far behind or a rack is lost.
//!
//! `NODES=200 SEED=7 cargo test --release -p cluster laggards -- --nocapture` chooses the size and the seed, and prints the waits.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{Instant, sleep};

use super::client::{Job, Work, all_shards, listing};
use super::cores::{BUILT, STARVED};
use super::gates::{Stream, Waits, answered, longest, setting};
use super::shedding::{IN_TIME, ask_to};
use super::world::{World, machine_at};
use crate::{Decision, Error, LatencyClass, Place};

const RACKS: usize = 8;
const BUILT_EVERY: Duration = Duration::from_secs(5);
const PROGRAM_IN_TIME: Duration = Duration::from_secs(1);
/// Together they take the slower nodes half of their time.
const PEOPLE: Stream = Stream { user: "people", lengths_ms: &[2, 10, 4, 6, 50, 10, 2, 25, 6, 10], a_second: 6 };
const PROGRAMS: Stream = Stream { user: "programs", lengths_ms: &[1], a_second: 50 };

/// Every shard has a segment and a circuit, and every shape a price. Circuits are built wherever shards are asked for.
async fn start() -> Arc<World> {
    let random = SeedableRng::seed_from_u64(setting("SEED", 0));
    let world = World::found_in_racks(random, setting("NODES", 26) as usize, RACKS).await;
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

fn is_prompt(wait: &crate::Result<Duration>) -> bool {
    wait.as_ref().is_ok_and(|wait| *wait < PROGRAM_IN_TIME)
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_a_holder_that_falls_far_behind_and_it_gets_work_again_when_it_is_well() {
    let world = start().await;
    for (laggard, times) in [(7, 20), (12, 1000)] {
        STARVED.set(Some((laggard.to_string(), times)));
        let (people, programs) = tokio::join!(PEOPLE.send(&world, 15, None), PROGRAMS.send(&world, 15, None));
        println!("{times} times slower: {:.2} of the programs in time", share(&programs, is_prompt));
        assert_eq!(answered(&people).count(), people.len());
        assert!(longest(&people) < IN_TIME && share(&programs, is_prompt) > 0.8);
        assert_eq!(shards_led_by(&world, laggard), 0);

        STARVED.set(None);
        sleep(Duration::from_secs(90)).await;
        assert!(shards_led_by(&world, laggard) >= 2);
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

#[tokio::test(start_paused = true)]
async fn after_the_loss_of_a_rack_programs_are_refused_before_people_and_few_wait_long() {
    let world = start().await;
    world.machines.lock().iter_mut().for_each(|machine| machine.writes_take = Duration::from_secs(20));
    world.nodes().into_iter().filter(|node| node % RACKS == 3).for_each(|node| world.kill(node));
    let (people, programs) = tokio::join!(PEOPLE.send(&world, 60, None), PROGRAMS.send(&world, 60, None));
    let refused = [&people, &programs].map(|waits| share(waits, Result::is_err));
    let prompt = share(&programs, is_prompt);
    let late = answered(&people).filter(|wait| *wait >= IN_TIME).count();
    println!(
        "refused: {refused:.2?} of the people and the programs; in time: {prompt:.2} of the programs; late: {late} people"
    );
    assert!(refused[0] < 0.07 && refused[0] <= refused[1]);
    // At first the loss passes for a burst, which may wait.
    assert!(late < people.len() / 6 && longest(&people) < 3 * IN_TIME);
    assert!(prompt > 0.75);
}
