//! Named scenarios. One is an entry in the catalog like a capture, and so as durable, but holds only its text, and
//! what the names in that meant.
//!
//! A scenario's own name is looked up each time it is used, so replacing a scenario changes those that are stacked on it. It is written
//! out before a statement is bound; nothing after that knows of names.

use exact::{Code, Dates, Error, Result};
use itertools::Itertools;
use language::{Class, Command, CreateCapture, CreateScenario, Declaration, Mention, Name, Statement, WhatIf};
use statement::{Call, Extent, Scope};
use tables::{
    Binding, Body, Calls, Describe, Entry, Kind, NamedScenario, PinnedTable, Publication, Reader, Settle, Transaction,
    Uses, WrittenOut, unknown,
};

use crate::build::in_definition;
use crate::commit::{Intent, Making, publish};
use crate::stored::Capture;

/// Scenarios that use each other twice over grow exponentially, and ones that use each other in a ring never end.
const USES_MAX: usize = 256;
const TEXT_BYTES_MAX: usize = 256 << 10;

/// How a session binds parts of a text that is to be stored.
pub type Trials<'t, 'a> = (&'t Describe<'a>, &'t Settle<'a>);

/// `CREATE SCENARIO`. `text` has its statements as they are to be kept.
pub async fn create(call: &Call, create: &CreateScenario, text: String, trials: Trials<'_, '_>) -> Result<()> {
    let name = &create.name.text;
    call.transaction.check_no_identity(Kind::Scenario, name).await?;
    call.transaction.check_no_schema(name).await?;
    let entries = call.transaction.entries().await?;
    let declarations: Vec<_> =
        entries.iter().filter_map(|entry| Some(&Capture::of(entry).ok()??.declaration)).collect();
    create.what_if.check_parameters(&declarations)?;
    let body = bind(call, &create.what_if, (text, call.dates), &[], trials).await?;
    // Only for its size, and for a ring. Its rights are those of whoever uses it.
    _ = write_out(&call.transaction, create.what_if.clone(), Some(create), Reader::nobody(call.dates)).await?;

    let entry = Entry::new(call.user.reference(), language::Table::of_fields(name, &[]), vec![], body);
    let intent = Intent::Create {
        or_replace: create.or_replace,
        annotations: Default::default(),
        from: Making::Statements,
        old: None,
    };
    publish(call, call.begin(Kind::Scenario, name).await?, vec![(Publication::of(entry), intent)]).await
}

/// `REFRESH SCENARIO`, which takes each of its names for what it means today.
pub async fn refresh(call: &Call, name: &Name, trials: Trials<'_, '_>) -> Result<()> {
    let old = call.transaction.find(&name.text).await?.ok_or_else(|| unknown(Kind::Scenario, name))?;
    call.user.check_may_remove(&old.entry, Kind::Scenario)?;
    let Body::Scenario(NamedScenario { text, dates, .. }) = &old.entry.body else { unreachable!("it is a scenario") };
    let rebinding = async {
        let Command::CreateScenario(create) = Statement::parse(&NamedScenario::statement(text))?.command else {
            unreachable!("the statement creates a scenario")
        };
        bind(call, &create.what_if, (create.text, *dates), old.entry.asked(), trials).await
    };
    let mut entry = Entry::clone(&old.entry);
    entry.body = rebinding.await.map_err(in_definition)?;
    let write = call.begin(Kind::Scenario, &name.text).await?;
    publish(call, write, vec![(Publication::of(entry), Intent::Revise { old: old.entry })]).await
}

/// The statements `what_if`, which have this text, with what their names mean now. One that nothing has keeps what it
/// meant `before`, if that still exists.
async fn bind(
    call: &Call,
    what_if: &WhatIf,
    (text, dates): (String, Dates),
    before: &[Binding],
    (describe, settle): Trials<'_, '_>,
) -> Result<Body> {
    let transaction = &call.transaction;
    let callees = settle(NamedScenario::statement(&text)).await?;
    let statement = callees.text();
    let text = NamedScenario::text_in(&statement).to_owned();
    let mut names = transaction.bind(&statement, &Mention::all_within(&statement)?).await?;
    for old in before {
        if transaction.find(&old.name).await?.is_none() && transaction.find_by_id(old.id, &old.name).await?.is_some() {
            names.retain(|binding| binding.name != old.name);
            names.push(old.clone());
        }
    }
    for table in what_if.steps().iter().filter_map(|step| step.table()).collect::<Vec<_>>() {
        let found = transaction.find(&table.text).await?;
        let is_another_kind = |id| found.is_some_and(|found| found.entry.id == id && found.entry.kind() != Kind::Table);
        if names.iter().find(|binding| binding.name == table.text).is_none_or(|binding| is_another_kind(binding.id)) {
            return Err(unknown(Kind::Table, table));
        }
    }
    let functions = callees.bindings().into_iter().map(|function| function.name).collect();
    let calls = Calls { makers: call.makers(&statement).await?, ..Calls::of(&statement, describe).await? };
    let calls = Some(callees.recorded_in(calls));
    Ok(Body::Scenario(NamedScenario { text, names, functions, calls, dates }))
}

