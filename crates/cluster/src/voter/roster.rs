//! Who the voters are, and how a node keeps up with that.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::log::LogEnd;
use super::{REPORT_WITHIN, Voter};
use crate::Result;
use crate::catalog::record;
use crate::disk::{blocking, replace_file};
use crate::grpc::VOTER_METHOD;
use crate::message::{decode, encode};
use crate::placement::{voters_for_a_change, voters_wanted};

const ROSTER_FILE: &str = "roster";
const FIRST_NODES_ASKED: usize = 8;

/// etcd's number for a seat. A node that is added again gets a new one.
pub(super) type Member = u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// The seats are at least as new as this index of the log.
    pub(super) as_of: u64,
    pub(super) seats: Vec<Seat>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Seat {
    pub(super) member: Member,
    pub(super) address: String,
    pub(super) learner: bool,
}

impl Seat {
    pub(super) fn is_filled_by(&self, standing: Standing) -> bool {
        standing == Standing::Running { member: Some(self.member), has_leader: true }
    }
}

impl Roster {
    /// One that is missing or damaged is empty, and so is asked for again.
    pub(super) fn read(folder: &Path) -> Roster {
        let twice = std::fs::read(folder.join(ROSTER_FILE)).ok().and_then(|bytes| decode(&bytes).ok());
        twice.filter(|(first, second): &(Roster, Roster)| encode(first) == encode(second)).unwrap_or_default().0
    }

    pub(super) fn voters(&self) -> impl Iterator<Item = &Seat> + Clone {
        self.seats.iter().filter(|seat| !seat.learner)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Standing {
    /// Has no log that it could use.
    #[default]
    Idle,
    Resting(Member, LogEnd),
    Running {
        member: Option<Member>,
        has_leader: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// `is_new` if the node that asks has never heard of a cluster.
    Report { from: String, is_new: bool },
    /// Start as the learner that this roster has at your address.
    Enlist(Roster),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(super) standing: Standing,
    pub(super) roster: Roster,
}

impl Report {
    /// A learner's word does not count: it never stands for election, so it never gives a dead leader up.
    pub(super) fn has_leader(&self) -> bool {
        self.roster.voters().any(|seat| seat.is_filled_by(self.standing))
    }
}

impl Voter {
    /// Whether every voter that the cluster should have, and could have now, is in touch with a leader.
    pub async fn is_at_strength(&self) -> bool {
        let map = self.known.lock().map.clone();
        self.are_caught_up(map.map_or(0, |map| voters_wanted(map.node_count()).min(map.up().count()))).await
    }

    /// Whether more voters than a bare quorum have all that the catalog has now.
    pub async fn has_margin(&self) -> bool {
        let nodes = self.known.lock().map.as_ref().map_or(0, |map| map.node_count());
        self.are_caught_up(voters_for_a_change(nodes)).await
    }

    /// etcd answers a plain read only once that member has applied all that its leader had committed.
    async fn are_caught_up(&self, wanted: usize) -> bool {
        let read = async |url: &str| self.clients.get(url).await?.get(record::TICK, None).await;
        let votes = self.catalog_urls().into_iter();
        let votes = votes.map(async |url| matches!(timeout(REPORT_WITHIN, read(&url)).await, Ok(Ok(_))));
        let mut votes: FuturesUnordered<_> = votes.collect();
        let mut missing = wanted;
        while missing > 0
            && let Some(votes) = votes.next().await
        {
            missing -= usize::from(votes);
        }
        missing == 0
    }

    /// Takes a roster if it is the newest yet.
    pub(super) async fn adopt(&self, roster: Roster) -> Result<()> {
        // Written twice, so that damage shows.
        let content = {
            let known = &mut self.known.lock().roster;
            if roster.as_of < known.as_of || std::mem::replace(known, roster).seats == known.seats {
                return Ok(());
            }
            encode(&(&*known, &*known))
        };
        let path = self.folder.join(ROSTER_FILE);
        blocking(move || Ok(replace_file(&path, &content)?)).await
    }

    /// Gets the roster from one voter, always the same, and tells whether that worked. It spares the others.
    pub(super) async fn ask_one_voter(&self) -> Result<bool> {
        let turn = self.peering.address.bytes().map(usize::from).sum::<usize>();
        let voter = {
            let roster = &self.known.lock().roster;
            roster.voters().cycle().nth(turn).map(|seat| seat.address.clone())
        };
        let report = self.reports(voter.into_iter().collect()).await.into_values().find(Report::has_leader);
        let Some(report) = report else { return Ok(false) };
        self.adopt(report.roster).await.map(|()| true)
    }

    /// Asks the seeds and everyone on the newest roster that turns up.
    pub(super) async fn survey(&self) -> Result<(Roster, BTreeMap<String, Report>)> {
        let (mut asked, mut reports) = (BTreeSet::new(), BTreeMap::new());
        loop {
            let roster = self.known.lock().roster.clone();
            let map = self
                .known
                .lock()
                .map
                .clone()
                .filter(|_| !asked.is_empty() && !reports.values().any(Report::has_leader));
            // Seats go to the first nodes of the map, so that is where to look if all the known voters are gone.
            let first_nodes = map.iter().flat_map(|map| map.members.values()).filter(|member| member.is_up());
            let first_nodes = first_nodes.map(|member| &member.address).take(FIRST_NODES_ASKED);
            let addresses = roster.seats.iter().map(|seat| &seat.address).chain(&self.peering.seeds).chain(first_nodes);
            let unasked: Vec<_> = addresses.filter(|address| asked.insert(address.to_string())).cloned().collect();
            if unasked.is_empty() {
                return Ok((roster, reports));
            }
            reports.extend(self.reports(unasked).await);
            let newest = reports.values().map(|report| &report.roster).max_by_key(|roster| roster.as_of);
            if let Some(newer) = newest.filter(|newest| newest.as_of > roster.as_of) {
                self.adopt(newer.clone()).await?;
            }
        }
    }

    pub(super) async fn reports(&self, addresses: Vec<String>) -> BTreeMap<String, Report> {
        let is_new = self.is_new();
        let reports = addresses.into_iter().map(async |address| {
            let report = self.ask(&address, Question::Report { from: self.peering.address.clone(), is_new }).await?;
            Some((address, report))
        });
        join_all(reports).await.into_iter().flatten().collect()
    }

    pub(super) async fn ask(&self, address: &str, question: Question) -> Option<Report> {
        timeout(REPORT_WITHIN, self.links.invoke(address, VOTER_METHOD, question)).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_voter_can_tell_that_there_is_a_leader() {
        let report = |learner| Report {
            standing: Standing::Running { member: Some(7), has_leader: true },
            roster: Roster { as_of: 1, seats: vec![Seat { member: 7, address: "node".into(), learner }] },
        };
        assert!(report(false).has_leader());
        assert!(!report(true).has_leader());
    }
}
