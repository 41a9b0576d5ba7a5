//! What `SET` changes and `SHOW` shows.
//!
//! Drivers set many things when they connect. A setting is accepted if we honour it or if it cannot change an answer.
//! One that would change how values are read or printed is honoured, or else fixed, and any other value for it is refused.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use exact::{Code, DateOrder, Dates, Error, Result, TimeZone};
use serde::{Deserialize, Serialize};

/// Names with a dot are the client's own, as in PostgreSQL. This many may be set at once.
const MAX_SETTINGS: usize = 256;
const MAX_VALUE_BYTES: usize = 4096;

/// Of these, each transaction has its own value, which starts as that of `default_` and the same name.
pub const TRANSACTION_MODES: [&str; 3] = ["transaction_deferrable", "transaction_isolation", "transaction_read_only"];

/// In rising order.
const MESSAGE_LEVELS: &[&str] =
    &["debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning", "error"];
/// All read one snapshot, which is more than the last two promise.
const ISOLATION_LEVELS: &[&str] = &["serializable", "repeatable read", "read committed", "read uncommitted"];

const DAY_FIRST: &str = "ISO, DMY";

/// What a scenario does about a level that would suit it better than those which its capture has committed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LevelCache {
    Off,
    /// It reads one that is cached, or has it made for the next.
    On,
    Wait,
}

enum Accepts {
    Anything,
    /// Only these values, without case.
    OneOf(&'static [&'static str]),
    /// A list of schemas, but none whose relations have to be named in full.
    SearchPath,
    /// Only these other spellings of the default, without case or spaces.
    Only(&'static [&'static str]),
    /// `ISO`, an order of day and month, or both. It counts as changed only once an order has been given.
    DateStyle,
    TimeZone,
    Milliseconds,
    Bytes,
    Count,
    Switch,
    Nothing,
}

