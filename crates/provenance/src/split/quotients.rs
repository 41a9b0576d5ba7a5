//! Quotients that are products.
//!
//! PostgreSQL rounds a quotient to about 16 digits, so `sum(worth * per_mille / 1000)` is not linear. But a divisor of
//! only twos and fives has a reciprocal that ends, and a quotient that is small enough has room for all of it. It then
//! equals `worth * per_mille * 0.001`, which folds, and which is computed in machine words.
//!
//! The two differ in the places that they show. So the product takes the quotient's place only where those cannot be
//! seen: under a `round`, a cast or a comparison, however many sums and products lie between. A sum whose places can be
//! seen is folded by `places`.

use std::collections::HashMap;

use algebra::{Fresh, Plan, Sources};
use exact::{Aggregate, Bounds, Column, Columns, Expr, Fold, Function, Numeric, Result, Type, Value};

use crate::refresh::{Claim, Origins};

/// A quotient of at most 10,000 has so many places, and four fewer for each further factor of 10,000.
const QUOTIENT_PLACES: u16 = 16;

/// What is certain of a plan's numbers under every scenario.
#[derive(Default)]
pub struct Ranges {
    bounds: HashMap<Column, Bounds>,
    /// For a column of no fixed scale, one of a fixed scale that has the same value.
    equals: HashMap<Column, Column>,
    /// Whatever is concluded from the bounds must go through these, so that a refresh can check it again.
    origins: Origins,
}

impl Ranges {
    pub fn of(plan: &Plan, sources: &Sources) -> Ranges {
        let (mut ranges, mut operators) = (Ranges::default(), vec![]);
        plan.walk(&mut |operator| operators.push(operator));
        operators.into_iter().rev().for_each(|operator| ranges.learn(operator, sources));
        ranges
    }

    fn learn(&mut self, operator: &Plan, sources: &Sources) {
        for (place, column) in operator.defines().into_iter().enumerate().filter(|(_, own)| own.ty.is_number()) {
            let range = match operator {
                Plan::Scan { source, columns } => sources
                    .get(source)
                    .and_then(|statistics| statistics.columns.get(columns[place].0)?.range.clone())
                    .inspect(|_| self.origins.add_stored(column, source, columns[place].0)),
                Plan::Extend { value, .. } => self.range_of(column, value),
                Plan::Aggregate { aggregates, .. } if matches!(aggregates[place].1.fold, Fold::Min | Fold::Max) => {
                    self.range_of(column, &aggregates[place].1.argument)
                }
                _ => None,
            };
            self.bounds.insert(column, Bounds { range, ..Bounds::ANY });
        }
    }

    fn bounds(&self, expr: &Expr) -> Bounds {
        expr.bounds(&|column| self.bounds.get(&column).cloned().unwrap_or(Bounds::ANY))
    }

    fn range_of(&mut self, column: Column, value: &Expr) -> Option<(Value, Value)> {
        self.origins.add_computed(column, value);
        self.bounds(value).range
    }

    fn prove(&self, claim: Claim, value: &Expr) -> bool {
        self.origins.prove(claim, value, &self.bounds(value))
    }

    pub fn is_never_negative(&self, number: &Expr) -> bool {
        self.prove(Claim::NeverNegative, number)
    }

    /// Whether no row can make it fail.
    pub fn is_safe(&self, expr: &Expr) -> bool {
        !expr.can_fail() || self.prove(Claim::NeverFails, expr)
    }

    /// The same value, and the same errors, from an expression of a fixed scale.
    pub fn at_fixed_scale(&self, expr: &Expr) -> Option<Expr> {
        use Function::*;
        let fixed = match expr {
            _ if !expr.ty().is_number() => return None,
            _ if expr.ty() != Type::Numeric => expr.clone().cast(expr.ty().as_numeric()).ok()?,
            Expr::Column(column) => (*self.equals.get(column)?).into(),
            Expr::Literal(Value::Null, _) => Expr::null(Type::decimal(Some(1), 0)),
            Expr::Literal(Value::Numeric(number), _) => literal(number.normalized()),
            Expr::Call { function: Cast, args, .. } => self.at_fixed_scale(&args[0])?,
            Expr::Call { function: Divide, args, .. } => self.product(&args[0], &args[1])?,
            Expr::Call { function: function @ (Add | Subtract | Multiply | Negate | Abs), args, .. } => {
                let args = args.iter().map(|arg| self.at_fixed_scale(arg)).collect::<Option<_>>()?;
                Expr::call(function.clone(), args).ok()?
            }
            Expr::Call { function: function @ (Case | Coalesce | Greatest | Least), args, .. } => {
                let own =
                    |arg: &Expr| if arg.ty() == Type::Bool { Some(arg.clone()) } else { self.at_fixed_scale(arg) };
                let args: Vec<Expr> = args.iter().map(own).collect::<Option<_>>()?;
                let mut types = args.iter().map(Expr::ty).filter(|ty| ty.is_number());
                let ty = types.try_fold(Type::decimal(Some(1), 0), algebra::holding_both)?;
                let widened = |arg: Expr| if arg.ty() == Type::Bool { Ok(arg) } else { arg.cast(ty) };
                Expr::call(function.clone(), args.into_iter().map(widened).collect::<Result<_>>().ok()?).ok()?
            }
            _ => return None,
        };
        (fixed.ty() != Type::Numeric).then_some(fixed)
    }

