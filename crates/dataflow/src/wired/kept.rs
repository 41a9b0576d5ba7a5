//! The circuits that a node keeps, and how one passes from a version of its capture to the next.
//!
//! Each is in the cache under one manifest, like all else. Those of the same stage over the same relations of one capture share a
//! *lineage*. After a refresh the former version's stay until the new version's are made of them, for as long as the capture still lists
//! a segment that they were built from. After a purge it lists none.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cluster::{Segment, Shard};
use exact::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tables::{Entry, from_cluster};

use super::Unwired;
use super::ready::Ready;
use super::room::{StageId, Tenant};
use crate::cache::{Cache, Key};
use crate::node::Dataflow;

/// A former version's circuit stays for so long, unless it is known that it can still be followed.
pub(crate) const LINGERS_FOR: Duration = Duration::from_secs(5);
/// For the manifest that tells whether it may.
const SUCCESSOR_AWAITED_FOR: Duration = Duration::from_millis(200);

/// Names a stage's circuits on any node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct StageKey {
    /// Stands for the stage and its stored inputs.
    pub key: Key,
    /// The same for all versions of the capture. Absent if it reads a cached table.
    pub lineage: Option<[u8; 32]>,
    /// About how many rows a scan of all its shards reads or makes.
    pub work: u64,
}

/// What has come of building a circuit.
pub(super) struct Kept {
    pub stage: StageKey,
    /// They ascend.
    pub shards: Vec<Shard>,
    /// Absent if its baseline fails.
    pub ready: Option<Arc<Ready>>,
    /// Its part of the stage's.
    pub work: u64,
    /// Its capture's name, if it has a lineage.
    pub name: Option<String>,
    pub made_at: Instant,
    /// Whether a later version has the same circuit.
    pub is_superseded: AtomicBool,
    pub outdated: Mutex<Outdated>,
}

/// What is known of a circuit whose version has been replaced.
#[derive(Default)]
pub(super) struct Outdated {
    /// The latest version that it is known to be of use for.
    serves: Option<Segment>,
    /// Since when there is a later one.
    in_doubt_since: Option<Instant>,
}

pub(super) enum Standing {
    Ready(Arc<Ready>),
    Missing,
    Refused(Unwired),
}

enum Fate {
    Stays,
    Lingers,
    Goes,
}

impl StageKey {
    pub fn is_akin(&self, other: &StageKey) -> bool {
        self.key == other.key || (self.lineage.is_some() && self.lineage == other.lineage)
    }

    pub fn id(&self) -> StageId {
        self.lineage.unwrap_or(self.key.digest())
    }
}

pub(super) fn standing(circuits: &Cache, key: &Key) -> Standing {
    circuits.peek::<Kept>(key).map_or(Standing::Missing, |(kept, _)| kept.standing())
}

/// Other versions' circuits for the same stage and shards, the newest first. A refresh may have mended a baseline that failed.
pub(super) fn kin(circuits: &Cache, stage: &StageKey, shards: &[Shard]) -> Vec<(Key, Arc<Kept>)> {
    let mut all = circuits.all_keyed::<Kept>();
    all.retain(|(_, it)| it.stage.key != stage.key && it.is_for(stage, shards) && it.ready.is_some());
    all.sort_by_key(|(key, _)| std::cmp::Reverse(key.manifest().write()));
    all
}

/// Those of them that are earlier versions'.
pub(super) fn forebears(circuits: &Cache, stage: &StageKey, shards: &[Shard]) -> Vec<(Key, Arc<Kept>)> {
    let mut all = kin(circuits, stage, shards);
    all.retain(|(key, _)| key.manifest().write() < stage.key.manifest().write());
    all
}

/// All that take room, but those which a circuit for this stage and these shards would replace.
pub(super) fn tenants(circuits: &Cache, stage: &StageKey, shards: &[Shard]) -> (Vec<(Key, Arc<Kept>)>, Vec<Tenant>) {
    let mut all = circuits.all_with_uses::<Kept>();
    all.retain(|(_, it, _)| it.size_bytes() > 0 && !it.is_for(stage, shards));
    let tenant = |(key, kept, used): (_, Arc<Kept>, _)| {
        let tenant = Tenant { stage: kept.stage.id(), work: kept.work, bytes: kept.size_bytes(), used };
        ((key, kept), tenant)
    };
    all.into_iter().map(tenant).unzip()
}

impl Kept {
    fn is_for(&self, stage: &StageKey, shards: &[Shard]) -> bool {
        self.stage.is_akin(stage) && self.shards == shards
    }

    pub fn standing(&self) -> Standing {
        self.ready.clone().map_or(Standing::Refused(Unwired::BaselineFails), Standing::Ready)
    }

    /// What several versions share is counted once.
    pub fn size_bytes(&self) -> usize {
        self.ready.as_ref().filter(|_| !self.is_superseded.load(Relaxed)).map_or(0, |ready| ready.size_bytes())
    }
}

impl Dataflow {
    /// Lets go of the circuits that are of no use to these names' manifests. Tells whether some stay only for now.
    pub(crate) async fn sweep_circuits(&self, names: &[(String, Segment)]) -> bool {
        let (circuits, mut lingers) = (&self.node.circuits, false);
        let mut staying = HashSet::<Segment>::from_iter(names.iter().map(|(_, manifest)| *manifest));
        let mut outdated = circuits.all_keyed::<Kept>();
        outdated.retain(|(key, _)| !staying.contains(&key.manifest()));
        let fates = join_all(outdated.iter().map(|(_, kept)| self.fate(kept, names))).await;
        for ((key, _), fate) in outdated.iter().zip(fates) {
            lingers |= matches!(fate, Fate::Lingers);
            match fate {
                Fate::Stays | Fate::Lingers => _ = staying.insert(key.manifest()),
                Fate::Goes => circuits.remove::<Kept>(key),
            }
        }
        circuits.keep_only(staying);
        lingers
    }

    async fn fate(&self, kept: &Kept, names: &[(String, Segment)]) -> Fate {
        let Some(&(_, successor)) = names.iter().find(|(name, _)| Some(name) == kept.name.as_ref()) else {
            return Fate::Goes;
        };
        let ready = kept.ready.as_deref().filter(|_| !kept.is_superseded.load(Relaxed));
        if ready.is_some() && kept.outdated.lock().serves == Some(successor) {
            return Fate::Stays;
        }
        let fate = tokio::time::timeout(SUCCESSOR_AWAITED_FOR, self.fate_under(successor, ready)).await;
        let mut outdated = kept.outdated.lock();
        match fate {
            Ok(Ok(Fate::Stays)) => {
                *outdated = Outdated { serves: Some(successor), in_doubt_since: None };
                Fate::Stays
            }
            Ok(Ok(Fate::Goes)) => Fate::Goes,
            _ if outdated.in_doubt_since.get_or_insert_with(Instant::now).elapsed() < LINGERS_FOR => Fate::Lingers,
            _ => Fate::Goes,
        }
    }

    async fn fate_under(&self, successor: Segment, ready: Option<&Ready>) -> Result<Fate> {
        let snapshot = self.cluster.snapshot(successor).await.map_err(from_cluster)?;
        let Ok(entry) = Entry::of(&snapshot) else { return Ok(Fate::Goes) };
        Ok(match ready {
            Some(ready) if ready.is_rooted_in(&entry, &self.cluster).await? => Fate::Stays,
            _ if entry.origin().is_some_and(|origin| origin.is_incremental()) => Fate::Lingers,
            _ => Fate::Goes,
        })
    }
}
