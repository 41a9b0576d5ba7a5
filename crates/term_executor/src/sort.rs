//! Sorting, often for only the first few rows.

use std::cmp::Ordering;

use algebra::SortKey;
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices};
use exact::{Column, Error, Expr, Function, Result, Type, Vector, lanes};

use crate::integers::Integers;
use crate::numbering::{Keys, Numbered};
use crate::table::{Table, compose};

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
    let column = |key: &SortKey| sort_column(&table.vector(key.column), key);
    let columns: Vec<_> = keys.iter().map(column).collect::<Result<_>>()?;
    Ok(table.take(lexsort_to_indices(&columns, None).map_err(Error::internal)?.values()))
}

/// The one value that stands for all values equal to each.
fn canonical(vector: &Vector) -> Result<Vector> {
    if !vector.ty.has_synonyms() {
        return Ok(vector.clone());
    }
    let argument = Expr::Column(Column { id: 0, ty: vector.ty });
    Expr::Call { function: Function::Canonical, args: vec![argument], ty: vector.ty }
        .evaluate(vector.len, &|_| vector.clone())
}

fn sort_column(vector: &Vector, &SortKey { descending, nulls_first, .. }: &SortKey) -> Result<SortColumn> {
    let mut vector = canonical(vector)?;
    if let Some(Integers { values, nulls }) = Integers::of(&vector) {
        vector = Vector::narrow(values, Type::Int8, nulls);
    }
    Ok(SortColumn { values: vector.to_arrow(), options: Some(SortOptions { descending, nulls_first }) })
}

/// Each row's rank among a key's different values, and how many those are. Only they are compared.
pub fn ranks(table: &Table, key: &SortKey) -> Result<(Vec<u32>, usize)> {
    let (vector, places) = table.locate(key.column);
    let mut values = Keys::new(vector.len);
    values.push_vector(&canonical(vector)?);
    let Numbered { ids, firsts } = values.number();
    let order = lexsort_to_indices(&[sort_column(&vector.take(&firsts), key)?], None).map_err(Error::internal)?;
    let mut by_id = vec![0; firsts.len()];
    (0..).zip(order.values()).for_each(|(rank, id)| by_id[*id as usize] = rank);
    let ranks = compose(&by_id, &ids);
    Ok((places.map_or(ranks.clone(), |places| compose(&ranks, &places)).into(), firsts.len()))
}

/// So many rows in the order of their [`ranks`] by some keys. It is a counting sort for each key, from the last.
pub fn order_by_ranks(rows: usize, keys: impl DoubleEndedIterator<Item = (Vec<u32>, usize)>) -> Vec<u32> {
    let mut order: Vec<u32> = (0..rows as u32).collect();
    for (ranks, count) in keys.rev() {
        let mut next = vec![0; count + 1];
        ranks.iter().for_each(|rank| next[*rank as usize + 1] += 1);
        (1..count).for_each(|rank| next[rank] += next[rank - 1]);
        for row in std::mem::replace(&mut order, vec![0; rows]) {
            let place = &mut next[ranks[row as usize] as usize];
            order[*place as usize] = row;
            *place += 1_u32;
        }
    }
    order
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
