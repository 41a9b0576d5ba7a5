//! Sorting many rows by small keys, at the pace of memory that is read in order.
//!
//! To fetch each value from its old place would cost a line of the cache for four bytes. So values first go to their *bucket* of
//! neighbouring rows, in a few hundred streams, and then to their places within it while it lies in the cache.

use arrow::buffer::ScalarBuffer;
use exact::Vector;

pub struct Moves {
    bucket_rows: usize,
    /// By old row.
    buckets: Vec<u16>,
    /// The place of each value in its bucket, in the order in which they come there.
    places: Vec<u16>,
}

impl Moves {
    /// Into the order of these keys, which are below `count`. Rows that tie keep their order. There are no more buckets than fit 16 bits.
    pub fn sorting(keys: &[u32], count: usize, bucket_rows: usize) -> Moves {
        let bucket_rows = bucket_rows.max(keys.len().div_ceil(1 << u16::BITS)).next_power_of_two().min(1 << u16::BITS);
        let mut next = vec![0_u32; count];
        keys.iter().for_each(|key| next[*key as usize] += 1);
        next.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
        let (mut ends, mut places) = (Vec::from_iter((0..keys.len()).step_by(bucket_rows)), vec![0; keys.len()]);
        let bucket = |key: &u32| {
            let row = next[*key as usize] as usize;
            next[*key as usize] += 1;
            let bucket = row >> bucket_rows.ilog2();
            places[ends[bucket]] = (row & (bucket_rows - 1)) as u16;
            ends[bucket] += 1;
            bucket as u16
        };
        Moves { bucket_rows, buckets: keys.iter().map(bucket).collect(), places }
    }

    pub fn apply(&self, values: &[u32]) -> ScalarBuffer<u32> {
        governor::checkpoint();
        let mut ends = Vec::from_iter((0..values.len()).step_by(self.bucket_rows));
        let (mut moved, mut own) = (vec![0; values.len()], vec![]);
        for (value, bucket) in values.iter().zip(&self.buckets) {
            let end = &mut ends[usize::from(*bucket)];
            moved[*end] = *value;
            *end += 1;
        }
        for (bucket, places) in moved.chunks_mut(self.bucket_rows).zip(self.places.chunks(self.bucket_rows)) {
            bucket.clone_into(&mut own);
            own.iter().zip(places).for_each(|(value, place)| bucket[usize::from(*place)] = *value);
        }
        moved.into()
    }

    pub fn vector(&self, vector: &Vector) -> Vector {
        vector.take(&self.apply(&Vec::from_iter(0..vector.len as u32)))
    }
}
