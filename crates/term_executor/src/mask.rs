//! The rows of an immutable file that count no more.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

pub use roaring::RoaringBitmap as RowNumbers;
use serde::{Deserialize, Serialize};

use crate::strips::RowSet;

/// Rows go by their places in the file, masked or not. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mask(Option<Arc<Masked>>);

#[derive(Debug, Serialize, Deserialize)]
struct Masked {
    rows: RowNumbers,
    #[serde(skip)]
    others: OnceLock<RowSet>,
}

impl PartialEq for Masked {
    fn eq(&self, other: &Masked) -> bool {
        self.rows == other.rows
    }
}

impl From<RowNumbers> for Mask {
    fn from(mut rows: RowNumbers) -> Mask {
        rows.optimize();
        Mask((!rows.is_empty()).then(|| Arc::new(Masked { rows, others: OnceLock::new() })))
    }
}

impl Mask {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn len(&self) -> u64 {
        self.0.as_ref().map_or(0, |masked| masked.rows.len())
    }

    pub fn rows(&self) -> RowNumbers {
        self.0.as_ref().map(|masked| masked.rows.clone()).unwrap_or_default()
    }

    /// What it adds to the record of its file.
    pub fn size_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |masked| masked.rows.serialized_size())
    }

    /// The rows within a range that still count, in order.
    pub fn others(&self, within: Range<usize>) -> Vec<Range<usize>> {
        let (mut others, mut start) = (vec![], within.start);
        if let Some(masked) = &self.0 {
            let mut rows = masked.rows.range(within.start as u32..within.end as u32);
            while let Some(run) = rows.next_range() {
                others.push(start..*run.start() as usize);
                start = *run.end() as usize + 1;
            }
        }
        others.push(start..within.end);
        others.retain(|range| !range.is_empty());
        others
    }

    /// The same for all of its file, which has so many rows, unless it masks none.
    pub(crate) fn strips(&self, rows: usize) -> Option<&RowSet> {
        Some(self.0.as_ref()?.others.get_or_init(|| RowSet::of_ranges(self.others(0..rows))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_other_rows_are_those_that_are_not_masked() {
        let dense = (200_000..260_000).filter(|row| row % 3 != 0);
        let rows = RowNumbers::from_iter([0, 5, 6].into_iter().chain(65_000..140_000).chain(dense));
        let mask = Mask::from(rows.clone());
        for within in [0..0, 0..1, 1..6, 6..65_001, 70_000..80_000, 139_999..200_005, 200_002..250_001, 0..300_000] {
            let expected = within.clone().filter(|row| !rows.contains(*row as u32));
            assert!(mask.others(within.clone()).into_iter().flatten().eq(expected), "{within:?}");
        }
    }
}
