//! The `ALLOW` lines for lack of which scenarios were rerun.
//!
//! This is advice, so it is not worth a write to the catalog. Each node remembers the reruns that it has coordinated
//! since it started, and [`Reruns::survey`] adds up those of the nodes that answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use cluster::Cluster;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tables::{decode, encode};

const TOPIC: &str = "reruns";
/// Beyond this many lines, a node forgets the one that was last missed longest ago.
const LINES_MAX: usize = 1000;

/// A line that a capture lacks.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MissingLine {
    pub capture: String,
    /// The capture's, at the time. A line that an earlier definition lacked may be needless now.
    pub definition: String,
    pub line: String,
}

/// How much a line was missed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Misses {
    pub reruns: u64,
    pub last: SystemTime,
    /// The terms and bytes that the line would add to the capture, by estimate.
    pub cost: Option<(u64, u64)>,
}

/// What one node remembers.
#[derive(Default)]
pub struct Reruns(Mutex<BTreeMap<MissingLine, Misses>>);

impl Reruns {
    /// This node's, which from now on answers other nodes' surveys.
    pub fn serve(cluster: &Cluster) -> Arc<Reruns> {
        let reruns = Arc::new(Reruns::default());
        let asked = reruns.clone();
        cluster.on_broadcast(TOPIC, move |_| Some(encode(&Vec::from_iter(asked.0.lock().clone()))));
        reruns
    }

    /// Counts one rerun. The line's cost is estimated only at its first.
    pub async fn count(&self, missing: MissingLine, estimate: impl Future<Output = Option<(u64, u64)>>) {
        let known = self.0.lock().get(&missing).map(|demand| demand.cost);
        let cost = match known {
            Some(cost) => cost,
            None => estimate.await,
        };
        let mut lines = self.0.lock();
        add(&mut lines, missing, Misses { reruns: 1, last: SystemTime::now(), cost });
        if lines.len() > LINES_MAX {
            let oldest = lines.values().map(|demand| demand.last).min();
            lines.retain(|_, demand| Some(demand.last) != oldest);
        }
    }

    /// The whole cluster's.
    pub async fn survey(cluster: &Cluster) -> BTreeMap<MissingLine, Misses> {
        let mut lines = BTreeMap::new();
        for reply in cluster.broadcast(TOPIC, Default::default()).await.into_iter().filter_map(|(_, reply)| reply) {
            for (missing, demand) in decode::<Vec<_>>(&reply).unwrap_or_default() {
                add(&mut lines, missing, demand);
            }
        }
        lines
    }
}

fn add(lines: &mut BTreeMap<MissingLine, Misses>, missing: MissingLine, more: Misses) {
    let known = lines.entry(missing).or_insert(Misses { reruns: 0, ..more });
    let latest = if more.last > known.last { more } else { *known };
    *known = Misses { reruns: known.reruns + more.reruns, ..latest };
}
