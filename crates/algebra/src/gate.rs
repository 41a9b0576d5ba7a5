//! Keeping a subquery that no row asks for from raising an error.
//!
//! PostgreSQL runs a subquery when a row first needs its value. Here it is the right side of a join, which is computed
//! first. A *gate* is an anti join, without conditions, to a plan that has a row if no row asks. It stands before all
//! that can fail in the subquery, and the optimiser moves nothing that can fail past a filter which reads no column.
//!
//! A gate reads the outer rows a second time. So unless `CASE` or the like shows that a subquery is not always meant to
//! run, a plan first runs without any, and only if it fails on its data is it run again [with gates](Plan::gated).
//!
//! That second try also spares a subquery the rows that match no outer one: see [`crate::sieve`].
//!
//! It also puts up the fences that the binder has [put off](Plan::with_fence_put_off).
//!
//! A subquery counts as asked for only if a row reaches it. Where PostgreSQL runs it all the same, a [side check](crate::side_checks) does.

use exact::{Aggregate, Expr, Function, Result, Type, Value};

use crate::narrowing::is_below_a_narrowing;
use crate::one_time::{at_least_the_rows, subqueries_of_tests, test_first};
use crate::optimize::test_ahead;
use crate::side_checks::{Checks, asks_for_a_second_try, is_top_of_a_check, joins_a_check};
use crate::sieve::{identical, sift};
use crate::{Fresh, JoinKind, Plan, prune};

/// A gate is a copy of the outer rows, with the gates of earlier subqueries, so their size can double with each.
const GATE_OPERATORS_MAX: usize = 400;
/// What can fail in a gate or a sieve is gated in its turn by each subquery around it, so their numbers multiply. A subquery
/// that would grow by more operators than this is left as it is.
const GROWTH_OPERATORS_MAX: usize = 4_000;

/// The value of the idle column that marks the place of a fence. No text of a user's has a NUL.
const FENCE: &str = "\0fence";

fn is_place_of_a_fence(node: &Plan) -> bool {
    matches!(node, Plan::Extend { value: Expr::Literal(Value::Text(text), _), .. } if &**text == FENCE)
}

/// Whether its idle column tells a second try what to do there.
pub(crate) fn is_marked(node: &Plan) -> bool {
    is_place_of_a_fence(node) || is_top_of_a_check(node) || is_below_a_narrowing(node)
}

/// Whether the operator joins a gate.
pub(crate) fn is_gate(node: &Plan) -> bool {
    matches!(node, Plan::Join { kind: JoinKind::Anti, right, on, .. }
        if on.is_empty() && right.columns().is_empty() && gives_groups(right))
}

/// A plan that has a row if this one has none.
pub(crate) fn if_empty(rows: Plan, fresh: &mut Fresh) -> Result<Plan> {
    let count = fresh.column(Type::Int8);
    let is_none = Expr::call(Function::Equal, vec![count.into(), Expr::integer(0)])?;
    Ok(prune(rows.aggregate(vec![], vec![(count, Aggregate::count_rows())]).filter(vec![is_none]).keep(vec![])))
}

pub(crate) fn operators(plan: &Plan) -> usize {
    let mut operators = 0;
    plan.walk(&mut |_| operators += 1);
    operators
}

fn gives_groups(plan: &Plan) -> bool {
    match plan {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Filter { input, .. } => gives_groups(input),
        Plan::Union { inputs, .. } => inputs.iter().any(gives_groups),
        _ => matches!(plan, Plan::Aggregate { .. }),
    }
}

/// Whether the right side of such a join stands for a subquery.
pub(crate) fn is_subquery(kind: JoinKind, right: &Plan) -> bool {
    kind.is_existence_test() || (kind != JoinKind::Full && matches!(right, Plan::Aggregate { .. }))
}

/// Whether it may be the distinct values of the outer columns that a subquery is computed for.
fn is_domain(plan: &Plan) -> bool {
    matches!(plan, Plan::Aggregate { aggregates, .. } if aggregates.is_empty())
}

