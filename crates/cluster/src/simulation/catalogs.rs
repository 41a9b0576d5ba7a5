//! Catalogs that must not be believed: emptied, another cluster's, damaged, or old.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tokio::time::{sleep, timeout};

use super::client::{self, NAMES, read, write};
use super::world::{World, address};
use super::{HEALS_WITHIN, await_tidy, healthy, paused_runtime};
use crate::catalog::notice::Notice;
use crate::catalog::record::{self, Heartbeat, WriteRecord, WriteState};
use crate::catalog::{Keys, Stored, Transaction};
use crate::encoding::{decode, encode};
use crate::transport::message::{Envelope, Request, Responder};
use crate::{Error, Segment};

const TABLE: &str = NAMES[0];

pub type Contents = BTreeMap<String, Stored>;

#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    Emptied,
    KeysDeleted,
    Foreign,
    Old,
    NameMissing,
    NameAsBefore,
    MapAltered,
}

pub const MISHAPS: [Mishap; 7] = {
    use Mishap::*;
    [Emptied, KeysDeleted, Foreign, Old, NameMissing, NameAsBefore, MapAltered]
};

async fn five_nodes(seed: u64) -> Arc<World> {
    World::found_with(SeedableRng::seed_from_u64(seed), 5, false).await
}

/// Five nodes whose table has had two appends, and their catalog as it was between the two.
async fn after_two_appends(seed: u64) -> (Arc<World>, Contents) {
    let world = five_nodes(seed).await;
    write(&world, 0, TABLE).await;
    await_tidy(&world).await;
    let old = world.catalog.lock().clone();
    write(&world, 1, TABLE).await;
    await_tidy(&world).await;
    (world, old)
}

pub async fn spoil(mut catalog: Contents, old: &Contents, mishap: Mishap) -> Contents {
    let name = record::name_key(TABLE);
    match mishap {
        Mishap::Emptied => catalog.clear(),
        Mishap::KeysDeleted => catalog.retain(|key, _| key == record::TICK),
        Mishap::Foreign => {
            let other = five_nodes(u64::MAX).await;
            other.nodes().into_iter().for_each(|node| other.kill(node));
            catalog = other.catalog.lock().clone();
        }
        Mishap::Old => catalog = old.clone(),
        Mishap::NameMissing => drop(catalog.remove(&name)),
        Mishap::NameAsBefore => drop(catalog.insert(name.clone(), old[&name].clone())),
        Mishap::MapAltered => {
            let map = catalog.get_mut(record::MAP).unwrap();
            let mut value = map.value.to_vec();
            value[map.value.len() / 2] ^= 1;
            (map.value, map.stamp) = (value.into(), map.stamp + 1);
        }
    }
    // Any write makes the nodes read the state again.
    if catalog.contains_key(record::MAP) && !matches!(mishap, Mishap::Foreign | Mishap::Old) {
        catalog.run(&Transaction::default().set(&format!("{}nothing", record::SUPERSEDED), None)).unwrap();
    }
    catalog
}

fn files(world: &World) -> Vec<BTreeSet<Segment>> {
    world.nodes().into_iter().map(|node| world.segments_on(node)).collect()
}

fn restart_all(world: &Arc<World>) {
    world.nodes().into_iter().for_each(|node| world.kill(node));
    world.mend();
}

async fn await_two_appends(world: &Arc<World>) {
    world.mend();
    assert!(timeout(HEALS_WITHIN, healthy(world)).await.is_ok(), "the cluster did not heal");
    for node in world.nodes() {
        assert_eq!(read(world, node, TABLE, Duration::ZERO).await.map(|numbers| numbers.len()), Some(2));
    }
}

#[test]
fn nothing_is_deleted_or_answered_by_a_false_catalog_and_the_true_one_brings_all_back() {
    for (seed, mishap) in (0..).zip(MISHAPS.repeat(4)) {
        println!("seed {seed}: {mishap:?}");
        paused_runtime().block_on(async {
            let (world, old) = after_two_appends(seed).await;
            let (true_one, before) = (world.catalog.lock().clone(), files(&world));
            let mut false_one = spoil(true_one.clone(), &old, mishap).await;
            *world.catalog.lock() = false_one.clone();
            if seed.is_multiple_of(2) {
                restart_all(&world);
            }
            sleep(Duration::from_secs(120)).await;
            assert_eq!(files(&world), before);
            for node in world.nodes().into_iter().filter_map(|node| world.serving(node)) {
                let answer = node.manifests.lookup(TABLE).await.map(drop);
                assert!(matches!(&answer, Err(Error::Unreachable(why)) if why.contains("; ")), "{answer:?}");
            }
            let mut now = std::mem::replace(&mut *world.catalog.lock(), true_one);
            if matches!(mishap, Mishap::Emptied | Mishap::KeysDeleted | Mishap::Foreign) {
                drop([&mut now, &mut false_one].map(|catalog| catalog.remove(record::TICK)));
                assert!(now == false_one, "a catalog that is not the cluster's was written to");
            }
            await_two_appends(&world).await;
        });
    }
}

