//! What supervision needs of a machine: a network, a folder, and an etcd that it can start, ask and stop.

use std::net::SocketAddr;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use super::history::History;
use super::membership::{DiskReport, EtcdMember, LastChange, MemberId, Membership, Question, Report};
use crate::Result;
use crate::catalog::mark::{LogEnd, Mark, Reign};

pub(crate) enum Start<'a> {
    Found,
    Join(&'a Membership, MemberId),
    Resume,
    /// From its log, which ends at this index, as the only member.
    Refound(u64),
}

/// Why a log is kept that the catalog does not go on from.
#[derive(Clone, Copy)]
pub(crate) enum Aside {
    /// Its history was given up, and may have had changes acknowledged. No other log ever takes its place.
    Refuted,
    /// It was replaced by a leader that has every mark. That is common, so only the latest is kept.
    Unproven,
}

pub(crate) enum Exit {
    /// By itself, after so long.
    Quit(Duration),
    /// It was killed, or never ran.
    Killed,
}

/// What a running etcd says of itself.
#[derive(Clone, Copy)]
pub(crate) struct Status {
    pub id: MemberId,
    pub leader: Option<MemberId>,
    /// The index that its log reaches.
    pub reach: u64,
}

/// What a voter had once it was caught up.
#[derive(Serialize, Deserialize)]
pub(crate) struct CaughtUp {
    pub history: History,
    /// None while its leader has yet to note its reign.
    pub applied: Option<Mark>,
    pub term: u64,
    pub etcd_cluster: Option<u64>,
    /// The revision that last changed the history.
    pub history_stamp: i64,
}

/// What a leader does to the members.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Change {
    /// As a learner.
    Add(String),
    /// Refused until the learner has caught up.
    Promote(EtcdMember),
    Remove(EtcdMember),
    PassLead(MemberId),
}

/// Methods with a `node` are about the etcd of the node at that address, and the others about this node's. The caller
/// bounds the time of all that ask another process.
#[async_trait]
pub(crate) trait Host: Send + Sync + 'static {
    /// Dropping it kills etcd.
    type Process: Send + Sync;

    /// Has the node `via` do what [`Host::catch_up`] does.
    async fn catch_up_through(&self, via: &str, node: &str) -> Result<CaughtUp>;
    async fn ask(&self, node: &str, question: Question) -> Result<Report>;
    /// Where an address leads.
    async fn resolve(&self, node: &str) -> Result<Vec<SocketAddr>>;

    /// One that is missing or damaged is empty, and so is asked for again.
    async fn saved_membership(&self) -> Result<Membership>;
    async fn save_membership(&self, membership: &Membership) -> Result<()>;
    async fn look_at_disk(&self) -> Result<DiskReport>;
    /// Whether a want of room may be why etcd has exited.
    async fn is_short_of_room(&self) -> Result<bool>;
    /// Takes the room that a running etcd will need next.
    async fn allocate_ahead(&self) -> Result<()>;
    async fn read_log(&self) -> Result<Option<(MemberId, LogEnd)>>;
    async fn last_change(&self) -> Result<LastChange>;
    /// The reign of a term under a new name, once the log has an entry of that term.
    async fn name_reign(&self, term: u64) -> Result<Option<Reign>>;
    async fn remove_log(&self, aside: Option<Aside>) -> Result<()>;

    /// What would keep any etcd from running here, whatever its log. None may be running.
    async fn hindrance(&self) -> Result<Option<String>>;
    fn start(&self, start: Start) -> Result<Self::Process>;
    fn exit_of(&self, process: &Self::Process) -> Option<Exit>;
    async fn stop(&self, process: Self::Process);

    async fn status(&self, node: &str) -> Result<Status>;
    /// Answers only once that member has applied all that its leader had committed.
    async fn catch_up(&self, node: &str) -> Result<CaughtUp>;
    /// Without the cluster's id. A learner refuses.
    async fn read_membership(&self) -> Result<Membership>;
    /// Does nothing unless the stored history still has this stamp.
    async fn swap_history(&self, stamp: i64, history: &History) -> Result<()>;
    async fn change(&self, node: &str, change: &Change) -> Result<()>;
}
