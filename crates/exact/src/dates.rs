//! What a session's `TimeZone` and `DateStyle` do to expressions.
//!
//! A plan knows no session. Its calls take a `timestamptz` to be in UTC, and a text to have the month first. So the binder makes its
//! calls and casts through [`Dates`], which writes other settings into just those that depend on them:
//!
//! ```text
//! started::date            in UTC     Cast(started)
//!                          in Paris   Local(Europe/Paris, Cast)(started)
//! ```
//!
//! Such a plan means the same on every node and to every later reader, and under the defaults it has no trace of them.

use serde::{Deserialize, Serialize};

use crate::calendar::{self, DAY, Unit};
use crate::zone::offset_text;
use crate::{
    Cause, Code, DateOrder, Error, Expr, Function, Interval, Result, TimeZone, Type, Value, Vector, character, moment,
    nested, range, scalar, signature,
};

/// How texts become dates, and how instants and clocks become each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dates {
    pub order: DateOrder,
    pub zone: TimeZone,
}

impl From<DateOrder> for Dates {
    fn from(order: DateOrder) -> Dates {
        Dates { order, zone: TimeZone::UTC }
    }
}

impl From<TimeZone> for Dates {
    fn from(zone: TimeZone) -> Dates {
        Dates { order: DateOrder::MonthFirst, zone }
    }
}

impl Dates {
    pub fn is_default(&self) -> bool {
        *self == Dates::default()
    }

    /// Whether they are those of a session that has the day first.
    pub fn is_day_first(self) -> bool {
        matches!(self.order, DateOrder::DayFirst | DateOrder::Unambiguous)
    }

    /// Those of a session that has the day first then refuse what has another meaning with the month first. Others stay as they are.
    pub fn unambiguous(self) -> Dates {
        if self.is_day_first() { Dates { order: DateOrder::Unambiguous, ..self } } else { self }
    }

    /// Whether a statement has failed for what it would mean with the day first.
    pub fn is_refusal(error: &Error) -> bool {
        error.cause() == Cause::AmbiguousDate
    }

    /// As [`Value::parse`].
    pub fn read(self, text: &str, ty: Type) -> Result<Value> {
        governor::checkpoint();
        let read = |order| moment::parse(text, ty, Dates { order, ..self });
        if self.order == DateOrder::Unambiguous
            && ty.is_moment()
            && DateOrder::matters_to(text)
            && read(DateOrder::DayFirst).ok() != read(DateOrder::MonthFirst).ok()
        {
            let message =
                format!("under DateStyle DMY, this statement cannot tell the day from the month in \"{text}\"");
            return Err(Error::new(Code::UNSUPPORTED, message).because(Cause::AmbiguousDate).with_hint(
                "Write a date as 2026-04-01, read a text with to_date(text, 'DD/MM/YYYY'), or RESET DateStyle.",
            ));
        }
        match ty {
            Type::Date => Ok(Value::Date(read(self.order)? as i32)),
            Type::Timestamp | Type::Timestamptz | Type::Time => read(self.order).map(Value::Timestamp),
            Type::Array(_) => nested::parse(text, ty, self),
            Type::Range(of) => range::parse(text, of.ty(), self),
            _ => Value::parse(text, ty),
        }
    }

    /// As [`Expr::quoted`].
    pub fn quoted(self, text: &str, ty: Type) -> Result<Expr> {
        if ty.innermost().is_moment() { Ok(Expr::Literal(self.read(text, ty)?, ty)) } else { Expr::quoted(text, ty) }
    }

    /// As [`Expr::cast`]. With the day first, a cast of a text that is no literal refuses each value whose order matters.
    pub fn cast(self, value: Expr, ty: Type) -> Result<Expr> {
        let own = self.of_cast(value.ty(), ty);
        match value {
            _ if own.is_default() => value.cast(ty),
            Expr::Literal(Value::Text(text), Type::Text) if self.is_day_first() => self.quoted(&text, ty),
            Expr::Literal(ref constant, from) if let Ok(cast) = own.convert(constant, from, ty) => {
                Ok(Expr::Literal(cast, ty))
            }
            _ => Ok(own.unambiguous().local(Function::Cast, vec![value], ty)),
        }
    }

    /// Those of them that bear on a cast.
    fn of_cast(self, from: Type, to: Type) -> Dates {
        let (exists, from, to) = (from.coercion(to).is_some(), from.innermost(), to.innermost());
        let has_zone = (from == Type::Timestamptz) != (to == Type::Timestamptz) && exists;
        Dates {
            order: if from.is_string() && to.is_moment() { self.order } else { DateOrder::MonthFirst },
            zone: if has_zone { self.zone } else { TimeZone::UTC },
        }
    }

