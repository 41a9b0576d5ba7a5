//! Gives equal rows equal numbers. Dictionaries, groups and joins are all made this way.
//!
//! Each column of a key becomes a digit, and the digits make one 64-bit number in a mixed radix. Only those numbers are
//! ever looked up: in an array if their span is small, and in a hash table if not.

use arrow::array::{Array, make_view};
use arrow::buffer::NullBuffer;
use exact::{Data, Type, Value, Vector};
use hashbrown::HashMap;

use crate::integers::{self, Integers};

/// An array beats a hash table while it has no more than this many slots a row, and this many in all.
const ARRAY_SLOTS_PER_ROW: usize = 16;
const ARRAY_SLOTS_MAX: usize = 1 << 22;

/// The longest text that Arrow keeps inside its view.
const INLINE_BYTES: usize = 12;

/// Rows numbered from 0 in the order in which their keys first appear.
pub struct Numbered {
    pub ids: Vec<u32>,
    /// The first row with each number.
    pub firsts: Vec<u32>,
}

/// The keys of some rows, built up a column at a time.
pub struct Keys {
    keys: Vec<u64>,
    /// Every key is below this.
    span: u64,
    /// Whether the keys are already known to be 0, 1, 2 and so on, so that further columns can tell no more apart.
    unique: bool,
}

impl Keys {
    pub fn new(rows: usize) -> Keys {
        Keys { keys: vec![0; rows], span: 1, unique: rows <= 1 }
    }

    pub fn push_ids(&mut self, ids: impl Iterator<Item = u32>, count: usize) {
        if let Some(radix) = self.make_room(count as u64) {
            self.keys.iter_mut().zip(ids).for_each(|(key, id)| *key += u64::from(id) * radix);
        }
    }

    /// Adds a column of integers in `min..=max`, which `slices` hands over piece by piece.
    pub fn push_integers(&mut self, (min, max): (i64, i64), slices: impl FnOnce(&mut dyn FnMut(&[i64]))) {
        if self.unique {
            return;
        }
        if max.abs_diff(min) >= u32::MAX.into() {
            let mut alone = Keys { span: u64::MAX, ..Keys::new(self.keys.len()) };
            alone.add(min, 1, slices);
            let Numbered { ids, firsts } = alone.number();
            self.push_ids(ids.into_iter(), firsts.len());
        } else if let Some(radix) = self.make_room(max.abs_diff(min) + 1) {
            self.add(min, radix, slices);
        }
    }

    pub fn push_vector(&mut self, vector: &Vector) {
        if self.unique || matches!((&vector.data, &vector.nulls), (Data::Constant(_), None)) {
            return;
        }
        let Some(Integers { mut values, nulls }) = Integers::of(vector) else {
            let mut interner = Interner::default();
            let ids = interner.ids(vector);
            return self.push_ids(ids.into_iter(), interner.len());
        };
        if let Some(nulls) = nulls {
            let filler = values[0];
            values = values.iter().zip(&nulls).map(|(&value, valid)| if valid { value } else { filler }).collect();
            self.push_ids(nulls.iter().map(u32::from), 2);
        }
        self.push_integers(integers::range(&values), |add| add(&values));
    }

    fn add(&mut self, min: i64, radix: u64, slices: impl FnOnce(&mut dyn FnMut(&[i64]))) {
        let mut start = 0;
        slices(&mut |values| {
            add_digits(&mut self.keys[start..], values, min, radix);
            start += values.len();
        });
    }

    /// The radix of a new digit below `span`, or None if the digit cannot matter.
    fn make_room(&mut self, span: u64) -> Option<u64> {
        let (rows, slots) = (self.keys.len(), self.array_slots());
        // While an array still serves, it is cheap to find out whether the keys so far tell all rows apart.
        let may_be_unique = (rows as u64..=slots).contains(&self.span);
        if !self.unique && self.span.checked_mul(span).is_none_or(|product| product > slots && may_be_unique) {
            let Numbered { ids, firsts } = self.number();
            self.keys.iter_mut().zip(ids).for_each(|(key, id)| *key = id.into());
            (self.span, self.unique) = (firsts.len() as u64, firsts.len() == rows);
        }
        let radix = self.span;
        (!self.unique).then(|| self.span *= span).map(|()| radix)
    }

    fn array_slots(&self) -> u64 {
        (self.keys.len() * ARRAY_SLOTS_PER_ROW).min(ARRAY_SLOTS_MAX) as u64
    }

