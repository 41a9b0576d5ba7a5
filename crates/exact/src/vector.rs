//! A column's values, in the narrowest form that holds them.

use arrow::array::{Array, ArrayRef, StringViewArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

use crate::{Type, Value};

/// Cheap to clone and to slice.
#[derive(Clone, Debug)]
pub struct Vector {
    pub ty: Type,
    pub len: usize,
    pub data: Data,
    pub nulls: Option<NullBuffer>,
}

#[derive(Clone, Debug)]
pub enum Data {
    /// The same in every row.
    Constant(Value),
    Bool(BooleanBuffer),
    /// Integers, days, microseconds, or the digits of a [`Type::Decimal`]. All lie in `min..=max`, those under NULLs
    /// too. The bounds need not be tight: they are there to rule out overflow for a whole vector at once.
    Narrow {
        values: ScalarBuffer<i64>,
        min: i64,
        max: i64,
    },
    /// The digits of a [`Type::Decimal`] that may not fit 64 bits.
    Wide(ScalarBuffer<i128>),
    /// Values of [`Type::Numeric`].
    Scaled(std::sync::Arc<Scaled>),
    Text(StringViewArray),
    /// Anything, slowly.
    Values(std::sync::Arc<[Value]>),
}

/// Numerics that each show their own number of places. Neither part has NULLs.
#[derive(Debug)]
pub struct Scaled {
    /// The values, as a [`Type::Decimal`] with places enough for all.
    pub fixed: Vector,
    /// How many places each shows, as integers.
    pub places: Vector,
}

impl Vector {
    pub fn constant(value: Value, ty: Type, len: usize) -> Vector {
        Vector { ty, len, data: Data::Constant(value), nulls: None }
    }

    pub fn from_values(values: &[Value], ty: Type) -> Vector {
        todo!("{values:?} {ty}")
    }

    /// From an array of the type [`Type::arrow`].
    pub fn from_arrow(array: &dyn Array, ty: Type) -> Vector {
        todo!("{array:?} {ty}")
    }

    pub fn to_arrow(&self) -> ArrayRef {
        todo!()
    }

    pub fn value(&self, row: usize) -> Value {
        todo!("{row}")
    }

    /// Appends a row's value as PostgreSQL's output function gives it. False, and nothing appended, for NULL.
    pub fn write_text(&self, row: usize, out: &mut Vec<u8>) -> bool {
        todo!("{row} {out:?}")
    }

    /// The rows of a boolean vector that are true: neither false nor NULL.
    pub fn truths(&self) -> BooleanBuffer {
        todo!()
    }

    pub fn slice(&self, start: usize, len: usize) -> Vector {
        todo!("{start} {len}")
    }

    pub fn take(&self, rows: &[u32]) -> Vector {
        todo!("{rows:?}")
    }

    pub fn concat(parts: &[Vector], ty: Type) -> Vector {
        todo!("{parts:?} {ty}")
    }
}
