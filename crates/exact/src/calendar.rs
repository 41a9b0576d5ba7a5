//! The proleptic Gregorian calendar in UTC. Years are astronomical: year 0 is 1 BC.

use std::ops::RangeInclusive;

use crate::{Code, Error, Interval, Numeric, Result, Type};

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

/// PostgreSQL's dates.
pub(crate) const DATES: RangeInclusive<i64> = Civil::new(-4713, 11, 24).days()..=Civil::new(5_874_897, 12, 31).days();
/// PostgreSQL's timestamps, but for the last thirty years: it counts from 2000, and Arrow from 1970.
pub(crate) const TIMESTAMPS: RangeInclusive<i64> = *DATES.start() * DAY..=Civil::new(294_247, 1, 1).days() * DAY - 1;

pub(crate) const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];

/// Days in 400 years, after which the calendar repeats.
const ERA: i64 = 146_097;
/// Days from the first of March in year 0 to 1970.
const EPOCH: i64 = 719_468;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

// Both conversions are Howard Hinnant's. Their years start in March, so that a leap day comes last.
impl Civil {
    pub const fn new(year: i64, month: i64, day: i64) -> Civil {
        Civil { year, month, day }
    }

    #[inline]
    pub fn from_days(days: i64) -> Civil {
        let (era, in_era) = ((days + EPOCH).div_euclid(ERA), (days + EPOCH).rem_euclid(ERA) as u32);
        let year = (in_era - in_era / 1460 + in_era / 36_524 - in_era / 146_096) / 365;
        let in_year = in_era - (365 * year + year / 4 - year / 100);
        let from_march = (5 * in_year + 2) / 153;
        let month = if from_march < 10 { from_march + 3 } else { from_march - 9 };
        let day = in_year - (153 * from_march + 2) / 5 + 1;
        Civil::new(era * 400 + i64::from(year) + i64::from(month <= 2), month.into(), day.into())
    }

    /// Days since 1970.
    #[inline]
    pub const fn days(self) -> i64 {
        let (year, from_march) =
            if self.month <= 2 { (self.year - 1, self.month + 9) } else { (self.year, self.month - 3) };
        let (era, year) = (year.div_euclid(400), year.rem_euclid(400));
        era * ERA + year * 365 + year / 4 - year / 100 + (153 * from_march + 2) / 5 + self.day - 1 - EPOCH
    }

    fn month_length(self) -> i64 {
        match self.month {
            2 => 28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0)),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    pub fn exists(self) -> bool {
        (1..=12).contains(&self.month) && (1..=self.month_length()).contains(&self.day)
    }
}

/// The year as people count it, with BC negative and no year 0.
fn counted(year: i64) -> i64 {
    if year > 0 { year } else { year - 1 }
}

pub(crate) fn date(days: i64) -> Result<i32> {
    if DATES.contains(&days) { Ok(days as i32) } else { Err(Error::new(Code::DATETIME_OVERFLOW, "date out of range")) }
}

pub(crate) fn timestamp(micros: i128) -> Result<i64> {
    (i64::try_from(micros).ok().filter(|micros| TIMESTAMPS.contains(micros)))
        .ok_or_else(|| Error::new(Code::DATETIME_OVERFLOW, "timestamp out of range"))
}

pub(crate) fn midnight(days: i64) -> i128 {
    i128::from(days) * i128::from(DAY)
}

/// Months first, keeping to the end of a shorter month; then days; then time. Each step must stay in range.
pub(crate) fn add_interval(micros: i64, interval: Interval) -> Result<i64> {
    let start = Civil::from_days(micros.div_euclid(DAY));
    let months = start.year * 12 + start.month - 1 + i64::from(interval.months);
    let month = Civil::new(months.div_euclid(12), months.rem_euclid(12) + 1, 1);
    let day = Civil { day: start.day.min(month.month_length()), ..month };
    let micros = timestamp(midnight(day.days()) + i128::from(micros.rem_euclid(DAY)))?;
    let micros = timestamp(i128::from(micros) + midnight(interval.days.into()))?;
    timestamp(i128::from(micros) + i128::from(interval.micros))
}

