//! Giving aggregates that need different keys their own terms.
//!
//! An aggregate's opaque factors and variables join the key of every term, and so multiply the terms that the others
//! need. With `count(DISTINCT customer)` beside `sum(round(minutes * rate, 2))` there is a term for each customer and
//! length of call. Apart, the count is fixed, and the sum has a term for each plan and length: a sum, and not a product.
//!
//! So each *family* of aggregates gets a copy of the input, and their results are merged by the groups' keys.

use algebra::{Plan, prune};
use exact::{Aggregate, Column, Expr, Result};
use itertools::Itertools;

use super::Splitter;
use super::distribute::Distributor;
use super::fold::is_distributive;
use super::region::{Action, Nature, Region};
use super::subtotals::drop_idle_keys;
use crate::estimate::Estimates;
use crate::repeatable::is_repeatable;

/// Fewer terms are read in less time than a further aggregate takes.
const TERMS_MIN: u64 = 20_000;
/// By how much the families together must have fewer terms.
const APART_GAIN: f64 = 2.0;
/// A key of subtotals with fewer values costs the sums little.
const IDLE_VALUES_MIN: u64 = 200;
/// Finding families takes time by the square of this.
const AGGREGATES_MAX: usize = 24;
/// A term costs so many times as much under `DISTINCT`s of several values, whose combinations all have to meet on one node.
const SEVERAL_DISTINCT_COST: f64 = 16.0;

type Family = Vec<(Column, Aggregate)>;

impl Splitter<'_> {
    /// An aggregate that is not additive, with each family folded by itself.
    pub(super) fn in_families(&mut self, input: Plan, keys: Vec<Column>, aggregates: Family) -> Result<Plan> {
        let Some(families) = self.families(&input, &keys, &aggregates)? else {
            return Region::of(input, true, self)?.aggregate(keys, aggregates, false, self);
        };
        let mut inputs = vec![];
        for family in families {
            let mut own = prune(input.clone().aggregate(keys.clone(), family.clone()));
            if !drop_idle_keys(&mut own).is_empty() {
                own = prune(own);
            }
            let others = aggregates.iter().filter(|aggregate| !family.contains(aggregate));
            let padded = others.fold(own, |plan, (column, _)| plan.extend(*column, Expr::null(column.ty)));
            let columns = keys.iter().chain(aggregates.iter().map(|(column, _)| column)).copied().collect();
            let copy = padded.keep(columns).renumbered(&mut self.fresh);
            let columns = copy.columns();
            inputs.push(self.separate(copy)?.keep(columns));
        }
        let results = Vec::from_iter(aggregates.iter().map(|(column, _)| self.fresh.column(column.ty)));
        let merge = |((column, aggregate), result): ((Column, Aggregate), &Column)| {
            (column, Aggregate { distinct: false, ..aggregate }.merge((*result).into()))
        };
        let merges = aggregates.into_iter().zip(&results).map(merge).collect();
        Ok(Plan::Union { inputs, columns: [&keys[..], &results].concat() }.aggregate(keys, merges))
    }

    /// None if the aggregates are best left together.
    fn families(&mut self, input: &Plan, keys: &[Column], aggregates: &Family) -> Result<Option<Vec<Family>>> {
        let terms_min = self.cut.thresholds.shrink(TERMS_MIN) as f64;
        // It is 1, unless the thresholds are shrunk.
        let weight = terms_min / TERMS_MIN as f64;
        let gain = APART_GAIN * weight;
        if !(2..=AGGREGATES_MAX).contains(&aggregates.len())
            || (self.registry.rows_scanned(input) as f64) < terms_min
            || !is_repeatable(input)
        {
            return Ok(None);
        }
        let (counts, sums): (Family, Family) = aggregates.iter().cloned().partition(|(_, own)| own.distinct);
        let idle = drop_idle_keys(&mut prune(input.clone().aggregate(keys.to_vec(), sums.clone())));
        let values_min = self.cut.thresholds.shrink(IDLE_VALUES_MIN) as f64;
        let has_many_values =
            |(rows, key): &(Plan, Column)| Estimates::of(rows, self.registry).column(*key).distinct >= values_min;
        if !counts.is_empty() && idle.iter().any(has_many_values) {
            return Ok(Some(vec![counts, sums]));
        }
        let groups = Estimates::of(input, self.registry).combinations(keys.iter().copied()).min(self.rows(input));
        let together = self.terms_for(input, keys, aggregates.clone())?;
        if !together.is_finite() || together < terms_min.max(gain * groups) {
            return Ok(None);
        }
        let mut families: Vec<(Family, f64)> = vec![];
        'next: for aggregate in aggregates {
            let alone = self.terms_for(input, keys, vec![aggregate.clone()])?;
            for (family, terms) in &mut families {
                let joined = Vec::from_iter(family.iter().chain([aggregate]).cloned());
                let joint = self.terms_for(input, keys, joined.clone())?;
                if joint - terms.max(alone) <= weight * (terms.min(alone) + groups) {
                    (*family, *terms) = (joined, joint);
                    continue 'next;
                }
            }
            families.push((vec![aggregate.clone()], alone));
        }
        let apart: f64 = families.iter().map(|(_, terms)| terms + groups).sum();
        let pays = families.len() > 1 && apart * gain <= together + groups;
        Ok(pays.then(|| families.into_iter().map(|(family, _)| family).collect()))
    }

    /// About what a scenario would spend on these aggregates, in ordinary terms. Infinite if others lie below them.
    fn terms_for(&mut self, input: &Plan, keys: &[Column], mut family: Family) -> Result<f64> {
        let mut values = family.iter().filter(|(_, own)| own.distinct).map(|(_, own)| &own.argument);
        let cost = if values.all_equal() { 1.0 } else { SEVERAL_DISTINCT_COST };
        let plan = prune(input.clone().aggregate(keys.to_vec(), family.clone()));
        if self.is_fixed(&plan) {
            return Ok(0.0);
        }
        let mut region = Region::of(plan.inputs()[0].clone(), true, self)?;
        let mut term_keys = region.prepare(keys, &mut family, self);
        let largest = region.largest(self);
        let is_live =
            |plan: &Plan| plan.contains(&|node| matches!(node, Plan::Aggregate { .. }) && !self.is_fixed(node));
        let attached = region.steps.iter().filter_map(|step| match &step.action {
            Action::Attach { right, .. } => Some(right),
            _ => None,
        });
        let read = Vec::from_iter(region.parts.iter().map(|part| &part.plan).chain(attached));
        if region.parts[largest].nature == Nature::Live || read.iter().any(|plan| is_live(plan)) {
            return Ok(f64::INFINITY);
        }
        let unfolded: f64 = read.into_iter().map(|plan| self.rows(plan)).sum();
        if !family.iter().all(|(_, aggregate)| is_distributive(aggregate)) {
            return Ok(unfolded);
        }
        term_keys = Distributor::new(&mut region, largest, term_keys, self).distribute(&family, false)?.keys;
        Ok(unfolded - self.rows(&region.parts[largest].plan) + region.expected_terms(largest, &term_keys, self) * cost)
    }
}
