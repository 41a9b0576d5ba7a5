//! A model test of names: whatever is renamed, swapped, dropped or reloaded, a question gets its answer or an error.
//!
//! A history is drawn from a seed. A small model, in which everything has an identity and a capture is a copy of its
//! tables, follows each statement that the service accepts, and answers each question by running it:
//!
//! ```text
//! CREATE SCENARIO rise AS (UPDATE t SET a = a + 7)     t and a are bound
//! ALTER TABLE t RENAME TO t_old
//! ALTER TABLE t_new RENAME TO t
//! WHAT IF (SCENARIO rise) SELECT * FROM t              must be refused; t as it is would be "a statement had no effect"
//! SELECT * FROM rise.m                                 must be answered, if m was captured from the old t
//! ```
//!
//! An error passes only where the model has a reason for one, so that a service cannot pass by refusing.

mod draw;
mod draw_query;
mod effect;
mod query;
mod reader;
mod rules;
mod statement;
mod trial;
mod upgrade;
mod world;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use parking_lot::Mutex;

use self::statement::Statement;
use self::trial::{FAILED, Trial, Verdict};
use crate::{Campaign, Service};

const HISTORIES_AN_UPGRADE: usize = 20;
const MAX_KILLS: usize = 6;
const MAX_SHRINKING: Duration = Duration::from_secs(60);

pub struct Options {
    pub campaign: Campaign,
    /// The program of an earlier release, on which each history begins.
    pub earlier: Option<PathBuf>,
    /// How many findings of one kind are shrunk. The rest are only counted.
    pub max_alike: usize,
}

#[derive(Default)]
pub struct Report {
    pub histories: u64,
    /// The seeds of the histories that show each kind of fault.
    pub faults: BTreeMap<String, Vec<u64>>,
    verdicts: BTreeMap<Verdict, u64>,
}

#[derive(Clone)]
struct History {
    seed: u64,
    steps: Vec<Statement>,
    /// How many steps an earlier release takes, if there is one.
    upgrade_at: usize,
}

/// Hands `keep` the seed and the shrunk script of each finding, which psql replays.
pub fn run(options: &Options, keep: impl Fn(u64, String) -> Result<()> + Sync) -> Result<Report> {
    let Campaign { binary, nodes, .. } = &options.campaign;
    let report = Mutex::new(Report::default());
    let record = |history: &History, trial: &Trial| {
        let rare = report.lock().add(history.seed, trial, options.max_alike);
        rare.map_or(Ok(()), |fault| keep(history.seed, shrunk(options, history.clone(), trial, &fault)?))
    };
    options.campaign.deal(|seeds| {
        let histories = seeds.map(History::draw);
        if let Some(earlier) = &options.earlier {
            for batch in &histories.chunks(HISTORIES_AN_UPGRADE) {
                let batch = batch.collect_vec();
                let trials = upgrade::run(earlier, binary, *nodes, MAX_KILLS, &batch)?;
                batch.iter().zip(&trials).try_for_each(|(history, trial)| record(history, trial))?;
            }
        } else {
            let service = Service::start(binary, *nodes)?;
            for history in histories {
                let mut trial = history.tried(&service)?;
                record(&history, &trial)?;
                trial.clear();
            }
        }
        Ok(())
    })?;
    Ok(report.into_inner())
}

impl History {
    fn draw(seed: u64) -> History {
        let steps = draw::history(seed);
        History { seed, upgrade_at: steps.len() * (1 + seed as usize % 4) / 4, steps }
    }

    fn without(&self, goes: impl Fn(usize, &Statement) -> bool) -> History {
        let kept = self.steps.iter().enumerate().filter(|(place, step)| !goes(*place, step)).collect_vec();
        let upgrade_at = kept.partition_point(|(place, _)| *place < self.upgrade_at);
        History { seed: self.seed, upgrade_at, steps: kept.into_iter().map(|(_, step)| step.clone()).collect() }
    }

    fn tried(&self, service: &Service) -> Result<Trial> {
        let mut trial = Trial::new(service)?;
        self.steps.iter().for_each(|step| trial.step(step));
        Ok(trial)
    }
}

/// Leaves out the other questions, and then ever shorter runs of steps, while a new lone node that is never killed goes
/// on showing the fault.
fn shrunk(options: &Options, mut history: History, trial: &Trial, fault: &str) -> Result<String> {
    let (binary, deadline) = (&options.campaign.binary, Instant::now() + MAX_SHRINKING);
    let mut script = trial.script.clone();
    let mut offer = |history: &mut History, smaller: History| {
        let trial = match &options.earlier {
            Some(earlier) => upgrade::run(earlier, binary, 1, 0, std::slice::from_ref(&smaller))?.remove(0),
            None => smaller.tried(&Service::start(binary, 1)?)?,
        };
        if trial.verdicts.contains(&Verdict::Failed(fault.into())) {
            (*history, script) = (smaller, trial.script);
        }
        anyhow::Ok(())
    };
    let failing = trial.script.iter().take_while(|line| line.strip_prefix(FAILED) != Some(fault)).last();
    let is_failing = |step: &Statement| failing.is_some_and(|line| line.starts_with(&format!("{step};")));
    let smaller = history.without(|_, step| step.is_question() && !is_failing(step));
    offer(&mut history, smaller)?;
    for length in [16, 8, 4, 1, 2, 1] {
        let mut end = history.steps.len();
        while end >= length && Instant::now() < deadline {
            let smaller = history.without(|place, _| (end - length..end).contains(&place));
            offer(&mut history, smaller)?;
            end -= length;
        }
    }
    Ok(format!("-- {fault}\n{}\n", script.join("\n")))
}

impl Report {
    /// The share of the questions that got a right answer.
    pub fn answered_percent(&self) -> f64 {
        100.0 * self.count(|it| *it == Verdict::Answered) as f64 / self.questions() as f64
    }

    fn questions(&self) -> u64 {
        self.count(|it| !matches!(it, Verdict::Done | Verdict::Lost))
    }

    fn count(&self, counts: impl Fn(&Verdict) -> bool) -> u64 {
        self.verdicts.iter().filter(|(it, _)| counts(it)).map(|(_, count)| count).sum()
    }

    /// Returns the first of the history's faults that has been seen no more than `max_alike` times.
    fn add(&mut self, seed: u64, trial: &Trial, max_alike: usize) -> Option<String> {
        self.histories += 1;
        trial.verdicts.iter().for_each(|it| *self.verdicts.entry(it.clone()).or_default() += 1);
        let faults =
            trial.verdicts.iter().filter_map(|it| if let Verdict::Failed(fault) = it { Some(fault) } else { None });
        let faults = faults.unique().collect_vec();
        faults.iter().for_each(|&fault| self.faults.entry(fault.clone()).or_default().push(seed));
        faults.into_iter().find(|&fault| self.faults[fault].len() <= max_alike).cloned()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (verdict, count) in &self.verdicts {
            if let Verdict::Failed(fault) = verdict {
                let seeds = &self.faults[fault];
                writeln!(f, "{count:>8}  FAILED in {} histories, such as {}: {fault}", seeds.len(), seeds[0])?;
            } else {
                writeln!(f, "{count:>8}  {verdict:?}")?;
            }
        }
        let (failed, share) = (self.faults.values().flatten().unique().count(), self.answered_percent());
        write!(
            f,
            "{failed} of {} histories failed. {share:.1}% of {} questions were answered.",
            self.histories,
            self.questions()
        )
    }
}
