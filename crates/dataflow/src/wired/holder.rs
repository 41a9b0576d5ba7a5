//! An open stage on the node that runs it: finding, building and asking its circuits.
//!
//! Each pass of a circuit has a fixed cost, so one circuit serves a whole run of shards. A request's shards are divided into the runs that
//! have a circuit here, and the rest. So a node that takes over some shards of another keeps what it has for its own.

use std::cmp::Reverse;
use std::sync::{Arc, OnceLock};

use algebra::{Edits, Plan, without_aliases};
use bytes::Bytes;
use circuit::Report;
use cluster::Shard;
use exact::{Cause, Code, Result};
use fallback::Fallback;
use futures::future::{BoxFuture, OptionFuture};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use term_executor::{Answer, Limits, Trace};

use super::Unwired;
use super::company::{Company, Shared};
use super::kept::{Kept, StageKey, Standing, forebears, is_wanted, kin, room_bytes, standing};
use super::ready::Ready;
use crate::budget::Held;
use crate::cache::Key;
use crate::cached::Piece;
use crate::input::{Input, batch_of};
use crate::pools::Permit;
use crate::step::{Started, Step};

/// A node's shards get a further circuit, and so a further core, for each so many terms.
const RUN_TERMS_MIN: u64 = 250_000;
/// While it is built, a circuit may take so many times what it is to keep.
const BUILDING_TIMES: usize = 3;
/// However far the thresholds shrink, a scenario has this much memory in a circuit.
const ANSWER_BYTES_MIN: usize = 256 << 10;

/// What travels beside an open stage.
#[derive(Serialize, Deserialize)]
pub(crate) struct Wire {
    /// Absent if it is too small for a circuit.
    pub(super) key: Option<StageKey>,
    /// Only its coordinator has it.
    #[serde(skip)]
    pub plan: Option<Arc<EncodedPlan>>,
    pub edits: Arc<Edits>,
    aim: Aim,
    /// Of this node's runs, and of those that others have told it of.
    #[serde(skip)]
    pub tally: Mutex<Tally>,
    #[serde(skip)]
    company: OnceLock<Arc<Company>>,
}

/// An open stage's plan, as it is sent.
pub(crate) struct EncodedPlan {
    pub key: Key,
    pub bytes: OnceLock<Bytes>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Aim {
    Answer,
    /// Only to carry the circuits that scenarios have wanted over a refresh. It gives no rows.
    Follow,
    /// The edits are the baseline's. It gives rows only if it `is_read`.
    Build {
        is_read: bool,
        is_wanted: bool,
    },
}

/// How the runs of an open stage went. One that was hedged may count twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// By a circuit.
    pub answered: u32,
    /// Those of them whose rows another statement has computed.
    pub shared: u32,
    /// Scanned, since theirs is not built yet.
    pub missing: u32,
    /// Scanned, since it cannot be built, or the scenario did not fit in it.
    pub refused: u32,
    /// How many terms refreshes have changed since the circuits were built.
    pub behind: u64,
    /// Whether one asks to be built again.
    pub is_worn: bool,
    pub report: Report,
    /// Of the scans.
    pub trace: Trace,
}

impl Tally {
    /// The terms that were scanned, and the rows that circuits have computed again. Not those that a sieve has only passed over.
    pub fn rows_read(&self) -> u64 {
        self.trace.terms_read + self.report.work.iter().map(|work| work.recomputed).sum::<u64>()
    }

    pub(crate) fn add(&mut self, other: Tally) {
        self.answered += other.answered;
        self.shared += other.shared;
        self.missing += other.missing;
        self.refused += other.refused;
        self.behind += other.behind;
        self.is_worn |= other.is_worn;
        self.report.add(other.report);
        self.trace.add(other.trace);
    }
}

impl Wire {
    pub(super) fn new(key: Option<StageKey>, plan: Option<Arc<EncodedPlan>>, edits: Arc<Edits>, aim: Aim) -> Wire {
        Wire { key, plan, edits, aim, tally: Mutex::default(), company: OnceLock::new() }
    }

    /// The same, but for its tally.
    pub fn with_edits(&self, edits: Edits) -> Wire {
        Wire::new(self.key, self.plan.clone(), Arc::new(edits), self.aim)
    }

    pub fn builds(&self) -> bool {
        self.aim != Aim::Answer
    }

    /// That of the circuit for these shards, and the cached terms that it is for. A piece that is made again may have its rows in another order.
    fn key_for(&self, stage: StageKey, step: &Step, shards: &[Shard]) -> Result<(Key, term_executor::Inputs)> {
        let (mut digests, mut leaves) = (vec![], term_executor::Inputs::new());
        for (source, input) in step.inputs.iter() {
            if let Input::Cached(table) = input {
                let pieces = table.pieces(&step.dataflow.node.cache, shards)?;
                digests.extend(pieces.iter().map(|piece| piece.digest()));
                leaves.insert(source.clone(), Piece::parts(&pieces));
            }
        }
        Ok((stage.key.part(&(shards, digests)), leaves))
    }

