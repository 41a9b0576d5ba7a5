//! When shards change hands, by the [pace](crate::gate::pace) that heartbeats tell.
//!
//! A hand-over costs two nodes their circuits, and until those are built again the taker is several times dearer. So only a node that is
//! *far behind* is relieved at once, of all its shards, and hedges cover the seconds until then. Lesser differences are levelled seldom.
//!
//! A node without shards tells nothing. It gets some back after a rest, which doubles each time that it falls behind again.
//! Nothing here is stored: a new controller only waits longer.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::NodeId;
use crate::catalog::record::Revision;
use crate::gate::pace::Served;
use crate::placement::{HEARTBEAT, Map};

/// A node is far behind if it has taken so many times the median's time at so many heartbeats in a row. For most of each it must have had a line,
/// or have been busy and lost a few requests to hedges.
const BEHIND_FOR_HEARTBEATS: u32 = 2;
const DROPPED_MIN: u64 = 3;
const FAR_BEHIND_TIMES: f64 = 10.0;
/// If more are, the trouble is not theirs, and their shards would only bring it to others.
const NODES_FOR_EACH_RELIEVED: usize = 20;
/// Work is levelled when the median node has been busy for so long. That is also about how far back a pace goes.
const LEVELLED_AFTER_S: f64 = 30.0;
const REST_FIRST: Duration = Duration::from_secs(30);
const REST_DOUBLINGS_MAX: u32 = 4;

/// What the controller remembers of the nodes that are up.
#[derive(Default)]
pub(super) struct Levelling(BTreeMap<NodeId, Holder>);

struct Holder {
    told: Served,
    /// The stamp of the heartbeat that told that.
    stamp: Revision,
    shards: usize,
    /// Whether it has had as many since work was last levelled, and so has had time to build circuits.
    is_settled: bool,
    /// Sums in which the past fades as it works.
    busy_s: f64,
    price_s: f64,
    busy_since_levelling_s: f64,
    /// The heartbeats in a row at which it was far behind.
    behind: u32,
    /// How often it has been relieved without getting its work back.
    reliefs: u32,
    rests_until: Instant,
}

impl Holder {
    fn new(told: Served, stamp: Revision, shards: usize) -> Holder {
        let (busy_s, price_s, rests_until) = (0.0, 0.0, Instant::now() + REST_FIRST);
        let (busy_since_levelling_s, behind, reliefs) = (0.0, 0, 0);
        Holder {
            told,
            stamp,
            shards,
            is_settled: true,
            busy_s,
            price_s,
            busy_since_levelling_s,
            behind,
            reliefs,
            rests_until,
        }
    }

    fn pace(&self) -> Option<f64> {
        (self.price_s > 0.0).then(|| self.busy_s / self.price_s)
    }

    fn hear(&mut self, served: Served, stamp: Revision, median_pace: Option<f64>) {
        if std::mem::replace(&mut self.stamp, stamp) == stamp {
            return;
        }
        // A process that has started again counts from nothing.
        let before = std::mem::replace(&mut self.told, served);
        let busy_s = served.busy_ms.saturating_sub(before.busy_ms) as f64 / 1e3;
        let price_s = served.price_us.saturating_sub(before.price_us) as f64 / 1e6;
        let had_line = Duration::from_millis(served.lined_ms.saturating_sub(before.lined_ms)) > HEARTBEAT / 2;
        let has_lost = served.dropped >= before.dropped + DROPPED_MIN && busy_s > HEARTBEAT.as_secs_f64() / 2.0;
        let is_behind =
            (had_line || has_lost) && median_pace.is_some_and(|pace| busy_s > FAR_BEHIND_TIMES * pace * price_s);
        self.behind = if is_behind { self.behind + 1 } else { 0 };
        let kept = (-busy_s / LEVELLED_AFTER_S).exp();
        (self.busy_s, self.price_s) = (self.busy_s * kept + busy_s, self.price_s * kept + price_s);
        self.busy_since_levelling_s += busy_s;
    }

