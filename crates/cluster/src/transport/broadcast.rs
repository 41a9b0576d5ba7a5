//! Asking many nodes at once, through one relay in each group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use super::message::{Reply, Request};
use super::peers::Peers;
use super::tree::DIRECT_NODES_MAX;
use crate::catalog::record::Revision;
use crate::catalog::view::View;
use crate::placement::GroupId;
use crate::{NodeId, Segment};

impl Peers {
    /// Sends each of many nodes a request, group by group. Those that are silent have no reply.
    pub async fn broadcast(
        self: &Arc<Self>,
        view: &View,
        requests: Vec<(NodeId, Request)>,
        ping_timeout: Duration,
    ) -> BTreeMap<NodeId, Reply> {
        let mut groups = BTreeMap::<GroupId, (Vec<NodeId>, Vec<(String, Request)>)>::new();
        for (node, request) in requests {
            let (nodes, requests) = groups.entry(view.map.members[&node].group).or_default();
            nodes.push(node);
            requests.push((view.map.address(node).into(), request));
        }
        let replies = groups.into_iter().map(async |(group, (nodes, requests))| {
            nodes.into_iter().zip(self.broadcast_in_group(view, group, requests, ping_timeout).await)
        });
        join_all(replies).await.into_iter().flatten().filter_map(|(node, reply)| Some((node, reply?))).collect()
    }

    async fn broadcast_in_group(
        self: &Arc<Self>,
        view: &View,
        group: GroupId,
        requests: Vec<(String, Request)>,
        ping_timeout: Duration,
    ) -> Vec<Option<Reply>> {
        if requests.len() > DIRECT_NODES_MAX && view.me.is_none_or(|me| view.map.members[&me].group != group) {
            for relay in self.relays(view, group) {
                let request = Request::Relay { requests: requests.clone(), ping_timeout };
                if let Ok(Reply::Relayed(replies)) = self.ask(view.map.address(relay), request, ping_timeout).await {
                    return self.fill_in(view, requests, replies, ping_timeout).await;
                }
            }
        }
        self.ask_each(requests, ping_timeout).await
    }

    /// Asks again, directly, those that were silent to a relay, since the trouble may be in the relay's own links.
    async fn fill_in(
        self: &Arc<Self>,
        view: &View,
        requests: Vec<(String, Request)>,
        relayed: Vec<Option<Reply>>,
        ping_timeout: Duration,
    ) -> Vec<Option<Reply>> {
        let is_likely = |address: &str| view.map.find(address).is_some_and(|node| self.suspicion(&view.map, node) == 0);
        let replies = requests.into_iter().zip(relayed).map(async |((address, request), reply)| match reply {
            None if is_likely(&address) => self.ask(&address, request, ping_timeout).await.ok(),
            reply => reply,
        });
        join_all(replies).await
    }

    /// Asks nodes about segments, and lists for each segment those that have it.
    pub async fn who_holds(
        self: &Arc<Self>,
        view: &View,
        asked: BTreeMap<NodeId, Vec<Segment>>,
        map: Option<Revision>,
        ping_timeout: Duration,
    ) -> BTreeMap<Segment, Vec<NodeId>> {
        let requests = asked.iter().map(|(&node, segments)| (node, Request::Holds { segments: segments.clone(), map }));
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for (node, reply) in self.broadcast(view, requests.collect(), ping_timeout).await {
            let Reply::Held(held) = reply else { continue };
            for (segment, _) in asked[&node].iter().zip(held).filter(|(_, held)| *held) {
                let nodes = found.entry(*segment).or_default();
                if !nodes.contains(&node) {
                    nodes.push(node);
                }
            }
        }
        found
    }
}
