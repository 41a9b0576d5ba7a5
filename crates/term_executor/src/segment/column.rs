//! A stored column of integers, and the staging of any column on its way into a segment.

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use exact::{Type, Vector};

use super::packed::{BLOCK_ROWS, Packed, Packer, in_ranges};
use crate::integers::Integers;
use crate::numbering::Interner;

/// With so many rows for each value in a column's range, it pays to flag those that occur.
const ROWS_PER_FLAG_MIN: usize = 4;

#[derive(Clone, Debug)]
pub struct StoredColumn {
    pub ty: Type,
    /// The same integer lies under every NULL.
    pub values: Packed,
    /// Zero where the row is NULL.
    pub valid: Option<Packed>,
}

impl StoredColumn {
    /// `len` rows from `start`, where a block begins.
    pub fn read(&self, start: usize, len: usize) -> Vector {
        self.vector(self.values.range_of(start, len), |packed| packed.read(start, len).into())
    }

    /// The rows of some ranges, one after another.
    pub fn read_ranges(&self, ranges: &[Range<usize>]) -> Vector {
        let start = ranges[0].start;
        let range = self.values.range_of(start, ranges[ranges.len() - 1].end - start);
        self.vector(range, |packed| {
            in_ranges(ranges, packed.len(), |rows, values| packed.read_into(rows.start, rows.len(), values))
        })
    }

    pub fn take(&self, rows: &[u32]) -> Vector {
        self.vector(self.values.range(), |packed| packed.take(rows).into())
    }

    /// A column of only these rows.
    pub fn repack(&self, rows: &[u32]) -> StoredColumn {
        let repack = |packed: &Packed| {
            let mut packer = Packer::default();
            packer.extend(&packed.take(rows));
            packer.finish()
        };
        StoredColumn { ty: self.ty, values: repack(&self.values), valid: self.valid.as_ref().map(repack) }
    }

    /// The one value that all rows have, if there is one.
    pub fn constant(&self) -> Option<Vector> {
        let (min, max) = self.values.range();
        (min == max && self.valid.is_none())
            .then(|| Vector::constant(self.take(&[0]).value(0), self.ty, self.values.len()))
    }

    pub fn parts(&self) -> impl Iterator<Item = &Packed> {
        std::iter::once(&self.values).chain(&self.valid)
    }

    pub fn blocks(&self) -> impl Iterator<Item = Vector> {
        let len = self.values.len();
        (0..len).step_by(BLOCK_ROWS).map(move |start| self.read(start, BLOCK_ROWS.min(len - start)))
    }

    /// Visits every value at least once, and if the range is small, only once.
    pub fn for_each_value(&self, mut visit: impl FnMut(Vector)) {
        let (min, max) = self.values.range();
        if self.valid.is_some() || max.abs_diff(min) >= (self.values.len() / ROWS_PER_FLAG_MIN) as u64 {
            return self.blocks().for_each(visit);
        }
        let mut seen = vec![false; max.abs_diff(min) as usize + 1];
        self.values.for_each_block(|block| block.iter().for_each(|value| seen[(value - min) as usize] = true));
        let values = (min..=max).zip(seen).filter_map(|(value, seen)| seen.then_some(value)).collect();
        visit(Integers { values, nulls: None }.into_vector(self.ty, (min, max)));
    }

    fn vector(&self, range: (i64, i64), read: impl Fn(&Packed) -> ScalarBuffer<i64>) -> Vector {
        let valid = self.valid.as_ref().map(&read);
        let nulls = valid.map(|valid| NullBuffer::new(BooleanBuffer::collect_bool(valid.len(), |row| valid[row] != 0)));
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        Integers { values: read(&self.values), nulls }.into_vector(self.ty, range)
    }
}

/// A column's rows so far. They are packed as they come, so a segment in the making is little larger than when made.
pub struct Staging {
    ty: Type,
    rows: usize,
    /// The integers, or the values' numbers once there is an interner.
    values: Packer,
    /// From the first NULL on: what is stored under NULLs, and which rows are valid.
    nulls: Option<(i64, Packer)>,
    /// From the first value that is no 64-bit integer on.
    interner: Option<Interner>,
}

pub enum Staged {
    Integers(StoredColumn),
    Coded { codes: Packed, values: Vector },
}

impl Staging {
    pub fn new(ty: Type) -> Staging {
        Staging { ty, rows: 0, values: Packer::default(), nulls: None, interner: None }
    }

    pub fn size_bytes(&self) -> usize {
        self.values.size_bytes() + self.interner.as_ref().map_or(0, Interner::size_bytes)
    }

    pub fn push(&mut self, vector: &Vector) {
        if let Some(interner) = &mut self.interner {
            self.values.extend(&interner.ids(vector));
        } else if let Some(integers) = Integers::of(vector) {
            self.push_integers(integers);
        } else {
            let coded =
                Staging { values: Packer::for_codes(), interner: Some(Interner::default()), ..Staging::new(self.ty) };
            if let Staged::Integers(earlier) = std::mem::replace(self, coded).finish() {
                earlier.blocks().for_each(|block| self.push(&block));
            }
            return self.push(vector);
        }
        self.rows += vector.len;
    }

    fn push_integers(&mut self, Integers { values, nulls }: Integers) {
        let Some(nulls) = nulls else {
            self.values.extend(&values);
            self.nulls.iter_mut().for_each(|(_, valid)| valid.extend(&vec![true; values.len()]));
            return;
        };
        let (filler, valid) = self.nulls.get_or_insert_with(|| {
            let mut valid = Packer::for_codes();
            valid.extend(&vec![true; self.rows]);
            // A real value widens the blocks least.
            (nulls.valid_indices().next().map_or(0, |row| values[row]), valid)
        });
        let filled = values.iter().zip(&nulls).map(|(&value, valid)| if valid { value } else { *filler });
        self.values.extend(&filled.collect::<Vec<_>>());
        valid.extend(&nulls.iter().collect::<Vec<_>>());
    }

    pub fn finish(self) -> Staged {
        let (ty, values) = (self.ty, self.values.finish());
        match self.interner {
            Some(interner) => Staged::Coded { codes: values, values: interner.into_vector(ty) },
            None => Staged::Integers(StoredColumn { ty, values, valid: self.nulls.map(|(_, valid)| valid.finish()) }),
        }
    }
}
