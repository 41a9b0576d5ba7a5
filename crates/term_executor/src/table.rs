//! Factored rows in memory.
//!
//! A table has columns of its own, and dimensions: smaller tables, with a code for each row that says which of theirs
//! goes with it. Every column lives in exactly one table of that tree. A dimension may hold rows that no code reaches.

use algebra::Fresh;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Data, Expr, Floats, Result, Type, Value, Vector, lanes};

use crate::numbering::{Keys, Numbered};
use crate::runs::Runs;

const WIDE_COLUMNS: usize = 4;
/// How many different values a column has is counted only within these bounds.
const FEW_VALUES: usize = 32;
const COUNTED_SPAN_MAX: usize = 1 << 12;
const COUNTED_ROWS_MAX: usize = 1 << 17;

pub use exact::Columns;

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Table {
    pub rows: usize,
    pub columns: Vec<(Column, Vector)>,
    pub dimensions: Vec<Dimension>,
    /// Whether it is known that no two rows agree in all columns.
    pub distinct: bool,
}

#[derive(Clone, Debug)]
pub struct Dimension {
    pub codes: ScalarBuffer<u32>,
    /// The same codes, if they are known to come in long runs, as those of customers do among their months.
    pub runs: Option<Runs>,
    pub table: Table,
}

impl Dimension {
    pub fn new(codes: ScalarBuffer<u32>, table: Table) -> Dimension {
        Dimension { codes, runs: None, table }
    }
}

/// The rows of a table, sorted into groups that agree on some keys. This crate calls such a group a "class", as in
/// equivalence class. It has nothing to do with the classes of `ALLOW`.
pub struct KeyGroups {
    /// Each row's class. None if each row is a class of its own, with the same number.
    pub ids: Option<ScalarBuffer<u32>>,
    /// Each class's keys. A class may have no rows.
    pub keys: Table,
}

impl KeyGroups {
    pub fn ids_of(&self, rows: &ScalarBuffer<u32>) -> ScalarBuffer<u32> {
        self.ids.as_ref().map_or_else(|| rows.clone(), |ids| compose(ids, rows))
    }

    pub fn all_ids(&self) -> ScalarBuffer<u32> {
        self.ids.clone().unwrap_or_else(|| (0..self.keys.rows as u32).collect())
    }
}

pub fn compose(codes: &[u32], rows: &[u32]) -> ScalarBuffer<u32> {
    assert!(rows.is_empty() || (lanes::extremes(rows).1 as usize) < codes.len(), "a row is past the end");
    lanes::take(codes, rows, 0)
}

/// The places of the set bits.
pub fn set_rows(truths: &BooleanBuffer) -> ScalarBuffer<u32> {
    lanes::set_places(truths).into()
}

/// At most how many different values there are. Those near the least are counted exactly, and so is the greatest, which
/// may stand for none.
fn distinct_max(values: &[i64], min: i64, max: i64, counted_rows_max: usize) -> usize {
    let span = usize::try_from(max.abs_diff(min)).unwrap_or(usize::MAX).saturating_add(1);
    if span < FEW_VALUES || values.len() > counted_rows_max.min(COUNTED_ROWS_MAX) {
        return span;
    }
    let mut is_used = vec![false; span.min(COUNTED_SPAN_MAX)];
    let mut others = 1;
    for value in values {
        match is_used.get_mut(value.abs_diff(min) as usize) {
            Some(is_used) => *is_used = true,
            None => others += usize::from(*value != max),
        }
    }
    others - usize::from(span == is_used.len()) + is_used.into_iter().filter(|is_used| *is_used).count()
}

impl Table {
    pub fn new(rows: usize) -> Table {
        Table::flat(rows, [])
    }

    pub fn flat(rows: usize, columns: impl IntoIterator<Item = (Column, Vector)>) -> Table {
        Table { rows, columns: columns.into_iter().collect(), dimensions: vec![], distinct: false }
    }

    /// What copying a row has to move.
    fn width(&self) -> usize {
        self.columns.len() + self.dimensions.len()
    }

    pub fn is_bare(&self) -> bool {
        self.columns.is_empty() && self.dimensions.is_empty()
    }

    pub fn has(&self, column: Column) -> bool {
        self.source(column).is_some()
    }

    /// A column's values in the table where it lives.
    pub fn source(&self, column: Column) -> Option<&Vector> {
        self.own(column).or_else(|| self.dimensions.iter().find_map(|dimension| dimension.table.source(column)))
    }

    pub fn has_all(&self, columns: &Columns) -> bool {
        columns.iter().all(|column| self.has(*column))
    }

    fn own(&self, column: Column) -> Option<&Vector> {
        self.columns.iter().find(|(name, _)| *name == column).map(|(_, vector)| vector)
    }

