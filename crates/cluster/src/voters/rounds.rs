//! The loop: look at this node's etcd, ask the others, and carry out what `course` and `leader` make of that.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, maybe_done};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::course::Action;
use super::discovery::{BUSY_ROUND_EVERY, Pause, REPORT_WITHIN};
use super::history::History;
use super::host::{Change, Host, Start};
use super::known::{Known, OwnLog};
use super::leader::{Leader, Plan};
use super::membership::{EtcdMember, MemberId, Membership, Question, VoterState};
use super::supervisor::{Supervisor, within};
use super::troubles::Sighting;
use crate::placement::Map;
use crate::{Error, Result};

const CHANGE_WITHIN: Duration = Duration::from_secs(5);
/// A member's etcd is asked only if its node has not answered by then. It gets as long at least.
const ETCD_ASKED_AFTER: Duration = Duration::from_millis(100);
/// How long a node that stops keeps its voter running, for a successor to catch up.
const RELIEVED_WITHIN: Duration = Duration::from_secs(6);

impl<H: Host> Supervisor<H> {
    pub async fn run(self: Arc<Self>) {
        tokio::join!(biased; self.make_rounds(), self.announce(), self.keep_memory());
    }

    pub fn follow(&self, map: &Arc<Map>) {
        if self.known.lock().follow(map) {
            self.doubt();
        }
    }

    /// Has the membership checked soon, because this node needs a voter on it that did not answer.
    pub fn recheck_membership(&self) {
        self.rechecked.notify_one();
    }

    /// Has it checked at a pace that all nodes together can keep.
    pub fn doubt(&self) {
        self.doubted.notify_one();
    }

    /// Passes on the lead, if this voter has it.
    pub async fn hand_over(&self) -> Result<()> {
        let Some(heir) = self.known.lock().heir() else { return Ok(()) };
        let own = &self.peering.address;
        let passing = async {
            let status = self.host.status(own).await?;
            if status.leader == Some(status.id) { self.host.change(own, &Change::PassLead(heir)).await } else { Ok(()) }
        };
        within(REPORT_WITHIN, passing).await
    }

    /// For a node that stops. Returns once another votes in its stead, so that no write waits for that, or once none will.
    pub async fn resign(&self) {
        self.known.lock().is_leaving = true;
        let relief = async {
            while let Some(others) = self.note(|known| known.voters_to_relieve_it()) {
                let reports = self.reports(others.iter().map(|it| it.address.clone()).collect()).await;
                let stays = |it: &EtcdMember| reports.get(&it.address).is_some_and(|report| report.stays_as(it));
                if !others.iter().all(stays) {
                    return;
                }
                sleep(BUSY_ROUND_EVERY).await;
            }
        };
        _ = timeout(RELIEVED_WITHIN, relief).await;
        // A change that is in a log but on no node's list of members could keep the catalog from starting again.
        drop(timeout(REPORT_WITHIN, self.process.lock()).await);
    }

    async fn make_rounds(&self) {
        let mut leader = Leader::default();
        loop {
            let began = Instant::now();
            let observed = self.observe().await;
            let took = began.elapsed();
            let round = async { observed.map(|()| self.round(&mut leader))?.await }.await;
            let is_busy = round.inspect_err(|error| tracing::warn!(%error, "tending the catalog failed")) == Ok(true);
            let Pause { least, most, after_doubt } = self.known.lock().pause(took, is_busy);
            let due = async {
                sleep(least).await;
                tokio::select! {
                    biased;
                    () = self.rechecked.notified() => {}
                    () = async { self.doubted.notified().await; sleep(after_doubt).await } => {}
                    () = sleep(most.saturating_sub(least)) => {}
                }
            };
            tokio::select! {
                biased;
                () = self.roused.notified() => sleep(BUSY_ROUND_EVERY / 10).await,
                () = due => {}
            }
        }
    }

