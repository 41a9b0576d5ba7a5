//! One execution of one stage, on this node. A "run" in this file is such an execution, over some of the shards, and not
//! a run of terms.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Distribution, Plan, Selection, Source, Sources, Thresholds};
use arrow::array::RecordBatch;
use cluster::{LatencyClass, Shard};
use exact::{Error, Result, Type, Value, Vector, ZoneRules};
use fallback::Fallback;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use scheduler::OnTheSpot;
use serde::{Deserialize, Serialize};
use tables::{Format, Found, Relation, from_cluster, hashes_of};
use term_executor::{Answer, Batch, Limits, Outcome, Part, Remainder, Terms, Trace};

use crate::budget::Held;
use crate::cached::{Piece, SentTable};
use crate::input::{Input, Inputs, batch_of, statistics};
use crate::node::{Batches, Dataflow};
use crate::open_terms::Reason;
use crate::pools::{Permit, Priority, PriorityPool};
use crate::portion::Portion;
use crate::table_file::TableFile;
use crate::weight::{Weight, weigh};
use crate::wire::{Packed, compacted, from_arrow, to_arrow};
use crate::wired::{Wire, WiredRows};

/// To hand a stage with no more terms to another thread would take a good part of its time.
const BRIEF_TERMS: u64 = 100_000;
/// However far the thresholds shrink, the term executor has this much memory. Most plans over tiny tables then fit it.
const JOB_BYTES_MIN: usize = 8 << 10;
const BATCH_ROWS: usize = 8192;
/// How many segments are fetched or verified at once.
const OPENING: usize = 8;
/// A request with no more files than this is the same for all nodes, and so is encoded once.
const FILES_SENT_TO_ALL_MAX: usize = 64;

/// Which executor a stage is given to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Executor {
    /// DataFusion. It reads anything, and spills.
    Tables,
    /// [`term_executor`]. It leaves to the other a stage that it cannot read, and operators that it declines.
    Terms,
}

#[derive(Clone)]
pub(crate) struct Step {
    pub dataflow: Dataflow,
    pub plan: Arc<Plan>,
    /// Only those that the plan reads.
    pub inputs: Arc<Inputs>,
    pub executor: Executor,
    pub priority: Priority,
    /// Whether, if it is a scan, it is a short one.
    is_short: bool,
    /// Whether the table executor may use several cores for one run.
    is_parallel: bool,
    /// Present if it is run for only this much of one shard.
    pub portion: Option<Portion>,
    /// The tables of its rosters, which stay readable while the coordinator holds them.
    pub versions: Vec<Found>,
    /// Present if the plan is open.
    pub wire: Option<Arc<Wire>>,
}

/// A source's rows, within an executor's reach.
enum Opened {
    Parts(Vec<Part>),
    /// Rows that were made for this run, and count against the budget until it ends.
    Made(Arc<Held>),
    Parquet(Vec<table_executor::TableFile>),
    Scan(table_executor::Scan),
}

type AllOpened = BTreeMap<Source, Opened>;

pub(crate) enum Started {
    Terms(Answer),
    /// Does nothing until it is polled.
    Tables(table_executor::Batches),
    /// Likewise, for the operators that the term executor has declined.
    Remainder(table_executor::Batches, Trace),
}

impl Step {
    pub fn new(dataflow: Dataflow, plan: impl Into<Arc<Plan>>, inputs: &Inputs, executor: Executor) -> Step {
        let plan = plan.into();
        let input = |source: Source| inputs.get(&source).cloned().map(|input| (source, input));
        let inputs: Inputs = plan.sources().into_iter().filter_map(input).collect();
        let Weight { priority, is_short } = weigh(&plan, &inputs, executor, &dataflow);
        let mut step = Step {
            dataflow,
            plan,
            inputs: Arc::new(inputs),
            executor,
            priority,
            is_short,
            is_parallel: false,
            portion: None,
            versions: vec![],
            wire: None,
        };
        let with =
            |(priority, is_short): (Priority, bool), own: &Step| (priority.max(own.priority), is_short && own.is_short);
        (step.priority, step.is_short) = step.wired_inputs().fold((priority, is_short), with);
        step
    }

    /// The same step, for work that no analyst waits for.
    pub fn in_background(self) -> Step {
        Step { priority: Priority::Bulk, ..self }
    }

