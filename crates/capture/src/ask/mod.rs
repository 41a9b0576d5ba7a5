//! Asking captures: the main job.
//!
//! A scenario is bound and admitted for each capture that the `SELECT` reads. Each capture then gives a plan over its
//! terms, which takes the place of its name in the `SELECT`, and the whole goes to the dataflow.

mod answer;
pub mod describe;
mod explain;
mod fault;

use algebra::{Plan, Source};
use dataflow::{Executor, Flow, statistics};
use exact::{Code, Error, Result, Type, Value};
use futures::future::{try_join, try_join_all};
use futures::{FutureExt, TryStreamExt};
use language::{Binder, Condition, Field, Name, Scenario, Select, WhatIf};
use provenance::{Admission, Valuation, Variables};
use statement::{Call, Rows, Scope};
use tables::{Found, Kind};

use crate::stored::{Artefact, Capture};
pub(crate) use answer::{Asked, Question, splice};
pub use fault::first_fault;

/// How many terms `SHOW POLYNOMIAL` prints unless told.
const SHOWN_TERMS: u64 = 100;

/// What the statements mean to each of the scope's captures.
pub fn scenarios(binder: &mut Binder, scope: &Scope, what_if: Option<&WhatIf>) -> Result<Vec<Scenario>> {
    let declarations: Vec<_> = Capture::all(scope)?.into_iter().map(|(.., capture)| &capture.declaration).collect();
    let Some(what_if) = what_if else { return Ok(vec![Scenario::default(); declarations.len()]) };
    if let Some((table, _)) = scope.stored.iter().find(|(_, found)| found.entry.kind() == Kind::Table) {
        return Err(Error::new(Code::UNDECLARED, format!("\"{table}\" is a table, and WHAT IF asks only captures"))
            .with_hint("Capture the query first: CREATE CAPTURE name AS SELECT … ALLOW (…)."));
    }
    what_if.check_known(&declarations)?;
    declarations.into_iter().map(|declaration| binder.scenario(what_if, declaration)).collect()
}

/// A `SELECT` that reads captures.
pub async fn select(
    call: &Call,
    scope: &Scope,
    what_if: Option<&WhatIf>,
    select: &Select,
    explain: bool,
) -> Result<Rows> {
    let (query, scenarios) = {
        let mut binder = call.binder(scope);
        (binder.query(select)?, scenarios(&mut binder, scope, what_if)?)
    };
    let admissions =
        Capture::all(scope)?.into_iter().zip(&scenarios).map(|((.., capture), scenario)| capture.admission(scenario));
    let admissions = admissions.collect::<Result<Vec<_>>>()?;
    let tables = scope.inputs();
    let plan = if is_bare(&query.plan) { query.plan } else { algebra::optimize(query.plan, &statistics(&tables))? };
    let captures = Capture::all(scope)?;
    let question_of = |valuations: Vec<_>| {
        let asked = captures.iter().copied().zip(valuations).map(|((name, found, capture), valuation)| Asked {
            source: Source::Named(name.clone()),
            found,
            polynomials: &capture.polynomials,
            valuation,
        });
        Question { plan: &plan, tables: &tables, asked: asked.collect() }
    };

    let mut question = question_of(admissions.iter().map(|admission| admission.presumed().clone()).collect());
    let flow = if admissions.iter().all(|admission| admission.validations().next().is_none()) {
        question.answer(call).await?
    } else {
        // The trials nearly always pass, so the answer is worked out beside them.
        let trying = Capture::all(scope)?
            .into_iter()
            .zip(&admissions)
            .map(|((_, found, _), admission)| admit(call, found, admission));
        let (admitted, flow) = try_join(try_join_all(trying), question.answer(call).map(Ok)).boxed().await?;
        if admitted.iter().eq(admissions.iter().map(Admission::presumed)) {
            flow?
        } else {
            question = question_of(admitted);
            question.answer(call).await?
        }
    };
    if explain {
        return explain::lines(call, &question, flow).await.map(Rows::explanation);
    }
    Ok(Rows { fields: query.fields, batches: flow.0.batches, tag: None })
}

/// Whether the plan only picks and computes columns, so that there is nothing to optimise.
fn is_bare(plan: &Plan) -> bool {
    use Plan::{Extend, Keep, Scan};
    !plan.contains(&|node| !matches!(node, Scan { .. } | Keep { .. } | Extend { .. }))
}

impl Capture {
    pub fn admission<'a>(&'a self, scenario: &'a Scenario) -> Result<Admission<'a>> {
        Admission::new(scenario, &self.declaration, &self.variables.content)
    }
}

/// Runs a scenario's trials on the capture's variables.
pub(crate) async fn admit<'a>(call: &Call, found: &Found, admission: &Admission<'a>) -> Result<Valuation<'a>> {
    let variables = &Capture::of(&found.entry)?.expect("it is a capture").variables;
    let trials: Vec<_> = admission.validations().map(|plan| outcome(call, found, variables, plan.clone())).collect();
    admission.conclude(&try_join_all(trials).await?)
}

async fn outcome(call: &Call, found: &Found, variables: &Artefact<Variables>, trial: Plan) -> Result<Vec<Value>> {
    let batches: Vec<_> = read(call, found, variables, trial, Executor::Terms).await?.batches.try_collect().await?;
    let row = batches.iter().find(|batch| batch.rows > 0).ok_or_else(|| Error::internal("a trial gave no row"))?;
    Ok(row.columns.iter().map(|column| column.value(0)).collect())
}

/// Runs a plan over one reader's tables of terms.
async fn read<T>(call: &Call, found: &Found, shelved: &Artefact<T>, plan: Plan, executor: Executor) -> Result<Flow> {
    let inputs = shelved.inputs(found, plan.sources());
    call.dataflow.run(plan, inputs, executor).await
}

pub fn polynomial_fields() -> Vec<Field> {
    ["cell", "term"].into_iter().map(|name| Field { name: name.into(), ty: Type::Text }).collect()
}

pub async fn show_polynomial(
    call: &Call,
    scope: &Scope,
    name: &Name,
    condition: Option<&Condition>,
    limit: Option<u64>,
) -> Result<Rows> {
    let (found, capture) = Capture::named(scope, name)?;
    let condition = match condition {
        Some(condition) => call.binder(scope).condition(condition, &name.text, &capture.fields)?,
        None => true.into(),
    };
    let polynomials = &capture.polynomials;
    let plan =
        polynomials.content.spelled(&capture.declaration, &capture.fields, &condition, limit.unwrap_or(SHOWN_TERMS))?;
    let flow = read(call, found, polynomials, algebra::prune(plan), Executor::Tables).await?;
    Ok(Rows { fields: polynomial_fields(), batches: flow.batches, tag: None })
}

/// Checks a condition on a capture's rows, without asking anything.
pub fn check_condition(binder: &mut Binder, scope: &Scope, name: &Name, condition: Option<&Condition>) -> Result<()> {
    let (_, capture) = Capture::named(scope, name)?;
    condition.map_or(Ok(()), |condition| binder.condition(condition, &name.text, &capture.fields).map(drop))
}
