//! Making a capture again from its own definition: on today's tables, or on its own versions with more classes.
//!
//! Either is one commit, like any capture's, so until then the capture answers as before.

use std::collections::BTreeMap;
use std::sync::Arc;

use dataflow::statistics;
use exact::{Code, Error, Result};
use futures::FutureExt;
use language::{AlterCapture, CreateCapture, Name};
use provenance::Size;
use statement::{Call, Scope};
use tables::{CONFLICT, CaptureOrigin, Found, Kind, Relation};

use super::artefacts::subject;
use super::incremental::Previous;
use super::{Made, bind, make, now};

/// `REFRESH CAPTURE`
pub async fn refresh(call: &Call, scope: &Scope, name: &Name) -> Result<()> {
    let (old, origin) = own_capture(call, scope, name)?;
    let over_tables = call.transaction.write_out_views(&origin.definition).await.map_err(in_definition)?;
    let create = CreateCapture::parse(&over_tables.text)?;
    let mut tables = Scope::default();
    tables.add(&call.transaction, create.relations()).await?;
    call.check_owner_reads(&old.entry, &tables).await?;
    call.check_view_owners_read(CreateCapture::parse(&origin.definition)?.relations()).await?;
    let made = Made::again(old, now(call), origin.definition.clone());
    let previous = Previous { found: old, tables: remaining_pins(call, old).await? };
    make(&with_arguments(call, origin), &tables, &create, made, Some(previous), |current| is_still(old, current))
        .boxed()
        .await
        .map_err(in_definition)
}

/// `ALTER CAPTURE … ALLOW`
pub async fn alter(call: &Call, scope: &Scope, alter: &AlterCapture) -> Result<()> {
    let (old, origin) = own_capture(call, scope, &alter.name)?;
    let create = CreateCapture::parse(&origin.over_tables)?.allowing(&alter.lines)?;
    let definition = CreateCapture::parse(&origin.definition)?.allowing(&alter.lines)?.definition();
    let tables = pinned_tables(call, old, origin, &create).await?;
    call.check_owner_reads(&old.entry, &tables).await?;
    let made = Made::again(old, origin.captured_at.clone(), definition);
    make(&with_arguments(call, origin), &tables, &create, made, None, |current| is_still(old, current))
        .await
        .map_err(in_definition)
}

/// Makes a capture again, to give just the same answers, if some of its tables have only been placed by their keys again.
pub async fn follow_rekeyed(call: &Call, old: &Found) -> Result<()> {
    let origin = old.entry.origin().expect("it is a capture");
    let mut rekeyed = vec![];
    for table in &origin.tables {
        let now = call.transaction.find(&table.name).await?.filter(|now| table.was_rekeyed_as(&now.entry));
        rekeyed.extend(now.map(|now| (table.name.clone(), now)));
    }
    if rekeyed.is_empty() {
        return Ok(());
    }
    let create = CreateCapture::parse(&origin.over_tables)?;
    let mut tables = match pinned_tables(call, old, origin, &create).await {
        Err(error) if error.code == exact::Code::UNDECLARED => return Ok(()),
        tables => tables?,
    };
    tables.stored.extend(rekeyed);
    call.notice(format!("making capture \"{}\" again", old.entry.table.name));
    // No client has asked for it, so none may take its failure for that of their own statement.
    let made =
        Made { listed_as: Kind::Table, ..Made::again(old, origin.captured_at.clone(), origin.definition.clone()) };
    make(&with_arguments(call, origin), &tables, &create, made, None, |current| is_still(old, current))
        .await
        .map_err(in_definition)
}

/// An estimate of the terms and bytes that [`alter`] would add to a capture with this line.
pub(crate) async fn cost_of_allowing(call: &Call, old: &Found, line: &str) -> Result<(u64, u64)> {
    let origin = old.entry.origin().expect("it is a capture");
    let before = CreateCapture::parse(&origin.over_tables)?;
    let after = before.allowing(&[line.into()])?;
    let (scope, call) = (pinned_tables(call, old, origin, &after).await?, with_arguments(call, origin));
    let tables = statistics(&scope.inputs());
    let size = |create| {
        Result::<Size>::Ok(
            subject(&call, &scope, &bind(&call, &scope, create, &origin.captured_at)?, &tables).likely_draft()?.size(),
        )
    };
    let (before, after) = (size(&before)?, size(&after)?);
    Ok((after.terms.saturating_sub(before.terms), after.bytes.saturating_sub(before.bytes)))
}

/// The versions that the capture pinned, and whatever else its new definition names.
async fn pinned_tables(call: &Call, old: &Found, origin: &CaptureOrigin, create: &CreateCapture) -> Result<Scope> {
    let mut tables = Scope::default();
    for table in &origin.tables {
        tables.stored.insert(table.name.clone(), call.transaction.pinned(&old.entry, &table.name).await?);
    }
    // A new class may name a table that the capture has not read.
    tables.add(&call.transaction, create.relations()).await?;
    Ok(tables)
}

/// By name, the versions that a capture pinned and that are still there.
pub(super) async fn remaining_pins(call: &Call, capture: &Found) -> Result<BTreeMap<String, Found>> {
    let mut versions = BTreeMap::new();
    for table in &capture.entry.origin().expect("it is a capture").tables {
        match call.transaction.pinned(&capture.entry, &table.name).await {
            Ok(pinned) => _ = versions.insert(table.name.clone(), pinned),
            Err(error) if error.code == Code::UNDECLARED => {}
            Err(error) => return Err(error),
        }
    }
    Ok(versions)
}

fn own_capture<'a>(call: &Call, scope: &'a Scope, name: &Name) -> Result<(&'a Found, &'a CaptureOrigin)> {
    let found = scope.get(Kind::Capture, name)?;
    call.user.check_owns(&found.entry, Kind::Capture)?;
    Ok((found, found.entry.origin().expect("it is a capture")))
}

fn with_arguments(call: &Call, origin: &CaptureOrigin) -> Call {
    Call { arguments: origin.arguments.clone(), ..call.clone() }
}

pub(super) fn is_still(old: &Found, current: Option<&Found>) -> Result<()> {
    // Its manifest changes with its grants too.
    let made =
        |found: &Found| found.entry.origin().map(|origin| (origin.captured_at.clone(), origin.definition.clone()));
    let is_same = |(ours, theirs): (&Arc<Relation>, &Arc<Relation>)| {
        ours.files() == theirs.files() && ours.statistics.distribution == theirs.statistics.distribution
    };
    let has_same_terms = |current: &Found| current.entry.relations.iter().zip(&old.entry.relations).all(is_same);
    if current.is_some_and(|it| made(it) == made(old) && it.entry.owner == old.entry.owner && has_same_terms(it)) {
        return Ok(());
    }
    let message = format!("capture \"{}\" was refreshed, replaced or dropped meanwhile", old.entry.table.name);
    Err(Error::new(CONFLICT, message).with_hint("This statement changed nothing."))
}

/// A position in the stored definition means nothing in the client's statement.
fn in_definition(error: Error) -> Error {
    Error { position: None, ..error }
}
