//! Intervals: months, days and time, kept apart because months and days have no fixed length.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::calendar::{self, DAY, SECOND, Unit};
use crate::{Code, Error, Result, moment};

/// The days in a month, where one has to be chosen.
const MONTH_DAYS: i64 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    fn checked(months: i128, days: i128, micros: i128) -> Result<Interval> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
            _ => Err(Error::new(Code::DATETIME_OVERFLOW, "interval out of range")),
        }
    }

    fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    /// The microseconds by which intervals are compared.
    pub fn span(self) -> i128 {
        calendar::midnight(i64::from(self.months) * MONTH_DAYS + i64::from(self.days)) + i128::from(self.micros)
    }

    /// The equal interval with the most months and then days, so that order by fields is order by span.
    pub(crate) fn canonical(self) -> Interval {
        Interval::of_span(self.span())
    }

    /// The canonical one that has this span.
    pub(crate) fn of_span(span: i128) -> Interval {
        let most =
            |span: i128, days: i64| span.div_euclid(calendar::midnight(days)).clamp(i32::MIN.into(), i32::MAX.into());
        let months = most(span, MONTH_DAYS);
        let rest = span - months * calendar::midnight(MONTH_DAYS);
        let days = most(rest, 1);
        Interval { months: months as i32, days: days as i32, micros: (rest - days * i128::from(DAY)) as i64 }
    }

    pub(crate) fn between(later: i64, earlier: i64) -> Result<Interval> {
        let micros = Interval::checked(0, 0, i128::from(later) - i128::from(earlier))?.micros;
        Ok(Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY })
    }

    /// The sum, or with a `sign` of -1 the difference.
    pub(crate) fn plus(self, other: Interval, sign: i128) -> Result<Interval> {
        let (a, b) = (self.parts(), other.parts());
        Interval::checked(a[0] + sign * b[0], a[1] + sign * b[1], a[2] + sign * b[2])
    }

    /// Multiplies or divides each field, and carries fractions down. PostgreSQL does this in floats, so we take the
    /// same steps in the same floats.
    pub(crate) fn scale(self, by: impl Fn(f64) -> f64) -> Result<Interval> {
        let to_micro = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let day_seconds = (DAY / SECOND) as f64;
        let (months, days) = (by(self.months.into()), by(self.days.into()));
        let month_rest = to_micro(months.fract() * MONTH_DAYS as f64);
        let seconds = to_micro((days.fract() + month_rest - month_rest.trunc()) * day_seconds);
        let carried = (seconds / day_seconds).trunc();
        let micros = (by(self.micros as f64) + (seconds - carried * day_seconds) * 1e6).round_ties_even();
        // A cast would make a NaN zero.
        let whole = |field: f64| if field.is_nan() { i128::MAX } else { field as i128 };
        Interval::checked(whole(months), whole(days.trunc() + carried + month_rest.trunc()), whole(micros))
    }

    /// Reads `1 year 2 mons -3 days 04:05:06 ago`, `1-2`, and ISO 8601's `P1Y2M3DT4H`.
    pub fn parse(text: &str) -> Result<Interval> {
        let lower = crate::value::trim(text).to_ascii_lowercase();
        let mut sum = Sum::default();
        let read = match lower.strip_prefix('p') {
            Some(iso) => sum.read_iso(iso),
            None => sum.read(&lower.trim_start_matches('@').replace("- ", "-").replace("+ ", "+")),
        };
        if read.is_none() || sum.units.is_empty() {
            return Err(Error::new(Code::BAD_DATETIME, format!("invalid input syntax for type interval: \"{text}\"")));
        }
        (Interval::checked(sum.months, sum.days, sum.micros).ok().filter(|_| !sum.overflowed))
            .ok_or_else(|| Error::new(Code::new(b"22015"), format!("interval field value out of range: \"{text}\"")))
    }
}

#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    /// Each may be given once.
    units: Vec<Unit>,
    /// A field of `1:75` or `1-13` was too large.
    overflowed: bool,
}

/// Splits off the signed number that starts a text.
fn split_number(text: &str) -> (&str, &str) {
    text.split_at(text.find(|c: char| !c.is_ascii_digit() && !"+-.:".contains(c)).unwrap_or(text.len()))
}

