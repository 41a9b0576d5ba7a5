//! `WHY NOT` on TPC-H's queries. They have too many operators for brute force, so this checks that each explanation
//! holds on rerun, and times the search.

use std::time::Instant;

use anyhow::Result;
use oracle::Oracle;

use super::{Measurement, captures, load, rerun};
use crate::{Answer, Connection, Service};

/// As [`super::run`].
pub fn run(service: &Service, scale: f64, only: &[String], mut measured: impl FnMut(Measurement)) -> Result<()> {
    let oracle = Oracle::start()?;
    let (mut reference, mut connection) = (Connection::to_oracle(&oracle)?, service.connect(0)?);
    load(Some(&mut reference), Some(&mut connection), scale)?;

    for capture in captures().iter().filter(|capture| only.is_empty() || only.contains(&capture.name)) {
        let (name, create) = (&capture.name, capture.create(&capture.name));
        let create = format!("{}; WHY NOT)", create.trim_end().strip_suffix(')').unwrap_or(&create));
        let asked = questions(&rerun(&mut reference, capture, &[])?);
        let asked =
            asked.into_iter().map(|(step, question)| (step, format!("WHY NOT {name} WHERE {question}"), question));
        for (step, sql, question) in std::iter::once(("capture", create, String::new())).chain(asked) {
            let started = Instant::now();
            let outcome = connection.run(&sql)?;
            let took = started.elapsed();
            let (rows, problem) = match outcome {
                Ok(answer) => (answer.rows.len(), unsound(&mut reference, &answer, &question)?),
                Err(failure) => (0, Some(failure.to_string())),
            };
            measured(Measurement { query: name.clone(), step: step.into(), took, rows, problem });
        }
        connection.execute(&format!("DROP CAPTURE IF EXISTS {name}"))?;
    }
    Ok(())
}

/// One that small sets tend to explain, and one that tends to make the search try every set.
fn questions(baseline: &Answer) -> [(&'static str, String); 2] {
    let (first, last) = (&baseline.names[0], &baseline.names[baseline.names.len() - 1]);
    let shown: Vec<_> =
        baseline.rows.iter().filter_map(|row| row[0].as_ref()).map(|value| format!("'{value}'")).collect();
    let another = if shown.is_empty() { "IS NOT NULL".into() } else { format!("NOT IN ({})", shown.join(", ")) };
    [("another row", format!("\"{first}\" {another}")), ("no such row", format!("\"{last}\"::text = 'nothing'"))]
}

/// The first explanation whose relaxed query does not return its row.
fn unsound(reference: &mut Connection, answer: &Answer, question: &str) -> Result<Option<String>> {
    for cells in &answer.rows {
        let [_, _, Some(sql), Some(row), _] = &cells[..] else { continue };
        let check = format!("SELECT 1 FROM ({sql}) r WHERE ({question}) AND to_jsonb(r) = $row${row}$row$::jsonb");
        if reference.execute(&check)?.rows.is_empty() {
            return Ok(Some(format!("{row} is no matching row of {sql}")));
        }
    }
    Ok(None)
}
