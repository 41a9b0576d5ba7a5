//! Factored rows, with the work that is still to be done on each.
//!
//! A frame is a [`Table`] whose own columns and codes may still be packed in a segment, and a list of *steps*: the
//! `Extend`s and `Filter`s that could not be hoisted into a dimension. Steps run only when an operator reads the frame,
//! in a kernel or else a chunk at a time, so their results never leave the cache.

mod bounds;
mod chunk;
mod codes;
mod digits;
mod filter;
mod grains;
mod hoist;
mod kernel;
mod partitions;
mod products;
mod ranges;
mod scan;
mod search;
mod sieve;

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use exact::{Column, Data, Expr, Result, Type, Value, Vector, lanes};

use crate::context::Context;
use crate::index::Index;
use crate::integers::Integers;
use crate::runs::Runs;
use crate::segment::{LoadOrdered, StoredColumn};
use crate::strips::RowSet;
use crate::table::{Columns, Table};
pub use chunk::Chunk;
pub use codes::Codes;
pub use digits::Factor;
pub use grains::CELL_ROWS_MIN;
pub use partitions::KeyRanges;
use partitions::{Grouping, Windowing};
pub use scan::Scan;
pub use search::Glut;

/// The longest expression that is deferred.
const DEFERRED_PARTS_MAX: usize = 24;
/// How many copies of one frame may go through a plan. More than the least need so many rows for each.
const COPIES: std::ops::RangeInclusive<usize> = 8..=64;
const ROWS_A_COPY: usize = 4096;

/// Some rows on their way through a plan. Cheap to clone.
#[derive(Clone)]
pub struct Frame {
    /// Before any filter has dropped some.
    pub rows: usize,
    /// The rows that are left, if a filter has been applied. The others' codes mean nothing.
    kept: Option<RowSet>,
    /// The only rows before which a chunk may end, if some step needs whole key ranges.
    cuts: Option<ScalarBuffer<u32>>,
    /// How many frames, this one included, go through the plan with the same rows and steps.
    copies: usize,
    /// Whether its rows are a segment's terms.
    pub is_stored: bool,
    /// Whether nothing will read its dimensions after the next filter, so that they are not worth cutting down.
    is_spent: bool,
    /// What it keeps of a segment that was read from disk for it alone.
    pub loaded_bytes: usize,
    /// A column, and the most rows that have one value in it.
    pub seldom_alike: Option<(Column, usize)>,
    plain: Vec<(Column, Plain)>,
    pub dimensions: Vec<(Codes, Table)>,
    steps: Vec<FrameOperator>,
    /// Columns that are quotients or durations, and have no step yet. Written into an expression that rounds or compares
    /// them, they cost far less.
    deferred: Vec<(Column, Expr)>,
    /// Expressions that already have a column in some dimension.
    hoisted: Vec<(Expr, Column)>,
}

#[derive(Clone)]
enum Plain {
    Stored(StoredColumn),
    LoadOrdered(Arc<LoadOrdered>),
    Memory(Vector),
}