/// The lines of `ALLOW` that these named scenarios need on the tables that a capture `reads`. The client is told them.
/// Those for the parameters of its `declaration` take the place of their old ones. What it has `pinned` is named as it was then.
pub(crate) async fn lines_needed(
    call: &Call,
    names: &[Name],
    (mut create, declaration): (CreateCapture, Declaration),
    reads: impl Fn(&Entry) -> bool,
    pinned: &[PinnedTable],
) -> Result<Vec<String>> {
    let (transaction, mut all) = (&call.transaction, vec![]);
    for name in names {
        let (mut lines, judge) = (vec![], call.judge());
        let reader = Reader { dates: call.dates, rights: Some(&judge), qualifier: None };
        let WrittenOut { text: what_if, uses } =
            written_out(transaction, WhatIf::default().after(name.clone()), reader).await?;
        call.rest_on(&judge.judge(&uses, Extent::Definitions, &|_| true).await?).await?;
        for step in what_if.steps() {
            let Some(target) = step.table() else {
                // Only a constant widens what the owner has written.
                if let Ok(Some((place, value))) = call.binder(&Scope::default()).setting(step, &declaration)
                    && let Some(line) = create.line_admitting(&declaration.parameters[place], &value)
                {
                    create = create.allowing(std::slice::from_ref(&line))?;
                    lines.push(line);
                }
                continue;
            };
            let (now, as_written) = match transaction.reference(&target.text).await? {
                Some(reference) if reference.namesake.as_deref().is_some_and(&reads) => {
                    return Err(reference.mismatch().at(name.position));
                }
                Some(reference) => (reference.table, Some(reference.as_stored)),
                None => (transaction.find(&target.text).await?.map(|found| found.entry), None),
            };
            let Some(now) = now.filter(|now| reads(now)) else { continue };
            let as_written = as_written.transpose().map_err(|error| error.at(name.position))?;
            let change = step.outline(as_written.as_ref().unwrap_or(&now.table)).expect("it changes a table");
            let table = named_as_in(pinned, &now);
            lines.push(Class::of(&table, change.action(), Some(&change.reads.into_iter().collect())).text);
        }
        call.notice(match lines.iter().unique().join("; ") {
            none if none.is_empty() => format!("scenario \"{}\" changes no table that the capture reads", name.text),
            lines => format!("scenario \"{}\" needs {lines}", name.text),
        });
        all.extend(lines);
    }
    Ok(all)
}

/// A table of today, with the names that it and its columns have among the `pinned`.
fn named_as_in(pinned: &[PinnedTable], now: &Entry) -> language::Table {
    let mut table = now.table.clone();
    if let Some(then) = pinned.iter().find(|then| then.id == now.id) {
        table.name.clone_from(&then.name);
        for (column, (name, id)) in table.columns.iter_mut().zip(now.column_ids()) {
            column.name = then.column_ids().find(|own| own.1 == id).map_or(name, |own| own.0).to_owned();
        }
    }
    table
}

/// The statements, with the named scenarios among them written out.
pub async fn written_out(transaction: &Transaction, what_if: WhatIf, reader: Reader<'_>) -> Result<WrittenOut<WhatIf>> {
    write_out(transaction, what_if, None, reader).await
}

async fn write_out(
    transaction: &Transaction,
    mut what_if: WhatIf,
    creating: Option<&CreateScenario>,
    reader: Reader<'_>,
) -> Result<WrittenOut<WhatIf>> {
    let (mut uses, mut count, mut bytes) = (Uses::default(), 0, creating.map_or(0, |create| create.text.len()));
    loop {
        if count > USES_MAX || bytes > TEXT_BYTES_MAX {
            let limit = format!("{USES_MAX} uses of a name, or {} KiB", TEXT_BYTES_MAX >> 10);
            return Err(Error::new(Code::LIMIT_EXCEEDED, format!("the named scenarios come to more than {limit}")));
        }
        let Some(name) = what_if.first_use() else {
            for place in what_if.calling_functions() {
                let step = &what_if.steps()[place];
                let written = Box::pin(transaction.write_out_asked(&step.in_statement(), reader)).await;
                let written = written.map_err(|error| Error { position: None, ..error })?;
                what_if = what_if.with_step_written_out(place, &uses.take_in(written).text)?;
            }
            return what_if.check_size().map(|()| WrittenOut { text: what_if, uses });
        };
        if creating.is_some_and(|create| create.name.text == name.text) {
            let message = format!("scenario \"{}\" would be stacked on itself", name.text);
            return Err(Error::new(Code::new(b"42P19"), message).at(name.position));
        }
        let found = transaction.find(&name.text).await?.ok_or_else(|| unknown(Kind::Scenario, name))?;
        found.entry.expect(Kind::Scenario).map_err(|error| error.at(name.position))?;
        if let Some(holder) =
            what_if.steps().iter().find(|step| std::ptr::eq(&step.target, name)).and_then(|it| it.named_scenario())
            && let Some(holder) =
                uses.iter().find(|it| it.entry.kind() == Kind::Scenario && it.entry.table.name == holder)
        {
            reader.check_maker(&found.entry, &holder.entry).await.map_err(|error| error.at(name.position))?;
        }
        transaction.note_read(&name.text);
        uses.add_scenario(found.entry.clone());
        let text = found.entry.scenario_text().expect("it is a scenario");
        (count, bytes) = (count + 1, bytes + text.len());
        let mut written = what_if.with_first_use_written_out(text, text)?;
        if written.steps().iter().any(|step| step.is_joined)
            || !transaction.is_as_written(&found.entry, reader.dates).await?
        {
            let resolved = Box::pin(transaction.write_out_scenario(&found.entry, reader)).await;
            let resolved = resolved.map_err(|error| Error { position: Some(name.position), ..error })?;
            written = what_if.with_first_use_written_out(text, &uses.take_in(resolved))?;
        }
        what_if = written;
    }
}
