//! A table's versions, and how each follows from the one before.
//!
//! A write either *appends* files, or *rewrites*: it takes some files out, and adds what is left of their rows. Merging
//! small files is neither, and makes no new version, since it changes no row.
//!
//! Appending and merging both keep the order of the rows within a group of files. So as long as nothing was rewritten,
//! the rows that are new since an older version are those past its count in each group ([`Entry::appended_since`]).

use std::sync::Arc;

use algebra::Distribution;
use cluster::Staged;
use exact::{Expr, Value, Vector};
use language::Table;
use serde::{Deserialize, Serialize};
use term_executor::Summary;

use crate::entry::{Body, Entry};
use crate::file::File;
use crate::records::{Id, Version};
use crate::relation::{Format, Relation};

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

/// Each of these makes a table's entry, and all but the first are called on one.
impl Entry {
    /// A table without rows.
    pub fn new_table(owner: String, table: Table, distribution: Distribution, partition_by: Option<Expr>) -> Entry {
        let summary = Summary::default();
        let types = table.columns.iter().map(|column| column.ty).collect();
        let relation = Relation::new(types, Format::Parquet, distribution, vec![], &summary);
        let version = Version {
            columns: table.columns.iter().map(|_| Id::fresh()).collect(),
            number: 0,
            rewritten_in: 0,
            altered_in: 0,
            restructured_in: 0,
            purged_in: 0,
            partition_by,
            loaded: Default::default(),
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
        self.with_files(version, self.relations[0].files().to_vec(), new)
    }

    /// The next version, with only some of its files, and others in the place of the rest.
    pub fn rewritten(&self, kept: Vec<File>, new: &NewFiles) -> Entry {
        let number = self.table_version().number + 1;
        let mut version = Version { number, rewritten_in: number, ..self.table_version().clone() };
        if kept.is_empty() {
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
        let mut files = relation.files().to_vec();
        for column in &table.columns[relation.types.len()..] {
            files.iter_mut().for_each(|file| file.constants.push(column.default.clone()));
            if !files.is_empty() {
                version.summary.add_column(&Vector::constant(column.default.clone(), column.ty, 1));
            }
            relation.types.push(column.ty);
        }
        if files.is_empty() {
            version.summary = Summary::default();
        }
        let widened = Entry { table, relations: vec![Arc::new(relation)], ..self.clone() };
        widened.with_files(version, files, &NewFiles::default())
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
        Entry {
            id: self.id,
            body: Body::Table(version),
            ..Entry::new_table(self.owner.clone(), table, distribution, None)
        }
    }

    /// The next version, which has the same rows and remembers no others. Of its split keys, only these still have rows.
    pub fn purged(&self, split: Vec<Value>) -> Entry {
        let next = self.next_alteration();
        let mut version = Version { purged_in: next.number, ..next };
        let mut relation = Relation::clone(&self.relations[0]);
        for position in 0..relation.types.len() {
            version.summary.narrow(position, relation.files().iter().map(|file| file.bounds(position).range));
        }
        if let Distribution::Sharded { split: old, .. } = &mut relation.statistics.distribution {
            *old = split;
        }
        let files = relation.files().to_vec();
        Entry { relations: vec![Arc::new(relation)], ..self.clone() }.with_files(version, files, &NewFiles::default())
    }

    fn next_alteration(&self) -> Version {
        let number = self.table_version().number + 1;
        Version { number, rewritten_in: number, altered_in: number, ..self.table_version().clone() }
    }

    /// The same version, with the same rows in other files.
    pub fn compacted(&self, files: Vec<File>) -> Entry {
        self.with_files(self.table_version().clone(), files, &NewFiles::default())
    }

    /// The rows that it has and `older` has not, if nothing but appends came between the two.
    pub fn appended_since(&self, older: &Entry) -> Option<Vec<Tail>> {
        let version = self.table_version();
        let older_version = older.version()?;
        if self.id != older.id || version.rewritten_in > older_version.number {
            return None;
        }
        let mut older_groups = older.relations[0].groups().peekable();
        let mut tails = vec![];
        for group in self.relations[0].groups() {
            let older_group = older_groups.next_if(|older| older[0].compare_groups(&group[0]).is_eq());
            let mut old_rows: u64 = older_group.into_iter().flatten().map(|file| file.rows).sum();
            for file in group {
                if old_rows < file.rows {
                    tails.push(Tail { file: file.clone(), skipped_rows: old_rows });
                }
                old_rows = old_rows.saturating_sub(file.rows);
            }
        }
        Some(tails)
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

    pub(crate) fn with_files(&self, mut version: Version, mut files: Vec<File>, new: &NewFiles) -> Entry {
        let old = &self.relations[0];
        let mut distribution = old.statistics.distribution.clone();
        if let Distribution::Sharded { split, .. } = &mut distribution {
            if files.is_empty() {
                split.retain(|key| new.split.contains(key));
            }
            add_missing(split, &new.split);
        }
        files.extend_from_slice(&new.files);
        version.summary.merge(&new.summary);
        version.summary.rows = files.iter().map(|file| file.rows).sum();
        let relation = Relation::new(old.types.clone(), Format::Parquet, distribution, files, &version.summary);
        let relations = vec![Arc::new(relation)];
        Entry { id: self.id, ..Entry::new(self.owner.clone(), self.table.clone(), relations, Body::Table(version)) }
    }
}

fn add_missing(values: &mut Vec<Value>, more: &[Value]) {
    for value in more {
        if !values.contains(value) {
            values.push(value.clone());
        }
    }
}
