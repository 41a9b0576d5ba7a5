//! Taking over a catalog of an earlier format. What its records become is for the caller to say ([`ConvertKeys`]).
//!
//! The map tells a catalog's format. One transaction converts the keys, writes the map in this format, and sets
//! [`MIGRATING`]. From then on the earlier program believes no answer, and so neither changes nor deletes anything.
//! Nor does this one collect a file, until the caller has converted names and values by ordinary commits, and ends the migration.
//!
//! A node of the earlier program may still be answering from its cache. So the transaction waits until all their
//! heartbeats have stood still for a lease.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use super::Stored;
use super::lease::CatalogClient;
pub use super::ledger::checksum;
use super::record::{self, Revision};
pub use super::record::{Ledger, MAP, MIGRATING, Proposal, WriteRecord, WriteState};
use super::trust::Refusal;
use super::{Outcome, Read, Transaction};
use crate::Result;
use crate::encoding::is_of_earlier_format;
use crate::placement::Map;

/// From all keys of a catalog of an earlier format to what must change in it, or to how it is damaged.
pub type ConvertKeys = fn(&BTreeMap<String, Stored>) -> Result<Vec<(String, Option<Bytes>)>, String>;

#[derive(Default)]
pub(super) struct Takeover {
    convert: OnceLock<ConvertKeys>,
    silence: Mutex<Option<Silence>>,
}

/// What a node has seen of the heartbeats of an earlier format.
struct Silence {
    since: Instant,
    last_stamp: Revision,
    /// When each address was last seen to send one.
    heard: BTreeMap<String, Instant>,
}

/// Whether the map was read, and is of an earlier format.
pub(super) fn is_unmigrated(outcome: &Outcome) -> bool {
    outcome.found.get(record::MAP).is_some_and(|map| is_of_earlier_format(&map.value))
}

impl CatalogClient {
    pub(crate) fn migrate_by(&self, convert: ConvertKeys) {
        self.trust.takeover.convert.get_or_init(|| convert);
    }

    /// Succeeds if the catalog is now of this format, by whichever node's doing.
    pub(super) async fn take_over(&self) -> Result<Result<(), Refusal>> {
        let all = match self.send(Transaction::default().read(Read::Prefix, "")).await? {
            Ok(all) if is_unmigrated(&all) => all,
            other => return Ok(other.map(drop)),
        };
        let map: Map = all.get(record::MAP)?.unwrap_or_default();
        if self.context.settings.folder_lock.is_some() {
            let running = self.may_hold_leases(&all, &map);
            // An empty node may have been given this etcd by mistake.
            if running.is_some() || self.context.cluster() != Some(map.cluster) {
                sleep(map.lease_of_previous_format() / 10).await;
                return Ok(Err(Refusal::Unmigrated(running.unwrap_or_default())));
            }
        }
        let convert = self.trust.takeover.convert.get().expect("it is set before the node starts");
        let changes = match convert(&all.found) {
            Ok(changes) => changes,
            Err(how) => return Ok(Err(Refusal::Damaged(how))),
        };
        let unchanged = [record::MAP, record::STATE_STAMP].into_iter();
        let takeover = unchanged.fold(Transaction::default(), |takeover, key| takeover.expect(key, all.stamp(key)));
        let takeover = changes.into_iter().fold(takeover, |takeover, (key, value)| takeover.set(&key, value));
        let takeover = takeover.put(record::MAP, &map).set(MIGRATING, Some(Bytes::new())).set(record::CONTROLLER, None);
        let outcome = self.send(takeover.read(Read::Key, record::MAP)).await?;
        fail::fail_point!("migrate::keys", |_| std::process::abort());
        Ok(outcome.and_then(|it| if is_unmigrated(&it) { Err(Refusal::Unmigrated(vec![])) } else { Ok(()) }))
    }

    /// Absent once no node of an earlier format can hold a lease. Until then, those that have been seen to renew one.
    fn may_hold_leases(&self, all: &Outcome, map: &Map) -> Option<Vec<String>> {
        let previous = all.found.iter().filter(|(_, stored)| is_of_earlier_format(&stored.value));
        let stamps = previous.filter_map(|(key, stored)| Some((key.strip_prefix(record::HEARTBEATS)?, stored.stamp)));
        let (now, last_stamp) = (Instant::now(), stamps.clone().map(|(_, stamp)| stamp).max()?);
        let mut silence = self.trust.takeover.silence.lock();
        let silence = silence.get_or_insert(Silence { since: now, last_stamp, heard: BTreeMap::new() });
        for (address, _) in stamps.filter(|(_, stamp)| *stamp > silence.last_stamp) {
            silence.heard.insert(address.into(), now);
            silence.since = now;
        }
        silence.last_stamp = last_stamp;
        silence.heard.retain(|_, at| now - *at <= map.lease_of_previous_format());
        (now - silence.since <= map.lease_of_previous_format()).then(|| silence.heard.keys().cloned().collect())
    }

    /// See [`crate::Cluster::enact_proposals`].
    pub(crate) async fn enact_all(&self) -> Result<()> {
        while let Some((key, known)) = self.refresh().await?.state.proposals.first_key_value() {
            self.enact(key, known.clone()).await?;
        }
        Ok(())
    }

    /// See [`crate::Cluster::end_migration`].
    pub(crate) async fn end_migration(&self) -> Result<()> {
        self.transact(&Transaction::default().set(MIGRATING, None)).await?;
        self.refresh().await.map(drop)
    }
}
