//! A node's voter with all that the node knows of the others, and the steps by which either changes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::discovery::REPORT_WITHIN;
use super::host::{Host, Start};
use super::known::{Known, OwnLog};
use super::membership::{Call, DiskReport, MemberId, Membership, Question, Report, Reports, VoterState};
use super::witness::Verdict;
use crate::catalog::mark::{LogEnd, Mark};
use crate::config::Peering;
use crate::disk::folder::Folder;
use crate::{Error, Result};

const MEMORY_FILE: &str = "voter/memory";
const SAVE_EVERY: Duration = Duration::from_millis(100);
const LOOK_AT_DISK_EVERY: Duration = Duration::from_secs(1);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

/// This node's part in the catalog, if any, and what it knows of the others'.
pub(crate) struct Supervisor<H: Host> {
    pub host: H,
    pub peering: Arc<Peering>,
    /// Has the node's small records.
    pub records: Arc<dyn Folder>,
    pub known: Mutex<Known>,
    /// Held from a decision about the voter until it has been carried out.
    pub process: tokio::sync::Mutex<Option<H::Process>>,
    /// Cancelled once the node may join. See `discovery`.
    pub opened: CancellationToken,
    /// Keeps a permit when another cluster turns out to run at this one's addresses.
    pub outnumbered: Notify,
    /// Each keeps a permit for a round: at once, as soon as its pace allows, and at leisure.
    pub(super) roused: Notify,
    pub(super) rechecked: Notify,
    pub(super) doubted: Notify,
    /// Keeps a permit when the memory has changed.
    unsaved: Notify,
    /// Held while a part of what is known is saved.
    saving: tokio::sync::Mutex<()>,
}

/// Bounds a call to another process.
pub(crate) async fn within<T>(limit: Duration, call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, call).await.map_err(|_| Error::Unreachable(format!("a voter has not answered in {limit:?}")))?
}

impl<H: Host> Supervisor<H> {
    /// `known` says who the node is, and has the membership that it has saved.
    pub async fn new(host: H, records: Arc<dyn Folder>, mut known: Known) -> Result<Arc<Self>> {
        let memory = records.recall(MEMORY_FILE).await?.found();
        let has_forgotten = memory.is_none();
        known.memory = memory.unwrap_or_default();
        known.state = known.note_log(host.read_log().await).unwrap_or_default();
        // A recovery gives new ids to all but the voter that it goes on from, so a member's log is of its membership's epoch.
        let is_member = |own| known.membership.members.iter().any(|member| member.id == own);
        if has_forgotten && matches!(known.state, VoterState::Stopped(own, _) if is_member(own)) {
            known.memory.log.epoch = known.membership.history.epoch;
        }
        // Nothing is promised before the first round has looked.
        known.disk = DiskReport { cannot_join: true, ..host.look_at_disk().await? };
        known.listens_since = Some(Instant::now());
        Ok(Arc::new(Supervisor {
            host,
            peering: known.peering.clone(),
            records,
            known: Mutex::new(known),
            process: tokio::sync::Mutex::default(),
            opened: CancellationToken::new(),
            outnumbered: Notify::new(),
            roused: Notify::new(),
            rechecked: Notify::new(),
            doubted: Notify::new(),
            unsaved: Notify::new(),
            saving: tokio::sync::Mutex::default(),
        }))
    }

    /// Changes what is known, other than the membership, and wakes whatever that concerns.
    pub fn note<T>(&self, change: impl FnOnce(&mut Known) -> T) -> T {
        let known = &mut *self.known.lock();
        let memory = known.memory.clone();
        let outcome = change(known);
        if known.memory != memory {
            self.unsaved.notify_one();
        }
        if known.state != VoterState::Idle && known.log_is_ruled_out() {
            self.roused.notify_one();
        }
        if known.is_open {
            self.opened.cancel();
        }
        outcome
    }

