//! Bringing a run's inputs within an executor's reach.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::{Selection, Source};
use arrow::array::RecordBatch;
use cluster::Shard;
use exact::{Error, Result, Type, Value};
use futures::{StreamExt, TryStreamExt, stream};
use tables::{Format, hashes_of};
use term_executor::{Batch, Part};

use super::{Step, positions_read, scans};
use crate::budget::Held;
use crate::cached::Piece;
use crate::input::{Input, batch_of};
use crate::node::{Batches, Dataflow};
use crate::open_terms::Reason;
use crate::pools::Permit;
use crate::table_file::TableFile;
use crate::wire::to_arrow;

const BATCH_ROWS: usize = 8192;
/// How many segments are fetched or verified at once.
const OPENING: usize = 8;

/// A source's rows, within an executor's reach.
pub(super) enum Opened {
    Parts(Vec<Part>),
    /// Rows that were made for this run, and count against the budget until it ends.
    Made(Arc<Held>),
    Parquet(Vec<table_executor::TableFile>),
    Scan(table_executor::Scan),
}

pub(super) type AllOpened = BTreeMap<Source, Opened>;

impl Step {
    /// The most that it reads for itself alone of any one segment of these shards.
    pub(super) async fn unkept_bytes(&self, shards: &[Shard]) -> Result<usize> {
        let (Dataflow { cluster, node, .. }, mut most) = (&self.dataflow, 0);
        for (source, input) in self.inputs.iter() {
            if let Some(terms) = input.relation().filter(|it| it.format == Format::Terms && !it.is_replicated()) {
                let read = positions_read(&self.plan, source);
                let stored = |file: &tables::File| match terms.positions_in(file) {
                    Some(positions) => Vec::from_iter(read.iter().filter_map(|at| positions.get(*at).copied())),
                    None => Vec::from_iter(read.range(..terms.types.len()).copied()),
                };
                let files = terms.files_for(cluster, shards).await?;
                most = files
                    .iter()
                    .map(|file| node.open_terms.unkept_bytes(file.segment, &stored(file)))
                    .fold(most, usize::max);
            }
        }
        Ok(most)
    }

    /// What a run for these shards reads, of a step that has only terms and rows. Some of it is `at_hand`.
    pub async fn leaves(&self, shards: &[Shard], at_hand: term_executor::Inputs) -> Result<term_executor::Inputs> {
        let opened = at_hand.into_iter().map(|(source, parts)| (source, Opened::Parts(parts))).collect();
        parts_of(&self.open_others(opened, shards, None).await?)
            .ok_or_else(|| Error::internal("a circuit reads no table"))
    }

    pub(super) async fn open_all(&self, shards: &[Shard], permit: Option<&Permit>) -> Result<AllOpened> {
        self.open_others(AllOpened::new(), shards, permit).await
    }

    async fn open_others(&self, mut opened: AllOpened, shards: &[Shard], permit: Option<&Permit>) -> Result<AllOpened> {
        for (source, input) in self.inputs.iter() {
            if let Input::Committed(found, _) = input {
                self.dataflow.node.asked.note(&found.entry);
            }
            if !opened.contains_key(source) {
                opened.insert(source.clone(), self.open(source, input, shards, permit).await?);
            }
        }
        let first_shard = Batch { rows: shards.contains(&0).into(), columns: vec![] };
        opened.insert(Source::FirstShard, Opened::Parts(vec![Part::Rows(first_shard)]));
        if scans(&self.plan, &Source::OwnHashes) > 0 {
            let ends = |shard: &Shard| hashes_of(*shard, self.dataflow.cluster.shard_count()).map(Value::Int).to_vec();
            let ranges = batch_of(&[Type::Int8; 2], &Vec::from_iter(shards.iter().map(ends)));
            opened.insert(Source::OwnHashes, Opened::Parts(vec![Part::Rows(ranges)]));
        }
        Ok(opened)
    }

