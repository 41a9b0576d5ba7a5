//! The operator's way back, when the catalog cannot start or is behind what the nodes have seen.
//!
//! Nothing can tell voters that are gone from ones that are cut off, so only an operator may ask for this. Of the voters that
//! answer, the one with the best log starts again as the only member, and adds the others as after any loss. A write is
//! acknowledged once four of five voters have it, so with three lost the better of the other two has every such write.
//!
//! The catalog then has a higher *epoch*. That outranks every earlier membership and makes the witnesses' marks void, so a
//! lost voter that returns after all sets its log aside, unless it has seen changes that the operator was not told of
//! (`dispute`). A catalog that runs, but was restored, needs only an `acceptance`.
//!
//! No side is given up for one that names files which are on no disk, unless the operator says so (`replication::inventory`).
//!
//! Three voters or fewer need this after every cold start (`voters::proof`). A program that has started all of a cluster's nodes
//! may ask for it *unattended*. It then happens only once they all answer, with every voter's log, and it gives nothing up.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use etcd_client::Txn;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::acceptance::{Acceptance, epoch_after};
use super::process::Process;
use super::voter::Voter;
use super::{catalog, log, process};
use crate::catalog::FORGETS_AFTER;
use crate::catalog::ledger::with_checksums;
use crate::catalog::mark::{LogEnd, Mark};
use crate::catalog::record::{Progress, Seen};
use crate::catalog::trust::SEEN_FILE;
use crate::context::RETRY_AFTER;
use crate::disk::blocking;
use crate::placement::voters_for_a_change;
use crate::replication::{inventory, undecided};
use crate::transport::grpc::method;
use crate::transport::message::Incomplete;
use crate::voters::discovery::REPORT_WITHIN;
use crate::voters::host::{Host, Start};
use crate::voters::known::{CALLED_WITHIN, OwnLog, Recovery};
use crate::voters::membership::{MemberId, Membership, VoterState};
use crate::voters::resume::{self, Obstacle};
use crate::voters::supervisor::within;
use crate::{Error, Result};

pub(crate) const RECOVER_METHOD: &str = "/whatif.Peer/Recover";
pub(crate) const RECOVER_UNATTENDED_METHOD: &str = "/whatif.Peer/RecoverUnattended";
const LOG_METHOD: &str = "/whatif.Peer/Log";
const SEEN_METHOD: &str = "/whatif.Peer/Seen";
const REFOUND_METHOD: &str = "/whatif.Peer/Refound";
/// For reading a log, or starting from it.
const STEP_WITHIN: Duration = Duration::from_secs(60);
/// For starting from a log when there is no other.
const LAST_LOG_STARTS_WITHIN: Duration = Duration::from_secs(900);
const SURVEY_EVERY: Duration = Duration::from_secs(1);
const EPOCH_RANDOM_BITS: u32 = 20;
const DAMAGED: &str = "has a damaged database";
const DOES_NOT_START: &str = "does not start (see its voter/etcd.log)";

/// What an operator will do without, if there are two catalogs.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sacrifice {
    /// A node of each side that is to lose the `dispute`.
    pub sides: Vec<String>,
    /// Whether the side to keep may have names whose files are on no disk.
    pub unreadable_names: bool,
}

/// What a recovery has done.
#[derive(Debug, Serialize, Deserialize)]
pub enum Recovered {
    /// Nothing, since the catalog has started by itself.
    ByItself,
    /// The catalog was running, and the nodes now accept it as it is.
    Accepted,
    /// The catalog goes on from one voter's log.
    Refounded {
        /// That voter's node.
        from: String,
        /// The voters that were given up.
        lost_voters: Vec<String>,
        /// Whether that log has all that was acknowledged.
        changes: Changes,
    },
    /// No side was given up, since the one to keep has these names.
    Refused(Incomplete),
}

/// What has become of the changes that were acknowledged.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Changes {
    /// Too few voters were lost to take one with them, unless the disks that are left are old. No node knows of one.
    AllKept,
    /// No node that answers knows of one that is lost, but the lost voters may have had more.
    NoneKnownLost,
    /// A node has seen one that the log lacks.
    SomeLost,
}

/// A log that the catalog could go on from.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Survivor {
    id: MemberId,
    end: LogEnd,
    own: OwnLog,
}

impl Survivor {
    /// The entries of a recovery that did not finish must not make a log look better than one with more changes.
    fn new(id: MemberId, end: LogEnd, own: OwnLog) -> Survivor {
        Survivor { id, end: own.ended.map_or(end, |ended| ended.min(end)), own }
    }
}

