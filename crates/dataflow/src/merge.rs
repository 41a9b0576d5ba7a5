//! A stage whose groups are merged into one table of terms.
//!
//! Every node may have nearly every term of a merged level, so a relay takes in a dozen times the level. Parts therefore
//! travel as segments, which are a tenth the size of plain rows, and are unpacked a batch at a time into one table.

use std::sync::Arc;

use algebra::Plan;
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{AnyTask, LatencyClass, Shard};
use exact::Result;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use table_executor::Merger;
use tables::{decode, encode, from_cluster, to_cluster};
use term_executor::{Batch, Encoder, Layout, Terms};

use crate::budget::Held;
use crate::node::{Batches, Dataflow};
use crate::release::Release;
use crate::step::{Step, StepRequest};
use crate::tasks::Request;

pub struct MergeTask {
    step: Step,
    /// One that a [`Merger`] takes.
    combine: Plan,
}

/// Parts of groups.
pub struct Parts {
    segments: Vec<Bytes>,
    _held: Held,
}

impl MergeTask {
    pub(crate) fn new(step: &Step, combine: &Plan) -> Option<MergeTask> {
        Merger::new(combine).map(|_| MergeTask { step: step.clone(), combine: combine.clone() })
    }

    /// The rows of all shards.
    pub(crate) async fn gather(self) -> Result<Held> {
        let (dataflow, task) = (self.step.dataflow.clone(), Arc::new(self));
        let complete = dataflow
            .cluster
            .gather(task.clone(), &dataflow.shards(), LatencyClass::Batch)
            .await
            .map_err(from_cluster)?;
        let mut batches = task.rows(vec![task.merge_parts(complete.into_outputs()).await?]);
        let mut held = dataflow.node.transit.hold();
        let unpacking = async move {
            while let Some(batch) = batches.try_next().await? {
                held.push(batch)?;
            }
            Ok(held)
        };
        task.step.pool().spawn(unpacking).await
    }

    /// A shard at a time, since the term executor holds all that it makes.
    async fn run_together(&self, shards: &[Shard]) -> Result<Parts> {
        let (permit, mut merging) = (self.step.pool().permit(false).await?, self.merging());
        for shard in shards.chunks(1) {
            let step = self.step.with_sides_at_hand(shard, &permit).await?;
            let batches = step.batches(step.start(shard, Some(&permit)).await?);
            merging = self.step.pool().spawn(merging.add(batches)).await?;
        }
        let release = Release::around(&self.step.inputs);
        self.hold(self.step.pool().spawn(merging.finish().inspect(move |_| release.now())).await?)
    }

    async fn merge_parts(&self, parts: Vec<Parts>) -> Result<Parts> {
        let parts = match <[Parts; 1]>::try_from(parts) {
            Ok([only]) => return Ok(only),
            Err(parts) => parts,
        };
        let _permit = self.step.pool().permit(false).await?;
        let merging = self.merging().add(self.rows(parts));
        self.hold(self.step.pool().spawn(merging.and_then(Merging::finish)).await?)
    }

    fn rows(&self, parts: Vec<Parts>) -> Batches {
        let positions: Vec<usize> = (0..self.step.types().len()).collect();
        let segments: Vec<Bytes> = parts.iter().flat_map(|parts| parts.segments.clone()).collect();
        let batches = stream::iter(segments)
            .map(move |segment| Terms::open(segment).map(|terms| stream::iter(terms.decode(&positions))));
        batches.try_flatten().inspect(move |_| _ = &parts).boxed()
    }

    fn merging(&self) -> Merging {
        Merging {
            merger: Merger::new(&self.combine).expect("it was tried when the task was made"),
            table_bytes_max: self.step.pool().job_bytes,
            encoder: Encoder::new(&self.step.types(), &Layout::default()),
            segments: vec![],
        }
    }

    fn hold(&self, segments: Vec<Bytes>) -> Result<Parts> {
        let mut held = self.step.dataflow.node.transit.hold();
        held.count(segments.iter().map(Bytes::len).sum())?;
        Ok(Parts { segments, _held: held })
    }
}

/// From rows to segments with fewer.
struct Merging {
    merger: Merger,
    /// A table that grows larger is written out, and its groups may then come in several parts.
    table_bytes_max: usize,
    encoder: Encoder,
    segments: Vec<Bytes>,
}

impl Merging {
    async fn add(mut self, mut batches: Batches) -> Result<Merging> {
        while let Some(Batch { rows, columns }) = batches.try_next().await? {
            self.merger.push(rows, columns)?;
            if self.merger.size_bytes() > self.table_bytes_max {
                self.write_out()?;
            }
            // Here a statement that was given up stops.
            tokio::task::yield_now().await;
        }
        Ok(self)
    }

    async fn finish(mut self) -> Result<Vec<Bytes>> {
        self.write_out()?;
        Ok(self.segments.into_iter().chain(self.encoder.finish().0).collect())
    }

    fn write_out(&mut self) -> Result<()> {
        self.segments
            .extend(self.merger.take()?.flat_map(|(rows, columns)| self.encoder.push(&Batch { rows, columns })));
        Ok(())
    }
}

#[async_trait]
impl cluster::Task for MergeTask {
    type Output = Parts;

    fn encode(&self) -> cluster::Result<Bytes> {
        let step = self.step.request().map_err(to_cluster)?;
        Ok(MergeRequest { step, combine: self.combine.clone() }.to_bytes())
    }

    async fn run(&self, shard: Shard) -> cluster::Result<Parts> {
        self.run_together(&[shard]).await.map_err(to_cluster)
    }

    async fn run_all(&self, shards: &[Shard]) -> cluster::Result<Vec<Parts>> {
        self.step.run_all(shards, |shards| self.run_together(shards)).await.map_err(to_cluster)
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
pub struct MergeRequest {
    step: StepRequest,
    combine: Plan,
}

#[async_trait]
impl Request for MergeRequest {
    const KIND: &'static str = "merge";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(Arc::new(MergeTask { step: self.step.resolve(&dataflow).await?, combine: self.combine }))
    }
}
