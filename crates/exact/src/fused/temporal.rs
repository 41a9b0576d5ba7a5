//! Functions of moments. Floats hold the microseconds of those that lie within 71 years of 1970, where none of these fails.

use super::bounded::Bounded;
use super::compile::{Compiler, Number};
use super::emit::{Emitter, FloatColumn};
use super::operation::Operation;
use super::steps::Table;
use crate::calendar::{DAY, HOUR, MINUTE, Unit};
use crate::kernel::Duration;
use crate::{Expr, Function, Rounding, Type, Value};

/// A function of the day is looked up, among no more than so many.
const DAYS_MAX: f64 = 4096.0;

impl Compiler<'_> {
    /// None for any other expression.
    pub fn temporal(&mut self, expr: &Expr) -> Option<Number> {
        use Function::*;
        let Expr::Call { function, args, ty } = expr else { return None };
        if let Some(Duration { ends: [later, earlier], test }) = Duration::of(function, args) {
            let (later, earlier) = (self.micros(later)?, self.micros(earlier)?);
            let less = self.emitter.negated(earlier);
            let micros = Some(self.emitter.plus(later, less)).filter(|own| own.bounded.is_exact())?;
            return Some(match test {
                Some((test, span)) => Number::fixed(self.emitter.compare(&test, micros, FloatColumn::integer(span)), 0),
                None => Number::fixed(micros, Duration::PLACES.into()),
            });
        }
        let digits = match (function, &args[..]) {
            (Cast, [source]) if *ty == Type::Date => self.days(source)?,
            (Cast, [source]) if ty.is_moment() => self.micros(source)?,
            (Add | Subtract, [source, Expr::Literal(Value::Interval(span), _)]) if span.months == 0 => {
                // The days and the time are added in turn, and either may leave the range.
                let sign = if *function == Add { 1 } else { -1 };
                let parts = [crate::calendar::midnight(span.days.into()), span.micros.into()];
                let micros = self.micros(source)?;
                parts.into_iter().fold(micros, |sum, part| self.emitter.plus(sum, FloatColumn::integer(sign * part)))
            }
            (DateTrunc, [Expr::Literal(Value::Text(unit), _), source]) if ty.is_moment() => {
                let unit = Unit::to_truncate(unit, *ty).ok()?;
                let starts = match unit.micros() {
                    Some(length) => self.whole_units(source, length)?,
                    None if unit == Unit::Day => self.days(source)?,
                    None => self.by_day(source, |day| unit.first_day(day))?,
                };
                self.emitter.times(starts, FloatColumn::integer(unit.micros().unwrap_or(DAY).into()))
            }
            (Extract, [Expr::Literal(Value::Text(unit), _), source]) => {
                let unit = Unit::to_extract(unit, source.ty()).ok()?;
                let digits = match unit {
                    Unit::Epoch if source.ty() != Type::Date => self.micros(source)?,
                    Unit::Hour => self.field(source, HOUR, DAY)?,
                    Unit::Minute => self.field(source, MINUTE, HOUR)?,
                    _ if unit < Unit::Day => return None,
                    _ => self.by_day(source, |day| unit.of_day(day))?,
                };
                return Some(Number::fixed(digits, unit.scale(source.ty()).into()));
            }
            _ => return None,
        };
        digits.bounded.is_exact().then(|| Number::fixed(digits, 0))
    }

    fn micros(&mut self, moment: &Expr) -> Option<FloatColumn> {
        let digits = moment.ty().is_moment().then(|| self.number(moment))??.digits;
        let unit = if moment.ty() == Type::Date { DAY } else { 1 };
        Some(self.emitter.times(digits, FloatColumn::integer(unit.into()))).filter(|own| own.bounded.is_exact())
    }

    fn days(&mut self, moment: &Expr) -> Option<FloatColumn> {
        if moment.ty() == Type::Date { Some(self.number(moment)?.digits) } else { self.whole_units(moment, DAY) }
    }

    /// Since 1970. Microseconds are too many to divide, until the unit's factors of two are shifted out.
    fn whole_units(&mut self, moment: &Expr, unit: i64) -> Option<FloatColumn> {
        let (micros, twos) = (self.micros(moment)?, unit.trailing_zeros());
        let (factor, rounding) = (f64::from(1 << twos).recip(), Rounding::Floor);
        let Bounded { min, max, .. } = micros.bounded;
        let bounded = Bounded { min: (min * factor).floor(), max: (max * factor).floor(), ..micros.bounded };
        let fewer = self.emitter.emit(Operation::Round { factor, rounding, tolerance: 0.0 }, &[micros], bounded);
        self.emitter.quotient(fewer, FloatColumn::integer((unit >> twos).into()), rounding)
    }

    /// The whole units since the last whole `larger` one.
    fn field(&mut self, moment: &Expr, unit: i64, larger: i64) -> Option<FloatColumn> {
        let (all, earlier) = (self.whole_units(moment, unit)?, self.whole_units(moment, larger)?);
        let earlier = self.emitter.times(earlier, FloatColumn::integer((-larger / unit).into()));
        let mut field = self.emitter.plus(all, earlier);
        field.bounded.min = field.bounded.min.max(0.0);
        field.bounded.max = field.bounded.max.min((larger / unit - 1) as f64);
        Some(field)
    }

    fn by_day(&mut self, moment: &Expr, of_day: impl Fn(i64) -> i64) -> Option<FloatColumn> {
        let days = self.days(moment).filter(|days| days.bounded.max - days.bounded.min < DAYS_MAX)?;
        let Bounded { min, max, .. } = days.bounded;
        let values = Vec::from_iter((min as i64..=max as i64).map(of_day));
        let places = self.emitter.plus(days, FloatColumn::integer(-min as i128));
        Some(self.emitter.looked_up(&values, places))
    }
}

impl Emitter {
    fn looked_up(&mut self, values: &[i64], places: FloatColumn) -> FloatColumn {
        let ((least, most), step) = (crate::lanes::extremes(values), self.step_of(places));
        let table = crate::lanes::map(values, |value| value as f64);
        let found = FloatColumn::of_step(Bounded::of_integers((least.into(), most.into())), || {
            self.steps.look_up(Table { values: table, whole: Some((least, most, false)) }, step)
        });
        let is_null = self.is_null(places);
        self.choose(is_null, FloatColumn::NULL, found)
    }
}
