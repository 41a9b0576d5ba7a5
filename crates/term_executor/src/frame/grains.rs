//! Which dimensions a kernel looks up once for each run or cell, and which for each row.
//!
//! A cell costs as much as some ten rows. That pays for the codes that tell a row's group, since the whole cell then goes to
//! it at once. Any other code would cut those cells shorter only to spare a look-up, and a small table's lies in registers.

use exact::{Digit, Grain};

use super::{Codes, Frame};
use crate::table::Columns;

/// So many rows must go to each new cell for the codes of a key, for those of a large table, and for those of a small one.
pub const CELL_ROWS_MIN: f32 = 6.0;
const LOOKED_UP_CELL_ROWS_MIN: f32 = 10.0;
const PERMUTED_CELL_ROWS_MIN: f32 = 40.0;
const PERMUTED_ROWS_MAX: usize = 64;
/// Shorter runs than this are taken for cells.
const RUN_ROWS_MIN: usize = 1024;

/// For a key that changes at this share of the rows.
pub(super) fn of_key(changes: f32) -> Grain {
    if changes * CELL_ROWS_MIN <= 1.0 { Grain::Cell } else { Grain::Row }
}

impl Frame {
    /// By dimension, for groups that have these digits.
    pub(super) fn grains(&self, slot: &[Digit]) -> Vec<Grain> {
        let all = Vec::from_iter(self.dimensions.iter().map(|(codes, _)| codes.changes()).zip(self.read_by(slot)));
        let of_keys = all.iter().filter(|(changes, is_key)| *is_key && of_key(*changes) == Grain::Cell);
        let of_keys = of_keys.map(|(changes, _)| *changes).fold(0.0, f32::max);
        let grains = self.dimensions.iter().zip(all).map(|((codes, table), (changes, is_key))| {
            let rows_min =
                if table.rows <= PERMUTED_ROWS_MAX { PERMUTED_CELL_ROWS_MIN } else { LOOKED_UP_CELL_ROWS_MIN };
            match codes.runs() {
                Some(runs) if runs.count() * RUN_ROWS_MIN <= runs.rows() => Grain::Run,
                None if !is_key && (changes - of_keys) * rows_min > 1.0 => Grain::Row,
                _ => of_key(changes),
            }
        });
        grains.collect()
    }

    /// By dimension, whether the digits depend on it.
    fn read_by(&self, digits: &[Digit]) -> Vec<bool> {
        let columns = |digits: &[Digit]| Vec::from_iter(digits.iter().flat_map(|digit| digit.value.columns()));
        let (mut are_read, mut seen, mut open) = (vec![false; self.dimensions.len()], Columns::new(), columns(digits));
        while let Some(column) = open.pop() {
            if !seen.insert(column) {
                continue;
            }
            open.extend(self.computed(column).into_iter().flat_map(|value| value.columns()));
            if let Some(dimension) = self.dimension_of(column) {
                are_read[dimension] = true;
                if let Codes::Mixed(digits) = &self.dimensions[dimension].0 {
                    open.extend(columns(digits));
                }
            }
        }
        are_read
    }
}