const KNOWN: &[(&str, &str, Accepts)] = &[
    ("application_name", "", Accepts::Anything),
    ("bytea_output", "hex", Accepts::OneOf(&["hex", "escape"])),
    // Off, since only the operator knows a fair size; a capture is then bound by what the disks can spare. Set it where
    // analysts share disks, so that a large capture fails early. No gain was measured. See
    // journal/bugs/temporary_table_fills_the_disk.md.
    ("capture_budget", "0", Accepts::Bytes),
    // Off, scenarios scan their terms, as they do wherever a circuit is missing.
    ("circuits", "on", Accepts::Switch),
    ("client_encoding", "UTF8", Accepts::Only(&["utf8", "utf-8", "unicode", "sql_ascii"])),
    ("client_min_messages", "notice", Accepts::OneOf(MESSAGE_LEVELS)),
    // On, a notice tells how many rows each statement of a scenario changes. Off, since that takes a scan of the table,
    // for a scenario that may take a millisecond. Turn it on to see that a WHERE picks the rows that were meant.
    // Neither gain nor cost was measured. See journal/questions.md.
    ("count_changes", "off", Accepts::Switch),
    ("datestyle", "ISO, MDY", Accepts::DateStyle),
    ("default_table_access_method", "heap", Accepts::Only(&["heap"])),
    // This, `transaction_deferrable`, `jit` and `lock_timeout` are off and gain nothing: they are accepted because
    // drivers set them, and change no statement. There is never a reason to turn them on, and they have no journal
    // entry.
    ("default_transaction_deferrable", "off", Accepts::Switch),
    ("default_transaction_isolation", "read committed", Accepts::OneOf(ISOLATION_LEVELS)),
    // On, writes are refused; `transaction_read_only` does so for one transaction. Off, as in PostgreSQL. Turn it on
    // for a client that must change nothing. No gain in speed was measured. See
    // journal/bugs/read_only_transaction_gets_40001.md.
    ("default_transaction_read_only", "off", Accepts::Switch),
    // All of these print the shortest digits that read back the same. Lower ones would round.
    ("extra_float_digits", "1", Accepts::OneOf(&["1", "2", "3"])),
    ("fast_paths", "on", Accepts::Switch),
    ("gather_limit_rows", "4000000", Accepts::Count),
    // Set, it ends a forgotten transaction, whose snapshot keeps the space of all that was dropped since. Off, as in
    // PostgreSQL, since it also ends a slow client's work. Set it where clients leave transactions open. The space
    // gained was not measured, and it has no journal entry.
    ("idle_in_transaction_session_timeout", "0", Accepts::Milliseconds),
    ("integer_datetimes", "on", Accepts::Nothing),
    ("intervalstyle", "postgres", Accepts::Only(&["postgres"])),
    // Gains nothing: see `default_transaction_deferrable`.
    ("jit", "off", Accepts::Switch),
    ("lc_collate", "C", Accepts::Nothing),
    ("lc_ctype", "C", Accepts::Nothing),
    // With `wait`, a scenario has its level made before it is answered. That is not the default, since making a level takes
    // several times as long as doing without. Use it to warm a node up, and in tests. See journal/level-cache.md.
    ("level_cache", "on", Accepts::OneOf(&["on", "off", "wait"])),
    // Gains nothing: see `default_transaction_deferrable`.
    ("lock_timeout", "0", Accepts::Milliseconds),
    ("long_scan_terms", "500000", Accepts::Count),
    ("max_identifier_length", "63", Accepts::Nothing),
    ("max_index_keys", "32", Accepts::Nothing),
    ("merge_limit_terms", "400000", Accepts::Count),
    ("password_encryption", "scram-sha-256", Accepts::Only(&["scram-sha-256"])),
    ("queue_timeout", "1s", Accepts::Milliseconds),
    ("role", "none", Accepts::Anything),
    ("row_security", "on", Accepts::Switch),
    ("scenario", "", Accepts::Anything),
    ("search_path", "\"$user\", public", Accepts::SearchPath),
    ("server_encoding", "UTF8", Accepts::Nothing),
    ("server_version", "15.0", Accepts::Nothing),
    ("server_version_num", "150000", Accepts::Nothing),
    // Above 1, small tables take the ways of large ones, so tests reach them. Off, since it is slower: with batches of
    // 16 rows, one sort of 6,000 rows took over a minute. Only for tests. The gain was not measured. See
    // journal/fuzzing.md.
    ("shrink_thresholds", "1", Accepts::Count),
    ("standard_conforming_strings", "on", Accepts::Only(&["on", "true"])),
    // Set, it bounds a statement's wait. Off, as in PostgreSQL, since a large capture may rightly take long. Set it
    // where an error is better than a wait of minutes under overload. No gain was measured. See
    // journal/bugs/crowded_query_goes_a_minute_without_a_reply.md.
    ("statement_timeout", "0", Accepts::Milliseconds),
    ("synchronous_commit", "on", Accepts::Anything),
    ("timezone", "UTC", Accepts::TimeZone),
    ("timezone_rules", "", Accepts::Nothing),
    // Gains nothing: see `default_transaction_deferrable`.
    ("transaction_deferrable", "off", Accepts::Switch),
    ("transaction_isolation", "read committed", Accepts::OneOf(ISOLATION_LEVELS)),
    // See `default_transaction_read_only`.
    ("transaction_read_only", "off", Accepts::Switch),
    // With `refuse`, a scenario that the capture does not declare gets `WI001`, and spares a rerun of the query. Off,
    // since a slow answer is as exact. Turn it on where only quick answers will do, or to test a capture's classes. The
    // gain was not measured by itself. See journal/questions.md.
    ("undeclared", "rerun", Accepts::OneOf(&["rerun", "refuse"])),
    ("unreachable_timeout", "10s", Accepts::Milliseconds),
    ("work_mem", "4MB", Accepts::Bytes),
];

