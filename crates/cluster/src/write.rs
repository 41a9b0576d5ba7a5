//! Writes: staged first, then published by one compare-and-swap.
//!
//! ```text
//! begin      the catalog has the write as running, which keeps its segments from being collected
//! stage      any node syncs segments on three nodes
//! secure     those copies are confirmed, and any that were lost meanwhile are made again
//! manifest   the list of segments is staged like one of them
//! swap       if the write still runs and the name is as it was: the name gets the manifest, and the
//!            write is committed; this takes two steps (`proposal`)
//! announce   no node can answer the old way any more, and the record is removed
//! ```
//!
//! Whoever gives a write up, its coordinator or the steward, moves the same record from running to
//! failed. One of the two swaps wins, and a late one finds the record changed. So an error is reported
//! only if the swap was never sent or the record is seen to have failed; otherwise the outcome is unknown.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::catalog::record::{self, Beat, Superseded, WriteRecord, WriteState};
use crate::catalog::{Outcome, Read, Transaction};
use crate::message::encode;
use crate::node::{Node, UNREACHABLE_TIMEOUT};
use crate::snapshot::Manifest;
use crate::{Error, Place, Result, Segment, Snapshot, Staged, WriteId};

/// How often a swap may lose to other writers of the same name.
const SWAPS_MAX: u32 = 200;
const NAME_BYTES_MAX: usize = 1 << 10;
/// Every node caches every note, reason and value.
const SMALL_BYTES_MAX: usize = 64 << 10;
const REASON_CHARS_MAX: usize = 1000;
/// How long the caller is kept for tidying that the steward would otherwise do.
const TIDY_FOR: Duration = Duration::from_secs(2);
const TURNS: usize = 16;

/// The writes that this node coordinates.
#[derive(Default)]
pub(crate) struct Writes {
    begun: AtomicU64,
    progress: Mutex<BTreeMap<String, f32>>,
    /// Swaps of one name from this node take turns rather than beat each other.
    turns: [tokio::sync::Mutex<()>; TURNS],
}

impl Writes {
    pub fn running(&self) -> Vec<(String, f32)> {
        self.progress.lock().iter().map(|(key, progress)| (key.clone(), *progress)).collect()
    }

    fn turn(&self, name: &str) -> &tokio::sync::Mutex<()> {
        &self.turns[name.bytes().map(usize::from).sum::<usize>() % TURNS]
    }
}

/// A running write. If it is dropped, the node's beats stop naming it and the steward fails it.
pub struct Write {
    node: Arc<Node>,
    key: String,
    id: WriteId,
    record: WriteRecord,
    timeout: Duration,
}

pub enum Change {
    /// The name gets this body and only the staged segments.
    Replace(Bytes),
    /// The name gets this body, and keeps its segments beside the staged ones.
    Append(Bytes),
    /// The same, but for some of its segments, which the staged ones stand in for.
    Compact { body: Bytes, without: Vec<Segment> },
}

#[derive(Clone, Debug)]
pub struct WriteStatus {
    pub name: String,
    pub note: Bytes,
    pub progress: f32,
    /// Why it failed; `None` while it runs.
    pub failure: Option<String>,
}

/// Where the tests of crashes stop the process.
fn step(name: &str) {
    fail::fail_point!(name, |_| std::process::abort());
}

impl Write {
    pub fn id(&self) -> WriteId {
        self.id
    }

    /// From 0 to 1. Other nodes learn it with this one's next beat.
    pub fn set_progress(&self, progress: f32) {
        self.node.writes.progress.lock().insert(self.key.clone(), progress);
    }

    pub async fn fail(self, reason: &str) {
        self.tidy(&self.fence(reason)).await;
    }

    /// Gives up a write that only held scratch segments, leaving no failure for anyone to read.
    pub async fn discard(self) {
        self.tidy(&Transaction::default().set(&self.key, None)).await;
    }

