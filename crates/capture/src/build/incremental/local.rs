//! Patching a view shard by shard, on the nodes that hold it.
//!
//! A view is *local* if each shard has just the terms that its definition gives for that shard's rows, as when all its tables are
//! distributed by the key that joins them. Each shard is then a small database of its own, and is refreshed as one. No key, place or
//! term leaves its node, the whole takes one round however many plans it runs, and a shard pays only for its own changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Distribution, Plan, Source, Thresholds, optimize};
use cluster::{AnyTask, Shard};
use dataflow::{Dataflow, Input, Job, JobTask, Request, Storing, Written, check_budget, check_rows};
use exact::{Code, Result, ZoneRules};
use provenance::{Coefficients, Editor as _, Refresh};
use serde::{Deserialize, Serialize};
use tables::{Difference, File, Format, Relation};

use super::declined;
use super::editor::{Current, Editor};
use super::stack::{Stack, terms_max};

/// A source that has lost more than one row in so many is not followed in each shard, only for each to give up.
const REMOVED_ONE_IN: u64 = 3;

/// Brings one view up to date in some shards.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Patching {
    query: Arc<Plan>,
    terms: Arc<Relation>,
    unchanged: Vec<(Source, Arc<Relation>)>,
    changed: Vec<(Source, Difference)>,
    coefficients: Coefficients,
    /// Whether the terms are computed from the definition.
    starts_afresh: bool,
    rows_max: u64,
    storing: Storing,
    thresholds: Thresholds,
    zones: ZoneRules,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Patched {
    /// The terms that go, and those that are left in the shards that have any of those.
    parts: [Vec<File>; 2],
    layer: Written,
    /// The shards whose changes could not be followed, and why.
    declined: BTreeMap<Shard, String>,
}

impl Stack<'_> {
    /// How the new terms will lie, if the view can be patched shard by shard.
    pub fn if_local(&self, query: &Plan, terms: &Relation, editor: &Editor) -> Option<Distribution> {
        let one_in = self.dataflow.thresholds.shrink(REMOVED_ONE_IN);
        let mut changes = query.sources().into_iter().filter_map(|source| self.sources[&source].difference.as_ref());
        if changes.any(|change| change.counts()[0] * one_in > change.before.statistics.rows) {
            return None;
        }
        let made = editor.local_distribution(query)?;
        let (Distribution::Sharded { key, split }, Distribution::Sharded { key: own, split: more }) =
            (&terms.statistics.distribution, &made)
        else {
            return None;
        };
        // However a term was stored, its key has brought it to the shard that makes it.
        let is_placed_by_key = key.is_some() && split.is_empty() && more.is_empty();
        ((terms.is_local || is_placed_by_key) && (key.is_none() || key == own)).then_some(made)
    }

    /// Has the editor take out the terms that go, and stores those that come.
    pub async fn patched_by_shard(
        &self,
        query: &Plan,
        terms: &Arc<Relation>,
        distribution: Distribution,
        editor: &mut Editor<'_>,
    ) -> Result<Relation> {
        let (cluster, mut unchanged, mut changed) = (&self.dataflow.cluster, vec![], vec![]);
        for source in query.sources() {
            match self.sources[&source].difference.clone() {
                Some(difference) => changed.push((source, difference)),
                None => unchanged.push((source.clone(), self.relation(&source).clone())),
            }
        }
        let files = changed.iter().flat_map(|(_, it)| [&it.removed, &it.added]).flat_map(|part| part.loose_files());
        let shards: Option<BTreeSet<Shard>> = files.map(File::shard).collect();
        let shards = shards.map_or_else(|| Vec::from_iter(0..cluster.shard_count()), Vec::from_iter);
        let job = Patching {
            query: Arc::new(query.clone()),
            terms: terms.clone(),
            unchanged,
            changed,
            coefficients: self.coefficients.clone(),
            starts_afresh: false,
            rows_max: terms_max(terms, &editor.inputs),
            storing: self.storing.clone(),
            thresholds: self.dataflow.thresholds,
            zones: query.zone_rules(ZoneRules::default()),
        };
        let mut patched = job.clone().spread(self.dataflow, &shards).await?;
        if let Some(reason) = patched.declined.values().next() {
            let shards = Vec::from_iter(patched.declined.keys().copied());
            if 2 * shards.len() > cluster.shard_count() as usize && self.is_most_of_the_work(query, terms) {
                return declined(reason);
            }
            tracing::debug!(shards = shards.len(), reason, "some shards of a table of terms are computed again");
            let rest = Patching { starts_afresh: true, ..job.clone() }.spread(self.dataflow, &shards).await?;
            patched = Patching::merge(vec![patched, rest]).remove(0);
        }

        let Patched { mut parts, layer, .. } = patched;
        let touched = BTreeSet::from_iter(parts[0].iter().map(File::shard));
        parts[1].extend(terms.loose_files().iter().filter(|file| !touched.contains(&file.shard())).cloned());
        parts.iter_mut().for_each(|files| files.sort_by(File::compare_groups));
        *editor.parts() = parts.map(|files| terms.with_files(files));
        self.note_staged(layer.staged());
        let mut added =
            Relation::new(terms.types.clone(), Format::Terms, distribution, layer.files().collect(), &layer.summary);
        (added.layout, added.is_local) = (terms.layout.clone(), true);
        tracing::debug!(terms = added.statistics.rows, shards = shards.len(), "patched shard by shard");
        check_rows(added.statistics.rows, job.rows_max)?;
        check_budget(added.bytes(), job.storing.budget_bytes).map(|()| added)
    }
}

