//! A vector's values as PostgreSQL's protocol has them in a row: each after its length.
//!
//! Some rows of one column are written at a time, so the form is chosen once for all. A common value is made in registers, and
//! stored as a piece of one size. `Value::write_text` and `Value::write_binary` define the bytes, and write all others.

use std::ops::Range;

use arrow::buffer::NullBuffer;

use crate::kernel::text::MAX_INLINE;
use crate::{Data, SmallNumeric, Type, Vector, lanes};

/// Numbers with so many digits are written in one piece.
const DIGITS: usize = 16;
const HALF: u64 = 10_u64.pow(DIGITS as u32 / 2);
const NUMBER_BYTES: usize = 24;
/// How many of a column's last moments are remembered, since they often repeat.
const REMEMBERED: usize = 61;
/// The years 1 to 9999.
const USUAL_DAYS: Range<i64> = -719_162..2_932_897;

/// A cell at the start of a piece, and the length of its value.
type Short = ([u8; 16], usize);

/// The bytes of some cells, with gaps between them.
#[derive(Default)]
pub struct Cells {
    bytes: Vec<u8>,
    /// Where each lies, column by column.
    spans: Vec<Range<usize>>,
}

impl Cells {
    /// Adds a cell that `write` appends, length and all.
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.spans.push(start..self.bytes.len());
    }

    /// Adds a cell for each value.
    pub fn push_column(&mut self, vector: &Vector, is_binary: bool) {
        governor::checkpoint();
        let (first, start, ty, nulls) = (self.spans.len(), self.bytes.len(), vector.ty, vector.validity());
        let is_short = |digits: i64| digits.unsigned_abs() < HALF * HALF && usize::from(ty.scale()) < DIGITS;
        let one = |cells: &mut Cells, row| cells.push(|out| write_any(vector, is_binary, row, out));
        match &vector.data {
            Data::Narrow { values, .. } if ty.is_number() && !is_binary && values.iter().all(|own| is_short(*own)) => {
                self.push_numbers(values.iter().copied(), ty.scale())
            }
            // Sums are held so, however small they turn out.
            Data::Wide(values) if !is_binary && values.iter().all(|own| i64::try_from(*own).is_ok_and(is_short)) => {
                self.push_numbers(values.iter().map(|own| *own as i64), ty.scale())
            }
            Data::Narrow { values, .. } if ty.is_integer() && is_binary => {
                let bytes = ty.oid_and_size().1 as usize;
                let piece = |value: &i64| (bytes as u128) << 96 | u128::from((*value as u64) << (64 - 8 * bytes)) << 32;
                self.push_short(values.iter().map(|value| (piece(value).to_be_bytes(), bytes)));
            }
            Data::Narrow { values, min, max }
                if ty == Type::Date && !is_binary && USUAL_DAYS.contains(min) && USUAL_DAYS.contains(max) =>
            {
                self.push_short(lanes::map(values, date_digits).iter().map(|digits| date_piece(*digits)))
            }
            Data::Narrow { values, .. } if ty.is_moment() && nulls.is_none() => {
                let mut last_rows = [0; REMEMBERED];
                for (row, value) in values.iter().enumerate() {
                    match std::mem::replace(&mut last_rows[*value as usize % REMEMBERED], row) {
                        last if last < row && values[last] == *value => {
                            self.spans.push(self.spans[first + last].clone())
                        }
                        _ => one(self, row),
                    }
                }
            }
            Data::Text(texts) if ty == Type::Text && texts.views().iter().all(is_inline) => {
                self.push_short(texts.views().iter().map(text_piece))
            }
            Data::Text(texts) if ty == Type::Text || !(is_binary || ty.is_coded()) => {
                for (row, view) in texts.views().iter().enumerate() {
                    if is_inline(view) { self.push_piece(text_piece(view)) } else { one(self, row) }
                }
            }
            Data::Constant(_) if vector.len > 0 && nulls.is_none() => {
                one(self, 0);
                self.spans.resize(first + vector.len, start..self.bytes.len());
            }
            _ => (0..vector.len).for_each(|row| one(self, row)),
        }
        if let Some(present) = nulls.map(NullBuffer::into_inner) {
            let null = self.bytes.len()..self.bytes.len() + 4;
            self.bytes.extend((-1_i32).to_be_bytes());
            (!&present).set_indices().for_each(|row| self.spans[first + row] = null.clone());
        }
    }

    /// As text. None has more than [`DIGITS`].
    fn push_numbers(&mut self, values: impl ExactSizeIterator<Item = i64> + Clone, scale: u16) {
        let halves = |value: i64| [value.unsigned_abs() / HALF, value.unsigned_abs() % HALF].map(|half| half as u32);
        let digits = lanes::map(Vec::from_iter(values.clone().map(halves)).as_flattened(), eight_digits);
        let point = Point::before(scale.into());
        self.push_pieces(values.zip(digits.as_chunks::<2>().0), |(value, [high, low]), piece| {
            point.write(u128::from(*high) | u128::from(*low) << 64, value < 0, piece)..NUMBER_BYTES
        });
    }

    /// A cell for each value, which `write` puts somewhere in a piece of its own.
    #[inline(always)]
    fn push_pieces<T, const N: usize>(
        &mut self,
        values: impl ExactSizeIterator<Item = T>,
        write: impl Fn(T, &mut [u8; N]) -> Range<usize>,
    ) {
        let start = self.bytes.len();
        self.bytes.resize(start + values.len() * N, 0);
        let pieces = self.bytes[start..].as_chunks_mut().0.iter_mut().zip(values).enumerate();
        self.spans.extend(pieces.map(|(row, (piece, value))| {
            let (start, span) = (start + row * N, write(value, piece));
            start + span.start..start + span.end
        }));
    }

    #[inline(always)]
    fn push_short(&mut self, cells: impl ExactSizeIterator<Item = Short>) {
        self.push_pieces(cells, |(cell, bytes), piece| {
            *piece = cell;
            0..4 + bytes
        });
    }

    #[inline(always)]
    fn push_piece(&mut self, (cell, bytes): Short) {
        self.spans.push(self.bytes.len()..self.bytes.len() + 4 + bytes);
        self.bytes.extend_from_slice(&cell);
    }

    /// Appends its columns' so many rows, and forgets them. Each follows the `head` for a row of its length.
    pub fn drain_rows<const N: usize>(&mut self, rows: usize, out: &mut Vec<u8>, head: impl Fn(usize) -> [u8; N]) {
        // A short cell is copied with what follows it, which the next one overwrites.
        const COPIED: usize = 32;
        let mut end = out.len();
        self.bytes.extend([0; COPIED]);
        out.resize(end + rows * N + self.spans.iter().map(Range::len).sum::<usize>() + COPIED, 0);
        let (all, bytes, spans) = (&mut out[..], &self.bytes[..], &self.spans[..]);
        for row in 0..rows {
            let (start, mut cell) = (end, row);
            end += N;
            while let Some(span) = spans.get(cell) {
                match span.end - span.start {
                    ..=COPIED => {
                        *all[end..].first_chunk_mut::<COPIED>().expect("it has room") =
                            *bytes[span.start..].first_chunk().expect("it has a tail")
                    }
                    length => all[end..][..length].copy_from_slice(&bytes[span.clone()]),
                }
                (end, cell) = (end + span.end - span.start, cell + rows);
            }
            all[start..][..N].copy_from_slice(&head(end - start - N));
        }
        out.truncate(end);
        self.bytes.clear();
        self.spans.clear();
    }
}

