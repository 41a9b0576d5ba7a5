//! Comparing and overwriting columns. Values differ unless they are identical: 1.0 differs from 1.00.

use arrow::buffer::BooleanBuffer;
use exact::{Column, Columns, Data, Vector, lanes};
use keys::index::Index;
use term_executor::factored::Table;

use crate::node::Change;

pub fn differing(a: &Vector, b: &Vector) -> BooleanBuffer {
    let values = match (&a.data, &b.data) {
        (Data::Narrow { values: a, .. }, Data::Narrow { values: b, .. }) => lanes::test_pairs(a, b, |a, b| a != b),
        (Data::Wide(a), Data::Wide(b)) => lanes::test_pairs(a, b, |a, b| a != b),
        (Data::Narrow { values: narrow, .. }, Data::Wide(wide))
        | (Data::Wide(wide), Data::Narrow { values: narrow, .. }) => {
            BooleanBuffer::collect_bool(a.len, |row| i128::from(narrow[row]) != wide[row])
        }
        (Data::Bool(a), Data::Bool(b)) => a ^ b,
        (Data::Text(old), Data::Text(new)) => {
            BooleanBuffer::collect_bool(a.len, |row| old.value(row) != new.value(row))
        }
        (Data::Scaled(_), _) | (_, Data::Scaled(_)) if let Some([a, b]) = at_one_scale(a, b) => {
            &differing(&a.0, &b.0) | &differing(&a.1, &b.1)
        }
        (Data::Constant(a), Data::Constant(b)) if a == b => BooleanBuffer::new_unset(0),
        (Data::Constant(value), Data::Narrow { .. }) => return differing(&spread(value, a), b),
        (Data::Narrow { .. }, Data::Constant(value)) => return differing(a, &spread(value, b)),
        _ => return BooleanBuffer::collect_bool(a.len, |row| a.value(row) != b.value(row)),
    };
    let values = if values.len() < a.len { BooleanBuffer::new_unset(a.len) } else { values };
    if a.validity().is_none() && b.validity().is_none() {
        return values;
    }
    let (in_a, in_b) = (a.present(), b.present());
    &(&in_a ^ &in_b) | &(&values & &in_a)
}

fn at_one_scale(a: &Vector, b: &Vector) -> Option<[(Vector, Vector); 2]> {
    let scale = a.digits_scale()?.max(b.digits_scale()?);
    Some([a.digits_and_places(scale)?, b.digits_and_places(scale)?])
}

/// A constant vector as one that has a value for each row.
fn spread(value: &exact::Value, constant: &Vector) -> Vector {
    let one = Vector::from_values(std::slice::from_ref(value), constant.ty);
    match one.data {
        Data::Constant(_) => Vector { data: Data::Values(constant.values().collect()), ..constant.clone() },
        _ => one.take(&vec![0; constant.len]).masked(constant.nulls.as_ref()),
    }
}

/// The same, but with these values in these rows.
pub fn overwritten(base: &Vector, rows: &[u32], values: &Vector) -> Vector {
    if let (Data::Narrow { values: old, min, max }, Data::Narrow { values: new, min: least, max: most }) =
        (&base.data, &values.data)
        && base.nulls.is_none()
        && values.nulls.is_none()
    {
        let mut all = old.to_vec();
        rows.iter().zip(new).for_each(|(row, value)| all[*row as usize] = *value);
        return Vector {
            data: Data::Narrow { values: all.into(), min: *min.min(least), max: *max.max(most) },
            ..base.clone()
        };
    }
    let mut places = Vec::from_iter(0..base.len as u32);
    rows.iter().zip(base.len as u32..).for_each(|(row, place)| places[*row as usize] = place);
    Vector::concat(&[base.clone(), values.clone()], base.ty).take(&places)
}

/// A change in the making, whose rows are compared a column at a time.
pub struct Comparison<'a> {
    change: &'a mut Change,
    /// In any order.
    rows: &'a [u32],
    is_all: bool,
    differ: BooleanBuffer,
}

