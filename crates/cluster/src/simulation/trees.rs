//! Trees of lists: what a node may collect that has read only a part of them, and what a commit costs the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::client::all_shards;
use super::keeping::{MINUTE, node, rack};
use super::world::{World, machine_at};
use super::{await_copies, await_tidy, healthy};
use crate::catalog::view::View;
use crate::encoding::encode;
use crate::node::Node;
use crate::placement::COPIES;
use crate::{Change, Decision, Draft, Edit, Error, Item, Names, Place, Result, Segment, Shard, Snapshot, WriteId};

/// All that a manifest reaches: its files, and its lists. It shares no code with what repair goes by.
pub async fn walk(node: &Node, manifest: &Snapshot) -> Result<(Vec<Segment>, Vec<Segment>)> {
    let (mut files, mut lists) = (manifest.segments().to_vec(), Vec::from_iter(manifest.trees().iter().map(|it| it.0)));
    for next in 0.. {
        let Some(&list) = lists.get(next) else { break };
        let list = node.trees.list(list).await?;
        files.extend(list.items.iter().map(|item| item.segment));
        lists.extend(list.links.iter().map(|link| link.list));
    }
    Ok((files, lists))
}

/// All that the names reach, unless some of it cannot be read.
pub async fn named(node: &Node, view: &View) -> Option<BTreeSet<Segment>> {
    let (named, is_all) = readably_named(node, view).await;
    is_all.then_some(named)
}

/// The names' manifests, what those reach that can be read, and whether all can.
pub async fn readably_named(node: &Node, view: &View) -> (BTreeSet<Segment>, bool) {
    let pins = view.state.pins();
    let mut named = BTreeSet::from_iter(pins.iter().map(|pin| pin.id));
    let walks = join_all(pins.into_iter().map(async |pin| walk(node, &node.manifests.load(pin).await?).await)).await;
    named.extend(walks.iter().flatten().flat_map(|(files, lists)| files.iter().chain(lists)));
    (named, walks.iter().all(Result::is_ok))
}

pub fn item(segment: Segment) -> Item {
    Item { segment, rows: 1, note: Bytes::new() }
}

pub fn adding(files: impl IntoIterator<Item = Segment>) -> BTreeMap<Shard, Edit> {
    let mut edits = BTreeMap::<Shard, Edit>::new();
    files.into_iter().for_each(|file| edits.entry(file.shard().unwrap()).or_default().added.push(item(file)));
    edits
}

/// A manifest with these loose files, and the tree that the edits make of the old one's.
pub async fn relisting(
    node: &Node,
    write: WriteId,
    old: Option<Snapshot>,
    edits: BTreeMap<Shard, Edit>,
    segments: Vec<Segment>,
) -> Result<Change> {
    let base = old.as_ref().and_then(|old| old.trees().first().copied());
    let draft =
        if edits.is_empty() { base.map(Draft::sharing) } else { Some(node.trees.relist(write, base, edits).await?) };
    Ok(Change::Put { body: Bytes::new(), segments, trees: Vec::from_iter(draft), sources: Vec::from_iter(old) })
}

/// Adds a file to the table for each of these shards, and makes the other edits too.
async fn edit(node: &Node, shards: &[Shard], others: BTreeMap<Shard, Edit>) {
    let write = node.committer.begin("table", Bytes::new()).await.unwrap();
    let (id, mut staged) = (write.id(), Vec::new());
    for (number, &shard) in shards.iter().enumerate() {
        staged.push(node.replicator.stage_bytes(id, Place::Shard(shard), encode(&number)).await.unwrap());
    }
    let mut edits = adding(staged.iter().map(|it| it.segment));
    edits.extend(others);
    let decide = async |names: Names| {
        let change = relisting(node, id, names.get("table").await?, edits.clone(), Vec::new()).await?;
        Ok(Decision { promises_only_new: true, ..Decision::of("table", change) })
    };
    write.commit(staged, decide).await.unwrap();
}

