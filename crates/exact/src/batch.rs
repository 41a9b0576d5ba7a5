//! Rows in memory, column by column.

use crate::{Type, Value, Vector};

/// There may be rows and no columns.
#[derive(Clone, Debug)]
pub struct Batch {
    pub rows: usize,
    pub columns: Vec<Vector>,
}

impl Batch {
    pub fn from_rows(rows: &[Vec<Value>], types: impl IntoIterator<Item = Type>) -> Batch {
        let column = |(place, ty): (usize, Type)| {
            Vector::from_values(&Vec::from_iter(rows.iter().map(|row| row[place].clone())), ty)
        };
        Batch { rows: rows.len(), columns: types.into_iter().enumerate().map(column).collect() }
    }

    /// One after another.
    pub fn concat(parts: &[Batch], types: impl IntoIterator<Item = Type>) -> Batch {
        let column = |(place, ty): (usize, Type)| {
            Vector::concat(&Vec::from_iter(parts.iter().map(|part| part.columns[place].clone())), ty)
        };
        Batch {
            rows: parts.iter().map(|part| part.rows).sum(),
            columns: types.into_iter().enumerate().map(column).collect(),
        }
    }

    pub fn take(&self, rows: &[u32]) -> Batch {
        Batch { rows: rows.len(), columns: self.columns.iter().map(|column| column.take(rows)).collect() }
    }

    /// Row by row.
    pub fn values(&self) -> impl Iterator<Item = Vec<Value>> {
        (0..self.rows).map(|row| self.columns.iter().map(|column| column.value(row)).collect())
    }

    pub fn size_bytes(&self) -> usize {
        self.columns.iter().map(Vector::size_bytes).sum()
    }
}
