//! A catalog that is restored from a backup, and built on by nodes that never saw what it lacks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{sleep, timeout};

use super::healthy;
use super::keeping::{MINUTE, await_members, load, loaded, node, rack, stage};
use super::world::World;
use crate::catalog::{Keys, Transaction, record};
use crate::control::retirement::retire;
use crate::encoding::encode;
use crate::placement::COPIES;
use crate::replication::given_up::renounce;
use crate::{Change, Decision, Error, Place, Segment, Staged};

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

/// Five nodes on a catalog that was restored and accepted, and the files of a load into this name that it lacks.
async fn after_a_restore(name: &str) -> (Arc<World>, Vec<Segment>) {
    let world = loaded(5).await;
    let backup = world.catalog.lock().clone();
    sleep(20 * MINUTE).await;
    let given_up = load(&node(&world, 0), name).await;
    sleep(MINUTE).await;
    world.nodes().into_iter().for_each(|index| world.kill(index));
    sleep(MINUTE).await;
    *world.catalog.lock() = backup;
    world.catalog.lock().run(&Transaction::default().put(record::EPOCH, &1u64)).unwrap();
    world.mend();
    sleep(MINUTE).await;
    (world, given_up)
}

#[tokio::test(start_paused = true)]
async fn files_that_a_restore_has_given_up_stay_until_they_are_renounced_and_then_go_alone() {
    let (world, given_up) = after_a_restore("later").await;
    assert!(given_up.iter().all(|segment| world.copies_of(segment) == COPIES));
    let first = node(&world, 0);
    let (_write, staged) = stage(&first, "open").await;
    let scratch = first.scratch.begin().unwrap();
    let shuffled = first.replicator.stage_bytes(scratch.id(), Place::Shard(0), "rows".into()).await.unwrap();
    world.kill(4);
    renounce(&first.catalog).await.unwrap();
    let named = load(&first, "later").await;
    sleep(Duration::from_secs(5)).await;
    assert!(given_up.iter().all(|segment| world.copies_of(segment) == 0));

    world.mend();
    sleep(MINUTE).await;
    assert!(given_up.iter().all(|segment| world.copies_of(segment) == 0));
    let mut needed = named.into_iter().chain(staged.iter().chain([&shuffled]).map(Staged::segment));
    assert!(needed.all(|segment| world.copies_of(&segment) >= COPIES));
}

#[tokio::test(start_paused = true)]
async fn a_renounced_file_stays_if_it_is_staged_again_while_it_is_judged() {
    let (world, given_up) = after_a_restore("later").await;
    let holder = node(&world, rack(&world).0[0]);
    renounce(&holder.catalog).await.unwrap();
    let collecting = holder.replicator.given_up.collect(&holder.catalog, &*holder.disk, [given_up[0]].into());
    let (collected, kept) = tokio::join!(biased; collecting, holder.replicator.keep(given_up[0], Vec::new(), None));
    assert!(collected.is_ok() && kept.is_ok());
    assert_eq!(world.copies_of(&given_up[0]), COPIES);
}

#[tokio::test(start_paused = true)]
async fn a_manifest_is_lost_once_every_member_lacks_it_or_has_been_given_up() {
    // The restored name stands for a manifest that has been collected.
    let (world, _) = after_a_restore("table").await;
    let first = node(&world, 0);
    let look_up = async || first.manifests.lookup("table").await.map(drop);
    assert!(matches!(timeout(Duration::from_secs(3), look_up()).await, Ok(Err(Error::Lost(_)))));

    world.pause(4);
    for _ in 0..6 {
        assert!(matches!(look_up().await, Err(Error::Unreachable(_))));
    }
    retire(&first.catalog, "4").await.unwrap();
    sleep(MINUTE / 2).await;
    assert!(matches!(look_up().await, Err(Error::Lost(_))));

    let write = first.committer.begin("table", Bytes::new()).await.unwrap();
    write.commit(Vec::new(), async |_| Ok(Decision::of("table", Change::Remove))).await.unwrap();
    await_members(&first, 4).await;
    world.mend();
    timeout(MINUTE, healthy(&world)).await.expect("the cluster heals");
}

#[tokio::test(start_paused = true)]
async fn nothing_descends_from_the_names_of_before_a_recovery() {
    let world = five_nodes().await;
    let node = node(&world, 0);
    let names = async || node.manifests.fresh_names(|_| true).await.unwrap().1;
    let before = names().await.only(&[]);
    set(&world, 1, "key", 1).await;
    assert!(names().await.descend_from(&before) && !before.precede_a_recovery());
    world.catalog.lock().run(&Transaction::default().put(record::EPOCH, &7_u64)).unwrap();
    assert!(!names().await.descend_from(&before) && before.precede_a_recovery());
}
