//! How the two sides of a join meet: the right one as a table, and the left one frame by frame.

use algebra::{JoinKind, Plan, join_keys};
use exact::{Expr, Result};

use super::{PRODUCT_ROWS_MAX, Run, Sink, within};
use crate::aggregate::Unrolling;
use crate::context::Context;
use crate::frame::Frame;
use crate::join::{Extremes, Join};
use crate::table::{Columns, Table};

/// The most rows of a product's small side that are taken as constants, since each takes a frame through the rest of
/// the plan.
const CONSTANT_ROWS_MAX: usize = 8;

impl Run<'_> {
    pub(super) fn join(
        &mut self,
        kind: JoinKind,
        (left, right): (&Plan, &Plan),
        on: &[Expr],
        (needed, extremes, unrolling): (&Columns, &Extremes, Option<&Unrolling>),
        sink: Sink,
    ) -> Result<()> {
        let (keys, rest) = join_keys(on, &left.columns());
        let with = |exprs: &[Expr]| needed.iter().copied().chain(exprs.iter().flat_map(Expr::columns)).collect();
        let (read, kept): (Columns, Columns) = (with(on), with(&rest));
        let table = self.table(right, &within(&read, right))?;
        let gives_nothing = table.rows == 0 && matches!(kind, JoinKind::Inner | JoinKind::Semi);
        if gives_nothing && !on.iter().any(Expr::can_fail) && !left.contains(&can_fail) {
            return sink(Table::concat(vec![], needed).into(), &mut self.context);
        }
        if kind == JoinKind::Inner && keys.is_empty() && (table.rows == 1 || (on.is_empty() && table.rows > 0)) {
            return self.product(left, &table, &read, &mut |mut frame, context| {
                on.iter().for_each(|condition| frame.filter(condition, context));
                sink(frame, context)
            });
        }
        let join =
            Join::new(kind, (&keys, &rest), (within(&kept, left), within(&kept, right)), table)?.for_only(extremes);
        let mut apply = |frame, context: &mut Context| join.apply(frame, unrolling, context, sink);
        match kind {
            // Which right rows have no partner can be told only from all left rows together.
            JoinKind::Full => apply(self.table(left, &within(&read, left))?.into(), &mut self.context),
            _ => self.frames(left, &within(&read, left), &mut apply),
        }
    }

    /// Pairs all rows with each of some others, and lists no pairs. The values of a few are constants.
    fn product(&mut self, many: &Plan, few: &Table, needed: &Columns, sink: Sink) -> Result<()> {
        let own = within(needed, many);
        let others: Vec<_> = needed.difference(&own).map(|column| (*column, few.vector(*column))).collect();
        let pair = |mut frame: Frame, row: usize, context: &mut Context, sink: Sink| {
            for (column, values) in &others {
                frame.extend(*column, &Expr::Literal(values.value(row), column.ty), context);
            }
            context.trace.constant_partners += 1;
            sink(frame, context)
        };
        self.frames(many, &own, &mut |frame, context| {
            if few.rows == 1 {
                return pair(frame, 0, context, sink);
            }
            if frame.is_stored && few.rows <= context.thresholds().shrink(CONSTANT_ROWS_MAX) {
                // Steps would run again for each copy. Without any, the terms stay as they lie, in their runs.
                let frame = if frame.has_steps() { frame.settle(&own, context)?.into() } else { frame };
                return (0..few.rows).try_for_each(|row| pair(frame.clone(), row, context, sink));
            }
            let table = frame.settle(&own, context)?;
            if table.rows == 0 || few.rows == 2 {
                return (0..few.rows.min(2)).try_for_each(|row| pair(table.clone().into(), row, context, sink));
            }
            let step = (PRODUCT_ROWS_MAX / few.rows).max(1);
            (0..table.rows).step_by(step).try_for_each(|start| {
                let rows = Vec::from_iter(start as u32..table.rows.min(start + step) as u32);
                let some = if rows.len() == table.rows { table.clone() } else { table.take(&rows) };
                sink(Frame::product(some, few.clone()), context)
            })
        })
    }
}

/// A limit, a series and a window may refuse the values of expressions that do not fail themselves.
fn can_fail(operator: &Plan) -> bool {
    matches!(operator, Plan::Limit { .. } | Plan::Series { .. } | Plan::Window { .. } | Plan::Recursion { .. })
        || operator.exprs().into_iter().any(Expr::can_fail)
}
