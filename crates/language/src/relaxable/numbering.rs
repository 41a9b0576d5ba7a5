//! Giving the rows of an item of `FROM` numbers, by which relaxed SQL can sort where our order has no name.
//!
//! ```sql
//! FROM (SELECT id FROM calls ORDER BY day) s
//! FROM (SELECT *, row_number() OVER () AS "place in item 1" FROM (SELECT id FROM calls ORDER BY day) s) s
//! ```
//!
//! The item's name must go on meaning what it did. So a function's value keeps it as a column's, and a row that is taken whole is given
//! without the number, by a lateral subquery.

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
    pub prefix: String,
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

    /// The SQL for the column at this place of the item at this position, whose own name a subquery beside it has.
    fn field(&self, item: u32, place: usize) -> String {
        quote(&format!("{} at {item}", self.twin(place)))
    }

    /// The name for the column at this place, which shares its own with another.
    pub fn twin(&self, place: usize) -> String {
        format!("{}{TWIN} {}", self.prefix, place + 1)
    }
}

/// The SQL for what stands for a list or a document in the identity of its row.
pub(crate) fn digest_of(column: &str) -> String {
    format!("md5(CAST({column} AS text))")
}

/// Runs over a query that has been relaxed already.
pub(super) struct Numbering<'a>(pub &'a Notes);

impl Numbering<'_> {
    /// Whether the schema of a numbered table is written here. As a subquery it has none.
    fn is_lost_schema(&self, at: u32) -> bool {
        noted(&self.0.schemas, Some(at)).is_some_and(|table| noted(&self.0.numbered, Some(*table)).is_some())
    }

    /// The `ORDER BY` for an item whose rows have no order, if we take them in one since runs are made from them.
    fn order_of(&self, item: Option<u32>) -> String {
        let columns = noted(&self.0.unordered_items, item).map_or(&[][..], Vec::as_slice);
        let spelled = |(column, is_digest): &(exact::Column, bool)| {
            let (_, sql) = columns.iter().find(|(own, _)| own == column)?;
            Some(if *is_digest { digest_of(sql) } else { sql.clone() })
        };
        let keys = self.0.identities.iter().filter_map(spelled).unique().join(", ");
        if keys.is_empty() { keys } else { format!("ORDER BY {keys}") }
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
        } else if let ast::Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = expr {
            for argument in &mut list.args {
                if let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(name)) = argument
                    && self.is_lost_schema(Name::of_relation(name).position)
                {
                    name.0.drain(..name.0.len() - 1);
                }
            }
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
            let is_bare = at.is_some_and(|at| self.0.bare_aliases.contains(&at));
            let order = self.order_of(at);
            // PostgreSQL drops a window that nothing reads, and its sort too.
            let sorted = if order.is_empty() { String::new() } else { format!(" ORDER BY {number}") };
            let value = if is_bare { format!("{name} AS {name}, ") } else { String::new() };
            let mut numbered =
                parse::query(&format!("SELECT *, {value}row_number() OVER ({order}) AS {number} FROM t{sorted}"))
                    .expect("it is a query");
            let SetExpr::Select(select) = &mut *numbered.body else { unreachable!("it is a SELECT") };
            select.from[0].relation = item.clone();
            let lateral = super::editor::has_lateral(&select.from[0]);
            *item = TableFactor::Derived { lateral, subquery: numbered.into(), alias: alias(vec![]), sample: None };
            if let Some((at, fields)) = at.zip(noted(&self.0.whole_rows, at)) {
                beside_its_row(item, number, fields, |place| self.0.new_names.field(at, place));
            }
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

/// Gives a numbered item other names, and joins it to a subquery that has the former ones and just the `fields`.
fn beside_its_row(item: &mut TableFactor, number: &str, fields: &[String], hidden: impl Fn(usize) -> String) {
    let list =
        fields.iter().enumerate().map(|(place, name)| format!("{} AS {}", hidden(place), quote(name))).join(", ");
    let (name, columns) = (ast::Ident::new(number), (0..fields.len()).map(hidden));
    let columns = columns.map(ast::TableAliasColumnDef::from_name).collect();
    let alias = alias_of(item).and_then(|own| own.replace(ast::TableAlias { explicit: true, name, columns, at: None }));
    let text = format!("SELECT * FROM t CROSS JOIN LATERAL (SELECT {list}) row_of_t");
    let SetExpr::Select(mut select) = *parse::query(&text).expect("it is a query").body else {
        unreachable!("it is a SELECT")
    };
    let mut joined = ast::TableWithJoins { relation: item.clone(), ..select.from.remove(0) };
    *alias_of(&mut joined.joins[0].relation).expect("it is a subquery") = alias;
    *item = TableFactor::NestedJoin { table_with_joins: Box::new(joined), alias: None };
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
