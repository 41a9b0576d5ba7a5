//! One write, from its beginning to its commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::change::{Promise, Swap, Unnamed};
use super::committer::{Committer, SWAPS_MAX, check_size, contended, step, unknown};
use crate::catalog::notice::{Notice, names_digest};
use crate::catalog::record::{INTERRUPTED, Revision, WriteRecord, WriteState};
use crate::catalog::snapshot::Manifest;
use crate::catalog::{Outcome, Read, Transaction, record};
use crate::context::UNREACHABLE_TIMEOUT;
use crate::placement::COPIES;
use crate::replication::copies::PASSED_OVER;
use crate::timeout::Timeout;
use crate::{Change, Decision, Draft, Error, Names, NodeId, Result, Segment, Snapshot, Staged, WriteId};

const REASON_CHARS_MAX: usize = 1000;
/// How long the caller is kept for tidying that the controller would otherwise do.
const TIDY_FOR: Duration = Duration::from_secs(2);
/// More could not be proposed either.
const DECLARED_BYTES_MAX: usize = 256 << 10;
/// Longer than it takes to give a silent one up.
const HOLDERS_AWAITED_FOR: Duration = Duration::from_secs(2);
/// No transaction is sent again for being overdue any sooner.
const COPIED_AFTER: Duration = Duration::from_millis(100);

/// A running write. If it is dropped, the node's heartbeats stop naming it and the controller fails it.
pub struct Write {
    committer: Arc<Committer>,
    key: String,
    id: WriteId,
    record: WriteRecord,
    /// That of the record, when it was last seen running.
    stamp: Revision,
    pub(crate) timeout: Timeout,
    /// Whether the catalog has not answered its last swap, which may then still be on its way.
    is_swap_unanswered: bool,
    /// Whether a copy of the transaction that made its record may still be on its way.
    may_begin_again: bool,
    /// To find them anew in each attempt would leave others the time to defeat every swap.
    slow_holders: Mutex<BTreeSet<NodeId>>,
    /// See [`Write::keep_for_a_reader`].
    unnamed: Vec<Unnamed>,
}

/// The last swap that was sent.
#[derive(Default)]
pub(super) struct Sent {
    pub keys: Vec<String>,
    promise: Promise,
}

impl Write {
    /// What segments are staged under.
    pub fn id(&self) -> WriteId {
        self.id
    }

    /// From 0 to 1. Other nodes learn it with this one's next heartbeat.
    pub fn set_progress(&self, progress: f32) {
        self.committer.catalog.running_writes.lock().insert(self.key.clone(), progress);
    }

    /// Whether this node has learnt that the controller gave the write up, so that its segments are garbage. No I/O.
    pub fn is_lost(&self) -> bool {
        let view = self.committer.catalog.view();
        let is_running = view.state.writes.get(&self.key).is_some_and(|it| it.record.state == WriteState::Running);
        view.revision >= self.id.0 && !is_running
    }

    /// Has the cluster's health count the copies of these segments, which are in use though no name lists them.
    pub fn set_in_use(&self, segments: BTreeSet<Segment>) {
        self.committer.replicator.in_use.lock().insert(self.id, segments);
    }

    /// A manifest that no name need stand for. The commit records it as superseded from the start, so all that it reaches stays
    /// for as long as it is held. That must have been staged under this write, or be reached by one of `sources`.
    pub async fn keep_for_a_reader(
        &mut self,
        segments: Vec<Segment>,
        trees: Vec<Draft>,
        sources: Vec<Snapshot>,
    ) -> Result<Snapshot> {
        let manifest =
            Manifest { body: Bytes::new(), segments: segments.clone(), trees: trees.iter().map(Draft::tree).collect() };
        let staging = self.committer.stage_manifest(self.id, manifest);
        let manifest = UNREACHABLE_TIMEOUT.scope(self.timeout.get(), Box::pin(staging)).await?;
        self.unnamed.push(Unnamed { manifest: manifest.id(), segments, trees, sources });
        Ok(manifest)
    }

    /// Commits just those manifests.
    pub async fn commit_for_readers(self) -> Result<()> {
        let name = &self.record.name.clone();
        self.commit(vec![], |_| async { Ok(Decision::of(name, Change::Keep)) }).await
    }

    /// Gives the write up, and lists it as failed for this reason.
    pub async fn fail(self, reason: &str) {
        self.tidy(&self.fence(reason)).await;
    }

