//! No answer of the catalog is believed until it has proved to be of this cluster, whole, and not behind.
//!
//! To a catalog that is empty, another cluster's, damaged or old, a node's files look like garbage. So every
//! transaction goes through [`CatalogClient::ask`], and nothing else yields an [`Outcome`]. To have a view is then the
//! proof that collection needs.
//!
//! - **Of this cluster.** Each transaction requires the key that bears the cluster's id, and so changes nothing in any
//!   other catalog. A node that knows no cluster yet requires that there is none.
//! - **Whole.** See `ledger`.
//! - **Not behind.** The folder remembers how many changes the node has seen enacted. The catalog may forget an
//!   enactment, but then has its proposal again (`proposal`), so proposals count too. Those changes must also be
//!   the same ones (`lineage`). A node that finds it behind writes that into it, so that those who saw less do not build
//!   on it either.
//!
//! After an answer that fails, the node has another voter asked, and only reads until one passes. Meanwhile its lease is
//! not renewed, it deletes nothing, and its statements get the [`Refusal`] as their error.

use std::fmt;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::lease::CatalogClient;
use super::ledger::{Audit, strip_checksums, with_checksums};
use super::migration::{Takeover, is_unmigrated};
use super::record::{self, Progress, Seen};
use super::{Outcome, Read, Transaction};
use crate::context::RETRY_AFTER;
use crate::placement::{HEARTBEAT, Map};
use crate::{Error, Result};

pub(crate) const SEEN_FILE: &str = "seen";
/// So many answers in a row are not those of one damaged voter.
const REFUSALS_TO_BE_SURE: u32 = 8;

/// Why the catalog is not believed.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Refusal {
    Empty,
    Foreign,
    OtherCredentials,
    Damaged(String),
    /// It is of an earlier format, and these nodes of that format are known to run (`migration`).
    Unmigrated(Vec<String>),
    Behind {
        has: Progress,
        seen: Progress,
    },
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const LOST: &str = "this node's folder holds the data of another cluster, or of one whose catalog is lost";
        const REMEDY: &str = "bring its own catalog back, or else use an empty folder";
        match self {
            Refusal::Empty => write!(f, "the catalog is empty, so {LOST}; {REMEDY}"),
            Refusal::Foreign => write!(f, "the catalog bears another id, so {LOST}; {REMEDY}"),
            Refusal::OtherCredentials => write!(
                f,
                "the catalog is that of a cluster with other credentials; give this node that cluster's credentials, \
                 or an etcd of its own"
            ),
            Refusal::Damaged(how) => write!(f, "the catalog is damaged: {how}; restore it from a backup"),
            Refusal::Unmigrated(running) if running.is_empty() => write!(
                f,
                "the catalog is in an earlier format; a node with a folder of this cluster migrates it, once no node of \
                 that format has run for the length of a lease"
            ),
            Refusal::Unmigrated(running) => write!(
                f,
                "the migration waits for the nodes of an earlier format to be stopped: {}",
                running.join(", ")
            ),
            Refusal::Behind { has, seen } if (has.epoch, has.changes) >= (seen.epoch, seen.changes) => write!(
                f,
                "the catalog has gone back in time and been built on: it lacks a change that was seen; bring the one \
                 back that has it, and give up what the one that you keep lacks with `whatif cluster recover`"
            ),
            Refusal::Behind { has, seen } => write!(
                f,
                "the catalog has gone back in time: it has {} changes of epoch {}, and {} of epoch {} were seen; bring \
                 the newer one back, or give up what it lacks with `whatif cluster recover`",
                has.changes, has.epoch, seen.changes, seen.epoch
            ),
        }
    }
}

/// What a transaction is to bring from the `mirror`, and whether someone waits for it.
#[derive(Clone, Copy)]
pub(super) enum Viewing {
    Map {
        is_urgent: bool,
    },
    /// The state too, unless it has the digest that is known.
    State {
        is_urgent: bool,
        known: Option<u64>,
    },
}

