//! A delegate: the node that calls the catalog for its placement group, so that the voters have few clients.
//!
//! ```text
//! member ── errand ──┐                     one transaction:  if heartbeats/a is as a expects, put a's
//! member ── errand ──┼── delegate ───────                    if heartbeats/b is as b expects, put b's
//! member ── errand ──┘                                       read both back, and what has changed (`mirror`)
//! ```
//!
//! An *errand* that wants the view goes into the next batch, of which one is out at a time. So a slow catalog gets fewer
//! calls, and readers who were warned of one change share one read. Any other errand is passed on as it is.
//!
//! Nobody is elected. A node serves whoever asks it (`errand`), two may serve one group at once, and the voters serve
//! those who have no map yet. That is safe because a delegate decides nothing:
//!
//! 1. A member counts its lease on its own clock, from before it asked. Whatever holds the errand up shortens the lease.
//! 2. It takes only an answer that shows its own process and this very heartbeat's number under its address (`tenure`).
//!    So that answer was read after the member asked, and is no earlier one that the delegate had kept.
//! 3. The view that comes with it is as of the same transaction, and the member checks it itself (`trust`).
//! 4. The heartbeat is the member's own compare-and-swap. One that a paused delegate delivers late loses to any later one. If it
//!    wins, it makes others wait longer, and gives nobody a lease.
//! 5. No delegate confirms a notice for a member.
//!
//! By 1 to 3, a lease that is valid now comes with a view that was read less than a lease ago, and after its heartbeat was
//! written. That is all that `notice` asks of it. See journal/delegates.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::clock::Moment;
use super::mirror::{Depths, Mirror, MirrorDigests, MirrorUpdate, heading};
use super::{Catalog, Outcome, Read, Transaction, catalog_is_unreachable};
use crate::Result;
use crate::context::Context;
use crate::encoding::encode;
use crate::placement::HEARTBEAT;

/// How long a routine heartbeat waits for the others, which were told to come at the same moment.
const GATHER_FOR: Duration = Duration::from_millis(30);
/// Those that come late share the next batch.
const ROUTINE_BATCHES_APART: Duration = Duration::from_millis(250);
const BATCH_MAX: usize = 256;
/// A third of what etcd takes in one request.
const BATCH_BYTES_MAX: usize = 512 << 10;
/// To look for changes costs etcd a pass over the state. Not to costs a second transaction, if there are any.
const CHANGES_EXPECTED_FOR: Duration = Duration::from_secs(5);
/// A delegate that nobody has asked for so long has no members.
const MEMBERS_GONE_AFTER: Duration = HEARTBEAT.saturating_mul(3);

/// Asks for the view, as of the transaction that this goes with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ViewWanted {
    pub has: MirrorDigests,
    /// Whether someone waits for it.
    pub is_urgent: bool,
    /// Whether the last answer was not believed. All is then read whole, from another voter.
    pub is_in_doubt: bool,
}

/// What a member gets of a batch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BatchShare {
    /// Its own reads, and the mirror's heading.
    pub outcome: Outcome,
    pub update: MirrorUpdate,
    /// When the next routine heartbeats are expected.
    pub next_in: Duration,
}

pub(super) struct Delegate {
    context: Arc<Context>,
    backend: Arc<dyn Catalog>,
    /// This node's, in either role.
    pub mirror: Mutex<Mirror>,
    queue: Mutex<Queue>,
    hurried: Notify,
    opened: Instant,
}

#[derive(Default)]
struct Queue {
    waiting: Vec<Waiting>,
    is_served: bool,
    last_routine_batch: Option<Instant>,
    last_member: Option<Instant>,
    /// When a batch last found the state changed.
    last_change: Option<Instant>,
}

struct Waiting {
    transaction: Transaction,
    wanted: ViewWanted,
    reply: oneshot::Sender<Result<BatchShare>>,
}

impl Delegate {
    pub fn new(context: &Arc<Context>, backend: &Arc<dyn Catalog>) -> Arc<Delegate> {
        let (mirror, queue, hurried) = Default::default();
        let (context, backend) = (context.clone(), backend.clone());
        Arc::new(Delegate { context, backend, mirror, queue, hurried, opened: Instant::now() })
    }

    pub fn note_member(&self) {
        self.queue.lock().last_member = Some(Instant::now());
    }

