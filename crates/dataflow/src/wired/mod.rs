//! Answering a scenario by [circuits](circuit).
//!
//! A level's residual is cut into stages once, while it is still open. That is its [`Wiring`]. A scenario's edits travel beside each stage,
//! and a node answers from the circuit that it has for the stage and some of its shards (`holder`). Without one it fills the edits in and
//! scans, so a circuit is only a cache, and needs no further round.
//!
//! ```text
//! stage 0, for each shard    circuit: terms, Vary, sums by customer, sums by region
//! stage 1, once              few rows, so it is filled in and left to the statement's own plan
//! ```
//!
//! The `SELECT` is no part of a wiring. It reads the last stage's rows, and where those lie in shards it does so beside them ([`Input::Wired`]).
//!
//! Circuits are built only by [a run of the baseline](Dataflow::build_circuits) through all stages. So the gathered rows that a later stage
//! is built from are the baseline's too, and no scenario leaves anything behind. A refresh is followed wherever it is first met (`ready`, `kept`).
//! Each holder decides for itself which circuits are worth their room (`room`), and asks only for builds that it would do (`upkeep`).

mod company;
mod holder;
mod kept;
mod ready;
mod room;
mod upkeep;

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use algebra::{Distribution, Edits, Estimate, OpenStages, Plan, Runs, Source, Sources, estimate_rows, without_aliases};
use cluster::{Segment, Shard};
use exact::{Result, Value};
use fallback::Fallback;
use tables::{Format, Relation};
use term_executor::Summary;

pub(crate) use self::company::Companies;
pub use self::holder::Tally;
pub(crate) use self::holder::Wire;
use self::holder::{Aim, EncodedPlan};
pub(crate) use self::kept::LINGERS_FOR;
use self::kept::StageKey;
pub(crate) use self::room::Room;
use crate::cache::{Key, digest_of};
use crate::input::{Input, Inputs, gathered_statistics, statistics};
use crate::node::Dataflow;
use crate::shards::ShardTask;
use crate::stand_in::estimate_gathered;
use crate::step::{Executor, Step};

/// A stage with no more stored rows is run in about the time that any request takes.
const NEGLIGIBLE_ROWS: u64 = 2000;
/// A circuit has to compare gathered rows with its own. For fewer, that costs as much as it can spare.
const GATHERED_ROWS_FEW: u64 = 20_000;
/// Plans take about so many times their encoded size.
pub(crate) const DECODED_TIMES: usize = 4;

/// An open plan over a capture's terms.
pub struct Open<'a> {
    pub manifest: Segment,
    pub plan: &'a Plan,
    /// Stands for the plan, so that a request need not hash it.
    pub digest: [u8; 32],
    /// All are committed or cached.
    pub inputs: Inputs,
}

/// How an open plan is run. It holds no inputs, and so keeps no version of a capture alive.
pub struct Wiring {
    /// The same on every node.
    pub key: Key,
    open: OpenStages,
    stages: Vec<WiredStage>,
    /// Whether its one stage reads all shards at once.
    is_whole: bool,
    /// The head over the last stage's rows, and over its plan. They read earlier stages as tables of terms from this number on.
    heads: [Plan; 2],
    first_stage: u32,
    /// Describes the last stage's rows, and lists no files.
    result: Arc<Relation>,
}

struct WiredStage {
    plan: Arc<Plan>,
    encoded: Arc<EncodedPlan>,
    runs: Runs,
    key: StageKey,
    /// Whether its stored inputs alone make it worth a circuit.
    is_large: bool,
    /// Whether they do with the rows that it is expected to gather.
    is_likely_large: bool,
}

/// Why a plan is scanned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unwired {
    Needless,
    Shuffles,
    TooLarge,
    BaselineFails,
    NotBuilt,
    /// A holder has no room for it or for the scenario, or its baseline fails there.
    Refused,
}

/// In the cache under a wiring's key.
struct BaselineFails;

