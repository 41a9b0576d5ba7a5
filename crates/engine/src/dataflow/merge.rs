//! A stage whose groups are merged into one table of terms.
//!
//! Every node may have nearly every term of a merged level, so a relay takes in a dozen times the level. Parts therefore
//! travel as segments, which are a tenth the size of plain rows, and are unpacked a batch at a time into one table.

use std::sync::Arc;

use algebra::Plan;
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Pace, Shard};
use evaluate::{Encoder, Layout, Terms};
use exact::Result;
use execute::Merger;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::budget::Held;
use super::step::{Step, StepRequest};
use crate::errors::{decode, encode, from_cluster, to_cluster};
use crate::lanes::Turn;
use crate::tasks::Request;
use crate::{Batch, Batches, Engine};

pub(crate) struct MergeTask {
    step: Step,
    /// One that a [`Merger`] takes.
    combine: Plan,
}

/// Parts of groups.
pub(crate) struct Parts {
    segments: Vec<Bytes>,
    _held: Held,
}

impl MergeTask {
    pub(super) fn new(step: &Step, combine: &Plan) -> Option<MergeTask> {
        Merger::new(combine).map(|_| MergeTask { step: step.clone(), combine: combine.clone() })
    }

    /// The rows of all shards.
    pub(super) async fn gather(self) -> Result<Held> {
        let (engine, task) = (self.step.engine.clone(), Arc::new(self));
        let complete = engine.cluster.gather(task.clone(), &engine.shards(), Pace::Long).await.map_err(from_cluster)?;
        let mut batches = task.rows(vec![task.merge_parts(complete.into_outputs()).await?]);
        let mut held = engine.node.transit.hold();
        let unpacking = async move {
            while let Some(batch) = batches.try_next().await? {
                held.push(batch)?;
            }
            Ok(held)
        };
        task.step.lane().spawn(unpacking).await
    }

    async fn run_together(&self, shards: &[Shard]) -> Result<Parts> {
        let turn = self.step.lane().turn(false).await?;
        let step = self.step.with_sides_at_hand(shards, &turn).await?;
        self.merge(step.batches(step.start(shards, Some(&turn)).await?), turn).await
    }

    async fn merge_parts(&self, parts: Vec<Parts>) -> Result<Parts> {
        match <[Parts; 1]>::try_from(parts) {
            Ok([only]) => Ok(only),
            Err(parts) => self.merge(self.rows(parts), self.step.lane().turn(false).await?).await,
        }
    }

    fn rows(&self, parts: Vec<Parts>) -> Batches {
        let positions: Vec<usize> = (0..self.step.types().len()).collect();
        let segments: Vec<Bytes> = parts.iter().flat_map(|parts| parts.segments.clone()).collect();
        let batches = stream::iter(segments)
            .map(move |segment| Terms::open(segment).map(|terms| stream::iter(terms.decode(&positions))));
        batches.try_flatten().inspect(move |_| _ = &parts).boxed()
    }

    async fn merge(&self, mut batches: Batches, _turn: Turn) -> Result<Parts> {
        let mut merger = Merger::new(&self.combine).expect("it was tried when the task was made");
        let (mut encoder, table_bytes_max) =
            (Encoder::new(&self.step.types(), &Layout::Group(vec![])), self.step.lane().job_bytes);
        let merging = async move {
            let mut segments = vec![];
            loop {
                let batch = batches.try_next().await?;
                let is_last = batch.is_none();
                if let Some(Batch { rows, columns }) = batch {
                    merger.push(rows, columns)?;
                }
                if is_last || merger.size_bytes() > table_bytes_max {
                    segments.extend(merger.take()?.flat_map(|(rows, columns)| encoder.push(&Batch { rows, columns })));
                }
                if is_last {
                    return Ok(segments.into_iter().chain(encoder.finish().0).collect());
                }
                // Here a statement that was given up stops.
                tokio::task::yield_now().await;
            }
        };
        self.hold(self.step.lane().spawn(merging).await?)
    }

    fn hold(&self, segments: Vec<Bytes>) -> Result<Parts> {
        let mut held = self.step.engine.node.transit.hold();
        held.count(segments.iter().map(Bytes::len).sum())?;
        Ok(Parts { segments, _held: held })
    }
}

#[async_trait]
impl cluster::Task for MergeTask {
    type Output = Parts;

    fn encode(&self) -> cluster::Result<Bytes> {
        let step = self.step.request().map_err(to_cluster)?;
        Ok(encode(&Request::Merge(MergeRequest { step, combine: self.combine.clone() })))
    }

    async fn run(&self, shard: Shard) -> cluster::Result<Parts> {
        self.run_together(&[shard]).await.map_err(to_cluster)
    }

    async fn run_all(&self, shards: &[Shard]) -> cluster::Result<Vec<Parts>> {
        let runs = shards.chunks(self.step.shards_a_run(shards.len()));
        try_join_all(runs.map(|shards| self.run_together(shards))).await.map_err(to_cluster)
    }

    async fn combine(&self, parts: Vec<Parts>) -> cluster::Result<Vec<Parts>> {
        Ok(vec![self.merge_parts(parts).await.map_err(to_cluster)?])
    }

    fn encode_output(&self, parts: Parts) -> cluster::Result<Bytes> {
        Ok(encode(&parts.segments))
    }

    fn decode_output(&self, parts: Bytes) -> cluster::Result<Parts> {
        decode(&parts).and_then(|segments| self.hold(segments)).map_err(to_cluster)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MergeRequest {
    step: StepRequest,
    combine: Plan,
}

impl MergeRequest {
    pub async fn resolve(self, engine: &Engine) -> Result<MergeTask> {
        Ok(MergeTask { step: self.step.resolve(engine).await?, combine: self.combine })
    }
}
