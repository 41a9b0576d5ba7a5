//! Finding, by a kernel, the rows that may come through a frame's steps. Only those then need exact arithmetic.
//!
//! After a window or an aggregate, a row cannot be computed by itself. Then whole key ranges are found: the customers who may
//! have a day that is dear enough. The kernel makes no group for that ([`exact::Kernel::groups`]).

use std::ops::Range;

use exact::{Data, Expr, Ties, Vector};

use super::{Frame, FrameOperator, Plain};
use crate::context::Context;
use crate::strips::{self, RowSet, Strip};
use crate::tiles::{Tile, Tiles};

/// A frame is sieved if no more than this share of a sample passes.
const SIEVED_SHARE_MAX: f64 = 0.4;
/// A sample has about so many key ranges, from no more than one place in so many rows.
const SAMPLED_KEY_RANGES: usize = 24;
const ROWS_A_SAMPLED_KEY_RANGE_MIN: usize = 4096;
/// A kernel is cheap to make again if it prepares no more than one value for so many rows.
const ROWS_A_PREPARED_VALUE_MIN: usize = 8;

impl Frame {
    /// Of the rows that are left, some that have all which pass the steps or fail in them. Also whether all of those pass.
    /// None if floats cannot tell, or they are too many.
    pub(super) fn sieved(&self, context: &mut Context) -> Option<(RowSet, bool)> {
        let is_ranged = self.reads_neighbours();
        (self.live_rows() > 0 && !(is_ranged && (self.cuts.is_none() || self.is_product()))).then_some(())?;
        let engine = context.engine(self.live_rows());
        let numbered = is_ranged.then(|| self.with_integer_keys(context));
        let frame = numbered.as_ref().unwrap_or(self);
        let (mut sieve, mut sources) = frame.compile_all(&[], Ties::Doubtful, |own| Some(own.into_sieve(engine)))?;
        let mut is_sure = !is_ranged;
        let mut sift = |mut tiles: Tiles| {
            let mut passing = vec![];
            sources.rewind();
            sieve.rewind();
            while let Some(tile) = tiles.advance() {
                let (passes, doubtful) = sieve.sift(tile.rows, &mut sources.feed(&tile));
                // A key may fall at a row that is not wanted, and yet lies between two that are.
                Tile { wanted: tile.wanted.filter(|_| !is_ranged), ..tile }.select(&passes, &mut passing);
                is_sure &= exact::is_empty(&doubtful);
            }
            if is_ranged { self.key_ranges_at(passing.into_iter()) } else { RowSet::from(passing) }
        };
        let sample = if is_ranged { self.sampled_key_ranges(context).strips } else { self.sampled_strips().into() };
        (sift(Tiles::only(&sample)).count as f64 <= strips::count(&sample) as f64 * SIEVED_SHARE_MAX).then_some(())?;
        Some((sift(self.tiles()), is_sure))
    }

    /// The same frame, or without some rows that fail in no step and for which the condition is not true afterwards.
    pub fn perhaps_where(self, condition: &Expr, context: &mut Context) -> Frame {
        let mut tested = self.clone();
        let condition = tested.hoist(condition, context);
        tested.steps.push(FrameOperator::Filter(condition));
        let Some((rows, _)) = tested.sieved(context) else { return self };
        context.trace.terms_ruled_out += (self.live_rows() - rows.count) as u64;
        self.only(rows)
    }

    /// Whether it may pay to sieve several portions of it, each by a kernel of its own.
    pub fn suits_portions(&self) -> bool {
        let is_converted = |(_, plain): &&(_, Plain)| match plain {
            Plain::Memory(Vector { data: Data::Narrow { .. }, nulls: None, .. }) => false,
            Plain::Memory(vector) => !matches!(vector.data, Data::Constant(_)),
            _ => false,
        };
        let prepared = self.plain.iter().filter(is_converted).count() * self.rows
            + self.dimensions.iter().map(|(_, table)| table.rows).sum::<usize>();
        !self.is_product() && prepared * ROWS_A_PREPARED_VALUE_MIN <= self.live_rows()
    }

    /// The rows that are left of the key ranges that have any of these.
    fn key_ranges_at(&self, strips: impl Iterator<Item = Strip>) -> RowSet {
        let (cuts, mut ranges) = (self.cuts.as_deref().unwrap_or_default(), Vec::<Range<usize>>::new());
        for Strip { start, mask } in strips {
            let from =
                |end: usize| mask & (u64::MAX << end.saturating_sub(start as usize).min(strips::STRIP_ROWS)) as u32;
            while let rest @ 1.. = from(ranges.last().map_or(0, |last| last.end)) {
                let next = cuts.partition_point(|cut| *cut <= start + rest.trailing_zeros());
                ranges.push(next.checked_sub(1).map_or(0, |before| cuts[before] as usize)..cuts[next] as usize);
            }
        }
        let rows = RowSet::of_ranges(ranges);
        self.kept.as_ref().map_or_else(|| rows.clone(), |kept| rows.and(kept))
    }

    /// Those at evenly spread rows, so that a long one is the more likely to be among them.
    fn sampled_key_ranges(&self, context: &Context) -> RowSet {
        let most = self.live_rows() / context.thresholds().shrink(ROWS_A_SAMPLED_KEY_RANGE_MIN);
        let strips = self.sampled_strips();
        let step = strips.len().div_ceil(most.clamp(1, SAMPLED_KEY_RANGES));
        let first_row = |strip: &Strip| Strip { mask: strip.mask & strip.mask.wrapping_neg(), ..*strip };
        self.key_ranges_at(strips[step / 2..].iter().step_by(step).map(first_row))
    }
}
