//! One execution of one stage, on this node. A "run" in this file is such an execution, over some of the shards, and not
//! a run of terms.

mod opened;
mod own_keys;
mod request;
mod runs;
mod small_tables;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use algebra::{Plan, Source};
use cluster::{LatencyClass, Shard};
use exact::{Result, Type, Vector};
use fallback::Fallback;
use futures::{FutureExt, StreamExt, TryStreamExt};
use scheduler::OnTheSpot;
use serde::{Deserialize, Serialize};
use tables::Found;
use term_executor::{Answer, Batch, Limits, Outcome, Remainder, Trace};

use self::opened::{AllOpened, Opened, parts_of};
pub(crate) use self::opened::{scan_part, slices};
pub(crate) use self::request::StepRequest;
use crate::budget::Held;
use crate::input::{Input, Inputs};
use crate::node::{Batches, Dataflow};
use crate::pools::{Permit, Priority, PriorityPool};
use crate::portion::Portion;
use crate::weight::{Weight, weigh};
use crate::wire::{compacted, from_arrow};
use crate::wired::Wire;

/// To hand a stage with no more terms to another thread would take a good part of its time.
const BRIEF_TERMS: u64 = 100_000;
/// However far the thresholds shrink, the term executor has this much memory. Most plans over tiny tables then fit it.
const JOB_BYTES_MIN: usize = 8 << 10;

/// Which executor a stage is given to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Executor {
    /// DataFusion. It reads anything, and spills.
    Tables,
    /// [`term_executor`]. It leaves to the other a stage that reads a large table, and operators that it declines.
    Terms,
}

#[derive(Clone)]
pub(crate) struct Step {
    pub dataflow: Dataflow,
    pub plan: Arc<Plan>,
    /// Only those that the plan reads.
    pub inputs: Arc<Inputs>,
    pub executor: Executor,
    pub priority: Priority,
    /// How long it will take a node. Only its coordinator knows.
    pub guess: Duration,
    /// Whether the table executor may use several cores for one run.
    is_parallel: bool,
    /// Present if it is run for only this much of one shard.
    pub portion: Option<Portion>,
    /// The tables of its rosters, which stay readable while the coordinator holds them.
    pub versions: Vec<Found>,
    /// Present if the plan is open.
    pub wire: Option<Arc<Wire>>,
}

pub(crate) enum Started {
    Terms(Answer),
    /// Does nothing until it is polled.
    Tables(table_executor::Batches),
    /// Likewise, for the operators that the term executor has declined.
    Remainder(table_executor::Batches, Trace),
}

impl Step {
    pub fn new(dataflow: Dataflow, plan: impl Into<Arc<Plan>>, inputs: &Inputs, executor: Executor) -> Step {
        let plan = plan.into();
        let input = |source: Source| inputs.get(&source).cloned().map(|input| (source, input));
        let inputs: Inputs = plan.sources().into_iter().filter_map(input).collect();
        let Weight { priority, guess } = weigh(&plan, &inputs, executor, &dataflow);
        let mut step = Step {
            dataflow,
            plan,
            inputs: Arc::new(inputs),
            executor,
            priority,
            guess,
            is_parallel: false,
            portion: None,
            versions: vec![],
            wire: None,
        };
        let with =
            |(priority, guess): (Priority, Duration), own: &Step| (priority.max(own.priority), guess + own.guess);
        (step.priority, step.guess) = step.wired_inputs().fold((priority, guess), with);
        step
    }

    /// The same step, for work that no analyst waits for.
    pub fn in_background(self) -> Step {
        Step { priority: Priority::Bulk, ..self }
    }

    pub fn is_awaited(&self) -> bool {
        self.dataflow.is_awaited || self.priority != Priority::Bulk
    }

    pub fn latency(&self) -> LatencyClass {
        if self.wire.as_ref().is_some_and(|wire| wire.builds()) {
            // A circuit is of use only on the holder that is asked first.
            return LatencyClass::Unhedged;
        }
        if self.is_awaited() || self.dataflow.fills_cache { LatencyClass::Interactive } else { LatencyClass::Batch }
    }

    pub fn pool(&self) -> &PriorityPool {
        self.dataflow.node.pools.of(self.priority)
    }

