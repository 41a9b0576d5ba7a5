//! The [declared limits](super::declared) of the columns of `CREATE TABLE AS`.
//!
//! `CASE WHEN true THEN fee END` has no declared scale, since its `ELSE` has none. But PostgreSQL's planner leaves only
//! `fee` of it, and a new table takes its types from the plan. So that column rounds later values as `fee` does.
//!
//! We follow that in the top select list. Whether such a limit gets there from further down depends on the plan that
//! PostgreSQL chooses, so then the column is *in doubt*, and is refused.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use algebra::Plan;
use exact::{Column, Error, Expr, Function, Result, Type, Value};
use itertools::Itertools;
use sqlparser::ast;

use super::Binder;
use super::call::plain_arguments;
use super::character::TextType;
use super::declared::Declared;
use super::naming::{query_position, unparenthesized};
use super::types::{declared, is_varchar};
use crate::build::expr::{is_null, not, size, substitute};
use crate::{Name, Query, Select};

/// A larger condition is followed no further down.
const CONDITION_NODES_MAX: usize = 200;

/// The limit that a value has in PostgreSQL's plan.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Limit {
    Known(Option<Declared>),
    /// None, unless the planner leaves just one branch of a `UNION ALL`.
    OfOnlyBranch,
    InDoubt,
}

impl Limit {
    pub const NONE: Limit = Limit::Known(None);

    /// That of a choice among values.
    fn common(choices: impl IntoIterator<Item = Limit>) -> Limit {
        let (known, open): (Vec<_>, Vec<_>) = choices.into_iter().partition(|it| matches!(it, Limit::Known(_)));
        if known.contains(&Limit::NONE) || !known.iter().all_equal() {
            Limit::NONE
        } else if open.contains(&Limit::InDoubt) {
            Limit::InDoubt
        } else {
            open.first().or(known.first()).copied().unwrap_or(Limit::NONE)
        }
    }

    /// That of a set operation's column.
    pub fn of_sides(sides: [Limit; 2], is_union_all: bool) -> Limit {
        match is_union_all && sides[0] != sides[1] {
            true if sides.contains(&Limit::InDoubt) => Limit::InDoubt,
            true => Limit::OfOnlyBranch,
            false => Limit::common(sides),
        }
    }
}

/// A `CASE`, a `coalesce` or a `nullif` that has been bound.
struct Choice {
    ty: Type,
    /// The places of the values that are left of it, if PostgreSQL folds as little and as much as it may.
    left: [Vec<usize>; 2],
}

#[derive(Default)]
pub(super) struct FoldedCases {
    /// By the address of each one's syntax.
    choices: BTreeMap<usize, Choice>,
    /// The output columns whose limit in their own select list is not the declared one.
    limits: BTreeMap<Column, Limit>,
    /// The output columns that are constants, which an outer query may fold.
    constants: BTreeMap<Column, Expr>,
}

impl FoldedCases {
    /// Notes how an expression was bound, if it is a choice.
    pub fn note(&mut self, written: &ast::Expr, bound: &Expr) {
        let tests: Vec<Expr> = match bound {
            Expr::Call { function: Function::Case, args, .. } => {
                args.chunks(2).map(|branch| if let [test, _] = branch { test.clone() } else { true.into() }).collect()
            }
            Expr::Call { function: Function::Coalesce, args, .. } => {
                args.iter().cloned().map(is_null).map(not).collect()
            }
            Expr::Call { function: Function::NullIf, .. } => vec![true.into()],
            _ => return,
        };
        let is_sure = |place: usize| match written {
            ast::Expr::Case { operand, conditions, .. } => conditions
                .get(place)
                .is_none_or(|branch| operand.as_deref().into_iter().chain([&branch.condition]).all(is_folded_alike)),
            _ => values_of(written).get(place).is_some_and(|value| is_folded_alike(value)),
        };
        let least = tests.iter().enumerate().map(|(place, test)| folded(test.clone()).filter(|_| is_sure(place)));
        let left = [left_by(least), left_by(tests.iter().map(|test| self.constant(test)))];
        self.choices.insert(address(written), Choice { ty: bound.ty(), left });
    }

    /// The literal that PostgreSQL may make of a value.
    pub fn constant(&self, value: &Expr) -> Option<Expr> {
        let mut value = value.clone();
        substitute(&mut value, &self.constants);
        folded(value)
    }

    /// Notes that an outer join may put NULLs in this side's columns, which are therefore no constants above it.
    pub fn pad(&mut self, side: &Plan) {
        side.columns().iter().for_each(|column| _ = self.constants.remove(column));
    }

    /// Notes that one use of a `WITH` query has this column for that one.
    pub fn copy(&mut self, original: Column, column: Column) {
        self.limits.extend(self.limits.get(&original).map(|limit| (column, *limit)));
        self.constants.extend(self.constants.get(&original).map(|constant| (column, constant.clone())));
    }
}

