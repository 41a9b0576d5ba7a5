//! That the random faults meet shards which change hands, as the world's pretended paces are meant to ensure.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::world::World;
use super::{client, paused_runtime, rounds};
use crate::placement::Map;

/// A hand-over exchanges a shard's first two holders, and moves no copy.
fn has_hand_over(before: &Map, now: &Map) -> bool {
    (0..now.shard_count()).any(|shard| match (before.holders(shard), now.holders(shard)) {
        ([giver, taker, kept @ ..], [first, second, rest @ ..]) => (first, second, rest) == (taker, giver, kept),
        _ => false,
    })
}

/// Returns when a node learns of one while another is paused or does not serve.
async fn hand_over_amid_a_fault(world: &World) {
    let mut maps = BTreeMap::new();
    loop {
        sleep(Duration::from_millis(250)).await;
        let is_away = |index| world.serving(index).is_none() || world.machines.lock()[index].is_paused;
        let has_fault = world.nodes().into_iter().any(is_away);
        for index in world.nodes() {
            let before = maps.remove(&index);
            let Some(node) = world.serving(index) else { continue };
            let now = node.catalog.view().map;
            if has_fault && before.is_some_and(|before: Arc<Map>| has_hand_over(&before, &now)) {
                return;
            }
            maps.insert(index, now);
        }
    }
}

#[test]
fn shards_are_handed_over_amid_the_random_faults() {
    let has_one = |seed: &u64| {
        paused_runtime().block_on(async {
            let world = World::found(*seed).await;
            let _clients = client::start(&world);
            tokio::select! {
                biased;
                () = hand_over_amid_a_fault(&world) => true,
                () = rounds(&world) => false,
            }
        })
    };
    let seeds = Vec::from_iter((0..30).filter(has_one));
    println!("seeds with one: {seeds:?}");
    assert!(seeds.len() >= 3);
}
