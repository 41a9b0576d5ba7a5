//! Long lists of keys, which stay beside their shards.
//!
//! `WHERE customer_id IN (SELECT customer_id FROM at_risk)` names a [`Roster`]: a version of a table, and the plan that picks its
//! distribution keys. A request carries that, and is the same size on any cluster.
//!
//! ```text
//! the tested column is the distribution key of the stage's own rows    each holder reads the keys of its shards
//! any other                                                            the coordinator reads all, and sends them along
//! ```
//!
//! Keys that have been read stay in the node's cache for as long as their version is current.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Distribution, Edit, Edits, Plan, Source, estimate_rows, optimize, same_value_as};
use cluster::{Segment, Shard};
use exact::{Column, Expr, Function, Members, Result, Roster, Type, Value, ZoneRules};
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tables::{Format, Found, decode, encode, from_cluster, shard_of};

use crate::cache::Key;
use crate::input::{Input, Inputs, statistics};
use crate::node::Dataflow;
use crate::step::{Executor, Step, scans};

/// A list of no more keys is written into the plan. It then spares the shards and files that have none of them.
const LISTED_MAX: u64 = 4096;
/// In a list and in its indexes.
const MEMBER_BYTES: usize = 2 * size_of::<Value>() + 40;
/// Of the tested values, if nothing is known of them.
const UNKNOWN_SHARE: f64 = 1.0 / 3.0;

#[derive(Serialize, Deserialize)]
struct Recipe {
    version: Segment,
    place: usize,
    /// Reads that relation alone, row by row, and gives its distribution key.
    plan: Plan,
}

/// The columns whose values belong in the shards that a run reads, each with the heavy values for which that does not hold.
pub(crate) type Homed = BTreeMap<Column, Vec<Value>>;

impl Dataflow {
    /// The roster of a plan's one column, if that is a large table's distribution key. `tested` tells of the values that will be
    /// looked for in it.
    pub fn roster(
        &self,
        plan: Plan,
        inputs: &Inputs,
        tested: Option<&algebra::ColumnStatistics>,
    ) -> Result<Option<Roster>> {
        let is_unfit = |operator: &Plan| {
            !matches!(operator, Plan::Scan { .. } | Plan::Filter { .. } | Plan::Extend { .. } | Plan::Keep { .. })
                || operator.exprs().iter().any(|it| it.can_fail() || it.has_parameter() || it.has_roster())
        };
        let (Some((Source::Named(name), Input::Committed(found, place))), &[key]) =
            (inputs.first_key_value(), &plan.columns()[..])
        else {
            return Ok(None);
        };
        let (relation, sources) = (&found.entry.relations[*place], statistics(inputs));
        let is_stored = relation.format == Format::Parquet && relation.external.is_none();
        let Some(version) = found.snapshot.as_ref().filter(|_| is_stored) else { return Ok(None) };
        let keys = |plan: Plan| estimate_rows(&plan.aggregate(vec![key], vec![]), &sources);
        if plan.contains(&is_unfit)
            || plan.zone_rules(ZoneRules::default()) != ZoneRules::default()
            || !homed(&plan, inputs).get(&key).is_some_and(Vec::is_empty)
            || keys(plan.clone()) <= self.thresholds.shrink(LISTED_MAX) as f64
        {
            return Ok(None);
        }
        let share = tested.map_or(UNKNOWN_SHARE, |tested| {
            keys(plan.clone().filter(within(key, &tested.range))) / tested.distinct.max(1) as f64
        });
        let plan = optimize(plan.aggregate(vec![key], vec![]), &sources)?;
        Ok(Some(Roster {
            name: name.as_str().into(),
            recipe: encode(&Recipe { version: version.id(), place: *place, plan })[..].into(),
            found_in_a_million: (share.min(1.0) * 1e6).ceil() as u32,
        }))
    }

