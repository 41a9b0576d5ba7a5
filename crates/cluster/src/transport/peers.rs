//! Calling other nodes, and telling the slow from the silent.
//!
//! No call has a time limit, since none can be right both for a scenario and for a capture. Instead a
//! peer that has been quiet for a while is pinged, and is silent if that goes unanswered too. It is then
//! a suspect, and is asked last, until it is heard again. All this is a guess, which safety never needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::latency::PingTimeout;
use super::message::{Network, Reply, Request, Responder};
use super::news::{News, Silences};
use crate::catalog::lease::CatalogClient;
use crate::context::Context;
use crate::placement::Map;
use crate::{Error, NodeId, Result};

const RECHECK_SUSPECT_EVERY: Duration = Duration::from_millis(500);

/// Calls other nodes, and remembers which have stopped answering.
pub(crate) struct Peers {
    pub context: Arc<Context>,
    pub(super) catalog: Arc<CatalogClient>,
    network: Arc<dyn Network>,
    /// Answers the calls that this node makes to itself.
    local: Weak<dyn Responder>,
    by_address: Mutex<BTreeMap<String, Arc<Peer>>>,
    silences: Mutex<Silences>,
}

#[derive(Default)]
struct Peer {
    replies: AtomicU64,
    suspect: AtomicBool,
    heard_at: Mutex<Option<Instant>>,
    /// Wakes those who wait for it, when somebody else has found it silent.
    found_silent: Notify,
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
            silences: Mutex::default(),
        })
    }

    fn get(&self, address: &str) -> Arc<Peer> {
        let mut peers = self.by_address.lock();
        peers.get(address).cloned().unwrap_or_else(|| peers.entry(address.into()).or_default().clone())
    }

    fn is_suspect(self: &Arc<Self>, address: &str) -> bool {
        if self.silences.lock().has(address) {
            self.suspect(address);
        }
        self.by_address.lock().get(address).is_some_and(|peer| peer.suspect.load(Relaxed))
    }

    /// Sorts nodes that are likely to answer before those that are not.
    pub fn suspicion(self: &Arc<Self>, map: &Map, node: NodeId) -> u8 {
        let member = &map.members[&node];
        if member.is_up() { self.is_suspect(&member.address).into() } else { 2 }
    }

    pub fn likeliest_first(self: &Arc<Self>, map: &Map, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.sort_by_cached_key(|&node| self.suspicion(map, node));
        nodes
    }

    /// Waits for as long as it takes.
    pub async fn call(self: &Arc<Self>, address: &str, request: Request) -> Result<Reply> {
        if address == self.context.settings.address {
            let local = self.local.upgrade().ok_or_else(|| Error::Unreachable("the node is shutting down".into()))?;
            return Ok(match local.answer(request).await {
                Reply::WithNews(_, reply) => *reply,
                reply => reply,
            });
        }
        let request = match request.carries_news().then(|| self.news()).flatten() {
            Some(news) => Request::WithNews(news, Box::new(request)),
            None => request,
        };
        let reply = self.network.call(address, request).await.inspect_err(|_| self.suspect(address))?;
        self.note_heard(address);
        let Reply::WithNews(news, reply) = reply else { return Ok(reply) };
        self.learn(news);
        Ok(*reply)
    }

    /// Has `answer` answer a request, and swaps news with its caller.
    pub async fn answer<F: Future<Output = Reply>>(
        &self,
        mut request: Request,
        answer: impl FnOnce(Request) -> F,
    ) -> Reply {
        if let Request::WithNews(news, inner) = request {
            self.learn(news);
            request = *inner;
        }
        let carries_news = request.carries_news();
        let reply = answer(request).await;
        match carries_news.then(|| self.news()).flatten() {
            Some(news) => Reply::WithNews(news, Box::new(reply)),
            None => reply,
        }
    }

    fn news(&self) -> Option<News> {
        let news = self.silences.lock().news();
        news.filter(|_| self.catalog.view().is_upgraded())
    }

    fn learn(&self, news: News) {
        for (address, at) in news.silences().filter(|(address, _)| *address != self.context.settings.address) {
            // A peer that this node heard while the other's ping was out is silent only to the other.
            if self.get(&address).heard_at.lock().is_none_or(|heard_at| heard_at + PingTimeout::Short.duration() <= at)
            {
                self.note_silent(&address, at);
            }
        }
    }

    fn note_silent(&self, address: &str, at: Instant) {
        let is_new = {
            let mut silences = self.silences.lock();
            let is_new = !silences.has(address);
            silences.note(address, at);
            is_new
        };
        if is_new {
            self.get(address).found_silent.notify_waiters();
        }
    }

    fn note_heard(&self, address: &str) {
        let peer = self.get(address);
        peer.replies.fetch_add(1, Relaxed);
        *peer.heard_at.lock() = Some(Instant::now());
        self.silences.lock().forget(address);
        peer.suspect.store(false, Relaxed);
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
        tokio::select! {
            biased;
            // Another's guess is good enough only where a wrong one costs little.
            () = peer.found_silent.notified(), if ping_timeout <= PingTimeout::Short.duration() => {}
            () = self.unanswered_ping(address, &peer, ping_timeout) => self.note_silent(address, Instant::now()),
        }
        self.suspect(address);
    }

    async fn unanswered_ping(self: &Arc<Self>, address: &str, peer: &Peer, ping_timeout: Duration) {
        loop {
            let replies = peer.replies.load(Relaxed);
            let heard = || peer.replies.load(Relaxed) != replies;
            sleep(ping_timeout / 2).await;
            let ping = async {
                let _pinging = peer.pinging.lock().await;
                heard() || self.call(address, Request::Ping).await.is_ok()
            };
            if !heard() && timeout(ping_timeout, ping).await != Ok(true) && !heard() {
                return;
            }
        }
    }

    /// The suspects, and those of the `pinged` that do not answer in time. A suspicion may come of a short timeout, so under
    /// a longer one it is tested again.
    pub async fn suspects(self: &Arc<Self>, pinged: &[String], ping_timeout: PingTimeout) -> Vec<String> {
        let mut doubted = BTreeSet::from_iter(pinged.iter().cloned());
        let is_suspect = |(_, peer): &(&String, &Arc<Peer>)| peer.suspect.load(Relaxed);
        doubted.extend(self.by_address.lock().iter().filter(is_suspect).map(|(address, _)| address.clone()));
        doubted.remove(&self.context.settings.address);
        let test = async |address: String| {
            let is_silent = (ping_timeout == PingTimeout::Short && self.is_suspect(&address))
                || !matches!(timeout(ping_timeout.duration(), self.call(&address, Request::Ping)).await, Ok(Ok(_)));
            is_silent.then_some(address).inspect(|address| self.suspect(address))
        };
        join_all(doubted.into_iter().map(test)).await.into_iter().flatten().collect()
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
                let ping = timeout(PingTimeout::Long.duration(), peers.network.call(&address, Request::Ping));
                if matches!(ping.await, Ok(Ok(_))) {
                    return peers.note_heard(&address);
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
