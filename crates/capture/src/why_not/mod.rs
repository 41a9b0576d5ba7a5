//! Asking why a row is missing.
//!
//! The capture has kept the polynomials of its relaxable query (see [`whynot`]). A question fills in the scenario,
//! and leaves the switches open. Each set of operators that the `search` comes to gets a quick trial (`trials`), and
//! one that passes is run in full, since it explains the row only if its whole query runs.

mod search;
mod trials;

use std::sync::atomic::{AtomicU64, Ordering};

use algebra::Plan;
use dataflow::{Batches, Executor, Inputs};
use exact::{Code, Error, Expr, Result, Value};
use futures::TryStreamExt;
use language::{Binder, Condition, Name, WhatIf};
use provenance::Valuation;
use statement::{Call, Rows, Scope};
use tables::Found;
use whynot::{Findings, Report, Set};

use self::search::Searcher;
use crate::ask;
use crate::data_error::unless_about_data;
use crate::stored::{Capture, Kept};

/// A question, checked.
pub struct Question {
    whole: Expr,
    /// Its conjuncts, each with its text.
    parts: Vec<(String, Expr)>,
}

impl Question {
    pub fn bind(binder: &mut Binder, scope: &Scope, name: &Name, row: &Condition) -> Result<Question> {
        let (_, capture) = Capture::named(scope, name)?;
        let mut bind = |condition: &Condition| binder.condition(condition, &name.text, &capture.fields);
        let whole = bind(row)?;
        let parts = row.conjuncts().into_iter().filter_map(|(text, part)| Some((text, bind(&part).ok()?))).collect();
        Ok(Question { whole, parts })
    }
}

/// The explanations of the question's row under the scenario.
pub async fn answer(call: &Call, scope: &Scope, name: &Name, what_if: &WhatIf, question: Question) -> Result<Rows> {
    match explanations(call, scope, name, what_if, question).await {
        Err(error) => Err(ask::first_fault(call, scope, &[name.text.clone()].into(), what_if, error).await),
        rows => rows,
    }
}

async fn explanations(call: &Call, scope: &Scope, name: &Name, what_if: &WhatIf, question: Question) -> Result<Rows> {
    let (found, capture) = Capture::named(scope, name)?;
    let Some(why_not) = &capture.why_not else {
        return Err(Error::new(Code::UNDECLARED, format!("capture \"{}\" keeps nothing for WHY NOT", name.text))
            .with_hint("Capture it again with this line in ALLOW: WHY NOT"));
    };
    let scenario = ask::scenario(call, scope, name, what_if).await?;
    let valuation = ask::validate(call, found, &capture.admission(&scenario)?).await?;
    let (declaration, unchanged) = (&capture.declaration, Valuation::baseline(&capture.declaration));
    let baseline = why_not.baseline.as_ref().map(|kept| Inquiry::new(call, found, kept, &unchanged)).transpose()?;
    let (inquiry, baseline) = match (&why_not.scenarios, baseline) {
        (_, Some(baseline)) if valuation == unchanged => (baseline, None),
        (kept, baseline) => {
            let kept = kept.as_ref().expect("a capture that admits a change keeps polynomials for scenarios");
            (Inquiry::new(call, found, kept, &valuation)?, baseline)
        }
    };
    let relaxations = &inquiry.kept.relaxations;
    let report = Report {
        relaxations,
        fields: &capture.fields,
        parameters: &declaration.parameters,
        values: valuation.parameters(),
        shows_data: call.may_read_sources(&found.entry).await,
    };

    // An error of the query as it stands is the scenario's own.
    let findings = inquiry.findings(Set::EMPTY, &question.whole).await?;
    let mut rows = Vec::new();
    if findings.has_row() {
        rows.push(report.explanation(Set::EMPTY, &findings, None)?);
    } else {
        let with_switches = relaxations.declare(declaration);
        let explanations = Searcher::new(&inquiry, &question.whole, &with_switches).await?.run().await?;
        for (set, findings) in &explanations.found {
            let mut before = None;
            if let Some(baseline) = &baseline {
                let findings = unless_about_data(baseline.findings(*set, &question.whole).await)?;
                before = findings.map(|findings| (&baseline.kept.relaxations, findings));
            }
            rows.push(report.explanation(*set, findings, before)?);
        }
        if let Some(size) = explanations.undecided_from {
            call.notice(report.cut_short(size, &mut rows)?);
        }
    }
    if rows.is_empty() {
        rows.push(report.no_source(unless_about_data(inquiry.parts_found(&question.parts).await)?.as_deref()));
    }
    Ok(Rows::of_values(whynot::fields(), &rows))
}

/// A capture's relaxable query under one scenario.
struct Inquiry<'a> {
    call: &'a Call,
    found: &'a Found,
    kept: &'a Kept,
    /// Over stored terms, with the switches open.
    plan: Plan,
    /// How many terms that reads.
    terms: u64,
    /// The work of the search so far, in terms read.
    spent: AtomicU64,
}

impl<'a> Inquiry<'a> {
    fn new(call: &'a Call, found: &'a Found, kept: &'a Kept, valuation: &Valuation) -> Result<Inquiry<'a>> {
        let route = kept.polynomials.content.direct_route(valuation)?;
        Ok(Inquiry { call, found, kept, plan: route.plan, terms: route.terms, spent: AtomicU64::new(0) })
    }

    fn spend(&self, terms: u64) {
        self.spent.fetch_add(terms, Ordering::Relaxed);
    }

    fn spent(&self) -> u64 {
        self.spent.load(Ordering::Relaxed)
    }

    /// Runs a plan over the stored terms and those `at_hand`.
    async fn run(&self, plan: Plan, at_hand: &Inputs) -> Result<Batches> {
        let mut inputs =
            self.kept.polynomials.inputs(self.found, plan.sources().into_iter().filter(|s| !at_hand.contains_key(s)));
        inputs.extend(at_hand.clone());
        let executor = if self.call.settings.fast_paths() { Executor::Terms } else { Executor::Tables };
        Ok(self.call.dataflow.run(plan, inputs, executor).await?.batches)
    }

    /// All rows of the query with `set` relaxed, each with its answers to the questions last.
    async fn judged(&self, set: Set, questions: &[Expr]) -> Result<Batches> {
        let relaxations = &self.kept.relaxations;
        self.run(relaxations.judged(relaxations.relax(&self.plan, set)?, questions), &Inputs::new()).await
    }

    async fn findings(&self, set: Set, question: &Expr) -> Result<Findings> {
        let (mut batches, mut findings) =
            (self.judged(set, std::slice::from_ref(question)).await?, Findings::default());
        while let Some(batch) = batches.try_next().await? {
            (0..batch.rows)
                .for_each(|row| findings.observe(&self.kept.relaxations, |column| batch.columns[column].value(row)));
        }
        Ok(findings)
    }

    /// For each part of a question, whether any row meets it when everything is relaxed.
    async fn parts_found(&self, parts: &[(String, Expr)]) -> Result<Vec<(String, bool)>> {
        let (mut found, questions): (Vec<_>, Vec<_>) =
            parts.iter().map(|(text, part)| ((text.clone(), false), part.clone())).unzip();
        let mut batches = self.judged(self.kept.relaxations.all(), &questions).await?;
        while let Some(batch) = batches.try_next().await? {
            for ((_, found), answers) in found.iter_mut().zip(&batch.columns[batch.columns.len() - parts.len()..]) {
                *found |= (0..batch.rows).any(|row| answers.value(row) == Value::Bool(true));
            }
        }
        Ok(found)
    }
}
