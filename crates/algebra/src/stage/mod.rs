//! Cutting a plan over sharded sources into stages.
//!
//! The plan is walked from its leaves, and each subtree becomes a [`Part`]: a plan that is either *replicated*, or is to
//! be run on every shard, where its rows are then spread by some *keys*. Most operators work on each shard alone.
//! For one that needs rows of several shards, an input is *gathered*: it becomes a stage, whose result is replicated.
//! All the art is in gathering little: partial aggregates, the smaller side of a join, the rows of one heavy key.
//! Where even that is too much, the input is *shuffled*: it becomes a stage whose result is sharded by another key.

mod aggregate;
mod copies;
mod failing_keys;
mod home;
mod join;
mod open;
mod part;
mod percentiles;
mod recursion;
mod window;

use exact::{Column, Columns, Expr, Result, Type, Value};
use serde::{Deserialize, Serialize};

pub use self::copies::is_steady;
use self::failing_keys::hash_on_failing_keys;
pub use self::open::{OpenStages, stage_open};
pub use self::part::same_value_as;
use self::part::{Key, Part};
use crate::{Distribution, Fresh, Plan, Source, Sources, Thresholds};

/// So few rows that gathering them is cheaper than any way around it.
const FEW_ROWS: u64 = 20_000;

/// What is to become of a plan's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// They are wanted in one place: the last stage runs once, and merges even an additive aggregate at the top.
    Answer,
    /// As `Answer`, and the caller knows better than our estimates that the topmost aggregate has few groups.
    Merge,
    /// They are stored, and may stay in the shards that made them.
    Store,
    /// As `Store`, but they are a table's, and so just those of `Answer`.
    Table,
}

/// A part of a plan that runs without moving a row between shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub plan: Plan,
    pub runs: Runs,
}

impl Stage {
    /// The same stage, but for its own number and those of its columns. If two are then equal, one result serves both.
    fn canonical(&self) -> Stage {
        let mut runs = self.runs.clone();
        if let Runs::PerShard { combine: Some(combine) } = &mut runs {
            *combine = combine.renumbered(&mut Fresh::default());
            combine.walk_mut(&mut |node| {
                if let Plan::Scan { source, .. } = node {
                    *source = Source::Stage(0);
                }
            });
        }
        Stage { plan: self.plan.renumbered(&mut Fresh::default()), runs }
    }
}

/// Where a stage runs, and where its rows go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Runs {
    /// Anywhere. It reads only replicated sources and earlier stages.
    Once,
    /// Once for each shard, reading that shard of each sharded source, and all of the others. Its result is the
    /// rows of all these runs. One run may also stand for several shards.
    PerShard {
        /// Makes fewer rows of the same meaning from the rows of some runs, which it reads as this stage's own
        /// `Source::Stage`. It may be applied any number of times, or never.
        combine: Option<Plan>,
    },
    /// As `PerShard`, but each row then goes to the shard that its value at this position hashes to. So the result
    /// is a sharded source. It is never the last stage.
    Shuffled { key: usize },
}

/// Stages in an order in which they can run. `Source::Stage(n)` is the result of the one at place `n`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Staged {
    /// The last gives the plan's rows.
    pub stages: Vec<Stage>,
    /// Where those rows are: replicated if the last stage runs once.
    pub distribution: Distribution,
}

/// Cuts an optimised plan, without parameters or `Vary`, into stages. An input that is thought to have more than
/// `gather_rows_max` rows is shuffled, if that spares gathering it. So may a join's be with fewer, if `nodes` share that work.
pub fn stage(
    plan: Plan,
    sources: &Sources,
    goal: Goal,
    gather_rows_max: u64,
    nodes: usize,
    thresholds: Thresholds,
) -> Result<Staged> {
    stage_towards(&home::Homes::new(), plan, sources, goal, gather_rows_max, nodes, thresholds)
}

/// The same, but that rows which are to be stored end up in shards by these columns of their sources, if they still have one.
pub fn stage_towards(
    homes: &home::Homes,
    plan: Plan,
    sources: &Sources,
    goal: Goal,
    gather_rows_max: u64,
    nodes: usize,
    thresholds: Thresholds,
) -> Result<Staged> {
    Planner::new(sources, gather_rows_max, nodes, thresholds).stage(homes, plan, goal)
}

impl Staged {
    /// The same, but that sharded rows end up in shards by one of the columns at these positions, if any are given.
    pub fn spread_by(self, positions: &[usize]) -> Staged {
        let Distribution::Sharded { key, .. } = self.distribution else { return self };
        let columns = self.result().columns();
        match positions.iter().find(|position| !columns[**position].ty.has_synonyms()) {
            Some(&home) if key.is_none_or(|key| !positions.contains(&key)) => self.shuffled(home),
            _ => self,
        }
    }

