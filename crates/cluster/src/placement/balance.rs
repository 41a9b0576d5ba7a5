//! Spreading nodes over groups and shards over nodes, evenly, while moving little.
//!
//! Work goes to a shard's first holder, and to the second when the first is away, so each rank is
//! balanced by itself: within a group, every node is first holder of as many shards as any other, give
//! or take one, and likewise second and third. Ties are broken by a hash, so that the shards of one node
//! have their other copies all over the group, and its loss burdens no one in particular. All that holds as far as
//! `zones` allow.
//!
//! A new holder declines work until repair has brought it the shard, and whoever stands in for it builds no circuits. So a lost
//! first holder's place goes to a node that has a copy, and the new copy gets the rank which that node leaves.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::zones::Spread;
use super::{COPIES, GroupId, Liveness, Map, Member};
use crate::{NodeId, Shard};

/// A group is split when it grows past this, so groups begin with one or two dozen nodes.
const GROUP_NODES_MAX: usize = 24;
/// A group that shrinks below this joins others: it could not lose two nodes and keep three copies.
const GROUP_NODES_MIN: usize = 5;

type Slots = [Option<NodeId>; COPIES];

impl Map {
    /// Adds a node, which has no shards until the next [`Map::balance`].
    pub fn admit(&mut self, address: String, label: String) {
        let group = smallest(&self.groups()).unwrap_or_default();
        self.members.insert(
            self.next_id,
            Member {
                address,
                label,
                group,
                liveness: Liveness::Up,
                retiring: false,
                is_limping: false,
                is_dedicated_voter: false,
                is_ailing: false,
                zone: None,
            },
        );
        self.next_id += 1;
    }

    pub fn balance(&mut self) {
        // Too few nodes are left to make the copies, so the absent ones keep their places.
        if self.members.values().filter(|member| member.takes_shards()).count() < self.copies().max(1) {
            return;
        }
        let handed_over: Vec<_> = self.handed_over.iter().map(|&shard| (shard, self.holders(shard).to_vec())).collect();
        handed_over.iter().for_each(|(shard, _)| self.hand_over(*shard));
        self.place_shards();
        for (shard, before) in handed_over {
            if self.holders(shard).starts_with(&[before[1], before[0]]) {
                self.hand_over(shard);
            }
        }
    }

    fn place_shards(&mut self) {
        self.shape_groups();
        self.mix_groups(&Vec::from_iter(self.groups().into_keys()));
        let groups = self.groups();
        for (group, shards) in self.share_shards(&groups) {
            let nodes = &groups[&group];
            let kept = |shard: usize, rank: usize| self.holders[shard].get(rank).copied().filter(|n| nodes.contains(n));
            let mut slots: Vec<Slots> = shards.iter().map(|&s| std::array::from_fn(|rank| kept(s, rank))).collect();
            let ranks = COPIES.min(nodes.len());
            if ranks < COPIES {
                // A node that kept a rank which is cut off could not take another.
                slots.iter_mut().for_each(|slots| slots.sort_by_key(Option::is_none));
            }
            let spread = self.spread(nodes);
            for slots in &mut slots {
                for rank in 0..COPIES {
                    slots[rank] =
                        slots[rank].filter(|&node| spread.allows(node, slots[..rank].iter().flatten().copied()));
                }
            }
            let before = slots.clone();
            for slots in slots.iter_mut().filter(|slots| slots[0].is_none()) {
                let heir = (1..COPIES).filter_map(|rank| Some((!self.members[&slots[rank]?].is_up(), rank))).min();
                slots.swap(0, heir.map_or(0, |(_, rank)| rank));
            }
            fill_rank(&mut slots, 0, nodes, &spread);
            level_first_rank(&mut slots, &before, nodes);
            (1..ranks).for_each(|rank| fill_rank(&mut slots, rank, nodes, &spread));
            (0..ranks).for_each(|rank| level_rank(&mut slots, rank, nodes, &spread));
            for (shard, slots) in shards.into_iter().zip(slots) {
                self.set_holders(shard as Shard, slots[..ranks].iter().flatten().copied().collect());
            }
        }
    }

