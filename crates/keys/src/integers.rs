//! Values as plain integers: booleans, days, microseconds and the digits of decimals are all stored and summed alike.

use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use exact::{Data, Type, Value, Vector};

/// The greatest magnitude that is sure to be a value of this type. None if its values are not integers.
pub fn limit(ty: Type) -> Option<i64> {
    match ty {
        Type::Bool => Some(1),
        Type::Int2 => Some(i16::MAX.into()),
        Type::Int4 | Type::Date => Some(i32::MAX.into()),
        Type::Decimal { precision: Some(digits @ ..19), .. } => Some(10_i64.pow(digits.into()) - 1),
        Type::Int8 | Type::Decimal { .. } | Type::Timestamp | Type::Timestamptz | Type::Time => Some(i64::MAX),
        _ => None,
    }
}

/// The places of a number whose type fixes them.
pub fn scale(ty: Type) -> Option<u16> {
    match ty {
        Type::Decimal { scale, .. } => Some(scale),
        _ => ty.is_integer().then_some(0),
    }
}

/// The integer that stands for `value` in a column of type `ty`, if one does exactly.
pub fn of_value(value: &Value, ty: Type) -> Option<i64> {
    let rescale = |digits: i64, places: u16| match scale(ty)?.checked_sub(places) {
        Some(more) => digits.checked_mul(10_i64.checked_pow(more.into())?),
        None => None,
    };
    match (value, ty) {
        (Value::Bool(truth), Type::Bool) => Some((*truth).into()),
        (Value::Date(days), Type::Date) => Some((*days).into()),
        (Value::Timestamp(micros), Type::Timestamp | Type::Timestamptz | Type::Time) => Some(*micros),
        (Value::Int(whole), _) => rescale(*whole, 0),
        (Value::Numeric(number), _) => rescale(i64::try_from(&number.digits).ok()?, number.scale),
        _ => None,
    }
}

/// The same numbers with one number of places for all, and perhaps without their NULLs.
pub fn fixed(vector: &Vector) -> &Vector {
    if let Data::Scaled(scaled) = &vector.data { &scaled.fixed } else { vector }
}

/// A vector's integers. Those under NULLs mean nothing.
pub struct Integers {
    pub values: ScalarBuffer<i64>,
    pub nulls: Option<NullBuffer>,
}

impl Integers {
    /// None unless every value is an integer of 64 bits.
    pub fn of(vector: &Vector) -> Option<Integers> {
        limit(vector.ty)?;

        let values = match &vector.data {
            Data::Narrow { values, .. } => values.clone(),
            Data::Bool(bits) => bits.iter().map(i64::from).collect(),
            Data::Wide(digits) => {
                digits.iter().map(|&digits| digits.try_into().ok()).collect::<Option<Vec<_>>>()?.into()
            }
            Data::Constant(value) if *value != Value::Null => vec![of_value(value, vector.ty)?; vector.len].into(),
            _ => {
                let integer = |row| if vector.is_null(row) { Some(0) } else { of_value(&vector.value(row), vector.ty) };
                (0..vector.len).map(integer).collect::<Option<Vec<_>>>()?.into()
            }
        };
        Some(Integers { values, nulls: vector.validity() })
    }

    /// The inverse of [`Integers::of`]. All values lie in `min..=max`.
    pub fn into_vector(self, ty: Type, (min, max): (i64, i64)) -> Vector {
        let Integers { values, nulls } = self;
        let len = values.len();
        let data = match ty {
            Type::Bool => Data::Bool(BooleanBuffer::collect_bool(len, |row| values[row] != 0)),
            _ => Data::Narrow { values, min, max },
        };
        Vector { ty, len, data, nulls }
    }
}

/// What bounds the sums over some values.
pub struct Bounds {
    pub range: (i64, i64),
    /// The sum of the magnitudes.
    pub total: u128,
}

vectorised! {
    /// Of fewer than 2^32 values.
    pub fn bounds(values: &[i64]) -> Bounds {
        let first = values.first().copied().unwrap_or(0);
        let mut min = first;
        let mut max = first;
        let mut high = 0;
        let mut low = 0;
        for &value in values {
            (min, max) = (min.min(value), max.max(value));
            (high, low) = (high + (value.unsigned_abs() >> 32), low + (value.unsigned_abs() & u64::from(u32::MAX)));
        }
        Bounds { range: (min, max), total: (u128::from(high) << 32) + u128::from(low) }
    }
}
