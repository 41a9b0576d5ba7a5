//! Runs a case on whatif and on PostgreSQL.

mod families;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use oracle::Oracle;

use super::case::{Case, Request};
use super::judge::{Verdict, judge, judge_alteration};
use super::reference::{Admission, Expected, Reference};
use crate::sql::{Alteration, Statement};
use crate::{Agreement, Connection, Failure, Outcome, Service};

/// Cases are small, so a node that takes this long is stuck.
const TIMEOUT: Duration = Duration::from_secs(60);
/// What `EXPLAIN WHAT IF` says of the ways to an answer. They are counted, to show that each is tested.
pub const WAYS: [&str; 14] = [
    "Read directly",
    "only the keys that are asked for",
    "Factorised",
    "In circuits",
    "once, by 1 circuit",
    "within the last plan",
    "Not wired",
    "rerun",
    "term executor",
    "table executor",
    "A cached level",
    "Bracketed",
    "the day of",
    "the hour of",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Load,
    PlainQuery,
    /// Judged only if it fails, and then as the baseline would be.
    Capture,
    Baseline,
    Scenario,
    /// All the points of one.
    Sweep,
    Shapley,
    /// A real change: its error, or the tables after it.
    Change,
    /// An alteration's error, or its table after it.
    Alteration,
}

impl Step {
    fn of(request: &Request) -> Step {
        match request {
            Request::Plain => Step::PlainQuery,
            _ if request.statements().is_empty() => Step::Baseline,
            _ => Step::Scenario,
        }
    }
}

pub struct Check {
    pub step: Step,
    pub request: Request,
    pub got: Outcome,
    pub expected: Expected,
    pub verdict: Verdict,
    /// Which of [`WAYS`] gave the answer.
    pub ways: Vec<&'static str>,
    /// The changes and refreshes that came between the capture and the request.
    pub history: Vec<String>,
}

/// A service of its own, so that a crash is blamed on the right case, and a connection to PostgreSQL.
pub struct Trial {
    binary: PathBuf,
    service: Service,
    /// One to each node, and statements take turns. None are left once one is lost.
    connections: Vec<Connection>,
    reference: Reference,
    /// See [`Check::history`].
    history: Vec<String>,
    /// Of the last case's capture.
    pub terms: u64,
}

impl Trial {
    pub fn new(binary: &Path, nodes: usize, oracle: &Oracle) -> Result<Trial> {
        let (service, connections) = start(binary, nodes)?;
        Ok(Trial {
            binary: binary.into(),
            service,
            connections,
            reference: Reference::new(oracle)?,
            history: vec![],
            terms: 0,
        })
    }

    pub fn service(&self) -> &Service {
        &self.service
    }

