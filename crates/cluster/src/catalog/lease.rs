//! The read lease: how a node answers from its cache, and how a writer knows that none answers the old way.
//!
//! A node sends a heartbeat by writing to the catalog and bringing its view up to date. If the map then has it as up,
//! it may trust that view for the length of a lease, counted on its own clock from before it sent the heartbeat.
//!
//! After a change, the writer sends a notice with the new value to every node that the map has as up,
//! and acknowledges only when each of them
//!
//! - has confirmed the notice, or
//! - has been marked down, which the controller does only after a whole lease without a heartbeat, or after
//!   a heartbeat that waives the lease (`control::fitness`), or
//! - has been waited for during a whole lease, after which any lease that it has began after the change.
//!
//! So a dead node delays the first write after its death, and no read. Clocks need not agree; they must
//! only run at about the same rate.
//!
//! Notices may overtake each other. That does no harm to a reader of one name, but a reader of several could see half a
//! commit: if the first commit changed `a` and `b` and the second changed `b` again, the second's notice brings the
//! first's `b` without its `a`. So each notice has a digest of all the names as of its revision. A cache that matches
//! its latest notice is the catalog at one revision; one that does not has such a reader wait for a heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::record::{Fitness, Heartbeat, Progress, Revision};
use super::snapshot::Pins;
use super::view::{Binding, Bindings, KnownProposal, State, View};
use super::{Catalog, FORGETS_AFTER, Outcome, Read, Stored, Transaction, record};
use crate::context::{Context, RETRY_AFTER};
use crate::etcd::history::Mark;
use crate::placement::polling_interval;
use crate::{Error, Result};

/// The share of a lease that its holder uses. The rest allows for clocks that run at different rates.
const LEASE_USED: f64 = 0.95;

/// This node's way to the catalog: transactions, and a cached view that the lease lets it trust.
pub(crate) struct CatalogClient {
    pub context: Arc<Context>,
    pub backend: Arc<dyn Catalog>,
    /// The manifests that this node's readers hold. Its heartbeats report them.
    pub pins: Pins,
    /// The keys of the writes that this node coordinates, with their progress. Its heartbeats report them too.
    pub running_writes: Mutex<BTreeMap<String, f32>>,
    /// Keeps a permit when names or the map may have changed. For the engine.
    pub changed: Notify,
    /// Keeps a permit when a heartbeat has brought a new state or map. For repair.
    pub reloaded: Notify,
    /// Keeps a permit when a heartbeat has found proposals.
    pub(super) proposed: Notify,
    cache: Mutex<Cache>,
    heartbeats_begun: AtomicU64,
    /// Held during a heartbeat. The number of the last one that succeeded.
    renewing: tokio::sync::Mutex<u64>,
}

#[derive(Default)]
struct Cache {
    view: View,
    /// When the heartbeat began that brought the view.
    renewed: Option<Instant>,
    /// The catalog has forgotten nothing since this revision, so later proposals are not in doubt.
    watched_from: Revision,
    /// Changes that are newer than the view.
    notices: BTreeMap<String, Noticed>,
    /// Those of the view, with the notices applied.
    bindings: Arc<Bindings>,
    /// Whether a notice has overtaken another, so that the catalog never had the names as `bindings` does.
    has_gap: bool,
    controller: Option<ControllerSeen>,
    has_joined: bool,
    highest_seen: Progress,
    /// What the next heartbeat will say.
    fitness: Fitness,
    /// From before a heartbeat that waives the lease is sent, until one that does not has come back.
    is_waived: bool,
}

struct Noticed {
    revision: Revision,
    binding: Option<Binding>,
    names_digest: u64,
    at: Instant,
}

#[derive(Clone)]
pub(crate) struct ControllerSeen {
    pub address: Option<String>,
    pub stamp: Revision,
    /// When a heartbeat first and last found this stamp.
    pub first: Instant,
    pub last: Instant,
}

/// The names as the catalog had them at one revision.
#[derive(Clone)]
pub(crate) struct Consistent {
    pub bindings: Arc<Bindings>,
    /// The keys whose values cannot be trusted, since the catalog may have forgotten a change to them.
    pub doubted: BTreeSet<String>,
}

/// Tells a node of a change before its next heartbeat would: some keys, as the catalog had them at one revision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub revision: Revision,
    pub keys: Vec<(String, Option<Stored>)>,
    /// Of all names.
    pub names_digest: u64,
    /// Every node that has shown the change can then tell a catalog that has lost it.
    pub secured: Option<Mark>,
}

