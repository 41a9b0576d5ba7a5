//! Every subset of the operators, rerun on PostgreSQL.

use anyhow::Result;
use itertools::Itertools;

use super::operators::relaxed;
use crate::fuzz::plans::query_probes;
use crate::random::Random;
use crate::sql::{Capture, Query, Statement};
use crate::{Answer, Connection, Outcome};

/// The data after a scenario's statements, in a transaction that the caller has opened.
pub struct Brute<'a> {
    pub postgres: &'a mut Connection,
    pub capture: &'a Capture,
    pub statements: &'a [Statement],
    /// Every set of the operators that are not pinned, by their places, the smallest first.
    pub sets: Vec<Vec<usize>>,
}

impl Brute<'_> {
    /// A failure leaves the transaction usable.
    pub fn attempt(&mut self, sql: &str) -> Result<Outcome> {
        self.postgres.execute("SAVEPOINT attempt")?;
        let outcome = self.postgres.run(sql)?;
        self.postgres.execute("ROLLBACK TO attempt; RELEASE attempt")?;
        Ok(outcome)
    }

    fn query(&self, set: &[usize]) -> Query {
        let mut query = relaxed(&self.capture.query, set);
        query.break_ties();
        self.capture.fill_parameters(&mut query, self.statements);
        query
    }

    /// Questions about rows that some relaxed query has, and about mixtures of such rows.
    pub fn questions(&mut self, random: &mut Random, count: usize) -> Result<Vec<String>> {
        let mut rows_of = |set: &[usize]| anyhow::Ok(self.attempt(&self.query(set).to_string())?.unwrap_or_default());
        let present = rows_of(&[])?;
        let mut pool = Vec::new();
        for _ in 0..count {
            let set = random.pick(&self.sets).clone();
            let Answer { rows, .. } = self.attempt(&self.query(&set).to_string())?.unwrap_or_default();
            let missing: Vec<_> = rows.iter().filter(|row| !present.rows.contains(row)).take(1000).collect();
            match (missing.is_empty(), rows.is_empty()) {
                (false, _) => pool.push((*random.pick(&missing)).clone()),
                (true, false) if random.chance(25) => pool.push(random.pick(&rows).clone()),
                _ => {}
            }
        }
        let names: Vec<_> = self.capture.query.selects[0].items.iter().filter_map(|item| item.alias.as_ref()).collect();
        let question = |row: &Vec<Option<String>>| {
            let columns: Vec<_> =
                (0..random.between(1..=3)).map(|_| random.between(0..=names.len() - 1)).unique().collect();
            let parts = columns.into_iter().map(|column| {
                let row = if random.chance(12) { random.pick(&pool) } else { row };
                let sign = if random.chance(80) { "=" } else { *random.pick(&[">=", "<=", ">"]) };
                match &row[column] {
                    Some(value) => format!("{} {sign} '{}'", names[column], value.replace('\'', "''")),
                    None => format!("{} IS NULL", names[column]),
                }
            });
            parts.collect_vec().join(" AND ")
        };
        Ok(pool.iter().map(question).unique().collect())
    }

    /// For each set, whether its query has a row for each question. Materialising makes it compute every row in full.
    pub fn rerun_all(&mut self, questions: &[String]) -> Result<Vec<Result<Vec<bool>, crate::Failure>>> {
        let tests = questions.iter().map(|question| format!("bool_or({question})")).join(", ");
        let sets = self.sets.clone();
        let rerun = |set: &Vec<usize>| {
            let outcome =
                self.attempt(&format!("WITH r AS MATERIALIZED ({}) SELECT {tests} FROM r", self.query(set)))?;
            Ok(outcome.map(|answer| answer.rows[0].iter().map(|cell| cell.as_deref() == Some("t")).collect()))
        };
        // One that is invalid or too slow spoils the case, so the rest are not waited for.
        let is_judged =
            |rerun: &Result<Result<_, crate::Failure>>| !matches!(rerun, Ok(Err(why)) if !why.is_about_data());
        sets.iter().map(rerun).take_while_inclusive(is_judged).collect()
    }

    /// Whether some order of evaluation would make the set's query fail.
    pub fn could_fail(&mut self, set: &[usize]) -> Result<bool> {
        let query = self.query(set);
        for probe in std::iter::once(query.to_string()).chain(query_probes(&query)) {
            if self.attempt(&probe)?.is_err() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
