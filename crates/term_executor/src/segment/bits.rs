//! One block's bits, for loops that use each value as they unpack it.

use super::packed::{BLOCK_ROWS, LANES, Plane, STRIPE_BYTES, word};

/// A block of distances that have 32 bits at most.
#[derive(Clone, Copy)]
pub struct Bits<'a> {
    /// What they are distances from.
    pub min: i64,
    /// Never empty.
    plane: &'a Plane,
    pub width: usize,
}

impl<'a> Bits<'a> {
    #[inline(always)]
    pub(super) fn new(min: i64, plane: &'a Plane) -> Bits<'a> {
        Bits { min, plane: if plane.is_empty() { &[[0; STRIPE_BYTES]] } else { plane }, width: plane.len() }
    }

    #[inline(always)]
    pub fn mask(&self) -> u32 {
        ((1_u64 << self.width) - 1) as u32
    }

    /// The stripes in which a row of 32 neighbours begins and ends, and at which bit of the first it begins.
    #[inline(always)]
    pub fn stripes_of(&self, row: usize) -> (&'a [u8; STRIPE_BYTES], &'a [u8; STRIPE_BYTES], u32) {
        assert!(row < BLOCK_ROWS / LANES);
        let start = row * self.width;
        // SAFETY: the 32 rows take as many bits of each lane as the plane has, and it has a stripe even if they take none.
        let stripe = |bit: usize| unsafe { self.plane.get_unchecked(bit / 32) };
        (stripe(start), stripe(start + self.width.max(1) - 1), (start % 32) as u32)
    }

    /// Visits every distance, with its place in the block. In a damaged segment it may exceed the block's range.
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(usize, u32)) {
        let mask = self.mask();
        for row in 0..BLOCK_ROWS / LANES {
            // Copies, so that the compiler need not fear that writing the values changes them.
            let (&low, high, shift) = self.stripes_of(row);
            if shift as usize + self.width <= 32 {
                for lane in 0..LANES {
                    visit(row * LANES + lane, word(&low, lane) >> shift & mask);
                }
            } else {
                let high = *high;
                for lane in 0..LANES {
                    visit(row * LANES + lane, (word(&low, lane) >> shift | word(&high, lane) << (32 - shift)) & mask);
                }
            }
        }
    }
}
