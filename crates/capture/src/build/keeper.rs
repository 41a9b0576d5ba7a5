//! Running the term queries that [`provenance`] orders.

use std::sync::Arc;
use std::time::Instant;

use algebra::{Plan, Source, Statistics};
use cluster::Write;
use dataflow::{Executor, Input, Inputs, Materialized, Stored, Storing, check_budget, statistics};
use exact::{Code, Error, Result};
use parking_lot::Mutex;
use provenance::{Grouping, TermQuery, TermSink, Widened, Wider};
use statement::Call;
use tables::Relation;
use term_executor::Layout;
use tokio::sync::{oneshot, watch};

use crate::stored::Artefact;

/// A client is told of progress in steps of at least this share.
const NOTICE_STEP: f32 = 0.1;

/// A capture that is being made. Its readers are made side by side, so that the nodes can scan for one while another
/// waits for its copies, or for a merge that only a few nodes work on.
pub(crate) struct Provision<'a> {
    call: &'a Call,
    write: &'a Write,
    tables: Inputs,
    budget_bytes: u64,
    /// The relations of the readers that are finished.
    closed: Mutex<Vec<Stored>>,
    /// The share of the work that is done, and that which the client was last told.
    progress: Mutex<(f32, f32)>,
}

/// Terms that were stored for one reader along with another's, each with the plan that it will order.
pub(crate) type Ahead = Vec<(Plan, Stored)>;

/// As [`Storing::layout`] and [`Storing::rest`].
type Layouts = (Layout, Option<Layout>);

/// The relations of one reader.
pub(crate) struct Shelves<'a> {
    provision: &'a Provision<'a>,
    kept: Vec<Stored>,
    /// What other readers will most likely order, and the way to those readers.
    expected: Option<(Vec<Wider>, oneshot::Sender<Ahead>)>,
    /// Orders of those readers that have few terms. They are run on the first pass over their largest table.
    riders: Vec<(Plan, Layout)>,
    /// Made for those readers, or else by the one that expected this one.
    ahead: Ahead,
    doing: &'static str,
    /// The part of the whole progress that is left for this reader.
    share: f32,
}

impl<'a> Provision<'a> {
    pub fn new(call: &'a Call, write: &'a Write, tables: Inputs, budget_bytes: u64) -> Provision<'a> {
        Provision { call, write, tables, budget_bytes, closed: Mutex::default(), progress: Mutex::default() }
    }

    pub fn begin(&'a self, doing: &'static str, share: f32) -> Shelves<'a> {
        Shelves { provision: self, kept: vec![], expected: None, riders: vec![], ahead: vec![], doing, share }
    }

    pub fn into_kept(self) -> Vec<Stored> {
        self.closed.into_inner()
    }

    fn advance(&self, share: f32, doing: &str) {
        let (done, noticed) = &mut *self.progress.lock();
        *done += share;
        self.write.set_progress(*done);
        if *done - *noticed >= NOTICE_STEP {
            *noticed = *done;
            self.call.notice(format!("{:.0}%: storing {doing}", *done * 100.0));
        }
    }

    /// With these further relations.
    fn spent_bytes(&self, open: &[Stored]) -> u64 {
        Relation::bytes_of(self.closed.lock().iter().chain(open).map(|stored| &stored.relation))
    }
}