/// Where circuits are to be built.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// Everywhere, for scenarios that have come. They displace those that none has asked.
    Wanted,
    Everywhere,
    /// Just those that this node is asked for first, and that need no other stage's rows. That takes no message.
    Here,
    /// None is built. Those of them that scenarios have wanted follow a refresh.
    Followed,
}

/// The last stage of a wiring, whose rows are made where they are read.
pub struct WiredRows {
    pub(crate) step: Step,
    pub(crate) relation: Arc<Relation>,
}

/// What is left of an open plan under one scenario.
pub struct Wired {
    pub plan: Plan,
    pub inputs: Inputs,
    pub stages: Vec<StageRun>,
}

/// One stage under one scenario.
pub struct StageRun {
    /// Open.
    pub plan: Arc<Plan>,
    pub is_for_each_shard: bool,
    /// Its rows, on how many nodes they were made, and in how long. None if they are made as they are read.
    pub ran: Option<(u64, usize, Duration)>,
    wire: Arc<Wire>,
}

impl StageRun {
    /// So far.
    pub fn tally(&self) -> Tally {
        self.wire.tally.lock().clone()
    }

    /// Whether a holder would build a circuit that was missing, or is worn.
    pub fn wants_building(&self) -> bool {
        self.wire.tally.lock().asks_building
    }

    /// Why some of its terms were scanned, if any were.
    pub fn lack(&self) -> Option<Unwired> {
        let tally = self.wire.tally.lock();
        (tally.missing > 0).then_some(Unwired::NotBuilt).or((tally.refused > 0).then_some(Unwired::Refused))
    }

    pub fn was_answered_by_circuit(&self) -> bool {
        self.wire.tally.lock().answered > 0
    }
}

impl Dataflow {
    /// The wiring that serves these edits. It is made once, and then found in the cache.
    pub fn wiring(&self, open: &Open, edits: &Edits) -> Result<Result<Arc<Wiring>, Unwired>> {
        let names = Vec::from_iter(open.inputs.values().map(Input::identity));
        let is_alone = self.cluster.node_count() == 1;
        let of = |fixes_keys: bool| -> Result<Result<Arc<Wiring>, Unwired>> {
            let recipe = (open.digest, &names, fixes_keys, is_alone, self.gather_limit_rows, self.thresholds);
            let key = Key::new(open.manifest, &recipe);
            if let Some(known) = self.node.cache.get::<Result<Arc<Wiring>, Unwired>>(&key) {
                return Ok(Result::clone(&known));
            }
            let made = self.wire(open, key, fixes_keys, is_alone)?.map(Arc::new);
            let bytes = made.as_ref().map_or(0, |_| 3 * tables::encode(open.plan).len() * DECODED_TIMES);
            self.node.cache.insert(key, Arc::new(made.clone()), bytes);
            Ok(made)
        };
        match of(true)? {
            Ok(wiring) if !wiring.open.serve(edits) => of(false),
            usual => Ok(usual),
        }
    }

