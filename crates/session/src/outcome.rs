//! What a statement gives back.

use std::sync::Arc;

use bytes::Bytes;
use exact::{Result, Type, Value};
use futures::StreamExt;
use futures::stream::BoxStream;
use language::Field;

use crate::dataflow::batch_of;
use crate::{Batch, CopyIn};

/// Dropping the stream frees the work behind it, on every node. After an error it yields nothing more.
pub type Batches = BoxStream<'static, Result<Batch>>;

pub enum Outcome {
    Rows(Rows),
    /// A command tag, such as `INSERT 0 3`.
    Done(String),
    /// The statement goes on when the client sends its data.
    CopyIn(Box<CopyIn>),
    CopyOut(CopyOut),
}

pub struct Rows {
    pub fields: Vec<Field>,
    pub batches: Batches,
    /// The command tag, if it is not `SELECT` and the count of rows.
    pub tag: Option<&'static str>,
}

impl Rows {
    pub fn of_values(fields: Vec<Field>, rows: &[Vec<Value>]) -> Rows {
        let types: Vec<_> = fields.iter().map(|field| field.ty).collect();
        Rows { fields, batches: futures::stream::iter([Ok(batch_of(&types, rows))]).boxed(), tag: None }
    }

    /// Lines for a person, as `EXPLAIN` returns them.
    pub(crate) fn explanation(lines: Vec<String>) -> Rows {
        let rows: Vec<_> = lines.into_iter().map(|line| vec![Value::Text(line.into())]).collect();
        let fields = vec![Field { name: "QUERY PLAN".into(), ty: Type::Text }];
        Rows { tag: Some("EXPLAIN"), ..Rows::of_values(fields, &rows) }
    }
}

/// The command tag is `COPY` and the count of lines, less the header.
pub struct CopyOut {
    pub columns: usize,
    pub header: Option<Bytes>,
    /// One row each, with its line end.
    pub lines: BoxStream<'static, Result<Bytes>>,
}

/// What a client may know of a statement before it runs.
#[derive(Clone, Debug, Default)]
pub struct Description {
    pub parameters: Vec<Type>,
    /// Absent if the statement returns no rows.
    pub fields: Option<Vec<Field>>,
}

/// Takes messages for the client while a statement runs. It must not block.
pub type Notices = Arc<dyn Fn(String) + Send + Sync>;
