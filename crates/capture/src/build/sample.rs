//! Estimating a draft's terms by running its queries on a sample.
//!
//! Statistics cannot tell how far terms fold, since keys depend on each other, nor what a join or a filter keeps. Rows
//! drawn one by one would not either: they break up the groups. So the sample is a whole shard of a query's largest table.
//! Long tables of terms stay in their shards, and grow with the rows. For a merged one, a second shard shows how fast
//! new terms still come. No shard has whole groups of an external table, so all of that is read.

use std::sync::Arc;

use algebra::{Fresh, Plan, Source};
use dataflow::{Executor, Input, Inputs};
use exact::{Aggregate, Error, Result, Type, Value};
use provenance::{Draft, Size, TermQuery};
use statement::Call;
use tables::Relation;

use crate::ask::values;
use crate::data_error::unless_about_data;

/// The sample is the middling of so many shards, which keeps a heavy key out of it.
const SHARDS_COMPARED: usize = 8;
/// The merged terms of a table with no more rows are simply counted.
const COUNTED_ROWS_MAX: u64 = 200_000;

/// The size of the draft's terms. Where a query fails on the sample, its statistics have to do.
pub(super) async fn size(call: &Call, tables: &Inputs, mut draft: Draft<'_>) -> Result<Size> {
    for query in draft.queries()? {
        if let Some(terms) = unless_about_data(terms(call, tables, &query).await)? {
            draft.expect_terms(query.id, (terms.round() as u64).min(query.terms_max));
        }
    }
    Ok(draft.size())
}

async fn terms(call: &Call, tables: &Inputs, query: &TermQuery) -> Result<f64> {
    let sources = query.plan.sources();
    let inputs = Inputs::from_iter(tables.clone().into_iter().filter(|(source, _)| sources.contains(source)));
    let largest = inputs.iter().max_by_key(|(_, input)| input.rows());
    let is_sampled = |table: &Relation| {
        !table.is_replicated()
            && table.external.is_none()
            && (table.statistics.rows > COUNTED_ROWS_MAX || !query.replicated)
    };
    let Some((source, table)) =
        largest.and_then(|(source, input)| Some((source, input.relation().filter(|it| is_sampled(it))?)))
    else {
        return count(call, &query.plan, inputs).await;
    };
    let (cluster, mut shards) = (&call.dataflow.cluster, vec![]);
    for shard in 0..cluster.shard_count() {
        let rows: u64 = table.files_for(cluster, &[shard]).await?.iter().map(|file| file.rows).sum();
        shards.extend((rows > 0).then_some((rows, shard)));
        if shards.len() == SHARDS_COMPARED {
            break;
        }
    }
    if shards.len() < 2 {
        return count(call, &query.plan, inputs).await;
    }
    shards.sort_unstable();
    let [(rows, first), (more_rows, second)] = [shards[shards.len() / 2], shards[shards.len() / 2 - 1]];
    let among = async |shards: Vec<cluster::Shard>, source: Source| {
        let mut inputs = inputs.clone();
        inputs.insert(source, Input::Staged(Arc::new(table.with_files(table.files_for(cluster, &shards).await?))));
        count(call, &query.plan, inputs).await
    };
    let times = (table.statistics.rows as f64 / rows as f64).min(cluster.shard_count().into());
    let in_one = among(vec![first], source.clone()).await?;
    // The query's own groups are whole, wherever its terms then lie.
    if !query.replicated && !query.plan.contains(&|node| matches!(node, Plan::Aggregate { additive: false, .. })) {
        return Ok(in_one * times);
    }
    let in_two = among(vec![first.min(second), first.max(second)], source.clone()).await?;
    let grown = (rows + more_rows) as f64 / rows as f64;
    Ok(in_two * (times / grown).max(1.0).powf((in_two.max(1.0) / in_one.max(1.0)).log(grown).clamp(0.0, 1.0)))
}

/// The plan's rows, with like terms added up.
async fn count(call: &Call, plan: &Plan, inputs: Inputs) -> Result<f64> {
    let (mut plan, count) = (plan.clone(), Fresh::after([plan]).column(Type::Int8));
    plan.walk_mut(&mut |node| {
        if let Plan::Aggregate { additive, .. } = node {
            *additive = false;
        }
    });
    let plan = algebra::prune(plan.aggregate(vec![], vec![(count, Aggregate::count_rows())]));
    match values(call, call.dataflow.run_or_gather(plan, inputs, Executor::Tables).await?.batches).await?.concat()[..] {
        [Value::Int(count)] => Ok(count as f64),
        _ => Err(Error::internal("a count gave no number")),
    }
}
