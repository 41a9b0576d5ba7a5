//! What it takes to change a stored relation without making it anew: finding what differs, and adding a layer.

use std::sync::Arc;

use algebra::{Goal, Plan, Selection};
use exact::Result;
use serde::{Deserialize, Serialize};
use tables::{Difference, Entry, FileDifference, NumberedFile, Relation};

use crate::input::{Input, Inputs};
use crate::node::Dataflow;
use crate::pruning::selected_shards;
use crate::store::{Sink, Stored, Storing};
use crate::survey::{Question, survey};

impl Dataflow {
    /// How a table's rows differ from those of an earlier version that has the same columns. No row is read.
    pub async fn difference(&self, before: &Entry, now: &Entry) -> Result<Difference> {
        let versions = before.version().zip(now.version());
        let question = Differences { keeps_places: versions.is_some_and(|(then, now)| now.moved_in() <= then.number) };
        let (before, now) = (&before.relations[0], &now.relations[0]);
        let shards = self.shards().into_iter().collect();
        let differences = survey(&self.cluster, vec![before.clone(), now.clone()], shards, question).await?;
        Ok(Difference::new(before, now, differences))
    }

    /// The records of all of a relation's files, in order.
    pub async fn all_files(&self, relation: &Arc<Relation>) -> Result<Vec<NumberedFile>> {
        survey(&self.cluster, vec![relation.clone()], self.shards().into_iter().collect(), AllFiles).await
    }

    /// Stores a plan's rows so that they can be [stacked](Relation::stacked) on these terms.
    pub async fn store_layer(
        &self,
        terms: &Relation,
        plan: &Plan,
        rows_max: u64,
        inputs: &Inputs,
        storing: &Storing,
    ) -> Result<Stored> {
        let layout = terms.layout.as_deref().cloned().unwrap_or_default();
        let like = Some(terms.statistics.distribution.clone());
        let sink = Sink { layout, homes: vec![], like, rest: None, rows_max };
        let goal = if terms.is_replicated() { Goal::Merge } else { Goal::Store };
        Ok(self.materialize(&[(plan, &sink)], goal, inputs, storing).await?.remove(0).all())
    }

    /// The inputs that a plan reads. One in which it can find rows in few shards has only the files of those.
    pub async fn needed_by(&self, plan: &Plan, inputs: &Inputs) -> Result<Inputs> {
        const SHARDS_MAX: usize = 16;
        let mut needed = Inputs::new();
        for (source, input) in plan.sources().iter().filter_map(|source| inputs.get_key_value(source)) {
            let mut input = input.clone();
            if let Some(relation) = input.relation()
                && let Some(mut shards) =
                    selected_shards(relation, &Selection::of(plan, source), self.cluster.shard_count())
            {
                shards.sort_unstable();
                shards.dedup();
                if (1..=SHARDS_MAX.min(self.cluster.shard_count() as usize - 1)).contains(&shards.len()) {
                    let mut files = vec![];
                    for shard in shards {
                        files.extend(relation.numbered_files(&self.cluster, shard).await?.into_iter().map(|it| it.1));
                    }
                    input = Input::Staged(Arc::new(relation.with_files(files)));
                }
            }
            needed.insert(source.clone(), input);
        }
        Ok(needed)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Differences {
    keeps_places: bool,
}

impl Question for Differences {
    const KIND: &'static str = "differences";
    type Finding = FileDifference;

    fn answer(&self, files: Vec<Vec<NumberedFile>>) -> Vec<FileDifference> {
        FileDifference::all(&files[0], &files[1], self.keeps_places)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllFiles;

impl Question for AllFiles {
    const KIND: &'static str = "all files";
    type Finding = NumberedFile;

    fn answer(&self, files: Vec<Vec<NumberedFile>>) -> Vec<NumberedFile> {
        files.concat()
    }
}