    /// Runs a transaction that reads only single keys, as a part of the next batch.
    pub async fn batch(self: &Arc<Self>, transaction: Transaction, wanted: ViewWanted) -> Result<BatchShare> {
        let (reply, share) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            queue.waiting.retain(|waiting| !waiting.reply.is_closed());
            queue.waiting.push(Waiting { transaction, wanted, reply });
            if !std::mem::replace(&mut queue.is_served, true) {
                self.context.spawn(self.clone().serve_queue());
            } else if wanted.is_urgent {
                self.hurried.notify_waiters();
            }
        }
        let share = self.context.stop.run_until_cancelled(share).await;
        share.and_then(Result::ok).ok_or_else(catalog_is_unreachable)?
    }

    async fn serve_queue(self: Arc<Self>) {
        loop {
            let hurried = self.hurried.notified();
            if let Some(until) = self.gathers_until() {
                let _ = timeout_at(until, hurried).await;
                self.queue.lock().last_routine_batch = Some(Instant::now());
            }
            let Some(mut batch) = self.take_batch() else { return };
            let epoch = batch.iter().filter_map(|waiting| waiting.transaction.epoch).min();
            let is_in_doubt = batch.iter().any(|waiting| waiting.wanted.is_in_doubt);
            let parts = batch.iter().map(|waiting| waiting.transaction.clone()).collect();
            let read = tokio::select! {
                biased;
                read = self.send(parts, epoch, is_in_doubt) => read,
                () = self.recovery_beyond(epoch) => continue,
                _ = join_all(batch.iter_mut().map(|waiting| waiting.reply.closed())) => continue,
            };
            for Waiting { transaction, wanted, reply } in batch {
                let share = read.as_ref().map(|(all, mirror)| self.share(all, mirror, &transaction, wanted));
                drop(reply.send(share.map_err(Clone::clone)));
            }
        }
    }

    /// Returns when this node follows a catalog that will never answer a batch of this epoch.
    async fn recovery_beyond(&self, epoch: Option<u64>) {
        while epoch.is_none_or(|epoch| epoch >= self.backend.epoch()) {
            sleep(HEARTBEAT).await;
        }
    }

    /// Nothing if the next batch is to leave at once.
    fn gathers_until(&self) -> Option<Instant> {
        let (queue, now) = (self.queue.lock(), Instant::now());
        let has_members = queue.last_member.is_some_and(|at| now - at < MEMBERS_GONE_AFTER);
        let is_routine = !queue.waiting.is_empty() && queue.waiting.iter().all(|waiting| !waiting.wanted.is_urgent);
        let earliest = queue.last_routine_batch.map_or(now, |last| last + ROUTINE_BATCHES_APART);
        (has_members && is_routine).then(|| earliest.max(now + GATHER_FOR))
    }

    fn take_batch(&self) -> Option<Vec<Waiting>> {
        // Each takes a change and a read.
        let most = BATCH_MAX.min(self.backend.conditions_max() / 2);
        let mut queue = self.queue.lock();
        queue.waiting.retain(|waiting| !waiting.reply.is_closed());
        let (mut count, mut bytes, mut changed) = (0, 0, BTreeSet::new());
        // etcd refuses a transaction that could change one key twice.
        let fits = |waiting: &mut Waiting| {
            count += 1;
            bytes += encode(&waiting.transaction).len();
            let has_room = count == 1 || (count <= most && bytes <= BATCH_BYTES_MAX);
            has_room && waiting.transaction.changes.iter().all(|(key, _)| changed.insert(key.clone()))
        };
        let batch = Vec::from_iter(queue.waiting.extract_if(.., fits));
        queue.is_served = !batch.is_empty();
        queue.is_served.then_some(batch)
    }

    /// Gives one outcome with the reads of all the parts, and the mirror as of that.
    async fn send(
        &self,
        mut parts: Vec<Transaction>,
        epoch: Option<u64>,
        is_in_doubt: bool,
    ) -> Result<(Outcome, Mirror)> {
        let now = || Moment::now(&self.context.settings);
        let (old, asked) = (self.mirror.lock().clone(), now());
        let own_reads: BTreeSet<Read> = parts.iter_mut().flat_map(|part| std::mem::take(&mut part.reads)).collect();
        parts.retain(|part| !part.changes.is_empty());
        let expects_changes = self.queue.lock().last_change.is_some_and(|at| at.elapsed() < CHANGES_EXPECTED_FOR);
        let mut depths = old.depths(expects_changes, asked);
        if is_in_doubt {
            self.backend.ask_another_voter();
            depths = Depths::WHOLE;
        }
        // Each turn reads deeper, so there are five at most.
        loop {
            let reads = own_reads.iter().cloned().chain(depths.reads(&old)).collect();
            let batch = Transaction { parts: std::mem::take(&mut parts), reads, epoch, ..Transaction::default() };
            let outcome = self.backend.transact(&batch).await?;
            match old.caught_up(&outcome, depths, asked, now()) {
                Ok(mirror) => {
                    if mirror.state_stamp() != old.state_stamp() {
                        self.queue.lock().last_change = Some(Instant::now());
                    }
                    *self.mirror.lock() = mirror.clone();
                    return Ok((outcome, mirror));
                }
                Err(deeper) => depths = deeper,
            }
        }
    }

    fn share(&self, all: &Outcome, mirror: &Mirror, transaction: &Transaction, wanted: ViewWanted) -> BatchShare {
        let mut outcome = heading(all);
        for read in &transaction.reads {
            let (Read::Key(key) | Read::Stamp(key)) = read else { continue };
            if let Some(stored) = all.found.get(key) {
                outcome.found.entry(key.clone()).or_insert_with(|| stored.clone());
            }
        }
        let past = Duration::from_millis((self.opened.elapsed().as_millis() % HEARTBEAT.as_millis()) as u64);
        BatchShare { outcome, update: mirror.update_for(wanted.has), next_in: HEARTBEAT - past }
    }
}
