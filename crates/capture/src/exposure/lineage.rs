//! What the columns of a query are made of.

use std::collections::{BTreeSet, HashMap};

use algebra::{Plan, Source};
use exact::{Column, Columns, Expr, Fold, Function, Type, WindowFunction};

/// A table, and a position among its columns.
pub(super) type TableColumn<'a> = (&'a str, usize);

#[derive(Default)]
pub(super) struct Lineage<'a> {
    /// Of the columns that are computed row by row.
    pub definitions: HashMap<Column, &'a Expr>,
    /// Each with the scan, aggregate or window that last gave it to a row, by its first column.
    origins: HashMap<Column, BTreeSet<(TableColumn<'a>, Column)>>,
    /// The scans and windows that each comes from, by their first columns.
    scans: HashMap<Column, Columns>,
    /// Those that may have a value of one row, and not only sums and counts.
    of_one_row: Columns,
    measures: Columns,
    /// The aggregates and windows, by their first columns.
    pub summaries: Columns,
}

impl<'a> Lineage<'a> {
    /// The query's `operators` come after their inputs.
    pub fn new(operators: &[&'a Plan]) -> Self {
        let mut lineage = Lineage::default();
        operators.iter().for_each(|operator| lineage.take_in(operator));
        lineage
    }

    fn take_in(&mut self, operator: &'a Plan) {
        match operator {
            Plan::Scan { source: Source::Named(table), columns } => {
                self.origins.extend(
                    columns.iter().map(|(at, column)| (*column, [((table.as_str(), *at), columns[0].1)].into())),
                );
                self.scans.extend(columns.iter().map(|(_, column)| (*column, Columns::from_iter([columns[0].1]))));
                self.of_one_row.extend(columns.iter().map(|(_, column)| *column));
            }
            Plan::Union { inputs, columns } => {
                let pairs = inputs.iter().flat_map(|input| columns.iter().zip(input.columns()));
                pairs.for_each(|(column, theirs)| self.derive(*column, &Expr::Column(theirs)));
            }
            Plan::Aggregate { aggregates, .. } => {
                for (column, aggregate) in aggregates {
                    self.derive(*column, &aggregate.argument);
                    self.move_to(aggregates[0].0, *column);
                    self.measures.extend((aggregate.fold == Fold::Sum).then_some(*column));
                    if matches!(aggregate.fold, Fold::Sum | Fold::Count) {
                        self.of_one_row.remove(column);
                    }
                }
            }
            Plan::Window { window, .. } => {
                for (column, call) in &window.calls {
                    call.exprs().for_each(|value| self.derive(*column, value));
                    self.measures.extend((call.function == WindowFunction::Fold(Fold::Sum)).then_some(*column));
                    let row = window.calls[0].0;
                    self.move_to(row, *column);
                    self.scans.entry(*column).or_default().insert(row);
                }
            }
            Plan::Extend { column, value, .. } => {
                self.definitions.insert(*column, value);
                self.derive(*column, value);
            }
            Plan::Series { column, .. } => operator.exprs().into_iter().for_each(|bound| self.derive(*column, bound)),
            _ => {}
        }
    }

    fn derive(&mut self, column: Column, value: &Expr) {
        let (origins, scans) = (Vec::from_iter(self.origins(value.columns())), self.scans(value.columns()));
        self.origins.entry(column).or_default().extend(origins);
        self.scans.entry(column).or_default().extend(scans);
        self.of_one_row.extend(value.columns().iter().any(|part| !self.is_total(*part)).then_some(column));
        self.measures.extend(self.is_measure(value).then_some(column));
    }

    fn move_to(&mut self, row: Column, column: Column) {
        self.summaries.insert(row);
        self.origins.insert(column, self.of([column]).into_iter().map(|origin| (origin, row)).collect());
    }

    pub fn of(&self, columns: impl IntoIterator<Item = Column>) -> BTreeSet<TableColumn<'a>> {
        self.origins(columns).map(|(origin, _)| origin).collect()
    }

    /// The scans, aggregates and windows from which these columns have a table's column.
    pub fn rows_of(&self, wanted: TableColumn, columns: Columns) -> Columns {
        self.origins(columns).filter(|(origin, _)| *origin == wanted).map(|(_, row)| row).collect()
    }

    fn origins(&self, columns: impl IntoIterator<Item = Column>) -> impl Iterator<Item = (TableColumn<'a>, Column)> {
        columns.into_iter().filter_map(|column| self.origins.get(&column)).flatten().copied()
    }

    /// Values that agree in these are of one row.
    pub fn scans(&self, columns: impl IntoIterator<Item = Column>) -> Columns {
        columns.into_iter().filter_map(|column| self.scans.get(&column)).flatten().copied().collect()
    }

    /// Whether it is made of sums and counts alone.
    pub fn is_total(&self, column: Column) -> bool {
        !self.of_one_row.contains(&column)
    }

    /// Whether it is a total or a measure.
    pub fn is_figure(&self, column: Column) -> bool {
        self.is_total(column) || self.measures.contains(&column)
    }

    /// Whether it has a sum in it, or a product of different columns, as a bill has. Nobody is known by such a value.
    pub fn is_measure(&self, value: &Expr) -> bool {
        match value {
            Expr::Column(column) => self.measures.contains(column),
            Expr::Call { function, args, ty } if *ty != Type::Bool => {
                let is_product = *function == Function::Multiply && {
                    let [left, right] = [0, 1].map(|side| self.of(args[side].columns()));
                    !left.is_subset(&right) && !right.is_subset(&left)
                };
                is_product || args.iter().any(|arg| self.is_measure(arg))
            }
            _ => false,
        }
    }

    /// These columns and all that they are computed from row by row, short of the `known` ones.
    pub fn parts(&self, columns: impl IntoIterator<Item = Column>, known: &Columns) -> Columns {
        let (mut pending, mut parts) = (Vec::from_iter(columns), Columns::new());
        while let Some(column) = pending.pop() {
            if !known.contains(&column) && parts.insert(column) {
                pending.extend(self.definitions.get(&column).into_iter().flat_map(|value| value.columns()));
            }
        }
        parts
    }

    /// What it takes besides the `known` columns to compute these row by row.
    pub fn inputs(&self, columns: impl IntoIterator<Item = Column>, known: &Columns) -> Columns {
        self.parts(columns, known).into_iter().filter(|part| !self.definitions.contains_key(part)).collect()
    }
}
