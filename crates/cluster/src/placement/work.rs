//! Handing work from slow nodes to quick ones. `control/levelling.rs` says when.
//!
//! An answer waits for its slowest node, and like machines differ in speed by up to two times. A shard's first two holders can trade ranks
//! without moving any data. A node's pace tells how dear a shard is to it, whether it is slow, has large shards or has other duties.

use std::collections::BTreeMap;

use super::Map;
use crate::{NodeId, Shard};

/// How much less busy a shard's taker must stay than its giver was. Without it noise would hand shards to and fro.
const GAIN_MIN: f64 = 1.1;
const STEPS_A_SHARE: usize = 4;

struct Load {
    /// The shards for which the node is asked first.
    shards: usize,
    shards_max: usize,
    a_shard: f64,
}

impl Load {
    fn with(&self, more: usize) -> f64 {
        (self.shards + more) as f64 * self.a_shard
    }
}

impl Map {
    /// For how many shards each node that takes any is asked first.
    pub fn leads(&self) -> BTreeMap<NodeId, usize> {
        let takers = self.members.iter().filter(|(_, member)| member.takes_shards());
        let mut leads = BTreeMap::from_iter(takers.map(|(&node, _)| (node, 0)));
        self.holders
            .iter()
            .filter_map(|holders| holders.first())
            .for_each(|&first| *leads.entry(first).or_default() += 1);
        leads
    }

    /// How many that would be if all were alike.
    pub fn share(&self) -> usize {
        self.holders.len().div_ceil(self.members.values().filter(|member| member.takes_shards()).count().max(1))
    }

    /// A node takes at most so many at once, since it has no circuits for them.
    fn step(&self) -> usize {
        self.share().div_ceil(STEPS_A_SHARE)
    }

    /// `paces` has how long each node takes for the same work on its shards. None comes to lead over half more than its share.
    pub fn level_work(&mut self, paces: &BTreeMap<NodeId, f64>) {
        let (share, step) = (self.share(), self.step());
        let load = |(node, shards): (NodeId, usize)| {
            let shards_max = (shards + step).min(share + share / 2);
            Some((node, Load { shards, shards_max, a_shard: paces.get(&node)? / shards as f64 }))
        };
        let mut loads: BTreeMap<_, _> =
            self.leads().into_iter().filter(|(_, shards)| *shards > 0).filter_map(load).collect();
        while let Some(shard) = self.best_to_hand_over(&loads) {
            let holders = self.holders(shard);
            loads.entry(holders[0]).and_modify(|giver| giver.shards -= 1);
            loads.entry(holders[1]).and_modify(|taker| taker.shards += 1);
            self.hand_over(shard);
        }
    }

    /// One from the busiest node that can give any, to the node that it burdens least.
    fn best_to_hand_over(&self, loads: &BTreeMap<NodeId, Load>) -> Option<Shard> {
        let gains = (0..).zip(&self.holders).filter_map(|(shard, holders)| {
            let (giver, taker) = (loads.get(&holders[0])?, loads.get(holders.get(1)?)?);
            let is_gain = taker.shards < taker.shards_max && taker.with(1) * GAIN_MIN < giver.with(0);
            is_gain.then_some(((giver.with(0), -taker.with(1)), shard))
        });
        gains.reduce(|best, next| if next.0 > best.0 { next } else { best }).map(|(_, shard)| shard)
    }

    /// Has the shards of nodes that are down go to whichever of their other holders is asked for fewer.
    pub fn spread_stand_ins(&mut self) {
        let is_up = |node: &NodeId| self.members[node].is_up();
        let mut asked = BTreeMap::<NodeId, usize>::new();
        self.holders
            .iter()
            .filter_map(|it| it.iter().find(|node| is_up(node)))
            .for_each(|&node| *asked.entry(node).or_default() += 1);
        for (shard, holders) in (0..).zip(&mut self.holders) {
            let [first, second, third] = holders[..] else { continue };
            let has_choice = !is_up(&first) && is_up(&second) && is_up(&third) && !self.handed_over.contains(&shard);
            if has_choice && asked.get(&third).unwrap_or(&0) + 1 < asked[&second] {
                asked.entry(second).and_modify(|shards| *shards -= 1);
                *asked.entry(third).or_default() += 1;
                holders.swap(1, 2);
            }
        }
    }

    /// Hands over all of a node's shards whose second holder may take them. Tells how many.
    pub fn relieve(&mut self, node: NodeId, may_take: impl Fn(NodeId) -> bool) -> usize {
        let moves =
            |shard: &Shard| matches!(*self.holders(*shard), [first, second, ..] if first == node && may_take(second));
        let shards = Vec::from_iter((0..self.shard_count()).filter(moves));
        shards.iter().for_each(|&shard| self.hand_over(shard));
        shards.len()
    }

    /// Returns a few of the shards that a node has handed over. Tells whether it had any.
    pub fn give_back(&mut self, node: NodeId) -> bool {
        let own = self.handed_over.iter().copied().filter(|&shard| self.holders(shard)[1] == node);
        let shards = Vec::from_iter(own.take(self.step()));
        shards.iter().for_each(|&shard| self.hand_over(shard));
        !shards.is_empty()
    }

    /// Also hands it back.
    pub(super) fn hand_over(&mut self, shard: Shard) {
        self.holders[shard as usize].swap(0, 1);
        if !self.handed_over.remove(&shard) {
            self.handed_over.insert(shard);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::Liveness;
    use super::super::balance::tests::{copies, founded};
    use super::*;

    /// Every tenth node is twice as slow as the others.
    fn used(map: &Map) -> BTreeMap<NodeId, f64> {
        let shards = |node| map.holders.iter().filter(|holders| holders[0] == node).count() as f64;
        map.up().map(|node| (node, shards(node) * if node % 10 == 0 { 2.0 } else { 1.0 })).collect()
    }

    #[test]
    fn slow_nodes_get_less_work_and_no_copy_moves() {
        let mut map = founded(200);
        let before = copies(&map);
        map.level_work(&used(&map));
        assert_eq!(used(&map).into_values().fold(0.0, f64::max), 5.0);
        assert_eq!(copies(&map), before);
        let levelled = map.clone();
        map.level_work(&used(&map));
        assert_eq!(map, levelled);
    }

    #[test]
    fn a_loss_moves_the_same_copies_and_keeps_the_other_shards_handed_over() {
        let (mut plain, mut levelled) = (founded(200), founded(200));
        levelled.level_work(&used(&levelled));
        let handed_over = levelled.handed_over.len();
        for map in [&mut plain, &mut levelled] {
            map.members.get_mut(&3).unwrap().liveness = Liveness::Lost;
            map.balance();
        }
        assert_eq!(copies(&levelled), copies(&plain));
        assert!(levelled.handed_over.len() > handed_over * 3 / 4);
    }
}