impl Patching {
    async fn spread(self, dataflow: &Dataflow, shards: &[Shard]) -> Result<Patched> {
        Ok(Patching::merge(JobTask::new(dataflow.clone(), self).spread(&dataflow.cluster, shards).await?).remove(0))
    }

    /// All that the shard has of each source.
    async fn sources_in(&self, dataflow: &Dataflow, shard: Shard) -> Result<BTreeMap<Source, Current>> {
        let (cluster, mut sources) = (&dataflow.cluster, BTreeMap::new());
        for (source, rows) in &self.unchanged {
            let rows = Input::Staged(rows.only_shard(cluster, shard).await?);
            sources.insert(source.clone(), Current { rows, difference: None });
        }
        for (source, all) in &self.changed {
            let own = Difference {
                before: all.before.only_shard(cluster, shard).await?,
                kept: all.kept.only_shard(cluster, shard).await?,
                removed: all.removed.only_shard(cluster, shard).await?,
                added: all.added.only_shard(cluster, shard).await?,
            };
            let rows = Input::Staged(Arc::new(own.kept.rejoined(&own.added)));
            sources
                .insert(source.clone(), Current { rows, difference: Some(own).filter(|own| own.counts() != [0; 2]) });
        }
        Ok(sources)
    }
}

impl Job for Patching {
    type Request = Patching;
    type Report = Patched;

    fn request(&self) -> Result<Patching> {
        Ok(self.clone())
    }

    fn request_for(&self, shards: &[Shard]) -> Option<Result<Patching>> {
        let mut job = self.clone();
        let parts =
            job.changed.iter_mut().flat_map(|(_, it)| [&mut it.before, &mut it.kept, &mut it.removed, &mut it.added]);
        for relation in parts.chain(job.unchanged.iter_mut().map(|(_, rows)| rows)).chain([&mut job.terms]) {
            *relation = Arc::new(relation.narrowed(shards));
        }
        Some(Ok(job))
    }

    async fn run(&self, dataflow: &Dataflow, shard: Shard) -> Result<Patched> {
        let terms = self.terms.only_shard(&dataflow.cluster, shard).await?;
        let sources = self.sources_in(dataflow, shard).await?;
        let mut editor = Editor::new(dataflow, &self.query, &sources).of(&terms).for_one_shard();
        let layer = if self.starts_afresh {
            editor.take(None);
            Some(optimize(Plan::clone(&self.query), editor.sources())?)
        } else {
            match Box::pin(Refresh::new(&self.query, &mut editor, &self.coefficients, self.thresholds).update()).await {
                Err(error) if error.code == Code::DECLINED => {
                    return Ok(Patched { declined: [(shard, error.message)].into(), ..Patched::default() });
                }
                layer => layer?,
            }
        };
        let mut patched = Patched::default();
        if let Some(plan) = layer {
            let inputs = editor.inputs_for(&plan).await?;
            patched.layer =
                Box::pin(dataflow.store_here(shard, &terms, plan, self.rows_max, &inputs, &self.storing)).await?;
        }
        if editor.parts()[0].statistics.rows > 0 {
            patched.parts = editor.parts().each_ref().map(|part| part.loose_files().into());
        }
        Ok(patched)
    }

    fn merge(reports: Vec<Patched>) -> Vec<Patched> {
        let mut all = Patched::default();
        for Patched { parts, layer, declined } in reports {
            all.parts.iter_mut().zip(parts).for_each(|(all, files)| all.extend(files));
            all.layer.append(layer);
            all.declined.extend(declined);
        }
        vec![all]
    }
}

impl Request for Patching {
    const KIND: &'static str = "patch";
    type Worker = Dataflow;

    async fn resolve(self, mut dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        self.zones.check_are_ours()?;
        dataflow.thresholds = self.thresholds;
        Ok(JobTask::new(dataflow, self))
    }
}
