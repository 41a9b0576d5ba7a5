//! Adds up linear sums by the codes that a segment's terms are combed by (`segment/reorder`).
//!
//! The 32 rows of a comb have consecutive slots, and the next comb mostly has the same. So a block's combs are added to
//! each other in vectors, and only their total to the slots. A lane then needs room for no more than 32 rows, and most
//! sums share one word.

#[cfg(target_arch = "x86_64")]
mod avx512;

use arrow::buffer::BooleanBuffer;
use exact::{Column, Result, lanes};

use super::Added;
use super::linear::Linear;
use super::words::{Lane, Word, Words};
use crate::context::Context;
use crate::frame::{Block, Frame};
use crate::segment::{Ahead, BLOCK_COMBS, BLOCK_ROWS, COMB_ROWS, Packed};
use crate::table::set_rows;

/// Rows with the same slot are added up as vectors if there are this many on average.
const RUN_ROWS_MIN: usize = 12;

pub struct Combs<'a> {
    frame: &'a Frame,
    /// By row.
    slots: &'a Packed,
    words: Vec<(Word, Vec<Sums>)>,
    witness: Lane,
}

/// A lane, and its sums by slot.
type Sums = (Lane, Vec<i64>);

impl<'a> Combs<'a> {
    /// Sums by a dimension's code, over the rows whose codes pass the filters. None unless the frame is combed by that
    /// code, and each product has the filters in its own dimension.
    pub fn new(
        frame: &'a Frame,
        dimension: usize,
        sums: &[(Column, Linear)],
        filters: &[(usize, BooleanBuffer)],
    ) -> Option<Combs<'a>> {
        let slots = frame.stored_codes(dimension).filter(|codes| !frame.has_steps() && codes.is_mostly_combs())?;
        let bound = |linear: &Linear| linear.total().min(linear.peak().saturating_mul(BLOCK_COMBS as u128));
        let Words { mut words, lanes, witness } = Words::new(sums, frame.rows, bound, |_, _| true);
        for (dimension, passing) in filters {
            words.iter_mut().try_for_each(|word| word.filter(*dimension, passing))?;
        }
        let mut words: Vec<_> = words.into_iter().map(|word| (word, vec![])).collect();
        lanes
            .iter()
            .for_each(|lane| words[lane.word].1.push((*lane, Vec::with_capacity(frame.dimensions[dimension].1.rows))));
        Some(Combs { frame, slots, words, witness: lanes[witness] })
    }

    pub fn add_all(&mut self, context: &Context) -> Result<()> {
        let reads = self.words.iter().flat_map(|(word, _)| word.reads()).collect();
        let (mut block, mut ahead, mut values) = (Block::of_frame(self.frame, &reads), Ahead::default(), vec![]);
        #[cfg(target_arch = "x86_64")]
        let in_place: Vec<_> = self.words.iter().map(|(word, _)| avx512::InPlace::new(word)).collect();
        while block.skip() {
            context.check_cancel()?;
            let (firsts, last_slot) = (self.slots.combs(block.index()), self.slots.blocks()[block.index()].max);
            #[cfg(target_arch = "x86_64")]
            let mut in_place = in_place.iter();
            for (word, sums) in &mut self.words {
                // Slots are cleared only when they are about to be used, and so are still in the cache.
                sums.iter_mut().for_each(|(_, sums)| sums.resize(sums.len().max(last_slot as usize + 1), 0));
                #[cfg(target_arch = "x86_64")]
                if let (Some(Some(product)), Some(firsts)) = (in_place.next(), &firsts)
                    && product.add(sums, firsts, &block).is_some()
                {
                    continue;
                }
                block.unpack();
                block.look_ahead(&mut ahead);
                let values = word.values(&block, &mut values);
                match &firsts {
                    Some(firsts) => add_combs(sums, firsts, values, &ahead),
                    None => add_left_over(sums, &self.slots.read_codes(block.index() * BLOCK_ROWS, block.rows), values),
                }
                ahead.0.clear();
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Added {
        let sums: Vec<Sums> = self.words.into_iter().flat_map(|(_, sums)| sums).collect();
        let (_, counts) = sums.iter().find(|(lane, _)| *lane == self.witness).expect("the witness is a lane");
        let used = set_rows(&lanes::test(counts, |count| count != 0));
        let column = |(lane, sums): Sums| {
            let column = lane.column?;
            Some((column, if used.len() == sums.len() { sums.into() } else { lanes::take(&sums, &used, 0) }))
        };
        let sums = sums.into_iter().filter_map(column).collect();
        (used, sums)
    }
}

/// Adds the total of some combs that all begin at this slot.
#[inline(always)]
fn add_total(sums: &mut [Sums], first: u32, total: &[i64; COMB_ROWS]) {
    for (lane, sums) in sums {
        let lane = *lane;
        for (sum, word) in sums[first as usize..][..COMB_ROWS].iter_mut().zip(total) {
            *sum = sum.wrapping_add(lane.of(*word));
        }
    }
}

vectorised! {
    fn add_combs(sums: &mut [Sums], firsts: &[u32; BLOCK_COMBS], values: &[i64], ahead: &Ahead) {
        let mut combs = values.as_chunks::<COMB_ROWS>().0.iter().enumerate();
        for like in firsts.chunk_by(u32::eq) {
            let mut total = [0_i64; COMB_ROWS];
            for (index, comb) in combs.by_ref().take(like.len()) {
                ahead.fetch_part(index, BLOCK_COMBS);
                for tooth in 0..COMB_ROWS {
                    total[tooth] = total[tooth].wrapping_add(comb[tooth]);
                }
            }
            add_total(sums, like[0], &total);
        }
    }
}

vectorised! {
    /// The terms that are in no comb come in the order of their slots. A hot key has very many.
    fn add_left_over(sums: &mut [Sums], slots: &[u32], values: &[i64]) {
        let is_last = lanes::test(&lanes::map_pairs(slots, &slots[1..], |a, b| a ^ b), |change| change != 0);
        for (lane, sums) in sums {
            let (lane, mut start) = (*lane, 0);
            if is_last.count_set_bits() * RUN_ROWS_MIN > slots.len() {
                for (slot, word) in slots.iter().zip(values) {
                    sums[*slot as usize] = sums[*slot as usize].wrapping_add(lane.of(*word));
                }
                continue;
            }
            for last in is_last.set_indices().chain([slots.len() - 1]) {
                let (sum, run) = (&mut sums[slots[last] as usize], &values[start..=last]);
                (*sum, start) = (run.iter().fold(*sum, |sum, word| sum.wrapping_add(lane.of(*word))), last + 1);
            }
        }
    }
}
