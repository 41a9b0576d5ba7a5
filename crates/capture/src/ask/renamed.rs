//! Tables and columns that have been renamed since they were captured.
//!
//! A capture follows a table or a column through a rename, as a view does in PostgreSQL. It also goes on answering to the names that
//! it was made with, which named scenarios may have, as long as those have not come to mean something else:
//!
//! ```text
//! CREATE CAPTURE takings AS SELECT … FROM sales    UPDATE sales changes it
//! ALTER TABLE sales RENAME TO orders               UPDATE orders and UPDATE sales do
//! CREATE TABLE sales (…)                           only UPDATE orders does
//! DROP TABLE orders                                UPDATE sales does, since REFRESH would read that table
//! ```
//!
//! The names that a table had before it was captured hold in the same way, since a named scenario outlasts its captures.
//! But a named scenario that was made after a table had lost a name to another never means it by that name.
//!
//! A named scenario that has changed a capture goes on doing so, whatever becomes of the table: also after `CREATE TABLE sales`
//! if it says `sales`, and after `DROP TABLE orders` if it says `orders`.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{Declaration, Scenario, Step, Table, WhatIf, has_bare_word};
use statement::{Renamed, Scope};
use tables::{Entry, Found, PinnedTable, TableId, Transaction};

use crate::stored::Capture;

/// Ends the name of a captured column that has been dropped, if a rename has taken its own.
const DROPPED: &str = " (dropped)";

/// Notes in the scope what has been renamed of its captures' tables, for a statement that has these scenarios.
pub async fn follow_renames(scope: &mut Scope, transaction: &Transaction, scenarios: &[WhatIf]) -> Result<()> {
    for (name, found) in &scope.stored {
        let Some(capture) = Capture::of(&found.entry)? else { continue };
        match renamed(transaction, found, &capture.declaration, scenarios).await? {
            Some(renamed) => scope.renamed.insert(name.clone(), renamed),
            None => scope.renamed.remove(name),
        };
    }
    Ok(())
}

/// The capture's declaration, with its tables as statements name them now.
pub(super) fn declaration_now<'a>(scope: &'a Scope, found: &Found, capture: &'a Capture) -> &'a Declaration {
    scope.renamed.get(&found.entry.table.name).map_or(&capture.declaration, |renamed| &renamed.declaration)
}

/// The scenario's [outline](WhatIf::outline), with its tables and columns as the capture knows them.
pub(super) fn outline(scope: &Scope, found: &Found, capture: &Capture, what_if: &WhatIf) -> Scenario {
    let mut outline = what_if.outline(declaration_now(scope, found, capture));
    if let Some(renamed) = scope.renamed.get(&found.entry.table.name) {
        outline.changes.iter_mut().for_each(|change| change.table = renamed.captured_names[&change.table].clone());
    }
    outline
}

/// Fails if a rename has made the capture's definition mean other tables or columns, now that it reads `tables`.
pub(crate) async fn check_same_meaning(transaction: &Transaction, found: &Found, tables: &Scope) -> Result<()> {
    let (Some(origin), Some(capture)) = (found.entry.origin(), Capture::of(&found.entry)?) else { return Ok(()) };
    let taken = |kind: &str, then: &str, now: &str| {
        let message =
            format!("its {kind} \"{then}\" is now called \"{now}\", and only REFRESH CAPTURE may make it read another");
        Err(Error::new(Code::new(b"55000"), message))
    };
    let text = origin.over_tables.to_lowercase();
    for pinned in &origin.tables {
        let is_it = |entry: &Arc<Entry>| entry.version().is_some_and(|version| version.table == pinned.id);
        // A purged table has no pins by which to find its successor.
        let now = match tables.stored.values().map(|found| found.entry.clone()).find(is_it) {
            Some(read) if read.table.name == pinned.name || !tables.stored.contains_key(&pinned.name) => read,
            _ => match transaction.entries().await?.into_iter().find(is_it) {
                Some(now) if now.table.name != pinned.name => return taken("table", &pinned.name, &now.table.name),
                Some(_) => {
                    let message = format!(
                        "its views no longer read \"{}\", and only REFRESH CAPTURE may follow them",
                        pinned.name
                    );
                    return Err(Error::new(Code::new(b"55000"), message));
                }
                None => continue,
            },
        };
        let Some(captured) = capture.declaration.tables.get(&pinned.name) else { continue };
        for (old, new) in captured.columns.iter().map(|column| &column.name).zip(names_now(captured, pinned, &now)) {
            let has_column = |name: &str| now.table.columns.iter().any(|column| column.name == name);
            if *old != new && has_column(old) && has_column(&new) && text.contains(&old.to_lowercase()) {
                return taken("column", old, &new);
            }
            // A bare name may pass between this table and another, and NATURAL joins by names that it does not write.
            let is_shared = |name: &str| {
                let others = tables.stored.values().filter(|found| !is_it(&found.entry));
                let mut columns = others.flat_map(|found| &found.entry.table.columns);
                columns.any(|column| column.name == name)
                    && [name, "natural"].iter().any(|word| has_bare_word(&origin.definition, word))
            };
            if *old != new && has_column(&new) && (is_shared(old) || is_shared(&new)) {
                return taken("column", old, &new);
            }
        }
    }
    Ok(())
}

