//! How finely a scenario looks at a column.
//!
//! `WHERE started_at >= '2026-06-01'` reads a time, which no two calls share, but cannot tell the hours of one day apart. Nor
//! can `WHERE customer_id % 10 = 3` tell 13 from 23. A level for such statements stores one value in the place of all that
//! they take for alike, and its terms then fold. The statements themselves stay as they are.

use exact::{Column, Expr, Function, Interval, Result, Type, Value};
use serde::Serialize;

const MICROS_AN_HOUR: i64 = 3_600_000_000;
const MICROS_A_DAY: i64 = 24 * MICROS_AN_HOUR;
const MODULUS_MAX: i64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) enum Resolution {
    Day,
    HourOfDay,
    Hour,
    Remainder(i64),
    Full,
}

impl Resolution {
    /// The coarsest that tells apart all that either does.
    pub fn and(self, other: Resolution) -> Resolution {
        use Resolution::*;
        match (self, other) {
            _ if self == other => self,
            (Day | HourOfDay | Hour, Day | HourOfDay | Hour) => Hour,
            _ => Full,
        }
    }

    /// Tells of each use that the expression makes of a column.
    pub fn of_uses(expr: &Expr, note: &mut impl FnMut(Column, Resolution)) {
        match (expr, Resolution::of_call(expr)) {
            (Expr::Column(column), _) => note(*column, Resolution::Full),
            (_, Some((column, resolution))) => note(column, resolution),
            _ => expr.args().iter().for_each(|arg| Resolution::of_uses(arg, note)),
        }
    }

    fn of_call(expr: &Expr) -> Option<(Column, Resolution)> {
        use {Function::*, Resolution::*};
        let Expr::Call { function, args, ty } = expr else { return None };
        let (time, resolution) = match (function, &args[..]) {
            (Modulo, [value, Expr::Literal(Value::Int(modulus @ 1..=MODULUS_MAX), _)]) => {
                return crate::unique::plain(value).filter(|own| own.ty.is_integer()).zip(Some(Remainder(*modulus)));
            }
            (Cast, [Expr::Column(time)]) if *ty == Type::Date => (time, Day),
            (Extract | DatePart | DateTrunc, [Expr::Literal(Value::Text(field), _), Expr::Column(time)]) => {
                match &**field {
                    "dow" | "isodow" | "day" | "doy" | "week" | "month" | "quarter" | "year" => (time, Day),
                    "hour" => (time, if *function == DateTrunc { Hour } else { HourOfDay }),
                    _ => return None,
                }
            }
            (Less | GreaterOrEqual, [Expr::Column(time), Expr::Literal(bound, ty)])
            | (Greater | LessOrEqual, [Expr::Literal(bound, ty), Expr::Column(time)]) => match (bound, ty) {
                (Value::Date(_), _) => (time, Day),
                (Value::Timestamp(micros), Type::Timestamp) if micros % MICROS_A_DAY == 0 => (time, Day),
                (Value::Timestamp(micros), Type::Timestamp) if micros % MICROS_AN_HOUR == 0 => (time, Hour),
                _ => return None,
            },
            _ => return None,
        };
        (time.ty == Type::Timestamp).then_some((*time, resolution))
    }

    /// What stands for all values that are like the column's.
    pub fn stand_in(self, column: Column) -> Result<Expr> {
        let by = |function, field: &str| {
            Expr::call(function, vec![Expr::Literal(Value::Text(field.into()), Type::Text), column.into()])
        };
        match self {
            Resolution::Day => by(Function::DateTrunc, "day"),
            Resolution::Hour => by(Function::DateTrunc, "hour"),
            Resolution::HourOfDay => {
                let hour = Value::Interval(Interval { months: 0, days: 0, micros: MICROS_AN_HOUR });
                let hours = vec![Expr::Literal(hour, Type::Interval), by(Function::Extract, "hour")?.cast(Type::Int4)?];
                let midnight = Expr::Literal(Value::Timestamp(0), Type::Timestamp);
                Expr::call(Function::Add, vec![midnight, Expr::call(Function::Multiply, hours)?])
            }
            Resolution::Remainder(modulus) => {
                Expr::call(Function::Modulo, vec![column.into(), Expr::Literal(Value::Int(modulus), column.ty)])
            }
            Resolution::Full => Ok(column.into()),
        }
    }

    /// For a person.
    pub fn text(self, column: &str) -> String {
        match self {
            Resolution::Day => format!("the day of {column}"),
            Resolution::HourOfDay => format!("the hour of {column}"),
            Resolution::Hour => format!("the day and hour of {column}"),
            Resolution::Remainder(modulus) => format!("{column} % {modulus}"),
            Resolution::Full => column.into(),
        }
    }
}
