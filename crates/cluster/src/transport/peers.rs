//! Calling other nodes, and telling the slow from the silent.
//!
//! No call has a time limit, since none can be right both for a scenario and for a capture. Instead a
//! peer that has been quiet for a while is pinged, and is silent if that goes unanswered too. It is then
//! a suspect, and is asked last, until it is heard again. All this is a guess, which safety never needs.
//!
//! Busy is not dead. Pings are answered on the network's threads, which run no statement and outrank those that do. Any reply
//! is a sign of life. And time in which this node was late itself does not count, since the answer may be waiting to be read.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::isolation::Isolation;
use super::latency::{PingTimeout, listen_for};
use super::message::{Envelope, Network, Reply, Request, Responder, Sender};
use crate::catalog::lease::CatalogClient;
use crate::context::Context;
use crate::gate::desk::Desk;
use crate::placement::Map;
use crate::retry::Budget;
use crate::{Error, NodeId, Result};

const RECHECK_AFTER_FIRST: Duration = Duration::from_millis(250);
const RECHECK_AFTER_MAX: Duration = Duration::from_millis(750);
/// The pause between pings grows to this part of the wait so far, since many may be waiting for one node.
const PAUSE_ONE_IN: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_millis(750);
const LOOK_AT_MAP_EVERY: Duration = Duration::from_secs(1);

/// Calls other nodes, and remembers which have stopped answering.
pub(crate) struct Peers {
    pub context: Arc<Context>,
    pub catalog: Arc<CatalogClient>,
    /// For all requests to other nodes that repeat one.
    pub budget: Budget,
    pub desk: Desk,
    pub(super) isolation: Isolation,
    network: Arc<dyn Network>,
    /// Answers the calls that this node makes to itself.
    local: Weak<dyn Responder>,
    by_address: Mutex<BTreeMap<String, Arc<Peer>>>,
}

#[derive(Default)]
struct Peer {
    replies: AtomicU64,
    heard: Mutex<Option<Instant>>,
    suspected: Mutex<Option<Instant>>,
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
            budget: Budget::default(),
            desk: Desk::default(),
            isolation: Isolation::default(),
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
        self.is_suspect_for(address, Duration::ZERO)
    }

    pub(super) fn is_suspect_for(&self, address: &str, time: Duration) -> bool {
        let suspected = self.by_address.lock().get(address).and_then(|peer| *peer.suspected.lock());
        suspected.is_some_and(|since| since.elapsed() >= time)
    }

    pub fn was_heard_within(&self, address: &str, time: Duration) -> bool {
        let heard = self.by_address.lock().get(address).and_then(|peer| *peer.heard.lock());
        heard.is_some_and(|heard| heard.elapsed() < time)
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
        let shows_life = !matches!(request, Request::Notice(_) | Request::Errand(_) | Request::Links);
        let reply = self.network.call(&self.envelope(address), request).await;
        if reply.is_err() {
            self.suspect(address);
        } else if shows_life {
            let peer = self.get(address);
            peer.replies.fetch_add(1, Relaxed);
            *peer.heard.lock() = Some(Instant::now());
            *peer.suspected.lock() = None;
        }
        reply
    }

    /// Waits for as long as the peer shows signs of life. A small request makes no new link in a large cluster.
    pub async fn ask(self: &Arc<Self>, address: &str, request: Request, ping_timeout: Duration) -> Result<Reply> {
        let view = self.catalog.view().without_names();
        let node = request.is_small().then(|| view.map.find(address)).flatten();
        match node.filter(|&node| self.is_far(&view, node)) {
            Some(node) => {
                let mut replies = self.broadcast(&view, vec![(node, request)], ping_timeout).await;
                replies.remove(&node).ok_or_else(|| no_answer(address))
            }
            None => self.ask_directly(address, request, ping_timeout).await,
        }
    }

    pub(super) async fn ask_directly(
        self: &Arc<Self>,
        address: &str,
        request: Request,
        ping_timeout: Duration,
    ) -> Result<Reply> {
        tokio::select! {
            biased;
            reply = self.call(address, request) => reply,
            () = self.silence(address, ping_timeout) => Err(no_answer(address)),
        }
    }

    /// Returns when the peer is silent, which this node itself never is.
    pub async fn silence(self: &Arc<Self>, address: &str, ping_timeout: Duration) {
        if address == self.context.settings.address || fail::eval("peers::patient", drop).is_some() {
            return std::future::pending().await;
        }
        let (peer, began) = (self.get(address), Instant::now());
        loop {
            let replies = peer.replies.load(Relaxed);
            let heard = || peer.replies.load(Relaxed) != replies;
            sleep((began.elapsed() / PAUSE_ONE_IN).min(PAUSE_MAX).max(ping_timeout / 2)).await;
            let ping = async {
                let _pinging = peer.pinging.lock().await;
                heard() || self.call(address, Request::Ping).await.is_ok()
            };
            if !heard() && listen_for(ping_timeout, ping).await != Some(true) && !heard() {
                return self.suspect(address);
            }
        }
    }

    /// Returns when the peer has been silent for as long as it had answered before, counted from the call. To give work up
    /// then costs at most as much again as has been spent waiting.
    pub async fn lasting_silence(self: &Arc<Self>, address: &str) {
        let (began, peer) = (Instant::now(), self.get(address));
        loop {
            self.silence(address, PingTimeout::Ordinary.duration()).await;
            if peer.heard.lock().is_none_or(|heard| heard.elapsed() >= heard - began) {
                return;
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
        let since = Some(Instant::now());
        match &mut *peer.suspected.lock() {
            Some(_) => return,
            suspected => *suspected = since,
        }
        let peers = self.clone();
        let address = address.to_owned();
        self.context.spawn(async move {
            // Once the map has it as down, the map also tells when it is back.
            let is_up = |map: &Map| map.find(&address).is_some_and(|id| map.members[&id].is_up());
            let mut backoff = peers.context.settings.backoff().between(RECHECK_AFTER_FIRST, RECHECK_AFTER_MAX);
            while *peer.suspected.lock() == since && is_up(&peers.catalog.view().map) {
                let to = peers.envelope(&address);
                let ping = timeout(PingTimeout::Long.duration(), peers.network.call(&to, Request::Ping));
                if matches!(ping.await, Ok(Ok(_))) {
                    *peer.heard.lock() = Some(Instant::now());
                    break;
                }
                backoff.pause().await;
            }
            peer.suspected.lock().take_if(|latest| Some(*latest) == since);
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

fn no_answer(address: &str) -> Error {
    Error::Unreachable(format!("node {address} does not answer"))
}
