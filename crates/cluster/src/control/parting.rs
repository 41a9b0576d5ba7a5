//! Keeping the files of a catalog that may have gone on elsewhere.
//!
//! An operator may recover the catalog from any voter's log, also beyond a cut, and may later keep either side (`voters::dispute`).
//! The names of the side that is kept then list files from before the two parted, and all copies of some lie on the other.
//!
//! Neither side can see the other. So while a member is away that may be on another, the controller holds what had a name at their
//! *parting*, as a reader would. That is never more than the cluster stored then. It ends when the member is back or retired.
//!
//! A purge lets go of all that is listed as superseded before it, since its rows must go whatever else needs their files. What it
//! *spares* it lists anew, in the same transaction. So whatever it has not judged goes, and what one purge has let go no other spares.

use std::collections::BTreeSet;

use crate::catalog::lease::CatalogClient;
use crate::catalog::record::{self, Revision, Superseded};
use crate::catalog::view::View;
use crate::catalog::{Read, Transaction};
use crate::placement::Member;
use crate::replication::given_up::renounce;
use crate::replication::manifests::Manifests;
use crate::{Result, Segment, Snapshot};

/// After so many lost races a purge spares nothing.
const TRIES_MAX: usize = 5;
/// For what the catalog adds to a transaction.
const SPARE_OPERATIONS: usize = 28;
/// Keeps a transaction well under etcd's limit on a request's bytes, however long the names are.
const CHANGES_MAX: usize = 1000;

/// The revisions between which another catalog may have branched off from this one.
#[derive(Clone, Copy)]
pub(super) struct Parting {
    pub earliest: Revision,
    pub latest: Revision,
}

impl Parting {
    /// Whether that catalog may name a manifest which this one has superseded at that revision.
    pub fn may_name(&self, manifest: Segment, superseded: Revision) -> bool {
        manifest.write().0 < self.latest && superseded > self.earliest
    }
}

/// Lets go of what is kept for another catalog, but for the superseded manifests that `spares` picks.
pub(crate) async fn let_go(
    catalog: &CatalogClient,
    manifests: &Manifests,
    spares: impl Fn(&Snapshot) -> bool,
) -> Result<()> {
    for _ in 0..TRIES_MAX {
        if catalog.refresh().await?.map.members.values().all(Member::is_up) {
            break;
        }
        let look = catalog.transact(&Transaction::default().read(Read::Stamp, record::RENOUNCED)).await?;
        let purged = look.stamp(record::RENOUNCED);
        let spared = manifests.superseded().await.iter().filter(|it| spares(it)).map(Snapshot::id).collect();
        let prefix = format!("{}{}+{:x}", record::SUPERSEDED, look.revision, catalog.context.settings.incarnation);
        let sparing = list_anew(spared, &prefix, &catalog.refresh().await?, purged, catalog.backend.conditions_max());
        let Some((own_key, _)) = sparing.changes.last().cloned() else { break };
        let sparing = sparing.expect(record::RENOUNCED, purged).put(record::RENOUNCED, &());
        if catalog.transact(&sparing.read(Read::Stamp, &own_key)).await?.stamp(&own_key) > 0 {
            return Ok(());
        }
    }
    renounce(catalog).await
}

/// Replaces the records of as many of these manifests as fit, the oldest first. An old record must not stay, since a heartbeat
/// tells of many pins by their first and last stamps, and so would keep all that lies between.
fn list_anew(
    spared: BTreeSet<Segment>,
    prefix: &str,
    view: &View,
    purged: Revision,
    operations_max: usize,
) -> Transaction {
    let all = &view.state.superseded;
    // A carried manifest has its files kept by a later record of its name.
    let relied_on = BTreeSet::from_iter(all.iter().filter(|(.., it)| it.carried).map(|(.., it)| &it.name));
    let mut spared = Vec::from_iter(spared);
    spared.sort_by_key(Segment::write);
    let changes_max = CHANGES_MAX.min(operations_max.saturating_sub(SPARE_OPERATIONS));
    let mut transaction = Transaction::default();
    for (number, manifest) in spared.into_iter().enumerate() {
        let records = Vec::from_iter(all.iter().filter(|(.., it)| it.manifest == manifest));
        let can_move = records.iter().all(|(stamp, _, it)| *stamp >= purged && !relied_on.contains(&it.name));
        if records.is_empty() || !can_move || transaction.changes.len() + records.len() >= changes_max {
            continue;
        }
        for (stamp, key, _) in &records {
            transaction = transaction.expect(key, *stamp).set(key, None);
        }
        let epitaph = records.iter().find_map(|(.., it)| it.epitaph.clone());
        let anew = Superseded { name: String::new(), manifest, carried: false, concerns: None, epitaph };
        transaction = transaction.put(&format!("{prefix}-{number}/"), &anew);
    }
    transaction
}
