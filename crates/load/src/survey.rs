//! Questions about a table's files, which are put to the holders of their shards, so that no node has to read all the lists.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use cluster::{AnyTask, Cluster, Segment, Shard};
use dataflow::{Job, JobTask, Request};
use exact::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tables::{NumberedFile, Relation};

/// A question that is answered shard by shard.
pub(crate) trait Question: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Tells it from other requests.
    const KIND: &'static str;
    type Finding: Serialize + DeserializeOwned + Send + 'static;

    /// `files` are those that each of the relations has in one shard.
    fn answer(&self, files: Vec<Vec<NumberedFile>>) -> Vec<Self::Finding>;

    /// As much of it as concerns these shards.
    fn narrowed(&self, _shards: &[Shard]) -> Self {
        self.clone()
    }
}

/// The findings in these shards, in their order. Of replicated relations, all.
pub(crate) async fn survey<Q: Question>(
    cluster: &Cluster,
    relations: Vec<Arc<Relation>>,
    shards: BTreeSet<Shard>,
    question: Q,
) -> Result<Vec<Q::Finding>> {
    let mut findings = vec![];
    let survey = Survey { relations, question };
    if survey.relations.iter().any(|relation| relation.tree().is_some()) && !shards.is_empty() {
        findings = JobTask::new(cluster.clone(), survey).spread(cluster, &Vec::from_iter(shards)).await?;
        findings.sort_by_key(|(shard, _)| *shard);
    } else {
        for shard in if survey.relations[0].is_replicated() { [0].into() } else { shards } {
            findings.push(survey.run(cluster, shard).await?);
        }
    }
    Ok(findings.into_iter().flat_map(|(_, findings)| findings).collect())
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Survey<Q> {
    relations: Vec<Arc<Relation>>,
    question: Q,
}

#[async_trait]
impl<Q: Question> Job for Survey<Q> {
    type Request = Self;
    type Report = (Shard, Vec<Q::Finding>);

    fn request(&self) -> Result<Self> {
        Ok(self.clone())
    }

    fn request_for(&self, shards: &[Shard]) -> Option<Result<Self>> {
        let relations = self.relations.iter().map(|relation| Arc::new(relation.narrowed(shards))).collect();
        Some(Ok(Survey { relations, question: self.question.narrowed(shards) }))
    }

    async fn run(&self, cluster: &Cluster, shard: Shard) -> Result<Self::Report> {
        let mut files = vec![];
        for relation in &self.relations {
            files.push(relation.numbered_files(cluster, shard).await?);
        }
        Ok((shard, self.question.answer(files)))
    }
}

#[async_trait]
impl<Q: Question> Request for Survey<Q> {
    const KIND: &'static str = Q::KIND;
    type Worker = Cluster;

    async fn resolve(self, cluster: Cluster) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(cluster, self))
    }
}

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
