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
//! The budget is measured against the query (`work`), so further classes cannot multiply a capture's cost.

use std::collections::BTreeMap;

use algebra::{Plan, Source, join_keys};
use exact::{Code, Error, Result};
use language::Action;

use super::work::{self, WORK_AN_ESTIMATE, Work};
use super::{Level, Polynomials, Subject, is_aggregate};
use crate::apart::has_distinct_and_plain;
use crate::classes::{Classes, Line, parameters_in, readable, settable};
use crate::correct::{Ranking, correctable_under};
use crate::estimate::Estimates;
use crate::footprint::{Access, Footprint};
use crate::registry::{Registry, terms_in};
use crate::sink::TermSink;
use crate::split::Cut;

/// By how much a level must be smaller than the one that would serve in its place.
const CHAIN_GAIN: u64 = 2;
const SIDE_GAIN: u64 = 4;
/// By how much the way to the baseline may be dearer for going through other levels, whatever the budget.
const BASELINE_DETOUR_MAX: f64 = 2.0;
/// A level with no more terms is read in about the time that any request takes.
const NEGLIGIBLE_TERMS: u64 = 2000;
/// A side level takes on further classes while it has no more terms than this.
const SHARED_TERMS_MAX: u64 = 100_000;
/// The most levels beside the chain.
const SIDE_LEVELS_MAX: usize = 12;
/// A level for part of a class lets statements read the columns that take up to so many values together.
const READ_VALUES_MAX: [u64; 2] = [5000, 50];

pub(super) struct LevelChooser<'a, Sink> {
    polynomials: Polynomials,
    subject: Subject<'a>,
    sink: &'a mut Sink,
    work_left: Work,
}

/// A level that has been cut and estimated, but not stored.
struct Candidate {
    live: Footprint,
    finer: usize,
    kept_depth: Option<usize>,
    terms: u64,
    work: Work,
    /// Whether it adds like terms up at all.
    folds: bool,
}

impl<'a, Sink: TermSink> LevelChooser<'a, Sink> {
    /// For polynomials that have only their finest level, with so much work left to spend.
    pub fn new(polynomials: Polynomials, subject: Subject<'a>, work_left: Work, sink: &'a mut Sink) -> Self {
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
        // The baseline takes a pass in any case, so a level that takes that pass in its place is always affordable.
        self.work_left = self.work_left.max(self.estimate(Footprint::default(), None)?.work * BASELINE_DETOUR_MAX);
        let mut groups = self.classes_by_table(uncut);
        while groups.pop().is_some() {
            let classes = groups.iter().flatten().chain(self.subject.always).copied().collect();
            self.add_to_chain(self.whole(classes)).await?;
        }
        Ok(())
    }

    async fn add_to_chain(&mut self, live: Footprint) -> Result<()> {
        if live.classes.is_empty() {
            return self.add_baseline().await;
        }
        let candidate = self.estimate(live, None)?;
        let terms_max = self.polynomials.terms(candidate.finer) / CHAIN_GAIN;
        // Estimates of folding err on the high side, so whatever folds at all is tried if that costs little.
        let is_promising = candidate.terms <= terms_max || (candidate.folds && candidate.work <= self.work_left / 4.0);
        if is_promising && candidate.work <= self.work_left {
            self.store(candidate, terms_max, true).await?;
            self.add_reduced().await?;
        }
        Ok(())
    }

    /// Cuts the last level again, now that its terms are counted. One of its tables may have turned out so small that a
    /// semi-join with it leaves little of another.
    async fn add_reduced(&mut self) -> Result<()> {
        let last = self.polynomials.levels.last().expect("there is a finest level");
        if self.polynomials.registry.terms_read(&last.residual) >= self.subject.context.long_scan_terms
            && let Some(candidate) = self.worthwhile(last.live.clone())?
            && candidate.work <= self.work_left
        {
            let terms_max = self.polynomials.terms(candidate.finer) / CHAIN_GAIN;
            self.store(candidate, terms_max, true).await?;
        }
        Ok(())
    }