    pub fn is_awaited(&self) -> bool {
        self.dataflow.is_awaited || self.priority != Priority::Bulk
    }

    pub fn latency(&self) -> LatencyClass {
        if self.wire.as_ref().is_some_and(|wire| wire.builds()) {
            // A circuit is of use only on the holder that is asked first.
            return LatencyClass::Unhedged;
        }
        if self.is_awaited() || self.dataflow.fills_cache { LatencyClass::Interactive } else { LatencyClass::Batch }
    }

    pub fn pool(&self) -> &PriorityPool {
        let pools = &self.dataflow.node.pools;
        match self.priority {
            Priority::Scan if self.is_short => &pools.short_scans,
            Priority::Bulk if self.dataflow.fills_cache => &pools.chores,
            priority => pools.of(priority),
        }
    }

    /// The pool for the table executor. It is slower than the term executor, so the same rows may get a lower priority.
    fn table_pool(&self) -> &PriorityPool {
        let priority = weigh(&self.plan, &self.inputs, Executor::Tables, &self.dataflow).priority;
        if self.priority == Priority::Bulk {
            self.pool()
        } else {
            self.dataflow.node.pools.of(self.priority.max(priority))
        }
    }

    /// The same step, for rows whose order does not matter. Its runs on a node then share out all the cores.
    pub fn on_all_cores(self) -> Step {
        Step { is_parallel: true, ..self }
    }

    pub fn types(&self) -> Vec<Type> {
        self.plan.columns().iter().map(|column| column.ty).collect()
    }

    /// All its rows. There are no `shards` for a stage that runs once.
    pub async fn collect(&self, shards: &[Shard]) -> Result<(Held, Option<Trace>)> {
        self.collect_with(shards, None).await
    }

    /// The same for a caller that may have a permit, and must then wait for nothing that others hold.
    pub async fn collect_with(&self, shards: &[Shard], permit: Option<&Permit>) -> Result<(Held, Option<Trace>)> {
        // Bulk work is little enough at a time, and must not keep room from scenarios while it waits for a core.
        let takes_no_room = self.priority == Priority::Bulk || permit.is_some() || self.wired_inputs().next().is_some();
        let unkept_bytes = if takes_no_room { 0 } else { self.unkept_bytes(shards).await? };
        let _room = self.dataflow.node.open_terms.room_for(unkept_bytes).await?;
        let mut held = self.dataflow.node.transit.hold();
        let (mut batches, trace) = match self.start(shards, permit).await? {
            Started::Terms(answer) => return held.push(answer.batch).map(|()| (held, Some(answer.trace))),
            Started::Tables(batches) => (batches, None),
            Started::Remainder(batches, trace) => (batches, Some(trace)),
        };
        let types = self.types();
        let collecting = async move {
            while let Some(batch) = batches.try_next().await? {
                let column = |(array, ty): (_, &Type)| Vector::from_arrow(&compacted(array), *ty);
                let columns = batch.columns().iter().zip(&types).map(column).collect();
                held.push(Batch { rows: batch.num_rows(), columns })?;
            }
            Ok((held, trace))
        };
        let pool = self.table_pool();
        let _permit = if permit.is_none() { Some(pool.permit(self.waits_for_others()).await?) } else { None };
        pool.spawn(collecting).await
    }

    /// The most that it reads for itself alone of any one segment of these shards.
    async fn unkept_bytes(&self, shards: &[Shard]) -> Result<usize> {
        let (Dataflow { cluster, node, .. }, mut most) = (&self.dataflow, 0);
        for (source, input) in self.inputs.iter() {
            if let Some(terms) = input.relation().filter(|it| it.format == Format::Terms && !it.is_replicated()) {
                let read = positions_read(&self.plan, source);
                let stored = |file: &tables::File| match terms.positions_in(file) {
                    Some(positions) => Vec::from_iter(read.iter().filter_map(|at| positions.get(*at).copied())),
                    None => Vec::from_iter(read.range(..terms.types.len()).copied()),
                };
                let files = terms.files_for(cluster, shards).await?;
                most = files
                    .iter()
                    .map(|file| node.open_terms.unkept_bytes(file.segment, &stored(file)))
                    .fold(most, usize::max);
            }
        }
        Ok(most)
    }

