//! Sparing a subquery the outer rows that a later condition drops.
//!
//! ```sql
//! SELECT … FROM calls c CROSS JOIN LATERAL (SELECT … WHERE c.dialled LIKE … LIMIT 1) r WHERE c.day = '2026-01-05'
//! ```
//!
//! The subquery's [domain](super::domain) is a copy of the calls, made before `WHERE` was known. So once the whole query is bound, each
//! condition on the outer rows is repeated on their copy.

use std::collections::BTreeMap;

use algebra::{JoinKind, Plan};
use exact::{Column, Columns, Expr};

use crate::build::PlanBuilder;
use crate::build::expr::{split_conjuncts, substitute};
use crate::build::repeatable::unsteady_columns;

impl PlanBuilder {
    /// Narrows the domains in a plan, of whose rows only those are read that meet the conditions `above`.
    pub(in crate::build) fn narrow_domains(&mut self, plan: &mut Plan, mut above: Vec<Expr>) {
        let add = |above: &mut Vec<Expr>, conditions: &[Expr]| {
            conditions.iter().for_each(|condition| split_conjuncts(condition.clone(), above));
            above.retain(|it| !it.can_fail() && !it.has_parameter() && !it.columns().is_empty());
        };
        match plan {
            Plan::Filter { conditions, .. } => add(&mut above, conditions),
            Plan::Extend { column, value: same @ Expr::Column(_), .. } => {
                above
                    .iter_mut()
                    .for_each(|condition| substitute(condition, &BTreeMap::from([(*column, same.clone())])));
            }
            Plan::Extend { .. } | Plan::Keep { .. } | Plan::Sort { .. } => {}
            Plan::Join { kind, left, right, on } if *kind != JoinKind::Full => {
                if *kind == JoinKind::Inner {
                    add(&mut above, on);
                }
                self.repeat_on_copies(left, right, &above);
                self.narrow_domains(right, if *kind == JoinKind::Inner { above.clone() } else { vec![] });
                return self.narrow_domains(left, above);
            }
            _ => above.clear(),
        }
        plan.inputs_mut().into_iter().for_each(|input| self.narrow_domains(input, above.clone()));
    }

    fn repeat_on_copies(&mut self, outer: &Plan, subquery: &mut Plan, conditions: &[Expr]) {
        // A second copy of such rows might go the other way.
        let may_differ =
            || !unsteady_columns(outer).is_empty() || outer.contains(&|it| matches!(it, Plan::Limit { .. }));
        if conditions.is_empty() || may_differ() {
            return;
        }
        let (own, mut seen) = (Columns::from_iter(outer.columns()), Columns::new());
        subquery.walk_mut(&mut |node| {
            // Groups further up have the same key.
            let Plan::Aggregate { input, keys, .. } = node else { return };
            let Some(copies) = keys.first().filter(|key| seen.insert(**key)).and_then(|key| self.domains.get(key))
            else {
                return;
            };
            let copied = Columns::from_iter(input.columns());
            let is_at_hand = |(original, copy): &&(Column, Column)| own.contains(original) && copied.contains(copy);
            let copies = BTreeMap::from_iter(
                copies.iter().filter(is_at_hand).map(|(original, copy)| (*original, Expr::from(*copy))),
            );
            let known = conditions.iter().filter(|it| it.columns().iter().all(|column| copies.contains_key(column)));
            let mut repeated = Vec::from_iter(known.cloned());
            repeated.iter_mut().for_each(|condition| substitute(condition, &copies));
            **input = input.take().narrowed(repeated, &mut self.fresh);
        });
    }
}
