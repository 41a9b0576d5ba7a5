//! A change that readers will see is proposed first, and enacted only when the catalog cannot forget the proposal.
//!
//! Five voters decide by three. What only three know is forgotten if two of them stay away and the third comes back
//! with an old disk (`voter::resume`), and no look at the voters beforehand can rule out that the other two die just
//! then.
//!
//! ```text
//! propose    the catalog has the change, but its keys are as they were; whatever else would change one must wait
//! margin     four voters have the proposal
//! warn       no node answers for those keys from its cache (`notice`)
//! enact      the change is made, and the proposal removed
//! ```
//!
//! A proposal is never withdrawn. Its writer enacts it, or the next writer, or a voter's node. So one that is forgotten
//! was never seen, and an enactment that is forgotten leaves its proposal behind, to be enacted again.
//!
//! Readers answer the old way while a proposal waits, which they must if two nodes are down. That would be wrong beside
//! a forgotten enactment. But unless all three disks that knew are spoilt, the catalog forgets only after
//! [`FORGETS_AFTER`] without a leader. So a node *doubts* just those proposals that it finds on starting or after such
//! a gap, and has them enacted before it answers for their keys, unless another node saw no gap.
//!
//! Five nodes with two down could not do that. So a proposal that waits for voters is *suspended*, by a node that has
//! no doubt of it. It has then never been enacted, and is not until four voters know that it is suspended no more.
//! One that waits for a dead node's lease is suspended too, so that no reader waits with it.
//!
//! [`FORGETS_AFTER`]: crate::catalog::FORGETS_AFTER

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::lease::CatalogClient;
use super::notice;
use super::record::{Progress, Proposal, Revision, is_binding};
use super::view::{KnownProposal, State};
use super::{Outcome, Read, Transaction, record};
use crate::context::RETRY_AFTER;
use crate::encoding::encode;
use crate::placement::voters_for_a_change;
use crate::{Error, NodeId, Result};

const SUSPEND_AFTER: Duration = Duration::from_millis(500);
/// Longer than a voter may take to answer, so that one that is only slow does not have a proposal suspended for ever.
const SUSPEND_AGAIN_AFTER: Duration = Duration::from_millis(2500);
/// How long tidying waits for the margin, before it leaves its work to the next round.
const MARGIN_SHOWS_WITHIN: Duration = Duration::from_secs(1);
/// A proposal is left to a writer whose heartbeats go on, since each who tends it warns all the nodes again.
const WRITER_SILENT_FOR_MAX: Duration = Duration::from_millis(1400);
/// After this long, the proposals of the latest heartbeat are taken up instead.
const TEND_FOR: Duration = Duration::from_secs(3);
/// What the voters' leader may take for one step, such as to give a voter up, or to let a learner catch up.
const SUCCESSION_STALLED_FOR_MAX: Duration = Duration::from_secs(25);
/// Beyond the `unreachable_timeout`. Learners that fail one after another make steps without end.
const SUCCESSION_AWAITED_FOR_MAX: Duration = Duration::from_secs(40);
/// What a step adds to a proposal's own changes and reads, with some to spare.
const OPERATIONS_OF_A_STEP: usize = 16;
/// A third of what etcd takes in one request, which also has the locks and the conditions.
const PROPOSAL_BYTES_MAX: usize = 512 << 10;

/// How often a proposal with too many conditions may be overtaken by other changes.
const CONDENSED_TRIES_MAX: usize = 200;

/// What a proposal has besides its names and values, with plenty to spare.
const SPARE_BYTES: usize = 16 << 10;
/// What a change takes besides its key and its value: the prefixes, the framing, and a manifest's id.
const CHANGE_BYTES: usize = 384;

/// The most that the change of one name or value takes of a commit.
#[derive(Clone, Copy)]
pub struct Weight {
    operations: usize,
    bytes: usize,
}

impl Weight {
    /// For a name that stands for nothing yet. It has a key and a lock.
    pub fn of_new_name(name: &str) -> Weight {
        Weight::of_value(name, &[])
    }

    /// For a name that is removed, or gets another manifest with the same files. Its manifest is also noted as superseded.
    pub fn of_removal(name: &str) -> Weight {
        Weight { operations: 3, bytes: 4 * name.len() + CHANGE_BYTES }
    }

