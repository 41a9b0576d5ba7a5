//! The read lease: how a node answers from its cache, and how a writer knows that none answers the old way.
//!
//! A node sends a heartbeat by writing to the catalog and bringing its view up to date. If the map then has it as up,
//! it may trust that view for the length of a lease, counted on its own clock from before it sent the heartbeat.
//!
//! Meanwhile writers tell it of their changes (`notice`). Clocks need not agree; they must only run at about the same
//! rate (`clock`).
//!
//! Notices may overtake each other. That does no harm to a reader of one name, but a reader of several could see half a
//! commit: if the first commit changed `a` and `b` and the second changed `b` again, the second's notice brings the
//! first's `b` without its `a`. So each notice has a digest of all the names as of its revision. A cache that matches
//! its latest notice is the catalog at one revision; one that does not has such a reader wait for a heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use super::clock::{Moment, Sightings};
use super::delegate::Delegate;
use super::errand::Route;
use super::notice::{Audience, Confirmation, Notice, Telling, names_digest};
use super::record::{Fitness, Heartbeat, Process, Revision};
use super::snapshot::{Pin, Pins};
use super::tenure::Tenure;
use super::trust::{Trust, Viewing};
use super::view::{Binding, Bindings, KnownProposal, State, View};
use super::{Catalog, FORGETS_AFTER, Outcome, Read, Transaction, catalog_is_unreachable, record};
use crate::context::{Context, RETRY_AFTER, Settings};
use crate::placement::{HEARTBEAT, LEASE, polling_interval};
use crate::{Error, Result};

/// The share of a lease that its holder uses. The rest allows for clocks that run at different rates.
const LEASE_USED: f64 = 0.95;
/// A node that has had no reader for so long is a bystander.
const BYSTANDER_AFTER: Duration = Duration::from_secs(120);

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
    /// Wakes those who wait, at each heartbeat that comes back.
    pub renewed: Notify,
    /// Keeps a permit when a heartbeat has found proposals.
    pub(super) proposed: Notify,
    pub(super) audience: Weak<dyn Audience>,
    pub(super) trust: Trust,
    pub(super) delegate: Arc<Delegate>,
    pub(super) telling: Telling,
    pub(super) route: Mutex<Route>,
    pub(super) swaps_begun: AtomicU64,
    cache: Mutex<Cache>,
    /// Keeps a permit when the next heartbeat is not to wait.
    hurried: Notify,
    heartbeats_begun: AtomicU64,
    /// Held during a heartbeat. The number of the last one that succeeded.
    renewing: tokio::sync::Mutex<(u64, Tenure)>,
}

#[derive(Default)]
struct Cache {
    view: View,
    /// When the heartbeat began that brought the view.
    renewed: Option<Moment>,
    /// The catalog has forgotten nothing since this revision, so later proposals are not in doubt.
    watched_from: Revision,
    /// Changes that are newer than the view.
    notices: BTreeMap<String, Noticed>,
    /// Proposals that are newer than the view.
    warnings: Vec<Warning>,
    /// The latest warning that this node has confirmed as a bystander.
    stood_by: Revision,
    last_reader: Option<Instant>,
    sightings: Sightings,
    /// Those of the view, with the notices applied.
    bindings: Arc<Bindings>,
    /// Whether a notice has overtaken another, so that the catalog never had the names as `bindings` does.
    has_gap: bool,
    controller: Option<ControllerSeen>,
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

struct Warning {
    stamp: Revision,
    proposed: Vec<(String, Option<Bytes>)>,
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
    /// The proposals that were waiting then.
    pub proposed: Vec<Proposed>,
    /// The full keys of the writes that were running then.
    pub being_written: BTreeSet<String>,
    /// The keys of the names that may have been changed already, though their writers have yet to be told so. None of
    /// them was wanted. Each is with whether it is to have a value.
    pub lagging: Vec<(String, bool)>,
}

#[derive(Clone)]
pub(crate) struct Proposed {
    /// What it would make of each key.
    pub bindings: BTreeMap<String, Option<Binding>>,
    /// Present if the catalog may have forgotten that it was enacted. Once that is settled: whether it counts as enacted.
    pub doubt: Option<Arc<OnceLock<bool>>>,
}

impl Cache {
    /// Whether the last heartbeat that came back is so recent that no other process can hold this node's lease.
    fn is_recent(&self, now: Moment) -> bool {
        self.view.is_up() && self.is_younger_than(LEASE, now)
    }