const TIME_UNITS: &[(&str, u64)] = &[("ms", 1), ("s", 1000), ("min", 60_000), ("h", 3_600_000), ("d", 86_400_000)];
const COUNT_UNITS: &[(&str, u64)] = &[("k", 1000), ("M", 1_000_000)];
const SIZE_UNITS: &[(&str, u64)] = &[("B", 1), ("kB", 1 << 10), ("MB", 1 << 20), ("GB", 1 << 30), ("TB", 1 << 40)];

/// The settings of which an administrator can give a user a quota, with their units. In each, 0 means no limit.
const LIMITABLE: [(&str, &[(&str, u64)]); 2] = [("capture_budget", SIZE_UNITS), ("statement_timeout", TIME_UNITS)];

/// The most that a user may have of some settings, by name. It is also what they have unless they ask for less.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quotas(BTreeMap<String, String>);

impl Quotas {
    /// Without a value, or with 0, takes the quota away.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        if !LIMITABLE.iter().any(|(limitable, _)| *limitable == name) {
            return Err(Error::unsupported(format_args!("setting {name} for a user"))
                .with_hint("A user can be given a statement_timeout and a capture_budget."));
        }
        let mut checked = Settings::default();
        checked.set(name, value.unwrap_or("0"))?;
        match checked.get(name)? {
            "0" => self.0.remove(name),
            shown => self.0.insert(name.to_owned(), shown.to_owned()),
        };
        Ok(())
    }

    /// The quota of space.
    pub fn bytes(&self) -> Option<u64> {
        amount(self.0.get("capture_budget")?, SIZE_UNITS)
    }

    /// The quota of time.
    pub fn time(&self) -> Option<Duration> {
        amount(self.0.get("statement_timeout")?, TIME_UNITS).map(Duration::from_millis)
    }

    /// The quota, if there is one and the value is above it.
    fn exceeded_by(&self, name: &str, value: &str) -> Option<&str> {
        let quota = self.0.get(name)?;
        let (_, units) = LIMITABLE.iter().find(|(limitable, _)| *limitable == name)?;
        (value == "0" || amount(value, units) > amount(quota, units)).then_some(quota)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// Those of the session's user. They hold over whatever was set before they came.
    pub quotas: Quotas,
    /// Those that differ from the default, by lower-case name.
    changed: BTreeMap<String, String>,
    /// Follows from those, so they change only through [`Settings::changed_mut`].
    parsed: OnceLock<Parsed>,
}

/// The settings that every statement asks for, so that their texts are read once. No quota is in them.
#[derive(Clone, Debug)]
struct Parsed {
    schemas: Vec<String>,
    zone: TimeZone,
    is_read_only: bool,
    is_serializable: bool,
    wants_notices: bool,
    counts_changes: bool,
    circuits: bool,
    fast_paths: bool,
    level_cache: LevelCache,
    idle_timeout_ms: u64,
    queue_timeout_ms: u64,
    unreachable_timeout_ms: u64,
    gather_limit_rows: u64,
    shrink_thresholds: u64,
    merge_limit_terms: u64,
    long_scan_terms: u64,
}

impl Settings {
    fn changed_mut(&mut self) -> &mut BTreeMap<String, String> {
        self.parsed.take();
        &mut self.changed
    }

