//! Joins that ask only whether a match exists: semi, anti and mark joins.
//!
//! A hash join tries every right row that has the left row's key, so keys that repeat on both sides make it quadratic.
//! But right rows that the conditions cannot tell apart need to be tried only once, and an inequality that holds for any
//! of them holds for their least or their greatest. So the right side is first *condensed*:
//!
//! ```text
//! a ⋉ b ON a.plan = b.plan AND a.day < b.day
//! a ⋉ (SELECT plan, max(day) FROM b GROUP BY plan) b ON a.plan = b.plan AND a.day < b.max
//! ```
//!
//! That leaves one row for each key if the other conditions read the right side in one inequality, or in one for each
//! branch of an `OR`. The inequality may compute with the right side's value, as `b.day + 30 > a.day` does.
//! Whatever else they read of it, such as the second end of a band, is a further grouping key.

use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};
use itertools::Itertools;

use crate::{Fresh, JoinKey, Plan, join_keys};

/// A right side with fewer rows, and conditions over it, that give each row of `left` a match exactly if these do.
pub fn condense(left: &Plan, right: &Plan, on: &[Expr], fresh: &mut Fresh) -> Result<(Plan, Vec<Expr>)> {
    let mut condensed = Condensed { columns: right.columns(), keys: vec![], extremes: vec![], fresh };
    let (keys, mut rest) = join_keys(on, &left.columns());
    let mut conditions = vec![];
    for JoinKey { left, right, nulls_equal } in keys {
        let equality = if nulls_equal { Function::Same } else { Function::Equal };
        conditions.push(Expr::call(equality, vec![left, condensed.key(right).into()])?);
    }
    condensed.restate_one(&mut rest)?;
    for mut condition in rest {
        condition.replace(&mut |part| condensed.decides(part).then(|| condensed.key(part.clone()).into()));
        conditions.push(condition);
    }
    Ok((condensed.of(right.clone()), conditions))
}

/// What is kept of a right side.
struct Condensed<'a> {
    /// The right side's own.
    columns: Vec<Column>,
    keys: Vec<(Column, Expr)>,
    extremes: Vec<(Column, Aggregate)>,
    fresh: &'a mut Fresh,
}

