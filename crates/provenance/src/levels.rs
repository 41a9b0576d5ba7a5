//! Choosing and capturing levels.
//!
//! Classes multiply terms, and most scenarios use one or two. So beside the finest level, in which all classes are
//! live, coarser ones are kept. The *roll-up chain* drops the classes table by table, the largest table first, so that each of
//! its levels sums up the one before. Other levels are added for single classes and pairs that the chain serves badly.

use std::collections::BTreeMap;

use algebra::{Plan, Source, Sources, optimize, prune};
use exact::Result;
use language::{Action, Declaration};
use serde::{Deserialize, Serialize};

use crate::apart::{distinct_apart, is_mixed};
use crate::classes::{Classes, Line, acting_in, parameters_in, settable};
use crate::estimate::Estimates;
use crate::lift::lift;
use crate::registry::{Grouping, Registry, TermQuery, TermSink, terms_in};
use crate::split::Cut;
use crate::vary::{bind_to_baseline, introduce};
use crate::widen::Wider;

/// The most levels beside the chain.
const MAX_SIDE_LEVELS: usize = 8;
/// The most classes among which pairs are considered.
const MAX_PAIRED_CLASSES: usize = 8;
/// By how much a level must be smaller than the one that would serve in its place.
const CHAIN_GAIN: f64 = 1.5;
const SIDE_GAIN: f64 = 4.0;

/// What is to be captured.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    /// Over tables, with parameters.
    pub plan: &'a Plan,
    pub declaration: &'a Declaration,
    pub tables: &'a Sources,
    /// Classes that are live in every level. With any, only the chain is kept: such polynomials are asked seldom.
    pub always: &'a Classes,
}

/// How large the finest level would be.
pub struct Size {
    /// The only class that is live, or `None` if all are.
    pub line: Option<Line>,
    pub terms: u64,
    /// In all columns of all terms.
    pub values: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Level {
    /// The classes that the residual applies. Its terms are stored with the others at their baseline.
    pub live: Classes,
    /// Classes that this level cannot answer for even by recomputing its terms.
    pub held: Classes,
    pub residual: Plan,
    /// The level that this one's terms are computed from.
    pub finer: Option<usize>,
    pub in_chain: bool,
}

/// A query's provenance: its levels, the finest first. The terms themselves are with the [`TermSink`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Polynomials {
    pub(crate) registry: Registry,
    pub(crate) levels: Vec<Level>,
}

impl Subject<'_> {
    /// The plan with all that scenarios can do to it, as if it were a level finer than any. See [`lift`] for `is_empty`.
    fn whole(&self, is_empty: &mut dyn FnMut(Plan) -> bool) -> Result<Level> {
        // The optimiser drops tests for NULL that the data rules out, but a scenario may bring NULLs.
        let mut tables = self.tables.clone();
        for class in &self.declaration.classes {
            let columns = tables.get_mut(&Source::Named(class.table.clone())).map(|statistics| &mut statistics.columns);
            for (position, column) in columns.into_iter().flatten().enumerate() {
                column.nullable |= class.action == Action::Insert || settable(class).contains(&position);
            }
        }
        let plan = prune(optimize(self.plan.clone(), &tables)?);
        let residual = prune(lift(prune(introduce(plan, self.declaration)?), self.tables, is_empty)?);
        let live = acting_in(&residual, self.declaration);
        Ok(Level { live, held: Classes::new(), residual, finer: None, in_chain: true })
    }

    /// The same, once the sink has run the plans that it depends on.
    async fn checked_whole(&self, sink: &mut impl TermSink) -> Result<Level> {
        let (mut questions, mut answers) = (vec![], vec![]);
        self.whole(&mut |plan| {
            questions.push(plan);
            false
        })?;
        for plan in questions {
            let plan = optimize(plan, self.tables)?;
            let statistics = sink.store(TermQuery { id: 0, plan, grouping: Grouping::default(), whole: false }).await?;
            answers.push(statistics.rows == 0);
        }
        let mut answers = answers.into_iter();
        self.whole(&mut |_| answers.next().expect("the questions are the same"))
    }

    /// What capturing it will most likely order for the finest level.
    pub fn first_orders(&self, merge_limit_terms: u64) -> Result<Vec<Wider>> {
        let (whole, mut registry) = (self.whole(&mut |_| true)?, Registry::new(self.tables));
        let finest = whole.cut(Cut::new(self.declaration, &whole.live), &mut registry)?;
        let order = |id| registry.order(id, Some(&finest.residual), self.declaration, merge_limit_terms);
        (0..registry.len()).map(|id| Ok(Wider { order: order(id)?, may_repeat: false })).collect()
    }

    /// Estimates for each class alone, and lastly for all together.
    pub fn estimate(&self) -> Result<Vec<Size>> {
        let whole = self.whole(&mut |_| true)?;
        let alone = whole.live.difference(self.always).map(|line| Some(*line));
        let estimate = |line: Option<Line>| {
            let live = line.map_or(whole.live.clone(), |line| self.always.iter().copied().chain([line]).collect());
            let mut registry = Registry::new(self.tables);
            let level = whole.cut(Cut::new(self.declaration, &live), &mut registry)?;
            let terms = registry.terms_read(&level.residual);
            let values = terms_in(&level.residual)
                .map(|id| registry.statistics(id).rows.saturating_mul(registry.get(id).known.len() as u64))
                .fold(0, u64::saturating_add);
            Ok(Size { line, terms, values })
        };
        alone.chain([None]).map(estimate).collect()
    }

    /// The classes in groups that belong to one table, the largest table last. A parameter belongs to the largest table
    /// that it is computed with.
    fn by_table(&self, whole: &Level) -> Vec<Classes> {
        let estimates = Estimates::of(&whole.residual, &Registry::new(self.tables));
        let rows_of =
            |table: &String| self.tables.get(&Source::Named(table.clone())).map_or(0, |statistics| statistics.rows);
        let mut groups = BTreeMap::<u64, Classes>::new();
        for line in whole.live.difference(self.always) {
            let mut rows = 0;
            match line {
                Line::Edit(class) => rows = rows_of(&self.declaration.classes[*class].table),
                Line::Parameter(_) => whole.residual.walk(&mut |node| {
                    for expr in node.exprs().into_iter().filter(|expr| parameters_in(expr).contains(line)) {
                        rows = rows.max(estimates.expr(expr).origin.map_or(0, |origin| origin.rows));
                    }
                }),
            }
            groups.entry(rows).or_default().insert(*line);
        }
        groups.into_values().collect()
    }
}

