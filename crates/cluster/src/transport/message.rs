//! What nodes say to each other.

use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::latency::LatencyClass;
use crate::catalog::errand::{CatalogAnswer, Errand};
use crate::catalog::notice::{Confirmation, Notice};
use crate::catalog::record::Revision;
use crate::control::links::Wellness;
use crate::disk::CHUNK_BYTES;
use crate::gate::{GateCall, Ruling, Turn};
use crate::replication::tree::relist::{Relisted, Relisting};
use crate::replication::tree::vouch::Claim;
use crate::statement::StatementId;
use crate::{Error, Fault, NodeId, Result, Segment, Shard, WriteId};

#[async_trait]
pub(crate) trait Network: Send + Sync {
    /// An error is the network's; the peer's own come as [`Reply::Failed`]. The call may wait for ever on
    /// a peer that has stopped. Dropping it cancels the peer's work.
    async fn call(&self, envelope: &Envelope, request: Request) -> Result<Reply>;
}

/// The other end of a [`Network`].
#[async_trait]
pub(crate) trait Responder: Send + Sync {
    /// `None` is silence: to the caller it is as if nobody listened there. An operator's command has no envelope.
    async fn answer(&self, envelope: Option<&Envelope>, request: Request) -> Option<Reply>;
}

/// Who sends a request, and whom it is meant for. Several names may lead to one process, and it must not be counted once for each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// The sender's, if it knows that yet.
    pub cluster: Option<u64>,
    /// As the map spells it, where it stands for one member.
    pub address: String,
    /// `None` before the process's first heartbeat.
    pub sender: Option<Sender>,
}

/// A process, as its heartbeat names it. See `senders`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sender {
    pub address: String,
    pub incarnation: u64,
}

/// Each may be repeated without harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Ping,
    /// Answer with `Wellness`. Unlike a ping, it waits for no disk.
    Links,
    /// Keys have changed, or are about to. Answer with `Confirmed` or `Declined`.
    Notice(Vec<Notice>),
    /// Call the catalog as the sender's delegate, and answer with `Carried` or `Declined`.
    Errand(Box<Errand>),
    /// Whether the catalog has forgotten nothing since it made this revision.
    Vouch(Revision),
    /// Pass each of these on to its addresses, and answer with `Relayed`.
    Relay {
        requests: Vec<(Vec<String>, Request)>,
        ping_timeout: Duration,
        /// Whether they go on through the relays of their groups.
        is_for_branch: bool,
    },
    /// Run a task, and answer with `Ran`, `Unready` or `Declined`.
    Run(TaskRequest),
    /// A gather is over, so its work need not be retained.
    Forget(GatherId),
    /// Have a synced copy of a segment, which is `content` or can be had from `sources`.
    Keep {
        segment: Segment,
        sources: Vec<String>,
        content: Option<Bytes>,
    },
    /// Answer with a `Chunk` of a segment.
    Read {
        segment: Segment,
        offset: u64,
        /// Repair is paced.
        is_repair: bool,
    },
    /// Tell with `Held` which of these segments are synced and intact here. With `map`, say so only
    /// while the map has that stamp.
    Holds {
        segments: Vec<Segment>,
        map: Option<Revision>,
    },
    /// Look for a segment on every node, and answer with `Places`.
    Search(Segment),
    /// Count the missing copies, by a map with at least this stamp.
    Audit {
        map: Revision,
    },
    FreeBytes,
    Health,
    /// The same, but an answer from a few seconds ago will do.
    SharedHealth,
    /// Tell with `Incomplete` which names have a file that no node which is up has.
    IncompleteNames,
    /// Begin to retire the node at this address.
    Retire(String),
    /// Put a question to the layers above, and answer with their `Answer` or with `Declined`.
    Ask {
        topic: String,
        question: Bytes,
    },
    /// Tell which of the scratch writes that this node began are still running.
    ScratchWrites,
    /// Answer with `Faults` as soon as the disk is stalled, or any of these nodes is out of reach.
    Watch(BTreeSet<String>),
    /// Answer with `Done` only if the segment is missing or damaged here. A file that cannot be read is neither.
    Lacks(Segment),
    /// Tell with `Held` which of these this node vouches for.
    Keeps(Vec<Claim>),
    /// Stage the next lists of some shards, and answer with `Relisted`.
    Relist {
        write: WriteId,
        edits: Vec<Relisting>,
    },
    /// Answer with `Done` once a heartbeat has said that this node has seen the revision.
    CatchUp(Revision),
    /// An operator vouches that the disk of the retired node at this address is erased.
    Erased(String),
    /// Answer with a `Ruling`. One that is repeated only holds a place in line for a moment.
    Gate(GateCall),
}

