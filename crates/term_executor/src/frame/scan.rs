//! Runs a frame's steps, a chunk of rows at a time. Nothing is unpacked or looked up until something asks for it.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Expr, Floats, Operand, Result, Vector};

use super::{ByRow, Digit, Frame, Step, first_rows};
use crate::context::Context;
use crate::runs::{RowRanges, Runs};
use crate::segment::{BLOCK_ROWS, Prefetcher, in_ranges};
use crate::table::{compose, set_rows};

/// Enough rows to dwarf what each chunk costs, and few enough for several columns to stay in the cache.
const CHUNK_ROWS: usize = 16 * BLOCK_ROWS;
/// The values of shorter runs are looked up for each row.
const REPEATED_ROWS_MIN: usize = 4;

/// Columns that were made on first use, each with how many selections had been made by then.
#[derive(Default)]
struct Memo(RefCell<Vec<(Column, Vector, usize)>>);

impl Memo {
    /// A column goes through the later `selections` only now, since most are not read again after a filter.
    fn get_or(&self, column: Column, selections: &[ScalarBuffer<u32>], make: impl FnOnce() -> Vector) -> Vector {
        if let Some((_, vector, seen)) = self.0.borrow_mut().iter_mut().find(|(name, ..)| *name == column) {
            selections[*seen..].iter().for_each(|rows| *vector = vector.take(rows));
            *seen = selections.len();
            return vector.clone();
        }
        let vector = make();
        self.0.borrow_mut().push((column, vector.clone(), selections.len()));
        vector
    }
}

/// A frame, cut into chunks.
pub struct Scan {
    frame: Frame,
    /// Each chunk's rows.
    chunks: Vec<RowRanges>,
    /// Columns of nested dimensions, brought up to the outermost so that a row needs one look-up.
    flattened: Memo,
    /// The same as floats, if they can be.
    floats: RefCell<BTreeMap<Column, Option<Arc<Floats>>>>,
}

/// Those rows of a chunk that pass the filters.
pub struct Chunk<'a> {
    scan: &'a Scan,
    ranges: &'a [Range<usize>],
    /// Before filtering.
    len: usize,
    /// Counted among the rows of the ranges. None for all.
    passing: Option<ScalarBuffer<u32>>,
    /// What each filter kept of the rows that reached it, as rows and as bits.
    selections: Vec<ScalarBuffer<u32>>,
    masks: Vec<BooleanBuffer>,
    vectors: Memo,
    /// By dimension, the codes of all rows, and of those that pass.
    all_codes: Vec<OnceCell<ScalarBuffer<u32>>>,
    codes: Vec<OnceCell<ScalarBuffer<u32>>>,
    /// By dimension, the runs of the rows that pass.
    runs: Vec<OnceCell<Runs>>,
}

impl Scan {
    pub fn new(frame: Frame) -> Scan {
        let all = 0..frame.rows;
        let chunks = cut(frame.ranges.as_deref().unwrap_or(std::slice::from_ref(&all)));
        Scan { frame, chunks, flattened: Memo::default(), floats: RefCell::default() }
    }

    /// A column of a dimension, by code.
    fn flattened(&self, dimension: usize, column: Column) -> Vector {
        self.flattened.get_or(column, &[], || self.frame.dimensions[dimension].1.vector(column))
    }

    /// The numbers of its chunks.
    pub fn indices(&self) -> Range<usize> {
        0..self.chunks.len()
    }

    /// Visits each chunk that has rows.
    pub fn for_each(
        &self,
        context: &mut Context,
        mut visit: impl FnMut(&Chunk, &mut Context) -> Result<()>,
    ) -> Result<()> {
        for index in self.indices() {
            governor::checkpoint();
            let chunk = self.chunk(index)?;
            if chunk.rows() > 0 {
                visit(&chunk, context)?;
            }
        }
        Ok(())
    }

    /// If it has no rows, then the steps' columns may be missing.
    pub fn chunk(&self, index: usize) -> Result<Chunk<'_>> {
        let ranges = &self.chunks[index];
        let dimensions = self.frame.dimensions.len();
        let mut chunk = Chunk {
            scan: self,
            ranges,
            len: ranges.iter().map(Range::len).sum(),
            passing: None,
            selections: vec![],
            masks: vec![],
            vectors: Memo::default(),
            all_codes: vec![OnceCell::new(); dimensions],
            codes: vec![OnceCell::new(); dimensions],
            runs: vec![OnceCell::new(); dimensions],
        };
        for step in &self.frame.steps {
            match step {
                Step::Filter(condition) => chunk.keep(&chunk.evaluate(condition)?.truths()),
                Step::Extend(column, value) => chunk.define(*column, chunk.evaluate(value)?),
                Step::Sift(index, key) => chunk.keep(&index.sift(&chunk.vector(*key))),
                Step::LookUp(column, index, keys) => {
                    chunk.define(*column, first_rows(index, chunk.rows(), keys, |key| chunk.vector(key)));
                }
            }
            if chunk.rows() == 0 {
                break;
            }
        }
        Ok(chunk)
    }
}

