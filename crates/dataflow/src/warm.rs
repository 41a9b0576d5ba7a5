//! Making captures ready before anyone asks.
//!
//! In a large cluster most scenarios are the first that their node sees for a capture, so the first must be as quick as
//! any. Whenever names change, each node therefore opens what it would need of each capture: the replicated relations, and
//! the terms of the shards for which it is asked first, or second when the first lags. (Its other copies are verified
//! by the cluster's repair.) It also lets go of what no capture lists any more, since an open segment keeps its memory.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use cluster::{Segment, Shard, Snapshot};
use exact::Result;
use itertools::iproduct;
use tables::{Entry, Format, Found, Kind, from_cluster};

use crate::node::Dataflow;
use crate::pools::Priority;

const PASS_GAP: Duration = Duration::from_millis(200);
/// For what failed, and what has fallen idle.
const PASS_EVERY: Duration = Duration::from_secs(15);
/// For so long a table's name is taken to stay a table's, so that its commits have no manifest fetched.
const TABLES_TRUSTED_FOR: Duration = Duration::from_secs(60);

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
pub async fn keep_warm(dataflow: Dataflow, prepare: fn(&Entry)) {
    let mut warmer = Warmer::default();
    let passes = async {
        loop {
            if let Err(error) = warmer.pass(&dataflow, prepare).await {
                tracing::debug!(%error, "the captures could not be listed");
            }
            tokio::time::sleep(PASS_GAP).await;
            _ = tokio::time::timeout(PASS_EVERY, dataflow.cluster.changed()).await;
        }
    };
    tokio::select! {
        () = passes => {}
        () = dataflow.cluster.closed() => {}
    }
}

impl Warmer {
    async fn pass(&mut self, dataflow: &Dataflow, prepare: fn(&Entry)) -> Result<()> {
        let shards = dataflow.cluster.held_shards();
        if shards != self.shards {
            *self = Warmer { shards, ..Warmer::default() };
        }
        let mut captures = vec![];
        let names = dataflow.cluster.names(|_| false).await.map_err(from_cluster)?.without_doubts();
        self.tables.retain(|name, seen_at| names.contains(name) && seen_at.elapsed() < TABLES_TRUSTED_FOR);
        for name in Vec::from_iter(names.starting_with("").filter(|name| !self.tables.contains_key(*name))) {
            let Ok(Some(found)) = Found::among(&names, name).await else { continue };
            match found.entry.kind() {
                Kind::Capture => captures.extend(found.snapshot),
                Kind::Table => _ = self.tables.insert(name.to_owned(), Instant::now()),
                _ => {}
            }
        }
        drop(names);
        self.warm.retain(|id, _| captures.iter().any(|capture| capture.id() == *id));
        captures.retain(|capture| !self.warm.contains_key(&capture.id()));

        let held: Vec<_> = self.shards.iter().map(|(shard, _)| *shard).collect();
        let of_rank = |wanted| self.shards.iter().filter(move |(_, rank)| *rank == wanted).map(|(shard, _)| *shard);
        let (first, second) = (Vec::from_iter(of_rank(0)), Vec::from_iter(of_rank(1)));
        let mut listed: HashSet<_> = self.warm.values().flatten().copied().collect();
        for capture in &captures {
            let entry = Entry::of(capture)?;
            // Whatever is wrong with one capture must fail only the statements that ask it.
            scheduler::contain_panics(async { prepare(&entry) }).await;
            listed.extend(segments(dataflow, capture, &held).await.unwrap_or_default());
        }
        dataflow.node.open_terms.close_others(&listed);

        // Every capture's replicated relations come before any one's shards: they serve the everyday scenarios.
        for (shards, capture) in iproduct!([&[][..], &first], &captures) {
            // A failure shows again below.
            _ = open(dataflow, capture, shards).await;
        }
        for capture in &captures {
            let opening = open(dataflow, capture, &[&first[..], &second].concat()).await;
            match opening.and(segments(dataflow, capture, &held).await) {
                Ok(segments) => _ = self.warm.insert(capture.id(), segments),
                Err(error) => tracing::debug!(%error, "a capture stays cold for now"),
            }
        }
        Ok(())
    }
}

/// Those of the replicated relations, and those of these shards.
async fn segments(dataflow: &Dataflow, capture: &Snapshot, shards: &[Shard]) -> Result<Vec<Segment>> {
    let entry = Entry::of(capture)?;
    let mut segments = vec![];
    for relation in &entry.relations {
        if relation.format == Format::Terms && (relation.is_replicated() || !shards.is_empty()) {
            segments.extend(relation.files_for(&dataflow.cluster, shards).await?.iter().map(|file| file.segment));
        }
    }
    Ok(segments)
}

async fn open(dataflow: &Dataflow, capture: &Snapshot, shards: &[Shard]) -> Result<()> {
    for segment in segments(dataflow, capture, shards).await? {
        if let Some(terms) = dataflow.node.open_terms.get_if_room(&dataflow.cluster, segment).await? {
            // Not at the lowest priority, where a scenario that needs the same terms would wait for a starved thread.
            dataflow.node.pools.of(Priority::Scan).spawn(async move { terms.prepare() }).await?;
        }
    }
    Ok(())
}