    fn is_younger_than(&self, age: Duration, now: Moment) -> bool {
        self.renewed.is_some_and(|renewed| now.since(renewed) < age.mul_f64(LEASE_USED))
    }

    /// Whether no node can have shown a later value of any key that is wanted.
    fn is_valid_for(&self, is_wanted: impl Fn(&str) -> bool, now: Moment) -> bool {
        !self.is_waived && self.is_recent(now) && !self.changing().any(|(key, _)| is_wanted(key))
    }

    /// The keys that a proposal may have changed by now, each with whether it would have a value.
    fn changing(&self) -> impl Iterator<Item = (&str, bool)> {
        let proposals = self.view.state.proposals.values().filter(|known| !known.proposal.is_suspended);
        let viewed = proposals.flat_map(|known| known.proposal.bindings().map(|change| (known.stamp, change)));
        let warned = self.warnings.iter().flat_map(|it| it.proposed.iter().map(|change| (it.stamp, change)));
        let is_news = |(stamp, (key, value)): &(Revision, &(String, Option<Bytes>))| match self.bindings.get(key) {
            Some(binding) => binding.stamp < *stamp && Some(&binding.value) != value.as_ref(),
            None => value.is_some(),
        };
        viewed.chain(warned).filter(is_news).map(|(_, (key, value))| (key.as_str(), value.is_some()))
    }

    /// Whether a change that is under way as far as this node knows may have been acknowledged.
    fn may_miss_notice(&self) -> bool {
        let proposed = self.view.state.proposals.values().map(|known| known.created);
        proposed.chain(self.warnings.iter().map(|warning| warning.stamp)).any(|stamp| stamp <= self.stood_by)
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

    fn consistent(&self, bindings: &Arc<Bindings>, lagging: Vec<(String, bool)>) -> Consistent {
        let state = &self.view.state;
        let proposed = state.proposals.iter().map(|(key, known)| Proposed {
            bindings: state.proposed.get(key).cloned().unwrap_or_default(),
            doubt: self.doubts(known).then(Arc::default),
        });
        let being_written = state.writes.values().flat_map(|write| write.record.keys()).collect();
        Consistent { bindings: bindings.clone(), proposed: proposed.collect(), being_written, lagging }
    }

    /// `None` once the catalog has had time to forget what the view has.
    fn remembered_until(&self, now: Moment) -> Option<Instant> {
        let left = FORGETS_AFTER.mul_f64(LEASE_USED).checked_sub(now.since(self.renewed?))?;
        Some(now.instant + left)
    }

    /// Whether others may have seen a proposal enacted, though the catalog does not show it.
    fn doubts(&self, known: &KnownProposal) -> bool {
        !known.proposal.is_suspended && known.stamp <= self.watched_from
    }
}

impl CatalogClient {
    pub fn new(context: &Arc<Context>, backend: Arc<dyn Catalog>, audience: Weak<dyn Audience>) -> Arc<CatalogClient> {
        Arc::new(CatalogClient {
            context: context.clone(),
            delegate: Delegate::new(context, &backend),
            telling: Telling::default(),
            route: Mutex::default(),
            renewed: Notify::new(),
            backend,
            pins: Pins::default(),
            running_writes: Mutex::default(),
            changed: Notify::new(),
            reloaded: Notify::new(),
            proposed: Notify::new(),
            audience,
            trust: Trust::default(),
            swaps_begun: AtomicU64::default(),
            cache: Mutex::default(),
            hurried: Notify::new(),
            heartbeats_begun: AtomicU64::default(),
            renewing: tokio::sync::Mutex::default(),
        })
    }

    /// Runs a transaction, or gives up after the `unreachable_timeout`.
    pub async fn transact(&self, transaction: &Transaction) -> Result<Outcome> {
        self.with_catalog(self.ask(transaction)).await
    }

    /// The last heartbeat under an address. Nodes that ask at once share a transaction.
    pub async fn heartbeat_at(&self, address: &str) -> Result<Option<Heartbeat>> {
        let key = record::heartbeat_key(address);
        let look = Transaction::default().read(Read::Key, &key);
        let (outcome, _) = self.with_catalog(self.ask_with(&look, Some(Viewing::Map { is_urgent: true }))).await?;
        Ok(outcome.get(&key).unwrap_or_default())
    }

