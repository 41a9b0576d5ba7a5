//! Adds up linear sums (`words`) by slots that come in any order.
//!
//! Words are added in pairs, which cost one cache miss and one vector addition. Where a dimension decides both factors
//! of a pair, all the work for a term is `sums[slot] += coefficients * table[code]`, in one loop (`scatter`).

use arrow::buffer::BooleanBuffer;
use exact::{Column, lanes};

use super::Added;
use super::linear::Linear;
use super::scatter::{Pair, Scatter, plus};
use super::words::{Lane, Product, Word, Words};
use crate::frame::Block;
use crate::segment::Prefetcher;
use crate::table::set_rows;

/// An addition to a slot must wait for the one before it. So with this few slots, rows take turns with several copies.
const FEW_SLOTS: usize = 64;
const COPIES: usize = 8;
const UNPACKED_TOGETHER: usize = 512;

pub struct Lanes {
    lanes: Vec<Lane>,
    /// For each pair of words, what a row adds, and the sums by slot.
    pairs: Vec<(Addend, Vec<Pair>)>,
    /// A lane that is zero only in slots that no row reached.
    presence: usize,
    slots: usize,
    /// How many sets of sums the rows take turns with.
    copies: usize,
    /// For a block's slots in those sets, and for the two words that are computed.
    turns: Vec<u32>,
    words: [Vec<i64>; 2],
}

enum Addend {
    Tabulated {
        coefficients: [Option<Column>; 2],
        dimension: usize,
        table: Vec<Pair>,
    },
    /// Each word is first computed for a whole block.
    Computed([Word; 2]),
}

impl Lanes {
    pub fn new(sums: &[(Column, Linear)], rows: usize) -> Lanes {
        let takes_no_more_pairs = |apart: usize, mixed: usize| apart.div_ceil(2) <= mixed.div_ceil(2);
        let Words { words, lanes, presence } =
            Words::new(sums, Some(Linear::count(rows)), Linear::total, takes_no_more_pairs);
        let presence = presence.expect("it was asked for");
        let (mut words, mut pairs) = (words.into_iter(), vec![]);
        while let Some(low) = words.next() {
            pairs.push((Addend::new([low, words.next().unwrap_or_default()]), vec![]));
        }
        Lanes { lanes, pairs, presence, slots: 0, copies: 1, turns: vec![], words: Default::default() }
    }

    /// Makes room for the sums of so many slots.
    pub fn clear(&mut self, slots: usize) {
        (self.slots, self.copies) = (slots, if slots <= FEW_SLOTS { COPIES } else { 1 });
        self.pairs.iter_mut().for_each(|(_, sums)| *sums = vec![[0; 2]; slots * self.copies]);
    }

    pub fn is_tabulated_over(&self, over: usize) -> bool {
        self.pairs.iter().all(|(addend, _)| matches!(addend, Addend::Tabulated { dimension, .. } if *dimension == over))
    }

    /// Makes rows add nothing unless their code passes, in the dimension that all is tabulated over.
    pub fn filter(&mut self, passing: &BooleanBuffer) {
        for (addend, _) in &mut self.pairs {
            let Addend::Tabulated { table, .. } = addend else { unreachable!("only a table can hold a filter") };
            (!passing).set_indices().for_each(|code| table[code] = [0; 2]);
        }
    }

    /// What [`Lanes::add`] reads of a block.
    pub fn products(&self) -> impl Iterator<Item = (Option<Column>, Option<usize>)> {
        self.pairs.iter().flat_map(|(addend, _)| match addend {
            Addend::Tabulated { coefficients, dimension, .. } => {
                coefficients.iter().map(|coefficient| (*coefficient, Some(*dimension))).collect::<Vec<_>>()
            }
            Addend::Computed(words) => words.iter().flat_map(Word::reads).collect(),
        })
    }

