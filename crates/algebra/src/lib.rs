//! Relational plans, and the rewrites that keep their meaning.
//!
//! One [`Plan`] type serves from the binder to both executors. It knows nothing of SQL text, files or machines.

pub mod build;
mod check;
mod defer;
mod display;
mod distinct;
mod edits;
mod estimate;
mod existence;
mod fallible;
mod gate;
mod join_keys;
mod narrowing;
mod one_time;
mod optimize;
mod pairing;
mod plan;
mod recursion;
mod selection;
mod side_checks;
mod sieve;
mod source;
mod stage;
mod subsume;
mod thresholds;
mod traverse;

pub use defer::{Lookup, defer};
pub use distinct::without_distinct;
pub use edits::{Edit, Edited, Edits, PRESENT, Row, over, with_parameters};
pub use estimate::{Estimate, cycle_of, estimate_rows};
pub use existence::condense;
pub use fallible::SafeColumns;
pub use join_keys::{JoinKey, holding_both, join_keys};
pub use optimize::{factored, optimize, prune, without_aliases};
pub use pairing::Pairing;
pub use plan::{Fresh, JoinKind, Plan, SortKey, Vary, Window};
pub use recursion::{LAST_ROUND, Recursion, Rounds};
pub use selection::Selection;
pub use side_checks::{Unnesting, WholeParts};
pub use source::{ColumnStatistics, Distribution, Source, Sources, Statistics};
pub use stage::{Goal, OpenStages, Runs, Stage, Staged, is_steady, same_value_as, stage, stage_open, stage_towards};
pub use subsume::{Subsumption, subsume};
pub use thresholds::Thresholds;