    /// As [`Expr::call`].
    pub fn call(self, function: Function, args: Vec<Expr>) -> Result<Expr> {
        use Function::*;
        let (function, mut wanted, ty) = signature::checked(function, &args)?;
        let here = Dates::from(self.zone);
        let has_instant = wanted.contains(&Type::Timestamptz);
        match &function {
            FromJson(to) => {
                let own = self.of_cast(Type::Text, *to);
                let call = || Expr::Call { function: function.clone(), args: args.clone(), ty };
                return Ok(if own.is_default() { call() } else { own.unambiguous().local(function, args, ty) });
            }
            _ if self.zone.is_utc() => {}
            // These take other moments as they are, which is right only in UTC.
            _ if has_instant && (function.is_comparison() || function == Same) => wanted.fill(Type::Timestamptz),
            NullIf if has_instant && ty != Type::Timestamptz => {
                let is_equal = self.call(Equal, args.clone())?;
                return Expr::call(Case, vec![is_equal, Expr::null(ty), args[0].clone()]);
            }
            NullIf if has_instant => wanted.fill(Type::Timestamptz),
            Concat | ConcatWith => {
                wanted.iter_mut().filter(|it| it.innermost() == Type::Timestamptz).for_each(|it| *it = Type::Text)
            }
            // PostgreSQL makes an instant of a date, and some days have no midnight.
            ToChar if args[0].ty() == Type::Date => wanted[0] = Type::Timestamptz,
            Age if args.iter().all(|arg| arg.ty() == Type::Date) => wanted.fill(Type::Timestamptz),
            _ => {}
        }
        let args = args.into_iter().zip(wanted).map(|(arg, ty)| here.cast(arg, ty)).collect::<Result<Vec<_>>>()?;
        let is_instant = |place: usize| args[place].ty() == Type::Timestamptz;
        let has_zone = match function {
            _ if self.zone.is_utc() => false,
            Add | Subtract => {
                let is_only_time =
                    |arg: &Expr| matches!(arg.literal(), Some(Value::Interval(it)) if it.months == 0 && it.days == 0);
                ty == Type::Timestamptz && !args.iter().any(is_only_time)
            }
            Extract | DatePart => is_instant(1) && args[0].literal_text().and_then(Unit::named) != Some(Unit::Epoch),
            DateTrunc => is_instant(1),
            ToChar | Age => is_instant(0),
            ToTimestamp => args.len() == 2,
            _ if function.shows_values() => args.iter().any(|arg| arg.ty().innermost() == Type::Timestamptz),
            _ => false,
        };
        Ok(if has_zone { here.local(function, args, ty) } else { Expr::Call { function, args, ty } })
    }

    fn local(self, function: Function, args: Vec<Expr>, ty: Type) -> Expr {
        Expr::Call { function: Function::Local(self, Box::new(function)), args, ty }
    }

    /// As [`Value::cast`].
    pub fn convert(self, value: &Value, from: Type, to: Type) -> Result<Value> {
        let own = self.of_cast(from, to);
        match (value, to) {
            _ if own.is_default() => value.cast(from, to),
            (Value::Text(held), _) if let Type::Character(chars) = from => {
                own.convert(&character::as_read_by(held, chars, to), Type::Text, to)
            }
            (_, Type::Character(_)) => own.convert(value, from, Type::Text)?.cast(Type::Text, to),
            (Value::Text(_), _) if from.is_nested() => nested::cast(value, from, to, own),
            (Value::Text(code), _) if let Some(of) = from.bound() => {
                Ok(Value::Text(range::text(code, of, own)?.into()))
            }
            (Value::Text(text), _) => own.read(text, to),
            (&Value::Timestamp(instant), Type::Text) => {
                let (offset, mut text) = (own.zone.offset_at(instant)?, vec![]);
                moment::write_timestamp(instant + offset, b' ', &offset_text(offset), &mut text);
                Ok(Value::Text(String::from_utf8_lossy(&text).into()))
            }
            (&Value::Timestamp(instant), _) if from == Type::Timestamptz => {
                Value::Timestamp(calendar::timestamp(own.zone.clock_at(instant)?.into())?).cast(Type::Timestamp, to)
            }
            _ => match value.cast(from, Type::Timestamp)? {
                Value::Timestamp(clock) => own.zone.instant_of(clock).map(Value::Timestamp),
                null => Ok(null),
            },
        }
    }

    /// As [`Vector::cast`].
    pub fn convert_all(self, values: &Vector, to: Type) -> Result<Vector> {
        if self.of_cast(values.ty, to).is_default() {
            return values.cast(to);
        }
        let converted = values.values().map(|value| self.convert(&value, values.ty, to));
        Ok(Vector::from_values(&converted.collect::<Result<Vec<_>>>()?, to))
    }

