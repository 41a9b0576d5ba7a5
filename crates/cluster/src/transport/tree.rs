//! Through whom a node reaches all the others.
//!
//! ```text
//! one placement group   coordinator ───────────────────────────────────────────────────── holders
//! a few groups          coordinator ──────────────────────────── a relay in each group ── holders
//! many groups           coordinator ── a relay for each branch ── a relay in each group ── holders
//! ```
//!
//! A *branch* is about the square root of all the groups.
//!
//! Each node has relays of its own, so all take turns at combining, and always the same, so that its peers are
//! few and its connections to them warm. In a *large* cluster all small requests keep to these links, of which a node of
//! a thousand has about sixty: its group, and three relays for each group of its branch and for each branch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::latency::{LatencyClass, PingTimeout};
use super::message::Request;
use super::peers::Peers;
use crate::NodeId;
use crate::catalog::view::View;
use crate::placement::{GroupId, Map};

/// Among up to so many nodes, each may as well have a link to every other.
const SMALL_CLUSTER_NODES_MAX: usize = 72;
/// So few are asked directly, not through a relay.
pub(crate) const DIRECT_NODES_MAX: usize = 2;
/// How many relays a coordinator asks itself. Long work may have large outputs, which take longer to combine.
const RELAYS_MAX: usize = 24;
const LONG_RELAYS_MAX: usize = 12;
/// How many nodes are tried as the relay of a group or a branch: one more than may be lost.
pub(crate) const CANDIDATES_MAX: usize = 3;
/// Some networks forget a route after half a minute.
const WARM_EVERY: Duration = Duration::from_secs(20);
const COLD_AFTER: Duration = Duration::from_secs(30);

/// Whether nodes must keep to the tree.
pub(crate) fn is_large(map: &Map) -> bool {
    map.members.len() > SMALL_CLUSTER_NODES_MAX
}

/// The groups in about as many branches as each has groups, or all in one if a node can combine what they send.
pub(crate) fn branches(map: &Map, latency: LatencyClass) -> Vec<Vec<GroupId>> {
    let groups = Vec::from_iter(map.members.values().map(|member| member.group).collect::<BTreeSet<_>>());
    let relays_max = if latency == LatencyClass::Batch { LONG_RELAYS_MAX } else { RELAYS_MAX };
    let count = if groups.len() > relays_max { groups.len().isqrt() } else { 1 };
    (0..count).map(|place| groups[groups.len() * place / count..groups.len() * (place + 1) / count].to_vec()).collect()
}

impl Peers {
    /// Whether to call the node would take a new link, where links are to be few.
    pub fn is_far(&self, view: &View, node: NodeId) -> bool {
        let (map, member) = (&view.map, &view.map.members[&node]);
        is_large(map)
            && view.me.is_none_or(|me| map.members[&me].group != member.group)
            && !self.was_heard_within(&member.address, COLD_AFTER)
    }

    /// The other nodes through which this one reaches a group, the likeliest first.
    pub fn relays(&self, view: &View, group: GroupId) -> Vec<NodeId> {
        let mut nodes = self.likeliest_first(&view.map, others_in(view, group));
        nodes.truncate(CANDIDATES_MAX);
        self.readiest_first(view, nodes)
    }

    /// The same for a branch. They are in different groups. A suspect keeps its place, since no link to its successor is warm.
    pub fn branch_relays(&self, view: &View, branch: &[GroupId]) -> Vec<NodeId> {
        let home = view.me.map_or(0, |me| view.map.members[&me].group);
        let groups = branch.iter().cycle().skip(home as usize % branch.len()).take(branch.len());
        let first_up = |&group| others_in(view, group).into_iter().find(|node| view.map.members[node].is_up());
        self.readiest_first(view, groups.filter_map(first_up).take(CANDIDATES_MAX).collect())
    }

    fn readiest_first(&self, view: &View, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.sort_by_cached_key(|&node| (self.suspicion(&view.map, node), self.is_far(view, node)));
        nodes
    }

    /// Keeps open the connections that a scenario will want, since a first packet can take long.
    pub async fn keep_connections_warm(self: Arc<Self>) {
        // Not all nodes at once, though they began so.
        let mut backoff = self.context.settings.backoff().between(WARM_EVERY / 4, WARM_EVERY);
        loop {
            let view = self.catalog.view();
            let peers = self.usual_peers(&view).into_iter().map(|node| &view.map.members[&node]);
            let pings = peers.filter(|peer| peer.is_up()).map(|peer| (peer.address.clone(), Request::Ping)).collect();
            drop(view);
            self.ask_each(pings, PingTimeout::Long.duration()).await;
            backoff.pause().await;
        }
    }

    fn usual_peers(&self, view: &View) -> BTreeSet<NodeId> {
        let Some(home) = view.me.map(|me| view.map.members[&me].group) else { return BTreeSet::new() };
        let branches = branches(&view.map, LatencyClass::Interactive);
        let near = branches.iter().filter(|branch| branch.contains(&home)).flatten();
        let branch_relays =
            branches.iter().filter(|_| branches.len() > 1).map(|branch| self.branch_relays(view, branch));
        let gatherers = near.map(|&group| self.relays(view, group)).chain(branch_relays).flatten();
        view.map.group(home, 0).into_iter().chain(gatherers).collect()
    }
}

/// A group's nodes but this one, in an order of this node's own.
fn others_in(view: &View, group: GroupId) -> Vec<NodeId> {
    let mut nodes = view.map.group(group, view.me.unwrap_or_default());
    nodes.retain(|&node| Some(node) != view.me);
    nodes
}