impl<'a> Comparison<'a> {
    pub fn new(change: &'a mut Change, rows: &'a [u32]) -> Comparison<'a> {
        let is_all = rows.len() == change.table.rows && rows.is_sorted();
        Comparison { change, rows, is_all, differ: BooleanBuffer::new_unset(rows.len()) }
    }

    /// Takes in the values that a column now has in its rows.
    pub fn column(&mut self, column: Column, values: Vector) {
        let table = &self.change.table;
        let old = if self.is_all { table.vector(column) } else { table.vector_at(column, self.rows) };
        let differ = differing(&old, &values);
        if differ.count_set_bits() > 0 {
            let all = if self.is_all { values } else { overwritten(&table.vector(column), self.rows, &values) };
            self.change.replace(column, all);
            self.differ = &self.differ | &differ;
        }
    }

    pub fn finish(self) {
        let mut rows = lanes::take(self.rows, &lanes::set_places(&self.differ), 0).to_vec();
        rows.append(&mut self.change.rows);
        self.change.rows = ascending(rows, self.change.table.rows);
    }
}

/// Each of some numbers below `count`, once and in order.
pub fn ascending(mut numbers: Vec<u32>, count: usize) -> Vec<u32> {
    const BITS_A_NUMBER_MAX: usize = 512;
    if numbers.is_sorted_by(|a, b| a < b) {
        return numbers;
    }
    if count <= numbers.len() * BITS_A_NUMBER_MAX {
        return lanes::set_places(&bits_of(&numbers, count));
    }
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

pub fn bits_of(numbers: &[u32], count: usize) -> BooleanBuffer {
    let mut words = vec![0_u64; count.div_ceil(64)];
    numbers.iter().for_each(|number| words[*number as usize / 64] |= 1 << (number % 64));
    BooleanBuffer::new(words.into(), 0, count)
}

/// How some rows differ from a baseline's, where nothing is known of where either came from.
pub fn difference(base: &Table, now: Table, columns: &Columns) -> Change {
    if base.rows == now.rows {
        let (mut change, all) = (Change::none(base), Vec::from_iter(0..base.rows as u32));
        let mut comparison = Comparison::new(&mut change, &all);
        columns.iter().for_each(|column| comparison.column(*column, now.vector(*column)));
        comparison.finish();
        // Where every column differs, the rows have probably only come in another order.
        if change.altered.len() < columns.len() || change.rows.len() <= 1 {
            return change;
        }
    }
    let classes = Table::concat(vec![base.clone(), now.clone()], columns).classes(columns);
    let (ids, mut surplus) = (classes.all_ids(), vec![0_i64; classes.keys.rows]);
    let (old, new) = ids.split_at(base.rows);
    old.iter().for_each(|id| surplus[*id as usize] += 1);
    new.iter().for_each(|id| surplus[*id as usize] -= 1);
    let mut unmatched = |ids: &[u32], sign: i64| {
        let mut is_unmatched = |id: u32| {
            let is_surplus = surplus[id as usize] * sign > 0;
            surplus[id as usize] -= sign * i64::from(is_surplus);
            is_surplus
        };
        Vec::from_iter((0..).zip(ids).filter(|(_, id)| is_unmatched(**id)).map(|(row, _)| row))
    };
    Change { gone: unmatched(old, 1), tail: now.take(&unmatched(new, -1)), ..Change::none(base) }
}

/// Finds the rows of a table by these keys, among which NULL is a value like any other.
pub fn index(table: &Table, keys: &[Column]) -> Index {
    Index::new(table.rows, &Vec::from_iter(keys.iter().map(|key| (table.vector(*key), true))))
}

/// For each of a table's rows, the first that an [`index`] has with its keys, or `ABSENT`.
pub fn look_up(index: &Index, table: &Table, keys: &[Column]) -> Vec<u32> {
    let numbers = |(place, key): (usize, &Column)| {
        let (values, places) = table.locate(*key);
        match places {
            Some(places) if values.len > places.len() => index.numbers(place, &values.take(&places)),
            Some(places) => lanes::take(&index.numbers(place, values), &places, 0),
            None => index.numbers(place, values),
        }
    };
    index.firsts_of(table.rows, keys.iter().enumerate().map(numbers)).to_vec()
}

/// About how much memory an [`index`] of so many rows takes.
pub fn index_bytes(rows: usize, keys: usize) -> usize {
    rows * (2 + 2 * keys) * size_of::<u32>()
}
