//! A session's own tables and views.
//!
//! Their entries stay in the memory of the session's node. Their files are staged like any others, under a write that is
//! never committed, so the cluster keeps them for as long as that write runs, and collects them when it ends or its node
//! dies. A node that is out of touch for a whole lease cannot be told from a dead one, so then the session has to end.

use std::collections::BTreeMap;
use std::sync::Arc;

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
}

impl Temporary {
    /// Whether the cluster has given its files up, as far as this node knows.
    pub async fn is_lost(&self) -> bool {
        self.write.0.lock().await.as_ref().is_some_and(Write::is_lost)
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
        }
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
