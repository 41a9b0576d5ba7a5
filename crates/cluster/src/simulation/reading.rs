//! Reads that must not wait for a node which answers pings, or wait twice for one that does not.

use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{sleep, timeout};

use super::client;
use super::keeping::{MINUTE, loaded, node, rack};
use super::world::{World, address, machine_at};
use crate::Place;
use crate::catalog::notice::Notice;
use crate::transport::latency::PingTimeout;
use crate::transport::message::Request;

#[tokio::test(start_paused = true)]
async fn a_holder_that_lacks_its_copies_is_asked_anyhow_once_the_other_two_are_silent() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 26, false).await;
    client::write(&world, 0, client::NAMES[0]).await;
    let (rack, _) = rack(&world);
    world.harm(rack[2], |machine| (machine.disk, machine.is_full) = (Default::default(), true));
    sleep(MINUTE).await;
    // So that it asks through a relay.
    let map = node(&world, 0).catalog.view().map;
    let distant = map.members.values().find(|member| member.group != map.group_of(0)).unwrap();
    rack[..2].iter().for_each(|&index| world.pause(index));
    let reading = client::read(&world, machine_at(&distant.address), client::NAMES[0], Duration::ZERO);
    assert!(timeout(Duration::from_millis(1200), reading).await.is_ok(), "a silent node was waited for twice");
}

#[tokio::test(start_paused = true)]
async fn a_read_does_not_wait_for_a_stalled_disk_through_which_a_manifest_would_enter_its_group() {
    for stall in [World::stall_disk, World::stall_writes] {
        let world = World::found_with(SeedableRng::seed_from_u64(0), 26, false).await;
        let writer = node(&world, 0);
        let write = writer.committer.begin("open", Bytes::new()).await.unwrap();
        let segment =
            writer.replicator.stage_bytes(write.id(), Place::Replicated, "rows".into()).await.unwrap().segment;
        let map = writer.catalog.view().map;
        let home = map.group_of(segment.home(map.shard_count()));
        let away = map.members.values().find(|member| member.group != home).unwrap().group;
        let group = map.group(away, segment.0.scatter()).into_iter().map(|member| machine_at(map.address(member)));
        let group = Vec::from_iter(group);
        stall(&world, group[0]);
        let reader = node(&world, *group.iter().rfind(|&&index| index != 0).unwrap());
        assert!(timeout(Duration::from_millis(1500), reader.fetcher.read(segment)).await.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_writes_have_stalled_reads_what_it_lacks_without_keeping_it() {
    let world = loaded(7).await;
    let (_, other) = rack(&world);
    let index = machine_at(&other.context.settings.address);
    let table = other.manifests.lookup("table").await.unwrap().unwrap();
    world.harm(index, |machine| machine.disk.clear());
    world.stall_writes(index);
    let reading = async {
        for &segment in table.segments() {
            other.fetcher.read(segment).await.unwrap();
        }
    };
    assert!(timeout(Duration::from_secs(1), reading).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_stalled_node_is_silent_though_it_takes_notices() {
    let world = loaded(7).await;
    let (caller, stalled) = (node(&world, 0), address(1));
    world.stall_disk(1);
    sleep(Duration::from_secs(10)).await;
    let notify = async {
        loop {
            assert!(caller.peers.call(&stalled, Request::Notice(Notice::default())).await.is_ok());
            sleep(Duration::from_millis(100)).await;
        }
    };
    let silence = timeout(Duration::from_secs(10), caller.peers.silence(&stalled, PingTimeout::Long.duration()));
    tokio::select! {
        biased;
        silence = silence => assert!(silence.is_ok(), "its notices passed for signs of life"),
        () = notify => {}
    }
}
