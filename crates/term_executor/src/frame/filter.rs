//! Filters. One that drops many rows is applied at once, so that all that follows costs in proportion to the rest.
//!
//! The rows stay where they are, and the frame notes which are left. They are found in the cheapest way that serves:
//! from the runs, from an index or zone maps, or by a kernel that reads only the condition's columns. Large dimensions are then cut
//! down to the rows that are still used.

use std::ops::Range;

use exact::{Column, Digit, Expr, Function, Value};

use super::ranges::RangeTest;
use super::{Codes, Frame, FrameOperator, Plain};
use crate::context::Context;
use crate::runs::Runs;
use crate::strips::{RowSet, STRIP_ROWS, Strip};

/// Zone maps are searched for at most one row in this many.
const SELECTIVE: usize = 32;
/// Runs are skipped if that spares one row in this many. Fewer cost less to compute than to leave out.
const SPARED_ONE_IN: usize = 4;
/// A frame of at least so many rows may be sieved, going by a sample of so many strips.
const SIEVED_ROWS_MIN: usize = 4096;
const SAMPLED_STRIPS: usize = 32;
/// Nor is it sampled for a condition that holds in this share of a dimension's rows.
const UNSAMPLED_SHARE_MIN: f64 = 0.9;
/// A smaller dimension is not worth cutting down.
const CUT_ROWS_MIN: usize = 512;

impl Frame {
    pub fn filter(&mut self, condition: &Expr, context: &mut Context) {
        if self.can_filter_first()
            && !self.reads_neighbours()
            && let Some(rows) = RangeTest::new(condition, self)
                .filter(|test| test.strips(self.indexed_max()).is_none())
                .and_then(|test| test.rows(self.live_rows() / SELECTIVE))
        {
            return self.keep(RowSet::of_ranges(rows.into_iter().map(|row| row as usize..row as usize + 1)), context);
        }
        let condition = self.hoist(condition, context);
        self.filter_hoisted(condition, context);
    }

    fn filter_hoisted(&mut self, condition: Expr, context: &mut Context) {
        match condition {
            Expr::Literal(Value::Bool(true), _) => {}
            Expr::Literal(..) if self.can_filter_first() => self.keep(RowSet::default(), context),
            Expr::Column(column)
                if self.can_filter_first() && self.skip_runs(column, self.rows / SPARED_ONE_IN, context) => {}
            Expr::Call { function: Function::And, args, .. } if !condition.can_fail() => {
                args.into_iter().for_each(|condition| self.filter_hoisted(condition, context));
            }
            condition => {
                let may_skip = self.can_filter_first() && !self.reads_neighbours();
                let indexed = may_skip.then(|| self.indexed_strips(&condition)).flatten().map(|strips| {
                    let rows = RowSet::of_strips(strips, self.rows);
                    context.trace.index_searches += 1;
                    self.skip_others(rows, context);
                });
                let may_pay = self.live_rows() >= context.thresholds().shrink(SIEVED_ROWS_MIN)
                    && !self.is_mostly_true(&condition);
                self.steps.push(FrameOperator::Filter(condition));
                if (may_pay || indexed.is_some()) && self.sieve(context).is_none() && indexed.is_some() {
                    self.cut_dimensions(context);
                }
            }
        }
    }

    /// Whether it is a column of a dimension that holds in nearly all rows there, as after most joins.
    fn is_mostly_true(&self, condition: &Expr) -> bool {
        let Expr::Column(column) = *condition else { return false };
        let truths = self.dimensions.iter().find_map(|(_, table)| table.source(column));
        truths.is_some_and(|own| own.truths().count_set_bits() as f64 > own.len as f64 * UNSAMPLED_SHARE_MIN)
    }

    /// The most entries of an index that are worth reading.
    fn indexed_max(&self) -> usize {
        self.kept.as_ref().map_or(self.rows.div_ceil(STRIP_ROWS), |kept| kept.strips.len()).div_ceil(2)
    }

