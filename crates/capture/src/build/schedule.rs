//! `ALTER CAPTURE … REFRESH EVERY`: what the capture records of it, and when a refresh may be made unattended.

use std::collections::{BTreeMap, BTreeSet};

use algebra::Fresh;
use exact::{Code, Error, Interval, Result};
use language::{Binder, CreateCapture, Mention, Name, Table, identifiers};
use statement::{Call, Scope};
use tables::{Body, Entry, Found, Origin, PinnedTable, Transaction, Upkeep, ViewsRead};

use super::refresh::own_capture;
use crate::commit::amend;

/// Without a period, it is `REFRESH MANUALLY`.
pub async fn schedule(call: &Call, scope: &Scope, name: &Name, period: Option<Interval>) -> Result<()> {
    let (old, origin) = own_capture(call, scope, name)?;
    let mut schedule = None;
    if let Some(period) = period {
        check_names_mean_the_same(&call.transaction, origin).await?;
        schedule = Some((period, views_read(&call.transaction, &origin.definition).await?));
    }
    change_upkeep(call, &old.entry, |upkeep| *upkeep = upkeep.scheduled(schedule.clone())).await
}

/// Unlike the views written out, this is the same after a rename or a new column beneath them.
pub(super) async fn views_read(transaction: &Transaction, definition: &str) -> Result<ViewsRead> {
    let (mut pending, mut seen, mut views) = (vec![], BTreeSet::new(), vec![]);
    for name in CreateCapture::parse(definition)?.relations() {
        pending.extend(transaction.find_readable(&name).await?);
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

/// Whether one of a capture's tables or views has changed since it was made.
pub async fn is_stale(transaction: &Transaction, origin: &Origin) -> Result<bool> {
    Ok(transaction.has_changed_tables(origin).await? || !Box::pin(has_its_views(transaction, origin)).await?)
}

/// Whether the views that a capture's definition names are still those that it was made over.
pub(super) async fn has_its_views(transaction: &Transaction, origin: &Origin) -> Result<bool> {
    if origin.definition == origin.over_tables {
        return Ok(true);
    }
    let recorded = if let Upkeep::Every { views, .. } = &origin.upkeep { &views[..] } else { &origin.views };
    let names = |text| {
        Mention::all_within(text).map(|all| std::collections::BTreeSet::from_iter(all.into_iter().map(|it| it.name)))
    };
    // It reads no view. Its text differs since a `*` has been narrowed.
    if recorded.is_empty() && names(&origin.definition)? == names(&origin.over_tables)? {
        return Ok(true);
    }
    if !recorded.is_empty() {
        let today = views_read(transaction, &origin.definition).await?;
        let words = |(view, _): &(String, _)| view.split_once("] ").map(|(_, query)| query.to_owned());
        let has_same_words = recorded.iter().map(words).eq(today.iter().map(words));
        if *recorded == today
            || (has_same_words && Box::pin(has_its_plan(transaction, origin)).await.is_ok_and(|is| is))
        {
            return Ok(true);
        }
    }
    if has_its_text(transaction, origin, &origin.tables).await {
        return Ok(true);
    }
    // A view that is made again in the same words means more, if a `*` in it has taken a new column.
    let mentions = Mention::all_within(&origin.over_tables)?;
    for pinned in &origin.tables {
        if mentions.iter().any(|it| it.name == pinned.name && it.columns_taken > 0)
            && let Some(now) = transaction.find_by_id(pinned.id, &pinned.name).await?
            && now.entry.column_ids().any(|(_, id)| pinned.column_ids().all(|old| old.1 != id))
        {
            return Ok(false);
        }
    }
    Ok(has_its_text(transaction, origin, &[]).await)
}

/// Whether today's views come to the capture's text, if these tables have the columns that they were pinned with.
pub(super) async fn has_its_text(transaction: &Transaction, origin: &Origin, pinned: &[PinnedTable]) -> bool {
    transaction
        .write_out_views_over(&origin.definition, pinned, origin.dates)
        .await
        .is_ok_and(|it| it.text == origin.over_tables)
}

/// Whether today's views come to the capture's plan, so that nothing needs the new columns which a `*` in them has taken.
async fn has_its_plan(transaction: &Transaction, origin: &Origin) -> Result<bool> {
    let (mut then, mut today) = (BTreeMap::new(), BTreeMap::new());
    for pinned in &origin.tables {
        let Some(Found { entry, .. }) = transaction.find(&pinned.name).await? else { return Ok(false) };
        let (mut table, width) = (entry.table.clone(), pinned.column_ids().count());
        if entry.id != pinned.id || entry.column_ids().take(width).map(|it| it.1).ne(pinned.column_ids().map(|it| it.1))
        {
            return Ok(false);
        }
        today.insert(pinned.name.clone(), table.clone());
        table.columns.truncate(width);
        table.columns.iter_mut().zip(pinned.column_ids()).for_each(|(column, (name, _))| column.name = name.to_owned());
        then.insert(pinned.name.clone(), table);
    }
    let written_out = transaction.write_out_views(&origin.definition, origin.dates).await?.text;
    let plan = |text: &str, tables: &BTreeMap<String, Table>| {
        let bound = Binder::new(tables, &origin.arguments)
            .at_time(transaction.began_at)
            .with_dates(origin.dates)
            .capture(&CreateCapture::parse(text)?)?;
        Result::<_>::Ok((algebra::prune(bound.query.plan).renumbered(&mut Fresh::default()), bound.query.fields))
    };
    Ok(plan(&origin.over_tables, &then)? == plan(&written_out, &today)?)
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
    if !has_its_views(transaction, origin).await? {
        return changed("a view that it reads has changed".into());
    }
    Ok(())
}
