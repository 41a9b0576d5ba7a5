//! Where a piece of syntax stands, how it parts into conjuncts, and what PostgreSQL calls a column made from it.

use std::collections::BTreeMap;

use exact::Type;
use sqlparser::ast::{self, DataType, Expr, SetExpr, TrimWhereField};

use super::query::Output;
use super::types::declared;
use crate::Name;
use crate::syntax::start;

/// The position of the first name or literal in an expression.
pub(crate) fn position(mut expr: &Expr) -> Option<u32> {
    loop {
        expr = match expr {
            Expr::Identifier(name) => return Some(start(name.span)),
            Expr::CompoundIdentifier(path) => return Some(start(path.first()?.span)),
            Expr::Value(value) | Expr::TypedString(ast::TypedString { value, .. }) => return Some(start(value.span)),
            Expr::Function(function) => return Some(Name::of_relation(&function.name).position),
            Expr::Case { case_token, .. } => return Some(start(case_token.0.span)),
            Expr::Exists { subquery, .. } | Expr::Subquery(subquery) => return query_position(subquery),
            Expr::Tuple(items) | Expr::Array(ast::Array { elem: items, .. }) => items.first()?,
            Expr::GroupingSets(sets) | Expr::Cube(sets) | Expr::Rollup(sets) => sets.first()?.first()?,
            Expr::IsFalse(first)
            | Expr::IsNotFalse(first)
            | Expr::IsTrue(first)
            | Expr::IsNotTrue(first)
            | Expr::IsNull(first)
            | Expr::IsNotNull(first)
            | Expr::IsUnknown(first)
            | Expr::IsNotUnknown(first)
            | Expr::IsDistinctFrom(first, _)
            | Expr::IsNotDistinctFrom(first, _)
            | Expr::Nested(first)
            | Expr::CompoundFieldAccess { root: first, .. }
            | Expr::InList { expr: first, .. }
            | Expr::InSubquery { expr: first, .. }
            | Expr::Between { expr: first, .. }
            | Expr::BinaryOp { left: first, .. }
            | Expr::Like { expr: first, .. }
            | Expr::ILike { expr: first, .. }
            | Expr::SimilarTo { expr: first, .. }
            | Expr::AnyOp { left: first, .. }
            | Expr::AllOp { left: first, .. }
            | Expr::UnaryOp { expr: first, .. }
            | Expr::Cast { expr: first, .. }
            | Expr::AtTimeZone { timestamp: first, .. }
            | Expr::Extract { expr: first, .. }
            | Expr::Ceil { expr: first, .. }
            | Expr::Floor { expr: first, .. }
            | Expr::Position { expr: first, .. }
            | Expr::Substring { expr: first, .. }
            | Expr::Trim { expr: first, .. }
            | Expr::Collate { expr: first, .. }
            | Expr::Interval(ast::Interval { value: first, .. }) => first,
            _ => return None,
        }
    }
}

pub(crate) fn query_position(query: &ast::Query) -> Option<u32> {
    body_position(&query.body)
}

pub(crate) fn body_position(body: &SetExpr) -> Option<u32> {
    match first_body(body) {
        SetExpr::Select(select) => Some(start(select.select_token.0.span)),
        SetExpr::Values(values) => Some(start(values.rows.first()?.opening_token.0.span)),
        _ => None,
    }
}

pub(crate) fn source_position(source: &ast::TableFactor) -> Option<u32> {
    match source {
        ast::TableFactor::Table { name, .. } | ast::TableFactor::Function { name, .. } => {
            Some(Name::of_relation(name).position)
        }
        ast::TableFactor::Derived { subquery, .. } => query_position(subquery),
        ast::TableFactor::NestedJoin { table_with_joins, .. } => source_position(&table_with_joins.relation),
        _ => None,
    }
}

