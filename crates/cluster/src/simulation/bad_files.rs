//! Disks that pass their probe, though one file or folder on them has failed.

use std::collections::BTreeSet;

use tokio::time::sleep;

use super::await_copies;
use super::keeping::{MINUTE, await_members, load, loaded, node};
use super::world::{World, address};
use crate::control::retirement::retire;
use crate::{Error, Place, Segment};

const VICTIM: usize = 3;

fn of_shards_on_victim(world: &World) -> BTreeSet<Segment> {
    world.segments_on(VICTIM).into_iter().filter(|segment| segment.place() != Place::Replicated).collect()
}

/// Makes the first of the victim's files one that cannot be removed or scrubbed.
fn stick_first(world: &World) -> Segment {
    let first = *of_shards_on_victim(world).first().unwrap();
    world.harm(VICTIM, |machine| _ = machine.stuck.insert(first));
    first
}

#[tokio::test(start_paused = true)]
async fn garbage_that_cannot_be_removed_holds_up_neither_other_garbage_nor_repair() {
    let world = loaded(5).await;
    let replaced = of_shards_on_victim(&world);
    let stuck = stick_first(&world);
    load(&node(&world, 0), "table").await;
    sleep(MINUTE).await;
    world.harm(VICTIM, |machine| machine.disk.retain(|segment, _| replaced.contains(segment)));
    await_copies(&world).await;
    assert_eq!(&of_shards_on_victim(&world) & &replaced, BTreeSet::from([stuck]));
}

#[tokio::test(start_paused = true)]
async fn a_node_retires_though_it_cannot_remove_a_file() {
    for is_garbage in [false, true] {
        let world = loaded(6).await;
        stick_first(&world);
        load(&node(&world, 0), if is_garbage { "table" } else { "other" }).await;
        sleep(MINUTE).await;
        retire(&node(&world, 0).catalog, &address(VICTIM)).await.unwrap();
        await_members(&node(&world, 0), 5).await;
        await_copies(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_retiring_node_empties_its_store_past_a_file_that_it_cannot_remove() {
    let world = loaded(6).await;
    load(&node(&world, 0), "other").await;
    sleep(MINUTE).await;
    // So that it cannot leave yet.
    world.nodes().into_iter().filter(|&index| index != VICTIM).for_each(|index| world.fill_disk(index));
    let replicated = || &world.segments_on(VICTIM) - &of_shards_on_victim(&world);
    assert!(replicated().len() > 1);
    let stuck = *replicated().first().unwrap();
    world.harm(VICTIM, |machine| _ = machine.stuck.insert(stuck));

    retire(&node(&world, 0).catalog, &address(VICTIM)).await.unwrap();
    sleep(MINUTE / 6).await;
    assert!(node(&world, VICTIM).repair.shed_all().await.is_err());
    assert_eq!(replicated(), BTreeSet::from([stuck]));
}

#[tokio::test(start_paused = true)]
async fn copies_are_made_though_a_folder_cannot_be_listed() {
    for is_quarantine in [false, true] {
        let world = loaded(5).await;
        world.harm(VICTIM, |machine| {
            (machine.has_bad_quarantine, machine.is_unlistable) = (is_quarantine, !is_quarantine);
            machine.disk.clear();
        });
        await_copies(&world).await;

        world.harm(VICTIM, |machine| (machine.has_bad_quarantine, machine.is_unlistable) = (false, false));
        sleep(MINUTE).await;
        assert!(!of_shards_on_victim(&world).is_empty(), "the node does not get its shards back");
    }
}

#[tokio::test(start_paused = true)]
async fn scrubbing_goes_on_past_a_file_that_cannot_be_opened() {
    let world = loaded(5).await;
    stick_first(&world);
    let last = *of_shards_on_victim(&world).last().unwrap();
    world.harm(VICTIM, |machine| _ = machine.rotten.insert(last));
    sleep(10 * MINUTE).await;
    assert!(world.machines.lock()[VICTIM].rotten.is_empty());
    await_copies(&world).await;
}

#[tokio::test(start_paused = true)]
async fn scrubbing_reaches_the_last_file_though_the_node_keeps_restarting() {
    let world = loaded(5).await;
    let last = *of_shards_on_victim(&world).last().unwrap();
    // A pass then takes longer than the node lives.
    let takes = 12 * MINUTE / world.segments_on(VICTIM).len() as u32;
    world.harm(VICTIM, |machine| (machine.scrubs_take, machine.rotten) = (takes, [last].into()));
    for _ in 0..8 {
        sleep(5 * MINUTE).await;
        world.kill(VICTIM);
        world.start(VICTIM);
    }
    assert!(world.machines.lock()[VICTIM].rotten.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_no_disk_can_read_just_now_is_not_lost() {
    for nodes in [5, 1] {
        let world = loaded(nodes).await;
        world.kill(0);
        world.nodes().into_iter().for_each(|index| world.harm(index, |machine| machine.is_unreadable = true));
        world.start(0);
        sleep(MINUTE / 6).await;
        let reader = node(&world, 0);
        let found = reader.manifests.lookup("table").await.map(drop);
        assert!(matches!(found, Err(Error::Unreachable(_))), "{found:?}");
        world.mend();
        assert!(reader.manifests.lookup("table").await.unwrap().is_some());
    }
}
