//! The keys by which a query pairs rows.
//!
//! Two tables' columns **meet** in a value that is computed from both. That is harmless while the value is only added up and shown, as
//! `sum(minutes * rate)` is. They are **linked** once anything else is done with the value, at any height of the plan: once it is tested,
//! sorted or grouped by, or is given to any other call or aggregate. Rounding makes steps of a value, and a step times another column is a test.

use std::collections::{BTreeSet, HashMap};

use algebra::{Plan, SortKey, Source};
use exact::{Column, Columns, Expr, Fold, Function, Type, WindowFunction};
use itertools::Itertools;

/// A table, and a position among its columns.
type TableColumn<'a> = (&'a str, usize);
/// Columns of different tables that have met.
type Meetings<'a> = BTreeSet<(TableColumn<'a>, TableColumn<'a>)>;

/// In the place of a position: the number of a table's rows.
pub(super) const ROWS: usize = usize::MAX;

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
    let mut rows = query;
    while let Plan::Keep { input, .. } | Plan::Extend { input, .. } = rows {
        rows = input;
    }
    search.shown_order = matches!(rows, Plan::Sort { .. }).then(|| (rows, made_of(query.columns(), rows.inputs()[0])));
    search.take_in(query);
    search.close();
    search.links
}

/// These columns, and those that the plan's topmost operators compute from them alone, as they do a sort's keys.
fn made_of(columns: Vec<Column>, plan: &Plan) -> Vec<Column> {
    match plan {
        Plan::Keep { input, .. } => made_of(columns, input),
        Plan::Extend { input, column, value } => {
            let mut all = made_of(columns, input);
            all.extend(value.columns().iter().all(|read| all.contains(read)).then_some(*column));
            all
        }
        _ => columns,
    }
}

