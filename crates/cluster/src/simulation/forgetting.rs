//! A catalog that loses two voters in the middle of a write, and then forgets all that only the other three knew.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::client::{NAMES, read, write};
use super::world::World;
use super::{HEALS_WITHIN, healthy, paused_runtime};
use crate::catalog::{FORGETS_AFTER, record};

const TABLE: &str = NAMES[0];
const WRITER: usize = 0;

/// What each node answers, if it does.
async fn answers(world: &Arc<World>) -> Vec<Option<Vec<u64>>> {
    futures::future::join_all(world.nodes().into_iter().map(|node| read(world, node, TABLE, Duration::ZERO))).await
}

/// Returns some milliseconds after the write's segments are all staged, which is when its swap begins.
async fn near_the_swap(world: &World) {
    let has_manifest = |node| world.segments_on(node).iter().any(|segment| segment.place() == crate::Place::Replicated);
    while !world.nodes().into_iter().any(has_manifest) {
        sleep(Duration::from_millis(1)).await;
    }
    world.pass_time(0..50).await;
}

/// Five nodes, some seconds after two voters were lost during a write. Every other seed lets its writer live.
async fn interrupted_write(seed: u64, is_wild: bool) -> Arc<World> {
    let world = World::found_with(SeedableRng::seed_from_u64(seed), 5, is_wild).await;
    let writing = world.clone();
    tokio::spawn(async move { write(&writing, WRITER, TABLE).await });
    near_the_swap(&world).await;
    *world.laggards.lock() = Some(world.catalog.lock().clone());
    world.pass_time(0..2000).await;
    if seed.is_multiple_of(2) {
        world.kill(WRITER);
    }
    sleep(Duration::from_secs(5)).await;
    world
}

/// Tells whether the write had been seen, and whether the catalog forgot that it was enacted.
async fn forget(seed: u64) -> (bool, bool) {
    let world = interrupted_write(seed, true).await;
    let before: Vec<_> = answers(&world).await.into_iter().flatten().collect();
    assert!(!before.is_empty(), "a bare quorum of voters must do for reading");
    let was_seen = before.iter().any(|numbers| !numbers.is_empty());

    world.cut_from_catalog(&world.nodes());
    sleep(FORGETS_AFTER).await;
    let remembered = world.laggards.lock().clone().unwrap();
    let is_undone = was_seen && !remembered.keys().any(|key| key.starts_with(record::NAMES));
    *world.catalog.lock() = remembered;
    world.mend();
    let keeps_it = |answer: &Vec<u64>| !was_seen || !answer.is_empty();
    assert!(answers(&world).await.iter().flatten().all(keeps_it), "seed {seed}: what was read is gone");

    // Long enough for a writer to give up, and for garbage to be collected.
    sleep(Duration::from_secs(60)).await;
    *world.laggards.lock() = None;
    assert!(timeout(HEALS_WITHIN, healthy(&world)).await.is_ok(), "seed {seed}: the cluster did not heal");
    let after = answers(&world).await;
    assert!(after.iter().all(|answer| answer.as_ref().is_some_and(keeps_it)), "seed {seed}: {after:?} in the end");
    (was_seen, is_undone)
}

#[test]
fn what_was_read_outlives_a_catalog_that_forgets() {
    let outcomes: Vec<_> = (0..400).map(|seed| paused_runtime().block_on(forget(seed))).collect();
    for case in [(false, false), (true, false), (true, true)] {
        assert!(outcomes.contains(&case), "no seed led to {case:?}");
    }
}

#[test]
fn a_name_in_doubt_is_waited_for_even_by_a_reader_that_did_not_ask_for_it_at_first() {
    let is_refused = async |seed| {
        let world = interrupted_write(seed, true).await;
        world.cut_from_catalog(&world.nodes());
        sleep(FORGETS_AFTER).await;
        let remembered = world.laggards.lock().clone().unwrap();
        *world.catalog.lock() = remembered;
        world.mend();
        let Ok(names) = world.serving(WRITER + 1).unwrap().manifests.names(|_| false).await else { return false };
        let began = Instant::now();
        let is_refused = matches!(names.get(TABLE).await, Err(crate::Error::Unreachable(_)));
        assert!(!is_refused || began.elapsed() >= Duration::from_secs(10), "seed {seed}: refused at once");
        is_refused
    };
    assert!((0..200).filter(|seed| paused_runtime().block_on(is_refused(*seed))).count() > 0, "no name was in doubt");
}

