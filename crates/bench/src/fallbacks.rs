//! The fallbacks that nodes have logged. A quick way that is broken gives right answers through them, so only they show it.

use std::collections::BTreeMap;

use serde::Deserialize;

/// A scenario was answered without the evaluator, after an error that was not the scenario's own.
pub const PLAIN_RESIDUAL: &str = "PlainResidual";
/// The term executor has run out of memory.
pub const TABLE_EXECUTOR: &str = "TableExecutor";
/// These stand in for the quick ways of a scenario. The others are how plans are chosen by trial.
pub const WATCHED: [&str; 2] = [PLAIN_RESIDUAL, TABLE_EXECUTOR];
/// No fallback is for these. Work that nobody waits for tells of them in this way.
const BUGS: [&str; 3] = ["Bug", "Crash", "OpenParameter"];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Fallback {
    pub to: String,
    pub after: String,
}

pub type Fallbacks = BTreeMap<Fallback, u64>;

impl Fallback {
    /// Whether whoever has expected only these is to fail.
    pub fn is_unexpected(&self, expected: &[&str]) -> bool {
        BUGS.contains(&self.after.as_str())
            || (WATCHED.contains(&self.to.as_str()) && !expected.contains(&self.to.as_str()))
    }
}

pub(crate) fn count(log: &str, counts: &mut Fallbacks) {
    // A node that is killed may leave half a line.
    let lines = log.lines().filter(|line| line.contains(r#""message":"fell back""#));
    for taken in lines.filter_map(|line| serde_json::from_str(line).ok()) {
        *counts.entry(taken).or_default() += 1;
    }
}
