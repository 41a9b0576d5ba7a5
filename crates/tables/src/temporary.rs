//! A session's own tables and views.
//!
//! Their entries stay in the memory of the session's node. Their files are staged like any others, under a write that is
//! never committed, so the cluster keeps them for as long as that write runs, and collects them when it ends or its node
//! dies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use cluster::{Cluster, Write, WriteId};
use exact::Result;
use language::Kind;
use parking_lot::Mutex;

use crate::entry::{Entry, begin};

/// What a session has in the schema `pg_temp`.
#[derive(Default)]
pub struct Temporary {
    pub(crate) entries: Mutex<BTreeMap<String, Arc<Entry>>>,
    pub(crate) write: LazyWrite,
    /// The number that the entries are placed for.
    shard_count: AtomicU32,
}

impl Temporary {
    /// Tables that outlive a change in the number of shards do without their keys.
    pub(crate) fn adapt_to(&self, shard_count: u32) {
        if self.shard_count.swap(shard_count, Ordering::Relaxed) != shard_count {
            self.entries.lock().values_mut().for_each(|entry| *entry = Arc::new(entry.without_keys()));
        }
    }

    /// Gives back what failed statements have staged, if there is no table to keep it for. Not for use inside a transaction.
    pub async fn tidy(&self) {
        self.apply(BTreeMap::new()).await;
    }

    /// Makes a transaction's changes. Space is given back only when nothing is left.
    pub(crate) async fn apply(&self, changes: BTreeMap<String, Option<Arc<Entry>>>) {
        let is_empty = {
            let mut entries = self.entries.lock();
            for (name, entry) in changes {
                match entry {
                    Some(entry) => entries.insert(name, entry),
                    None => entries.remove(&name),
                };
            }
            entries.is_empty()
        };
        if is_empty && let Some(write) = self.write.take().await {
            write.discard().await;
            self.write.staged_bytes.store(0, Ordering::Relaxed);
        }
    }
}

/// A write that is begun when the first file is to be staged, and discarded if it is dropped.
#[derive(Default)]
pub(crate) struct LazyWrite {
    begun: tokio::sync::Mutex<Option<Write>>,
    /// Those that count against a quota.
    pub staged_bytes: Arc<AtomicU64>,
}

impl LazyWrite {
    pub async fn id(&self, cluster: &Cluster, table: &str, user: &str) -> Result<WriteId> {
        let mut write = self.begun.lock().await;
        if write.is_none() {
            *write = Some(begin(cluster, Kind::Table, table, user).await?);
        }
        Ok(write.as_ref().expect("it was begun").id())
    }

    pub async fn take(&self) -> Option<Write> {
        self.begun.lock().await.take()
    }
}

impl Drop for LazyWrite {
    fn drop(&mut self) {
        // Otherwise it would be listed as a failure, in the place of one that somebody wants to read.
        if let Some(write) = self.begun.get_mut().take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(write.discard());
        }
    }
}
