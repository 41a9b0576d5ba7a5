//! From a client's query to one that DataFusion can plan.

use std::ops::ControlFlow;

use datafusion::common::{Result, plan_datafusion_err};
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use exact::{Type, Value};
use sqlparser::ast::{self, Expr, visit_expressions_mut};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

pub fn rewrite(parser: &PostgresCompatibilityParser, text: &str, parameters: &[(Value, Type)]) -> Result<String> {
    let mut statements = parser.parse(text)?;
    let filled = visit_expressions_mut(&mut statements, |expr| {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr {
            match parameter(name, parameters) {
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

fn parameter(name: &str, parameters: &[(Value, Type)]) -> Result<Expr> {
    let number = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok());
    let parameter = number.and_then(|number| parameters.get(number.checked_sub(1)?));
    let (value, ty) = parameter.ok_or_else(|| plan_datafusion_err!("there is no parameter {name}"))?;
    let literal = Expr::value(value.to_text(*ty).map_or(ast::Value::Null, ast::Value::SingleQuotedString));
    let ty = if ty.is_integer() || *ty == Type::Bool { *ty } else { Type::Text };
    let data_type = Parser::new(&PostgreSqlDialect {}).try_with_sql(ty.name())?.parse_data_type()?;
    Ok(Expr::Cast { kind: ast::CastKind::Cast, expr: Box::new(literal), data_type, array: false, format: None })
}
