//! The real etcd, folder and network, as the voters' supervision needs them.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use etcd_client::{Client, Compare, CompareOp, GetOptions, MemberAddOptions, Txn, TxnOp};

use super::clients::Clients;
use super::process::Process;
use super::{log, process};
use crate::catalog::mark::{LogEnd, Mark, Reign};
use crate::disk::blocking;
use crate::disk::folder::{read_if_present, replace_file};
use crate::encoding::{decode, encode};
use crate::transport::address::Address;
use crate::transport::grpc::Connections;
use crate::voters::history::History;
use crate::voters::host::{Aside, CaughtUp, Change, Exit, Host, Start, Status};
use crate::voters::membership::{DiskReport, EtcdMember, LastChange, MemberId, Membership, Question, Report};
use crate::{Error, Result};

pub(super) const VOTER_METHOD: &str = "/whatif.Peer/Voter";
pub(super) const CATCH_UP_METHOD: &str = "/whatif.Peer/CatchUp";
const MEMBERSHIP_FILE: &str = "membership";
/// It is the voters' own, and so lies outside the catalog's keys.
pub(super) const HISTORY_KEY: &str = "whatif-history";
/// An empty value for each epoch but 0, by which a transaction can require that the catalog has no later one.
pub(super) const EPOCH_KEYS: &str = "whatif-epochs/";

pub(super) fn epoch_key(epoch: u64) -> String {
    format!("{EPOCH_KEYS}{epoch:020}")
}

pub(crate) struct Local {
    pub(super) folder: PathBuf,
    pub(super) address: Address,
    pub(super) connections: Arc<Connections>,
    pub(super) clients: Clients,
}

impl Local {
    pub(super) fn prepare(folder: PathBuf, address: Address, connections: Arc<Connections>) -> Result<Local> {
        process::prepare(&folder, connections.tls.as_ref())?;
        Ok(Local { clients: Clients::new(connections.tls.clone()), folder, address, connections })
    }

    pub(super) async fn with_etcd<T, F: Future<Output = Result<T, etcd_client::Error>>>(
        &self,
        node: &Address,
        call: impl FnOnce(Client) -> F,
    ) -> Result<T> {
        let called = async { call(self.clients.get(&self.connections.url(node.catalog())).await?).await };
        called.await.map_err(|error| Error::Unreachable(format!("the voter of {node}: {error}")))
    }

    async fn in_folder<T: Send + 'static>(&self, work: impl FnOnce(&Path) -> T + Send + 'static) -> Result<T> {
        let folder = self.folder.clone();
        blocking(move || Ok(work(&folder))).await
    }
}

#[async_trait]
impl Host for Local {
    type Process = Process;

    async fn catch_up_through(&self, via: &str, node: &str) -> Result<CaughtUp> {
        self.connections.invoke(via, CATCH_UP_METHOD, node.to_owned()).await?
    }

    async fn ask(&self, node: &str, question: Question) -> Result<Report> {
        self.connections.invoke(node, VOTER_METHOD, question).await
    }

    async fn resolve(&self, node: &str) -> Result<Vec<SocketAddr>> {
        Ok(tokio::net::lookup_host(node).await?.collect())
    }

    async fn saved_membership(&self) -> Result<Membership> {
        let bytes = self.in_folder(|folder| read_if_present(&folder.join(MEMBERSHIP_FILE))).await??;
        let twice = bytes.and_then(|bytes| decode::<(Membership, Membership)>(&bytes).ok());
        Ok(twice.filter(|(first, second)| encode(first) == encode(second)).unwrap_or_default().0)
    }

    async fn save_membership(&self, membership: &Membership) -> Result<()> {
        // Written twice, so that damage shows.
        let content = encode(&(membership, membership));
        Ok(self.in_folder(move |folder| replace_file(&folder.join(MEMBERSHIP_FILE), &content)).await??)
    }

    async fn look_at_disk(&self) -> Result<DiskReport> {
        self.in_folder(process::look).await
    }

    async fn is_short_of_room(&self) -> Result<bool> {
        self.in_folder(process::is_short_of_room).await
    }

