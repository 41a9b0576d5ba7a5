//! A few thousand of a frame's rows. Nothing is unpacked or looked up until something asks for it.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;

use algebra::SortKey;
use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Expr, Operand, Result, Vector, lanes};

use super::scan::CHUNK_ROWS;
use super::{ByRow, Digit, Scan};
use crate::numbering::Keys;
use crate::runs::Runs;
use crate::segment::{Prefetcher, in_ranges};
use crate::sort::{self, Ordinals};
use crate::table::{compose, set_rows};

/// The values of shorter runs are looked up for each row.
const REPEATED_ROWS_MIN: usize = 4;
/// And shorter runs than this are filtered a row at a time.
const FILTERED_ROWS_MIN: usize = 16;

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

/// Those rows of a chunk that pass the filters.
pub struct Chunk<'a> {
    scan: &'a Scan,
    ranges: &'a [Range<usize>],
    /// Before filtering.
    len: usize,
    /// Counted among the rows of the ranges. None for all.
    passing: Option<ScalarBuffer<u32>>,
    /// What each step kept of the rows that reached it, and the same as bits unless one has changed their order.
    selections: Vec<ScalarBuffer<u32>>,
    masks: Option<Vec<BooleanBuffer>>,
    vectors: Memo,
    /// By dimension, the codes of all rows, and of those that pass.
    all_codes: Vec<OnceCell<ScalarBuffer<u32>>>,
    codes: Vec<OnceCell<ScalarBuffer<u32>>>,
    /// By dimension, the runs of the rows that pass.
    runs: Vec<OnceCell<Runs>>,
}

impl<'a> Chunk<'a> {
    /// All rows of these ranges.
    pub(super) fn new(scan: &'a Scan, ranges: &'a [Range<usize>]) -> Chunk<'a> {
        let dimensions = scan.frame.dimensions.len();
        Chunk {
            scan,
            ranges,
            len: ranges.iter().map(Range::len).sum(),
            passing: None,
            selections: vec![],
            masks: Some(vec![]),
            vectors: Memo::default(),
            all_codes: vec![OnceCell::new(); dimensions],
            codes: vec![OnceCell::new(); dimensions],
            runs: vec![OnceCell::new(); dimensions],
        }
    }

    /// How many are left.
    pub fn rows(&self) -> usize {
        self.passing.as_ref().map_or(self.len, |rows| rows.len())
    }

    pub fn evaluate(&self, expr: &Expr) -> Result<Vector> {
        expr.evaluate_factored(self.rows(), &|column| self.vector(column), &|column| self.operand(column))
    }

    fn operand(&self, column: Column) -> Operand<'_> {
        let coded = self.scan.frame.dimension_of(column).and_then(|dimension| {
            let floats = self.scan.floats(dimension, column)?;
            Some(match self.runs(dimension) {
                Some(runs) if runs.count() * REPEATED_ROWS_MIN <= self.rows() => {
                    Operand::Runs(floats, &runs.codes, &runs.ends)
                }
                _ if let Some(Digit::Cycle(_)) = self.scan.frame.dimensions[dimension].0.digit()
                    && let Some(rows) = self.whole_range() =>
                {
                    Operand::Cycle(floats, rows.start)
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

    /// Those of a sort key.
    pub fn ordinals(&self, key: &SortKey) -> Result<Ordinals> {
        let frame = &self.scan.frame;
        let Some(dimension) = frame.dimension_of(key.column) else {
            return sort::ordinals(&self.vector(key.column), key);
        };
        Ok(lanes::take(&self.scan.ordinals(dimension, key)?, self.codes(dimension), 0))
    }

    /// Adds a column to the keys by which its rows are numbered.
    pub fn push_key(&self, column: Column, keys: &mut Keys) {
        let is_coded = self.scan.frame.dimension_of(column).is_some() && !column.ty.has_synonyms();
        // Texts are told apart once for all chunks.
        match is_coded.then(|| self.ordinals(&SortKey::ascending(column))) {
            Some(Ok(ordinals)) => keys.push_vector(&Vector::narrow(ordinals, exact::Type::Int8, None)),
            _ => keys.push_vector(&self.vector(column)),
        }
    }

    /// Its rows in the frame, if they are all of one range, and in its order.
    pub fn whole_range(&self) -> Option<&Range<usize>> {
        if let ([only], None) = (self.ranges, &self.passing) { Some(only) } else { None }
    }

    /// Gives a column its values in the rows that are left.
    pub fn define(&self, column: Column, vector: Vector) {
        self.vectors.0.borrow_mut().push((column, vector, self.selections.len()));
    }

    /// Each is below the number of rows in that dimension.
    pub fn codes(&self, dimension: usize) -> &ScalarBuffer<u32> {
        self.codes[dimension].get_or_init(|| {
            if let Some(runs) = self.masks.as_ref().and_then(|_| self.runs(dimension)) {
                return runs.expand();
            }
            let all = self.all_codes[dimension].get_or_init(|| self.unfiltered_codes(dimension));
            self.passing.as_ref().map_or_else(|| all.clone(), |passing| compose(all, passing))
        })
    }

    /// The same codes, if the frame holds them as runs.
    pub fn runs(&self, dimension: usize) -> Option<&Runs> {
        let all = self.scan.frame.runs(dimension)?;
        Some(self.runs[dimension].get_or_init(|| match &self.masks {
            Some(masks) => masks.iter().fold(all.within(self.ranges), |runs, mask| runs.filter(mask)),
            None => Runs::of_codes(self.codes(dimension)),
        }))
    }

    /// Those of the dimension that a column lies in.
    pub fn runs_of(&self, column: Column) -> Option<&Runs> {
        self.runs(self.scan.frame.dimension_of(column)?)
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

    /// The rows in which a condition is true.
    pub(super) fn truths(&self, condition: &Expr) -> Result<BooleanBuffer> {
        Ok(match condition {
            Expr::Column(column)
                if let Some(dimension) = self.scan.frame.dimension_of(*column)
                    && let Some(runs) =
                        self.runs(dimension).filter(|runs| runs.count() * FILTERED_ROWS_MIN <= self.rows()) =>
            {
                let passing = self.scan.flattened(dimension, *column).take(&runs.codes).truths();
                let mut truths = BooleanBufferBuilder::new(self.rows());
                for rows in runs.ranges(&passing) {
                    truths.append_n(rows.start - truths.len(), false);
                    truths.append_n(rows.len(), true);
                }
                truths.append_n(self.rows() - truths.len(), false);
                truths.finish()
            }
            _ => self.evaluate(condition)?.truths(),
        })
    }

    /// Drops the rows that are not true, and tells where the others were.
    pub fn keep(&mut self, truths: &BooleanBuffer) -> ScalarBuffer<u32> {
        let rows = set_rows(truths);
        if rows.len() < truths.len() {
            self.masks.iter_mut().for_each(|masks| masks.push(truths.clone()));
            self.select(rows.clone());
        }
        rows
    }

    /// Puts the rows into another order.
    pub fn reorder(&mut self, rows: ScalarBuffer<u32>) {
        self.masks = None;
        self.select(rows);
    }

    fn select(&mut self, rows: ScalarBuffer<u32>) {
        self.codes.fill(OnceCell::new());
        self.runs.fill(OnceCell::new());
        self.passing = Some(self.passing.as_ref().map_or_else(|| rows.clone(), |passing| compose(passing, &rows)));
        self.selections.push(rows);
    }
}