impl Notice {
    /// Also has a transaction read what [`Notice::of`] and its announcement need.
    pub fn prepare(transaction: Transaction) -> Transaction {
        transaction.read(Read::Prefix, record::NAMES).read(Read::Stamp, record::MAP)
    }

    /// These keys, as a transaction found them.
    pub fn of(keys: &[String], outcome: &Outcome) -> Notice {
        Notice {
            revision: outcome.revision,
            keys: keys.iter().map(|key| (key.clone(), outcome.found.get(key).cloned())).collect(),
            names_digest: names_digest(outcome.found.iter().map(|(key, stored)| (key, &stored.value))),
            secured: None,
        }
    }
}

/// Equal for two sets of keys, in order, only if their names stand for the same manifests. Programs that hash otherwise
/// would merely ask the catalog more often.
fn names_digest<'a>(keys: impl Iterator<Item = (&'a String, &'a Bytes)>) -> u64 {
    let mut hasher = DefaultHasher::new();
    keys.filter(|(key, _)| key.starts_with(record::NAMES)).for_each(|name| name.hash(&mut hasher));
    hasher.finish()
}

impl Cache {
    fn is_valid(&self) -> bool {
        let lease = self.view.map.lease().mul_f64(LEASE_USED);
        !self.is_waived && self.view.is_up() && self.renewed.is_some_and(|renewed| renewed.elapsed() < lease)
    }

    fn get(&self, key: &str) -> Option<Binding> {
        self.bindings.get(key).cloned()
    }

    /// To be called when the view or the notices have changed.
    fn apply_notices(&mut self) {
        self.bindings = self.view.state.bindings.clone();
        for (key, noticed) in &self.notices {
            match noticed.binding.clone() {
                Some(binding) => Arc::make_mut(&mut self.bindings).insert(key.clone(), binding),
                None => Arc::make_mut(&mut self.bindings).remove(key),
            };
        }
        let values = self.bindings.iter().map(|(key, binding)| (key, &binding.value));
        let latest = self.notices.values().max_by_key(|noticed| noticed.revision);
        self.has_gap = latest.is_some_and(|latest| latest.names_digest != names_digest(values));
    }

