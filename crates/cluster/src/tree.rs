//! Through whom a node reaches all the others.
//!
//! ```text
//! one cell       coordinator ─────────────────────────────────────── holders
//! a few cells    coordinator ────────────────── a relay in each cell ── holders
//! many cells     coordinator ── a hub in each district ── relays ────── holders
//! ```
//!
//! Each node has hubs and relays of its own, so all take turns at combining, and always the same, so that its peers are
//! few and its links to them warm.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::Pace;
use crate::message::Request;
use crate::node::Node;
use crate::peers::Patience;
use crate::placement::{Cell, Map, NodeId};
use crate::view::View;

/// So few are asked directly, not through a relay or a hub.
pub(crate) const DIRECT_NODES_MAX: usize = 2;
/// How many relays a coordinator asks itself. Long work may have large outputs, which take longer to combine.
const RELAYS_MAX: usize = 24;
const LONG_RELAYS_MAX: usize = 12;
/// How many nodes are tried as a cell's relay or a district's hub: one more than may be lost.
pub(crate) const CANDIDATES_MAX: usize = 3;
/// With how many of those a link is kept open.
const CANDIDATES_WARM: usize = 2;
/// Some networks forget a route after half a minute.
const WARM_EVERY: Duration = Duration::from_secs(20);

/// The cells in about as many districts as each has cells, or all in one if a node can combine what they send.
pub(crate) fn districts(map: &Map, pace: Pace) -> Vec<Vec<Cell>> {
    let cells = Vec::from_iter(map.members.values().map(|member| member.cell).collect::<BTreeSet<_>>());
    let relays_max = if pace == Pace::Long { LONG_RELAYS_MAX } else { RELAYS_MAX };
    let count = if cells.len() > relays_max { cells.len().isqrt() } else { 1 };
    (0..count).map(|place| cells[cells.len() * place / count..cells.len() * (place + 1) / count].to_vec()).collect()
}

impl Node {
    /// The other nodes through which this one reaches a cell, the likeliest first.
    pub fn relays(&self, view: &View, cell: Cell) -> Vec<NodeId> {
        let mut nodes = view.map.cell(cell, view.me.unwrap_or_default());
        nodes.retain(|&node| Some(node) != view.me);
        self.likeliest_first(&view.map, nodes).into_iter().take(CANDIDATES_MAX).collect()
    }

    /// The same for a district. They are in different cells.
    pub fn hubs(&self, view: &View, district: &[Cell]) -> Vec<NodeId> {
        let home = view.me.map_or(0, |me| view.map.members[&me].cell);
        let cells =
            district.iter().cycle().skip(home as usize % district.len()).take(CANDIDATES_MAX.min(district.len()));
        cells.filter_map(|&cell| self.relays(view, cell).first().copied()).collect()
    }

    /// Keeps open the links that a scenario will want, since a first packet can take long.
    pub async fn keep_links_warm(self: Arc<Self>) {
        loop {
            let view = self.view();
            let peers = self.usual_peers(&view).into_iter().map(|node| &view.map.members[&node]);
            let pings = peers.filter(|peer| peer.is_up()).map(|peer| (peer.address.clone(), Request::Ping)).collect();
            drop(view);
            self.ask_each(pings, Patience::Long.duration()).await;
            sleep(WARM_EVERY).await;
        }
    }

    fn usual_peers(&self, view: &View) -> BTreeSet<NodeId> {
        let Some(home) = view.me.map(|me| view.map.members[&me].cell) else { return BTreeSet::new() };
        let districts = districts(&view.map, Pace::Interactive);
        let near = districts.iter().filter(|district| district.contains(&home)).flatten();
        let hubs = districts.iter().filter(|_| districts.len() > 1).map(|district| self.hubs(view, district));
        let gatherers = near.map(|&cell| self.relays(view, cell)).chain(hubs);
        let gatherers = gatherers.flat_map(|candidates| candidates.into_iter().take(CANDIDATES_WARM));
        view.map.cell(home, 0).into_iter().chain(gatherers).collect()
    }
}
