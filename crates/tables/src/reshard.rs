//! What becomes of entries when the number of shards changes, in a cluster that grows or by a restore into another.
//!
//! A relation with a key promises that each row lies in the shard that its key hashes to, and that holds for one number
//! of shards only. A relation without a key promises nothing, and is right under any. So the change has three steps,
//! after each of which every answer is exact:
//!
//! ```text
//! without_keys   no row moves; joins and groupings that were local now shuffle
//!                the number of shards changes
//! rekeyed        each table is written anew, and its captures are made again
//! ```

use std::sync::Arc;

use algebra::Distribution;
use cluster::{Change, Cluster, Decision, Move, Names};
use exact::Result;
use futures::{StreamExt, TryStreamExt, stream};
use language::Kind;

use crate::entry::{Body, Entry, Found, begin};
use crate::errors::{from_cluster, to_cluster};
use crate::file::File;
use crate::records::{PinnedTable, Version};
use crate::relation::Relation;
use crate::version::NewFiles;

/// So many names fit into one commit of any catalog.
const NAMES_A_COMMIT: usize = 8;
const COMMITS_IN_FLIGHT: usize = 8;

/// Suspends all keys, and gives the cluster this many shards.
pub async fn grow(cluster: &Cluster, user: &str, shard_count: u32) -> Result<()> {
    let prepare = async |cluster: Cluster, names: Names| {
        if cluster.shard_count() == shard_count {
            return Ok(());
        }
        let mut keyed = vec![];
        for name in Vec::from_iter(names.starting_with("").map(str::to_owned)) {
            if Found::among(&names, &name).await.map_err(to_cluster)?.is_some_and(|found| found.entry.has_keys()) {
                keyed.push(name);
            }
        }
        let commits = Vec::from_iter(keyed.chunks(NAMES_A_COMMIT).map(|lot| suspend_keys(&cluster, user, lot)));
        stream::iter(commits).buffer_unordered(COMMITS_IN_FLIGHT).try_collect().await.map_err(to_cluster)
    };
    cluster.grow(shard_count, prepare).await.map_err(from_cluster)
}

/// Has these names, which must fit into one commit, do without their keys.
pub async fn suspend_keys(cluster: &Cluster, user: &str, lot: &[String]) -> Result<()> {
    let decide = async |names: Names| {
        let mut decision = Decision::default();
        for name in lot {
            let change = match Found::among(&names, name).await? {
                Some(found) => found.entry.without_keys().manifest([&found])?,
                None => Change::Keep,
            };
            decision.changes.insert(name.clone(), change);
        }
        Ok(decision)
    };
    let write = begin(cluster, Kind::Table, &lot[0], user).await?;
    write.commit(vec![], async |names| decide(names).await.map_err(to_cluster)).await.map_err(from_cluster)
}

impl PinnedTable {
    /// Whether the entry has that version's rows, only placed by their key again.
    pub fn was_rekeyed_as(&self, entry: &Entry) -> bool {
        entry
            .version()
            .is_some_and(|version| version.table == self.id && version.rekeyed == Some((self.number, version.number)))
    }
}

impl Entry {
    /// Whether it is right only for the present number of shards.
    pub(crate) fn has_keys(&self) -> bool {
        self.relations.iter().any(|relation| key(relation).is_some())
    }

    /// The same rows in the same files, of which it no longer says that they are placed by a key.
    pub(crate) fn without_keys(&self) -> Entry {
        let mut entry = self.clone();
        if let Body::Table(version) = &mut entry.body {
            version.suspended_key = key(&self.relations[0]).or(version.suspended_key);
        }
        for relation in entry.relations.iter_mut().filter(|relation| key(relation).is_some()) {
            Arc::make_mut(relation).statistics.distribution = Distribution::Sharded { key: None, split: vec![] };
        }
        entry
    }

    /// What a restore makes of it, from a backup of so many shards.
    pub fn restored(&self, shard_count: u32, to: Move) -> Entry {
        let mut entry = if shard_count == to.shard_count { self.clone() } else { self.without_keys() };
        if let Body::Table(version) = &mut entry.body
            && shard_count > to.shard_count
        {
            // The rows that were appended since an older version are no longer the last of their shards.
            version.rewritten_in = version.rewritten_in.max(version.number);
        }
        for relation in &mut entry.relations {
            let moved = |file: &File| File { segment: to.apply(file.segment), ..file.clone() };
            let files = relation.files().iter().map(moved).collect();
            Arc::make_mut(relation).set_files(files);
        }
        entry
    }

    /// If it is a table whose key is suspended: its next version, which has the key again and as yet no rows.
    pub fn rekeyed(&self) -> Option<Entry> {
        let key = self.version()?.suspended_key?;
        let next = self.next_alteration();
        // Appending the rows makes one more version.
        let rekeyed = Some((self.table_version().number, next.number + 1));
        let version = Version { suspended_key: None, rekeyed, summary: Default::default(), ..next };
        let mut entry = self.clone();
        let distribution = Distribution::Sharded { key: Some(key), split: vec![] };
        Arc::make_mut(&mut entry.relations[0]).statistics.distribution = distribution;
        Some(entry.with_files(version, vec![], &NewFiles::default()))
    }
}

fn key(relation: &Relation) -> Option<usize> {
    if let Distribution::Sharded { key, .. } = relation.statistics.distribution { key } else { None }
}
