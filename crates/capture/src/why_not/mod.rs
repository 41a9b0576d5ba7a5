//! Asking why a row is missing.
//!
//! The capture has kept the polynomials of its relaxable query (see [`whynot`]). A question fills in the scenario,
//! and leaves the switches open. Each set of operators that the `search` comes to gets a quick trial (`trials`), and
//! one that passes is run (`inquiry`): in full, unless no other row can fail, since it explains the row only if its whole query runs.
//!
//! Where there are no such polynomials for the scenario, the same search reruns the relaxable query on the pinned tables.

mod asking;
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

use self::asking::Asking;
use self::inquiry::{Inquiry, Reads};
use crate::ask;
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
    let (mut inquiry, baseline) = match over_terms {
        Some(inquiries) => inquiries,
        None => (Inquiry::over_tables(call, &asked, relaxable.clone(), &declaration).await?, None),
    };
    let asking = Asking { call, asked: &asked, question, declaration: &declaration, values: &values };
    let mut explained = asking.rows(&relaxable, &inquiry, baseline.as_ref()).await;
    if inquiry.may_have_failed_needlessly()
        && let Ok(by_reruns) = Inquiry::over_tables(call, &asked, relaxable.clone(), &declaration).boxed().await
    {
        inquiry = by_reruns;
        explained = asking.rows(&relaxable, &inquiry, None).boxed().await;
    }
    let (mut rows, mut further) = explained?;
    if rows.is_empty() {
        rows = asking.with_all_relaxable(&relaxable, &mut further).boxed().await?;
    }
    if rows.is_empty() {
        rows.push(asking.no_source(&relaxable, &inquiry, further).await?);
    }
    if call.check_shows_all_rows(&found.entry).await.is_err() {
        // The row is one that the query leaves out, and the detail counts and quotes source rows.
        let withheld = [Value::Null, Value::Text("Withheld, since you may not read the capture's tables.".into())];
        rows.iter_mut().for_each(|row| row[3..].clone_from_slice(&withheld));
    }
    Ok(Rows::of_values(whynot::fields(), &rows))
}
