//! Adds up linear sums (`words`) whose slots come in runs.
//!
//! All that is done for each row is done in vectors: its word is computed, and added to a running total. Only a run's
//! sum goes to its slot. A lane then needs room for no more than a block of rows, so most sums share one word, and
//! counts need none unless rows are filtered.

use arrow::buffer::BooleanBuffer;
use exact::{Column, lanes};

use super::Added;
use super::linear::Linear;
use super::words::{Lane, Word, Words};
use crate::frame::{Block, Reads};
use crate::runs::Runs;
use crate::segment::{BLOCK_ROWS, Prefetcher};
use crate::table::set_rows;

/// A lane, and its sums by slot.
type Sums = (Lane, Vec<i64>);

/// The sums of one frame, by slot.
pub struct RunSums {
    words: Vec<(Word, Vec<Sums>)>,
    /// The lane that is zero only in slots that no row reached. Without filters, `counts` tell that.
    presence: Option<Lane>,
    /// Without filters, the rows of each slot, and the sums that are a multiple of those.
    counts: Vec<i64>,
    multiples: Vec<(Column, i64)>,
    /// The filters that the words' factors could not take in: by code, all ones if it passes and zero if not.
    masks: Vec<(usize, Vec<i64>)>,
    buffers: Buffers,
}

/// What [`RunSums::add`] computes for each block.
#[derive(Default)]
struct Buffers {
    mask: Vec<i64>,
    words: Vec<i64>,
    totals: Vec<i64>,
    sums: Vec<i64>,
}

impl RunSums {
    /// Sums over so many rows, of which only those count whose codes pass the filters.
    pub fn new(sums: &[(Column, Linear)], filters: &[(usize, BooleanBuffer)], rows: usize, slots: usize) -> RunSums {
        let multiple = |linear: &Linear| linear.as_constant().filter(|_| filters.is_empty());
        let multiples = sums.iter().filter_map(|(column, linear)| Some((*column, multiple(linear)?))).collect();
        let others: Vec<_> = sums.iter().filter(|(_, linear)| multiple(linear).is_none()).cloned().collect();
        let bound = |linear: &Linear| linear.total().min(linear.peak().saturating_mul(BLOCK_ROWS as u128));
        let count = (!filters.is_empty()).then(|| Linear::count(rows));
        let Words { mut words, lanes, presence } = Words::new(&others, count, bound, |_, _| true);

        let mut masks = vec![];
        for (dimension, passing) in filters {
            // A test of a plain column has so few codes that it masks rows without looking anything up.
            if passing.len() > 2 && words.iter().all(|word| word.is_tabulated_over(*dimension)) {
                words.iter_mut().for_each(|word| word.filter(*dimension, passing));
            } else {
                masks.push((*dimension, passing.iter().map(|passes| -i64::from(passes)).collect()));
            }
        }
        let own_lanes = |word| lanes.iter().filter(move |lane| lane.word == word).map(|lane| (*lane, vec![0; slots]));
        RunSums {
            words: words.into_iter().enumerate().map(|(index, word)| (word, own_lanes(index).collect())).collect(),
            presence: presence.map(|presence| lanes[presence]),
            counts: vec![0; if filters.is_empty() { slots } else { 0 }],
            multiples,
            masks,
            buffers: Buffers::default(),
        }
    }

    /// What [`RunSums::add`] reads of a block.
    pub fn reads(&self) -> Reads {
        let masks = self.masks.iter().map(|(dimension, _)| (None, Some(*dimension)));
        self.words.iter().flat_map(|(word, _)| word.reads()).chain(masks).collect()
    }

    /// Counts the rows of some runs, whose codes are their slots.
    pub fn count(&mut self, runs: &Runs) {
        if self.presence.is_none() && runs.count() > 0 {
            self.counts[runs.codes[0] as usize] += i64::from(runs.ends[0]);
            add_lengths(&mut self.counts, &runs.ends, (!runs.is_numbered()).then(|| &runs.codes[1..]));
        }
    }

