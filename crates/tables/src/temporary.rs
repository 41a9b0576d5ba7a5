//! A session's own tables and views.
//!
//! Their entries stay in the memory of the session's node. Their files are staged like any others, under a write that is
//! never committed, so the cluster keeps them for as long as that write runs, and collects them when it ends or its node
//! dies. A node that is out of touch for a whole lease cannot be told from a dead one, so then the session has to end.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use cluster::{Cluster, Write, WriteId};
use exact::Result;
use language::{Kind, is_temporary};
use parking_lot::Mutex;

use crate::entry::{Entry, begin};
use crate::errors::encode;

/// What a session has in the schema `pg_temp`.
#[derive(Default)]
pub struct Temporary {
    pub(crate) entries: Mutex<BTreeMap<String, Arc<Entry>>>,
    pub(crate) write: LazyWrite,
    /// All that has been staged under the write, whether or not a table still has it.
    bytes: AtomicU64,
    users_bytes: TemporaryBytes,
    /// Each entry that the session has made, with its size. A temporary name, a block or a savepoint may still have it.
    made: Mutex<Vec<(Weak<Entry>, usize)>>,
}

/// What the temporary files of all of one user's sessions on this node take.
pub type TemporaryBytes = Arc<AtomicU64>;

impl Temporary {
    /// Without any tables yet.
    pub fn new(users_bytes: TemporaryBytes) -> Temporary {
        Temporary {
            entries: Mutex::default(),
            write: LazyWrite::default(),
            bytes: AtomicU64::new(0),
            users_bytes,
            made: Mutex::default(),
        }
    }

    /// Counts a file that is to be staged, unless the user would then have more than `bytes_max`.
    pub fn charge(&self, bytes: u64, bytes_max: u64) -> bool {
        let add = |taken: u64| Some(taken + bytes).filter(|sum| *sum <= bytes_max);
        let is_charged = self.users_bytes.try_update(Ordering::Relaxed, Ordering::Relaxed, add).is_ok();
        self.bytes.fetch_add(if is_charged { bytes } else { 0 }, Ordering::Relaxed);
        is_charged
    }

    /// What has been charged to the user, in all sessions.
    pub fn users_bytes(&self) -> u64 {
        self.users_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn note_made(&self, entry: &Arc<Entry>) {
        // The files of any other table are listed in its manifest, which the node has anyway.
        let bytes = if is_temporary(&entry.table.name) { encode(&**entry).len() } else { entry.definition_bytes() };
        self.made.lock().push((Arc::downgrade(entry), bytes));
    }

    /// The encoded size of the entries that only this session holds, temporary or not yet committed.
    pub fn entries_bytes(&self) -> usize {
        let mut made = self.made.lock();
        made.retain(|(entry, _)| entry.strong_count() > 0);
        made.iter().map(|(_, bytes)| bytes).sum()
    }

    fn refund(&self) {
        self.users_bytes.fetch_sub(self.bytes.swap(0, Ordering::Relaxed), Ordering::Relaxed);
    }

    /// Whether the cluster has given its files up, as far as this node knows.
    pub async fn is_lost(&self) -> bool {
        self.write.0.lock().await.as_ref().is_some_and(Write::is_lost)
    }

    /// Makes a transaction's changes. Space is given back only when no table has a file left.
    pub(crate) async fn apply(&self, changes: BTreeMap<String, Option<Arc<Entry>>>) {
        let is_empty = {
            let mut entries = self.entries.lock();
            for (name, entry) in changes {
                match entry {
                    Some(entry) => entries.insert(name, entry),
                    None => entries.remove(&name),
                };
            }
            entries.values().flat_map(|entry| &entry.relations).all(|relation| relation.files().is_empty())
        };
        if is_empty && let Some(write) = self.write.take().await {
            self.refund();
            write.discard().await;
        }
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        self.refund();
    }
}

/// A write that is begun when the first file is to be staged, and discarded if it is dropped.
#[derive(Default)]
pub(crate) struct LazyWrite(tokio::sync::Mutex<Option<Write>>);

impl LazyWrite {
    pub async fn id(&self, cluster: &Cluster, table: &str, user: &str) -> Result<WriteId> {
        let mut write = self.0.lock().await;
        if write.is_none() {
            *write = Some(begin(cluster, Kind::Table, table, user).await?);
        }
        Ok(write.as_ref().expect("it was begun").id())
    }

    pub async fn take(&self) -> Option<Write> {
        self.0.lock().await.take()
    }
}

impl Drop for LazyWrite {
    fn drop(&mut self) {
        // Otherwise it would be listed as a failure, in the place of one that somebody wants to read.
        if let Some(write) = self.0.get_mut().take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(write.discard());
        }
    }
}
