//! A scenario without provenance: change the tables, then run the whole query.

use std::collections::BTreeMap;

use sqlparser::ast::{Delete, FromTable, Insert, Statement, TableFactor, Update, UpdateTableFromKind};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use crate::Workload;

/// As PostgreSQL runs it: make the changes, run the query, and roll back.
#[derive(Clone, Debug, PartialEq)]
pub struct Rerun {
    pub changes: Vec<String>,
    pub query: String,
}

impl Rerun {
    /// As one query, for a service whose tables cannot be changed: each changed table is hidden by a `WITH` clause of
    /// the same name.
    pub fn as_query(&self, workload: &Workload) -> String {
        let parse = |change: &String| Parser::parse_sql(&PostgreSqlDialect {}, change).expect("the workload is SQL");
        let changes: Vec<_> = self.changes.iter().flat_map(parse).collect();
        let own = workload.tables.iter().map(|table| (table.name.to_string(), &table.columns));
        let added = workload.added_tables.iter().map(|table| (table.name.clone(), &table.columns));
        let changed = BTreeMap::from_iter(own.chain(added)).into_iter().filter_map(|(name, columns)| {
            let own = changes.iter().filter(|change| target(change) == name);
            let rows = own.fold(None, |rows: Option<String>, change| {
                Some(apply(change, columns, &rows.map_or(name.clone(), |rows| format!("({rows}) {name}"))))
            });
            Some(format!("{name} AS ({})", rows?))
        });
        match changed.collect::<Vec<_>>().join(",\n") {
            clauses if clauses.is_empty() => self.query.clone(),
            clauses => match self.query.strip_prefix("WITH ") {
                Some(rest) => format!("WITH {clauses},\n{rest}"),
                None => format!("WITH {clauses}\n{}", self.query),
            },
        }
    }
}

fn target(change: &Statement) -> String {
    match change {
        Statement::Update(Update { table, .. }) => match &table.relation {
            TableFactor::Table { name, .. } => name.to_string(),
            other => panic!("the workload updates what is no table: {other}"),
        },
        Statement::Delete(Delete { from: FromTable::WithFromKeyword(tables), .. }) => tables[0].to_string(),
        Statement::Insert(Insert { table, .. }) => table.to_string(),
        other => panic!("the workload has a change that is none: {other}"),
    }
}

/// The query for the rows of `source` after the change.
fn apply(change: &Statement, columns: &str, source: &str) -> String {
    let list = |item: &dyn Fn(&str, &str) -> String| {
        let columns = columns.split(", ").filter_map(|column| column.split_once(' '));
        columns.map(|(name, ty)| item(name, ty)).collect::<Vec<_>>().join(", ")
    };
    let names = list(&|name, _| name.to_owned());
    match change {
        // The other table must have at most one partner for a row, and its new values must not be NULL.
        Statement::Update(Update {
            table,
            assignments,
            from: Some(UpdateTableFromKind::AfterSet(others)),
            selection: Some(condition),
            ..
        }) => {
            let TableFactor::Table { alias: Some(alias), .. } = &table.relation else {
                panic!("{table} needs an alias")
            };
            let values = list(&|name, ty| match assignments.iter().find(|it| it.target.to_string() == name) {
                Some(it) => format!("coalesce(CAST({} AS {ty}), {}.{name}) AS {name}", it.value, alias.name),
                None => format!("{}.{name}", alias.name),
            });
            format!(
                "SELECT {values} FROM (SELECT * FROM {source}) {} LEFT JOIN {} ON {condition}",
                alias.name, others[0]
            )
        }
        Statement::Update(Update { assignments, selection, .. }) => {
            let values = list(&|name, ty| {
                let assignment = assignments.iter().find(|assignment| assignment.target.to_string() == name);
                match (assignment.map(|assignment| format!("CAST({} AS {ty})", assignment.value)), selection) {
                    (Some(value), Some(condition)) => {
                        format!("CASE WHEN {condition} THEN {value} ELSE {name} END AS {name}")
                    }
                    (Some(value), None) => format!("{value} AS {name}"),
                    (None, _) => name.to_owned(),
                }
            });
            format!("SELECT {values} FROM {source}")
        }
        Statement::Delete(Delete { selection, .. }) => {
            let condition = selection.as_ref().map_or("true".to_owned(), ToString::to_string);
            format!("SELECT {names} FROM {source} WHERE ({condition}) IS NOT TRUE")
        }
        Statement::Insert(Insert { source: Some(rows), .. }) => {
            let values = list(&|name, ty| format!("CAST({name} AS {ty})"));
            format!("SELECT {names} FROM {source} UNION ALL SELECT {values} FROM ({rows}) added ({names})")
        }
        other => panic!("the workload has a change that is none: {other}"),
    }
}
