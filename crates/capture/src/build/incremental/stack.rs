//! Passing changes up through a capture's views.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use algebra::{Plan, Source, Sources, estimate_rows, join_keys, optimize};
use cluster::{Segment, Staged, WriteId};
use dataflow::{Dataflow, Input, Inputs, Output, Stored, Storing, check_budget};
use exact::Result;
use fallback::Fallback;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use provenance::{Coefficients, Editor as _, Premise, Refresh, with_few_groups, with_totals};
use tables::{Difference, Found, Relation, decode, encode};

use super::editor::{Current, Editor, check_columns};
use super::views::{self, is_borrowed, view};
use super::{BLOAT_MAX, Basis, FEW_BYTES, FEW_ROWS, declined};
use crate::stored::Capture;

/// A view of so few terms is simply computed again, if no operator of its definition has more than so many rows.
const TRIVIAL_TERMS: u64 = 2000;
const TRIVIAL_ROWS: u64 = 20_000;
const TERMS_A_GROUP_MAX: f64 = 16.0;
/// A view may have so many terms, and two for each row that it reads or had. With more, a join has begun to multiply rows.
const TERMS_MIN: u64 = 400_000;

pub(super) fn terms_max(terms: &Relation, inputs: &Inputs) -> u64 {
    TERMS_MIN + 2 * inputs.values().map(Input::rows).fold(terms.statistics.rows, u64::max)
}

/// A capture on its way to its next version.
pub(super) struct Stack<'a> {
    pub dataflow: &'a Dataflow,
    pub storing: Storing,
    capture: Capture,
    /// By place.
    pub definitions: BTreeMap<usize, Plan>,
    /// A view is as it was stored until it has been updated. New totals are missing until then.
    pub sources: BTreeMap<Source, Current>,
    pub coefficients: Coefficients,
    /// All that has been stored, of which only some is to be kept.
    staged: Mutex<HashMap<Segment, Staged>>,
}

