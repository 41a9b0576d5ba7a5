//! One scan of a shard of a table, for several plans.
//!
//! Decoding a table is much of what a term query costs, and a capture has several over its largest table: the terms,
//! the variables, the clues for `WHY NOT`. Here the columns that any of them reads are decoded once, and each batch is
//! handed to all while it is still in the cache. The slowest plan sets the pace.

use std::sync::Arc;

use algebra::{Fresh, Plan, Source};
use arrow::array::RecordBatch;
use cluster::Shard;
use exact::{Error, Result};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use tables::Format;
use tokio::sync::mpsc;

use crate::input::Inputs;
use crate::node::Batches;
use crate::pools::Permit;
use crate::stage_run::{Executor, StageRun, Started, scans};

/// Reads the table, and must be polled beside the plans. If it fails, their rows are incomplete.
pub(crate) type SharedScan = BoxFuture<'static, Result<()>>;

/// The largest of a plan's sharded tables, if a shared scan could feed it that one.
pub(crate) fn largest_table<'a>(plan: &Plan, inputs: &'a Inputs) -> Option<&'a Source> {
    let tables = inputs.iter().filter(|(source, input)| {
        let is_table =
            input.relation().is_some_and(|relation| relation.format != Format::Terms && !relation.is_replicated());
        is_table && scans(plan, source) > 0
    });
    let (largest, _) = tables.max_by_key(|(_, input)| input.rows())?;
    (scans(plan, largest) == 1).then_some(largest)
}

impl StageRun {
    fn largest_table(&self) -> Option<&Source> {
        largest_table(&self.plan, &self.inputs)
    }
}

/// The rows of each step. Those whose largest table is that of the first are fed by the shared scan.
pub(crate) async fn start_together(
    steps: &[StageRun],
    shards: &[Shard],
    permit: &Permit,
) -> Result<(SharedScan, Vec<Batches>)> {
    let is_fed = |step: &&StageRun| step.largest_table() == steps[0].largest_table();
    let table = steps[0].largest_table().filter(|_| steps.iter().filter(is_fed).count() > 1);
    let read = |table| steps.iter().filter(is_fed).flat_map(move |step| step.plan.positions_read(table));
    let mut positions = Vec::from_iter(table.into_iter().flat_map(read));
    positions.sort_unstable();
    positions.dedup();

    let (mut feeds, mut rows) = (vec![], vec![]);
    for step in steps {
        let started = match table.filter(|_| is_fed(&step)) {
            Some(table) => {
                let (feed, fed) = mpsc::channel(1);
                feeds.push(feed);
                step.start_fed(shards, table, scan(fed, positions.clone())).await?
            }
            None => step.start(shards, Some(permit)).await?,
        };
        rows.push(step.batches(started));
    }
    let Some(table) = table else { return Ok((future::ok(()).boxed(), rows)) };

    let (StageRun { dataflow, inputs, .. }, mut fresh) = (&steps[0], Fresh::default());
    let types = &inputs[table].relation().expect("a table is stored").types;
    let columns = positions.iter().map(|position| (*position, fresh.column(types[*position]))).collect();
    let reading =
        StageRun::new(dataflow.clone(), Plan::Scan { source: table.clone(), columns }, inputs, Executor::Tables);
    let Started::Tables(batches) = reading.start(shards, Some(permit)).await? else {
        unreachable!("the table executor was asked for")
    };
    Ok((feed(batches, feeds).boxed(), rows))
}

async fn feed(mut batches: table_executor::Batches, feeds: Vec<mpsc::Sender<RecordBatch>>) -> Result<()> {
    while let Some(batch) = batches.try_next().await? {
        for feed in &feeds {
            _ = feed.send(batch.clone()).await;
        }
    }
    Ok(())
}

/// Of batches that have the table's columns at these positions. It can be started once.
fn scan(fed: mpsc::Receiver<RecordBatch>, positions: Vec<usize>) -> table_executor::Scan {
    let fed = Mutex::new(Some(fed));
    Arc::new(move |wanted| {
        let mut fed = fed.lock().take().ok_or_else(|| Error::internal("a plan reads a shared scan twice"))?;
        let places: Vec<usize> = wanted.iter().map(|wanted| positions.partition_point(|at| at < wanted)).collect();
        let batches = stream::poll_fn(move |context| fed.poll_recv(context));
        Ok(batches.map(move |batch| batch.project(&places).map_err(Error::internal)).boxed())
    })
}
