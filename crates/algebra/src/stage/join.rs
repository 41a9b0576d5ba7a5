//! Joins over shards.
//!
//! A join works shard by shard if every left row finds all its matches in its own shard: because the right side is
//! replicated, or because both are spread by the join's key. The other cases are brought to these two.

use std::cmp::Reverse;

use exact::{Column, Expr, Function, Result, Type, Value};

use super::aggregate::grouped;
use super::copies::copies_agree;
use super::part::{Key, Part, heavy_and_light, merged, same_value_as};
use super::{Planner, Wanted, reads_a_stage};
use crate::estimate::Estimate;
use crate::{JoinKey, JoinKind, Plan, estimate_rows, join_keys};

/// A side with at most one in this many of the rows that may be gathered is always copied, since a shuffle needs every node's disk.
const COPIED_ONE_IN: f64 = 4.0;
/// A row that a node shuffles costs it as much as this many that it is sent a copy of.
const COPIES_A_SHUFFLED_ROW: f64 = 2.0;
/// No more nodes are counted on to share a shuffle, since nothing tells whether one value has most of the rows.
const SHARING_NODES_MAX: f64 = 16.0;

/// A join apart from its inputs.
#[derive(Clone, Copy)]
struct Join<'a> {
    kind: JoinKind,
    on: &'a [Expr],
    /// Of its result.
    wanted: &'a Wanted,
    /// The inputs before they were staged, for estimates.
    left: &'a Plan,
    right: &'a Plan,
}

impl Join<'_> {
    fn mirrored(self, kind: JoinKind) -> Self {
        Join { kind, left: self.right, right: self.left, ..self }
    }

    fn reads(&self) -> Wanted {
        self.on.iter().flat_map(Expr::columns).collect()
    }

    fn needs(&self) -> Wanted {
        self.wanted | &self.reads()
    }

    /// The columns that it demands to be equal, each pair both ways round, and whether NULLs are.
    fn equalities(&self) -> impl Iterator<Item = (Column, Column, bool)> {
        let pair = |condition: &Expr| {
            let Expr::Call { function: function @ (Function::Equal | Function::Same), args, .. } = condition else {
                return None;
            };
            let a = same_value_as(&args[0])?;
            let b = same_value_as(&args[1])?;
            let nulls = *function == Function::Same;
            are_alike(a.ty, b.ty).then_some([(a, b, nulls), (b, a, nulls)])
        };
        self.on.iter().filter_map(pair).flatten()
    }

    /// The join of each shard's own rows.
    fn local(&self, left: Part, right: Part) -> Part {
        let padded = |part: &Part| part.keys().iter().map(Key::padded).collect::<Vec<_>>();
        let keys = (!left.is_replicated() || !right.is_replicated()).then(|| match self.kind {
            JoinKind::Inner => {
                let mut keys = [left.keys(), right.keys()].concat();
                let mut pairs = Vec::from_iter(self.equalities().map(|(known, equal, _)| (known, equal)));
                pairs.extend([self.left, self.right].into_iter().flat_map(copies));
                while let Some(key) = pairs.iter().find_map(|pair| carried_over(&keys, *pair)) {
                    keys.push(key);
                }
                keys
            }
            JoinKind::Left => [left.keys(), &padded(&right)].concat(),
            JoinKind::Full => [padded(&left), padded(&right)].concat(),
            _ => left.keys().to_vec(),
        });
        Part { plan: left.plan.join(self.kind, right.plan, self.on.to_vec()), keys }
    }

    /// Keys of the two sides that it makes equal, with the values that are split on either side and can match.
    fn shared_key(&self, left: &Part, right: &Part) -> Option<(Key, Key)> {
        let pairs = self.equalities().filter_map(|(a, b, nulls_equal)| {
            let matching = |key: &Key| {
                let split = key.split.iter().filter(|value| nulls_equal || **value != Value::Null);
                Key { column: key.column, split: split.cloned().collect() }
            };
            Some((matching(left.key(&a.into())?), matching(right.key(&b.into())?)))
        });
        pairs.min_by_key(|(a, b)| a.split.len() + b.split.len())
    }
}