    fn parsed(&self) -> &Parsed {
        self.parsed.get_or_init(|| Parsed {
            schemas: self.get("search_path").ok().and_then(schemas_in).expect("the value was checked when it was set"),
            zone: self.get("timezone").and_then(TimeZone::parse).expect("the value was checked when it was set"),
            is_read_only: self.get("transaction_read_only") == Ok("on"),
            is_serializable: self.get("transaction_isolation") == Ok("serializable"),
            wants_notices: !matches!(self.get("client_min_messages"), Ok("warning" | "error")),
            counts_changes: self.get("count_changes") == Ok("on"),
            circuits: self.get("circuits") == Ok("on"),
            fast_paths: self.get("fast_paths") == Ok("on"),
            level_cache: match self.get("level_cache") {
                Ok("off") => LevelCache::Off,
                Ok("wait") => LevelCache::Wait,
                _ => LevelCache::On,
            },
            idle_timeout_ms: self.amount("idle_in_transaction_session_timeout", TIME_UNITS),
            queue_timeout_ms: self.amount("queue_timeout", TIME_UNITS),
            unreachable_timeout_ms: self.amount("unreachable_timeout", TIME_UNITS),
            gather_limit_rows: self.amount("gather_limit_rows", COUNT_UNITS),
            shrink_thresholds: self.amount("shrink_thresholds", COUNT_UNITS),
            merge_limit_terms: self.amount("merge_limit_terms", COUNT_UNITS),
            long_scan_terms: self.amount("long_scan_terms", COUNT_UNITS),
        })
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        let name = name.to_ascii_lowercase();
        let value = match self.changed.get(&name) {
            Some(value) => value,
            None if TRANSACTION_MODES.contains(&name.as_str()) => self.get(&format!("default_{name}"))?,
            None if name == "timezone_rules" => exact::ZoneEdition::our_version(),
            None => known(&name)?.0,
        };
        Ok(self.quotas.exceeded_by(&name, value).unwrap_or(value))
    }

    pub fn all(&self) -> impl Iterator<Item = (&str, &str)> {
        KNOWN.iter().map(|(name, default, _)| (*name, self.get(name).unwrap_or(default)))
    }

    /// As `pg_settings` has them: each one's name, its value, and the unit of that if it is a time or a size.
    pub fn in_units(&self) -> impl Iterator<Item = (&'static str, String, Option<&'static str>)> {
        KNOWN.iter().map(|(name, default, accepts)| match accepts {
            Accepts::Milliseconds => (*name, self.amount(name, TIME_UNITS).to_string(), Some("ms")),
            Accepts::Bytes if *name == "work_mem" => {
                (*name, (self.amount(name, SIZE_UNITS) >> 10).to_string(), Some("kB"))
            }
            Accepts::Bytes => (*name, self.amount(name, SIZE_UNITS).to_string(), Some("B")),
            _ => (*name, self.get(name).unwrap_or(default).to_owned(), None),
        })
    }

    /// The names of the client's own that have a value.
    pub fn custom_names(&self) -> impl Iterator<Item = &str> {
        self.changed.keys().map(String::as_str).filter(|name| name.contains('.'))
    }

    /// About what they take.
    pub fn size_bytes(&self) -> usize {
        self.changed.iter().map(|(name, value)| name.len() + value.len() + 2 * size_of::<String>()).sum()
    }

