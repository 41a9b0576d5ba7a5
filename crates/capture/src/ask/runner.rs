//! Running what the evaluator asks for.
//!
//! Rows that are held for one statement count against the node's budget for results in transit. Baselines and samples are in
//! its cache, under the capture's manifest, so they go when that does. A baseline is a merged table, which one node makes for all.
//! That takes longer than a scan, so a scenario that finds a long one missing does without, and has it made afterwards. So does
//! one for which a short one is overdue, since on busy nodes that may take minutes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use algebra::{Fresh, Goal, Plan, Source, Statistics};
use cluster::Segment;
use dataflow::{Dataflow, Effort, Executor, Extent, Held, Input, Inputs, Key, Output, RunReport};
use exact::{Code, Result, Type, Vector};
use fallback::Fallback;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use provenance::{CostContext, Keeping, Polynomials, Purpose, Rows, Valuation};
use tables::{Found, from_cluster};
use term_executor::{Batch, Layout};

use super::{push_down, splice};
use crate::levels::{Attempt, Chore, Wanted, build_circuits, in_background};
use crate::stored::{Capture, terms_among};

/// A scenario waits for a baseline that has each node read no more terms than this.
const AWAITED_TERMS_MAX: u64 = 2_000_000;
/// For all of them together it waits so many times as long as it would stand in line.
const AWAITED_PATIENCES_MAX: u32 = 10;

/// For one evaluation over one capture's terms.
pub(super) struct Runner<'a> {
    dataflow: Dataflow,
    /// Absent until the capture is committed.
    manifest: Option<Segment>,
    tables: &'a (dyn Fn(u32) -> Input + Sync),
    /// The rows that are held or kept.
    at_hand: Inputs,
    pub executor: Executor,
    /// The statement's plan, and what that calls the capture.
    pub select: Option<(&'a Plan, &'a Source)>,
    /// Absent unless it is to be explained.
    pub done: Option<Vec<Done>>,
    /// Whether it waits for any baseline.
    pub is_patient: bool,
    /// The baselines that it has done without.
    pub wanted: Vec<Wanted>,
    /// For baselines, so far.
    waited: Duration,
}

/// Something that was done ahead of a scenario's last plan.
pub(super) struct Done {
    pub what: String,
    pub rows: u64,
    pub took: Duration,
    /// If it was a plan of this statement's own.
    pub run: Option<(Plan, Inputs, RunReport)>,
}

/// A baseline, as the cache has it. None if it cannot be had.
struct Kept(Option<Input>);

