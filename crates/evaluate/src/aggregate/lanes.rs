//! Adds up linear sums, several to a machine word.
//!
//! Each sum gets a *lane* of as many bits as its bound needs, and lanes are packed into words. Packing is itself linear,
//! so it is done once, to the factors: a count in bits 0–21 and a sum of `1 - discount` from bit 22 become the single
//! factor `1 + ((1 - discount) << 22)`. A negative lane borrows from the next, and gives it back when they are unpacked.
//!
//! Words are added in pairs, which cost one cache miss and one vector addition. Where a dimension decides both factors
//! of a pair, all the work for a term is `sums[slot] += coefficients * table[code]`, in one loop (`scatter`).

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Vector, lanes};

use super::linear::{Linear, Monomial};
use super::scatter::{Scatter, Words, plus};
use crate::frame::Block;
use crate::integers::Integers;
use crate::segment::Ahead;
use crate::table::set_rows;

/// An addition to a slot must wait for the one before it. So with this few slots, rows take turns with several copies.
const FEW_SLOTS: usize = 64;
const COPIES: usize = 8;
const UNPACKED_TOGETHER: usize = 512;

pub struct Lanes {
    lanes: Vec<Lane>,
    /// For each pair of words, what a row adds, and the sums by slot.
    pairs: Vec<(Addend, Vec<Words>)>,
    /// A lane that is zero only in slots that no row reached.
    witness: usize,
    slots: usize,
    /// How many sets of sums the rows take turns with.
    copies: usize,
    /// For a block's slots in those sets, and for the two words that are computed.
    turns: Vec<u32>,
    words: [Vec<i64>; 2],
}

#[derive(Clone, Copy)]
struct Lane {
    /// None for a count that is kept only as the witness.
    column: Option<Column>,
    word: usize,
    shift: u32,
    bits: u32,
}

enum Addend {
    Tabulated {
        coefficients: [Option<Column>; 2],
        dimension: usize,
        table: Vec<Words>,
    },
    /// Each word is first computed for a whole block.
    Computed([Word; 2]),
}

/// What a row adds to a word is the sum of some products.
#[derive(Default)]
struct Word {
    products: Vec<Product>,
}

/// `coefficient × (constant + factor)`. A missing coefficient is 1, and a missing factor 0.
#[derive(Default)]
struct Product {
    coefficient: Option<Column>,
    factor: Option<(usize, Vec<i64>)>,
    constant: i64,
}

impl Lanes {
    pub fn new(sums: Vec<(Column, Linear)>, rows: usize) -> Lanes {
        let mut sums: Vec<_> = sums.into_iter().map(|(column, linear)| (Some(column), linear)).collect();
        let witness = sums.iter().position(|(_, linear)| linear.is_positive()).unwrap_or_else(|| {
            sums.push((None, Linear::count(rows)));
            sums.len() - 1
        });
        // Words with one coefficient each are the quickest to compute, unless they take a further pair.
        let ((apart, more_words), (mixed, words)) = (Lanes::pack(&sums, true), Lanes::pack(&sums, false));
        let lanes = if more_words.div_ceil(2) <= words.div_ceil(2) { apart } else { mixed };
        let mut words: Vec<Word> =
            (0..=lanes.iter().map(|lane| lane.word).max().unwrap_or(0)).map(|_| Word::default()).collect();
        for (lane, (_, linear)) in lanes.iter().zip(&sums) {
            linear.monomials.iter().for_each(|monomial| words[lane.word].include(monomial, lane.shift));
        }
        let (mut words, mut pairs) = (words.into_iter(), vec![]);
        while let Some(low) = words.next() {
            pairs.push((Addend::new([low, words.next().unwrap_or_default()]), vec![]));
        }
        Lanes { lanes, pairs, witness, slots: 0, copies: 1, turns: vec![], words: Default::default() }
    }

    /// Makes room for the sums of so many slots.
    pub fn clear(&mut self, slots: usize) {
        (self.slots, self.copies) = (slots, if slots <= FEW_SLOTS { COPIES } else { 1 });
        self.pairs.iter_mut().for_each(|(_, sums)| *sums = vec![[0; 2]; slots * self.copies]);
    }

