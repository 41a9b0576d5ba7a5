//! Every kind of fault, beside joins and retirements, with the disks themselves watched throughout.
//!
//! No node may remove a copy of a named segment if that leaves fewer than three, and no node may call the cluster whole
//! while one has fewer. A write that stays open, as a temporary table's does, must keep its copies too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::catalogs::{Contents, MISHAPS, Mishap, spoil};
use super::client::{self, NAMES};
use super::leases::start_twin;
use super::world::{World, address, machine_at};
use super::{CALM_BETWEEN_ROUNDS, HEALS_WITHIN, ROUNDS};
use super::{await_copies, await_tidy, describe, for_each_seed, healthy, paused_runtime};
use crate::catalog::record;
use crate::control::retirement::retire;
use crate::node::Node;
use crate::placement::COPIES;
use crate::{Place, Segment, Write};

/// So many survive two losses.
const NODES_MIN: usize = 5;
/// It shows `journal/bugs/read_passes_two_seconds_beside_a_crash_loop_and_a_stalled_disk.md`, and has tests of its own.
const SLOW_READ: u64 = 95;

#[test]
fn copies_are_kept_and_health_is_true_under_faults_of_every_kind() {
    for_each_seed(|seed| if seed == SLOW_READ { 0 } else { simulate(seed, false) });
    assert_eq!(simulate(0, false), simulate(0, false));
}

#[test]
fn copies_are_kept_while_retiring_nodes_empty_their_stores() {
    for_each_seed(|seed| if seed == SLOW_READ { 0 } else { simulate(seed, true) });
}

#[test]
#[should_panic = "a read took 2.0"]
fn a_read_takes_under_two_seconds_beside_a_crash_loop_and_a_stalled_disk() {
    simulate(SLOW_READ, false);
}

#[test]
#[should_panic = "a read took 2.0"]
fn so_it_does_where_retiring_nodes_empty_their_stores() {
    simulate(SLOW_READ, true);
}

