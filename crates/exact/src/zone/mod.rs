//! Time zones by name.
//!
//! Governments change their clocks at a few months' notice, so the rules are an input of a query, like its tables.
//! A process has one edition of the IANA's database for as long as it runs (`database`). Whatever was computed under one
//! edition and goes on under another says which rules it took, zone by zone (`rules`). That is a stage on its way to
//! another node, or a capture. So a new edition disturbs only what reads a zone that has changed.

pub(crate) mod abbreviations;
mod database;
mod rules;
mod setting;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset};

pub use self::database::{ZoneEdition, load_zones};
pub use self::rules::ZoneRules;
pub use self::setting::TimeZone;
pub(crate) use self::setting::offset_text;
use crate::calendar::{self, Civil, DAY, SECOND};
use crate::{Code, Error, Result};

/// From here on every zone repeats one rule, year after year.
const ONLY_REPEATS_FROM: i64 = Civil::new(2100, 1, 1).days() * DAY;
/// After 400 years the days of the week fall alike again.
const CALENDAR_CYCLE: i64 = 146_097 * DAY;
/// Within 28 years a date has fallen on each day of the week, so two yearly rules that differ have shown it.
const WEEKDAY_CYCLE: i64 = 28 * 366 * DAY;

pub(crate) struct Zone {
    name: String,
    clocks: jiff::tz::TimeZone,
    fingerprint: OnceLock<u64>,
    /// Whether the cluster has later rules for it.
    is_superseded: AtomicBool,
}

impl Zone {
    fn new(name: &str, tzif: &[u8]) -> Result<Zone, jiff::Error> {
        let clocks = jiff::tz::TimeZone::tzif(name, tzif)?;
        Ok(Zone { name: name.into(), clocks, fingerprint: OnceLock::new(), is_superseded: AtomicBool::new(false) })
    }

    /// Abbreviations are refused: to PostgreSQL `CET` is a fixed offset, and to the database a zone with a summer time.
    pub fn named(name: &str) -> Result<&'static Zone> {
        if !name.contains('/') && !["utc", "gmt"].iter().any(|plain| plain.eq_ignore_ascii_case(name)) {
            return Err(Error::unsupported(format_args!("the time zone \"{name}\""))
                .with_hint("Name a place, as in 'Europe/Paris', or a fixed offset, as in 'Etc/GMT+5'."));
        }
        let unknown = || Error::new(Code::BAD_ARGUMENT, format!("time zone \"{name}\" not recognized"));
        let zone = database::ours().zone(name).ok_or_else(unknown)?;
        zone.check_is_latest()?;
        rules::note_consulted(zone);
        Ok(zone)
    }

    fn check_is_latest(&self) -> Result<()> {
        if self.is_superseded.load(Ordering::Relaxed) {
            return Err(rules::nodes_disagree(&format!("the time zone {}", self.name)));
        }
        Ok(())
    }

    /// What its clocks show at an instant.
    pub fn clock_at(&self, instant: i64) -> Result<i64> {
        calendar::timestamp(i128::from(instant) + i128::from(self.offset_at(instant)))
    }

    pub fn offset_at(&self, instant: i64) -> i64 {
        micros(self.clocks.to_offset(within_database(instant))) as i64
    }

    /// When its clocks show a time. Of two such instants it is the later; a time that was skipped is read by the old clock.
    pub fn instant_of(&self, clock: i64) -> Result<i64> {
        let shown = Offset::UTC.to_datetime(within_database(clock));
        let offset = match self.clocks.to_ambiguous_timestamp(shown).offset() {
            AmbiguousOffset::Unambiguous { offset } => offset,
            AmbiguousOffset::Gap { before, .. } => before,
            AmbiguousOffset::Fold { after, .. } => after,
        };
        calendar::timestamp(i128::from(clock) - micros(offset))
    }

    /// A hash of its name and of every change of its offset, however the database spells those. It is stored, and so
    /// must never be computed otherwise.
    fn fingerprint(&self) -> u64 {
        *self.fingerprint.get_or_init(|| {
            let mut offset = self.clocks.to_offset(Timestamp::MIN);
            let mut bytes = [self.name.as_bytes(), &offset.seconds().to_le_bytes()].concat();
            let last_second = (ONLY_REPEATS_FROM + WEEKDAY_CYCLE) / SECOND;
            let changes = self.clocks.following(Timestamp::MIN);
            for change in changes.take_while(|change| change.timestamp().as_second() < last_second) {
                if std::mem::replace(&mut offset, change.offset()) != offset {
                    bytes.extend(change.timestamp().as_second().to_le_bytes());
                    bytes.extend(offset.seconds().to_le_bytes());
                }
            }
            hash(&bytes)
        })
    }
}

fn hash(bytes: &[u8]) -> u64 {
    u128::from_le_bytes(md5::compute(bytes).0) as u64
}

fn micros(offset: Offset) -> i128 {
    i128::from(offset.seconds()) * i128::from(SECOND)
}

/// The moment, or if that is late, the same one in an earlier year whose days of the week fall alike.
fn within_database(micros: i64) -> Timestamp {
    let cycles = (micros.max(ONLY_REPEATS_FROM) - ONLY_REPEATS_FROM) / CALENDAR_CYCLE;
    Timestamp::from_second((micros - cycles * CALENDAR_CYCLE).div_euclid(SECOND))
        .expect("jiff's years start before PostgreSQL's")
}