/// Whether the right side of such a join stands for a `LATERAL` subquery that is computed for a domain.
fn is_lateral(kind: JoinKind, right: &Plan, on: &[Expr]) -> bool {
    kind != JoinKind::Full && on.first().and_then(identical).is_some() && right.contains(&is_domain)
}

/// Whether the operator may belong to a conjunct that PostgreSQL tests before any row, in whatever form it is written.
pub(crate) fn may_be_tested_once(node: &Plan) -> bool {
    let reads_none_of = |on: &[Expr], rows: &Plan| {
        let columns = rows.columns();
        on.iter().flat_map(Expr::columns).all(|read| !columns.contains(&read))
    };
    match node {
        Plan::Join { kind, left, right, on } if is_subquery(*kind, right) && reads_none_of(on, left) => true,
        Plan::Join { on: conditions, .. } | Plan::Filter { conditions, .. } => {
            conditions.iter().any(|condition| condition.columns().is_empty())
        }
        _ => false,
    }
}

impl Plan {
    /// Whether, as it was bound, it has a subquery that can fail on its own rows, and that may not be asked for. Or one
    /// that may fail for want of a fence, or a side check that may not be due.
    pub fn has_failing_subquery(&self) -> bool {
        self.contains(&|node| {
            node.failing_subquery().is_some()
                || is_place_of_a_fence(node)
                || asks_for_a_second_try(node)
                || node.step().is_some_and(Plan::has_failing_subquery)
        })
    }

    /// The same rows behind `OFFSET 0`, which no condition moves through.
    pub fn fenced(self) -> Plan {
        let offset = Expr::Literal(Value::Int(0), Type::Int8);
        Plan::Limit { input: Box::new(self), offset, count: Expr::null(Type::Int8) }
    }

    pub fn is_fence(&self) -> bool {
        matches!(
            self,
            Plan::Limit { offset: Expr::Literal(Value::Int(0), _), count: Expr::Literal(Value::Null, _), .. }
        )
    }

    /// The same rows, which are [fenced](Plan::fenced) only once the plan is [gated](Plan::gated).
    pub fn with_fence_put_off(self, fresh: &mut Fresh) -> Plan {
        self.extend(fresh.column(Type::Text), Expr::Literal(Value::Text(FENCE.into()), Type::Text))
    }

    /// The same rows, with a gate in each such subquery.
    pub fn gated(mut self) -> Result<Plan> {
        let checks = Checks::out_of(&mut self).gated()?;
        let mut plan = self.with_gates()?;
        let mut fresh = Fresh::after([&plan]);
        checks.put_beside(&mut plan, &mut fresh);
        Ok(plan)
    }

    fn with_gates(mut self) -> Result<Plan> {
        let mut fresh = Fresh::after([&self]);
        self = self.rewrite(&mut |mut node| {
            if let Plan::Recursion { recursion, .. } = &mut node {
                recursion.step = recursion.step.take().with_gates()?;
            }
            Ok(if is_place_of_a_fence(&node) { node.fenced() } else { node })
        })?;
        let can_fail = |node: &Plan| node.failing_subquery().is_some();
        test_first(&mut self, &can_fail);
        let tests = subqueries_of_tests(&self);
        test_ahead(&mut self, vec![], &can_fail);
        self.rewrite(&mut |mut node| {
            if let Plan::Limit { count: Expr::Literal(Value::Int(0), _), .. } = node {
                return Ok(Plan::Values { columns: node.columns(), rows: vec![] });
            }
            let fails_in_join = node.failing_subquery();
            if let (Some(fails_in_join), Plan::Join { left, right, on, .. }) = (fails_in_join, &mut node) {
                let asking = if tests.contains(&right.columns()) {
                    at_least_the_rows(prune(left.clone().keep(vec![])))
                } else {
                    *left.clone()
                };
                let if_unasked = if_empty(asking, &mut fresh)?;
                if if_unasked.may_be_a_gate() {
                    let mut gated = right.clone();
                    gated.walk_mut(&mut guard_failing_conditions);
                    sift(&mut gated, left, on, fails_in_join, &mut fresh);
                    gated.put_gates(fails_in_join, &Expr::can_fail, &mut || Ok(if_unasked.renumbered(&mut fresh)))?;
                    if operators(&gated) <= operators(right) + GROWTH_OPERATORS_MAX {
                        *right = gated;
                    }
                }
            }
            Ok(node)
        })
    }

