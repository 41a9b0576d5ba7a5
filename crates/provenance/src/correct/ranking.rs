//! The first rows of a ranking, when few runs change.
//!
//! Under `ORDER BY … LIMIT k` there may be as many groups as terms, and storing them would gain nothing. The capture keeps
//! only each run's *best* value of the first sort key. Take the k best of the runs that a scenario leaves alone: each has
//! a row at least that good, so no other unchanged run can reach the first k. Those, and the changed ones, are recomputed.

use algebra::{Fresh, JoinKind, Plan, SortKey, Source};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};
use serde::{Deserialize, Serialize};

use super::Corrector;
use super::runs::{Keys, is_run_key};
use crate::build::{is_null, not};
use crate::estimate::Estimates;
use crate::registry::Registry;

/// There must be this many runs for each row that is asked for, and this many terms in each run.
const RUNS_A_ROW_MIN: u64 = 16;
const TERMS_A_RUN_MIN: u64 = 8;
/// Scaling one run's best costs as much as recomputing this many terms.
const TERMS_A_SCALED_BEST: u64 = 10;

/// A table of terms that holds the first rows of a ranking, and the table with the best value in each of its runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ranking {
    pub ranked: u32,
    /// Has the run's key, its best value, and whether it has a NULL.
    pub bests: u32,
    /// The place of the runs' key among the columns that are sorted.
    pub key: usize,
}

/// A row for each run, and what its columns tell.
pub(super) struct Bests {
    pub rows: Plan,
    pub key: Column,
    pub best: Column,
    pub has_null: Column,
}

impl Bests {
    fn scan(id: u32, key_type: Type, best_type: Type, fresh: &mut Fresh) -> Bests {
        let columns @ [key, best, has_null] = [key_type, best_type, Type::Bool].map(|ty| fresh.column(ty));
        let rows = Plan::Scan { source: Source::Terms(id), columns: columns.into_iter().enumerate().collect() };
        Bests { rows, key, best, has_null }
    }
}

/// The parts of `ORDER BY … LIMIT`.
struct FirstRows<'p> {
    rows: &'p mut Plan,
    order: SortKey,
    /// With those that an `OFFSET` skips.
    count: i64,
}

