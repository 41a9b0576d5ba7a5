//! The finest level, which alone reads the tables.
//!
//! It is made in two steps. A [`Draft`] has the term queries, which the caller may run together with others over the
//! same tables. The draft then learns what they gave, and goes on to the coarser levels.
//!
//! The first cut takes some [`Liberties`]. If one goes wrong, the plan is cut again without it.

use algebra::{Plan, Source, Sources, Statistics, join_keys, optimize, prune};
use exact::{Code, Result};
use fallback::Fallback;
use language::{Action, Declaration};

use super::committed::RollUp;
use super::{Level, Polynomials};
use crate::classes::{Classes, Line, acting_in};
use crate::clustering::{Clustering, homes};
use crate::footprint::Footprint;
use crate::lift::lift;
use crate::refresh::Premise;
use crate::registry::Registry;
use crate::sink::{CostContext, TermQuery, TermSink};
use crate::split::Cut;
use crate::unique::{UniqueKey, unique_keys};
use crate::vary::introduce;

/// No table of the finest terms has more than this many for each row that its query scans.
const TERMS_A_ROW_MAX: u64 = 2;
/// But a search may store a pair for each row that the whole query scans, and so many in any case.
const PAIRS_MIN: u64 = 400_000;

/// What is to be captured.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    /// Over tables, with parameters.
    pub plan: &'a Plan,
    /// What scenarios may change.
    pub declaration: &'a Declaration,
    /// What is known of the tables.
    pub tables: &'a Sources,
    /// Classes that are live in every level. With any, only the roll-up chain is kept: such polynomials are asked seldom.
    pub always: &'a Classes,
    /// The sizes on which the choice of levels depends.
    pub context: CostContext,
}

/// An estimate of the finest level.
pub struct Size {
    /// In all its tables.
    pub terms: u64,
    /// Of one copy.
    pub bytes: u64,
}

/// In what ways a cut is optimistic.
#[derive(Clone, Copy)]
struct Liberties {
    /// It computes things for rows that a live condition might have kept from them, which may fail.
    computes_early: bool,
    /// It hopes that a fixed search finds few pairs.
    stores_pairs: bool,
    /// It trusts the estimates that a join does not multiply rows.
    joins: bool,
}

impl Liberties {
    const ALL: Liberties = Liberties { computes_early: true, stores_pairs: true, joins: true };
}

/// The finest level, with its terms yet to be stored.
pub struct Draft<'a> {
    subject: Subject<'a>,
    /// The plan with all that scenarios can do to it, as if it were a level finer than any.
    uncut: Level,
    liberties: Liberties,
    pairs_max: u64,
    finest: Level,
    registry: Registry,
}

impl<'a> Subject<'a> {
    /// Cuts the query. The sink is asked only whether some keys are unique.
    pub async fn draft(self, sink: &mut impl TermSink) -> Result<Draft<'a>> {
        // An answer changes the plan, and so what is asked next. It is planned again until it asks nothing new.
        let mut answers: Vec<(Plan, bool)> = vec![];
        loop {
            let mut unanswered = None;
            let (uncut, unique) =
                self.uncut(&mut |question| match answers.iter().find(|(asked, _)| *asked == question) {
                    Some((_, is_empty)) => *is_empty,
                    None => {
                        unanswered.get_or_insert(question);
                        false
                    }
                })?;
            let Some(question) = unanswered else {
                let premises =
                    answers.into_iter().filter_map(|(asked, is_empty)| is_empty.then_some(Premise::Empty(asked)));
                return Draft::new(self, Level { premises: premises.collect(), ..uncut }, unique, Liberties::ALL);
            };
            let plan = optimize(question.clone(), self.tables)?;
            let clustering = Clustering::default();
            let repeats =
                TermQuery { id: 0, plan, clustering, expected_terms: 0, replicated: false, terms_max: u64::MAX };
            answers.push((question, sink.store(repeats).await?.rows == 0));
        }
    }

    /// The draft that [`Subject::draft`] most likely gives, with nothing run.
    pub fn likely_draft(self) -> Result<Draft<'a>> {
        let (uncut, unique) = self.uncut(&mut |_| true)?;
        Draft::new(self, uncut, unique, Liberties::ALL)
    }

    /// The plan with its `Vary` operators, and its unique keys. `is_empty` answers whether a query for repeated keys has no rows.
    fn uncut(&self, is_empty: &mut dyn FnMut(Plan) -> bool) -> Result<(Level, Vec<UniqueKey>)> {
        // The optimiser drops tests for NULL that the data rules out, but a scenario may bring NULLs.
        let mut tables = self.tables.clone();
        for class in &self.declaration.classes {
            let columns = tables.get_mut(&Source::Named(class.table.clone())).map(|statistics| &mut statistics.columns);
            for (position, column) in columns.into_iter().flatten().enumerate() {
                column.nullable |= class.action == Action::Insert || class.settable().contains(&position);
            }
        }
        let plan = prune(optimize(self.plan.clone(), &tables)?);
        let residual = prune(lift(prune(introduce(plan, self.declaration)?), self.tables, is_empty)?);
        let live = Footprint::of_classes(acting_in(&residual, self.declaration), self.declaration);
        let unique = unique_keys(&residual, self.tables, self.declaration, is_empty)?;
        Ok((
            Level {
                live,
                bound: Footprint::default(),
                residual,
                finer: None,
                in_chain: true,
                premises: vec![],
                terms: Default::default(),
                price: Default::default(),
                digest: Default::default(),
            },
            unique,
        ))
    }
}

