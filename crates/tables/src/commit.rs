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
//! change of columns, and that loads from files have to agree (`loaded`). To drop or rename a table conflicts with any write to it, since the transaction may have copied
//! the base to take its place. Any other name must still stand for what it stood for, and `dependencies` has what must
//! hold between names. A serializable transaction also needs whatever it read to be unchanged (`reads`), so that it could as well
//! have run at the instant of its commit.
//!
//! What is merged must also keep the constraints (`merged`). An entry's owner, grants and comments are merged apart from its content: they come from the side that changed them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use cluster::{Change, Cluster, Decision, Names, Shard, WriteId};
use exact::{Code, Error, Result};
use futures::future::BoxFuture;
use language::{Kind, is_temporary};

use crate::definitions::check_room;
use crate::dependencies::Dependencies;
use crate::entry::{Entry, Found, begin};
use crate::errors::{CONFLICT, from_cluster, to_cluster};
use crate::file::File;
use crate::last_rights::epitaphs;
use crate::merged::{Merged, add_linked};
use crate::needs::Grounds;
use crate::pins::{pins_of_capture, pins_of_table};
use crate::reads::Reads;
use crate::records::Version;
use crate::relation::Relation;
use crate::transaction::{Changes, Removed, State, Transaction};
use crate::version::{NewFiles, Tail};

/// Among the names at stake in a commit, it stands for all.
pub const ALL_NAMES: &str = "";

/// The names that a commit wrote to, each with the shards in which it has new files.
pub type Written = BTreeMap<String, BTreeSet<Shard>>;

/// What a commit needs from the statement that asks for it.
pub trait Committing: Sync {
    /// Whether what the transaction read must be unchanged too.
    fn is_serializable(&self) -> bool;

    /// Whether the transaction is one statement, which its client cannot have based on the snapshot.
    fn is_autocommit(&self) -> bool;

    /// Called before the first attempt to commit, with the names at stake. It may wait for others to go first.
    fn give_way<'f>(&'f self, names: &'f [&'f str]) -> BoxFuture<'f, ()>;

    /// Called first in each attempt. It may wait for others' turns.
    fn begin_attempt<'f>(&'f self, write: WriteId, names: &'f [&'f str]) -> BoxFuture<'f, ()>;

    /// Fails if the user has lost the right to make these changes. It is asked in each attempt to commit.
    fn check_rights(&self) -> BoxFuture<'_, Result<Grounds>>;

    /// Fails if the transaction's changes to these tables and the others' together break a constraint.
    fn check_constraints<'f>(&'f self, tables: &'f [Merged]) -> BoxFuture<'f, Result<()>>;

    /// Stages a file with just the tail's rows. That is needed when they were merged with older ones.
    fn cut<'f>(&'f self, write: WriteId, table: &'f Entry, tail: Tail) -> BoxFuture<'f, Result<NewFiles>>;

    /// Called before each swap. It is the last chance to refuse.
    fn pass_point_of_no_return(&self) -> Result<()>;
}

fn in_doubt_at_failpoint(written: Written) -> Result<Written> {
    fail::fail_point!("commit::in_doubt", !written.is_empty(), |_| {
        Err(Error::new(Code::OUTCOME_UNKNOWN, "a failpoint was reached"))
    });
    Ok(written)
}

impl Transaction {
    /// Makes all its changes at once, or none. Gives the names that it wrote to.
    pub async fn commit(&self, statement: &dyn Committing) -> Result<Written> {
        let mut state = std::mem::take(&mut *self.state.lock());
        let temporary: Changes = state.changes.extract_if(.., |name, _| is_temporary(name)).collect();
        let written = self.commit_to_cluster(state, statement).await.and_then(in_doubt_at_failpoint);
        if !temporary.is_empty() && written.as_ref().is_err_and(|error| error.code == Code::OUTCOME_UNKNOWN) {
            self.temporary.put_in_doubt();
        }
        let written = written?;
        if written.is_empty() && !temporary.is_empty() {
            statement.pass_point_of_no_return()?;
        }
        let temporary_write = self.temporary_write.lock().await.take();
        self.temporary.apply(temporary).await;
        // Only now do the session's tables have its files.
        drop(temporary_write);
        Ok(written)
    }

    /// Once it has tried to commit: the names to which others' writes could get in its way.
    pub fn names_at_stake(&self) -> Vec<String> {
        self.at_stake.lock().clone()
    }

