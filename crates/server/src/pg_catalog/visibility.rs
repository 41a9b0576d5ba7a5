//! Which relation a bare name stands for. It has to be the one that a statement would read (`tables::SearchPath`), since
//! clients ask here for the types of what they then select.

use std::collections::HashSet;

use language::{TEMPORARY_SCHEMA, in_schema};
use session::{Kind, Role};
use sqlparser::ast::{BinaryOperator, Expr};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::Query;
use super::context::Identities;

/// A session's search path.
pub struct Path {
    /// With those that are searched without being listed.
    schemas: Vec<String>,
    /// Other analysts' captures, which come after all else.
    doubted: HashSet<String>,
}

impl Path {
    pub fn of(Query { search_path, contents, user, .. }: &Query) -> Path {
        let implied = [TEMPORARY_SCHEMA, "pg_catalog"].map(str::to_owned);
        let implied = implied.into_iter().filter(|schema| !search_path.contains(schema));
        let administrators = contents.users.iter().filter(|other| other.role == Role::Administrator);
        let trusted: HashSet<_> = administrators.chain([user]).map(|trusted| &trusted.name).collect();
        let doubted = contents.listing.iter().filter(|it| it.kind == Kind::Capture && !trusted.contains(&it.owner));
        Path {
            schemas: implied.chain(search_path.iter().cloned()).collect(),
            doubted: doubted.map(|capture| capture.table.name.clone()).collect(),
        }
    }

    /// Whether the relation of this whole name is found without its schema.
    pub fn shows(&self, whole: &str, identities: &Identities) -> bool {
        let bare = whole.split_once('.').map_or(whole, |(_, bare)| bare);
        let candidates = self.schemas.iter().map(|schema| in_schema(schema, bare));
        let existing = candidates.filter(|name| identities.relations.contains_key(name));
        existing.min_by_key(|name| self.doubted.contains(name)).is_some_and(|found| found == whole)
    }
}

/// The library spells `'name'::regclass` as a subquery, which looks for a bare name in the current schema alone.
pub fn search_whole_path(expr: &mut Expr) {
    if let Expr::BinaryOp { left, op: BinaryOperator::And, right } = expr
        && matches!(**left, Expr::BinaryOp { op: BinaryOperator::Eq, .. })
        && left.to_string() == "array_length(parts, 1) = 1"
        && right.to_string() == "n.nspname = current_schema()"
    {
        let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql("pg_table_is_visible(c.oid)");
        **right = parser.and_then(|mut parser| parser.parse_expr()).expect("it is well formed");
    }
}
