//! This node's voter: its etcd process, and what the node knows of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use store::Store;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::clients::Clients;
use super::log::MemberId;
use super::membership::{EtcdMember, Membership, VoterState};
use super::process::{Process, Start};
use super::{log, process};
use crate::catalog::Voting;
use crate::config::Peering;
use crate::disk::blocking;
use crate::disk::folder::{claimed_by, was_claimed};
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
    /// It has the ballast.
    pub(super) store: Store,
    pub(super) connections: Arc<Connections>,
    pub(super) clients: Clients,
    /// Whether the node's folder has belonged to a cluster.
    pub(super) has_history: bool,
    /// Which, unless that is damaged.
    claimed_by: Option<u64>,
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
    /// The addresses that have answered for another cluster.
    pub(super) foreign: BTreeSet<String>,
    /// That of the membership which this node's etcd was started under.
    pub(super) started_in_epoch: u32,
    /// When this node learnt of the present epoch, unless it started with it.
    pub(super) recovered_at: Option<Instant>,
    pub(super) failed_starts: u32,
    /// How far this run of etcd was last seen to have committed, if it has had a leader.
    pub(super) committed: Option<u64>,
}

impl Voter {
    pub fn open(data: &Path, store: Store, peering: &Peering, connections: Arc<Connections>) -> Result<Arc<Voter>> {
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
            store,
            connections,
            has_history: was_claimed(data),
            claimed_by: claimed_by(data)?,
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
        Voting {
            voters: known.membership.voters().count(),
            votes_here: known.membership.voters().any(votes),
            recovered_at: known.recovered_at,
        }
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

    /// Whether it has a log, but does not vote yet.
    pub fn is_returning(&self) -> bool {
        let state = self.known.lock().state;
        state != VoterState::Idle && !self.voting().votes_here
    }

    pub async fn stop(&self) {
        if let Some(process) = self.process.lock().await.take() {
            process.stop().await;
        }
    }

    pub(super) async fn read_membership(&self) -> Result<Membership> {
        let epoch = self.known.lock().started_in_epoch;
        self.with_own_etcd(REPORT_WITHIN, async |mut etcd| {
            let as_of = etcd.status().await?.raft_applied_index();
            let ours = |member: &etcd_client::Member| {
                let address = Address::of_raft_url(member.peer_urls().first()?)?.to_string();
                Some(EtcdMember { id: member.id(), address, learner: member.is_learner() })
            };
            Ok(Membership {
                epoch,
                as_of,
                members: etcd.member_list().await?.members().iter().filter_map(ours).collect(),
            })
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

    pub(super) fn cluster(&self) -> Option<u64> {
        self.claimed_by.or_else(|| self.known.lock().map.as_ref().map(|map| map.cluster))
    }

    pub(super) fn is_new(&self) -> bool {
        !self.has_history && self.known.lock().membership.members.is_empty()
    }

    pub(super) fn start(&self, process: &mut Option<Process>, start: Start, id: Option<MemberId>) -> Result<()> {
        *process = Some(Process::start(&self.folder, &self.address, &self.connections, start)?);
        let mut known = self.known.lock();
        known.state = VoterState::Running { id, has_leader: false };
        known.committed = None;
        known.started_in_epoch = known.membership.epoch;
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
