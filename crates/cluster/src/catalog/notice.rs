//! How every node that holds a lease learns of a change: once before it is enacted, and once after.
//!
//! The first notice is a *warning*. A node that has one asks the catalog before it answers for those keys, so once any
//! node has shown a change, none answers the old way, even if the writer dies at that moment. It also carries what makes the node a
//! witness of the proposal. The second has the new values, and only lets a node answer from its cache again before its
//! next heartbeat. So a *bystander*, which has had no reader lately, is spared that one, unless it is of the writer's own group.
//!
//! Either goes to every node that the map has as up, and is known to all when each of them
//!
//! - has confirmed it, which a node does only while no other process can hold its lease (`tenure`), or
//! - has said in a heartbeat that its view is as new, or
//! - has sent no heartbeat for a whole lease, by a read that is as new, so that its next brings the change, or
//! - has been marked down, which the controller does only after a whole lease without a heartbeat, or after
//!   a heartbeat that waives the lease (`control::fitness`), or
//! - has been waited for during a whole lease, after which any lease that it has began later.
//!
//! So a dead node delays writes until its lease has run out, and no read.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use super::errand::{CatalogAnswer, Errand};
use super::lease::CatalogClient;
use super::mark::Mark;
use super::record::{self, Heartbeat, Progress, Revision};
use super::rounds::Rounds;
use super::view::{KnownProposal, View};
use super::{Outcome, Read, Stored, Transaction};
use crate::NodeId;
use crate::placement::{HEARTBEAT, LEASE};

/// Keeps a transaction under etcd's limit of 128 operations.
const HEARTBEATS_READ_MAX: usize = 100;
/// A stalled disk must not hold up an acknowledgement.
const SAVE_WITHIN: Duration = Duration::from_secs(1);

/// Of so many swaps that were never announced, the bystanders are remembered.
const UNANNOUNCED_MAX: usize = 64;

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
    /// A node whose map is older than this sends its next heartbeat at once.
    pub map_stamp: Revision,
}

/// How a node confirms a notice, in the name of whoever holds its lease.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Confirmation {
    Reader,
    /// Until a heartbeat has brought what it was warned of, it asks the catalog for any list of names.
    Bystander,
}

/// What a node keeps for the notices that it sends.
#[derive(Default)]
pub(super) struct Telling {
    rounds: Arc<Rounds>,
    /// The nodes that have not confirmed the last notice that they were sent. No first round waits for them.
    deaf: Mutex<BTreeSet<NodeId>>,
    /// By the revision of a swap's outcome, with the swap's entry in the ledger.
    bystanders: Mutex<BTreeMap<Revision, (String, BTreeSet<NodeId>)>>,
}

impl Telling {
    pub fn note_bystanders(&self, outcome: &Outcome, entry: String, nodes: BTreeSet<NodeId>) {
        let mut bystanders = self.bystanders.lock();
        if bystanders.len() >= UNANNOUNCED_MAX {
            bystanders.clear();
        }
        bystanders.insert(outcome.revision, (entry, nodes));
    }

    /// Those of the swap that gave this very outcome.
    fn take_bystanders(&self, outcome: &Outcome) -> BTreeSet<NodeId> {
        let noted = self.bystanders.lock().remove(&outcome.revision);
        noted.filter(|(entry, _)| outcome.found.contains_key(entry)).unwrap_or_default().1
    }
}

/// The nodes, as far as the catalog needs them.
#[async_trait]
pub(crate) trait Audience: Send + Sync {
    /// Gives those of the nodes that have confirmed all the notices.
    async fn tell(&self, nodes: BTreeSet<NodeId>, notices: Vec<Notice>) -> BTreeMap<NodeId, Confirmation>;

    /// Whether some node knows that the catalog has forgotten nothing since it made this revision.
    async fn vouches_for(&self, view: &View, revision: Revision) -> bool;

    /// Waits for as long as it takes. Gives nothing if the delegate declines, or cannot be reached.
    async fn send_errand(&self, delegate: &str, errand: Errand) -> Option<CatalogAnswer>;

    /// Returns when a node is silent.
    async fn silence(&self, address: &str);

