//! The circuits of a capture's levels: asking them, and having them built.
//!
//! | They are built | By | Where |
//! |---|---|---|
//! | after the commit of a capture that is made afresh | the node that committed | everywhere |
//! | when a node makes a capture warm, as after a refresh or a restart | that node | its own |
//! | with a level that is made on demand | the node that makes it | everywhere |
//! | once a holder has had to do without one and has room, or has found it worn | the scenario's coordinator | everywhere |

use std::sync::Arc;
use std::time::Duration;

use cluster::Segment;
use dataflow::{Dataflow, Extent, Input, Inputs, Key, Open, StageRun, Unwired, Wired, Wiring};
use exact::{Result, Value};
use futures::FutureExt;
use provenance::{CostContext, Polynomials, Valuation, Want};
use statement::{Call, LevelCache};
use tables::{Found, from_cluster};
use tokio_util::sync::CancellationToken;

use super::unread::narrowed;
use super::{Attempt, Chore, Levels, Wanted, in_background};
use crate::stored::{Capture, terms_among};

/// A capture with no more terms in all is not decoded to see whether it needs circuits.
const NEGLIGIBLE_TERMS: u64 = 2000;
/// To read one in so many terms of a long scan takes about as long as any request.
const LIGHT_ONE_IN: u64 = 4;
/// A sieve passes over all terms. If it leaves fewer than one in so many, that is much of the work.
const SCATTERED_ONE_IN: u64 = 4;
/// A capture that took longer than both of these waits for its circuits. Nothing interrupts it then, so that has a bound.
const SLOW_FOR_ANY_ROWS: Duration = Duration::from_secs(2);
const SLOW_FOR_A_ROW: Duration = Duration::from_micros(1);
const AWAITED_MIN: Duration = Duration::from_secs(1);
const AWAITED_MAX: Duration = Duration::from_secs(10);

/// What circuits have done for one scenario.
pub(crate) struct Circuits {
    pub stages: Result<Vec<StageRun>, Unwired>,
    /// Absent unless it has a wiring.
    building: Option<Building>,
}

/// All that it takes to build a wiring's circuits.
#[derive(Clone)]
struct Building {
    dataflow: Dataflow,
    wiring: Arc<Wiring>,
    inputs: Inputs,
    parameters: Vec<Value>,
}

/// In the cache under a wiring's key: a scenario has waited for its circuits, and none has missed one since.
struct Awaited;

fn open<'a>(manifest: Segment, polynomials: &'a Polynomials, level: usize, tables: &dyn Fn(u32) -> Input) -> Open<'a> {
    let (plan, digest) = polynomials.open(level, |plan| Key::new(manifest, plan).digest());
    Open { manifest, plan, digest, inputs: terms_among(plan.sources(), tables) }
}

fn baseline_parameters(capture: &Capture) -> Vec<Value> {
    Valuation::baseline(&capture.declaration).parameters().to_vec()
}