    pub fn number(&self) -> Numbered {
        self.number_at_most(usize::MAX).expect("there is no limit")
    }

    /// Gives up as soon as there are more than `limit` different keys.
    pub fn number_at_most(&self, limit: usize) -> Option<Numbered> {
        if self.unique {
            let ids: Vec<u32> = (0..self.keys.len() as u32).collect();
            (ids.len() <= limit).then(|| Numbered { firsts: ids.clone(), ids })
        } else if self.span <= self.array_slots() {
            // Numbers are stored plus one, because zeroed memory is the cheapest to get.
            let mut slots = vec![0_u32; self.span as usize];
            self.number_with(limit, |key, next| {
                let slot = &mut slots[key as usize];
                if *slot == 0 {
                    *slot = next + 1;
                }
                *slot - 1
            })
        } else {
            let mut ids = HashMap::new();
            self.number_with(limit, |key, next| *ids.entry(key).or_insert(next))
        }
    }

    fn number_with(&self, limit: usize, mut id_or: impl FnMut(u64, u32) -> u32) -> Option<Numbered> {
        let (mut ids, mut firsts) = (vec![0; self.keys.len()], vec![]);
        for (row, (id, &key)) in ids.iter_mut().zip(&self.keys).enumerate() {
            *id = id_or(key, firsts.len() as u32);
            if *id as usize == firsts.len() {
                if firsts.len() == limit {
                    return None;
                }
                firsts.push(row as u32);
            }
        }
        Some(Numbered { ids, firsts })
    }
}

vectorised! {
    fn add_digits(keys: &mut [u64], values: &[i64], min: i64, radix: u64) {
        for (key, value) in keys.iter_mut().zip(values) {
            *key += value.wrapping_sub(min) as u64 * radix;
        }
    }
}

/// Numbers the values of a column that is not made of integers.
#[derive(Default)]
pub struct Interner {
    /// By the view, which holds the whole of a short text.
    short: HashMap<u128, u32>,
    long: HashMap<Box<str>, u32>,
    other: HashMap<Value, u32>,
    long_bytes: usize,
}

impl Interner {
    pub fn len(&self) -> usize {
        self.short.len() + self.long.len() + self.other.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.len() * size_of::<(Value, u32)>() + self.long_bytes
    }

    pub fn ids(&mut self, vector: &Vector) -> Vec<u32> {
        let Data::Text(texts) = &vector.data else {
            return (0..vector.len).map(|row| self.id(vector.value(row))).collect();
        };
        let nulls = NullBuffer::union(vector.nulls.as_ref(), texts.nulls());
        let id = |(row, &view): (usize, &u128)| {
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                self.id(Value::Null)
            } else if view as u32 as usize <= INLINE_BYTES {
                self.short_id(view)
            } else {
                self.long_id(texts.value(row))
            }
        };
        texts.views().iter().enumerate().map(id).collect()
    }

    fn id(&mut self, value: Value) -> u32 {
        let next = self.len() as u32;
        match value {
            Value::Text(text) if text.len() <= INLINE_BYTES => self.short_id(make_view(text.as_bytes(), 0, 0)),
            Value::Text(text) => self.long_id(&text),
            _ => *self.other.entry(value).or_insert(next),
        }
    }

    #[inline]
    fn short_id(&mut self, view: u128) -> u32 {
        if let Some(id) = self.short.get(&view) {
            return *id;
        }
        let next = self.len() as u32;
        self.short.insert(view, next);
        next
    }

    fn long_id(&mut self, text: &str) -> u32 {
        if let Some(id) = self.long.get(text) {
            return *id;
        }
        let next = self.len() as u32;
        self.long.insert(text.into(), next);
        self.long_bytes += text.len();
        next
    }

    /// The values, by their numbers.
    pub fn into_vector(self, ty: Type) -> Vector {
        let mut values = vec![Value::Null; self.len()];
        for (view, id) in self.short {
            let text = &view.to_le_bytes()[4..][..view as u32 as usize];
            values[id as usize] = Value::Text(str::from_utf8(text).expect("the view came from a text").into());
        }
        self.long.into_iter().for_each(|(text, id)| values[id as usize] = Value::Text(text.into()));
        self.other.into_iter().for_each(|(value, id)| values[id as usize] = value);
        Vector::from_values(&values, ty)
    }
}
