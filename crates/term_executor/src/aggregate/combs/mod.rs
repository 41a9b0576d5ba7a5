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

/// Left-over rows with the same slot are added up as vectors if there are this many on average.
const RUN_ROWS_MIN: usize = 12;

pub struct Combs<'a> {
    frame: &'a Frame,
    /// By row.
    slots: &'a Packed,
    words: Vec<WordSums>,
    witness: Lane,
}

struct WordSums {
    word: Word,
    #[cfg(target_arch = "x86_64")]
    in_place: Option<avx512::InPlace>,
    sums: Vec<Sums>,
}

/// A lane, and its sums by slot.
type Sums = (Lane, Vec<i64>);

impl<'a> Combs<'a> {
    /// Sums by a dimension's code, over the rows whose codes pass the filters. None unless the frame is combed by that
    /// code, and the filters can be made part of every factor.
    pub fn new(
        frame: &'a Frame,
        dimension: usize,
        sums: &[(Column, Linear)],
        filters: &[(usize, BooleanBuffer)],
    ) -> Option<Combs<'a>> {
        let slots = frame.stored_codes(dimension).filter(|codes| !frame.has_steps() && codes.is_mostly_combs())?;
        let bound = |linear: &Linear| linear.total().min(linear.peak().saturating_mul(BLOCK_COMBS as u128));
        let Words { words, lanes, witness } = Words::new(sums, frame.rows, bound, |_, _| true);
        let count = frame.dimensions[dimension].1.rows;
        let word_sums = |(index, mut word): (usize, Word)| {
            filters.iter().try_for_each(|(dimension, passing)| word.filter(*dimension, passing))?;
            let own = lanes.iter().filter(|lane| lane.word == index);
            Some(WordSums {
                #[cfg(target_arch = "x86_64")]
                in_place: avx512::InPlace::new(&word),
                word,
                sums: own.map(|lane| (*lane, Vec::with_capacity(count))).collect(),
            })
        };
        let words = words.into_iter().enumerate().map(word_sums).collect::<Option<_>>()?;
        Some(Combs { frame, slots, words, witness: lanes[witness] })
    }

    /// The one pass over the frame.
    pub fn add_up(mut self, context: &Context) -> Result<Added> {
        let reads = self.words.iter().flat_map(|each| each.word.reads()).collect();
        let (mut block, mut ahead, mut values) = (Block::of_frame(self.frame, &reads), Ahead::default(), vec![]);
        while block.skip() {
            context.check_cancel()?;
            let index = block.index();
            let (firsts, slots_end) = (self.slots.combs(index), self.slots.blocks()[index].max as usize + 1);
            for each in &mut self.words {
                // Slots are cleared only when they are about to be used, and so are still in the cache.
                each.sums.iter_mut().for_each(|(_, sums)| sums.resize(sums.len().max(slots_end), 0));
                #[cfg(target_arch = "x86_64")]
                if let (Some(product), Some(firsts)) = (&each.in_place, &firsts)
                    && product.add(&mut each.sums, firsts, &block).is_some()
                {
                    continue;
                }
                block.unpack();
                ahead.0.clear();
                block.look_ahead(&mut ahead);
                let values = each.word.values(&block, &mut values);
                match &firsts {
                    Some(firsts) => add_combs(&mut each.sums, firsts, values, &ahead),
                    None => {
                        add_left_over(&mut each.sums, &self.slots.read_codes(index * BLOCK_ROWS, block.rows), values)
                    }
                }
            }
        }
        Ok(self.finish())
    }

    fn finish(self) -> Added {
        let sums: Vec<Sums> = self.words.into_iter().flat_map(|each| each.sums).collect();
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