impl<'a> Draft<'a> {
    fn new(subject: Subject<'a>, uncut: Level, unique: Vec<UniqueKey>, liberties: Liberties) -> Result<Draft<'a>> {
        let mut registry = Registry::new(subject.tables);
        registry.unique = unique;
        let cut = Cut {
            preserves_errors: !liberties.computes_early,
            keeps_tables_apart: !liberties.joins,
            pairs_max: if liberties.stores_pairs {
                registry.rows_scanned(&uncut.residual).max(subject.context.thresholds.shrink(PAIRS_MIN))
            } else {
                0
            },
            ..Cut::new(subject.declaration, &uncut.live.classes, subject.context.thresholds)
        };
        let pairs_max = cut.pairs_max;
        let mut finest = Level { in_chain: true, ..uncut.cut(&uncut.live, cut, &mut registry)? };
        finest.premises.extend_from_slice(&uncut.premises);
        Ok(Draft { subject, uncut, liberties, pairs_max, finest, registry })
    }

    /// The term queries, which read only tables. They are numbered from 0.
    pub fn queries(&self) -> Result<Vec<TermQuery>> {
        let Subject { declaration, context, .. } = self.subject;
        let query = |id| {
            let mut query = self.registry.query(id, Some(&self.finest.residual), declaration, context)?;
            if !query.replicated {
                let columns = &self.registry.get(id).columns;
                query.clustering.homes = homes(id, columns, query.expected_terms, &self.finest.residual, context);
            }
            let joins = query.plan.contains(&|node| matches!(node, Plan::Join { .. } | Plan::Series { .. }));
            if !self.liberties.joins || !joins {
                return Ok(query);
            }
            let searches = |node: &Plan| {
                matches!(node, Plan::Join { left, on, .. } if !join_keys(on, &left.columns()).1.is_empty())
                    || matches!(node, Plan::Filter { input, .. } if matches!(**input, Plan::Join { .. }))
            };
            let pairs_max = if query.plan.contains(&searches) { self.pairs_max } else { 0 };
            Ok(TermQuery {
                terms_max: self.registry.rows_scanned(&query.plan).saturating_mul(TERMS_A_ROW_MAX).max(pairs_max),
                ..query
            })
        };
        (0..self.registry.len()).map(query).collect()
    }

    pub(crate) fn subject(&self) -> Subject<'a> {
        self.subject
    }

    /// Estimates for all classes together.
    pub fn size(&self) -> Size {
        Size::of(&self.finest, &self.registry)
    }

    /// An estimate of the bytes of those terms whose number is certain, since they are a table's rows one for one.
    pub fn certain_bytes(&self) -> u64 {
        let is_uncertain = |node: &Plan| !matches!(node, Plan::Scan { .. } | Plan::Extend { .. } | Plan::Keep { .. });
        let certain = (0..self.registry.len()).filter(|id| !self.registry.get(*id).definition.contains(&is_uncertain));
        certain.map(|id| self.registry.expected_bytes(id)).fold(0, u64::saturating_add)
    }

    /// Takes a better estimate of what one of its queries gives.
    pub fn expect_terms(&mut self, id: u32, terms: u64) {
        self.registry.sources.entry(Source::Terms(id)).and_modify(|statistics| statistics.rows = terms);
    }

