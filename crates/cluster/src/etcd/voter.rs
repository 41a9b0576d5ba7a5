//! This node's voter: its etcd process, and what the node knows of the others.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use etcd_client::GetOptions;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::clients::Clients;
use super::dispute::{Extents, Opponent};
use super::history::{HISTORY_KEY, History, Mark};
use super::log::MemberId;
use super::membership::{DiskReport, EtcdMember, Membership, VoterState};
use super::process::{Aside, Process, Start};
use super::recover::Recovery;
use super::strangers::Stranger;
use super::witness::{MEMORY_FILE, Memory, OwnLog};
use super::{log, process};
use crate::catalog::Voting;
use crate::catalog::ledger::checksum;
use crate::config::Peering;
use crate::context::{Founding, Settings};
use crate::disk::blocking;
use crate::disk::folder::{Folder, was_claimed};
use crate::encoding::encode;
use crate::placement::Map;
use crate::transport::address::Address;
use crate::transport::grpc::Connections;
use crate::{Error, Result};

pub(crate) const FOLDER: &str = "voter";
/// How long a node or its etcd may take to say how it is.
pub(super) const REPORT_WITHIN: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
pub(super) const VOTER_METHOD: &str = "/whatif.Peer/Voter";

/// This node's part in the catalog, if any, and what it knows of the others'.
pub(crate) struct Voter {
    pub(super) peering: Peering,
    pub(super) address: Address,
    pub(super) folder: PathBuf,
    pub(super) connections: Arc<Connections>,
    pub(super) clients: Clients,
    /// Whether the node's folder has belonged to a cluster.
    pub(super) has_history: bool,
    pub(super) cluster: Arc<OnceLock<u64>>,
    pub(super) founding: Arc<Founding>,
    /// Has the node's small records.
    pub(super) records: Arc<dyn Folder>,
    pub(super) opened: Instant,
    pub(super) known: Mutex<Known>,
    /// Held while a part of what is known is saved.
    pub(super) saving: tokio::sync::Mutex<()>,
    /// Keeps a permit when the memory has changed.
    pub(super) unsaved: Notify,
    pub(super) process: tokio::sync::Mutex<Option<Process>>,
    pub(super) doubted: Notify,
    /// Keeps a permit when the log turns out to be of a history that must stop.
    pub(super) ruled_out: Notify,
    /// Keeps a permit when another cluster turns out to run at this one's addresses.
    pub(super) outnumbered: Notify,
}

#[derive(Default)]
pub(super) struct Known {
    pub(super) state: VoterState,
    pub(super) membership: Membership,
    pub(super) map: Option<Arc<Map>>,
    /// The nodes that have asked for a report, and whether they were new. Not kept once there is a map.
    pub(super) callers: BTreeMap<String, bool>,
    /// Whether one of those has told of a cluster's id, which comes with its first map.
    pub(super) has_heard_of_a_map: bool,
    /// The nodes of other clusters that have been met at this one's addresses.
    pub(super) strangers: BTreeMap<String, Stranger>,
    /// The nodes that have been met on the other side of a `dispute`.
    pub(super) opponents: BTreeMap<String, Opponent>,
    /// How far the marks reach that any node has told of, whatever its history.
    pub(super) told: Extents,
    /// What the running etcd was started for, until its history has that.
    pub(super) recovery: Option<Recovery>,
    pub(super) memory: Memory,
    /// The latest mark that another node has told of.
    pub(super) heard: Option<Mark>,
    pub(super) disk: DiskReport,
    /// The index that the running etcd's log reaches at least.
    pub(super) reach: u64,
    /// Whether this process has begun its log, or seen it have all that a leader had. It is then no old image.
    pub(super) knows_its_log: bool,
    /// See [`log::members_changed_at`]. It is read anew whenever the leader is lost.
    pub(super) members_changed_at: Option<u64>,
    /// Why the catalog does not start, if only an operator can tell that it may.
    pub(super) doubt: Option<String>,
    /// The leader of the running etcd.
    pub(super) leader: Option<MemberId>,
    /// The last term whose reign a writer has waited for, and since when.
    pub(super) unnoted: Option<(u64, Instant)>,
    /// Since when no voter that answers has had a leader.
    pub(super) leaderless_since: Option<Instant>,
    /// Whether something other than its folder keeps etcd from running. Unknown until it has been looked for.
    pub(super) is_hindered: Option<bool>,
    /// Whether etcd has exited on this log as soon as it had started.
    pub(super) has_failed: bool,
    /// Whether the stopped log must not start beside the leader, since its former voters could elect another.
    pub(super) is_outdated: bool,
    pub(super) failed_starts: u32,
    pub(super) complained: Option<Instant>,
}