    /// The numbers of some strips outside which a condition is never true, if indexes tell that those are few.
    fn indexed_strips(&self, condition: &Expr) -> Option<Vec<i64>> {
        match condition {
            &Expr::Column(column) => {
                let (codes, table) = &self.dimensions[self.dimension_of(column)?];
                let (key, least) = match codes {
                    Codes::Stored(codes) => (codes, 0),
                    Codes::Mixed(digits) if let [Digit { value: Expr::Column(plain), least, .. }] = digits[..] => {
                        match self.plain(plain)? {
                            Plain::Stored(stored) if stored.is_simple() => (&stored.values, least),
                            _ => return None,
                        }
                    }
                    Codes::Runs(runs) => {
                        let ranges = runs.ranges(&runs.truths(&table.vector(column).truths()));
                        let rows: usize = ranges.iter().map(Range::len).sum();
                        (rows <= self.indexed_max() * STRIP_ROWS).then_some(())?;
                        let strips =
                            Some(RowSet::of_ranges(ranges).strips).filter(|own| own.len() <= self.indexed_max())?;
                        return Some(strips.iter().map(|strip| i64::from(strip.start) / STRIP_ROWS as i64).collect());
                    }
                    _ => return None,
                };
                let truths = key.has_index().then(|| table.vector(column).truths())?;
                let ranges = truths.set_slices().map(|(start, end)| least + start as i64..=least + (end - 1) as i64);
                key.strips_with(ranges, self.indexed_max())
            }
            Expr::Call { function: Function::Or, args, .. } => {
                Some(args.iter().map(|arg| self.indexed_strips(arg)).collect::<Option<Vec<_>>>()?.concat())
            }
            // An error in a row that is skipped would be missed.
            _ if condition.can_fail() => None,
            _ if let Some(test) = RangeTest::new(condition, self) => test.strips(self.indexed_max()),
            Expr::Call { function: Function::And, args, .. } => args.iter().find_map(|arg| self.indexed_strips(arg)),
            Expr::Call { function: Function::Coalesce, args, .. } if args[1..] == [false.into()] => {
                self.indexed_strips(&args[0])
            }
            _ => None,
        }
    }

    /// Whether a filter may be applied before the steps. They will then see only the rows that pass, so they must have
    /// no error to raise on the others.
    fn can_filter_first(&self) -> bool {
        let can_fail = |value: &Expr| value.can_fail() && self.bounds(value).can_fail;
        self.steps.iter().all(|step| match step {
            FrameOperator::Extend(_, value) | FrameOperator::Filter(value) => !can_fail(value),
            FrameOperator::Window(windowing) => {
                !windowing.calls().any(|call| call.may_refuse() || call.exprs().any(can_fail))
            }
            FrameOperator::Group(grouping) => grouping.aggregates.iter().all(|(_, own)| !own.argument.can_fail()),
            FrameOperator::Sift(..) | FrameOperator::LookUp(..) => true,
        })
    }

    /// Applies the filters among the steps, if they drop enough. They stay steps if some row is in doubt, and so does that row.
    fn sieve(&mut self, context: &mut Context) -> Option<()> {
        // A kernel that could sieve a window's rows would be as quick to add them up.
        let (passing, is_sure) = (self.has_plain_steps() || self.has_groups()).then(|| self.sieved(context))??;
        self.steps.retain(|step| !(is_sure && matches!(step, FrameOperator::Filter(_))));
        if self.has_groups() {
            context.trace.terms_ruled_out += (self.live_rows() - passing.count) as u64;
        } else {
            context.trace.sieves += 1;
        }
        self.narrow_to(passing, context);
        Some(())
    }

    /// Of the rows that are left, of which there are some.
    pub(super) fn sampled_strips(&self) -> Vec<Strip> {
        let count = self.kept.as_ref().map_or(self.rows.div_ceil(STRIP_ROWS), |kept| kept.strips.len());
        let places = (0..count).step_by(count.div_ceil(SAMPLED_STRIPS));
        match &self.kept {
            Some(kept) => places.map(|at| kept.strips[at]).collect(),
            None => RowSet::of_ranges(places.map(|at| at * STRIP_ROWS..self.rows.min((at + 1) * STRIP_ROWS)))
                .strips
                .to_vec(),
        }
    }

