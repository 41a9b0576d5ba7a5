//! Runs whose values all change by one factor.
//!
//! Under `sum(seconds * rate)` by customer and day, a new rate multiplies each of a customer's days alike. Whichever day
//! was dearest still is, and its new charge is the old one times the new rate over the old. So a run's stored *best*
//! (`ranking`) can be brought up to date without reading the run:
//!
//! ```text
//! customer   best    rate before   rate now    best now
//!        1   40.00         0.002      0.003       60.00
//!        2   90.00         0.005      0.005       90.00
//!        3   10.00         0.002      (two)           ?    its run has to be recomputed
//! ```
//!
//! That takes a join of which only the other side changes, just one partner for the run before and now, and
//! a factor above zero. The quotient is exact: it is a value of the best's own type, and PostgreSQL's division keeps at
//! least the places of its dividend.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{JoinKind, Plan};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type};

use super::Corrector;
use super::ranking::Bests;
use super::runs::{equal_columns, sources_of};
use crate::build::{choose, is_true, name, not, only_if, same};

/// The side of a join that decides by how much each run's values change.
pub(super) struct Scaling {
    /// A row for each partner of each run. If some rows of a run have none, there may be a padded row for those.
    side: Plan,
    /// Its column with the run's key, the one that is true unless it is padded, and the partner's own.
    key: Column,
    is_there: Column,
    own: Vec<Column>,
    /// The columns that depend on the partner. Some are a product of what does not and of a factor, which is an
    /// expression over the partner.
    factors: BTreeMap<Column, Option<Expr>>,
}

impl Scaling {
    /// The factor of one of the plan's columns, if it has one and the plan's type for it fixes its places.
    pub fn factor(&self, column: Column) -> Option<&Expr> {
        let is_decimal = |ty: Type| matches!(ty, Type::Decimal { .. }) || ty.is_integer();
        self.factors.get(&column)?.as_ref().filter(|factor| is_decimal(factor.ty()) && is_decimal(column.ty))
    }

    fn affects(&self, expr: &Expr) -> bool {
        expr.columns().iter().any(|column| self.factors.contains_key(column))
    }

    fn factor_of(&self, expr: &Expr) -> Option<Expr> {
        match (expr, expr.args()) {
            _ if expr.columns().iter().all(|column| self.own.contains(column)) => Some(expr.clone()),
            (Expr::Column(column), _) => self.factors.get(column)?.clone(),
            (Expr::Call { function: Function::Multiply, ty, .. }, [a, b]) if ty.is_numeric() => {
                match (self.affects(a), self.affects(b)) {
                    (true, true) => Expr::call(Function::Multiply, vec![self.factor_of(a)?, self.factor_of(b)?]).ok(),
                    (true, false) => self.factor_of(a),
                    (false, _) => self.factor_of(b),
                }
            }
            _ => None,
        }
    }

    /// Notes a column that is computed from this value, and is proportional to it or not. None if a changed value could
    /// fail, since runs that are not recomputed would keep that secret.
    fn define(&mut self, column: Column, value: &Expr, is_proportional: bool) -> Option<()> {
        if self.affects(value) {
            // A product of decimals cannot fail, and its other factors are as they were.
            let factor = self.factor_of(value);
            (!factor.as_ref().unwrap_or(value).can_fail()).then_some(())?;
            self.factors.insert(column, factor.filter(|_| is_proportional));
        }
        Some(())
    }
}

