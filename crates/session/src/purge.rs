//! `PURGE TABLE`: erasure. Rows that were deleted from a table are made to leave every disk.
//!
//! They can still be in three places: the older versions that captures pin, the statistics of the current one, and the
//! captures' own terms. One commit sees to the first two, and bars any capture that is being made from an older version.
//! Then each capture of the table is refreshed.
//!
//! If the commit's outcome is unknown, the client is told so, and the node stays behind to refresh the captures should
//! it take effect. They are pending from before the commit, so that the purge is not seen as settled while it is half done.

use std::sync::Arc;
use std::time::Duration;

use algebra::Distribution;
use capture::build;
use cluster::Write;
use exact::{Code, Error, Expr, Function, Result, Value};
use futures::future::{join_all, try_join_all};
use language::{Name, is_temporary};
use load::Loader;
use statement::{Call, Canceller, Interrupt, Scope};
use tables::{CONFLICT, Entry, Kind, PinnedTable, Transaction, from_cluster};
use tokio::time::sleep;

use crate::outcome::Outcome;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// For each capture of a purge whose client has left.
const REFRESH_TRIES_MAX: u32 = 20;

pub(crate) async fn purge(call: &Call, loader: &Loader, scope: &Scope, names: &[Name]) -> Result<Outcome> {
    let mut purged = vec![];
    for name in names {
        let table = &scope.get(Kind::Table, name)?.entry;
        let tight = table.compacted(load::files_with_tight_bounds(call, table).await?);
        let next = tight.purged(split_keys_with_rows(call, table).await?);
        purged.extend(PinnedTable::of(&next));
        call.transaction.put(next, vec![]);
    }
    let captures = captures_from_before(&call.transaction, &purged).await?;
    let announce = |name| tables::begin(&call.dataflow.cluster, Kind::Table, name, &call.user.name);
    let announced = try_join_all(captures.iter().map(String::as_str).map(announce)).await?;
    let committed = commit(call, loader, &purged).await;
    if let Err(error) = &committed
        && error.code == Code::OUTCOME_UNKNOWN
    {
        let call = Call { notices: Arc::new(drop), ..afresh(call) };
        scheduler::spawn_detached(finish_unattended(call, purged, announced));
        return Err(in_doubt(error));
    }
    join_all(announced.into_iter().map(Write::discard)).await;
    committed?;
    call.interrupt.reword_stops(|reason| not_refreshed("each capture", reason));
    call.interrupt.return_from_commit();

    let captures = begin_second_half(call, &purged).await.map_err(|error| not_refreshed("each capture", error))?;
    let mut first_failure = None;
    for name in &captures {
        call.notice(format!("refreshing capture \"{name}\""));
        let refreshed = refresh(call, name, &purged).await;
        call.interrupt.return_from_commit();
        call.transaction.note_named(name);
        match refreshed {
            Err(stopped) if stopped.code == Code::PURGED_IN_PART => return Err(stopped),
            Err(error) => _ = first_failure.get_or_insert(not_refreshed(&format!("capture \"{name}\""), error)),
            Ok(()) => {}
        }
    }
    if names.iter().any(|name| is_temporary(&name.text)) && call.transaction.temporary.has_unused_files() {
        let error = Error::new(Code::PURGED_IN_PART, "this session's temporary files may still hold deleted rows");
        first_failure.get_or_insert(error.with_hint("DISCARD TEMP removes them, with all of its temporary tables."));
    }
    first_failure.map_or(Ok(Outcome::Done("PURGE TABLE".into())), Err)
}

async fn commit(call: &Call, loader: &Loader, purged: &[PinnedTable]) -> Result<()> {
    load::commit(call, loader).await?;
    fail::fail_point!("purge::committed", |name| match purged.iter().any(|next| Some(&next.name) == name.as_ref()) {
        true => Err(Error::new(Code::OUTCOME_UNKNOWN, "a failpoint was reached")),
        false => Ok(()),
    });
    Ok(())
}

/// Gives the captures that are to be refreshed.
async fn begin_second_half(call: &Call, purged: &[PinnedTable]) -> Result<Vec<String>> {
    // Version 0.2 stored the whole message of a failure.
    call.dataflow.cluster.shorten_failures(Error::before_any_value).await.map_err(from_cluster)?;
    captures_from_before(&afresh(call).transaction, purged).await
}