    /// `decide` sees what the name stands for now, and is called again if another write comes between.
    pub async fn commit(
        self,
        staged: Vec<Staged>,
        decide: impl Fn(Option<&Snapshot>) -> Result<Change> + Send + Sync,
    ) -> Result<()> {
        let mut swap_sent = false;
        let published = Box::pin(self.publish(staged, &decide, &mut swap_sent));
        let outcome = match UNREACHABLE_TIMEOUT.scope(self.timeout, published).await {
            Ok(outcome) => outcome,
            Err(error) if !swap_sent => {
                self.fail(&error.to_string()).await;
                return Err(error);
            }
            Err(error) => {
                let outcome = self.node.transact(&self.fence(&error.to_string())).await.map_err(unknown)?;
                match self.state(&outcome).map_err(unknown)? {
                    WriteState::Committed => outcome,
                    WriteState::Proposed => return Err(unknown(error)),
                    _ => return Err(error),
                }
            }
        };
        step("commit::swapped");
        self.node.announce(&self.name_key(), &outcome).await;
        step("commit::announced");
        // The segments survive two more losses from now on, and so should the catalog that names them.
        if timeout(self.timeout, self.node.catalog.at_strength()).await.is_err() {
            tracing::warn!(name = self.record.name, "a write is acknowledged while the catalog lacks voters");
        }
        let margin = UNREACHABLE_TIMEOUT.scope(self.timeout, self.node.await_margin()).await;
        let committed = Transaction::default().expect(&self.key, outcome.stamp(&self.key));
        self.tidy(&committed.set(&self.key, None)).await;
        margin.map_err(unknown)
    }

    /// Returns a transaction that found the write committed.
    async fn publish(
        &self,
        mut staged: Vec<Staged>,
        decide: &(dyn Fn(Option<&Snapshot>) -> Result<Change> + Send + Sync),
        swap_sent: &mut bool,
    ) -> Result<Outcome> {
        let (node, name_key) = (&self.node, self.name_key());
        if staged.iter().any(|staged| staged.segment.write() != self.id) {
            return Err(Error::Invalid("a commit takes only segments that were staged for it".into()));
        }
        staged.sort_by_key(Staged::segment);
        staged.dedup_by_key(|staged| staged.segment);
        step("commit::staged");
        node.secure(&staged).await?;
        step("commit::secured");
        // Those before it may all be waiting for voters, and then they had better wait side by side.
        let _turn = timeout(self.timeout, node.writes.turn(&self.record.name).lock()).await;
        for swaps in 0..SWAPS_MAX {
            let binding = node.fresh_binding(&name_key).await?;
            let stamp = binding.as_ref().map_or(0, |binding| binding.stamp);
            let current = node.snapshot_of(binding).await?;
            let old = current.as_ref().map_or(&[][..], Snapshot::segments);
            let (body, kept) = match decide(current.as_ref())? {
                Change::Replace(body) => (body, Vec::new()),
                Change::Append(body) => (body, old.to_vec()),
                Change::Compact { body, without } => {
                    (body, old.iter().filter(|old| !without.contains(old)).copied().collect())
                }
            };
            let carried = kept.len() == old.len();
            let segments = kept.into_iter().chain(staged.iter().map(Staged::segment)).collect();
            let manifest = node.stage_bytes(self.id, Place::Whole, encode(&Manifest { body, segments })).await?;
            step("commit::manifest");
            let swap = self.leave_running(WriteState::Committed).expect(&name_key, stamp);
            let swap = supersede(swap, &self.record.name, current.as_ref(), carried).put(&name_key, &manifest.segment);
            // At the last moment, so that voters that were lost earlier make a refusal, and no proposal that must wait.
            node.await_margin().await?;
            *swap_sent = true;
            let outcome = node.swap(&name_key, swap, self.leave_running(WriteState::Proposed)).await?;
            match self.state(&outcome)? {
                WriteState::Committed => return Ok(outcome),
                WriteState::Failed(reason) => return Err(Error::Aborted(reason)),
                WriteState::Proposed => return Err(Error::Unreachable("the catalog has gone back in time".into())),
                // Writers that keep colliding fall out of step.
                WriteState::Running => {
                    sleep(Duration::from_millis(outcome.revision % (5 * u64::from(swaps) + 1))).await
                }
            }
        }
        Err(contended(&self.record.name))
    }

