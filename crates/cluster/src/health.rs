//! How the cluster is, found out afresh each time: an operator acts on "all is well", so it is never stale.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::catalog::{Read, Revision, Transaction, record};
use crate::message::{Reply, Request};
use crate::node::{Node, RETRY_AFTER};
use crate::peers::Patience;
use crate::placement::{COPIES, Liveness, NodeId, voters_wanted};
use crate::view::View;
use crate::{Error, Result, Segment};

/// Copies that a node cannot vouch for in this time, as after a restart, count as missing.
const AUDIT_FOR: Duration = Duration::from_secs(2);
/// How many of the copies that it lacks, and of those that it keeps for others, a node lists: the newest.
const LISTED_MAX: usize = 256;
/// A lease, and a change of steward, with much to spare.
const REMOVED_WITHIN: Duration = Duration::from_secs(60);
/// The share of each disk that is left for spills, repair and the catalog.
const DISK_RESERVE: f64 = 0.2;

/// What one node says of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Audit {
    stored_bytes: u64,
    free_bytes: u64,
    votes: bool,
    missing_copies: u64,
    /// Some of those.
    lacking: Vec<Segment>,
    /// Some of the copies that it has in place of others in its cell.
    surplus: Vec<Segment>,
}

impl Audit {
    fn excuse(&mut self, mut is_elsewhere: impl FnMut(&Segment) -> bool) {
        self.missing_copies -= self.lacking.extract_if(.., |segment| is_elsewhere(segment)).count() as u64;
    }
}

#[derive(Clone, Debug)]
pub struct NodeStatus {
    pub id: NodeId,
    pub address: String,
    pub label: String,
    pub cell: u32,
    /// `up`, `down`, `lost` or `draining`.
    pub state: &'static str,
    pub voter: bool,
    pub shards: u64,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub missing_copies: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    pub nodes: u64,
    pub nodes_up: u64,
    pub missing_copies: u64,
    pub missing_voters: u64,
    /// The sum of the two.
    pub under_replicated: u64,
}

impl Node {
    /// The names come from the lease, which has all that was acknowledged, so that the nodes need not all ask the catalog.
    pub async fn audit(self: &Arc<Self>, map: Revision) -> Result<Audit> {
        let view = if self.view().map_stamp < map { self.refresh().await? } else { self.view() };
        let here = self.disk.list().await?;
        let mut audit = Audit {
            stored_bytes: here.iter().map(|segment| segment.bytes()).sum(),
            free_bytes: self.disk.free_bytes().await?,
            votes: self.catalog.voting().is_some_and(|voting| voting.votes_here),
            missing_copies: 1,
            ..Audit::default()
        };
        let cell = view.me.map(|me| view.map.members[&me].cell);
        let home = |segment: &Segment| {
            Some(segment.home(view.map.shard_count())).filter(|home| *home < view.map.shard_count())
        };
        let is_near = |segment: &Segment| home(segment).is_some_and(|home| Some(view.map.cell_of(home)) == cell);
        let is_owed = |segment: &_| view.me.is_some_and(|me| view.map.holders_of(segment).contains(&me));
        let mut others: Vec<_> = here.into_iter().filter(|segment| is_near(segment) && !is_owed(segment)).collect();
        others.sort_unstable_by_key(|segment| Reverse(segment.write()));
        let count = async {
            let names = self.bindings(record::NAMES).await?;
            let named = self.named(names.into_iter().filter_map(|(_, binding)| binding.version).collect()).await;
            let mut owed: Vec<_> = named.segments().filter(is_owed).collect();
            owed.sort_unstable_by_key(|segment| Reverse(segment.write()));
            audit.missing_copies = owed.len() as u64 + named.unread;
            for segment in owed {
                if self.disk.holds(segment).await? {
                    audit.missing_copies -= 1;
                } else if audit.lacking.len() < LISTED_MAX {
                    audit.lacking.push(segment);
                }
            }
            for segment in others.into_iter().take(LISTED_MAX) {
                audit.surplus.extend(self.disk.holds(segment).await?.then_some(segment));
            }
            Ok::<_, Error>(())
        };
        timeout(AUDIT_FOR, count).await.unwrap_or(Ok(()))?;
        if audit.missing_copies > 0 {
            self.repair.wake();
        }
        Ok(audit)
    }

    async fn ask_all(self: &Arc<Self>, view: &View, request: Request) -> BTreeMap<NodeId, Reply> {
        let requests = view.map.up().map(|node| (node, request.clone())).collect();
        self.survey(view, requests, Patience::Ordinary.duration()).await
    }

    /// The audits of the nodes that answer. A copy that a substitute keeps for its holder is not missing.
    async fn audits(self: &Arc<Self>, view: &View) -> BTreeMap<NodeId, Audit> {
        let replies = self.ask_all(view, Request::Audit { map: view.map_stamp }).await.into_iter();
        let audit = |(node, reply)| if let Reply::Audit(audit) = reply { Some((node, audit)) } else { None };
        let mut audits: BTreeMap<_, _> = replies.filter_map(audit).collect();
        let mut surplus = BTreeMap::<Segment, usize>::new();
        audits.values().flat_map(|audit| &audit.surplus).for_each(|segment| *surplus.entry(*segment).or_default() += 1);
        for audit in audits.values_mut() {
            audit.excuse(|segment| surplus.get_mut(segment).filter(|left| **left > 0).map(|left| *left -= 1).is_some());
        }
        // A copy that moved home between two nodes' audits was in neither.
        let mut asked = BTreeMap::<_, Vec<_>>::new();
        let listed = audits.values().filter(|audit| audit.lacking.len() as u64 == audit.missing_copies);
        for &segment in listed.flat_map(|audit| &audit.lacking) {
            let keepers = view.map.keepers(&segment).into_iter().filter(|keeper| audits.contains_key(keeper));
            keepers.for_each(|keeper| asked.entry(keeper).or_default().push(segment));
        }
        let found = self.who_holds(view, asked, None, Patience::Ordinary.duration()).await;
        for audit in audits.values_mut() {
            audit.excuse(|segment| found.get(segment).is_some_and(|nodes| nodes.len() >= view.map.copies()));
        }
        audits
    }

