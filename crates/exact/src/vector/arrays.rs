//! Vectors to and from Arrow's arrays.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::*;

use super::{from_numerics, key};
use crate::kernel::{Digits, Number, lanes, text};
use crate::{Data, Interval, Type, Value, Vector};

impl Vector {
    /// From an array of the type [`Type::arrow`].
    pub fn from_arrow(array: &dyn Array, ty: Type) -> Vector {
        let (len, nulls) = (array.len(), array.nulls().filter(|nulls| nulls.null_count() > 0).cloned());
        let each = |value: &dyn Fn(usize) -> Value| {
            let values: Vec<Value> =
                (0..len).map(|row| if array.is_null(row) { Value::Null } else { value(row) }).collect();
            Vector::from_values(&values, ty)
        };
        match ty {
            Type::Bool => Vector::booleans(array.as_boolean().values().clone(), nulls),
            Type::Int2 => Vector::narrow(lanes::map(values::<Int16Type>(array), i64::from), ty, nulls),
            Type::Int4 => Vector::narrow(lanes::map(values::<Int32Type>(array), i64::from), ty, nulls),
            Type::Int8 => Vector::narrow(values::<Int64Type>(array).clone(), ty, nulls),
            Type::Date => Vector::narrow(lanes::map(values::<Date32Type>(array), i64::from), ty, nulls),
            Type::Timestamp | Type::Timestamptz => {
                Vector::narrow(values::<TimestampMicrosecondType>(array).clone(), ty, nulls)
            }
            Type::Decimal { precision: Some(..=18), .. } => {
                Vector::narrow(values::<Decimal64Type>(array).clone(), ty, nulls)
            }
            Type::Decimal { precision: Some(_), scale } => {
                Number::fixed(Digits::from_wide(values::<Decimal128Type>(array).clone()), scale)
                    .into_vector(ty, len, nulls)
            }
            Type::Decimal { .. } | Type::Numeric => {
                let keys = array.as_binary_view();
                let short = |(row, view): (usize, &u128)| match &nulls {
                    Some(nulls) if nulls.is_null(row) => Some((0, ty.scale())),
                    _ => key::read_short(*view).or_else(|| {
                        let number = key::read(keys.value(row));
                        Some((number.digits.try_into().ok()?, number.scale))
                    }),
                };
                match from_numerics(keys.views().iter().enumerate().map(short), ty) {
                    Some(number) => number.into_vector(ty, len, nulls),
                    None => each(&|row| Value::Numeric(key::read(keys.value(row)))),
                }
            }
            Type::Text
            | Type::Jsonb
            | Type::Uuid
            | Type::Json
            | Type::Array(_)
            | Type::Character(_)
            | Type::Range(_) => Vector { ty, len, data: Data::Text(array.as_string_view().clone()), nulls },
            Type::Time => Vector::narrow(values::<Time64MicrosecondType>(array).clone(), ty, nulls),
            Type::Interval => each(&|row| {
                let IntervalMonthDayNano { months, days, nanoseconds } = values::<IntervalMonthDayNanoType>(array)[row];
                Value::Interval(Interval { months, days, micros: nanoseconds })
            }),
            Type::Float4 => each(&|row| Value::Float(f64::from(values::<Float32Type>(array)[row]).to_bits())),
            Type::Float8 => each(&|row| Value::Float(values::<Float64Type>(array)[row].to_bits())),
        }
    }

    pub fn to_arrow(&self) -> ArrayRef {
        let (len, nulls) = (self.len, self.validity());
        let each = || (0..len).map(|row| self.value(row));
        let float = |value| if let Value::Float(bits) = value { f64::from_bits(bits) } else { 0.0 };
        match self.ty {
            _ if self.is_all_null() => new_null_array(&self.ty.arrow(), len),
            Type::Bool => Arc::new(BooleanArray::new(self.truths(), nulls)),
            Type::Int2 => Arc::new(Int16Array::new(self.converted(|digits| digits as i16), nulls)),
            Type::Int4 => Arc::new(Int32Array::new(self.converted(|digits| digits as i32), nulls)),
            Type::Int8 => Arc::new(Int64Array::new(self.longs(), nulls)),
            Type::Date => Arc::new(Date32Array::new(self.converted(|digits| digits as i32), nulls)),
            Type::Timestamp | Type::Timestamptz => Arc::new(TimestampMicrosecondArray::new(self.longs(), nulls)),
            Type::Decimal { precision: Some(..=18), .. } => {
                Arc::new(Decimal64Array::new(self.longs(), nulls).with_data_type(self.ty.arrow()))
            }
            Type::Decimal { precision: Some(_), .. } => {
                Arc::new(Decimal128Array::new(self.converted(|digits| digits), nulls).with_data_type(self.ty.arrow()))
            }
            Type::Decimal { .. } | Type::Numeric => Arc::new(self.keys(nulls)),
            Type::Time => Arc::new(Time64MicrosecondArray::new(self.longs(), nulls)),
            Type::Text
            | Type::Jsonb
            | Type::Uuid
            | Type::Json
            | Type::Array(_)
            | Type::Character(_)
            | Type::Range(_) => Arc::new(match &self.data {
                Data::Text(texts) => text::with_nulls(texts, nulls),
                Data::Constant(Value::Text(one)) => {
                    text::with_nulls(&text::take(&vec![&**one].into(), &vec![0; len]), nulls)
                }
                _ => each().map(|value| value.to_text(Type::Text)).collect(),
            }),
            Type::Interval => {
                let fields = |value| if let Value::Interval(interval) = value { interval } else { Interval::default() };
                let values = each().map(fields).map(|of| IntervalMonthDayNano::new(of.months, of.days, of.micros));
                Arc::new(IntervalMonthDayNanoArray::new(values.collect(), nulls))
            }
            Type::Float4 => Arc::new(Float32Array::new(each().map(|value| float(value) as f32).collect(), nulls)),
            Type::Float8 => Arc::new(Float64Array::new(each().map(float).collect(), nulls)),
        }
    }