    /// For a transaction that has dropped all the tables that it made. A cursor may still read them.
    async fn commit_only_holds(&self, base: &Names) -> Result<()> {
        let Some(mut write) = self.write.take().await else { return Ok(()) };
        if self.complete_holds(&mut write, base, &Changes::new()).await? {
            return write.commit_for_readers().await.map_err(from_cluster);
        }
        write.discard().await;
        Ok(())
    }

    async fn commit_to_cluster(&self, state: State, statement: &dyn Committing) -> Result<Written> {
        let State { mut changes, mut staged, removed, searched } = state;
        for table in changes.values_mut().flatten().filter(|entry| searched.contains(&entry.id)) {
            *table = Arc::new(table.remembering(&[], true));
        }
        if changes.is_empty() {
            return Ok(Written::new());
        }
        let base = &self.snapshot().await?;
        changes.retain(|name, entry| entry.is_some() || base.contains(name));
        let Some(first) = changes.keys().next() else {
            return Box::pin(self.commit_only_holds(base)).await.map(|()| Written::new());
        };
        let read = if statement.is_serializable() { std::mem::take(&mut *self.read.lock()) } else { Reads::default() };
        let kept = read.to_keep(|name| changes.contains_key(name));
        let mut at_stake = Vec::from_iter(changes.keys().map(String::as_str));
        let constraints = changes.values().flatten().filter_map(|entry| entry.constraints());
        at_stake.extend(constraints.flat_map(|it| it.parents()).map(|parent| parent.likely_name.as_str()));
        match &kept {
            Some(kept) => at_stake.extend(kept.iter().map(String::as_str)),
            None => at_stake.push(ALL_NAMES),
        }
        *self.at_stake.lock() = at_stake.iter().map(|name| (*name).to_owned()).collect();
        statement.give_way(&at_stake).await;

        let mut write = match self.write.take().await {
            Some(write) => write,
            None => begin(&self.cluster, Kind::Table, first, &self.user).await?,
        };
        Box::pin(self.complete_holds(&mut write, base, &changes)).await?;
        let relations = changes.values().flatten().flat_map(|entry| &entry.relations);
        let listed: HashSet<_> =
            relations.flat_map(|relation| relation.loose_files()).map(|file| file.segment).collect();
        staged.retain(|staged| listed.contains(&staged.segment()));

        let id = write.id();
        let decide = async |now: Names| {
            statement.begin_attempt(id, &at_stake).await;
            self.check_history().await.map_err(to_cluster)?;
            let keeps = kept.iter().flatten().map(|name| (name.clone(), Change::Keep)).collect();
            let decision =
                Decision { changes: keeps, keeps_all: kept.is_none(), promises_only_new: true, ..Decision::default() };
            let merge = Merge {
                cluster: &self.cluster,
                statement,
                write: id,
                base,
                now: &now,
                changes: &changes,
                removed: &removed,
                decision,
            };
            merge.decide(&read).await.map_err(to_cluster)
        };
        let refuse = || statement.pass_point_of_no_return().map_err(to_cluster);
        write.commit_unless(staged, decide, &refuse).await.map_err(from_cluster)?;
        let shards = |entry: Arc<Entry>| {
            let files = entry.relations.iter().flat_map(|relation| relation.loose_files());
            files.filter(|file| file.segment.write() == id).filter_map(File::shard).collect()
        };
        Ok(changes.into_iter().filter_map(|(name, entry)| Some((name, shards(entry?)))).collect())
    }
}

struct Merge<'a> {
    cluster: &'a Cluster,
    statement: &'a dyn Committing,
    write: WriteId,
    base: &'a Names,
    now: &'a Names,
    changes: &'a Changes,
    removed: &'a Removed,
    decision: Decision,
}