    /// The same, but that any rows end up in shards, and by the column at this position if one is given.
    pub fn sharded_by(mut self, key: Option<usize>) -> Result<Staged> {
        if let Distribution::Sharded { key: own, .. } = self.distribution {
            return Ok(key.filter(|_| key != own).into_iter().fold(self, Staged::shuffled));
        }
        let rows = Part::replicated(self.result());
        let (columns, mut fresh) = (rows.plan.columns(), Fresh::after([&rows.plan]));
        let own = match key {
            Some(key) => rows.in_own_shards(columns[key], &mut fresh)?,
            None => rows.in_first_shard(vec![]),
        };
        self.stages.push(Stage { plan: own.plan, runs: Runs::PerShard { combine: None } });
        Ok(Staged { distribution: Distribution::Sharded { key, split: vec![] }, ..self })
    }

    fn shuffled(mut self, key: usize) -> Staged {
        let plan = self.result();
        self.stages.last_mut().expect("a plan has a last stage").runs = Runs::Shuffled { key };
        self.stages.push(Stage { plan, runs: Runs::PerShard { combine: None } });
        Staged { distribution: Distribution::Sharded { key: Some(key), split: vec![] }, ..self }
    }

    /// A scan of the last stage's rows.
    fn result(&self) -> Plan {
        let columns = self.stages.last().expect("a plan has a last stage").plan.columns();
        let source = Source::Stage(self.stages.len() as u32 - 1);
        Plan::Scan { source, columns: columns.into_iter().enumerate().collect() }
    }
}

fn reads_a_stage(plan: &Plan) -> bool {
    plan.contains(&|plan| matches!(plan, Plan::Scan { source: Source::Stage(_), .. }))
}

/// Whether the operator may give other digits when its rows arrive in another order.
fn depends_on_order(plan: &Plan) -> bool {
    matches!(plan, Plan::Aggregate { aggregates, .. } if aggregates.iter().any(|(_, fold)| fold.depends_on_order()))
}

fn merge_topmost(plan: &mut Plan) {
    match plan {
        Plan::Aggregate { additive, .. } => *additive = false,
        _ => plan.inputs_mut().into_iter().for_each(merge_topmost),
    }
}

/// A sharded source's key and split values.
fn distribution<'a>(source: &Source, sources: &'a Sources) -> Option<(Option<usize>, &'a [Value])> {
    match &sources.get(source)?.distribution {
        Distribution::Replicated => None,
        Distribution::Sharded { key, split } => Some((*key, split)),
    }
}

type Wanted = Columns;

struct Planner<'a> {
    sources: &'a Sources,
    gather_rows_max: f64,
    nodes: f64,
    /// Whether the stages are for circuits, which end at a shuffle.
    is_open: bool,
    few_rows: f64,
    thresholds: Thresholds,
    /// The keys that statements could set, and are taken not to. Absent if nothing may be presumed.
    presumed_fixed: Option<open::Settable>,
    /// Whether that is known of the next aggregate down.
    few_groups: bool,
    /// It is also known of those that have one of these keys.
    keys_of_few_groups: Columns,
    /// The columns by which rows that are to be stored should be spread.
    homes: Wanted,
    fresh: Fresh,
    stages: Vec<Stage>,
    /// Those whose results are replicated, by number and in their [canonical](Stage::canonical) form.
    gathered: Vec<(usize, Stage)>,
}

