//! The catalog: a small, linearizable store of keys, with one operation.
//!
//! Safety rests on transactions alone. No watch, lease or plain read of etcd yields a value, and even a
//! transaction that only reads goes through the voters' log.
//!
//! `record` lists the keys. Each node caches them as a `view`, which its `lease` lets it answer from, and changes those
//! that readers see by a `proposal`. The keys are kept by etcd or, on a node that runs alone, by an `embedded` file.
//! Calls reach them as an `errand` to a `delegate`, and bring only what a node's `mirror` lacks.
//! `trust` decides whether those are believed, and `migration` takes over those of an earlier format.

pub(crate) mod cache;
pub(crate) mod clock;
mod delegate;
pub(crate) mod embedded;
pub(crate) mod epitaphs;
pub(crate) mod errand;
pub(crate) mod lease;
pub(crate) mod ledger;
pub(crate) mod lineage;
pub(crate) mod mark;
pub mod migration;
mod mirror;
pub(crate) mod notice;
pub(crate) mod patch;
pub(crate) mod proposal;
pub(crate) mod record;
mod rounds;
pub(crate) mod snapshot;
mod tenure;
pub(crate) mod trust;
pub(crate) mod view;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::mark::Mark;
use self::record::Revision;
use crate::encoding::{decode, encode};
use crate::placement::Map;
use crate::{Error, Result};

/// How long a catalog without a leader waits for silent voters. It then goes on without what only they knew.
pub(crate) const FORGETS_AFTER: Duration = Duration::from_secs(20);

/// Of one transaction, unless the catalog is somebody else's. A commit takes three for each name.
pub(crate) const OPERATIONS_MAX: usize = 4096;

#[async_trait]
pub(crate) trait Catalog: Send + Sync {
    /// Tries until it has an outcome; the caller bounds the time. The transaction may be run more than
    /// once, even after this has returned or been dropped. So one that fails its conditions may have been
    /// beaten by itself, and only what it reads can tell what happened.
    async fn transact(&self, transaction: &Transaction) -> Result<Outcome>;

    /// Has the values that were replaced or removed before this process began, or before the first call, leave the disk,
    /// and tells whether that is in its power.
    async fn erase_old_values(&self) -> Result<bool> {
        Ok(false)
    }

    /// Has the next transaction go to another voter than the one that answered last.
    fn ask_another_voter(&self) {}

    /// How many conditions a transaction may have beside all the changes that `operations_max` allows.
    fn conditions_max(&self) -> usize {
        OPERATIONS_MAX
    }

    /// How many changes and reads together one transaction may have.
    fn operations_max(&self) -> usize {
        OPERATIONS_MAX
    }

    /// `None` unless the nodes run the voters.
    fn voting(&self) -> Option<Voting> {
        None
    }

    /// The voters' nodes, beginning with the one to which this node has a link. Empty unless the nodes run the voters.
    fn guides(&self) -> Vec<String> {
        Vec::new()
    }

    /// Counts the recoveries of the voters that this node has accepted.
    fn epoch(&self) -> u64 {
        0
    }

    /// To be called by every node whose call is overdue, so that voters which restart hear of its mark.
    fn doubt(&self) {}

    /// Closes the connections that have not been used lately.
    fn hang_up(&self) {}

    /// Why it does not answer, if that is known and takes an operator.
    fn obstacle(&self) -> Option<String> {
        None
    }

    /// Changes with each step by which voters are replaced.
    fn succession(&self) -> u64 {
        0
    }

    /// Returns when the catalog has all its voters, or as many as the nodes that are up can give it.
    async fn at_strength(&self) {}

    /// Returns when more voters than a bare quorum have every transaction that ended before the call.
    async fn with_margin(&self) {}

    /// Whether the voter at this address shows that it has every transaction that ended before the call.
    async fn has_caught_up(&self, _voter: &str) -> bool {
        false
    }

    /// How far this node knows the catalog to have had such a margin.
    fn secured(&self) -> Option<Mark> {
        None
    }

    /// Has this node remember how far another knows that.
    fn witness(&self, _mark: Option<Mark>) {}

    /// Returns when the catalog no longer counts on a voter on this node.
    async fn relieved(&self) {}

    /// Lets another voter lead, if this node's does.
    async fn hand_over(&self) {}

    /// Tells the catalog which nodes could be voters.
    fn follow(&self, _map: &Arc<Map>) {}
}

#[derive(Clone, Copy)]
pub(crate) struct Voting {
    pub voters: usize,
    pub votes_here: bool,
    /// Whether the catalog counts on a voter at this node's address, be it running or not.
    pub has_a_seat: bool,
}

/// If every key has the stamp expected, makes the changes. Either way it then reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Transaction {
    pub expected: Vec<(String, Revision)>,
    /// A key that must exist too, whatever its stamp.
    pub required: Option<String>,
    pub changes: Vec<(String, Option<Bytes>)>,
    /// More changes, each under conditions of its own. No two change one key.
    pub parts: Vec<Transaction>,
    pub reads: Vec<Read>,
    /// The [`Catalog::epoch`] of the member that it is sent for.
    pub epoch: Option<u64>,
    /// Whether it must not be sent once its caller has given up. It then goes through no delegate, which might be paused.
    pub is_perishable: bool,
    /// What its changes do to the digest of names and values.
    pub ledger_entry: u64,
    /// For a swap that depends on all names, and on there being no others: their [`notice::names_digest`].
    pub names_digest: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Read {
    Key(String),
    Prefix(String),
    /// A key without its value, unless another read has that.
    Stamp(String),
    /// The same for a prefix.
    Stamps(String),
    /// The keys with a prefix that were stamped after a revision. It also gives [`Outcome::count`].
    Changed(String, Revision),
}

