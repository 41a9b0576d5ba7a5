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
//! A conjunct that reads no column, such as an `EXISTS` without correlation, is a *one-time test*: PostgreSQL makes it
//! before it reads any row. So its subquery is asked for whenever the tests before it pass, rows or no rows.

use exact::{Aggregate, Expr, Function, Result, Type, Value};

use crate::one_time::{begins_all_branches, is_one_query, may_be_seen_empty, test_first};
use crate::optimize::test_ahead;
use crate::sieve::{identical, sift};
use crate::{Fresh, JoinKind, Plan, prune};

/// A gate is a copy of the outer rows, with the gates of earlier subqueries, so their size can double with each.
const GATE_OPERATORS_MAX: usize = 400;
/// What can fail in a gate or a sieve is gated in its turn by each subquery around it, so their numbers multiply. A subquery
/// that would grow by more operators than this is left as it is.
const GROWTH_OPERATORS_MAX: usize = 4_000;

/// A conjunct that reads one subquery and nothing else.
#[derive(Clone, Copy)]
struct OneTimeTest<'p> {
    /// The subquery's.
    join: &'p Plan,
    /// What is asked of its value, unless the join itself drops the rows.
    conditions: &'p [Expr],
}

impl<'p> OneTimeTest<'p> {
    fn at(node: &'p Plan) -> Option<OneTimeTest<'p>> {
        let (join, conditions) = match node {
            Plan::Join { kind: JoinKind::Semi | JoinKind::Anti, .. } => (node, &[][..]),
            Plan::Filter { input, conditions } if is_joined_to_a_total(input) => (&**input, &conditions[..]),
            _ => return None,
        };
        let Plan::Join { right, on, .. } = join else { return None };
        let own = right.columns();
        let reads_only_own = |condition: &Expr| condition.columns().iter().all(|read| own.contains(read));
        let is_test = !own.is_empty() && on.iter().chain(conditions).all(reads_only_own);
        is_test.then_some(OneTimeTest { join, conditions })
    }
}

fn is_joined_to_a_total(plan: &Plan) -> bool {
    matches!(plan, Plan::Join { kind: JoinKind::Inner, right, .. }
        if matches!(&**right, Plan::Aggregate { keys, .. } if keys.is_empty()))
}

fn operators(plan: &Plan) -> usize {
    let mut operators = 0;
    plan.walk(&mut |_| operators += 1);
    operators
}

fn asks_for_rows(count: &Expr) -> bool {
    matches!(count.literal(), Some(Value::Null | Value::Int(1..)))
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
    /// Whether, as it was bound, it has a subquery that can fail on its own rows, and that may not be asked for.
    pub fn has_failing_subquery(&self) -> bool {
        let firsts: Vec<_> = self.branches(false).into_iter().filter_map(|it| it.one_time_tests().pop()).collect();
        let is_first = |node: &Plan| firsts.iter().any(|first| std::ptr::eq(first.join, node));
        self.contains(&|node| node.failing_subquery().is_some() && !is_first(node))
    }

    /// The same rows, with a gate in each such subquery.
    pub fn gated(mut self) -> Result<Plan> {
        let mut fresh = Fresh::after([&self]);
        let can_fail = |node: &Plan| node.failing_subquery().is_some();
        test_first(&mut self, &can_fail);
        // Each is known again by its subquery's columns, and tells whether it is the first of its query.
        let mut tests = Vec::new();
        for own in self.branches(false).into_iter().rev().map(Plan::one_time_tests) {
            for (place, test) in own.iter().enumerate() {
                tests.push((test.join.inputs()[1].columns(), test.conditions.to_vec(), place + 1 == own.len()));
            }
        }
        test_ahead(&mut self, vec![], &can_fail);
        // It has a row if the one-time tests so far pass.
        let mut passed = Plan::unit();
        self.rewrite(&mut |mut node| {
            if let Plan::Limit { count: Expr::Literal(Value::Int(0), _), .. } = node {
                return Ok(Plan::Values { columns: node.columns(), rows: vec![] });
            }
            let test = tests.pop_if(|(own, ..)| matches!(&node, Plan::Join { right, .. } if right.columns() == *own));
            if let Some((.., true)) = test {
                passed = Plan::unit();
            }
            let fails_in_join = node.failing_subquery();
            if let (Some(fails_in_join), Plan::Join { left, right, on, .. }) = (fails_in_join, &mut node) {
                let rows = fresh.column(Type::Int8);
                let asking = if test.is_some() { &passed } else { &**left };
                let counted = asking.clone().aggregate(vec![], vec![(rows, Aggregate::count_rows())]);
                let is_none = Expr::call(Function::Equal, vec![rows.into(), Expr::integer(0)])?;
                let if_unasked = prune(counted.filter(vec![is_none]).keep(vec![]));
                if if_unasked.may_be_a_gate() {
                    let mut gated = right.clone();
                    gated.walk_mut(&mut guard_failing_conditions);
                    sift(&mut gated, asking, on, fails_in_join, &mut fresh);
                    gated.put_gates(fails_in_join, &Expr::can_fail, &mut || Ok(if_unasked.renumbered(&mut fresh)))?;
                    if operators(&gated) <= operators(right) + GROWTH_OPERATORS_MAX {
                        *right = gated;
                    }
                }
            }
            if let (Some((_, conditions, _)), Plan::Join { kind, right, on, .. }) = (test, &node) {
                passed = passed.take().join(*kind, right.as_ref().clone(), on.clone()).filter(conditions);
            }
            Ok(node)
        })
    }

    /// The plan without its gates, which decide only whether it fails.
    pub fn without_gates(mut self) -> Plan {
        self.walk_mut(&mut |node| {
            while let Plan::Join { kind: JoinKind::Anti, left, right, on } = node
                && on.is_empty()
                && right.columns().is_empty()
                && gives_groups(right)
            {
                *node = left.take();
            }
        });
        self
    }

    /// The branches of its outermost set operations that are sure to be run, or else all of it. A limit may be reached
    /// in the first, unless their rows are sorted or grouped, and a condition may rule one out while the query is
    /// planned.
    fn branches(&self, is_limited: bool) -> Vec<&Plan> {
        match self {
            Plan::Union { inputs, .. } => {
                let sure = inputs.iter().take(if is_limited { 1 } else { inputs.len() });
                sure.flat_map(|input| input.branches(is_limited)).collect()
            }
            Plan::Limit { input, count, .. } if asks_for_rows(count) => input.branches(true),
            Plan::Filter { input, .. } if self.tests_only_aggregates() && !may_be_seen_empty(input) => {
                input.branches(is_limited)
            }
            Plan::Sort { input, keys }
                if is_limited
                    && keys.first().is_some_and(|key| begins_all_branches(input, key.column))
                    && !may_be_seen_empty(input) =>
            {
                input.branches(false)
            }
            Plan::Aggregate { input, keys, .. }
                if is_limited
                    && (keys.is_empty() || keys.iter().any(|key| begins_all_branches(input, *key)))
                    && !may_be_seen_empty(input) =>
            {
                input.branches(false)
            }
            Plan::Keep { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Sort { input, .. }
            | Plan::Aggregate { input, .. }
            | Plan::Window { input, .. } => input.branches(is_limited),
            _ => vec![self],
        }
    }

    /// The one-time tests of the outermost query that has any, if that query is sure to be run. The last comes first.
    /// Those that may come after a test of another form are left out, since only the outer rows tell whether that passed.
    fn one_time_tests(&self) -> Vec<OneTimeTest<'_>> {
        let (mut tests, mut node) = (Vec::new(), self);
        loop {
            if let Some(test) = OneTimeTest::at(node) {
                tests.push(test);
                node = test.join.inputs()[0];
                continue;
            }
            node = match node {
                Plan::Filter { conditions, .. } if conditions.iter().any(|it| it.columns().is_empty()) => return vec![],
                Plan::Filter { input, .. } => input,
                Plan::Join { kind, left, right, .. } if is_subquery(*kind, right) => {
                    if may_be_tested_once(node) || right.contains(&may_be_tested_once) {
                        tests.clear();
                    }
                    left
                }
                // In `HAVING`, PostgreSQL may make the test for each group.
                _ if !tests.is_empty() => {
                    return if gives_groups(node) || node.contains(&may_be_tested_once) { vec![] } else { tests };
                }
                // PostgreSQL makes the tests of the subqueries that it pulls up before it joins any rows.
                Plan::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, .. }
                    if !may_be_tested_once(node) && is_one_query(self) =>
                {
                    match [left, right].map(|side| side.contains(&may_be_tested_once)) {
                        [true, false] => left,
                        [false, true] if *kind == JoinKind::Inner => right,
                        _ => return tests,
                    }
                }
                Plan::Limit { input, count, .. } if asks_for_rows(count) => input,
                Plan::Keep { .. }
                | Plan::Extend { .. }
                | Plan::Sort { .. }
                | Plan::Aggregate { .. }
                | Plan::Window { .. } => node.inputs()[0],
                _ => return tests,
            };
        }
    }

    /// If it joins a subquery that can fail: whether it can in the join's own conditions.
    fn failing_subquery(&self) -> Option<bool> {
        let Plan::Join { kind, left, right, on } = self else { return None };
        // A domain is the outer rows. A gate in it would compute what it is joined to, which is yet to be sieved.
        if *kind == JoinKind::Inner && on.is_empty() && is_domain(right) && left.can_fail() {
            return None;
        }
        if !is_subquery(*kind, right) && !is_lateral(*kind, right, on) {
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
