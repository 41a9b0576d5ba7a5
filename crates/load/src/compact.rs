//! Merging small segments, so that many small writes do not make reads crawl.
//!
//! After each write, runs of neighbouring small files in a group are rewritten as one, by a write of its own that
//! changes no row. A segment joins a run only if it is not much larger than the rest of the run, so a row is rewritten
//! a logarithmic number of times, and a shard has a logarithmic number of small segments.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{AnyTask, Decision, Names, Shard, WriteId};
use dataflow::{Job, JobTask, Priority, Request};
use exact::{Error, Result, Type, Value};
use serde::{Deserialize, Serialize};
use tables::{CONFLICT, Entry, File, Found, Kind, NewFiles, NumberedFile, from_cluster, to_cluster};
use term_executor::{Mask, RowNumbers};

use crate::loader::Loader;
use crate::survey::{Question, survey};
use crate::writer::{FileContent, FileWriter};

const MIN_RUN: usize = 6;
const MAX_MERGED_ROWS: u64 = 256 << 10;
/// Decoded, since a run is in memory all at once.
const MAX_MERGED_BYTES: u64 = 32 << 20;
/// How many times larger than the rest of its run a segment may be.
const MAX_RATIO: u64 = 2;
/// Below this many rows, a segment costs the same whatever it holds.
const TRIVIAL_ROWS: u64 = 4096;

/// Has these shards of a table looked at, or all of it if it is replicated. Returns at once.
pub(crate) fn start(loader: &Loader, name: &str, shards: BTreeSet<Shard>) {
    let mut compacting = loader.loads.compacting.lock();
    let is_running = compacting.contains_key(name);
    compacting.entry(name.to_owned()).or_default().get_or_insert_default().extend(shards);
    if is_running {
        return;
    }
    let (loader, name) = (loader.clone(), name.to_owned());
    tokio::spawn(async move {
        let mut left = BTreeSet::new();
        while let Some(shards) = take_request(&loader, &name) {
            left.extend(shards);
            match compact(&loader, &name, left.clone()).await {
                Ok(()) => left.clear(),
                Err(error) => {
                    tracing::info!(table = name, %error, "small segments stay as they are until the next write")
                }
            }
        }
    });
}

fn take_request(loader: &Loader, name: &str) -> Option<BTreeSet<Shard>> {
    let mut compacting = loader.loads.compacting.lock();
    let requested = compacting.get_mut(name)?.take();
    if requested.is_none() {
        compacting.remove(name);
    }
    requested
}

async fn compact(loader: &Loader, name: &str, written: BTreeSet<Shard>) -> Result<()> {
    let cluster = &loader.dataflow.cluster;
    let Some(snapshot) = cluster.lookup(name).await.map_err(from_cluster)? else { return Ok(()) };
    let table = Entry::of(&snapshot)?;
    let Some(version) = table.version() else { return Ok(()) };
    let runs = survey(cluster, table.relations.clone(), written, Runs).await?;
    if runs.is_empty() {
        return Ok(());
    }
    let write = tables::begin(cluster, Kind::Table, name, &table.owner.name).await?;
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
        loader.dataflow.node.reservations.wait(id, &[name]).await;
        let is_alike = |now: &Found| {
            now.entry.id == table.id && now.entry.version().is_some_and(|now| now.altered_in == version.altered_in)
        };
        let now = Found::among(&names, name).await?.filter(is_alike).ok_or_else(overtaken)?;
        let homes = shards.iter().copied().collect();
        let found = survey(cluster, now.entry.relations.clone(), homes, SameRuns(runs.clone())).await?;
        if found.len() < runs.len() {
            return Err(overtaken());
        }
        let mut replacements = vec![];
        for (run, merged) in found.into_iter().zip(&merged.files) {
            let mut merged = Some(merged.clone());
            replacements.extend(run.into_iter().map(|file| (file, merged.take())));
        }
        let listing = now.entry.compacted(replacements).listing(cluster, id).await?;
        Ok(Decision { promises_only_new: true, ..Decision::of(name, listing.manifest([&now])?) })
    };
    let decide = async |names| replace(names).await.map_err(to_cluster);
    write.commit(merged.staged.clone(), decide).await.map_err(from_cluster)
}

/// Which runs are worth merging.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Runs;

impl Question for Runs {
    const KIND: &'static str = "runs";
    type Finding = Vec<File>;

    fn answer(&self, files: Vec<Vec<NumberedFile>>) -> Vec<Vec<File>> {
        runs(&Vec::from_iter(files.into_iter().flatten().map(|(_, file)| file)))
    }
}

