//! Making a capture again from its own definition: on today's tables, or on its own versions with more classes.
//!
//! Either is one commit, like any capture's, so until then the capture answers as before.

use dataflow::statistics;
use exact::{Code, Error, Result};
use language::{AlterCapture, CreateCapture, Declaration, Name, Table};
use provenance::Size;
use statement::{Call, Scope};
use tables::{CONFLICT, Found, Kind, Origin};

use super::artefacts::subject;
use super::{Made, bind, make, now};
use crate::ask::renamed::check_same_meaning;
use crate::stored::Capture;

/// Why a capture is refreshed.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    /// `REFRESH CAPTURE`, which takes each name for what it means today.
    Asked,
    /// `PURGE TABLE`, which must not turn the capture to other tables or columns.
    Purge,
}

pub async fn refresh(call: &Call, scope: &Scope, name: &Name, occasion: Occasion) -> Result<()> {
    let (old, origin) = own_capture(call, scope, name)?;
    let (_, capture) = Capture::named(scope, name)?;
    // Its views may have been replaced or renamed since, which is no reason for a purge to change its query.
    let (over_tables, views) =
        match occasion == Occasion::Purge && has_tables_as_captured(call, origin, capture).await? {
            true => (origin.over_tables.clone(), origin.views.clone()),
            false => {
                let over_tables = call.transaction.write_out_views(&origin.definition).await.map_err(in_definition)?;
                (over_tables.text, call.transaction.queries_of_views(&origin.definition).await?)
            }
        };
    let create = CreateCapture::parse(&over_tables)?;
    let mut tables = Scope::default();
    tables.add(&call.transaction, create.relations()).await?;
    if occasion == Occasion::Purge {
        check_same_meaning(&call.transaction, old, &tables).await?;
        // A view that was made again may know more columns of its inputs.
        let is_same = |(now, then): (&String, &String)| now.starts_with(then);
        let are_same = match origin.over_tables == origin.definition {
            true => views_only_show_tables(call, origin).await?,
            false => views.len() == origin.views.len() && views.iter().zip(&origin.views).all(is_same),
        };
        if !are_same {
            let message =
                "its tables have been altered and its views may be others, which only REFRESH CAPTURE may follow";
            return Err(Error::new(Code::new(b"55000"), message));
        }
    }
    let made = Made {
        by: old.entry.owner.clone(),
        at: now(call),
        definition: origin.definition.clone(),
        views,
        keeps_names: occasion == Occasion::Purge,
    };
    make(&with_arguments(call, origin), &tables, &create, made, |current| is_still(old, current))
        .await
        .map_err(in_definition)
}

