//! The places that a sum shows.
//!
//! A sum of `CASE WHEN free THEN 0 ELSE seconds * rate END` shows as many places as the most that any of its rows does:
//! none if all are free, and otherwise six. That cannot be subtracted. But a sum that has digits beyond the places of all
//! other kinds of row must still have a row of the longest kind, and then it shows what it did.

use std::collections::BTreeSet;

use algebra::{Plan, Source};
use exact::{Column, Expr, Fold, Function, Type, Value};

use crate::registry::Registry;

/// The numbers of places that a value over a plan's rows can show. None if they depend on the data in some other way.
pub(super) fn scales(value: &Expr, rows: &Plan, registry: &Registry) -> Option<BTreeSet<u16>> {
    let of = |value| scales(value, rows, registry);
    let pairs = |a, b, combine: fn(u16, u16) -> u16| {
        let others = of(b)?;
        Some(of(a)?.into_iter().flat_map(|a| others.iter().map(move |b| combine(a, *b))).collect())
    };
    match (value, value.args()) {
        (Expr::Literal(Value::Null, _), _) => Some(BTreeSet::new()),
        _ if value.ty() != Type::Numeric => {
            value.ty().is_number().then_some(value.ty().as_numeric()).and_then(|ty| match ty {
                Type::Decimal { scale, .. } => Some(BTreeSet::from([scale])),
                _ => None,
            })
        }
        (Expr::Literal(Value::Numeric(number), _), _) => Some(BTreeSet::from([number.scale])),
        (Expr::Column(column), _) => scales_of_column(*column, rows, registry),
        (Expr::Call { function: Function::Cast | Function::Negate | Function::Abs, .. }, [value]) => of(value),
        (Expr::Call { function: Function::Add | Function::Subtract, .. }, [a, b]) => pairs(a, b, u16::max),
        (Expr::Call { function: Function::Multiply, .. }, [a, b]) => pairs(a, b, u16::saturating_add),
        (Expr::Call { function: Function::Case, .. }, args) => {
            either(args.chunks(2).map(|arm| of(&arm[arm.len() - 1])))
        }
        (Expr::Call { function: Function::Coalesce | Function::Greatest | Function::Least, .. }, args) => {
            either(args.iter().map(of))
        }
        _ => None,
    }
}

fn scales_of_column(column: Column, plan: &Plan, registry: &Registry) -> Option<BTreeSet<u16>> {
    let at = |position: usize, plan: &Plan| scales(&plan.columns()[position].into(), plan, registry);
    let Some(place) = plan.defines().iter().position(|own| *own == column) else {
        let input = plan.inputs().into_iter().find(|input| input.columns().contains(&column))?;
        return scales_of_column(column, input, registry);
    };
    match plan {
        Plan::Extend { input, value, .. } => scales(value, input, registry),
        Plan::Aggregate { input, aggregates, .. } if aggregates[place].1.fold == Fold::Sum => {
            scales(&aggregates[place].1.argument, input, registry)
        }
        Plan::Union { inputs, .. } => either(inputs.iter().map(|input| at(place, input))),
        Plan::Scan { source: Source::Terms(id), columns } => at(columns[place].0, &registry.get(*id).definition),
        _ => None,
    }
}

fn either(cases: impl Iterator<Item = Option<BTreeSet<u16>>>) -> Option<BTreeSet<u16>> {
    Some(cases.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
}
