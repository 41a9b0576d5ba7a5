//! Adds up linear sums, several to a machine word.
//!
//! Each sum gets a *lane* of as many bits as its bound needs, and lanes are packed into words. Packing is itself linear,
//! so it is done once, to the factors: a count in bits 0–21 and a sum of `1 - discount` from bit 22 become the single
//! factor `1 + ((1 - discount) << 22)`. A negative lane borrows from the next, and gives it back when they are unpacked.
//!
//! Words are added in pairs, which cost one cache miss and one vector addition. Where a dimension decides both factors
//! of a pair, all the work for a term is `sums[slot] += coefficients * table[code]`, in one loop.

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Vector, lanes};

use super::linear::{Linear, Monomial};
use crate::frame::Chunk;
use crate::integers::{Integers, fixed};
use crate::segment::Ahead;

/// The rows added between two requests for the next chunk's bits.
const STRIP_ROWS: usize = 64;

/// An addition to a slot must wait for the one before it. So with this few slots, rows take turns with several copies.
const FEW_SLOTS: usize = 64;
const COPIES: usize = 8;

type Words = [i64; 2];

pub struct Lanes {
    lanes: Vec<Lane>,
    /// For each pair of words, what a row adds, and the sums by slot.
    pairs: Vec<(Addend, Vec<Words>)>,
    /// A lane that is zero only in slots that no row reached.
    witness: usize,
    slots: usize,
    /// How many sets of sums the rows take turns with.
    copies: usize,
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
    /// Each word is first computed for a whole chunk.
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
        Lanes { lanes, pairs, witness, slots: 0, copies: 1 }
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

    /// Without `slots`, all rows are added to the first.
    pub fn add(&mut self, chunk: &Chunk, slots: Option<&[u32]>) {
        let in_turns = slots.filter(|_| self.copies > 1).map(|slots| {
            let mut slots = slots.to_vec();
            take_turns(&mut slots, self.slots as u32);
            slots
        });
        let slots = in_turns.as_deref().or(slots);
        for (index, (addend, sums)) in self.pairs.iter_mut().enumerate() {
            let to = Scatter { sums, slots, chunk, fetches: index == 0 };
            match addend {
                Addend::Tabulated { coefficients, dimension, table } => {
                    let (codes, table) = (&chunk.codes(*dimension)[..], &table[..]);
                    assert!(all_below(codes, table.len()), "a code is past the end");
                    // SAFETY: all codes were just checked.
                    let factor = move |&code: &u32| unsafe { *table.get_unchecked(code as usize) };
                    let factors = move |rows: Range<usize>| codes[rows].iter().map(factor);
                    let times = |([x, y], [a, b]): (Words, Words)| [x.wrapping_mul(a), y.wrapping_mul(b)];
                    let coefficients = coefficients.map(|column| column.map(|column| integers(chunk, column)));
                    match coefficients.each_ref().map(Option::as_deref) {
                        [None, None] => to.add(factors),
                        [Some(a), None] => {
                            to.add(|rows| factors(rows.clone()).zip(a[rows].iter().map(|&a| [a, 1])).map(times))
                        }
                        [None, Some(b)] => {
                            to.add(|rows| factors(rows.clone()).zip(b[rows].iter().map(|&b| [1, b])).map(times))
                        }
                        [Some(a), Some(b)] => {
                            to.add(|rows| factors(rows.clone()).zip(side_by_side(a, b, rows)).map(times))
                        }
                    }
                }
                Addend::Computed([low, high]) => {
                    let values = [&*low, &*high].map(|word| word.values(chunk));
                    match (values.each_ref().map(Option::as_deref), [low.constant(), high.constant()]) {
                        ([None, None], constants) => to.add(|rows| rows.map(move |_| constants)),
                        ([None, Some(b)], [a, _]) => to.add(|rows| b[rows].iter().map(move |&b| [a, b])),
                        ([Some(a), None], [_, b]) => to.add(|rows| a[rows].iter().map(move |&a| [a, b])),
                        ([Some(a), Some(b)], _) => to.add(|rows| side_by_side(a, b, rows)),
                    }
                }
            }
        }
    }

    /// Those of the first `count` slots that some row reached. Their sums move to the front, in order.
    pub fn used(&mut self, count: usize) -> ScalarBuffer<u32> {
        for (_, sums) in &mut self.pairs {
            (self.slots..sums.len())
                .for_each(|copy| sums[copy % self.slots] = plus(sums[copy % self.slots], sums[copy]));
        }
        let lane = self.lanes[self.witness];
        let reached = lanes::test(&self.pairs[lane.word / 2].1[..count], move |words| lane.unpack(words) != 0);
        let found = reached.count_set_bits();
        if found == count {
            return (0..count as u32).collect();
        }
        let mut used = Vec::with_capacity(found);
        used.extend(reached.set_indices_u32());
        for (_, sums) in &mut self.pairs {
            used.iter().enumerate().for_each(|(place, &slot)| sums[place] = sums[slot as usize]);
        }
        used.into()
    }

