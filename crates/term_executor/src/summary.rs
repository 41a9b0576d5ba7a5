//! Statistics that can be gathered in pieces and merged.

use algebra::ColumnStatistics;
use exact::{Type, Value, Vector};
pub(crate) use keys::sketch::Sketch;
use serde::{Deserialize, Serialize};

use crate::Batch;
use crate::segment::StoredColumn;

/// A column with a longer text at either end has no known range, since every node keeps these in memory.
const BOUND_BYTES_MAX: usize = 256;

/// What is known of some rows. The default has seen nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
    columns: Vec<ColumnSummary>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ColumnSummary {
    sketch: Sketch,
    nullable: bool,
    range: Range,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Range {
    #[default]
    Empty,
    Between(Value, Value),
    Unknown,
}

impl Summary {
    pub(crate) fn of_width(columns: usize) -> Summary {
        Summary { rows: 0, columns: vec![ColumnSummary::default(); columns] }
    }

    pub fn observe(&mut self, batch: &Batch) {
        self.widen(batch.columns.len());
        self.rows += batch.rows as u64;
        batch.columns.iter().enumerate().for_each(|(position, vector)| self.observe_column(position, vector));
    }

    /// Takes note of values, and not of how often they occur: a dictionary serves as well as the rows that use it.
    pub(crate) fn observe_column(&mut self, position: usize, vector: &Vector) {
        self.columns[position].sketch.insert_all(&vector.hashes());
        self.observe_bounds(position, vector);
    }

    /// Counts a stored column's integers and not the values that they stand for, whose hashes are dear for decimals.
    pub(crate) fn observe_stored(&mut self, position: usize, stored: &StoredColumn) {
        let sketch = &mut self.columns[position].sketch;
        stored.for_each_integer(|integers| {
            sketch.insert_all(&Vector::narrow(integers.to_vec().into(), Type::Int8, None).hashes());
        });
        if stored.valid.as_ref().is_some_and(|valid| valid.range() == (0, 1)) {
            sketch.insert(Value::Null.stable_hash());
        }
        if stored.is_simple() {
            stored.extremes().iter().for_each(|vector| self.observe_bounds(position, vector));
        } else {
            stored.blocks().for_each(|vector| self.observe_bounds(position, &vector));
        }
    }

    fn observe_bounds(&mut self, position: usize, vector: &Vector) {
        let column = &mut self.columns[position];
        match vector.extremes() {
            None => column.nullable |= vector.len > 0,
            extremes => {
                column.nullable |= vector.validity().is_some();
                column.range.merge(&Range::of(extremes));
            }
        }
    }

    /// Forgets a column's range, for that of the parts which are left of its rows. Some may be unknown.
    pub fn narrow(&mut self, position: usize, parts: impl Iterator<Item = Option<(Value, Value)>>) {
        if let Some(column) = self.columns.get_mut(position) {
            column.range = Range::Empty;
            parts.for_each(|part| column.range.merge(&Range::of(part)));
        }
    }

    /// Gives the rows that it has seen one more column, with these values among them.
    pub fn add_column(&mut self, values: &Vector) {
        self.widen(self.columns.len() + 1);
        self.observe_column(self.columns.len() - 1, values);
    }

    pub fn merge(&mut self, other: &Summary) {
        self.widen(other.columns.len());
        self.rows += other.rows;
        for (ours, theirs) in self.columns.iter_mut().zip(&other.columns) {
            ours.sketch.merge(&theirs.sketch);
            ours.nullable |= theirs.nullable;
            ours.range.merge(&theirs.range);
        }
    }

    fn widen(&mut self, columns: usize) {
        self.columns.resize_with(columns.max(self.columns.len()), ColumnSummary::default);
    }

    /// By position.
    pub fn columns(&self) -> Vec<ColumnStatistics> {
        let statistics = |column: &ColumnSummary| ColumnStatistics {
            distinct: column.sketch.estimate().min(self.rows),
            nullable: column.nullable,
            range: match &column.range {
                Range::Between(min, max) if is_short(min) && is_short(max) => Some((min.clone(), max.clone())),
                _ => None,
            },
        };
        self.columns.iter().map(statistics).collect()
    }
}

fn is_short(bound: &Value) -> bool {
    !matches!(bound, Value::Text(text) if text.len() > BOUND_BYTES_MAX)
}

impl Range {
    fn of(ends: Option<(Value, Value)>) -> Range {
        match ends {
            Some((min, max)) if is_short(&min) && is_short(&max) => Range::Between(min, max),
            _ => Range::Unknown,
        }
    }

    fn merge(&mut self, other: &Range) {
        match (&mut *self, other) {
            (Range::Between(min, max), Range::Between(low, high)) => {
                *min = std::cmp::min_by(&*min, low, |a, b| a.compare(b)).clone();
                *max = std::cmp::max_by(&*max, high, |a, b| a.compare(b)).clone();
            }
            (Range::Empty, _) | (_, Range::Unknown) => *self = other.clone(),
            (Range::Unknown, _) | (_, Range::Empty) => {}
        }
    }
}
