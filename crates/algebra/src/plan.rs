//! The operators.

use exact::{Aggregate, Column, Expr, Result, Series, SortedRows, Type, Vector, WindowCall};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Recursion, Source};

/// A bag of rows. Each column is defined by exactly one operator, and keeps its number in the operators above.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Plan {
    /// Some of a source's columns, each with its position there.
    Scan { source: Source, columns: Vec<(usize, Column)> },
    /// Rows of expressions that read no columns.
    Values { columns: Vec<Column>, rows: Vec<Vec<Expr>> },
    /// The rows for which all conditions are true. A condition sees only rows that passed those before it.
    Filter { input: Box<Plan>, conditions: Vec<Expr> },
    /// The input's columns and then one more.
    Extend { input: Box<Plan>, column: Column, value: Expr },
    /// Only these columns, in this order.
    Keep { input: Box<Plan>, columns: Vec<Column> },
    /// The left's columns, then the right's or the mark. Executors build on the right side and stream the left.
    Join { kind: JoinKind, left: Box<Plan>, right: Box<Plan>, on: Vec<Expr> },
    /// The keys, then the aggregates. Keys group by identity, NULLs together. Without keys there is always one row.
    ///
    /// The rows of an `additive` one are terms, which the operators above only add up. It may therefore give a group
    /// in several parts, such as one for each shard. It always has keys.
    Aggregate { input: Box<Plan>, keys: Vec<Column>, aggregates: Vec<(Column, Aggregate)>, additive: bool },
    /// The input's columns, then one for each of the window's calls. The rows come in no order.
    Window { input: Box<Plan>, window: Window },
    /// Each row of the input once for each value of its series, which is in a further column.
    Series { input: Box<Plan>, column: Column, series: Series },
    /// `UNION ALL`. The inputs' columns match these by position, and have the same types.
    Union { inputs: Vec<Plan>, columns: Vec<Column> },
    /// The order survives `Extend`, `Keep` and `Limit` only.
    Sort { input: Box<Plan>, keys: Vec<SortKey> },
    /// Both are `bigint`s that read no columns, and are as good as absent when NULL.
    Limit { input: Box<Plan>, offset: Expr, count: Expr },
    /// The input's columns, then what a scenario makes of some. Replaced by ordinary operators before the plan runs.
    Vary { input: Box<Plan>, vary: Vary },
    /// The rows of all rounds: first those of the first input, and then what the step makes of the round before, until that is nothing.
    Recursion { inputs: Vec<Plan>, recursion: Box<Recursion> },
}

/// Which rows a join gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
    /// Every left row, and whether it has a match: never NULL.
    Mark(Column),
}

impl JoinKind {
    /// Whether the join asks only if a match exists, and gives none of the right side's columns.
    pub fn is_existence_test(self) -> bool {
        matches!(self, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_))
    }
}

/// One column of an `ORDER BY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortKey {
    pub column: Column,
    pub descending: bool,
    pub nulls_first: bool,
}

impl SortKey {
    /// SQL's default order: ascending, with NULLs last.
    pub fn ascending(column: Column) -> SortKey {
        SortKey { column, descending: false, nulls_first: false }
    }
}

/// Functions of each row's place among the other rows of its partition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// No two rows may be equal in all of these without being identical in them: see [`exact::Function::Canonical`].
    pub partition: Vec<Column>,
    /// Rows that are equal in these are peers.
    pub order: Vec<SortKey>,
    /// The order among peers, if some call depends on it. With these, every copy of a plan gives the same rows.
    pub tie_breakers: Vec<SortKey>,
    pub calls: Vec<(Column, WindowCall)>,
}

impl Window {
    /// The order in which the rows have to be for its calls to be evaluated.
    pub fn sort_keys(&self) -> Vec<SortKey> {
        let partition = self.partition.iter().copied().map(SortKey::ascending);
        partition.chain(self.order.iter().chain(&self.tie_breakers).copied()).unique_by(|key| key.column).collect()
    }

    /// Whether it only numbers the rows of each partition, in no order.
    pub fn only_numbers(&self) -> bool {
        let is_number = |(_, call): &(Column, WindowCall)| call.function == exact::WindowFunction::RowNumber;
        self.order.is_empty() && self.tie_breakers.is_empty() && self.calls.iter().all(is_number)
    }

    /// Its calls' values for some whole partitions in that order, whose columns `input` gives.
    pub fn evaluate(&self, rows: usize, input: &dyn Fn(Column) -> Vector) -> Result<Vec<Vector>> {
        let partition: Vec<_> = self.partition.iter().map(|key| input(*key)).collect();
        let order: Vec<_> = self.order.iter().map(|key| (input(key.column), key.descending)).collect();
        let rows = SortedRows::new(rows, &partition, &order)?;
        self.calls.iter().map(|(_, call)| call.evaluate(&rows, input)).collect()
    }
}

/// The place where a scenario's `UPDATE`s and `DELETE`s on one table act. It works row by row, like an `Extend` and
/// a `Filter` whose expressions are not known yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vary {
    pub table: String,
    /// The classes that act here, by their place in the declaration. One with a column acts only where that is true.
    pub classes: Vec<(usize, Option<Column>)>,
    /// What the statements may read, by position in the table. These make up the variable.
    pub before: Vec<(usize, Column)>,
    /// The new values, by position in the table.
    pub after: Vec<(usize, Column)>,
    /// Whether rows may vanish.
    pub deletes: bool,
}

