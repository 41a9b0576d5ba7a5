//! `pg_catalog` and `information_schema`, which is how psql's `\d`, drivers and BI tools learn what there is.
//!
//! Every relation of PostgreSQL 15's catalog is here, with all its columns, and those about things that we lack are empty. A
//! query on them sees the names and types of tables and captures but never their rows, so no answer about data can come from it.
//! It is a function of its [`Surroundings`]: nothing here waits, sends or is kept.
//!
//! | To learn | Read |
//! |---|---|
//! | which statements come here | `mention` |
//! | what each relation and function holds | `definitions.sql` |
//! | where that comes from | `given` |
//! | how a query is run, and why not by the engine | `interpreter` |

mod definitions;
mod given;
mod interpreter;
mod limits;
mod mention;
mod types;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::SystemTime;

use exact::{Error, Result};
use language::{Argument, Field, Statement};
use statement::{Rows, Settings, User};
use tables::Entry;

use crate::given::Given;
use crate::interpreter::Compiler;
pub use crate::mention::{
    Mention, blame, mention, needs_column_types, needs_pending_users, needs_sessions, reads_entries,
};
pub use crate::types::{PgType, modifier_of};

/// The interpreter recurses over a query. Only the part that is used takes memory.
const STACK_BYTES: usize = 256 << 20;

/// All that a query may ask about.
pub struct Surroundings {
    /// Who asks, after any `SET ROLE`.
    pub user: User,
    pub signed_in: String,
    /// The process id of the session that asks.
    pub pid: i32,
    /// When its transaction began, in microseconds since 1970.
    pub began_at: i64,
    pub settings: Arc<Settings>,
    /// As `RESET` would leave them.
    pub initial_settings: Arc<Settings>,
    /// The settings of the client's own that it has ever set. As in PostgreSQL, one that has lost its value is empty.
    pub custom_names: BTreeSet<String>,
    pub search_path: Vec<String>,
    pub entries: Vec<Arc<Entry>>,
    /// The first is the administrator that every cluster has.
    pub users: Vec<ListedRole>,
    /// Empty unless the query [needs them](needs_pending_users).
    pub pending_users: Vec<String>,
    /// Empty unless the query [needs them](needs_sessions).
    pub sessions: Vec<ListedSession>,
}

/// A user or a group.
pub struct ListedRole {
    pub user: User,
    pub can_sign_in: bool,
    /// The roles that it is a direct member of, each with whether it has the admin option.
    pub member_of: Vec<(String, bool)>,
}

/// A row of `pg_stat_activity`.
pub struct ListedSession {
    pub pid: i32,
    pub user: String,
    pub application_name: String,
    pub node: String,
    pub client: SocketAddr,
    pub started_at: SystemTime,
    pub state: String,
    pub changed_at: SystemTime,
    /// The id, the text and the start of the statement that is running, or else of the last.
    pub query: Option<(u64, String, SystemTime)>,
    pub memory_bytes: Option<i64>,
    pub cpu_ms: Option<i64>,
}

/// What a query's functions want done, once it has run to its end.
pub enum Effect {
    /// By `pg_cancel_backend` or `pg_terminate_backend`. The session is this user's.
    Signal { pid: i32, user: String, ends_session: bool },
    /// By `set_config`. Without a value, it resets.
    Set { name: String, value: Option<String>, is_local: bool },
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

/// How far a query is taken.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Describe,
    Run,
}

/// Answers a statement that [mentions](mention) the catalog, on the caller's thread and in its account.
pub fn answer(
    statement: &Statement,
    arguments: Vec<Argument>,
    around: Surroundings,
    purpose: Purpose,
) -> Result<Answer> {
    limits::check_text(&statement.text)?;
    if mention(statement) == Mention::Both {
        return Err(mention::both());
    }
    let truncated = statement.may_have_long_names.then(|| {
        Statement::parse(&language::with_names_truncated(&statement.text, &language::long_names(&statement.text)).text)
    });
    let truncated = truncated.transpose()?;
    let query = mention::query_of(truncated.as_ref().unwrap_or(statement));
    let query = query.ok_or_else(|| Error::internal("only queries mention the catalog"))?.tree();
    stacker::grow(STACK_BYTES, || {
        let given = Rc::new(Given::new(around));
        let compiler = Compiler::new(given.clone(), arguments);
        let relation = compiler.statement(&query)?;
        let fields = relation.columns.iter().map(|column| Field::new(&column.name, column.ty.held_as()));
        let rows = if purpose == Purpose::Run { relation.run()? } else { vec![] };
        limits::check_result(&rows)?;
        Ok(Answer {
            rows: Rows::of_values(fields.collect(), &rows),
            column_types: relation.columns.iter().map(|column| column.ty).collect(),
            argument_types: compiler.inferred.take().into_iter().map(|ty| ty.filter(|ty| ty.can_be_sent())).collect(),
            effects: given.effects.take(),
        })
    })
}
