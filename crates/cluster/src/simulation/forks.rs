//! A catalog that is restored from a backup, and built on by nodes that never saw what it lacks.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tokio::time::sleep;

use super::world::World;
use crate::catalog::{Keys, Transaction, record};
use crate::encoding::encode;

/// More than the catalog remembers of processes whose changes every member has seen.
const PROCESSES: u64 = 80;

async fn five_nodes() -> Arc<World> {
    World::found_with(SeedableRng::seed_from_u64(0), 5, false).await
}

async fn set(world: &World, node: usize, key: &str, number: u64) {
    while world.serving(node).is_none() {
        sleep(Duration::from_millis(100)).await;
    }
    world.serving(node).unwrap().committer.update_value(key, None, &|_, _| Ok(Some(encode(&number)))).await.unwrap();
}

async fn set_from_many_processes(world: &Arc<World>, node: usize) {
    for number in 0..PROCESSES {
        world.kill(node);
        world.start(node);
        set(world, node, "other", number).await;
    }
}

async fn answering(world: &World) -> Vec<usize> {
    let mut answering = Vec::new();
    for (index, node) in world.nodes().into_iter().filter_map(|index| Some((index, world.serving(index)?))) {
        answering.extend(node.catalog.bindings(record::VALUES).await.is_ok().then_some(index));
    }
    answering
}

#[tokio::test(start_paused = true)]
async fn a_history_that_lacks_a_change_is_refused_however_long_it_has_grown() {
    // The change's writer, and a node that was only told of it.
    for witness in [0, 1] {
        let world = five_nodes().await;
        set(&world, 0, "key", 1).await;
        [3, 4].into_iter().for_each(|node| world.kill(node));
        sleep(Duration::from_secs(10)).await;
        let backup = world.catalog.lock().clone();
        set(&world, 0, "key", 2).await;
        sleep(Duration::from_millis(if witness == 0 { 0 } else { 300 })).await;
        [0, 1, 2].into_iter().for_each(|node| world.kill(node));
        sleep(Duration::from_secs(1)).await;

        *world.catalog.lock() = backup;
        world.start(4);
        set_from_many_processes(&world, 3).await;
        world.start(witness);
        sleep(Duration::from_secs(30)).await;
        assert_eq!(answering(&world).await, [0; 0], "node {witness} has seen the change");

        world.catalog.lock().run(&Transaction::default().put(record::EPOCH, &1u64)).unwrap();
        world.mend();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(answering(&world).await, world.nodes());
    }
}

#[tokio::test(start_paused = true)]
async fn processes_are_forgotten_once_all_have_seen_their_changes_and_an_old_disk_does_not_mind() {
    let world = five_nodes().await;
    set(&world, 0, "key", 1).await;
    let old_folder = world.machines.lock()[0].folder.clone();
    set_from_many_processes(&world, 3).await;
    sleep(Duration::from_secs(10)).await;
    assert!((world.catalog.lock().starting_with(record::STATE).unwrap().len() as u64) < PROCESSES + 32);

    world.kill(0);
    world.machines.lock()[0].folder = old_folder;
    world.mend();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(answering(&world).await, world.nodes());
}
