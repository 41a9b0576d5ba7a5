//! Giving the rows of an item of `FROM` numbers, by which relaxed SQL can sort where our order has no name.
//!
//! ```sql
//! FROM (SELECT id FROM calls ORDER BY day) s
//! FROM (SELECT *, row_number() OVER () AS "place in item 1" FROM (SELECT id FROM calls ORDER BY day) s) s
//! ```

use std::convert::Infallible;
use std::ops::ControlFlow;

use sqlparser::ast::{self, SetExpr, TableFactor, VisitorMut};

use super::Notes;
use super::editor::noted;
use crate::bind::naming::{item_name, star_position};
use crate::syntax::start;
use crate::{parse, quote};

/// Runs over a query that has been relaxed already.
pub(super) struct Numbering<'a>(pub &'a Notes);

impl VisitorMut for Numbering<'_> {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        if self.0.starless.contains(&start(select.select_token.0.span)) {
            for item in &mut select.projection {
                if let Some(columns) = noted(&self.0.stars, star_position(item)) {
                    *item = ast::SelectItem::UnnamedExpr(ast::Expr::Identifier(ast::Ident::new(columns)));
                }
            }
        }
        ControlFlow::Continue(())
    }

    /// A table that has become a subquery has no schema.
    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        if let ast::Expr::CompoundIdentifier(path) = expr
            && let [.., _, table, _] = &path[..]
            && self.0.numbered_names.contains(&table.value)
        {
            path.drain(..path.len() - 2);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, item: &mut TableFactor) -> ControlFlow<Infallible> {
        let Some(name) = item_name(item).cloned() else { return ControlFlow::Continue(()) };
        let at = Some(start(name.span));
        let alias = |columns| Some(ast::TableAlias { explicit: true, name: name.clone(), columns, at: None });
        if let Some(names) = noted(&self.0.column_aliases, at)
            && let TableFactor::Table { alias: own, .. }
            | TableFactor::Function { alias: own, .. }
            | TableFactor::Derived { alias: own, .. }
            | TableFactor::NestedJoin { alias: own, .. } = item
        {
            *own = alias(names.iter().map(|name| ast::TableAliasColumnDef::from_name(quote(name))).collect());
        }
        if let Some(number) = noted(&self.0.numbered, at) {
            let mut numbered =
                parse::query(&format!("SELECT *, row_number() OVER () AS {number} FROM t")).expect("it is a query");
            let SetExpr::Select(select) = &mut *numbered.body else { unreachable!("it is a SELECT") };
            select.from[0].relation = item.clone();
            let lateral = super::editor::has_lateral(&select.from[0]);
            *item = TableFactor::Derived { lateral, subquery: numbered.into(), alias: alias(vec![]), sample: None };
        }
        ControlFlow::Continue(())
    }
}
