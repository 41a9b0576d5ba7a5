//! From the groups' words to a vector for each lane.
//!
//! With a few rows to a group, this costs as much as the kernel, and memory sets its pace. So the words are read once for
//! all lanes, a block at a time, and each lane is written once.

use arrow::buffer::BooleanBuffer;

use crate::kernel::{Digits, lanes};

/// So many groups stay in the first-level cache while their words are taken apart.
const BLOCK_GROUPS: usize = 256;

/// Some words of each group, side by side.
pub(super) struct Band {
    pub words: Vec<i64>,
    /// One, two or four. No band is wider than an earlier one.
    pub width: usize,
}

/// Some bits of one of a group's words.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Lane {
    pub word: usize,
    pub shift: u32,
    pub bits: u32,
}

impl Lane {
    /// All lanes below come to less than half a unit of this one, so rounding returns what they borrowed.
    #[inline(always)]
    fn of(self, word: i64) -> i64 {
        let (half, above) = (((1_u64 << self.shift) >> 1) as i64, i64::BITS - self.shift - self.bits);
        word.wrapping_add(half) << above >> (i64::BITS - self.bits)
    }

    /// Its band, and its word's place there.
    fn locate(self, bands: &[Band]) -> (&Band, usize) {
        (&bands[self.word / bands[0].width], self.word % bands[0].width)
    }
}

/// The groups in which the lowest lane of the first word is not zero.
pub(super) fn are_nonzero(bands: &[Band], lane: Lane) -> BooleanBuffer {
    fn test<const N: usize>(words: &[i64], bits: u32) -> BooleanBuffer {
        lanes::test(words.as_chunks::<N>().0, move |group| group[0] << (i64::BITS - bits) != 0)
    }
    assert!(lane.word == 0 && lane.shift == 0);
    let Band { words, width } = &bands[0];
    [test::<1>, test::<2>, test::<4>][width.ilog2() as usize](words, lane.bits)
}

/// Each lane's values in these groups, which ascend.
pub(super) fn unpack(bands: &[Band], wanted: &[Lane], groups: &[u32]) -> Vec<Digits> {
    let mut all = Vec::from_iter(wanted.iter().map(|_| (Vec::with_capacity(groups.len()), (i64::MAX, i64::MIN))));
    for block in groups.chunks(BLOCK_GROUPS) {
        for (lane, (values, range)) in wanted.iter().zip(&mut all) {
            let (Band { words, width }, place) = lane.locate(bands);
            let mut own = [0; BLOCK_GROUPS];
            let own = &mut own[..block.len()];
            let read = match (width, place) {
                (1, _) => read::<1, 0>,
                (2, 0) => read::<2, 0>,
                (2, _) => read::<2, 1>,
                (_, place) => [read::<4, 0>, read::<4, 1>, read::<4, 2>, read::<4, 3>][place],
            };
            let (min, max) = read(own, words, *lane, block);
            *range = (range.0.min(min), range.1.max(max));
            values.extend_from_slice(own);
        }
    }
    let digits = |(values, (min, max)): (Vec<i64>, (i64, i64))| match values.is_empty() {
        true => Digits::from_narrow(values.into()),
        false => Digits::Narrow { values: values.into(), min, max },
    };
    all.into_iter().map(digits).collect()
}

lanes::vectorised! {
    /// Also gives the least and the greatest.
    fn read<const N: usize, const PLACE: usize>(out: &mut [i64], words: &[i64], lane: Lane, groups: &[u32]) -> (i64, i64) {
        let (words, first) = (words.as_chunks::<N>().0, groups[0] as usize);
        if groups[groups.len() - 1] as usize == first + groups.len() - 1 {
            out.iter_mut().zip(&words[first..]).for_each(|(out, group)| *out = group[PLACE]);
        } else {
            out.iter_mut().zip(groups).for_each(|(out, group)| *out = words[*group as usize][PLACE]);
        }
        let (mut min, mut max) = (i64::MAX, i64::MIN);
        for out in out {
            *out = lane.of(*out);
            (min, max) = (min.min(*out), max.max(*out));
        }
        (min, max)
    }
}
