//! A column of any type as integers that are equal where its values are identical, and back.
//!
//! Each value is a *form*, a *low* word and a *high* word. Nearly always the form and the high word are 0 in every
//! row, and then they take no bits in a packed key.

use std::borrow::Cow;
use std::collections::HashMap;
use std::hash::BuildHasher;

use arrow::array::{Array, ArrayBuilder, AsArray, StringViewArray, StringViewBuilder, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use exact::lanes::test;
use exact::{Data, Numeric, Type, Value, Vector};
use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::packing::Lane;
use crate::distinct::hash;

pub const LANES: usize = 3;

/// The low and high words are the value itself, or for text the low word is its code.
const PLAIN: i64 = 0;
const NULL: i64 = 1;
/// The low word is a place among the odd values: those that no 128 bits hold.
const ODD: i64 = 2;

/// About what an odd value takes, with its digits and its entry in the map.
const ODD_VALUE_BYTES: usize = 160;

/// A batch in which each row has its own copy of a text this long is still small.
const COPIED_BYTES_MAX: usize = 256;

/// The size of the cache that spares most rows of a batch the dictionary.
const RECENT_VIEWS: usize = 512;

pub struct Digits {
    ty: Type,
    texts: Texts,
    odd: Vec<Value>,
    odd_places: HashMap<Value, i64, RandomState>,
}

impl Digits {
    pub fn new(ty: Type) -> Digits {
        Digits { ty, texts: Texts::default(), odd: vec![], odd_places: HashMap::default() }
    }

    pub fn size_bytes(&self) -> usize {
        self.texts.size_bytes() + self.odd.len() * ODD_VALUE_BYTES
    }

    pub fn encode<'a>(&mut self, vector: &'a Vector) -> [Lane<'a>; LANES] {
        let each = |values: Vec<i64>| Lane::Each(Cow::Owned(values));
        let [low, high] = match &vector.data {
            Data::Narrow { values, .. } => [Lane::Each(values[..].into()), Lane::Same(0)],
            Data::Bool(bits) => [Lane::of_bits(bits.clone()), Lane::Same(0)],
            Data::Text(texts) => [each(self.texts.codes(texts)), Lane::Same(0)],
            Data::Wide(values) => {
                let (low, high) = values.iter().map(|value| split(*value)).unzip();
                [each(low), each(high)]
            }
            Data::Constant(value) if vector.nulls.is_none() => return self.encode_value(value).map(Lane::Same),
            _ => {
                let rows: Vec<_> = (0..vector.len).map(|row| self.encode_value(&vector.value(row))).collect();
                return std::array::from_fn(|lane| each(rows.iter().map(|row| row[lane]).collect()));
            }
        };
        let Some(nulls) = vector.nulls.as_ref().filter(|nulls| nulls.null_count() > 0) else {
            return [Lane::Same(PLAIN), low, high];
        };
        let blank = |lane| match lane {
            Lane::Each(values) => each(blanked(&values, nulls.inner())),
            Lane::Bits(bits) => Lane::of_bits(&bits & nulls.inner()),
            Lane::Same(0) => Lane::Same(0),
            Lane::Same(_) => Lane::of_bits(nulls.inner().clone()),
        };
        [Lane::of_bits(!nulls.inner()), blank(low), blank(high)]
    }

    fn encode_value(&mut self, value: &Value) -> [i64; LANES] {
        let plain = match value {
            Value::Null => return [NULL, 0, 0],
            Value::Bool(value) => Some(i128::from(*value)),
            Value::Int(value) | Value::Timestamp(value) => Some(i128::from(*value)),
            Value::Date(value) => Some(i128::from(*value)),
            Value::Text(text) => Some(i128::from(self.texts.code(text))),
            Value::Numeric(number) if self.ty != Type::Numeric => i128::try_from(&number.digits).ok(),
            Value::Numeric(_) | Value::Interval(_) | Value::Float(_) => None,
        };
        if let Some((low, high)) = plain.map(split) {
            return [PLAIN, low, high];
        }
        let place = self.odd_places.get(value).copied().unwrap_or_else(|| {
            self.odd_places.insert(value.clone(), self.odd.len() as i64);
            self.odd.push(value.clone());
            self.odd.len() as i64 - 1
        });
        [ODD, place, 0]
    }

    pub fn decode(&self, lanes: [Lane; LANES], len: usize) -> Vector {
        if let ([Lane::Same(PLAIN), _, Lane::Same(0)], true) = (&lanes, self.ty.is_held_as_digits()) {
            let [_, low, _] = lanes;
            return Vector::narrow(low.into_values(len).into(), self.ty, None);
        }
        if let ([Lane::Same(form), Lane::Same(low), Lane::Same(high)], 2..) = (&lanes, len) {
            return Vector::constant(self.decode([*form, *low, *high].map(Lane::Same), 1).value(0), self.ty, len);
        }
        let narrow = matches!(lanes[2], Lane::Same(0));
        let [forms, low, high] = lanes.map(|lane| lane.into_values(len));
        let nulls = forms.contains(&NULL).then(|| NullBuffer::new(test(&forms, |form| form != NULL)));
        let data = match self.ty {
            _ if forms.contains(&ODD) || !forms.contains(&PLAIN) => {
                let value = |row: usize| match (forms[row], self.ty) {
                    (ODD, _) => self.odd[low[row] as usize].clone(),
                    (PLAIN, Type::Decimal { scale, .. }) => {
                        Value::Numeric(Numeric { digits: join(low[row], high[row]).into(), scale })
                    }
                    _ => Value::Null,
                };
                return Vector::from_values(&(0..len).map(value).collect::<Vec<_>>(), self.ty);
            }
            Type::Bool => Data::Bool(test(&low, |value| value != 0)),
            _ if self.ty.is_held_as_text() => Data::Text(self.texts.array(&low)),
            _ if narrow => return Vector::narrow(low.into(), self.ty, nulls),
            _ => Data::Wide(low.iter().zip(high).map(|(low, high)| join(*low, high)).collect()),
        };
        Vector { ty: self.ty, len, data, nulls }
    }
}