impl<'a> Runner<'a> {
    pub fn new(dataflow: &Dataflow, found: &Found, tables: &'a (dyn Fn(u32) -> Input + Sync)) -> Runner<'a> {
        Runner {
            dataflow: Dataflow { is_awaited: true, ..dataflow.clone() },
            manifest: found.snapshot.as_ref().map(|snapshot| snapshot.id()),
            tables,
            at_hand: Inputs::new(),
            executor: Executor::Terms,
            select: None,
            done: None,
            is_patient: false,
            wanted: vec![],
            waited: Duration::ZERO,
        }
    }

    pub fn inputs(&self, plan: &Plan) -> Inputs {
        terms_among(plan.sources(), |id| self.input(id))
    }

    fn input(&self, id: u32) -> Input {
        self.at_hand.get(&Source::Terms(id)).cloned().unwrap_or_else(|| (self.tables)(id))
    }

    /// The plan with its tables numbered as it comes to them, which is the same in every statement and on every node.
    fn canonical(&self, mut plan: Plan) -> (Plan, Inputs) {
        let mut ids = vec![];
        plan.walk_mut(&mut |node| {
            if let Plan::Scan { source: Source::Terms(id), .. } = node {
                ids.extend((!ids.contains(id)).then_some(*id));
                *id = ids.iter().position(|own| own == id).expect("it is among them") as u32;
            }
        });
        let inputs = terms_among(plan.sources(), |place| self.input(ids[place as usize]));
        (plan, inputs)
    }

    /// None if it is not made yet, and not waited for.
    async fn obtain(&mut self, baseline: Baseline, what: Keeping) -> Result<Option<Arc<Kept>>> {
        let Dataflow { cluster, node, thresholds, .. } = &self.dataflow;
        let terms = baseline.inputs.values().map(Input::rows).sum::<u64>() / cluster.node_count().max(1) as u64;
        let attempt = |key: &Key| node.cache.get::<Attempt>(key);
        let is_due =
            what == Keeping::Baseline && attempt(&preparing(baseline.manifest)).is_some_and(|it| it.is_under_way());
        let is_short = terms <= thresholds.shrink(AWAITED_TERMS_MAX) && attempt(&baseline.key).is_none();
        // Slices cost a scan of all terms, and spare a scenario at most half of the few that it reads.
        let can_wait = what == Keeping::Slices && cluster.is_rushed();
        let patience = cluster.patience().filter(|_| !self.is_patient);
        let time_left = patience.map_or(Duration::MAX, |it| (it * AWAITED_PATIENCES_MAX).saturating_sub(self.waited));
        if self.is_patient || ((is_due || is_short) && !can_wait && !time_left.is_zero()) {
            let began = Instant::now();
            let made = tokio::time::timeout(time_left, baseline.obtain(&self.dataflow, Effort::Make)).await;
            self.waited += began.elapsed();
            if let Ok(made) = made {
                return made.map(Some);
            }
        }
        match baseline.obtain(&self.dataflow, Effort::Fetch).await {
            Err(error) if error.code == Code::NOT_MADE => {
                let (key, mut dataflow) = (baseline.key, self.dataflow.detached());
                dataflow.is_awaited = what == Keeping::Baseline;
                let making = || async move { baseline.obtain(&dataflow, Effort::Make).await.map(drop) };
                if attempt(&key).is_none_or(|attempt| attempt.may_be_repeated()) {
                    self.wanted.push(Chore::new(node, key, making).wanted(Instant::now()));
                }
                Ok(None)
            }
            kept => kept.map(Some),
        }
    }
}

/// A baseline that this node lacks.
struct Baseline {
    manifest: Segment,
    key: Key,
    output: Output,
    inputs: Inputs,
}

impl Baseline {
    async fn obtain(&self, dataflow: &Dataflow, effort: Effort) -> Result<Arc<Kept>> {
        if effort == Effort::Make && fail::eval("baseline::never_made", drop).is_some() {
            return std::future::pending().await;
        }
        let (kept, bytes) = match dataflow.cached(self.manifest, &self.output, &self.inputs, effort).await.map(Arc::new)
        {
            Ok(table) => (Some(Input::Cached(table.clone())), table.held_bytes()),
            Err(error) if Fallback::Uncached.follows(&error) => (None, 0),
            Err(error) => return Err(error),
        };
        let kept = Arc::new(Kept(kept));
        dataflow.node.cache.insert(self.key, kept.clone(), bytes);
        Ok(kept)
    }
}

impl provenance::Runner for Runner<'_> {
    fn run(
        &mut self,
        plan: Plan,
        rows_max: u64,
        purpose: Purpose,
        is_light: bool,
    ) -> BoxFuture<'_, Result<Option<Rows>>> {
        Box::pin(async move {
            let (began, inputs, columns) = (Instant::now(), self.inputs(&plan), plan.columns());
            let shown = self.done.is_some().then(|| (plan.clone(), inputs.clone()));
            let dataflow = Dataflow { is_light, ..self.dataflow.clone() };
            let mut flow = dataflow.run_awaited(plan, inputs, self.executor, Goal::Merge).await?;
            let mut held = self.dataflow.node.transit.hold();
            while held.rows() <= rows_max
                && let Some(batch) = flow.batches.try_next().await?
            {
                held.push(batch)?;
            }
            let fits = held.rows() <= rows_max;
            if let Some((done, (plan, inputs))) = self.done.as_mut().zip(shown) {
                let what = format!("{purpose}{}", if fits { "" } else { ", in vain" });
                done.push(Done {
                    what,
                    rows: held.rows(),
                    took: began.elapsed(),
                    run: Some((plan, inputs, flow.report)),
                });
            }
            Ok(fits.then(|| rows_of(&held, columns.iter().map(|column| column.ty))))
        })
    }

    fn hold(&mut self, id: u32, rows: Rows) -> Result<()> {
        let mut held = self.dataflow.node.transit.hold();
        held.push(Batch { rows: rows.count, columns: rows.columns })?;
        self.at_hand.insert(Source::Terms(id), Input::Rows(Arc::new(held)));
        Ok(())
    }

    fn keep(&mut self, id: u32, plan: Plan, rows_max: u64, what: Keeping) -> BoxFuture<'_, Result<Option<Statistics>>> {
        Box::pin(async move {
            let Some(manifest) = self.manifest else { return Ok(None) };
            let (began, (plan, inputs)) = (Instant::now(), self.canonical(plan));
            let names = Vec::from_iter(inputs.values().map(Input::identity));
            let key = Key::new(manifest, &("baseline", &plan, names, rows_max, self.dataflow.thresholds));
            let known = match self.dataflow.node.cache.get::<Kept>(&key) {
                None => {
                    let layout = Layout::default();
                    let output = Output { plan, layout, homes: vec![], replicated: true, rows_max, may_subsume: false };
                    Box::pin(self.obtain(Baseline { manifest, key, output, inputs }, what)).await?
                }
                known => known,
            };
            let kept = known.as_ref().and_then(|known| known.0.clone());
            if let Some(done) = &mut self.done {
                let what = if what == Keeping::Slices { "baseline in slices" } else { "baseline" };
                let what = match known.as_deref() {
                    Some(Kept(Some(_))) => format!("Took a kept {what}"),
                    Some(Kept(None)) => format!("Found that a {what} cannot be kept"),
                    None => format!("Did without a {what} that is not kept yet"),
                };
                let rows = kept.as_ref().map_or(0, Input::rows);
                done.push(Done { what, rows, took: began.elapsed(), run: None });
            }
            self.at_hand.extend(kept.clone().map(|kept| (Source::Terms(id), kept)));
            Ok(kept.and_then(|kept| Some(kept.relation()?.statistics.clone())))
        })
    }

    fn sample(&mut self, id: u32, rows: u64) -> BoxFuture<'_, Result<Arc<Rows>>> {
        Box::pin(async move {
            let table = self.input(id);
            let taking = async {
                let held = Box::pin(self.dataflow.sample(&table, rows)).await?;
                let types = held.batches().iter().take(1).flat_map(|batch| &batch.columns).map(|column| column.ty);
                let rows = rows_of(&held, types);
                let bytes = rows.columns.iter().map(Vector::size_bytes).sum();
                Ok((rows, bytes))
            };
            match self.manifest.map(|manifest| Key::new(manifest, &("sample", table.identity(), rows))) {
                Some(key) => self.dataflow.node.cache.get_or_make(key, taking).await,
                None => taking.await.map(|(rows, _)| Arc::new(rows)),
            }
        })
    }

    fn may_have_null(&self, id: u32, position: usize) -> bool {
        match self.input(id) {
            Input::Rows(held) => held.batches().iter().any(|batch| batch.columns[position].validity().is_some()),
            table => table.relation().is_none_or(|relation| relation.statistics.columns[position].nullable),
        }
    }

    fn as_asked(&self, plan: &Plan) -> Result<Option<Plan>> {
        let is_filtered = |(select, _): &(&Plan, _)| select.contains(&|node| matches!(node, Plan::Filter { .. }));
        let Some((select, source)) = self.select.filter(is_filtered) else { return Ok(None) };
        let mut asked = select.clone();
        splice(&mut asked, source, plan, &mut Fresh::after([select, plan]))?;
        Ok(Some(algebra::prune(push_down(asked))))
    }
}