impl<'a> Stack<'a> {
    /// The capture must have its [`Basis`].
    pub fn new(dataflow: &'a Dataflow, write: WriteId, found: &Found) -> Result<Stack<'a>> {
        let mut capture: Capture = decode(&encode(Capture::of(&found.entry)?.expect("it is a capture")))?;
        let definitions = views::definitions(&mut capture, &found.entry.relations)?;
        let stored = |place| (view(place), Current { rows: Input::Committed(found.clone(), place), difference: None });
        let sources = (0..found.entry.relations.len()).map(stored).collect();
        let storing = Storing { write, budget_bytes: u64::MAX, progress: None };
        let (coefficients, staged) = Default::default();
        Ok(Stack { dataflow, storing, capture, definitions, sources, coefficients, staged })
    }

    /// No plan may store more from now on.
    pub fn limit_bytes(&mut self, bytes: u64) {
        self.storing.budget_bytes = bytes;
    }

    pub fn basis(&mut self) -> &mut Basis {
        self.capture.basis.as_mut().expect("it was checked")
    }

    pub fn relation(&self, source: &Source) -> &Arc<Relation> {
        self.sources[source].rows.relation().expect("it is stored")
    }

    pub fn put(&mut self, place: usize, relation: Relation) {
        self.sources.insert(view(place), Current { rows: Input::Staged(Arc::new(relation)), difference: None });
    }

    /// The places of the views that have files of their own, or are yet to get them.
    pub fn places(&self) -> Vec<usize> {
        let is_own =
            |place: &usize| !self.sources.contains_key(&view(*place)) || !is_borrowed(self.relation(&view(*place)));
        self.definitions.keys().copied().filter(is_own).collect()
    }

    /// Updates all views, side by side where it can. Tells how many were patched, and how many computed from their definitions.
    pub async fn update(&mut self) -> Result<[usize; 2]> {
        self.read_lists().await?;
        let (mut pending, mut presumed_empty) = (BTreeSet::from_iter(self.places()), self.presumed_empty());
        let (mut redefined, mut counts) = (BTreeSet::new(), [0; 2]);
        while !pending.is_empty() || !presumed_empty.is_empty() {
            let is_pending = |source: &Source| matches!(source, Source::Terms(at) if pending.contains(&(*at as usize)));
            let is_ready = |place: &usize| !self.definitions[place].sources().iter().any(is_pending);
            let mut wave = vec![];
            for place in Vec::from_iter(pending.iter().copied().filter(is_ready)) {
                let totals = Box::pin(self.keep_totals(place)).await?;
                if totals.is_empty() {
                    self.coefficients.define(view(place), &self.definitions[&place]);
                    wave.extend(pending.take(&place));
                } else {
                    redefined.insert(place);
                    pending.extend(totals.into_iter().filter(|place| !self.sources.contains_key(&view(*place))));
                }
            }
            let checking = try_join_all(presumed_empty.iter().map(|plan| self.check_is_empty(plan)));
            let updating = try_join_all(wave.iter().map(|place| self.updated(*place, redefined.contains(place))));
            let (_, updated) = try_join(checking, updating).await?;
            presumed_empty.clear();
            for (place, (current, is_recomputed)) in wave.into_iter().zip(updated).filter_map(|it| Some((it.0, it.1?)))
            {
                self.sources.insert(view(place), current);
                counts[usize::from(is_recomputed)] += 1;
            }
        }
        Ok(counts)
    }

    /// Makes all files loose. The views share their lists, so those are all made anew if any view changes.
    pub async fn read_lists(&mut self) -> Result<()> {
        let listed =
            Vec::from_iter(self.places().into_iter().filter(|place| self.relation(&view(*place)).tree().is_some()));
        let relations = Vec::from_iter(listed.iter().map(|place| self.relation(&view(*place)).clone()));
        for (place, relation) in listed.into_iter().zip(self.dataflow.loosened(relations).await?) {
            self.put(place, relation);
        }
        Ok(())
    }

    /// The capture and its relations, each with its new segments, unless its plans no longer hold.
    pub fn finish(mut self) -> Result<(Capture, Vec<Stored>)> {
        let relations = Vec::from_iter(self.definitions.keys().map(|place| self.relation(&view(*place)).clone()));
        let tables = self.sources.keys().filter(|source| matches!(source, Source::Named(_)));
        let tables = Sources::from_iter(tables.map(|table| (table.clone(), self.relation(table).statistics.clone())));
        for part in views::parts(&mut self.capture) {
            let mut sources = tables.clone();
            for (id, relation) in part.registry.ids().zip(&relations[part.first..]) {
                part.registry.restate(id, relation.statistics.clone())?;
                sources.insert(Source::Terms(id), relation.statistics.clone());
            }
            if part.premises.iter().any(|it| matches!(it, Premise::Proved(proof) if proof.fails_with(&sources))) {
                return declined("its plans were proved for a narrower range of values");
            }
        }
        let planned = &relations[..views::parts(&mut self.capture).iter().map(|part| part.registry.ids().len()).sum()];
        check_budget(views::bytes_of_terms(planned), BLOAT_MAX * self.basis().planned_bytes + FEW_BYTES)?;
        let mut staged = self.staged.into_inner();
        let with_segments = |relation: Arc<Relation>| Stored {
            staged: relation.loose_files().iter().filter_map(|file| staged.remove(&file.segment)).collect(),
            relation,
        };
        Ok((self.capture, relations.into_iter().map(with_segments).collect()))
    }

    /// Stores rows that can be a layer of these terms, or take their place.
    pub async fn store(&self, terms: &Relation, plan: &Plan, inputs: &Inputs) -> Result<Relation> {
        check_columns(plan)?;
        let rows_max = terms_max(terms, inputs);
        let (began, inputs) = (Instant::now(), self.dataflow.needed_by(plan, inputs).await?);
        let mut layer =
            self.keep(Box::pin(self.dataflow.store_layer(terms, plan, rows_max, &inputs, &self.storing)).await?);
        tracing::debug!(terms = layer.statistics.rows, took = ?began.elapsed(), "stored a layer");
        layer.layout.clone_from(&terms.layout);
        Ok(layer)
    }

    fn keep(&self, Stored { relation, staged }: Stored) -> Relation {
        self.note_staged(staged);
        Arc::unwrap_or_clone(relation)
    }

    pub fn note_staged(&self, staged: Vec<Staged>) {
        self.staged.lock().extend(staged.into_iter().map(|staged| (staged.segment(), staged)));
    }

    pub fn presumed_empty(&mut self) -> Vec<Plan> {
        let mut plans = vec![];
        for premise in views::parts(&mut self.capture).into_iter().flat_map(|part| part.premises) {
            if let Premise::Empty(plan) = premise
                && !plans.contains(&plan)
            {
                plans.push(plan);
            }
        }
        plans
    }

    fn is_stale(&self, plan: &Plan) -> bool {
        plan.sources().iter().any(|source| self.sources[source].difference.is_some())
    }

    async fn check_is_empty(&self, plan: &Plan) -> Result<()> {
        if !self.is_stale(plan) {
            return Ok(());
        }
        let mut editor = Editor::new(self.dataflow, plan, &self.sources);
        let added = match Refresh::new(plan, &mut editor, &self.coefficients, self.dataflow.thresholds).added().await {
            Err(error) if Fallback::Recomputed.follows(&error) => plan.clone(),
            added => added?,
        };
        if editor.run(added.first(1)).await?.count == 0 { Ok(()) } else { declined("a key is no longer unique") }
    }

    /// Has a view that is about to be updated read its aggregates' totals from now on, if that pays. Gives their places.
    async fn keep_totals(&mut self, place: usize) -> Result<Vec<usize>> {
        if self.basis().definitions.contains_key(&place) || !self.is_stale(&self.definitions[&place]) {
            return Ok(vec![]);
        }
        let (query, mut places) = (self.definitions[&place].clone(), vec![]);
        let (mut editor, thresholds) = (Editor::new(self.dataflow, &query, &self.sources), self.dataflow.thresholds);
        let counted = match self.basis().counted.insert(place) {
            true => with_few_groups(&query, &mut editor, &self.coefficients, thresholds).await?,
            false => BTreeSet::new(),
        };
        let mut define = |totals: Plan| {
            let known = self.definitions.values().position(|other| *other == totals);
            places.push(known.unwrap_or(self.definitions.len()));
            self.definitions.insert(places[places.len() - 1], totals);
            view(places[places.len() - 1])
        };
        let query = with_totals(&query, editor.sources(), &self.coefficients, thresholds, &counted, &mut define)?;
        if !places.is_empty() {
            self.definitions.insert(place, query);
            let own = Vec::from_iter(places.iter().chain([&place]).map(|at| (*at, self.definitions[at].clone())));
            self.basis().definitions.extend(own);
        }
        Ok(places)
    }

    /// A view whose sources are up to date, unless it is too, and whether it was computed from its definition.
    async fn updated(&self, place: usize, is_redefined: bool) -> Result<Option<(Current, bool)>> {
        let (query, source) = (&self.definitions[&place], view(place));
        if !self.sources.contains_key(&source) {
            return Ok(Some((Current { rows: Box::pin(self.first_totals(query)).await?, difference: None }, true)));
        } else if !is_redefined && !self.is_stale(query) {
            return Ok(None);
        }
        let before = self.relation(&source);
        let mut editor = Editor::new(self.dataflow, query, &self.sources).of(before);
        let mut patched = None;
        if !is_redefined && !self.is_trivial(query, before, editor.sources()) {
            match self.patched(query, before, &mut editor).await {
                Err(error) if !self.is_most_of_the_work(query, before) && Fallback::Recomputed.follows(&error) => {
                    tracing::debug!(place, reason = error.message, "a table of terms is computed again");
                }
                layer => patched = Some(layer?),
            }
        }
        let is_recomputed = patched.is_none();
        let added = match patched {
            Some(layer) => layer,
            None => {
                editor.take(None);
                self.store(before, &optimize(query.clone(), editor.sources())?, &editor.inputs).await?
            }
        };
        let [removed, kept] = editor.parts().clone();
        let mut now = kept.stacked(&added);
        now.is_local = added.is_local;
        let (kept, added) = (now.with_files(kept.loose_files().into()), before.with_files(vec![]).stacked(&added));
        let [kept, removed, added] = [kept, removed, added].map(Arc::new);
        let difference = self.netted(&source, Difference { before: before.clone(), kept, removed, added }, &[]).await?;
        let now = if !is_recomputed && self.is_multiplied(&source) { self.in_one_layer(now).await? } else { now };
        Ok(Some((Current { rows: Input::Staged(Arc::new(now)), difference }, is_recomputed)))
    }

    /// Has the editor take out the terms that go, and stores those that come.
    async fn patched(&self, query: &Plan, before: &Arc<Relation>, editor: &mut Editor<'_>) -> Result<Relation> {
        if let Some(distribution) = self.if_local(query, before, editor) {
            return Box::pin(self.patched_by_shard(query, before, distribution, editor)).await;
        }
        let refresh = Refresh::new(query, editor, &self.coefficients, self.dataflow.thresholds);
        let mut added = match Box::pin(refresh.update()).await? {
            Some(layer) if before.is_replicated() => {
                self.store(before, &layer, &editor.inputs_for(&layer).await?).await?
            }
            Some(layer) => self.store(before, &layer, &editor.inputs).await?,
            None => before.with_files(vec![]),
        };
        // What is left of a group may be stored in any shard.
        added.is_local = false;
        Ok(added)
    }

    async fn first_totals(&self, query: &Plan) -> Result<Input> {
        let editor = Editor::new(self.dataflow, query, &self.sources);
        let plan = optimize(query.clone(), editor.sources())?;
        let replicated = estimate_rows(&plan, editor.sources()) <= self.dataflow.thresholds.shrink(TRIVIAL_ROWS) as f64;
        let (layout, homes) = Default::default();
        let output = Output { plan, layout, homes, replicated, rows_max: u64::MAX, may_subsume: false };
        Ok(Input::Staged(Arc::new(self.keep(self.dataflow.store_one(&output, &editor.inputs, &self.storing).await?))))
    }

    /// Whether some view pairs each of these terms with many rows, for many groups. Storing them in order then costs far less than bringing the pairs
    /// of several layers together would cost each scenario.
    fn is_multiplied(&self, source: &Source) -> bool {
        let sources =
            Sources::from_iter(self.sources.keys().map(|it| (it.clone(), self.relation(it).statistics.clone())));
        let pairs = |operator: &Plan| {
            matches!(operator, Plan::Join { left, on, .. }
                if join_keys(on, &left.columns()).0.is_empty() && left.sources().contains(source))
        };
        let multiplies = |operator: &Plan| {
            matches!(operator, Plan::Aggregate { additive: false, .. })
                && estimate_rows(operator, &sources) * TERMS_A_GROUP_MAX >= sources[source].rows as f64
                && operator.contains(&pairs)
        };
        self.definitions.values().any(|definition| definition.contains(&multiplies))
    }

    fn is_trivial(&self, query: &Plan, terms: &Relation, sources: &Sources) -> bool {
        let [terms_max, rows_max] = [TRIVIAL_TERMS, TRIVIAL_ROWS].map(|full| self.dataflow.thresholds.shrink(full));
        let is_long = |it: &Plan| {
            matches!(it, Plan::Scan { .. } | Plan::Join { .. }) && estimate_rows(it, sources) > rows_max as f64
        };
        terms.statistics.rows <= terms_max && !query.contains(&is_long)
    }

    /// Whether running the definition would cost nearly what a new capture does, which also shares its scans and chooses anew.
    pub fn is_most_of_the_work(&self, query: &Plan, terms: &Relation) -> bool {
        let rows =
            |source: &Source| if matches!(source, Source::Named(_)) { self.sources[source].rows.rows() } else { 0 };
        let read: u64 = query.sources().iter().map(rows).sum();
        let stored = self.places().into_iter().filter_map(|place| self.sources.get(&view(place)));
        read > FEW_ROWS
            && 2 * read > self.sources.keys().map(rows).sum()
            && stored.into_iter().all(|other| other.rows.rows() <= 2 * terms.statistics.rows)
    }
}
