//! Which relation a bare name stands for. It has to be the one that a statement would read (`tables::SearchPath`), since
//! clients ask here for the types of what they then select.

use std::collections::HashSet;
use std::ops::ControlFlow;

use exact::{Code, Error, Result};
use language::{TEMPORARY_SCHEMA, in_schema, quote, quote_with_schema, split_names, truncated};
use session::{Kind, Role};
use sqlparser::ast::{Expr, Function, Ident, visit_expressions};

use super::Query;
use super::absent::last_part;
use super::context::Identities;
use crate::access::DATABASE;

/// Of a relation's name, as it is cast to `regclass`.
pub const RELATION_ID: &str = "pg_relation_id";
/// Of a relation's id or name. It gives what a `regclass` is as text.
pub const RELATION_NAME: &str = "pg_relation_name";

/// A session's search path.
pub struct Path {
    /// With those that are searched without being listed.
    schemas: Vec<String>,
    /// Other analysts' captures, which come after all else.
    doubted: HashSet<String>,
    /// The schemas that have relations which are not listed: the system's, and each named scenario.
    partly_listed: HashSet<String>,
}

impl Path {
    pub fn of(Query { search_path, contents, user, .. }: &Query) -> Path {
        let implied = [TEMPORARY_SCHEMA, "pg_catalog"].map(str::to_owned);
        let implied = implied.into_iter().filter(|schema| !search_path.contains(schema));
        let administrators = contents.users.iter().filter(|other| other.role == Role::Administrator);
        let trusted: HashSet<_> = administrators.chain([user]).map(|trusted| &trusted.name).collect();
        let doubted = contents.listing.iter().filter(|it| it.kind == Kind::Capture && !trusted.contains(&it.owner));
        let scenarios = contents.listing.iter().filter(|it| it.kind == Kind::Scenario).map(|it| it.table.name.as_str());
        Path {
            partly_listed: scenarios.chain(["pg_catalog", "information_schema", "whatif"]).map(str::to_owned).collect(),
            schemas: implied.chain(search_path.iter().cloned()).collect(),
            doubted: doubted.map(|capture| capture.table.name.clone()).collect(),
        }
    }

    /// Whether the relation of this whole name is found without its schema.
    pub fn shows(&self, whole: &str, identities: &Identities) -> bool {
        let bare = whole.split_once('.').map_or(whole, |(_, bare)| bare);
        self.find(bare, identities).is_some_and(|found| found == whole)
    }

    /// The id that `'written'::regclass` stands for. Absent for a relation that may exist without being listed.
    pub fn id_of(&self, written: &str, identities: &Identities) -> Result<Option<String>> {
        if written.parse::<i32>().is_ok_and(|id| id >= 0) {
            return Ok(Some(written.to_owned()));
        }
        let parts = split_names(written, '.').unwrap_or_default();
        let (schema, name) = match &parts[..] {
            [name] => (None, name),
            [schema, name] => (Some(schema.as_str()), name),
            [database, schema, name] if database == DATABASE => (Some(schema.as_str()), name),
            _ => return Err(Error::new(Code::new(b"42602"), "invalid name syntax")),
        };
        let id = |schema: Option<&str>, name: &str| {
            let whole = schema.map_or_else(|| self.find(name, identities), |schema| Some(in_schema(schema, name)));
            identities.relations.get(&whole?).cloned()
        };
        // An earlier version may have stored a long name whole.
        let found = id(schema, name).or_else(|| id(schema.map(truncated), truncated(name)));
        let may_be_unlisted = schema.map_or(name.starts_with("pg_"), |it| self.partly_listed.contains(it));
        if found.is_none() && !may_be_unlisted {
            let message = format!("relation \"{}\" does not exist", parts.join("."));
            return Err(Error::new(Code::UNKNOWN_RELATION, message));
        }
        Ok(found)
    }

    /// The shortest name that stands for the relation, or else the id itself.
    pub fn name_of(&self, id: String, identities: &Identities) -> String {
        match identities.names.get(&id) {
            Some(whole) if self.shows(whole, identities) => {
                quote(whole.split_once('.').map_or(whole, |(_, bare)| bare))
            }
            Some(whole) => quote_with_schema(whole),
            None if id == "0" => "-".to_owned(),
            None => id,
        }
    }

    /// The whole name that a bare one stands for.
    fn find(&self, bare: &str, identities: &Identities) -> Option<String> {
        let candidates = self.schemas.iter().map(|schema| in_schema(schema, bare));
        let existing = candidates.filter(|name| identities.relations.contains_key(name));
        existing.min_by_key(|name| self.doubted.contains(name))
    }
}

/// The library spells `'name'::regclass` as a subquery, which folds no name and looks in the current schema alone.
pub fn call_for_regclass(expr: &mut Expr) {
    let Expr::Subquery(query) = expr else { return };
    let condition = query.body.as_select().and_then(|select| select.selection.as_ref());
    if !condition.is_some_and(|it| it.to_string().starts_with("array_length(parts, 1) IN (1, 2) AND")) {
        return;
    }
    let call = visit_expressions(query, |part| match part {
        Expr::Function(call) if last_part(&call.name) == "parse_ident" => ControlFlow::Break(call.clone()),
        _ => ControlFlow::Continue(()),
    });
    if let ControlFlow::Break(call) = call {
        *expr = Expr::Function(Function { name: vec![Ident::new(RELATION_ID)].into(), ..call });
    }
}
