//! The one pass over a frame's rows, which adds each to its group.
//!
//! A kernel does all that floats can. The rows that it finds doubtful, and all rows of an aggregate that it cannot
//! compute, go through the frame's steps a chunk at a time, in exact arithmetic. Only those can raise an error.

use exact::{Accumulator, Aggregate, Result, Ties, Totals, Vector, lanes};

use super::groups::Groups;
use crate::context::Context;
use crate::frame::{Frame, Scan};
use crate::runs::Runs;
use crate::strips::{self, RowSet};
use crate::tiles::Tile;

/// With fewer rows, compiling costs more than it saves.
const COMPILED_ROWS_MIN: usize = 256;
/// A kernel starts again, and settles ties itself, once over so many rows, and one in that many, are doubtful.
const DOUBTS_MIN: usize = 128;
const ROWS_A_DOUBT: usize = 100;
/// Accumulators take runs of one group that are at least this long on average.
const RUN_ROWS_MIN: usize = 16;

/// The groups that some row has reached, and each aggregate of those.
pub fn add_up(
    frame: Frame,
    groups: &mut Groups,
    aggregates: &[&Aggregate],
    context: &mut Context,
) -> Result<(Vec<u32>, Vec<Vector>)> {
    context.claim(groups.slots.count(), 1)?;
    let mut exact = Exact { aggregates, accumulators: aggregates.iter().map(|_| None).collect(), reached: vec![] };
    let mut totals = None;
    if let Some((own, doubtful)) = add_by_kernel(&frame, groups, aggregates, context)? {
        context.trace.doubtful_terms += doubtful.count as u64;
        if doubtful.count > 0 {
            exact.add(frame.only(doubtful), groups, |aggregate| own.has(aggregate), context)?;
        }
        totals = Some(own);
    }
    let is_left = |aggregate: usize| totals.as_ref().is_none_or(|totals| !totals.has(aggregate));
    let left = (0..aggregates.len()).filter(|aggregate| is_left(*aggregate)).count();
    context.trace.compiled_aggregates += (aggregates.len() - left) as u64;
    context.trace.general_aggregates += left as u64;
    if totals.is_none() || left > 0 {
        exact.add(frame, groups, is_left, context)?;
    }

    let count = groups.slots.count();
    exact.reached.resize(count, false);
    let mut reached = lanes::test(&exact.reached, |reached| reached);
    totals.iter_mut().for_each(|totals| reached = &reached | &lanes::test(&totals.rows(count), |rows| rows != 0));
    let used = lanes::set_places(&reached);
    totals.iter_mut().for_each(|totals| totals.retain(&used));

    let result = |(place, accumulator): (usize, Option<Accumulator>)| {
        let aggregate = aggregates[place];
        let compiled = totals.as_ref().filter(|totals| totals.has(place) && !used.is_empty());
        let compiled = compiled.map(|totals| totals.result(place)).transpose()?;
        let exact = accumulator.map(|mut all| all.select(&used, count).take(used.len())).transpose()?;
        let (Some(compiled), Some(exact)) = (&compiled, &exact) else {
            return Ok(compiled.or(exact).unwrap_or_else(|| Vector::from_values(&[], aggregate.ty)));
        };
        let mut both = Accumulator::new(&aggregate.merge(exact::Expr::null(aggregate.ty)));
        let all = Vec::from_iter(0..used.len() as u32);
        [compiled, exact].into_iter().try_for_each(|part| both.update(part, &all, all.len()))?;
        both.take(all.len())
    };
    let results = exact.accumulators.into_iter().enumerate().map(result).collect::<Result<_>>()?;
    Ok((used, results))
}