    /// The quotient as a product, if it is never rounded.
    fn product(&self, dividend: &Expr, divisor: &Expr) -> Option<Expr> {
        let (one, divisor) = (Numeric::new(1, 0), divisor.literal()?.to_numeric()?);
        let reciprocal = one.over(&divisor).ok().filter(|it| it.times(&divisor).compare(&one).is_eq())?;
        let factors = vec![self.at_fixed_scale(dividend)?, literal(reciprocal.normalized())];
        let product = Expr::call(Function::Multiply, factors).ok().filter(|product| product.ty() != Type::Numeric)?;
        let spare_places = QUOTIENT_PLACES.checked_sub(product.ty().scale())?;
        let limit = Numeric::new(10_000_i128.pow(u32::from(spare_places) / 4 + 1), 0);
        self.prove(Claim::Between(Value::Numeric(limit.negated()), Value::Numeric(limit)), &product).then_some(product)
    }

    /// The expression with products for quotients, but for those whose places show in it, if its own `are_seen`.
    fn multiplied(&self, expr: &Expr, are_seen: bool) -> Result<Expr> {
        use Function::*;
        let is_replaced = |part: &Expr| matches!(part, Expr::Column(column) if self.equals.contains_key(column));
        if !expr.contains(&|part| is_quotient(part) || is_replaced(part)) {
            return Ok(expr.clone());
        }
        if let (Type::Numeric, false) = (expr.ty(), are_seen)
            && let Some(fixed) = self.at_fixed_scale(expr)
        {
            return fixed.cast(Type::Numeric);
        }
        let Expr::Call { function, args: old, ty } = expr else { return Ok(expr.clone()) };
        let args: Vec<_> =
            old.iter().map(|arg| self.multiplied(arg, sees_places(expr, are_seen))).collect::<Result<_>>()?;
        let narrow = || Vec::from_iter(args.iter().map(|arg| widened(arg).unwrap_or(arg).clone()));
        match function {
            Cast if args != *old && ty.is_number() => narrow().remove(0).cast(*ty),
            _ if args != *old && (matches!(function, Round | Truncate | Ceil | Floor) || function.is_comparison()) => {
                Expr::call(function.clone(), narrow())?.cast(*ty)
            }
            _ => Ok(Expr::Call { function: function.clone(), args, ty: *ty }),
        }
    }
}

/// The same rows, with products for the quotients that are never rounded and whose places cannot be seen.
pub fn as_products(plan: Plan, sources: &Sources) -> Result<Plan> {
    if !plan.contains(&|operator| operator.exprs().iter().any(|expr| expr.contains(&is_quotient))) {
        return Ok(plan);
    }
    let (seen, fresh) = (places_seen(&plan), Fresh::after([&plan]));
    Multiplier { seen, fresh, sources, ranges: Ranges::default() }.with_same_columns(plan)
}

struct Multiplier<'a> {
    seen: Columns,
    fresh: Fresh,
    sources: &'a Sources,
    ranges: Ranges,
}

