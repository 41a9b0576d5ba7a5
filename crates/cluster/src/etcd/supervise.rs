//! Starting, watching and replacing this node's voter, and answering the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::discovery::CALLED_WITHIN;
use super::history::HISTORY_KEY;
use super::leader::Leader;
use super::log::MemberId;
use super::membership::{Membership, Question, Report, VoterState};
use super::process::{Process, Start};
use super::resume::Obstacle;
use super::voter::{Known, REPORT_WITHIN, VOTER_METHOD, Voter};
use super::witness::RECOVER;
use super::{log, process, resume};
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
/// An etcd that exits within this time cannot run on its log, as when that lacks what it has told its leader it had.
const STARTED_WITHIN: Duration = Duration::from_secs(10);
/// A seed that was told to found a cluster while its own was off may have acknowledged writes since.
const KEEP_FOLDER: &str = "What was written to this node's cluster is not in the other. So move its folder away, and do not \
                           delete it: a node on that folder serves it whenever the other cluster is out of its reach";

impl Voter {
    /// The methods by which voters call each other.
    pub fn router(self: Arc<Self>) -> axum::Router {
        let router = self.clone().recovery_router();
        let answer = move |question| {
            // It runs to its end even if the caller gives up, since half of it could leave a log unaccounted for.
            let answer = tokio::spawn(self.clone().answer(question));
            async move { answer.await.ok() }
        };
        router.route(VOTER_METHOD, method(answer))
    }

