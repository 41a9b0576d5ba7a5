//! Subqueries that give one value.
//!
//! In a select list, the library puts NULL for one that seems to be correlated, and gives any other a `LIMIT 1`. It leaves
//! alone one that is in parentheses of its own. DataFusion then plans a correlated one only if it aggregates. So before the
//! library sees it:
//!
//! ```text
//! SELECT (SELECT nspname FROM …)
//! SELECT ((SELECT CASE WHEN pg_is_one_row(count(*)) THEN max(nspname) END FROM …))
//! ```

use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_err};
use sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, Query, Select, SelectItem, SetExpr, Statement, TableFactor, TableWithJoins,
    Value, VisitMut, VisitorMut, visit_expressions, visit_expressions_mut,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::absent::{aggregates, empty_select, is_empty_join, last_part};
use super::regclass;

/// Of a count of rows. It fails if that is above 1.
pub const IS_ONE_ROW: &str = "pg_is_one_row";
/// Of a relation's id and a column's number.
pub const DEFAULT_OF: &str = "pg_default_of";

/// The text to give the library, if it is not the one that was written.
pub fn shielded(written: &[Statement]) -> Result<Option<String>> {
    let mut statements = written.to_vec();
    if let Some(Statement::Query(query)) = statements.first_mut() {
        regclass::show_names(query)?;
    }
    _ = statements.visit(&mut Shield);
    let Some(changed) = statements.first().filter(|_| statements != written) else { return Ok(None) };
    let text = changed.to_string();
    // Some strings are not printed as they were read.
    match Parser::parse_sql(&PostgreSqlDialect {}, &text) {
        Ok(read) if read == statements => Ok(Some(text)),
        _ => not_impl_err!("it has such a subquery"),
    }
}

struct Shield;

impl VisitorMut for Shield {
    type Break = ();

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Subquery(query) = expr
            && let Some(call) = call_for_default(query)
        {
            *expr = call;
        }
        // As JDBC's list of types has one.
        if let Expr::BinaryOp { op: BinaryOperator::Or, right, .. } = expr
            && let Expr::Subquery(query) = &mut **right
            && empty_select(query).is_none()
        {
            aggregate(query);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let SetExpr::Select(select) = &mut *query.body else { return ControlFlow::Continue(()) };
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                && let Expr::Subquery(subquery) = expr
                && empty_select(subquery).is_none()
            {
                let plain = without_subquery(subquery);
                aggregate(subquery);
                *expr = plain.unwrap_or_else(|| Expr::Nested(Box::new(expr.clone())));
            }
        }
        ControlFlow::Continue(())
    }
}

/// The value of one of those with which clients ask for comments and constraints, and which DataFusion cannot plan.
fn without_subquery(query: &Query) -> Option<Expr> {
    let select = query.body.as_select()?;
    let [SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }] = &select.projection[..]
    else {
        return None;
    };
    let Expr::Function(call) = value else { return None };
    match last_part(&call.name).as_str() {
        "col_description" | "shobj_description" => Some(Expr::value(Value::Null)),
        "obj_description" if query.to_string() == format!("SELECT {}", select.projection[0]) => Some(value.clone()),
        "array_agg" | "max" | "min" | "string_agg" if select.from.iter().any(is_empty_join) => {
            Some(Expr::value(Value::Null))
        }
        _ => None,
    }
}

fn aggregate(query: &mut Query) {
    // An object has one comment, so its `LIMIT 1` changes nothing.
    if query.limit_clause.as_ref().is_some_and(|limit| limit.to_string().trim() == "LIMIT 1")
        && query.order_by.is_none()
        && query.body.as_select().is_some_and(|select| reads_only(select, "pg_description"))
        && ["objoid = ", "objsubid = "].iter().all(|key| query.to_string().contains(key))
    {
        query.limit_clause = None;
    }
    if let Some(select) = plain_select(query)
        && let [SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }] =
            &mut select.projection[..]
        && !has_window(value)
        && let Some(only) = filled(&format!("CASE WHEN {IS_ONE_ROW}(count(*)) THEN max($1) END"), &[value])
    {
        *value = only;
    }
}

/// No aggregate can take such a value.
fn has_window(value: &Expr) -> bool {
    let found = visit_expressions(value, |part| match part {
        Expr::Function(call) if call.over.is_some() => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// How clients ask for a column's default, with a condition that DataFusion cannot take out of the subquery.
fn call_for_default(query: &mut Query) -> Option<Expr> {
    let select = plain_select(query)?;
    let [SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }] = &select.projection[..]
    else {
        return None;
    };
    if !reads_only(select, "pg_attrdef") {
        return None;
    }
    let (mut relation, mut number) = (None, None);
    let mut conditions = vec![select.selection.as_ref()?];
    while let Some(condition) = conditions.pop() {
        match condition {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => conditions.extend([&**left, &**right]),
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => match (column(left), column(right)) {
                (Some("adrelid"), _) if relation.is_none() => relation = Some(&**right),
                (Some("adnum"), _) if number.is_none() => number = Some(&**right),
                (_, Some("adrelid")) if relation.is_none() => relation = Some(&**left),
                (_, Some("adnum")) if number.is_none() => number = Some(&**left),
                _ => return None,
            },
            other if column(other) == Some("atthasdef") => {}
            _ => return None,
        }
    }
    let call = filled(&format!("{DEFAULT_OF}($1, $2)"), &[relation?, number?])?;
    let is_default = |expr: &Expr| matches!(expr, Expr::Function(call) if last_part(&call.name) == "pg_get_expr");
    let mut value = value.clone();
    match &mut value {
        whole if is_default(whole) => *whole = call,
        Expr::Substring { expr, .. } if is_default(expr) => **expr = call,
        _ => return None,
    }
    Some(value)
}

fn reads_only(select: &Select, relation: &str) -> bool {
    matches!(&select.from[..], [TableWithJoins { relation: TableFactor::Table { name, .. }, joins }]
        if last_part(name) == relation && joins.is_empty())
}

/// One that has a row for each that passes its `WHERE`.
fn plain_select(query: &mut Query) -> Option<&mut Select> {
    let is_cut = query.limit_clause.is_some() || query.fetch.is_some() || query.order_by.is_some();
    let SetExpr::Select(select) = &mut *query.body else { return None };
    let is_grouped = !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    let is_reduced = is_grouped || select.distinct.is_some() || select.having.is_some() || aggregates(select);
    (!is_cut && !is_reduced && !select.from.is_empty()).then_some(select)
}

fn column(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Identifier(name) => Some(&name.value),
        Expr::CompoundIdentifier(path) => Some(&path.last()?.value),
        _ => None,
    }
}

/// The expression, with the parts in the places of its parameters, in order.
pub fn filled(text: &str, parts: &[&Expr]) -> Option<Expr> {
    let mut whole = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?.parse_expr().ok()?;
    let mut parts = parts.iter();
    _ = visit_expressions_mut(&mut whole, |expr| {
        if matches!(expr, Expr::Value(literal) if matches!(literal.value, Value::Placeholder(_))) {
            *expr = Expr::clone(parts.next().expect("there is one for each"));
        }
        ControlFlow::<()>::Continue(())
    });
    Some(whole)
}
