//! The limits that a column is *declared* with, as in `numeric(8,2)` and `varchar(5)`: PostgreSQL's type modifiers.
//!
//! A value's type cannot tell. `net * 2` has two places in every row and so is a `Decimal`, yet a table that is made
//! from it takes any numeric. A declaration comes from a table's column or a cast, and survives only what hands values
//! on unchanged: a subquery, and a choice among values that are all declared alike.
//!
//! PostgreSQL takes a new table's columns from the plan, which has [lost the branches](super::folded_case) that constants rule out.

use std::collections::BTreeMap;

use exact::{Column, Expr, Function, Type};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use sqlparser::ast;

use super::Binder;
use super::call::plain_arguments;
use super::character::TextType;
use super::naming::{query_position, unparenthesized};
use super::types::{declared, declared_array};
use crate::{Name, Table, TableColumn};

/// A type with a limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declared {
    pub ty: Type,
    /// The `n` of `varchar(n)`.
    pub max_chars: Option<u32>,
}

impl Declared {
    pub(super) fn if_limited((ty, max_chars): (Type, Option<u32>)) -> Option<Declared> {
        (ty != ty.undeclared() || max_chars.is_some()).then_some(Declared { ty, max_chars })
    }

    /// That of a stored table's column.
    pub fn of(column: &TableColumn) -> Option<Declared> {
        Declared::if_limited((column.ty, column.max_chars))
    }

    /// That of a choice among values.
    pub(super) fn common(choices: impl IntoIterator<Item = Option<Declared>>) -> Option<Declared> {
        choices.into_iter().all_equal_value().ok()?
    }
}

/// The declaration of each column that has a name, if it has one.
#[derive(Default)]
pub(super) struct Declarations {
    by_column: BTreeMap<Column, Declared>,
    /// Those that `USING` has merged with one declared otherwise, with the merged column's type. They keep their limit only
    /// behind their table's name.
    pub lifted: BTreeMap<Column, TextType>,
    text_types: BTreeMap<Column, TextType>,
    /// Of the calls of users' functions, by their positions.
    result_types: BTreeMap<u32, TextType>,
}

impl Declarations {
    /// A query's output may be the very column that it read, whose name is out of sight from then on.
    pub fn set(&mut self, column: Column, declared: Option<Declared>) {
        self.lifted.remove(&column);
        self.text_types.remove(&column);
        match declared {
            Some(declared) => self.by_column.insert(column, declared),
            None => self.by_column.remove(&column),
        };
    }

    /// What can be told of the type of what a name stands for, if that is text.
    pub fn text_type(&self, value: &Expr) -> TextType {
        let of_column = |column: &Column| self.text_types.get(column).copied().unwrap_or(TextType::TextOrVarchar);
        match value {
            Expr::Column(column) if !self.lifted.contains_key(column) => of_column(column),
            // `USING` has merged it with another.
            Expr::Column(column) if self.lifted[column] == of_column(column) => of_column(column),
            Expr::Call { function: Function::Coalesce, args, .. } => self.text_type_of_bare(&args[0]),
            _ => TextType::TextOrVarchar,
        }
    }

    /// The same for a name without a table.
    pub fn text_type_of_bare(&self, value: &Expr) -> TextType {
        match (value, self.text_type(value)) {
            (Expr::Column(column), own @ TextType::TextOrVarchar) => self.lifted.get(column).copied().unwrap_or(own),
            (_, own) => own,
        }
    }

    /// Notes the type of the values that a column is made of, or of their members. It comes after [`Declarations::set`].
    pub fn set_text_type(&mut self, column: Column, ty: TextType) {
        if column.ty.innermost() == Type::Text {
            self.text_types.insert(column, ty.settled());
        }
    }

    /// Notes those of a table's row, which is in these columns.
    pub fn set_text_types(&mut self, table: &Table, row: impl Fn(usize) -> Column) {
        for (position, own) in table.columns.iter().enumerate() {
            self.set_text_type(row(position), TextType::of(own, own.max_chars));
        }
    }

    /// Notes the type that a call of a user's function gives.
    pub fn set_result_type(&mut self, call: &ast::Function, ty: TextType) {
        self.result_types.insert(Name::of_relation(&call.name).position, ty);
    }

