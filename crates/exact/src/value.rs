//! Single values, and their text.

use std::cmp::Ordering;
use std::num::IntErrorKind;
use std::sync::Arc;

use num_traits::{Signed, ToPrimitive};
use serde::{Deserialize, Serialize};

use crate::nested::code::{self, Item};
use crate::numeric::{Rounding, write_decimal};
use crate::{Code, Dates, Error, Interval, Numeric, Result, Type, calendar, character, moment, nested, range, uuid};

/// `==` is identity: 1.0 and 1.00 differ. [`Value::compare`] is SQL's comparison.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    Null,
    Bool(bool),
    Int(i64),
    Numeric(Numeric),
    Text(Arc<str>),
    /// Days since 1970.
    Date(i32),
    /// Microseconds since 1970, or for a time of day since midnight.
    Timestamp(i64),
    Interval(Interval),
    /// The bits of an `f64`.
    Float(u64),
}

/// Without the white space that input functions ignore.
pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches([' ', '\t', '\n', '\r', '\x0b', '\x0c'])
}

fn bad_encoding() -> Error {
    Error::new(Code::new(b"22021"), "invalid byte sequence for encoding \"UTF8\"")
}

/// PostgreSQL's text holds no NUL.
pub(crate) fn without_nul(text: &str) -> Result<()> {
    if text.as_bytes().contains(&0) { Err(bad_encoding()) } else { Ok(()) }
}

/// Bytes from outside, as text.
pub(crate) fn utf8(bytes: &[u8]) -> Result<&str> {
    let text = std::str::from_utf8(bytes).map_err(|_| bad_encoding())?;
    without_nul(text).map(|()| text)
}

impl Value {
    /// PostgreSQL's input function for the type, rounding and range checks included.
    pub fn parse(text: &str, ty: Type) -> Result<Value> {
        governor::checkpoint();
        let invalid = || Error::new(Code::BAD_TEXT, format!("invalid input syntax for type {ty}: \"{text}\""));
        let beyond = || Error::new(Code::OUT_OF_RANGE, format!("value \"{text}\" is out of range for type {ty}"));
        match ty {
            Type::Bool => parse_bool(&trim(text).to_ascii_lowercase()).map(Value::Bool).ok_or_else(invalid),
            Type::Int2 | Type::Int4 | Type::Int8 => {
                // PostgreSQL reads from the left, so it meets an overflow before any junk that follows.
                let trimmed = trim(text);
                let junk = trimmed
                    .strip_prefix(['+', '-'])
                    .unwrap_or(trimmed)
                    .trim_start_matches(|c: char| c.is_ascii_digit());
                match trimmed[..trimmed.len() - junk.len()].parse::<i64>() {
                    Ok(number) => {
                        let value = Value::integer(number.into(), ty).map_err(|_| beyond())?;
                        if junk.is_empty() { Ok(value) } else { Err(invalid()) }
                    }
                    Err(error) if matches!(error.kind(), IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
                        Err(beyond())
                    }
                    Err(_) => Err(invalid()),
                }
            }
            Type::Decimal { .. } | Type::Numeric => Ok(Value::Numeric(Numeric::parse(text)?.fit(ty)?)),
            Type::Text => Ok(Value::Text(text.into())),
            Type::Json | Type::Jsonb | Type::Array(_) => nested::parse(text, ty, Dates::default()),
            Type::Character(chars) => character::parse(text, chars),
            Type::Range(of) => range::parse(text, of.ty(), Dates::default()),
            Type::Date | Type::Timestamp | Type::Timestamptz | Type::Time => {
                moment::DateOrder::MonthFirst.read(text, ty)
            }
            Type::Uuid => uuid::parse(text).map(uuid::value).ok_or_else(invalid),
            Type::Interval => Interval::parse(text).map(Value::Interval),
            Type::Float4 | Type::Float8 => {
                let parsed =
                    if ty == Type::Float4 { trim(text).parse::<f32>().map(f64::from) } else { trim(text).parse() };
                let number = parsed.map_err(|_| invalid())?;
                let nonzero = text.chars().take_while(|c| !"eE".contains(*c)).any(|c| ('1'..='9').contains(&c));
                if nonzero && (number.is_infinite() || number == 0.0) {
                    Err(beyond())
                } else {
                    Ok(Value::Float(number.to_bits()))
                }
            }
        }
    }

    /// A float. Processors differ in which NaN they make, so all are taken for one.
    pub fn float(number: f64) -> Value {
        Value::Float(if number.is_nan() { f64::NAN } else { number }.to_bits())
    }

    /// Its number, if it is a float.
    pub fn to_float(&self) -> Option<f64> {
        if let Value::Float(bits) = self { Some(f64::from_bits(*bits)) } else { None }
    }

