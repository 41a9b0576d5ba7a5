//! Starting, watching and replacing this node's voter, and answering the others.

use std::sync::Arc;
use std::time::Duration;

use store::Space;
use tokio::time::{Instant, sleep, timeout};

use super::leader::Leader;
use super::membership::{Membership, Question, Report, VoterState};
use super::process::Start;
use super::voter::{Known, REPORT_WITHIN, VOTER_METHOD, Voter, stopped};
use super::{process, resume};
use crate::catalog::FORGETS_AFTER;
use crate::disk::blocking;
use crate::placement::polling_interval;
use crate::transport::grpc::method;
use crate::{Error, Result};

const BUSY_ROUND_EVERY: Duration = Duration::from_millis(100);
const CALM_ROUND_EVERY: Duration = Duration::from_secs(1);
const MEMBERSHIP_CHECK_EVERY: Duration = Duration::from_secs(60);
/// An etcd that exits so many times without ever finding a leader has a damaged folder.
const FAILED_STARTS_MAX: u32 = 3;
/// Or else something passing stopped it. So it is tried again if the others have found no leader in this time.
const DAMAGE_DOUBTED_AFTER: Duration = FORGETS_AFTER.saturating_mul(3);
/// etcd allocates two files of 64 MiB for its log.
const ROOM_BYTES: u64 = 128 << 20;

impl Voter {
    /// The method by which voters call each other.
    pub fn router(self: Arc<Self>) -> axum::Router {
        let answer = move |question| {
            let voter = self.clone();
            async move { Some(voter.answer(question).await) }
        };
        axum::Router::new().route(VOTER_METHOD, method(answer))
    }

    async fn answer(&self, question: Question) -> Report {
        match question {
            Question::Report { from, is_new, membership } => {
                // Voters that were replaced while they were away could make a quorum of the old membership, and resume
                // without all that came after. They would never ask their successors, whom they have not heard of.
                let is_stopped = matches!(self.known.lock().state, VoterState::Stopped(..));
                if is_stopped && let Err(error) = self.adopt(membership).await {
                    tracing::warn!(%error, "the voters' membership could not be saved");
                }
                let would_found = self.would_found();
                let mut known = self.known.lock();
                let is_news = known.map.is_none() && known.callers.insert(from.clone(), is_new) != Some(is_new);
                if is_news && would_found && !is_new {
                    tracing::warn!(node = from, "no cluster is founded, since that node knows of an earlier one");
                }
            }
            Question::JoinAsLearner(membership) => {
                if let Err(error) = self.join_as_learner(membership).await {
                    tracing::warn!(%error, "this node could not become a voter");
                }
            }
        }
        let known = self.known.lock();
        Report { state: known.state, membership: known.membership.clone() }
    }

    pub async fn run(self: Arc<Self>) {
        let (mut leader, mut leaderless_since) = (Leader::default(), None);
        loop {
            let busy = self.round(&mut leader, &mut leaderless_since).await;
            let busy = busy.inspect_err(|error| tracing::warn!(%error, "tending the catalog failed")).unwrap_or(false);
            let (state, nodes) = {
                let known = self.known.lock();
                (known.state, known.map.as_ref().map(|map| map.members.len()))
            };
            if state == VoterState::Idle {
                // Every node may be in doubt at once, and all ask the same few.
                sleep(BUSY_ROUND_EVERY.max(polling_interval(nodes.unwrap_or(self.peering.founders)))).await;
                // Founding waits for the controller to see a full membership, and any node may be controller.
                if nodes.is_some() {
                    let _ = timeout(MEMBERSHIP_CHECK_EVERY, self.doubted.notified()).await;
                }
            } else {
                sleep(if busy { BUSY_ROUND_EVERY } else { CALM_ROUND_EVERY }).await;
            }
        }
    }

