//! Codes and coefficients for the innermost loops, so few at a time that they never leave the first-level cache.

use std::collections::BTreeSet;
use std::ops::Range;

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ArrowNativeType;
use exact::{Column, Vector};

use super::{ByRow, Chunk, Digit, Frame};
use crate::integers::{Integers, fixed};
use crate::segment::{BLOCK_ROWS, Packed, Prefetcher};
use crate::table::Columns;

/// Stored bits are asked for this many rows before they are unpacked.
const ROWS_AHEAD: usize = 2 * BLOCK_ROWS;

/// A window of up to [`BLOCK_ROWS`] rows, which moves over a frame or a chunk and allocates nothing as it does.
pub struct Block<'a> {
    pub rows: usize,
    start: usize,
    len: usize,
    /// By dimension.
    codes: Vec<(usize, Values<u32, &'a Frame>)>,
    integers: Vec<(Column, Values<i64, &'a Packed>)>,
    /// All that is unpacked.
    stored: Vec<&'a Packed>,
}

enum Values<T: ArrowNativeType, From> {
    /// Those of all rows.
    Whole(ScalarBuffer<T>),
    /// Those of the window.
    Unpacked(From, Vec<T>),
}

/// The dimensions whose codes are wanted, and the plain columns, whose digits all fit 64 bits.
#[derive(Default)]
pub struct Reads {
    pub dimensions: BTreeSet<usize>,
    pub columns: Columns,
}

/// Of products, each with a coefficient, a factor from a dimension, both or neither.
impl FromIterator<(Option<Column>, Option<usize>)> for Reads {
    fn from_iter<T: IntoIterator<Item = (Option<Column>, Option<usize>)>>(products: T) -> Reads {
        let mut reads = Reads::default();
        for (coefficient, dimension) in products {
            reads.columns.extend(coefficient);
            reads.dimensions.extend(dimension);
        }
        reads
    }
}

fn integers<From>(vector: &Vector) -> Values<i64, From> {
    Values::Whole(Integers::of(fixed(vector)).expect("coefficients are integers").values)
}

impl<'a> Block<'a> {
    /// Over a frame that is settled.
    pub fn of_frame(frame: &'a Frame, reads: &Reads) -> Block<'a> {
        let mut block = Block { rows: 0, start: 0, len: frame.rows, codes: vec![], integers: vec![], stored: vec![] };
        for &dimension in &reads.dimensions {
            let (codes, _) = &frame.dimensions[dimension];
            let values = match codes.digit() {
                Some(Digit::Memory(codes)) => Values::Whole(codes.clone()),
                _ => Values::Unpacked(frame, vec![]),
            };
            block.codes.push((dimension, values));
            block.stored.extend(codes.packed());
        }
        for &column in &reads.columns {
            let values = match frame.by_row(column).expect("coefficients are plain") {
                ByRow::Memory(vector) => integers(vector),
                ByRow::Stored(stored) => {
                    block.stored.push(&stored.values);
                    Values::Unpacked(&stored.values, vec![])
                }
            };
            block.integers.push((column, values));
        }
        block
    }

    pub fn of_chunk(chunk: &Chunk, reads: &Reads) -> Block<'a> {
        let codes =
            reads.dimensions.iter().map(|&dimension| (dimension, Values::Whole(chunk.codes(dimension).clone())));
        let integers = reads.columns.iter().map(|&column| (column, integers(&chunk.vector(column))));
        let (codes, integers) = (codes.collect(), integers.collect());
        Block { rows: 0, start: 0, len: chunk.rows(), codes, integers, stored: vec![] }
    }

    /// Moves on to the next rows, or to the first. False if there are none.
    pub fn advance(&mut self) -> bool {
        self.start += self.rows;
        self.rows = BLOCK_ROWS.min(self.len - self.start);
        if self.rows > 0 {
            self.unpack();
        }
        self.rows > 0
    }

    /// Where its rows lie in the frame or the chunk.
    pub fn range(&self) -> Range<usize> {
        self.start..self.start + self.rows
    }

    fn unpack(&mut self) {
        let rows = self.range();
        for (dimension, codes) in &mut self.codes {
            if let Values::Unpacked(frame, codes) = codes {
                frame.dimensions[*dimension].0.read(frame, rows.clone(), codes);
            }
        }
        for (_, values) in &mut self.integers {
            if let Values::Unpacked(packed, values) = values {
                packed.read_block(self.start / BLOCK_ROWS, values);
            }
        }
    }

    /// Notes which bits it will soon unpack, if it unpacks any.
    pub fn look_ahead(&self, ahead: &mut Prefetcher<'a>) {
        if !self.stored.is_empty() {
            ahead.0.clear();
        }
        ahead.0.extend(self.stored.iter().map(|packed| packed.bits_of(self.start + ROWS_AHEAD, BLOCK_ROWS)));
    }

    /// Each is below the number of rows in that dimension.
    pub fn codes(&self, dimension: usize) -> &[u32] {
        self.window(&self.codes, dimension)
    }

    pub fn integers(&self, column: Column) -> &[i64] {
        self.window(&self.integers, column)
    }

    fn window<'v, K: PartialEq, T: ArrowNativeType, From>(&self, all: &'v [(K, Values<T, From>)], key: K) -> &'v [T] {
        match &all.iter().find(|(own, _)| *own == key).expect("it is among the reads").1 {
            Values::Whole(values) => &values[self.start..][..self.rows],
            Values::Unpacked(_, values) => &values[..self.rows],
        }
    }
}