impl<'p> FirstRows<'p> {
    fn of(plan: &'p mut Plan) -> Option<FirstRows<'p>> {
        let number = |expr: &Expr| match expr.literal()? {
            Value::Int(number @ 0..) => Some(*number),
            _ => None,
        };
        match plan {
            Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Sort { input, .. } => FirstRows::of(input),
            Plan::Limit { input, offset, count } => {
                let skipped = if offset.literal() == Some(&Value::Null) { 0 } else { number(offset)? };
                let count = number(count)?.checked_add(skipped)?;
                let Plan::Sort { input: rows, keys } = &mut **input else { return None };
                Some(FirstRows { rows, order: *keys.first()?, count })
            }
            _ => None,
        }
    }

    /// The aggregates for the best of some values, and for the worst.
    fn best_and_worst(&self) -> [Fold; 2] {
        if self.order.descending { [Fold::Max, Fold::Min] } else { [Fold::Min, Fold::Max] }
    }
}

impl Ranking {
    /// The runs' key and the definition of their bests, if these terms are the first rows of a ranking that has runs.
    pub fn bests_for(id: u32, registry: &Registry, thresholds: algebra::Thresholds) -> Result<Option<(usize, Plan)>> {
        let mut definition = registry.get(id).definition.clone();
        let mut fresh = Fresh::after([&definition]);
        let Some(first) = FirstRows::of(&mut definition) else { return Ok(None) };
        let estimates = Estimates::of(first.rows, registry);
        let fewest = (first.count as u64).saturating_mul(thresholds.shrink(RUNS_A_ROW_MIN) - 1);
        let most = registry.terms_read(first.rows) / thresholds.shrink(TERMS_A_RUN_MIN);
        let runs = |column: &Column| estimates.column(*column).distinct as u64;
        let keys = first.rows.columns().into_iter().enumerate();
        let keys =
            keys.filter(|(_, key)| (fewest..=most).contains(&runs(key)) && is_run_key(first.rows, *key, registry));
        let Some((place, key)) = keys.max_by_key(|(_, key)| runs(key)) else { return Ok(None) };

        let value = Expr::from(first.order.column);
        let best = Aggregate::new(first.best_and_worst()[0], value.clone(), false)?;
        let has_null = Aggregate::new(Fold::Max, is_null(value), false)?;
        let aggregates = vec![(fresh.column(best.ty), best), (fresh.column(Type::Bool), has_null)];
        Ok(Some((place, first.rows.take().aggregate(vec![key], aggregates))))
    }
}

impl Corrector<'_> {
    /// The rows of the terms `id`, which have this definition, if they are a ranking of which few runs change.
    pub(super) fn ranked(&mut self, id: u32, definition: &Plan) -> Result<Option<Plan>> {
        let Some(ranking) = self.rankings.iter().find(|ranking| ranking.ranked == id) else {
            return Ok(None);
        };
        let mut plan = self.expanded(definition)?;
        let Some(first) = FirstRows::of(&mut plan) else { return Ok(None) };
        let key = first.rows.columns()[ranking.key];
        if !is_run_key(first.rows, key, self.registry) {
            return Ok(None);
        }
        let changed = self.changed_runs(first.rows, key);
        let runs = self.registry.statistics(ranking.bests).rows.max(1) as f64;
        let terms = self.registry.terms_read(first.rows) as f64;
        let share = changed.as_ref().map_or(1.0, |changed| changed.share);
        let pays = share * terms >= self.context.thresholds.shrink(TERMS_A_SCALED_BEST) as f64 * runs;
        let scaling = self.scaling(first.rows, key).filter(|_| pays);
        let stored =
            |corrector: &mut Self| Bests::scan(ranking.bests, key.ty, first.order.column.ty, &mut corrector.fresh);
        let (rivals, all) = (stored(self), stored(self));
        let opened = if let Some(scaling) = &scaling
            && let Some(factor) = scaling.factor(first.order.column)
        {
            let (rivals, _) = self.scaled(rivals, scaling, factor)?;
            let (all, is_unknown) = self.scaled(all, scaling, factor)?;
            self.best_runs(rivals, all, &first, Some(is_unknown))?
        } else if let Some(changed) = changed.filter(|_| self.is_cheap(share)) {
            let rows = changed.join(rivals.rows, JoinKind::Anti, rivals.key, &mut self.fresh);
            self.best_runs(Bests { rows, ..rivals }, all, &first, None)?.union(changed)
        } else {
            return Ok(None);
        };
        self.spend(opened.share + first.count as f64 / runs, first.rows);
        self.cost_terms += runs;
        self.restrict(first.rows, key, &opened);
        Ok(Some(plan))
    }

    /// Those of `all` runs that can have one of the first rows, going by the bests of some `rivals`, which are current.
    /// If a column tells which of all bests are unknown, then those runs too.
    fn best_runs(&mut self, rivals: Bests, all: Bests, first: &FirstRows, is_unknown: Option<Column>) -> Result<Keys> {
        let known = rivals.rows.filter(vec![not(is_null(rivals.best.into()))]);
        let sorted = Plan::Sort { input: Box::new(known), keys: vec![SortKey { column: rivals.best, ..first.order }] };
        let count = Expr::Literal(Value::Int(first.count), Type::Int8);
        let leaders = Plan::Limit { input: Box::new(sorted), offset: Expr::null(Type::Int8), count: count.clone() };
        let bar = self.fresh.column(all.best.ty);
        let leader_count = self.fresh.column(Type::Int8);
        let worst = Aggregate::new(first.best_and_worst()[1], rivals.best.into(), false)?;
        let leaders = leaders.aggregate(vec![], vec![(bar, worst), (leader_count, Aggregate::count_rows())]);

        let as_good = if first.order.descending { Function::GreaterOrEqual } else { Function::LessOrEqual };
        let mut reasons = vec![
            Expr::call(Function::Less, vec![leader_count.into(), count])?,
            Expr::call(as_good, vec![all.best.into(), bar.into()])?,
        ];
        reasons.extend(first.order.nulls_first.then(|| all.has_null.into()));
        reasons.extend(is_unknown.map(Expr::from));
        Ok(Keys::of(all.rows.join(JoinKind::Inner, leaders, vec![]).filter(vec![Expr::any(reasons)]), all.key, 0.0))
    }
}