/// What a node holds the catalog to, and what it last made of it.
#[derive(Default)]
pub(super) struct Trust {
    verdict: Mutex<Verdict>,
    highest_seen: Mutex<Progress>,
    has_risen: Notify,
    pub takeover: Takeover,
    /// What the folder has. Held while that is written.
    saved: tokio::sync::Mutex<Option<Progress>>,
}

#[derive(Default)]
enum Verdict {
    #[default]
    Unexamined,
    Believed,
    Refused {
        refusal: Refusal,
        times: u32,
    },
}

impl CatalogClient {
    /// Runs a transaction until it has an outcome that can be believed. The caller bounds the time.
    pub(super) async fn ask(&self, transaction: &Transaction) -> Result<Outcome> {
        Ok(self.ask_with(transaction, None).await?.0)
    }

    /// The same, and with a `viewing`, in a batch that also brings the map. If it brings the state, that has this digest.
    pub(super) async fn ask_with(
        &self,
        transaction: &Transaction,
        viewing: Option<Viewing>,
    ) -> Result<(Outcome, Option<u64>)> {
        loop {
            if !matches!(*self.trust.verdict.lock(), Verdict::Believed) {
                if let Err(refusal) = self.examine().boxed().await? {
                    self.refuse(refusal);
                    sleep(if self.refusal().is_some_and(|(_, is_sure)| is_sure) { HEARTBEAT } else { RETRY_AFTER })
                        .await;
                    continue;
                }
                *self.trust.verdict.lock() = Verdict::Believed;
            }
            let cluster = self.context.cluster().map(record::cluster_key);
            let guarded = match &cluster {
                Some(key) => transaction.clone().require(key).read(Read::Stamp, key),
                None => transaction.clone().expect(record::MAP, 0).read(Read::Stamp, record::MAP),
            };
            let is_guarded = |it: &Outcome| cluster.map_or(it.stamp(record::MAP) == 0, |key| it.stamp(&key) > 0);
            match self.send_with(guarded, viewing).await? {
                Ok((outcome, state)) if !is_unmigrated(&outcome) && is_guarded(&outcome) => {
                    return Ok((outcome, state));
                }
                Ok(_) => *self.trust.verdict.lock() = Verdict::Unexamined,
                Err(refusal) => self.refuse(refusal),
            }
        }
    }

    /// Looks at the whole catalog, and changes nothing in it unless it is this cluster's.
    async fn examine(&self) -> Result<Result<(), Refusal>> {
        let settings = &self.context.settings;
        let seen = self.highest_seen();
        let (mut outcome, _) = self.carry_with_view(Transaction::default(), false, |_| true).await?;
        if let Err(how) = strip_checksums(&mut outcome) {
            return Ok(Err(Refusal::Damaged(how)));
        }
        let cluster = match (outcome.get::<Map>(record::MAP), self.context.cluster()) {
            (Err(error), _) => return Ok(Err(Refusal::Damaged(error.to_string()))),
            (Ok(None), None) => return Ok(Ok(())),
            (Ok(None), Some(_)) => return Ok(Err(Refusal::Empty)),
            (Ok(Some(map)), Some(ours)) if map.cluster != ours => return Ok(Err(Refusal::Foreign)),
            (Ok(Some(map)), _) => map.cluster,
        };
        // A folder of the cluster proves membership too, so the credentials can be replaced on all nodes together.
        let key = record::cluster_key(cluster);
        let recorded: Option<Option<u64>> = outcome.get(&key)?;
        let authority = self.context.cluster().map(|_| settings.authority).or(recorded.flatten());
        if authority.is_some_and(|authority| authority != settings.authority) {
            return Ok(Err(Refusal::OtherCredentials));
        }
        if is_unmigrated(&outcome)
            && let Err(refusal) = Box::pin(self.take_over()).await?
        {
            return Ok(Err(refusal));
        }
        let mut audit = Transaction::default().read(Read::Prefix, record::STATE);
        if recorded != Some(authority) {
            audit = audit.expect(record::MAP, outcome.stamp(record::MAP)).expect(&key, outcome.stamp(&key));
            audit = audit.put(&key, &authority);
        }
        settings.cluster.get_or_init(|| cluster);
        let audited = if audit.changes.is_empty() && !is_unmigrated(&outcome) {
            check_state(&outcome, seen).map(|audit| self.note_audited(&audit))
        } else {
            self.send(audit).await?.map(drop)
        };
        if let Err(Refusal::Behind { seen, .. }) = &audited {
            self.mark_as_behind(&key, seen).await?;
        }
        Ok(audited)
    }

