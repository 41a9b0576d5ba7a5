//! Real nodes on a simulated network, catalog and disk, under faults and load, replayable from a seed.
//!
//! One thread runs everything on tokio's paused clock, and one generator draws every delay and fault.
//! Clients append, replace, drop and read throughout, and `history` holds what they saw to the promises.
//! In a *mild* run two nodes at a time are killed, paused or lose their disks, and no read may be refused
//! or slow. In a *wild* run the network and the catalog fail too, and reads must only not be wrong. After
//! either, the disks must come to hold exactly what the catalog names. `transactions` is a second load under the same faults, with or without `trees`,
//! and `keeping` has the faults that last: failed disks, crash loops and retirements. `assortment` draws from all of
//! these at once, with twins, cloned disks and false catalogs. `voting` runs the voters' supervision on a model of etcd.
//! `delegates` aims at those, and `crowds` counts what hundreds of nodes cost the voters.
//!
//! `SEEDS=100..200 cargo test --workspace --lib simulation` chooses the seeds.

mod assortment;
mod bad_files;
mod catalogs;
mod client;
mod cores;
mod crowds;
mod delegates;
mod erasing;
mod forgetting;
mod forks;
mod gates;
mod gathering;
mod hand_overs;
mod history;
mod keeping;
mod laggards;
mod leases;
mod machines;
mod overload;
mod pending;
mod quorum;
mod reading;
mod seeds;
mod senders;
mod shedding;
mod staging;
mod stepping_aside;
mod stranded;
mod traffic;
mod transactions;
mod trees;
mod voting;
mod world;
mod zones;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use self::world::World;
use crate::Place;
use crate::catalog::record::WriteState;
use crate::placement::COPIES;

const SEEDS_BY_DEFAULT: &str = "0..100";
const ROUNDS: usize = 2;
const HEALS_WITHIN: Duration = Duration::from_secs(120);
/// Longer than any reader holds a snapshot, so that each meets the faults of one round only.
const CALM_BETWEEN_ROUNDS: Duration = Duration::from_secs(8);

fn paused_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

/// Returns a digest of all that happened, and when.
fn simulate(seed: u64) -> u64 {
    println!("seed {seed}");
    paused_runtime().block_on(async {
        let world = World::found(seed).await;
        let clients = client::start(&world);
        rounds(&world).await;
        clients.stop().await;
        await_tidy(&world).await;
        client::read_everywhere(&world).await;
        world.history.lock().check();
        world.digest()
    })
}

/// The same faults, under commits of several names.
fn simulate_transactions(seed: u64) -> u64 {
    simulate_tables(seed, false)
}

/// The same, where the tables have their files in lists.
fn simulate_trees(seed: u64) -> u64 {
    simulate_tables(seed, true)
}

fn simulate_tables(seed: u64, has_trees: bool) -> u64 {
    println!("seed {seed}");
    paused_runtime().block_on(async {
        let world = World::found(seed).await;
        let (load, clients) = transactions::Load::start(&world, has_trees);
        rounds(&world).await;
        load.stop(clients).await;
        await_tidy(&world).await;
        load.check().await;
        world.digest()
    })
}

async fn rounds(world: &Arc<World>) {
    for _ in 0..ROUNDS {
        sleep(CALM_BETWEEN_ROUNDS).await;
        round(world).await;
        let healed = timeout(HEALS_WITHIN, healthy(world)).await;
        assert!(healed.is_ok(), "the cluster did not heal: {}", describe(world).await);
        await_copies(world).await;
    }
}

/// Counts every named segment's copies on the disks themselves, whatever the nodes say.
async fn await_copies(world: &World) {
    let counted = timeout(HEALS_WITHIN, async {
        while fewest_copies(world).await.is_none_or(|copies| copies < COPIES) {
            sleep(Duration::from_secs(1)).await;
        }
    });
    assert!(counted.await.is_ok(), "copies stay missing: {}", describe(world).await);
}

/// `None` if no node can tell what is named.
async fn fewest_copies(world: &World) -> Option<usize> {
    let is_spared = |node: &usize| {
        let machine = &world.machines.lock()[*node];
        !(machine.is_paused || machine.is_stalled || machine.is_crashing)
    };
    let node = world.nodes().into_iter().filter(is_spared).find_map(|node| world.serving(node))?;
    let named = trees::named(&node, &node.catalog.refresh().await.ok()?).await?;
    Some(named.iter().map(|segment| world.copies_of(segment)).min().unwrap_or(COPIES))
}

