//! What the catalog holds.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::gate::pace::Served;
use crate::{NodeId, Segment};

/// Grows with every transaction. As the stamp of a key, 0 says that the key is absent.
pub type Revision = u64;

/// The [`crate::placement::Map`].
pub const MAP: &str = "map";
/// The last few [`super::patch::Patches`] that have led to the map, if it has the same stamp.
pub const MAP_PATCHES: &str = "map-patches";
/// Under the cluster's id, the digest of its credentials' authority, as an `Option<u64>`.
pub const CLUSTERS: &str = "clusters/";
/// The controller's address, stamped again at each of its rounds.
pub const CONTROLLER: &str = "controller";
/// Written by every transaction.
pub const TICK: &str = "tick";
/// A `u64`, absent for 0, that an operator raises to have the nodes accept a catalog that is behind what they saw.
pub const EPOCH: &str = "epoch";
/// The [`EPOCH`] before and after the last recovery that is known to have given up no acknowledged change.
pub const LOSSLESS_RECOVERY: &str = "lossless-recovery";
/// Stamped by each purge. See [`crate::replication::given_up`].
pub const RENOUNCED: &str = "renounced";
/// It is there once a purge has cut off a failure that may have quoted a row, which etcd's files may keep.
pub const QUOTED: &str = "quoted";
/// The [`NodeId`] and the address of each node that was ordered to retire, and whose disk may still have rows (`control::erasure`).
pub const UNERASED: &str = "unerased/";
/// Stamped by each retirement, so that two cannot each count on the other's node staying.
pub const LAST_RETIREMENT: &str = "last-retirement";
/// A [`Heartbeat`] for each address.
pub const HEARTBEATS: &str = "heartbeats/";

/// An empty value, under the full key of each name or value that a [`Proposal`] would change.
pub const LOCKS: &str = "locks/";

/// Empty values, one of which is stamped whenever one of the [`VALUES`] is removed. See [`removal_key`].
pub const REMOVALS: &str = "removals/";

/// Changes with any key under [`STATE`].
pub const STATE_STAMP: &str = "stamp";
/// The keys below, which every node caches.
pub const STATE: &str = "state/";
/// For each name, its manifest's [`Segment`].
pub const NAMES: &str = "state/names/";
pub const VALUES: &str = "state/values/";
/// Each [`Proposal`], under the first key that it would change.
pub const PROPOSALS: &str = "state/proposals/";
/// A [`WriteRecord`] for each write that is running, being announced, or has lately failed.
pub const WRITES: &str = "state/writes/";
/// A [`Superseded`] for each manifest that a reader may still be using.
pub const SUPERSEDED: &str = "state/superseded/";
/// An empty value for each address that is to leave.
pub const RETIRING: &str = "state/retiring/";
/// The incarnation in each member's heartbeat, by [`NodeId`], as the controller last found it.
pub const PROCESSES: &str = "state/processes";
/// The last [`EPOCH`] in which no member can be away with changes that a recovery has given up. Absent for 0.
pub const REUNITED: &str = "state/reunited";
/// The set of [`crate::WriteId`]s whose swaps may have won beyond a cut. See [`crate::replication::undecided`].
pub const UNDECIDED: &str = "state/undecided";
/// The [`Ledger`].
pub const LEDGER: &str = "state/ledger";
/// For each enacted change that the [`Ledger`] does not count yet, what it does to the digest.
pub const LEDGER_ENTRIES: &str = "state/ledger/";
/// An empty value, while names or values may be of an earlier format (`migration`).
pub const MIGRATING: &str = "state/migrating";
/// An empty value for each process that has proposed a change, stamped with its last proposal (`lineage`).
pub const PROPOSERS: &str = "state/proposers/";
/// The highest [`Revision`] that one of the [`PROPOSERS`] had when it was removed.
pub const HORIZON: &str = "state/horizon";
/// The [`Progress`] that a node had seen when it found the catalog behind that.
pub const SEEN: &str = "state/seen";

pub fn name_key(name: &str) -> String {
    format!("{NAMES}{name}")
}

pub fn heartbeat_key(address: &str) -> String {
    format!("{HEARTBEATS}{address}")
}

pub fn unerased_key(node: NodeId) -> String {
    format!("{UNERASED}{node}")
}

pub fn proposer_key(incarnation: u64) -> String {
    format!("{PROPOSERS}{incarnation:x}")
}

pub fn cluster_key(cluster: u64) -> String {
    format!("{CLUSTERS}{cluster:016x}")
}

/// An absent key has the stamp 0 both before it is made and after it is removed. This one's stamp tells the two apart.
/// Many values share it, so that there are no more than 256. A node that changes values without a [`WriteRecord`] needs it,
/// and so does the making of such a record.
pub fn removal_key(value_key: &str) -> String {
    format!("{REMOVALS}{}", super::ledger::checksum(value_key, &[]) as u8)
}

/// Whether a key is that of a name or a value.
pub fn is_binding(key: &str) -> bool {
    key.starts_with(NAMES) || key.starts_with(VALUES)
}

/// What the names and values must add up to, with the [`LEDGER_ENTRIES`]. A new catalog has the default.
#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    pub changes: u64,
    pub digest: u64,
}

