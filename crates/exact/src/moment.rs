//! Dates and timestamps as text: ISO 8601 out; in, also month names, and the day or the month first.

use std::io::Write;

use serde::{Deserialize, Serialize};

use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, MONTH_NAMES, SECOND};
use crate::numeric::not_finite;
use crate::zone::{Zone, abbreviations};
use crate::{Code, Dates, Error, Result, Type, Value};

const SET_DATESTYLE: &str =
    "Say which comes first: SET DateStyle = 'ISO, DMY' for the day, or 'ISO, MDY' for the month.";

/// How a date such as 01/04/2026 is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DateOrder {
    /// That of [`Value::parse`].
    #[default]
    MonthFirst,
    DayFirst,
    /// Nobody has said. A date that could have its day first is refused.
    Undeclared,
    /// The session has the day first, and the text may have been written for another. It is refused if that makes a difference.
    Unambiguous,
}

impl DateOrder {
    /// As [`Value::parse`], in this order.
    pub fn read(self, text: &str, ty: Type) -> Result<Value> {
        Dates::from(self).read(text, ty)
    }

    /// Whether the text starts with a date that has another meaning if the day comes first.
    pub fn matters_to(text: &str) -> bool {
        let lower = crate::value::trim(text).to_ascii_lowercase();
        let [month_first, day_first] = [Self::MonthFirst, Self::DayFirst].map(|order| Scanner(&lower).date(order));
        month_first != day_first
    }

    /// Whether the error is for want of an order, and so no fault of the value.
    pub fn is_wanted_by(error: &Error) -> bool {
        error.code == Code::BAD_DATETIME && error.hint.as_deref() == Some(SET_DATESTYLE)
    }
}

/// Days since 1970 for a date, and microseconds for a timestamp. For a time, microseconds since midnight.
pub(crate) fn parse(text: &str, ty: Type, Dates { order, zone: local }: Dates) -> Result<i64> {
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
    let is_a_place = |word: &str| {
        word.starts_with(|c: char| c.is_ascii_lowercase()) && (word.contains('/') || abbreviations::is_of_a_place(word))
    };
    let (moment, place) = match lower.rsplit_once(' ') {
        Some((moment, place)) if is_a_place(place) => (moment.trim_end(), Some(place)),
        _ => (lower.as_str(), None),
    };
    let written = match ty {
        // A date before the time and a zone after it count for nothing.
        Type::Time if moment.contains(':') => Scanner(moment).time_of_day().or_else(|| Scanner(moment).moment(order)),
        Type::Time => None,
        _ => Scanner(moment).moment(order),
    };
    let Some(Written { date, is_in_doubt, time, offset }) =
        written.filter(|written| place.is_none() || written.offset.is_none())
    else {
        let hint = match ty {
            Type::Time => "Write it as 14:30 or 14:30:00.",
            _ => "Write it as 2026-03-01 or 2026-03-01 14:30:00, with any time zone as +01 or Europe/Paris.",
        };
        return Err(
            Error::new(Code::BAD_DATETIME, format!("invalid input syntax for type {ty}: \"{text}\"")).with_hint(hint)
        );
    };
    if is_in_doubt && order == DateOrder::Undeclared {
        let message = format!("DateStyle has not been set, and must tell the day from the month in \"{text}\"");
        return Err(Error::new(Code::BAD_DATETIME, message).with_hint(SET_DATESTYLE));
    }
    let Some((date, time)) = date.filter(|date| date.exists()).zip(time) else {
        let error = Error::new(Code::DATETIME_OVERFLOW, format!("date/time field value out of range: \"{text}\""));
        return Err(if DateOrder::matters_to(text) { error.with_hint(SET_DATESTYLE) } else { error });
    };
    let place = place.map(|word| abbreviations::place(word, date.year).unwrap_or(word));
    let zone = place.map(Zone::named).transpose()?;
    if offset.is_some_and(|offset| offset.abs() >= 16 * HOUR) {
        return Err(Error::new(Code::new(b"22009"), format!("time zone displacement out of range: \"{text}\"")));
    }
    let clock = calendar::midnight(date.days()) + i128::from(time);
    match (ty, zone) {
        (Type::Date, _) => calendar::date(date.days()).map(i64::from),
        (Type::Time, _) => Ok(time),
        (Type::Timestamp, _) => calendar::timestamp(clock),
        (_, Some(zone)) => zone.instant_of(calendar::timestamp(clock)?),
        (_, None) if let Some(offset) = offset => calendar::timestamp(clock - i128::from(offset)),
        (_, None) => local.instant_of(calendar::timestamp(clock)?),
    }
}

/// The microseconds that an offset such as `+05:30` is ahead of UTC.
pub(crate) fn fixed_offset(text: &str) -> Option<i64> {
    let lower = text.to_ascii_lowercase();
    let mut scanner = Scanner(&lower);
    scanner.offset().filter(|offset| scanner.0.is_empty() && offset.abs() < DAY)
}