    /// Whether a node was silent, and has not been heard since.
    fn is_suspect(&self, address: &str) -> bool;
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
    /// are told nothing, which only waits for those who cannot be told. Gives the bystanders.
    pub(super) async fn warn_of(&self, known: &KnownProposal, is_own: bool) -> BTreeSet<NodeId> {
        let proposed = known.proposal.bindings().filter(|_| !known.proposal.is_suspended).cloned().collect();
        let secured = self.backend.secured();
        let mut warning = Notice { revision: known.stamp, proposed, secured, ..Notice::default() };
        // Where there are no marks, a bystander can tell by this a catalog that has lost the proposal.
        if is_own && secured.is_none() {
            let proposers = [(self.context.settings.incarnation, known.created)].into();
            warning.progress = Progress { epoch: known.epoch, changes: 0, proposers };
        }
        self.make_known(warning, known.map_stamp, BTreeSet::new()).await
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
            progress,
            secured: self.backend.secured(),
            ..Notice::default()
        };
        // A catalog without voters of ours has no other witness, should all nodes stop now and an old one be put back.
        let saved = async {
            if self.backend.voting().is_none() {
                let _ = timeout(SAVE_WITHIN, self.save_seen()).await;
            }
        };
        join(self.make_known(notice, outcome.stamp(record::MAP), self.telling.take_bystanders(outcome)), saved).await;
    }

    /// Has the nodes of this one's group get its map soon.
    pub async fn announce_map_to_group(&self) {
        let View { map, map_stamp, me, .. } = self.view().without_names();
        let group = me.map(|me| map.members[&me].group);
        let nodes = map.up().filter(|node| Some(map.members[node].group) == group).collect();
        self.telling.rounds.tell(&self.audience, nodes, &Notice { map_stamp, ..Notice::default() }).await;
    }

    /// `map_stamp` is that of the map at the notice's revision, or of a later one. Gives the bystanders.
    async fn make_known(&self, notice: Notice, map_stamp: Revision, spared: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let (unaware, bystanders) = (Mutex::new(BTreeSet::new()), Mutex::new(BTreeSet::new()));
        let tell = async |nodes: Vec<NodeId>| {
            let confirmed = self.telling.rounds.tell(&self.audience, nodes.clone(), &notice).await;
            let (mut unaware, mut deaf) = (unaware.lock(), self.telling.deaf.lock());
            deaf.extend(nodes.into_iter().filter(|node| !confirmed.contains_key(node)));
            deaf.retain(|node| !confirmed.contains_key(node));
            unaware.retain(|node| !confirmed.contains_key(node));
            let standing_by = confirmed.iter().filter(|(_, it)| **it == Confirmation::Bystander);
            bystanders.lock().extend(standing_by.map(|(node, _)| *node));
            unaware.is_empty()
        };
        let everyone_knows = async {
            let mut backoff = self.context.settings.backoff();
            while self.view().map_stamp < map_stamp && self.refresh().await.is_err() {
                backoff.pause().await;
            }
            let View { map, me, .. } = self.view().without_names();
            let group = |node: &NodeId| map.members[node].group;
            let is_told = |node: &NodeId| !spared.contains(node) || Some(group(node)) == me.as_ref().map(group);
            unaware.lock().extend(map.up().filter(is_told));
            let first = Vec::from_iter(unaware.lock().difference(&self.telling.deaf.lock()).copied());
            if tell(first).await {
                return;
            }
            let left = || Vec::from_iter(unaware.lock().iter().copied());
            let insisting = async {
                while !tell(left()).await {
                    backoff.pause().await;
                }
            };
            tokio::select! {
                biased;
                () = insisting => {}
                () = self.excuse_all(notice.revision, &unaware) => {}
            }
        };
        if timeout(LEASE, everyone_knows).await.is_err() {
            tracing::info!(notice.revision, "a change had to wait until a lease had run out");
        }
        bystanders.into_inner()
    }

    /// Returns once no node is left of these that could hold a lease from before the revision.
    async fn excuse_all(&self, revision: Revision, nodes: &Mutex<BTreeSet<NodeId>>) {
        loop {
            let (map, asked) = (self.view().map, Instant::now());
            let mut next_look = asked + HEARTBEAT / 2;
            nodes.lock().retain(|node| map.members.get(node).is_some_and(|member| member.is_up()));
            let key = |node: &NodeId| record::heartbeat_key(map.address(*node));
            let reads = Vec::from_iter(nodes.lock().iter().take(HEARTBEATS_READ_MAX).map(|node| Read::Key(key(node))));
            if !reads.is_empty()
                && let Ok(outcome) = self.ask(&Transaction { reads, ..Transaction::default() }).await
            {
                // What an older heartbeat has seen may be a revision that the catalog has forgotten, and given out again.
                let has_seen = |key: &str| {
                    outcome.stamp(key) > revision
                        && matches!(outcome.get(key), Ok(Some(Heartbeat { seen, .. })) if seen >= revision)
                };
                let sightings = self.sightings();
                let lapses = |node: &NodeId| Some(sightings.written_before(outcome.stamp(&key(node)))? + LEASE);
                let has_lapsed =
                    |node: &NodeId| outcome.revision > revision && lapses(node).is_some_and(|at| at <= Instant::now());
                let mut nodes = nodes.lock();
                nodes.retain(|node| !has_seen(&key(node)) && !has_lapsed(node));
                let last_lapse = nodes.iter().filter_map(lapses).max().filter(|at| *at > Instant::now());
                next_look = last_lapse.map_or(next_look, |at| at.min(next_look));
            }
            if nodes.lock().is_empty() {
                return;
            }
            sleep_until(next_look).await;
        }
    }
}
