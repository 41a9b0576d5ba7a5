//! A stage whose rows go to other shards.
//!
//! An [`Exchange`] moves the rows, and each shard's node keeps its own as scratch. The next stage reads them like any
//! sharded relation, but only on those nodes.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use algebra::{Distribution, Goal, Plan, Runs, Source, Stage};
use async_trait::async_trait;
use cluster::{Complete, LatencyClass, Shard};
use exact::{Result, Type};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use table_executor::AddressedRows;
use tables::{Relation, from_cluster, shards_of};
use term_executor::{Batch, Summary};

use crate::exchange::{Arrival, Exchange, Exchanger, Sources, Transfer};
use crate::input::{Input, Inputs, statistics};
use crate::node::{Batches, Dataflow};
use crate::pools::{Priority, transit_priority};
use crate::scratch::Slot;
use crate::stage_run::{Executor, StageRun, StepRequest};
use crate::wire::{from_arrow, to_arrow};

/// Moving more keeps a node so busy that it answers pings late, and would be dear to repeat.
const HASTY_ROWS_A_NODE_MAX: u64 = 250_000;
/// Fewer rows than this may as well pass through the coordinator.
const MANY_ROWS: u64 = 1_000_000;

/// A stage that runs for each shard, as the source of an exchange.
#[derive(Serialize, Deserialize)]
pub struct StageSource(StepRequest);

impl StageSource {
    fn new(step: &StageRun, exchanger: &Exchanger) -> Result<StageSource> {
        exchanger.keep_readable(&step.inputs);
        step.request().map(StageSource)
    }

