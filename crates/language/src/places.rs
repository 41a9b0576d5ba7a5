//! How far a statement goes by the places of the columns that it reads, as far as that can be told without binding it.

use std::ops::ControlFlow;

use sqlparser::ast::{self, GroupByExpr, SelectItem, SetExpr, TableFactor, Visit, Visitor};

/// At most how many of a table's first columns it takes by their places. A `*` takes all, unless nothing reads its
/// columns, as under `EXISTS`, or they can only be picked by name.
pub(crate) fn places_taken(syntax: &impl Visit) -> usize {
    let mut places = Places::default();
    _ = syntax.visit(&mut places);
    if places.stars > places.harmless_stars { usize::MAX } else { places.aliased }
}

#[derive(Default)]
struct Places {
    /// Both count select lists.
    stars: usize,
    harmless_stars: usize,
    /// The longest list of aliases.
    aliased: usize,
}

impl Places {
    /// Notes a query whose columns are read by name, if at all.
    fn note_read_by_name(&mut self, query: &ast::Query, alias: Option<&ast::TableAlias>) {
        if let SetExpr::Select(select) = &*query.body
            && select.distinct.is_none()
            && matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
            && !has_ordinal(query)
            && has_star(select)
        {
            self.harmless_stars += 1;
            self.note_alias(alias);
        }
    }

    fn note_alias(&mut self, alias: Option<&ast::TableAlias>) {
        self.aliased = self.aliased.max(alias.map_or(0, |alias| alias.columns.len()));
    }
}

impl Visitor for Places {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let mut bodies = vec![&*query.body];
        while let Some(body) = bodies.pop() {
            match body {
                SetExpr::Select(select) => self.stars += usize::from(has_star(select)),
                SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, &**right]),
                _ => {}
            }
        }
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.note_read_by_name(&cte.query, Some(&cte.alias));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, source: &TableFactor) -> ControlFlow<()> {
        match source {
            TableFactor::Derived { subquery, alias, .. } => self.note_read_by_name(subquery, alias.as_ref()),
            TableFactor::Table { alias, args: None, .. } | TableFactor::NestedJoin { alias, .. } => {
                self.note_alias(alias.as_ref());
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Exists { subquery, .. } = expr {
            self.note_read_by_name(subquery, None);
        }
        ControlFlow::Continue(())
    }
}

fn has_star(select: &ast::Select) -> bool {
    select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)))
}

/// Whether its `ORDER BY` may have a column's number.
fn has_ordinal(query: &ast::Query) -> bool {
    let is_value = |expr: &ast::Expr| match expr {
        ast::Expr::Value(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    ast::visit_expressions(&query.order_by, is_value).is_break()
}

impl crate::Select {
    /// Whether it names the columns of anything by their places, as `AS c (a, b)` does.
    pub fn has_column_list(&self) -> bool {
        self.tree().visit(&mut ColumnLists).is_break()
    }
}

/// Stops at the first.
struct ColumnLists;

impl Visitor for ColumnLists {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        query.with.iter().flat_map(|with| &with.cte_tables).try_for_each(|cte| stop_at_list(&cte.alias))
    }

    fn pre_visit_table_factor(&mut self, source: &TableFactor) -> ControlFlow<()> {
        use TableFactor::{Derived, Function, NestedJoin, Table};
        match source {
            Derived { alias, .. } | Function { alias, .. } | NestedJoin { alias, .. } | Table { alias, .. } => {
                alias.iter().try_for_each(stop_at_list)
            }
            _ => ControlFlow::Continue(()),
        }
    }
}

fn stop_at_list(alias: &ast::TableAlias) -> ControlFlow<()> {
    if alias.columns.is_empty() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}
