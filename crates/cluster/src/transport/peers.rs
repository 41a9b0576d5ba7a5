//! Calling other nodes, and telling the slow from the silent.
//!
//! No call has a time limit, since none can be right both for a scenario and for a capture. Instead a
//! peer that has been quiet for a while is pinged, and is silent if that goes unanswered too. It is then
//! a suspect, and is asked last, until it is heard again. All this is a guess, which safety never needs.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::latency::PingTimeout;
use super::message::{Envelope, Network, Reply, Request, Responder, Sender};
use crate::catalog::lease::CatalogClient;
use crate::context::Context;
use crate::placement::Map;
use crate::{Error, NodeId, Result};

const RECHECK_SUSPECT_EVERY: Duration = Duration::from_millis(500);
const LOOK_AT_MAP_EVERY: Duration = Duration::from_secs(1);

/// Calls other nodes, and remembers which have stopped answering.
pub(crate) struct Peers {
    pub context: Arc<Context>,
    pub(super) catalog: Arc<CatalogClient>,
    network: Arc<dyn Network>,
    /// Answers the calls that this node makes to itself.
    local: Weak<dyn Responder>,
    by_address: Mutex<BTreeMap<String, Arc<Peer>>>,
}

#[derive(Default)]
struct Peer {
    replies: AtomicU64,
    suspect: AtomicBool,
    /// Held during a ping, so that many calls share one.
    pinging: tokio::sync::Mutex<()>,
}

impl Peers {
    pub fn new(
        context: &Arc<Context>,
        catalog: &Arc<CatalogClient>,
        network: Arc<dyn Network>,
        local: Weak<dyn Responder>,
    ) -> Arc<Peers> {
        Arc::new(Peers {
            context: context.clone(),
            catalog: catalog.clone(),
            network,
            local,
            by_address: Mutex::default(),
        })
    }

    fn get(&self, address: &str) -> Arc<Peer> {
        let mut peers = self.by_address.lock();
        peers.get(address).cloned().unwrap_or_else(|| peers.entry(address.into()).or_default().clone())
    }

    pub fn is_suspect(&self, address: &str) -> bool {
        self.by_address.lock().get(address).is_some_and(|peer| peer.suspect.load(Relaxed))
    }

    /// Sorts nodes that are likely to answer before those that are not.
    pub fn suspicion(&self, map: &Map, node: NodeId) -> u8 {
        let member = &map.members[&node];
        if member.is_up() { self.is_suspect(&member.address).into() } else { 2 }
    }

    pub fn likeliest_first(&self, map: &Map, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.sort_by_cached_key(|&node| self.suspicion(map, node));
        nodes
    }

    fn envelope(&self, address: &str) -> Envelope {
        let settings = &self.context.settings;
        let sender = || Sender { address: settings.address.clone(), incarnation: settings.incarnation };
        let sender = (self.catalog.view().revision > 0).then(sender);
        Envelope { cluster: self.context.cluster(), address: address.into(), sender }
    }

    /// Waits for as long as it takes.
    pub async fn call(self: &Arc<Self>, address: &str, request: Request) -> Result<Reply> {
        if address == self.context.settings.address {
            let local = self.local.upgrade().ok_or_else(|| Error::Unreachable("the node is shutting down".into()))?;
            let stalled = || Error::Unreachable(format!("the disk of node {address} does not answer"));
            return local.answer(Some(&self.envelope(address)), request).await.ok_or_else(stalled);
        }
        // A node whose disk has stalled still takes notices and errands, and does nothing else.
        let shows_life = !matches!(request, Request::Notice(_) | Request::Errand(_));
        let reply = self.network.call(&self.envelope(address), request).await;
        if reply.is_err() {
            self.suspect(address);
        } else if shows_life {
            let peer = self.get(address);
            peer.replies.fetch_add(1, Relaxed);
            peer.suspect.store(false, Relaxed);
        }
        reply
    }

    /// Waits for as long as the peer shows signs of life.
    pub async fn ask(self: &Arc<Self>, address: &str, request: Request, ping_timeout: Duration) -> Result<Reply> {
        tokio::select! {
            biased;
            reply = self.call(address, request) => reply,
            () = self.silence(address, ping_timeout) => Err(Error::Unreachable(format!("node {address} does not answer"))),
        }
    }

    /// Returns when the peer is silent, which this node itself never is.
    pub async fn silence(self: &Arc<Self>, address: &str, ping_timeout: Duration) {
        if address == self.context.settings.address {
            return std::future::pending().await;
        }
        let peer = self.get(address);
        loop {
            let replies = peer.replies.load(Relaxed);
            let heard = || peer.replies.load(Relaxed) != replies;
            sleep(ping_timeout / 2).await;
            let ping = async {
                let _pinging = peer.pinging.lock().await;
                heard() || self.call(address, Request::Ping).await.is_ok()
            };
            if !heard() && timeout(ping_timeout, ping).await != Ok(true) && !heard() {
                return self.suspect(address);
            }
        }
    }

    /// Returns when the peer is silent and has lost its lease. Nobody then waits for the work that it has asked for.
    pub async fn departure(self: &Arc<Self>, address: &str) {
        let is_down = || {
            let map = self.catalog.view().map;
            map.find(address).is_none_or(|id| !map.members[&id].is_up())
        };
        loop {
            sleep(LOOK_AT_MAP_EVERY).await;
            if is_down() && self.ask(address, Request::Ping, PingTimeout::Ordinary.duration()).await.is_err() {
                return;
            }
        }
    }

    pub fn suspect(self: &Arc<Self>, address: &str) {
        let peer = self.get(address);
        if peer.suspect.swap(true, Relaxed) {
            return;
        }
        let peers = self.clone();
        let address = address.to_owned();
        self.context.spawn(async move {
            // Once the map has it as down, the map also tells when it is back.
            let is_up = |map: &Map| map.find(&address).is_some_and(|id| map.members[&id].is_up());
            while peer.suspect.load(Relaxed) && is_up(&peers.catalog.view().map) {
                let to = peers.envelope(&address);
                let ping = timeout(PingTimeout::Long.duration(), peers.network.call(&to, Request::Ping));
                if matches!(ping.await, Ok(Ok(_))) {
                    break;
                }
                sleep(RECHECK_SUSPECT_EVERY).await;
            }
            peer.suspect.store(false, Relaxed);
        });
    }

    pub async fn ask_each(
        self: &Arc<Self>,
        requests: Vec<(String, Request)>,
        ping_timeout: Duration,
    ) -> Vec<Option<Reply>> {
        join_all(
            requests.into_iter().map(async |(address, request)| self.ask(&address, request, ping_timeout).await.ok()),
        )
        .await
    }
}
