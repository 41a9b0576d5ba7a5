//! Founding the catalog anew from one voter's log, when most voters are gone for good.
//!
//! Nothing can tell such voters from ones that are cut off, so only an operator may ask for this. Of the voters that answer, the
//! one with the best log starts again as the only member, and adds the other voters as after any loss.
//!
//! A write is acknowledged once four of five voters have it. So with three lost, the better of the other two has every such
//! write.
//!
//! The new membership has a higher *epoch*, which outranks any of the old catalog. A lost voter that returns after all
//! hears of it, and throws its log away.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::log::{LogEnd, MemberId};
use super::membership::{EtcdMember, Membership, Report, VoterState};
use super::process::Start;
use super::voter::{Voter, stopped};
use super::{log, process};
use crate::catalog::FORGETS_AFTER;
use crate::context::RETRY_AFTER;
use crate::disk::blocking;
use crate::transport::grpc::method;
use crate::{Error, Result};

pub(crate) const RECOVER_METHOD: &str = "/whatif.Peer/Recover";
const LOG_METHOD: &str = "/whatif.Peer/Log";
const REFOUND_METHOD: &str = "/whatif.Peer/Refound";
/// For reading a log, or starting from it.
const STEP_WITHIN: Duration = Duration::from_secs(60);

/// What a recovery has done.
#[derive(Debug, Serialize, Deserialize)]
pub struct Recovered {
    /// The node whose log the catalog now continues.
    pub from: String,
    /// The voters that were given up.
    pub lost_voters: Vec<String>,
    /// Whether so few were lost that no acknowledged write can be.
    pub has_every_write: bool,
}

impl Voter {
    pub(super) fn recovery_router(self: Arc<Self>) -> axum::Router {
        let [recovering, reading, refounding] = [(); 3].map(|()| self.clone());
        let recover = move |()| {
            let voter = recovering.clone();
            async move { Some(voter.recover().await) }
        };
        let log = move |()| {
            let folder = reading.folder.clone();
            async move { blocking(move || Ok(stopped(&folder))).await.ok() }
        };
        let refound = move |membership| {
            // It must not stop half way because its caller has gone.
            let refounding = tokio::spawn(refounding.clone().refound(membership));
            async move { refounding.await.ok() }
        };
        let router = axum::Router::new().route(RECOVER_METHOD, method(recover));
        router.route(LOG_METHOD, method(log)).route(REFOUND_METHOD, method(refound))
    }

    async fn recover(&self) -> Result<Recovered> {
        self.plan_recovery().await?;
        // Nodes doubt what they know only after the catalog has been away for so long (`catalog::proposal`).
        sleep(FORGETS_AFTER).await;
        let (alone, recovered) = self.plan_recovery().await?;
        self.connections.invoke::<_, Result<()>>(&recovered.from, REFOUND_METHOD, alone).await??;
        self.recheck_membership();
        Ok(recovered)
    }

    /// The membership that the catalog would begin with, and what that would come to.
    async fn plan_recovery(&self) -> Result<(Membership, Recovered)> {
        let (membership, reports) = self.survey().await?;
        if reports.values().any(Report::has_leader) {
            return Err(Error::Invalid("the catalog has a leader, so there is nothing to recover".into()));
        }
        let ends = join_all(membership.voters().map(|member| self.log_end(member))).await;
        let (mut left, mut lost_voters) = (Vec::new(), Vec::new());
        for (member, end) in membership.voters().zip(ends) {
            match end {
                Some(end) => left.push((end, member)),
                None => lost_voters.push(member.address.clone()),
            }
        }
        if left.len() > lost_voters.len() {
            let advice = "the catalog returns by itself within a minute";
            return Err(Error::Invalid(format!("{} voters are there with their logs, so {advice}", left.len())));
        }
        let has_every_write = left.len() >= membership.voters().count() / 2;
        let Some((_, best)) = left.into_iter().max_by_key(|(end, _)| *end) else {
            return Err(Error::Invalid("no voter is left with its log: restore a backup into a new cluster".into()));
        };
        let alone = Membership { epoch: membership.epoch + 1, as_of: 0, members: vec![best.clone()] };
        Ok((alone, Recovered { from: best.address.clone(), lost_voters, has_every_write }))
    }

    async fn log_end(&self, member: &EtcdMember) -> Option<LogEnd> {
        self.reports(vec![member.address.clone()]).await.into_values().next()?;
        match timeout(STEP_WITHIN, self.connections.invoke(&member.address, LOG_METHOD, ())).await.ok()?.ok()? {
            VoterState::Stopped(id, end) if id == member.id => Some(end),
            _ => None,
        }
    }

    /// Returns once this node's voter leads a catalog of which it is the only member.
    async fn refound(self: Arc<Self>, alone: Membership) -> Result<()> {
        let id: MemberId = alone.members[0].id;
        {
            let mut process = self.process.lock().await;
            if alone.epoch <= self.known.lock().membership.epoch {
                return Err(Error::Invalid("another recovery has come between".into()));
            }
            tracing::warn!(alone.epoch, "the catalog is founded anew from this node's log");
            if let Some(running) = process.take() {
                running.stop().await;
            }
            let folder = self.folder.clone();
            self.known.lock().state = stopped(&folder);
            blocking(move || Ok(log::commit_all(&process::log_folder(&folder))?)).await?;
            self.start(&mut process, Start::Refound, Some(id))?;
            // The others hear of the epoch only once this voter leads, and so keep their logs if it never does.
            self.known.lock().started_in_epoch = alone.epoch;
        }
        self.doubted.notify_one();
        let leads = async {
            while self.known.lock().membership.epoch < alone.epoch {
                sleep(RETRY_AFTER).await;
            }
        };
        let failed = |_| Error::Unreachable(format!("the voter of {} does not start: see its etcd.log", self.address));
        timeout(STEP_WITHIN, leads).await.map_err(failed)
    }
}