#[test]
fn a_bare_quorum_goes_on_answering_after_a_later_outage() {
    for seed in 0..100 {
        paused_runtime().block_on(async {
            let world = interrupted_write(seed, false).await;
            world.cut_from_catalog(&world.nodes());
            sleep(FORGETS_AFTER).await;
            world.mend();
            sleep(Duration::from_secs(5)).await;
            assert!(answers(&world).await.iter().all(Option::is_some), "seed {seed}");
        });
    }
}

#[test]
fn a_snapshot_that_was_taken_in_doubt_can_be_read_once_that_is_settled() {
    let sees_the_write = async |seed| {
        let world = interrupted_write(seed, true).await;
        let was_seen = answers(&world).await.into_iter().flatten().any(|numbers| !numbers.is_empty());
        world.cut_from_catalog(&world.nodes());
        sleep(FORGETS_AFTER).await;
        let remembered = world.laggards.lock().clone().unwrap();
        *world.catalog.lock() = remembered;
        world.mend();
        let Ok(names) = world.serving(WRITER + 1).unwrap().manifests.names(|_| false).await else { return false };
        assert!(names.without_doubts().get(TABLE).await.is_ok(), "seed {seed}: a listing waits");
        *world.laggards.lock() = None;
        let Some(doubted) = names.in_doubt().next() else { return false };
        assert!(names.is_pending(doubted), "seed {seed}");
        let table = names.get(TABLE).await.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert!(table.is_some() || !was_seen, "seed {seed}: what was read is gone");
        assert_eq!(names.contains(TABLE), table.is_some(), "seed {seed}: the snapshot contradicts itself");
        table.is_some()
    };
    assert!(
        (0..100).filter(|seed| paused_runtime().block_on(sees_the_write(*seed))).count() > 0,
        "no name was in doubt"
    );
}

#[tokio::test(start_paused = true)]
async fn a_change_waits_for_voters_while_their_replacement_makes_progress_but_not_for_a_minute() {
    for (steps, step_s, is_made) in [(2, 20, true), (1, 30, false), (5, 20, false)] {
        let world = World::found_with(SeedableRng::seed_from_u64(0), 5, false).await;
        *world.laggards.lock() = Some(world.catalog.lock().clone());
        let replacing = world.clone();
        tokio::spawn(async move {
            for _ in 0..steps {
                sleep(Duration::from_secs(step_s)).await;
                *replacing.succession.lock() += 1;
            }
            *replacing.laggards.lock() = None;
        });
        let margin = timeout(Duration::from_secs(55), world.serving(WRITER).unwrap().catalog.await_margin()).await;
        assert_eq!(margin.unwrap().is_ok(), is_made, "{steps} steps of {step_s} s");
    }
}

/// The catalog gives out again the revisions that it has forgotten, and with them the numbers of writes.
#[tokio::test(start_paused = true)]
async fn a_view_that_the_catalog_has_forgotten_is_no_proof_against_later_writes() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 5, false).await;
    let remembered = world.catalog.lock().clone();
    sleep(Duration::from_secs(60)).await;
    world.cut_from_catalog(&world.nodes());
    sleep(FORGETS_AFTER).await;
    *world.catalog.lock() = remembered;
    world.harm(WRITER, |machine| machine.is_cut_from_catalog = false);
    let (_write, staged) = super::keeping::stage(&world.serving(WRITER).unwrap(), TABLE).await;
    world.nodes().into_iter().for_each(|node| world.serving(node).unwrap().repair.wake());
    sleep(Duration::from_secs(1)).await;
    assert!(staged.iter().all(|staged| world.copies_of(&staged.segment) >= crate::placement::COPIES));
}