    /// One shard's rows, after `then`, which is given the stage's priority and threads.
    pub async fn rows<T: Send + 'static>(
        self,
        dataflow: &Dataflow,
        shard: Shard,
        then: impl FnOnce(Batches) -> BoxStream<'static, Result<T>>,
    ) -> Result<BoxStream<'static, Result<T>>> {
        let step = self.0.resolve(dataflow).await?;
        let permit = step.pool().permit(false).await?;
        let batches = step.batches(step.start(&[shard], Some(&permit)).await?);
        Ok(step.pool().stream(permit, then(batches)))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sending {
    source: StageSource,
    key: usize,
    shards: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Receiving {
    types: Vec<Type>,
    priority: Priority,
}

impl Dataflow {
    /// Runs the step for every shard. Gives its rows sharded by the column at `key`, and how many nodes have them.
    pub(crate) async fn shuffle(
        &self,
        exchanger: &Arc<Exchanger>,
        step: StageRun,
        key: usize,
    ) -> Result<(Input, usize)> {
        let _permit = self.node.shuffles.permit().await?;
        let types = step.types();
        let rows_a_node =
            algebra::estimate_rows(&step.plan, &statistics(&step.inputs)) as u64 / self.cluster.node_count() as u64;
        let latency = if rows_a_node > HASTY_ROWS_A_NODE_MAX { LatencyClass::Batch } else { step.latency() };
        let source = StageSource::new(&step, exchanger)?;
        let transfer = Transfer::<Repartition> {
            types: types.clone(),
            sources: Sources::Shards,
            is_repeatable: !step.plan.contains(&depends_on_order),
            latency,
            sending: Sending { source, key, shards: self.cluster.shard_count() },
            receiving: Receiving { types: types.clone(), priority: transit_priority(step.latency()) },
        };
        let (exchange, reports) = exchanger.exchange(self, transfer).await?;
        let mut summary = Summary::default();
        reports.iter().for_each(|report| summary.merge(report));
        let relation =
            Relation::without_files(types, Distribution::Sharded { key: Some(key), split: vec![] }, &summary);
        let input = Input::Shuffled { relation: Arc::new(relation), exchange, exchanger: Some(exchanger.clone()) };
        Ok((input, reports.len().min(self.cluster.node_count())))
    }

    /// If an optimised plan's rows are many, and each shard makes its own: runs all that comes before, and gives them as a
    /// source for that exchanger. Otherwise it runs nothing.
    pub async fn run_to_source(&self, plan: Plan, inputs: Inputs) -> Result<Option<(StageSource, Arc<Exchanger>)>> {
        let is_many = algebra::estimate_rows(&plan, &statistics(&inputs)) as u64 >= self.thresholds.shrink(MANY_ROWS);
        let mut stages = self.stage(plan, &inputs, Goal::Answer)?.stages;
        let last = stages.pop().expect("a plan has a last stage").plan;
        let source = Source::Stage(stages.len().saturating_sub(1) as u32);
        let Some(Stage { plan, runs: Runs::PerShard { combine: None } }) = stages.last_mut() else { return Ok(None) };
        let gathered = Plan::Scan { source, columns: plan.columns().into_iter().enumerate().collect() };
        if !is_many || gathered.keep(last.columns()) != last {
            return Ok(None);
        }
        *plan = plan.take().keep(last.columns());
        let mut shared = Weak::new();
        let (step, _) = self.run_to_last(stages, inputs, Executor::Tables, Goal::Answer, &mut shared).await?;
        let exchanger = shared.upgrade().unwrap_or_default();
        Ok(Some((StageSource::new(&step.in_background(), &exchanger)?, exchanger)))
    }

    /// Gathers a task that runs these steps. Shuffled rows that turn out to be lost are made again, and so is the task.
    pub(crate) async fn gather<T: cluster::Task>(
        &self,
        steps: &[&StageRun],
        task: impl Fn() -> Arc<T>,
        shards: &[Shard],
        latency: LatencyClass,
    ) -> Result<Complete<T::Output>> {
        let exchanger = steps.iter().flat_map(|step| step.inputs.values()).find_map(|input| match input {
            Input::Shuffled { exchanger, .. } => exchanger.as_ref(),
            _ => None,
        });
        match exchanger {
            Some(exchanger) => exchanger.gather(task, shards, latency).await,
            None => self.cluster.gather(task(), shards, latency).await.map_err(from_cluster),
        }
    }
}

/// Whether the operator may give other values when its rows come in another order.
fn depends_on_order(plan: &Plan) -> bool {
    match plan {
        Plan::Aggregate { aggregates, .. } => {
            aggregates.iter().any(|(_, aggregate)| matches!(aggregate.ty, Type::Float4 | Type::Float8))
        }
        _ => matches!(plan, Plan::Window { .. } | Plan::Limit { .. }),
    }
}

/// The exchange that gives a stage's rows to the shards of their keys.
pub(crate) struct Repartition;

#[async_trait]
impl Exchange for Repartition {
    const KIND: &'static str = "shuffle";
    const SENDING_MAX: usize = 1;
    const IS_DURABLE: bool = false;
    type Worker = Dataflow;
    type Sending = Sending;
    type Receiving = Receiving;
    type Report = Summary;

    async fn send(dataflow: Dataflow, sending: Sending, shard: Shard) -> Result<AddressedRows> {
        let Sending { source, key, shards } = sending;
        let address = move |batch: Batch| (to_arrow(&batch), shards_of(&batch.columns[key], shards));
        source.rows(&dataflow, shard, |batches| batches.map_ok(address).boxed()).await
    }

    async fn receive(
        dataflow: Dataflow,
        Receiving { types, priority }: Receiving,
        arrival: Arrival,
    ) -> Result<Summary> {
        let Arrival { mut rows, shards, origin } = arrival;
        let scratch = dataflow.node.scratch.clone();
        let keeping = async move {
            let mut writers = BTreeMap::from_iter(shards.iter().map(|shard| (*shard, scratch.writer(&types))));
            while let Some((batch, shards)) = rows.try_next().await? {
                for (shard, share) in by_shard(&from_arrow(&batch, &types), &shards) {
                    writers.get_mut(&shard).expect("only this node's rows arrive").push(&share)?;
                }
                // The senders may never keep it waiting, and other work shares this thread.
                tokio::task::yield_now().await;
            }
            let mut summary = Summary::default();
            for (shard, writer) in writers {
                summary.merge(&writer.keep(origin, Slot::Shard(shard))?);
            }
            Ok(summary)
        };
        dataflow.node.pools.of(priority).spawn(keeping).await
    }
}

/// The rows of each shard that has any, in their order. `shards` has that of each row.
pub fn by_shard(batch: &Batch, shards: &[Shard]) -> Vec<(Shard, Batch)> {
    let Some((&first, &last)) = shards.iter().min().zip(shards.iter().max()) else { return vec![] };
    if first == last {
        return vec![(first, batch.clone())];
    }
    let mut rows_by_shard = vec![vec![]; (last - first) as usize + 1];
    for (shard, row) in shards.iter().zip(0..) {
        rows_by_shard[(shard - first) as usize].push(row);
    }
    let share =
        |rows: &[u32]| Batch { rows: rows.len(), columns: batch.columns.iter().map(|c| c.take(rows)).collect() };
    let filled = (first..).zip(&rows_by_shard).filter(|(_, rows)| !rows.is_empty());
    filled.map(|(shard, rows)| (shard, share(rows))).collect()
}
