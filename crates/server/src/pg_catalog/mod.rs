//! `pg_catalog` and `information_schema`, which is how psql's `\d`, drivers and BI tools learn what there is.
//!
//! Their queries use much of PostgreSQL that we do not have (arrays, object ids, regular expressions), and none of its
//! arithmetic. So they alone go to DataFusion's own SQL front end, with `datafusion-pg-catalog`. That context sees the
//! names and types of tables and captures but never their rows, so no answer about data can come from it.
//!
//! It is made on first use, on a thread of its own, and answers one query at a time. It holds nothing that cannot be
//! made again, so a panic in those libraries costs the query and the context, not the node.

mod absent;
mod context;
mod functions;
mod results;
mod rewrite;

use std::panic::AssertUnwindSafe;
use std::sync::OnceLock;
use std::time::Duration;

use datafusion_pg_catalog::pg_catalog::PG_CATALOG_TABLES;
use exact::{Error, Result};
use futures::FutureExt;
use language::{Argument, Command, Statement};
use session::{Listed, Rows, User};
use tokio::sync::{mpsc, oneshot};

use self::context::Context;
use crate::limits;

/// Whoever turns panics into crashes should spare this thread.
pub const THREAD_NAME: &str = "pg_catalog";
const STACK_BYTES: usize = 256 << 20;
const QUERIES_QUEUED_MAX: usize = 64;
const QUERY_BYTES_MAX: usize = 32 << 10;
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);

/// Functions that tell about the session, besides those whose names begin with `pg_`.
const SESSION_FUNCTIONS: [&str; 8] = [
    "current_catalog",
    "current_database",
    "current_schema",
    "current_schemas",
    "current_setting",
    "current_user",
    "session_user",
    "version",
];

/// How a statement shows that it is about the server.
pub enum Mention {
    None,
    /// It reads catalog relations, and no others.
    Relations,
    /// It reads no relation, and has a word that may be a call of one of the server's functions.
    Word,
}

pub fn mention(statement: &Statement) -> Mention {
    let Command::Select { explain: false, what_if: None, .. } = statement.command else {
        return Mention::None;
    };
    let is_catalog = |name: &String| match name.split_once('.') {
        Some((schema, _)) => ["pg_catalog", "information_schema"].contains(&schema),
        None => PG_CATALOG_TABLES.contains(&name.as_str()),
    };
    let is_function =
        |word: &str| word.starts_with("pg_") || SESSION_FUNCTIONS.iter().any(|name| name.eq_ignore_ascii_case(word));
    let mut words = statement.text.split(|c: char| !c.is_alphanumeric() && c != '_');
    match statement.relations() {
        relations if relations.is_empty() && words.any(is_function) => Mention::Word,
        relations if !relations.is_empty() && relations.iter().all(is_catalog) => Mention::Relations,
        _ => Mention::None,
    }
}

pub struct Query {
    pub text: String,
    pub arguments: Vec<Argument>,
    pub user: String,
    pub settings: Vec<(String, String)>,
    pub contents: Contents,
}

/// What the catalog describes.
#[derive(Clone, PartialEq)]
pub struct Contents {
    pub listing: Vec<Listed>,
    pub users: Vec<User>,
}

type Request = (Query, oneshot::Sender<Result<Rows>>);

#[derive(Default)]
pub struct PgCatalog(OnceLock<mpsc::Sender<Request>>);

impl PgCatalog {
    pub async fn answer(&self, query: Query) -> Result<Rows> {
        if query.text.len() > QUERY_BYTES_MAX {
            return Err(limits::exceeded(format!("a query on pg_catalog can have {} KiB", QUERY_BYTES_MAX >> 10)));
        }
        let (reply, answer) = oneshot::channel();
        self.0.get_or_init(start).send((query, reply)).await.map_err(Error::internal)?;
        answer.await.map_err(Error::internal)?
    }
}

fn start() -> mpsc::Sender<Request> {
    let (sender, requests) = mpsc::channel(QUERIES_QUEUED_MAX);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().expect("it needs no resources");
    let thread = std::thread::Builder::new().name(THREAD_NAME.to_owned()).stack_size(STACK_BYTES);
    thread.spawn(move || runtime.block_on(serve(requests))).expect("a thread can be started");
    sender
}

async fn serve(mut requests: mpsc::Receiver<Request>) {
    let mut context = None;
    while let Some((query, mut reply)) = requests.recv().await {
        let answering = AssertUnwindSafe(answer(&mut context, &query)).catch_unwind();
        let outcome = tokio::select! {
            outcome = tokio::time::timeout(QUERY_TIMEOUT, answering) => outcome,
            () = reply.closed() => continue,
        };
        let answer = match outcome {
            Ok(Ok(answer)) => answer,
            Ok(Err(_panic)) => {
                context = None;
                Err(Error::unsupported("this query on pg_catalog"))
            }
            Err(_) => Err(limits::exceeded("the query on pg_catalog took too long")),
        };
        // The client may have left just now.
        reply.send(answer).ok();
    }
}

async fn answer(context: &mut Option<Context>, query: &Query) -> Result<Rows> {
    let context = match context {
        Some(context) => context,
        None => context.insert(Context::new().map_err(Error::internal)?),
    };
    context.show(&query.contents).await.map_err(Error::internal)?;
    let (schema, batches) = context.run(query).await.map_err(results::error)?;
    results::rows(&schema, &batches)
}