    async fn allocate_ahead(&self) -> Result<()> {
        self.in_folder(process::allocate_ahead).await?
    }

    async fn read_log(&self) -> Result<Option<(MemberId, LogEnd)>> {
        Ok(self.in_folder(|folder| log::read_end(&process::log_folder(folder))).await??)
    }

    async fn last_change(&self) -> Result<LastChange> {
        Ok(self.in_folder(|folder| log::last_change(&process::log_folder(folder))).await??)
    }

    async fn name_reign(&self, term: u64) -> Result<Option<Reign>> {
        let after = self.in_folder(move |folder| log::term_began_after(&process::log_folder(folder), term)).await??;
        Ok(after.map(|after| Reign { term, after, name: RandomState::new().hash_one(term) }))
    }

    async fn remove_log(&self, aside: Option<Aside>) -> Result<()> {
        let Some(aside) = aside else { return self.in_folder(process::discard).await? };
        if let Some(aside) = self.in_folder(move |folder| process::set_aside(folder, aside)).await?? {
            tracing::warn!(at = %aside.display(), "the voter's log may have what the catalog has not, and is set aside");
        }
        Ok(())
    }

    async fn hindrance(&self) -> Result<Option<String>> {
        let address = self.address.clone();
        blocking(move || Ok(process::hindrance(&address))).await
    }

    fn start(&self, start: Start) -> Result<Process> {
        Process::start(&self.folder, &self.address, &self.connections, start)
    }

    fn exit_of(&self, process: &Process) -> Option<Exit> {
        process.has_exited().then(|| process.quit_after().map_or(Exit::Killed, Exit::Quit))
    }

    async fn stop(&self, process: Process) {
        process.stop().await;
    }

    async fn status(&self, node: &str) -> Result<Status> {
        let status = self.with_etcd(&node.parse()?, async |mut etcd| etcd.status().await).await?;
        let header = status.header().ok_or_else(|| Error::Unreachable(format!("the voter of {node} has no id")))?;
        let leader = Some(status.leader()).filter(|leader| *leader != 0);
        Ok(Status { id: header.member_id(), leader, reach: status.raft_index() })
    }

    async fn catch_up(&self, node: &str) -> Result<CaughtUp> {
        // That is when etcd answers a plain read.
        let read = async |mut etcd: Client| Ok((etcd.get(HISTORY_KEY, None).await?, etcd.status().await?));
        let (stored, status) = self.with_etcd(&node.parse()?, read).await?;
        let (stored, term) = (stored.kvs().first(), status.raft_term());
        let history = stored.map(|it| History::read(it.value())).unwrap_or_default();
        let reign = history.latest().filter(|reign| reign.term == term);
        Ok(CaughtUp {
            applied: reign.map(|reign| Mark { epoch: history.epoch, index: status.raft_applied_index(), reign }),
            history,
            term,
            etcd_cluster: status.header().map(|header| header.cluster_id()),
            history_stamp: stored.map_or(0, |it| it.mod_revision()),
        })
    }

    async fn read_membership(&self) -> Result<Membership> {
        let read = async |mut etcd: Client| {
            let (status, list) = (etcd.status().await?, etcd.member_list().await?);
            Ok((status, list, etcd.get(HISTORY_KEY, Some(GetOptions::new().with_serializable())).await?))
        };
        let (status, list, stored) = self.with_etcd(&self.address, read).await?;
        let ours = |member: &etcd_client::Member| {
            let address = Address::of_raft_url(member.peer_urls().first()?)?.to_string();
            Some(EtcdMember { id: member.id(), address, learner: member.is_learner() })
        };
        Ok(Membership {
            as_of: status.raft_applied_index(),
            members: list.members().iter().filter_map(ours).collect(),
            cluster: None,
            etcd_cluster: status.header().map(|header| header.cluster_id()),
            history: stored.kvs().first().map(|it| History::read(it.value())).unwrap_or_default(),
        })
    }