    async fn mark_as_behind(&self, cluster_key: &str, seen: &Progress) -> Result<()> {
        let look = Transaction::default().read(Read::Key, record::SEEN);
        let Ok(outcome) = self.send(look).await? else { return Ok(()) };
        let marked: Option<Progress> = outcome.get(record::SEEN)?;
        let mut seen = seen.clone();
        marked.iter().for_each(|marked| seen.merge(marked));
        if marked.as_ref() != Some(&seen) {
            let mark = Transaction::default().require(cluster_key).expect(record::SEEN, outcome.stamp(record::SEEN));
            drop(self.send(mark.put(record::SEEN, &seen)).await?);
        }
        Ok(())
    }

    /// One transaction, whose outcome is checked as far as what it has read allows.
    pub(super) async fn send(&self, transaction: Transaction) -> Result<Result<Outcome, Refusal>> {
        Ok(self.send_with(transaction, None).await?.map(|(outcome, _)| outcome))
    }

    async fn send_with(
        &self,
        mut transaction: Transaction,
        viewing: Option<Viewing>,
    ) -> Result<Result<(Outcome, Option<u64>), Refusal>> {
        let reads_state =
            transaction.reads.iter().any(|read| matches!(read, Read::Prefix(key) if key == record::STATE));
        if reads_state {
            transaction = transaction.read(Read::Stamp, record::STATE_STAMP).read(Read::Key, record::EPOCH);
        }
        // As of now, since an answer to a later question may overtake this one.
        let seen = self.highest_seen();
        let (required, transaction) = (transaction.required.clone(), with_checksums(transaction));
        let (mut outcome, state) = match viewing {
            None => (self.carry(transaction).await?, None),
            Some(Viewing::Map { is_urgent }) => self.carry_with_view(transaction, is_urgent, |_| false).await?,
            Some(Viewing::State { is_urgent, known }) => {
                self.carry_with_view(transaction, is_urgent, |digest| Some(digest) != known).await?
            }
        };
        let reads_state = reads_state || state.is_some();
        let is_ours = required.is_none_or(|key| outcome.stamp(&key) > 0);
        let checked = strip_checksums(&mut outcome).map_err(Refusal::Damaged);
        Ok(match checked.and_then(|()| (reads_state && is_ours).then(|| check_state(&outcome, seen)).transpose()) {
            Ok(audit) => {
                audit.iter().for_each(|audit| self.note_audited(audit));
                Ok((outcome, state))
            }
            Err(refusal) => Err(refusal),
        })
    }

    fn refuse(&self, refusal: Refusal) {
        self.note_refusal();
        // The lease may be from this very catalog, taken before a node that had seen more could mark it.
        if !matches!(refusal, Refusal::Damaged(_)) {
            self.give_up_lease();
        }
        let mut verdict = self.trust.verdict.lock();
        let times = match &*verdict {
            Verdict::Refused { refusal: before, times } if *before == refusal => times.saturating_add(1),
            _ if matches!(refusal, Refusal::Unmigrated(_)) => {
                tracing::warn!("{refusal}");
                1
            }
            _ => {
                tracing::error!(%refusal, "the catalog is not believed, and no file is deleted on its word");
                1
            }
        };
        *verdict = Verdict::Refused { refusal, times };
    }

