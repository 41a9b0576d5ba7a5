//! Calling other nodes, and telling the slow from the silent.
//!
//! No call has a time limit, since none can be right both for a scenario and for a capture. Instead a
//! peer that has been quiet for a while is pinged, and is silent if that goes unanswered too. It is then
//! a suspect, and is asked last, until it is heard again. All this is a guess, which safety never needs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::message::{Reply, Request};
use crate::node::Node;
use crate::placement::{Cell, Map, NodeId};
use crate::tree::DIRECT_NODES_MAX;
use crate::view::View;
use crate::{Error, Result};

const RECHECK_SUSPECT_EVERY: Duration = Duration::from_millis(500);

/// How long a ping may go unanswered.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Patience {
    /// Someone is waiting, and a wrong guess costs little.
    Short,
    Ordinary,
    /// A wrong guess repeats dear work.
    Long,
}

impl Patience {
    pub fn duration(self) -> Duration {
        Duration::from_millis(match self {
            Patience::Short => 300,
            Patience::Ordinary => 1000,
            Patience::Long => 3000,
        })
    }
}

#[derive(Default)]
pub(crate) struct Peers(Mutex<BTreeMap<String, Arc<Peer>>>);

#[derive(Default)]
struct Peer {
    replies: AtomicU64,
    suspect: AtomicBool,
    /// Held during a ping, so that many calls share one.
    pinging: tokio::sync::Mutex<()>,
}

impl Peers {
    fn get(&self, address: &str) -> Arc<Peer> {
        let mut peers = self.0.lock();
        peers.get(address).cloned().unwrap_or_else(|| peers.entry(address.into()).or_default().clone())
    }

    fn is_suspect(&self, address: &str) -> bool {
        self.0.lock().get(address).is_some_and(|peer| peer.suspect.load(Relaxed))
    }
}

impl Node {
    /// Sorts nodes that are likely to answer before those that are not.
    pub fn doubt(&self, map: &Map, node: NodeId) -> u8 {
        let member = &map.members[&node];
        if member.is_up() { self.peers.is_suspect(&member.address).into() } else { 2 }
    }

    pub fn likeliest_first(&self, map: &Map, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.sort_by_cached_key(|&node| self.doubt(map, node));
        nodes
    }

    /// Waits for as long as it takes.
    pub async fn call(self: &Arc<Self>, address: &str, request: Request) -> Result<Reply> {
        if address == self.settings.address {
            return Ok(self.answer(request).await);
        }
        let reply = self.network.call(address, request).await;
        let peer = self.peers.get(address);
        if reply.is_ok() {
            peer.replies.fetch_add(1, Relaxed);
            peer.suspect.store(false, Relaxed);
        } else {
            self.suspect(address);
        }
        reply
    }

    /// Waits for as long as the peer shows signs of life.
    pub async fn ask(self: &Arc<Self>, address: &str, request: Request, patience: Duration) -> Result<Reply> {
        tokio::select! {
            biased;
            reply = self.call(address, request) => reply,
            () = self.silence(address, patience) => Err(Error::Unreachable(format!("node {address} does not answer"))),
        }
    }

    /// Returns when the peer is silent, which this node itself never is.
    pub async fn silence(self: &Arc<Self>, address: &str, patience: Duration) {
        if address == self.settings.address {
            return std::future::pending().await;
        }
        let peer = self.peers.get(address);
        loop {
            let replies = peer.replies.load(Relaxed);
            let heard = || peer.replies.load(Relaxed) != replies;
            sleep(patience / 2).await;
            let ping = async {
                let _pinging = peer.pinging.lock().await;
                heard() || self.call(address, Request::Ping).await.is_ok()
            };
            if !heard() && timeout(patience, ping).await != Ok(true) && !heard() {
                return self.suspect(address);
            }
        }
    }

    pub fn suspect(self: &Arc<Self>, address: &str) {
        let (node, peer, address) = (self.clone(), self.peers.get(address), address.to_owned());
        if peer.suspect.swap(true, Relaxed) {
            return;
        }
        self.spawn(async move {
            // Once the map has it as down, the map also tells when it is back.
            let is_up = |map: &Map| map.find(&address).is_some_and(|id| map.members[&id].is_up());
            while peer.suspect.load(Relaxed) && is_up(&node.view().map) {
                let ping = timeout(Patience::Long.duration(), node.network.call(&address, Request::Ping));
                if matches!(ping.await, Ok(Ok(_))) {
                    break;
                }
                sleep(RECHECK_SUSPECT_EVERY).await;
            }
            peer.suspect.store(false, Relaxed);
        });
    }

    /// Sends each of many nodes a request, cell by cell. Those that are silent have no reply.
    pub async fn survey(
        self: &Arc<Self>,
        view: &View,
        requests: Vec<(NodeId, Request)>,
        patience: Duration,
    ) -> BTreeMap<NodeId, Reply> {
        let mut cells = BTreeMap::<Cell, (Vec<NodeId>, Vec<(String, Request)>)>::new();
        for (node, request) in requests {
            let (nodes, requests) = cells.entry(view.map.members[&node].cell).or_default();
            nodes.push(node);
            requests.push((view.map.address(node).into(), request));
        }
        let replies = cells.into_iter().map(async |(cell, (nodes, requests))| {
            nodes.into_iter().zip(self.survey_cell(view, cell, requests, patience).await)
        });
        join_all(replies).await.into_iter().flatten().filter_map(|(node, reply)| Some((node, reply?))).collect()
    }

    async fn survey_cell(
        self: &Arc<Self>,
        view: &View,
        cell: Cell,
        requests: Vec<(String, Request)>,
        patience: Duration,
    ) -> Vec<Option<Reply>> {
        if requests.len() > DIRECT_NODES_MAX && view.me.is_none_or(|me| view.map.members[&me].cell != cell) {
            for relay in self.relays(view, cell) {
                let request = Request::Relay { requests: requests.clone(), patience };
                if let Ok(Reply::Relayed(replies)) = self.ask(view.map.address(relay), request, patience).await {
                    return replies;
                }
            }
        }
        self.ask_each(requests, patience).await
    }

    pub async fn ask_each(
        self: &Arc<Self>,
        requests: Vec<(String, Request)>,
        patience: Duration,
    ) -> Vec<Option<Reply>> {
        join_all(requests.into_iter().map(async |(address, request)| self.ask(&address, request, patience).await.ok()))
            .await
    }
}
