//! Giving the rows of an item of `FROM` numbers, by which relaxed SQL can sort where our order has no name.
//!
//! ```sql
//! FROM (SELECT id FROM calls ORDER BY day) s
//! FROM (SELECT *, row_number() OVER () AS "place in item 1" FROM (SELECT id FROM calls ORDER BY day) s) s
//! ```

use std::convert::Infallible;
use std::ops::ControlFlow;

use itertools::Itertools;
use sqlparser::ast::SelectItemQualifiedWildcardKind::ObjectName;
use sqlparser::ast::{self, SetExpr, TableFactor, VisitorMut};

use super::Notes;
use super::editor::noted;
use crate::bind::naming::{item_name, item_position, star_position};
use crate::syntax::start;
use crate::{Name, parse, quote};

const NUMBER: &str = "place in item";
const TWIN: &str = "column number";
const NULLS: &str = "no places";

/// Makes the names that relaxed SQL adds to a query.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct NewNames {
    /// Sets them apart from the query's own.
    prefix: String,
}

impl NewNames {
    /// Names that are in none of these texts.
    pub fn besides(taken: &[&str]) -> NewNames {
        let mut prefix = String::new();
        while [NUMBER, TWIN, NULLS].iter().any(|stem| taken.iter().any(|it| it.contains(&format!("{prefix}{stem}")))) {
            prefix.push('_');
        }
        NewNames { prefix }
    }

    /// The SQL for the column that numbers the rows of the item at this place in `FROM`.
    pub fn number(&self, place: usize) -> String {
        quote(&format!("{}{NUMBER} {}", self.prefix, place + 1))
    }

    /// The name for the column at this place, which shares its own with another.
    pub fn twin(&self, place: usize) -> String {
        format!("{}{TWIN} {}", self.prefix, place + 1)
    }
}

/// Runs over a query that has been relaxed already.
pub(super) struct Numbering<'a>(pub &'a Notes);

impl Numbering<'_> {
    /// Whether the schema of a numbered table is written here. As a subquery it has none.
    fn is_lost_schema(&self, at: u32) -> bool {
        noted(&self.0.schemas, Some(at)).is_some_and(|table| noted(&self.0.numbered, Some(*table)).is_some())
    }

    /// The columns of an outer relation's `*`, if that relation may be given others.
    fn outer_star(&self, star: Option<u32>) -> Option<&String> {
        let Notes { outer_stars, numbered, leading_numbers, reshaped, .. } = self.0;
        let (relation, columns) = noted(outer_stars, star)?;
        let at = Some(*relation);
        let is_changed =
            reshaped.contains(relation) || noted(numbered, at).is_some() || noted(leading_numbers, at).is_some();
        is_changed.then_some(columns)
    }
}

impl VisitorMut for Numbering<'_> {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        let is_starless = self.0.starless.contains(&start(select.select_token.0.span));
        for item in &mut select.projection {
            let star = star_position(item);
            if let Some(columns) = noted(&self.0.stars, star).filter(|_| is_starless).or(self.outer_star(star)) {
                *item = ast::SelectItem::UnnamedExpr(ast::Expr::Identifier(ast::Ident::new(columns)));
            }
        }
        for item in &mut select.projection {
            if let ast::SelectItem::QualifiedWildcard(ObjectName(name), _) = item
                && self.is_lost_schema(Name::of_relation(name).position)
            {
                name.0.drain(..name.0.len() - 1);
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        if let ast::Expr::CompoundIdentifier(path) = expr
            && self.is_lost_schema(start(path[0].span))
        {
            path.drain(..path.len() - 2);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, item: &mut TableFactor) -> ControlFlow<Infallible> {
        let Some(name) = item_name(item).cloned() else { return ControlFlow::Continue(()) };
        let at = item_position(item);
        let alias = |columns| Some(ast::TableAlias { explicit: true, name: name.clone(), columns, at: None });
        if let Some(names) = noted(&self.0.column_aliases, at)
            && let Some(own) = alias_of(item)
        {
            *own = alias(names.iter().map(|name| ast::TableAliasColumnDef::from_name(quote(name))).collect());
        }
        if let Some(numbers) = noted(&self.0.leading_numbers, at) {
            lead_with(numbers, &self.0.new_names, item);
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

fn alias_of(item: &mut TableFactor) -> Option<&mut Option<ast::TableAlias>> {
    use TableFactor::{Derived, Function, NestedJoin, Table};
    match item {
        Table { alias, .. } | Function { alias, .. } | Derived { alias, .. } | NestedJoin { alias, .. } => Some(alias),
        _ => None,
    }
}

/// Moves the `numbers` from among the columns of a parenthesis to their front, where its alias can name them without
/// knowing their places. `USING` does that, and a left join to a row of NULLs does nothing else.
fn lead_with(numbers: &[String], names: &NewNames, item: &mut TableFactor) {
    let own = alias_of(item).and_then(Option::as_mut).expect("it has an alias");
    let columns = numbers.iter().map(ast::TableAliasColumnDef::from_name).chain(own.columns.drain(..)).collect();
    let alias = Some(ast::TableAlias { columns, ..own.clone() });
    let nulls = numbers.iter().map(|number| format!("CAST(NULL AS bigint) AS {number}")).join(", ");
    let name = quote(&format!("{}{NULLS}", names.prefix));
    let text = format!("SELECT * FROM t LEFT JOIN (SELECT {nulls}) {name} USING ({})", numbers.join(", "));
    let SetExpr::Select(mut select) = *parse::query(&text).expect("it is a query").body else {
        unreachable!("it is a SELECT")
    };
    let joined = ast::TableWithJoins { relation: item.clone(), ..select.from.remove(0) };
    *item = TableFactor::NestedJoin { table_with_joins: Box::new(joined), alias };
}