    /// Values whose text is what a client is to see of these.
    pub fn shown(self, values: Vector) -> Result<Vector> {
        if values.ty.innermost() == Type::Timestamptz && !self.zone.is_utc() {
            self.convert_all(&values, Type::Text)
        } else {
            Ok(values)
        }
    }

    /// The same for one value. NULL has no text.
    pub fn text_of(self, value: &Value, ty: Type) -> Result<Option<String>> {
        Ok(if ty.innermost() == Type::Timestamptz && !self.zone.is_utc() {
            self.convert(value, ty, Type::Text)?.to_text(Type::Text)
        } else {
            value.to_text(ty)
        })
    }

    /// [`Function::Local`], of arguments that are not NULL if it is strict.
    pub(crate) fn apply(self, function: &Function, args: &[Value], types: &[Type], ty: Type) -> Result<Value> {
        use Function::*;
        use Value::{Interval as Span, Text, Timestamp};
        let zone = self.zone;
        let in_utc = |args: &[Value]| scalar::apply(function, args, types, ty);
        match (function, args) {
            (Cast, [value]) => self.convert(value, types[0], ty),
            _ if let Some(outcome) = nested::apply(function, args, types, ty, self) => outcome,
            (Add | Subtract, &[Timestamp(instant), Span(span)] | &[Span(span), Timestamp(instant)]) => {
                let span = Interval::default().plus(span, if *function == Add { 1 } else { -1 })?;
                later(zone, instant, span).map(Timestamp)
            }
            (DateTrunc, [Text(unit), Timestamp(instant)]) => {
                truncated(unit, *instant, zone.offset_at(*instant)?, |clock| zone.instant_of(clock))
            }
            (Extract | DatePart, [Text(unit), _]) if Unit::named(unit) == Some(Unit::Epoch) => in_utc(args),
            (ToTimestamp, _) => self.convert(&in_utc(args)?, Type::Timestamp, ty),
            _ => {
                let on_clocks = |arg: &Value| match arg {
                    Timestamp(instant) => zone.clock_at(*instant).map(Timestamp),
                    other => Ok(other.clone()),
                };
                in_utc(&args.iter().map(on_clocks).collect::<Result<Vec<_>>>()?)
            }
        }
    }
}

/// `date_trunc` of an instant at which a zone has this offset. An hour that its clocks show twice stays the one that it was.
pub(crate) fn truncated(
    unit: &str,
    instant: i64,
    offset: i64,
    instant_of: impl Fn(i64) -> Result<i64>,
) -> Result<Value> {
    let unit = Unit::to_truncate(unit, Type::Timestamptz)?;
    let clock = unit.truncate(instant + offset)?;
    let start = unit.micros().map(|_| calendar::timestamp((clock - offset).into()));
    start.unwrap_or_else(|| instant_of(clock)).map(Value::Timestamp)
}

/// Months and days pass on the zone's calendar, one after the other, and the rest passes as time.
fn later(zone: TimeZone, mut instant: i64, span: Interval) -> Result<i64> {
    let none = Interval::default();
    if span.months != 0 {
        instant = zone
            .instant_of(calendar::add_interval(zone.clock_at(instant)?, Interval { months: span.months, ..none })?)?;
    }
    if span.days != 0 {
        let clock = i128::from(zone.clock_at(instant)?) + i128::from(span.days) * i128::from(DAY);
        instant = zone.instant_of(calendar::timestamp(clock)?)?;
    }
    calendar::timestamp(i128::from(instant) + i128::from(span.micros))
}

impl Expr {
    /// Whether the outermost call makes a date or a timestamp of a text, which may name any time zone.
    pub(crate) fn reads_moments(&self) -> bool {
        let Expr::Call { function, args, ty } = self else { return false };
        let reads = match function.with_dates().1 {
            Function::Cast => args[0].ty().innermost().is_string(),
            function => matches!(function, Function::FromJson(_)),
        };
        reads && ty.innermost().is_moment()
    }

    /// Whether it does, and takes the month to come first.
    pub fn reads_month_first(&self) -> bool {
        matches!(self, Expr::Call { function, .. } if self.reads_moments() && !function.with_dates().0.is_day_first())
    }

    /// Has each such cast refuse the values whose order matters.
    pub fn refuse_ambiguous_dates(&mut self) {
        let is_such = self.reads_month_first();
        let Expr::Call { function, args, .. } = self else { return };
        args.iter_mut().for_each(Expr::refuse_ambiguous_dates);
        if is_such {
            let dates = Dates { order: DateOrder::Unambiguous, ..function.with_dates().0 };
            *function = Function::Local(dates, Box::new(function.with_dates().1.clone()));
        }
    }
}

impl Function {
    /// What it computes, and under which settings.
    pub fn with_dates(&self) -> (Dates, &Function) {
        if let Function::Local(dates, function) = self { (*dates, function) } else { (Dates::default(), self) }
    }
}
