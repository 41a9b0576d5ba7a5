//! PostgreSQL's names for a query's columns.
//!
//! DataFusion names a column by its expression. Aliases cannot mend that, since it refuses two columns of one name. So the
//! names are given to the finished answer.

use language::Field;
use sqlparser::ast::{AccessExpr, ArrayElemTypeDef, DataType, Expr, Ident, Query, SelectItem, SetExpr, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::absent::last_part;

/// Names the columns of the answer to this text. Those from the first `*` to the last are left as they are.
pub fn name_columns(fields: &mut [Field], text: &str) {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, text).unwrap_or_default();
    let Some(Statement::Query(query)) = statements.first() else { return };
    let names: Vec<_> = items(query).iter().map(item_name).collect();
    let rename = |(field, name): (&mut Field, String)| field.name = name;
    // The library answers some queries with others of its own.
    if names.len() == fields.len() || names.len() < fields.len() && names.contains(&None) {
        fields.iter_mut().zip(names.iter().map_while(Clone::clone)).for_each(rename);
        fields.iter_mut().rev().zip(names.iter().rev().map_while(Clone::clone)).for_each(rename);
    }
}

/// Those of its leftmost `SELECT`.
fn items(query: &Query) -> &[SelectItem] {
    let mut body = &*query.body;
    loop {
        body = match body {
            SetExpr::Select(select) => return &select.projection,
            SetExpr::Query(query) => &query.body,
            SetExpr::SetOperation { left, .. } => left,
            _ => return &[],
        }
    }
}

/// Absent for a `*`, and for a subquery that has one.
fn item_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        SelectItem::UnnamedExpr(Expr::Subquery(query)) => item_name(items(query).first()?),
        SelectItem::UnnamedExpr(expr) => Some(own_name(expr).unwrap_or_else(|| fallback_name(expr))),
        _ => None,
    }
}

/// A name that survives a cast, and the `ELSE` of a `CASE`.
fn own_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::CompoundIdentifier(path) => path.last().map(folded),
        Expr::Function(call) => Some(last_part(&call.name)),
        Expr::Array(_) => Some("array".to_owned()),
        Expr::Subquery(query) => item_name(items(query).first()?),
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, .. }
        | Expr::Collate { expr: inner, .. }
        | Expr::Case { else_result: Some(inner), .. } => own_name(inner),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let mut members = access_chain.iter().filter_map(|access| match access {
                AccessExpr::Dot(member) => Some(member),
                AccessExpr::Subscript(_) => None,
            });
            own_name(members.next_back().unwrap_or(root))
        }
        other => language::own_column_name(other),
    }
}

fn fallback_name(expr: &Expr) -> String {
    match expr {
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => fallback_name(inner),
        Expr::Cast { data_type, .. } => type_name(data_type),
        other => language::fallback_column_name(other).to_owned(),
    }
}

fn type_name(data_type: &DataType) -> String {
    match data_type {
        DataType::Array(ArrayElemTypeDef::SquareBracket(member, _)) => type_name(member),
        DataType::Custom(name, _) => last_part(name),
        DataType::Regclass => "regclass".to_owned(),
        other => language::column_name_of_type(other).to_owned(),
    }
}

fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}
