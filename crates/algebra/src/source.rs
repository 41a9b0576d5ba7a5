//! What plans read, and what is known about it.

use std::collections::BTreeMap;

use exact::Value;
use serde::{Deserialize, Serialize};

/// What a scan reads.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// A table, a capture or a system view, by the name that the statement used.
    Named(String),
    /// One of a capture's stored tables of terms or variables.
    Terms(u32),
    /// The rows that a scenario inserts into this table. They are filled in before the plan runs.
    Inserted(String),
    /// The result of an earlier stage of the same statement.
    Stage(u32),
    /// No columns, and one row in the first shard only. Joined to replicated rows, it makes them count once among shards.
    FirstShard,
    /// A row in each shard, with the least and the greatest `Function::Hash` of the keys that belong there.
    OwnHashes,
    /// Only in the step of a [recursion](crate::Recursion): the last round's rows, or those of a further input.
    Round(u32),
}

/// Where a source's rows lie.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Distribution {
    /// Any node can read all of it.
    Replicated,
    /// Each row is in one shard. With a `key`, rows that agree on the column at that position are in the shard that
    /// its value hashes to, in every source alike, except for the `split` values, which may be in any shard.
    Sharded { key: Option<usize>, split: Vec<Value> },
}

/// What the planners know of a source's rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub rows: u64,
    pub distribution: Distribution,
    /// By position.
    pub columns: Vec<ColumnStatistics>,
}

/// What they know of one of its columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnStatistics {
    /// An estimate.
    pub distinct: u64,
    /// False only if it is certain that no row is NULL.
    pub nullable: bool,
    /// Certain bounds on the values, where they are known.
    pub range: Option<(Value, Value)>,
}

/// The statistics of each source that a plan reads. One that is missing is small and replicated.
pub type Sources = BTreeMap<Source, Statistics>;