    pub(super) async fn answer(self: Arc<Self>, question: Question) -> Report {
        let mut is_outsider = false;
        match question {
            Question::Report { from, is_new, membership, secured, is_led, seeds } => {
                // An address may have passed to another cluster, whose nodes have other seeds.
                let shares_seeds = seeds.is_empty() || seeds.iter().any(|seed| self.peering.seeds.contains(seed));
                let is_meant = match self.cluster.get() {
                    Some(own) => shares_seeds || membership.cluster == Some(*own),
                    None if self.is_new() => is_led && shares_seeds,
                    None => shares_seeds,
                };
                is_outsider = !shares_seeds && !self.has_heard_of(&membership);
                if is_outsider && is_led {
                    self.advise_seeds(&seeds);
                }
                self.known.lock().has_heard_of_a_map |= membership.cluster.is_some();
                if is_meant {
                    self.hear(&from, membership, secured, is_led).await;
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
        let mut report = self.report();
        // Or its leader would take an empty node for the voter that it had here.
        report.disk.cannot_join |= is_outsider;
        report
    }

    pub async fn run(self: Arc<Self>) {
        let mut leader = Leader::default();
        loop {
            let busy = self.round(&mut leader).await;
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
                let pause = if busy { BUSY_ROUND_EVERY } else { CALM_ROUND_EVERY };
                let _ = timeout(pause, self.ruled_out.notified()).await;
            }
        }
    }

    /// Returns if this node's folder is among the nodes of another cluster, which it would wait for in vain.
    pub async fn refusal_by_strangers(&self) -> Error {
        self.outnumbered.notified().await;
        self.among_strangers()
    }

    pub(super) fn among_strangers(&self) -> Error {
        let folder = self.folder.parent().unwrap_or(&self.folder).display();
        Error::Invalid(format!(
            "{folder} holds the data of another cluster than the one that runs; use an empty folder. {KEEP_FOLDER}"
        ))
    }

    /// Tells whether something is under way that is worth looking at again soon.
    async fn round(&self, leader: &mut Leader) -> Result<bool> {
        self.observe().await?;
        let state = self.known.lock().state;
        if let VoterState::Running { id: Some(own), has_leader: true } = state {
            self.known.lock().leaderless_since = None;
            if self.known.lock().leader == Some(own) {
                return leader.tend(self).await;
            }
            *leader = Leader::default();
            let votes = self.voting().votes_here;
            return if votes { self.unseat_orphaned_leader(own).await.map(|()| false) } else { Ok(true) };
        }
        *leader = Leader::default();
        if state == VoterState::Idle && self.ask_one_voter().await {
            self.known.lock().leaderless_since = None;
            return Ok(false);
        }
        self.look_at_disk().await?;
        if self.known.lock().members_changed_at.is_none() {
            let folder = process::log_folder(&self.folder);
            let index = blocking(move || Ok(log::members_changed_at(&folder))).await?;
            self.known.lock().members_changed_at = Some(index);
        }
        let (membership, reports) = self.survey().await;
        self.act(state, &membership, &reports).await.map(|()| true)
    }

    /// What a node does that has no voter, or one without a leader.
    async fn act(&self, state: VoterState, membership: &Membership, reports: &BTreeMap<String, Report>) -> Result<()> {
        let is_led = reports.values().any(Report::has_leader);
        let (waited, outnumbered, secured, failed_starts) = {
            let mut known = self.known.lock();
            known.leaderless_since = known.leaderless_since.or(Some(Instant::now())).filter(|_| !is_led);
            let waited = known.leaderless_since.map_or(Duration::ZERO, |since| since.elapsed());
            (waited, known.outnumbered(&self.peering, reports.len().max(1)), known.latest_mark(), known.failed_starts)
        };
        let dispute = self.known.lock().dispute();
        if let Some(dispute) = dispute {
            self.complain(dispute);
            return Ok(());
        }
        if let Some(strangers_run) = outnumbered.filter(|_| !is_led) {
            self.complain(
                format!("most nodes at this cluster's addresses are of another cluster, so its catalog does not start. {KEEP_FOLDER}"),
            );
            if strangers_run {
                self.outnumbered.notify_one();
            }
            return Ok(());
        }
        let resuming = resume::who_resumes(membership, reports, self.peering.founders, waited, secured);
        let is_overdue = waited > FORGETS_AFTER && !membership.members.is_empty();
        let obstacle = resuming.as_ref().err().filter(|it| is_overdue && **it != Obstacle::WaitingForSilent);
        let advice = obstacle.map(|obstacle| obstacle.advice(&self.peering.command("recover")));
        advice.iter().for_each(|advice| self.complain(advice));
        self.known.lock().doubt = advice.filter(|_| matches!(obstacle, Some(Obstacle::Unproven { .. })));

        let mut process = self.process.lock().await;
        let is_outdated = |known: &Known| {
            known.state != state
                || known.membership.members != membership.members
                || (state != VoterState::Idle && known.log_is_ruled_out())
        };
        if is_outdated(&self.known.lock()) {
            return Ok(());
        }
        // A vote is tied to the address that leads to its node, since a log may have been copied to another.
        let own = &self.peering.address;
        let leads_here = |address: &String| address == own || reports.get(address).is_some_and(|it| it.node == *own);
        let has_seat = |id| membership.members.iter().any(|member| member.id == id && leads_here(&member.address));
        // Until then, there may be voters that this node has never heard of.
        let has_listened = self.opened.elapsed() > CALLED_WITHIN;
        match state {
            VoterState::Stopped(id, _) | VoterState::Running { id: Some(id), .. } if is_led && !has_seat(id) => {
                tracing::info!("this node's voter has been replaced");
                self.discard(&mut process).await?;
            }
            // Voters that resume from logs of before its removal would count its vote, and elect without the best log.
            VoterState::Running { id: Some(id), .. } if self.known.lock().has_removed(id) => {
                tracing::info!("this node's voter has been replaced, and stops");
                let state = self.halt(&mut process).await?;
                self.known.lock().state = state;
            }
            VoterState::Idle | VoterState::Stopped(..)
                if self.may_found() && (has_listened || self.peering.is_fresh) =>
            {
                tracing::info!(nodes = self.peering.founders, "founding the cluster");
                self.founding.begin();
                self.discard(&mut process).await?;
                self.start(&mut process, Start::Found, None)?;
            }
            VoterState::Idle if failed_starts >= FAILED_STARTS_MAX && waited > DAMAGE_DOUBTED_AFTER => {
                // Just what a restart of the node would do.
                let state = self.halt(&mut process).await?;
                let mut known = self.known.lock();
                known.leaderless_since = None;
                known.failed_starts = 0;
                known.state = state;
            }
            VoterState::Stopped(id, end) if is_led => {
                let electorate = self.known.lock().memory.log.electorate.clone();
                self.known.lock().is_outdated = !resume::may_return(membership, reports, &electorate, end, secured);
                self.return_beside_leader(&mut process, membership, id).await?;
            }
            VoterState::Stopped(id, _) if has_listened && resuming.is_ok_and(|it| it.iter().any(leads_here)) => {
                tracing::info!("the catalog has no quorum, so this node's voter resumes from its disk");
                self.start(&mut process, Start::Resume, Some(id))?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Whatever this voter may have forgotten does no harm once a quorum of the others has everything: every election then
    /// needs one of those. So it keeps its seat and its log, if that is part of their history.
    async fn return_beside_leader(&self, process: &mut Option<Process>, all: &Membership, id: MemberId) -> Result<()> {
        if !all.voters().any(|member| member.id == id) || !self.report().is_returning {
            return Ok(());
        }
        let others = self.caught_up(all.quorum()).await.unwrap_or_default();
        if others.iter().any(|other| other.applied.is_some() && self.known.lock().could_return(&other.history)) {
            tracing::info!("this node's voter returns to the catalog");
            self.start(process, Start::Resume, Some(id))?;
        }
        Ok(())
    }

    /// Brings the state up to date with this node's etcd, and stops one that must not go on.
    async fn observe(&self) -> Result<()> {
        let mut process = self.process.lock().await;
        if process.as_ref().is_some_and(Process::has_exited) {
            self.note_exit(&mut process).await?;
        }
        let is_due = |known: &Known| known.is_hindered.unwrap_or(known.state != VoterState::Idle);
        if process.is_none() && is_due(&self.known.lock()) {
            self.look_for_hindrance().await?;
        }
        let mut is_behind = false;
        if process.is_some() && !self.known.lock().log_is_ruled_out() {
            is_behind = self.note_status().await?;
        }
        let (is_refuted, is_displaced) = {
            let known = self.known.lock();
            let own_nodes = known.map.as_ref().map_or(usize::MAX, |map| map.up().count());
            (
                is_behind || (known.state != VoterState::Idle && known.log_is_ruled_out()),
                known.outnumbered(&self.peering, own_nodes),
            )
        };
        if is_refuted {
            tracing::error!(
                "this node's voter stops for good, since its log lacks changes that were acknowledged, or the catalog has \
                 been recovered from another. If no other voters take over, {RECOVER}"
            );
            {
                let mut known = self.known.lock();
                known.memory.log.is_refuted = true;
                known.state = VoterState::Idle;
            }
            self.unsaved.notify_one();
            self.halt(&mut process).await?;
        } else if process.is_some() && self.known.lock().dispute().is_some() {
            let state = self.halt(&mut process).await?;
            self.known.lock().state = state;
        } else if is_displaced.is_some() && process.is_some() {
            // It was founded on an empty disk while the cluster that has its seeds was away.
            self.complain(format!("a larger cluster has this node's seeds, so its voter stops. {KEEP_FOLDER}"));
            let state = self.halt(&mut process).await?;
            self.known.lock().state = state;
        }
        Ok(())
    }

    async fn note_exit(&self, process: &mut Option<Process>) -> Result<()> {
        tracing::warn!(log = %process::log_file(&self.folder).display(), "this node's voter has exited");
        let quit_after = process.as_ref().and_then(Process::quit_after);
        let state = self.halt(process).await?;
        // A full disk or a port that is taken stops etcd too, but says nothing against its log.
        let folder = self.folder.clone();
        let is_excused =
            self.look_for_hindrance().await? || blocking(move || Ok(process::is_short_of_room(&folder))).await?;
        let quit_after = quit_after.filter(|_| !is_excused);
        let mut known = self.known.lock();
        known.has_failed = quit_after.is_some_and(|ran_for| ran_for < STARTED_WITHIN);
        known.failed_starts = if quit_after.is_some() { known.failed_starts + 1 } else { 0 };
        known.state = if known.failed_starts < FAILED_STARTS_MAX { state } else { VoterState::Idle };
        Ok(())
    }

    /// To be called while no etcd runs. Tells whether none could.
    async fn look_for_hindrance(&self) -> Result<bool> {
        let address = self.address.clone();
        let hindrance = blocking(move || Ok(process::hindrance(&address))).await?;
        self.known.lock().is_hindered = Some(hindrance.is_some());
        hindrance.iter().for_each(|hindrance| self.complain(format!("this node's voter cannot start: {hindrance}")));
        self.look_at_disk().await.map(|_| hindrance.is_some())
    }

    /// Tells whether the running etcd's history lacks a mark.
    async fn note_status(&self) -> Result<bool> {
        let folder = self.folder.clone();
        if let Err(error) = blocking(move || process::allocate_ahead(&folder)).await {
            tracing::debug!(%error, "the voter has no room ahead");
        }
        let status = self.with_own_etcd(REPORT_WITHIN, async |mut etcd| etcd.status().await).await.ok();
        let own = status.as_ref().and_then(|status| Some(status.header()?.member_id()));
        let leader = status.as_ref().map(|status| status.leader()).filter(|leader| *leader != 0);
        {
            let known = &mut *self.known.lock();
            if let VoterState::Running { id, has_leader } = &mut known.state {
                (*id, *has_leader) = (own.or(*id), leader.is_some());
            }
            known.leader = leader;
            known.reach = status.map_or(known.reach, |status| known.reach.max(status.raft_index()));
            if leader.is_none() {
                return Ok(false);
            }
            known.failed_starts = 0;
            known.members_changed_at = None;
        }
        // A learner refuses to list the members.
        let Ok(membership) = self.adopt_own_membership().await else { return Ok(false) };
        if !self.known.lock().knows_its_log {
            // etcd answers a plain read only once it has applied all that its leader had committed.
            let read = self.with_own_etcd(REPORT_WITHIN, async |mut etcd| etcd.get(HISTORY_KEY, None).await).await;
            self.known.lock().knows_its_log = read.is_ok();
        }
        Ok(membership.lacks(self.known.lock().latest_mark()))
    }

    /// Reads the membership from this node's etcd, which knows best while it has a leader.
    pub(super) async fn adopt_own_membership(&self) -> Result<Membership> {
        let membership = self.read_membership().await?;
        self.finish_recovery(&membership.history).await?;
        let adopt = |known: &mut Known| {
            known.memory.log.electorate = membership.voters().map(|voter| voter.id).collect();
            known.memory.log.is_learning = false;
            known.memory.log.epoch = membership.history.epoch;
            known.memory.log.followed = membership.history.latest().or(known.memory.log.followed);
            let has_seat = matches!(known.state, VoterState::Running { id: Some(own), .. } if known.membership.members.iter().any(|member| member.id == own));
            if membership.recency() < known.membership.recency() && !has_seat {
                // The others have gone on without it.
                known.state = match known.state {
                    VoterState::Running { id, .. } => VoterState::Running { id, has_leader: false },
                    state => state,
                };
            } else if !membership.lacks(known.latest_mark()) && !known.log_is_ruled_out() {
                known.membership = membership.clone();
            }
        };
        self.revise(adopt).await;
        Ok(membership)
    }

    fn would_found(&self) -> bool {
        self.is_new() && self.peering.seeds.first() == Some(&self.peering.address)
    }

    /// A first seed with an empty folder may just have been wiped, so every founder must be as new as it is.
    fn may_found(&self) -> bool {
        let are_all_there = self.known.lock().callers.len() >= self.peering.founders;
        are_all_there && self.would_found() && !self.knows_of_cluster() && self.founding.is_allowed()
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
        let leader = membership.voters().next().map_or(String::new(), |voter| voter.address.clone());
        if !self.hear(&leader, membership.clone(), None, true).await {
            return Err(Error::Invalid("that catalog is of another cluster, or lacks what this node has seen".into()));
        }
        if self.look_at_disk().await?.cannot_join {
            return Err(Error::Invalid("its disk is full, or it cannot run etcd".into()));
        }
        tracing::info!("this node joins the catalog as a learner");
        self.discard(&mut process).await?;
        self.start(&mut process, Start::Join(&membership, id), Some(id))?;
        self.doubted.notify_one();
        Ok(())
    }
}
