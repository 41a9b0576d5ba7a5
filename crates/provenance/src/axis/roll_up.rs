//! A sum of sums needs none of the inner groups.
//!
//! `SELECT sum(revenue) FROM revenue` adds up sums by region and month. Without those keys, terms that differ only in
//! them are like terms, and fold.

use std::collections::BTreeMap;

use algebra::{Fresh, Plan, prune};
use exact::{Aggregate, Column, Columns, Expr, Type};

pub(super) fn roll_up(plan: Plan) -> Plan {
    // Now every column that is mentioned is needed.
    let mut plan = prune(plan);
    let mut fresh = Fresh::after([&plan]);
    plan.walk_mut(&mut |node| {
        let Plan::Aggregate { input, keys, aggregates, .. } = node else { return };
        let added = aggregates.iter().map(|(_, aggregate)| match aggregate.argument {
            Expr::Column(column) if !aggregate.distinct => Some((column, aggregate)),
            _ => None,
        });
        if let Some(added) = added.collect() {
            coarsen(input, added, keys.iter().copied().collect(), &mut fresh);
        }
    });
    prune(plan)
}

/// The operators above put each of the `added` columns into an aggregate, and look at the `seen` ones.
fn coarsen(plan: &mut Plan, mut added: Vec<(Column, &Aggregate)>, mut seen: Columns, fresh: &mut Fresh) {
    match plan {
        Plan::Extend { input, column, value: Expr::Column(original) } if !seen.contains(column) => {
            added.iter_mut().filter(|(own, _)| own == column).for_each(|(own, _)| *own = *original);
            coarsen(input, added, seen, fresh);
        }
        Plan::Extend { .. } | Plan::Filter { .. } => {
            seen.extend(plan.reads());
            coarsen(plan.inputs_mut().remove(0), added, seen, fresh);
        }
        Plan::Aggregate { input, keys, aggregates, .. } if !keys.is_empty() => {
            let inner: BTreeMap<_, _> = aggregates.iter().map(|(column, aggregate)| (*column, aggregate)).collect();
            let merges = |(column, outer): &(Column, &Aggregate)| {
                inner.get(column).is_some_and(|own| !own.distinct && own.merge((*column).into()).fold == outer.fold)
            };
            if !added.iter().all(merges) || inner.keys().any(|column| seen.contains(column)) {
                return;
            }
            keys.retain(|key| seen.contains(key));
            // Without any key it would have a row even where its input has none.
            if keys.is_empty() {
                keys.push(fresh.column(Type::Bool));
                **input = input.take().extend(keys[0], true.into());
            }
        }
        _ => {}
    }
}
