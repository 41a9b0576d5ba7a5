//! What a statement sends to its client.

use std::sync::Arc;

use dataflow::{Batches, Dataflow, batch_of};
use exact::{Result, Type, Value};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use language::Field;

/// A result, which may still be being computed.
pub struct Rows {
    pub fields: Vec<Field>,
    pub batches: Batches,
    /// The words of the command tag, unless they are `SELECT`.
    pub tag: Option<&'static str>,
}

impl Rows {
    /// The command tag, once so many rows have been sent.
    pub fn command_tag(tag: Option<&str>, count: u64) -> String {
        match tag.unwrap_or("SELECT") {
            words @ ("SELECT" | "INSERT 0" | "UPDATE" | "DELETE") => format!("{words} {count}"),
            words => words.into(),
        }
    }

    /// A few rows that are at hand.
    pub fn of_values(fields: Vec<Field>, rows: &[Vec<Value>]) -> Rows {
        let types: Vec<_> = fields.iter().map(|field| field.ty).collect();
        Rows { fields, batches: futures::stream::iter([Ok(batch_of(&types, rows))]).boxed(), tag: None }
    }

    /// The rows of a query that writes nothing, as [`Dataflow::when_there_is_room`] gives them.
    pub async fn when_there_is_room<F>(dataflow: &Dataflow, start: impl Fn() -> F) -> Result<Rows>
    where
        F: Future<Output = Result<Rows>>,
    {
        let start = || start().map_ok(|Rows { fields, batches, tag }| ((fields, tag), batches));
        let ((fields, tag), batches) = dataflow.when_there_is_room(start).await?;
        Ok(Rows { fields, batches, tag })
    }

    /// The same rows, all computed, so that they keep nothing but memory.
    pub async fn at_hand(mut self, dataflow: &Dataflow) -> Result<Rows> {
        let mut held = dataflow.node.transit.hold();
        while let Some(batch) = self.batches.try_next().await? {
            held.push(batch)?;
        }
        let batches = futures::stream::iter(0..held.batches().len()).map(move |at| Ok(held.batches()[at].clone()));
        Ok(Rows { batches: batches.boxed(), ..self })
    }

    /// Lines for a person, as `EXPLAIN` returns them.
    pub fn explanation(lines: Vec<String>) -> Rows {
        let rows: Vec<_> = lines.into_iter().map(|line| vec![Value::Text(line.into())]).collect();
        let fields = vec![Field::new("QUERY PLAN", Type::Text)];
        Rows { tag: Some("EXPLAIN"), ..Rows::of_values(fields, &rows) }
    }
}

/// Takes messages for the client while a statement runs. It must not block.
pub type Notices = Arc<dyn Fn(String) + Send + Sync>;
