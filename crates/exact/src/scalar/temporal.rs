//! Functions of dates, timestamps and intervals.

use super::from_char::Template;
use super::{mistyped, to_char};
use crate::calendar::{self, Civil, DAY, SECOND, Unit};
use crate::numeric::{division_by_zero, not_finite};
use crate::zone::Zone;
use crate::{Code, Error, Function, Interval, Numeric, Result, Type, Value};

/// Where PostgreSQL's timestamps count from, which shows in how it rounds a float.
const MICROS_TO_2000: i64 = Civil::new(2000, 1, 1).days() * DAY;

pub(super) fn apply(function: &Function, args: &[Value], types: &[Type], ty: Type) -> Result<Value> {
    use Function::*;
    use Value::{Date, Int, Interval as Span, Text, Timestamp};
    let sign = if *function == Add { 1 } else { -1 };
    let float = |number: &Value| match number.cast(Type::Numeric, Type::Float8)? {
        Value::Float(bits) => Ok(f64::from_bits(bits)),
        _ => Err(mistyped(function, args)),
    };
    Ok(match (function, args) {
        // A time's fields are those of the interval since midnight, in which 24:00 has hour 24.
        (Extract | DatePart, [name @ Text(unit), time]) if types[1] == Type::Time => {
            Unit::to_extract(unit, Type::Time)?;
            let since_midnight = [name.clone(), time.cast(Type::Time, Type::Interval)?];
            apply(function, &since_midnight, &[Type::Text, Type::Interval], ty)?
        }
        (Add | Subtract, [Date(days), Int(more)] | [Int(more), Date(days)]) => {
            Date(calendar::date(i64::from(*days) + sign * more)?)
        }
        (Subtract, [Date(a), Date(b)]) => Int(i64::from(*a) - i64::from(*b)),
        (Subtract, [Timestamp(a), Timestamp(b)]) if types[0] == Type::Time => {
            Span(Interval { months: 0, days: 0, micros: a - b })
        }
        (Add | Subtract, [Timestamp(micros), Span(span)] | [Span(span), Timestamp(micros)]) if ty == Type::Time => {
            Timestamp((micros + sign * (span.micros % DAY)).rem_euclid(DAY))
        }
        (Subtract, [Timestamp(a), Timestamp(b)]) => Span(Interval::between(*a, *b)?),
        (Add | Subtract, [Timestamp(micros), Span(span)] | [Span(span), Timestamp(micros)]) => {
            Timestamp(calendar::add_interval(*micros, Interval::default().plus(*span, sign.into())?)?)
        }
        (Add | Subtract, [Span(a), Span(b)]) => Span(a.plus(*b, sign.into())?),
        (Negate, [Span(span)]) => Span(Interval::default().plus(*span, -1)?),
        (Multiply, [Span(span), factor] | [factor, Span(span)]) => {
            let factor = float(factor)?;
            Span(span.scale(|field| field * factor)?)
        }
        (Divide, [Span(span), divisor]) => match float(divisor)? {
            0.0 => return Err(division_by_zero()),
            divisor => Span(span.scale(|field| field / divisor)?),
        },
        (Age, &[Timestamp(later), Timestamp(earlier)]) => Span(calendar::age(later, earlier)),
        (DateBin, &[Span(stride), Timestamp(micros), Timestamp(origin)]) => {
            Timestamp(calendar::bin(stride, micros, origin)?)
        }
        (DateTrunc, [Text(unit), Timestamp(micros)]) => Timestamp(Unit::to_truncate(unit, ty)?.truncate(*micros)?),
        (Extract, [Text(unit), source]) => {
            let unit = Unit::to_extract(unit, types[1])?;
            Value::Numeric(match source {
                Date(days) => Numeric::new(unit.of_day((*days).into()), 0),
                Timestamp(micros) => Numeric::new(unit.of_timestamp(*micros), unit.scale(types[1])),
                Span(span) => unit.of_interval(*span),
                _ => return Err(mistyped(function, args)),
            })
        }
        (DatePart, [Text(unit), source]) => date_part(Unit::to_extract(unit, types[1])?, source)?,
        (DateTruncInZone, [Text(unit), Timestamp(instant), Text(zone)]) => {
            let zone = Zone::named(zone)?;
            crate::dates::truncated(unit, *instant, zone.offset_at(*instant), |clock| zone.instant_of(clock))?
        }
        (MakeTimestamp, [_, _, _, Int(hour), Int(minute), seconds]) => {
            let day = apply(&MakeDate, &args[..3], &types[..3], Type::Date)?.digits().unwrap_or_default();
            let time = time_of_day(*hour, *minute, float(seconds)?)?;
            Timestamp(calendar::timestamp(calendar::midnight(day as i64) + i128::from(time))?)
        }
        (TimeZone, [Text(zone), Timestamp(instant)]) if ty == Type::Timestamp => {
            Timestamp(Zone::named(zone)?.clock_at(*instant)?)
        }
        (TimeZone, [Text(zone), Timestamp(clock)]) => Timestamp(Zone::named(zone)?.instant_of(*clock)?),
        (ToDate, [Text(text), Text(pattern)]) => Date(Template::new(pattern)?.read(text)?.0 as i32),
        (ToTimestamp, [Text(text), Text(pattern)]) => {
            let (days, time) = Template::new(pattern)?.read(text)?;
            Timestamp(calendar::timestamp(calendar::midnight(days) + i128::from(time))?)
        }
        (ToTimestamp, [seconds]) => Timestamp(after_1970(float(seconds)?)?),
        (MakeDate, &[Int(year), Int(month), Int(day)]) => {
            let date = Civil::new(year + i64::from(year < 0), month, day);
            if year == 0 || !date.exists() {
                let message = format!("date field value out of range: {year}-{month:02}-{day:02}");
                return Err(Error::new(Code::DATETIME_OVERFLOW, message));
            }
            Date(calendar::date(date.days())?)
        }
        (ToChar, [_, Text(pattern)]) if pattern.is_empty() => Value::Null,
        (ToChar, [Timestamp(micros), Text(pattern)]) => Text(to_char::format(*micros, pattern)?.into()),
        _ => return Err(mistyped(function, args)),
    })
}