async fn renamed(
    transaction: &Transaction,
    found: &Found,
    declaration: &Declaration,
    scenarios: &[WhatIf],
) -> Result<Option<Renamed>> {
    let mut by_name_now: BTreeMap<String, Cow<Table>> = BTreeMap::new();
    let mut by_former_name = vec![];
    for pinned in found.entry.origin().iter().flat_map(|origin| &origin.tables) {
        let Some(captured) = declaration.tables.get(&pinned.name) else { continue };
        let Some(now) = transaction.successor(&found.entry.table.name, pinned).await? else {
            by_name_now.entry(pinned.name.clone()).or_insert(Cow::Borrowed(captured));
            for name in former_names_changed(transaction, pinned.id, &pinned.former_names, scenarios).await? {
                by_former_name.push((name.to_owned(), Cow::Borrowed(captured)));
            }
            for name in pinned.free_names.iter().filter(|name| **name != pinned.name) {
                if !steps_changing(name, scenarios).is_empty()
                    && transaction.find(name).await?.is_some()
                    && is_claimed(transaction, name, scenarios, |scenario| is_for(scenario, name, pinned)).await?
                {
                    by_former_name.push((name.clone(), Cow::Borrowed(captured)));
                }
            }
            for name in later_names(transaction, pinned, scenarios).await? {
                by_former_name.push((name, Cow::Borrowed(captured)));
            }
            continue;
        };
        let former_names = former_names(transaction, &now, scenarios).await?;
        let is_called = |name: &String| *name == now.table.name || *name == pinned.name || former_names.contains(name);
        let steps = scenarios.iter().flat_map(WhatIf::steps).filter(|step| {
            step.table().is_some_and(|table| is_called(&table.text)) || step.relations().iter().any(is_called)
        });
        let steps: Vec<_> = steps.collect();
        check_columns_are_as_meant(transaction, captured, pinned, &now, &steps).await?;
        let table = with_column_names(captured, pinned, &now, &steps)?;
        if now.table.name != pinned.name && still_means(transaction, &pinned.name, pinned.id, scenarios).await? {
            by_name_now.insert(pinned.name.clone(), table.clone());
        }
        if now.table.name != pinned.name && transaction.find(&pinned.name).await?.is_some() {
            // An earlier version kept no former names, so no scenario knows that the table had lost this one.
            let is_noted = now.version().is_some_and(|version| version.former_names.contains(&pinned.name));
            if !is_noted && is_claimed(transaction, &pinned.name, scenarios, |scenario| !scenario.is_complete).await? {
                return Err(ambiguous(&pinned.name));
            }
            let had_it = |scenario: &Entry| match is_noted {
                true => !scenario.not_meant.contains(&(pinned.name.clone(), pinned.id)),
                false => is_for(scenario, &pinned.name, pinned) || scenario.meant.iter().all(|it| it.0 != pinned.name),
            };
            if is_claimed(transaction, &pinned.name, scenarios, had_it).await? {
                by_former_name.push((pinned.name.clone(), table.clone()));
            }
        }
        for name in former_names.iter().filter(|name| **name != pinned.name) {
            if !steps_changing(name, scenarios).is_empty()
                && transaction.find(name).await?.is_some()
                && is_claimed(transaction, name, scenarios, |scenario| is_for(scenario, name, pinned)).await?
            {
                by_former_name.push((name.clone(), table.clone()));
            }
        }
        for name in former_names_changed(transaction, pinned.id, &former_names, scenarios).await? {
            by_former_name.push((name.to_owned(), table.clone()));
        }
        by_name_now.insert(now.table.name.clone(), table);
    }
    by_former_name.retain(|(name, _)| !by_name_now.contains_key(name));
    for (name, table) in by_former_name {
        if by_name_now.insert(name.clone(), table).is_some() {
            return Err(ambiguous(&name));
        }
    }
    if by_name_now.iter().map(|(name, table)| (name, &**table)).eq(&declaration.tables) {
        return Ok(None);
    }
    check_tables_are_as_meant(transaction, found, &by_name_now, scenarios).await?;
    let captured_names = by_name_now.iter().map(|(name, table)| (name.clone(), table.name.clone())).collect();
    let tables = by_name_now.into_iter().map(|(name, table)| (name.clone(), Table { name, ..table.into_owned() }));
    Ok(Some(Renamed { declaration: Declaration { tables: tables.collect(), ..declaration.clone() }, captured_names }))
}

