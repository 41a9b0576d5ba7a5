//! An index from each of a column's values to the strips that have it.
//!
//! Only one dimension can lead the order of the terms. With this, a few rows of another find their terms as quickly. A
//! cell takes one entry, or two if it crosses into the next strip.

use std::ops::RangeInclusive;

use super::packed::{Packed, pack_codes};
use crate::strips::{RowSet, STRIP_ROWS};

#[derive(Debug)]
pub struct Inverted {
    /// For each value from the column's least, where its entries begin, and lastly how many there are.
    pub starts: Packed,
    /// The strips' numbers.
    pub entries: Packed,
    /// So many low bits of a value are not told apart. That is never so in a segment.
    pub shift: u32,
}

/// The values of a wide range are taken together, so that there are so many rows for each start.
const ROWS_A_START_MIN: u64 = 4;

impl Inverted {
    /// Of a column whose range is narrow.
    pub fn of(column: &Packed) -> Inverted {
        Inverted::coarse(column, 0)
    }

    fn coarse(column: &Packed, shift: u32) -> Inverted {
        let (least, most) = column.range();
        let count = (most.abs_diff(least) >> shift) as usize + 1;
        // For each value, the last strip that had it, and the place after its last entry.
        let mut states = vec![(u32::MAX, 0_u32); count];
        let visit = |states: &mut [(u32, u32)], entries: &mut [u32]| {
            let mut strips = 0..;
            column.for_each_block(|values| {
                for (values, strip) in values.chunks(STRIP_ROWS).zip(&mut strips) {
                    for value in values {
                        let (last, end) = &mut states[(value.abs_diff(least) >> shift) as usize];
                        *end += u32::from(std::mem::replace(last, strip) != strip);
                        entries.get_mut(*end as usize - 1).into_iter().for_each(|entry| *entry = strip);
                    }
                }
            });
        };
        visit(&mut states, &mut []);
        let mut starts = vec![0];
        for state in &mut states {
            let start = starts[starts.len() - 1];
            starts.push(start + std::mem::replace(state, (u32::MAX, start)).1);
        }
        let mut entries = vec![0; starts[count] as usize];
        visit(&mut states, &mut entries);
        Inverted { starts: pack_codes(&starts), entries: pack_codes(&entries), shift }
    }
}

impl Packed {
    /// The same values with an index.
    pub fn indexed(mut self) -> Packed {
        let (span, starts) = (self.range().1.abs_diff(self.range().0), self.len() as u64 / ROWS_A_START_MIN + 2);
        self.inverted = Some(Inverted::coarse(&self, u64::BITS - (span / starts).leading_zeros()).into());
        self
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        let index = self.inverted.as_ref().map_or(0, |own| own.starts.size_bytes() + own.entries.size_bytes());
        self.parts().1.len() + size_of_val(self.blocks()) + index
    }

    /// Whether it has an index, or zone maps that leave few blocks for a value.
    pub fn finds_values_soon(&self) -> bool {
        /// A value is then within the zones of one block in so many.
        const BLOCKS_A_ZONE_MIN: u128 = 8;
        let span = |min: i64, max: i64| u128::from(max.abs_diff(min));
        let zones: u128 = self.blocks().iter().map(|block| span(block.min, block.max)).sum();
        self.has_index()
            || zones * BLOCKS_A_ZONE_MIN <= span(self.range().0, self.range().1) * self.blocks().len() as u128
    }

    pub fn has_index(&self) -> bool {
        self.inverted.is_some()
    }

    /// The numbers of the strips that may have a value in some ascending ranges. None if it has no index, or if that has
    /// more than `limit` entries for them.
    pub fn strips_with(&self, ranges: impl Iterator<Item = RangeInclusive<i64>>, limit: usize) -> Option<Vec<i64>> {
        let (&Inverted { ref starts, ref entries, shift }, (least, most)) = (self.inverted.as_deref()?, self.range());
        let ranges = ranges.filter(|values| *values.start() <= most && *values.end() >= least);
        let place = |value: i64| value.clamp(least, most).abs_diff(least) >> shift;
        let ends = ranges.flat_map(|values| [place(*values.start()), place(*values.end()) + 1]);
        let ends = Vec::from_iter(ends.map(|end| end as u32).take(2 * limit + 2));
        (ends.len() <= 2 * limit).then_some(())?;
        // They fail to ascend where two ranges share a start, or in a damaged segment.
        let mut last = 0;
        let ascending = |start: &i64| {
            last = (*start as usize).clamp(last, entries.len());
            last
        };
        let ends = Vec::from_iter(starts.take(&ends).iter().map(ascending));
        let wanted = || ends.as_chunks().0.iter().map(|&[start, end]| start..end);
        (wanted().map(|own| own.len()).sum::<usize>() <= limit)
            .then(|| entries.read_strips(&RowSet::of_ranges(wanted()).strips))
    }
}
