//! `PURGE TABLE`: erasure. Rows that were deleted from a table are made to leave every disk.
//!
//! They can still be in three places: the older versions that captures pin, the statistics of the current one, and the
//! captures' own terms. One commit sees to the first two, and bars any capture that is being made from an older version.
//! Then each capture of the table is refreshed. That is done afresh, since a refresh from what has changed may only mask
//! the deleted terms, and keeps their ranges.

use std::sync::Arc;

use algebra::Distribution;
use capture::build;
use exact::{Code, Error, Expr, Function, Result, Value};
use futures::FutureExt;
use language::Name;
use load::Loader;
use statement::{Call, Scope};
use tables::{CONFLICT, Entry, Kind, Transaction};

use crate::outcome::Outcome;

/// A capture may be refreshing itself meanwhile.
const REFRESH_ATTEMPTS: u32 = 5;

pub(crate) async fn purge(call: &Call, loader: &Loader, scope: &Scope, names: &[Name]) -> Result<Outcome> {
    let mut purged = vec![];
    for name in names {
        let table = &scope.get(Kind::Table, name)?.entry;
        let next = table.purged(split_keys_with_rows(call, table).await?);
        purged.extend(next.version().map(|version| (version.table, version.number)));
        call.transaction.put(next, vec![]);
    }
    load::commit(call, loader).await?;
    call.interrupt.return_from_commit();

    let now = || Transaction::new(call.dataflow.cluster.clone(), &call.user.name, Arc::default());
    let mut first_failure = None;
    for entry in now().entries().await.map_err(|error| not_refreshed("each capture", error))? {
        let mut pinned = entry.origin().into_iter().flat_map(|origin| &origin.tables);
        if pinned.any(|pinned| purged.iter().any(|(id, number)| pinned.id == *id && pinned.number < *number)) {
            let name = &entry.table.name;
            call.notice(format!("refreshing capture \"{name}\""));
            let attempt = async || {
                let refreshed = refresh(&Call { transaction: Arc::new(now()), ..call.clone() }, name).boxed().await;
                call.interrupt.return_from_commit();
                refreshed
            };
            let mut refreshed = attempt().await;
            for _ in 1..REFRESH_ATTEMPTS {
                if refreshed.as_ref().is_err_and(|error| error.code == CONFLICT) {
                    refreshed = attempt().await;
                }
            }
            match refreshed.map_err(|error| not_refreshed(&format!("capture \"{name}\""), error)) {
                Err(error) if error.code == Code::CANCELED => return Err(error),
                refreshed => first_failure = first_failure.or(refreshed.err()),
            }
        }
    }
    first_failure.map_or(Ok(Outcome::Done("PURGE TABLE".into())), Err)
}

async fn split_keys_with_rows(call: &Call, table: &Entry) -> Result<Vec<Value>> {
    let Distribution::Sharded { key: Some(key), split } = &table.relations[0].statistics.distribution else {
        return Ok(vec![]);
    };
    let key = table.table.column(*key);
    let mut with_rows = vec![];
    for value in split {
        let has_it = Expr::call(Function::Equal, vec![key.into(), Expr::Literal(value.clone(), key.ty)])?;
        if value.is_null() || load::has_row(call, table, &has_it).await? {
            with_rows.push(value.clone());
        }
    }
    Ok(with_rows)
}

async fn refresh(call: &Call, capture: &str) -> Result<()> {
    let mut scope = Scope::default();
    scope.add(&call.transaction, [capture.to_owned()]).await?;
    if !scope.is_capture(capture) {
        return Ok(());
    }
    build::refresh(call, &scope, &Name { text: capture.to_owned(), position: 1 }).boxed().await
}

fn not_refreshed(what: &str, error: Error) -> Error {
    Error::new(error.code, format!("{what} may still hold deleted rows: {}", error.message))
        .with_hint("The table's older versions are gone. Mend or drop the capture, and purge again.")
}
