//! A stage whose rows go to other shards.
//!
//! [`execute::Shuffler`] moves the rows, and each node stages those of its shards as segments of a write that is never
//! committed. The next stage reads them like any sharded relation, so it keeps its receipts and hedging, and a node
//! that dies then costs only its shards' work. One that dies during the shuffle costs the whole of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use algebra::Distribution;
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Place, Shard, Write, WriteId};
use evaluate::{Encoder, Layout, Terms};
use exact::{Code, Error, Result, Type};
use execute::{Addressed, Ends, Shuffle, Shuffler};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tonic::transport::Channel;

use super::step::{Step, StepRequest};
use super::{Input, from_arrow, to_arrow};
use crate::catalog::{Kind, Note};
use crate::errors::{decode, encode, from_cluster};
use crate::lanes::Priority;
use crate::relation::{Format, Relation};
use crate::staging::{Staging, Written};
use crate::{Batch, Engine, shards_of};

/// Two nodes may be lost one after the other, and one more attempt may be spent on finding that out.
const ATTEMPTS_MAX: usize = 4;

/// How long after a failed attempt the nodes are watched, so that the next one avoids any that has died.
const INQUEST: Duration = Duration::from_millis(1500);

/// Keeps a shuffle's segments from being collected.
pub(crate) struct Scratch {
    /// Absent only while it is dropped.
    write: Option<Write>,
    network: Handle,
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.network.spawn(self.write.take().expect("it is dropped once").discard());
    }
}

#[derive(Serialize, Deserialize)]
struct Produce {
    step: StepRequest,
    key: usize,
}

#[derive(Serialize, Deserialize)]
struct Consume {
    write: WriteId,
    types: Vec<Type>,
    key: usize,
}

impl Engine {
    pub(crate) fn shuffler(&self) -> Shuffler {
        Shuffler::new(self.node.general.clone(), Arc::new(self.clone()))
    }

    /// Runs the step for every shard. Gives its rows sharded by the column at `key`, and how many nodes made them.
    pub(super) async fn shuffle(&self, step: Step, key: usize) -> Result<(Input, usize)> {
        let _turn = self.node.shuffles.turn().await?;
        let note = encode(&Note { kind: Kind::Table, owner: String::new() });
        let write = self.cluster.begin_scratch("a shuffle", note).await.map_err(from_cluster)?;
        let consume = encode(&Consume { write: write.id(), types: step.types(), key });
        let scratch = Arc::new(Scratch { write: Some(write), network: self.node.network.clone() });
        let produce = encode(&Produce { step: step.request()?, key });
        let mut shuffle = Shuffle { types: step.types(), holders: vec![], produce, consume };

        let mut attempts = 1;
        let reports = loop {
            shuffle.holders = self.shards().into_iter().map(|shard| self.holder(shard)).collect::<Result<_>>()?;
            match self.attempt(&shuffle).await {
                Err(error) if error.code == Code::UNREACHABLE && attempts < ATTEMPTS_MAX => {
                    tracing::warn!(%error, "a shuffle is tried again");
                    metrics::counter!("whatif_shuffle_retries_total").increment(1);
                    attempts += 1;
                }
                outcome => break outcome?,
            }
        };
        let mut written = Written::default();
        for report in &reports {
            written.append(decode(report)?);
        }
        metrics::counter!("whatif_shuffled_rows_total").increment(written.summary.rows);
        let distribution = Distribution::Sharded { key: Some(key), split: vec![] };
        let relation =
            Relation::new(shuffle.types, Format::Terms, distribution, written.pieces().collect(), &written.summary);
        Ok((Input::Shuffled { relation: Arc::new(relation), _scratch: scratch }, reports.len()))
    }

    fn holder(&self, shard: Shard) -> Result<String> {
        let likeliest = self.cluster.holders(shard).into_iter().next();
        likeliest.ok_or_else(|| Error::new(Code::UNREACHABLE, format!("no node holds shard {shard}")))
    }

    /// A shuffle has no time limit, but ends when one of its nodes falls silent.
    async fn attempt(&self, shuffle: &Shuffle) -> Result<Vec<Bytes>> {
        let watch = async |address| {
            self.cluster.silence(address).await;
            Error::new(Code::UNREACHABLE, format!("node {address} does not answer, and a shuffle needs its shards"))
        };
        let mut silences: FuturesUnordered<_> =
            shuffle.holders.iter().map(String::as_str).unique().map(watch).collect();
        let shuffler = self.shuffler();
        let error = tokio::select! {
            outcome = shuffler.run(shuffle.clone()) => match outcome {
                Err(error) if error.code == Code::UNREACHABLE => error,
                outcome => return outcome,
            },
            Some(error) = silences.next() => error,
        };
        let _ = tokio::time::timeout(INQUEST, silences.count()).await;
        Err(error)
    }
}

#[async_trait]
impl Ends for Engine {
    async fn produce(&self, request: Bytes, shard: Shard) -> Result<BoxStream<'static, Result<Addressed>>> {
        let Produce { step, key } = decode(&request)?;
        let step = step.resolve(self).await?;
        let turn = step.lane().turn(false).await?;
        let batches = step.batches(step.start(&[shard], Some(&turn)).await?);
        let shards = self.cluster.shard_count();
        let addressed = batches.map_ok(move |batch| (to_arrow(&batch), shards_of(&batch.columns[key], shards)));
        Ok(step.lane().stream(turn, addressed.boxed()))
    }

    /// It takes no turn: the senders that have them are waiting for it.
    async fn consume(&self, request: Bytes, rows: execute::Batches) -> Result<Bytes> {
        let staging = stage(self.clone(), decode(&request)?, rows);
        Ok(encode(&self.node.lanes.of(Priority::Bulk).spawn(staging).await?))
    }

    fn channel(&self, address: &str) -> Result<Channel> {
        self.cluster.channel(address).map_err(from_cluster)
    }
}

async fn stage(engine: Engine, Consume { write, types, key }: Consume, mut rows: execute::Batches) -> Result<Written> {
    let shards = engine.cluster.shard_count();
    let mut staging = Staging::new(engine, write);
    let mut push = async |shard, segment: Bytes| {
        let rows = Terms::open(segment.clone())?.rows() as u64;
        staging.push(Place::Shard(shard), &segment, rows).await
    };
    let mut encoders = BTreeMap::new();
    while let Some(batch) = rows.try_next().await? {
        for (shard, share) in by_shard(&from_arrow(&batch, &types), key, shards) {
            let encoder = encoders.entry(shard).or_insert_with(|| Encoder::new(&types, &Layout::Group(vec![])));
            for segment in encoder.push(&share) {
                push(shard, segment).await?;
            }
        }
    }
    let mut summary = evaluate::Summary::default();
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