    fn wire(&self, open: &Open, key: Key, fixes_keys: bool, is_alone: bool) -> Result<Result<Wiring, Unwired>> {
        let Dataflow { cluster, node, thresholds, .. } = self;
        let mut sources = statistics(&open.inputs);
        let is_large = |plan: &Plan, sources: &Sources| {
            can_spare_work(plan) && stored_work(plan, sources) > thresholds.shrink(NEGLIGIBLE_ROWS)
        };
        if !is_large(open.plan, &sources) {
            return Ok(Err(Unwired::Needless));
        }
        let sharded = || open.inputs.values().filter_map(Input::relation).filter(|it| !it.is_replicated());
        if !node.open_terms.could_hold(sharded().map(|it| it.bytes()).sum::<u64>() / cluster.node_count().max(1) as u64)
        {
            return Ok(Err(Unwired::TooLarge));
        }
        let plan = without_aliases(open.plan.clone());
        let cut = |sources: &Sources| {
            algebra::stage_open(
                plan.clone(),
                sources,
                fixes_keys,
                self.gather_limit_rows,
                cluster.node_count(),
                *thresholds,
            )
        };
        let mut staged = cut(&sources)?;
        let (last, earlier) = staged.staged.stages.split_last().expect("a plan has a last stage");
        let shuffles = earlier.iter().any(|stage| matches!(stage.runs, Runs::Shuffled { .. }));
        let gathers_many = estimate_gathered(earlier, &open.inputs).0 > thresholds.shrink(GATHERED_ROWS_FEW);
        let is_cut = !earlier.is_empty() || last.runs != Runs::Once;
        let is_whole = is_alone && is_cut && (node.cores == 1 || gathers_many || shuffles);
        if is_whole {
            sources.values_mut().for_each(|source| source.distribution = Distribution::Replicated);
            staged = cut(&sources)?;
        } else if shuffles {
            return Ok(Err(Unwired::Shuffles));
        }

        let (mut stages, stored) = (vec![], sources.clone());
        for (stage, number) in staged.staged.stages.iter().zip(0..) {
            let (read, plan) = (stage.plan.sources(), digest_of(&(&stage.plan, thresholds)));
            let inputs = || read.iter().filter_map(|source| open.inputs.get(source));
            let place = |input: &Input| {
                if let Input::Committed(found, at) = input { Some((found.entry.id, *at)) } else { None }
            };
            let places = inputs().map(place).collect::<Option<Vec<_>>>().filter(|places| !places.is_empty());
            let key = Key::new(open.manifest, &(plan, Vec::from_iter(inputs().map(Input::identity))));
            let work = stored_work(&stage.plan, &sources);
            stages.push(WiredStage {
                plan: Arc::new(stage.plan.clone()),
                encoded: Arc::new(EncodedPlan { key, bytes: OnceLock::new() }),
                runs: stage.runs.clone(),
                key: StageKey { key, lineage: places.map(|places| digest_of(&(plan, places))), work },
                is_large: is_large(&stage.plan, &stored),
                is_likely_large: can_spare_work(&stage.plan) && work > thresholds.shrink(GATHERED_ROWS_FEW),
            });
            let rows = estimate_rows(&stage.plan, &sources) as u64;
            sources.insert(Source::Stage(number), gathered_statistics(rows, stage.plan.columns().len()));
        }
        let last = &stages.last().expect("a plan has a last stage").plan;
        let result = Arc::new(describe(last, staged.staged.distribution.clone(), &sources));
        let after = |source: &Source| if let Source::Terms(id) = source { id + 1 } else { 0 };
        let first_stage = open.inputs.keys().map(after).max().unwrap_or(0);
        let heads = [staged.head.clone(), staged.head_with_last_stage()].map(|mut head| {
            head.walk_mut(&mut |operator| {
                if let Plan::Scan { source, .. } = operator
                    && let Source::Stage(number) = *source
                {
                    *source = Source::Terms(first_stage + number);
                }
            });
            head
        });
        Ok(Ok(Wiring { key, open: staged, stages, is_whole, heads, first_stage, result }))
    }

