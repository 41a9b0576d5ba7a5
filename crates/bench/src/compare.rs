//! Holds a build to an earlier one, on the same seeds, workloads and golden scripts.
//!
//! Each build does the same work and leaves a [`Record`] of each piece. The later may do more than the earlier, but it
//! may not change an answer, refuse anything new, or take twice the terms or the processor time.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use larkspur::{Capture, Generator, Workload};
use oracle::Oracle;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::fuzz::{self, Shapes};
use crate::{Answer, Connection, Outcome, Service, fallbacks, golden, tpch};

/// Less than these is noise: a few rows, or a few ticks of the clock that counts.
const TERMS_NOISE: u64 = 50;
const CPU_NOISE: Duration = Duration::from_millis(100);
/// How often each scenario is asked, so that its time shows.
const REQUESTS: usize = 30;

pub struct Options {
    /// Each is drawn in every shape of case.
    pub seeds: Range<u64>,
    pub calls: u64,
    pub tpch_scale: f64,
    pub golden: PathBuf,
}

/// What came of one piece of work.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// Its answers in order, or why it did not succeed.
    pub outcomes: Vec<Result<Answer, String>>,
    pub terms: u64,
    pub cpu: Duration,
}

pub type Records = BTreeMap<String, Record>;

#[derive(Debug, PartialEq)]
pub enum Change {
    Answer { old: String, new: String },
    Refusal(String),
    Terms { old: u64, new: u64 },
    Cpu { old: Duration, new: Duration },
}

pub struct Report {
    pub compared: usize,
    /// The pieces in which the later build answers something that the earlier did not.
    pub gains: usize,
    pub changes: Vec<(String, Change)>,
}

pub fn run(old: &Path, new: &Path, options: &Options) -> Result<Report> {
    let (old, new) = std::thread::scope(|scope| {
        let old = scope.spawn(|| records(old, options).context("the earlier build"));
        let new = records(new, options).context("the later build");
        (old.join().expect("a thread panicked"), new)
    });
    Ok(report(&old?, &new?))
}

fn report(old: &Records, new: &Records) -> Report {
    let mut report = Report { compared: old.len(), gains: 0, changes: vec![] };
    for (name, old) in old {
        let missing = Record { outcomes: vec![Err("it was not reached".into()); old.outcomes.len()], ..old.clone() };
        let new = new.get(name).unwrap_or(&missing);
        let pairs = || old.outcomes.iter().zip(&new.outcomes);
        let first_change = pairs().find_map(|pair| match pair {
            (Ok(_), Err(why)) => Some(Change::Refusal(why.clone())),
            (Ok(old), Ok(new)) if !old.equals(new, false) => {
                Some(Change::Answer { old: old.to_string(), new: new.to_string() })
            }
            _ => None,
        });
        // To answer may well cost more than to refuse.
        let is_gain = pairs().any(|(old, new)| old.is_err() && new.is_ok());
        let terms =
            (new.terms > 2 * old.terms + TERMS_NOISE).then_some(Change::Terms { old: old.terms, new: new.terms });
        let cpu = (new.cpu > 2 * old.cpu + CPU_NOISE).then_some(Change::Cpu { old: old.cpu, new: new.cpu });
        let costs = [terms, cpu].into_iter().flatten().filter(|_| !is_gain);
        report.changes.extend(first_change.into_iter().chain(costs).map(|change| (name.clone(), change)));
        report.gains += usize::from(is_gain);
    }
    report
}

fn records(binary: &Path, options: &Options) -> Result<Records> {
    let mut records = Records::new();
    let mut node = Node::start(binary)?;
    node.golden(&options.golden, &mut records)?;
    node.larkspur(options, &mut records)?;
    tpch::load(None, Some(&mut node.connection), options.tpch_scale)?;
    for capture in tpch::captures() {
        let scenarios = tpch::scenarios(&capture).into_iter().map(|(name, statements)| (name, vec![statements; 3]));
        node.capture(&capture, scenarios.collect(), &mut records)?;
    }

    let (oracle, plain) = (Oracle::start()?, Shapes::default());
    for (name, shapes) in [
        ("plain", plain),
        ("--wide", Shapes { wide: true, ..plain }),
        ("--bills", Shapes { bills: true, ..plain }),
        ("--generous --with-changes", Shapes { generous: true, with_changes: true, ..plain }),
    ] {
        let cases = fuzz::records(binary, &oracle, shapes, options.seeds.clone())?;
        records.extend(cases.into_iter().map(|(seed, record)| (format!("fuzz {name}, seed {seed}"), record)));
    }
    Ok(records)
}

/// The terms of all captures that are there.
pub(crate) fn terms(connection: &mut Connection) -> Result<u64> {
    Ok(connection.execute("SELECT sum(terms) FROM whatif.captures")?.scalar().map_or(Ok(0), str::parse)?)
}

struct Node {
    service: Service,
    connection: Connection,
}

impl Node {
    fn start(binary: &Path) -> Result<Node> {
        let mut service = Service::start(binary, 1)?;
        service.expect_fallbacks(&fallbacks::WATCHED);
        Ok(Node { connection: service.connect(0)?, service })
    }

    fn cpu(&self) -> Result<Duration> {
        self.service.cpu_time(0).context("the node has gone")
    }