impl Vary {
    /// The columns of its input that it looks at.
    pub fn reads(&self) -> impl Iterator<Item = Column> {
        self.before.iter().map(|(_, column)| *column).chain(self.classes.iter().filter_map(|(_, scope)| *scope))
    }
}

impl Plan {
    /// One row without columns: what `SELECT 1` selects from.
    pub fn unit() -> Plan {
        Plan::Values { columns: vec![], rows: vec![vec![]] }
    }

    /// The rows that meet all conditions.
    pub fn filter(self, conditions: Vec<Expr>) -> Plan {
        if conditions.is_empty() { self } else { Plan::Filter { input: Box::new(self), conditions } }
    }

    /// With one more column.
    pub fn extend(self, column: Column, value: Expr) -> Plan {
        debug_assert_eq!(column.ty, value.ty());
        Plan::Extend { input: Box::new(self), column, value }
    }

    /// With only these columns, in this order.
    pub fn keep(self, columns: Vec<Column>) -> Plan {
        if self.columns() == columns { self } else { Plan::Keep { input: Box::new(self), columns } }
    }

    /// Joined to `right`, on which executors build.
    pub fn join(self, kind: JoinKind, right: Plan, on: Vec<Expr>) -> Plan {
        Plan::Join { kind, left: Box::new(self), right: Box::new(right), on }
    }

    /// One row for each group.
    pub fn aggregate(self, keys: Vec<Column>, aggregates: Vec<(Column, Aggregate)>) -> Plan {
        Plan::Aggregate { input: Box::new(self), keys, aggregates, additive: false }
    }

    /// The rows, each with the values of the window's calls.
    pub fn window(self, window: Window) -> Plan {
        Plan::Window { input: Box::new(self), window }
    }

    /// No more than so many of its rows.
    pub fn first(self, rows: u64) -> Plan {
        let count = Expr::Literal(exact::Value::Int(rows as i64), Type::Int8);
        Plan::Limit { input: Box::new(self), offset: Expr::null(Type::Int8), count }
    }

    /// Each row once for each value of its series.
    pub fn series(self, column: Column, series: Series) -> Plan {
        Plan::Series { input: Box::new(self), column, series }
    }

    /// The columns of its rows, in order.
    pub fn columns(&self) -> Vec<Column> {
        let mut columns = vec![];
        self.add_columns(&mut columns);
        columns
    }

    fn add_columns(&self, columns: &mut Vec<Column>) {
        governor::checkpoint();
        match self {
            Plan::Union { .. } | Plan::Recursion { .. } => {}
            Plan::Keep { columns: own, .. } | Plan::Aggregate { keys: own, .. } => columns.extend(own),
            Plan::Join { kind, left, .. } if kind.is_existence_test() => left.add_columns(columns),
            _ => self.each_input().for_each(|input| input.add_columns(columns)),
        }
        self.add_defined(columns);
    }

    /// The keys that its rows are sorted by, if they are. They need not be among its columns.
    pub fn order(&self) -> &[SortKey] {
        match self {
            Plan::Sort { keys, .. } => keys,
            Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Limit { input, .. } => input.order(),
            _ => &[],
        }
    }

    /// The columns that this operator itself brings into being.
    pub fn defines(&self) -> Vec<Column> {
        let mut defined = vec![];
        self.add_defined(&mut defined);
        defined
    }

    pub(crate) fn add_defined(&self, defined: &mut Vec<Column>) {
        match self {
            Plan::Scan { columns, .. } | Plan::Vary { vary: Vary { after: columns, .. }, .. } => {
                defined.extend(columns.iter().map(|(_, column)| *column))
            }
            Plan::Values { columns, .. } | Plan::Union { columns, .. } => defined.extend(columns),
            Plan::Recursion { recursion, .. } => defined.extend(&recursion.columns),
            Plan::Window { window, .. } => defined.extend(window.calls.iter().map(|(column, _)| *column)),
            Plan::Extend { column, .. }
            | Plan::Series { column, .. }
            | Plan::Join { kind: JoinKind::Mark(column), .. } => defined.push(*column),
            Plan::Aggregate { aggregates, .. } => defined.extend(aggregates.iter().map(|(column, _)| *column)),
            _ => {}
        }
    }
}

/// A supply of unused column numbers.
#[derive(Clone, Debug, Default)]
pub struct Fresh(u32);

impl Fresh {
    /// Numbers that none of these plans uses.
    pub fn after<'a>(plans: impl IntoIterator<Item = &'a Plan>) -> Fresh {
        let mut defined = vec![];
        plans.into_iter().for_each(|plan| plan.walk(&mut |node| node.add_defined(&mut defined)));
        Fresh(defined.iter().map(|column| column.id + 1).max().unwrap_or(0))
    }

    /// Goes on beyond these too.
    pub fn pass(&mut self, columns: &[Column]) {
        self.0 = columns.iter().map(|column| column.id + 1).fold(self.0, u32::max);
    }

    /// A column with the next number.
    pub fn column(&mut self, ty: Type) -> Column {
        self.0 += 1;
        Column { id: self.0 - 1, ty }
    }
}
