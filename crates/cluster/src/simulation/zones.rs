//! A cluster is given zones while it serves, and then loses each for good in turn, with all its disks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::client::{self, all_shards, listing};
use super::crowds::replace;
use super::world::{World, machine_at};
use super::{CALM_BETWEEN_ROUNDS, HEALS_WITHIN, await_copies, await_tidy, describe, healthy, paused_runtime};
use crate::placement::COPIES;
use crate::{Decision, Place, Segment};

const SIZES: [&[usize]; 4] = [&[2, 2, 2], &[3, 3, 3], &[6, 2, 2], &[9, 9, 9]];

async fn give_zones(world: &Arc<World>, zones: &[u32]) {
    for (node, zone) in zones.iter().enumerate() {
        world.kill(node);
        world.harm(node, |machine| machine.zone = Some(format!("{zone}")));
        world.start(node);
        healthy(world).await;
    }
}

async fn await_safety(world: &World) {
    let safety = async {
        healthy(world).await;
        while !world.serving(0).unwrap().monitor.health().await.is_ok_and(|health| health.survives_a_zone) {
            sleep(Duration::from_secs(1)).await;
        }
    };
    assert!(timeout(HEALS_WITHIN, safety).await.is_ok(), "no zone could be lost: {}", describe(world).await);
}

fn zones_of(world: &World, segment: &Segment) -> usize {
    let machines = world.machines.lock();
    BTreeSet::from_iter(machines.iter().filter(|it| it.disk.contains_key(segment)).map(|it| &it.zone)).len()
}

/// Before the shards have new holders, so that substitutes take the copies.
async fn write_at_once(world: &Arc<World>, via: usize) {
    let (node, began) = (world.serving(via).unwrap(), Instant::now());
    let write = node.committer.begin("fresh", Bytes::new()).await.unwrap();
    let mut staged = Vec::new();
    for shard in all_shards(&node) {
        staged.push(node.replicator.stage_bytes(write.id(), Place::Shard(shard), "rows".into()).await.unwrap());
    }
    let decide = async |_| Ok(Decision::of("fresh", listing(None, &staged)));
    write.commit(staged.clone(), decide).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(30), "a write took {:?}", began.elapsed());
    assert!(staged.iter().all(|it| world.copies_of(&it.segment) >= COPIES && zones_of(world, &it.segment) == 2));
    assert!(!node.monitor.health().await.unwrap().survives_a_zone);
}

#[test]
fn the_loss_of_any_zone_loses_nothing_and_refuses_no_read() {
    for seed in 0..8 {
        println!("seed {seed}");
        paused_runtime().block_on(async {
            let sizes = SIZES[seed as usize % SIZES.len()];
            let zones = Vec::from_iter((0..).zip(sizes).flat_map(|(zone, &size)| vec![zone; size]));
            let world = World::found_with(SeedableRng::seed_from_u64(seed), zones.len(), false).await;
            let clients = client::start(&world);
            give_zones(&world, &zones).await;
            for lost in 0..3 {
                await_safety(&world).await;
                sleep(CALM_BETWEEN_ROUNDS).await;
                (0..zones.len()).filter(|&node| zones[node] == lost).for_each(|node| world.wipe(node));
                write_at_once(&world, zones.iter().position(|zone| *zone != lost).unwrap()).await;
                await_copies(&world).await;
                world.mend();
            }
            await_safety(&world).await;
            clients.stop().await;
            await_tidy(&world).await;
            assert!(world.segments_on(0).iter().all(|segment| zones_of(&world, segment) == 3));
            client::read_everywhere(&world).await;
            world.history.lock().check();
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_substitute_is_in_a_zone_without_a_copy_and_one_zone_alone_takes_no_write() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 9, false).await;
    give_zones(&world, &[0, 0, 0, 1, 1, 1, 2, 2, 2]).await;
    await_safety(&world).await;
    let node = world.serving(0).unwrap();
    let write = node.committer.begin("fresh", Bytes::new()).await.unwrap();
    let stage =
        |shard, content: &'static str| node.replicator.stage_bytes(write.id(), Place::Shard(shard), content.into());
    [3, 4, 6, 7].into_iter().for_each(|node| world.fill_disk(node));
    for shard in all_shards(&node) {
        let (staged, map) = (stage(shard, "rows").await.unwrap(), node.catalog.view().map);
        assert_eq!(BTreeSet::from_iter(staged.copies.iter().map(|&node| map.zone(node))).len(), COPIES);
    }
    [5, 8].into_iter().for_each(|node| world.fill_disk(node));
    assert!(matches!(stage(0, "more rows").await, Err(crate::Error::DiskFull(_))));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_are_cut_from_an_operators_etcd_stop_no_others() {
    for (nodes, has_zones) in [(9, true), (9, false), (51, true)] {
        let world = World::found_with(SeedableRng::seed_from_u64(0), nodes, false).await;
        let map = world.serving(0).unwrap().catalog.view().map;
        let cut = map.members.keys().filter(|node| {
            let group = map.group(map.members[node].group, 0);
            group[..group.len() / 3].contains(node)
        });
        let cut = Vec::from_iter(cut.map(|node| machine_at(map.address(*node))));
        for node in (0..nodes).filter(|_| has_zones) {
            world.kill(node);
            let zone = if cut.contains(&node) { 2 } else { node % 2 };
            world.harm(node, |machine| machine.zone = Some(zone.to_string()));
            world.start(node);
        }
        sleep(Duration::from_secs(40)).await;
        cut.iter().for_each(|&node| world.harm(node, |machine| machine.is_cut_from_voters = true));
        sleep(Duration::from_secs(25)).await;
        let last = (0..nodes).rfind(|node| !cut.contains(node)).unwrap();
        assert_eq!(replace(&world.serving(last).unwrap(), "table").await, Ok(()), "{nodes} nodes");
    }
}
