//! The queries for a violation.
//!
//! Where a change has few keys they are fetched first, and the other side is read for just that list, by which it skips shards and files.
//! Many keys are joined or grouped like any query's, and so moved between shards unless they are the distribution key.

use std::collections::HashSet;
use std::sync::Arc;

use algebra::{Fresh, JoinKind, Plan};
use dataflow::{Executor, Input, Inputs, statistics};
use exact::{Aggregate, Code, Column, Error, Expr, Fold, Function, Result, Type, Value};
use futures::TryStreamExt;
use itertools::Itertools;
use statement::Call;
use tables::{Constrained, Format, Found, Id};

use crate::Tables;
use crate::at_hand::{AtHand, Kept};
use crate::change::{not, over};
use crate::errors::Finding;

/// The most keys that are fetched, and sent along as a list.
const FEW_KEYS: u64 = 20_000;
/// With more new keys than this, a table's keys are all grouped, which can spill, and not first joined to them.
const JOINED_KEYS_MAX: i64 = 1 << 20;
/// A table with no more rows is searched sooner than a query is planned.
const KEPT_ROWS_MAX: u64 = 1000;
/// Above this many rows of tables, a query is work for the table executor.
const TABLE_ROWS_FEW: u64 = 100_000;

type Key = Vec<Value>;

pub(crate) enum Keys {
    Few(Vec<Key>, Vec<Type>),
    /// Not none.
    Many(Plan),
}

impl Keys {
    pub fn are_none(&self) -> bool {
        matches!(self, Keys::Few(keys, _) if keys.is_empty())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Search<'a>(pub &'a dyn Tables);

impl Search<'_> {
    /// One of the rows for which a condition is false.
    pub async fn failing(self, table: &Constrained, rows: &Plan, condition: &Expr) -> Result<Option<Finding>> {
        let failing = rows.clone().filter(vec![not(over(condition, &rows.columns()))]);
        if !self.has_row(failing.clone()).await? {
            return Ok(None);
        }
        let row = match self.0.may_quote(table).await {
            true => self.first(failing, 1).await,
            false => Ok(vec![]),
        };
        match row {
            // A capture may be left with only the columns that were needed so far.
            Err(gone) if gone.code == Code::UNDECLARED => Ok(Some(Finding::Fails(None))),
            row => Ok(Some(Finding::Fails(row?.pop()))),
        }
    }

    /// A key of the `added` rows that `all` have more than once.
    pub async fn repeated(
        self,
        added: &Plan,
        all: &Plan,
        columns: &[usize],
        are_nulls_distinct: bool,
    ) -> Result<Option<Finding>> {
        let types = types_at(all, columns);
        let [new, mut all] = [keys(added, columns, &types)?, keys(all, columns, &types)?]
            .map(|keys| if are_nulls_distinct { without_nulls(keys) } else { keys });
        let repeated = |keys: &[Key]| keys.iter().duplicates().next().cloned().map(Finding::Repeated);
        let few = self.first(new.clone(), self.few_keys() + 1).await?;
        if let Some(finding) = repeated(&few) {
            return Ok(Some(finding));
        } else if few.len() as u64 <= self.few_keys() {
            let count = few.len() as u64;
            // Any more rows than keys have one twice.
            return Ok(if count == 0 { None } else { repeated(&self.first(among(all, few), count + 1).await?) });
        }
        if new != all {
            all = self.near(all, &new, are_nulls_distinct).await?;
        }
        let (key, count) = (all.columns(), Fresh::after([&all]).column(Type::Int8));
        let is_repeated = Expr::call(Function::Greater, vec![count.into(), Expr::Literal(Value::Int(1), Type::Int8)])?;
        let counted = all.aggregate(key.clone(), vec![(count, Aggregate::count_rows())]);
        Ok(self.first(counted.filter(vec![is_repeated]).keep(key), 1).await?.pop().map(Finding::Repeated))
    }

