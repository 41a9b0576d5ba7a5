//! Correcting sums: the stored ones, plus the changed rows as they are now, minus those rows as they were.
//!
//! Subtraction cannot tell a sum of zero from a sum of nothing, which is NULL or a group that has vanished. So a
//! corrected sum of zero makes the route give up, and the scenario is answered by a scan instead.

use algebra::Plan;
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type};

use super::delta::Delta;
use super::{Corrector, is_unrepeatable};
use crate::build::{choose, is_null, is_true, name, not, only_if};

impl Corrector<'_> {
    /// The plan's rows, if it sums up stale terms of which few change.
    pub(super) fn corrected_sums(&mut self, plan: &Plan) -> Result<Option<Plan>> {
        let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return Ok(None) };
        if !is_sums(plan) || self.acts_in(plan) {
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
            inputs.push(self.signed(sums, keys.len())?);
        }
        self.total(inputs, keys, aggregates).map(Some)
    }

    /// The changed terms' keys, their sums with a sign, and whether they add.
    fn signed(&mut self, mut part: Plan, keys: usize) -> Result<Plan> {
        let mut columns = part.columns();
        let is_now = columns.remove(keys);
        for sum in &mut columns[keys..] {
            let negated = Expr::call(Function::Negate, vec![(*sum).into()])?.cast(sum.ty)?;
            *sum = name(&mut part, choose(is_now.into(), (*sum).into(), negated), &mut self.fresh);
        }
        columns.push(is_now);
        Ok(part.keep(columns))
    }

    fn total(&mut self, inputs: Vec<Plan>, keys: &[Column], aggregates: &[(Column, Aggregate)]) -> Result<Plan> {
        let partials: Vec<Column> = aggregates.iter().map(|(column, _)| self.fresh.column(column.ty)).collect();
        let (adds, has_lost) = (self.fresh.column(Type::Bool), self.fresh.column(Type::Bool));
        let union = Plan::Union { inputs, columns: [keys, &partials, &[adds]].concat() };
        let merged = aggregates
            .iter()
            .zip(partials)
            .map(|((column, aggregate), partial)| (*column, aggregate.merge(partial.into())));
        let merged = merged.chain([(has_lost, Aggregate::new(Fold::Max, not(adds.into()), false)?)]).collect();

        let sums = || aggregates.iter().map(|(column, _)| Expr::from(*column));
        let zeros = sums().map(|sum| Expr::call(Function::Equal, vec![sum, Expr::integer(0)]).map(is_true));
        let doubts = zeros.chain([Ok(Expr::all(sums().map(is_null)))]).collect::<Result<Vec<_>>>()?;
        let is_doubtful = Expr::all([has_lost.into(), Expr::any(doubts)]);
        let null_if_doubtful = only_if(not(is_doubtful), true.into());
        let check = Expr::call(Function::Presumed("a corrected sum may be of no rows".into()), vec![null_if_doubtful])?;
        let columns = keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)).collect();
        Ok(union.aggregate(keys.to_vec(), merged).filter(vec![check]).keep(columns))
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
pub(crate) fn outermost_sums(plan: &Plan) -> Vec<Column> {
    match plan {
        Plan::Aggregate { aggregates, .. } if is_sums(plan) && !is_unrepeatable(plan) => vec![aggregates[0].0],
        _ => plan.inputs().into_iter().flat_map(outermost_sums).collect(),
    }
}

fn is_sums(plan: &Plan) -> bool {
    matches!(plan, Plan::Aggregate { aggregates, additive: false, .. } if !aggregates.is_empty() && is_subtractable(aggregates))
}

/// The places that a sum of `Type::Numeric` shows are the most of any of its rows, and cannot be taken back.
pub(super) fn is_subtractable(aggregates: &[(Column, Aggregate)]) -> bool {
    aggregates.iter().all(|(_, Aggregate { fold, distinct, ty, .. })| {
        matches!(fold, Fold::Sum | Fold::Count) && !distinct && ty.is_number() && *ty != Type::Numeric
    })
}
