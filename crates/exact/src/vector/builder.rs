//! Vectors from text, for loads. The usual spellings are read here without allocating; any other goes to
//! [`Value::parse`], which also raises the errors.

use std::ops::RangeInclusive;

use arrow::array::{BooleanBufferBuilder, NullBufferBuilder, StringViewArray, StringViewBuilder};
use arrow::buffer::NullBuffer;

use crate::calendar::{Civil, DAY, HOUR, MINUTE, SECOND};
use crate::numeric::TENS;
use crate::value::utf8;
use crate::{Data, Dates, Result, SmallNumeric, Type, Value, Vector};

/// The most digits that always fit 64 bits.
const NARROW_DIGITS: usize = 18;

/// Makes a vector from text fields.
pub struct Builder {
    ty: Type,
    dates: Dates,
    capacity: usize,
    /// The digits that the type allows.
    range: RangeInclusive<i128>,
    values: Values,
    nulls: NullBufferBuilder,
}

enum Values {
    Bool(BooleanBufferBuilder),
    Narrow(Vec<i64>),
    Numerics(Vec<Option<SmallNumeric>>),
    Text(StringViewBuilder),
    Any(Vec<Value>),
}

impl Builder {
    pub fn new(ty: Type, capacity: usize) -> Builder {
        Builder::in_order(ty, capacity, Dates::default())
    }

    /// One that reads dates so.
    pub fn in_order(ty: Type, capacity: usize, dates: impl Into<Dates>) -> Builder {
        let dates = dates.into();
        let range = ty.digit_range();
        let values = match ty {
            Type::Bool => Values::Bool(BooleanBufferBuilder::new(capacity)),
            Type::Text => Values::Text(StringViewBuilder::with_capacity(capacity)),
            Type::Numeric => Values::Numerics(Vec::with_capacity(capacity)),
            _ if range.is_some() => Values::Narrow(Vec::with_capacity(capacity)),
            _ => Values::Any(Vec::with_capacity(capacity)),
        };
        Builder { ty, dates, capacity, range: range.unwrap_or(0..=0), values, nulls: NullBufferBuilder::new(capacity) }
    }

    pub(crate) fn parse_all(texts: &StringViewArray, nulls: Option<NullBuffer>, ty: Type) -> Result<Vector> {
        Builder::new(ty, texts.views().len()).read_all(texts, nulls)
    }

    pub(super) fn read_all(mut self, texts: &StringViewArray, nulls: Option<NullBuffer>) -> Result<Vector> {
        for (row, field) in texts.bytes_iter().enumerate() {
            match &nulls {
                Some(nulls) if nulls.is_null(row) => self.push_null(),
                _ => self.push(field)?,
            }
        }
        Ok(self.into_vector())
    }

    /// Adds what the type's input function makes of the field. After an error, nothing has been added.
    #[inline]
    pub fn push(&mut self, field: &[u8]) -> Result<()> {
        match (&mut self.values, field) {
            (Values::Narrow(values), _)
                if (self.ty != Type::Timestamptz || self.dates.zone.is_utc())
                    && let Some(digits) =
                        read_digits(field, self.ty).filter(|digits| self.range.contains(&(*digits).into())) =>
            {
                values.push(digits);
            }
            (Values::Numerics(values), _) if let Some(number) = read_numeric(field) => values.push(Some(number)),
            (Values::Bool(values), b"t" | b"true" | b"f" | b"false") => values.append(field[0] == b't'),
            (Values::Text(values), _) => values.append_value(utf8(field)?),
            _ => self.push_unusual(field)?,
        }
        self.nulls.append_non_null();
        Ok(())
    }

    #[cold]
    fn push_unusual(&mut self, field: &[u8]) -> Result<()> {
        let value = self.dates.read(utf8(field)?, self.ty)?;
        match (&mut self.values, value.digits().and_then(|digits| i64::try_from(digits).ok())) {
            (Values::Narrow(values), Some(digits)) => values.push(digits),
            (Values::Narrow(values), None) => {
                let earlier = values.iter().map(|digits| Value::from_digits((*digits).into(), self.ty));
                self.values = Values::Any(earlier.chain([value]).collect());
            }
            (Values::Numerics(values), _) => {
                let earlier = values.iter().map(|number| number.map_or(Value::Null, Value::from));
                self.values = Values::Any(earlier.chain([value]).collect());
            }
            (Values::Bool(values), _) => values.append(value == Value::Bool(true)),
            (Values::Any(values), _) => values.push(value),
            (Values::Text(_), _) => unreachable!("no text is unusual"),
        }
        Ok(())
    }

