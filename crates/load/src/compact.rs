//! Merging small segments, so that many small writes do not make reads crawl.
//!
//! After each write, runs of neighbouring small segments in a shard are rewritten as one, by a write of its own that
//! changes no row. A segment joins a run only if it is not much larger than the rest of the run, so a row is rewritten
//! a logarithmic number of times, and a shard has a logarithmic number of small segments.

use std::collections::HashSet;
use std::sync::Arc;

use async_trait::async_trait;
use cluster::{AnyTask, Change, Shard, Snapshot, WriteId};
use dataflow::{Job, JobTask, Priority, Request, Staging, Written};
use exact::{Code, Error, Result, Type};
use serde::{Deserialize, Serialize};
use tables::{Body, Entry, Format, Kind, Note, Piece, Relation, encode, from_cluster, to_cluster};
use term_executor::Summary;

use crate::append::same_table;
use crate::loader::Loader;
use crate::segment;

const MIN_RUN: usize = 6;
const MAX_MERGED_ROWS: u64 = 256 << 10;
const MAX_MERGED_BYTES: u64 = 16 << 20;
/// How many times larger than the rest of its run a segment may be.
const MAX_RATIO: u64 = 2;
/// Below this many rows, a segment costs the same whatever it holds.
const TRIVIAL_ROWS: u64 = 4096;

/// Returns at once.
pub(crate) fn start(loader: &Loader, name: &str) {
    if loader.loads.compacting.lock().insert(name.to_owned(), true).is_some() {
        return;
    }
    let (loader, name) = (loader.clone(), name.to_owned());
    tokio::spawn(async move {
        while take_request(&loader, &name) {
            if let Err(error) = compact(&loader, &name).await {
                tracing::info!(table = name, %error, "small segments stay as they are until the next write");
            }
        }
    });
}

fn take_request(loader: &Loader, name: &str) -> bool {
    let mut compacting = loader.loads.compacting.lock();
    let requested = compacting.insert(name.to_owned(), false) == Some(true);
    if !requested {
        compacting.remove(name);
    }
    requested
}

async fn compact(loader: &Loader, name: &str) -> Result<()> {
    let Some(found) = tables::find(&loader.dataflow.cluster, name).await? else { return Ok(()) };
    let Body::Table { created, .. } = found.entry.body else { return Ok(()) };
    let relation = &found.entry.relations[0];
    let runs = runs(relation.pieces());
    if runs.is_empty() {
        return Ok(());
    }
    let note = encode(&Note { kind: Kind::Table, owner: found.entry.owner.clone() });
    let write = loader.dataflow.cluster.begin(name, note).await.map_err(from_cluster)?;
    let mut shards: Vec<_> = runs.iter().map(|run| home(run)).collect();
    shards.dedup();
    let job = Compaction { write: write.id(), types: relation.types.clone(), runs: runs.clone() };
    let mut reports = JobTask::new(loader.clone(), job).spread(&loader.dataflow.cluster, &shards).await?;
    reports.sort_by_key(|(shard, _)| *shard);
    let segments = reports.into_iter().flat_map(|(_, written)| written.segments).collect();
    let merged = Written { segments, summary: Summary::default() };
    let replace = |current: Option<&Snapshot>| {
        let (entry, summary) = same_table(current.map(Entry::of).transpose()?, created, name)?;
        let old = &entry.relations[0];
        let mut pieces = old.pieces().to_vec();
        for (run, merged) in runs.iter().zip(merged.pieces()) {
            let start = pieces.windows(run.len()).position(|window| window == run);
            let start = start.ok_or_else(|| Error::new(Code::new(b"40001"), "another node merged them first"))?;
            pieces.splice(start..start + run.len(), [merged]);
        }
        // Equal rows in one write make equal segments, so one that was merged may also be listed elsewhere.
        let kept: HashSet<_> = pieces.iter().map(|piece| piece.segment).collect();
        let without = runs.iter().flatten().map(|piece| piece.segment).filter(|old| !kept.contains(old)).collect();
        let relation =
            Relation::new(old.types.clone(), Format::Parquet, old.statistics.distribution.clone(), pieces, &summary);
        let body = Entry::of_table(entry.owner.clone(), entry.table.clone(), created, relation, summary).encode();
        Ok(Change::Compact { body, without })
    };
    write.commit(merged.staged(), |current| replace(current).map_err(to_cluster)).await.map_err(from_cluster)
}

/// The runs that are worth merging, by shard.
fn runs(pieces: &[Piece]) -> Vec<Vec<Piece>> {
    let mut runs = vec![];
    for mut rest in pieces.chunk_by(|a, b| a.shard() == b.shard()) {
        while !rest.is_empty() {
            let (mut rows, mut bytes) = (0, 0);
            let joins = |piece: &&Piece| {
                let in_proportion = rows == 0 || piece.rows <= TRIVIAL_ROWS.max(MAX_RATIO * rows);
                (rows, bytes) = (rows + piece.rows, bytes + piece.segment.bytes());
                in_proportion && rows <= MAX_MERGED_ROWS && bytes <= MAX_MERGED_BYTES
            };
            let len = rest.iter().rev().take_while(joins).count().max(1);
            let (before, run) = rest.split_at(rest.len() - len);
            runs.extend((len >= MIN_RUN).then(|| run.to_vec()));
            rest = before;
        }
    }
    runs
}

/// The shard whose holder merges a run. Any will do for a whole table.
fn home(run: &[Piece]) -> Shard {
    run[0].shard().unwrap_or(0)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Compaction {
    write: WriteId,
    types: Vec<Type>,
    runs: Vec<Vec<Piece>>,
}

#[async_trait]
impl Job for Compaction {
    type Request = Compaction;
    /// A segment for each of the shard's runs, in order.
    type Report = (Shard, Written);

    fn request(&self) -> Result<Compaction> {
        Ok(self.clone())
    }

    async fn run(&self, loader: &Loader, shard: Shard) -> Result<(Shard, Written)> {
        let _permit = loader.loads.parts.permit().await?;
        let types: Arc<[Type]> = self.types.as_slice().into();
        let mut staging = Staging::new(loader.dataflow.clone(), self.write);
        for run in self.runs.iter().filter(|run| home(run) == shard) {
            let mut contents = vec![];
            for piece in run {
                contents.push(loader.dataflow.cluster.read(&piece.segment).await.map_err(from_cluster)?);
            }
            let (types, place) = (types.clone(), run[0].segment.place());
            let merging = async move {
                let batches = contents.into_iter().map(|content| segment::decode(content, &types));
                let batches = batches.collect::<Result<Vec<_>>>()?.concat();
                let rows = batches.iter().map(|batch| batch.rows as u64).sum();
                staging.push(place, &segment::encode(batches)?, rows).await.map(|()| staging)
            };
            staging = loader.dataflow.node.pools.of(Priority::Bulk).spawn(merging).await?;
        }
        Ok((shard, staging.finish(Summary::default()).await?))
    }
}

#[async_trait]
impl Request for Compaction {
    const KIND: &'static str = "compact";
    type Worker = Loader;

    async fn resolve(self, loader: Loader) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(loader, self))
    }
}
