//! A load of commits that change several names, of snapshots of all names, and of pins.
//!
//! Each transaction appends its number to two of three tables. A reader must find every number in both of its tables or
//! in neither. Meanwhile tables are rewritten, which frees their old segments, and old versions are given second names,
//! which must keep them readable for as long as they have those. With trees, files move into lists and are merged there, and
//! a pin may be a manifest of its own that borrows the tree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::client::listing;
use super::trees::{adding, item, named, relisting, walk};
use super::world::World;
use crate::encoding::{decode, encode};
use crate::node::Node;
use crate::{Change, Decision, Edit, Error, Names, Place, Result, Snapshot, Staged};

const TABLES: [&str; 3] = ["a", "b", "c"];
const PINS: [&str; 2] = ["pin 0", "pin 1"];
const WRITERS: usize = 3;
const READERS: usize = 2;
const HOLD_MS_MAX: u64 = 7000;

/// What the clients did. A transaction's number is its place here.
#[derive(Default)]
struct Ledger {
    transactions: Vec<Transaction>,
    /// The numbers of the transactions that somebody has seen.
    seen: BTreeSet<u64>,
    pins_read: u64,
}

struct Transaction {
    /// The table that it leaves alone.
    spared: &'static str,
    /// Whether it was acknowledged or refused, if either.
    is_committed: Option<bool>,
}

pub struct Load {
    world: Arc<World>,
    has_trees: bool,
    ledger: Mutex<Ledger>,
    stop: CancellationToken,
}

impl Load {
    pub fn start(world: &Arc<World>, has_trees: bool) -> (Arc<Load>, JoinSet<()>) {
        let load = Arc::new(Load {
            world: world.clone(),
            has_trees,
            ledger: Mutex::default(),
            stop: CancellationToken::new(),
        });
        let mut clients = JoinSet::new();
        for client in 0..WRITERS + READERS {
            clients.spawn(load.clone().run(client < WRITERS));
        }
        (load, clients)
    }

    /// Goes on until a pin has been read, which in so short a run is a matter of chance.
    pub async fn stop(&self, clients: JoinSet<()>) {
        let deadline = Instant::now() + super::HEALS_WITHIN;
        while self.ledger.lock().pins_read == 0 && Instant::now() < deadline {
            sleep(Duration::from_secs(1)).await;
        }
        self.stop.cancel();
        clients.join_all().await;
    }

    /// When all is calm, every node must be able to read all tables and pins.
    pub async fn check(&self) {
        for index in self.world.nodes() {
            let node = self.world.serving(index).expect("all nodes serve");
            self.read(&node, 0).await.unwrap_or_else(|error| panic!("node {index} cannot read: {error}"));
        }
        if self.has_trees {
            let node = self.world.serving(self.world.nodes()[0]).expect("all nodes serve");
            let named = named(&node, &node.catalog.view()).await.expect("all lists can be read");
            assert!(self.world.thinned.lock().is_disjoint(&named), "a node removed a copy that was needed");
        }
        let ledger = self.ledger.lock();
        let is_refused = |number: &u64| ledger.transactions[*number as usize].is_committed == Some(false);
        assert!(!ledger.seen.iter().any(is_refused), "a refused transaction was seen");
        assert!(!ledger.seen.is_empty() && ledger.pins_read > 0, "the load did nothing");
    }

