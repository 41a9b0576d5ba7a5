//! Windows and series.
//!
//! DataFusion brings each partition of a window together and sorts it, spilling if it must. A step then cuts the sorted
//! stream between partitions, and hands them to `exact`. So only the largest partition has to fit in memory.

use std::sync::Arc;

use algebra::{Plan, Window};
use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_arrays};
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use exact::{Column, Result, Series, SeriesCursor, SortedRows, Vector};
use futures::{StreamExt, TryStreamExt, stream};

use crate::failure::ours;
use crate::frame::Frame;
use crate::input::slices;
use crate::lower::{Demand, Lowering, Rows, Wanted, among};
use crate::pool::WINDOW;
use crate::step::{Step, StepExec};
use crate::{BATCH_ROWS, Batches, batch, schema};

/// What a call needs for each row while it is evaluated: its frame, its partial folds and its result.
const WORKING_BYTES_PER_ROW: usize = 64;

impl Lowering<'_> {
    /// The window over `input`, of whose columns it reads or hands on those that are `wanted`.
    pub(crate) async fn window(&mut self, input: &Plan, window: &Window, wanted: Wanted) -> Result<Rows> {
        let inputs = among(input, &wanted);
        let sorted = self.sort_within(input, &inputs, &window.partition, &window.sort_keys()).await?;
        let outputs: Vec<_> = inputs.iter().copied().chain(window.calls.iter().map(|(column, _)| *column)).collect();
        let schema = schema(outputs.iter().map(|column| column.ty));
        let step = WindowStep { window: window.clone(), inputs, schema: schema.clone() };
        Ok(Rows::new(StepExec::operator(Arc::new(step), vec![sorted], schema), outputs))
    }

    /// As [`Lowering::window`].
    pub(crate) async fn series(
        &mut self,
        input: &Plan,
        column: Column,
        series: &Series,
        wanted: Wanted,
    ) -> Result<Rows> {
        let inputs = among(input, &wanted);
        let rows = self.lower(input, Demand::of(wanted)).await?.finish(&inputs);
        let outputs = [&inputs[..], &[column]].concat();
        let schema = schema(outputs.iter().map(|column| column.ty));
        let step = SeriesStep { series: series.clone(), inputs, schema: schema.clone() };
        Ok(Rows::new(StepExec::operator(Arc::new(step), vec![rows], schema), outputs))
    }
}

#[derive(Debug)]
struct WindowStep {
    window: Window,
    inputs: Vec<Column>,
    schema: SchemaRef,
}

/// Sorted rows, and those that have been read of a partition that may go on.
struct Partitions {
    sorted: stream::Fuse<Batches>,
    unfinished: Vec<RecordBatch>,
    memory: MemoryReservation,
}

impl WindowStep {
    /// The next whole partitions, with the calls' values.
    async fn next(&self, partitions: &mut Partitions) -> Result<Option<RecordBatch>> {
        let mut whole = std::mem::take(&mut partitions.unfinished);
        partitions.memory.free();
        while let Some(rows) = partitions.sorted.try_next().await? {
            let cut = self.start_of_last_partition(&rows)?;
            if cut > 0 {
                whole.push(rows.slice(0, cut));
                partitions.unfinished.push(rows.slice(cut, rows.num_rows() - cut));
                break;
            }
            // A slice reports the whole buffer that it is cut from, so rows are counted by the width of their values.
            let row_bytes = size_of::<u128>() * self.schema.fields().len() + WORKING_BYTES_PER_ROW;
            partitions.memory.try_grow(rows.num_rows() * row_bytes).map_err(ours)?;
            whole.push(rows);
        }
        let Some(first) = whole.first() else { return Ok(None) };
        let rows = concat_batches(&first.schema(), &whole).map_err(ours)?;
        drop(whole);
        let frame = Frame::new(&rows, &self.inputs);
        let values = self.window.evaluate(rows.num_rows(), &|column| frame.vector(column))?;
        let arrays = rows.columns().iter().cloned().chain(values.iter().map(Vector::to_arrow)).collect();
        batch(&self.schema, arrays, rows.num_rows()).map(Some)
    }

    fn start_of_last_partition(&self, rows: &RecordBatch) -> Result<usize> {
        let frame = Frame::new(rows, &self.inputs);
        let keys: Vec<_> = self.window.partition.iter().map(|key| frame.vector(*key)).collect();
        let boundaries = SortedRows::boundaries(rows.num_rows(), &keys)?;
        Ok(boundaries[boundaries.len().saturating_sub(2)] as usize)
    }
}

impl Step for WindowStep {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let memory = MemoryConsumer::new(WINDOW).register(context.memory_pool());
        let partitions = Partitions { sorted: inputs.remove(0).fuse(), unfinished: Vec::new(), memory };
        let results = stream::try_unfold((self, partitions), |(step, mut partitions)| async move {
            let rows = step.next(&mut partitions).await?;
            Result::<_>::Ok(rows.map(|rows| (stream::iter(slices(rows, BATCH_ROWS).map(Ok)), (step, partitions))))
        });
        Ok(results.try_flatten().boxed())
    }
}

#[derive(Debug)]
struct SeriesStep {
    series: Series,
    inputs: Vec<Column>,
    schema: SchemaRef,
}

impl SeriesStep {
    fn expand(self: Arc<Self>, rows: RecordBatch) -> Result<Batches> {
        let frame = Frame::new(&rows, &self.inputs);
        let cursor = self.series.begin(rows.num_rows(), &|column| frame.vector(column))?;
        let batches = stream::try_unfold((self, rows, cursor), |(step, rows, mut cursor)| async move {
            // A series may be endless, so here other statements get their turn, and a dropped stream stops.
            tokio::task::yield_now().await;
            Ok(step.next(&rows, &mut cursor)?.map(|next| (next, (step, rows, cursor))))
        });
        Ok(batches.boxed())
    }

    fn next(&self, rows: &RecordBatch, cursor: &mut SeriesCursor) -> Result<Option<RecordBatch>> {
        let Some((owners, values)) = cursor.advance(BATCH_ROWS)? else { return Ok(None) };
        let mut arrays = take_arrays(rows.columns(), &UInt32Array::from(owners), None).map_err(ours)?;
        arrays.push(values.to_arrow());
        batch(&self.schema, arrays, values.len).map(Some)
    }
}

impl Step for SeriesStep {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        Ok(inputs.remove(0).map(move |rows| self.clone().expand(rows?)).try_flatten().boxed())
    }
}