    async fn open(&self, source: &Source, input: &Input, shards: &[Shard], permit: Option<&Permit>) -> Result<Opened> {
        let relation = match input {
            Input::Rows(held) => return Ok(Opened::Parts(held.parts())),
            Input::Waves(task) => return Ok(Opened::Scan(task.clone().scan())),
            Input::Cached(table) => {
                return Ok(Opened::Parts(Piece::parts(&table.pieces(&self.dataflow.node.cache, shards)?)));
            }
            Input::Wired(rows) => return Ok(Opened::Made(Arc::new(rows.step.collect_runs(shards, permit).await?))),
            stored => stored.relation().expect("it is stored"),
        };
        let cluster = &self.dataflow.cluster;
        if relation.external.is_some() {
            return self.scan_external(source, relation, shards).map(Opened::Scan);
        }
        if relation.format == Format::Parquet
            && self.has_small_tables(shards)
            && let Some(rows) = self.small_table(source, shards, permit).await?
        {
            return Ok(rows);
        }
        let mut files = relation.files_for(cluster, shards).await?;
        if let Some(portion) = self.portion.as_ref().filter(|portion| portion.of.contains(source)) {
            files = portion.among(files);
        }
        Ok(match relation.format {
            Format::Parquet => {
                let selection = Selection::of(&self.plan, source);
                files.retain(|file| selection.may_overlap(&|position| file.bounds(position)));
                let opening: Vec<_> = files.iter().map(|file| TableFile::open(cluster, file)).collect();
                Opened::Parquet(stream::iter(opening).buffered(OPENING).try_collect().await?)
            }
            Format::Terms => {
                let parts = stream::iter(files).map(|file| async move {
                    let reason = match input {
                        Input::Committed(..) => Reason::Asked,
                        _ => self.dataflow.node.open_terms.reason_of_a_write(file.segment),
                    };
                    self.dataflow.terms_of(relation, &file, reason).await.map(Part::Terms)
                });
                Opened::Parts(parts.buffered(OPENING).try_collect().await?)
            }
        })
    }
}

/// None unless the term executor can read them all.
pub(super) fn parts_of(all: &AllOpened) -> Option<term_executor::Inputs> {
    let parts = |(source, opened): (&Source, &Opened)| match opened {
        Opened::Parts(parts) => Some((source.clone(), parts.clone())),
        Opened::Made(rows) => Some((source.clone(), rows.parts())),
        _ => None,
    };
    all.iter().map(parts).collect()
}

impl Opened {
    pub(super) fn into_table_input(self) -> table_executor::Input {
        match self {
            Opened::Parquet(files) => table_executor::Input::Parquet(files),
            Opened::Scan(scan) => table_executor::Input::Scan(scan),
            Opened::Made(rows) => table_executor::Input::Scan(Arc::new(move |positions| {
                let (positions, rows) = (positions.to_vec(), rows.clone());
                let batches = stream::iter(rows.parts()).flat_map(move |part| scan_part(&part, &positions));
                Ok(batches.inspect(move |_| _ = &rows).boxed())
            })),
            Opened::Parts(parts) => table_executor::Input::Scan(Arc::new(move |positions| {
                let positions = positions.to_vec();
                Ok(stream::iter(parts.clone()).flat_map(move |part| scan_part(&part, &positions)).boxed())
            })),
        }
    }
}

pub(crate) fn scan_part(part: &Part, positions: &[usize]) -> stream::BoxStream<'static, Result<RecordBatch>> {
    let batches = match part {
        Part::Terms(terms) => stream::iter(terms.decode(positions)).boxed(),
        Part::Computed(computed) => stream::iter(computed.decode(positions)).boxed(),
        Part::Rows(Batch { rows, columns }) => slices(Batch {
            rows: *rows,
            columns: positions.iter().map(|position| columns[*position].clone()).collect(),
        }),
    };
    batches.map_ok(|batch| to_arrow(&batch)).boxed()
}

pub(crate) fn slices(batch: Batch) -> Batches {
    let mut start = 0;
    let slices = std::iter::from_fn(move || {
        let slice =
            |rows| Batch { rows, columns: batch.columns.iter().map(|column| column.slice(start, rows)).collect() };
        let most_rows = Some(BATCH_ROWS.min(batch.rows - start)).filter(|rows| *rows > 0);
        let mut candidates = std::iter::successors(most_rows, |rows| Some(rows / 2)).map(slice);
        let next = candidates.find(|slice| slice.rows == 1 || slice.size_bytes() <= table_executor::BATCH_BYTES_MAX)?;
        start += next.rows;
        Some(Ok(next))
    });
    stream::iter(slices).boxed()
}