    /// The pool for the table executor. It is slower than the term executor, so the same rows may get a lower priority.
    fn table_pool(&self) -> &PriorityPool {
        let priority = weigh(&self.plan, &self.inputs, Executor::Tables, &self.dataflow).priority;
        if self.priority == Priority::Bulk {
            self.pool()
        } else {
            self.dataflow.node.pools.of(self.priority.max(priority))
        }
    }

    /// The same step, for rows whose order does not matter. Its runs on a node then share out all the cores.
    pub fn on_all_cores(self) -> Step {
        Step { is_parallel: true, ..self }
    }

    pub fn types(&self) -> Vec<Type> {
        self.plan.columns().iter().map(|column| column.ty).collect()
    }

    /// All its rows. There are no `shards` for a stage that runs once.
    pub async fn collect(&self, shards: &[Shard]) -> Result<(Held, Option<Trace>)> {
        self.collect_with(shards, None).await
    }

    /// The same for a caller that may have a permit, and must then wait for nothing that others hold.
    pub async fn collect_with(&self, shards: &[Shard], permit: Option<&Permit>) -> Result<(Held, Option<Trace>)> {
        // Bulk work is little enough at a time, and must not keep room from scenarios while it waits for a core.
        let takes_no_room = self.priority == Priority::Bulk
            || permit.is_some()
            || self.wired_inputs().next().is_some()
            || self.wire.as_ref().is_some_and(|wire| wire.reads_no_segment(self, shards));
        let unkept_bytes = if takes_no_room { 0 } else { self.unkept_bytes(shards).await? };
        let _room = self.dataflow.node.open_terms.room_for(unkept_bytes).await?;
        let mut held = self.dataflow.node.transit.hold();
        let (mut batches, trace) = match self.start(shards, permit).await? {
            Started::Terms(answer) => return held.push(answer.batch).map(|()| (held, Some(answer.trace))),
            Started::Tables(batches) => (batches, None),
            Started::Remainder(batches, trace) => (batches, Some(trace)),
        };
        let types = self.types();
        let collecting = async move {
            while let Some(batch) = batches.try_next().await? {
                let column = |(array, ty): (_, &Type)| Vector::from_arrow(&compacted(array), *ty);
                let columns = batch.columns().iter().zip(&types).map(column).collect();
                held.push(Batch { rows: batch.num_rows(), columns })?;
            }
            Ok((held, trace))
        };
        let pool = self.table_pool();
        let _permit = if permit.is_none() { Some(pool.permit(self.waits_for_others()).await?) } else { None };
        pool.spawn(collecting).await
    }

    /// The rows of a stage that runs once, as they come.
    pub async fn stream(&self) -> Result<(Batches, Option<Trace>)> {
        match self.start(&[], None).await? {
            Started::Terms(answer) => {
                // The rows count against the budget for as long as the client takes to read them.
                let mut held = self.dataflow.node.transit.hold();
                held.push(answer.batch.clone())?;
                Ok((slices(answer.batch).inspect(move |_| _ = &held).boxed(), Some(answer.trace)))
            }
            started => {
                let trace = if let Started::Remainder(_, trace) = &started { Some(trace.clone()) } else { None };
                let pool = self.table_pool();
                let open = pool.stream_permit().await?;
                let batches = self.batches(started).inspect(move |_| _ = &open).boxed();
                Ok((pool.stream(pool.permit(self.waits_for_others()).await?, batches), trace))
            }
        }
    }

    pub fn batches(&self, started: Started) -> Batches {
        let types = self.types();
        match started {
            Started::Terms(answer) => slices(answer.batch),
            Started::Tables(batches) | Started::Remainder(batches, _) => {
                batches.map_ok(move |batch| from_arrow(&batch, &types)).boxed()
            }
        }
    }

    fn is_brief(&self) -> bool {
        self.priority == Priority::Interactive && self.inputs.values().map(Input::rows).sum::<u64>() <= BRIEF_TERMS
    }

    /// Those of a cached table that lies beside its shards.
    pub fn reads_cached_pieces(&self) -> bool {
        self.inputs.values().any(|input| matches!(input, Input::Cached(table) if !table.is_merged()))
            || self.wired_inputs().any(Step::reads_cached_pieces)
    }

