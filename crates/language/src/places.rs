//! Whether a query names columns by their places.

use std::ops::ControlFlow;

use sqlparser::ast::{self, SelectItem, SetExpr, TableFactor, Visit, Visitor};

impl crate::Select {
    /// Whether it names the columns of anything by their places, as `AS c (a, b)` does.
    pub fn has_column_list(&self) -> bool {
        self.tree().visit(&mut ColumnLists).is_break()
    }

    /// Whether a `*` outside its questions may take the columns of the relation with this name, and not only a subquery's.
    pub fn has_star_over(&self, relation: &str) -> bool {
        self.tree().visit(&mut StarOver(relation)).is_break()
    }
}

/// Stops at the first.
struct StarOver<'a>(&'a str);

impl StarOver<'_> {
    fn may_be_in(&self, item: &ast::TableWithJoins) -> bool {
        let bare = |name: &str| name.rsplit('.').next().map(str::to_owned);
        item.joins.iter().map(|join| &join.relation).chain([&item.relation]).any(|source| match source {
            TableFactor::Table { name, .. } => bare(&crate::Name::of_relation(name).text) == bare(self.0),
            other => !matches!(other, TableFactor::Derived { .. }),
        })
    }

    fn is_in(&self, body: &SetExpr) -> bool {
        match body {
            SetExpr::Select(select) => {
                // This one may be of a query around it.
                let is_qualified = select.projection.iter().any(|it| matches!(it, SelectItem::QualifiedWildcard(..)));
                let has_star = select.projection.iter().any(|it| matches!(it, SelectItem::Wildcard(_)));
                is_qualified || (has_star && select.from.iter().any(|item| self.may_be_in(item)))
            }
            SetExpr::SetOperation { left, right, .. } => self.is_in(left) || self.is_in(right),
            other => !matches!(other, SetExpr::Query(_) | SetExpr::Values(_)),
        }
    }
}

impl Visitor for StarOver<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        if self.is_in(&query.body) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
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
