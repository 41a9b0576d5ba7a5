//! Semi-join reduction: restricting one side of a live join to the keys that the other side can have.
//!
//! In `orders WHERE <one quarter> AND EXISTS (lineitem …)`, a class on `lineitem` keeps the join from being made in
//! advance. But if no scenario changes the keys, then the lines of all other orders will never find a partner, and need
//! not be stored. Where scenarios do decide the keys, and those are few and cheap to find, they are found first, so that
//! an aggregate on the other side sums up only the groups that will be used.

use algebra::{Fresh, JoinKey, JoinKind, Plan, Source, estimate_rows, join_keys};
use exact::{Column, Expr, Function, Result};

use super::Splitter;
use crate::build::substituted;
use crate::estimate::Estimates;
use crate::levels::is_aggregate;
use crate::passing::sources_of;

/// By how much the keys must be expected to shrink.
const STORED_GAIN: f64 = 4.0;
const LIVE_GAIN: f64 = 16.0;

/// One side of a key: a column, or a cast of it.
struct Side {
    column: Column,
    value: Expr,
}

/// Rows among which is every value that a side of a key can take.
struct Keys {
    plan: Plan,
    column: Column,
}

impl Splitter<'_> {
    /// The same rows, from a plan whose fixed subplans are already as large as can be.
    pub(super) fn reduce(&mut self, plan: Plan) -> Result<Plan> {
        if self.is_fixed(&plan) {
            return Ok(plan);
        }
        let mut plan = plan.map_inputs(|input| self.reduce(input))?;
        let Plan::Join { kind, left, right, on } = &mut plan else { return Ok(plan) };
        if *kind == JoinKind::Full {
            return Ok(plan);
        }
        for JoinKey { left: ours, right: theirs, nulls_equal } in join_keys(on, &left.columns()).0 {
            let (Some(ours), Some(theirs), false) = (Side::of(ours), Side::of(theirs), nulls_equal) else { continue };
            let drops_unmatched = matches!(kind, JoinKind::Inner | JoinKind::Semi);
            if !self.reduce_side((right, &theirs), (left, &ours))? && drops_unmatched {
                self.reduce_side((left, &ours), (right, &theirs))?;
            }
        }
        Ok(plan)
    }

    /// Tells whether it was worth doing.
    fn reduce_side(&mut self, (plan, side): (&mut Plan, &Side), (other, by): (&mut Plan, &Side)) -> Result<bool> {
        let can_grow = plan.contains(&is_aggregate) && !plan.contains(&is_semi_join);
        let Some((leaf, column)) = self.leaf(plan, side.column) else { return Ok(false) };
        let values = self.distinct(leaf, column);
        let stored = self.leaf(other, by.column).map(|(plan, column)| self.defined(plan, column));
        let is_few = |keys: &Keys, gain| {
            self.distinct(&keys.plan, keys.column) * gain <= values
                && !keys.plan.contains(&|node| matches!(node, Plan::Limit { .. }))
        };
        if let Some(keys) = stored.filter(|keys| is_few(keys, STORED_GAIN)) {
            let Keys { plan: mut rows, column } = self.defined(leaf, column);
            match self.new_terms(leaf) {
                Some(id) => {
                    let mut fresh = Fresh::after([&rows]);
                    keys.reduce(&mut rows, column, (side, by), &mut fresh)?;
                    self.registry.redefine(id, rows, self.cut.declaration)?;
                }
                None => keys.reduce(leaf, column, (side, by), &mut self.fresh)?,
            }
            return Ok(true);
        }
        let live = Keys { plan: other.clone(), column: by.column };
        let is_cheap = self.rows_read(other) * LIVE_GAIN <= self.rows_read(leaf);
        let is_worthwhile = can_grow && is_cheap && is_few(&live, LIVE_GAIN) && !self.reads_new_terms(other);
        if is_worthwhile {
            live.filter(leaf, column, (side, by), &mut self.fresh)?;
        }
        Ok(is_worthwhile)
    }

    /// The fixed subplan or the new terms that a column comes from unchanged.
    fn leaf<'p>(&self, plan: &'p mut Plan, column: Column) -> Option<(&'p mut Plan, Column)> {
        if self.is_fixed(plan) || self.new_terms(plan).is_some() {
            return Some((plan, column));
        }
        let (input, column) = below(plan, column)?;
        self.leaf(plan.inputs_mut().remove(input), column)
    }

    fn new_terms(&self, plan: &Plan) -> Option<u32> {
        if let Plan::Scan { source: Source::Terms(id), .. } = plan { (*id >= self.first).then_some(*id) } else { None }
    }

    /// Those may yet be reduced, on the understanding that they have one reader.
    fn reads_new_terms(&self, plan: &Plan) -> bool {
        plan.contains(&|node| self.new_terms(node).is_some())
    }

    /// A leaf as a fixed plan.
    fn defined(&self, leaf: &Plan, column: Column) -> Keys {
        let (Some(id), Plan::Scan { columns, .. }) = (self.new_terms(leaf), leaf) else {
            return Keys { plan: leaf.clone(), column };
        };
        let (position, _) = columns.iter().find(|(_, own)| *own == column).expect("the scan has the column");
        let plan = self.registry.get(id).definition.clone();
        Keys { column: plan.columns()[*position], plan }
    }

    fn distinct(&self, plan: &Plan, column: Column) -> f64 {
        Estimates::of(plan, self.registry).column(column).distinct.min(estimate_rows(plan, &self.registry.sources))
    }

    /// How many terms a scenario will read for the plan.
    fn rows_read(&self, plan: &Plan) -> f64 {
        match plan.inputs() {
            inputs if inputs.is_empty() || self.is_fixed(plan) => estimate_rows(plan, &self.registry.sources),
            inputs => inputs.into_iter().map(|input| self.rows_read(input)).sum(),
        }
    }
}

impl Side {
    fn of(value: Expr) -> Option<Side> {
        let column = match (&value, value.args()) {
            (Expr::Column(column), _) | (Expr::Call { function: Function::Cast, .. }, [Expr::Column(column)]) => {
                *column
            }
            _ => return None,
        };
        (!value.can_fail()).then_some(Side { column, value })
    }

    fn over(&self, column: Column) -> Expr {
        substituted(&self.value, &self.column.into(), &column.into())
    }
}

impl Keys {
    /// Filters a fixed plan as far down as can be, which spares it the work on the other rows.
    fn reduce(&self, plan: &mut Plan, column: Column, sides: (&Side, &Side), fresh: &mut Fresh) -> Result<()> {
        match below(plan, column) {
            Some((input, column)) => self.reduce(plan.inputs_mut().remove(input), column, sides, fresh),
            None => self.filter(plan, column, sides, fresh),
        }
    }

    fn filter(&self, plan: &mut Plan, column: Column, (side, by): (&Side, &Side), fresh: &mut Fresh) -> Result<()> {
        let keys = self.plan.clone().keep(vec![self.column]).renumbered(fresh);
        let equal = Expr::call(Function::Equal, vec![side.over(column), by.over(keys.columns()[0])])?;
        *plan = plan.take().join(JoinKind::Semi, keys, vec![equal]);
        Ok(())
    }
}

fn is_semi_join(plan: &Plan) -> bool {
    matches!(plan, Plan::Join { kind: JoinKind::Semi, .. })
}

/// The one input, and the column in it, whose values the operator only passes on.
fn below(plan: &Plan, column: Column) -> Option<(usize, Column)> {
    if let [only] = sources_of(plan, column)?[..] { Some(only) } else { None }
}
