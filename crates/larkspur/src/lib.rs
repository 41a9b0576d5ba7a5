//! Larkspur Mobile, the telephone company of the demo and the benchmarks: its data, queries and scenarios.
//!
//! [`Workload`] is what its analysts ask, as SQL text. [`Generator`] is its data, of any size. Nothing in the service
//! knows about either.

mod generator;
mod random;
mod rerun;
mod traffic;
mod workload;

pub use generator::{Generator, Table};
pub use rerun::Rerun;
pub use workload::{Capture, Choices, Parameter, Question, Scenario, TableDefinition, Workload};