    /// A column's values where it lives, and each row's place among them unless that is here.
    pub fn locate(&self, column: Column) -> (&Vector, Option<ScalarBuffer<u32>>) {
        if let Some(vector) = self.own(column) {
            return (vector, None);
        }
        let Dimension { codes, table, .. } = self.dimension_of(column);
        let (vector, places) = table.locate(column);
        (vector, Some(places.map_or_else(|| codes.clone(), |places| compose(&places, codes))))
    }

    fn dimension_of(&self, column: Column) -> &Dimension {
        self.dimensions.iter().find(|dimension| dimension.table.has(column)).expect("the plan defines the column")
    }

    /// A column's value in each row.
    pub fn vector(&self, column: Column) -> Vector {
        self.own(column).cloned().unwrap_or_else(|| {
            let Dimension { codes, runs, table } = self.dimension_of(column);
            let by_code = table.vector(column);
            runs.as_ref()
                .filter(|_| column.ty == Type::Bool)
                .map_or_else(|| by_code.take(codes), |runs| runs.spread(&by_code))
        })
    }

    /// The same, for only some rows.
    pub fn vector_at(&self, column: Column, rows: &[u32]) -> Vector {
        self.own(column).map(|vector| vector.take(rows)).unwrap_or_else(|| {
            let Dimension { codes, table, .. } = self.dimension_of(column);
            table.vector_at(column, &compose(codes, rows))
        })
    }

    /// A column's value in each row, if it can be a float.
    pub fn floats(&self, column: Column) -> Option<Floats> {
        self.own(column).map(Floats::of).unwrap_or_else(|| {
            let Dimension { codes, table, .. } = self.dimension_of(column);
            Some(table.floats(column)?.take(codes))
        })
    }

    /// The smallest table in the tree whose rows decide these columns.
    pub fn home(&mut self, columns: &Columns) -> &mut Table {
        match self.dimensions.iter().position(|dimension| dimension.table.has_all(columns)) {
            Some(index) => self.dimensions[index].table.home(columns),
            None => self,
        }
    }

    pub fn alias(&mut self, column: Column, alias: Column) {
        let home = self.home(&Columns::from([column]));
        home.columns.push((alias, home.vector(column)));
    }

    /// Each column under any number of new names. Dimensions that are left with nothing go.
    pub fn renamed(&self, names: &dyn Fn(Column) -> Vec<Column>) -> Table {
        let mut table = Table { distinct: self.distinct, ..Table::new(self.rows) };
        for (column, vector) in &self.columns {
            let names = names(*column);
            table.distinct &= !names.is_empty();
            table.columns.extend(names.into_iter().map(|name| (name, vector.clone())));
        }
        for Dimension { codes, runs, table: dimension } in &self.dimensions {
            let dimension = dimension.renamed(names);
            table.distinct &= dimension.distinct;
            if !dimension.is_bare() {
                table.dimensions.push(Dimension { codes: codes.clone(), runs: runs.clone(), table: dimension });
            }
        }
        table
    }

    pub fn project(&self, columns: &Columns) -> Table {
        self.renamed(&|column| columns.get(&column).copied().into_iter().collect())
    }

    /// Gives each row the columns of the same row of `other`.
    pub fn merge(&mut self, other: Table) {
        self.columns.extend(other.columns);
        self.dimensions.extend(other.dimensions);
    }

    /// Gives each row the columns of `other`'s row at its code. Unless that table is much the smaller they are copied,
    /// so work on a dimension never costs more than the same work on the rows that use it. Only a wide one may be
    /// somewhat the larger, since most of its columns will just be passed on, and perhaps for few of the rows.
    pub fn attach(&mut self, codes: ScalarBuffer<u32>, other: Table) {
        let rows_max = if other.width() >= WIDE_COLUMNS { self.rows * 2 } else { self.rows / 2 };
        if other.rows > rows_max {
            self.merge(other.take(&codes));
        } else if !other.is_bare() {
            self.dimensions.push(Dimension::new(codes, other));
        }
    }

    pub fn take(&self, rows: &[u32]) -> Table {
        let mut taken = Table::flat(rows.len(), self.columns.iter().map(|(name, vector)| (*name, vector.take(rows))));
        for Dimension { codes, runs, table } in &self.dimensions {
            let codes = compose(codes, rows);
            // Runs that stay long stay runs, of only those of the dimension's rows that they use.
            match runs.as_ref().map(|_| Runs::of_codes(&codes)) {
                Some(used) if used.are_long() && (1..=table.rows).contains(&used.count()) => {
                    let runs = Runs::numbered(used.ends);
                    taken.dimensions.push(Dimension {
                        codes: runs.expand(),
                        runs: Some(runs),
                        table: table.take(&used.codes),
                    });
                }
                _ => taken.attach(codes, table.clone()),
            }
        }
        taken
    }

