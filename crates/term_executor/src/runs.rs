//! Codes that change seldom, as run lengths.
//!
//! A segment's terms are sorted by one of their dimensions, so all the calls of one customer in one month are
//! neighbours: a *run*. That makes three things cheap. A filter on the dimension skips whole ranges of terms, a value
//! that the dimension decides is a constant within a run, and a sum by its keys needs one addition to memory for each
//! run and not for each term.
//!
//! ```text
//! row      0  1  2  3  4  5  6
//! code     4  4  4  0  7  7  7        codes [4, 0, 7], ends [3, 4, 7]
//! ```

use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Data, Vector, lanes};
use itertools::Itertools;

use crate::strips::Strip;

/// Shorter runs than this, on average, are no quicker to work with than a code for each row.
pub const LONG_RUN_ROWS: usize = 4;

/// Ranges of rows: ascending, apart, and none empty.
pub type RowRanges = Vec<Range<usize>>;

/// A code for each row. No run is empty, and a code may have several. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Runs {
    /// By run.
    pub codes: ScalarBuffer<u32>,
    /// By run, the row after its last.
    pub ends: ScalarBuffer<u32>,
    is_numbered: bool,
}

/// Runs in the making. It leaves out empty ones and joins neighbours with the same code.
#[derive(Default)]
struct Builder {
    codes: Vec<u32>,
    ends: Vec<u32>,
}

impl Builder {
    #[inline]
    fn push(&mut self, code: u32, end: u32) {
        match (self.codes.last(), self.ends.last_mut()) {
            (_, Some(last)) if *last == end => {}
            (Some(&same), Some(last)) if same == code => *last = end,
            _ if end == 0 => {}
            _ => {
                self.codes.push(code);
                self.ends.push(end);
            }
        }
    }

    fn finish(self) -> Runs {
        Runs::new(self.codes.into(), self.ends.into())
    }
}

impl Runs {
    pub fn new(codes: ScalarBuffer<u32>, ends: ScalarBuffer<u32>) -> Runs {
        Runs { codes, ends, is_numbered: false }
    }

    /// One run for each code in turn.
    pub fn numbered(ends: ScalarBuffer<u32>) -> Runs {
        Runs { codes: (0..ends.len() as u32).collect(), ends, is_numbered: true }
    }

    /// One run for each code in turn. None if one is empty, or unless they come to so many rows.
    pub fn of_lengths(lengths: &[u32], rows: usize) -> Option<Runs> {
        let mut end = 0_u32;
        let next = |length: &u32| {
            end = end.checked_add(*length).filter(|_| *length > 0)?;
            Some(end)
        };
        let ends: Vec<u32> = lengths.iter().map(next).collect::<Option<_>>()?;
        (end as usize == rows).then(|| Runs::numbered(ends.into()))
    }

    /// The same codes as runs.
    pub fn of_codes(codes: &[u32]) -> Runs {
        Runs::of_codes_if_long(codes, 0).unwrap_or_else(|| Builder::default().finish())
    }

    /// Likewise, if there are some and they have so many rows on average.
    pub fn of_codes_if_long(codes: &[u32], rows_min: usize) -> Option<Runs> {
        let later = codes.get(1..)?;
        let changes = lanes::test_pairs(&codes[..later.len()], later, |own, next| own != next);
        ((changes.count_set_bits() + 1) * rows_min <= codes.len()).then_some(())?;
        let mut lasts = lanes::set_places(&changes);
        lasts.push(later.len() as u32);
        Some(Runs::new(lanes::take(codes, &lasts, 0), lanes::map(&lasts, |last| last + 1)))
    }

    /// How many runs there are.
    pub fn count(&self) -> usize {
        self.ends.len()
    }

    /// Whether they are long enough to be worth treating as runs.
    pub fn are_long(&self) -> bool {
        self.count() * LONG_RUN_ROWS <= self.rows()
    }

    /// How many rows they have.
    pub fn rows(&self) -> usize {
        self.ends.last().map_or(0, |end| *end as usize)
    }

    /// How many rows the longest has.
    pub fn rows_max(&self) -> usize {
        let Some((first, later)) = self.ends.split_first() else { return 0 };
        let lengths = lanes::map_pairs(later, &self.ends[..later.len()], |end, start| end - start);
        lanes::extremes(&lengths).1.max(*first) as usize
    }

    /// Whether it is known that their codes are 0, 1, 2 and so on.
    pub fn are_numbered(&self) -> bool {
        self.is_numbered
    }

    /// The rows of one run.
    pub fn rows_of(&self, run: usize) -> Range<usize> {
        run.checked_sub(1).map_or(0, |before| self.ends[before] as usize)..self.ends[run] as usize
    }

    /// The run that a row lies in, which is no earlier than `from`. Near runs are found soonest.
    pub fn run_at(&self, row: usize, from: usize) -> usize {
        let ends = &self.ends[from..];
        let mut bound = 1;
        while bound < ends.len() && ends[bound - 1] as usize <= row {
            bound *= 4;
        }
        from + ends[..bound.min(ends.len())].partition_point(|end| *end as usize <= row)
    }

