//! Making whole rows of a table from the columns that a statement supplies.

use std::fmt::Display;
use std::ops::Range;

use arrow::array::RecordBatch;
use exact::{Code, DateOrder, Error, Expr, Function, Result, Type, Vector};
use itertools::Itertools;
use lake::places_of;
use language::{Table, TableColumn};
use serde::{Deserialize, Serialize};
use term_executor::Batch;

use crate::delimited::BAD_ENCODING;
use crate::remarks::SharedRemarks;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Target {
    pub table: Table,
    /// The positions in the table of the columns that are supplied. The others take their defaults.
    pub positions: Vec<usize>,
    pub rules: Rules,
    #[serde(skip)]
    pub remarks: SharedRemarks,
}

/// What a statement and its session say of the input, in whatever format.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rules {
    pub date_order: DateOrder,
    /// That of a `timestamptz` which names none.
    pub zone: exact::TimeZone,
    pub has_column_list: bool,
    pub skips_bad_rows: bool,
    pub fills_missing: bool,
    /// Whether a value that its column would round or cut off is refused.
    pub keeps_values: bool,
}

impl Rules {
    pub const STRICT: Rules = Rules {
        date_order: DateOrder::Undeclared,
        zone: exact::TimeZone::UTC,
        has_column_list: false,
        skips_bad_rows: false,
        fills_missing: false,
        keeps_values: false,
    };

    pub fn dates(&self) -> exact::Dates {
        exact::Dates { order: self.date_order, zone: self.zone }
    }
}

/// What is wrong with a row.
pub(crate) struct Fault {
    pub error: Error,
    column: Option<String>,
}

impl Fault {
    pub fn in_column(error: Error, column: &TableColumn) -> Box<Fault> {
        Box::new(Fault { error, column: Some(column.name.clone()) })
    }
}

impl From<Error> for Box<Fault> {
    fn from(error: Error) -> Box<Fault> {
        Box::new(Fault { error, column: None })
    }
}

impl Target {
    pub fn given(&self) -> impl Iterator<Item = &TableColumn> {
        self.positions.iter().map(|position| &self.table.columns[*position])
    }

    /// Makes so many rows. `values` gives those of a supplied column in some of them, and `place` says where one is.
    /// Rows that fail together are tried in halves, until the one at fault is found.
    pub fn whole_rows(
        &self,
        rows: usize,
        values: impl Fn(usize, Range<usize>) -> Result<Vector>,
        place: impl Fn(usize) -> String,
    ) -> Result<Batch> {
        let (mut untried, mut made) = (Vec::from_iter(Some(0..rows)), vec![]);
        while let Some(rows) = untried.pop() {
            match self.complete(rows.len(), |given| values(given, rows.clone())) {
                Ok(batch) => made.push(batch),
                Err(_) if rows.len() > 1 => {
                    let middle = rows.start.midpoint(rows.end);
                    untried.extend([middle..rows.end, rows.start..middle]);
                }
                Err(fault) if rows.len() == 1 && self.skips(&fault.error) => {
                    self.remarks.skip_row(|| self.refusal_of(*fault, place(rows.start)))
                }
                Err(fault) => return Err(self.refusal_of(*fault, place(rows.start))),
            }
        }
        Ok(made.into_iter().exactly_one().unwrap_or_else(|batches| self.joined(&batches.collect_vec())))
    }

    /// Fills in defaults and checks lengths and NULLs.
    fn complete(&self, rows: usize, given: impl Fn(usize) -> Result<Vector>) -> Result<Batch, Box<Fault>> {
        let column = |(position, column): (usize, &TableColumn)| {
            let values = match self.positions.iter().position(|given| *given == position) {
                Some(place) => given(place).map_err(|error| Fault::in_column(error, column))?,
                None => Vector::constant(column.default.clone(), column.ty, rows),
            };
            let length = column.max_chars.map(|chars| Function::Varchar { chars, cut: false });
            let presence = column.not_null.then(|| Function::NotNull(column.name.as_str().into()));
            let check = |checked, function| Expr::call(function, vec![checked]);
            let checked = length.into_iter().chain(presence).try_fold(self.table.column(position).into(), check)?;
            Ok(checked.evaluate(rows, &|_| values.clone())?)
        };
        Ok(Batch {
            rows,
            columns: self.table.columns.iter().enumerate().map(column).collect::<Result<_, Box<Fault>>>()?,
        })
    }

