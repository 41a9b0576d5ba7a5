//! Keeping the files of versions that have no manifest, for a cursor that outlasts its transaction.
//!
//! | A file of | Is kept by |
//! |---|---|
//! | a temporary table | its write, which the session does not end meanwhile |
//! | the transaction's own write | a manifest without a name, which is committed with the transaction |
//! | an earlier write | the manifest that its table had when the transaction began |

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{Names, Segment, Snapshot, Write};
use exact::Result;
use language::is_temporary;
use parking_lot::Mutex;

use crate::entry::{Entry, Found};
use crate::errors::from_cluster;
use crate::transaction::{Changes, Transaction};

/// Keeps the files of some versions.
pub struct Hold {
    /// Those that are not temporary.
    versions: Vec<Arc<Entry>>,
    manifests: Mutex<Vec<Snapshot>>,
    _temporary_writes: Vec<Arc<()>>,
}

fn loose_segments(version: &Arc<Entry>) -> impl Iterator<Item = Segment> {
    version.relations.iter().flat_map(|relation| relation.loose_files()).map(|file| file.segment)
}

impl Transaction {
    /// For versions that it has made, or that are temporary.
    pub fn hold(&self, versions: Vec<Arc<Entry>>) -> Arc<Hold> {
        let (temporary, versions): (Vec<_>, _) = versions.into_iter().partition(|it| is_temporary(&it.table.name));
        let writes = temporary.iter().flat_map(loose_segments).map(|segment| segment.write()).collect();
        let _temporary_writes = self.temporary.keep_running(&writes);
        let hold = Arc::new(Hold { versions, manifests: Mutex::default(), _temporary_writes });
        let mut holds = self.holds.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        holds.push(Arc::downgrade(&hold));
        hold
    }

    /// Gives its holds their manifests, before `write` commits its `changes` to `base`. Tells whether any depends on that commit.
    pub(crate) async fn complete_holds(&self, write: &mut Write, base: &Names, changes: &Changes) -> Result<bool> {
        let holds = Vec::from_iter(self.holds.lock().drain(..).filter_map(|hold| hold.upgrade()));
        let (id, mut needs_commit) = (write.id(), false);
        for hold in holds {
            let has_earlier_files = |version: &&Arc<Entry>| {
                version.relations.iter().any(|relation| relation.tree().is_some())
                    || loose_segments(version).any(|segment| segment.write() != id)
            };
            let earlier = BTreeSet::from_iter(hold.versions.iter().filter(has_earlier_files).map(|version| version.id));
            // A table may have had another name.
            for name in changes.keys() {
                let found = Found::readable_among(base, name).await?.filter(|found| earlier.contains(&found.entry.id));
                hold.manifests.lock().extend(found.and_then(|found| found.snapshot));
            }
            let own = Vec::from_iter(hold.versions.iter().flat_map(loose_segments).filter(|it| it.write() == id));
            if !own.is_empty() {
                let manifest = write.keep_for_a_reader(own).await.map_err(from_cluster)?;
                hold.manifests.lock().push(manifest);
                needs_commit = true;
            }
        }
        Ok(needs_commit)
    }
}
