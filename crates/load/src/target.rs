//! Making whole rows of a table from the columns that a statement supplies.

use std::fmt::Display;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use exact::{Code, Error, Expr, Function, Result, Vector};
use itertools::Itertools;
use language::{Table, TableColumn};
use serde::{Deserialize, Serialize};
use term_executor::Batch;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Target {
    pub table: Table,
    /// The positions in the table of the columns that are supplied. The others take their defaults.
    pub positions: Vec<usize>,
}

impl Target {
    pub fn given(&self) -> impl Iterator<Item = &TableColumn> {
        self.positions.iter().map(|position| &self.table.columns[*position])
    }

    /// Fills in defaults and checks lengths and NULLs. An error comes with the first row that is at fault.
    pub fn complete(&self, given: &Batch) -> Result<Batch, (Error, usize)> {
        blame(given.rows, |rows| {
            let column = |(position, column): (usize, &TableColumn)| {
                let values = match self.positions.iter().position(|given| *given == position) {
                    Some(place) => given.columns[place].slice(0, rows),
                    None => Vector::constant(column.default.clone(), column.ty, rows),
                };
                let length = column.max_chars.map(|chars| Function::Varchar { chars, cut: false });
                let presence = column.not_null.then(|| Function::NotNull(column.name.as_str().into()));
                let check = |checked, function| Expr::call(function, vec![checked]);
                let checked = length.into_iter().chain(presence).try_fold(self.table.column(position).into(), check)?;
                checked.evaluate(rows, &|_| values.clone())
            };
            Ok(Batch { rows, columns: self.table.columns.iter().enumerate().map(column).collect::<Result<_>>()? })
        })
    }

    /// Whole rows from another program's columns, which are cast. They follow `rows_before` others in `origin`.
    pub fn adopt(&self, foreign: &RecordBatch, origin: &str, rows_before: u64) -> Result<Batch> {
        let rows = foreign.num_rows();
        let places = self.places_in(foreign.schema_ref(), origin)?;
        let arrays = places.into_iter().map(|place| foreign.column(place));
        let place = |row: usize| format!("{origin}, row {}", rows_before + row as u64 + 1);
        let cast = arrays.zip(self.given()).map(|(array, column)| {
            blame(rows, |rows| Vector::from_foreign(&array.slice(0, rows), column.ty))
                .map_err(|(error, row)| self.refusal(error, format_args!("{}, column {}", place(row), column.name)))
        });
        let given = Batch { rows, columns: cast.collect::<Result<_>>()? };
        self.complete(&given).map_err(|(error, row)| self.refusal(error, place(row)))
    }

    /// Where each supplied column is among another program's. Only names decide: by place, two columns of one type
    /// could be swapped and nobody would know.
    pub fn places_in(&self, foreign: &Schema, origin: &str) -> Result<Vec<usize>> {
        let names: Vec<_> = foreign.fields().iter().map(|field| field.name().as_str()).collect();
        let place_of = |column: &TableColumn| {
            let is_spelled_alike = names.contains(&column.name.as_str());
            let is_match = |name: &&str| match is_spelled_alike {
                true => *name == column.name,
                false => may_mean(name, &column.name) && self.given().all(|other| other.name != *name),
            };
            names.iter().positions(is_match).exactly_one().ok()
        };
        let places: Vec<_> = self.given().filter_map(place_of).collect();
        if places.len() == self.positions.len() && places.iter().all_unique() {
            return Ok(places);
        }
        let wanted = self.given().map(|column| &column.name).join(", ");
        let message = format!("the columns to load are ({wanted}), and those found are ({})", names.join(", "));
        let hint =
            "Each column needs exactly one of its name. To leave some out, list the others: COPY table (a, b) FROM …";
        Err(self.refusal(Error::new(Code::BAD_COPY, message).with_hint(hint), origin))
    }

    /// Says where in the input an error arose.
    pub fn refusal(&self, error: Error, place: impl Display) -> Error {
        let message = format!("{} (COPY {}, {place})", error.message, self.table.name);
        let hint = error.hint.unwrap_or_else(|| "No rows were loaded. Correct the data and load it again.".into());
        Error::new(error.code, message).with_hint(hint)
    }
}

/// Tries all rows. If that fails, finds by bisection the first row that `attempt` fails on, given how many to take.
fn blame<T>(rows: usize, attempt: impl Fn(usize) -> Result<T>) -> Result<T, (Error, usize)> {
    attempt(rows).map_err(|mut error| {
        let (mut good, mut bad) = (0, rows);
        while bad - good > 1 {
            let middle = (good + bad) / 2;
            match attempt(middle) {
                Ok(_) => good = middle,
                Err(earlier) => (error, bad) = (earlier, middle),
            }
        }
        (error, good)
    })
}

/// Whether what another program calls `foreign` may be this column, whose name was truncated if it was too long.
pub(crate) fn may_mean(foreign: &str, column: &str) -> bool {
    [foreign, language::truncated(foreign)].iter().any(|name| name.eq_ignore_ascii_case(column))
}