    /// Leaves only these of the rows that it has left.
    pub fn narrow_to(&mut self, rows: RowSet, context: &mut Context) {
        self.leave(rows, context);
        self.cut_dimensions(context);
    }

    /// One of some parts that together have all rows: those for which a condition on runs is true. Since each row is in
    /// some part, no error is lost by dropping the others first.
    pub fn part_where(&self, condition: &Expr, context: &mut Context) -> Frame {
        let (mut part, counts) = (self.clone(), (context.trace.terms_read, context.trace.terms_skipped));
        match part.hoist(condition, context) {
            Expr::Column(column) if part.skip_runs(column, 0, context) => {}
            condition => part.filter_hoisted(condition, context),
        }
        (context.trace.terms_read, context.trace.terms_skipped) = counts;
        part
    }

    /// Skips the runs in which a column of their dimension is not true, if they have so many rows. False if it has not,
    /// and the filter is still to be applied.
    fn skip_runs(&mut self, column: Column, rows_min: usize, context: &mut Context) -> bool {
        let Some(dimension) = self.dimension_of(column) else { return false };
        let Some(runs) = self.runs(dimension) else { return false };
        let ranges = runs.ranges(&runs.truths(&self.dimensions[dimension].1.vector(column).truths()));
        let skipped = self.rows - ranges.iter().map(Range::len).sum::<usize>();
        if skipped == 0 || skipped + self.rows - self.live_rows() < rows_min || !self.are_whole_key_ranges(&ranges) {
            return skipped == 0;
        }
        self.keep(RowSet::of_ranges(ranges), context);
        true
    }

    /// Whether dropping all other rows first would change nothing that the steps make of these.
    pub(super) fn are_whole_key_ranges(&self, ranges: &[Range<usize>]) -> bool {
        let is_cut =
            |row: usize| row == 0 || self.cuts.as_ref().is_some_and(|cuts| cuts.binary_search(&(row as u32)).is_ok());
        !self.reads_neighbours() || ranges.iter().all(|range| is_cut(range.start) && is_cut(range.end))
    }

    /// The same frame with only some of the rows that it has left.
    pub fn only(&self, rows: RowSet) -> Frame {
        Frame { kept: Some(rows), ..self.clone() }
    }

    /// Drops the rows that are not among these.
    fn keep(&mut self, rows: RowSet, context: &mut Context) {
        self.skip_others(rows, context);
        self.cut_dimensions(context);
    }

    fn skip_others(&mut self, rows: RowSet, context: &mut Context) {
        let rows = self.kept.as_ref().map_or_else(|| rows.clone(), |kept| rows.and(kept));
        self.leave(rows, context);
    }

    /// These are some of the rows that were left.
    fn leave(&mut self, rows: RowSet, context: &mut Context) {
        if self.is_stored {
            let skipped = (self.live_rows() - rows.count) as u64;
            context.trace.terms_skipped += skipped;
            // The copies of a frame share the terms that it has read.
            context.trace.terms_read = context.trace.terms_read.saturating_sub(skipped);
        }
        self.kept = Some(rows);
    }

    /// Leaves large dimensions only the rows that are still used.
    fn cut_dimensions(&mut self, context: &Context) {
        let Some(rows) = self.kept.clone().filter(|_| !self.is_spent) else { return };
        for (codes, table) in &mut self.dimensions {
            if codes.runs().map_or(0, Runs::count).max(table.rows) >= context.thresholds().shrink(CUT_ROWS_MIN)
                && let Some((runs, used)) = codes.cut((&rows, self.rows), table.rows)
            {
                *codes = runs.into();
                used.into_iter().for_each(|used| *table = table.take(&used));
            }
        }
    }
}
