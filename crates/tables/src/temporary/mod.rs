//! A session's own tables and views.
//!
//! Their entries stay in the memory of the session's node. Their files are staged like any others, under writes that are
//! never committed, so the cluster keeps a file for as long as its write runs, and collects it when that ends or its node
//! dies. A write ends when no table has any of its files, so transactions take writes of their own while there are few.
//! One that is only partly used is ended by a `sweep`.
//!
//! A node that is out of touch for a whole lease cannot be told from a dead one, so then the session has to end.

mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use cluster::{Cluster, Segment, Write, WriteId};
use exact::Result;
use futures::future::join_all;
use language::{Kind, is_temporary};
use parking_lot::Mutex;

use crate::entry::{Entry, begin};
use crate::errors::encode;

/// A session's writes. Every heartbeat names them all. Half are kept for leaving a write that has unused files.
const WRITES_MAX: usize = 8;

/// What a session has in the schema `pg_temp`.
#[derive(Default)]
pub struct Temporary {
    pub(crate) entries: Mutex<BTreeMap<String, Arc<Entry>>>,
    /// The last is the one that files are staged under.
    writes: Mutex<Vec<Charged>>,
    users_bytes: TemporaryBytes,
    /// Each entry that the session has made, with its size. A temporary name, a block or a savepoint may still have it.
    made: Mutex<Vec<(Weak<Entry>, usize)>>,
    is_in_doubt: AtomicBool,
    /// Each of the session's transactions holds a clone.
    pub(crate) transactions: Mutex<Arc<()>>,
    is_swept: AtomicBool,
}

struct Charged {
    write: Write,
    /// All that has been staged under it, whether or not a table still has it.
    bytes: u64,
    /// What the tables had of that at the last look.
    used_bytes: u64,
    /// Each held cursor that reads any of its files has a clone.
    readers: Arc<()>,
}

impl Charged {
    fn is_read(&self) -> bool {
        Arc::strong_count(&self.readers) > 1
    }

    fn has_unused_files(&self) -> bool {
        self.used_bytes < self.bytes
    }
}

/// What the temporary files of all of one user's sessions on this node take.
pub type TemporaryBytes = Arc<AtomicU64>;

impl Temporary {
    /// Without any tables yet.
    pub fn new(users_bytes: TemporaryBytes) -> Temporary {
        Temporary {
            entries: Mutex::default(),
            writes: Mutex::default(),
            users_bytes,
            made: Mutex::default(),
            is_in_doubt: AtomicBool::new(false),
            transactions: Mutex::default(),
            is_swept: AtomicBool::new(false),
        }
    }

    /// Counts a file that is to be staged, unless the user would then have more than `bytes_max`.
    pub fn charge(&self, bytes: u64, bytes_max: u64) -> bool {
        let mut writes = self.writes.lock();
        let Some(last) = writes.last_mut() else { return false };
        let add = |taken: u64| Some(taken + bytes).filter(|sum| *sum <= bytes_max);
        let is_charged = self.users_bytes.try_update(Ordering::Relaxed, Ordering::Relaxed, add).is_ok();
        last.bytes += if is_charged { bytes } else { 0 };
        is_charged
    }

    /// Whether it has a table or a view that has been committed.
    pub fn has_entries(&self) -> bool {
        !self.entries.lock().is_empty()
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

    /// Whether the cluster has given its files up, as far as this node knows.
    pub fn is_lost(&self) -> bool {
        self.writes.lock().iter().any(|charged| charged.write.is_lost())
    }

    /// Whether a transaction that changed them may or may not have committed. Neither their old rows nor their new ones
    /// are then sure to agree with the other tables.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(Ordering::Relaxed)
    }

    pub(crate) fn put_in_doubt(&self) {
        self.is_in_doubt.store(true, Ordering::Relaxed);
    }

    /// After a commit: whether the disks keep a file that no table has, because a table has another of the same write.
    pub fn has_unused_files(&self) -> bool {
        self.writes.lock().iter().any(Charged::has_unused_files)
    }

    /// None of these writes is ended before what this gives is dropped. A sweep then sees to it.
    pub(crate) fn keep_running(&self, writes: &BTreeSet<WriteId>) -> Vec<Arc<()>> {
        self.writes.lock().iter().filter(|it| writes.contains(&it.write.id())).map(|it| it.readers.clone()).collect()
    }

