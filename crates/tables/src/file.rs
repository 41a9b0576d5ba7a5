//! The files that relations are made of.

use std::sync::Arc;

use cluster::{Place, Segment, Shard};
use exact::{Bounds, Value};
use serde::{Deserialize, Serialize};
use term_executor::Summary;

/// A longer text is no bound. Every node holds every file's bounds.
const MAX_BOUND_BYTES: usize = 64;

/// A segment, and what is known of its rows without reading it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub segment: Segment,
    pub rows: u64,
    /// What all its rows give for the table's `PARTITION BY`. NULL if there is none.
    pub partition: Value,
    /// One for each column that the file stores. A file of terms has none.
    pub columns: Arc<[ColumnBounds]>,
    /// The values of the columns after those, which were added to the table later.
    pub constants: Vec<Value>,
    /// What the stored columns take in memory, if that is known.
    pub decoded_bytes: Option<u64>,
}

/// Certain bounds on one column of one file. They need not be tight.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnBounds {
    /// Of the values other than NULL, if known.
    pub range: Option<(Value, Value)>,
    pub nullable: bool,
}

impl File {
    /// A file of which only the length is known.
    pub fn new(segment: Segment, rows: u64) -> File {
        File { segment, rows, partition: Value::Null, columns: Arc::default(), constants: vec![], decoded_bytes: None }
    }

    /// Absent for a file of a replicated relation.
    pub fn shard(&self) -> Option<Shard> {
        match self.segment.place() {
            Place::Shard(shard) => Some(shard),
            Place::Replicated => None,
        }
    }

    /// What is known of the column at this position.
    pub fn bounds(&self, position: usize) -> Bounds {
        if let Some(ColumnBounds { range, nullable }) = self.columns.get(position) {
            return Bounds { range: range.clone(), nullable: *nullable, can_fail: false };
        }
        match self.constants.get(position - self.columns.len()) {
            Some(value) => Bounds::between(value.clone(), value.clone(), value.is_null()),
            None => Bounds::ANY,
        }
    }

    /// Orders files by shard and partition. The files that agree on both are a *group*, and keep the order of writing.
    pub fn compare_groups(&self, other: &File) -> std::cmp::Ordering {
        self.shard().cmp(&other.shard()).then_with(|| self.partition.compare(&other.partition))
    }
}

impl ColumnBounds {
    /// For each column that a summary has seen.
    pub fn of(summary: &Summary) -> Arc<[ColumnBounds]> {
        let is_long = |value: &Value| matches!(value, Value::Text(text) if text.len() > MAX_BOUND_BYTES);
        let bounds = summary.columns().into_iter().map(|column| ColumnBounds {
            range: column.range.filter(|(min, max)| !is_long(min) && !is_long(max)),
            nullable: column.nullable,
        });
        bounds.collect()
    }
}