    /// An integer of this type, or error 22003.
    pub(crate) fn integer(number: i128, ty: Type) -> Result<Value> {
        match ty.digit_range() {
            Some(range) if range.contains(&number) => Ok(Value::Int(number as i64)),
            _ => Err(Error::new(Code::OUT_OF_RANGE, format!("{ty} out of range"))),
        }
    }

    /// The value of a type that vectors hold as integers.
    pub(crate) fn from_digits(digits: i128, ty: Type) -> Value {
        match ty {
            Type::Decimal { scale, .. } => Value::Numeric(Numeric::new(digits, scale)),
            Type::Date => Value::Date(digits as i32),
            Type::Timestamp | Type::Timestamptz | Type::Time => Value::Timestamp(digits as i64),
            _ => Value::Int(digits as i64),
        }
    }

    /// The integer that stands for it in a vector, if there is one.
    pub fn digits(&self) -> Option<i128> {
        match self {
            Value::Int(number) | Value::Timestamp(number) => Some((*number).into()),
            Value::Date(days) => Some((*days).into()),
            Value::Numeric(number) => number.digits.to_i128(),
            _ => None,
        }
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        size_of::<Value>()
            + match self {
                Value::Numeric(number) => number.digits.bits().div_ceil(8) as usize,
                Value::Text(text) => text.len(),
                _ => 0,
            }
    }

    /// An integer or a numeric, as a numeric.
    pub fn to_numeric(&self) -> Option<Numeric> {
        match self {
            Value::Int(number) => Some(Numeric::new(*number, 0)),
            Value::Numeric(number) => Some(number.clone()),
            _ => None,
        }
    }

    /// Appends what PostgreSQL's output function gives. False, and nothing appended, for NULL.
    pub fn write_text(&self, ty: Type, out: &mut Vec<u8>) -> bool {
        governor::checkpoint();
        match self {
            Value::Null => return false,
            Value::Bool(truth) => out.push(if *truth { b't' } else { b'f' }),
            Value::Int(number) => out.extend_from_slice(itoa::Buffer::new().format(*number).as_bytes()),
            Value::Numeric(Numeric { digits, scale }) => {
                write_decimal(digits.is_negative(), &digits.magnitude().to_string(), *scale, out);
            }
            Value::Text(code) if ty == Type::Jsonb => out.extend(nested::jsonb::text(Item(code)).bytes()),
            Value::Text(code) if let Some(member) = ty.member() => {
                out.extend(nested::array::text(code, member, Dates::default()).expect("UTC shows any instant").bytes())
            }
            Value::Text(code) if let Some(of) = ty.bound() => {
                out.extend(range::text(code, of, Dates::default()).expect("UTC shows any instant").bytes())
            }
            Value::Text(held) if let Type::Character(chars) = ty => out.extend(character::padded(held, chars).bytes()),
            Value::Text(text) => out.extend_from_slice(text.as_bytes()),
            Value::Timestamp(micros) if ty == Type::Time => moment::write_time(*micros as u64, out),
            Value::Date(days) => moment::write_date((*days).into(), out),
            Value::Timestamp(micros) => {
                moment::write_timestamp(*micros, b' ', if ty == Type::Timestamptz { "+00" } else { "" }, out);
            }
            Value::Interval(interval) => out.extend_from_slice(interval.to_string().as_bytes()),
            Value::Float(bits) => out.extend_from_slice(float_text(f64::from_bits(*bits), ty).as_bytes()),
        }
        true
    }

    /// PostgreSQL's output function for the type. NULL has no text.
    pub fn to_text(&self, ty: Type) -> Option<String> {
        let mut text = Vec::new();
        self.write_text(ty, &mut text).then(|| String::from_utf8(text).expect("values are written in UTF-8"))
    }

    /// A literal that PostgreSQL reads back as this value of this type.
    pub fn to_sql(&self, ty: Type) -> String {
        let name = match ty {
            Type::Timestamp => "timestamp",
            Type::Timestamptz => "timestamptz",
            Type::Character(_) => "bpchar",
            Type::Array(crate::MemberType::Character) => "bpchar[]",
            _ => ty.name(),
        };
        let Some(text) = self.to_text(ty) else { return format!("NULL::{name}") };
        // In brackets, a negative number is safe after a minus and before a cast.
        let number = || if text.starts_with('-') { format!("({text})") } else { text.clone() };
        match self {
            Value::Bool(truth) => truth.to_string(),
            Value::Int(_) if ty == Type::Int4 => number(),
            Value::Numeric(Numeric { scale: 1.., .. }) => number(),
            Value::Int(_) | Value::Numeric(_) => format!("{}::{name}", number()),
            Value::Text(_) if ty == Type::Text => format!("'{}'", text.replace('\'', "''")),
            Value::Date(_) => format!("DATE '{text}'"),
            _ => format!("'{}'::{name}", text.replace('\'', "''")),
        }
    }