/// The values that are present, and zeros.
#[multiversion::multiversion(targets("x86_64+avx2+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn blanked(values: &[i64], present: &BooleanBuffer) -> Vec<i64> {
    let mut values = values.to_vec();
    for (values, bits) in values.chunks_mut(64).zip(present.bit_chunks().iter_padded()) {
        for (bit, value) in values.iter_mut().enumerate() {
            // A mask, since where the NULLs are is seldom predictable.
            *value &= -((bits >> (bit % 64) & 1) as i64);
        }
    }
    values
}

/// The high word is 0 for every value that fits the low word, negative ones too.
fn split(value: i128) -> (i64, i64) {
    let low = value as i64;
    (low, (value.wrapping_sub(low.into()) >> 64) as i64)
}

fn join(low: i64, high: i64) -> i128 {
    (i128::from(high) << 64).wrapping_add(low.into())
}

/// A dictionary of text.
#[derive(Default)]
struct Texts {
    all: String,
    /// Where in `all` each code's text ends.
    ends: Vec<usize>,
    codes: HashTable<u32>,
    hasher: RandomState,
}

impl Texts {
    fn size_bytes(&self) -> usize {
        self.all.capacity() + self.ends.capacity() * size_of::<usize>() + self.codes.allocation_size()
    }

    fn text(&self, code: u32) -> &str {
        text(&self.all, &self.ends, code)
    }

    /// The texts of these codes. Thousands of groups may have one long text, which is copied only once.
    fn array(&self, codes: &[i64]) -> StringViewArray {
        let mut copies = StringViewBuilder::with_capacity(codes.len());
        let mut long_places = HashMap::<i64, u32, RandomState>::default();
        let place = |code: &i64| {
            let (text, next) = (self.text(*code as u32), copies.len() as u32);
            let place = if text.len() > COPIED_BYTES_MAX { *long_places.entry(*code).or_insert(next) } else { next };
            if place == next {
                copies.append_value(text);
            }
            place
        };
        let places = UInt32Array::from_iter_values(codes.iter().map(place));
        let copies = copies.finish();
        if copies.len() == codes.len() {
            return copies;
        }
        arrow::compute::take(&copies, &places, None).expect("each place has a text").as_string_view().clone()
    }

    fn code(&mut self, wanted: &str) -> u32 {
        let Texts { all, ends, codes, hasher } = self;
        let hash = hasher.hash_one(wanted);
        if let Some(code) = codes.find(hash, |code| text(all, ends, *code) == wanted) {
            return *code;
        }
        all.push_str(wanted);
        ends.push(all.len());
        *codes.insert_unique(hash, ends.len() as u32 - 1, |code| hasher.hash_one(text(all, ends, *code))).get()
    }

    /// Within one array, rows with the same view have the same text. So most rows are coded without reading it.
    fn codes(&mut self, texts: &StringViewArray) -> Vec<i64> {
        // No text is this long, so no view is all ones.
        let mut recent = [(u128::MAX, 0); RECENT_VIEWS];
        let code = |(row, &view): (usize, &u128)| {
            let entry = &mut recent[hash(0, &[view as u64 ^ ((view >> 64) as u64).rotate_left(17)]) % RECENT_VIEWS];
            if entry.0 != view {
                *entry = (view, self.code(texts.value(row)));
            }
            i64::from(entry.1)
        };
        texts.views().iter().enumerate().map(code).collect()
    }
}

fn text<'a>(all: &'a str, ends: &[usize], code: u32) -> &'a str {
    let start = code.checked_sub(1).map_or(0, |previous| ends[previous as usize]);
    &all[start..ends[code as usize]]
}
