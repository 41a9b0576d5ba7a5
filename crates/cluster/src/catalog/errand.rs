//! How a node's calls reach the catalog: as errands, through a `delegate`.
//!
//! | The node | Asks, in this order |
//! |---|---|
//! | runs a voter, or is alone | the catalog itself |
//! | has no map yet | the voters' nodes; on an operator's etcd, that etcd |
//! | otherwise | the first node of its group that is up, those of the next two groups, the next two of its own, whoever served it last, and itself |
//!
//! The next is asked as soon as one is silent or declines. It is also asked when one is overdue, but only until three are
//! at it. Those are delegates already, so a catalog that is slow or away gets no new clients. Where there are zones, the three lie in
//! three. A small cluster on an operator's etcd has no voters to mark three that are cut off as down, so its nodes then ask it themselves.
//!
//! A delegate serves only a member that would have called the same catalog. Where the nodes run the voters, the two must
//! follow the same recovery and know a voter in common. On an operator's etcd, each must be on the other's list of
//! processes, on which no node is that was started on a copy of the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use super::delegate::{BatchShare, ViewWanted};
use super::lease::CatalogClient;
use super::mark::Mark;
use super::record::Revision;
use super::view::View;
use super::{Outcome, Transaction};
use crate::context::RETRY_AFTER;
use crate::placement::{GroupId, HEARTBEAT, Map};
use crate::{Error, NodeId, Result};

/// One more than may be lost.
const DELEGATES_AT_ONCE: usize = 3;
/// So many clients are no burden to an operator's etcd.
const DIRECT_CLIENTS_MAX: usize = 48;
const OVERDUE_AFTER_MIN: Duration = Duration::from_secs(1);
const OVERDUE_AFTER_MAX: Duration = Duration::from_secs(3);
/// How long a stand-in is asked first.
const STAND_IN_KEPT_FOR: Duration = Duration::from_secs(15);
/// A member that has had no answer for so long looks whether the voters have a leader, since it may be a witness.
const VOTERS_DOUBTED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Errand {
    allegiance: Allegiance,
    pub call: CatalogCall,
}

