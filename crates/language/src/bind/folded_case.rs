//! The [declarations](super::declared) that a query's columns gain when it is planned.
//!
//! `CASE WHEN true THEN fee END` has no declared scale, since its `ELSE` has none. But PostgreSQL's planner leaves only
//! `fee` of it, and `CREATE TABLE AS` reads its columns' types from the plan. Nothing else does, so only it keeps these notes.
//!
//! What a query's select list has gained is seen by an outer query that pulls it up, by one that takes its only value, by
//! a set operation that is planned branch by branch, and by a query that does nothing but show all its columns.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use algebra::Plan;
use exact::{Column, Expr, Result, Type, Value};
use sqlparser::ast;

use super::Binder;
use super::call::plain_arguments;
use super::character::TextType;
use super::declared::{Declared, is_null};
use super::naming::{position, query_position, unparenthesized};
use super::query::Output;
use super::types::declared;
use crate::{Name, Query, Select};

/// The declarations that an output column has in the plan.
#[derive(Clone, Copy, Default)]
pub(super) struct Gains {
    /// In its query's own select list.
    pub listed: Option<Declared>,
    /// In the list of a `UNION ALL` that is planned as part of another set operation.
    pub in_branch: Option<Declared>,
    /// At the top of the finished plan, where a subquery may have taken its query's place.
    pub at_top: Option<Declared>,
    /// There too, if its own query takes the place of one that shows all its columns.
    pub when_shown: Option<Declared>,
}

impl Gains {
    /// Those of a column whose query never takes another's place.
    pub fn listed(listed: Option<Declared>) -> Gains {
        Gains { listed, in_branch: listed, at_top: listed, when_shown: None }
    }
}

#[derive(Default)]
pub(super) struct FoldedCases {
    /// By the position of each `CASE`: its type, and the places of the branches that are left. That of `ELSE` is the last.
    branches: BTreeMap<u32, (Type, Vec<usize>)>,
    /// The type of each `nullif`, by its position.
    nullifs: BTreeMap<u32, Type>,
    /// What the output columns of the subqueries that are pulled up have gained.
    gained: BTreeMap<Column, Declared>,
    /// The outputs of the subquery in `FROM` that was bound last.
    pub last_subquery: Vec<Output>,
    /// The gains of the query that was bound last, which in the end is the whole.
    last_gains: Vec<Gains>,
    /// The columns of `WITH` queries that have gained something. Only at a query's end is it known whether they are pulled up.
    presumed_pullable: Vec<Column>,
    /// Whether one was not. Then no gain can be trusted.
    has_presumed_wrongly: bool,
    /// How many [stable values](super::stable) have been bound. They are constants here, but not to PostgreSQL's planner.
    pub stable_values: Cell<usize>,
}

/// What decides whether a `SELECT` gives its place in the plan to a subquery, or takes that of the query around it.
pub(super) struct Shape {
    /// Whether it only names columns, and has no clause but a `FROM` with one subquery.
    pub only_reads_subquery: bool,
    /// Whether its plan has keys that its select list lacks.
    pub has_hidden_columns: bool,
    /// Whether it groups or limits its rows.
    pub has_own_step: bool,
}

impl FoldedCases {
    /// Notes which branches of a bound `CASE` can be taken. `stable_values` is the count from before it was bound.
    pub fn note(&mut self, written: &ast::Expr, case: &Expr, stable_values: Option<usize>) {
        let keeps_all = stable_values != Some(self.stable_values.get());
        let ast::Expr::Case { operand, conditions, .. } = written else { return };
        let mut left = Vec::new();
        for (place, branch) in case.args().chunks(2).enumerate() {
            let condition = if let [condition, _] = branch { condition.clone() } else { true.into() };
            match condition.simplify_as_planned() {
                _ if keeps_all || operand.as_deref().is_some_and(is_folded_less) => left.push(place),
                _ if conditions.get(place).is_some_and(|it| is_folded_less(&it.condition)) => left.push(place),
                Ok(Expr::Literal(Value::Bool(true), _)) => {
                    left.push(place);
                    break;
                }
                Ok(Expr::Literal(..)) => {}
                _ => left.push(place),
            }
        }
        self.branches.extend(position(written).map(|at| (at, (case.ty(), left))));
    }