    /// Gives the write up as if this node had died, for another to find among the interrupted ones.
    pub async fn abandon(self) {
        let reason = format!("{INTERRUPTED}, node {}", self.record.coordinator);
        self.fail(&reason).await;
    }

    /// Gives the write up, leaving no failure for anyone to read.
    pub async fn discard(self) {
        self.tidy(&Transaction::default().set(&self.key, None)).await;
    }

    /// The same, but tells whether it is sure to be gone, and never to have been listed as interrupted.
    pub async fn discard_unseen(self) -> bool {
        let is_running =
            matches!(timeout(TIDY_FOR, self.committer.catalog.refresh()).await, Ok(Ok(_))) && !self.is_lost();
        self.tidy(&Transaction::default().set(&self.key, None)).await && is_running
    }

    /// Changes some names, all at once. `decide` sees the names as they are now, and is called again if another write
    /// to one of those that it changes comes between.
    pub async fn commit<Deciding: Future<Output = Result<Decision>> + Send>(
        self,
        staged: Vec<Staged>,
        decide: impl Fn(Names) -> Deciding + Send + Sync,
    ) -> Result<()> {
        self.commit_unless(staged, decide, &|| Ok(())).await
    }

    /// The same, with a last chance to `refuse` just before each swap. Until then the commit may be dropped, and takes no effect.
    pub async fn commit_unless<Deciding: Future<Output = Result<Decision>> + Send>(
        mut self,
        staged: Vec<Staged>,
        decide: impl Fn(Names) -> Deciding + Send + Sync,
        refuse: &(dyn Fn() -> Result<()> + Sync),
    ) -> Result<()> {
        let mut swapped = Sent::default();
        let decide = |names| decide(names).boxed();
        let published = UNREACHABLE_TIMEOUT
            .scope(self.timeout.get(), Box::pin(self.publish(staged, &decide, refuse, &mut swapped)))
            .await;
        self.conclude(published, swapped).await
    }

    /// Finds out what has become of the write, and returns once that can be told to its client.
    pub(super) async fn conclude(self, published: Result<Outcome>, swapped: Sent) -> Result<()> {
        let outcome = match published {
            Ok(outcome) => outcome,
            Err(error) if swapped.keys.is_empty() => {
                self.fail(&error.to_string()).await;
                return Err(error);
            }
            Err(error) => {
                let reason =
                    if self.is_swap_unanswered { format!("{INTERRUPTED}: {error}") } else { error.to_string() };
                let outcome = self.committer.catalog.transact(&self.fence(&reason)).await.map_err(unknown)?;
                match self.record_in(&outcome).map_err(unknown)?.state {
                    WriteState::Committed => outcome,
                    WriteState::Proposed => return Err(unknown(error)),
                    // The swap is sure to lose only once the catalog cannot forget the failure.
                    _ if self.is_swap_unanswered => {
                        let margin =
                            UNREACHABLE_TIMEOUT.scope(self.timeout.get(), self.committer.catalog.await_margin());
                        return Err(Box::pin(margin).await.map_or_else(unknown, |()| error));
                    }
                    _ => return Err(error),
                }
            }
        };
        step("commit::swapped");
        self.committer.catalog.announce(&swapped.keys, &outcome).await;
        step("commit::announced");
        // The segments survive two more losses from now on, and so should the catalog that names them.
        if timeout(self.timeout.get(), self.committer.catalog.at_strength()).await.is_err() {
            tracing::warn!(name = self.record.name, "a write is acknowledged while the catalog lacks voters");
        }
        let margin = UNREACHABLE_TIMEOUT.scope(self.timeout.get(), self.committer.catalog.await_margin()).await;
        let committed = Transaction::default().expect(&self.key, outcome.stamp(&self.key));
        self.tidy(&committed.set(&self.key, None)).await;
        margin.map_err(unknown)?;
        // Last of all, since a node that held a copy may be the very one that all this has waited for.
        let secure = || self.committer.replicator.secure_at_once(|| self.due(&swapped.promise)).boxed();
        let secured = Box::pin(self.despite_slow_holders(&swapped.promise, &secure, || ()));
        UNREACHABLE_TIMEOUT.scope(self.timeout.get(), secured).await.map_err(unknown)
    }

