//! What clients may ask of one node. Each limit is answered with an error of class 53.

use std::time::Duration;

use exact::{Code, Error};

pub const CONNECTIONS_DEFAULT: usize = 1000;
/// So many of them are for administrators alone, as with PostgreSQL's `superuser_reserved_connections`.
pub const CONNECTIONS_RESERVED: usize = 3;
/// Open sockets that have not signed in. One more closes the least promising of them.
pub const LOBBY_SOCKETS_MAX: usize = 1024;
pub const SIGN_IN_TIMEOUT: Duration = Duration::from_secs(30);
pub const SIGN_IN_MESSAGE_BYTES_MAX: usize = 10_000;
/// A request's line and headers over HTTP, which any socket in the lobby can have the node hold.
pub const HTTP_HEAD_BYTES_MAX: usize = 16 << 10;

pub const STATEMENT_BYTES_MAX: usize = 2 << 20;
/// What a message may have beside its text or parameters, such as names and closing NULs.
pub const FRAMING_BYTES_MAX: usize = 1 << 10;
/// One message's parameters once they are decoded. A few bytes can stand for a number of many thousand digits.
pub const ARGUMENTS_BYTES_MAX: usize = 4 * STATEMENT_BYTES_MAX;
/// Parameters that are this short in all take no time to speak of.
pub const PARAMETERS_BYTES_SMALL: usize = 128;
/// The messages that a node holds at a time, not counting small ones.
pub const MESSAGES_BYTES_MAX: usize = 64 << 20;
pub const MESSAGE_BYTES_SMALL: usize = 64 << 10;
/// The text that a node holds parsed at a time, likewise. A syntax tree can be 300 times the size of its text.
pub const PARSED_BYTES_MAX: usize = STATEMENT_BYTES_MAX + (1 << 20);
pub const PARSED_BYTES_SMALL: usize = 8 << 10;
/// How long a statement waits for room under those two.
pub const QUOTA_TIMEOUT: Duration = Duration::from_secs(30);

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
