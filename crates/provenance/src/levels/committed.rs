//! The coarser levels that are committed with a capture.
//!
//! The classes are dropped table by table, the largest table first. Each such *round* makes, side by side:
//!
//! - the next level of the **roll-up chain**, which has all the classes that are left. The chain ends in the baseline.
//! - a level for each class that is dropped, if that alone has few enough terms to be merged. So an everyday scenario never
//!   needs the shards, not even the first of its shape.
//!
//! As a rule only the first round reads many terms. All other levels wait for a scenario (`demand`). A *budget* of work, in
//! proportion to the query's own, keeps further classes from multiplying a capture's cost.

use std::collections::{BTreeMap, VecDeque};

use algebra::{Distribution, Plan, Source, estimate_rows};
use exact::{Code, Error, Result};
use fallback::Fallback;

use super::{Level, NEGLIGIBLE_TERMS, Polynomials, Subject, is_aggregate};
use crate::classes::{Classes, Line, parameters_in};
use crate::estimate::Estimates;
use crate::footprint::Footprint;
use crate::registry::{Registry, terms_in};
use crate::sink::TermSink;
use crate::split::Cut;

/// By how much a level must be smaller than the one that would serve in its place.
const CHAIN_GAIN: u64 = 2;
const SIDE_GAIN: u64 = 4;

/// Work is counted in terms read. Making a term costs this many.
const WORK_A_TERM_MADE: u64 = 2;
/// What it costs to store any level, and to estimate one.
const WORK_A_LEVEL: u64 = 30_000;
const WORK_AN_ESTIMATE: u64 = 3000;
/// The budget has this much for each row that the query works on, one for each of the finest terms, and a base.
const WORK_A_ROW: u64 = 3;
const WORK_BASE: u64 = 500_000;

pub(super) struct RollUp<'a, Sink> {
    polynomials: Polynomials,
    subject: Subject<'a>,
    sink: &'a mut Sink,
    work_left: u64,
}

/// A level that has been cut and estimated, but not stored.
struct Candidate {
    live: Footprint,
    finer: usize,
    preserves_errors: bool,
    in_chain: bool,
    terms: u64,
    /// It is given up if it turns out to have more.
    terms_max: u64,
    work: u64,
    /// Whether it adds like terms up at all.
    folds: bool,
}

impl<'a, Sink: TermSink> RollUp<'a, Sink> {
    /// For polynomials that have only their finest level, which was made from so many rows.
    pub fn new(polynomials: Polynomials, subject: Subject<'a>, rows: u64, sink: &'a mut Sink) -> Self {
        let terms = polynomials.terms(0);
        let work_left = WORK_BASE + WORK_A_ROW * rows.max(terms) + terms;
        RollUp { polynomials, subject, sink, work_left }
    }

    /// `uncut` is the finest level's plan over the tables.
    pub async fn store_levels(mut self, uncut: &Plan) -> Result<Polynomials> {
        let mut groups = self.classes_by_table(uncut);
        while let Some(dropped) = groups.pop() {
            let left: Classes = groups.iter().flatten().chain(self.subject.always).copied().collect();
            let next = self.next_in_chain(Footprint::of_classes(left.clone(), self.subject.declaration))?;
            let mut round = self.single_classes(dropped, next.as_ref().map_or(0, |next| next.work))?;
            round.extend(next);
            self.store(round).await?;
            if left.is_empty() {
                self.add_baseline().await?;
            }
        }
        Ok(self.polynomials)
    }

    fn next_in_chain(&mut self, live: Footprint) -> Result<Option<Candidate>> {
        if live.classes.is_empty() {
            return Ok(None);
        }
        let candidate = self.estimate(live)?;
        // Estimates of folding err on the high side, so whatever folds at all is tried if that costs little.
        let is_promising =
            candidate.terms <= candidate.terms_max || (candidate.folds && candidate.work <= self.work_left / 4);
        Ok((is_promising && candidate.work <= self.work_left).then_some(candidate))
    }

    /// The small levels of these classes that the budget has room for, beside so much `other_work`.
    fn single_classes(&mut self, classes: Classes, mut other_work: u64) -> Result<Vec<Candidate>> {
        let Subject { declaration, context, always, .. } = self.subject;
        let mut singles = vec![];
        for line in classes.into_iter().filter(|line| always.is_empty() && !line.is_combination(declaration)) {
            let live = Footprint::of_classes(Classes::from([line]), declaration);
            // Even a level that has just this class may shrink if it is cut again, now that its terms are counted.
            if self.polynomials.terms_serving(&live) <= context.thresholds.shrink(NEGLIGIBLE_TERMS) {
                continue;
            }
            let terms_max = self.polynomials.terms_serving(&live) / SIDE_GAIN;
            let single = Candidate { terms_max, in_chain: false, ..self.estimate(live)? };
            let work = other_work.saturating_add(single.work);
            if single.terms <= terms_max.min(context.merge_limit_terms) && work <= self.work_left {
                other_work = work;
                singles.push(single);
            }
        }
        Ok(singles)
    }

