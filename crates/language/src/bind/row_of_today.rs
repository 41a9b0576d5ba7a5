//! A view's input that has gained columns, or whose columns have been renamed.
//!
//! As in PostgreSQL, the view's names and its `*` keep the columns of then, and its whole row has those of today. The input is written out as
//! a subquery that brings the former back, and whose alias tells the binder to keep the latter too:
//!
//! ```text
//! (SELECT "row of today".price AS fee FROM plans AS "row of today") p
//! ```
//!
//! A user may type that, and gets only a row that she has named herself.

use exact::{Code, Error, Result};
use sqlparser::ast::{self, SelectItem, SetExpr, TableFactor};

use super::Binder;
use super::order::Consumer;
use super::query::BoundQuery;
use super::scope::{Columns, find};
use crate::syntax::start;

/// The alias.
pub const ROW_OF_TODAY: &str = "row of today";

#[derive(Clone)]
pub(super) struct RowOfToday {
    /// Of the alias.
    pub position: u32,
    pub fields: Columns,
}

/// If the `SELECT` is such a subquery: the position of its alias, and each column's name of today and of then.
pub(crate) fn renames_in(select: &ast::Select) -> Option<(u32, Vec<(&str, &str)>)> {
    let [item] = &select.from[..] else { return None };
    let (TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. }) =
        &item.relation
    else {
        return None;
    };
    let is_plain = select.distinct.is_none() && select.having.is_none() && item.joins.is_empty();
    let mut renames = (alias.name.value == ROW_OF_TODAY && is_plain).then(Vec::new)?;
    for item in &select.projection {
        let SelectItem::ExprWithAlias { expr: ast::Expr::CompoundIdentifier(path), alias: then } = item else {
            return None;
        };
        let [_, now] = &path[..] else { return None };
        renames.push((&*now.value, &*then.value));
    }
    Some((start(alias.name.span), renames))
}

impl Binder<'_> {
    /// The rows of a subquery in `FROM`, its columns, and its row of today if it has one.
    pub(super) fn rows_in_from(&mut self, query: &ast::Query) -> Result<(BoundQuery, Columns, Option<RowOfToday>)> {
        if let Some((select, renames)) = query.body.as_select().and_then(|it| Some((it, renames_in(it)?))) {
            return self.with_row_of_today(query, select, renames);
        }
        let rows = self.rows(query, Consumer::Query)?;
        let columns = rows.columns();
        Ok((rows, columns, None))
    }

    /// Not inlined, since its copies of the tree would take stack at every depth of subqueries.
    #[inline(never)]
    fn with_row_of_today(
        &mut self,
        query: &ast::Query,
        select: &ast::Select,
        (position, renames): (u32, Vec<(&str, &str)>),
    ) -> Result<(BoundQuery, Columns, Option<RowOfToday>)> {
        let all = ast::Select { projection: vec![SelectItem::Wildcard(Default::default())], ..select.clone() };
        let first_mention = self.scopes.mentions.len();
        let rows =
            self.rows(&ast::Query { body: SetExpr::Select(all.into()).into(), ..query.clone() }, Consumer::Query)?;
        let (fields, mut columns) = (rows.columns(), Columns::new());
        for (now, then) in renames {
            let unknown = || Error::new(Code::UNKNOWN_COLUMN, format!("column \"{now}\" does not exist")).at(position);
            columns.push((then.to_owned(), find(&fields, now)?.ok_or_else(unknown)?.clone()));
        }
        // The `*` does not count as a use of the later columns.
        let later = |column: exact::Column| {
            fields.iter().any(|it| it.1 == column.into()) && columns.iter().all(|it| it.1 != column.into())
        };
        self.scopes.mentions.extract_if(first_mention.., |it| it.position == 0 && later(it.column)).for_each(drop);
        Ok((rows, columns, Some(RowOfToday { position, fields })))
    }
}
