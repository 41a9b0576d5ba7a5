//! Linear sums, several to a machine word.
//!
//! Each sum gets a *lane* of as many bits as its bound needs, and lanes are packed into words. Packing is itself
//! linear, so it is done once, to the factors: a count in bits 0–21 and a sum of `1 - discount` from bit 22 become the
//! single factor `1 + ((1 - discount) << 22)`. A negative lane borrows from the next, and gives it back when they are
//! unpacked.

use arrow::buffer::BooleanBuffer;
use exact::Column;

use super::linear::{Linear, Monomial};
use crate::frame::Block;

pub struct Words {
    pub words: Vec<Word>,
    pub lanes: Vec<Lane>,
    /// A lane that is zero only in slots that no row reached.
    pub presence: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Lane {
    /// None for a count that is kept only to tell which slots were reached.
    pub column: Option<Column>,
    pub word: usize,
    shift: u32,
    bits: u32,
}

/// What a row adds to a word is the sum of some products.
#[derive(Default)]
pub struct Word {
    pub products: Vec<Product>,
}

/// `coefficient × (constant + factor)`. A missing coefficient is 1, and a missing factor 0.
#[derive(Default)]
pub struct Product {
    pub coefficient: Option<Column>,
    pub factor: Option<(usize, Vec<i64>)>,
    pub constant: i64,
}

impl Words {
    /// With a `count` of the rows there is a presence lane, which is that count unless one of the sums will do. `bound`
    /// tells how large a lane may grow. Words with one coefficient each are the quickest to compute, and `may_part`
    /// tells whether so many of those are better than so many mixed ones.
    pub fn new(
        sums: &[(Column, Linear)],
        count: Option<Linear>,
        bound: impl Fn(&Linear) -> u128,
        may_part: impl Fn(usize, usize) -> bool,
    ) -> Words {
        let mut sums: Vec<_> = sums.iter().map(|(column, linear)| (Some(*column), linear)).collect();
        let presence = count.as_ref().map(|count| {
            sums.iter().position(|(_, linear)| linear.is_positive()).unwrap_or_else(|| {
                sums.push((None, count));
                sums.len() - 1
            })
        });
        let apart = pack(&sums, &bound, true);
        let mixed = pack(&sums, &bound, false);
        let (lanes, words) = if may_part(apart.1, mixed.1) { apart } else { mixed };
        let mut words: Vec<Word> = (0..words).map(|_| Word::default()).collect();
        for (lane, (_, linear)) in lanes.iter().zip(&sums) {
            linear.monomials.iter().for_each(|monomial| words[lane.word].include(monomial, lane.shift));
        }
        Words { words, lanes, presence }
    }
}

/// Puts each sum in the first word with room, and tells how many words that takes.
fn pack(
    sums: &[(Option<Column>, &Linear)],
    bound: impl Fn(&Linear) -> u128,
    coefficients_apart: bool,
) -> (Vec<Lane>, usize) {
    let mut words: Vec<(u32, Option<Column>)> = vec![];
    let lane = |(column, linear): &(Option<Column>, &Linear)| {
        let bits = 1 + u128::BITS - bound(linear).leading_zeros();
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

impl Lane {
    /// Its value in a word.
    #[inline(always)]
    pub fn of(&self, word: i64) -> i64 {
        // All lanes below come to less than half a unit of this one, so rounding returns what they borrowed.
        let half = ((1_u64 << self.shift) >> 1) as i64;
        word.wrapping_add(half) << (i64::BITS - self.shift - self.bits) >> (i64::BITS - self.bits)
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
        add_product(factors, false, Some(values), None, multiplier);
    }

    /// Whether it has no factor from any other dimension.
    pub fn is_tabulated_over(&self, dimension: usize) -> bool {
        self.reads().all(|(_, own)| own.is_none_or(|own| own == dimension))
    }

    /// Makes rows add nothing unless their code passes, in a dimension that it is tabulated over.
    pub fn filter(&mut self, dimension: usize, passing: &BooleanBuffer) {
        for Product { factor, constant, .. } in &mut self.products {
            let (_, factors) = factor.get_or_insert_with(|| (dimension, vec![0; passing.len()]));
            (!passing).set_indices().for_each(|code| factors[code] = constant.wrapping_neg());
        }
    }

    /// Each product's coefficient and dimension.
    pub fn reads(&self) -> impl Iterator<Item = (Option<Column>, Option<usize>)> {
        let dimension = |product: &Product| product.factor.as_ref().map(|(dimension, _)| *dimension);
        self.products.iter().map(move |product| (product.coefficient, dimension(product)))
    }

    /// What each row adds.
    pub fn values<'a>(&self, block: &'a Block, values: &'a mut Vec<i64>) -> &'a [i64] {
        match self.products[..] {
            [] => values.clear(),
            [Product { coefficient: Some(column), factor: None, constant: 1 }] => return block.integers(column),
            _ => {}
        }
        values.resize(block.rows, 0);
        for (index, Product { coefficient, factor, constant }) in self.products.iter().enumerate() {
            let coefficients = coefficient.map(|column| block.integers(column));
            let factor = factor.as_ref().map(|(dimension, factors)| (block.codes(*dimension), &factors[..]));
            add_product(values, index == 0, coefficients, factor, *constant);
        }
        values
    }
}

#[inline(always)]
fn add_each(sums: &mut [i64], is_first: bool, values: impl Iterator<Item = i64>) {
    if is_first {
        sums.iter_mut().zip(values).for_each(|(sum, value)| *sum = value);
    } else {
        sums.iter_mut().zip(values).for_each(|(sum, value)| *sum = sum.wrapping_add(value));
    }
}

vectorised! {
    /// The first product replaces what the sums held. A factor is the rows' codes, and a value for each code.
    fn add_product(
        sums: &mut [i64],
        is_first: bool,
        coefficients: Option<&[i64]>,
        factor: Option<(&[u32], &[i64])>,
        constant: i64,
    ) {
        let Some((codes, factors)) = factor else {
            return match coefficients {
                Some(values) => add_each(sums, is_first, values.iter().map(|value| value.wrapping_mul(constant))),
                None => add_each(sums, is_first, std::iter::repeat(constant)),
            };
        };
        let Some(factor) = exact::lanes::clamped(factors) else { return };
        let factors = codes.iter().map(|code| factor(*code).wrapping_add(constant));
        match coefficients {
            Some(values) => add_each(sums, is_first, factors.zip(values).map(|(a, b)| a.wrapping_mul(*b))),
            None => add_each(sums, is_first, factors),
        }
    }
}
