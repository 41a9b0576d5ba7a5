//! Answering from the tables that a capture pinned: scenarios that it does not declare, and `sources()`.

use algebra::Plan;
use dataflow::{Executor, Inputs, statistics};
use exact::{Code, Error, Expr, Result, Value};
use futures::{FutureExt, TryStreamExt};
use statement::{Call, MissingLine};

use super::question::Asked;
use crate::build;

/// Tells the client of the rerun, and runs the scenario's statements on every row, as PostgreSQL would, unless they
/// `have_run` to be counted. It gives the error back if a rerun is not the answer to it.
pub(super) async fn begin(call: &Call, asked: &Asked<'_>, undeclared: &Error, have_run: bool) -> Result<()> {
    if undeclared.code != Code::UNDECLARED || call.settings.refuses_undeclared() {
        return Err(undeclared.clone());
    }
    let is_gone = |gone: Error| match gone.code {
        Code::UNDECLARED => {
            Error { message: format!("{}, and {}", undeclared.message, gone.message), ..undeclared.clone() }
        }
        Code::NOT_PERMITTED => {
            let message = format!("{}, which a rerun would read: {}", gone.message, undeclared.message);
            Error { code: gone.code, message, ..undeclared.clone() }
        }
        _ => gone,
    };
    asked.capture.doubts.check_rerun()?;
    asked.database.inputs(asked.capture.query()).await.map_err(is_gone)?;
    let hint = undeclared.hint.as_deref().unwrap_or_default();
    call.notice(format!("{}, so \"{}\" is rerun. {hint}", undeclared.message, asked.found.entry.table.name));
    metrics::counter!("whatif_reruns_total").increment(1);
    if let Some(line) = provenance::missing_line(undeclared) {
        let entry = &asked.found.entry;
        let definition = entry.origin().expect("it is a capture").definition.clone();
        let missing = MissingLine { capture: entry.table.name.clone(), definition, line: line.into() };
        call.reruns.count(missing, build::cost_of_allowing(call, asked.found, line).map(Result::ok)).await;
    }
    if have_run { Ok(()) } else { asked.database.run_changes().await.map_err(is_gone) }
}

/// An optimised plan for what is asked, and the tables that it reads.
pub(super) async fn plan(call: &Call, asked: &Asked<'_>, is_gated: bool) -> Result<(Plan, Inputs)> {
    let Asked { capture, database, .. } = asked;
    capture.doubts.check_rerun()?;
    let Some((table, condition)) = &asked.traced else {
        let query = with_parameters(capture.query().clone().for_reader(call.dates), &asked.parameters())?;
        let query = if is_gated { query.gated()? } else { query };
        let inputs = database.inputs(&query).await?;
        return Ok((algebra::optimize(database.edited(query), &statistics(&inputs))?, inputs));
    };
    let Some(condition) = condition else {
        let mut fresh = algebra::Fresh::after([]);
        let columns = table.columns.iter().map(|column| fresh.column(column.ty)).enumerate().collect();
        let rows = Plan::Scan { source: algebra::Source::Named(table.name.clone()), columns };
        let inputs = database.inputs(&rows).await?;
        return Ok((algebra::optimize(rows, &statistics(&inputs))?, inputs));
    };
    let traced = match capture.query().contains(&Plan::is_fence) {
        true => capture.bound_again(&asked.found.entry, |binder| binder.for_tracing().with_all_fences())?,
        false => capture.bound_again(&asked.found.entry, |binder| binder.for_tracing())?,
    };
    let query = with_parameters(traced.query.plan.for_reader(call.dates), &asked.parameters())?;
    let mut inputs = database.inputs(capture.query()).await?;
    inputs.extend(
        database.inputs(&Plan::Scan { source: algebra::Source::Named(table.name.clone()), columns: vec![] }).await?,
    );
    let columns = query.columns();
    let mut condition = condition.clone();
    condition.replace(&mut |part| {
        if let Expr::Column(field) = part { Some(columns[field.id as usize].into()) } else { None }
    });
    let (query, sizes) = (query.filter(vec![condition]), statistics(&inputs));
    let may_have_twins = match provenance::test_for_twins(&query, table)? {
        Some(test) => {
            let test = algebra::optimize(database.edited(test), &sizes)?;
            let twins = call.dataflow.run_or_gather(test, inputs.clone(), Executor::Tables).await?.batches;
            twins.try_any(async |batch| batch.rows > 0).await?
        }
        None => false,
    };
    let plan = provenance::lineage(&query, table, may_have_twins, |plan| database.edited(plan), &sizes)?;
    Ok((plan, inputs))
}

/// The capture's query, with the scenario's values in the place of its parameters.
pub(crate) fn with_parameters(query: Plan, values: &[Value]) -> Result<Plan> {
    query.rewrite(&mut |mut operator| {
        for expr in operator.exprs_mut() {
            expr.replace(&mut |part| match part {
                Expr::Parameter(place, ty) => Some(Expr::Literal(values[*place].clone(), *ty)),
                _ => None,
            });
        }
        Ok(operator)
    })
}
