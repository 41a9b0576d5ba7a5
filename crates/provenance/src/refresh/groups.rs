//! Tables of terms that are an aggregate's groups.
//!
//! Removed rows are summed up and subtracted. That leaves a group *in doubt* where the difference cannot tell what is left:
//!
//! ```text
//!          rows   sum   max
//! stored      5    90    40
//! removed     1    10    10      4 rows, 80 and 40 are left
//! removed     5    90    40      the group is gone
//! removed     1    40    40      in doubt: the greatest may have gone
//! ```
//!
//! So is a sum that comes to nothing, if there is no count to tell zero from NULL, and a sum whose digits depend on its values. Only
//! the groups in doubt are computed again, from the rows that are kept. An extreme is in no doubt if an added row reaches it, as a
//! corrected row does in all but the corrected column. Nor if a kept row does, which is first looked for in a few shards.

use std::collections::HashMap;

use algebra::{Fresh, JoinKind, Plan, Source, Sources, prune};
use exact::{Aggregate, Bounds, Column, Expr, Fold, Function, Result, Type, Value};
use itertools::Itertools;

use super::delta::Delta;
use super::keys::Keys;
use super::restrict::restricted;
use super::rows::RANGE_ROWS_MIN;
use super::{Coefficients, Refresh, declined};
use crate::build::{choose, is_null, is_true, not};

/// So few groups are all stored again, which costs no more than looking for some.
const FEW_GROUPS: u64 = 2000;
/// With more than one row in so many removed, the groups that lose an extreme cost as much to compute again as all do.
const LOST_EXTREME_ONE_IN: u64 = 50;

/// A definition that has a row for each group of an aggregate, with all of that group's values.
pub(super) struct Groups<'a> {
    query: &'a Plan,
    /// How many operators lie above the aggregate.
    depth: usize,
    input: &'a Plan,
    keys: &'a [Column],
    aggregates: &'a [(Column, Aggregate)],
    is_additive: bool,
    /// Whether a row depends on other groups than its own.
    has_window: bool,
    /// Where the aggregate's columns are stored, in its order.
    stored: Vec<(usize, Column)>,
}