fn address(expr: &ast::Expr) -> usize {
    std::ptr::from_ref(unparenthesized(expr)).addr()
}

fn folded(value: Expr) -> Option<Expr> {
    value.simplify_as_planned().ok().filter(|it| it.literal().is_some())
}

/// The places of the branches that can be taken, given those of their tests that are literals.
fn left_by(tests: impl Iterator<Item = Option<Expr>>) -> Vec<usize> {
    let passes = |test: &Expr| test.literal() == Some(&Value::Bool(true));
    let reached = tests.take_while_inclusive(|test| !test.as_ref().is_some_and(passes));
    reached.positions(|test| test.as_ref().is_none_or(passes)).collect()
}

/// What a `CASE` or a call may give.
fn values_of(choice: &ast::Expr) -> Vec<&ast::Expr> {
    match choice {
        ast::Expr::Case { conditions, else_result, .. } => {
            conditions.iter().map(|branch| &branch.result).chain(else_result.as_deref()).collect()
        }
        ast::Expr::Function(call) => plain_arguments("", call).unwrap_or_default(),
        _ => Vec::new(),
    }
}

/// Rows and lists are bound as plain comparisons, which we may fold where PostgreSQL does not. It computes a list of literals.
fn is_folded_alike(test: &ast::Expr) -> bool {
    use ast::Expr::*;
    let is_literal = |part: &ast::Expr| match part {
        Cast { data_type, .. } => declared(data_type).is_ok_and(|(ty, _)| ty == Type::Text || ty.is_number()),
        _ => matches!(
            part,
            Value(_) | Nested(_) | UnaryOp { .. } | Array(_) | InList { .. } | AnyOp { .. } | AllOp { .. }
        ),
    };
    all_parts(test, |part| match part {
        InList { .. } | AnyOp { .. } | AllOp { .. } => all_parts(part, is_literal),
        Function(call) => Name::of_relation(&call.name).text != "row",
        _ => !matches!(part, Tuple(_)),
    })
}

fn all_parts(expr: &ast::Expr, test: impl Fn(&ast::Expr) -> bool) -> bool {
    let visit = |part: &ast::Expr| if test(part) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) };
    ast::visit_expressions(expr, visit).is_continue()
}

/// For each leaf of the plan, whether constants contradict the conditions above it.
fn ruled_out(plan: &Plan, mut conditions: Vec<Expr>) -> Vec<bool> {
    let with = |mut conditions: Vec<Expr>, values: BTreeMap<Column, Expr>| {
        conditions.iter_mut().filter(|it| size(it) <= CONDITION_NODES_MAX).for_each(|it| substitute(it, &values));
        conditions
    };
    match plan {
        Plan::Filter { conditions: own, .. } | Plan::Join { on: own, .. } => conditions.extend_from_slice(own),
        Plan::Extend { column, value, .. } => conditions = with(conditions, [(*column, value.clone())].into()),
        Plan::Values { columns, rows } if rows.len() == 1 => {
            conditions = with(conditions, columns.iter().copied().zip(rows[0].clone()).collect());
        }
        Plan::Union { inputs, columns } => {
            let own = |input: &Plan| columns.iter().copied().zip(input.columns().into_iter().map(Expr::from)).collect();
            return inputs.iter().flat_map(|input| ruled_out(input, with(conditions.clone(), own(input)))).collect();
        }
        _ => {}
    }
    if !plan.inputs().is_empty() {
        return plan.inputs().into_iter().flat_map(|input| ruled_out(input, conditions.clone())).collect();
    }
    let fixed = conditions.iter().filter_map(|condition| match condition {
        Expr::Call { function: Function::Equal, args, .. } => match &args[..] {
            [Expr::Column(column), value @ Expr::Literal(..)] | [value @ Expr::Literal(..), Expr::Column(column)] => {
                Some((*column, value.clone().cast(column.ty).ok()?))
            }
            _ => None,
        },
        _ => None,
    });
    let decided = with(conditions.clone(), fixed.collect()).into_iter().filter_map(folded);
    vec![decided.into_iter().any(|test| test != true.into())]
}