/// Whether each view that has taken a captured table's name is a plain `SELECT *` of that table.
async fn views_only_show_tables(call: &Call, origin: &Origin) -> Result<bool> {
    for pinned in &origin.tables {
        let found = call.transaction.find(&pinned.name).await?;
        let Some(view) = found.as_ref().and_then(|found| found.entry.view()) else { continue };
        let query = view.query.to_lowercase();
        let words: Vec<_> = query.split_whitespace().collect();
        let (["select", "*", "from", _] | ["table", _], [input]) = (&words[..], &view.inputs[..]) else {
            return Ok(false);
        };
        let read = call.transaction.find(&input.name).await?;
        if query.contains('(') || read.is_none_or(|read| read.entry.version().is_none_or(|it| it.table != pinned.id)) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether each of a capture's tables still has its name and its columns.
async fn has_tables_as_captured(call: &Call, origin: &Origin, capture: &Capture) -> Result<bool> {
    let names = |table: &Table| Vec::from_iter(table.columns.iter().map(|column| column.name.clone()));
    for pinned in &origin.tables {
        let Some(Found { entry, .. }) = call.transaction.find(&pinned.name).await? else { return Ok(false) };
        let is_it = entry.version().is_some_and(|now| {
            now.table == pinned.id
                && now.restructured_in <= pinned.number
                && now.renames.iter().all(|rename| rename.made_in <= pinned.number)
        });
        if !is_it || capture.declaration.tables.get(&pinned.name).is_some_and(|then| names(then) != names(&entry.table))
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// `ALTER CAPTURE … ALLOW`
pub async fn alter(call: &Call, scope: &Scope, alter: &AlterCapture) -> Result<()> {
    let (old, origin) = own_capture(call, scope, &alter.name)?;
    let create = CreateCapture::parse(&origin.over_tables)?.allowing(&alter.lines)?;
    let definition = CreateCapture::parse(&origin.definition)?.allowing(&alter.lines)?.definition();
    let tables = pinned_tables(call, old, origin, &create).await?;
    check_names_are_as_captured(call, old, origin, alter).await?;
    let altered = bind(&with_arguments(call, origin), &tables, &create, &origin.captured_at).map_err(in_definition)?;
    check_only_domains_change(&Capture::named(scope, &alter.name)?.1.declaration, &altered.declaration)?;
    let made = Made {
        by: old.entry.owner.clone(),
        at: origin.captured_at.clone(),
        definition,
        views: origin.views.clone(),
        keeps_names: true,
    };
    make(&with_arguments(call, origin), &tables, &create, made, |current| is_still(old, current))
        .await
        .map_err(in_definition)
}

/// The new lines are read with the old ones, in which a table has the name that it was captured by.
async fn check_names_are_as_captured(call: &Call, old: &Found, origin: &Origin, alter: &AlterCapture) -> Result<()> {
    let named = CreateCapture::parse("CREATE CAPTURE c AS SELECT 1")?.allowing(&alter.lines)?.relations();
    for pinned in &origin.tables {
        let Some(now) = call.transaction.successor(&old.entry.table.name, pinned).await? else { continue };
        let (now, then) = (&now.table.name, &pinned.name);
        if now != then && named.contains(now) {
            return Err(Error::unsupported(format_args!(
                "a new class on \"{now}\", which was captured as \"{then}\","
            ))
            .with_hint("Name it as it was captured, or make the capture again with CREATE OR REPLACE CAPTURE."));
        }
    }
    Ok(())
}

/// A parameter may be declared again for the sake of other values. With another type or default, answers would change.
fn check_only_domains_change(old: &Declaration, new: &Declaration) -> Result<()> {
    for (old, new) in old.parameters.iter().zip(&new.parameters) {
        if (old.ty, old.max_chars, &old.default) != (new.ty, new.max_chars, &new.default) {
            let message = format!("parameter ${} is declared already, with another type or default", old.name);
            return Err(Error::new(Code::new(b"42710"), message).with_hint("CREATE OR REPLACE CAPTURE changes those."));
        }
    }
    Ok(())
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
            subject(&call, &bind(&call, &scope, create, &origin.captured_at)?, &tables).likely_draft()?.size(),
        )
    };
    let (before, after) = (size(&before)?, size(&after)?);
    Ok((after.terms.saturating_sub(before.terms), after.bytes.saturating_sub(before.bytes)))
}

/// The versions that the capture pinned, and whatever else its new definition names.
async fn pinned_tables(call: &Call, old: &Found, origin: &Origin, create: &CreateCapture) -> Result<Scope> {
    let mut tables = Scope::default();
    for table in &origin.tables {
        tables.stored.insert(table.name.clone(), call.transaction.pinned(&old.entry, &table.name).await?);
    }
    // A new class may name a table that the capture has not read.
    tables.add(&call.transaction, create.relations()).await?;
    Ok(tables)
}

pub(super) fn own_capture<'a>(call: &Call, scope: &'a Scope, name: &Name) -> Result<(&'a Found, &'a Origin)> {
    let found = scope.get(Kind::Capture, name)?;
    call.user.check_may_remove(&found.entry, Kind::Capture)?;
    Ok((found, found.entry.origin().expect("it is a capture")))
}

fn with_arguments(call: &Call, origin: &Origin) -> Call {
    Call { arguments: origin.arguments.clone(), ..call.clone() }
}

pub(super) fn is_still(old: &Found, current: Option<&Found>) -> Result<()> {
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
