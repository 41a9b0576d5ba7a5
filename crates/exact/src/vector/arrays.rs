//! Vectors to and from Arrow's arrays: our own, and those in other people's Parquet files.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use num_bigint::BigInt;

use super::{from_numerics, key};
use crate::kernel::{Digits, Number, lanes, text};
use crate::{Code, Coercion, Data, Error, Interval, Numeric, Result, Type, Value, Vector, calendar, value};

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
            Type::Text | Type::Json => Vector { ty, len, data: Data::Text(array.as_string_view().clone()), nulls },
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
            Type::Text | Type::Json => Arc::new(match &self.data {
                Data::Text(texts) => text::with_nulls(texts, nulls),
                Data::Constant(Value::Text(one)) => {
                    text::with_nulls(&text::take(&vec![&**one].into(), &vec![0; len]), nulls)
                }
                _ => each().map(|value| value.to_text(self.ty)).collect(),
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

    fn converted<T: ArrowNativeType>(&self, convert: impl Fn(i128) -> T) -> ScalarBuffer<T> {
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

    /// From any array whose values PostgreSQL would store in a column of this type. Text is read as `COPY` reads it.
    pub fn from_foreign(array: &dyn Array, ty: Type) -> Result<Vector> {
        let vector = match array.data_type() {
            DataType::Null => return Ok(Vector::constant(Value::Null, ty, array.len())),
            DataType::Dictionary(_, values) => return Vector::from_foreign(&convert(array, values)?, ty),
            // Rounded up, the last instant of a day would fall on the next.
            _ if ty == Type::Date => nearest(array, crate::Rounding::Floor)?,
            _ => nearest(array, crate::Rounding::Nearest)?,
        };
        if vector.ty != Type::Text && vector.ty.coercion(ty).is_none_or(|coercion| coercion == Coercion::Explicit) {
            let message = format!("a column of type {} cannot hold the file's {}", ty.name(), vector.ty.name());
            return Err(Error::new(Code::TYPE_MISMATCH, message));
        }
        vector.cast(ty)
    }
}

fn values<T: ArrowPrimitiveType>(array: &dyn Array) -> &ScalarBuffer<T::Native> {
    array.as_primitive::<T>().values()
}

/// Arrow's cast, for changes of representation that lose nothing.
fn convert(array: &dyn Array, to: &DataType) -> Result<ArrayRef> {
    let options = arrow::compute::CastOptions { safe: false, ..Default::default() };
    arrow::compute::cast_with_options(array, to, &options)
        .map_err(|error| Error::new(Code::BAD_COPY, error.to_string()))
}

/// A foreign array's values, in whichever of our types holds them.
fn nearest(array: &dyn Array, of_nanoseconds: crate::Rounding) -> Result<Vector> {
    use DataType::*;
    let own = |ty: Type| Ok::<_, Error>(Vector::from_arrow(&convert(array, &ty.arrow())?, ty));
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
    let unbounded = |digits: Digits, scale: i8| {
        Ok(Number::fixed(digits, scale as u16).into_vector(
            Type::decimal(None, scale as u16),
            array.len(),
            nulls.clone(),
        ))
    };
    let moments = |digits: Option<Digits>, ty: Type| {
        let digits = digits.zip(ty.digit_range()).and_then(|(digits, range)| digits.fit(&range, nulls.as_ref()));
        let digits = digits.ok_or_else(|| Error::new(Code::DATETIME_OVERFLOW, format!("{ty} out of range")))?;
        Ok(Number::fixed(digits, 0).into_vector(ty, array.len(), nulls.clone()))
    };
    let longs = || Ok::<_, Error>(values::<Int64Type>(&convert(array, &Int64)?).clone());
    match *array.data_type() {
        Boolean => own(Type::Bool),
        Int32 => own(Type::Int4),
        Int8 | Int16 | Int64 | UInt8 | UInt16 | UInt32 => own(Type::Int8),
        UInt64 => unbounded(Digits::from_wide(lanes::map(values::<UInt64Type>(array), i128::from)), 0),
        Float16 | Float32 => own(Type::Float4),
        Float64 => own(Type::Float8),
        Decimal32(_, scale @ 0..) => {
            unbounded(Digits::from_narrow(lanes::map(values::<Decimal32Type>(array), i64::from)), scale)
        }
        Decimal64(_, scale @ 0..) => unbounded(Digits::from_narrow(values::<Decimal64Type>(array).clone()), scale),
        Decimal128(_, scale @ 0..) => unbounded(Digits::from_wide(values::<Decimal128Type>(array).clone()), scale),
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => {
            let wide = convert(array, &Decimal256(DECIMAL256_MAX_PRECISION, scale))?;
            let number =
                |digits: i256| Numeric::shifted(BigInt::from_signed_bytes_le(&digits.to_le_bytes()), scale.into());
            let values = wide
                .as_primitive::<Decimal256Type>()
                .iter()
                .map(|digits| digits.map(number).map_or(Value::Null, Value::Numeric));
            Ok(Vector::from_values(&values.collect::<Vec<_>>(), Type::Numeric))
        }
        Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView => {
            let texts = convert(array, &Utf8View)?;
            texts.as_string_view().iter().flatten().try_for_each(value::without_nul)?;
            Ok(Vector::from_arrow(&texts, Type::Text))
        }
        Date32 => moments(Some(Digits::from_narrow(lanes::map(values::<Date32Type>(array), i64::from))), Type::Date),
        Date64 => moments(
            Some(Digits::from_narrow(lanes::map(&longs()?, |millis| millis.div_euclid(calendar::DAY / 1000)))),
            Type::Date,
        ),
        // The numbers count from 1970 in UTC, whatever zone they are shown in.
        Timestamp(unit, _) => {
            let micros = match unit {
                TimeUnit::Second => Digits::from_narrow(longs()?).shifted(6),
                TimeUnit::Millisecond => Digits::from_narrow(longs()?).shifted(3),
                TimeUnit::Microsecond => Some(Digits::from_narrow(longs()?)),
                TimeUnit::Nanosecond => Digits::from_narrow(longs()?).divide(&Digits::Constant(1000), of_nanoseconds),
            };
            moments(micros, Type::Timestamp)
        }
        ref other => Err(Error::unsupported(format_args!("a file's column of type {other}"))),
    }
}