    /// Bounds something that waits for the catalog.
    async fn with_catalog<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let cause = || self.backend.obstacle().or_else(|| self.refusal().map(|(refusal, _)| refusal.to_string()));
        let outcome = timeout(self.context.unreachable_timeout(), work).await;
        outcome.map_err(|_| cause().map_or_else(catalog_is_unreachable, Error::Unreachable))?
    }

    pub(super) fn now(&self) -> Moment {
        Moment::now(&self.context.settings)
    }

    /// Whether this node runs one of the catalog's voters.
    pub fn votes_here(&self) -> bool {
        self.backend.voting().is_some_and(|voting| voting.votes_here)
    }

    /// The latest view, which may be stale.
    pub fn view(&self) -> View {
        self.cache.lock().view.clone()
    }

    /// Those of the view, and of the notices since.
    pub fn bindings_as_heard(&self) -> Arc<Bindings> {
        self.cache.lock().bindings.clone()
    }

    /// Has the heartbeats say this from now on. A node that is leaving stays so.
    pub fn set_fitness(&self, fitness: Fitness) {
        let mut cache = self.cache.lock();
        if cache.fitness != Fitness::Leaving {
            cache.fitness = fitness;
        }
    }

    /// Has the next reader wait for a heartbeat.
    pub(super) fn give_up_lease(&self) {
        self.cache.lock().renewed = None;
    }

    /// Whether this node has been retired. One whose admission the catalog has forgotten is off the map too, but joins again.
    pub fn is_struck_off(&self, view: &View) -> bool {
        view.me.is_none() && self.context.standing.lock().member.is_some_and(|member| view.map.has_struck_off(member))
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
        cache.remembered_until(self.now()).filter(|_| revision > cache.watched_from)
    }

    /// None are left once the catalog may have given its revisions out again.
    pub fn sightings(&self) -> Sightings {
        let cache = self.cache.lock();
        cache.remembered_until(self.now()).map(|_| cache.sightings.clone()).unwrap_or_default()
    }

