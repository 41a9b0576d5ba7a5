//! The one pass over a frame's rows, which adds each to its group.
//!
//! A kernel does all that floats can. The rows that it finds doubtful, and all rows of an aggregate that it cannot
//! compute, go through the frame's steps a chunk at a time, in exact arithmetic. Only those can raise an error.

use exact::{Accumulator, Aggregate, Column, Result, Ties, Totals, Vector, lanes};
use itertools::Itertools;
use keys::slots::Slots;

use super::groups::Groups;
use crate::context::Context;
use crate::frame::{Frame, Scan};
use crate::runs::Runs;
use crate::strips::{self, RowSet};
use crate::tiles::Tile;

/// With fewer rows, compiling costs more than it saves.
pub const COMPILED_ROWS_MIN: usize = 256;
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
    let (mut doubts, mut rest) = (Exact::new(aggregates), Exact::new(aggregates));
    let mut totals = None;
    if let Some((own, doubtful)) = add_by_kernel(&frame, groups, aggregates, context)? {
        context.trace.doubtful_terms += doubtful.count as u64;
        if doubtful.count > 0 {
            doubts.few = Some(Slots::numbered(1 << u32::BITS, None, doubtful.count));
            doubts.add(frame.only(doubtful), groups, |aggregate| own.has(aggregate), context)?;
        }
        totals = Some(own);
    }
    let is_left = |aggregate: usize| totals.as_ref().is_none_or(|totals| !totals.has(aggregate));
    let left = (0..aggregates.len()).filter(|aggregate| is_left(*aggregate)).count();
    context.trace.compiled_aggregates += (aggregates.len() - left) as u64;
    context.trace.general_aggregates += left as u64;
    if totals.is_none() || left > 0 {
        rest.add(frame, groups, is_left, context)?;
    }

    let (count, doubted) = (groups.slots.count(), doubts.groups());
    let mut reached = match &mut totals {
        Some(totals) => totals.reached(count),
        None => {
            rest.reached.resize(count, false);
            lanes::test(&rest.reached, |reached| reached)
        }
    };
    if !doubted.is_empty() {
        reached = &reached | &lanes::set_only(&Vec::from_iter(doubted.iter().copied().sorted()), count);
    }
    let used = lanes::set_places(&reached);
    totals.iter_mut().for_each(|totals| totals.retain(&used));
    let places = Vec::from_iter(doubted.iter().map(|group| used.partition_point(|own| own < group) as u32));

    let result = |(place, (rest, doubts)): (usize, (Option<Accumulator>, Option<Accumulator>))| {
        let aggregate = aggregates[place];
        let compiled = match (totals.as_ref().filter(|totals| totals.has(place)), rest) {
            (Some(totals), _) if !used.is_empty() => totals.result(place)?,
            (_, Some(mut all)) => return all.select(&used, count).take(used.len()),
            _ => return Ok(Vector::from_values(&[], aggregate.ty)),
        };
        let Some(mut doubts) = doubts else { return Ok(compiled) };
        with_doubts(aggregate, compiled, &places, doubts.take(places.len())?)
    };
    let both = rest.accumulators.into_iter().zip(doubts.accumulators);
    let results = both.enumerate().map(result).collect::<Result<_>>()?;
    Ok((used, results))
}

/// What a kernel has found for each group, merged with what the doubtful rows come to in the groups at some places.
pub fn with_doubts(aggregate: &Aggregate, compiled: Vector, places: &[u32], doubts: Vector) -> Result<Vector> {
    let mut both = Accumulator::new(&aggregate.merge(exact::Expr::null(aggregate.ty)));
    let all = Vec::from_iter(0..places.len() as u32);
    [compiled.take(places), doubts].iter().try_for_each(|own| both.update(own, &all, all.len()))?;
    let mut rows = Vec::from_iter(0..compiled.len as u32);
    places.iter().zip(compiled.len as u32..).for_each(|(place, row)| rows[*place as usize] = row);
    let ty = compiled.ty;
    Ok(Vector::concat(&[compiled, both.take(all.len())?], ty).take(&rows))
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
    let is_key = |(column, _): &(Column, usize)| digits.iter().any(|digit| digit.value == (*column).into());
    let alike = frame.seldom_alike.filter(is_key).map_or(live, |(_, rows)| rows.min(live));
    let compile = |aggregates, ties| {
        frame.compile(&digits, ties, |kernel| kernel.into_totals(&digits, aggregates, alike, engine))
    };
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
            if let more @ 1.. = groups.slots.count() - std::mem::replace(&mut claimed, groups.slots.count()) {
                context.claim(more, totals.width())?;
            }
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
    /// If it has few of the rows, it numbers their groups for itself, so that it costs nothing for the others.
    few: Option<Slots>,
}

impl<'a> Exact<'a> {
    fn new(aggregates: &'a [&'a Aggregate]) -> Exact<'a> {
        Exact { aggregates, accumulators: aggregates.iter().map(|_| None).collect(), reached: vec![], few: None }
    }

    /// Those that it has numbered for itself, in the order of its numbers.
    fn groups(&self) -> Vec<u32> {
        let own = self.few.iter().map(|few| few.of(&Vec::from_iter(0..few.count() as u32)));
        own.flat_map(|groups| Vec::from_iter(groups.iter().map(|group| *group as u32))).collect()
    }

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
            let mut count = groups.slots.number(&chunk.mixed(&digits), &mut ids);
            context.claim(count - before, 1 + self.aggregates.len())?;
            if let Some(few) = &mut self.few {
                count = few.number(&lanes::map(&ids, u64::from), &mut ids);
            }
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
