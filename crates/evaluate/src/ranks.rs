//! A fixed set of keys, each with a small number of its own.
//!
//! Ids are mostly sparse, but not very. A bit for each possible key, and a count of the set bits before each word, then
//! take less room than a hash table, and a key that is absent costs one look at them.

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::lanes;
use hashbrown::HashMap;

/// The number of a key that is not in the set, and the row of a partner that is not there.
pub const ABSENT: u32 = u32::MAX;

const BITS_PER_KEY_MAX: u64 = 512;
const SPARSE_BITS_PER_KEY: usize = 16;
const BITS_MAX: u64 = 1 << 28;

pub struct Ranks {
    pub count: usize,
    keys: Set,
}

enum Set {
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

    pub fn new(keys: &[u64]) -> Ranks {
        let max = lanes::extremes(keys).1;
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
        let (mut count, mut before) = (0, lanes::map(&words, u64::count_ones).to_vec());
        for ones in &mut before {
            (*ones, count) = (count, count + *ones);
        }
        Ranks { count: count as usize, keys: Set::Bits { words, before } }
    }

    /// Whether so few of the keys in its range are in the set that it pays to ask that first.
    pub fn is_sparse(&self) -> bool {
        matches!(&self.keys, Set::Bits { words, .. } if self.count * SPARSE_BITS_PER_KEY <= (words.len() - 2) * 64)
    }

    /// Which values have their distance from `min` in a sparse set.
    pub fn has(&self, values: &[i64], min: i64) -> BooleanBuffer {
        let Set::Bits { words, .. } = &self.keys else { unreachable!("a sparse set is made of bits") };
        let (words, last) = (&words[..], words.len() - 1);
        let bits = lanes::map(values, move |value| {
            let key = value.wrapping_sub(min) as u64;
            words[last.min((key / 64) as usize)] >> (key % 64)
        });
        lanes::test(&bits, |bits| bits & 1 == 1)
    }

    /// Each key's number, which is below `count`, or [`ABSENT`].
    pub fn of(&self, keys: &[u64]) -> ScalarBuffer<u32> {
        match &self.keys {
            Set::Hashed(numbers) => keys.iter().map(|key| numbers.get(key).copied().unwrap_or(ABSENT)).collect(),
            Set::Bits { words, before } => {
                let (words, before, last) = (&words[..], &before[..words.len()], words.len() - 1);
                lanes::map(keys, move |key| {
                    let (index, bit) = (last.min((key / 64) as usize), 1 << (key % 64));
                    let rank = before[index] + (words[index] & (bit - 1)).count_ones();
                    if words[index] & bit == 0 { ABSENT } else { rank }
                })
            }
        }
    }
}