    /// The rows of these batches in one.
    pub fn joined(&self, batches: &[Batch]) -> Batch {
        let column = |(position, column): (usize, &TableColumn)| {
            Vector::concat(&batches.iter().map(|batch| batch.columns[position].clone()).collect_vec(), column.ty)
        };
        Batch {
            rows: batches.iter().map(|batch| batch.rows).sum(),
            columns: self.table.columns.iter().enumerate().map(column).collect(),
        }
    }

    /// Makes whole rows of another program's batches, one after the other. The supplied columns are at these places.
    /// `own_types` has, for those that it has, the type that `INFER` would give each.
    pub fn adopter(
        self,
        places: Vec<usize>,
        own_types: Vec<Option<Type>>,
        origin: String,
    ) -> impl FnMut(RecordBatch) -> Result<Batch> {
        let mut rows_before = 0;
        move |foreign| {
            let values = |given: usize, rows: Range<usize>| {
                let array = foreign.column(places[given]).slice(rows.start, rows.len());
                let (ty, dates) = (self.table.columns[self.positions[given]].ty, self.rules.dates());
                let read = Vector::from_foreign_in(&array, ty, dates)?;
                if self.rules.keeps_values {
                    // Spark's timestamps are marked as instants, but their own type has no zone and keeps UTC's clock.
                    let is_own = own_types.get(given) == Some(&Some(ty));
                    lake::kept::check_foreign(&array, &read, if is_own { dates.order.into() } else { dates })?;
                }
                Ok(read)
            };
            let batch =
                self.whole_rows(foreign.num_rows(), values, |row| format!("{origin}, row {}", rows_before + row + 1));
            rows_before += foreign.num_rows();
            batch
        }
    }

    /// Where each supplied column is among another program's. Only names decide: by place, two columns of one type
    /// could be swapped and nobody would know. If the rules allow it, those that are missing cease to be supplied.
    pub fn find_among(&mut self, names: &[&str]) -> Result<Vec<usize>> {
        let places_of = |column: &TableColumn| {
            let is_anothers = |name| name != column.name && self.given().any(|other| other.name == name);
            places_of(&column.name, names).into_iter().filter(|place| !is_anothers(names[*place])).collect_vec()
        };
        let found = self.positions.iter().copied().zip(self.given().map(places_of));
        let (missing, found): (Vec<_>, Vec<_>) = found.partition(|(_, places)| places.is_empty());
        let places = found.iter().flat_map(|(_, places)| places).copied().collect_vec();
        let has_enough = missing.is_empty() || (self.rules.fills_missing && !found.is_empty());
        if has_enough && places.len() == found.len() && places.iter().all_unique() {
            for (position, _) in missing {
                self.remarks.note(format!(
                    "column \"{}\" has its default where a file lacks it",
                    self.table.columns[position].name
                ));
            }
            self.positions = found.into_iter().map(|(position, _)| position).collect();
            return Ok(places);
        }
        let wanted = self.given().map(|column| &column.name).join(", ");
        let message = format!("the columns to load are ({wanted}), and those found are ({})", names.join(", "));
        Err(Error::new(Code::BAD_COPY, message).with_hint(
            "Each column needs exactly one of its name. FILL_MISSING gives a column its default where a file lacks it. \
             To leave some out, list the others: COPY table (a, b) FROM …",
        ))
    }

    /// How many of the supplied columns have one of these names.
    pub fn count_among(&self, names: &[String]) -> usize {
        self.given().filter(|column| !places_of(&column.name, names).is_empty()).count()
    }

    /// Whether a row with this error is left out. It is not if the error tells that all rows may be misread.
    pub fn skips(&self, error: &Error) -> bool {
        // No column holds a NaN or an infinity. A whole column of an unsupported type has the same code, and would lose every row.
        let is_not_finite = error.code == Code::UNSUPPORTED && error.message.starts_with("the value \"");
        let is_of_value = (error.code.as_str().starts_with("22") || is_not_finite)
            && ![Code::BAD_COPY, BAD_ENCODING].contains(&error.code);
        self.rules.skips_bad_rows && is_of_value && !DateOrder::is_wanted_by(error)
    }

    /// Says where in the input an error arose.
    pub fn refusal(&self, error: Error, place: impl Display) -> Error {
        let message = format!("{} (COPY {}, {place})", error.message, self.table.name);
        let hint = error.hint.unwrap_or_else(|| "No rows were loaded. Correct the data and load it again.".into());
        Error::new(error.code, message).with_hint(hint)
    }

    pub fn refusal_of(&self, Fault { error, column }: Fault, row: String) -> Error {
        self.refusal(error, column.into_iter().fold(row, |row, column| format!("{row}, column {column}")))
    }
}
