//! The statements that change the number of shards, and place rows by their keys again. `tables::reshard` has the steps.

use std::sync::Arc;

use capture::build;
use cluster::SHARDS_MAX;
use dataflow::Dataflow;
use exact::{Code, Error, Expr, Result};
use futures::FutureExt;
use load::Loader;
use statement::Call;
use tables::{CONFLICT, Kind, Transaction, require_upgrade};

use crate::outcome::Outcome;

/// A slip of the finger cannot be undone.
const SHARDS_A_NODE_MAX: u32 = 128;
/// A table is written anew at most so often, while others keep writing to it.
const ATTEMPTS_MAX: u32 = 5;

/// `ALTER CLUSTER SET shards`. With the present number, it only finishes what an earlier statement left.
pub(crate) async fn grow(call: &Call, loader: &Loader, shard_count: u64) -> Result<Outcome> {
    let cluster = &call.dataflow.cluster;
    require_upgrade(cluster, "ALTER CLUSTER")?;
    let allowed = cluster.shard_count()
        ..=(cluster.node_count() as u32 * SHARDS_A_NODE_MAX).min(SHARDS_MAX).max(cluster.shard_count());
    let shard_count = u32::try_from(shard_count).ok().filter(|count| allowed.contains(count)).ok_or_else(|| {
        Error::new(Code::BAD_ARGUMENT, format!("shards must be from {} to {}", allowed.start(), allowed.end()))
            .with_hint("For fewer, restore a backup into a new cluster.")
    })?;
    // Or all the old files would be kept until the end.
    call.transaction.narrow_to("");
    call.notice("other writes wait until every node knows of the shards");
    tables::grow(cluster, &call.user.name, shard_count).boxed().await?;
    let dataflow = Dataflow { cluster: cluster.with_fixed_shards(shard_count), ..call.dataflow.clone() };
    let loader = Loader { dataflow: dataflow.clone(), ..loader.clone() };
    rekey(&Call { dataflow, ..call.clone() }, &loader).await.map_err(|error| {
        Error::new(Code::OUTCOME_UNKNOWN, format!("the cluster has grown, but {}", error.message))
            .with_hint(to_finish(shard_count))
    })?;
    Ok(Outcome::Done("ALTER CLUSTER".into()))
}

/// `RESTORE`
pub(crate) async fn restore(call: &Call, loader: &Loader, path: &str, number: Option<u64>) -> Result<Outcome> {
    load::backup::restore(call, loader, path, number).await?;
    // An error would say that nothing was restored.
    if let Err(error) = rekey(call, loader).await {
        call.notice(format!(
            "all is restored, but {}. {}",
            error.message,
            to_finish(call.dataflow.cluster.shard_count())
        ));
    }
    Ok(Outcome::Done("RESTORE".into()))
}

fn to_finish(shard_count: u32) -> String {
    format!("Joins may be slower until ALTER CLUSTER SET shards = {shard_count} has succeeded.")
}

/// Rewrites the tables whose keys are suspended, and then their captures. One that fails does not hold up the others.
async fn rekey(call: &Call, loader: &Loader) -> Result<()> {
    let mut entries = anew(call).transaction.entries().await?;
    entries.sort_by_key(|entry| entry.kind() == Kind::Capture);
    let mut first_failure = None;
    for entry in entries {
        let name = &entry.table.name;
        for attempt in 1..=ATTEMPTS_MAX {
            let outcome = rekey_one(&anew(call), loader, name).await;
            call.interrupt.return_from_commit();
            match outcome {
                Ok(()) => {}
                Err(error) if error.code == CONFLICT && attempt < ATTEMPTS_MAX => continue,
                Err(error) if error.code == Code::CANCELED => return Err(error),
                Err(error) => {
                    let message = format!("{} \"{name}\" could not be written anew: {}", entry.kind(), error.message);
                    first_failure.get_or_insert(Error { message, ..error });
                }
            }
            break;
        }
    }
    first_failure.map_or(Ok(()), Err)
}

async fn rekey_one(call: &Call, loader: &Loader, name: &str) -> Result<()> {
    let Some(old) = call.transaction.find(name).await? else { return Ok(()) };
    if old.entry.kind() == Kind::Capture {
        return build::follow_rekeyed(call, &old).await;
    }
    let Some(new) = old.entry.rekeyed() else { return Ok(()) };
    call.notice(format!("distributing table \"{name}\" over {} shards", call.dataflow.cluster.shard_count()));
    let table = &old.entry.table;
    let values = (0..table.columns.len()).map(|position| Expr::from(table.column(position))).collect();
    load::refill(call, loader, &old.entry, &new, values).await?;
    load::commit(call, loader).await
}

/// The same statement, in a transaction that sees all that has been committed so far.
fn anew(call: &Call) -> Call {
    let transaction = Transaction::new(call.dataflow.cluster.clone(), &call.user.name, Arc::default());
    Call { transaction: Arc::new(transaction), ..call.clone() }
}
