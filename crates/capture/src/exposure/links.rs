//! Which columns of its tables a query compares with each other.

use std::collections::{BTreeSet, HashMap};

use algebra::{Plan, Source};
use exact::{Column, Columns, Expr, Fold, Function, Type};
use itertools::Itertools;

use super::hidden_keys::{amounts, hidden_keys};

/// A table, and a position among its columns.
pub(super) type TableColumn<'a> = (&'a str, usize);

/// The query compares a value that is made of `own` with one that is made of `other`. Each link is there both ways.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Link<'a> {
    pub own: TableColumn<'a>,
    pub other: TableColumn<'a>,
    pub is_equality: bool,
    /// Only a new row picks by it. To set it tells no more than arithmetic on any column does.
    pub is_amount: bool,
}

/// All equalities, all comparisons of two tables, and whatever else decides which rows go together, in a condition, a grouping or an order.
pub(super) fn links<'a>(query: &'a Plan) -> BTreeSet<Link<'a>> {
    let mut operators = vec![];
    query.walk(&mut |operator| operators.push(operator));
    let mut lineage = Lineage::default();
    operators.reverse();
    operators.iter().for_each(|operator| lineage.take_in(operator));
    let amounts = amounts(&operators, &lineage);
    let settled = |link: Link<'a>| Link { is_amount: link.is_amount && amounts.contains(&link.own), ..link };
    lineage.links = std::mem::take(&mut lineage.links).into_iter().map(settled).collect();
    for (key, is_amount) in hidden_keys(&operators, &lineage) {
        let with_itself = |own| Link { own, other: own, is_equality: false, is_amount };
        lineage.links.extend(lineage.of([key]).into_iter().map(with_itself));
    }
    lineage.links
}

/// What the columns of a query are made of.
#[derive(Default)]
pub(super) struct Lineage<'a> {
    origins: HashMap<Column, BTreeSet<TableColumn<'a>>>,
    /// The scans and windows that each comes from, by their first columns. Values that agree in these are of one row.
    scans: HashMap<Column, Columns>,
    /// Those that may have a value of one row, and not only sums and counts.
    of_one_row: Columns,
    links: BTreeSet<Link<'a>>,
}

impl<'a> Lineage<'a> {
    /// Its inputs come first.
    fn take_in(&mut self, operator: &'a Plan) {
        match operator {
            Plan::Scan { source: Source::Named(table), columns } => {
                self.origins.extend(columns.iter().map(|(at, column)| (*column, [(table.as_str(), *at)].into())));
                self.scans.extend(columns.iter().map(|(_, column)| (*column, Columns::from_iter([columns[0].1]))));
                self.of_one_row.extend(columns.iter().map(|(_, column)| *column));
            }
            Plan::Union { inputs, columns } => {
                let pairs = inputs.iter().flat_map(|input| columns.iter().zip(input.columns()));
                pairs.for_each(|(column, theirs)| self.derive(*column, [theirs]));
            }
            Plan::Aggregate { keys, aggregates, .. } => {
                for (column, aggregate) in aggregates {
                    self.derive(*column, aggregate.argument.columns());
                    if matches!(aggregate.fold, Fold::Sum | Fold::Count) {
                        self.of_one_row.remove(column);
                    }
                }
                self.group_by(keys);
            }
            Plan::Window { window, .. } => {
                let read = Vec::from_iter(operator.exprs().into_iter().flat_map(Expr::columns));
                for (column, _) in &window.calls {
                    self.derive(*column, read.clone());
                    self.scans.entry(*column).or_default().insert(window.calls[0].0);
                }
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
                let columns = part.columns().into_iter().map(|column| (column, self.of([column]))).collect_vec();
                for ((one, ours), (other, theirs)) in columns.iter().tuple_combinations() {
                    for (a, b) in ours.iter().cartesian_product(theirs).filter(|(a, b)| a != b || *function != Same) {
                        if is_equality || is_condition || a.0 != b.0 {
                            self.link(Link { own: *a, other: *b, is_equality, is_amount: false });
                        } else if self.scans.get(one) != self.scans.get(other) {
                            let is_windowed = !self.scans[one].is_disjoint(&self.scans[other]);
                            let is_amount = is_windowed || self.is_total(*one) || self.is_total(*other);
                            self.link(Link { own: *a, other: *b, is_equality, is_amount });
                        }
                    }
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
                .for_each(|(a, b)| self.link(Link { own: *a, other: *b, is_equality: true, is_amount: false }));
        }
    }

    fn link(&mut self, link: Link<'a>) {
        self.links.extend([Link { own: link.other, other: link.own, ..link }, link]);
    }

    fn derive(&mut self, column: Column, from: impl IntoIterator<Item = Column>) {
        for part in from {
            let (origins, scans) = (self.of([part]), self.scans.get(&part).cloned().unwrap_or_default());
            self.origins.entry(column).or_default().extend(origins);
            self.scans.entry(column).or_default().extend(scans);
            if !self.is_total(part) {
                self.of_one_row.insert(column);
            }
        }
    }

    /// Whether it is made of sums and counts alone.
    pub(super) fn is_total(&self, column: Column) -> bool {
        !self.of_one_row.contains(&column)
    }

    pub(super) fn of(&self, columns: impl IntoIterator<Item = Column>) -> BTreeSet<TableColumn<'a>> {
        columns.into_iter().filter_map(|column| self.origins.get(&column)).flatten().copied().collect()
    }
}
