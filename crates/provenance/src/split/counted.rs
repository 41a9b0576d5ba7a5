//! Counting `DISTINCT` values in advance.
//!
//! `count(DISTINCT customer)` by month keeps a term for each customer and month. But if scenarios read only what the customer
//! determines, such as the plan, then within a month each customer is in just one of the terms by month and plan. So each of those
//! can count its own, and a group adds up the counts of the terms that reach it.

use algebra::Plan;
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Value};

use super::Splitter;
use super::distribute::Distributor;
use super::fold::is_distributive;
use super::region::{Nature, Region};
use crate::estimate::Estimates;
use crate::unique::plain;

/// Fewer values keep few terms apart.
const VALUES_MIN: u64 = 200;
/// The terms must be few enough to be merged, since one value may lie in several shards.
const TERMS_MAX: f64 = 200_000.0;

impl Region {
    /// The aggregate over this region's rows, if it has such counts and no other `DISTINCT`.
    pub(super) fn counted_in_advance(
        mut self,
        keys: &[Column],
        aggregates: &[(Column, Aggregate)],
        splitter: &mut Splitter,
    ) -> Result<Option<Plan>> {
        let mut all = aggregates.to_vec();
        let term_keys = self.prepare(keys, &mut all, splitter);
        let (counts, others): (Vec<_>, Vec<_>) = all.into_iter().partition(|(_, own)| own.distinct);
        let part = self.largest(splitter);
        let counted = |(_, own): &(Column, Aggregate)| {
            plain(&own.argument).filter(|value| own.fold == Fold::Count && self.owner(*value) == Some(part))
        };
        let Some(values) = counts.iter().map(counted).collect::<Option<Vec<_>>>() else { return Ok(None) };
        let merges_exactly = |(_, own): &(Column, Aggregate)| is_distributive(own) && !own.depends_on_order();
        if self.parts[part].nature != Nature::Fixed || !others.iter().all(merges_exactly) {
            return Ok(None);
        }
        let mut terms = Distributor::new(&mut self, part, term_keys, splitter).distribute(&others, keys.is_empty())?;
        let (own_keys, rows) = (self.own_keys(part, &terms.keys), &self.parts[part].plan);
        let (dependencies, estimates) = (splitter.dependencies(rows), Estimates::of(rows, splitter.registry));
        let is_in_one_term = |value: &Column| {
            let known = Vec::from_iter(keys.iter().filter(|key| own_keys.contains(key)).chain([value]).copied());
            dependencies.determine(&known, &own_keys)
        };
        let values_min = splitter.cut.thresholds.shrink(VALUES_MIN) as f64;
        let keeps_apart = |value: &Column| !own_keys.contains(value) && estimates.column(*value).distinct >= values_min;
        if own_keys.is_empty()
            || !(values.iter().all(is_in_one_term) && values.iter().any(keeps_apart))
            || self.expected_terms(part, &terms.keys, splitter) > TERMS_MAX
        {
            return Ok(None);
        }

        let mut merges = vec![];
        for (column, aggregate) in &mut terms.aggregates {
            let partial = splitter.fresh.column(column.ty);
            merges.push((std::mem::replace(column, partial), aggregate.merge(partial.into())));
        }
        for (column, count) in counts {
            let [of_term, once, total] = [(); 3].map(|()| splitter.fresh.column(column.ty));
            // A join may bring a term to one group several times.
            terms.aggregates.push((once, Aggregate::new(Fold::Max, of_term.into(), false)?));
            merges.push((total, Aggregate::count_rows().merge(once.into())));
            terms.coefficients.push((of_term, count));
            let or_zero = vec![total.into(), Expr::Literal(Value::Int(0), column.ty)];
            terms.results.push((column, Expr::call(Function::Coalesce, or_zero)?));
        }
        let pairs = own_keys.iter().chain(keys.iter().filter(|key| !own_keys.contains(key))).copied().collect();
        let part = &mut self.parts[part];
        part.plan = splitter.store(part.plan.take().aggregate(own_keys.into_iter().collect(), terms.coefficients))?;
        part.nature = Nature::Done;
        let groups = self.finish(splitter)?.aggregate(pairs, terms.aggregates).aggregate(keys.to_vec(), merges);
        let columns = keys.iter().chain(aggregates.iter().map(|(column, _)| column)).copied().collect();
        Ok(Some(terms.results.into_iter().fold(groups, |plan, (own, value)| plan.extend(own, value)).keep(columns)))
    }
}
