//! An open stage on the node that runs it: finding, building and asking its circuits.
//!
//! Each pass of a circuit has a fixed cost, so one circuit serves a whole run of shards. A request's shards are divided into the runs that
//! have a circuit here, and the rest. So a node that takes over some shards of another keeps what it has for its own.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use algebra::{Edits, Plan, without_aliases};
use circuit::{Circuit, Report};
use cluster::Shard;
use exact::{Cause, Code, Result};
use fallback::Fallback;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use term_executor::{Answer, Limits, Trace};

use super::Unwired;
use crate::budget::Held;
use crate::cache::{Cache, Key};
use crate::cached::Piece;
use crate::input::{Input, batch_of};
use crate::pools::Permit;
use crate::step::{Started, Step};

/// A node's shards get a further circuit, and so a further core, for each so many terms.
const RUN_TERMS_MIN: u64 = 250_000;
/// A new circuit displaces only those that have been idle for so long. Otherwise too many would each be built in turn.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(30);
/// However far the thresholds shrink, a scenario has this much memory in a circuit.
const ANSWER_BYTES_MIN: usize = 256 << 10;

/// What travels beside an open stage.
#[derive(Serialize, Deserialize)]
pub(crate) struct Wire {
    /// Stands for the stage and its stored inputs. Absent if it is too small for a circuit.
    pub(super) key: Option<Key>,
    pub edits: Arc<Edits>,
    aim: Aim,
    /// Of this node's runs, and of those that others have told it of.
    #[serde(skip)]
    pub tally: Mutex<Tally>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Aim {
    Answer,
    /// The edits are the baseline's. It gives no rows.
    Build,
    BuildAndRun,
}

/// How the runs of an open stage went. One that was hedged may count twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// By a circuit.
    pub answered: u32,
    /// Scanned, since theirs is not built yet.
    pub missing: u32,
    /// Scanned, since it cannot be built, or the scenario did not fit in it.
    pub refused: u32,
    pub report: Report,
    /// Of the scans.
    pub trace: Trace,
}

/// What has come of building a circuit.
struct Built {
    stage: Key,
    /// They ascend.
    shards: Vec<Shard>,
    outcome: Result<Arc<Circuit>, Unwired>,
    /// What it was allowed.
    room_bytes: usize,
}

pub(super) enum Standing {
    Built(Arc<Circuit>),
    Missing,
    Refused(Unwired),
}

impl Tally {
    /// The terms that were scanned, and the rows that circuits have computed again. Not those that a sieve has only passed over.
    pub fn rows_read(&self) -> u64 {
        self.trace.terms_read + self.report.work.iter().map(|work| work.recomputed).sum::<u64>()
    }

    pub(crate) fn add(&mut self, other: Tally) {
        self.answered += other.answered;
        self.missing += other.missing;
        self.refused += other.refused;
        self.report.add(other.report);
        self.trace.add(other.trace);
    }
}

/// What a new circuit may take.
fn room_bytes(circuits: &Cache) -> usize {
    circuits.spare_bytes(GIVES_WAY_AFTER).min(circuits.quota_bytes() / 2)
}

impl Built {
    fn standing(&self, circuits: &Cache) -> Standing {
        match &self.outcome {
            Ok(circuit) => Standing::Built(circuit.clone()),
            Err(Unwired::TooLarge) if room_bytes(circuits) / 2 > self.room_bytes => Standing::Missing,
            Err(reason) => Standing::Refused(*reason),
        }
    }
}

impl Wire {
    pub(super) fn new(key: Option<Key>, edits: Arc<Edits>, aim: Aim) -> Wire {
        Wire { key, edits, aim, tally: Mutex::default() }
    }

    /// The same, but for its tally.
    pub fn with_edits(&self, edits: Edits) -> Wire {
        Wire::new(self.key, Arc::new(edits), self.aim)
    }

    pub fn builds(&self) -> bool {
        self.aim != Aim::Answer
    }

    /// That of the circuit for these shards, and the cached terms that it is for. A piece that is made again may have its rows in another order.
    fn key_for(&self, stage: Key, step: &Step, shards: &[Shard]) -> Result<(Key, term_executor::Inputs)> {
        let (mut digests, mut leaves) = (vec![], term_executor::Inputs::new());
        for (source, input) in step.inputs.iter() {
            if let Input::Cached(table) = input {
                let pieces = table.pieces(&step.dataflow.node.cache, shards)?;
                digests.extend(pieces.iter().map(|piece| piece.digest()));
                leaves.insert(source.clone(), Piece::parts(&pieces));
            }
        }
        Ok((stage.part(&(shards, digests)), leaves))
    }

