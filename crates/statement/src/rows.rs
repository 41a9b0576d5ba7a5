//! What a statement sends to its client.

use std::sync::Arc;

use dataflow::{Batches, batch_of};
use exact::{Type, Value};
use futures::StreamExt;
use language::Field;

/// A result, which may still be being computed.
pub struct Rows {
    pub fields: Vec<Field>,
    pub batches: Batches,
    /// The command tag, if it is not `SELECT` and the count of rows.
    pub tag: Option<&'static str>,
}

impl Rows {
    /// A few rows that are at hand.
    pub fn of_values(fields: Vec<Field>, rows: &[Vec<Value>]) -> Rows {
        let types: Vec<_> = fields.iter().map(|field| field.ty).collect();
        Rows { fields, batches: futures::stream::iter([Ok(batch_of(&types, rows))]).boxed(), tag: None }
    }

    /// Lines for a person, as `EXPLAIN` returns them.
    pub fn explanation(lines: Vec<String>) -> Rows {
        let rows: Vec<_> = lines.into_iter().map(|line| vec![Value::Text(line.into())]).collect();
        let fields = vec![Field { name: "QUERY PLAN".into(), ty: Type::Text }];
        Rows { tag: Some("EXPLAIN"), ..Rows::of_values(fields, &rows) }
    }
}

/// Takes messages for the client while a statement runs. It must not block.
pub type Notices = Arc<dyn Fn(String) + Send + Sync>;