pub(crate) fn rows_of(held: &Held, types: impl Iterator<Item = Type>) -> Rows {
    let column = |(at, ty): (usize, Type)| {
        Vector::concat(&Vec::from_iter(held.batches().iter().map(|batch| batch.columns[at].clone())), ty)
    };
    Rows { count: held.rows() as usize, columns: types.enumerate().map(column).collect() }
}

/// Names the work of [`prepare_later`].
fn preparing(manifest: Segment) -> Key {
    Key::new(manifest, &"preparing")
}

/// Begins on the circuits or baselines of a capture that has just been committed, so that its first scenarios need not wait for them.
pub(crate) fn prepare_later(dataflow: Dataflow, context: CostContext, name: String) {
    tokio::spawn(in_background(async move {
        let Some(snapshot) = dataflow.cluster.lookup(&name).await.map_err(from_cluster)? else { return Ok(()) };
        let (node, key, found) = (dataflow.node.clone(), preparing(snapshot.id()), Found::new(snapshot)?);
        let work = move || async move {
            let Some(Capture { polynomials, .. }) = Capture::of(&found.entry)? else { return Ok(()) };
            prepare(&dataflow, &found, &polynomials.content, &|id| polynomials.input(&found, id), context).await
        };
        Chore::new(&node, key, work).begin();
        Ok(())
    }));
}

/// Builds the circuits of a capture's levels, or makes their samples and baselines. That has the priority of the scans which it is to spare.
pub(crate) async fn prepare(
    dataflow: &Dataflow,
    found: &Found,
    polynomials: &Polynomials,
    tables: &(dyn Fn(u32) -> Input + Sync),
    context: CostContext,
) -> Result<()> {
    if dataflow.uses_circuits {
        let awaited = Dataflow { is_awaited: true, ..dataflow.clone() };
        return build_circuits(&awaited, found, polynomials, tables, Extent::Everywhere).await;
    }
    let baseline = Valuation::baseline(&Capture::of(&found.entry)?.expect("it is a capture").declaration);
    let mut runner = Runner { is_patient: true, ..Runner::new(dataflow, found, tables) };
    polynomials.prepare(&baseline, context, &mut runner).await
}
