//! A column's values, in the narrowest form that holds them.

mod arrays;
mod builder;
mod foreign;
mod foreign_nested;
mod key;
mod rows;

use std::sync::Arc;

use arrow::array::StringViewArray;
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

pub use self::builder::Builder;
pub(crate) use self::key::write as sortable_bytes;
use crate::kernel::text::MAX_INLINE;
use crate::kernel::{Digits, MAX_KERNEL_SCALE, Number, lanes};
use crate::numeric::{TENS, write_decimal};
use crate::{Function, Numeric, Result, Type, Value};

/// Cheap to clone and to slice.
#[derive(Clone, Debug)]
pub struct Vector {
    pub ty: Type,
    pub len: usize,
    pub data: Data,
    pub nulls: Option<NullBuffer>,
}

#[derive(Clone, Debug)]
pub enum Data {
    /// The same in every row.
    Constant(Value),
    Bool(BooleanBuffer),
    /// Integers, days, microseconds, or the digits of a [`Type::Decimal`]. All lie in `min..=max`, those under NULLs
    /// too. The bounds need not be tight: they are there to rule out overflow for a whole vector at once.
    Narrow {
        values: ScalarBuffer<i64>,
        min: i64,
        max: i64,
    },
    /// The digits of a [`Type::Decimal`] that may not fit 64 bits.
    Wide(ScalarBuffer<i128>),
    /// Values of [`Type::Numeric`].
    Scaled(Arc<Scaled>),
    Text(StringViewArray),
    /// Anything, slowly.
    Values(Arc<[Value]>),
}

/// Numerics that each show their own number of places. Neither part has NULLs.
#[derive(Debug)]
pub struct Scaled {
    /// The values, as a [`Type::Decimal`] with places enough for all.
    pub fixed: Vector,
    /// How many places each shows, as integers.
    pub places: Vector,
}

impl Vector {
    pub fn constant(value: Value, ty: Type, len: usize) -> Vector {
        Vector { ty, len, data: Data::Constant(value), nulls: None }
    }

    /// Finds the bounds itself.
    pub fn narrow(values: ScalarBuffer<i64>, ty: Type, nulls: Option<NullBuffer>) -> Vector {
        let (min, max) = lanes::extremes(&values);
        Vector { ty, len: values.len(), data: Data::Narrow { values, min, max }, nulls }
    }

    /// A [`Type::Numeric`] from the two parts of [`Scaled`].
    pub fn scaled(fixed: Vector, places: Vector, nulls: Option<NullBuffer>) -> Vector {
        Vector { ty: Type::Numeric, len: fixed.len, data: Data::Scaled(Arc::new(Scaled { fixed, places })), nulls }
    }

    pub fn booleans(bits: BooleanBuffer, nulls: Option<NullBuffer>) -> Vector {
        Vector { ty: Type::Bool, len: bits.len(), data: Data::Bool(bits), nulls }
    }

    pub fn from_values(values: &[Value], ty: Type) -> Vector {
        let len = values.len();
        let nulls = values.iter().any(Value::is_null).then(|| values.iter().map(|value| !value.is_null()).collect());
        let numbers = values.iter().map(|value| match value {
            Value::Null => Some((0, ty.scale())),
            Value::Numeric(number) => Some((value.digits()?, number.scale)),
            _ => Some((value.digits()?, 0)),
        });
        let data = match ty {
            Type::Bool => Data::Bool(values.iter().map(|value| matches!(value, Value::Bool(true))).collect()),
            _ if ty.is_held_as_text() => {
                let values = values.iter().inspect(|_| governor::checkpoint());
                Data::Text(StringViewArray::from_iter_values(values.map(|value| match value {
                    Value::Text(text) => &**text,
                    _ => "",
                })))
            }
            _ if ty.is_held_as_digits()
                && let Some(number) = from_numerics(numbers, ty) =>
            {
                return number.into_vector(ty, len, nulls);
            }
            _ => Data::Values(values.into()),
        };
        Vector { ty, len, data, nulls }
    }

    pub fn value(&self, row: usize) -> Value {
        governor::checkpoint();
        match &self.data {
            _ if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => Value::Null,
            Data::Constant(value) => value.clone(),
            Data::Bool(bits) => Value::Bool(bits.value(row)),
            Data::Narrow { values, .. } => Value::from_digits(values[row].into(), self.ty),
            Data::Wide(values) => Value::from_digits(values[row], self.ty),
            Data::Scaled(scaled) => scaled.at(row).into(),
            Data::Text(texts) => Value::Text(texts.value(row).into()),
            Data::Values(values) => values[row].clone(),
        }
    }

