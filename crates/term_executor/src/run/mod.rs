//! Walks a plan from its sources up. Each operator yields frames: at least one, and mostly one for each segment.
//!
//! A frame is handed all the way up before the next is begun, so what is made of a segment is used while in the cache.

mod aggregate;
mod join;
mod limit;

use std::borrow::Cow;
use std::collections::BTreeMap;

use algebra::{Pairing, Plan, Source, join_keys};

use exact::{Code, Column, Error, Expr, Result, Value, Vector};

use crate::aggregate::{Aggregation, Unrolling};
use crate::context::{Context, Limits, Trace};
use crate::decline::{Computed, Remainder};
use crate::frame::Frame;
use crate::separate::{Gathered, Partitioned};
use crate::sort::sort;
use crate::table::{Columns, Table};
use crate::window::WindowOperator;
use crate::{Batch, Terms, leaders};

/// Copying this many rows costs about as much as taking one more frame through a plan.
const FEW_ROWS: usize = 2048;
/// The most pairs that one frame of a product stands for.
pub const PRODUCT_ROWS_MAX: usize = 1 << 26;

/// A series is handed on in frames of this many rows.
const SERIES_ROWS_A_FRAME: usize = 1 << 16;

/// A piece of a source.
#[derive(Clone, Debug)]
pub enum Part {
    Terms(Terms),
    Rows(Batch),
    /// Only in a [`Remainder`], whose plan reads it under its own columns.
    Computed(Computed),
}

/// The parts of each source that a plan reads.
pub type Inputs = BTreeMap<Source, Vec<Part>>;

/// A plan's rows, and how they were found.
#[derive(Clone, Debug)]
pub struct Answer {
    /// With the columns of [`Plan::columns`].
    pub batch: Batch,
    pub trace: Trace,
}

/// What comes of running a plan.
#[derive(Debug)]
pub enum Outcome {
    Answered(Answer),
    /// Some operators need more memory than allowed, and are left to an executor that can spill.
    Declined(Remainder),
}

/// Runs a plan without `Vary` or parameters. An error is the plan's own: an expression fails on a row that reaches it.
pub fn run(plan: &Plan, inputs: &Inputs, limits: Limits) -> Result<Outcome> {
    let begin = || Run::of(plan, inputs, limits);
    match begin().answer(plan) {
        Err(error) if error.code == Code::OUT_OF_MEMORY => begin().remainder(plan.clone()).map(Outcome::Declined),
        answer => answer.map(Outcome::Answered),
    }
}

/// One run of a plan.
pub(crate) struct Run<'a> {
    pub inputs: Cow<'a, Inputs>,
    pub context: Context,
}

/// Those of `columns` that a plan has.
fn within(columns: &Columns, plan: &Plan) -> Columns {
    plan.columns().into_iter().filter(|column| columns.contains(column)).collect()
}

fn with_columns(mut table: Table, columns: impl IntoIterator<Item = (Column, Vector)>) -> Table {
    table.merge(Table::flat(table.rows, columns));
    table
}

fn constant(expr: &Expr) -> Result<Value> {
    Ok(expr.evaluate(1, &|_| unreachable!("it reads no column"))?.value(0))
}

/// Takes an operator's frames.
pub type Sink<'s> = &'s mut dyn FnMut(Frame, &mut Context) -> Result<()>;