/// Those that were made from older versions than these.
async fn captures_from_before(transaction: &Transaction, purged: &[PinnedTable]) -> Result<Vec<String>> {
    let entries = transaction.entries().await?;
    Ok(entries.iter().filter(|entry| is_from_before(entry, purged)).map(|entry| entry.table.name.clone()).collect())
}

fn is_from_before(capture: &Entry, purged: &[PinnedTable]) -> bool {
    let mut pinned = capture.origin().into_iter().flat_map(|origin| &origin.tables);
    pinned.any(|pinned| purged.iter().any(|next| pinned.id == next.id && pinned.number < next.number))
}

/// Does the second half of a purge whose commit is in doubt, if the first takes effect. A capture that cannot be refreshed
/// stays `unpurged`.
async fn finish_unattended(mut call: Call, purged: Vec<PinnedTable>, announced: Vec<Write>) {
    let unattended = || Interrupt::new(&Canceller::default(), None);
    call.interrupt = unattended();
    let captures = loop {
        if is_settled(&call, &purged).await == Ok(true)
            && let Ok(captures) = begin_second_half(&call, &purged).await
        {
            break captures;
        }
        sleep(LOOK_AGAIN_AFTER).await;
    };
    for name in &captures {
        for _ in 0..REFRESH_TRIES_MAX {
            call.interrupt = unattended();
            let refreshed = call.interrupt.guard(Box::pin(refresh_if_unpurged(&call, name, &purged))).await;
            if !refreshed.is_err_and(|error| [Code::UNREACHABLE, Code::OUTCOME_UNKNOWN, CONFLICT].contains(&error.code))
            {
                break;
            }
            sleep(LOOK_AGAIN_AFTER).await;
            while !call.dataflow.cluster.can_change_names() {
                sleep(LOOK_AGAIN_AFTER).await;
            }
        }
    }
    join_all(announced.into_iter().map(Write::discard)).await;
}

/// Whether the commit has been made, or never will be. Other writes may keep a table pending, but they move it on too.
async fn is_settled(call: &Call, purged: &[PinnedTable]) -> Result<bool> {
    let pending = call.dataflow.cluster.pending().await.map_err(from_cluster)?;
    let now = afresh(call).transaction;
    for next in purged.iter().filter(|next| pending.names.contains(&next.name)) {
        let version = now.find(&next.name).await?.and_then(|found| PinnedTable::of(&found.entry));
        if version.is_some_and(|version| version.id == next.id && version.number < next.number) {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn refresh_if_unpurged(call: &Call, name: &str, purged: &[PinnedTable]) -> Result<()> {
    let now = afresh(call).transaction;
    let found = now.find(name).await?;
    let Some(origin) = found.as_ref().and_then(|found| found.entry.origin()) else { return Ok(()) };
    if now.is_unpurged(origin).await? { refresh(call, name, purged).await } else { Ok(()) }
}

/// The same call in a transaction of its own, which has no snapshot yet.
fn afresh(call: &Call) -> Call {
    let transaction = Transaction::new(call.dataflow.cluster.clone(), &call.user.name, Arc::default());
    Call { transaction: Arc::new(transaction), ..call.clone() }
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

async fn refresh(call: &Call, capture: &str, purged: &[PinnedTable]) -> Result<()> {
    let call = &afresh(call);
    let mut scope = Scope::default();
    scope.add(&call.transaction, [capture.to_owned()]).await?;
    if !scope.is_capture(capture) {
        return Ok(());
    }
    match build::refresh(call, &scope, &Name { text: capture.to_owned(), position: 1 }, build::Occasion::Purge).await {
        // Whoever came between may have refreshed it, as the rest of an earlier purge does.
        Err(error) if error.code == CONFLICT => match afresh(call).transaction.find(capture).await? {
            Some(now) if is_from_before(&now.entry, purged) => Err(error),
            _ => Ok(()),
        },
        refreshed => refreshed,
    }
}

fn in_doubt(error: &Error) -> Error {
    Error::new(error.code, format!("the purge is unfinished, and has refreshed no capture yet: {}", error.message))
        .with_hint(
            "Purge again. If this purge takes effect, this node refreshes the captures, unless it is stopped first.",
        )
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
        let error = in_doubt(&from_cluster(cluster::Error::OutcomeUnknown("too few voters".into())));
        assert_eq!(error.code, Code::OUTCOME_UNKNOWN);
        assert!(error.hint.is_some_and(|hint| hint.starts_with("Purge again")));
    }
}
