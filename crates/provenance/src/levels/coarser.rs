//! Choosing the coarser levels.
//!
//! A level makes the scenarios that it covers quicker, and costs a pass over a finer level. Nobody tells us which
//! scenarios will be asked, so the choice is greedy, in this order, until the *work budget* is spent:
//!
//! 1. The **roll-up chain** drops the classes table by table, the largest table first. Each of its levels sums up the
//!    one before, so a scenario can also recompute or correct one from the other. It ends in the baseline.
//! 2. **Side levels** cover single classes that the chain serves badly, or else single columns of them. A pass over a
//!    large level is dear, so a side level takes along whatever else leaves it small. The smaller levels for its parts
//!    are then summed up from it for next to nothing.
//!
//! The budget is a multiple of the finest level's own work, so further classes cannot multiply a capture's cost.

use std::collections::BTreeMap;

use algebra::{Distribution, Plan, Source, estimate_rows};
use exact::{Code, Error, Result};
use language::Action;

use super::{Level, Polynomials, Subject, is_aggregate};
use crate::apart::has_distinct_and_plain;
use crate::classes::{Classes, Line, parameters_in, readable, settable};
use crate::correct::Ranking;
use crate::estimate::Estimates;
use crate::footprint::Footprint;
use crate::registry::{Registry, terms_in};
use crate::sink::TermSink;
use crate::split::Cut;

/// By how much a level must be smaller than the one that would serve in its place.
const CHAIN_GAIN: u64 = 2;
const SIDE_GAIN: u64 = 4;
/// A level with no more terms is read in about the time that any request takes.
const NEGLIGIBLE_TERMS: u64 = 2000;
/// A side level takes on further classes while it has no more terms than this.
const SHARED_TERMS_MAX: u64 = 100_000;
/// The most levels beside the chain.
const SIDE_LEVELS_MAX: usize = 12;
/// A level for part of a class lets statements read the columns that take up to so many values together.
const READ_VALUES_MAX: [u64; 2] = [5000, 50];

/// Work is counted in terms read. Making a term costs this many.
const WORK_A_TERM_MADE: u64 = 2;
/// What it costs to store any level, and to estimate one.
const WORK_A_LEVEL: u64 = 30_000;
const WORK_AN_ESTIMATE: u64 = 3000;
/// The budget has this much for each row that the query works on, one for each of the finest terms, and a base.
const WORK_A_ROW: u64 = 3;
const WORK_BASE: u64 = 500_000;

pub(super) struct LevelChooser<'a, Sink> {
    polynomials: Polynomials,
    subject: Subject<'a>,
    sink: &'a mut Sink,
    work_left: u64,
}

/// A level that has been cut and estimated, but not stored.
struct Candidate {
    live: Footprint,
    finer: usize,
    keeps_aggregates: bool,
    terms: u64,
    work: u64,
    /// Whether it adds like terms up at all.
    folds: bool,
}

impl<'a, Sink: TermSink> LevelChooser<'a, Sink> {
    /// For polynomials that have only their finest level, which was made from so many rows.
    pub fn new(polynomials: Polynomials, subject: Subject<'a>, rows: u64, sink: &'a mut Sink) -> Self {
        let terms = polynomials.terms(0);
        let work_left = WORK_BASE + WORK_A_ROW * rows.max(terms) + terms;
        LevelChooser { polynomials, subject, sink, work_left }
    }

    /// Stores the levels. `uncut` is the finest level's plan over the tables.
    pub async fn choose(mut self, uncut: &Plan) -> Result<Polynomials> {
        self.add_chain(uncut).await?;
        if self.subject.always.is_empty() {
            self.add_side_levels().await?;
        }
        Ok(self.polynomials)
    }

    async fn add_chain(&mut self, uncut: &Plan) -> Result<()> {
        let finest = &self.polynomials.levels[0];
        if self.subject.always.is_empty() && finest.residual.contains(&has_distinct_and_plain) {
            self.add_to_chain(finest.live.clone()).await?;
        }
        let mut groups = self.classes_by_table(uncut);
        while groups.pop().is_some() {
            let classes = groups.iter().flatten().chain(self.subject.always).copied().collect();
            self.add_to_chain(Footprint::of_classes(classes, self.subject.declaration)).await?;
        }
        Ok(())
    }