#[derive(Debug, PartialEq)]
struct Plan {
    from: String,
    lost_voters: Vec<String>,
    changes: Changes,
    has_fallback: bool,
}

/// It ends at random. Two recoveries that know nothing of each other may begin in one second, and would otherwise pass for one.
fn new_epoch(latest: u64) -> u64 {
    let random = RandomState::new().hash_one(latest) >> (u64::BITS - EPOCH_RANDOM_BITS);
    epoch_after(latest >> EPOCH_RANDOM_BITS) << EPOCH_RANDOM_BITS | random
}

/// `logs` are by address, and `secured` is the latest mark that any node has told of.
fn plan(membership: &Membership, logs: &BTreeMap<String, Survivor>, secured: Option<Mark>) -> Option<Plan> {
    // One of a history that was stopped is the last resort, and need not be of these members.
    let votes = |address: &str, id| membership.voters().any(|voter| voter.id == id && voter.address == address);
    let usable = logs.iter().filter(|(address, log)| log.own.is_refuted || votes(address, log.id));
    let (from, best) = usable.clone().max_by_key(|(_, log)| (!log.own.is_refuted, log.own.epoch, log.end))?;
    let is_left = |address: &String| usable.clone().any(|(other, log)| other == address && !log.own.is_refuted);
    let voters = Vec::from_iter(membership.voters().map(|voter| voter.address.clone()));
    let sound = voters.iter().filter(|address| is_left(address)).count();
    let changes = match secured {
        Some(mark) if best.own.is_refuted || best.end < mark.end() => Changes::SomeLost,
        _ if voters.len() - sound < voters_for_a_change(voters.len()) => Changes::AllKept,
        _ => Changes::NoneKnownLost,
    };
    let lost_voters = voters.into_iter().filter(|address| !is_left(address) && address != from).collect();
    Some(Plan { from: from.clone(), lost_voters, changes, has_fallback: usable.count() > 1 })
}

impl Voter {
    pub(super) fn recovery_router(self: Arc<Self>) -> axum::Router {
        let [recovering, restarting, reading, recalling, refounding] = [(); 5].map(|()| self.clone());
        let recover = move |sacrifice: Sacrifice| {
            let voter = recovering.clone();
            async move { Some(voter.recover(&sacrifice, None).await) }
        };
        let unattended = move |nodes: Vec<String>| {
            let voter = restarting.clone();
            async move { Some(voter.recover(&Sacrifice::default(), Some(&nodes)).await) }
        };
        let log = move |()| {
            let voter = reading.clone();
            async move { Some(voter.survivor().await) }
        };
        let seen = move |()| {
            let voter = recalling.clone();
            async move { voter.records.recall::<Seen>(SEEN_FILE).await.ok()?.found() }
        };
        let refound = move |recovery| {
            // It must not stop half way because its caller has gone.
            let refounding = tokio::spawn(refounding.clone().refound(recovery));
            async move { refounding.await.ok() }
        };
        let router = axum::Router::new().route(RECOVER_METHOD, method(recover));
        let router = router.route(RECOVER_UNATTENDED_METHOD, method(unattended));
        router.route(LOG_METHOD, method(log)).route(SEEN_METHOD, method(seen)).route(REFOUND_METHOD, method(refound))
    }

