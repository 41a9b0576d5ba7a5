//! `pg_catalog` and `information_schema`, which is how psql's `\d`, drivers and BI tools learn what there is.
//!
//! Their queries use much of PostgreSQL that we do not have (arrays, object ids, regular expressions), and none of its
//! arithmetic. So they alone go to DataFusion's own SQL front end, with `datafusion-pg-catalog`. That context sees the
//! names and types of tables and captures but never their rows, so no answer about data can come from it.
//!
//! It is made on first use. A query changes nothing in it that the next does not set anew, so a panic in those libraries
//! costs the query and not the node. They know nothing of our limits, which `vetting` and `bounds` add.

mod absent;
mod bounds;
mod calls;
mod context;
mod dates;
mod functions;
mod intervals;
mod naming;
mod patterns;
mod regclass;
mod results;
mod rewrite;
mod sessions;
mod settings;
mod spelling;
mod subqueries;
mod vetting;
mod visibility;

use std::future::poll_fn;
use std::time::Duration;

use datafusion_pg_catalog::pg_catalog::PG_CATALOG_TABLES;
use exact::{Error, Result};
use language::{Argument, Command, Statement};
use scheduler::Queue;
use session::{Listed, Rows, User};

pub use self::calls::Calls;
use self::context::Context;
use self::sessions::Signals;
use crate::activity::{Activity, Signal};
use crate::limits;

/// The libraries recurse over a query without a bound of their own. Only the part that is used takes memory.
const STACK_BYTES: usize = 256 << 20;
const QUERIES_RUNNING_MAX: usize = 2;
const QUERIES_WAITING_MAX: usize = 1024;
const QUANTUM: Duration = Duration::from_millis(200);
const QUERY_BYTES_MAX: usize = 32 << 10;
/// Whatever the session's `statement_timeout` is.
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);

/// The server's functions that are called without parentheses.
const KEYWORD_FUNCTIONS: [&str; 4] = ["current_catalog", "current_schema", "current_user", "session_user"];
/// The others, besides those whose names begin with `pg_` or `has_`.
const FUNCTIONS: &str = "col_description current_database current_schemas current_setting format_type obj_description \
    shobj_description to_regtype version";

/// How a statement shows that it is about the server.
pub enum Mention {
    None,
    /// It reads catalog relations, and no others.
    Relations,
    /// It reads no relation, and seems to call one of the server's functions.
    Function,
}

/// Tells from the text and the names alone.
pub fn mention(statement: &Statement) -> Mention {
    let Command::Select { explain: false, what_if: None, .. } = statement.command else {
        return Mention::None;
    };
    let is_catalog = |name: &String| match name.split_once('.') {
        Some((schema, _)) => ["pg_catalog", "information_schema"].contains(&schema),
        None => PG_CATALOG_TABLES.contains(&name.as_str()) || name == sessions::VIEW,
    };
    match statement.relations() {
        relations if relations.is_empty() && !Calls::in_text(&statement.text).is_empty() => Mention::Function,
        relations if !relations.is_empty() && relations.iter().all(is_catalog) => Mention::Relations,
        _ => Mention::None,
    }
}

/// `name` is in lower case.
fn is_servers_function(name: &str) -> bool {
    name.starts_with("pg_")
        || name.starts_with("has_")
        || KEYWORD_FUNCTIONS.into_iter().chain(FUNCTIONS.split_whitespace()).any(|other| other == name)
}

/// Whether the query needs to know the cluster's sessions, which costs a message to every node.
pub fn needs_sessions(statement: &Statement) -> bool {
    let text = statement.text.to_ascii_lowercase();
    [sessions::VIEW, sessions::CANCEL, sessions::TERMINATE].iter().any(|name| text.contains(name))
}

/// Whether the query could show which users are pending, which costs a question to the catalog.
pub fn needs_pending_users(statement: &Statement) -> bool {
    statement.relations().iter().any(|name| name.trim_start_matches("pg_catalog.") == "pg_roles")
}

/// A query, with all that it may ask about.
pub struct Query {
    pub text: String,
    pub reads_relations: bool,
    pub arguments: Vec<Argument>,
    pub user: User,
    /// The process id of the session that asks.
    pub pid: i32,
    pub settings: Vec<(String, String)>,
    /// The rows of `pg_settings`: a name, a value and its unit.
    pub settings_in_units: Vec<(&'static str, String, Option<&'static str>)>,
    pub search_path: Vec<String>,
    pub contents: Contents,
    /// Empty unless it [needs them](needs_sessions).
    pub sessions: Vec<Activity>,
}

/// What the catalog describes.
#[derive(Clone, PartialEq)]
pub struct Contents {
    pub listing: Vec<Listed>,
    pub users: Vec<User>,
    /// Empty unless a query [needs them](needs_pending_users).
    pub pending_users: Vec<String>,
}

/// A query's rows, and what it wants done.
pub struct Answer {
    pub rows: Rows,
    /// From its calls of `pg_cancel_backend` and `pg_terminate_backend`.
    pub signals: Vec<Signal>,
}

/// A node's one context, and the line for it.
pub struct PgCatalog {
    /// Locked while a query's names are looked up, but not while it runs.
    context: tokio::sync::Mutex<Option<Context>>,
    queries: Queue,
}

impl Default for PgCatalog {
    fn default() -> PgCatalog {
        let queries = Queue::new("queries on pg_catalog", QUERIES_RUNNING_MAX, QUERIES_WAITING_MAX, QUANTUM);
        PgCatalog { context: Default::default(), queries }
    }
}

impl PgCatalog {
    /// Runs the query in the caller's task.
    pub async fn answer(&self, query: Query) -> Result<Answer> {
        if query.text.len() > QUERY_BYTES_MAX {
            return Err(limits::exceeded(format!("a query on pg_catalog can have {} KiB", QUERY_BYTES_MAX >> 10)));
        }
        scheduler::Account::current().within(QUERY_TIMEOUT, self.run_in_turn(&query)).await
    }

    async fn run_in_turn(&self, query: &Query) -> Result<Answer> {
        let _permit = self.queries.permit().await?;
        let mut answering = Box::pin(self.run(query));
        let answering = poll_fn(|context| stacker::grow(STACK_BYTES, || answering.as_mut().poll(context)));
        let answer = scheduler::contain_panics(answering).await;
        answer.unwrap_or_else(|| Err(Error::unsupported("this query on pg_catalog")))
    }

    async fn run(&self, query: &Query) -> Result<Answer> {
        let signals = Signals::default();
        let planned = {
            let mut context = self.context.lock().await;
            let context = match &mut *context {
                Some(context) => context,
                absent => absent.insert(Context::new().map_err(Error::internal)?),
            };
            context.show(&query.contents).await.map_err(Error::internal)?;
            context.plan(query, &signals).await.map_err(results::error)?
        };
        let (schema, batches) = context::collect(planned).await.map_err(results::error)?;
        let signals = std::mem::take(&mut *signals.lock());
        let mut rows = results::rows(&schema, &batches)?;
        naming::name_columns(&mut rows.fields, &query.text);
        Ok(Answer { rows, signals })
    }
}
