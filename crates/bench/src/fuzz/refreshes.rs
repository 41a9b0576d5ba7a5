//! Long histories of changes, in which each refreshed capture is held to a new one.
//!
//! That needs no PostgreSQL, and so gets through many more refreshes than `--with-changes`, which also shrinks what it finds.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow};
use itertools::Itertools;
use parking_lot::Mutex;

use super::case::{Case, Request, Shapes};
use super::reloads;
use crate::random::Random;
use crate::{Answer, Campaign, Connection, Outcome, Service};

const CHANGES_A_CASE: usize = 30;
/// Changes use rows up, so this often a table gets some of its first ones again.
const RELOAD_PERCENT: u32 = 25;
const SHRINKING: [u32; 5] = [100, 500, 2000, 20_000, 100_000_000];
pub const DIFFERENT: &str = "DIFFERENT";

/// Which histories are drawn.
#[derive(Clone, Copy, PartialEq)]
pub enum Cases {
    /// The fuzzer's queries and changes, over a few rows.
    Small,
    /// Reloads, heavy keys and lakes.
    Reloads,
}

/// How often each thing happened. `found` is given a script for each difference.
pub fn run(
    campaign: &Campaign,
    cases: Cases,
    found: impl Fn(u64, String) -> Result<()> + Sync,
) -> Result<BTreeMap<String, u64>> {
    let tally = Mutex::new(BTreeMap::new());
    campaign.deal(|seeds| {
        let mut service = Service::start(&campaign.binary, campaign.nodes)?;
        service.expect_fallbacks(&crate::fallbacks::WATCHED);
        let lakes = tempfile::tempdir()?;
        if cases == Cases::Reloads {
            let path = lakes.path().to_string_lossy();
            let flags = ["--import-folder", &path, "--export-folder", &path];
            (0..campaign.nodes).try_for_each(|node| service.restart_with_flags(node, &flags))?;
        }
        for seed in seeds {
            let mut history = History { client: service.connect(seed as usize % campaign.nodes)?, sent: vec![] };
            let case = Case::of(Shapes { wide: seed % 3 == 1, bills: seed % 3 == 2, ..Shapes::default() }, seed);
            let mut count = |what: &str| *tally.lock().entry(what.to_owned()).or_default() += 1;
            let difference = match cases {
                Cases::Small => history.run(&case, seed, &mut count),
                Cases::Reloads => reloads::run(&mut history, seed, lakes.path(), &mut count),
            };
            if let Some(difference) = difference.with_context(|| format!("seed {seed}"))? {
                count(DIFFERENT);
                found(seed, format!("/* {difference} */\n{};\n", history.sent.join(";\n")))?;
            }
            case.unload().try_for_each(|sql| history.client.run(&sql).map(drop))?;
        }
        Ok(())
    })?;
    Ok(tally.into_inner())
}

pub(super) struct History {
    client: Connection,
    pub sent: Vec<String>,
}

impl History {
    pub fn send(&mut self, sql: String) -> Result<Outcome> {
        self.client.notices.clear();
        self.sent.push(sql);
        self.client.run(&self.sent[self.sent.len() - 1])
    }

    /// For a statement that has to succeed.
    pub fn execute(&mut self, sql: String) -> Result<Answer> {
        self.send(sql.clone())?.map_err(|failure| anyhow!("{sql}: {failure}"))
    }

    /// The first difference, if there is one.
    fn run(&mut self, case: &Case, seed: u64, count: &mut dyn FnMut(&str)) -> Result<Option<String>> {
        let (mut random, name) = (Random::new(!seed), &case.capture.name);
        let shrinking = format!("SET shrink_thresholds = {}", random.pick(&SHRINKING));
        let settings = case.settings.iter().map(|setting| (*setting).to_owned()).chain([shrinking]);
        for sql in settings.chain(case.load()).chain([case.create_capture(case.why_not)]) {
            if self.send(sql)?.is_err() {
                return Ok(None);
            }
        }
        let mut new = case.clone();
        new.capture.name = "anew".into();
        for _ in 0..CHANGES_A_CASE {
            let mut table = random.pick(&case.tables).clone();
            table.rows.retain(|_| random.chance(RELOAD_PERCENT));
            let change = match random.chance(RELOAD_PERCENT) {
                true => table.inserts().join("; "),
                false => random.changes(&case.tables, &case.capture).iter().join("; "),
            };
            if change.is_empty() || self.send(change)?.is_err() {
                continue;
            }
            let refreshed = self.send(format!("REFRESH CAPTURE {name}"))?;
            count(&self.way());
            let made = self.send(new.create_capture(false).replacen("CREATE", "CREATE OR REPLACE", 1))?;
            let mut outcomes = vec![(refreshed, made)];
            let are_made = outcomes[0].0.is_ok() && outcomes[0].1.is_ok();
            for request in [&Request::BASELINE, random.pick(&case.requests), random.pick(&case.requests)] {
                let scenario = Some(request.statements().iter().join("; ")).filter(|text| !text.is_empty());
                let what_if = scenario.map(|text| format!("WHAT IF ({text}) ")).unwrap_or_default();
                if are_made {
                    let got = self.send(format!("{what_if}SELECT * FROM {name}"))?;
                    outcomes.push((got, self.send(format!("{what_if}SELECT * FROM anew"))?));
                }
            }
            for (nth, outcome) in outcomes.into_iter().enumerate() {
                match outcome {
                    (Ok(got), Ok(expected)) if nth == 0 || got.equals(&expected, false) => {}
                    (Ok(got), Ok(expected)) => {
                        return Ok(Some(format!("other rows for request {nth}\n{got}\n{expected}")));
                    }
                    // Which of two errors about data comes first depends on the order of the terms.
                    (Err(got), Err(expected)) if [got.class(), expected.class()] == ["22"; 2] => {}
                    (Err(got), Err(expected)) if got.code == expected.code && !got.is_a_fault() => {}
                    (got, expected) => {
                        return Ok(Some(format!("request {nth}: {:?}, not {:?}", got.err(), expected.err())));
                    }
                }
            }
        }
        Ok(None)
    }

    /// What the last refresh told of itself, without names and numbers.
    pub fn way(&self) -> String {
        match self.client.notices.iter().find_map(|notice| notice.strip_prefix("refreshing ")) {
            Some(how) if how.contains(" 0 patched") => "incrementally, but only by recomputing".into(),
            Some(how) if how.contains("patched") => "incrementally".into(),
            Some(how) => {
                how.split(' ').filter(|word| !word.contains(|c: char| c == '"' || c.is_ascii_digit())).join(" ")
            }
            None => "failed".into(),
        }
    }
}
