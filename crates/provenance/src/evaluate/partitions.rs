//! Windows, and aggregates that keep no totals.
//!
//! Such an operator works on each partition by itself. So those in which some row has changed are computed twice, as they
//! were and as they are, and the others not at all.

use algebra::Plan;
use exact::{Column, Expr, Result, Vector};

use super::change::{Change, Delta};
use super::graph::Node;
use super::join::LISTED_ROWS_MAX;
use super::restrict::{Listed, restricted};
use super::{Evaluator, Purpose};

impl Evaluator<'_> {
    /// The change in the operator's rows, which are those of `node` and take so much `work` to compute in full.
    pub(super) async fn changed_partitions(
        &mut self,
        operator: &Plan,
        input: &Node,
        node: &Node,
        work: f64,
    ) -> Result<Change> {
        let Change::Some(delta) = &input.change else { return Ok(input.change.clone()) };
        let keys = keys(operator);
        let mut bounds = delta.bounds.on(keys);
        let within_bounds = self.meter.size(&restricted(node.now.clone(), bounds.clone())).work;
        if bounds.is_empty() || !self.meter.is_small_part(within_bounds, work) {
            bounds = self.keys_of(delta, keys, within_bounds).await?.into_iter().chain(bounds).collect();
        }
        Ok(node.changed_within(bounds))
    }

    /// Lists of the values that the changed rows have for some keys, if those cost little beside the work `at_stake`.
    pub(super) async fn keys_of(&mut self, delta: &Delta, keys: &[Column], at_stake: f64) -> Result<Vec<Expr>> {
        let size = self.meter.total(delta.parts().map(|(part, _)| part));
        let Some((keys, rows)) = self.meter.telling_keys(keys, size, &delta.bounds) else { return Ok(vec![]) };
        if !self.meter.is_worth_listing(size.with_rows(rows), at_stake) {
            return Ok(vec![]);
        }
        let changed = self.together(delta.parts().map(|(part, _)| part.clone()).collect(), &keys);
        let found = self.run(changed.aggregate(keys.clone(), vec![]), LISTED_ROWS_MAX, Purpose::FindPartitions).await?;
        Ok(self.lists(keys.into_iter().zip(found.iter().flat_map(|rows| &rows.columns))))
    }

    /// Conditions that each key has one of these values, as far as that leaves any out.
    pub(super) fn lists<'v>(&self, values: impl Iterator<Item = (Column, &'v Vector)>) -> Vec<Expr> {
        let lists = values.map(|(key, values)| (Expr::from(key), Listed::of(values, true)));
        let lists = self.meter.telling(lists.collect(), |(key, listed)| (key.clone(), listed.count()));
        lists.iter().map(|(key, listed)| listed.has(key)).collect()
    }
}

/// Those of an aggregate's groups, or of a window's partitions.
pub(super) fn keys(operator: &Plan) -> &[Column] {
    match operator {
        Plan::Aggregate { keys, .. } => keys,
        Plan::Window { window, .. } => &window.partition,
        _ => &[],
    }
}
