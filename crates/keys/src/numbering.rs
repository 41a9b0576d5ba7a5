//! Gives equal rows equal numbers. Dictionaries and groups are both made this way.
//!
//! Each column of a key becomes a digit, and the digits make one 64-bit number in a mixed radix. Only those numbers are
//! ever looked up: in an array if their span is small, and in a hash table if not.

use arrow::array::{Array, make_view};
use arrow::buffer::NullBuffer;
use exact::{Data, SmallNumeric, Type, Value, Vector, lanes};
use hashbrown::HashMap;

use crate::distinct::Distinct;
use crate::integers::Integers;
use crate::ranks::Ranks;

/// An array beats a hash table while it has no more than this many slots a row, and this many in all.
const ARRAY_SLOTS_PER_ROW: usize = 16;
const ARRAY_SLOTS_MAX: usize = 1 << 22;

/// Keys are looked up in vectors, so many at a time, while none of them is new.
const STRIP_ROWS: usize = 256;

/// The hash table overlaps the cache misses of so many keys.
const HASHED_ROWS: usize = 2048;

/// The longest text that Arrow keeps inside its view.
const INLINE_BYTES: usize = 12;
/// The size of the cache that spares most rows of a vector the interner's maps.
const RECENT_VIEW_BITS: u32 = 7;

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
    /// Of no columns yet, so that all rows are alike.
    pub fn new(rows: usize) -> Keys {
        Keys { keys: vec![0; rows], span: 1, unique: rows <= 1 }
    }

    /// Adds a column that is numbered already, below `count`.
    pub fn push_ids(&mut self, ids: &[u32], count: usize) {
        if let Some(radix) = self.make_room(count as u64) {
            add_ids(&mut self.keys, ids, radix);
        }
    }

    fn push_integers(&mut self, values: &[i64]) {
        let (min, max) = lanes::extremes(values);
        if self.unique {
            return;
        }
        if max.abs_diff(min) >= u32::MAX.into() {
            let mut alone = Keys { span: u64::MAX, ..Keys::new(self.keys.len()) };
            add_digits(&mut alone.keys, values, min, 1);
            let Numbered { ids, firsts } = alone.number();
            self.push_ids(&ids, firsts.len());
        } else if let Some(radix) = self.make_room(max.abs_diff(min) + 1) {
            add_digits(&mut self.keys, values, min, radix);
        }
    }

    /// Adds a column of any type.
    pub fn push_vector(&mut self, vector: &Vector) {
        if self.unique || matches!((&vector.data, &vector.nulls), (Data::Constant(_), None)) {
            return;
        }
        let Some(Integers { mut values, nulls }) = Integers::of(vector) else {
            let mut interner = Interner::default();
            let ids = interner.ids(vector);
            return self.push_ids(&ids, interner.len());
        };
        if let Some(nulls) = nulls {
            let filler = values[0];
            values = values.iter().zip(&nulls).map(|(&value, valid)| if valid { value } else { filler }).collect();
            self.push_ids(&Vec::from_iter(nulls.iter().map(u32::from)), 2);
        }
        self.push_integers(&values);
    }

    /// The radix of a new digit below `span`, or None if the digit cannot matter.
    fn make_room(&mut self, span: u64) -> Option<u64> {
        let rows = self.keys.len();
        let slots = array_slots(self.keys.len());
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

    /// Each row's number.
    pub fn number(&self) -> Numbered {
        if self.unique {
            let ids: Vec<u32> = (0..self.keys.len() as u32).collect();
            return Numbered { firsts: ids.clone(), ids };
        }
        let rows = self.keys.len();
        let ranks = (self.span > array_slots(rows) && Ranks::are_bits(rows, self.span)).then(|| Ranks::new(&self.keys));
        let dense = ranks.as_ref().map(|ranks| lanes::map(&ranks.of(&self.keys), u64::from));
        let mut numbering = Ids::new(ranks.map_or(self.span, |ranks| ranks.count as u64), rows);
        let ids = numbering.number(dense.as_deref().unwrap_or(&self.keys), usize::MAX).expect("there is no limit");
        Numbered { ids, firsts: numbering.firsts }
    }
}

