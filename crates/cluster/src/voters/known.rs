//! All that a node knows of the catalog's voters, its own included.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::history::{Extents, History};
use super::membership::{DiskReport, EtcdMember, LastChange, MemberId, Membership, VoterState};
use crate::Result;
use crate::catalog::Voting;
use crate::catalog::ledger::checksum;
use crate::catalog::mark::{LogEnd, Mark, Reign};
use crate::config::Peering;
use crate::context::Founding;
use crate::encoding::encode;
use crate::placement::{Map, voters_wanted};
use crate::retry::Backoff;

/// A node that has listened for so long has been called by the voters, if any run that can reach it. That allows for a
/// connection which was being tried while its machine was off.
pub(crate) const CALLED_WITHIN: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(crate) struct Known {
    pub peering: Arc<Peering>,
    /// The one that the node is tied to.
    pub cluster: Arc<OnceLock<u64>>,
    /// Whether the node's folder has belonged to a cluster.
    pub has_history: bool,
    pub founding: Arc<Founding>,
    pub listens_since: Option<Instant>,
    /// Whether the node is about to stop.
    pub is_leaving: bool,

    /// Whether it may join the catalog. See `discovery` for this and the next few.
    pub is_open: bool,
    /// When its voter first had a leader.
    pub first_led: Option<Instant>,
    /// The last step of the succession, and when its voter first saw that.
    pub unchanged: Option<(u64, Instant)>,
    /// Counts the voters that it has turned away from.
    pub turn: usize,
    /// Since when none of those that it has asked has told of a leader.
    pub unassured_since: Option<Instant>,
    pub backoff: Option<Backoff>,
    /// The most nodes that any report has counted.
    pub nodes_told_of: usize,

    pub state: VoterState,
    pub membership: Membership,
    pub map: Option<Arc<Map>>,
    /// The nodes that have asked for a report. Not kept once there is a map.
    pub callers: BTreeMap<String, Caller>,
    /// Where their addresses and the seeds' lead. Only a founder that misses a seed looks that up.
    pub sockets: BTreeMap<String, Vec<SocketAddr>>,
    /// Whether a caller has told of a cluster's id, which comes with its first map.
    pub has_heard_of_a_map: bool,
    /// The nodes of other clusters that have been met at this one's addresses.
    pub strangers: BTreeMap<String, Stranger>,
    /// The nodes that have been met on the other side of a `dispute`.
    pub opponents: BTreeMap<String, Opponent>,
    /// How far the marks reach that any node has told of, whatever its history.
    pub told: Extents,
    /// What the running etcd was started for, until its history has that.
    pub recovery: Option<Recovery>,
    pub memory: Memory,
    /// The latest mark that another node has told of.
    pub heard: Option<Mark>,
    pub disk: DiskReport,
    /// The index that the running etcd's log reaches at least.
    pub reach: u64,
    /// The term in which that log ended when etcd started.
    pub resumed_in: u64,
    /// An index that another voter has told of, and when.
    pub owed: Option<(u64, Instant)>,
    /// How many voters work, if this one leads and can get no more.
    pub best_strength: Option<usize>,
    /// Whether this process has begun its log, or seen it have all that a leader had. It is then no old image.
    pub knows_its_log: bool,
    /// That of its log. It is read anew whenever the leader is lost.
    pub last_change: Option<LastChange>,
    /// Why the catalog does not start, if only an operator can tell that it may.
    pub doubt: Option<String>,
    /// Whether the running etcd has failed to answer in time.
    pub is_slow: bool,
    /// The leader of the running etcd.
    pub leader: Option<MemberId>,
    /// The last term whose reign a writer has waited for, and since when.
    pub unnoted: Option<(u64, Instant)>,
    /// Since when no voter that answers has had a leader.
    pub leaderless_since: Option<Instant>,
    /// Whether something other than its folder keeps etcd from running. Unknown until it has been looked for.
    pub is_hindered: Option<bool>,
    /// Whether etcd has exited on this log as soon as it had started.
    pub has_failed: bool,
    /// Whether the stopped log must not start beside the leader, since its former voters could elect another.
    pub is_outdated: bool,
    /// Whether the disk failed when the log was last read. The voter is then idle until it can be.
    pub is_log_unread: bool,
    /// Whether it would found the cluster, but cannot tell that there is none. See [`crate::founding`].
    pub awaits_order: bool,
    pub failed_starts: u32,
    pub complained: Option<Instant>,
}

pub(crate) struct Caller {
    /// Whether it had never heard of a cluster.
    pub is_new: bool,
    pub zone: Option<String>,
}

/// A node of another cluster.
pub(crate) struct Stranger {
    pub met: Instant,
    /// How many voters its catalog has, if that runs.
    pub running_voters: usize,
}

/// What is known of a node of the other side of a `dispute`.
pub(crate) struct Opponent {
    pub met: Instant,
    /// The later of the two sides' epochs.
    pub epoch: u64,
    /// What that has settled.
    pub settled: Extents,
    /// That of its side.
    pub history: History,
    /// Whether its side may have acknowledged changes that this one lacks.
    pub has_acknowledged: bool,
}

