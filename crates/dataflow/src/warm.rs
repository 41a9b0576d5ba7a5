//! Making captures ready before anyone asks, and letting go of those that nobody does.
//!
//! In a large cluster most scenarios are the first that their node sees for a capture, so the first must be as quick as
//! any. But there may be thousands of captures. So a node keeps those *warm* that it was lately asked about, through their
//! refreshes, and the newest few. It opens what it would need of each: the replicated relations, and the terms of the shards
//! for which it is asked first, or second when the first lags. (Its other copies are verified by the cluster's repair.)
//! All else is closed, since an open segment keeps its memory, and the cache loses what no name stands for any more.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::{Segment, Shard, Snapshot};
use exact::Result;
use itertools::iproduct;
use parking_lot::Mutex;
use tables::{Body, Entry, File, Format, Found, Kind, Relation};
use tokio::sync::Notify;

use crate::node::Dataflow;
use crate::open_terms::Reason;
use crate::pools::Priority;
use crate::wired::LINGERS_FOR;

const PASS_GAP: Duration = Duration::from_millis(200);
/// For what failed, and what has fallen idle.
const PASS_EVERY: Duration = Duration::from_secs(15);
/// For so long a table's name is taken to stay a table's, so that its commits have no manifest fetched.
const TABLES_TRUSTED_FOR: Duration = Duration::from_secs(60);
const WARM_AFTER_ASKED: Duration = Duration::from_secs(3600);
/// Of the captures that were asked last, and again of the newest.
const WARM_CAPTURES_MAX: usize = 48;

/// When this node last read each name for a scenario.
#[derive(Default)]
pub(crate) struct Asked(Mutex<HashMap<String, Instant>>);

impl Asked {
    pub fn note(&self, entry: &Entry) {
        if entry.kind() == Kind::Capture {
            self.0.lock().insert(entry.table.name.clone(), Instant::now());
        }
    }

    /// Forgets all others.
    fn latest(&self) -> HashSet<String> {
        let mut asked = self.0.lock();
        let mut latest = Vec::from_iter(asked.drain().filter(|(_, at)| at.elapsed() < WARM_AFTER_ASKED));
        latest.sort_unstable_by_key(|(_, at)| Reverse(*at));
        asked.extend(latest.into_iter().take(WARM_CAPTURES_MAX));
        asked.keys().cloned().collect()
    }
}

#[derive(Default)]
struct Warmer {
    /// With how many holders are asked before this one.
    shards: Vec<(Shard, usize)>,
    /// By manifest: the segments that this node may be asked to read.
    warm: HashMap<Segment, Vec<Segment>>,
    /// When each of these names was last seen to be a table's.
    tables: HashMap<String, Instant>,
}

/// Returns when the cluster is closed.
pub async fn keep_warm(dataflow: Dataflow, prepare: fn(&Entry), warmed: fn(&Dataflow, Found)) {
    let Dataflow { cluster, node, .. } = &dataflow;
    let swept = Notify::new();
    // Apart from the passes, which may wait long for a segment.
    let sweeps = async {
        loop {
            let names = cluster.known_manifests();
            node.cache.keep_only(names.iter().map(|(_, manifest)| *manifest).collect());
            node.close_idle_terms();
            swept.notify_one();
            let some_linger = dataflow.sweep_circuits(&names).await;
            tokio::time::sleep(PASS_GAP).await;
            tokio::select! {
                () = cluster.changed() => {}
                // Its coordinator may know of a newer version than this node does.
                () = node.doubted() => drop(tokio::time::timeout(PASS_GAP, cluster.names(|_| false)).await),
                () = tokio::time::sleep(if some_linger { LINGERS_FOR } else { PASS_EVERY }) => {}
            }
        }
    };
    let passes = async {
        let mut warmer = Warmer::default();
        loop {
            swept.notified().await;
            if let Err(error) = warmer.pass(&dataflow, prepare, warmed).await {
                tracing::debug!(%error, "the captures could not be listed");
            }
        }
    };
    tokio::select! {
        () = sweeps => {}
        () = passes => {}
        () = cluster.closed() => [&node.circuits, &node.cache].iter().for_each(|cache| cache.keep_only(HashSet::new())),
    }
}