    /// That of such a call, which has just been bound.
    pub fn result_type(&self, call: &ast::Function) -> TextType {
        self.result_types.get(&Name::of_relation(&call.name).position).copied().unwrap_or(TextType::TextOrVarchar)
    }

    /// Forgets them all, until they are restored.
    pub fn take_text_types(&mut self) -> [BTreeMap<Column, TextType>; 2] {
        [&mut self.text_types, &mut self.lifted].map(std::mem::take)
    }

    /// It forgets those that have been noted since.
    pub fn restore_text_types(&mut self, taken: [BTreeMap<Column, TextType>; 2]) {
        [self.text_types, self.lifted] = taken;
    }

    /// That of what a name without a table stands for.
    pub fn of_bare(&self, value: &Expr) -> Option<Declared> {
        self.of(value).filter(|_| !matches!(value, Expr::Column(column) if self.lifted.contains_key(column)))
    }

    /// That of what a name stands for.
    pub fn of(&self, value: &Expr) -> Option<Declared> {
        match value {
            Expr::Column(column) => self.by_column.get(column).copied(),
            Expr::Call { function: Function::Coalesce, args, .. } => {
                Declared::common(args.iter().map(|arg| self.of(arg)))
            }
            _ => None,
        }
    }
}

impl Binder<'_> {
    /// The declaration of a column of a query that has been bound.
    pub fn declared(&self, column: Column) -> Option<Declared> {
        self.declarations.of(&column.into())
    }

    /// The declaration of an expression that has just been bound.
    pub(super) fn declared_type(&self, expr: &ast::Expr) -> Option<Declared> {
        self.declared_from_parts(expr, &|part| self.declared_type(part))
    }

    /// The same, given those of the values that it hands on.
    pub(super) fn declared_from_parts(
        &self,
        expr: &ast::Expr,
        of_part: &dyn Fn(&ast::Expr) -> Option<Declared>,
    ) -> Option<Declared> {
        let common = |choices: Vec<&ast::Expr>| Declared::common(choices.into_iter().map(of_part));
        match unparenthesized(expr) {
            ast::Expr::Identifier(name) => {
                self.declarations.of_bare(self.scopes.look_up(std::slice::from_ref(name)).ok()?)
            }
            ast::Expr::CompoundIdentifier(path) => self.declarations.of(self.scopes.look_up(path).ok()?),
            ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
                Declared::if_limited(declared(data_type).ok()?)
            }
            ast::Expr::Collate { expr, .. } => of_part(expr),
            ast::Expr::CompoundFieldAccess { root, access_chain } => match (of_part(root)?, &access_chain[..]) {
                (array, [ast::AccessExpr::Subscript(ast::Subscript::Index { .. })]) => {
                    Some(Declared { ty: array.ty.member()?, ..array })
                }
                (array, _) => Some(array),
            },
            ast::Expr::Array(array) => {
                let member = common(array.elem.iter().collect()).filter(|it| it.ty.member().is_none())?;
                Declared::if_limited(declared_array((member.ty, member.max_chars)).ok()?)
            }
            ast::Expr::Subquery(query) => self.declared(self.scalars.get(&query_position(query)?)?.column),
            ast::Expr::Case { conditions, else_result: Some(otherwise), .. } => {
                common(conditions.iter().map(|branch| &branch.result).chain([&**otherwise]).collect())
            }
            ast::Expr::Function(call) => match &*Name::of_relation(&call.name).text {
                // PostgreSQL has dropped its NULLs by the time that it makes a table. Only a new table's own query is followed
                // that far.
                name @ "coalesce" if self.folded_cases.is_none() => {
                    common(plain_arguments(name, call).ok()?.into_iter().filter(|it| !is_null(it)).collect())
                }
                name @ ("coalesce" | "greatest" | "least") => common(plain_arguments(name, call).ok()?),
                // It gives its first argument as `=` takes it, which for a `varchar` is as text.
                name @ "nullif" => of_part(plain_arguments(name, call).ok()?.first()?).filter(|it| it.ty != Type::Text),
                _ => None,
            },
            _ => None,
        }
    }
}

pub(super) fn is_null(expr: &ast::Expr) -> bool {
    match unparenthesized(expr) {
        ast::Expr::Value(literal) => literal.value == ast::Value::Null,
        ast::Expr::Cast { expr, .. } => is_null(expr),
        _ => false,
    }
}
