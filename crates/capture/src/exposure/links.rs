//! Which columns of its tables a query compares with each other.

use std::collections::{BTreeSet, HashMap};

use algebra::{JoinKind, Plan, Source};
use exact::{Column, Columns, Expr, Function, Type};
use itertools::Itertools;

/// A table, and a position among its columns.
pub(super) type TableColumn<'a> = (&'a str, usize);

/// The query compares a value that is made of `own` with one that is made of `other`. Each link is there both ways.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Link<'a> {
    pub own: TableColumn<'a>,
    pub other: TableColumn<'a>,
    pub is_equality: bool,
}

/// All equalities, all comparisons of two tables, and whatever else decides which rows go together, in a condition or a grouping.
pub(super) fn links(query: &Plan) -> BTreeSet<Link<'_>> {
    let mut operators = vec![];
    query.walk(&mut |operator| operators.push(operator));
    let mut lineage = Lineage::default();
    operators.into_iter().rev().for_each(|operator| lineage.take_in(operator));
    lineage.link_hidden_groups(query, Shown::Rows(&lineage.of(query.columns())));
    lineage.links
}

/// What the result tells of an operator's rows.
#[derive(Clone)]
enum Shown<'s, 'a> {
    /// It has each of them, with values that are made of these columns.
    Rows(&'s BTreeSet<TableColumn<'a>>),
    /// It has each of their groups by these keys, with those keys.
    Groups(Columns),
}

#[derive(Default)]
struct Lineage<'a> {
    origins: HashMap<Column, BTreeSet<TableColumn<'a>>>,
    links: BTreeSet<Link<'a>>,
}

impl<'a> Lineage<'a> {
    /// Its inputs come first.
    fn take_in(&mut self, operator: &'a Plan) {
        match operator {
            Plan::Scan { source: Source::Named(table), columns } => {
                self.origins.extend(columns.iter().map(|(at, column)| (*column, [(table.as_str(), *at)].into())));
            }
            Plan::Union { inputs, columns } => {
                let pairs = inputs.iter().flat_map(|input| columns.iter().zip(input.columns()));
                pairs.for_each(|(column, theirs)| self.derive(*column, [theirs]));
            }
            Plan::Aggregate { keys, aggregates, .. } => {
                aggregates.iter().for_each(|(column, aggregate)| self.derive(*column, aggregate.argument.columns()));
                self.group_by(keys);
            }
            Plan::Window { window, .. } => {
                let read = Vec::from_iter(operator.exprs().into_iter().flat_map(Expr::columns));
                window.calls.iter().for_each(|(column, _)| self.derive(*column, read.clone()));
                self.group_by(&window.partition);
            }
            Plan::Extend { column, .. } | Plan::Series { column, .. } => self.derive(*column, operator.reads()),
            _ => {}
        }
        let is_condition = matches!(operator, Plan::Filter { .. } | Plan::Join { .. });
        let mut parts = operator.exprs();
        while let Some(part) = parts.pop() {
            use Function::*;
            let Expr::Call { function, args, ty } = part else { continue };
            parts.extend(args);
            let is_equality = matches!(function, Equal | NotEqual | Same);
            if *ty == Type::Bool && !matches!(function, And | Or | Not | Case | Coalesce) {
                // Not side by side, since `a - b = 0` joins too. `Same` pairs a subquery's outer rows with themselves.
                let columns = part.columns().into_iter().map(|column| self.of([column])).collect_vec();
                for (ours, theirs) in columns.iter().tuple_combinations() {
                    let pairs = ours.iter().cartesian_product(theirs).filter(|(a, b)| a != b || *function != Same);
                    let pairs = pairs.filter(|(a, b)| is_equality || is_condition || a.0 != b.0);
                    pairs.for_each(|(a, b)| self.link(*a, *b, is_equality));
                }
            }
        }
    }