    /// Some of `all` keys, among them those that are `new`. Keys that grow from load to load so spare the earlier loads' files.
    async fn near(self, mut all: Plan, new: &Plan, are_nulls_distinct: bool) -> Result<Plan> {
        let (mut fresh, first) = (Fresh::after([new]), new.columns()[0]);
        let ends = [Fold::Min, Fold::Max].map(|fold| Aggregate::new(fold, first.into(), false));
        let summary = ends.into_iter().chain([Ok(Aggregate::count_rows())]).map_ok(|it| (fresh.column(it.ty), it));
        let summary = self.first(new.clone().aggregate(vec![], summary.try_collect()?), 1).await?.pop();
        let Some([min, max, Value::Int(count)]) = summary.as_deref() else { return Err(Error::internal("no count")) };
        if are_nulls_distinct {
            let own = Expr::from(all.columns()[0]);
            let bound =
                |function, end: &Value| Expr::call(function, vec![own.clone(), Expr::Literal(end.clone(), first.ty)]);
            all = all.filter(vec![bound(Function::GreaterOrEqual, min)?, bound(Function::LessOrEqual, max)?]);
        }
        let equal = if are_nulls_distinct { Function::Equal } else { Function::Same };
        if *count <= JOINED_KEYS_MAX { joined(all, JoinKind::Semi, new, equal) } else { Ok(all) }
    }

    /// A key of the child's rows that none of the parent's has.
    pub async fn without_parent(
        self,
        (child, columns): (&Plan, &[usize]),
        (parent, rows, key): (&Arc<Constrained>, &Plan, &[Id]),
        is_full: bool,
    ) -> Result<Option<Finding>> {
        if is_full && columns.len() > 1 {
            let row = child.columns();
            let nulls = || columns.iter().map(|position| is_null(row[*position]));
            if self.has_row(child.clone().filter(vec![Expr::any(nulls()), not(Expr::all(nulls()))])).await? {
                return Ok(Some(Finding::MixesNulls));
            }
        }
        let key = parent.positions(key);
        let types = compared_in(types_at(child, columns), types_at(rows, &key))?;
        let (used, present) = (without_nulls(keys(child, columns, &types)?), keys(rows, &key, &types)?);
        // Whoever moves a million rows to one plan need not read them.
        if let Some(candidates) = self.at_hand(used.clone()).await?.into_candidates()
            && self.lacked(candidates, &present).await?.is_empty()
        {
            return Ok(None);
        }
        let missing = match self.missing(used, Some(&present)).await? {
            Keys::Few(keys, _) => keys,
            Keys::Many(keys) => self.first(keys, 1).await?,
        };
        Ok(missing.into_iter().next().map(|key| Finding::Lacked { parent: parent.clone(), key, types }))
    }

    /// The keys of the parent's `removed` rows that those which are `left` lack, in the types in which they meet the child's.
    pub async fn vanished(
        self,
        (parent, removed, key): (&Constrained, &Plan, &[Id]),
        left: Option<&Plan>,
        (child, columns): (&Constrained, &[usize]),
    ) -> Result<Keys> {
        let key = parent.positions(key);
        let types =
            compared_in(columns.iter().map(|at| child.table.columns[*at].ty).collect(), types_at(removed, &key))?;
        let left = left.map(|left| keys(left, &key, &types)).transpose()?;
        self.missing(without_nulls(keys(removed, &key, &types)?), left.as_ref()).await
    }

    /// One of those that the child's rows have.
    pub async fn still_used(
        self,
        vanished: Keys,
        parent: &Arc<Constrained>,
        (child, columns): (&Plan, &[usize]),
    ) -> Result<Option<Finding>> {
        let (used, types) = match vanished {
            Keys::Few(vanished, types) => (among(keys(child, columns, &types)?, vanished), types),
            Keys::Many(vanished) => {
                let types = Vec::from_iter(vanished.columns().iter().map(|column| column.ty));
                (joined(keys(child, columns, &types)?, JoinKind::Semi, &vanished, Function::Equal)?, types)
            }
        };
        let key = self.first(distinct(used), 1).await?.pop();
        Ok(key.map(|key| Finding::StillUsed { parent: parent.clone(), key, types }))
    }

