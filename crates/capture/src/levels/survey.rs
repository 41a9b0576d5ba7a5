//! Which levels the nodes have cached, for `whatif.cached_levels`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cluster::Cluster;
use dataflow::Dataflow;
use serde::{Deserialize, Serialize};
use tables::{decode, encode};

use super::CachedLevel;

const TOPIC: &str = "levels";

/// A cached level, for a person.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listed {
    pub capture: String,
    /// The lines of `ALLOW` that would declare just what it serves.
    pub allows: String,
    pub terms: u64,
    /// Whether a node reads it without asking any other.
    pub is_merged: bool,
}

#[derive(Default)]
pub struct Usage {
    /// Those that have it at hand for the scenarios which they coordinate.
    pub nodes: u64,
    pub scenarios: u64,
}

/// From now on this node answers other nodes' surveys.
pub fn serve(dataflow: &Dataflow) {
    let node = Arc::downgrade(&dataflow.node);
    dataflow.cluster.on_broadcast(TOPIC, move |_| {
        let levels = node.upgrade()?.cache.all::<CachedLevel>();
        Some(encode(&Vec::from_iter(levels.iter().map(|level| (&level.listed, level.uses.load(Relaxed))))))
    });
}

/// The levels of all nodes that answer.
pub async fn survey(cluster: &Cluster) -> BTreeMap<Listed, Usage> {
    let mut levels = BTreeMap::<Listed, Usage>::new();
    for reply in cluster.broadcast(TOPIC, Default::default()).await.into_iter().filter_map(|(_, reply)| reply) {
        for (listed, scenarios) in decode::<Vec<(Listed, u64)>>(&reply).unwrap_or_default() {
            let usage = levels.entry(listed).or_default();
            *usage = Usage { nodes: usage.nodes + 1, scenarios: usage.scenarios + scenarios };
        }
    }
    levels
}