    /// Returns a transaction that found the write committed.
    async fn publish<'a>(
        &mut self,
        staged: Vec<Staged>,
        decide: &(dyn Fn(Names) -> BoxFuture<'a, Result<Decision>> + Send + Sync),
        refuse: &(dyn Fn() -> Result<()> + Sync),
        swapped: &mut Sent,
    ) -> Result<Outcome> {
        let committer = &*self.committer.clone();
        let mut secured: BTreeSet<_> = staged.iter().map(Staged::segment).collect();
        step("commit::staged");
        committer.replicator.secure(&Vec::from_iter(secured.iter().copied())).await?;
        step("commit::secured");
        // Those before it may all be waiting for voters, and then they had better wait side by side.
        let mut turn = timeout(self.timeout.get(), committer.turn(&self.record.name).lock()).await.ok();
        for swaps in 0..SWAPS_MAX {
            let (view, names) = committer.manifests.fresh_names(|_| true).await?;
            let decision = decide(names.clone()).await?;
            let staged: BTreeSet<_> = staged.iter().chain(&decision.staged).map(Staged::segment).collect();
            let is_empty =
                decision.changes.is_empty() && decision.values.is_empty() && decision.removed_values.is_empty();
            if is_empty || staged.iter().any(|segment| segment.write() != self.id) {
                return Err(Error::Invalid("a commit changes something, and takes only what was staged for it".into()));
            }
            let values = decision.values.keys().chain(&decision.removed_values);
            let values = Vec::from_iter(values.map(|key| format!("{}{key}", record::VALUES)));
            let keys = decision.changes.keys().map(|name| record::name_key(name)).chain(values.clone()).collect();
            let changed = decision.changes.iter().filter(|(_, change)| !matches!(change, Change::Keep));
            self.declare(changed.map(|(name, _)| record::name_key(name)).chain(values.clone()).collect()).await?;
            let bindings = view.state.bindings.iter().map(|(key, binding)| (key, &binding.value));
            let names_digest = decision.keeps_all.then(|| names_digest(bindings));
            let mut transaction = Transaction { names_digest, ..self.leave_running(WriteState::Committed) };
            for key in decision.relied_on.iter().map(|key| format!("{}{key}", record::VALUES)) {
                transaction = transaction.expect(&key, view.state.bindings.get(&key).map_or(0, |value| value.stamp));
            }
            for key in BTreeSet::from_iter(values[decision.values.len()..].iter().map(|key| record::removal_key(key))) {
                transaction = transaction.set(&key, Some(Bytes::new()));
            }
            let mut new_values = decision.values.into_values();
            for key in &values {
                let value = new_values.next();
                check_size(key, value.as_deref().unwrap_or_default())?;
                let old = view.state.bindings.get(key);
                transaction = transaction.expect(key, old.map_or(0, |old| old.stamp));
                transaction = transaction.bind(key, old.map(|old| &old.value), value);
            }
            let mut swap = Swap {
                committer,
                write: self.id,
                view: &view,
                names: &names,
                staged,
                promises_only_new: decision.promises_only_new,
                epitaphs: decision.epitaphs,
                promise: Promise::default(),
                transaction,
            };
            for (name, change) in decision.changes {
                check_size(&name, &[])?;
                swap = swap.add(&name, change).await?;
            }
            swap = Box::pin(swap.add_unnamed(&self.unnamed)).await?;
            // What it borrows or pins too, for repair may take hours to get to that.
            let secure = || self.secure_rest(&swap.promise, &secured).boxed();
            let rest = Box::pin(self.despite_slow_holders(&swap.promise, &secure, || turn = None)).await?;
            secured.extend(rest);
            step("commit::manifest");
            // At the last moment, so that voters that were lost earlier make a refusal, and no proposal that must wait.
            committer.catalog.await_margin().await?;
            refuse()?;
            *swapped = Sent { keys, promise: swap.promise };
            if let Some(outcome) = self.swap(swap.transaction, swaps).await? {
                return Ok(outcome);
            }
        }
        Err(contended(&self.record.name))
    }

