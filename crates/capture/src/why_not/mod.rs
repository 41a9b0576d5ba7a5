//! Asking why a row is missing.
//!
//! The capture has kept the polynomials of its relaxable query (see [`whynot`]). A question fills in the scenario,
//! and leaves the switches open. Each set of operators that the `search` comes to gets a quick trial (`trials`), and
//! one that passes is run in full, since it explains the row only if its whole query runs.
//!
//! Where there are no such polynomials for the scenario, the same search reruns the relaxable query on the pinned tables.

mod search;
mod trials;
mod written;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use algebra::Plan;
use dataflow::{Batches, Executor, Input, Inputs, statistics};
use exact::{Code, Error, Expr, Result, Value};
use futures::TryStreamExt;
use itertools::Itertools;
use language::{Binder, Condition, Declaration, Name, Relaxable, WhatIf};
use provenance::{Evaluation, Polynomials, Valuation};
use statement::{Call, Rows, Scope};
use tables::Found;
use term_executor::Batch;
use whynot::{Findings, Purpose, Relaxations, Report, Set};

use self::search::Searcher;
use self::written::Searched;
use crate::ask::{self, Asked};
use crate::data_error::unless_about_data;
use crate::stored::{Artefact, Capture, Kept};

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
    let Some(relaxable) = capture.bound_again(&found.entry, |binder| binder)?.why_not else {
        return Err(Error::new(Code::UNDECLARED, format!("capture \"{}\" keeps nothing for WHY NOT", name.text))
            .with_hint("Capture it again with this line in ALLOW: WHY NOT"));
    };
    let subqueries = AtomicUsize::new(0);
    let asked = ask::under(call, scope, name, what_if, &subqueries).await?;
    let mut declaration = capture.declaration.clone();
    for (place, value) in &asked.database.scenario.parameters {
        declaration.parameters[*place].default = value.clone();
    }
    let values: Vec<_> = declaration.parameters.iter().map(|parameter| parameter.default.clone()).collect();
    let over_terms = match ask::admit(call, &asked).await? {
        Some(valuation) => Inquiry::over_terms(call, found, capture, &valuation)?,
        None => None,
    };
    let (inquiry, baseline) = match over_terms {
        Some(inquiries) => inquiries,
        None => (Inquiry::over_tables(call, &asked, relaxable.clone(), &declaration).await?, None),
    };
    let relaxations = &*inquiry.relaxations;
    let report = Report {
        relaxations,
        wording: &relaxable.source,
        fields: &capture.fields,
        parameters: &declaration.parameters,
        values: &values,
    };
    let searched = Searched {
        call,
        asked: &asked,
        relaxations,
        plan: &relaxable.plan,
        values: &values,
        question: &question.whole,
        may_order_otherwise: relaxable.source.may_order_otherwise(),
    };

    // An error of the query as it stands is the scenario's own.
    let mut findings = inquiry.findings(Set::EMPTY, &question.whole).await?;
    let mut rows = Vec::new();
    if findings.has_row() {
        let sql = report.relaxed_sql(Set::EMPTY)?;
        searched.check(&sql, Set::EMPTY, findings.row_mut()).await?;
        rows.push(report.explanation(Set::EMPTY, &sql, &findings, None));
    } else {
        let with_switches = relaxations.declare(&capture.declaration);
        let mut explanations = Searcher::new(&inquiry, &question.whole, &with_switches).await?.run().await?;
        for (set, findings) in &mut explanations.found {
            let mut before = None;
            if let Some(baseline) = &baseline {
                let findings = unless_about_data(baseline.findings(*set, &question.whole).await)?;
                before = findings.map(|findings| (&*baseline.relaxations, findings));
            }
            let sql = report.relaxed_sql(*set)?;
            searched.check(&sql, *set, findings.row_mut()).await?;
            rows.push(report.explanation(*set, &sql, findings, before));
        }
        if let Some(size) = explanations.undecided_from {
            call.notice(report.cut_short(size, &mut rows)?);
        }
    }
    if rows.is_empty() {
        rows.push(report.no_source(unless_about_data(inquiry.parts_found(&question.parts).await)?.as_deref()));
    }
    if call.check_shows_all_rows(&found.entry).await.is_err() {
        // The row is one that the query leaves out, and the detail counts and quotes source rows.
        let withheld = [Value::Null, Value::Text("Withheld, since you may not read the capture's tables.".into())];
        rows.iter_mut().for_each(|row| row[3..].clone_from_slice(&withheld));
    }
    Ok(Rows::of_values(whynot::fields(), &rows))
}

/// A capture's relaxable query under one scenario.
struct Inquiry<'a> {
    call: &'a Call,
    relaxations: Cow<'a, Relaxations>,
    reads: Reads<'a>,
    /// With the switches open.
    plan: Plan,
    has_failing_subquery: bool,
    /// How many terms or rows that reads.
    terms: u64,
    /// The work of the search so far, in terms read.
    spent: AtomicU64,
}

/// What an inquiry's plan is over.
enum Reads<'a> {
    Terms(&'a Found, &'a Artefact<Polynomials>),
    /// The versions that the capture pinned, for a rerun.
    Tables(Inputs),
}