    pub fn push_null(&mut self) {
        match &mut self.values {
            Values::Bool(values) => values.append(false),
            Values::Narrow(values) => values.push(0),
            Values::Numerics(values) => values.push(None),
            Values::Text(values) => values.append_value(""),
            Values::Any(values) => values.push(Value::Null),
        }
        self.nulls.append_null();
    }

    /// The rows so far. The builder starts afresh.
    pub fn finish(&mut self) -> Vector {
        std::mem::replace(self, Builder::in_order(self.ty, self.capacity, self.dates)).into_vector()
    }

    fn into_vector(mut self) -> Vector {
        let (ty, len, nulls) = (self.ty, self.nulls.len(), self.nulls.finish());
        match self.values {
            Values::Bool(mut values) => Vector::booleans(values.finish(), nulls),
            Values::Narrow(values) => Vector::narrow(values.into(), ty, nulls),
            Values::Numerics(values) => Vector::from_small_numerics(&values),
            Values::Text(mut values) => Vector { ty, len, data: Data::Text(values.finish()), nulls },
            Values::Any(values) => Vector::from_values(&values, ty).masked(nulls.as_ref()),
        }
    }
}

#[inline]
fn read_digits(field: &[u8], ty: Type) -> Option<i64> {
    match ty {
        Type::Date => read_date(field.try_into().ok()?),
        Type::Timestamp | Type::Timestamptz => read_timestamp(field),
        Type::Time => None,
        _ => {
            let (sign, unsigned) = field.strip_prefix(b"-").map_or((1, field), |unsigned| (-1, unsigned));
            Some(
                sign * if ty.is_integer() { read_whole(unsigned)? } else { read_decimal(unsigned, ty.scale().into())? },
            )
        }
    }
}

/// A number that keeps the places that it is written with.
#[inline]
fn read_numeric(field: &[u8]) -> Option<SmallNumeric> {
    let places = field.iter().rev().position(|byte| *byte == b'.').unwrap_or(0);
    let scale = u16::try_from(places).ok()?;
    Some(SmallNumeric { digits: read_digits(field, Type::decimal(None, scale))?.into(), scale })
}

#[inline]
fn read_whole(digits: &[u8]) -> Option<i64> {
    if !(1..=NARROW_DIGITS).contains(&digits.len()) {
        return None;
    }
    digits.iter().try_fold(0, |sum, digit| digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0')))
}

#[inline]
fn read_decimal(field: &[u8], scale: usize) -> Option<i64> {
    let point = field.iter().position(|byte| *byte == b'.').unwrap_or(field.len());
    if point + scale > NARROW_DIGITS {
        return None;
    }
    Some(read_whole(&field[..point])? * TENS[scale] as i64 + read_fraction(&field[point..], scale)?)
}

/// Nothing, or a point and up to `scale` digits.
#[inline]
fn read_fraction(field: &[u8], scale: usize) -> Option<i64> {
    match field {
        [] => Some(0),
        [b'.', digits @ ..] => Some(TENS[scale.checked_sub(digits.len())?] as i64 * read_whole(digits)?),
        _ => None,
    }
}

#[inline]
fn read_date(field: &[u8; 10]) -> Option<i64> {
    let date = Civil::new(read_whole(&field[..4])?, read_whole(&field[5..7])?, read_whole(&field[8..])?);
    (field[4] == b'-' && field[7] == b'-' && date.year > 0 && date.exists()).then(|| date.days())
}

#[inline]
fn read_timestamp(field: &[u8]) -> Option<i64> {
    let (date, rest) = field.split_first_chunk()?;
    let (time @ [b' ' | b'T', _, _, b':', _, _, b':', _, _], fraction) = rest.split_first_chunk::<9>()? else {
        return None;
    };
    let (hour, minute, second) = (read_whole(&time[1..3])?, read_whole(&time[4..6])?, read_whole(&time[7..])?);
    let micros = read_date(date)? * DAY + hour * HOUR + minute * MINUTE + second * SECOND + read_fraction(fraction, 6)?;
    (hour < 24 && minute < 60 && second < 60).then_some(micros)
}
