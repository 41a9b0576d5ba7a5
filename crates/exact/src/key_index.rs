//! Numbers for the keys of some rows, which are found a column at a time.
//!
//! Each column's values are numbered by themselves. A key's number so far and that of its next value make one integer, which is
//! numbered in turn. So no row is ever put together, and most steps are a look into an array.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;

use crate::kernel::text::MAX_INLINE;
use crate::{Data, Value, Vector};

const ABSENT: u32 = u32::MAX;
/// An array may have so many places for each integer that it numbers, and a few more.
const PLACES_AN_INTEGER: u64 = 8;
const SPARE_PLACES: u64 = 1024;

/// Keys match by identity, NULLs too, and are numbered in the order in which they first come. The index is built on first use.
#[derive(Clone)]
pub struct KeyIndex(Arc<Shared>);

struct Shared {
    columns: Vec<Vector>,
    rows: usize,
    index: OnceLock<Index>,
}

struct Index {
    steps: Vec<(Dictionary, Numbering)>,
    /// The number of each row's key.
    numbers: Vec<u32>,
}

impl KeyIndex {
    pub fn new(columns: Vec<Vector>, rows: usize) -> KeyIndex {
        KeyIndex(Arc::new(Shared { columns, rows, index: OnceLock::new() }))
    }

    pub fn columns(&self) -> &[Vector] {
        &self.0.columns
    }

    /// The number of each row's key.
    pub fn numbers(&self) -> &[u32] {
        &self.index().numbers
    }

    /// How many different keys there are.
    pub fn count(&self) -> usize {
        self.index().steps.last().map_or(self.0.rows.min(1), |(_, numbering)| numbering.count as usize)
    }

    /// The different values of one column.
    pub fn distinct(&self, column: usize) -> Vector {
        self.0.columns[column].take(&firsts(&self.index().steps[column].0.numbers))
    }

    /// The numbers of other rows' keys, and [`KeyIndex::count`] for those that are not here. There is at least one column.
    pub(crate) fn find(&self, key: &[Vector]) -> Vec<u32> {
        let mut numbers = vec![0; key[0].len];
        for ((dictionary, numbering), column) in self.index().steps.iter().zip(key) {
            governor::checkpoint();
            for (number, own) in numbers.iter_mut().zip(dictionary.find(column)) {
                *number = dictionary.paired(*number, own).map_or(ABSENT, |pair| numbering.find(pair));
            }
        }
        let count = self.count() as u32;
        numbers.iter_mut().for_each(|number| *number = count.min(*number));
        numbers
    }

    fn index(&self) -> &Index {
        self.0.index.get_or_init(|| {
            let mut numbers = vec![0; self.0.rows];
            let step = |column: &Vector| {
                let dictionary = Dictionary::of(column);
                let pairs =
                    numbers.iter().zip(&dictionary.numbers).map(|(number, own)| dictionary.paired(*number, *own));
                let numbering;
                (numbering, numbers) = Numbering::of(&Vec::from_iter(pairs.flatten()));
                (dictionary, numbering)
            };
            Index { steps: self.0.columns.iter().map(step).collect(), numbers }
        })
    }
}

/// The rows in which each number first comes.
fn firsts(numbers: &[u32]) -> Vec<u32> {
    let mut is_seen = vec![false; numbers.len() + 1];
    let is_first = |row: &u32| !std::mem::replace(&mut is_seen[numbers[*row as usize] as usize], true);
    (0..numbers.len() as u32).filter(is_first).collect()
}

/// Numbers for some integers.
struct Numbering {
    count: u32,
    least: i64,
    /// By the distance from the least, if they lie close together.
    by_place: Vec<u32>,
    by_hash: HashMap<i64, u32>,
}

impl Numbering {
    /// With the number of each.
    fn of(integers: &[i64]) -> (Numbering, Vec<u32>) {
        let (least, most) = crate::lanes::extremes(integers);
        let are_close = most.abs_diff(least) < integers.len() as u64 * PLACES_AN_INTEGER + SPARE_PLACES;
        let places = if are_close { most.abs_diff(least) as usize + 1 } else { 0 };
        let mut own = Numbering { count: 0, least, by_place: vec![ABSENT; places], by_hash: HashMap::default() };
        let number = |integer: &i64| {
            governor::checkpoint();
            let number = match are_close {
                true => &mut own.by_place[integer.abs_diff(least) as usize],
                false => own.by_hash.entry(*integer).or_insert(ABSENT),
            };
            given(number, &mut own.count)
        };
        let numbers = integers.iter().map(number).collect();
        (own, numbers)
    }

