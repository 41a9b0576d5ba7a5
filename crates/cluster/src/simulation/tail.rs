//! Two silent nodes, aimed at every link of one read: a read waits for each of them once.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::SeedableRng;
use tokio::time::{Instant, sleep};

use super::client::{NAMES, read, write};
use super::paused_runtime;
use super::world::World;
use crate::NodeId;
use crate::catalog::record;

/// Two waits of 450 ms, and the messages.
const READ_WITHIN: Duration = Duration::from_millis(1200);
const ROUNDS: usize = 150;

#[test]
fn a_read_waits_once_for_each_silent_node() {
    paused_runtime().block_on(async {
        let world = World::found_with_shards(SeedableRng::seed_from_u64(0), 26, 26, false).await;
        let mut waits = Vec::new();
        for _ in 0..ROUNDS {
            sleep(Duration::from_secs(8)).await;
            // The manifest is new, so nearly every node has to fetch it.
            write(&world, world.any_node(), NAMES[0]).await;
            let reader = world.any_node();
            let suspects = Vec::from_iter(links(&world, reader).await);
            let victims = [0, 1].map(|_| suspects[world.draw(0..suspects.len() as u64) as usize]);
            victims.into_iter().for_each(|victim| world.pause(victim));
            let began = Instant::now();
            read(&world, reader, NAMES[0], Duration::ZERO).await.expect("two losses refuse no read");
            waits.push(began.elapsed());
            world.mend();
        }
        waits.sort();
        let slow = waits.iter().filter(|wait| **wait > READ_WITHIN).count();
        println!("median {:?}, longest {:?}, {slow} too slow", waits[ROUNDS / 2], waits[ROUNDS - 1]);
        assert_eq!(slow, 0);
    });
}

/// The nodes that a read goes through first: its relays, and those through which each group gets the manifest.
async fn links(world: &World, reader: usize) -> BTreeSet<usize> {
    let node = world.serving(reader).expect("all nodes serve");
    let view = node.catalog.view();
    let binding = node.catalog.binding(&record::name_key(NAMES[0])).await.unwrap();
    let manifest = binding.and_then(|binding| binding.hold).expect("it has been written").id;
    let mut links: Vec<NodeId> = view.map.holders_of(&manifest).to_vec();
    for group in BTreeSet::from_iter(view.map.members.values().map(|member| member.group)) {
        links.extend(node.peers.relays(&view, group).into_iter().take(2));
        links.push(view.map.group(group, manifest.0.scatter())[0]);
    }
    links.into_iter().map(|link| view.map.address(link).parse().unwrap()).filter(|link| *link != reader).collect()
}