fn array_slots(rows: usize) -> u64 {
    (rows * ARRAY_SLOTS_PER_ROW).min(ARRAY_SLOTS_MAX) as u64
}

/// The numbers given to keys so far.
pub struct Ids {
    slots: Slots,
    /// The first row with each number.
    pub firsts: Vec<u32>,
    rows: u32,
}

enum Slots {
    /// Numbers are stored plus one, because zeroed memory is the cheapest to get.
    Array(Vec<u32>),
    Hashed(Distinct),
}

impl Ids {
    /// For so many keys in all, each below `span`.
    pub fn new(span: u64, rows: usize) -> Ids {
        let slots = if span <= array_slots(rows) {
            Slots::Array(vec![0; span as usize])
        } else {
            Slots::Hashed(Distinct::new(vec![], 1))
        };
        Ids { slots, firsts: vec![], rows: 0 }
    }

    /// The numbers of the next rows' keys. None once there are more than `limit` different ones.
    pub fn number(&mut self, keys: &[u64], limit: usize) -> Option<Vec<u32>> {
        let start = self.rows;
        self.rows += keys.len() as u32;
        let ids = match &mut self.slots {
            Slots::Array(slots) => number_in(slots, keys, start, &mut self.firsts),
            Slots::Hashed(distinct) => {
                let ids = keys.chunks(HASHED_ROWS).map(|keys| distinct.number(keys)).collect::<Vec<_>>().concat();
                for (row, id) in (start..).zip(&ids) {
                    self.firsts.extend((*id as usize == self.firsts.len()).then_some(row));
                }
                ids
            }
        };
        (self.firsts.len() <= limit).then_some(ids)
    }
}

/// Without a branch, since whether a key is new can seldom be foreseen.
fn number_in(slots: &mut [u32], keys: &[u64], start: u32, firsts: &mut Vec<u32>) -> Vec<u32> {
    let (mut ids, mut count) = (vec![0; keys.len()], firsts.len());
    firsts.resize(slots.len().min(count + keys.len()) + 1, 0);
    let mut had_new = true;
    for ((ids, keys), start) in
        ids.chunks_mut(STRIP_ROWS).zip(keys.chunks(STRIP_ROWS)).zip((start..).step_by(STRIP_ROWS))
    {
        if !had_new && look_up(ids, keys, slots) {
            continue;
        }
        let before = count;
        for (row, (id, &key)) in (start..).zip(ids.iter_mut().zip(keys)) {
            let slot = &mut slots[key as usize];
            let is_new = *slot == 0;
            *slot = std::hint::select_unpredictable(is_new, count as u32 + 1, *slot);
            (*id, firsts[count]) = (*slot - 1, row);
            count += usize::from(is_new);
        }
        had_new = count > before;
    }
    firsts.truncate(count);
    ids
}

vectorised! {
    /// Tells whether all the keys had numbers.
    fn look_up(ids: &mut [u32], keys: &[u64], slots: &[u32]) -> bool {
        let Some(slot) = lanes::clamped(slots) else { return false };
        let mut least = u32::MAX;
        for (id, key) in ids.iter_mut().zip(keys) {
            least = least.min(slot(*key as u32));
            *id = slot(*key as u32).wrapping_sub(1);
        }
        least > 0
    }
}

vectorised! {
    fn add_ids(keys: &mut [u64], ids: &[u32], radix: u64) {
        for (key, id) in keys.iter_mut().zip(ids) {
            *key += u64::from(*id) * radix;
        }
    }
}

