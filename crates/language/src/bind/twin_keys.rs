//! Keys of grouping sets that PostgreSQL tells apart and we do not, or the reverse.
//!
//! It compares the items of `GROUP BY` as they are parsed, and we do as they are bound. For a float, `f + 2.0` and
//! `f + 2.00` are two keys there and one here. `d AT TIME ZONE 'UTC'` and `timezone('UTC', d)` are one there and two
//! here. The subtotals would differ, so such pairs are refused, unless their texts show that PostgreSQL parses them alike.

use std::ops::ControlFlow;

use algebra::Plan;
use exact::{Column, Expr, Function, Result, Type, Value};
use sqlparser::ast;

use super::misreading::Misreading;
use super::naming::unparenthesized;
use super::planned::Planned;
use super::select::Target;
use super::spelling::{mark, placeholders_in, unmark};
use super::types::{declared, is_varchar};
use crate::build::expr::substitute;
use crate::build::subqueries::Subqueries;

/// What of an expression's text may be lost when it is bound: its placeholders, its numbers with their casts and plus signs,
/// the casts of its strings to `varchar` or `numeric`, and its `NOT`s.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Wording(Vec<String>);

impl Wording {
    pub fn of(expr: &ast::Expr) -> Wording {
        let mut words = placeholders_in(expr);
        let _ = ast::visit_expressions(expr, |part| {
            match part {
                ast::Expr::UnaryOp { op: ast::UnaryOperator::Not, .. } => words.push("NOT".to_owned()),
                _ if is_idle_cast(part) => {}
                ast::Expr::Cast { expr, data_type, .. } if is_number(expr) => words.push(data_type.to_string()),
                ast::Expr::UnaryOp { op: ast::UnaryOperator::Plus, expr } if is_number(expr) => {
                    words.push("+".to_owned())
                }
                // `-2` is a constant there, and `-2::integer` a call.
                ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } if is_idle_cast(unparenthesized(expr)) => {
                    words.push("-".to_owned())
                }
                ast::Expr::Cast { expr, data_type, .. }
                    if is_varchar(data_type) && matches!(unparenthesized(expr), ast::Expr::Value(_)) =>
                {
                    words.push("varchar".to_owned())
                }
                ast::Expr::Cast { expr, data_type, .. }
                    if matches!(declared(data_type), Ok((Type::Numeric, _)))
                        && matches!(unparenthesized(expr), ast::Expr::Value(_)) =>
                {
                    words.push("quoted numeric".to_owned())
                }
                _ => words.extend(digits_of(part).map(|digits| digits.trim_start_matches('0').to_owned())),
            }
            ControlFlow::<()>::Continue(())
        });
        Wording(words)
    }

    /// Whether the two differ, but only in casts of numbers to `numeric`. PostgreSQL may have implied those.
    fn differs_by_numeric_casts(&self, other: &Wording) -> bool {
        let is_kept = |word: &&String| !matches!(word.as_str(), "NUMERIC" | "DECIMAL" | "DEC");
        self != other && self.0.iter().filter(is_kept).eq(other.0.iter().filter(is_kept))
    }
}

fn is_number(expr: &ast::Expr) -> bool {
    let expr = unparenthesized(expr);
    digits_of(expr).is_some() || is_idle_cast(expr)
}

/// Whether it is like `2::integer`, which PostgreSQL parses as it does `2`.
fn is_idle_cast(expr: &ast::Expr) -> bool {
    let ast::Expr::Cast { expr, data_type, .. } = expr else { return false };
    matches!(declared(data_type), Ok((Type::Int4, _)))
        && digits_of(unparenthesized(expr)).is_some_and(|digits| digits.parse::<i32>().is_ok())
}

fn digits_of(expr: &ast::Expr) -> Option<&String> {
    match expr {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => Some(digits),
        _ => None,
    }
}

