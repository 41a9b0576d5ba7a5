//! What a circuit has done for one scenario.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use term_executor::Trace;

/// Its `Display` has a line for each node that was not skipped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// How many the circuit has.
    pub nodes: usize,
    pub work: Vec<Work>,
    /// Of all the term executor's runs.
    pub trace: Trace,
}

/// What was done for one node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Work {
    /// Its place in the circuit. The result comes after all nodes.
    pub node: usize,
    pub kind: String,
    /// At the baseline.
    pub rows: u64,
    /// Of its inputs' rows, how many were computed again.
    pub recomputed: u64,
    /// How many of its own differ, have gone or are new. None if they were given up, and the plan computes them where they are read.
    pub changed: Option<u64>,
    /// The names of the [rules](crate::Rule) that it has used.
    pub rules: BTreeSet<String>,
    pub took: Duration,
}

impl Report {
    /// Takes in the report of a circuit of the same plan over other terms.
    pub fn add(&mut self, other: Report) {
        self.nodes = self.nodes.max(other.nodes);
        self.trace.add(other.trace);
        for work in other.work {
            let Some(own) = self.work.iter_mut().find(|own| (own.node, &own.kind) == (work.node, &work.kind)) else {
                self.work.push(work);
                continue;
            };
            own.rows += work.rows;
            own.recomputed += work.recomputed;
            own.changed = own.changed.zip(work.changed).map(|(own, other)| own + other);
            own.rules.extend(work.rules);
            own.took += work.took;
        }
        self.work.sort_by_key(|work| work.node);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Work { node, kind, rows, recomputed, changed, rules, took } in &self.work {
            write!(f, "Node {node}, {kind}, {rows} rows: ")?;
            match changed {
                Some(changed) => write!(f, "{recomputed} recomputed, {changed} changed")?,
                None => write!(f, "{recomputed} recomputed, left to its reader")?,
            }
            write!(f, ", {:.2} ms", took.as_secs_f64() * 1e3)?;
            if rules.is_empty() { writeln!(f) } else { writeln!(f, " ({})", rules.iter().join(", ")) }?;
        }
        Ok(())
    }
}
