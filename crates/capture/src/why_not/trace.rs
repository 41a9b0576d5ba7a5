//! Running the plans of `trace()` on the tables that a capture pinned. See [`whynot::trace`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use algebra::{Fresh, Plan, Source};
use dataflow::{Batches, Executor, Input, Inputs, statistics};
use exact::{Error, Expr, Result, Value};
use fallback::Fallback;
use futures::TryStreamExt;
use itertools::Itertools;
use language::{Name, Traceable, WhatIf};
use statement::{Call, Rows, Scope};
use whynot::trace::{Care, Count, Tally, Trace, fields};

use crate::ask::{self, Asked};

/// A filtered scan with no more rows is run once, and its rows are held for all operators.
const HELD_ROWS_MAX: u64 = 100_000;

/// A row for each filter and join.
pub(super) async fn rows(call: &Call, scope: &Scope, name: &Name, what_if: &WhatIf, question: &Expr) -> Result<Rows> {
    let subqueries = AtomicUsize::new(0);
    let asked = ask::under(call, scope, name, what_if, &subqueries).await?;
    asked.note_edition(true)?;
    let (query, values) = (traceable(call, &asked)?, asked.parameters());
    asked.database.run_changes().await?;
    ask::check_for_rerun(&asked).await?;
    let rows = async |care| {
        let mut trace = Trace::of_operators(&query, &values, question, care)?;
        let (tables, mut rows) = (Tables::of(call, &asked, &query, &mut trace).await?, vec![]);
        for count in &trace.counts {
            rows.push(tables.tally(count).await?.row(count)?);
        }
        // Each grouping set and each use of a `WITH` query has a copy of its operators.
        Result::<Vec<_>>::Ok(rows.into_iter().unique().collect())
    };
    let mut counted = rows(Care::None).await;
    for care in [Care::SparesValues, Care::KeepsGuards, Care::TestsFallibleLast, Care::SparesAll] {
        if counted
            .as_ref()
            .is_err_and(|error| error.code.may_depend_on_rows() && Fallback::PlainerInquiry.follows(error))
        {
            counted = rows(care).await;
        }
    }
    Ok(Rows::of_values(fields(), &counted?))
}

/// A sentence for each join whose right side has rows that fit the question, of which none has a partner.
pub(super) async fn rows_without_partner(call: &Call, asked: &Asked<'_>, question: &Expr) -> Result<Vec<String>> {
    let (query, values) = (traceable(call, asked)?, asked.parameters());
    let mut trace = Trace::of_partners(&query, &values, question)?;
    let (tables, mut sentences) = (Tables::of(call, asked, &query, &mut trace).await?, vec![]);
    for count in &trace.counts {
        // As a rule there are no such rows, and the partners need not be read.
        let Some(counted) = count.rows_seeking_partners() else { continue };
        if tables.run(tables.optimized(counted.clone())?).await?.try_any(async |batch| batch.rows > 0).await? {
            let names = table_names(counted, &trace.scans);
            sentences.extend(tables.tally(count).await?.without_partner(count.mark, &names));
        }
    }
    Ok(sentences.into_iter().unique().collect())
}

fn table_names(plan: &Plan, scans: &[Plan]) -> String {
    let name = |source| match source {
        Source::Terms(scan) => Some(table_names(&scans[scan as usize], &[])),
        Source::Named(table) => Some(table),
        _ => None,
    };
    plan.sources().into_iter().filter_map(name).unique().join(" and ")
}

fn traceable(call: &Call, Asked { capture, found, .. }: &Asked) -> Result<Traceable> {
    capture.doubts.check_rerun()?;
    let query = capture.binder(&found.entry).traceable(&capture.query_text, &capture.declaration.parameters);
    let mut query = query.map_err(|error| Error { position: None, ..error })?;
    query.plan = query.plan.take().for_reader(call.dates);
    Ok(query)
}

/// The pinned tables, as the scenario leaves them, and the rows that are held.
struct Tables<'a> {
    call: &'a Call,
    asked: &'a Asked<'a>,
    inputs: Inputs,
}

impl<'a> Tables<'a> {
    /// With the scans of a trace provided.
    async fn of(call: &'a Call, asked: &'a Asked<'a>, query: &Traceable, trace: &mut Trace<'_>) -> Result<Tables<'a>> {
        let mut tables = Tables { call, asked, inputs: asked.database.inputs(&query.plan).await? };
        for (scan, id) in trace.scans.iter().zip(0..) {
            tables.provide(Source::Terms(id), scan, &mut trace.counts).await?;
        }
        Ok(tables)
    }

    async fn tally(&self, count: &Count<'_>) -> Result<Tally> {
        let (mut batches, mut tally) = (self.run(self.optimized(count.plan.clone())?).await?, Tally::default());
        while let Some(batch) = batches.try_next().await? {
            (0..batch.rows).for_each(|row| tally.observe(batch.columns.len(), |at| batch.columns[at].value(row)));
        }
        Ok(tally)
    }

    fn optimized(&self, plan: Plan) -> Result<Plan> {
        algebra::optimize(self.asked.database.edited(plan), &statistics(&self.inputs))
    }

    async fn run(&self, plan: Plan) -> Result<Batches> {
        let sources = plan.sources();
        let inputs = self.inputs.clone().into_iter().filter(|(source, _)| sources.contains(source)).collect();
        Ok(self.call.dataflow.run_or_gather(plan, inputs, Executor::Tables).await?.batches)
    }

    /// Makes `source` stand for the rows of `scan`: by holding them if they are few, and otherwise by its plan.
    async fn provide(&mut self, source: Source, scan: &Plan, counts: &mut [Count<'_>]) -> Result<()> {
        let mut read = BTreeSet::new();
        for count in &mut *counts {
            count.plan = algebra::prune(count.plan.take());
            count.plan.walk(&mut |node| match node {
                Plan::Scan { source: own, columns } if *own == source => {
                    read.extend(columns.iter().map(|it| it.0).chain([0]))
                }
                _ => {}
            });
        }
        if read.is_empty() {
            return Ok(());
        }
        // The columns that nothing reads keep their places, and are left empty.
        let (mut rows, mut columns, mut fresh) = (scan.clone(), scan.columns(), Fresh::after([scan]));
        for (_, unread) in columns.iter_mut().enumerate().filter(|(position, _)| !read.contains(position)) {
            *unread = fresh.column(unread.ty);
            rows = rows.extend(*unread, Expr::Literal(Value::Null, unread.ty));
        }
        if let Some(held) = self.held(self.optimized(rows.keep(columns))?).await? {
            self.inputs.insert(source, held);
            return Ok(());
        }
        counts.iter_mut().try_for_each(|count| {
            let mut fresh = Fresh::after([&count.plan, scan]);
            ask::splice(&mut count.plan, &source, scan, &mut fresh)
        })
    }

    async fn held(&self, plan: Plan) -> Result<Option<Input>> {
        if algebra::estimate_rows(&plan, &statistics(&self.inputs)) > HELD_ROWS_MAX as f64 {
            return Ok(None);
        }
        let (mut batches, mut held) = (self.run(plan).await?, self.call.dataflow.node.transit.hold());
        while let Some(batch) = batches.try_next().await? {
            held.push(batch)?;
            if held.rows() > HELD_ROWS_MAX {
                return Ok(None);
            }
        }
        Ok(Some(Input::Rows(Arc::new(held))))
    }
}
