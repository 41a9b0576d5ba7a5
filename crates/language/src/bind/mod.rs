//! From syntax to plans.
#![allow(unused)]

use std::collections::BTreeMap;

use exact::{Expr, Result, Type, Value};
use sqlparser::ast;

use crate::{
    Condition, CreateCapture, Declaration, Definition, Field, Insert, Query, Scenario, Select, Table, TableColumn,
    WhatIf,
};

/// Where the binder finds tables, captures and views, by the names that [`crate::Statement::relations`] gives.
pub trait Relations {
    fn relation(&self, name: &str) -> Option<&Table>;
}

impl Relations for BTreeMap<String, Table> {
    fn relation(&self, name: &str) -> Option<&Table> {
        self.get(name)
    }
}

/// What a client gives for a placeholder such as `$1`.
#[derive(Clone, Debug, PartialEq)]
pub enum Argument {
    /// Text, or NULL, that takes its type from where it is used, as a quoted literal does.
    Untyped(Option<String>),
    Typed(Value, Type),
    /// Not given yet, though its type may be. What is bound with one is good only for its fields and types.
    Pending(Option<Type>),
}

/// Checks the parts of one statement.
pub struct Binder<'a> {
    relations: &'a dyn Relations,
}

impl<'a> Binder<'a> {
    pub fn new(relations: &'a dyn Relations, arguments: &'a [Argument]) -> Binder<'a> {
        Binder { relations }
    }

    pub fn query(&mut self, select: &Select) -> Result<Query> {
        todo!()
    }

    pub fn capture(&mut self, create: &CreateCapture) -> Result<Definition> {
        todo!()
    }

    /// What the statements mean to one capture. See also [`WhatIf::check_known`].
    pub fn scenario(&mut self, what_if: &WhatIf, declaration: &Declaration) -> Result<Scenario> {
        todo!()
    }

    /// Whole rows, as they are to be stored.
    pub fn insert(&mut self, insert: &Insert) -> Result<Vec<Vec<Value>>> {
        todo!()
    }

    /// A predicate over the rows of `relation`, in which a field's column is numbered by its position.
    pub fn condition(&mut self, condition: &Condition, relation: &str, fields: &[Field]) -> Result<Expr> {
        todo!()
    }

    /// The type of each argument: as given, or else as it has been used so far, or else text.
    pub fn argument_types(&self) -> Vec<Type> {
        todo!()
    }
}

pub(crate) fn stored_column(name: String, ty: &ast::DataType) -> Result<TableColumn> {
    todo!()
}

pub(crate) fn column_default(value: &ast::Expr, column: &TableColumn) -> Result<Value> {
    todo!()
}
