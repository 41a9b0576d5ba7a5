//! Keeping the files of a catalog that may have gone on elsewhere.
//!
//! An operator may recover the catalog from any voter's log, also beyond a cut, and may later keep either side (`voters::dispute`).
//! The names of the side that is kept then list files from before the two parted, and all copies of some lie on the other.
//!
//! Neither side can see the other. So while a member is away that may be on another, the controller holds what had a name at their
//! *parting*, as a reader would. That is never more than the cluster stored then. It ends when the member is back or is ordered to
//! retire, and for no other reason: a purge says that it is not done (`erasure`), and a full disk stays full.
//!
//! A recovered catalog may also lack changes that the other side has. Each node keeps those files by itself (`replication::given_up`).

use crate::Segment;
use crate::catalog::record::Revision;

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