    async fn add_to_chain(&mut self, live: Footprint) -> Result<()> {
        if live.classes.is_empty() {
            return self.add_baseline().await;
        }
        let candidate = self.estimate(live, false)?;
        let terms_max = self.polynomials.terms(candidate.finer) / CHAIN_GAIN;
        // Estimates of folding err on the high side, so whatever folds at all is tried if that costs little.
        let is_promising = candidate.terms <= terms_max || (candidate.folds && candidate.work <= self.work_left / 4);
        if is_promising && candidate.work <= self.work_left {
            self.store(candidate, terms_max, true).await?;
        }
        Ok(())
    }

    /// The baseline is stored whatever the budget, unless it is as long as the level before it.
    async fn add_baseline(&mut self) -> Result<()> {
        let mut candidate = self.estimate(Footprint::default(), false)?;
        let finer_terms = self.polynomials.terms(candidate.finer);
        let merge_limit_terms = self.subject.context.merge_limit_terms;
        if finer_terms > merge_limit_terms {
            // Aggregates can be corrected, and an answer that has been filtered or ranked cannot.
            let groups = self.estimate(Footprint::default(), true)?;
            if groups.terms <= finer_terms / SIDE_GAIN {
                candidate = groups;
            }
        }
        let terms_max = (finer_terms / CHAIN_GAIN).max(merge_limit_terms);
        let first = self.polynomials.registry.len();
        if candidate.folds || candidate.terms <= terms_max {
            self.store(candidate, terms_max, true).await?;
        }
        if self.subject.always.is_empty() && finer_terms >= self.subject.context.long_scan_terms {
            for id in first..self.polynomials.registry.len() {
                self.add_ranking(id).await?;
            }
        }
        Ok(())
    }