#[derive(PartialEq)]
struct WrittenDate {
    /// With its count of digits.
    year: (i64, usize),
    month: i64,
    day: i64,
    /// Whether its writer may have meant another date.
    is_in_doubt: bool,
}

struct Written {
    /// None in year 0, which nobody lived in.
    date: Option<Civil>,
    is_in_doubt: bool,
    /// Microseconds since midnight. None if no clock shows it.
    time: Option<i64>,
    offset: Option<i64>,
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
        // `amt` is a zone, and no morning.
        let starts_a_zone = || abbreviations::offset(Scanner(self.0).run(|c| c.is_ascii_lowercase())).is_some();
        self.0.starts_with(word) && !starts_a_zone() && self.eat(word)
    }

    /// A number, and how many digits it has.
    fn number(&mut self) -> Option<(i64, usize)> {
        let digits = self.run(|c| c.is_ascii_digit());
        Some((digits.parse().ok().filter(|_| digits.len() <= MAX_FIELD_DIGITS)?, digits.len()))
    }

    fn date(&mut self, order: DateOrder) -> Option<WrittenDate> {
        let certain = |year, month, day| Some(WrittenDate { year, month, day, is_in_doubt: false });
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
                return certain((packed / 10_000, 4), packed / 100 % 100, packed % 100);
            }
        }
        match (&numbers[..], named) {
            (&[year @ (_, 3..), (month, ..=2), (day, _)], None) => certain(year, month, day),
            (&[(first, digits), (second, _), year], None) => {
                let is_day_first = order == DateOrder::DayFirst && digits <= 2;
                let (month, day) = if is_day_first { (second, first) } else { (first, second) };
                // A year of two digits could also be the first number.
                Some(WrittenDate {
                    year,
                    month,
                    day,
                    is_in_doubt: (1..=12).contains(&day) && (day != month || year.1 <= 2),
                })
            }
            (&[year @ (_, 3..), (day, _)] | &[(day, _), year], Some(month)) => certain(year, month, day),
            _ => None,
        }
    }

    /// Reads [`Written::time`].
    fn clock(&mut self) -> Option<Option<i64>> {
        let (mut hour, minute) = (self.number()?.0, self.eat(":").then(|| self.number())??.0);
        let (mut second, mut fraction) = (0, 0);
        if self.eat(":") {
            second = self.number()?.0;
            if self.eat(".") {
                fraction = fraction_micros(self.run(|c| c.is_ascii_digit()))?;
            }
        }
        let afternoon = self.eat_word("pm");
        if afternoon || self.eat_word("am") {
            // Past 12 it is out of range, as 25 is.
            hour = if hour > 12 { 25 } else { hour % 12 + 12 * i64::from(afternoon) };
        }
        let time = hour * HOUR + minute * MINUTE + second * SECOND + fraction;
        Some((minute < 60 && second <= 60 && time <= DAY).then_some(time))
    }

    fn time_of_day(mut self) -> Option<Written> {
        let (time, offset) = (self.clock()?, Some(self.zone()?));
        self.0.is_empty().then(|| Written { date: Some(Civil::new(1970, 1, 1)), is_in_doubt: false, time, offset })
    }

    fn moment(mut self, order: DateOrder) -> Option<Written> {
        let WrittenDate { year: (year, year_digits), month, day, is_in_doubt } = self.date(order)?;
        // A time that a hyphen joins to its date would pass for an offset.
        if self.0.starts_with('-') {
            return None;
        }
        let has_time = self.eat_word("t") || self.0.starts_with(|c: char| c.is_ascii_digit());
        let time = if has_time { self.clock()? } else { Some(0) };
        let early_era = self.eat_word("bc");
        let left = self.0.trim_start().len();
        let offset = Some(self.zone()?).filter(|_| self.0.len() < left);
        let before_christ = early_era || self.eat_word("bc");
        self.eat_word("ad");
        let year = match year {
            _ if year_digits <= 2 && !before_christ => year + if year < 70 { 2000 } else { 1900 },
            _ => year,
        };
        let date = (year != 0).then(|| Civil::new(if before_christ { 1 - year } else { year }, month, day));
        self.0.is_empty().then_some(Written { date, is_in_doubt, time, offset })
    }

    /// An offset, or an abbreviation that stands for one.
    fn zone(&mut self) -> Option<i64> {
        let mut ahead = Scanner(self.0.trim_start_matches(' '));
        let word = Some(ahead.run(|c| c.is_ascii_lowercase())).filter(|word| !["utc", "gmt"].contains(word));
        let Some(offset) = word.and_then(abbreviations::offset) else { return self.offset() };
        *self = ahead;
        Some(offset)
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
