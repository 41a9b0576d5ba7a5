//! The files of writes that a recovery has given up.
//!
//! A catalog that was restored has gone back to an earlier revision. So these files pass for those of writes that it has yet
//! to begin, and `repair` leaves them until its revision has caught up. That is as well for an operator who has restored the
//! wrong backup. But they may hold rows that are to be erased, so a purge *renounces* them.
//!
//! But a member that has not been heard since the recovery may be on another side, which has those writes and may yet be kept
//! (`control::parting`). So until all are back or retired, unless the recovery is known to have lost nothing, a node keeps each file that the recovered catalog *disowns*: it was on the
//! disk when this process first saw that catalog, and no manifest of that has reached it since.
//!
//! A write is registered before it stages anything. So a file that was here before a transaction began, and has a number above
//! that transaction's revision, is of no write that the catalog knows. But the number is given out again, and that write may stage
//! the very same bytes. So a file stays if this node has since been asked to keep any of that number.

use std::collections::BTreeSet;

use tokio::sync::Mutex;

use crate::catalog::lease::CatalogClient;
use crate::catalog::{Read, Transaction, record};
use crate::disk::Disk;
use crate::{Result, Segment, WriteId};

/// Has every node delete the files that recoveries have given up so far, and one that is down when it returns.
pub(crate) async fn renounce(catalog: &CatalogClient) -> Result<()> {
    catalog.transact(&Transaction::default().put(record::RENOUNCED, &())).await.map(drop)
}

/// Deletes such files from this node's disk.
#[derive(Default)]
pub(crate) struct GivenUp {
    /// While files are being judged: the writes for which this node has been asked to keep one.
    kept_for: Mutex<Option<BTreeSet<WriteId>>>,
}

impl GivenUp {
    /// To be told of each segment before this node confirms a new copy of it.
    pub async fn spare(&self, segment: &Segment) {
        if let Some(writes) = &mut *self.kept_for.lock().await {
            writes.insert(segment.write());
        }
    }

    /// Removes those of the segments that have been renounced. They must have been here before the call, and no name may list them.
    pub async fn collect(&self, catalog: &CatalogClient, disk: &dyn Disk, segments: BTreeSet<Segment>) -> Result<()> {
        *self.kept_for.lock().await = Some(BTreeSet::new());
        let removed = self.remove_renounced(catalog, disk, segments).await;
        *self.kept_for.lock().await = None;
        removed
    }

    async fn remove_renounced(
        &self,
        catalog: &CatalogClient,
        disk: &dyn Disk,
        segments: BTreeSet<Segment>,
    ) -> Result<()> {
        let look = Transaction::default().read(Read::Stamp, record::EPOCH).read(Read::Stamp, record::RENOUNCED);
        let found = catalog.transact(&look).await?;
        if found.stamp(record::RENOUNCED) <= found.stamp(record::EPOCH) {
            return Ok(());
        }
        let mut removed = Ok(());
        for segment in segments.into_iter().filter(|segment| segment.write().0 > found.revision) {
            let kept_for = self.kept_for.lock().await;
            if kept_for.as_ref().is_some_and(|writes| !writes.contains(&segment.write())) {
                removed = removed.and(disk.remove(segment).await);
            }
        }
        removed
    }
}
