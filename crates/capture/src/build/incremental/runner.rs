//! Running a refresh's plans on no more files than they need, and telling beforehand what that costs.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use algebra::{Plan, Selection, Source, estimate_rows};
use cluster::{Segment, Staged, Write};
use dataflow::{Executor, Input, Inputs, Output, Stored, Storing, statistics};
use exact::{Error, Result, Value};
use itertools::Itertools;
use parking_lot::Mutex;
use provenance::{Clustering, CostContext, UpdateKind};
use statement::Call;
use tables::{Format, Relation};
use term_executor::Layout;

use crate::ask::values;
use crate::cost_context;

/// Work is counted in rows of a table that are read. These are the costs of reading a term, of giving a row to a join, an
/// aggregate or a window, and of storing a term.
const WORK_A_TERM_READ: f64 = 0.1;
const WORK_A_ROW_KEYED: f64 = 0.3;
const WORK_A_TERM_STORED: f64 = 3.0;

pub(super) struct Runner<'a> {
    call: &'a Call,
    storing: Storing,
    /// All that it has stored, of which only some is to be kept.
    staged: Mutex<HashMap<Segment, Staged>>,
    /// How many tables of terms have been updated in each way.
    updated: Mutex<BTreeMap<UpdateKind, usize>>,
    rows_read: AtomicU64,
    terms_read: AtomicU64,
    terms_stored: AtomicU64,
}