/// Field by field. Days that have to be borrowed are those of the earlier moment's month.
pub(crate) fn age(later: i64, earlier: i64) -> Interval {
    if later < earlier {
        let Interval { months, days, micros } = age(earlier, later);
        return Interval { months: -months, days: -days, micros: -micros };
    }
    let [to, from] = [later, earlier].map(|micros| Civil::from_days(micros.div_euclid(DAY)));
    let micros = later.rem_euclid(DAY) - earlier.rem_euclid(DAY);
    let days = to.day - from.day + micros.div_euclid(DAY);
    let borrowed = i64::from(days < 0);
    let months = (to.year - from.year) * 12 + to.month - from.month - borrowed;
    Interval {
        months: months as i32,
        days: (days + borrowed * from.month_length()) as i32,
        micros: micros.rem_euclid(DAY),
    }
}

/// The last moment up to `micros` that is a whole number of strides from `origin`.
pub(crate) fn bin(stride: Interval, micros: i64, origin: i64) -> Result<i64> {
    let out_of_range = |problem| Err(Error::new(Code::DATETIME_OVERFLOW, problem));
    match (i64::try_from(stride.span()), micros.checked_sub(origin)) {
        _ if stride.months != 0 => Err(Error::unsupported("binning by an interval with months or years")),
        (Ok(..=0), _) => out_of_range("stride must be greater than zero"),
        (Ok(stride), Some(offset)) => timestamp(i128::from(micros) - i128::from(offset.rem_euclid(stride))),
        _ => out_of_range("interval out of range"),
    }
}

/// A unit of time, or a field for `extract`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Epoch,
}

impl Unit {
    pub fn named(name: &str) -> Option<Unit> {
        Some(match name.to_ascii_lowercase().as_str() {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => Unit::Microsecond,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => Unit::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Unit::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Unit::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Unit::Hour,
            "day" | "days" | "d" => Unit::Day,
            "week" | "weeks" | "w" => Unit::Week,
            "month" | "months" | "mon" | "mons" => Unit::Month,
            "quarter" | "qtr" => Unit::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Unit::Year,
            "decade" | "decades" | "dec" | "decs" => Unit::Decade,
            "century" | "centuries" | "c" | "cent" => Unit::Century,
            "millennium" | "millennia" | "mil" | "mils" => Unit::Millennium,
            "dow" => Unit::DayOfWeek,
            "isodow" => Unit::IsoDayOfWeek,
            "doy" => Unit::DayOfYear,
            "isoyear" => Unit::IsoYear,
            "epoch" => Unit::Epoch,
            _ => return None,
        })
    }

    /// The unit, if `date_trunc` takes it.
    pub fn to_truncate(name: &str, ty: Type) -> Result<Unit> {
        Unit::named(name).filter(|unit| *unit <= Unit::Millennium).ok_or_else(|| unrecognized(name, ty))
    }

    /// The field, if `extract` takes it from this type.
    pub fn to_extract(name: &str, ty: Type) -> Result<Unit> {
        let unit = Unit::named(name).ok_or_else(|| unrecognized(name, ty))?;
        let lacking = match ty {
            Type::Date => unit < Unit::Day,
            Type::Time => (Unit::Day..Unit::Epoch).contains(&unit),
            Type::Interval => unit == Unit::Week || (Unit::DayOfWeek..Unit::Epoch).contains(&unit),
            _ => false,
        };
        if lacking { Err(Error::unsupported(format_args!("unit \"{name}\" for type {ty}"))) } else { Ok(unit) }
    }

    /// Its length in microseconds, if it is shorter than a day.
    pub fn micros(self) -> Option<i64> {
        [1, 1000, SECOND, MINUTE, HOUR].get(self as usize).copied()
    }

    /// The places that `extract` gives to this field.
    pub fn scale(self, ty: Type) -> u16 {
        match self {
            Unit::Millisecond => 3,
            Unit::Second => 6,
            Unit::Epoch if ty != Type::Date => 6,
            _ => 0,
        }
    }