impl Request {
    /// Whether it and its reply are so small that they may as well pass through relays.
    pub fn is_small(&self) -> bool {
        match self {
            Request::Keep { segment, .. } | Request::Read { segment, .. } => segment.bytes() <= CHUNK_BYTES,
            other => matches!(other, Request::ScratchWrites | Request::SharedHealth | Request::Gate(_)),
        }
    }

    /// Whether it bears on what a node believes of the catalog. The others are served also while the catalog is away and their
    /// sender cannot be checked: files go by their content, so no answer can come to differ by them.
    pub fn is_hearsay(&self) -> bool {
        match self {
            Request::Notice(_) => true,
            Request::Relay { requests, .. } => requests.iter().any(|(_, request)| request.is_hearsay()),
            _ => false,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    Failed(Error),
    Declined,
    /// Of the shards that it was asked to run, the node would have to fetch these first.
    Unready(Vec<Shard>),
    Confirmed(Confirmation),
    Carried(CatalogAnswer),
    Relayed(Vec<Option<Reply>>),
    Ran(TaskResult),
    Chunk(Bytes),
    Held(Vec<bool>),
    Relisted(Vec<Relisted>),
    Audit(Audit),
    FreeBytes(u64),
    Health(Health),
    Incomplete(Incomplete),
    /// Addresses.
    Places(Vec<String>),
    Answer(Bytes),
    ScratchWrites(BTreeSet<WriteId>),
    Faults(BTreeSet<Fault>),
    Ruling(Ruling),
    Wellness(Wellness),
}

impl Reply {
    /// The error for a reply that is not the one hoped for.
    pub fn into_error(self, address: &str) -> Error {
        match self {
            Reply::Failed(error) => error,
            _ => Error::Unreachable(format!("node {address} is not ready")),
        }
    }
}

/// The names whose files have not all been found on nodes that are up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Incomplete {
    /// Each has a file that every member which answered has denied having.
    pub lost: Vec<String>,
    /// The addresses of the members that did not say whether they have those.
    pub silent: BTreeSet<String>,
    /// What these lack may be on a node that has yet to join, or that cannot read it just now.
    pub unsure: Vec<String>,
}

/// Asks a node to run a task on some shards, or to have that done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TaskRequest {
    pub task: Bytes,
    pub shards: Vec<Shard>,
    pub latency: LatencyClass,
    pub role: Role,
    pub timeout: Duration,
    /// The gather for which the result is retained. Set wherever there are relays.
    pub retained_for: Option<GatherId>,
    pub statement: Option<StatementId>,
    /// The nodes that were silent when asked for these shards, so that the next need not find that out again.
    pub suspects: Vec<String>,
    /// The address of the node that asks.
    pub caller: String,
    pub turn: Option<Turn>,
}

/// The answer to an [`TaskRequest`]: outputs, with the receipts of the shards that went into them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TaskResult {
    pub receipts: Vec<Receipt>,
    pub outputs: Vec<Bytes>,
    pub cost: Cost,
}

/// What booked work has taken its holders.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cost {
    pub sum: Duration,
    pub most: Duration,
}

/// What a node is to do with the shards of an [`TaskRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Role {
    /// Gather the shards of several groups from those groups' relays.
    BranchRelay,
    /// Gather the shards from their holders.
    Relay,
    /// Run the shards, but decline if some of their segments would have to be fetched first.
    IfReady,
    /// The same, but after any other such request, since another node is running them too.
    Hedged,
    /// Run the shards, whatever it takes.
    Anyhow,
}

/// Says that a shard's output is in the part that this travels with. The node that ran the shard writes it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub shard: Shard,
    pub node: NodeId,
}

/// The coordinator's incarnation, and a count.
pub(crate) type GatherId = (u64, u64);

/// What one node says of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Audit {
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub votes: bool,
    pub missing_copies: u64,
    /// Some of those.
    pub lacking: Vec<Segment>,
    /// Whether it ran out of time, so that the count is not final.
    #[serde(default)]
    pub is_late: bool,
}

/// How the whole cluster is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    /// How many nodes the map has.
    pub nodes: u64,
    /// How many of them answered.
    pub nodes_up: u64,
    /// Copies of committed segments, or of temporary tables', that no node which answered could vouch for.
    pub missing_copies: u64,
    /// How many voters the catalog lacks.
    pub missing_voters: u64,
    /// How many nodes' copies could not be counted in time. Each may lack some.
    #[serde(default)]
    pub late_audits: u64,
    /// The sum of the three.
    pub under_replicated: u64,
    /// Whether any one zone could fail now, and take neither data nor the catalog's quorum with it.
    pub survives_a_zone: bool,
}