/// Whether a named scenario means this table by the name, and could change the capture by it.
fn is_for(scenario: &Entry, name: &String, pinned: &PinnedTable) -> bool {
    scenario.meant.contains(&(name.clone(), pinned.id))
        && (!pinned.former_names.contains(name) || pinned.free_names.contains(name))
}

/// Fails if a named scenario is for one of the capture's tables, and its name for that has passed to another of them.
async fn check_tables_are_as_meant(
    transaction: &Transaction,
    capture: &Found,
    tables: &BTreeMap<String, Cow<'_, Table>>,
    scenarios: &[WhatIf],
) -> Result<()> {
    let pinned = capture.entry.origin().map_or(&[][..], |origin| &origin.tables);
    for (name, table) in tables {
        for scenario in steps_changing(name, scenarios).into_iter().filter_map(|step| step.named_scenario()) {
            let Some(found) = transaction.find(scenario).await? else { continue };
            if pinned.iter().any(|other| other.name != table.name && is_for(&found.entry, name, other)) {
                return Err(ambiguous(name));
            }
        }
    }
    Ok(())
}

/// Fails if a named scenario has a name that one captured column has taken from another since the scenario was made.
async fn check_columns_are_as_meant(
    transaction: &Transaction,
    captured: &Table,
    pinned: &PinnedTable,
    now: &Entry,
    steps: &[&Arc<Step>],
) -> Result<()> {
    let renames = &now.version().expect("it is a table").renames;
    if renames.is_empty() {
        return Ok(());
    }
    let names_now = names_now(captured, pinned, now);
    let names = captured.columns.iter().map(|column| &column.name).zip(&names_now);
    for (name, _) in names.filter(|(old, new)| old != new && names_now.contains(old)) {
        let Some(taken) = renames.iter().rfind(|rename| rename.to == *name) else { continue };
        for step in steps.iter().filter(|step| step.has_word(name)) {
            let Some(scenario) = step.named_scenario() else { continue };
            let Some(Found { entry, .. }) = transaction.find(scenario).await? else { continue };
            let has_rename = |(table, number): &(TableId, u64)| *table == pinned.id && *number >= taken.made_in;
            if !entry.is_complete || !entry.versions_seen.iter().any(has_rename) {
                let message = format!("column \"{name}\" of \"{}\" is another than it was", now.table.name);
                return Err(step.blame(
                    Error::new(Code::AMBIGUOUS_COLUMN, message)
                        .with_hint("Make the scenario again with the names of today, or refresh the capture."),
                ));
            }
        }
    }
    Ok(())
}

/// With those that it has forgotten and these named scenarios have not. A node of an earlier version keeps none.
async fn former_names(transaction: &Transaction, table: &Entry, scenarios: &[WhatIf]) -> Result<Vec<String>> {
    let version = table.version().expect("it is a table");
    let mut names = version.former_names.clone();
    let named = scenarios.iter().flat_map(WhatIf::steps).filter_map(|step| step.named_scenario());
    for scenario in named.collect::<BTreeSet<_>>() {
        let Some(found) = transaction.find(scenario).await? else { continue };
        for (name, meant) in &found.entry.meant {
            if *meant == version.table && *name != table.table.name && !names.contains(name) {
                names.push(name.clone());
            }
        }
    }
    Ok(names)
}

