//! Clients ask about indexes, constraints, sequences and the like in their most intricate SQL, which DataFusion cannot
//! plan. There are none of those here, so a query that must draw a row from their relations is replaced by one that
//! plainly returns nothing.

use std::ops::ControlFlow;

use sqlparser::ast::{
    Expr, Function, FunctionArguments, GroupByExpr, JoinOperator, ObjectName, Query, Select, SelectItem, SetExpr,
    Statement, TableFactor, TableWithJoins, Value, VisitMut, VisitorMut, visit_expressions,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};

const ABSENT: [&str; 11] = [
    "pg_auth_members",
    "pg_collation",
    "pg_constraint",
    "pg_enum",
    "pg_index",
    "pg_inherits",
    "pg_policy",
    "pg_publication",
    "pg_sequence",
    "pg_statistic_ext",
    "pg_trigger",
];
const AGGREGATES: [&str; 8] = ["array_agg", "bool_and", "bool_or", "count", "max", "min", "string_agg", "sum"];

pub fn simplify(statements: &mut Vec<Statement>) -> Result<(), ParserError> {
    statements.visit(&mut Simplifier).break_value().map_or(Ok(()), Err)
}

struct Simplifier;

impl VisitorMut for Simplifier {
    type Break = ParserError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<ParserError> {
        let Some(columns) = empty_select(query).and_then(|select| select.projection.iter().map(null_column).collect())
        else {
            return ControlFlow::Continue(());
        };
        let columns: Vec<String> = columns;
        replace(query, &format!("SELECT {} WHERE false", columns.join(", ")), |parser| Ok(*parser.parse_query()?))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<ParserError> {
        let text = match expr {
            Expr::Subquery(query) if empty_select(query).is_some() => "NULL",
            Expr::Function(call) if matches!(&call.args, FunctionArguments::Subquery(query) if empty_select(query).is_some()) => {
                "ARRAY[]::text[]"
            }
            Expr::Function(call) if last_part(&call.name) == "array_to_string" && reads_storage_options(call) => "NULL",
            Expr::Case { conditions, else_result, .. }
                if conditions.iter().map(|case| &case.result).chain(else_result.as_deref()).all(is_null) =>
            {
                "NULL"
            }
            _ => return ControlFlow::Continue(()),
        };
        replace(expr, text, |parser| parser.parse_expr())
    }
}

fn replace<T>(node: &mut T, text: &str, read: fn(&mut Parser) -> Result<T, ParserError>) -> ControlFlow<ParserError> {
    match Parser::new(&PostgreSqlDialect {}).try_with_sql(text).and_then(|mut parser| read(&mut parser)) {
        Ok(new) => *node = new,
        Err(error) => return ControlFlow::Break(error),
    }
    ControlFlow::Continue(())
}

fn is_null(expr: &Expr) -> bool {
    match expr {
        Expr::Value(literal) => literal.value == Value::Null,
        Expr::Subquery(query) => empty_select(query).is_some(),
        _ => false,
    }
}

fn reads_storage_options(call: &Function) -> bool {
    let is_options = |expr: &Expr| matches!(expr, Expr::CompoundIdentifier(path) if path.iter().any(|part| part.value == "reloptions"));
    visit_expressions(call, |expr| if is_options(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        .is_break()
}

fn null_column(item: &SelectItem) -> Option<String> {
    let name = match item {
        SelectItem::ExprWithAlias { alias: name, .. } | SelectItem::UnnamedExpr(Expr::Identifier(name)) => {
            name.to_string()
        }
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(path)) => path.last()?.to_string(),
        SelectItem::UnnamedExpr(other) => language::quote(&other.to_string()).to_string(),
        _ => return None,
    };
    Some(format!("NULL AS {name}"))
}

/// Its `SELECT`, if that plainly has no rows.
pub fn empty_select(query: &Query) -> Option<&Select> {
    let SetExpr::Select(select) = &*query.body else { return None };
    let is_grouped = !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    (select.from.iter().any(is_empty_join) && (is_grouped || !aggregates(select))).then_some(select)
}

/// Whether its select list has an aggregate.
pub fn aggregates(select: &Select) -> bool {
    let found = visit_expressions(&select.projection, |expr| match expr {
        Expr::Function(call) if AGGREGATES.contains(&last_part(&call.name).as_str()) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// Whether it plainly has no rows.
pub fn is_empty_join(tables: &TableWithJoins) -> bool {
    tables.joins.iter().fold(is_empty(&tables.relation), |so_far, join| match join.join_operator {
        JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => {
            so_far || is_empty(&join.relation)
        }
        JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => so_far,
        _ => false,
    })
}

fn is_empty(table: &TableFactor) -> bool {
    match table {
        TableFactor::Table { name, .. } => ABSENT.contains(&last_part(name).as_str()),
        TableFactor::Derived { subquery, .. } => empty_select(subquery).is_some(),
        _ => false,
    }
}

/// Without its schema, its quotes and its case.
pub fn last_part(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(|part| part.value.to_lowercase()).unwrap_or_default()
}
