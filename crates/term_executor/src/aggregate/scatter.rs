//! The innermost loop of every scenario: `sums[slot] += addend`, for a block of rows.
//!
//! It cannot be vectorised, so it is written with plain indices and no checks, which leaves the compiler nothing to get
//! wrong. One vectorised pass checks all indices beforehand.

use crate::segment::Prefetcher;

/// The rows added between two requests for bits that will be read later.
const STRIP_ROWS: usize = 64;

pub type Pair = [i64; 2];

#[inline(always)]
pub fn plus([a, b]: Pair, [x, y]: Pair) -> Pair {
    [a.wrapping_add(x), b.wrapping_add(y)]
}

pub struct Scatter<'a, 'b> {
    pub sums: &'a mut [Pair],
    /// Without them, all rows are added to the first.
    pub slots: Option<&'a [u32]>,
    pub rows: usize,
    /// To be fetched meanwhile.
    pub ahead: &'a mut Prefetcher<'b>,
}

impl Scatter<'_, '_> {
    /// Adds `coefficients × table[code]`, word by word. A missing coefficient is 1.
    pub fn add_tabulated(self, table: &[Pair], codes: &[u32], coefficients: [Option<&[i64]>; 2]) {
        assert!(all_below(codes, table.len()), "a code is past the end");
        assert!(codes.len() == self.rows && coefficients.iter().flatten().all(|values| values.len() == self.rows));
        // SAFETY: `add` asks only for its rows, and all codes were just checked.
        let factors = move |row: usize| unsafe { *table.get_unchecked(*codes.get_unchecked(row) as usize) };
        // SAFETY: likewise.
        let times =
            |factor: i64, values: &[i64], row: usize| factor.wrapping_mul(unsafe { *values.get_unchecked(row) });
        match coefficients {
            [None, None] => self.add(factors),
            [Some(a), None] => self.add(move |row| [times(factors(row)[0], a, row), factors(row)[1]]),
            [None, Some(b)] => self.add(move |row| [factors(row)[0], times(factors(row)[1], b, row)]),
            [Some(a), Some(b)] => self.add(move |row| [times(factors(row)[0], a, row), times(factors(row)[1], b, row)]),
        }
    }

    pub fn add_words(self, low: &[i64], high: &[i64]) {
        assert!(low.len() == self.rows && high.len() == self.rows);
        // SAFETY: `add` asks only for its rows.
        self.add(move |row| unsafe { [*low.get_unchecked(row), *high.get_unchecked(row)] });
    }

    /// Calls `addend` with each number below `rows`, and no other.
    #[inline(never)]
    fn add(self, addend: impl Fn(usize) -> Pair) {
        let Scatter { sums, slots, rows, ahead } = self;
        let Some(slots) = slots else {
            sums[0] = (0..rows).map(addend).fold(sums[0], plus);
            return;
        };
        assert!(all_below(slots, sums.len()), "a slot is past the end");
        let mut add = |slot: u32, row: usize| {
            // SAFETY: all slots were just checked.
            let sum = unsafe { sums.get_unchecked_mut(slot as usize) };
            *sum = plus(*sum, addend(row));
        };
        let (strips, rest) = slots[..rows].as_chunks::<STRIP_ROWS>();
        let lines = ahead.lines().div_ceil(strips.len().max(1)) + 1;
        for (index, strip) in strips.iter().enumerate() {
            ahead.fetch(lines);
            for (place, &slot) in strip.iter().enumerate() {
                add(slot, index * STRIP_ROWS + place);
            }
        }
        for (place, &slot) in rest.iter().enumerate() {
            add(slot, strips.len() * STRIP_ROWS + place);
        }
    }
}

vectorised! {
    fn all_below(numbers: &[u32], end: usize) -> bool {
        numbers.is_empty() || (numbers.iter().fold(0, |max, number| max.max(*number)) as usize) < end
    }
}