    /// Why no circuit would answer a run for these shards, if that can be told at once.
    pub(super) fn lack(&self, step: &Step, shards: &[Shard]) -> Result<Option<Unwired>> {
        let (Some(stage), circuits) = (self.key, &step.dataflow.node.circuits) else {
            return Ok(Some(Unwired::Needless));
        };
        Ok(match standing(circuits, &self.key_for(stage, step, shards)?.0) {
            Standing::Ready(_) => None,
            Standing::Missing => kin(circuits, &stage, shards).is_empty().then_some(Unwired::NotBuilt),
            Standing::Refused(reason) => Some(reason),
        })
    }

    /// Whether a circuit will answer the run from its own copies of the terms.
    pub fn reads_no_segment(&self, step: &Step, shards: &[Shard]) -> bool {
        let key = self.key.and_then(|stage| self.key_for(stage, step, shards).ok());
        let standing = key.map(|(key, _)| standing(&step.dataflow.node.circuits, &key));
        matches!(standing, Some(Standing::Ready(ready)) if !ready.reads_segments())
    }

    /// In the place of [`Step::start`].
    pub async fn start(&self, step: &Step, shards: &[Shard], permit: Option<&Permit>) -> Result<Started> {
        if let Some(stage) = self.key
            && let Some(answer) = self.ask_circuit(stage, step, shards, permit).await?
        {
            return Ok(Started::Terms(answer));
        }
        let mut filled = step.clone();
        (filled.plan, filled.wire) = (Arc::new(without_aliases(self.edits.fill(Plan::clone(&step.plan))?)), None);
        let started = filled.start_filled(shards, permit).await?;
        if let Started::Terms(Answer { trace, .. }) | Started::Remainder(_, trace) = &started {
            self.tally.lock().trace.add(trace.clone());
        }
        Ok(started)
    }

    /// None if the run has to be scanned.
    async fn ask_circuit(
        &self,
        stage: StageKey,
        step: &Step,
        shards: &[Shard],
        permit: Option<&Permit>,
    ) -> Result<Option<Answer>> {
        let (key, cached) = self.key_for(stage, step, shards)?;
        let mut standing = standing(&step.dataflow.node.circuits, &key);
        if matches!(standing, Standing::Missing) && stage.lineage.is_some() {
            standing = self.follow((stage, key), step, shards, permit).boxed().await?;
        }
        if matches!(self.aim, Aim::Build { .. })
            && wants_building(&standing, is_wanted(&step.dataflow.node.circuits, &key))
        {
            standing = self.build((stage, key), step, shards, cached.clone()).boxed().await?;
        }
        let ready = match standing {
            _ if matches!(self.aim, Aim::Follow | Aim::Build { is_read: false, .. }) => {
                return Ok(Some(Answer { batch: batch_of(&step.types(), &[]), trace: Trace::default() }));
            }
            Standing::Ready(ready) => ready,
            Standing::Missing => return Ok(self.note("missing", |tally| tally.missing += 1)),
            Standing::Refused(_) => return Ok(self.note("refused", |tally| tally.refused += 1)),
        };
        let (node, behind) = (&step.dataflow.node, ready.terms_behind());
        let is_worn = !self.builds() && node.circuits.get::<Kept>(&key).is_some() && ready.pay();
        let computing = async {
            let (edits, limits) = (step.edits_for(&self.edits, shards).await?, step.circuit_limits());
            let leaves = ready.leaves(step, shards, cached).await?;
            step.compute(shards, permit, move || ready.answer(&edits, &leaves, limits)).await
        };
        let rows = match self.company.get() {
            Some(company) => company.rows(key, permit.is_none(), &node.transit, computing).await,
            None => computing.await.map(|(batch, report)| Shared::Own(batch, report)),
        };
        let (batch, report, shared) = match rows {
            Ok(Shared::Own(batch, report)) => (batch, report, 0),
            Ok(Shared::Taken(batch, report)) => (batch, report, 1),
            Err(error) if error.code == Code::OUT_OF_MEMORY && error.cause() == Cause::TooLarge => {
                return Ok(self.note("too_large", |tally| tally.refused += 1));
            }
            Err(error) => return Err(error),
        };
        let (trace, own) =
            (report.trace.clone(), Tally { answered: 1, shared, behind, is_worn, report, ..Tally::default() });
        self.note(if shared > 0 { "shared" } else { "answered" }, |tally| tally.add(own));
        Ok(Some(Answer { batch, trace }))
    }

