//! The one error that a client can see.

use std::fmt;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A SQLSTATE.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Code([u8; 5]);

impl Code {
    pub const UNSUPPORTED: Code = Code(*b"0A000");
    pub const PROTOCOL: Code = Code(*b"08P01");
    pub const CARDINALITY: Code = Code(*b"21000");
    pub const TEXT_TOO_LONG: Code = Code(*b"22001");
    pub const OUT_OF_RANGE: Code = Code(*b"22003");
    pub const BAD_DATETIME: Code = Code(*b"22007");
    pub const DATETIME_OVERFLOW: Code = Code(*b"22008");
    pub const DIVISION_BY_ZERO: Code = Code(*b"22012");
    pub const BAD_ARGUMENT: Code = Code(*b"22023");
    pub const BAD_TEXT: Code = Code(*b"22P02");
    pub const BAD_COPY: Code = Code(*b"22P04");
    pub const NOT_NULL: Code = Code(*b"23502");
    pub const FOREIGN_KEY: Code = Code(*b"23503");
    pub const NOT_UNIQUE: Code = Code(*b"23505");
    pub const CHECK_FAILED: Code = Code(*b"23514");
    pub const IN_TRANSACTION: Code = Code(*b"25001");
    pub const OUTCOME_UNKNOWN: Code = Code(*b"40003");
    pub const NOT_PERMITTED: Code = Code(*b"42501");
    pub const SYNTAX: Code = Code(*b"42601");
    pub const DUPLICATE_COLUMN: Code = Code(*b"42701");
    pub const AMBIGUOUS_COLUMN: Code = Code(*b"42702");
    pub const UNKNOWN_COLUMN: Code = Code(*b"42703");
    pub const UNKNOWN_OBJECT: Code = Code(*b"42704");
    pub const GROUPING: Code = Code(*b"42803");
    pub const TYPE_MISMATCH: Code = Code(*b"42804");
    pub const UNKNOWN_FUNCTION: Code = Code(*b"42883");
    pub const UNKNOWN_RELATION: Code = Code(*b"42P01");
    pub const UNKNOWN_PARAMETER: Code = Code(*b"42P02");
    pub const DUPLICATE_RELATION: Code = Code(*b"42P07");
    pub const OVERLOADED: Code = Code(*b"53000");
    pub const DISK_FULL: Code = Code(*b"53100");
    pub const OUT_OF_MEMORY: Code = Code(*b"53200");
    pub const LIMIT_EXCEEDED: Code = Code(*b"53400");
    pub const CANCELED: Code = Code(*b"57014");
    pub const IO: Code = Code(*b"58030");
    pub const UNDECLARED: Code = Code(*b"WI001");
    /// A `PURGE` has done a part of its work, and is to be sent again.
    pub const PURGED_IN_PART: Code = Code(*b"WI004");
    pub const UNREACHABLE: Code = Code(*b"WI002");
    pub const OVER_BUDGET: Code = Code(*b"WI003");
    /// An optimistic plan has given up, and its caller has a plainer one. No client sees it.
    pub const DECLINED: Code = Code(*b"WI900");
    /// A node lacks its piece of a cached table. No client sees it.
    pub const LOST: Code = Code(*b"WI901");
    /// What was only to be fetched is not there. No client sees it.
    pub const NOT_MADE: Code = Code(*b"WI902");
    pub const INTERNAL: Code = Code(*b"XX000");

    /// Any other of PostgreSQL's codes.
    pub const fn new(code: &[u8; 5]) -> Code {
        Code(*code)
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }

    /// Whether the error comes from the values that were computed with, and so depends on which rows were looked at.
    pub fn is_about_data(self) -> bool {
        matches!(&self.0[..2], b"21" | b"22" | b"23")
    }

    /// Whether a plan that looks at fewer rows might not raise it. Besides the errors about data, those are the ones for
    /// a value that we lack, such as a numeric NaN, and for one that is too long.
    pub fn may_depend_on_rows(self) -> bool {
        self.is_about_data() || self == Code::UNSUPPORTED || self.0.starts_with(b"54")
    }
}

impl Error {
    /// Its message, as it may be stored. One about data is cut off before any value that it quotes, which may be erased later.
    pub fn without_values(&self) -> &str {
        // A path may have the values of a partition.
        if self.code == Code::new(b"58P01") {
            return "a file could not be read";
        }
        let may_quote = self.code.is_about_data() || [Code::UNSUPPORTED, Code::INTERNAL].contains(&self.code);
        if may_quote { Error::before_any_value(&self.message) } else { &self.message }
    }

