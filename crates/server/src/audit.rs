//! The record of who asked what: a log line for each statement when it ends, and its share of the metrics.
//!
//! Its node may be killed first. So a statement is also *announced* before it runs, and again before its client is sent
//! anything, if its names have turned out to stand for more than it says. It goes on only when that line has left the process.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use cluster::StatementId;
use exact::{Code, Error, Result};
use language::{Command, Statement, WhatIf};
use parking_lot::Mutex;
use scheduler::Account;
use session::{Named, Role};
use tracing::{Level, Span};

use crate::{Log, users};

const TARGET: &str = "audit";
const LOGGED_BYTES_MAX: usize = 4096;
const COMMENT_BYTES_MAX: usize = 768;
/// Of one line, as JSON has them. With the text, that stays below the 48 KiB at which journald cuts a line in two.
const NAMES_BYTES_MAX: usize = 16 << 10;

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
    text: String,
    /// The relations as it writes them, which is all there is to tell if it fails early.
    written: BTreeSet<String>,
    /// What its names turn out to stand for. These are logged in full, whatever the text is padded with.
    pub named: Named,
    /// The relations, as its last announcement had them, and how many were `named` when that was last checked.
    announced: Mutex<Option<(Vec<String>, usize)>>,
    pub started: Instant,
    rows: u64,
    outcome: Code,
}

impl Entry {
    /// Starts the clock.
    pub fn begin(label: Label, statement: &Statement) -> Entry {
        let mut entry = Entry::new(label, kind(&statement.command), loggable(statement));
        entry.written = written_relations(statement);
        entry.announce();
        entry
    }

    /// Fails unless all that is known of the statement is in the log, where it outlasts this process. An administrator
    /// may look at a node whose log has stalled.
    pub async fn await_record(&self, statement: &Statement, role: Role) -> Result<()> {
        if !tracing::enabled!(target: TARGET, Level::INFO) {
            return Ok(());
        }
        self.announce();
        match Log::await_written().await {
            Err(_) if role == Role::Administrator && self.touches_nothing_stored(statement) => {
                Log::await_on_disk().await;
                Ok(())
            }
            written => written,
        }
    }

    /// Whether the statement is only about its session or the system, as far as its names have been resolved.
    fn touches_nothing_stored(&self, statement: &Statement) -> bool {
        match statement.command {
            Command::Select { what_if: None, .. } => {
                pg_catalog::mention(statement) == pg_catalog::Mention::Relations
                    || self.named.lock().iter().chain(&self.written).all(|name| name.starts_with("whatif."))
            }
            Command::Set { .. } | Command::Show(_) | Command::Reset(_) => true,
            _ => false,
        }
    }

    /// Logs that the statement is running, unless the log has all that is known of it.
    fn announce(&self) {
        let (mut announced, count) = (self.announced.lock(), self.named.lock().len());
        // Names are only ever added.
        if announced.as_ref().is_some_and(|(_, checked)| *checked == count) {
            return;
        }
        let names = self.relations();
        if announced.as_ref().is_none_or(|(last, _)| *last != names) {
            let names = self.first_of(&names);
            tracing::info!(target: TARGET, parent: &self.label.span, names, text = self.text, "running");
        }
        *announced = Some((names, count));
    }

