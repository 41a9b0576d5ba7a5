//! Taking a real change up through a plan.
//!
//! | Operator | A change in its input |
//! |---|---|
//! | works row by row, or is an additive aggregate | passes through it |
//! | a join | meets only its partners. On the right of any but an inner join, it makes those partners count as changed. |
//! | another aggregate, or a window | removes the groups that it touches as they were, and adds them as they are |

use std::pin::Pin;

use algebra::{Estimate, JoinKind, Plan, join_keys};
use exact::{Column, Columns, Expr, Result};

use super::keys::Keys;
use super::{Refresh, declined};
use crate::build::{is_empty, renamed};

/// A removed row is computed, looked for and often stored again. So with more than one in so many, the definition is cheaper.
const CHANGED_ONE_IN: u64 = 3;
/// A change tells the other side of a join its keys if that has so many rows, and on each node so many times its own.
const NARROWED_ROWS_MIN: u64 = 30_000;
const NARROWING_GAIN: u64 = 16;

/// The rows `before` are `kept` and `removed`, and those `now` are `kept` and `added`. All have the plan's columns, under its numbers.
pub(super) struct Delta {
    pub before: Plan,
    pub now: Plan,
    pub kept: Plan,
    pub removed: Vec<Plan>,
    pub added: Vec<Plan>,
    /// An estimate of the share of its rows that have changed.
    pub share: f64,
    /// Values among which are those of all changed rows, if some are at hand.
    known: Option<Keys>,
    /// The columns that take all their values in the changed rows, since those were paired with anything.
    crossed: Columns,
}

impl Delta {
    fn none(plan: &Plan) -> Delta {
        let [before, now, kept] = [(); 3].map(|()| plan.clone());
        Delta { before, now, kept, removed: vec![], added: vec![], share: 0.0, known: None, crossed: Columns::new() }
    }

    fn is_none(&self) -> bool {
        self.removed.is_empty() && self.added.is_empty()
    }

    fn changed(&self) -> Vec<Plan> {
        [&self.removed[..], &self.added].concat()
    }

    fn map(self, map: impl Fn(Plan) -> Plan) -> Delta {
        let [removed, added] = [self.removed, self.added].map(|parts| parts.into_iter().map(&map).collect());
        Delta { before: map(self.before), now: map(self.now), kept: map(self.kept), removed, added, ..self }
    }
}

/// The same operator over other inputs.
pub(super) fn over(operator: &Plan, inputs: impl IntoIterator<Item = Plan>) -> Plan {
    let mut operator = operator.clone();
    operator.inputs_mut().into_iter().zip(inputs).for_each(|(own, input)| *own = input);
    operator
}