/// The name that an item of `FROM` goes by, without a schema.
pub(crate) fn item_name(item: &ast::TableFactor) -> Option<&ast::Ident> {
    use ast::TableFactor::{Derived, Function, NestedJoin, Table};
    match item {
        Table { alias: Some(alias), .. }
        | Function { alias: Some(alias), .. }
        | Derived { alias: Some(alias), .. }
        | NestedJoin { alias: Some(alias), .. } => Some(&alias.name),
        Table { name, .. } | Function { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

/// Where the name of an item of `FROM` is, as its relation has it.
pub(crate) fn item_position(item: &ast::TableFactor) -> Option<u32> {
    match item {
        ast::TableFactor::Table { name, alias: None, args: None, .. } => Some(Name::of_relation(name).position),
        _ => item_name(item).map(|name| start(name.span)),
    }
}

/// The position of a query's `LIMIT`, `FETCH` or `OFFSET`, if it has one.
pub(crate) fn limit_position(query: &ast::Query) -> Option<u32> {
    let (limit, offset) = match &query.limit_clause {
        Some(ast::LimitClause::LimitOffset { limit, offset, .. }) => (limit.as_ref(), offset.as_ref()),
        _ => (None, None),
    };
    position(limit.or(query.fetch.as_ref().and_then(|fetch| fetch.quantity.as_ref())).or(offset.map(|by| &by.value))?)
}

/// The position of a query's first sort key, or else of its limit.
pub(crate) fn tail_position(query: &ast::Query) -> Option<u32> {
    match query.order_by.as_ref().map(|order| &order.kind) {
        Some(ast::OrderByKind::Expressions(keys)) => position(&keys.first()?.expr),
        _ => limit_position(query),
    }
}

/// The position of an item of a select list, if it is `*` or `relation.*`.
pub(crate) fn star_position(item: &ast::SelectItem) -> Option<u32> {
    match item {
        ast::SelectItem::Wildcard(options) | ast::SelectItem::QualifiedWildcard(_, options) => {
            Some(start(options.wildcard_token.0.span))
        }
        _ => None,
    }
}

/// The leftmost `SELECT` or `VALUES`.
fn first_body(mut body: &SetExpr) -> &SetExpr {
    loop {
        body = match body {
            SetExpr::Query(query) => &query.body,
            SetExpr::SetOperation { left, .. } => left,
            _ => return body,
        }
    }
}

/// What is inside any parentheses around it.
pub fn unparenthesized(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// The operands of a run of `AND`s or of `OR`s, in the order written.
pub fn operands_of<'e>(expr: &'e Expr, connective: &ast::BinaryOperator) -> Vec<&'e Expr> {
    let (mut operands, mut pending) = (Vec::new(), vec![expr]);
    while let Some(expr) = pending.pop() {
        match unparenthesized(expr) {
            Expr::BinaryOp { left, op, right } if op == connective => pending.extend([&**right, &**left]),
            _ => operands.push(expr),
        }
    }
    operands
}

/// `scalars` has each scalar subquery's column, by the subquery's position.
pub(super) fn column_name(expr: &Expr, scalars: &BTreeMap<u32, Output>) -> String {
    own_name(expr, scalars).unwrap_or_else(|| fallback_column_name(expr).to_owned())
}

/// The name that an expression which has no subquery gives to its column, and that survives a cast.
pub fn own_column_name(expr: &Expr) -> Option<String> {
    own_name(expr, &BTreeMap::new())
}

/// A name that survives a cast, and the `ELSE` of a `CASE`.
fn own_name(expr: &Expr, scalars: &BTreeMap<u32, Output>) -> Option<String> {
    let name = match expr {
        Expr::Identifier(name) => &name.value,
        Expr::CompoundIdentifier(path) => &path.last()?.value,
        Expr::Function(function) => &function.name.0.last()?.as_ident()?.value,
        Expr::Nested(inner)
        | Expr::CompoundFieldAccess { root: inner, .. }
        | Expr::Cast { expr: inner, .. }
        | Expr::Collate { expr: inner, .. }
        | Expr::Case { else_result: Some(inner), .. } => return own_name(inner, scalars),
        Expr::Subquery(query) => &scalars.get(&query_position(query)?)?.name,
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Array(_) => "array",
        Expr::Extract { .. } => "extract",
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::Position { .. } => "position",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => "overlaps",
        _ => return None,
    };
    Some(name.to_owned())
}

/// What a column is called whose expression has no name of its own.
pub fn fallback_column_name(expr: &Expr) -> &'static str {
    match unparenthesized(expr) {
        Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. }) => {
            column_name_of_type(data_type)
        }
        Expr::Value(literal) if matches!(literal.value, ast::Value::NationalStringLiteral(_)) => "bpchar",
        Expr::Interval(_) => "interval",
        Expr::Case { .. } => "case",
        _ => "?column?",
    }
}

/// The name in PostgreSQL's catalog.
pub fn column_name_of_type(name: &DataType) -> &'static str {
    match declared(name) {
        _ if let DataType::Array(ast::ArrayElemTypeDef::SquareBracket(member, _)) = name => column_name_of_type(member),
        Ok((Type::Text, _)) if *name != DataType::Text => "varchar",
        Ok((ty, _)) => cast_name(ty),
        Err(_) => "?column?",
    }
}

/// What a column is called that is a literal cast to the type.
pub(super) fn cast_name(ty: Type) -> &'static str {
    match ty.member().unwrap_or(ty) {
        Type::Character(_) => "bpchar",
        Type::Bool => "bool",
        Type::Int2 => "int2",
        Type::Int4 => "int4",
        Type::Int8 => "int8",
        Type::Timestamp => "timestamp",
        Type::Timestamptz => "timestamptz",
        Type::Time => "time",
        Type::Float4 => "float4",
        Type::Float8 => "float8",
        other => other.name(),
    }
}
