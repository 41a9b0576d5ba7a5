//! Nodes that waive their leases, because they leave or limp.

use std::time::Duration;

use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::client::{self, NAMES, write};
use super::world::World;
use super::{HEALS_WITHIN, healthy, paused_runtime};
use crate::catalog::record::Fitness;
use crate::control::fitness::{leave, watch_for_limping};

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

#[tokio::test(start_paused = true)]
async fn a_node_with_lossy_links_steps_aside_unless_all_have_them() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 6, false).await;
    let nodes = Vec::from_iter((0..6).map(|index| world.serving(index).unwrap()));
    for node in &nodes {
        node.context.spawn(watch_for_limping(node.catalog.clone(), node.peers.clone(), node.links.clone()));
    }
    for (lossy, aside) in [(4..5, vec![4]), (0..0, vec![]), (0..6, vec![])] {
        (0..6).for_each(|index| world.harm(index, |machine| machine.is_lossy = lossy.contains(&index)));
        sleep(Duration::from_secs(30)).await;
        for _ in 0..30 {
            assert_eq!(Vec::from_iter((0..6).filter(|&index| nodes[index].catalog.cached(|_| true).is_none())), aside);
            sleep(Duration::from_secs(1)).await;
        }
    }
}