    fn with_doubts(&self, bindings: &Arc<Bindings>) -> Consistent {
        let doubted = self.doubted().flat_map(|(_, known)| known.proposal.keys()).map(str::to_owned);
        Consistent { bindings: bindings.clone(), doubted: doubted.collect() }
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

impl CatalogClient {
    pub fn new(context: &Arc<Context>, backend: Arc<dyn Catalog>) -> Arc<CatalogClient> {
        Arc::new(CatalogClient {
            context: context.clone(),
            backend,
            pins: Pins::default(),
            running_writes: Mutex::default(),
            changed: Notify::new(),
            reloaded: Notify::new(),
            proposed: Notify::new(),
            cache: Mutex::default(),
            heartbeats_begun: AtomicU64::default(),
            renewing: tokio::sync::Mutex::default(),
        })
    }

    /// Runs a transaction, or gives up after the `unreachable_timeout`.
    pub async fn transact(&self, transaction: &Transaction) -> Result<Outcome> {
        self.with_catalog(self.backend.transact(transaction)).await
    }

    /// Bounds something that waits for the catalog.
    async fn with_catalog<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        timeout(self.context.unreachable_timeout(), work).await.map_err(|_| catalog_is_unreachable())?
    }

    /// Whether this node runs one of the catalog's voters.
    pub fn votes_here(&self) -> bool {
        self.backend.voting().is_some_and(|voting| voting.votes_here)
    }

    /// The latest view, which may be stale.
    pub fn view(&self) -> View {
        self.cache.lock().view.clone()
    }

    /// The furthest that this node has seen the catalog come.
    #[allow(dead_code)]
    pub fn highest_seen(&self) -> Progress {
        self.cache.lock().highest_seen
    }

    /// Has the heartbeats say this from now on. A node that is leaving stays so.
    pub fn set_fitness(&self, fitness: Fitness) {
        let mut cache = self.cache.lock();
        if cache.fitness != Fitness::Leaving {
            cache.fitness = fitness;
        }
    }

    /// Whether this node has waived its lease, and been marked down.
    pub fn has_stepped_aside(&self) -> bool {
        let cache = self.cache.lock();
        cache.is_waived && !cache.view.is_up()
    }

    pub fn controller_seen(&self) -> Option<ControllerSeen> {
        self.cache.lock().controller.clone()
    }

    /// Until when the catalog can have forgotten nothing since it made this revision, unless it may have already.
    pub fn vouches_until(&self, revision: Revision) -> Option<Instant> {
        let cache = self.cache.lock();
        cache.remembered_until().filter(|_| revision > cache.watched_from)
    }

    /// A key's value, with every change that was acknowledged before the call.
    pub async fn binding(&self, key: &str) -> Result<Option<Binding>> {
        if self.cache.lock().is_valid() {
            let binding = self.undoubted(|other| other == key).await?.get(key);
            // An unknown name goes to the catalog, so that what one node shows, all do, even if its writer died.
            if binding.is_some() || !key.starts_with(record::NAMES) {
                return Ok(binding);
            }
        }
        Box::pin(self.fresh_binding(key)).await
    }

    /// A key's value, with every change that was made before the call.
    pub async fn fresh_binding(&self, key: &str) -> Result<Option<Binding>> {
        self.refresh().await?;
        Ok(self.undoubted(|other| other == key).await?.get(key))
    }

    /// The keys that start with a prefix, without it.
    pub async fn bindings(&self, prefix: &str) -> Result<Vec<(String, Binding)>> {
        let cache = self.trusted(|key| key.starts_with(prefix)).await?;
        let bindings = cache.bindings.iter();
        Ok(bindings
            .filter_map(|(key, binding)| Some((key.strip_prefix(prefix)?.to_owned(), binding.clone())))
            .collect())
    }

    /// All names at one revision, with every change that was acknowledged before the call. Those that are not wanted may
    /// be in doubt.
    pub async fn consistent(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Consistent> {
        {
            let cache = self.trusted(&is_wanted).await?;
            if !cache.has_gap {
                return Ok(cache.with_doubts(&cache.bindings));
            }
        }
        Ok(Box::pin(self.fresh(is_wanted)).await?.1)
    }

    /// The same with every change that was made before the call, and the view that they are from.
    pub async fn fresh(&self, is_wanted: impl Fn(&str) -> bool) -> Result<(View, Consistent)> {
        self.refresh().await?;
        let cache = self.undoubted(is_wanted).await?;
        Ok((cache.view.clone(), cache.with_doubts(&cache.view.state.bindings)))
    }

    /// The cache, once it has every acknowledged change to the keys that are wanted.
    async fn trusted(&self, is_wanted: impl Fn(&str) -> bool) -> Result<MutexGuard<'_, Cache>> {
        if !self.cache.lock().is_valid() {
            Box::pin(self.refresh()).await?;
        }
        self.undoubted(is_wanted).await
    }

    /// The cache, once no proposal for a key that is wanted is in doubt.
    async fn undoubted(&self, is_wanted: impl Fn(&str) -> bool) -> Result<MutexGuard<'_, Cache>> {
        loop {
            let (key, known) = {
                let cache = self.cache.lock();
                let doubted = cache.doubted().find(|(_, known)| known.proposal.keys().any(&is_wanted));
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
                Ok(view) if view.is_up() || self.cache.lock().is_waived => {
                    view.map.heartbeat().saturating_sub(began.elapsed())
                }
                // The controller has yet to let this node in, and many others may be waiting too.
                _ => RETRY_AFTER.max(polling_interval(self.context.settings.founders)),
            };
            sleep(pause).await;
        }
    }

    /// Makes the view at least as new as this call. Callers that wait together share one heartbeat.
    pub async fn refresh(&self) -> Result<View> {
        let begun_before = self.heartbeats_begun.load(Ordering::SeqCst);
        self.with_catalog(async {
            let mut succeeded = self.renewing.lock().await;
            if *succeeded <= begun_before {
                let number = self.heartbeats_begun.fetch_add(1, Ordering::SeqCst) + 1;
                self.heartbeat().await?;
                *succeeded = number;
            }
            Ok(self.view())
        })
        .await
    }

