//! The change in a plan's rows, as a Z-set: rows that the scenario adds, and rows that it takes away.
//!
//! A changed row is there twice, as it is now and as it was. Finding the changed terms is most of the work, so it is done
//! once: each is doubled, and the statements act on only one of the two copies. Where a change reaches an operator on
//! two ways, `L′ ⋈ R′ − L ⋈ R` is `ΔL ⋈ R′ + L ⋈ ΔR`.

use std::collections::BTreeSet;

use algebra::{JoinKind, Plan, Vary};
use exact::{Column, Expr, Result};

use super::Corrector;
use super::runs::equal_columns;
use crate::build::name;
use crate::classes::Line;

/// What a changed term costs, in terms of a scan: it is picked out, and then evaluated twice.
const PICKED_TERM_COST: f64 = 3.0;

/// A part of the change in a plan's rows.
pub(super) struct Delta {
    /// Has that plan's columns, and one more that is true in the rows as they are now.
    pub rows: Plan,
    /// That column's value, if it is the same in all rows.
    pub adds: Option<bool>,
    /// The conditions by which its terms were picked.
    pub picked: Vec<Expr>,
    /// An estimate of its cost, as a share of that plan's.
    pub share: f64,
}

impl Delta {
    /// Rows that are all added, or all taken away.
    fn whole(rows: Plan, is_now: Column, adds: bool, share: f64) -> Delta {
        Delta { rows: rows.extend(is_now, adds.into()), adds: Some(adds), picked: vec![], share }
    }
}

