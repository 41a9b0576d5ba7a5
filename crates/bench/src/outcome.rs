//! What a statement comes back with, and when two answers are the same.

use std::collections::BTreeSet;
use std::fmt;

use itertools::Itertools;

const NUMERIC_OID: u32 = 1700;
const TEXT_OID: u32 = 25;
const VARCHAR_OID: u32 = 1043;
const MAX_ROWS_SHOWN: usize = 20;

pub type Outcome = Result<Answer, Failure>;

/// Rows as the server prints them, with `None` for NULL.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    pub names: Vec<String>,
    pub type_oids: Vec<u32>,
    pub rows: Vec<Vec<Option<String>>>,
}

/// An error that the server sent.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Failure {
    pub code: String,
    pub message: String,
    pub hint: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Agreement {
    Identical,
    /// The same but for trailing zeros, as in 1.5 and 1.50. The promise is about values.
    EqualByValue,
    Different,
}

impl Answer {
    /// Compares names, types and rows: as sequences if `ordered`, or else as bags.
    pub fn compare(&self, other: &Answer, ordered: bool) -> Agreement {
        let same = |by_value| self.comparable(ordered, by_value) == other.comparable(ordered, by_value);
        if self.names != other.names || !self.has_types_of(other) {
            Agreement::Different
        } else if same(false) {
            Agreement::Identical
        } else if same(true) {
            Agreement::EqualByValue
        } else {
            Agreement::Different
        }
    }

    /// The positions of the columns in which rows of the same values are printed otherwise than in the other answer.
    pub fn columns_spelled_otherwise(&self, other: &Answer) -> BTreeSet<usize> {
        (0..self.names.len()).filter(|position| self.spellings(*position) != other.spellings(*position)).collect()
    }

    /// How a column is printed, beside the values of each row.
    pub fn spellings(&self, position: usize) -> Vec<String> {
        let rows = self.comparable(true, true).into_iter().zip(&self.rows);
        rows.map(|(values, row)| format!("{values:?} {:?}", row[position])).sorted().collect()
    }

    /// whatif has one type for text, and calls a `varchar` by its name. Clients read the two alike.
    pub fn has_types_of(&self, other: &Answer) -> bool {
        let read_as = |oid: &u32| if *oid == VARCHAR_OID { TEXT_OID } else { *oid };
        self.type_oids.iter().map(read_as).eq(other.type_oids.iter().map(read_as))
    }

    pub fn equals(&self, other: &Answer, ordered: bool) -> bool {
        self.compare(other, ordered) != Agreement::Different
    }

    /// The first column of the first row, unless it is absent or NULL.
    pub fn scalar(&self) -> Option<&str> {
        self.rows.first()?.first()?.as_deref()
    }

    /// The rows as sqllogictest scripts spell them.
    pub fn golden_rows(&self) -> Vec<Vec<String>> {
        let cell = |cell: &Option<String>| match cell.as_deref() {
            None => "NULL".to_owned(),
            Some("") => "(empty)".to_owned(),
            Some(text) => text.to_owned(),
        };
        self.rows.iter().map(|row| row.iter().map(cell).collect()).collect()
    }

    fn comparable(&self, ordered: bool, by_value: bool) -> Vec<Vec<Option<&str>>> {
        fn without_trailing_zeros(number: &str) -> &str {
            if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
        }
        let mut rows: Vec<Vec<_>> = Vec::with_capacity(self.rows.len());
        for row in &self.rows {
            let cells = row.iter().zip(&self.type_oids).map(|(cell, &oid)| {
                cell.as_deref()
                    .map(|text| if by_value && oid == NUMERIC_OID { without_trailing_zeros(text) } else { text })
            });
            rows.push(cells.collect());
        }
        if !ordered {
            rows.sort_unstable();
        }
        rows
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = self.names.iter().zip(&self.type_oids).map(|(name, oid)| format!("{name} (type {oid})"));
        writeln!(f, "{}", header.format(" | "))?;
        for row in self.rows.iter().take(MAX_ROWS_SHOWN) {
            let cells = row.iter().map(|cell| cell.as_deref().unwrap_or("NULL"));
            writeln!(f, "{}", cells.format(" | "))?;
        }
        write!(f, "({} rows)", self.rows.len())
    }
}

impl Failure {
    /// Stands for a crash or a hang, under PostgreSQL's code for a broken connection.
    pub(crate) fn connection_lost(message: String) -> Failure {
        Failure { code: "08006".into(), message, hint: None }
    }

    /// The first two characters of the SQLSTATE.
    pub fn class(&self) -> &str {
        self.code.get(..2).unwrap_or_default()
    }

    /// Whether no statement should ever get it: a panic, a crash or a hang.
    pub fn is_a_fault(&self) -> bool {
        matches!(self.class(), "XX" | "08")
    }

    /// Whether values caused it: arithmetic, a subquery with too many rows, or a NULL where none may be.
    pub fn is_about_data(&self) -> bool {
        matches!(self.class(), "21" | "22" | "23")
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Failure {}

#[cfg(test)]
mod tests {
    use super::*;

    fn column(oid: u32, cells: &[&str]) -> Answer {
        let rows = cells.iter().map(|cell| vec![Some(cell.to_string())]).collect();
        Answer { names: vec!["x".into()], type_oids: vec![oid], rows }
    }

    #[test]
    fn only_numerics_compare_by_value() {
        let compare = |oid, a, b| column(oid, &[a]).compare(&column(oid, &[b]), false);
        assert_eq!(compare(NUMERIC_OID, "10.50", "10.5"), Agreement::EqualByValue);
        assert_eq!(compare(NUMERIC_OID, "100", "1.00"), Agreement::Different);
        assert_eq!(compare(25, "10.50", "10.5"), Agreement::Different);
    }

    #[test]
    fn rows_are_a_bag_unless_ordered() {
        assert!(column(25, &["a", "b"]).equals(&column(25, &["b", "a"]), false));
        assert!(!column(25, &["a", "b"]).equals(&column(25, &["b", "a"]), true));
        assert!(!column(25, &["a", "a", "b"]).equals(&column(25, &["a", "b", "b"]), false));
    }
}