    async fn heartbeat(&self) -> Result<()> {
        let began = Instant::now();
        let old = self.view();
        let superseded = old.state.superseded.iter().map(|(_, _, superseded)| superseded.manifest);
        let fitness = self.cache.lock().fitness;
        let heartbeat = Heartbeat {
            label: self.context.settings.label.clone(),
            joining: !self.cache.lock().has_joined,
            votes: self.votes_here(),
            fitness,
            busy_for: (self.context.settings.busy_for)(),
            seen: old.revision,
            pinned: superseded.filter(|manifest| self.pins.is_pinned(manifest)).collect(),
            writes: self.running_writes.lock().clone().into_iter().collect(),
            standing: *self.context.standing.lock(),
        };
        let key = format!("{}{}", record::HEARTBEATS, self.context.settings.address);
        let mut transaction = Transaction::default().put(&key, &heartbeat);
        if fitness != Fitness::Fit {
            self.cache.lock().is_waived = true;
            // A late copy of the waiver must not have the node marked down when it has a lease again.
            let before = self.backend.transact(&Transaction::default().read(Read::Stamp, &key)).await?;
            transaction = transaction.expect(&key, before.stamp(&key));
        }
        let (mut with_state, mut with_map) = (false, false);
        // Until one transaction has read all that differs from the old view. It takes three at most.
        let outcome = loop {
            transaction = transaction
                .read(Read::Key, record::CONTROLLER)
                .read(Read::Stamp, record::STATE_STAMP)
                .read(if with_map { Read::Key } else { Read::Stamp }, record::MAP);
            if with_state {
                transaction = transaction.read(Read::Prefix, record::STATE);
            }
            let outcome = self.backend.transact(&std::mem::take(&mut transaction)).await?;
            let read = (with_state, with_map);
            let may_be_forgotten = self.cache.lock().remembered_until().is_none();
            with_state |= may_be_forgotten || outcome.stamp(record::STATE_STAMP) != old.state.stamp;
            with_map |= may_be_forgotten || outcome.stamp(record::MAP) != old.map_stamp;
            if read == (with_state, with_map) {
                break outcome;
            }
        };
        let mut view = View { revision: outcome.revision, map_stamp: outcome.stamp(record::MAP), ..old };
        if with_state {
            view.state = Arc::new(State::read(&outcome, &self.pins)?);
        }
        if with_map && let Some(map) = outcome.get(record::MAP)? {
            view.map = Arc::new(map);
            self.context.settings.cluster.get_or_init(|| view.map.cluster);
            view.me = view.map.find(&self.context.settings.address);
            self.backend.follow(&view.map);
        }
        let has_proposals = !view.state.proposals.is_empty();
        self.adopt(view, began, &outcome)?;
        self.cache.lock().is_waived = fitness != Fitness::Fit;
        if has_proposals {
            self.proposed.notify_one();
        }
        if with_state || with_map {
            self.reloaded.notify_one();
            self.changed.notify_one();
        }
        Ok(())
    }

    fn adopt(&self, view: View, began: Instant, outcome: &Outcome) -> Result<()> {
        let address = outcome.get(record::CONTROLLER)?;
        let stamp = outcome.stamp(record::CONTROLLER);
        let now = Instant::now();
        let mut cache = self.cache.lock();
        if view.revision < cache.view.revision {
            tracing::error!(from = cache.view.revision, to = view.revision, "the catalog has gone back in time");
        }
        let first = cache.controller.as_ref().filter(|seen| seen.stamp == stamp).map_or(now, |seen| seen.first);
        cache.controller = Some(ControllerSeen { address, stamp, first, last: now });
        // Revisions alone would not do, since a catalog that has forgotten gives them out again.
        cache.notices.retain(|_, noticed| noticed.revision > view.revision && noticed.at >= began);
        if cache.remembered_until().is_none() {
            cache.watched_from = view.revision;
        }
        cache.renewed = Some(began);
        cache.has_joined |= view.me.is_some();
        cache.view = view;
        cache.apply_notices();
        Ok(())
    }

    pub fn take_notice(&self, Notice { revision, keys, names_digest, secured }: Notice) -> Result<()> {
        self.backend.witness(secured);
        let mut noticed = Vec::new();
        for (key, stored) in keys {
            let binding = stored.map(|it| Binding::new(&key, it.stamp, it.value, &self.pins)).transpose()?;
            noticed.push((key, Noticed { revision, binding, names_digest, at: Instant::now() }));
        }
        let mut cache = self.cache.lock();
        noticed
            .retain(|(key, _)| revision > cache.notices.get(key).map_or(cache.view.revision, |known| known.revision));
        if !noticed.is_empty() {
            cache.notices.extend(noticed);
            cache.apply_notices();
            self.changed.notify_one();
        }
        Ok(())
    }
}

pub(crate) fn catalog_is_unreachable() -> Error {
    Error::Unreachable("the catalog is unreachable".into())
}
