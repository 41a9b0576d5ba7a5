//! Placing a restored table's rows anew, where the cluster has another number of shards than the backup.
//!
//! A shard is a range of hashes. So an old one's rows belong in a few neighbouring new ones, and whoever has its files can
//! write large ones for those, without an exchange.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{AnyTask, Move, Shard};
use dataflow::{Job, JobTask, Priority, Request};
use exact::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tables::{Entry, File, NewFiles, Relation};

use crate::append::Load;
use crate::loader::Loader;
use crate::writer::{FileContent, MAX_PARTITIONS_AT_ONCE};

/// Stages the `rows` as files of a table.
pub(super) async fn reshard(loader: &Loader, moving: Move, rows: Arc<Relation>, table: &Entry) -> Result<NewFiles> {
    let mut new = NewFiles::default();
    if rows.file_count() > 0 {
        let shards = Vec::from_iter(BTreeSet::from_iter((0..moving.shards_then).map(|then| moving.shard(then))));
        let job = Reshard { load: Load::new(moving.write, table, vec![]), rows, shards: shards.clone() };
        let reports = JobTask::new(loader.clone(), job).spread(&loader.dataflow.cluster, &shards).await?;
        reports.into_iter().for_each(|files| new.append(files));
    }
    Ok(new)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reshard {
    load: Load,
    rows: Arc<Relation>,
    /// Those that have any of the rows.
    shards: Vec<Shard>,
}

impl Job for Reshard {
    type Request = Reshard;
    type Report = NewFiles;

    fn request(&self) -> Result<Reshard> {
        Ok(self.clone())
    }

    fn request_for(&self, shards: &[Shard]) -> Option<Result<Reshard>> {
        Some(Ok(Reshard { rows: Arc::new(self.rows.narrowed(shards)), ..self.clone() }))
    }

    async fn run(&self, loader: &Loader, shard: Shard) -> Result<NewFiles> {
        let _permit = loader.loads.parts.permit().await?;
        let part = (self.shards.partition_point(|other| *other < shard) as u32, self.shards.len() as u32);
        let mut new = NewFiles::default();
        for files in self.rows.files_for(&loader.dataflow.cluster, &[shard]).await?.chunks(MAX_PARTITIONS_AT_ONCE) {
            let (dataflow, types) = (loader.dataflow.clone(), self.load.types());
            let read = move |file: File| {
                let (dataflow, types) = (dataflow.clone(), types.clone());
                async move { FileContent::read(&dataflow, &file).await?.decode(&types).map(|it| stream::iter(it).map(Ok)) }
            };
            let rows = stream::iter(files.to_vec()).then(read).try_flatten().boxed();
            let absorbing = self.load.clone().absorb(loader.clone(), rows, Some(part));
            new.append(loader.dataflow.node.pools.of(Priority::Bulk).spawn(absorbing).await?);
        }
        Ok(new)
    }
}

impl Request for Reshard {
    const KIND: &'static str = "reshard";
    type Worker = Loader;

    async fn resolve(self, loader: Loader) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(loader, self))
    }
}
