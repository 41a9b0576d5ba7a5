//! The record of who asked what: one log line for each statement when it ends, and its share of the metrics.

use std::net::SocketAddr;
use std::time::Instant;

use cluster::StatementId;
use exact::{Code, Error, Result};
use language::{Command, Statement};
use tracing::Span;

use crate::users;

const TARGET: &str = "audit";
const LOGGED_BYTES_MAX: usize = 4096;

/// An id for one of a client's statements, and the span that names it in the log.
pub struct Label {
    id: StatementId,
    span: Span,
}

impl Label {
    pub fn new(user: &str, client: SocketAddr) -> Label {
        let id = StatementId(rand::random());
        // The highest level, so that whatever is logged on the statement's behalf carries its id.
        Label { id, span: tracing::error_span!("statement", %id, user, %client) }
    }
}

/// A statement that is running. If it is dropped before it ends, its client has left.
pub struct Entry {
    label: Label,
    kind: &'static str,
    text: String,
    started: Instant,
    rows: u64,
    outcome: Code,
}

impl Entry {
    pub fn begin(label: Label, statement: &Statement) -> Entry {
        Entry::new(label, kind(&statement.command), loggable(statement))
    }

    /// Text that did not parse is never logged: nobody can tell which part of it is a password.
    pub fn unparsed(label: Label, error: &Error) {
        Entry::new(label, "invalid", String::new()).outcome = error.code;
    }

    fn new(label: Label, kind: &'static str, text: String) -> Entry {
        metrics::gauge!("whatif_statements_running").increment(1);
        Entry { label, kind, text, started: Instant::now(), rows: 0, outcome: Code::new(b"08006") }
    }

    /// The work, with the statement's id on all that it logs, on any node.
    pub fn cover<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        StatementId::attach(Some(self.label.id), self.label.span.clone(), work)
    }

    /// Takes the count of rows that were sent or loaded, or the error. It is logged when it is dropped.
    pub fn end(&mut self, outcome: Result<u64, &Error>) {
        match outcome {
            Ok(rows) => (self.rows, self.outcome) = (rows, Code::new(b"00000")),
            Err(error) => {
                self.outcome = error.code;
                if error.code == Code::INTERNAL {
                    tracing::error!(parent: &self.label.span, error = error.message, "internal error");
                }
            }
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let (kind, sqlstate, elapsed) = (self.kind, self.outcome.as_str(), self.started.elapsed());
        let (rows, elapsed_us) = (self.rows, elapsed.as_micros() as u64);
        tracing::info!(target: TARGET, parent: &self.label.span, kind, sqlstate, rows, elapsed_us, sql = self.text);
        metrics::gauge!("whatif_statements_running").decrement(1);
        metrics::counter!("whatif_statements_total", "kind" => kind, "sqlstate" => sqlstate.to_owned()).increment(1);
        metrics::histogram!("whatif_statement_seconds", "kind" => kind).record(elapsed);
    }
}

fn kind(command: &Command) -> &'static str {
    match command {
        Command::Select { what_if: Some(_), .. } => "what_if",
        Command::Select { .. } | Command::CopyTo(_) => "select",
        Command::Explore { .. } => "explore",
        Command::WhyNot { .. } => "why_not",
        Command::CreateCapture(_) => "capture",
        Command::CopyFrom(_) | Command::Insert(_) => "load",
        _ => "other",
    }
}

fn loggable(statement: &Statement) -> String {
    match &statement.command {
        Command::User(change) => {
            let role = change.is_administrator.map_or("", |is| if is { " ADMINISTRATOR" } else { " ANALYST" });
            let password = if change.password.is_some() { " PASSWORD (withheld)" } else { "" };
            format!("{} {}{role}{password}", users::tag(change.action), change.name.text)
        }
        Command::CopyFrom(copy) if copy.path.as_ref().is_some_and(|path| could_hold_secret(path)) => {
            format!("COPY {} FROM (withheld)", copy.table.text)
        }
        _ => statement.text[..statement.text.floor_char_boundary(LOGGED_BYTES_MAX)].to_owned(),
    }
}

/// Keys and signatures travel before a URL's host, or in its query.
fn could_hold_secret(path: &str) -> bool {
    path.contains(['@', '?'])
}
