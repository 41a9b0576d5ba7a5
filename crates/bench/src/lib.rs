//! Checks from outside. Everything here speaks only the PostgreSQL protocol to a built `whatif`, and shares no code
//! with what it checks.

mod campaign;
pub mod compare;
mod connection;
pub mod fallbacks;
pub mod fuzz;
pub mod golden;
pub mod histories;
pub mod hostile;
pub mod load;
mod outcome;
pub mod random;
mod service;
pub mod sql;
pub mod tpch;
pub mod why_not;

pub use campaign::Campaign;
pub use connection::{Connection, Login};
pub use outcome::{Agreement, Answer, Failure, Outcome};
pub use service::{Service, free_ports, reserve_ports};
