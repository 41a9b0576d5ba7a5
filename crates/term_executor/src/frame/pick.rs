//! Filters that are applied at once, so that all that follows costs in proportion to the rows that pass.
//!
//! A filter on runs leaves ranges of rows, which stay where they are. A filter that only scattered rows pass is worth
//! applying at once only if they are few, since they must be copied out.

use std::ops::Range;

use exact::{Column, Expr, Vector, lanes};

use super::ranges::RangeTest;
use super::{Frame, FrameOperator, Plain};
use crate::context::Context;
use crate::runs::intersection;
use crate::segment::{BLOCK_ROWS, Packed, prefetch};
use crate::table::{Table, set_rows};

/// A filter is selective if it keeps at most one row in this many.
const SELECTIVE: usize = 32;
/// Runs are skipped if that spares one row in this many. Fewer cost less to compute than to leave out.
pub(super) const SPARED_ONE_IN: usize = 4;

impl Frame {
    /// The rows that pass a condition on a stored column, if they are few.
    pub(super) fn few_in_ranges(&self, condition: &Expr) -> Option<Vec<u32>> {
        self.can_pick().then(|| RangeTest::new(condition, self)?.rows(self.live_rows() / SELECTIVE))?
    }

    /// The rows in which a column of a dimension is true, if they are few.
    pub(super) fn few_with(&self, column: Column) -> Option<Vec<u32>> {
        let dimension = self.dimension_of(column).filter(|_| self.ranges.is_none())?;
        let (codes, table) = (self.stored_codes(dimension)?, &self.dimensions[dimension].1);
        let at_home = self.can_pick().then(|| table.source(column))??.truths();
        (at_home.count_set_bits() <= at_home.len() / SELECTIVE).then_some(())?;
        sift(codes, &table.vector(column), self.rows / SELECTIVE)
    }

    /// Whether a filter may be applied before the steps. They will then see only the rows that pass, so they must have
    /// no error to raise on the others.
    pub(super) fn can_filter_first(&self) -> bool {
        self.steps.iter().all(|step| !step.can_fail())
    }

    pub(super) fn can_pick(&self) -> bool {
        self.dimensions.iter().all(|(codes, _)| codes.stands_alone())
            && self.can_filter_first()
            && !self.steps.iter().any(FrameOperator::reads_neighbours)
    }

    /// One of some parts that together have all rows: those for which a condition on runs is true. Since each row is in
    /// some part, no error is lost by dropping the others first.
    pub fn part_where(&self, condition: &Expr, context: &mut Context) -> Frame {
        let mut part = self.clone();
        match part.hoist(condition, context) {
            Expr::Column(column) if part.skip_runs(column, 0, context) => {}
            condition => part.filter(&condition, context),
        }
        part
    }

    /// Skips the runs in which a column of their dimension is not true, if they have so many rows. False if it has not,
    /// and the filter is still to be applied.
    pub(super) fn skip_runs(&mut self, column: Column, rows_min: usize, context: &mut Context) -> bool {
        let Some(dimension) = self.dimension_of(column) else { return false };
        let Some(runs) = self.runs(dimension).cloned() else { return false };
        let passing = runs.truths(&self.dimensions[dimension].1.vector(column).truths());
        let mut ranges = runs.ranges(&passing);
        if !self.are_whole_key_ranges(&ranges) {
            return false;
        }
        if let Some(earlier) = &self.ranges {
            ranges = intersection(earlier, &ranges);
        }
        let skipped = self.live_rows() - ranges.iter().map(ExactSizeIterator::len).sum::<usize>();
        if skipped == 0 || (skipped < rows_min && self.ranges.is_none()) {
            return skipped == 0;
        }
        self.count_skipped(skipped, context);
        // What is hoisted later is computed for fewer rows too.
        let (codes, table) = &mut self.dimensions[dimension];
        if (1..=table.rows / 2).contains(&passing.count_set_bits()) {
            let chosen = set_rows(&passing);
            *table = table.take(&lanes::take(&runs.codes, &chosen, 0));
            *codes = runs.only(&chosen).into();
        }
        self.ranges = Some(ranges);
        true
    }

    /// Whether dropping all other rows first would change nothing that the steps make of these.
    pub(super) fn are_whole_key_ranges(&self, ranges: &[Range<usize>]) -> bool {
        let is_cut =
            |row: usize| row == 0 || self.cuts.as_ref().is_some_and(|cuts| cuts.binary_search(&(row as u32)).is_ok());
        !self.steps.iter().any(FrameOperator::reads_neighbours)
            || ranges.iter().all(|range| is_cut(range.start) && is_cut(range.end))
    }

    /// Keeps only these rows, which ascend. Large dimensions dissolve as the rows are copied out.
    pub(crate) fn pick(&mut self, mut rows: Vec<u32>, context: &mut Context) {
        if let Some(ranges) = &self.ranges {
            let range_of = |row: usize| ranges.get(ranges.partition_point(|range| range.end <= row));
            rows.retain(|row| range_of(*row as usize).is_some_and(|range| range.start <= *row as usize));
        }
        self.count_skipped(self.live_rows() - rows.len(), context);
        let column = |(column, plain): &(Column, Plain)| match plain {
            Plain::Stored(stored) => (*column, stored.take(&rows)),
            Plain::LoadOrdered(stored) => (*column, stored.take(&rows)),
            Plain::Memory(vector) => (*column, vector.take(&rows)),
        };
        let mut picked = Table::flat(rows.len(), self.plain.iter().map(column));
        self.dimensions.drain(..).for_each(|(codes, table)| picked.attach(codes.take(&rows), table));
        *self = Frame {
            steps: std::mem::take(&mut self.steps),
            deferred: std::mem::take(&mut self.deferred),
            ..picked.into()
        };
    }

    fn count_skipped(&self, rows: usize, context: &mut Context) {
        if self.is_stored {
            context.trace.terms_skipped += rows as u64;
            // The copies of a frame share the terms that it has read.
            context.trace.terms_read = context.trace.terms_read.saturating_sub(rows as u64);
        }
    }
}

/// The rows whose code passes, unless they are more than `limit`.
fn sift(codes: &Packed, passing: &Vector, limit: usize) -> Option<Vec<u32>> {
    let passing = lanes::BitTable::new(&passing.truths());
    let (mut rows, mut block) = (vec![], vec![]);
    for start in (0..codes.len()).step_by(BLOCK_ROWS) {
        prefetch(codes.bits_of(start + BLOCK_ROWS, BLOCK_ROWS));
        codes.read_codes_into(start, BLOCK_ROWS.min(codes.len() - start), &mut block);
        rows.extend(passing.take(&block).set_indices_u32().map(|row| start as u32 + row));
        (rows.len() <= limit).then_some(())?;
    }
    Some(rows)
}