    /// The nodes that take shards, by group.
    fn groups(&self) -> BTreeMap<GroupId, Vec<NodeId>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (&id, member) in self.members.iter().filter(|(_, member)| member.takes_shards()) {
            groups.entry(member.group).or_default().push(id);
        }
        groups
    }

    fn shape_groups(&mut self) {
        loop {
            let mut groups = self.groups();
            let small = smallest(&groups).filter(|group| groups.len() > 1 && groups[group].len() < GROUP_NODES_MIN);
            let large = groups.values().find(|nodes| nodes.len() > GROUP_NODES_MAX);
            let (moving, to) = if let Some(nodes) = large {
                let unused = self.members.values().map(|member| member.group + 1).max();
                (self.half_of(nodes), unused)
            } else if let Some(nodes) = small.and_then(|group| groups.remove(&group)) {
                (nodes, smallest(&groups))
            } else {
                return;
            };
            for (_, member) in self.members.iter_mut().filter(|(id, _)| moving.contains(id)) {
                member.group = to.expect("there is another group");
            }
        }
    }

    /// With half of each zone.
    fn half_of(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let mut nodes = nodes.to_vec();
        if !self.is_zoned {
            return nodes.split_off(nodes.len() / 2);
        }
        nodes.sort_by_key(|&node| self.zone(node));
        nodes.into_iter().step_by(2).collect()
    }

    /// Gives each group shards in proportion to its nodes. Moving a shard to another group moves all its
    /// copies, so a group keeps what it has unless that is a quarter more than its share.
    fn share_shards(&self, groups: &BTreeMap<GroupId, Vec<NodeId>>) -> BTreeMap<GroupId, Vec<usize>> {
        let mut shares: BTreeMap<GroupId, Vec<usize>> = groups.keys().map(|&group| (group, Vec::new())).collect();
        let nodes: usize = groups.values().map(Vec::len).sum();
        let mut homeless = Vec::new();
        for (shard, holders) in self.holders.iter().enumerate() {
            let homes = holders.iter().filter_map(|node| self.members.get(node)).map(|member| member.group);
            let homes = homes.filter(|group| groups.contains_key(group));
            let home = homes.clone().min_by_key(|group| Reverse(homes.clone().filter(|other| other == group).count()));
            match home.and_then(|group| shares.get_mut(&group)) {
                Some(share) => share.push(shard),
                None => homeless.push(shard),
            }
        }
        for (group, share) in &mut shares {
            let fair = (self.holders.len() * groups[group].len()).div_ceil(nodes);
            if share.len() > fair + fair / 4 {
                homeless.extend(share.split_off(fair));
            }
        }
        for shard in homeless {
            let lightest = shares.iter_mut().min_by_key(|(group, share)| (share.len() << 16) / groups[*group].len());
            lightest.expect("there is a group").1.push(shard);
        }
        shares
    }
}

fn smallest(groups: &BTreeMap<GroupId, Vec<NodeId>>) -> Option<GroupId> {
    groups.iter().min_by_key(|(_, nodes)| nodes.len()).map(|(&group, _)| group)
}

fn loads(slots: &[Slots], rank: usize, nodes: &[NodeId]) -> BTreeMap<NodeId, usize> {
    nodes.iter().map(|&node| (node, slots.iter().filter(|slots| slots[rank] == Some(node)).count())).collect()
}

