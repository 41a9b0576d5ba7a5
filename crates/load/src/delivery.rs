//! Having each shard's few rows made into a file by a node that holds the shard.
//!
//! A client's batch has a dozen rows for each of thousands of shards. If its node made those files, it would sync each, and call every
//! other node with copies. So the rows go down the gather's tree instead, and each file's copies stay within its placement group.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::Thresholds;
use bytes::Bytes;
use cluster::{AnyTask, Place, Shard};
use dataflow::{Job, JobTask, Priority, Request};
use exact::{Result, Vector};
use serde::{Deserialize, Serialize};
use tables::NewFiles;
use term_executor::Batch;

use crate::append::Load;
use crate::loader::Loader;
use crate::segment;
use crate::writer::FileWriter;

/// With no more nodes, each holds a good share of all shards anyway.
const FEW_NODES: usize = 8;
/// So few files are made sooner than asked for.
const FEW_SHARDS: usize = 32;
/// More of one shard's rows are worth a file that is made here, and travel better as one.
const SHARD_BYTES_MAX: usize = 256 << 10;
const BYTES_MAX: usize = 16 << 20;

pub(crate) struct Delivery {
    load: Load,
    rows: BTreeMap<Shard, Vec<Batch>>,
    bytes: usize,
}

impl Delivery {
    pub fn new(load: &Load) -> Delivery {
        Delivery { load: load.clone(), rows: BTreeMap::new(), bytes: 0 }
    }

    /// Whether it pays for these rows of one shard.
    pub fn is_for(loader: &Loader, batches: &[Batch]) -> bool {
        loader.dataflow.cluster.node_count() > loader.dataflow.thresholds.shrink(FEW_NODES)
            && bytes_of(batches) <= SHARD_BYTES_MAX
    }

    /// Tells whether it is time to send.
    pub fn add(&mut self, shard: Shard, batches: Vec<Batch>) -> bool {
        self.bytes += bytes_of(&batches);
        self.rows.entry(shard).or_default().extend(batches);
        self.bytes > BYTES_MAX
    }

    /// Returns when all the rows so far are in files that have their copies, or have been given to the writer.
    pub async fn send(&mut self, loader: &Loader, writer: &mut FileWriter) -> Result<NewFiles> {
        let all = std::mem::replace(self, Delivery::new(&self.load));
        let shards = Vec::from_iter(all.rows.keys().copied());
        if shards.len() <= loader.dataflow.thresholds.shrink(FEW_SHARDS) {
            for (shard, batches) in all.rows {
                writer.push(Place::Shard(shard), batches).await?;
            }
            return Ok(NewFiles::default());
        }
        let job = JobTask::new(loader.clone(), all);
        Ok(Delivery::merge(job.spread(&loader.dataflow.cluster, &shards).await?).remove(0))
    }
}

impl Job for Delivery {
    type Request = Parcel;
    type Report = NewFiles;

    fn request(&self) -> Result<Parcel> {
        self.request_for(&Vec::from_iter(self.rows.keys().copied())).expect("it is always narrowed")
    }

    fn request_for(&self, shards: &[Shard]) -> Option<Result<Parcel>> {
        let counts = shards.iter().map(|shard| (*shard, self.rows[shard].iter().map(|it| it.rows).sum())).collect();
        let batches = Vec::from_iter(shards.iter().flat_map(|shard| &self.rows[shard]).cloned());
        let content = segment::encode(vec![joined(&self.load, &batches)], Thresholds::FULL);
        Some(content.map(|content| Parcel { load: self.load.clone(), counts, content: content.into() }))
    }

    async fn run(&self, loader: &Loader, shard: Shard) -> Result<NewFiles> {
        let (mut writer, batches) = (self.load.writer(loader), self.rows[&shard].clone());
        let writing = async move {
            writer.push(Place::Shard(shard), batches).await?;
            writer.finish().await
        };
        loader.dataflow.node.pools.of(Priority::Bulk).spawn(writing).await
    }

    fn merge(reports: Vec<NewFiles>) -> Vec<NewFiles> {
        let mut all = NewFiles::default();
        reports.into_iter().for_each(|files| all.append(files));
        vec![all]
    }
}

/// Some shards' rows, one after the other in one file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Parcel {
    load: Load,
    counts: Vec<(Shard, usize)>,
    content: Bytes,
}

impl Request for Parcel {
    const KIND: &'static str = "deliver";
    type Worker = Loader;

    async fn resolve(self, loader: Loader) -> Result<Arc<dyn AnyTask>> {
        let all = joined(&self.load, &segment::decode(self.content, &self.load.types())?);
        let (mut delivery, mut start) = (Delivery::new(&self.load), 0);
        for (shard, rows) in self.counts {
            let columns = all.columns.iter().map(|column| column.slice(start, rows)).collect();
            delivery.add(shard, vec![Batch { rows, columns }]);
            start += rows;
        }
        assert_eq!(start, all.rows, "every row is of one shard");
        Ok(JobTask::new(loader, delivery))
    }
}

/// Constants take no room, until they are sent.
fn bytes_of(batches: &[Batch]) -> usize {
    batches.iter().map(|batch| batch.size_bytes().max(batch.rows)).sum()
}

fn joined(load: &Load, batches: &[Batch]) -> Batch {
    let column =
        |(at, ty): (usize, _)| Vector::concat(&Vec::from_iter(batches.iter().map(|it| it.columns[at].clone())), ty);
    Batch {
        rows: batches.iter().map(|it| it.rows).sum(),
        columns: load.types().into_iter().enumerate().map(column).collect(),
    }
}
