//! A table's versions, and how each follows from the one before.
//!
//! A write either *appends* files, or *rewrites*: it masks some rows or takes their files out, and adds what becomes of them.
//! Merging small files is neither, and makes no new version, since it changes no row.
//!
//! Appending and merging both keep the order of the rows within a group of files. So as long as nothing was rewritten,
//! the rows that are new since an older version are those past its count in each group ([`Entry::appended_since`]).

use std::collections::BTreeSet;
use std::sync::Arc;

use algebra::Distribution;
use cluster::{Cluster, Segment, Staged};
use exact::{Expr, Result, Value, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use language::Table;
use serde::{Deserialize, Serialize};
use term_executor::Summary;

use crate::entry::{Body, Entry};
use crate::file::{File, NumberedFile};
use crate::records::{Id, Version};
use crate::relation::{Format, Relation, Replacement};

/// How many shards' lists are compared at a time.
pub(crate) const SHARDS_AT_ONCE: usize = 16;

/// Files that a write has staged for a table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NewFiles {
    /// In the order written.
    pub files: Vec<File>,
    /// Their segments.
    pub staged: Vec<Staged>,
    /// Of their rows.
    pub summary: Summary,
    /// The keys whose rows may be in any shard.
    pub split: Vec<Value>,
}

/// The last rows of a file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tail {
    pub file: File,
    /// How many rows come before them.
    pub skipped_rows: u64,
}

impl NewFiles {
    /// Adds those that were written after them.
    pub fn append(&mut self, mut later: NewFiles) {
        self.files.append(&mut later.files);
        self.staged.append(&mut later.staged);
        self.summary.merge(&later.summary);
        add_missing(&mut self.split, &later.split);
    }
}

impl Version {
    /// The number of the last version in which a stored row may have changed its place within its group.
    pub fn moved_in(&self) -> u64 {
        if self.only_masked.1 == self.rewritten_in { self.only_masked.0 } else { self.rewritten_in }
    }
}

/// Each of these makes a table's entry, and all but the first are called on one.
impl Entry {
    /// A table without rows.
    pub fn new_table(
        owner: crate::RoleRef,
        table: Table,
        distribution: Distribution,
        partition_by: Option<Expr>,
    ) -> Entry {
        let summary = Summary::default();
        let types = table.columns.iter().map(|column| column.ty).collect();
        let relation = Relation::new(types, Format::Parquet, distribution, vec![], &summary);
        let version = Version {
            columns: table.columns.iter().map(|_| Id::fresh()).collect(),
            number: 0,
            rewritten_in: 0,
            only_masked: (0, 0),
            altered_in: 0,
            restructured_in: 0,
            purged_in: 0,
            partition_by,
            loaded: Default::default(),
            loaded_changes: Default::default(),
            constraints: None,
            summary,
        };
        Entry::new(owner, table, vec![Arc::new(relation)], Body::Table(version))
    }

    /// The same table or view under another name.
    pub fn renamed(mut self, name: &str) -> Entry {
        name.clone_into(&mut self.table.name);
        self
    }

    /// The next version, with more files.
    pub fn appended(&self, new: &NewFiles) -> Entry {
        let version = Version { number: self.table_version().number + 1, ..self.table_version().clone() };
        self.with_files(version, Relation::clone(&self.relations[0]), new)
    }

    /// The next version, with other files in the place of these.
    pub fn rewritten(&self, removed: Vec<NumberedFile>, new: &NewFiles) -> Entry {
        self.masked(removed.into_iter().map(|file| (file, None)).collect(), new)
    }

    /// The next version, with more files. Each of these others is gone, or has more of its rows masked.
    pub fn masked(&self, replacements: Vec<Replacement>, new: &NewFiles) -> Entry {
        let keeps_places = replacements.iter().all(|(_, left)| left.is_some());
        let mut next = self.rewritten_to(self.relations[0].replacing(replacements), new);
        if let (Body::Table(version), true) = (&mut next.body, keeps_places) {
            version.only_masked = (self.table_version().moved_in(), version.number);
        }
        next
    }

    pub(crate) fn rewritten_to(&self, kept: Relation, new: &NewFiles) -> Entry {
        let number = self.table_version().number + 1;
        let mut version = Version { number, rewritten_in: number, ..self.table_version().clone() };
        if kept.file_count() == 0 {
            version.summary = Summary::default();
        }
        self.with_files(version, kept, new)
    }

    /// The next version, whose columns have other names, defaults or constraints, and may go on with new ones. No file
    /// changes: a new column's default becomes one of each file's constants.
    pub fn altered(&self, table: Table) -> Entry {
        let mut version = self.next_alteration();
        version.columns.resize_with(table.columns.len(), Id::fresh);
        let mut relation = Relation::clone(&self.relations[0]);
        let is_empty = relation.file_count() == 0;
        for column in &table.columns[relation.types.len()..] {
            relation.files.iter_mut().for_each(|file| file.constants.push(column.default.clone()));
            if let Some(listed) = &mut relation.listed {
                listed.added_columns.insert(relation.types.len(), column.default.clone());
            }
            if !is_empty {
                version.summary.add_column(&Vector::constant(column.default.clone(), column.ty, 1));
            }
            relation.types.push(column.ty);
        }
        if is_empty {
            version.summary = Summary::default();
        }
        Entry { table, ..self.with_files(version, relation, &NewFiles::default()) }
    }