/// What a node's folder remembers of the catalog.
#[derive(Serialize, Deserialize)]
pub struct Seen {
    pub cluster: u64,
    pub progress: Progress,
}

/// How far a catalog has come. Unlike its revision, this does not grow while nothing happens.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// See [`EPOCH`].
    pub epoch: u64,
    /// How many changes to names and values have been enacted.
    pub changes: u64,
    /// For some of the [`PROPOSERS`], the revision of a proposal that has been enacted.
    #[serde(default)]
    pub proposers: BTreeMap<u64, Revision>,
}

/// What a node says each time that it renews its lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub label: String,
    pub zone: Option<String>,
    /// Whether it asks to be let in, which a node that has been struck off never does again.
    pub joining: bool,
    pub votes: bool,
    /// Whether it has a seat among the voters though it does not vote, as just after a restart.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_an_empty_seat: bool,
    /// If it has a seat, the revision that its voter's log is known to have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logged: Option<Revision>,
    pub fitness: Fitness,
    #[serde(default)]
    pub served: Served,
    /// The revision that its cache had reached. The two lists are complete as of then.
    pub seen: Revision,
    /// The superseded manifests that its readers hold, or the latest of them.
    pub pinned: Vec<Segment>,
    /// The first and last stamp of those that are too many to list. All that were superseded between them count as held.
    pub pinned_between: Option<(Revision, Revision)>,
    /// The keys of the writes that it coordinates, with their progress.
    pub writes: Vec<(String, f32)>,
    #[serde(default)]
    pub standing: Standing,
    pub process: Option<Process>,
    /// Counts the process's heartbeats.
    #[serde(default)]
    pub number: u64,
    /// How often it has seen the [`EPOCH`] raised.
    #[serde(default)]
    pub recoveries: u64,
}

/// Who sends a heartbeat. See [`crate::context::Settings`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub incarnation: u64,
    pub folder_lock: Option<u64>,
    pub authority: u64,
}

/// What a node says of its process and its disk, from which the controller tells whether copies are safe with it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// The member that its folder belongs to, if it has belonged to any.
    pub member: Option<NodeId>,
    /// Whether its process is new, its disk has lately failed, or it is cut off from its group (`control::watchdog`).
    pub is_unsteady: bool,
    /// The stamp of the map by which it has all the copies that it owes, or 0.
    pub whole_by_map: Revision,
    /// Whether it is retiring, and everything on its disk has its copies elsewhere.
    pub is_drained: bool,
}

/// Whether others should wait for a node. A heartbeat that does not say `Fit` waives its lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Fitness {
    #[default]
    Fit,
    /// Its machine hardly lets it run, its network loses packets, or its disk is slow.
    Limping,
    /// It takes no calls, so no notice gets to it.
    Unreached,
    /// It is about to exit.
    Leaving,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRecord {
    /// Empty for a write of a value.
    pub name: String,
    pub note: Bytes,
    pub coordinator: String,
    pub state: WriteState,
    /// While it runs: the full keys that a swap on its way to the catalog may change, beside that of `name`.
    #[serde(default)]
    pub other_keys: Vec<String>,
    /// Whether the reason of its failure may quote a row. Only a migration sets it.
    #[serde(default)]
    pub may_quote_a_row: bool,
}

impl WriteRecord {
    /// The full keys that it may yet propose to change.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        let named = Some(&self.name).filter(|name| !name.is_empty()).map(|name| name_key(name));
        named.into_iter().chain(self.other_keys.iter().cloned()).filter(|_| self.state == WriteState::Running)
    }

    /// Whether it was failed while its swap may have been on its way. That would yet win, if the catalog forgot the failure.
    pub fn was_interrupted(&self) -> bool {
        matches!(&self.state, WriteState::Failed(reason) if reason.starts_with(INTERRUPTED))
    }
}

/// How the reason begins for a write that [`WriteRecord::was_interrupted`].
pub const INTERRUPTED: &str = "it was interrupted on its coordinator";

/// A write leaves `Running` once, by a compare-and-swap, to fail or be proposed. What is proposed will be committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriteState {
    Running,
    /// The record is removed once no node can answer as if it had not happened.
    Committed,
    Failed(String),
    Proposed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub changes: Vec<(String, Option<Bytes>)>,
    pub is_suspended: bool,
    pub was_resumed: bool,
}

impl Proposal {
    /// What it would make of names and values, by their full keys.
    pub fn bindings(&self) -> impl Iterator<Item = &(String, Option<Bytes>)> {
        self.changes.iter().filter(|(key, _)| is_binding(key))
    }

    /// The names and values that it would change, by their full keys.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.changes.iter().filter_map(|(key, _)| key.strip_prefix(LOCKS))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Superseded {
    pub name: String,
    pub manifest: Segment,
    /// Whether the next manifest of the name has all its loose files and its trees too.
    pub carried: bool,
    /// The few shards whose holders have anything to fetch or collect for this change. Absent if any node may.
    pub concerns: Option<Vec<crate::Shard>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epitaph: Option<crate::Epitaph>,
}