    /// The rows of a stage that runs once, as they come.
    pub async fn stream(&self) -> Result<(Batches, Option<Trace>)> {
        match self.start(&[], None).await? {
            Started::Terms(answer) => {
                // The rows count against the budget for as long as the client takes to read them.
                let mut held = self.dataflow.node.transit.hold();
                held.push(answer.batch.clone())?;
                Ok((slices(answer.batch).inspect(move |_| _ = &held).boxed(), Some(answer.trace)))
            }
            started => {
                let trace = if let Started::Remainder(_, trace) = &started { Some(trace.clone()) } else { None };
                let pool = self.table_pool();
                let open = pool.stream_permit().await?;
                let batches = self.batches(started).inspect(move |_| _ = &open).boxed();
                Ok((pool.stream(pool.permit(self.waits_for_others()).await?, batches), trace))
            }
        }
    }

    pub fn batches(&self, started: Started) -> Batches {
        let types = self.types();
        match started {
            Started::Terms(answer) => slices(answer.batch),
            Started::Tables(batches) | Started::Remainder(batches, _) => {
                batches.map_ok(move |batch| from_arrow(&batch, &types)).boxed()
            }
        }
    }

    /// Both executors prepare the replicated inputs anew for each run, so they get as few runs as will fill the cores.
    /// The term executor needs a run for each core, and so does the table executor where rows are to keep their order.
    pub fn shards_a_run(&self, shards: usize) -> usize {
        match (self.executor, self.priority) {
            (_, Priority::Interactive) => shards.max(1),
            _ if self.reads_terms_anew(shards) => 1,
            // One run decodes a lake's files on one core.
            _ if self
                .inputs
                .values()
                .filter_map(Input::relation)
                .any(|it| it.external.is_some() && !it.is_replicated()) =>
            {
                shards.div_ceil(self.dataflow.node.cores).max(1)
            }
            (Executor::Terms, _) if !self.is_better_by_shard(shards) => {
                shards.div_ceil(self.dataflow.node.cores).max(1)
            }
            (Executor::Tables, _) if self.is_parallel && !self.is_better_by_shard(shards) => shards.max(1),
            _ => 1,
        }
    }

    /// How the table executor is to run these shards.
    fn options(&self, shards: &[Shard]) -> table_executor::Options {
        let Dataflow { cluster, node, thresholds, .. } = &self.dataflow;
        let shards_here = (cluster.shard_count() as usize).div_ceil(cluster.node_count().max(1));
        let runs_at_once = if shards.is_empty() { 1 } else { shards_here.div_ceil(shards.len()) };
        let statistics = share_of(statistics(&self.inputs), shards.len() as u64, cluster.shard_count().into());
        table_executor::Options {
            parallelism: if self.is_parallel { node.cores.div_ceil(runs_at_once) } else { 1 },
            input_rows: statistics.values().map(|source| source.rows).max().unwrap_or(0),
            statistics,
            thresholds: *thresholds,
        }
    }

    /// Whether the terms of so many shards will not stay open, so that a run may have to hold a copy of its own.
    fn reads_terms_anew(&self, shards: usize) -> bool {
        let Dataflow { cluster, node, .. } = &self.dataflow;
        self.inputs.values().any(|input| {
            let terms =
                input.relation().filter(|relation| relation.format == Format::Terms && !relation.is_replicated());
            terms.is_some_and(|terms| {
                let bytes_here = terms.bytes() / u64::from(cluster.shard_count()) * shards as u64;
                !matches!(input, Input::Committed(..) | Input::Cached(_) | Input::Wired(_))
                    || !node.open_terms.could_hold(bytes_here)
            })
        })
    }

    /// The outputs of the runs for these shards, in order. A run holds its inputs from before it gets its permit, so
    /// only a few are under way at once.
    pub async fn run_all<'a, T, E, F: Future<Output = Result<T, E>>>(
        &self,
        shards: &'a [Shard],
        run: impl Fn(&'a [Shard]) -> F,
    ) -> Result<Vec<T>, E> {
        self.run_each(shards.chunks(self.shards_a_run(shards.len())).collect(), run).await
    }

    /// The same for these runs.
    pub async fn run_each<'a, T, E, F: Future<Output = Result<T, E>>>(
        &self,
        runs: Vec<&'a [Shard]>,
        run: impl Fn(&'a [Shard]) -> F,
    ) -> Result<Vec<T>, E> {
        let numbered = |(number, shards)| run(shards).map_ok(move |output| (number, output));
        let runs: Vec<_> = runs.into_iter().enumerate().map(numbered).collect();
        let mut outputs: Vec<_> =
            stream::iter(runs).buffer_unordered(self.dataflow.node.cores + 1).try_collect().await?;
        outputs.sort_unstable_by_key(|(number, _)| *number);
        Ok(outputs.into_iter().map(|(_, output)| output).collect())
    }