fn is_inline(view: &u128) -> bool {
    *view as u32 as usize <= MAX_INLINE
}

/// A short text lies in its view, behind its length.
#[inline(always)]
fn text_piece(view: &u128) -> Short {
    let bytes = *view as u32;
    ((view ^ u128::from(bytes ^ bytes.swap_bytes())).to_le_bytes(), bytes as usize)
}

/// The [`eight_digits`] of one of the [`USUAL_DAYS`]. It has no branch, so that many are made at once.
#[inline(always)]
fn date_digits(days: i64) -> u64 {
    // In quarters of days, and in years that begin in March, so that a leap day comes last.
    let quarters = 4 * (days + 719_468) as u32 + 3;
    let (century, in_century) = (quarters / 146_097, (quarters % 146_097) | 3);
    let (year, fifths) = (100 * century + in_century / 1461, in_century % 1461 / 4 * 5 + 2);
    let (month, day) = (fifths / 153 + 3, fifths % 153 / 5 + 1);
    eight_digits(year * 10_000 + month * 100 + day + u32::from(month > 12) * (10_000 - 1200))
}

#[inline(always)]
fn date_piece(digits: u64) -> Short {
    let [year, month, day] = [digits & 0xFFFF_FFFF, (digits >> 32) & 0xFFFF, digits >> 48].map(u128::from);
    let blank = u128::from_le_bytes(*b"\0\0\0\x0A0000-00-00\0\0");
    ((blank | year << 32 | month << 72 | day << 96).to_le_bytes(), 10)
}

