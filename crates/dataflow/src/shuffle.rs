//! A stage whose rows go to other shards.
//!
//! An [`Exchange`] moves the rows, and each node stages those of its shards as segments of a [`cluster::Scratch`] write,
//! which needs no catalog. The next stage reads them like any sharded relation, so it keeps its receipts and hedging, and
//! a node that dies then costs only its shards' work. One that dies during an attempt costs the whole of it, so a shuffle
//! goes in [`Rounds`], and a scenario does not rely on a shuffle alone (see `stand_in`).

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::Distribution;
use bytes::Bytes;
use cluster::{Place, Shard, WriteId};
use exact::{Code, Result, Type};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tables::{Format, Relation, shards_of};
use term_executor::{Encoder, Layout, Terms};

use crate::exchange::{Arrival, Exchange, Outbox, Rounds};
use crate::input::Input;
use crate::node::Dataflow;
use crate::pools::Priority;
use crate::sharded_rows::ShardedRows;
use crate::staging::{Staging, Written};
use crate::step::Step;
use crate::wire::{from_arrow, to_arrow};

/// The segments that a receiver is filling take together this part of what a node has for the results of stages.
const STAGED_ONE_IN: usize = 2;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sending {
    rows: ShardedRows,
    key: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Receiving {
    write: WriteId,
    types: Vec<Type>,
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

        let sending = Sending { rows: ShardedRows::of(&step)?, key };
        let receiving = Receiving { write: scratch.id(), types: types.clone() };
        let mut rounds = Rounds::<Repartition>::new(self, self, types.clone(), &receiving, step.latency());
        let mut written = Written::default();
        let keep = |round: Written| {
            scratch.keep(round.segments.iter().map(|(staged, _)| staged.segment()));
            written.append(round);
        };
        rounds.all_shards(&sending, sending.rows.read_by_a_shard(), keep).await?;
        metrics::counter!("whatif_shuffled_rows_total").increment(written.summary.rows);
        let distribution = Distribution::Sharded { key: Some(key), split: vec![] };
        let relation = Relation::new(types, Format::Terms, distribution, written.files().collect(), &written.summary);
        Ok((Input::Shuffled { relation: Arc::new(relation), _scratch: scratch }, rounds.nodes()))
    }
}

/// The exchange that gives a stage's rows to the shards of their keys.
pub(crate) struct Repartition;

impl Exchange for Repartition {
    const KIND: &'static str = "shuffle";
    const SENDING_MAX: usize = 1;
    type Worker = Dataflow;
    type Sending = Sending;
    type Receiving = Receiving;
    type Report = Written;

    fn narrowed(sending: &Sending, shards: &[Shard]) -> Option<Sending> {
        Some(Sending { rows: sending.rows.narrowed(shards)?, key: sending.key })
    }

    async fn send(dataflow: Dataflow, sending: Sending, shard: Shard, outbox: Arc<Outbox>) -> Result<Written> {
        let Sending { rows, key } = sending;
        let (pool, shards) = (dataflow.node.pools.of(rows.priority()), dataflow.cluster.shard_count());
        let mut batches = rows.read(&dataflow, shard).await?;
        let pushing = async move {
            while let Some(batch) = batches.try_next().await? {
                outbox.push(&to_arrow(&batch), shards_of(&batch.columns[key], shards)).await?;
            }
            Ok(Written::default())
        };
        pool.spawn(pushing).await
    }

    async fn receive(dataflow: Dataflow, receiving: Receiving, arrival: Arrival) -> Result<Written> {
        dataflow.node.pools.of(Priority::Bulk).spawn(stage(dataflow.clone(), receiving, arrival)).await
    }

    fn merge(written: &mut Written, other: Written) {
        written.append(other);
    }
}

async fn stage(dataflow: Dataflow, Receiving { write, types }: Receiving, arrival: Arrival) -> Result<Written> {
    let Arrival { mut rows, latency, present } = arrival;
    let staged_bytes_max = dataflow.node.transit.limit_bytes() / STAGED_ONE_IN;
    let mut staging = Staging::new(
        Dataflow { cluster: dataflow.cluster.with_latency_class(latency).preferring(present), ..dataflow },
        write,
    );
    let mut push = async |shard, segment: Bytes| {
        let rows = Terms::open(segment.clone())?.rows() as u64;
        staging.push(Place::Shard(shard), &segment, rows).await
    };
    let mut encoders = BTreeMap::new();
    while let Some((shard, batch)) = rows.try_next().await? {
        fail::fail_point!("statement::receive");
        let encoder = encoders.entry(shard).or_insert_with(|| Encoder::new(&types, &Layout::default()));
        for segment in encoder.push(&from_arrow(&batch, &types)) {
            push(shard, segment).await?;
        }
        if encoders.values().map(Encoder::staged_bytes).sum::<usize>() > staged_bytes_max
            && let Some((shard, fullest)) = encoders.iter_mut().max_by_key(|(_, encoder)| encoder.staged_bytes())
            && let Some(segment) = fullest.flush()
        {
            push(*shard, segment).await?;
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