    /// Those of the `wanted` keys that are not `present`.
    async fn missing(self, wanted: Plan, present: Option<&Plan>) -> Result<Keys> {
        let types = wanted.columns().iter().map(|column| column.ty).collect();
        let mut wanted = distinct(wanted);
        let mut few = self.first(wanted.clone(), self.few_keys() + 1).await?;
        let is_many = |keys: &[Key]| keys.len() as u64 > self.few_keys();
        match present {
            Some(present) if is_many(&few) => {
                wanted = joined(wanted, JoinKind::Anti, present, Function::Equal)?;
                few = self.first(wanted.clone(), self.few_keys() + 1).await?;
            }
            Some(present) => few = self.lacked(few, present).await?,
            None => {}
        }
        Ok(if is_many(&few) { Keys::Many(wanted) } else { Keys::Few(few, types) })
    }

    /// The same for a list, in which none comes twice.
    async fn lacked(self, mut wanted: Vec<Key>, present: &Plan) -> Result<Vec<Key>> {
        if !wanted.is_empty() {
            let found = self.first(distinct(among(present.clone(), wanted.clone())), wanted.len() as u64).await?;
            let found = HashSet::<Key>::from_iter(found);
            wanted.retain(|key| !found.contains(key));
        }
        Ok(wanted)
    }

    fn few_keys(self) -> u64 {
        self.0.call().dataflow.thresholds.shrink(FEW_KEYS)
    }

    pub async fn has_row(self, rows: Plan) -> Result<bool> {
        let mark = Fresh::after([&rows]).column(Type::Bool);
        Ok(!self.first(rows.extend(mark, true.into()).aggregate(vec![mark], vec![]), 1).await?.is_empty())
    }

    async fn at_hand(self, plan: Plan) -> Result<AtHand> {
        let (plan, inputs) = self.0.readable(algebra::prune(distinct(plan))).await?;
        AtHand::of(&plan, &statistics(&inputs), &Kept::new())
    }

    /// At most so many of a plan's rows.
    async fn first(self, plan: Plan, count: u64) -> Result<Vec<Vec<Value>>> {
        let (plan, inputs) = self.0.readable(algebra::prune(plan)).await?;
        let (call, sources) = (self.0.call(), statistics(&inputs));
        let mut rows = AtHand::of(&plan, &sources, &Kept::new())?.into_all();
        if rows.is_none()
            && let Some(kept) = self.small_tables(&plan, &inputs).await?
        {
            rows = AtHand::of(&plan, &sources, &kept)?.into_all();
        }
        match rows {
            Some(rows) => Ok(rows.into_iter().take(count as usize).collect()),
            None => run(call, algebra::optimize(plan.first(count), &sources)?, inputs).await,
        }
    }

    /// The rows of the plan's scans, if all are of small committed tables. The node keeps them for as long as their versions last.
    async fn small_tables(self, plan: &Plan, inputs: &Inputs) -> Result<Option<Kept>> {
        let (call, mut scans, mut kept) = (self.0.call(), vec![], Kept::new());
        plan.walk(&mut |node| scans.extend(matches!(node, Plan::Scan { .. }).then_some(node)));
        for scan in scans {
            let Plan::Scan { source, columns } = scan else { unreachable!("it is a scan") };
            let (input, positions) = (&inputs[source], Vec::from_iter(columns.iter().map(|it| it.0)));
            let Input::Committed(Found { snapshot: Some(manifest), .. }, place) = input else { return Ok(None) };
            if input.rows() > call.dataflow.thresholds.shrink(KEPT_ROWS_MAX) || positions.is_empty() {
                return Ok(None);
            }
            let (cache, key) =
                (&call.dataflow.node.cache, dataflow::Key::new(manifest.id(), &("keys", place, &positions)));
            let reading = async {
                let rows = run(call, scan.clone(), Inputs::from([(source.clone(), input.clone())])).await?;
                let bytes = rows.iter().flatten().map(|value| size_of::<Value>() + value.size_bytes()).sum();
                Ok((rows, bytes))
            };
            let rows = match cache.get(&key) {
                Some(rows) => rows,
                None => Box::pin(cache.get_or_make(key, reading)).await?,
            };
            kept.insert((source.clone(), positions), rows);
        }
        Ok(Some(kept))
    }
}

