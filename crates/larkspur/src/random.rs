//! Randomness without state: each draw is a function of the seed and of what it is drawn for.

/// SplitMix64's finaliser.
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// The draws of one row, in order.
pub struct Draws(u64);

impl Draws {
    pub fn new(seed: u64, row: u64) -> Draws {
        Draws(mix(mix(seed) ^ row))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    /// Uniform in [0, 1).
    pub fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn below(&mut self, end: usize) -> usize {
        (self.unit() * end as f64) as usize
    }

    /// Below `end`, and the more often small the higher the power.
    pub fn skewed(&mut self, end: usize, power: i32) -> usize {
        (self.unit().powi(power) * end as f64) as usize
    }
}

/// A shuffle of `0..len` that can be read at any place, both ways: a Feistel network on the next power of four,
/// applied again for as long as it lands outside.
#[derive(Clone, Copy)]
pub struct Shuffle {
    len: u64,
    half_bits: u32,
    keys: [u64; 4],
}

impl Shuffle {
    pub fn new(len: u64, seed: u64) -> Shuffle {
        let mut draws = Draws::new(seed, len);
        Shuffle { len, half_bits: len.max(1).ilog2() / 2 + 1, keys: std::array::from_fn(|_| draws.bits()) }
    }

    pub fn forward(&self, x: u64) -> u64 {
        self.walk(x, self.keys)
    }

    pub fn backward(&self, x: u64) -> u64 {
        let [a, b, c, d] = self.keys;
        self.walk(x, [d, c, b, a])
    }

    fn walk(&self, mut x: u64, keys: [u64; 4]) -> u64 {
        assert!(x < self.len, "{x} lies outside a shuffle of {}", self.len);
        loop {
            let (mut left, mut right) = (x >> self.half_bits, x & ((1 << self.half_bits) - 1));
            for key in keys {
                (left, right) = (right, left ^ (mix(right ^ key) >> (64 - self.half_bits)));
            }
            // The halves change places once more, which makes the network its own inverse under reversed keys.
            x = right << self.half_bits | left;
            if x < self.len {
                return x;
            }
        }
    }
}
