//! Reads that must not wait for a node which answers pings, or wait twice for one that does not, and reads that
//! outlast one loss after another.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{sleep, timeout};

use super::client;
use super::healthy;
use super::keeping::{MINUTE, load, loaded, node, rack, stage};
use super::world::{World, address, machine_at};
use crate::catalog::notice::Notice;
use crate::catalog::record::{Fitness, name_key};
use crate::node::Node;
use crate::placement::COPIES;
use crate::transport::latency::PingTimeout;
use crate::transport::message::Request;
use crate::{Change, Decision, Incomplete, Place, Segment};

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
            assert!(caller.peers.call(&stalled, Request::Notice(vec![Notice::default()])).await.is_ok());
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

/// One holder's disk is emptied. Once the cluster calls itself whole, the other two are lost.
async fn outlasts_three_losses(world: &Arc<World>, rack: &[usize], reader: &Node, segment: Segment) {
    world.wipe(rack[0]);
    world.mend();
    timeout(MINUTE, healthy(world)).await.expect("the cluster heals");
    rack[1..].iter().for_each(|&index| world.wipe(index));
    reader.fetcher.read(segment).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_superseded_version_is_repaired_while_it_is_read() {
    let world = loaded(7).await;
    let (rack, reader) = rack(&world);
    let version = reader.manifests.lookup("table").await.unwrap().unwrap();
    load(&reader, "table").await;
    outlasts_three_losses(&world, &rack, &reader, version.segments()[0]).await;

    let segments = version.segments().to_vec();
    drop(version);
    world.mend();
    sleep(MINUTE).await;
    assert!(segments.iter().all(|segment| world.copies_of(segment) == 0));
}

#[tokio::test(start_paused = true)]
async fn a_superseded_version_is_repaired_while_it_is_held_though_it_is_yet_to_be_read() {
    let world = loaded(7).await;
    let (rack, reader) = rack(&world);
    let writer = node(&world, rack[1]);
    // One with too brief a life for a pass of the reader's repair to meet it.
    let mut attempts = 0..20;
    let (pin, segments) = loop {
        attempts.next().expect("each version was read at once");
        let segments = load(&writer, "table").await;
        let pin = reader.catalog.binding(&name_key("table")).await.unwrap().unwrap().pin.unwrap();
        load(&writer, "table").await;
        if pin.loaded().is_none() {
            break (pin, segments);
        }
    };
    outlasts_three_losses(&world, &rack, &reader, segments[0]).await;
    assert_eq!(reader.manifests.load(pin).await.unwrap().segments().len(), segments.len());
}

#[tokio::test(start_paused = true)]
async fn an_audit_that_waits_for_what_is_kept_for_a_dead_voter_is_late_and_misses_no_copy() {
    let traffic = Some(super::traffic::Traffic::default());
    let world = World::found_on(SeedableRng::seed_from_u64(0), 7, false, traffic).await;
    let writer = node(&world, 6);
    let kept = load(&writer, "table").await[0];
    sleep(MINUTE).await;
    world.kill(4);
    sleep(MINUTE).await;
    load(&writer, "table").await;
    sleep(MINUTE).await;
    let counts = async || {
        let health = writer.monitor.health().await.unwrap();
        (health.missing_copies, health.late_audits, health.under_replicated - health.missing_voters)
    };
    assert_eq!(counts().await, (0, 0, 0));
    // No name lists it, so only the controller's node asks its holders, one of which is slow to read it.
    let map = writer.catalog.view().map;
    world.harm(machine_at(map.address(map.holders_of(&kept)[0])), |machine| _ = machine.unverified.insert(kept));
    assert_eq!(counts().await, (0, 1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_readers_copy_of_a_shuffle_goes_with_the_others() {
    let world = loaded(7).await;
    let reader = rack(&world).1;
    // Twice, since the search of each minute may come just in time for one.
    for _ in 0..2 {
        let scratch = reader.scratch.begin().unwrap();
        let staged = reader.replicator.stage_bytes(scratch.id(), Place::Shard(0), "rows".into()).await.unwrap();
        for index in 0..7 {
            node(&world, index).fetcher.read(staged.segment).await.unwrap();
        }
        drop(scratch);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(world.copies_of(&staged.segment), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shuffle_is_repaired_while_it_is_read() {
    let world = loaded(7).await;
    let (rack, reader) = rack(&world);
    let scratch = reader.scratch.begin().unwrap();
    let staged = node(&world, rack[0]).replicator.stage_bytes(scratch.id(), Place::Shard(0), "rows".into()).await;
    let segment = staged.unwrap().segment;
    scratch.keep([segment]);
    outlasts_three_losses(&world, &rack, &reader, segment).await;

    drop(scratch);
    world.mend();
    sleep(2 * MINUTE).await;
    assert_eq!(world.copies_of(&segment), 0);
}

#[tokio::test(start_paused = true)]
async fn a_version_that_is_read_is_repaired_though_nobody_asks_for_the_clusters_health() {
    let world = loaded(7).await;
    let (rack, reader) = rack(&world);
    let version = reader.manifests.lookup("table").await.unwrap().unwrap();
    load(&reader, "table").await;
    world.kill(rack[0]);
    sleep(MINUTE).await;
    assert!(version.segments().iter().all(|segment| world.copies_of(segment) >= COPIES));
}

#[tokio::test(start_paused = true)]
async fn superseding_a_version_that_is_read_does_not_make_the_cluster_whole() {
    for is_read in [true, false] {
        let world = loaded(7).await;
        let (rack, reader) = rack(&world);
        let version = reader.manifests.lookup("table").await.unwrap().unwrap();
        let segment = version.segments()[0];
        let _held = is_read.then_some(version);
        // So that no copy can be made.
        world.nodes().into_iter().for_each(|index| world.fill_disk(index));
        world.harm(rack[0], |machine| drop(machine.disk.remove(&segment)));
        let writer = node(&world, rack[1]);
        let write = writer.committer.begin("table", Bytes::new()).await.unwrap();
        write.commit(Vec::new(), async |_| Ok(Decision::of("table", Change::Remove))).await.unwrap();
        assert_eq!(writer.monitor.health().await.unwrap().missing_copies, u64::from(is_read));
    }
}

#[tokio::test(start_paused = true)]
async fn what_no_name_lists_is_repaired_after_its_shard_has_gone_to_another_group() {
    for is_temporary in [false, true] {
        let world = loaded(26).await;
        let reader = node(&world, 0);
        let version = reader.manifests.lookup("table").await.unwrap().unwrap();
        let (write, staged) = stage(&reader, "temporary").await;
        write.set_in_use(staged.iter().map(|it| it.segment).collect());
        let segment = if is_temporary { staged[0].segment } else { version.segments()[0] };
        load(&reader, "table").await;
        // Its copies are where they were, on former holders that the map has forgotten.
        let map = reader.catalog.view().map;
        let (likely, machine) = (map.likely_places(&segment), |id| machine_at(map.address(id)));
        let strays = Vec::from_iter(map.up().filter(|id| !likely.contains(id)).map(machine).filter(|it| *it != 0));
        let content = reader.fetcher.borrow(segment).await.unwrap();
        for index in world.nodes() {
            world.harm(index, |machine| match strays[..COPIES].contains(&index) {
                true => drop(machine.disk.insert(segment, content.clone())),
                false => drop(machine.disk.remove(&segment)),
            });
        }
        timeout(MINUTE, healthy(&world)).await.expect("the cluster heals");
        outlasts_three_losses(&world, &strays[..COPIES], &reader, segment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_is_not_called_lost_while_its_nodes_have_yet_to_join() {
    let world = loaded(7).await;
    let (rack, other) = rack(&world);
    let addresses = rack.iter().map(|&index| address(index)).collect();
    // They answer, though the map has them as down.
    world.nodes().into_iter().for_each(|index| world.fill_disk(index));
    world.cut_from_catalog(&rack);
    rack.iter().for_each(|&index| node(&world, index).catalog.set_fitness(Fitness::Leaving));
    sleep(Duration::from_secs(15)).await;
    let found = other.monitor.incomplete_names().await.unwrap();
    assert_eq!(found, Incomplete { unsure: vec!["table".into()], ..Incomplete::default() });

    rack.iter().for_each(|&index| world.kill(index));
    let found = other.monitor.incomplete_names().await.unwrap();
    assert_eq!(found, Incomplete { lost: vec!["table".into()], silent: addresses, unsure: vec![] });
}

#[tokio::test(start_paused = true)]
async fn what_no_name_lists_is_repaired_after_the_cluster_has_grown_past_a_group() {
    for is_temporary in [false, true] {
        let world = loaded(12).await;
        let reader = node(&world, 0);
        let version = reader.manifests.lookup("table").await.unwrap().unwrap();
        let (write, staged) = stage(&reader, "temporary").await;
        let mut segments = version.segments().to_vec();
        if is_temporary {
            segments = staged.iter().map(|it| it.segment).collect();
            write.set_in_use(segments.iter().copied().collect());
        }
        load(&reader, "table").await;
        // The last change has the map forget who held the shards at first.
        for added in [13, 1, 1] {
            (0..added).for_each(|_| world.add_node());
            sleep(MINUTE).await;
        }
        for index in 1..12 {
            timeout(MINUTE, healthy(&world)).await.expect("the cluster heals");
            world.wipe(index);
            world.mend();
        }
        timeout(MINUTE, healthy(&world)).await.expect("the cluster heals");
        assert!(segments.iter().all(|segment| world.copies_of(segment) >= COPIES), "{is_temporary}");
    }
}