    /// Every check of the case, or none if PostgreSQL cannot load it.
    pub fn run(&mut self, case: &Case) -> Result<Vec<Check>> {
        if self.reference.load(case)?.is_err() {
            return Ok(Vec::new());
        }
        let settings = format!("RESET ALL; {}", case.settings.join("; "));
        self.connections.iter_mut().try_for_each(|connection| connection.execute(&settings).map(drop))?;
        self.history.clear();
        let mut checks = self.ask(case)?;
        for statements in &case.changes {
            let is_captured = checks.iter().any(|check| check.step > Step::Capture);
            let goes_on = is_captured && checks.iter().all(|check| !matches!(check.verdict, Verdict::Difference(_)));
            if !goes_on || !self.change(case, statements, &mut checks)? {
                break;
            }
        }
        self.terms = self.connections.first_mut().and_then(|first| crate::compare::terms(first).ok()).unwrap_or(0);
        self.alter(case, &mut checks)?;
        if self.connections.is_empty() {
            (self.service, self.connections) = start(&self.binary, self.service.node_count())?;
        } else {
            for sql in case.unload() {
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
                    history: Vec::new(),
                }]);
            }
        }
        let (mut checks, mut captured) = (Vec::new(), false);
        for request in &case.requests {
            let step = Step::of(request);
            if step != Step::PlainQuery && !std::mem::replace(&mut captured, true) {
                let got = self.capture(case);
                if got.is_err() {
                    checks.push(self.check(case, Step::Capture, &Request::BASELINE, got)?);
                    break;
                }
            }
            let check = if step == Step::PlainQuery
                && case.binds_parameters
                && let Some((sql, values)) = self.reference.with_placeholders(case)?
            {
                let got = self.converse(|connection| connection.run_bound(&sql, &values));
                let history = vec![format!("-- It was sent as {sql} with {values:?}")];
                Check { history, ..self.check(case, step, request, got)? }
            } else {
                let got = self.send(&case.sql(request)).map(|reply| case.answer(request, reply));
                self.check(case, step, request, got)?
            };
            let hopeless = step != Step::Scenario && matches!(check.verdict, Verdict::Unjudged(_));
            let is_answered = step == Step::Scenario && check.got.is_ok();
            checks.push(check);
            if is_answered {
                checks.extend(self.sweep(case, request)?);
                checks.extend(self.shapley(case, request)?);
            }
            if hopeless || self.connections.is_empty() {
                break;
            }
        }
        Ok(checks)
    }

    fn capture(&mut self, case: &Case) -> Outcome {
        let (before, after) = case.renamings();
        before.iter().try_for_each(|sql| self.send(sql).map(drop))?;
        let mut got = self.send(&case.create_capture(case.why_not));
        // The relaxed query may fail, or have too many operators. Whether it should is another fuzzer's affair.
        if case.why_not && got.as_ref().is_err_and(|failure| !failure.is_a_fault()) {
            got = self.send(&case.create_capture(false));
        }
        let restored = after.iter().try_for_each(|sql| self.send(sql).map(drop));
        got.and_then(|reply| restored.map(|()| reply))
    }

    /// Alters the tables, unless the connection is lost or the two systems may already have different ones.
    fn alter(&mut self, case: &Case, checks: &mut Vec<Check>) -> Result<()> {
        let is_in_doubt = |check: &Check| match check.verdict {
            Verdict::Difference(_) => true,
            Verdict::Unsupported(_) | Verdict::Unjudged(_) => check.step == Step::Change,
            _ => false,
        };
        if case.alterations.is_empty() || self.connections.is_empty() || checks.iter().any(is_in_doubt) {
            return Ok(());
        }
        for sql in case.drop_views() {
            self.send(&sql)?;
            self.history.push(sql);
        }
        for (Alteration { sql, table }, outcome) in case.alterations.iter().zip(self.reference.alter(case)?) {
            let select = format!("SELECT * FROM {table}");
            let got = self.send(sql).and_then(|_| self.send(&select));
            self.history.extend([sql.clone(), select]);
            let verdict = judge_alteration(&got, &outcome);
            let goes_on = verdict == Verdict::SameRows;
            checks.push(Check {
                step: Step::Alteration,
                request: Request::BASELINE,
                got,
                expected: Expected { admission: Admission::Admitted, outcome, failed_statement: None },
                verdict,
                ways: vec![],
                history: self.history.clone(),
            });
            if !goes_on {
                break;
            }
        }
        Ok(())
    }

    /// Makes a real change, and tells whether both systems still have the same tables and capture.
    ///
    /// Until its refresh the capture must answer as before, so PostgreSQL gets the change only after those requests.
    fn change(&mut self, case: &Case, statements: &[Statement], checks: &mut Vec<Check>) -> Result<bool> {
        // The judge knows a change as a scenario that need not be declared.
        let unlimited = Case { settings: vec![], ..case.clone() };
        let request = Request::Scenario { statements: statements.to_vec(), outer: None };
        let transaction = statements.iter().join("; ");
        let changed = self.send(&transaction);
        let has_failed = changed.is_err();
        self.history.extend((!has_failed).then_some(transaction));
        let got = changed.and_then(|_| self.send(&case.sql(&Request::Plain)));
        checks.push(self.check(&unlimited, Step::Change, &request, got)?);
        let made = if has_failed { &[] } else { statements };
        if !self.ask_before_refresh(case, made, checks)? || self.connections.is_empty() {
            return Ok(false);
        }
        for table in &case.tables {
            let sql =
                format!("SELECT {} FROM {}", table.columns.iter().map(|column| &column.name).join(", "), table.name);
            let got = self.send(&sql);
            let outcome = self.reference.query(&sql)?;
            if !matches!((&got, &outcome), (Ok(ours), Ok(theirs)) if ours.compare(theirs, false) == Agreement::Identical)
            {
                let expected = Expected { admission: Admission::Admitted, outcome, failed_statement: None };
                let verdict = Verdict::Difference("a table has other rows".into());
                let history = [&self.history[..], &[sql]].concat();
                checks.push(Check { step: Step::Change, request, got, expected, verdict, ways: vec![], history });
                return Ok(false);
            }
        }
        let refresh = format!("REFRESH CAPTURE {}", case.capture.name);
        let refreshed = self.send(&refresh);
        self.history.push(refresh);
        if let Err(failure) = &refreshed {
            // As at its creation, it may be only the relaxed query that fails. Then the capture must do without.
            let is_relaxed = case.why_not && failure.is_about_data();
            let got = if is_relaxed {
                self.send(&case.create_capture(false).replacen("CREATE", "CREATE OR REPLACE", 1))
            } else {
                refreshed
            };
            if got.is_err() {
                checks.push(self.check(case, Step::Capture, &Request::BASELINE, got)?);
            }
            return Ok(false);
        }
        self.ask_again(case, checks).map(|()| !self.connections.is_empty())
    }

    /// Makes the change in PostgreSQL, and says whether it could. Until the refresh, requests see it only in the
    /// tables that are not the capture's.
    fn ask_before_refresh(&mut self, case: &Case, made: &[Statement], checks: &mut Vec<Check>) -> Result<bool> {
        let changed = made.iter().filter_map(Statement::table).unique();
        let (captured, others): (Vec<_>, Vec<_>) = changed.partition(|table| case.captures(table));
        if others.is_empty() {
            self.ask_again(case, checks)?;
            return Ok(made.is_empty() || self.reference.change(case, made)?.is_ok());
        }
        self.reference.save(&captured, "as_captured")?;
        let is_made = self.reference.change(case, made)?.is_ok();
        self.reference.save(&captured, "as_changed")?;
        self.reference.put_back(&captured, "as_captured")?;
        self.ask_again(case, checks)?;
        self.reference.put_back(&captured, "as_changed")?;
        Ok(is_made)
    }

    fn ask_again(&mut self, case: &Case, checks: &mut Vec<Check>) -> Result<()> {
        for request in case.requests.iter().filter(|request| !matches!(request, Request::Plain)) {
            if !self.connections.is_empty() {
                let got = self.send(&case.sql(request)).map(|reply| case.answer(request, reply));
                checks.push(self.check(case, Step::of(request), request, got)?);
            }
        }
        Ok(())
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
        Ok(Check { step, request: request.clone(), got, expected, verdict, ways, history: self.history.clone() })
    }

    fn send(&mut self, sql: &str) -> Outcome {
        self.converse(|connection| connection.run(sql))
    }

    /// Has the next node in turn give an outcome.
    fn converse(&mut self, exchange: impl FnOnce(&mut Connection) -> Result<Outcome>) -> Outcome {
        if self.connections.is_empty() {
            return Err(Failure::connection_lost("it was lost earlier".into()));
        }
        self.connections.rotate_left(1);
        exchange(&mut self.connections[0]).unwrap_or_else(|error| {
            self.connections.clear();
            Err(Failure::connection_lost(format!("{error:#}\n{}", self.service.log_tail())))
        })
    }
}

fn start(binary: &Path, nodes: usize) -> Result<(Service, Vec<Connection>)> {
    let mut service = Service::start(binary, nodes)?;
    // The report holds them to their shares.
    service.expect_fallbacks(&crate::fallbacks::WATCHED);
    let mut connections = (0..nodes).map(|node| service.connect(node)).collect::<Result<Vec<_>>>()?;
    connections.iter_mut().try_for_each(|connection| connection.set_timeout(TIMEOUT))?;
    Ok((service, connections))
}