    /// Whether [`Vector::to_arrow`] can take it. Only a vector that was read from damaged bytes may fail this.
    pub fn fits_its_type(&self) -> bool {
        match self.ty {
            Type::Int2 => self.fits::<i16>(),
            Type::Int4 | Type::Date => self.fits::<i32>(),
            Type::Int8 | Type::Timestamp | Type::Timestamptz | Type::Time => self.fits::<i64>(),
            Type::Decimal { precision: Some(..=18), .. } => self.fits::<i64>(),
            Type::Decimal { precision: Some(_), .. } => self.fits::<i128>(),
            _ => true,
        }
    }

    fn fits<T: TryFrom<i128>>(&self) -> bool {
        let fits = |digits: i128| T::try_from(digits).is_ok();
        let all_fit = |fits_at: &dyn Fn(usize) -> bool| {
            (0..self.len).all(|row| fits_at(row) || self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)))
        };
        let value_fits = |value: &Value| value.is_null() || value.digits().is_some_and(fits);
        match &self.data {
            Data::Narrow { min, max, .. } if fits((*min).into()) && fits((*max).into()) => true,
            Data::Narrow { values, .. } => all_fit(&|row| fits(values[row].into())),
            Data::Wide(values) => size_of::<T>() == size_of::<i128>() || all_fit(&|row| fits(values[row])),
            Data::Constant(value) => value_fits(value) || all_fit(&|_| false),
            _ => all_fit(&|row| value_fits(&self.value(row))),
        }
    }

    /// A value that does not fit its type is a broken invariant. Cut to fit, it would be a wrong answer.
    fn converted<T: ArrowNativeType + TryFrom<i128>>(&self, convert: impl Fn(i128) -> T) -> ScalarBuffer<T> {
        assert!(self.fits::<T>(), "a vector's values fit its type, {}", self.ty);
        match &self.data {
            Data::Narrow { values, .. } => lanes::map(values, |digits| convert(digits.into())),
            Data::Wide(values) => lanes::map(values, convert),
            Data::Constant(value) => vec![convert(value.digits().unwrap_or(0)); self.len].into(),
            _ => (0..self.len).map(|row| convert(self.value(row).digits().unwrap_or(0))).collect(),
        }
    }

    fn longs(&self) -> ScalarBuffer<i64> {
        if let Data::Narrow { values, .. } = &self.data {
            values.clone()
        } else {
            self.converted(|digits| digits as i64)
        }
    }

    fn keys(&self, nulls: Option<NullBuffer>) -> BinaryViewArray {
        let number = Number::of(self);
        let mut long_keys = Vec::new();
        let view = |row| {
            let short =
                number.as_ref().and_then(|of| key::short_view(of.digits.at(row), of.scale, of.places.at(row) as u16));
            short.unwrap_or_else(|| {
                let key = self.value(row).to_numeric().map_or_else(Vec::new, |number| key::write(&number));
                let view = make_view(&key, 0, u32::try_from(long_keys.len()).expect("a batch's keys fit one buffer"));
                long_keys.extend(key);
                view
            })
        };
        let views = (0..self.len).map(view).collect();
        let buffers = if long_keys.is_empty() { vec![] } else { vec![long_keys.into()] };
        // SAFETY: each view is inline, or was made for its place in the one buffer.
        unsafe { BinaryViewArray::new_unchecked(views, buffers, nulls) }
    }
}

pub(super) fn values<T: ArrowPrimitiveType>(array: &dyn Array) -> &ScalarBuffer<T::Native> {
    array.as_primitive::<T>().values()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "fit its type")]
    fn no_value_is_cut_to_fit() {
        Vector::narrow(vec![1, 1 << 31].into(), Type::Int4, None).to_arrow();
    }

    #[test]
    fn what_lies_under_a_null_need_not_fit() {
        let array = Vector::narrow(vec![1, 1 << 31].into(), Type::Int4, Some(vec![true, false].into())).to_arrow();
        assert_eq!(Vec::from_iter(array.as_primitive::<Int32Type>()), [Some(1), None]);
    }
}
