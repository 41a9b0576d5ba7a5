//! What in a plan can raise an error.
//!
//! A column that nothing reads is pruned, and its errors go with it. So a rewrite that stops reading a column, as
//! `count(a * q)` may if `q` is never NULL, must first ask whether computing `q` can fail, however far below that happens.
//!
//! The matches here name every operator, and a column that has not been shown to be safe can fail.

use exact::{Aggregate, Columns, Expr, Fold, OrderedSet, WindowFunction};

use crate::{JoinKind, Plan};

impl Plan {
    /// Whether any of its operators can fail on some row.
    pub fn can_fail(&self) -> bool {
        self.contains(&|node| node.operator_can_fail(&Expr::can_fail))
    }

    /// Whether it has a sum that can leave its type's range.
    pub fn can_overflow(&self) -> bool {
        self.contains(&|node| {
            matches!(node, Plan::Aggregate { aggregates, .. } if aggregates.iter().any(|(_, it)| can_overflow(it)))
        })
    }

    /// Whether the top operator has an expression that `fails`, or rejects some step, count or fraction that a row gives it.
    pub fn operator_can_fail(&self, fails: &dyn Fn(&Expr) -> bool) -> bool {
        use OrderedSet::{PercentileCont, PercentileDisc};
        let is_open = |argument: &Expr| !argument.columns().is_empty();
        let rejects_some_arguments = match self {
            Plan::Recursion { recursion, .. } => recursion.step.contains(&|node| node.operator_can_fail(fails)),
            Plan::Series { series, .. } => is_open(&series.step),
            Plan::Window { window, .. } => window.calls.iter().any(|(_, call)| match call.function {
                WindowFunction::Ntile => is_open(&call.arguments[0]),
                WindowFunction::NthValue | WindowFunction::OrderedSet(PercentileCont | PercentileDisc) => {
                    is_open(&call.arguments[1])
                }
                _ => false,
            }),
            Plan::Scan { .. }
            | Plan::Values { .. }
            | Plan::Filter { .. }
            | Plan::Extend { .. }
            | Plan::Keep { .. }
            | Plan::Join { .. }
            | Plan::Aggregate { .. }
            | Plan::Union { .. }
            | Plan::Sort { .. }
            | Plan::Limit { .. }
            | Plan::Vary { .. } => false,
        };
        rejects_some_arguments || self.exprs().into_iter().any(fails)
    }
}

pub(crate) fn can_overflow(aggregate: &Aggregate) -> bool {
    aggregate.fold == Fold::Sum && !aggregate.ty.is_number()
}

/// The columns of a plan that can be left unread without hiding an error.
#[derive(Default)]
pub struct SafeColumns(Columns);

impl SafeColumns {
    pub fn of(plan: &Plan) -> SafeColumns {
        let mut safe = SafeColumns::default();
        safe.add(plan);
        safe
    }

    /// Whether the expression can fail, or the computation of a column that it reads.
    pub fn can_fail(&self, expr: &Expr) -> bool {
        expr.can_fail() || !expr.columns().is_subset(&self.0)
    }

    fn add(&mut self, plan: &Plan) {
        plan.inputs().into_iter().for_each(|input| self.add(input));
        let fails = plan.operator_can_fail(&Expr::can_fail) || !plan.reads().is_subset(&self.0);
        let own = plan.defines();
        let is_safe = |place: usize| match plan {
            // It computes all its columns in any case.
            Plan::Scan { .. } | Plan::Recursion { .. } => true,
            Plan::Values { rows, .. } => !rows.iter().any(|row| row[place].can_fail()),
            Plan::Union { inputs, .. } => inputs.iter().all(|input| self.0.contains(&input.columns()[place])),
            Plan::Aggregate { aggregates, .. } => {
                let aggregate = &aggregates[place].1;
                !can_overflow(aggregate) && !self.can_fail(&aggregate.argument)
            }
            Plan::Join { right, .. } => !fails && !right.can_fail(),
            // A scenario's own errors are found when it is admitted, whether or not its values are read.
            Plan::Extend { .. } | Plan::Window { .. } | Plan::Series { .. } | Plan::Vary { .. } => !fails,
            Plan::Filter { .. } | Plan::Keep { .. } | Plan::Sort { .. } | Plan::Limit { .. } => false,
        };
        let safe: Vec<_> = (0..own.len()).filter(|place| is_safe(*place)).map(|place| own[place]).collect();
        self.0.extend(safe);
        // A left join of which nothing is read may be pruned whole.
        if let Plan::Join { kind: JoinKind::Left, right, .. } = plan
            && (fails || right.can_fail())
        {
            right.columns().iter().for_each(|column| _ = self.0.remove(column));
        }
    }
}