    async fn swap_history(&self, stamp: i64, history: &History) -> Result<()> {
        let mut changes = vec![TxnOp::put(HISTORY_KEY, history.value(), None)];
        changes.extend((history.epoch > 0).then(|| TxnOp::put(epoch_key(history.epoch), "", None)));
        let txn = Txn::new().when([Compare::mod_revision(HISTORY_KEY, CompareOp::Equal, stamp)]).and_then(changes);
        self.with_etcd(&self.address, async |mut etcd| etcd.txn(txn).await).await.map(drop)
    }

    async fn change(&self, node: &str, change: &Change) -> Result<()> {
        let node = &node.parse()?;
        match *change {
            Change::Add(ref new) => {
                let url = self.connections.url(new.parse::<Address>()?.raft());
                let options = MemberAddOptions::new().with_is_learner();
                self.with_etcd(node, async |mut etcd| etcd.member_add([url], Some(options)).await).await.map(drop)
            }
            Change::Promote(EtcdMember { id, .. }) => {
                self.with_etcd(node, async |mut etcd| etcd.member_promote(id).await).await.map(drop)
            }
            Change::Remove(EtcdMember { id, .. }) => {
                self.with_etcd(node, async |mut etcd| etcd.member_remove(id).await).await.map(drop)
            }
            Change::PassLead(id) => self.with_etcd(node, async |mut etcd| etcd.move_leader(id).await).await.map(drop),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::try_join_all;
    use tokio::time::Instant;

    use super::*;
    use crate::voters::discovery::REPORT_WITHIN;
    use crate::{Cluster, Config, PEER_PORTS, Peering};

    /// On a host of their own, since a port that was found free can be taken before it is used.
    fn three_addresses() -> Vec<String> {
        let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
        Vec::from_iter((0..3).map(|node| format!("{host}:{}", 22_000 + node * PEER_PORTS)))
    }

    /// The first seed founds the catalog, and so leads.
    async fn found(folder: &Path, addresses: &[String]) -> Vec<Cluster> {
        let open = |address: &String| {
            let peering = Peering {
                address: address.clone(),
                seeds: addresses.to_vec(),
                founders: addresses.len(),
                is_fresh: true,
                ..Peering::default()
            };
            Cluster::open(Config { peering: Some(peering), ..Config::alone(folder.join(address)) })
        };
        try_join_all(addresses.iter().map(open)).await.unwrap()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_margin_just_after_an_election_has_a_mark_of_the_new_reign() {
        let (folder, addresses) = (tempfile::tempdir().unwrap(), three_addresses());
        let nodes = found(folder.path(), &addresses).await;
        let backend = &nodes[0].node.catalog.backend;
        let url = format!("http://{}", addresses[0].parse::<Address>().unwrap().catalog());
        let mut etcd = etcd_client::Client::connect([url], None).await.unwrap();
        backend.hand_over().await;
        let term = etcd.status().await.unwrap().raft_term();
        backend.with_margin().await;
        assert!(backend.secured().is_some_and(|mark| mark.reign.term >= term));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn another_clusters_voter_at_a_voters_address_makes_no_margin() {
        let ([ours, theirs], addresses) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), three_addresses());
        let nodes = found(ours.path(), &addresses).await;
        nodes[2].close().await;
        let address: Address = addresses[2].parse().unwrap();
        let _stranger = Process::start(theirs.path(), &address, &Connections::new(None), Start::Found).unwrap();
        let note_reign = async || {
            let mut etcd = etcd_client::Client::connect([format!("http://{}", address.catalog())], None).await?;
            etcd.get(HISTORY_KEY, None).await?;
            let reign = Reign { term: etcd.status().await?.raft_term(), after: 0, name: 7 };
            etcd.put(HISTORY_KEY, History { reigns: vec![reign], ..History::default() }.value(), None).await
        };
        let began = Instant::now();
        while let Err(error) = note_reign().await {
            assert!(began.elapsed() < Duration::from_secs(120), "the stranger does not start: {error}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert!(tokio::time::timeout(REPORT_WITHIN, nodes[0].node.catalog.backend.with_margin()).await.is_err());
    }
}
