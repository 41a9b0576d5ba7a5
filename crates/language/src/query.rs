//! A `SELECT`, checked.

use algebra::Plan;
use exact::Type;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// Has one column for each field, in order.
    pub plan: Plan,
    pub fields: Vec<Field>,
}

/// Who takes the rows of a whole `SELECT`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Recipient {
    /// They are sent as they are.
    Client,
    /// They are stored, compared or computed with.
    Statement,
}

/// Stands before the name of a table, in a plan that is bound for tracing, where its rows feed nothing. No name has it.
pub const FEEDS_NOTHING: char = '\0';