    /// The baseline is stored whatever the budget, unless it is as long as the level before it.
    async fn add_baseline(&mut self) -> Result<()> {
        let candidate = self.estimate(Footprint::default())?;
        let finer_terms = self.polynomials.terms(candidate.finer);
        let merge_limit_terms = self.subject.context.merge_limit_terms;
        let terms_max = (finer_terms / CHAIN_GAIN).max(merge_limit_terms);
        if candidate.folds || candidate.terms <= terms_max {
            self.store(vec![Candidate { terms_max, ..candidate }]).await?;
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

    /// A level that sums up the last one in the chain.
    fn estimate(&mut self, live: Footprint) -> Result<Candidate> {
        self.work_left = self.work_left.saturating_sub(WORK_AN_ESTIMATE);
        let finer = self.polynomials.levels.iter().rposition(|level| level.in_chain).expect("the finest is in it");
        let Polynomials { registry, levels, .. } = &mut self.polynomials;
        let first = registry.len();
        let cut = Cut::new(self.subject.declaration, &live.classes, self.subject.context.thresholds);
        let terms = levels[finer].cut(&live, cut, registry).map(|level| {
            let rows = |id| if id < first { registry.statistics(id).rows } else { registry.pessimistic_rows(id) };
            terms_in(&level.residual).map(rows).fold(0, u64::saturating_add)
        });
        let folds = (first..registry.len()).any(|id| registry.get(id).definition.contains(&is_aggregate));
        let work = work_of(first, registry, self.subject.context.partitions);
        registry.truncate(first);
        let (terms, terms_max) = (terms?, self.polynomials.terms(finer) / CHAIN_GAIN);
        Ok(Candidate { live, finer, preserves_errors: false, in_chain: true, terms, terms_max, work, folds })
    }

    /// Adds a round's levels, but for those that turn out too large or fail.
    async fn store(&mut self, round: Vec<Candidate>) -> Result<()> {
        let mut round = VecDeque::from(round);
        // Tables are numbered without gaps, so the levels after one that is given up are made again.
        while let Err(error) = self.store_together(&mut round).await {
            let Some(failed) = round.pop_front().filter(|_| Fallback::FewerLevels.follows(&error)) else {
                return Err(error);
            };
            // If the query fails at this baseline, scenarios that mend it are still answered from finer levels.
            if error.code.may_depend_on_rows() && !failed.preserves_errors {
                round.push_back(Candidate { preserves_errors: true, ..failed });
            } else {
                self.work_left = self.work_left.saturating_sub(failed.work);
            }
        }
        Ok(())
    }

    /// Takes each level out of the round as it is added. An error is that of the first which is left.
    async fn store_together(&mut self, round: &mut VecDeque<Candidate>) -> Result<()> {
        let Subject { declaration, context, .. } = self.subject;
        let mut registry = self.polynomials.registry.clone();
        let (first, mut levels, mut together) = (registry.len(), vec![], vec![]);
        for &Candidate { ref live, finer, preserves_errors, terms_max, in_chain, .. } in &*round {
            let cut = Cut { preserves_errors, ..Cut::new(declaration, &live.classes, context.thresholds) };
            let start = registry.len();
            let level = self.polynomials.levels[finer].cut(live, cut, &mut registry)?;
            for id in start..registry.len() {
                let query = registry.query(id, Some(&level.residual), declaration, context)?;
                if terms_in(&query.plan).all(|read| read < first) {
                    together.push(registry.bounded(query, terms_max, context));
                }
            }
            levels.push((Level { finer: Some(finer), in_chain, ..level }, start..registry.len(), terms_max));
        }
        let outcomes = self.sink.store_all(together.clone()).await;
        let mut stored = together.into_iter().zip(outcomes).peekable();
        for (level, ids, terms_max) in levels {
            for id in ids.clone() {
                let (query, statistics) = match stored.next_if(|(query, _)| query.id == id) {
                    Some(stored) => stored,
                    None => {
                        let query = registry.query(id, Some(&level.residual), declaration, context)?;
                        let query = registry.bounded(query, terms_max, context);
                        (query.clone(), self.sink.store(query).await)
                    }
                };
                registry.record(query, statistics?, context, self.sink).await?;
            }
            if !level.is_baseline() && registry.terms_read(&level.residual) > terms_max {
                return Err(Error::new(Code::DECLINED, "the level is hardly smaller"));
            }
            self.polynomials.levels.push(level.optimized(&registry)?);
            self.polynomials.registry = registry.clone();
            self.polynomials.registry.truncate(ids.end);
            let spent = work_of(ids.start, &self.polynomials.registry, context.partitions);
            self.work_left = self.work_left.saturating_sub(spent);
            round.pop_front();
        }
        Ok(())
    }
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