    /// Why the catalog's last answer was not believed, and whether that is more than one voter's doing.
    pub fn refusal(&self) -> Option<(Refusal, bool)> {
        match &*self.trust.verdict.lock() {
            Verdict::Refused { refusal, times } => Some((refusal.clone(), *times >= REFUSALS_TO_BE_SURE)),
            _ => None,
        }
    }

    /// Returns if a node that is starting should exit, rather than wait for a better catalog.
    pub async fn reason_not_to_start(&self) -> Error {
        loop {
            match (self.refusal(), self.context.failure.get()) {
                (_, Some(failure)) => return failure.clone(),
                // It may be this node's voter that the others need to mend it.
                (Some((Refusal::Damaged(_) | Refusal::Behind { .. }, _)), _) if self.backend.voting().is_some() => {}
                (Some((Refusal::Unmigrated(_), _)), _) => {}
                (Some((refusal, true)), _) => return Error::Invalid(refusal.to_string()),
                _ => {}
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// The furthest that this node has seen the catalog come.
    pub fn highest_seen(&self) -> Progress {
        self.trust.highest_seen.lock().clone()
    }

    pub(super) fn note_seen(&self, progress: &Progress) {
        let mut highest = self.trust.highest_seen.lock();
        let before = highest.clone();
        highest.merge(progress);
        if *highest != before {
            self.trust.has_risen.notify_one();
        }
    }

    fn note_audited(&self, audit: &Audit) {
        self.note_seen(&audit.progress());
        self.trust.highest_seen.lock().proposers.retain(|_, stamp| *stamp > audit.lineage.horizon);
    }

    /// Takes up what earlier processes on this folder saw. That also names the cluster, if the folder's claim is damaged.
    pub async fn recall_seen(&self) -> Result<()> {
        let settings = &self.context.settings;
        if let Some(Seen { cluster, progress }) = settings.folder.recall(SEEN_FILE).await?.found()
            && cluster == *settings.cluster.get_or_init(|| cluster)
        {
            self.note_seen(&progress);
            *self.trust.saved.lock().await = Some(progress);
        }
        Ok(())
    }

    /// Has the folder remember what was seen, if it can: on a full disk, files must be deleted all the same.
    pub async fn save_seen(&self) {
        let mut saved = self.trust.saved.lock().await;
        let progress = self.highest_seen();
        let Some(cluster) = self.context.cluster().filter(|_| saved.as_ref() != Some(&progress)) else { return };
        let seen = Seen { cluster, progress };
        match self.context.settings.folder.remember(SEEN_FILE, &seen).await {
            Ok(()) => *saved = Some(seen.progress),
            Err(error) => tracing::debug!(%error, "the folder could not remember how far the catalog has come"),
        }
    }

    pub async fn keep_saving_seen(self: Arc<Self>) {
        loop {
            self.save_seen().await;
            sleep(RETRY_AFTER).await;
            self.trust.has_risen.notified().await;
        }
    }
}

/// The catalog's audit, if it is whole and not behind.
fn check_state(outcome: &Outcome, mut seen: Progress) -> Result<Audit, Refusal> {
    let unreadable = |error: Error| Refusal::Damaged(error.to_string());
    let audit = Audit::of(outcome).map_err(unreadable)?;
    if !audit.is_whole() {
        return Err(Refusal::Damaged("its names do not match their digest".into()));
    }
    seen.merge(&outcome.get(record::SEEN).map_err(unreadable)?.unwrap_or_default());
    let proposals = outcome.found.keys().filter(|key| key.starts_with(record::PROPOSALS)).count() as u64;
    let has = audit.progress();
    let has_all =
        has.epoch == seen.epoch && has.changes + proposals >= seen.changes && audit.lineage.descends_from(&seen);
    if has_all || has.epoch > seen.epoch { Ok(audit) } else { Err(Refusal::Behind { has, seen }) }
}