    /// A roster's keys in these shards, or else all. That is enough for rows whose tested values belong in those shards.
    pub fn members<'a>(&'a self, roster: &'a Roster, shards: Option<&'a [Shard]>) -> BoxFuture<'a, Result<Members>> {
        async move {
            let Recipe { version, place, plan } = decode(&roster.recipe)?;
            let key = Key::new(version, &(&roster.recipe, shards));
            let reading = async {
                let table = Input::Committed(self.version(version).await?, place);
                let inputs = Inputs::from_iter(plan.sources().into_iter().map(|source| (source, table.clone())));
                let mut batches = match shards {
                    // Without a permit, since the run that needs them may have the only one.
                    Some(shards) => {
                        let step = Step::new(self.clone(), plan, &inputs, Executor::Tables);
                        step.batches(step.start(shards, None).await?)
                    }
                    None => self.run_or_gather(plan, inputs, Executor::Tables).await?.batches,
                };
                let (mut held, mut values) = (self.node.transit.hold(), vec![]);
                while let Some(batch) = batches.try_next().await? {
                    held.count(batch.size_bytes() + batch.rows * MEMBER_BYTES)?;
                    values.extend(batch.columns[0].values().filter(|value| !value.is_null()));
                }
                let extent = if shards.is_some() { "shards" } else { "whole" };
                metrics::counter!("whatif_roster_keys_total", "read" => extent).increment(values.len() as u64);
                Ok((Members::from(values), held.counted_bytes()))
            };
            Ok(Members::clone(&*self.node.cache.get_or_make(key, reading).await?))
        }
        .boxed()
    }

    /// Puts lists in the place of the expression's rosters. `shards_of` is given each value that is tested.
    pub async fn read_rosters(&self, expr: &mut Expr, shards_of: impl Fn(&Expr) -> Reach) -> Result<()> {
        let mut tests = vec![];
        expr.walk(&mut |part| {
            if let Expr::Call { function: Function::Among(roster), args, .. } = part {
                tests.push((roster.clone(), args.clone()));
            }
        });
        // The innermost first, since one may test what another has chosen.
        while let Some((roster, args)) = tests.pop() {
            let members = match shards_of(&args[0]) {
                Reach::Left => continue,
                Reach::Shards(shards) => self.members(&roster, Some(&shards)).await?,
                Reach::All => self.members(&roster, None).await?,
            };
            let named = Expr::Call { function: Function::Among(roster), args: args.clone(), ty: Type::Bool };
            let listed = Expr::Call { function: Function::In(members), args, ty: Type::Bool };
            for expr in tests.iter_mut().flat_map(|(_, args)| args).chain([&mut *expr]) {
                expr.replace(&mut |part| (*part == named).then(|| listed.clone()));
            }
        }
        Ok(())
    }

    async fn version(&self, id: Segment) -> Result<Found> {
        Found::new(self.cluster.snapshot(id).await.map_err(from_cluster)?)
    }
}

/// Which of a roster's keys a test needs.
pub enum Reach {
    Shards(Vec<Shard>),
    All,
    /// They are left for another node to read.
    Left,
}

impl Step {
    /// For a stage that is about to go to the shards: with the lists that no holder could find among its own.
    pub(crate) async fn with_foreign_lists(mut self) -> Result<Step> {
        let (reach, mut filled) =
            (|split: Option<&[Value]>| if split.is_some() { Reach::Left } else { Reach::All }, None);
        if let Some(wire) = self.wire.clone().filter(|wire| edits_have_roster(&wire.edits)) {
            let edits = self.listed_edits(&wire.edits, reach).boxed().await?;
            filled = Some(edits.fill(Plan::clone(&self.plan))?);
            self.wire = Some(Arc::new(wire.with_edits(edits)));
        } else if has_roster(&self.plan) {
            self.plan = self.listed(reach).boxed().await?;
            filled = Some(Plan::clone(&self.plan));
        }
        if let Some(plan) = filled {
            let mut recipes = BTreeSet::new();
            plan.walk(&mut |operator| {
                operator.exprs().into_iter().for_each(|expr| {
                    expr.walk(&mut |part| {
                        if let Expr::Call { function: Function::Among(roster), .. } = part {
                            recipes.insert(roster.recipe.clone());
                        }
                    })
                })
            });
            for recipe in recipes {
                let Recipe { version, .. } = decode(&recipe)?;
                self.versions.push(self.dataflow.version(version).await?);
            }
        }
        Ok(self)
    }

    /// The plan as a run for these shards executes it.
    pub(crate) async fn plan_for(&self, shards: &[Shard]) -> Result<Arc<Plan>> {
        if !has_roster(&self.plan) {
            return Ok(self.plan.clone());
        }
        self.listed(|split| self.reach_of_run(shards, split)).boxed().await
    }

    /// Likewise for the edits of an open plan.
    pub(crate) async fn edits_for(&self, edits: &Arc<Edits>, shards: &[Shard]) -> Result<Arc<Edits>> {
        if !edits_have_roster(edits) {
            return Ok(edits.clone());
        }
        self.listed_edits(edits, |split| self.reach_of_run(shards, split)).boxed().await.map(Arc::new)
    }

    fn reach_of_run(&self, shards: &[Shard], split: Option<&[Value]>) -> Reach {
        let home = |value: &Value| shard_of(value.stable_hash(), self.dataflow.cluster.shard_count());
        match split {
            Some(split) if !shards.is_empty() => {
                let all = BTreeSet::from_iter(shards.iter().copied().chain(split.iter().map(home)));
                Reach::Shards(all.into_iter().collect())
            }
            _ => Reach::All,
        }
    }

