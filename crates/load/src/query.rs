//! A query's rows, on their way into a table without passing through one node.

use algebra::{Distribution, Fresh, Plan};
use constraints::Draft;
use dataflow::{Inputs, statistics};
use exact::{Expr, Result, Type};
use fallback::Fallback;
use statement::Call;
use tables::Entry;

use crate::append::{Load, append};
use crate::loader::Loader;
use crate::remarks::Loaded;
use crate::{exchange, shared};

/// Adds the rows of a plan, which is not yet optimised and has a column for each of the table's. Gives their count, or `None`
/// if it has added none and they are to be given to [`crate::insert_rows`].
pub async fn insert_in_shards(
    call: &Call,
    loader: &Loader,
    draft: &mut Draft,
    plan: &Plan,
    inputs: Inputs,
) -> Result<Option<u64>> {
    let table = &*draft.table();
    let reads_shards = inputs.values().any(|input| input.relation().is_some_and(|it| !it.is_replicated()));
    // Only this node can hold a temporary table to its allowance.
    let is_for_shards = !table.relations[0].is_replicated() && !language::is_temporary(&table.table.name);
    if !(reads_shards && is_for_shards && call.dataflow.cluster.node_count() > 1) {
        return Ok(None);
    }
    let stored = cast(algebra::optimize(plan.clone(), &statistics(&inputs))?, &table.relations[0].types)?;
    match call.dataflow.as_a_whole(|| stage(call, loader, table, stored.clone(), inputs.clone())).await {
        // It may be that of a subquery which no row asks for.
        Err(error) if plan.has_failing_subquery() && Fallback::Gates.follows(&error) => Ok(None),
        loaded => Ok(loaded?.map(|loaded| append(draft, loaded.files))),
    }
}

async fn stage(call: &Call, loader: &Loader, table: &Entry, plan: Plan, inputs: Inputs) -> Result<Option<Loaded>> {
    let Some(last) = call.dataflow.run_in_shards(plan, inputs).await? else { return Ok(None) };
    let _permit = loader.loads.statements.permit().await?;
    let load = Load::begin(call, table, table.table.positions(&[])?).await?;
    match lie_as_in(&last.distribution, &load.distribution) {
        true => shared::stage_in_place(loader, load, last.rows.clone()).await.map(Some),
        false => exchange::load_query(loader, &load, &last.rows).await,
    }
}

/// Whether rows that lie like this may stay in their shards.
fn lie_as_in(rows: &Distribution, table: &Distribution) -> bool {
    let (Distribution::Sharded { key, split }, Distribution::Sharded { key: wanted, split: allowed }) = (rows, table)
    else {
        return false;
    };
    key.is_some() && key == wanted && split.iter().all(|value| allowed.contains(value))
}

fn cast(mut plan: Plan, types: &[Type]) -> Result<Plan> {
    let (mut fresh, mut columns) = (Fresh::after([&plan]), vec![]);
    for (mut column, ty) in plan.columns().into_iter().zip(types) {
        if column.ty != *ty {
            let value = Expr::from(column).cast(*ty)?;
            column = fresh.column(*ty);
            plan = plan.extend(column, value);
        }
        columns.push(column);
    }
    Ok(plan.keep(columns))
}
