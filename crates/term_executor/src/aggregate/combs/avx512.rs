//! One loop from a block's bits to its combs' totals, which writes nothing on the way:
//!
//! ```text
//! total += coefficient × factors[code + test]
//! ```
//!
//! The look-ups set its pace, and the unpacking and the wait for memory are hidden behind them. The compiler does not
//! find this loop by itself. Without AVX-512 the parts run one after the other, as they do for any less simple block.

use std::arch::x86_64::*;

use arrow::buffer::ScalarBuffer;
use exact::{Column, lanes};

use super::{Sums, add_total};
use crate::aggregate::words::{Product, Word};
use crate::frame::{Block, CodeBits};
use crate::segment::{BLOCK_COMBS, Between, Bits, COMB_ROWS};

/// Bits are asked for this long before they are read, which is about two blocks.
const BYTES_AHEAD: usize = 4096;

/// A word that is one product, on a processor that has the instructions.
pub struct InPlace {
    coefficient: Option<Column>,
    dimension: usize,
    /// By code, and not empty.
    factors: ScalarBuffer<i64>,
    /// The same, if there is a coefficient and they all fit. Numbers of 32 bits are much quicker to multiply.
    narrow: Option<ScalarBuffer<u32>>,
}

/// What one block gives the loop.
#[derive(Clone, Copy)]
struct Operands<'a> {
    codes: CodeBits<'a>,
    coefficients: Option<Bits<'a>>,
    firsts: &'a [u32; BLOCK_COMBS],
}

impl InPlace {
    pub fn new(word: &Word) -> Option<InPlace> {
        (is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("avx512dq")).then_some(())?;
        let [Product { coefficient, factor: Some((dimension, ref factors)), constant }] = word.products[..] else {
            return None;
        };
        let factors = lanes::map(factors, move |factor| factor.wrapping_add(constant));
        let is_narrow = coefficient.is_some() && fit_32_bits(lanes::extremes(&factors));
        let narrow = is_narrow.then(|| lanes::map(&factors, |factor| factor as u32));
        (!factors.is_empty()).then_some(InPlace { coefficient, dimension, factors, narrow })
    }

    /// Adds a block of combs, unless its bits are less simple.
    pub fn add(&self, sums: &mut [Sums], firsts: &[u32; BLOCK_COMBS], block: &Block) -> Option<()> {
        let coefficients = match self.coefficient {
            Some(column) => Some(block.integer_bits(column)?),
            None => None,
        };
        let operands = Operands { codes: block.code_bits(self.dimension)?, coefficients, firsts };
        let is_narrow = |bits: Bits| fit_32_bits((bits.min, bits.min.saturating_add(bits.mask().into())));
        // SAFETY: the processor has the instructions, and there are factors.
        unsafe {
            match (&self.narrow, coefficients, operands.codes.test) {
                (Some(narrow), Some(bits), None) if is_narrow(bits) => add_narrow::<false>(sums, operands, narrow),
                (Some(narrow), Some(bits), Some(_)) if is_narrow(bits) => add_narrow::<true>(sums, operands, narrow),
                (_, None, None) => add_wide::<false, false>(sums, operands, &self.factors),
                (_, None, Some(_)) => add_wide::<true, false>(sums, operands, &self.factors),
                (_, Some(_), None) => add_wide::<false, true>(sums, operands, &self.factors),
                (_, Some(_), Some(_)) => add_wide::<true, true>(sums, operands, &self.factors),
            }
        }
        Some(())
    }
}

fn fit_32_bits((min, max): (i64, i64)) -> bool {
    min >= 0 && max <= u32::MAX.into()
}

/// For each half of a comb, two vectors of eight words.
type Total = [[__m512i; 2]; 2];

// These loops have no closures, which would not be inlined. Their assertions let the compiler drop the unused parts.

#[target_feature(enable = "avx512dq,avx512vbmi2")]
fn add_wide<const TESTED: bool, const MULTIPLIED: bool>(sums: &mut [Sums], operands: Operands, factors: &[i64]) {
    let Operands { codes: bits, coefficients, firsts } = operands;
    assert!(bits.test.is_some() == TESTED && coefficients.is_some() == MULTIPLIED && !factors.is_empty());
    let mut total = nothing();
    for (comb, first) in firsts.iter().enumerate() {
        for (half, total) in total.iter_mut().enumerate() {
            let codes = halves(codes(bits, factors.len(), comb, half));
            for quarter in 0..2 {
                // SAFETY: no code is beyond the last.
                let mut values = unsafe { _mm512_i32gather_epi64::<8>(codes[quarter], factors.as_ptr()) };
                if let Some(bits) = coefficients {
                    let distances = _mm512_cvtepu32_epi64(halves(distances(bits, comb, half))[quarter]);
                    values = _mm512_mullo_epi64(values, _mm512_add_epi64(distances, _mm512_set1_epi64(bits.min)));
                }
                total[quarter] = _mm512_add_epi64(total[quarter], values);
            }
        }
        if firsts.get(comb + 1) != Some(first) {
            add_total(sums, *first, &words(std::mem::replace(&mut total, nothing())));
        }
    }
}