    fn note(&self, outcome: &'static str, count: impl FnOnce(&mut Tally)) -> Option<Answer> {
        if !self.builds() {
            metrics::counter!("whatif_circuit_runs_total", "outcome" => outcome).increment(1);
        }
        count(&mut self.tally.lock());
        None
    }

    /// Makes this version's circuit of another's, if there is one.
    async fn follow(
        &self,
        (stage, key): (StageKey, Key),
        step: &Step,
        shards: &[Shard],
        permit: Option<&Permit>,
    ) -> Result<Standing> {
        let circuits = &step.dataflow.node.circuits;
        // Scenarios wait for each other, but never for work of a lower priority, nor while they keep a permit from it.
        let waits = !self.builds() && permit.is_none();
        let _turn = OptionFuture::from(waits.then(|| circuits.turn(key.part(&"following")))).await;
        let (known, kin) = (standing(circuits, &key), kin(circuits, &stage, shards));
        let Some((other_key, other)) = kin.first().filter(|_| circuits.peek::<Kept>(&key).is_none()) else {
            return Ok(known);
        };
        let is_wanted = is_wanted(circuits, other_key);
        let Ok(other) = &other.outcome else {
            return Ok(keep(
                (stage, key),
                step,
                shards,
                (Err(Unwired::TooLarge), "still_too_large"),
                (other.room_bytes, false),
            ));
        };
        if self.aim == Aim::Follow && !is_wanted {
            return Ok(known);
        }
        let followed = match other.follow(step, shards, permit).await {
            Err(error) if Fallback::Uncached.answers(&error) => None,
            followed => followed?,
        };
        for (key, forebear) in forebears(circuits, &stage, shards) {
            match followed {
                // What they share is counted once.
                Some(_) => circuits.insert(key, forebear, 0),
                None => circuits.remove::<Kept>(&key),
            }
        }
        Ok(match (standing(circuits, &key), followed) {
            (Standing::Missing, Some(ready)) => {
                keep((stage, key), step, shards, (Ok(Arc::new(ready)), "followed"), (0, is_wanted))
            }
            (known, _) => known,
        })
    }

    async fn build(
        &self,
        (stage, key): (StageKey, Key),
        step: &Step,
        shards: &[Shard],
        cached: term_executor::Inputs,
    ) -> Result<Standing> {
        if fail::eval("circuit::never_built", drop).is_some() {
            return std::future::pending().await;
        }
        let circuits = &step.dataflow.node.circuits;
        let _turn = circuits.turn(key).await;
        let is_wanted = matches!(self.aim, Aim::Build { is_wanted: true, .. }) || is_wanted(circuits, &key);
        let room_bytes = match standing(circuits, &key) {
            known if !wants_building(&known, is_wanted) => return Ok(known),
            Standing::Ready(worn) => room_bytes(circuits, worn.size_bytes(), is_wanted),
            _ => room_bytes(circuits, 0, is_wanted),
        };
        if circuits.peek::<Kept>(&key).is_some_and(|(kept, _)| kept.rules_out(room_bytes)) {
            return Ok(Standing::Refused(Unwired::TooLarge));
        }
        let memory_bytes = (room_bytes * BUILDING_TIMES).min(circuits.quota_bytes());
        let limits = Limits { memory_bytes, thresholds: step.dataflow.thresholds };
        let leaves = step.leaves(shards, cached).await?;
        let (outcome, bug) = match Ready::build(step, shards, self.edits.clone(), leaves, limits).await {
            Ok(ready) if ready.size_bytes() > room_bytes => ((Err(Unwired::TooLarge), "too_large"), None),
            Ok(ready) => ((Ok(Arc::new(ready)), "built"), None),
            Err(error) if error.cause() == Cause::TooLarge => ((Err(Unwired::TooLarge), "too_large"), None),
            Err(error) if Fallback::Uncached.answers(&error) => ((Err(Unwired::BaselineFails), "failed"), None),
            Err(error) if matches!(error.cause(), Cause::Bug | Cause::Crash | Cause::OpenParameter) => {
                // Perhaps nobody waits for this error, and then only this tells of it.
                Fallback::Uncached.count(error.cause());
                ((Err(Unwired::BaselineFails), "failed"), Some(error))
            }
            Err(error) => return Err(error),
        };
        forebears(circuits, &stage, shards).iter().for_each(|(key, _)| circuits.remove::<Kept>(key));
        // One that was only tried ahead is tried again with any more room.
        let tried_bytes = if is_wanted { room_bytes } else { room_bytes / 2 };
        let standing = keep((stage, key), step, shards, outcome, (tried_bytes, is_wanted));
        bug.map_or(Ok(standing), Err)
    }
}

