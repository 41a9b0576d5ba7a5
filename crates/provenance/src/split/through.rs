//! Taking a sum through an inner sum that is only multiplied and summed again.
//!
//! ```text
//! sum(price * litres)  over  (sum(volume * factor) AS litres  BY creamery, hour)  JOIN prices
//! ```
//!
//! is `sum(price * (volume * factor))` over the rows themselves. As it is written, the terms would have to stay apart by
//! hour for the sake of groups that nothing needs, in every level in which a factor is live.
//!
//! Without the inner aggregate a group comes as many rows. So all that lies between the two must treat those alike, and
//! the outer one may only add up what is *linear* in the inner sums, or else ignore how often a row comes. The rewrite
//! keeps the value, its places, whether it is NULL, and every error.

use algebra::{JoinKind, Plan, Source, estimate_rows};
use exact::{Aggregate, Column, Columns, Expr, Fold, Function, Result, Type, Value};

use super::Cut;
use super::polynomial::is_ring_operation;
use crate::classes::acting_in;
use crate::estimate::Estimates;
use crate::registry::Registry;

/// Fewer groups keep few terms apart, and cost little to make.
const GROUPS_MIN: u64 = 1000;
/// A join above the groups is then made for each of their rows, so its other side must have this many times fewer.
const ROWS_A_PARTNER_MIN: u64 = 4;

/// What the copies of a `WITH` query have in common, however they have been pruned.
type Likeness = (Vec<Source>, Vec<Type>);

struct Rewriter<'a> {
    cut: &'a Cut<'a>,
    registry: &'a Registry,
    /// Of all aggregates in the plan.
    likenesses: Vec<Likeness>,
}

/// A plan whose inner aggregate is gone.
struct Opened {
    plan: Plan,
    /// The columns whose values for a group are the sums of those for its rows.
    linear: Columns,
    /// About how many rows were under that aggregate.
    rows: f64,
}

/// Removes the live inner aggregates that no outer one needs. Tells whether there were any.
pub(super) fn sum_through(plan: &mut Plan, cut: &Cut, registry: &Registry) -> Result<bool> {
    let mut rewriter = Rewriter { cut, registry, likenesses: vec![] };
    plan.walk(&mut |operator| rewriter.likenesses.extend(likeness(operator)));
    rewriter.rewrite(plan)
}

fn likeness(plan: &Plan) -> Option<Likeness> {
    let Plan::Aggregate { keys, .. } = plan else { return None };
    Some((plan.sources().into_iter().collect(), keys.iter().map(|key| key.ty).collect()))
}

impl Rewriter<'_> {
    fn rewrite(&self, plan: &mut Plan) -> Result<bool> {
        let mut has_changed = false;
        if let Plan::Aggregate { input, keys, aggregates, .. } = plan {
            while let Some(Opened { plan, linear, .. }) = self.opened(input)?
                && keys.iter().all(|key| !linear.contains(key))
                && aggregates.iter().all(|(_, aggregate)| takes_parts(aggregate, &linear))
            {
                (**input, has_changed) = (plan, true);
            }
        }
        plan.inputs_mut().into_iter().try_fold(has_changed, |any, input| Ok(self.rewrite(input)? || any))
    }

    fn opened(&self, plan: &Plan) -> Result<Option<Opened>> {
        let sides: &[usize] = match plan {
            Plan::Aggregate { input, keys, aggregates, .. } if self.is_worth_opening(plan, input, keys) => {
                return self.row_by_row(plan, input, aggregates);
            }
            Plan::Join { kind: JoinKind::Full, .. } => &[],
            Plan::Join { kind: JoinKind::Inner, .. } => &[0, 1],
            Plan::Join { .. } | Plan::Keep { .. } | Plan::Extend { .. } | Plan::Filter { .. } => &[0],
            _ => &[],
        };
        for &side in sides {
            let Some(mut opened) = self.opened(plan.inputs()[side])? else { continue };
            match plan {
                Plan::Keep { .. } => {}
                Plan::Extend { column, value, .. } if is_linear(value, &opened.linear) => {
                    opened.linear.insert(*column);
                }
                _ if !plan.reads().is_disjoint(&opened.linear) => continue,
                Plan::Join { on, .. } if !self.is_look_up(plan, side, on, opened.rows) => continue,
                _ => {}
            }
            let mut above = plan.clone();
            *above.inputs_mut().swap_remove(side) = opened.plan;
            return Ok(Some(Opened { plan: above, ..opened }));
        }
        Ok(None)
    }

    /// A fixed aggregate is stored, and one that the plan has twice is computed once.
    fn is_worth_opening(&self, aggregate: &Plan, input: &Plan, keys: &[Column]) -> bool {
        let own = likeness(aggregate);
        let groups = || Estimates::of(input, self.registry).combinations(keys.iter().copied().collect::<Columns>());
        !keys.is_empty()
            && keys.iter().all(|key| !key.ty.has_synonyms())
            && !acting_in(aggregate, self.cut.declaration).is_disjoint(self.cut.live)
            && self.likenesses.iter().filter(|other| Some(*other) == own.as_ref()).count() == 1
            && groups().min(self.rows(input)) >= self.cut.thresholds.shrink(GROUPS_MIN) as f64
    }

    fn row_by_row(&self, plan: &Plan, input: &Plan, aggregates: &[(Column, Aggregate)]) -> Result<Option<Opened>> {
        if !are_sums(aggregates) {
            return Ok(None);
        }
        let extend = |rows: Plan, (column, own): &(Column, Aggregate)| Ok(rows.extend(*column, own.of_one_row()?));
        let rows: Result<Plan> = aggregates.iter().try_fold(input.clone(), extend);
        let linear = aggregates.iter().map(|(column, _)| *column).collect();
        Ok(Some(Opened { plan: rows?.keep(plan.columns()), linear, rows: self.rows(input) }))
    }

    /// Whether a join would cost each of so many rows no more than a look-up in a smaller table.
    fn is_look_up(&self, join: &Plan, side: usize, on: &[Expr], rows: f64) -> bool {
        let is_equality = |own: &&Expr| matches!(own, Expr::Call { function: Function::Equal, .. });
        let (sides, keys) = (join.inputs(), Vec::from_iter(on.iter().filter(is_equality).cloned()));
        let (own, other) = (self.rows(sides[side]), self.rows(sides[1 - side]));
        !keys.is_empty()
            && other * self.cut.thresholds.shrink(ROWS_A_PARTNER_MIN) as f64 <= rows
            && self.rows(&sides[0].clone().join(JoinKind::Inner, sides[1].clone(), keys)) <= 2.0 * own.max(other)
    }

    fn rows(&self, plan: &Plan) -> f64 {
        estimate_rows(plan, &self.registry.sources)
    }
}

