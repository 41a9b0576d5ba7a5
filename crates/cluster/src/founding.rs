//! Who says that a cluster is new.
//!
//! To a node, an empty folder looks the same at a first start and after a lost disk. So empty nodes found a cluster by
//! themselves only if they are more than any loss that one survives: three at least, with every seed among them, and not all
//! in one zone. Others wait for `whatif cluster init`.
//!
//! That order holds only while the command waits, and is stored nowhere, so it cannot found a second cluster after a later loss.
//! Nor does it overrule anything: the founder still listens for a cluster first, and any node that knows of one stops it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::config::Peering;
use crate::context::RETRY_AFTER;
use crate::etcd::voter::Voter;
use crate::node::Node;
use crate::transport::grpc::{Connections, method};
use crate::voters::known::CALLED_WITHIN;
use crate::{Error, Result};

pub(crate) const INIT_METHOD: &str = "/whatif.Peer/Init";
const FOUNDED_WITHIN: Duration = Duration::from_secs(60);

/// What has come of `whatif cluster init`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Initialised {
    /// The cluster is new, and the node serves.
    Founded,
    /// Nothing, since there is a cluster already.
    Exists,
}

/// A node's part in the founding of its cluster.
#[derive(Clone)]
pub(crate) struct Founder {
    pub node: Weak<Node>,
    pub voter: Option<Arc<Voter>>,
    pub peering: Peering,
    pub connections: Arc<Connections>,
}

impl Founder {
    pub fn router(self) -> axum::Router {
        let init = move |is_passed_on| {
            let founder = self.clone();
            async move { Some(founder.init(&*founder.node.upgrade()?, is_passed_on).await) }
        };
        axum::Router::new().route(INIT_METHOD, method(init))
    }

    /// Tells the log and the clients what is to be done, for as long as the node waits for the order.
    pub async fn ask_for_order(self, advice: watch::Sender<Option<String>>) {
        let Some(node) = self.node.upgrade() else { return };
        let words = format!(
            "this node is empty, and has found no cluster. To found a new one, run {}. If the cluster exists already, \
             start its other nodes instead",
            self.peering.command("init")
        );
        sleep(CALLED_WITHIN).await;
        while !self.knows_of_cluster(&node) {
            let has_looked = self.voter.is_some() || node.catalog.view().revision > 0;
            let is_unsure = self.voter.as_ref().is_some_and(|voter| voter.known.lock().awaits_order);
            let waits = is_unsure || (has_looked && !node.context.settings.founding.is_allowed());
            if advice.send_replace(waits.then(|| words.clone())).is_none() && waits {
                tracing::warn!("{words}");
            }
            sleep(RETRY_AFTER).await;
        }
        advice.send_replace(None);
    }

    fn knows_of_cluster(&self, node: &Node) -> bool {
        node.context.cluster().is_some()
            || self.voter.as_ref().is_some_and(|voter| voter.known.lock().knows_of_cluster())
    }

    async fn init(&self, node: &Node, is_passed_on: bool) -> Result<Initialised> {
        if node.context.cluster().is_some() {
            return Ok(Initialised::Exists);
        }
        let founding = &node.context.settings.founding;
        let (_order, deadline) = (founding.order(), Instant::now() + FOUNDED_WITHIN);
        let mut is_founded = false;
        while Instant::now() < deadline {
            let knows_of_cluster = self.knows_of_cluster(node);
            is_founded |= founding.has_begun();
            // The first seed founds the voters' catalog. In an operator's own etcd, the controller draws the first map.
            let founder = self.peering.seeds.first().cloned().or_else(|| node.catalog.controller_seen()?.address);
            match founder.filter(|founder| *founder != self.peering.address) {
                _ if is_founded && node.gatherer.handler.get().is_some() => return Ok(Initialised::Founded),
                _ if is_founded => {}
                _ if knows_of_cluster => return Ok(Initialised::Exists),
                Some(founder) if is_passed_on => {
                    return Err(Error::Invalid(format!(
                        "{} leaves the founding to {founder}; give all nodes the same --seeds, spelt as their --peer is",
                        self.peering.address
                    )));
                }
                Some(founder) => match self.pass_on(&founder).await? {
                    Initialised::Founded => is_founded = true,
                    Initialised::Exists => return Ok(Initialised::Exists),
                },
                None => {}
            }
            sleep(RETRY_AFTER).await;
        }
        Err(Error::Unreachable(format!(
            "the cluster does not serve yet. See that all {} of its founders run, look at their logs, and run this again",
            self.peering.founders
        )))
    }

    async fn pass_on(&self, founder: &str) -> Result<Initialised> {
        self.connections.invoke(founder, INIT_METHOD, true).await?
    }
}
