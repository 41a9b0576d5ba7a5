//! This node's voter: its etcd process, and what the node knows of the others.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::clients::Clients;
use super::log::MemberId;
use super::membership::{EtcdMember, Membership, VoterState};
use super::process::{Process, Start};
use super::{log, process};
use crate::catalog::Voting;
use crate::config::Peering;
use crate::disk::blocking;
use crate::placement::Map;
use crate::transport::address::Address;
use crate::transport::grpc::Connections;
use crate::{Error, Result};

pub(crate) const FOLDER: &str = "voter";
/// How long a node or its etcd may take to say how it is.
pub(super) const REPORT_WITHIN: Duration = Duration::from_secs(2);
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
    pub(super) known: Mutex<Known>,
    pub(super) process: tokio::sync::Mutex<Option<Process>>,
    pub(super) doubted: Notify,
}

#[derive(Default)]
pub(super) struct Known {
    pub(super) state: VoterState,
    pub(super) membership: Membership,
    pub(super) map: Option<Arc<Map>>,
    /// The nodes that have asked for a report, and whether they were new. Not kept once there is a map.
    pub(super) callers: BTreeMap<String, bool>,
    pub(super) failed_starts: u32,
}

impl Voter {
    pub fn open(
        data: &Path,
        peering: &Peering,
        connections: Arc<Connections>,
        has_history: bool,
    ) -> Result<Arc<Voter>> {
        let folder = data.join(FOLDER);
        process::prepare(&folder, connections.tls.as_ref())?;
        let (state, membership) = (stopped(&folder), Membership::read(&folder));
        Ok(Arc::new(Voter {
            peering: peering.clone(),
            address: peering.address.parse()?,
            clients: Clients::new(connections.tls.clone()),
            known: Mutex::new(Known { state, membership, ..Known::default() }),
            process: tokio::sync::Mutex::default(),
            doubted: Notify::new(),
            folder,
            connections,
            has_history,
        }))
    }

    pub fn catalog_urls(&self) -> Vec<String> {
        let known = self.known.lock();
        let addresses = known.membership.voters().filter_map(|member| member.address.parse::<Address>().ok());
        addresses.map(|address| self.connections.url(address.catalog())).collect()
    }

    pub fn voting(&self) -> Voting {
        let known = self.known.lock();
        let votes = |member: &EtcdMember| member.is_filled_by(known.state);
        Voting { voters: known.membership.voters().count(), votes_here: known.membership.voters().any(votes) }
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
            let as_of = etcd.status().await?.raft_applied_index();
            let ours = |member: &etcd_client::Member| {
                let address = Address::of_raft_url(member.peer_urls().first()?)?.to_string();
                Some(EtcdMember { id: member.id(), address, learner: member.is_learner() })
            };
            Ok(Membership { as_of, members: etcd.member_list().await?.members().iter().filter_map(ours).collect() })
        })
        .await
    }

    pub(super) async fn with_own_etcd<T, F: Future<Output = Result<T, etcd_client::Error>>>(
        &self,
        within: Duration,
        call: impl FnOnce(etcd_client::Client) -> F,
    ) -> Result<T> {
        let url = self.connections.url(self.address.catalog());
        let called = timeout(within, async { call(self.clients.get(&url).await?).await }).await;
        let failed = |cause: String| Error::Unreachable(format!("this node's voter: {cause}"));
        called.map_err(|error| failed(error.to_string()))?.map_err(|error| failed(error.to_string()))
    }

    pub(super) fn is_new(&self) -> bool {
        !self.has_history && self.known.lock().membership.members.is_empty()
    }

    pub(super) fn start(&self, process: &mut Option<Process>, start: Start, id: Option<MemberId>) -> Result<()> {
        *process = Some(Process::start(&self.folder, &self.address, &self.connections, start)?);
        self.known.lock().state = VoterState::Running { id, has_leader: false };
        Ok(())
    }

    pub(super) async fn discard(&self, process: &mut Option<Process>) -> Result<()> {
        self.known.lock().state = VoterState::Idle;
        if let Some(process) = process.take() {
            process.stop().await;
        }
        let folder = self.folder.clone();
        blocking(move || process::discard(&folder)).await
    }
}

/// The state of a voter whose etcd is not running.
pub(super) fn stopped(folder: &Path) -> VoterState {
    log::read_end(&process::log_folder(folder)).map_or(VoterState::Idle, |(id, end)| VoterState::Stopped(id, end))
}