    /// The baseline is stored whatever the budget, unless it is as long as the level before it.
    async fn add_baseline(&mut self) -> Result<()> {
        let finer_terms = self.terms_serving(&Footprint::default());
        self.add_inner_results(finer_terms).await?;
        let mut candidate = self.estimate(Footprint::default(), None)?;
        let merge_limit_terms = self.subject.context.merge_limit_terms;
        if finer_terms > merge_limit_terms {
            // Aggregates can be corrected, and an answer that has been filtered or ranked cannot.
            let groups = self.estimate(Footprint::default(), Some(0))?;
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

    /// Where an aggregate is taken of a product's aggregates, a change in the small side reaches every inner group, but
    /// only some rows of each. So the inner results are stored on the way to the baseline, to be corrected in their turn.
    async fn add_inner_results(&mut self, finer_terms: u64) -> Result<()> {
        let finer = self.polynomials.smallest(&Footprint::default());
        let Polynomials { registry, levels, .. } = &self.polynomials;
        let residual = &levels[finer].residual;
        let is_product =
            |node: &Plan| matches!(node, Plan::Join { left, on, .. } if join_keys(on, &left.columns()).0.is_empty());
        if finer_terms < self.subject.context.long_scan_terms
            || !residual.contains(&is_product)
            || correctable_under(1, residual, registry).is_empty()
        {
            return Ok(());
        }
        let candidate = self.estimate(Footprint::default(), Some(1))?;
        let terms_max = finer_terms / self.subject.context.thresholds.shrink(SIDE_GAIN);
        if candidate.terms <= terms_max { self.store(candidate, terms_max, true).await } else { Ok(()) }
    }

    /// If these terms are the rows of an `ORDER BY … LIMIT` (a *ranking*), stores each run's best sort key (the *bests*),
    /// so that a scenario can skip runs.
    async fn add_ranking(&mut self, ranked: u32) -> Result<()> {
        let Subject { declaration, context, .. } = self.subject;
        let Polynomials { registry, rankings, .. } = &mut self.polynomials;
        let Some((key, definition)) = Ranking::bests_for(ranked, registry, context.thresholds)? else { return Ok(()) };
        let bests = registry.len();
        registry.add(definition, declaration)?;
        self.work_left -= work::of_level(bests, registry, context);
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
        let whole = self.whole(Classes::from([line]));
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
        let live = &self.polynomials.levels[0].live;
        columns.retain(|&position| live.accesses.contains(&Access::Reads { class: index, position }));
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

    /// All that the finest terms know of these classes.
    fn whole(&self, classes: Classes) -> Footprint {
        self.polynomials.levels[0].live.within(&classes)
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
        if terms_now <= self.subject.context.thresholds.shrink(NEGLIGIBLE_TERMS) || self.work_left < terms_now as Work {
            return Ok(None);
        }
        Ok(Some(self.estimate(live, None)?).filter(|candidate| candidate.terms <= terms_now / SIDE_GAIN))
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

    fn estimate(&mut self, live: Footprint, kept_depth: Option<usize>) -> Result<Candidate> {
        self.work_left -= WORK_AN_ESTIMATE;
        let finer = self.polynomials.smallest(&live);
        let Polynomials { registry, levels, .. } = &mut self.polynomials;
        let first = registry.len();
        let cut = Cut { kept_depth, ..Cut::new(self.subject.declaration, &live.classes) };
        let terms = levels[finer].cut(&live, cut, registry).map(|level| {
            let rows = |id| if id < first { registry.statistics(id).rows } else { registry.pessimistic_rows(id) };
            terms_in(&level.residual).map(rows).fold(0, u64::saturating_add)
        });
        let folds = (first..registry.len()).any(|id| registry.get(id).definition.contains(&is_aggregate));
        let work = work::of_level(first, registry, self.subject.context);
        registry.truncate(first);
        Ok(Candidate { live, finer, kept_depth, terms: terms?, work, folds })
    }

    /// Adds the level, unless it turns out to have more than `terms_max` terms.
    async fn store(&mut self, candidate: Candidate, terms_max: u64, in_chain: bool) -> Result<()> {
        let Subject { declaration, context, .. } = self.subject;
        let Candidate { live, finer, kept_depth, work, .. } = candidate;
        let Polynomials { registry, levels, .. } = &mut self.polynomials;
        let first = registry.len();
        let mut spent = work;
        for preserves_errors in [false, true] {
            let cut = Cut { kept_depth, preserves_errors, ..Cut::new(declaration, &live.classes) };
            let level = levels[finer].cut(&live, cut, registry)?;
            let stored = registry.store(first, Some(&level.residual), terms_max, declaration, context, self.sink).await;
            if stored.is_ok() && (level.is_baseline() || registry.terms_read(&level.residual) <= terms_max) {
                spent = work::of_level(first, registry, context);
                levels.push(Level { finer: Some(finer), in_chain, ..level.optimized(registry)? });
                break;
            }
            registry.truncate(first);
            match stored {
                // If the query fails at this baseline, scenarios that mend it are still answered from finer levels.
                Err(error) if error.code.is_about_data() => {}
                Err(error) if !is_only_this_levels(&error) => return Err(error),
                _ => break,
            }
        }
        self.work_left -= spent;
        tracing::debug!(
            expected_ms = work / 1e6,
            spent_ms = spent / 1e6,
            left_ms = self.work_left / 1e6,
            "made a level"
        );
        Ok(())
    }
}

/// Whether the capture can do without the level that has met this error.
fn is_only_this_levels(error: &Error) -> bool {
    error.code.is_about_data() || [Code::DECLINED, Code::OUT_OF_MEMORY].contains(&error.code)
}
