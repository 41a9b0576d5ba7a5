//! Bringing one artefact's tables of terms up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Plan, Source, estimate_rows};
use dataflow::{Input, Inputs, statistics};
use exact::{Code, Result};
use futures::future::try_join_all;
use itertools::Itertools;
use language::Declaration;
use provenance::{Change, ChangedKeys, Refresh, Registry, Replaced, Runs, Update};
use tables::{Format, Found, Relation};

use super::changes::{Current, net};
use super::runner::Runner;
use super::{compact, declined};

/// The keys of changed runs are listed in plans, so there may be only so many.
const KEYS_MAX: usize = 50_000;
/// So many keys are tried for them, each only if it may spare this many times the work of listing its values.
const KEYS_TRIED_MAX: usize = 4;
const TRYING_GAIN: f64 = 4.0;
/// Of the work of computing a table of terms afresh, so much may go into asking whether there is a cheaper way.
const ASKING_SHARE_MAX: f64 = 0.5;
/// What it costs to run one more plan, as [`Runner::work`] counts.
const WORK_A_PLAN: f64 = 2000.0;
/// About how many plans it takes to learn whether terms can be relabelled.
const RELABELLING_PLANS: f64 = 10.0;
/// A change is netted only if it is this many times smaller than the work that depends on it.
const NETTING_GAIN: u64 = 8;

/// An artefact that is being refreshed.
pub(super) struct ArtefactRefresh<'a> {
    runner: &'a Runner<'a>,
    /// The place of its first table of terms among the capture's relations.
    first: usize,
    /// The one that will be stored.
    registry: &'a mut Registry,
    refresh: Refresh<'a>,
    /// By table of terms.
    queries: Vec<Plan>,
    /// A table of terms is as it was stored until it has been updated.
    inputs: Inputs,
    pending: BTreeSet<u32>,
    /// For each table of terms that has changed, the layer with its swapped runs, which is not to be merged yet.
    changed: BTreeMap<u32, Option<Relation>>,
}

/// Tables of terms that can be updated side by side, each with the updates that would do, the cheapest first.
pub(super) struct Wave {
    updates: Vec<(u32, Vec<Update>)>,
    pub work: f64,
    /// Of computing them all from their definitions.
    pub work_afresh: f64,
}

/// What has come of an [`Update`].
struct Updated {
    kept: Relation,
    added: Relation,
    removed: Relation,
}

