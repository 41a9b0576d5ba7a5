//! What can go wrong.

use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The outcome of anything that the cluster does.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Unless it is `OutcomeUnknown`, an error from a write means that the write never takes effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Error {
    /// A shard, the catalog, or enough nodes for three copies stayed out of reach. Safe to retry.
    Unreachable(String),
    /// A write may or may not have taken effect.
    OutcomeUnknown(String),
    /// A write was given up for dead, or kept losing to others. Safe to retry.
    Aborted(String),
    /// A commit changes more names than the catalog can at once, or a longer one than it takes.
    TooLarge(String),
    /// A statement was not begun, since it would wait too long for others. Safe to retry.
    Overloaded(String),
    /// This node reaches no other, and does not wait for them. Safe to retry elsewhere.
    CutOff(String),
    /// A disk has no room.
    DiskFull(String),
    /// A disk failed, or gave bytes that make no sense. Another node may do better.
    Io(String),
    /// A manifest has no intact copy, and there is no other node that could bring one.
    Lost(String),
    /// The node's settings do not fit each other, its folder or its cluster, or a request makes no sense.
    Invalid(String),
    /// The caller's own error, from a task or a commit's decision, carried back unread.
    Task { reason: String, detail: Bytes },
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Error::Unreachable(reason)
        | Error::OutcomeUnknown(reason)
        | Error::Aborted(reason)
        | Error::TooLarge(reason)
        | Error::Overloaded(reason)
        | Error::CutOff(reason)
        | Error::DiskFull(reason)
        | Error::Io(reason)
        | Error::Lost(reason)
        | Error::Invalid(reason)
        | Error::Task { reason, .. }) = self;
        f.write_str(reason)
    }
}

impl std::error::Error for Error {}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::DiskFull("the disk is full".into()),
            _ => Error::Io(error.to_string()),
        }
    }
}
