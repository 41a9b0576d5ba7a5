//! The fallbacks that nodes have logged. A quick way that is broken gives right answers through them, so only they show it.

use std::collections::BTreeMap;

use serde::Deserialize;

/// Those that stand in for the evaluator, a sweep's plan or the term executor, with the causes for which a test must expect them.
/// The others are how plans are chosen by trial.
const WATCHED: [(&str, &[&str]); 4] = [
    ("PlainResidual", &["Data", "Unsupported", "TooLarge", "TooLargeToGather"]),
    ("AllKeys", &["Unsupported", "Statement", "OverLimit"]),
    ("PointByPoint", &["TooLarge", "TooLargeToGather"]),
    ("TableExecutor", &["TooLarge", "TooLargeToGather"]),
];
pub const WATCHED_NAMES: [&str; 4] = [WATCHED[0].0, WATCHED[1].0, WATCHED[2].0, WATCHED[3].0];
/// No fallback is for these. Work that nobody waits for tells of them in this way.
const BUGS: [&str; 3] = ["Bug", "Crash", "OpenParameter"];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Fallback {
    pub to: String,
    pub after: String,
}

pub type Fallbacks = BTreeMap<Fallback, u64>;

impl Fallback {
    /// Whether whoever has not expected it is to fail.
    pub fn is_watched(&self) -> bool {
        let after = self.after.as_str();
        BUGS.contains(&after) || WATCHED.iter().any(|(to, causes)| *to == self.to && causes.contains(&after))
    }
}

pub(crate) fn count(log: &str, counts: &mut Fallbacks) {
    // A node that is killed may leave half a line.
    let lines = log.lines().filter(|line| line.contains(r#""message":"fell back""#));
    for taken in lines.filter_map(|line| serde_json::from_str(line).ok()) {
        *counts.entry(taken).or_default() += 1;
    }
}
