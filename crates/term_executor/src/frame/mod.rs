//! Factored rows, with the work that is still to be done on each.
//!
//! A frame is a [`Table`] whose own columns and codes may still be packed in a segment, and a list of *steps*: the
//! `Extend`s and `Filter`s that could not be hoisted into a dimension. Steps run only when an operator scans the frame,
//! a chunk at a time, so their results never leave the cache.

mod block;
mod chunk;
mod codes;
mod hoist;
mod partitions;
mod pick;
mod ranges;
mod scan;

use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Data, Expr, Result, Type, Value, Vector, lanes};

use crate::context::Context;
use crate::index::Index;
use crate::integers::{self, Bounds, Integers};
use crate::runs::{RowRanges, Runs};
use crate::segment::{LoadOrdered, Packed, StoredColumn};
use crate::table::{Columns, Table};
pub use block::{Block, Reads};
pub use chunk::Chunk;
pub use codes::Codes;
use codes::Digit;
pub use partitions::KeyRanges;
use partitions::{Grouping, Windowing};
use pick::SPARED_ONE_IN;
pub use scan::Scan;

/// The longest expression that is deferred.
const DEFERRED_PARTS_MAX: usize = 24;
/// The most copies of one frame that go through a plan.
const COPIES_MAX: usize = 8;

/// Some rows on their way through a plan. Cheap to clone.
#[derive(Clone)]
pub struct Frame {
    /// Before any filter has dropped some.
    pub rows: usize,
    /// The rows that are left, if a filter has skipped some runs. The others' codes mean nothing.
    ranges: Option<RowRanges>,
    /// The only rows before which a chunk may end, if some step needs whole key ranges.
    cuts: Option<ScalarBuffer<u32>>,
    /// How many frames, this one included, go through the plan with the same rows and steps.
    copies: usize,
    /// Whether its rows are a segment's terms.
    pub is_stored: bool,
    plain: Vec<(Column, Plain)>,
    pub dimensions: Vec<(Codes, Table)>,
    steps: Vec<FrameOperator>,
    /// Columns that are quotients, and have no step yet. Written into an expression that rounds them, they cost far
    /// less.
    deferred: Vec<(Column, Expr)>,
    /// Expressions that already have a column in some dimension.
    hoisted: Vec<(Expr, Column)>,
    /// As [`Table::totals`].
    totals: Vec<(Column, u128)>,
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
            totals: table.totals,
            ..Frame::new(table.rows)
        }
    }
}

impl FrameOperator {
    fn can_fail(&self) -> bool {
        match self {
            FrameOperator::Extend(_, expr) | FrameOperator::Filter(expr) => expr.can_fail(),
            FrameOperator::Group(grouping) => {
                grouping.aggregates.iter().any(|(_, aggregate)| aggregate.argument.can_fail())
            }
            FrameOperator::Sift(..) | FrameOperator::LookUp(..) | FrameOperator::Window(_) => false,
        }
    }

    /// Whether what it makes of a row depends on the others, so that no filter may move past it.
    fn reads_neighbours(&self) -> bool {
        matches!(self, FrameOperator::Group(_) | FrameOperator::Window(_))
    }
}

/// Whether an expression is a quotient that can be left uncomputed, and is short enough to be written out again.
fn may_defer(value: &Expr) -> bool {
    let mut parts = 0;
    value.walk(&mut |_| parts += 1);
    value.is_quotient() && !value.can_fail() && parts <= DEFERRED_PARTS_MAX
}

fn first_rows(index: &Index, rows: usize, keys: &[Vector]) -> Vector {
    Vector::narrow(lanes::map(&index.firsts(rows, keys), i64::from), Type::Int8, None)
}

impl Frame {
    pub fn new(rows: usize) -> Frame {
        Frame {
            rows,
            ranges: None,
            cuts: None,
            copies: 1,
            is_stored: false,
            plain: vec![],
            dimensions: vec![],
            steps: vec![],
            deferred: vec![],
            hoisted: vec![],
            totals: vec![],
        }
    }

    /// Each row of `many` with each of `few`, none of which are listed. There must be some, and fewer than 2^32.
    pub fn product(many: Table, few: Table) -> Frame {
        let mut frame = Frame::new(many.rows * few.rows);
        let ends = (1..=many.rows).map(|row| (row * few.rows) as u32).collect();
        frame.add_dimension(Runs::numbered(ends).into(), many);
        frame.add_dimension(Digit::Cycle(few.rows as u32).into(), few);
        frame
    }