impl<'a> Run<'a> {
    pub fn of(plan: &Plan, inputs: &'a Inputs, limits: Limits) -> Run<'a> {
        let mut context = Context::new(plan, limits);
        // Frames come with all their columns, also those that the plan does not scan.
        for part in inputs.values().flatten() {
            if let Part::Computed(computed) = part {
                context.fresh.pass(&computed.columns);
            }
        }
        Run { inputs: Cow::Borrowed(inputs), context }
    }

    pub fn answer(mut self, plan: &Plan) -> Result<Answer> {
        let columns = plan.columns();
        let table = self.table(plan, &columns.iter().copied().collect())?;
        self.context.claim(table.rows, columns.len())?;
        let batch =
            Batch { rows: table.rows, columns: columns.into_iter().map(|column| table.vector(column)).collect() };
        Ok(Answer { batch, trace: self.context.trace })
    }

    /// Yields the plan's rows, with at least the `needed` columns. There is a frame even if there is no row, since an
    /// aggregate without keys makes its one row from that.
    pub fn frames(&mut self, plan: &Plan, needed: &Columns, sink: Sink) -> Result<()> {
        self.frames_beside(None, plan, needed, sink)
    }

    /// The same, but for those that an aggregate takes straight from the join on which the plan rests.
    fn frames_beside(
        &mut self,
        unrolling: Option<&Unrolling>,
        plan: &Plan,
        needed: &Columns,
        sink: Sink,
    ) -> Result<()> {
        self.at_least_one(plan, needed, unrolling, sink, |run, sink| run.operate(plan, needed, unrolling, sink))
    }

    /// As [`Run::frames`], or fewer rows of which the same pass these conditions.
    fn frames_under(
        &mut self,
        (conditions, unrolling): (&[Expr], Option<&Unrolling>),
        plan: &Plan,
        needed: &Columns,
        sink: Sink,
    ) -> Result<()> {
        match plan {
            Plan::Keep { input, .. } => self.frames_under((conditions, unrolling), input, needed, sink),
            Plan::Window { input, window } if let leaders @ Some(_) = leaders::wanted(window, conditions) => {
                let window = WindowOperator { window, read: within(&(needed | &plan.reads()), input), leaders };
                self.at_least_one(plan, needed, None, sink, |run, sink| run.window(input, &window, sink))
            }
            _ => self.frames_beside(unrolling, plan, needed, sink),
        }
    }

    fn at_least_one(
        &mut self,
        plan: &Plan,
        needed: &Columns,
        unrolling: Option<&Unrolling>,
        sink: Sink,
        operate: impl FnOnce(&mut Self, Sink) -> Result<()>,
    ) -> Result<()> {
        let mut has_yielded = false;
        operate(self, &mut |frame, context| {
            has_yielded = true;
            sink(frame, context)
        })?;
        if has_yielded || unrolling.is_some_and(Unrolling::has_yielded) {
            return Ok(());
        }
        sink(Table::concat(vec![], &within(needed, plan)).into(), &mut self.context)
    }

    /// Runs the plan's topmost operator, which need yield nothing if it has no row.
    fn operate(&mut self, plan: &Plan, needed: &Columns, unrolling: Option<&Unrolling>, sink: Sink) -> Result<()> {
        governor::checkpoint();
        let and_reads = || needed | &plan.reads();
        let table = match plan {
            Plan::Scan { source, columns } => return self.scan(source, columns, needed, sink),
            Plan::Keep { input, .. } => return self.frames_beside(unrolling, input, needed, sink),
            Plan::Extend { input, column, value } if !needed.contains(column) && !value.can_fail() => {
                return self.frames_beside(unrolling, input, needed, sink);
            }
            Plan::Extend { input, column, value } => {
                let mut below = and_reads();
                below.remove(column);
                return self.frames_beside(unrolling, input, &below, &mut |mut frame, context| {
                    frame.extend(*column, value, context);
                    sink(frame, context)
                });
            }
            Plan::Filter { input, conditions } => {
                return self.filter(input, (conditions, unrolling), needed, &and_reads(), sink);
            }
            // With keys alone, a row's first partner settles it.
            Plan::Join { kind, left, right, on }
                if kind.is_existence_test() && !join_keys(on, &left.columns()).1.is_empty() =>
            {
                let (right, on) = algebra::condense(left, right, on, &mut self.context.fresh)?;
                return self.join(*kind, (left, &right), &on, (needed, &[], None), sink);
            }
            Plan::Join { kind, left, right, on } => {
                return self.join(*kind, (left, right), on, (needed, &[], unrolling), sink);
            }
            Plan::Recursion { inputs, recursion } => return self.recursion(inputs, recursion, sink),
            Plan::Union { inputs, columns } => return self.union(inputs, columns, needed, sink),
            Plan::Aggregate { input, keys, aggregates, additive } => {
                let aggregation = Aggregation::new(keys, aggregates, &mut self.context.fresh);
                if let Some(pairing) = Pairing::of(plan).filter(|_| aggregation.parts_are_rows()) {
                    return self.pairs(&pairing, &aggregation, sink);
                }
                return self.aggregate(input, &aggregation, *additive, &plan.reads(), sink);
            }
            Plan::Values { columns, rows } => {
                let vector = |(index, column): (usize, &Column)| {
                    let values: Vec<Value> = rows.iter().map(|row| constant(&row[index])).collect::<Result<_>>()?;
                    Ok((*column, Vector::from_values(&values, column.ty)))
                };
                Table::flat(rows.len(), columns.iter().enumerate().map(vector).collect::<Result<Vec<_>>>()?)
            }
            Plan::Window { input, window } => {
                return self.window(
                    input,
                    &WindowOperator { window, read: within(&and_reads(), input), leaders: None },
                    sink,
                );
            }
            Plan::Series { input, column, series } => {
                let rows = self.table(input, &within(&and_reads(), input))?;
                let mut cursor = series.begin(rows.rows, &|column| rows.vector(column))?;
                while let Some((owners, values)) = cursor.advance(SERIES_ROWS_A_FRAME)? {
                    governor::checkpoint();
                    sink(with_columns(rows.take(&owners), [(*column, values)]).into(), &mut self.context)?;
                }
                // There has to be a frame, even if there is no value.
                with_columns(rows.take(&[]), [(*column, Vector::from_values(&[], column.ty))])
            }
            Plan::Sort { input, keys } => sort(&self.table(input, &and_reads())?, keys)?,
            Plan::Limit { input, offset, count } => self.limit(input, (offset, count), needed)?,
            Plan::Vary { .. } => return Err(Error::internal("a plan was run before its scenario was filled in")),
        };
        sink(table.into(), &mut self.context)
    }

    /// The few rows that are picked out of several frames go on as one, since each frame has its costs above.
    fn filter(
        &mut self,
        input: &Plan,
        (conditions, unrolling): (&[Expr], Option<&Unrolling>),
        needed: &Columns,
        read: &Columns,
        sink: Sink,
    ) -> Result<()> {
        let mut picked = vec![];
        self.frames_under((conditions, unrolling), input, read, &mut |mut frame, context| {
            let rows = frame.live_rows();
            conditions.iter().for_each(|condition| frame.filter(condition, context));
            if frame.live_rows() == rows || frame.live_rows() > FEW_ROWS {
                return sink(frame, context);
            }
            frame.settle(needed, context).and_then(|table| context.hold(table, &mut picked))
        })?;
        if picked.is_empty() { Ok(()) } else { sink(self.context.concat(picked, needed)?.into(), &mut self.context) }
    }

    fn window(&mut self, input: &Plan, window: &WindowOperator, sink: Sink) -> Result<()> {
        let mut all = Gathered::default();
        self.frames(input, &window.read, &mut |mut frame, context| match window.key_ranges(&mut frame) {
            Some(key_ranges) => context.hold_frame(&frame).map(|()| all.frames.push((frame, key_ranges))),
            None => window.part(frame, context).and_then(|part| context.hold(part, &mut all.parts)),
        })?;
        all.finish(window, &mut self.context, sink)
    }

    pub fn table(&mut self, plan: &Plan, needed: &Columns) -> Result<Table> {
        let mut tables = vec![];
        self.frames(plan, needed, &mut |frame, context| {
            frame.settle(needed, context).and_then(|table| context.hold(table, &mut tables))
        })?;
        self.context.concat(tables, needed)
    }

    fn scan(&mut self, source: &Source, columns: &[(usize, Column)], needed: &Columns, sink: Sink) -> Result<()> {
        let parts = self.inputs.get(source).ok_or_else(|| Error::internal(format!("{source:?} was not supplied")))?;
        let columns: Vec<_> = columns.iter().copied().filter(|(_, column)| needed.contains(column)).collect();
        let mut batches = vec![];
        for part in parts {
            match part {
                Part::Terms(terms) => {
                    self.context.trace.terms_read += terms.rows() as u64;
                    self.context.for_segment(|context| sink(terms.frame(&columns)?, context))?;
                }
                Part::Computed(computed) => {
                    let mut frames = computed.frames.iter().cloned();
                    frames.try_for_each(|frame| self.context.for_segment(|context| sink(frame, context)))?;
                }
                Part::Rows(batch) => {
                    let vectors = columns.iter().map(|(position, column)| (*column, batch.columns[*position].clone()));
                    batches.push(Table::flat(batch.rows, vectors));
                }
            }
        }
        if parts.is_empty() || !batches.is_empty() {
            sink(self.context.concat(batches, needed)?.into(), &mut self.context)?;
        }
        Ok(())
    }

    fn union(&mut self, inputs: &[Plan], columns: &[Column], needed: &Columns, sink: Sink) -> Result<()> {
        if inputs.is_empty() {
            return sink(Table::concat(vec![], needed).into(), &mut self.context);
        }
        for input in inputs {
            let names: Vec<_> =
                input.columns().into_iter().zip(columns).filter(|(_, name)| needed.contains(name)).collect();
            self.frames(input, &names.iter().map(|(column, _)| *column).collect(), &mut |mut frame, context| {
                names.iter().for_each(|(column, name)| frame.extend(**name, &Expr::Column(*column), context));
                sink(frame, context)
            })?;
        }
        Ok(())
    }
}
