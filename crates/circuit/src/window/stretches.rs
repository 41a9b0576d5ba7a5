//! The stretch of a long partition outside which a few changes leave a window's calls as they were.
//!
//! | Call | Its stretch, beyond the first and the last place that a row leaves, comes to or changes at |
//! |---|---|
//! | a rank, a running count or sum | on to the end, unless rows have only changed places. It starts from what the row before had |
//! | `lag`, `lead`, a frame of so many rows | that many rows each way. As many more are read, as its *margins* |
//!
//! Any other call has its touched partitions computed whole.

use std::cmp::Ordering;
use std::ops::Range;

use algebra::{SortKey, Thresholds, Window};
use exact::{
    Column, Exclusion, Expr, Fold, FrameBound, FrameUnit, Function, Result, Type, Value, Vector, WindowCall,
    WindowFunction, lanes,
};
use term_executor::factored::Table;

use super::{Moves, Partitions};
use crate::change::Change;
use crate::ranks::is_rank;
use crate::tables::joined;
use crate::values::places_among;

/// In rows of a partition: what it costs to find where a row comes to. Shorter partitions are always computed whole.
pub const SEARCH_COST: usize = 256;
/// Of the touched partitions' rows.
const SHARE_MAX: f64 = 0.7;
/// A call that reads further is not worth a stretch.
const REACH_MAX: i64 = 1 << 20;

pub struct Stretches {
    /// By touched partition, its places in the baseline's order.
    pub ranges: Vec<Range<u32>>,
    /// The rows there that are only read.
    pub margins: Vec<u32>,
}

/// Whether its value is what the rows before a stretch give, and what those of the stretch do.
fn adds_up(call: &WindowCall) -> bool {
    let frame = &call.frame;
    let is_running = frame.start == FrameBound::Unbounded
        && frame.end == FrameBound::CurrentRow
        && frame.exclusion == Exclusion::NoOthers;
    let has_one_scale = call.ty.is_number() && !call.ty.has_synonyms();
    is_rank(call.function)
        || (matches!(call.function, WindowFunction::Fold(Fold::Count | Fold::Sum)) && is_running && has_one_scale)
}

/// How many rows it reads on either side of its own. None if that has no bound.
fn reach(call: &WindowCall) -> Option<u32> {
    let rows = |offset: &Expr| match offset.literal()? {
        Value::Int(rows @ 0..=REACH_MAX) => Some(*rows as u32),
        _ => None,
    };
    let of_bound = |bound: &FrameBound| match bound {
        FrameBound::Unbounded => None,
        FrameBound::CurrentRow => Some(0),
        FrameBound::Preceding(offset) | FrameBound::Following(offset) => rows(offset),
    };
    let counts_rows = call.frame.unit == FrameUnit::Rows && call.frame.exclusion == Exclusion::NoOthers;
    match call.function {
        _ if adds_up(call) => Some(0),
        WindowFunction::Lag | WindowFunction::Lead => rows(&call.arguments[1]),
        // What a sum of floats comes to depends on where the sliding has begun.
        WindowFunction::Fold(_) if counts_rows && !call.ty.is_float() => {
            Some(of_bound(&call.frame.start)?.max(of_bound(&call.frame.end)?))
        }
        _ => None,
    }
}

fn compare(key: SortKey, a: &Value, b: &Value) -> Ordering {
    let is_reversed = if a.is_null() || b.is_null() { key.nulls_first } else { key.descending };
    if is_reversed { b.compare(a) } else { a.compare(b) }
}

