//! `PURGE TABLE`: erasure. Rows that were deleted from a table are made to leave every disk.
//!
//! They can still be in three places: the older versions that captures pin, the statistics of the current one, and the
//! captures' own terms. One commit sees to the first two, and bars any capture that is being made from an older version.
//! Then each capture of the table is refreshed. The purge succeeds only if every disk has heard of all that.
//!
//! The captures are pending from before the commit until the end, so that the purge is not seen as settled while it is half
//! done. If the commit's outcome is unknown, or the node dies, it is finished without its client (`unattended`).

mod unattended;

use std::sync::Arc;

use algebra::Distribution;
use capture::build;
use cluster::Unreached;
use exact::{Code, Error, Expr, Function, Result, Value};
use language::{Name, is_temporary};
use load::Loader;
use statement::{Call, Scope};
use tables::{CONFLICT, Entry, Kind, PinnedTable, Transaction, from_cluster, is_pin};

use self::unattended::Announcement;
pub(crate) use self::unattended::{orphaned_captures, take_over_restored};
use crate::outcome::Outcome;

pub(crate) async fn purge(call: &Call, loader: &Loader, scope: &Scope, names: &[Name]) -> Result<Outcome> {
    let mut purged = vec![];
    for name in names {
        let table = &load::without_masked_rows(call, loader, &scope.get(Kind::Table, name)?.entry).await?;
        let tight = load::files_with_tight_bounds(call, table).await?;
        let next = table.purged(tight, split_keys_with_rows(call, table).await?);
        purged.extend(PinnedTable::of(&next));
        call.transaction.put(next, vec![]);
    }
    // The commit's write comes first, so that a node which takes the purge over waits for it, or knows that it has failed.
    if let Some(stored) = purged.iter().find(|next| !is_temporary(&next.name)) {
        call.transaction.write_id(&stored.name).await?;
    }
    let announcement = Announcement::make(call, &purged, 0).await?;
    let outcome = match commit(call, loader, &purged).await {
        Ok(()) => refresh_captures(call, &purged).await,
        Err(error) if error.code == Code::OUTCOME_UNKNOWN => {
            announcement.finish_unattended(call, call.user.name.clone(), purged);
            return Err(in_doubt(&error));
        }
        Err(error) => Err(error),
    };
    if load::backup::last_taken_at(&call.dataflow.cluster).is_some() {
        call.notice("PURGE does not reach backups: start a new archive, and delete those that have the rows");
    }
    let is_withdrawn = announcement.withdraw().await;
    match outcome {
        Err(error) if error.code == Code::PURGED_IN_PART && !is_withdrawn => Err(may_be_taken_over(error)),
        outcome => outcome.map(|()| Outcome::Done("PURGE TABLE".into())),
    }
}

/// The second half, while the client waits.
async fn refresh_captures(call: &Call, purged: &[PinnedTable]) -> Result<()> {
    call.interrupt.reword_stops(|reason| not_refreshed("each capture", reason));
    call.interrupt.return_from_commit();
    let SecondHalf { captures, are_failures_erased } =
        begin_second_half(call, purged).await.map_err(|error| not_refreshed("each capture", error))?;
    let mut first_failure = None;
    for name in &captures {
        call.notice(format!("refreshing capture \"{name}\""));
        let refreshed = refresh(call, name, purged).await;
        call.interrupt.return_from_commit();
        call.transaction.note_named(name);
        match refreshed {
            Err(stopped) if stopped.code == Code::PURGED_IN_PART => return Err(stopped),
            Err(error) => _ = first_failure.get_or_insert(not_refreshed(&format!("capture \"{name}\""), error)),
            Ok(()) => {}
        }
    }
    if purged.iter().any(|next| is_temporary(&next.name)) && call.transaction.temporary.has_unused_files() {
        let error = Error::new(Code::PURGED_IN_PART, "this session's temporary files may still hold deleted rows");
        first_failure.get_or_insert(error.with_hint("DISCARD TEMP removes them, with all of its temporary tables."));
    }
    first_failure.map_or(Ok(()), Err)?;
    check_all_is_readable(call).await?;
    check_all_disks_are_reached(call, purged).await?;
    if are_failures_erased { Ok(()) } else { Err(failures_stay()) }
}

