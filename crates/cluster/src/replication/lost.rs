//! Telling what is gone from what is only out of reach.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::manifests::Manifests;
use crate::catalog::record;
use crate::catalog::view::View;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::{Error, NodeId, Result, Segment};

/// A manifest that takes longer to find may be gone.
const DOUBTED_AFTER: Duration = Duration::from_millis(300);
const DOUBTED_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// What one name has lost.
pub struct Loss {
    /// The name.
    pub name: String,
    /// Those of which no node that answers has a copy. If the manifest is among them, it is the only one that is known.
    pub segments: BTreeSet<Segment>,
}

impl Manifests {
    /// Returns once every node, down or not, has denied having this manifest, though a name stands for it. Anything less
    /// proves nothing, and a listing may leave out only what is certainly gone.
    pub(super) async fn proof_of_loss(&self, manifest: Segment) -> Error {
        sleep(DOUBTED_AFTER).await;
        loop {
            let view = self.catalog.view();
            // The holders are asked first, since all nodes may be looking for it at once.
            if self.all_deny(&view, view.map.holders_of(&manifest).to_vec(), manifest).await
                && self.all_deny(&view, view.map.members.keys().copied().collect(), manifest).await
                && let Ok(now) = self.catalog.refresh().await
                && now.map.members.keys().eq(view.map.members.keys())
                && [view, now].iter().all(|view| view.state.holds().iter().any(|hold| hold.id == manifest))
            {
                return Error::Lost("no node has a copy of its manifest".into());
            }
            sleep(DOUBTED_AGAIN_AFTER).await;
        }
    }

    async fn all_deny(&self, view: &View, nodes: Vec<NodeId>, segment: Segment) -> bool {
        let requests = nodes.iter().map(|node| (*node, Request::Holds { segments: vec![segment], map: None }));
        let replies = self.peers.broadcast(view, requests.collect(), PingTimeout::Ordinary.duration()).await;
        nodes.iter().all(|node| matches!(replies.get(node), Some(Reply::Held(held)) if held == &[false]))
    }

    /// The names that list a segment of which no node that answers has a copy.
    pub async fn losses(self: &Arc<Self>) -> Result<Vec<Loss>> {
        let (view, keys) = self.catalog.fresh(|_| false).await?;
        let listed = keys
            .bindings
            .iter()
            .filter_map(|(key, binding)| Some((key.strip_prefix(record::NAMES)?, binding.hold.clone()?)));
        let listed = listed.map(async |(name, hold)| {
            let manifest = hold.id;
            let segments = self.load(hold).await.map_or(vec![manifest], |snapshot| snapshot.segments().to_vec());
            Loss { name: name.into(), segments: segments.into_iter().collect() }
        });
        let mut losses = join_all(listed).await;
        // The holders have nearly all. Everyone is asked twice for the rest, since a copy may move home during one look.
        for asks_everyone in [false, true, true] {
            let mut asked = BTreeMap::<NodeId, Vec<Segment>>::new();
            for segment in BTreeSet::from_iter(losses.iter().flat_map(|loss| &loss.segments)) {
                let nodes = if asks_everyone {
                    view.map.members.keys().copied().collect()
                } else {
                    view.map.holders_of(segment).to_vec()
                };
                nodes.into_iter().for_each(|node| asked.entry(node).or_default().push(*segment));
            }
            let found = self.peers.who_holds(&view, asked, None, PingTimeout::Ordinary.duration()).await;
            losses.iter_mut().for_each(|loss| loss.segments.retain(|segment| !found.contains_key(segment)));
        }
        losses.retain(|loss| !loss.segments.is_empty());
        Ok(losses)
    }
}
