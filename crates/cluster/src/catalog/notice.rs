//! How every node that holds a lease learns of a change: once before it is enacted, and once after.
//!
//! The first notice is a *warning*. A node that has one asks the catalog before it answers for those keys, so once any
//! node has shown a change, none answers the old way, even if the writer dies at that moment. The second has the new
//! values, and lets the nodes answer from their caches again.
//!
//! Either goes to every node that the map has as up, and is known to all when each of them
//!
//! - has confirmed it, which a node does only while no other process can hold its lease (`tenure`), or
//! - has said in a heartbeat that its view is as new, or
//! - has been marked down, which the controller does only after a whole lease without a heartbeat, or after
//!   a heartbeat that waives the lease (`control::fitness`), or
//! - has been waited for during a whole lease, after which any lease that it has began later.
//!
//! So a dead node delays the first write after its death, and no read.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::lease::CatalogClient;
use super::mark::Mark;
use super::record::{self, Heartbeat, Progress, Revision};
use super::view::{KnownProposal, View};
use super::{Outcome, Read, Stored, Transaction};
use crate::NodeId;
use crate::context::RETRY_AFTER;

/// Keeps a transaction under etcd's limit of 128 operations.
const HEARTBEATS_READ_MAX: usize = 100;
/// A stalled disk must not hold up an acknowledgement.
const SAVE_WITHIN: Duration = Duration::from_secs(1);

/// Tells a node of a change before its next heartbeat would.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub revision: Revision,
    /// Some keys, as the catalog had them at that revision.
    pub keys: Vec<(String, Option<Stored>)>,
    /// Of all names.
    pub names_digest: u64,
    /// What a proposal of that revision is about to make of some keys.
    #[serde(default)]
    pub proposed: Vec<(String, Option<Bytes>)>,
    /// How far its sender has seen the catalog come.
    #[serde(default)]
    pub progress: Progress,
    /// Every node that has shown the change can then tell a catalog that has lost it.
    pub secured: Option<Mark>,
}

/// The nodes, as far as the catalog needs them.
#[async_trait]
pub(crate) trait Audience: Send + Sync {
    /// Gives those of the nodes that have not confirmed the notice.
    async fn tell(&self, view: &View, nodes: Vec<NodeId>, notice: &Notice) -> Vec<NodeId>;

    /// Whether some node knows that the catalog has forgotten nothing since it made this revision.
    async fn vouches_for(&self, view: &View, revision: Revision) -> bool;
}

impl Notice {
    /// Also has a transaction read what [`CatalogClient::announce`] needs.
    pub fn prepare(transaction: Transaction) -> Transaction {
        transaction.read(Read::Prefix, record::STATE).read(Read::Stamp, record::MAP)
    }
}

/// Equal for two sets of keys, in order, only if their names stand for the same manifests. Programs that hash otherwise
/// would merely ask the catalog more often.
pub(crate) fn names_digest<'a>(keys: impl Iterator<Item = (&'a String, &'a Bytes)>) -> u64 {
    let mut hasher = DefaultHasher::new();
    keys.filter(|(key, _)| key.starts_with(record::NAMES)).for_each(|name| name.hash(&mut hasher));
    hasher.finish()
}

impl CatalogClient {
    /// Returns once no node can answer for the proposal's keys without asking the catalog. Of one that is suspended they
    /// are told nothing, which only waits for those who cannot be told.
    pub(super) async fn warn_of(&self, known: &KnownProposal) {
        let proposed = known.proposal.bindings().filter(|_| !known.proposal.is_suspended).cloned().collect();
        let warning = Notice { revision: known.stamp, proposed, secured: self.backend.secured(), ..Notice::default() };
        self.make_known(warning, known.map_stamp).await;
    }

    /// Returns once no node has older values of these keys than a transaction found. The transaction must have read
    /// what [`Notice::prepare`] adds.
    pub async fn announce(&self, keys: &[String], outcome: &Outcome) {
        // Every other proposer tells of its own changes.
        let mut progress = self.highest_seen();
        progress.proposers.retain(|proposer, _| *proposer == self.context.settings.incarnation);
        let notice = Notice {
            revision: outcome.revision,
            keys: keys.iter().map(|key| (key.clone(), outcome.found.get(key).cloned())).collect(),
            names_digest: names_digest(outcome.found.iter().map(|(key, stored)| (key, &stored.value))),
            proposed: Vec::new(),
            progress,
            secured: self.backend.secured(),
        };
        // A catalog without voters of ours has no other witness, should all nodes stop now and an old one be put back.
        let saved = async {
            if self.backend.voting().is_none() {
                let _ = timeout(SAVE_WITHIN, self.save_seen()).await;
            }
        };
        join(self.make_known(notice, outcome.stamp(record::MAP)), saved).await;
    }

    /// `map_stamp` is that of the map at the notice's revision, or of a later one.
    async fn make_known(&self, notice: Notice, map_stamp: Revision) {
        let everyone_knows = async {
            while self.view().map_stamp < map_stamp && self.refresh().await.is_err() {
                sleep(RETRY_AFTER).await;
            }
            let mut unaware: Vec<_> = self.view().map.up().collect();
            let mut heartbeats_read = Instant::now();
            loop {
                let view = self.view();
                unaware.retain(|node| view.map.members.get(node).is_some_and(|member| member.is_up()));
                if let Some(audience) = self.audience.upgrade() {
                    unaware = audience.tell(&view, unaware, &notice).await;
                }
                if !unaware.is_empty() && heartbeats_read.elapsed() > view.map.heartbeat() / 2 {
                    let reading = self.forget_those_who_saw(notice.revision, &view, &mut unaware);
                    let _ = timeout(view.map.heartbeat() / 2, reading).await;
                    heartbeats_read = Instant::now();
                }
                if unaware.is_empty() {
                    return;
                }
                sleep(RETRY_AFTER).await;
            }
        };
        if timeout(self.view().map.lease(), everyone_knows).await.is_err() {
            tracing::info!(notice.revision, "a change had to wait until a lease had run out");
        }
    }

    async fn forget_those_who_saw(&self, revision: Revision, view: &View, nodes: &mut Vec<NodeId>) {
        let key = |node: &NodeId| record::heartbeat_key(view.map.address(*node));
        let reads = nodes.iter().take(HEARTBEATS_READ_MAX).map(|node| Read::Key(key(node))).collect();
        let Ok(outcome) = self.ask(&Transaction { reads, ..Transaction::default() }).await else { return };
        // What an older heartbeat has seen may be a revision that the catalog has forgotten, and given out again.
        let has_seen = |key: &str| {
            outcome.stamp(key) > revision
                && matches!(outcome.get(key), Ok(Some(Heartbeat { seen, .. })) if seen >= revision)
        };
        nodes.retain(|node| !has_seen(&key(node)));
    }
}