impl Voter {
    pub async fn open(
        data: &Path,
        peering: &Peering,
        settings: &Settings,
        connections: Arc<Connections>,
    ) -> Result<Arc<Voter>> {
        let folder = data.join(FOLDER);
        process::prepare(&folder, connections.tls.as_ref())?;
        let memory: Memory = settings.folder.recall(MEMORY_FILE).await?.found().unwrap_or_default();
        let known = Known {
            state: stopped(&folder, &memory.log),
            membership: Membership::read(&folder),
            // Nothing is promised before the first round has looked.
            disk: DiskReport { cannot_join: true, ..process::look(&folder) },
            memory,
            ..Known::default()
        };
        Ok(Arc::new(Voter {
            peering: peering.clone(),
            address: peering.address.parse()?,
            clients: Clients::new(connections.tls.clone()),
            has_history: was_claimed(data),
            cluster: settings.cluster.clone(),
            founding: settings.founding.clone(),
            records: settings.folder.clone(),
            opened: Instant::now(),
            known: Mutex::new(known),
            saving: tokio::sync::Mutex::default(),
            unsaved: Notify::new(),
            process: tokio::sync::Mutex::default(),
            doubted: Notify::new(),
            ruled_out: Notify::new(),
            outnumbered: Notify::new(),
            folder,
            connections,
        }))
    }

    pub fn catalog_urls(&self) -> Vec<String> {
        let known = self.known.lock();
        if known.opponents().next().is_some() {
            return Vec::new();
        }
        // A stranger's etcd may be listening where a voter's did.
        let voters = known.membership.voters().filter(|member| !known.has_met_stranger_at(&member.address));
        let addresses = voters.filter_map(|member| member.address.parse::<Address>().ok());
        addresses.map(|address| self.connections.url(address.catalog())).collect()
    }

    /// That of the catalog which this node follows.
    pub fn epoch(&self) -> u64 {
        self.known.lock().membership.history.epoch
    }

    /// Changes whenever a member is added, promoted or removed.
    pub fn succession(&self) -> u64 {
        checksum("", &encode(&self.known.lock().membership.members))
    }

    pub fn voting(&self) -> Voting {
        let known = self.known.lock();
        let votes = |member: &EtcdMember| member.is_filled_by(known.state);
        Voting { voters: known.membership.voters().count(), votes_here: known.membership.voters().any(votes) }
    }

    /// Whether the catalog counts on a voter at this node's address, be it running or not.
    pub fn has_a_seat(&self) -> bool {
        self.voting().votes_here
            || self.known.lock().membership.voters().any(|member| member.address == self.peering.address)
    }

    pub fn follow(&self, map: &Arc<Map>) {
        let mut known = self.known.lock();
        known.map = Some(map.clone());
        known.callers.clear();
        // Members change when nodes do, and a membership that is never in doubt could come to list only the dead.
        self.recheck_membership();
    }

    /// Has the membership checked soon, because a voter on it did not answer.
    pub fn recheck_membership(&self) {
        self.doubted.notify_one();
    }

    /// Passes on the lead, if this voter has it.
    pub async fn hand_over(&self) -> Result<()> {
        let VoterState::Running { id: Some(own), .. } = self.known.lock().state else { return Ok(()) };
        let heir = {
            let known = self.known.lock();
            let is_up =
                |address| known.map.iter().any(|map| map.find(address).is_some_and(|id| map.members[&id].is_up()));
            known.membership.voters().find(|member| member.id != own && is_up(&member.address)).map(|member| member.id)
        };
        let Some(heir) = heir else { return Ok(()) };
        self.with_own_etcd(REPORT_WITHIN, async |mut etcd| {
            if etcd.status().await?.leader() == own {
                etcd.move_leader(heir).await?;
            }
            Ok(())
        })
        .await
    }

    pub async fn stop(&self) {
        if let Some(process) = self.process.lock().await.take() {
            process.stop().await;
        }
    }

    pub(super) async fn read_membership(&self) -> Result<Membership> {
        self.with_own_etcd(REPORT_WITHIN, async |mut etcd| {
            let status = etcd.status().await?;
            let ours = |member: &etcd_client::Member| {
                let address = Address::of_raft_url(member.peer_urls().first()?)?.to_string();
                Some(EtcdMember { id: member.id(), address, learner: member.is_learner() })
            };
            let members = etcd.member_list().await?.members().iter().filter_map(ours).collect();
            let stored = etcd.get(HISTORY_KEY, Some(GetOptions::new().with_serializable())).await?;
            let mut history = stored.kvs().first().map(|it| History::read(it.value())).unwrap_or_default();
            history.epoch = history.epoch.max(self.known.lock().memory.log.epoch);
            Ok(Membership {
                as_of: status.raft_applied_index(),
                members,
                cluster: self.cluster.get().copied(),
                etcd_cluster: status.header().map(|header| header.cluster_id()),
                history,
            })
        })
        .await
    }

    pub(super) async fn with_own_etcd<T, F: Future<Output = Result<T, etcd_client::Error>>>(
        &self,
        within: Duration,
        call: impl FnOnce(etcd_client::Client) -> F,
    ) -> Result<T> {
        self.with_etcd_of(&self.peering.address, within, call).await
    }