impl Level {
    /// The coarser level, whose term queries are added to the registry.
    fn cut(&self, cut: Cut, registry: &mut Registry) -> Result<Level> {
        let (plan, mut held) = bind_to_baseline(self.residual.clone(), cut.live, cut.declaration)?;
        held.extend(&self.held);
        // With the same classes live, a level of terms can shrink in only this way.
        let is_second = *cut.live == self.live && terms_in(&plan).next().is_some();
        let plan = if is_second { distinct_apart(plan)? } else { plan };
        Ok(Level { live: cut.live.clone(), held, residual: cut.split(plan, registry)?, finer: None, in_chain: false })
    }

    /// The coarser level, with its terms stored.
    async fn capture(&self, mut cut: Cut<'_>, registry: &mut Registry, sink: &mut impl TermSink) -> Result<Level> {
        let first = registry.len();
        loop {
            let level = self.cut(cut, registry)?;
            match registry.store(first, Some(&level.residual), cut.declaration, sink).await {
                Ok(()) => return Ok(Level { residual: optimize(level.residual, &registry.sources)?, ..level }),
                Err(error) if error.code.is_about_data() && !cut.preserves_errors => cut.preserves_errors = true,
                Err(error) => return Err(error),
            }
            registry.truncate(first);
        }
    }
}

impl Polynomials {
    /// Reads the tables for the finest level, and computes the others from it.
    pub async fn capture(subject: Subject<'_>, sink: &mut impl TermSink) -> Result<Polynomials> {
        let declaration = subject.declaration;
        let whole = subject.checked_whole(sink).await?;
        let mut registry = Registry::new(subject.tables);
        let finest = whole.capture(Cut::new(declaration, &whole.live), &mut registry, sink).await?;
        let mut polynomials = Polynomials { registry, levels: vec![Level { in_chain: true, ..finest }] };

        if subject.always.is_empty() && polynomials.levels[0].residual.contains(&is_mixed) {
            polynomials.try_level(&whole.live, true, declaration, sink).await?;
        }
        let mut groups = subject.by_table(&whole);
        let with_always = |lines: Vec<&Line>| lines.into_iter().chain(subject.always).copied().collect::<Classes>();
        while groups.pop().is_some() {
            let live = with_always(groups.iter().flatten().collect());
            polynomials.try_level(&live, true, declaration, sink).await?;
        }
        // Where classes are always live, the levels serve questions that have more time, and the chain is enough.
        let lines: Vec<&Line> = whole.live.iter().filter(|_| subject.always.is_empty()).collect();
        let paired = &lines[..lines.len().min(MAX_PAIRED_CLASSES)];
        let pairs = paired.iter().enumerate().flat_map(|(index, a)| paired[..index].iter().map(|b| vec![*a, *b]));
        let sides: Vec<Classes> = lines.iter().map(|line| vec![*line]).chain(pairs).map(with_always).collect();
        let most_levels = polynomials.levels.len() + if subject.always.is_empty() { MAX_SIDE_LEVELS } else { 0 };
        for live in sides {
            if polynomials.levels.len() < most_levels {
                polynomials.try_level(&live, false, declaration, sink).await?;
            }
        }
        polynomials.registry.sources.retain(|source, _| matches!(source, Source::Terms(_)));
        Ok(polynomials)
    }

