//! A capture's tables under the names that a statement's scenarios have for them. [`CapturedTables`] has the rules.

use std::collections::{BTreeMap, BTreeSet};

use exact::{Code, Error, Result};
use language::{Declaration, Scenario, Shown, Step, Table, WhatIf, identifiers};
use statement::{Renamed, Scope};
use tables::{CapturedTables, Found, Id, Kind, TableMatch, Transaction};

use crate::stored::Capture;

/// Notes in the scope what the names in these scenarios mean to each of its captures.
pub async fn match_names(scope: &mut Scope, transaction: &Transaction, scenarios: &[WhatIf]) -> Result<()> {
    let steps: Vec<&Step> = scenarios.iter().flat_map(WhatIf::steps).map(|step| &**step).collect();
    for name in BTreeSet::from_iter(steps.iter().flat_map(|step| step.names())) {
        if !scope.references.contains_key(&name) {
            scope.references.extend(transaction.reference(&name).await?.map(|reference| (name, reference)));
        }
    }
    for (name, found) in &scope.stored {
        let Some(capture) = Capture::of(&found.entry)? else { continue };
        let tables = CapturedTables::of(transaction, &found.entry).await?;
        if !tables.are_as_captured() || !scope.references.is_empty() {
            let renamed = Box::pin(renamed(scope, transaction, &tables, &capture.declaration, &steps)).await?;
            match renamed.declaration == capture.declaration && is_plain(&renamed) {
                true => scope.renamed.remove(name),
                false => scope.renamed.insert(name.clone(), renamed),
            };
        }
    }
    Ok(())
}

fn is_plain(renamed: &Renamed) -> bool {
    renamed.refusals.is_empty()
        && renamed.shown.is_empty()
        && renamed.captured_names.iter().all(|(name, captured)| name == captured)
}

async fn renamed(
    scope: &Scope,
    transaction: &Transaction,
    tables: &CapturedTables<'_>,
    declaration: &Declaration,
    steps: &[&Step],
) -> Result<Renamed> {
    let captured = |place: usize| &declaration.tables[tables.names(place).0];
    let naming = |name: &str| Vec::from_iter(steps.iter().copied().filter(|step| step.names().contains(name)));
    let mut matches = vec![];
    for name in tables.all_names() {
        let (holder, own) = (transaction.find_readable(name).await?.map(|found| found.entry), naming(name));
        let may_write = |column: &str| own.iter().any(|step| identifiers(&step.in_statement()).contains(column));
        let changes = || own.iter().filter(|step| step.table().is_some_and(|table| table.text == name));
        let matched = tables.typed(name, holder.as_deref()).and_then(|found| match found {
            TableMatch::Own(place, id) => {
                changes().try_for_each(|step| tables.check_places(place, holder.as_deref(), step.columns_taken()))?;
                let table = Table { name: name.into(), ..tables.name_as_typed(place, captured(place), may_write) };
                Ok(Some(Match {
                    place,
                    shown: tables.shown(place, &table, holder.as_deref()),
                    table,
                    meant: (!own.is_empty()).then_some((name, id)),
                }))
            }
            TableMatch::Namesake(place) => {
                // Whoever changes both tables can tell them apart, and whoever only reads one misses nothing. To read the
                // captured one shows nothing, since a view that was written out may have brought its name.
                let aware = steps.iter().filter(|step| step.table().map(|it| &*it.text) == tables.names(place).1);
                let is_aware = changes().all(|step| aware.clone().any(|other| step.is_written_with(other)));
                if is_aware { Ok(None) } else { Err(tables.namesake_error(place)) }
            }
            TableMatch::Other => Ok(None),
        });
        matches.extend(matched.transpose().map(|matched| (name, matched)));
    }
    for (name, reference) in &scope.references {
        let named = |place| {
            let meant = Some((reference.binding().name.as_str(), tables.id_meant(place, reference.binding())));
            let (table, shown) = tables.name_as_stored(place, captured(place), name, reference)?;
            Ok(Match { place, table, shown: Some(shown), meant })
        };
        matches.extend(tables.stored(reference).transpose().map(|place| (name.as_str(), place.and_then(named))));
    }

    let declaration = Declaration { tables: BTreeMap::new(), ..declaration.clone() };
    let mut renamed =
        Renamed { declaration, captured_names: BTreeMap::new(), shown: BTreeMap::new(), refusals: BTreeMap::new() };
    for (name, matched) in &matches {
        let name = (*name).to_owned();
        match matched {
            Ok(own) if matches.iter().flat_map(|(_, other)| other).any(|other| own.collides_with(other)) => {
                renamed.refusals.insert(name, tables.namesake_error(own.place));
            }
            Ok(Match { place, table, shown, .. }) => {
                renamed.shown.extend(shown.clone().map(|shown| (name.clone(), shown)));
                renamed.captured_names.insert(name.clone(), captured(*place).name.clone());
                renamed.declaration.tables.insert(name, table.clone());
            }
            Err(error) => _ = renamed.refusals.insert(name, error.clone()),
        }
    }
    Ok(renamed)
}

