//! `ALTER CAPTURE … REFRESH EVERY`: what the capture records of it, and when a refresh may be made unattended.

use exact::{Code, Error, Interval, Result};
use language::{Name, identifiers};
use statement::{Call, Scope};
use tables::{Body, Entry, Found, Origin, Transaction, Upkeep};

use super::refresh::own_capture;
use crate::commit::amend;
use crate::meaning::has_its_views;

/// Without a period, it is `REFRESH MANUALLY`.
pub async fn schedule(call: &Call, scope: &Scope, name: &Name, period: Option<Interval>) -> Result<()> {
    let (old, origin) = own_capture(call, scope, name)?;
    if period.is_some() {
        check_names_mean_the_same(&call.transaction, origin).await?;
    }
    change_upkeep(call, &old.entry, |upkeep| *upkeep = upkeep.scheduled(period)).await
}

/// Whether one of a capture's tables or views has changed since it was made.
pub async fn is_stale(transaction: &Transaction, origin: &Origin) -> Result<bool> {
    Ok(transaction.has_changed_tables(origin).await? || !Box::pin(has_its_views(transaction, origin)).await?)
}

/// Records why a capture cannot be refreshed unattended.
pub async fn note_failure(call: &Call, capture: &Found, error: &Error) -> Result<()> {
    let reason = format!("{} ({})", error.without_values(), error.code.as_str());
    let note = |upkeep: &mut Upkeep| {
        if let Upkeep::Every { error, .. } = upkeep {
            *error = Some(reason.clone());
        }
    };
    change_upkeep(call, &capture.entry, note).await
}

async fn change_upkeep(call: &Call, old: &Entry, change: impl Fn(&mut Upkeep) + Sync) -> Result<()> {
    let before = &old.origin().expect("it is a capture").upkeep;
    let mut after = before.clone();
    change(&mut after);
    if after == *before {
        return Ok(());
    }
    let change = |entry: &mut Entry| {
        let Body::Capture(origin, _) = &mut entry.body else { unreachable!("it is a capture") };
        change(&mut origin.upkeep);
        Ok(())
    };
    amend(call, old, change).await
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
    if !Box::pin(has_its_views(transaction, origin)).await? {
        return changed("a view that it reads has changed".into());
    }
    Ok(())
}