    /// Whether running several shards together would build hash tables of all their rows, where one shard's would stay in
    /// the cache, and whether that outweighs preparing the other inputs anew for each shard.
    fn is_better_by_shard(&self, shards: usize) -> bool {
        let is_sharded = |input: &Input| input.relation().is_some_and(|relation| !relation.is_replicated());
        let reads_shards =
            |plan: &Plan| plan.sources().iter().filter_map(|source| self.inputs.get(source)).any(is_sharded);
        let builds_hash_table = |plan: &Plan| match plan {
            Plan::Join { right, .. } => reads_shards(right),
            Plan::Aggregate { input, additive: false, .. } | Plan::Window { input, .. } => reads_shards(input),
            _ => false,
        };
        let rows =
            |sharded| self.inputs.values().filter(|input| is_sharded(input) == sharded).map(Input::rows).sum::<u64>();
        let rows_here = rows(true) * shards as u64 / u64::from(self.dataflow.cluster.shard_count());
        let builds_hash_tables = match self.executor {
            Executor::Tables => self.plan.contains(&builds_hash_table),
            Executor::Terms => self.plan.inputs().into_iter().any(|input| input.contains(&builds_hash_table)),
        };
        builds_hash_tables && rows(false) * shards as u64 <= rows_here
    }

    fn is_brief(&self) -> bool {
        self.priority == Priority::Interactive && self.inputs.values().map(Input::rows).sum::<u64>() <= BRIEF_TERMS
    }

    /// Those of a cached table that lies beside its shards.
    pub fn reads_cached_pieces(&self) -> bool {
        self.inputs.values().any(|input| matches!(input, Input::Cached(table) if !table.is_merged()))
            || self.wired_inputs().any(Step::reads_cached_pieces)
    }

    pub fn waits_for_others(&self) -> bool {
        self.inputs.values().any(|input| matches!(input, Input::Waves(_)))
    }

    /// Opens the inputs and tries the term executor, which waits for a permit unless the caller has one.
    pub async fn start(&self, shards: &[Shard], permit: Option<&Permit>) -> Result<Started> {
        match &self.wire {
            Some(wire) => wire.start(self, shards, permit).boxed().await,
            None => self.start_filled(shards, permit).await,
        }
    }

    /// The same for a plan that is not open.
    pub async fn start_filled(&self, shards: &[Shard], permit: Option<&Permit>) -> Result<Started> {
        let (plan, opened) = (self.plan_for(shards).await?, self.open_all(shards, permit).await?);
        if self.executor == Executor::Terms
            && let Some(inputs) = parts_of(&opened)
        {
            let limits = self.limits();
            let work = move || term_executor::run(&plan, &inputs, limits);
            return Ok(match self.compute(shards, permit, work).await? {
                Outcome::Answered(answer) => Started::Terms(answer),
                Outcome::Declined(Remainder { plan, inputs, trace }) => {
                    tracing::debug!(%trace, "the term executor leaves some operators to the table executor");
                    metrics::counter!("whatif_fast_fallbacks_total").increment(1);
                    Fallback::TableExecutor.count(exact::Cause::TooLarge);
                    let opened = inputs.into_iter().map(|(source, parts)| (source, Opened::Parts(parts))).collect();
                    Started::Remainder(self.on_tables(Arc::new(plan), shards, opened), trace)
                }
            });
        }
        Ok(Started::Tables(self.on_tables(plan, shards, opened)))
    }

    /// For the term executor.
    pub fn limits(&self) -> Limits {
        let thresholds = self.dataflow.thresholds;
        Limits { memory_bytes: thresholds.shrink(self.pool().job_bytes).max(JOB_BYTES_MIN), thresholds }
    }

