//! Committing a transaction: a three-way merge of its changes with those that committed since its snapshot.
//!
//! For each table there is the *base* that the snapshot had, *ours* that the transaction made of it, and *theirs* that
//! the name stands for now.
//!
//! | | they did nothing | they appended | they rewrote |
//! |---|---|---|---|
//! | **we appended** | theirs, and our new files | the same | the same |
//! | **we rewrote** | ours | ours, and their new rows | `40001` |
//!
//! That is snapshot isolation with a table as the unit of conflict, except that appends commute with everything but a
//! change of columns, and a load of the same new files (see `loaded`). Any other name must still stand for what it
//! stood for. A serializable transaction also needs whatever it read to be unchanged, so that it could as well have run
//! at the instant of its commit.

use std::collections::{BTreeSet, HashSet};
use std::sync::atomic::Ordering;

use async_trait::async_trait;
use cluster::{Change, Decision, Names, WriteId};
use exact::{Error, Result, Type};
use language::{Kind, is_temporary};

use crate::annotations::Annotations;
use crate::entry::{Entry, Found, begin};
use crate::errors::{CONFLICT, from_cluster, to_cluster};
use crate::file::File;
use crate::pins::{pins_of_capture, pins_of_table};
use crate::records::{PinnedTable, TableId, Version};
use crate::schemas::depend_on_schema;
use crate::transaction::{Changes, State, Transaction};
use crate::version::{NewFiles, Tail};

/// What a commit needs from the statement that asks for it.
#[async_trait]
pub trait Committing: Sync {
    /// Whether what the transaction read must be unchanged too.
    fn is_serializable(&self) -> bool;

    /// Stages a file with just the tail's rows. That is needed when they were merged with older ones.
    async fn cut(&self, write: WriteId, table: &Entry, tail: Tail) -> Result<NewFiles>;

    /// Called before each attempt to commit. It is the last chance to refuse.
    fn pass_point_of_no_return(&self) -> Result<()>;
}

impl Transaction {
    /// Makes all its changes at once, or none. Gives the names that it wrote to.
    pub async fn commit(&self, statement: &dyn Committing) -> Result<Vec<String>> {
        let mut state = std::mem::take(&mut *self.state.lock());
        let temporary = state.changes.extract_if(.., |name, _| is_temporary(name)).collect();
        state.read.retain(|name| !is_temporary(name));
        let written = self.commit_to_cluster(state, statement).await?;
        self.write.staged_bytes.store(0, Ordering::Relaxed);
        self.temporary.apply(temporary).await;
        Ok(written)
    }

    async fn commit_to_cluster(&self, state: State, statement: &dyn Committing) -> Result<Vec<String>> {
        let State { changes, mut staged, read, .. } = state;
        let Some(first) = changes.keys().next() else { return Ok(vec![]) };
        let mut types = changes.values().flatten().flat_map(|entry| &entry.table.columns).map(|column| column.ty);
        if let Some(ty) = types.find(|ty| ty.is_character() || matches!(ty, Type::Time | Type::Uuid)) {
            crate::require_upgrade(&self.cluster, &format!("a column of type {ty}"))?;
        }
        let base = &self.snapshot().await?;
        let write = match self.write.take().await {
            Some(write) => write,
            None => begin(&self.cluster, Kind::Table, first, &self.user).await?,
        };
        let relations = changes.values().flatten().flat_map(|entry| &entry.relations);
        let listed: HashSet<_> = relations.flat_map(|relation| relation.files()).map(|file| file.segment).collect();
        staged.retain(|staged| listed.contains(&staged.segment()));

        let read = if statement.is_serializable() { read } else { BTreeSet::new() };
        let id = write.id();
        let decide = async |now: Names| {
            let merge =
                Merge { statement, write: id, base, now: &now, changes: &changes, decision: Decision::default() };
            merge.decide(&read).await.map_err(to_cluster)
        };
        write.commit(staged, decide).await.map_err(from_cluster)?;
        Ok(changes.into_iter().filter_map(|(name, entry)| entry.and(Some(name))).collect())
    }
}

struct Merge<'a> {
    statement: &'a dyn Committing,
    write: WriteId,
    base: &'a Names,
    now: &'a Names,
    changes: &'a Changes,
    decision: Decision,
}

