//! A vector's values as PostgreSQL's protocol has them in a row: each after its length.
//!
//! The form is chosen once for the vector. A common value is then made in registers and copied in pieces of one size, of
//! which the excess is cut off. [`Value::write_text`] and [`Value::write_binary`] define the bytes, and write all others.

use arrow::array::StringViewArray;
use arrow::buffer::NullBuffer;

use crate::kernel::text::MAX_INLINE;
use crate::{Data, SmallNumeric, Type, Value, Vector};

/// Numbers with so many digits are written in one piece.
const DIGITS: usize = 16;
const PIECE_BYTES: usize = 32;
/// How many of a column's last values are remembered, if it has more rows than that.
const REMEMBERED: usize = 509;

pub struct Cells<'a> {
    vector: &'a Vector,
    nulls: Option<NullBuffer>,
    is_binary: bool,
    form: Form<'a>,
}

enum Form<'a> {
    Digits(&'a [i64], u16),
    /// In binary, in so many bytes.
    Integers(&'a [i64], usize),
    Texts(&'a StringViewArray),
    /// Moments, which often repeat. A value has its cell's bytes and their count, which is zero until there is one.
    Remembered(&'a [i64], Vec<(i64, [u8; PIECE_BYTES], usize)>),
    Constant(Vec<u8>),
    Other,
}

impl<'a> Cells<'a> {
    pub fn new(vector: &'a Vector, is_binary: bool) -> Cells<'a> {
        let mut cells = Cells { vector, nulls: vector.validity(), is_binary, form: Form::Other };
        cells.form = match (&vector.data, vector.ty) {
            (Data::Narrow { values, .. }, ty) if ty.is_number() && !is_binary => Form::Digits(values, ty.scale()),
            (Data::Narrow { values, .. }, ty) if ty.is_integer() => {
                Form::Integers(values, ty.oid_and_size().1 as usize)
            }
            (Data::Narrow { values, .. }, ty) if ty.is_moment() && vector.len > REMEMBERED => {
                Form::Remembered(values, vec![(0, [0; _], 0); REMEMBERED])
            }
            (Data::Text(texts), ty) if ty == Type::Text || !is_binary => Form::Texts(texts),
            (Data::Constant(value), _) if vector.len > 1 && cells.nulls.is_none() && *value != Value::Null => {
                let mut cell = vec![];
                cells.write_any(0, &mut cell);
                Form::Constant(cell)
            }
            _ => Form::Other,
        };
        cells
    }

    /// Appends a row's value after its length, or for NULL a length of -1.
    #[inline]
    pub fn write(&mut self, row: usize, out: &mut Vec<u8>) {
        match &mut self.form {
            _ if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => out.extend((-1_i32).to_be_bytes()),
            Form::Digits(values, scale) => {
                if !write_digits(values[row], *scale, out) {
                    self.write_any(row, out);
                }
            }
            &mut Form::Integers(values, bytes) => {
                let cell = (bytes as u128) << 96 | u128::from((values[row] as u64) << (64 - 8 * bytes)) << 32;
                append(&cell.to_be_bytes(), 4 + bytes, out);
            }
            Form::Texts(texts) => match (texts.views()[row], texts.views()[row] as u32) {
                // A short text lies in its view, behind its length.
                (view, bytes) if bytes as usize <= MAX_INLINE => {
                    append(&(view ^ u128::from(bytes ^ bytes.swap_bytes())).to_le_bytes(), 4 + bytes as usize, out);
                }
                (_, bytes) => {
                    out.extend(bytes.to_be_bytes());
                    out.extend_from_slice(texts.value(row).as_bytes());
                }
            },
            Form::Remembered(values, known) => {
                let (value, cell, bytes) = &mut known[values[row] as usize % REMEMBERED];
                if *bytes > 0 && *value == values[row] {
                    return append(cell, *bytes, out);
                }
                let start = out.len();
                write_any(self.vector, self.is_binary, row, out);
                if let Some(own) = cell.get_mut(..out.len() - start) {
                    own.copy_from_slice(&out[start..]);
                    (*value, *bytes) = (values[row], own.len());
                }
            }
            Form::Constant(cell) => out.extend_from_slice(cell),
            Form::Other => self.write_any(row, out),
        }
    }

    fn write_any(&self, row: usize, out: &mut Vec<u8>) {
        write_any(self.vector, self.is_binary, row, out);
    }
}

/// Of a row that is not NULL.
#[inline(never)]
fn write_any(vector: &Vector, is_binary: bool, row: usize, out: &mut Vec<u8>) {
    let number = vector.small_numeric(row);
    let short = number.and_then(|SmallNumeric { digits, scale }| Some((i64::try_from(digits).ok()?, scale)));
    if !is_binary && short.is_some_and(|(digits, scale)| write_digits(digits, scale, out)) {
        return;
    }
    let start = out.len();
    out.extend([0; 4]);
    match short {
        _ if !is_binary => _ = vector.write_text(row, out),
        Some((digits, scale)) => crate::wire::write_short_numeric(digits, scale, out),
        None => _ = vector.value(row).write_binary(vector.ty, out),
    }
    let bytes = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&bytes.to_be_bytes());
}

#[inline(always)]
fn append<const N: usize>(piece: &[u8; N], bytes: usize, out: &mut Vec<u8>) {
    let end = out.len() + bytes;
    out.extend_from_slice(piece);
    out.truncate(end);
}

/// False, and nothing appended, if it has too many.
#[inline(always)]
fn write_digits(value: i64, scale: u16, out: &mut Vec<u8>) -> bool {
    const HALF: u64 = 10_u64.pow(DIGITS as u32 / 2);
    let (magnitude, scale) = (value.unsigned_abs(), usize::from(scale));
    if magnitude >= HALF * HALF || scale >= DIGITS {
        return false;
    }
    let digits = u128::from(eight_digits(magnitude / HALF)) | u128::from(eight_digits(magnitude % HALF)) << 64;
    let shown = (DIGITS - digits.trailing_zeros() as usize / 8).max(scale + 1);
    let last = |count: usize| ((digits | u128::from_le_bytes([b'0'; _])) >> (8 * (DIGITS - count) % 128)).to_le_bytes();
    let (start, first) = (out.len(), 4 + usize::from(value < 0));
    let (point, end) = (first + shown - scale, first + shown + usize::from(scale > 0));
    out.extend_from_slice(&[b'-'; 6 + 2 * DIGITS]);
    let cell = &mut out[start..][..6 + 2 * DIGITS];
    cell[..4].copy_from_slice(&(end as u32 - 4).to_be_bytes());
    cell[first..][..DIGITS].copy_from_slice(&last(shown));
    cell[point] = b'.';
    cell[point + 1..][..DIGITS].copy_from_slice(&last(scale));
    out.truncate(start + end);
    true
}

/// A digit in each byte, the first in the lowest. Each step halves all the parts at once.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | ((number % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x7F_0000_007F;
    let twos = hundreds | ((fours - hundreds * 100) << 16);
    let tens = ((twos * 103) >> 10) & 0xF_000F_000F_000F;
    tens | ((twos - tens * 10) << 8)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Numeric;

    #[test]
    fn cells_are_what_single_values_write() {
        let edges = (0..19).flat_map(|power| [-1, 0, 1].map(|step| 10_i64.pow(power) + step));
        let spread = (0..30_000_i64).map(|step| step.wrapping_mul(0x1E37_79B9_7F4A_7C15) >> (step % 64));
        let all = edges.flat_map(|own| [own, -own]).chain(spread).chain(0..10_000).chain([i64::MIN, i64::MAX]);
        let all = Vec::from_iter(all.map(i128::from));
        let decimals = [0, 1, 2, 4, 9, 15, 16, 20].map(|scale| Type::decimal(Some(38), scale));
        let others = [Type::Int2, Type::Int4, Type::Int8, Type::Date, Type::Timestamp, Type::Timestamptz];
        for ty in decimals.into_iter().chain(others).chain([Type::Numeric, Type::Text]) {
            let value = |digits: i128| match ty {
                Type::Numeric => Value::Numeric(Numeric::new(digits, digits.rem_euclid(18) as u16)),
                Type::Text => Value::Text(digits.to_string().replace('0', "").replace('7', "é").into()),
                _ if ty.digit_range().is_some_and(|range| range.contains(&digits)) => Value::from_digits(digits, ty),
                _ => Value::Null,
            };
            let vector = |factor| Vector::from_values(&Vec::from_iter(all.iter().map(|own| value(own * factor))), ty);
            for vector in
                [vector(1), vector(3), Vector::constant(value(-12), ty, 3), Vector::constant(Value::Null, ty, 3)]
            {
                for is_binary in [false, true] {
                    let mut cells = Cells::new(&vector, is_binary);
                    for (row, value) in vector.values().enumerate() {
                        let (mut ours, mut plain) = (vec![], vec![]);
                        cells.write(row, &mut ours);
                        let has = if is_binary {
                            value.write_binary(ty, &mut plain)
                        } else {
                            value.write_text(ty, &mut plain)
                        };
                        let length = if has { plain.len() as i32 } else { -1 };
                        assert_eq!(ours, [&length.to_be_bytes()[..], &plain].concat(), "{value:?} as {ty}");
                    }
                }
            }
        }
    }
}