    /// Does a run's work on terms. It waits for a permit unless the caller has one.
    pub async fn compute<T: Send + 'static>(
        &self,
        shards: &[Shard],
        permit: Option<&Permit>,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = match permit {
            Some(permit) => permit.clone(),
            None => self.pool().permit(false).await?,
        };
        let is_for_statement = !self.dataflow.fills_cache;
        let work = move || {
            if is_for_statement {
                fail::fail_point!("statement::terms");
            }
            work()
        };
        match (shards.is_empty() && self.is_brief()).then(OnTheSpot::claim).flatten() {
            Some(here) => here.compute(work),
            None => self.pool().compute(permit, work).await,
        }
    }

    /// What a run for these shards reads, of a step that has only terms and rows.
    pub async fn leaves(&self, shards: &[Shard]) -> Result<term_executor::Inputs> {
        parts_of(&self.open_all(shards, None).await?).ok_or_else(|| Error::internal("a circuit reads no table"))
    }

    /// With the rows of one source from elsewhere.
    pub async fn start_fed(&self, shards: &[Shard], source: &Source, rows: table_executor::Scan) -> Result<Started> {
        let mut opened = self.open_all(shards, None).await?;
        opened.insert(source.clone(), Opened::Scan(rows));
        Ok(Started::Tables(self.on_tables(self.plan_for(shards).await?, shards, opened)))
    }

    fn on_tables(&self, plan: Arc<Plan>, shards: &[Shard], opened: AllOpened) -> table_executor::Batches {
        let inputs = opened.into_iter().map(|(source, opened)| (source, opened.into_table_input())).collect();
        let batches = self.dataflow.node.table_executor.run(plan, inputs, self.options(shards));
        // The step keeps its inputs' segments from being collected, so it lives as long as the stream.
        let step = self.clone();
        let passing = move |_: &_| {
            _ = &step;
            fail::fail_point!("statement::rows");
        };
        batches.inspect(passing).boxed()
    }

    /// The segments of terms that a run for these shards reads.
    pub async fn terms(&self, shards: &[Shard]) -> Result<Vec<Terms>> {
        let parts = |opened| if let Opened::Parts(parts) = opened { parts } else { vec![] };
        let terms = |part| if let Part::Terms(terms) = part { Some(terms) } else { None };
        Ok(self.open_all(shards, None).await?.into_values().flat_map(parts).filter_map(terms).collect())
    }

    async fn open_all(&self, shards: &[Shard], permit: Option<&Permit>) -> Result<AllOpened> {
        let mut opened = AllOpened::new();
        for (source, input) in self.inputs.iter() {
            opened.insert(source.clone(), self.open(source, input, shards, permit).await?);
        }
        let first_shard = Batch { rows: shards.contains(&0).into(), columns: vec![] };
        opened.insert(Source::FirstShard, Opened::Parts(vec![Part::Rows(first_shard)]));
        if scans(&self.plan, &Source::OwnHashes) > 0 {
            let ends = |shard: &Shard| hashes_of(*shard, self.dataflow.cluster.shard_count()).map(Value::Int).to_vec();
            let ranges = batch_of(&[Type::Int8; 2], &Vec::from_iter(shards.iter().map(ends)));
            opened.insert(Source::OwnHashes, Opened::Parts(vec![Part::Rows(ranges)]));
        }
        Ok(opened)
    }

    async fn open(&self, source: &Source, input: &Input, shards: &[Shard], permit: Option<&Permit>) -> Result<Opened> {
        let relation = match input {
            Input::Rows(held) => return Ok(Opened::Parts(held.parts())),
            Input::Waves(task) => return Ok(Opened::Scan(task.clone().scan())),
            Input::Cached(table) => {
                return Ok(Opened::Parts(Piece::parts(&table.pieces(&self.dataflow.node.cache, shards)?)));
            }
            Input::Wired(rows) => return Ok(Opened::Made(Arc::new(rows.step.collect_runs(shards, permit).await?))),
            stored => stored.relation().expect("it is stored"),
        };
        let Dataflow { cluster, node, .. } = &self.dataflow;
        if let Input::Committed(found, _) = input {
            node.asked.note(&found.entry);
        }
        if relation.external.is_some() {
            return self.scan_external(source, relation, shards).map(Opened::Scan);
        }
        let mut files = relation.files_for(cluster, shards).await?;
        if let Some(portion) = self.portion.as_ref().filter(|portion| portion.of.contains(source)) {
            files = portion.among(files);
        }
        Ok(match relation.format {
            Format::Parquet => {
                let selection = Selection::of(&self.plan, source);
                files.retain(|file| selection.may_overlap(&|position| file.bounds(position)));
                let opening: Vec<_> = files.iter().map(|file| TableFile::open(cluster, file)).collect();
                Opened::Parquet(stream::iter(opening).buffered(OPENING).try_collect().await?)
            }
            Format::Terms => {
                let reason = if matches!(input, Input::Committed(..)) { Reason::Asked } else { Reason::Building };
                let parts = stream::iter(files)
                    .map(|file| async move { self.dataflow.terms_of(relation, &file, reason).await.map(Part::Terms) });
                Opened::Parts(parts.buffered(OPENING).try_collect().await?)
            }
        })
    }

    /// Whether its request is worth [narrowing](StepRequest::narrow_to) for each node.
    pub fn sends_many_files(&self) -> bool {
        let is_sent = |input: &&Input| !matches!(input, Input::Committed(Found { snapshot: Some(_), .. }, _));
        let sent = self.inputs.values().filter(is_sent).filter_map(Input::relation);
        sent.map(|relation| relation.narrowable_files()).sum::<usize>()
            > self.dataflow.thresholds.shrink(FILES_SENT_TO_ALL_MAX)
    }

    pub fn request(&self) -> Result<StepRequest> {
        let sent = |input: &Input| match input {
            Input::Committed(found, place) => Ok(match &found.snapshot {
                Some(snapshot) => Sent::Committed(snapshot.id(), *place),
                None => Sent::Staged(found.entry.relations[*place].clone()),
            }),
            Input::Staged(relation) | Input::Shuffled { relation, .. } => Ok(Sent::Staged(relation.clone())),
            Input::Cached(table) => Ok(Sent::Cached(table.sent())),
            Input::Rows(held) => Packed::new(held).map(Sent::Rows),
            Input::Wired(rows) => Ok(Sent::Wired(Box::new(rows.step.request()?), rows.relation.clone())),
            Input::Waves(_) => Err(Error::internal("only a stage that runs once can read another in waves")),
        };
        let inputs = self.inputs.iter().map(|(source, input)| Ok((source.clone(), sent(input)?)));
        let zones =
            self.wire.as_ref().map_or_else(ZoneRules::default, |wire| wire.edits.zone_rules(ZoneRules::default()));
        Ok(StepRequest {
            plan: self.plan.clone(),
            inputs: inputs.collect::<Result<_>>()?,
            executor: self.executor,
            priority: self.priority,
            is_short: self.is_short,
            thresholds: self.dataflow.thresholds,
            zones: self.plan.zone_rules(zones),
            portion: self.portion.clone(),
            wire: self.wire.clone(),
        })
    }
}

