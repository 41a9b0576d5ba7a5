//! The read lease: how a node answers from its cache, and how a writer knows that none answers the old way.
//!
//! A node beats by writing to the catalog and bringing its view up to date. If the map then has it as up,
//! it may trust that view for the length of a lease, counted on its own clock from before it sent the beat.
//!
//! After a change, the writer sends a notice with the new value to every node that the map has as up,
//! and acknowledges only when each of them
//!
//! - has confirmed the notice, or
//! - has been marked down, which the steward does only after a whole lease without a beat, or
//! - has been waited for during a whole lease, after which any lease that it has began after the change.
//!
//! So a dead node delays the first write after its death, and no read. Clocks need not agree; they must
//! only run at about the same rate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::catalog::record::{self, Beat};
use crate::catalog::{FORGETS_AFTER, Outcome, Read, Revision, Transaction};
use crate::message::{Reply, Request};
use crate::node::{Node, RETRY_AFTER};
use crate::peers::Patience;
use crate::placement::turn_of_all;
use crate::view::{Binding, KnownProposal, State, View};
use crate::{Error, Result};

/// The share of a lease that its holder uses. The rest allows for clocks that run at different rates.
const LEASE_USED: f64 = 0.95;

#[derive(Default)]
pub(crate) struct Lease {
    cache: Mutex<Cache>,
    /// Keeps a permit when names or the map may have changed.
    pub changed: tokio::sync::Notify,
    /// Keeps a permit when a beat has found proposals.
    pub proposed: tokio::sync::Notify,
    beats_begun: AtomicU64,
    /// Held during a beat. The number of the last one that succeeded.
    beating: tokio::sync::Mutex<u64>,
}

#[derive(Default)]
struct Cache {
    view: View,
    /// When the beat began that brought the view.
    renewed: Option<Instant>,
    valid_until: Option<Instant>,
    /// The catalog has forgotten nothing since this revision, so later proposals are not in doubt.
    watched_from: Revision,
    /// Changes that are newer than the view.
    notices: BTreeMap<String, Noticed>,
    steward: Option<StewardSeen>,
    has_joined: bool,
}

struct Noticed {
    revision: Revision,
    binding: Option<Binding>,
    at: Instant,
}

#[derive(Clone)]
pub(crate) struct StewardSeen {
    pub address: Option<String>,
    pub stamp: Revision,
    /// When a beat first and last found this stamp.
    pub first: Instant,
    pub last: Instant,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub key: String,
    pub revision: Revision,
    pub value: Option<Bytes>,
}

impl Cache {
    fn is_valid(&self) -> bool {
        self.valid_until.is_some_and(|until| Instant::now() < until)
    }

    fn get(&self, key: &str) -> Option<Binding> {
        match self.notices.get(key) {
            Some(noticed) => noticed.binding.clone(),
            None => self.view.state.bindings.get(key).cloned(),
        }
    }

    /// `None` once the catalog has had time to forget what the view has.
    fn remembered_until(&self) -> Option<Instant> {
        Some(self.renewed? + FORGETS_AFTER.mul_f64(LEASE_USED)).filter(|until| Instant::now() < *until)
    }

    /// The proposals whose enactment others may have seen, though the catalog does not show it.
    fn doubted(&self) -> impl Iterator<Item = (&String, &KnownProposal)> {
        let proposals = self.view.state.proposals.iter();
        proposals.filter(|(_, known)| !known.proposal.is_suspended && known.stamp <= self.watched_from)
    }
}

impl Node {
    /// The latest view, which may be stale.
    pub fn view(&self) -> View {
        self.lease.cache.lock().view.clone()
    }

    pub fn steward_seen(&self) -> Option<StewardSeen> {
        self.lease.cache.lock().steward.clone()
    }

    /// Until when the catalog can have forgotten nothing since it made this revision, unless it may have already.
    pub fn vouches_until(&self, revision: Revision) -> Option<Instant> {
        let cache = self.lease.cache.lock();
        cache.remembered_until().filter(|_| revision > cache.watched_from)
    }

    /// A key's value, with every change that was acknowledged before the call.
    pub async fn binding(&self, key: &str) -> Result<Option<Binding>> {
        let binding = self.trusted(|other| other == key).await?.get(key);
        match binding {
            // An unknown name goes to the catalog, so that what one node shows, all do, even if its writer died.
            None if key.starts_with(record::NAMES) => self.fresh_binding(key).await,
            binding => Ok(binding),
        }
    }

