//! The read lease: how a node answers from its cache, and how a writer knows that none answers the old way.
//!
//! A node sends a heartbeat by writing to the catalog and bringing its view up to date. If the map then has it as up,
//! it may trust that view for the length of a lease, counted on its own clock from before it sent the heartbeat.
//! So it does not matter who carries that, or for how long (`delegate`).
//!
//! Meanwhile writers tell it of their changes (`notice`). Clocks need not agree; they must only run at about the same
//! rate (`clock`).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::cache::{Cache, Consistent, ControllerSeen, Noticed, Warning};
use super::clock::{Moment, Sightings};
use super::delegate::Delegate;
use super::errand::Route;
use super::notice::{Audience, Confirmation, Notice, Telling};
use super::record::{Fitness, Heartbeat, Process, Revision};
use super::snapshot::{Pin, Pins};
use super::tenure::Tenure;
use super::trust::{Trust, Viewing};
use super::view::{Binding, Bindings, State, View};
use super::{Catalog, Outcome, Read, Transaction, catalog_is_unreachable, record};
use crate::context::{Context, RETRY_AFTER, Settings};
use crate::placement::{HEARTBEAT, polling_interval};
use crate::{Error, Result};

/// A node that has had no reader for so long is a bystander.
const BYSTANDER_AFTER: Duration = Duration::from_secs(120);
/// Keeps a heartbeat to a few kilobytes, however many names change beside an open transaction.
pub(crate) const PINS_LISTED_MAX: usize = 64;

