//! Runs a case on whatif and on PostgreSQL.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use oracle::Oracle;

use super::case::{Case, Request};
use super::judge::{Verdict, judge};
use super::reference::{Expected, Reference};
use crate::{Connection, Failure, Outcome, Service};

/// Cases are small, so a node that takes this long is stuck.
const TIMEOUT: Duration = Duration::from_secs(60);
/// What `EXPLAIN WHAT IF` says of the ways to an answer. They are counted, to show that each is tested.
pub const WAYS: [&str; 6] = ["Read directly", "Factorised", "Corrected", "rerun", "term executor", "table executor"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Load,
    PlainQuery,
    /// Judged only if it fails, and then as the baseline would be.
    Capture,
    Baseline,
    Scenario,
}

pub struct Check {
    pub step: Step,
    pub request: Request,
    pub got: Outcome,
    pub expected: Expected,
    pub verdict: Verdict,
    /// Which of [`WAYS`] gave the answer.
    pub ways: Vec<&'static str>,
}

/// A service of its own, so that a crash is blamed on the right case, and a connection to PostgreSQL.
pub struct Trial {
    binary: PathBuf,
    service: Service,
    /// One to each node, and statements take turns. None are left once one is lost.
    connections: Vec<Connection>,
    reference: Reference,
}

impl Trial {
    pub fn new(binary: &Path, nodes: usize, oracle: &Oracle) -> Result<Trial> {
        let (service, connections) = start(binary, nodes)?;
        Ok(Trial { binary: binary.into(), service, connections, reference: Reference::new(oracle)? })
    }

    /// Every check of the case, or none if PostgreSQL cannot load it.
    pub fn run(&mut self, case: &Case) -> Result<Vec<Check>> {
        if self.reference.load(case)?.is_err() {
            return Ok(Vec::new());
        }
        let settings = format!("RESET ALL; {}", case.settings.join("; "));
        self.connections.iter_mut().try_for_each(|connection| connection.execute(&settings).map(drop))?;
        let checks = self.ask(case)?;
        if self.connections.is_empty() {
            (self.service, self.connections) = start(&self.binary, self.service.node_count())?;
        } else {
            let tables = case.tables.iter().map(|table| format!("DROP TABLE IF EXISTS {}", table.name));
            for sql in tables.chain([format!("DROP CAPTURE IF EXISTS {}", case.capture.name)]) {
                self.send(&sql)?;
            }
        }
        Ok(checks)
    }

    fn ask(&mut self, case: &Case) -> Result<Vec<Check>> {
        for sql in case.load() {
            if let Err(failure) = self.send(&sql) {
                let expected = self.reference.expect(case, &Request::Plain)?;
                let verdict = Verdict::Difference(format!("error {}", failure.code));
                return Ok(vec![Check {
                    step: Step::Load,
                    request: Request::Plain,
                    got: Err(failure),
                    expected,
                    verdict,
                    ways: Vec::new(),
                }]);
            }
        }
        let (mut checks, mut captured) = (Vec::new(), false);
        for request in &case.requests {
            let step = match request {
                Request::Plain => Step::PlainQuery,
                _ if request.statements().is_empty() => Step::Baseline,
                _ => Step::Scenario,
            };
            if step != Step::PlainQuery && !std::mem::replace(&mut captured, true) {
                let mut got = self.send(&case.create_capture());
                // The relaxed query may fail, or have too many operators. Whether it should is another fuzzer's affair.
                if case.why_not && got.is_err() && !self.connections.is_empty() {
                    got = self.send(&case.capture.create());
                }
                if got.is_err() {
                    checks.push(self.check(case, Step::Capture, &Request::BASELINE, got)?);
                    break;
                }
            }
            let got = self.send(&case.sql(request)).map(|reply| case.answer(request, reply));
            let check = self.check(case, step, request, got)?;
            let hopeless = step != Step::Scenario && matches!(check.verdict, Verdict::Unjudged(_));
            checks.push(check);
            if hopeless || self.connections.is_empty() {
                break;
            }
        }
        Ok(checks)
    }

    fn check(&mut self, case: &Case, step: Step, request: &Request, got: Outcome) -> Result<Check> {
        let (verdict, expected) = judge(&mut self.reference, case, request, &got)?;
        let mut ways = Vec::new();
        if step == Step::Scenario && verdict == Verdict::SameRows && case.swept(request).is_none() {
            let explanation = self.connections[0].execute(&format!("EXPLAIN {}", case.sql(request)))?;
            ways.extend(
                WAYS.iter().filter(|way| explanation.golden_rows().concat().iter().any(|line| line.contains(*way))),
            );
        }
        Ok(Check { step, request: request.clone(), got, expected, verdict, ways })
    }

    fn send(&mut self, sql: &str) -> Outcome {
        self.connections.rotate_left(1);
        self.connections[0].run(sql).unwrap_or_else(|error| {
            self.connections.clear();
            Err(Failure::connection_lost(format!("{error:#}\n{}", self.service.log_tail())))
        })
    }
}

fn start(binary: &Path, nodes: usize) -> Result<(Service, Vec<Connection>)> {
    let service = Service::start(binary, nodes)?;
    let mut connections = (0..nodes).map(|node| service.connect(node)).collect::<Result<Vec<_>>>()?;
    connections.iter_mut().try_for_each(|connection| connection.set_timeout(TIMEOUT))?;
    Ok((service, connections))
}
