//! Joins whose right side reads the columns of their left, as a correlated subquery does.
//!
//! Nearly always the outer columns appear only in conditions, and those can be *pulled* up into the join: through
//! projections and joins as they are, and through an aggregate if they are equalities, whose inner sides become
//! further group keys. Anything else is left to [`domain`].

mod answer;
mod checks;
mod domain;
mod guard;
mod narrow;
mod padded;

use algebra::{JoinKind, Plan, join_keys};
use exact::{Aggregate, Column, Expr, Function, Result};

pub use self::answer::SubqueryKind;
pub use self::guard::{find_guards, guard_from_further_out};
use super::PlanBuilder;
use super::expr::{boolean_call, fails_on_rows, split_conjuncts};
use super::inherit::Order;

fn reads(expr: &Expr, outer: &[Column]) -> bool {
    expr.contains(&|part| matches!(part, Expr::Column(column) if outer.contains(column)))
}

/// Whether any part of the plan reads one of these columns of an outer row.
pub fn depends(plan: &Plan, outer: &[Column]) -> bool {
    plan.contains(&|node| node.exprs().into_iter().any(|expr| reads(expr, outer)))
}

/// Whether the plan computes something that may fail. Freed from its outer row, it would also compute that for rows
/// that belong to no outer row, and raise errors that PostgreSQL does not.
fn computes_fallibly(plan: &Plan) -> bool {
    plan.contains(&|node| {
        let computes = matches!(node, Plan::Extend { .. } | Plan::Series { .. });
        node.operator_can_fail(&|expr| computes && fails_on_rows(expr))
    })
}

/// Whether the plan is a series that reads no rows, with columns that are computed from it.
fn is_one_series(plan: &Plan) -> bool {
    match plan {
        Plan::Series { input, .. } => **input == Plan::unit(),
        Plan::Extend { input, .. } | Plan::Keep { input, .. } => is_one_series(input),
        Plan::Sort { input, keys } => keys.is_empty() && is_one_series(input),
        _ => false,
    }
}

/// Such a plan, made for each of the rows.
fn on_top_of(rows: Plan, plan: Plan) -> Plan {
    match plan {
        Plan::Series { column, series, .. } => rows.series(column, series),
        Plan::Extend { input, column, value } => on_top_of(rows, *input).extend(column, value),
        Plan::Keep { input, columns } => {
            let kept = [rows.columns(), columns].concat();
            on_top_of(rows, *input).keep(kept)
        }
        Plan::Sort { input, .. } => on_top_of(rows, *input),
        _ => unreachable!("it is one series"),
    }
}

/// Joins one subquery to its outer rows.
pub struct Decorrelator<'b> {
    builder: &'b mut PlanBuilder,
    /// What holds of the outer rows for which the subquery's value is read. See [`guard`].
    guards: Vec<Expr>,
    /// Whether those are all that stand between an outer row and the subquery.
    knows_all_guards: bool,
    /// For the next join: the marks of the copies that have been made of its outer rows.
    marks: Vec<Expr>,
    /// Whether the subquery's order may show in the join, so that its sorts have to stay.
    keeps_order: bool,
}

