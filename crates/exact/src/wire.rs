//! PostgreSQL's binary format for values.

use num_bigint::{BigInt, Sign};
use num_traits::Signed;

use crate::calendar::{self, Civil};
use crate::numeric::{MAX_SCALE, Rounding, big_ten, not_finite};
use crate::value::utf8;
use crate::{Code, Error, Interval, Numeric, Result, Type, Value, nested, range, uuid};

/// The day that PostgreSQL counts from.
const EPOCH_DAYS: i64 = Civil::new(2000, 1, 1).days();
const NUMERIC_BASE: u32 = 10_000;
const NUMERIC_NEGATIVE: u16 = 0x4000;
const JSONB_VERSION: u8 = 1;

fn malformed() -> Error {
    Error::new(Code::new(b"22P03"), "incorrect binary data format")
}

fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| malformed())
}

impl Value {
    /// PostgreSQL's receive function for the type.
    pub fn from_binary(bytes: &[u8], ty: Type) -> Result<Value> {
        Ok(match ty {
            Type::Bool => Value::Bool(exactly(bytes)? != [0]),
            Type::Int2 => Value::Int(i16::from_be_bytes(exactly(bytes)?).into()),
            Type::Int4 => Value::Int(i32::from_be_bytes(exactly(bytes)?).into()),
            Type::Int8 => Value::Int(i64::from_be_bytes(exactly(bytes)?)),
            Type::Decimal { .. } | Type::Numeric => Value::Numeric(read_numeric(bytes)?.fit(ty)?),
            Type::Text => Value::Text(utf8(bytes)?.into()),
            Type::Uuid => uuid::value(u128::from_be_bytes(exactly(bytes)?)),
            Type::Time => match i64::from_be_bytes(exactly(bytes)?) {
                micros @ 0..=calendar::DAY => Value::Timestamp(micros),
                _ => return Err(Error::new(Code::DATETIME_OVERFLOW, "time out of range")),
            },
            Type::Jsonb => Value::parse(utf8(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(malformed)?)?, ty)?,
            Type::Json | Type::Character(_) => Value::parse(utf8(bytes)?, ty)?,
            Type::Range(of) => range::read_binary(bytes, of.ty())?,
            Type::Array(member) => nested::array::read_binary(bytes, member.ty())?,
            Type::Date => match i32::from_be_bytes(exactly(bytes)?) {
                i32::MIN | i32::MAX => return Err(not_finite("infinity")),
                days => Value::Date(calendar::date(i64::from(days) + EPOCH_DAYS)?),
            },
            Type::Timestamp | Type::Timestamptz => match i64::from_be_bytes(exactly(bytes)?) {
                i64::MIN | i64::MAX => return Err(not_finite("infinity")),
                micros => Value::Timestamp(calendar::timestamp(i128::from(micros) + calendar::midnight(EPOCH_DAYS))?),
            },
            Type::Interval => {
                let fields = u128::from_be_bytes(exactly(bytes)?);
                Value::Interval(Interval {
                    micros: (fields >> 64) as i64,
                    days: (fields >> 32) as i32,
                    months: fields as i32,
                })
            }
            Type::Float4 => Value::Float(f64::from(f32::from_be_bytes(exactly(bytes)?)).to_bits()),
            Type::Float8 => Value::Float(u64::from_be_bytes(exactly(bytes)?)),
        })
    }