    /// The same for a change that may touch the membership, which it saves.
    pub(super) async fn revise<T>(&self, change: impl FnOnce(&mut Known) -> T) -> T {
        let (outcome, is_new) = self.note(|known| {
            let before = known.membership.clone();
            let outcome = change(known);
            (outcome, known.membership.members != before.members || known.membership.history != before.history)
        });
        if is_new {
            let _saving = self.saving.lock().await;
            let membership = self.known.lock().report().membership;
            if let Err(error) = self.host.save_membership(&membership).await {
                tracing::warn!(%error, "the voters' membership could not be saved");
            }
        }
        outcome
    }

    pub async fn save_memory(&self) -> Result<()> {
        let _saving = self.saving.lock().await;
        let memory = self.known.lock().memory.clone();
        self.records.remember(MEMORY_FILE, &memory).await
    }

    /// Saves the memory as soon as it changes, so that no write waits for it, and keeps the report on the disk fresh.
    pub(super) async fn keep_memory(&self) {
        loop {
            if timeout(LOOK_AT_DISK_EVERY, self.unsaved.notified()).await.is_ok() {
                if let Err(error) = self.save_memory().await {
                    tracing::debug!(%error, "what the voter has seen could not be saved");
                    self.unsaved.notify_one();
                }
                sleep(SAVE_EVERY).await;
            }
            _ = self.look_at_disk().await;
        }
    }

    /// Takes in what a node knows, and tells whether that is of this cluster and its history.
    pub async fn hear(&self, from: &str, theirs: Membership, secured: Option<Mark>, is_led: bool) -> bool {
        let running_voters = theirs.voters().filter(|_| is_led).count();
        let hear = |known: &mut Known| {
            let verdict = known.hear(from, known.cluster.get().copied(), theirs, secured, is_led);
            known.note_stranger(from, (verdict == Verdict::Stranger).then_some(running_voters));
            verdict
        };
        let verdict = self.revise(hear).await;
        if verdict == Verdict::Rival && is_led {
            self.complain(format!(
                "this node has seen changes acknowledged that the catalog of {from} lacks, so it stays out of that \
                 catalog and keeps its log; empty its folder to give those changes up"
            ));
        }
        verdict == Verdict::Ours
    }

    pub async fn ask(&self, node: &str, question: Question) -> Option<Report> {
        within(REPORT_WITHIN, self.host.ask(node, question)).await.ok()
    }

    /// Takes in what these nodes know. Those of another cluster or history count as silent.
    pub async fn reports(&self, nodes: Vec<String>) -> Reports {
        let reports = nodes.into_iter().map(async |node| {
            let call = self.known.lock().call();
            let report = self.ask(&node, Question::Report(call)).await?;
            let is_ours = self.hear(&node, report.membership.clone(), report.secured, report.has_leader()).await;
            // Whoever's catalog is open: whether to believe it is for `catalog::trust` to say, and to tell the operator.
            self.note(|known| {
                known.is_open |= report.is_open;
                known.nodes_told_of = known.nodes_told_of.max(report.nodes);
            });
            is_ours.then_some((node, report))
        });
        join_all(reports).await.into_iter().flatten().collect()
    }

    /// The newest membership that turns up, and the reports of all who might know one.
    pub async fn survey(&self) -> (Membership, Reports) {
        let (mut asked, mut reports) = (BTreeSet::new(), Reports::new());
        loop {
            let (membership, unasked) = {
                let known = self.known.lock();
                (known.membership.clone(), known.yet_to_ask(&mut asked, &reports))
            };
            if unasked.is_empty() {
                return (membership, reports);
            }
            reports.extend(self.reports(unasked).await);
        }
    }

    /// It must run to its end even if the caller gives up, since half of it could leave a log unaccounted for.
    pub async fn answer(self: Arc<Self>, question: Question) -> Report {
        let mut is_outsider = false;
        match question {
            Question::Report(call) => is_outsider = self.take_call(call).await,
            Question::JoinAsLearner(membership) => {
                if let Err(error) = self.join_as_learner(membership).await {
                    tracing::warn!(%error, "this node could not become a voter");
                }
            }
        }
        let mut report = self.known.lock().report();
        // Or its leader would take an empty node for the voter that it had here.
        report.disk.cannot_join |= is_outsider;
        report
    }

