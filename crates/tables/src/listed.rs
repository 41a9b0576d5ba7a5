//! The files of a relation that are in the lists of their shards.
//!
//! Lists never change, and new ones are made only at a commit. Until then a transaction keeps what it does to listed files
//! beside them, and whoever reads a shard's list applies that.

use std::collections::BTreeMap;

use cluster::{Cluster, Item, Shard, Tree};
use exact::{Result, Value};
use serde::{Deserialize, Serialize};

use crate::errors::{decode, from_cluster};
use crate::file::{File, FileNumber};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub tree: Tree,
    /// Tells its files from those of the other relations in the tree.
    pub label: usize,
    /// With `rows` and `bytes`: the totals, after what is `replaced`.
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
    /// Those of them that a relation with a lower label has too.
    pub shared_bytes: u64,
    /// The columns that were added while it had lists, by position. Each is a constant of the files that do not reach so far.
    pub added_columns: BTreeMap<usize, Value>,
    /// By shard, and position in its lists. Empty in a manifest.
    pub replaced: BTreeMap<(Shard, u64), Option<File>>,
}

/// What a list records about a file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Labelled {
    pub label: usize,
    pub file: File,
}

impl Listed {
    pub fn new(tree: Tree, label: usize) -> Listed {
        Listed {
            tree,
            label,
            files: 0,
            rows: 0,
            bytes: 0,
            shared_bytes: 0,
            added_columns: BTreeMap::new(),
            replaced: BTreeMap::new(),
        }
    }

    pub fn count(&mut self, file: &File) {
        self.files += 1;
        self.rows += file.rows;
        self.bytes += file.segment.bytes();
    }

    pub fn replace(&mut self, at: (Shard, u64), old: &File, new: Option<File>) {
        self.files -= 1;
        self.rows -= old.rows;
        self.bytes -= old.segment.bytes();
        new.iter().for_each(|new| self.count(new));
        self.replaced.insert(at, new);
    }

    /// Those of one partition are in the order written.
    pub async fn read(&self, cluster: &Cluster, shard: Shard) -> Result<Vec<(FileNumber, File)>> {
        let parse = |items: &[Item]| items.iter().map(|item| decode(&item.note)).collect::<Result<Vec<Labelled>>>();
        let lists = cluster.lists(self.tree, shard).await.map_err(from_cluster)?;
        let lists = lists.iter().map(|list| list.parsed(parse)).collect::<Result<Vec<_>>>()?;
        let own = (0..).zip(lists.into_iter().flatten()).filter(|(_, item)| item.label == self.label);
        let current = |(position, item): (u64, &Labelled)| {
            let mut file = self.replaced.get(&(shard, position)).map_or(Some(&item.file), Option::as_ref)?.clone();
            let lacking = self.added_columns.range(file.columns.len() + file.constants.len()..);
            file.constants.extend(lacking.map(|(_, value)| value.clone()));
            Some((FileNumber::listed(shard, position), file))
        };
        Ok(own.filter_map(current).collect())
    }
}