    /// An unattended recovery has `all_nodes`.
    async fn recover(&self, sacrifice: &Sacrifice, all_nodes: Option<&[String]>) -> Result<Recovered> {
        let given_up = &sacrifice.sides;
        let mut leaderless_since = self.known.lock().leaderless_since.unwrap_or_else(Instant::now);
        let is_unattended = all_nodes.is_some();
        let (membership, reports, secured, is_complete) = loop {
            let nodes = all_nodes.unwrap_or_default();
            let do_all_answer = self.reports(nodes.to_vec()).await.len() == nodes.len();
            let (membership, reports) = self.survey().await;
            if let Some((address, _)) = reports.iter().find(|(_, report)| report.has_leader()) {
                // A voter goes on believing in a lost leader for a moment.
                if let Ok(acceptance) = self.with_etcd_of(address, REPORT_WITHIN, Acceptance::read).await {
                    self.known.lock().check_for_dispute_beside_leader()?;
                    let acceptance = acceptance?;
                    if !acceptance.is_needed || is_unattended {
                        return Ok(Recovered::ByItself);
                    }
                    self.with_etcd_of(address, STEP_WITHIN, |etcd| acceptance.write(etcd)).await?;
                    return Ok(Recovered::Accepted);
                }
                leaderless_since = Instant::now();
            }
            let secured = self.known.lock().latest_mark();
            let is_disputed = self.known.lock().dispute().is_some();
            let resuming = resume::who_resumes(&membership, &reports, Duration::MAX, secured);
            let is_complete = !is_disputed && resuming == Err(Obstacle::Restarted);
            // Nodes doubt what they know only after the catalog has been away for so long (`catalog::proposal`), but with every
            // log it forgets nothing. Voters that can resume by themselves get the time that they need.
            let patience = match resuming {
                _ if is_complete => CALLED_WITHIN,
                Ok(_) if !is_disputed => FORGETS_AFTER * 3,
                _ => FORGETS_AFTER,
            };
            if leaderless_since.elapsed() > patience && (!is_unattended || (is_complete && do_all_answer)) {
                break (membership, reports, secured, is_complete);
            }
            sleep(SURVEY_EVERY).await;
        };
        let side_to_keep = self.known.lock().side_to_keep(given_up)?;
        if let Some(other) = side_to_keep {
            let recovered =
                self.host.connections.invoke::<_, Result<_>>(&other, RECOVER_METHOD, Sacrifice::default()).await?;
            return recovered.map_err(|error| {
                Error::Invalid(format!(
                    "{other} has seen changes that this node's catalog lacks, and cannot go on from them ({error}). To do \
                     without them, add `--give-up {other}`"
                ))
            });
        }
        let seen = self.furthest_seen(reports.keys()).await;
        let logs = reports.into_keys().map(async |address| {
            let log: Result<Option<Survivor>> =
                within(STEP_WITHIN, async { self.host.connections.invoke(&address, LOG_METHOD, ()).await? }).await;
            // It may have the best one.
            let log = log.map_err(|error| {
                Error::Invalid(format!(
                    "{address} runs, but has not told how far its log reaches: {error}. Run this again, or stop that \
                     node to go on without its log"
                ))
            })?;
            Ok::<_, Error>(log.map(|log| (address, log)))
        });
        let logs = try_join_all(logs).await?.into_iter().flatten().collect();
        let Plan { from, lost_voters, mut changes, has_fallback } =
            plan(&membership, &logs, secured).ok_or_else(|| {
                Error::Invalid(
                    "no voter answers that has a log: start one on its own disk, or on a backup of that".into(),
                )
            })?;
        let recovery = {
            let known = self.known.lock();
            let follows = membership.history.epoch;
            let mut settled = membership.history.settled.clone();
            settled.extend(logs[&from].own.epoch, logs[&from].end);
            let mut latest = secured.map_or(0, |mark| mark.epoch).max(follows);
            for (_, opponent) in known.opponents() {
                latest = latest.max(opponent.epoch);
            }
            let mut told = known.told.clone();
            secured.iter().chain(&known.memory.secured).for_each(|mark| told.extend(mark.epoch, mark.end()));
            if !settled.cover_all(&told) {
                changes = Changes::SomeLost;
            }
            let settled = settled.with(&told).with(&known.settled_by(given_up));
            let kept = is_complete.then(|| (logs[&from].own.epoch, logs[&from].end));
            let lossless_with = (changes == Changes::AllKept).then(|| seen.as_ref().map_or(0, |seen| seen.changes));
            let finds_files_with = (!given_up.is_empty() && !sacrifice.unreadable_names)
                .then(|| known.opponents().map(|(address, _)| address.clone()).collect());
            let (epoch, has_lost_voters) = (new_epoch(latest), !lost_voters.is_empty());
            Recovery {
                follows,
                epoch,
                settled,
                has_fallback,
                kept,
                lossless_with,
                is_unattended,
                has_lost_voters,
                finds_files_with,
            }
        };
        if is_unattended && (changes != Changes::AllKept || !lost_voters.is_empty()) {
            return Err(Error::Invalid(
                "a recovery could give changes up, so it takes `whatif cluster recover`".into(),
            ));
        }
        if let Some(unreadable) =
            self.host.connections.invoke::<_, Result<_>>(&from, REFOUND_METHOD, recovery).await??
        {
            return Ok(Recovered::Refused(unreadable));
        }
        self.recheck_membership();
        // A node that has lost its marks may still remember how many changes there were.
        if let Some(seen) = seen
            && let Ok(Ok(recovered)) = self.with_etcd_of(&from, STEP_WITHIN, Acceptance::read).await
            && recovered.changes < seen.changes
        {
            changes = Changes::SomeLost;
        }
        Ok(Recovered::Refounded { from, lost_voters, changes })
    }

