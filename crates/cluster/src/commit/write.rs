//! One write, from its beginning to its commit.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};

use super::committer::{Committer, SWAPS_MAX, check_size, contended, step, supersede, unknown};
use crate::catalog::record::{WriteRecord, WriteState};
use crate::catalog::snapshot::{Manifest, Snapshot};
use crate::catalog::{Outcome, Read, Transaction, record};
use crate::context::UNREACHABLE_TIMEOUT;
use crate::encoding::encode;
use crate::{Error, Place, Result, Segment, Staged, WriteId};

const REASON_CHARS_MAX: usize = 1000;
/// How long the caller is kept for tidying that the controller would otherwise do.
const TIDY_FOR: Duration = Duration::from_secs(2);

/// A running write. If it is dropped, the node's heartbeats stop naming it and the controller fails it.
pub struct Write {
    committer: Arc<Committer>,
    key: String,
    id: WriteId,
    record: WriteRecord,
    timeout: Duration,
}

/// What a commit does to its name.
pub enum Change {
    /// The name gets this body and only the staged segments.
    Replace(Bytes),
    /// The name gets this body, and keeps its segments beside the staged ones.
    Append(Bytes),
    /// The same, but for some of its segments, which the staged ones stand in for.
    Compact { body: Bytes, without: Vec<Segment> },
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

    /// Gives the write up, and lists it as failed for this reason.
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
                let outcome =
                    self.committer.catalog.transact(&self.fence(&error.to_string())).await.map_err(unknown)?;
                match self.state(&outcome).map_err(unknown)? {
                    WriteState::Committed => outcome,
                    WriteState::Proposed => return Err(unknown(error)),
                    _ => return Err(error),
                }
            }
        };
        step("commit::swapped");
        self.committer.announce(&self.name_key(), &outcome).await;
        step("commit::announced");
        // The segments survive two more losses from now on, and so should the catalog that names them.
        if timeout(self.timeout, self.committer.catalog.backend.at_strength()).await.is_err() {
            tracing::warn!(name = self.record.name, "a write is acknowledged while the catalog lacks voters");
        }
        let margin = UNREACHABLE_TIMEOUT.scope(self.timeout, self.committer.catalog.await_margin()).await;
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
        let committer = &self.committer;
        let name_key = self.name_key();
        if staged.iter().any(|staged| staged.segment.write() != self.id) {
            return Err(Error::Invalid("a commit takes only segments that were staged for it".into()));
        }
        staged.sort_by_key(Staged::segment);
        staged.dedup_by_key(|staged| staged.segment);
        step("commit::staged");
        committer.replicator.secure(&staged).await?;
        step("commit::secured");
        // Those before it may all be waiting for voters, and then they had better wait side by side.
        let _turn = timeout(self.timeout, committer.turn(&self.record.name).lock()).await;
        for swaps in 0..SWAPS_MAX {
            let binding = committer.catalog.fresh_binding(&name_key).await?;
            let stamp = binding.as_ref().map_or(0, |binding| binding.stamp);
            let current = committer.manifests.snapshot_of(binding).await?;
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
            let manifest = committer
                .replicator
                .stage_bytes(self.id, Place::Replicated, encode(&Manifest { body, segments }))
                .await?;
            step("commit::manifest");
            let swap = self.leave_running(WriteState::Committed).expect(&name_key, stamp);
            let swap = supersede(swap, &self.record.name, current.as_ref(), carried).put(&name_key, &manifest.segment);
            // At the last moment, so that voters that were lost earlier make a refusal, and no proposal that must wait.
            committer.catalog.await_margin().await?;
            *swap_sent = true;
            let outcome = committer.catalog.swap(&name_key, swap, self.leave_running(WriteState::Proposed)).await?;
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
        if !matches!(timeout(TIDY_FOR, self.committer.catalog.transact(transaction)).await, Ok(Ok(_))) {
            tracing::warn!(name = self.record.name, "the record of a write is left to the controller");
        }
    }

    fn name_key(&self) -> String {
        format!("{}{}", record::NAMES, self.record.name)
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        self.committer.catalog.running_writes.lock().remove(&self.key);
    }
}

impl Committer {
    pub async fn begin(self: &Arc<Self>, name: &str, note: Bytes) -> Result<Write> {
        check_size(name, &note)?;
        let number = self.begun.fetch_add(1, Ordering::Relaxed);
        let key = format!("{}{:x}-{number}", record::WRITES, self.context.settings.incarnation);
        let coordinator = self.context.settings.address.clone();
        let record = WriteRecord { name: name.into(), note, coordinator, state: WriteState::Running };
        let begin = Transaction::default().expect(&key, 0).put(&key, &record).read(Read::Stamp, &key);
        // Heartbeats name the write before the catalog knows it, so the controller never takes it for abandoned.
        let mut write =
            Write { committer: self.clone(), key, id: WriteId(0), record, timeout: self.context.unreachable_timeout() };
        write.set_progress(0.0);
        let outcome = self.catalog.transact(&begin).await?;
        write.id = WriteId(outcome.found.get(&write.key).ok_or_else(|| contended(name))?.created);
        Ok(write)
    }
}
