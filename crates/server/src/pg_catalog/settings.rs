//! `pg_settings`, of which the library has only the columns.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray, new_null_array};
use arrow::datatypes::{FieldRef, SchemaRef};
use datafusion::common::Result;

use super::Query;

/// PostgreSQL writes these with capitals.
const CAPITALISED: [&str; 3] = ["DateStyle", "IntervalStyle", "TimeZone"];

/// JDBC asks for this before it lists foreign keys.
pub const MAX_INDEX_KEYS: (&str, &str) = ("max_index_keys", "32");

/// The names, values and units. All else is NULL.
pub fn view(query: &Query, schema: SchemaRef) -> Result<RecordBatch> {
    let rows = [&query.settings_in_units[..], &[(MAX_INDEX_KEYS.0, MAX_INDEX_KEYS.1.to_owned(), None)]].concat();
    let rows = || rows.iter();
    let spelt = |name: &'static str| CAPITALISED.into_iter().find(|it| it.eq_ignore_ascii_case(name)).unwrap_or(name);
    let column = |field: &FieldRef| -> ArrayRef {
        match field.name().as_str() {
            "name" => Arc::new(StringArray::from_iter_values(rows().map(|(name, ..)| spelt(name)))),
            "setting" => Arc::new(StringArray::from_iter_values(rows().map(|(_, value, _)| value))),
            "unit" => Arc::new(StringArray::from_iter(rows().map(|(.., unit)| *unit))),
            _ => new_null_array(field.data_type(), rows().len()),
        }
    };
    let columns = schema.fields().iter().map(column).collect();
    Ok(RecordBatch::try_new(schema, columns)?)
}