    /// How far the catalog has come, by these nodes' folders.
    async fn furthest_seen(&self, nodes: impl Iterator<Item = &String>) -> Option<Progress> {
        let ask = |node| timeout(REPORT_WITHIN, self.host.connections.invoke::<_, Seen>(node, SEEN_METHOD, ()));
        let told = join_all(Vec::from_iter(nodes.map(String::as_str).map(ask))).await.into_iter().flatten().flatten();
        let ours = told.filter(|seen| self.known.lock().cluster.get().is_none_or(|cluster| *cluster == seen.cluster));
        ours.map(|seen| seen.progress).max_by_key(|progress| (progress.epoch, progress.changes))
    }

    /// None also if etcd has been unable to run on the log.
    async fn survivor(&self) -> Result<Option<Survivor>> {
        let log = self.host.read_log().await?;
        let known = self.known.lock();
        Ok(log.filter(|_| !known.has_failed).map(|(id, end)| Survivor::new(id, end, known.memory.log.clone())))
    }

    /// Returns once this node's voter leads a catalog of which it is the only member, or with the names that forbid that.
    async fn refound(self: Arc<Self>, recovery: Recovery) -> Result<Option<Incomplete>> {
        let Recovery { epoch, lossless_with, is_unattended, .. } = recovery;
        {
            let mut process = self.process.lock().await;
            if self.known.lock().recovery.is_some() || self.epoch() > recovery.follows {
                return Err(Error::Invalid(
                    "another recovery has come between; let it end, and then run this again".into(),
                ));
            }
            if self.look_at_disk().await?.cannot_resume {
                let problem = "has the best log, but its disk is full or it cannot run etcd; mend that first";
                return Err(Error::Invalid(format!("{} {problem}", self.host.address)));
            }
            tracing::warn!(epoch, "the catalog is founded anew from this node's log");
            let state = self.halt(&mut process).await?;
            self.known.lock().state = state;
            // Should the node stop from here on, the log must not resume as one of the old members'.
            let before = self.known.lock().memory.log.clone();
            let ended = before.ended.or(self.host.read_log().await?.map(|(_, end)| end));
            self.known.lock().memory.log = OwnLog { is_refounding: true, ended, ..before.clone() };
            self.save_memory().await.inspect_err(|_| self.known.lock().memory.log = before)?;
            self.known.lock().state = VoterState::Idle;
            let folder = process::log_folder(&self.host.folder);
            let (id, end) = blocking(move || Ok(log::commit_all(&folder)?)).await?;
            self.start(&mut process, Start::Refound(end.index), Some(id))?;
            // While the process is held, this node neither notes the epoch nor adds a member.
            let prepared = self.prepare(&process, &recovery).await;
            if !matches!(prepared, Ok(None)) {
                let state = self.halt(&mut process).await?;
                self.known.lock().state = state;
                return prepared;
            }
            self.known.lock().recovery = Some(recovery);
        }
        let leads = async {
            loop {
                match &*self.known.lock() {
                    known if !matches!(known.state, VoterState::Running { .. }) => return false,
                    known if known.membership.history.epoch >= epoch => return true,
                    _ => {}
                }
                sleep(RETRY_AFTER).await;
            }
        };
        if timeout(STEP_WITHIN, leads).await != Ok(true) {
            return Err(self.unfit(DOES_NOT_START));
        } else if is_unattended {
            return Ok(None);
        }
        let acceptance = self.with_own_etcd(STEP_WITHIN, Acceptance::read).await??;
        if lossless_with.is_some_and(|seen| acceptance.changes >= seen) {
            self.with_own_etcd(STEP_WITHIN, |etcd| acceptance.write_lossless(etcd)).await?;
        } else {
            self.with_own_etcd(STEP_WITHIN, |etcd| acceptance.write(etcd)).await?;
        }
        Ok(None)
    }

