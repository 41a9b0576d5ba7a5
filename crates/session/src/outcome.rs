//! What a statement gives back.

use exact::Type;
use language::{CopyOptions, Field};
use load::CopyIn;
use statement::Rows;

/// What is left for the client to do or to read, once a statement has been run.
pub enum Outcome {
    Rows(Rows),
    /// A command tag, such as `INSERT 0 3`.
    Done(String),
    /// The statement goes on when the client sends its data.
    CopyIn(Box<CopyIn>),
    /// The rows are to be sent as `COPY` sends them.
    CopyOut(Rows, CopyOptions),
}

/// What a client may know of a statement before it runs.
#[derive(Clone, Debug, Default)]
pub struct Description {
    pub parameters: Vec<Type>,
    /// The places of those that are arrays of their type.
    pub arrays: Vec<usize>,
    /// Absent if the statement returns no rows.
    pub fields: Option<Vec<Field>>,
}