impl<'a> Runner<'a> {
    /// No plan may store more than `bytes_max`.
    pub fn new(call: &'a Call, write: &Write, bytes_max: u64) -> Runner<'a> {
        let storing = Storing { write: write.id(), budget_bytes: bytes_max, progress: None };
        let [rows_read, terms_read, terms_stored] = Default::default();
        Runner {
            call,
            storing,
            staged: Mutex::default(),
            updated: Mutex::default(),
            rows_read,
            terms_read,
            terms_stored,
        }
    }

    pub fn context(&self) -> CostContext {
        cost_context(self.call)
    }

    pub fn leniency(&self) -> f64 {
        self.context().leniency()
    }

    pub fn shard_count(&self) -> u32 {
        self.call.dataflow.cluster.shard_count()
    }

    /// An estimate of the work of storing a plan's rows.
    pub fn work(&self, plan: &Plan, inputs: &Inputs) -> f64 {
        self.work_giving(plan, estimate_rows(plan, &statistics(&self.needed(plan, inputs))), inputs)
    }

    /// The same for a plan that gives so many rows.
    pub fn work_giving(&self, plan: &Plan, rows: f64, inputs: &Inputs) -> f64 {
        let inputs = self.needed(plan, inputs);
        let sources = statistics(&inputs);
        let mut work = WORK_A_TERM_STORED * rows;
        plan.walk(&mut |node| match node {
            Plan::Scan { source, .. } if let Some(input) = inputs.get(source) => {
                work += input.rows() as f64 * if holds_terms(input) { WORK_A_TERM_READ } else { 1.0 };
            }
            Plan::Join { .. } | Plan::Aggregate { .. } | Plan::Window { .. } => {
                work +=
                    WORK_A_ROW_KEYED * node.inputs().iter().map(|input| estimate_rows(input, &sources)).sum::<f64>();
            }
            _ => {}
        });
        work
    }

    /// Stores rows that only this refresh will read.
    pub async fn store(&self, plan: Plan, inputs: &Inputs) -> Result<Relation> {
        let inputs = self.read(&plan, inputs);
        let output =
            Output { plan, layout: Layout::default(), replicated: false, rows_max: u64::MAX, may_subsume: false };
        self.call.dataflow.store_one(&output, &inputs, &self.storing).await.map(|stored| self.keep(stored))
    }

    /// Stores rows that can be a layer of these terms.
    pub async fn store_beside(
        &self,
        terms: &Relation,
        plan: Plan,
        clustering: Clustering,
        inputs: &Inputs,
    ) -> Result<Relation> {
        check_columns(&plan)?;
        let (inputs, started) = (self.read(&plan, inputs), std::time::Instant::now());
        let Clustering { dimensions, runs } = clustering;
        tracing::trace!(%plan, "storing a layer");
        let stored = self.call.dataflow.store_beside(terms, plan, Layout { dimensions, runs }, &inputs, &self.storing);
        let layer = self.keep(stored.await?);
        let read: u64 = inputs.values().map(Input::rows).sum();
        tracing::debug!(read, terms = layer.statistics.rows, took = ?started.elapsed(), "stored a layer");
        Ok(layer)
    }

    /// A plan's rows, unless there are more than so many.
    pub async fn rows(&self, plan: Plan, inputs: &Inputs, rows_max: usize) -> Result<Option<Vec<Vec<Value>>>> {
        let count = exact::Expr::Literal(Value::Int(rows_max as i64 + 1), exact::Type::Int8);
        let plan = Plan::Limit { input: Box::new(plan), offset: exact::Expr::null(exact::Type::Int8), count };
        let inputs = self.read(&plan, inputs);
        let executor = if inputs.values().all(holds_terms) { Executor::Terms } else { Executor::Tables };
        let rows = values(self.call, self.call.dataflow.run(plan, inputs, executor).await?.batches).await?;
        Ok((rows.len() <= rows_max).then_some(rows))
    }

    /// The files of a relation that a plan, which reads it as this source, may need, and the others.
    pub fn parted(&self, relation: &Relation, plan: &Plan, source: &Source) -> [Relation; 2] {
        relation.parted(&Selection::of(plan, source), self.shard_count())
    }

    pub fn note_update(&self, kind: UpdateKind) {
        *self.updated.lock().entry(kind).or_default() += 1;
    }

    /// The relations that the capture is to have, each with its new segments. Also tells the client what was done.
    pub fn finish(self, relations: Vec<Arc<Relation>>) -> Vec<Stored> {
        let [rows, terms, stored] = [self.rows_read, self.terms_read, self.terms_stored].map(AtomicU64::into_inner);
        let updated = self.updated.into_inner();
        let kept = format!("{} kept", relations.len() - updated.values().sum::<usize>());
        let kinds = updated.iter().map(|(kind, count)| format!("{count} {kind:?}").to_lowercase());
        self.call.notice(format!(
            "refreshed from what changed: read {rows} rows and {terms} terms, and stored {stored}; tables of terms: {}",
            [kept].into_iter().chain(kinds).join(", ")
        ));
        let mut staged = self.staged.into_inner();
        let with_segments = |relation: Arc<Relation>| Stored {
            staged: relation.files().iter().filter_map(|file| staged.remove(&file.segment)).collect(),
            relation,
        };
        relations.into_iter().map(with_segments).collect()
    }

    fn keep(&self, Stored { relation, staged }: Stored) -> Relation {
        self.terms_stored.fetch_add(relation.statistics.rows, Ordering::Relaxed);
        self.staged.lock().extend(staged.into_iter().map(|staged| (staged.segment(), staged)));
        Arc::unwrap_or_clone(relation)
    }

    /// As [`Runner::needed`], for a plan that is about to run.
    fn read(&self, plan: &Plan, inputs: &Inputs) -> Inputs {
        let inputs = self.needed(plan, inputs);
        for input in inputs.values() {
            if holds_terms(input) { &self.terms_read } else { &self.rows_read }
                .fetch_add(input.rows(), Ordering::Relaxed);
        }
        inputs
    }

    /// The plan's inputs, without the files in which its conditions can find no row.
    fn needed(&self, plan: &Plan, inputs: &Inputs) -> Inputs {
        let needed = |source: Source| {
            let input = inputs.get(&source)?;
            let Some(relation) = input.relation().filter(|relation| relation.external.is_none()) else {
                return Some((source, input.clone()));
            };
            let [selected, others] = self.parted(relation, plan, &source);
            Some((source, if others.statistics.rows == 0 { input.clone() } else { Input::Staged(Arc::new(selected)) }))
        };
        plan.sources().into_iter().filter_map(needed).collect()
    }
}

/// These plans are pieced together from copies of one query. Two columns with one number could give wrong terms silently.
fn check_columns(plan: &Plan) -> Result<()> {
    let mut numbers = vec![];
    plan.walk(&mut |operator| numbers.extend(operator.defines().into_iter().map(|column| column.id)));
    match numbers.into_iter().duplicates().next() {
        Some(number) => Err(Error::internal(format!("a refresh's plan defines #{number} twice"))),
        None => Ok(()),
    }
}

fn holds_terms(input: &Input) -> bool {
    input.relation().is_some_and(|relation| relation.format == Format::Terms)
}
