//! The keys by which a query pairs rows.

use std::collections::{BTreeSet, HashMap};

use algebra::{Plan, Source};
use exact::{Column, Columns, Expr, Function, Type};
use itertools::Itertools;

/// A table, and a position among its columns.
type TableColumn<'a> = (&'a str, usize);

/// The query tests or looks up a value that is made of `own` together with one that is made of `other`. Each link is there both ways.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Link<'a> {
    pub own: TableColumn<'a>,
    pub other: TableColumn<'a>,
    is_equality: bool,
    /// Whether `own` names the rows that it is paired with, as in an equality or as the key of a lookup.
    pub is_key: bool,
}

/// All equalities, all other calls that have two tables in them and can pick rows, and the same for whatever is equal to their columns.
pub(super) fn links(query: &Plan) -> BTreeSet<Link<'_>> {
    let mut search = Search::default();
    search.take_in(query);
    search.close();
    search.links
}

#[derive(Default)]
struct Search<'a> {
    /// The tables' columns that each column is made of.
    origins: HashMap<Column, BTreeSet<TableColumn<'a>>>,
    /// For a column that is computed row by row, those that are not and go into it.
    parts: HashMap<Column, Columns>,
    links: BTreeSet<Link<'a>>,
}

impl<'a> Search<'a> {
    fn take_in(&mut self, operator: &'a Plan) {
        operator.inputs().into_iter().for_each(|input| self.take_in(input));
        operator.exprs().into_iter().for_each(|value| value.walk(&mut |part| self.look_at(part)));
        match operator {
            Plan::Scan { source: Source::Named(table), columns } => {
                self.origins.extend(columns.iter().map(|(at, column)| (*column, [(table.as_str(), *at)].into())));
            }
            Plan::Union { inputs, columns } => {
                let pairs = inputs.iter().flat_map(|input| columns.iter().zip(input.columns()));
                pairs.for_each(|(column, theirs)| self.derive(*column, [theirs]));
            }
            // Its step may pair any of what it reads.
            Plan::Recursion { recursion, .. } => {
                recursion.columns.iter().for_each(|column| self.derive(*column, operator.reads()));
                self.group_by(&recursion.columns);
            }
            Plan::Aggregate { keys, aggregates, .. } => {
                self.group_by(keys);
                aggregates.iter().for_each(|(column, aggregate)| self.derive(*column, aggregate.argument.columns()));
            }
            Plan::Window { input, window } => {
                self.group_by(&window.partition);
                for (column, call) in &window.calls {
                    let parts = Columns::from_iter(call.exprs().flat_map(|value| self.parts_of(value)));
                    self.link_all(&parts, None);
                    self.derive(*column, parts.iter().copied());
                    // A row's number stands for what the rows are told apart by.
                    if self.origins_of(*column).is_empty() {
                        let order = Vec::from_iter(window.order.iter().map(|key| key.column));
                        self.derive(*column, if order.is_empty() { input.columns() } else { order });
                    }
                }
            }
            Plan::Extend { column, .. } | Plan::Series { column, .. } => {
                let parts = Columns::from_iter(operator.exprs().into_iter().flat_map(|value| self.parts_of(value)));
                if matches!(operator, Plan::Series { .. }) {
                    self.link_all(&parts, None);
                }
                self.derive(*column, parts.iter().copied());
                self.parts.insert(*column, parts);
            }
            _ => {}
        }
    }

    fn derive(&mut self, column: Column, from: impl IntoIterator<Item = Column>) {
        let origins = Vec::from_iter(from.into_iter().flat_map(|part| self.origins_of(part)));
        self.origins.entry(column).or_default().extend(origins);
    }

