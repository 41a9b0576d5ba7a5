//! The circuits that a node keeps, and how one passes from a version of its capture to the next.
//!
//! Each is in the cache under one manifest, like all else. Those of the same stage over the same relations of one capture share a
//! *lineage*. After a refresh, the former version's stay for a few seconds, in which the new version's are made of them.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use cluster::{Segment, Shard};
use serde::{Deserialize, Serialize};
use tables::Entry;

use super::Unwired;
use super::ready::Ready;
use crate::cache::{Cache, Key};
use crate::node::Dataflow;

/// A new circuit displaces only those that have been idle for so long. Otherwise too many would each be built in turn.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(30);
/// A former version's circuit stays for so long.
pub(crate) const LINGERS_FOR: Duration = Duration::from_secs(5);
/// For the manifest that tells whether it may.
const SUCCESSOR_AWAITED_FOR: Duration = Duration::from_millis(200);

/// Names a stage's circuits on any node.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct StageKey {
    /// Stands for the stage and its stored inputs.
    pub key: Key,
    /// The same for all versions of the capture. Absent if it reads a cached table.
    pub lineage: Option<[u8; 32]>,
}

/// What has come of building a circuit.
pub(super) struct Kept {
    pub stage: StageKey,
    /// They ascend.
    pub shards: Vec<Shard>,
    pub outcome: Result<Arc<Ready>, Unwired>,
    /// What it was allowed.
    pub room_bytes: usize,
    /// Its capture's name, if it has a lineage.
    pub name: Option<String>,
    pub outdated_at: OnceLock<Instant>,
}

pub(super) enum Standing {
    Ready(Arc<Ready>),
    Missing,
    Refused(Unwired),
}

impl StageKey {
    pub fn is_akin(&self, other: &StageKey) -> bool {
        self.key == other.key || (self.lineage.is_some() && self.lineage == other.lineage)
    }
}

/// What a new circuit may take. It `is_wanted` if a scenario has had to do without.
pub(super) fn room_bytes(circuits: &Cache, replaced_bytes: usize, is_wanted: bool) -> usize {
    (circuits.spare_bytes(GIVES_WAY_AFTER, is_wanted) + replaced_bytes).min(circuits.quota_bytes() / 2)
}

pub(super) fn standing(circuits: &Cache, key: &Key) -> Standing {
    circuits.peek::<Kept>(key).map_or(Standing::Missing, |(kept, _)| kept.standing(circuits))
}

/// Whether a scenario has wanted it, or the circuit that it was made of.
pub(super) fn is_wanted(circuits: &Cache, key: &Key) -> bool {
    circuits.peek::<Kept>(key).is_some_and(|(_, is_wanted)| is_wanted)
}

/// Other versions' circuits for the same stage and shards, the newest first.
pub(super) fn kin(circuits: &Cache, stage: &StageKey, shards: &[Shard]) -> Vec<(Key, Arc<Kept>)> {
    let mut all = circuits.all_keyed::<Kept>();
    all.retain(|(_, it)| {
        it.stage.key != stage.key && it.stage.is_akin(stage) && it.shards == shards && it.is_heritable()
    });
    all.sort_by_key(|(key, _)| std::cmp::Reverse(key.manifest().write()));
    all
}

/// Those of them that are earlier versions'.
pub(super) fn forebears(circuits: &Cache, stage: &StageKey, shards: &[Shard]) -> Vec<(Key, Arc<Kept>)> {
    let mut all = kin(circuits, stage, shards);
    all.retain(|(key, _)| key.manifest().write() < stage.key.manifest().write());
    all
}

impl Kept {
    /// A refresh may mend a baseline that fails, but hardly makes a circuit smaller.
    fn is_heritable(&self) -> bool {
        matches!(self.outcome, Ok(_) | Err(Unwired::TooLarge))
    }

    /// Whether it was too large, and a build with this much room is not worth trying either.
    pub fn rules_out(&self, room_bytes: usize) -> bool {
        matches!(self.outcome, Err(Unwired::TooLarge)) && room_bytes / 2 <= self.room_bytes
    }

    pub fn standing(&self, circuits: &Cache) -> Standing {
        match &self.outcome {
            Ok(ready) => Standing::Ready(ready.clone()),
            Err(Unwired::TooLarge) if !self.rules_out(room_bytes(circuits, 0, true)) => Standing::Missing,
            Err(reason) => Standing::Refused(*reason),
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.outcome.as_ref().map_or(0, |ready| ready.size_bytes())
    }
}

impl Dataflow {
    /// Lets go of the circuits of all but these names' manifests. Tells whether some stay for now, since their capture has only been refreshed.
    pub(crate) async fn sweep_circuits(&self, names: &[(String, Segment)]) -> bool {
        let (circuits, mut lingers) = (&self.node.circuits, false);
        let current = HashSet::<Segment>::from_iter(names.iter().map(|(_, manifest)| *manifest));
        let mut staying = current.clone();
        for (key, kept) in
            circuits.all_keyed::<Kept>().into_iter().filter(|(key, _)| !current.contains(&key.manifest()))
        {
            let successor = names.iter().find(|(name, _)| Some(name) == kept.name.as_ref()).map(|(_, it)| *it);
            let has_time = kept.outdated_at.get_or_init(Instant::now).elapsed() < LINGERS_FOR;
            match successor.filter(|_| has_time) {
                Some(successor) if self.may_be_followed(successor).await => {
                    staying.insert(key.manifest());
                    lingers = true;
                }
                _ => circuits.remove::<Kept>(&key),
            }
        }
        circuits.keep_only(staying);
        lingers
    }

    async fn may_be_followed(&self, manifest: Segment) -> bool {
        match tokio::time::timeout(SUCCESSOR_AWAITED_FOR, self.cluster.snapshot(manifest)).await {
            Ok(Ok(snapshot)) => Entry::of(&snapshot).is_ok_and(|it| it.origin().is_some_and(|it| it.is_incremental())),
            _ => true,
        }
    }
}
