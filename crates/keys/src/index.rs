//! Finds the rows of a join's right side that have a key.

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Vector, lanes};

use crate::integers::{self, Integers};
use crate::numbering::Interner;
use crate::ranks::{ABSENT, Ranks};

/// For each key, a chain of the rows that have it.
pub struct Index {
    columns: Vec<KeyColumn>,
    /// For each column but the first, the pairs of its number and the number of the key before it.
    pairs: Vec<Ranks>,
    /// By the number of a whole key, its first row.
    firsts: Vec<u32>,
    /// By row, the next with the same key.
    next: Vec<u32>,
}

struct KeyColumn {
    values: Values,
    /// NULL's number comes after those of all values, unless it equals nothing.
    null: u32,
    count: usize,
}

enum Values {
    Integers { min: i64, ranks: Ranks },
    Other(Interner),
}

impl Index {
    /// Each column comes with whether NULL matches NULL in it.
    pub fn new(rows: usize, keys: &[(Vector, bool)]) -> Index {
        let columns: Vec<_> = keys.iter().map(|(vector, nulls_equal)| KeyColumn::new(vector, *nulls_equal)).collect();
        let mut pairs = vec![];
        let mut each = columns.iter().zip(keys).map(|(column, (vector, _))| (column.numbers(vector), column.count));
        let (mut numbers, mut count) = each.next().unwrap_or_else(|| (vec![0; rows].into(), 1));
        for (own, own_count) in each {
            let keys = pair(&numbers, &own, own_count);
            let ranks = Ranks::new(&keys.iter().copied().filter(|key| *key != u64::MAX).collect::<Vec<_>>());
            (numbers, count) = (ranks.of(&keys), ranks.count);
            pairs.push(ranks);
        }
        let (mut firsts, mut next) = (vec![ABSENT; count], vec![ABSENT; rows]);
        for (row, &number) in numbers.iter().enumerate().rev().filter(|(_, number)| **number != ABSENT) {
            next[row] = std::mem::replace(&mut firsts[number as usize], row as u32);
        }
        Index { columns, pairs, firsts, next }
    }

    /// Whether no two rows have one key.
    pub fn is_unique(&self) -> bool {
        self.next.iter().all(|row| *row == ABSENT)
    }

    /// For each of so many keys, its first row or [`ABSENT`].
    pub fn firsts(&self, rows: usize, keys: &[Vector]) -> ScalarBuffer<u32> {
        self.firsts_of(rows, keys.iter().enumerate().map(|(place, values)| self.numbers(place, values)))
    }

    /// Small numbers for values of the column at this place. One that no row has may be [`ABSENT`].
    pub fn numbers(&self, place: usize, values: &Vector) -> ScalarBuffer<u32> {
        self.columns[place].numbers(values)
    }

    /// As [`Index::firsts`], from each column's [numbers](Index::numbers).
    pub fn firsts_of(&self, rows: usize, columns: impl Iterator<Item = ScalarBuffer<u32>>) -> ScalarBuffer<u32> {
        let mut each = columns.zip(self.columns.iter().map(|column| column.count));
        let first = each.next().map_or_else(|| vec![0; rows].into(), |(numbers, _)| numbers);
        let numbers =
            each.zip(&self.pairs).fold(first, |before, ((own, count), ranks)| ranks.of(&pair(&before, &own, count)));
        lanes::take(&self.firsts, &numbers, ABSENT)
    }

    /// At least as many as the different values in the column at this place, and at most three times as many.
    pub fn distinct(&self, place: usize) -> usize {
        self.columns[place].count.min(self.next.len())
    }

    /// Which of these values the column at this place may have.
    pub fn may_have(&self, place: usize, values: &Vector) -> BooleanBuffer {
        if place == 0 && self.can_sift() && values.validity().is_none() {
            return self.sift(values);
        }
        lanes::test(&self.columns[place].numbers(values), |number| number != ABSENT)
    }

    /// Whether it finds a key without hashing.
    pub fn is_direct(&self) -> bool {
        matches!(&self.columns[..], [KeyColumn { values: Values::Integers { ranks, .. }, .. }] if !ranks.is_hashed())
    }

    /// Whether most keys are likely to be told absent by their first column alone.
    pub fn can_sift(&self) -> bool {
        matches!(self.columns.first(), Some(KeyColumn { values: Values::Integers { ranks, .. }, null: ABSENT, .. })
            if ranks.is_sparse())
    }

    /// The keys that may be present, going by their first column.
    pub fn sift(&self, column: &Vector) -> BooleanBuffer {
        match (&self.columns[0].values, Integers::of(column)) {
            (Values::Integers { min, ranks }, Some(Integers { values, .. })) => ranks.has(&values, *min),
            _ => BooleanBuffer::new_set(column.len),
        }
    }

    /// The next row with the same key, or [`ABSENT`].
    fn after(&self, row: u32) -> u32 {
        self.next.get(row as usize).copied().unwrap_or(ABSENT)
    }

    /// A first row and all after it with its key.
    pub fn rows_from(&self, first: u32) -> impl Iterator<Item = u32> {
        let present = |row: u32| (row != ABSENT).then_some(row);
        std::iter::successors(present(first), move |row| present(self.after(*row)))
    }
}

/// Two numbers as one key, which is `u64::MAX` if either is absent.
fn pair(major: &[u32], minor: &[u32], minors: usize) -> ScalarBuffer<u64> {
    lanes::map_pairs(major, minor, move |major, minor| match major.max(minor) {
        ABSENT => u64::MAX,
        _ => u64::from(major) * minors as u64 + u64::from(minor),
    })
}

impl KeyColumn {
    fn new(vector: &Vector, nulls_equal: bool) -> KeyColumn {
        let present = vector.filter(&vector.present());
        let (values, count) = if let Some(Integers { values, .. }) = Integers::of(&present) {
            let min = lanes::extremes(&values).0;
            let ranks = Ranks::new(&lanes::map(&values, move |value| value.wrapping_sub(min) as u64));
            let count = ranks.count;
            (Values::Integers { min, ranks }, count)
        } else {
            let mut interner = Interner::default();
            interner.ids(&present);
            let count = interner.len();
            (Values::Other(interner), count)
        };
        KeyColumn { values, null: if nulls_equal { count as u32 } else { ABSENT }, count: count + 1 }
    }

    fn numbers(&self, vector: &Vector) -> ScalarBuffer<u32> {
        let numbers = match &self.values {
            Values::Other(interner) => interner.find(vector).map(|id| id.unwrap_or(ABSENT)).collect(),
            Values::Integers { min, ranks } => match Integers::of(vector) {
                Some(Integers { values, .. }) => ranks.of_distances(&values, *min),
                // Some are too large to be any of ours.
                None => {
                    let number = |value| {
                        integers::of_value(&value, vector.ty).map(|value| ranks.of_distances(&[value], *min)[0])
                    };
                    vector.values().map(|value| number(value).unwrap_or(ABSENT)).collect()
                }
            },
        };
        match vector.validity() {
            Some(nulls) => {
                numbers.iter().zip(&nulls).map(|(&number, valid)| if valid { number } else { self.null }).collect()
            }
            None => numbers,
        }
    }
}