    /// A key's value, with every change that was made before the call.
    pub async fn fresh_binding(&self, key: &str) -> Result<Option<Binding>> {
        self.refresh().await?;
        Ok(self.undoubted(|other| other == key).await?.get(key))
    }

    /// The keys that start with a prefix, without it.
    pub async fn bindings(&self, prefix: &str) -> Result<Vec<(String, Binding)>> {
        let cache = self.trusted(|key| key.starts_with(prefix)).await?;
        let keys: BTreeSet<_> = cache.view.state.bindings.keys().chain(cache.notices.keys()).collect();
        Ok(keys.into_iter().filter_map(|key| Some((key.strip_prefix(prefix)?.to_owned(), cache.get(key)?))).collect())
    }

    /// The cache, once it has every acknowledged change to the keys that are wanted.
    async fn trusted(&self, is_wanted: impl Fn(&str) -> bool) -> Result<MutexGuard<'_, Cache>> {
        if !self.lease.cache.lock().is_valid() {
            Box::pin(self.refresh()).await?;
        }
        self.undoubted(is_wanted).await
    }

    /// The cache, once no proposal for a key that is wanted is in doubt.
    async fn undoubted(&self, is_wanted: impl Fn(&str) -> bool) -> Result<MutexGuard<'_, Cache>> {
        loop {
            let (key, known) = {
                let cache = self.lease.cache.lock();
                let doubted = cache.doubted().find(|(key, _)| is_wanted(key));
                let Some((key, known)) = doubted.map(|(key, known)| (key.clone(), known.clone())) else {
                    return Ok(cache);
                };
                (key, known)
            };
            let name = key.strip_prefix(record::NAMES).or(key.strip_prefix(record::VALUES)).unwrap_or(&key);
            let waits =
                |cause| Error::Unreachable(format!("\"{name}\" was being changed when nodes were lost: {cause}"));
            Box::pin(self.enact(&key, known, Vec::new())).await.map_err(waits)?;
            Box::pin(self.refresh()).await?;
        }
    }

    pub async fn keep_lease(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            let renewed = self.refresh().await.inspect_err(|error| tracing::warn!(%error, "the lease was not renewed"));
            let pause = match renewed {
                Ok(view) if view.is_up() => view.map.beat().saturating_sub(began.elapsed()),
                // The steward has yet to let this node in, and many others may be waiting too.
                _ => RETRY_AFTER.max(turn_of_all(self.settings.founders)),
            };
            sleep(pause).await;
        }
    }

    /// Makes the view at least as new as this call. Callers that wait together share one beat.
    pub async fn refresh(&self) -> Result<View> {
        let begun_before = self.lease.beats_begun.load(Ordering::SeqCst);
        self.with_catalog(async {
            let mut succeeded = self.lease.beating.lock().await;
            if *succeeded <= begun_before {
                let number = self.lease.beats_begun.fetch_add(1, Ordering::SeqCst) + 1;
                self.beat().await?;
                *succeeded = number;
            }
            Ok(self.view())
        })
        .await
    }

    async fn beat(&self) -> Result<()> {
        let (began, old) = (Instant::now(), self.view());
        let superseded = old.state.superseded.iter().map(|(_, _, superseded)| superseded.manifest);
        let beat = Beat {
            label: self.settings.label.clone(),
            joining: !self.lease.cache.lock().has_joined,
            votes: self.catalog.voting().is_some_and(|voting| voting.votes_here),
            busy_for: (self.settings.busy_for)(),
            seen: old.revision,
            pinned: superseded.filter(|manifest| self.versions.is_pinned(manifest)).collect(),
            writes: self.writes.running(),
        };
        let key = format!("{}{}", record::BEATS, self.settings.address);
        let mut transaction = Transaction::default().put(&key, &beat);
        let (mut with_state, mut with_map) = (false, false);
        // Until one transaction has read all that differs from the old view. It takes three at most.
        let outcome = loop {
            transaction = transaction
                .read(Read::Key, record::STEWARD)
                .read(Read::Stamp, record::STATE_STAMP)
                .read(if with_map { Read::Key } else { Read::Stamp }, record::MAP);
            if with_state {
                transaction = transaction.read(Read::Prefix, record::STATE);
            }
            let outcome = self.catalog.transact(&std::mem::take(&mut transaction)).await?;
            let read = (with_state, with_map);
            let may_be_forgotten = self.lease.cache.lock().remembered_until().is_none();
            with_state |= may_be_forgotten || outcome.stamp(record::STATE_STAMP) != old.state.stamp;
            with_map |= may_be_forgotten || outcome.stamp(record::MAP) != old.map_stamp;
            if read == (with_state, with_map) {
                break outcome;
            }
        };
        let mut view = View { revision: outcome.revision, map_stamp: outcome.stamp(record::MAP), ..old };
        if with_state {
            view.state = Arc::new(State::read(&outcome, &self.versions)?);
        }
        if with_map && let Some(map) = outcome.get(record::MAP)? {
            view.map = Arc::new(map);
            view.me = view.map.find(&self.settings.address);
            self.catalog.follow(&view.map);
        }
        let has_proposals = !view.state.proposals.is_empty();
        self.adopt(view, began, &outcome)?;
        if has_proposals {
            self.lease.proposed.notify_one();
        }
        if with_state || with_map {
            self.repair.wake();
            self.lease.changed.notify_one();
        }
        Ok(())
    }

    fn adopt(&self, view: View, began: Instant, outcome: &Outcome) -> Result<()> {
        let (address, stamp, now) = (outcome.get(record::STEWARD)?, outcome.stamp(record::STEWARD), Instant::now());
        let mut cache = self.lease.cache.lock();
        if view.revision < cache.view.revision {
            tracing::error!(from = cache.view.revision, to = view.revision, "the catalog has gone back in time");
        }
        let first = cache.steward.as_ref().filter(|seen| seen.stamp == stamp).map_or(now, |seen| seen.first);
        cache.steward = Some(StewardSeen { address, stamp, first, last: now });
        // Revisions alone would not do, since a catalog that has forgotten gives them out again.
        cache.notices.retain(|_, noticed| noticed.revision > view.revision && noticed.at >= began);
        if cache.remembered_until().is_none() {
            cache.watched_from = view.revision;
        }
        cache.renewed = Some(began);
        cache.valid_until = view.is_up().then(|| began + view.map.lease().mul_f64(LEASE_USED));
        cache.has_joined |= view.me.is_some();
        cache.view = view;
        Ok(())
    }

    pub fn take_notice(&self, Notice { key, revision, value }: Notice) -> Result<()> {
        let mut cache = self.lease.cache.lock();
        if revision > cache.notices.get(&key).map_or(cache.view.revision, |known| known.revision) {
            let binding = value.map(|value| Binding::new(&key, revision, value, &self.versions)).transpose()?;
            cache.notices.insert(key, Noticed { revision, binding, at: Instant::now() });
            self.lease.changed.notify_one();
        }
        Ok(())
    }

    /// Returns once no node can answer with an older value of a key than a transaction found. The
    /// transaction must have read the key and the map's stamp.
    pub async fn announce(self: &Arc<Self>, key: &str, outcome: &Outcome) {
        let stored = outcome.found.get(key);
        let notice = Notice {
            key: key.into(),
            revision: stored.map_or(outcome.revision, |stored| stored.stamp),
            value: stored.map(|stored| stored.value.clone()),
        };
        let everyone_knows = async {
            while self.view().map_stamp < outcome.stamp(record::MAP) && self.refresh().await.is_err() {
                sleep(RETRY_AFTER).await;
            }
            let mut unaware: Vec<_> = self.view().map.up().collect();
            loop {
                let view = self.view();
                unaware.retain(|node| view.map.members.get(node).is_some_and(|member| member.is_up()));
                let notices = unaware.iter().map(|&node| (node, Request::Notice(notice.clone())));
                let replies = self.survey(&view, notices.collect(), Patience::Ordinary.duration()).await;
                unaware.retain(|node| !matches!(replies.get(node), Some(Reply::Done)));
                if unaware.is_empty() {
                    return;
                }
                sleep(RETRY_AFTER).await;
            }
        };
        if timeout(self.view().map.lease(), everyone_knows).await.is_err() {
            tracing::info!(key, "a change had to wait until a lease had run out");
        }
    }
}