    /// Without `slots`, all rows are added to the first.
    pub fn add(&mut self, block: &Block, slots: Option<&[u32]>, ahead: &mut Prefetcher) {
        let mut slots = slots;
        if let Some(own) = slots.filter(|_| self.copies > 1) {
            own.clone_into(&mut self.turns);
            take_turns(&mut self.turns, self.slots as u32);
            slots = Some(&self.turns);
        }
        for (addend, sums) in &mut self.pairs {
            let to = Scatter { sums, slots, rows: block.rows, ahead };
            match addend {
                Addend::Tabulated { coefficients, dimension, table } => {
                    let coefficients = coefficients.map(|column| column.map(|column| block.integers(column)));
                    to.add_tabulated(table, block.codes(*dimension), coefficients);
                }
                Addend::Computed([low, high]) => {
                    let [lows, highs] = &mut self.words;
                    to.add_words(low.values(block, lows), high.values(block, highs));
                }
            }
        }
    }

    /// Of the first `count` slots.
    pub fn finish(mut self, count: usize) -> Added {
        for (_, sums) in &mut self.pairs {
            (self.slots..sums.len())
                .for_each(|copy| sums[copy % self.slots] = plus(sums[copy % self.slots], sums[copy]));
        }
        let unpacked = |lane: &Lane| Some((lane.column?, *lane, Vec::with_capacity(count)));
        let mut columns: Vec<_> = self.lanes.iter().filter_map(unpacked).collect();
        let (presence, mut used, mut counts) = (self.lanes[self.presence], Vec::with_capacity(count), vec![]);
        // A few slots at a time, so that they are read from memory only once.
        for start in (0..count).step_by(UNPACKED_TOGETHER) {
            let mut end = count.min(start + UNPACKED_TOGETHER);
            counts.clear();
            unpack(&self.pairs[presence.word / 2].1[start..end], presence, &mut counts);
            if lanes::extremes(&counts).0 > 0 {
                used.extend(start as u32..end as u32);
            } else {
                let reached = set_rows(&lanes::test(&counts, |count| count != 0));
                used.extend(reached.iter().map(|slot| start as u32 + slot));
                for (_, sums) in &mut self.pairs {
                    (start..).zip(&reached).for_each(|(place, &slot)| sums[place] = sums[start + slot as usize]);
                }
                end = start + reached.len();
            }
            for (_, lane, values) in &mut columns {
                unpack(&self.pairs[lane.word / 2].1[start..end], *lane, values);
            }
        }
        let column = |(column, _, mut values): (Column, _, Vec<i64>)| {
            if values.len() < count / 2 {
                values.shrink_to_fit();
            }
            (column, values.into())
        };
        (used.into(), columns.into_iter().map(column).collect())
    }
}

vectorised! {
    fn take_turns(slots: &mut [u32], count: u32) {
        for (row, slot) in (0..).zip(slots) {
            *slot += row % COPIES as u32 * count;
        }
    }
}

vectorised! {
    /// Appends a lane's values.
    fn unpack(sums: &[Pair], lane: Lane, values: &mut Vec<i64>) {
        let (is_high, start) = (-((lane.word % 2) as i64), values.len());
        values.resize(start + sums.len(), 0);
        for (value, [low, high]) in values[start..].iter_mut().zip(sums) {
            *value = lane.of(low & !is_high | high & is_high);
        }
    }
}

impl Addend {
    fn new(words: [Word; 2]) -> Addend {
        let nothing = Product::default();
        let products = words.each_ref().map(|word| word.products.first().unwrap_or(&nothing));
        let factors = || products.iter().filter_map(|product| product.factor.as_ref());
        let Some((dimension, values)) = factors().next() else { return Addend::Computed(words) };
        if words.iter().any(|word| word.products.len() > 1) || factors().any(|(other, _)| other != dimension) {
            return Addend::Computed(words);
        }
        let mut table = vec![products.map(|product| product.constant); values.len()];
        for (word, product) in products.iter().enumerate() {
            let values = product.factor.as_ref().map_or(&[][..], |(_, values)| values);
            table.iter_mut().zip(values).for_each(|(words, value)| words[word] = words[word].wrapping_add(*value));
        }
        Addend::Tabulated { coefficients: products.map(|product| product.coefficient), dimension: *dimension, table }
    }
}
