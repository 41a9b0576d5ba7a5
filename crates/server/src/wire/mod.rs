//! The PostgreSQL wire protocol, version 3.0.
//!
//! `pgwire` decodes and encodes messages and checks SCRAM proofs. The loop over them is ours, one task a connection,
//! because it has to listen while a statement runs: for notices to pass on, and for the client leaving, which drops the
//! statement's future and so frees its work everywhere.
//!
//! Replies gather in one buffer, into which rows are written straight from their vectors. It is sent when the client
//! has to wait for it, or when it is large. So a small answer costs one read and one write.

mod connection;
mod cursors;
mod extended;
mod parameters;
mod reply;
mod rows;
mod socket;
mod startup;

use std::sync::Arc;

use exact::{Code, Error};

pub use self::startup::{send_away, turn_away};
use crate::server::{Arrival, Server};

/// Why a message got no ordinary reply.
enum Stop {
    /// The client is told, and the conversation goes on.
    Failed(Error),
    /// The client is told, and the connection is closed.
    Fatal(Error),
    /// There is nobody to tell.
    Gone,
}

type Result<T> = std::result::Result<T, Stop>;

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Failed(error)
    }
}

impl From<std::io::Error> for Stop {
    fn from(error: std::io::Error) -> Stop {
        tracing::debug!(%error, "lost a client");
        Stop::Gone
    }
}

fn violation(what: impl ToString) -> Error {
    Error::new(Code::PROTOCOL, what.to_string())
}

/// Speaks with one client until it leaves.
pub async fn serve(server: Arc<Server>, arrival: Arrival) {
    if let Some(connection) = startup::greet(server, arrival).await {
        connection.converse().await;
    }
}
