//! `ALTER CAPTURE … REFRESH EVERY`: what the capture records of it, and when a refresh may be made unattended.

use std::collections::BTreeSet;

use exact::{Code, Error, Interval, Result};
use language::{CreateCapture, Name, identifiers};
use statement::{Call, Scope};
use tables::{Body, Entry, Found, Id, Origin, Transaction, Upkeep};

use super::accept::amend;
use super::refresh::own_capture;

/// Without a period, it is `REFRESH MANUALLY`.
pub async fn schedule(call: &Call, scope: &Scope, name: &Name, period: Option<Interval>) -> Result<()> {
    let (old, origin) = own_capture(call, scope, name)?;
    let upkeep = match period {
        Some(period) => {
            check_names_mean_the_same(&call.transaction, origin).await?;
            every(&call.transaction, period, &origin.definition).await?
        }
        None if origin.upkeep == Upkeep::Clone => Upkeep::Clone,
        None => Upkeep::ByHand,
    };
    set_upkeep(call, old, upkeep).await
}

/// That of a capture which takes the place of one with the `old` upkeep, and takes its names for what they mean today.
pub(super) async fn upkeep_after(call: &Call, old: Option<&Upkeep>, definition: &str) -> Result<Upkeep> {
    match old {
        Some(Upkeep::Every { period, .. }) => every(&call.transaction, *period, definition).await,
        _ => Ok(Upkeep::ByHand),
    }
}

async fn every(transaction: &Transaction, period: Interval, definition: &str) -> Result<Upkeep> {
    Ok(Upkeep::Every { period, views: views_read(transaction, definition).await?, error: None })
}

/// Unlike the views written out, this is the same after a rename or a new column beneath them.
async fn views_read(transaction: &Transaction, definition: &str) -> Result<Vec<(String, Vec<Id>)>> {
    let (mut pending, mut seen, mut views) = (vec![], BTreeSet::new(), vec![]);
    for name in CreateCapture::parse(definition)?.relations() {
        pending.extend(transaction.find(&name).await?);
    }
    while let Some(Found { entry, .. }) = pending.pop() {
        let Some(view) = entry.view().filter(|_| seen.insert(entry.id)) else { continue };
        let mut ids = vec![];
        for input in &view.inputs {
            ids.extend(input.columns.iter().filter(|column| column.is_used).map(|column| column.id).chain([input.id]));
            pending.extend(transaction.find_by_id(input.id, &input.name).await?);
        }
        let columns = Vec::from_iter(entry.column_ids().map(|(name, _)| name));
        views.push((format!("{columns:?} {}", view.query), ids));
    }
    Ok(views)
}

/// Records why a capture cannot be refreshed unattended.
pub async fn note_failure(call: &Call, capture: &Found, error: &Error) -> Result<()> {
    let error = Some(format!("{} ({})", error.without_values(), error.code.as_str()));
    set_upkeep(call, capture, with_error(&capture.entry.origin().expect("it is a capture").upkeep, error)).await
}

pub(super) fn with_error(upkeep: &Upkeep, error: Option<String>) -> Upkeep {
    match upkeep.clone() {
        Upkeep::Every { period, views, .. } => Upkeep::Every { period, views, error },
        other => other,
    }
}

async fn set_upkeep(call: &Call, old: &Found, upkeep: Upkeep) -> Result<()> {
    let mut entry = Entry::clone(&old.entry);
    match &mut entry.body {
        Body::Capture(origin, _) if origin.upkeep != upkeep => origin.upkeep = upkeep,
        _ => return Ok(()),
    }
    amend(call, old, entry).await
}

/// An unattended refresh follows identities. Where a name has come to mean something else, that would keep the capture on
/// what was put aside, and show it as current. Only its owner can say which was meant.
pub async fn check_names_mean_the_same(transaction: &Transaction, origin: &Origin) -> Result<()> {
    let changed = |what: String| {
        let message = format!("{what}, which only REFRESH CAPTURE may follow");
        Err(Error::new(Code::new(b"55000"), message).with_hint("It takes each name for what it means today."))
    };
    let written = identifiers(&origin.over_tables);
    for pinned in &origin.tables {
        let name = &pinned.name;
        if transaction.find(name).await?.is_some_and(|now| now.entry.id != pinned.id) {
            return changed(format!("the name \"{name}\" has passed to another table"));
        }
        let Some(now) = transaction.find_by_id(pinned.id, name).await? else {
            return Err(Error::new(Code::new(b"55000"), format!("its table \"{name}\" has been dropped")));
        };
        for (column, id) in pinned.column_ids().filter(|(column, _)| written.contains(*column)) {
            if now.entry.column_ids().any(|now| now.0 == column && now.1 != id) {
                return changed(format!("the name \"{column}\" has passed to another column of \"{name}\""));
            }
        }
    }
    let has_its_views = origin.definition == origin.over_tables
        || matches!(&origin.upkeep, Upkeep::Every { views, .. } if *views == views_read(transaction, &origin.definition).await?)
        || transaction.write_out_views(&origin.definition).await?.text == origin.over_tables;
    if !has_its_views {
        return changed("a view that it reads has changed".into());
    }
    Ok(())
}