    /// For a value that is set.
    pub fn of_value(key: &str, value: &[u8]) -> Weight {
        Weight { operations: 2, bytes: 2 * key.len() + value.len() + CHANGE_BYTES }
    }
}

enum Waited {
    Enough { bystanders: BTreeSet<NodeId> },
    InVain { suspend_by: Instant },
}

impl CatalogClient {
    /// See [`crate::Cluster::lots`]. Room is left for what the write adds of its own, and for a name or two.
    pub fn lots<T>(&self, changes: impl IntoIterator<Item = T>, weigh: impl Fn(&T) -> Weight) -> Vec<Vec<T>> {
        let operations_max = self.backend.operations_max() - 2 * OPERATIONS_OF_A_STEP;
        let (mut lots, mut operations, mut bytes) = (Vec::<Vec<T>>::new(), 0, 0);
        for change in changes {
            let weight = weigh(&change);
            (operations, bytes) = (operations + weight.operations, bytes + weight.bytes);
            match lots.last_mut() {
                Some(lot) if operations <= operations_max && bytes <= PROPOSAL_BYTES_MAX - SPARE_BYTES => {
                    lot.push(change)
                }
                _ => {
                    lots.push(vec![change]);
                    (operations, bytes) = (weight.operations, weight.bytes);
                }
            }
        }
        lots
    }

    /// Does what `swap` would do to names or values, in two steps. The first also makes the changes of `meanwhile`.
    ///
    /// If another's proposal was in the way, that is enacted instead. As ever, only what `swap` reads can tell.
    pub async fn swap(&self, swap: Transaction, meanwhile: Transaction) -> Result<Outcome> {
        let Transaction { mut expected, mut changes, reads, ledger_entry, names_digest, .. } = swap;
        // Many names may take their files from one source, and a `Weight` does not count that.
        expected.sort_unstable();
        expected.dedup();
        let proposer = self.context.settings.incarnation;
        let entry = format!("{}{proposer:x}-{}", record::LEDGER_ENTRIES, self.swaps_begun.fetch_add(1, Relaxed));
        changes.push((entry.clone(), Some(encode(&ledger_entry))));
        let keys: BTreeSet<_> = changes.iter().map(|(key, _)| key.clone()).filter(|key| is_binding(key)).collect();
        let first = keys.first().expect("a swap changes a name or a value");
        let mut propose = Transaction { expected, reads: reads.clone(), names_digest, ..meanwhile };
        // A swap that depends on all names locks their prefix.
        let lock_on_all = format!("{}{}", record::LOCKS, record::NAMES);
        propose = propose.expect(&lock_on_all, 0);
        if names_digest.is_some() {
            propose = propose.set(&lock_on_all, Some(Bytes::new()));
            changes.push((lock_on_all, None));
        }
        for lock in keys.iter().map(|key| format!("{}{key}", record::LOCKS)) {
            propose = propose.expect(&lock, 0).set(&lock, Some(Bytes::new()));
            changes.push((lock, None));
        }
        // What is proposed must be enacted, so the catalog must not find the second step too large after the first.
        let operations = changes.len().max(propose.expected.len()) + reads.len() + OPERATIONS_OF_A_STEP;
        let proposal = encode(&Proposal { changes, is_suspended: false, was_resumed: false });
        if operations > self.backend.operations_max() || proposal.len() > PROPOSAL_BYTES_MAX {
            return Err(Error::TooLarge(format!("the catalog cannot change {} names at once", keys.len())));
        }
        let propose =
            propose.set(&proposal_key(first), Some(proposal)).set(&record::proposer_key(proposer), Some(Bytes::new()));
        let propose = propose.read(Read::Prefix, record::PROPOSALS).read(Read::Stamp, record::MAP);
        let fits =
            names_digest.is_none() && propose.expected.len() + OPERATIONS_OF_A_STEP <= self.backend.conditions_max();
        let outcome = if fits { self.transact(&propose).await? } else { self.transact_condensed(propose).await? };
        let mut in_the_way = None;
        for (key, stored) in &outcome.found {
            let Some(key) = key.strip_prefix(record::PROPOSALS) else { continue };
            let known = KnownProposal::read(stored, &outcome)?;
            if known.proposal.changes.iter().any(|(key, _)| *key == entry) {
                let (enacted, bystanders) = self.take_steps(key, known, reads, true).await?;
                if enacted.found.contains_key(&entry) {
                    self.note_enacted(stored.created, &enacted)?;
                    self.telling.note_bystanders(&enacted, entry, bystanders);
                }
                return Ok(enacted);
            } else if names_digest.is_some()
                || known.proposal.keys().any(|key| keys.contains(key) || key == record::NAMES)
            {
                in_the_way.get_or_insert((key, known));
            }
        }
        match in_the_way {
            Some((key, known)) => Ok(self.take_steps(key, known, reads, false).await?.0),
            None => Ok(outcome),
        }
    }

