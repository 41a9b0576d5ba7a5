//! Who had which right to an entry when it was dropped. Cursors, commits and old snapshots that outlast it are judged by that.

use std::collections::BTreeMap;
use std::sync::Arc;

use cluster::{Cluster, Epitaph};
use exact::Result;
use serde::{Deserialize, Serialize};

use crate::annotations::{Grants, RoleRef};
use crate::entry::Entry;
use crate::errors::{decode, encode, from_cluster};

/// Of one commit's. It is less than the catalog has to spare, so that no grants can keep a table from being dropped.
const SPELLED_OUT_BYTES_MAX: usize = 8 << 10;

#[derive(Serialize, Deserialize)]
enum LastRights {
    Were(RoleRef, Grants),
    /// Tells only whether they were still those that a statement saw.
    Digest(u64),
}

fn digest(entry: &Entry) -> u64 {
    let hash = blake3::hash(&encode(&(&entry.owner, &entry.annotations.grants)));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

/// For the commit that drops these, by their names.
pub(crate) fn epitaphs(dropped: Vec<Arc<Entry>>) -> BTreeMap<String, Epitaph> {
    let mut bytes_left = SPELLED_OUT_BYTES_MAX;
    let epitaph = |entry: Arc<Entry>| {
        let mut text = encode(&LastRights::Were(entry.owner.clone(), entry.annotations.grants.clone()));
        match bytes_left.checked_sub(text.len()) {
            Some(left) => bytes_left = left,
            None => text = encode(&LastRights::Digest(digest(&entry))),
        }
        (entry.table.name.clone(), Epitaph { of: entry.id.0, text })
    };
    dropped.into_iter().map(epitaph).collect()
}

impl Entry {
    /// For one that has been dropped: the same, with the owner and the grants that it had last. Absent if those are unknown.
    pub async fn with_last_rights(&self, cluster: &Cluster) -> Result<Option<Entry>> {
        let Some(text) = Box::pin(cluster.epitaph(self.id.0)).await.map_err(from_cluster)? else { return Ok(None) };
        Ok(match decode(&text)? {
            LastRights::Were(owner, grants) => {
                let mut last = Entry { owner, ..self.clone() };
                last.annotations.grants = grants;
                Some(last)
            }
            LastRights::Digest(last) => (last == digest(self)).then(|| self.clone()),
        })
    }
}