    pub async fn node_statuses(self: &Arc<Self>) -> Result<Vec<NodeStatus>> {
        let known = self.view();
        let (view, audits) = tokio::join!(biased; self.refresh(), self.audits(&known));
        let view = view?;
        let mut audits = if view.map_stamp == known.map_stamp { audits } else { self.audits(&view).await };
        // Only what a silent node owes has to be counted here.
        let versions = if audits.len() < view.map.members.len() { view.state.versions() } else { Vec::new() };
        let named = timeout(AUDIT_FOR, self.named(versions)).await;
        let (mut owed, mut shards) = (BTreeMap::<NodeId, u64>::new(), BTreeMap::<NodeId, u64>::new());
        for node in named.iter().flat_map(|named| named.segments()).flat_map(|segment| view.map.holders_of(&segment)) {
            *owed.entry(*node).or_default() += 1;
        }
        for node in (0..view.map.shard_count()).flat_map(|shard| view.map.holders(shard)) {
            *shards.entry(*node).or_default() += 1;
        }
        let statuses = view.map.members.iter().map(|(&id, member)| {
            let (audit, state) = match (audits.remove(&id), member.liveness) {
                (Some(audit), _) => (audit, if member.retiring { "draining" } else { "up" }),
                (None, liveness) => {
                    let missing_copies = owed.get(&id).copied().unwrap_or(named.is_err().into());
                    let state = if liveness == Liveness::Lost { "lost" } else { "down" };
                    (Audit { missing_copies, ..Audit::default() }, state)
                }
            };
            NodeStatus {
                id,
                address: member.address.clone(),
                label: member.label.clone(),
                cell: member.cell,
                state,
                voter: audit.votes,
                shards: shards.get(&id).copied().unwrap_or_default(),
                stored_bytes: audit.stored_bytes,
                free_bytes: audit.free_bytes,
                missing_copies: audit.missing_copies,
            }
        });
        Ok(statuses.collect())
    }

    pub async fn health(self: &Arc<Self>) -> Result<Health> {
        let nodes = self.node_statuses().await?;
        let wanted = self.catalog.voting().map_or(0, |_| voters_wanted(self.view().map.node_count()));
        let missing_voters = wanted.saturating_sub(nodes.iter().filter(|node| node.voter).count()) as u64;
        let missing_copies = nodes.iter().map(|node| node.missing_copies).sum();
        Ok(Health {
            nodes: nodes.len() as u64,
            nodes_up: nodes.iter().filter(|node| matches!(node.state, "up" | "draining")).count() as u64,
            missing_copies,
            missing_voters,
            under_replicated: missing_copies + missing_voters,
        })
    }

    /// Shards are spread evenly, but one full disk only sends its copies to substitutes, so the median decides.
    pub async fn spare_bytes(self: &Arc<Self>) -> Result<u64> {
        let view = self.view();
        let replies = self.ask_all(&view, Request::FreeBytes).await.into_values();
        let free = replies.filter_map(|reply| if let Reply::FreeBytes(bytes) = reply { Some(bytes) } else { None });
        let mut free: Vec<_> = free.collect();
        free.sort_unstable();
        let median = free.get(free.len() / 2).ok_or_else(|| Error::Unreachable("no node is reachable".into()))?;
        Ok((*median as f64 * (1.0 - DISK_RESERVE) * free.len() as f64 / view.map.copies() as f64) as u64)
    }

    pub async fn retire(&self, address: &str) -> Result<()> {
        let view = self.refresh().await?;
        if view.map.find(address).is_none() {
            return Err(Error::Invalid(format!("the cluster has no node {address}")));
        }
        let stays = |other: &String| other != address && !view.state.retiring.contains(other);
        if view.map.members.values().filter(|member| stays(&member.address)).count() < COPIES {
            return Err(Error::Invalid(format!("fewer than {COPIES} nodes would be left without {address}")));
        }
        let key = format!("{}{address}", record::RETIRING);
        self.transact(&Transaction::default().set(&key, Some(Bytes::new()))).await.map(drop)
    }

    /// Asks without beating, since the steward removes only a node whose lease has run out.
    pub async fn await_removal(&self) {
        let key = format!("{}{}", record::RETIRING, self.settings.address);
        let reading = Transaction::default().read(Read::Stamp, &key);
        let removed = async {
            while !self.transact(&reading).await.is_ok_and(|outcome| outcome.stamp(&key) == 0) {
                sleep(RETRY_AFTER).await;
            }
        };
        if timeout(REMOVED_WITHIN, removed).await.is_err() {
            tracing::warn!("this node has retired, but whatif.nodes may list it for a while");
        }
    }
}
