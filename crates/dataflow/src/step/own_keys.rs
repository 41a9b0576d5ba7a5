//! Sending each holder only the rows and listed keys that its shards can use.
//!
//! A stage for the shards carries rows that the coordinator has gathered, and lists of keys. Both grow with the cluster, as a
//! refresh's changed groups do. Sent whole, they make each node's cost grow with it too. But the plan often shows that a run uses
//! only a part:
//!
//! | In the plan | A run uses |
//! |---|---|
//! | a list that is tested against a distribution key | the keys of its shards |
//! | rows that count only with a partner by such a key, or that are dealt to the shards by a key | the rows with those keys |
//! | a replicated branch that is left to the first shard | nothing, unless it has that shard |
//!
//! Heavy keys and NULL may be in any shard, so those go to every holder.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{JoinKind, Plan, Source, join_keys, same_value_as};
use cluster::Shard;
use exact::{Column, Expr, Function, Members, Value};
use tables::{key_hashes, shard_of};
use term_executor::Batch;

use super::{Step, scans};
use crate::budget::Held;
use crate::input::{Input, Inputs};
use crate::rosters::{Homed, homed};

/// A request is the same for all nodes, and so is encoded once, unless more than this and a quarter of it can be left out.
const LEFT_OUT_BYTES_MIN: usize = 8 << 10;
/// What cannot is copied for each node. So it must be no more than this, or than one part in so many.
const COPIED_BYTES_MAX: usize = 1 << 20;
const COPIED_ONE_IN: usize = 16;
const MEMBER_BYTES: usize = 8;

/// A column of some rows, by which a run uses only those that belong in its shards or have one of the `heavy` values.
struct RowKey {
    position: usize,
    heavy: Vec<Value>,
}

/// The keys that some shards may have.
struct Share {
    shards: BTreeSet<Shard>,
    shard_count: u32,
}

impl Share {
    /// A test of a key's hash.
    fn with(&self, heavy: &[Value]) -> impl Fn(u64) -> bool {
        let heavy = BTreeSet::from_iter(heavy.iter().map(Value::stable_hash));
        move |hash| self.shards.contains(&shard_of(hash, self.shard_count)) || heavy.contains(&hash)
    }

    /// The first member always stays, since an empty list would be false of NULL.
    fn of_list(&self, members: &Members, heavy: &[Value]) -> Members {
        let has = self.with(heavy);
        let is_used = |(place, member): &(usize, &Value)| *place == 0 || member.is_null() || has(member.stable_hash());
        members.iter().enumerate().filter(is_used).map(|(_, member)| member.clone()).collect()
    }

    fn of_rows(&self, batch: &Batch, keys: &[RowKey]) -> Batch {
        let mut are_used = vec![false; batch.rows];
        for RowKey { position, heavy } in keys {
            let (column, has) = (&batch.columns[*position], self.with(heavy));
            for (row, hash) in key_hashes(column).into_iter().enumerate() {
                are_used[row] |= column.is_null(row) || has(hash);
            }
        }
        batch.take(&Vec::from_iter((0..batch.rows as u32).filter(|row| are_used[*row as usize])))
    }
}

impl Step {
    /// Whether enough of its request can be left out for most holders.
    pub(super) fn sends_many_keys(&self) -> bool {
        let least = self.dataflow.thresholds.shrink(LEFT_OUT_BYTES_MIN);
        // A circuit is known by its plan and its inputs.
        let all = if self.wires().next().is_none() { self.bytes_of(&self.plan, &self.inputs) } else { 0 };
        all > least && {
            let (plan, inputs) = self.share_of(&[]);
            let copied = self.bytes_of(&plan, &inputs);
            all - copied > least.max(all / 4) && copied <= COPIED_BYTES_MAX.max(all / COPIED_ONE_IN)
        }
    }

    /// The same step for runs over no other shards than these.
    pub(super) fn with_own_keys(&self, shards: &[Shard]) -> Step {
        if self.wires().next().is_some() {
            return self.clone();
        }
        let (plan, inputs) = self.share_of(shards);
        let left_out = self.bytes_of(&self.plan, &self.inputs) - self.bytes_of(&plan, &inputs);
        metrics::counter!("whatif_unsent_bytes_total").increment(left_out as u64);
        Step { plan: Arc::new(plan), inputs: Arc::new(inputs), ..self.clone() }
    }

    /// About those of the lists and the rows in a part of this step.
    fn bytes_of(&self, plan: &Plan, inputs: &Inputs) -> usize {
        let held = |(source, part): (&Source, &Input)| match &self.inputs[source] {
            // Texts that are taken from a column go on sharing its buffers, so their own size tells nothing.
            Input::Rows(all) => all.size_bytes() / all.rows().max(1) as usize * part.rows() as usize,
            _ => 0,
        };
        let mut bytes = inputs.iter().map(held).sum();
        plan.walk(&mut |operator| bytes += MEMBER_BYTES * operator.exprs().into_iter().map(listed_in).sum::<usize>());
        bytes
    }

