//! Nodes that might answer the old way: those that miss a notice, sleep, or have been replaced.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::client::{NAMES, write};
use super::paused_runtime;
use super::world::World;
use crate::Segment;
use crate::catalog::record;
use crate::context::Settings;
use crate::node::Node;

const TABLE: &str = NAMES[0];

async fn with_a_table(seed: u64) -> Arc<World> {
    let world = World::found_with(SeedableRng::seed_from_u64(seed), 5, false).await;
    write(&world, 0, TABLE).await;
    world.pass_time(5000..7000).await;
    world
}

/// The manifest that the table's name stands for, if the node answers.
async fn version_on(node: &Node) -> Option<Segment> {
    Some(node.catalog.binding(&record::name_key(TABLE)).await.ok()??.pin?.id)
}

#[test]
fn what_one_node_has_shown_all_do_though_the_writer_dies() {
    for seed in 0..20 {
        paused_runtime().block_on(async {
            let world = with_a_table(seed).await;
            let [deaf, hearing] = [1, 2].map(|node| world.serving(node).unwrap());
            let old = version_on(&hearing).await;
            world.cuts.lock().insert((0, 1));
            let writing = world.clone();
            tokio::spawn(async move { write(&writing, 0, TABLE).await });
            while version_on(&hearing).await == old {
                sleep(Duration::from_millis(1)).await;
            }
            world.kill(0);
            assert_ne!(version_on(&deaf).await, old, "seed {seed}");
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_runs_out_while_the_machine_is_suspended() {
    let world = with_a_table(0).await;
    let node = world.serving(1).unwrap();
    world.cut_from_catalog(&[1]);
    assert!(version_on(&node).await.is_some());
    world.machines.lock()[1].slept = Duration::from_secs(12);
    assert!(version_on(&node).await.is_none());
}

/// A second process under a node's address, on a machine that no call reaches, and that machine's number.
pub fn start_twin(world: &Arc<World>, original: &Node) -> (Arc<Node>, usize) {
    let port = world.unlisted_machine();
    let machine = port.node;
    let settings = Settings {
        incarnation: 7,
        folder_lock: Some(u64::MAX),
        folder: port.clone(),
        ..original.context.settings.clone()
    };
    let twin = Node::new(settings, port.clone(), port.clone(), port, CancellationToken::new());
    twin.context.spawn(twin.catalog.clone().keep_lease());
    (twin, machine)
}

#[tokio::test(start_paused = true)]
async fn a_second_process_under_a_living_ones_address_gets_no_lease() {
    let world = with_a_table(0).await;
    let original = world.serving(4).unwrap();
    let (twin, _) = start_twin(&world, &original);
    sleep(Duration::from_secs(20)).await;
    assert!(twin.context.failure.initialized() && version_on(&twin).await.is_none());
    assert!(!original.context.failure.initialized() && version_on(&original).await.is_some());
}

#[test]
fn a_machine_that_wakes_after_it_was_replaced_never_answers_the_old_way() {
    for seed in 0..20 {
        paused_runtime().block_on(async {
            let world = with_a_table(seed).await;
            let [writer, original] = [0, 4].map(|node| world.serving(node).unwrap());
            world.kill(4);
            let (replaced, machine) = start_twin(&world, &original);
            while version_on(&replaced).await.is_none() {}
            world.pause(machine);
            world.mend();
            // At first its clients can still read its cache, and later it runs again.
            for round in 0..10 {
                write(&world, 0, TABLE).await;
                let (due, given) = (version_on(&writer).await, version_on(&replaced).await);
                assert!(given.is_none() || given == due, "seed {seed}");
                world.machines.lock()[machine].is_paused = round < 3;
            }
            assert!(replaced.context.failure.initialized() && world.serving(4).is_some(), "seed {seed}");
        });
    }
}
