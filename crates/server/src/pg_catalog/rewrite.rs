//! From a client's query to one that DataFusion can plan.

use std::ops::ControlFlow;

use datafusion::common::{Result, plan_err};
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use exact::Type;
use language::Argument;
use sqlparser::ast::{self, Expr, visit_expressions_mut};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::{absent, bounds, sessions};

/// The query with its parameters filled in.
pub fn rewrite(parser: &PostgresCompatibilityParser, text: &str, arguments: &[Argument]) -> Result<String> {
    let mut statements = parser.parse(text)?;
    absent::simplify(&mut statements)?;
    sessions::qualify(&mut statements);
    bounds::guard_operators_in_sql(&mut statements);
    let filled = visit_expressions_mut(&mut statements, |expr| {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr {
            match parameter(name, arguments) {
                Ok(literal) => *expr = literal,
                Err(error) => return ControlFlow::Break(error),
            }
        }
        ControlFlow::Continue(())
    });
    match filled {
        ControlFlow::Break(error) => Err(error),
        ControlFlow::Continue(()) => Ok(statements.iter().map(ToString::to_string).collect()),
    }
}

fn parameter(name: &str, arguments: &[Argument]) -> Result<Expr> {
    let number = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok());
    let quoted = |text: Option<String>| Expr::value(text.map_or(ast::Value::Null, ast::Value::SingleQuotedString));
    let (literal, ty) = match number.and_then(|number| arguments.get(number.checked_sub(1)?)) {
        Some(Argument::Untyped(text)) => return Ok(quoted(text.clone())),
        Some(Argument::Typed(value, ty)) => (quoted(value.to_text(*ty)), ty),
        Some(Argument::Pending(_)) | None => return plan_err!("there is no parameter {name}"),
    };
    let ty = if ty.is_integer() || *ty == Type::Bool { *ty } else { Type::Text };
    let data_type = Parser::new(&PostgreSqlDialect {}).try_with_sql(ty.name())?.parse_data_type()?;
    Ok(Expr::Cast { kind: ast::CastKind::Cast, expr: Box::new(literal), data_type, array: false, format: None })
}