/// Those of a table's former names by which the scenarios change it.
async fn former_names_changed<'a>(
    transaction: &Transaction,
    table: TableId,
    former_names: &'a [String],
    scenarios: &[WhatIf],
) -> Result<Vec<&'a str>> {
    let mut names = vec![];
    for name in former_names {
        if !steps_changing(name, scenarios).is_empty() && still_means(transaction, name, table, scenarios).await? {
            names.push(name.as_str());
        }
    }
    Ok(names)
}

/// Whether a name that this table has lost still stands for it in these scenarios.
async fn still_means(transaction: &Transaction, name: &str, table: TableId, scenarios: &[WhatIf]) -> Result<bool> {
    if transaction.find(name).await?.is_some() {
        return Ok(false);
    }
    let (mut means_it, mut means_another) = (false, false);
    for step in steps_changing(name, scenarios) {
        if let Some(scenario) = step.named_scenario()
            && let Some(found) = transaction.find(scenario).await?
            && found.entry.not_meant.contains(&(name.to_owned(), table))
        {
            means_another = true;
        } else {
            means_it = true;
        }
    }
    if means_it && means_another { Err(ambiguous(name)) } else { Ok(!means_another) }
}

/// The names that a table got after it was captured and before it was dropped, by which named scenarios change it.
async fn later_names(transaction: &Transaction, pinned: &PinnedTable, scenarios: &[WhatIf]) -> Result<Vec<String>> {
    let steps = scenarios.iter().flat_map(WhatIf::steps).filter(|step| step.is_from_named_scenario());
    let changed: BTreeSet<_> = steps.filter_map(|step| Some(&step.table()?.text)).collect();
    let mut names = vec![];
    for name in changed.into_iter().filter(|name| **name != pinned.name && !pinned.former_names.contains(name)) {
        let is_for_it = |scenario: &Entry| scenario.meant.contains(&(name.clone(), pinned.id));
        if is_claimed(transaction, name, scenarios, is_for_it).await? {
            names.push(name.clone());
        }
    }
    Ok(names)
}

/// Whether a named scenario that `claims` a name for a captured table changes that. The name then stands for that table
/// in all statements, so it fails if another of them uses it.
async fn is_claimed(
    transaction: &Transaction,
    name: &str,
    scenarios: &[WhatIf],
    claims: impl Fn(&Entry) -> bool,
) -> Result<bool> {
    let (mut is_claimed, mut has_rival) = (false, false);
    for step in scenarios.iter().flat_map(WhatIf::steps) {
        let changes_it = step.table().is_some_and(|table| table.text == name);
        if !changes_it && !step.relations().contains(name) {
            continue;
        }
        match step.named_scenario() {
            Some(scenario) if transaction.find(scenario).await?.is_some_and(|found| claims(&found.entry)) => {
                is_claimed |= changes_it;
            }
            _ => has_rival = true,
        }
    }
    if is_claimed && has_rival { Err(ambiguous(name)) } else { Ok(is_claimed) }
}

fn steps_changing<'a>(name: &str, scenarios: &'a [WhatIf]) -> Vec<&'a Arc<Step>> {
    let steps = scenarios.iter().flat_map(WhatIf::steps);
    steps.filter(|step| step.table().is_some_and(|table| table.text == name)).collect()
}

fn ambiguous(name: &str) -> Error {
    let message = format!("the scenario changes \"{name}\", which several tables have been called");
    Error::new(Code::new(b"42P09"), message).with_hint("Use the names of today, also in named scenarios.")
}

/// Fails if the scenario has an old name for a table among `read`. Only captures know those, so it would be passed over.
pub(super) async fn check_current_names(
    scope: &Scope,
    transaction: &Transaction,
    read: &BTreeSet<String>,
    what_if: &WhatIf,
) -> Result<()> {
    for (name, found) in read.iter().filter_map(|name| scope.stored.get_key_value(name)) {
        check_older_scenarios(scope, transaction, found, what_if).await?;
        let Some(version) = found.entry.version() else { continue };
        let scenarios = slice::from_ref(what_if);
        let former_names = former_names(transaction, &found.entry, scenarios).await?;
        if let Some(former) = former_names_changed(transaction, version.table, &former_names, scenarios).await?.first()
        {
            let message = format!("the scenario changes \"{former}\", which is now called \"{name}\"");
            return Err(Error::new(Code::UNKNOWN_RELATION, message)
                .with_hint("Use the new name, also in named scenarios. Only captures answer to the old one."));
        }
    }
    Ok(())
}

