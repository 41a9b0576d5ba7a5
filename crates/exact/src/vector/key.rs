//! Numerics of any size as bytes that sort as the numbers do, so that DataFusion can group, join and sort them.
//!
//! A positive number is 0.m × 10^e. Its key is e, then m in chunks of 23 digits, then the scale:
//!
//! ```text
//! 12.50    c2    125000000000000000000000 × 2, in 10 bytes    02
//! ```
//!
//! Each chunk's last bit says whether another follows, and m has no trailing zeros, so equal numbers differ only in
//! the scale. A negative number has all but its scale inverted. A key of one chunk is 12 bytes, which Arrow holds in
//! the view itself.

use num_bigint::BigInt;
use num_traits::Signed;

use crate::Numeric;
use crate::numeric::{Rounding, TENS, big_ten};

const CHUNK_DIGITS: usize = 23;
const CHUNK_BYTES: usize = 10;
const ZERO: u8 = 0x80;
/// The first byte for an exponent of 0. Those near it take just that byte.
const UNIT: i32 = 0xc0;
const NEAR: std::ops::RangeInclusive<i32> = -60..=60;
/// The first byte for exponents below and above `NEAR`, which follow in four more.
const FAR: [u8; 2] = [0x81, 0xff];
/// Stands for a scale that follows in two more bytes.
const LONG_SCALE: u8 = 0xff;
const SHORT_KEY_BYTES: u32 = CHUNK_BYTES as u32 + 2;

/// The inverses of the powers of five, modulo 2^128. Multiplying by one divides a multiple of that power exactly.
const INVERSE_FIVES: [u128; CHUNK_DIGITS + 1] = {
    let mut inverses = [1u128; CHUNK_DIGITS + 1];
    let mut exponent = 1;
    while exponent <= CHUNK_DIGITS {
        inverses[exponent] = inverses[exponent - 1].wrapping_mul(u128::MAX / 5 * 4 + 1);
        exponent += 1;
    }
    inverses
};

/// The Arrow view of the key of `digits` × 10^-`scale`, shown with `places`, if it has one chunk.
#[inline]
pub(super) fn short_view(digits: i128, scale: u16, places: u16) -> Option<u128> {
    let places = u8::try_from(places).ok().filter(|places| *places != LONG_SCALE)?;
    let magnitude = digits.unsigned_abs();
    let log = u64::try_from(magnitude).map_or_else(|_| magnitude.checked_ilog10(), u64::checked_ilog10);
    let Some(count) = log.map(|log| log as usize + 1) else {
        return Some(2 | u128::from(ZERO) << 32 | u128::from(places) << 40);
    };
    let exponent = Some(count as i32 - i32::from(scale)).filter(|exponent| NEAR.contains(exponent))?;
    let chunk = magnitude * TENS[CHUNK_DIGITS.checked_sub(count)?] as u128;
    let body = ((UNIT + exponent) as u128) << 80 | chunk << 1;
    let body = if digits < 0 { body ^ ((1 << 88) - 1) } else { body };
    Some((body << 8 | u128::from(places)).swap_bytes() | u128::from(SHORT_KEY_BYTES))
}

/// The digits and the scale in a view, if it holds a key of one chunk that needs no padding.
#[inline]
pub(super) fn read_short(view: u128) -> Option<(i128, u16)> {
    if view as u32 == 2 {
        return Some((0, ((view >> 40) as u8).into()));
    }
    let key = (view & !u128::from(u32::MAX)).swap_bytes();
    let negative = (key >> 88) < ZERO.into();
    let body = if negative { key >> 8 ^ ((1 << 88) - 1) } else { key >> 8 };
    let (exponent, scale) = ((body >> 80) as i32 - UNIT, key as u8);
    let padding = usize::try_from(CHUNK_DIGITS as i32 - exponent - i32::from(scale)).ok()?;
    let inverse = INVERSE_FIVES.get(padding).filter(|_| view as u32 == SHORT_KEY_BYTES)?;
    let magnitude = ((body & ((1 << 80) - 1)) >> (1 + padding)).wrapping_mul(*inverse) as i128;
    Some((if negative { -magnitude } else { magnitude }, scale.into()))
}

pub(crate) fn write(number: &Numeric) -> Vec<u8> {
    let written = number.digits.magnitude().to_string();
    let exponent = written.len() as i32 - i32::from(number.scale);
    let mantissa = written.trim_end_matches('0').as_bytes();
    let mut key = match exponent {
        _ if mantissa.is_empty() => vec![ZERO],
        _ if NEAR.contains(&exponent) => vec![(UNIT + exponent) as u8],
        _ => [&[FAR[usize::from(exponent > 0)]][..], &exponent.to_be_bytes()].concat(),
    };
    let mut chunks = mantissa.chunks(CHUNK_DIGITS).peekable();
    while let Some(digits) = chunks.next() {
        let chunk =
            digits.iter().fold(0, |sum, digit| sum * 10 + i128::from(digit - b'0')) * TENS[CHUNK_DIGITS - digits.len()];
        key.extend_from_slice(&(chunk << 1 | i128::from(chunks.peek().is_some())).to_be_bytes()[16 - CHUNK_BYTES..]);
    }
    if number.digits.is_negative() {
        key.iter_mut().for_each(|byte| *byte = !*byte);
    }
    match u8::try_from(number.scale) {
        Ok(scale) if scale != LONG_SCALE => key.push(scale),
        _ => key.extend([LONG_SCALE].into_iter().chain(number.scale.to_be_bytes())),
    }
    key
}

pub(super) fn read(key: &[u8]) -> Numeric {
    governor::checkpoint();
    let flip = if key[0] < ZERO { u8::MAX } else { 0 };
    let mut bytes = key.iter();
    let mut next =
        |count: usize, flip: u8| bytes.by_ref().take(count).fold(0, |sum, byte| sum << 8 | u128::from(byte ^ flip));
    let first = next(1, flip) as u8;
    let mut exponent = if FAR.contains(&first) { next(4, flip) as i32 } else { i32::from(first) - UNIT };
    let (mut mantissa, mut more) = (BigInt::ZERO, first != ZERO);
    while more {
        let chunk = next(CHUNK_BYTES, flip);
        mantissa = mantissa * TENS[CHUNK_DIGITS] + (chunk >> 1);
        exponent -= CHUNK_DIGITS as i32;
        more = chunk & 1 == 1;
    }
    let scale = match next(1, 0) as u8 {
        LONG_SCALE => next(2, 0) as u16,
        scale => scale.into(),
    };
    let padding = exponent + i32::from(scale);
    let power = big_ten(padding.unsigned_abs());
    let magnitude = if padding < 0 { Rounding::Truncate.divide(&mantissa, &power) } else { mantissa * power };
    Numeric { digits: if flip == 0 { magnitude } else { -magnitude }, scale }
}