    async fn run(self: Arc<Self>, is_writer: bool) {
        let world = &self.world;
        while !self.stop.is_cancelled() {
            let index = world.any_node();
            if let Some(node) = world.serving(index) {
                let harm = || {
                    let machine = &world.machines.lock()[index];
                    (machine.faults, machine.is_paused || machine.is_full)
                };
                let (faults, was_harmed) = harm();
                let work = async {
                    match world.draw(0..8) {
                        0 if is_writer && self.has_trees && world.draw(0..8) > 0 => self.merge(&node).await,
                        0 if is_writer => self.rewrite(&node).await,
                        1 | 2 if is_writer => self.pin(&node).await,
                        _ if is_writer => self.append(&node).await,
                        0 => self.read(&node, HOLD_MS_MAX).await,
                        _ => self.read(&node, 0).await,
                    }
                };
                if let Some(Err(error)) = node.context.stop.run_until_cancelled(work).await {
                    assert!(!matches!(error, Error::Invalid(_) | Error::TooLarge(_)), "{error}");
                    let is_excused = is_writer || world.is_wild || was_harmed || harm().0 != faults;
                    assert!(is_excused, "a read was refused with only two nodes away: {error}");
                }
            }
            world.pass_time(0..if is_writer { 2000 } else { 200 }).await;
        }
    }