/// Those of a source's columns that the plan scans.
pub fn positions_read(plan: &Plan, of: &Source) -> BTreeSet<usize> {
    let mut positions = BTreeSet::new();
    plan.walk(&mut |plan| match plan {
        Plan::Scan { source, columns } if source == of => positions.extend(columns.iter().map(|(at, _)| *at)),
        _ => {}
    });
    positions
}

/// The statistics of so many of all the shards.
fn share_of(mut sources: Sources, shards: u64, shard_count: u64) -> Sources {
    for statistics in sources.values_mut() {
        let Distribution::Sharded { key, .. } = statistics.distribution else { continue };
        statistics.rows = (statistics.rows * shards).div_ceil(shard_count);
        if let Some(key) = key.and_then(|key| statistics.columns.get_mut(key)) {
            key.distinct = (key.distinct * shards).div_ceil(shard_count);
        }
    }
    sources
}

/// How often the plan reads the source.
pub(crate) fn scans(plan: &Plan, wanted: &Source) -> usize {
    let mut count = 0;
    plan.walk(&mut |plan| count += usize::from(matches!(plan, Plan::Scan { source, .. } if source == wanted)));
    count
}

/// None unless the term executor can read them all.
fn parts_of(all: &AllOpened) -> Option<term_executor::Inputs> {
    let parts = |(source, opened): (&Source, &Opened)| match opened {
        Opened::Parts(parts) => Some((source.clone(), parts.clone())),
        Opened::Made(rows) => Some((source.clone(), rows.parts())),
        _ => None,
    };
    all.iter().map(parts).collect()
}

