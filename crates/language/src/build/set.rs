//! `UNION`, `INTERSECT` and `EXCEPT`. The last two count how often each row is on either side.

use algebra::{JoinKind, Plan};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type};

use super::PlanBuilder;
use super::expr::{any_value, bigint, boolean_call, canonical, not};

/// The base in which [`PlanBuilder::repeat`] numbers the copies of a row.
const RADIX: i64 = 16;
/// More rows than any result can have.
const MAX_COPIES: i64 = 1 << 40;

/// Which rows of two sides make the result.
#[derive(Clone, Copy, PartialEq)]
pub enum SetOperation {
    Union,
    Intersect,
    Except,
}

impl PlanBuilder {
    /// The operation on two plans with the same types. It keeps duplicates if it is for `all` rows.
    pub fn set_operation(&mut self, op: SetOperation, all: bool, [mut left, mut right]: [Plan; 2]) -> Result<Plan> {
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
        let groups = both.aggregate(keys, aggregates);
        let [in_left, in_right] = counts.map(Expr::from);
        let present = |count: &Expr| boolean_call(Function::Greater, vec![count.clone(), bigint(0)]);
        let plan = match (op, all) {
            (SetOperation::Intersect, false) => groups.filter(vec![present(&in_left), present(&in_right)]),
            (_, false) => groups.filter(vec![present(&in_left), not(present(&in_right))]),
            (_, true) => {
                let copies = if op == SetOperation::Intersect { Function::Least } else { Function::Subtract };
                self.repeat(groups, Expr::call(copies, vec![in_left, in_right])?, MAX_COPIES)?
            }
        };
        Ok(plan.keep(columns))
    }

    /// `UNION ALL` of plans with the same types.
    pub fn union(&mut self, sides: Vec<Plan>) -> Plan {
        let columns = sides[0].columns().iter().map(|column| self.column(column.ty)).collect();
        let flat = sides.into_iter().flat_map(|side| match side {
            Plan::Union { inputs, .. } => inputs,
            other => vec![other],
        });
        Plan::Union { inputs: flat.collect(), columns }
    }

    fn distinct(&mut self, plan: Plan) -> Plan {
        let columns = plan.columns();
        let (groups, columns) = self.group_by_value(plan, &columns, Vec::new());
        groups.keep(columns)
    }

    /// Each row as many times as `copies` says, which is `at_most` or fewer.
    ///
    /// The algebra has no series, so the copies are numbered digit by digit: each join adds the digits that keep the
    /// number below `copies`. Zero always matches; the joins are outer ones only so that they stay in this order.
    pub fn repeat(&mut self, mut plan: Plan, copies: Expr, at_most: i64) -> Result<Plan> {
        let copies: Column = self.compute(&mut plan, copies);
        plan = plan.filter(vec![boolean_call(Function::Greater, vec![copies.into(), bigint(0)])]);
        let weights = std::iter::successors(Some(1), |weight: &i64| weight.checked_mul(RADIX));
        let weights: Vec<_> = weights.take_while(|weight| *weight < at_most.min(MAX_COPIES)).collect();
        let mut remaining = copies;
        for weight in weights.into_iter().rev() {
            let digit = self.column(Type::Int8);
            let digits =
                Plan::Values { columns: vec![digit], rows: (0..RADIX).map(|n| vec![bigint(n * weight)]).collect() };
            plan = plan.join(
                JoinKind::Left,
                digits,
                vec![boolean_call(Function::Less, vec![digit.into(), remaining.into()])],
            );
            remaining = self.compute(&mut plan, Expr::call(Function::Subtract, vec![remaining.into(), digit.into()])?);
        }
        Ok(plan)
    }
}
