//! Giving up a copy that belongs elsewhere.
//!
//! Shedding cannot race with itself. A node sheds a copy only if all the holders confirm theirs under the
//! very map by which it is no holder, and it neither sheds nor confirms by a map that it has left behind.
//! Each holder answers only as itself (`Envelope`), so those are the copies of as many other disks.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::RwLock;

use crate::catalog::lease::CatalogClient;
use crate::catalog::record::Revision;
use crate::catalog::view::View;
use crate::disk::Disk;
use crate::transport::latency::PingTimeout;
use crate::transport::peers::Peers;
use crate::{NodeId, Place, Result, Segment};

/// Sheds this node's surplus copies, and confirms its copies to others who would shed theirs.
pub(crate) struct Surplus {
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    shedding: RwLock<()>,
}

impl Surplus {
    pub fn new(disk: &Arc<dyn Disk>, catalog: &Arc<CatalogClient>, peers: &Arc<Peers>) -> Arc<Surplus> {
        Arc::new(Surplus {
            disk: disk.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            shedding: RwLock::default(),
        })
    }

    /// Removes those of the segments that all their holders have, and tells whether that is so for all. One that
    /// cannot be removed is an error, once the others have been.
    pub async fn shed(&self, view: &View, segments: &[Segment]) -> Result<bool> {
        let mut asked = BTreeMap::<NodeId, Vec<Segment>>::new();
        for segment in segments {
            let holders = view.map.holders_of(segment).iter().filter(|&&node| Some(node) != view.me);
            holders.for_each(|&holder| asked.entry(holder).or_default().push(*segment));
        }
        asked.retain(|node, _| view.map.members[node].is_up());
        let found = self.peers.who_holds(view, asked, Some(view.map_stamp), PingTimeout::Ordinary.duration()).await;
        let safe = found.iter().filter(|(segment, nodes)| nodes.len() == view.map.holders_of(segment).len());
        let safe: Vec<_> = safe.map(|(segment, _)| *segment).collect();
        let mut removed = Ok(());
        for segment in &safe {
            let _shedding = self.shedding.write().await;
            if self.catalog.view().map_stamp != view.map_stamp {
                return Ok(false);
            }
            if segment.place() != Place::Replicated {
                removed = removed.and(self.disk.remove(*segment).await);
            }
        }
        removed.map(|()| safe.len() == segments.len())
    }

    pub async fn confirm(&self, segments: &[Segment], map: Option<Revision>) -> Vec<bool> {
        // Waits out a removal that an older map allowed. None can begin after this.
        let agrees = {
            let _not_shedding = self.shedding.read().await;
            map.is_none_or(|stamp| stamp == self.catalog.view().map_stamp)
        };
        let mut held = Vec::with_capacity(segments.len());
        for &segment in segments {
            held.push(agrees && self.catalog.context.pulse.watch(segment, self.disk.holds(segment)).await == Ok(true));
        }
        held
    }
}