impl Levels<'_> {
    /// Runs a level's wired stages for a scenario, and gives the plan that is left with its inputs. Without those, the level is to be scanned.
    /// That plan may have NULL at the positions that are `unread`.
    pub async fn ask_circuits(
        &self,
        call: &Call,
        level: usize,
        valuation: &Valuation<'_>,
        unread: &[usize],
    ) -> Result<(Circuits, Option<(algebra::Plan, Inputs)>)> {
        let dataflow = &call.dataflow;
        let unwired = |reason, building| Ok((Circuits { stages: Err(reason), building }, None));
        let Some(snapshot) = &self.found.snapshot else { return unwired(Unwired::Needless, None) };
        let (whole, edits) = (open(snapshot.id(), self.polynomials(), level, &|id| self.input(id)), valuation.edits());
        let narrowed = narrowed(&dataflow.node.cache, whole.manifest, (whole.plan, whole.digest), unread);
        let open = match narrowed.as_deref() {
            Some(own) => Open { plan: &own.plan, digest: own.digest, inputs: self.inputs(own.plan.sources()), ..whole },
            None => whole,
        };
        let wiring = match dataflow.wiring(&open, &edits)? {
            Ok(wiring) => wiring,
            Err(reason) => return unwired(reason, None),
        };
        let building = Building {
            dataflow: dataflow.detached(),
            wiring,
            inputs: open.inputs,
            parameters: baseline_parameters(self.capture),
        };
        let Building { wiring, inputs, .. } = &building;
        if call.settings.level_cache() == LevelCache::Wait && dataflow.node.cache.get::<Awaited>(&wiring.key).is_none()
        {
            building.build().boxed().await?;
            dataflow.node.cache.insert(wiring.key, Arc::new(Awaited), 0);
        }
        match dataflow.run_wired(wiring, inputs, edits).await? {
            Ok(Wired { plan, inputs, stages }) => {
                Ok((Circuits { stages: Ok(stages), building: Some(building) }, Some((plan, inputs))))
            }
            Err(reason) => unwired(reason, Some(building)),
        }
    }
}

impl Building {
    async fn build(&self) -> Result<()> {
        self.dataflow.build_circuits(&self.wiring, &self.inputs, &self.parameters, Extent::Wanted).await
    }
}

impl Circuits {
    /// What a level for just the scenario's shape could do for it, if circuits have shown that.
    pub fn want(&self, level_terms: u64, context: CostContext) -> Option<Want> {
        let (mut read, mut has_sifted) = (0, false);
        for tally in self.stages.as_ref().ok()?.iter().map(StageRun::tally) {
            if tally.missing + tally.refused > 0 {
                return None;
            }
            read += tally.rows_read();
            has_sifted |= tally.report.trace.sieves > 0;
        }
        Some(if has_sifted && read < level_terms / SCATTERED_ONE_IN {
            Want::Order
        } else if read < context.long_scan_terms / LIGHT_ONE_IN {
            Want::FewTerms
        } else {
            Want::LessWork
        })
    }

    /// For when the scenario's rows have been read. Gives the building of the circuits that it had to do without.
    pub fn conclude(&mut self) -> Option<Wanted> {
        let stages = self.stages.as_deref().unwrap_or_default();
        if stages.iter().any(StageRun::was_answered_by_circuit) {
            metrics::counter!("whatif_wired_scenarios_total").increment(1);
        }
        let lack = self.stages.as_ref().err().copied().or_else(|| stages.iter().find_map(StageRun::lack));
        if let Some(reason) = lack.filter(|reason| *reason != Unwired::Needless) {
            metrics::counter!("whatif_unwired_scenarios_total", "reason" => reason.label()).increment(1);
        }
        let has_missed = matches!(self.stages, Err(Unwired::NotBuilt)) || stages.iter().any(StageRun::wants_building);
        let building = self.building.take().filter(|_| has_missed)?;
        let (node, key) = (building.dataflow.node.clone(), building.wiring.key);
        node.cache.remove::<Awaited>(&key);
        let is_due = node.cache.get::<Attempt>(&key).is_none_or(|attempt| attempt.may_be_repeated());
        is_due.then(|| Chore::new(&node, key, || async move { building.build().await }).wanted())
    }
}

/// Builds those of the cached level if there is one, or else of all that scenarios may read, the smallest first.
async fn build_circuits(
    dataflow: &Dataflow,
    found: &Found,
    polynomials: &Polynomials,
    tables: &(dyn Fn(u32) -> Input + Sync),
    extent: Extent,
) -> Result<()> {
    let (Some(snapshot), Some(capture)) = (&found.snapshot, Capture::of(&found.entry)?) else { return Ok(()) };
    for level in polynomials.levels_to_prepare() {
        let open = open(snapshot.id(), polynomials, level, tables);
        if let Ok(wiring) = dataflow.wiring(&open, &Default::default())? {
            dataflow.build_circuits(&wiring, &open.inputs, &baseline_parameters(capture), extent).await?;
        }
    }
    Ok(())
}

