//! Named scenarios. One is an entry in the catalog like a capture, and so as durable, but holds only its text.
//!
//! A name is looked up each time it is used, so replacing a scenario changes those that are stacked on it. It is written
//! out before a statement is bound; nothing after that knows of names.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{CreateScenario, Name, WhatIf};
use statement::Call;
use tables::{Body, Entry, Found, Kind, TableId, Transaction, unknown};

use crate::stored::Capture;

/// Scenarios that use each other twice over grow exponentially, and ones that use each other in a ring never end.
const USES_MAX: usize = 256;
const TEXT_BYTES_MAX: usize = 256 << 10;

/// `CREATE SCENARIO`
pub async fn create(call: &Call, create: &CreateScenario) -> Result<()> {
    let name = &create.name.text;
    call.transaction.check_no_schema(name).await?;
    let entries = call.transaction.entries().await?;
    let declarations: Vec<_> =
        entries.iter().filter_map(|entry| Some(&Capture::of(entry).ok()??.declaration)).collect();
    create.what_if.check_parameters(&declarations)?;
    for table in create.what_if.steps().iter().filter_map(|step| step.table()) {
        let is_captured = declarations.iter().any(|declaration| declaration.tables.contains_key(&table.text));
        if !is_captured && !entries.iter().any(|entry| entry.kind() == Kind::Table && entry.table.name == table.text) {
            return Err(unknown(Kind::Table, table));
        }
    }
    write_out(&call.transaction, create.what_if.clone(), Some(create)).await?;

    let (owner, table) = (call.user.name.clone(), language::Table::of_fields(name, &[]));
    let mut entry = Entry::new(owner, table, vec![], Body::Scenario(create.text.clone()));
    let changed: BTreeSet<_> = create.what_if.steps().iter().filter_map(|step| Some(&step.table()?.text)).collect();
    entry.not_meant = not_meant(&entries, &changed);
    for table in &entries {
        let Some(version) = table.version() else { continue };
        let names = names_of(table, &entries);
        let meant = names.intersection(&changed).map(|name| ((*name).clone(), version.table));
        entry.meant.extend(meant.filter(|it| !entry.not_meant.contains(it)));
        if !version.renames.is_empty() {
            entry.versions_seen.push((version.table, version.number));
        }
    }
    let may_replace = |current: Option<&Found>| match current {
        Some(found) if !create.or_replace => Err(found.entry.already_exists()),
        Some(found) => call.user.check_may_remove(&found.entry, Kind::Scenario),
        None => Ok(()),
    };
    call.publish(call.begin(Kind::Scenario, name).await?, &entry, vec![], &[], may_replace).await
}

/// The tables that once had a name which the scenario has for another. It must not pass to them if that one is dropped.
fn not_meant(entries: &[Arc<Entry>], changed: &BTreeSet<&String>) -> Vec<(String, TableId)> {
    let versions = || entries.iter().filter_map(|entry| entry.version());
    let pinned = || entries.iter().filter_map(|entry| entry.origin()).flat_map(|origin| &origin.tables);
    let is_dropped = |table: TableId| versions().all(|version| version.table != table);
    let dropped = pinned().filter(|pinned| !pinned.former_names.is_empty() && is_dropped(pinned.id));
    let existing = versions().map(|version| (version.table, &version.former_names));
    let mut not_meant = vec![];
    for (table, former_names) in existing.chain(dropped.map(|pinned| (pinned.id, &pinned.former_names))) {
        for name in former_names.iter().filter(|name| changed.contains(name)) {
            let is_taken = entries.iter().any(|entry| entry.table.name == *name);
            if is_taken || !pinned().any(|pinned| pinned.name == *name && pinned.id == table) {
                not_meant.push((name.clone(), table));
            }
        }
    }
    not_meant
}

