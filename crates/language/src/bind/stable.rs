//! Which expressions PostgreSQL has made constants of by the time that it looks for the keys of `ROLLUP`.
//!
//! A set that lacks a key makes it NULL inside other expressions too, unless it has become a constant. It has not if it
//! is *stable*: if it may depend on the clock or on a setting. We compute some of those as they are bound, `now()` among
//! them. So among grouping sets they are *held*: each stands in a cast to its own type, which is folded away later.
//!
//! They are also held in a statement whose constants have failed without that, since PostgreSQL computes a stable
//! expression only for a row, and in the query of a [new table](super::folded_case).
//! Any other keeps its literals, and so the plan that a capture may have stored. It is bound with them held too, only for the errors.

use algebra::Plan;
use exact::{Column, Expr, Function, Result};

use super::Binder;
use super::scope::{Clause, GROUP_KEYS, GROUPING_ARGUMENT};

impl Binder<'_> {
    /// A value that is stable in PostgreSQL, in a form that shows this where it matters.
    pub(super) fn held(&self, value: Expr) -> Expr {
        self.has_stable_values.set(true);
        match self.holds_stable_values || self.may_be_key_of_sets() {
            true => Expr::Call { function: Function::Cast, ty: value.ty(), args: vec![value] },
            false => value,
        }
    }

    /// Binds a whole statement, and does so again with its stable values held if a constant fails.
    pub(super) fn with_stable_values_held_if_needed<T>(&mut self, bind: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        let (typing, first_switch) = (self.typing.clone(), self.subqueries.first_switch);
        match bind(self) {
            Err(error) if error.code.as_str().starts_with("22") && self.has_stable_values.get() => {
                self.start_again(typing, first_switch);
                self.holds_stable_values = true;
                let bound = bind(self);
                self.holds_stable_values = false;
                bound.map_err(|_| error)
            }
            // A stable condition has been folded, with the constants that it guards. PostgreSQL computes those first.
            Ok(bound) if self.has_stable_values.get() && !self.typing.describing && !self.switches.is_relaxing() => {
                let mut holding = Binder { typing, holds_stable_values: true, ..self.another() };
                holding.typing.folds_as_planned = true;
                match bind(&mut holding) {
                    Err(error) if error.code.as_str().starts_with("22") => Err(error),
                    _ => Ok(bound),
                }
            }
            bound => bound,
        }
    }

    /// Whether what is being bound is a key of grouping sets, or will be looked for among such keys.
    pub(super) fn may_be_key_of_sets(&self) -> bool {
        let level = self.scopes.levels.last();
        level.is_some_and(|level| {
            level.has_grouping_sets && matches!(level.clause, Clause::Result | GROUP_KEYS | GROUPING_ARGUMENT)
        })
    }
}

/// Whether PostgreSQL makes a constant of it.
pub(super) fn is_computed_when_planned(expr: &Expr) -> bool {
    let mut expr = expr.clone();
    expr.replace(&mut |part| part.is_stable_call().then(|| Column { id: 0, ty: part.ty() }.into()));
    expr.clone().simplify().unwrap_or(expr).columns().is_empty()
}

/// Raises the errors of the constants that PostgreSQL's planner computes, whatever stable conditions guard them.
pub(super) fn check_planned_constants(plan: &Plan) -> Result<()> {
    let mut exprs = Vec::new();
    plan.walk(&mut |node| match node {
        // As one conjunction, so that a false conjunct spares those after it.
        Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } => {
            exprs.push(Expr::all(conditions.clone()))
        }
        _ => exprs.extend(node.exprs().into_iter().cloned()),
    });
    exprs.into_iter().try_for_each(|expr| expr.simplify_as_planned().map(drop))
}
