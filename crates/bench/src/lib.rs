//! Checks from outside. Everything here speaks only the PostgreSQL protocol to a built `whatif`, and shares no code
//! with what it checks.

mod connection;
mod outcome;
mod service;

pub use connection::{Connection, Login};
pub use outcome::{Agreement, Answer, Failure, Outcome};
pub use service::Service;
