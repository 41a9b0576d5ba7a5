//! From a client's query to one that DataFusion can plan.

use std::ops::ControlFlow;

use datafusion::common::{Result, plan_err};
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use exact::Type;
use language::{Argument, truncated};
use sqlparser::ast::{self, Expr, SelectItem, SetExpr, visit_expressions_mut};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::{Query, absent, bounds, dates, naming, sessions, subqueries, vetting, visibility};

/// The query with its parameters filled in. It stays a tree: printed and read again, a value could turn into SQL.
pub fn rewrite(parser: &PostgresCompatibilityParser, query: &Query) -> Result<ast::Statement> {
    vetting::check_nesting(&query.text)?;
    // The library rewrites as it parses, and that too makes copies.
    let mut written = Parser::parse_sql(&PostgreSqlDialect {}, &query.text).unwrap_or_default();
    vetting::check_weight(&written)?;
    let mut statements = parser.parse(subqueries::shielded(&written)?.as_ref().unwrap_or(&query.text))?;
    absent::simplify(&mut statements)?;
    vetting::check_weight(&statements)?;
    vetting::check_constructs(&statements, query.reads_relations)?;
    sessions::qualify(&mut statements);
    let Some(ast::Statement::Query(select)) = statements.first_mut() else { return plan_err!("it is no query") };
    if let Some(ast::Statement::Query(written)) = written.first_mut() {
        naming::name_inner_columns(select, written);
    }
    name_items_with_parameters(&mut select.body);
    bounds::guard_operators_in_sql(&mut statements);
    let mut bytes = 0;
    let filled = visit_expressions_mut(&mut statements, |expr| {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr {
            match parameter(name, &query.arguments) {
                Ok(literal) => *expr = literal,
                Err(error) => return ControlFlow::Break(error),
            }
            bytes += expr.to_string().len();
        }
        bounds::check_length(bytes).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    });
    filled.break_value().map_or(Ok(()), Err)?;
    _ = visit_expressions_mut(&mut statements, |expr| {
        compare_routines_by_name(expr);
        look_for_truncated_names(expr);
        visibility::call_for_regclass(expr);
        dates::call_for_time_zone(expr);
        ControlFlow::<()>::Continue(())
    });
    Ok(statements.swap_remove(0))
}

/// PostgreSQL truncates a quoted literal that is compared with a name. An earlier version may have stored it whole.
fn look_for_truncated_names(expr: &mut Expr) {
    let is_name = |column: &Expr| {
        let path = match column {
            Expr::Identifier(name) => std::slice::from_ref(name),
            Expr::CompoundIdentifier(path) => path,
            _ => &[],
        };
        let name = path.last().map(|name| name.value.to_ascii_lowercase());
        name.is_some_and(|name| name.ends_with("name") || name.ends_with("_schema"))
    };
    let shortened = |literal: &Expr| match literal {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. })
            if truncated(text) != text =>
        {
            Some(Expr::value(ast::Value::SingleQuotedString(truncated(text).to_owned())))
        }
        _ => None,
    };
    match expr {
        Expr::BinaryOp { left, op: ast::BinaryOperator::Eq, right } if is_name(left) => {
            if let Some(short) = shortened(right) {
                *expr = Expr::InList { expr: left.clone(), list: vec![(**right).clone(), short], negated: false };
            }
        }
        Expr::InList { expr, list, .. } if is_name(expr) => {
            let short: Vec<_> = list.iter().filter_map(shortened).collect();
            list.extend(short);
        }
        _ => {}
    }
}

/// The library looks up the id of `'array_in'::regproc`, but its `pg_type` has the names of routines and not their ids.
fn compare_routines_by_name(expr: &mut Expr) {
    const COLUMNS: [&str; 4] = ["typinput", "typoutput", "typreceive", "typsend"];
    let Expr::BinaryOp { left, op: ast::BinaryOperator::Eq | ast::BinaryOperator::NotEq, right } = expr else { return };
    if !matches!(**right, Expr::Subquery(_)) || !COLUMNS.iter().any(|column| left.to_string().ends_with(column)) {
        return;
    }
    let subquery = right.to_string();
    let name = subquery.strip_prefix("(SELECT oid FROM pg_catalog.pg_proc WHERE proname = '");
    if let Some(name) = name.and_then(|rest| rest.strip_suffix("')")).filter(|name| !name.contains('\'')) {
        **right = Expr::value(ast::Value::SingleQuotedString(name.trim_start_matches("pg_catalog.").to_owned()));
    }
}

/// DataFusion names a column by its expression, so without this its name would change with the parameters' values.
fn name_items_with_parameters(body: &mut SetExpr) {
    match body {
        SetExpr::Select(select) => {
            for item in &mut select.projection {
                if let SelectItem::UnnamedExpr(expr) = item
                    && expr.to_string().contains('$')
                {
                    let alias = ast::Ident::with_quote('"', expr.to_string());
                    *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
                }
            }
        }
        SetExpr::Query(query) => name_items_with_parameters(&mut query.body),
        SetExpr::SetOperation { left, .. } => name_items_with_parameters(left),
        _ => {}
    }
}

fn parameter(name: &str, arguments: &[Argument]) -> Result<Expr> {
    let number = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok());
    let quoted = |text: Option<String>| Expr::value(text.map_or(ast::Value::Null, ast::Value::SingleQuotedString));
    let (literal, ty) = match number.and_then(|number| arguments.get(number.checked_sub(1)?)) {
        Some(Argument::Untyped(text) | Argument::Array(text, _)) => return Ok(quoted(text.clone())),
        Some(Argument::Character(text)) => (quoted(Some(text.trim_end_matches(' ').to_owned())), &exact::Type::Text),
        Some(Argument::Typed(value, ty)) => (quoted(value.to_text(*ty)), ty),
        Some(Argument::Pending(_)) | None => return plan_err!("there is no parameter {name}"),
    };
    let ty = if ty.is_integer() || *ty == Type::Bool { *ty } else { Type::Text };
    let data_type = Parser::new(&PostgreSqlDialect {}).try_with_sql(ty.name())?.parse_data_type()?;
    Ok(Expr::Cast { kind: ast::CastKind::Cast, expr: Box::new(literal), data_type, array: false, format: None })
}
