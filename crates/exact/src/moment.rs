//! Dates and timestamps as text: ISO 8601 out; in, also month names and the American order.

use std::io::Write;

use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, MONTH_NAMES, SECOND};
use crate::numeric::not_finite;
use crate::{Code, Error, Result, Type};

/// Days since 1970 for a date, and microseconds for a timestamp.
pub(crate) fn parse(text: &str, ty: Type) -> Result<i64> {
    let lower = crate::value::trim(text).to_ascii_lowercase();
    match lower.as_str() {
        "epoch" => return Ok(0),
        "infinity" | "-infinity" => return Err(not_finite(&lower)),
        "now" | "today" | "tomorrow" | "yesterday" => {
            return Err(Error::unsupported(format_args!("the value \"{lower}\""))
                .with_hint("It changes from run to run. Write the date."));
        }
        _ => {}
    }
    let Some(Written { date, clock: [hour, minute, second], fraction, offset }) = Scanner(&lower).moment() else {
        return Err(Error::new(Code::BAD_DATETIME, format!("invalid input syntax for type {ty}: \"{text}\""))
            .with_hint("Write it as 2026-03-01 or 2026-03-01 14:30:00, with any time zone as an offset."));
    };
    let time = hour * HOUR + minute * MINUTE + second * SECOND + fraction;
    let Some(date) = date.filter(|date| date.exists() && minute < 60 && second <= 60 && time <= DAY) else {
        return Err(Error::new(Code::DATETIME_OVERFLOW, format!("date/time field value out of range: \"{text}\"")));
    };
    if offset.abs() >= 16 * HOUR {
        return Err(Error::new(Code::new(b"22009"), format!("time zone displacement out of range: \"{text}\"")));
    }
    match ty {
        Type::Date => calendar::date(date.days()).map(i64::from),
        Type::Timestamp => calendar::timestamp(calendar::midnight(date.days()) + i128::from(time)),
        _ => calendar::timestamp(calendar::midnight(date.days()) + i128::from(time - offset)),
    }
}

struct Written {
    /// None in year 0, which nobody lived in.
    date: Option<Civil>,
    clock: [i64; 3],
    fraction: i64,
    offset: i64,
}

/// What is left of a text in lower case.
struct Scanner<'a>(&'a str);

/// Longer numbers are no part of a date, and could overflow.
const MAX_FIELD_DIGITS: usize = 9;