    /// The sums of the slots that were found to be used, which are this many.
    pub fn sums(&self, used: usize) -> impl Iterator<Item = (Column, Vector)> {
        self.lanes.iter().filter_map(move |&lane| {
            let column = lane.column?;
            let values = lanes::map(&self.pairs[lane.word / 2].1[..used], move |words| lane.unpack(words));
            Some((column, Vector::narrow(values, column.ty, None)))
        })
    }
}

#[inline(always)]
fn plus([a, b]: Words, [x, y]: Words) -> Words {
    [a.wrapping_add(x), b.wrapping_add(y)]
}

vectorised! {
    fn take_turns(slots: &mut [u32], count: u32) {
        for (row, slot) in (0..).zip(slots) {
            *slot += row % COPIES as u32 * count;
        }
    }
}

vectorised! {
    /// One such pass costs far less than a check in each turn of a loop that cannot be vectorised.
    fn all_below(numbers: &[u32], end: usize) -> bool {
        numbers.is_empty() || (numbers.iter().fold(0, |max, number| max.max(*number)) as usize) < end
    }
}

fn integers(chunk: &Chunk, column: Column) -> ScalarBuffer<i64> {
    Integers::of(fixed(&chunk.vector(column))).expect("coefficients are integers").values
}

fn side_by_side<'a>(low: &'a [i64], high: &'a [i64], rows: Range<usize>) -> impl Iterator<Item = Words> {
    low[rows.clone()].iter().zip(&high[rows]).map(|(&low, &high)| [low, high])
}

struct Scatter<'a> {
    sums: &'a mut [Words],
    slots: Option<&'a [u32]>,
    chunk: &'a Chunk<'a>,
    /// Whether the next chunk is to be fetched meanwhile.
    fetches: bool,
}

impl Scatter<'_> {
    /// The innermost loop of every scenario.
    #[inline(never)]
    fn add<I: Iterator<Item = Words>>(self, addends: impl Fn(Range<usize>) -> I) {
        let Scatter { sums, slots, chunk, fetches } = self;
        let Some(slots) = slots else {
            sums[0] = addends(0..chunk.rows()).fold(sums[0], plus);
            return;
        };
        let mut ahead = if fetches { chunk.ahead() } else { Ahead::default() };
        let lines = ahead.lines().div_ceil(slots.len().div_ceil(STRIP_ROWS)) + 1;
        assert!(all_below(slots, sums.len()), "a slot is past the end");
        let mut add = |slots: &[u32], addends: I| {
            for (&slot, addend) in slots.iter().zip(addends) {
                // SAFETY: all slots were just checked.
                let sum = unsafe { sums.get_unchecked_mut(slot as usize) };
                *sum = plus(*sum, addend);
            }
        };
        let (strips, rest) = slots.as_chunks::<STRIP_ROWS>();
        for (strip, start) in strips.iter().zip((0..).step_by(STRIP_ROWS)) {
            ahead.fetch(lines);
            add(strip, addends(start..start + STRIP_ROWS));
        }
        add(rest, addends(slots.len() - rest.len()..slots.len()));
    }
}

impl Lane {
    #[inline(always)]
    fn unpack(self, [low, high]: Words) -> i64 {
        let word = if self.word.is_multiple_of(2) { low } else { high };
        // All lanes below come to less than half a unit of this one, so rounding returns what they borrowed.
        let rounded = word.wrapping_add(((1_u64 << self.shift) >> 1) as i64);
        rounded << (i64::BITS - self.shift - self.bits) >> (i64::BITS - self.bits)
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

    fn constant(&self) -> i64 {
        self.products.first().map_or(0, |product| product.constant)
    }

    /// None if it is [`Word::constant`] in every row.
    fn values(&self, chunk: &Chunk) -> Option<ScalarBuffer<i64>> {
        match self.products[..] {
            [] | [Product { coefficient: None, factor: None, .. }] => return None,
            [Product { coefficient: Some(column), factor: None, constant: 1 }] => return Some(integers(chunk, column)),
            _ => {}
        }
        let mut values = vec![0; chunk.rows()];
        for Product { coefficient, factor, constant } in &self.products {
            let coefficients =
                coefficient.map_or_else(|| vec![1; values.len()].into(), |column| integers(chunk, column));
            match factor {
                Some((dimension, factors)) => {
                    add_products(&mut values, &coefficients, chunk.codes(*dimension), factors, *constant)
                }
                None => add_multiples(&mut values, &coefficients, *constant),
            }
        }
        Some(values.into())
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
