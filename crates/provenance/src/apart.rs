//! Taking `DISTINCT` aggregates apart from the others.
//!
//! A distinct argument joins the key of every term, and so multiplies the terms that the other aggregates need. With
//! `count(DISTINCT region)` beside `sum(round(minutes * rate, 2))` there is a term for each plan, region and length of
//! call. Apart, there is one for each plan and region, and one for each plan and length: a sum, and not a product.

use algebra::{Fresh, Plan};
use exact::{Aggregate, Column, Expr, Result};

use crate::build::name;

/// Whether it is an aggregation with both `DISTINCT` and plain aggregates, over rows that are the same each time
/// that they are computed.
pub fn has_distinct_and_plain(plan: &Plan) -> bool {
    let Plan::Aggregate { input, aggregates, additive: false, .. } = plan else { return false };
    [false, true].iter().all(|distinct| aggregates.iter().any(|(_, aggregate)| aggregate.distinct == *distinct))
        && !input.contains(&|node| matches!(node, Plan::Limit { .. }) || has_distinct_and_plain(node))
}

/// Gives each such aggregate two copies of its input, one for each kind, and merges what comes of them.
pub fn distinct_apart(plan: Plan) -> Result<Plan> {
    let mut fresh = Fresh::after([&plan]);
    apart(plan, &mut fresh)
}

fn apart(plan: Plan, fresh: &mut Fresh) -> Result<Plan> {
    let (true, Plan::Aggregate { input, keys, aggregates, .. }) = (has_distinct_and_plain(&plan), &plan) else {
        return plan.map_inputs(|input| apart(input, fresh));
    };
    let (mut with_values, mut value_keys, mut partials) = ((**input).clone(), keys.clone(), vec![]);
    // For each aggregate, the column that holds its partial result or its argument.
    let mut own = vec![];
    for (column, aggregate) in aggregates {
        own.push(if aggregate.distinct {
            let value = name(&mut with_values, aggregate.argument.clone(), fresh);
            value_keys.extend((!value_keys.contains(&value)).then_some(value));
            value
        } else {
            partials.push((*column, aggregate.clone()));
            *column
        });
    }
    let mut branch = |input: Plan, own_keys: Vec<Column>, partials, is_distinct: bool| {
        let additive = !own_keys.is_empty();
        let mut plan = Plan::Aggregate { input: Box::new(input), keys: own_keys, aggregates: partials, additive };
        let mut columns = keys.clone();
        for (&column, (_, aggregate)) in own.iter().zip(aggregates) {
            let value = if aggregate.distinct == is_distinct { column.into() } else { Expr::null(column.ty) };
            columns.push(fresh.column(column.ty));
            plan = plan.extend(columns[columns.len() - 1], value);
        }
        plan.keep(columns).renumbered(fresh)
    };
    let inputs =
        vec![branch((**input).clone(), keys.clone(), partials, false), branch(with_values, value_keys, vec![], true)];

    let arguments: Vec<Column> = own.iter().map(|column| fresh.column(column.ty)).collect();
    let merge = |((column, aggregate), &argument): (&(Column, Aggregate), &Column)| match aggregate.distinct {
        true => (*column, Aggregate { argument: argument.into(), ..aggregate.clone() }),
        false => (*column, aggregate.merge(argument.into())),
    };
    let merges = aggregates.iter().zip(&arguments).map(merge).collect();
    Ok(Plan::Union { inputs, columns: [&keys[..], &arguments].concat() }.aggregate(keys.clone(), merges))
}