/// Which catalog a member means.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Allegiance {
    Voters { epoch: u64, nodes: Vec<String> },
    Processes { member: u64, delegate: Option<u64> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CatalogCall {
    Transact(Transaction),
    WithView(Transaction, ViewWanted),
    /// Each of these two counts voters by a map with at least this stamp.
    WithMargin(Revision),
    AtStrength(Revision),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CatalogAnswer {
    Outcome(Outcome),
    Share(Box<BatchShare>),
    Secured(Option<Mark>),
}

/// What a node remembers of its delegates.
#[derive(Default)]
pub(super) struct Route {
    /// Worked out once for each map.
    by_map: (Arc<Map>, Vec<String>),
    last: Option<String>,
    /// Until then, `last` is asked first.
    kept_until: Option<Instant>,
    took: Duration,
    /// When the delegate expects the next routine heartbeat.
    pub next_heartbeat: Option<Instant>,
}

/// The nodes that a map names as a node's delegates, best first. One may come twice.
fn delegates(view: &View, turn: u64) -> Vec<String> {
    let mut groups = BTreeMap::<GroupId, Vec<NodeId>>::new();
    for (node, member) in view.map.members.iter().filter(|(_, member)| member.is_up() && member.takes_shards()) {
        groups.entry(member.group).or_default().push(*node);
    }
    let any_group = || groups.keys().nth(turn as usize % groups.len().max(1)).copied();
    let home = view.me.map(|me| view.map.members[&me].group).or_else(any_group).unwrap_or_default();
    let firsts = groups.range(home..).chain(groups.range(..home)).map(|(_, nodes)| nodes[0]);
    let stand_ins = groups.get(&home).into_iter().flatten().copied().skip(1);
    let mut zones = BTreeSet::new();
    let spread = firsts.clone().chain(stand_ins.clone()).filter(|node| zones.insert(view.map.zone(*node)));
    let others = firsts.take(DELEGATES_AT_ONCE).chain(stand_ins.take(DELEGATES_AT_ONCE - 1));
    spread.take(DELEGATES_AT_ONCE).chain(others).map(|node| view.map.address(node).to_owned()).collect()
}

fn unexpected() -> Error {
    Error::Io("a delegate's answer does not fit the question".into())
}

impl CatalogClient {
    /// What the catalog answers, unchecked.
    pub(super) async fn carry(&self, transaction: Transaction) -> Result<Outcome> {
        if transaction.is_perishable {
            return self.backend.transact(&transaction).await;
        }
        match self.call(CatalogCall::Transact(transaction)).await? {
            CatalogAnswer::Outcome(outcome) => Ok(outcome),
            _ => Err(unexpected()),
        }
    }

    /// The same, as if the transaction had also read the map, the mirror's heading and, if its digest is wanted, the state.
    /// Gives that digest too.
    pub(super) async fn carry_with_view(
        &self,
        transaction: Transaction,
        is_urgent: bool,
        is_wanted: impl FnOnce(u64) -> bool,
    ) -> Result<(Outcome, Option<u64>)> {
        let (old, asked) = (self.delegate.mirror.lock().clone(), self.now());
        let wanted = ViewWanted { has: old.digests(), is_urgent, is_in_doubt: self.refusal().is_some() };
        let CatalogAnswer::Share(share) = self.call(CatalogCall::WithView(transaction, wanted)).await? else {
            return Err(unexpected());
        };
        let BatchShare { mut outcome, update, next_in } = *share;
        self.route.lock().next_heartbeat = Some(Instant::now() + next_in);
        let mut mirror = self.delegate.mirror.lock().clone();
        if !mirror.is_result_of(&update, &outcome) {
            mirror = old.updated(update, &outcome, asked).ok_or_else(unexpected)?;
            *self.delegate.mirror.lock() = mirror.clone();
        }
        let state = Some(mirror.digests().state).filter(|digest| is_wanted(*digest));
        mirror.fill(&mut outcome, state.is_some());
        Ok((outcome, state))
    }

    /// Returns when more voters than a bare quorum have every transaction that ended before the call.
    pub(super) async fn with_margin(&self) {
        self.await_voters(CatalogCall::WithMargin).await;
    }

    /// Returns when the catalog has all its voters, or as many as the nodes that are up can give it.
    pub async fn at_strength(&self) {
        self.await_voters(CatalogCall::AtStrength).await;
    }

    async fn await_voters(&self, call: fn(Revision) -> CatalogCall) {
        loop {
            let call = call(self.view().map_stamp);
            let answer = if self.backend.voting().is_some() { self.call(call).await } else { self.serve(call).await };
            match answer {
                Ok(CatalogAnswer::Secured(mark)) => return self.backend.witness(mark),
                _ => sleep(HEARTBEAT).await,
            }
        }
    }

    /// Whether this node is one of the few that look after the catalog: a voter, or on an operator's etcd, a delegate.
    pub fn is_caretaker(&self) -> bool {
        let is_delegate = || self.route.lock().last.as_ref() == Some(&self.context.settings.address);
        self.backend.voting().map_or_else(is_delegate, |voting| voting.votes_here)
    }

    /// Nothing if the member follows another catalog than this node does.
    pub async fn run_errand(&self, Errand { allegiance, mut call }: Errand) -> Result<Option<CatalogAnswer>> {
        let is_ours = match allegiance {
            Allegiance::Voters { epoch, nodes } => {
                if let CatalogCall::Transact(transaction) | CatalogCall::WithView(transaction, _) = &mut call {
                    transaction.epoch = Some(epoch);
                }
                epoch == self.backend.epoch() && self.backend.guides().iter().any(|node| nodes.contains(node))
            }
            Allegiance::Processes { member, delegate } => {
                delegate == Some(self.context.settings.incarnation)
                    && self.view().state.processes.values().any(|it| *it == member)
            }
        };
        if !is_ours {
            return Ok(None);
        }
        if let CatalogCall::WithMargin(map_stamp) | CatalogCall::AtStrength(map_stamp) = call
            && self.view().map_stamp < map_stamp
            && !self.refresh().await.is_ok_and(|view| view.map_stamp >= map_stamp)
        {
            return Ok(None);
        }
        self.delegate.note_member();
        self.serve(call).await.map(Some)
    }

    async fn serve(&self, call: CatalogCall) -> Result<CatalogAnswer> {
        match call {
            CatalogCall::Transact(it) => return self.backend.transact(&it).await.map(CatalogAnswer::Outcome),
            CatalogCall::WithView(it, wanted) => {
                return Ok(CatalogAnswer::Share(self.delegate.batch(it, wanted).await?.into()));
            }
            CatalogCall::WithMargin(_) => self.backend.with_margin().await,
            CatalogCall::AtStrength(_) => self.backend.at_strength().await,
        }
        Ok(CatalogAnswer::Secured(self.backend.secured()))
    }

    /// Tries until it has an answer. The caller bounds the time.
    async fn call(&self, call: CatalogCall) -> Result<CatalogAnswer> {
        let answered = async {
            loop {
                let candidates = self.candidates();
                let pause = if candidates.is_empty() { RETRY_AFTER } else { HEARTBEAT };
                if let Some(answer) = self.race(candidates, &call).await {
                    return answer;
                }
                self.backend.doubt();
                sleep(pause).await;
            }
        };
        let mut answered = answered.boxed();
        loop {
            match tokio::time::timeout(VOTERS_DOUBTED_AFTER, &mut answered).await {
                Ok(answer) => return answer,
                Err(_) => self.backend.doubt(),
            }
        }
    }

    fn candidates(&self) -> Vec<String> {
        let (own, view, guides) = (&self.context.settings.address, self.view(), self.backend.guides());
        let Some(audience) = self.audience.upgrade().filter(|_| !guides.contains(own) && !self.votes_here()) else {
            return vec![own.clone()];
        };
        let mut candidates = if self.backend.voting().is_some() && (view.map_stamp == 0 || guides.is_empty()) {
            guides
        } else {
            let mut route = self.route.lock();
            if !Arc::ptr_eq(&route.by_map.0, &view.map) {
                route.by_map = (view.map.clone(), delegates(&view, self.context.settings.incarnation));
            }
            let kept = route.last.iter().filter(|_| route.kept_until.is_some_and(|until| Instant::now() < until));
            kept.chain(&route.by_map.1).chain(&route.last).chain([own]).cloned().collect()
        };
        let mut listed = BTreeSet::new();
        candidates.retain(|candidate| listed.insert(candidate.clone()));
        candidates.sort_by_key(|candidate| audience.is_suspect(candidate));
        candidates
    }

    /// The first answer. Nothing if all have declined, or cannot be reached.
    async fn race(&self, candidates: Vec<String>, call: &CatalogCall) -> Option<Result<CatalogAnswer>> {
        let overdue_after = (self.route.lock().took * 3).clamp(OVERDUE_AFTER_MIN, OVERDUE_AFTER_MAX);
        let (mut answers, mut silences) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut unasked, mut at_it) = (Vec::from_iter(&candidates), BTreeSet::new());
        let may_go_round = self.backend.voting().is_none() && self.view().map.members.len() <= DIRECT_CLIENTS_MAX;
        let goes_round = |candidate: &String| may_go_round && *candidate == self.context.settings.address;
        let mut next_at = Instant::now();
        loop {
            let next = unasked.iter().position(|candidate| at_it.len() < DELEGATES_AT_ONCE || goes_round(candidate));
            if let Some(next) = next.filter(|_| next_at <= Instant::now()) {
                let (candidate, asked) = (unasked.remove(next), Instant::now());
                answers.push(async move { (candidate, asked, self.ask_delegate(candidate, call.clone()).await) });
                silences.push(self.silence_of(candidate));
                at_it.insert(candidate);
                next_at = asked + overdue_after;
                continue;
            } else if answers.is_empty() {
                return None;
            }
            let failed = tokio::select! {
                biased;
                Some((candidate, asked, answer)) = answers.next() => match answer.transpose() {
                    Some(answer) => {
                        self.note_answer(candidate, *candidate != candidates[0], asked);
                        return Some(answer);
                    }
                    None => candidate,
                },
                Some(candidate) = silences.next() => candidate,
                () = sleep_until(next_at), if next.is_some() => continue,
            };
            if at_it.remove(failed) || answers.is_empty() {
                next_at = Instant::now();
            }
        }
    }

    async fn silence_of<'a>(&self, candidate: &'a String) -> &'a String {
        match self.audience.upgrade() {
            Some(audience) => audience.silence(candidate).await,
            None => std::future::pending().await,
        }
        candidate
    }

    async fn ask_delegate(&self, address: &str, call: CatalogCall) -> Result<Option<CatalogAnswer>> {
        let settings = &self.context.settings;
        let Some(audience) = self.audience.upgrade().filter(|_| address != settings.address) else {
            return self.serve(call).await.map(Some);
        };
        let allegiance = if self.backend.voting().is_some() {
            Allegiance::Voters { epoch: self.backend.epoch(), nodes: self.backend.guides() }
        } else {
            Allegiance::Processes { member: settings.incarnation, delegate: self.view().process_at(address) }
        };
        Ok(audience.send_errand(address, Errand { allegiance, call }).await)
    }

    fn note_answer(&self, delegate: &str, has_stood_in: bool, asked: Instant) {
        let mut route = self.route.lock();
        route.took = asked.elapsed();
        if has_stood_in {
            route.kept_until = Some(Instant::now() + STAND_IN_KEPT_FOR);
        }
        if route.last.as_deref() != Some(delegate) {
            tracing::debug!(delegate, "this node has another delegate");
            route.last = Some(delegate.into());
        }
    }
}