fn simulate(seed: u64, empties_stores: bool) -> u64 {
    println!("seed {seed}");
    paused_runtime().block_on(async {
        let founders = if seed % 32 == 31 { 26 } else { NODES_MIN + seed as usize % 5 };
        let world = World::found_with(SeedableRng::seed_from_u64(seed), founders, seed.is_multiple_of(3)).await;
        *world.empties_stores.lock() = empties_stores;
        world.history.lock().slow_reads = Some(vec![]);
        let old = catalog_between_two_appends(&world).await;
        let clients = client::start(&world);
        let rounds = async {
            for _ in 0..ROUNDS {
                sleep(CALM_BETWEEN_ROUNDS).await;
                let open = OpenWrite::begin(&world).await;
                let twins = break_things(&world).await;
                await_copies(&world).await;
                twins.iter().for_each(|twin| twin.context.stop.cancel());
                mend(&world, if empties_stores { &twins } else { &[] }).await;
                if let Some(open) = open {
                    open.await_copies(&world).await;
                }
                if world.is_wild {
                    falsify_catalog(&world, &old).await;
                    mend(&world, &[]).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = rounds => {}
            () = watch(&world) => {}
        }
        clients.stop().await;
        await_tidy(&world).await;
        await_copies(&world).await;
        client::read_everywhere(&world).await;
        world.history.lock().check();
        // Last, so that a seed which is expected to miss this still holds all else.
        let slowest = world.history.lock().slow_reads.iter().flatten().max().copied();
        assert!(slowest.is_none(), "a read took {:?}", slowest.unwrap_or_default());
        world.digest()
    })
}

fn version(catalog: &Contents) -> Option<record::Revision> {
    catalog.get(&record::name_key(NAMES[0])).map(|stored| stored.stamp)
}

async fn catalog_between_two_appends(world: &Arc<World>) -> Contents {
    let append = async || {
        let before = version(&world.catalog.lock());
        while version(&world.catalog.lock()) == before {
            client::write(world, 0, NAMES[0]).await;
        }
    };
    append().await;
    let old = world.catalog.lock().clone();
    append().await;
    old
}

/// Harms two nodes, and gives the twins that it has started.
async fn break_things(world: &Arc<World>) -> Vec<Arc<Node>> {
    let mut victims = world.victims();
    victims.dedup();
    let mut twins = Vec::new();
    for victim in victims {
        change_members(world, victim).await;
        world.pass_time(0..3000).await;
        let Some(node) = world.serving(victim) else { continue };
        let fault = world.draw(0..13);
        println!("{:?}: fault {fault} on node {victim}", world.age());
        match fault {
            0 => world.pause(victim),
            1 => world.kill(victim),
            2 => world.wipe(victim),
            3 => world.restore_old_disk(victim),
            4 => world.damage(victim),
            5 => world.fill_disk(victim),
            6 => world.fail_disk(victim),
            7 => world.stall_disk(victim),
            8 => world.crash_again_and_again(victim),
            9 => {
                world.damage(victim);
                world.fill_disk(victim);
            }
            10 => {
                world.wipe(victim);
                world.start(victim);
            }
            11 => world.stall_writes(victim),
            _ => {
                world.harm(victim, |_| ());
                twins.push(start_twin(world, &node).0);
            }
        }
        change_members(world, victim).await;
    }
    world.pass_time(0..30_000).await;
    twins
}

async fn change_members(world: &Arc<World>, victim: usize) {
    let (change, index) = (world.draw(0..12), world.any_node());
    let Some(node) = world.serving(world.any_node()) else { return };
    let retiring = async |index| {
        let Ok(view) = node.catalog.refresh().await else { return };
        if view.map.members.len() - view.state.retiring.len() > NODES_MIN {
            println!("{:?}: node {index} retires", world.age());
            drop(retire(&node.catalog, &address(index)).await);
        }
    };
    match change {
        0 => world.add_node(),
        1 => world.add_clone(index),
        2 => drop(node.context.stop.run_until_cancelled(retiring(index)).await),
        3 => drop(node.context.stop.run_until_cancelled(retiring(victim)).await),
        _ => {}
    }
}

/// Puts a false catalog in the true one's place for a while. Nodes restart meanwhile, and if it is empty, one does so on
/// an empty disk, as a wiped seed would.
async fn falsify_catalog(world: &Arc<World>, old: &Contents) {
    let mishap = MISHAPS[world.draw(0..MISHAPS.len() as u64) as usize];
    println!("{:?}: the catalog is {mishap:?}", world.age());
    let spoilt = world.catalog.lock().clone();
    let false_one = spoil(spoilt, old, mishap).await;
    let false_version = version(&false_one);
    let true_one = std::mem::replace(&mut *world.catalog.lock(), false_one);
    world.pass_time(0..10_000).await;
    match mishap {
        Mishap::Emptied | Mishap::KeysDeleted => world.wipe(world.nodes()[0]),
        _ => world.kill(world.any_node()),
    }
    world.mend();
    world.pass_time(0..30_000).await;
    // An enactment that was on its way may have put the damaged name right. The other catalog is then an old one.
    let is_put_right =
        matches!(mishap, Mishap::NameMissing | Mishap::NameAsBefore) && version(&world.catalog.lock()) != false_version;
    if !is_put_right {
        *world.catalog.lock() = true_one;
    }
    sleep(Duration::from_secs(5)).await;
}

/// Ends every fault, and starts again each process that exits, until the cluster is whole.
async fn mend(world: &Arc<World>, stopped_twins: &[Arc<Node>]) {
    let began = Instant::now();
    world.mend();
    while timeout(HEALS_WITHIN / 4, healthy(world)).await.is_err() {
        assert!(began.elapsed() < HEALS_WITHIN, "the cluster did not heal: {}", describe(world).await);
        for twin in stopped_twins {
            replace_if_admitted(world, twin).await;
        }
        world.mend();
    }
    await_copies(world).await;
}

/// A twin has an empty folder, so it joins as a new member if it outlasts a node that retires. That member needs a process too.
async fn replace_if_admitted(world: &Arc<World>, twin: &Node) {
    let address = &twin.context.settings.address;
    let Some(node) = world.nodes().into_iter().find_map(|node| world.serving(node)) else { return };
    let map = node.catalog.view().map;
    if !world.nodes().contains(&machine_at(address)) && map.find(address).is_some_and(|id| !map.members[&id].retiring) {
        println!("{:?}: the twin of node {address} had joined, and is replaced", world.age());
        world.bring_back(machine_at(address));
    }
}

/// Holds removals and health to what is on the disks.
async fn watch(world: &World) {
    let named = async |node: &Node| {
        let view = node.catalog.refresh().await.ok()?;
        Some(super::trees::readably_named(node, &view).await.0)
    };
    let copies = |segment| world.machines.lock().iter().filter(|it| it.disk.contains_key(&segment)).count();
    let look = async |node: &Node| {
        // Before the names are read, since a paused node gives those late.
        let thinned = world.thinned.lock().clone();
        let (began, before) = (Instant::now(), named(node).await?);
        let thinned = thinned.intersection(&before).next();
        assert!(thinned.is_none(), "a node removed one of the last copies of {thinned:?}");
        let health = node.monitor.health().await.ok()?;
        let short = BTreeSet::from_iter(before.into_iter().filter(|&segment| copies(segment) < COPIES));
        if health.under_replicated == 0 && !short.is_empty() && *world.disturbed.lock() < began {
            let missed = named(node).await?.intersection(&short).next().copied();
            assert!(missed.is_none(), "{:?}: all is said to be well, while {missed:?} lacks a copy", world.age());
        }
        Some(())
    };
    loop {
        world.pass_time(0..4000).await;
        if let Some(node) = world.serving(world.any_node()) {
            node.context.stop.run_until_cancelled(look(&node)).await;
        }
    }
}

/// A segment that no name lists.
struct OpenWrite {
    node: Arc<Node>,
    write: Write,
    segment: Segment,
}

impl OpenWrite {
    async fn begin(world: &World) -> Option<OpenWrite> {
        let node = world.serving(world.any_node())?;
        let staging = async {
            let write = node.committer.begin("temporary", Bytes::new()).await.ok()?;
            let staged = node.replicator.stage_bytes(write.id(), Place::Shard(0), "rows".into()).await.ok()?;
            Some(OpenWrite { node: node.clone(), write, segment: staged.segment() })
        };
        node.context.stop.run_until_cancelled(staging).await?
    }

    async fn await_copies(self, world: &World) {
        let began = Instant::now();
        let is_open = || !self.node.context.stop.is_cancelled() && !self.write.is_lost();
        while is_open() && world.copies_of(&self.segment) < COPIES {
            assert!(began.elapsed() < HEALS_WITHIN, "an open write's copies stay missing");
            sleep(Duration::from_secs(1)).await;
        }
    }
}