    /// A key's value, with every change that any node has shown before the call.
    pub async fn binding(&self, key: &str) -> Result<Option<Binding>> {
        if self.cache.lock().is_valid_for(|other| other == key, self.now()) {
            let binding = self.undoubted(|other| other == key).await?.get(key);
            // An unknown name goes to the catalog, so that none is denied which exists (journal/read-leases.md).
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

    /// The keys that start with a prefix, without it. Those that are in doubt are as the catalog has them.
    pub async fn bindings(&self, prefix: &str) -> Result<Vec<(String, Binding)>> {
        if !self.cache.lock().is_valid_for(|key| key.starts_with(prefix), self.now()) {
            Box::pin(self.refresh()).await?;
        }
        // A list of names is only ever shown, while values are acted on.
        let cache = self.undoubted(|key| key.starts_with(prefix) && key.starts_with(record::VALUES)).await?;
        let bindings = cache.bindings.iter();
        Ok(bindings
            .filter_map(|(key, binding)| Some((key.strip_prefix(prefix)?.to_owned(), binding.clone())))
            .collect())
    }

    /// All names at one revision, with every change that was acknowledged before the call, and every change that any
    /// node has shown to those that are wanted. The others may be in doubt.
    pub async fn consistent(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Consistent> {
        self.cache.lock().last_reader = Some(Instant::now());
        match self.cached(&is_wanted) {
            Some(names) => Ok(names),
            None => Ok(Box::pin(self.fresh(is_wanted)).await?.1),
        }
    }

    /// The same, if the cache will do.
    pub fn cached(&self, is_wanted: impl Fn(&str) -> bool) -> Option<Consistent> {
        let cache = self.cache.lock();
        let is_doubted = |known| cache.doubts(known) && known.proposal.keys().any(&is_wanted);
        let will_do = cache.is_valid_for(|key| is_wanted(key) || cache.may_miss_notice(), self.now())
            && !cache.has_gap
            && !cache.view.state.proposals.values().any(is_doubted);
        will_do.then(|| {
            let names = cache.changing().filter(|(key, _)| key.starts_with(record::NAMES));
            cache.consistent(&cache.bindings, names.map(|(key, has_value)| (key.to_owned(), has_value)).collect())
        })
    }

    /// The same with every change that was made before the call, and the view that they are from.
    pub async fn fresh(&self, is_wanted: impl Fn(&str) -> bool) -> Result<(View, Consistent)> {
        self.refresh().await?;
        let cache = self.undoubted(is_wanted).await?;
        Ok((cache.view.clone(), cache.consistent(&cache.view.state.bindings, vec![])))
    }

    /// The cache, once no proposal for a key that is wanted is in doubt.
    async fn undoubted(&self, is_wanted: impl Fn(&str) -> bool) -> Result<MutexGuard<'_, Cache>> {
        loop {
            let (key, known) = {
                let cache = self.cache.lock();
                let mut proposals = cache.view.state.proposals.iter();
                let doubted = proposals.find(|(_, known)| cache.doubts(known) && known.proposal.keys().any(&is_wanted));
                let Some((key, known)) = doubted.map(|(key, known)| (key.clone(), known.clone())) else {
                    return Ok(cache);
                };
                (key, known)
            };
            let name = key.strip_prefix(record::NAMES).or(key.strip_prefix(record::VALUES)).unwrap_or(&key);
            let waits =
                |cause| Error::Unreachable(format!("\"{name}\" was being changed when nodes were lost: {cause}"));
            let settling = async {
                tokio::select! {
                    biased;
                    () = self.find_witness_since(known.stamp) => Ok(()),
                    enacted = self.enact(&key, known.clone()) => {
                        enacted.map_err(waits)?;
                        self.refresh().await.map(drop)
                    }
                }
            };
            Box::pin(settling).await?;
        }
    }

    /// Returns if another node has watched the catalog since before this revision, which ends this one's doubts of it.
    async fn find_witness_since(&self, revision: Revision) {
        let watched_from = self.cache.lock().watched_from;
        if let Some(audience) = self.audience.upgrade()
            && audience.vouches_for(&self.view(), revision).await
        {
            let mut cache = self.cache.lock();
            if cache.watched_from <= watched_from {
                cache.watched_from = cache.watched_from.min(revision - 1);
            }
            return;
        }
        std::future::pending().await
    }

    pub async fn keep_lease(self: Arc<Self>) {
        // A node that has just started looks more often at first whether the controller has let it in.
        let mut eager = RETRY_AFTER.max(polling_interval(self.context.settings.founders));
        loop {
            let began = Instant::now();
            let renewed =
                self.renew(false).await.inspect_err(|error| tracing::warn!(%error, "the lease was not renewed"));
            if renewed.is_err() {
                self.backend.doubt();
            }
            let expected = self.route.lock().next_heartbeat.filter(|_| renewed.is_ok());
            let is_waiting = renewed.is_ok_and(|view| !view.is_up());
            eager = if is_waiting { HEARTBEAT.min(eager + eager / 16) } else { HEARTBEAT };
            self.backend.hang_up();
            let next = expected.filter(|_| eager == HEARTBEAT).unwrap_or(began + eager);
            let _ = timeout_at(next, self.hurried.notified()).await;
        }
    }

    /// Makes the view at least as new as this call. Callers that wait together share one heartbeat.
    pub async fn refresh(&self) -> Result<View> {
        self.renew(true).boxed().await
    }

    async fn renew(&self, is_urgent: bool) -> Result<View> {
        let begun_before = self.heartbeats_begun.load(Ordering::SeqCst);
        self.with_catalog(async {
            let (succeeded, tenure) = &mut *self.renewing.lock().await;
            if *succeeded <= begun_before {
                let number = self.heartbeats_begun.fetch_add(1, Ordering::SeqCst) + 1;
                self.heartbeat(number, tenure, is_urgent).await?;
                *succeeded = number;
            }
            Ok(self.view())
        })
        .await
    }

    /// The superseded manifests that something on this node holds.
    pub fn superseded_pins(&self) -> Vec<Arc<Pin>> {
        let state = self.view().state;
        state.superseded.iter().filter_map(|(.., superseded)| self.pins.find(&superseded.manifest)).collect()
    }

    async fn heartbeat(&self, number: u64, tenure: &mut Tenure, is_urgent: bool) -> Result<()> {
        let began = self.now();
        let Settings { incarnation, folder_lock, authority, .. } = self.context.settings;
        let old = self.view();
        let superseded = old.state.superseded.iter().map(|(_, _, superseded)| superseded.manifest);
        let fitness = self.cache.lock().fitness;
        let heartbeat = Heartbeat {
            label: self.context.settings.label.clone(),
            zone: self.context.settings.zone.clone(),
            joining: old.me.is_none() && !self.is_struck_off(&old),
            votes: self.votes_here(),
            fitness,
            busy_for: (self.context.settings.busy_for)(),
            seen: old.revision,
            pinned: superseded.filter(|manifest| self.pins.is_pinned(manifest)).collect(),
            writes: self.running_writes.lock().clone().into_iter().collect(),
            standing: *self.context.standing.lock(),
            process: Some(Process { incarnation, folder_lock, authority }),
            number,
        };
        self.cache.lock().is_waived |= fitness != Fitness::Fit;
        let may_be_forgotten = || self.cache.lock().remembered_until(self.now()).is_none();
        // A state that lacks what a notice has told of is checked again, even if it is the same.
        let is_checked = !may_be_forgotten() && old.state.audit.changes() >= self.highest_seen().changes;
        let viewing = Viewing::State { is_urgent, known: old.state.digest.filter(|_| is_checked) };
        let (outcome, digest) = self.send_heartbeat(tenure, &heartbeat, viewing).await?;
        let (with_state, with_map) =
            (digest.is_some(), may_be_forgotten() || outcome.stamp(record::MAP) != old.map_stamp);
        let mut view = View { revision: outcome.revision, map_stamp: outcome.stamp(record::MAP), ..old };
        if with_state {
            view.state = Arc::new(State { digest, ..State::read(&outcome, &self.pins)? });
        }
        if with_map && let Some(map) = outcome.get(record::MAP)? {
            view.map = Arc::new(map);
            view.me = view.map.find(&self.context.settings.address);
            self.backend.follow(&view.map);
        }
        let has_proposals = !view.state.proposals.is_empty();
        self.adopt(view, began, &outcome)?;
        self.cache.lock().is_waived = fitness != Fitness::Fit;
        self.renewed.notify_waiters();
        if has_proposals {
            self.proposed.notify_one();
        }
        if with_state || with_map {
            self.reloaded.notify_one();
            self.changed.notify_one();
        }
        Ok(())
    }

    fn adopt(&self, view: View, began: Moment, outcome: &Outcome) -> Result<()> {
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
        cache.notices.retain(|_, noticed| noticed.revision > view.revision && noticed.at >= began.instant);
        cache.warnings.retain(|warning| warning.stamp > view.revision && warning.at >= began.instant);
        if cache.remembered_until(self.now()).is_none() {
            cache.watched_from = view.revision;
            cache.sightings = Sightings::default();
        }
        cache.sightings.note(view.revision);
        cache.renewed = Some(began);
        if view.me.is_some() {
            self.context.standing.lock().member = view.me;
        }
        cache.view = view;
        cache.apply_notices();
        Ok(())
    }

    /// Gives nothing unless they can be confirmed in the name of whoever holds this node's lease.
    pub fn take_notices(&self, notices: Vec<Notice>) -> Result<Option<Confirmation>> {
        // A change to a value may have to end sessions that ask nothing.
        let are_names = notices.iter().flat_map(|it| &it.proposed).all(|(key, _)| key.starts_with(record::NAMES));
        let last_warning = notices.iter().filter(|it| !it.proposed.is_empty()).map(|it| it.revision).max();
        notices.into_iter().try_for_each(|notice| self.take_notice(notice))?;
        let mut cache = self.cache.lock();
        let stands_by = are_names && cache.last_reader.is_none_or(|at| at.elapsed() > BYSTANDER_AFTER);
        cache.stood_by = cache.stood_by.max(last_warning.filter(|_| stands_by).unwrap_or(0));
        Ok(cache.is_recent(self.now()).then_some(if stands_by {
            Confirmation::Bystander
        } else {
            Confirmation::Reader
        }))
    }

    fn take_notice(
        &self,
        Notice { revision, keys, names_digest, proposed, progress, secured, map_stamp }: Notice,
    ) -> Result<()> {
        if map_stamp > self.cache.lock().view.map_stamp {
            self.hurried.notify_one();
        }
        self.note_seen(&progress);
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
        if !proposed.is_empty()
            && revision > cache.view.revision
            && cache.warnings.iter().all(|it| it.stamp != revision)
        {
            cache.warnings.push(Warning { stamp: revision, proposed, at: Instant::now() });
        }
        Ok(())
    }
}
