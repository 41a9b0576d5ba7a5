//! Zones: sets of nodes that fail together.
//!
//! They count only once every node has one, or the first node to be given one would hold a copy of everything. Each
//! placement group then takes nodes from all zones, and within it no zone has more of a shard's copies than it must.

use std::collections::BTreeMap;

use super::{COPIES, Map};
use crate::NodeId;

/// A zone is to have a copy of every shard only if that gives its nodes at most so many times their share.
const OVERLOAD_MAX: usize = 2;

/// Which nodes of one group may hold the same shard.
pub(super) struct Spread {
    zones: BTreeMap<NodeId, String>,
    copies_a_zone_max: usize,
}

impl Spread {
    /// Whether a node may join these holders of a shard.
    pub fn allows(&self, node: NodeId, others: impl Iterator<Item = NodeId>) -> bool {
        self.copies_a_zone_max == COPIES
            || others.filter(|other| self.zones[other] == self.zones[&node]).count() < self.copies_a_zone_max
    }
}

impl Map {
    /// Each node's zone, if zones count.
    pub fn zones(&self) -> Option<BTreeMap<NodeId, &str>> {
        let counted = self.members.iter().filter(|(_, member)| member.zone.is_some() || member.takes_shards());
        counted.map(|(id, member)| Some((*id, member.zone.as_deref()?))).collect()
    }

    /// For the nodes of one group that take shards.
    pub(super) fn spread(&self, nodes: &[NodeId]) -> Spread {
        let all = self.zones().unwrap_or_default();
        let zones = BTreeMap::from_iter(nodes.iter().filter_map(|node| Some((*node, (*all.get(node)?).to_owned()))));
        let mut sizes = BTreeMap::<&str, usize>::new();
        zones.values().for_each(|zone| *sizes.entry(zone).or_default() += 1);
        // In units of a copy of all the group's shards, divided by its number of nodes.
        let room: usize = sizes.values().map(|size| (size * COPIES * OVERLOAD_MAX).min(nodes.len())).sum();
        let copies_a_zone_max = match sizes.len() {
            0 | 1 => COPIES,
            _ if room >= COPIES * nodes.len() => 1,
            _ => COPIES - 1,
        };
        Spread { zones, copies_a_zone_max }
    }

    /// Whether every shard would keep a holder, and these voters a quorum, if any one zone were lost.
    pub fn survives_a_zone(&self, voters: &[NodeId]) -> bool {
        let Some(zones) = self.zones() else { return false };
        let most_in_a_zone = |nodes: &[NodeId]| {
            let beside = |node: &NodeId| nodes.iter().filter(|other| zones.get(other) == zones.get(node)).count();
            nodes.iter().map(beside).max().unwrap_or(0)
        };
        self.holders.iter().all(|holders| most_in_a_zone(holders) < holders.len())
            && (voters.is_empty() || 2 * most_in_a_zone(voters) < voters.len())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::super::Liveness;
    use super::*;

    /// The nodes come zone by zone, which is the hard order.
    fn founded(zones: usize, nodes_a_zone: usize) -> Map {
        let nodes = zones * nodes_a_zone;
        let mut map = Map::found(1, nodes as u32 * 4, nodes);
        (0..nodes)
            .for_each(|node| map.admit(format!("node{node}"), String::new(), Some((node / nodes_a_zone).to_string())));
        map.balance();
        map
    }

    #[test]
    fn each_copy_has_a_zone_of_its_own_and_the_load_stays_even() {
        for (zones, nodes_a_zone) in [(3, 1), (3, 2), (3, 8), (5, 2), (3, 67), (4, 250)] {
            let map = founded(zones, nodes_a_zone);
            for holders in &map.holders {
                assert_eq!(BTreeSet::from_iter(holders.iter().map(|node| &map.members[node].zone)).len(), COPIES);
            }
            for node in map.members.keys() {
                let first = map.holders.iter().filter(|holders| holders[0] == *node).count();
                let held = map.holders.iter().filter(|holders| holders.contains(node)).count();
                assert!(first <= 5 && held <= 16, "{first} and {held} with {zones} zones of {nodes_a_zone}");
            }
        }
    }

    proptest! {
        #[test]
        fn no_shard_is_in_one_zone_while_its_group_has_two(
            zones in 2..5usize,
            nodes_a_zone in 2..15usize,
            events in prop::collection::vec(any::<u8>(), 0..40),
        ) {
            let mut map = founded(zones, nodes_a_zone);
            for (step, event) in events.into_iter().enumerate() {
                let alive: Vec<_> = map.up().collect();
                if event % 3 == 0 {
                    map.admit(format!("new{step}"), String::new(), Some((event as usize / 3 % zones).to_string()));
                } else if alive.len() > COPIES {
                    map.members.get_mut(&alive[event as usize % alive.len()]).unwrap().liveness = Liveness::Lost;
                }
                map.balance();
                let zones_of = |nodes: &[NodeId]| BTreeSet::from_iter(nodes.iter().map(|node| &map.members[node].zone)).len();
                for (shard, holders) in (0..).zip(&map.holders) {
                    let group = Vec::from_iter(map.up().filter(|node| map.members[node].group == map.group_of(shard)));
                    prop_assert_eq!(BTreeSet::from_iter(holders).len(), COPIES);
                    prop_assert!(zones_of(holders) >= zones_of(&group).min(2));
                }
            }
        }
    }
}