    async fn announce(&self) {
        // A node that is silent must not hold up the calls on the others.
        let mut calls = FuturesUnordered::new();
        loop {
            let (absent, pause) = self.known.lock().announcement();
            calls.push(self.reports(Vec::from_iter(absent)));
            tokio::join!(biased; timeout(pause, calls.by_ref().count()), sleep(pause)).0.ok();
        }
    }

    /// Tells whether something is under way that is worth looking at again soon.
    async fn round(&self, leader: &mut Leader) -> Result<bool> {
        let state = self.known.lock().state;
        if let VoterState::Running { id: Some(own), has_leader: true } = state {
            let (leads, votes) = self.note(|known| {
                (known.leaderless_since, known.unassured_since) = (None, None);
                known.open_if_overdue(Instant::now());
                (known.leader == Some(own), known.voting().votes_here)
            });
            if leads {
                return self.lead(leader).await;
            }
            leader.step_down(&mut self.known.lock());
            return if votes { self.unseat_orphaned_leader(own).await.map(|()| false) } else { Ok(true) };
        }
        leader.step_down(&mut self.known.lock());
        if state == VoterState::Idle {
            let guide = self.known.lock().guides().into_iter().take(1).collect();
            let reports = self.reports(guide).await;
            if !self.known.lock().needs_survey(reports.values().next(), Instant::now()) {
                return Ok(false);
            }
        }
        self.look_at_disk().await?;
        if self.known.lock().last_change.is_none() {
            // A node whose disk has failed must still find the voters.
            let change = self.host.last_change().await.ok();
            self.known.lock().last_change = change;
        }
        self.resolve_seeds().await;
        let (membership, reports) = self.survey().await;
        let mut process = self.process.lock().await;
        let actions = self.known.lock().set_course(state, &membership, &reports, Instant::now());
        self.take(actions, &mut process).await.map(|()| true)
    }

    async fn resolve_seeds(&self) {
        let resolve = async |node: String| {
            let sockets = within(REPORT_WITHIN, self.host.resolve(&node)).await.unwrap_or_default();
            self.known.lock().sockets.insert(node, sockets);
        };
        let nodes = self.known.lock().yet_to_resolve();
        join_all(nodes.into_iter().map(resolve)).await;
    }

    async fn take(&self, actions: Vec<Action>, process: &mut Option<H::Process>) -> Result<()> {
        for action in actions {
            match action {
                Action::Complain(problem) => self.complain(problem),
                Action::GiveWay => self.outnumbered.notify_one(),
                Action::Found => {
                    tracing::info!(nodes = self.peering.founders, "founding the cluster");
                    self.known.lock().founding.begin();
                    self.discard(process).await?;
                    self.start(process, Start::Found, None)?;
                }
                Action::Resume(id) => {
                    let voters = self.known.lock().membership.voters().count();
                    tracing::info!(voters, "the catalog has no quorum, so this node's voter resumes from its disk");
                    self.start(process, Start::Resume, Some(id))?;
                }
                Action::Return(id) => {
                    let quorum = self.known.lock().membership.quorum();
                    let others = self.caught_up(quorum).await.unwrap_or_default();
                    if others.iter().any(|it| it.applied.is_some() && self.known.lock().could_return(&it.history)) {
                        tracing::info!("this node's voter returns to the catalog");
                        self.start(process, Start::Resume, Some(id))?;
                    }
                }
                Action::Stop | Action::Forgive => {
                    let state = self.halt(process).await?;
                    self.known.lock().state = state;
                }
                Action::Refute => {
                    if !self.note(Known::refute_log) {
                        tracing::error!(
                            "this node's voter stops for good, since its log lacks changes that were acknowledged, or the \
                             catalog has been recovered from another. If no other voters take over, run `whatif cluster recover`"
                        );
                    }
                    self.halt(process).await?;
                }
                Action::Discard => {
                    tracing::info!("this node's voter has been replaced");
                    self.discard(process).await?;
                }
            }
        }
        Ok(())
    }