fn wants_building(standing: &Standing, is_wanted: bool) -> bool {
    match standing {
        Standing::Ready(ready) => is_wanted && ready.is_worn(),
        Standing::Missing => true,
        Standing::Refused(_) => false,
    }
}

/// Puts an outcome in the cache, and counts it under its label.
fn keep(
    (stage, key): (StageKey, Key),
    step: &Step,
    shards: &[Shard],
    (outcome, label): (Result<Arc<Ready>, Unwired>, &'static str),
    (room_bytes, is_wanted): (usize, bool),
) -> Standing {
    let name = |input: &Input| {
        if let Input::Committed(found, _) = input { Some(found.entry.table.name.clone()) } else { None }
    };
    let name = step.inputs.values().find_map(name).filter(|_| stage.lineage.is_some());
    let kept =
        Arc::new(Kept { stage, shards: shards.to_vec(), outcome, room_bytes, name, outdated_at: OnceLock::new() });
    let circuits = &step.dataflow.node.circuits;
    circuits.insert_as(key, kept.clone(), kept.size_bytes(), is_wanted);
    metrics::counter!("whatif_circuit_builds_total", "outcome" => label).increment(1);
    kept.standing(circuits)
}

impl Step {
    /// From now on it shares its circuits' rows with the statements that ask the same. To be called before it waits in any line.
    pub(crate) fn seek_company(&self) {
        let Some(wire) = self.wire.as_ref().filter(|wire| !wire.builds()) else { return };
        if let Some(stage) = wire.key.filter(|_| self.inputs.values().all(|input| input.relation().is_some())) {
            wire.company.get_or_init(|| self.dataflow.node.companies.join(stage.key, &wire.edits));
        }
    }

    pub(super) fn circuit_limits(&self) -> Limits {
        let limits = self.limits();
        Limits { memory_bytes: limits.memory_bytes.max(ANSWER_BYTES_MIN), ..limits }
    }

    /// Its own, and those of the stages that it reads as they are run.
    pub(crate) fn wires(&self) -> impl Iterator<Item = &Arc<Wire>> {
        self.wire.iter().chain(self.wired_inputs().filter_map(|step| step.wire.as_ref()))
    }

    pub(crate) fn wired_inputs(&self) -> impl Iterator<Item = &Step> {
        self.inputs.values().filter_map(|input| if let Input::Wired(rows) = input { Some(&rows.step) } else { None })
    }

    /// How some shards are divided into runs, if it has to do with circuits.
    pub(crate) fn wired_runs(&self, shards: &[Shard]) -> Option<Vec<Vec<Shard>>> {
        let (stage, builds) = self.wires().find_map(|wire| Some((wire.key?, wire.builds())))?;
        let mut known = self.dataflow.node.circuits.all::<Kept>();
        known.retain(|kept| kept.stage.is_akin(&stage) && !kept.shards.is_empty());
        known.sort_by_key(|kept| (kept.stage != stage, Reverse(kept.shards.len())));
        let (mut runs, mut left) = (vec![], shards.to_vec());
        left.sort_unstable();
        for built in known {
            if built.shards.iter().all(|shard| left.binary_search(shard).is_ok()) {
                left.retain(|shard| built.shards.binary_search(shard).is_err());
                runs.push(built.shards.clone());
            }
        }
        let shards_a_run = if builds { self.shards_a_circuit(left.len()) } else { self.shards_a_run(left.len()) };
        runs.extend(left.chunks(shards_a_run).map(<[Shard]>::to_vec));
        Some(runs)
    }

    fn shards_a_circuit(&self, shards: usize) -> usize {
        let sharded = self.inputs.values().filter_map(Input::relation).filter(|it| !it.is_replicated());
        let terms = sharded.map(|it| it.statistics.rows).sum::<u64>() * shards as u64
            / u64::from(self.dataflow.cluster.shard_count());
        let runs = (terms / self.dataflow.thresholds.shrink(RUN_TERMS_MIN)) as usize;
        shards.div_ceil(runs.clamp(1, self.dataflow.node.cores)).max(1)
    }

    /// All its rows for these shards, in as many runs as its circuits take. Boxed, since a step's input may be another.
    pub(crate) fn collect_runs<'a>(
        &'a self,
        shards: &'a [Shard],
        permit: Option<&'a Permit>,
    ) -> BoxFuture<'a, Result<Held>> {
        Box::pin(async move {
            let runs = self.wired_runs(shards).unwrap_or_else(|| vec![shards.to_vec()]);
            let runs = Vec::from_iter(runs.iter().map(Vec::as_slice));
            let mut all = self.dataflow.node.transit.hold();
            let own = self.run_each(runs, |shards| self.collect_with(shards, permit).map_ok(|(rows, _)| rows)).await?;
            own.into_iter().for_each(|rows| all.append(rows));
            Ok(all)
        })
    }
}