impl<'a> Inquiry<'a> {
    /// The inquiry under a declared scenario, and one at the baseline if that has further clues. Absent if the capture
    /// has no terms for it.
    fn over_terms(
        call: &'a Call,
        found: &'a Found,
        capture: &'a Capture,
        valuation: &Valuation,
    ) -> Result<Option<(Inquiry<'a>, Option<Inquiry<'a>>)>> {
        let under = |kept: &'a Option<Kept>, valuation: &Valuation| -> Result<Option<Inquiry<'a>>> {
            let Some(kept) = kept.as_ref().filter(|kept| written::tells_limits_apart(&kept.relaxations)) else {
                return Ok(None);
            };
            let Evaluation { plan, terms, .. } = kept.polynomials.content.plain(valuation)?;
            let (relaxations, reads) = (Cow::Borrowed(&kept.relaxations), Reads::Terms(found, &kept.polynomials));
            let has_failing_subquery = capture.query().has_failing_subquery();
            Ok(Some(Inquiry { call, relaxations, reads, plan, has_failing_subquery, terms, spent: AtomicU64::new(0) }))
        };
        let Some(why_not) = capture.why_not.as_ref().filter(|_| !capture.doubts.concern_why_not()) else {
            return Ok(None);
        };
        let unchanged = Valuation::baseline(&capture.declaration);
        Ok(match under(&why_not.baseline, &unchanged)? {
            Some(baseline) if *valuation == unchanged => Some((baseline, None)),
            baseline => under(&why_not.scenarios, valuation)?.map(|inquiry| (inquiry, baseline)),
        })
    }

    /// The inquiry by reruns. The declaration has the scenario's values for defaults.
    async fn over_tables(
        call: &'a Call,
        asked: &Asked<'_>,
        relaxable: Relaxable,
        declaration: &Declaration,
    ) -> Result<Inquiry<'a>> {
        let inputs = asked.database.inputs(&relaxable.plan).await?;
        let (relaxations, plan) = Relaxations::new(relaxable, declaration, &statistics(&inputs), Purpose::Baseline);
        let (plan, terms) = (asked.database.edited(plan), inputs.values().map(Input::rows).sum());
        let (relaxations, reads) = (Cow::Owned(relaxations), Reads::Tables(inputs));
        let has_failing_subquery = asked.capture.query().has_failing_subquery();
        Ok(Inquiry { call, relaxations, reads, plan, has_failing_subquery, terms, spent: AtomicU64::new(0) })
    }

    fn spend(&self, terms: u64) {
        self.spent.fetch_add(terms, Ordering::Relaxed);
    }

    fn spent(&self) -> u64 {
        self.spent.load(Ordering::Relaxed)
    }

    /// Runs a plan over the stored terms and those `at_hand`.
    async fn run(&self, plan: Plan, at_hand: &Inputs) -> Result<Batches> {
        let mut inputs = match &self.reads {
            Reads::Terms(found, stored) => {
                stored.inputs(found, plan.sources().into_iter().filter(|s| !at_hand.contains_key(s)))
            }
            Reads::Tables(tables) => {
                let plan = algebra::optimize(plan, &statistics(tables))?;
                return Ok(self.call.dataflow.run_or_gather(plan, tables.clone(), Executor::Tables).await?.batches);
            }
        };
        inputs.extend(at_hand.clone());
        let executor = if self.call.settings.fast_paths() { Executor::Terms } else { Executor::Tables };
        Ok(self.call.dataflow.run_or_gather(plan, inputs, executor).await?.batches)
    }

    /// What `observe` makes of all rows of the query with `set` relaxed, each with its answers to the questions last.
    async fn observed<T: Default>(
        &self,
        set: Set,
        questions: &[Expr],
        observe: impl Fn(&mut T, &Batch) + Sync,
    ) -> Result<T> {
        let observing = async |plan: Plan| {
            let mut batches = self.run(self.relaxations.judged(plan, questions), &Inputs::new()).await?;
            let mut seen = T::default();
            while let Some(batch) = batches.try_next().await? {
                observe(&mut seen, &batch);
            }
            Result::<T>::Ok(seen)
        };
        // A condition that has lost its switch can now keep rows from what might fail on them, as it does in the query.
        let relaxed = ask::push_down(self.relaxations.relax(&self.plan, set)?);
        match observing(relaxed.clone()).await {
            // It may be the error of a subquery that no row asks for.
            Err(error) if error.code.may_depend_on_rows() && self.has_failing_subquery => {
                observing(provenance::gated(relaxed)?).await
            }
            outcome => outcome,
        }
    }

    async fn findings(&self, set: Set, question: &Expr) -> Result<Findings> {
        let observe = |findings: &mut Findings, batch: &Batch| {
            (0..batch.rows)
                .for_each(|row| findings.observe(&self.relaxations, |column| batch.columns[column].value(row)));
        };
        self.observed(set, std::slice::from_ref(question), observe).await
    }

    /// For each part of a question, whether any row meets it when everything is relaxed.
    async fn parts_found(&self, parts: &[(String, Expr)]) -> Result<Vec<(String, bool)>> {
        let questions: Vec<_> = parts.iter().map(|(_, part)| part.clone()).collect();
        let observe = |found: &mut BTreeSet<usize>, batch: &Batch| {
            let answers = batch.columns[batch.columns.len() - parts.len()..].iter();
            found.extend(
                answers.positions(|answers| (0..batch.rows).any(|row| answers.value(row) == Value::Bool(true))),
            );
        };
        let found = self.observed(self.relaxations.all(), &questions, observe).await?;
        Ok(parts.iter().enumerate().map(|(place, (text, _))| (text.clone(), found.contains(&place))).collect())
    }
}
