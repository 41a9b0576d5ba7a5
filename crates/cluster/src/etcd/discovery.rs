//! How a node keeps up with who the voters are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::membership::{Membership, Question, Report, VoterState};
use super::proof::Testimony;
use super::voter::{REPORT_WITHIN, VOTER_METHOD, Voter};
use crate::placement::polling_interval;

const FIRST_NODES_ASKED: usize = 8;
/// Voters are drawn from the first nodes of the map, so the former ones are among those.
const DOWN_NODES_TOLD: usize = 32;
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);
/// A node that has listened for so long has been called by the voters, if any run that can reach it. That allows for a
/// connection which was being tried while its machine was off.
pub(crate) const CALLED_WITHIN: Duration = Duration::from_secs(6);

impl Voter {
    /// Tells the membership to every node that might return with an older one or with none: the seeds, and those that are
    /// down. A former voter has never heard of its successors, so it cannot ask them.
    ///
    /// That is the task of the voters that run, and of every node while there is no leader.
    pub async fn announce(self: Arc<Self>) {
        loop {
            let (absent, pause) = {
                let known = self.known.lock();
                let runs = matches!(known.state, VoterState::Running { .. });
                let nodes = known.map.iter().flat_map(|map| map.members.values());
                let down = nodes.clone().filter(|node| !node.is_up()).map(|node| &node.address).take(DOWN_NODES_TOLD);
                let is_due = runs || (known.map.is_some() && known.leaderless_since.is_some());
                let absent = BTreeSet::from_iter(down.chain(&self.peering.seeds).filter(|_| is_due).cloned());
                (absent, if runs { ANNOUNCE_EVERY } else { ANNOUNCE_EVERY.max(polling_interval(nodes.count())) })
            };
            // A node that is silent must not hold up the calls on the others.
            let voter = self.clone();
            tokio::spawn(async move { voter.reports(absent.into_iter().collect()).await });
            sleep(pause).await;
        }
    }

    /// Gets the membership from one voter, always the same, and tells whether that worked. It spares the others.
    pub(super) async fn ask_one_voter(&self) -> bool {
        let turn = self.peering.address.bytes().map(usize::from).sum::<usize>();
        let voter = {
            let membership = &self.known.lock().membership;
            membership.voters().cycle().nth(turn).map(|member| member.address.clone())
        };
        self.reports(voter.into_iter().collect()).await.values().any(Report::has_leader)
    }

    /// Asks the seeds and everyone on the newest membership that turns up.
    pub(super) async fn survey(&self) -> (Membership, BTreeMap<String, Report>) {
        let (mut asked, mut reports) = (BTreeSet::new(), BTreeMap::new());
        loop {
            let membership = self.known.lock().membership.clone();
            let map = self
                .known
                .lock()
                .map
                .clone()
                .filter(|_| !asked.is_empty() && !reports.values().any(Report::has_leader));
            // Members go to the first nodes of the map, so that is where to look if all the known voters are gone.
            let first_nodes = map.iter().flat_map(|map| map.members.values()).filter(|member| member.is_up());
            let first_nodes = first_nodes.map(|member| &member.address).take(FIRST_NODES_ASKED);
            let addresses =
                membership.members.iter().map(|member| &member.address).chain(&self.peering.seeds).chain(first_nodes);
            let unasked: Vec<_> = addresses.filter(|address| asked.insert(address.to_string())).cloned().collect();
            if unasked.is_empty() {
                return (membership, reports);
            }
            reports.extend(self.reports(unasked).await);
        }
    }

    /// Takes in what these nodes know. Those of another cluster or history count as silent.
    pub(super) async fn reports(&self, addresses: Vec<String>) -> BTreeMap<String, Report> {
        let reports = addresses.into_iter().map(async |address| {
            let own = self.report();
            let question = Question::Report {
                from: self.peering.address.clone(),
                is_new: self.is_new(),
                is_led: own.has_leader(),
                seeds: self.peering.seeds.clone(),
                secured: own.secured,
                membership: own.membership,
            };
            let report = self.ask(&address, question).await?;
            let is_ours = self.hear(&address, report.membership.clone(), report.secured, report.has_leader()).await;
            is_ours.then_some((address, report))
        });
        join_all(reports).await.into_iter().flatten().collect()
    }

    pub(super) fn report(&self) -> Report {
        let known = self.known.lock();
        let cluster = self.cluster.get().copied().or(known.membership.cluster);
        let is_founding = cluster.is_none()
            && !known.has_heard_of_a_map
            && known.state != VoterState::Idle
            && known.callers.len() >= self.peering.founders;
        Report {
            node: self.peering.address.clone(),
            state: known.state,
            membership: Membership { cluster, ..known.membership.clone() },
            secured: known.memory.secured,
            disk: known.disk,
            reach: known.reach,
            is_returning: known.could_return(&known.membership.history),
            electorate: known.memory.log.electorate.clone(),
            members_changed_at: known.members_changed_at.unwrap_or(u64::MAX),
            testimony: if is_founding { Testimony::Founding } else { known.testimony() },
        }
    }

    pub(super) async fn ask(&self, address: &str, question: Question) -> Option<Report> {
        timeout(REPORT_WITHIN, self.connections.invoke(address, VOTER_METHOD, question)).await.ok()?.ok()
    }
}
