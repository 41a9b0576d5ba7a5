//! Sorts, which are DataFusion's and spill.

use std::sync::Arc;

use algebra::{Plan, SortKey};
use arrow::compute::SortOptions;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use exact::{Column, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::bounds::{Compact, size_bytes};
use crate::failure::ours;
use crate::input::Read;
use crate::lower::{Demand, Lowering, Rows, among, canonical, one_partition, reference};
use crate::step::{Operator, Step, StepExec};
use crate::{Batches, Input};

/// The most rows that a sort under a limit keeps in a heap, which cannot spill.
const TOP_ROWS_MAX: usize = 100_000;
/// About what a batch takes in a sort that may spill.
const SORTED_BATCH_BYTES: usize = 1 << 20;

impl Lowering<'_> {
    /// Each core sorts its own rows, and those runs are merged.
    pub(crate) async fn sort(&mut self, input: &Plan, keys: &[SortKey], demand: Demand) -> Result<Rows> {
        let mut columns = among(input, &demand.columns);
        let below = Demand::of(columns.iter().copied().chain(keys.iter().map(|key| key.column)));
        let mut rows = self.lower(input, below).await?;
        let Some(ordering) = self.ordering(&mut rows, &mut columns, keys) else { return Ok(rows) };
        let top_rows = demand.first_rows.filter(|rows| *rows <= self.options.thresholds.shrink(TOP_ROWS_MAX));
        let unsorted = rows.finish(&columns);
        let sort = |unsorted: Operator| -> Operator {
            let Some(top_rows) = top_rows else {
                let schema = unsorted.schema();
                return StepExec::operator(
                    Arc::new(SortStep { ordering: ordering.clone(), schema: schema.clone() }),
                    vec![unsorted],
                    schema,
                );
            };
            Arc::new(
                SortExec::new(ordering.clone(), unsorted).with_preserve_partitioning(true).with_fetch(Some(top_rows)),
            )
        };
        if self.partitions_for(self.estimate(input).rows) == 1 {
            return Ok(Rows::new(sort(one_partition(unsorted)), columns));
        }
        let runs = sort(unsorted);
        let sorted = SortPreservingMergeExec::new(ordering, runs).with_fetch(top_rows);
        Ok(Rows::new(Arc::new(sorted), columns))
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

/// A sort of all rows. DataFusion counts its batches in rows, and holds several beyond its share of the pool as it spills and merges. So
/// they are made as short as the first rows are long.
#[derive(Debug)]
struct SortStep {
    ordering: LexOrdering,
    schema: SchemaRef,
}

impl Step for SortStep {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let mut unsorted = inputs.remove(0);
        let sorting = async move {
            let Some(first) = unsorted.try_next().await? else { return Ok(stream::empty().boxed()) };
            let row_bytes = size_bytes(&first) / first.num_rows().max(1);
            let batch_rows = (SORTED_BATCH_BYTES / row_bytes.max(1)).clamp(1, context.session_config().batch_size());
            let config = context.session_config().clone().with_batch_size(batch_rows);
            let context = TaskContext::default().with_session_config(config).with_runtime(context.runtime_env());
            let input = Input::once(stream::iter([Ok(first)]).chain(unsorted).boxed());
            let read =
                Read { input, positions: (0..self.schema.fields().len()).collect(), schema: self.schema.clone() };
            let rows = Compact::after(StepExec::operator(Arc::new(read), vec![], self.schema.clone()));
            let sorted = SortExec::new(self.ordering.clone(), rows).execute(0, Arc::new(context)).map_err(ours)?;
            Result::<Batches>::Ok(sorted.map_err(ours).boxed())
        };
        Ok(stream::once(sorting).try_flatten().boxed())
    }
}
