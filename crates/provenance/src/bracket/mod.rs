//! Folding sums of quotients that do not end.
//!
//! PostgreSQL rounds each quotient to 16 digits or more, so `sum(balance * rate / 12)` is not quite `sum(balance * rate) / 12`,
//! and only the second folds. But the two are very near, and a report rounds its sums. So the sum is *bracketed*: it is computed
//! in the second way (`fractions`), along with a *radius* within which the true one must lie. The radius goes up through the plan
//! until a `round`, a cast or a comparison gives the same at both ends (`radii`). That is then the exact answer:
//!
//! ```text
//! 1041.666666666666667 ± 0.000000000001    rounds to 1041.67
//! 1041.665             ± 0.000000000001    is in doubt
//! ```
//!
//! A doubt fails with `Code::DECLINED`. Such a plan may also divide by a zero that the query would not, but has all of the query's
//! errors. So does one that bounds integer arithmetic by its largest operands (`Cut::may_doubt`).
//! After any error the scenario is answered from another level, and only a cached level can be bracketed.

mod fractions;
mod radii;

use algebra::{Fresh, Plan};
use exact::{Aggregate, Column, Expr, Fold, Function, Type};

use self::fractions::Fractions;
use self::radii::Radii;

/// A plan with the rows of another, or else an error.
pub(crate) struct Bracketed {
    pub plan: Plan,
    /// Whether it divides by more than constants, which takes long numbers for each term.
    pub has_reciprocals: bool,
}

/// None if the plan has no such sum, or if one would show in its rows as it is.
pub(crate) fn bracketed(plan: &Plan) -> Option<Bracketed> {
    let fresh = Fresh::after([plan]);
    let mut bracketing = Bracketing { fractions: Fractions::default(), radii: Radii::default(), added: vec![], fresh };
    let (rewritten, columns) = (bracketing.rewrite(plan.clone())?, plan.columns());
    let is_settled = !bracketing.radii.0.is_empty() && !bracketing.radii.has_any(columns.iter().copied());
    is_settled
        .then(|| Bracketed { plan: rewritten.keep(columns), has_reciprocals: bracketing.fractions.has_reciprocals })
}

struct Bracketing {
    fractions: Fractions,
    radii: Radii,
    /// The columns that go along with the plan's own, as far up as they can.
    added: Vec<Column>,
    fresh: Fresh,
}

impl Bracketing {
    fn rewrite(&mut self, mut plan: Plan) -> Option<Plan> {
        let input_columns = Vec::from_iter(plan.inputs().into_iter().map(Plan::columns));
        for input in plan.inputs_mut() {
            *input = self.rewrite(input.take())?;
        }
        let keys = if let Plan::Aggregate { keys, .. } = &plan { keys.clone() } else { vec![] };
        let rewritten = self.operator(plan, input_columns);
        self.fractions.columns.retain(|column, _| !keys.contains(column));
        rewritten
    }

    fn operator(&mut self, mut plan: Plan, input_columns: Vec<Vec<Column>>) -> Option<Plan> {
        match plan {
            Plan::Keep { input, mut columns } => {
                columns.extend(input.columns().into_iter().filter(|column| self.added.contains(column)));
                Some(input.keep(columns))
            }
            Plan::Extend { input, column, value } => self.extend(*input, column, &value),
            Plan::Aggregate { input, keys, aggregates, additive: false } => self.aggregate(*input, keys, aggregates),
            Plan::Union { inputs, columns } => self.union(inputs.into_iter().zip(input_columns).collect(), columns),
            Plan::Filter { .. } | Plan::Join { .. } => {
                for condition in plan.exprs_mut() {
                    *condition = self.radii.of(condition)?.value;
                }
                Some(plan)
            }
            _ => (!self.radii.has_any(plan.reads())).then_some(plan),
        }
    }

    fn column(&mut self, ty: Type) -> Column {
        self.added.push(self.fresh.column(ty));
        self.added[self.added.len() - 1]
    }

    fn add(&mut self, plan: &mut Plan, value: Expr) -> Column {
        let column = self.column(value.ty());
        *plan = plan.take().extend(column, value);
        column
    }

