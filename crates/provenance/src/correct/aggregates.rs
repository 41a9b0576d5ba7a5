//! Correcting an aggregate: its stored result, with the changed rows as they are now, and without them as they were.
//!
//! Not all can be taken back. Subtraction cannot tell a sum of zero from a sum of nothing, which is NULL or a group that
//! has vanished. If the greatest value is taken out, the next greatest is unknown. A sum may lose the only rows that had
//! all its decimal places (`scales`). All three are rare when few rows change. The plan tests for them and gives up, and
//! the scenario is then answered by a scan.
//!
//! A group in doubt has stale values, by which a condition, a join or a limit above might drop it before it is tested.
//! So the test is part of each value too, and whatever is moved around, nothing can read one without it.

use algebra::Plan;
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type};

use super::delta::Delta;
use super::scales::scales;
use super::{Corrector, is_unrepeatable};
use crate::build::{choose, is_null, is_true, name, not, only_if};
use crate::registry::Registry;

impl Corrector<'_> {
    /// The plan's rows, if it is an aggregate of stale terms of which few change.
    pub(super) fn corrected_aggregate(&mut self, plan: &Plan) -> Result<Option<Plan>> {
        let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return Ok(None) };
        if !is_correctable(plan, self.registry) || self.acts_in(plan) {
            return Ok(None);
        }
        let rows = self.expanded(input)?;
        let is_now = self.fresh.column(Type::Bool);
        let Some(delta) = self.delta(&rows, is_now)? else { return Ok(None) };
        let share = delta.iter().map(|part| part.share).sum();
        if !self.is_cheap(share) || is_unrepeatable(&rows) {
            return Ok(None);
        }
        self.spend(share, &rows);
        self.cost_terms += self.registry.terms_read(plan) as f64;

        let stored = plan.renumbered(&mut self.fresh);
        let mut inputs = vec![stored.extend(self.fresh.column(Type::Bool), true.into())];
        for Delta { rows, picked, .. } in delta {
            let sums = rows.aggregate([&keys[..], &[is_now]].concat(), aggregates.clone());
            let mut sums = self.valuation.apply(sums)?;
            for condition in picked.iter().filter(|condition| !condition.columns().is_empty()) {
                assume(&mut sums, condition);
            }
            let sums = sums.renumbered(&mut self.fresh);
            inputs.push(self.signed(sums, aggregates)?);
        }
        self.total(inputs, input, keys, aggregates).map(Some)
    }

    /// A part of the change: its keys, its partial results with the sums signed, and whether it adds.
    fn signed(&mut self, mut part: Plan, aggregates: &[(Column, Aggregate)]) -> Result<Plan> {
        let mut columns = part.columns();
        let keys = columns.len() - aggregates.len() - 1;
        let is_now = columns.remove(keys);
        for (sum, _) in columns[keys..].iter_mut().zip(aggregates).filter(|(_, (_, aggregate))| is_sum(aggregate)) {
            let negated = Expr::call(Function::Negate, vec![(*sum).into()])?.cast(sum.ty)?;
            *sum = name(&mut part, choose(is_now.into(), (*sum).into(), negated), &mut self.fresh);
        }
        columns.push(is_now);
        Ok(part.keep(columns))
    }

    /// Merges the stored results and the parts of the change, and gives up on a group that is in doubt.
    fn total(
        &mut self,
        inputs: Vec<Plan>,
        rows: &Plan,
        keys: &[Column],
        aggregates: &[(Column, Aggregate)],
    ) -> Result<Plan> {
        let partials: Vec<Column> = aggregates.iter().map(|(column, _)| self.fresh.column(column.ty)).collect();
        let adds = self.fresh.column(Type::Bool);
        let union = Plan::Union { inputs, columns: [keys, &partials, &[adds]].concat() };
        let has_lost = self.fresh.column(Type::Bool);
        let mut merges = vec![(has_lost, Aggregate::new(Fold::Max, not(adds.into()), false)?)];
        let untested: Vec<Column> = aggregates.iter().map(|(column, _)| self.fresh.column(column.ty)).collect();
        let mut doubts = vec![Expr::all(untested.iter().map(|column| is_null((*column).into())))];
        for ((column, (_, aggregate)), partial) in untested.iter().zip(aggregates).zip(partials) {
            // An extreme that is taken out cannot beat the others, so it may be merged like them.
            merges.push((*column, aggregate.merge(partial.into())));
            let doubtful_value = if is_sum(aggregate) {
                Expr::integer(0)
            } else {
                let lost = self.fresh.column(column.ty);
                merges.push((lost, aggregate.merge(only_if(not(adds.into()), partial.into()))));
                lost.into()
            };
            doubts.push(is_true(Expr::call(Function::Equal, vec![(*column).into(), doubtful_value])?));
            let places = scales(&aggregate.argument, rows, self.registry).filter(|_| column.ty == Type::Numeric);
            if let Some(fewer) = places.and_then(|places| places.into_iter().nth_back(1)) {
                let cut = Expr::call(Function::Truncate, vec![(*column).into(), Expr::integer(fewer.into())])?;
                doubts.push(is_true(Expr::call(Function::Equal, vec![(*column).into(), cut])?));
            }
        }
        let mut groups = union.aggregate(keys.to_vec(), merges);
        let is_sure = name(&mut groups, not(Expr::all([has_lost.into(), Expr::any(doubts)])), &mut self.fresh);
        let check = Function::Presumed("a corrected aggregate is in doubt".into());
        let check = Expr::call(check, vec![only_if(is_sure.into(), true.into())])?;
        groups = groups.filter(vec![check.clone()]);
        for ((column, _), value) in aggregates.iter().zip(untested) {
            groups = groups.extend(*column, only_if(check.clone(), value.into()));
        }
        Ok(groups.keep(keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)).collect()))
    }
}

/// Spares the operators above the topmost filter by a condition from testing it again, and so from reading its columns.
/// Tells whether there is such a filter. No join may pad its rows.
fn assume(plan: &mut Plan, condition: &Expr) -> bool {
    if matches!(plan, Plan::Filter { conditions, .. } if conditions.contains(condition)) {
        return true;
    }
    if !plan.inputs_mut().into_iter().any(|input| assume(input, condition)) {
        return false;
    }
    plan.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut |part| (part == condition).then(|| true.into())));
    true
}

/// A column of each aggregate that could be corrected, and that lies under no other.
pub(crate) fn outermost_correctable(plan: &Plan, registry: &Registry) -> Vec<Column> {
    match plan {
        Plan::Aggregate { aggregates, .. } if is_correctable(plan, registry) && !is_unrepeatable(plan) => {
            vec![aggregates[0].0]
        }
        _ => plan.inputs().into_iter().flat_map(|input| outermost_correctable(input, registry)).collect(),
    }
}

fn is_correctable(plan: &Plan, registry: &Registry) -> bool {
    let Plan::Aggregate { input, aggregates, additive: false, .. } = plan else { return false };
    // Of equal values that are not the same, such as 1.5 and 1.50, a result shows what it does because of all its rows.
    let can_be_taken_back = |aggregate: &Aggregate| match is_sum(aggregate) {
        true if aggregate.ty == Type::Numeric => scales(&aggregate.argument, input, registry).is_some(),
        true => aggregate.ty.is_number(),
        false => !aggregate.ty.has_synonyms(),
    };
    !aggregates.is_empty()
        && aggregates.iter().all(|(_, aggregate)| !aggregate.distinct && can_be_taken_back(aggregate))
}

fn is_sum(aggregate: &Aggregate) -> bool {
    matches!(aggregate.fold, Fold::Sum | Fold::Count)
}