async fn await_tidy(world: &World) {
    let tidied = timeout(HEALS_WITHIN, tidy(world)).await;
    assert!(tidied.is_ok(), "garbage, surplus or running writes were left: {}", describe(world).await);
}

/// Breaks things, waits, and mends them.
async fn round(world: &Arc<World>) {
    match world.draw(0..8) {
        0 => world.add_node(),
        1 => world.retire_one().await,
        _ => {}
    }
    for victim in world.victims() {
        world.pass_time(0..3000).await;
        match world.draw(0..6) {
            0 => world.pause(victim),
            1 => world.kill(victim),
            2 => world.wipe(victim),
            3 => world.restore_old_disk(victim),
            4 => world.damage(victim),
            _ => world.fill_disk(victim),
        }
    }
    for _ in 0..if world.is_wild { world.draw(1..6) } else { 0 } {
        world.pass_time(0..8000).await;
        let node = world.any_node();
        match world.draw(0..7) {
            0 => world.kill(node),
            1 => world.pause(node),
            2 => world.partition(),
            3 => world.cut_from_catalog(&[node]),
            4 => world.cut_from_catalog(&world.nodes()),
            5 => world.nodes().into_iter().for_each(|node| world.kill(node)),
            _ => world.mend(),
        }
    }
    let longest_ms = if world.draw(0..3) == 0 { 40_000 } else { 10_000 };
    world.pass_time(0..longest_ms).await;
    world.mend();
}

async fn healthy(world: &World) {
    loop {
        sleep(Duration::from_secs(1)).await;
        let Some(node) = world.serving(world.any_node()) else { continue };
        let is_well = |health: crate::Health| health.under_replicated == 0 && health.nodes_up == health.nodes;
        if node.monitor.health().await.is_ok_and(is_well)
            && world.nodes().iter().all(|&node| world.serving(node).is_some())
        {
            return;
        }
    }
}

/// Returns when retiring nodes have left, and each disk has what it owes and, but for cached replicated segments,
/// nothing else.
async fn tidy(world: &World) {
    loop {
        sleep(Duration::from_secs(2)).await;
        let Some(node) = world.serving(world.any_node()) else { continue };
        let Ok(view) = node.catalog.refresh().await else { continue };
        let Some(live) = trees::named(&node, &view).await else { continue };
        let is_tidy = |index: usize| {
            let Some(id) = view.map.find(&world::address(index)) else { return false };
            let owed = live.iter().filter(|segment| view.map.holders_of(segment).contains(&id));
            let (owed, here): (BTreeSet<_>, _) = (owed.copied().collect(), world.segments_on(index));
            let is_cached = |segment: &crate::Segment| segment.place() == Place::Replicated && live.contains(segment);
            owed.is_subset(&here) && here.difference(&owed).all(is_cached)
        };
        let have_ended = view.state.writes.values().all(|write| matches!(write.record.state, WriteState::Failed(_)));
        let is_retiring = |index| view.state.retiring.contains(&world::address(index));
        let has_settled = have_ended && !world.nodes().into_iter().any(is_retiring);
        if has_settled && view.state.superseded.is_empty() && world.nodes().into_iter().all(is_tidy) {
            return;
        }
    }
}

async fn describe(world: &World) -> String {
    let Some(node) = world.nodes().into_iter().find_map(|node| world.serving(node)) else {
        return "no node serves".into();
    };
    let statuses = node.monitor.node_statuses().await.into_iter().flatten();
    let lines = statuses.map(|it| {
        format!(
            "\nnode {} is {} with {} shards, and lacks {} copies",
            it.address, it.state, it.shards, it.missing_copies
        )
    });
    format!("the machines are {:?}{}", world.nodes(), lines.collect::<String>())
}

#[test]
fn the_promises_hold_under_faults() {
    for_each_seed(simulate);
}

#[test]
fn commits_of_several_names_are_whole_and_pins_hold_under_faults() {
    for_each_seed(simulate_transactions);
}

#[test]
fn so_they_do_where_tables_are_trees() {
    for_each_seed(simulate_trees);
}

fn for_each_seed(simulate: fn(u64) -> u64) {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| SEEDS_BY_DEFAULT.into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range, such as 0..100");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed: Vec<u64> = seeds.filter(|&seed| std::panic::catch_unwind(|| simulate(seed)).is_err()).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..5 {
        assert_eq!(simulate(seed), simulate(seed));
        assert_eq!(simulate_transactions(seed), simulate_transactions(seed));
        assert_eq!(simulate_trees(seed), simulate_trees(seed));
    }
}