impl Multiplier<'_> {
    fn with_same_columns(&mut self, plan: Plan) -> Result<Plan> {
        let columns = plan.columns();
        Ok(self.rewrite(plan)?.keep(columns))
    }

    /// A column that gets a fixed scale is computed as a new one, which later operators read if it reaches them.
    fn rewrite(&mut self, plan: Plan) -> Result<Plan> {
        let mut plan = match plan {
            Plan::Union { .. } => plan.map_inputs(|input| self.with_same_columns(input))?,
            _ => plan.map_inputs(|input| self.rewrite(input))?,
        };
        self.ranges.equals = plan.inputs().into_iter().flat_map(equals_in).collect();
        let seen = exprs_seen(&plan, &self.seen);
        for (expr, are_seen) in plan.exprs_mut().into_iter().zip(seen) {
            *expr = self.ranges.multiplied(expr, are_seen)?;
        }
        let old = plan.defines();
        match &mut plan {
            Plan::Extend { column, value, .. } if let Some(fixed) = widened(value) => {
                (*column, *value) = (self.fresh.column(fixed.ty()), fixed.clone());
            }
            Plan::Aggregate { aggregates, additive: false, .. } => {
                for (column, aggregate) in aggregates.iter_mut().filter(|(column, _)| column.ty == Type::Numeric) {
                    if let Some(fixed) = widened(&aggregate.argument) {
                        *aggregate = Aggregate::new(aggregate.fold, fixed.clone(), aggregate.distinct)?;
                        *column = self.fresh.column(aggregate.ty);
                    }
                }
            }
            _ => {}
        }
        self.ranges.learn(&plan, self.sources);
        let mut changed = old.into_iter().zip(plan.defines()).filter(|(old, new)| old != new);
        changed.try_fold(plan, |plan, (old, new)| Ok(plan.extend(old, Expr::from(new).cast(old.ty)?)))
    }
}

/// Each of the plan's columns that only widens another, with that one.
fn equals_in(plan: &Plan) -> Vec<(Column, Column)> {
    let (columns, mut pairs) = (plan.columns(), vec![]);
    plan.walk(&mut |operator| {
        if let Plan::Extend { column, value, .. } = operator
            && let Some(Expr::Column(fixed)) = widened(value)
            && columns.contains(fixed)
        {
            pairs.push((*column, *fixed));
        }
    });
    pairs
}

/// The columns whose places can show in the plan's rows.
fn places_seen(plan: &Plan) -> Columns {
    fn note(expr: &Expr, are_seen: bool, seen: &mut Columns) {
        match expr {
            Expr::Column(column) if are_seen => _ = seen.insert(*column),
            _ => expr.args().iter().for_each(|arg| note(arg, sees_places(expr, are_seen), seen)),
        }
    }
    let mut seen = Columns::from_iter(plan.columns());
    plan.walk(&mut |operator| {
        for (expr, are_seen) in operator.exprs().into_iter().zip(exprs_seen(operator, &seen)) {
            note(expr, are_seen, &mut seen);
        }
        match operator {
            Plan::Aggregate { keys, .. } => seen.extend(keys),
            Plan::Window { .. } | Plan::Vary { .. } | Plan::Sort { .. } | Plan::Recursion { .. } => {
                seen.extend(operator.reads())
            }
            Plan::Union { inputs, columns } => {
                let pairs = inputs.iter().flat_map(|input| columns.iter().zip(input.columns()));
                let own = Vec::from_iter(pairs.filter(|(column, _)| seen.contains(column)).map(|(_, own)| own));
                seen.extend(own);
            }
            _ => {}
        }
    });
    seen
}

/// For each of the operator's expressions, whether its places can show.
fn exprs_seen(operator: &Plan, seen: &Columns) -> Vec<bool> {
    let shows =
        |(column, own): &(Column, Aggregate)| own.distinct || (own.fold != Fold::Count && seen.contains(column));
    match operator {
        Plan::Extend { column, .. } => vec![seen.contains(column)],
        Plan::Aggregate { aggregates, .. } => aggregates.iter().map(shows).collect(),
        _ => vec![true; operator.exprs().len()],
    }
}

/// Whether the places of a call's arguments can show, given whether its own `are_seen`.
fn sees_places(call: &Expr, are_seen: bool) -> bool {
    use Function::*;
    let Expr::Call { function, ty, .. } = call else { return are_seen };
    match function {
        _ if function.is_comparison() || *function == IsNull => false,
        _ if !ty.is_number() => true,
        Round | Truncate | Ceil | Floor => false,
        Cast => are_seen && *ty == Type::Numeric,
        Add | Subtract | Multiply | Negate | Abs | Case | Coalesce | Greatest | Least => are_seen,
        _ => true,
    }
}

/// Whether it divides a `numeric` by a constant.
pub fn is_quotient(expr: &Expr) -> bool {
    matches!(expr, Expr::Call { function: Function::Divide, args, ty: Type::Numeric } if args[1].literal().is_some())
}

/// The number that it casts to one of any places, if that is all that it does.
pub fn widened(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::Call { function: Function::Cast, args, ty: Type::Numeric } if args[0].ty().is_number() => Some(&args[0]),
        _ => None,
    }
}

fn literal(number: Numeric) -> Expr {
    let ty = number.ty();
    Expr::Literal(Value::Numeric(number), ty)
}
