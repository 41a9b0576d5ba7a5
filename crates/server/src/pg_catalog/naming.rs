//! PostgreSQL's names for a query's columns.
//!
//! DataFusion names a column by its expression. Aliases cannot mend that, since it refuses two columns of one name. So the
//! names are given to the finished answer, and to a subquery's columns by its alias.

use std::convert::Infallible;
use std::ops::ControlFlow;

use language::Field;
use sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, DataType, Expr, Ident, Query, SelectItem, SetExpr, Statement, TableAlias,
    TableAliasColumnDef, TableFactor, VisitMut, VisitorMut,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::absent::last_part;

/// What follows it in a name only keeps two columns apart, and is not shown.
pub const SUFFIX: char = '\0';

/// For each item of a select list, its [name](item_name).
type Names = Vec<Option<String>>;

/// Names the columns of the answer to this text. Those that come through a `*` are left as they are.
pub fn name_columns(fields: &mut [Field], text: &str) {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, text).unwrap_or_default();
    let Some(Statement::Query(query)) = statements.first() else { return };
    let names = names(query);
    let rename = |(field, name): (&mut Field, String)| field.name = name;
    // The library answers some queries with others of its own.
    if names.len() == fields.len() {
        fields.iter_mut().zip(names).filter_map(|(field, name)| Some((field, name?))).for_each(rename);
    } else if names.len() < fields.len() && names.contains(&None) {
        fields.iter_mut().zip(names.iter().map_while(Clone::clone)).for_each(rename);
        fields.iter_mut().rev().zip(names.iter().rev().map_while(Clone::clone)).for_each(rename);
    }
}

/// Names the columns that the finished answer cannot place: those of subqueries, and those between two stars. The names
/// are taken from the query as it was `written`, since the library has replaced some of its expressions.
pub fn name_inner_columns(rewritten: &mut Query, written: &mut Query) {
    let mut subqueries = Vec::new();
    visit_subqueries(written, |alias, query| subqueries.push((alias.name.clone(), names(query))));
    visit_subqueries(rewritten, |alias, query| {
        let width = items(query).len();
        if let Some(place) = subqueries.iter().position(|(name, names)| *name == alias.name && names.len() == width) {
            name_subquery(alias, query, subqueries.remove(place).1);
        }
    });
    let names = names(written);
    if names.len() == items(rewritten).len() && names.iter().filter(|name| name.is_none()).count() > 1 {
        name_items(rewritten, names);
    }
}

/// An alias for an item would also be found by the subquery's own `HAVING`, so the names are listed where they can be.
fn name_subquery(alias: &mut TableAlias, query: &mut Query, names: Names) {
    if items(query).iter().zip(&names).all(|(item, name)| has_name(item, name)) {
        return;
    } else if names.contains(&None) {
        return name_items(query, names);
    }
    for (place, name) in names.into_iter().flatten().enumerate().skip(alias.columns.len()) {
        let is_taken = alias.columns.iter().any(|column| folded(&column.name) == name);
        let name = if is_taken { suffixed(&name, place) } else { Ident::with_quote('"', name) };
        alias.columns.push(TableAliasColumnDef { name, data_type: None });
    }
}

fn name_items(query: &mut Query, names: Names) {
    let mut body = &mut *query.body;
    let select = loop {
        body = match body {
            SetExpr::Select(select) => break select,
            SetExpr::Query(query) => &mut query.body,
            SetExpr::SetOperation { left, .. } => left,
            _ => return,
        }
    };
    for (place, (item, name)) in select.projection.iter_mut().zip(names).enumerate() {
        if !has_name(item, &name)
            && let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }, Some(name)) = (&*item, name)
        {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: suffixed(&name, place) };
        }
    }
}

/// Whether DataFusion gives the item this name by itself.
fn has_name(item: &SelectItem, name: &Option<String>) -> bool {
    match item {
        SelectItem::UnnamedExpr(expr) if !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)) => false,
        _ => item_name(item) == *name,
    }
}

fn suffixed(name: &str, place: usize) -> Ident {
    Ident::with_quote('"', format!("{name}{SUFFIX}{place}"))
}

/// Visits the subqueries in `FROM` and in `WITH`.
pub fn visit_subqueries(query: &mut Query, visit: impl FnMut(&mut TableAlias, &mut Query)) {
    struct Subqueries<F>(F);

    impl<F: FnMut(&mut TableAlias, &mut Query)> VisitorMut for Subqueries<F> {
        type Break = Infallible;

        fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
            for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
                self.0(&mut cte.alias, &mut cte.query);
            }
            ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
            if let TableFactor::Derived { subquery, alias: Some(alias), .. } = table {
                self.0(alias, subquery);
            }
            ControlFlow::Continue(())
        }
    }

    let ControlFlow::Continue(()) = query.visit(&mut Subqueries(visit));
}

fn names(query: &Query) -> Names {
    items(query).iter().map(item_name).collect()
}

/// Those of its leftmost `SELECT`.
pub fn items(query: &Query) -> &[SelectItem] {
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
pub fn item_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        SelectItem::UnnamedExpr(expr) if let Some(query) = subquery_in(expr) => item_name(items(query).first()?),
        SelectItem::UnnamedExpr(expr) => Some(own_name(expr).unwrap_or_else(|| fallback_name(expr))),
        _ => None,
    }
}

/// The subquery that an expression is, but for casts and parentheses.
fn subquery_in(expr: &Expr) -> Option<&Query> {
    match expr {
        Expr::Subquery(query) => Some(query),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } | Expr::Collate { expr: inner, .. } => subquery_in(inner),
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
