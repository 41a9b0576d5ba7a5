//! Queries.

use algebra::Plan;
use capture::ask;
use dataflow::{Batches, Executor, statistics};
use exact::Result;
use futures::FutureExt;
use language::{Select, WhatIf};
use statement::{Call, Rows, Scope};

/// The rows of any `SELECT`, or with `explain` how they would come about.
pub(crate) async fn rows(call: &Call, scope: &Scope, what_if: &WhatIf, select: &Select, explain: bool) -> Result<Rows> {
    let rows = match what_if.is_empty() && reads_only_tables(scope) {
        true => plain(call, scope, select, explain).await?,
        false => ask::select(call, scope, what_if, select, explain).boxed().await?,
    };
    Ok(Rows { batches: call.interrupt.clone().guard_stream(rows.batches), ..rows })
}

pub(crate) fn reads_only_tables(scope: &Scope) -> bool {
    scope.answers.is_empty() && !scope.stored.keys().any(|name| scope.is_capture(name))
}

async fn plain(call: &Call, scope: &Scope, select: &Select, explain: bool) -> Result<Rows> {
    let query = call.binder(scope).query(select)?;
    if explain {
        let inputs = scope.inputs();
        let plan = algebra::optimize(query.plan, &statistics(&inputs))?;
        return Ok(Rows::explanation(call.dataflow.explain(plan, &inputs)?));
    }
    Ok(Rows { fields: query.fields, batches: run(call, scope, query.plan).await?, tag: None })
}

/// The rows of a plan that reads only tables and system views, and is not yet optimised.
pub(crate) async fn run(call: &Call, scope: &Scope, plan: Plan) -> Result<Batches> {
    let inputs = scope.inputs();
    let plan = algebra::optimize(plan, &statistics(&inputs))?;
    Ok(call.dataflow.run(plan, inputs, Executor::Tables).await?.batches)
}