impl Sum {
    fn read(&mut self, text: &str) -> Option<()> {
        let (text, ago) = text.strip_suffix("ago").map_or((text, false), |text| (text, true));
        let mut rest = text.trim();
        while !rest.is_empty() {
            let (number, after) = split_number(rest);
            let after = after.trim_start();
            let (word, after) = after.split_at(after.find(|c: char| !c.is_ascii_lowercase()).unwrap_or(after.len()));
            rest = after.trim_start_matches([' ', ',']);
            let (sign, unsigned) = number.strip_prefix('-').map_or(("", number), |unsigned| ("-", unsigned));
            let (fields, units): (Vec<&str>, &[Unit]) = match word {
                "" if number.contains(':') => {
                    (unsigned.split(':').collect(), &[Unit::Hour, Unit::Minute, Unit::Second])
                }
                "" if unsigned.contains('-') => (unsigned.split('-').collect(), &[Unit::Year, Unit::Month]),
                "" if rest.is_empty() => (vec![unsigned], &[Unit::Second]),
                "" if split_number(rest).0.contains(':') => (vec![unsigned], &[Unit::Day]),
                _ => (vec![unsigned], &[Unit::named(word)?]),
            };
            // With a fraction, two fields of a clock are minutes and seconds.
            let units =
                if fields.len() == 2 && number.contains(':') && number.contains('.') { &units[1..] } else { units };
            for (place, field) in fields.iter().enumerate() {
                let most = match units.get(place)? {
                    Unit::Month => 11.0,
                    Unit::Minute => 59.0,
                    Unit::Second => 60.0,
                    _ => f64::INFINITY,
                };
                self.overflowed |= fields.len() > 1 && field.parse::<f64>().ok()?.trunc() > most;
                self.add(&format!("{sign}{field}"), *units.get(place)?)?;
            }
        }
        if ago {
            (self.months, self.days, self.micros) = (-self.months, -self.days, -self.micros);
        }
        Some(())
    }

    fn read_iso(&mut self, text: &str) -> Option<()> {
        let (date, time) = text.split_once('t').unwrap_or((text, ""));
        for (mut rest, m) in [(date, Unit::Month), (time, Unit::Minute)] {
            while !rest.is_empty() {
                let (number, after) = split_number(rest);
                let (letter, after) = after.split_at_checked(1)?;
                self.add(number, if letter == "m" { m } else { Unit::named(letter)? })?;
                rest = after;
            }
        }
        Some(())
    }

    fn add(&mut self, number: &str, unit: Unit) -> Option<()> {
        if self.units.contains(&unit) || !number.contains(|c: char| c.is_ascii_digit()) {
            return None;
        }
        self.units.push(unit);
        let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
        let sign = if whole.starts_with('-') { -1.0 } else { 1.0 };
        let whole = if matches!(whole, "" | "-" | "+") { 0 } else { i128::from(whole.parse::<i64>().ok()?) };
        let fraction = sign * format!("0.{fraction}").parse::<f64>().ok()?;
        let mut add_years = |years: i64| {
            self.months += whole * i128::from(years) * 12 + (fraction * years as f64 * 12.0).round_ties_even() as i128;
        };
        match unit {
            Unit::Year => add_years(1),
            Unit::Decade => add_years(10),
            Unit::Century => add_years(100),
            Unit::Millennium => add_years(1000),
            Unit::Month => {
                self.months += whole;
                self.add_days(0, fraction * MONTH_DAYS as f64);
            }
            Unit::Week => self.add_days(whole * 7, fraction * 7.0),
            Unit::Day => self.add_days(whole, fraction),
            _ => self.add_time(whole, fraction, unit.micros()?),
        }
        Some(())
    }

    fn add_days(&mut self, whole: i128, more: f64) {
        self.days += whole + more as i128;
        self.add_time(0, more.fract(), DAY);
    }

    fn add_time(&mut self, whole: i128, fraction: f64, unit_micros: i64) {
        let micros = fraction * unit_micros as f64;
        self.micros += whole * i128::from(unit_micros) + micros as i128 + micros.fract().round_ties_even() as i128;
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts = Vec::new();
        // A positive field shows its sign after a negative one.
        let mut plus = "";
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                let (sign, plural) = (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
                parts.push(format!("{sign}{count} {unit}{plural}"));
                plus = if count < 0 { "+" } else { "" };
            }
        }
        if self.micros != 0 || parts.is_empty() {
            let mut time = Vec::from(if self.micros < 0 { "-" } else { plus });
            moment::write_time(self.micros.unsigned_abs(), &mut time);
            parts.push(String::from_utf8_lossy(&time).into_owned());
        }
        f.write_str(&parts.join(" "))
    }
}
