//! Merging small segments, so that many small writes do not make reads crawl.
//!
//! After each write, runs of neighbouring small files in a group are rewritten as one, by a write of its own that
//! changes no row. A segment joins a run only if it is not much larger than the rest of the run, so a row is rewritten
//! a logarithmic number of times, and a shard has a logarithmic number of small segments.

use std::sync::Arc;

use async_trait::async_trait;
use cluster::{AnyTask, Decision, Names, Shard, WriteId};
use dataflow::{Job, JobTask, Priority, Request};
use exact::{Error, Result, Type, Value};
use serde::{Deserialize, Serialize};
use tables::{CONFLICT, Entry, File, Found, Kind, NewFiles, Relation, from_cluster, to_cluster};

use crate::loader::Loader;
use crate::writer::{FileContent, FileWriter};

const MIN_RUN: usize = 6;
const MAX_MERGED_ROWS: u64 = 256 << 10;
/// Decoded, since a run is in memory all at once.
const MAX_MERGED_BYTES: u64 = 32 << 20;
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
    let cluster = &loader.dataflow.cluster;
    let Some(snapshot) = cluster.lookup(name).await.map_err(from_cluster)? else { return Ok(()) };
    let table = Entry::of(&snapshot)?;
    let Some(version) = table.version() else { return Ok(()) };
    let runs = runs(&table.relations[0]);
    if runs.is_empty() {
        return Ok(());
    }
    let write = tables::begin(cluster, Kind::Table, name, &table.owner).await?;
    let mut shards: Vec<_> = runs.iter().map(|run| home(run)).collect();
    shards.dedup();
    let job = Compaction { write: write.id(), types: table.relations[0].types.clone(), runs: runs.clone() };
    let mut reports = JobTask::new(loader.clone(), job).spread(cluster, &shards).await?;
    reports.sort_by_key(|(shard, _)| *shard);
    let mut merged = NewFiles::default();
    reports.into_iter().for_each(|(_, files)| merged.append(files));

    let id = write.id();
    let overtaken = || Error::new(CONFLICT, "another write changed them first");
    let replace = async |names: Names| {
        loader.loads.reservations.wait(id, &[name]).await;
        let is_alike = |now: &Found| {
            now.entry.id == table.id && now.entry.version().is_some_and(|now| now.altered_in == version.altered_in)
        };
        let now = Found::among(&names, name).await?.filter(is_alike).ok_or_else(overtaken)?;
        let mut files = now.entry.relations[0].files().to_vec();
        for (run, merged) in runs.iter().zip(&merged.files) {
            let start = files.windows(run.len()).position(|window| window == run).ok_or_else(overtaken)?;
            files.splice(start..start + run.len(), [merged.clone()]);
        }
        Ok(Decision::of(name, now.entry.compacted(files).manifest([&now])?))
    };
    let decide = async |names| replace(names).await.map_err(to_cluster);
    write.commit(merged.staged.clone(), decide).await.map_err(from_cluster)
}

/// The runs that are worth merging, by shard.
fn runs(relation: &Relation) -> Vec<Vec<File>> {
    let mut runs = vec![];
    for mut rest in relation.groups() {
        while !rest.is_empty() {
            let (mut rows, mut bytes) = (0, 0);
            let joins = |file: &&File| {
                let in_proportion = rows == 0 || file.rows <= TRIVIAL_ROWS.max(MAX_RATIO * rows);
                (rows, bytes) = (rows + file.rows, bytes + merging_bytes(file));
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

/// What a file takes while it is merged. One that does not say may be of any size, and so stays as it is.
fn merging_bytes(file: &File) -> u64 {
    let constants = file.rows * file.constants.iter().map(Value::size_bytes).sum::<usize>() as u64;
    file.decoded_bytes.map_or(MAX_MERGED_BYTES + 1, |stored| stored + constants)
}

/// The shard whose holder merges a run. Any will do for a whole table.
fn home(run: &[File]) -> Shard {
    run[0].shard().unwrap_or(0)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Compaction {
    write: WriteId,
    types: Vec<Type>,
    runs: Vec<Vec<File>>,
}

#[async_trait]
impl Job for Compaction {
    type Request = Compaction;
    /// A segment for each of the shard's runs, in order.
    type Report = (Shard, NewFiles);

    fn request(&self) -> Result<Compaction> {
        Ok(self.clone())
    }

    async fn run(&self, loader: &Loader, shard: Shard) -> Result<(Shard, NewFiles)> {
        let _permit = loader.loads.parts.permit().await?;
        let types: Arc<[Type]> = self.types.as_slice().into();
        let mut writer = FileWriter::new(loader.dataflow.clone(), self.write, None);
        for run in self.runs.iter().filter(|run| home(run) == shard) {
            let mut contents = vec![];
            for file in run {
                contents.push(FileContent::read(&loader.dataflow, file).await?);
            }
            let types = types.clone();
            let first = run[0].clone();
            let merging = async move {
                let batches = contents.into_iter().map(|content| content.decode(&types));
                let batches = batches.collect::<Result<Vec<_>>>()?.concat();
                writer.push_file(first.segment.place(), first.partition, batches).await.map(|()| writer)
            };
            writer = loader.dataflow.node.pools.of(Priority::Bulk).spawn(merging).await?;
        }
        Ok((shard, writer.finish().await?))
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
