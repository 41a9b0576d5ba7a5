//! Tables that a scenario reads beside its terms, such as today's bills or a list of customers.
//!
//! The term executor reads no table's files, so one such table would take a whole stage from it. But if a run's share of each is small,
//! the columns that it needs are read into memory. They stay in the cache with their version, since the next scenario will want them too.

use std::sync::Arc;

use algebra::{Fresh, Plan, Selection, Source};
use cluster::Shard;
use exact::{Result, Value, Vector};
use futures::FutureExt;
use futures::future::BoxFuture;
use tables::{Format, Relation};
use term_executor::{Batch, Part};

use super::opened::Opened;
use super::{Executor, Step, positions_read};
use crate::cache::Key;
use crate::input::Input;
use crate::pools::Permit;

/// So many of a table's rows are read for one run; and only so many if its files could spare some of them.
const ROWS_MAX: u64 = 1 << 20;
const FILTERED_ROWS_MAX: u64 = 1 << 16;
/// Rows may take one in so many parts of a job's memory.
const JOB_ONE_IN: usize = 4;
/// About the most that rows take in memory, for each byte of their files.
const DECODED_TIMES: u64 = 4;

/// In the cache. None if the rows have proved too large.
struct Read(Option<Batch>);

impl Step {
    /// Whether a run for these shards is to have all its tables in memory.
    pub(super) fn has_small_tables(&self, shards: &[Shard]) -> bool {
        let thresholds = self.dataflow.thresholds;
        let is_small = |source: &Source, table: &Relation| {
            let parts = if table.is_replicated() {
                1
            } else {
                self.dataflow.cluster.shard_count() as usize / shards.len().max(1)
            };
            let [rows, bytes] = [table.statistics.rows, table.bytes()].map(|all| all / parts.max(1) as u64);
            let rows_max = if Selection::of(&self.plan, source).is_whole() { ROWS_MAX } else { FILTERED_ROWS_MAX };
            table.external.is_none()
                && rows <= thresholds.shrink(rows_max)
                && bytes * DECODED_TIMES <= self.table_bytes_max() as u64
        };
        let suits = |(source, input): (&Source, &Input)| match input.relation() {
            Some(table) if table.format == Format::Parquet => {
                matches!(input, Input::Committed(..)) && is_small(source, table)
            }
            _ => !matches!(input, Input::Waves(_)),
        };
        self.executor == Executor::Terms && self.portion.is_none() && self.inputs.iter().all(suits)
    }

    fn table_bytes_max(&self) -> usize {
        self.limits().memory_bytes / JOB_ONE_IN
    }

    /// The rows of one such table, unless they prove too large. Boxed, since another step reads them.
    pub(super) fn small_table<'a>(
        &'a self,
        source: &'a Source,
        shards: &'a [Shard],
        permit: Option<&'a Permit>,
    ) -> BoxFuture<'a, Result<Option<Opened>>> {
        let reading = async move {
            let (input, node) = (&self.inputs[source], &self.dataflow.node);
            let (table, positions) =
                (input.relation().expect("it is a table"), Vec::from_iter(positions_read(&self.plan, source)));
            let shards = if table.is_replicated() { &[] } else { shards };
            let key: Option<Key> = input.identity().map(|table| table.part(&(shards, &positions)));
            if let Some(known) = key.and_then(|key| node.cache.get::<Read>(&key)) {
                return Ok(known.0.clone().map(|rows| Opened::Parts(vec![Part::Rows(rows)])));
            }
            let rows = self.read_whole(source, &positions, shards, permit).await?;
            if let Some(key) = key {
                node.cache.insert(key, Arc::new(Read(rows.clone())), rows.as_ref().map_or(0, Batch::size_bytes));
            }
            let mut held = node.transit.hold();
            rows.map(|rows| held.push(rows).map(|()| Opened::Made(Arc::new(held)))).transpose()
        };
        reading.boxed()
    }

    /// With NULLs at all other positions.
    async fn read_whole(
        &self,
        source: &Source,
        positions: &[usize],
        shards: &[Shard],
        permit: Option<&Permit>,
    ) -> Result<Option<Batch>> {
        let (types, mut fresh) = (&self.inputs[source].relation().expect("it is a table").types, Fresh::default());
        let columns = positions.iter().map(|position| (*position, fresh.column(types[*position]))).collect();
        let scan = Step::new(
            self.dataflow.clone(),
            Plan::Scan { source: source.clone(), columns },
            &self.inputs,
            Executor::Tables,
        );
        let held = match scan.collect_with(shards, permit).await {
            Err(error) if crate::budget::is_over_budget(&error) => return Ok(None),
            read => read?.0,
        };
        if held.counted_bytes() > self.table_bytes_max() {
            return Ok(None);
        }
        let rows = held.rows() as usize;
        let column = |(position, ty): (usize, &exact::Type)| match positions.binary_search(&position) {
            Ok(at) => {
                Vector::concat(&Vec::from_iter(held.batches().iter().map(|batch| batch.columns[at].clone())), *ty)
            }
            Err(_) => Vector::constant(Value::Null, *ty, rows),
        };
        Ok(Some(Batch { rows, columns: types.iter().enumerate().map(column).collect() }))
    }
}