    /// The list for the caller's line. Any others get lines of their own.
    fn first_of<'a>(&self, lists: &'a [String]) -> &'a str {
        for names in &lists[1..] {
            tracing::info!(target: TARGET, parent: &self.label.span, names, "more names");
        }
        &lists[0]
    }

    /// Those whose names have been resolved, and the others as they are written, in lists that each fit a line.
    fn relations(&self) -> Vec<String> {
        let named = self.named.lock();
        let mut relations = Vec::from_iter(named.iter());
        if !self.written.iter().all(|name| named.contains(name)) {
            let own_names: BTreeSet<_> = named.iter().filter_map(|name| name.rsplit('.').next()).collect();
            relations.extend(self.written.difference(&named).filter(|name| !own_names.contains(name.as_str())));
            relations.sort();
        }
        let (mut lists, mut bytes) = (vec![vec![]], 0);
        for name in relations.into_iter().map(|name| language::quote(name)) {
            let escapes = name.bytes().filter(|byte| byte.is_ascii_control() || b"\"\\".contains(byte)).count();
            let own_bytes = name.len() + "u0000".len() * escapes + ", ".len();
            bytes += own_bytes;
            match lists.last_mut() {
                Some(last) if bytes <= NAMES_BYTES_MAX => last.push(name),
                _ => {
                    lists.push(vec![name]);
                    bytes = own_bytes;
                }
            }
        }
        lists.iter().map(|list| list.join(", ")).collect()
    }

    /// Text that did not parse is never logged: nobody can tell which part of it is a password.
    pub fn unparsed(label: Label, error: &Error) {
        Entry::new(label, "invalid", String::new()).outcome = error.code;
    }

    /// For the commit with which a message, a pipeline or a request ends, though it has no such statement.
    pub fn implicit_commit(label: Label) -> Entry {
        Entry::new(label, "other", "COMMIT /* implicit */".to_owned())
    }

    fn new(label: Label, kind: &'static str, text: String) -> Entry {
        metrics::gauge!("whatif_statements_running").increment(1);
        Entry {
            account: Account::of(label.id.0),
            label,
            kind,
            text,
            written: BTreeSet::new(),
            named: Named::default(),
            announced: Mutex::default(),
            started: Instant::now(),
            rows: 0,
            outcome: Code::new(b"08006"),
        }
    }

    /// How the statement is shown while it runs. Where part of it is withheld, a comment may have the secret too.
    pub fn text_with_comments(&self, statement: &Statement) -> String {
        let [before, after] = &statement.comments;
        // No comment is long enough to push the statement out of sight.
        let is_shown = statement.text.starts_with(&self.text) && before.len() <= COMMENT_BYTES_MAX;
        if is_shown && !matches!(statement.command, Command::User(_)) {
            [before, &self.text, &after[..after.floor_char_boundary(COMMENT_BYTES_MAX)]].concat()
        } else {
            self.text.clone()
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
        let lists = self.relations();
        let relations = self.first_of(&lists);
        self.named.lock().clear();
        tracing::info!(
            target: TARGET,
            parent: &self.label.span,
            kind,
            sqlstate,
            rows = self.rows,
            elapsed_us = elapsed.as_micros() as u64,
            relations,
            sql = self.text,
        );
        metrics::gauge!("whatif_statements_running").decrement(1);
        metrics::counter!("whatif_statements_total", "kind" => kind, "sqlstate" => sqlstate.to_owned()).increment(1);
        metrics::histogram!("whatif_statement_seconds", "kind" => kind).record(elapsed);
    }
}

fn written_relations(statement: &Statement) -> BTreeSet<String> {
    let mut names = statement.relations();
    let what_if = match &statement.command {
        Command::CreateScenario(create) => Some(&create.what_if),
        command => command.what_if().and_then(Option::as_ref),
    };
    names.extend(what_if.into_iter().flat_map(WhatIf::steps).flat_map(|step| step.relations()));
    match &statement.command {
        Command::Drop(drop) => names.extend(drop.names.iter().map(|name| name.text.clone())),
        Command::AlterTable(alter) => names.extend([alter.name.text.clone()]),
        Command::CreateScenario(create) => {
            names.extend(create.what_if.steps().iter().filter_map(|step| Some(step.table()?.text.clone())));
        }
        _ => {}
    }
    names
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
            let login = match (change.can_sign_in, change.action) {
                (Some(false), _) => " NOLOGIN",
                (Some(true), language::UserAction::Alter) => " LOGIN",
                _ => "",
            };
            let groups = String::from_iter(change.in_roles.iter().map(|group| format!(" IN ROLE {}", group.text)));
            let others = String::from_iter(change.others.iter().map(|name| format!(", {}", name.text)));
            format!("{} {}{others}{role}{login}{password}{groups}{quota}", users::tag(change.action), change.name.text)
        }
        Command::CopyFrom(copy) if copy.path.as_ref().is_some_and(|path| could_hold_secret(path)) => {
            format!("COPY {} FROM (withheld)", copy.table.text)
        }
        Command::CreateExternalTable(create) if could_hold_secret(&create.location.path) => {
            format!("CREATE EXTERNAL TABLE {} (withheld)", create.name.text)
        }
        Command::AlterTable(alter) if alter.locations().any(could_hold_secret) => {
            format!("ALTER TABLE {} SET LOCATION (withheld)", alter.name.text)
        }
        Command::CopyTo(copy) if copy.path.as_ref().is_some_and(|path| could_hold_secret(path)) => {
            "COPY … TO (withheld)".to_owned()
        }
        Command::Backup { path, .. } | Command::ShowBackups(path) | Command::Restore { path, .. }
            if could_hold_secret(path) =>
        {
            format!("{} (withheld)", statement.text.split(|c: char| !c.is_alphabetic()).next().unwrap_or_default())
        }
        _ => statement.text[..statement.text.floor_char_boundary(LOGGED_BYTES_MAX)].to_owned(),
    }
}

/// Keys and signatures travel before a URL's host, or in its query.
fn could_hold_secret(path: &str) -> bool {
    path.contains(['@', '?'])
}
