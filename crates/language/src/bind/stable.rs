//! Which expressions PostgreSQL has made constants of by the time that it looks for the keys of `ROLLUP`.
//!
//! A set that lacks a key makes it NULL inside other expressions too, unless it has become a constant. It has not if it
//! is *stable*: if it may depend on the clock or on a setting. We compute some of those as they are bound, `now()` among
//! them. So among grouping sets they are *held*: each stands in a cast to its own type, which is folded away later.

use exact::{Column, Expr, Function};

use super::Binder;
use super::scope::{Clause, GROUP_KEYS, GROUPING_ARGUMENT};

impl Binder<'_> {
    /// A value that is stable in PostgreSQL, in a form that shows this where it matters.
    pub(super) fn held(&self, value: Expr) -> Expr {
        self.folded_cases.iter().for_each(|folded| folded.stable_values.set(folded.stable_values.get() + 1));
        match self.may_be_key_of_sets() {
            true => Expr::Call { function: Function::Cast, ty: value.ty(), args: vec![value] },
            false => value,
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
