//! All 22 queries of TPC-H: run plainly, captured, and asked under scenarios, each time against PostgreSQL.

mod data;

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use larkspur::{Capture, Rerun};
use oracle::Oracle;
use serde::Deserialize;

use crate::{Answer, Connection, Service};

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
    let oracle = Oracle::start()?;
    let mut reference = Connection::to_oracle(&oracle)?;
    load(&mut reference, Some(&mut service.connect(0)?), scale)?;

    for (number, capture) in captures().iter().filter(|c| only.is_empty() || only.contains(&c.name)).enumerate() {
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
            measured(Measurement {
                query: capture.name.clone(),
                step: step.into(),
                took,
                rows: expected.rows.len(),
                problem,
            });
            anyhow::Ok(())
        };
        let baseline = rerun(&mut reference, capture, &[])?;
        measure("plain", &capture.rerun(&[]).query, &baseline)?;
        measure("capture", &capture.create(&capture.name), &Answer::default())?;
        measure("baseline", &Capture::what_if(&capture.name, &[]), &baseline)?;
        for (step, statements) in scenarios(capture) {
            measure(
                step,
                &Capture::what_if(&capture.name, &statements),
                &rerun(&mut reference, capture, &statements)?,
            )?;
        }
        connection.execute(&format!("DROP CAPTURE IF EXISTS {}", capture.name))?;
    }
    Ok(())
}

fn captures() -> Vec<Capture> {
    toml::from_str::<Queries>(include_str!("queries.toml")).expect("queries.toml is well formed").capture
}

/// Each scenario, and then all of them at once.
fn scenarios(capture: &Capture) -> Vec<(&str, Vec<String>)> {
    let each = capture.scenarios.iter().map(|scenario| (&*scenario.name, scenario.statements.clone()));
    each.clone().chain([("together", each.flat_map(|(_, statements)| statements).collect())]).collect()
}

fn load(reference: &mut Connection, mut whatif: Option<&mut Connection>, scale: f64) -> Result<()> {
    for data::Table { name, columns, placement, indexes, csv } in data::TABLES {
        let csv = csv(scale);
        reference.execute(&format!("CREATE UNLOGGED TABLE {name} ({columns})"))?;
        reference.copy(name, csv.as_bytes())??;
        for column in indexes {
            reference.execute(&format!("CREATE INDEX ON {name} ({column})"))?;
        }
        if let Some(whatif) = &mut whatif {
            whatif.execute(&format!("CREATE TABLE {name} ({columns}) DISTRIBUTED {placement}"))?;
            whatif.copy(name, csv.as_bytes())??;
        }
    }
    reference.execute("ANALYZE").map(drop)
}

fn rerun(reference: &mut Connection, capture: &Capture, statements: &[String]) -> Result<Answer> {
    let Rerun { changes, mut query } = capture.rerun(statements);
    if query.contains("\nORDER BY") {
        // We promise to break ties by the other output columns.
        let width = reference.execute(&format!("SELECT * FROM ({query}) q LIMIT 0"))?.names.len();
        let end = query.find("\nLIMIT").unwrap_or(query.len());
        query.insert_str(end, &format!(", {}", (1..=width).format(", ")));
    }
    reference.execute(&format!("BEGIN; {}; {query}; ROLLBACK", changes.join("; ")))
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
        let oracle = Oracle::start().unwrap();
        let mut reference = Connection::to_oracle(&oracle).unwrap();
        load(&mut reference, None, 0.01).unwrap();
        let mut idle = Vec::new();
        for capture in captures() {
            let baseline = rerun(&mut reference, &capture, &[]).unwrap();
            for (step, statements) in scenarios(&capture) {
                if rerun(&mut reference, &capture, &statements).unwrap() == baseline {
                    idle.push(format!("{} {step}", capture.name));
                }
            }
        }
        assert_eq!((captures().len(), idle), (22, vec![]));
    }
}
