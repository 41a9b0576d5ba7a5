//! A stored column of integers, or of numbers that are made of them.
//!
//! A decimal is its digits. Two kinds of number need more, and get further packed columns beside the digits:
//!
//! ```text
//! greatest(fee, charge)     digits  12500  37125  20000      at the most places that any row shows
//!                           places      2      4      2
//! a product of many rates   digits  the low 64 bits, and `high` for what lies above them
//! ```

use arrow::buffer::{NullBuffer, ScalarBuffer};
use exact::{Data, Type, Vector, lanes};

use super::packed::{BLOCK_ROWS, Packed, Packer};
use super::staging::{PendingColumn, Staging};
use crate::integers::Integers;

/// With so many rows for each value in a column's range, it pays to flag those that occur.
const ROWS_PER_FLAG_MIN: usize = 4;

#[derive(Clone, Debug)]
pub struct StoredColumn {
    pub ty: Type,
    /// The same integer lies under every NULL, here and in the other parts.
    pub values: Packed,
    /// Zero where the row is NULL.
    pub valid: Option<Packed>,
    /// If some digits need more than 64 bits: how many times 2^64 is to be added to each value.
    pub high: Option<Packed>,
    /// For [`Type::Numeric`]: the scale of the digits, and how many places each row shows.
    pub places: Option<(u16, Packed)>,
}

impl StoredColumn {
    /// Without NULLs, of a type whose values are integers.
    pub fn new(ty: Type, values: Packed) -> StoredColumn {
        StoredColumn { ty, values, valid: None, high: None, places: None }
    }

    /// Of the values of some vectors. None unless they are made of integers.
    pub fn of(vectors: impl IntoIterator<Item = Vector>, ty: Type) -> Option<StoredColumn> {
        let mut staging = Staging::new(ty);
        vectors.into_iter().for_each(|values| staging.push(&values));
        if let PendingColumn::Integers(column) = staging.finish() { Some(column) } else { None }
    }

    /// Whether `values` is all that there is to it.
    pub fn is_simple(&self) -> bool {
        self.parts().count() == 1
    }

    /// `len` rows from `start`, where a block begins.
    pub fn read(&self, start: usize, len: usize) -> Vector {
        self.vector(self.values.range_of(start, len), |packed| packed.read(start, len).into())
    }

    pub fn take(&self, rows: &[u32]) -> Vector {
        self.vector(self.values.range(), |packed| packed.take(rows).into())
    }

    /// A column of only these rows.
    pub fn repack(&self, rows: &[u32]) -> StoredColumn {
        let mut column = self.clone();
        for part in column.parts_mut() {
            let mut packer = Packer::default();
            packer.extend(&part.take(rows));
            *part = packer.finish();
        }
        column
    }

    /// The one value that all rows have, if there is one.
    pub fn constant(&self) -> Option<Vector> {
        (self.valid.is_none() && self.parts().all(|part| part.range().0 == part.range().1))
            .then(|| Vector::constant(self.take(&[0]).value(0), self.ty, self.values.len()))
    }

    /// Rows are equal if they are in all of these. `values` comes first.
    pub fn parts(&self) -> impl Iterator<Item = &Packed> {
        let places = self.places.iter().map(|(_, places)| places);
        std::iter::once(&self.values).chain(&self.valid).chain(&self.high).chain(places)
    }

    pub fn parts_mut(&mut self) -> impl Iterator<Item = &mut Packed> {
        let places = self.places.iter_mut().map(|(_, places)| places);
        std::iter::once(&mut self.values).chain(&mut self.valid).chain(&mut self.high).chain(places)
    }

    pub fn blocks(&self) -> impl Iterator<Item = Vector> {
        let len = self.values.len();
        (0..len).step_by(BLOCK_ROWS).map(move |start| self.read(start, BLOCK_ROWS.min(len - start)))
    }

    /// Visits each of `values` at least once, and if their range is small, only once.
    pub fn for_each_integer(&self, mut visit: impl FnMut(&[i64])) {
        let (min, max) = self.values.range();
        if max.abs_diff(min) >= (self.values.len() / ROWS_PER_FLAG_MIN) as u64 {
            return self.values.for_each_block(visit);
        }
        let mut seen = vec![false; max.abs_diff(min) as usize + 1];
        self.values.for_each_block(|block| block.iter().for_each(|value| seen[(value - min) as usize] = true));
        visit(&Vec::from_iter((min..=max).zip(seen).filter_map(|(value, seen)| seen.then_some(value))));
    }

    /// Vectors whose bounds together are those of all rows.
    pub fn extremes(&self) -> Vec<Vector> {
        if self.high.is_some() || self.ty == Type::Bool {
            return self.blocks().collect();
        }
        // Kernels take a vector's bounds from all its integers, those under NULLs too.
        let ends = |part: &Packed| vec![part.range().0, part.range().1].into();
        vec![self.vector(self.values.range(), ends)]
    }

    pub(super) fn vector(&self, range: (i64, i64), read: impl Fn(&Packed) -> ScalarBuffer<i64>) -> Vector {
        let valid = self.valid.as_ref().map(&read);
        let nulls = valid.map(|valid| NullBuffer::new(lanes::test(&valid, |valid| valid != 0)));
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        let values = read(&self.values);
        let digits_type = self.places.as_ref().map_or(self.ty, |(scale, _)| Type::decimal(None, *scale));
        let digits = match &self.high {
            None => Integers { values, nulls: None }.into_vector(digits_type, range),
            Some(high) => {
                let whole = |low: i64, high: i64| (i128::from(high) << 64).wrapping_add(low.into());
                let data = Data::Wide(lanes::map_pairs(&values, &read(high), whole));
                Vector { ty: digits_type, len: values.len(), data, nulls: None }
            }
        };
        let Some((_, places)) = &self.places else { return Vector { nulls, ..digits } };
        Vector::scaled(
            digits,
            Integers { values: read(places), nulls: None }.into_vector(Type::Int4, places.range()),
            nulls,
        )
    }
}