    /// Tells whether this node is an outsider to the caller's cluster.
    async fn take_call(&self, call: Call) -> bool {
        let (is_meant, is_outsider, advice) = self.note(|known| {
            known.has_heard_of_a_map |= call.membership.cluster.is_some();
            (known.is_meant_by(&call), known.is_outsider_to(&call), known.advice_on_seeds(&call, Instant::now()))
        });
        advice.iter().for_each(|advice| self.complain(advice));
        if is_meant && self.hear(&call.from, call.membership.clone(), call.secured, call.is_led).await {
            self.note(|known| {
                known.is_open |= call.is_open;
                let is_fellow = call.is_led && call.membership.history.epoch == known.memory.log.epoch;
                known.check_pace(is_fellow.then_some(call.membership.as_of), Instant::now());
            });
            if call.is_leaving {
                self.rechecked.notify_one();
            }
        }
        if self.known.lock().note_caller(&call) {
            tracing::warn!(node = call.from, "no cluster is founded, since that node knows of an earlier one");
        }
        is_outsider
    }

    async fn join_as_learner(&self, membership: Membership) -> Result<()> {
        let mut process = self.process.lock().await;
        let id = self.known.lock().place_as_learner(&membership, process.is_some())?;
        let leader = membership.voters().next().map_or(String::new(), |voter| voter.address.clone());
        if !self.hear(&leader, membership.clone(), None, true).await {
            return Err(Error::Invalid("that catalog is of another cluster, or lacks what this node has seen".into()));
        }
        if self.look_at_disk().await?.cannot_join {
            return Err(Error::Invalid("its disk is full, or it cannot run etcd".into()));
        }
        tracing::info!("this node joins the catalog as a learner");
        self.discard(&mut process).await?;
        self.start(&mut process, Start::Join(&membership, id), Some(id))
    }

    pub fn start(&self, process: &mut Option<H::Process>, start: Start, id: Option<MemberId>) -> Result<()> {
        let is_learning = matches!(start, Start::Join(..));
        *process = Some(self.host.start(start)?);
        self.note(|known| {
            let end = if let VoterState::Stopped(_, end) = known.state { end } else { LogEnd::default() };
            (known.resumed_in, known.reach) = (end.term, end.index);
            known.owed = None;
            known.memory.log.is_learning |= is_learning;
            known.state = VoterState::Running { id, has_leader: false };
        });
        self.unsaved.notify_one();
        self.roused.notify_one();
        Ok(())
    }

    /// Stops etcd if it runs, and tells what it has left.
    pub async fn halt(&self, process: &mut Option<H::Process>) -> Result<VoterState> {
        if let Some(process) = process.take() {
            self.host.stop(process).await;
        }
        self.known.lock().recovery = None;
        let log = self.host.read_log().await;
        self.known.lock().note_log(log)
    }

    /// Does away with the log, by deleting it or setting it aside.
    pub async fn discard(&self, process: &mut Option<H::Process>) -> Result<()> {
        self.known.lock().state = VoterState::Idle;
        // One that cannot be read is set aside, like one that is damaged.
        let state = self.halt(process).await.unwrap_or(VoterState::Idle);
        let aside = self.known.lock().reason_to_keep_log(state);
        self.host.remove_log(aside).await?;
        self.note(|known| {
            known.memory.log = OwnLog { epoch: known.membership.history.epoch, ..OwnLog::default() };
            (known.knows_its_log, known.has_failed, known.is_outdated) = (true, false, false);
        });
        Ok(())
    }

    pub async fn look_at_disk(&self) -> Result<DiskReport> {
        let mut disk = self.host.look_at_disk().await?;
        let known = &mut *self.known.lock();
        disk.cannot_resume |= known.is_hindered == Some(true);
        // A log is not given up for a learner that might not start.
        disk.cannot_join |= known.is_hindered.unwrap_or(known.state != VoterState::Idle);
        known.disk = disk;
        Ok(disk)
    }

    /// Logs what only an operator can mend, but not at every round.
    pub fn complain(&self, problem: impl std::fmt::Display) {
        let complained = &mut self.known.lock().complained;
        if complained.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY) {
            *complained = Some(Instant::now());
            tracing::error!("{problem}");
        }
    }
}