/// What the voter with the best log is to do, when an operator recovers the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// The epoch in which the logs were compared.
    pub follows: u64,
    pub epoch: u64,
    pub settled: Extents,
    /// Whether there is another log to go on from, should this one's database be damaged.
    #[serde(default)]
    pub has_fallback: bool,
    /// See [`History::kept`].
    pub kept: Option<(u64, LogEnd)>,
    /// If no voter can have taken an acknowledged change with it: the most changes that any node has seen.
    pub lossless_with: Option<u64>,
    /// Whether nobody is there to give changes up, so that the nodes go on holding the catalog to what they have seen.
    #[serde(default)]
    pub is_unattended: bool,
    /// Whether it goes on without some voter's log, which may have a swap that this one lacks.
    #[serde(default)]
    pub has_lost_voters: bool,
    /// If a side is given up, and only for one whose files are all found: the nodes of the other sides, which may have some.
    pub finds_files_with: Option<Vec<String>>,
}

/// What outlives the process, beside the membership.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// The latest mark that this node is a witness of.
    pub secured: Option<Mark>,
    pub log: OwnLog,
}

/// What etcd's log does not tell of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnLog {
    pub epoch: u64,
    /// The last reign in which it was seen to vote.
    pub followed: Option<Reign>,
    /// It has never been seen to vote, and so has only what its leader has.
    #[serde(default)]
    pub is_learning: bool,
    /// It is of a history that has been given up, and never votes again.
    pub is_refuted: bool,
    /// But the recovery that gave that history up went on from a log with all of this one.
    #[serde(default)]
    pub is_kept: bool,
    /// A recovery has begun to rewrite it, so only a recovery starts it.
    #[serde(default)]
    pub is_refounding: bool,
    /// Where it ended before that. What it has gained since is in a later term, but no other voter's log lacks it.
    pub ended: Option<LogEnd>,
    /// The voters that it was last seen to have. etcd counts its votes among those, whoever the voters are by now.
    #[serde(default)]
    pub electorate: Vec<MemberId>,
}

impl OwnLog {
    /// That of a voter whose etcd is not running, and has left this.
    pub fn state(&self, log: Option<(MemberId, LogEnd)>) -> VoterState {
        let log = log.filter(|_| !self.is_refuted && !self.is_refounding);
        log.map_or(VoterState::Idle, |(id, end)| VoterState::Stopped(id, end))
    }

    /// Whether a history is known to have all of this log.
    pub fn is_within(&self, end: LogEnd, history: &History) -> bool {
        let reign = self.followed.filter(|reign| reign.term == end.term);
        reign.is_some_and(|reign| history.has(Mark { epoch: self.epoch, index: end.index, reign }))
    }
}

impl Known {
    /// Changes whenever a member is added, promoted or removed.
    pub fn succession(&self) -> u64 {
        checksum("", &encode(&self.membership.members))
    }

    pub fn voting(&self) -> Voting {
        let votes = |member: &EtcdMember| member.is_filled_by(self.state);
        let votes_here = self.membership.voters().any(votes);
        let has_a_seat = votes_here || self.membership.voters().any(|member| member.address == self.peering.address);
        Voting { voters: self.membership.voters().count(), votes_here, has_a_seat }
    }

    /// Tells what a stopped etcd has left, given the outcome of reading its log.
    pub(super) fn note_log(&mut self, log: Result<Option<(MemberId, LogEnd)>>) -> Result<VoterState> {
        self.is_log_unread = log.is_err();
        log.map(|log| self.memory.log.state(log)).inspect_err(|_| self.state = VoterState::Idle)
    }

    /// Whether the catalog would stop for an operator if one more node restarted, only because this one's voter has yet to return.
    pub fn is_awaited(&self) -> bool {
        let (voters, own) = (self.membership.voters().count(), &self.peering.address);
        let is_member = self.membership.members.iter().any(|member| member.address == *own);
        let is_short = self.map.as_ref().is_some_and(|map| voters < voters_wanted(map.node_count()));
        let is_back = self.voting().votes_here && self.knows_its_log;
        voters < voters_wanted(usize::MAX) && (is_member || is_short) && !is_back && !self.disk.cannot_resume
    }

    pub fn is_new(&self) -> bool {
        !self.has_history && self.membership.members.is_empty()
    }

    pub(super) fn would_found(&self) -> bool {
        self.is_new() && self.peering.seeds.first() == Some(&self.peering.address)
    }

    /// Whether this node or one that has called on it has heard of a cluster.
    pub fn knows_of_cluster(&self) -> bool {
        !self.is_new() || self.callers.values().any(|caller| !caller.is_new)
    }

    /// Until then, there may be voters that this node has never heard of.
    pub(super) fn has_listened(&self, now: Instant) -> bool {
        self.listens_since.is_some_and(|since| now - since > CALLED_WITHIN)
    }

    /// Why the catalog does not answer, if that takes an operator.
    pub fn obstacle(&self) -> Option<String> {
        self.dispute().or_else(|| self.leaderless_since.and(self.doubt.clone()))
    }

    /// Tells whether the new map casts doubt on the membership. Members change when their nodes do, or when there are too
    /// few, and a membership that is never in doubt could come to list only the dead.
    pub(super) fn follow(&mut self, map: &Arc<Map>) -> bool {
        self.callers.clear();
        let before = self.map.replace(map.clone());
        let is_as_before = |it: &EtcdMember| {
            let node = map.member_at(&it.address).filter(|node| node.is_up());
            node.is_some() && node == before.as_ref().and_then(|before| before.member_at(&it.address))
        };
        self.membership.voters().filter(|it| is_as_before(it)).count() < voters_wanted(usize::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_a_recovery_has_begun_to_rewrite_does_not_resume() {
        let log = Some((1, LogEnd::default()));
        assert!(matches!(OwnLog::default().state(log), VoterState::Stopped(1, _)));
        assert_eq!(OwnLog { is_refounding: true, ..OwnLog::default() }.state(log), VoterState::Idle);
    }
}