    /// If these terms are the rows of an `ORDER BY … LIMIT` (a *ranking*), stores each run's best sort key (the *bests*),
    /// so that a scenario can skip runs.
    async fn add_ranking(&mut self, ranked: u32) -> Result<()> {
        let Subject { declaration, context, .. } = self.subject;
        let Polynomials { registry, rankings, .. } = &mut self.polynomials;
        let Some((key, definition)) = Ranking::bests_for(ranked, registry, context.thresholds)? else { return Ok(()) };
        let bests = registry.len();
        registry.add(definition, declaration)?;
        self.work_left = self.work_left.saturating_sub(work_of(bests, registry, 1));
        match registry.store(bests, None, u64::MAX, declaration, context, self.sink).await {
            Ok(()) => rankings.push(Ranking { ranked, bests, key }),
            Err(error) if is_only_this_levels(&error) => registry.truncate(bests),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// The classes in groups that belong to one table, the largest table last. A parameter belongs to the largest table
    /// that it is computed with.
    fn classes_by_table(&self, uncut: &Plan) -> Vec<Classes> {
        let Subject { declaration, tables, always, .. } = self.subject;
        let estimates = Estimates::of(uncut, &Registry::new(tables));
        let rows_of =
            |table: &String| tables.get(&Source::Named(table.clone())).map_or(0, |statistics| statistics.rows);
        let mut groups = BTreeMap::<u64, Classes>::new();
        for line in self.polynomials.levels[0].live.classes.difference(always) {
            let mut rows = 0;
            match line {
                Line::Edit(class) => rows = rows_of(&declaration.classes[*class].table),
                Line::Parameter(_) => uncut.walk(&mut |node| {
                    for expr in node.exprs().into_iter().filter(|expr| parameters_in(expr).contains(line)) {
                        rows = rows.max(estimates.expr(expr).origin.map_or(0, |origin| origin.rows));
                    }
                }),
            }
            groups.entry(rows).or_default().insert(*line);
        }
        groups.into_values().collect()
    }

    async fn add_side_levels(&mut self) -> Result<()> {
        let levels_max = self.polynomials.levels.len() + SIDE_LEVELS_MAX;
        let mut seeds = vec![];
        for line in self.polynomials.levels[0].live.classes.clone() {
            seeds.extend(self.seeds(line)?);
        }
        // Those that would gain the most are served first, and are the first to be taken along.
        let mut gains = vec![];
        for seed in seeds {
            let terms_now = self.terms_serving(&seed);
            gains
                .push((self.worthwhile(seed.clone())?.map_or(0, |candidate| terms_now / candidate.terms.max(1)), seed));
        }
        gains.sort_by_key(|(gain, _)| std::cmp::Reverse(*gain));
        let seeds = Vec::from_iter(gains.into_iter().map(|(_, seed)| seed));
        for takes_others_along in [true, false] {
            for seed in &seeds {
                let Some(mut candidate) = self.worthwhile(seed.clone())? else { continue };
                if takes_others_along {
                    candidate = self.widened(candidate, &seeds)?;
                }
                if candidate.work <= self.work_left && self.polynomials.levels.len() < levels_max {
                    let terms_max = self.polynomials.terms(candidate.finer) / SIDE_GAIN;
                    self.store(candidate, terms_max, false).await?;
                }
            }
        }
        Ok(())
    }

    /// The footprints of a class that a small level covers or could cover: the whole class, or else parts of it.
    fn seeds(&mut self, line: Line) -> Result<Vec<Footprint>> {
        let whole = Footprint::of_classes(Classes::from([line]), self.subject.declaration);
        if self.can_be_small(&whole)? {
            return Ok(vec![whole]);
        }
        let mut seeds = vec![];
        for alternatives in self.parts(line) {
            for part in alternatives {
                if self.can_be_small(&part)? {
                    seeds.push(part);
                    break;
                }
            }
        }
        // A level for the whole class that is not small may yet be much smaller than the finest.
        seeds.push(whole);
        Ok(seeds)
    }

    /// For each column that a class may set: footprints that set it alone, and read fewer and fewer of the others.
    fn parts(&self, line: Line) -> Vec<Vec<Footprint>> {
        let Line::Edit(index) = line else { return vec![] };
        let class = &self.subject.declaration.classes[index];
        let Some(table) = self.subject.tables.get(&Source::Named(class.table.clone())) else { return vec![] };
        let mut columns = Vec::from_iter(readable(class));
        columns.sort_by_key(|position| table.columns[*position].distinct);
        let alternatives = |sets: Vec<usize>| {
            let reading_up_to = |values_max: u64| {
                let mut values = 1_u64;
                let others = columns.iter().copied().filter(|position| !sets.contains(position));
                let reads = others.take_while(|position| {
                    values = values.saturating_mul(table.columns[*position].distinct);
                    values <= values_max
                });
                let mut footprint = Footprint::default();
                footprint.add_edit(index, sets.clone(), reads);
                footprint
            };
            let shrunk = READ_VALUES_MAX.map(|values| self.subject.context.thresholds.shrink(values));
            let mut footprints: Vec<_> = [u64::MAX].into_iter().chain(shrunk).map(reading_up_to).collect();
            footprints.dedup();
            footprints.retain(|footprint| !footprint.accesses.is_empty());
            footprints
        };
        match class.action {
            Action::Update(_) => settable(class).into_iter().map(|position| alternatives(vec![position])).collect(),
            Action::Delete => vec![alternatives(vec![])],
            Action::Insert => vec![],
        }
    }

    fn terms_serving(&self, footprint: &Footprint) -> u64 {
        self.polynomials.terms(self.polynomials.smallest(footprint))
    }

    fn can_be_small(&mut self, footprint: &Footprint) -> Result<bool> {
        let small_terms = self.subject.context.merge_limit_terms;
        Ok(self.terms_serving(footprint) <= small_terms
            || self.worthwhile(footprint.clone())?.is_some_and(|candidate| candidate.terms <= small_terms))
    }

    /// A side level for this footprint, if it would be much smaller than the level that covers it now.
    fn worthwhile(&mut self, live: Footprint) -> Result<Option<Candidate>> {
        let terms_now = self.terms_serving(&live);
        if terms_now <= self.subject.context.thresholds.shrink(NEGLIGIBLE_TERMS) || self.work_left < terms_now {
            return Ok(None);
        }
        Ok(Some(self.estimate(live, false)?).filter(|candidate| candidate.terms <= terms_now / SIDE_GAIN))
    }

    /// The candidate, with as many of the other seeds as leave it small and within the budget.
    fn widened(&mut self, mut candidate: Candidate, seeds: &[Footprint]) -> Result<Candidate> {
        let context = self.subject.context;
        let terms_max = context.thresholds.shrink(SHARED_TERMS_MAX).min(context.merge_limit_terms).max(candidate.terms);
        for seed in seeds {
            let both = candidate.live.union(seed);
            // No level is worth a pass over a finer one than the candidate needs.
            if both != candidate.live
                && self.polynomials.smallest(&both) == candidate.finer
                && let Some(wider) = self.worthwhile(both)?
                && wider.terms <= terms_max
                && wider.work <= self.work_left
            {
                candidate = wider;
            }
        }
        Ok(candidate)
    }

    fn estimate(&mut self, live: Footprint, keeps_aggregates: bool) -> Result<Candidate> {
        self.work_left = self.work_left.saturating_sub(WORK_AN_ESTIMATE);
        let finer = self.polynomials.smallest(&live);
        let Polynomials { registry, levels, .. } = &mut self.polynomials;
        let first = registry.len();
        let cut = Cut { keeps_aggregates, ..Cut::new(self.subject.declaration, &live.classes) };
        let terms = levels[finer].cut(&live, cut, registry).map(|level| {
            let rows = |id| if id < first { registry.statistics(id).rows } else { registry.pessimistic_rows(id) };
            terms_in(&level.residual).map(rows).fold(0, u64::saturating_add)
        });
        let folds = (first..registry.len()).any(|id| registry.get(id).definition.contains(&is_aggregate));
        let work = work_of(first, registry, self.subject.context.partitions);
        registry.truncate(first);
        Ok(Candidate { live, finer, keeps_aggregates, terms: terms?, work, folds })
    }

    /// Adds the level, unless it turns out to have more than `terms_max` terms.
    async fn store(&mut self, candidate: Candidate, terms_max: u64, in_chain: bool) -> Result<()> {
        let Subject { declaration, context, .. } = self.subject;
        let Candidate { live, finer, keeps_aggregates, work, .. } = candidate;
        let Polynomials { registry, levels, .. } = &mut self.polynomials;
        let first = registry.len();
        let mut spent = work;
        for preserves_errors in [false, true] {
            let cut = Cut { keeps_aggregates, preserves_errors, ..Cut::new(declaration, &live.classes) };
            let level = levels[finer].cut(&live, cut, registry)?;
            let stored = registry.store(first, Some(&level.residual), terms_max, declaration, context, self.sink).await;
            if stored.is_ok() && (level.is_baseline() || registry.terms_read(&level.residual) <= terms_max) {
                spent = work_of(first, registry, context.partitions);
                levels.push(Level { finer: Some(finer), in_chain, ..level.optimized(registry)? });
                break;
            }
            registry.truncate(first);
            match stored {
                // If the query fails at this baseline, scenarios that mend it are still answered from finer levels.
                Err(error) if error.code.may_depend_on_rows() => {}
                Err(error) if !is_only_this_levels(&error) => return Err(error),
                _ => break,
            }
        }
        self.work_left = self.work_left.saturating_sub(spent);
        Ok(())
    }
}

/// Whether the capture can do without the level that has met this error.
fn is_only_this_levels(error: &Error) -> bool {
    error.code.may_depend_on_rows() || [Code::DECLINED, Code::OUT_OF_MEMORY].contains(&error.code)
}

/// An estimate of the work of storing the tables of terms from `first` on.
fn work_of(first: u32, registry: &Registry, partitions: u64) -> u64 {
    let work = |id| {
        let definition = &registry.get(id).definition;
        let mut rows = registry.terms_read(definition);
        definition.walk(&mut |node| {
            if matches!(node, Plan::Join { .. }) {
                rows = rows.max(estimate_rows(node, &registry.sources) as u64);
            }
        });
        // A table that is merged has been made in every partition.
        let is_merged =
            registry.reads_partitions(definition) && registry.statistics(id).distribution == Distribution::Replicated;
        let parts = if is_merged { partitions } else { 1 };
        let made = registry.statistics(id).rows.saturating_mul(parts).min(rows / CHAIN_GAIN);
        rows.saturating_add(made.saturating_mul(WORK_A_TERM_MADE))
    };
    (first..registry.len()).map(work).fold(WORK_A_LEVEL, u64::saturating_add)
}