    /// Puts each sum in the first word with room, and tells how many words that takes.
    fn pack(sums: &[(Option<Column>, Linear)], coefficients_apart: bool) -> (Vec<Lane>, usize) {
        let mut words: Vec<(u32, Option<Column>)> = vec![];
        let lane = |(column, linear): &(Option<Column>, Linear)| {
            let bits = 1 + u128::BITS - linear.total().leading_zeros();
            let coefficient = linear.monomials[0].coefficient.filter(|_| coefficients_apart);
            let fits = |(used, other): &(u32, _)| used + bits <= i64::BITS && *other == coefficient;
            let word = words.iter().position(fits).unwrap_or_else(|| {
                words.push((0, coefficient));
                words.len() - 1
            });
            words[word].0 += bits;
            Lane { column: *column, word, shift: words[word].0 - bits, bits }
        };
        (sums.iter().map(lane).collect(), words.len())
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

    fn products(&self) -> impl Iterator<Item = (Option<Column>, Option<usize>)> {
        self.pairs.iter().flat_map(|(addend, _)| match addend {
            Addend::Tabulated { coefficients, dimension, .. } => {
                coefficients.iter().map(|coefficient| (*coefficient, Some(*dimension))).collect::<Vec<_>>()
            }
            Addend::Computed(words) => (words.iter().flat_map(|word| &word.products))
                .map(|product| (product.coefficient, product.factor.as_ref().map(|(dimension, _)| *dimension)))
                .collect(),
        })
    }

    /// What [`Lanes::add`] reads of a block.
    pub fn coefficients(&self) -> impl Iterator<Item = Column> {
        self.products().filter_map(|(coefficient, _)| coefficient)
    }

    pub fn dimensions(&self) -> impl Iterator<Item = usize> {
        self.products().filter_map(|(_, dimension)| dimension)
    }

    /// Without `slots`, all rows are added to the first.
    pub fn add(&mut self, block: &Block, slots: Option<&[u32]>, ahead: &mut Ahead) {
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

    /// Those of the first `count` slots that some row reached, and their sums.
    pub fn finish(mut self, count: usize) -> (ScalarBuffer<u32>, Vec<(Column, Vector)>) {
        for (_, sums) in &mut self.pairs {
            (self.slots..sums.len())
                .for_each(|copy| sums[copy % self.slots] = plus(sums[copy % self.slots], sums[copy]));
        }
        let unpacked = |lane: &Lane| Some((lane.column?, *lane, Vec::with_capacity(count), (i64::MAX, i64::MIN)));
        let mut columns: Vec<_> = self.lanes.iter().filter_map(unpacked).collect();
        let (witness, mut used, mut counts) = (self.lanes[self.witness], Vec::with_capacity(count), vec![]);
        // A few slots at a time, so that they are read from memory only once.
        for start in (0..count).step_by(UNPACKED_TOGETHER) {
            let mut end = count.min(start + UNPACKED_TOGETHER);
            counts.clear();
            let (least, _) = unpack(&self.pairs[witness.word / 2].1[start..end], witness, &mut counts);
            if least > 0 {
                used.extend(start as u32..end as u32);
            } else {
                let reached = set_rows(&lanes::test(&counts, |count| count != 0));
                used.extend(reached.iter().map(|slot| start as u32 + slot));
                for (_, sums) in &mut self.pairs {
                    (start..).zip(&reached).for_each(|(place, &slot)| sums[place] = sums[start + slot as usize]);
                }
                end = start + reached.len();
            }
            for (_, lane, values, (min, max)) in &mut columns {
                let (least, most) = unpack(&self.pairs[lane.word / 2].1[start..end], *lane, values);
                (*min, *max) = (least.min(*min), most.max(*max));
            }
        }
        let vector = |(column, _, mut values, (min, max)): (Column, _, Vec<i64>, (i64, i64))| {
            if values.len() < count / 2 {
                values.shrink_to_fit();
            }
            let range = if values.is_empty() { (0, 0) } else { (min, max) };
            (column, Integers { values: values.into(), nulls: None }.into_vector(column.ty, range))
        };
        (used.into(), columns.into_iter().map(vector).collect())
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
    /// Appends a lane's values, and returns the least and the greatest.
    fn unpack(sums: &[Words], lane: Lane, values: &mut Vec<i64>) -> (i64, i64) {
        let Lane { word, shift, bits, .. } = lane;
        // All lanes below come to less than half a unit of this one, so rounding returns what they borrowed.
        let (half, is_high) = (((1_u64 << shift) >> 1) as i64, -((word % 2) as i64));
        let (start, mut min, mut max) = (values.len(), i64::MAX, i64::MIN);
        values.resize(start + sums.len(), 0);
        for (value, [low, high]) in values[start..].iter_mut().zip(sums) {
            let word = low & !is_high | high & is_high;
            *value = word.wrapping_add(half) << (i64::BITS - shift - bits) >> (i64::BITS - bits);
            (min, max) = (min.min(*value), max.max(*value));
        }
        (min, max)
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

impl Word {
    fn include(&mut self, monomial: &Monomial, shift: u32) {
        let shares = |product: &Product| {
            product.coefficient == monomial.coefficient
                && product.factor.as_ref().zip(monomial.factor.as_ref()).is_none_or(|(a, b)| a.0 == b.0)
        };
        let index = self.products.iter().position(shares).unwrap_or_else(|| {
            self.products.push(Product { coefficient: monomial.coefficient, ..Product::default() });
            self.products.len() - 1
        });
        let (product, multiplier) = (&mut self.products[index], monomial.multiplier << shift);
        let Some((dimension, values)) = &monomial.factor else {
            product.constant = product.constant.wrapping_add(multiplier);
            return;
        };
        let (_, factors) = product.factor.get_or_insert_with(|| (*dimension, vec![0; values.len()]));
        add_multiples(factors, values, multiplier);
    }

    /// What each row adds.
    fn values<'a>(&self, block: &'a Block, values: &'a mut Vec<i64>) -> &'a [i64] {
        if let [Product { coefficient: Some(column), factor: None, constant: 1 }] = self.products[..] {
            return block.integers(column);
        }
        values.clear();
        let constants = self.products.iter().filter(|product| product.coefficient.is_none());
        values.resize(block.rows, constants.fold(0, |sum, product| product.constant.wrapping_add(sum)));
        for Product { coefficient, factor, constant } in &self.products {
            match (coefficient.map(|column| block.integers(column)), factor) {
                (Some(coefficients), Some((dimension, factors))) => {
                    add_products(values, coefficients, block.codes(*dimension), factors, *constant)
                }
                (Some(coefficients), None) => add_multiples(values, coefficients, *constant),
                (None, Some((dimension, factors))) => add_factors(values, block.codes(*dimension), factors),
                (None, None) => {}
            }
        }
        values
    }
}

vectorised! {
    fn add_factors(sums: &mut [i64], codes: &[u32], factors: &[i64]) {
        let Some(last) = factors.len().checked_sub(1) else { return };
        for (sum, &code) in sums.iter_mut().zip(codes) {
            *sum = sum.wrapping_add(factors[last.min(code as usize)]);
        }
    }
}

vectorised! {
    fn add_multiples(sums: &mut [i64], values: &[i64], multiplier: i64) {
        for (sum, value) in sums.iter_mut().zip(values) {
            *sum = sum.wrapping_add(value.wrapping_mul(multiplier));
        }
    }
}

vectorised! {
    fn add_products(sums: &mut [i64], coefficients: &[i64], codes: &[u32], factors: &[i64], constant: i64) {
        // Clamping, unlike checking, lets the loop be vectorised.
        let Some(last) = factors.len().checked_sub(1) else { return };
        for ((sum, coefficient), &code) in sums.iter_mut().zip(coefficients).zip(codes) {
            let factor = factors[last.min(code as usize)].wrapping_add(constant);
            *sum = sum.wrapping_add(coefficient.wrapping_mul(factor));
        }
    }
}