    fn rest(&mut self) {
        self.rests_until = Instant::now() + REST_FIRST * (1 << self.reliefs.saturating_sub(1).min(REST_DOUBLINGS_MAX));
    }
}

impl Levelling {
    /// `told` has the last heartbeat of each node that is up, with its stamp.
    pub fn redraw(&mut self, map: &mut Map, told: &BTreeMap<NodeId, (Served, Revision)>) {
        let (leads, pace) = (map.leads(), self.median(Holder::pace));
        self.0.retain(|node, _| told.contains_key(node));
        for (node, &(served, stamp)) in told {
            let Some(&shards) = leads.get(node) else { continue };
            let holder = self.0.entry(*node).or_insert_with(|| Holder::new(served, stamp, shards));
            holder.hear(served, stamp, pace);
            if std::mem::replace(&mut holder.shards, shards) != shards {
                (holder.is_settled, holder.busy_s, holder.price_s) = (false, 0.0, 0.0);
            }
        }
        if self.relieve(map) || self.give_back(map, pace) {
            return;
        }
        if self.median(|holder| Some(holder.busy_since_levelling_s)).is_some_and(|busy_s| busy_s > LEVELLED_AFTER_S) {
            let settled = self.0.iter().filter(|(_, holder)| holder.is_settled);
            map.level_work(&settled.filter_map(|(node, holder)| Some((*node, holder.pace()?))).collect());
            self.0.values_mut().for_each(|holder| (holder.is_settled, holder.busy_since_levelling_s) = (true, 0.0));
        }
    }

    /// Of two in the middle it takes the lesser, so that one node of two can be behind.
    fn median(&self, of: impl Fn(&Holder) -> Option<f64>) -> Option<f64> {
        let mut values = Vec::from_iter(self.0.values().filter(|holder| holder.shards > 0).filter_map(of));
        values.sort_by(f64::total_cmp);
        values.get(values.len().checked_sub(1)? / 2).copied()
    }

    fn relieve(&mut self, map: &mut Map) -> bool {
        let is_relieved = |holder: &Holder| holder.reliefs > 0 && holder.shards == 0;
        let relieved = self.0.values().filter(|holder| is_relieved(holder)).count();
        let room = self.0.len().div_ceil(NODES_FOR_EACH_RELIEVED).saturating_sub(relieved);
        let behind = self.0.iter().filter(|(_, it)| it.behind >= BEHIND_FOR_HEARTBEATS && it.shards > 0);
        let mut has_moved = false;
        for node in Vec::from_iter(behind.map(|(node, _)| *node).take(room)) {
            let shards =
                map.relieve(node, |taker| self.0.get(&taker).is_some_and(|it| it.behind == 0 && !is_relieved(it)));
            if let Some(holder) = self.0.get_mut(&node).filter(|_| shards > 0) {
                tracing::warn!(
                    node = map.address(node),
                    shards,
                    "a node is far behind, so other holders take its work"
                );
                metrics::counter!("whatif_relieved_nodes_total").increment(1);
                (holder.reliefs, holder.behind, has_moved) = (holder.reliefs + 1, 0, true);
                holder.rest();
            }
        }
        has_moved
    }

    /// Up to half its share, unless what it has already takes it as long as the median. From there on it is levelled as any other.
    fn give_back(&mut self, map: &mut Map, median_pace: Option<f64>) -> bool {
        let (half, mut has_moved) = (map.share().div_ceil(2), false);
        for (&node, holder) in self.0.iter_mut().filter(|(_, holder)| holder.rests_until <= Instant::now()) {
            if holder.shards >= half {
                holder.reliefs = 0;
            } else if holder.pace().zip(median_pace).is_none_or(|(own, median)| holder.shards == 0 || own < median) {
                has_moved |= map.give_back(node);
                holder.rest();
            }
        }
        has_moved
    }
}