/// Where these runs are now. One that is gone is left out.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SameRuns(Vec<Vec<File>>);

impl Question for SameRuns {
    const KIND: &'static str = "same runs";
    type Finding = Vec<NumberedFile>;

    fn answer(&self, mut files: Vec<Vec<NumberedFile>>) -> Vec<Vec<NumberedFile>> {
        let shard = files[0].first().map(|(_, file)| file.shard());
        // Identical segments let a run be found at another place. It leaves a gap, which no other run may span.
        let mut files = Vec::from_iter(files.swap_remove(0).into_iter().map(Some));
        let take = |run: &Vec<File>| {
            let start =
                files.windows(run.len()).position(|window| window.iter().flatten().map(|(_, file)| file).eq(run))?;
            Some(files[start..start + run.len()].iter_mut().filter_map(Option::take).collect())
        };
        self.0.iter().filter(|run| Some(run[0].shard()) == shard).filter_map(take).collect()
    }

    fn narrowed(&self, shards: &[Shard]) -> SameRuns {
        SameRuns(runs_in(&self.0, shards))
    }
}

fn runs_in(runs: &[Vec<File>], shards: &[Shard]) -> Vec<Vec<File>> {
    runs.iter().filter(|run| shards.contains(&home(run))).cloned().collect()
}

fn runs(files: &[File]) -> Vec<Vec<File>> {
    let mut runs = vec![];
    for mut rest in files.chunk_by(|a, b| a.compare_groups(b).is_eq()) {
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

/// The masked rows of a run, which keep their places in the merged file so that a refresh can tell what has changed.
fn masked_in(run: &[File]) -> RowNumbers {
    let (mut masked, mut start) = (RowNumbers::new(), 0);
    for file in run {
        masked.extend(file.mask.rows().into_iter().map(|row| start + row));
        start += file.stored_rows();
    }
    masked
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

impl Job for Compaction {
    type Request = Compaction;
    /// A segment for each of the shard's runs, in order.
    type Report = (Shard, NewFiles);

    fn request(&self) -> Result<Compaction> {
        Ok(self.clone())
    }

    fn request_for(&self, shards: &[Shard]) -> Option<Result<Compaction>> {
        Some(Ok(Compaction { write: self.write, types: self.types.clone(), runs: runs_in(&self.runs, shards) }))
    }

    async fn run(&self, loader: &Loader, shard: Shard) -> Result<(Shard, NewFiles)> {
        let _permit = loader.loads.parts.permit().await?;
        let types: Arc<[Type]> = self.types.as_slice().into();
        let mut writer = FileWriter::new(loader.dataflow.clone(), self.write, None);
        for run in self.runs.iter().filter(|run| home(run) == shard) {
            let mut contents = vec![];
            for file in run {
                let whole = File { mask: Mask::default(), ..file.clone() };
                contents.push(FileContent::read(&loader.dataflow, &whole).await?);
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
        let mut merged = writer.finish().await?;
        for (file, run) in merged.files.iter_mut().zip(runs_in(&self.runs, &[shard])) {
            *file = file.without(&masked_in(&run)).expect("every file has a row that counts");
        }
        Ok((shard, merged))
    }
}

impl Request for Compaction {
    const KIND: &'static str = "compact";
    type Worker = Loader;

    async fn resolve(self, loader: Loader) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(loader, self))
    }
}

#[cfg(test)]
mod tests {
    use tables::{FileNumber, decode, encode};

    use super::*;

    #[derive(Serialize)]
    struct SegmentId {
        owner: u64,
        tag: u32,
        bytes: u64,
        hash: bytes::Bytes,
    }

    /// Equal letters are identical segments.
    fn files(letters: &str) -> Vec<File> {
        let file = |letter| File {
            segment: decode(&encode(&SegmentId { owner: 1, tag: 0, bytes: 1, hash: vec![letter; 32].into() })).unwrap(),
            rows: 1,
            mask: Mask::default(),
            layer: 0,
            partition: Value::Null,
            columns: Arc::default(),
            has_own_bounds: true,
            constants: vec![],
            decoded_bytes: None,
        };
        letters.bytes().map(file).collect()
    }

    #[test]
    fn a_run_is_not_found_around_another() {
        let now = (0..).map(FileNumber).zip(files("abaaab")).collect();
        let found = SameRuns(vec![files("b"), files("aa")]).answer(vec![now]);
        assert_eq!(Vec::from_iter(found.concat().iter().map(|(number, _)| number.0)), [1, 2, 3]);
    }
}
