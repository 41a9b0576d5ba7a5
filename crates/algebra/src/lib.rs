//! Relational plans, and the rewrites that keep their meaning.
//!
//! One [`Plan`] type serves from the binder to both executors. It knows nothing of SQL text, files or machines.

mod optimize;
mod plan;
mod source;
mod traverse;

pub use optimize::{estimate_rows, optimize, prune};
pub use plan::{Fresh, JoinKind, Plan, SortKey, Vary};
pub use source::{ColumnFacts, Distribution, Facts, Source, Sources};