/// A plain column in the order of the rows.
pub enum ByRow<'a> {
    Stored(&'a StoredColumn),
    Memory(&'a Vector),
}

#[derive(Clone)]
enum FrameOperator {
    Extend(Column, Expr),
    Filter(Expr),
    /// Drops rows that the index plainly lacks, going by the first of their keys.
    Sift(Arc<Index>, Column),
    /// A column with the first row that the index has for these keys.
    LookUp(Column, Arc<Index>, Vec<Column>),
    Group(Arc<Grouping>),
    Window(Arc<Windowing>),
}

impl From<Table> for Frame {
    fn from(table: Table) -> Frame {
        Frame {
            plain: table.columns.into_iter().map(|(column, vector)| (column, Plain::Memory(vector))).collect(),
            dimensions: table
                .dimensions
                .into_iter()
                .map(|dimension| (dimension.codes.into(), dimension.table))
                .collect(),
            ..Frame::new(table.rows)
        }
    }
}

impl FrameOperator {
    /// Whether a kernel may do it for any of the rows.
    fn is_plain(&self) -> bool {
        matches!(self, FrameOperator::Extend(..) | FrameOperator::Filter(_))
    }

    /// Whether what it makes of a row depends on the others, so that no filter may move past it.
    fn reads_neighbours(&self) -> bool {
        matches!(self, FrameOperator::Group(_) | FrameOperator::Window(_))
    }
}

/// Whether an expression is short enough to be written out again.
fn is_short(value: &Expr) -> bool {
    let mut parts = 0;
    value.walk(&mut |_| parts += 1);
    parts <= DEFERRED_PARTS_MAX
}

fn row_vector(rows: &[u32]) -> Vector {
    Vector::narrow(lanes::map(rows, i64::from), Type::Int8, None)
}

/// A column that holds the numbers of rows.
pub fn row_numbers(table: &Table, column: Column) -> ScalarBuffer<u32> {
    lanes::map(&Integers::of(&table.vector(column)).expect("rows are integers").values, |row| row as u32)
}

impl Frame {
    pub fn new(rows: usize) -> Frame {
        Frame {
            rows,
            kept: None,
            cuts: None,
            copies: 1,
            is_stored: false,
            is_spent: false,
            loaded_bytes: 0,
            seldom_alike: None,
            plain: vec![],
            dimensions: vec![],
            steps: vec![],
            deferred: vec![],
            hoisted: vec![],
        }
    }

    /// Each row of `many` with each of `few`, none of which are listed. There must be some, and fewer than 2^32.
    pub fn product(many: Table, few: Table) -> Frame {
        let mut frame = Frame::new(many.rows * few.rows);
        let ends = (1..=many.rows).map(|row| (row * few.rows) as u32).collect();
        frame.add_dimension(Runs::numbered(ends).into(), many);
        frame.add_dimension(Codes::Cycle(few.rows as u32), few);
        frame
    }

    /// Into how many copies it may yet be made. Each runs the steps so far once more, and mostly for all rows.
    pub fn copies_max(&self) -> usize {
        let most = (self.live_rows() / ROWS_A_COPY).clamp(*COPIES.start(), *COPIES.end());
        if self.reads_neighbours() { 1 } else { (most / self.copies).max(1) }
    }

    /// Whether what the steps make of a row depends on the others.
    pub fn reads_neighbours(&self) -> bool {
        self.steps.iter().any(FrameOperator::reads_neighbours)
    }

    /// Whether other frames go through the plan with the same rows.
    pub fn has_copies(&self) -> bool {
        self.copies > 1
    }

    /// One of so many copies.
    pub fn one_of_copies(&self, count: usize) -> Frame {
        Frame { copies: self.copies * count, ..self.clone() }
    }

    /// About how many values it keeps in memory.
    pub fn values_held(&self) -> usize {
        let columns = self.plain.iter().filter(|(_, plain)| matches!(plain, Plain::Memory(_))).count();
        let codes = self.dimensions.iter().filter(|(codes, _)| matches!(codes, Codes::Memory(_))).count();
        self.rows * (columns + codes) + self.dimensions.iter().map(|(_, table)| table.rows).sum::<usize>()
    }

    /// How many rows a scan will read.
    pub fn live_rows(&self) -> usize {
        self.kept.as_ref().map_or(self.rows, |kept| kept.count)
    }

    /// Which they are.
    pub fn live(&self) -> RowSet {
        self.kept.clone().unwrap_or_else(|| RowSet::of_ranges(std::iter::once(0..self.rows)))
    }

    pub fn add_stored(&mut self, column: Column, stored: &StoredColumn) {
        if let Some(constant) = stored.constant() {
            self.plain.push((column, Plain::Memory(constant)));
        } else if column.ty == Type::Bool && stored.valid.is_none() && stored.values.holds_codes(2) {
            // A truth is its own code, and as a dimension it can be hoisted over and grouped by.
            let truths = Vector::booleans([false, true].into_iter().collect(), None);
            self.add_dimension(Codes::Stored(stored.values.clone()), Table::flat(2, [(column, truths)]));
        } else {
            self.plain.push((column, Plain::Stored(stored.clone())));
        }
    }

    pub fn add_vector(&mut self, column: Column, values: Vector) {
        self.plain.push((column, Plain::Memory(values)));
    }

    pub fn add_load_ordered(&mut self, column: Column, load_ordered: &Arc<LoadOrdered>) {
        self.plain.push((column, Plain::LoadOrdered(load_ordered.clone())));
    }

    pub fn add_dimension(&mut self, codes: Codes, table: Table) -> usize {
        self.dimensions.push((codes, table));
        self.dimensions.len() - 1
    }

    fn plain(&self, column: Column) -> Option<&Plain> {
        self.plain.iter().find(|(name, _)| *name == column).map(|(_, plain)| plain)
    }

    pub fn by_row(&self, column: Column) -> Option<ByRow<'_>> {
        Some(match self.plain(column)? {
            Plain::Stored(stored) => ByRow::Stored(stored),
            Plain::LoadOrdered(load_ordered) => ByRow::Stored(load_ordered.by_row()),
            Plain::Memory(vector) => ByRow::Memory(vector),
        })
    }

    /// What a step computes a column from.
    fn computed(&self, column: Column) -> Option<&Expr> {
        self.steps.iter().find_map(|step| match step {
            FrameOperator::Extend(own, value) if *own == column => Some(value),
            _ => None,
        })
    }

    pub fn constant(&self, column: Column) -> Option<&Value> {
        match self.plain(column)? {
            Plain::Memory(Vector { data: Data::Constant(value), nulls: None, .. }) => Some(value),
            _ => None,
        }
    }

    pub fn is_never_null(&self, column: Column) -> bool {
        match self.plain(column) {
            Some(Plain::Stored(stored)) => stored.valid.is_none(),
            Some(Plain::LoadOrdered(_)) => true,
            Some(Plain::Memory(vector)) => vector.validity().is_none(),
            None => self
                .dimensions
                .iter()
                .any(|(_, table)| table.source(column).is_some_and(|vector| vector.validity().is_none())),
        }
    }

    /// True only if no two rows have the same value in it.
    pub fn is_unique(&self, column: Column) -> bool {
        match self.plain(column) {
            Some(Plain::Stored(stored)) => stored.is_simple() && stored.values.is_unique(),
            Some(Plain::LoadOrdered(load_ordered)) => load_ordered.column.values.is_unique(),
            _ => false,
        }
    }

    /// Whether a few of its values are found without reading the others.
    pub fn is_load_ordered(&self, column: Column) -> bool {
        matches!(self.plain(column), Some(Plain::LoadOrdered(_)))
    }

    /// A dimension's codes, if they are held as runs.
    pub fn runs(&self, dimension: usize) -> Option<&Runs> {
        self.dimensions[dimension].0.runs()
    }

    /// Whether anything is still to be done for each row.
    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    pub fn dimension_of(&self, column: Column) -> Option<usize> {
        self.dimensions.iter().position(|(_, table)| table.has(column))
    }

    pub fn extend(&mut self, column: Column, value: &Expr, context: &mut Context) {
        let hoisted = self.hoist(value, context);
        match self.with_branch_step(hoisted, context) {
            Expr::Literal(value, ty) => {
                self.plain.push((column, Plain::Memory(Vector::constant(value, ty, self.rows))))
            }
            Expr::Column(same) if let Some(plain) = self.plain(same) => self.plain.push((column, plain.clone())),
            Expr::Column(same) if let Some(index) = self.dimension_of(same) => {
                self.dimensions[index].1.alias(same, column)
            }
            value if let Some(seconds) = value.seconds_between().filter(|_| is_short(&value)) => {
                self.steps.push(FrameOperator::Extend(context.fresh.column(seconds.ty()), seconds));
                self.deferred.push((column, value));
            }
            value if value.is_quotient() && !value.can_fail() && is_short(&value) => {
                self.deferred.push((column, value))
            }
            value => self.steps.push(FrameOperator::Extend(column, value)),
        }
    }

    /// Gives steps to those of the columns that were deferred.
    fn compute_deferred(&mut self, columns: &Columns) {
        let wanted = self.deferred.extract_if(.., |(column, _)| columns.contains(column));
        self.steps.extend(wanted.map(|(column, value)| FrameOperator::Extend(column, value)));
    }

    /// A column with the expression's values.
    pub fn bind(&mut self, value: &Expr, context: &mut Context) -> Column {
        let column = if let Expr::Column(column) = value { *column } else { context.fresh.column(value.ty()) };
        if *value != column.into() {
            self.extend(column, value, context);
        }
        self.compute_deferred(&[column].into());
        column
    }

    /// Drops most of the rows that have no partner in the index, if that is much cheaper than looking them up.
    pub fn sift(&mut self, index: &Arc<Index>, keys: &[Column], context: &mut Context) {
        if index.can_sift() && self.dimension_of(keys[0]).is_none() && self.constant(keys[0]).is_none() {
            self.steps.push(FrameOperator::Sift(index.clone(), keys[0]));
            context.trace.sifted_joins += 1;
        }
    }

    /// A column with each row's first partner in the index.
    pub fn look_up(&mut self, index: &Arc<Index>, keys: Vec<Column>, context: &mut Context) -> Column {
        let partner = context.fresh.column(Type::Int8);
        if let [key] = keys[..]
            && let Some(dimension) = self.dimension_of(key)
        {
            let home = self.dimensions[dimension].1.home(&[key].into());
            home.columns.push((partner, row_vector(&index.firsts(home.rows, &[home.vector(key)]))));
            context.trace.dimension_joins += 1;
            return partner;
        }
        let varying = Vec::from_iter(keys.iter().copied().filter(|key| self.constant(*key).is_none()));
        let constants =
            Vec::from_iter(keys.iter().map(|key| Some(Vector::constant(self.constant(*key)?.clone(), key.ty, 1))));
        // Each key is found in the index where it lives, so that only small numbers are ever crossed.
        let mut number = |(place, key): (usize, &Column)| {
            let key = self.in_dimension(&(*key).into(), context)?;
            let dimension = self.dimension_of(key)?;
            let (home, column) = (self.dimensions[dimension].1.home(&[key].into()), context.fresh.column(Type::Int8));
            let numbers = lanes::map(&index.numbers(place, &home.vector(key)), |number| i64::from(number as i32));
            home.columns.push((column, Vector::narrow(numbers, column.ty, None)));
            Some(column)
        };
        let numbers: Option<Vec<Column>> =
            keys.iter().enumerate().filter(|(_, key)| varying.contains(key)).map(&mut number).collect();
        let look_up_in = |home: &Table, names: &[Column]| {
            let mut names = names.iter();
            let numbers = |(place, constant): (usize, &Option<Vector>)| match constant {
                Some(value) => vec![index.numbers(place, value)[0]; home.rows].into(),
                None => row_numbers(home, *names.next().expect("each key that varies has a name")),
            };
            row_vector(&index.firsts_of(home.rows, constants.iter().enumerate().map(numbers)))
        };
        if varying.is_empty() {
            self.extend(partner, &Expr::Literal(look_up_in(&Table::new(1), &[]).value(0), partner.ty), context);
        } else if let Some((dimension, names)) = numbers.and_then(|numbers| self.unite(&numbers, context)) {
            let home = self.dimensions[dimension].1.home(&names.iter().copied().collect());
            home.columns.push((partner, look_up_in(home, &names)));
            context.trace.dimension_joins += 1;
        } else {
            self.steps.push(FrameOperator::LookUp(partner, index.clone(), keys));
        }
        partner
    }

    /// Runs the steps, and writes what is needed of the rows that pass to memory.
    pub fn settle(mut self, needed: &Columns, context: &mut Context) -> Result<Table> {
        self.compute_deferred(needed);
        match self.as_table(needed) {
            Some(table) => Ok(table.project(needed)),
            None => self.settle_some(needed, usize::MAX, context, |_| {}),
        }
    }

    /// Likewise, but it stops once it has `rows_wanted`, and `sift` may first drop more rows of each chunk.
    pub fn settle_some(
        mut self,
        needed: &Columns,
        rows_wanted: usize,
        context: &mut Context,
        mut sift: impl FnMut(&mut Chunk),
    ) -> Result<Table> {
        self.compute_deferred(needed);
        let own: Vec<Column> = needed.iter().copied().filter(|column| self.dimension_of(*column).is_none()).collect();
        let dimensions = self.dimensions.iter().map(|(_, table)| table.project(needed)).enumerate();
        let mut dimensions: Vec<_> =
            dimensions.filter(|(_, table)| !table.is_bare()).map(|(index, table)| (index, table, vec![])).collect();
        let (mut rows, mut parts) = (0, vec![vec![]; own.len()]);

        let scan = Scan::new(self, context.thresholds());
        for index in scan.indices() {
            if rows >= rows_wanted {
                break;
            }
            let mut chunk = scan.chunk_within(index, context)?;
            if chunk.rows() > 0 {
                sift(&mut chunk);
            }
            if chunk.rows() > 0 {
                rows += chunk.rows();
                parts.iter_mut().zip(&own).for_each(|(parts, column)| parts.push(chunk.vector(*column)));
                dimensions.iter_mut().for_each(|(index, _, codes)| codes.extend_from_slice(chunk.codes(*index)));
                context.claim(chunk.rows(), own.len() + dimensions.len())?;
            }
        }
        context.trace.rows_materialised += rows as u64;
        let mut table =
            Table::flat(rows, own.iter().zip(parts).map(|(name, parts)| (*name, Vector::concat(&parts, name.ty))));
        dimensions.into_iter().for_each(|(_, dimension, codes)| table.attach(codes.into(), dimension));
        Ok(table)
    }

    /// The frame as it is, if there is nothing to run or unpack.
    fn as_table(&self, needed: &Columns) -> Option<Table> {
        let mut table = (self.steps.is_empty() && self.kept.is_none()).then(|| Table::new(self.rows))?;
        for (column, plain) in &self.plain {
            let Plain::Memory(vector) = plain else { return None };
            table.columns.push((*column, vector.clone()));
        }
        for (codes, dimension) in self.dimensions.iter().filter(|(_, own)| needed.iter().any(|column| own.has(*column)))
        {
            let Codes::Memory(codes) = codes else { return None };
            table.attach(codes.clone(), dimension.clone());
        }
        Some(table)
    }
}
