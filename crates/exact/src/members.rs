//! The constants of an `IN` list, with the indexes that find them. Those are built on first use, and shared by clones.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::buffer::BooleanBuffer;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::hash::GOLDEN;
use crate::kernel::{Digits, Number, lanes, text};
use crate::numeric::Rounding;
use crate::{Data, Value, Vector};

/// The longest list of short texts that is compared member by member.
const MAX_COMPARED: usize = 8;
/// The size of a sieve, for each member. About one row in this many is looked up in vain.
const SIEVE_BITS_PER_MEMBER: u64 = 256;
/// In values that ascend, as the keys of runs do, a search for one member costs less than sieving so many.
const ROWS_A_SEARCH: usize = 64;
const COMPARED_ROWS: usize = 256;
/// The largest sieve, at 8 MiB.
const MAX_SIEVE_BITS: u64 = 1 << 26;

/// Values of the type that they are compared with, at any scale, and perhaps NULL.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<Value>", into = "Vec<Value>")]
pub struct Members(Arc<Indexed>);

struct Indexed {
    values: Vec<Value>,
    has_null: bool,
    /// Without NULL.
    sorted: OnceLock<Vec<Value>>,
    texts: OnceLock<HashSet<Arc<str>>>,
    sieve: OnceLock<Sieve>,
}

impl Members {
    pub fn has_null(&self) -> bool {
        self.0.has_null
    }

    fn sorted(&self) -> &[Value] {
        self.0.sorted.get_or_init(|| {
            let mut sorted: Vec<Value> = self.iter().filter(|value| !value.is_null()).cloned().collect();
            sorted.sort_unstable_by(Value::compare);
            sorted
        })
    }

    /// Whether a member equals this value.
    pub fn has(&self, value: &Value) -> bool {
        self.any_between(value, value)
    }

    pub fn any_between(&self, min: &Value, max: &Value) -> bool {
        let sorted = self.sorted();
        let first = sorted.partition_point(|member| member.compare(min).is_lt());
        sorted.get(first).is_some_and(|member| member.compare(max).is_le())
    }

    /// The rows that equal a member, if there is a quick way to tell.
    pub(crate) fn find(&self, vector: &Vector) -> Option<BooleanBuffer> {
        if let Data::Text(texts) = &vector.data {
            return (!vector.ty.is_coded()).then(|| self.find_texts(texts));
        }
        let Number { digits: Digits::Narrow { values, min, max }, scale, .. } = Number::of(vector)? else {
            return None;
        };
        let sieve = self.0.sieve.get_or_init(|| Sieve::new(self, scale));
        (sieve.scale == scale).then(|| sieve.find(&values, min, max))
    }

    fn find_texts(&self, texts: &arrow::array::StringViewArray) -> BooleanBuffer {
        let text = |value: &Value| if let Value::Text(text) = value { Some(text.clone()) } else { None };
        let members = self.0.texts.get_or_init(|| self.iter().filter_map(text).collect());
        let views = texts.views();
        if members.len() > MAX_COMPARED || members.iter().any(|member| member.len() > text::MAX_INLINE) {
            return BooleanBuffer::collect_bool(views.len(), |row| members.contains(texts.value(row)));
        }
        let wanted = members.iter().map(|member| text::view(member.as_bytes()));
        wanted.fold(BooleanBuffer::new_unset(views.len()), |found, wanted| {
            &found | &lanes::test(views, move |view| view == wanted)
        })
    }
}

/// A bit for each of the members' digits. If they are close together, each number between them has its own bit.
/// If not, bits are chosen by a hash, and the few rows that pass are looked up.
struct Sieve {
    scale: u16,
    sorted: Vec<i64>,
    words: Vec<u64>,
    /// A number's bit is `(number - first) × factor >> shift`, or the last, which is never set.
    factor: u64,
    shift: u32,
}