    /// Into how many copies it may yet be made. Each runs the steps so far once more, and mostly for all rows.
    pub fn copies_max(&self) -> usize {
        if self.steps.iter().any(FrameOperator::reads_neighbours) { 1 } else { (COPIES_MAX / self.copies).max(1) }
    }

    /// One of so many copies.
    pub fn one_of_copies(&self, count: usize) -> Frame {
        Frame { copies: self.copies * count, ..self.clone() }
    }

    /// About how many values it keeps in memory.
    pub fn values_held(&self) -> usize {
        let columns = self.plain.iter().filter(|(_, plain)| matches!(plain, Plain::Memory(_))).count();
        let codes = self.dimensions.iter().filter(|(codes, _)| matches!(codes.digit(), Some(Digit::Memory(_)))).count();
        self.rows * (columns + codes) + self.dimensions.iter().map(|(_, table)| table.rows).sum::<usize>()
    }

    /// How many rows a scan will read.
    pub fn live_rows(&self) -> usize {
        self.ranges.as_ref().map_or(self.rows, |ranges| ranges.iter().map(ExactSizeIterator::len).sum())
    }

    pub fn add_stored(&mut self, column: Column, stored: &StoredColumn) {
        if let Some(constant) = stored.constant() {
            self.plain.push((column, Plain::Memory(constant)));
        } else if column.ty == Type::Bool && stored.valid.is_none() && stored.values.holds_codes(2) {
            // A truth is its own code, and as a dimension it can be hoisted over and grouped by.
            let truths = Vector::booleans([false, true].into_iter().collect(), None);
            self.add_dimension(stored.values.clone().into(), Table::flat(2, [(column, truths)]));
        } else {
            self.plain.push((column, Plain::Stored(stored.clone())));
        }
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

    /// Of a plain column in memory, whose digits these are.
    pub fn bounds(&self, column: Column, digits: &Vector) -> Option<Bounds> {
        Some(match (self.totals.iter().find(|(name, _)| *name == column), &digits.data) {
            (Some(&(_, total)), &Data::Narrow { min, max, .. }) => Bounds { range: (min, max), total },
            _ => integers::bounds(&Integers::of(digits)?.values),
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

    /// A dimension's codes, if they are just as a segment has them.
    pub fn stored_codes(&self, dimension: usize) -> Option<&Packed> {
        if let Digit::Stored(codes) = self.dimensions[dimension].0.digit()? { Some(codes) } else { None }
    }

    /// A dimension's codes, if they are held as runs.
    pub fn runs(&self, dimension: usize) -> Option<&Runs> {
        self.dimensions[dimension].0.runs()
    }

    /// Whether anything is still to be done for each row.
    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Whether its columns and codes are all there is to it: no row is dropped, and nothing is still to be computed.
    pub fn is_settled(&self) -> bool {
        self.steps.is_empty() && self.ranges.is_none()
    }

    pub fn dimension_of(&self, column: Column) -> Option<usize> {
        self.dimensions.iter().position(|(_, table)| table.has(column))
    }

    /// Of the dimensions that have a column, the one with the longest runs.
    pub fn last_dimension_of(&self, column: Column) -> Option<usize> {
        self.dimensions.iter().rposition(|(_, table)| table.has(column))
    }

    pub fn extend(&mut self, column: Column, value: &Expr, context: &mut Context) {
        match self.hoist(value, context) {
            Expr::Literal(value, ty) => {
                self.plain.push((column, Plain::Memory(Vector::constant(value, ty, self.rows))))
            }
            Expr::Column(same) if let Some(plain) = self.plain(same) => self.plain.push((column, plain.clone())),
            Expr::Column(same) if let Some(index) = self.dimension_of(same) => {
                self.dimensions[index].1.alias(same, column)
            }
            value if may_defer(&value) => self.deferred.push((column, value)),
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
        let varying = Vec::from_iter(keys.iter().copied().filter(|key| self.constant(*key).is_none()));
        let constants = Vec::from_iter(keys.iter().map(|key| Some((self.constant(*key)?.clone(), key.ty))));
        let look_up_in = |home: &Table, names: &[Column]| {
            let mut names = names.iter();
            let key = |constant: &Option<(Value, Type)>| match constant {
                Some((value, ty)) => Vector::constant(value.clone(), *ty, home.rows),
                None => home.vector(*names.next().expect("each key that varies has a name")),
            };
            first_rows(index, home.rows, &Vec::from_iter(constants.iter().map(key)))
        };
        if varying.is_empty() && !keys.is_empty() {
            self.extend(partner, &Expr::Literal(look_up_in(&Table::new(1), &[]).value(0), partner.ty), context);
        } else if let Some((dimension, names)) = self.unite(&varying, context) {
            let home = self.dimensions[dimension].1.home(&names.iter().copied().collect());
            home.columns.push((partner, look_up_in(home, &names)));
            context.trace.dimension_joins += 1;
        } else if let ([], Some((_, dimension))) = (&keys[..], self.dimensions.first_mut()) {
            let home = dimension.home(&Columns::new());
            home.columns.push((partner, look_up_in(home, &[])));
            context.trace.dimension_joins += 1;
        } else {
            self.steps.push(FrameOperator::LookUp(partner, index.clone(), keys));
        }
        partner
    }

    /// Of the columns that the conditions read, only those that are `needed` may be asked for afterwards.
    pub fn filter_all(&mut self, conditions: &[Expr], needed: &Columns, context: &mut Context) {
        for (index, condition) in conditions.iter().enumerate() {
            let Some(rows) = self.few_in_ranges(condition) else {
                self.filter_each(condition, context);
                continue;
            };
            if self.steps.is_empty() && self.deferred.is_empty() && index + 1 == conditions.len() {
                self.plain.retain(|(column, _)| needed.contains(column));
            }
            self.pick(rows, context);
        }
    }

    pub fn filter(&mut self, condition: &Expr, context: &mut Context) {
        match self.few_in_ranges(condition) {
            Some(rows) => self.pick(rows, context),
            None => self.filter_each(condition, context),
        }
    }

    fn filter_each(&mut self, condition: &Expr, context: &mut Context) {
        match self.hoist(condition, context) {
            Expr::Literal(Value::Bool(true), _) => {}
            Expr::Literal(..) if self.can_pick() => self.pick(vec![], context),
            Expr::Column(column)
                if self.can_filter_first() && self.skip_runs(column, self.rows / SPARED_ONE_IN, context) => {}
            Expr::Column(column) if let Some(rows) = self.few_with(column) => self.pick(rows, context),
            condition => self.steps.push(FrameOperator::Filter(condition)),
        }
    }

    /// Takes out the filters that read only a dimension, as which of its rows pass, for the caller to apply last.
    /// None is taken if the rejected rows could make the caller fail, and none that rejects most if they cost it anything.
    pub fn take_filters(
        &mut self,
        mut rejected_rows_cost: bool,
        mut is_guard: bool,
        may_take: impl Fn(usize) -> bool,
    ) -> Vec<(usize, BooleanBuffer)> {
        let mut filters = vec![];
        for index in (0..self.steps.len()).rev() {
            if !is_guard
                && let FrameOperator::Filter(Expr::Column(column)) = self.steps[index]
                && let Some(dimension) = self.dimension_of(column).filter(|own| may_take(*own))
                && let passing = self.dimensions[dimension].1.vector(column).truths()
                && (!rejected_rows_cost || passing.count_set_bits() * 2 >= passing.len())
            {
                filters.push((dimension, passing));
                self.steps.remove(index);
            } else {
                (is_guard, rejected_rows_cost) =
                    (is_guard || self.steps[index].can_fail() || self.steps[index].reads_neighbours(), true);
            }
        }
        filters
    }

    /// Runs the steps, and writes what is needed of the rows that pass to memory.
    pub fn settle(mut self, needed: &Columns, context: &mut Context) -> Result<Table> {
        self.compute_deferred(needed);
        match self.as_table() {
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
    fn as_table(&self) -> Option<Table> {
        let mut table = self.is_settled().then(|| Table::new(self.rows))?;
        for (column, plain) in &self.plain {
            let Plain::Memory(vector) = plain else { return None };
            table.columns.push((*column, vector.clone()));
        }
        for (codes, dimension) in &self.dimensions {
            let Digit::Memory(codes) = codes.digit()? else { return None };
            table.attach(codes.clone(), dimension.clone());
        }
        Some(table)
    }
}
