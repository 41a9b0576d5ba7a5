//! Runs a frame's steps, a chunk of rows at a time. Nothing is unpacked or looked up until something asks for it.

use std::cell::{OnceCell, RefCell};

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Expr, Result, Vector};

use super::{ByRow, Codes, Digit, Frame, Step, first_rows};
use crate::segment::{Ahead, BLOCK_ROWS};
use crate::table::{compose, set_rows};

/// Enough rows to dwarf what each chunk costs, and few enough for several columns to stay in the cache.
const CHUNK_ROWS: usize = 4 * BLOCK_ROWS;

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

pub struct Scan {
    frame: Frame,
    /// Columns of nested dimensions, brought up to the outermost so that a row needs one look-up.
    flattened: Memo,
}

/// Those rows of a chunk that pass the filters.
pub struct Chunk<'a> {
    scan: &'a Scan,
    start: usize,
    /// Before filtering.
    len: usize,
    /// Counted from `start`. None for all.
    passing: Option<ScalarBuffer<u32>>,
    /// What each filter kept of the rows that reached it.
    selections: Vec<ScalarBuffer<u32>>,
    vectors: Memo,
    /// By dimension, the codes of all rows, and of those that pass.
    all_codes: Vec<OnceCell<ScalarBuffer<u32>>>,
    codes: Vec<OnceCell<ScalarBuffer<u32>>>,
}

impl Scan {
    pub fn new(frame: Frame) -> Scan {
        Scan { frame, flattened: Memo::default() }
    }

    pub fn frame(&self) -> &Frame {
        &self.frame
    }

    pub fn starts(&self) -> impl Iterator<Item = usize> + use<> {
        (0..self.frame.rows).step_by(CHUNK_ROWS)
    }

    /// If it has no rows, then the steps' columns may be missing.
    pub fn chunk(&self, start: usize) -> Result<Chunk<'_>> {
        let (len, codes) =
            (CHUNK_ROWS.min(self.frame.rows - start), vec![OnceCell::new(); self.frame.dimensions.len()]);
        let (vectors, all_codes) = (Memo::default(), codes.clone());
        let mut chunk = Chunk { scan: self, start, len, passing: None, selections: vec![], vectors, all_codes, codes };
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

impl Chunk<'_> {
    pub fn rows(&self) -> usize {
        self.passing.as_ref().map_or(self.len, |rows| rows.len())
    }

    pub fn evaluate(&self, expr: &Expr) -> Result<Vector> {
        expr.evaluate(self.rows(), &|column| self.vector(column))
    }

    pub fn vector(&self, column: Column) -> Vector {
        let Scan { frame, flattened } = self.scan;
        self.vectors.get_or(column, &self.selections, || match (frame.dimension_of(column), &self.passing) {
            (Some(index), _) => {
                flattened.get_or(column, &[], || frame.dimensions[index].1.vector(column)).take(self.codes(index))
            }
            (None, Some(passing)) => frame.read(column, self.start, self.len).take(passing),
            (None, None) => frame.read(column, self.start, self.len),
        })
    }

    fn define(&self, column: Column, vector: Vector) {
        self.vectors.0.borrow_mut().push((column, vector, self.selections.len()));
    }

    /// Each is below the number of rows in that dimension.
    pub fn codes(&self, dimension: usize) -> &ScalarBuffer<u32> {
        self.codes[dimension].get_or_init(|| {
            let all = self.all_codes[dimension].get_or_init(|| self.unfiltered_codes(dimension));
            self.passing.as_ref().map_or_else(|| all.clone(), |passing| compose(all, passing))
        })
    }

    /// The next chunk's bits, of all that has been read of this one.
    pub fn ahead(&self) -> Ahead<'_> {
        let (frame, mut packed) = (&self.scan.frame, vec![]);
        for (column, ..) in self.vectors.0.borrow().iter() {
            if let Some(ByRow::Stored(stored)) = frame.by_row(*column) {
                packed.push(&stored.values);
            }
        }
        let read = frame.dimensions.iter().zip(&self.all_codes).filter(|(_, codes)| codes.get().is_some());
        packed.extend(read.flat_map(|((Codes(digits), _), _)| digits).filter_map(|(digit, _)| digit.packed()));
        Ahead(packed.into_iter().map(|packed| packed.bits_of(self.start + CHUNK_ROWS, CHUNK_ROWS)).collect())
    }

    fn unfiltered_codes(&self, dimension: usize) -> ScalarBuffer<u32> {
        let (frame, mut codes) = (&self.scan.frame, vec![]);
        if let [(Digit::Memory(codes), _)] = &frame.dimensions[dimension].0.0[..] {
            return codes.slice(self.start, self.len);
        }
        frame.read_codes(dimension, self.start, self.len, &mut codes);
        codes.into()
    }

    fn keep(&mut self, truths: &BooleanBuffer) {
        if truths.count_set_bits() == truths.len() {
            return;
        }
        let rows = set_rows(truths);
        self.codes.fill(OnceCell::new());
        self.passing = Some(self.passing.as_ref().map_or_else(|| rows.clone(), |passing| compose(passing, &rows)));
        self.selections.push(rows);
    }
}

impl Frame {
    /// `len` values of a plain column from `start`, where a block begins.
    fn read(&self, column: Column, start: usize, len: usize) -> Vector {
        match self.by_row(column).expect("the plan defines the column") {
            ByRow::Stored(stored) => stored.read(start, len),
            ByRow::Memory(vector) => vector.slice(start, len),
        }
    }

    /// Likewise a dimension's codes, which replace those in the buffer.
    pub(super) fn read_codes(&self, dimension: usize, start: usize, len: usize, codes: &mut Vec<u32>) {
        let mut digits = &self.dimensions[dimension].0.0[..];
        codes.clear();
        match digits {
            [(Digit::Memory(first), _), rest @ ..] => {
                codes.extend_from_slice(&first[start..][..len]);
                digits = rest;
            }
            [(Digit::Stored(first), _), rest @ ..] => {
                first.read_codes_into(start, len, codes);
                digits = rest;
            }
            _ => codes.resize(len, 0),
        }
        for (digit, radix) in digits {
            match digit {
                Digit::Stored(digits) => add_digits(codes, &digits.read_codes(start, len), *radix),
                Digit::Memory(digits) => add_digits(codes, &digits[start..], *radix),
                Digit::Test(test) => test.add_to(codes, start, *radix),
                Digit::Truth(condition) => {
                    let truth = condition.evaluate(len, &|column| self.read(column, start, len));
                    let truth = truth.expect("it cannot fail");
                    truth.truths().set_indices().for_each(|row| codes[row] += radix);
                    (!&truth.present()).set_indices().for_each(|row| codes[row] += 2 * radix);
                }
            }
        }
    }
}

vectorised! {
    fn add_digits(codes: &mut [u32], digits: &[u32], radix: u32) {
        codes.iter_mut().zip(digits).for_each(|(code, digit)| *code += digit * radix);
    }
}
