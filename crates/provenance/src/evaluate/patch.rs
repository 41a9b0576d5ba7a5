//! Patching an aggregate's kept totals.
//!
//! Only the measures that can differ are computed, in whichever of these ways reads least:
//!
//! - The changed rows are summed up as they were and as they are, and the former are *subtracted*. An extreme cannot be:
//!   a group that loses its own, and gains none as good, is recomputed.
//! - The same, but the rows as they were are not read: their sums are kept as `slices`.
//! - If the change has bounds on the keys, the groups within them are *replaced*. With no bounds that is a scan, which
//!   still spares the other measures.

use algebra::{JoinKind, Plan};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type};
use itertools::Itertools;

use super::change::{Change, Delta};
use super::graph::Node;
use super::meter::{CHANGED_GROUP_WORK, GROUP_WORK};
use super::nulls::may_be_null;
use super::restrict::{outside, restricted};
use super::runner::AtHand;
use super::slices::Slicing;
use super::totals::{Totals, is_positive, merge};
use super::{Evaluator, Purpose};
use crate::build::{choose, is_true, name, not, only_if, same};

/// What a scenario does to some totals.
struct Patch {
    /// By measure, whether it is computed. The count of rows always is.
    computes: Vec<bool>,
    /// The input's rows that they are computed from, each with whether they are added.
    parts: Vec<(Plan, bool)>,
    /// The bounds within which they take the place of the kept ones. None if they are added and subtracted.
    replaces: Option<Vec<Expr>>,
    /// If the removed rows are not among the parts.
    slicing: Option<Slicing>,
}

impl Patch {
    fn computed(&self, totals: &Totals) -> Vec<(Column, Aggregate)> {
        totals
            .measures
            .iter()
            .zip(&self.computes)
            .filter(|(_, computes)| **computes)
            .map(|(own, _)| own.clone())
            .collect()
    }
}

