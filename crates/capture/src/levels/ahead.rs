//! Making a new capture's likeliest small levels before anyone asks.
//!
//! Only a lone node does. In a cluster the first scenario seldom comes to the node that would have them.

use exact::Result;
use provenance::Want;
use statement::{Call, LevelCache};
use tables::{Found, from_cluster};

use super::making::Order;
use super::{Attempt, CachedLevel, in_background, key_of};
use crate::stored::Capture;

/// For a capture that has just been committed. Returns at once.
pub(crate) fn make_ahead(call: &Call, name: &str) {
    if call.settings.level_cache() == LevelCache::Off || call.dataflow.cluster.node_count() > 1 {
        return;
    }
    let (dataflow, context, name) = (call.dataflow.detached(), crate::cost_context(call), name.to_owned());
    tokio::spawn(in_background(async move {
        let Some(snapshot) = dataflow.cluster.lookup(&name).await.map_err(from_cluster)? else { return Ok(()) };
        let (manifest, found) = (snapshot.id(), Found::new(snapshot)?);
        // By its first refresh, it is known which levels are read.
        let is_new = found.entry.origin().is_some_and(|origin| origin.refreshed.is_none());
        let Some(capture) = Capture::of(&found.entry)?.filter(|_| is_new) else { return Ok(()) };
        for live in capture.polynomials.content.likely_footprints(&capture.declaration, context) {
            let (cache, key) = (&dataflow.node.cache, key_of(manifest, &live, context));
            let (dataflow, found) = (dataflow.clone(), found.clone());
            let order = Order {
                dataflow,
                found,
                manifest,
                key,
                live,
                context,
                want: Want::Nothing,
                is_booked: true,
                gives_way: false,
                replaces_a_scan: false,
            };
            if !order.is_refused() && cache.get::<CachedLevel>(&key).is_none() {
                order.chore().begin().cancelled().await;
                // A scenario that wants more of it need not wait to try again.
                cache.remove::<Attempt>(&key);
            }
        }
        Result::Ok(())
    }));
}
