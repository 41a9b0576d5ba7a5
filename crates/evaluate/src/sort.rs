//! Sorting, often for only the first few rows.

use algebra::SortKey;
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices};
use exact::{Error, Expr, Function, Result, Type, Vector, lanes};

use crate::integers::Integers;
use crate::table::Table;

/// The rows in order. With `first`, those after so many may be missing.
pub fn sort(table: &Table, keys: &[SortKey], first: Option<usize>) -> Result<Table> {
    let Some(leading) = keys.first() else { return Ok(table.clone()) };
    let contenders = first.and_then(|first| contenders(table, leading, first)).map(|rows| table.take(&rows));
    let table = contenders.as_ref().unwrap_or(table);
    let column = |&SortKey { column, descending, nulls_first }: &SortKey| {
        let mut key = Expr::Column(column);
        if column.ty.has_synonyms() {
            key = Expr::Call { function: Function::Canonical, args: vec![key], ty: column.ty };
        }
        let mut vector = key.evaluate(table.rows, &|column| table.vector(column))?;
        if let Some(Integers { values, nulls }) = Integers::of(&vector) {
            vector = Vector::narrow(values, Type::Int8, nulls);
        }
        Ok(SortColumn { values: vector.to_arrow(), options: Some(SortOptions { descending, nulls_first }) })
    };
    let columns: Vec<_> = keys.iter().map(column).collect::<Result<_>>()?;
    Ok(table.take(lexsort_to_indices(&columns, None).map_err(Error::internal)?.values()))
}

/// The rows that could be among the `first`, going by one key.
fn contenders(table: &Table, key: &SortKey, first: usize) -> Option<Vec<u32>> {
    let Integers { values, nulls: None } = Integers::of(&table.vector(key.column))? else { return None };
    let flip = if key.descending { -1 } else { 0 };
    let values = lanes::map(&values, move |value| value ^ flip);
    let last = (first < values.len()).then(|| *values.to_vec().select_nth_unstable(first).1)?;
    Some(lanes::test(&values, move |value| value <= last).set_indices_u32().collect())
}