/// A multiplication takes every other number of a vector, so the even and the odd teeth are added up apart.
#[target_feature(enable = "avx512dq,avx512vbmi2")]
fn add_narrow<const TESTED: bool>(sums: &mut [Sums], operands: Operands, factors: &[u32]) {
    let Operands { codes: bits, coefficients: Some(coefficients), firsts } = operands else { unreachable!() };
    assert!(bits.test.is_some() == TESTED && !factors.is_empty());
    let mut total = nothing();
    for (comb, first) in firsts.iter().enumerate() {
        for (half, [even, odd]) in total.iter_mut().enumerate() {
            // SAFETY: no code is beyond the last.
            let a =
                unsafe { _mm512_i32gather_epi32::<4>(codes(bits, factors.len(), comb, half), factors.as_ptr().cast()) };
            let b = _mm512_add_epi32(distances(coefficients, comb, half), all(coefficients.min as u32));
            *even = _mm512_add_epi64(*even, _mm512_mul_epu32(a, b));
            *odd = _mm512_add_epi64(*odd, _mm512_mul_epu32(_mm512_srli_epi64::<32>(a), _mm512_srli_epi64::<32>(b)));
        }
        if firsts.get(comb + 1) != Some(first) {
            let [low, high] = std::mem::replace(&mut total, nothing());
            add_total(sums, *first, &words([interleaved(low), interleaved(high)]));
        }
    }
}

/// Those of half a comb. Even in a damaged segment they are below `count`, which is not 0.
#[target_feature(enable = "avx512vbmi2")]
#[inline]
fn codes(CodeBits { stored, offset, test }: CodeBits, count: usize, comb: usize, half: usize) -> __m512i {
    let mut codes = _mm512_add_epi32(distances(stored, comb, half), all(offset));
    if let Some((Between { bits, low, span }, step)) = test {
        let above = _mm512_sub_epi32(distances(bits, comb, half), all(low));
        codes = _mm512_mask_add_epi32(codes, _mm512_cmple_epu32_mask(above, all(span)), codes, all(step));
    }
    _mm512_min_epu32(codes, all((count - 1).min(i32::MAX as usize) as u32))
}

/// Those of half a comb.
#[target_feature(enable = "avx512vbmi2")]
#[inline]
fn distances(bits: Bits, comb: usize, half: usize) -> __m512i {
    let (low, high, shift) = bits.stripes_of(comb);
    let (low, high): (&[u8; 64], &[u8; 64]) = (&low.as_chunks().0[half], &high.as_chunks().0[half]);
    lanes::prefetch(low, BYTES_AHEAD);
    // SAFETY: each is as long as a vector.
    let (low, high) = unsafe { (_mm512_loadu_si512(low.as_ptr().cast()), _mm512_loadu_si512(high.as_ptr().cast())) };
    _mm512_and_si512(_mm512_shrdv_epi32(low, high, all(shift)), all(bits.mask()))
}

#[target_feature(enable = "avx512f")]
#[inline]
fn all(number: u32) -> __m512i {
    _mm512_set1_epi32(number as i32)
}

#[target_feature(enable = "avx512f")]
#[inline]
fn halves(numbers: __m512i) -> [__m256i; 2] {
    [_mm512_castsi512_si256(numbers), _mm512_extracti64x4_epi64::<1>(numbers)]
}

#[target_feature(enable = "avx512f")]
#[inline]
fn interleaved([even, odd]: [__m512i; 2]) -> [__m512i; 2] {
    let (low, high) = (_mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11), _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15));
    [_mm512_permutex2var_epi64(even, low, odd), _mm512_permutex2var_epi64(even, high, odd)]
}

#[target_feature(enable = "avx512f")]
#[inline]
fn nothing() -> Total {
    [[_mm512_setzero_si512(); 2]; 2]
}

#[inline(always)]
fn words(total: Total) -> [i64; COMB_ROWS] {
    // SAFETY: both are 32 words, and any bits are a value.
    unsafe { std::mem::transmute(total) }
}
