//! A capture's relaxable query under one scenario, and the rows that it gives for a set of operators.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use algebra::{Plan, Sources, estimate_rows};
use dataflow::{Batches, Executor, Input, Inputs, Key, statistics};
use exact::{Expr, Result, Value};
use fallback::Fallback;
use futures::TryFutureExt;
use futures::TryStreamExt;
use itertools::Itertools;
use language::{Declaration, Relaxable};
use provenance::{Evaluation, Polynomials, Valuation};
use statement::Call;
use tables::Found;
use term_executor::Batch;
use whynot::{Difference, Findings, Purpose, Relaxations, Set};

use super::written;
use crate::ask::{self, Asked};
use crate::data_error::unless_about_data;
use crate::stored::{Artefact, Capture, Kept};

/// A conjunct of a question is narrow if it leaves one row in so many, of at least so many.
const NARROW_ONE_IN: f64 = 1000.0;

/// So many differences are measured for one plan.
const DIFFERENCES_MAX: usize = 4;

/// In the cache: the range of a [`Difference`], unless it has no value or fails on some row.
struct Measured(Option<(Value, Value)>);

/// In the cache, says that a plan over a capture's terms has run without an error.
struct HasRun;

/// A capture's relaxable query under one scenario.
pub(super) struct Inquiry<'a> {
    pub call: &'a Call,
    pub relaxations: Cow<'a, Relaxations>,
    pub reads: Reads<'a>,
    /// With the switches open.
    pub plan: Plan,
    /// Whether that has all the clues.
    pub has_clues: bool,
    has_failing_subquery: bool,
    /// How many terms or rows that reads.
    pub terms: u64,
    /// The work of the search so far, in terms read.
    spent: AtomicU64,
    /// Whether some relaxed query has failed on its data.
    has_failed: AtomicBool,
}

/// What an inquiry's plan is over.
pub(super) enum Reads<'a> {
    Terms(&'a Found, &'a Artefact<Polynomials>),
    /// The versions that the capture pinned, for a rerun.
    Tables(Inputs),
}

impl<'a> Inquiry<'a> {
    /// The inquiry under a declared scenario, and one at the baseline if that has further clues. Absent if the capture
    /// has no terms for it.
    pub fn over_terms(
        call: &'a Call,
        found: &'a Found,
        capture: &'a Capture,
        valuation: &Valuation,
    ) -> Result<Option<(Inquiry<'a>, Option<Inquiry<'a>>)>> {
        let under = |kept: &'a Option<Kept>, valuation: &Valuation, has_clues| -> Result<Option<Inquiry<'a>>> {
            let serves = |kept: &&Kept| {
                written::tells_limits_apart(&kept.relaxations) && !capture.may_mix_editions(&kept.polynomials.content)
            };
            let Some(kept) = kept.as_ref().filter(serves) else {
                return Ok(None);
            };
            let Evaluation { plan, terms, .. } = kept.polynomials.content.plain(valuation)?;
            let (relaxations, reads) = (Cow::Borrowed(&kept.relaxations), Reads::Terms(found, &kept.polynomials));
            let has_failing_subquery = capture.query().has_failing_subquery();
            Ok(Some(Inquiry {
                call,
                relaxations,
                reads,
                plan,
                has_clues,
                has_failing_subquery,
                terms,
                spent: AtomicU64::new(0),
                has_failed: AtomicBool::new(false),
            }))
        };
        let Some(why_not) = capture.why_not.as_ref().filter(|_| !capture.doubts.concern_why_not()) else {
            return Ok(None);
        };
        let unchanged = Valuation::baseline(&capture.declaration);
        Ok(match under(&why_not.baseline, &unchanged, true)? {
            Some(baseline) if *valuation == unchanged => Some((baseline, None)),
            baseline => under(&why_not.scenarios, valuation, false)?.map(|inquiry| (inquiry, baseline)),
        })
    }