impl Evaluator<'_> {
    /// Gives the aggregate's `node` its rows from kept totals, if that takes less than this `work`. Tells whether it did.
    pub(super) async fn patch(&mut self, operator: &Plan, input: &Node, node: &mut Node, work: f64) -> Result<bool> {
        let Plan::Aggregate { keys, aggregates, .. } = operator else { return Ok(false) };
        let mut keepable = None;
        for hides_distinct in [true, false] {
            if keepable.is_none() && (hides_distinct || aggregates.iter().any(|(_, aggregate)| aggregate.distinct)) {
                let totals = Totals::of(keys, aggregates, hides_distinct, &mut self.fresh)?.map(Totals::each_once);
                keepable =
                    totals.and_then(|totals| Some((self.meter.work_of_keeping(&totals, &input.before)?, totals)));
            }
        }
        let Some((reading, stored)) = keepable else { return Ok(false) };
        let times = [(&self.before, self.never_null(&input.before)), (self.now, self.never_null(&input.now))];
        let totals = stored.without_counts(|value| {
            times.iter().all(|(valuation, never_null)| {
                valuation.filled(value).is_ok_and(|value| !may_be_null(&value, never_null))
            })
        });
        let mut ways = self.ways(&totals, input);
        ways.retain(|(patch, summing)| {
            let is_whole = patch.replaces == Some(vec![]) && !patch.computes.contains(&false);
            let is_beyond = patch.replaces.as_ref().is_none_or(Vec::is_empty)
                && totals.measures.iter().zip(&patch.computes).any(|((_, own), computes)| own.distinct && *computes);
            !is_whole && !is_beyond && self.meter.is_cheaper(reading + summing, work)
        });
        if (ways.is_empty() && !input.is_unchanged()) || !self.meter.is_cheaper(reading, work) {
            return Ok(false);
        }
        let baseline = self.summed(&stored, input.before.clone(), false)?;
        let Some(at_hand) = self.keep(baseline).await? else { return Ok(false) };
        // Only now is it known how many groups there are.
        let reading = at_hand.rows as f64 * GROUP_WORK;
        if !self.meter.is_cheaper(reading, work) {
            return Ok(false);
        }
        let kept = at_hand.scan(&stored.columns());
        node.before = stored.finished(kept.clone(), &mut self.fresh)?;
        if input.is_unchanged() {
            node.now = node.before.clone();
            node.set_unchanged();
            self.has_spared = true;
            return Ok(true);
        }
        for (patch, summing) in ways {
            let size = self.meter.total(patch.parts.iter().map(|(part, _)| part));
            let groups = at_hand.rows as f64 * if patch.replaces.is_some() { size.share } else { 2.0 };
            if !self.meter.is_cheaper(summing + groups.min(size.rows) * CHANGED_GROUP_WORK, work) {
                continue;
            }
            let mut plan = self.changes(&totals, &patch)?;
            if let Some(slicing) = &patch.slicing {
                let Some(removed) = self.sliced(&totals, patch.computed(&totals), &input.before, slicing).await? else {
                    continue;
                };
                let columns = plan.columns();
                let removed = padded(removed, &totals, &patch).extend(columns[columns.len() - 1], false.into());
                plan = self.together(vec![plan, removed], &columns);
            }
            let altered = node.altered.as_ref().map_or(aggregates.len(), |altered| altered.len());
            let purpose = if patch.replaces.is_some() { Purpose::Replace } else { Purpose::Subtract };
            let rows_max = self.context.merge_limit_terms.saturating_mul(2);
            let Some(changes) = self.run(plan, rows_max, purpose(altered, aggregates.len())).await? else { break };
            let Some(patched) = self.apply(&totals, (kept, at_hand.rows), (&patch, changes), input).await? else {
                break;
            };
            (node.now, node.change) = patched;
            self.has_spared = true;
            return Ok(true);
        }
        Ok(false)
    }

    /// The patches that would do, each with its work, the least first. There is none if nothing has changed.
    fn ways(&self, totals: &Totals, input: &Node) -> Vec<(Patch, f64)> {
        let stay_in_their_groups = |altered: &&_| {
            let mut keys =
                totals.keys.iter().map(|key| Expr::from(*key)).chain(totals.hidden.iter().map(|(_, key)| key.clone()));
            !keys.any(|key| self.alters(&key, altered))
        };
        let altered = input.altered.as_ref().filter(stay_in_their_groups);
        let differs = |measure: &Aggregate| altered.is_none_or(|altered| self.alters(&measure.argument, altered));
        let mut computes = Vec::from_iter(totals.measures.iter().map(|(_, measure)| differs(measure)));
        computes[0] = true;

        let subtracting = |parts| Patch { computes: computes.clone(), parts, replaces: None, slicing: None };
        let within = |bounds: &[Expr]| subtracting(vec![(restricted(input.now.clone(), bounds.to_vec()), true)]);
        let replacing = |bounds: Vec<Expr>| Patch { replaces: Some(bounds.clone()), ..within(&bounds) };
        let measures = subtracting(vec![]).computed(totals);
        let priced = |patch: Patch| {
            let work = self.meter.work_of_summing(patch.parts.iter().map(|(part, _)| part), &totals.hidden, &measures);
            (patch, work)
        };
        let delta = match &input.change {
            Change::None => return vec![],
            Change::All => return vec![priced(replacing(vec![]))],
            Change::Some(delta) => delta,
        };
        let mut ways =
            vec![priced(subtracting(delta.parts().map(|(part, is_added)| (part.clone(), is_added)).collect()))];
        let bounds = delta.bounds.on(&totals.keys);
        ways.extend((!bounds.is_empty() || computes.contains(&false)).then(|| priced(replacing(bounds))));
        let least = ways.iter().map(|(_, work)| *work).fold(f64::INFINITY, f64::min);
        if self.meter.is_cheaper(least / 2.0, least)
            && let Some((slicing, reading)) = self.slicing(totals, input, delta)
            && let (patch, summing) = priced(within(&slicing.bounds))
            && self.meter.is_cheaper(reading + summing, least)
        {
            ways.push((Patch { slicing: Some(slicing), ..patch }, reading + summing));
        }
        ways.sort_by(|(_, a), (_, b)| a.total_cmp(b));
        ways
    }

    /// The totals of these rows, with the scenario's parameters or else the baseline's.
    pub(super) fn summed(&self, totals: &Totals, mut rows: Plan, is_now: bool) -> Result<Plan> {
        let valuation = if is_now { self.now } else { &self.before };
        for (column, value) in &totals.hidden {
            rows = rows.extend(*column, valuation.filled(value)?);
        }
        let mut measures = totals.measures.clone();
        for (_, measure) in &mut measures {
            measure.argument = valuation.filled(&measure.argument)?;
        }
        Ok(rows.aggregate(totals.all_keys(), measures))
    }

    /// The totals of the patch's parts, with NULL for what it does not compute, and lastly whether they are added.
    fn changes(&mut self, totals: &Totals, patch: &Patch) -> Result<Plan> {
        let mut measures = patch.computed(totals);
        // Other arguments stay in the aggregate, where the executor can see their factors.
        let mut by_part = totals.hidden.clone();
        for (_, Aggregate { argument, .. }) in &mut measures {
            if self.sets_parameter_of(argument) {
                let column = self.fresh.column(argument.ty());
                by_part.push((column, std::mem::replace(argument, column.into())));
            }
            *argument = self.now.filled(argument)?;
        }
        let is_added = self.fresh.column(Type::Bool);
        let mut parts = vec![];
        for (part, adds) in &patch.parts {
            let valuation = if *adds { self.now } else { &self.before };
            let mut part = part.clone().extend(is_added, (*adds).into());
            for (column, value) in &by_part {
                part = part.extend(*column, valuation.filled(value)?);
            }
            parts.push(part);
        }
        let keys = [totals.all_keys(), vec![is_added]].concat();
        let read = measures.iter().flat_map(|(_, measure)| measure.argument.columns());
        let read = Vec::from_iter(keys.iter().copied().chain(read).unique());
        let sums = self.together(parts, &read).aggregate(keys, measures);
        Ok(padded(sums, totals, patch).keep([totals.columns(), vec![is_added]].concat()))
    }

    /// The aggregate's rows now, and their change. None if too much has to be recomputed after all.
    async fn apply(
        &mut self,
        totals: &Totals,
        (all, groups): (Plan, u64),
        (patch, changes): (&Patch, super::Rows),
        input: &Node,
    ) -> Result<Option<(Plan, Change)>> {
        let lists = patch.replaces.is_none().then(|| self.around(&changes, &totals.keys, &all)).flatten();
        let changes = self.hold(changes)?;
        let [touched, untouched] = match patch.replaces.as_ref().or(lists.as_ref()) {
            Some(bounds) => [restricted(all.clone(), bounds.clone()), outside(all.clone(), bounds)],
            None => [JoinKind::Semi, JoinKind::Anti].map(|kind| self.matched(all.clone(), kind, changes, &totals.keys)),
        };
        let (mut merged, is_doubted) = self.merged(totals, touched.clone(), (patch, changes))?;
        let mut is_one_merge = patch.replaces.is_none() && self.meter.is_merged_whole(groups, changes.rows);
        if is_doubted != false.into() && changes.rows > 0 {
            let doubted = merged.clone().filter(vec![is_doubted]).keep(totals.keys.clone());
            let rows_max = self.context.merge_limit_terms;
            let Some(doubted) = self.run(doubted, rows_max, Purpose::FindLostExtremes).await? else { return Ok(None) };
            if doubted.count > 0 {
                let Some(mended) = self.with_recomputed(totals, merged, doubted, input).await? else { return Ok(None) };
                (merged, is_one_merge) = (mended, false);
            }
        }
        let now = match is_one_merge {
            true => self.merged(totals, all, (patch, changes))?.0,
            false if patch.replaces == Some(vec![]) => merged.clone(),
            false => self.together(vec![untouched.clone(), merged.clone()], &totals.columns()),
        };
        let [now, kept, removed, added] =
            [now, untouched, touched, merged].map(|own| totals.finished(own, &mut self.fresh));
        let mut delta = Delta::none(kept?);
        let bounds = match (&input.change, lists) {
            (Change::Some(below), None) => below.bounds.within(&totals.keys),
            (_, lists) => lists.unwrap_or_default().into(),
        };
        delta.extend(vec![removed?], vec![added?], bounds);
        let is_all = totals.keys.is_empty() || patch.replaces == Some(vec![]);
        Ok(Some((now?, if is_all { Change::All } else { Change::Some(delta) })))
    }

    /// Lists of the keys of a few changes, if those leave few of `all` groups. They find them far sooner than a join does.
    fn around(&self, changes: &super::Rows, keys: &[Column], all: &Plan) -> Option<Vec<Expr>> {
        self.meter.are_few_of_many(changes.count, all).then_some(())?;
        let lists = self.lists(keys.iter().copied().zip(&changes.columns).filter(|(key, _)| !key.ty.has_synonyms()));
        let left = self.meter.size(&restricted(all.clone(), lists.clone())).rows;
        (!lists.is_empty() && self.meter.is_far_fewer(left, all)).then_some(lists)
    }

    /// The merged totals, with the groups that have these keys computed anew.
    async fn with_recomputed(
        &mut self,
        totals: &Totals,
        merged: Plan,
        keys: super::Rows,
        input: &Node,
    ) -> Result<Option<Plan>> {
        let rows = restricted(input.now.clone(), self.lists(totals.keys.iter().copied().zip(&keys.columns)));
        let keys = self.hold(keys)?;
        let anew = self.matched(self.summed(totals, rows, true)?, JoinKind::Semi, keys, &totals.keys);
        let Some(anew) = self.run(anew, self.context.merge_limit_terms, Purpose::RecomputeExtremes).await? else {
            return Ok(None);
        };
        let parts =
            vec![self.matched(merged, JoinKind::Anti, keys, &totals.keys), self.hold(anew)?.scan(&totals.columns())];
        Ok(Some(self.together(parts, &totals.columns())))
    }

    /// The rows whose keys are, or are not, those with which some `others` begin.
    fn matched(&mut self, rows: Plan, kind: JoinKind, others: AtHand, keys: &[Column]) -> Plan {
        let theirs = Vec::from_iter(keys.iter().map(|key| self.fresh.column(key.ty)));
        let on = keys.iter().zip(&theirs).map(|(ours, theirs)| same((*ours).into(), (*theirs).into())).collect();
        rows.join(kind, others.scan(&theirs), on)
    }

    /// Some kept totals with the changes made, and the condition under which an extreme in them is not to be trusted.
    fn merged(&mut self, totals: &Totals, mut kept: Plan, (patch, changes): (&Patch, AtHand)) -> Result<(Plan, Expr)> {
        // It is NULL in the kept totals.
        let is_added = self.fresh.column(Type::Bool);
        let (is_new, is_removed) = (is_true(is_added.into()), is_true(not(is_added.into())));
        let subtracts = patch.slicing.is_some() || patch.parts.iter().any(|(_, is_added)| !is_added);
        let (mut of_kept, mut partials) = (totals.all_keys(), totals.all_keys());
        let (mut merges, mut extremes, mut doubts) = (vec![], vec![], vec![]);
        let rows_left = self.fresh.column(Type::Int8);
        for ((column, measure), &computes) in totals.measures.iter().zip(&patch.computes) {
            let value = if computes && patch.replaces.is_some() { Expr::null(column.ty) } else { (*column).into() };
            of_kept.push(name(&mut kept, value, &mut self.fresh));
            let partial = self.fresh.column(column.ty);
            partials.push(partial);
            match measure.fold {
                _ if !(computes && subtracts) => merges.push((*column, merge(measure, partial))),
                Fold::Count | Fold::Sum => {
                    let negated = Expr::call(Function::Negate, vec![partial.into()])?.cast(column.ty)?;
                    let signed = choose(is_removed.clone(), negated, partial.into());
                    if merges.is_empty() {
                        merges.push((rows_left, measure.merge(only_if(not(is_new.clone()), signed.clone()))));
                    }
                    merges.push((*column, measure.merge(signed)));
                }
                Fold::Min | Fold::Max => {
                    let [best, gone, gained] =
                        [not(is_removed.clone()), is_removed.clone(), is_new.clone()].map(|rows| {
                            merges.push((self.fresh.column(column.ty), measure.merge(only_if(rows, partial.into()))));
                            Expr::from(merges[merges.len() - 1].0)
                        });
                    // An equal value of another spelling neither takes the best away nor stands in for it.
                    let spelled = |value: &Expr| {
                        if column.ty.has_synonyms() { value.clone().cast(Type::Text) } else { Ok(value.clone()) }
                    };
                    let is_lost = is_true(Expr::call(Function::Equal, vec![spelled(&gone)?, spelled(&best)?])?);
                    doubts.push(Expr::all([is_lost.clone(), not(same(spelled(&gained)?, spelled(&best)?))]));
                    extremes.push((*column, choose(is_lost, gained, best)));
                }
            }
        }
        of_kept.push(name(&mut kept, Expr::null(Type::Bool), &mut self.fresh));
        partials.push(is_added);
        let inputs = [kept.keep(of_kept), changes.scan(&partials)].map(|input| input.renumbered(&mut self.fresh));
        let merged = crate::build::union(inputs.into(), partials).aggregate(totals.all_keys(), merges);
        let merged = extremes.into_iter().fold(merged, |plan, (column, value)| plan.extend(column, value));
        let is_doubted =
            if doubts.is_empty() { false.into() } else { Expr::all([is_positive(rows_left)?, Expr::any(doubts)]) };
        Ok((merged, is_doubted))
    }
}

/// With NULL for the measures that the patch does not compute.
fn padded(sums: Plan, totals: &Totals, patch: &Patch) -> Plan {
    let spared = totals.measures.iter().zip(&patch.computes).filter(|(_, computes)| !**computes);
    spared.fold(sums, |plan, ((column, _), _)| plan.extend(*column, Expr::null(column.ty)))
}
