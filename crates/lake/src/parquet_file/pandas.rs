//! What pandas keeps otherwise than it shows it: periods, and an index of evenly spaced integers.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Date32Array, Int64Array, StringArray};
use arrow::datatypes::Int64Type;
use exact::{Code, Error, Result};
use serde::Deserialize;

/// The length of a column's periods, which are stored as counts since 1970.
#[derive(Clone, Copy)]
pub(super) enum Period {
    Day,
    Month,
    Quarter,
    Year,
}

impl Period {
    /// From the notes of the extension type. Absent for one that we cannot spell.
    pub fn noted(notes: &str) -> Option<Period> {
        match serde_json::from_str::<serde_json::Value>(notes).ok()?["freq"].as_str()? {
            "D" => Some(Period::Day),
            "M" => Some(Period::Month),
            "Q-DEC" => Some(Period::Quarter),
            "Y-DEC" | "A-DEC" => Some(Period::Year),
            _ => None,
        }
    }

    /// Days become dates, and the others texts as pandas prints them.
    pub fn shown(self, counts: &ArrayRef) -> Result<ArrayRef> {
        let counts = counts.as_primitive::<Int64Type>();
        let year = |count: i64, a_year: i64| count.div_euclid(a_year).saturating_add(1970);
        let texts =
            |text: &dyn Fn(i64) -> String| Arc::new(StringArray::from_iter(counts.iter().map(|it| it.map(text))));
        Ok(match self {
            Period::Day => {
                let days: Result<Date32Array, _> = counts.try_unary(i32::try_from);
                Arc::new(days.map_err(|_| Error::new(Code::DATETIME_OVERFLOW, "date out of range"))?)
            }
            Period::Month => texts(&|count| format!("{}-{:02}", year(count, 12), count.rem_euclid(12) + 1)),
            Period::Quarter => texts(&|count| format!("{}Q{}", year(count, 4), count.rem_euclid(4) + 1)),
            Period::Year => texts(&|count| year(count, 1).to_string()),
        })
    }
}

/// A column that is only in the footer. `set_index` makes one of any integers that happen to be evenly spaced.
#[derive(Deserialize)]
pub(super) struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
    /// How many pandas wrote.
    #[serde(skip)]
    pub columns_beside: usize,
}

impl RangeIndex {
    /// The levels that pandas has noted so, if they have names. None counts once another program has changed the number of rows.
    pub fn noted(notes: &str, rows: u64) -> Vec<RangeIndex> {
        let notes: serde_json::Value = serde_json::from_str(notes).unwrap_or_default();
        let of_level = |level| {
            let index = RangeIndex::deserialize(level).ok()?;
            let (span, step) = (i128::from(index.stop) - i128::from(index.start), i128::from(index.step));
            let length = (span + step - step.signum()).checked_div(step)?.max(0);
            (length == i128::from(rows))
                .then(|| RangeIndex { columns_beside: notes["columns"].as_array().map_or(0, Vec::len), ..index })
        };
        notes["index_columns"].as_array().into_iter().flatten().filter_map(of_level).collect()
    }

    /// For these of the file's rows.
    pub fn values(&self, rows: std::ops::Range<u64>) -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(
            rows.map(|row| self.start.wrapping_add(self.step.wrapping_mul(row as i64))),
        ))
    }
}