    /// Whether counting is not enough.
    pub fn reads_rows(&self) -> bool {
        !self.words.is_empty()
    }

    /// Adds a block of those runs' rows, which begins in the `first`.
    pub fn add(&mut self, block: &Block, runs: &Runs, first: usize, prefetcher: &mut Prefetcher) {
        let Buffers { mask, words, totals, sums } = &mut self.buffers;
        let lines = prefetcher.lines().div_ceil(3 * self.words.len().max(1));
        if !self.masks.is_empty() {
            mask.clear();
            mask.resize(block.rows, -1);
            self.masks.iter().for_each(|(dimension, by_code)| restrict(mask, block.codes(*dimension), by_code));
        }
        let mask = (!self.masks.is_empty()).then_some(&mask[..]);
        for (word, lanes) in &mut self.words {
            prefetcher.fetch(lines);
            let values = word.values(block, words);
            prefetcher.fetch(lines);
            lanes::sum_runs(values, mask, &runs.ends[first..], block.range().start, totals, sums);
            prefetcher.fetch(lines);
            for (lane, by_slot) in lanes {
                match runs.is_numbered() {
                    true => add_lane(&mut by_slot[first..], *lane, sums, None),
                    false => add_lane(by_slot, *lane, sums, Some(&runs.codes[first..])),
                }
            }
        }
    }

    /// Of the first `count` slots.
    pub fn finish(self, count: usize) -> Added {
        let sums: Vec<_> = self.words.into_iter().flat_map(|(_, lanes)| lanes).collect();
        let presence =
            sums.iter().find(|(lane, _)| Some(*lane) == self.presence).map_or(&self.counts, |(_, sums)| sums);
        let used = set_rows(&lanes::test(&presence[..count], |count| count != 0));
        let of_used = |mut all: Vec<i64>| {
            all.truncate(count);
            if used.len() == all.len() { all.into() } else { lanes::take(&all, &used, 0) }
        };
        let mut columns: Vec<_> =
            sums.into_iter().filter_map(|(lane, all)| Some((lane.column?, of_used(all)))).collect();
        if !self.multiples.is_empty() {
            let counts = of_used(self.counts);
            columns.extend(self.multiples.into_iter().map(|(column, factor)| match factor {
                1 => (column, counts.clone()),
                _ => (column, lanes::map(&counts, move |count| count * factor)),
            }));
        }
        (used, columns)
    }
}

vectorised! {
    /// Without `slots`, each word has the next.
    fn add_lane(by_slot: &mut [i64], lane: Lane, words: &[i64], slots: Option<&[u32]>) {
        let Some(slots) = slots else {
            return by_slot.iter_mut().zip(words).for_each(|(sum, word)| *sum = sum.wrapping_add(lane.of(*word)));
        };
        for (word, slot) in words.iter().zip(slots) {
            by_slot[*slot as usize] = by_slot[*slot as usize].wrapping_add(lane.of(*word));
        }
    }
}

vectorised! {
    /// Of all runs but the first. Without `slots`, each has the next.
    fn add_lengths(counts: &mut [i64], ends: &[u32], slots: Option<&[u32]>) {
        let lengths = ends[1..].iter().zip(ends).map(|(end, start)| i64::from(end - start));
        match slots {
            Some(slots) => lengths.zip(slots).for_each(|(length, slot)| counts[*slot as usize] += length),
            None => lengths.zip(&mut counts[1..]).for_each(|(length, count)| *count += length),
        }
    }
}

vectorised! {
    fn restrict(mask: &mut [i64], codes: &[u32], by_code: &[i64]) {
        if let [no, yes] = *by_code {
            return mask.iter_mut().zip(codes).for_each(|(mask, code)| *mask &= if *code == 0 { no } else { yes });
        }
        let Some(passes) = lanes::clamped(by_code) else { return };
        mask.iter_mut().zip(codes).for_each(|(mask, code)| *mask &= passes(*code));
    }
}