/// One mention of a key in `GROUP BY`.
#[derive(PartialEq)]
pub(super) struct WrittenKey {
    wording: Wording,
    bound: Expr,
    /// With each `timezone('UTC', …)` bound as `AT TIME ZONE 'UTC'` is.
    unified: Expr,
    planned: Planned,
    /// Whether it is given by an output column's name or number. Two such are two keys, however they are written.
    is_named: bool,
    /// Whether an output column is bound like it, but worded otherwise.
    has_lookalike: bool,
    /// Its text, [as PostgreSQL parses it](as_parsed).
    parsed: ast::Expr,
}

impl WrittenKey {
    /// `named` is the place of the output column that the item names.
    pub fn new(key: &Expr, item: &ast::Expr, named: Option<usize>, targets: &[Target]) -> WrittenKey {
        let wording = named.map_or_else(|| Wording::of(item), |place| targets[place].wording.clone());
        let has_lookalike = targets.iter().any(|target| target.value == *key && target.wording != wording);
        let mut unified = key.clone();
        unify_zones(&mut unified);
        let (bound, planned) = (key.clone(), Planned::of(key));
        WrittenKey {
            wording,
            bound,
            unified,
            planned,
            is_named: named.is_some(),
            has_lookalike,
            parsed: as_parsed(item, key),
        }
    }

    /// How a known key is bound that would be its twin, were the two not surely one key in PostgreSQL too.
    pub fn same_among(&self, known: &[WrittenKey]) -> Option<Expr> {
        let is_same = |other: &&WrittenKey| {
            !self.is_named && !other.is_named && self.parsed == other.parsed && self.planned == other.planned
        };
        known.iter().filter(is_same).find(|other| self.is_twin_of(other)).map(|other| other.bound.clone())
    }

    /// Fails if it is the twin of one that is known.
    pub fn add_to(self, known: &mut Vec<WrittenKey>) -> Result<()> {
        if known.iter().any(|other| self.is_twin_of(other)) {
            return Err(Misreading::KeyInTwoSpellings.refusal());
        } else if !known.contains(&self) {
            known.push(self);
        }
        Ok(())
    }

    fn is_twin_of(&self, other: &WrittenKey) -> bool {
        if self.is_named && other.is_named {
            false
        } else if self.bound == other.bound {
            self.wording != other.wording
        } else {
            // PostgreSQL gives a lookalike the value of either key.
            let has_lookalike = self.has_lookalike || other.has_lookalike;
            let may_be_one = has_lookalike || self.wording.differs_by_numeric_casts(&other.wording);
            self.unified == other.unified || (may_be_one && self.planned == other.planned)
        }
    }
}

/// Refuses a subquery among the `keys` and their `uses` that computes just what a key's subquery does, unless PostgreSQL is
/// sure to parse the two alike. An alias or a cast can make it another key there.
pub(super) fn check_subqueries<'e>(
    subqueries: &Subqueries,
    keys: &'e [Expr],
    uses: impl Iterator<Item = &'e Expr>,
) -> Result<()> {
    let forms = |expr: &Expr| {
        let stand_ins = subqueries.columns_read(expr).into_iter();
        stand_ins.filter_map(|stand_in| Some((stand_in, normal_form(subqueries, stand_in)?))).collect::<Vec<_>>()
    };
    let of_keys: Vec<_> = keys.iter().flat_map(forms).collect();
    let has_twin =
        |(own, form): (Column, _)| of_keys.iter().any(|(key, its)| *its == form && !subqueries.are_same(*key, own));
    if !of_keys.is_empty() && keys.iter().chain(uses).flat_map(forms).any(has_twin) {
        return Err(Misreading::KeyInTwoSpellings.refusal());
    }
    Ok(())
}

/// A subquery's bare operators, and their expressions in the form in which all keys are compared.
fn normal_form(subqueries: &Subqueries, stand_in: Column) -> Option<(Plan, Vec<Planned>)> {
    let mut plan = subqueries.form(stand_in, |ty| if ty.is_numeric() { Type::Numeric } else { ty })?;
    let mut planned = Vec::new();
    plan.walk_mut(&mut |node| {
        if let Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } = node {
            *conditions = vec![Expr::all(std::mem::take(conditions))];
        }
        for expr in node.exprs_mut() {
            // Those on the left of an `IN` are compared by themselves.
            let inner = subqueries.stand_ins(expr).into_iter().map(|it| (it, Column { id: u32::MAX, ..it }.into()));
            substitute(expr, &inner.collect());
            unify_zones(expr);
            unmark(expr);
            drop_widening_casts(expr);
            planned.push(Planned::of(&std::mem::replace(expr, true.into())));
        }
    });
    Some((plan, planned))
}