    fn extend(&mut self, mut plan: Plan, column: Column, value: &Expr) -> Option<Plan> {
        let near = self.radii.of(value)?;
        if let Some(radius) = near.radius {
            let radius = self.add(&mut plan, radius);
            self.radii.0.insert(column, radius);
        } else if let Some(mut fraction) = column.ty.is_number().then(|| self.fractions.any(&near.value)).flatten() {
            for part in [&mut fraction.numerator, &mut fraction.size] {
                *part = self.add(&mut plan, part.clone()).into();
            }
            self.fractions.columns.insert(column, fraction);
        }
        Some(plan.extend(column, self.fractions.in_null_tests(near.value)))
    }

    fn aggregate(&mut self, input: Plan, keys: Vec<Column>, old: Vec<(Column, Aggregate)>) -> Option<Plan> {
        (!self.radii.has_any(keys.iter().copied())).then_some(())?;
        let (mut aggregates, mut results) = (vec![], vec![]);
        for (column, aggregate) in old {
            let near = self.radii.of(&aggregate.argument)?;
            let argument = self.fractions.in_null_tests(near.value);
            let is_total = matches!(aggregate.fold, Fold::Sum | Fold::Count) && !aggregate.distinct;
            match (is_total && near.radius.is_none()).then(|| self.fractions.of(&argument)).flatten() {
                Some(fraction) if aggregate.fold == Fold::Count => {
                    aggregates.push((column, Aggregate { argument: fraction.numerator, ..aggregate }));
                }
                Some(mut fraction) => {
                    for part in [&mut fraction.numerator, &mut fraction.size] {
                        let sum = Aggregate::new(Fold::Sum, part.clone(), false).ok()?;
                        let total = self.fresh.column(sum.ty);
                        aggregates.push((total, sum));
                        *part = total.into();
                    }
                    let radius = self.column(Type::Numeric);
                    results.extend([column, radius].into_iter().zip(fraction.value_and_radius()?));
                    self.radii.0.insert(column, radius);
                }
                None if aggregate.distinct && near.radius.is_some() => return None,
                None => {
                    if let Some(each) = near.radius.filter(|_| aggregate.fold != Fold::Count) {
                        let (fold, radius) = (if is_total { Fold::Sum } else { Fold::Max }, self.column(Type::Numeric));
                        aggregates.push((radius, Aggregate::new(fold, each, false).ok()?));
                        self.radii.0.insert(column, radius);
                    }
                    aggregates.push((column, Aggregate { argument, ..aggregate }));
                }
            }
        }
        let groups = input.aggregate(keys, aggregates);
        Some(results.into_iter().fold(groups, |plan, (column, value)| plan.extend(column, value)))
    }

    /// Each input comes with the columns that it had.
    fn union(&mut self, mut inputs: Vec<(Plan, Vec<Column>)>, mut columns: Vec<Column>) -> Option<Plan> {
        for place in 0..columns.len() {
            if self.radii.has_any(inputs.iter().map(|(_, own)| own[place])) {
                for (input, own) in &mut inputs {
                    let radius = self.radii.of(&own[place].into())?.radius_or_zero();
                    own.push(self.add(input, radius));
                }
                let radius = self.column(Type::Numeric);
                self.radii.0.insert(columns[place], radius);
                columns.push(radius);
            }
        }
        Some(Plan::Union { inputs: inputs.into_iter().map(|(input, own)| input.keep(own)).collect(), columns })
    }
}

/// A call on numbers that cannot overflow.
fn call<const N: usize>(function: Function, args: [&Expr; N]) -> Option<Expr> {
    let exact = |arg: &Expr| arg.clone().cast(arg.ty().as_numeric()).ok();
    Expr::call(function, args.into_iter().map(exact).collect::<Option<_>>()?).ok()
}

/// So many times twice the most by which a quotient is rounded, as a share of it.
fn roundings(count: u32) -> Expr {
    let share = exact::Numeric::new(i128::from(count), 16);
    Expr::Literal(exact::Value::Numeric(share.clone()), share.ty())
}
