//! Keeping the files of versions that have no manifest, for a cursor that outlasts its transaction.
//!
//! A temporary table's files are kept by their write, which the session does not end meanwhile. All others get a manifest without
//! a name, which is committed with the transaction. It reaches no file that the cursor's versions lack, since those may be purged.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{Names, Segment, Snapshot, Write};
use exact::Result;
use language::is_temporary;
use parking_lot::Mutex;

use crate::entry::{Entry, Found};
use crate::errors::from_cluster;
use crate::listing::Listing;
use crate::transaction::{Changes, Transaction};

/// Keeps the files of some versions.
pub struct Hold {
    /// Those that are not temporary.
    versions: Vec<Listing>,
    manifest: Mutex<Option<Snapshot>>,
    _temporary_writes: Vec<Arc<()>>,
}

fn loose_segments(version: &Entry) -> impl Iterator<Item = Segment> {
    version.relations.iter().flat_map(|relation| relation.loose_files()).map(|file| file.segment)
}

impl Transaction {
    /// For those of the versions that it has made, or that are temporary. They must be read as it leaves them.
    pub async fn hold(&self, read: Vec<&mut Found>) -> Result<Arc<Hold>> {
        let (mut versions, mut writes) = (vec![], BTreeSet::new());
        for found in read {
            let Found { entry, snapshot: None } = found else { continue };
            if is_temporary(&entry.table.name) {
                writes.extend(loose_segments(entry).map(|segment| segment.write()));
            } else if entry.relations.iter().any(|relation| relation.has_edited_lists()) {
                let write = self.write_id(&entry.table.name).await?;
                let relisted = Entry::clone(entry).listing(&self.cluster, write).await?;
                *entry = Arc::new(relisted.entry.clone());
                versions.push(relisted);
            } else {
                versions.push(Listing::of_committed_lists(Entry::clone(entry)));
            }
        }
        let _temporary_writes = self.temporary.keep_running(&writes);
        let hold = Arc::new(Hold { versions, manifest: Mutex::default(), _temporary_writes });
        let mut holds = self.holds.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        holds.push(Arc::downgrade(&hold));
        Ok(hold)
    }

    /// Gives its holds their manifests, before `write` commits its `changes` to `base`. Tells whether any depends on that commit.
    pub(crate) async fn complete_holds(&self, write: &mut Write, base: &Names, changes: &Changes) -> Result<bool> {
        let holds = Vec::from_iter(self.holds.lock().drain(..).filter_map(|hold| hold.upgrade()));
        let mut needs_commit = false;
        for hold in holds {
            let segments = Vec::from_iter(hold.versions.iter().flat_map(|version| loose_segments(&version.entry)));
            let trees = Vec::from_iter(hold.versions.iter().flat_map(Listing::trees));
            if segments.is_empty() && trees.is_empty() {
                continue;
            }
            let mut sources = vec![];
            // A table may have had another name.
            for name in changes.keys() {
                let is_read = |found: &Found| hold.versions.iter().any(|version| version.entry.id == found.entry.id);
                sources.extend(Found::readable_among(base, name).await?.filter(is_read).and_then(|it| it.snapshot));
            }
            let manifest = write.keep_for_a_reader(segments, trees, sources).await.map_err(from_cluster)?;
            *hold.manifest.lock() = Some(manifest);
            needs_commit = true;
        }
        Ok(needs_commit)
    }
}
