//! Sorts, which are DataFusion's and spill. Under a limit the first rows are kept in a heap, for as long as that is small.

use std::sync::Arc;

use algebra::{Plan, SortKey};
use arrow::array::RecordBatch;
use arrow::compute::SortOptions;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use exact::{Column, Result};
use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt, stream};

use crate::bounds::{Compact, size_bytes};
use crate::failure::ours;
use crate::input::Read;
use crate::lower::{Demand, Lowering, Rows, among, canonical, one_partition, reference};
use crate::recursion::Quota;
use crate::step::{Operator, Step, StepExec};
use crate::{Batches, Input};

/// The most that the rows in a heap may take, since it cannot spill.
const HEAP_BYTES_MAX: usize = 8 << 20;
/// What a heap needs for a row besides its values.
const HEAP_ENTRY_BYTES: usize = 64;
/// About what a batch takes in a sort that may spill.
const SORTED_BATCH_BYTES: usize = 1 << 20;

impl Lowering<'_> {
    /// Each core sorts its own rows, and those runs are merged.
    pub(crate) async fn sort(&mut self, input: &Plan, keys: &[SortKey], demand: Demand) -> Result<Rows> {
        let mut columns = among(input, &demand.columns);
        let below = Demand::of(columns.iter().copied().chain(keys.iter().map(|key| key.column)));
        let round = keys.first().map(|key| key.column).filter(|column| input.grows_by_rounds(*column));
        let quota = round.and(demand.first_rows).map(Quota::of);
        self.quotas.extend(round.zip(quota.clone()));
        let mut rows = self.lower(input, below).await?;
        let Some(ordering) = self.ordering(&mut rows, &mut columns, keys) else { return Ok(rows) };
        let mut unsorted = rows.finish(&columns);
        let (schema, first_rows) = (unsorted.schema(), demand.first_rows);
        if let Some(quota) = quota {
            unsorted = StepExec::operator(quota, vec![unsorted], schema.clone());
        }
        let heap_bytes_max = self.options.thresholds.shrink(HEAP_BYTES_MAX);
        let step =
            Arc::new(SortStep { ordering: ordering.clone(), schema: schema.clone(), first_rows, heap_bytes_max });
        if self.partitions_for(self.estimate(input).rows) == 1 {
            return Ok(Rows::new(StepExec::operator(step, vec![one_partition(unsorted)], schema), columns));
        }
        let runs = StepExec::operator(step, vec![unsorted], schema);
        Ok(Rows::new(Arc::new(SortPreservingMergeExec::new(ordering, runs).with_fetch(first_rows)), columns))
    }

    /// Adds the keys to `columns`, in a form whose bytes sort as their values do. None, if there are no keys.
    fn ordering(&mut self, rows: &mut Rows, columns: &mut Vec<Column>, keys: &[SortKey]) -> Option<LexOrdering> {
        let mut ordering = vec![];
        for key in keys {
            let column = self.computed(rows, canonical(key.column.into()));
            if !columns.contains(&column) {
                columns.push(column);
            }
            let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
            ordering.push(PhysicalSortExpr::new(reference(columns, column), options));
        }
        LexOrdering::new(ordering)
    }
}

#[derive(Debug)]
struct SortStep {
    ordering: LexOrdering,
    schema: SchemaRef,
    /// Only so many will be read.
    first_rows: Option<usize>,
    heap_bytes_max: usize,
}

impl Step for SortStep {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let unsorted = inputs.remove(0);
        let sorting = async move {
            match self.first_rows {
                Some(count) => self.first(count, unsorted, context).await,
                None => self.all(unsorted, &context).await,
            }
        };
        Ok(stream::once(sorting).try_flatten().boxed())
    }
}

impl SortStep {
    /// At least the first `count` rows. From the first batch whose rows are too long for a heap, all are sorted, with what the heap had.
    async fn first(&self, count: usize, unsorted: Batches, context: Arc<TaskContext>) -> Result<Batches> {
        let Some(row_bytes_max) = (self.heap_bytes_max / count.max(1)).checked_sub(HEAP_ENTRY_BYTES) else {
            return self.all(unsorted, &context).await;
        };
        let (put_aside, rest) = oneshot::channel::<Batches>();
        let short = stream::try_unfold((unsorted, put_aside), move |(mut unsorted, put_aside)| async move {
            Ok(match unsorted.try_next().await? {
                Some(rows) if row_bytes(&rows) > row_bytes_max => {
                    _ = put_aside.send(stream::iter([Ok(rows)]).chain(unsorted).boxed());
                    None
                }
                next => next.map(|rows| (rows, (unsorted, put_aside))),
            })
        });
        let heap = SortExec::new(self.ordering.clone(), self.read(short.boxed())).with_fetch(Some(count));
        let first: Vec<_> = heap.execute(0, context.clone()).map_err(ours)?.map_err(ours).try_collect().await?;
        drop(heap);
        let first = stream::iter(first).map(Ok);
        match rest.await {
            Ok(rest) => self.all(rest.chain(first).boxed(), &context).await,
            Err(oneshot::Canceled) => Ok(first.boxed()),
        }
    }

    /// DataFusion counts its batches in rows, and holds several beyond its share of the pool as it spills and merges. So they are made as short
    /// as the first rows are long.
    async fn all(&self, mut unsorted: Batches, context: &TaskContext) -> Result<Batches> {
        let Some(first) = unsorted.try_next().await? else { return Ok(stream::empty().boxed()) };
        let batch_rows =
            (SORTED_BATCH_BYTES / row_bytes(&first).max(1)).clamp(1, context.session_config().batch_size());
        let config = context.session_config().clone().with_batch_size(batch_rows);
        let context = TaskContext::default().with_session_config(config).with_runtime(context.runtime_env());
        let rows = Compact::after(self.read(stream::iter([Ok(first)]).chain(unsorted).boxed()));
        let sorted = SortExec::new(self.ordering.clone(), rows).execute(0, Arc::new(context)).map_err(ours)?;
        Ok(sorted.map_err(ours).boxed())
    }

    fn read(&self, rows: Batches) -> Operator {
        let positions = (0..self.schema.fields().len()).collect();
        let read = Read { input: Input::once(rows), positions, schema: self.schema.clone() };
        StepExec::operator(Arc::new(read), vec![], self.schema.clone())
    }
}

fn row_bytes(rows: &RecordBatch) -> usize {
    size_bytes(rows) / rows.num_rows().max(1)
}