    pub(super) fn standing(&self, step: &Step, shards: &[Shard]) -> Result<Standing> {
        let Some(stage) = self.key else { return Ok(Standing::Refused(Unwired::Needless)) };
        Ok(standing(&step.dataflow.node.circuits, &self.key_for(stage, step, shards)?.0))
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
        stage: Key,
        step: &Step,
        shards: &[Shard],
        permit: Option<&Permit>,
    ) -> Result<Option<Answer>> {
        let (key, cached) = self.key_for(stage, step, shards)?;
        let leaves = async || -> Result<term_executor::Inputs> {
            let mut leaves = step.leaves(shards).await?;
            leaves.extend(cached.clone());
            Ok(leaves)
        };
        let mut standing = standing(&step.dataflow.node.circuits, &key);
        if self.builds() && matches!(standing, Standing::Missing) {
            standing = self.build((stage, key), step, shards, leaves().await?).boxed().await?;
        }
        let circuit = match standing {
            _ if self.aim == Aim::Build => {
                return Ok(Some(Answer { batch: batch_of(&step.types(), &[]), trace: Trace::default() }));
            }
            Standing::Built(circuit) => circuit,
            Standing::Missing => return Ok(self.note("missing", |tally| tally.missing += 1)),
            Standing::Refused(_) => return Ok(self.note("refused", |tally| tally.refused += 1)),
        };
        let edits = step.edits_for(&self.edits, shards).await?;
        let (leaves, mut limits) = (leaves().await?, step.limits());
        limits.memory_bytes = limits.memory_bytes.max(ANSWER_BYTES_MIN);
        let work = move || match circuit.answer(&edits, &leaves, limits) {
            Err(error) if error.code == Code::OUT_OF_MEMORY && error.cause() == Cause::TooLarge => Ok(None),
            answered => answered.map(Some),
        };
        let Some((batch, report)) = step.compute(shards, permit, work).await? else {
            return Ok(self.note("too_large", |tally| tally.refused += 1));
        };
        let trace = report.trace.clone();
        self.note("answered", |tally| tally.add(Tally { answered: 1, report, ..Tally::default() }));
        Ok(Some(Answer { batch, trace }))
    }

    fn note(&self, outcome: &'static str, count: impl FnOnce(&mut Tally)) -> Option<Answer> {
        if !self.builds() {
            metrics::counter!("whatif_circuit_runs_total", "outcome" => outcome).increment(1);
        }
        count(&mut self.tally.lock());
        None
    }

    async fn build(
        &self,
        (stage, key): (Key, Key),
        step: &Step,
        shards: &[Shard],
        leaves: term_executor::Inputs,
    ) -> Result<Standing> {
        let circuits = &step.dataflow.node.circuits;
        let _turn = circuits.turn(key).await;
        let known = standing(circuits, &key);
        if !matches!(known, Standing::Missing) {
            return Ok(known);
        }
        let permit = step.pool().permit(false).await?;
        let (plan, edits, room_bytes) = (step.plan.clone(), self.edits.clone(), room_bytes(circuits));
        let limits = Limits { memory_bytes: room_bytes, thresholds: step.dataflow.thresholds };
        let work = move || Circuit::build(&plan, &edits.parameters, &leaves, limits).map(Arc::new);
        let (outcome, name, bug) = match step.pool().compute(permit, work).await {
            Ok(circuit) => (Ok(circuit), "built", None),
            Err(error) if error.cause() == Cause::TooLarge => (Err(Unwired::TooLarge), "too_large", None),
            Err(error) if Fallback::Uncached.answers(&error) => (Err(Unwired::BaselineFails), "failed", None),
            Err(error) if matches!(error.cause(), Cause::Bug | Cause::Crash | Cause::OpenParameter) => {
                // Perhaps nobody waits for this error, and then only this tells of it.
                Fallback::Uncached.count(error.cause());
                (Err(Unwired::BaselineFails), "failed", Some(error))
            }
            Err(error) => return Err(error),
        };
        metrics::counter!("whatif_circuit_builds_total", "outcome" => name).increment(1);
        let bytes = outcome.as_ref().map_or(0, |circuit| circuit.size_bytes());
        let built = Arc::new(Built { stage, shards: shards.to_vec(), outcome, room_bytes });
        circuits.insert(key, built.clone(), bytes);
        bug.map_or_else(|| Ok(built.standing(circuits)), Err)
    }
}

fn standing(circuits: &Cache, key: &Key) -> Standing {
    circuits.get::<Built>(key).map_or(Standing::Missing, |built| built.standing(circuits))
}

impl Step {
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
        let mut known = self.dataflow.node.circuits.all_of::<Built>(stage.manifest());
        known.retain(|(_, built)| built.stage == stage && !built.shards.is_empty());
        known.sort_by_key(|(_, built)| Reverse(built.shards.len()));
        let (mut runs, mut left) = (vec![], shards.to_vec());
        left.sort_unstable();
        for (_, built) in known {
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