impl Warmer {
    async fn pass(&mut self, dataflow: &Dataflow, prepare: fn(&Entry), warmed: fn(&Dataflow, Found)) -> Result<()> {
        let mut shards = dataflow.cluster.held_shards();
        // A new one is left to repair, which fetches it at a pace.
        let is_old = |shard: &Shard| self.shards.iter().any(|(old, _)| old == shard);
        shards.retain(|(shard, _)| is_old(shard) || dataflow.cluster.has_all_of(*shard));
        if shards != self.shards {
            *self = Warmer { shards, ..Warmer::default() };
        }
        let asked = dataflow.node.asked.latest();
        let mut captures = self.worth_warming(dataflow, &asked).await;
        self.warm.retain(|id, _| captures.iter().any(|capture| capture.id() == *id));
        forget_others(dataflow);
        captures.retain(|capture| !self.warm.contains_key(&capture.id()));

        let held: Vec<_> = self.shards.iter().map(|(shard, _)| *shard).collect();
        let of_rank = |wanted| self.shards.iter().filter(move |(_, rank)| *rank == wanted).map(|(shard, _)| *shard);
        let (first, second) = (Vec::from_iter(of_rank(0)), Vec::from_iter(of_rank(1)));
        let mut listed: HashSet<_> = self.warm.values().flatten().copied().collect();
        for capture in &captures {
            let entry = Entry::of(capture)?;
            // What is decoded is large, so that is not done merely for being new.
            if asked.contains(&entry.table.name) {
                // Whatever is wrong with one capture must fail only the statements that ask it.
                scheduler::contain_panics(async { prepare(&entry) }).await;
            }
            listed.extend(segments(dataflow, capture, &held).await.unwrap_or_default());
        }
        dataflow.node.open_terms.close_others(listed);

        // Every capture's replicated relations come before any one's shards: they serve the everyday scenarios.
        for (shards, capture) in iproduct!([&[][..], &first], &captures) {
            // A failure shows again below.
            _ = open(dataflow, capture, shards).await;
        }
        for capture in &captures {
            let opening = open(dataflow, capture, &[&first[..], &second].concat()).await;
            match opening.and(segments(dataflow, capture, &held).await) {
                Ok(segments) => {
                    self.warm.insert(capture.id(), segments);
                    warmed(dataflow, Found::new(capture.clone())?);
                }
                Err(error) => tracing::debug!(%error, "a capture stays cold for now"),
            }
        }
        Ok(())
    }

    /// The captures that were asked, and then the newest of the others. No older manifest is read.
    async fn worth_warming(&mut self, dataflow: &Dataflow, asked: &HashSet<String>) -> Vec<Snapshot> {
        let mut names = dataflow.cluster.known_manifests();
        self.tables.retain(|_, seen_at| seen_at.elapsed() < TABLES_TRUSTED_FOR);
        names.retain(|(name, _)| asked.contains(name) || !self.tables.contains_key(name));
        names.sort_by_cached_key(|(name, manifest)| (!asked.contains(name), Reverse(manifest.write())));
        let mut captures = vec![];
        for (name, manifest) in names {
            if captures.len() == asked.len() + WARM_CAPTURES_MAX {
                break;
            }
            let Ok(snapshot) = dataflow.cluster.snapshot(manifest).await else { continue };
            match Entry::of(&snapshot).map(|entry| entry.kind()) {
                Ok(Kind::Capture) => captures.push(snapshot),
                Ok(Kind::Table) => _ = self.tables.insert(name, Instant::now()),
                _ => {}
            }
        }
        captures
    }
}

/// Lets go of the decoded polynomials of the captures that were not lately asked.
fn forget_others(Dataflow { cluster, node, .. }: &Dataflow) {
    let asked = node.asked.latest();
    let others = cluster.known_manifests().into_iter().filter(|(name, _)| !asked.contains(name));
    for snapshot in others.filter_map(|(_, manifest)| cluster.loaded_snapshot(&manifest)) {
        snapshot.forget_if(|entry: &Entry| matches!(&entry.body, Body::Capture(_, own) if own.is_decoded()));
    }
}

/// Those of the replicated relations, and those of these shards.
async fn segments(dataflow: &Dataflow, capture: &Snapshot, shards: &[Shard]) -> Result<Vec<Segment>> {
    Ok(files(dataflow, capture, shards).await?.into_iter().map(|(_, file)| file.segment).collect())
}

async fn files(dataflow: &Dataflow, capture: &Snapshot, shards: &[Shard]) -> Result<Vec<(Arc<Relation>, File)>> {
    let entry = Entry::of(capture)?;
    let mut files = vec![];
    for relation in &entry.relations {
        if relation.format == Format::Terms && (relation.is_replicated() || !shards.is_empty()) {
            files.extend(
                relation.files_for(&dataflow.cluster, shards).await?.into_iter().map(|file| (relation.clone(), file)),
            );
        }
    }
    Ok(files)
}

async fn open(dataflow: &Dataflow, capture: &Snapshot, shards: &[Shard]) -> Result<()> {
    for (relation, file) in files(dataflow, capture, shards).await? {
        if relation.is_replicated() || dataflow.node.open_terms.would_keep(file.segment, Reason::Warming) {
            let terms = dataflow.terms_of(&relation, &file, Reason::Warming).await?;
            // Not at the lowest priority, where a scenario that needs the same terms would wait for a starved thread.
            dataflow.node.pools.of(Priority::Scan).spawn(async move { terms.prepare() }).await?;
        }
    }
    Ok(())
}
