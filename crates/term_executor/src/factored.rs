//! The executor's own forms of rows, for a caller that keeps some between runs.

use algebra::{Plan, SortKey};
use arrow::buffer::ScalarBuffer;
use exact::{Column, Columns, Expr, Result, Type};

pub use crate::aggregate::COMPILED_ROWS_MIN;
use crate::context::Context;
use crate::frame::{ByRow, Scan};
pub use crate::frame::{Codes, Frame, Glut};
use crate::run::{Run, Sink};
pub use crate::runs::Runs;
pub use crate::segment::StoredColumn;
use crate::segment::pack_codes;
pub use crate::strips::RowSet;
pub use crate::table::{Dimension, Table};
use crate::{Computed, Inputs, Limits, Trace, sort};

/// Rows that a filter has yet to see are all taken to pass, if there are so many and this share of a sample does.
const UNTESTED_ROWS_MIN: usize = 1 << 15;
const UNTESTED_SHARE_MIN: f64 = 0.4;

/// Runs plans one after another. None is left to the table executor: one that does not fit fails.
pub struct Runner {
    pub limits: Limits,
    /// Of all runs so far.
    pub trace: Trace,
}

/// Some of the rows of a frame whose stored column of [numbers](numbers) has come through a plan.
pub enum Reached {
    /// By their places in the frame that begins with this number. There may be others among them.
    Among(u32, RowSet),
    /// By their numbers, in any order, and perhaps several times.
    Numbered(ScalarBuffer<u32>),
}

impl Runner {
    pub fn new(limits: Limits) -> Runner {
        Runner { limits, trace: Trace::default() }
    }

    /// Runs a part of a plan, with fresh columns that the whole lacks.
    fn run(&mut self, (whole, part): (&Plan, &Plan), inputs: &Inputs, needed: &Columns, sink: Sink) -> Result<()> {
        let mut run = Run::of(whole, inputs, self.limits);
        let outcome = run.frames(part, needed, sink);
        self.trace.add(run.context.trace);
        outcome
    }

    /// The plan's rows, in the parts in which they are made. There is at least one.
    pub fn tables(&mut self, plan: &Plan, inputs: &Inputs) -> Result<Vec<Table>> {
        let (needed, mut tables) = (Columns::from_iter(plan.columns()), vec![]);
        self.run((plan, plan), inputs, &needed, &mut |frame, context| {
            frame.settle(&needed, context).and_then(|table| context.hold(table, &mut tables))
        })?;
        Ok(tables)
    }

    /// The rows of the plan's source that give it any row, where its only column is that source's numbers.
    pub fn reached(&mut self, plan: &Plan, inputs: &Inputs, numbers: Column, glut: Glut) -> Result<Vec<Reached>> {
        let (needed, mut all) = (Columns::from([numbers]), vec![]);
        let (input, conditions) = last_filter(plan);
        let read = conditions.iter().flat_map(Expr::columns).chain([numbers]).collect();
        self.run((plan, input), inputs, &read, &mut |mut frame, context| {
            let first = match frame.by_row(numbers) {
                Some(ByRow::Stored(stored)) => Some(stored.values.range().0 as u32),
                _ => None,
            };
            match first {
                Some(first) => frame.search(conditions, (numbers, first), glut, context),
                None => conditions.iter().for_each(|condition| frame.filter(condition, context)),
            }
            let thresholds = context.thresholds();
            let mut mostly_pass = || {
                let share = Scan::new(frame.clone(), thresholds).sampled_share(context);
                share.is_ok_and(|share| share > UNTESTED_SHARE_MIN)
            };
            let are_many = frame.live_rows() >= thresholds.shrink(UNTESTED_ROWS_MIN);
            all.push(match first.filter(|_| !frame.has_steps() || (are_many && mostly_pass())) {
                Some(first) => Reached::Among(first, frame.live()),
                None => Reached::Numbered(frame.settle(&needed, context)?.numbers(numbers)),
            });
            Ok(())
        })?;
        Ok(all)
    }

    /// Only these of a frame's rows, in a form that costs in proportion to them.
    pub fn narrowed(&self, mut frame: Frame, rows: &RowSet) -> Frame {
        if rows.count < frame.live_rows() {
            frame.narrow_to(rows.clone(), &mut Context::new(&Plan::unit(), self.limits));
        }
        frame
    }

    /// Some columns of a frame that has no steps, in the order of its rows.
    pub fn settled(&self, frame: Frame, columns: &Columns) -> Result<Table> {
        frame.settle(columns, &mut Context::new(&Plan::unit(), self.limits))
    }
}

/// What lies below the filter that a plan ends in, and its conditions. Without one, the plan and none.
fn last_filter(plan: &Plan) -> (&Plan, &[Expr]) {
    match plan {
        Plan::Keep { input, .. } => last_filter(input),
        Plan::Filter { input, conditions } => (input, conditions),
        _ => (plan, &[]),
    }
}

impl Computed {
    /// Frames that have just these columns.
    pub fn new(frames: Vec<Frame>, columns: &[Column]) -> Computed {
        Computed { frames: frames.into(), columns: columns.into() }
    }
}

/// Numbers, packed as a column of type `bigint`.
pub fn numbers(values: &[u32]) -> StoredColumn {
    StoredColumn::new(Type::Int8, pack_codes(values))
}

impl Table {
    /// A column that holds the numbers of rows.
    pub fn numbers(&self, column: Column) -> ScalarBuffer<u32> {
        crate::frame::row_numbers(self, column)
    }

    /// Its rows in the order of these keys. Rows that tie keep their order.
    pub fn order(&self, keys: &[SortKey]) -> Result<Vec<u32>> {
        let ordinals = keys.iter().map(|key| self.ordinals(key)).collect::<Result<Vec<_>>>()?;
        Ok(sort::order(self.rows, &ordinals))
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        let nested = self.dimensions.iter().map(|own| size_of_val(&own.codes[..]) + own.table.size_bytes());
        self.columns.iter().map(|(_, vector)| vector.size_bytes()).chain(nested).sum()
    }
}