impl Merge<'_> {
    async fn decide(mut self, read: &BTreeSet<String>) -> Result<Decision> {
        for name in read {
            self.check_unchanged(name).await?;
            self.decision.changes.insert(name.clone(), Change::Keep);
        }
        // The tables that had the changed names. One may have moved to another of them.
        let mut tables = vec![];
        let mut merged_views = BTreeSet::new();
        for name in self.changes.keys() {
            if let Some(change) = self.merge_view(name).await? {
                self.decision.changes.insert(name.clone(), change);
                merged_views.insert(name);
                continue;
            }
            tables.extend(self.claim(name).await?);
            if !self.is_annotated_capture(name) {
                self.decision.changes.extend(pins_of_capture(self.now, name).map(|pin| (pin, Change::Remove)));
            }
        }
        for (name, ours) in self.changes {
            if merged_views.contains(name) {
                continue;
            }
            let change = match ours {
                None => Change::Remove,
                Some(ours) if self.is_annotated_capture(name) => ours.manifest(&Found::among(self.now, name).await?)?,
                Some(ours) => match tables.iter().position(|(base, _)| table_id(&base.entry) == table_id(ours)) {
                    None => ours.manifest([])?,
                    Some(place) => {
                        let (base, theirs) = tables.swap_remove(place);
                        if ours.table_version().purged_in > base.entry.table_version().number {
                            self.remove_pins_of(ours);
                        }
                        let annotations = merge_annotations(&base.entry, ours, &theirs.entry)?;
                        let merged = self.merge_table(&base.entry, ours, &theirs.entry).await?;
                        Entry { owner: ours.owner.clone(), annotations, ..merged }.manifest([&theirs, &base])?
                    }
                },
            };
            self.decision.changes.insert(name.clone(), change);
        }
        for (dropped, _) in tables {
            self.remove_pins_of(&dropped.entry);
        }
        self.check_schemas()?;
        self.statement.pass_point_of_no_return().map(|()| self.decision)
    }

    /// For a view that each side has either dropped or told of an input's new name. PostgreSQL sees no conflict there, and
    /// dbt does it all the time: it swaps in several models at once, and those have readers in common.
    async fn merge_view(&self, name: &str) -> Result<Option<Change>> {
        let Ok(Some(base)) = Found::among(self.base, name).await else { return Ok(None) };
        let Ok(theirs) = Found::among(self.now, name).await else { return Ok(None) };
        if theirs.as_ref().is_some_and(|theirs| theirs.is(&base)) {
            return Ok(None);
        }
        let sides = [self.changes[name].clone(), theirs.map(|found| found.entry)];
        let query = |entry: &Entry| entry.view().map(|view| view.query.clone());
        let is_renamed =
            sides[0].is_none() && self.changes.values().flatten().any(|ours| query(ours) == query(&base.entry));
        if base.entry.view().is_none()
            || is_renamed
            || !sides.iter().flatten().all(|side| side.is_same_view(&base.entry))
        {
            return Ok(None);
        }
        match sides {
            [Some(ours), Some(theirs)] => theirs.with_renames(&base.entry, &ours).manifest([]).map(Some),
            [_, None] if self.have_they_renamed(&base.entry).await? => Ok(None),
            _ => Ok(Some(Change::Remove)),
        }
    }

    /// Whether a view that has lost its name lives on under another.
    async fn have_they_renamed(&self, view: &Entry) -> Result<bool> {
        for name in self.now.starting_with("") {
            let Ok(Some(now)) = Found::among(self.now, name).await else { continue };
            if now.entry.view().zip(view.view()).is_some_and(|(now, old)| now.query == old.query) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if a name would be left in a schema that is gone.
    fn check_schemas(&mut self) -> Result<()> {
        for (name, ours) in self.changes {
            if ours.is_some() && !self.now.contains(name) {
                depend_on_schema(&mut self.decision, self.now, name)?;
            } else if ours.is_none() && name.ends_with('.') {
                let mut left = self.now.starting_with(name).filter(|inside| !self.changes.contains_key(*inside));
                left.next().map_or(Ok(()), |inside| Err(conflict(inside, "created")))?;
            }
        }
        Ok(())
    }

    /// Captures commit by themselves, so a transaction can have changed only one's owner or annotations.
    fn is_annotated_capture(&self, name: &str) -> bool {
        self.changes[name].as_ref().is_some_and(|ours| ours.kind() == Kind::Capture)
    }

    fn remove_pins_of(&mut self, table: &Entry) {
        let pins = pins_of_table(self.now, table.table_version().table);
        self.decision.changes.extend(pins.into_iter().map(|pin| (pin, Change::Remove)));
    }

    /// Fails unless the name stands for what it stood for. If that is a table, gives it as it was and as it is.
    async fn claim(&self, name: &str) -> Result<Option<(Found, Found)>> {
        // What cannot be read is no table that we could have written to, but it can be dropped.
        let base = Found::readable_among(self.base, name).await?;
        let now = Found::readable_among(self.now, name).await?;
        let is_same = self.base.manifest_id(name) == self.now.manifest_id(name);
        let table = |found: Found| Some(found).filter(|found| found.entry.kind() == Kind::Table);
        match (base.and_then(table), now.and_then(table)) {
            (Some(base), Some(now)) if base.entry.owner != now.entry.owner => Err(conflict(name, "given away")),
            (Some(base), Some(now)) if table_id(&base.entry) == table_id(&now.entry) => Ok(Some((base, now))),
            _ if is_same => Ok(None),
            _ => Err(conflict(name, "created, replaced or dropped")),
        }
    }

    async fn check_unchanged(&self, name: &str) -> Result<()> {
        let is_unchanged = match (Found::among(self.base, name).await?, Found::among(self.now, name).await?) {
            (Some(base), Some(now)) => {
                base.is(&now) || PinnedTable::of(&base.entry).is_some_and(|it| it.is(&now.entry))
            }
            (base, now) => base.is_none() && now.is_none(),
        };
        if is_unchanged { Ok(()) } else { Err(conflict(name, "changed")) }
    }

    async fn merge_table(&mut self, base: &Entry, ours: &Entry, theirs: &Entry) -> Result<Entry> {
        let [base_version, our_version, their_version] = [base, ours, theirs].map(Entry::table_version);
        let since_base = |number: u64| number > base_version.number;
        let name = &base.table.name;
        if since_base(their_version.altered_in) {
            return Err(conflict(name, "altered"));
        } else if since_base(our_version.altered_in) && since_base(their_version.number) {
            return Err(conflict(name, "written to"));
        } else if our_version.loaded.collides_with(&their_version.loaded, &base_version.loaded) {
            return Err(conflict(name, "loaded from the same files"));
        }
        if ours.external().is_some() {
            // Its definition never changes.
            return Ok(ours.clone());
        }
        let number = their_version.number + (our_version.number - base_version.number);
        if let Some(appended) = ours.appended_since(base) {
            let new = self.files_of(ours, appended).await?;
            let loaded = their_version.loaded.merged(&our_version.loaded, &base_version.loaded);
            let version = Version { number, loaded, ..their_version.clone() };
            let merged = theirs.with_files(version, theirs.relations[0].files().to_vec(), &new);
            return Ok(Entry { table: ours.table.clone(), ..merged });
        }
        // Or their new rows, which lie anywhere, would count as placed by our key.
        if base.has_keys() != theirs.has_keys() {
            return Err(conflict(name, "prepared for more shards"));
        }
        let appended = theirs.appended_since(base).ok_or_else(|| conflict(name, "updated"))?;
        let new = self.files_of(theirs, appended).await?;
        let loaded = our_version.loaded.merged(&their_version.loaded, &base_version.loaded);
        let version = Version { number, rewritten_in: number, loaded, ..our_version.clone() };
        Ok(ours.with_files(version, ours.relations[0].files().to_vec(), &new))
    }

    /// Some of a table's rows as files of their own, to be added to another version of it.
    async fn files_of(&mut self, table: &Entry, tails: Vec<Tail>) -> Result<NewFiles> {
        if tails.is_empty() {
            return Ok(NewFiles::default());
        }
        let mut files: Vec<File> = vec![];
        for tail in tails {
            if tail.skipped_rows == 0 {
                files.push(tail.file);
            } else {
                let cut = self.statement.cut(self.write, table, tail).await?;
                files.extend(cut.files);
                self.decision.staged.extend(cut.staged);
            }
        }
        let summary = table.table_version().summary.clone();
        Ok(NewFiles { files, staged: vec![], summary, split: table.split_keys().to_vec() })
    }
}

/// Those of whichever side has changed them, so that a load neither undoes a `REVOKE` nor fails for it.
fn merge_annotations(base: &Entry, ours: &Entry, theirs: &Entry) -> Result<Annotations> {
    match [ours, theirs].map(|side| side.annotations == base.annotations) {
        [true, _] => Ok(theirs.annotations.clone()),
        [_, true] => Ok(ours.annotations.clone()),
        _ => Err(conflict(&base.table.name, "granted or commented on")),
    }
}

fn table_id(entry: &Entry) -> Option<TableId> {
    entry.version().map(|version| version.table)
}

pub(crate) fn conflict(name: &str, how: &str) -> Error {
    Error::new(CONFLICT, format!("could not serialize access: \"{name}\" was {how} by another transaction"))
        .with_hint("Nothing was changed. It is safe to try again.")
}
