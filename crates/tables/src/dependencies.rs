//! What must hold between names: a relation's schema exists, a view's inputs are what it was made over, and no schema has
//! the name of a scenario.
//!
//! Statements see to that in their snapshot. Here it is checked again at the commit, from both ends: that what we depend on
//! is still there, and that nothing new depends on what we take away. The commit also *keeps* each name that it depends
//! on, so that of two commits at the same instant one is decided again, and sees the other.

use std::collections::BTreeSet;

use cluster::Names;
use exact::Result;
use language::Kind;

use crate::commit::conflict;
use crate::entry::{Entry, Found};
use crate::pins::is_pin;
use crate::schemas::schema_entry;
use crate::transaction::Changes;

/// A transaction's changes, between its snapshot and the names as they are now.
pub(crate) struct Dependencies<'a> {
    pub base: &'a Names,
    pub now: &'a Names,
    pub changes: &'a Changes,
}

impl Dependencies<'_> {
    /// Fails with `40001` if the changes would break a dependency. Gives the other names that they rely on.
    pub async fn check(&self) -> Result<BTreeSet<String>> {
        let mut relied_on = BTreeSet::new();
        for (name, ours) in self.changes {
            if let Some(ours) = ours {
                if !self.now.contains(name) {
                    relied_on.extend(room_for(ours, self.now, |name| self.changes.contains_key(name)).await?);
                }
                for input in ours.view().into_iter().flat_map(|view| &view.inputs) {
                    if let Some(Found { entry, .. }) = Found::with_id_among(self.base, input.id, &input.name).await? {
                        self.check_input(&entry.table.name).await?;
                        relied_on.insert(entry.table.name.clone());
                    }
                }
            }
            if self.may_strand_dependents(name, ours.as_deref()).await? {
                self.check_no_new_dependent(name).await?;
            }
        }
        relied_on.retain(|name| !self.changes.contains_key(name));
        Ok(relied_on)
    }

    /// A table may have other rows by now, and a capture may have been refreshed.
    async fn check_input(&self, name: &str) -> Result<()> {
        if self.base.agrees_on(name, self.now) {
            return Ok(());
        }
        match (Found::among(self.base, name).await?, Found::among(self.now, name).await?) {
            (Some(base), Some(now)) if base.entry.kind() != Kind::View && is_alike(&base.entry, &now.entry) => Ok(()),
            _ => Err(conflict(name, "replaced, restructured or dropped")),
        }
    }

    async fn may_strand_dependents(&self, name: &str, ours: Option<&Entry>) -> Result<bool> {
        let Some(ours) = ours.filter(|ours| ours.kind() == Kind::Table) else { return Ok(self.base.contains(name)) };
        Ok(Found::readable_among(self.base, name).await?.is_some_and(|base| !is_alike(&base.entry, ours)))
    }

    async fn check_no_new_dependent(&self, name: &str) -> Result<()> {
        let is_news = |other: &&str| !is_pin(other) && !self.base.agrees_on(other, self.now);
        let news: Vec<_> = self.now.starting_with("").filter(is_news).collect();
        let id = Found::readable_among(self.base, name).await?.map(|found| found.entry.id);
        for other in news.into_iter().filter(|other| !self.changes.contains_key(*other)) {
            let is_dependent = match name.ends_with('.') {
                true => other.starts_with(name),
                false => Found::readable_among(self.now, other)
                    .await?
                    .zip(id)
                    .is_some_and(|(found, id)| found.entry.reads(id)),
            };
            if is_dependent {
                return Err(conflict(other, &format!("made to depend on \"{}\"", name.trim_end_matches('.'))));
            }
        }
        Ok(())
    }
}

/// Fails unless a new entry can have its name. Gives the other name which that relies on, unless it `is_ours` to change.
pub(crate) async fn room_for(new: &Entry, now: &Names, is_ours: impl Fn(&str) -> bool) -> Result<Option<String>> {
    let name = &new.table.name;
    let other = match (new.kind(), name.split_once('.')) {
        (Kind::Scenario, _) => schema_entry(name),
        (Kind::Schema, Some((schema, _))) => schema.to_owned(),
        (_, Some((schema, _))) => schema_entry(schema),
        (_, None) => return Ok(None),
    };
    let has_room = match new.kind() {
        _ if is_ours(&other) => return Ok(None),
        Kind::Scenario => !now.contains(&other),
        Kind::Schema => {
            Found::readable_among(now, &other).await?.is_none_or(|found| found.entry.kind() != Kind::Scenario)
        }
        _ => now.contains(&other),
    };
    if has_room { Ok(Some(other)) } else { Err(conflict(other.trim_end_matches('.'), "created or dropped")) }
}

fn is_alike(one: &Entry, other: &Entry) -> bool {
    let structure = |entry: &Entry| entry.version().map(|version| version.restructured_in);
    one.id == other.id && structure(one) == structure(other)
}
