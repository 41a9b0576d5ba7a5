//! Making a capture again from its own definition: on today's tables, or on its own versions with more classes.
//!
//! Either is one commit, like any capture's, so until then the capture answers as before.

use exact::{Error, Result};
use language::{AlterCapture, CreateCapture, Name};
use statement::{Call, Scope};
use tables::{CONFLICT, Found, Kind, Origin};

use super::{Made, make, now};

/// `REFRESH CAPTURE`
pub async fn refresh(call: &Call, scope: &Scope, name: &Name) -> Result<()> {
    let (old, origin) = own_capture(call, scope, name)?;
    let over_tables = call.transaction.write_out_views(&origin.definition).await.map_err(in_definition)?;
    let create = CreateCapture::parse(&over_tables.text)?;
    let mut tables = Scope::default();
    tables.add(&call.transaction, create.relations()).await?;
    let made = Made { by: old.entry.owner.clone(), at: now(call), definition: origin.definition.clone() };
    make(&with_arguments(call, origin), &tables, &create, made, |current| is_still(old, current))
        .await
        .map_err(in_definition)
}

/// `ALTER CAPTURE … ALLOW`
pub async fn alter(call: &Call, scope: &Scope, alter: &AlterCapture) -> Result<()> {
    let (old, origin) = own_capture(call, scope, &alter.name)?;
    let create = CreateCapture::parse(&origin.over_tables)?.allowing(&alter.lines)?;
    let definition = CreateCapture::parse(&origin.definition)?.allowing(&alter.lines)?.definition();
    let mut tables = Scope::default();
    for table in &origin.tables {
        tables.stored.insert(table.name.clone(), call.transaction.pinned(&old.entry, &table.name).await?);
    }
    // A new class may name a table that the capture has not read.
    tables.add(&call.transaction, create.relations()).await?;
    let made = Made { by: old.entry.owner.clone(), at: origin.captured_at.clone(), definition };
    make(&with_arguments(call, origin), &tables, &create, made, |current| is_still(old, current))
        .await
        .map_err(in_definition)
}

fn own_capture<'a>(call: &Call, scope: &'a Scope, name: &Name) -> Result<(&'a Found, &'a Origin)> {
    let found = scope.get(Kind::Capture, name)?;
    call.user.check_may_remove(&found.entry, Kind::Capture)?;
    Ok((found, found.entry.origin().expect("it is a capture")))
}

fn with_arguments(call: &Call, origin: &Origin) -> Call {
    Call { arguments: origin.arguments.clone(), ..call.clone() }
}

fn is_still(old: &Found, current: Option<&Found>) -> Result<()> {
    if current.is_some_and(|current| current.is(old)) {
        return Ok(());
    }
    let message = format!("capture \"{}\" was refreshed, replaced or dropped meanwhile", old.entry.table.name);
    Err(Error::new(CONFLICT, message).with_hint("This statement changed nothing."))
}

/// A position in the stored definition means nothing in the client's statement.
fn in_definition(error: Error) -> Error {
    Error { position: None, ..error }
}
