//! What relaxed SQL adds to the items of a `FROM`, so that it can name an order: numbers for their rows, and names for
//! columns that share one. Either changes what a `*` stands for, so it is done only where each can be written out.

use std::collections::BTreeSet;
use std::ops::Range;

use exact::Expr;
use itertools::Itertools;
use sqlparser::ast::{self, JoinOperator, TableFactor, TableWithJoins};

use super::naming::{item_position, star_position};
use super::scope::{Relation, Scope};
use crate::relaxable::{NewNames, Notes};
use crate::syntax::start;

/// The tables and subqueries that one `SELECT` joins.
pub(super) struct Items<'a> {
    scope: &'a Scope,
    new_names: NewNames,
    /// Where each one's name is, if it has one. The rows come in the order of the first. None, if nothing can be added.
    names: Vec<Option<u32>>,
    /// Where each alias is that names its columns by place, with the places in `names` of the items that it hides.
    aliases: Vec<(u32, Range<usize>)>,
    /// The places in `names` of those whose rows have an order that the `SELECT` inherits.
    ordered: BTreeSet<usize>,
    /// The places in `names` of those that are to be numbered.
    numbered: BTreeSet<usize>,
    is_renamed: bool,
}

impl<'a> Items<'a> {
    pub fn of(select: &ast::Select, scope: &'a Scope, notes: &Notes) -> Items<'a> {
        let mut items = Items {
            scope,
            new_names: notes.new_names.clone(),
            names: Vec::new(),
            aliases: Vec::new(),
            ordered: BTreeSet::new(),
            numbered: BTreeSet::new(),
            is_renamed: false,
        };
        let is_named = |at: u32| {
            notes.stars.iter().any(|(star, _)| *star == at) || notes.outer_stars.iter().any(|(star, _)| *star == at)
        };
        let is_whole = |at: u32| notes.whole_rows.iter().any(|(own, _)| *own == at);
        // A whole row has its fields under their own names, and a function's value is no row.
        let is_fixed = |it: &Relation| {
            is_whole(it.name.position) && (it.is_scalar || it.distinct_names(&notes.new_names).is_some())
        };
        if select.projection.iter().filter_map(star_position).all(is_named) && !scope.relations.iter().any(is_fixed) {
            select.from.iter().for_each(|item| items.add(item, &is_whole));
        }
        items.ordered =
            items.names.iter().positions(|at| at.is_some_and(|at| notes.ordered_items.contains(&at))).collect();
        // A table that is numbered loses its schema.
        for name in &mut items.names {
            name.take_if(|at| notes.namesakes.contains(at) || scope.has_namesake(*at));
        }
        items
    }

    fn add(&mut self, item: &TableWithJoins, is_whole: &dyn Fn(u32) -> bool) {
        // A right join is a left one with its sides changed over.
        let mut sources = vec![&item.relation];
        for join in &item.joins {
            let leads = matches!(join.join_operator, JoinOperator::Right(_) | JoinOperator::RightOuter(_));
            sources.insert(if leads { 0 } else { sources.len() }, &join.relation);
        }
        for source in sources {
            match source {
                // A number inside the parenthesis would become a field of its row.
                TableFactor::NestedJoin { alias: Some(alias), .. } if is_whole(start(alias.name.span)) => {
                    self.names.push(None)
                }
                TableFactor::NestedJoin { table_with_joins, alias } => {
                    let first = self.names.len();
                    self.add(table_with_joins, is_whole);
                    if let Some(alias) = alias.as_ref().filter(|alias| self.names_by_place(alias)) {
                        self.aliases.push((start(alias.name.span), first..self.names.len()));
                    }
                }
                _ => self.names.push(item_position(source)),
            }
        }
    }

    /// Whether an alias names its columns by their places, which a further column among them would shift.
    fn names_by_place(&self, alias: &ast::TableAlias) -> bool {
        let mut own = self.scope.relations.iter().filter(|it| it.name.position == start(alias.name.span));
        !alias.columns.is_empty() || own.any(|relation| relation.distinct_names(&self.new_names).is_some())
    }

    /// The columns that number the rows of the first item and, `with_runs`, of all up to the last whose order the `SELECT` inherits.
    pub fn number_ordered(&mut self, with_runs: bool) -> Vec<String> {
        let last = self.ordered.last().copied().filter(|_| with_runs).unwrap_or(0);
        (0..=last).map_while(|place| self.number(place)).collect()
    }

    /// A column for each item that numbers its rows.
    pub fn number_all(&mut self) -> Vec<String> {
        (0..self.names.len()).filter_map(|place| self.number(place)).collect()
    }

    fn number(&mut self, place: usize) -> Option<String> {
        self.names.get(place)?.as_ref()?;
        self.numbered.insert(place);
        Some(self.new_names.number(place))
    }

    /// The SQL for a column that shares its name with another of its item.
    pub fn renamed(&mut self, value: &Expr) -> Option<String> {
        self.names.first()?;
        self.scope.spelled_apart(value, &self.new_names).inspect(|_| self.is_renamed = true)
    }

    /// Notes what has been asked for, of the `SELECT` at this position.
    pub fn note(self, at: u32, notes: &mut Notes) {
        if self.numbered.is_empty() && !self.is_renamed {
            return;
        }
        notes.starless.push(at);
        notes.joins_numbered_rows |= !self.numbered.is_empty() && self.names.len() > 1;
        let number_of = |place| self.new_names.number(place);
        notes.numbered.extend(self.numbered.iter().filter_map(|place| Some((self.names[*place]?, number_of(*place)))));
        for at in self.numbered.difference(&self.ordered).filter_map(|place| self.names[*place]) {
            notes.unordered_items.push((at, self.scope.spelled_columns(at, &self.new_names)));
        }
        for (alias, hidden) in self.aliases {
            let numbers: Vec<_> = self.numbered.range(hidden).copied().map(number_of).collect();
            notes.leading_numbers.extend((!numbers.is_empty()).then_some((alias, numbers)));
        }
        let relations = self.scope.relations.iter();
        notes.reshaped.extend(relations.clone().map(|relation| relation.name.position));
        notes
            .column_aliases
            .extend(relations.filter_map(|it| Some((it.name.position, it.distinct_names(&self.new_names)?))));
    }
}