    /// The same rows, and then one that is NULL throughout.
    pub fn padded(&self) -> Table {
        let column = |(name, vector): &(Column, Vector)| {
            (*name, Vector::concat(&[vector.clone(), Vector::constant(Value::Null, name.ty, 1)], name.ty))
        };
        let dimension = |Dimension { codes, table, .. }: &Dimension| {
            Dimension::new(codes.iter().copied().chain([table.rows as u32]).collect(), table.padded())
        };
        Table {
            rows: self.rows + 1,
            columns: self.columns.iter().map(column).collect(),
            dimensions: self.dimensions.iter().map(dimension).collect(),
            distinct: false,
        }
    }

    /// The rows of all the tables. A column that lives in a dimension in each stays in one.
    pub fn concat(mut tables: Vec<Table>, columns: &Columns) -> Table {
        if tables.len() == 1 {
            return tables.remove(0);
        }
        let mut all = Table::new(tables.iter().map(|table| table.rows).sum());
        for &column in columns {
            let located: Vec<_> = tables.iter().map(|table| table.locate(column)).collect();
            let values: usize = located.iter().map(|(vector, _)| vector.len).sum();
            if values * 2 > all.rows {
                let parts: Vec<_> = tables.iter().map(|table| table.vector(column)).collect();
                all.columns.push((column, Vector::concat(&parts, column.ty)));
                continue;
            }
            let (mut codes, mut parts, mut offset) = (Vec::with_capacity(all.rows), vec![], 0);
            for (vector, places) in located {
                match places {
                    Some(places) => codes.extend(places.iter().map(|place| offset + place)),
                    None => codes.extend(offset..offset + vector.len as u32),
                }
                offset += vector.len as u32;
                parts.push(vector.clone());
            }
            all.attach(codes.into(), Table::flat(values, [(column, Vector::concat(&parts, column.ty))]));
        }
        all
    }

    /// Adds a column with the expression's values, computing each part of it in the smallest table that can.
    pub fn compute(&mut self, mut expr: Expr, fresh: &mut Fresh) -> Result<Column> {
        expr.replace(&mut |part| {
            let columns =
                matches!(part, Expr::Call { .. }).then(|| part.columns()).filter(|columns| !columns.is_empty())?;
            let dimension = self.dimensions.iter_mut().find(|dimension| dimension.table.has_all(&columns))?;
            // The rows on which it fails there may never be reached, so then it is left to be computed here.
            dimension.table.compute(part.clone(), fresh).ok().map(Expr::Column)
        });
        if let Expr::Column(column) = expr {
            return Ok(column);
        }
        let (column, vector) = (fresh.column(expr.ty()), expr.evaluate(self.rows, &|column| self.vector(column))?);
        self.columns.push((column, vector));
        Ok(column)
    }

    /// At most how many [classes](Table::classes) these keys make. It looks at the values of no table with more than so
    /// many rows.
    pub fn combinations_max(&self, keys: &Columns, counted_rows_max: usize) -> usize {
        let own = self.columns.iter().filter(|(column, _)| keys.contains(column)).map(|(_, vector)| {
            let values = match vector.data {
                Data::Constant(_) => 1,
                Data::Bool(_) => 2,
                Data::Narrow { ref values, min, max } => distinct_max(values, min, max, counted_rows_max),
                _ => self.rows,
            };
            values.saturating_add(vector.nulls.iter().len())
        });
        let nested = self.dimensions.iter().map(|dimension| dimension.table.combinations_max(keys, counted_rows_max));
        own.chain(nested).fold(1, usize::saturating_mul).min(self.rows)
    }

    /// Sorts the rows by those of `keys` that the table has.
    pub fn classes(&self, keys: &Columns) -> KeyGroups {
        let table = self.project(keys);
        if table.distinct {
            return KeyGroups { ids: None, keys: table };
        }
        if let ([], [Dimension { codes, table, .. }]) = (&table.columns[..], &table.dimensions[..]) {
            let classes = table.classes(keys);
            return KeyGroups { ids: Some(classes.ids_of(codes)), keys: classes.keys };
        }
        let mut digits = Keys::new(self.rows);
        table.columns.iter().for_each(|(_, vector)| digits.push_vector(vector));
        for Dimension { codes, table, .. } in &table.dimensions {
            let classes = table.classes(keys);
            digits.push_ids(&classes.ids_of(codes), classes.keys.rows);
        }
        match digits.number() {
            Numbered { firsts, .. } if firsts.len() == self.rows => KeyGroups { ids: None, keys: table },
            Numbered { ids, firsts } => KeyGroups { ids: Some(ids.into()), keys: table.take(&firsts) },
        }
    }
}