    fn leave_running(&self, state: WriteState) -> Transaction {
        Transaction::default()
            .expect(&self.key, self.id.0)
            .put(&self.key, &WriteRecord { state, ..self.record.clone() })
            .read(Read::Key, &self.key)
            .read(Read::Key, &self.name_key())
            .read(Read::Stamp, record::MAP)
    }

    fn fence(&self, reason: &str) -> Transaction {
        self.leave_running(WriteState::Failed(reason.chars().take(REASON_CHARS_MAX).collect()))
    }

    fn state(&self, outcome: &Outcome) -> Result<WriteState> {
        let is_ours = outcome.found.get(&self.key).is_some_and(|stored| stored.created == self.id.0);
        let record: Option<WriteRecord> = outcome.get(&self.key)?.filter(|_| is_ours);
        let forgotten = || Error::Aborted("the write was interrupted for so long that the catalog forgot it".into());
        record.map(|record| record.state).ok_or_else(forgotten)
    }

    async fn tidy(&self, transaction: &Transaction) {
        if !matches!(timeout(TIDY_FOR, self.node.transact(transaction)).await, Ok(Ok(_))) {
            tracing::warn!(name = self.record.name, "the record of a write is left to the steward");
        }
    }

    fn name_key(&self) -> String {
        format!("{}{}", record::NAMES, self.record.name)
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        self.node.writes.progress.lock().remove(&self.key);
    }
}

impl Node {
    pub async fn begin(self: &Arc<Self>, name: &str, note: Bytes) -> Result<Write> {
        check_size(name, &note)?;
        let number = self.writes.begun.fetch_add(1, Ordering::Relaxed);
        let key = format!("{}{:x}-{number}", record::WRITES, self.settings.incarnation);
        let coordinator = self.settings.address.clone();
        let record = WriteRecord { name: name.into(), note, coordinator, state: WriteState::Running };
        let begin = Transaction::default().expect(&key, 0).put(&key, &record).read(Read::Stamp, &key);
        // Beats name the write before the catalog knows it, so the steward never takes it for abandoned.
        let mut write = Write { node: self.clone(), key, id: WriteId(0), record, timeout: self.unreachable_timeout() };
        write.set_progress(0.0);
        let outcome = self.transact(&begin).await?;
        write.id = WriteId(outcome.found.get(&write.key).ok_or_else(|| contended(name))?.created);
        Ok(write)
    }

    pub async fn remove(
        self: &Arc<Self>,
        name: &str,
        allow: &(dyn Fn(&Snapshot) -> Result<()> + Send + Sync),
    ) -> Result<bool> {
        let key = format!("{}{name}", record::NAMES);
        let reading = Transaction::default().read(Read::Key, &key).read(Read::Stamp, record::MAP);
        self.await_margin().await?;
        for _ in 0..SWAPS_MAX {
            let binding = self.fresh_binding(&key).await?;
            let (existed, stamp) = (binding.is_some(), binding.as_ref().map_or(0, |binding| binding.stamp));
            let outcome = match self.snapshot_of(binding).await? {
                Some(current) => {
                    allow(&current)?;
                    self.await_margin().await?;
                    let swap = supersede(reading.clone().expect(&key, stamp), name, Some(&current), false);
                    self.swap(&key, swap.set(&key, None), Transaction::default()).await.map_err(unknown)?
                }
                None => self.transact(&reading).await?,
            };
            // A name that is gone or was made anew has been dropped, by this swap or by one beside it.
            let created = outcome.found.get(&key).map(|stored| stored.created);
            if created.is_none_or(|created| created > stamp) {
                step("remove::swapped");
                // Also if the name was gone already: whoever dropped it may have died before telling everyone.
                self.announce(&key, &outcome).await;
                return self.await_margin().await.map(|()| existed).map_err(unknown);
            }
        }
        Err(contended(name))
    }

