//! Faults aimed at delegates, and at members that must miss a notice, on clocks that drift.
//!
//! The check is sharper than a client's: at the very instant of each acknowledgement, every node that would answer from its
//! cache must show the change, paused or not.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rand::SeedableRng;
use tokio::time::{sleep, timeout};

use super::crowds::{delegates, replace};
use super::keeping::node;
use super::traffic::Traffic;
use super::world::World;
use super::{for_each_seed, paused_runtime};
use crate::catalog::record;
use crate::placement::LEASE;

const NAME: &str = "table";
/// Two groups.
const NODES: usize = 26;
const WRITER: usize = NODES - 1;

async fn two_groups(seed: u64, is_wild: bool) -> Arc<World> {
    let own_voters = seed.is_multiple_of(2).then(Traffic::default);
    World::found_on(SeedableRng::seed_from_u64(seed), NODES, is_wild, own_voters).await
}

/// Tells whether the write was acknowledged.
async fn write_and_check(world: &World) -> bool {
    let (writer, key) = (node(world, WRITER), record::name_key(NAME));
    let before = world.catalog.lock().get(&key).map_or(0, |stored| stored.stamp);
    if replace(&writer, NAME).await.is_err() {
        return false;
    }
    for (index, node) in world.nodes().into_iter().filter_map(|index| Some((index, world.serving(index)?))) {
        let shown = node.catalog.cached(|_| false).map(|names| names.bindings.get(&key).map_or(0, |it| it.stamp));
        assert!(shown.is_none_or(|stamp| stamp > before), "node {index} would answer the old way");
    }
    true
}

async fn break_things(world: &Arc<World>) {
    for _ in 0..world.draw(2..7) {
        let (delegates, member) = (delegates(world, WRITER), world.draw(0..WRITER as u64) as usize);
        let delegate = delegates[world.draw(0..2) as usize] + usize::from(world.draw(0..4) == 0);
        match world.draw(0..8) {
            0 => world.pause(delegate),
            1 => world.kill(delegate),
            2 => world.harm(delegate, |machine| machine.is_cut_from_voters = true),
            3 => drop(world.serving(member).map(|it| it.catalog.consistent(|_| false).now_or_never().is_some())),
            4 => world.pause(member),
            // It hears of no change. Its delegates' answers come late or twice, and then none.
            _ => {
                world.harm(member, |machine| machine.has_bad_delegates = true);
                world.pass_time(0..8000).await;
                world.cut_from_catalog(&[member]);
            }
        }
        world.pass_time(0..3000).await;
    }
    world.pass_time(0..15_000).await;
    world.mend();
    world.pass_time(3000..12_000).await;
}

fn simulate(seed: u64) -> u64 {
    paused_runtime().block_on(async {
        let world = two_groups(seed, seed.is_multiple_of(3)).await;
        let mut acknowledged = 0;
        let writing = async {
            loop {
                acknowledged += usize::from(write_and_check(&world).await);
                world.pass_time(0..1500).await;
            }
        };
        let breaking = async {
            for _ in 0..2 {
                break_things(&world).await;
            }
        };
        tokio::select! {
            biased;
            () = breaking => {}
            () = writing => {}
        }
        sleep(LEASE).await;
        assert!(write_and_check(&world).await || acknowledged > 0, "nothing was checked");
        world.digest()
    })
}

#[test]
fn no_node_answers_the_old_way_whatever_its_delegates_do() {
    for_each_seed(simulate);
}

#[test]
fn members_keep_their_leases_when_two_delegates_fail() {
    for seed in 0..12 {
        paused_runtime().block_on(async {
            let world = two_groups(seed, false).await;
            world.pass_time(20_000..22_000).await;
            let failed = delegates(&world, WRITER);
            failed.iter().for_each(|&delegate| match seed % 3 {
                0 => world.pause(delegate),
                1 => world.kill(delegate),
                _ => world.harm(delegate, |machine| machine.is_cut_from_voters = true),
            });
            let watching = async {
                loop {
                    for index in world.nodes().into_iter().filter(|index| !failed.contains(index)) {
                        assert!(node(&world, index).catalog.cached(|_| true).is_some(), "seed {seed}, node {index}");
                    }
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let _: Result<(), _> = timeout(Duration::from_secs(60), watching).await;
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_stays_small_and_keeps_all_that_its_node_holds() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 3, false).await;
    let (writer, reader) = (node(&world, 0), node(&world, 1));
    let replace_all = async || {
        for name in 0..150 {
            replace(&writer, &name.to_string()).await.unwrap();
        }
        sleep(2 * LEASE).await;
    };
    replace_all().await;
    let held = reader.catalog.view().state.pins();
    replace_all().await;
    replace_all().await;
    assert_eq!(writer.catalog.view().state.superseded.len(), held.len());
    let bytes = world.catalog.lock()[&record::heartbeat_key("1")].value.len();
    assert!(bytes < 6000, "{bytes} bytes");
    drop(held);
    sleep(2 * LEASE).await;
    assert!(writer.catalog.view().state.superseded.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_bystander_that_restarts_during_a_commit_does_not_answer_the_old_way() {
    let world = two_groups(1, false).await;
    world.harm(2, |machine| machine.has_bad_delegates = true);
    let restarting = async {
        let key = format!("{}{}", record::PROPOSALS, record::name_key(NAME));
        // It is proposed, suspended and resumed, and its last warning then waits for node 2.
        while world.catalog.lock().get(&key).is_none_or(|proposal| proposal.version < 3) {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_millis(100)).await;
        for bystander in 3..WRITER {
            world.kill(bystander);
            world.start(bystander);
        }
        sleep(Duration::from_millis(800)).await;
        world.mend();
    };
    assert!(tokio::join!(biased; write_and_check(&world), restarting).0);
}