    /// A draft for each class, if it were the only one. They are good for estimates.
    pub fn by_class(&self) -> Result<Vec<(Line, Draft<'a>)>> {
        let Subject { declaration, tables, always, .. } = self.subject;
        let alone = |line: &Line| {
            let live = Footprint::of_classes(always | &Classes::from([*line]), declaration);
            let mut registry = Registry::new(tables);
            registry.unique.clone_from(&self.registry.unique);
            let level = self.uncut.cut(
                &live,
                Cut::new(declaration, &live.classes, self.subject.context.thresholds),
                &mut registry,
            )?;
            Ok((*line, Draft { uncut: self.uncut.clone(), finest: level, registry, ..*self }))
        };
        self.uncut.live.classes.difference(always).filter(|line| !line.is_combination(declaration)).map(alone).collect()
    }

    /// An estimate of how many of a table's rows pass the conditions that no scenario changes.
    pub(crate) fn rows_kept(&self, table: &str) -> u64 {
        let table = Source::Named(table.into());
        let kept = |id| self.registry.rows_kept(&self.registry.get(id).definition, &table);
        (0..self.registry.len()).map(kept).max().unwrap_or(0)
    }

    /// A measure of the plain query's cost. A row that it drops at once counts for less, since it may never be read.
    /// The true cost lies between the rows kept and all rows, so a scan counts as their geometric mean.
    fn rows_worked_on(&self) -> u64 {
        let rows = |table: &String| {
            let source = Source::Named(table.clone());
            let all = self.subject.tables.get(&source).map_or(0, |statistics| statistics.rows);
            let mut scans = 0;
            self.subject
                .plan
                .walk(&mut |node| scans += u64::from(matches!(node, Plan::Scan { source: own, .. } if *own == source)));
            scans * (all as f64 * self.rows_kept(table) as f64).sqrt() as u64
        };
        self.subject.declaration.tables.keys().map(rows).sum()
    }

    /// Takes what came of the [`Draft::queries`], whose rows are with the sink by now, and adds the coarser levels.
    pub async fn complete(
        mut self,
        mut stored: Result<Vec<Statistics>>,
        sink: &mut impl TermSink,
    ) -> Result<Polynomials> {
        let stored = loop {
            let mut liberties = self.liberties;
            match stored {
                Ok(stored) => break stored,
                Err(ref error) if error.code.may_depend_on_rows() && liberties.computes_early => {
                    liberties.computes_early = false
                }
                Err(ref error) if error.code == Code::DECLINED && liberties.stores_pairs => {
                    liberties.stores_pairs = false
                }
                Err(ref error) if error.code == Code::DECLINED && liberties.joins => liberties.joins = false,
                Err(error) => return Err(error),
            }
            if let Err(error) = &stored {
                Fallback::PlainerCut.count(error.cause());
            }
            let tried = self.registry;
            self = Draft::new(self.subject, self.uncut, tried.unique.clone(), liberties)?;
            if self.registry == tried
                && liberties.joins
                && stored.as_ref().is_err_and(|error| error.code == Code::DECLINED)
            {
                continue;
            }
            stored = store_each(self.queries()?, sink).await;
        };
        let rows = self.rows_worked_on();
        for (query, statistics) in self.queries()?.into_iter().zip(stored) {
            self.registry.record(query, statistics, self.subject.context, sink).await?;
        }
        let levels = vec![self.finest.optimized(&self.registry)?];
        let polynomials = Polynomials { registry: self.registry, levels, cached: None, is_bracketed: false };
        let roll_up = RollUp::new(polynomials, self.subject, rows, sink);
        let mut polynomials = roll_up.store_levels(&self.uncut.residual).await?;
        polynomials.registry.forget_tables();
        Ok(polynomials)
    }
}

async fn store_each(queries: Vec<TermQuery>, sink: &mut impl TermSink) -> Result<Vec<Statistics>> {
    let mut stored = vec![];
    for query in queries {
        stored.push(sink.store(query).await?);
    }
    Ok(stored)
}

impl Size {
    fn of(level: &Level, registry: &Registry) -> Size {
        let bytes = (0..registry.len()).map(|id| registry.expected_bytes(id)).fold(0, u64::saturating_add);
        Size { terms: registry.terms_read(&level.residual), bytes }
    }
}