    pub async fn set_value(self: &Arc<Self>, key: &str, value: Option<Bytes>) -> Result<()> {
        check_size(key, value.as_deref().unwrap_or_default())?;
        let full_key = format!("{}{key}", record::VALUES);
        let mut stamp = self.fresh_binding(&full_key).await?.map_or(0, |binding| binding.stamp);
        for swaps in 0..SWAPS_MAX {
            // The condition keeps a delayed copy of this transaction from undoing a later one.
            let swap = Transaction::default().expect(&full_key, stamp).set(&full_key, value.clone());
            let swap = swap.read(Read::Key, &full_key).read(Read::Stamp, record::MAP);
            self.await_margin().await.map_err(|error| if swaps > 0 { unknown(error) } else { error })?;
            let outcome = self.swap(&full_key, swap, Transaction::default()).await.map_err(unknown)?;
            if outcome.found.get(&full_key).map(|stored| &stored.value) == value.as_ref() {
                self.announce(&full_key, &outcome).await;
                return self.await_margin().await.map_err(unknown);
            }
            stamp = outcome.stamp(&full_key);
        }
        Err(unknown(contended(key)))
    }

    /// Oldest first. A write counts as running until every node knows its result.
    pub async fn write_statuses(&self) -> Result<Vec<WriteStatus>> {
        let view = self.refresh().await?;
        let mut writes: Vec<_> = view.state.writes.iter().collect();
        writes.sort_by_key(|(_, write)| write.id);
        let running = writes.iter().filter(|(_, write)| write.record.state == WriteState::Running);
        let elsewhere = running.map(|(_, write)| &write.record.coordinator).filter(|at| **at != self.settings.address);
        let mut progress = BTreeMap::new();
        for coordinator in elsewhere.collect::<std::collections::BTreeSet<_>>() {
            let key = format!("{}{coordinator}", record::BEATS);
            let beat: Option<Beat> = self.transact(&Transaction::default().read(Read::Key, &key)).await?.get(&key)?;
            progress.extend(beat.into_iter().flat_map(|beat| beat.writes));
        }
        progress.extend(self.writes.running());
        let status = |key: &String, record: &WriteRecord| WriteStatus {
            name: record.name.clone(),
            note: record.note.clone(),
            progress: match record.state {
                WriteState::Proposed | WriteState::Committed => 1.0,
                WriteState::Running | WriteState::Failed(_) => *progress.get(key).unwrap_or(&0.0),
            },
            failure: if let WriteState::Failed(reason) = &record.state { Some(reason.clone()) } else { None },
        };
        Ok(writes.into_iter().map(|(key, write)| status(key, &write.record)).collect())
    }
}

/// Has a swap keep the manifest that it displaces, for the readers that hold it.
fn supersede(swap: Transaction, name: &str, old: Option<&Snapshot>, carried: bool) -> Transaction {
    let Some(manifest) = old.map(Snapshot::id) else { return swap };
    let key = format!("{}{}", record::SUPERSEDED, manifest.write().0);
    swap.put(&key, &Superseded { name: name.into(), manifest, carried })
}

fn check_size(name: &str, content: &[u8]) -> Result<()> {
    if name.len() > NAME_BYTES_MAX || content.len() > SMALL_BYTES_MAX {
        let limits = format!("names of {NAME_BYTES_MAX} bytes and values of {SMALL_BYTES_MAX}");
        return Err(Error::Invalid(format!("the catalog takes at most {limits}")));
    }
    Ok(())
}

fn unknown(cause: Error) -> Error {
    Error::OutcomeUnknown(format!("the write may or may not have taken effect: {cause}"))
}

fn contended(name: &str) -> Error {
    Error::Aborted(format!("too many others are writing to \"{name}\""))
}
