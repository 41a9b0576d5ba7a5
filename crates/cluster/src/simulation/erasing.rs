//! What a purge is told of the disks that it has not reached, and what waits for the other side of a recovery.

use rand::SeedableRng;
use tokio::time::sleep;

use super::healthy;
use super::keeping::{MINUTE, drop_name, load, loaded, node, stage};
use super::traffic::Traffic;
use super::world::{World, address};
use crate::Unreached;
use crate::catalog::ledger::{strip_checksums, with_checksums};
use crate::catalog::{Keys, Outcome, Read, Transaction, record};
use crate::control::erasure::{unreached, vouch};
use crate::control::retirement::retire;
use crate::placement::COPIES;
use crate::replication::given_up::renounce;
use crate::replication::{inventory, undecided};

/// Those that are away, and those that were retired.
async fn listed(world: &World) -> [Vec<String>; 2] {
    let asker = node(world, 0);
    let Unreached { away, retired } = unreached(&asker.catalog, &asker.peers).await.unwrap();
    [away, retired].map(Vec::from_iter)
}

#[tokio::test(start_paused = true)]
async fn a_dead_nodes_disk_is_unreached_from_its_death_until_an_operator_vouches_for_it() {
    for (dead, is_struck_off) in [(4, true), (6, true), (6, false)] {
        let world = World::found_on(SeedableRng::seed_from_u64(0), 7, false, Some(Traffic::default())).await;
        let (catalog, at) = (&node(&world, 0).catalog, address(dead));
        assert_eq!(listed(&world).await, [[""; 0]; 2]);
        world.kill(dead);
        // The map has it as up at first.
        for _ in 0..2 {
            assert_eq!(listed(&world).await, [vec![at.clone()], vec![]]);
            assert!(vouch(catalog, &at).await.is_err());
            sleep(MINUTE).await;
        }
        retire(catalog, &at).await.unwrap();
        assert_eq!(listed(&world).await, [vec![], vec![at.clone()]]);
        if is_struck_off {
            sleep(MINUTE).await;
            assert!(catalog.view().map.find(&at).is_none());
            assert_eq!(listed(&world).await, [vec![], vec![at.clone()]]);
        }
        vouch(catalog, &at).await.unwrap();
        assert_eq!(listed(&world).await, [[""; 0]; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_retired_while_away_vouches_for_itself_when_it_has_emptied_its_disk() {
    let world = loaded(7).await;
    world.kill(6);
    retire(&node(&world, 0).catalog, &address(6)).await.unwrap();
    sleep(2 * MINUTE).await;
    assert_eq!(listed(&world).await, [vec![], vec![address(6)]]);
    world.start(6);
    sleep(MINUTE).await;
    assert!(world.segments_on(6).is_empty());
    assert_eq!(listed(&world).await, [[""; 0]; 2]);
}

#[tokio::test(start_paused = true)]
async fn nobody_vouches_for_the_disk_of_a_node_that_runs() {
    let world = loaded(7).await;
    let catalog = &node(&world, 0).catalog;
    retire(catalog, &address(6)).await.unwrap();
    assert!(vouch(catalog, &address(6)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn files_of_a_change_that_a_recovery_lacks_stay_while_a_node_may_be_on_its_other_side() {
    for way_out in ["return", "retirement"] {
        let world = loaded(7).await;
        sleep(MINUTE).await;
        let lagging = world.catalog.lock().clone();
        let later = load(&node(&world, 0), "later").await;
        let stop_all = async || {
            world.nodes().into_iter().for_each(|index| world.kill(index));
            sleep(MINUTE).await;
        };
        let start_all_but_one = async || {
            (0..6).for_each(|index| world.start(index));
            sleep(2 * MINUTE).await;
        };
        stop_all().await;
        *world.catalog.lock() = lagging;
        world.catalog.lock().run(&Transaction::default().put(record::EPOCH, &1u64)).unwrap();
        start_all_but_one().await;
        let copies = |segment| (0..6).filter(|index| world.segments_on(*index).contains(segment)).count();
        renounce(&node(&world, 0).catalog).await.unwrap();
        stop_all().await;
        start_all_but_one().await;
        assert!(later.iter().all(|segment| copies(segment) >= COPIES - 1));
        match way_out {
            "return" => world.mend(),
            _ => retire(&node(&world, 0).catalog, &address(6)).await.unwrap(),
        }
        sleep(MINUTE).await;
        assert!(later.iter().all(|segment| copies(segment) == 0), "{way_out}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_lagging_voter_names_stays_though_its_node_has_seen_it_dropped() {
    let world = World::found_on(SeedableRng::seed_from_u64(0), 7, false, Some(Traffic::default())).await;
    let writer = node(&world, 6);
    let old = load(&writer, "old").await;
    world.traffic.lock().as_mut().unwrap().stopped_voter = Some(4);
    drop_name(&writer, "old").await;
    sleep(MINUTE / 4).await;
    let new = load(&writer, "new").await;
    drop_name(&writer, "new").await;
    assert_eq!(listed(&world).await, [vec![address(4)], vec![]]);
    sleep(MINUTE).await;
    assert!(old.iter().all(|segment| world.copies_of(segment) >= COPIES));
    assert!(new.iter().all(|segment| world.copies_of(segment) == 0));
    world.kill(4);
    sleep(MINUTE).await;
    assert!(old.iter().all(|segment| world.copies_of(segment) >= COPIES));
    world.traffic.lock().as_mut().unwrap().stopped_voter = None;
    world.mend();
    sleep(MINUTE / 4).await;
    assert!(old.iter().all(|segment| world.copies_of(segment) == 0));
}

#[tokio::test(start_paused = true)]
async fn what_a_voter_has_logged_after_its_nodes_death_stays_once_it_is_silent_too() {
    let world = World::found_on(SeedableRng::seed_from_u64(0), 7, false, Some(Traffic::default())).await;
    let writer = node(&world, 6);
    let old = load(&writer, "old").await;
    world.traffic.lock().as_mut().unwrap().orphaned_voter = Some(4);
    world.kill(4);
    sleep(MINUTE).await;
    drop_name(&writer, "old").await;
    let new = load(&writer, "new").await;
    sleep(MINUTE).await;
    assert!(old.iter().all(|segment| world.copies_of(segment) == 0));
    world.traffic.lock().as_mut().unwrap().orphaned_voter = None;
    drop_name(&writer, "new").await;
    sleep(MINUTE).await;
    assert!(new.iter().all(|segment| world.copies_of(segment) >= COPIES));
}

/// As a recovery reads them.
pub fn all_keys(world: &World) -> Outcome {
    let mut keys = world.catalog.lock().run(&Transaction::default().read(Read::Prefix, "")).unwrap();
    strip_checksums(&mut keys).unwrap();
    keys
}

#[tokio::test(start_paused = true)]
async fn what_a_write_that_a_recovery_found_open_may_commit_elsewhere_keeps_its_copies() {
    for way_out in ["return", "retirement"] {
        let world = loaded(7).await;
        let replaced = load(&node(&world, 0), "old").await;
        let _source = node(&world, 6).manifests.lookup("old").await.unwrap();
        drop_name(&node(&world, 0), "old").await;
        let (_elsewhere, mut staged) = stage(&node(&world, 6), "elsewhere").await;
        let (here, of_here) = stage(&node(&world, 0), "here").await;
        staged.extend(of_here);
        let (refused, of_refused) = stage(&node(&world, 0), "refused").await;
        refused.fail("a mistake").await;
        world.kill(6);
        let recovery = undecided::note(&all_keys(&world)).unwrap();
        let recovery = recovery.put(record::LOSSLESS_RECOVERY, &(0u64, 1u64)).put(record::EPOCH, &1u64);
        world.catalog.lock().run(&with_checksums(recovery)).unwrap();
        here.discard().await;
        sleep(MINUTE).await;
        let kept = Vec::from_iter(staged.iter().map(|staged| staged.segment).chain(replaced));
        let copies = |segment| (0..6).filter(|index| world.segments_on(*index).contains(segment)).count();
        for index in 1..6 {
            world.harm(index, |machine| machine.disk.clear());
            sleep(MINUTE).await;
            assert!(kept.iter().all(|segment| copies(segment) >= COPIES), "after the loss of disk {index}");
        }
        assert!(of_refused.iter().all(|staged| copies(&staged.segment) == 0));
        match way_out {
            "return" => world.mend(),
            _ => retire(&node(&world, 0).catalog, &address(6)).await.unwrap(),
        }
        sleep(MINUTE).await;
        assert!(kept.iter().all(|segment| copies(segment) == 0), "{way_out}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_inventory_finds_the_names_of_an_earlier_catalog_that_lack_files_though_no_node_has_a_view() {
    let world = loaded(5).await;
    let holed = load(&node(&world, 0), "holed").await[0];
    load(&node(&world, 0), "dropped").await;
    let earlier = all_keys(&world);
    drop_name(&node(&world, 0), "dropped").await;
    sleep(MINUTE).await;
    healthy(&world).await;
    world.nodes().into_iter().for_each(|index| world.kill(index));
    world.nodes().into_iter().for_each(|index| world.harm(index, |machine| drop(machine.disk.remove(&holed))));
    world.cut_from_catalog(&world.nodes());
    (0..3).for_each(|index| world.start(index));
    sleep(MINUTE).await;
    let found = inventory::take(&earlier, Vec::new(), &*world.unlisted_machine()).await.unwrap();
    assert_eq!(found.lost, ["dropped", "holed"]);
    assert_eq!(found.silent, [address(3), address(4)].into());
}