    /// Runs as much as has to be run before the rows can be read. It declines where this node can tell that no circuit would answer.
    pub async fn run_wired(&self, wiring: &Wiring, inputs: &Inputs, edits: Edits) -> Result<Result<Wired, Unwired>> {
        if self.node.cache.get::<BaselineFails>(&wiring.key).is_some() {
            return Ok(Err(Unwired::BaselineFails));
        }
        let (awaited, edits) = (Dataflow { is_awaited: true, ..self.clone() }, Arc::new(edits));
        let (mut inputs, mut stages, mut head) = (inputs.clone(), vec![], &wiring.heads[0]);
        for (stage, number) in wiring.stages.iter().zip(0..) {
            let mut step = stage.step(&awaited, &inputs, &edits, Aim::Answer);
            if stage.runs != Runs::Once {
                step = step.with_foreign_lists().await?;
            }
            step.seek_company();
            let wire = step.wire.clone().expect("it is open");
            let (is_last, is_for_each_shard) = (stages.len() + 1 == wiring.stages.len(), stage.runs != Runs::Once);
            if is_last && !is_for_each_shard && wire.key.is_none() {
                head = &wiring.heads[1];
                break;
            }
            if wiring.stages.len() == 1
                && !is_for_each_shard
                && let Some(reason) = wire.lack(&step, &wiring.shards_of_once(self))?
            {
                return Ok(Err(reason));
            }
            let (rows, ran) = if is_last && is_for_each_shard {
                (Input::Wired(Arc::new(WiredRows { step, relation: wiring.result.clone() })), None)
            } else {
                let began = Instant::now();
                let (rows, nodes) = wiring.run_stage(number, step).await?;
                let ran = (rows.rows(), nodes, began.elapsed());
                (rows, Some(ran))
            };
            inputs.insert(Source::Terms(wiring.first_stage + number), rows.clone());
            inputs.insert(Source::Stage(number), rows);
            stages.push(StageRun { plan: stage.plan.clone(), is_for_each_shard, ran, wire });
        }
        let plan = without_aliases(edits.fill(head.clone())?);
        let read = plan.sources();
        inputs.retain(|source, _| read.contains(source));
        Ok(Ok(Wired { plan, inputs, stages }))
    }

    /// Has the nodes build the circuits that they lack, for the baseline with these parameters. That is bulk work.
    pub async fn build_circuits(
        &self,
        wiring: &Wiring,
        inputs: &Inputs,
        parameters: &[Value],
        extent: Extent,
    ) -> Result<()> {
        if self.node.cache.get::<BaselineFails>(&wiring.key).is_some() {
            return Ok(());
        }
        let (filling, mut inputs) = (Dataflow { fills_cache: true, ..self.clone() }, inputs.clone());
        let edits = Arc::new(Edits { parameters: parameters.to_vec(), ..Edits::default() });
        let (is_wanted, is_everywhere) = (
            extent == Extent::Wanted,
            match extent {
                Extent::Wanted | Extent::Everywhere => true,
                Extent::Here => self.cluster.node_count() == 1,
                Extent::Followed => false,
            },
        );
        for (stage, number) in wiring.stages.iter().zip(0..) {
            // On a holder without room, that is a scan.
            let needs_rows = |later: &WiredStage| is_wanted || later.is_large || later.is_likely_large;
            let is_read = is_everywhere && wiring.stages[number as usize + 1..].iter().any(needs_rows);
            let aim = if extent == Extent::Followed { Aim::Follow } else { Aim::Build { is_read, is_wanted } };
            let step = stage.step(&filling, &inputs, &edits, aim);
            let step = if aim == Aim::Follow { step } else { step.in_background() };
            let lacks_rows =
                stage.plan.sources().iter().any(|it| matches!(it, Source::Stage(_)) && !inputs.contains_key(it));
            let built = match stage.runs {
                _ if lacks_rows || (!is_read && step.wires().all(|wire| wire.key.is_none())) => Ok(()),
                Runs::PerShard { .. } if !is_everywhere => {
                    step.collect_runs(&self.cluster.shards_asked_first(), None).await.map(drop)
                }
                _ => wiring.run_stage(number, step).await.map(|(rows, _)| {
                    inputs.extend(is_read.then_some((Source::Stage(number), rows)));
                }),
            };
            match built {
                // Scenarios that mend it are still answered, by scans.
                Err(error) if Fallback::Uncached.answers(&error) => {
                    self.node.cache.insert(wiring.key, Arc::new(BaselineFails), 0);
                    break;
                }
                built => built?,
            }
        }
        Ok(())
    }
}

