//! Identities, and what the names in a stored text meant.
//!
//! Every entry and every column of a table has an [`Id`], which no rename changes. A view or a named scenario keeps its
//! text as written, and beside it a [`Binding`] for each relation that the text names:
//!
//! ```text
//! UPDATE plans SET rate = rate * 0.9        plans → 5f1c…  (plan_id → 77a0…, unused;  rate → c4d7…)
//! ```
//!
//! Renames and drops leave the bindings alone, and no history of names is kept. Whoever uses the text finds by the ids
//! what there is now (`write_out`).

use std::collections::BTreeMap;

use exact::Result;
use language::{HasColumn, Kind, Mention, columns_written};

use crate::entry::{Body, Entry, Found};
use crate::errors::UNREADABLE;
use crate::pins::is_pin;
use crate::records::{Binding, BoundColumn, Id};
use crate::transaction::Transaction;

impl Entry {
    /// Its columns' names and ids. Those of a view or a capture cannot be renamed, and have no other identity.
    pub fn column_ids(&self) -> impl Iterator<Item = (&str, Id)> {
        let ids = self.version().into_iter().flat_map(|version| &version.columns).copied();
        self.table.columns.iter().map(|column| column.name.as_str()).zip(ids.chain(std::iter::repeat(Id::UNKNOWN)))
    }

    /// The bindings of a named scenario, or of a view's questions.
    pub fn asked(&self) -> &[Binding] {
        match &self.body {
            Body::Scenario(scenario) => &scenario.names,
            Body::View(view) => &view.asked,
            _ => &[],
        }
    }
}

impl Binding {
    /// For a name in a text that has these `mentions`, which means the relation with this id and these columns.
    pub fn new<'a>(
        name: &str,
        id: Id,
        columns: impl IntoIterator<Item = (&'a str, Id)>,
        text: &str,
        mentions: &[Mention],
        has_column: HasColumn,
    ) -> Binding {
        let own = mentions.iter().filter(|mention| mention.name == name);
        let taken = own.map(|mention| mention.columns_taken).max().unwrap_or(0);
        let written = columns_written(text, mentions, name, has_column);
        let bound = |(place, (name, id)): (usize, (&str, Id))| BoundColumn {
            name: name.to_owned(),
            id,
            is_used: place < taken || written.contains(name),
            ty: None,
        };
        Binding { name: name.to_owned(), id, columns: columns.into_iter().enumerate().map(bound).collect() }
    }

    /// Whether these are just the columns that the relation had, under the same names.
    pub(crate) fn has_columns<'a>(&'a self, columns: impl Iterator<Item = (&'a str, Id)>) -> bool {
        self.columns.iter().map(|column| (column.name.as_str(), column.id)).eq(columns)
    }
}

impl Found {
    /// The entry with this id among these, which most likely still has this name.
    pub(crate) async fn with_id_among(names: &cluster::Names, id: Id, likely_name: &str) -> Result<Option<Found>> {
        if let Some(found) = Found::readable_among(names, likely_name).await?.filter(|found| found.entry.id == id) {
            return Ok(Some(found));
        }
        for name in Vec::from_iter(names.starting_with("").filter(|name| !is_pin(name))) {
            if let Some(found) = Found::readable_among(names, name).await?.filter(|found| found.entry.id == id) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}

impl Transaction {
    /// The entry with this id, which most likely still has this name. Absent if it has been dropped, or cannot be read.
    pub async fn find_by_id(&self, id: Id, likely_name: &str) -> Result<Option<Found>> {
        let is_it = |found: &Found| found.entry.id == id;
        if let Some(found) = self.find_readable(likely_name).await?.filter(is_it) {
            return Ok(Some(found));
        }
        let changed = self.state.lock().changes.values().flatten().find(|entry| entry.id == id).cloned();
        let entry = match changed.or_else(|| self.temporary.entries.lock().values().find(|it| it.id == id).cloned()) {
            Some(own) => Some(own),
            None => Found::with_id_among(&self.snapshot().await?, id, likely_name).await?.map(|found| found.entry),
        };
        let Some(entry) = entry else { return Ok(None) };
        Ok(self.find(&entry.table.name).await?.filter(is_it))
    }

    /// As [`Transaction::find`], but what is [`unreadable`](crate::unreadable) counts as absent.
    pub async fn find_readable(&self, name: &str) -> Result<Option<Found>> {
        self.find(name).await.or_else(|error| if error.code == UNREADABLE { Ok(None) } else { Err(error) })
    }

    /// What the name stands for, or else the capture that it has under a scenario, as `spring.takings` does.
    pub(crate) async fn relation_or_capture(&self, name: &str) -> Result<Option<Found>> {
        Ok(match (self.find(name).await?, name.split_once('.')) {
            (None, Some((schema, capture))) if schema != "whatif" => {
                self.find(capture).await?.filter(|found| found.entry.kind() == Kind::Capture)
            }
            (found, _) => found,
        })
    }

    /// What these mentions in a text mean now. In a scenario, a name that no table has means the one that a capture has by it.
    pub async fn bind(&self, text: &str, mentions: &[Mention]) -> Result<Vec<Binding>> {
        let mut meanings: BTreeMap<&str, _> = BTreeMap::new();
        for Mention { name, .. } in mentions {
            if meanings.contains_key(name.as_str()) {
                continue;
            }
            let found = self.relation_or_capture(name).await?.map(|found| found.entry);
            let mut in_scenario = mentions.iter().filter(|mention| mention.name == *name && mention.is_in_scenario);
            if in_scenario.any(|it| found.as_ref().is_none_or(|entry| !it.is_read() && entry.kind() != Kind::Table)) {
                let entries = self.entries().await?;
                let origins = entries.iter().filter_map(|entry| entry.origin());
                let known = origins.filter_map(|it| Some((it, it.tables.iter().find(|table| table.name == *name)?)));
                if let Some((_, table)) = known.max_by_key(|(origin, _)| origin.captured_at.digits()) {
                    meanings.insert(name, (table.id, table.columns.clone()));
                    continue;
                }
            }
            if let Some(entry) = found {
                meanings.insert(name, (entry.id, entry.column_ids().map(|(name, id)| (name.to_owned(), id)).collect()));
            }
        }
        let columns =
            |name: &str| meanings.get(name).into_iter().flat_map(|it| &it.1).map(|(name, id)| (name.as_str(), *id));
        let has_column = |name: &str, column: &str| columns(name).any(|it| it.0 == column);
        Ok(meanings
            .iter()
            .map(|(name, (id, _))| Binding::new(name, *id, columns(name), text, mentions, &has_column))
            .collect())
    }
}