    /// Each row's digits and places, if they are numbers of at most 128 bits whose places may differ.
    ///
    /// Unlike [`Vector::values`], it allocates nothing for a row.
    pub fn small_numerics(&self) -> Option<impl Iterator<Item = Option<SmallNumeric>>> {
        let Data::Scaled(scaled) = &self.data else { return None };
        governor::checkpoint();
        Some((0..self.len).map(|row| (!self.is_null(row)).then(|| scaled.at(row))))
    }

    /// A row's digits and places, if it is a numeric that is held as those.
    pub(crate) fn small_numeric(&self, row: usize) -> Option<SmallNumeric> {
        let fixed = |digits| self.ty.is_numeric().then(|| SmallNumeric { digits, scale: self.ty.scale() });
        match &self.data {
            Data::Narrow { values, .. } => fixed(values[row].into()),
            Data::Wide(values) => fixed(values[row]),
            Data::Scaled(scaled) => Some(scaled.at(row)),
            _ => None,
        }
    }

    /// The scale at which its numbers' digits are held, if all fit 128 bits.
    pub fn digits_scale(&self) -> Option<u16> {
        self.number().map(|number| number.scale).filter(|scale| *scale <= MAX_KERNEL_SCALE)
    }

    /// The two parts of [`Scaled`] at this scale, if the digits fit 128 bits there.
    pub fn digits_and_places(&self, scale: u16) -> Option<(Vector, Vector)> {
        let number = self.number().filter(|number| number.scale <= scale)?;
        let digits = Number::fixed(number.digits_at(scale)?, scale);
        let places = Number::fixed(number.places, 0);
        Some((
            digits.into_vector(Type::decimal(None, scale), self.len, None),
            places.into_vector(Type::Int4, self.len, None),
        ))
    }

    fn number(&self) -> Option<Number> {
        if self.is_all_null() { Some(Number::fixed(Digits::Constant(0), self.ty.scale())) } else { Number::of(self) }
    }

    /// The inverse of [`Vector::small_numerics`].
    pub fn from_small_numerics(numbers: &[Option<SmallNumeric>]) -> Vector {
        let nulls = numbers.contains(&None).then(|| numbers.iter().map(Option::is_some).collect());
        let parts = numbers.iter().map(|number| Some(number.map_or((0, 0), |number| (number.digits, number.scale))));
        if let Some(number) = from_numerics(parts, Type::Numeric) {
            return number.into_vector(Type::Numeric, numbers.len(), nulls);
        }
        let values = Vec::from_iter(numbers.iter().map(|number| number.map_or(Value::Null, Value::from)));
        Vector::from_values(&values, Type::Numeric)
    }

    pub fn values(&self) -> impl Iterator<Item = Value> {
        (0..self.len).map(|row| self.value(row))
    }

    /// The value of every row, if it is held as one.
    pub fn as_constant(&self) -> Option<&Value> {
        if let (Data::Constant(value), None) = (&self.data, &self.nulls) { Some(value) } else { None }
    }

    /// Whether it is the constant NULL.
    pub(crate) fn is_all_null(&self) -> bool {
        matches!(self.data, Data::Constant(Value::Null))
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.is_all_null()
            || self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
            || matches!(&self.data, Data::Values(values) if values[row].is_null())
    }

    /// Its NULLs, however they are held; `None` exactly if it has none.
    pub fn validity(&self) -> Option<NullBuffer> {
        let nulls = match &self.data {
            Data::Constant(Value::Null) => Some(NullBuffer::new_null(self.len)),
            Data::Values(_) => Some((0..self.len).map(|row| !self.is_null(row)).collect()),
            _ => self.nulls.clone(),
        };
        nulls.filter(|nulls| nulls.null_count() > 0)
    }

    /// The rows that are not NULL.
    pub fn present(&self) -> BooleanBuffer {
        self.validity().map_or_else(|| BooleanBuffer::new_set(self.len), NullBuffer::into_inner)
    }

    /// A boolean vector's values, without its NULLs.
    pub(crate) fn bits(&self) -> Option<BooleanBuffer> {
        match &self.data {
            Data::Bool(bits) => Some(bits.clone()),
            Data::Constant(Value::Bool(truth)) => Some(lanes::uniform(*truth, self.len)),
            _ => None,
        }
    }

    /// The rows of a boolean vector that are true: neither false nor NULL.
    pub fn truths(&self) -> BooleanBuffer {
        match (self.bits(), &self.nulls) {
            (Some(bits), None) => bits,
            (Some(bits), Some(nulls)) => &bits & nulls.inner(),
            (None, _) if self.is_all_null() => BooleanBuffer::new_unset(self.len),
            (None, _) => self.values().map(|value| value == Value::Bool(true)).collect(),
        }
    }

