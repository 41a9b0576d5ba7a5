//! The innermost loop of every scenario: `sums[slot] += addend`, for a block of rows.
//!
//! Only the two words of one row can share an instruction. The loop is written with plain indices and no checks, which
//! leaves the compiler little to get wrong. One vectorised pass checks all indices beforehand.

use crate::segment::Ahead;

/// The rows added between two requests for bits that will be read later.
pub const STRIP_ROWS: usize = 64;

pub type Words = [i64; 2];

#[inline(always)]
pub fn plus([a, b]: Words, [x, y]: Words) -> Words {
    [a.wrapping_add(x), b.wrapping_add(y)]
}

pub struct Scatter<'a, 'b> {
    pub sums: &'a mut [Words],
    /// Without them, all rows are added to the first.
    pub slots: Option<&'a [u32]>,
    pub rows: usize,
    /// To be fetched meanwhile.
    pub ahead: &'a mut Ahead<'b>,
}

impl Scatter<'_, '_> {
    /// Adds `table[code]`, times the coefficients if there are any.
    pub fn add_tabulated(self, table: &[Words], codes: &[u32], coefficients: Option<&[Words]>) {
        add_tabulated(self, table, codes, coefficients);
    }

    pub fn add_words(self, words: &[Words]) {
        assert_eq!(words.len(), self.rows);
        // SAFETY: `add` asks only for its rows.
        self.add(move |row| unsafe { *words.get_unchecked(row) });
    }

    /// Calls `addend` with each number below `rows`, and no other.
    #[inline(always)]
    fn add(self, addend: impl Fn(usize) -> Words) {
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
        for (index, strip) in strips.iter().enumerate() {
            ahead.step();
            for (eighth, slots) in strip.as_chunks::<8>().0.iter().enumerate() {
                for (place, &slot) in slots.iter().enumerate() {
                    add(slot, index * STRIP_ROWS + eighth * 8 + place);
                }
            }
        }
        for (place, &slot) in rest.iter().enumerate() {
            add(slot, strips.len() * STRIP_ROWS + place);
        }
    }
}

vectorised! {
    fn add_tabulated(to: Scatter, table: &[Words], codes: &[u32], coefficients: Option<&[Words]>) {
        assert!(codes.len() == to.rows && all_below(codes, table.len()), "a code is past the end");
        // SAFETY: `add` asks only for its rows, and all codes were just checked.
        let factors = move |row: usize| unsafe { *table.get_unchecked(*codes.get_unchecked(row) as usize) };
        let Some(coefficients) = coefficients else { return to.add(factors) };
        assert_eq!(coefficients.len(), to.rows);
        to.add(move |row| {
            // SAFETY: likewise.
            let ([a, b], [x, y]) = (factors(row), unsafe { *coefficients.get_unchecked(row) });
            [a.wrapping_mul(x), b.wrapping_mul(y)]
        });
    }
}

vectorised! {
    fn all_below(numbers: &[u32], end: usize) -> bool {
        numbers.is_empty() || (numbers.iter().fold(0, |max, number| max.max(*number)) as usize) < end
    }
}