impl Decorrelator<'_> {
    /// For a subquery whose value is read for every outer row.
    pub fn new(builder: &mut PlanBuilder) -> Decorrelator<'_> {
        Decorrelator { builder, guards: Vec::new(), knows_all_guards: true, marks: Vec::new(), keeps_order: false }
    }

    /// For a subquery whose value is read only for the rows of `outer` that pass these guards.
    pub fn guarded_by<'b>(
        builder: &'b mut PlanBuilder,
        outer: &Plan,
        guards: Vec<Expr>,
        first_switch: Option<usize>,
    ) -> Decorrelator<'b> {
        let usable = guard::usable(guards.clone(), outer, first_switch);
        let knows_all_guards = guards.iter().all(|guard| usable.contains(guard) || guard.columns().is_empty());
        Decorrelator { builder, guards: usable, knows_all_guards, marks: Vec::new(), keeps_order: false }
    }

    /// An inner or left join in `FROM`.
    pub fn dependent_join(&mut self, mut left: Plan, kind: JoinKind, mut right: Plan, on: Vec<Expr>) -> Result<Plan> {
        self.keeps_order = Order::of(&right).is_nested;
        let holders = self.hold_checks(&mut left, &mut right, None)?;
        // PostgreSQL leaves out a left join that nothing reads, if that repeats no row. It runs no side whose condition is never true.
        let is_constant = |condition: &Expr| condition.columns().is_empty() && *condition != true.into();
        if kind == JoinKind::Left && (right.may_be_known_distinct() || on.iter().any(is_constant)) {
            self.note_answer(holders, right.columns());
        }
        self.join_to_each(left, kind, right, on)
    }

    /// A join that is no `FULL` one.
    fn join_to_each(&mut self, left: Plan, kind: JoinKind, right: Plan, on: Vec<Expr>) -> Result<Plan> {
        let outer = left.columns();
        if !depends(&right, &outer) {
            return Ok(self.join(left, kind, right, self.guarded(on, &outer)));
        }
        // A trace counts a join's rows by the mark among its conditions.
        if kind == JoinKind::Inner && is_one_series(&right) && !self.builder.marks_outer_rows {
            return Ok(on_top_of(left, right).filter(on));
        }
        let mut conditions = Vec::new();
        let pulled = if computes_fallibly(&right) { None } else { self.pull(right.clone(), &outer, &mut conditions) };
        let (right, mut conditions) = match pulled {
            Some(right) => (right, conditions),
            None => {
                let domain = self.domain(&left, &right, &[])?;
                let (right, keys) = self.push(&domain, right)?;
                (right, domain.matches(&keys)?)
            }
        };
        conditions.extend(on);
        Ok(self.join(left, kind, right, self.guarded(conditions, &outer)))
    }

    fn join(&mut self, outer: Plan, kind: JoinKind, subquery: Plan, mut on: Vec<Expr>) -> Plan {
        on.append(&mut self.marks);
        outer.join(kind, subquery, on)
    }

    /// Prepares `rows` to be aggregated for all rows of `left` at once. Gives the group keys, and the conditions that
    /// match a row of `left` with its one group.
    fn keyed(
        &mut self,
        left: &Plan,
        rows: Plan,
        aggregates: &mut [(Column, Aggregate)],
    ) -> Result<(Plan, Vec<Column>, Vec<Expr>)> {
        let outer = left.columns();
        let arguments: Vec<_> = aggregates.iter().map(|(_, aggregate)| &aggregate.argument).collect();
        let plain = !arguments.iter().any(|argument| reads(argument, &outer));
        if plain && !depends(&rows, &outer) {
            return Ok((rows, Vec::new(), Vec::new()));
        }
        let (mut keys, mut conditions) = (Vec::new(), Vec::new());
        if plain
            && !computes_fallibly(&rows)
            && !arguments.iter().any(|argument| fails_on_rows(argument))
            && let Some(rows) = self.pull(rows.clone(), &outer, &mut conditions)
            && let Some(rows) = self.key_by(rows, &outer, &mut conditions, &mut keys)
        {
            return Ok((rows, keys, self.guarded(conditions, &outer)));
        }
        let domain = self.domain(left, &rows, &arguments)?;
        let (rows, keys) = self.push(&domain, rows)?;
        aggregates.iter_mut().for_each(|(_, aggregate)| domain.localize(&mut aggregate.argument, &keys));
        let on = domain.matches(&keys)?;
        Ok((rows, keys, on))
    }

    /// The plan without the conditions that read `outer`, which are added to `pulled`. None, if they will not move.
    fn pull(&mut self, plan: Plan, outer: &[Column], pulled: &mut Vec<Expr>) -> Option<Plan> {
        if !depends(&plan, outer) {
            return Some(plan);
        }
        let part = |conditions: Vec<Expr>, pulled: &mut Vec<Expr>| {
            let mut conjuncts = Vec::new();
            conditions.into_iter().for_each(|condition| split_conjuncts(condition, &mut conjuncts));
            pulled.extend(conjuncts.extract_if(.., |conjunct| reads(conjunct, outer)));
            conjuncts
        };
        let independent = !plan.exprs().into_iter().any(|expr| reads(expr, outer));
        let first = pulled.len();
        Some(match plan {
            Plan::Filter { input, conditions } => self.pull(*input, outer, pulled)?.filter(part(conditions, pulled)),
            Plan::Join { kind: JoinKind::Inner, left, right, on } => {
                let (left, right) = (self.pull(*left, outer, pulled)?, self.pull(*right, outer, pulled)?);
                left.join(JoinKind::Inner, right, part(on, pulled))
            }
            _ if !independent => return None,
            Plan::Join { kind, left, right, on } if kind != JoinKind::Full && !depends(&right, outer) => {
                self.pull(*left, outer, pulled)?.join(kind, *right, on)
            }
            Plan::Extend { input, column, value } => self.pull(*input, outer, pulled)?.extend(column, value),
            Plan::Sort { input, keys } if self.keeps_order => {
                Plan::Sort { input: Box::new(self.pull(*input, outer, pulled)?), keys }
            }
            Plan::Sort { input, .. } => self.pull(*input, outer, pulled)?,
            Plan::Keep { input, mut columns } => {
                let input = self.pull(*input, outer, pulled)?;
                let needed = |column: &Column| pulled[first..].iter().any(|condition| reads(condition, &[*column]));
                let added: Vec<_> = input.columns().into_iter().filter(|c| needed(c) && !columns.contains(c)).collect();
                columns.extend(added);
                input.keep(columns)
            }
            Plan::Aggregate { input, mut keys, aggregates, .. }
                if !keys.is_empty() && !aggregates.iter().any(|(_, aggregate)| fails_on_rows(&aggregate.argument)) =>
            {
                let mut conditions = Vec::new();
                let input = self.pull(*input, outer, &mut conditions)?;
                let input = self.key_by(input, outer, &mut conditions, &mut keys)?;
                pulled.extend(conditions);
                input.aggregate(keys, aggregates)
            }
            _ => return None,
        })
    }

    /// Adds the inner sides of equalities to `keys`, and restates the conditions over those keys.
    fn key_by(&mut self, mut rows: Plan, outer: &[Column], on: &mut Vec<Expr>, keys: &mut Vec<Column>) -> Option<Plan> {
        let inner = rows.columns();
        let (equalities, rest) = join_keys(on, outer);
        if rest.iter().any(|condition| reads(condition, &inner)) {
            return None;
        }
        *on = rest;
        for equality in equalities {
            let key = match equality.right {
                Expr::Column(column) if inner.contains(&column) => column,
                other if fails_on_rows(&other) => return None,
                other => self.builder.compute(&mut rows, other),
            };
            if !keys.contains(&key) {
                keys.push(key);
            }
            let function = if equality.nulls_equal { Function::Same } else { Function::Equal };
            on.push(boolean_call(function, vec![equality.left, key.into()]));
        }
        Some(rows)
    }
}