    /// The write for a transaction that has staged no temporary file yet.
    async fn next_write(self: &Arc<Self>, cluster: &Cluster, table: &str, user: &str) -> Result<WriteId> {
        if !self.is_swept.swap(true, Ordering::Relaxed) {
            tokio::spawn(sweep::keep_sweeping(
                Arc::downgrade(self),
                cluster.without_ticket(),
                table.into(),
                user.into(),
            ));
        }
        self.end_unused_writes().await;
        {
            let writes = self.writes.lock();
            if let Some(last) = writes.last()
                && writes.len() >= if last.has_unused_files() { WRITES_MAX } else { WRITES_MAX / 2 }
            {
                return Ok(last.write.id());
            }
        }
        let write = begin(cluster, Kind::Table, table, user).await?;
        let id = write.id();
        self.writes.lock().push(Charged { write, bytes: 0, used_bytes: 0, readers: Arc::default() });
        Ok(id)
    }

    /// Makes a transaction's changes.
    pub(crate) async fn apply(&self, changes: BTreeMap<String, Option<Arc<Entry>>>) {
        for (name, entry) in changes {
            match entry {
                Some(entry) => self.entries.lock().insert(name, entry),
                None => self.entries.lock().remove(&name),
            };
        }
        self.end_unused_writes().await;
    }

    /// Only while no transaction has temporary files of its own.
    async fn end_unused_writes(&self) {
        let mut used = BTreeMap::<WriteId, Vec<Segment>>::new();
        for relation in self.entries.lock().values().flat_map(|entry| &entry.relations) {
            for file in relation.loose_files() {
                used.entry(file.segment.write()).or_default().push(file.segment);
            }
        }
        let is_unused = |charged: &mut Charged| {
            let Some(segments) = used.remove(&charged.write.id()).or_else(|| charged.is_read().then(Vec::new)) else {
                return true;
            };
            charged.used_bytes = segments.iter().map(Segment::bytes).sum();
            charged.write.set_in_use(segments.into_iter().collect());
            false
        };
        let unused: Vec<_> = self.writes.lock().extract_if(.., is_unused).map(|charged| self.refund(charged)).collect();
        join_all(unused.into_iter().map(Write::discard)).await;
    }

    /// Entries change only at a commit, so one that none of them uses cannot be a later transaction's either.
    fn end_if_unused(&self, write: WriteId) {
        let has_file = |entry: &Arc<Entry>| {
            entry.relations.iter().flat_map(|relation| relation.loose_files()).any(|file| file.segment.write() == write)
        };
        if !self.entries.lock().values().any(has_file) {
            let unused = self.writes.lock().extract_if(.., |it| it.write.id() == write && !it.is_read()).next();
            unused.into_iter().for_each(|charged| discard_later(self.refund(charged)));
        }
    }

    fn refund(&self, charged: Charged) -> Write {
        self.users_bytes.fetch_sub(charged.bytes, Ordering::Relaxed);
        charged.write
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        std::mem::take(self.writes.get_mut()).into_iter().for_each(|charged| discard_later(self.refund(charged)));
    }
}

/// A write that is merely dropped would be listed as a failure, in the place of one that somebody wants to read.
fn discard_later(write: Write) {
    if let Ok(runtime) = tokio::runtime::Handle::try_current() {
        runtime.spawn(write.discard());
    }
}

/// The one of the session's writes that a transaction stages its temporary files under. It is ended with the transaction,
/// unless a table then has a file of it.
pub(crate) struct TemporaryWrite {
    pub id: WriteId,
    temporary: Arc<Temporary>,
}

impl TemporaryWrite {
    pub async fn begin(temporary: &Arc<Temporary>, cluster: &Cluster, table: &str, user: &str) -> Result<Self> {
        Ok(TemporaryWrite { id: temporary.next_write(cluster, table, user).await?, temporary: temporary.clone() })
    }
}

impl Drop for TemporaryWrite {
    fn drop(&mut self) {
        self.temporary.end_if_unused(self.id);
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
        self.0.get_mut().take().into_iter().for_each(discard_later);
    }
}
