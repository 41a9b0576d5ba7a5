//! Making a capture again from its own definition: on today's tables, or on its own versions with more classes.
//!
//! Either is one commit, like any capture's, so until then the capture answers as before.

use dataflow::statistics;
use exact::{Code, Dates, Error, Result};
use language::{
    AlterCapture, Command, CreateCapture, Definition, Mention, Name, Parameter, Statement, identifiers, without_seals,
};
use provenance::Size;
use statement::{Call, Extent, Judge, Scope, User};
use tables::{Entry, Found, Kind, Origin, Reader, Uses, WrittenOut};

use super::artefacts::subject;
use super::own_tables::{OwnTables, dropped};
use super::{Made, Previous, bind, leave_out, make, now, prepare, try_query, without_other_overloads};
use crate::commit::{Intent, answering_for, as_its_owners};
use crate::meaning::has_its_views;
use crate::stored::{Capture, binder_of};

/// Why a capture is refreshed.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    /// `REFRESH CAPTURE`, which takes each name for what it means today.
    Asked,
    /// `PURGE TABLE`, which must not turn the capture to other tables or columns.
    Purge,
    /// `REFRESH EVERY`, which must not either.
    Schedule,
}

/// Refreshes all the captures from one snapshot, in one commit.
pub async fn refresh(call: &Call, scope: &Scope, names: &[Name], occasion: Occasion) -> Result<()> {
    let (mut olds, mut all) = (Vec::<&Found>::new(), vec![]);
    for name in names {
        let (old, origin) = own_capture(call, scope, name)?;
        if olds.iter().any(|earlier| earlier.is(old)) {
            continue;
        }
        let (create, tables) = match occasion {
            Occasion::Asked => by_names(call, &old.entry, origin).await,
            Occasion::Purge if origin.upkeep.is_clone() => {
                Err(Error::new(Code::new(b"55000"), "it is a clone, which only REFRESH CAPTURE may change"))
            }
            Occasion::Purge | Occasion::Schedule => by_ids(call, origin).await,
        }
        .map_err(in_definition)?;
        let definition = origin.definition.clone();
        let intent = Intent::Refresh { old: old.entry.clone(), occasion };
        let made = Made { intent, at: now(call), definition };
        let mut bound = prepare(with_arguments(call, origin), tables, create, made).await.map_err(in_definition)?;
        if occasion == Occasion::Asked && call.dates.is_day_first() && bound.definition.query.plan.reads_month_first() {
            let Definition { query, declaration, .. } = &bound.definition;
            let checked =
                Box::pin(try_query(call, &bound.scope, query.plan.clone().for_reader(call.dates), declaration)).await;
            checked.err().filter(Dates::is_refusal).map_or(Ok(()), Err)?;
        }
        // Masked terms stay on the disks.
        if occasion != Occasion::Purge {
            bound.previous = Some(Previous::of(call, old, &bound.scope).await?);
        }
        all.push(bound);
        olds.push(old);
    }
    make(call, all).await.map_err(in_definition)
}

/// The capture's definition over the views and tables that have its names today, and those tables.
async fn by_names(call: &Call, capture: &Entry, origin: &Origin) -> Result<(CreateCapture, Scope)> {
    let mut askers = answering_for(call, capture).await?;
    askers.insert(0, User::clone(&call.user));
    let judge = Judge { askers: &askers, ..call.judge() };
    let reader = Reader { dates: origin.dates, rights: Some(&judge), qualifier: None };
    let WrittenOut { text: written, uses } = call.transaction.write_out(&origin.definition, reader).await?;
    // Scenarios can change all that a capture reads, so no view lends. The tables are judged with the commit's other terms.
    let allowed = judge.judge(&uses, Extent::Definitions, &|_| true).await;
    call.rest_on(&allowed.map_err(|error| as_its_owners(error, &capture.owner.name))?).await?;
    let create = CreateCapture::parse(&written.text)?;
    let mut tables = Scope::default();
    tables.add(&call.transaction, create.relations()).await?;
    let (create, tables) =
        without_other_overloads(binder_of(origin, &tables), &create, &tables).unwrap_or((create, tables));
    check_classes_still_matter(origin, &create)?;
    debug_assert!(has_a_use_for_each_relation(origin, &create, &tables, &uses), "a relation is read without a use");
    Ok((create, tables))
}

