//! `UNION`, `INTERSECT` and `EXCEPT`. The last two count how often each row is on either side.

use algebra::{Plan, Source};
use exact::{Aggregate, Column, Columns, Expr, Fold, Function, Result, Series, Type};

use super::expr::{any_value, bigint, boolean_call, canonical, not};
use super::pull_up::behind_guards;
use super::{PlanBuilder, defined_in};

/// Which rows of two sides make the result.
#[derive(Clone, Copy, PartialEq)]
pub enum SetOperation {
    Union,
    Intersect,
    Except,
}

impl PlanBuilder {
    /// The operation on two plans with the same types. It keeps duplicates if it is for `all` rows. Where the `switch` of `WHY NOT` is on,
    /// the right side takes no row away.
    pub fn set_operation(
        &mut self,
        (op, all): (SetOperation, bool),
        [mut left, mut right]: [Plan; 2],
        switch: Option<Expr>,
    ) -> Result<Plan> {
        if op == SetOperation::Union {
            let union = self.union(vec![left, right]);
            return Ok(if all { union } else { self.distinct(union) });
        }

        self.compute(&mut left, true.into());
        self.compute(&mut right, false.into());
        let mut both = self.union(vec![left, right]);
        let mut columns = both.columns();
        let is_left = Expr::from(columns.pop().expect("it was just added"));
        let counts = [self.column(Type::Int8), self.column(Type::Int8)];
        let count = |side: Expr| Aggregate {
            argument: boolean_call(Function::Case, vec![side, true.into(), Expr::null(Type::Bool)]),
            fold: Fold::Count,
            ..Aggregate::count_rows()
        };
        let mut aggregates = vec![(counts[0], count(is_left.clone())), (counts[1], count(not(is_left.clone())))];
        let mut keys = columns.clone();
        for (column, key) in columns.iter_mut().zip(&mut keys) {
            if column.ty.has_synonyms() {
                // Of equal values, such as 1 month and 30 days, the result shows one of the left side's.
                let of_left =
                    Expr::call(Function::Case, vec![is_left.clone(), (*column).into(), Expr::null(column.ty)])?;
                *key = self.compute(&mut both, canonical((*column).into()));
                *column = self.column(column.ty);
                aggregates.push((*column, any_value(of_left)));
            }
        }
        let groups = self.aggregate(both, keys, aggregates, &columns);
        let [in_left, in_right] = counts.map(Expr::from);
        let present = |count: &Expr| boolean_call(Function::Greater, vec![count.clone(), bigint(0)]);
        let droppable = |test: Expr| Expr::any(switch.iter().cloned().chain([test]));
        let plan = match (op, all) {
            (SetOperation::Intersect, false) => groups.filter(vec![present(&in_left), droppable(present(&in_right))]),
            (_, false) => groups.filter(vec![present(&in_left), droppable(not(present(&in_right)))]),
            (_, true) => {
                let copies = if op == SetOperation::Intersect { Function::Least } else { Function::Subtract };
                let copies = Expr::call(copies, vec![in_left.clone(), in_right])?;
                let copies = switch.map_or(copies.clone(), |switch| algebra::build::choose(switch, in_left, copies));
                let series = Series::new(bigint(1), copies, bigint(1));
                groups.series(self.column(Type::Int8), series)
            }
        };
        Ok(plan.keep(columns))
    }

    /// `UNION ALL` of plans with the same types.
    pub fn union(&mut self, sides: Vec<Plan>) -> Plan {
        let columns = Vec::from_iter(sides[0].columns().iter().map(|column| self.column(column.ty)));
        // Like its branch's, such a column breaks no ties.
        for side in if self.lacking.is_empty() { &[] } else { &sides[..] } {
            for (column, own) in columns.iter().zip(side.columns()) {
                if self.lacking.contains_key(&own) {
                    self.lacking.insert(*column, Default::default());
                }
            }
        }
        let flat = sides.into_iter().flat_map(|side| match side {
            Plan::Union { inputs, .. } => inputs,
            other => vec![other],
        });
        Plan::Union { inputs: flat.collect(), columns }
    }

    /// See [`Plan::recursion`]. The step is finished here, since no later pass looks into it.
    pub fn recursion(&mut self, seed: Plan, step: Plan, previous: &Source, is_distinct: bool) -> Result<Plan> {
        let bare = step.clone().without_checks_for_outer_rows(&self.whole);
        let rounds =
            Plan::recursion(seed, behind_guards(bare, &self.pullable)?, previous, is_distinct, &mut self.fresh)?;
        let is_mark =
            |column: &Column| self.whole.outputs.contains_key(column) || self.whole.per_row.contains_key(column);
        if let Plan::Recursion { recursion, .. } = &rounds
            && step.contains(&|node| node.defines().iter().any(is_mark))
            && can_take_all_rounds_at_once(&step, previous)
        {
            let mut step = behind_guards(step, &self.pullable)?;
            self.drop_unused_orders(&mut step, false);
            step.walk_mut(&mut |node| match node {
                Plan::Scan { source, .. } if source == previous => *source = algebra::LAST_ROUND,
                _ => {}
            });
            self.whole.steps.insert(recursion.columns[0], step);
        }
        Ok(rounds)
    }

    fn distinct(&mut self, plan: Plan) -> Plan {
        let columns = plan.columns();
        let (groups, columns) = self.group_by_value(plan, &columns, Vec::new());
        groups.keep(columns)
    }
}

/// Whether a step, by itself, computes for the rows of all rounds together just what it computes for each round.
fn can_take_all_rounds_at_once(step: &Plan, previous: &Source) -> bool {
    let own = Columns::from_iter(defined_in(step));
    !step.contains(&|node| {
        let is_bound_to_its_round = match node {
            Plan::Limit { .. } | Plan::Window { .. } | Plan::Recursion { .. } => node.sources().contains(previous),
            Plan::Aggregate { aggregates, .. } => !aggregates.is_empty() && node.sources().contains(previous),
            Plan::Scan { source: source @ Source::Round(_), .. } => source != previous,
            _ => false,
        };
        is_bound_to_its_round || node.exprs().into_iter().any(|expr| !expr.columns().is_subset(&own))
    })
}
