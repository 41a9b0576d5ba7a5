//! All 22 queries of TPC-H: run plainly, captured, and asked under scenarios, each time against PostgreSQL.

mod data;
pub mod why_not;

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use larkspur::{Capture, Rerun};
use oracle::Oracle;
use serde::Deserialize;

use crate::{Answer, Connection, Service};

const RERUN_THREADS: usize = 6;

#[derive(Deserialize)]
struct Queries {
    capture: Vec<Capture>,
}

/// One statement's time, and what was wrong with its outcome, if anything.
pub struct Measurement {
    pub query: String,
    pub step: String,
    pub took: Duration,
    pub rows: usize,
    pub problem: Option<String>,
}

/// Loads both databases at `scale`, and measures the queries named in `only`, or all if it is empty.
pub fn run(service: &Service, scale: f64, only: &[String], mut measured: impl FnMut(Measurement)) -> Result<()> {
    let captures = captures().into_iter().filter(|c| only.is_empty() || only.contains(&c.name)).collect_vec();
    // PostgreSQL is done and gone before anything is timed.
    let expected = reruns(&captures, scale, Some(&mut service.connect(0)?))?;

    for (number, (capture, expected)) in captures.iter().zip(expected).enumerate() {
        let mut connection = service.connect(number % service.node_count())?;
        let mut measure = |step: &str, sql: &str, expected: &Answer| {
            let started = Instant::now();
            let outcome = connection.run(sql)?;
            let took = started.elapsed();
            let problem = match outcome {
                Ok(answer) if answer.equals(expected, true) => None,
                Ok(answer) => Some(format!("whatif:\n{answer}\nPostgreSQL:\n{expected}")),
                Err(failure) => Some(failure.to_string()),
            };
            let (query, rows) = (capture.name.clone(), expected.rows.len());
            measured(Measurement { query, step: step.into(), took, rows, problem });
            anyhow::Ok(())
        };
        measure("plain", &capture.rerun(&[]).query, &expected[0])?;
        measure("capture", &capture.create(&capture.name), &Answer::default())?;
        for ((step, statements), expected) in scenarios(capture).into_iter().zip(&expected) {
            measure(step, &Capture::what_if(&capture.name, &statements), expected)?;
        }
        connection.execute(&format!("DROP CAPTURE IF EXISTS {}", capture.name))?;
    }
    Ok(())
}

/// PostgreSQL's answer to each scenario of each capture.
fn reruns(captures: &[Capture], scale: f64, whatif: Option<&mut Connection>) -> Result<Vec<Vec<Answer>>> {
    let oracle = Oracle::start()?;
    load(Some(&mut Connection::to_oracle(&oracle)?), whatif, scale)?;
    let rerun_share = |share: &[Capture]| -> Result<Vec<Vec<Answer>>> {
        let mut reference = Connection::to_oracle(&oracle)?;
        let all = |capture| scenarios(capture).iter().map(|(_, each)| rerun(&mut reference, capture, each)).collect();
        share.iter().map(all).collect()
    };
    std::thread::scope(|scope| {
        let shares = captures.chunks(captures.len().div_ceil(RERUN_THREADS).max(1));
        let threads = shares.map(|share| scope.spawn(|| rerun_share(share))).collect_vec();
        threads.into_iter().map(|thread| thread.join().expect("a rerun panicked")).flatten_ok().collect()
    })
}

pub(crate) fn captures() -> Vec<Capture> {
    toml::from_str::<Queries>(include_str!("queries.toml")).expect("queries.toml is well formed").capture
}

/// The baseline, each scenario, and then all of them at once.
pub(crate) fn scenarios(capture: &Capture) -> Vec<(&str, Vec<String>)> {
    let each = capture.scenarios.iter().map(|scenario| (&*scenario.name, scenario.statements.clone()));
    let together = each.clone().flat_map(|(_, statements)| statements).collect();
    [("baseline", Vec::new())].into_iter().chain(each).chain([("together", together)]).collect()
}

pub(crate) fn load(
    mut reference: Option<&mut Connection>,
    mut whatif: Option<&mut Connection>,
    scale: f64,
) -> Result<()> {
    for table @ data::Table { name, columns, placement, csv, .. } in &data::TABLES {
        let csv = csv(scale);
        if let Some(reference) = &mut reference {
            reference.execute(&format!("CREATE UNLOGGED TABLE {name} ({columns})"))?;
            reference.copy(name, csv.as_bytes())??;
            reference.execute(&table.prepare())?;
        }
        if let Some(whatif) = &mut whatif {
            whatif.execute(&format!("CREATE TABLE {name} ({columns}) DISTRIBUTED {placement}"))?;
            whatif.copy(name, csv.as_bytes())??;
        }
    }
    Ok(())
}

fn rerun(reference: &mut Connection, capture: &Capture, statements: &[String]) -> Result<Answer> {
    let Rerun { changes, mut query } = capture.rerun(statements);
    if query.contains("\nORDER BY") {
        // We promise to break ties by the other output columns.
        let width = reference.execute(&format!("SELECT * FROM ({query}) q LIMIT 0"))?.names.len();
        let end = query.find("\nLIMIT").unwrap_or(query.len());
        query.insert_str(end, &format!(", {}", (1..=width).format(", ")));
    }
    // The changes go to private copies that hide the tables, so that reruns need not wait for each other's locks.
    let is_changed = |table: &&data::Table| changes.iter().any(|change| change.contains(&format!(" {} ", table.name)));
    let changed = || data::TABLES.iter().filter(is_changed);
    let copies = changed().map(|table| format!("CREATE TEMP TABLE {0} AS TABLE public.{0}", table.name));
    // An index built after an update cannot be used in the same transaction.
    let steps = copies.chain(changed().map(data::Table::prepare)).chain(changes.iter().cloned()).join("; ");
    reference.execute(&format!("BEGIN; {steps}; {query}; ROLLBACK"))
}

impl fmt::Display for Measurement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (took_ms, verdict) = (self.took.as_secs_f64() * 1e3, self.problem.as_deref().unwrap_or("ok"));
        write!(f, "{:<4}{:<9}{took_ms:>10.1} ms{:>7} rows  {verdict}", self.query, self.step, self.rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_scenario_changes_its_answer() {
        let (captures, mut idle) = (captures(), Vec::new());
        for (capture, answers) in captures.iter().zip(reruns(&captures, 0.01, None).unwrap()) {
            let changed = scenarios(capture).into_iter().zip(&answers).skip(1);
            idle.extend(
                changed.filter(|(_, answer)| **answer == answers[0]).map(|((step, _), _)| (&capture.name, step)),
            );
        }
        assert_eq!((captures.len(), idle), (22, vec![]));
    }
}
