//! What the older versions of a table add to its size.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{Cluster, Segment};
pub(crate) use dataflow::{Question, Survey, survey};
use exact::Result;
use serde::{Deserialize, Serialize};
use tables::{NumberedFile, Relation};

/// What one copy of the files takes that older versions of a table have, and the `current` one has not.
pub async fn bytes_beyond(cluster: &Cluster, current: &Arc<Relation>, older: Vec<Arc<Relation>>) -> Result<u64> {
    let mut relations = [vec![current.clone()], older].concat();
    if relations.iter().all(|relation| relation.has_lists_of(current)) {
        relations = Vec::from_iter(relations.iter().map(|it| Arc::new(it.with_files(it.loose_files().to_vec()))));
    }
    Ok(survey(cluster, relations, (0..cluster.shard_count()).collect(), BytesBeyondFirst).await?.iter().sum())
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BytesBeyondFirst;

impl Question for BytesBeyondFirst {
    const KIND: &'static str = "bytes beyond";
    type Finding = u64;

    fn answer(&self, files: Vec<Vec<NumberedFile>>) -> Vec<u64> {
        let segments =
            |of: &[Vec<NumberedFile>]| BTreeSet::from_iter(of.iter().flatten().map(|(_, file)| file.segment));
        vec![segments(&files[1..]).difference(&segments(&files[..1])).map(Segment::bytes).sum()]
    }
}
