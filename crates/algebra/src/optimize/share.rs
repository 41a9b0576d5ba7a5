//! Computing once what an aggregate asks for twice.

use exact::{Aggregate, Column, Expr, Function};
use itertools::Itertools;

use crate::{Fresh, Plan};

pub(super) fn share(plan: Plan, fresh: &mut Fresh) -> Plan {
    let columns = plan.columns();
    let Plan::Aggregate { input, keys, aggregates: asked, additive } = plan else { return plan };
    let mut aggregates = Vec::<(Column, Aggregate)>::new();
    let mut copies = vec![];
    for (column, aggregate) in asked {
        match aggregates.iter().find(|(_, other)| *other == aggregate) {
            Some((original, _)) => copies.push((column, *original)),
            None => aggregates.push((column, aggregate)),
        }
    }

    let mut shared = vec![];
    while let Some(value) = repeated(aggregates.iter().map(|(_, aggregate)| &aggregate.argument)) {
        let column = fresh.column(value.ty());
        for (_, aggregate) in &mut aggregates {
            aggregate.argument.replace(&mut |part| (*part == value).then_some(column.into()));
        }
        shared.push((column, value));
    }
    let input = shared.into_iter().fold(*input, |plan, (column, value)| plan.extend(column, value));
    let plan = Plan::Aggregate { input: Box::new(input), keys, aggregates, additive };
    copies.into_iter().fold(plan, |plan, (copy, original)| plan.extend(copy, original.into())).keep(columns)
}

/// An innermost call that is made twice for every row.
fn repeated<'a>(arguments: impl Iterator<Item = &'a Expr>) -> Option<Expr> {
    let mut calls = vec![];
    arguments.for_each(|argument| certain_calls(argument, &mut calls));
    calls.into_iter().duplicates().next().cloned()
}

/// The calls that no row is spared, innermost first.
fn certain_calls<'a>(expr: &'a Expr, calls: &mut Vec<&'a Expr>) {
    let Expr::Call { function, args, .. } = expr else { return };
    let lazy = matches!(function, Function::And | Function::Or | Function::Case | Function::Coalesce);
    args.iter().take(if lazy { 1 } else { usize::MAX }).for_each(|arg| certain_calls(arg, calls));
    calls.push(expr);
}