    /// Readies the catalog of the etcd that has just been started, or gives the names for which the recovery is refused.
    async fn prepare(&self, process: &Option<Process>, recovery: &Recovery) -> Result<Option<Incomplete>> {
        let limit = if recovery.has_fallback { STEP_WITHIN } else { LAST_LOG_STARTS_WITHIN };
        let keys = match timeout(limit, self.examine_database(process)).await.unwrap_or(Err(DOES_NOT_START)) {
            Ok(acceptance) => acceptance.catalog,
            // There is nothing better, and it will not be accepted.
            Err(DAMAGED) if !recovery.has_fallback && recovery.finds_files_with.is_none() => return Ok(None),
            Err(problem) => {
                self.known.lock().has_failed |= recovery.has_fallback;
                return Err(self.unfit(problem));
            }
        };
        if let Some(others) = recovery.finds_files_with.clone() {
            let incomplete = inventory::take(&keys, others, &*self.host.connections).await?;
            if !incomplete.lost.is_empty() {
                return Ok(Some(incomplete));
            }
        }
        if recovery.has_lost_voters {
            let noting = Txn::new().and_then(catalog::changes(&with_checksums(undecided::note(&keys)?)));
            self.with_own_etcd(STEP_WITHIN, |mut etcd| async move { etcd.txn(noting).await }).await?;
        }
        Ok(None)
    }

    /// Reads that etcd, or tells what is wrong with it. Every later voter would get its database.
    async fn examine_database(&self, process: &Option<Process>) -> Result<Acceptance, &'static str> {
        while !process.as_ref().is_none_or(Process::has_exited) {
            if let Ok(acceptance) = self.with_own_etcd(STEP_WITHIN, Acceptance::read).await {
                return acceptance.map_err(|_| DAMAGED);
            }
            sleep(RETRY_AFTER).await;
        }
        Err(DOES_NOT_START)
    }

    fn unfit(&self, problem: &str) -> Error {
        Error::Unreachable(format!("the voter of {} {problem}; recover again to go on from another", self.host.address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::mark::Reign;
    use crate::voters::membership::EtcdMember;

    /// Of five voters, with the first ones' logs ending at these indexes.
    fn planned(indexes: &[u64], secured_index: u64, change: impl Fn(&mut Survivor)) -> Option<(String, Changes)> {
        let member = |id| EtcdMember { id, address: format!("voter-{id}"), learner: false };
        let membership = Membership { members: (0..5).map(member).collect(), ..Membership::default() };
        let logs = (0..).zip(indexes).map(|(id, &index)| {
            let mut log = Survivor { id, end: LogEnd { term: 1, index }, own: OwnLog::default() };
            change(&mut log);
            (member(id).address, log)
        });
        let mark = Mark { epoch: 0, index: secured_index, reign: Reign { term: 1, after: 0, name: 7 } };
        plan(&membership, &logs.collect(), Some(mark)).map(|plan| (plan.from, plan.changes))
    }

    #[test]
    fn the_best_log_is_chosen_and_what_it_may_lack_is_told() {
        assert_eq!(planned(&[8, 9], 9, |_| ()), Some(("voter-1".into(), Changes::AllKept)));
        assert_eq!(planned(&[9], 9, |_| ()), Some(("voter-0".into(), Changes::NoneKnownLost)));
        assert_eq!(planned(&[8, 7], 9, |_| ()), Some(("voter-0".into(), Changes::SomeLost)));
        assert_eq!(planned(&[], 9, |_| ()), None);
    }

    #[test]
    fn a_log_is_no_better_for_a_recovery_that_did_not_finish() {
        let interrupt_the_first = |log: &mut Survivor| {
            if log.id == 0 {
                let own = OwnLog { is_refounding: true, ended: Some(log.end), ..OwnLog::default() };
                *log = Survivor::new(log.id, LogEnd { term: 2, index: log.end.index + 6 }, own);
            }
        };
        assert_eq!(planned(&[8, 9], 9, interrupt_the_first), Some(("voter-1".into(), Changes::AllKept)));
    }

    #[test]
    fn recoveries_in_one_second_have_different_epochs() {
        for latest in [0, 1 << 60] {
            let epochs = [(); 3].map(|()| new_epoch(latest));
            assert!(epochs.iter().all(|epoch| *epoch > latest) && epochs.iter().any(|epoch| *epoch != epochs[0]));
        }
    }

    #[test]
    fn a_log_of_a_history_that_was_stopped_is_the_last_resort() {
        let refute_the_first = |log: &mut Survivor| log.own.is_refuted = log.id == 0;
        assert_eq!(planned(&[500, 9, 8], 9, refute_the_first), Some(("voter-1".into(), Changes::AllKept)));
        assert_eq!(planned(&[500], 9, refute_the_first), Some(("voter-0".into(), Changes::SomeLost)));
    }
}
