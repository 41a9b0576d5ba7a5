//! The map: which nodes there are, and which of them hold each shard.

mod balance;
mod work;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use self::zones::Zone;
use crate::{NodeId, Segment, Shard};

/// Names a *placement group*, a set of one or two dozen nodes. All copies of a shard lie in one, so losses in different
/// ones never add up.
pub(crate) type GroupId = u32;

pub(crate) const COPIES: usize = 3;
pub(crate) const SHARDS_MAX: u32 = 1 << 16;
const DEDICATED_VOTERS_FROM_NODES: usize = 100;
/// How many nodes beyond a shard's group are tried as substitutes.
const DISTANT_SUBSTITUTES_MAX: usize = 8;
const FORMER_HOLDERS_MAX: usize = 4 * COPIES;
const NODES_FOR_EACH_ASIDE: usize = 20;
/// How often a node renews its lease.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(1500);
/// What the catalog is asked by all nodes together, in a calm second. A voter may have one core.
const CATALOG_CALLS_A_SECOND: u32 = 100;
/// What is left of it when its renewal is due must outlast a lost delegate and an election among the catalog's voters.
pub(crate) const LEASE: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Liveness {
    /// May hold a read lease.
    Up,
    /// Has waived it, or been silent for so long that it holds none. It keeps its shards.
    Down,
    /// Has been down for so long that its shards go to others.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub address: String,
    pub label: String,
    pub group: GroupId,
    pub liveness: Liveness,
    pub retiring: bool,
    /// Whether it is down only because it can barely run.
    pub is_limping: bool,
    /// Whether it serves the catalog instead of holding shards. See [`dedicated_voters`].
    pub is_dedicated_voter: bool,
    /// Whether its disk has failed, its process keeps dying or it is cut off, for so long that its shards go to others.
    #[serde(default)]
    pub is_ailing: bool,
    /// As its node last said. See [`Map::zone`].
    pub zone: Option<String>,
}

impl Member {
    pub fn is_up(&self) -> bool {
        self.liveness == Liveness::Up
    }

    /// Whether a copy on its disk is one of a segment's three.
    pub fn keeps_copies(&self) -> bool {
        !self.retiring && !self.is_ailing
    }

    pub fn takes_shards(&self) -> bool {
        self.liveness != Liveness::Lost && self.keeps_copies() && !self.is_dedicated_voter
    }
}

/// Only the controller changes it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Map {
    /// Drawn at founding, so that a folder is never judged by another cluster's catalog.
    pub cluster: u64,
    pub members: BTreeMap<NodeId, Member>,
    /// For each shard its holders, all in one group. Work goes to the first.
    holders: Vec<Vec<NodeId>>,
    /// The shards whose first two holders have traded ranks (see `work`).
    handed_over: BTreeSet<Shard>,
    /// The nodes that have held a shard since its holders last had all of it, the latest first.
    #[serde(default)]
    former_holders: BTreeMap<Shard, Vec<NodeId>>,
    /// Whether `zones` count.
    #[serde(default)]
    is_zoned: bool,
    next_id: NodeId,
    /// That of the previous format's nodes, if they founded the cluster.
    heartbeat_ms: u64,
}

impl Map {
    /// A map that lacks only its members.
    pub fn found(cluster: u64, shard_count: u32) -> Map {
        Map { cluster, holders: vec![Vec::new(); shard_count as usize], ..Map::default() }
    }

    pub fn lease_of_previous_format(&self) -> Duration {
        LEASE.max(Duration::from_millis(2 * self.heartbeat_ms))
    }

    pub fn shard_count(&self) -> u32 {
        self.holders.len() as u32
    }

    /// Whether the node is a member or once was.
    pub fn has_known(&self, node: NodeId) -> bool {
        node < self.next_id
    }

    pub fn has_struck_off(&self, node: NodeId) -> bool {
        self.has_known(node) && !self.members.contains_key(&node)
    }

    /// The nodes that are meant to stay, whether up or not.
    pub fn node_count(&self) -> usize {
        self.members.values().filter(|member| !member.retiring).count()
    }

    /// Whether the others can do without this node. When many limp, the trouble is not theirs, unless they are one zone of three.
    pub fn can_do_without(&self, address: &str) -> bool {
        let others = || self.members.values().filter(|member| member.address != address);
        let up = others().filter(|member| member.is_up()).count();
        let down = others().filter(|member| member.liveness == Liveness::Down).count();
        let zone = self.find(address).and_then(|node| self.zone(node)).filter(|_| self.votes_a_zone_max().is_some());
        let is_one_zone = zone.is_some() && others().all(|member| member.is_up() || member.zone.as_deref() == zone);
        losses_survived(up + 1) == 2 && (down <= self.members.len() / NODES_FOR_EACH_ASIDE || is_one_zone)
    }

    /// Whether enough other nodes are up for a commit.
    pub fn can_write_without(&self, address: &str) -> bool {
        let others = self.up().filter(|node| self.address(*node) != address).count();
        others >= self.copies().max(voters_for_a_change(self.node_count()))
    }

    /// How many copies a commit needs. Nodes that are down do not lower it.
    pub fn copies(&self) -> usize {
        self.node_count().min(COPIES)
    }