    fn send(&mut self, statements: impl IntoIterator<Item = String>) -> Result<Record> {
        let before = self.cpu()?;
        let shown = |outcome: Outcome| outcome.map_err(|failure| failure.to_string());
        let outcomes = statements.into_iter().map(|sql| self.connection.run(&sql).map(shown)).collect::<Result<_>>()?;
        Ok(Record { outcomes, terms: 0, cpu: self.cpu()? - before })
    }

    /// A script holds its own answers, so it is one outcome. Its terms are the most that it has had at once.
    fn golden(&mut self, folder: &Path, records: &mut Records) -> Result<()> {
        let binary = self.service.program().to_owned();
        for script in std::fs::read_dir(folder).with_context(|| folder.display().to_string())? {
            let (script, before) = (script?.path(), self.cpu()?);
            let (mut watcher, mut most) = (self.service.connect(0)?, 0);
            let outcome = golden::run_watching(&self.service, &script, |sql| {
                if sql.contains("CAPTURE") {
                    most = most.max(terms(&mut watcher).unwrap_or(0));
                }
            });
            let (has_failed, cpu) = (outcome.is_err(), self.cpu()? - before);
            let outcomes = vec![outcome.map(|()| Answer::default()).map_err(|error| error.to_string())];
            records.insert(script.display().to_string(), Record { outcomes, terms: most, cpu });
            // What it has left would meet the next script.
            if has_failed || terms(&mut self.connection)? > 0 {
                *self = Node::start(&binary)?;
            }
        }
        *self = Node::start(&binary)?;
        Ok(())
    }

    fn larkspur(&mut self, options: &Options, records: &mut Records) -> Result<()> {
        let (workload, generator) = (Workload::larkspur(), Generator::new(options.calls, options.seeds.start));
        for table in &workload.tables {
            self.connection.execute(&table.create(&generator))?;
            self.connection.execute(&generator.copy(table.name))?;
        }
        let rng = &mut StdRng::seed_from_u64(options.seeds.start);
        for capture in &workload.captures {
            let mut scenarios = vec![];
            for scenario in capture.scenarios.iter().filter(|scenario| scenario.speedup.is_some()) {
                scenarios.push((&*scenario.name, (0..REQUESTS).map(|_| scenario.draw(&generator, rng)).collect()));
            }
            self.capture(capture, scenarios, records)?;
        }
        Ok(())
    }

    /// Each scenario has a name, and the statements of each of its requests.
    fn capture(
        &mut self,
        capture: &Capture,
        scenarios: Vec<(&str, Vec<Vec<String>>)>,
        records: &mut Records,
    ) -> Result<()> {
        let name = &capture.name;
        records.insert(format!("{name}, as a plain query"), self.send([capture.rerun(&[]).query])?);
        let made = self.send([capture.create(name)])?;
        records.insert(format!("{name}, captured"), Record { terms: terms(&mut self.connection)?, ..made });
        for (scenario, requests) in scenarios {
            let asked = self.send(requests.iter().map(|statements| Capture::what_if(name, statements)))?;
            records.insert(format!("{name}.{scenario}"), asked);
        }
        records.insert(format!("{name}, WHY NOT"), self.send(capture.questions.iter().map(|it| it.ask(name)))?);
        self.connection.execute(&format!("DROP CAPTURE IF EXISTS {name}")).map(drop)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, change) in &self.changes {
            match change {
                Change::Answer { old, new } => writeln!(f, "{name}: the answer was\n{old}\nand is\n{new}"),
                Change::Refusal(why) => writeln!(f, "{name}: it no longer succeeds: {why}"),
                Change::Terms { old, new } => writeln!(f, "{name}: {new} terms, against {old}"),
                Change::Cpu { old, new } => writeln!(f, "{name}: {new:?} of processor time, against {old:?}"),
            }?;
        }
        write!(f, "{} compared, {} changes for the worse, {} gains", self.compared, self.changes.len(), self.gains)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(cell: Result<&str, &str>, terms: u64, cpu_ms: u64) -> Records {
        let answer =
            |cell: &str| Answer { names: vec!["x".into()], type_oids: vec![25], rows: vec![vec![Some(cell.into())]] };
        let outcomes = vec![cell.map(answer).map_err(str::to_owned)];
        [("work".into(), Record { outcomes, terms, cpu: Duration::from_millis(cpu_ms) })].into()
    }

    #[test]
    fn each_change_for_the_worse_is_reported_and_no_other() {
        let changes = |old, new| Vec::from_iter(report(&old, &new).changes.into_iter().map(|(_, change)| change));
        let usual = || record(Ok("a"), 1000, 1000);
        assert_eq!(changes(usual(), record(Ok("a"), 2000, 2000)), []);
        assert_eq!(changes(record(Err("0A000"), 0, 0), usual()), []);
        assert!(matches!(changes(usual(), record(Ok("b"), 1000, 1000))[..], [Change::Answer { .. }]));
        assert!(matches!(changes(usual(), record(Err("0A000"), 0, 0))[..], [Change::Refusal(_)]));
        assert!(matches!(changes(usual(), Records::new())[..], [Change::Refusal(_)]));
        assert!(matches!(
            changes(usual(), record(Ok("a"), 2100, 2200))[..],
            [Change::Terms { .. }, Change::Cpu { .. }]
        ));
    }
}