    /// The first day of the unit that holds this day.
    #[inline]
    pub fn first_day(self, days: i64) -> i64 {
        let Civil { year, month, day } = Civil::from_days(days);
        let january = |year| Civil::new(year, 1, 1).days();
        match self {
            Unit::Week => days - (days + 3).rem_euclid(7),
            Unit::Month => days - day + 1,
            Unit::Quarter => Civil::new(year, (month - 1) / 3 * 3 + 1, 1).days(),
            Unit::Year => january(year),
            Unit::Decade => january(year.div_euclid(10) * 10),
            Unit::Century => january((year - 1).div_euclid(100) * 100 + 1),
            Unit::Millennium => january((year - 1).div_euclid(1000) * 1000 + 1),
            _ => days,
        }
    }

    pub fn truncate(self, micros: i64) -> Result<i64> {
        match self.micros() {
            Some(length) => Ok(micros - micros.rem_euclid(length)),
            None => timestamp(midnight(self.first_day(micros.div_euclid(DAY)))),
        }
    }

    /// This field of a date.
    #[inline]
    pub fn of_day(self, days: i64) -> i64 {
        let Civil { year, month, day } = Civil::from_days(days);
        // An ISO week belongs to the year that holds its Thursday.
        let thursday = days - (days + 3).rem_euclid(7) + 3;
        match self {
            Unit::Week => (thursday - Unit::Year.first_day(thursday)) / 7 + 1,
            Unit::Month => month,
            Unit::Quarter => (month + 2) / 3,
            Unit::Year => counted(year),
            Unit::Decade => year.div_euclid(10),
            Unit::Century => counted((year + 99).div_euclid(100)),
            Unit::Millennium => counted((year + 999).div_euclid(1000)),
            Unit::DayOfWeek => (days + 4).rem_euclid(7),
            Unit::IsoDayOfWeek => (days + 3).rem_euclid(7) + 1,
            Unit::DayOfYear => days - Civil::new(year, 1, 1).days() + 1,
            Unit::IsoYear => counted(Civil::from_days(thursday).year),
            Unit::Epoch => days * (DAY / SECOND),
            _ => day,
        }
    }

    /// The digits of this field of a timestamp.
    #[inline]
    pub fn of_timestamp(self, micros: i64) -> i64 {
        match self {
            Unit::Microsecond | Unit::Millisecond | Unit::Second => micros.rem_euclid(MINUTE),
            Unit::Minute => micros.rem_euclid(HOUR) / MINUTE,
            Unit::Hour => micros.rem_euclid(DAY) / HOUR,
            Unit::Epoch => micros,
            _ => self.of_day(micros.div_euclid(DAY)),
        }
    }

    pub fn of_interval(self, interval: Interval) -> Numeric {
        let (months, days, micros) = (i64::from(interval.months), i64::from(interval.days), interval.micros);
        let digits: i128 = match self {
            Unit::Microsecond | Unit::Millisecond | Unit::Second => (micros % MINUTE).into(),
            Unit::Minute => (micros % HOUR / MINUTE).into(),
            Unit::Hour => (micros / HOUR).into(),
            Unit::Month => (months % 12).into(),
            Unit::Quarter => (months % 12 / 3 + 1).into(),
            Unit::Year => (months / 12).into(),
            Unit::Decade => (months / 120).into(),
            Unit::Century => (months / 1200).into(),
            Unit::Millennium => (months / 12_000).into(),
            // A year has 365.25 days here, and a month 30.
            Unit::Epoch => midnight(months / 12 * 1461 + (months % 12 * 30 + days) * 4) / 4 + i128::from(micros),
            _ => days.into(),
        };
        Numeric::new(digits, self.scale(Type::Interval))
    }
}

fn unrecognized(name: &str, ty: Type) -> Error {
    if name.starts_with("timezone") || name == "julian" {
        return Error::unsupported(format_args!("unit \"{name}\" for type {ty}"));
    }
    Error::new(Code::BAD_ARGUMENT, format!("unit \"{name}\" not recognized for type {ty}"))
}