    /// The plan without its gates, which decide only whether it fails.
    pub fn without_gates(mut self) -> Plan {
        self.walk_mut(&mut |node| {
            while is_gate(node) {
                *node = node.inputs_mut().remove(0).take();
            }
        });
        self
    }

    /// If it joins a subquery that can fail: whether it can in the join's own conditions.
    fn failing_subquery(&self) -> Option<bool> {
        let Plan::Join { kind, left, right, on } = self else { return None };
        // A domain is the outer rows. A gate in it would compute what it is joined to, which is yet to be sieved.
        if *kind == JoinKind::Inner && on.is_empty() && is_domain(right) && left.can_fail() {
            return None;
        }
        if joins_a_check(self) || (!is_subquery(*kind, right) && !is_lateral(*kind, right, on)) {
            return None;
        }
        let own = right.columns();
        let fails_on_own = |part: &Expr| part.call_can_fail() && part.columns().iter().all(|read| own.contains(read));
        let fails_in_join = on.iter().any(|condition| condition.contains(&fails_on_own));
        (fails_in_join || right.can_fail()).then_some(fails_in_join)
    }

    /// Whether it is small enough to be copied into each gate.
    pub fn may_be_a_gate(&self) -> bool {
        operators(self) <= GATE_OPERATORS_MAX
    }

    /// Gates the inputs of the operators with an expression that `fails`, and the plan itself if that `is_needed`.
    /// Tells whether the plan then has no rows whenever `if_unasked` has one.
    pub fn put_gates(
        &mut self,
        is_needed: bool,
        fails: &dyn Fn(&Expr) -> bool,
        if_unasked: &mut dyn FnMut() -> Result<Plan>,
    ) -> Result<bool> {
        let fails_here = self.operator_can_fail(fails);
        let inputs = self.inputs_mut().into_iter().map(|input| input.put_gates(fails_here, fails, if_unasked));
        let inputs = inputs.collect::<Result<Vec<bool>>>()?;
        let is_gated = match self {
            Plan::Aggregate { keys, .. } if keys.is_empty() => false,
            Plan::Union { .. } | Plan::Join { kind: JoinKind::Full, .. } => !inputs.contains(&false),
            Plan::Recursion { recursion, .. } if !recursion.needs_a_seed() => false,
            _ => inputs.first() == Some(&true),
        };
        if is_needed && !is_gated {
            *self = self.take().join(JoinKind::Anti, if_unasked()?, vec![]);
        }
        Ok(is_gated || is_needed)
    }
}

/// Has a filter test what can fail only on rows that pass the rest, wherever the optimiser moves it. An equality of two
/// columns' values is left to be a join's key.
fn guard_failing_conditions(plan: &mut Plan) {
    let Plan::Filter { conditions, .. } = plan else { return };
    let safe: Vec<_> = conditions.iter().filter(|condition| !condition.can_fail()).cloned().collect();
    for condition in conditions.iter_mut().filter(|condition| condition.can_fail() && !safe.is_empty()) {
        let may_be_a_key = matches!(condition, Expr::Call { function: Function::Equal, args, .. }
            if args.iter().all(|side| !side.columns().is_empty()));
        if !may_be_a_key {
            let args = vec![Expr::all(safe.clone()), condition.clone(), false.into()];
            *condition = Expr::Call { function: Function::Case, args, ty: Type::Bool };
        }
    }
}
