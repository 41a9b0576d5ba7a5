//! Hashing an inner join on keys that can fail, without raising an error for a row that has no partner.
//!
//! The optimiser joins `ON a.region = b.region AND a.day + 1 = b.day` on the region, and filters the pairs. Where those are many, the
//! join is made to leave out all that the filter would reject without an error. Each row goes into some *lanes*, and meets only rows of the same:
//!
//! | Lane | Has | Its keys |
//! |---|---|---|
//! | 0 | the rows of both sides whose keys can be computed | are compared |
//! | -1 | the other left rows, and all right rows | are NULL |
//! | 1 | the other right rows, and all left rows | are NULL |
//!
//! The filter stays. No pair of the outer lanes gets past it, so it does not matter that one can be in both.

use exact::{Column, Columns, Expr, Function, Series, Type, Value};

use super::Stage;
use crate::{ColumnStatistics, Distribution, Estimate, Fresh, JoinKey, JoinKind, Plan, Source, Sources};
use crate::{Statistics, Thresholds, join_keys};

/// Fewer pairs are tested sooner than their rows are put into lanes.
const PAIRS_A_ROW_MIN: u64 = 64;
const PAIRS_MIN: u64 = 1_000_000;
/// With so many rows on each side, one common value can make too many pairs, and no estimate would show it.
const SIDE_ROWS_MIN: u64 = 2_000;
/// An equality that has more parts once its columns are written out is left to its filter.
const EQUALITY_PARTS_MAX: usize = 200;

const LEFT_LANE: i64 = -1;
const RIGHT_LANE: i64 = 1;

pub(super) fn hash_on_failing_keys(stages: &mut [Stage], sources: &Sources, thresholds: Thresholds) {
    let filters_pairs = |plan: &Plan| match plan {
        Plan::Filter { input, conditions } => {
            conditions.iter().any(is_equality) && input.contains(&|plan| matches!(plan, Plan::Join { .. }))
        }
        _ => false,
    };
    let Some(last) = stages.iter().rposition(|stage| stage.plan.contains(&filters_pairs)) else { return };
    let mut sources = sources.clone();
    for (number, Stage { plan, .. }) in (0..).zip(&mut stages[..=last]) {
        let result = statistics(plan, &sources);
        Hashing { sources: &sources, thresholds, fresh: Fresh::after([&*plan]) }.descend(plan, vec![]);
        sources.insert(Source::Stage(number), result);
    }
}

fn is_equality(condition: &Expr) -> bool {
    matches!(condition, Expr::Call { function: Function::Equal | Function::Same, .. })
        && condition.args().iter().all(|side| !side.columns().is_empty())
}

fn statistics(plan: &Plan, sources: &Sources) -> Statistics {
    let estimate = Estimate::of(plan, sources);
    let of =
        |it: Column| ColumnStatistics { distinct: estimate.distinct(&it.into()) as u64, nullable: true, range: None };
    let columns = plan.columns().into_iter().map(of).collect();
    Statistics { rows: estimate.rows as u64, distribution: Distribution::Replicated, columns }
}

struct Hashing<'a> {
    sources: &'a Sources,
    thresholds: Thresholds,
    fresh: Fresh,
}

