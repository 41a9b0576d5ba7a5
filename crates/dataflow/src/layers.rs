//! What it takes to change a stored relation without making it anew: finding what differs, and adding a layer.

use std::collections::BTreeSet;
use std::sync::Arc;

use algebra::{Distribution, Goal, Plan, Runs, Selection, Source, Stage, Staged};
use cluster::Shard;
use exact::Result;
use serde::{Deserialize, Serialize};
use tables::{Difference, Entry, FileDifference, NumberedFile, Relation};

use crate::budget::Held;
use crate::input::{Input, Inputs};
use crate::node::Dataflow;
use crate::pruning::selected_shards;
use crate::staging::Written;
use crate::step::Step;
use crate::store::{Sink, Store, Stored, Storing, executor_for};
use crate::survey::{Question, survey};

impl Dataflow {
    /// How a table's rows differ from those of an earlier version that has the same columns. No row is read.
    pub async fn difference(&self, before: &Entry, now: &Entry) -> Result<Difference> {
        let versions = before.version().zip(now.version());
        let question = Differences { keeps_places: versions.is_some_and(|(then, now)| now.moved_in() <= then.number) };
        let (before, now) = (&before.relations[0], &now.relations[0]);
        if now.external.is_some() {
            return Difference::of_external(before, now);
        }
        let shards = self.shards().into_iter().collect();
        let differences = survey(&self.cluster, vec![before.clone(), now.clone()], shards, question).await?;
        Ok(Difference::new(before, now, differences))
    }

    /// The records of all of a relation's files, in order.
    pub async fn all_files(&self, relation: &Arc<Relation>) -> Result<Vec<NumberedFile>> {
        let files =
            survey(&self.cluster, vec![relation.clone()], self.shards().into_iter().collect(), AllFiles).await?;
        Ok(files.into_iter().map(|(_, file)| file).collect())
    }

    /// The same relations with all their files loose.
    pub async fn loosened(&self, relations: Vec<Arc<Relation>>) -> Result<Vec<Relation>> {
        self.loosened_in(relations, self.shards().into_iter().collect()).await
    }

    /// The same with only the files of these shards.
    pub async fn loosened_in(&self, relations: Vec<Arc<Relation>>, shards: BTreeSet<Shard>) -> Result<Vec<Relation>> {
        let mut files = vec![vec![]; relations.len()];
        if !relations.is_empty() {
            for (place, (_, file)) in survey(&self.cluster, relations.clone(), shards, AllFiles).await? {
                files[place].push(file);
            }
        }
        Ok(relations.iter().zip(files).map(|(relation, files)| relation.with_files(files)).collect())
    }

    /// How a plan's rows lie, if each shard can make its own from its own part of the inputs.
    pub fn local_distribution(&self, plan: &Plan, inputs: &Inputs) -> Option<Distribution> {
        self.stage(plan.clone(), inputs, Goal::Store).ok().filter(is_local).map(|staged| staged.distribution)
    }

    /// The rows of a plan that reads nothing sharded, as bulk work on this node.
    pub async fn run_here(&self, plan: Plan, inputs: &Inputs) -> Result<Held> {
        Ok(self.step_here(plan, inputs, Goal::Answer)?.collect(&[]).await?.0)
    }

    /// Stores such a plan's rows as one shard's part of a layer of these terms.
    pub async fn store_here(
        &self,
        shard: Shard,
        terms: &Relation,
        plan: Plan,
        rows_max: u64,
        inputs: &Inputs,
        storing: &Storing,
    ) -> Result<Written> {
        let steps = vec![(self.step_here(plan, inputs, Goal::Store)?, layer_of(terms, rows_max))];
        let [written, _] = Store::new(steps, storing.clone()).write(Some(shard)).await?.remove(0);
        Ok(written)
    }

    fn step_here(&self, plan: Plan, inputs: &Inputs, goal: Goal) -> Result<Step> {
        let (executor, mut stages) = (executor_for(&plan, inputs), self.stage(plan, inputs, goal)?.stages);
        assert!(stages.len() == 1 && stages[0].runs == Runs::Once, "it reads nothing sharded");
        Ok(Step::new(self.clone(), stages.remove(0).plan, inputs, executor).in_background())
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
        let sink = layer_of(terms, rows_max);
        let goal = if terms.is_replicated() { Goal::Merge } else { Goal::Store };
        Ok(self.materialize(&[(plan, &sink)], goal, inputs, storing).await?.remove(0).all())
    }

    /// The inputs that a plan reads. One in which it can find rows in few shards has only the files of those.
    pub async fn needed_by(&self, plan: &Plan, inputs: &Inputs) -> Result<Inputs> {
        const SHARDS_MAX: usize = 256;
        let mut needed = Inputs::new();
        for (source, input) in plan.sources().iter().filter_map(|source| inputs.get_key_value(source)) {
            let mut input = input.clone();
            if let Some(relation) = input.relation()
                && let Some(shards) =
                    selected_shards(relation, &Selection::of(plan, source), self.cluster.shard_count())
                && let shards = BTreeSet::from_iter(shards)
                && (1..=SHARDS_MAX.min(self.cluster.shard_count() as usize - 1)).contains(&shards.len())
            {
                input = Input::Staged(Arc::new(self.loosened_in(vec![relation.clone()], shards).await?.remove(0)));
            }
            needed.insert(source.clone(), input);
        }
        Ok(needed)
    }
}

fn layer_of(terms: &Relation, rows_max: u64) -> Sink {
    let layout = terms.layout.as_deref().cloned().unwrap_or_default();
    Sink { layout, homes: vec![], like: Some(terms.statistics.distribution.clone()), rest: None, rows_max }
}

/// See [`Relation::is_local`].
pub(crate) fn is_local(staged: &Staged) -> bool {
    matches!(&staged.stages[..], [Stage { plan, runs: Runs::PerShard { .. } }]
        if plan.sources().is_disjoint(&[Source::FirstShard, Source::OwnHashes].into()))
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
    /// With the place of its relation.
    type Finding = (usize, NumberedFile);

    fn answer(&self, files: Vec<Vec<NumberedFile>>) -> Vec<Self::Finding> {
        (0..).zip(files).flat_map(|(place, files)| std::iter::repeat(place).zip(files)).collect()
    }
}