    /// Brings the state up to date with this node's etcd, and stops one that must not go on.
    async fn observe(&self) -> Result<()> {
        let mut process = self.process.lock().await;
        if let Some(exit) = process.as_ref().and_then(|process| self.host.exit_of(process)) {
            tracing::warn!("this node's voter has exited; see voter/etcd.log in its folder");
            let state = self.halt(&mut process).await?;
            let is_excused = self.look_for_hindrance().await? || self.host.is_short_of_room().await?;
            self.known.lock().note_exit(&exit, state, is_excused);
        }
        self.recall_membership().await;
        let runs = process.is_some();
        if !runs && self.known.lock().is_log_unread {
            match self.halt(&mut process).await {
                Ok(state) => self.known.lock().state = state,
                Err(error) => self.complain(format!("the voter's log cannot be read: {error}")),
            }
        }
        if !runs && self.note(|known| known.is_hindered.unwrap_or(known.state != VoterState::Idle)) {
            self.look_for_hindrance().await?;
        }
        let is_watched = runs && !self.known.lock().log_is_ruled_out();
        let is_behind = is_watched && self.look_at_etcd().await;
        let actions = self.known.lock().check_course(runs, is_behind);
        self.take(actions, &mut process).await
    }

    /// For a node that could not read its membership at its start, and has heard of none since. The others may be no better off.
    async fn recall_membership(&self) {
        let is_missed = |known: &mut Known| known.has_history && known.membership.members.is_empty();
        if !self.note(is_missed) {
            return;
        }
        match self.host.saved_membership().await {
            Ok(saved) => self.note(|known| {
                if is_missed(known) && !saved.members.is_empty() {
                    known.membership = saved;
                }
            }),
            Err(error) => self.complain(format!("the voters' membership cannot be read: {error}")),
        }
    }

    /// To be called while no etcd runs. Tells whether none could.
    async fn look_for_hindrance(&self) -> Result<bool> {
        let hindrance = self.host.hindrance().await?;
        self.known.lock().is_hindered = Some(hindrance.is_some());
        hindrance.iter().for_each(|hindrance| self.complain(format!("this node's voter cannot start: {hindrance}")));
        self.look_at_disk().await.map(|_| hindrance.is_some())
    }

    /// Tells whether the running etcd's history lacks a mark.
    async fn look_at_etcd(&self) -> bool {
        if let Err(error) = self.host.allocate_ahead().await {
            tracing::debug!(%error, "the voter has no room ahead");
        }
        let own = &self.peering.address;
        let status = within(REPORT_WITHIN, self.host.status(own)).await.ok();
        self.known.lock().note_status(status);
        if status.is_none_or(|status| status.leader.is_none()) {
            return false;
        }
        let Ok(membership) = self.adopt_own_membership().await else { return false };
        if !self.known.lock().knows_its_log {
            let is_caught_up = within(REPORT_WITHIN, self.host.catch_up(own)).await.is_ok();
            self.known.lock().knows_its_log = is_caught_up;
        }
        membership.lacks(self.known.lock().latest_mark())
    }

    async fn adopt_own_membership(&self) -> Result<Membership> {
        let mut membership = within(REPORT_WITHIN, self.host.read_membership()).await?;
        self.note(|known| {
            membership.cluster = known.cluster.get().copied();
            membership.history.epoch = membership.history.epoch.max(known.memory.log.epoch);
        });
        self.finish_recovery(&membership.history).await?;
        self.revise(|known| known.adopt(&membership)).await;
        Ok(membership)
    }

    /// Fails while a recovery is under way that this node's etcd has yet to note in its history. So the others hear of an epoch
    /// only once its voter leads, and stay as they are if it never does.
    async fn finish_recovery(&self, history: &History) -> Result<()> {
        {
            let known = &mut *self.known.lock();
            match &known.recovery {
                None => return Ok(()),
                Some(recovery) if history.epoch < recovery.epoch => {
                    return Err(Error::Unreachable("the recovered catalog has yet to note its epoch".into()));
                }
                Some(_) => known.memory.log = OwnLog { epoch: history.epoch, ..OwnLog::default() },
            }
        }
        self.save_memory().await?;
        self.known.lock().recovery = None;
        Ok(())
    }

