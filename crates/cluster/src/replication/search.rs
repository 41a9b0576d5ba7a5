//! The last resort for a segment that is nowhere the map knows of: asking every node.
//!
//! When one node needs that, many do, and for many segments. So a group leaves it to one of its nodes, whose *sweep* asks along
//! the tree for all that has been wanted since the last. The larger the cluster, the rarer the sweeps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::Segment;
use crate::catalog::lease::CatalogClient;
use crate::catalog::view::View;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;
use crate::transport::tree::{CANDIDATES_MAX, is_large};

const PAUSE_FOR_EACH_NODE: Duration = Duration::from_millis(2);

pub(crate) struct Search {
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    /// What the next sweep will ask for, and where it will put what it finds.
    next: Mutex<(BTreeSet<Segment>, Arc<SetOnce<Places>>)>,
    /// Held during a sweep and the pause after it.
    sweeping: tokio::sync::Mutex<()>,
}

type Places = BTreeMap<Segment, Vec<String>>;

impl Search {
    pub fn new(catalog: &Arc<CatalogClient>, peers: &Arc<Peers>) -> Arc<Search> {
        let (next, sweeping) = Default::default();
        Arc::new(Search { catalog: catalog.clone(), peers: peers.clone(), next, sweeping })
    }

    /// The addresses of the nodes that have the segment.
    pub async fn find(self: &Arc<Self>, view: &View, segment: Segment) -> Vec<String> {
        let map = &view.map;
        let Some(me) = view.me.filter(|_| is_large(map)) else { return self.sweep_for(segment).await };
        let sweepers = self.peers.likeliest_first(map, map.group(map.members[&me].group, 0));
        for sweeper in sweepers.into_iter().take(CANDIDATES_MAX) {
            let asking =
                self.peers.ask(map.address(sweeper), Request::Search(segment), PingTimeout::Ordinary.duration());
            if let Ok(Reply::Places(places)) = asking.await {
                return places;
            }
        }
        Vec::new()
    }

    /// The same, by this node's next sweep.
    pub async fn sweep_for(self: &Arc<Self>, segment: Segment) -> Vec<String> {
        let found = {
            let (wanted, found) = &mut *self.next.lock();
            if wanted.is_empty() {
                self.peers.context.spawn(self.clone().sweep());
            }
            wanted.insert(segment);
            found.clone()
        };
        let places = self.peers.context.stop.run_until_cancelled(found.wait()).await;
        places.and_then(|places| places.get(&segment)).cloned().unwrap_or_default()
    }

    async fn sweep(self: Arc<Self>) {
        let _sweeping = self.sweeping.lock().await;
        let (wanted, found) = std::mem::take(&mut *self.next.lock());
        metrics::counter!("whatif_searches_total").increment(1);
        let view = self.catalog.view().without_names();
        let map = &view.map;
        let asked = map.up().map(|node| (node, Vec::from_iter(wanted.iter().copied()))).collect();
        let holders = self.peers.who_holds(&view, asked, None, PingTimeout::Ordinary.duration()).await;
        let addresses = |nodes: Vec<_>| nodes.into_iter().map(|node| map.address(node).into()).collect();
        let places = holders.into_iter().map(|(segment, nodes)| (segment, addresses(nodes)));
        drop(found.set(places.collect()));
        let pause = PAUSE_FOR_EACH_NODE * map.members.len() as u32;
        self.peers.context.settings.backoff().between(pause, pause).pause().await;
    }
}
