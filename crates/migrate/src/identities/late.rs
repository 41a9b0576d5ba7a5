//! Entries whose manifests were lost when the others were migrated, and have turned up since.
//!
//! A table and its captures must give one column one id. Those that were migrated without each other went by the names alone, so the
//! late ones follow the ids that are given already. A column that cannot be told gets an id of its own, and so matches nothing.

use std::collections::BTreeSet;

use tables::{Entry, Id, PinnedTable};

use super::{Columns, Identities, hashed};

/// What there is beside the entries that are being converted.
#[derive(Default)]
pub(crate) struct Others {
    /// Those that were migrated without them, or made since.
    pub converted: Vec<Entry>,
    /// The names whose manifests are lost.
    pub lost: BTreeSet<String>,
}

impl Identities<'_> {
    /// The columns that a table had under these names in the version of this number.
    pub fn columns_then(&self, table: Id, number: u64, then: &language::Table) -> Columns {
        let names = Vec::from_iter(then.columns.iter().map(|column| column.name.as_str()));
        let mut columns = self.columns_by_history(table, number, &names);
        let origins = self.others.converted.iter().filter_map(Entry::origin);
        let pinned = Vec::from_iter(origins.flat_map(|origin| &origin.tables).filter(|it| it.id == table));
        if self.tables.contains_key(&table) {
            self.follow_captures(table, &pinned, &mut columns);
        } else if let Some(same) =
            pinned.iter().find(|it| it.number == number && it.column_ids().map(|it| it.0).eq(names.clone()))
        {
            columns.clone_from(&same.columns);
        } else if let Some(now) = self.others.converted.iter().find(|it| it.id == table) {
            // Its renames are no longer on record, so only places tell.
            let has_its_places = now.version().is_some_and(|version| version.restructured_in <= number);
            let mut ids = now.column_ids().map(|column| column.1).filter(|_| has_its_places);
            columns
                .iter_mut()
                .for_each(|(name, id)| *id = ids.next().unwrap_or_else(|| hashed("dropped", table, name)));
        }
        columns
    }

    /// Gives a late table's columns the ids that its `pinned` versions have for them, and for no other.
    fn follow_captures(&self, table: Id, pinned: &[&PinnedTable], columns: &mut Columns) {
        let mut claims = vec![];
        for version in pinned {
            let (names, given): (Vec<_>, Vec<_>) = version.column_ids().unzip();
            claims.extend(self.columns_by_history(table, version.number, &names).into_iter().map(|it| it.1).zip(given));
        }
        for (_, id) in columns {
            let mut wanted = claims.iter().filter(|(own, _)| own == id).map(|(_, given)| *given).chain([*id]);
            let free = wanted.find(|wanted| claims.iter().all(|(own, given)| own == id || given != wanted));
            *id = free.unwrap_or_else(|| hashed("late", *id, ""));
        }
    }
}
