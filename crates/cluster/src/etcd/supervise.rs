//! Starting, watching and replacing this node's voter, and answering the others.

use std::sync::Arc;
use std::time::Duration;

use store::Space;
use tokio::time::{Instant, sleep, timeout};

use super::leader::Leader;
use super::membership::{Membership, MembershipQuery, Report, VoterState};
use super::process::{Process, Start};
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
/// With less than this free, a voter that exits has most likely met a full disk.
const SHORT_BYTES: u64 = 1 << 30;
/// One that has those needs room only for a snapshot.
const ROOM_TO_RESUME_BYTES: u64 = 1 << 20;

impl Voter {
    /// The methods by which voters call each other.
    pub fn router(self: Arc<Self>) -> axum::Router {
        let router = self.clone().recovery_router();
        let answer = move |question| {
            let voter = self.clone();
            async move { Some(voter.answer(question).await) }
        };
        router.route(VOTER_METHOD, method(answer))
    }

    async fn answer(&self, question: MembershipQuery) -> Report {
        match question {
            MembershipQuery::Report { cluster, .. } if self.is_foreign(cluster) => {}
            MembershipQuery::Report { from, is_new, membership, .. } => {
                // Voters that were replaced while they were away could make a quorum of the old membership, and resume
                // without all that came after. They would never ask their successors, whom they have not heard of.
                let needs_it = {
                    let known = self.known.lock();
                    matches!(known.state, VoterState::Stopped(..)) || membership.epoch > known.membership.epoch
                };
                if needs_it && let Err(error) = self.adopt(membership).await {
                    tracing::warn!(%error, "the voters' membership could not be saved");
                }
                let would_found = self.would_found();
                let mut known = self.known.lock();
                let is_news = known.map.is_none() && known.callers.insert(from.clone(), is_new) != Some(is_new);
                if is_news && would_found && !is_new {
                    tracing::warn!(node = from, "no cluster is founded, since that node knows of an earlier one");
                }
            }
            MembershipQuery::JoinAsLearner(membership) => {
                if let Err(error) = self.join_as_learner(membership).await {
                    tracing::warn!(%error, "this node could not become a voter");
                }
            }
        }
        let cluster = self.cluster();
        let known = self.known.lock();
        Report { state: known.state, membership: known.membership.clone(), cluster }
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
                let exit = self.process.lock().await.as_ref().map(Process::exit).unwrap_or_default();
                sleep(BUSY_ROUND_EVERY).await;
                if !busy {
                    let _ =
                        timeout(CALM_ROUND_EVERY - BUSY_ROUND_EVERY, exit.run_until_cancelled(self.doubted.notified()))
                            .await;
                }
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
            VoterState::Stopped(id, _) if !is_led && self.has_room(ROOM_TO_RESUME_BYTES) => {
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
        let is_superseded = {
            let known = self.known.lock();
            known.started_in_epoch < known.membership.epoch
        };
        if is_superseded {
            tracing::warn!("the catalog has been recovered without this node's voter");
            return self.discard(&mut process).await.map(|()| false);
        }
        if running.has_exited() {
            return self.note_exit(&mut process).await.map(|()| false);
        }
        let status = self.with_own_etcd(REPORT_WITHIN, async |mut etcd| etcd.status().await).await.ok();
        let committed = status.as_ref().map(|status| status.raft_index());
        let (own, leader) = status.map_or((None, 0), |it| (it.header().map(|header| header.member_id()), it.leader()));
        {
            let known = &mut *self.known.lock();
            if let VoterState::Running { id, has_leader } = &mut known.state {
                (*id, *has_leader) = (own.or(*id), leader != 0);
            }
            if leader != 0 {
                known.failed_starts = 0;
                known.committed = committed;
            }
        }
        let folder = self.folder.clone();
        if let Err(error) = blocking(move || process::allocate_ahead(&folder)).await {
            tracing::debug!(%error, "no room could be set aside for the voter's database");
        }
        // A learner refuses to list the members.
        if leader != 0
            && let Ok(membership) = self.read_membership().await
        {
            self.adopt(membership).await?;
        }
        Ok(own == Some(leader))
    }

    /// A voter that a full disk stopped starts again at once, on the ballast's room. Unlike after a restart of the node,
    /// its log can be trusted: this process has watched it run, and it still reaches as far as it was seen to.
    async fn note_exit(&self, process: &mut Option<Process>) -> Result<()> {
        tracing::warn!(log = %process::log_file(&self.folder).display(), "this node's voter has exited");
        let (folder, store) = (self.folder.clone(), self.store.clone());
        let state = blocking(move || {
            drop(store.tend_space());
            Ok(stopped(&folder))
        })
        .await?;
        *process = None;
        let was_full = self.store.was_full_lately();
        let committed = self.known.lock().committed.take();
        if let VoterState::Stopped(id, end) = state
            // On a disk that is shared, another's ballast may have made room before this node looked.
            && (was_full || !self.has_room(SHORT_BYTES))
            && committed.is_some_and(|committed| committed <= end.index)
            && self.has_room(ROOM_TO_RESUME_BYTES)
            // It never shows as stopped, or the leader would replace it.
            && self.start(process, Start::Resume, Some(id)).is_ok()
        {
            tracing::info!("a full disk stopped this node's voter, which starts again");
            return Ok(());
        }
        {
            let mut known = self.known.lock();
            // A full disk says nothing against its log.
            known.failed_starts = if was_full || !self.has_room(ROOM_BYTES) { 0 } else { known.failed_starts + 1 };
            known.state = if known.failed_starts < FAILED_STARTS_MAX { state } else { VoterState::Idle };
        }
        if was_full {
            sleep(CALM_ROUND_EVERY).await;
        }
        Ok(())
    }

    fn has_room(&self, bytes: u64) -> bool {
        !Space::of(&self.folder).is_ok_and(|space| space.free_bytes < bytes)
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
        let is_later = |known: &Membership| {
            known.recency() > membership.recency() && !member.is_some_and(|it| known.members.contains(it))
        };
        if process.is_some() || is_later(&self.known.lock().membership) {
            return Err(Error::Invalid("it is a voter already, or the request is stale".into()));
        }
        // First, since an old log takes as much room as a new one needs.
        self.discard(&mut process).await?;
        if !self.has_room(ROOM_BYTES) {
            return Err(Error::DiskFull("the disk is full".into()));
        }
        tracing::info!("this node joins the catalog as a learner");
        self.adopt(membership.clone()).await?;
        self.start(&mut process, Start::Join(&membership), Some(id))?;
        self.doubted.notify_one();
        Ok(())
    }
}
