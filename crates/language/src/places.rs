//! Whether a query names columns by their places.

use std::ops::ControlFlow;

use sqlparser::ast::{self, TableFactor, Visit, Visitor};

impl crate::Select {
    /// Whether it names the columns of anything by their places, as `AS c (a, b)` does.
    pub fn has_column_list(&self) -> bool {
        self.tree().visit(&mut ColumnLists).is_break()
    }
}

impl crate::Step {
    /// Whether it names the columns of anything by their places, or fills its table's by those.
    pub fn goes_by_places(&self) -> bool {
        self.verb.visit(&mut ColumnLists).is_break()
            || (self.is_insert() && crate::parse::has_star(&self.text) != Ok(false))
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
