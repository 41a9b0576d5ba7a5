//! Rows that a refresh or a sweep has had computed, and plans with.

use exact::Vector;

/// Rows in memory. There may be rows and no columns.
#[derive(Clone, Debug)]
pub struct Rows {
    pub count: usize,
    pub columns: Vec<Vector>,
}

impl Rows {
    pub fn take(&self, rows: &[u32]) -> Rows {
        Rows { count: rows.len(), columns: self.columns.iter().map(|column| column.take(rows)).collect() }
    }
}
