//! The [declarations](super::declared) that a query's columns gain when it is planned.
//!
//! `CASE WHEN true THEN fee END` has no declared scale, since its `ELSE` has none. But PostgreSQL's planner leaves only
//! `fee` of it, and `CREATE TABLE AS` reads its columns' types from the plan. Nothing else does, so only it keeps these notes.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use exact::{Column, Expr, Result, Type, Value};
use sqlparser::ast;

use super::Binder;
use super::character::TextType;
use super::declared::Declared;
use super::naming::{position, unparenthesized};
use super::types::declared;
use crate::{Name, Query, Select};

#[derive(Default)]
pub(super) struct FoldedCases {
    /// By the position of each `CASE`: its type, and the places of the branches that are left. That of `ELSE` is the last.
    branches: BTreeMap<u32, (Type, Vec<usize>)>,
    /// What the output columns of the whole query, and of the subqueries that are pulled up, have gained.
    gained: BTreeMap<Column, Declared>,
    /// The columns of `WITH` queries that have gained something. Only at the end is it known whether they are pulled up.
    presumed_pullable: Vec<Column>,
    /// How many [stable values](super::stable) have been bound. They are constants here, but not to PostgreSQL's planner.
    pub stable_values: Cell<usize>,
}

impl FoldedCases {
    /// Notes which branches of a bound `CASE` can be taken. `stable_values` is the count from before it was bound.
    pub fn note(&mut self, written: &ast::Expr, case: &Expr, stable_values: Option<usize>) {
        let keeps_all = stable_values != Some(self.stable_values.get()) || has_row_or_array(written);
        let mut left = Vec::new();
        for (place, branch) in case.args().chunks(2).enumerate() {
            let condition = if let [condition, _] = branch { condition.clone() } else { true.into() };
            match condition.simplify_as_planned() {
                _ if keeps_all => left.push(place),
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

    pub fn set(&mut self, column: Column, gained: Option<Declared>) {
        match gained {
            Some(gained) => self.gained.insert(column, gained),
            None => self.gained.remove(&column),
        };
    }

    /// Notes that one use of a `WITH` query has this column for that one.
    pub fn copy(&mut self, original: Column, column: Column) {
        if let Some(&gained) = self.gained.get(&original) {
            self.gained.insert(column, gained);
            self.presumed_pullable.push(column);
        }
    }
}

/// Comparisons of rows and with arrays are bound as plain ones, which may be folded where PostgreSQL folds nothing.
fn has_row_or_array(expr: &ast::Expr) -> bool {
    let find = |part: &ast::Expr| match part {
        ast::Expr::Tuple(_) | ast::Expr::AnyOp { .. } | ast::Expr::AllOp { .. } => ControlFlow::Break(()),
        ast::Expr::Function(call) if Name::of_relation(&call.name).text == "row" => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    ast::visit_expressions(expr, find).is_break()
}

impl Binder<'_> {
    /// A query, and the declarations of the columns of a table that is made from it.
    pub(crate) fn query_of_new_table(&mut self, select: &Select) -> Result<(Query, Vec<Option<Declared>>)> {
        self.folded_cases = Some(FoldedCases::default());
        let (query, folded) = (self.query(select), self.folded_cases.take());
        let folded = folded.filter(|it| it.presumed_pullable.iter().all(|own| self.builder.pullable.contains(own)));
        let declared = |column| self.declared(column).or_else(|| folded.as_ref()?.gained.get(&column).copied());
        let query = query?;
        let declared = query.plan.columns().into_iter().map(declared).collect();
        Ok((query, declared))
    }

    /// What a value has gained, if it is a column.
    pub(super) fn gained_by(&self, value: &Expr) -> Option<Declared> {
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
            ast::Expr::Function(call) if Name::of_relation(&call.name).text.ends_with("nullif") => {
                self.declared_type(expr)
            }
            _ => self.declared_from_parts(expr, &|part| self.planned_type(part)),
        }
    }
}