    fn origins_of(&self, column: Column) -> BTreeSet<TableColumn<'a>> {
        self.origins.get(&column).cloned().unwrap_or_default()
    }

    fn parts_of(&self, value: &Expr) -> Columns {
        let of = |column| self.parts.get(&column).cloned().unwrap_or_else(|| Columns::from_iter([column]));
        value.columns().into_iter().flat_map(of).collect()
    }

    /// Not side by side, since `a - b = 0` joins too.
    fn look_at(&mut self, call: &Expr) {
        use Function::*;
        let Expr::Call { function, args, ty } = call else { return };
        let is_truth_tested =
            *ty == Type::Bool && args.iter().any(|arg| arg.ty() == Type::Bool && arg.literal().is_some());
        // `(a - b)::boolean` is `a <> b`.
        let is_test_of_zero = *ty == Type::Bool && matches!(function, Cast);
        if is_truth_tested || (picks_nothing(function, args) && !is_test_of_zero) {
            return;
        }
        self.link_all(&self.parts_of(call), matches!(function, Equal | NotEqual | Same | NullIf).then_some(function));
        if is_lookup(function) {
            let keys = Vec::from_iter(args[1..].iter().flat_map(Expr::columns).flat_map(|key| self.origins_of(key)));
            let within = Vec::from_iter(args[0].columns().into_iter().flat_map(|part| self.origins_of(part)));
            let pairs = keys.iter().cartesian_product(&within).filter(|(key, _)| !within.contains(key));
            self.links.extend(pairs.map(|(own, other)| Link {
                own: *own,
                other: *other,
                is_equality: false,
                is_key: true,
            }));
        }
    }

    /// Links the columns of different tables that these are made of. An `equality` links those of one table too.
    fn link_all(&mut self, parts: &Columns, equality: Option<&Function>) {
        for (one, other) in parts.iter().tuple_combinations() {
            for (a, b) in self.origins_of(*one).into_iter().cartesian_product(&self.origins_of(*other)) {
                // `Same` pairs a subquery's outer rows with themselves.
                if a.0 != b.0
                    || equality.is_some_and(|test| *test != Function::NullIf && (a != *b || *test != Function::Same))
                {
                    self.link(a, *b, equality.is_some());
                }
            }
        }
    }

    /// Grouping by a union's column pairs the rows of its branches, as `INTERSECT` does.
    fn group_by(&mut self, keys: &[Column]) {
        for key in keys {
            for (a, b) in self.origins_of(*key).iter().tuple_combinations().filter(|(a, b)| a.0 != b.0) {
                self.link(*a, *b, true);
            }
        }
    }

    /// Adds what follows from the equalities: two keys that each equal a third are paired as well.
    fn close(&mut self) {
        let direct = Vec::from_iter(self.links.iter().map(|link| (link.own, link.other, link.is_equality)));
        let partners = direct.iter().filter(|link| link.2).map(|link| (link.0, link.1)).into_group_map();
        let equals = |column: TableColumn<'a>| {
            let (mut found, mut open) = (BTreeSet::from([column]), vec![column]);
            while let Some(next) = open.pop() {
                open.extend(partners.get(&next).into_iter().flatten().filter(|partner| found.insert(**partner)));
            }
            found
        };
        let classes = direct.iter().map(|(own, other, is_equality)| (equals(*own), equals(*other), *is_equality));
        for (own, other, is_equality) in BTreeSet::from_iter(classes) {
            for (a, b) in own.iter().cartesian_product(&other).filter(|(a, b)| a.0 != b.0) {
                self.link(*a, *b, is_equality);
            }
        }
    }

    fn link(&mut self, a: TableColumn<'a>, b: TableColumn<'a>, is_equality: bool) {
        self.links.extend([(a, b), (b, a)].map(|(own, other)| Link { own, other, is_equality, is_key: is_equality }));
    }
}

/// Whether a call treats all rows alike, as a price times a quantity does, or only passes on what its operands have tested.
/// Any other may single rows out: a lookup, a part of a text, a remainder, a distance.
fn picks_nothing(function: &Function, args: &[Expr]) -> bool {
    use Function::*;
    match function {
        And | Or | Not | Case | Coalesce => true,
        Add | Subtract | Multiply | Negate | Cast | Canonical | NotNull(_) | Presumed(_) | Varchar { .. } | OnlyRow => {
            true
        }
        Divide | Round | Truncate | Ceil | Floor => args[1..].iter().all(|arg| arg.columns().is_empty()),
        Local(_, function) => picks_nothing(function, args),
        _ => false,
    }
}

/// Whether the later arguments name a part of the first.
fn is_lookup(function: &Function) -> bool {
    use Function::*;
    matches!(
        function,
        Field
            | FieldText
            | Path
            | PathText
            | HasKey
            | Element
            | Slice
            | ArrayPosition
            | ArrayPositions
            | Substring
            | SplitPart
            | Position
    )
}
