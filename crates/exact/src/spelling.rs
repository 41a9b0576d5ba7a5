//! Telling equal values apart, such as 1.0 and 1.00, 0 and -0, or 1 month and 30 days.

use crate::vector::sortable_bytes;
use crate::{Numeric, Type, Value};

impl Value {
    /// Whether `min` and `max` keep it rather than an equal one: the more places, the more months and then days, and 0 rather than -0.
    ///
    /// So their results depend on no order of rows or shards. Both prefer the same, since a negative factor turns one into the other.
    pub fn is_preferred_to(&self, equal: &Value) -> bool {
        match (self, equal) {
            (Value::Numeric(a), Value::Numeric(b)) => a.scale > b.scale,
            (Value::Interval(a), Value::Interval(b)) => (a.months, a.days) > (b.months, b.days),
            (Value::Float(a), Value::Float(b)) => a < b,
            (Value::Text(a), Value::Text(b)) => (a.len(), a) > (b.len(), b),
            _ => false,
        }
    }

    /// See [`crate::Function::Spelled`].
    pub(crate) fn spelled(&self, ty: Type, places: &[Value]) -> Value {
        let mut text = hex(self.rank());
        for place in places {
            let Value::Text(place) = place else { unreachable!("a place is a text") };
            text.push_str(place);
        }
        text.push('|');
        // A string of JSON is given no other bar, and an array's text quotes its backslashes.
        let bar = if ty.member().is_some() { r"\\u007c" } else { r"\u007c" };
        let spelling = self.to_text(ty).unwrap_or_default();
        text.push_str(&if ty.innermost() == Type::Jsonb { spelling.replace('|', bar) } else { spelling });
        Value::Text(text.into())
    }

    /// See [`crate::Function::Place`].
    pub(crate) fn place(&self, descending: bool, nulls_first: bool) -> Value {
        let bytes = self.rank().into_iter().map(|byte| if descending { !byte } else { byte });
        Value::Text(hex([u8::from(self.is_null() != nulls_first)].into_iter().chain(bytes)).into())
    }

    /// Bytes that sort as the values of its type do. None begin with another's.
    fn rank(&self) -> Vec<u8> {
        let signed = |number: i128| (number as u128 ^ 1 << 127).to_be_bytes().to_vec();
        match self.canonical() {
            Value::Null => vec![],
            Value::Bool(truth) => vec![truth.into()],
            Value::Int(number) => sortable_bytes(&Numeric::new(number, 0)),
            Value::Numeric(number) => sortable_bytes(&number),
            // No canonical text has a NUL.
            Value::Text(text) => text.bytes().chain([0]).collect(),
            Value::Date(days) => signed(days.into()),
            Value::Timestamp(micros) => signed(micros.into()),
            Value::Interval(interval) => signed(interval.span()),
            Value::Float(bits) if f64::from_bits(bits).is_nan() => u64::MAX.to_be_bytes().to_vec(),
            Value::Float(bits) => (if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }).to_be_bytes().to_vec(),
        }
    }
}

fn hex(bytes: impl IntoIterator<Item = u8>) -> String {
    let digit = |half: u8| char::from(b"0123456789abcdef"[usize::from(half)]);
    bytes.into_iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]).collect()
}
