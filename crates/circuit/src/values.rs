//! Comparing and overwriting columns. Values differ unless they are identical: 1.0 differs from 1.00.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use exact::{Column, Data, Vector, lanes};
use keys::index::Index;
use keys::ranks::ABSENT;
use term_executor::factored::Table;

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
    let nulls = || {
        base.validity().or(values.validity())?;
        let mut present = BooleanBufferBuilder::new(base.len);
        present.append_buffer(&base.present());
        rows.iter().zip(&values.present()).for_each(|(row, is_present)| present.set_bit(*row as usize, is_present));
        Some(NullBuffer::new(present.finish())).filter(|nulls| nulls.null_count() > 0)
    };
    match (&base.data, &values.data) {
        _ if rows.is_empty() => return base.clone(),
        (Data::Narrow { values: old, min, max }, Data::Narrow { values: new, min: least, max: most }) => {
            let mut all = old.to_vec();
            rows.iter().zip(new).for_each(|(row, value)| all[*row as usize] = *value);
            let data = Data::Narrow { values: all.into(), min: *min.min(least), max: *max.max(most) };
            return Vector { data, nulls: nulls(), ..*base };
        }
        (Data::Scaled(_), Data::Scaled(_)) if let Some([old, new]) = at_one_scale(base, values) => {
            return Vector::scaled(overwritten(&old.0, rows, &new.0), overwritten(&old.1, rows, &new.1), nulls());
        }
        (Data::Constant(old), Data::Constant(new)) if old == new && nulls().is_none() => return base.clone(),
        _ => {}
    }
    let mut places = Vec::from_iter(0..base.len as u32);
    rows.iter().zip(base.len as u32..).for_each(|(row, place)| places[*row as usize] = place);
    Vector::concat(&[base.clone(), values.clone()], base.ty).take(&places)
}

/// Whether each is greater than the one before.
pub fn ascend(numbers: &[u32]) -> bool {
    const TESTED_AT_ONCE: usize = 256;
    let mut pairs = numbers.chunks(TESTED_AT_ONCE).zip(numbers.get(1..).unwrap_or_default().chunks(TESTED_AT_ONCE));
    pairs.all(|(own, next)| own.iter().zip(next).fold(true, |all, (own, next)| all & (own < next)))
}

/// Each of some numbers below `count`, once and in order.
pub fn ascending(mut numbers: Vec<u32>, count: usize) -> Vec<u32> {
    const BITS_A_NUMBER_MAX: usize = 512;
    if ascend(&numbers) {
        return numbers;
    }
    if count <= numbers.len() * BITS_A_NUMBER_MAX {
        return lanes::set_places(&bits_of(&numbers, count));
    }
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

/// What tells whether a number is none of these, which ascend and are below `count`.
pub fn is_none_of(numbers: &[u32], count: usize) -> impl Fn(&u32) -> bool {
    /// With so many possible numbers for each of those, a search is quicker than to clear their bits.
    const SEARCHED_ONE_IN: usize = 4096;
    let bits = (count <= numbers.len() * SEARCHED_ONE_IN).then(|| bits_of(numbers, count));
    move |number| {
        bits.as_ref().map_or_else(|| numbers.binary_search(number).is_err(), |bits| !bits.value(*number as usize))
    }
}

/// What finds the places of numbers among these, which ascend and are below `count`. Any other is `ABSENT`.
pub fn places_among(numbers: &[u32], count: usize) -> impl Fn(&[u32]) -> Vec<u32> {
    /// With so many possible numbers for each of those, a search is quicker than to clear a table.
    const SEARCHED_ONE_IN: usize = 128;
    let table = (count <= numbers.len() * SEARCHED_ONE_IN).then(|| {
        let mut places = vec![ABSENT; count];
        (0..).zip(numbers).for_each(|(place, number)| places[*number as usize] = place);
        places
    });
    move |wanted| match &table {
        Some(places) => lanes::take(places, wanted, ABSENT).to_vec(),
        None => wanted.iter().map(|own| numbers.binary_search(own).map_or(ABSENT, |place| place as u32)).collect(),
    }
}

pub fn bits_of(numbers: &[u32], count: usize) -> BooleanBuffer {
    /// To set a bit must wait for the last that was set in its word, and to write a byte need not. But those take longer to clear.
    const BYTES_A_NUMBER_MAX: usize = 32;
    if count <= numbers.len() * BYTES_A_NUMBER_MAX {
        let mut bytes = vec![false; count];
        numbers.iter().for_each(|number| bytes[*number as usize] = true);
        return lanes::test(&bytes, |is_set| is_set);
    }
    let mut words = vec![0_u64; count.div_ceil(64)];
    numbers.iter().for_each(|number| words[*number as usize / 64] |= 1 << (number % 64));
    BooleanBuffer::new(words.into(), 0, count)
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
