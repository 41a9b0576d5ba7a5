//! The cluster knows no SQL, so errors are translated where they cross into it and back.

use exact::{Cause, Code, Error, Result};
pub use format::encode;
use serde::de::DeserializeOwned;

/// PostgreSQL's `data_corrupted`.
pub const UNREADABLE: Code = Code::new(b"XX001");
/// The write gave way to another, and can be tried again.
pub const CONFLICT: Code = Code::new(b"40001");

/// Whether a [`CONFLICT`] came of a fault, and not of another's write.
pub fn is_interruption(error: &Error) -> bool {
    error.cause() == Cause::Interrupted
}

pub fn from_cluster(error: cluster::Error) -> Error {
    use cluster::Error::*;
    match error {
        Unreachable(reason) => Error::new(Code::UNREACHABLE, reason)
            .with_hint("It is safe to try again. whatif.nodes shows which nodes are down."),
        OutcomeUnknown(reason) => Error::new(Code::OUTCOME_UNKNOWN, reason)
            .with_hint("Once whatif.pending does not list what it wrote to, you can see whether it took effect."),
        Aborted(reason) => {
            // The catalog keeps why a write failed as a text.
            let because = reason.starts_with(cluster::INTERRUPTED).then_some(Cause::Interrupted);
            Error { because, ..Error::new(CONFLICT, reason).with_hint("Nothing was changed. It is safe to try again.") }
        }
        TooLarge(reason) => {
            Error::new(Code::LIMIT_EXCEEDED, reason).with_hint("Commit in several steps, or choose a shorter name.")
        }
        Overloaded(reason) => Error::new(Code::OVERLOADED, reason)
            .with_hint("Nothing was done. Try again shortly, or SET queue_timeout = 0 to wait in line."),
        CutOff(reason) => Error::new(Code::OVERLOADED, reason).with_hint("Nothing was changed. Use another node."),
        DiskFull(reason) => Error::new(Code::DISK_FULL, reason).with_hint("Drop a table or a capture, or add nodes. While a voter is down, a drop makes room only once that node is back or retired."),
        Io(reason) => Error::new(Code::IO, reason),
        Lost(reason) => Error::new(UNREADABLE, format!("a record cannot be read: {reason}"))
            .with_hint("whatif.unreadable lists it. Restore the data folder, or have an administrator drop it."),
        Invalid(reason) => Error::internal(reason),
        Task { reason, detail } => decode(&detail).unwrap_or_else(|_| Error::internal(reason)),
    }
}

/// What came from the cluster goes back as it was, so that a gather knows to try another copy.
pub fn to_cluster(error: Error) -> cluster::Error {
    match error.code {
        Code::UNREACHABLE => cluster::Error::Unreachable(error.message),
        Code::DISK_FULL => cluster::Error::DiskFull(error.message),
        // Another node may have a better copy.
        Code::IO | UNREADABLE => cluster::Error::Io(error.message),
        _ => cluster::Error::Task { detail: encode(&error), reason: error.message },
    }
}

pub fn from_io(error: std::io::Error) -> Error {
    from_cluster(error.into())
}

/// The record in these bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    format::decode(bytes).map_err(unreadable)
}

pub(crate) fn unreadable(cause: format::Error) -> Error {
    Error::new(UNREADABLE, format!("a record cannot be read: {cause}"))
}
