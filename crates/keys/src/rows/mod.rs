//! Numbers the distinct rows of columns that come a batch at a time, and can give those rows back.
//!
//! A capture groups by many columns that each take few values. So every column is turned into small integers, and
//! those are packed into a word or two: nine keys then cost one hash, one comparison and 16 bytes a group.

mod digits;
mod packing;

use std::ops::Range;

use exact::{Type, Vector};

pub use self::digits::{Digits, LANES};
pub use self::packing::{Lane, Packing};
use crate::distinct::Distinct;

/// The distinct rows so far. Its parts are open to a table that outgrows it, and splits them up.
pub struct Numbering {
    pub columns: Vec<Digits>,
    pub packing: Packing,
    pub distinct: Distinct,
}

impl Numbering {
    /// Without columns there is one distinct row from the start, as an ungrouped aggregate needs.
    pub fn new(types: impl IntoIterator<Item = Type>) -> Numbering {
        let columns: Vec<_> = types.into_iter().map(Digits::new).collect();
        let distinct = Distinct::new(if columns.is_empty() { vec![0] } else { vec![] }, 1);
        Numbering { columns, packing: Packing::default(), distinct }
    }

    pub fn len(&self) -> usize {
        self.distinct.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn size_bytes(&self) -> usize {
        self.columns.iter().map(Digits::size_bytes).sum::<usize>() + self.distinct.size_bytes()
    }

    /// The number of each row.
    pub fn number(&mut self, keys: &[Vector], rows: usize) -> Vec<u32> {
        if keys.is_empty() || rows == 0 {
            return vec![0; rows];
        }
        let lanes = encode(&mut self.columns, keys);
        let packed = self.packing.pack(&lanes, rows).unwrap_or_else(|| {
            let wider = self.packing.widened(&lanes);
            self.distinct.repack(&self.packing, &wider);
            self.packing = wider;
            self.packing.pack(&lanes, rows).expect("the layout was widened for these lanes")
        });
        self.distinct.number(&packed)
    }

    /// Numbers the rows, and tells which of them are the first of their kind.
    pub fn first_seen(&mut self, keys: &[Vector], rows: usize) -> Vec<u32> {
        let known = self.len();
        let numbers = self.number(keys, rows);
        let mut is_new = vec![true; self.len() - known];
        let is_first = |(_, number): &(u32, u32)| {
            (*number as usize).checked_sub(known).is_some_and(|at| std::mem::take(&mut is_new[at]))
        };
        (0..).zip(numbers).filter(is_first).map(|(row, _)| row).collect()
    }

    /// The rows that have these numbers.
    pub fn keys(&self, numbers: Range<usize>) -> Vec<Vector> {
        decode(&self.columns, 0, &self.packing, &self.distinct.packed, numbers)
    }
}

/// The lanes of some rows, column after column.
pub fn encode<'a>(columns: &mut [Digits], values: &'a [Vector]) -> Vec<Lane<'a>> {
    columns.iter_mut().zip(values).flat_map(|(digits, vector)| digits.encode(vector)).collect()
}

/// Some packed rows of the columns, of which the first is at this place in the layout.
pub fn decode(columns: &[Digits], first: usize, packing: &Packing, packed: &[u64], rows: Range<usize>) -> Vec<Vector> {
    let column = |(digits, place): (&Digits, usize)| {
        let lane = |lane| packing.unpack(packed, place * LANES + lane, rows.clone());
        digits.decode(std::array::from_fn(lane), rows.len())
    };
    columns.iter().zip(first..).map(column).collect()
}
