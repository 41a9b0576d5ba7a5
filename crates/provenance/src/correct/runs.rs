//! Finding the runs that a scenario changes, and recomputing only those.
//!
//! A run is the rows with one value in some column, its *key*, and terms lie so that those are mostly together. If no
//! statement sets that column, and every aggregate and window on its way up keeps its values apart, then each run is
//! computed from the terms with that key alone. The keys of the changed runs are found from the changed terms, and a
//! semi-join with them, placed right above the scans, leaves those runs and no others.

use std::collections::BTreeSet;

use algebra::{Fresh, JoinKind, Plan, Source, estimate_rows, join_keys};
use exact::{Column, Expr, Function, Result, Type};

use super::{Corrector, is_unrepeatable};
use crate::build::{name, same};
use crate::estimate::Estimates;
use crate::registry::Registry;

/// A semi-join is worth its own cost on a side of a join that has at least one in so many of the join's terms.
const SIDE_ONE_IN: u64 = 8;
/// Listing the key of a changed run costs as much as recomputing this many rows.
const KEY_COST_ROWS: f64 = 4.0;

/// Some values of a key.
#[derive(Clone, Default)]
pub(super) struct Keys {
    /// Each gives some of them, in its one column.
    plans: Vec<Plan>,
    /// An estimate of their share of all values.
    pub share: f64,
    /// How many more come from inserted rows. What share those are depends on the rows that they are joined to.
    inserted: f64,
}

impl Keys {
    /// The values in a column of these rows.
    pub fn of(rows: Plan, column: Column, share: f64) -> Keys {
        let distinct =
            Plan::Aggregate { input: Box::new(rows), keys: vec![column], aggregates: vec![], additive: true };
        Keys { plans: vec![distinct], share, inserted: 0.0 }
    }

    pub fn union(mut self, other: Keys) -> Keys {
        self.plans.extend(other.plans);
        Keys { plans: self.plans, share: (self.share + other.share).min(1.0), inserted: self.inserted + other.inserted }
    }

    /// A semi-join or an anti-join of rows with these values.
    pub fn join(&self, rows: Plan, kind: JoinKind, key: Column, fresh: &mut Fresh) -> Plan {
        let values = self.values(key.ty, fresh);
        let value = values.columns()[0];
        let on = vec![same(Expr::from(key).cast(value.ty).expect("an integer fits a wider one"), value.into())];
        rows.join(kind, values, on)
    }

    /// The values, some more than once, for a key of this type.
    pub fn values(&self, key_type: Type, fresh: &mut Fresh) -> Plan {
        // Across a join, the values may have come from integers of another width.
        let ty = self.plans.iter().map(|plan| plan.columns()[0].ty).fold(key_type, Type::max);
        let widened = |column: Column| Expr::from(column).cast(ty).expect("an integer fits a wider one");
        let mut inputs = vec![];
        for plan in &self.plans {
            let mut plan = plan.renumbered(fresh);
            let value = widened(plan.columns()[0]);
            let value = name(&mut plan, value, fresh);
            inputs.push(plan.keep(vec![value]));
        }
        match inputs.len() {
            0 => Plan::Values { columns: vec![fresh.column(ty)], rows: vec![] },
            1 => inputs.remove(0),
            _ => Plan::Union { inputs, columns: vec![fresh.column(ty)] },
        }
    }
}