    /// Notes that this process's proposal of this revision is enacted. Its stamp does not tell, while a later one waits.
    fn note_enacted(&self, proposed_at: Revision, outcome: &Outcome) -> Result<()> {
        let proposer = self.context.settings.incarnation;
        let proposers = [(proposer, proposed_at.min(outcome.stamp(&record::proposer_key(proposer))))].into();
        self.note_seen(&Progress { epoch: outcome.get(record::EPOCH)?.unwrap_or(0), changes: 0, proposers });
        Ok(())
    }

    /// Runs a transaction with more conditions than the catalog takes, all on the state or on locks, or one on all names.
    /// They are checked here, and it expects only that the state has not changed since.
    async fn transact_condensed(&self, transaction: Transaction) -> Result<Outcome> {
        let Transaction { expected, changes, reads, names_digest, .. } = transaction;
        let look = Transaction { reads, ..Transaction::default() };
        let look = look.read(Read::Prefix, record::STATE).read(Read::Prefix, record::LOCKS);
        let mut outcome = self.transact(&look).await?;
        for _ in 0..CONDENSED_TRIES_MAX {
            let has_other_names = |digest| {
                digest != notice::names_digest(outcome.found.iter().map(|(key, stored)| (key, &stored.value)))
                    || outcome.found.keys().any(|key| key.starts_with(record::PROPOSALS))
            };
            if expected.iter().any(|(key, stamp)| outcome.stamp(key) != *stamp)
                || names_digest.is_some_and(has_other_names)
            {
                break;
            }
            let condensed = Transaction { changes: changes.clone(), ..look.clone() };
            outcome = self.transact(&condensed.expect(record::STATE_STAMP, outcome.stamp(record::STATE_STAMP))).await?;
        }
        Ok(outcome)
    }

    /// Returns once a proposal of the view has been enacted, by this node or another.
    pub async fn enact(&self, key: &str, known: KnownProposal) -> Result<()> {
        // Its writer may have found the catalog damaged in a key that has not changed, which no patched view shows.
        self.transact(&Transaction::default().read(Read::Prefix, record::STATE)).await?;
        self.take_steps(key, known, Vec::new(), false).await.map(drop)
    }

    /// Gives an outcome in which the proposal has been enacted, and the bystanders to the warning that came just before.
    async fn take_steps(
        &self,
        key: &str,
        mut known: KnownProposal,
        reads: Vec<Read>,
        is_own: bool,
    ) -> Result<(Outcome, BTreeSet<NodeId>)> {
        let key = proposal_key(key);
        loop {
            let step = Transaction { reads: reads.clone(), ..Transaction::default() };
            let step = step.expect(&key, known.stamp).read(Read::Key, &key).read(Read::Stamp, record::MAP);
            let mut warned = BTreeSet::new();
            let outcome = match (self.await_next_step(&known, is_own).await?, known.proposal.clone()) {
                (Waited::InVain { suspend_by }, proposal) => {
                    let suspend = step.put(&key, &Proposal { is_suspended: true, ..proposal });
                    self.transact_by(suspend_by, suspend).await?
                }
                (Waited::Enough { .. }, Proposal { is_suspended: true, changes, .. }) => {
                    let resumed = Proposal { is_suspended: false, changes, was_resumed: true };
                    self.transact(&step.put(&key, &resumed)).await?
                }
                (Waited::Enough { bystanders }, Proposal { changes, .. }) => {
                    warned = bystanders;
                    self.transact(&Transaction { changes, ..step }.set(&key, None)).await?
                }
            };
            match outcome.found.get(&key).filter(|stored| stored.created == known.created) {
                Some(stored) => known = KnownProposal::read(stored, &outcome)?,
                None => return Ok((outcome, warned)),
            }
        }
    }

