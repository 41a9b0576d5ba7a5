//! An id that stays in its order of loading, while the rest of its term goes into a run.
//!
//! Ascending ids are small, and a few listed ones are found without reading the others. In the rows' order they would be
//! neither. So they are stored as they came, and beside them the [`Permutation`] that tells where each term went:
//!
//! ```text
//! place    0   1   2   3   4   5          row      0   1   2 │  3   4   5
//! id      10  11  15  17  20  21          rank     1   2   0 │  5   3   4
//! bucket   1   0   1   1   0   0          id      20  21  11 │ 17  10  15    (not stored)
//! ```
//!
//! A place's rank is found by counting the earlier places with the same bucket, and its row by searching that bucket for
//! the rank. A range of ids is one range of ranks in each bucket. All this costs a byte more than the id would in
//! the order of the rows.

use std::ops::Range;
use std::sync::OnceLock;

use arrow::buffer::BooleanBuffer;
use exact::{Vector, lanes};

use super::bits::Bits;
use super::column::StoredColumn;
use super::packed::{BLOCK_ROWS, LANES, Packed, Packer};
use super::permutation::{BUCKETS_MAX, Permutation, bucket_rows};
use super::prefetch;

/// The buckets of a place are asked for this many places before they are counted.
const PLACES_AHEAD: usize = 3;
/// With more runs than this to find in a bucket, it is quicker to look each of its ranks up among them.
const RUNS_TRIED_MAX: usize = 48;

#[derive(Debug)]
pub struct LoadOrdered {
    /// By place. It has no NULLs.
    pub column: StoredColumn,
    pub order: Permutation,
    /// For each bucket, the rank that it has got to at the start of each block of places, and at the end.
    marks: OnceLock<Vec<u32>>,
    by_row: OnceLock<StoredColumn>,
}

impl LoadOrdered {
    /// None if the parts do not fit together.
    pub fn new(column: StoredColumn, order: Permutation) -> Option<LoadOrdered> {
        let is_sound =
            column.is_simple() && order.buckets.holds_codes(BUCKETS_MAX) && order.ranks.holds_codes(order.ranks.len());
        is_sound.then(|| LoadOrdered { column, order, marks: OnceLock::new(), by_row: OnceLock::new() })
    }

    pub fn parts(&self) -> [&Packed; 3] {
        [&self.column.values, &self.order.buckets, &self.order.ranks]
    }

    fn bucket_count(&self) -> usize {
        self.order.buckets.range().1 as usize + 1
    }

    /// The most heap that it may come to hold.
    pub fn size_bytes(&self) -> usize {
        let by_row_bytes: usize = self.parts().iter().map(|part| part.parts().1.len()).sum();
        self.bucket_count() * self.order.buckets.blocks().len() * 4 + by_row_bytes
    }

    /// The column as any other, for a reader that needs every row's id. It is made on first use, and then kept.
    pub fn by_row(&self) -> &StoredColumn {
        self.by_row.get_or_init(|| {
            let values = self.order.apply(&self.column.values, Packer::default);
            StoredColumn::new(self.column.ty, values)
        })
    }

