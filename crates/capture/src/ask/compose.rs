//! One plan from a `SELECT` and the plans of the captures that it reads.

use std::collections::BTreeMap;

use algebra::{ColumnStatistics, Distribution, Fresh, Plan, Source, Statistics};
use dataflow::{Inputs, statistics};
use exact::{Column, Error, Expr, Result};

use super::push_down::push_down;

/// An optimised plan for the rows of one capture.
pub(super) struct CapturePlan<'a> {
    /// What the `SELECT` calls them.
    pub source: &'a Source,
    pub plan: Plan,
    pub inputs: Inputs,
}

/// The `SELECT`, optimised, with each part in the place of its name. `tables` are its other sources.
pub(super) fn compose(select: &Plan, tables: &Inputs, mut parts: Vec<CapturePlan>) -> Result<(Plan, Inputs)> {
    if let ([part], Plan::Scan { source, columns }) = (&parts[..], select)
        && source == part.source
        && columns.iter().map(|(position, _)| *position).eq(0..part.plan.columns().len())
    {
        let CapturePlan { plan, inputs, .. } = parts.remove(0);
        return Ok((plan, inputs));
    }
    let mut plan = select.clone();
    if !is_projection(&plan) {
        let mut statistics = statistics(tables);
        statistics.extend(parts.iter().map(|part| (part.source.clone(), part.statistics())));
        plan = algebra::optimize(plan, &statistics)?;
    }
    if parts.is_empty() {
        return Ok((plan, tables.clone()));
    }
    let is_filtered = plan.contains(&|operator| matches!(operator, Plan::Filter { .. }));
    let mut inputs = tables.clone();
    let mut fresh = Fresh::after([&plan]);
    for part in parts {
        let source = part.source;
        splice(&mut plan, source, &part.with_sources_among(&mut inputs), &mut fresh)?;
    }
    Ok((algebra::prune(if is_filtered { push_down(plan) } else { plan }), inputs))
}

/// Those of a capture's so many columns that [`compose`] will prune.
pub(super) fn unread_positions(select: &Plan, capture: &Source, count: usize) -> Vec<usize> {
    let mut unread = Vec::from_iter(0..count);
    algebra::prune(select.clone()).walk(&mut |operator| match operator {
        Plan::Scan { source, columns } if source == capture => {
            unread.retain(|position| columns.iter().all(|(own, _)| own != position))
        }
        _ => {}
    });
    unread
}

/// Whether the plan only picks and computes columns and sorts, so that there is nothing to optimise.
fn is_projection(plan: &Plan) -> bool {
    !plan.contains(&|operator| {
        !matches!(operator, Plan::Scan { .. } | Plan::Keep { .. } | Plan::Extend { .. } | Plan::Sort { .. })
    })
}

impl CapturePlan<'_> {
    /// Enough for the optimiser to order the joins of the `SELECT`.
    fn statistics(&self) -> Statistics {
        let rows = algebra::estimate_rows(&self.plan, &statistics(&self.inputs)) as u64;
        let columns = vec![ColumnStatistics { distinct: rows, nullable: true, range: None }; self.plan.columns().len()];
        Statistics { rows, distribution: Distribution::Replicated, columns }
    }

    /// Its plan, with its sources added to `inputs` under names that nothing else there has. The first terms keep theirs.
    fn with_sources_among(mut self, inputs: &mut Inputs) -> Plan {
        let after = |source: &Source| if let Source::Terms(id) = source { id + 1 } else { 0 };
        let (mut renamed, first) = (BTreeMap::new(), inputs.keys().map(after).max().unwrap_or(0));
        for (source, input) in self.inputs {
            let new = match &source {
                Source::Named(table) => Source::Named(format!("{table} as captured, #{}", inputs.len())),
                Source::Terms(id) => Source::Terms(first + id),
                _ => unreachable!("a capture's plan reads only tables and terms"),
            };
            inputs.insert(new.clone(), input);
            renamed.insert(source, new);
        }
        self.plan.walk_mut(&mut |operator| {
            if let Plan::Scan { source, .. } = operator
                && let Some(new) = renamed.get(source)
            {
                *source = new.clone();
            }
        });
        self.plan
    }
}

/// Puts a copy of `rows` in the place of each scan of `capture`. The positions after its columns are its sort keys.
pub(crate) fn splice(plan: &mut Plan, capture: &Source, rows: &Plan, fresh: &mut Fresh) -> Result<()> {
    *plan = plan.take().rewrite(&mut |operator| {
        let Plan::Scan { source, columns } = &operator else { return Ok(operator) };
        if source != capture {
            return Ok(operator);
        }
        let mut copy = rows.renumbered(fresh);
        let mut own = copy.columns();
        if columns.iter().any(|(position, _)| *position >= own.len()) {
            own.extend(expose_sort_keys(&mut copy, false));
        }
        for (position, column) in columns {
            let value = match own.get(*position) {
                Some(value) => Expr::from(*value).cast(column.ty)?,
                // The optimiser leaves out the sort of rows that it knows to be none.
                None if rows.order().is_empty() => Expr::null(column.ty),
                None => return Err(Error::internal("a capture's plan has lost a sort key")),
            };
            copy = copy.extend(*column, value);
        }
        Ok(copy.keep(operator.columns()))
    })?;
    Ok(())
}

/// Makes a sorted plan hand on its keys. Whoever reads them sorts, so its own sort stays only if it `is_limited`.
fn expose_sort_keys(plan: &mut Plan, is_limited: bool) -> Vec<Column> {
    match plan {
        Plan::Sort { input, keys } => {
            let keys = keys.iter().map(|key| key.column).collect();
            if !is_limited {
                *plan = input.take();
            }
            keys
        }
        Plan::Keep { input, columns } => {
            let keys = expose_sort_keys(input, is_limited);
            let hidden: Vec<_> = keys.iter().filter(|key| !columns.contains(key)).collect();
            columns.extend(hidden);
            keys
        }
        Plan::Extend { input, .. } => expose_sort_keys(input, is_limited),
        Plan::Limit { input, .. } => expose_sort_keys(input, true),
        _ => vec![],
    }
}