impl<'a> Groups<'a> {
    pub fn of(query: &'a Plan, coefficients: &Coefficients) -> Option<Groups<'a>> {
        let (mut operator, mut names, mut depth, mut has_window) = (query, query.columns(), 0, false);
        let (input, keys, aggregates, is_additive) = loop {
            match operator {
                Plan::Aggregate { input, keys, aggregates, additive } => break (input, keys, aggregates, *additive),
                Plan::Extend { column, value: Expr::Column(same), .. } => {
                    names.iter_mut().filter(|name| *name == column).for_each(|name| *name = *same);
                }
                Plan::Keep { .. } | Plan::Extend { .. } => {}
                Plan::Window { .. } => has_window = true,
                _ => return None,
            }
            (operator, depth) = (operator.inputs()[0], depth + 1);
        };
        let stored = |column| Some((names.iter().position(|name| *name == column)?, column));
        let stored = operator.columns().into_iter().map(stored).collect::<Option<_>>()?;
        let parted = coefficients.of(input).unwrap_or_default();
        let has_keys = keys.iter().all_unique() && keys.iter().all(|key| !parted.contains(key));
        (has_keys && aggregates.iter().all(|(_, aggregate)| !aggregate.distinct)).then_some(Groups {
            query,
            depth,
            input,
            keys,
            aggregates,
            is_additive,
            has_window,
            stored,
        })
    }

    fn columns(&self) -> Vec<Column> {
        self.stored.iter().map(|(_, column)| *column).collect()
    }

    fn key_values(&self) -> Vec<Expr> {
        self.keys.iter().map(|key| (*key).into()).collect()
    }

    /// Of some rows of the input.
    fn summed(&self, rows: Plan) -> Plan {
        let (keys, aggregates) = (self.keys.to_vec(), self.aggregates.to_vec());
        Plan::Aggregate { input: Box::new(rows), keys, aggregates, additive: self.is_additive }
    }

    /// With the parts of each group added up.
    fn merged(&self, parts: Plan, fresh: &mut Fresh) -> Plan {
        let mut parts = parts.renumbered(fresh);
        let own = parts.columns();
        parts.rename(&own.iter().copied().zip(self.keys.iter().copied()).collect());
        let merge = |((column, it), part): (&(Column, Aggregate), &Column)| (*column, it.merge((*part).into()));
        let aggregates = self.aggregates.iter().zip(&own[self.keys.len()..]).map(merge).collect();
        Plan::Aggregate { input: Box::new(parts), keys: self.keys.to_vec(), aggregates, additive: self.is_additive }
    }

    /// The definition's rows for these groups.
    fn finished(&self, groups: Plan) -> Plan {
        let mut query = self.query.clone();
        *(0..self.depth).fold(&mut query, |operator, _| operator.inputs_mut().remove(0)) = groups;
        query
    }
}

/// If the query's groups are stored in parts: a plan that reads some of those parts from a source, and adds up the like ones.
pub fn folded(query: &Plan, source: Source) -> Option<Plan> {
    let groups = Groups::of(query, &Coefficients::default()).filter(|it| it.is_additive && !it.has_window)?;
    let parts = Plan::Scan { source, columns: groups.stored.clone() };
    Some(groups.finished(groups.merged(parts, &mut Fresh::after([query]))))
}

impl Refresh<'_> {
    pub(super) async fn update_groups(&mut self, groups: Groups<'_>) -> Result<Plan> {
        let (delta, columns) = (self.delta_of(groups.input).await?, groups.columns());
        if delta.removed.is_empty() && delta.added.is_empty() {
            return Ok(Plan::Values { columns: self.query.columns(), rows: vec![] });
        }
        let stored = self.editor.left();
        let are_few = self.editor.nodes().is_some() && self.count(&stored) < self.thresholds.shrink(FEW_GROUPS);
        let takes_all = groups.has_window || groups.keys.is_empty() || are_few;
        let mut parts = vec![];
        if !delta.removed.is_empty() {
            self.check_is_little(&delta)?;
            let removed = self.together(delta.removed.clone(), &groups.input.columns());
            if takes_all || !self.take_range(&groups, &delta, &removed).await? {
                parts = self.subtract(&groups, &delta, removed, takes_all).await?;
            }
        }
        let mut added = groups.summed(self.together(delta.added.clone(), &groups.input.columns()));
        if takes_all {
            parts.push(self.take(&groups.stored, None).await?);
        } else if !groups.is_additive && !delta.added.is_empty() {
            let rows = self.run(added).await?;
            let keys = self.keys(rows.clone(), groups.key_values())?;
            parts.push(self.take(&groups.stored, Some(&keys)).await?);
            added = self.held(rows, &columns)?;
        }
        if parts.is_empty() {
            return Ok(groups.finished(added));
        }
        parts.push(added);
        let parts = self.together(parts, &columns);
        Ok(groups.finished(groups.merged(parts, &mut self.fresh)))
    }

    /// If many rows are removed, and no row is kept within the ranges of their keys, takes out all groups there and tells so.
    async fn take_range(&mut self, groups: &Groups<'_>, delta: &Delta, removed: &Plan) -> Result<bool> {
        if self.estimate(removed) < self.thresholds.shrink(RANGE_ROWS_MIN) as f64 {
            return Ok(false);
        }
        let (_, ranges) = self.ranges(removed.clone(), groups.keys).await?;
        let kept = restricted(delta.kept.clone(), ranges.clone()).keep(vec![]).first(1);
        if ranges.is_empty() || self.run(kept).await?.count > 0 {
            return Ok(false);
        }
        let places = self.places(&groups.stored, |_, stored| restricted(stored, ranges)).await?;
        self.editor.take(Some(&places));
        Ok(true)
    }