    /// Has the record list these keys, unless the write runs no more.
    async fn declare(&mut self, keys: BTreeSet<String>) -> Result<()> {
        if keys.iter().map(String::len).sum::<usize>() > DECLARED_BYTES_MAX {
            return Err(Error::TooLarge(format!("the catalog cannot change {} names at once", keys.len())));
        }
        // An earlier swap expects the stamp that this replaces, so its keys need not stay.
        while !keys.is_subset(&self.record.keys().collect()) {
            let record = WriteRecord { other_keys: Vec::from_iter(keys.iter().cloned()), ..self.record.clone() };
            let declare = Transaction::default().expect(&self.key, self.stamp).put(&self.key, &record);
            let outcome = self.committer.catalog.transact(&declare.read(Read::Key, &self.key)).await?;
            if self.follow(&outcome)? != WriteState::Running {
                break;
            }
        }
        Ok(())
    }

    /// Gives a transaction that found the write committed, or nothing if it has lost to another, as so many swaps did before.
    pub(super) async fn swap(&mut self, swap: Transaction, swaps_lost: u32) -> Result<Option<Outcome>> {
        let outcome = self.committer.catalog.swap(swap, self.leave_running(WriteState::Proposed)).await;
        self.is_swap_unanswered = matches!(outcome, Err(Error::Unreachable(_)));
        let outcome = outcome?;
        match self.follow(&outcome)? {
            WriteState::Committed => Ok(Some(outcome)),
            WriteState::Failed(reason) => Err(Error::Aborted(reason)),
            WriteState::Proposed => Err(Error::Unreachable("the catalog has gone back in time".into())),
            // Writers that keep colliding fall out of step.
            WriteState::Running => {
                sleep(Duration::from_millis(outcome.revision % (5 * u64::from(swaps_lost) + 1))).await;
                Ok(None)
            }
        }
    }

    /// The write's state. If it still runs, its next transaction expects the record as it was found.
    fn follow(&mut self, outcome: &Outcome) -> Result<WriteState> {
        let record = self.record_in(outcome)?;
        if record.state == WriteState::Running {
            self.stamp = outcome.stamp(&self.key);
            self.record = record.clone();
        }
        Ok(record.state)
    }

    /// The segments that must be found to have their copies: the new ones, and the old ones that their holders do not vouch for.
    async fn due(&self, promise: &Promise) -> Result<Vec<Segment>> {
        let view = self.committer.catalog.view().without_names();
        let unvouched = self.committer.trees.unvouched(&view, promise.old.clone()).await;
        unvouched.unread.map_or_else(|| Ok(promise.new.union(&unvouched.segments).copied().collect()), Err)
    }

    /// Sees to the copies of those that are due and not yet `secured`, and gives them.
    async fn secure_rest(&self, promise: &Promise, secured: &BTreeSet<Segment>) -> Result<Vec<Segment>> {
        let mut rest = self.due(promise).await?;
        rest.retain(|segment| !secured.contains(segment));
        self.committer.replicator.secure(&rest).await.map(|_| rest)
    }

    /// A holder that has restarted reads its old files before they count, which has no bound. So once that has taken a while, a
    /// second attempt has other nodes take its copies, and whichever has found all first will do.
    async fn despite_slow_holders<'a, T>(
        &self,
        promise: &Promise,
        secure: &(dyn Fn() -> BoxFuture<'a, Result<T>> + Sync),
        on_delay: impl FnOnce(),
    ) -> Result<T> {
        let without_them = async {
            let mut slow = self.slow_holders.lock().clone();
            if slow.is_empty() {
                sleep(HOLDERS_AWAITED_FOR).await;
                on_delay();
                let view = self.committer.catalog.view().without_names();
                slow = self.committer.trees.slow_holders(&view, promise.old.clone(), HOLDERS_AWAITED_FOR).await;
                self.slow_holders.lock().clone_from(&slow);
            }
            let view = self.committer.catalog.view().without_names();
            let others = Vec::from_iter(view.map.up().filter(|node| !slow.contains(node)));
            // Once all have restarted, each copy would wait for the same reads.
            if slow.is_empty() || slow.len() >= COPIES || others.len() < view.map.copies() {
                return None;
            }
            PASSED_OVER.scope(slow, secure()).await.ok()
        };
        tokio::select! {
            biased;
            secured = secure() => secured,
            Some(secured) = without_them, if !promise.old.is_empty() => Ok(secured),
        }
    }

    pub(super) fn leave_running(&self, state: WriteState) -> Transaction {
        let leave = Transaction::default().expect(&self.key, self.stamp);
        let leave = leave.put(&self.key, &WriteRecord { state, other_keys: Vec::new(), ..self.record.clone() });
        Notice::prepare(leave.read(Read::Key, &self.key))
    }