impl Corrector<'_> {
    /// Of these columns, the key by which the smallest share of the plan has to be recomputed, and its changed values.
    pub(super) fn fewest_changed_runs(&mut self, plan: &Plan, columns: &[Column]) -> Result<Option<(Column, Keys)>> {
        let mut found = vec![];
        // A refresh reads stored coefficients, where a scenario's plan has their aggregates. And it can skip files by the
        // range of a key that is computed.
        let (is_refresh, registry) = (!self.changes.is_empty(), self.registry);
        let is_key = |column: &&Column| match is_refresh {
            true => !column.ty.has_synonyms() && !is_unrepeatable(plan) && !registry.is_coefficient(plan, **column),
            false => is_run_key(plan, **column, registry),
        };
        for &column in columns.iter().filter(is_key) {
            found.extend(self.changed_runs(plan, column).map(|keys| (column, keys)));
        }
        Ok(found.into_iter().min_by(|(_, a), (_, b)| a.share.total_cmp(&b.share)))
    }

    /// Values of `key` among which is that of every row which the scenario adds, removes or alters. None if the key
    /// itself may change, or if some operator lets a change spread from one run to others.
    pub(super) fn changed_runs(&mut self, plan: &Plan, key: Column) -> Option<Keys> {
        if !self.acts_in(plan) {
            return Some(Keys::default());
        }
        if !self.changes.is_empty() && sources_of(plan, key).is_none() && is_linear(plan) {
            return self.keys_of_change(plan, key);
        }
        if let Plan::Scan { source, .. } = plan {
            return Some(Keys {
                inserted: self.valuation.rows_inserted(source) as f64,
                ..Keys::of(plan.clone(), key, 0.0)
            });
        }
        let mut changed = Keys::default();
        for (index, column) in sources_of(plan, key)? {
            changed = changed.union(self.changed_runs(plan.inputs()[index], column)?);
        }
        match plan {
            Plan::Vary { input, vary } if self.acts_at(plan) => {
                let conditions = self.picked(vary);
                let read = conditions.iter().flat_map(Expr::columns);
                let share = self.share_passing(input, &conditions) * self.picks_a_run(input, read, key);
                Some(changed.union(Keys::of(self.as_before(input).filter(conditions), key, share)))
            }
            Plan::Join { left, right, on, .. } => {
                let (own, other) = if left.columns().contains(&key) { (left, right) } else { (right, left) };
                Some(changed.union(self.runs_with_changed_partners(own, other, on, key)?))
            }
            _ => Some(changed),
        }
    }

    /// The values in the rows that a real change adds or removes.
    fn keys_of_change(&mut self, plan: &Plan, key: Column) -> Option<Keys> {
        let distinct = |plan: &Plan| {
            Estimates::of(plan, self.registry).column(key).distinct.min(estimate_rows(plan, &self.registry.sources))
        };
        let cost_a_value = 1.0 / distinct(plan) + KEY_COST_ROWS / estimate_rows(plan, &self.registry.sources);
        let mut changed = Keys::default();
        let is_now = self.fresh.column(Type::Bool);
        for part in self.delta(plan, is_now).ok()?? {
            let share = distinct(&part.rows) * cost_a_value;
            changed = changed.union(Keys::of(part.rows, key, share));
        }
        Some(changed)
    }

    /// The runs of one side of a join whose partners on the other side change.
    fn runs_with_changed_partners(&mut self, own: &Plan, other: &Plan, on: &[Expr], key: Column) -> Option<Keys> {
        if !self.acts_in(other) {
            return Some(Keys::default());
        }
        let mut pairs = equal_columns(own, on);
        pairs.sort_by_key(|(ours, _)| *ours != key);
        let (ours, partners) =
            pairs.into_iter().find_map(|(ours, theirs)| Some((ours, self.changed_runs(other, theirs)?)))?;
        let inserted_share = partners.inserted / Estimates::of(own, self.registry).column(ours).distinct;
        let share = ((partners.share + inserted_share) * self.picks_a_run(own, [ours], key)).min(1.0);
        if ours == key {
            return Some(Keys { share, inserted: 0.0, ..partners });
        }
        let mut rows = self.as_before(own);
        self.restrict(&mut rows, ours, &partners);
        Some(Keys::of(rows, key, share))
    }

    /// How many things a run has among which a condition on these columns picks, and so how much likelier it is to change.
    fn picks_a_run(&self, rows: &Plan, read: impl IntoIterator<Item = Column>, key: Column) -> f64 {
        let estimates = Estimates::of(rows, self.registry);
        let terms = self.registry.rows_scanned(rows) as f64;
        let read: BTreeSet<Column> = read.into_iter().filter(|column| *column != key).collect();
        let key = estimates.column(key);
        let values = read.into_iter().map(|column| estimates.column(column).values_for_each(key, terms));
        values.product::<f64>().min(terms / key.distinct).max(1.0)
    }

    /// Leaves of the plan only the runs with these keys, among which are all that change.
    pub(super) fn restrict(&mut self, plan: &mut Plan, key: Column, keys: &Keys) {
        match filtered_inputs(plan, key, self.registry) {
            Some(inputs) => inputs
                .into_iter()
                .for_each(|(index, column)| self.restrict(plan.inputs_mut().remove(index), column, keys)),
            // Inserted rows are changes, and so are in those runs.
            None if matches!(plan, Plan::Scan { source: Source::Inserted(_), .. }) && self.acts_at(plan) => {}
            None => *plan = keys.join(plan.take(), JoinKind::Semi, key, &mut self.fresh),
        }
    }
}