/// It writes nothing for NULL.
fn write_any(vector: &Vector, is_binary: bool, row: usize, out: &mut Vec<u8>) {
    governor::checkpoint();
    if vector.is_null(row) {
        return;
    }
    let (start, number) = (out.len(), vector.small_numeric(row));
    out.extend([0; 4]);
    match number.and_then(|SmallNumeric { digits, scale }| Some((i64::try_from(digits).ok()?, scale))) {
        Some((digits, scale)) if is_binary => crate::wire::write_short_numeric(digits, scale, out),
        _ if is_binary => _ = vector.value(row).write_binary(vector.ty, out),
        _ => _ = vector.write_text(row, out),
    }
    let bytes = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&bytes.to_be_bytes());
}

/// A decimal point among [`DIGITS`] bytes, the first in the lowest: the masks of those before and after it, and itself.
struct Point {
    places: usize,
    whole: u128,
    fraction: u128,
    mark: u128,
}

impl Point {
    fn before(places: usize) -> Point {
        let bit = 8 * (DIGITS - 1 - places);
        match places {
            0 => Point { places, whole: 0, fraction: u128::MAX, mark: 0 },
            _ => {
                Point { places, whole: (1 << bit) - 1, fraction: u128::MAX << (bit + 8), mark: u128::from(b'.') << bit }
            }
        }
    }

    /// Writes a cell that ends with the piece, and tells where it begins. The `digits` are two of [`eight_digits`].
    #[inline(always)]
    fn write(&self, digits: u128, is_negative: bool, piece: &mut [u8; NUMBER_BYTES]) -> usize {
        let shown = (DIGITS - digits.trailing_zeros() as usize / 8).max(self.places + 1) + usize::from(self.places > 0);
        let (text, length) = (digits | u128::from_le_bytes([b'0'; _]), shown + usize::from(is_negative));
        let pointed = (text >> 8) & self.whole | self.mark | text & self.fraction;
        piece[NUMBER_BYTES - DIGITS..].copy_from_slice(&pointed.to_le_bytes());
        piece[NUMBER_BYTES - DIGITS - 1] = text as u8;
        piece[NUMBER_BYTES - shown - 1] = b'-';
        let start = NUMBER_BYTES - length - 4;
        piece[start..start + 4].copy_from_slice(&(length as u32).to_be_bytes());
        start
    }
}

/// A digit in each byte, the first in the lowest. Each step halves all the parts at once.
#[inline(always)]
fn eight_digits(number: u32) -> u64 {
    let fours = u64::from(number / 10_000) | (u64::from(number % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x7F_0000_007F;
    let twos = hundreds | ((fours - hundreds * 100) << 16);
    let tens = ((twos * 103) >> 10) & 0xF_000F_000F_000F;
    tens | ((twos - tens * 10) << 8)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Numeric, Value};

    #[test]
    fn every_usual_date_is_written_as_its_value_is() {
        for days in USUAL_DAYS {
            let ((cell, bytes), mut plain) = (date_piece(date_digits(days)), vec![0, 0, 0, 10]);
            Value::from_digits(days.into(), Type::Date).write_text(Type::Date, &mut plain);
            assert_eq!(cell[..4 + bytes], plain);
        }
    }

    #[test]
    fn cells_are_what_single_values_write() {
        let edges = (0..19).flat_map(|power| [-1, 0, 1].map(|step| 10_i64.pow(power) + step));
        let spread = (0..30_000_i64).map(|step| step.wrapping_mul(0x1E37_79B9_7F4A_7C15) >> (step % 64));
        let all = edges
            .flat_map(|own| [own, -own])
            .chain(spread)
            .chain((0..20_000).map(|own| own / 2))
            .chain([i64::MIN, i64::MAX]);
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
            let wide = matches!(ty, Type::Decimal { .. }).then(|| Vector {
                ty,
                len: all.len(),
                data: Data::Wide(all.clone().into()),
                nulls: None,
            });
            let constants = [value(-12), Value::Null].map(|value| Vector::constant(value, ty, 3));
            for vector in [vector(1), vector(3)].into_iter().chain(constants).chain(wide) {
                for is_binary in [false, true] {
                    let (mut cells, mut ours) = (Cells::default(), vec![]);
                    for first in (0..vector.len).step_by(7) {
                        let some = vector.slice(first, (vector.len - first).min(7));
                        cells.push_column(&some, is_binary);
                        cells.drain_rows(some.len, &mut ours, |bytes| [bytes as u8]);
                    }
                    let mut rest = &ours[..];
                    for value in vector.values() {
                        let mut plain = vec![];
                        let has = if is_binary {
                            value.write_binary(ty, &mut plain)
                        } else {
                            value.write_text(ty, &mut plain)
                        };
                        let length = if has { plain.len() as i32 } else { -1 };
                        let cell = &rest.split_off(..1 + usize::from(rest[0])).unwrap()[1..];
                        assert_eq!(cell, [&length.to_be_bytes()[..], &plain].concat(), "{value:?} as {ty}");
                    }
                }
            }
        }
    }
}