impl Condensed<'_> {
    /// Whether the value depends on the right row alone, and may be computed for rows that have no match.
    fn decides(&self, value: &Expr) -> bool {
        let read = value.columns();
        !read.is_empty() && read.iter().all(|column| self.columns.contains(column)) && !value.can_fail()
    }

    fn is_read_by(&self, value: &Expr) -> bool {
        value.columns().iter().any(|column| self.columns.contains(column))
    }

    /// Groups by this value too.
    fn key(&mut self, value: Expr) -> Column {
        if let Some((column, _)) = self.keys.iter().find(|(_, other)| *other == value) {
            return *column;
        }
        let column = match value {
            Expr::Column(column) => column,
            _ => self.fresh.column(value.ty()),
        };
        self.keys.push((column, value));
        column
    }

    /// Restates the first of these conjuncts that it can over extremes. No second one may be, since two might hold of
    /// different rows. Tells whether there was one.
    fn restate_one(&mut self, conjuncts: &mut [Expr]) -> Result<bool> {
        for conjunct in conjuncts {
            if self.restate(conjunct)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn restate(&mut self, condition: &mut Expr) -> Result<bool> {
        match condition {
            Expr::Call { function: Function::And, args, .. } => self.restate_one(args),
            Expr::Call { function: Function::Or, args, .. } => {
                args.iter_mut().try_fold(false, |any, branch| Ok(self.restate(branch)? || any))
            }
            _ => self.restate_inequality(condition),
        }
    }

    fn restate_inequality(&mut self, condition: &mut Expr) -> Result<bool> {
        let Some((comparison, [first, second])) = inequality(condition) else { return Ok(false) };
        let is_left = |other: &Expr| !other.columns().is_empty() && !self.is_read_by(other);
        let (operand, is_first) = match () {
            _ if self.decides(first) && is_left(second) => (first.clone(), true),
            _ if self.decides(second) && is_left(first) => (second.clone(), false),
            _ if matches!(comparison, Inequality::Less | Inequality::Greater) => {
                return self.restate_monotonic(condition);
            }
            _ => return Ok(false),
        };
        let folds: &[Fold] = match comparison {
            Inequality::Less if is_first => &[Fold::Min],
            Inequality::Greater if !is_first => &[Fold::Min],
            Inequality::Less | Inequality::Greater => &[Fold::Max],
            Inequality::Unequal | Inequality::Distinct => &[Fold::Min, Fold::Max],
        };
        // The extremes pass over NULLs, which are distinct from any value.
        if comparison == Inequality::Distinct {
            self.key(Expr::call(Function::IsNull, vec![operand.clone()])?);
        }
        self.try_extremes(condition, &operand, folds)
    }

    /// The arithmetic stays in the join, since it may fail on rows that meet no left row. With both extremes it does
    /// not matter whether it rises or falls, and it overflows if it would for any row.
    fn restate_monotonic(&mut self, condition: &mut Expr) -> Result<bool> {
        let Some((_, mut operands)) = inequality(condition) else { return Ok(false) };
        let operand = loop {
            let Ok(only) = operands.iter().filter(|operand| self.is_read_by(operand)).exactly_one() else {
                return Ok(false);
            };
            match only {
                _ if self.decides(only) => break only.clone(),
                Expr::Call { args, .. } if is_monotonic(only) => operands = args,
                _ => return Ok(false),
            }
        };
        self.try_extremes(condition, &operand, &[Fold::Min, Fold::Max])
    }

    /// Makes the condition hold if it does with any of these extremes in the operand's place.
    fn try_extremes(&mut self, condition: &mut Expr, operand: &Expr, folds: &[Fold]) -> Result<bool> {
        let mut branches = vec![];
        for &fold in folds {
            let extreme = self.fresh.column(operand.ty());
            self.extremes.push((extreme, Aggregate::new(fold, operand.clone(), false)?));
            let mut branch = condition.clone();
            branch.replace(&mut |part| (part == operand).then_some(extreme.into()));
            branches.push(branch);
        }
        *condition = Expr::any(branches);
        Ok(true)
    }

    fn of(mut self, mut right: Plan) -> Plan {
        // An aggregate without keys would make a row of none.
        if self.keys.is_empty() {
            self.key(true.into());
        }
        let keys = self.keys.iter().map(|(column, _)| *column).collect();
        for (column, value) in self.keys {
            if value != Expr::Column(column) {
                right = right.extend(column, value);
            }
        }
        right.aggregate(keys, self.extremes)
    }
}

/// Whether the call only rises or only falls with any one argument, while the others stay.
fn is_monotonic(call: &Expr) -> bool {
    use Function::{Add, Cast, Multiply, Negate, Subtract};
    let Expr::Call { function, args, ty } = call else { return false };
    let is_linear = |arg: &Expr| match arg.literal() {
        // A month later, the evening of the 30th can come after the morning of the 31st.
        Some(Value::Interval(span)) => span.months == 0,
        _ => arg.ty().is_number() || arg.ty().is_moment(),
    };
    matches!(function, Add | Subtract | Multiply | Negate | Cast)
        && (ty.is_number() || ty.is_moment() || *ty == Type::Interval)
        && args.iter().all(is_linear)
}

/// A comparison that holds for an extreme of some values if it holds for any of them.
#[derive(Clone, Copy, PartialEq)]
enum Inequality {
    /// `<` or `<=`.
    Less,
    /// `>` or `>=`.
    Greater,
    Unequal,
    /// `IS DISTINCT FROM`.
    Distinct,
}

/// The inequality that the condition is, and its operands.
fn inequality(condition: &Expr) -> Option<(Inequality, &[Expr])> {
    use Function::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, Not, NotEqual, Same};
    let (comparison, is_negated) = match condition {
        Expr::Call { function: Not, args, .. } => (&args[0], true),
        _ => (condition, false),
    };
    let Expr::Call { function, args, .. } = comparison else { return None };
    let inequality = match (function, is_negated) {
        (Less | LessOrEqual, false) | (Greater | GreaterOrEqual, true) => Inequality::Less,
        (Greater | GreaterOrEqual, false) | (Less | LessOrEqual, true) => Inequality::Greater,
        (NotEqual, false) | (Equal, true) => Inequality::Unequal,
        (Same, true) => Inequality::Distinct,
        _ => return None,
    };
    Some((inequality, args))
}