    fn fence(&self, reason: &str) -> Transaction {
        self.leave_running(WriteState::Failed(reason.chars().take(REASON_CHARS_MAX).collect()))
    }

    fn record_in(&self, outcome: &Outcome) -> Result<WriteRecord> {
        let is_ours = outcome.found.get(&self.key).is_some_and(|stored| stored.created == self.id.0);
        let record: Option<WriteRecord> = outcome.get(&self.key)?.filter(|_| is_ours);
        let forgotten = || Error::Aborted(format!("{INTERRUPTED} for so long that the catalog forgot it"));
        record.ok_or_else(forgotten)
    }

    /// Makes the record. A copy of that transaction which arrives once the record is removed would make it again, to be listed as
    /// failed. So it expects the stamp of a [`record::removal_key`], which [`Write::tidy`] changes.
    pub(crate) fn beginning(&self, removal_stamp: Revision) -> Transaction {
        let absent = Transaction::default().expect(&self.key, 0).expect(&record::removal_key(&self.key), removal_stamp);
        absent.put(&self.key, &self.record)
    }

    /// Sends that until it has guessed the stamp.
    async fn make_record(&mut self) -> Result<Outcome> {
        let (key, removal, stamps) = (&self.key, record::removal_key(&self.key), &self.committer.removal_stamps);
        for _ in 0..SWAPS_MAX {
            let known = stamps.lock().get(&removal).copied().unwrap_or(0);
            let begin = self.beginning(known);
            let begin = begin.read(Read::Stamp, key).read(Read::Stamp, &removal).read(Read::Stamp, record::MAP);
            let sent = Instant::now();
            let outcome = self.committer.catalog.transact(&begin).await?;
            stamps.lock().insert(removal.clone(), outcome.stamp(&removal));
            if outcome.found.contains_key(key) || outcome.stamp(&removal) == known {
                self.may_begin_again = sent.elapsed() >= COPIED_AFTER;
                return Ok(outcome);
            }
        }
        Err(contended(&self.record.name))
    }

    /// Tells whether the catalog has answered.
    async fn tidy(&self, transaction: &Transaction) -> bool {
        let transaction = &match self.may_begin_again {
            true => transaction.clone().set(&record::removal_key(&self.key), Some(Bytes::new())),
            false => transaction.clone(),
        };
        let is_answered = matches!(timeout(TIDY_FOR, self.committer.catalog.transact(transaction)).await, Ok(Ok(_)));
        if !is_answered {
            tracing::warn!(name = self.record.name, "the record of a write is left to the controller");
        }
        is_answered
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        self.committer.catalog.running_writes.lock().remove(&self.key);
        self.committer.replicator.in_use.lock().remove(&self.id);
    }
}

impl Committer {
    pub async fn begin(self: &Arc<Self>, name: &str, note: Bytes) -> Result<Write> {
        self.register(name, note, Vec::new()).await
    }

    pub(super) async fn register(self: &Arc<Self>, name: &str, note: Bytes, other_keys: Vec<String>) -> Result<Write> {
        check_size(name, &note)?;
        let number = self.begun.fetch_add(1, Ordering::Relaxed);
        let key = format!("{}{:x}-{number}", record::WRITES, self.context.settings.incarnation);
        let coordinator = self.context.settings.address.clone();
        let record = WriteRecord {
            name: name.into(),
            note,
            coordinator,
            state: WriteState::Running,
            other_keys,
            may_quote_a_row: false,
        };
        // Heartbeats name the write before the catalog knows it, so the controller never takes it for abandoned.
        let timeout = Timeout::new(self.context.unreachable_timeout());
        let mut write = Write {
            committer: self.clone(),
            key,
            id: WriteId(0),
            record,
            stamp: 0,
            timeout,
            is_swap_unanswered: false,
            may_begin_again: false,
            slow_holders: Mutex::default(),
            unnamed: Vec::new(),
        };
        write.set_progress(0.0);
        let outcome = write.make_record().await?;
        write.id = WriteId(outcome.found.get(&write.key).ok_or_else(|| contended(name))?.created);
        write.stamp = write.id.0;
        // Or its first step might wait for a node that has just left.
        if outcome.stamp(record::MAP) > self.catalog.view().map_stamp {
            drop(self.catalog.refresh().await);
        }
        Ok(write)
    }
}
