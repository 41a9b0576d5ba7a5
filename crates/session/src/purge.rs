//! `PURGE TABLE`: erasure. Rows that were deleted from a table are made to leave every disk.
//!
//! They can still be in three places: the older versions that captures pin, the statistics of the current one, and the
//! captures' own terms. One commit sees to the first two, and bars any capture that is being made from an older version.
//! Then each capture of the table is refreshed.

use std::sync::Arc;

use algebra::Distribution;
use capture::build;
use exact::{Code, Error, Expr, Function, Result, Value};
use language::{Name, is_temporary};
use load::Loader;
use statement::{Call, Scope};
use tables::{Entry, Kind, Transaction, from_cluster};

use crate::outcome::Outcome;

pub(crate) async fn purge(call: &Call, loader: &Loader, scope: &Scope, names: &[Name]) -> Result<Outcome> {
    let mut purged = vec![];
    for name in names {
        let table = &scope.get(Kind::Table, name)?.entry;
        let tight = table.compacted(load::files_with_tight_bounds(call, table).await?);
        let next = tight.purged(split_keys_with_rows(call, table).await?);
        purged.extend(next.version().map(|version| (version.table, version.number)));
        call.transaction.put(next, vec![]);
    }
    load::commit(call, loader).await.map_err(not_committed)?;
    call.interrupt.reword_stops(|reason| not_refreshed("each capture", reason));
    call.interrupt.return_from_commit();

    // Version 0.2 stored the whole message of a failure.
    let shortened = call.dataflow.cluster.shorten_failures(Error::before_any_value).await;
    shortened.map_err(|error| not_refreshed("each capture", from_cluster(error)))?;

    let now = || Transaction::new(call.dataflow.cluster.clone(), &call.user.name, Arc::default());
    let mut first_failure = None;
    for entry in now().entries().await.map_err(|error| not_refreshed("each capture", error))? {
        let mut pinned = entry.origin().into_iter().flat_map(|origin| &origin.tables);
        if pinned.any(|pinned| purged.iter().any(|(id, number)| pinned.id == *id && pinned.number < *number)) {
            let name = &entry.table.name;
            call.notice(format!("refreshing capture \"{name}\""));
            let refreshed = refresh(&Call { transaction: Arc::new(now()), ..call.clone() }, name).await;
            call.interrupt.return_from_commit();
            call.transaction.note_named(name);
            match refreshed {
                Err(stopped) if stopped.code == Code::PURGED_IN_PART => return Err(stopped),
                Err(error) => _ = first_failure.get_or_insert(not_refreshed(&format!("capture \"{name}\""), error)),
                Ok(()) => {}
            }
        }
    }
    if names.iter().any(|name| is_temporary(&name.text)) && call.transaction.temporary.has_unused_files() {
        let error = Error::new(Code::PURGED_IN_PART, "this session's temporary files may still hold deleted rows");
        first_failure.get_or_insert(error.with_hint("DISCARD TEMP removes them, with all of its temporary tables."));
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
    build::refresh(call, &scope, &Name { text: capture.to_owned(), position: 1 }).await
}

/// A commit whose outcome is unknown may yet be made, and then nobody is there to refresh the captures.
fn not_committed(error: Error) -> Error {
    if error.code != Code::OUTCOME_UNKNOWN {
        return error;
    }
    Error::new(error.code, format!("the purge is unfinished, and has refreshed no capture: {}", error.message))
        .with_hint("Purge again, whether or not the table's older versions turn out to be gone.")
}

fn not_refreshed(what: &str, error: Error) -> Error {
    let message = format!("{what} may still hold deleted rows: {} ({})", error.message, error.code.as_str());
    Error::new(Code::PURGED_IN_PART, message).with_hint(
        "The table's older versions are gone. Mend or drop the captures that whatif.captures has as unpurged, and purge again.",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purge_whose_commit_is_in_doubt_asks_to_be_sent_again() {
        let error = not_committed(from_cluster(cluster::Error::OutcomeUnknown("too few voters".into())));
        assert_eq!(error.code, Code::OUTCOME_UNKNOWN);
        assert!(error.hint.is_some_and(|hint| hint.starts_with("Purge again")));
    }
}
