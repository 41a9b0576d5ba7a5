//! Windows and series.
//!
//! Each core gets some of a window's partitions, [arranges](crate::partitions) them, and hands them to `exact`.

use std::sync::Arc;

use algebra::{Plan, SortKey, Window};
use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{SortOptions, take_arrays};
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use exact::{Column, Result, Series, SeriesCursor, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::compute::{Compute, Link};
use crate::failure::ours;
use crate::frame::Frame;
use crate::input::slices;
use crate::lower::{Demand, Lowering, Rows, Wanted, among, canonical, position};
use crate::partitions::Arrangement;
use crate::step::{Step, StepExec};
use crate::{BATCH_ROWS, Batches, batch, schema};

impl Lowering<'_> {
    /// The window over `input`, of whose columns it reads or hands on those that are `wanted`.
    pub(crate) async fn window(&mut self, input: &Plan, window: &Window, wanted: Wanted) -> Result<Rows> {
        let (kept, limited_rounds) = (among(input, &wanted), Vec::from_iter(self.quotas.keys().copied()));
        let mut rows = self.lower(input, Demand::of(wanted)).await?;
        let mut sortable = |key: Column| self.computed(&mut rows, canonical(key.into()));
        let partition = Vec::from_iter(window.partition.iter().unique().map(|key| sortable(*key)));
        let keys =
            Vec::from_iter(window.sort_keys().into_iter().skip(partition.len()).map(|key| (sortable(key.column), key)));
        let inputs = partition.iter().chain(keys.iter().map(|(column, _)| column)).chain(&kept);
        let inputs = Vec::from_iter(inputs.copied().unique());
        if window.only_numbers() && window.partition.iter().any(|key| limited_rounds.contains(key)) {
            return Ok(crate::recursion::numbered_as_they_come(rows, inputs, partition, window));
        }
        let options = |key: &SortKey| SortOptions { descending: key.descending, nulls_first: key.nulls_first };
        let arrangement = Arc::new(Arrangement {
            partition: partition.iter().map(|key| key.ty).collect(),
            order: keys.iter().map(|(column, key)| (position(&inputs, *column), options(key))).collect(),
            schema: schema(inputs.iter().map(|column| column.ty)),
            thresholds: self.options.thresholds,
        });
        let together = self.bring_together(rows, inputs.clone(), &partition, self.estimate(input).rows)?.operator;
        let outputs: Vec<_> = kept.iter().copied().chain(window.calls.iter().map(|(column, _)| *column)).collect();
        let schema = schema(outputs.iter().map(|column| column.ty));
        let step = WindowStep { window: window.clone(), arrangement, inputs, kept, schema: schema.clone() };
        Ok(Rows::new(StepExec::operator(Arc::new(step), vec![together], schema), outputs))
    }

    /// A series, and the `Extend`s and `Filter`s over it up to the top of `plan`.
    pub(crate) async fn series(&mut self, mut plan: &Plan, mut wanted: Wanted) -> Result<Rows> {
        let (outputs, mut links) = (among(plan, &wanted), Vec::new());
        let (input, column, series) = loop {
            wanted.extend(plan.reads());
            match plan {
                Plan::Series { input, column, series } => break (input, *column, series.clone()),
                Plan::Extend { column, value, .. } => links.push(Link::Extend(*column, value.clone())),
                Plan::Filter { conditions, .. } => links.extend(conditions.iter().rev().cloned().map(Link::Filter)),
                _ => {}
            }
            plan = row_by_row(plan).expect("a series is below");
        };
        links.reverse();
        let inputs = among(input, &wanted);
        let rows = self.lower(input, Demand::of(wanted)).await?.finish(&inputs);
        let expanded = [&inputs[..], &[column]].concat();
        let schema = schema(expanded.iter().map(|column| column.ty));
        let then = Arc::new(Compute::new(expanded, links, outputs.clone()));
        let step = SeriesStep { series, inputs, schema, then: then.clone() };
        Ok(Rows::new(StepExec::operator(Arc::new(step), vec![rows], then.schema.clone()), outputs))
    }
}

/// The input of an operator that needs no step of its own.
fn row_by_row(plan: &Plan) -> Option<&Plan> {
    match plan {
        Plan::Extend { input, .. } | Plan::Filter { input, .. } | Plan::Keep { input, .. } => Some(input),
        _ => None,
    }
}

/// Whether its rows are those of the parts of arrays or of JSON. Each has the whole value too until its part is picked, so
/// that is done in the series' own step: between steps, a batch of long values is cut down to a few rows.
pub(crate) fn is_over_parts(plan: &Plan) -> bool {
    let lowest = std::iter::successors(Some(plan), |plan| row_by_row(plan)).last();
    let has_parts = |column: &Column| column.ty.is_nested();
    matches!(lowest, Some(Plan::Series { input, .. }) if input.columns().iter().any(has_parts))
}

#[derive(Debug)]
struct WindowStep {
    window: Window,
    arrangement: Arc<Arrangement>,
    inputs: Vec<Column>,
    /// Those that it hands on.
    kept: Vec<Column>,
    schema: SchemaRef,
}

impl WindowStep {
    /// Some whole partitions, with the calls' values.
    fn evaluate(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let frame = Frame::new(rows, &self.inputs);
        let values = self.window.evaluate(rows.num_rows(), &|column| frame.vector(column))?;
        let arrays = self.kept.iter().map(|column| frame.array(*column)).chain(values.iter().map(Vector::to_arrow));
        batch(&self.schema, arrays.collect(), rows.num_rows())
    }
}

impl Step for WindowStep {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let partitions = self.arrangement.clone().arrange(inputs.remove(0), 0, context);
        let results = partitions
            .map(move |rows| Result::<_>::Ok(stream::iter(slices(self.evaluate(&rows?)?, BATCH_ROWS).map(Ok))));
        Ok(results.try_flatten().boxed())
    }
}

#[derive(Debug)]
struct SeriesStep {
    series: Series,
    inputs: Vec<Column>,
    schema: SchemaRef,
    then: Arc<Compute>,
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
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let then = self.then.clone();
        then.start(vec![inputs.remove(0).map(move |rows| self.clone().expand(rows?)).try_flatten().boxed()], context)
    }
}
