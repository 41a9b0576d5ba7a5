//! A fixed set of keys, each with a small number of its own.
//!
//! Ids are mostly sparse, but not very. A bit for each possible key, and a count of the set bits before each word, then
//! take less room than a hash table, and a key that is absent costs one look at them.

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::lanes;
use hashbrown::HashMap;

/// The number of a key that is not in the set, and the row of a partner that is not there.
pub const ABSENT: u32 = u32::MAX;

const DENSE_NUMBERS_PER_KEY: u64 = 3;
const BITS_PER_KEY_MAX: u64 = 512;
const SPARSE_BITS_PER_KEY: usize = 16;
const BITS_MAX: u64 = 1 << 28;

/// Numbers below `count` for the keys of a set, which cannot grow.
pub struct Ranks {
    pub count: usize,
    keys: Set,
}

enum Set {
    /// So many of the keys below `count` are in the set that all are taken to be.
    Dense,
    /// The last word is empty, and stands for all keys beyond it.
    Bits {
        words: Vec<u64>,
        before: Vec<u32>,
    },
    Hashed(HashMap<u64, u32>),
}

impl Ranks {
    /// Whether bits serve for so many keys, none greater than `max`.
    pub fn are_bits(keys: usize, max: u64) -> bool {
        max < BITS_MAX.min(keys as u64 * BITS_PER_KEY_MAX)
    }

    /// Of these keys, which may repeat.
    pub fn new(keys: &[u64]) -> Ranks {
        let max = lanes::extremes(keys).1;
        if max < keys.len() as u64 * DENSE_NUMBERS_PER_KEY {
            return Ranks { count: max as usize + 1, keys: Set::Dense };
        }
        if !Ranks::are_bits(keys.len(), max) {
            let mut numbers = HashMap::with_capacity(keys.len());
            for &key in keys {
                let next = numbers.len() as u32;
                numbers.entry(key).or_insert(next);
            }
            return Ranks { count: numbers.len(), keys: Set::Hashed(numbers) };
        }
        let mut words = vec![0_u64; max as usize / 64 + 2];
        keys.iter().for_each(|&key| words[key as usize / 64] |= 1 << (key % 64));
        let mut count = 0;
        let mut before = lanes::map(&words, u64::count_ones).to_vec();
        for ones in &mut before {
            (*ones, count) = (count, count + *ones);
        }
        Ranks { count: count as usize, keys: Set::Bits { words, before } }
    }

    /// Whether the keys lie so far apart that they are kept in a hash table.
    pub fn is_hashed(&self) -> bool {
        matches!(self.keys, Set::Hashed(_))
    }

    /// Whether so few of the keys in its range are in the set that it pays to ask that first.
    pub fn is_sparse(&self) -> bool {
        matches!(&self.keys, Set::Bits { words, .. } if self.count * SPARSE_BITS_PER_KEY <= (words.len() - 2) * 64)
    }

    /// Which values have their distance from `min` in a sparse set.
    pub fn has(&self, values: &[i64], min: i64) -> BooleanBuffer {
        let Set::Bits { words, .. } = &self.keys else { unreachable!("a sparse set is made of bits") };
        let mut bits = vec![0; values.len()];
        spread_bits(&mut bits, values, min, words);
        lanes::test(&bits, |bits| bits & 1 == 1)
    }

    /// The number of each value's distance from `min`, which is below `count`. One that is not in the set has
    /// [`ABSENT`], or a number that no other has.
    pub fn of_distances(&self, values: &[i64], min: i64) -> ScalarBuffer<u32> {
        let key = move |value: i64| value.wrapping_sub(min) as u64;
        let count = self.count as u64;
        match &self.keys {
            Set::Dense => lanes::map(values, move |value| if key(value) < count { key(value) as u32 } else { ABSENT }),
            Set::Hashed(numbers) => values.iter().map(|value| *numbers.get(&key(*value)).unwrap_or(&ABSENT)).collect(),
            Set::Bits { words, before } => {
                let mut ranks = vec![0; values.len()];
                count_bits(&mut ranks, values, min, words, before);
                ranks.into()
            }
        }
    }

    /// Likewise of keys.
    pub fn of(&self, keys: &[u64]) -> ScalarBuffer<u32> {
        // SAFETY: the two types have the same size and alignment, and any bits are a value of both.
        self.of_distances(unsafe { std::slice::from_raw_parts(keys.as_ptr().cast(), keys.len()) }, 0)
    }
}

// Only as arguments are the slices known to lie apart, without which no vector instruction may gather from one.

vectorised! {
    /// Moves each value's bit to the lowest place of its own word.
    fn spread_bits(bits: &mut [u64], values: &[i64], min: i64, words: &[u64]) {
        let Some(last) = words.len().checked_sub(1) else { return };
        for (bits, value) in bits.iter_mut().zip(values) {
            let key = value.wrapping_sub(min) as u64;
            *bits = words[last.min((key / 64) as usize)] >> (key % 64);
        }
    }
}

vectorised! {
    fn count_bits(ranks: &mut [u32], values: &[i64], min: i64, words: &[u64], before: &[u32]) {
        let (before, Some(last)) = (&before[..words.len()], words.len().checked_sub(1)) else { return };
        for (rank, value) in ranks.iter_mut().zip(values) {
            let key = value.wrapping_sub(min) as u64;
            let index = last.min((key / 64) as usize);
            let bit = 1 << (key % 64);
            let number = before[index] + (words[index] & (bit - 1)).count_ones();
            *rank = if words[index] & bit == 0 { ABSENT } else { number };
        }
    }
}