impl<'a> ArtefactRefresh<'a> {
    pub fn new(
        runner: &'a Runner<'a>,
        capture: &Found,
        first: usize,
        registry: &'a mut Registry,
        declaration: &'a Declaration,
    ) -> Result<ArtefactRefresh<'a>> {
        let refresh = Refresh::new(registry, declaration, runner.context());
        let pending = BTreeSet::from_iter(0..registry.len());
        let queries = pending.iter().map(|id| refresh.query(*id)).collect::<Result<_>>()?;
        let (inputs, changed) = Default::default();
        let mut artefact = ArtefactRefresh { runner, first, registry, refresh, queries, inputs, pending, changed };
        for id in artefact.pending.clone() {
            artefact.put(Source::Terms(id), Current::unchanged(Input::Committed(capture.clone(), first + id as usize)));
        }
        Ok(artefact)
    }

    /// The positions of the columns that it reads of a source, or of terms that only borrow that one's files.
    pub fn positions_read(&self, source: &Source) -> BTreeSet<usize> {
        let borrowing = self.borrowed().filter(|(_, table)| table == source).map(|(id, _)| Source::Terms(id));
        let sources = Vec::from_iter(borrowing.chain([source.clone()]));
        let stored = (0..).zip(&self.queries).filter(|(id, _)| self.relation(*id).format == Format::Terms);
        let plans = stored.map(|(_, query)| query).chain(&self.registry.presumed_empty);
        plans.flat_map(|plan| sources.iter().flat_map(|source| plan.positions_read(source))).collect()
    }

    /// Takes note of the tables.
    pub fn take_in(&mut self, tables: &BTreeMap<Source, Current>) {
        for (table, current) in tables {
            self.put(table.clone(), current.clone());
        }
        for (id, table) in Vec::from_iter(self.borrowed()) {
            self.put(Source::Terms(id), tables[&table].clone());
            self.registry.set_statistics(id, self.relation(id).statistics.clone());
            self.pending.remove(&id);
        }
    }

    /// Declines if a key that was unique no longer is.
    pub async fn check_presumptions(&self) -> Result<()> {
        for plan in self.registry.presumed_empty.iter().filter(|plan| self.refresh.is_stale(plan)) {
            if self.runner.rows(plan.clone(), &self.inputs, 0).await?.is_none() {
                return declined("the key of an outer join is no longer unique");
            }
        }
        Ok(())
    }

    pub fn is_up_to_date(&self) -> bool {
        self.pending.is_empty()
    }

    /// Plans the updates of the tables of terms that read nothing which is still pending.
    pub async fn next_wave(&self) -> Result<Wave> {
        let is_pending = |source: &Source| matches!(source, Source::Terms(id) if self.pending.contains(id));
        let ready = self.pending.iter().copied().filter(|id| !self.query(*id).sources().iter().any(is_pending));
        let mut wave = Wave { updates: vec![], work: 0.0, work_afresh: 0.0 };
        for (id, work_afresh, candidates) in try_join_all(ready.map(|id| self.candidates(id))).await? {
            wave.work += candidates.first().map_or(0.0, |(work, _)| *work) * self.runner.leniency();
            wave.work_afresh += work_afresh;
            wave.updates.push((id, candidates.into_iter().map(|(_, update)| update).collect()));
        }
        Ok(wave)
    }

    /// Carries out a wave's updates.
    pub async fn update(&mut self, wave: Wave) -> Result<()> {
        let updating = wave
            .updates
            .into_iter()
            .map(async |(id, candidates)| Result::Ok((id, self.updated(id, candidates).await?)));
        for (id, updated) in try_join_all(updating).await? {
            self.pending.remove(&id);
            let Some((current, swapped)) = updated else { continue };
            self.put(Source::Terms(id), current);
            self.changed.insert(id, swapped);
            let statistics = self.relation(id).statistics.clone();
            if !self.registry.allows(id, &statistics) {
                return declined("a column of its terms has its first NULL");
            }
        }
        Ok(())
    }

    /// Merges layers where that is due, and gives each relation with its place in the capture.
    pub async fn finish(self) -> Result<Vec<(usize, Arc<Relation>)>> {
        let relations = try_join_all((0..self.registry.len()).map(|id| self.compacted(id))).await?;
        for id in self.changed.keys() {
            self.registry.set_statistics(*id, relations[*id as usize].statistics.clone());
        }
        Ok((self.first..).zip(relations).collect())
    }

    fn query(&self, id: u32) -> &Plan {
        &self.queries[id as usize]
    }

    fn relation(&self, id: u32) -> &Arc<Relation> {
        self.inputs[&Source::Terms(id)].relation().expect("terms are stored")
    }

    /// The tables of terms that stand for a table's own files, each with that table.
    fn borrowed(&self) -> impl Iterator<Item = (u32, Source)> {
        let borrowed = (0..self.registry.len()).filter(|id| self.relation(*id).format != Format::Terms);
        borrowed.filter_map(|id| Some((id, self.query(id).sources().pop_first()?)))
    }

    fn put(&mut self, source: Source, Current { rows, change, keys }: Current) {
        let statistics = |input: &Input| input.relation().expect("it is stored").statistics.clone();
        self.refresh.describe(source.clone(), statistics(&rows));
        if let Some(change) = change {
            let Change { before, added, removed } = self.refresh.note(&source, change.map(statistics));
            for (part, (position, values)) in added.iter().chain(&removed).cartesian_product(&keys) {
                self.refresh.list(part.clone(), *position, values.clone());
            }
            self.inputs.insert(before, change.before);
            self.inputs.extend(added.zip(change.added).into_iter().chain(removed.zip(change.removed)));
        }
        self.inputs.insert(source, rows);
    }

    /// The work of computing a table of terms afresh, and the updates that it could have with theirs, the cheapest first.
    /// There are none if it is current.
    async fn candidates(&self, id: u32) -> Result<(u32, f64, Vec<(f64, Update)>)> {
        let (query, leniency) = (self.query(id), self.runner.leniency());
        let work_afresh = self.runner.work_giving(query, self.relation(id).statistics.rows as f64, &self.inputs);
        if !self.refresh.is_stale(query) {
            return Ok((id, work_afresh, vec![]));
        }
        let mut updates = Vec::from_iter(self.refresh.addition(query)?);
        let only_adds = !updates.is_empty();
        if !only_adds && work_afresh > RELABELLING_PLANS * WORK_A_PLAN * leniency {
            updates.extend(self.relabelled(id, work_afresh).await?);
        }
        let is_settled = only_adds || updates.iter().any(|update| TRYING_GAIN * self.work(id, update) <= work_afresh);
        if !is_settled && work_afresh > WORK_A_PLAN * leniency {
            updates.extend(self.by_changed_runs(id, work_afresh).await?);
            updates.extend(self.refresh.corrected(id, query, None)?);
            updates.extend(self.refresh.reranked(id, query)?);
        }
        let mut candidates = Vec::from_iter(updates.into_iter().map(|update| (self.work(id, &update), update)));
        candidates.retain(|(work, _)| work * leniency < work_afresh);
        candidates.sort_by(|a, b| a.0.total_cmp(&b.0));
        // A correction that is in doubt would be so by any key.
        let mut kinds = BTreeSet::new();
        candidates.retain(|(_, update)| kinds.insert(update.kind));
        candidates.push((work_afresh, self.refresh.afresh(query)?));
        Ok((id, work_afresh, candidates))
    }

    /// The update that only gives some terms other labels, if the change is of that kind and it is cheap to learn that.
    async fn relabelled(&self, id: u32, work_afresh: f64) -> Result<Option<Update>> {
        let Some(asked) = self.refresh.relabelling(id, self.query(id))? else { return Ok(None) };
        let work: f64 = asked.objections.iter().map(|plan| self.runner.work_giving(plan, 0.0, &self.inputs)).sum();
        if work * self.runner.leniency() > ASKING_SHARE_MAX * work_afresh {
            return Ok(None);
        }
        let Some(keys) = self.runner.rows(asked.keys.clone(), &self.inputs, KEYS_MAX).await? else { return Ok(None) };
        let objections = asked.objections.iter().map(|plan| self.runner.rows(plan.clone(), &self.inputs, 0));
        if try_join_all(objections).await?.contains(&None) {
            return Ok(None);
        }
        self.refresh.relabelled(id, self.query(id), &asked, Runs { position: asked.position, keys: keys.concat() })
    }

    /// The updates that replace only the runs that have changed. The likeliest keys are tried in turn.
    async fn by_changed_runs(&self, id: u32, work_afresh: f64) -> Result<Vec<Update>> {
        let (query, leniency) = (self.query(id), self.runner.leniency());
        let with_work = |keys: ChangedKeys| (self.runner.work(&keys.values, &self.inputs), keys);
        let mut by_key = Vec::from_iter(self.refresh.changed_keys(query)?.into_iter().map(with_work));
        by_key.retain(|(work, _)| work * leniency <= ASKING_SHARE_MAX * work_afresh);
        by_key.sort_by_cached_key(|(work, keys)| (work + keys.share * work_afresh) as u64);
        let mut updates = vec![];
        for (work, ChangedKeys { position, values, share }) in by_key.into_iter().take(KEYS_TRIED_MAX) {
            let hoped_for = TRYING_GAIN * (work + WORK_A_PLAN) + share * work_afresh;
            if updates.iter().any(|update| self.work(id, update) <= hoped_for) {
                break;
            }
            let Some(keys) = self.runner.rows(values, &self.inputs, KEYS_MAX).await? else { continue };
            let runs = Runs { position, keys: keys.concat() };
            updates.push(self.refresh.recomputed(query, &runs)?);
            updates.extend(self.refresh.corrected(id, query, Some(&runs))?);
        }
        Ok(updates)
    }

    fn work(&self, id: u32, update: &Update) -> f64 {
        let rows = update.rows.as_ref().map_or(0.0, |rows| self.runner.work(rows, &self.inputs));
        let Replaced::Runs(runs) = &update.replaced else { return rows };
        let [_, mixed, _] = self.by_runs(id, runs);
        if mixed.statistics.rows == 0 {
            return rows;
        }
        let [within, without] = self.refresh.stored(id, self.query(id), runs);
        let inputs = Inputs::from([(Source::Terms(id), Input::Staged(Arc::new(mixed.clone())))]);
        let taken = estimate_rows(&within, &statistics(&inputs)) as u64;
        let copied = self.masked(&mixed, runs, taken).is_none().then_some(without);
        rows + copied.iter().chain([&within]).map(|plan| self.runner.work(plan, &inputs) + WORK_A_PLAN).sum::<f64>()
    }

    /// These terms without the runs, which have so many of them, unless the others had better be stored again.
    fn masked(&self, terms: &Relation, runs: &Runs, rows: u64) -> Option<Relation> {
        let masked = terms.masked(runs.position, &runs.keys, rows, self.runner.shard_count());
        compact::may_stay_masked(&masked, self.runner.context().thresholds).then_some(masked)
    }

    /// The stored files that have only these runs, those that may have them among others, and those that have only others.
    fn by_runs(&self, id: u32, runs: &Runs) -> [Relation; 3] {
        let [within, without] = self.refresh.stored(id, self.query(id), runs);
        let [touched, untouched] = self.runner.parted(self.relation(id), &within, &Source::Terms(id));
        let [mixed, inside] = self.runner.parted(&touched, &without, &Source::Terms(id));
        [inside, mixed, untouched]
    }

    /// A table of terms after the first of these updates that does not give up, unless it is the same. Also its runs that
    /// were swapped, if any: those are the likeliest to be swapped again.
    async fn updated(&self, id: u32, candidates: Vec<Update>) -> Result<Option<(Current, Option<Relation>)>> {
        let mut candidates = candidates.into_iter().peekable();
        while let Some(update) = candidates.next() {
            let (kind, is_swap) = (update.kind, matches!(update.replaced, Replaced::Runs(_)));
            let Updated { kept, added, removed } = match self.apply(id, update).await {
                Err(error)
                    if candidates.peek().is_some() && (error.code == Code::DECLINED || error.code.is_about_data()) =>
                {
                    tracing::debug!(id, %error, "an update gave up");
                    continue;
                }
                updated => updated?,
            };
            if added.statistics.rows + removed.statistics.rows == 0 {
                break;
            }
            self.runner.note_update(kind);
            let rows = Input::Staged(Arc::new(self.relation(id).stacked([&kept, &added])));
            let swapped = is_swap.then(|| added.clone());
            let (source, mut parts) = (Source::Terms(id), [added, removed]);
            let changed_rows = (parts[0].statistics.rows + parts[1].statistics.rows) as f64;
            if changed_rows * NETTING_GAIN as f64 * self.runner.leniency() <= self.rows_read_with(&source) as f64 {
                parts = net(self.runner, parts, self.positions_read(&source)).await?;
            }
            return Ok(Some((Current::new(self.runner, self.inputs[&source].clone(), rows, parts).await?, swapped)));
        }
        Ok(None)
    }

    /// The most rows that any table of terms reads along with this source.
    fn rows_read_with(&self, source: &Source) -> u64 {
        let readers = self.queries.iter().map(Plan::sources).filter(|sources| sources.contains(source));
        readers.map(|sources| sources.iter().map(|source| self.inputs[source].rows()).sum()).max().unwrap_or(0)
    }

    async fn apply(&self, id: u32, Update { replaced, rows, .. }: Update) -> Result<Updated> {
        let (stored, none) = (self.relation(id), self.relation(id).stacked([]));
        let added = match rows {
            Some(rows) => self.store(id, rows, &self.inputs).await?,
            None => none.clone(),
        };
        let runs = match replaced {
            Replaced::Nothing => return Ok(Updated { kept: Relation::clone(stored), added, removed: none }),
            Replaced::All => return Ok(Updated { kept: none, added, removed: Relation::clone(stored) }),
            Replaced::Runs(runs) => runs,
        };
        let [inside, mixed, untouched] = self.by_runs(id, &runs);
        if mixed.statistics.rows == 0 {
            return Ok(Updated { kept: untouched, added, removed: inside });
        }
        let [within, without] = self.refresh.stored(id, self.query(id), &runs);
        let inputs = Inputs::from([(Source::Terms(id), Input::Staged(Arc::new(mixed.clone())))]);
        let (taken, left) = match self.store(id, within, &inputs).await? {
            // Bounds cannot tell that a key is absent from between two others.
            taken if taken.statistics.rows == 0 => (taken, mixed),
            taken if let Some(masked) = self.masked(&mixed, &runs, taken.statistics.rows) => (taken, masked),
            taken => (taken, self.store(id, without, &inputs).await?),
        };
        Ok(Updated { kept: stored.stacked([&untouched, &left]), added, removed: stored.stacked([&inside, &taken]) })
    }

    async fn store(&self, id: u32, plan: Plan, inputs: &Inputs) -> Result<Relation> {
        self.runner.store_beside(self.relation(id), plan, self.refresh.clustering(id), inputs).await
    }

    async fn compacted(&self, id: u32) -> Result<Arc<Relation>> {
        let (terms, thresholds) = (self.relation(id), self.runner.context().thresholds);
        let Some(swapped) = self.changed.get(&id) else { return Ok(terms.clone()) };
        let was_swapped = |layer: &Relation| swapped.as_ref().is_some_and(|swapped| swapped.files() == layer.files());
        let (mut apart, mut layers): (Vec<_>, Vec<_>) =
            terms.layers().into_iter().partition(|layer| was_swapped(layer) && !compact::is_trivial(terms, thresholds));
        let (plan, folds) = self.refresh.compacted(id, self.query(id));
        let merged = layers.split_off(compact::first_to_merge(&layers, folds, thresholds));
        if merged.is_empty() {
            return Ok(terms.clone());
        }
        let inputs = Inputs::from([(Source::Terms(id), Input::Staged(Arc::new(terms.stacked(&merged))))]);
        apart.push(self.store(id, plan, &inputs).await?);
        Ok(Arc::new(terms.stacked(layers.iter().chain(&apart))))
    }
}
