//! `pg_catalog` and `information_schema`, which is how psql's `\d`, drivers and BI tools learn what there is.
//!
//! Every relation of PostgreSQL 15's catalog is here, with all its columns, and those about things that we lack are empty. A
//! query on them sees the names and types of tables and captures but never their rows, so no answer about data can come from it.
//!
//! | To learn | Read |
//! |---|---|
//! | what each relation and function holds | `definitions.sql` |
//! | where that comes from | `given` |
//! | how a query is run, and why not by the engine | `interpreter` |

mod definitions;
mod given;
mod interpreter;
mod types;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use exact::{Error, Result};
use language::{Argument, Command, CopyTo, Field, Select, Statement};
use session::{Entry, Rows, User};

use self::definitions::DEFINITIONS;
use self::given::Given;
use self::interpreter::Compiler;
pub use self::types::{PgType, array_of};
use crate::activity::{Activity, Signal};
use crate::limits;
use crate::users::ListedRole;

/// The interpreter recurses over a query. Only the part that is used takes memory.
const STACK_BYTES: usize = 256 << 20;
const QUERY_BYTES_MAX: usize = 128 << 10;
/// Whatever the session's `statement_timeout` is.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(20);

/// With these begin the names of the functions and types that the engine lacks and the catalog has.
const WORD_STARTS: [&str; 12] = [
    "pg_",
    "has_",
    "to_reg",
    "reg",
    "current_",
    "session_user",
    "version",
    "set_config",
    "format_type",
    "obj_",
    "col_",
    "quote_",
];
/// A query with one of these needs to know the cluster's sessions, which costs a message to every node.
const SESSION_WORDS: [&str; 3] = ["pg_stat_activity", "pg_cancel_backend", "pg_terminate_backend"];

/// How a statement shows that it is about the server.
pub enum Mention {
    None,
    /// It reads catalog relations, and no others.
    Relations,
    /// It reads catalog relations and others, which nothing can answer.
    Both,
    /// It reads no relation, and has a word that may be a call of one of the server's functions.
    Word,
}

/// Tells from the text and the names alone.
pub fn mention(statement: &Statement) -> Mention {
    let Some(select) = query_of(statement) else { return Mention::None };
    let is_catalog = |name: &String| match name.split_once('.') {
        Some((schema, _)) => ["pg_catalog", "information_schema"].contains(&schema),
        None => name.starts_with("pg_") && DEFINITIONS.relation(name).is_some(),
    };
    let has_function = || {
        let text = statement.text.to_ascii_lowercase();
        let mut words = text.split(|c: char| !c.is_alphanumeric() && c != '_');
        words.any(|word| WORD_STARTS.iter().any(|start| word.starts_with(start)))
    };
    match select.relations() {
        relations if relations.is_empty() && has_function() => Mention::Word,
        relations if !relations.is_empty() && relations.iter().all(is_catalog) => Mention::Relations,
        relations if relations.iter().any(|name| name.contains('.') && is_catalog(name)) => Mention::Both,
        _ => Mention::None,
    }
}

fn query_of(statement: &Statement) -> Option<&Select> {
    match &statement.command {
        Command::Select { explain: false, what_if: None, select }
        | Command::CopyTo(CopyTo { what_if: None, path: None, select, .. }) => Some(select),
        _ => None,
    }
}

/// Whether [`Surroundings::sessions`] has to be filled in for it.
pub fn needs_sessions(statement: &Statement) -> bool {
    let text = statement.text.to_ascii_lowercase();
    SESSION_WORDS.iter().any(|word| text.contains(word))
}

/// All that a query may ask about.
pub struct Surroundings {
    /// Whose rights it has.
    pub user: User,
    pub signed_in: String,
    /// The process id of the session that asks.
    pub pid: i32,
    pub settings: Vec<(String, String)>,
    pub search_path: Vec<String>,
    pub entries: Vec<Arc<Entry>>,
    pub roles: Vec<ListedRole>,
    /// Empty unless it [needs them](needs_sessions).
    pub sessions: Vec<Activity>,
}

/// What a query's functions want done, once it has run to its end.
pub enum Effect {
    Signal(Signal),
    Set { name: String, value: String, is_local: bool },
}

/// What has come of a query.
pub struct Answer {
    /// There are none if it was only described.
    pub rows: Rows,
    /// Of its columns, as clients are to be told.
    pub column_types: Vec<PgType>,
    /// Of those of its arguments that were pending without one.
    pub argument_types: Vec<Option<PgType>>,
    pub effects: Vec<Effect>,
}

/// Runs a query, unless it `is_described`, on the caller's thread.
pub fn answer(
    statement: &Statement,
    arguments: Vec<Argument>,
    around: Surroundings,
    is_described: bool,
) -> Result<Answer> {
    if statement.text.len() > QUERY_BYTES_MAX {
        return Err(limits::exceeded(format!("a query on pg_catalog can have {} KiB", QUERY_BYTES_MAX >> 10)));
    }
    if let Mention::Both = mention(statement) {
        return Err(Error::unsupported("reading both the catalog and other relations in one query"));
    }
    let query = query_of(statement).ok_or_else(|| Error::internal("only queries mention the catalog"))?.tree();
    stacker::grow(STACK_BYTES, || {
        let given = Rc::new(Given::new(around));
        let compiler = Compiler::new(given.clone(), arguments);
        let relation = compiler.statement(&query)?;
        let fields = relation.columns.iter().map(|column| Field { name: column.name.clone(), ty: column.ty.held_as() });
        Ok(Answer {
            rows: Rows::of_values(fields.collect(), &if is_described { vec![] } else { relation.run()? }),
            column_types: relation.columns.iter().map(|column| column.ty).collect(),
            argument_types: compiler.inferred.take(),
            effects: given.effects.take(),
        })
    })
}