/// Whether it has no keyed operator, so that its change is found without looking for runs.
fn is_linear(plan: &Plan) -> bool {
    !plan.contains(&|node| matches!(node, Plan::Aggregate { additive: false, .. } | Plan::Window { .. }))
}

/// Whether a semi-join on the column would spare the work on most of the plan's terms. It does if it reaches their scans,
/// or the other side of a product with them.
pub(super) fn is_run_key(plan: &Plan, column: Column, registry: &Registry) -> bool {
    fn terms_reached(plan: &Plan, key: Column, registry: &Registry) -> u64 {
        match filtered_inputs(plan, key, registry) {
            Some(_) if matches!(plan, Plan::Join { kind: JoinKind::Inner, on, .. } if on.is_empty()) => {
                registry.terms_read(plan)
            }
            Some(inputs) => {
                inputs.into_iter().map(|(index, key)| terms_reached(plan.inputs()[index], key, registry)).sum()
            }
            None if plan.inputs().is_empty() => registry.terms_read(plan),
            None => 0,
        }
    }
    !column.ty.has_synonyms()
        && !is_unrepeatable(plan)
        && terms_reached(plan, column, registry) >= registry.terms_read(plan) / 2
}

/// The inputs, by their places, from which an operator passes a column on unchanged, and the column in each. Its rows with
/// one value there depend on those inputs' rows with that value, and on no others of theirs.
pub(crate) fn sources_of(plan: &Plan, column: Column) -> Option<Vec<(usize, Column)>> {
    Some(match plan {
        Plan::Extend { column: own, value: Expr::Column(same), .. } if *own == column => vec![(0, *same)],
        Plan::Union { inputs, columns } => {
            let position = columns.iter().position(|own| *own == column)?;
            inputs.iter().map(|input| input.columns()[position]).enumerate().collect()
        }
        _ if plan.defines().contains(&column) => return None,
        Plan::Filter { .. } | Plan::Extend { .. } | Plan::Keep { .. } | Plan::Vary { .. } => vec![(0, column)],
        Plan::Aggregate { .. } | Plan::Series { .. } => vec![(0, column)],
        Plan::Window { window, .. } if window.partition.contains(&column) => vec![(0, column)],
        Plan::Join { kind: JoinKind::Full, .. } => return None,
        Plan::Join { left, .. } if left.columns().contains(&column) => vec![(0, column)],
        Plan::Join { kind: JoinKind::Inner, .. } => vec![(1, column)],
        _ => return None,
    })
}

/// The inputs to filter in order to filter an operator's rows by a column. Of a join, the large sides that have its value.
fn filtered_inputs(plan: &Plan, key: Column, registry: &Registry) -> Option<Vec<(usize, Column)>> {
    let mut inputs = sources_of(plan, key)?;
    if let (Plan::Join { kind, on, .. }, &[(own, _)]) = (plan, &inputs[..])
        && let Some((_, twin)) = equal_columns(plan.inputs()[own], on).into_iter().find(|(ours, _)| *ours == key)
    {
        let is_large =
            |side: usize| registry.terms_read(plan.inputs()[side]) >= registry.terms_read(plan) / SIDE_ONE_IN;
        if is_large(1 - own) {
            inputs.retain(|_| is_large(own) || *kind != JoinKind::Inner);
            inputs.push((1 - own, twin));
        }
    }
    Some(inputs)
}

/// The columns of one side that a join's conditions set equal to the other side's, each with that one.
pub(super) fn equal_columns(side: &Plan, on: &[Expr]) -> Vec<(Column, Column)> {
    let (keys, _) = join_keys(on, &side.columns());
    let plain = |key: &Expr| match (key, key.args()) {
        (Expr::Column(column), _) => Some(*column),
        (Expr::Call { function: Function::Cast, ty, .. }, [Expr::Column(column)]) => {
            (column.ty.is_integer() && ty.is_integer() && column.ty <= *ty).then_some(*column)
        }
        _ => None,
    };
    keys.iter().filter_map(|key| plain(&key.left).zip(plain(&key.right))).collect()
}
