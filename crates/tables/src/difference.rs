//! What a relation has gained and lost, told from the records of its files alone.
//!
//! Appending, masking and merging small files all leave each stored row at its place within its group. So as long as nothing else
//! has happened, two versions are laid side by side, however their files are cut:
//!
//! ```text
//! before   [a b c d] [e] [f]
//! now      [a · c d] [e f g h]       b is removed; g and h are added
//! ```
//!
//! Otherwise only the rows of one segment are known to be the same. Any other row then counts as both removed and added.

use std::collections::HashMap;
use std::sync::Arc;

use cluster::Cluster;
use exact::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use term_executor::RowNumbers;

use crate::entry::Entry;
use crate::file::{File, NumberedFile};
use crate::relation::Relation;
use crate::version::{SHARDS_AT_ONCE, Tail};

/// The rows `before` are `kept` and `removed`, and the rows now are `kept` and `added`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Difference {
    pub before: Arc<Relation>,
    pub kept: Arc<Relation>,
    pub removed: Arc<Relation>,
    pub added: Arc<Relation>,
}

/// The part of a difference that lies in one file.
#[derive(Serialize, Deserialize)]
pub enum FileDifference {
    Removed(File),
    Added(NumberedFile, RowNumbers),
}

/// Rows that two files both store: for the older and for the newer, which file it is and where they start in it.
struct Overlap {
    starts: [(usize, u32); 2],
    rows: u32,
}

impl Difference {
    /// From the differences of all shards, in their order.
    pub fn new(before: &Arc<Relation>, now: &Relation, differences: Vec<FileDifference>) -> Difference {
        let (mut removed, mut added, mut replacements) = (vec![], vec![], vec![]);
        for difference in differences {
            match difference {
                FileDifference::Removed(file) => removed.push(file),
                FileDifference::Added(file, rows) => {
                    added.extend(file.1.only(&rows));
                    replacements.push((file.clone(), file.1.without(&rows)));
                }
            }
        }
        let mut kept = now.replacing(replacements);
        kept.statistics.rows = kept.rows_in_files();
        let [kept, removed, added] = [kept, before.with_files(removed), now.with_files(added)].map(Arc::new);
        Difference { before: before.clone(), kept, removed, added }
    }

    /// How many rows are removed, and how many added.
    pub fn counts(&self) -> [u64; 2] {
        [self.removed.statistics.rows, self.added.statistics.rows]
    }
}

impl Entry {
    /// The rows that an older version of the table has and this one lacks, and those that it has gained. Both may have rows that have only moved.
    pub async fn changes_since(&self, cluster: &Cluster, older: &Entry) -> Result<[Arc<Relation>; 2]> {
        let (before, now) = (&older.relations[0], &self.relations[0]);
        let (mut removed, mut added) = (vec![], vec![]);
        if let Some(tails) = self.appended_since(cluster, older).await? {
            added.extend(tails.into_iter().filter_map(|Tail { file, skipped_rows }| {
                let rows = (file.all_rows() - file.mask.rows()).into_iter().take(skipped_rows as usize);
                file.without(&rows.collect())
            }));
        } else {
            let keeps_places = self.table_version().moved_in() <= older.table_version().number;
            let of_shard = |shard| async move {
                let files = [before.numbered_files(cluster, shard).await?, now.numbered_files(cluster, shard).await?];
                Result::<_>::Ok(FileDifference::all(&files[0], &files[1], keeps_places))
            };
            let shards = 0..if now.is_replicated() { 1 } else { cluster.shard_count() };
            let differences: Vec<_> = stream::iter(shards).map(of_shard).buffered(SHARDS_AT_ONCE).try_concat().await?;
            for difference in differences {
                match difference {
                    FileDifference::Removed(file) => removed.push(file),
                    FileDifference::Added((_, file), rows) => added.extend(file.only(&rows)),
                }
            }
        }
        added.sort_by(File::compare_groups);
        Ok([before.with_files(removed), now.with_files(added)].map(Arc::new))
    }
}

impl FileDifference {
    /// Between the files that two versions have in one shard. It `keeps_places` if no row has moved within its group.
    pub fn all(before: &[NumberedFile], now: &[NumberedFile], keeps_places: bool) -> Vec<FileDifference> {
        let files = [before, now];
        let mut lone = files.map(|files| Vec::from_iter(files.iter().map(|(_, file)| file.all_rows())));
        for Overlap { starts, rows } in if keeps_places { by_place(before, now) } else { by_segment(before, now) } {
            for (side, other) in [(0, 1), (1, 0)] {
                let [(own, start), (theirs, their_start)] = [starts[side], starts[other]];
                let masked = files[other][theirs].1.mask.rows();
                lone[side][own].remove_range(start..start + rows);
                lone[side][own]
                    .extend(masked.range(their_start..their_start + rows).map(|at| at - their_start + start));
            }
        }
        let [removed, added] = lone;
        let removed = before.iter().zip(removed).filter_map(|((_, file), rows)| file.only(&rows));
        let added = now.iter().zip(added).filter(|((_, file), rows)| file.only(rows).is_some());
        let added = added.map(|(file, rows)| FileDifference::Added(file.clone(), rows));
        removed.map(FileDifference::Removed).chain(added).collect()
    }
}

fn by_place(before: &[NumberedFile], now: &[NumberedFile]) -> Vec<Overlap> {
    let (mut overlaps, mut starts) = (vec![], [(0, 0); 2]);
    while let (Some((_, old)), Some((_, new))) = (before.get(starts[0].0), now.get(starts[1].0)) {
        let left = [old.stored_rows() - starts[0].1, new.stored_rows() - starts[1].1];
        let rows = left[0].min(left[1]);
        let passed = match old.compare_groups(new) {
            std::cmp::Ordering::Less => [left[0], 0],
            std::cmp::Ordering::Greater => [0, left[1]],
            std::cmp::Ordering::Equal => {
                overlaps.push(Overlap { starts, rows });
                [rows; 2]
            }
        };
        for (side, (file, start)) in starts.iter_mut().enumerate() {
            (*file, *start) = if passed[side] == left[side] { (*file + 1, 0) } else { (*file, *start + passed[side]) };
        }
    }
    overlaps
}

fn by_segment(before: &[NumberedFile], now: &[NumberedFile]) -> Vec<Overlap> {
    let mut unpaired = HashMap::<_, Vec<usize>>::new();
    before.iter().enumerate().rev().for_each(|(at, (_, file))| unpaired.entry(file.segment).or_default().push(at));
    let overlap = |(at, (_, file)): (usize, &NumberedFile)| {
        Some(Overlap { starts: [(unpaired.get_mut(&file.segment)?.pop()?, 0), (at, 0)], rows: file.stored_rows() })
    };
    now.iter().enumerate().filter_map(overlap).collect()
}