impl Corrector<'_> {
    /// None unless the scenario acts only on the side of a join that lacks this key, and that side decides no more than values.
    pub(super) fn scaling(&mut self, plan: &Plan, key: Column) -> Option<Scaling> {
        let [(0, below)] = sources_of(plan, key)?[..] else { return None };
        if let Plan::Join { kind: JoinKind::Inner, left, right, on } = plan {
            return (!self.acts_in(left) && !on.iter().any(Expr::can_fail))
                .then(|| self.by_partners(left, right, on, key));
        }
        let mut scaling = self.scaling(plan.inputs()[0], below)?;
        match plan {
            Plan::Keep { .. } => {}
            Plan::Extend { column, value, .. } => scaling.define(*column, value, true)?,
            Plan::Filter { conditions, .. } if !conditions.iter().any(|condition| scaling.affects(condition)) => {}
            Plan::Aggregate { keys, aggregates, .. } if !keys.iter().any(|key| scaling.factors.contains_key(key)) => {
                for (column, aggregate) in aggregates {
                    scaling.define(*column, &aggregate.argument, aggregate.fold != Fold::Count)?;
                }
            }
            _ => return None,
        }
        Some(scaling)
    }

    /// Of a join whose left side has the runs.
    fn by_partners(&mut self, left: &Plan, right: &Plan, on: &[Expr], key: Column) -> Scaling {
        let mut factors: BTreeMap<_, _> = right.columns().into_iter().map(|own| (own, Some(own.into()))).collect();
        let own = right.columns();
        let is_there = self.fresh.column(Type::Bool);
        let side = right.clone().extend(is_there, true.into());
        if let ([(ours, theirs)], 1) = (&equal_columns(left, on)[..], on.len())
            && (*ours, ours.ty) == (key, theirs.ty)
        {
            factors.remove(theirs);
            return Scaling { side, key: *theirs, is_there, own, factors };
        }
        // Otherwise the runs themselves have to tell by which values they find their partners.
        let read: BTreeSet<Column> = on.iter().flat_map(Expr::columns).chain([key]).collect();
        let values = left.clone().aggregate(read.into_iter().filter(|read| !own.contains(read)).collect(), vec![]);
        Scaling { side: values.join(JoinKind::Left, side, on.to_vec()), key, is_there, own, factors }
    }

    /// The bests as they are now, of all runs that have a partner. The further column is true where that is not known.
    pub(super) fn scaled(&mut self, stored: Bests, scaling: &Scaling, factor: &Expr) -> Result<(Bests, Column)> {
        let factor = &only_if(scaling.is_there.into(), factor.clone());
        let (now, [key, partners_now, factor_now]) = self.partners(scaling.side.clone(), scaling.key, factor)?;
        let (before, [key_before, partners_before, factor_before]) =
            self.partners(self.as_before(&scaling.side), scaling.key, factor)?;
        let mut rows = now.join(JoinKind::Left, before, vec![same(key.into(), key_before.into())]).join(
            JoinKind::Left,
            stored.rows,
            vec![same(key.into(), stored.key.into())],
        );

        let compared = |function, column: Column, to| Expr::call(function, vec![column.into(), Expr::integer(to)]);
        let stays = Expr::call(Function::Equal, vec![factor_now.into(), factor_before.into()])?;
        let are_positive =
            [compared(Function::Greater, factor_now, 0)?, compared(Function::Greater, factor_before, 0)?];
        let are_positive = name(&mut rows, Expr::all(are_positive), &mut self.fresh);
        let is_known = is_true(Expr::all([
            compared(Function::Equal, partners_now, 1)?,
            compared(Function::Equal, partners_before, 1)?,
            Expr::any([stays, are_positive.into()]),
        ]));
        let is_unknown = name(&mut rows, not(is_known), &mut self.fresh);

        let one = Expr::integer(1).cast(factor.ty())?;
        let or_one = |factor: Column| choose(are_positive.into(), factor.into(), one.clone());
        let best = only_if(not(is_unknown.into()), stored.best.into()).cast(stored.best.ty.as_numeric())?;
        let product = Expr::call(Function::Multiply, vec![best, or_one(factor_now)])?;
        let best = Expr::call(Function::Divide, vec![product, or_one(factor_before)])?.cast(stored.best.ty)?;
        let best = name(&mut rows, best, &mut self.fresh);
        Ok((Bests { rows, key, best, has_null: stored.has_null }, is_unknown))
    }

    /// For each key of the side, how many rows it has, and the factor of one.
    fn partners(&mut self, side: Plan, key: Column, factor: &Expr) -> Result<(Plan, [Column; 3])> {
        let aggregates = [Aggregate::count_rows(), Aggregate::new(Fold::Max, factor.clone(), false)?];
        let aggregates = aggregates.map(|aggregate| (self.fresh.column(aggregate.ty), aggregate));
        let plan = side.aggregate(vec![key], aggregates.into()).renumbered(&mut self.fresh);
        let columns = plan.columns().try_into().expect("it has a key and two aggregates");
        Ok((plan, columns))
    }
}