/// Fails if a named scenario of an earlier version changes a table by a name that may have been one of those that are
/// `read`. That version kept no former names, so a table that it renamed cannot be told from one that is dropped.
async fn check_older_scenarios(scope: &Scope, transaction: &Transaction, read: &Found, what_if: &WhatIf) -> Result<()> {
    let capture = Capture::of(&read.entry)?;
    for step in what_if.steps() {
        let Some((scenario, name)) = step.named_scenario().zip(step.table().map(|table| &table.text)) else { continue };
        if scope.stored.contains_key(name)
            || capture.is_some_and(|capture| step.is_known_to(declaration_now(scope, read, capture)))
            || transaction.find(scenario).await?.is_none_or(|found| found.entry.is_complete)
            || transaction.find(name).await?.is_some()
        {
            continue;
        }
        let entries = transaction.entries().await?;
        let versions = entries.iter().filter_map(|entry| entry.version());
        let pinned = || entries.iter().filter_map(|entry| entry.origin()).flat_map(|origin| &origin.tables);
        let mut former_names = versions.map(|it| &it.former_names).chain(pinned().map(|it| &it.former_names));
        if former_names.any(|names| names.contains(name)) {
            continue;
        }
        // A capture that was made while the table had the name tells which it is.
        let called_so: Vec<_> = pinned().filter(|table| table.name == *name).map(|table| table.id).collect();
        let captured = read.entry.origin().into_iter().flat_map(|origin| &origin.tables).map(|table| table.id);
        let mut tables = captured.chain(read.entry.version().map(|version| version.table));
        if tables.any(|table| called_so.is_empty() || called_so.contains(&table)) {
            let message = format!("\"{name}\" has been dropped, or renamed by an earlier version");
            return Err(step.blame(Error::new(Code::UNKNOWN_RELATION, message).with_hint(
                "Make the scenario again, with the table's new name or without that statement. whatif.scenarios has its text.",
            )));
        }
    }
    Ok(())
}

/// The captured table, with its columns as these statements, which change or read it, may name them.
fn with_column_names<'a>(
    captured: &'a Table,
    pinned: &PinnedTable,
    now: &Entry,
    steps: &[&Arc<Step>],
) -> Result<Cow<'a, Table>> {
    let is_written = |name: &str| steps.iter().any(|step| step.has_word(name));
    let names_now = names_now(captured, pinned, now);
    let mut table = Cow::Borrowed(captured);
    for (place, (old, new)) in captured.columns.iter().map(|column| &column.name).zip(&names_now).enumerate() {
        let is_taken = old != new && names_now.contains(old);
        if is_taken && new.ends_with(DROPPED) && is_written(old) {
            let message =
                format!("column \"{old}\" of \"{}\" is another than it was when it was captured", now.table.name);
            return Err(Error::new(Code::AMBIGUOUS_COLUMN, message)
                .with_hint("REFRESH CAPTURE makes it read the one of today."));
        }
        // A column that has got the name, and that the capture lacks, is what a refresh would read in its place.
        let keeps_old_name = || !is_taken && (is_written(old) || !is_written(new));
        if old != new && !keeps_old_name() {
            table.to_mut().columns[place].name.clone_from(new);
        }
    }
    Ok(table)
}

/// What each captured column is called now. One that has been dropped keeps its name, unless a rename has taken that.
fn names_now(captured: &Table, pinned: &PinnedTable, now: &Entry) -> Vec<String> {
    let version = now.version().expect("it is a table");
    // Version 0.2 has noted no renames, and places tell as much for as long as they hold.
    if version.restructured_in <= pinned.number {
        return now.table.columns.iter().take(captured.columns.len()).map(|column| column.name.clone()).collect();
    }
    let mut names: Vec<_> = captured.columns.iter().map(|column| column.name.clone()).collect();
    for rename in version.renames.iter().filter(|rename| rename.made_in > pinned.number) {
        for name in &mut names {
            if *name == rename.from {
                name.clone_from(&rename.to);
            } else if *name == rename.to {
                name.push_str(DROPPED);
            }
        }
    }
    names
}