/// Whether each relation and function that the binder takes is one that the definition has itself, or has been noted as a use.
fn has_a_use_for_each_relation(origin: &Origin, create: &CreateCapture, tables: &Scope, uses: &Uses) -> bool {
    let (Ok(report), Ok(written)) =
        (binder_of(origin, tables).report(create), CreateCapture::parse(&origin.definition))
    else {
        return true;
    };
    let named = written.relations();
    uses.account_for(&report, |name| named.contains(name))
        || language::without_definitions(origin.definition.clone()) != origin.definition
}

/// A view follows a table that is put aside, and a class goes to what takes its name. Its scenarios would change nothing.
fn check_classes_still_matter(origin: &Origin, create: &CreateCapture) -> Result<()> {
    let (named, now) = (create.relations(), Mention::all_in(&create.definition())?);
    let is_read_now = |name: &String| now.iter().any(|mention| mention.is_read() && mention.name == *name);
    let mut read_then = Mention::all_in(&origin.over_tables)?.into_iter().filter(Mention::is_read).map(|it| it.name);
    let Some(name) = read_then.find(|name| named.contains(name) && !is_read_now(name)) else { return Ok(()) };
    let message =
        format!("the capture allows changes to \"{name}\", and its views do not read the table that has this name now");
    Err(Error::new(Code::new(b"42P09"), message).with_hint(
        "CREATE OR REPLACE VIEW turns a view to it. CREATE OR REPLACE CAPTURE gives the capture other classes.",
    ))
}

/// The query that the capture has, and today's rows of the same tables under the names that it has for them.
async fn by_ids(call: &Call, origin: &Origin) -> Result<(CreateCapture, Scope)> {
    let tables = OwnTables::of(&call.transaction, origin).await?;
    check_has_its_seals(origin, || tables.report(origin))?;
    check_views_still_fit(call, origin, &tables.scope).await?;
    let create = CreateCapture::parse(&tables.narrowed(&origin.over_tables)?)?;
    // Only the binder can tell whether the result needs a lost column. One that the text names is the likeliest.
    let written = identifiers(&origin.over_tables);
    let lost = tables.lost.into_iter().min_by_key(|(_, column)| !written.contains(column));
    match lost.filter(|_| bind(&with_arguments(call, origin), &tables.scope, &create, &now(call)).is_err()) {
        Some((table, column)) => Err(dropped(format!("column \"{column}\" of \"{table}\""))),
        None => Ok((create, tables.scope)),
    }
}

/// A text of 0.6 has no seals, so an outer column may stand in for a view's row. To bind it again would lift the doubt and keep the mistake.
fn check_has_its_seals(origin: &Origin, report: impl FnOnce() -> Result<language::Report>) -> Result<()> {
    if origin.doubt.is_some() && origin.over_tables != origin.definition && report().is_ok_and(|it| it.has_hidden_row) {
        let message = "an earlier version may have misread its views, which only REFRESH CAPTURE reads anew";
        return Err(Error::new(Code::new(b"55000"), message));
    }
    Ok(())
}

/// To convert a column's values, the views over it and the functions that are given it are made again, and may make up for that.
/// Their old definitions would not.
async fn check_views_still_fit(call: &Call, origin: &Origin, tables: &Scope) -> Result<()> {
    let words = |text: &str| without_seals(text).replace(&format!("{}, ", language::ranks(&[])), "");
    // In the same words they make up for nothing, though a `*` may have taken a new column.
    let has_its_words = async || {
        let today = call.transaction.write_out(&origin.definition, Reader::nobody(origin.dates)).await;
        today.is_ok_and(|today| words(&today.text.text) == words(&origin.over_tables))
    };
    for pinned in &origin.tables {
        if tables.stored[&pinned.name].entry.version().is_some_and(|now| now.restructured_in > pinned.number)
            && !has_its_views(&call.transaction, origin).await?
            && !has_its_words().await
        {
            let message = format!(
                "\"{}\" has been restructured under other views or functions, which only REFRESH CAPTURE may follow",
                pinned.name
            );
            return Err(Error::new(Code::new(b"55000"), message));
        }
    }
    Ok(())
}