    /// Appends a row's value as PostgreSQL's output function gives it. False, and nothing appended, for NULL.
    pub fn write_text(&self, row: usize, out: &mut Vec<u8>) -> bool {
        let mut buffer = itoa::Buffer::new();
        match &self.data {
            _ if self.is_null(row) => return false,
            Data::Narrow { values, .. } if self.ty.is_number() => {
                write_decimal(values[row] < 0, buffer.format(values[row].unsigned_abs()), self.ty.scale(), out);
            }
            _ if let Some(SmallNumeric { digits, scale }) = self.small_numeric(row) => {
                write_decimal(digits < 0, buffer.format(digits.unsigned_abs()), scale, out)
            }
            Data::Text(texts) if !self.ty.is_coded() => out.extend_from_slice(texts.value(row).as_bytes()),
            Data::Constant(value) => return value.write_text(self.ty, out),
            _ => return self.value(row).write_text(self.ty, out),
        }
        true
    }

    /// PostgreSQL's cast, which must exist: see [`Type::coercion`].
    pub fn cast(&self, ty: Type) -> Result<Vector> {
        match self.len {
            _ if self.ty == ty => Ok(self.clone()),
            0 => Ok(Vector::from_values(&[], ty)),
            _ => crate::evaluate::apply(&Function::Cast, std::slice::from_ref(self), ty),
        }
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        let data = match &self.data {
            // It takes this much as soon as it is sent or stored.
            Data::Constant(Value::Text(text)) if text.len() > MAX_INLINE => text.len() * self.len,
            Data::Constant(Value::Numeric(number)) if number.digits.bits() > 128 => {
                number.digits.bits() as usize / 8 * self.len
            }
            Data::Constant(_) => 0,
            Data::Bool(_) => self.len / 8,
            Data::Narrow { values, .. } => size_of_val(&values[..]),
            Data::Wide(values) => size_of_val(&values[..]),
            Data::Scaled(scaled) => scaled.fixed.size_bytes() + scaled.places.size_bytes(),
            // Not the buffers' sizes: slices share them, and so do all the columns of one message.
            Data::Text(texts) => size_of_val(&texts.views()[..]) + texts.total_buffer_bytes_used(),
            Data::Values(values) => values.iter().map(Value::size_bytes).sum(),
        };
        size_of::<Vector>() + data + self.nulls.as_ref().map_or(0, |_| self.len / 8)
    }
}

/// A [`Numeric`] whose digits fit 128 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct SmallNumeric {
    pub digits: i128,
    pub scale: u16,
}

impl From<SmallNumeric> for Value {
    fn from(number: SmallNumeric) -> Value {
        Value::Numeric(Numeric::new(number.digits, number.scale))
    }
}

impl Scaled {
    fn at(&self, row: usize) -> SmallNumeric {
        let digits_in = |vector: &Vector| match &vector.data {
            Data::Narrow { values, .. } => values[row].into(),
            Data::Wide(values) => values[row],
            _ => vector.value(row).digits().expect("scaled digits fit 128 bits"),
        };
        let (digits, scale) = (digits_in(&self.fixed), digits_in(&self.places) as u16);
        let digits = match usize::from(self.fixed.ty.scale() - scale) {
            0 => digits,
            hidden => TENS.get(hidden).map_or(0, |power| digits / power),
        };
        SmallNumeric { digits, scale }
    }
}

/// Digits and scales as a column of this type, if they all fit 128 bits at the largest scale.
fn from_numerics(numbers: impl Iterator<Item = Option<(i128, u16)>>, ty: Type) -> Option<Number> {
    let (mut digits, mut places) =
        (Vec::with_capacity(numbers.size_hint().0), Vec::with_capacity(numbers.size_hint().0));
    for number in numbers {
        let (value, scale) = number?;
        digits.push(value);
        places.push(i64::from(scale));
    }
    let (fewest, most) = lanes::extremes(&places);
    let scale = if ty == Type::Numeric { most as u16 } else { ty.scale() };
    assert!(most <= scale.into(), "a value has more places than its type, {ty}");
    if fewest == i64::from(scale) {
        return Some(Number::fixed(Digits::from_wide(digits.into()), scale));
    }
    for (digits, places) in digits.iter_mut().zip(&places) {
        *digits = digits.checked_mul(*TENS.get(usize::from(scale) - *places as usize)?)?;
    }
    Some(Number { digits: Digits::from_wide(digits.into()), scale, places: Digits::from_narrow(places.into()) })
}
