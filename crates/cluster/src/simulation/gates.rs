//! People beside programs, long scans beside short ones, and a gate that fails.
//!
//! `NODES=1000 SEED=7 cargo test --release -p cluster gates -- --nocapture` chooses the coordinators and the seed, and prints the waits.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::SeedableRng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::cores::ALL_STARVED;
use super::seeds::{hold, test_seeds};
use super::shedding::{IN_TIME, ask_for};
use super::world::{World, machine_at};
use crate::{Error, Result};

/// Each with when it was asked.
pub type Waits = Vec<(Instant, Result<Duration>)>;

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

async fn start(nodes: u64) -> Arc<World> {
    start_from(setting("SEED", 0), nodes).await
}

async fn start_from(seed: u64, nodes: u64) -> Arc<World> {
    let world = World::found_with(SeedableRng::seed_from_u64(seed), nodes as usize, false).await;
    sleep(Duration::from_secs(5)).await;
    world
}

/// One user's scans, whose lengths in milliseconds go round.
pub struct Stream<'a> {
    pub user: &'static str,
    pub lengths_ms: &'a [u64],
    pub a_second: u64,
}

impl Stream<'_> {
    /// Through any node but the one that is `spared`.
    pub async fn send(&self, world: &World, seconds: u64, spared: Option<usize>) -> Waits {
        let (mut asked, nodes, user) = (JoinSet::new(), world.nodes(), self.user);
        for &ms in self.lengths_ms.iter().cycle().take((self.a_second * seconds) as usize) {
            let mut drawn = std::iter::repeat_with(|| nodes[world.draw(0..nodes.len() as u64) as usize]);
            let node = drawn.find_map(|node| world.serving(node).filter(|_| Some(node) != spared)).unwrap();
            asked.spawn(async move { (Instant::now(), ask_for(node, user, ms).await) });
            world.pass_time(0..2000 / self.a_second + 1).await;
        }
        let waits = asked.join_all().await;
        assert!(waits.iter().all(|(_, wait)| matches!(wait, Ok(_) | Err(Error::Overloaded(_)))), "{waits:?}");
        let (answered, longest) = (answered(&waits).count(), longest(&waits));
        println!("{user}: {answered} of {} answered, within {longest:?}", waits.len());
        waits
    }
}

pub fn answered(waits: &Waits) -> impl Iterator<Item = Duration> {
    waits.iter().filter_map(|(_, wait)| wait.clone().ok())
}

pub fn longest(waits: &Waits) -> Duration {
    answered(waits).max().unwrap_or_default()
}

fn assert_all_within(waits: &Waits, limit: Duration) {
    assert_eq!(answered(waits).count(), waits.len());
    assert!(longest(waits) < limit, "{:?}", longest(waits));
}

/// They take the slower nodes 46% of their time.
const PEOPLE: Stream = Stream { user: "people", lengths_ms: &[5, 40, 10, 20, 500, 40, 5, 100, 20, 30], a_second: 6 };

#[tokio::test(start_paused = true)]
async fn nothing_is_refused_while_there_is_time_to_spare_and_light_work_waits_for_no_scan() {
    let world = start(6).await;
    let programs = Stream { user: "programs", lengths_ms: &[4], a_second: 50 };
    let bursts = async {
        sleep(Duration::from_secs(20)).await;
        let burst = PEOPLE.lengths_ms.iter().cycle().take(16);
        join_all(burst.map(|&ms| ask_for(world.serving(world.any_node()).unwrap(), "people", ms))).await
    };
    let (people, programs, burst) =
        tokio::join!(PEOPLE.send(&world, 60, None), programs.send(&world, 60, None), bursts);
    // The burst is not refused, and the programs go on taking a fifth of the time beside it.
    assert_all_within(&people, IN_TIME * 5 / 4);
    assert!(burst.iter().all(Result::is_ok));
    assert_all_within(&programs, IN_TIME / 8);
    let prompt = answered(&programs).filter(|wait| *wait < Duration::from_millis(60)).count();
    assert!(prompt > programs.len() * 95 / 100, "{prompt}");
}

