//! Zones: sets of nodes that fail together, such as racks.
//!
//! Every placement group takes its share of each zone, and a shard's holders lie in three zones. So the loss of a zone
//! costs each shard one copy at most, and every group has a part in the repair.
//!
//! Three zones are the aim, and two are the rule: copies that do not all lie in one zone survive the loss of any. So a
//! commit goes on with two while the third is down, and a zone with very few nodes is not made to hold everything.
//!
//! Zones begin to count once every node has one. A cluster that is given them node by node thus moves its data once.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{COPIES, GroupId, Liveness, Map, Member, voters_wanted};
use crate::{NodeId, Shard};

/// A zone has a copy of every shard of a group only if that gives its nodes at most so many times their share.
const OVERLOAD_MAX: usize = 2;
const ZONES_TO_LOSE_ONE: usize = 3;

/// Nodes without a name for theirs share one.
pub(crate) type Zone<'a> = Option<&'a str>;

/// Which nodes of one group may hold the same shard.
pub(super) struct Spread {
    zones: BTreeMap<NodeId, Option<String>>,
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
    /// The same for all nodes until zones count.
    pub fn zone(&self, node: NodeId) -> Zone<'_> {
        self.is_zoned.then(|| self.members[&node].zone.as_deref()).flatten()
    }

    /// Gives each member the zone that it says it has, if it has been heard. Tells whether shards must move.
    pub fn set_zones<'a>(&mut self, said: impl Fn(&Member) -> Option<Zone<'a>>) -> bool {
        let mut has_changed = false;
        for member in self.members.values_mut() {
            if let Some(zone) = said(member).filter(|zone| *zone != member.zone.as_deref()) {
                (member.zone, has_changed) = (zone.map(str::to_owned), true);
            }
        }
        let named = self.present().filter(|member| member.zone.is_some()).count();
        let is_zoned = named > 0 && (self.is_zoned || named == self.present().count());
        std::mem::replace(&mut self.is_zoned, is_zoned) != is_zoned || (is_zoned && has_changed)
    }

    fn present(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| member.liveness != Liveness::Lost && !member.retiring)
    }

    fn sizes(&self, nodes: impl IntoIterator<Item = NodeId>) -> BTreeMap<Zone<'_>, usize> {
        let mut sizes = BTreeMap::new();
        nodes.into_iter().for_each(|node| *sizes.entry(self.zone(node)).or_default() += 1);
        sizes
    }

    fn span_zones(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().any(|&node| self.zone(node) != self.zone(nodes[0]))
    }

    /// Whether copies on these nodes are all that a segment of the shard needs.
    pub fn are_enough(&self, shard: Shard, nodes: &[NodeId]) -> bool {
        let keepers = Vec::from_iter(nodes.iter().copied().filter(|node| self.members[node].keeps_copies()));
        keepers.len() >= self.copies() && self.are_spread(shard, &keepers)
    }

    /// Whether these nodes are not all in one zone, or the shard's copies could not be in two.
    pub fn are_spread(&self, shard: Shard, nodes: &[NodeId]) -> bool {
        !self.span_zones(self.holders(shard)) || self.span_zones(nodes) || {
            let mut near = self.group(self.group_of(shard), 0);
            near.retain(|node| self.members[node].is_up() && self.members[node].keeps_copies());
            !self.span_zones(&near)
        }
    }

    /// How poor a place a node is for one more copy beside these, the lower the better. `None` if it would add nothing.
    pub fn crowding(&self, shard: Shard, copies: &[NodeId], node: NodeId) -> Option<usize> {
        let beside = copies.iter().filter(|&&other| self.is_zoned && self.zone(other) == self.zone(node)).count();
        let with = [copies, &[node]].concat();
        if with.len() >= self.copies() && !self.are_spread(shard, &with) {
            return None;
        }
        Some(if self.holders(shard).contains(&node) { 0 } else { beside })
    }

    /// Whether so many nodes are in trouble that it is likelier an outage than a loss. One zone of three is only a loss.
    pub fn is_outage(&self, troubled: &[NodeId]) -> bool {
        let (all, hit) = (self.sizes(self.members.keys().copied()), self.sizes(troubled.iter().copied()));
        let worst = hit.iter().max_by_key(|(_, hit)| **hit).filter(|_| all.len() >= ZONES_TO_LOSE_ONE);
        let (excused, of) = worst.map_or((0, 0), |(zone, hit)| (*hit, all[zone]));
        troubled.len() - excused > ((self.members.len() - of) / 3).max(2)
    }

    /// Whether every shard would keep a holder that is up, and these voters a quorum of so many, without any one zone.
    pub fn survives_a_zone(&self, voters: &[NodeId], seats: usize) -> bool {
        let up = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().filter(|node| self.members[node].is_up()));
        self.present().all(|member| member.zone.is_some())
            && self.sizes(self.up()).len() >= ZONES_TO_LOSE_ONE
            && self.holders.iter().all(|holders| self.span_zones(&up(holders)))
            && self.sizes(voters.iter().copied()).values().all(|lost| voters.len() - lost > seats / 2)
    }

    /// No zone gets every vote, even while it alone is up. The log that is elsewhere can then be recovered from.
    pub fn votes_a_zone_max(&self) -> Option<usize> {
        let staying = self.members.iter().filter(|(_, member)| !member.retiring).map(|(&node, _)| node);
        (self.sizes(staying).len() >= ZONES_TO_LOSE_ONE).then(|| voters_wanted(self.node_count()) - 1)
    }

    /// How many voters the nodes that are up can give the catalog.
    pub fn voters_possible(&self) -> usize {
        let most = self.votes_a_zone_max().unwrap_or(usize::MAX);
        let possible = self.sizes(self.up()).into_values().map(|size| size.min(most)).sum();
        voters_wanted(self.node_count()).min(possible)
    }

    /// The nodes in the order in which they are given votes: each zone's first, then each zone's second, and so on.
    pub fn in_line_for_votes(&self) -> Vec<NodeId> {
        let mut ahead = BTreeMap::<Zone, usize>::new();
        let place = |&node| (*ahead.entry(self.zone(node)).and_modify(|ahead| *ahead += 1).or_default(), node);
        let mut line = Vec::from_iter(self.members.keys().map(place));
        line.sort_unstable();
        line.into_iter().map(|(_, node)| node).collect()
    }

    /// For the nodes of one group that take shards.
    pub(super) fn spread(&self, nodes: &[NodeId]) -> Spread {
        let sizes = self.sizes(nodes.iter().copied());
        // A copy of all the group's shards is as many units as it has nodes, so a node's share is `COPIES` units.
        let room: usize = sizes.values().map(|size| (size * COPIES * OVERLOAD_MAX).min(nodes.len())).sum();
        let copies_a_zone_max = match sizes.len() {
            0 | 1 => COPIES,
            _ if room >= COPIES * nodes.len() => 1,
            _ => COPIES - 1,
        };
        Spread { zones: nodes.iter().map(|&it| (it, self.zone(it).map(str::to_owned))).collect(), copies_a_zone_max }
    }

    /// Has groups trade nodes until each has about its share of every zone. Lost nodes count, so that a zone's absence
    /// and return trade none.
    pub(super) fn mix_groups(&mut self, groups: &[GroupId]) {
        let counts = |it: &Member| !it.retiring && !it.is_dedicated_voter && groups.contains(&it.group);
        let nodes = Vec::from_iter(self.members.iter().filter(|(_, it)| counts(it)).map(|(&node, _)| node));
        let (zones, zone_sizes): (Vec<_>, Vec<_>) = self.sizes(nodes.iter().copied()).into_iter().unzip();
        let mut cells = vec![vec![Vec::new(); zones.len()]; groups.len()];
        for &node in &nodes {
            let group = groups.iter().position(|group| *group == self.members[&node].group).expect("it counts");
            cells[group][zones.binary_search(&self.zone(node)).expect("it counts")].push(node);
        }
        let group_sizes = cells.iter().map(|cells| cells.iter().map(Vec::len).sum()).collect();
        let mut mixture = Mixture { cells, group_sizes, zone_sizes, unit: nodes.len() as i64 };
        while let Some(sides) = (0..groups.len()).find_map(|group| mixture.best_trade(group)) {
            for ((from, zone), (to, _)) in [(sides[0], sides[1]), (sides[1], sides[0])] {
                // The newest, which may have no shards yet.
                let node = mixture.cells[from][zone].pop().expect("a side has a node");
                mixture.cells[to][zone].push(node);
                self.members.entry(node).and_modify(|member| member.group = groups[to]);
            }
        }
    }
}

