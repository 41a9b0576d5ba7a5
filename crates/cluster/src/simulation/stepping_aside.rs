//! Nodes that waive their leases, because they leave or limp.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::client::{self, NAMES, write};
use super::world::World;
use super::{HEALS_WITHIN, healthy, paused_runtime};
use crate::catalog::record::Fitness;
use crate::control::fitness::{leave, watch_for_limping};

/// Without the pause that its client makes.
const WRITE_TAKES_MAX: Duration = Duration::from_millis(150);

#[tokio::test(start_paused = true)]
async fn no_write_waits_for_a_node_that_has_left() {
    for leaver in 0..5 {
        let world = World::found_with(SeedableRng::seed_from_u64(0), 5, false).await;
        sleep(Duration::from_secs(5)).await;
        leave(&world.serving(leaver).unwrap().catalog).await;
        world.kill(leaver);
        let began = Instant::now();
        write(&world, (leaver + 1) % 5, NAMES[0]).await;
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
        assert_eq!(client::read(&world, (leaver + 2) % 5, NAMES[0], Duration::ZERO).await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_leaves_is_soon_replaced() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 7, false).await;
    for _ in 0..2 {
        sleep(Duration::from_secs(3)).await;
        let witness = world.nodes().into_iter().find_map(|node| world.serving(node)).unwrap();
        witness.catalog.refresh().await.unwrap();
        let controller = witness.catalog.controller_seen().unwrap().address.unwrap().parse().unwrap();
        let node = world.serving(controller).expect("the controller is alive");
        leave(&node.catalog).await;
        assert!(!node.catalog.view().is_up());
        world.kill(controller);
    }
}

/// In a wild run transactions come twice and late, so a waiver can arrive when its node has a lease again.
#[test]
fn no_read_is_stale_while_nodes_waive_their_leases_and_take_them_again() {
    for seed in 0..60 {
        println!("seed {seed}");
        paused_runtime().block_on(async {
            let world = World::found_with(SeedableRng::seed_from_u64(seed), 5, true).await;
            let clients = client::start(&world);
            for _ in 0..20 {
                let index = world.any_node();
                let Some(node) = world.serving(index) else { continue };
                let fitness = if world.draw(0..2) == 0 { Fitness::Limping } else { Fitness::Leaving };
                node.catalog.set_fitness(fitness);
                world.pass_time(0..4000).await;
                match fitness {
                    Fitness::Leaving => world.kill(index),
                    _ => node.catalog.set_fitness(Fitness::Fit),
                }
                world.mend();
                world.pass_time(0..4000).await;
            }
            assert!(timeout(HEALS_WITHIN, healthy(&world)).await.is_ok());
            clients.stop().await;
            world.history.lock().check();
        });
    }
}

/// Six nodes that step aside if they limp, in so many zones.
async fn watchful(zones: usize) -> Arc<World> {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 6, false).await;
    for index in (0..6).filter(|_| zones > 0) {
        world.kill(index);
        world.harm(index, |machine| machine.zone = Some((index % zones).to_string()));
        world.start(index);
        sleep(Duration::from_secs(20)).await;
    }
    (0..6).for_each(|index| watch(&world, index));
    world
}

fn watch(world: &World, index: usize) {
    let node = world.serving(index).unwrap();
    node.context.spawn(watch_for_limping(node.catalog.clone(), node.peers.clone(), node.links.clone()));
}

/// For half a minute.
async fn check_aside(world: &World, aside: &[usize]) {
    for _ in 0..30 {
        let is_aside = |index: &usize| world.serving(*index).unwrap().catalog.cached(|_| true).is_none();
        assert_eq!(Vec::from_iter((0..6).filter(is_aside)), aside);
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_lossy_links_steps_aside_unless_all_have_them() {
    let world = watchful(0).await;
    for (lossy, aside) in [(4..5, vec![4]), (0..0, vec![]), (0..6, vec![])] {
        (0..6).for_each(|index| world.harm(index, |machine| machine.is_lossy = lossy.contains(&index)));
        sleep(Duration::from_secs(30)).await;
        check_aside(&world, &aside).await;
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_zones_with_lossy_links_between_them_one_steps_aside() {
    let world = watchful(3).await;
    for (far, aside) in [(Some("2"), vec![2, 5]), (None, vec![]), (Some("1"), vec![1, 4]), (None, vec![])] {
        for index in [0, 3] {
            world.harm(index, |machine| machine.lossy_zone = far.map(str::to_owned));
        }
        sleep(Duration::from_secs(40)).await;
        check_aside(&world, &aside).await;
    }
    // If all links of a zone are lossy, that is the one, whatever its name.
    [0, 3].into_iter().for_each(|index| world.harm(index, |machine| machine.is_lossy = true));
    sleep(Duration::from_secs(30)).await;
    check_aside(&world, &[0, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_slow_disk_steps_aside_unless_all_have_one() {
    let world = watchful(0).await;
    for (slow, aside) in [(4..5, vec![4]), (0..0, vec![]), (0..6, vec![])] {
        let takes = |index| Duration::from_secs(if slow.contains(&index) { 2 } else { 0 });
        (0..6).for_each(|index| world.harm(index, |machine| machine.probes_take = takes(index)));
        sleep(Duration::from_secs(30)).await;
        check_aside(&world, &aside).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_waits_for_a_node_behind_a_cut_link_and_neither_end_steps_aside() {
    for far in 1..6 {
        let world = watchful(0).await;
        world.cuts.lock().extend([(0, far), (far, 0)]);
        check_aside(&world, &[]).await;
        for writes in 1..=3 {
            let began = Instant::now();
            let paused = write(&world, 0, NAMES[0]).await;
            let took = began.elapsed() - paused;
            assert!(took < WRITE_TAKES_MAX, "{took:?} for write {writes}");
            let read = async |node| client::read(&world, node, NAMES[0], Duration::ZERO).await.unwrap();
            assert_eq!(read(far).await, read(0).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_take_no_calls_step_aside_and_lose_their_shards_until_they_do() {
    let world = watchful(0).await;
    let mut writes = 0;
    for (closed, firewalls) in [(vec![3], 1), (vec![], 1), (vec![1, 2], 2), (vec![], 1), (vec![1, 2], 1), (vec![], 1)] {
        (0..6).for_each(|index| {
            world.harm(index, |machine| machine.firewall = closed.contains(&index).then_some(index % firewalls))
        });
        sleep(Duration::from_secs(45)).await;
        check_aside(&world, &closed).await;
        let began = Instant::now();
        let paused = write(&world, 0, NAMES[0]).await;
        let took = began.elapsed() - paused;
        assert!(took < WRITE_TAKES_MAX, "{took:?} beside {closed:?}");
        writes += 1;
        assert_eq!(client::read(&world, 0, NAMES[0], Duration::ZERO).await.unwrap().len(), writes);
        let map = world.serving(0).unwrap().catalog.view().map;
        assert_eq!(map.members.keys().filter(|node| !map.holds_shards(**node)).count(), closed.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_takes_no_calls_stays_up_if_no_write_could_do_without_it() {
    for nodes in [3, 4] {
        let world = World::found_with(SeedableRng::seed_from_u64(0), nodes, false).await;
        (0..nodes).for_each(|index| watch(&world, index));
        (2..nodes).for_each(|index| world.harm(index, |machine| machine.firewall = Some(0)));
        for _ in 0..60 {
            sleep(Duration::from_secs(1)).await;
            assert!(world.serving(2).unwrap().catalog.view().map.up().count() >= 3, "of {nodes}");
        }
    }
}
