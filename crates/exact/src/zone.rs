//! `AT TIME ZONE`, by the IANA's database as it was when the program was built.

use chrono::{DateTime, NaiveDateTime, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz};

use crate::calendar::{self, Civil, DAY, SECOND};
use crate::{Code, Error, Result};

/// The last years for which the database spells out the changes of clocks. Each day of the week is a first of March in one.
const LAST_YEARS: std::ops::RangeInclusive<i64> = 2088..=2099;

#[derive(Clone, Copy)]
pub(crate) struct Zone(Tz);

impl Zone {
    /// Abbreviations are refused: to PostgreSQL `CET` is a fixed offset, and to the database a zone with a summer time.
    pub fn named(name: &str) -> Result<Zone> {
        if !name.contains('/') && !["utc", "gmt"].iter().any(|plain| plain.eq_ignore_ascii_case(name)) {
            return Err(Error::unsupported(format_args!("the time zone \"{name}\""))
                .with_hint("Name a place, as in 'Europe/Paris', or a fixed offset, as in 'Etc/GMT+5'."));
        }
        let in_any_case = || TZ_VARIANTS.iter().copied().find(|zone| zone.name().eq_ignore_ascii_case(name));
        let unknown = || Error::new(Code::BAD_ARGUMENT, format!("time zone \"{name}\" not recognized"));
        name.parse().ok().or_else(in_any_case).map(Zone).ok_or_else(unknown)
    }

    /// What its clocks show at an instant.
    pub fn clock_at(self, instant: i64) -> Result<i64> {
        calendar::timestamp(i128::from(instant) + self.offset_at(instant))
    }

    /// When its clocks show a time. Of two such instants it is the later; a time that was skipped is read by the old clock.
    pub fn instant_of(self, clock: i64) -> Result<i64> {
        let shown = self.0.offset_from_local_datetime(&within_database(clock)).latest();
        let offset = shown.map_or_else(|| self.offset_at(clock - DAY), micros);
        calendar::timestamp(i128::from(clock) - offset)
    }

    fn offset_at(self, instant: i64) -> i128 {
        micros(self.0.offset_from_utc_datetime(&within_database(instant)))
    }
}

fn micros(offset: impl Offset) -> i128 {
    i128::from(offset.fix().local_minus_utc()) * i128::from(SECOND)
}

/// The moment, or if that is too late, the same one in a year whose days of the week fall alike.
fn within_database(micros: i64) -> NaiveDateTime {
    let year = Civil::from_days(micros.div_euclid(DAY)).year;
    let mut shifts = LAST_YEARS.map(|earlier| Civil::new(year, 3, 1).days() - Civil::new(earlier, 3, 1).days());
    let days = shifts.find(|days| year > *LAST_YEARS.end() && days % 7 == 0).unwrap_or(0);
    let moment = DateTime::from_timestamp((micros - days * DAY).div_euclid(SECOND), 0);
    moment.expect("chrono's years start before PostgreSQL's").naive_utc()
}