#[derive(Default)]
struct Search<'a> {
    /// The tables' columns that each column is made of.
    origins: HashMap<Column, BTreeSet<TableColumn<'a>>>,
    /// For a column that is computed row by row, those that are not and go into it.
    parts: HashMap<Column, Columns>,
    /// For the other columns, what has met in them.
    meetings: HashMap<Column, Meetings<'a>>,
    /// What had met in the values that were rounded on the way to each column.
    steps: HashMap<Column, Meetings<'a>>,
    counts: Columns,
    /// The sort of the result, which keeps all rows, and the result's columns. To sort by those tells nothing more.
    shown_order: Option<(&'a Plan, Vec<Column>)>,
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
                for (column, theirs) in inputs.iter().flat_map(|input| columns.iter().zip(input.columns())) {
                    self.derive(*column, [theirs]);
                    self.carry(*column, &theirs.into(), Meetings::new());
                }
            }
            // Its step may pair any of what it reads.
            Plan::Recursion { recursion, .. } => {
                recursion.columns.iter().for_each(|column| self.derive(*column, operator.reads()));
                self.group_by(&recursion.columns);
            }
            Plan::Aggregate { input, keys, aggregates, .. } => {
                self.group_by(keys);
                for (column, aggregate) in aggregates {
                    self.derive(*column, aggregate.argument.columns());
                    self.fold(*column, &aggregate.argument, Some(aggregate.fold).filter(|_| !aggregate.distinct));
                    // A count stands for all that decides how many rows its group has.
                    if self.origins_of(*column).is_empty() {
                        let deciding = self.deciding_rows_of(input);
                        self.derive(*column, keys.iter().copied());
                        self.origins.entry(*column).or_default().extend(deciding);
                    }
                }
            }
            Plan::Window { input, window } => {
                self.group_by(&window.partition);
                self.sort_by(input, window.order.iter().chain(&window.tie_breakers), &[]);
                let order = Vec::from_iter(window.order.iter().map(|key| key.column));
                for (column, call) in &window.calls {
                    let parts = Columns::from_iter(call.exprs().flat_map(|value| self.parts_of(value)));
                    let fold = if let WindowFunction::Fold(fold) = call.function { Some(fold) } else { None };
                    if fold.is_none() {
                        self.link_all(&parts, None);
                    }
                    self.derive(*column, parts.iter().copied());
                    call.exprs().for_each(|value| self.fold(*column, value, fold));
                    // A row's number or a running total stands for what the rows are told apart by.
                    let is_constant = self.origins_of(*column).is_empty();
                    if is_constant && order.is_empty() {
                        self.derive(*column, input.columns());
                    } else if is_constant || fold.is_some() {
                        let (own, keys) =
                            (Columns::from_iter([*column]), order.iter().map(|key| Columns::from_iter([*key])));
                        let met = Vec::from_iter(keys.flat_map(|key| self.meetings_among(&(&own | &key))));
                        self.meetings.entry(*column).or_default().extend(met);
                        self.derive(*column, order.iter().copied());
                    }
                }
            }
            Plan::Sort { input, keys } => {
                let shown = self.shown_order.clone().filter(|(sort, _)| std::ptr::eq(*sort, operator));
                let shown = shown.map(|(_, columns)| columns).unwrap_or_default();
                self.sort_by(input, keys.iter(), &shown);
            }
            Plan::Extend { column, .. } | Plan::Series { column, .. } => {
                let parts = Columns::from_iter(operator.exprs().into_iter().flat_map(|value| self.parts_of(value)));
                if matches!(operator, Plan::Series { .. }) {
                    self.link_all(&parts, None);
                }
                let steps = Meetings::from_iter(operator.exprs().into_iter().flat_map(|value| self.steps_of(value)));
                self.derive(*column, parts.iter().copied());
                self.parts.insert(*column, parts);
                self.steps.insert(*column, steps);
            }
            _ => {}
        }
    }

    /// Has a column take over what has met in a value, and these further meetings.
    fn carry(&mut self, column: Column, value: &Expr, further: Meetings<'a>) {
        let (meetings, steps) = (self.meetings_among(&self.parts_of(value)), self.steps_of(value));
        self.meetings.entry(column).or_default().extend(meetings.into_iter().chain(further));
        self.steps.entry(column).or_default().extend(steps);
    }

    /// Notes that a column is computed from a value in several rows, in which the branches of a union meet too. All but a sum or a count picks by the value.
    fn fold(&mut self, column: Column, value: &Expr, fold: Option<Fold>) {
        match fold {
            Some(Fold::Count) => _ = self.counts.insert(column),
            Some(Fold::Sum) => self.carry(column, value, self.across_rows(value.columns())),
            _ => {
                self.link_each(self.meetings_among(&self.parts_of(value)), false);
                self.carry(column, value, self.across_rows(value.columns()));
            }
        }
    }

    /// The tables that a plan reads, and the columns that it tests.
    fn deciding_rows_of(&self, rows: &'a Plan) -> BTreeSet<TableColumn<'a>> {
        let mut deciding = BTreeSet::from_iter(rows.inputs().into_iter().flat_map(|it| self.deciding_rows_of(it)));
        match rows {
            Plan::Scan { source: Source::Named(table), .. } => _ = deciding.insert((table.as_str(), ROWS)),
            Plan::Filter { .. } | Plan::Join { .. } | Plan::Series { .. } | Plan::Aggregate { .. } => {
                let read =
                    if let Plan::Aggregate { keys, .. } = rows { keys.iter().copied().collect() } else { rows.reads() };
                deciding.extend(read.into_iter().flat_map(|column| self.origins_of(column)));
            }
            _ => {}
        }
        deciding
    }

    /// What meets when these columns' values in different rows are compared or added up. The tables behind one count do not.
    fn across_rows(&self, columns: impl IntoIterator<Item = Column>) -> Meetings<'a> {
        let parts = columns.into_iter().flat_map(|column| self.parts_of(&column.into()));
        let origins = parts.filter(|part| !self.counts.contains(part)).flat_map(|part| self.origins_of(part));
        BTreeSet::from_iter(origins).iter().copied().tuple_combinations().filter(|(a, b)| a.0 != b.0).collect()
    }

    /// What has met in a value that is made of these parts.
    fn meetings_among(&self, parts: &Columns) -> Meetings<'a> {
        let mut all = Meetings::from_iter(parts.iter().filter_map(|part| self.meetings.get(part)).flatten().copied());
        for (one, other) in parts.iter().tuple_combinations() {
            let pairs = self.origins_of(*one).into_iter().cartesian_product(Vec::from_iter(self.origins_of(*other)));
            all.extend(pairs.filter(|(a, b)| a.0 != b.0));
        }
        all
    }

    /// What had met in those parts of a value that have been rounded.
    fn steps_of(&self, value: &Expr) -> Meetings<'a> {
        match value {
            Expr::Column(column) => self.steps.get(column).cloned().unwrap_or_default(),
            Expr::Call { function, args, ty } if rounds(function, args, *ty) => {
                self.meetings_among(&self.parts_of(value))
            }
            Expr::Call { args, .. } => args.iter().flat_map(|arg| self.steps_of(arg)).collect(),
            _ => Meetings::new(),
        }
    }

    /// Sorting by a union's column puts each row of one branch beside its nearest in another.
    fn sort_by<'k>(&mut self, mut rows: &Plan, keys: impl Iterator<Item = &'k SortKey>, shown: &[Column]) {
        while let Plan::Keep { input, .. }
        | Plan::Extend { input, .. }
        | Plan::Filter { input, .. }
        | Plan::Window { input, .. } = rows
        {
            rows = input;
        }
        // No key decides anything after all those by which the rows are grouped.
        let mut open = if let Plan::Aggregate { keys, .. } = rows { Some(keys.clone()) } else { None };
        for key in keys {
            if open.as_ref().is_some_and(Vec::is_empty) {
                return;
            } else if !shown.contains(&key.column) {
                self.link_each(self.across_rows([key.column]), false);
                self.link_each(self.meetings_among(&self.parts_of(&key.column.into())), false);
            }
            open.iter_mut().for_each(|open| open.retain(|own| *own != key.column));
        }
    }

    fn link_each(&mut self, meetings: Meetings<'a>, is_equality: bool) {
        meetings.into_iter().for_each(|(a, b)| self.link(a, b, is_equality));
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
        let is_mean = *function == Divide && self.parts_of(&args[1]).iter().all(|part| self.counts.contains(part));
        if let (Multiply, [one, other]) = (function, &args[..]) {
            for (stepped, _) in [(one, other), (other, one)].into_iter().filter(|it| !it.1.columns().is_empty()) {
                self.link_each(self.steps_of(stepped), false);
            }
        }
        if is_truth_tested || is_mean || (picks_nothing(function, args) && !is_test_of_zero) {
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
        let within = parts.iter().filter_map(|part| self.meetings.get(part)).flatten().copied().collect();
        self.link_each(within, false);
        for (one, other) in parts.iter().tuple_combinations() {
            // A count equals none of the columns that decide it.
            let equality = equality.filter(|_| !self.counts.contains(one) && !self.counts.contains(other));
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
            self.link_each(self.across_rows([*key]), true);
            self.link_each(self.meetings_among(&self.parts_of(&(*key).into())), false);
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

/// Whether a call that [picks nothing](picks_nothing) gives one value of this type for a range of its first argument.
fn rounds(function: &Function, args: &[Expr], ty: Type) -> bool {
    use Function::*;
    match (function, args.first().map(Expr::ty)) {
        (Round | Truncate | Ceil | Floor, _) => true,
        (Divide, _) => ty.is_integer(),
        (Cast, Some(from)) if from == ty || ty == Type::Numeric || from.is_integer() => false,
        (Cast, Some(Type::Decimal { scale, .. })) => !ty.is_float() && ty.scale() < scale,
        (Cast, _) => true,
        (Local(_, function), _) => rounds(function, args, ty),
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