    pub fn waits_for_others(&self) -> bool {
        self.inputs.values().any(|input| matches!(input, Input::Waves(_)))
    }

    /// Opens the inputs and tries the term executor, which waits for a permit unless the caller has one.
    pub async fn start(&self, shards: &[Shard], permit: Option<&Permit>) -> Result<Started> {
        match &self.wire {
            Some(wire) => wire.start(self, shards, permit).boxed().await,
            None => self.start_filled(shards, permit).await,
        }
    }

    /// The same for a plan that is not open.
    pub async fn start_filled(&self, shards: &[Shard], permit: Option<&Permit>) -> Result<Started> {
        let (plan, opened) = (self.plan_for(shards).await?, self.open_all(shards, permit).await?);
        if self.executor == Executor::Terms
            && let Some(inputs) = parts_of(&opened)
        {
            let limits = self.limits();
            let work = move || term_executor::run(&plan, &inputs, limits);
            return Ok(match self.compute(shards, permit, work).await? {
                Outcome::Answered(answer) => Started::Terms(answer),
                Outcome::Declined(Remainder { plan, inputs, trace }) => {
                    tracing::debug!(%trace, "the term executor leaves some operators to the table executor");
                    metrics::counter!("whatif_fast_fallbacks_total").increment(1);
                    Fallback::TableExecutor.count(exact::Cause::TooLarge);
                    let opened = inputs.into_iter().map(|(source, parts)| (source, Opened::Parts(parts))).collect();
                    Started::Remainder(self.on_tables(Arc::new(plan), shards, opened), trace)
                }
            });
        }
        Ok(Started::Tables(self.on_tables(plan, shards, opened)))
    }

    /// For the term executor.
    pub fn limits(&self) -> Limits {
        let thresholds = self.dataflow.thresholds;
        Limits { memory_bytes: thresholds.shrink(self.pool().job_bytes).max(JOB_BYTES_MIN), thresholds }
    }

    /// Does a run's work on terms. It waits for a permit unless the caller has one.
    pub async fn compute<T: Send + 'static>(
        &self,
        shards: &[Shard],
        permit: Option<&Permit>,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = match permit {
            Some(permit) => permit.clone(),
            None => self.pool().permit(false).await?,
        };
        let is_for_statement = !self.dataflow.fills_cache;
        let work = move || {
            if is_for_statement {
                fail::fail_point!("statement::terms");
            }
            work()
        };
        match (shards.is_empty() && self.is_brief()).then(OnTheSpot::claim).flatten() {
            Some(here) => here.compute(work),
            None => self.pool().compute(permit, work).await,
        }
    }

    /// With the rows of one source from elsewhere.
    pub async fn start_fed(&self, shards: &[Shard], source: &Source, rows: table_executor::Scan) -> Result<Started> {
        let mut opened = self.open_all(shards, None).await?;
        opened.insert(source.clone(), Opened::Scan(rows));
        Ok(Started::Tables(self.on_tables(self.plan_for(shards).await?, shards, opened)))
    }

    fn on_tables(&self, plan: Arc<Plan>, shards: &[Shard], opened: AllOpened) -> table_executor::Batches {
        let inputs = opened.into_iter().map(|(source, opened)| (source, opened.into_table_input())).collect();
        let batches = self.dataflow.node.table_executor.run(plan, inputs, self.options(shards));
        // The step keeps its inputs' segments from being collected, so it lives as long as the stream.
        let step = self.clone();
        let passing = move |_: &_| {
            _ = &step;
            fail::fail_point!("statement::rows");
        };
        batches.inspect(passing).boxed()
    }
}

/// Those of a source's columns that the plan scans.
pub fn positions_read(plan: &Plan, of: &Source) -> BTreeSet<usize> {
    let mut positions = BTreeSet::new();
    plan.walk(&mut |plan| match plan {
        Plan::Scan { source, columns } if source == of => positions.extend(columns.iter().map(|(at, _)| *at)),
        _ => {}
    });
    positions
}

/// How often the plan reads the source.
pub(crate) fn scans(plan: &Plan, wanted: &Source) -> usize {
    let mut count = 0;
    plan.walk(&mut |plan| count += usize::from(matches!(plan, Plan::Scan { source, .. } if source == wanted)));
    count
}