impl Opened {
    fn into_table_input(self) -> table_executor::Input {
        match self {
            Opened::Parquet(files) => table_executor::Input::Parquet(files),
            Opened::Scan(scan) => table_executor::Input::Scan(scan),
            Opened::Made(rows) => table_executor::Input::Scan(Arc::new(move |positions| {
                let (positions, rows) = (positions.to_vec(), rows.clone());
                let batches = stream::iter(rows.parts()).flat_map(move |part| scan_part(&part, &positions));
                Ok(batches.inspect(move |_| _ = &rows).boxed())
            })),
            Opened::Parts(parts) => table_executor::Input::Scan(Arc::new(move |positions| {
                let positions = positions.to_vec();
                Ok(stream::iter(parts.clone()).flat_map(move |part| scan_part(&part, &positions)).boxed())
            })),
        }
    }
}

pub(crate) fn scan_part(part: &Part, positions: &[usize]) -> stream::BoxStream<'static, Result<RecordBatch>> {
    let batches = match part {
        Part::Terms(terms) => stream::iter(terms.decode(positions)).boxed(),
        Part::Computed(computed) => stream::iter(computed.decode(positions)).boxed(),
        Part::Rows(Batch { rows, columns }) => slices(Batch {
            rows: *rows,
            columns: positions.iter().map(|position| columns[*position].clone()).collect(),
        }),
    };
    batches.map_ok(|batch| to_arrow(&batch)).boxed()
}

fn slices(batch: Batch) -> Batches {
    let mut start = 0;
    let slices = std::iter::from_fn(move || {
        let slice =
            |rows| Batch { rows, columns: batch.columns.iter().map(|column| column.slice(start, rows)).collect() };
        let most_rows = Some(BATCH_ROWS.min(batch.rows - start)).filter(|rows| *rows > 0);
        let mut candidates = std::iter::successors(most_rows, |rows| Some(rows / 2)).map(slice);
        let next = candidates.find(|slice| slice.rows == 1 || slice.size_bytes() <= table_executor::BATCH_BYTES_MAX)?;
        start += next.rows;
        Some(Ok(next))
    });
    stream::iter(slices).boxed()
}

/// A [`Step`] on its way to another node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StepRequest {
    plan: Arc<Plan>,
    inputs: Vec<(Source, Sent)>,
    executor: Executor,
    pub priority: Priority,
    is_short: bool,
    thresholds: Thresholds,
    /// As the sender has them.
    zones: ZoneRules,
    portion: Option<Portion>,
    wire: Option<Arc<Wire>>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Sent {
    Committed(cluster::Segment, usize),
    Staged(Arc<Relation>),
    Cached(SentTable),
    Rows(Packed),
    Wired(Box<StepRequest>, Arc<Relation>),
}

impl StepRequest {
    /// Leaves out the files of all other shards.
    pub fn narrow_to(&mut self, shards: &[Shard]) {
        for (_, sent) in &mut self.inputs {
            if let Sent::Staged(relation) = sent {
                *relation = Arc::new(relation.narrowed(shards));
            }
        }
    }

    /// Boxed, since a step's input may be another.
    fn resolve_inner(self, dataflow: &Dataflow) -> BoxFuture<'_, Result<Step>> {
        self.resolve(dataflow).boxed()
    }

    pub async fn resolve(self, dataflow: &Dataflow) -> Result<Step> {
        self.zones.check_are_ours()?;
        let mut inputs = Inputs::new();
        for (source, sent) in self.inputs {
            let input = match sent {
                Sent::Committed(id, place) => {
                    Input::Committed(Found::new(dataflow.cluster.snapshot(id).await.map_err(from_cluster)?)?, place)
                }
                Sent::Staged(relation) => Input::Staged(relation),
                Sent::Cached(table) => Input::Cached(Arc::new(table.resolve()?)),
                Sent::Rows(packed) => Input::Rows(Arc::new(packed.unpack(dataflow.node.transit.hold())?)),
                Sent::Wired(step, relation) => {
                    Input::Wired(Arc::new(WiredRows { step: step.resolve_inner(dataflow).await?, relation }))
                }
            };
            inputs.insert(source, input);
        }
        let StepRequest { plan, executor, priority, is_short, thresholds, portion, wire, .. } = self;
        let fills_cache = dataflow.fills_cache || wire.as_ref().is_some_and(|wire| wire.builds());
        Ok(Step {
            dataflow: Dataflow { thresholds, fills_cache, ..dataflow.clone() },
            plan,
            inputs: Arc::new(inputs),
            executor,
            priority,
            is_short,
            is_parallel: false,
            portion,
            versions: vec![],
            wire,
        })
    }
}