/// `ALTER CAPTURE … ALLOW`, with its lines as the user gave them.
pub async fn alter(call: &Call, scope: &Scope, alter: &AlterCapture) -> Result<()> {
    let (old, origin) = own_capture(call, scope, &alter.name)?;
    let pinned = &Capture::named(scope, &alter.name)?.1.declaration.tables;
    check_has_its_seals(origin, || binder_of(origin, pinned).report(&CreateCapture::parse(&origin.over_tables)?))?;
    let written = &alter.lines[..];
    let alter = &AlterCapture { lines: new_lines_written_out(call, origin, written).await?, ..alter.clone() };
    let reads = |table: &Entry| origin.tables.iter().any(|own| own.id == table.id || own.name == table.table.name);
    check_names_are_as_captured(call, origin, alter).await?;
    let mut needed = vec![];
    if !alter.scenarios.is_empty() {
        let create = CreateCapture::parse(&origin.over_tables)?.allowing(&alter.lines)?;
        let tables = pinned_tables(call, old, origin, &create).await?;
        let so_far =
            bind(&with_arguments(call, origin), &tables, &create, &origin.captured_at).map_err(in_definition)?;
        needed =
            crate::scenarios::lines_needed(call, &alter.scenarios, (create, so_far.declaration), reads, &origin.tables)
                .await?;
    }
    let sent = &alter.lines[..];
    let alter = &AlterCapture { lines: [sent, &needed].concat(), ..alter.clone() };
    let mut create = CreateCapture::parse(&origin.over_tables)?.allowing(&alter.lines)?;
    let mut written = CreateCapture::parse(&origin.definition)?.allowing(&[written, &needed].concat())?;
    let mut tables = pinned_tables(call, old, origin, &create).await?;
    // Only the new lines are the session's.
    for line in sent.chunks(1).filter(|_| call.dates.is_day_first()) {
        let alone = CreateCapture::parse("CREATE CAPTURE c AS SELECT 1")?.allowing(line)?;
        if let Some(refusal) = bind(call, &tables, &alone, &origin.captured_at).err().filter(Dates::is_refusal) {
            return Err(in_definition(refusal));
        }
    }
    let altered = bind(&with_arguments(call, origin), &tables, &create, &origin.captured_at).map_err(in_definition)?;
    check_only_domains_change(Capture::named(scope, &alter.name)?.1.parameters(), &altered.declaration.parameters)?;
    let mut unread = create.unread_tables();
    unread.retain(|name| origin.tables.iter().all(|pinned| pinned.name != *name));
    leave_out(call, &unread, &mut tables, [&mut create, &mut written])?;
    let definition = written.definition();
    let made = Made { intent: Intent::Revise { old: old.entry.clone() }, at: origin.captured_at.clone(), definition };
    let bound = prepare(with_arguments(call, origin), tables, create, made).await.map_err(in_definition)?;
    make(call, vec![bound]).await.map_err(in_definition)
}

/// Those of the lines that the capture lacks, with their functions' definitions as the capture's own settings need them.
async fn new_lines_written_out(call: &Call, origin: &Origin, lines: &[String]) -> Result<Vec<String>> {
    let (definition, judge, mut new) = (CreateCapture::parse(&origin.definition)?, call.judge(), vec![]);
    let reader = Reader { dates: origin.dates, rights: Some(&judge), qualifier: None };
    for line in lines.iter().filter(|line| !definition.has_line(line)) {
        // The uses have been judged with the statement.
        let written = call.transaction.write_out(&format!("ALTER CAPTURE c ALLOW ({line})"), reader).await;
        let Command::AlterCapture(alter) = Statement::parse(&written.map_err(in_definition)?.text.text)?.command else {
            unreachable!("the command stays")
        };
        new.extend(alter.lines);
    }
    Ok(new)
}

/// The new lines are read with the old ones, in which a table has the name that it was captured by.
async fn check_names_are_as_captured(call: &Call, origin: &Origin, alter: &AlterCapture) -> Result<()> {
    let named = CreateCapture::parse("CREATE CAPTURE c AS SELECT 1")?.allowing(&alter.lines)?.relations();
    for pinned in &origin.tables {
        let Some(now) = call.transaction.find_by_id(pinned.id, &pinned.name).await? else { continue };
        let (now, then) = (&now.entry.table.name, &pinned.name);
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
fn check_only_domains_change(old: &[Parameter], new: &[Parameter]) -> Result<()> {
    for (old, new) in old.iter().zip(new) {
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
        let version = call.pinned(&old.entry, &table.name).await?;
        tables.stored.insert(table.name.clone(), table.named_as_captured(version, &Default::default()));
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
    Call { arguments: origin.arguments.clone(), dates: origin.dates, ..call.clone() }
}

/// A position in the stored definition means nothing in the client's statement.
pub(crate) fn in_definition(error: Error) -> Error {
    Error { position: None, ..error }
}