impl Binder<'_> {
    /// A query, and the declarations of the columns of a table that is made from it.
    pub(crate) fn query_of_new_table(&mut self, select: &Select) -> Result<(Query, Vec<Option<Declared>>)> {
        (self.folded_cases, self.holds_stable_values) = (Some(FoldedCases::default()), true);
        let query = self.query(select)?;
        self.holds_stable_values = false;
        let limits = self.folded_cases.take().unwrap_or_default().limits;
        let can_have_limit = |ty: exact::Type| ty.is_numeric() || ty.is_string();
        let declared =
            query.plan.columns().into_iter().zip(&query.fields).map(|(column, field)| match limits.get(&column) {
                _ if !can_have_limit(column.ty.member().unwrap_or(column.ty)) => Ok(None),
                None => Ok(self.declared(column)),
                Some(Limit::Known(declared)) => Ok(*declared),
                Some(Limit::OfOnlyBranch) if ruled_out(&query.plan, Vec::new()).iter().all_equal() => Ok(None),
                Some(Limit::OfOnlyBranch | Limit::InDoubt) => Err(refusal(&field.name, column.ty)),
            });
        let declared = declared.collect::<Result<_>>()?;
        Ok((query, declared))
    }

    /// Notes the limit of an output column, once it has its declaration, and the constant that it may be.
    pub(super) fn note_output(&mut self, column: Column, limit: Limit, constant: Option<Expr>) {
        let is_as_declared = limit == Limit::Known(self.declared(column));
        let Some(folded) = &mut self.folded_cases else { return };
        folded.limits.remove(&column);
        folded.limits.extend((!is_as_declared).then_some((column, limit)));
        folded.constants.extend(constant.map(|constant| (column, constant)));
    }

    /// The limit of a value that a query reads from one below it, and that is `declared` so.
    pub(super) fn limit_from_below(&self, value: &Expr, declared: Option<Declared>) -> Limit {
        let Some(folded) = &self.folded_cases else { return Limit::Known(declared) };
        match value.columns().iter().filter_map(|column| folded.limits.get(column)).all_equal_value() {
            Err(None) => Limit::Known(declared),
            Ok(Limit::OfOnlyBranch) => Limit::OfOnlyBranch,
            _ => Limit::InDoubt,
        }
    }

    /// The limit that an expression, which has just been bound, has in its own select list of a new table's query.
    pub(super) fn planned_limit(&self, expr: &ast::Expr) -> Limit {
        let Some(folded) = &self.folded_cases else { return Limit::NONE };
        let from_below = |value: Option<&Expr>| match value {
            Some(value) => self.limit_from_below(value, self.declared_type(expr)),
            None => Limit::NONE,
        };
        match unparenthesized(expr) {
            ast::Expr::Identifier(name) => from_below(self.scopes.look_up(std::slice::from_ref(name)).ok()),
            ast::Expr::CompoundIdentifier(path) => from_below(self.scopes.look_up(path).ok()),
            ast::Expr::Subquery(query) => {
                let output = query_position(query).and_then(|position| self.scalars.get(&position));
                from_below(output.map(|output| output.column.into()).as_ref())
            }
            ast::Expr::Collate { expr, .. } => self.planned_limit(expr),
            // PostgreSQL makes no cast to the type and the limit that a value is declared with.
            ast::Expr::Cast { expr: inner, data_type, .. } if self.declared_type(inner) == self.declared_type(expr) => {
                let is_numeric = declared(data_type).is_ok_and(|(ty, _)| ty.is_numeric());
                match self.planned_limit(inner) {
                    _ if !is_numeric && !is_varchar(data_type) => Limit::Known(self.declared_type(expr)),
                    Limit::Known(Some(own)) if own.ty.is_numeric() != is_numeric => Limit::NONE,
                    limit => limit,
                }
            }
            ast::Expr::Function(call) if matches!(&*Name::of_relation(&call.name).text, "greatest" | "least") => {
                Limit::common(values_of(unparenthesized(expr)).into_iter().map(|value| self.planned_limit(value)))
            }
            choice if let Some(Choice { ty, left }) = folded.choices.get(&address(choice)) => {
                // A value that is cast to the type of the others loses its limit.
                if !ty.is_numeric()
                    && !ty.is_character()
                    && (*ty != Type::Text || self.text_type(choice) == TextType::Text)
                {
                    return Limit::NONE;
                }
                let limits: Vec<_> = values_of(choice).into_iter().map(|value| self.planned_limit(value)).collect();
                let limit_at = |place: &usize| limits.get(*place).copied().unwrap_or(Limit::NONE);
                let outcomes = left.iter().map(|places| Limit::common(places.iter().map(limit_at)));
                outcomes.into_iter().all_equal_value().unwrap_or(Limit::InDoubt)
            }
            _ => Limit::Known(self.declared_type(expr)),
        }
    }
}

fn refusal(column: &str, ty: Type) -> Error {
    let (limit, hint) = match ty {
        Type::Text | Type::Character(_) => ("length", "Cast it to varchar(n) or to text."),
        _ => ("scale", "Cast it to numeric(p, s). For a column without a scale, add 0 to it."),
    };
    Error::unsupported(format_args!("a new column \"{column}\" whose {limit} depends on PostgreSQL's plan"))
        .with_hint(hint)
}