    /// Waits until a proposal has its margin and all nodes know of it as it is, or until it had better be suspended.
    async fn await_next_step(&self, known: &KnownProposal, is_own: bool) -> Result<Waited> {
        let Proposal { is_suspended, was_resumed, .. } = known.proposal;
        let in_vain = async |after, may_suspend: bool| {
            sleep(after).await;
            self.vouches_until(known.stamp).filter(|_| may_suspend && !is_suspended)
        };
        tokio::select! {
            biased;
            margin = self.await_margin() => margin?,
            Some(suspend_by) = in_vain(if was_resumed { SUSPEND_AGAIN_AFTER } else { SUSPEND_AFTER }, true) => {
                return Ok(Waited::InVain { suspend_by });
            }
        }
        // Only once, or a node that hears of things late would have it suspended for ever.
        tokio::select! {
            biased;
            bystanders = self.warn_of(known, is_own) => Ok(Waited::Enough { bystanders }),
            Some(suspend_by) = in_vain(SUSPEND_AFTER, !was_resumed) => Ok(Waited::InVain { suspend_by }),
        }
    }

    /// Looks after the proposals whose writers have died. Some voter lives as long as the catalog does.
    pub async fn tend_proposals(self: Arc<Self>) {
        let mut writers = BTreeMap::new();
        loop {
            self.proposed.notified().await;
            if !self.is_caretaker() {
                continue;
            }
            let (state, before, mut enactments) = (self.view().state, std::mem::take(&mut writers), Vec::new());
            for (key, known) in &state.proposals {
                let number = self.heartbeat_of_writer(&state, known).await;
                let unchanged = before.get(&known.created).copied().filter(|(last, _)| *last == number);
                let (_, since) = *writers.entry(known.created).or_insert(unchanged.unwrap_or((number, Instant::now())));
                if number.is_none() || since.elapsed() > WRITER_SILENT_FOR_MAX {
                    enactments.push(self.enact(key, known.clone()));
                }
            }
            if !matches!(timeout(TEND_FOR, try_join_all(enactments)).await, Ok(Ok(_))) {
                tracing::warn!("a change is waiting for the catalog's voters, or for a lease to run out");
            }
        }
    }

    /// The number of the last heartbeat of a proposal's writer, if that says that the write still runs.
    async fn heartbeat_of_writer(&self, state: &State, known: &KnownProposal) -> Option<u64> {
        let (key, write) = known.proposal.changes.iter().find_map(|(key, _)| state.writes.get_key_value(key))?;
        let heartbeat = self.heartbeat_at(&write.record.coordinator).await.ok()??;
        heartbeat.writes.iter().any(|(running, _)| running == key).then_some(heartbeat.number)
    }

    /// Returns once all that the catalog had at the call is in more logs than a bare quorum.
    pub async fn await_margin(&self) -> Result<()> {
        tokio::select! {
            biased;
            () = self.with_margin() => Ok(()),
            reason = self.margin_is_hopeless() => Err(Error::Unreachable(reason)),
        }
    }

    /// The same for what can as well be done later. Tells whether it is so.
    pub async fn has_margin(&self) -> bool {
        timeout(MARGIN_SHOWS_WITHIN, self.with_margin()).await.is_ok()
    }

    async fn margin_is_hopeless(&self) -> String {
        let wait = self.context.unreachable_timeout();
        let deadline = Instant::now() + wait;
        let mut step = self.backend.succession();
        sleep(wait / 4).await;
        let has_leader = matches!(timeout_at(deadline, self.refresh()).await, Ok(Ok(_)));
        let mut progressed = has_leader.then(Instant::now);
        sleep_until(deadline).await;
        // A leader replaces the lost voters, if there are nodes to take their members.
        loop {
            let (now, latest_step) = (Instant::now(), self.backend.succession());
            if std::mem::replace(&mut step, latest_step) != latest_step {
                progressed = Some(now);
            }
            let is_stalled = progressed.is_none_or(|at| now - at >= SUCCESSION_STALLED_FOR_MAX);
            let map = self.view().map;
            let (up, needed) = (map.up().count(), voters_for_a_change(map.node_count()));
            if up < needed {
                let remedy = "start or add one, or retire a lost one";
                return format!("a change needs {needed} nodes and {up} are up: {remedy}");
            } else if is_stalled || now >= deadline + SUCCESSION_AWAITED_FOR_MAX {
                return "too few of the catalog's voters are reachable to make a change".into();
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

fn proposal_key(key: &str) -> String {
    format!("{}{key}", record::PROPOSALS)
}
