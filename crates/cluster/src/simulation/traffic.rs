//! What the catalog sends must grow little faster than the nodes. `NODES=1000 cargo test … -- --nocapture` prints the counts.

use std::time::Duration;

use rand::SeedableRng;
use tokio::time::sleep;

use super::client::{NAMES, write};
use super::paused_runtime;
use super::world::{Traffic, World};

/// For a calm minute, for one with a load of all shards, and for one in which two nodes are lost and their shards move.
fn traffic(nodes: usize) -> [Traffic; 3] {
    paused_runtime().block_on(async {
        let world = World::found_with_shards(SeedableRng::seed_from_u64(0), nodes, 4 * nodes as u32, false).await;
        let minute = async |event: &dyn Fn()| {
            *world.traffic.lock() = Traffic::default();
            event();
            sleep(Duration::from_secs(60)).await;
            let traffic = std::mem::take(&mut *world.traffic.lock());
            println!("{nodes} nodes: {traffic:?}");
            traffic
        };
        sleep(Duration::from_secs(30)).await;
        let load = || {
            let world = world.clone();
            tokio::spawn(async move { write(&world, 0, NAMES[0]).await });
        };
        let lose = || [nodes / 2, nodes - 1].into_iter().for_each(|node| world.kill(node));
        [minute(&|| ()).await, minute(&load).await, minute(&lose).await]
    })
}

#[test]
fn the_catalog_sends_each_node_little_more_in_a_much_larger_cluster() {
    let nodes = std::env::var("NODES").map_or(200, |nodes| nodes.parse().unwrap());
    // What does grow is the three bytes for each shard whose work is handed over.
    for (small, large) in traffic(50).into_iter().zip(traffic(nodes)) {
        assert!(large.catalog_bytes / nodes as u64 <= small.catalog_bytes / 50 * 5 / 4, "{large:?} against {small:?}");
    }
}
