//! `DISTINCT` aggregates as two ordinary ones, which have partial results and so can spill and use several cores.
//!
//! The first groups by the argument too, and so leaves each value once in its group. Several different arguments cannot
//! share a row, so then each row is copied once for each, and once more for the aggregates that are not `DISTINCT`:
//!
//! ```text
//! SELECT k, count(DISTINCT a), count(DISTINCT b), sum(c)       k  a     b     sum(c)
//!                                                              1  NULL  NULL  30
//! the first aggregate's rows:                                  1  7     NULL  NULL
//!                                                              1  NULL  8     NULL
//! ```

use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};
use itertools::Itertools;

use crate::{Fresh, JoinKind, Plan};

/// The same rows without `DISTINCT`, if the plan is an aggregate that has it.
pub fn without_distinct(plan: &Plan, fresh: &mut Fresh) -> Result<Option<Plan>> {
    let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return Ok(None) };
    let distinct = aggregates.iter().filter(|(_, aggregate)| aggregate.distinct);
    let arguments: Vec<&Expr> = distinct.map(|(_, aggregate)| &aggregate.argument).unique().collect();
    if arguments.is_empty() {
        return Ok(None);
    }
    let has_others = aggregates.iter().any(|(_, aggregate)| !aggregate.distinct);
    let mut rows = (**input).clone();
    let copies =
        Copies::of(&mut rows, if arguments.len() == 1 { 1 } else { arguments.len() + usize::from(has_others) }, fresh);

    let mut first_keys = keys.clone();
    let mut first = vec![];
    let mut values = vec![];
    for (copy, argument) in arguments.iter().enumerate() {
        let value = copies.only_in(copy, argument)?;
        let key = fresh.column(value.ty());
        first_keys.push(key);
        if value.ty().has_synonyms() {
            let synonym = fresh.column(key.ty);
            rows =
                rows.extend(key, Expr::Call { function: Function::Canonical, args: vec![value.clone()], ty: key.ty });
            first.push((synonym, Aggregate::new(Fold::Min, value, false)?));
            values.push(synonym);
        } else {
            rows = rows.extend(key, value);
            values.push(key);
        }
    }

    let mut second = vec![];
    let mut counts = vec![];
    for (column, aggregate) in aggregates {
        if aggregate.distinct {
            let place = arguments.iter().position(|argument| **argument == aggregate.argument).expect("it is listed");
            second.push((*column, Aggregate { argument: values[place].into(), distinct: false, ..aggregate.clone() }));
            continue;
        }
        let part = fresh.column(column.ty);
        let argument = copies.only_in(arguments.len(), &aggregate.argument)?;
        first.push((part, Aggregate { argument, ..aggregate.clone() }));
        // No rows leave no parts, whose sum is NULL.
        let merged = if aggregate.fold == Fold::Count { fresh.column(column.ty) } else { *column };
        second.push((merged, aggregate.merge(part.into())));
        if merged != *column {
            let zero = Expr::Literal(Value::Int(0), Type::Int8);
            counts.push((*column, Expr::call(Function::Coalesce, vec![merged.into(), zero])?));
        }
    }
    let groups = rows.aggregate(first_keys, first).aggregate(keys.clone(), second);
    Ok(Some(
        counts.into_iter().fold(groups, |groups, (column, count)| groups.extend(column, count)).keep(plan.columns()),
    ))
}

/// The column that tells a row's copies apart, if it has several.
struct Copies(Option<Column>);

impl Copies {
    fn of(rows: &mut Plan, count: usize, fresh: &mut Fresh) -> Copies {
        if count == 1 {
            return Copies(None);
        }
        let column = fresh.column(Type::Int4);
        let numbers = Plan::Values { columns: vec![column], rows: (0..count).map(|copy| vec![number(copy)]).collect() };
        *rows = rows.take().join(JoinKind::Inner, numbers, vec![]);
        Copies(Some(column))
    }

    /// The value in this copy of a row, and NULL in the others.
    fn only_in(&self, copy: usize, value: &Expr) -> Result<Expr> {
        let Some(column) = self.0 else { return Ok(value.clone()) };
        let is_copy = Expr::call(Function::Equal, vec![column.into(), number(copy)])?;
        let ty = value.ty();
        Ok(Expr::Call { function: Function::Case, args: vec![is_copy, value.clone(), Expr::null(ty)], ty })
    }
}

fn number(copy: usize) -> Expr {
    Expr::Literal(Value::Int(copy as i64), Type::Int4)
}