    /// Those of the edits that act on this open plan. One statement may act in several places, so they count as homed only if all tests are.
    async fn listed_edits(&self, all: &Edits, reach: impl Fn(Option<&[Value]>) -> Reach + Sync) -> Result<Edits> {
        let (mut edits, mut splits) = (all.clone(), Some(vec![]));
        let acts = |class: usize| {
            self.plan
                .contains(&|it| matches!(it, Plan::Vary { vary, .. } if vary.classes.iter().any(|own| own.0 == class)))
        };
        edits.statements.retain(|(class, _)| acts(*class));
        edits.inserted.retain(|table, _| scans(&self.plan, &Source::Inserted(table.clone())) > 0);
        edits.fill(Plan::clone(&self.plan))?.walk(&mut |operator| {
            for expr in operator.exprs().into_iter().filter(|expr| expr.has_roster()) {
                let below = Homed::from_iter(operator.each_input().flat_map(|input| homed(input, &self.inputs)));
                expr.walk(&mut |part| {
                    if let Expr::Call { function: Function::Among(_), args, .. } = part {
                        let own = same_value_as(&args[0]).and_then(|tested| below.get(&tested));
                        splits = splits.take().zip(own).map(|(others, own)| [&others[..], own].concat());
                    }
                });
            }
        });
        for (_, edit) in &mut edits.statements {
            let (set, condition) = match edit {
                Edit::Update { set, condition } => (&mut set[..], condition),
                Edit::Delete { condition } => (&mut [][..], condition),
                Edit::Insert { .. } => continue,
            };
            for expr in Vec::from_iter(set.iter_mut().map(|(_, value)| value).chain([condition])) {
                self.dataflow.read_rosters(expr, |_| reach(splits.as_deref())).await?;
            }
        }
        for rows in Vec::from_iter(edits.inserted.values_mut().flatten()) {
            let own = Step::new(self.dataflow.clone(), rows.take(), &Inputs::new(), self.executor);
            *rows = Arc::unwrap_or_clone(own.listed(|_| Reach::All).await?);
        }
        Ok(edits)
    }

    /// `reach` is given the heavy values of a tested column that is homed.
    async fn listed(&self, reach: impl Fn(Option<&[Value]>) -> Reach + Sync) -> Result<Arc<Plan>> {
        let (mut plan, mut tests) = (Plan::clone(&self.plan), vec![]);
        plan.walk_mut(&mut |operator| {
            if operator.exprs().into_iter().any(Expr::has_roster) {
                let below = Homed::from_iter(operator.each_input().flat_map(|input| homed(input, &self.inputs)));
                tests.push((Vec::from_iter(operator.exprs().into_iter().cloned()), below));
            }
        });
        for (exprs, below) in &mut tests {
            for expr in exprs {
                let split = |tested: &Expr| below.get(&same_value_as(tested)?).map(Vec::as_slice);
                self.dataflow.read_rosters(expr, |tested| reach(split(tested))).await?;
            }
        }
        let mut tests = tests.into_iter();
        plan.walk_mut(&mut |operator| {
            if operator.exprs().into_iter().any(Expr::has_roster) {
                let (listed, _) = tests.next().expect("both walks meet the same operators");
                operator.exprs_mut().into_iter().zip(listed).for_each(|(expr, listed)| *expr = listed);
            }
        });
        Ok(Arc::new(plan))
    }
}

fn has_roster(plan: &Plan) -> bool {
    plan.contains(&|operator| operator.exprs().into_iter().any(Expr::has_roster))
}

fn edits_have_roster(edits: &Edits) -> bool {
    let of_statement = |(_, edit): &(usize, Edit)| {
        edit.condition().is_some_and(Expr::has_roster)
            || matches!(edit, Edit::Update { set, .. } if set.iter().any(|(_, value)| value.has_roster()))
    };
    edits.statements.iter().any(of_statement) || edits.inserted.values().flatten().any(has_roster)
}

/// Among the plan's columns. No operator makes a value for a column that it passes on, except NULL.
pub(crate) fn homed(plan: &Plan, inputs: &Inputs) -> Homed {
    let mut own = match plan {
        Plan::Scan { source, columns } => {
            let distribution = inputs.get(source).and_then(Input::relation).map(|it| &it.statistics.distribution);
            let Some(Distribution::Sharded { key: Some(key), split }) = distribution else { return Homed::new() };
            columns.iter().filter(|(at, _)| at == key).map(|(_, column)| (*column, split.clone())).collect()
        }
        Plan::Union { inputs: branches, columns } => {
            let branches = Vec::from_iter(branches.iter().map(|branch| (branch.columns(), homed(branch, inputs))));
            let of_all = |(place, column): (usize, &Column)| {
                let splits = branches.iter().map(|(columns, homed)| homed.get(&columns[place]).cloned());
                Some((*column, splits.collect::<Option<Vec<_>>>()?.concat()))
            };
            columns.iter().enumerate().filter_map(of_all).collect()
        }
        _ => {
            let mut own = Homed::from_iter(plan.each_input().flat_map(|input| homed(input, inputs)));
            let alias = match plan {
                Plan::Extend { column, value, .. } => {
                    same_value_as(value).and_then(|same| Some((*column, own.get(&same)?.clone())))
                }
                _ => None,
            };
            plan.defines().iter().for_each(|column| drop(own.remove(column)));
            own.extend(alias);
            own
        }
    };
    let columns = plan.columns();
    own.retain(|column, _| columns.contains(column));
    own
}

fn within(key: Column, range: &Option<(Value, Value)>) -> Vec<Expr> {
    let ends = range.iter().flat_map(|(low, high)| [(Function::GreaterOrEqual, low), (Function::LessOrEqual, high)]);
    let test = |(function, end): (Function, &Value)| Expr::Call {
        function,
        args: vec![key.into(), Expr::Literal(end.clone(), key.ty)],
        ty: Type::Bool,
    };
    ends.map(test).collect()
}