    /// The text of what PostgreSQL's `to_json` gives in a session with these dates.
    pub fn to_json(&self, ty: Type, dates: Dates) -> Result<String> {
        nested::json_of(self, ty, dates)
    }

    /// SQL's order, for values of comparable types. NULL is the greatest.
    pub fn compare(&self, other: &Value) -> Ordering {
        match (self, other) {
            (Value::Null, _) | (_, Value::Null) => self.is_null().cmp(&other.is_null()),
            (Value::Bool(a), Value::Bool(b)) => a.cmp(b),
            (Value::Int(a), Value::Int(b)) | (Value::Timestamp(a), Value::Timestamp(b)) => a.cmp(b),
            (Value::Numeric(a), Value::Numeric(b)) => a.compare(b),
            (Value::Int(a), Value::Numeric(b)) => Numeric::new(*a, 0).compare(b),
            (Value::Date(a), Value::Timestamp(b)) => calendar::midnight((*a).into()).cmp(&(*b).into()),
            (Value::Numeric(_), Value::Int(_)) | (Value::Timestamp(_), Value::Date(_)) => other.compare(self).reverse(),
            (Value::Text(a), Value::Text(b)) => code::compare(a, b),
            (Value::Date(a), Value::Date(b)) => a.cmp(b),
            (Value::Interval(a), Value::Interval(b)) => a.span().cmp(&b.span()),
            (Value::Float(a), Value::Float(b)) => {
                let (a, b) = (f64::from_bits(*a), f64::from_bits(*b));
                a.partial_cmp(&b).unwrap_or(a.is_nan().cmp(&b.is_nan()))
            }
            _ => panic!("{self:?} and {other:?} are not comparable"),
        }
    }

    /// The one value of its type that stands for all equal ones.
    pub fn canonical(&self) -> Value {
        match self {
            Value::Numeric(number) => Value::Numeric(number.normalized()),
            Value::Interval(interval) => Value::Interval(interval.canonical()),
            Value::Text(text) if code::hides(text) => Value::Text(code::canonical(text).into()),
            // Adding zero turns a negative zero into a positive one.
            Value::Float(bits) => Value::float(f64::from_bits(*bits) + 0.0),
            _ => self.clone(),
        }
    }

    /// PostgreSQL's cast, which must exist: see [`Type::coercion`].
    pub fn cast(&self, from: Type, to: Type) -> Result<Value> {
        let text = || self.to_text(from).unwrap_or_default();
        match (self, to) {
            _ if from == to => Ok(self.clone()),
            (Value::Null, _) => Ok(Value::Null),
            (Value::Text(held), _) if let Type::Character(chars) = from => {
                character::as_read_by(held, chars, to).cast(Type::Text, to)
            }
            (_, Type::Character(_)) if from != Type::Text => self.cast(from, Type::Text)?.cast(Type::Text, to),
            _ if from.is_nested() => nested::cast(self, from, to, Dates::default()),
            (Value::Text(text), _) if from.bound().is_none() => Value::parse(text, to),
            (Value::Bool(truth), Type::Text) => Ok(Value::Text(truth.to_string().into())),
            (_, Type::Text) => Ok(Value::Text(text().into())),
            (Value::Bool(truth), Type::Int4) => Ok(Value::Int((*truth).into())),
            (Value::Int(number), Type::Bool) => Ok(Value::Bool(*number != 0)),
            (Value::Int(number), _) if to.is_integer() => Value::integer((*number).into(), to),
            (Value::Int(number), _) if to.is_numeric() => Numeric::new(*number, 0).fit(to).map(Value::Numeric),
            (Value::Numeric(number), _) if to.is_numeric() => number.fit(to).map(Value::Numeric),
            (Value::Numeric(number), _) if to.is_integer() => {
                Value::integer(number.round(0, Rounding::Nearest).digits.to_i128().unwrap_or(i128::MAX), to)
            }
            (Value::Int(number), Type::Float8) => Ok(Value::float(*number as f64)),
            (Value::Int(_) | Value::Numeric(_), _) if to.is_float() => Value::parse(&text(), to),
            (Value::Float(bits), _) => cast_float(f64::from_bits(*bits), from, to),
            (Value::Date(days), _) if to.is_moment() => {
                calendar::timestamp(calendar::midnight((*days).into())).map(Value::Timestamp)
            }
            (Value::Timestamp(micros) | Value::Interval(Interval { micros, .. }), Type::Time) => {
                Ok(Value::Timestamp(micros.rem_euclid(calendar::DAY)))
            }
            (&Value::Timestamp(micros), Type::Interval) => Ok(Value::Interval(Interval { months: 0, days: 0, micros })),
            (Value::Timestamp(micros), Type::Date) => Ok(Value::Date(micros.div_euclid(calendar::DAY) as i32)),
            (Value::Timestamp(_), _) if to.is_moment() => Ok(self.clone()),
            _ => Err(no_cast(from, to)),
        }
    }
}