impl Wiring {
    /// Those that a stage reads which runs once.
    fn shards_of_once(&self, dataflow: &Dataflow) -> Vec<Shard> {
        if self.is_whole { dataflow.shards() } else { vec![] }
    }

    /// Its rows, and on how many nodes they were made.
    async fn run_stage(&self, number: u32, step: Step) -> Result<(Input, usize)> {
        let dataflow = step.dataflow.clone();
        let (rows, nodes) = match &self.stages[number as usize].runs {
            Runs::PerShard { combine } => {
                let task = Arc::new(ShardTask::new(step, combine.clone(), Source::Stage(number), false));
                task.gather(&dataflow.shards()).await.map(|(output, nodes)| (output.rows, nodes))?
            }
            _ => (step.in_line(step.collect(&self.shards_of_once(&dataflow))).await?.0, 1),
        };
        Ok((Input::Rows(Arc::new(rows)), nodes))
    }
}

impl WiredStage {
    fn step(&self, dataflow: &Dataflow, inputs: &Inputs, edits: &Arc<Edits>, aim: Aim) -> Step {
        let mut step = Step::new(dataflow.clone(), self.plan.clone(), inputs, Executor::Terms);
        let gathered: u64 = step.inputs.values().filter(|it| it.relation().is_none()).map(Input::rows).sum();
        let has_circuit =
            self.is_large || (gathered > dataflow.thresholds.shrink(GATHERED_ROWS_FEW) && can_spare_work(&self.plan));
        step.wire =
            Some(Arc::new(Wire::new(has_circuit.then_some(self.key), Some(self.encoded.clone()), edits.clone(), aim)));
        step
    }
}

/// Whether it does more than to compute columns, all of which a circuit would have to copy.
fn can_spare_work(plan: &Plan) -> bool {
    use Plan::*;
    plan.contains(&|it| {
        matches!(it, Aggregate { .. } | Join { .. } | Window { .. } | Limit { .. } | Filter { .. } | Recursion { .. })
    })
}

/// About how many rows it reads of these sources, or makes of them.
fn stored_work(plan: &Plan, sources: &Sources) -> u64 {
    let (mut read, mut made) = (0, 0);
    plan.walk(&mut |operator| match operator {
        Plan::Scan { source, .. } => read += sources.get(source).map_or(0, |own| own.rows),
        Plan::Join { .. } | Plan::Series { .. } => made = made.max(estimate_rows(operator, sources) as u64),
        _ => {}
    });
    read.max(made)
}

fn describe(plan: &Plan, distribution: Distribution, sources: &Sources) -> Relation {
    let (columns, estimate) = (plan.columns(), Estimate::of(plan, sources));
    let types = columns.iter().map(|column| column.ty).collect();
    let mut relation = Relation::new(types, Format::Terms, distribution.clone(), vec![], &Summary::default());
    relation.statistics =
        algebra::Statistics { distribution, ..gathered_statistics(estimate.rows as u64, columns.len()) };
    for (own, column) in relation.statistics.columns.iter_mut().zip(columns) {
        own.distinct = estimate.distinct(&column.into()) as u64;
    }
    relation
}

impl Unwired {
    /// For a metric.
    pub fn label(self) -> &'static str {
        match self {
            Unwired::Needless => "needless",
            Unwired::Shuffles => "shuffles",
            Unwired::TooLarge => "too_large",
            Unwired::BaselineFails => "failed",
            Unwired::NotBuilt => "missing",
            Unwired::Refused => "refused",
        }
    }
}

impl fmt::Display for Unwired {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Unwired::Needless => "a circuit would spare it nothing",
            Unwired::Shuffles => "its rows move between shards",
            Unwired::TooLarge => "there is no room for its circuit",
            Unwired::BaselineFails => "its baseline cannot be computed",
            Unwired::NotBuilt => "its circuit is not built yet",
            Unwired::Refused => "no circuit can spare it",
        })
    }
}