    pub fn holders(&self, shard: Shard) -> &[NodeId] {
        &self.holders[shard as usize]
    }

    pub fn holders_of(&self, segment: &Segment) -> &[NodeId] {
        self.holders(segment.home(self.shard_count()))
    }

    /// The members that may have copies which the shard's holders have yet to fetch, the latest first.
    pub fn former_holders(&self, shard: Shard) -> impl Iterator<Item = NodeId> {
        let former = self.former_holders.get(&shard).into_iter().flatten().copied();
        former.filter(|node| self.members.contains_key(node))
    }

    /// Forgets the former holders of the shards whose holders all have what they owe by this map.
    pub fn settle(&mut self, is_whole: impl Fn(&Member) -> bool) {
        let is_whole = |node| is_whole(&self.members[node]);
        self.former_holders.retain(|shard, _| !self.holders[*shard as usize].iter().all(is_whole));
    }

    fn set_holders(&mut self, shard: Shard, holders: Vec<NodeId>) {
        let mut former = [self.holders(shard), &Vec::from_iter(self.former_holders(shard))].concat();
        former.retain(|node| !holders.contains(node));
        // The earliest are the ones that had all of it.
        while former.len() > FORMER_HOLDERS_MAX {
            former.remove(FORMER_HOLDERS_MAX - COPIES);
        }
        self.former_holders.remove(&shard);
        self.former_holders.extend((!former.is_empty()).then_some((shard, former)));
        self.holders[shard as usize] = holders;
    }

    pub fn group_of(&self, shard: Shard) -> GroupId {
        self.members[&self.holders(shard)[0]].group
    }

    pub fn address(&self, node: NodeId) -> &str {
        &self.members[&node].address
    }

    pub fn find(&self, address: &str) -> Option<NodeId> {
        self.members.iter().find(|(_, member)| member.address == address).map(|(&id, _)| id)
    }

    pub fn member_at(&self, address: &str) -> Option<&Member> {
        self.find(address).map(|node| &self.members[&node])
    }

    pub fn up(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|(_, member)| member.is_up()).map(|(&id, _)| id)
    }

    /// A group's nodes, beginning at a place that `turn` picks.
    pub fn group(&self, group: GroupId, turn: u32) -> Vec<NodeId> {
        let mut nodes: Vec<_> =
            self.members.iter().filter(|(_, node)| node.group == group).map(|(&id, _)| id).collect();
        let start = turn as usize % nodes.len().max(1);
        nodes.rotate_left(start);
        nodes.sort_by_key(|node| self.members[node].is_dedicated_voter);
        nodes
    }

    /// Where a segment's copies may go, best first: its holders, the rest of their group, and a few others.
    pub fn copy_targets(&self, segment: &Segment) -> Vec<NodeId> {
        let home = segment.home(self.shard_count());
        let (holders, group) = (self.holders(home), self.group_of(home));
        let near = self.group(group, home).into_iter().filter(|node| !holders.contains(node));
        let distant = self.up().filter(|node| self.members[node].group != group).take(DISTANT_SUBSTITUTES_MAX);
        holders.iter().copied().chain(near).chain(distant).filter(|node| self.members[node].keeps_copies()).collect()
    }

    /// The nodes that are up and may well have a segment: its copy targets, its shard's former holders, and those that
    /// are giving up their copies.
    pub fn likely_places(&self, segment: &Segment) -> Vec<NodeId> {
        let mut places = self.copy_targets(segment);
        let former = self.former_holders(segment.home(self.shard_count()));
        places.extend(Vec::from_iter(former.filter(|node| !places.contains(node))));
        places.retain(|node| self.members[node].is_up() && self.members[node].keeps_copies());
        places.extend(self.up().filter(|node| !self.members[node].keeps_copies()));
        places
    }

    pub fn holds_shards(&self, node: NodeId) -> bool {
        self.holders.iter().any(|holders| holders.contains(&node))
    }
}

/// How often each of so many nodes may ask the catalog something that all of them ask.
pub(crate) fn polling_interval(nodes: usize) -> Duration {
    Duration::from_secs(nodes as u64) / CATALOG_CALLS_A_SECOND
}

/// How many voters the catalog of so many nodes has. An even number would survive no more losses.
pub(crate) fn voters_wanted(nodes: usize) -> usize {
    match nodes {
        0..=2 => 1,
        3..=4 => 3,
        _ => 5,
    }
}

/// One more than a quorum. Then every quorum has two logs with the change, and one of them may be an old disk's.
pub(crate) fn voters_for_a_change(nodes: usize) -> usize {
    let voters = voters_wanted(nodes);
    (voters / 2 + 2).min(voters)
}

/// How many voters hold no shards. A large cluster's heartbeats take half of a voter's core, and every answer that
/// needed its shards would wait for it.
pub(crate) fn dedicated_voters(nodes: usize) -> usize {
    if nodes >= DEDICATED_VOTERS_FROM_NODES { voters_wanted(nodes) } else { 0 }
}

/// How many of so many nodes can be lost at once without losing anything. The catalog's quorum is the limit.
pub fn losses_survived(nodes: usize) -> usize {
    voters_wanted(nodes) / 2
}
