//! Percentiles of counted values.
//!
//! A percentile needs its group's values on one node, and in order. Values repeat, so they are counted first, wherever they
//! lie, and each is sorted once. In a capture that count also folds like any other aggregate.

use exact::{Aggregate, Column, Expr, Fold, Function, OrderedSet, Result, Type, Value, WindowCall, WindowFunction};

use crate::{Estimate, Fresh, Plan, Sources};

/// In groups of so many rows, a value is taken to repeat if it does among all rows.
const LARGE_GROUP_ROWS: f64 = 1000.0;

/// The same rows, from counted values if the plan is an aggregate with percentiles of rows that are not groups already.
pub(super) fn counted_first(plan: Plan, sources: &Sources, fresh: &mut Fresh) -> Result<Plan> {
    let Plan::Aggregate { input, keys, aggregates, additive: false } = &plan else { return Ok(plan) };
    let (mut rows, mut windows, mut aliases) = (&**input, vec![], vec![]);
    while let Plan::Extend { input, column, value: value @ Expr::Column(_) } = under_keep(rows) {
        aliases.push((*column, value));
        rows = input;
    }
    while let Plan::Window { input, window } = under_keep(rows)
        && window.calls.iter().all(|(_, call)| is_uncounted_percentile(call))
    {
        windows.push(window.clone());
        rows = input;
    }
    if windows.is_empty() || rows.contains(&|below| matches!(below, Plan::Aggregate { .. })) {
        return Ok(plan);
    }
    let (own, count) = (rows.columns(), fresh.column(Type::Int8));
    let (mut partials, mut merges, mut counts) = (vec![(count, Aggregate::count_rows())], vec![], vec![]);
    for (column, aggregate) in aggregates {
        let read = aggregate.argument.columns();
        let is_of_rows = read.iter().all(|column| own.contains(column));
        if matches!(aggregate.fold, Fold::Min | Fold::Max) && !read.iter().any(|column| own.contains(column)) {
            merges.push((*column, aggregate.clone()));
            continue;
        } else if !is_of_rows || aggregate.distinct || aggregate.depends_on_order() {
            return Ok(plan);
        }
        let [partial, merged] = [(); 2].map(|()| fresh.column(column.ty));
        partials.push((partial, aggregate.clone()));
        merges.push((merged, aggregate.merge(partial.into())));
        let zero = (aggregate.fold == Fold::Count).then_some(Expr::Literal(Value::Int(0), column.ty));
        let or_zero = zero.map(|zero| Expr::call(Function::Coalesce, vec![merged.into(), zero]));
        counts.push((*column, or_zero.unwrap_or(Ok(merged.into()))?));
    }
    let mut values = keys.clone();
    values.extend(windows.iter().flat_map(|window| Plan::unit().window(window.clone()).reads()));
    values.sort();
    values.dedup();
    let renames_own = aliases.iter().any(|(_, value)| own.iter().any(|column| **value == (*column).into()));
    if values.is_empty() || renames_own || !values.iter().all(|value| own.contains(value)) {
        return Ok(plan);
    }
    if !repeat(&values, keys, &Estimate::of(rows, sources)) {
        return Ok(plan);
    }
    let mut counted = rows.clone().aggregate(values, partials);
    for mut window in windows.into_iter().rev() {
        window.calls.iter_mut().for_each(|(_, call)| call.arguments.push(count.into()));
        counted = counted.window(window);
    }
    let counted = aliases.into_iter().rev().fold(counted, |rows, (column, value)| rows.extend(column, value.clone()));
    let groups = counted.aggregate(keys.clone(), merges);
    Ok(counts.into_iter().fold(groups, |groups, (column, value)| groups.extend(column, value)).keep(plan.columns()))
}

/// Counting values that do not repeat takes as long again as sorting them.
fn repeat(values: &[Column], keys: &[Column], estimate: &Estimate) -> bool {
    let combinations = |own: &[Column]| own.iter().map(|own| estimate.distinct(&(*own).into())).product::<f64>();
    let are_few = |own: &[Column]| 2.0 * combinations(own) <= estimate.rows;
    are_few(values) || (values.chunks(1).all(are_few) && combinations(keys) * LARGE_GROUP_ROWS <= estimate.rows)
}

fn under_keep(plan: &Plan) -> &Plan {
    if let Plan::Keep { input, .. } = plan { input } else { plan }
}

fn is_uncounted_percentile(call: &WindowCall) -> bool {
    matches!(call.function, WindowFunction::OrderedSet(OrderedSet::PercentileDisc | OrderedSet::PercentileCont))
        && call.arguments.len() == 2
}
