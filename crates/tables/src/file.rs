//! The files that relations are made of.

use std::sync::Arc;

use cluster::{Segment, Shard};
use exact::{Bounds, Value};
use serde::{Deserialize, Serialize};
use term_executor::{Mask, RowNumbers, Summary};

/// A longer text is no bound. A node holds the bounds of all the files that it scans.
const MAX_BOUND_BYTES: usize = 64;

/// A segment, and what is known of its rows without reading it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub segment: Segment,
    /// Without those that are masked.
    pub rows: u64,
    /// The rows of the segment that have been deleted.
    #[serde(default, skip_serializing_if = "Mask::is_empty")]
    pub mask: Mask,
    /// Files of terms that were stored together share it. It is 0 in those of a new capture, and in a table's.
    #[serde(default)]
    pub layer: u32,
    /// What all its rows give for the table's `PARTITION BY`. NULL if there is none.
    pub partition: Value,
    /// One for each column that the file stores. A file of terms has none.
    pub columns: Arc<[ColumnBounds]>,
    /// Whether each end of their ranges is a value of one of its rows, masked or not. Format 2 also stored other rows' values.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_own_bounds: bool,
    /// The values of the columns after those, which were added to the table later.
    pub constants: Vec<Value>,
    /// What the stored columns take in memory, if that is known.
    pub decoded_bytes: Option<u64>,
}

/// Tells a file from the others of one relation, and can be made by a node that knows only the file's shard. A segment would not
/// do, since a transaction that inserts the same rows twice has one segment twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileNumber(pub i64);

pub type NumberedFile = (FileNumber, File);

impl FileNumber {
    const IS_LOOSE: i64 = 1 << 31;

    pub(crate) fn listed(shard: Shard, position: u64) -> FileNumber {
        FileNumber(i64::from(shard) << 32 | position as i64)
    }

    pub(crate) fn loose(shard: Shard, position: u64) -> FileNumber {
        FileNumber(FileNumber::listed(shard, position).0 | FileNumber::IS_LOOSE)
    }

    /// 0 in a replicated relation.
    pub fn shard(self) -> Shard {
        (self.0 >> 32) as Shard
    }

    /// Its position in the lists of its shard, unless it is loose.
    pub(crate) fn listed_at(self) -> Option<u64> {
        (self.0 & FileNumber::IS_LOOSE == 0).then_some(u64::from(self.0 as u32))
    }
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
        File {
            segment,
            rows,
            mask: Mask::default(),
            layer: 0,
            partition: Value::Null,
            columns: Arc::default(),
            has_own_bounds: false,
            constants: vec![],
            decoded_bytes: None,
        }
    }

    /// Masked or not.
    pub fn stored_rows(&self) -> u32 {
        (self.rows + self.mask.len()).try_into().expect("a segment is made in memory")
    }

    pub(crate) fn all_rows(&self) -> RowNumbers {
        let mut all = RowNumbers::new();
        all.insert_range(0..self.stored_rows());
        all
    }

    /// The same segment with these rows masked too, unless that leaves none.
    pub fn without(&self, rows: &RowNumbers) -> Option<File> {
        assert!(rows.max() < Some(self.stored_rows()), "a file has the rows that are masked");
        if rows.is_empty() {
            return Some(self.clone());
        }
        let mask = Mask::from(self.mask.rows() | rows);
        let rows = u64::from(self.stored_rows()) - mask.len();
        (rows > 0).then(|| File { rows, mask, ..self.clone() })
    }

    /// The same with all other rows masked.
    pub fn only(&self, rows: &RowNumbers) -> Option<File> {
        if rows.is_empty() { None } else { self.without(&(self.all_rows() - rows)) }
    }

    /// Absent for a file of a replicated relation.
    pub fn shard(&self) -> Option<Shard> {
        self.segment.shard()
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
