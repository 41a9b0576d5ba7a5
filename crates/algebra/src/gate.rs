//! Keeping a subquery that no row asks for from raising an error.
//!
//! PostgreSQL runs a subquery when a row first needs its value. Here it is the right side of a join, which is computed
//! first. A *gate* is an anti join, without conditions, to a plan that has a row if no row asks. It stands before all
//! that can fail in the subquery, and the optimiser moves nothing that can fail past a filter which reads no column.
//!
//! A gate reads the outer rows a second time. So unless `CASE` or the like shows that a subquery is not always meant to
//! run, a plan first runs without any, and only if it fails on its data is it run again [with gates](Plan::gated).

use exact::{Aggregate, Expr, Function, OrderedSet, Result, Type, WindowFunction};

use crate::{Fresh, JoinKind, Plan, prune};

/// A gate is a copy of the outer rows, with the gates of earlier subqueries, so their size can double with each.
const GATE_OPERATORS_MAX: usize = 400;

impl Plan {
    /// Whether, as it was bound, it has a subquery that can fail on its own rows.
    pub fn has_failing_subquery(&self) -> bool {
        self.contains(&|node| node.failing_subquery().is_some())
    }

    /// The same rows, with a gate in each such subquery.
    pub fn gated(self) -> Result<Plan> {
        let mut fresh = Fresh::after([&self]);
        self.rewrite(&mut |mut node| {
            let fails_in_join = node.failing_subquery();
            if let (Some(fails_in_join), Plan::Join { left, right, .. }) = (fails_in_join, &mut node) {
                let rows = fresh.column(Type::Int8);
                let counted = left.as_ref().clone().aggregate(vec![], vec![(rows, Aggregate::count_rows())]);
                let is_none = Expr::call(Function::Equal, vec![rows.into(), Expr::integer(0)])?;
                let if_unasked = prune(counted.filter(vec![is_none]).keep(vec![]));
                if if_unasked.may_be_a_gate() {
                    right.put_gates(fails_in_join, &Expr::can_fail, &mut || Ok(if_unasked.renumbered(&mut fresh)))?;
                }
            }
            Ok(node)
        })
    }

    /// If it joins a subquery that can fail: whether it can in the join's own conditions.
    fn failing_subquery(&self) -> Option<bool> {
        let Plan::Join { kind, right, on, .. } = self else { return None };
        let is_scalar = *kind != JoinKind::Full && matches!(**right, Plan::Aggregate { .. });
        if !is_scalar && !kind.is_existence_test() {
            return None;
        }
        let own = right.columns();
        let fails_on_own = |part: &Expr| part.call_can_fail() && part.columns().iter().all(|read| own.contains(read));
        let fails_in_join = on.iter().any(|condition| condition.contains(&fails_on_own));
        let fails_within =
            right.contains(&|node| node.rejects_some_arguments() || node.exprs().into_iter().any(Expr::can_fail));
        (fails_in_join || fails_within).then_some(fails_in_join)
    }

    /// Whether the operator can fail though none of its expressions can: on a step, a count or a fraction from a row.
    pub fn rejects_some_arguments(&self) -> bool {
        use OrderedSet::{PercentileCont, PercentileDisc};
        let is_open = |argument: &Expr| !argument.columns().is_empty();
        match self {
            Plan::Series { series, .. } => is_open(&series.step),
            Plan::Window { window, .. } => window.calls.iter().any(|(_, call)| match call.function {
                WindowFunction::Ntile => is_open(&call.arguments[0]),
                WindowFunction::NthValue | WindowFunction::OrderedSet(PercentileCont | PercentileDisc) => {
                    is_open(&call.arguments[1])
                }
                _ => false,
            }),
            _ => false,
        }
    }

    /// Whether it is small enough to be copied into each gate.
    pub fn may_be_a_gate(&self) -> bool {
        let mut operators = 0;
        self.walk(&mut |_| operators += 1);
        operators <= GATE_OPERATORS_MAX
    }

    /// Gates the inputs of the operators with an expression that `fails`, and the plan itself if that `is_needed`.
    /// Tells whether the plan then has no rows whenever `if_unasked` has one.
    pub fn put_gates(
        &mut self,
        is_needed: bool,
        fails: &dyn Fn(&Expr) -> bool,
        if_unasked: &mut dyn FnMut() -> Result<Plan>,
    ) -> Result<bool> {
        let fails_here = self.rejects_some_arguments() || self.exprs().into_iter().any(fails);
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