    /// Appends what PostgreSQL's send function gives. False, and nothing appended, for NULL.
    pub fn write_binary(&self, ty: Type, out: &mut Vec<u8>) -> bool {
        match (self, ty) {
            (Value::Null, _) => return false,
            (Value::Bool(truth), _) => out.push((*truth).into()),
            (Value::Int(number), Type::Int2) => out.extend((*number as i16).to_be_bytes()),
            (Value::Int(number), Type::Int4) => out.extend((*number as i32).to_be_bytes()),
            (Value::Int(number), _) => out.extend(number.to_be_bytes()),
            (Value::Numeric(number), _) => write_numeric(number, out),
            (_, Type::Jsonb) => {
                out.push(JSONB_VERSION);
                self.write_text(ty, out);
            }
            (_, Type::Array(member)) => self.write_array(member.ty(), member.ty().oid_and_size().0, out),
            (_, Type::Character(_)) => return self.write_text(ty, out),
            (Value::Text(code), Type::Range(of)) => range::write_binary(code, of.ty(), out),
            (Value::Text(text), Type::Uuid) => out.extend(uuid::parse(text).expect("it was read").to_be_bytes()),
            (Value::Text(text), _) => out.extend_from_slice(text.as_bytes()),
            (Value::Timestamp(micros), Type::Time) => out.extend(micros.to_be_bytes()),
            (Value::Date(days), _) => out.extend((days - EPOCH_DAYS as i32).to_be_bytes()),
            (Value::Timestamp(micros), _) => out.extend((micros - EPOCH_DAYS * calendar::DAY).to_be_bytes()),
            (Value::Interval(interval), _) => {
                out.extend(interval.micros.to_be_bytes());
                out.extend(interval.days.to_be_bytes());
                out.extend(interval.months.to_be_bytes());
            }
            (Value::Float(bits), Type::Float4) => out.extend((f64::from_bits(*bits) as f32).to_be_bytes()),
            (Value::Float(bits), _) => out.extend(bits.to_be_bytes()),
        }
        true
    }
}

/// A count of digits in base 10,000, the first one's weight, a sign and a scale; then the digits.
fn read_numeric(bytes: &[u8]) -> Result<Numeric> {
    let (words, []) = bytes.as_chunks::<2>() else { return Err(malformed()) };
    let words: Vec<u16> = words.iter().map(|word| u16::from_be_bytes(*word)).collect();
    let [count, weight, sign, scale, ref digits @ ..] = words[..] else { return Err(malformed()) };
    if sign > NUMERIC_NEGATIVE {
        return Err(not_finite("NaN or Infinity"));
    }
    if digits.len() != usize::from(count)
        || scale > MAX_SCALE
        || digits.iter().any(|digit| u32::from(*digit) >= NUMERIC_BASE)
    {
        return Err(malformed());
    }
    let magnitude = digits.iter().fold(BigInt::ZERO, |sum, digit| sum * NUMERIC_BASE + digit);
    let signed = if sign == NUMERIC_NEGATIVE { -magnitude } else { magnitude };
    let padding = i32::from(scale) - 4 * (i32::from(count) - 1 - i32::from(weight as i16));
    let power = big_ten(padding.unsigned_abs());
    Ok(Numeric { digits: if padding < 0 { Rounding::Truncate.divide(&signed, &power) } else { signed * power }, scale })
}

fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let fraction_words = number.scale.div_ceil(4);
    let padded = number.digits.abs() * big_ten((fraction_words * 4 - number.scale).into());
    let (_, decimals) = padded.to_radix_le(10);
    let word = |decimals: &[u8]| decimals.iter().rev().fold(0, |sum, decimal| sum * 10 + u16::from(*decimal));
    let words: Vec<u16> = decimals.chunks(4).map(word).collect();
    write_words(&words, number.digits.sign() == Sign::Minus, number.scale, out);
}

/// As [`write_numeric`], without allocating.
pub(crate) fn write_short_numeric(digits: i64, scale: u16, out: &mut Vec<u8>) {
    // The last word has the places beyond a multiple of four, and then zeros.
    let (magnitude, base) = (digits.unsigned_abs(), u64::from(NUMERIC_BASE));
    let last = [base, 10, 100, 1000][usize::from(scale % 4)];
    let (mut words, mut rest, mut count) = ([(magnitude % last * (base / last)) as u16; 6], magnitude / last, 1);
    while rest > 0 {
        (words[count], rest, count) = ((rest % base) as u16, rest / base, count + 1);
    }
    write_words(&words[..count], digits < 0, scale, out);
}

/// The digits in base 10,000 begin with the last.
fn write_words(words: &[u16], is_negative: bool, scale: u16, out: &mut Vec<u8>) {
    let kept = &words[words.iter().take_while(|word| **word == 0).count()..];
    let weight = if kept.is_empty() { 0 } else { words.len() as i32 - 1 - i32::from(scale.div_ceil(4)) };
    let sign = if is_negative { NUMERIC_NEGATIVE } else { 0 };
    let header = [kept.len() as u16, weight as u16, sign, scale];
    header.iter().chain(kept.iter().rev()).for_each(|word| out.extend_from_slice(&word.to_be_bytes()));
}
