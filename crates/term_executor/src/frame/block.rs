//! Codes and coefficients for the innermost loops, so few at a time that they never leave the first-level cache.

use std::collections::BTreeSet;

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ArrowNativeType;
use exact::{Column, Vector};

use super::{ByRow, Chunk, Digit, Frame};
use crate::integers::{Integers, fixed};
use crate::segment::{Ahead, BLOCK_ROWS, Between, Bits, Packed};
use crate::table::Columns;

/// Stored bits are asked for this many rows before they are unpacked.
const ROWS_AHEAD: usize = 2 * BLOCK_ROWS;

/// A window of up to [`BLOCK_ROWS`] rows, which moves over a frame or a chunk and allocates nothing as it does.
pub struct Block<'a> {
    pub rows: usize,
    start: usize,
    len: usize,
    is_unpacked: bool,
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

/// A block's codes as `offset + distance`, and a step more in the rows that pass a test.
#[derive(Clone, Copy)]
pub struct CodeBits<'a> {
    pub stored: Bits<'a>,
    pub offset: u32,
    pub test: Option<(Between<'a>, u32)>,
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
    /// Over a frame that has no steps.
    pub fn of_frame(frame: &'a Frame, reads: &Reads) -> Block<'a> {
        let mut block = Block {
            rows: 0,
            start: 0,
            len: frame.rows,
            is_unpacked: false,
            codes: vec![],
            integers: vec![],
            stored: vec![],
        };
        for &dimension in &reads.dimensions {
            let digits = &frame.dimensions[dimension].0.0[..];
            let codes = match digits {
                [(Digit::Memory(codes), _)] => Values::Whole(codes.clone()),
                _ => Values::Unpacked(frame, vec![]),
            };
            block.codes.push((dimension, codes));
            block.stored.extend(digits.iter().filter_map(|(digit, _)| digit.packed()));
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
        Block { rows: 0, start: 0, len: chunk.rows(), is_unpacked: false, codes, integers, stored: vec![] }
    }

    /// Moves on to the next rows, or to the first. False if there are none.
    pub fn advance(&mut self) -> bool {
        let has_rows = self.skip();
        if has_rows {
            self.unpack();
        }
        has_rows
    }

    /// Likewise, but the rows can be read only as bits until they are [unpacked](Block::unpack).
    pub fn skip(&mut self) -> bool {
        self.start += self.rows;
        (self.rows, self.is_unpacked) = (BLOCK_ROWS.min(self.len - self.start), false);
        self.rows > 0
    }

    pub fn index(&self) -> usize {
        self.start / BLOCK_ROWS
    }

    pub fn unpack(&mut self) {
        if std::mem::replace(&mut self.is_unpacked, true) {
            return;
        }
        for (dimension, codes) in &mut self.codes {
            if let Values::Unpacked(frame, codes) = codes {
                frame.read_codes(*dimension, self.start, self.rows, codes);
            }
        }
        for (_, values) in &mut self.integers {
            if let Values::Unpacked(packed, values) = values {
                packed.read_block(self.start / BLOCK_ROWS, values);
            }
        }
    }

    /// Notes which bits it will soon unpack, if it unpacks any.
    pub fn look_ahead(&self, ahead: &mut Ahead<'a>) {
        ahead.0.extend(self.stored.iter().map(|packed| packed.bits_of(self.start + ROWS_AHEAD, BLOCK_ROWS)));
    }

    /// Each is below the number of rows in that dimension.
    pub fn codes(&self, dimension: usize) -> &[u32] {
        self.window(&self.codes, dimension)
    }

    /// None unless they are stored codes, with one test at most.
    #[inline(always)]
    pub fn code_bits(&self, dimension: usize) -> Option<CodeBits<'a>> {
        let (_, Values::Unpacked(frame, _)) = self.codes.iter().find(|(own, _)| *own == dimension)? else {
            return None;
        };
        let [(Digit::Stored(codes), _), rest @ ..] = &frame.dimensions[dimension].0.0[..] else { return None };
        let (offset, test) = match rest {
            [] => (0, None),
            [(Digit::Test(test), radix)] => test.in_place(self.index(), *radix)?,
            _ => return None,
        };
        codes.bits(self.index()).map(|stored| CodeBits { stored, offset: offset.wrapping_add(stored.min as u32), test })
    }

    #[inline(always)]
    pub fn integer_bits(&self, column: Column) -> Option<Bits<'a>> {
        let (_, Values::Unpacked(packed, _)) = self.integers.iter().find(|(own, _)| *own == column)? else {
            return None;
        };
        packed.bits(self.index())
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