fn removing(shard: Shard, positions: std::ops::Range<u64>) -> BTreeMap<Shard, Edit> {
    [(shard, Edit { replaced: positions.map(|at| (at, None)).collect(), ..Edit::default() })].into()
}

async fn commit(node: &Node, name: &str, change: Change) -> Result<()> {
    let decide = async |_| Ok(Decision::of(name, change.clone()));
    node.committer.begin(name, Bytes::new()).await?.commit(Vec::new(), decide).await
}

/// With a table that has two chunks and one more file in each shard.
async fn planted(nodes: usize) -> Arc<World> {
    let world = World::found_with(SeedableRng::seed_from_u64(0), nodes, false).await;
    let writer = node(&world, 0);
    edit(&writer, &all_shards(&writer).repeat(7), BTreeMap::new()).await;
    sleep(MINUTE).await;
    world
}

async fn table(node: &Node) -> Snapshot {
    node.manifests.lookup("table").await.unwrap().unwrap()
}

async fn all_named(world: &World) -> BTreeSet<Segment> {
    let node = world.nodes().into_iter().find_map(|index| world.serving(index)).unwrap();
    named(&node, &node.catalog.refresh().await.unwrap()).await.unwrap()
}

fn fewest(world: &World, segments: &BTreeSet<Segment>) -> usize {
    segments.iter().map(|segment| world.copies_of(segment)).min().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_substitute_keeps_what_another_shards_lists_name_and_collects_the_rest() {
    let world = planted(7).await;
    let (rack, writer) = rack(&world);
    world.fill_disk(rack[0]);
    edit(&writer, &[0; 6], BTreeMap::new()).await;
    sleep(2 * MINUTE).await;
    let before = all_named(&world).await;
    edit(&writer, &[], removing(0, 8..10)).await;
    sleep(2 * MINUTE).await;
    let after = all_named(&world).await;
    assert!(fewest(&world, &after) >= COPIES && world.thinned.lock().is_disjoint(&after));
    assert!(before.difference(&after).all(|gone| world.copies_of(gone) == 0));
}

#[tokio::test(start_paused = true)]
async fn former_holders_give_up_their_shards_and_lose_nothing() {
    let world = planted(5).await;
    (0..4).for_each(|_| world.add_node());
    sleep(2 * MINUTE).await;
    await_tidy(&world).await;
    let named = all_named(&world).await;
    assert!(world.thinned.lock().is_disjoint(&named));
    assert!((5..9).any(|index| world.segments_on(index).iter().any(|it| it.shard().is_some())));
}

#[tokio::test(start_paused = true)]
async fn the_last_copy_of_another_shards_file_is_not_judged_before_that_shards_lists_are_read() {
    let world = planted(7).await;
    let (rack, other) = rack(&world);
    let file =
        walk(&other, &table(&other).await).await.unwrap().0.into_iter().find(|it| it.shard() == Some(0)).unwrap();
    other.fetcher.read(file).await.unwrap();
    for &holder in &rack {
        world.harm(holder, |machine| (_, machine.is_full) = (machine.disk.remove(&file), true));
    }
    other.repair.wake();
    sleep(MINUTE).await;
    assert!(world.copies_of(&file) > 0);
}

#[tokio::test(start_paused = true)]
async fn a_list_that_cannot_be_read_spares_all_that_it_may_name() {
    for (tier, is_superseded) in [0, 1, 2].into_iter().flat_map(|tier| [(tier, false), (tier, true)]) {
        let world = planted(7).await;
        let (_, reader) = rack(&world);
        let (version, mut before) = (table(&reader).await, all_named(&world).await);
        let mut list = version.trees()[0].0;
        for _ in 0..tier {
            list = reader.trees.list(list).await.unwrap().links[0].list;
        }
        reader.trees.check_lists(&version).await.unwrap();
        let content = reader.fetcher.borrow(list).await.unwrap();
        let write = reader.committer.begin("failed", Bytes::new()).await.unwrap();
        let garbage = reader.replicator.stage_bytes(write.id(), Place::Shard(1), "rows".into()).await.unwrap().segment;
        for index in world.nodes() {
            world.harm(index, |machine| drop(machine.disk.remove(&list)));
            if index != machine_at(&reader.context.settings.address) {
                world.kill(index);
            }
        }
        world.mend();
        sleep(MINUTE).await;
        write.discard().await;
        if is_superseded {
            commit(&reader, "table", Change::Remove).await.unwrap();
        }
        sleep(2 * MINUTE).await;
        before.remove(&list);
        assert!(fewest(&world, &before) >= COPIES, "tier {tier}");
        assert_eq!(world.copies_of(&garbage) == 0, tier > 0, "only an index spares the other shards");
        if !is_superseded {
            let other = world.nodes().into_iter().map(|it| node(&world, it)).find(|it| !Arc::ptr_eq(it, &reader));
            let incomplete = other.unwrap().monitor.incomplete_names().await.unwrap();
            assert_eq!((incomplete.lost, incomplete.unsure), (vec!["table".to_owned()], vec![]));
            assert!(matches!(reader.trees.check_lists(&version).await, Err(Error::Lost(_))));
            assert!(reader.monitor.health().await.unwrap().missing_copies > 0);
            let holder = machine_at(reader.catalog.view().map.address(reader.catalog.view().map.holders_of(&list)[0]));
            world.harm(holder, |machine| drop(machine.disk.insert(list, content)));
        }
        drop(version);
        await_tidy(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_tree_that_is_pinned_borrowed_or_read_outlives_its_table_and_three_losses() {
    for keeper in ["pin", "borrower", "reader"] {
        let world = planted(7).await;
        let (rack, other) = rack(&world);
        let (version, mut kept) = (table(&other).await, all_named(&world).await);
        let borrowing = relisting(&other, WriteId(0), Some(version.clone()), BTreeMap::new(), Vec::new());
        match (keeper, borrowing.await.unwrap()) {
            ("pin", _) => commit(&other, keeper, Change::Alias(version.clone())).await.unwrap(),
            ("borrower", change) => commit(&other, keeper, change).await.unwrap(),
            _ => {}
        }
        kept.remove(&version.id());
        let held = (keeper == "reader").then_some(version);
        edit(&other, &[1], removing(0, 2..7)).await;
        sleep(MINUTE).await;
        assert!(fewest(&world, &kept) >= COPIES, "{keeper}");
        commit(&other, "table", Change::Remove).await.unwrap();
        sleep(MINUTE).await;
        world.wipe(rack[0]);
        world.mend();
        timeout(MINUTE, healthy(&world)).await.expect("the cluster heals");
        assert!(fewest(&world, &kept) >= COPIES, "{keeper}");

        drop(held);
        commit(&other, keeper, Change::Remove).await.unwrap();
        sleep(MINUTE).await;
        assert!(kept.iter().all(|segment| world.copies_of(segment) == 0), "{keeper}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_takes_no_list_or_file_that_may_have_been_collected() {
    let world = planted(5).await;
    let writer = node(&world, 0);
    let version = table(&writer).await;
    let file = *walk(&writer, &version).await.unwrap().0.last().unwrap();
    for (base, edits) in [(None, adding([file])), (Some(version.trees()[0]), removing(0, 0..1))] {
        for sources in [vec![], vec![version.clone()]] {
            let write = writer.committer.begin("copy", Bytes::new()).await.unwrap();
            let trees = vec![writer.trees.relist(write.id(), base, edits.clone()).await.unwrap()];
            let change = Change::Put { body: Bytes::new(), segments: vec![], trees, sources: sources.clone() };
            let committed = write.commit(Vec::new(), async |_| Ok(Decision::of("copy", change.clone()))).await;
            assert_eq!(committed.is_ok(), !sources.is_empty(), "{committed:?}");
        }
    }
    let write = writer.committer.begin("copy", Bytes::new()).await.unwrap();
    let misplaced = [(0, Edit { added: vec![item(file)], ..Edit::default() })].into();
    assert!(matches!(writer.trees.relist(write.id(), None, misplaced).await, Err(Error::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn all_that_is_beneath_a_pinned_tree_has_its_copies() {
    for lost in 0..4 {
        let world = planted(7).await;
        let (rack, other) = rack(&world);
        let version = table(&other).await;
        let (files, lists) = walk(&other, &version).await.unwrap();
        let [files, lists] =
            [files, lists].map(|all| Vec::from_iter(all.into_iter().filter(|it| it.shard() == Some(0))));
        let lost = [files[0], files[6], lists[0], lists[2]][lost];
        world.harm(rack[0], |machine| (_, machine.writes_take) = (machine.disk.remove(&lost), MINUTE));
        commit(&other, "pin", Change::Alias(version)).await.unwrap();
        assert!(world.copies_of(&lost) >= COPIES);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_has_yet_to_reread_its_disk_holds_up_no_append() {
    let world = planted(5).await;
    let (rack, other) = rack(&world);
    let files = walk(&other, &table(&other).await).await.unwrap().0;
    world.harm(rack[0], |machine| machine.unverified = files.into_iter().collect());
    let began = Instant::now();
    edit(&other, &[0], BTreeMap::new()).await;
    assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_pin_has_others_take_the_copies_that_a_holder_is_slow_to_reread() {
    let world = planted(5).await;
    let (rack, other) = rack(&world);
    // To be slow with a small one would make the node silent.
    let write = other.committer.begin("large", Bytes::new()).await.unwrap();
    let content = Bytes::from(vec![7; crate::disk::CHUNK_BYTES as usize]);
    let staged = other.replicator.stage_bytes(write.id(), Place::Shard(0), content).await.unwrap();
    let file = staged.segment();
    let change = Change::Put { body: Bytes::new(), segments: vec![file], trees: vec![], sources: vec![] };
    write.commit(vec![staged], async |_| Ok(Decision::of("large", change.clone()))).await.unwrap();
    sleep(MINUTE).await;
    world.harm(rack[0], |machine| machine.unverified = [file].into());
    let (version, began) = (other.manifests.lookup("large").await.unwrap().unwrap(), Instant::now());
    let pin = BTreeMap::from([("pin".to_owned(), Change::Alias(version)), ("busy".to_owned(), Change::Keep)]);
    let write = other.committer.begin("pin", Bytes::new()).await.unwrap();
    let keep_writing = async {
        while began.elapsed() < MINUTE {
            let change = Change::Put { body: Bytes::new(), segments: vec![], trees: vec![], sources: vec![] };
            commit(&node(&world, rack[1]), "busy", change).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        pinned = write.commit(vec![], async |_| Ok(Decision { changes: pin.clone(), ..Decision::default() })) => pinned.unwrap(),
        () = keep_writing => {}
    }
    assert!(began.elapsed() < Duration::from_secs(12), "{:?}", began.elapsed());
    assert!(world.copies_of(&file) > COPIES);
}

#[tokio::test(start_paused = true)]
async fn a_pin_survives_two_losses_though_the_third_holders_file_was_damaged_while_it_was_down() {
    let world = planted(5).await;
    let (rack, other) = rack(&world);
    let version = table(&other).await;
    let file = walk(&other, &version).await.unwrap().0.into_iter().find(|it| it.shard() == Some(0)).unwrap();
    world.harm(rack[0], |machine| (machine.unverified, machine.rotten) = ([file].into(), [file].into()));
    commit(&other, "pin", Change::Alias(version)).await.unwrap();
    rack[1..].iter().for_each(|&holder| world.wipe(holder));
    assert!(world.machines.lock().iter().any(|it| it.disk.contains_key(&file) && !it.rotten.contains(&file)));
}

#[tokio::test(start_paused = true)]
async fn an_append_has_no_old_file_looked_at_and_no_manifest_fetched_by_a_bystander() {
    let world = planted(24).await;
    let writer = node(&world, 0);
    let old_files = BTreeSet::from_iter(walk(&writer, &table(&writer).await).await.unwrap().0);
    let before = all_named(&world).await;
    // So that no survey falls due.
    world.nodes().into_iter().for_each(|index| node(&world, index).repair.wake());
    sleep(Duration::from_secs(2)).await;
    world.machines.lock().iter_mut().for_each(|machine| machine.looked_at.clear());
    edit(&writer, &[0], BTreeMap::new()).await;
    sleep(Duration::from_secs(25)).await;

    let (after, map) = (all_named(&world).await, writer.catalog.view().map);
    assert!(world.machines.lock().iter().all(|machine| machine.looked_at.is_disjoint(&old_files)));
    assert_eq!(after.difference(&before).count(), 4, "a file, a head, an index and a manifest");
    let concerned = before.symmetric_difference(&after).flat_map(|it| map.holders_of(it));
    let concerned = BTreeSet::from_iter(concerned.map(|&it| machine_at(map.address(it))).chain([0]));
    let manifest = table(&writer).await.id();
    for index in world.nodes() {
        assert!(concerned.contains(&index) || !world.segments_on(index).contains(&manifest), "node {index}");
    }
    let old_head = before.difference(&after).find(|it| it.shard().is_some()).unwrap();
    assert_eq!(world.copies_of(old_head), 0);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_missed_an_append_gets_it_before_its_next_survey() {
    let world = planted(7).await;
    let (rack, writer) = rack(&world);
    node(&world, rack[0]).repair.wake();
    sleep(Duration::from_secs(2)).await;
    world.fill_disk(rack[0]);
    edit(&writer, &[0; 4], BTreeMap::new()).await;
    sleep(Duration::from_secs(5)).await;
    world.mend();
    sleep(Duration::from_secs(10)).await;
    let here = world.segments_on(rack[0]);
    assert!(all_named(&world).await.iter().all(|it| it.shard() != Some(0) || here.contains(it)));
    await_copies(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_list_that_loses_a_copy_during_an_append_has_it_again_before_that_is_acknowledged() {
    let world = planted(7).await;
    let (rack, writer) = rack(&world);
    let write = writer.committer.begin("table", Bytes::new()).await.unwrap();
    let staged = writer.replicator.stage_bytes(write.id(), Place::Shard(0), "rows".into()).await.unwrap();
    let (id, old) = (write.id(), Some(table(&writer).await));
    let change = relisting(&writer, id, old, adding([staged.segment]), Vec::new()).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    let decide = async |_| {
        world.harm(rack[0], |machine| (machine.disk, machine.writes_take) = (Default::default(), MINUTE));
        Ok(Decision { promises_only_new: true, ..Decision::of("table", change.clone()) })
    };
    write.commit(vec![staged], decide).await.unwrap();
    let machines = world.machines.lock();
    let new = BTreeSet::from_iter(machines[rack[1]].disk.keys().copied().filter(|it| it.write() == id));
    drop(machines);
    assert!(new.len() >= 2 && fewest(&world, &new) >= COPIES);
}

#[tokio::test(start_paused = true)]
async fn an_inventory_misses_any_one_list_or_file_of_a_tree_and_finds_its_last_copy() {
    let world = planted(5).await;
    let (keys, network) = (super::erasing::all_keys(&world), world.unlisted_machine());
    let lost = async || crate::replication::inventory::take(&keys, Vec::new(), &*network).await.unwrap().lost;
    let named = all_named(&world).await;
    world.nodes().into_iter().for_each(|index| world.kill(index));
    world.cut_from_catalog(&world.nodes());
    world.nodes().into_iter().for_each(|index| world.start(index));
    for (turn, segment) in named.into_iter().enumerate() {
        let mut copy = None;
        for index in world.nodes() {
            world.harm(index, |machine| copy = machine.disk.remove(&segment).or(copy.take()));
        }
        assert_eq!(lost().await.len(), 1, "without {segment}");
        world.harm(turn % 5, |machine| drop(machine.disk.insert(segment, copy.unwrap())));
    }
    assert!(lost().await.is_empty());
}