    /// Each bucket's marks, which are counted on first use.
    pub fn marks(&self) -> std::slice::ChunksExact<'_, u32> {
        let each = self.order.buckets.blocks().len() + 1;
        let marks = self.marks.get_or_init(|| {
            let (mut marks, mut buffer) = (vec![0; each * self.bucket_count()], vec![]);
            for block in 1..each {
                let mut counts = [0; BUCKETS_MAX];
                self.buckets_in(block - 1, &mut buffer).iter().for_each(|bucket| counts[*bucket as usize] += 1);
                marks.chunks_exact_mut(each).zip(counts).for_each(|(marks, count)| marks[block] = count);
            }
            let mut rank = 0;
            for mark in &mut marks {
                rank += *mark;
                *mark = rank;
            }
            marks
        });
        marks.chunks_exact(each)
    }

    fn buckets_in<'a>(&self, block: usize, buffer: &'a mut Vec<u32>) -> &'a [u32] {
        let start = block * BLOCK_ROWS;
        self.order.buckets.read_codes_into(start, BLOCK_ROWS.min(self.order.buckets.len() - start), buffer);
        buffer
    }

    /// For each bucket, the rank that it has got to at a place.
    fn ranks_at(&self, place: usize, buffer: &mut Vec<u32>) -> Vec<u32> {
        let (block, before) = (place / BLOCK_ROWS, place % BLOCK_ROWS);
        let mut ranks: Vec<u32> = self.marks().map(|marks| marks[block]).collect();
        if before > 0 {
            self.buckets_in(block, buffer)[..before].iter().for_each(|bucket| ranks[*bucket as usize] += 1);
        }
        ranks
    }

    /// The ranks of these runs of places, as runs in order.
    pub fn ranks_of(&self, all: &[Range<u32>]) -> Vec<Range<u32>> {
        let (mut runs, mut buffer) = (vec![], vec![]);
        for (index, places) in all.iter().enumerate() {
            if let Some(later) = all.get(index + PLACES_AHEAD) {
                prefetch(self.order.buckets.bits_of(later.start as usize, BLOCK_ROWS));
            }
            if places.len() >= self.bucket_count() {
                let [starts, ends] = [places.start, places.end].map(|place| self.ranks_at(place as usize, &mut buffer));
                runs.extend(starts.into_iter().zip(ends).map(|(start, end)| start..end).filter(|run| !run.is_empty()));
                continue;
            }
            for place in places.clone().map(|place| place as usize) {
                let (block, before) = (place / BLOCK_ROWS, place % BLOCK_ROWS);
                let buckets = self.buckets_in(block, &mut buffer);
                let marks = self.marks().nth(buckets[before] as usize).expect("every bucket has marks");
                let rank = marks[block] + count(&buckets[..before], buckets[before]);
                runs.push(rank..rank + 1);
            }
        }
        runs.sort_unstable_by_key(|run| run.start);
        runs
    }

    /// The rows with these runs of ranks, which are in order and each within a bucket.
    pub fn rows_ranked(&self, runs: &[Range<u32>]) -> Vec<u32> {
        let (ranks, size, mut rows) = (&self.order.ranks, bucket_rows(self.order.ranks.len()), vec![]);
        let start_of = |run: &Range<u32>| run.start as usize / size * size;
        let mut buckets = runs.chunk_by(|a, b| start_of(a) == start_of(b)).peekable();
        while let Some(runs) = buckets.next() {
            let all_found = rows.len() + runs.iter().map(Range::len).sum::<usize>();
            buckets.peek().inspect(|next| prefetch(ranks.bits_of(start_of(&next[0]), BLOCK_ROWS)));
            for start in (start_of(&runs[0])..ranks.len()).take(size).step_by(BLOCK_ROWS) {
                if rows.len() >= all_found {
                    break;
                }
                prefetch(ranks.bits_of(start + BLOCK_ROWS, BLOCK_ROWS));
                if let Some(found) = find(ranks, start, runs) {
                    rows.extend(found.set_indices().map(|row| (start + row) as u32));
                }
            }
        }
        rows
    }

    /// Whether so many rows are better [taken](LoadOrdered::take) than read [by row](LoadOrdered::by_row).
    pub fn are_few(&self, rows: usize) -> bool {
        rows <= self.order.buckets.blocks().len()
    }

    pub fn take(&self, rows: &[u32]) -> Vector {
        let (firsts, mut buffer): (Vec<u32>, _) = (self.marks().map(|marks| marks[0]).collect(), vec![]);
        let place = |rank: i64| {
            let rank = rank as u32;
            let bucket = firsts.partition_point(|first| *first <= rank) - 1;
            let marks = self.marks().nth(bucket).expect("every bucket has marks");
            let block = marks.partition_point(|mark| *mark <= rank) - 1;
            let own = lanes::test(self.buckets_in(block, &mut buffer), move |own| own == bucket as u32);
            let before = own.set_indices().nth((rank - marks[block]) as usize).expect("the marks counted it");
            (block * BLOCK_ROWS + before) as u32
        };
        self.column.take(&self.order.ranks.take(rows).into_iter().map(place).collect::<Vec<_>>())
    }
}

/// Which rows of the block at `start` have a rank in these runs. None if plainly none has.
fn find(ranks: &Packed, start: usize, runs: &[Range<u32>]) -> Option<BooleanBuffer> {
    let read = || ranks.read_codes(start, BLOCK_ROWS.min(ranks.len() - start));
    if runs.len() > RUNS_TRIED_MAX {
        let run_of = |rank: u32| runs.get(runs.partition_point(|run| run.end <= rank));
        return Some(lanes::test(&read(), |rank| run_of(rank).is_some_and(|run| run.start <= rank)));
    }
    let bits = ranks.bits(start / BLOCK_ROWS);
    let present = runs.iter().filter(|run| bits.is_none_or(|bits| reaches(bits, run)));
    let found = present.map(|&Range { start, end }| lanes::test(&read(), move |rank| (start..end).contains(&rank)));
    found.reduce(|a, b| &a | &b)
}

vectorised! {
    /// Whether any value lies in the run.
    fn reaches(bits: Bits, run: &Range<u32>) -> bool {
        let (low, mut nearest) = (run.start.wrapping_sub(bits.min as u32), [u32::MAX; LANES]);
        bits.for_each(|row, distance| nearest[row % LANES] = nearest[row % LANES].min(distance.wrapping_sub(low)));
        (nearest.into_iter().fold(u32::MAX, u32::min) as usize) < run.len()
    }
}

vectorised! {
    fn count(buckets: &[u32], wanted: u32) -> u32 {
        buckets.iter().fold(0, |count, bucket| count + u32::from(*bucket == wanted))
    }
}
