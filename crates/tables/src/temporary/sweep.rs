//! Getting rid of the temporary files that no table has.
//!
//! Files go a whole write at a time. So rows that were rolled back, rewritten or dropped would stay on the disks, out of any
//! purge's reach, for as long as a table has another file of their write. A *sweep* copies those other files to a new write, and ends
//! the old ones. It changes the tables only while the session does nothing with them. If it fails, all is as before, and it is tried again.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cluster::{Cluster, Segment, Write, WriteId};
use exact::Result;
use language::Kind;
use tokio::time::{Instant, sleep};

use super::{Charged, Temporary, discard_later};
use crate::entry::{Entry, begin};
use crate::errors::from_cluster;

const SWEEP_EVERY: Duration = Duration::from_secs(3);
/// A session rests so many times as long as its last sweep has copied.
const REST_RATIO: u32 = 4;
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

type Entries = BTreeMap<String, Arc<Entry>>;

/// Until the session ends. Its writes are listed as those to this table.
pub(super) async fn keep_sweeping(temporary: Weak<Temporary>, cluster: Cluster, table: String, user: String) {
    while temporary.strong_count() > 0 {
        sleep(SWEEP_EVERY).await;
        let Some((writes, kept)) = when_idle(&temporary, Temporary::littered).await.filter(|it| !it.0.is_empty())
        else {
            continue;
        };
        let began = Instant::now();
        let Ok(write) = begin(&cluster, Kind::Table, &table, &user).await else { continue };
        let copies = copy(&cluster, write.id(), &kept).await;
        let (took, mut write) = (began.elapsed(), Some(write));
        if let Ok(copies) = copies {
            let bytes = kept.iter().map(Segment::bytes).sum();
            when_idle(&temporary, |temporary, entries| {
                if segments_of(entries, &writes).iter().all(|segment| copies.contains_key(segment)) {
                    temporary.move_to(&copies, entries);
                    temporary.replace_writes(&writes, write.take().expect("this is done once"), bytes, entries);
                }
            })
            .await;
        }
        write.into_iter().for_each(discard_later);
        sleep(took * REST_RATIO).await;
    }
}

async fn copy(cluster: &Cluster, write: WriteId, segments: &[Segment]) -> Result<BTreeMap<Segment, Segment>> {
    let mut copies = BTreeMap::new();
    for segment in segments {
        let content = cluster.read(segment).await.map_err(from_cluster)?;
        let staged = cluster.stage_bytes(write, segment.place(), content).await.map_err(from_cluster)?;
        copies.insert(*segment, staged.segment());
    }
    Ok(copies)
}

/// Acts while the session has no transaction, and nothing that reads its tables. Absent if it has ended, or is about to.
async fn when_idle<T>(temporary: &Weak<Temporary>, act: impl FnOnce(&Temporary, &mut Entries) -> T) -> Option<T> {
    loop {
        {
            let temporary = temporary.upgrade().filter(|temporary| !temporary.is_lost())?;
            let (transactions, mut entries) = (temporary.transactions.lock(), temporary.entries.lock());
            let is_unread = |entry: &Arc<Entry>| {
                Arc::strong_count(entry) == 1 && entry.relations.iter().all(|it| Arc::strong_count(it) == 1)
            };
            if Arc::strong_count(&transactions) == 1 && entries.values().all(is_unread) {
                return Some(act(&temporary, &mut entries));
            }
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

/// One for each of the entries' files that is of these writes.
fn segments_of(entries: &Entries, writes: &[WriteId]) -> Vec<Segment> {
    let files = entries.values().flat_map(|entry| &entry.relations).flat_map(|relation| relation.loose_files());
    files.map(|file| file.segment).filter(|segment| writes.contains(&segment.write())).collect()
}

impl Temporary {
    /// The writes that have unused files, and their other files.
    fn littered(&self, entries: &mut Entries) -> (Vec<WriteId>, Vec<Segment>) {
        let writes = Vec::from_iter(
            self.writes.lock().iter().filter(|it| it.has_unused_files() && !it.is_read()).map(|it| it.write.id()),
        );
        let kept = segments_of(entries, &writes);
        (writes, kept)
    }

    fn move_to(&self, copies: &BTreeMap<Segment, Segment>, entries: &mut Entries) {
        for entry in entries.values_mut() {
            let mut moved = Entry::clone(entry);
            for file in moved.relations.iter_mut().flat_map(|relation| &mut Arc::make_mut(relation).files) {
                file.segment = *copies.get(&file.segment).unwrap_or(&file.segment);
            }
            *entry = Arc::new(moved);
            self.note_made(entry);
        }
    }

    fn replace_writes(&self, old: &[WriteId], write: Write, bytes: u64, entries: &Entries) {
        let used = segments_of(entries, &[write.id()]);
        let used_bytes = used.iter().map(Segment::bytes).sum();
        write.set_in_use(used.into_iter().collect());
        self.users_bytes.fetch_add(bytes, Ordering::Relaxed);
        let mut writes = self.writes.lock();
        writes
            .extract_if(.., |it| old.contains(&it.write.id()) && !it.is_read())
            .for_each(|it| discard_later(self.refund(it)));
        // At the front, where no more is staged under it.
        writes.insert(0, Charged { write, bytes, used_bytes, readers: Arc::default() });
    }
}