async fn check_all_disks_are_reached(call: &Call, purged: &[PinnedTable]) -> Result<()> {
    if purged.iter().all(|next| is_temporary(&next.name)) {
        return Ok(());
    }
    let unreached = call.dataflow.cluster.unreached_disks().await.map_err(from_cluster);
    let Unreached { away, retired } = unreached.map_err(|error| not_refreshed("the disks", error))?;
    let (nodes, state, hint) = match (away.is_empty(), retired.is_empty()) {
        (true, true) => return Ok(()),
        (false, _) => (away, "are away", "All else is purged. Start those nodes or retire them, and purge again."),
        (true, false) => (
            retired,
            "were retired with their disks unerased",
            "All else is purged. Erase each of those disks, say so with `whatif cluster vouch`, and purge again.",
        ),
    };
    let message =
        format!("deleted rows may stay on disks, since these nodes {state}: {}", Vec::from_iter(nodes).join(", "));
    Err(Error::new(Code::PURGED_IN_PART, message).with_hint(hint))
}

/// What cannot be read may be a capture of the table. And a lost manifest or list keeps others' files from being collected.
async fn check_all_is_readable(call: &Call) -> Result<()> {
    let unreadable = tables::unreadable(&call.dataflow.cluster).await;
    let unreadable = unreadable.map_err(|error| not_refreshed("each capture", error))?;
    let Some((name, _)) = unreadable.iter().find(|(name, _)| !is_pin(name)).or(unreadable.first()) else {
        return Ok(());
    };
    let message = format!("deleted rows may stay on the disks while \"{name}\" cannot be read");
    Err(Error::new(Code::PURGED_IN_PART, message)
        .with_hint("Restore or drop what whatif.unreadable lists, and purge again."))
}

async fn commit(call: &Call, loader: &Loader, purged: &[PinnedTable]) -> Result<()> {
    load::commit(call, loader).await?;
    fail::fail_point!("purge::committed", |name| match purged.iter().any(|next| Some(&next.name) == name.as_ref()) {
        true => Err(Error::new(Code::OUTCOME_UNKNOWN, "a failpoint was reached")),
        false => Ok(()),
    });
    Ok(())
}

struct SecondHalf {
    /// Those that are to be refreshed.
    captures: Vec<String>,
    are_failures_erased: bool,
}

async fn begin_second_half(call: &Call, purged: &[PinnedTable]) -> Result<SecondHalf> {
    if purged.iter().any(|next| !is_temporary(&next.name)) {
        call.dataflow.cluster.renounce_given_up_files().await.map_err(from_cluster)?;
    }
    // Version 0.2 stored the whole message of a failure.
    let shortened = call.dataflow.cluster.shorten_failures(Error::before_any_value).await;
    let are_failures_erased = shortened.map_err(from_cluster)?;
    if !are_failures_erased {
        // This purge may have no client, or another error for it.
        tracing::warn!("{}", failures_stay().message);
    }
    Ok(SecondHalf { captures: captures_from_before(&afresh(call).transaction, purged).await?, are_failures_erased })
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

/// The same call in a transaction of its own, which has no snapshot yet.
fn afresh(call: &Call) -> Call {
    let transaction = Transaction::new(call.dataflow.cluster.clone(), &call.user.name, Arc::default());
    Call { transaction: Arc::new(transaction), clearance: Default::default(), ..call.clone() }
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
    match build::refresh(call, &scope, &[Name { text: capture.to_owned(), position: 1 }], build::Occasion::Purge).await
    {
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
            "Purge again. If this purge takes effect, its captures are refreshed, and are in whatif.pending until then.",
        )
}

fn failures_stay() -> Error {
    let message = "values that version 0.2 quoted in the failures of captures may stay in the files of etcd";
    Error::new(Code::PURGED_IN_PART, message).with_hint(
        "All else is purged, and no query shows those values. Every PURGE of this cluster says so. A new cluster \
         that is restored from a backup does not have them.",
    )
}

fn may_be_taken_over(error: Error) -> Error {
    let doubt = format!("it is unknown ({}) whether another node will refresh", Code::OUTCOME_UNKNOWN.as_str());
    Error { message: format!("{}; {doubt} what whatif.pending lists", error.message), ..error }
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
