//! What `ALLOW (…)` declares. Columns are positions in their table, and expressions use [`Table::column`].

use std::collections::BTreeMap;

use exact::{Expr, Type, Value};
use serde::{Deserialize, Serialize};

use crate::{Declared, Query, Relaxable, Table};

/// `CREATE CAPTURE`, checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    pub query: Query,
    /// The limit that each of its columns is declared with.
    pub declared: Vec<Option<Declared>>,
    pub declaration: Declaration,
    /// If `WHY NOT` is declared.
    pub why_not: Option<Relaxable>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    /// Every table that the query reads or a class names, as it was when captured.
    pub tables: BTreeMap<String, Table>,
    pub classes: Vec<Class>,
    pub parameters: Vec<Parameter>,
}

/// An `UPDATE`, `DELETE` or `INSERT` line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Class {
    /// The line as written.
    pub text: String,
    pub table: String,
    pub action: Action,
    /// The columns that a statement may read besides those that it may set: all of them, if there was no `BY`.
    pub by: Vec<usize>,
    pub scope: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Update(Vec<(usize, Domain)>),
    Delete,
    Insert,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Without the `$`.
    pub name: String,
    pub ty: Type,
    /// The `n` of `varchar(n)`.
    pub max_chars: Option<u32>,
    pub default: Value,
    pub domain: Domain,
}

/// The values that a parameter or a column may be given. They have its type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Domain {
    Any,
    List(Vec<Value>),
    Between(Value, Value),
}

impl Domain {
    pub fn contains(&self, value: &Value) -> bool {
        match self {
            Domain::Any => true,
            Domain::List(members) => members.iter().any(|member| member.compare(value).is_eq()),
            Domain::Between(low, high) => low.compare(value).is_le() && value.compare(high).is_le(),
        }
    }
}

impl Class {
    pub fn scope_text(&self) -> Option<String> {
        crate::parse::scope_text(&self.text)
    }
}
