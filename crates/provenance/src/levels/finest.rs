//! The finest level, which alone reads the tables.
//!
//! It is made in two steps. A [`Draft`] has the term queries, which the caller may run together with others over the
//! same tables. The draft then learns what they gave, and goes on to the coarser levels.
//!
//! The first cut is optimistic in two ways. It computes things for rows that a live condition might have kept from them,
//! which may fail, and it trusts the estimates that a join does not multiply rows. If either goes wrong, the plan is cut
//! again without that liberty.

use algebra::{Plan, Source, Sources, Statistics, optimize, prune};
use exact::{Code, Result};
use language::{Action, Declaration};

use super::committed::RollUp;
use super::{Level, Polynomials};
use crate::classes::{Classes, Line, acting_in, settable};
use crate::clustering::Clustering;
use crate::footprint::Footprint;
use crate::lift::lift;
use crate::registry::Registry;
use crate::sink::{CostContext, TermQuery, TermSink};
use crate::split::Cut;
use crate::vary::introduce;

/// No table of the finest terms has more than this many for each row that its query scans.
const TERMS_A_ROW_MAX: u64 = 2;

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

/// The finest level, with its terms yet to be stored.
pub struct Draft<'a> {
    subject: Subject<'a>,
    /// The plan with all that scenarios can do to it, as if it were a level finer than any.
    uncut: Level,
    preserves_errors: bool,
    keeps_tables_apart: bool,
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
            let uncut = self.uncut(&mut |question| match answers.iter().find(|(asked, _)| *asked == question) {
                Some((_, is_empty)) => *is_empty,
                None => {
                    unanswered.get_or_insert(question);
                    false
                }
            })?;
            let Some(question) = unanswered else { return Draft::new(self, uncut, false, false) };
            let plan = optimize(question.clone(), self.tables)?;
            let clustering = Clustering::default();
            let repeats =
                TermQuery { id: 0, plan, clustering, expected_terms: 0, replicated: false, terms_max: u64::MAX };
            answers.push((question, sink.store(repeats).await?.rows == 0));
        }
    }

    /// The draft that [`Subject::draft`] most likely gives, with nothing run.
    pub fn likely_draft(self) -> Result<Draft<'a>> {
        Draft::new(self, self.uncut(&mut |_| true)?, false, false)
    }

    /// The plan with its `Vary` operators. `is_empty` answers whether a query for repeated keys has no rows.
    fn uncut(&self, is_empty: &mut dyn FnMut(Plan) -> bool) -> Result<Level> {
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
        let live = Footprint::of_classes(acting_in(&residual, self.declaration), self.declaration);
        Ok(Level { live, bound: Footprint::default(), residual, finer: None, in_chain: true })
    }
}

impl<'a> Draft<'a> {
    fn new(subject: Subject<'a>, uncut: Level, preserves_errors: bool, keeps_tables_apart: bool) -> Result<Draft<'a>> {
        let mut registry = Registry::new(subject.tables);
        let cut = Cut { preserves_errors, keeps_tables_apart, ..Cut::new(subject.declaration, &uncut.live.classes) };
        let finest = Level { in_chain: true, ..uncut.cut(&uncut.live, cut, &mut registry)? };
        Ok(Draft { subject, uncut, preserves_errors, keeps_tables_apart, finest, registry })
    }

    /// The term queries, which read only tables. They are numbered from 0.
    pub fn queries(&self) -> Result<Vec<TermQuery>> {
        let Subject { declaration, context, .. } = self.subject;
        let query = |id| {
            let query = self.registry.query(id, Some(&self.finest.residual), declaration, context)?;
            let joins = query.plan.contains(&|node| matches!(node, Plan::Join { .. } | Plan::Series { .. }));
            if self.keeps_tables_apart || !joins {
                return Ok(query);
            }
            Ok(TermQuery {
                terms_max: self.registry.rows_scanned(&query.plan).saturating_mul(TERMS_A_ROW_MAX),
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

    /// Estimates for each class, if it were the only one.
    pub fn sizes_by_class(&self) -> Result<Vec<(Line, Size)>> {
        let Subject { declaration, tables, always, .. } = self.subject;
        let alone = |line: &Line| {
            let live = Footprint::of_classes(always | &Classes::from([*line]), declaration);
            let mut registry = Registry::new(tables);
            let level = self.uncut.cut(&live, Cut::new(declaration, &live.classes), &mut registry)?;
            Ok((*line, Size::of(&level, &registry)))
        };
        self.uncut.live.classes.difference(always).map(alone).collect()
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
            let Draft { subject, preserves_errors, keeps_tables_apart, .. } = self;
            self = match stored {
                Ok(stored) => break stored,
                Err(error) if error.code.may_depend_on_rows() && !preserves_errors => {
                    Draft::new(subject, self.uncut, true, keeps_tables_apart)?
                }
                Err(error) if error.code == Code::DECLINED && !keeps_tables_apart => {
                    Draft::new(subject, self.uncut, preserves_errors, true)?
                }
                Err(error) => return Err(error),
            };
            stored = store_each(self.queries()?, sink).await;
        };
        let rows = self.rows_worked_on();
        for (query, statistics) in self.queries()?.into_iter().zip(stored) {
            self.registry.record(query, statistics, self.subject.context, sink).await?;
        }
        let levels = vec![self.finest.optimized(&self.registry)?];
        let polynomials = Polynomials { registry: self.registry, levels, cached: None };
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