    /// Takes out the groups that lose rows, and gives plans for what is left of them.
    async fn subtract(
        &mut self,
        groups: &Groups<'_>,
        delta: &Delta,
        removed: Plan,
        takes_all: bool,
    ) -> Result<Vec<Plan>> {
        let has_extreme = groups.aggregates.iter().any(|(_, own)| matches!(own.fold, Fold::Min | Fold::Max));
        if has_extreme && !takes_all && delta.share * self.thresholds.shrink(LOST_EXTREME_ONE_IN) as f64 > 1.0 {
            return declined(super::TOO_MUCH);
        }
        let removed = self.run_if_few(groups.summed(removed)).await?;
        let keys = self.keys(removed.clone(), groups.key_values())?;
        let stored = self.take(&groups.stored, Some(&keys).filter(|_| !takes_all)).await?;
        let mut removed = self.held(removed, &groups.columns())?;
        if has_extreme && !delta.added.is_empty() {
            let added = self.together(delta.added.clone(), &groups.input.columns());
            removed = self.without_regained(groups, removed, added).await?;
        }
        let (mut left, mut in_doubt) = self.compare(groups, delta, [stored.clone(), removed.clone()]).await?;
        if let Some(keys) = in_doubt.as_ref().filter(|_| has_extreme)
            && let rows = self.among(delta.kept.clone(), keys)
            && let Some(witnesses) = self.editor.some_of(prune(rows)).await?
        {
            removed = self.without_regained(groups, removed, witnesses).await?;
            (left, in_doubt) = self.compare(groups, delta, [stored, removed]).await?;
        }
        let Some(in_doubt) = in_doubt else { return Ok(vec![left]) };
        Ok(vec![in_doubt.others(left), groups.summed(self.among(delta.kept.clone(), &in_doubt))])
    }

    /// What is left of the stored groups without the removed ones, and those of them that are in doubt.
    async fn compare(&mut self, groups: &Groups<'_>, delta: &Delta, sides: [Plan; 2]) -> Result<(Plan, Option<Keys>)> {
        let (compared, pairs, has_lost) = self.side_by_side(groups, sides);

        let bounds = bounds_in(&delta.before, self.editor.sources());
        let coefficients = self.coefficients.of(groups.input);
        let (mut doubts, mut proofs, mut lacks_count, mut is_gone) = (vec![], vec![], vec![], None);
        let mut left = compared.clone();
        for ((column, aggregate), [stored, removed]) in groups.aggregates.iter().zip(pairs) {
            let both = |function| Expr::call(function, vec![stored.into(), removed.into()]);
            let argument = aggregate.argument.bounds(&|column| bounds.get(&column).cloned().unwrap_or(Bounds::ANY));
            // Over parts of groups, only a sum of their coefficients is the same however they are parted.
            let is_linear = coefficients.as_ref().is_none_or(|coefficients| {
                aggregate.fold == Fold::Sum && !coefficients.is_disjoint(&aggregate.argument.columns())
            });
            let mut rest = stored.into();
            match aggregate.fold {
                Fold::Min | Fold::Max => {
                    let is_least = aggregate.fold == Fold::Min;
                    doubts.push(both(if is_least { Function::GreaterOrEqual } else { Function::LessOrEqual })?);
                }
                _ if aggregate.ty.has_synonyms() || !is_linear => doubts.push(not(is_null(removed.into()))),
                fold => {
                    rest = choose(is_null(removed.into()), rest, both(Function::Subtract)?.cast(column.ty)?);
                    let is_positive = argument
                        .range
                        .is_some_and(|(least, _)| fold == Fold::Sum && least.compare(&Value::Int(0)).is_gt());
                    if !argument.nullable && !groups.keys.is_empty() && (fold == Fold::Count || is_positive) {
                        is_gone = Some(is_true(both(Function::Equal)?));
                    }
                    if fold == Fold::Sum {
                        if argument.nullable { &mut doubts } else { &mut lacks_count }.push(both(Function::Equal)?);
                    }
                }
            }
            proofs.push(both(Function::NotEqual)?);
            left = left.extend(*column, rest);
        }
        let stays = Vec::from_iter(is_gone.map(not));
        if stays.is_empty() {
            doubts.extend(lacks_count);
            doubts.extend((!groups.keys.is_empty()).then(|| not(is_true(Expr::any(proofs)))));
        }
        let left = left.filter(stays.clone());
        if doubts.is_empty() {
            return Ok((left, None));
        }
        let in_doubt = compared.filter([vec![has_lost, Expr::any(doubts)], stays].concat());
        let in_doubt = self.run(in_doubt.keep(groups.keys.to_vec())).await?;
        if in_doubt.count == 0 {
            return Ok((left, None));
        } else if groups.keys.is_empty() {
            return declined("the removed rows cannot be subtracted from a total");
        }
        Ok((left, Some(self.keys(in_doubt, groups.key_values())?)))
    }