/// PostgreSQL implies some that we do without.
fn drop_widening_casts(expr: &mut Expr) {
    governor::checkpoint();
    let can_fail = expr.call_can_fail();
    let Expr::Call { function, args, ty } = expr else { return };
    args.iter_mut().for_each(drop_widening_casts);
    if *function == Function::Cast && ty.is_number() && !can_fail && !args[0].columns().is_empty() {
        *expr = args.remove(0);
    }
}

/// The text of a key without parentheses, and with one spelling for a number where its other spellings are parsed alike.
fn as_parsed(item: &ast::Expr, key: &Expr) -> ast::Expr {
    use ast::BinaryOperator::{Divide, Eq, Gt, GtEq, Lt, LtEq, Minus, Modulo, Multiply, NotEq, Plus};
    let is_plain = |ty: Type| matches!(ty, Type::Int4 | Type::Bool | Type::Text);
    let has_only_integers = !key.contains(&|part| !is_plain(part.ty()));
    let has_only_exact_numbers = !key.contains(&|part| !is_plain(part.ty()) && !part.ty().is_number());
    let is_fraction = |text: &str| text.contains('.') && text.chars().all(|c| c == '.' || c.is_ascii_digit());
    // Beside a column, a quoted number takes its type. And a cast that the plan has either way is implied.
    let respell = |operand: &mut ast::Expr| match operand {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. })
            if (has_only_integers && text.parse::<i32>().is_ok()) || (has_only_exact_numbers && is_fraction(text)) =>
        {
            *operand = ast::Expr::value(ast::Value::Number(text.clone(), false));
        }
        _ if has_only_exact_numbers && let Some(number) = number_cast_to_numeric(operand) => *operand = number.clone(),
        _ => {}
    };
    let mut parsed = item.clone();
    _ = ast::visit_expressions_mut(&mut parsed, |part| {
        let mut operands: Vec<&mut ast::Expr> = Vec::new();
        match part {
            ast::Expr::Nested(inner) => *part = (**inner).clone(),
            _ if let Some(number) = number_cast_to_numeric(part).filter(|it| it.to_string().contains('.')) => {
                *part = number.clone();
            }
            ast::Expr::BinaryOp {
                left,
                op: Plus | Minus | Multiply | Divide | Modulo | Eq | NotEq | Lt | LtEq | Gt | GtEq,
                right,
            } => operands.extend([&mut **left, &mut **right]),
            ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
                if ["coalesce", "greatest", "least"].contains(&name.to_string().as_str()) =>
            {
                operands.extend(list.args.iter_mut().filter_map(|argument| match argument {
                    ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => Some(argument),
                    _ => None,
                }));
            }
            _ => {}
        }
        if operands.iter().any(|operand| names_a_column(operand)) {
            operands.into_iter().for_each(respell);
        }
        ControlFlow::<()>::Continue(())
    });
    parsed
}

/// The `2` of `2::numeric`.
fn number_cast_to_numeric(expr: &ast::Expr) -> Option<&ast::Expr> {
    let ast::Expr::Cast { expr, data_type, .. } = expr else { return None };
    (matches!(declared(data_type), Ok((Type::Numeric, _))) && digits_of(expr).is_some()).then_some(expr)
}

fn names_a_column(expr: &ast::Expr) -> bool {
    let find = |part: &ast::Expr| match part {
        ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    ast::visit_expressions(expr, find).is_break()
}

fn unify_zones(expr: &mut Expr) {
    governor::checkpoint();
    let Expr::Call { function, args, .. } = expr else { return };
    args.iter_mut().for_each(unify_zones);
    if *function == Function::TimeZone && args[0].literal() == Some(&Value::Text("UTC".into())) {
        args.remove(0);
        mark(&mut args[0]);
        *function = Function::Cast;
    }
}