    /// The runs of these rows, put one after another.
    pub fn within(&self, ranges: &[Range<usize>]) -> Runs {
        if let [rows] = ranges {
            let first = self.run_at(rows.start, 0);
            let last = self.run_at(rows.end - 1, first);
            let ends = lanes::map(&self.ends[first..=last], |end| end.min(rows.end as u32) - rows.start as u32);
            return Runs::new(self.codes.slice(first, ends.len()), ends);
        }
        let mut kept = Builder::default();
        let mut run = 0;
        let mut rows = 0;
        for range in ranges {
            run = self.run_at(range.start, run);
            while (self.ends[run] as usize) < range.end {
                kept.push(self.codes[run], (rows + self.ends[run] as usize - range.start) as u32);
                run += 1;
            }
            rows += range.len();
            kept.push(self.codes[run], rows as u32);
        }
        kept.finish()
    }

    /// The runs of the rows that pass.
    pub fn filter(&self, passing: &BooleanBuffer) -> Runs {
        let ends = lanes::set_bits_before(passing, &self.ends);
        let starts = [&[0], &ends[..]].concat();
        let kept = lanes::set_places(&lanes::test_pairs(&ends, &starts[..ends.len()], |end, start| end > start));
        if kept.len() == ends.len() {
            return Runs::new(self.codes.clone(), ends.into());
        }
        Runs::new(lanes::take(&self.codes, &kept, 0), lanes::take(&ends, &kept, 0))
    }

    /// With `new[code]` in the place of each code.
    pub fn recoded(&self, new: &[u32]) -> Runs {
        if self.is_numbered {
            return self.joined(&Runs::of_codes(&new[..self.count()]));
        }
        self.joined(&Runs::of_codes(&lanes::take(new, &self.codes, 0)))
    }

    /// With those runs joined that are rows of one of the `longer`.
    fn joined(&self, longer: &Runs) -> Runs {
        Runs { ends: lanes::take(&self.ends, &lanes::map(&longer.ends, |end| end - 1), 0), ..longer.clone() }
    }

    /// Each run's truth, from each code's.
    pub fn truths(&self, by_code: &BooleanBuffer) -> BooleanBuffer {
        if self.is_numbered { by_code.slice(0, self.count()) } else { lanes::take_bits(by_code, &self.codes) }
    }

    /// Each row's truth, from each code's.
    pub fn spread_truths(&self, by_code: &BooleanBuffer) -> BooleanBuffer {
        let mut truths = BooleanBufferBuilder::new(self.rows());
        for rows in self.ranges(&self.truths(by_code)) {
            truths.append_n(rows.start - truths.len(), false);
            truths.append_n(rows.len(), true);
        }
        truths.append_n(self.rows() - truths.len(), false);
        truths.finish()
    }

    /// Each row's value, from each code's.
    pub fn spread(&self, by_code: &Vector) -> Vector {
        let data = match &by_code.data {
            _ if by_code.nulls.is_some() => return by_code.take(&self.expand()),
            Data::Bool(bits) => Data::Bool(self.spread_truths(bits)),
            &Data::Narrow { ref values, min, max } => {
                Data::Narrow { values: lanes::repeated(&lanes::take(values, &self.codes, min), &self.ends), min, max }
            }
            _ => return by_code.take(&self.expand()),
        };
        Vector { ty: by_code.ty, len: self.rows(), data, nulls: None }
    }

    /// The rows of some runs.
    pub fn ranges(&self, chosen: &BooleanBuffer) -> RowRanges {
        chosen.set_slices().map(|(first, end)| self.rows_of(first).start..self.ends[end - 1] as usize).collect()
    }

    /// Only the runs that lie between the first and the last row of some strip. Each takes over the rows of the others
    /// before it.
    pub fn touched_by(&self, strips: &[Strip]) -> Runs {
        let (mut chosen, mut next) = (vec![], 0);
        let join = |a: Range<usize>, b: Range<usize>| if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) };
        for rows in strips.iter().map(|strip| strip.span()).coalesce(join) {
            if next == 0 || (self.ends[next - 1] as usize) < rows.end {
                let first = self.run_at(rows.start, next);
                next = self.run_at(rows.end - 1, first) + 1;
                chosen.extend(first as u32..next as u32);
            }
        }
        Runs::new(lanes::take(&self.codes, &chosen, 0), lanes::take(&self.ends, &chosen, 0))
    }

    /// For each row but the last, whether the next is in the same run. There must be some.
    pub fn with_next(&self) -> BooleanBuffer {
        !&lanes::set_only(&self.ends[..self.count() - 1], self.rows()).slice(1, self.rows() - 1)
    }

    /// Each row's code.
    pub fn expand(&self) -> ScalarBuffer<u32> {
        lanes::repeated(&self.codes, &self.ends)
    }
}