impl Partitions {
    /// None unless all the window's calls allow them, and they are worth finding.
    pub(super) fn stretches(
        &self,
        window: &Window,
        (below, moves): (&Change, &Moves),
        base: &Table,
        thresholds: Thresholds,
    ) -> Option<Stretches> {
        let (key, Moves { touched, homes, moved, valued }) = (*window.order.first()?, moves);
        let reach = window.calls.iter().map(|(_, call)| reach(call)).try_fold(0, |most, own| Some(own?.max(most)))?;
        let rows: usize = touched.iter().map(|partition| self.range(*partition).len()).sum();
        let cost = (homes.len() + touched.len()) * thresholds.shrink(SEARCH_COST) + valued.len() + below.gone.len();
        (!self.places.is_empty() && cost <= rows).then_some(())?;

        // By touched partition: where its changes begin and end, and whether they only permute its rows.
        let mut hulls = vec![(u32::MAX, 0, true); touched.len()];
        let mut widen = |partition: u32, places: Range<u32>, only_moves: bool| {
            if let Ok(at) = touched.binary_search(&partition) {
                let (start, end, is_permuted) = hulls[at];
                hulls[at] = (start.min(places.start), end.max(places.end), is_permuted && only_moves);
            }
        };
        let stay = moved.iter().zip(homes).map(|(row, home)| (row, self.partitions[*row as usize] == *home));
        for (row, only_moves) in valued.iter().chain(&below.gone).map(|row| (row, false)).chain(stay) {
            let place = self.places[*row as usize];
            widen(self.partitions[*row as usize], place..place + 1, only_moves);
        }
        let column = [key.column].into();
        let arrivals =
            joined(vec![below.take(moved, &column), below.tail.project(&column)], &column).vector(key.column);
        for (at, (home, value)) in
            homes.iter().zip(arrivals.values()).enumerate().filter(|(_, it)| touched.binary_search(it.0).is_ok())
        {
            let range = self.range(*home);
            let against = |row: &u32| compare(key, &base.vector_at(key.column, &[*row]).value(0), &value);
            let rows = &self.order[range.start as usize..range.end as usize];
            let [start, end] = [Ordering::is_lt, Ordering::is_le]
                .map(|is_before| range.start + rows.partition_point(|row| is_before(against(row))) as u32);
            widen(*home, start..end, moved.get(at).is_some_and(|row| self.partitions[*row as usize] == *home));
        }

        let (carries, mut own) =
            (window.calls.iter().any(|(_, call)| adds_up(call)), Stretches { ranges: vec![], margins: vec![] });
        for (partition, (start, end, is_permuted)) in touched.iter().zip(hulls) {
            let all = self.range(*partition);
            // The key of a row that was alone may have changed without its counting as moved.
            let (start, end) = if all.len() == 1 { (all.start, all.end) } else { (start, end) };
            let (start, end) =
                (start.saturating_sub(2 * reach).max(all.start), end.saturating_add(2 * reach).min(all.end));
            let start = self.peers[self.peers.partition_point(|first| *first <= start) - 1];
            let end = if carries && !is_permuted {
                all.end
            } else {
                self.peers[self.peers.partition_point(|first| *first < end)]
            };
            let ends = [(start > all.start).then(|| start..start + reach), (end < all.end).then(|| end - reach..end)];
            own.margins.extend(ends.into_iter().flatten().flatten().map(|place| self.order[place as usize]));
            own.ranges.push(start..end);
        }
        // Whole partitions have their boundaries ready, and nothing to carry on.
        Some(own).filter(|own| own.ranges.iter().map(Range::len).sum::<usize>() as f64 <= rows as f64 * SHARE_MAX)
    }

    /// A call's values within their whole partitions, from those within their stretches. The rows are of these partitions.
    pub(super) fn carried_on(
        &self,
        (column, call): &(Column, WindowCall),
        (values, partitions): (Vector, &[u32]),
        (touched, stretches): (&[u32], &Stretches),
        base: &Table,
    ) -> Result<Vector> {
        let skipped = Vec::from_iter(
            touched.iter().zip(&stretches.ranges).map(|(own, range)| range.start - self.range(*own).start),
        );
        if !adds_up(call) || skipped.iter().all(|rows| *rows == 0) {
            return Ok(values);
        }
        let before = if is_rank(call.function) {
            Vector::narrow(lanes::map(&skipped, i64::from), Type::Int8, None)
        } else {
            let last_rows = stretches.ranges.iter().map(|range| self.order[range.start.saturating_sub(1) as usize]);
            base.vector_at(*column, &Vec::from_iter(last_rows))
                .masked(Some(&lanes::test(&skipped, |rows| rows > 0).into()))
        };
        // A new partition has nothing before it.
        let before = Vector::concat(&[before, Vector::constant(Value::Null, call.ty, 1)], call.ty);
        let count = lanes::extremes(partitions).1.max(touched[touched.len() - 1]) as usize + 1;
        let last = touched.len() as u32;
        let before = before.take(&lanes::map(&places_among(touched, count)(partitions), move |at| at.min(last)));
        let [earlier, own] = [0, 1].map(|id| Expr::from(Column { id, ty: call.ty }));
        let sum = Expr::call(Function::Add, vec![earlier.clone(), own.clone()])?.cast(call.ty)?;
        let total = Expr::Call { function: Function::Coalesce, args: vec![sum, earlier, own], ty: call.ty };
        total.evaluate(values.len, &|column| if column.id == 0 { before.clone() } else { values.clone() })
    }
}
