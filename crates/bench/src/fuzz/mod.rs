//! The differential fuzzer. A seed makes a [`Case`]; whatif and PostgreSQL each run it; every outcome gets a
//! [`Verdict`]; and a case with a difference is shrunk to a script that a person can read.

mod case;
mod families;
mod judge;
pub(crate) mod plans;
mod reference;
pub mod refreshes;
mod reloads;
mod renames;
mod script;
mod shrink;
#[cfg(test)]
mod tests;
mod trial;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
pub use case::{Case, OUTER_QUERY_PERCENT, REFUSING, Request, Shapes};
pub use families::{create_draw, shapley_sql};
pub use judge::Verdict;
use oracle::Oracle;
use parking_lot::Mutex;
use trial::{Check, Trial};
pub use trial::{Step, WAYS};

use crate::compare::Record;
use crate::fallbacks::{Fallbacks, PLAIN_RESIDUAL};
use crate::{Answer, Campaign};

/// The evaluator may fail where a plain scan does not. It does so for about one scenario in 600, and mostly for all of one case.
const PLAIN_RESIDUAL_ONE_IN: u64 = 100;
const PLAIN_RESIDUAL_IN_ANY_CAMPAIGN: u64 = 40;

pub struct Options {
    pub campaign: Campaign,
    /// Whether refusals and outcomes that depend on the plan are shrunk too.
    pub picky: bool,
    /// After this many findings with one verdict at one step, more are only counted.
    pub max_alike: usize,
    pub shapes: Shapes,
}

/// A small case that shows a difference.
pub struct Finding {
    pub seed: u64,
    pub psql_script: String,
    pub sqllogictest_script: String,
}

#[derive(Default)]
pub struct Report {
    pub cases: u64,
    /// How often each verdict was given, and the first seed that got it.
    pub verdicts: BTreeMap<(Step, Verdict), (u64, u64)>,
    /// How many scenarios with the same rows took each of [`WAYS`].
    pub ways: BTreeMap<&'static str, u64>,
    pub fallbacks: Fallbacks,
    shrunk: BTreeMap<(Step, Verdict), usize>,
}

/// Runs every seed, and passes each finding to `found` as soon as it is shrunk.
pub fn run(options: &Options, found: impl Fn(Finding) -> Result<()> + Sync) -> Result<Report> {
    let oracle = Oracle::start()?;
    let (campaign, report) = (&options.campaign, Mutex::new(Report::default()));
    campaign.deal(|seeds| {
        let mut trial = Trial::new(&campaign.binary, campaign.nodes, &oracle)?;
        for seed in seeds {
            let case = Case::of(options.shapes, seed);
            let checks = trial.run(&case).with_context(|| format!("seed {seed}"))?;
            let shown = report.lock().record(seed, checks, options);
            if let Some(check) = shown {
                found(finding(&mut trial, seed, case, check)?)?;
            }
        }
        for (taken, count) in trial.service().fallbacks() {
            *report.lock().fallbacks.entry(taken).or_default() += count;
        }
        Ok(())
    })?;
    Ok(report.into_inner())
}

/// What a build makes of each seed. Where an answer may depend on the plan, only PostgreSQL can tell a change from a
/// fault. So an outcome succeeds if it is PostgreSQL's, and its rows are not kept.
pub(crate) fn records(binary: &Path, oracle: &Oracle, shapes: Shapes, seeds: Range<u64>) -> Result<Vec<(u64, Record)>> {
    let mut trial = Trial::new(binary, 1, oracle)?;
    let outcome = |check: Check| match (check.verdict, check.got) {
        (Verdict::Unjudged(_), _) | (Verdict::PlanDependent(_), Ok(_)) => Ok(Answer::default()),
        (Verdict::SameRows | Verdict::SameEmptyAnswer | Verdict::SameError, _) => Ok(Answer::default()),
        (verdict, got) => Err(format!("{:?}: {verdict:?} {:?}", check.step, got.err())),
    };
    let record = |seed| {
        let cpu = |trial: &Trial| trial.service().cpu_time(0).unwrap_or_default();
        let before = cpu(&trial);
        let outcomes = trial.run(&Case::of(shapes, seed))?.into_iter().map(outcome).collect();
        Ok((seed, Record { outcomes, terms: trial.terms, cpu: cpu(&trial).saturating_sub(before) }))
    };
    seeds.map(record).collect()
}

