//! Sorts, which are DataFusion's and spill.

use std::sync::Arc;

use algebra::{Plan, SortKey};
use arrow::compute::SortOptions;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use exact::{Column, Result};

use crate::bounds::Compact;
use crate::lower::{Demand, Lowering, Rows, among, canonical, one_partition, reference};

/// The most rows that a sort under a limit keeps in a heap, which cannot spill.
const TOP_ROWS_MAX: usize = 100_000;

impl Lowering<'_> {
    /// Each core sorts its own rows, and those runs are merged.
    pub(crate) async fn sort(&mut self, input: &Plan, keys: &[SortKey], demand: Demand) -> Result<Rows> {
        let mut columns = among(input, &demand.columns);
        let below = Demand::of(columns.iter().copied().chain(keys.iter().map(|key| key.column)));
        let mut rows = self.lower(input, below).await?;
        let Some(ordering) = self.ordering(&mut rows, &mut columns, keys) else { return Ok(rows) };
        let top_rows = demand.first_rows.filter(|rows| *rows <= self.options.thresholds.shrink(TOP_ROWS_MAX));
        let unsorted = rows.finish(&columns);
        let unsorted = if top_rows.is_some() { unsorted } else { Compact::after(unsorted) };
        if self.partitions_for(self.estimate(input).rows) == 1 {
            let sorted = SortExec::new(ordering, one_partition(unsorted)).with_fetch(top_rows);
            return Ok(Rows::new(Arc::new(sorted), columns));
        }
        let runs = SortExec::new(ordering.clone(), unsorted).with_preserve_partitioning(true).with_fetch(top_rows);
        let sorted = SortPreservingMergeExec::new(ordering, Arc::new(runs)).with_fetch(top_rows);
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
