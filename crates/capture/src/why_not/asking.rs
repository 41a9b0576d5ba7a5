//! From a search to the rows of the answer.
//!
//! `no_source` has to be true. So before it is said, the query is searched once more on the pinned tables, with a switch also on what
//! a capture keeps no terms for: see [`language::Binder::relaxing_all`].

use exact::{Code, Expr, Result, Value};
use futures::FutureExt;
use language::{Declaration, Relaxable};
use statement::Call;
use whynot::{FurtherClues, Report, Set};

use super::inquiry::Inquiry;
use super::search::Searcher;
use super::trials::may_have_an_answer;
use super::written::{self, Searched};
use super::{Question, trace};
use crate::ask::Asked;
use crate::data_error::unless_about_data;

type Rows = Vec<Vec<Value>>;

/// One question under one scenario.
pub(super) struct Asking<'a> {
    pub call: &'a Call,
    pub asked: &'a Asked<'a>,
    pub question: &'a Question,
    /// With the scenario's values for defaults.
    pub declaration: &'a Declaration,
    pub values: &'a [Value],
}

impl Asking<'_> {
    fn report<'r>(&'r self, relaxable: &'r Relaxable, inquiry: &'r Inquiry<'r>) -> Report<'r> {
        Report {
            relaxations: &inquiry.relaxations,
            plan: &relaxable.plan,
            wording: &relaxable.source,
            fields: &self.asked.capture.fields,
            parameters: &self.declaration.parameters,
            values: self.values,
        }
    }

    /// A row for each explanation. If there is none, sentences about a relaxed query that has failed.
    pub async fn rows(
        &self,
        relaxable: &Relaxable,
        inquiry: &Inquiry<'_>,
        baseline: Option<&Inquiry<'_>>,
    ) -> Result<(Rows, Vec<String>)> {
        let (call, asked, question) = (self.call, self.asked, &self.question.whole);
        let (relaxations, report) = (&*inquiry.relaxations, self.report(relaxable, inquiry));
        let may_order_otherwise = relaxable.source.may_order_otherwise();
        let searched = Searched {
            call,
            asked,
            relaxations,
            plan: &relaxable.plan,
            values: self.values,
            question,
            may_order_otherwise,
        };

        // An error of the query as it stands is the scenario's own.
        let mut findings = inquiry.findings(Set::EMPTY, question).await?;
        if findings.has_row() {
            let sql = report.relaxed_sql(Set::EMPTY)?;
            searched.check(&sql, Set::EMPTY, findings.row_mut()).await?;
            let sql = written::for_today(call, asked.found, sql).await?;
            return Ok((vec![report.explanation(Set::EMPTY, &sql, &findings, FurtherClues::None)?], vec![]));
        }
        let (with_switches, mut rows) = (relaxations.declare(&asked.capture.declaration), vec![]);
        let mut explanations = Searcher::new(inquiry, question, &with_switches).await?.run().await?;
        for (set, findings) in &mut explanations.found {
            let mut before = None;
            if let Some(baseline) = baseline {
                let findings = unless_about_data(baseline.findings(*set, question).await)?;
                before = findings.map(|findings| (&*baseline.relaxations, findings));
            }
            let sql = report.relaxed_sql(*set)?;
            searched.check(&sql, *set, findings.row_mut()).await?;
            // Terms with clues would have been too many to keep.
            let mut on_tables = None;
            if baseline.is_none() && !inquiry.has_clues && *set != relaxations.outermost_limit().into_iter().collect() {
                let reading = async {
                    let inquiry = Inquiry::over_tables(call, asked, relaxable.clone(), self.declaration).await?;
                    Ok((inquiry.findings_among(*set, question, true).await?, inquiry.relaxations))
                };
                on_tables = from_tables(reading.boxed().await)?;
            }
            let clues = match (&before, &on_tables) {
                (Some((relaxations, findings)), _) => FurtherClues::WithoutScenario(relaxations, findings),
                (_, Some((findings, relaxations))) => FurtherClues::OnTables(relaxations, findings),
                _ => FurtherClues::None,
            };
            rows.push(report.explanation(*set, &written::for_today(call, asked.found, sql).await?, findings, clues)?);
        }
        if let Some(size) = explanations.undecided_from {
            call.notice(report.cut_short(size, &mut rows)?);
        }
        let mut failure = vec![];
        for (set, error) in explanations.failed.iter().filter(|_| rows.is_empty()) {
            match unless_about_data(inquiry.findings_among(*set, question, true).await)? {
                Some(own) if own.has_row() => return Ok((vec![], report.failure(*set, error, Some(&own)))),
                None if failure.is_empty() => failure = report.failure(*set, error, None),
                _ => {}
            }
        }
        Ok((rows, failure))
    }

    /// The explanations that need an operator which the `searched` query has no switch for. Tells `further` if it cannot look for them.
    pub async fn with_all_relaxable(&self, searched: &Relaxable, further: &mut Vec<String>) -> Result<Rows> {
        let (Asked { capture, found, .. }, call) = (self.asked, self.call);
        let searching = async {
            let definition = capture.bound_again(&found.entry, |binder| binder.relaxing_all())?;
            let Some(mut relaxable) = definition.why_not.filter(|it| it.operators.len() > searched.operators.len())
            else {
                return Ok(vec![]);
            };
            relaxable.plan = relaxable.plan.for_reader(call.dates);
            let inquiry = Inquiry::over_tables(call, self.asked, relaxable.clone(), self.declaration).await?;
            match may_have_an_answer(&inquiry, &self.question.whole).await? {
                true => Ok(self.rows(&relaxable, &inquiry, None).await?.0),
                false => Ok(vec![]),
            }
        };
        let outcome: Result<Rows> = searching.await;
        let reason = outcome.as_ref().err().map(|error| error.message.clone());
        let rows = from_tables(outcome)?;
        further.extend(
            reason.map(|reason| format!("DISTINCT ON, set operators and cross joins were not relaxed: {reason}.")),
        );
        Ok(rows.unwrap_or_default())
    }

    /// The row for a question that no set explains. The `further` sentences come last.
    pub async fn no_source(
        &self,
        relaxable: &Relaxable,
        inquiry: &Inquiry<'_>,
        further: Vec<String>,
    ) -> Result<Vec<Value>> {
        let parts = &self.question.parts;
        let within = inquiry.narrowest(parts)?;
        let found = unless_about_data(inquiry.parts_found(parts, within.map(|(_, part)| part)).await)?;
        // If the fully relaxed query fails, any part may be unmet.
        let is_unmet = |place: usize| found.as_ref().is_none_or(|found| !found[place].1);
        let unmet = parts.iter().enumerate().filter(|(place, _)| is_unmet(*place)).map(|(_, part)| part);
        // Outside the narrow part, the others may well be met.
        let unmet = Vec::from_iter(unmet.filter(|part| within.is_none_or(|within| within == *part)));
        let mut sentences = vec![];
        if !unmet.is_empty() {
            let unmet = Expr::all(unmet.into_iter().map(|(_, part)| part.clone()));
            let looking = trace::rows_without_partner(self.call, self.asked, &unmet);
            sentences = from_tables(looking.boxed().await)?.unwrap_or_default();
        }
        let (within, sentences) = (within.map(|(text, _)| text.as_str()), [sentences, further].concat());
        Ok(self.report(relaxable, inquiry).no_source(found.as_deref(), within, sentences))
    }
}

/// None if the pinned tables cannot add to an answer: they are gone, out of reach or not the user's to read, or fail.
fn from_tables<T>(outcome: Result<T>) -> Result<Option<T>> {
    const SPARED: [Code; 4] = [Code::UNDECLARED, Code::UNREACHABLE, Code::NOT_PERMITTED, Code::UNSUPPORTED];
    if outcome.as_ref().is_err_and(|error| SPARED.contains(&error.code)) {
        Ok(None)
    } else {
        unless_about_data(outcome)
    }
}