    fn any_of(&self, names: &[&'static str]) -> &'static str {
        names[self.world.draw(0..names.len() as u64) as usize]
    }

    fn any_place(&self, node: &Node) -> Place {
        // Few shards get long lists.
        let shards = if self.has_trees { 3 } else { node.catalog.view().map.shard_count() };
        Place::Shard(self.world.draw(0..shards.into()) as u32)
    }

    async fn appended(&self, node: &Node, old: Option<Snapshot>, staged: &[Staged; 1]) -> Result<Change> {
        if !self.has_trees {
            return Ok(listing(old, staged));
        }
        let mut loose = Vec::from_iter(old.iter().flat_map(Snapshot::segments).copied().chain([staged[0].segment]));
        let moved = if loose.len() > 2 { std::mem::take(&mut loose) } else { Vec::new() };
        relisting(node, staged[0].segment.write(), old, adding(moved), loose).await
    }

    /// Makes one of two listed files of a shard.
    async fn merge(&self, node: &Arc<Node>) -> Result<()> {
        let (table, place) = (self.any_of(&TABLES), self.any_place(node));
        let write = node.committer.begin(table, Bytes::new()).await?;
        let id = write.id();
        let decide = async |names: Names| {
            let old = names.get(table).await?;
            let mut files = Vec::new();
            for &tree in old.iter().flat_map(Snapshot::trees).collect::<Vec<_>>() {
                let lists = node.trees.lists_of(tree, place.tag()).await?;
                files.extend(lists.iter().flat_map(|list| &list.items).map(|item| item.segment));
            }
            if files.len() < 2 {
                return Ok(Decision::of(table, Change::Keep));
            }
            let at = self.world.draw(0..files.len() as u64 - 1);
            let numbers = Vec::from_iter(numbers_in(node, &files[at as usize..][..2]).await?);
            let merged = node.replicator.stage_bytes(id, place, encode(&numbers)).await?;
            let replaced = [(at, Some(item(merged.segment))), (at + 1, None)].into();
            let edits = [(place.tag(), Edit { replaced, ..Edit::default() })].into();
            let loose = Vec::from_iter(old.iter().flat_map(Snapshot::segments).copied());
            let decision = Decision::of(table, relisting(node, id, old, edits, loose).await?);
            Ok(Decision { staged: vec![merged], promises_only_new: true, ..decision })
        };
        write.commit(Vec::new(), decide).await
    }

    async fn append(&self, node: &Arc<Node>) -> Result<()> {
        let spared = self.any_of(&TABLES);
        let number = {
            let transactions = &mut self.ledger.lock().transactions;
            transactions.push(Transaction { spared, is_committed: None });
            transactions.len() - 1
        };
        let committing = async {
            let write = node.committer.begin(spared, Bytes::new()).await?;
            let staged =
                [node.replicator.stage_bytes(write.id(), self.any_place(node), encode(&vec![number as u64])).await?];
            let decide = async |names: Names| {
                let mut decision = Decision { promises_only_new: self.has_trees, ..Decision::default() };
                for table in TABLES {
                    if table != spared {
                        decision
                            .changes
                            .insert(table.into(), self.appended(node, names.get(table).await?, &staged).await?);
                    }
                }
                Ok(decision)
            };
            write.commit(staged.to_vec(), decide).await
        };
        let outcome = committing.await;
        if !matches!(outcome, Err(Error::OutcomeUnknown(_))) {
            self.ledger.lock().transactions[number].is_committed = Some(outcome.is_ok());
        }
        outcome
    }

    /// Puts all of a table's numbers in one new segment.
    async fn rewrite(&self, node: &Arc<Node>) -> Result<()> {
        let table = self.any_of(&TABLES);
        let write = node.committer.begin(table, Bytes::new()).await?;
        let id = write.id();
        let decide = async |names: Names| {
            let numbers = Vec::from_iter(numbers(node, names.get(table).await?).await?);
            let staged = vec![node.replicator.stage_bytes(id, self.any_place(node), encode(&numbers)).await?];
            let decision = Decision::of(table, listing(None, &staged));
            Ok(Decision { staged, ..decision })
        };
        write.commit(Vec::new(), decide).await
    }

    /// Pins a version that has had time to be superseded, or removes a pin.
    async fn pin(&self, node: &Arc<Node>) -> Result<()> {
        let pin = self.any_of(&PINS);
        let table = self.any_of(&TABLES);
        let version = node.manifests.lookup(table).await?.filter(|_| self.world.draw(0..4) > 0);
        let write = node.committer.begin(pin, Bytes::new()).await?;
        self.world.pass_time(0..HOLD_MS_MAX).await;
        let change = version.map_or(Change::Remove, Change::Alias);
        let mut decision = Decision::of(pin, change);
        decision.changes.insert(table.into(), Change::Keep);
        let decide = |_| std::future::ready(Ok(Decision { changes: decision.changes.clone(), ..Decision::default() }));
        write.commit(Vec::new(), decide).await
    }

    async fn read(&self, node: &Arc<Node>, hold_ms_max: u64) -> Result<()> {
        let due: Vec<u64> = {
            let ledger = self.ledger.lock();
            (0..).zip(&ledger.transactions).filter(|(_, it)| it.is_committed == Some(true)).map(|(n, _)| n).collect()
        };
        let names = node.manifests.names(|_| true).await?;
        self.world.pass_time(0..hold_ms_max + 1).await;
        let mut found_in = BTreeMap::<u64, Vec<&str>>::new();
        for table in TABLES {
            for number in numbers(node, names.get(table).await?).await? {
                found_in.entry(number).or_default().push(table);
            }
        }
        for (number, tables) in &found_in {
            let mut ledger = self.ledger.lock();
            let spared = ledger.transactions[*number as usize].spared;
            assert!(tables.len() == 2 && !tables.contains(&spared), "transaction {number} shows in {tables:?}");
            ledger.seen.insert(*number);
        }
        assert!(due.iter().all(|number| found_in.contains_key(number)), "an acknowledged transaction is missing");
        for pin in PINS {
            let pinned = numbers(node, names.get(pin).await?).await?;
            assert!(pinned.iter().all(|number| found_in.contains_key(number)), "a pin is newer than its table");
            self.ledger.lock().pins_read += u64::from(!pinned.is_empty());
        }
        Ok(())
    }
}

async fn numbers(node: &Arc<Node>, snapshot: Option<Snapshot>) -> Result<BTreeSet<u64>> {
    let Some(snapshot) = snapshot else { return Ok(BTreeSet::new()) };
    numbers_in(node, &walk(node, &snapshot).await?.0).await
}

async fn numbers_in(node: &Node, files: &[crate::Segment]) -> Result<BTreeSet<u64>> {
    let mut numbers = BTreeSet::new();
    for segment in files {
        for number in decode::<Vec<u64>>(&node.fetcher.read(*segment).await?)? {
            assert!(numbers.insert(number), "transaction {number} shows twice");
        }
    }
    Ok(numbers)
}