impl Merge<'_> {
    async fn decide(mut self, read: &Reads) -> Result<Decision> {
        read.check(self.base, self.now).await?;
        let mut changes = Changes::new();
        for (name, ours) in self.changes {
            match Box::pin(self.only_annotated(name, ours.as_deref())).await? {
                Some(change) => _ = self.decision.changes.insert(name.clone(), change),
                None => _ = changes.insert(name.clone(), ours.clone()),
            }
        }
        let relied_on = Dependencies { base: self.base, now: self.now, changes: &changes }.check().await?;
        Grounds { names: Vec::from_iter(relied_on), values: vec![] }.add_to(&mut self.decision);
        // The tables that had the changed names. One may have moved to another of them.
        let (mut tables, mut constrained) = (vec![], vec![]);
        for name in changes.keys() {
            tables.extend(self.claim(name).await?);
            self.decision.changes.extend(pins_of_capture(self.now, name).map(|pin| (pin, Change::Remove)));
        }
        for (name, ours) in &changes {
            let change = match ours {
                None => Change::Remove,
                Some(ours) => match tables.iter().position(|(base, _)| base.entry.id == ours.id) {
                    None => Box::pin(Entry::clone(ours).listing(self.cluster, self.write)).await?.manifest([])?,
                    Some(place) => {
                        let (base, theirs) = tables.swap_remove(place);
                        if *name != base.entry.table.name {
                            self.check_unwritten(&base.entry, &theirs.entry)?;
                        }
                        self.announce_to_captures(&base.entry, ours).await?;
                        if ours.table_version().purged_in > base.entry.table_version().number {
                            self.remove_pins_of(ours);
                            // So it concerns every node, and none keeps an old manifest with the bounds of erased rows.
                            self.decision.promises_only_new = false;
                        }
                        let merged = Box::pin(self.merge_table(&base.entry, ours, &theirs.entry)).await?;
                        let merged = merged.succeeding(last_annotated(&base.entry, ours, &theirs.entry)?);
                        if merged.constraints().is_some() {
                            let [base, ours, theirs] = [&base.entry, ours, &theirs.entry].map(Arc::clone);
                            constrained.push(Merged { base, ours, theirs, merged: Arc::new(merged.clone()) });
                        }
                        Box::pin(merged.listing(self.cluster, self.write)).await?.manifest([&theirs, &base])?
                    }
                },
            };
            self.decision.changes.insert(name.clone(), change);
        }
        for (dropped, theirs) in tables {
            self.check_unwritten(&dropped.entry, &theirs.entry)?;
            if dropped.entry.constraints() != theirs.entry.constraints() {
                return Err(conflict(&dropped.entry.table.name, "altered"));
            }
            self.remove_pins_of(&dropped.entry);
        }
        if !constrained.is_empty() {
            let parents = Box::pin(add_linked(&mut constrained, self.base, self.now)).await?;
            Grounds { names: parents, values: vec![] }.add_to(&mut self.decision);
            self.statement.check_constraints(&constrained).await?;
        }
        self.decision.epitaphs = epitaphs(self.dropped_by(&changes).await?);
        check_room(self.now, Vec::from_iter(self.changes.values().flatten().map(Arc::as_ref))).await?;
        self.statement.check_rights().await?.add_to(&mut self.decision);
        Ok(self.decision)
    }

    /// The entries that will have no name any more, with the rights that they had last.
    async fn dropped_by(&self, changes: &Changes) -> Result<Vec<Arc<Entry>>> {
        let (staying, mut dropped) = (BTreeSet::from_iter(changes.values().flatten().map(|ours| ours.id)), vec![]);
        for name in changes.keys() {
            let now = Found::readable_among(self.now, name).await?;
            let Some(theirs) = now.map(|now| now.entry).filter(|now| !staying.contains(&now.id)) else { continue };
            dropped.push(match Found::readable_among(self.base, name).await?.zip(self.removed.get(&theirs.id)) {
                Some((base, ours)) => {
                    Arc::new(Entry::clone(&theirs).succeeding(last_annotated(&base.entry, ours, &theirs)?))
                }
                None => theirs,
            });
        }
        Ok(dropped)
    }

    /// The change to a name that is no table's, if the transaction has left its content alone. A capture keeps its pins.
    async fn only_annotated(&self, name: &str, ours: Option<&Entry>) -> Result<Option<Change>> {
        let is_written = |ours: &Entry| ours.view().is_some_and(|view| view.is_written);
        let Some(ours) = ours.filter(|ours| ours.kind() != Kind::Table && !is_written(ours)) else { return Ok(None) };
        let is_alike = |base: &Found| base.entry.has_content_of(ours);
        let Some(base) = Found::readable_among(self.base, name).await?.filter(is_alike) else { return Ok(None) };
        let theirs = Found::among(self.now, name).await?.filter(|theirs| theirs.entry.id == ours.id);
        let theirs = theirs.ok_or_else(|| conflict(name, "renamed or dropped"))?;
        let merged = Entry::clone(&theirs.entry).succeeding(last_annotated(&base.entry, ours, &theirs.entry)?);
        merged.manifest([&theirs]).map(Some)
    }

    /// For a table that is to lose its name. A statement by itself could as well have come after the others' writes.
    fn check_unwritten(&self, base: &Entry, theirs: &Entry) -> Result<()> {
        let is_written = theirs.table_version().number != base.table_version().number;
        if is_written && !self.statement.is_autocommit() {
            Err(conflict(&base.table.name, "written to"))
        } else {
            Ok(())
        }
    }

    /// A scenario does not wait for a commit that changes only a table behind its capture ([`Transaction::catch_up`]).
    /// One that renames a column changes what the scenario means, and a `REVOKE` what it may do, so it renews the pins too.
    async fn announce_to_captures(&mut self, base: &Entry, ours: &Entry) -> Result<()> {
        let before: BTreeMap<_, _> = base.column_ids().map(|(name, id)| (id, name)).collect();
        let keeps_names = ours.column_ids().all(|(name, id)| before.get(&id).is_none_or(|before| *before == name));
        if keeps_names && ours.is_annotated_as(base) {
            return Ok(());
        }
        for pin in pins_of_table(self.now, ours.id) {
            let Some(pinned) = Found::readable_among(self.now, &pin).await? else { continue };
            self.decision.changes.entry(pin).or_insert(pinned.entry.manifest([&pinned])?);
        }
        Ok(())
    }

    fn remove_pins_of(&mut self, table: &Entry) {
        let pins = pins_of_table(self.now, table.id);
        self.decision.changes.extend(pins.into_iter().map(|pin| (pin, Change::Remove)));
    }

    /// Fails unless the name stands for what it stood for. If that is a table, gives it as it was and as it is.
    async fn claim(&self, name: &str) -> Result<Option<(Found, Found)>> {
        // What cannot be read is no table that we could have written to, but it can be dropped.
        let base = Found::readable_among(self.base, name).await?;
        let now = Found::readable_among(self.now, name).await?;
        // Two may drop one view, as when each drops one of its inputs with `CASCADE`. To rename it is no drop.
        if let (Some(Found { entry, .. }), Some(None)) = (&base, self.changes.get(name))
            && entry.kind() == Kind::View
            && self.changes.values().flatten().all(|ours| ours.id != entry.id)
            && !self.statement.is_autocommit()
            && !self.now.contains(name)
            && Found::with_id_among(self.now, entry.id, name).await?.is_none()
        {
            return Ok(None);
        }
        let is_table = |found: &Found| found.entry.kind() == Kind::Table;
        if let (Some(base), Some(now)) = (&base, &now)
            && !is_table(now)
            && now.entry.has_content_of(&base.entry)
            && now.entry.is_annotated_as(&base.entry)
        {
            return Ok(None);
        }
        match (base.filter(is_table), now.filter(is_table)) {
            (Some(base), Some(now)) if base.entry.id == now.entry.id => Ok(Some((base, now))),
            _ if self.base.agrees_on(name, self.now) => Ok(None),
            _ => Err(conflict(name, "created, replaced or dropped")),
        }
    }

    async fn merge_table(&mut self, base: &Entry, ours: &Entry, theirs: &Entry) -> Result<Entry> {
        let [base_version, our_version, their_version] = [base, ours, theirs].map(Entry::table_version);
        let since_base = |number: u64| number > base_version.number;
        let name = &base.table.name;
        if since_base(their_version.altered_in) {
            return Err(conflict(name, "altered"));
        } else if since_base(our_version.altered_in) && since_base(their_version.number) {
            return Err(conflict(name, "written to"));
        }
        let number = their_version.number + (our_version.number - base_version.number);
        if let Some(appended) = ours.appended_since(self.cluster, base).await? {
            let version = Version { number, ..their_version.with_loads_of(our_version, base_version, name)? };
            let new = self.files_of(ours, appended).await?;
            let merged = theirs.with_files(version, Relation::clone(&theirs.relations[0]), &new);
            return Ok(Entry { table: ours.table.clone(), ..merged });
        }
        let appended = theirs.appended_since(self.cluster, base).await?.ok_or_else(|| conflict(name, "updated"))?;
        let version =
            Version { number, rewritten_in: number, ..our_version.with_loads_of(their_version, base_version, name)? };
        let new = self.files_of(theirs, appended).await?;
        Ok(ours.with_files(version, Relation::clone(&ours.relations[0]), &new))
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

/// The side whose owner and annotations hold.
fn last_annotated<'a>(base: &Entry, ours: &'a Entry, theirs: &'a Entry) -> Result<&'a Entry> {
    match (ours.is_annotated_as(base), theirs.is_annotated_as(base)) {
        (true, _) => Ok(theirs),
        (false, true) => Ok(ours),
        (false, false) => Err(conflict(&base.table.name, "given other grants, comments or another owner")),
    }
}

pub(crate) fn conflict(name: &str, how: &str) -> Error {
    Error::new(CONFLICT, format!("could not serialize access: \"{name}\" was {how} by another transaction"))
        .with_hint("Nothing was changed. It is safe to try again.")
}