/// The same rows, [`CHUNK_ROWS`] at a time.
fn cut(ranges: &[Range<usize>]) -> Vec<RowRanges> {
    let mut chunks: Vec<RowRanges> = vec![];
    let mut room = 0;
    for mut range in ranges.iter().cloned() {
        while !range.is_empty() {
            if room == 0 {
                chunks.push(vec![]);
                room = CHUNK_ROWS;
            }
            let end = range.end.min(range.start + room);
            chunks.last_mut().expect("one was begun").push(range.start..end);
            room -= end - range.start;
            range.start = end;
        }
    }
    chunks
}

impl Chunk<'_> {
    pub fn rows(&self) -> usize {
        self.passing.as_ref().map_or(self.len, |rows| rows.len())
    }

    pub fn evaluate(&self, expr: &Expr) -> Result<Vector> {
        expr.evaluate_factored(self.rows(), &|column| self.vector(column), &|column| self.operand(column))
    }

    fn operand(&self, column: Column) -> Operand<'_> {
        let coded = self.scan.frame.dimension_of(column).and_then(|dimension| {
            let make = || Floats::of(&self.scan.flattened(dimension, column)).map(Arc::new);
            let floats = self.scan.floats.borrow_mut().entry(column).or_insert_with(make).clone()?;
            Some(match self.runs(dimension) {
                Some(runs) if runs.count() * REPEATED_ROWS_MIN <= self.rows() => {
                    Operand::Runs(floats, &runs.codes, &runs.ends)
                }
                _ => Operand::Coded(floats, self.codes(dimension)),
            })
        });
        coded.unwrap_or_else(|| Operand::Each(self.vector(column)))
    }

    pub fn vector(&self, column: Column) -> Vector {
        let frame = &self.scan.frame;
        self.vectors.get_or(column, &self.selections, || match (frame.dimension_of(column), &self.passing) {
            (Some(index), _) => self.scan.flattened(index, column).take(self.codes(index)),
            (None, Some(passing)) => frame.read(column, self.ranges).take(passing),
            (None, None) => frame.read(column, self.ranges),
        })
    }

    fn define(&self, column: Column, vector: Vector) {
        self.vectors.0.borrow_mut().push((column, vector, self.selections.len()));
    }

    /// Each is below the number of rows in that dimension.
    pub fn codes(&self, dimension: usize) -> &ScalarBuffer<u32> {
        self.codes[dimension].get_or_init(|| {
            if let Some(runs) = self.runs(dimension) {
                return runs.expand();
            }
            let all = self.all_codes[dimension].get_or_init(|| self.unfiltered_codes(dimension));
            self.passing.as_ref().map_or_else(|| all.clone(), |passing| compose(all, passing))
        })
    }

    /// The same codes, if the frame holds them as runs.
    pub fn runs(&self, dimension: usize) -> Option<&Runs> {
        let all = self.scan.frame.runs(dimension)?;
        let passing = || self.masks.iter().fold(all.within(self.ranges), |runs, mask| runs.filter(mask));
        Some(self.runs[dimension].get_or_init(passing))
    }

    /// The next chunk's bits, of all that has been read of this one.
    pub fn ahead(&self) -> Prefetcher<'_> {
        let [Range { end, .. }] = self.ranges else { return Prefetcher::default() };
        let frame = &self.scan.frame;
        let mut packed = vec![];
        for (column, ..) in self.vectors.0.borrow().iter() {
            if let Some(ByRow::Stored(stored)) = frame.by_row(*column) {
                packed.push(&stored.values);
            }
        }
        let read = frame.dimensions.iter().zip(&self.all_codes).filter(|(_, codes)| codes.get().is_some());
        packed.extend(read.flat_map(|((codes, _), _)| codes.packed()));
        Prefetcher(packed.into_iter().map(|packed| packed.bits_of(*end, CHUNK_ROWS)).collect())
    }

    fn unfiltered_codes(&self, dimension: usize) -> ScalarBuffer<u32> {
        let frame = &self.scan.frame;
        let (codes, _) = &frame.dimensions[dimension];
        match (codes.digit(), self.ranges) {
            (Some(Digit::Memory(codes)), [only]) => codes.slice(only.start, only.len()),
            _ => in_ranges(self.ranges, frame.rows, |rows, buffer| codes.read(frame, rows, buffer)),
        }
    }

    fn keep(&mut self, truths: &BooleanBuffer) {
        if truths.count_set_bits() == truths.len() {
            return;
        }
        let rows = set_rows(truths);
        self.codes.fill(OnceCell::new());
        self.runs.fill(OnceCell::new());
        self.masks.push(truths.clone());
        self.passing = Some(self.passing.as_ref().map_or_else(|| rows.clone(), |passing| compose(passing, &rows)));
        self.selections.push(rows);
    }
}

impl Frame {
    /// A plain column's values in some ranges of rows, one after another.
    pub(super) fn read(&self, column: Column, ranges: &[Range<usize>]) -> Vector {
        match (self.by_row(column).expect("the plan defines the column"), ranges) {
            (ByRow::Stored(stored), _) => stored.read_ranges(ranges),
            (ByRow::Memory(vector), [only]) => vector.slice(only.start, only.len()),
            (ByRow::Memory(vector), _) => {
                vector.take(&ranges.iter().flat_map(|range| range.start as u32..range.end as u32).collect::<Vec<_>>())
            }
        }
    }
}