    /// Gives a setting the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Settings) -> Result<()> {
        let name = name.to_ascii_lowercase();
        known_or_custom(&name)?;
        match initial.changed.get(&name) {
            Some(value) => self.changed_mut().insert(name, value.clone()),
            None => self.changed_mut().remove(&name),
        };
        Ok(())
    }

    /// These, but with the search path that `other` has.
    pub fn with_search_path_of(&self, other: &Settings) -> Settings {
        let mut settings = self.clone();
        settings.reset("search_path", other).expect("it is known");
        settings
    }

    /// Makes the transaction's modes those that `other` has now, whatever becomes of their defaults.
    pub fn take_modes_of(&mut self, other: &Settings) {
        for mode in TRANSACTION_MODES {
            self.changed_mut().insert(mode.to_owned(), other.get(mode).expect("it is known").to_owned());
        }
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let name = name.to_ascii_lowercase();
        let (default, accepts) = known_or_custom(&name)?;
        if name.len() + value.len() > MAX_VALUE_BYTES || self.changed.len() >= MAX_SETTINGS {
            return Err(Error::new(Code::LIMIT_EXCEEDED, "the session's settings are too many or too long"));
        }
        let invalid = |units: &[(&str, u64)]| {
            let units: Vec<_> = units.iter().map(|(unit, _)| *unit).collect();
            Error::new(Code::BAD_ARGUMENT, format!("invalid value for parameter \"{name}\": \"{value}\""))
                .with_hint(format!("Valid units for this parameter are {}.", units.join(", ")))
        };
        let refused = |hint: String| Error::unsupported(format_args!("setting {name} to \"{value}\"")).with_hint(hint);
        let lower = value.to_ascii_lowercase();
        let shown = match accepts {
            Accepts::Anything => value.to_owned(),
            Accepts::OneOf(values) if values.contains(&lower.as_str()) => lower,
            Accepts::OneOf(values) => return Err(refused(format!("Available values: {}.", values.join(", ")))),
            Accepts::SearchPath => match schemas_in(value) {
                Some(schemas) if schemas.iter().any(|schema| schema == "whatif" || schema == "information_schema") => {
                    let hint = "Name the relations of whatif and information_schema with their schema.";
                    return Err(refused(hint.into()));
                }
                Some(_) => value.to_owned(),
                None => return Err(invalid(&[]).with_hint("It is a list of names, with commas between them.")),
            },
            Accepts::DateStyle => {
                let words = lower.split(',').map(|word| word.trim_matches([' ', '\'', '"']));
                match words.filter(|word| *word != "iso").collect::<Vec<_>>()[..] {
                    [] => return Ok(()),
                    ["mdy" | "us" | "noneuro" | "noneuropean"] => default.to_owned(),
                    ["dmy" | "euro" | "european"] => DAY_FIRST.to_owned(),
                    _ => return Err(refused(format!("Available values: '{default}' and '{DAY_FIRST}'."))),
                }
            }
            Accepts::TimeZone => match TimeZone::parse(value)?.to_string() {
                // Drivers know an offset such as `GMT-05:30` by the name that they gave it.
                offset if offset.starts_with('<') && value.parse::<f64>().is_err() => value.to_ascii_uppercase(),
                name => name,
            },
            Accepts::Milliseconds => show(amount(value, TIME_UNITS).ok_or_else(|| invalid(TIME_UNITS))?, TIME_UNITS),
            Accepts::Bytes => show(amount(value, SIZE_UNITS).ok_or_else(|| invalid(SIZE_UNITS))?, SIZE_UNITS),
            Accepts::Count => amount(value, COUNT_UNITS).ok_or_else(|| invalid(COUNT_UNITS))?.to_string(),
            Accepts::Switch if matches!(lower.as_str(), "on" | "true" | "yes" | "1") => "on".to_owned(),
            Accepts::Switch if matches!(lower.as_str(), "off" | "false" | "no" | "0") => "off".to_owned(),
            Accepts::Switch => {
                return Err(Error::new(Code::BAD_ARGUMENT, format!("parameter \"{name}\" requires a Boolean value")));
            }
            Accepts::Only(same) if same.contains(&lower.replace([' ', '\''], "").as_str()) => default.to_owned(),
            Accepts::Only(_) => return Err(refused(format!("It is always {default}."))),
            Accepts::Nothing => {
                return Err(Error::new(Code::new(b"55P02"), format!("parameter \"{name}\" cannot be changed")));
            }
        };
        if let Some(quota) = self.quotas.exceeded_by(&name, &shown) {
            return Err(Error::new(Code::NOT_PERMITTED, format!("{name} is limited to {quota} for this user"))
                .with_hint(format!("An administrator can change that: ALTER USER … SET {name} = ….")));
        }
        self.changed_mut().insert(name, shown);
        Ok(())
    }

    /// The role that `SET ROLE` has taken.
    pub fn role(&self) -> Option<&str> {
        self.changed.get("role").map(String::as_str).filter(|name| *name != "none")
    }

    /// The named scenario under which captures are asked.
    pub fn scenario(&self) -> Option<&str> {
        self.changed.get("scenario").map(String::as_str).filter(|name| !name.is_empty())
    }

    /// The schemas in which a user's bare names are looked for. Some may not exist.
    pub fn search_path(&self, user: &str) -> Vec<String> {
        // An earlier version may have stored a long name whole.
        let spellings = |schema| {
            [schema, language::truncated(schema)]
                .into_iter()
                .take(1 + usize::from(language::truncated(schema) != schema))
        };
        let schemas = self.parsed().schemas.iter().map(String::as_str).flat_map(spellings);
        schemas.map(|schema| if schema == "$user" { user } else { schema }.to_owned()).collect()
    }

    /// The user's name, if it is in the search path only as `"$user"`.
    pub fn user_schema<'u>(&self, user: &'u str) -> Option<&'u str> {
        self.parsed().schemas.iter().all(|schema| schema != user).then_some(user)
    }

    /// What the session has said of dates such as 01/04/2026.
    pub fn date_order(&self) -> DateOrder {
        match self.changed.get("datestyle").map(String::as_str) {
            None => DateOrder::Undeclared,
            Some(DAY_FIRST) => DateOrder::DayFirst,
            Some(_) => DateOrder::MonthFirst,
        }
    }

    /// How the dates in the session's own SQL are meant.
    pub fn dates(&self) -> Dates {
        let order = if self.date_order() == DateOrder::DayFirst { DateOrder::DayFirst } else { DateOrder::MonthFirst };
        Dates { order, zone: self.parsed().zone }
    }

    /// Whether writes are refused.
    pub fn is_read_only(&self) -> bool {
        self.parsed().is_read_only
    }

    /// Whether a commit needs what the transaction read to be unchanged.
    pub fn is_serializable(&self) -> bool {
        self.parsed().is_serializable
    }

    /// Whether the client is to be sent notices.
    pub fn wants_notices(&self) -> bool {
        self.parsed().wants_notices
    }

    /// How long a client may be silent inside a transaction.
    pub fn idle_in_transaction_timeout(&self) -> Option<Duration> {
        let timeout_ms = self.parsed().idle_timeout_ms;
        (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms))
    }

    /// Whether a scenario that a capture does not declare gets `WI001`, and not a rerun.
    pub fn refuses_undeclared(&self) -> bool {
        self.get("undeclared") == Ok("refuse")
    }

    /// Whether each statement of a scenario tells how many rows it changes, which takes a scan of its table.
    pub fn counts_changes(&self) -> bool {
        self.parsed().counts_changes
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        let may_be_set = self.changed.contains_key("statement_timeout") || !self.quotas.0.is_empty();
        may_be_set.then(|| self.amount("statement_timeout", TIME_UNITS)).filter(|ms| *ms > 0).map(Duration::from_millis)
    }

    /// A query that would wait longer than this for others is refused, unless it is zero.
    pub fn queue_timeout(&self) -> Duration {
        Duration::from_millis(self.parsed().queue_timeout_ms)
    }

    /// How long to wait for a shard or the catalog before giving up with `WI002`.
    pub fn unreachable_timeout(&self) -> Duration {
        Duration::from_millis(self.parsed().unreachable_timeout_ms)
    }

    /// The bytes that a capture may take. If absent, what the disks can spare.
    pub fn capture_budget(&self) -> Option<u64> {
        Some(self.amount("capture_budget", SIZE_UNITS)).filter(|bytes| *bytes > 0)
    }

    /// The most rows that are expected to be brought to one node, or copied to all, where a shuffle would do instead.
    pub fn gather_limit_rows(&self) -> u64 {
        self.parsed().gather_limit_rows
    }

    /// The sizes at which plans change their ways. Only tests shrink them.
    pub fn thresholds(&self) -> algebra::Thresholds {
        algebra::Thresholds::shrunk_by(self.parsed().shrink_thresholds)
    }

    /// The most terms of a level that a capture merges across shards.
    pub fn merge_limit_terms(&self) -> u64 {
        self.parsed().merge_limit_terms
    }

    /// From how many terms on a scenario looks for a way around reading them as they are.
    pub fn long_scan_terms(&self) -> u64 {
        self.parsed().long_scan_terms
    }

    /// Answers are the same in any case.
    pub fn level_cache(&self) -> LevelCache {
        self.parsed().level_cache
    }

    /// Whether scenarios run on the term executor. Answers are the same either way.
    pub fn fast_paths(&self) -> bool {
        self.parsed().fast_paths
    }

    /// Whether scenarios are answered by circuits.
    pub fn circuits(&self) -> bool {
        self.parsed().circuits
    }

    fn amount(&self, name: &str, units: &[(&str, u64)]) -> u64 {
        self.get(name).ok().and_then(|value| amount(value, units)).expect("the value was checked when it was set")
    }
}