    /// Tells whether something is under way that is worth looking at again soon.
    async fn round(&self, leader: &mut Leader, leaderless_since: &mut Option<Instant>) -> Result<bool> {
        let leads = self.observe().await?;
        let state = self.known.lock().state;
        if leads {
            *leaderless_since = None;
            return leader.tend(self).await;
        }
        *leader = Leader::default();
        if matches!(state, VoterState::Running { has_leader: true, .. }) {
            *leaderless_since = None;
            return Ok(!self.voting().votes_here);
        }
        if state == VoterState::Idle && self.ask_one_voter().await? {
            return Ok(false);
        }
        let (membership, reports) = self.survey().await?;
        let is_led = reports.values().any(Report::has_leader);
        *leaderless_since = leaderless_since.or(Some(Instant::now())).filter(|_| !is_led);

        let mut process = self.process.lock().await;
        let is_outdated = |known: &Known| known.state != state || known.membership.members != membership.members;
        if is_outdated(&self.known.lock()) {
            return Ok(true);
        }
        match state {
            VoterState::Stopped(id, _) | VoterState::Running { id: Some(id), .. }
                if is_led && membership.members.iter().all(|member| member.id != id) =>
            {
                tracing::info!("this node's voter has been replaced");
                self.discard(&mut process).await?;
            }
            VoterState::Idle | VoterState::Stopped(..) if self.may_found() => {
                tracing::info!(nodes = self.peering.founders, "founding the cluster");
                self.discard(&mut process).await?;
                self.start(&mut process, Start::Found, None)?;
            }
            VoterState::Idle
                if self.known.lock().failed_starts >= FAILED_STARTS_MAX
                    && leaderless_since.is_some_and(|since| since.elapsed() > DAMAGE_DOUBTED_AFTER) =>
            {
                // Just what a restart of the node would do.
                let folder = self.folder.clone();
                let state = blocking(move || Ok(stopped(&folder))).await?;
                *leaderless_since = None;
                let mut known = self.known.lock();
                known.failed_starts = 0;
                known.state = state;
            }
            VoterState::Stopped(id, _) if !is_led && self.has_room() => {
                let states = reports.into_iter().map(|(address, report)| (address, report.state)).collect();
                let waited = leaderless_since.map_or(Duration::ZERO, |since| since.elapsed());
                if resume::may_resume(id, &membership, &states, waited) {
                    tracing::info!("the catalog has no quorum, so this node's voter resumes from its disk");
                    self.start(&mut process, Start::Resume, Some(id))?;
                }
            }
            _ => {}
        }
        Ok(true)
    }

    /// Brings the state up to date with this node's etcd, and tells whether that leads.
    async fn observe(&self) -> Result<bool> {
        let mut process = self.process.lock().await;
        let Some(running) = process.as_ref() else { return Ok(false) };
        if running.has_exited() {
            tracing::warn!(log = %process::log_file(&self.folder).display(), "this node's voter has exited");
            *process = None;
            let folder = self.folder.clone();
            let state = blocking(move || Ok(stopped(&folder))).await?;
            let mut known = self.known.lock();
            // A full disk stops etcd too, but says nothing against its log.
            known.failed_starts = if self.has_room() { known.failed_starts + 1 } else { 0 };
            known.state = if known.failed_starts < FAILED_STARTS_MAX { state } else { VoterState::Idle };
            return Ok(false);
        }
        let status = self.with_own_etcd(REPORT_WITHIN, async |mut etcd| etcd.status().await).await.ok();
        let (own, leader) = status.map_or((None, 0), |it| (it.header().map(|header| header.member_id()), it.leader()));
        {
            let known = &mut *self.known.lock();
            if let VoterState::Running { id, has_leader } = &mut known.state {
                (*id, *has_leader) = (own.or(*id), leader != 0);
            }
            if leader != 0 {
                known.failed_starts = 0;
            }
        }
        // A learner refuses to list the members.
        if leader != 0
            && let Ok(membership) = self.read_membership().await
        {
            self.adopt(membership).await?;
        }
        Ok(own == Some(leader))
    }

    fn has_room(&self) -> bool {
        !Space::of(&self.folder).is_ok_and(|space| space.free_bytes < ROOM_BYTES)
    }

    fn would_found(&self) -> bool {
        self.is_new() && self.peering.seeds.first() == Some(&self.peering.address)
    }

    /// A first seed with an empty folder may just have been wiped, so every founder must be as new as it is.
    fn may_found(&self) -> bool {
        let is_first = self.would_found();
        let callers = &self.known.lock().callers;
        is_first && callers.len() >= self.peering.founders && callers.values().all(|&is_new| is_new)
    }

    async fn join_as_learner(&self, membership: Membership) -> Result<()> {
        let mut process = self.process.lock().await;
        let member = membership.members.iter().find(|member| member.learner && member.address == self.peering.address);
        let id = member.ok_or_else(|| Error::Invalid("it is no learner in that membership".into()))?.id;
        // A request that was held up must not wipe the log of a later member.
        let is_later =
            |known: &Membership| known.as_of > membership.as_of && !member.is_some_and(|it| known.members.contains(it));
        if process.is_some() || is_later(&self.known.lock().membership) {
            return Err(Error::Invalid("it is a voter already, or the request is stale".into()));
        }
        if !self.has_room() {
            return Err(Error::DiskFull("the disk is full".into()));
        }
        tracing::info!("this node joins the catalog as a learner");
        self.adopt(membership.clone()).await?;
        self.discard(&mut process).await?;
        self.start(&mut process, Start::Join(&membership), Some(id))?;
        self.doubted.notify_one();
        Ok(())
    }
}