/// Gives every empty slot of a rank to the least loaded node that may have it. Of equals, one with few copies of any
/// rank is taken, so that many nodes share a repair.
fn fill_rank(slots: &mut [Slots], rank: usize, nodes: &[NodeId], spread: &Spread) {
    let held = |node| slots.iter().filter(|slots| slots.contains(&Some(node))).count();
    let held = BTreeMap::from_iter(nodes.iter().map(|&node| (node, held(node))));
    let mut loads = loads(slots, rank, nodes);
    for (shard, slots) in slots.iter_mut().enumerate().filter(|(_, slots)| slots[rank].is_none()) {
        let free = loads.iter_mut().filter(|(node, _)| !slots.contains(&Some(**node)));
        let free = free.filter(|(node, _)| spread.allows(**node, slots.iter().flatten().copied()));
        if let Some((&node, load)) = free.min_by_key(|(node, load)| (**load, held[node], scatter(shard, **node))) {
            slots[rank] = Some(node);
            *load += 1;
        }
    }
}

/// Levels the first rank as far as that moves no data: along a chain of nodes, each hands one shard to another of its holders.
/// A node that gives up a shard which it led `before` must build its circuits again, so the chain has as few of those as can be.
fn level_first_rank(slots: &mut [Slots], before: &[Slots], nodes: &[NodeId]) {
    while let Some(chain) = cheapest_chain(slots, before, nodes) {
        chain.into_iter().for_each(|(shard, rank)| slots[shard].swap(0, rank));
    }
}

/// The shards, each with its taker's rank, whose hand-overs take one from a node and give one to a node that leads two fewer.
fn cheapest_chain(slots: &[Slots], before: &[Slots], nodes: &[NodeId]) -> Option<Vec<(usize, usize)>> {
    let loads = loads(slots, 0, nodes);
    let from = |heavy: NodeId| {
        let (mut open, mut reached) = (BTreeSet::from([(0, 0, heavy, vec![])]), BTreeSet::new());
        while let Some((rebuilt, _, node, chain)) = open.pop_first() {
            if loads[&node] + 1 < loads[&heavy] {
                return Some(chain);
            }
            let is_new = reached.insert(node);
            for shard in (0..slots.len()).filter(|&shard| is_new && slots[shard][0] == Some(node)) {
                let rebuilt = rebuilt + usize::from(before[shard][0] == Some(node));
                let takers =
                    (1..COPIES).filter_map(|rank| Some((slots[shard][rank]?, [&chain[..], &[(shard, rank)]].concat())));
                open.extend(takers.map(|(taker, chain)| (rebuilt, chain.len(), taker, chain)));
            }
        }
        None
    };
    let mut heaviest_first = nodes.to_vec();
    heaviest_first.sort_by_key(|node| Reverse(loads[node]));
    let least = loads.values().min()?;
    heaviest_first.into_iter().take_while(|node| loads[node] > least + 1).find_map(from)
}

/// Moves slots of a rank from heavy nodes to light ones. A light node that holds the shard at a later
/// rank trades places, which moves no data. Every move lowers the sum of the squared loads, so it ends.
fn level_rank(slots: &mut [Slots], rank: usize, nodes: &[NodeId], spread: &Spread) {
    loop {
        let loads = loads(slots, rank, nodes);
        let moves = slots.iter().enumerate().flat_map(|(shard, slots)| {
            let heavy = slots[rank].map_or(0, |node| loads[&node]);
            let lighter = loads.iter().filter(move |(_, load)| **load + 1 < heavy);
            let allowed = lighter.filter(|(node, _)| !slots[..rank].contains(&Some(**node)));
            let others =
                move |node| slots.iter().flatten().copied().filter(move |&it| it != node && Some(it) != slots[rank]);
            let allowed = allowed.filter(move |(node, _)| spread.allows(**node, others(**node)));
            allowed.map(move |(&node, &load)| (Reverse(heavy - load), scatter(shard, node), shard, node))
        });
        let Some((_, _, shard, node)) = moves.min() else { return };
        match slots[shard].iter().position(|&slot| slot == Some(node)) {
            Some(later) => slots[shard].swap(rank, later),
            None => slots[shard][rank] = Some(node),
        }
    }
}

