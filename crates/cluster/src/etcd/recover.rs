//! The operator's way back, when the catalog cannot start or is behind what the nodes have seen.
//!
//! Nothing can tell voters that are gone from ones that are cut off, so only an operator may ask for this. Of the voters that
//! answer, the one with the best log starts again as the only member, and adds the others as after any loss. A write is
//! acknowledged once four of five voters have it, so with three lost the better of the other two has every such write.
//!
//! The catalog then has a higher *epoch*. That outranks every earlier membership and makes the witnesses' marks void, so a
//! lost voter that returns after all sets its log aside. A catalog that runs, but was restored, needs only the new epoch.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::catalog::ROOT;
use super::clients::Clients;
use super::history::Mark;
use super::log::{LogEnd, MemberId};
use super::membership::{Membership, VoterState};
use super::process::Start;
use super::voter::{REPORT_WITHIN, Voter};
use super::witness::OwnLog;
use super::{log, process, resume};
use crate::catalog::embedded::{self, Embedded};
use crate::catalog::ledger::with_checksum;
use crate::catalog::{Catalog, FORGETS_AFTER, Read, Transaction, record};
use crate::context::RETRY_AFTER;
use crate::disk::blocking;
use crate::disk::folder::{check_format, lock_folder};
use crate::encoding::{decode, encode};
use crate::placement::voters_for_a_change;
use crate::transport::credentials::Tls;
use crate::transport::grpc::method;
use crate::{Error, Result};

pub(crate) const RECOVER_METHOD: &str = "/whatif.Peer/Recover";
const LOG_METHOD: &str = "/whatif.Peer/Log";
const REFOUND_METHOD: &str = "/whatif.Peer/Refound";
/// For reading a log, or starting from it.
const STEP_WITHIN: Duration = Duration::from_secs(60);
const SURVEY_EVERY: Duration = Duration::from_secs(1);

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
}

/// What has become of the changes that were acknowledged.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Changes {
    /// Too few voters were lost to take one with them, and no node knows of one.
    AllKept,
    /// No node that answers knows of one that is lost, but the lost voters may have had more.
    NoneKnownLost,
    /// A node has seen one that the log lacks.
    SomeLost,
}

/// A log that the catalog could go on from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Survivor {
    id: MemberId,
    end: LogEnd,
    own: OwnLog,
    is_copy: bool,
}

#[derive(Debug, PartialEq)]
struct Plan {
    from: String,
    lost_voters: Vec<String>,
    changes: Changes,
}

/// `logs` are by address, and `secured` is the latest mark that any node has told of.
fn plan(membership: &Membership, logs: &BTreeMap<String, Survivor>, secured: Option<Mark>) -> Option<Plan> {
    // One of a history that was stopped is the last resort, and need not be of these members.
    let votes = |address: &str, id| membership.voters().any(|voter| voter.id == id && voter.address == address);
    let usable = logs.iter().filter(|(address, log)| log.own.is_refuted || votes(address, log.id));
    let (from, best) = usable.clone().max_by_key(|(_, log)| (!log.own.is_refuted, log.own.epoch, log.end))?;
    let is_left = |address: &String| usable.clone().any(|(other, log)| other == address && !log.own.is_refuted);
    let voters = Vec::from_iter(membership.voters().map(|voter| voter.address.clone()));
    let sound = voters.iter().filter(|address| is_left(address) && !logs[*address].is_copy).count();
    let changes = match secured {
        Some(mark) if best.own.is_refuted || best.end < mark.end() => Changes::SomeLost,
        _ if voters.len() - sound < voters_for_a_change(voters.len()) => Changes::AllKept,
        _ => Changes::NoneKnownLost,
    };
    let lost_voters = voters.into_iter().filter(|address| !is_left(address) && address != from).collect();
    Some(Plan { from: from.clone(), lost_voters, changes })
}

impl Voter {
    pub(super) fn recovery_router(self: Arc<Self>) -> axum::Router {
        let [recovering, reading, refounding] = [(); 3].map(|()| self.clone());
        let recover = move |()| {
            let voter = recovering.clone();
            async move { Some(voter.recover().await) }
        };
        let log = move |()| {
            let voter = reading.clone();
            async move { voter.survivor().await }
        };
        let refound = move |epoch| {
            // It must not stop half way because its caller has gone.
            let refounding = tokio::spawn(refounding.clone().refound(epoch));
            async move { refounding.await.ok() }
        };
        let router = axum::Router::new().route(RECOVER_METHOD, method(recover));
        router.route(LOG_METHOD, method(log)).route(REFOUND_METHOD, method(refound))
    }

