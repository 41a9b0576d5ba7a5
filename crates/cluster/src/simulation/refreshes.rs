//! A capture that is refreshed from what has changed, beside the transactions that change its table.
//!
//! A refresh keeps the segments of the capture that it replaces, adds one with the numbers that are new, and pins the
//! version that it read. Now and then it merges them all. Every reader must find in the capture exactly what its pin has,
//! and all that the refreshes which were acknowledged before had.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::client::listing;
use super::transactions::{TABLES, numbers};
use super::world::World;
use crate::encoding::encode;
use crate::node::Node;
use crate::{Change, Decision, Error, Names, Place, Result, Snapshot};

const TABLE: &str = TABLES[0];
const CAPTURE: &str = "capture";
const PIN: &str = "pin of the capture";
/// Two, so that refreshes meet.
const REFRESHERS: usize = 2;
const WORK_MS_MAX: u64 = 5000;

pub struct Refreshes {
    world: Arc<World>,
    /// The numbers that the capture has been acknowledged to have.
    due: Mutex<BTreeSet<u64>>,
    stop: CancellationToken,
}

impl Refreshes {
    pub fn start(world: &Arc<World>) -> (Arc<Refreshes>, JoinSet<()>) {
        let load = Arc::new(Refreshes { world: world.clone(), due: Mutex::default(), stop: CancellationToken::new() });
        let clients = (0..=REFRESHERS).map(|client| load.clone().run(client < REFRESHERS)).collect();
        (load, clients)
    }

    pub async fn stop(&self, clients: JoinSet<()>) {
        self.stop.cancel();
        clients.join_all().await;
    }

    /// When all is calm, a refresh must succeed, and every node must then read all of the table in the capture.
    pub async fn check(&self) {
        let serving = |index| self.world.serving(index).expect("all nodes serve");
        self.refresh(&serving(self.world.any_node())).await.unwrap_or_else(|error| panic!("no refresh: {error}"));
        for index in self.world.nodes() {
            self.read(&serving(index)).await.unwrap_or_else(|error| panic!("node {index} cannot read: {error}"));
        }
    }

    async fn run(self: Arc<Self>, is_refresher: bool) {
        while !self.stop.is_cancelled() {
            if let Some(node) = self.world.serving(self.world.any_node()) {
                let work = async { if is_refresher { self.refresh(&node).await } else { self.read(&node).await } };
                if let Some(Err(error)) = node.context.stop.run_until_cancelled(work).await {
                    assert!(!matches!(error, Error::Invalid(_) | Error::TooLarge(_)), "{error}");
                }
            }
            self.world.pass_time(0..if is_refresher { 2000 } else { 200 }).await;
        }
    }

    async fn refresh(&self, node: &Arc<Node>) -> Result<()> {
        let names = node.manifests.names(|_| true).await?;
        let (old, Some(table)) = (names.get(CAPTURE).await?, names.get(TABLE).await?) else { return Ok(()) };
        let write = node.committer.begin(CAPTURE, Bytes::new()).await?;
        self.world.pass_time(0..WORK_MS_MAX).await;

        let now = numbers(node, Some(table.clone())).await?;
        let kept = old.clone().filter(|_| self.world.draw(0..4) > 0);
        let before = numbers(node, names.get(PIN).await?.filter(|_| kept.is_some())).await?;
        let place = Place::Shard(self.world.draw(0..node.catalog.view().map.shard_count().into()) as u32);
        let staged = [node.replicator.stage_bytes(write.id(), place, encode(&Vec::from_iter(&now - &before))).await?];

        let is_overtaken = Mutex::new(false);
        let decide = async |names: Names| {
            *is_overtaken.lock() =
                names.get(CAPTURE).await?.as_ref().map(Snapshot::id) != old.as_ref().map(Snapshot::id);
            if *is_overtaken.lock() {
                return Ok(Decision::of(CAPTURE, Change::Keep));
            }
            let mut decision = Decision::of(CAPTURE, listing(kept.clone(), &staged));
            decision.changes.extend([(PIN.into(), Change::Alias(table.clone())), (TABLE.into(), Change::Keep)]);
            Ok(decision)
        };
        write.commit(staged.to_vec(), decide).await?;
        if !is_overtaken.into_inner() {
            self.due.lock().extend(now);
        }
        Ok(())
    }

    async fn read(&self, node: &Arc<Node>) -> Result<()> {
        let due = self.due.lock().clone();
        let names = node.manifests.names(|_| true).await?;
        self.world.pass_time(0..WORK_MS_MAX / 10).await;
        let captured = numbers(node, names.get(CAPTURE).await?).await?;
        assert_eq!(captured, numbers(node, names.get(PIN).await?).await?, "the capture is not of its pinned version");
        assert!(captured.is_superset(&due), "an acknowledged refresh is missing");
        Ok(())
    }
}