impl Corrector<'_> {
    /// The parts of the change in an expanded plan's rows. None if that takes recomputing all of them.
    pub(super) fn delta(&mut self, plan: &Plan, is_now: Column) -> Result<Option<Vec<Delta>>> {
        if !self.acts_in(plan) {
            return Ok(Some(vec![]));
        }
        let mut parts = vec![];
        match plan {
            Plan::Scan { source, columns } if let Some(change) = self.changes.get(source) => {
                for (source, adds) in [(&change.added, true), (&change.removed, false)] {
                    let rows = source.clone().map(|source| Plan::Scan { source, columns: columns.clone() });
                    parts.extend(rows.map(|rows| Delta::whole(rows, is_now, adds, 0.0)));
                }
            }
            Plan::Scan { .. } => {
                parts.push(Delta::whole(plan.clone(), is_now, true, 0.0));
            }
            Plan::Vary { input, vary } if self.acts_at(plan) => parts.push(self.doubled(input, vary, is_now)),
            Plan::Join { kind: JoinKind::Full, .. } | Plan::Sort { .. } | Plan::Limit { .. } => return Ok(None),
            // Where every row keeps its partners, those without one do not change.
            Plan::Join { kind: JoinKind::Left, left, right, on }
                if self.acts_in(right) && self.altered(right).is_some_and(|altered| !reads_any(on, &altered)) =>
            {
                let partnered = self.as_before(left).join(JoinKind::Inner, (**right).clone(), on.clone());
                let Some(own) = self.delta(&partnered, is_now)? else { return Ok(None) };
                parts.extend(own);
            }
            Plan::Join { kind, left, right, on } if *kind != JoinKind::Inner && self.acts_in(right) => {
                let keys = Vec::from_iter(equal_columns(left, on).into_iter().map(|(ours, _)| ours));
                let by_partners = self.as_before(left).join(*kind, (**right).clone(), on.clone());
                let Some(runs) = self.recomputed_runs(&by_partners, &keys, is_now)? else { return Ok(None) };
                parts.extend(runs);
            }
            Plan::Aggregate { additive: true, .. } => {}
            Plan::Aggregate { keys, .. } => return self.recomputed_runs(plan, keys, is_now),
            Plan::Window { window, .. } => return self.recomputed_runs(plan, &window.partition, is_now),
            _ => {}
        }
        let is_linear_in = |index| index == 0 || !matches!(plan, Plan::Join { kind, .. } if *kind != JoinKind::Inner);
        for (index, input) in plan.inputs().into_iter().enumerate().filter(|(index, _)| is_linear_in(*index)) {
            let Some(own) = self.delta(input, is_now)? else { return Ok(None) };
            parts.extend(own.into_iter().map(|part| Delta { rows: self.over(plan, index, part.rows, is_now), ..part }));
        }
        Ok(Some(parts))
    }

    /// The columns that may get other values, if the plan is sure to keep all its rows and to gain none.
    fn altered(&self, plan: &Plan) -> Option<BTreeSet<Column>> {
        if !self.acts_in(plan) {
            return Some(BTreeSet::new());
        }
        let mut altered = BTreeSet::new();
        for input in plan.inputs() {
            altered.extend(self.altered(input)?);
        }
        let reads_altered = !plan.reads().is_disjoint(&altered);
        match plan {
            Plan::Keep { .. } => {}
            Plan::Extend { column, .. } => altered.extend(reads_altered.then_some(*column)),
            Plan::Vary { vary, .. } if !vary.deletes => altered.extend(plan.defines()),
            Plan::Filter { .. } | Plan::Join { .. } if !reads_altered => {}
            _ => return None,
        }
        Some(altered)
    }

    /// A linear operator over the change in one of its inputs.
    fn over(&self, operator: &Plan, index: usize, change: Plan, is_now: Column) -> Plan {
        let mut operator = operator.clone();
        match &mut operator {
            Plan::Union { inputs, columns } => {
                let names = columns.iter().zip(inputs[index].columns());
                return names.fold(change, |rows, (column, own)| rows.extend(*column, own.into()));
            }
            Plan::Keep { columns, .. } | Plan::Aggregate { keys: columns, .. } => columns.push(is_now),
            Plan::Join { left, .. } if index == 1 => **left = self.as_before(left),
            _ => {}
        }
        *operator.inputs_mut().remove(index) = change;
        operator
    }

    /// The picked rows, each twice. The classes that are corrected for act only on the copy that `is_now`.
    fn doubled(&mut self, input: &Plan, vary: &Vary, is_now: Column) -> Delta {
        let conditions = self.picked(vary);
        let share = PICKED_TERM_COST * self.share_passing(input, &conditions);
        // Both ends of a range have to be in one condition, for its terms to be found without a scan.
        let by_columns = conditions.chunk_by(|a, b| a.columns() == b.columns());
        let picked = Vec::from_iter(by_columns.map(|alike| Expr::all(alike.to_vec())));

        let copies = Plan::Values { columns: vec![is_now], rows: vec![vec![true.into()], vec![false.into()]] };
        let mut rows = self.as_before(input).filter(picked.clone()).join(JoinKind::Inner, copies, vec![]);
        let mut vary = vary.clone();
        for (_, scope) in vary.classes.iter_mut().filter(|(class, _)| self.few.contains(&Line::Edit(*class))) {
            let within = Expr::all(scope.iter().chain([&is_now]).copied().map(Expr::from));
            *scope = Some(name(&mut rows, within, &mut self.fresh));
        }
        Delta { rows: Plan::Vary { input: Box::new(rows), vary }, adds: None, picked, share }
    }

    /// The changed runs by one of these keys, as they are now and as they were.
    fn recomputed_runs(&mut self, plan: &Plan, keys: &[Column], is_now: Column) -> Result<Option<Vec<Delta>>> {
        let Some((key, changed)) = self.fewest_changed_runs(plan, keys)? else { return Ok(None) };
        let versions = [(plan.clone(), true), (self.as_before(plan), false)].map(|(mut rows, version)| {
            self.restrict(&mut rows, key, &changed);
            Delta::whole(rows, is_now, version, changed.share)
        });
        Ok(Some(versions.into()))
    }
}

fn reads_any(conditions: &[Expr], columns: &BTreeSet<Column>) -> bool {
    conditions.iter().any(|condition| !condition.columns().is_disjoint(columns))
}