    /// Grouping by a union's column pairs the rows of its branches, as `INTERSECT` does.
    fn group_by(&mut self, keys: &[Column]) {
        for key in keys {
            self.of([*key])
                .iter()
                .tuple_combinations()
                .filter(|(a, b)| a.0 != b.0)
                .for_each(|(a, b)| self.link(*a, *b, true));
        }
    }

    /// A grouping puts a row together with the others that have its key, as a join of the table with itself would. So does a
    /// window's order, if its calls read anything else. That tells nothing new only if the result has each such group anyway.
    fn link_hidden_groups(&mut self, operator: &'a Plan, mut shown: Shown<'_, 'a>) {
        let is_shown = |key: &Column| match &shown {
            Shown::Rows(origins) => self.of([*key]).is_subset(origins),
            Shown::Groups(keys) => keys.contains(key),
        };
        let mut hidden: Vec<Column> = vec![];
        match operator {
            Plan::Aggregate { keys, aggregates, .. } => {
                let distinct = aggregates.iter().filter(|(_, aggregate)| aggregate.distinct);
                hidden.extend(distinct.flat_map(|(_, aggregate)| aggregate.argument.columns()));
                hidden.extend(keys.iter().filter(|key| !is_shown(key)));
                shown = Shown::Groups(keys.iter().copied().filter(is_shown).collect());
            }
            Plan::Window { window, .. } => {
                let mut order = Vec::from_iter(window.order.iter().map(|key| key.column));
                let read = self.of(operator.exprs().into_iter().flat_map(Expr::columns));
                order.retain(|key| read.iter().any(|origin| self.of([*key]) != [*origin].into()));
                hidden.extend(window.partition.iter().chain(&order).filter(|key| !is_shown(key)));
            }
            Plan::Extend { column, value, .. } => match &mut shown {
                Shown::Groups(keys) if keys.contains(column) => keys.extend(copied(value)),
                _ => {}
            },
            _ => {}
        }
        for origin in self.of(hidden) {
            self.link(origin, origin, false);
        }
        for (place, input) in operator.inputs().into_iter().enumerate() {
            let of_input = match (operator, &shown) {
                (Plan::Union { columns, .. }, Shown::Groups(keys)) => {
                    let pairs = columns.iter().zip(input.columns());
                    Shown::Groups(pairs.filter(|(own, _)| keys.contains(own)).map(|(_, theirs)| theirs).collect())
                }
                (Plan::Join { kind: JoinKind::Left | JoinKind::Mark(_), .. }, _) if place == 0 => shown.clone(),
                (Plan::Join { kind: JoinKind::Inner, on, .. }, _) if on.is_empty() => shown.clone(),
                (Plan::Join { .. } | Plan::Filter { .. } | Plan::Limit { .. }, _) => Shown::Groups(Columns::default()),
                _ => shown.clone(),
            };
            self.link_hidden_groups(input, of_input);
        }
    }

    fn link(&mut self, a: TableColumn<'a>, b: TableColumn<'a>, is_equality: bool) {
        self.links.extend([(a, b), (b, a)].map(|(own, other)| Link { own, other, is_equality }));
    }

    fn derive(&mut self, column: Column, from: impl IntoIterator<Item = Column>) {
        let origins = self.of(from);
        self.origins.entry(column).or_default().extend(origins);
    }

    fn of(&self, columns: impl IntoIterator<Item = Column>) -> BTreeSet<TableColumn<'a>> {
        columns.into_iter().filter_map(|column| self.origins.get(&column)).flatten().copied().collect()
    }
}

/// The column that a key is, but for its spelling or for being NULL in the grouping sets that lack it.
fn copied(value: &Expr) -> Option<Column> {
    match value {
        Expr::Column(column) => Some(*column),
        Expr::Call { function: Function::Canonical | Function::Spelled, args, .. } => copied(&args[0]),
        Expr::Call { function: Function::Case, args, .. } => match &args[..] {
            [_, key, otherwise] if otherwise.literal().is_some_and(exact::Value::is_null) => copied(key),
            _ => None,
        },
        _ => None,
    }
}
