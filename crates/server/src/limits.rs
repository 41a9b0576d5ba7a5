//! What clients may ask of one node. Each limit is answered with an error of class 53.

use std::time::Duration;

use exact::{Code, Error};

pub const CONNECTIONS_DEFAULT: usize = 1000;
/// Sockets beyond the limit on connections, which may still bring a cancel request or be told why they are refused.
pub const CONNECTIONS_SPARE: usize = 256;
pub const SIGN_IN_TIMEOUT: Duration = Duration::from_secs(30);
pub const SIGN_IN_MESSAGE_BYTES_MAX: usize = 10_000;

/// A syntax tree is up to 300 times the size of its text, so text is what gets rationed.
pub const STATEMENT_BYTES_MAX: usize = 2 << 20;
/// Larger statements share one allowance of [`STATEMENT_BYTES_MAX`] on each node.
pub const STATEMENT_BYTES_SMALL: usize = 8 << 10;
/// The text of the prepared statements whose trees a node keeps.
pub const KEPT_STATEMENT_BYTES_MAX: usize = 1 << 20;
/// For a request over HTTP that does not tell its length.
pub const UNSIZED_BODY_BYTES_MAX: usize = 64 << 10;
pub const LARGE_STATEMENT_WAIT: Duration = Duration::from_secs(30);

/// For each connection.
pub const PREPARED_MAX: usize = 2000;
pub const PREPARED_BYTES_MAX: usize = 2 << 20;
pub const PORTALS_MAX: usize = 64;
pub const NOTICES_QUEUED_MAX: usize = 256;

/// An answer over HTTP is held whole in memory.
pub const HTTP_ANSWER_BYTES_MAX: usize = 32 << 20;

pub fn exceeded(what: impl Into<String>) -> Error {
    Error::new(Code::LIMIT_EXCEEDED, what)
}

pub fn statement_too_large() -> Error {
    exceeded(format!("the statement is longer than {} MiB", STATEMENT_BYTES_MAX >> 20))
        .with_hint("Send many rows with COPY, or in several statements.")
}
