//! Columns that reach the encoder already factored.

use exact::{Type, Value, Vector};

use crate::numbering::{Keys, Numbered};

/// The distinct rows of some columns. Row 0 is NULL throughout.
#[derive(Clone)]
pub struct Dictionary {
    pub(super) positions: Vec<usize>,
    pub(super) columns: Vec<Vector>,
}

impl Dictionary {
    /// Of the terms' columns at `positions`, of which there must be one at least. Also gives each row's number.
    pub fn new(positions: Vec<usize>, columns: &[Vector]) -> (Dictionary, Vector) {
        let padded =
            |column: &Vector| Vector::concat(&[Vector::constant(Value::Null, column.ty, 1), column.clone()], column.ty);
        let columns: Vec<Vector> = columns.iter().map(padded).collect();
        let mut keys = Keys::new(columns[0].len);
        columns.iter().for_each(|column| keys.push_vector(column));
        let Numbered { ids, firsts } = keys.number();
        let numbers = Vector::narrow(ids[1..].iter().map(|id| i64::from(*id)).collect(), Type::Int4, None);
        (Dictionary { positions, columns: columns.iter().map(|column| column.take(&firsts)).collect() }, numbers)
    }
}
