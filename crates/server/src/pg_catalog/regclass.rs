//! A `regclass` is an id to a query, and a name as text or to the client. The library drops the cast, and leaves the id.

use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_err};
use sqlparser::ast::{
    BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Query,
    SelectItem, SetExpr, visit_expressions_mut,
};

use super::absent::last_part;
use super::naming::{item_name, items, visit_subqueries};
use super::subqueries::filled;
use super::visibility::RELATION_NAME;

/// Calls for the name wherever a cast to `regclass` is selected or made text.
pub fn show_names(query: &mut Query) -> Result<()> {
    if shows_an_inner_one(query) {
        return not_impl_err!("it shows a subquery's regclass. Cast that to text in the subquery");
    }
    name_selected(&mut query.body);
    _ = visit_expressions_mut(query, |expr| {
        for operand in taken_as_text(expr) {
            if let Some(name) = name_of_regclass(operand) {
                *operand = name;
            }
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(())
}

/// Whether an output may be a `regclass` from a subquery, where it has to stay an id.
fn shows_an_inner_one(query: &mut Query) -> bool {
    let mut inner = Vec::new();
    visit_subqueries(query, |alias, subquery| {
        for (place, item) in items(subquery).iter().enumerate() {
            if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                && name_of_regclass(expr).is_some()
            {
                inner.extend(
                    alias.columns.get(place).map(|column| column.name.value.clone()).or_else(|| item_name(item)),
                );
            }
        }
    });
    items(query).iter().any(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => is_one_of(expr, &inner),
        _ => !inner.is_empty(),
    })
}

fn is_one_of(expr: &Expr, columns: &[String]) -> bool {
    let name = match expr {
        Expr::Nested(inner) | Expr::Cast { expr: inner, data_type: DataType::Text | DataType::Varchar(_), .. } => {
            return is_one_of(inner, columns);
        }
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(path) => path.last(),
        _ => None,
    };
    name.is_some_and(|name| columns.iter().any(|column| column.eq_ignore_ascii_case(&name.value)))
}

fn taken_as_text(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::Cast { expr, data_type: DataType::Text | DataType::Varchar(_), .. } => vec![expr],
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => vec![left, right],
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if matches!(&*last_part(name), "concat" | "concat_ws") =>
        {
            let values = list.args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            values.collect()
        }
        _ => Vec::new(),
    }
}

fn name_selected(body: &mut SetExpr) {
    match body {
        SetExpr::Select(select) => {
            for item in &mut select.projection {
                let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { continue };
                if let Some(name) = name_of_regclass(expr) {
                    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by
                        && keys.contains(expr)
                    {
                        keys.push(name.clone());
                    }
                    *expr = name;
                } else if let Expr::Subquery(query) = expr {
                    name_selected(&mut query.body);
                }
            }
        }
        SetExpr::Query(query) => name_selected(&mut query.body),
        SetExpr::SetOperation { left, right, .. } => [left, right].into_iter().for_each(|it| name_selected(it)),
        _ => {}
    }
}

fn name_of_regclass(expr: &Expr) -> Option<Expr> {
    match expr {
        Expr::Nested(inner) => name_of_regclass(inner),
        Expr::Cast { expr: id, data_type, .. }
            if data_type.to_string().to_lowercase().trim_start_matches("pg_catalog.") == "regclass" =>
        {
            filled(&format!("{RELATION_NAME}($1)"), &[id])
        }
        _ => None,
    }
}