pub(crate) fn no_cast(from: Type, to: Type) -> Error {
    Error::new(Code::new(b"42846"), format!("cannot cast type {} to {}", from.name(), to.name()))
}

fn parse_bool(word: &str) -> Option<bool> {
    let abbreviates = |full: &str| !word.is_empty() && full.starts_with(word);
    match word {
        "on" | "1" => Some(true),
        "off" | "of" | "0" => Some(false),
        _ if abbreviates("true") || abbreviates("yes") => Some(true),
        _ if abbreviates("false") || abbreviates("no") => Some(false),
        _ => None,
    }
}

/// The decimal digits that a float type always preserves.
fn float_digits(ty: Type) -> usize {
    (if ty == Type::Float4 { f32::DIGITS } else { f64::DIGITS }) as usize
}

fn cast_float(number: f64, from: Type, to: Type) -> Result<Value> {
    match to {
        _ if to.is_float() => crate::scalar::float::fit(number, to),
        _ if to.is_integer() => {
            Value::integer(if number.is_nan() { i128::MAX } else { number.round_ties_even() as i128 }, to)
        }
        _ if to.is_numeric() => {
            let rounded = Numeric::parse(&format!("{number:.*e}", float_digits(from) - 1))?;
            rounded.normalized().fit(to).map(Value::Numeric)
        }
        _ => Err(no_cast(from, to)),
    }
}

/// The shortest text that is nearer to this float than to any other.
fn float_text(number: f64, ty: Type) -> String {
    let (plain, shortest) = match ty {
        Type::Float4 => (format!("{}", number as f32), format!("{:e}", number as f32)),
        _ => (format!("{number}"), format!("{number:e}")),
    };
    let Some((digits, _)) = scientific_parts(&shortest) else { return plain.replace("inf", "Infinity") };
    // Rust's shortest digits may be the odd one of two that are as near, or lie halfway to the next float.
    let rounded = (digits.len() - 1..float_digits(ty) + 3).map(|places| format!("{number:.places$e}"));
    let mut candidates = rounded.clone().take(1).chain([shortest.clone()]).chain(rounded.skip(1));
    let best = candidates.find(|text| is_nearest_to(text, number, ty)).unwrap_or(shortest);
    let (digits, exponent) = scientific_parts(&best).expect("it is finite");
    let sign = if number.is_sign_negative() { "-" } else { "" };
    let with_point = |whole: usize| match digits.len() > whole {
        true => format!("{}.{}", &digits[..whole], &digits[whole..]),
        false => format!("{digits:0<whole$}"),
    };
    match exponent {
        -4..0 => format!("{sign}0.{}{digits}", "0".repeat((-1 - exponent) as usize)),
        0.. if (exponent as usize) < float_digits(ty) => format!("{sign}{}", with_point(exponent as usize + 1)),
        _ => format!("{sign}{}e{exponent:+03}", with_point(1)),
    }
}

/// The digits and the exponent of a text such as `-1.25e3`.
fn scientific_parts(text: &str) -> Option<(String, i32)> {
    let (mantissa, exponent) = text.split_once('e')?;
    Some((mantissa.chars().filter(char::is_ascii_digit).collect(), exponent.parse().ok()?))
}

/// Whether a number in scientific notation is nearer to this float than to any other, and not just as near.
fn is_nearest_to(text: &str, number: f64, ty: Type) -> bool {
    let reads_back = |text: &str| match ty {
        Type::Float4 => text.parse::<f32>().is_ok_and(|read| f64::from(read.abs()) == number.abs()),
        _ => text.parse::<f64>().is_ok_and(|read| read.abs() == number.abs()),
    };
    let Some((digits, exponent)) = scientific_parts(text) else { return false };
    // Only where floats are two or more apart is the point halfway between them short, and it is then a whole number.
    let bits = if ty == Type::Float4 { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
    let zeros = usize::try_from(exponent + 1 - digits.len() as i32);
    match (zeros, digits.parse::<u64>()) {
        (Ok(zeros), Ok(digits)) if number.abs() >= (1u64 << bits) as f64 => {
            reads_back(&format!("{digits}{}.5", "0".repeat(zeros)))
                && reads_back(&format!("{}{}.5", digits - 1, "9".repeat(zeros)))
        }
        _ => reads_back(text),
    }
}