    fn find(&self, integer: i64) -> u32 {
        let by_place = self.by_place.get(integer.wrapping_sub(self.least) as u64 as usize);
        by_place.or_else(|| self.by_hash.get(&integer)).copied().unwrap_or(ABSENT)
    }
}

/// The number, which becomes the next if it was absent.
fn given(number: &mut u32, count: &mut u32) -> u32 {
    if *number == ABSENT {
        (*number, *count) = (*count, *count + 1);
    }
    *number
}

/// Numbers for the values of one column. NULL has `count`.
struct Dictionary {
    column: Vector,
    /// That of each row.
    numbers: Vec<u32>,
    count: u32,
    form: Form,
    /// For vectors of another form.
    by_value: OnceLock<HashMap<Value, u32>>,
}

enum Form {
    Digits(Numbering),
    /// A short text is all in its view.
    Texts(HashMap<u128, u32>, HashMap<Box<str>, u32>),
    Other,
}

impl Dictionary {
    fn of(column: &Vector) -> Dictionary {
        let (mut count, rows) = (0, (0..column.len).inspect(|_| governor::checkpoint()));
        let (form, numbers) = match &column.data {
            Data::Narrow { values, .. } => {
                let (numbering, numbers) = Numbering::of(values);
                count = numbering.count;
                (Form::Digits(numbering), numbers)
            }
            Data::Text(texts) => {
                let (mut short, mut long) = (HashMap::default(), HashMap::default());
                let number = |row: usize| match texts.views()[row] {
                    view if is_short(view) => given(short.entry(view).or_insert(ABSENT), &mut count),
                    _ => given(long.entry(texts.value(row).into()).or_insert(ABSENT), &mut count),
                };
                let numbers = rows.map(number).collect();
                (Form::Texts(short, long), numbers)
            }
            _ => {
                let mut seen = HashMap::default();
                (
                    Form::Other,
                    rows.map(|row| given(seen.entry(column.value(row)).or_insert(ABSENT), &mut count)).collect(),
                )
            }
        };
        let numbers = with_nulls(numbers, column, count);
        Dictionary { column: column.clone(), numbers, count, form, by_value: OnceLock::new() }
    }

    fn find(&self, column: &Vector) -> Vec<u32> {
        let numbers = match (&self.form, &column.data) {
            (Form::Digits(numbering), Data::Narrow { values, .. }) if column.ty.scale() == self.column.ty.scale() => {
                values.iter().map(|digits| numbering.find(*digits)).collect()
            }
            (Form::Texts(short, long), Data::Text(texts)) => {
                let number = |(row, view): (usize, &u128)| match is_short(*view) {
                    true => short.get(view),
                    false => long.get(texts.value(row)),
                };
                texts.views().iter().enumerate().map(number).map(|own| own.copied().unwrap_or(ABSENT)).collect()
            }
            _ => {
                let first = |row: u32| (self.column.value(row as usize), self.numbers[row as usize]);
                let by_value = self.by_value.get_or_init(|| firsts(&self.numbers).into_iter().map(first).collect());
                column.values().map(|value| by_value.get(&value).copied().unwrap_or(ABSENT)).collect()
            }
        };
        with_nulls(numbers, column, self.count)
    }

    /// One integer for the number of a key so far and that of its value in this column.
    fn paired(&self, so_far: u32, own: u32) -> Option<i64> {
        (so_far != ABSENT && own != ABSENT).then(|| i64::from(so_far) * (i64::from(self.count) + 1) + i64::from(own))
    }
}

fn is_short(view: u128) -> bool {
    view as u32 as usize <= MAX_INLINE
}

fn with_nulls(mut numbers: Vec<u32>, column: &Vector, of_null: u32) -> Vec<u32> {
    if let Some(nulls) = column.validity() {
        (!nulls.inner()).set_indices().for_each(|row| numbers[row] = of_null);
    }
    numbers
}
