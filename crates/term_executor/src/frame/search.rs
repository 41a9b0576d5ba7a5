//! Finding rows for a caller that wants only to know which they are, and that would rather run all than very many.

use exact::{Column, Expr};

use super::{Frame, FrameOperator, row_numbers};
use crate::context::Context;
use crate::strips::{self, RowSet, Strip};

/// Fewer rows are searched sooner than they are sampled.
const SAMPLED_ROWS_MIN: usize = 1 << 17;

/// When so many rows are found that it does not pay to know which.
#[derive(Clone, Copy)]
pub struct Glut {
    /// Of all rows.
    pub share: f64,
    /// A strip that has only some of its rows counts as so many more.
    pub strip_rows: usize,
}

impl Glut {
    pub const NEVER: Glut = Glut { share: f64::INFINITY, strip_rows: 0 };

    /// What these rows count as.
    pub fn weight(self, rows: &RowSet) -> usize {
        let partial = |strips: &[Strip]| strips.iter().filter(|strip| strip.mask != u32::MAX).count() * self.strip_rows;
        rows.count
            + match rows.strips[..] {
                _ if self.strip_rows == 0 => 0,
                [first, .., last] if rows.is_one_range() => partial(&[first, last]),
                _ => partial(&rows.strips),
            }
    }
}

impl Frame {
    /// Leaves the rows that pass the conditions, or all if a sample shows a glut. Nothing may be read afterwards but the stored
    /// `numbers`, which go up by one from `first`.
    pub fn search(&mut self, conditions: &[Expr], (numbers, first): (Column, u32), glut: Glut, context: &mut Context) {
        let are_many = self.live_rows() >= context.thresholds().shrink(SAMPLED_ROWS_MIN);
        if are_many && glut.share.is_finite() && self.has_plain_steps() {
            let tests = Vec::from_iter(conditions.iter().map(|own| FrameOperator::Filter(self.hoist(own, context))));
            let strips = self.sampled_strips();
            let (tried, mut sample) = (strips::count(&strips), self.only(strips.into()));
            sample.steps.extend(tests);
            // An error is left for the search itself to raise.
            if let Ok(table) = sample.settle(&[numbers].into(), context)
                && glut.weight(&RowSet::of_numbers(&row_numbers(&table, numbers), first)) as f64
                    > tried as f64 * glut.share
            {
                return self.steps.clear();
            }
        }
        for (place, condition) in conditions.iter().enumerate() {
            self.is_spent = place + 1 == conditions.len();
            self.filter(condition, context);
        }
    }
}
