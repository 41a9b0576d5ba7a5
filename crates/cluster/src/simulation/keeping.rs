//! Three copies of everything, while disks fail, processes keep dying and nodes retire.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::client::{self, all_shards, listing};
use super::traffic::Traffic;
use super::world::{World, address, machine_at};
use super::{
    CALM_BETWEEN_ROUNDS, HEALS_WITHIN, ROUNDS, await_copies, await_tidy, describe, fewest_copies, for_each_seed,
};
use super::{healthy, paused_runtime};
use crate::catalog::lease::PINS_LISTED_MAX;
use crate::catalog::{Keys, Transaction, record};
use crate::control::retirement::retire;
use crate::node::Node;
use crate::placement::COPIES;
use crate::transport::message::Reply;
use crate::{Change, Decision, Place, Segment, Staged, Write};

pub const MINUTE: Duration = Duration::from_secs(60);

/// Unlike in the other runs, the copies must be made while the faults last.
fn simulate(seed: u64) -> u64 {
    println!("seed {seed}");
    paused_runtime().block_on(async {
        let world =
            World::found_with(SeedableRng::seed_from_u64(seed), 7 + seed as usize % 4, seed.is_multiple_of(3)).await;
        let clients = client::start(&world);
        for _ in 0..ROUNDS {
            sleep(CALM_BETWEEN_ROUNDS).await;
            round(&world).await;
            await_copies(&world).await;
            world.mend();
            let healed = timeout(HEALS_WITHIN, healthy(&world)).await;
            assert!(healed.is_ok(), "the cluster did not heal: {}", describe(&world).await);
            await_copies(&world).await;
        }
        clients.stop().await;
        await_tidy(&world).await;
        client::read_everywhere(&world).await;
        world.history.lock().check();
        world.digest()
    })
}

async fn round(world: &Arc<World>) {
    for _ in 0..world.draw(0..4) {
        let Some(node) = world.serving(world.any_node()) else { continue };
        let Ok(view) = node.catalog.refresh().await else { continue };
        if view.map.members.len() - view.state.retiring.len() > 5 {
            let retiring = view.map.holders(0)[world.draw(0..3) as usize];
            println!("{:?}: node {} retires", world.age(), view.map.address(retiring));
            node.context.stop.run_until_cancelled(retire(&node.catalog, view.map.address(retiring))).await;
        }
    }
    let mut victims = world.victims();
    victims.dedup();
    for victim in victims {
        world.pass_time(0..3000).await;
        if !world.nodes().contains(&victim) {
            continue;
        }
        let fault = world.draw(0..7);
        println!("{:?}: fault {fault} on node {victim}", world.age());
        match fault {
            0 => world.pause(victim),
            1 => world.kill(victim),
            2 => world.wipe(victim),
            3 => world.fail_disk(victim),
            4 => world.stall_disk(victim),
            5 => world.crash_again_and_again(victim),
            _ => world.fill_disk(victim),
        }
    }
    world.pass_time(0..30_000).await;
}

#[test]
fn copies_are_kept_under_faults_that_last() {
    for_each_seed(simulate);
    assert_eq!(simulate(0), simulate(0));
}

/// A cluster in which `table` has a segment in each shard.
pub async fn loaded(nodes: usize) -> Arc<World> {
    let world = World::found_with(SeedableRng::seed_from_u64(0), nodes, false).await;
    load(&node(&world, 0), "table").await;
    sleep(MINUTE).await;
    world
}

pub fn node(world: &World, index: usize) -> Arc<Node> {
    world.serving(index).expect("the node serves")
}

pub async fn stage(node: &Node, name: &str) -> (Write, Vec<Staged>) {
    let write = node.committer.begin(name, Bytes::new()).await.unwrap();
    let staging = all_shards(node)
        .into_iter()
        .map(|shard| node.replicator.stage_bytes(write.id(), Place::Shard(shard), "rows".into()));
    let staged = join_all(staging).await.into_iter().map(Result::unwrap).collect();
    (write, staged)
}