/// `whatif.scenario` is no name of the client's own: whoever sets it expects an effect.
fn known_or_custom(name: &str) -> Result<(&'static str, &'static Accepts)> {
    if name.contains('.') && !name.starts_with("whatif.") { Ok(("", &Accepts::Anything)) } else { known(name) }
}

/// Absent if this is no list of names.
fn schemas_in(search_path: &str) -> Option<Vec<String>> {
    language::split_names(search_path, ',')
}

fn known(name: &str) -> Result<(&'static str, &'static Accepts)> {
    let found = KNOWN.iter().find(|(known, ..)| *known == name).map(|(_, default, accepts)| (*default, accepts));
    found.ok_or_else(|| Error::new(Code::UNKNOWN_OBJECT, format!("unrecognized configuration parameter \"{name}\"")))
}

/// A number and an optional unit, in the first of `units`.
fn amount(text: &str, units: &[(&str, u64)]) -> Option<u64> {
    /// Far above any real time or size, and far below where a deadline would overflow.
    const MAX: f64 = (1u64 << 52) as f64;
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let factor = match unit.trim() {
        "" => 1,
        unit => units.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit))?.1,
    };
    let amount = number.trim().parse::<f64>().ok()? * factor as f64;
    (0.0..=MAX).contains(&amount).then(|| amount.round() as u64)
}

