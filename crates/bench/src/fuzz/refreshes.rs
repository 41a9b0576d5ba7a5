//! Long histories of changes, in which each refreshed capture is held to a new one.
//!
//! That needs no PostgreSQL, and so gets through many more refreshes than `--with-changes`, which also shrinks what it finds.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::Mutex;

use super::case::{Case, Request, Shapes};
use crate::random::Random;
use crate::{Campaign, Connection, Outcome, Service};

const CHANGES_A_CASE: usize = 30;
/// Changes use rows up, so this often a table gets some of its first ones again.
const RELOAD_PERCENT: u32 = 25;
const SHRINKING: [u32; 5] = [100, 500, 2000, 20_000, 100_000_000];
pub const DIFFERENT: &str = "DIFFERENT";

/// How often each thing happened. `found` is given a script for each difference.
pub fn run(campaign: &Campaign, found: impl Fn(u64, String) -> Result<()> + Sync) -> Result<BTreeMap<String, u64>> {
    let tally = Mutex::new(BTreeMap::new());
    campaign.deal(|seeds| {
        let service = Service::start(&campaign.binary, campaign.nodes)?;
        for seed in seeds {
            let mut history = History { client: service.connect(seed as usize % campaign.nodes)?, sent: vec![] };
            let case = Case::of(Shapes { wide: seed % 3 == 1, bills: seed % 3 == 2, ..Shapes::default() }, seed);
            let mut count = |what: &str| *tally.lock().entry(what.to_owned()).or_default() += 1;
            if let Some(difference) = history.run(&case, seed, &mut count).with_context(|| format!("seed {seed}"))? {
                count(DIFFERENT);
                found(seed, format!("/* {difference} */\n{};\n", history.sent.join(";\n")))?;
            }
            case.unload().try_for_each(|sql| history.client.run(&sql).map(drop))?;
        }
        Ok(())
    })?;
    Ok(tally.into_inner())
}

struct History {
    client: Connection,
    sent: Vec<String>,
}

impl History {
    fn send(&mut self, sql: String) -> Result<Outcome> {
        self.client.notices.clear();
        self.sent.push(sql);
        self.client.run(&self.sent[self.sent.len() - 1])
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
                    // Which of two errors comes first depends on the order of the terms.
                    (Err(got), Err(_)) if !got.is_a_fault() => {}
                    (got, expected) => {
                        return Ok(Some(format!("request {nth}: {:?}, not {:?}", got.err(), expected.err())));
                    }
                }
            }
        }
        Ok(None)
    }

    /// What the last refresh told of itself, without names and numbers.
    fn way(&self) -> String {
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
