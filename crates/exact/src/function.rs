//! The list of all that we compute.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Value;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Any number of arguments. An argument raises no error on a row that earlier arguments have decided.
    And,
    /// As [`Function::And`].
    Or,
    Not,
    IsNull,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    /// `IS NOT DISTINCT FROM`.
    Same,
    /// Membership in a list of constants.
    In(Arc<[Value]>),
    /// `when, then, when, then, …, else`. A branch raises no error on a row that does not take it.
    Case,
    /// An argument raises no error on a row that earlier arguments have decided.
    Coalesce,
    Greatest,
    Least,
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
    Abs,
    /// One argument, or two with the number of places.
    Round,
    /// As [`Function::Round`].
    Truncate,
    Ceil,
    Floor,
    /// To the type of the call. Rounds to a decimal's scale, and checks its precision.
    Cast,
    /// The one value that stands for all values equal to the argument, so that keys can be compared as bytes.
    Canonical,
    /// The argument, or error 23502 with this column's name.
    NotNull(Arc<str>),
    /// The argument as `varchar(chars)`: a cast cuts it short, and an assignment raises an error.
    Varchar {
        chars: u32,
        cut: bool,
    },
}
