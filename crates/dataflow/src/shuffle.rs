//! A stage whose rows go to other shards.
//!
//! An [`Exchange`] moves the rows, and each node stages those of its shards as segments of a [`cluster::Scratch`] write,
//! which needs no catalog. The next stage reads them like any sharded relation, so it keeps its receipts and hedging, and
//! a node that dies then costs only its shards' work. One that dies during an attempt costs the whole of it, so a scenario
//! shuffles in `rounds`, and does not rely on a shuffle alone (see `stand_in`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::Distribution;
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{LatencyClass, Place, Shard, WriteId};
use exact::{Code, Result, Type};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tables::{Format, Relation, shards_of};
use term_executor::{Batch, Encoder, Layout, Terms};

use crate::exchange::{Exchange, Outgoing};
use crate::input::Input;
use crate::node::Dataflow;
use crate::pools::Priority;
use crate::roll::signed;
use crate::rounds::Rounds;
use crate::staging::{Staging, Written};
use crate::step::{Step, StepRequest};
use crate::wire::{from_arrow, to_arrow};

#[derive(Serialize, Deserialize)]
pub(crate) struct Sending {
    pub step: StepRequest,
    pub key: usize,
    /// Those whose rows go in this round.
    pub shards: BTreeSet<Shard>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Receiving {
    pub write: WriteId,
    pub types: Vec<Type>,
    pub key: usize,
    pub latency: LatencyClass,
    /// The nodes that take part. Any other may be in trouble, so these keep the copies.
    pub present: BTreeSet<String>,
}

impl Dataflow {
    /// Runs the step for every shard. Gives its rows sharded by the column at `key`, and how many nodes made them.
    pub(crate) async fn shuffle(&self, step: Step, key: usize) -> Result<(Input, usize)> {
        let _permit = self.node.shuffles.permit().await?;
        // Only a node that has been struck off cannot begin one, and that is about to stop.
        let has_left = |error: cluster::Error| {
            exact::Error::new(Code::new(b"57P01"), error.to_string()).with_hint("Connect to another node.")
        };
        let scratch = Arc::new(self.cluster.begin_scratch().map_err(has_left)?);
        let types = step.types();

        let (written, nodes) = Rounds::new(&step, key, &scratch).run().await?;
        metrics::counter!("whatif_shuffled_rows_total").increment(written.summary.rows);
        let distribution = Distribution::Sharded { key: Some(key), split: vec![] };
        let relation = Relation::new(types, Format::Terms, distribution, written.files().collect(), &written.summary);
        Ok((Input::Shuffled { relation: Arc::new(relation), _scratch: scratch }, nodes))
    }
}

/// The exchange that gives a stage's rows to the shards of their keys.
pub(crate) struct Repartition;

#[async_trait]
impl Exchange for Repartition {
    const KIND: &'static str = "shuffle";
    const SENDING_MAX: usize = 1;
    const BATCH_ROWS: usize = table_executor::BATCH_ROWS;
    type Worker = Dataflow;
    type Sending = Sending;
    type Receiving = Receiving;
    type Report = Written;

    async fn send(dataflow: Dataflow, Sending { step, key, shards }: Sending, shard: Shard) -> Result<Outgoing> {
        if !shards.contains(&shard) {
            return Ok(stream::empty().boxed());
        }
        fail::fail_point!("shuffle::round", shards.len() < dataflow.shards().len(), |_| std::process::abort());
        let step = step.resolve(&dataflow).await?;
        let permit = step.pool().permit(false).await?;
        let batches = step.batches(step.start(&[shard], Some(&permit)).await?);
        let shards = dataflow.cluster.shard_count();
        let addressed = batches.map_ok(move |batch| (to_arrow(&batch), shards_of(&batch.columns[key], shards)));
        let addressed = addressed.map_err(move |error| signed(error, &dataflow.cluster));
        Ok(step.pool().stream(permit, addressed.boxed()))
    }

    async fn receive(dataflow: Dataflow, receiving: Receiving, rows: table_executor::Batches) -> Result<Written> {
        let write = receiving.write;
        let written = dataflow.node.pools.of(Priority::Bulk).spawn(stage(dataflow.clone(), receiving, rows)).await;
        written
            .inspect_err(|error| dataflow.node.disk_faults.note(write, error))
            .map_err(|error| signed(error, &dataflow.cluster))
    }
}

async fn stage(dataflow: Dataflow, receiving: Receiving, mut rows: table_executor::Batches) -> Result<Written> {
    let Receiving { write, types, key, latency, present } = receiving;
    let shards = dataflow.cluster.shard_count();
    let mut staging = Staging::new(
        Dataflow { cluster: dataflow.cluster.with_latency_class(latency).preferring(present), ..dataflow },
        write,
    );
    let mut push = async |shard, segment: Bytes| {
        let rows = Terms::open(segment.clone())?.rows() as u64;
        staging.push(Place::Shard(shard), &segment, rows).await
    };
    let mut encoders = BTreeMap::new();
    while let Some(batch) = rows.try_next().await? {
        fail::fail_point!("statement::receive");
        for (shard, share) in by_shard(&from_arrow(&batch, &types), key, shards) {
            let encoder = encoders.entry(shard).or_insert_with(|| Encoder::new(&types, &Layout::default()));
            for segment in encoder.push(&share) {
                push(shard, segment).await?;
            }
        }
    }
    let mut summary = term_executor::Summary::default();
    for (shard, encoder) in encoders {
        let (last, own) = encoder.finish();
        summary.merge(&own);
        if let Some(segment) = last {
            push(shard, segment).await?;
        }
    }
    staging.finish(summary).await
}

fn by_shard(batch: &Batch, key: usize, shards: u32) -> Vec<(Shard, Batch)> {
    let mut rows_by_shard = vec![vec![]; shards as usize];
    for (shard, row) in shards_of(&batch.columns[key], shards).into_iter().zip(0..) {
        rows_by_shard[shard as usize].push(row);
    }
    let share =
        |rows: &[u32]| Batch { rows: rows.len(), columns: batch.columns.iter().map(|c| c.take(rows)).collect() };
    (0..).zip(&rows_by_shard).filter(|(_, rows)| !rows.is_empty()).map(|(shard, rows)| (shard, share(rows))).collect()
}
