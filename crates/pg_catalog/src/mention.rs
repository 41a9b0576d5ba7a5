//! Which statements are for the catalog. That is told from their syntax alone.

use std::ops::ControlFlow;

use exact::{Code, Error};
use language::{Command, CopyTo, Name, Select, Statement};
use sqlparser::ast::{Expr, visit_expressions};

use crate::definitions::DEFINITIONS;
use crate::types::PgType;

/// The server's functions that are called without parentheses.
const KEYWORD_FUNCTIONS: [&str; 6] =
    ["current_catalog", "current_role", "current_schema", "current_user", "session_user", "user"];
/// The others, besides those whose names begin with one of the [`PREFIXES`].
const FUNCTIONS: &str = "col_description current_database current_schemas current_setting format_type obj_description \
    set_config shobj_description version";
/// Those that tell nothing of any relation or schema.
const BLIND_FUNCTIONS: &str = "current_catalog current_database current_role current_setting current_user pg_backend_pid \
    pg_cancel_backend pg_is_in_recovery pg_terminate_backend pg_typeof session_user set_config user version";
const PREFIXES: [&str; 2] = ["pg_", "to_reg"];
const SESSION_WORDS: [&str; 3] = ["pg_stat_activity", "pg_cancel_backend", "pg_terminate_backend"];

/// How a statement shows that it is about the server.
#[derive(Clone, Copy, PartialEq)]
pub enum Mention {
    None,
    /// It reads catalog relations, and no others.
    Relations,
    /// It reads catalog relations and others, which nothing can answer.
    Both,
    /// It reads no relation, and uses one of the server's functions or types.
    Function,
}

/// A word in a string or a comment is no mention, nor is an alias.
pub fn mention(statement: &Statement) -> Mention {
    let Some(select) = query_of(statement) else { return Mention::None };
    let look = |expr: &Expr| if is_servers(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    match select.relations() {
        relations if relations.is_empty() && visit_expressions(&*select.tree(), look).is_break() => Mention::Function,
        relations if !relations.is_empty() && relations.iter().all(|name| is_catalog(name)) => Mention::Relations,
        relations if relations.iter().any(|name| name.contains('.') && is_catalog(name)) => Mention::Both,
        _ => Mention::None,
    }
}

fn is_catalog(name: &str) -> bool {
    match name.split_once('.') {
        Some((schema, _)) => ["pg_catalog", "information_schema"].contains(&schema),
        None => name.starts_with("pg_") && DEFINITIONS.relation(name).is_some(),
    }
}

pub(crate) fn both() -> Error {
    Error::unsupported("reading both pg_catalog and other relations in one query")
        .with_hint("The views of the schema whatif, such as whatif.tables, can be joined to tables.")
}

/// An error of the engine's, with its true cause if that is a relation of the catalog, which the engine does not know.
pub fn blame(error: Error) -> Error {
    let unknown = error.message.strip_prefix("relation \"").and_then(|rest| rest.strip_suffix("\" does not exist"));
    match error.code == Code::UNKNOWN_RELATION
        && unknown.is_some_and(|name| DEFINITIONS.relation(name).is_some() && is_catalog(name))
    {
        true => Error { position: error.position, ..both() },
        false => error,
    }
}

fn is_servers(expr: &Expr) -> bool {
    match expr {
        Expr::Identifier(word) => word.quote_style.is_none() && KEYWORD_FUNCTIONS.contains(&word.value.as_str()),
        Expr::Cast { data_type, .. } => {
            PgType::declared(data_type).is_ok_and(|ty| ty.is_named_id() || matches!(ty.name(), "oid" | "name"))
        }
        Expr::Function(call) => {
            let name = Name::of_relation(&call.name).text;
            let name = name.trim_start_matches("pg_catalog.");
            PREFIXES.iter().any(|prefix| name.starts_with(prefix))
                || (name.starts_with("has_") && name.ends_with("_privilege"))
                || KEYWORD_FUNCTIONS.into_iter().chain(FUNCTIONS.split_whitespace()).any(|other| other == name)
        }
        _ => false,
    }
}

pub(crate) fn query_of(statement: &Statement) -> Option<&Select> {
    match &statement.command {
        Command::Select { explain: None, what_if: None, select }
        | Command::CopyTo(CopyTo { what_if: None, path: None, select, .. }) => Some(select),
        _ => None,
    }
}

/// Whether its answer may depend on the relations or schemas that exist.
pub fn reads_entries(statement: &Statement) -> bool {
    let look = |expr: &Expr| {
        let name = match expr {
            Expr::Function(call) => Name::of_relation(&call.name).text,
            Expr::Identifier(word) => word.value.clone(),
            _ => String::new(),
        };
        let is_blind = BLIND_FUNCTIONS.split_whitespace().any(|blind| blind == name.trim_start_matches("pg_catalog."));
        if is_servers(expr) && !is_blind { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    mention(statement) == Mention::Relations
        || query_of(statement).is_some_and(|select| visit_expressions(&*select.tree(), look).is_break())
}

/// Whether the query needs to know the cluster's sessions, which costs a message to every node.
pub fn needs_sessions(statement: &Statement) -> bool {
    let text = statement.text.to_ascii_lowercase();
    SESSION_WORDS.iter().any(|word| text.contains(word))
}

/// Whether the query could show which users are pending, which costs a question to the cluster's catalog.
pub fn needs_pending_users(statement: &Statement) -> bool {
    statement.relations().iter().any(|name| name.trim_start_matches("pg_catalog.") == "pg_roles")
}

/// Whether the query could show the types of columns, which some views have to be bound for.
pub fn needs_column_types(statement: &Statement) -> bool {
    let has_types = |name: &str| ["pg_attribute", "information_schema.columns"].contains(&name);
    statement.relations().iter().any(|name| has_types(name.trim_start_matches("pg_catalog.")))
}
