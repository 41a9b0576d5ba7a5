//! An open stage on the node that runs it: finding and asking its circuits.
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
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use term_executor::{Answer, Limits, Trace};

use super::Unwired;
use super::company::{Company, Shared};
use super::kept::{Kept, StageKey, Standing, kin, standing};
use super::upkeep::{Lack, Run};
use crate::budget::Held;
use crate::cache::Key;
use crate::cached::Piece;
use crate::input::{Input, batch_of};
use crate::pools::Permit;
use crate::step::{Started, Step};

/// A node's shards get a further circuit, and so a further core, for each so many rows of work. To run them takes about a pass's fixed cost.
const RUN_WORK_MIN: u64 = 400_000;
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
    /// Whether a holder would build one: it lacks it and has room, or it is worn.
    pub asks_building: bool,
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
        self.asks_building |= other.asks_building;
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
        let run = Run { step, stage, shards, key: self.key_for(stage, step, shards)?.0 };
        Ok(match standing(circuits, &run.key) {
            Standing::Ready(_) => None,
            Standing::Missing if !kin(circuits, &stage, shards).is_empty() => None,
            Standing::Missing if run.note_scan() == Lack::Room => Some(Unwired::TooLarge),
            Standing::Missing => Some(Unwired::NotBuilt),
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
        let (run, mut standing) = (Run { step, stage, shards, key }, standing(&step.dataflow.node.circuits, &key));
        if matches!(standing, Standing::Missing) && stage.lineage.is_some() {
            standing = run.follow(self.aim, permit).boxed().await?;
        }
        if let Aim::Build { is_wanted, .. } = self.aim {
            standing = run.build(is_wanted, &self.edits, cached.clone()).boxed().await?;
        }
        let ready = match standing {
            _ if matches!(self.aim, Aim::Follow | Aim::Build { is_read: false, .. }) => {
                return Ok(Some(Answer { batch: batch_of(&step.types(), &[]), trace: Trace::default() }));
            }
            Standing::Ready(ready) => ready,
            Standing::Missing if self.builds() => return Ok(None),
            Standing::Missing => {
                return Ok(match run.note_scan() {
                    Lack::Room => self.note("refused", |tally| tally.refused += 1),
                    lack => self.note(if lack == Lack::Own { "stand_in" } else { "missing" }, |tally| {
                        tally.add(Tally { missing: 1, asks_building: lack == Lack::Build, ..Tally::default() })
                    }),
                });
            }
            Standing::Refused(_) => return Ok(self.note("refused", |tally| tally.refused += 1)),
        };
        let (node, behind) = (&step.dataflow.node, ready.terms_behind());
        let asks_building = !self.builds() && node.circuits.get::<Kept>(&key).is_some() && ready.pay();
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
            (report.trace.clone(), Tally { answered: 1, shared, behind, asks_building, report, ..Tally::default() });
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
        known.sort_by_key(|kept| (kept.stage.key != stage.key, Reverse(kept.shards.len())));
        let (mut runs, mut left) = (vec![], shards.to_vec());
        left.sort_unstable();
        for built in known {
            if built.shards.iter().all(|shard| left.binary_search(shard).is_ok()) {
                left.retain(|shard| built.shards.binary_search(shard).is_err());
                runs.push(built.shards.clone());
            }
        }
        let shards_a_run =
            if builds { self.shards_a_circuit(&stage, left.len()) } else { self.shards_a_run(left.len()) };
        runs.extend(left.chunks(shards_a_run).map(<[Shard]>::to_vec));
        Some(runs)
    }

    pub(super) fn shards_a_circuit(&self, stage: &StageKey, shards: usize) -> usize {
        let work = (stage.work / u64::from(self.dataflow.cluster.shard_count())).saturating_mul(shards as u64);
        let runs = (work / self.dataflow.thresholds.shrink(RUN_WORK_MIN)) as usize;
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
