//! The last changes of the map, which a node reads in its place.
//!
//! The map has every node and shard, and every node needs every change. If each read it whole, the catalog's traffic would
//! grow with the square of the nodes. So the controller writes what it has changed beside it, in the same transaction.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Map, Member};
use crate::{NodeId, Shard};

/// The controller makes at most one a second, and a node looks at every heartbeat.
const KEPT_MIN: usize = 3;

/// Oldest first. The last leads to the map.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MapChanges(VecDeque<MapChange>);

#[derive(Clone, Serialize, Deserialize)]
struct MapChange {
    /// The stamp of the map before it.
    from: u64,
    members: Vec<(NodeId, Option<Member>)>,
    /// The shards that it hands over, or back.
    traded: Vec<Shard>,
    /// Those whose holders differ even after that.
    holders: Vec<(Shard, Vec<NodeId>)>,
    next_id: NodeId,
}

impl MapChanges {
    /// These, and the one from the map with this stamp to a new one. Empty if that is a large part of the map.
    pub fn and(&self, from: u64, old: &Map, new: &Map) -> MapChanges {
        let ids = BTreeSet::from_iter(old.members.keys().chain(new.members.keys()));
        let ids = ids.into_iter().filter(|id| old.members.get(id) != new.members.get(id));
        let traded = Vec::from_iter(old.handed_over.symmetric_difference(&new.handed_over).copied());
        let mut traded_only = old.clone();
        traded.iter().for_each(|shard| traded_only.hand_over(*shard));
        let holders = (0..)
            .zip(&new.holders)
            .filter(|(shard, holders)| traded_only.holders.get(*shard as usize) != Some(holders));
        let mut changes = self.0.clone();
        changes.push_back(MapChange {
            from,
            members: ids.map(|id| (*id, new.members.get(id).cloned())).collect(),
            holders: holders.map(|(shard, holders)| (shard, holders.clone())).collect(),
            traded,
            next_id: new.next_id,
        });
        let kept_max = KEPT_MIN.max(2 * new.heartbeat().as_secs() as usize);
        let is_large = |changes: &VecDeque<MapChange>| {
            let entries = changes.iter().map(|change| change.members.len() + change.holders.len()).sum::<usize>();
            entries > (new.members.len() + new.holders.len()) / 2
        };
        while changes.len() > kept_max || is_large(&changes) {
            changes.pop_front();
        }
        let changes = MapChanges(changes);
        // Whatever else a map may come to have, a node must never be led to another than the controller's.
        if changes.applied_to(from, old).is_some_and(|led_to| led_to == *new) { changes } else { MapChanges::default() }
    }

    /// The latest map, given the one with this stamp, unless the changes do not reach back to that.
    pub fn applied_to(&self, stamp: u64, map: &Map) -> Option<Map> {
        let first = self.0.iter().position(|change| change.from == stamp)?;
        let mut map = map.clone();
        for change in self.0.range(first..) {
            for (id, member) in &change.members {
                match member {
                    Some(member) => map.members.insert(*id, member.clone()),
                    None => map.members.remove(id),
                };
            }
            change.traded.iter().for_each(|shard| map.hand_over(*shard));
            for (shard, holders) in &change.holders {
                map.holders.get_mut(*shard as usize)?.clone_from(holders);
            }
            map.next_id = change.next_id;
        }
        Some(map)
    }
}