impl<'a> Planner<'a> {
    fn new(sources: &'a Sources, gather_rows_max: u64, nodes: usize, thresholds: Thresholds) -> Planner<'a> {
        Planner {
            sources,
            gather_rows_max: gather_rows_max as f64,
            nodes: nodes as f64,
            is_open: false,
            few_rows: thresholds.shrink(FEW_ROWS) as f64,
            thresholds,
            presumed_fixed: None,
            few_groups: false,
            keys_of_few_groups: Columns::new(),
            homes: Wanted::new(),
            fresh: Fresh::default(),
            stages: vec![],
            gathered: vec![],
        }
    }

    fn stage(&mut self, homes: &home::Homes, mut plan: Plan, goal: Goal) -> Result<Staged> {
        let (sources, thresholds) = (self.sources, self.thresholds);
        if goal != Goal::Store {
            merge_topmost(&mut plan);
        }
        let sharded =
            |plan: &Plan| matches!(plan, Plan::Scan { source, .. } if distribution(source, sources).is_some());
        if !plan.contains(&sharded) {
            plan.check()?;
            let mut stages = vec![Stage { plan, runs: Runs::Once }];
            hash_on_failing_keys(&mut stages, sources, thresholds);
            return Ok(Staged { stages, distribution: Distribution::Replicated });
        }
        let columns = plan.columns();
        let wanted = columns.iter().copied().collect();
        (self.few_groups, self.fresh) = (goal == Goal::Merge, Fresh::after([&plan]));
        if goal == Goal::Store && !homes.is_empty() {
            self.homes = home::columns(&plan, homes);
        }
        let mut part = self.part(&plan, &wanted, None)?;
        if !matches!(goal, Goal::Store | Goal::Table) {
            part = self.gather(part, &wanted);
        } else if let Some(home) = self.home_away(&part, &columns) {
            part = self.shuffle(part.narrowed(&wanted), home);
        }
        let distribution = part.distribution(&columns);
        let runs = if part.is_replicated() { Runs::Once } else { Runs::PerShard { combine: None } };
        let mut stages = std::mem::take(&mut self.stages);
        stages.push(Stage { plan: part.plan.keep(columns), runs });
        hash_on_failing_keys(&mut stages, sources, thresholds);
        stages.iter().try_for_each(|stage| stage.plan.check())?;
        Ok(Staged { stages, distribution })
    }

    /// The plan's rows with at least the `wanted` among its columns. Only the `first_rows` will be read.
    fn part(&mut self, plan: &Plan, wanted: &Wanted, first_rows: Option<i64>) -> Result<Part> {
        let with_reads = || wanted | &plan.reads();
        Ok(match plan {
            Plan::Scan { source, columns } => {
                let keys = distribution(source, self.sources).map(|(key, split)| {
                    let keys = columns.iter().filter(|(position, _)| Some(*position) == key);
                    keys.map(|(_, column)| Key { column: *column, split: split.to_vec() }).collect()
                });
                Part { plan: plan.clone(), keys }
            }
            Plan::Values { .. } => Part::replicated(plan.clone()),
            Plan::Keep { input, .. } => self.part(input, wanted, first_rows)?,
            Plan::Extend { input, column, value } => {
                self.part(input, &with_reads(), first_rows)?.extend(*column, value)
            }
            Plan::Filter { input, conditions } => {
                self.part(input, &with_reads(), None)?.map(|input| input.filter(conditions.clone()))
            }
            Plan::Vary { input, vary } => {
                let input = self.part(input, &with_reads(), None)?;
                self.vary(input, vary)
            }
            Plan::Join { kind, left, right, on } => self.join(*kind, left, right, on, wanted)?,
            Plan::Aggregate { input, keys, .. } => {
                let few_groups = std::mem::take(&mut self.few_groups)
                    || keys.iter().any(|key| self.keys_of_few_groups.contains(key));
                let input = self.part(input, &plan.reads(), None)?;
                self.aggregate(input, plan, few_groups)?
            }
            Plan::Recursion { inputs, recursion } => self.recursion(inputs, recursion)?,
            Plan::Window { input, window } => self.window(input, window, &with_reads())?,
            Plan::Series { input, column, series } => {
                self.part(input, &with_reads(), None)?.map(|input| input.series(*column, series.clone()))
            }
            Plan::Union { inputs, columns } => {
                let branch = |input: &Plan| {
                    let own = input.columns();
                    Ok((self.part(input, &own.iter().copied().collect(), None)?, own))
                };
                let branches = inputs.iter().map(branch).collect::<Result<_>>()?;
                Part::union(self.keyed_alike(branches)?, columns.clone())
            }
            Plan::Sort { input, keys } => {
                let sort = |input| Plan::Sort { input: Box::new(input), keys: keys.clone() };
                let input = self.part(input, &with_reads(), None)?;
                self.gather_first(input, &with_reads(), first_rows, sort).map(sort)
            }
            // `OFFSET 0` is there only to stop the optimiser.
            Plan::Limit { input, offset, count }
                if skipped(offset) == Some(0) && count.literal() == Some(&Value::Null) =>
            {
                self.part(input, wanted, first_rows)?
            }
            Plan::Limit { input, offset, count } => {
                let first_rows = row_count(count).and_then(|count| count.checked_add(skipped(offset)?));
                let input = self.part(input, wanted, first_rows)?;
                let input = self.gather_first(input, wanted, first_rows, |input| input);
                input.map(|input| Plan::Limit { input: Box::new(input), offset: offset.clone(), count: count.clone() })
            }
        })
    }

    /// A union's branches, each with its own names for the columns. A few replicated rows, such as those that a scenario
    /// inserts, go to the shards where the others have their key. Otherwise the union would have none.
    fn keyed_alike(&mut self, mut branches: Vec<(Part, Vec<Column>)>) -> Result<Vec<(Part, Vec<Column>)>> {
        let sharded = || branches.iter().filter(|(part, _)| !part.is_replicated());
        let is_key = |place: &usize| sharded().all(|(part, own)| part.key(&own[*place].into()).is_some());
        let Some(place) = sharded().next().and_then(|(_, own)| (0..own.len()).find(is_key)) else {
            return Ok(branches);
        };
        for (part, own) in branches.iter_mut().filter(|(part, _)| part.is_replicated()) {
            if !reads_a_stage(&part.plan) && crate::estimate_rows(&part.plan, self.sources) <= self.few_rows {
                let rows = self.repeatable(part.clone(), &own.iter().copied().collect());
                *part = rows.in_own_shards(own[place], &mut self.fresh)?;
            }
        }
        Ok(branches)
    }

    /// The part as a replicated one.
    fn gather(&mut self, part: Part, wanted: &Wanted) -> Part {
        if part.is_replicated() { part } else { self.cut(part.narrowed(wanted), |_| None) }
    }

    /// As [`Planner::gather`], but each shard sends only its `first_rows` in the `order`.
    fn gather_first(
        &mut self,
        part: Part,
        wanted: &Wanted,
        first_rows: Option<i64>,
        order: impl Fn(Plan) -> Plan,
    ) -> Part {
        let Some(count) = first_rows.filter(|_| !part.is_replicated()) else { return self.gather(part, wanted) };
        let first = |input| Plan::Limit {
            input: Box::new(order(input)),
            offset: Expr::null(Type::Int8),
            count: Expr::Literal(Value::Int(count), Type::Int8),
        };
        self.cut(part.narrowed(wanted).map(first), |result| Some(first(result.clone())))
    }

    /// Makes the part a stage, and gives a scan of its result. `combine` gets that scan too.
    fn cut(&mut self, part: Part, combine: impl FnOnce(&Plan) -> Option<Plan>) -> Part {
        let result = self.next_result(&part.plan);
        let runs = if part.is_replicated() { Runs::Once } else { Runs::PerShard { combine: combine(&result) } };
        let stage = Stage { plan: part.plan, runs };
        let canonical = stage.canonical();
        let Some(&(twin, _)) = self.gathered.iter().find(|(_, earlier)| *earlier == canonical) else {
            self.gathered.push((self.stages.len(), canonical));
            self.stages.push(stage);
            return Part::replicated(result);
        };
        let columns = result.columns().into_iter().enumerate().collect();
        Part::replicated(Plan::Scan { source: Source::Stage(twin as u32), columns })
    }

    /// The part, spread by one of its columns.
    fn shuffle(&mut self, part: Part, column: Column) -> Part {
        let result = self.next_result(&part.plan);
        let key = part.plan.columns().iter().position(|other| *other == column).expect("the part has its key");
        self.stages.push(Stage { plan: part.plan, runs: Runs::Shuffled { key } });
        Part { plan: result, keys: Some(vec![Key { column, split: vec![] }]) }
    }

    /// A scan of the next stage, which is to have this plan.
    fn next_result(&self, plan: &Plan) -> Plan {
        let columns = plan.columns().into_iter().enumerate().collect();
        Plan::Scan { source: Source::Stage(self.stages.len() as u32), columns }
    }

    /// A replicated part that every shard may compute for itself. A limit might choose other rows each time and a sum
    /// of floats other digits, and what merges gathered rows should do so once, before they are sent out again.
    fn repeatable(&mut self, part: Part, wanted: &Wanted) -> Part {
        let once_only = |plan: &Plan| match plan {
            Plan::Aggregate { additive, .. } => *additive || reads_a_stage(plan) || depends_on_order(plan),
            Plan::Window { .. } => reads_a_stage(plan),
            _ => matches!(plan, Plan::Limit { .. } | Plan::Recursion { .. }),
        };
        if part.is_replicated() && !part.plan.contains(&once_only) {
            part
        } else {
            self.cut(part.narrowed(wanted), |_| None)
        }
    }

    /// All rows of parts that have the same `columns`, and that may define the same ones.
    fn together(&mut self, parts: Vec<Part>, columns: Vec<Column>) -> Part {
        let branches = parts.into_iter().map(|part| part.renumbered(&columns, &mut self.fresh)).collect();
        Part::union(branches, columns)
    }

    /// The part with a column that holds this value.
    fn computed(&mut self, part: Part, value: &Expr) -> (Part, Column) {
        if let Expr::Column(column) = value {
            return (part, *column);
        }
        let column = self.fresh.column(value.ty());
        (part.extend(column, value), column)
    }
}

fn row_count(expr: &Expr) -> Option<i64> {
    match expr.clone().simplify() {
        Ok(Expr::Literal(Value::Int(count), _)) if count >= 0 => Some(count),
        _ => None,
    }
}

fn skipped(offset: &Expr) -> Option<i64> {
    if matches!(offset, Expr::Literal(Value::Null, _)) { Some(0) } else { row_count(offset) }
}