impl<'a> Scanner<'a> {
    fn run(&mut self, of: impl Fn(char) -> bool) -> &'a str {
        let (run, rest) = self.0.split_at(self.0.find(|c| !of(c)).unwrap_or(self.0.len()));
        self.0 = rest;
        run
    }

    fn eat(&mut self, prefix: &str) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    fn eat_word(&mut self, word: &str) -> bool {
        self.run(|c| c == ' ');
        self.eat(word)
    }

    /// A number, and how many digits it has.
    fn number(&mut self) -> Option<(i64, usize)> {
        let digits = self.run(|c| c.is_ascii_digit());
        Some((digits.parse().ok().filter(|_| digits.len() <= MAX_FIELD_DIGITS)?, digits.len()))
    }

    /// The year with its count of digits, the month and the day.
    fn date(&mut self) -> Option<((i64, usize), i64, i64)> {
        let (mut numbers, mut named) = (Vec::new(), None);
        while numbers.len() + usize::from(named.is_some()) < 3 {
            if !numbers.is_empty() || named.is_some() {
                self.run(|c| " -/.,".contains(c));
            }
            match self.run(|c| c.is_ascii_lowercase()) {
                "" => numbers.push(self.number()?),
                word => {
                    let spells = |name: &&str| [name, &name[..3]].iter().any(|name| name.eq_ignore_ascii_case(word));
                    named = Some(MONTH_NAMES.iter().position(spells)? as i64 + 1);
                }
            }
            if let ([(packed, 8)], None) = (&numbers[..], named) {
                return Some(((packed / 10_000, 4), packed / 100 % 100, packed % 100));
            }
        }
        match (&numbers[..], named) {
            (&[year @ (_, 3..), (month, ..=2), (day, _)], None) | (&[(month, _), (day, _), year], None) => {
                Some((year, month, day))
            }
            (&[year @ (_, 3..), (day, _)] | &[(day, _), year], Some(month)) => Some((year, month, day)),
            _ => None,
        }
    }

    fn moment(mut self) -> Option<Written> {
        let ((year, year_digits), month, day) = self.date()?;
        // A time that a hyphen joins to its date would pass for an offset.
        if self.0.starts_with('-') {
            return None;
        }
        let (mut clock, mut fraction) = ([0; 3], 0);
        if self.eat_word("t") || self.0.starts_with(|c: char| c.is_ascii_digit()) {
            clock[0] = self.number()?.0;
            clock[1] = self.eat(":").then(|| self.number())??.0;
            if self.eat(":") {
                clock[2] = self.number()?.0;
                if self.eat(".") {
                    fraction = fraction_micros(self.run(|c| c.is_ascii_digit()))?;
                }
            }
            let afternoon = self.eat_word("pm");
            if afternoon || self.eat_word("am") {
                // Past 12 it is out of range, as 25 is.
                clock[0] = if clock[0] > 12 { 25 } else { clock[0] % 12 + 12 * i64::from(afternoon) };
            }
        }
        let early_era = self.eat_word("bc");
        let offset = self.offset()?;
        let before_christ = early_era || self.eat_word("bc");
        self.eat_word("ad");
        let year = match year {
            _ if year_digits <= 2 && !before_christ => year + if year < 70 { 2000 } else { 1900 },
            _ => year,
        };
        let date = (year != 0).then(|| Civil::new(if before_christ { 1 - year } else { year }, month, day));
        self.0.is_empty().then_some(Written { date, clock, fraction, offset })
    }

    fn offset(&mut self) -> Option<i64> {
        let west = self.eat_word("-");
        if !west && !self.eat_word("+") {
            let _utc = self.eat("z") || self.eat("utc") || self.eat("gmt");
            return Some(0);
        }
        // Past 59 it is out of range, as a day is.
        let sixtieths = |count: i64, unit: i64| if count < 60 { count * unit } else { DAY };
        let mut offset = match self.number()? {
            (packed, 3..) => packed / 100 * HOUR + sixtieths(packed % 100, MINUTE),
            (hours, _) => hours * HOUR,
        };
        for unit in [MINUTE, SECOND] {
            if self.eat(":") {
                offset += sixtieths(self.number()?.0, unit);
            }
        }
        Some(if west { -offset } else { offset })
    }
}

/// The digits after a second's point. PostgreSQL reads them as a float, which decides how a half rounds.
pub(crate) fn fraction_micros(digits: &str) -> Option<i64> {
    Some((format!("0.{digits}").parse::<f64>().ok()? * SECOND as f64).round_ties_even() as i64)
}

pub(crate) fn write_date(days: i64, out: &mut Vec<u8>) {
    let era = write_day(days, out);
    out.extend_from_slice(era.as_bytes());
}

/// `separator` comes before the time, and `zone` after it.
pub(crate) fn write_timestamp(micros: i64, separator: u8, zone: &str, out: &mut Vec<u8>) {
    let era = write_day(micros.div_euclid(DAY), out);
    out.push(separator);
    write_time(micros.rem_euclid(DAY) as u64, out);
    out.extend_from_slice(zone.as_bytes());
    out.extend_from_slice(era.as_bytes());
}

/// Returns the era's suffix, which comes after all else.
fn write_day(days: i64, out: &mut Vec<u8>) -> &'static str {
    let Civil { year, month, day } = Civil::from_days(days);
    let (year, era) = if year > 0 { (year, "") } else { (1 - year, " BC") };
    write_padded(year as u64, 4, out);
    for field in [month, day] {
        out.push(b'-');
        write_padded(field as u64, 2, out);
    }
    era
}

pub(crate) fn write_time(micros: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    write_padded(seconds / 3600, 2, out);
    for field in [seconds / 60 % 60, seconds % 60] {
        out.push(b':');
        write_padded(field, 2, out);
    }
    if fraction > 0 {
        write!(out, ".{fraction:06}").expect("a vector takes any write");
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

fn write_padded(number: u64, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.resize(out.len() + width.saturating_sub(digits.len()), b'0');
    out.extend_from_slice(digits.as_bytes());
}
