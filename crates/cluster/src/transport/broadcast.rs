//! Asking many nodes at once, along the tree.
//!
//! What one relay could not deliver goes to the next, since the trouble may be in its own links. After the last it stays
//! unanswered. Nobody goes round the relays to every node: they all seem silent just when this node is overloaded or cut off.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use super::latency::{LatencyClass, PingTimeout};
use super::message::{Reply, Request};
use super::peers::Peers;
use super::tree::{DIRECT_NODES_MAX, branches, is_large};
use crate::catalog::record::Revision;
use crate::catalog::view::View;
use crate::placement::GroupId;
use crate::{NodeId, Segment};

/// One of them may be cut off from the same node.
const DETOURS_MAX: usize = 2;
/// Where the direct call has failed outright.
const DETOUR_AWAITED_FOR: Duration = Duration::from_millis(100);

type Requests = Vec<(NodeId, Request)>;
type Replies = BTreeMap<NodeId, Reply>;

impl Peers {
    /// Sends each of many nodes a request. Those that are silent have no reply.
    pub fn broadcast<'a>(
        self: &'a Arc<Self>,
        view: &'a View,
        requests: Requests,
        ping_timeout: Duration,
    ) -> BoxFuture<'a, Replies> {
        Box::pin(self.ask_branches(view, requests, ping_timeout))
    }

    async fn ask_branches(self: &Arc<Self>, view: &View, requests: Requests, ping_timeout: Duration) -> Replies {
        let branches = branches(&view.map, LatencyClass::Interactive);
        let branch_of = |node| branches.iter().find(|branch| branch.contains(&view.map.members[&node].group));
        let home = view.me.and_then(branch_of);
        let replies = split(requests, branch_of).into_iter().map(async |(branch, requests)| {
            match branch.filter(|_| branches.len() > 1 && branch != home && !self.are_at_hand(view, &requests)) {
                Some(branch) => self.ask_branch(view, branch, requests, ping_timeout).await,
                None => self.ask_groups(view, requests, ping_timeout).await,
            }
        });
        join_all(replies).await.into_iter().flatten().collect()
    }

    /// Does a relay's part.
    pub async fn relay(
        self: &Arc<Self>,
        requests: Vec<(Vec<String>, Request)>,
        ping_timeout: Duration,
        is_for_branch: bool,
    ) -> Reply {
        let view = self.catalog.view().without_names();
        let each = |(addresses, request): (Vec<_>, _)| addresses.into_iter().zip(std::iter::repeat(request));
        let requests = Vec::from_iter(requests.into_iter().flat_map(each));
        if !is_for_branch {
            return Reply::Relayed(self.deliver(&view, requests, ping_timeout).await);
        }
        if view.me.is_none() {
            return Reply::Declined;
        }
        let nodes = Vec::from_iter(requests.iter().map(|(address, _)| view.map.find(address)));
        let known = nodes.iter().zip(requests).filter_map(|(node, (_, request))| Some(((*node)?, request))).collect();
        let mut replies = self.ask_groups(&view, known, ping_timeout).await;
        Reply::Relayed(nodes.into_iter().map(|node| replies.remove(&node?)).collect())
    }

    fn are_at_hand(&self, view: &View, requests: &Requests) -> bool {
        requests.len() <= DIRECT_NODES_MAX && !requests.iter().any(|(node, _)| self.is_far(view, *node))
    }

    async fn ask_branch(
        self: &Arc<Self>,
        view: &View,
        branch: &[GroupId],
        mut left: Requests,
        ping_timeout: Duration,
    ) -> Replies {
        let group_of = |node| view.map.members[&node].group;
        let mut replies = Replies::new();
        for relay in self.branch_relays(view, branch) {
            let Some(more) = self.ask_through(view, relay, &left, ping_timeout, true).await else { continue };
            replies.extend(more);
            // It has had second opinions on single nodes. Only a whole group's silence may be its own fault.
            let is_unreached = |group: &Requests| {
                group.len() > DIRECT_NODES_MAX && group.iter().all(|(node, _)| !replies.contains_key(node))
            };
            left = split(left, group_of).into_values().filter(is_unreached).flatten().collect();
            if left.is_empty() {
                break;
            }
        }
        replies
    }

    async fn ask_groups(self: &Arc<Self>, view: &View, requests: Requests, ping_timeout: Duration) -> Replies {
        let groups = split(requests, |node| view.map.members[&node].group).into_iter();
        let replies = groups.map(|(group, requests)| self.ask_group(view, group, requests, ping_timeout));
        join_all(replies).await.into_iter().flatten().collect()
    }

    async fn ask_group(
        self: &Arc<Self>,
        view: &View,
        group: GroupId,
        mut left: Requests,
        mut ping_timeout: Duration,
    ) -> Replies {
        let map = &view.map;
        let is_home = view.me.is_some_and(|me| map.members[&me].group == group);
        let is_direct = is_home || self.are_at_hand(view, &left);
        if is_direct && !is_large(map) {
            let ask = async |(node, request)| Some((node, self.ask_nearby(view, node, request, ping_timeout).await?));
            return join_all(left.into_iter().map(ask)).await.into_iter().flatten().collect();
        }
        // Among many nodes some link is always missing, so a neighbour tries what this node could not.
        let relays = self.relays(view, group);
        let (mut replies, mut opinions, asked) = (Replies::new(), 0, left.len());
        for relay in is_direct.then_some(None).into_iter().chain(relays.into_iter().map(Some)) {
            let more = match relay {
                Some(relay) => self.ask_through(view, relay, &left, ping_timeout, false).await,
                None => Some(paired(&left, self.deliver(view, addressed(view, &left), ping_timeout).await)),
            };
            let Some(more) = more else { continue };
            replies.extend(more);
            left.retain(|(node, _)| !replies.contains_key(node) && map.members[node].is_up());
            opinions += 1;
            // A relay that reaches few of its group is likelier to be cut off than they are to be dead.
            if left.is_empty() || (opinions > 1 && left.len() <= DIRECT_NODES_MAX.max(asked / 2)) {
                break;
            }
            ping_timeout = ping_timeout.min(PingTimeout::Ordinary.duration());
        }
        replies
    }

    /// A suspect that is up may be behind a cut link, so a neighbour asks it too. That adds next to no wait if it is dead.
    async fn ask_nearby(
        self: &Arc<Self>,
        view: &View,
        node: NodeId,
        request: Request,
        ping_timeout: Duration,
    ) -> Option<Reply> {
        let member = &view.map.members[&node];
        if !(member.is_up() && self.is_suspect(&member.address)) {
            return self.ask_directly(&member.address, request, ping_timeout).await.ok();
        }
        let (began, requests) = (Instant::now(), vec![(node, request.clone())]);
        let mut relays = self.relays(view, member.group);
        relays.retain(|relay| self.suspicion(&view.map, *relay) == 0);
        let detour = async |relay| self.ask_through(view, relay, &requests, ping_timeout, false).await?.remove(&node);
        let mut relayed =
            FuturesUnordered::from_iter(relays.into_iter().take(DETOURS_MAX).map(detour)).filter_map(ready);
        let direct = tokio::select! {
            biased;
            direct = self.ask_directly(&member.address, request, ping_timeout) => direct,
            Some(reply) = relayed.next() => return Some(reply),
        };
        match direct {
            Ok(reply) => Some(reply),
            Err(_) => timeout_at(began + DETOUR_AWAITED_FOR, relayed.next()).await.ok()?,
        }
    }

    /// `None` if the relay itself is silent.
    async fn ask_through(
        self: &Arc<Self>,
        view: &View,
        relay: NodeId,
        requests: &Requests,
        ping_timeout: Duration,
        is_for_branch: bool,
    ) -> Option<Replies> {
        let request = Request::Relay { requests: bundled(addressed(view, requests)), ping_timeout, is_for_branch };
        match self.ask_directly(view.map.address(relay), request, ping_timeout).await {
            Ok(Reply::Relayed(replies)) => Some(paired(requests, replies)),
            _ => None,
        }
    }

    /// The last hop. Among many nodes there is always one that has long been silent, and nobody waits for that.
    async fn deliver(
        self: &Arc<Self>,
        view: &View,
        requests: Vec<(String, Request)>,
        ping_timeout: Duration,
    ) -> Vec<Option<Reply>> {
        let replies = requests.into_iter().map(async |(address, request)| {
            let is_hopeless = is_large(&view.map) && self.is_suspect_for(&address, ping_timeout);
            if is_hopeless { None } else { self.ask_directly(&address, request, ping_timeout).await.ok() }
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

fn split<K: Ord>(requests: Requests, key: impl Fn(NodeId) -> K) -> BTreeMap<K, Requests> {
    let mut parts = BTreeMap::<K, Requests>::new();
    requests.into_iter().for_each(|(node, request)| parts.entry(key(node)).or_default().push((node, request)));
    parts
}

fn addressed(view: &View, requests: &Requests) -> Vec<(String, Request)> {
    requests.iter().map(|(node, request)| (view.map.address(*node).into(), request.clone())).collect()
}

/// Equal requests travel once.
fn bundled(requests: Vec<(String, Request)>) -> Vec<(Vec<String>, Request)> {
    let (mut bundles, mut last) = (Vec::<(Vec<_>, _)>::new(), None);
    for (address, request) in requests {
        let is_same = last.replace(format::encode(&request)) == last;
        match bundles.last_mut().filter(|_| is_same) {
            Some((addresses, _)) => addresses.push(address),
            None => bundles.push((vec![address], request)),
        }
    }
    bundles
}

fn paired(requests: &Requests, replies: Vec<Option<Reply>>) -> Replies {
    requests.iter().zip(replies).filter_map(|((node, _), reply)| Some((*node, reply?))).collect()
}