    /// Notes the type of a call, if it is one of `nullif`.
    pub fn note_call(&mut self, call: &ast::Function, ty: Type) {
        let name = Name::of_relation(&call.name);
        self.nullifs.extend(name.text.ends_with("nullif").then_some((name.position, ty)));
    }

    /// The gains of a `SELECT` whose list has those `listed`, and whose rows are this plan's.
    pub fn of_select(&self, shape: &Shape, listed: &[Option<Declared>], plan: &Plan) -> Vec<Gains> {
        let columns = plan.columns();
        let shows_subquery = shape.only_reads_subquery && self.last_subquery.iter().map(|it| &it.column).eq(&columns);
        // PostgreSQL keeps no plan of a subquery that it knows to be empty, unless something is still to be done to it.
        let can_be_shown = !shape.has_hidden_columns && (shape.has_own_step || !may_be_known_empty(plan));
        let gains = listed.iter().enumerate().map(|(place, &listed)| {
            let at_top = listed.or_else(|| shows_subquery.then(|| self.last_subquery[place].gains.when_shown)?);
            Gains { at_top, when_shown: at_top.filter(|_| can_be_shown), ..Gains::listed(listed) }
        });
        gains.collect()
    }

    pub fn set(&mut self, column: Column, gained: Option<Declared>) {
        match gained {
            Some(gained) => self.gained.insert(column, gained),
            None => self.gained.remove(&column),
        };
    }

    /// Notes that a query has been bound, and which columns are `pullable` now that its `WITH` is out of sight.
    pub fn end_query(&mut self, outputs: &[Output], pullable: &BTreeSet<Column>) {
        self.has_presumed_wrongly |= !self.presumed_pullable.iter().all(|column| pullable.contains(column));
        self.last_gains = outputs.iter().map(|output| output.gains).collect();
    }

    /// Notes that one use of a `WITH` query has this column for that one.
    pub fn copy(&mut self, original: Column, column: Column) {
        if let Some(&gained) = self.gained.get(&original) {
            self.gained.insert(column, gained);
            self.presumed_pullable.push(column);
        }
    }
}

/// Whether one of its conditions is a constant, or may become one with what subqueries give.
fn may_be_known_empty(plan: &Plan) -> bool {
    let mut stored = BTreeSet::new();
    plan.walk(&mut |node| stored.extend(node.defines().into_iter().filter(|_| matches!(node, Plan::Scan { .. }))));
    let varies = |condition: &Expr| {
        let read = condition.clone().simplify().map(|simple| simple.columns()).unwrap_or_default();
        !read.is_empty() && read.is_subset(&stored)
    };
    plan.contains(&|node| {
        matches!(node, Plan::Filter { .. } | Plan::Join { .. }) && !node.exprs().into_iter().all(varies)
    })
}

/// Comparisons of rows and with arrays are bound as plain ones, which may be folded where PostgreSQL folds nothing.
fn is_folded_less(condition: &ast::Expr) -> bool {
    use ast::BinaryOperator::{Eq, NotEq};
    use ast::Expr::*;
    let is_row = |part: &ast::Expr| matches!(part, Tuple(_));
    // It makes an `AND` or an `OR` of these, as we do.
    let equates_rows =
        |part: &ast::Expr| matches!(part, BinaryOp { left, op: Eq | NotEq, right } if is_row(left) && is_row(right));
    // It computes a list only if all its members are constants.
    let may_vary = |part: &ast::Expr| match part {
        Cast { expr, .. } if matches!(&**expr, Value(it) if matches!(it.value, ast::Value::SingleQuotedString(_))) => {
            false
        }
        Cast { data_type, .. } => !matches!(declared(data_type), Ok((ty, _)) if ty.is_number()),
        other => matches!(other, Function(_) | Subquery(_) | Exists { .. } | InSubquery { .. }),
    };
    let has_type = |whole: &ast::Expr, wanted: Type| {
        count(whole, |part| match part {
            Cast { data_type, .. } | TypedString(ast::TypedString { data_type, .. }) => {
                declared(data_type).is_ok_and(|(ty, _)| ty == wanted)
            }
            _ => false,
        }) > 0
    };
    let needs_time_zone = |part: &ast::Expr| {
        has_type(part, Type::Timestamptz) && (has_type(part, Type::Date) || has_type(part, Type::Timestamp))
    };
    let is_other = |part: &ast::Expr| match part {
        InList { .. } | AnyOp { .. } | AllOp { .. } if needs_time_zone(part) => true,
        AnyOp { .. } | AllOp { .. } => {
            count(part, |it| may_vary(it) || matches!(it, Identifier(_) | CompoundIdentifier(_))) > 0
        }
        InList { list, .. } => list.len() > 1 && list.iter().any(|member| count(member, may_vary) > 0),
        Function(call) => Name::of_relation(&call.name).text == "row",
        _ => false,
    };
    count(condition, is_other) > 0 || count(condition, is_row) > 2 * count(condition, equates_rows)
}

