//! Vectors from the arrays in other people's Parquet files.
//!
//! A column gets the values that the file's writer would show, and so the same as from a CSV of that table. SQL's casts
//! differ from that in two places: they keep 6 or 15 digits of a float, and take an instant's date in UTC.

use std::fmt::{Display, Write};

use arrow::array::*;
use arrow::datatypes::*;
use num_bigint::BigInt;

use super::arrays::values;
use crate::kernel::{Digits, Number, lanes};
use crate::zone::Zone;
use crate::{
    Builder, Code, Coercion, Data, DateOrder, Dates, Error, Numeric, Result, Type, Value, Vector, calendar, moment,
    value,
};

impl Vector {
    /// From any array whose values PostgreSQL would store in a column of this type. Text is read as a cast reads it.
    pub fn from_foreign(array: &dyn Array, ty: Type) -> Result<Vector> {
        Vector::from_foreign_in(array, ty, DateOrder::MonthFirst)
    }

    /// The same, where dates in text have this order, and times without a zone are in this one.
    pub fn from_foreign_in(array: &dyn Array, ty: Type, dates: impl Into<Dates>) -> Result<Vector> {
        let dates = dates.into();
        let vector = match array.data_type() {
            DataType::Null => return Ok(Vector::constant(Value::Null, ty, array.len())),
            DataType::Dictionary(_, values) => return Vector::from_foreign_in(&convert(array, values)?, ty, dates),
            DataType::Float16 => return Vector::from_foreign_in(&convert(array, &DataType::Float32)?, ty, dates),
            DataType::Float32 if ty.is_numeric() => return as_printed(array.as_primitive::<Float32Type>(), ty),
            DataType::Float64 if ty.is_numeric() => return as_printed(array.as_primitive::<Float64Type>(), ty),
            own if own.is_nested() => return super::foreign_nested::read(array, ty, dates),
            _ => nearest(array)?,
        };
        if vector.ty != Type::Text && vector.ty.coercion(ty).is_none_or(|coercion| coercion == Coercion::Explicit) {
            let message = format!("a column of type {} cannot hold the file's {}", ty.name(), vector.ty.name());
            return Err(Error::new(Code::TYPE_MISMATCH, message));
        }
        match (array.data_type(), &vector.data, ty) {
            (DataType::Timestamp(_, Some(zone)), _, Type::Date | Type::Timestamp | Type::Time) => {
                on_clocks_of(zone, vector)?.cast(ty)
            }
            (DataType::Timestamp(_, Some(_)), _, Type::Text | Type::Character(_)) => {
                dates.convert_all(&vector.cast(Type::Timestamptz)?, ty)
            }
            (DataType::Timestamp(_, None) | DataType::Date32 | DataType::Date64, ..) => dates.convert_all(&vector, ty),
            (_, Data::Text(texts), _) if ty.innermost().is_moment() => {
                Builder::in_order(ty, vector.len, dates).read_all(texts, vector.validity())
            }
            _ => vector.cast(ty),
        }
    }
}

/// Floats as the shortest decimals that stand for them.
fn as_printed<T: ArrowPrimitiveType<Native: Display>>(floats: &PrimitiveArray<T>, ty: Type) -> Result<Vector> {
    let (mut builder, mut text) = (Builder::new(ty, floats.len()), String::new());
    for float in floats {
        let Some(float) = float else {
            builder.push_null();
            continue;
        };
        text.clear();
        write!(text, "{float}").expect("a string takes any write");
        builder.push(text.as_bytes())?;
    }
    Ok(builder.finish())
}

/// What the clocks of a zone, or at a fixed offset, show at these instants.
fn on_clocks_of(zone: &str, instants: Vector) -> Result<Vector> {
    let utc = instants.to_arrow();
    let utc = utc.as_primitive::<TimestampMicrosecondType>();
    let shown: TimestampMicrosecondArray = match moment::fixed_offset(zone) {
        Some(0) => return Ok(instants),
        Some(offset) => utc.try_unary(|instant| calendar::timestamp(i128::from(instant) + i128::from(offset)))?,
        None => {
            let hint = "It is the zone of the file's column. Load that into a timestamptz, which needs none.";
            let zone = Zone::named(zone).map_err(|error| error.with_hint(hint))?;
            utc.try_unary(|instant| zone.clock_at(instant))?
        }
    };
    Ok(Vector::from_arrow(&shown, Type::Timestamp))
}

/// Arrow's cast, for changes of representation that lose nothing.
pub(super) fn convert(array: &dyn Array, to: &DataType) -> Result<ArrayRef> {
    let options = arrow::compute::CastOptions { safe: false, ..Default::default() };
    arrow::compute::cast_with_options(array, to, &options)
        .map_err(|error| Error::new(Code::BAD_COPY, error.to_string()))
}

/// A foreign array's values, in whichever of our types holds them.
pub(super) fn nearest(array: &dyn Array) -> Result<Vector> {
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
                // Rounded up, the last instant of a month would fall in the next.
                TimeUnit::Nanosecond => {
                    Some(Digits::from_narrow(lanes::map(&longs()?, |nanos| nanos.div_euclid(1000))))
                }
            };
            moments(micros, Type::Timestamp)
        }
        Time32(_) | Time64(_) => {
            let micros = convert(array, &Type::Time.arrow())?;
            moments(Some(Digits::from_narrow(values::<Time64MicrosecondType>(&micros).clone())), Type::Time)
        }
        ref other => Err(Error::unsupported(format_args!("a file's column of type {other}"))),
    }
}