/// For a table that is about to be dropped. Its captures do not know the names that it got after they were made, so the
/// named scenarios that change it by those record that they mean it.
pub async fn note_drop(transaction: &Transaction, table: &Entry) -> Result<()> {
    let Some(version) = table.version().filter(|version| !version.former_names.is_empty()) else { return Ok(()) };
    let entries = transaction.entries().await?;
    let pinned = entries.iter().filter_map(|entry| entry.origin()).flat_map(|origin| &origin.tables);
    let pinned: Vec<_> = pinned.filter(|pinned| pinned.id == version.table).collect();
    let mut names = names_of(table, &entries);
    names.retain(|name| pinned.iter().any(|pinned| pinned.name != **name && !pinned.former_names.contains(name)));
    if names.is_empty() {
        return Ok(());
    }
    for scenario in &entries {
        let Some(text) = scenario.scenario_text() else { continue };
        let used = WhatIf::default().after(Name { text: scenario.table.name.clone(), position: 1 });
        // One that cannot be parsed changes nothing.
        let Ok(what_if) = used.with_first_use_written_out(text) else { continue };
        let changed: BTreeSet<_> = what_if.steps().iter().filter_map(|step| Some(&step.table()?.text)).collect();
        let mut meant: Vec<_> = names.intersection(&changed).map(|name| ((*name).clone(), version.table)).collect();
        meant.retain(|it| {
            !scenario.meant.contains(it) && (it.0 == table.table.name || !scenario.not_meant.contains(it))
        });
        if !meant.is_empty() {
            let mut scenario = Entry::clone(scenario);
            scenario.meant.append(&mut meant);
            transaction.put(scenario, vec![]);
        }
    }
    Ok(())
}

/// A table's name, and those of its former ones that nothing has now.
fn names_of<'a>(table: &'a Entry, entries: &[Arc<Entry>]) -> BTreeSet<&'a String> {
    let former_names = table.version().into_iter().flat_map(|version| &version.former_names);
    let free = former_names.filter(|name| entries.iter().all(|entry| entry.table.name != **name));
    free.chain([&table.table.name]).collect()
}

/// The statements, with the named scenarios among them written out.
pub async fn written_out(transaction: &Transaction, what_if: WhatIf) -> Result<WhatIf> {
    write_out(transaction, what_if, None).await
}

async fn write_out(
    transaction: &Transaction,
    mut what_if: WhatIf,
    creating: Option<&CreateScenario>,
) -> Result<WhatIf> {
    let (mut uses, mut bytes) = (0, creating.map_or(0, |create| create.text.len()));
    loop {
        if uses > USES_MAX || bytes > TEXT_BYTES_MAX {
            let limit = format!("{USES_MAX} uses of a name, or {} KiB", TEXT_BYTES_MAX >> 10);
            return Err(Error::new(Code::LIMIT_EXCEEDED, format!("the named scenarios come to more than {limit}")));
        }
        let Some(name) = what_if.first_use() else { return what_if.check_size().map(|()| what_if) };
        if creating.is_some_and(|create| create.name.text == name.text) {
            let message = format!("scenario \"{}\" would be stacked on itself", name.text);
            return Err(Error::new(Code::new(b"42P19"), message).at(name.position));
        }
        let found = transaction.find(&name.text).await?.ok_or_else(|| unknown(Kind::Scenario, name))?;
        found.entry.expect(Kind::Scenario).map_err(|error| error.at(name.position))?;
        transaction.note_read(&name.text);
        let text = found.entry.scenario_text().expect("it is a scenario");
        (uses, bytes) = (uses + 1, bytes + text.len());
        let mut written = what_if.with_first_use_written_out(text)?;
        if written.steps().iter().any(|step| step.is_joined) {
            let over_tables = over_tables(transaction, text).await;
            let over_tables = over_tables.map_err(|error| Error { position: Some(name.position), ..error })?;
            written = what_if.with_first_use_written_out(&over_tables)?;
        }
        what_if = written;
    }
}

/// A named scenario's statements, with the views that they read written out.
async fn over_tables(transaction: &Transaction, statements: &str) -> Result<String> {
    const HEAD: &str = "CREATE SCENARIO s AS ";
    Ok(transaction.write_out_views(&format!("{HEAD}{statements}")).await?.text.split_off(HEAD.len()))
}
