//! How a capture keeps the versions of its tables.
//!
//! A pin is a second name for a version's manifest, so the cluster repairs and keeps it like any other. The name holds
//! the table's id and the capture's name:
//!
//! ```text
//! calls                                   → version 9
//! revenue                                 → a capture, made from version 7
//! whatif.pins.5f1c09a2c4d7e6b3.revenue    → version 7
//! ```
//!
//! A capture's pins come and go in the commit that makes, replaces or drops it, and a table's go in the commit that drops
//! or purges the table. The capture's commit also names each table, so of two such commits the later knows of the earlier.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{Cluster, Names, Weight};
use exact::{Code, Error, Result};

use crate::entry::{Entry, Found};
use crate::errors::UNREADABLE;
use crate::matching::name_apart;
use crate::records::{Id, Origin, PinnedTable};
use crate::transaction::Transaction;

/// Nothing can be created in the schema `whatif`.
const PINS: &str = "whatif.pins.";

impl PinnedTable {
    /// Absent unless the entry is a table's.
    pub fn of(entry: &Entry) -> Option<PinnedTable> {
        let version = entry.version()?;
        Some(PinnedTable {
            name: entry.table.name.clone(),
            id: entry.id,
            number: version.number,
            in_lake: entry.lake_fingerprint(),
            columns: entry.column_ids().map(|(name, id)| (name.to_owned(), id)).collect(),
        })
    }

    /// As [`Entry::column_ids`].
    pub fn column_ids(&self) -> impl Iterator<Item = (&str, Id)> {
        self.columns.iter().map(|(name, id)| (name.as_str(), *id))
    }

    /// Whether the entry is that very version.
    pub fn is(&self, entry: &Entry) -> bool {
        self.is_with(entry, entry.lake_fingerprint())
    }

    /// The same, if an external table's lake has the snapshot with this fingerprint.
    pub fn is_with(&self, entry: &Entry, in_lake: Option<u64>) -> bool {
        (entry.id, in_lake) == (self.id, self.in_lake)
            && entry.version().is_some_and(|version| version.number == self.number)
    }

    /// Any version of the table, under the names that the capture has for it and for its columns. A later column keeps
    /// its own name, unless the capture could take that for another: it has it, or it is among the `written`.
    pub fn named_as_captured(&self, version: Found, written: &BTreeSet<String>) -> Found {
        let mut entry = Entry::clone(&version.entry).renamed(&self.name);
        for (column, (name, id)) in entry.table.columns.iter_mut().zip(version.entry.column_ids()) {
            if let Some((captured, _)) = self.columns.iter().find(|captured| captured.1 == id) {
                column.name.clone_from(captured);
            } else if written.contains(name) || self.columns.iter().any(|captured| captured.0 == name) {
                column.name = name_apart(name, id);
            }
        }
        Found { entry: Arc::new(entry), ..version }
    }

    /// Has the columns of its table as that is `today` also answer to the captured names that none has any more.
    pub fn add_former_names(&self, today: &mut Found) {
        let free = self.columns.iter().filter(|(name, _)| today.entry.column_ids().all(|now| now.0 != name));
        let places = free.filter_map(|(name, id)| Some((today.entry.column_ids().position(|now| now.1 == *id)?, name)));
        for (place, name) in Vec::from_iter(places) {
            let names = &mut Arc::make_mut(&mut today.entry).table.columns[place].former_names;
            names.extend((!names.contains(name)).then(|| name.clone()));
        }
    }
}

impl Transaction {
    /// The version of a table that a capture stands for, or `WI001` if that is gone. The table must be the capture's.
    /// Statements use `Call::pinned`, which checks that their user may read it.
    pub async fn pinned_unchecked(&self, capture: &Entry, table: &str) -> Result<Found> {
        let mut tables = capture.origin().into_iter().flat_map(|origin| &origin.tables);
        let table =
            tables.find(|pinned| pinned.name == table).ok_or_else(|| Error::internal(format!("{table} has no pin")))?;
        let capture = &capture.table.name;
        self.note_named(&table.name);
        let (lack, comfort) = match Found::among(&self.snapshot().await?, &pin_name(table.id, capture)).await? {
            Some(pin) if pin.entry.external().is_some_and(|it| it.may_be_misread) => ("may have been misread", ""),
            Some(pin) => return Ok(pin),
            None => ("is gone", "It still answers the scenarios that it declares. "),
        };
        let message = format!("the version of \"{}\" that capture \"{capture}\" was made from {lack}", table.name);
        Err(Error::new(Code::UNDECLARED, message)
            .with_hint(format!("{comfort}REFRESH CAPTURE makes it from the tables of today.")))
    }