    pub(super) async fn with_etcd_of<T, F: Future<Output = Result<T, etcd_client::Error>>>(
        &self,
        node: &str,
        within: Duration,
        call: impl FnOnce(etcd_client::Client) -> F,
    ) -> Result<T> {
        let url = self.connections.url(node.parse::<Address>()?.catalog());
        let called = timeout(within, async { call(self.clients.get(&url).await?).await }).await;
        let failed = |cause: String| Error::Unreachable(format!("the voter of {node}: {cause}"));
        called.map_err(|error| failed(error.to_string()))?.map_err(|error| failed(error.to_string()))
    }

    pub(super) fn is_new(&self) -> bool {
        !self.has_history && self.known.lock().membership.members.is_empty()
    }

    /// Whether this node or one that has called on it has heard of a cluster.
    pub fn knows_of_cluster(&self) -> bool {
        !self.is_new() || self.known.lock().callers.values().any(|&is_new| !is_new)
    }

    /// Why the catalog does not answer, if that takes an operator.
    pub(super) fn obstacle(&self) -> Option<String> {
        let known = self.known.lock();
        known.dispute().or_else(|| known.leaderless_since.and(known.doubt.clone()))
    }

    pub(super) fn start(&self, process: &mut Option<Process>, start: Start, id: Option<MemberId>) -> Result<()> {
        let is_learning = matches!(start, Start::Join(..));
        *process = Some(Process::start(&self.folder, &self.address, &self.connections, start)?);
        let mut known = self.known.lock();
        known.reach = if let VoterState::Stopped(_, end) = known.state { end.index } else { 0 };
        known.memory.log.is_learning |= is_learning;
        self.unsaved.notify_one();
        known.state = VoterState::Running { id, has_leader: false };
        Ok(())
    }

    /// Stops etcd if it runs, and tells what it has left.
    pub(super) async fn halt(&self, process: &mut Option<Process>) -> Result<VoterState> {
        if let Some(process) = process.take() {
            process.stop().await;
        }
        self.known.lock().recovery = None;
        let (folder, log) = (self.folder.clone(), self.known.lock().memory.log.clone());
        blocking(move || Ok(stopped(&folder, &log))).await
    }

    /// Does away with the log. It is deleted only if the catalog is known to have all of it, and set aside otherwise.
    pub(super) async fn discard(&self, process: &mut Option<Process>) -> Result<()> {
        self.known.lock().state = VoterState::Idle;
        let state = self.halt(process).await?;
        let aside = {
            let known = self.known.lock();
            match state {
                _ if known.memory.log.is_refuted || known.memory.log.is_refounding => Some(Aside::Refuted),
                _ if known.memory.log.is_learning => None,
                VoterState::Stopped(_, end) if known.memory.log.is_within(end, &known.membership.history) => None,
                _ => Some(Aside::Unproven),
            }
        };
        let folder = self.folder.clone();
        let aside = blocking(move || match aside {
            Some(aside) => process::set_aside(&folder, aside),
            None => process::discard(&folder).map(|()| None),
        });
        if let Some(aside) = aside.await? {
            tracing::warn!(at = %aside.display(), "the voter's log may have what the catalog has not, and is set aside");
        }
        let known = &mut *self.known.lock();
        known.memory.log = OwnLog { epoch: known.membership.history.epoch, ..OwnLog::default() };
        known.knows_its_log = true;
        known.has_failed = false;
        known.is_outdated = false;
        self.unsaved.notify_one();
        Ok(())
    }

    pub(super) async fn look_at_disk(&self) -> Result<DiskReport> {
        let folder = self.folder.clone();
        let mut disk = blocking(move || Ok(process::look(&folder))).await?;
        let known = &mut *self.known.lock();
        disk.cannot_resume |= known.is_hindered == Some(true);
        // A log is not given up for a learner that might not start.
        disk.cannot_join |= known.is_hindered.unwrap_or(known.state != VoterState::Idle);
        known.disk = disk;
        Ok(disk)
    }

    /// Logs what only an operator can mend, but not at every round.
    pub(super) fn complain(&self, problem: impl std::fmt::Display) {
        let complained = &mut self.known.lock().complained;
        if complained.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY) {
            *complained = Some(Instant::now());
            tracing::error!("{problem}");
        }
    }
}

/// The state of a voter whose etcd is not running.
fn stopped(folder: &Path, own: &OwnLog) -> VoterState {
    let end = log::read_end(&process::log_folder(folder)).filter(|_| !own.is_refuted && !own.is_refounding);
    end.map_or(VoterState::Idle, |(id, end)| VoterState::Stopped(id, end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_a_recovery_has_begun_to_rewrite_does_not_resume() {
        let folder = tempfile::tempdir().unwrap();
        log::create(&process::log_folder(folder.path()), 1, 7).unwrap();
        assert!(matches!(stopped(folder.path(), &OwnLog::default()), VoterState::Stopped(1, _)));
        assert_eq!(stopped(folder.path(), &OwnLog { is_refounding: true, ..OwnLog::default() }), VoterState::Idle);
    }
}