impl Sieve {
    fn new(members: &[Value], scale: u16) -> Sieve {
        let digits = |member: &Value| match member {
            Value::Int(_) if scale == 0 => member.digits(),
            Value::Int(_) | Value::Numeric(_) => {
                let rescaled = Value::Numeric(member.to_numeric()?.round(scale.into(), Rounding::Truncate));
                rescaled.digits().filter(|_| rescaled.compare(member).is_eq())
            }
            _ => member.digits(),
        };
        let mut sorted: Vec<i64> = members.iter().filter_map(|member| digits(member)?.try_into().ok()).collect();
        sorted.sort_unstable();
        let span = sorted.first().zip(sorted.last()).map_or(0, |(first, last)| last.abs_diff(*first));
        let room = ((sorted.len() as u64 + 1) * SIEVE_BITS_PER_MEMBER).next_power_of_two().min(MAX_SIEVE_BITS);
        let (bits, factor, shift) = if span < room { (span + 1, 1, 0) } else { (room, GOLDEN, 64 - room.ilog2()) };
        let mut words = vec![0; bits.div_ceil(64) as usize + 1];
        for member in &sorted {
            let bit = (member.wrapping_sub(sorted[0]) as u64).wrapping_mul(factor) >> shift;
            words[bit as usize / 64] |= 1 << (bit % 64);
        }
        Sieve { scale, sorted, words, factor, shift }
    }

    fn find(&self, values: &[i64], min: i64, max: i64) -> BooleanBuffer {
        let reachable = &self.sorted[self.sorted.partition_point(|member| *member < min)..];
        let reachable = &reachable[..reachable.partition_point(|member| *member <= max)];
        if reachable.is_empty() {
            return BooleanBuffer::new_unset(values.len());
        }
        if reachable.len() * ROWS_A_SEARCH <= values.len() && ascend(values) {
            let mut found = arrow::array::BooleanBufferBuilder::new(values.len());
            for member in reachable {
                let rest = &values[found.len()..];
                let before = rest.partition_point(|value| value < member);
                found.append_n(before, false);
                found.append_n(rest[before..].iter().take_while(|value| *value == member).count(), true);
            }
            found.append_n(values.len() - found.len(), false);
            return found.finish();
        }
        let (first, factor, shift, words) = (self.sorted[0], self.factor, self.shift, &self.words[..]);
        let last = words.len() - 1;
        let passed = lanes::test(values, move |value| {
            let bit = (value.wrapping_sub(first) as u64).wrapping_mul(factor) >> shift;
            // SAFETY: there is always a last word. A check here would keep the loop from being vectorised.
            let word = unsafe { words.get_unchecked((bit as usize / 64).min(last)) };
            word >> (bit % 64) & 1 == 1
        });
        if shift == 0 {
            return passed;
        }
        let mut found = arrow::array::BooleanBufferBuilder::new(values.len());
        found.append_n(values.len(), false);
        passed.set_indices().for_each(|row| found.set_bit(row, reachable.binary_search(&values[row]).is_ok()));
        found.finish()
    }
}

lanes::vectorised! {
    fn ascend(values: &[i64]) -> bool {
        for (own, next) in values.chunks(COMPARED_ROWS).zip(values[1..].chunks(COMPARED_ROWS)) {
            let mut falls = 0;
            for (own, next) in own.iter().zip(next) {
                falls |= i64::from(own > next);
            }
            if falls != 0 {
                return false;
            }
        }
        true
    }
}

impl From<Vec<Value>> for Members {
    fn from(values: Vec<Value>) -> Members {
        let has_null = values.iter().any(Value::is_null);
        Members(Arc::new(Indexed {
            values,
            has_null,
            sorted: OnceLock::new(),
            texts: OnceLock::new(),
            sieve: OnceLock::new(),
        }))
    }
}

impl FromIterator<Value> for Members {
    fn from_iter<I: IntoIterator<Item = Value>>(values: I) -> Members {
        Vec::from_iter(values).into()
    }
}

impl From<Members> for Vec<Value> {
    fn from(members: Members) -> Vec<Value> {
        members.to_vec()
    }
}

impl std::ops::Deref for Members {
    type Target = [Value];

    fn deref(&self) -> &[Value] {
        &self.0.values
    }
}

impl PartialEq for Members {
    fn eq(&self, other: &Members) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self[..] == other[..]
    }
}

impl Eq for Members {}

/// Expressions are hashed often and lists may be long, so this reads only the ends.
impl Hash for Members {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.len(), self.first(), self.last()).hash(state);
    }
}

impl std::fmt::Debug for Members {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self[..].fmt(f)
    }
}