    async fn recover(&self) -> Result<Recovered> {
        let mut leaderless_since = self.known.lock().leaderless_since.unwrap_or_else(Instant::now);
        let (membership, reports, secured) = loop {
            let (membership, reports) = self.survey().await;
            if let Some((address, _)) = reports.iter().find(|(_, report)| report.has_leader()) {
                // A voter goes on believing in a lost leader for a moment.
                if let Ok(recovered) = self.with_etcd_of(address, REPORT_WITHIN, accept_if_behind).await {
                    return Ok(recovered);
                }
                leaderless_since = Instant::now();
            }
            let secured = self.known.lock().latest_mark();
            // Nodes doubt what they know only after the catalog has been away for so long (`catalog::proposal`). Voters that
            // can resume by themselves get the time that they need.
            let resumes = resume::who_resumes(&membership, &reports, Duration::MAX, secured).is_ok();
            if leaderless_since.elapsed() > FORGETS_AFTER * if resumes { 3 } else { 1 } {
                break (membership, reports, secured);
            }
            sleep(SURVEY_EVERY).await;
        };
        let logs = reports.into_keys().map(async |address| {
            let log = timeout(STEP_WITHIN, self.connections.invoke(&address, LOG_METHOD, ())).await.ok()?.ok()?;
            Some((address, log))
        });
        let logs = join_all(logs).await.into_iter().flatten().collect();
        let Plan { from, lost_voters, changes } = plan(&membership, &logs, secured).ok_or_else(|| {
            Error::Invalid("no voter answers that has a log: start one on its own disk, or on a backup of that".into())
        })?;
        let epoch = epoch_after(secured.map_or(0, |mark| mark.epoch).max(membership.history.epoch));
        self.connections.invoke::<_, Result<()>>(&from, REFOUND_METHOD, epoch).await??;
        self.recheck_membership();
        Ok(Recovered::Refounded { from, lost_voters, changes })
    }

    /// None also if etcd has been unable to run on the log.
    async fn survivor(&self) -> Option<Survivor> {
        let folder = process::log_folder(&self.folder);
        let (id, end) = blocking(move || Ok(log::read_end(&folder))).await.ok()??;
        let known = self.known.lock();
        (!known.has_failed).then_some(Survivor { id, end, own: known.memory.log, is_copy: known.disk.is_copy })
    }

    /// Returns once this node's voter leads a catalog of which it is the only member.
    async fn refound(self: Arc<Self>, epoch: u64) -> Result<()> {
        {
            let mut process = self.process.lock().await;
            if epoch <= self.known.lock().membership.history.epoch {
                return Err(Error::Invalid("another recovery has come between".into()));
            }
            tracing::warn!(epoch, "the catalog is founded anew from this node's log");
            let state = self.halt(&mut process).await?;
            self.known.lock().state = state;
            let folder = process::log_folder(&self.folder);
            let id = blocking(move || Ok(log::commit_all(&folder)?)).await?;
            // The others hear of the epoch only once this voter leads, and so stay as they are if it never does.
            self.known.lock().memory.log = OwnLog { epoch, ..OwnLog::default() };
            self.save_memory().await?;
            self.start(&mut process, Start::Refound, Some(id))?;
        }
        self.doubted.notify_one();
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
            let advice = "see its voter/etcd.log, and recover again to go on from another";
            return Err(Error::Unreachable(format!("the voter of {} does not start: {advice}", self.address)));
        }
        self.with_own_etcd(STEP_WITHIN, raise_epoch).await
    }
}

/// The time, since a catalog that was restored does not know which epochs came after it.
fn epoch_after(known: u64) -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs()).max(known + 1)
}

fn epoch_value(known: u64) -> Bytes {
    with_checksum(record::EPOCH, &encode(&epoch_after(known)))
}

