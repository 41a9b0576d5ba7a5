//! Adds up linear sums, several to a machine word.
//!
//! Each sum gets a *lane* of as many bits as its bound needs, and lanes are packed into words. Packing is itself linear,
//! so it is done once, to the factors: a count in bits 0–21 and a sum of `1 - discount` from bit 22 become the single
//! factor `1 + ((1 - discount) << 22)`. A negative lane borrows from the next, and gives it back when they are unpacked.

use arrow::buffer::ScalarBuffer;
use exact::{Column, Vector};

use super::linear::{Linear, Monomial};
use crate::frame::Chunk;
use crate::integers::{self, Integers};

pub struct Lanes {
    lanes: Vec<Lane>,
    words: Vec<Word>,
    /// For each two words, their sums by slot. Side by side, they cost one cache miss and one addition.
    sums: Vec<Vec<[i64; 2]>>,
    /// A lane that is zero only in slots that no row reached.
    witness: usize,
}

struct Lane {
    /// None for a count that is kept only as the witness.
    column: Option<Column>,
    word: usize,
    shift: u32,
    bits: u32,
}

/// What a row adds to a word is the sum of some products.
#[derive(Default)]
struct Word {
    bits: u32,
    products: Vec<Product>,
}

/// `coefficient × (constant + factor)`. A missing coefficient is 1, and a missing factor 0.
struct Product {
    coefficient: Option<Column>,
    factor: Option<(usize, Vec<i64>)>,
    constant: i64,
}

impl Lanes {
    pub fn new(sums: Vec<(Column, Linear)>, rows: usize, slots: usize) -> Lanes {
        let mut sums: Vec<_> = sums.into_iter().map(|(column, linear)| (Some(column), linear)).collect();
        let witness = sums.iter().position(|(_, linear)| linear.is_positive()).unwrap_or_else(|| {
            sums.push((None, Linear::count(rows)));
            sums.len() - 1
        });
        let (mut lanes, mut words) = (vec![], Vec::<Word>::new());
        for (column, linear) in sums {
            let bits = 1 + u128::BITS - linear.total().leading_zeros();
            let word = words.iter().position(|word| word.bits + bits <= i64::BITS).unwrap_or_else(|| {
                words.push(Word::default());
                words.len() - 1
            });
            let shift = words[word].bits;
            words[word].bits += bits;
            linear.monomials.iter().for_each(|monomial| words[word].include(monomial, shift));
            lanes.push(Lane { column, word, shift, bits });
        }
        words.resize_with(words.len().next_multiple_of(2), Word::default);
        Lanes { sums: words.chunks(2).map(|_| vec![[0; 2]; slots]).collect(), lanes, words, witness }
    }

    pub fn add(&mut self, chunk: &Chunk, slots: &[u32]) {
        for (sums, [low, high]) in self.sums.iter_mut().zip(self.words.as_chunks().0) {
            scatter(sums, slots, &low.values(chunk), &high.values(chunk));
        }
    }

    /// Those of the first `count` slots that some row reached.
    pub fn used(&self, count: usize) -> ScalarBuffer<u32> {
        let lane = &self.lanes[self.witness];
        let (mut used, mut len) = (vec![0; count], 0);
        for (slot, words) in self.sums[lane.word / 2][..count].iter().enumerate() {
            used[len] = slot as u32;
            len += usize::from(lane.unpack(words) != 0);
        }
        used.truncate(len);
        used.into()
    }

    pub fn sums(&self, slots: &[u32]) -> impl Iterator<Item = (Column, Vector)> {
        self.lanes.iter().filter_map(|lane| {
            let (column, sums) = (lane.column?, &self.sums[lane.word / 2]);
            let values: Vec<i64> = slots.iter().map(|&slot| lane.unpack(&sums[slot as usize])).collect();
            let range = integers::range(&values);
            Some((column, Integers { values: values.into(), nulls: None }.into_vector(column.ty, range)))
        })
    }
}

impl Lane {
    #[inline]
    fn unpack(&self, words: &[i64; 2]) -> i64 {
        // All lanes below come to less than half a unit of this one, so rounding returns what they borrowed.
        let rounded = words[self.word % 2].wrapping_add(((1_u64 << self.shift) >> 1) as i64);
        rounded << (i64::BITS - self.shift - self.bits) >> (i64::BITS - self.bits)
    }
}

impl Word {
    fn include(&mut self, monomial: &Monomial, shift: u32) {
        let shares = |product: &Product| {
            product.coefficient == monomial.coefficient
                && product.factor.as_ref().zip(monomial.factor.as_ref()).is_none_or(|(a, b)| a.0 == b.0)
        };
        let index = self.products.iter().position(shares).unwrap_or_else(|| {
            self.products.push(Product { coefficient: monomial.coefficient, factor: None, constant: 0 });
            self.products.len() - 1
        });
        let (product, multiplier) = (&mut self.products[index], monomial.multiplier << shift);
        let Some((dimension, values)) = &monomial.factor else {
            return product.constant = product.constant.wrapping_add(multiplier);
        };
        let (_, factors) = product.factor.get_or_insert_with(|| (*dimension, vec![0; values.len()]));
        for (factor, value) in factors.iter_mut().zip(values.iter()) {
            *factor = factor.wrapping_add(value.wrapping_mul(multiplier));
        }
    }

    fn values(&self, chunk: &Chunk) -> Vec<i64> {
        let mut values = vec![0; chunk.rows()];
        for Product { coefficient, factor, constant } in &self.products {
            let integers = |column| Integers::of(&chunk.vector(column)).expect("coefficients are integers").values;
            let coefficients = coefficient.map(integers);
            let factors = factor.as_ref().map(|(dimension, factors)| (&chunk.codes(*dimension)[..], &factors[..]));
            add_products(&mut values, coefficients.as_deref(), factors, *constant);
        }
        values
    }
}

vectorised! {
    fn add_products(values: &mut [i64], coefficients: Option<&[i64]>, factors: Option<(&[u32], &[i64])>, constant: i64) {
        let add = |(value, more): (&mut i64, i64)| *value = value.wrapping_add(more);
        match (coefficients, factors) {
            (_, Some((_, []))) => {}
            (None, None) => values.iter_mut().map(|value| (value, constant)).for_each(add),
            (Some(coefficients), None) => {
                values.iter_mut().zip(coefficients.iter().map(|c| c.wrapping_mul(constant))).for_each(add);
            }
            (_, Some((codes, factors))) => {
                let factors = codes.iter().map(|&code| factors[(code as usize).min(factors.len() - 1)].wrapping_add(constant));
                match coefficients {
                    Some(coefficients) => values.iter_mut().zip(factors.zip(coefficients).map(|(f, c)| f.wrapping_mul(*c))).for_each(add),
                    None => values.iter_mut().zip(factors).for_each(add),
                }
            }
        }
    }
}

fn scatter(sums: &mut [[i64; 2]], slots: &[u32], low: &[i64], high: &[i64]) {
    for ((&slot, low), high) in slots.iter().zip(low).zip(high) {
        let sum = &mut sums[slot as usize];
        *sum = [sum[0].wrapping_add(*low), sum[1].wrapping_add(*high)];
    }
}
