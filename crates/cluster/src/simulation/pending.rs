//! Writes whose outcome is unknown, and what the catalog says of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::sleep;

use super::paused_runtime;
use super::world::World;
use crate::catalog::view::State;
use crate::catalog::{Outcome, record};
use crate::commit::pending::Pending;
use crate::node::Node;
use crate::{Change, Decision, Error, Result};

async fn write_value(node: &Node) -> Result<()> {
    node.committer.update_value("second", None, &|_, _| Ok(Some("set".into()))).await
}

/// It is begun under the first name.
async fn write_two_names(node: &Node) -> Result<()> {
    let put = |name: &str| {
        (name.into(), Change::Put { body: Bytes::new(), segments: vec![], trees: vec![], sources: vec![] })
    };
    let decide = async |_| Ok(Decision { changes: ["first", "second"].map(put).into(), ..Decision::default() });
    node.committer.begin("first", Bytes::new()).await?.commit(vec![], decide).await
}

/// Whether the second key is pending, and whether it is set.
async fn look(world: &Arc<World>) -> Option<(bool, bool)> {
    let state = world.serving(1)?.catalog.refresh().await.ok()?.state;
    let Pending { names, values } = Pending::of(&state);
    let is_set = [record::NAMES, record::VALUES].iter().any(|at| state.bindings.contains_key(&format!("{at}second")));
    Some((names.contains("second") || values.contains("second"), is_set))
}

/// Tells whether the outcome was unknown, and the write took effect only after the writer had been told so.
async fn takes_effect_late(seed: u64, is_value: bool) -> bool {
    let world = World::found_with(SeedableRng::seed_from_u64(seed), 5, false).await;
    let node = world.serving(0).unwrap();
    let node = &node;
    let writing = async { if is_value { write_value(node).await } else { write_two_names(node).await } };
    let losing_voters = async {
        world.pass_time(0..if is_value { 40 } else { 80 }).await;
        *world.laggards.lock() = Some(world.catalog.lock().clone());
    };
    let (outcome, ()) = tokio::join!(biased; writing, losing_voters);
    let (was_pending, was_set) = look(&world).await.expect("a bare quorum does for reading");
    *world.laggards.lock() = None;
    sleep(Duration::from_secs(20)).await;
    let (is_pending, is_set) = look(&world).await.unwrap();
    assert!(!is_pending && (was_pending || was_set == is_set), "seed {seed}: {outcome:?}");
    assert!(outcome.is_ok() == is_set || matches!(outcome, Err(Error::OutcomeUnknown(_))), "seed {seed}: {outcome:?}");
    is_set && !was_set
}

#[test]
fn a_write_that_waits_for_voters_is_pending_until_it_takes_effect() {
    for is_value in [false, true] {
        let outcomes: BTreeSet<_> =
            (0..60).map(|seed| paused_runtime().block_on(takes_effect_late(seed, is_value))).collect();
        assert_eq!(outcomes.len(), 2);
    }
}

/// Until a swap arrives, it may be on its way for any length of time.
#[tokio::test(start_paused = true)]
async fn all_that_a_swap_would_change_is_pending_before_it_is_sent() {
    for is_value in [false, true] {
        let world = World::found_with(SeedableRng::seed_from_u64(0), 5, false).await;
        let node = world.serving(0).unwrap();
        let writing = async { if is_value { write_value(&node).await } else { write_two_names(&node).await } };
        let is_proposed = || world.catalog.lock().keys().any(|key| key.starts_with(record::PROPOSERS));
        let watching = async {
            let mut last = Pending::default();
            while !is_proposed() {
                let outcome = Outcome { revision: 0, count: 0, found: world.catalog.lock().clone() };
                last = Pending::of(&State::read(&outcome, &Default::default()).unwrap());
                sleep(Duration::from_millis(1)).await;
            }
            last
        };
        let (outcome, last) = tokio::join!(biased; writing, watching);
        assert!(outcome.is_ok() && (last.names.contains("second") || last.values.contains("second")), "{last:?}");
    }
}

/// A schedule gives way to those of well nodes alone.
#[tokio::test(start_paused = true)]
async fn a_write_that_is_stuck_on_a_stalled_disk_is_pending_but_not_worth_waiting_for() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 6, false).await;
    let _write = world.serving(4).unwrap().committer.begin("scheduled", Bytes::new()).await.unwrap();
    for is_stalled in [false, true, false] {
        world.harm(4, |machine| machine.is_stalled = is_stalled);
        sleep(Duration::from_secs(60)).await;
        let view = world.serving(0).unwrap().catalog.refresh().await.unwrap();
        assert!(Pending::of(&view.state).names.contains("scheduled"));
        assert_eq!(Pending::of_well_nodes(&view).names.is_empty(), is_stalled);
    }
    world.serving(4).unwrap().catalog.set_fitness(record::Fitness::Limping);
    sleep(Duration::from_secs(10)).await;
    let view = world.serving(0).unwrap().catalog.refresh().await.unwrap();
    assert!(Pending::of(&view.state).names.contains("scheduled") && Pending::of_well_nodes(&view).names.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_its_beginning_does_not_list_a_committed_write_as_failed() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 5, false).await;
    let mut copies = 0;
    // So many that some share a removal key, of which their node has an old stamp.
    for index in (0..5).cycle().take(60) {
        let node = world.serving(index).unwrap();
        let began = tokio::time::Instant::now();
        let mut beginning = std::pin::pin!(node.committer.begin("first", Bytes::new()));
        let write = loop {
            match futures::FutureExt::now_or_never(&mut beginning) {
                Some(write) => break write.unwrap(),
                None => sleep(Duration::from_millis(100)).await,
            }
        };
        let mut copy = write.beginning(0);
        let (removal, stamp) = copy.expected.last_mut().unwrap();
        *stamp = world.catalog.lock().get(removal).map_or(0, |stored| stored.stamp);
        // Only a slow transaction is sent twice, and the simulation may answer one in no time.
        let is_copied = *stamp == 0 && !began.elapsed().is_zero();
        write.commit(vec![], async |_| Ok(Decision::of("first", Change::Keep))).await.unwrap();
        if is_copied {
            crate::catalog::Keys::run(&mut *world.catalog.lock(), &copy).unwrap();
            copies += 1;
        }
        assert!(node.committer.write_statuses().await.unwrap().is_empty());
    }
    assert!(copies > 40);
}