/// Whether there are some, and each is the sum of its results for any parts of a group.
pub(super) fn are_sums(aggregates: &[(Column, Aggregate)]) -> bool {
    let is_sum = |own: &Aggregate| matches!(own.fold, Fold::Sum | Fold::Count) && !own.distinct && own.ty.is_number();
    // A sum that is given fewer digits than its type would have may fail as a whole, and in none of its rows.
    let has_room =
        |own: &Aggregate| Aggregate::new(own.fold, own.argument.clone(), false).is_ok_and(|it| it.ty == own.ty);
    !aggregates.is_empty() && aggregates.iter().all(|(_, own)| is_sum(own) && has_room(own))
}

/// Whether an aggregate gives the same for a group's rows as for the group.
pub(super) fn takes_parts(aggregate: &Aggregate, linear: &Columns) -> bool {
    match aggregate.fold {
        Fold::Sum if !aggregate.distinct => is_linear(&aggregate.argument, linear),
        Fold::Count if !aggregate.distinct => false,
        _ => aggregate.argument.columns().is_disjoint(linear),
    }
}

/// Whether its value for a group is the sum of those for its rows. A sum of two is not, since it is NULL if either is.
pub(super) fn is_linear(expr: &Expr, linear: &Columns) -> bool {
    let is_free = |expr: &Expr| expr.columns().is_disjoint(linear);
    let is_share = |expr: &Expr| is_linear(expr, linear) || is_nothing(expr);
    match expr {
        Expr::Column(column) => linear.contains(column),
        _ if !expr.ty().is_number() || is_free(expr) || expr.call_can_fail() => false,
        Expr::Call { function, args, .. } => match (function, &args[..]) {
            (Function::Negate | Function::Cast, [a]) => is_ring_operation(expr) && is_linear(a, linear),
            (Function::Multiply, [a, b]) => {
                is_ring_operation(expr)
                    && ((is_free(a) && is_linear(b, linear)) || (is_free(b) && is_linear(a, linear)))
            }
            // Its zero must show no more places than a sum that it would be added to.
            (Function::Coalesce, [a, b]) => is_linear(a, linear) && is_nothing(b) && expr.ty() != Type::Numeric,
            (Function::Case, [branches @ .., otherwise]) => {
                branches.chunks(2).all(|branch| is_free(&branch[0]) && is_share(&branch[1])) && is_share(otherwise)
            }
            _ => false,
        },
        _ => false,
    }
}

fn is_nothing(expr: &Expr) -> bool {
    expr.literal().is_some_and(|value| *value == Value::Null || value.digits() == Some(0))
}