impl Shelves<'_> {
    /// Lets this reader share its passes over the tables with these orders of others, which are to wait for the result.
    /// A `wider` order shares the terms too, and a rider only the reading.
    pub fn expect(&mut self, wider: Vec<Wider>, riders: &[TermQuery]) -> oneshot::Receiver<Ahead> {
        let (sender, receiver) = oneshot::channel();
        self.expected = Some((wider, sender));
        self.riders = riders.iter().map(|order| (order.plan.clone(), own_layout(order))).collect();
        receiver
    }

    pub fn with_ahead(self, ahead: Ahead) -> Self {
        Shelves { ahead, ..self }
    }

    fn hand_over(&mut self) {
        self.riders.clear();
        if let Some((_, sender)) = self.expected.take() {
            _ = sender.send(std::mem::take(&mut self.ahead));
        }
    }

    /// Ends the reader, which has turned out to need so many of the tables that it ordered.
    pub fn close<T>(mut self, tables: usize, reader: T) -> Result<Artefact<T>> {
        self.hand_over();
        self.kept.truncate(tables);
        check_budget(self.provision.spent_bytes(&self.kept), self.provision.budget_bytes)?;
        let mut closed = self.provision.closed.lock();
        let first = closed.len();
        closed.append(&mut self.kept);
        Ok(Artefact { content: reader, first })
    }

    /// Stores the order's terms together with those of an expected one, which are then [`Shelves::ahead`]. None if there
    /// is no such order, or if the two turn out to be better run apart.
    async fn store_with_wider(&mut self, order: &TermQuery) -> Result<Option<Stored>> {
        let Some((expected, _)) = &mut self.expected else { return Ok(None) };
        let tables = statistics(&self.provision.tables);
        let widened = |(at, wider): (usize, &Wider)| Some((at, wider.widen(&order.plan, &tables)?));
        let Some((at, widened)) = expected.iter().enumerate().find_map(widened) else { return Ok(None) };
        let (wider, Widened { plan, positions, finer_keys }) = (expected.remove(at).order, widened);
        let own: Vec<usize> = (0..order.plan.columns().len()).collect();
        let layouts = (layout(&order.grouping, &own), Some(layout(&wider.grouping, &positions)));
        let both = match self.store_plan(order.id, plan, layouts, order.whole && wider.whole).await {
            Err(error) if may_be_of_others(&error) => return Ok(None),
            both => both?,
        };
        self.ahead.push((wider.plan, both.all().select(&positions)));
        let chosen = both.chosen();
        let has_folded = finer_keys.iter().all(|key| chosen.relation.statistics.columns[*key].distinct <= 1);
        Ok(has_folded.then(|| chosen.select(&own)))
    }

    /// The riders that share the pass are then [`Shelves::ahead`].
    async fn store_plan(&mut self, id: u32, plan: Plan, layouts: Layouts, whole: bool) -> Result<Materialized> {
        let mut stored = match self.run(id, plan.clone(), layouts.clone(), whole).await {
            Err(error) if !self.riders.is_empty() && may_be_of_others(&error) => {
                self.riders.clear();
                self.run(id, plan, layouts, whole).await?
            }
            stored => stored?,
        };
        self.riders.retain(|(rider, _)| stored.riders.iter().all(|(plan, _)| plan != rider));
        tracing::debug!(doing = self.doing, id, riders = stored.riders.len(), "made a pass");
        self.ahead.append(&mut stored.riders);
        Ok(stored)
    }

    async fn run(&mut self, id: u32, plan: Plan, layouts: Layouts, whole: bool) -> Result<Materialized> {
        let Provision { call, write, tables, budget_bytes, .. } = self.provision;
        let terms = self.kept.iter().zip(0..);
        let terms = terms.map(|(stored, id)| (Source::Terms(id), Input::Staged(stored.relation.clone())));
        let inputs = tables.clone().into_iter().chain(terms).collect();

        let (sender, mut progress) = watch::channel(0.0);
        let storing = Storing {
            write: write.id(),
            layout: layouts.0,
            rest: layouts.1,
            whole,
            budget_bytes: budget_bytes.saturating_sub(self.provision.spent_bytes(&self.kept[..id as usize])),
            progress: Some(Arc::new(move |done| _ = sender.send_replace(done))),
        };
        tracing::trace!(%plan, grouping = ?storing.layout, "storing terms");
        // How many orders will follow is not known, so each takes a part of what is left.
        let (executor, part) = if reads_tables(&plan) { (Executor::Tables, 0.7) } else { (Executor::Terms, 0.2) };
        let (span, mut reported) = (self.share * part, 0.0);
        self.share -= span;
        let mut report = |done: f32| {
            let done = done.max(reported);
            self.provision.advance(span * (done - std::mem::replace(&mut reported, done)), self.doing);
        };
        let mut storing = std::pin::pin!(call.dataflow.materialize(plan, &self.riders, inputs, executor, storing));
        loop {
            tokio::select! {
                stored = &mut storing => return stored.inspect(|_| report(1.0)),
                Ok(()) = progress.changed() => report(*progress.borrow()),
            }
        }
    }
}

/// Whether the error may come from rows that only another reader wants.
fn may_be_of_others(error: &Error) -> bool {
    error.code.is_about_data() || [Code::OVER_BUDGET, Code::OUT_OF_MEMORY].contains(&error.code)
}

fn reads_tables(plan: &Plan) -> bool {
    plan.sources().iter().any(|source| matches!(source, Source::Named(_)))
}

impl TermSink for Shelves<'_> {
    async fn store(&mut self, order: TermQuery) -> Result<Statistics> {
        let (id, started) = (order.id as usize, Instant::now());
        let is_coarser_level = id == self.kept.len() && !reads_tables(&order.plan);
        if is_coarser_level {
            self.hand_over();
        }
        let made = self.ahead.iter().position(|(plan, _)| self.expected.is_none() && *plan == order.plan);
        let stored = if let Some(at) = made {
            self.ahead.remove(at).1
        } else if let Some(stored) = self.store_with_wider(&order).await? {
            stored
        } else {
            let layouts = (own_layout(&order), None);
            self.store_plan(order.id, order.plan, layouts, order.whole).await?.all()
        };
        let statistics = stored.relation.statistics.clone();
        let (terms, bytes, took_ms) = (statistics.rows, stored.relation.bytes(), started.elapsed().as_millis() as u64);
        tracing::debug!(doing = self.doing, id, whole = order.whole, terms, bytes, took_ms, "stored terms");
        self.kept.truncate(id);
        self.kept.push(stored);
        Ok(statistics)
    }

    fn merge_limit_terms(&self) -> u64 {
        self.provision.call.settings.merge_limit_terms()
    }
}

fn own_layout(order: &TermQuery) -> Layout {
    layout(&order.grouping, &Vec::from_iter(0..order.plan.columns().len()))
}

/// For terms whose columns are stored at these positions.
fn layout(grouping: &Grouping, positions: &[usize]) -> Layout {
    let stored = |own: &Vec<usize>| own.iter().map(|at| positions[*at]).collect::<Vec<_>>();
    Layout {
        dimensions: grouping.outer.iter().chain([&grouping.inner]).map(stored).collect(),
        runs: grouping.outer.iter().flat_map(stored).collect(),
    }
}