async fn run(call: &Call, plan: Plan, inputs: Inputs) -> Result<Vec<Vec<Value>>> {
    metrics::counter!("whatif_constraint_queries_total").increment(1);
    let is_terms = |input: &Input| input.relation().is_some_and(|it| it.format == Format::Terms);
    let table_rows: u64 = inputs.values().filter(|input| !is_terms(input)).map(Input::rows).sum();
    let is_for_terms = inputs.values().any(is_terms) && table_rows <= TABLE_ROWS_FEW && call.settings.fast_paths();
    let executor = if is_for_terms { Executor::Terms } else { Executor::Tables };
    let (mut batches, mut rows) = (call.dataflow.run(plan, inputs, executor).await?.batches, vec![]);
    while let Some(batch) = batches.try_next().await? {
        rows.extend((0..batch.rows).map(|row| batch.columns.iter().map(|column| column.value(row)).collect()));
    }
    Ok(rows)
}

fn types_at(rows: &Plan, positions: &[usize]) -> Vec<Type> {
    let row = rows.columns();
    positions.iter().map(|position| row[*position].ty).collect()
}

/// The types in which the two sides of a foreign key are compared. Between a `character` and a text, the parent's decides.
fn compared_in(child: Vec<Type>, parent: Vec<Type>) -> Result<Vec<Type>> {
    let types = child.into_iter().zip(parent).map(|(child, parent)| algebra::holding_both(parent, child));
    types.collect::<Option<_>>().ok_or_else(|| Error::internal("a foreign key's types cannot be compared"))
}

/// The columns at these positions in these types, and so that equal values are identical.
fn keys(rows: &Plan, positions: &[usize], types: &[Type]) -> Result<Plan> {
    let (mut plan, row, mut fresh, mut key) = (rows.clone(), rows.columns(), Fresh::after([rows]), vec![]);
    for (position, &ty) in positions.iter().zip(types) {
        let mut column = row[*position];
        if column.ty != ty || ty.has_synonyms() || key.contains(&column) {
            let value = Expr::from(column).cast(ty)?;
            let value = if ty.has_synonyms() {
                Expr::Call { function: Function::Canonical, args: vec![value], ty }
            } else {
                value
            };
            column = fresh.column(ty);
            plan = plan.extend(column, value);
        }
        key.push(column);
    }
    Ok(plan.keep(key))
}

fn is_null(column: Column) -> Expr {
    Expr::Call { function: Function::IsNull, args: vec![column.into()], ty: Type::Bool }
}

fn without_nulls(keys: Plan) -> Plan {
    let conditions = keys.columns().into_iter().map(|column| not(is_null(column))).collect();
    keys.filter(conditions)
}

fn distinct(keys: Plan) -> Plan {
    let columns = keys.columns();
    keys.aggregate(columns, vec![])
}

fn among(keys: Plan, list: Vec<Key>) -> Plan {
    let conditions = match edits::is_among(keys.columns().into_iter().map(Expr::from).collect(), list) {
        Expr::Call { function: Function::And, args, .. } => args,
        single => vec![single],
    };
    keys.filter(conditions)
}

fn joined(left: Plan, kind: JoinKind, right: &Plan, equal: Function) -> Result<Plan> {
    let right = right.renumbered(&mut Fresh::after([&left]));
    let pairs = left.columns().into_iter().zip(right.columns());
    let on = pairs.map(|(left, right)| Expr::call(equal.clone(), vec![left.into(), right.into()])).try_collect()?;
    Ok(left.join(kind, right, on))
}
