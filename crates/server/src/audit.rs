//! The record of who asked what: one log line for each statement when it ends, and its share of the metrics.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use cluster::StatementId;
use exact::{Code, Error, Result};
use language::{Command, Statement};
use scheduler::Account;
use session::Reads;
use tracing::Span;

use crate::users;

const TARGET: &str = "audit";
const LOGGED_BYTES_MAX: usize = 4096;
/// Of the comment before a statement, which must not push the statement out of `pg_stat_activity`.
const COMMENT_BYTES_MAX: usize = 512;

/// An id for one of a client's statements, and the span that names it in the log.
pub struct Label {
    pub id: StatementId,
    span: Span,
}

impl Label {
    /// Draws the id.
    pub fn new(user: &str, client: SocketAddr) -> Label {
        let id = StatementId(rand::random());
        // The highest level, so that whatever is logged on the statement's behalf carries its id.
        Label { id, span: tracing::error_span!("statement", %id, user, %client) }
    }
}

/// A statement that is running. If it is dropped before it ends, its client has left.
pub struct Entry {
    label: Label,
    /// What it uses is charged here.
    pub account: Arc<Account>,
    kind: &'static str,
    /// Its text, without secrets, and perhaps cut short.
    pub text: String,
    /// In full, since whatever the text is padded with, the line must tell what was read.
    pub reads: Reads,
    /// The relations in its text. They stand in for those if it has not got as far as looking any up.
    mentioned: BTreeSet<String>,
    started: Instant,
    rows: u64,
    outcome: Code,
}

impl Entry {
    /// Starts the clock.
    pub fn begin(label: Label, statement: &Statement, reads: Reads) -> Entry {
        let mut entry = Entry::new(label, kind(&statement.command), loggable(statement));
        entry.reads = reads;
        entry.mentioned = statement.relations();
        entry
    }

    /// Text that did not parse is never logged: nobody can tell which part of it is a password.
    pub fn unparsed(label: Label, error: &Error) {
        Entry::new(label, "invalid", String::new()).outcome = error.code;
    }

    fn new(label: Label, kind: &'static str, text: String) -> Entry {
        metrics::gauge!("whatif_statements_running").increment(1);
        Entry {
            account: Account::of(label.id.0),
            label,
            kind,
            text,
            reads: Reads::default(),
            mentioned: BTreeSet::new(),
            started: Instant::now(),
            rows: 0,
            outcome: Code::new(b"08006"),
        }
    }

    /// The work, done on the statement's account and with its id on all that it logs, on any node.
    pub fn cover<T, E, F>(&self, work: F) -> impl Future<Output = Result<T, E>> + use<T, E, F>
    where
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    {
        StatementId::attach(Some(self.label.id), self.label.span.clone(), self.account.govern(work))
    }

    /// Takes the count of rows that were sent or loaded, or the error. It is logged when it is dropped.
    pub fn end(&mut self, outcome: Result<u64, &Error>) {
        match outcome {
            Ok(rows) => {
                self.rows = rows;
                self.outcome = Code::new(b"00000");
            }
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
        let kind = self.kind;
        let sqlstate = self.outcome.as_str();
        let elapsed = self.started.elapsed();
        let read = self.reads.take();
        let relations = if read.is_empty() { &self.mentioned } else { &read };
        let relations: Vec<_> = relations.iter().map(|name| language::quote(name)).collect();
        tracing::info!(
            target: TARGET,
            parent: &self.label.span,
            kind,
            sqlstate,
            rows = self.rows,
            elapsed_us = elapsed.as_micros() as u64,
            relations = relations.join(", "),
            sql = self.text,
        );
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
        Command::Change(step) if !step.is_insert() => "change",
        Command::CopyFrom(_) | Command::Insert(_) | Command::Change(_) | Command::CreateTableAs(_) => "load",
        _ => "other",
    }
}

fn loggable(statement: &Statement) -> String {
    match &statement.command {
        Command::User(change) => {
            let role = change.is_administrator.map_or("", |is| if is { " ADMINISTRATOR" } else { " ANALYST" });
            let password = if change.password.is_some() { " PASSWORD (withheld)" } else { "" };
            let quota = match &change.quota {
                Some((setting, Some(value))) => format!(" SET {setting} = '{value}'"),
                Some((setting, None)) => format!(" RESET {setting}"),
                None => String::new(),
            };
            let login = change.can_sign_in.map_or("", |can| if can { " LOGIN" } else { " NOLOGIN" });
            let groups: String = change.in_roles.iter().map(|role| format!(" IN ROLE {}", role.text)).collect();
            format!("{} {}{role}{login}{groups}{password}{quota}", users::tag(change.action), change.name.text)
        }
        Command::CopyFrom(copy) if copy.path.as_ref().is_some_and(|path| could_hold_secret(path)) => {
            format!("COPY {} FROM (withheld)", copy.table.text)
        }
        Command::Backup(path) | Command::ShowBackups(path) | Command::Restore { path, .. }
            if could_hold_secret(path) =>
        {
            "(a statement on backups, withheld)".into()
        }
        _ => [cut(&statement.leading_comment, COMMENT_BYTES_MAX), cut(&statement.text, LOGGED_BYTES_MAX)].concat(),
    }
}

/// What is cut short still ends a comment's line, or else the statement would seem part of it.
fn cut(text: &str, bytes_max: usize) -> Cow<'_, str> {
    if text.len() <= bytes_max {
        text.into()
    } else {
        format!("{}…\n", &text[..text.floor_char_boundary(bytes_max)]).into()
    }
}

/// Keys and signatures travel before a URL's host, or in its query.
fn could_hold_secret(path: &str) -> bool {
    path.contains(['@', '?'])
}
