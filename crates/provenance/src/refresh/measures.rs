//! What an aggregate keeps of its baseline, so that rows can be taken out of it again.
//!
//! A sum alone cannot tell that its group has vanished, that only NULLs are left, or that the last value with six places has
//! gone. So the *totals* also count rows and values, and have further, *hidden* keys:
//!
//! ```text
//! sum(charge), count(DISTINCT region) by plan
//!
//! plan   places of charge   region    rows   values     sum
//!    1                  0   North        3        2       4
//!    1                  6   North        1        1   0.250000
//! ```

use algebra::{Fresh, Plan};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};
use itertools::Itertools;

use crate::build::{is_null, not, only_if};

#[derive(Clone)]
pub(crate) struct Totals {
    /// The aggregate's own.
    pub keys: Vec<Column>,
    /// Each with its value in a row of the input.
    pub hidden: Vec<(Column, Expr)>,
    /// Over the input's rows. The first counts them.
    pub measures: Vec<(Column, Aggregate)>,
    /// The aggregate's results, over the totals.
    results: Vec<(Column, Aggregate)>,
}

impl Totals {
    /// None if a sum cannot be undone exactly.
    pub fn of(keys: &[Column], aggregates: &[(Column, Aggregate)], fresh: &mut Fresh) -> Result<Option<Totals>> {
        let keys = keys.iter().copied().unique().collect();
        let mut totals = Totals { keys, hidden: vec![], measures: vec![], results: vec![] };
        totals.measure(Aggregate::count_rows(), fresh);
        for (column, aggregate) in aggregates {
            let result = match aggregate.fold {
                Fold::Sum if !aggregate.ty.is_number() => return Ok(None),
                _ if aggregate.distinct => {
                    Aggregate { argument: totals.hide(aggregate.argument.clone(), fresh).into(), ..aggregate.clone() }
                }
                Fold::Sum => {
                    if let places @ Expr::Call { .. } = places(&aggregate.argument)? {
                        totals.hide(places, fresh);
                    }
                    let counted = only_if(is_present(&aggregate.argument).simplify()?, true.into());
                    let values = totals.measure(Aggregate::new(Fold::Count, counted, false)?, fresh);
                    aggregate.merge(only_if(is_positive(values)?, totals.measure(aggregate.clone(), fresh).into()))
                }
                _ => aggregate.merge(totals.measure(aggregate.clone(), fresh).into()),
            };
            totals.results.push((*column, result));
        }
        Ok(Some(totals))
    }

    fn measure(&mut self, aggregate: Aggregate, fresh: &mut Fresh) -> Column {
        column_for(&mut self.measures, aggregate.ty, aggregate, fresh)
    }

    fn hide(&mut self, value: Expr, fresh: &mut Fresh) -> Column {
        column_for(&mut self.hidden, value.ty(), value, fresh)
    }

    /// Its own keys, and then the hidden ones.
    pub fn all_keys(&self) -> Vec<Column> {
        self.keys.iter().copied().chain(self.hidden.iter().map(|(column, _)| *column)).collect()
    }

    /// All keys, and then the measures.
    pub fn columns(&self) -> Vec<Column> {
        self.all_keys().into_iter().chain(self.measures.iter().map(|(column, _)| *column)).collect()
    }

    /// The aggregate's rows, from a plan with the totals' columns.
    pub fn finished(&self, totals: Plan, fresh: &mut Fresh) -> Result<Plan> {
        let columns = self.keys.iter().copied().chain(self.results.iter().map(|(column, _)| *column)).collect();
        let totals = totals.filter(vec![is_positive(self.measures[0].0)?]);
        if self.hidden.is_empty() && !self.keys.is_empty() {
            let results = self.results.iter().cloned();
            return Ok(results
                .fold(totals, |plan, (column, result)| plan.extend(column, result.argument))
                .keep(columns));
        }
        let (mut results, mut counts) = (self.results.clone(), vec![]);
        for (column, result) in &mut results {
            let is_its_count =
                |(own, measure): &(Column, Aggregate)| measure.fold == Fold::Count && result.argument == (*own).into();
            // The sum of no counts is NULL.
            if self.keys.is_empty() && self.measures.iter().any(is_its_count) {
                let sum = fresh.column(column.ty);
                let count = Expr::call(Function::Coalesce, vec![sum.into(), Expr::Literal(Value::Int(0), sum.ty)])?;
                counts.push((std::mem::replace(column, sum), count));
            }
        }
        let merged = totals.aggregate(self.keys.clone(), results);
        Ok(counts.into_iter().fold(merged, |plan, (column, count)| plan.extend(column, count)).keep(columns))
    }
}

fn column_for<T: PartialEq>(known: &mut Vec<(Column, T)>, ty: Type, wanted: T, fresh: &mut Fresh) -> Column {
    let place = known.iter().position(|(_, own)| *own == wanted).unwrap_or(known.len());
    if place == known.len() {
        known.push((fresh.column(ty), wanted));
    }
    known[place].0
}

fn is_positive(count: Column) -> Result<Expr> {
    Expr::call(Function::Greater, vec![count.into(), Expr::integer(0)])
}

/// Whether a value is not NULL, told without computing it where that can be done.
fn is_present(value: &Expr) -> Expr {
    use Function::*;
    match value {
        Expr::Call { function: Greatest | Least | Coalesce, args, .. } => Expr::any(args.iter().map(is_present)),
        Expr::Call { function: Case, args, .. } => case_of(args, Type::Bool, &mut is_present),
        Expr::Call {
            function:
                Add | Subtract | Multiply | Divide | Modulo | Negate | Abs | Round | Truncate | Ceil | Floor | Cast | Power,
            args,
            ..
        } => Expr::all(args.iter().map(is_present).unique()),
        _ => not(is_null(value.clone())),
    }
}

/// The places that a number shows, likewise. It may be anything where the number is NULL.
fn places(value: &Expr) -> Result<Expr> {
    use Function::*;
    if value.ty() != Type::Numeric {
        return Ok(Expr::integer(value.ty().scale().into()));
    }
    let counted = || Expr::call(Scale, vec![value.clone()]);
    let Expr::Call { function, args, .. } = value else { return counted()?.simplify() };
    let results = match function {
        Case => args.chunks(2).map(|arm| &arm[arm.len() - 1]).collect(),
        _ => Vec::from_iter(args),
    };
    if !results.iter().all(|result| result.ty().is_number()) {
        return counted();
    }
    let mut own: Vec<Expr> = results.into_iter().map(places).try_collect()?;
    let common = own.iter().filter(|places| places.literal() != Some(&Value::Null)).all_equal_value().ok();
    match (function, common.filter(|common| common.literal().is_some())) {
        (Case | Coalesce | Greatest | Least, Some(common)) => Ok(common.clone()),
        (Case, None) => Ok(case_of(args, Type::Int4, &mut |_| own.remove(0))),
        (Cast | Negate | Abs, _) => Ok(own.remove(0)),
        (Add | Subtract, _) => Expr::call(Greatest, own)?.simplify(),
        (Multiply, _) => Expr::call(Add, own)?.simplify(),
        _ => counted(),
    }
}

/// A `CASE` with the same conditions and other results.
fn case_of(args: &[Expr], ty: Type, result: &mut dyn FnMut(&Expr) -> Expr) -> Expr {
    let is_condition = |place: usize| place.is_multiple_of(2) && place + 1 < args.len();
    let arg = |(place, arg): (usize, &Expr)| if is_condition(place) { arg.clone() } else { result(arg) };
    Expr::Call { function: Function::Case, args: args.iter().enumerate().map(arg).collect(), ty }
}
