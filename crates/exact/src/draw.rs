//! `draw(seed, key)`: a number that looks random, and is the same in every run.
//!
//! The manual gives this formula, and users' results rest on it, so it never changes.

use crate::Type;

pub(crate) const PLACES: u16 = 9;
pub(crate) const DIGITS_MAX: i64 = 999_999_999;
/// What the seed, the key and their mixture are multiplied by.
pub(crate) const SEED: u64 = 0xD134_2543_DE82_EF95;
pub(crate) const KEY: u64 = 0x9E37_79B9_7F4A_7C15;
pub(crate) const MIX: u64 = 0xD6E8_FEB8_6659_FD93;

pub(crate) const TYPE: Type = Type::Decimal { precision: Some(PLACES as u8), scale: PLACES };

/// The digits after the point.
#[inline(always)]
pub(crate) fn digits(seed: i64, key: i64) -> i64 {
    let mix = |word: u64| (word ^ word >> 32).wrapping_mul(MIX);
    let stream = (seed as u64).wrapping_mul(SEED).wrapping_add(1);
    let word = mix(mix(stream.wrapping_add((key as u64).wrapping_mul(KEY))));
    (((word >> 32) * (DIGITS_MAX as u64 + 1)) >> 32) as i64
}
