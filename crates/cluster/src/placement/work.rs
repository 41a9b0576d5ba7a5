//! Handing work from busy nodes to idle ones.
//!
//! An answer waits for its slowest node, and like machines differ in speed by up to two times. A shard's second holder
//! keeps it open anyway, so the two can trade ranks at no cost. What a node has used of its processor tells how dear a
//! shard is to it, whether it is slow, has large shards or has other duties.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::Map;
use crate::{NodeId, Shard};

/// How much less busy a shard's taker must stay than its giver was. Without it noise would hand shards to and fro.
const GAIN_MIN: f64 = 1.1;

struct Load {
    /// The shards for which the node is asked first.
    shards: usize,
    a_shard: f64,
}

impl Load {
    fn with(&self, more: usize) -> f64 {
        (self.shards + more) as f64 * self.a_shard
    }
}

impl Map {
    /// `used` is how busy each node has been since the last call. None gives or takes more than half its share.
    pub fn level_work(&mut self, used: &BTreeMap<NodeId, f64>) {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        self.holders.iter().for_each(|holders| *counts.entry(holders[0]).or_default() += 1);
        let share = self.holders.len().div_ceil(counts.len());
        let allowed = share.div_ceil(2)..=share + share / 2;
        let load = |(node, shards)| Some((node, Load { shards, a_shard: used.get(&node)? / shards as f64 }));
        let mut loads: BTreeMap<_, _> = counts.into_iter().filter_map(load).collect();
        while let Some(shard) = self.best_to_hand_over(&loads, &allowed) {
            let holders = self.holders(shard);
            loads.entry(holders[0]).and_modify(|giver| giver.shards -= 1);
            loads.entry(holders[1]).and_modify(|taker| taker.shards += 1);
            self.hand_over(shard);
        }
    }

    /// One from the busiest node that can give any, to the node that it burdens least.
    fn best_to_hand_over(&self, loads: &BTreeMap<NodeId, Load>, allowed: &RangeInclusive<usize>) -> Option<Shard> {
        let gains = (0..).zip(&self.holders).filter_map(|(shard, holders)| {
            let (giver, taker) = (loads.get(&holders[0])?, loads.get(holders.get(1)?)?);
            let is_allowed = giver.shards > *allowed.start() && taker.shards < *allowed.end();
            let is_gain = is_allowed && taker.with(1) * GAIN_MIN < giver.with(0);
            is_gain.then_some(((giver.with(0), -taker.with(1)), shard))
        });
        gains.reduce(|best, next| if next.0 > best.0 { next } else { best }).map(|(_, shard)| shard)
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
