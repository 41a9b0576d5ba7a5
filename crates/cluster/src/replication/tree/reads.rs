//! What this node's statements read that no name need list: their shuffles, and versions that have been superseded.
//!
//! A holder cannot know that it owes these, so the reader's node sees to their copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Trees;
use super::vouch::Claim;
use crate::catalog::view::View;
use crate::context::UNREACHABLE_TIMEOUT;
use crate::replication::manifests::LiveSet;
use crate::{NodeId, Segment};

impl Trees {
    /// Of a manifest that is yet to be [loaded](crate::replication::manifests::Manifests::load_held) it has only the manifest itself.
    fn being_read(&self) -> BTreeSet<Claim> {
        let mut claims = BTreeSet::from_iter(self.scratch.kept().into_iter().map(Claim::File));
        for pin in self.catalog.superseded_pins() {
            claims.insert(Claim::File(pin.id));
            claims.extend(pin.loaded().iter().flat_map(Claim::all_of));
        }
        claims
    }

    /// What is being read, without what is plainly a name's too.
    pub fn being_read_beside(&self, named: &LiveSet) -> BTreeSet<Claim> {
        named.unclaimed(self.being_read())
    }

    /// As [`crate::replication::copies::Replicator::find_short`], of all that is claimed and the `named` manifests do not reach.
    /// It leaves out what is no longer being read, or has no copy to make more from.
    pub async fn find_short_being_read(
        &self,
        view: &View,
        claims: BTreeSet<Claim>,
        named: BTreeSet<Segment>,
    ) -> BTreeMap<Segment, Vec<NodeId>> {
        let unvouched = async {
            let segments = self.unvouched(view, claims.clone()).await.segments;
            if segments.is_empty() { segments } else { self.part_around(named, &segments).await.unlisted(segments) }
        };
        let unvouched = UNREACHABLE_TIMEOUT.scope(Duration::ZERO, Box::pin(unvouched)).await;
        let mut short = self.replicator.find_short(view, &Vec::from_iter(unvouched), None).await;
        if !short.is_empty() {
            // The statement may have ended, and the others have collected theirs.
            let left = &self.being_read() & &claims;
            let is_tree_left = left.iter().any(|claim| matches!(claim, Claim::List(_)));
            let is_read = |file| if claims.contains(&file) { left.contains(&file) } else { is_tree_left };
            short.retain(|segment, _| is_read(Claim::File(*segment)));
            self.replicator.keep_repairable(view, &mut short).await;
        }
        short
    }
}