/// In the steps that PostgreSQL takes, since each of them rounds.
fn date_part(unit: Unit, source: &Value) -> Result<Value> {
    let exactly = |unit: Unit| match source {
        Value::Interval(span) => unit.of_interval(*span),
        moment => Numeric::new(unit.of_timestamp(moment.digits().unwrap_or(0) as i64), unit.scale(Type::Timestamp)),
    };
    let in_parts_of = |micros_each: i128| {
        let micros = Value::Numeric(exactly(Unit::Microsecond)).digits().unwrap_or(0);
        let fraction = micros % i128::from(SECOND);
        ((micros - fraction) / micros_each) as f64 + fraction as f64 / micros_each as f64
    };
    Ok(Value::float(match (unit, source) {
        (Unit::Second, _) => in_parts_of(SECOND.into()),
        (Unit::Millisecond, _) => in_parts_of(1000),
        (Unit::Epoch, Value::Timestamp(micros)) => *micros as f64 / SECOND as f64,
        (Unit::Epoch, Value::Interval(Interval { months, days, micros })) => {
            let days = [365.25 * f64::from(months / 12), 30.0 * f64::from(months % 12), f64::from(*days)];
            days.iter().fold(*micros as f64 / SECOND as f64, |seconds, days| seconds + days * (DAY / SECOND) as f64)
        }
        _ => return Value::Numeric(exactly(unit)).cast(Type::Numeric, Type::Float8),
    }))
}

/// In microseconds. A minute may have a leap second, and a day its 24:00.
fn time_of_day(hour: i64, minute: i64, seconds: f64) -> Result<i64> {
    let micros = (seconds * SECOND as f64).round_ties_even();
    let is_sound = (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60e6).contains(&micros);
    is_sound.then(|| (hour * 60 + minute) * 60 * SECOND + micros as i64).filter(|time| *time <= DAY).ok_or_else(|| {
        Error::new(Code::DATETIME_OVERFLOW, format!("time field value out of range: {hour}:{minute:02}:{seconds:02}"))
    })
}

fn after_1970(seconds: f64) -> Result<i64> {
    if !seconds.is_finite() {
        return Err(not_finite(&seconds.to_string()));
    }
    let micros = ((seconds - (MICROS_TO_2000 / SECOND) as f64) * SECOND as f64).round_ties_even();
    calendar::timestamp((micros as i128).saturating_add(MICROS_TO_2000.into()))
}