fn finding(trial: &mut Trial, seed: u64, case: Case, mut check: Check) -> Result<Finding> {
    let request = if check.step >= Step::Change { Request::BASELINE } else { check.request.clone() };
    let case = shrink::shrink(Case { requests: vec![request], ..case }, |smaller| {
        let alike = trial.run(smaller)?.into_iter().find(|new| new.verdict == check.verdict);
        Ok(alike.map(|alike| check = alike).is_some())
    })?;
    Ok(Finding {
        seed,
        psql_script: script::for_psql(&case, &check),
        sqllogictest_script: script::for_sqllogictest(&case, &check),
    })
}

impl Report {
    pub fn count(&self, test: impl Fn(Step, &Verdict) -> bool) -> u64 {
        self.verdicts.iter().filter(|((step, verdict), _)| test(*step, verdict)).map(|(_, (count, _))| count).sum()
    }

    pub fn differences(&self) -> u64 {
        self.count(|_, verdict| matches!(verdict, Verdict::Difference(_)))
    }

    /// Whether so many scenarios have done without the evaluator that its errors cannot all be meant.
    pub fn has_too_many_fallbacks(&self) -> bool {
        let plain: u64 =
            self.fallbacks.iter().filter(|(taken, _)| taken.to == PLAIN_RESIDUAL).map(|(_, count)| count).sum();
        plain > PLAIN_RESIDUAL_IN_ANY_CAMPAIGN + self.count(|step, _| step == Step::Scenario) / PLAIN_RESIDUAL_ONE_IN
    }

    /// Counts a case's checks, and returns the first that should be shrunk.
    fn record(&mut self, seed: u64, checks: Vec<Check>, options: &Options) -> Option<Check> {
        self.cases += 1;
        for check in &checks {
            self.verdicts.entry((check.step, check.verdict.clone())).or_insert((0, seed)).0 += 1;
            check.ways.iter().for_each(|way| *self.ways.entry(way).or_default() += 1);
        }
        let first = checks.into_iter().find(|check| match check.verdict {
            Verdict::Difference(_) => true,
            Verdict::Unsupported(_) | Verdict::PlanDependent(_) => options.picky,
            _ => false,
        })?;
        let alike = self.shrunk.entry((first.step, first.verdict.clone())).or_default();
        *alike += 1;
        (*alike <= options.max_alike).then_some(first)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ((step, verdict), (count, seed)) in &self.verdicts {
            writeln!(f, "{count:>8}  {:<11} {verdict:?}  (first at seed {seed})", format!("{step:?}"))?;
        }
        for (taken, count) in &self.fallbacks {
            writeln!(f, "{count:>8}  fell back to {} after {}", taken.to, taken.after)?;
        }
        writeln!(f, "Ways to the same rows: {:?}", self.ways)?;
        let unsupported = |at| self.count(|step, verdict| step == at && matches!(verdict, Verdict::Unsupported(_)));
        let percent = |part: u64, whole: u64| 100.0 * part as f64 / whole.max(1) as f64;
        let scenarios = self.count(|step, verdict| step == Step::Scenario && !matches!(verdict, Verdict::Unjudged(_)));
        write!(
            f,
            "{} cases, {scenarios} scenarios, {} differences. Unsupported: {:.2}% of captures, {:.2}% of scenarios.",
            self.cases,
            self.differences(),
            percent(unsupported(Step::Capture), self.cases),
            percent(unsupported(Step::Scenario), scenarios),
        )
    }
}