    /// The removed groups, with NULL for each extreme that one of these rows of today reaches.
    async fn without_regained(&mut self, groups: &Groups<'_>, removed: Plan, rows: Plan) -> Result<Plan> {
        let (both, pairs, has_lost) = self.side_by_side(groups, [groups.summed(rows), removed]);
        let mut lost = both.filter(vec![has_lost]);
        for ((column, aggregate), [found, removed]) in groups.aggregates.iter().zip(pairs) {
            let mut value = removed.into();
            if matches!(aggregate.fold, Fold::Min | Fold::Max) && !column.ty.has_synonyms() {
                let reaches =
                    if aggregate.fold == Fold::Min { Function::LessOrEqual } else { Function::GreaterOrEqual };
                value = choose(
                    is_true(Expr::call(reaches, vec![found.into(), removed.into()])?),
                    Expr::null(column.ty),
                    value,
                );
            }
            lost = lost.extend(*column, value);
        }
        let lost = self.run(lost.keep(groups.columns())).await?;
        self.held(lost, &groups.columns())
    }

    /// A row for each group of two plans. Also its two columns for each aggregate, and whether the second plan has the group.
    fn side_by_side(&mut self, groups: &Groups<'_>, [first, second]: [Plan; 2]) -> (Plan, Vec<[Column; 2]>, Expr) {
        let is_second = self.fresh.column(Type::Bool);
        let sides = vec![first.extend(is_second, false.into()), second.extend(is_second, true.into())];
        let mut both = self.together(sides, &[groups.columns(), vec![is_second]].concat());
        let (mut aggregates, mut pairs) = (vec![], vec![]);
        for (column, aggregate) in groups.aggregates {
            let ([part, first, second], null) = ([(); 3].map(|()| self.fresh.column(column.ty)), Expr::null(column.ty));
            both.rename(&[(*column, part)].into());
            aggregates.push((first, aggregate.merge(choose(is_second.into(), null.clone(), part.into()))));
            aggregates.push((second, aggregate.merge(choose(is_second.into(), part.into(), null))));
            pairs.push([first, second]);
        }
        let has_second = self.fresh.column(Type::Bool);
        let any = Aggregate { fold: Fold::Max, argument: is_second.into(), distinct: false, ty: Type::Bool };
        aggregates.push((has_second, any));
        (both.aggregate(groups.keys.to_vec(), aggregates), pairs, has_second.into())
    }
}

/// What is certain of the columns in a plan's rows.
fn bounds_in(plan: &Plan, sources: &Sources) -> HashMap<Column, Bounds> {
    let mut known = HashMap::from_iter(plan.inputs().into_iter().flat_map(|input| bounds_in(input, sources)));
    match plan {
        Plan::Scan { source, columns } if let Some(statistics) = sources.get(source) => {
            for (position, column) in columns {
                let own = &statistics.columns[*position];
                known.insert(*column, Bounds { range: own.range.clone(), nullable: own.nullable, can_fail: false });
            }
        }
        Plan::Extend { column, value, .. } => {
            known.insert(*column, value.bounds(&|column| known.get(&column).cloned().unwrap_or(Bounds::ANY)));
        }
        Plan::Join { kind: JoinKind::Left, right, .. } => right.columns().iter().for_each(|own| _ = known.remove(own)),
        Plan::Join { kind: JoinKind::Full, .. } => known.clear(),
        _ => {}
    }
    known
}