    /// Whether some capture answers scenarios that were made for this table, which may have been dropped.
    pub async fn is_captured(&self, table: Id) -> Result<bool> {
        let has_it = |origin: &Origin| {
            origin.tables.iter().any(|own| own.id == table) || origin.superseded.iter().any(|old| old.1 == table)
        };
        Ok(self.entries().await?.iter().filter_map(|entry| entry.origin()).any(has_it))
    }

    /// The versions of a table that captures pin.
    pub async fn pinned_versions(&self, table: Id) -> Result<Vec<Found>> {
        let names = &self.snapshot().await?;
        let mut versions = vec![];
        for pin in pins_of_table(names, table) {
            versions.extend(Found::readable_among(names, &pin).await?);
        }
        Ok(versions)
    }

    /// Whether one of a capture's tables has been purged since it was made, so that it may hold rows that were to be erased.
    pub async fn is_unpurged(&self, origin: &Origin) -> Result<bool> {
        let names = self.snapshot().await?;
        for table in &origin.tables {
            let now = Found::with_id_among(&names, table.id, &table.name).await?;
            if now.is_some_and(|now| now.entry.table_version().purged_in > table.number) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether one of a capture's tables has changed since it was made. An external one has, unless
    /// [`Transaction::ask_lakes`] has shown otherwise. A rename changes nothing, unless `REFRESH CAPTURE`, which goes by the name, would find
    /// another table.
    pub async fn has_changed_tables(&self, origin: &Origin) -> Result<bool> {
        for table in origin.pinned() {
            let now = match self.find(&table.name).await {
                Ok(Some(found)) => Ok(Some(found)),
                _ => self.find_by_id(table.id, &table.name).await,
            };
            match now {
                Ok(Some(found)) if table.is_with(&found.entry, self.lake_fingerprint(table.id)) => {}
                Err(error) if error.code != UNREADABLE => return Err(error),
                _ => return Ok(true),
            }
        }
        Ok(false)
    }
}

/// Whether the name is one by which a capture keeps a version, which no client sees.
pub fn is_pin(name: &str) -> bool {
    name.starts_with(PINS)
}

/// A name in the catalog as an operator is told of it. No statement knows a pin, which goes with its capture.
pub fn spoken_name(name: &str) -> String {
    capture_of(name).map_or_else(|| name.into(), |capture| format!("{capture} (a table that it pins)"))
}

pub(crate) fn pin_name(table: Id, capture: &str) -> String {
    format!("{PINS}{:016x}.{capture}", table.0)
}

/// The name of the capture that a pin is for.
pub(crate) fn capture_of(pin: &str) -> Option<&str> {
    Some(pin.strip_prefix(PINS)?.split_once('.')?.1)
}

pub(crate) fn pins_of_table(names: &Names, table: Id) -> Vec<String> {
    names.starting_with(&pin_name(table, "")).map(str::to_owned).collect()
}

/// Fails unless the table can have these `new` pins. A `REVOKE`, `PURGE` or `DROP` changes all its pins in one commit, and must stay
/// possible. Analysts leave a quarter of the room, so that they keep no administrator from capturing the table.
pub(crate) fn check_room_for_pins(
    cluster: &Cluster,
    names: &Names,
    table: &Entry,
    new: &[String],
    may_fill: bool,
) -> Result<()> {
    let pins = pins_of_table(names, table.id);
    let all = pins.iter().chain(new).map(String::as_str);
    let spare = all.clone().step_by(3).filter(|_| !may_fill);
    if cluster.lots(all.chain(spare), |name| Weight::of_removal(name)).len() == 1 {
        return Ok(());
    }
    let message = format!("\"{}\" has {} captures, and can have no more", table.table.name, pins.len());
    Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Drop some. whatif.captures lists them."))
}

pub(crate) fn pins_of_capture(names: &Names, capture: &str) -> impl Iterator<Item = String> {
    names.starting_with(PINS).filter(move |pin| capture_of(pin) == Some(capture)).map(str::to_owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_is_told_of_a_pin_by_its_capture() {
        assert_eq!(spoken_name(&pin_name(Id(7), "sales.revenue")), "sales.revenue (a table that it pins)");
        assert_eq!(spoken_name("sales.calls"), "sales.calls");
    }
}