    /// The inquiry by reruns. The declaration has the scenario's values for defaults.
    pub async fn over_tables(
        call: &'a Call,
        asked: &Asked<'_>,
        relaxable: Relaxable,
        declaration: &Declaration,
    ) -> Result<Inquiry<'a>> {
        let inputs = asked.database.inputs(&relaxable.plan).await?;
        let (relaxations, plan) = Relaxations::new(relaxable, declaration, &statistics(&inputs), Purpose::Baseline);
        let (plan, terms) = (asked.database.edited(plan), inputs.values().map(Input::rows).sum());
        let (relaxations, reads) = (Cow::Owned(relaxations), Reads::Tables(inputs));
        let has_failing_subquery = asked.capture.query().has_failing_subquery() || plan.has_failing_subquery();
        Ok(Inquiry {
            call,
            relaxations,
            reads,
            plan,
            has_clues: true,
            has_failing_subquery,
            terms,
            spent: AtomicU64::new(0),
            has_failed: AtomicBool::new(false),
        })
    }

    /// Whether a subquery may have failed on a row that no outer one asks for. Over terms it is spared such rows only if none asks at all.
    pub fn may_have_failed_needlessly(&self) -> bool {
        matches!(self.reads, Reads::Terms(..)) && self.has_failing_subquery && self.has_failed.load(Ordering::Relaxed)
    }

    pub fn spend(&self, terms: u64) {
        self.spent.fetch_add(terms, Ordering::Relaxed);
    }

    pub fn spent(&self) -> u64 {
        self.spent.load(Ordering::Relaxed)
    }

    /// Runs a plan over the stored terms and those `at_hand`.
    pub async fn run(&self, plan: Plan, at_hand: &Inputs) -> Result<Batches> {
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

    fn statistics(&self) -> Sources {
        match &self.reads {
            Reads::Terms(found, stored) => statistics(&stored.inputs(found, self.plan.sources())),
            Reads::Tables(tables) => statistics(tables),
        }
    }

    /// The query with `set` relaxed, or `only` its rows that meet a question.
    fn relaxed(&self, set: Set, only: Option<&Expr>) -> Result<Plan> {
        let plan = self.relaxations.relax(&self.plan, set)?;
        // A condition that has lost its switch can now keep rows from what might fail on them, as it does in the query.
        Ok(match only {
            Some(question) => Relaxations::asked_for(plan, question, ask::filtered_early),
            None => ask::push_down(plan),
        })
    }

    /// What `observe` makes of the rows of a relaxed query, each with its answers to the questions last.
    async fn observed<T: Default>(
        &self,
        relaxed: Plan,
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
        let attempt = |is_gated| {
            let plan = match (is_gated, &self.reads) {
                (false, _) => Ok(relaxed.clone()),
                (true, Reads::Terms(..)) => provenance::gated(relaxed.clone()),
                // As in a rerun, a subquery is also spared the rows that match no outer one.
                (true, Reads::Tables(_)) => relaxed.clone().gated(),
            };
            futures::future::ready(plan).and_then(&observing)
        };
        let outcome = Fallback::Gates.retry(self.has_failing_subquery, attempt).await;
        self.has_failed.fetch_or(outcome.as_ref().is_err_and(|error| error.code.is_about_data()), Ordering::Relaxed);
        outcome
    }

    /// What the query with `set` relaxed shows, or its error on any row. It is read whole only if that is in doubt.
    pub async fn findings(&self, set: Set, question: &Expr) -> Result<Findings> {
        let (whole, cache) = (self.relaxed(set, None)?, &self.call.dataflow.node.cache);
        let key = match self.reads {
            Reads::Terms(found, stored) if !question.can_fail() => {
                found.snapshot.as_ref().map(|snapshot| Key::new(snapshot.id(), &(stored.first, &whole)))
            }
            _ => None,
        };
        let runs =
            key.is_some_and(|key| cache.get::<HasRun>(&key).is_some()) || self.is_sure_to_run(whole, question).await?;
        let needs_rank = self.relaxations.outermost_limit().is_some_and(|limit| set.contains(limit));
        let findings = self.findings_among(set, question, runs && !needs_rank).await?;
        if let Some(key) = key.filter(|_| !runs) {
            cache.insert(key, Arc::new(HasRun), 0);
        }
        Ok(findings)
    }

    /// By the ranges of its columns, or else also by those of their differences, which take a scan of two columns once for each version.
    async fn is_sure_to_run(&self, whole: Plan, question: &Expr) -> Result<bool> {
        let (statistics, mut measured) = (self.statistics(), vec![]);
        if self.relaxations.is_sure_to_run(whole.clone(), question, &statistics, &[]) {
            return Ok(true);
        }
        let Reads::Terms(Found { snapshot: Some(snapshot), .. }, stored) = self.reads else { return Ok(false) };
        let whole = algebra::without_aliases(whole);
        for difference in Difference::all_in(&whole).into_iter().take(DIFFERENCES_MAX) {
            let measuring = async {
                let rows = async {
                    ask::values(self.call, self.run(difference.extremes.clone(), &Inputs::new()).await?).await
                };
                let ends = unless_about_data(rows.await)?.and_then(|mut rows| rows.pop()?.into_iter().collect_tuple());
                Ok((Measured(ends.filter(|(least, _): &(Value, Value)| !least.is_null())), 0))
            };
            let key = Key::new(snapshot.id(), &(stored.first, &difference.extremes));
            let range = self.call.dataflow.node.cache.get_or_make(key, measuring).await?.0.clone();
            measured.extend(range.map(|range| (difference, range)));
        }
        Ok(!measured.is_empty() && self.relaxations.is_sure_to_run(whole, question, &statistics, &measured))
    }

    /// What its rows show: all of them, or only those in question.
    pub async fn findings_among(&self, set: Set, question: &Expr, is_narrowed: bool) -> Result<Findings> {
        let observe = |findings: &mut Findings, batch: &Batch| {
            (0..batch.rows)
                .for_each(|row| findings.observe(&self.relaxations, |column| batch.columns[column].value(row)));
        };
        self.observed(self.relaxed(set, is_narrowed.then_some(question))?, std::slice::from_ref(question), observe)
            .await
    }

    /// The part of a question that leaves the fewest rows, if they are a small share.
    pub fn narrowest<'p>(&self, parts: &'p [(String, Expr)]) -> Result<Option<&'p (String, Expr)>> {
        let statistics = self.statistics();
        let rows = |only| self.relaxed(self.relaxations.all(), only).map(|plan| rows_read(&plan, &statistics));
        let Some(mut least) = unless_about_data(rows(None))?.map(|all| (all / NARROW_ONE_IN, None)) else {
            return Ok(None);
        };
        for part in parts {
            let own = rows(Some(&part.1))?.max(1.0);
            least = if own < least.0 { (own, Some(part)) } else { least };
        }
        Ok(least.1)
    }

    /// For each part of a question, whether any row meets it when everything is relaxed, or any row `within` one of them.
    pub async fn parts_found(&self, parts: &[(String, Expr)], within: Option<&Expr>) -> Result<Vec<(String, bool)>> {
        let questions: Vec<_> = parts.iter().map(|(_, part)| part.clone()).collect();
        let observe = |found: &mut BTreeSet<usize>, batch: &Batch| {
            let answers = batch.columns[batch.columns.len() - parts.len()..].iter();
            found.extend(
                answers.positions(|answers| (0..batch.rows).any(|row| answers.value(row) == Value::Bool(true))),
            );
        };
        let found = self.observed(self.relaxed(self.relaxations.all(), within)?, &questions, observe).await?;
        Ok(parts.iter().enumerate().map(|(place, (text, _))| (text.clone(), found.contains(&place))).collect())
    }
}

/// An estimate of how many rows of its longest source the plan goes on with.
fn rows_read(plan: &Plan, statistics: &Sources) -> f64 {
    let longest = plan.sources().into_iter().max_by_key(|source| statistics.get(source).map(|known| known.rows));
    let mut rows = f64::INFINITY;
    plan.walk(&mut |node| {
        let scan = if let Plan::Filter { input, .. } = node { input } else { node };
        if matches!(scan, Plan::Scan { source, .. } if Some(source) == longest.as_ref()) {
            rows = rows.min(estimate_rows(node, statistics));
        }
    });
    rows
}