/// This node's way to the catalog: transactions, and a cached view that the lease lets it trust.
pub(crate) struct CatalogClient {
    pub context: Arc<Context>,
    pub backend: Arc<dyn Catalog>,
    /// The manifests that this node's readers hold. Its heartbeats report them.
    pub pins: Pins,
    pub epitaphs: Mutex<super::epitaphs::Epitaphs>,
    /// The keys of the writes that this node coordinates, with their progress. Its heartbeats report them too.
    pub running_writes: Mutex<BTreeMap<String, f32>>,
    /// Keeps a permit when names or the map may have changed. For the engine.
    pub changed: Notify,
    /// Counts those times.
    pub changes_heard: std::sync::atomic::AtomicU64,
    /// Keeps a permit when a heartbeat has brought a new state, map or epoch. For repair.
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
    /// See [`Heartbeat::logged`].
    logged: AtomicU64,
    /// Held during a heartbeat. The number of the last one that succeeded.
    renewing: tokio::sync::Mutex<(u64, Tenure)>,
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
            epitaphs: Mutex::default(),
            running_writes: Mutex::default(),
            changed: Notify::new(),
            changes_heard: 0.into(),
            reloaded: Notify::new(),
            proposed: Notify::new(),
            audience,
            trust: Trust::default(),
            swaps_begun: AtomicU64::default(),
            cache: Mutex::default(),
            hurried: Notify::new(),
            heartbeats_begun: AtomicU64::default(),
            logged: AtomicU64::default(),
            renewing: tokio::sync::Mutex::default(),
        })
    }

    /// Runs a transaction, or gives up after the `unreachable_timeout`.
    pub async fn transact(&self, transaction: &Transaction) -> Result<Outcome> {
        self.with_catalog(self.ask(transaction)).await
    }

    /// The same for one that must not reach a catalog which has had time to forget.
    pub async fn transact_by(&self, deadline: Instant, transaction: Transaction) -> Result<Outcome> {
        let perishable = Transaction { is_perishable: true, ..transaction };
        timeout_at(deadline, self.transact(&perishable)).await.map_err(|_| catalog_is_unreachable())?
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

    /// Tells whether this node's voter, if it has one, has all that the view has. The next heartbeat then says so.
    pub async fn check_own_log(&self) -> bool {
        let revision = self.view().revision;
        let has_a_seat = self.backend.voting().is_some_and(|voting| voting.has_a_seat);
        let has_all = !has_a_seat || self.backend.has_caught_up(&self.context.settings.address).await;
        if has_all {
            self.logged.store(revision, Ordering::SeqCst);
        }
        has_all
    }

    pub async fn keep_checking_own_log(self: Arc<Self>) {
        loop {
            let renewed = self.renewed.notified();
            self.check_own_log().await;
            if self.backend.voting().is_some_and(|voting| voting.has_a_seat) {
                sleep(RETRY_AFTER).await;
            }
            renewed.await;
        }
    }

    /// The latest view, which may be stale.
    pub fn view(&self) -> View {
        self.cache.lock().view.clone()
    }

    /// Those of the view, and of the notices since.
    pub fn bindings_as_heard(&self) -> Arc<Bindings> {
        self.cache.lock().bindings.clone()
    }

    fn note_change(&self) {
        self.changes_heard.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        self.changed.notify_one();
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

    /// Has the view prove nothing about files until a later heartbeat has come back.
    pub(super) fn note_refusal(&self) {
        self.cache.lock().refused = Some(Instant::now());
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

    /// The [`record::EPOCH`] of the view.
    pub fn viewed_epoch(&self) -> u64 {
        self.cache.lock().view.epoch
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
        let held = Vec::from_iter(old.state.superseded.iter().filter(|(.., it)| self.pins.is_pinned(&it.manifest)));
        let (unlisted, listed) = held.split_at(held.len().saturating_sub(PINS_LISTED_MAX));
        let fitness = self.cache.lock().fitness;
        let seat = self.backend.voting().filter(|voting| voting.has_a_seat);
        let heartbeat = Heartbeat {
            label: self.context.settings.label.clone(),
            zone: self.context.settings.zone.clone(),
            joining: old.me.is_none() && !self.is_struck_off(&old),
            votes: seat.is_some_and(|it| it.votes_here),
            has_an_empty_seat: seat.is_some_and(|it| !it.votes_here),
            logged: seat.map(|_| self.logged.load(Ordering::SeqCst)),
            fitness,
            served: self.context.pace.served(),
            seen: old.revision,
            pinned: listed.iter().map(|(.., superseded)| superseded.manifest).collect(),
            pinned_between: unlisted.first().zip(unlisted.last()).map(|((first, ..), (last, ..))| (*first, *last)),
            writes: self.running_writes.lock().clone().into_iter().collect(),
            standing: *self.context.standing.lock(),
            process: Some(Process { incarnation, folder_lock, authority }),
            number,
            recoveries: self.cache.lock().recoveries,
        };
        self.cache.lock().is_waived |= fitness != Fitness::Fit;
        let may_be_forgotten = || self.cache.lock().remembered_until(self.now()).is_none();
        // A state that lacks what a notice has told of is checked again, even if it is the same.
        let is_checked = !may_be_forgotten() && old.state.audit.changes() >= self.highest_seen().changes;
        let viewing = Viewing::State { is_urgent, known: old.state.digest.filter(|_| is_checked) };
        let (outcome, digest) = self.send_heartbeat(tenure, &heartbeat, viewing).await?;
        let (with_state, with_map) =
            (digest.is_some(), may_be_forgotten() || outcome.stamp(record::MAP) != old.map_stamp);
        let epoch = outcome.get(record::EPOCH)?.unwrap_or(0);
        let is_recovered = epoch != old.epoch;
        let mut view = View { revision: outcome.revision, epoch, map_stamp: outcome.stamp(record::MAP), ..old };
        if with_state {
            view.state = Arc::new(State { digest, ..State::read(&outcome, &self.pins)? });
            view.state.superseded.iter().flat_map(|(.., it)| &it.epitaph).for_each(|it| self.epitaphs.lock().note(it));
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
        if with_state || with_map || is_recovered {
            self.reloaded.notify_one();
            self.note_change();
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
        // Another process may have held this address's lease meanwhile, and have confirmed a warning as a bystander.
        if !cache.is_recent(self.now()) {
            cache.stood_by = cache.stood_by.max(view.revision);
        }
        cache.sightings.note(view.revision);
        cache.renewed = Some(began);
        cache.recoveries = outcome.recoveries();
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
            self.note_change();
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
