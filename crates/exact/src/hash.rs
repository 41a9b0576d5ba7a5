//! A hash on which equal values agree, whatever their types, on every machine and in every release.
//!
//! It places rows in shards, so changing it would lose stored data's rows.

use arrow::buffer::ScalarBuffer;
use num_traits::ToPrimitive;

use crate::calendar::DAY;
use crate::nested::code;
use crate::{Data, Value, Vector, lanes};

/// 2^64 over the golden ratio.
pub(crate) const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// SplitMix64's step.
#[inline(always)]
fn scramble(word: u64) -> u64 {
    let word = word.wrapping_add(GOLDEN);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

fn hash_bytes(bytes: &[u8], seed: u64) -> u64 {
    bytes.chunks(8).fold(scramble(seed ^ bytes.len() as u64), |hash, chunk| {
        let mut word = [0; 8];
        word[..chunk.len()].copy_from_slice(chunk);
        scramble(hash ^ u64::from_le_bytes(word))
    })
}

impl Value {
    pub fn stable_hash(&self) -> u64 {
        match self {
            Value::Null => 0,
            Value::Bool(truth) => scramble((*truth).into()),
            Value::Int(number) | Value::Timestamp(number) => scramble(*number as u64),
            Value::Date(days) => scramble(i64::from(*days).wrapping_mul(DAY) as u64),
            Value::Numeric(number) => {
                let number = number.normalized();
                match number.digits.to_i64() {
                    Some(whole) if number.scale == 0 => scramble(whole as u64),
                    _ => hash_bytes(&number.digits.to_signed_bytes_le(), u64::from(number.scale) << 32),
                }
            }
            Value::Text(text) => hash_bytes(code::canonical(text).as_bytes(), 0),
            Value::Interval(interval) => hash_bytes(&interval.span().to_le_bytes(), 0),
            Value::Float(_) => scramble(self.canonical().to_float().map_or(0, f64::to_bits)),
        }
    }
}

/// What [`Value::stable_hash`] gives for this number, without making one.
fn hash_decimal(mut digits: i64, mut scale: u16) -> u64 {
    while scale > 0 && digits % 10 == 0 {
        (digits, scale) = (digits / 10, scale - 1);
    }
    if scale == 0 {
        return scramble(digits as u64);
    }
    let bits_with_sign = i64::BITS + 1 - (digits ^ (digits >> 63)).leading_zeros();
    hash_bytes(&digits.to_le_bytes()[..bits_with_sign.div_ceil(8) as usize], u64::from(scale) << 32)
}

/// As [`hash_decimal`], in 128 bits.
fn hash_wide_decimal(mut digits: i128, mut scale: u16) -> u64 {
    loop {
        match i64::try_from(digits) {
            Ok(narrow) => return hash_decimal(narrow, scale),
            Err(_) if scale > 0 && digits & 1 == 0 && digits % 10 == 0 => (digits, scale) = (digits / 10, scale - 1),
            Err(_) => break,
        }
    }
    let bits_with_sign = i128::BITS + 1 - (digits ^ (digits >> 127)).leading_zeros();
    hash_bytes(&digits.to_le_bytes()[..bits_with_sign.div_ceil(8) as usize], u64::from(scale) << 32)
}

impl Vector {
    /// Each row's [`Value::stable_hash`].
    pub fn hashes(&self) -> ScalarBuffer<u64> {
        if let (Data::Narrow { values, .. }, None, true) = (&self.data, &self.nulls, self.ty.is_integer()) {
            return lanes::map(values, |value| scramble(value as u64));
        }
        let mut hashes = vec![0; self.len];
        self.mix_hashes(&mut hashes);
        hashes.into()
    }

    /// Mixes each row's [`Value::stable_hash`] into `hashes`. From zeros, one column gives its values' own hashes.
    pub fn mix_hashes(&self, hashes: &mut [u64]) {
        assert_eq!(hashes.len(), self.len);
        match &self.data {
            Data::Narrow { values, .. } if self.ty.scale() == 0 => {
                let unit = if self.ty == crate::Type::Date { DAY } else { 1 };
                self.mix_each(hashes, |row| scramble(values[row].wrapping_mul(unit) as u64));
            }
            Data::Text(codes) if self.ty.is_coded() => {
                self.mix_each(hashes, |row| hash_bytes(code::canonical(codes.value(row)).as_bytes(), 0))
            }
            Data::Text(texts) => self.mix_each(hashes, |row| hash_bytes(texts.value(row).as_bytes(), 0)),
            Data::Bool(truths) => self.mix_each(hashes, |row| scramble(truths.value(row).into())),
            Data::Narrow { values, .. } => self.mix_each(hashes, |row| hash_decimal(values[row], self.ty.scale())),
            Data::Wide(values) => self.mix_each(hashes, |row| hash_wide_decimal(values[row], self.ty.scale())),
            Data::Scaled(scaled) => scaled.fixed.clone().masked(self.nulls.as_ref()).mix_hashes(hashes),
            _ => self.mix_each(hashes, |row| self.value(row).stable_hash()),
        }
    }

    fn mix_each(&self, hashes: &mut [u64], hash_of: impl Fn(usize) -> u64) {
        for (row, hash) in hashes.iter_mut().enumerate() {
            let null = self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
            *hash = hash.wrapping_mul(GOLDEN).wrapping_add(if null { 0 } else { hash_of(row) });
        }
    }
}
