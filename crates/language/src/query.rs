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
