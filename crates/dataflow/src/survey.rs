//! Questions about a relation's files, which are put to the holders of their shards, so that no node has to read all the lists.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{AnyTask, Cluster, Shard};
use exact::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tables::{NumberedFile, Relation};

use crate::tasks::{Job, JobTask, Request};

/// A question that is answered shard by shard.
pub trait Question: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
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
pub async fn survey<Q: Question>(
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
pub struct Survey<Q> {
    relations: Vec<Arc<Relation>>,
    question: Q,
}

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

impl<Q: Question> Request for Survey<Q> {
    const KIND: &'static str = Q::KIND;
    type Worker = Cluster;

    async fn resolve(self, cluster: Cluster) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(cluster, self))
    }
}