/// How far the circuits of a capture that has just been committed have come. Either is also told if that has failed.
#[derive(Default)]
pub(crate) struct Progress {
    /// This node's have followed its refresh.
    followed: CancellationToken,
    built: CancellationToken,
}

impl Progress {
    /// Waits for what the first scenario needs, for a second or as long as the statement `took`, which read so many rows.
    ///
    /// To follow a refresh costs little. To build would add a fifth to most captures, whose first scenario can as well be a scan.
    /// But one that was slow for its rows has a residual that is slow to scan.
    pub async fn await_first_needs(&self, dataflow: &Dataflow, took: Duration, rows: u64) {
        let rows_a_core = rows / (dataflow.cluster.node_count() * dataflow.node.cores).max(1) as u64;
        let is_slow = took > SLOW_FOR_ANY_ROWS.max(SLOW_FOR_A_ROW.mul_f64(rows_a_core as f64));
        let needed = if is_slow { &self.built } else { &self.followed };
        _ = tokio::time::timeout(took.clamp(AWAITED_MIN, AWAITED_MAX), needed.cancelled()).await;
    }
}

/// Begins on all circuits of a capture that has just been committed, so that its first scenarios need not do without.
pub(crate) fn build_later(dataflow: Dataflow, name: String) -> Progress {
    let progress = Progress::default();
    let [following, building] = [&progress.followed, &progress.built].map(|token| token.clone().drop_guard());
    tokio::spawn(in_background(async move {
        let Some(snapshot) = dataflow.cluster.lookup(&name).await.map_err(from_cluster)? else { return Ok(()) };
        let (node, key, found) =
            (dataflow.node.clone(), Key::new(snapshot.id(), &"all circuits"), Found::new(snapshot)?);
        let following = found.entry.origin().is_some_and(|origin| origin.is_incremental()).then_some(following);
        let work = move || async move {
            let _building = building;
            let Some(Capture { polynomials, .. }) = Capture::of(&found.entry)? else { return Ok(()) };
            let tables = |id| polynomials.input(&found, id);
            let Some(following) = following else {
                return prepare(&dataflow, &found, &polynomials.content, &tables).await;
            };
            build_circuits(&dataflow, &found, &polynomials.content, &tables, Extent::Followed).await?;
            drop(following);
            // The other nodes see to theirs when they hear of it.
            build_circuits(&dataflow, &found, &polynomials.content, &tables, Extent::Here).await
        };
        Chore::new(&node, key, work).begin();
        Ok(())
    }));
    progress
}

/// Builds them everywhere.
pub(super) async fn prepare(
    dataflow: &Dataflow,
    found: &Found,
    polynomials: &Polynomials,
    tables: &(dyn Fn(u32) -> Input + Sync),
) -> Result<()> {
    let extent = if polynomials.has_cached_level() { Extent::Wanted } else { Extent::Everywhere };
    build_circuits(dataflow, found, polynomials, tables, extent).await
}

/// Begins on this node's own circuits of a capture whose terms it has just opened.
pub fn build_own_circuits(dataflow: &Dataflow, found: Found) {
    let terms: u64 = found.entry.relations.iter().map(|relation| relation.statistics.rows).sum();
    let Some(manifest) = found.snapshot.as_ref().map(|it| it.id()).filter(|_| terms > NEGLIGIBLE_TERMS) else { return };
    let (node, dataflow) = (&dataflow.node, dataflow.clone());
    let work = || async move {
        let _turn = dataflow.node.circuits.long_passes(false).turn.lock().await;
        let Some(Capture { polynomials, .. }) = Capture::of(&found.entry)? else { return Ok(()) };
        build_circuits(&dataflow, &found, &polynomials.content, &|id| polynomials.input(&found, id), Extent::Here).await
    };
    Chore::new(node, Key::new(manifest, &"own circuits"), work).begin();
}