vectorised! {
    /// Adds to each key its value's distance from `min`, as a digit of this radix.
    pub fn add_digits(keys: &mut [u64], values: &[i64], min: i64, radix: u64) {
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
    numbers: HashMap<SmallNumeric, u32>,
    other: HashMap<Value, u32>,
    long_bytes: usize,
}

impl Interner {
    /// How many different values it has numbered.
    pub fn len(&self) -> usize {
        self.short.len() + self.long.len() + self.numbers.len() + self.other.len()
    }

    /// Whether it has numbered no value.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        self.len() * size_of::<(Value, u32)>() + self.long_bytes
    }

    /// Each row's number. A value that is new gets the next.
    pub fn ids(&mut self, vector: &Vector) -> Vec<u32> {
        if let Some(numbers) = vector.small_numerics() {
            let id = |number| match number {
                Some(number) => self.number_id(number),
                None => self.id(Value::Null),
            };
            return numbers.map(id).collect();
        }
        let Data::Text(texts) = &vector.data else {
            return (0..vector.len).map(|row| self.id(vector.value(row))).collect();
        };
        let nulls = NullBuffer::union(vector.nulls.as_ref(), texts.nulls());
        // Within one array, rows with the same view have the same text. No text is so long that its view is all ones.
        let mut recent = [(u128::MAX, 0); 1 << RECENT_VIEW_BITS];
        let id = |(row, &view): (usize, &u128)| {
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                return self.id(Value::Null);
            }
            let hash = (view as u64 ^ (view >> u64::BITS) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let entry = &mut recent[(hash >> (u64::BITS - RECENT_VIEW_BITS)) as usize];
            if entry.0 != view {
                let is_short = view as u32 as usize <= INLINE_BYTES;
                *entry = (view, if is_short { self.short_id(view) } else { self.long_id(texts.value(row)) });
            }
            entry.1
        };
        texts.views().iter().enumerate().map(id).collect()
    }

    /// The numbers of those values that have one. Under NULLs they mean nothing.
    pub fn find(&self, vector: &Vector) -> impl Iterator<Item = Option<u32>> {
        let text = |text: &str| match text.len() {
            ..=INLINE_BYTES => self.short.get(&make_view(text.as_bytes(), 0, 0)),
            _ => self.long.get(text),
        };
        let id = move |row| match &vector.data {
            Data::Text(texts) if texts.views()[row] as u32 as usize <= INLINE_BYTES => {
                self.short.get(&texts.views()[row])
            }
            Data::Text(texts) => text(texts.value(row)),
            _ => match vector.value(row) {
                Value::Text(value) => text(&value),
                value => {
                    small_numeric(&value).map_or_else(|| self.other.get(&value), |number| self.numbers.get(&number))
                }
            },
        };
        (0..vector.len).map(move |row| id(row).copied())
    }

    fn id(&mut self, value: Value) -> u32 {
        let next = self.len() as u32;
        match value {
            Value::Text(text) if text.len() <= INLINE_BYTES => self.short_id(make_view(text.as_bytes(), 0, 0)),
            Value::Text(text) => self.long_id(&text),
            _ if let Some(number) = small_numeric(&value) => self.number_id(number),
            _ => *self.other.entry(value).or_insert(next),
        }
    }

    fn number_id(&mut self, number: SmallNumeric) -> u32 {
        let next = self.len() as u32;
        *self.numbers.entry(number).or_insert(next)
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
        if ty == Type::Numeric && self.other.keys().all(Value::is_null) {
            let mut numbers = vec![None; self.len()];
            self.numbers.into_iter().for_each(|(number, id)| numbers[id as usize] = Some(number));
            return Vector::from_small_numerics(&numbers);
        }
        let mut values = vec![Value::Null; self.len()];
        self.numbers.into_iter().for_each(|(number, id)| values[id as usize] = number.into());
        for (view, id) in self.short {
            let text = &view.to_le_bytes()[4..][..view as u32 as usize];
            values[id as usize] = Value::Text(str::from_utf8(text).expect("the view came from a text").into());
        }
        self.long.into_iter().for_each(|(text, id)| values[id as usize] = Value::Text(text.into()));
        self.other.into_iter().for_each(|(value, id)| values[id as usize] = value);
        Vector::from_values(&values, ty)
    }
}

fn small_numeric(value: &Value) -> Option<SmallNumeric> {
    if let Value::Numeric(number) = value {
        Some(SmallNumeric { digits: value.digits()?, scale: number.scale })
    } else {
        None
    }
}