impl Hashing<'_> {
    /// Filters further up demand the `equalities` of the plan's rows.
    fn descend(&mut self, plan: &mut Plan, mut equalities: Vec<Expr>) {
        match plan {
            Plan::Filter { input, conditions } => {
                equalities.extend(conditions.iter().filter(|it| is_equality(it)).cloned());
                self.descend(input, equalities)
            }
            Plan::Extend { input, column, value } => {
                for equality in &mut equalities {
                    equality.replace(&mut |part| (*part == Expr::Column(*column)).then(|| value.clone()));
                }
                equalities.retain(|equality| equality.fits(EQUALITY_PARTS_MAX));
                self.descend(input, equalities)
            }
            Plan::Keep { input, .. } => self.descend(input, equalities),
            Plan::Join { kind, left, right, .. } if *kind != JoinKind::Full => {
                let own_left = take_those_of(left, &mut equalities);
                equalities.retain(|_| *kind == JoinKind::Inner);
                let own_right = take_those_of(right, &mut equalities);
                self.descend(left, own_left);
                self.descend(right, own_right);
                equalities.retain(Expr::can_fail);
                let between = take_those_of(plan, &mut equalities);
                if !between.is_empty() {
                    self.hash(plan, &between);
                }
            }
            _ => plan.inputs_mut().into_iter().for_each(|input| self.descend(input, vec![])),
        }
    }

    fn hash(&mut self, join: &mut Plan, equalities: &[Expr]) {
        let columns = join.columns();
        let Plan::Join { left, right, on, .. } = join else { unreachable!("it is a join") };
        let (keys, _) = join_keys(equalities, &left.columns());
        if keys.is_empty() || !self.has_many_pairs(left, right, on) {
            return;
        }
        let lane_if_needed = |lane| if keys.iter().any(|key| side(key, lane).can_fail()) { lane } else { 0 };
        let [start, stop] = [LEFT_LANE, RIGHT_LANE].map(|lane| number(lane_if_needed(lane)));
        let lanes = Series::new(start, stop, number(1));
        let ours = self.put_into_lanes(left, LEFT_LANE, &lanes, &keys);
        let theirs = self.put_into_lanes(right, RIGHT_LANE, &lanes, &keys);
        for (ours, theirs) in ours.into_iter().zip(theirs) {
            on.push(test(Function::Same, vec![ours.into(), theirs.into()]));
        }
        *join = join.take().keep(columns);
    }

    fn has_many_pairs(&self, left: &Plan, right: &Plan, on: &[Expr]) -> bool {
        let (keys, _) = join_keys(on, &left.columns());
        let keys = Vec::from_iter(keys.iter().map(|key| (&key.left, &key.right)));
        let [ours, theirs] = [left, right].map(|side| Estimate::of(side, self.sources));
        let [a_row, in_all, a_side] =
            [PAIRS_A_ROW_MIN, PAIRS_MIN, SIDE_ROWS_MIN].map(|least| self.thresholds.shrink(least) as f64);
        ours.rows.min(theirs.rows) >= a_side
            || ours.matches(&theirs, &keys) >= in_all.max(a_row * ours.rows.max(theirs.rows))
    }

    /// Gives the columns to join on.
    fn put_into_lanes(&mut self, rows: &mut Plan, own: i64, lanes: &Series, keys: &[JoinKey]) -> Vec<Column> {
        let (fails, lane) = (self.fresh.column(Type::Bool), self.fresh.column(Type::Int4));
        let is_in = |wanted| test(Function::Equal, vec![lane.into(), number(wanted)]);
        let failing = keys.iter().map(|key| side(key, own)).filter(|key| key.can_fail());
        let any_fails = Expr::any(failing.map(|key| test(Function::Fails, vec![key.clone()])));
        let belongs = Expr::any([is_in(-own), test(Function::Equal, vec![is_in(own), fails.into()])]);
        *rows = rows.take().extend(fails, any_fails).series(lane, lanes.clone()).filter(vec![belongs]);

        let mut columns = vec![lane];
        for key in keys {
            let (value, ty) = (side(key, own).clone(), side(key, own).ty());
            let column = self.fresh.column(ty);
            let args = vec![is_in(0), value, Expr::null(ty)];
            *rows = rows.take().extend(column, Expr::Call { function: Function::Case, args, ty });
            if !key.nulls_equal {
                let is_unmatched = Expr::all([is_in(0), test(Function::IsNull, vec![column.into()])]);
                *rows = rows.take().filter(vec![test(Function::Not, vec![is_unmatched])]);
            }
            columns.push(column);
        }
        columns
    }
}

/// Those of the equalities that read only the plan's columns.
fn take_those_of(plan: &Plan, equalities: &mut Vec<Expr>) -> Vec<Expr> {
    let columns = std::cell::LazyCell::new(|| Columns::from_iter(plan.columns()));
    equalities.extract_if(.., |equality| equality.columns().is_subset(&columns)).collect()
}

fn side(key: &JoinKey, lane: i64) -> &Expr {
    if lane == LEFT_LANE { &key.left } else { &key.right }
}

fn number(lane: i64) -> Expr {
    Expr::Literal(Value::Int(lane), Type::Int4)
}

fn test(function: Function, args: Vec<Expr>) -> Expr {
    Expr::Call { function, args, ty: Type::Bool }
}
