//! The one pass over a frame's rows, which adds each to its slot.
//!
//! If nothing is left to be done for each row but what the sums can do themselves, the pass reads blocks straight from
//! the frame. Otherwise it goes a chunk at a time, through the frame's steps.

use arrow::buffer::BooleanBuffer;
use exact::{Accumulator, Column, Expr, Fold, Result};

use super::Added;
use super::by_run::RunSums;
use super::computed::{Computed, Operands};
use super::groups::Groups;
use super::lanes::Lanes;
use super::linear::Linear;
use crate::context::Context;
use crate::frame::{Block, Frame, Reads, Scan};
use crate::segment::{BLOCK_ROWS, Prefetcher};

/// An aggregate that is not linear.
pub struct General {
    /// Its result's.
    pub column: Column,
    pub fold: Fold,
    pub argument: Expr,
    pub accumulator: Accumulator,
}

/// Gives the linear sums, and leaves the other aggregates in their accumulators.
pub fn add_up(
    mut frame: Frame,
    groups: &mut Groups,
    packed: &[(Column, Linear)],
    general: &mut [General],
    context: &mut Context,
) -> Result<Added> {
    context.claim(groups.slots(), 1 + general.len())?;
    let runs = groups.run_dimension(&frame);
    if runs.is_some() {
        context.trace.terms_added_by_run += frame.live_rows() as u64;
    }
    let all_are_linear = general.is_empty();
    let may_take = |filtered: usize| all_are_linear || runs.is_none_or(|own| own == filtered);
    // A sum that is computed by blocks raises no error in a rejected row, so the filters need not guard it.
    let mut plain = frame.clone();
    let filters = plain.take_filters(!all_are_linear, false, may_take);
    if plain.is_settled() && (all_are_linear || plain.rows >= context.thresholds().shrink(BLOCK_ROWS)) {
        if !all_are_linear {
            plain.add_coarser_runs();
        }
        let read = plain.clone();
        let slots = (groups.count(), groups.slots_with_drain());
        if let Some(operands) = Operands::of(general, &read)
            && let Some(computed) = Computed::all(general, &operands, plain.rows, slots)
        {
            context.trace.computed_sums += computed.len() as u64;
            return Pass::new(&mut plain, runs, groups, packed, filters, all_are_linear).over_blocks(&plain, computed);
        }
    }
    let filters = frame.take_filters(!all_are_linear, general.iter().any(|own| own.argument.can_fail()), may_take);
    Pass::new(&mut frame, runs, groups, packed, filters, all_are_linear).over_chunks(frame, general, context)
}

/// The linear sums, and the slots.
enum Pass<'a> {
    /// The slots come in the runs of this dimension.
    ByRun(usize, RunSums, &'a Groups),
    ByRow(Lanes, &'a Groups),
}

impl<'a> Pass<'a> {
    /// The sums can apply filters themselves only if `all_are_linear`. Otherwise the rows go to the drain.
    fn new(
        frame: &mut Frame,
        runs: Option<usize>,
        groups: &'a mut Groups,
        packed: &[(Column, Linear)],
        mut filters: Vec<(usize, BooleanBuffer)>,
        all_are_linear: bool,
    ) -> Pass<'a> {
        if let Some(dimension) = runs {
            let own = filters.extract_if(.., |(own, _)| *own == dimension);
            own.for_each(|(_, passing)| groups.filter(dimension, &passing));
            return Pass::ByRun(dimension, RunSums::new(packed, &filters, frame.rows, groups.slots()), groups);
        }
        let mut lanes = Lanes::new(packed, frame.rows);
        for (dimension, passing) in filters {
            if all_are_linear && lanes.is_tabulated_over(dimension) {
                lanes.filter(&passing);
            } else {
                groups.filter(dimension, &passing);
            }
        }
        groups.look_up_by_run(frame);
        lanes.clear(groups.slots());
        Pass::ByRow(lanes, groups)
    }

    fn reads(&self) -> Reads {
        match self {
            Pass::ByRun(_, sums, _) => sums.reads(),
            Pass::ByRow(lanes, groups) => {
                let mut reads: Reads = lanes.products().collect();
                reads.dimensions.extend(groups.dimensions());
                reads
            }
        }
    }

    fn over_blocks(mut self, frame: &Frame, mut computed: Vec<Computed>) -> Result<Added> {
        let mut reads = self.reads();
        computed.iter().for_each(|sum| sum.add_reads(&mut reads));
        let mut block = Block::of_frame(frame, &reads);
        let mut prefetcher = Prefetcher::default();
        match &mut self {
            Pass::ByRun(dimension, sums, groups) => {
                let slots = groups.slots_of_runs(frame.runs(*dimension).expect("the dimension has runs"));
                sums.count(&slots);
                let mut first = 0;
                while (sums.reads_rows() || !computed.is_empty()) && block.advance() {
                    governor::checkpoint();
                    block.look_ahead(&mut prefetcher);
                    first = slots.run_at(block.range().start, first);
                    sums.add(&block, &slots, first, &mut prefetcher);
                    prefetcher.fetch_all();
                    computed.iter_mut().try_for_each(|sum| sum.add_runs(&block, &slots, first))?;
                }
            }
            Pass::ByRow(lanes, groups) => {
                let mut buffer = vec![];
                while block.advance() {
                    governor::checkpoint();
                    block.look_ahead(&mut prefetcher);
                    let slots = groups.slots_of(&block, &mut buffer);
                    lanes.add(&block, (!groups.is_one()).then_some(slots), &mut prefetcher);
                    computed.iter_mut().try_for_each(|sum| sum.add_rows(&block, slots))?;
                }
            }
        }
        computed.into_iter().try_for_each(Computed::finish)?;
        Ok(self.finish())
    }

    fn over_chunks(mut self, frame: Frame, general: &mut [General], context: &mut Context) -> Result<Added> {
        let reads = self.reads();
        let (mut buffer, mut all_slots) = (vec![], vec![]);
        Scan::new(frame, context.thresholds()).for_each(context, |chunk| {
            let values = general.iter().map(|own| chunk.evaluate(&own.argument)).collect::<Result<Vec<_>>>()?;
            let mut accumulators = general.iter_mut().map(|own| &mut own.accumulator).zip(&values);
            let mut block = Block::of_chunk(chunk, &reads);
            let mut prefetcher = chunk.ahead();
            match &mut self {
                Pass::ByRun(dimension, sums, groups) => {
                    let slots = groups.slots_of_runs(chunk.runs(*dimension).expect("the dimension has runs"));
                    sums.count(&slots);
                    let mut first = 0;
                    while sums.reads_rows() && block.advance() {
                        first = slots.run_at(block.range().start, first);
                        sums.add(&block, &slots, first, &mut prefetcher);
                    }
                    accumulators.try_for_each(|(own, values)| {
                        own.update_runs(values, &slots.ends, &slots.codes, groups.slots())
                    })
                }
                Pass::ByRow(lanes, groups) => {
                    all_slots.clear();
                    while block.advance() {
                        let slots = groups.slots_of(&block, &mut buffer);
                        lanes.add(&block, (!groups.is_one()).then_some(slots), &mut prefetcher);
                        all_slots.extend_from_slice(if values.is_empty() { &[] } else { slots });
                    }
                    accumulators.try_for_each(|(own, values)| own.update(values, &all_slots, groups.slots()))
                }
            }
        })?;
        Ok(self.finish())
    }

    fn finish(self) -> Added {
        match self {
            Pass::ByRun(_, sums, groups) => sums.finish(groups.count()),
            Pass::ByRow(lanes, groups) => lanes.finish(groups.count()),
        }
    }
}