/// Also gives the doubtful rows. None if floats cannot do the frame's steps.
fn add_by_kernel(
    frame: &Frame,
    groups: &mut Groups,
    aggregates: &[&Aggregate],
    context: &mut Context,
) -> Result<Option<(Totals, RowSet)>> {
    if frame.live_rows() < context.thresholds().shrink(COMPILED_ROWS_MIN) {
        return Ok(None);
    }
    let (digits, live, engine) = (groups.digits(), frame.live_rows(), context.engine(frame.live_rows()));
    let compile =
        |aggregates, ties| frame.compile(&digits, ties, |kernel| kernel.into_totals(&digits, aggregates, live, engine));
    if let Some(mut census) = groups.slots.census() {
        let Some((mut slots, mut sources)) = compile(&[], Ties::Doubtful) else { return Ok(None) };
        context.claim(live, 2)?;
        let mut tiles = frame.tiles();
        while let Some(tile) = tiles.advance() {
            census.add(slots.slots(tile.rows, &mut sources.feed(&tile)));
        }
        groups.slots = census.finish();
    }
    'attempt: for ties in [Ties::Doubtful, Ties::Settled] {
        let Some((mut totals, mut sources)) = compile(aggregates, ties) else { break };
        let (mut doubtful, mut doubts, mut seen, mut claimed) = (vec![], 0, 0, 0);
        let mut tiles = frame.tiles();
        while let Some(tile @ Tile { rows, .. }) = tiles.advance() {
            let own = totals.add(rows, &mut sources.feed(&tile), &mut |slots, ids| groups.slots.number(slots, ids));
            let before = doubtful.len();
            tile.select(&own, &mut doubtful);
            (doubts, seen) = (doubts + strips::count(&doubtful[before..]), seen + rows);
            let are_many = doubts > context.thresholds().shrink(DOUBTS_MIN).max(seen / ROWS_A_DOUBT);
            // A row of a window cannot be computed again without its partition.
            if (ties == Ties::Doubtful && are_many) || (doubts > 0 && frame.reads_neighbours()) {
                continue 'attempt;
            }
            context
                .claim(groups.slots.count() - std::mem::replace(&mut claimed, groups.slots.count()), totals.width())?;
        }
        context.trace.terms_by_machine_code += if totals.has_machine_code() { live as u64 } else { 0 };
        context.trace.terms_added_by_cell += if totals.is_by_cell() { live as u64 } else { 0 };
        return Ok(Some((totals, doubtful.into())));
    }
    Ok(None)
}

/// Aggregates in exact arithmetic.
struct Exact<'a> {
    aggregates: &'a [&'a Aggregate],
    /// None for those that have had no row.
    accumulators: Vec<Option<Accumulator>>,
    /// By group.
    reached: Vec<bool>,
}

impl Exact<'_> {
    /// Adds a frame's rows to some of the aggregates.
    fn add(
        &mut self,
        frame: Frame,
        groups: &mut Groups,
        is_wanted: impl Fn(usize) -> bool,
        context: &mut Context,
    ) -> Result<()> {
        let (digits, mut ids) = (groups.digits(), vec![]);
        Scan::new(frame, context.thresholds()).for_each(context, |chunk, context| {
            let before = groups.slots.count();
            let count = groups.slots.number(&chunk.mixed(&digits), &mut ids);
            context.claim(count - before, 1 + self.aggregates.len())?;
            let runs = Runs::of_codes_if_long(&ids, RUN_ROWS_MIN);
            self.reached.resize(count, false);
            runs.as_ref().map_or(&ids[..], |runs| &runs.codes).iter().for_each(|id| self.reached[*id as usize] = true);
            for (place, aggregate) in self.aggregates.iter().enumerate().filter(|(place, _)| is_wanted(*place)) {
                let values = chunk.evaluate(&aggregate.argument)?;
                let accumulator = self.accumulators[place].get_or_insert_with(|| Accumulator::new(aggregate));
                match &runs {
                    Some(runs) => accumulator.update_runs(&values, &runs.ends, &runs.codes, count)?,
                    None => accumulator.update(&values, &ids, count)?,
                }
            }
            Ok(())
        })
    }
}