pub async fn load(node: &Node, name: &str) -> Vec<Segment> {
    let (write, staged) = stage(node, name).await;
    write.commit(staged.clone(), async |_| Ok(Decision::of(name, listing(None, &staged)))).await.unwrap();
    staged.iter().map(Staged::segment).collect()
}

/// The holders of the first shard, and a node that is none of them.
pub fn rack(world: &World) -> (Vec<usize>, Arc<Node>) {
    let map = node(world, 0).catalog.view().map;
    let rack = Vec::from_iter(map.holders(0).iter().map(|&holder| machine_at(map.address(holder))));
    let other = world.nodes().into_iter().find(|node| !rack.contains(node)).unwrap();
    (rack, node(world, other))
}

pub async fn await_members(node: &Node, count: usize) {
    let began = Instant::now();
    while node.catalog.refresh().await.unwrap().map.members.len() != count {
        assert!(began.elapsed() < HEALS_WITHIN, "the map has {:?}", node.catalog.view().map.members);
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_acknowledgement_waits_for_a_node_that_takes_copies_before_the_map_has_it_as_up() {
    let world = loaded(3).await;
    let writer = node(&world, 0);
    let table = writer.manifests.lookup("table").await.unwrap().unwrap();
    world.cut_from_catalog(&[2]);
    sleep(MINUTE).await;
    assert_eq!(writer.catalog.view().map.up().count(), 2);
    let began = Instant::now();
    assert!(writer.replicator.secure_at_once(|| std::future::ready(Ok(table.segments().to_vec()))).await.is_err());
    let waited = began.elapsed().checked_sub(writer.context.unreachable_timeout());
    assert!(waited.is_some_and(|beyond| beyond < Duration::from_secs(1)), "it gave up after {:?}", began.elapsed());

    let mending = async {
        sleep(Duration::from_secs(1)).await;
        world.mend();
    };
    tokio::join!(biased; load(&writer, "table"), mending);
}

#[tokio::test(start_paused = true)]
async fn a_disk_counts_once_however_its_address_is_spelt() {
    let world = loaded(5).await;
    let segments = join_all((0..8).map(async |table| load(&node(&world, 0), &table.to_string()).await)).await.concat();
    for index in world.nodes() {
        world.kill(index);
        world.harm(index, |machine| machine.is_respelt = true);
    }
    world.mend();
    for _ in 0..120 {
        sleep(Duration::from_secs(1)).await;
        assert!(segments.iter().all(|segment| world.copies_of(segment) >= COPIES));
    }
}

#[tokio::test(start_paused = true)]
async fn silent_nodes_are_not_struck_off_while_a_copy_is_missing() {
    let world = loaded(8).await;
    let (rack, other) = rack(&world);
    rack.iter().for_each(|&index| world.pause(index));
    for &index in &rack {
        retire(&other.catalog, &address(index)).await.unwrap();
    }
    sleep(MINUTE).await;
    await_members(&other, 8).await;
    world.mend();
    await_members(&other, 5).await;
    await_copies(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_retired_while_it_was_away_hands_over_and_does_not_join_again() {
    let world = loaded(8).await;
    let (rack, other) = rack(&world);
    world.kill(rack[0]);
    retire(&other.catalog, &address(rack[0])).await.unwrap();
    await_members(&other, 7).await;
    // Its disk now has the last copies of some segments.
    let last = world.segments_on(rack[0]);
    for index in world.nodes().into_iter().filter(|&index| index != rack[0]) {
        world.harm(index, |machine| machine.disk.retain(|it, _| it.place() == Place::Replicated || !last.contains(it)));
    }
    world.mend();
    sleep(MINUTE).await;
    assert!(!world.nodes().contains(&rack[0]));
    await_members(&other, 7).await;
    await_copies(&world).await;
}

#[tokio::test(start_paused = true)]
async fn retiring_nodes_stay_while_they_cannot_read_what_only_they_have() {
    let world = loaded(8).await;
    let (rack, other) = rack(&world);
    for &index in &rack {
        world.harm(index, |machine| machine.is_unreadable = true);
        retire(&other.catalog, &address(index)).await.unwrap();
    }
    sleep(MINUTE).await;
    world.mend();
    await_members(&other, 5).await;
    await_copies(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_admission_is_forgotten_joins_again() {
    let world = loaded(5).await;
    let first = node(&world, 0);
    let before = first.catalog.view().map;
    world.add_node();
    await_members(&first, 6).await;
    sleep(MINUTE).await;
    first.catalog.transact(&Transaction::default().put(record::MAP, &*before)).await.unwrap();
    sleep(MINUTE).await;
    assert!(world.serving(5).is_some_and(|node| node.catalog.view().is_up()));
    await_copies(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_retiring_node_takes_no_copy() {
    let world = loaded(6).await;
    let (_write, staged) = stage(&node(&world, 0), "later").await;
    let retiring = node(&world, 5);
    // So that it cannot leave yet.
    (0..5).for_each(|index| world.fill_disk(index));
    retire(&retiring.catalog, "5").await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let kept = retiring.replicator.keep(staged[0].segment, Vec::new(), Some("rows".into())).await;
    assert!(matches!(kept, Ok(Reply::Declined)), "{kept:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_retiring_node_empties_its_disk_and_only_of_what_has_three_copies_elsewhere() {
    let world = loaded(6).await;
    let (rack, _) = rack(&world);
    let retiring = node(&world, rack[0]);
    // So that it cannot leave yet.
    world.nodes().into_iter().filter(|&index| index != rack[0]).for_each(|index| world.fill_disk(index));
    let before = world.segments_on(rack[0]);
    let spare = *before.iter().find(|segment| segment.place() == Place::Replicated).expect("it has a manifest");
    assert!(world.copies_of(&spare) > COPIES);
    assert_eq!(retiring.repair.shed_all().await, Ok(false));
    assert_eq!(world.segments_on(rack[0]), before);

    retire(&retiring.catalog, &address(rack[0])).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(retiring.repair.shed_all().await, Ok(false));
    retiring.fetcher.read(spare).await.unwrap();
    assert!(!world.segments_on(rack[0]).contains(&spare));
    assert!(before.iter().all(|segment| world.copies_of(segment) >= COPIES));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_stays_open_is_moved_and_repaired() {
    let world = loaded(8).await;
    let (rack, other) = rack(&world);
    let (_write, staged) = stage(&other, "temporary").await;
    for &index in &rack {
        retire(&other.catalog, &address(index)).await.unwrap();
    }
    await_members(&other, 5).await;
    world.wipe(world.nodes().into_iter().rfind(|&index| address(index) != other.context.settings.address).unwrap());
    sleep(MINUTE).await;
    assert!(staged.iter().all(|staged| world.copies_of(&staged.segment) >= COPIES));
}

#[tokio::test(start_paused = true)]
async fn retirements_at_once_leave_three_nodes() {
    let world = loaded(5).await;
    let retiring = (1..5).map(async |index| retire(&node(&world, index).catalog, &address(index)).await);
    assert_eq!(join_all(retiring).await.iter().flatten().count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_late_retirement_spares_the_next_node_at_that_address() {
    for seed in 0..40 {
        // In a wild run, a transaction now and then comes a second time, many seconds later.
        let world = World::found_with(SeedableRng::seed_from_u64(seed), 6, true).await;
        let first = node(&world, 0);
        world.wipe(5);
        sleep(MINUTE).await;
        join_all((0..20).map(|_| retire(&first.catalog, "5"))).await;
        await_members(&first, 5).await;
        world.mend();
        sleep(MINUTE).await;
        assert!(world.serving(5).is_some(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_nodes_are_struck_off_together() {
    let world = loaded(45).await;
    let first = node(&world, 0);
    join_all((5..45).map(async |index| retire(&first.catalog, &address(index)).await.unwrap())).await;
    let began = Instant::now();
    await_members(&first, 5).await;
    assert!(began.elapsed() < MINUTE / 2, "{:?}", began.elapsed());
    await_copies(&world).await;
}

/// The machine goes, or only its files do, which the map does not show and repair will be slow to mend.
const LOSSES: [fn(&World, usize); 2] = [World::wipe, |world, node| {
    world.harm(node, |machine| (machine.disk, machine.writes_take) = (Default::default(), MINUTE));
}];

#[tokio::test(start_paused = true)]
async fn what_a_commit_pins_has_its_copies() {
    for lose in LOSSES {
        let world = loaded(7).await;
        let (rack, other) = rack(&world);
        let table = other.manifests.lookup("table").await.unwrap().unwrap();
        lose(&world, rack[0]);
        let pin = async |_| Ok(Decision::of("pin", Change::Alias(table.clone())));
        other.committer.begin("pin", Bytes::new()).await.unwrap().commit(Vec::new(), pin).await.unwrap();
        assert!(table.segments().iter().all(|segment| world.copies_of(segment) >= COPIES));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_lost_during_a_commit_is_made_again_before_it_is_acknowledged() {
    for lose in LOSSES {
        let world = loaded(7).await;
        let (rack, _) = rack(&world);
        // A writer that is no holder would have a copy to spare.
        let writer = node(&world, rack[1]);
        let (write, staged) = stage(&writer, "table").await;
        let decide = async |_| {
            lose(&world, rack[0]);
            Ok(Decision::of("table", listing(None, &staged)))
        };
        write.commit(staged.clone(), decide).await.unwrap();
        assert!(staged.iter().all(|staged| world.copies_of(&staged.segment) >= COPIES));
    }
}

#[tokio::test(start_paused = true)]
async fn manifests_too_have_their_copies_after_a_loss_beside_a_writer_that_is_no_holder() {
    let world = loaded(7).await;
    let (holders, writer) = rack(&world);
    world.wipe(holders[0]);
    let pin = async |names: crate::Names| Ok(Decision::of("pin", Change::Alias(names.get("table").await?.unwrap())));
    writer.committer.begin("pin", Bytes::new()).await.unwrap().commit(Vec::new(), pin).await.unwrap();
    assert!(fewest_copies(&world).await >= Some(COPIES));

    let world = loaded(7).await;
    let (holders, writer) = rack(&world);
    let (write, staged) = stage(&writer, "table").await;
    let decide = async |_| {
        world.wipe(holders[0]);
        Ok(Decision::of("table", listing(None, &staged)))
    };
    write.commit(staged.clone(), decide).await.unwrap();
    assert!(fewest_copies(&world).await >= Some(COPIES));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_answers_but_cannot_keep_its_copies_is_relieved_of_them() {
    let faults: [fn(&Arc<World>, usize); 4] = [
        |world, node| world.fail_disk(node),
        |world, node| world.stall_disk(node),
        |world, node| world.crash_again_and_again(node),
        |world, node| world.harm(node, |machine| (machine.disk, machine.is_full) = (Default::default(), true)),
    ];
    // One of them is the controller.
    for (fault, victim) in faults.into_iter().flat_map(|fault| (0..5).map(move |victim| (fault, victim))) {
        let world = loaded(5).await;
        fault(&world, victim);
        await_copies(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_stalls_neither_stays_nor_becomes_the_controller() {
    let (world, mut stalled) = (loaded(5).await, vec![]);
    let controller = || machine_at(&node(&world, 0).catalog.controller_seen().unwrap().address.unwrap());
    for stall in [World::stall_writes, World::stall_disk] {
        stalled.push(controller());
        stall(&world, controller());
        sleep(MINUTE).await;
        assert!(!stalled.contains(&controller()));
    }
}

fn ailing(world: &World) -> Vec<usize> {
    let map = node(world, 0).catalog.view().map;
    map.members.values().filter(|member| member.is_ailing).map(|member| machine_at(&member.address)).collect()
}

fn cut(world: &World, these: &[usize], those: &[usize]) {
    let links = these.iter().flat_map(|&one| those.iter().flat_map(move |&other| [(one, other), (other, one)]));
    world.cuts.lock().extend(links);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_reach_only_the_catalog_are_not_left_with_the_shards_of_a_lost_one() {
    for (cut_off, rest) in [(&[3][..], &[0, 2, 4, 5, 6][..]), (&[3, 4], &[0, 2, 5, 6])] {
        let world = loaded(7).await;
        cut(&world, cut_off, rest);
        world.kill(1);
        await_copies(&world).await;
        sleep(MINUTE).await;
        assert_eq!(BTreeSet::from_iter(ailing(&world)), cut_off.iter().copied().collect());
        for (index, machine) in world.machines.lock().iter().enumerate() {
            assert_eq!(machine.hand_overs, u64::from(cut_off.contains(&index)));
        }

        world.mend();
        await_tidy(&world).await;
        sleep(MINUTE).await;
        assert!(ailing(&world).is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn no_shard_moves_for_a_few_cut_links_nor_when_all_are_cut() {
    for (these, those) in [(&[1][..], &[2, 3][..]), (&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4])] {
        let world = loaded(5).await;
        cut(&world, these, those);
        sleep(15 * MINUTE).await;
        assert!(ailing(&world).is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn sound_nodes_keep_their_shards_and_the_lead_when_half_of_the_disks_stall() {
    for nodes in [2, 4] {
        let world = loaded(nodes).await;
        (nodes / 2..nodes).for_each(|index| world.stall_disk(index));
        for _ in 0..30 {
            sleep(MINUTE / 2).await;
            drop(node(&world, 0).monitor.health().await);
            assert!(ailing(&world).iter().all(|&index| index >= nodes / 2));
        }
        assert!(world.machines.lock().iter().all(|machine| machine.hand_overs == 0));
        world.mend();
        await_tidy(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_has_failed_can_retire() {
    let world = loaded(6).await;
    world.fail_disk(5);
    retire(&node(&world, 0).catalog, "5").await.unwrap();
    await_members(&node(&world, 0), 5).await;
    sleep(MINUTE).await;
    assert!(!world.nodes().contains(&5));
}

#[tokio::test(start_paused = true)]
async fn no_write_hangs_on_a_stalled_disk() {
    let world = loaded(5).await;
    let (rack, other) = rack(&world);
    world.stall_disk(rack[0]);
    assert!(timeout(MINUTE / 2, load(&other, "later")).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_has_failed_does_not_call_the_cluster_whole() {
    let world = loaded(7).await;
    world.fail_disk(6);
    for _ in 0..5 {
        load(&node(&world, 0), "table").await;
        let statuses = node(&world, 6).monitor.node_statuses().await.unwrap();
        assert!(statuses.iter().all(|it| it.address != "6" || it.missing_copies >= it.shards));
    }
}

#[tokio::test(start_paused = true)]
async fn segments_that_are_gone_for_good_do_not_hold_up_the_repair_of_others() {
    let world = loaded(5).await;
    let (rack, other) = rack(&world);
    let gone = join_all((0..40).map(async |table| load(&other, &table.to_string()).await[0])).await;
    for index in world.nodes() {
        world.harm(index, |machine| machine.disk.retain(|segment, _| !gone.contains(segment)));
    }
    let later = load(&other, "later").await[0];
    world.wipe(rack[0]);
    world.mend();
    sleep(Duration::from_secs(15)).await;
    assert!(world.segments_on(rack[0]).contains(&later));
}

#[tokio::test(start_paused = true)]
async fn garbage_does_not_wait_for_a_long_repair() {
    let world = loaded(5).await;
    let (rack, other) = rack(&world);
    join_all((0..100).map(async |table| load(&other, &table.to_string()).await)).await;
    let dropped = load(&other, "dropped").await;
    world.wipe(rack[0]);
    world.mend();
    world.harm(rack[0], |machine| machine.writes_take = Duration::from_secs(3));
    sleep(MINUTE / 2).await;
    let write = other.committer.begin("dropped", Bytes::new()).await.unwrap();
    write.commit(Vec::new(), async |_| Ok(Decision::of("dropped", Change::Remove))).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    assert!(fewest_copies(&world).await < Some(COPIES), "the repair is over already");
    assert!(dropped.iter().all(|segment| world.copies_of(segment) == 0));
}

#[tokio::test(start_paused = true)]
async fn all_nodes_share_one_recent_look_at_the_cluster() {
    let world = loaded(5).await;
    assert_eq!(node(&world, 0).monitor.recent_health().await.unwrap().missing_copies, 0);
    world.harm(4, |machine| (machine.disk, machine.is_full) = (Default::default(), true));
    (0..4).for_each(|index| world.fill_disk(index));
    for index in 0..5 {
        assert_eq!(node(&world, index).monitor.recent_health().await.unwrap().missing_copies, 0);
    }
    sleep(Duration::from_secs(6)).await;
    assert!(node(&world, 0).monitor.recent_health().await.unwrap().missing_copies > 0);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_stays_open_is_repaired_though_the_map_stays_the_same() {
    let world = loaded(5).await;
    let (rack, other) = rack(&world);
    let (_write, staged) = stage(&other, "temporary").await;
    sleep(Duration::from_secs(5)).await;
    for index in rack {
        world.harm(index, |machine| machine.disk.clear());
        healthy(&world).await;
        sleep(Duration::from_secs(5)).await;
    }
    assert!(staged.iter().all(|staged| world.copies_of(&staged.segment) >= COPIES));
}

#[tokio::test(start_paused = true)]
async fn what_no_node_has_room_for_does_not_keep_the_rest_from_substitutes() {
    let world = loaded(5).await;
    let (rack, other) = rack(&world);
    let write = other.committer.begin("large", Bytes::new()).await.unwrap();
    let staging = (0..8).map(|it| other.replicator.stage_bytes(write.id(), Place::Shard(0), vec![it; 2000].into()));
    let large = Vec::from_iter(join_all(staging).await.into_iter().map(Result::unwrap));
    write.commit(large.clone(), async |_| Ok(Decision::of("large", listing(None, &large)))).await.unwrap();
    let small = load(&other, "small").await;
    sleep(MINUTE).await;
    world.nodes().into_iter().for_each(|index| world.harm(index, |machine| machine.fits_bytes = Some(1000)));
    world.harm(rack[0], |machine| (machine.disk, machine.is_full) = (Default::default(), true));
    sleep(2 * MINUTE).await;
    assert!(small.iter().all(|segment| world.copies_of(segment) >= COPIES));
}

#[tokio::test(start_paused = true)]
async fn health_counts_the_copies_of_what_an_open_write_has_in_use() {
    let world = loaded(5).await;
    let (rack, other) = rack(&world);
    let (write, staged) = stage(&other, "temporary").await;
    let segment = staged[0].segment;
    write.set_in_use([segment].into());
    let missing = async || node(&world, rack[0]).monitor.health().await.unwrap().under_replicated;
    assert_eq!(missing().await, 0);
    sleep(Duration::from_secs(5)).await;
    world.harm(rack[1], |machine| drop(machine.disk.remove(&segment)));
    assert_eq!(missing().await, 1);
    healthy(&world).await;
    assert!(world.copies_of(&segment) >= COPIES);

    world.nodes().into_iter().for_each(|index| world.harm(index, |machine| drop(machine.disk.remove(&segment))));
    assert_eq!(missing().await, COPIES as u64);
    write.discard().await;
    assert_eq!(missing().await, 0);
}

pub async fn drop_name(node: &Node, name: &str) {
    let write = node.committer.begin(name, Bytes::new()).await.unwrap();
    write.commit(Vec::new(), async |_| Ok(Decision::of(name, Change::Remove))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn files_from_before_a_recovery_stay_while_a_node_may_be_on_its_other_side() {
    for way_out in ["return", "retirement"] {
        let world = loaded(7).await;
        let writer = node(&world, 0);
        let old = load(&writer, "old").await;
        world.kill(6);
        sleep(MINUTE).await;
        world.catalog.lock().run(&Transaction::default().put(record::EPOCH, &1u64)).unwrap();
        let new = load(&writer, "new").await;
        join_all(["old", "new"].map(|name| drop_name(&writer, name))).await;
        sleep(MINUTE).await;
        let is_kept = |segment: &Segment| (0..6).any(|index| world.segments_on(index).contains(segment));
        assert!(old.iter().all(is_kept) && !new.iter().any(is_kept));
        crate::replication::given_up::renounce(&writer.catalog).await.unwrap();
        sleep(MINUTE).await;
        assert!(old.iter().all(is_kept), "a purge frees them");
        match way_out {
            "return" => world.mend(),
            _ => retire(&writer.catalog, &address(6)).await.unwrap(),
        }
        sleep(MINUTE).await;
        assert!(!old.iter().any(is_kept), "{way_out}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_had_a_name_when_a_voter_fell_silent_keeps_its_copies_while_that_may_be_recovered_from() {
    for way_out in ["return", "retirement"] {
        let world = World::found_on(SeedableRng::seed_from_u64(0), 7, false, Some(Traffic::default())).await;
        let writer = node(&world, 6);
        let old = load(&writer, "old").await;
        crate::replication::given_up::renounce(&writer.catalog).await.unwrap();
        if way_out == "retirement" {
            world.traffic.lock().as_mut().unwrap().stopped_voter = Some(4);
            node(&world, 4).catalog.refresh().await.unwrap();
        }
        world.kill(4);
        sleep(MINUTE / 6).await;
        let mut new = load(&writer, "new").await;
        let write = writer.committer.begin("old", Bytes::new()).await.unwrap();
        let appended = writer.replicator.stage_bytes(write.id(), Place::Shard(0), "more".into()).await.unwrap();
        new.push(appended.segment());
        let append = async |now: crate::Names| {
            let (segments, sources) =
                ([&old[..], &new[new.len() - 1..]].concat(), Vec::from_iter(now.get("old").await?));
            Ok(Decision::of("old", Change::Put { body: Bytes::new(), segments, trees: vec![], sources }))
        };
        write.commit(vec![appended], append).await.unwrap();
        join_all(["old", "new"].map(|name| drop_name(&writer, name))).await;
        world.fill_disk(5);
        sleep(2 * MINUTE).await;
        let controller = machine_at(&writer.catalog.controller_seen().unwrap().address.unwrap());
        world.kill(controller);
        world.start(controller);
        sleep(MINUTE).await;
        assert!(old.iter().all(|segment| world.copies_of(segment) >= COPIES));
        assert!(new.iter().all(|segment| world.copies_of(segment) == 0));
        let catalog = &node(&world, 6).catalog;
        crate::replication::given_up::renounce(catalog).await.unwrap();
        (0..2).for_each(|index| world.fill_disk(index));
        sleep(MINUTE).await;
        assert!(old.iter().all(|segment| world.copies_of(segment) >= COPIES), "a purge or full disks free them");
        match way_out {
            "return" => world.mend(),
            _ => retire(catalog, &address(4)).await.unwrap(),
        }
        sleep(MINUTE / 4).await;
        assert!(old.iter().all(|segment| world.copies_of(segment) == 0), "{way_out}");
    }
}

#[tokio::test(start_paused = true)]
async fn more_names_than_a_heartbeat_lists_stay_for_a_silent_voter() {
    let world = World::found_on(SeedableRng::seed_from_u64(0), 7, false, Some(Traffic::default())).await;
    let (writer, mut files) = (node(&world, 6), vec![]);
    let names = Vec::from_iter((0..PINS_LISTED_MAX + 5).map(|number| number.to_string()));
    for name in &names {
        files.extend(load(&writer, name).await);
    }
    sleep(MINUTE / 6).await;
    world.kill(4);
    sleep(MINUTE).await;
    for name in &names {
        drop_name(&writer, name).await;
    }
    sleep(MINUTE).await;
    assert!(files.iter().all(|file| world.copies_of(file) >= COPIES));
    world.mend();
    sleep(MINUTE / 4).await;
    assert!(files.iter().all(|file| world.copies_of(file) == 0));
}

#[tokio::test(start_paused = true)]
async fn files_that_lost_their_name_before_a_recovery_stay_only_for_a_node_that_missed_an_earlier_one() {
    for (epoch, has_missed_one) in [(1u64, false), (2, false), (2, true)] {
        let world = loaded(7).await;
        let recover =
            |epoch: u64| world.catalog.lock().run(&Transaction::default().put(record::EPOCH, &epoch)).unwrap();
        let writer = node(&world, 0);
        let old = load(&writer, "old").await;
        let reader = writer.manifests.lookup("old").await.unwrap();
        if has_missed_one {
            world.kill(6);
            sleep(MINUTE).await;
        }
        (1..epoch).for_each(|earlier| drop(recover(earlier)));
        drop_name(&writer, "old").await;
        sleep(MINUTE / 6).await;
        world.kill(6);
        sleep(MINUTE).await;
        recover(epoch);
        drop(reader);
        sleep(MINUTE).await;
        let is_kept = |segment: &Segment| (0..6).any(|index| world.segments_on(index).contains(segment));
        assert!(old.iter().all(|segment| is_kept(segment) == has_missed_one), "{epoch}, {has_missed_one}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_stalls_while_it_collects_keeps_nothing_on_the_others() {
    let world = loaded(7).await;
    let (rack, writer) = rack(&world);
    let segments = load(&writer, "erased").await;
    sleep(MINUTE).await;
    world.stall_writes(rack[0]);
    drop_name(&writer, "table").await;
    sleep(MINUTE).await;
    drop_name(&writer, "erased").await;
    sleep(MINUTE).await;
    let others = world.nodes().into_iter().filter(|index| *index != rack[0]);
    assert!(others.flat_map(|index| world.segments_on(index)).all(|segment| !segments.contains(&segment)));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_limps_as_it_retires_stays_on_the_map_until_it_leaves_or_dies() {
    for dies in [false, true] {
        let world = loaded(7).await;
        let (limper, other) = (node(&world, 6), node(&world, 0));
        // So that it does not end by itself.
        world.harm(6, |machine| machine.is_unlistable = true);
        limper.catalog.set_fitness(record::Fitness::Limping);
        retire(&other.catalog, &address(6)).await.unwrap();
        sleep(MINUTE / 3).await;
        assert!(other.catalog.view().map.find(&address(6)).is_some());
        if dies {
            world.kill(6)
        } else {
            limper.catalog.set_fitness(record::Fitness::Leaving)
        }
        sleep(MINUTE / 3).await;
        assert!(other.catalog.view().map.find(&address(6)).is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_counts_once_however_many_names_of_a_commit_take_its_files() {
    let world = loaded(5).await;
    let writer = node(&world, 0);
    let source = writer.manifests.lookup("table").await.unwrap().unwrap();
    let names = 0..crate::catalog::OPERATIONS_MAX / 3;
    let changes = || names.clone().map(|name| (name.to_string(), Change::Alias(source.clone()))).collect();
    let write = writer.committer.begin("0", Bytes::new()).await.unwrap();
    write.commit(vec![], async |_| Ok(Decision { changes: changes(), ..Decision::default() })).await.unwrap();
}
