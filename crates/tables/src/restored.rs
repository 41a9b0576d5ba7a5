//! What a restore makes of an entry, and how a cluster shows that a restore is unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::Distribution;
use cluster::{Item, Move, Names, Segment, Tree};
use exact::{Code, Error, Result};

use crate::entry::{Body, Entry};
use crate::errors::{decode, encode};
use crate::file::File;
use crate::listed::Labelled;
use crate::records::Version;

/// While this name stands for anything, no other can be looked up. It is among the pins, which no client sees.
pub const UNFINISHED_RESTORE: &str = "whatif.pins.restore";

pub(crate) fn check_no_restore(names: &Names) -> Result<()> {
    if !names.contains(UNFINISHED_RESTORE) {
        return Ok(());
    }
    Err(Error::new(Code::new(b"55000"), "a restore is not finished")
        .with_hint("Wait for it. If it has failed, send RESTORE again."))
}

impl File {
    fn moved(&self, moving: Move) -> File {
        File { segment: moving.apply(self.segment), ..self.clone() }
    }
}

/// The same for a file in a list.
pub fn moved_item(item: &Item, moving: Move) -> Result<Item> {
    let Labelled { label, file } = decode(&item.note)?;
    let note = encode(&Labelled { label, file: file.moved(moving) });
    Ok(Item { segment: moving.apply(item.segment), rows: item.rows, note })
}

impl Entry {
    /// Those of its loose files.
    pub fn segments(&self) -> BTreeSet<Segment> {
        self.relations.iter().flat_map(|relation| relation.loose_files()).map(|file| file.segment).collect()
    }

    /// Those that have its other files.
    pub fn trees(&self) -> BTreeSet<Tree> {
        self.relations.iter().filter_map(|relation| relation.tree()).collect()
    }

    /// The same rows in another cluster, where each of its trees has become one of `trees`.
    ///
    /// A key promises that each row lies in the shard that it hashes to, which holds for one number of shards only. Under
    /// another a relation does without it. That is right under any, and costs the shuffles which the key would have saved.
    pub fn moved(mut self, moving: Move, trees: &BTreeMap<Tree, Tree>) -> Entry {
        for relation in self.relations.iter_mut().map(Arc::make_mut) {
            relation.files = relation.files.iter().map(|file| file.moved(moving)).collect();
            relation.files.sort_by(File::compare_groups);
            relation.listed.iter_mut().for_each(|listed| listed.tree = trees[&listed.tree]);
            relation.external.iter_mut().for_each(|external| Arc::make_mut(external).shard_count = moving.shards_now);
            if moving.shards_then != moving.shards_now && !relation.is_replicated() {
                relation.statistics.distribution = Distribution::Sharded { key: None, split: vec![] };
                relation.is_local = false;
            }
        }
        self
    }

    /// For a sharded table: its next version, as yet without rows, for all of them to be placed anew.
    pub fn to_be_placed_anew(&self) -> Option<Entry> {
        let Body::Table(version) = &self.body else { return None };
        let distribution = self.relations[0].statistics.distribution.clone();
        if distribution == Distribution::Replicated || self.external().is_some() {
            return None;
        }
        let empty = self.restructured(self.table.clone(), &[], distribution, version.partition_by.clone());
        // Its columns stay as they are.
        let version = Version { restructured_in: version.restructured_in, ..empty.table_version().clone() };
        Some(Entry { body: Body::Table(version), ..empty })
    }
}