impl Transaction {
    pub fn expect(mut self, key: &str, stamp: Revision) -> Transaction {
        self.expected.push((key.into(), stamp));
        self
    }

    pub fn require(self, key: &str) -> Transaction {
        Transaction { required: Some(key.into()), ..self }
    }

    pub fn put(self, key: &str, value: &impl Serialize) -> Transaction {
        self.set(key, Some(encode(value)))
    }

    /// A change to the state also stamps [`record::STATE_STAMP`], which is all that an idle node reads.
    pub fn set(mut self, key: &str, value: Option<Bytes>) -> Transaction {
        if key.starts_with(record::STATE) && !self.changes.iter().any(|(key, _)| key == record::STATE_STAMP) {
            self.changes.push((record::STATE_STAMP.into(), Some(Bytes::new())));
        }
        self.changes.push((key.into(), value));
        self
    }

    pub fn read(mut self, read: fn(String) -> Read, key: &str) -> Transaction {
        self.reads.push(read(key.into()));
        self
    }
}

/// What the catalog has under a key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub value: Bytes,
    pub created: Revision,
    /// The revision of the last change.
    pub stamp: Revision,
    /// How often the key has been written, or 0 if that was not counted.
    #[serde(default)]
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub revision: Revision,
    pub found: BTreeMap<String, Stored>,
    /// How many keys have the prefix of a [`Read::Changed`], changed or not.
    pub count: usize,
}

fn under<'a>(keys: &'a BTreeMap<String, Stored>, prefix: &'a str) -> impl Iterator<Item = (&'a String, &'a Stored)> {
    keys.range(prefix.to_owned()..).take_while(move |(key, _)| key.starts_with(prefix))
}

pub(crate) fn catalog_is_unreachable() -> Error {
    Error::Unreachable("the catalog is unreachable".into())
}

impl Outcome {
    pub fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a String, &'a Stored)> {
        under(&self.found, prefix)
    }

    pub fn stamp(&self, key: &str) -> Revision {
        self.found.get(key).map_or(0, |stored| stored.stamp)
    }

    /// How often [`record::EPOCH`] has been raised, if that was read.
    pub fn recoveries(&self) -> u64 {
        self.found.get(record::EPOCH).map_or(0, |stored| stored.version)
    }

    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        self.found.get(key).map(|stored| decode(&stored.value)).transpose()
    }
}

/// Keys in order, on which a catalog that is not etcd runs its transactions.
pub(crate) trait Keys {
    fn starting_with(&self, prefix: &str) -> Result<Vec<(String, Stored)>>;
    fn get(&self, key: &str) -> Result<Option<Stored>>;
    fn set(&mut self, key: &str, stored: Option<Stored>) -> Result<()>;

    fn run(&mut self, transaction: &Transaction) -> Result<Outcome> {
        let revision = self.get(record::TICK)?.map_or(0, |tick| tick.stamp) + 1;
        self.set(record::TICK, Some(Stored { value: Bytes::new(), created: 1, stamp: revision, version: revision }))?;
        self.change(transaction, revision)?;
        let (mut found, mut bare, mut count) = (BTreeMap::new(), Vec::new(), 0);
        for read in &transaction.reads {
            match read {
                Read::Key(key) => found.extend(self.get(key)?.map(|stored| (key.clone(), stored))),
                Read::Prefix(prefix) => found.extend(self.starting_with(prefix)?),
                Read::Stamp(key) => bare.extend(self.get(key)?.map(|stored| (key.clone(), stored))),
                Read::Stamps(prefix) => bare.extend(self.starting_with(prefix)?),
                Read::Changed(prefix, since) => {
                    let all = self.starting_with(prefix)?;
                    count = all.len();
                    found.extend(all.into_iter().filter(|(_, stored)| stored.stamp > *since));
                }
            }
        }
        for (key, stored) in bare {
            found.entry(key).or_insert(Stored { value: Bytes::new(), ..stored });
        }
        Ok(Outcome { revision, found, count })
    }

    fn change(&mut self, transaction: &Transaction, revision: Revision) -> Result<()> {
        let mut applied = transaction.required.as_ref().map_or(Ok(true), |key| self.get(key).map(|it| it.is_some()))?;
        for (key, stamp) in &transaction.expected {
            applied &= self.get(key)?.map_or(0, |stored| stored.stamp) == *stamp;
        }
        for (key, value) in transaction.changes.iter().filter(|_| applied) {
            let (created, version) =
                self.get(key)?.map_or((revision, 1), |stored| (stored.created, stored.version + 1));
            self.set(key, value.clone().map(|value| Stored { value, created, stamp: revision, version }))?;
        }
        transaction.parts.iter().filter(|_| applied).try_for_each(|part| self.change(part, revision))
    }
}