#[test]
fn the_promises_hold_under_load_while_the_catalog_is_false() {
    for (seed, mishap) in (0..).zip(MISHAPS.repeat(3)) {
        println!("seed {seed}: {mishap:?}");
        paused_runtime().block_on(async {
            let world = World::found_with(SeedableRng::seed_from_u64(seed), 5, true).await;
            while !world.catalog.lock().contains_key(&record::name_key(TABLE)) {
                write(&world, 0, TABLE).await;
            }
            let old = world.catalog.lock().clone();
            let clients = client::start(&world);
            world.pass_time(20_000..40_000).await;
            let spoilt = world.catalog.lock().clone();
            let false_one = spoil(spoilt, &old, mishap).await;
            let true_one = std::mem::replace(&mut *world.catalog.lock(), false_one);
            world.pass_time(0..30_000).await;
            world.kill(world.any_node());
            world.mend();
            sleep(Duration::from_secs(30)).await;
            *world.catalog.lock() = true_one;
            sleep(Duration::from_secs(5)).await;
            world.mend();
            assert!(timeout(HEALS_WITHIN, healthy(&world)).await.is_ok(), "the cluster did not heal");
            clients.stop().await;
            await_tidy(&world).await;
            client::read_everywhere(&world).await;
            world.history.lock().check();
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_saw_less_does_not_build_on_an_old_catalog_until_its_epoch_is_raised() {
    let (world, old) = after_two_appends(0).await;
    *world.catalog.lock() = old;
    world.wipe(4);
    sleep(Duration::from_secs(5)).await;
    world.mend();
    sleep(Duration::from_secs(60)).await;
    assert!(world.serving(4).is_none());

    world.catalog.lock().run(&Transaction::default().put(record::EPOCH, &1u64)).unwrap();
    world.mend();
    sleep(Duration::from_secs(60)).await;
    for node in world.nodes() {
        assert!(world.serving(node).unwrap().catalog.binding(&record::name_key(TABLE)).await.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_ends_when_its_catalog_is_found_to_be_behind() {
    let (world, _) = after_two_appends(0).await;
    let node = world.serving(0).unwrap();
    let seen = record::Progress { changes: node.catalog.highest_seen().changes + 1, ..Default::default() };
    world.catalog.lock().run(&Transaction::default().put(record::SEEN, &seen)).unwrap();
    sleep(Duration::from_secs(2)).await;
    assert!(node.manifests.lookup(TABLE).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn the_ledger_is_added_up() {
    let world = five_nodes(0).await;
    let node = world.serving(0).unwrap();
    for number in 0..100 {
        node.committer.update_value("key", None, &|_, _| Ok(Some(encode(&number)))).await.unwrap();
    }
    let key = format!("{}key", record::VALUES);
    sleep(Duration::from_secs(10)).await;
    assert!(node.catalog.fresh_binding(&key).await.unwrap().is_some());
    assert_eq!(node.catalog.highest_seen().changes, 100);
    assert!(world.catalog.lock().starting_with(record::LEDGER_ENTRIES).unwrap().len() <= 32);

    world.catalog.lock().run(&Transaction::default().set(&key, None)).unwrap();
    assert!(node.catalog.fresh_binding(&key).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_failure_that_may_quote_a_row_is_not_said_to_have_left_the_files_of_etcd() {
    let world = five_nodes(0).await;
    let node = world.serving(0).unwrap();
    let failure = WriteRecord {
        name: "capture".into(),
        note: Bytes::new(),
        coordinator: address(0),
        state: WriteState::Failed("bad value: Jane Roe".into()),
        other_keys: Vec::new(),
        may_quote_a_row: false,
    };
    for is_erased in [true, false] {
        let stored = encode(&WriteRecord { may_quote_a_row: !is_erased, ..failure.clone() });
        let key = format!("{}{is_erased}", record::WRITES);
        node.catalog.transact(&Transaction::default().set(&key, Some(stored))).await.unwrap();
        assert_eq!(node.committer.shorten_failures(|reason| &reason[..9]).await, Ok(is_erased));
        node.catalog.transact(&Transaction::default().set(&key, None)).await.unwrap();
        let later = world.serving(1).unwrap().committer.shorten_failures(|reason| &reason[..9]).await;
        assert_eq!(later, Ok(is_erased), "a later purge");
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_node_takes_no_notice_of_the_cluster_that_had_its_address_before() {
    let (world, _) = after_two_appends(0).await;
    world.wipe(4);
    world.cut_from_catalog(&[4]);
    world.start(4);
    let node = world.machines.lock()[4].node.clone().unwrap();
    let notice = Notice { progress: record::Progress { changes: 1000, ..Default::default() }, ..Notice::default() };
    node.answer(Some(&Envelope { cluster: Some(7), address: address(4), sender: None }), Request::Notice(vec![notice]))
        .await;
    world.mend();
    sleep(Duration::from_secs(10)).await;
    await_two_appends(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_twin_that_takes_over_in_the_midst_of_a_heartbeat_leaves_it_without_a_lease() {
    let world = five_nodes(0).await;
    let node = world.serving(0).unwrap();
    let key = record::heartbeat_key(&node.context.settings.address);
    let stamp = || world.catalog.lock()[&key].stamp;
    for round in 0..20 {
        // The heartbeat then needs a second transaction, to read the state.
        world.catalog.lock().run(&Transaction::default().set(&format!("{}nothing", record::SUPERSEDED), None)).unwrap();
        let before = stamp();
        let twin = async {
            while stamp() == before {
                sleep(Duration::from_millis(1)).await;
            }
            let mut heartbeat: Heartbeat = decode(&world.catalog.lock()[&key].value).unwrap();
            heartbeat.process = None;
            world.catalog.lock().run(&Transaction::default().put(&key, &heartbeat)).unwrap().revision
        };
        let (view, taken_at) = tokio::join!(biased; node.catalog.refresh(), twin);
        assert!(view.unwrap().revision < taken_at || stamp() > taken_at, "round {round}: two processes have a lease");
        node.catalog.refresh().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_writers_folder_knows_of_a_change_before_it_is_acknowledged() {
    let world = five_nodes(0).await;
    let node = world.serving(0).unwrap();
    for changes in 1..10 {
        node.committer.update_value("key", None, &|_, _| Ok(Some(encode(&changes)))).await.unwrap();
        let seen = node.context.settings.folder.recall::<record::Seen>("seen").await.unwrap().found();
        assert_eq!(seen.unwrap().progress.changes, changes);
    }
}

/// In a wild run transactions come twice and late.
#[test]
fn a_late_copy_brings_no_removed_value_back() {
    paused_runtime().block_on(async {
        let world = World::found_with(SeedableRng::seed_from_u64(0), 5, true).await;
        let node = world.serving(0).unwrap();
        for key in (0..200).map(|number| number.to_string()) {
            node.committer.update_value(&key, None, &|_, _| Ok(Some("secret".into()))).await.unwrap();
            node.committer.update_value(&key, None, &|_, _| Ok(None)).await.unwrap();
        }
        sleep(Duration::from_secs(60)).await;
        assert_eq!(node.catalog.bindings(record::VALUES).await.unwrap().len(), 0);
    });
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_write_stays_listed_however_many_others_fail() {
    let world = five_nodes(0).await;
    let committer = world.serving(0).unwrap().committer.clone();
    drop(committer.begin("interrupted", "a capture".into()).await.unwrap());
    sleep(Duration::from_secs(10)).await;
    for note in ["a table", "a capture"].repeat(100) {
        committer.begin("refused", note.into()).await.unwrap().fail("a conflict").await;
    }
    sleep(Duration::from_secs(10)).await;
    let records = world.catalog.lock().starting_with(record::WRITES).unwrap();
    let records: Vec<WriteRecord> = records.iter().map(|(_, stored)| decode(&stored.value).unwrap()).collect();
    assert!(records.iter().any(|it| it.name == "interrupted" && matches!(it.state, WriteState::Failed(_))));
    assert_eq!(records.len(), 1 + 2 * 64);
}
