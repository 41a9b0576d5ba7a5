//! What `CREATE TABLE` declares.

use exact::{Column, Type, Value};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub columns: Vec<TableColumn>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableColumn {
    pub name: String,
    pub ty: Type,
    /// The `n` of `varchar(n)`.
    pub max_chars: Option<u32>,
    pub not_null: bool,
    pub default: Value,
}

impl Table {
    /// How an expression over a single row of this table refers to the column at `position`.
    pub fn column(&self, position: usize) -> Column {
        Column { id: position as u32, ty: self.columns[position].ty }
    }
}