fn scatter(shard: usize, node: NodeId) -> u64 {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = ((shard as u64) << 32 | u64::from(node)).wrapping_mul(GOLDEN);
    (mixed ^ mixed >> 29).wrapping_mul(GOLDEN)
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;

    use super::*;

    pub fn founded(nodes: usize) -> Map {
        let mut map = Map::found(1, nodes as u32 * 4);
        (0..nodes).for_each(|node| map.admit(format!("node{node}"), String::new()));
        map.balance();
        map
    }

    pub fn copies(map: &Map) -> BTreeSet<(usize, NodeId)> {
        map.holders.iter().enumerate().flat_map(|(shard, nodes)| nodes.iter().map(move |&node| (shard, node))).collect()
    }

    #[test]
    fn every_node_is_first_holder_of_as_many_shards() {
        for nodes in [1, 2, 3, 5, 12, 25, 200, 1000] {
            let map = founded(nodes);
            for node in map.members.keys() {
                assert_eq!(map.holders.iter().filter(|holders| holders[0] == *node).count(), 4, "of {nodes}");
                assert!(map.holders.iter().filter(|holders| holders.contains(node)).count() <= 14, "of {nodes}");
            }
        }
    }

    #[test]
    fn a_loss_moves_little_more_than_the_lost_copies() {
        for nodes in [12, 200, 1000] {
            let mut map = founded(nodes);
            let before = copies(&map);
            map.members.get_mut(&3).unwrap().liveness = Liveness::Lost;
            map.balance();
            let moved = copies(&map).difference(&before).count();
            assert!(moved <= 16, "{moved} copies moved among {nodes} nodes");
        }
    }

    #[test]
    fn a_lost_nodes_shards_go_to_as_many_that_have_them() {
        for nodes in [5, 12, 24, 200] {
            let founded = founded(nodes);
            for lost in 0..nodes.min(24) as NodeId {
                let (mut map, before) = (founded.clone(), copies(&founded));
                map.members.get_mut(&lost).unwrap().liveness = Liveness::Lost;
                map.balance();
                assert!((0..).zip(&map.holders).all(|(shard, holders)| before.contains(&(shard, holders[0]))));
                assert_eq!(map.leads().into_values().max(), Some(5), "node {lost} of {nodes}");
            }
        }
    }

    #[test]
    fn the_first_holders_are_remembered_until_the_last_are_whole() {
        let mut map = founded(24);
        let first = map.holders(0).to_vec();
        for _ in 0..6 {
            map.holders(0).to_vec().iter().for_each(|node| map.members.get_mut(node).unwrap().retiring = true);
            map.settle(|_| false);
            map.balance();
            assert!(first.iter().all(|node| map.former_holders(0).any(|former| former == *node)));
        }
        map.settle(|_| true);
        assert_eq!(map.former_holders(0).count(), 0);
    }

    #[test]
    fn the_last_nodes_hold_every_shard() {
        for staying in 1..=COPIES {
            let mut map = founded(5);
            map.members.values_mut().skip(staying).for_each(|member| member.retiring = true);
            map.balance();
            assert!(map.holders.iter().all(|holders| holders.len() == staying), "{:?}", map.holders);
        }
    }

    proptest! {
        #[test]
        fn shards_keep_three_holders_in_one_group(nodes in 3..60usize, events in prop::collection::vec(any::<u8>(), 0..60)) {
            let mut map = founded(nodes);
            for (step, event) in events.into_iter().enumerate() {
                let alive: Vec<_> = map.up().collect();
                if event % 3 == 0 {
                    map.admit(format!("new{step}"), String::new());
                } else if alive.len() > COPIES {
                    map.members.get_mut(&alive[event as usize % alive.len()]).unwrap().liveness = Liveness::Lost;
                }
                map.balance();
                for (shard, holders) in map.holders.iter().enumerate() {
                    prop_assert_eq!(holders.iter().collect::<BTreeSet<_>>().len(), COPIES);
                    let group = map.group_of(shard as u32);
                    prop_assert!(holders.iter().all(|node| map.members[node].is_up() && map.members[node].group == group));
                }
            }
        }
    }
}