    /// The next version, as yet without rows. It lacks the columns at the positions `dropped`, and may go on with new ones.
    pub fn restructured(
        &self,
        table: Table,
        dropped: &[usize],
        distribution: Distribution,
        partition_by: Option<Expr>,
    ) -> Entry {
        let next = self.next_alteration();
        let kept = next.columns.iter().enumerate().filter(|(position, _)| !dropped.contains(position));
        let mut columns: Vec<_> = kept.map(|(_, id)| *id).collect();
        columns.resize_with(table.columns.len(), Id::fresh);
        let version =
            Version { columns, restructured_in: next.number, partition_by, summary: Summary::default(), ..next };
        Entry { body: Body::Table(version), ..Entry::new_table(self.owner.clone(), table, distribution, None) }
            .succeeding(self)
    }

    /// The next version, which has the same rows and remembers no others. `files` are all its files, with their bounds made
    /// tight. Of its split keys, only these still have rows.
    pub fn purged(&self, files: Vec<File>, split: Vec<Value>) -> Entry {
        let next = self.next_alteration();
        let mut version = Version { purged_in: next.number, ..next };
        let mut relation = self.relations[0].with_files(files);
        relation.external.clone_from(&self.relations[0].external);
        for position in 0..relation.types.len() {
            version.summary.narrow(position, relation.files.iter().map(|file| file.bounds(position).range));
        }
        if let Distribution::Sharded { split: old, .. } = &mut relation.statistics.distribution {
            *old = split;
        }
        self.with_files(version, relation, &NewFiles::default())
    }

    pub(crate) fn next_alteration(&self) -> Version {
        let number = self.table_version().number + 1;
        Version { number, rewritten_in: number, altered_in: number, ..self.table_version().clone() }
    }

    /// The same version, with the same rows in other files.
    pub fn compacted(&self, replacements: Vec<Replacement>) -> Entry {
        self.with_files(self.table_version().clone(), self.relations[0].replacing(replacements), &NewFiles::default())
    }

    /// The rows that it has and `older` has not, if nothing but appends came between the two. It reads the lists of the shards in
    /// which theirs differ.
    pub async fn appended_since(&self, cluster: &Cluster, older: &Entry) -> Result<Option<Vec<Tail>>> {
        let version = self.table_version();
        match older.version().filter(|then| self.id == older.id && version.rewritten_in <= then.number) {
            None => return Ok(None),
            Some(then) if then.number == version.number => return Ok(Some(vec![])),
            Some(_) => {}
        }
        let (now, then) = (&self.relations[0], &older.relations[0]);
        let mut relisted = BTreeSet::new();
        if !now.has_lists_of(then) {
            let heads = [now.heads(cluster).await?, then.heads(cluster).await?];
            let [ours, theirs] = heads.map(|heads| BTreeSet::from_iter(heads.iter().map(|head| head.list)));
            relisted.extend(ours.symmetric_difference(&theirs).filter_map(Segment::shard));
        }
        let is_elsewhere = |file: &&File| file.shard().is_none_or(|shard| !relisted.contains(&shard));
        let [ours, theirs] = [now, then].map(|it| Vec::from_iter(it.files.iter().filter(is_elsewhere).cloned()));
        let of_shard = |shard| async move {
            Result::<_>::Ok(tails(&now.files_for(cluster, &[shard]).await?, &then.files_for(cluster, &[shard]).await?))
        };
        let listed: Vec<_> = stream::iter(relisted).map(of_shard).buffered(SHARDS_AT_ONCE).try_concat().await?;
        Ok(Some([tails(&ours, &theirs), listed].concat()))
    }

    pub(crate) fn table_version(&self) -> &Version {
        self.version().expect("the entry is a table's")
    }

    /// The keys whose rows may be in any shard.
    pub(crate) fn split_keys(&self) -> &[Value] {
        match &self.relations[0].statistics.distribution {
            Distribution::Sharded { split, .. } => split,
            Distribution::Replicated => &[],
        }
    }

    pub(crate) fn with_files(&self, mut version: Version, mut kept: Relation, new: &NewFiles) -> Entry {
        assert!(kept.external.is_none() || new.files.is_empty(), "an external table is not written to");
        let is_empty = kept.file_count() == 0;
        if let Distribution::Sharded { split, .. } = &mut kept.statistics.distribution {
            if is_empty {
                split.retain(|key| new.split.contains(key));
            }
            add_missing(split, &new.split);
        }
        kept.files.extend_from_slice(&new.files);
        version.summary.merge(&new.summary);
        version.summary.rows = kept.rows_in_files();
        let relations = vec![Arc::new(kept.summarized(&version.summary))];
        Entry::new(self.owner.clone(), self.table.clone(), relations, Body::Table(version)).succeeding(self)
    }
}

/// The rows of `files` past those that `older` has in each group. Both are in order.
fn tails(files: &[File], older: &[File]) -> Vec<Tail> {
    let agree = |a: &File, b: &File| a.compare_groups(b).is_eq();
    let mut older_groups = older.chunk_by(agree).peekable();
    let mut tails = vec![];
    for group in files.chunk_by(agree) {
        let older_group = older_groups.next_if(|older| agree(&older[0], &group[0]));
        let mut old_rows: u64 = older_group.into_iter().flatten().map(|file| file.rows).sum();
        for file in group {
            if old_rows < file.rows {
                tails.push(Tail { file: file.clone(), skipped_rows: old_rows });
            }
            old_rows = old_rows.saturating_sub(file.rows);
        }
    }
    tails
}

pub(crate) fn add_missing(values: &mut Vec<Value>, more: &[Value]) {
    for value in more {
        if !values.contains(value) {
            values.push(value.clone());
        }
    }
}
