//! A catalog that loses two voters in the middle of a write, and then forgets all that only the other three knew.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::client::{NAMES, listing, read, write};
use super::keeping::{MINUTE, load, loaded, node, stage};
use super::world::World;
use super::{HEALS_WITHIN, healthy, paused_runtime};
use crate::catalog::{FORGETS_AFTER, record};
use crate::context::UNREACHABLE_TIMEOUT;
use crate::placement::COPIES;
use crate::{Change, Decision, Error};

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
        let is_refused = matches!(names.get(TABLE).await, Err(Error::Unreachable(_)));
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
    let (_write, staged) = stage(&world.serving(WRITER).unwrap(), TABLE).await;
    world.nodes().into_iter().for_each(|node| world.serving(node).unwrap().repair.wake());
    sleep(Duration::from_secs(1)).await;
    assert!(staged.iter().all(|staged| world.copies_of(&staged.segment) >= COPIES));
}

/// Three voters fail the write of a node that is cut off, and forget that before its swap arrives.
#[tokio::test(start_paused = true)]
async fn a_swap_that_outlives_the_failure_of_its_write_finds_its_files() {
    for takes_up_a_replaced_version in [true, false] {
        let world = loaded(5).await;
        let writer = node(&world, 4);
        let version = writer.manifests.lookup("table").await.unwrap().unwrap();
        load(&node(&world, 0), "table").await;
        let (write, staged) = UNREACHABLE_TIMEOUT.scope(10 * MINUTE, stage(&writer, "late")).await;
        let change = if takes_up_a_replaced_version { Change::Alias(version) } else { listing(None, &staged) };
        let remembered = world.catalog.lock().clone();
        *world.laggards.lock() = Some(remembered.clone());
        let faults = async {
            sleep(Duration::from_secs(1)).await;
            world.pause(4);
            sleep(MINUTE).await;
            world.cut_from_catalog(&world.nodes());
            sleep(FORGETS_AFTER).await;
            *world.catalog.lock() = remembered;
            *world.laggards.lock() = None;
            world.harm(4, |machine| (machine.is_paused, machine.is_cut_from_catalog) = (false, false));
            sleep(Duration::from_secs(2)).await;
            world.mend();
        };
        let committing = timeout(3 * MINUTE, write.commit(staged, async |_| Ok(Decision::of("late", change.clone()))));
        let (committed, ()) = tokio::join!(biased; committing, faults);
        assert!(world.catalog.lock().contains_key(&record::name_key("late")), "the swap lost: {committed:?}");
        assert!(timeout(HEALS_WITHIN, healthy(&world)).await.is_ok(), "files are gone ({takes_up_a_replaced_version})");
    }
}

#[tokio::test(start_paused = true)]
async fn while_voters_lack_only_the_files_of_interrupted_writes_wait_for_them() {
    let world = loaded(5).await;
    let (refused, of_refused) = stage(&node(&world, 0), "refused").await;
    let (interrupted, of_interrupted) = stage(&node(&world, 0), "interrupted").await;
    *world.laggards.lock() = Some(world.catalog.lock().clone());
    refused.fail("too few voters").await;
    drop(interrupted);
    sleep(MINUTE).await;
    assert!(of_refused.iter().all(|staged| world.copies_of(&staged.segment) == 0));
    assert!(of_interrupted.iter().all(|staged| world.copies_of(&staged.segment) >= COPIES));
    *world.laggards.lock() = None;
    sleep(Duration::from_secs(10)).await;
    assert!(of_interrupted.iter().all(|staged| world.copies_of(&staged.segment) == 0));
}

#[tokio::test(start_paused = true)]
async fn a_swap_without_an_answer_is_not_said_to_have_failed_while_the_catalog_could_forget_that() {
    for is_margin_lost in [false, true] {
        let world = loaded(5).await;
        let (write, staged) = stage(&node(&world, 4), "late").await;
        let lose_margin = || *world.laggards.lock() = Some(world.catalog.lock().clone());
        lose_margin();
        let faults = async {
            sleep(Duration::from_secs(1)).await;
            world.cut_from_catalog(&[4]);
            *world.laggards.lock() = None;
            sleep(Duration::from_secs(1)).await;
            is_margin_lost.then(lose_margin);
            sleep(Duration::from_secs(12)).await;
            world.mend();
        };
        let committing = write.commit(staged.clone(), async |_| Ok(Decision::of("late", listing(None, &staged))));
        let error = tokio::join!(biased; committing, faults).0.unwrap_err();
        assert_eq!(matches!(error, Error::OutcomeUnknown(_)), is_margin_lost, "{error}");
    }
}
