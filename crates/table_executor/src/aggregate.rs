//! Lowering an aggregate to one or two [`Group`] steps.
//!
//! On several cores, each first aggregates its own rows, and their groups are then dealt out by key and merged. Where
//! nearly every row is a group of its own, the first step would gain nothing, and the rows themselves are dealt out.

use std::sync::Arc;

use algebra::Plan;
use datafusion::physical_plan::Partitioning;
use exact::{Aggregate, Column, Expr, Result};

use crate::compute::{Chain, Link};
use crate::group::Group;
use crate::lower::{Demand, Lowering, Rows, one_partition, reference, repartition};
use crate::scan::RowTests;
use crate::step::{StepExec, partitions};

/// Each core aggregates for itself first if that should leave it one group for this many rows, or fewer.
const ROWS_A_PARTIAL_GROUP_MIN: f64 = 2.0;

/// An aggregate apart from its input.
#[derive(Clone)]
struct Grouping {
    keys: Vec<Column>,
    aggregates: Vec<(Column, Aggregate)>,
    /// Whether a group may be given in several parts.
    additive: bool,
}

impl Lowering<'_> {
    pub(crate) async fn aggregate(&mut self, plan: &Plan, demand: Demand) -> Result<Rows> {
        if let Some(plan) = algebra::without_distinct(plan, &mut self.fresh)? {
            return self.lower(&plan, demand).await;
        }
        let Plan::Aggregate { input, keys, aggregates, additive } = plan else { unreachable!("it is an aggregate") };
        let grouping = Grouping { keys: keys.clone(), aggregates: aggregates.clone(), additive: *additive };
        let tests = if self.reads_files(input) { demand.tests.over(keys) } else { RowTests::default() };
        let mut rows = self.lower(input, Demand { tests: tests.clone(), ..Demand::of(plan.reads()) }).await?;
        // The scan may leave out just some of a group's rows, and a wrong total could then cause an error above.
        rows.pending.links.extend(tests.into_iter().map(Link::Test));

        let input_rows = self.estimate(input).rows;
        if partitions(&rows.operator) == 1 {
            return Ok(self.group(rows, grouping, input_rows));
        }
        let groups = self.estimate(plan).rows;
        if !keys.is_empty() && groups * ROWS_A_PARTIAL_GROUP_MIN > input_rows && self.partitions_for(groups) > 1 {
            let rows = self.bring_together(rows, Vec::from_iter(plan.reads()), keys, input_rows)?;
            return Ok(self.group(rows, grouping, input_rows));
        }
        let (partial, merge) = self.in_two_steps(grouping);
        let columns =
            partial.keys.iter().copied().chain(partial.aggregates.iter().map(|(column, _)| *column)).collect();
        let parts_estimate = (groups * partitions(&rows.operator) as f64).min(input_rows);
        let parts = self.group(rows, partial, input_rows);
        let parts = self.bring_together(parts, columns, keys, parts_estimate)?;
        Ok(self.group(parts, merge, parts_estimate))
    }

    /// An aggregate over some of the rows, and the one that merges its results.
    fn in_two_steps(&mut self, whole: Grouping) -> (Grouping, Grouping) {
        let mut partial = Grouping { additive: !whole.keys.is_empty(), ..whole.clone() };
        let mut merge = whole;
        for ((part, _), (_, aggregate)) in partial.aggregates.iter_mut().zip(&mut merge.aggregates) {
            *part = self.fresh.column(part.ty);
            *aggregate = aggregate.merge((*part).into());
        }
        (partial, merge)
    }

    /// These `columns` of about so many rows, with all that have the same `keys` in one partition.
    pub(crate) fn bring_together(
        &self,
        rows: Rows,
        columns: Vec<Column>,
        keys: &[Column],
        estimate: f64,
    ) -> Result<Rows> {
        let apart = rows.finish(&columns);
        let together = match self.partitions_for(estimate) {
            partitions @ 2.. if !keys.is_empty() => {
                let keys = keys.iter().map(|key| reference(&columns, *key)).collect();
                repartition(apart, Partitioning::Hash(keys, partitions))?
            }
            _ => one_partition(apart),
        };
        Ok(Rows::new(together, columns))
    }

    /// Aggregates each partition of about so many rows in all.
    fn group(&mut self, mut rows: Rows, grouping: Grouping, estimate: f64) -> Rows {
        let Grouping { mut keys, mut aggregates, additive } = grouping;
        aggregates.iter_mut().for_each(|(_, aggregate)| rows.pending.hoist(&mut aggregate.argument, &mut self.fresh));
        let numbered = rows.pending.number(&mut keys, estimate, &mut self.fresh);
        let arguments: Vec<&Expr> = aggregates.iter().map(|(_, aggregate)| &aggregate.argument).collect();
        let guards = rows.pending.guards(&arguments, &mut self.fresh);
        let reads = arguments.into_iter().flat_map(Expr::columns).chain(guards.iter().flatten().chain(&keys).copied());
        let chain = Chain::new(rows.columns, rows.pending.links, reads);
        // An estimate of filters may be far too low, which would make the group give up far too soon.
        let scanned = self.options.statistics.values().map(|source| source.rows).max().unwrap_or(0) as usize;
        let rows_max = scanned.max(estimate as usize) / partitions(&rows.operator);
        let group = Group::new(chain, &keys, &aggregates, additive, self.options.thresholds);
        let group = group.guarded(guards).of_at_most(rows_max);
        let columns = group.outputs.clone();
        let schema = group.schema.clone();
        let mut groups = Rows::new(StepExec::operator(Arc::new(group), vec![rows.operator], schema), columns);
        numbered.into_iter().for_each(|lookup| groups.pending.look_up(lookup, &mut self.fresh));
        groups
    }
}
