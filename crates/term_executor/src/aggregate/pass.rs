//! The one pass over a frame's rows, which adds each to its slot.

use exact::{Accumulator, Column, Expr, Result};

use super::Added;
use super::by_run::RunSums;
use super::groups::Groups;
use super::lanes::Lanes;
use super::linear::Linear;
use crate::context::Context;
use crate::frame::{Block, Frame, Reads, Scan};
use crate::segment::Prefetcher;

/// An aggregate that is not linear, with its result's column and its argument.
pub type General = (Column, Accumulator, Expr);

/// Gives the linear sums, and leaves the other aggregates in their accumulators.
pub fn add_up(
    frame: Frame,
    groups: &mut Groups,
    packed: &[(Column, Linear)],
    general: &mut [General],
    context: &mut Context,
) -> Result<Added> {
    context.claim(groups.slots(), 1 + general.len())?;
    match groups.run_dimension(&frame) {
        Some(dimension) => by_run(frame, dimension, groups, packed, general, context),
        None => by_row(frame, groups, packed, general, context),
    }
}

fn arguments(general: &[General]) -> Vec<&Expr> {
    general.iter().map(|(.., argument)| argument).collect()
}

fn by_run(
    mut frame: Frame,
    dimension: usize,
    groups: &mut Groups,
    packed: &[(Column, Linear)],
    general: &mut [General],
    context: &mut Context,
) -> Result<Added> {
    context.trace.terms_added_by_run += frame.live_rows() as u64;
    // Only linear sums can be masked.
    let may_take = |filtered: usize| filtered == dimension || general.is_empty();
    let mut filters = frame.take_filters(&arguments(general), may_take);
    filters.extract_if(.., |(own, _)| *own == dimension).for_each(|(_, passing)| groups.filter(dimension, &passing));
    let mut sums = RunSums::new(packed, &filters, frame.rows, groups.slots());
    let reads = sums.reads();
    if general.is_empty() && frame.is_settled() {
        let slots = groups.slots_of_runs(frame.runs(dimension).expect("the dimension has runs"));
        sums.add(Block::of_frame(&frame, &reads), &slots, Prefetcher::default());
        return Ok(sums.finish(groups.count()));
    }
    Scan::new(frame, context.thresholds()).for_each(context, |chunk| {
        let slots = groups.slots_of_runs(chunk.runs(dimension).expect("the dimension has runs"));
        for (_, accumulator, argument) in &mut *general {
            accumulator.update_runs(&chunk.evaluate(argument)?, &slots.ends, &slots.codes, groups.slots())?;
        }
        sums.add(Block::of_chunk(chunk, &reads), &slots, chunk.ahead());
        Ok(())
    })?;
    Ok(sums.finish(groups.count()))
}

fn by_row(
    mut frame: Frame,
    groups: &mut Groups,
    packed: &[(Column, Linear)],
    general: &mut [General],
    context: &mut Context,
) -> Result<Added> {
    let mut lanes = Lanes::new(packed, frame.rows);
    for (dimension, passing) in frame.take_filters(&arguments(general), |_| true) {
        if general.is_empty() && lanes.is_tabulated_over(dimension) {
            lanes.filter(&passing);
        } else {
            groups.filter(dimension, &passing);
        }
    }
    lanes.clear(groups.slots());
    let mut reads: Reads = lanes.products().collect();
    reads.dimensions.extend(groups.dimensions());
    let mut buffer = vec![];
    if general.is_empty() && frame.is_settled() {
        let mut block = Block::of_frame(&frame, &reads);
        let mut prefetcher = Prefetcher::default();
        while block.advance() {
            governor::checkpoint();
            block.look_ahead(&mut prefetcher);
            lanes.add(&block, (!groups.is_one()).then(|| groups.slots_of(&block, &mut buffer)), &mut prefetcher);
        }
        return Ok(lanes.finish(groups.count()));
    }
    let mut all_slots = vec![];
    Scan::new(frame, context.thresholds()).for_each(context, |chunk| {
        let values = general.iter().map(|(.., argument)| chunk.evaluate(argument)).collect::<Result<Vec<_>>>()?;
        let mut block = Block::of_chunk(chunk, &reads);
        let mut prefetcher = chunk.ahead();
        all_slots.clear();
        while block.advance() {
            let slots = groups.slots_of(&block, &mut buffer);
            lanes.add(&block, (!groups.is_one()).then_some(slots), &mut prefetcher);
            all_slots.extend_from_slice(slots);
        }
        let mut general = general.iter_mut().zip(values);
        general.try_for_each(|((_, accumulator, _), values)| accumulator.update(&values, &all_slots, groups.slots()))
    })?;
    Ok(lanes.finish(groups.count()))
}
