//! A tiny engine: a name stands for numbers, spread over the shards, and a task adds them up.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{
    AnyTask, Change, Cluster, Decision, Handler, LatencyClass, Names, Place, Result, Shard, Snapshot, Staged, Task,
};

/// Appends `number` to every shard.
pub async fn append(cluster: &Cluster, name: &str, number: u64) -> Result<()> {
    let (write, mut staged) = (cluster.begin(name, Bytes::new()).await?, Vec::new());
    for shard in 0..cluster.shard_count() {
        staged.push(cluster.stage_bytes(write.id(), Place::Shard(shard), number.to_le_bytes().to_vec().into()).await?);
    }
    let decide = async |names: Names| {
        let sources = Vec::from_iter(names.get(name).await?);
        let kept = sources.iter().flat_map(Snapshot::segments).copied();
        let segments = kept.chain(staged.iter().map(Staged::segment)).collect();
        Ok(Decision::of(name, Change::Put { body: Bytes::new(), segments, trees: vec![], sources }))
    };
    write.commit(staged.clone(), decide).await
}

/// Commits a change that needs no segments of its own.
pub async fn change(cluster: &Cluster, name: &str, change: Change) -> Result<()> {
    let write = cluster.begin(name, Bytes::new()).await?;
    write.commit(Vec::new(), |_| std::future::ready(Ok(Decision::of(name, change.clone())))).await
}

/// The sum of what has been appended to each shard.
pub async fn sum(cluster: &Cluster, name: &str) -> Result<u64> {
    sum_of(cluster, cluster.lookup(name).await?.expect("the name exists")).await
}

pub async fn sum_of(cluster: &Cluster, snapshot: Snapshot) -> Result<u64> {
    let shards: Vec<_> = (0..cluster.shard_count()).collect();
    let sums = cluster
        .gather(Arc::new(Sum { cluster: cluster.clone(), snapshot }), &shards, LatencyClass::Interactive)
        .await?;
    let total: u64 = sums.into_outputs().into_iter().sum();
    assert_eq!(total % shards.len() as u64, 0);
    Ok(total / shards.len() as u64)
}

pub struct Sums(pub Cluster);

#[async_trait]
impl Handler for Sums {
    async fn decode(&self, task: Bytes) -> Result<Arc<dyn AnyTask>> {
        let snapshot = self.0.snapshot(format::decode(&task).unwrap()).await?;
        Ok(Arc::new(Sum { cluster: self.0.clone(), snapshot }))
    }
}

struct Sum {
    cluster: Cluster,
    snapshot: Snapshot,
}

#[async_trait]
impl Task for Sum {
    type Output = u64;

    fn encode(&self) -> Result<Bytes> {
        Ok(format::encode(&self.snapshot.id()))
    }

    async fn run(&self, shard: Shard) -> Result<u64> {
        let mut sum = 0;
        for segment in self.snapshot.segments().iter().filter(|segment| segment.place() == Place::Shard(shard)) {
            sum += self.decode_output(self.cluster.read(segment).await?)?;
        }
        Ok(sum)
    }

    fn encode_output(&self, sum: u64) -> Result<Bytes> {
        Ok(sum.to_le_bytes().to_vec().into())
    }

    fn decode_output(&self, sum: Bytes) -> Result<u64> {
        Ok(u64::from_le_bytes(sum[..].try_into().unwrap()))
    }
}
