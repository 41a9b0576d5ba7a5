//! Filters that few rows pass, applied at once so that all that follows costs in proportion to those rows.

use arrow::util::bit_chunk_iterator::BitChunks;
use exact::{Column, Expr, Vector, lanes};

use super::ranges::RangeTest;
use super::{Codes, Digit, Frame, Plain};
use crate::context::Context;
use crate::segment::{BLOCK_ROWS, COMB_ROWS, Packed};
use crate::table::{Table, compose, push_set_rows, set_rows};

/// A filter is selective if it keeps at most one row in this many.
const SELECTIVE: usize = 32;

impl Frame {
    /// The rows that pass a condition on a stored column, if they are few.
    pub(super) fn few_in_ranges(&self, condition: &Expr) -> Option<Vec<u32>> {
        self.can_pick().then(|| RangeTest::new(condition, self)?.rows(self.rows / SELECTIVE))?
    }

    /// The rows in which a column of a dimension is true, if they are few.
    pub(super) fn few_with(&self, column: Column) -> Option<Vec<u32>> {
        let dimension = self.dimension_of(column)?;
        let (codes, table) = (self.stored_codes(dimension)?, &self.dimensions[dimension].1);
        let at_home = self.can_pick().then(|| table.source(column))??.truths();
        (at_home.count_set_bits() <= at_home.len() / SELECTIVE).then_some(())?;
        sift(codes, &table.vector(column), self.rows / SELECTIVE)
    }

    /// Earlier steps will see only the rows picked, so they must have no error to raise on the others.
    pub(super) fn can_pick(&self) -> bool {
        let is_plain =
            |(Codes(digits), _): &(Codes, Table)| matches!(digits[..], [(Digit::Stored(_) | Digit::Memory(_), _)]);
        self.dimensions.iter().all(is_plain) && self.steps.iter().all(|step| !step.can_fail())
    }

    /// Keeps only these rows. Large dimensions dissolve as the rows are copied out.
    pub(super) fn pick(&mut self, rows: &[u32], context: &mut Context) {
        let column = |(column, plain): &(Column, Plain)| match plain {
            Plain::Stored(stored) => (*column, stored.take(rows)),
            Plain::Arrived(arrived) => (*column, arrived.take(rows)),
            Plain::Memory(vector) => (*column, vector.take(rows)),
        };
        let is_stored = self.plain.iter().any(|(_, plain)| !matches!(plain, Plain::Memory(_)))
            || self.dimensions.iter().any(|(Codes(digits), _)| matches!(digits[0], (Digit::Stored(_), _)));
        let mut picked = Table::flat(rows.len(), self.plain.iter().map(column));
        for (Codes(digits), table) in self.dimensions.drain(..) {
            let codes = match &digits[..] {
                [(Digit::Stored(codes), _)] => codes.take(rows).into_iter().map(|code| code as u32).collect(),
                [(Digit::Memory(codes), _)] => compose(codes, rows),
                _ => unreachable!("computed codes cannot be picked"),
            };
            picked.attach(codes, table);
        }
        let skipped = if is_stored { (self.rows - rows.len()) as u64 } else { 0 };
        context.trace.terms_skipped += skipped;
        context.trace.terms_read -= skipped;
        *self = Frame { steps: std::mem::take(&mut self.steps), ..picked.into() };
    }
}

/// The rows whose code passes, unless they are more than `limit`.
fn sift(codes: &Packed, passing: &Vector, limit: usize) -> Option<Vec<u32>> {
    let (passing, mut rows) = (passing.truths(), vec![]);
    for start in (0..codes.len()).step_by(BLOCK_ROWS) {
        if let Some(firsts) = codes.combs(start / BLOCK_ROWS) {
            let mut combs = (start as u32..).step_by(COMB_ROWS);
            for like in firsts.chunk_by(u32::eq) {
                let offset = passing.offset() + like[0] as usize;
                let teeth = BitChunks::new(passing.values(), offset, COMB_ROWS).remainder_bits();
                combs.by_ref().take(like.len()).for_each(|comb| push_set_rows(&mut rows, teeth, comb));
            }
        } else {
            let codes = codes.read_codes(start, BLOCK_ROWS.min(codes.len() - start));
            rows.extend(set_rows(&lanes::take_bits(&passing, &codes)).iter().map(|row| start as u32 + row));
        }
        (rows.len() <= limit).then_some(())?;
    }
    Some(rows)
}