/// How many parts of the expression pass the test.
fn count(expr: &ast::Expr, test: impl Fn(&ast::Expr) -> bool) -> usize {
    let mut count = 0;
    _ = ast::visit_expressions(expr, |part| {
        count += usize::from(test(part));
        ControlFlow::<()>::Continue(())
    });
    count
}

impl Binder<'_> {
    /// A query, and the declarations of the columns of a table that is made from it.
    pub(crate) fn query_of_new_table(&mut self, select: &Select) -> Result<(Query, Vec<Option<Declared>>)> {
        self.folded_cases = Some(FoldedCases::default());
        let (query, folded) = (self.query(select), self.folded_cases.take());
        let folded = folded.filter(|it| !it.has_presumed_wrongly);
        let declared =
            |(place, column)| self.declared(column).or_else(|| folded.as_ref()?.last_gains.get::<usize>(place)?.at_top);
        let query = query?;
        let declared = query.plan.columns().into_iter().enumerate().map(declared).collect();
        Ok((query, declared))
    }

    /// What a value has gained, if it is a column or a `FULL JOIN` has merged it of two.
    pub(super) fn gained_by(&self, value: &Expr) -> Option<Declared> {
        if let Expr::Call { function: exact::Function::Coalesce, args, .. } = value {
            return Declared::common(args.iter().map(|side| self.gained_by(side)));
        }
        let Expr::Column(column) = value else { return None };
        self.folded_cases.as_ref()?.gained.get(column).copied().filter(|_| !self.declarations.lifted.contains(column))
    }

    /// The declaration that an expression, which has just been bound, has in the plan of a new table's query.
    pub(super) fn planned_type(&self, expr: &ast::Expr) -> Option<Declared> {
        let folded = self.folded_cases.as_ref()?;
        let of_name =
            |path: &[ast::Ident]| self.declared_type(expr).or_else(|| self.gained_by(self.scopes.look_up(path).ok()?));
        match unparenthesized(expr) {
            ast::Expr::Identifier(name) => of_name(std::slice::from_ref(name)),
            ast::Expr::CompoundIdentifier(path) => of_name(path),
            // No cast is made of what has no limit to lose.
            ast::Expr::Cast { expr: inner, data_type, .. }
                if matches!(declared(data_type), Ok((Type::Numeric, _))) && self.declared_type(inner).is_none() =>
            {
                self.planned_type(inner).filter(|it| it.ty.is_numeric())
            }
            case @ ast::Expr::Case { conditions, else_result, .. } => {
                let (ty, left) = folded.branches.get(&position(case)?)?;
                let result = |place: usize| conditions.get(place).map(|it| &it.result).or(else_result.as_deref());
                let declared = Declared::common(left.iter().map(|place| self.planned_type(result(*place)?)))?;
                // A branch that is cast to the type of the others loses its limit.
                let keeps_type = match declared.ty {
                    Type::Text => self.text_type_as_written(case) == TextType::Varchar,
                    _ => ty.is_numeric(),
                };
                keeps_type.then_some(declared)
            }
            // Its second argument may make a float of the first.
            ast::Expr::Function(call)
                if folded.nullifs.get(&Name::of_relation(&call.name).position).is_some_and(|ty| !ty.is_numeric()) =>
            {
                self.declared_type(expr)
            }
            ast::Expr::Function(call) if Name::of_relation(&call.name).text == "coalesce" => {
                let left = plain_arguments("coalesce", call).ok()?.into_iter().filter(|it| !is_null(it));
                Declared::common(left.map(|it| self.planned_type(it)))
            }
            ast::Expr::Subquery(query) => {
                self.declared_type(expr).or_else(|| self.scalars.get(&query_position(query)?)?.gains.listed)
            }
            _ => self.declared_from_parts(expr, &|part| self.planned_type(part)),
        }
    }
}
