//! One loop from a block's bits to its combs' totals, which writes nothing on the way:
//!
//! ```text
//! total += coefficient × factors[code + test]
//! ```
//!
//! Its parts each take about as long as the look-up alone, and so are nearly free beside it. The compiler does not find
//! this loop by itself. Without AVX-512 the parts run one after the other, as they do for any less simple block.

use std::arch::x86_64::*;

use super::{Sums, add_total};
use crate::aggregate::words::Product;
use crate::frame::{Block, CodeBits};
use crate::segment::{BLOCK_COMBS, Between, Bits, COMB_ROWS};

/// Bits are asked for this long before they are read, which is about two blocks.
const BYTES_AHEAD: usize = 4096;

struct InPlace<'a> {
    coefficients: Option<Bits<'a>>,
    codes: CodeBits<'a>,
    /// Not empty.
    factors: &'a [i64],
    constant: i64,
}

/// Adds a product over a block of combs. None if it cannot.
pub fn add(sums: &mut [Sums], firsts: &[u32; BLOCK_COMBS], product: &Product, block: &Block) -> Option<()> {
    (is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("avx512dq")).then_some(())?;
    let (dimension, factors) = product.factor.as_ref().filter(|(_, factors)| !factors.is_empty())?;
    let coefficients = match product.coefficient {
        Some(column) => Some(block.integer_bits(column)?),
        None => None,
    };
    let product = InPlace { coefficients, codes: block.code_bits(*dimension)?, factors, constant: product.constant };
    let add = match (product.codes.test, coefficients) {
        (None, None) => add_in_place::<false, false>,
        (None, Some(_)) => add_in_place::<false, true>,
        (Some(_), None) => add_in_place::<true, false>,
        (Some(_), Some(_)) => add_in_place::<true, true>,
    };
    // SAFETY: the processor has the instructions.
    unsafe { add(sums, firsts, &product) };
    Some(())
}

/// It has no closures, since they would not be inlined.
#[target_feature(enable = "avx512dq,avx512vbmi2")]
fn add_in_place<const TESTED: bool, const MULTIPLIED: bool>(
    sums: &mut [Sums],
    firsts: &[u32; BLOCK_COMBS],
    product: &InPlace,
) {
    let InPlace { coefficients, codes: CodeBits { stored, offset, test }, factors, constant } = *product;
    assert!(test.is_some() == TESTED && coefficients.is_some() == MULTIPLIED);
    let last = all((factors.len() - 1).min(i32::MAX as usize) as u32);
    let mut total = [[_mm512_setzero_si512(); 2]; 2];
    for (comb, first) in firsts.iter().enumerate() {
        for (half, total) in total.iter_mut().enumerate() {
            let mut codes = _mm512_add_epi32(distances(stored, comb, half), all(offset));
            if let Some((Between { bits, low, span }, step)) = test {
                let above = _mm512_sub_epi32(distances(bits, comb, half), all(low));
                codes = _mm512_mask_add_epi32(codes, _mm512_cmple_epu32_mask(above, all(span)), codes, all(step));
            }
            let codes = halves(_mm512_min_epu32(codes, last));
            for quarter in 0..2 {
                // SAFETY: no code is beyond the last.
                let mut values = unsafe { _mm512_i32gather_epi64::<8>(codes[quarter], factors.as_ptr()) };
                values = _mm512_add_epi64(values, _mm512_set1_epi64(constant));
                if let Some(bits) = coefficients {
                    let distances = _mm512_cvtepu32_epi64(halves(distances(bits, comb, half))[quarter]);
                    values = _mm512_mullo_epi64(values, _mm512_add_epi64(distances, _mm512_set1_epi64(bits.min)));
                }
                total[quarter] = _mm512_add_epi64(total[quarter], values);
            }
        }
        if firsts.get(comb + 1) != Some(first) {
            let total = std::mem::replace(&mut total, [[_mm512_setzero_si512(); 2]; 2]);
            // SAFETY: both are 32 words, and any bits are a value.
            add_total(sums, *first, &unsafe { std::mem::transmute::<[[__m512i; 2]; 2], [i64; COMB_ROWS]>(total) });
        }
    }
}

/// Those of half a comb.
#[target_feature(enable = "avx512vbmi2")]
#[inline]
fn distances(bits: Bits, comb: usize, half: usize) -> __m512i {
    let (low, high, shift) = bits.stripes_of(comb);
    let (low, high): (&[u8; 64], &[u8; 64]) = (&low.as_chunks().0[half], &high.as_chunks().0[half]);
    exact::lanes::prefetch(low, BYTES_AHEAD);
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