/// In the largest unit that divides it.
fn show(amount: u64, units: &[(&str, u64)]) -> String {
    match units.iter().rfind(|(_, factor)| amount >= *factor && amount.is_multiple_of(*factor)) {
        Some((unit, factor)) => format!("{}{unit}", amount / factor),
        None => amount.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_read_and_shown_with_units() {
        let mut settings = Settings::default();
        assert_eq!(settings.unreachable_timeout(), Duration::from_secs(10));
        settings.set("Statement_Timeout", "2000").unwrap();
        settings.set("capture_budget", "1.5 GB").unwrap();
        assert_eq!(settings.get("statement_timeout"), Ok("2s"));
        assert_eq!(settings.get("capture_budget"), Ok("1536MB"));
        assert_eq!(settings.capture_budget(), Some(3 << 29));
        settings.reset("capture_budget", &Settings::default()).unwrap();
        assert_eq!(settings.capture_budget(), None);
    }

    #[test]
    fn what_would_change_an_answer_is_refused() {
        let mut settings = Settings::default();
        assert!(settings.set("DateStyle", "ISO, MDY").is_ok());
        assert_eq!(settings.set("IntervalStyle", "iso_8601").unwrap_err().code, Code::UNSUPPORTED);
        assert_eq!(settings.set("statement_timeout", "-1").unwrap_err().code, Code::BAD_ARGUMENT);
        assert_eq!(settings.set("allow_partial_answers", "on").unwrap_err().code, Code::UNKNOWN_OBJECT);
    }
}