/// The nodes by group and zone, both numbered from 0.
struct Mixture {
    cells: Vec<Vec<Vec<NodeId>>>,
    group_sizes: Vec<usize>,
    zone_sizes: Vec<usize>,
    /// What one node adds to a surplus. It is the number of nodes, so that shares are whole numbers.
    unit: i64,
}

impl Mixture {
    fn surplus(&self, group: usize, zone: usize) -> i64 {
        self.cells[group][zone].len() as i64 * self.unit - (self.group_sizes[group] * self.zone_sizes[zone]) as i64
    }

    /// The group and zone of two nodes that should trade places, if this group has one zone alone, or is a whole
    /// node off its share of any. Every trade lowers the sum of the squared surpluses, so they end.
    fn best_trade(&self, group: usize) -> Option<[(usize, usize); 2]> {
        let zones = 0..self.zone_sizes.len();
        let zones_of = |group: usize| zones.clone().filter(move |&zone| !self.cells[group][zone].is_empty());
        let is_off = |zone| self.surplus(group, zone).abs() >= self.unit;
        if zones_of(group).count() > 1 && !zones.clone().any(is_off) {
            return None;
        }
        let given = zones_of(group).max_by_key(|&zone| self.surplus(group, zone))?;
        let leaning = |group, taken| self.surplus(group, given) - self.surplus(group, taken);
        let offers = (0..self.cells.len()).flat_map(|other| zones_of(other).map(move |taken| (other, taken)));
        let gain = |&(other, taken): &(usize, usize)| leaning(group, taken) - leaning(other, taken);
        let best = offers.min_by_key(|offer| Reverse(gain(offer))).filter(|offer| gain(offer) > 2 * self.unit)?;
        Some([(group, given), best])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::super::balance::tests::{copies, founded};
    use super::*;

    /// The nodes come zone by zone, which is the hard order.
    fn give_zones(map: &mut Map, sizes: &[usize]) {
        let zones = Vec::from_iter(sizes.iter().enumerate().flat_map(|(zone, &size)| vec![zone.to_string(); size]));
        assert!(map.set_zones(|member| Some(Some(&zones[member.address["node".len()..].parse::<usize>().unwrap()]))));
        map.balance();
    }

    fn zoned(sizes: &[usize]) -> Map {
        let nodes = sizes.iter().sum();
        let mut map = Map::found(1, nodes as u32 * 4);
        (0..nodes).for_each(|node| map.admit(format!("node{node}"), String::new()));
        give_zones(&mut map, sizes);
        map
    }

    fn set_first_zone(map: &mut Map, liveness: Liveness) {
        map.members.values_mut().filter(|it| it.zone.as_deref() == Some("0")).for_each(|it| it.liveness = liveness);
        map.balance();
    }

    fn fewest_zones(map: &Map) -> usize {
        map.holders.iter().map(|holders| map.sizes(holders.iter().copied()).len()).min().unwrap()
    }

    /// The most shards for which a node is asked first, and the most that one holds.
    fn heaviest(map: &Map) -> [usize; 2] {
        [1, COPIES].map(|ranks| {
            let mut loads = BTreeMap::<NodeId, usize>::new();
            map.holders.iter().flat_map(|it| &it[..ranks]).for_each(|node| *loads.entry(*node).or_default() += 1);
            loads.into_values().max().unwrap()
        })
    }

    #[test]
    fn each_copy_has_a_zone_of_its_own_whenever_zones_are_given() {
        let even = [vec![1; 3], vec![2; 3], vec![7; 3], vec![2; 5], vec![67; 3], vec![333; 3], vec![40; 25]];
        let uneven = [vec![10, 4, 4], vec![100, 50, 50]];
        for (sizes, held_max) in even.map(|it| (it, 20)).into_iter().chain(uneven.map(|it| (it, 24))) {
            let mut given_later = founded(sizes.iter().sum());
            give_zones(&mut given_later, &sizes);
            for map in [zoned(&sizes), given_later] {
                let [first, held] = heaviest(&map);
                assert!(fewest_zones(&map) == COPIES && first <= 5 && held <= held_max, "{first}, {held}: {sizes:?}");
            }
        }
    }

    #[test]
    fn nothing_moves_until_every_node_has_a_zone() {
        let mut map = founded(9);
        assert!(!map.set_zones(|member| Some(Some("east").filter(|_| member.address != "node4"))));
        assert!(map.set_zones(|member| (member.address == "node4").then_some(Some("west"))));
    }

    #[test]
    fn a_zone_is_done_without_and_gets_its_share_back() {
        for sizes in [[2, 2, 2], [7, 7, 7], [10, 4, 4], [67, 67, 67], [100, 50, 50]] {
            let mut map = zoned(&sizes);
            let zone = Vec::from_iter(0..sizes[0] as NodeId);
            assert!(map.survives_a_zone(&[], 0) && !map.is_outage(&zone) && map.is_outage(&Vec::from_iter(map.up())));
            set_first_zone(&mut map, Liveness::Lost);
            assert!(fewest_zones(&map) == 2 && !map.survives_a_zone(&[], 0), "{sizes:?}");
            set_first_zone(&mut map, Liveness::Up);
            assert!(fewest_zones(&map) == COPIES && heaviest(&map)[0] <= 5, "{sizes:?}");
        }
    }

    #[test]
    fn a_racks_copies_are_made_anew_by_hundreds_of_nodes() {
        let mut map = zoned(&[40; 25]);
        let before = copies(&map);
        set_first_zone(&mut map, Liveness::Lost);
        let mut taken = BTreeMap::<NodeId, usize>::new();
        copies(&map).difference(&before).for_each(|(_, node)| *taken.entry(*node).or_default() += 1);
        let (moved, most) = (taken.values().sum::<usize>(), taken.values().max().unwrap());
        assert!(moved <= 40 * 16 && taken.len() >= 300 && *most <= 3, "{moved} by {}, up to {most}", taken.len());
    }

    #[test]
    fn a_racks_work_stays_with_nodes_that_have_its_shards() {
        for sizes in [vec![3; 8], vec![25; 8], vec![40; 25]] {
            let whole = zoned(&sizes);
            let asked = |map: &Map| {
                let first = |holders: &Vec<NodeId>| *holders.iter().find(|node| map.members[node].is_up()).unwrap();
                Vec::from_iter(map.holders.iter().map(first))
            };
            let most = |asked: &[NodeId]| asked.iter().map(|node| asked.iter().filter(|it| *it == node).count()).max();
            let mut map = whole.clone();
            map.members.values_mut().take(sizes[0]).for_each(|it| it.liveness = Liveness::Down);
            map.spread_stand_ins();
            let while_down = asked(&map);
            set_first_zone(&mut map, Liveness::Lost);
            let (before, after) = (copies(&whole), asked(&map));
            let without_data =
                after.iter().enumerate().filter(|(shard, node)| !before.contains(&(*shard, **node))).count();
            let moved_again = while_down.iter().zip(&after).filter(|(a, b)| a != b).count();
            assert!(most(&while_down) <= Some(6) && most(&after) == Some(5), "{sizes:?}");
            assert!(without_data == 0 && moved_again <= sizes[0], "{without_data}, {moved_again}: {sizes:?}");
        }
    }

    #[test]
    fn three_copies_in_one_zone_are_enough_only_while_no_other_is_up() {
        let mut map = zoned(&[3, 3, 3]);
        assert!(map.are_enough(0, &[0, 1, 3]) && !map.are_enough(0, &[0, 3]) && !map.are_enough(0, &[0, 1, 2]));
        assert_eq!(map.crowding(0, &[0, 1], 2), None);
        map.members.values_mut().skip(3).for_each(|member| member.liveness = Liveness::Down);
        assert!(map.are_enough(0, &[0, 1, 2]));
    }

    #[test]
    fn a_whole_zone_may_step_aside_but_no_node_beside_it() {
        for (sizes, may) in [(&[3, 3, 3][..], true), (&[3, 6], false), (&[3, 2, 1], false)] {
            let mut map = zoned(sizes);
            map.members.values_mut().take(2).for_each(|member| member.liveness = Liveness::Down);
            assert_eq!(["node2", "node3"].map(|node| map.can_do_without(node)), [may, false], "{sizes:?}");
        }
    }

    #[test]
    fn three_of_five_voters_in_one_zone_do_not_survive_it() {
        let map = zoned(&[3, 3, 3]);
        assert!(map.survives_a_zone(&[0, 1, 3, 4, 6], 5));
        assert!(!map.survives_a_zone(&[0, 1, 2, 3, 6], 5) && !map.survives_a_zone(&[0, 1, 3, 6], 5));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn no_shard_is_in_one_zone_while_its_group_has_two(
            sizes in prop::collection::vec(2..15usize, 2..5),
            events in prop::collection::vec(any::<u8>(), 0..40),
        ) {
            let mut map = zoned(&sizes);
            for (step, event) in events.into_iter().enumerate() {
                let alive: Vec<_> = map.up().collect();
                if event % 3 == 0 {
                    let zone = (event as usize / 3 % sizes.len()).to_string();
                    map.admit(format!("new{step}"), String::new());
                    map.set_zones(|member| member.zone.is_none().then_some(Some(&zone)));
                } else if alive.len() > COPIES {
                    map.members.get_mut(&alive[event as usize % alive.len()]).unwrap().liveness = Liveness::Lost;
                }
                map.balance();
                for (shard, holders) in (0..).zip(&map.holders) {
                    let near = Vec::from_iter(map.up().filter(|node| map.members[node].group == map.group_of(shard)));
                    prop_assert_eq!(BTreeSet::from_iter(holders).len(), COPIES);
                    prop_assert!(holders.iter().all(|node| near.contains(node)) && map.are_enough(shard, holders));
                    prop_assert_eq!(map.span_zones(holders), map.span_zones(&near));
                }
            }
        }
    }
}
