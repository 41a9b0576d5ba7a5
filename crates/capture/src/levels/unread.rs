//! A residual without the dear columns that a `SELECT` does not read.
//!
//! A circuit serves every `SELECT`, so it computes all of a capture's columns. A further sum costs its kernel little. But an invoice's
//! lines as JSON cost a hundred times what its total does. Whoever leaves such a column unread gets the circuits of a narrower residual,
//! which has NULL in that column's place. Cheap columns stay in it, so that most `SELECT`s share one.

use std::sync::Arc;

use algebra::{Fresh, Plan, prune, without_aliases};
use cluster::Segment;
use dataflow::{Cache, Key};
use exact::{Column, Columns, Expr};

/// Plans take about so many times their encoded size.
const DECODED_TIMES: usize = 4;

pub(super) struct Narrowed {
    pub plan: Plan,
    pub digest: [u8; 32],
}

/// For a residual with this digest, whose columns at the positions `unread` nobody reads. None if those cost little.
pub(super) fn narrowed(
    cache: &Cache,
    manifest: Segment,
    (residual, digest): (&Plan, [u8; 32]),
    unread: &[usize],
) -> Option<Arc<Narrowed>> {
    if unread.is_empty() {
        return None;
    }
    let key = Key::new(manifest, &(digest, unread));
    if let Some(known) = cache.get::<Option<Arc<Narrowed>>>(&key) {
        return Option::clone(&known);
    }
    let plan = without_dear_columns(residual, unread);
    let bytes = plan.as_ref().map_or(0, |plan| tables::encode(plan).len() * DECODED_TIMES);
    let made = plan.map(|plan| Arc::new(Narrowed { digest: Key::new(manifest, &plan).digest(), plan }));
    cache.insert(key, Arc::new(made.clone()), bytes);
    made
}

fn without_dear_columns(residual: &Plan, unread: &[usize]) -> Option<Plan> {
    let (mut fresh, mut residual) = (Fresh::after([residual]), without_aliases(residual.clone()));
    let all = residual.columns();
    forget_needless_sort_keys(&mut residual, &mut fresh);
    let only = |columns: &Columns| prune(residual.clone().keep(columns.iter().copied().collect()));
    let read: Columns = (0..all.len()).filter(|position| !unread.contains(position)).map(|at| all[at]).collect();
    let least = dear_parts(&only(&read));
    if least == dear_parts(&only(&all.iter().copied().collect())) {
        return None;
    }
    let is_cheap = |column: &Column| dear_parts(&only(&(&read | &[*column].into()))) == least;
    let kept: Columns = all.iter().copied().filter(|column| read.contains(column) || is_cheap(column)).collect();
    let (mut plan, mut columns) = (only(&kept), all);
    for column in columns.iter_mut().filter(|column| !kept.contains(column)) {
        *column = fresh.column(column.ty);
        plan = plan.extend(*column, Expr::null(column.ty));
    }
    Some(plan.keep(columns))
}

/// An order ends with all columns, to break ties. After the keys of a group there are none, so NULLs can take those columns' places.
fn forget_needless_sort_keys(plan: &mut Plan, fresh: &mut Fresh) {
    match plan {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Limit { input, .. } => {
            forget_needless_sort_keys(input, fresh)
        }
        Plan::Sort { input, keys } => {
            // Two groups tie in an order if their keys are only spelled otherwise.
            let is_strict = |keys: &Columns| keys.iter().all(|key| !key.ty.has_synonyms());
            let Some(mut unseen) = group_keys(input).filter(is_strict) else { return };
            for key in keys {
                if unseen.is_empty() {
                    key.column = fresh.column(key.column.ty);
                    **input = input.take().extend(key.column, Expr::null(key.column.ty));
                }
                unseen.remove(&key.column);
            }
        }
        _ => {}
    }
}

/// Those of the aggregate whose groups are the plan's rows.
fn group_keys(plan: &Plan) -> Option<Columns> {
    match plan {
        Plan::Aggregate { keys, additive: false, .. } => Some(keys.iter().copied().collect()),
        Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Filter { input, .. } => group_keys(input),
        Plan::Window { input, .. } => group_keys(input),
        Plan::Join { kind, left, .. } if kind.is_existence_test() => group_keys(left),
        _ => None,
    }
}

/// How many of the operators and calls that its circuits would run are no work for a kernel.
fn dear_parts(plan: &Plan) -> usize {
    // What lies above the last stage is left to the statement's own plan, which is pruned.
    if let Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Sort { input, .. } = plan {
        return dear_parts(input);
    }
    let mut count = 0;
    plan.walk(&mut |operator| {
        count += match operator {
            Plan::Window { window, .. } => window.calls.len(),
            Plan::Aggregate { aggregates, .. } => aggregates.iter().filter(|(_, own)| own.distinct).count(),
            Plan::Join { .. } | Plan::Series { .. } | Plan::Recursion { .. } => 1,
            _ => 0,
        };
        for expr in operator.exprs() {
            expr.walk(&mut |part| {
                count += usize::from(matches!(part, Expr::Call { .. }) && !part.call_suits_kernels())
            });
        }
    });
    count
}