    fn share_of(&self, shards: &[Shard]) -> (Plan, Inputs) {
        let share =
            Share { shards: shards.iter().copied().collect(), shard_count: self.dataflow.cluster.shard_count() };
        let (mut plan, mut keys) = (Plan::clone(&self.plan), BTreeMap::<Source, Vec<RowKey>>::new());
        plan.walk_mut(&mut |operator| {
            if is_for_first_shard(operator) && !shards.contains(&0) {
                *operator = Plan::Values { columns: operator.columns(), rows: vec![] };
            } else if operator.exprs().into_iter().any(|expr| listed_in(expr) > 0) {
                let below = Homed::from_iter(operator.each_input().flat_map(|input| homed(input, &self.inputs)));
                operator.exprs_mut().into_iter().for_each(|expr| shorten_lists(expr, &below, &share));
            }
        });
        plan.walk(&mut |operator| {
            if let Some((source, key)) = keyed_side(operator, &self.inputs) {
                keys.entry(source.clone()).or_default().push(key);
            }
        });
        let own = |source: Source| {
            let input = match (self.inputs.get(&source)?, keys.get(&source)) {
                (Input::Rows(held), Some(keys)) if keys.len() == scans(&plan, &source) && !held.has_segments() => {
                    let batches = held.batches().iter().map(|batch| share.of_rows(batch, keys));
                    Input::Rows(Arc::new(Held::uncounted(batches.collect())))
                }
                (whole, _) => whole.clone(),
            };
            Some((source, input))
        };
        let inputs = plan.sources().into_iter().filter_map(own).collect();
        (plan, inputs)
    }
}

fn listed_in(expr: &Expr) -> usize {
    let mut values = 0;
    expr.walk(&mut |part| {
        if let Expr::Call { function: Function::In(members), .. } = part {
            values += members.len();
        }
    });
    values
}

fn shorten_lists(expr: &mut Expr, homed: &Homed, share: &Share) {
    expr.replace(&mut |part| {
        let Expr::Call { function: Function::In(members), args, ty } = part else { return None };
        let members = share.of_list(members, homed.get(&hashed_as(&args[0])?)?);
        Some(Expr::Call { function: Function::In(members), args: args.clone(), ty: *ty })
    });
}

/// The column whose values and hashes an expression has.
fn hashed_as(expr: &Expr) -> Option<Column> {
    let keeps_hashes =
        |column: &Column| column.ty.is_integer() || (column.ty == expr.ty() && !column.ty.has_synonyms());
    same_value_as(expr).filter(keeps_hashes)
}

fn is_for_first_shard(operator: &Plan) -> bool {
    matches!(operator, Plan::Join { kind: JoinKind::Semi, right, .. }
        if matches!(**right, Plan::Scan { source: Source::FirstShard, .. }))
}

/// A source of rows that is one side of this join, if only those count whose key belongs in the run's shards.
fn keyed_side<'a>(operator: &'a Plan, inputs: &Inputs) -> Option<(&'a Source, RowKey)> {
    let Plan::Join { kind, left, right, on } = operator else { return None };
    if let Plan::Scan { source: Source::OwnHashes, .. } = **right {
        let Some(Expr::Call { args, .. }) = on.first().filter(|_| *kind == JoinKind::Semi) else { return None };
        let Expr::Call { function: Function::Hash, args, .. } = args.first()? else { return None };
        let (source, position) = origin(left, hashed_as(&args[0])?, inputs)?;
        return Some((source, RowKey { position, heavy: vec![] }));
    }
    if on.iter().any(Expr::can_fail) {
        return None;
    }
    let keyed = |(rows, own): (&'a Plan, &Expr), (partners, theirs): (&Plan, &Expr)| {
        let (source, position) = origin(rows, hashed_as(own)?, inputs)?;
        Some((source, RowKey { position, heavy: homed(partners, inputs).remove(&hashed_as(theirs)?)? }))
    };
    join_keys(on, &left.columns()).0.iter().find_map(|key| {
        let (left, right) = ((&**left, &key.left), (&**right, &key.right));
        match kind {
            JoinKind::Full => None,
            JoinKind::Inner | JoinKind::Semi => keyed(right, left).or_else(|| keyed(left, right)),
            JoinKind::Left | JoinKind::Anti | JoinKind::Mark(_) => keyed(right, left),
        }
    })
}

/// Where a column lies among rows that travel, if the plan takes those one by one, and fails on none.
fn origin<'a>(mut plan: &'a Plan, mut wanted: Column, inputs: &Inputs) -> Option<(&'a Source, usize)> {
    loop {
        plan = match plan {
            _ if plan.exprs().into_iter().any(Expr::can_fail) => return None,
            Plan::Scan { source, columns } if matches!(inputs.get(source), Some(Input::Rows(_))) => {
                return columns.iter().find(|(_, own)| *own == wanted).map(|(position, _)| (source, *position));
            }
            Plan::Extend { input, column, value } if *column == wanted => {
                wanted = hashed_as(value)?;
                input
            }
            Plan::Extend { input, .. } | Plan::Filter { input, .. } | Plan::Keep { input, .. } => input,
            _ => return None,
        };
    }
}
