//! Moving packed columns from the order of loading into the order of the rows.

use exact::lanes;

use super::packed::{BLOCK_ROWS, Packed, Packer};

/// Each bucket in the making holds a block of 8 KiB.
pub const BUCKETS_MAX: usize = 256;
/// So many values stay in the processor's cache.
const UNPACKED_ROWS_MAX: usize = 1 << 18;
/// The processor does not foresee so many streams of writes.
const RANKS_AHEAD: usize = 32;

/// Which row each term goes to from its *place* in the order of loading.
///
/// It is a move in two steps, so that no wide column is ever held unpacked: into a *bucket* of neighbouring rows, and then
/// within that. A term's *rank* is where the first step leaves it. So a bucket's terms rank in their order of loading.
#[derive(Debug)]
pub struct Permutation {
    /// By place.
    pub buckets: Packed,
    /// By row.
    pub ranks: Packed,
}

/// How many rows a bucket has. A power of two, so that ranks fill their bits.
pub fn bucket_rows(rows: usize) -> usize {
    rows.div_ceil(BUCKETS_MAX).next_power_of_two().max(4 * BLOCK_ROWS)
}

impl Permutation {
    /// Of so many terms. `next_rows` appends those of a block of places, and must give every row once.
    pub fn new(rows: usize, mut next_rows: impl FnMut(usize, &mut Vec<u32>)) -> Permutation {
        let size = bucket_rows(rows);
        let mut parts: Vec<_> = (0..rows.div_ceil(size)).map(|_| Packer::for_codes()).collect();
        let mut buckets = Packer::for_codes();
        let mut block = vec![];
        for index in 0..rows.div_ceil(BLOCK_ROWS) {
            block.clear();
            next_rows(index, &mut block);
            block.iter().for_each(|row| parts[(row >> size.ilog2()) as usize].push((*row).into()));
            buckets.extend(&lanes::map(&block, move |row| row >> size.ilog2()));
        }
        let mut ranks = Packer::for_codes();
        let mut own = vec![0; size];
        for (part, start) in parts.into_iter().map(Packer::finish).zip((0_u32..).step_by(size)) {
            (start..).zip(part.read_codes(0, part.len())).for_each(|(rank, row)| own[(row - start) as usize] = rank);
            ranks.extend(&own[..part.len()]);
        }
        Permutation { buckets: buckets.finish(), ranks: ranks.finish() }
    }

    /// As [`Permutation::apply`], for several columns. Those of a short segment are moved in one step, unpacked.
    pub fn mover(&self) -> impl Fn(&Packed, fn() -> Packer) -> Packed {
        let rows = self.ranks.len();
        let places = (rows <= UNPACKED_ROWS_MAX).then(|| {
            let mut places = Packer::for_codes();
            places.extend(&Vec::from_iter(0..rows as u32));
            self.apply(&places.finish(), Packer::for_codes).read_codes(0, rows)
        });
        move |packed, packer| {
            let Some(places) = &places else { return self.apply(packed, packer) };
            let (values, mut moved) = (packed.read(0, rows), packer());
            places.chunks(BLOCK_ROWS).for_each(|places| moved.extend(&lanes::take(&values, places, 0)));
            moved.finish()
        }
    }

    /// Values by place, in the order of the rows.
    pub fn apply(&self, packed: &Packed, packer: fn() -> Packer) -> Packed {
        if packed.range().1.abs_diff(packed.range().0) <= u32::MAX.into() {
            return self.apply_unpacked(packed, packer());
        }
        let mut parts: Vec<_> = (0..=self.buckets.range().1).map(|_| packer()).collect();
        let (mut start, mut own) = (0, vec![]);
        packed.for_each_block(|values| {
            self.buckets.read_codes_into(start, values.len(), &mut own);
            values.iter().zip(&own).for_each(|(value, bucket)| parts[*bucket as usize].push(*value));
            start += values.len();
        });
        let (mut whole, mut by_rank, mut start) = (packer(), vec![], 0);
        for part in parts.into_iter().map(Packer::finish) {
            part.for_each_block(|values| by_rank.extend_from_slice(values));
            // Only in a damaged segment does a part hold anything but one bucket.
            while let len @ 1.. = bucket_rows(packed.len()).min(packed.len() - start)
                && by_rank.len() >= len
            {
                let ranks = lanes::map(&self.ranks.read_codes(start, len), move |rank| rank.wrapping_sub(start as u32));
                whole.extend(&lanes::take(&by_rank, &ranks, by_rank[0]));
                by_rank.drain(..len);
                start += len;
            }
        }
        whole.finish()
    }

    /// The same for values whose distances have 32 bits, and so need not be packed between the steps.
    fn apply_unpacked(&self, packed: &Packed, mut whole: Packer) -> Packed {
        let (rows, least) = (packed.len(), packed.range().0);
        let mut next_ranks: [usize; BUCKETS_MAX] = std::array::from_fn(|bucket| bucket * bucket_rows(rows));
        let (mut by_rank, mut start, mut own) = (vec![0; rows], 0, vec![]);
        packed.for_each_block(|values| {
            self.buckets.read_codes_into(start, values.len(), &mut own);
            for (value, bucket) in values.iter().zip(&own) {
                let rank = &mut next_ranks[*bucket as usize % BUCKETS_MAX];
                lanes::prefetch(&by_rank, *rank + RANKS_AHEAD);
                by_rank[(rows - 1).min(*rank)] = value.wrapping_sub(least) as u32;
                *rank += 1;
            }
            start += values.len();
        });
        for start in (0..rows).step_by(BLOCK_ROWS) {
            self.ranks.read_codes_into(start, BLOCK_ROWS.min(rows - start), &mut own);
            whole.extend(&lanes::map(&lanes::take(&by_rank, &own, 0), move |distance| least + i64::from(distance)));
        }
        whole.finish()
    }
}
