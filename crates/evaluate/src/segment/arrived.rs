//! An id that stays in its order of arrival, while the rest of its term goes into a bucket.
//!
//! Ascending ids are small, and a few listed ones are found without reading the others. Cut into a hundred buckets they
//! would be neither. So they are stored as they came, and beside each the number of its term's bucket:
//!
//! ```text
//! place    0   1   2   3   4          row      0  1 │ 2  3  4
//! id      10  11  15  17  20          bucket   0  0 │ 1  1  1
//! bucket   1   0   1   1   0          id      11 20 │ 10 15 17    (not stored)
//! ```
//!
//! A bucket keeps its terms in order, so a place's row is found by counting the earlier places with the same bucket.
//! The buckets' numbers cost just the bits that the bucketed codes save.

use std::ops::Range;
use std::sync::OnceLock;

use exact::{Vector, lanes};

use super::column::StoredColumn;
use super::packed::{BLOCK_ROWS, Packed, Packer};
use super::reorder::{BUCKETS_MAX, bucketed};

#[derive(Debug)]
pub struct Arrived {
    /// By place. It has no NULLs.
    pub column: StoredColumn,
    pub buckets: Packed,
    /// For each bucket, the row that it has got to at the start of each block of places, and at the end.
    marks: OnceLock<Vec<u32>>,
    by_row: OnceLock<StoredColumn>,
}

impl Arrived {
    /// None if the parts do not fit together.
    pub fn new(column: StoredColumn, buckets: Packed) -> Option<Arrived> {
        let is_sound = column.valid.is_none() && buckets.holds_codes(BUCKETS_MAX);
        is_sound.then(|| Arrived { column, buckets, marks: OnceLock::new(), by_row: OnceLock::new() })
    }

    fn bucket_count(&self) -> usize {
        self.buckets.range().1 as usize + 1
    }

    /// The most heap that it may come to hold.
    pub fn size_bytes(&self) -> usize {
        let bucket_bytes = self.buckets.parts().1.len();
        self.bucket_count() * self.buckets.blocks().len() * 4 + self.column.values.parts().1.len() + bucket_bytes
    }

    /// The column as any other, for a reader that needs every row's id. It is made on first use, and then kept.
    pub fn by_row(&self) -> &StoredColumn {
        self.by_row.get_or_init(|| {
            let values = bucketed(&self.column.values, &self.buckets, Packer::default);
            StoredColumn { ty: self.column.ty, values, valid: None }
        })
    }

    /// Each bucket's marks, which are counted on first use.
    pub fn marks(&self) -> std::slice::ChunksExact<'_, u32> {
        let each = self.buckets.blocks().len() + 1;
        let marks = self.marks.get_or_init(|| {
            let (mut marks, mut buffer) = (vec![0; each * self.bucket_count()], vec![]);
            for block in 1..each {
                let mut counts = [0; BUCKETS_MAX];
                self.buckets_in(block - 1, &mut buffer).iter().for_each(|bucket| counts[*bucket as usize] += 1);
                marks.chunks_exact_mut(each).zip(counts).for_each(|(marks, count)| marks[block] = count);
            }
            let mut row = 0;
            for mark in &mut marks {
                row += *mark;
                *mark = row;
            }
            marks
        });
        marks.chunks_exact(each)
    }

    fn buckets_in<'a>(&self, block: usize, buffer: &'a mut Vec<u32>) -> &'a [u32] {
        let start = block * BLOCK_ROWS;
        self.buckets.read_codes_into(start, BLOCK_ROWS.min(self.buckets.len() - start), buffer);
        buffer
    }

    /// For each bucket, the row that it has got to at a place.
    fn rows_at(&self, place: usize, buffer: &mut Vec<u32>) -> Vec<u32> {
        let (block, before) = (place / BLOCK_ROWS, place % BLOCK_ROWS);
        let mut rows: Vec<u32> = self.marks().map(|marks| marks[block]).collect();
        if before > 0 {
            self.buckets_in(block, buffer)[..before].iter().for_each(|bucket| rows[*bucket as usize] += 1);
        }
        rows
    }

    /// The rows of these runs of places, as runs in order.
    pub fn rows_of(&self, places: &[Range<u32>]) -> Vec<Range<u32>> {
        let (mut runs, mut buffer) = (vec![], vec![]);
        for places in places {
            if places.len() >= self.bucket_count() {
                let [starts, ends] = [places.start, places.end].map(|place| self.rows_at(place as usize, &mut buffer));
                runs.extend(starts.into_iter().zip(ends).map(|(start, end)| start..end).filter(|run| !run.is_empty()));
                continue;
            }
            for place in places.clone().map(|place| place as usize) {
                let (block, before) = (place / BLOCK_ROWS, place % BLOCK_ROWS);
                let buckets = self.buckets_in(block, &mut buffer);
                let marks = self.marks().nth(buckets[before] as usize).expect("every bucket has marks");
                let row = marks[block] + count(&buckets[..before], buckets[before]);
                runs.push(row..row + 1);
            }
        }
        runs.sort_unstable_by_key(|run| run.start);
        runs
    }

    pub fn take(&self, rows: &[u32]) -> Vector {
        if rows.len() > self.buckets.blocks().len() {
            return self.by_row().take(rows);
        }
        let (firsts, mut buffer): (Vec<u32>, _) = (self.marks().map(|marks| marks[0]).collect(), vec![]);
        let place = |&row: &u32| {
            let bucket = firsts.partition_point(|first| *first <= row) - 1;
            let marks = self.marks().nth(bucket).expect("every bucket has marks");
            let block = marks.partition_point(|mark| *mark <= row) - 1;
            let own = lanes::test(self.buckets_in(block, &mut buffer), move |own| own == bucket as u32);
            let before = own.set_indices().nth((row - marks[block]) as usize).expect("the marks counted it");
            (block * BLOCK_ROWS + before) as u32
        };
        self.column.take(&rows.iter().map(place).collect::<Vec<_>>())
    }
}

vectorised! {
    fn count(buckets: &[u32], wanted: u32) -> u32 {
        buckets.iter().fold(0, |count, bucket| count + u32::from(*bucket == wanted))
    }
}