impl Refresh<'_> {
    pub(super) fn delta<'s>(&'s mut self, plan: &'s Plan) -> Pin<Box<dyn Future<Output = Result<Delta>> + Send + 's>> {
        Box::pin(async move {
            // A chain of such operators may be thousands long, and so takes no recursion.
            let (mut below, mut chain) = (plan.clone(), vec![]);
            while passes_changes(&below) {
                let input = below.inputs_mut()[0].take();
                chain.push(std::mem::replace(&mut below, input));
            }
            let mut inputs = vec![];
            for input in below.inputs() {
                inputs.push(self.delta(input).await?);
            }
            let mut delta = self.through(&below, inputs).await?;
            [&mut delta.removed, &mut delta.added].into_iter().for_each(|parts| parts.retain(|part| !is_empty(part)));
            Ok(delta.map(|rows| chain.iter().rev().fold(rows, |rows, operator| over(operator, [rows]))))
        })
    }

    async fn through(&mut self, operator: &Plan, mut inputs: Vec<Delta>) -> Result<Delta> {
        match operator {
            Plan::Scan { source, columns } if let Some(change) = self.editor.changed(source) => {
                let [before, kept, removed, added] = [&change.before, &change.kept, &change.removed, &change.added];
                let share = self.count(removed).max(self.count(added)) as f64 / self.count(source).max(1) as f64;
                let [before, kept, removed, added] =
                    [before, kept, removed, added].map(|part| self.scan(part, columns.iter().copied()));
                Ok(Delta { before, kept, removed: vec![removed], added: vec![added], share, ..Delta::none(operator) })
            }
            _ if inputs.iter().all(Delta::is_none) => Ok(Delta::none(operator)),
            Plan::Union { columns, .. } => {
                let all = |part: fn(&Delta) -> &Plan| over(operator, inputs.iter().map(part).cloned());
                let mut delta =
                    Delta { before: all(|it| &it.before), kept: all(|it| &it.kept), ..Delta::none(operator) };
                for input in inputs {
                    delta.share += input.share * self.estimate(&input.now) / self.estimate(operator).max(1.0);
                    delta.removed.extend(input.removed.into_iter().map(|part| renamed(part, columns)));
                    delta.added.extend(input.added.into_iter().map(|part| renamed(part, columns)));
                }
                Ok(delta)
            }
            Plan::Join { kind, on, .. } if *kind != JoinKind::Full => {
                self.joined(*kind, on, inputs.remove(0), inputs.remove(0)).await
            }
            Plan::Aggregate { keys, .. } => self.regrouped(operator, keys, inputs.remove(0)).await,
            Plan::Window { window, .. } => self.regrouped(operator, &window.partition, inputs.remove(0)).await,
            Plan::Recursion { .. } => declined("the changes reach a recursive query"),
            _ => declined("the changes reach a FULL JOIN or a LIMIT"),
        }
    }

    async fn joined(&mut self, kind: JoinKind, on: &[Expr], mut left: Delta, mut right: Delta) -> Result<Delta> {
        let keys = join_keys(on, &left.now.columns()).0;
        let (ours, theirs): (Vec<Expr>, Vec<Expr>) = keys.into_iter().map(|key| (key.left, key.right)).unzip();
        let mut crossed = &left.crossed | &right.crossed;
        let known = match (left.is_none(), right.is_none()) {
            (false, true) => left.known.take(),
            (true, false) if kind == JoinKind::Inner => right.known.take(),
            _ => None,
        };
        for side in [&left, &right].into_iter().filter(|side| ours.is_empty() && side.is_none()) {
            crossed.extend(side.now.columns());
        }
        let mut met = None;
        if kind != JoinKind::Inner && !right.is_none() {
            let keys = self.changed_keys(&right, theirs.clone()).await?.of(ours.clone());
            right.share = self.share_of(&keys, &left.now);
            let partners = self.among(left.kept.clone(), &keys);
            left.kept = keys.others(left.kept);
            left.removed.push(partners.clone());
            left.added.push(partners.clone());
            met = Some((partners, keys.of(theirs.clone())));
            (right.removed, right.added) = (vec![], vec![]);
        }
        let join = |left: Plan, right: Plan| left.join(kind, right, on.to_vec());
        let mut parts = [vec![], vec![]];
        let sides = [(left.removed, &right.before, right.removed), (left.added, &right.now, right.added)];
        for ((from_left, whole_right, from_right), parts) in sides.into_iter().zip(&mut parts) {
            for part in from_left {
                let partners = match &met {
                    Some((partners, keys)) if *partners == part => self.around(whole_right.clone(), keys),
                    _ => self.partners(&part, &ours, whole_right, &theirs).await?,
                };
                parts.push(join(part, partners));
            }
            for part in from_right {
                parts.push(join(self.partners(&part, &theirs, &left.kept, &ours).await?, part));
            }
        }
        let [removed, added] = parts;
        let [before, now, kept] =
            [join(left.before, right.before), join(left.now, right.now), join(left.kept, right.kept)];
        Ok(Delta { before, now, kept, removed, added, share: left.share + right.share, known, crossed })
    }

    /// Rows of one side of a join, among which are all that have the keys of a part of the other.
    async fn partners(&mut self, part: &Plan, keys: &[Expr], side: &Plan, own_keys: &[Expr]) -> Result<Plan> {
        let [rows_min, gain] = [NARROWED_ROWS_MIN, NARROWING_GAIN].map(|full| self.thresholds.shrink(full) as f64);
        let gain = gain * self.editor.nodes().unwrap_or(1) as f64;
        if keys.is_empty() || is_empty(part) || self.estimate(side) < rows_min.max(gain * self.estimate(part)) {
            return Ok(side.clone());
        }
        let keys = self.keys_in(vec![part.clone()], keys.to_vec()).await?.of(own_keys.to_vec());
        Ok(self.around(side.clone(), &keys))
    }

    /// For an operator whose rows for some values of the keys come from its input's rows with those values.
    async fn regrouped(&mut self, operator: &Plan, keys: &[Column], input: Delta) -> Result<Delta> {
        self.check_is_little(&input)?;
        let keys = keys.iter().filter(|key| !input.crossed.contains(key)).map(|key| (*key).into()).collect();
        let keys = self.changed_keys(&input, keys).await?;
        let share = input.share.max(self.share_of(&keys, &input.now));
        let [removed, added] = [&input.before, &input.now].map(|rows| vec![self.among(rows.clone(), &keys)]);
        let kept = keys.others(input.now.clone());
        let mut delta = Delta { kept, removed, added, share, known: Some(keys), ..input };
        [&mut delta.removed, &mut delta.added].into_iter().for_each(|parts| parts.retain(|part| !is_empty(part)));
        self.check_is_little(&delta)?;
        Ok(delta.map(|rows| over(operator, [rows])))
    }

    async fn changed_keys(&mut self, delta: &Delta, values: Vec<Expr>) -> Result<Keys> {
        if values.is_empty() {
            return declined("a total over all rows has changed, on which many terms depend");
        }
        match delta.known.as_ref().and_then(|known| known.project(&values)) {
            Some(rows) => self.distinct_keys(&rows, values),
            None => self.keys_in(delta.changed(), values).await,
        }
    }

    fn share_of(&self, keys: &Keys, plan: &Plan) -> f64 {
        let estimate = Estimate::of(plan, self.editor.sources());
        let all: f64 = keys.values.iter().map(|value| estimate.distinct(value)).product();
        (keys.count() as f64 / all.min(estimate.rows).max(1.0)).min(1.0)
    }

    pub(super) fn check_is_little(&self, delta: &Delta) -> Result<()> {
        match delta.share.min(1.0) * self.thresholds.shrink(CHANGED_ONE_IN) as f64 <= 1.0 {
            true => Ok(()),
            false => declined(super::TOO_MUCH),
        }
    }
}

fn passes_changes(operator: &Plan) -> bool {
    use Plan::*;
    matches!(
        operator,
        Filter { .. } | Extend { .. } | Keep { .. } | Series { .. } | Sort { .. } | Aggregate { additive: true, .. }
    )
}