    /// Adds a level for the `live` classes, if it turns out small enough to be worth having.
    async fn try_level(
        &mut self,
        live: &Classes,
        in_chain: bool,
        declaration: &Declaration,
        sink: &mut impl TermSink,
    ) -> Result<()> {
        let finer = self.smallest(live);
        let gain = if in_chain { CHAIN_GAIN } else { SIDE_GAIN };
        let mut worthwhile = (self.terms(finer) as f64 / gain) as u64;
        // On a large cluster, any level that stays in its shards looks like a gain. For a pair, only a merged one is.
        if !in_chain && live.len() > 1 {
            worthwhile = worthwhile.min(sink.merge_limit_terms());
        }
        let live = &if in_chain { live.clone() } else { self.with_free_parameters(live.clone(), declaration)? };
        let (first, mut cut) = (self.registry.len(), Cut::new(declaration, live));
        if live.is_empty() && self.terms(finer) > sink.merge_limit_terms() {
            cut.keeps_sums = self.has_few_sums(finer, cut)?;
        }

        let draft = self.levels[finer].cut(cut, &mut self.registry)?;
        // Estimates of folding err far on the high side, so in the chain whatever folds at all is tried.
        let folds = *live != self.levels[finer].live
            && (first..self.registry.len()).any(|id| self.registry.get(id).definition.contains(&is_aggregate));
        let is_promising =
            live.is_empty() || (in_chain && folds) || self.registry.terms_read(&draft.residual) <= worthwhile;
        self.registry.truncate(first);
        if !is_promising {
            return Ok(());
        }
        match self.levels[finer].capture(cut, &mut self.registry, sink).await {
            Ok(level) if live.is_empty() || self.registry.terms_read(&level.residual) <= worthwhile => {
                self.levels.push(Level { finer: Some(finer), in_chain, ..level });
            }
            // If the query fails at this baseline, scenarios that mend it are still answered from finer levels.
            Err(error) if !error.code.is_about_data() => return Err(error),
            _ => self.registry.truncate(first),
        }
        Ok(())
    }

    /// These classes, and the parameters that a level for them can leave live without having more terms.
    fn with_free_parameters(&mut self, mut live: Classes, declaration: &Declaration) -> Result<Classes> {
        let (finer, first) = (self.smallest(&live), self.registry.len());
        let others: Vec<Line> = self.levels[finer].live.difference(&live).copied().collect();
        let mut estimate = |live: &Classes| {
            let draft = self.levels[finer].cut(Cut::new(declaration, live), &mut self.registry);
            let terms = draft.map(|draft| self.registry.terms_read(&draft.residual));
            self.registry.truncate(first);
            terms
        };
        for line in others.into_iter().filter(|line| matches!(line, Line::Parameter(_))) {
            let more = &live | &Classes::from([line]);
            if estimate(&more)? <= estimate(&live)? {
                live = more;
            }
        }
        Ok(live)
    }

    /// Whether the baseline, if it stopped short at the level's sums, would still be much the smaller. Those sums can be
    /// corrected, and a finished answer cannot.
    fn has_few_sums(&mut self, level: usize, baseline: Cut) -> Result<bool> {
        let first = self.registry.len();
        let draft = self.levels[level].cut(Cut { keeps_sums: true, ..baseline }, &mut self.registry)?;
        let sums = self.registry.terms_read(&draft.residual);
        self.registry.truncate(first);
        Ok(sums as f64 * SIDE_GAIN <= self.terms(level) as f64)
    }

    /// The level with the fewest terms in which all these classes are live; of equals, the coarser.
    pub(crate) fn smallest(&self, classes: &Classes) -> usize {
        let needed: Classes = classes.intersection(&self.levels[0].live).copied().collect();
        let serving = (0..self.levels.len()).filter(|level| self.levels[*level].live.is_superset(&needed));
        let cost =
            |level: &usize| (!self.levels[*level].live.is_empty(), self.terms(*level), self.levels[*level].live.len());
        serving.min_by_key(cost).unwrap_or(0)
    }

    pub(crate) fn terms(&self, level: usize) -> u64 {
        self.registry.terms_read(&self.levels[level].residual)
    }

    /// Each level's live classes and number of terms, the finest first.
    pub fn levels(&self) -> impl Iterator<Item = (&Classes, u64)> {
        (0..self.levels.len()).map(|level| (&self.levels[level].live, self.terms(level)))
    }

    /// How many tables of terms it has. The sink may forget any others that it was given.
    pub fn tables(&self) -> usize {
        self.registry.len() as usize
    }
}

pub(crate) fn is_aggregate(plan: &Plan) -> bool {
    matches!(plan, Plan::Aggregate { .. })
}