/// The columns of a plan of which one is a copy of the other, each pair both ways round.
fn copies(plan: &Plan) -> Vec<(Column, Column)> {
    let mut pairs = vec![];
    plan.walk(&mut |node| {
        if let Plan::Extend { column, value: Expr::Column(original), .. } = node {
            pairs.extend([(*original, *column), (*column, *original)]);
        }
    });
    pairs
}

/// The key that a column is by being `equal` to a `known` one, unless it is as good a key already.
fn carried_over(keys: &[Key], (known, equal): (Column, Column)) -> Option<Key> {
    let best = |column| keys.iter().filter(|key| key.column == column).min_by_key(|key| key.split.len());
    let split = &best(known)?.split;
    best(equal).is_none_or(|own| own.split.len() > split.len()).then(|| Key { column: equal, split: split.clone() })
}

/// Whether equal values of these types are the same kind of [`Value`], and so hash to the same shard.
fn are_alike(a: Type, b: Type) -> bool {
    a == b || (a.is_integer() && b.is_integer()) || (a.is_numeric() && b.is_numeric())
}

impl Planner<'_> {
    pub(super) fn join(
        &mut self,
        kind: JoinKind,
        left: &Plan,
        right: &Plan,
        on: &[Expr],
        wanted: &Wanted,
    ) -> Result<Part> {
        let join = Join { kind, on, wanted, left, right };
        let needs = join.needs();
        let mut left = self.part(left, &needs, None)?;
        let mut right = self.part(right, &needs, None)?;
        let mut shared = join.shared_key(&left, &right);
        if shared.is_none()
            && let Some(key) = self.key_to_shuffle_by(join, &left, &right)
        {
            if let Some(joined) = self.with_partners_only(join, &left, &right, &key)? {
                return Ok(joined);
            }
            let (a, b);
            (left, a) = self.spread_by(left, &key.left, &needs);
            (right, b) = self.spread_by(right, &key.right, &needs);
            shared = Some((a, b));
        }
        // A full join must see all of a replicated row's matches in one place, to tell that it has none.
        if kind == JoinKind::Full && shared.is_none() && self.rows(join.left).max(self.rows(join.right)) > self.few_rows
        {
            right = self.beside(join, right, &left)?;
            left = self.beside(join, left, &right)?;
            shared = join.shared_key(&left, &right);
        }
        match shared {
            Some((a, b)) if a.split.is_empty() && b.split.is_empty() => Ok(join.local(left, right)),
            Some(keys) if left.may_be_copied() && right.may_be_copied() => {
                self.with_heavy_values(join, left, right, keys)
            }
            _ => Ok(self.apart(join, left, right)),
        }
    }

    fn rows(&self, plan: &Plan) -> f64 {
        estimate_rows(plan, self.sources)
    }

    /// A replicated part with each row in the one shard where the `other` side has its matches, if that can be told.
    fn beside(&mut self, join: Join, part: Part, other: &Part) -> Result<Part> {
        let own = part.plan.columns();
        let has_one_shard = |column: Column| other.key(&column.into()).is_some_and(|key| key.split.is_empty());
        match join.equalities().find(|(ours, theirs, _)| own.contains(ours) && has_one_shard(*theirs)) {
            Some((column, ..)) if part.is_replicated() && !reads_a_stage(&part.plan) => {
                self.repeatable(part, &join.needs()).in_own_shards(column, &mut self.fresh)
            }
            _ => Ok(part),
        }
    }

    /// If the smaller side is too large to gather, or dearer to copy to every node than a shuffle is: the key that moves the fewest rows, and then spreads them best.
    fn key_to_shuffle_by(&self, join: Join, left: &Part, right: &Part) -> Option<JoinKey> {
        if left.is_replicated() || right.is_replicated() {
            return None;
        }
        let ours = Estimate::of(join.left, self.sources);
        let theirs = Estimate::of(join.right, self.sources);
        let moved = |part: &Part, value: &Expr, estimate: &Estimate| {
            if part.key(value).is_some() { 0 } else { estimate.rows as u64 }
        };
        let (keys, _) = join_keys(join.on, &join.left.columns());
        let moved = |key: &JoinKey| moved(left, &key.left, &ours).saturating_add(moved(right, &key.right, &theirs));
        let spread = |key: &JoinKey| ours.distinct(&key.left).min(theirs.distinct(&key.right));
        let best = keys.iter().min_by_key(|key| (moved(key), Reverse(spread(key) as u64)))?;
        let copied = ours.rows.min(theirs.rows);
        let nodes = if self.is_open { 1.0 } else { self.nodes }.min(SHARING_NODES_MAX).min(spread(best));
        let is_cheaper = nodes > 1.0 && moved(best) as f64 / nodes * COPIES_A_SHUFFLED_ROW < copied;
        (copied > self.gather_rows_max / if is_cheaper { COPIED_ONE_IN } else { 1.0 }).then(|| best.clone())
    }

    /// A semijoin reduction, for a side that would be shuffled though it has few values of the key: those values are gathered, and only
    /// the other side's rows that have one are copied. That reads the side twice, where a shuffle would send and store every row of it.
    fn with_partners_only(&mut self, join: Join, left: &Part, right: &Part, key: &JoinKey) -> Result<Option<Part>> {
        let (Some(column), Some(_)) = (same_value_as(&key.left), same_value_as(&key.right)) else { return Ok(None) };
        let (ours, theirs) = (Estimate::of(join.left, self.sources), Estimate::of(join.right, self.sources));
        if join.kind == JoinKind::Inner && theirs.rows > ours.rows {
            let key = JoinKey { left: key.right.clone(), right: key.left.clone(), ..*key };
            return self.with_partners_only(join.mirrored(JoinKind::Inner), right, left, &key);
        }
        let values = ours.distinct(&key.left);
        let partners = theirs.rows * (values / theirs.distinct(&key.right)).min(1.0);
        let pays = left.key(&key.left).is_none()
            && values.max(partners) <= self.gather_rows_max / COPIED_ONE_IN
            && (values + partners) * SHARING_NODES_MAX <= ours.rows;
        let is_sound = join.kind != JoinKind::Full && left.may_be_copied() && copies_agree(&left.plan, join.on);
        if self.is_open || !pays || !is_sound {
            return Ok(None);
        }
        let values = self.gather_distinct(left.clone(), &[column].into());
        let function = if key.nulls_equal { Function::Same } else { Function::Equal };
        let has_value = Expr::call(function, vec![key.right.clone(), key.left.clone()])?;
        let partners = right.clone().map(|right| right.join(JoinKind::Semi, values.plan, vec![has_value]));
        Ok(Some(join.local(left.clone(), self.broadcast(join, partners))))
    }

    /// The part with this value as a key, shuffled unless it is one already.
    fn spread_by(&mut self, part: Part, value: &Expr, wanted: &Wanted) -> (Part, Key) {
        if let Some(key) = part.key(value).cloned() {
            return (part, key);
        }
        let (part, column) = self.computed(part, value);
        let part = part.narrowed(&(wanted | &Wanted::from([column])));
        (self.shuffle(part, column), Key { column, split: vec![] })
    }

    /// A join whose sides share a key, but for some heavy values. Only the rows with those are treated as apart.
    fn with_heavy_values(&mut self, join: Join, left: Part, right: Part, (a, b): (Key, Key)) -> Result<Part> {
        let right_is_heavier =
            a.split.is_empty() || (!b.split.is_empty() && self.rows(join.right) > self.rows(join.left));
        if join.kind == JoinKind::Inner && right_is_heavier {
            return self.with_heavy_values(join.mirrored(JoinKind::Inner), right, left, (b, a));
        }
        let split = merged(&a.split, &b.split);
        let (heavy, light) = heavy_and_light(b.column, &split)?;
        let heavy_right = right.clone().filter(heavy);
        let light_right = right.filter(light);
        if join.kind.is_existence_test() || (join.kind != JoinKind::Full && !right_is_heavier) {
            // Every shard gets the right side's heavy rows beside its own light ones, and the left is read once.
            let columns = light_right.columns_among(&join.needs());
            let everywhere = Part { keys: Some(vec![]), ..self.broadcast(join, heavy_right) };
            let right = self.together(vec![light_right, everywhere], columns);
            return Ok(join.local(left, right));
        }
        let (heavy, light) = heavy_and_light(a.column, &split)?;
        let heavy_left = left.clone().filter(heavy);
        let light_left = left.filter(light);
        let (heavy_left, heavy_right) = if right_is_heavier {
            (self.gather(heavy_left, &join.needs()), heavy_right)
        } else {
            (heavy_left, self.gather(heavy_right, &join.needs()))
        };
        let mut heavy = self.apart(join, heavy_left, heavy_right);
        let light = join.local(light_left, light_right);
        if join.kind == JoinKind::Left {
            // Wherever these rows are, they have split values.
            heavy = if heavy.is_replicated() { heavy.in_first_shard(vec![]) } else { heavy };
            heavy.keys = Some(vec![Key { column: a.column, split }]);
        }
        let columns = light.columns_among(join.wanted);
        Ok(self.together(vec![light, heavy], columns))
    }

    /// A join whose matches may be in different shards.
    fn apart(&mut self, join: Join, mut left: Part, mut right: Part) -> Part {
        // Rows that were gathered are not sent out again to meet fewer.
        let outweighs = |part: &Part, own, other| {
            part.is_replicated() && reads_a_stage(&part.plan) && self.rows(own) > self.rows(other).max(self.few_rows)
        };
        if outweighs(&left, join.left, join.right) || outweighs(&right, join.right, join.left) {
            (left, right) = (self.gather(left, &join.needs()), self.gather(right, &join.needs()));
        }
        if left.is_replicated() && right.is_replicated() {
            return join.local(left, right);
        }
        if right.is_replicated()
            || (!left.is_replicated() && self.rows(join.right) <= self.rows(join.left).max(self.few_rows))
        {
            right = self.broadcast(join, right);
            if join.kind != JoinKind::Full {
                return join.local(left, right);
            }
            return self.replicated_left(join.mirrored(JoinKind::Full), right, left);
        }
        left = self.repeatable(left, &join.needs());
        if join.kind == JoinKind::Inner { join.local(left, right) } else { self.replicated_left(join, left, right) }
    }

    /// The right side as a replicated part.
    fn broadcast(&mut self, join: Join, right: Part) -> Part {
        if right.is_replicated() || !join.kind.is_existence_test() {
            return self.repeatable(right, &join.needs());
        }
        self.gather_distinct(right, &join.reads())
    }

    /// Enough rows to tell which values these columns take together.
    fn gather_distinct(&mut self, part: Part, wanted: &Wanted) -> Part {
        let keys = part.columns_among(wanted);
        if keys.is_empty() {
            return self.gather_first(part, wanted, Some(1), |any| any);
        }
        let distinct = |input| grouped(input, keys.clone(), vec![], true);
        self.cut(part.map(distinct), |parts| Some(distinct(parts.clone())))
    }

    /// A join other than an inner one of a replicated left side with a sharded right side. No shard can tell alone that a
    /// left row has no match, so the values that do match are gathered.
    fn replicated_left(&mut self, join: Join, left: Part, right: Part) -> Part {
        // Both sides are computed twice below, and the copies must agree on which rows match.
        let may_be_copied = |part: &Part| part.may_be_copied() && copies_agree(&part.plan, join.on);
        if self.rows(join.right) <= self.few_rows || !may_be_copied(&left) || !may_be_copied(&right) {
            let right = self.broadcast(join, right);
            return join.local(left, right);
        }
        let matching = join.mirrored(JoinKind::Semi).local(right.clone(), left.clone());
        let right_reads = right.columns_among(&join.reads()).into_iter().collect();
        let matching = self.gather_distinct(matching, &right_reads);
        if join.kind.is_existence_test() {
            return join.local(left, matching);
        }
        let mut unmatched = Join { kind: JoinKind::Anti, ..join }.local(left.clone(), matching);
        let mut own = left.columns_among(join.wanted);
        for column in right.columns_among(join.wanted) {
            let null = self.fresh.column(column.ty);
            own.push(null);
            unmatched = unmatched.extend(null, &Expr::null(column.ty));
        }
        let columns = [left.columns_among(join.wanted), right.columns_among(join.wanted)].concat();
        let kind = if join.kind == JoinKind::Full { JoinKind::Left } else { JoinKind::Inner };
        let matched = join.mirrored(kind).local(right, left);
        let parts = vec![matched.renumbered(&columns, &mut self.fresh), unmatched.renumbered(&own, &mut self.fresh)];
        Part::union(parts, columns)
    }
}