    /// The start of a message, up to where it may begin to quote a value.
    pub fn before_any_value(message: &str) -> &str {
        message.split(|c: char| c.is_ascii_digit() || "\"':(".contains(c)).next().unwrap_or_default().trim_end()
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// Why work has failed, as far as that decides what is done next. No such decision reads a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The values that were computed with.
    Data,
    /// Something that we lack, such as a numeric NaN, or that is too long. It too may lie in a row.
    Unsupported,
    /// A text whose day and month the session and the statement would read otherwise.
    AmbiguousDate,
    /// The statement's names, types or rights.
    Statement,
    /// A stored query reads a column that is gone.
    LostColumn,
    Undeclared,
    /// The work would not fit in memory even if it ran alone.
    TooLarge,
    /// The same, of the rows that it would bring to one node.
    TooLargeToGather,
    /// Other statements hold the memory. It may well succeed once they are done.
    CrowdedOut,
    /// A limit that is set for statements or users.
    OverLimit,
    /// A capture's size.
    OverBudget,
    /// See [`Code::DECLINED`].
    Declined,
    /// See [`Code::LOST`].
    LostLevel,
    /// See [`Code::NOT_MADE`].
    NotMade,
    Unreachable,
    /// A stored record is damaged or gone.
    Unreadable,
    /// A write has given way to a fault, and not to another's write.
    Interrupted,
    /// A parameter was computed with before it had a value. That is a bug, unless it was left open on purpose.
    OpenParameter,
    /// A broken invariant.
    Bug,
    /// A panic.
    Crash,
    /// Anything else: a cancellation, overload, a conflict, a disk.
    Other,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Error {
    pub code: Code,
    pub message: String,
    pub hint: Option<String>,
    /// The character of the statement that is at fault, counted from 1.
    pub position: Option<u32>,
    /// Its [cause](Error::cause), where the code does not tell.
    pub because: Option<Cause>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub violation: Option<Box<Violation>>,
}

/// What an error tells of the constraint that was broken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// The whole name of the table that has the constraint.
    pub table: String,
    pub constraint: String,
    /// It may quote values, which the message never does.
    pub detail: Option<String>,
}

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Error {
        Error { code, message: message.into(), hint: None, position: None, because: None, violation: None }
    }

    pub fn because(self, cause: Cause) -> Error {
        Error { because: Some(cause), ..self }
    }

    pub fn cause(&self) -> Cause {
        self.because.unwrap_or(match self.code {
            code if code.is_about_data() => Cause::Data,
            code if code.may_depend_on_rows() => Cause::Unsupported,
            Code([b'4', b'2', ..]) => Cause::Statement,
            Code::UNDECLARED => Cause::Undeclared,
            Code::OUT_OF_MEMORY => Cause::TooLarge,
            Code::LIMIT_EXCEEDED => Cause::OverLimit,
            Code::OVER_BUDGET => Cause::OverBudget,
            Code::DECLINED => Cause::Declined,
            Code::LOST => Cause::LostLevel,
            Code::NOT_MADE => Cause::NotMade,
            Code::UNREACHABLE => Cause::Unreachable,
            Code::INTERNAL => Cause::Bug,
            Code([b'X', b'X', ..]) => Cause::Unreadable,
            _ => Cause::Other,
        })
    }

    pub fn unsupported(what: impl fmt::Display) -> Error {
        Error::new(Code::UNSUPPORTED, format!("{what} is not supported"))
    }

    pub fn internal(cause: impl fmt::Display) -> Error {
        Error::new(Code::INTERNAL, cause.to_string())
    }

    /// For work that has panicked. The log of the node where it ran has the cause.
    pub fn crashed() -> Error {
        Error::internal("internal error: the statement's work has crashed")
            .because(Cause::Crash)
            .with_hint("This is a bug in whatif. The nodes' logs have its details.")
    }

    /// Whether it is [`Error::crashed`], from whichever node.
    pub fn is_crash(&self) -> bool {
        self.cause() == Cause::Crash
    }

    /// For want of memory that other statements hold. The statement may well succeed once they are done.
    pub fn crowded_out() -> Error {
        Error::new(Code::OUT_OF_MEMORY, "out of memory: other statements hold what this one needs")
            .because(Cause::CrowdedOut)
            .with_hint("Nothing was changed. Try again when less is running.")
    }

    /// Whether it is [`Error::crowded_out`], from whichever node.
    pub fn is_crowded_out(&self) -> bool {
        self.cause() == Cause::CrowdedOut
    }

    pub fn with_hint(self, hint: impl Into<String>) -> Error {
        Error { hint: Some(hint.into()), ..self }
    }

    /// Points at a character, unless the error already points at a more exact one.
    pub fn at(self, position: u32) -> Error {
        Error { position: self.position.or(Some(position)), ..self }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code.as_str(), self.message)
    }
}

impl std::error::Error for Error {}
