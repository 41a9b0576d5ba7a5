//! Asking why a row is missing.
//!
//! The capture has kept the polynomials of its relaxable query (see [`whynot`]). A question fills in the scenario,
//! and leaves the switches open. Each set of operators that the `search` comes to gets a quick trial (`trials`), and
//! one that passes is run (`inquiry`): in full, unless no other row can fail, since it explains the row only if its whole query runs.
//!
//! Where there are no such polynomials for the scenario, the same search reruns the relaxable query on the pinned tables.

mod inquiry;
mod search;
mod trace;
mod trials;
mod written;

use std::sync::atomic::AtomicUsize;

use exact::{Code, Error, Expr, Result, Value};
use futures::FutureExt;
use language::{Binder, Condition, Name, WhatIf};
use statement::{Call, Rows, Scope};
use whynot::{FurtherClues, Report, Set};

use self::inquiry::{Inquiry, Reads};
use self::search::Searcher;
use self::written::Searched;
use crate::ask::{self, Asked};
use crate::data_error::unless_about_data;
use crate::stored::Capture;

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

/// The explanations of the question's row under the scenario, or what `trace()` tells of it.
pub async fn answer(
    call: &Call,
    scope: &Scope,
    name: &Name,
    what_if: &WhatIf,
    question: Question,
    is_trace: bool,
) -> Result<Rows> {
    let answering = match is_trace {
        true => trace::rows(call, scope, name, what_if, &question.whole).boxed(),
        false => explanations(call, scope, name, what_if, &question).boxed(),
    };
    match answering.await {
        Err(error) => Err(ask::first_fault(call, scope, &[name.text.clone()].into(), what_if, error).await),
        rows => rows,
    }
}

async fn explanations(call: &Call, scope: &Scope, name: &Name, what_if: &WhatIf, question: &Question) -> Result<Rows> {
    let (found, capture) = Capture::named(scope, name)?;
    let Some(mut relaxable) = capture.bound_again(&found.entry, |binder| binder)?.why_not else {
        return Err(Error::new(Code::UNDECLARED, format!("capture \"{}\" keeps nothing for WHY NOT", name.text))
            .with_hint("Capture it again with this line in ALLOW: WHY NOT"));
    };
    relaxable.plan = relaxable.plan.for_reader(call.dates);
    let subqueries = AtomicUsize::new(0);
    let asked = ask::under(call, scope, name, what_if, &subqueries).await?;
    let over_terms = match ask::admit(call, &asked).await? {
        Some(valuation) => Inquiry::over_terms(call, found, capture, &valuation)?,
        None => None,
    };
    // The terms of format 2 have switches inside pinned conditions too.
    let over_terms =
        over_terms.filter(|(inquiry, _)| inquiry.relaxations.operators().len() == relaxable.operators.len());
    asked.note_edition(over_terms.is_none())?;
    let mut declaration = capture.declaration.clone();
    if over_terms.is_none() {
        declaration.parameters = capture.parameters().to_vec();
    }
    for (place, value) in &asked.database.scenario.parameters {
        declaration.parameters[*place].default = value.clone();
    }
    let values: Vec<_> = declaration.parameters.iter().map(|parameter| parameter.default.clone()).collect();
    let (inquiry, baseline) = match over_terms {
        Some(inquiries) => inquiries,
        None => (Inquiry::over_tables(call, &asked, relaxable.clone(), &declaration).await?, None),
    };
    let relaxations = &*inquiry.relaxations;
    let report = Report {
        relaxations,
        plan: &relaxable.plan,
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
        rows.push(report.explanation(
            Set::EMPTY,
            &written::for_today(call, found, sql).await?,
            &findings,
            FurtherClues::None,
        )?);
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
            // Terms with clues would have been too many to keep.
            let mut on_tables = None;
            if baseline.is_none() && !inquiry.has_clues && *set != relaxations.outermost_limit().into_iter().collect() {
                let reading = async {
                    let inquiry = Inquiry::over_tables(call, &asked, relaxable.clone(), &declaration).await?;
                    Ok((inquiry.findings_among(*set, &question.whole, true).await?, inquiry.relaxations))
                };
                on_tables = from_tables(reading.boxed().await)?;
            }
            let clues = match (&before, &on_tables) {
                (Some((relaxations, findings)), _) => FurtherClues::WithoutScenario(relaxations, findings),
                (_, Some((findings, relaxations))) => FurtherClues::OnTables(relaxations, findings),
                _ => FurtherClues::None,
            };
            rows.push(report.explanation(*set, &written::for_today(call, found, sql).await?, findings, clues)?);
        }
        if let Some(size) = explanations.undecided_from {
            call.notice(report.cut_short(size, &mut rows)?);
        }
    }
    if rows.is_empty() {
        rows.push(no_source(&inquiry, &asked, &report, question).await?);
    }
    if call.check_shows_all_rows(&found.entry).await.is_err() {
        // The row is one that the query leaves out, and the detail counts and quotes source rows.
        let withheld = [Value::Null, Value::Text("Withheld, since you may not read the capture's tables.".into())];
        rows.iter_mut().for_each(|row| row[3..].clone_from_slice(&withheld));
    }
    Ok(Rows::of_values(whynot::fields(), &rows))
}

/// The row for a question that no set explains.
async fn no_source(
    inquiry: &Inquiry<'_>,
    asked: &Asked<'_>,
    report: &Report<'_>,
    question: &Question,
) -> Result<Vec<Value>> {
    let within = inquiry.narrowest(&question.parts)?;
    let found = unless_about_data(inquiry.parts_found(&question.parts, within.map(|(_, part)| part)).await)?;
    let unmet = question.parts.iter().zip(found.iter().flatten()).filter(|(_, (_, is_met))| !is_met);
    // Outside the narrow part, the others may well be met.
    let unmet = Vec::from_iter(unmet.map(|(part, _)| part).filter(|part| within.is_none_or(|within| within == *part)));
    let mut further = vec![];
    if !unmet.is_empty() {
        let unmet = Expr::all(unmet.into_iter().map(|(_, part)| part.clone()));
        further =
            from_tables(trace::rows_without_partner(inquiry.call, asked, &unmet).boxed().await)?.unwrap_or_default();
    }
    Ok(report.no_source(found.as_deref(), within.map(|(text, _)| text.as_str()), further))
}

/// None if the pinned tables cannot add to a `detail`: they are gone, out of reach or not the user's to read, or fail.
fn from_tables<T>(outcome: Result<T>) -> Result<Option<T>> {
    const SPARED: [Code; 4] = [Code::UNDECLARED, Code::UNREACHABLE, Code::NOT_PERMITTED, Code::UNSUPPORTED];
    if outcome.as_ref().is_err_and(|error| SPARED.contains(&error.code)) {
        Ok(None)
    } else {
        unless_about_data(outcome)
    }
}