    /// Takes the lead from a voter whose node is down, since only the leader's own node tends the members.
    async fn unseat_orphaned_leader(&self, own: MemberId) -> Result<()> {
        let Some(orphan) = self.known.lock().orphaned_leader() else { return Ok(()) };
        if self.reports(vec![orphan.clone()]).await.is_empty() {
            within(REPORT_WITHIN, self.host.change(&orphan, &Change::PassLead(own))).await?;
            tracing::info!(node = orphan, "this node's voter takes the lead from one whose node is down");
        }
        Ok(())
    }

    /// Tells whether there is more to do soon.
    async fn lead(&self, leader: &mut Leader) -> Result<bool> {
        // Before any member is asked to join, so that it can tell whose history this is.
        self.note_reign().await?;
        let membership = self.adopt_own_membership().await?;
        let asked = Instant::now();
        let sightings = join_all(membership.members.iter().map(|it| self.sight(it, leader.patience(it, asked)))).await;
        let stock = leader.take_stock(&self.known.lock(), membership, sightings, asked..Instant::now());
        let reports = self.reports(stock.candidates.clone()).await;
        let process = self.process.lock().await;
        let Plan { changes, takes_mark, is_busy, problem } =
            self.note(|known| leader.decide(known, &stock, &reports, Instant::now()));
        problem.iter().for_each(|problem| self.complain(problem));
        for change in &changes {
            self.change(change).await?;
        }
        drop(process);
        // So that former voters can be told that they are behind, even if nothing is written.
        leader.has_marked |= takes_mark && self.has_margin().await;
        Ok(is_busy)
    }

    async fn sight(&self, member: &EtcdMember, patience: Duration) -> Sighting {
        let mut status = pin!(maybe_done(async {
            sleep(ETCD_ASKED_AFTER).await;
            self.host.status(&member.address).await
        }));
        let reports = tokio::select! {
            biased;
            reports = timeout(patience, self.reports(vec![member.address.clone()])) => reports,
            never = async { status.as_mut().await; std::future::pending().await } => never,
        };
        if let Some(report) = reports.unwrap_or_default().remove(&member.address) {
            return Sighting { works: member.is_filled_by(report.state), report: Some(report) };
        }
        _ = timeout(2 * ETCD_ASKED_AFTER, status.as_mut()).await;
        let status = status.take_output().and_then(Result::ok);
        Sighting { works: status.is_some_and(|it| it.id == member.id && it.leader.is_some()), report: None }
    }

    async fn change(&self, change: &Change) -> Result<()> {
        let changed = within(CHANGE_WITHIN, self.host.change(&self.peering.address, change)).await;
        match change {
            Change::Promote(_) if changed.is_err() => return Ok(()),
            Change::Promote(it) => tracing::info!(node = it.address, "a learner has caught up and now votes"),
            Change::Remove(it) => tracing::info!(node = it.address, "removing a member from the catalog"),
            Change::PassLead(_) => return changed,
            Change::Add(_) => {}
        }
        changed?;
        let membership = self.adopt_own_membership().await?;
        if let Change::Add(node) = change {
            // Whether it worked shows in the next round's report.
            self.ask(node, Question::JoinAsLearner(membership)).await;
        }
        Ok(())
    }

    /// Adds the present reign to the catalog's history, unless that has it.
    async fn note_reign(&self) -> Result<()> {
        let own = within(CHANGE_WITHIN, self.host.catch_up(&self.peering.address)).await?;
        // A second reign in one term would pass for a fork, so one that was noted counts even if its record is damaged.
        let noted = own.history.latest().max(self.known.lock().memory.log.followed);
        if noted.is_some_and(|reign| reign.term >= own.term) {
            return Ok(());
        }
        // A term that has just begun has no entry yet, and its leader may come to commit more of the last one.
        let Some(reign) = self.host.name_reign(own.term).await? else {
            return Err(Error::Unreachable("the catalog's leader has yet to write to its log".into()));
        };
        let history = self.known.lock().with_reign(own.history, reign);
        within(CHANGE_WITHIN, self.host.swap_history(own.history_stamp, &history)).await
    }
}