async fn a_flood_takes_only_what_people_leave(ms: u64, a_second: u64) {
    let world = start(6).await;
    let flood = async {
        sleep(Duration::from_secs(10)).await;
        Stream { user: "programs", lengths_ms: &[ms], a_second }.send(&world, 30, None).await
    };
    let (people, flood) = tokio::join!(PEOPLE.send(&world, 40, None), flood);
    assert_all_within(&people, IN_TIME);
    let served_ms = answered(&flood).count() as u64 * ms;
    assert!(served_ms > 30 * 540 * 7 / 10, "{served_ms} ms of scans of {ms} ms");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_light_work_takes_only_what_people_leave() {
    a_flood_takes_only_what_people_leave(4, 600).await;
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_short_scans_takes_only_what_people_leave() {
    a_flood_takes_only_what_people_leave(50, 60).await;
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_long_scans_takes_only_what_people_leave() {
    a_flood_takes_only_what_people_leave(600, 20).await;
}

#[tokio::test(start_paused = true)]
async fn scans_of_many_seconds_hold_up_no_short_one() {
    let world = start(6).await;
    assert!(ask_for(world.serving(0).unwrap(), "ada", 8000).await.is_ok());
    let long = Stream { user: "ada", lengths_ms: &[8000], a_second: 1 };
    let (people, long) = tokio::join!(PEOPLE.send(&world, 30, None), long.send(&world, 30, None));
    assert_all_within(&people, IN_TIME);
    assert!((2..15).contains(&answered(&long).count()));
}

#[tokio::test(start_paused = true)]
async fn a_few_clients_that_each_wait_for_their_answer_are_never_refused() {
    let world = start(6).await;
    let client = async |node: usize| {
        for _ in 0..10 {
            ask_for(world.serving(node % 6).unwrap(), "ada", 700).await.unwrap();
        }
    };
    join_all((0..8).map(client)).await;
}

#[tokio::test(start_paused = true)]
async fn the_long_bookings_of_a_dead_coordinator_refuse_nobody() {
    let world = start(6).await;
    let map = world.serving(0).unwrap().catalog.view().map;
    let gate = machine_at(map.address(map.holders(0)[0]));
    let (dying, other) = (world.serving((gate + 1) % 6).unwrap(), world.serving((gate + 2) % 6).unwrap());
    assert!(ask_for(other.clone(), "ada", 8000).await.is_ok());
    for _ in 0..20 {
        let node = dying.clone();
        dying.context.spawn(async move { drop(ask_for(node, "ada", 8000).await) });
    }
    sleep(Duration::from_secs(1)).await;
    world.kill((gate + 1) % 6);
    sleep(Duration::from_secs(3)).await;
    ask_for(other, "ada", 8000).await.unwrap();
}

/// The longest wait of a person who asks over 3 s later.
async fn turn_ten_times_slower(seed: u64) -> Duration {
    let world = start_from(seed, 6).await;
    let programs = Stream { user: "programs", lengths_ms: &[4], a_second: 50 };
    let people = Stream { user: "people", lengths_ms: &[10, 40, 20, 100], a_second: 6 };
    tokio::join!(people.send(&world, 10, None), programs.send(&world, 10, None));
    ALL_STARVED.set(10);
    let settled = Instant::now() + Duration::from_secs(3);
    let (mut people, mut programs) = tokio::join!(people.send(&world, 30, None), programs.send(&world, 30, None));
    [&mut people, &mut programs].into_iter().for_each(|waits| waits.retain(|(asked, _)| *asked > settled));
    let [people_answered, programs_answered] = [&people, &programs].map(|it| answered(it).count() * 100 / it.len());
    println!(
        "later: {people_answered}% of the people within {:?}, and {programs_answered}% of the programs",
        longest(&people)
    );
    assert!(people_answered > 25 && programs_answered < 10);
    longest(&people)
}

async fn a_cluster_that_turns_ten_times_slower_soon_lets_in_only_what_it_can_do(seed: u64) {
    hold(&[("people", turn_ten_times_slower(seed).await < 2 * IN_TIME)]);
}

// The misses are `journal/bugs/waits_pass_their_bounds_when_holders_turn_slow.md`.
test_seeds! {
    a_cluster_that_turns_ten_times_slower_soon_lets_in_only_what_it_can_do:
    seed_0 = 0 misses "[people]",
    seed_1 = 1 misses "[people]",
    seed_2 = 2 misses "[people]",
    seed_3 = 3 misses "[people]",
    seed_4 = 4 misses "[people]",
    seed_5 = 5 misses "[people]",
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_turns_ten_times_slower_refuses_programs_and_answers_people_within_eight_seconds() {
    assert!(turn_ten_times_slower(setting("SEED", 0)).await < 4 * IN_TIME);
}

#[tokio::test(start_paused = true)]
async fn the_gate_may_be_cut_off_pause_or_die() {
    let world = start(setting("NODES", 100)).await;
    // Each holder has one shard, and the slower can do 20 a second.
    let flood = Stream { user: "programs", lengths_ms: &[50], a_second: 60 };
    let modest = Stream { user: "people", lengths_ms: &[10, 150, 40, 5], a_second: 2 };
    flood.send(&world, 10, None).await;
    for fault in ["cut", "pause", "death"] {
        let view = world.serving(world.any_node()).unwrap().catalog.view();
        let gate = machine_at(view.map.address(view.map.holders(0)[0]));
        let faults = async {
            sleep(Duration::from_secs(4)).await;
            match fault {
                "cut" => {
                    world.cuts.lock().extend(world.nodes().iter().flat_map(|&other| [(gate, other), (other, gate)]))
                }
                "pause" => world.pause(gate),
                _ => world.kill(gate),
            }
            sleep(Duration::from_secs(5 + world.draw(0..6))).await;
            world.mend();
        };
        println!("{fault} of node {gate}");
        let (flood, modest, ()) =
            tokio::join!(flood.send(&world, 20, Some(gate)), modest.send(&world, 20, Some(gate)), faults);
        assert_all_within(&modest, IN_TIME);
        // The node's shard goes to one that may have its own too, and then only half as many can be done.
        let in_time = answered(&flood).filter(|wait| *wait < IN_TIME).count();
        assert!(in_time > 20 * 18 * 6 / 10 && longest(&flood) < 2 * IN_TIME, "{in_time}");
    }
}