/// A name that stands for one of a capture's tables.
struct Match<'a> {
    place: usize,
    /// Under that name, and with its columns as the statements name them.
    table: Table,
    /// See [`Renamed::shown`].
    shown: Option<Vec<Shown>>,
    /// The name as it was written, and what it meant then. Absent if no statement has it.
    meant: Option<(&'a str, Id)>,
}

impl Match<'_> {
    /// Whether two tables that the statements tell apart would be taken for one.
    fn collides_with(&self, other: &Match) -> bool {
        self.place == other.place && self.meant.zip(other.meant).is_some_and(|(a, b)| a.0 != b.0 && a.1 != b.1)
    }
}

/// An error in a statement on a capture whose tables have been altered, with a hint if it is about a column's name.
pub(super) fn with_hint_at_renames(error: Error) -> Error {
    if error.code != Code::UNKNOWN_COLUMN || error.hint.is_some() {
        return error;
    }
    error
        .with_hint("If the column has been renamed, write its name of today. If it is new, send REFRESH CAPTURE first.")
}

/// The capture's declaration, with its tables as statements name them now.
pub(super) fn declaration_now<'a>(scope: &'a Scope, found: &Found, capture: &'a Capture) -> &'a Declaration {
    scope.renamed.get(&found.entry.table.name).map_or(&capture.declaration, |renamed| &renamed.declaration)
}

/// Whether a statement is for the capture, be it only to be refused.
pub(super) fn is_for(scope: &Scope, (found, capture): (&Found, &Capture), step: &Step) -> bool {
    let renamed = scope.renamed.get(&found.entry.table.name);
    step.is_known_to(declaration_now(scope, found, capture))
        || step.table().zip(renamed).is_some_and(|(table, renamed)| renamed.refusals.contains_key(&table.text))
}

/// The scenario's [outline](WhatIf::outline), with its tables and columns as the capture knows them.
pub(super) fn outline(scope: &Scope, found: &Found, capture: &Capture, what_if: &WhatIf) -> Scenario {
    let mut outline = what_if.outline(declaration_now(scope, found, capture));
    if let Some(renamed) = scope.renamed.get(&found.entry.table.name) {
        outline.changes.iter_mut().for_each(|change| change.table = renamed.captured_names[&change.table].clone());
    }
    outline
}

pub(super) fn pinned(capture: &Found) -> impl Iterator<Item = &tables::PinnedTable> {
    capture.entry.origin().into_iter().flat_map(|origin| &origin.tables)
}

/// Fails if a statement of the scenario would be passed over, though it may be meant for something that is `read`.
pub(super) async fn check_nothing_is_missed(
    scope: &Scope,
    transaction: &Transaction,
    read: &BTreeSet<String>,
    what_if: &WhatIf,
) -> Result<()> {
    let is_read = |table: &str| scope.stored.contains_key(table) && read.iter().any(|it| scope.name_now(it) == table);
    for step in what_if.steps() {
        let Some(name) = step.table().map(|table| &table.text) else { continue };
        if let Some(reference) = scope.references.get(name) {
            let is_for_a_capture = || {
                scope.renamed.values().any(|it| it.captured_names.contains_key(name) || it.refusals.contains_key(name))
            };
            let is_missed = match (&reference.table, &reference.namesake) {
                (_, Some(namesake)) if namesake.kind() == Kind::Table => is_read(&namesake.table.name),
                // A view has been written out, so nothing tells whether it is read.
                (table, Some(_)) => !is_for_a_capture() && !table.as_ref().is_some_and(|it| is_read(&it.table.name)),
                (Some(_), None) => false,
                (None, None) => !is_for_a_capture() && !transaction.is_captured(reference.binding().id).await?,
            };
            if is_missed {
                return Err(reference.mismatch().at(step.position));
            }
        }
        // A capture may take the name for a table that is also read as it is now, or by a later capture, by another name.
        for (capture, renamed) in &scope.renamed {
            let Some(captured) = renamed.captured_names.get(name) else { continue };
            let id = pinned(&scope.stored[capture]).find(|table| table.name == *captured).map(|table| table.id);
            let misses_a_capture = !scope.references.contains_key(name)
                && Capture::among(scope, read)?.into_iter().any(|(_, found, other)| {
                    pinned(found).any(|table| Some(table.id) == id) && !is_for(scope, (found, other), step)
                });
            let mut others =
                renamed.captured_names.iter().filter(|(other, same)| *same == captured && *other != captured);
            if let Some((now, _)) =
                others.find(|(other, _)| *other != scope.name_now(name) && (misses_a_capture || is_read(other)))
            {
                let message = format!("the scenario changes \"{captured}\", which is now called \"{now}\"");
                let hint = "Use the new name. Only captures answer to the old one.";
                return Err(step.blame(Error::new(Code::UNKNOWN_RELATION, message).with_hint(hint)));
            }
        }
    }
    Ok(())
}
