//! Counting different values without keeping them.

use exact::lanes;
use serde::{Deserialize, Serialize};

/// With 2^10 registers an estimate is typically within 3%.
const REGISTER_BITS: u32 = 10;

/// A HyperLogLog: how many different values there are, from the longest runs of zeros in their hashes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sketch(Vec<u8>);

#[inline(always)]
fn mixed(value: u64) -> u64 {
    let hash = (value ^ (value >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (hash ^ (hash >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

impl Default for Sketch {
    fn default() -> Sketch {
        Sketch(vec![0; 1 << REGISTER_BITS])
    }
}

impl Sketch {
    /// The sketch of these values.
    pub fn of(values: &[u64]) -> Sketch {
        let mut sketch = Sketch::default();
        sketch.insert_all(values);
        sketch
    }

    /// Once every register has some zeros, few values have more, and the others need not be looked at one by one.
    pub fn insert_all(&mut self, values: &[u64]) {
        let fewest = lanes::extremes(&self.0).0;
        if fewest == 0 {
            return values.iter().for_each(|value| self.insert(*value));
        }
        let bound = u64::MAX.checked_shr(fewest.into()).unwrap_or(0);
        let may_count = lanes::test(values, move |value| mixed(value) << REGISTER_BITS <= bound);
        may_count.set_indices().for_each(|at| self.insert(values[at]));
    }

    /// The value need not be well mixed.
    #[inline]
    pub fn insert(&mut self, value: u64) {
        let hash = mixed(value);
        let zeros = ((hash << REGISTER_BITS) | 1).leading_zeros() as u8 + 1;
        let register = &mut self.0[(hash >> (u64::BITS - REGISTER_BITS)) as usize];
        *register = zeros.max(*register);
    }

    /// Also counts the values that the other has seen.
    pub fn merge(&mut self, other: &Sketch) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours = *theirs.max(ours));
    }

    /// About how many different values it has seen.
    pub fn estimate(&self) -> u64 {
        let registers = self.0.len() as f64;
        // 2 to the power of minus the zeros, written as a float's exponent.
        let harmonic: f64 = self.0.iter().map(|&zeros| f64::from_bits((1023 - u64::from(zeros)) << 52)).sum();
        let raw = 0.7213 / (1.0 + 1.079 / registers) * registers * registers / harmonic;
        // While many registers are untouched, counting those is the more exact.
        let untouched = self.0.iter().filter(|&&zeros| zeros == 0).count() as f64;
        let few = raw <= 2.5 * registers && untouched > 0.0;
        (if few { registers * (registers / untouched).ln() } else { raw }).round() as u64
    }
}
