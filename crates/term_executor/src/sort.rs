//! Sorting, often for only the first few rows.

use std::cmp::Ordering;

use algebra::SortKey;
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices};
use exact::{Error, Expr, Function, Result, Type, Vector, lanes};

use crate::integers::Integers;
use crate::table::Table;

/// So few are compared as values sooner than their keys are made ready for a fast sort.
const FEW_ROWS: usize = 12;

/// The rows in order. With `first`, those after so many may be missing.
pub fn sort(table: &Table, keys: &[SortKey], first: Option<usize>) -> Result<Table> {
    let Some(leading) = keys.first() else { return Ok(table.clone()) };
    let contenders = first.and_then(|first| contenders(table, leading, first)).map(|rows| table.take(&rows));
    let table = contenders.as_ref().unwrap_or(table);
    if table.rows <= FEW_ROWS {
        return Ok(table.take(&order_of_few(table, keys)));
    }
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

fn order_of_few(table: &Table, keys: &[SortKey]) -> Vec<u32> {
    let keys: Vec<_> = keys.iter().map(|key| (key, table.vector(key.column))).collect();
    let compare = |(key, vector): &(&SortKey, Vector), a: u32, b: u32| {
        let (a, b) = (vector.value(a as usize), vector.value(b as usize));
        let is_reversed = if a.is_null() || b.is_null() { key.nulls_first } else { key.descending };
        if is_reversed { b.compare(&a) } else { a.compare(&b) }
    };
    let mut rows: Vec<u32> = (0..table.rows as u32).collect();
    rows.sort_by(|a, b| keys.iter().fold(Ordering::Equal, |order, key| order.then_with(|| compare(key, *a, *b))));
    rows
}

/// The rows that could be among the `first`, going by one key.
fn contenders(table: &Table, key: &SortKey, first: usize) -> Option<Vec<u32>> {
    let Integers { values, nulls: None } = Integers::of(&table.vector(key.column))? else { return None };
    let flip = if key.descending { -1 } else { 0 };
    let values = lanes::map(&values, move |value| value ^ flip);
    let last = (first < values.len()).then(|| *values.to_vec().select_nth_unstable(first).1)?;
    Some(lanes::test(&values, move |value| value <= last).set_indices_u32().collect())
}
