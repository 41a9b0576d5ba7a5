//! The time zone of a session, or of what a session has stored.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use super::{Zone, database, rules};
use crate::calendar::{self, SECOND};
use crate::{Code, Error, Result};

/// The database's names for UTC, also after `Etc/`.
const NAMES_OF_UTC: [&str; 10] = ["utc", "uct", "gmt", "gmt0", "gmt+0", "gmt-0", "greenwich", "universal", "zulu", "z"];
/// As in PostgreSQL, an offset is less than a week.
const OFFSET_SECONDS_END: i32 = 168 * 3600;

/// The names that nodes with a later edition have stored, and ours lacks. Their records can be read, and such a zone is refused when it is used.
static UNKNOWN: Mutex<Vec<String>> = Mutex::new(vec![]);

/// The clocks that a `timestamptz` is read from and shown on.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct TimeZone(Clocks);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Clocks {
    /// So many seconds ahead of UTC.
    Fixed(i32),
    /// By its place in this process's database.
    Named(u32),
    /// By its place in [`UNKNOWN`].
    Unknown(u32),
}

impl TimeZone {
    pub const UTC: TimeZone = TimeZone(Clocks::Fixed(0));

    /// What `SET TIME ZONE` takes: hours ahead of UTC, a name of the IANA's, or an offset behind UTC in POSIX's form, as in `GMT-05:30`.
    pub fn parse(text: &str) -> Result<TimeZone> {
        let lower = text.trim().to_ascii_lowercase();
        if NAMES_OF_UTC.contains(&lower.trim_start_matches("etc/")) {
            return Ok(TimeZone::UTC);
        } else if let Some(place) = database::ours().place_of(&lower) {
            return Ok(TimeZone(Clocks::Named(place as u32)));
        }
        let hours = lower.parse::<f64>().ok().filter(|hours| hours.is_finite());
        let ahead =
            hours.map(|hours| (hours * 3600.0).round() as i32).or_else(|| seconds_behind(&lower).map(|behind| -behind));
        let ahead = ahead.filter(|ahead| ahead.unsigned_abs() < OFFSET_SECONDS_END as u32).ok_or_else(|| {
            Error::new(Code::BAD_ARGUMENT, format!("invalid value for parameter \"TimeZone\": \"{text}\""))
                .with_hint("Name a place, as in 'Europe/Paris', or give the hours ahead of UTC, as in -5.")
        })?;
        Ok(TimeZone(Clocks::Fixed(ahead)))
    }

    pub fn is_utc(&self) -> bool {
        *self == TimeZone::UTC
    }

    /// Its rules, unless it is a fixed offset.
    pub(super) fn rules(self) -> Option<&'static Zone> {
        if let Clocks::Named(place) = self.0 { Some(&database::ours().zones()[place as usize]) } else { None }
    }

    /// The same for computing with them.
    fn consulted(self) -> Result<&'static Zone> {
        let zone = self.rules().ok_or_else(|| rules::nodes_disagree(&format!("the time zone {self}")))?;
        zone.check_is_latest()?;
        rules::note_consulted(zone);
        Ok(zone)
    }

    /// The microseconds that its clocks are ahead of UTC at an instant.
    pub(crate) fn offset_at(self, instant: i64) -> Result<i64> {
        match self.0 {
            Clocks::Fixed(seconds) => Ok(i64::from(seconds) * SECOND),
            _ => Ok(self.consulted()?.offset_at(instant)),
        }
    }

    /// What its clocks show at an instant. That may lie a little outside the range of a `timestamp`.
    pub(crate) fn clock_at(self, instant: i64) -> Result<i64> {
        Ok(instant + self.offset_at(instant)?)
    }

    /// As [`Zone::instant_of`].
    pub(crate) fn instant_of(self, clock: i64) -> Result<i64> {
        match self.0 {
            Clocks::Fixed(seconds) => calendar::timestamp(i128::from(clock) - i128::from(seconds) * i128::from(SECOND)),
            _ => self.consulted()?.instant_of(clock),
        }
    }
}

/// A label, in letters or in angle brackets, and then `[+-]h[:m[:s]]`.
fn seconds_behind(posix: &str) -> Option<i32> {
    let offset = match posix.strip_prefix('<') {
        Some(labelled) => labelled.split_once('>')?.1,
        None => posix.trim_start_matches(|c: char| c.is_ascii_alphabetic()),
    };
    let (sign, unsigned) =
        offset.strip_prefix('-').map_or((1, offset.strip_prefix('+').unwrap_or(offset)), |it| (-1, it));
    let mut parts = unsigned.split(':');
    let mut seconds = 0;
    for ((unit, end), part) in [(3600, 168), (60, 60), (1, 60)].into_iter().zip(parts.by_ref()) {
        let count = part.parse::<u8>().ok().filter(|count| *count < end && !part.starts_with('+'))?;
        seconds += unit * i32::from(count);
    }
    parts.next().is_none().then_some(sign * seconds)
}

/// As a `timestamptz` ends: `+01`, `-03:30` or `+00:09:21`.
pub(crate) fn offset_text(micros: i64) -> String {
    let (sign, seconds) = (if micros < 0 { '-' } else { '+' }, micros.abs() / SECOND);
    match (seconds / 3600, seconds / 60 % 60, seconds % 60) {
        (hours, 0, 0) => format!("{sign}{hours:02}"),
        (hours, minutes, 0) => format!("{sign}{hours:02}:{minutes:02}"),
        (hours, minutes, seconds) => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
    }
}

impl Default for TimeZone {
    fn default() -> TimeZone {
        TimeZone::UTC
    }
}

/// As PostgreSQL shows it, and [`TimeZone::parse`] reads it back.
impl fmt::Display for TimeZone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Clocks::Fixed(0) => f.write_str("UTC"),
            Clocks::Fixed(ahead) => {
                let micros = i64::from(ahead) * SECOND;
                write!(f, "<{}>{}", offset_text(micros), offset_text(-micros))
            }
            Clocks::Named(place) => f.write_str(&database::ours().zones()[place as usize].name),
            Clocks::Unknown(place) => f.write_str(&UNKNOWN.lock().expect("nothing panics with it")[place as usize]),
        }
    }
}

impl From<TimeZone> for String {
    fn from(zone: TimeZone) -> String {
        zone.to_string()
    }
}

impl From<String> for TimeZone {
    fn from(name: String) -> TimeZone {
        TimeZone::parse(&name).unwrap_or_else(|_| {
            let mut unknown = UNKNOWN.lock().expect("nothing panics with it");
            let place = unknown.iter().position(|known| *known == name).unwrap_or(unknown.len());
            if place == unknown.len() {
                unknown.push(name);
            }
            TimeZone(Clocks::Unknown(place as u32))
        })
    }
}

/// By its name, since its place differs between editions.
impl Hash for TimeZone {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self.0 {
            Clocks::Fixed(seconds) => seconds.hash(state),
            _ => self.to_string().hash(state),
        }
    }
}

impl fmt::Debug for TimeZone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_zone_that_this_edition_lacks_is_kept_and_refused() {
        let zone = TimeZone::from("Europe/Atlantis".to_owned());
        assert_eq!(String::from(zone), "Europe/Atlantis");
        assert_eq!(zone.offset_at(0).unwrap_err().code.as_str(), "55000");
    }
}
