//! Totals by the columns that a change picks its rows by, so that the removed rows need not be read.
//!
//! `UPDATE parcels SET litres = litres * 0.9 WHERE wrapping = 'carton'` has every carton summed up twice, as it was and as it
//! is. But what the cartons came to is the same for every such scenario. So the totals are kept once more, in *slices* by
//! `wrapping`, and the slices within the change's bounds are subtracted whole.

use algebra::Plan;
use exact::{Aggregate, Column, Expr, Result};
use itertools::Itertools;

use super::change::Delta;
use super::graph::Node;
use super::totals::{Totals, merge};
use super::{Evaluator, Keeping};

/// Conditions that all changed rows meet, and those of their columns that are not among the totals' keys.
pub(super) struct Slicing {
    pub bounds: Vec<Expr>,
    pub by: Vec<Column>,
}

impl Evaluator<'_> {
    /// The narrowest bounds that leave few enough slices, and the work of reading those.
    pub(super) fn slicing(&self, totals: &Totals, input: &Node, delta: &Delta) -> Option<(Slicing, f64)> {
        let (mut columns, now) = (input.before.columns(), input.now.columns());
        columns.retain(|column| now.contains(column) && !delta.removed.is_empty());
        loop {
            let bounds = delta.bounds.on(&columns);
            let by = bounds.iter().flat_map(Expr::columns).filter(|column| !totals.keys.contains(column));
            let by = by.sorted().dedup().collect_vec();
            let finest = *by.iter().max_by_key(|column| self.meter.groups(&[**column]) as u64)?;
            if let Some(work) = self.meter.work_of_slices(totals, &by, &input.before) {
                return Some((Slicing { bounds, by }, work));
            }
            columns.retain(|column| *column != finest);
        }
    }

    /// These `measures` of the rows that were within the bounds, by all the totals' keys. None if the slices are not kept.
    pub(super) async fn sliced(
        &mut self,
        totals: &Totals,
        measures: Vec<(Column, Aggregate)>,
        before: &Plan,
        Slicing { bounds, by }: &Slicing,
    ) -> Result<Option<Plan>> {
        let mut slices = totals.clone();
        slices.keys.extend(by);
        slices.measures = measures;
        let plan = self.summed(&slices, before.clone(), false)?;
        let Some(kept) = self.keep_as(plan, Keeping::Slices).await? else { return Ok(None) };
        if !self.meter.is_far_fewer(kept.rows as f64, before) {
            return Ok(None);
        }
        let partials = slices.measures.iter().map(|(column, _)| self.fresh.column(column.ty)).collect_vec();
        let merges =
            slices.measures.iter().zip(&partials).map(|((column, own), partial)| (*column, merge(own, *partial)));
        let within = kept.scan(&[&slices.all_keys()[..], &partials].concat()).filter(bounds.clone());
        Ok(Some(within.aggregate(totals.all_keys(), merges.collect())))
    }
}
