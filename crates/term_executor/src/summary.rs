//! Statistics that can be gathered in pieces and merged.

use algebra::ColumnStatistics;
use exact::{Value, Vector, lanes};
use serde::{Deserialize, Serialize};

use crate::Batch;

/// With 2^10 registers an estimate is typically within 3%.
const REGISTER_BITS: u32 = 10;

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
        let column = &mut self.columns[position];
        column.sketch.insert_all(&vector.hashes());
        if vector.present().count_set_bits() == 0 {
            column.nullable |= vector.len > 0;
            return;
        }
        let bounds = vector.bounds();
        column.nullable |= bounds.nullable;
        column.range.merge(&bounds.range.map_or(Range::Unknown, |(min, max)| Range::Between(min, max)));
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
                Range::Between(min, max) => Some((min.clone(), max.clone())),
                Range::Empty | Range::Unknown => None,
            },
        };
        self.columns.iter().map(statistics).collect()
    }
}

impl Range {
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

/// A HyperLogLog: how many different values there are, from the longest runs of zeros in their hashes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sketch(Vec<u8>);

#[inline(always)]
fn mixed(value: u64) -> u64 {
    let hash = (value ^ (value >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (hash ^ (hash >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

impl Default for Sketch {
    fn default() -> Sketch {
        Sketch(vec![0; 1 << REGISTER_BITS])
    }
}

impl Sketch {
    pub fn of(values: &[u64]) -> Sketch {
        let mut sketch = Sketch::default();
        sketch.insert_all(values);
        sketch
    }

    /// Once every register has some zeros, few values have more, and the others need not be looked at one by one.
    fn insert_all(&mut self, values: &[u64]) {
        let fewest = lanes::extremes(&self.0).0;
        if fewest == 0 {
            return values.iter().for_each(|value| self.insert(*value));
        }
        let bound = u64::MAX.checked_shr(fewest.into()).unwrap_or(0);
        let may_count = lanes::test(values, move |value| mixed(value) << REGISTER_BITS <= bound);
        may_count.set_indices().for_each(|at| self.insert(values[at]));
    }

    /// The value need not be well mixed.
    #[inline]
    pub fn insert(&mut self, value: u64) {
        let hash = mixed(value);
        let zeros = ((hash << REGISTER_BITS) | 1).leading_zeros() as u8 + 1;
        let register = &mut self.0[(hash >> (u64::BITS - REGISTER_BITS)) as usize];
        *register = zeros.max(*register);
    }

    fn merge(&mut self, other: &Sketch) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours = *theirs.max(ours));
    }

    pub fn estimate(&self) -> u64 {
        let registers = self.0.len() as f64;
        let harmonic: f64 = self.0.iter().map(|&zeros| 0.5_f64.powi(zeros.into())).sum();
        let raw = 0.7213 / (1.0 + 1.079 / registers) * registers * registers / harmonic;
        // While many registers are untouched, counting those is the more exact.
        let untouched = self.0.iter().filter(|&&zeros| zeros == 0).count() as f64;
        let few = raw <= 2.5 * registers && untouched > 0.0;
        (if few { registers * (registers / untouched).ln() } else { raw }).round() as u64
    }
}