/// A node that finds the catalog behind what it has seen notes that in it (`catalog::trust`).
async fn accept_if_behind(mut etcd: etcd_client::Client) -> Result<Recovered, etcd_client::Error> {
    if etcd.get(format!("{ROOT}{}", record::SEEN), None).await?.kvs().is_empty() {
        return Ok(Recovered::ByItself);
    }
    raise_epoch(etcd).await.map(|()| Recovered::Accepted)
}

async fn raise_epoch(mut etcd: etcd_client::Client) -> Result<(), etcd_client::Error> {
    let key = format!("{ROOT}{}", record::EPOCH);
    let stored = etcd.get(key.clone(), None).await?;
    let known = stored.kvs().first().and_then(|stored| decode(stored.value()).ok()).unwrap_or(0);
    etcd.put(key, epoch_value(known).to_vec(), None).await.map(drop)
}

/// Has the nodes accept an operator's own etcd as it is, though it was restored to before what they have seen.
pub async fn recover_own_etcd(url: &str, credentials: Option<&Path>) -> Result<()> {
    let tls = credentials.map(|it| Tls::for_own_etcd(it)?.map_or_else(|| Tls::for_host(it, "localhost"), Ok));
    let clients = Clients::new(tls.transpose()?);
    let raised = timeout(STEP_WITHIN, async { raise_epoch(clients.get(url).await?).await }).await;
    let failed = |cause: String| Error::Unreachable(format!("{url}: {cause}"));
    raised.map_err(|error| failed(error.to_string()))?.map_err(|error| failed(error.to_string()))
}

/// The same for the catalog of a node that runs alone, which must be stopped.
pub async fn recover_lone_node(data: &Path) -> Result<()> {
    if !data.join(embedded::FILE).exists() {
        return Err(Error::Invalid(format!("{} has no {}: put a backup of it there", data.display(), embedded::FILE)));
    }
    let _lock = lock_folder(data).await?;
    check_format(data)?;
    let catalog = Embedded::open(data)?;
    let stored = catalog.transact(&Transaction::default().read(Read::Key, record::EPOCH)).await?;
    let epoch = epoch_value(stored.get(record::EPOCH)?.unwrap_or(0));
    let raised = catalog.transact(&Transaction::default().set(record::EPOCH, Some(epoch))).await;
    catalog.close();
    raised.map(drop)
}

#[cfg(test)]
mod tests {
    use super::super::history::Reign;
    use super::super::membership::EtcdMember;
    use super::*;

    /// Of five voters, with the first ones' logs ending at these indexes.
    fn planned(indexes: &[u64], secured_index: u64, change: impl Fn(&mut Survivor)) -> Option<(String, Changes)> {
        let member = |id| EtcdMember { id, address: format!("voter-{id}"), learner: false };
        let membership = Membership { members: (0..5).map(member).collect(), ..Membership::default() };
        let logs = (0..).zip(indexes).map(|(id, &index)| {
            let mut log = Survivor { id, end: LogEnd { term: 1, index }, own: OwnLog::default(), is_copy: false };
            change(&mut log);
            (member(id).address, log)
        });
        let mark = Mark { epoch: 0, index: secured_index, reign: Reign { term: 1, after: 0, name: 7 } };
        plan(&membership, &logs.collect(), Some(mark)).map(|plan| (plan.from, plan.changes))
    }

    #[test]
    fn the_best_log_is_chosen_and_what_it_may_lack_is_told() {
        assert_eq!(planned(&[8, 9], 9, |_| ()), Some(("voter-1".into(), Changes::AllKept)));
        assert_eq!(planned(&[8, 9], 9, |log| log.is_copy = true), Some(("voter-1".into(), Changes::NoneKnownLost)));
        assert_eq!(planned(&[9], 9, |_| ()), Some(("voter-0".into(), Changes::NoneKnownLost)));
        assert_eq!(planned(&[8, 7], 9, |_| ()), Some(("voter-0".into(), Changes::SomeLost)));
        assert_eq!(planned(&[], 9, |_| ()), None);
    }

    #[test]
    fn a_log_of_a_history_that_was_stopped_is_the_last_resort() {
        let refute_the_first = |log: &mut Survivor| log.own.is_refuted = log.id == 0;
        assert_eq!(planned(&[500, 9, 8], 9, refute_the_first), Some(("voter-1".into(), Changes::AllKept)));
        assert_eq!(planned(&[500], 9, refute_the_first), Some(("voter-0".into(), Changes::SomeLost)));
    }
}
