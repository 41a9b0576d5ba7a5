//! Running the term queries that [`provenance`] asks for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use algebra::{Source, Statistics};
use cluster::Write;
use dataflow::{Input, Inputs, Output, Stored, Storing, check_budget};
use exact::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use provenance::{Clustering, TermQuery, TermSink};
use statement::Call;
use tables::Relation;
use term_executor::Layout;
use tokio::sync::watch;

use crate::stored::Artefact;

/// A client is told of progress in steps of at least this share.
const NOTICE_STEP: f32 = 0.1;
/// The share of the progress that the pass over the tables stands for.
const TABLES_SHARE: f32 = 0.7;
/// Each later query advances the progress by this share of what is left, since their number is not known.
const LATER_SHARE: f32 = 0.15;

/// A capture that is being made.
pub(crate) struct Builder<'a> {
    call: &'a Call,
    write: &'a Write,
    tables: Inputs,
    budget_bytes: u64,
    /// The relations of the artefacts that are finished.
    closed: Mutex<Vec<Stored>>,
    progress: Mutex<Progress>,
}

/// Shares of the whole work.
#[derive(Default)]
struct Progress {
    done: f32,
    noticed: f32,
}

/// The tables of terms of one artefact: the query's polynomials, its variables, or polynomials for `WHY NOT`.
pub(crate) struct ArtefactSink<'a> {
    builder: &'a Builder<'a>,
    stored: BTreeMap<u32, Stored>,
}

/// An artefact's queries over the tables.
pub(crate) struct FirstQueries<'s, 'a> {
    pub sink: &'s mut ArtefactSink<'a>,
    pub queries: Vec<TermQuery>,
    /// Whether their rows are likely to be those of an earlier artefact's queries, and more.
    pub may_subsume: bool,
}

impl<'a> Builder<'a> {
    pub fn new(call: &'a Call, write: &'a Write, tables: Inputs, budget_bytes: u64) -> Builder<'a> {
        Builder { call, write, tables, budget_bytes, closed: Mutex::default(), progress: Mutex::default() }
    }

    pub fn begin_artefact(&'a self) -> ArtefactSink<'a> {
        ArtefactSink { builder: self, stored: BTreeMap::new() }
    }

    /// Runs all artefacts' queries as one plan with several outputs, and tells for each artefact what came of them.
    pub async fn read_tables(&self, artefacts: Vec<FirstQueries<'_, '_>>) -> Result<Vec<Result<Vec<Statistics>>>> {
        let mut outputs = vec![];
        for FirstQueries { queries, may_subsume, .. } in &artefacts {
            outputs.extend(queries.iter().map(|query| Output { may_subsume: *may_subsume, ..output(query) }));
        }
        let (sender, mut progress) = watch::channel(0.0);
        let storing =
            Storing { progress: Some(Arc::new(move |done| _ = sender.send_replace(done))), ..self.storing([]) };
        let started = Instant::now();
        let mut running = std::pin::pin!(self.call.dataflow.store(&outputs, &self.tables, &storing));
        let mut stored = loop {
            tokio::select! {
                stored = &mut running => break stored?.into_iter(),
                Ok(()) = progress.changed() => self.advance(|_| TABLES_SHARE * *progress.borrow(), "reading the tables"),
            }
        };
        self.advance(|_| TABLES_SHARE, "reading the tables");
        let mut outcomes = vec![];
        for FirstQueries { sink, queries, .. } in artefacts {
            let own = queries
                .iter()
                .zip(&mut stored)
                .map(|(query, stored)| Ok(sink.put(query.id, laid_out(stored?, query), started)));
            outcomes.push(Vec::from_iter(own).into_iter().collect());
        }
        Ok(outcomes)
    }

    /// The relations of all artefacts.
    pub fn into_stored(self) -> Vec<Stored> {
        self.closed.into_inner()
    }

    fn advance(&self, to: impl FnOnce(f32) -> f32, doing: &str) {
        let Progress { done, noticed } = &mut *self.progress.lock();
        *done = to(*done).max(*done);
        self.write.set_progress(*done);
        if *done - *noticed >= NOTICE_STEP {
            *noticed = *done;
            self.call.notice(format!("{:.0}%: {doing}", *done * 100.0));
        }
    }

    /// The bytes of all finished artefacts and of the `open` relations. A borrowed table's files count for nothing.
    fn spent_bytes<'s>(&self, open: impl IntoIterator<Item = &'s Stored>) -> u64 {
        let mut all = self.closed.lock().clone();
        all.extend(open.into_iter().cloned());
        Relation::bytes_of(all.iter().filter(|stored| !stored.staged.is_empty()).map(|stored| &stored.relation))
    }

    fn storing<'s>(&self, open: impl IntoIterator<Item = &'s Stored>) -> Storing {
        let budget_bytes = self.budget_bytes.saturating_sub(self.spent_bytes(open));
        Storing { write: self.write.id(), budget_bytes, progress: None }
    }
}

impl ArtefactSink<'_> {
    /// Lets a table of terms stand for a table's own files.
    pub fn borrow(&mut self, id: u32, table: &str) -> Option<Statistics> {
        let relation = self.builder.tables.get(&Source::Named(table.into()))?.relation()?.clone();
        // A capture must answer without the lake.
        relation.external.is_none().then(|| self.put(id, Stored { relation, staged: vec![] }, Instant::now()))
    }

    /// Ends the artefact, which has turned out to need so many of the tables that it asked for.
    pub fn close<T>(mut self, tables: usize, content: T) -> Result<Artefact<T>> {
        self.stored.retain(|id, _| (*id as usize) < tables);
        assert_eq!(self.stored.len(), tables, "an artefact has stored all its tables");
        check_budget(self.builder.spent_bytes(self.stored.values()), self.builder.budget_bytes)?;
        let mut closed = self.builder.closed.lock();
        let first = closed.len();
        closed.extend(self.stored.into_values());
        Ok(Artefact { content, first })
    }

    fn put(&mut self, id: u32, stored: Stored, started: Instant) -> Statistics {
        let statistics = stored.relation.statistics.clone();
        let took_ms = started.elapsed().as_millis() as u64;
        tracing::debug!(id, terms = statistics.rows, bytes = stored.relation.bytes(), took_ms, "stored terms");
        self.stored.insert(id, stored);
        statistics
    }
}

impl TermSink for ArtefactSink<'_> {
    async fn store(&mut self, query: TermQuery) -> Result<Statistics> {
        self.store_all(vec![query]).await.remove(0)
    }

    async fn store_all(&mut self, queries: Vec<TermQuery>) -> Vec<Result<Statistics>> {
        let Some(first) = queries.iter().map(|query| query.id).min() else { return vec![] };
        let builder = self.builder;
        let terms = self.stored.iter().map(|(id, stored)| (Source::Terms(*id), Input::Staged(stored.relation.clone())));
        let inputs = &builder.tables.clone().into_iter().chain(terms).collect();
        let storing = &builder.storing(self.stored.range(..first).map(|(_, stored)| stored));
        let started = Instant::now();
        let outputs = Vec::from_iter(queries.iter().map(output));
        let all = join_all(outputs.iter().map(|output| builder.call.dataflow.store_one(output, inputs, storing))).await;
        builder.advance(|done| done + (1.0 - done) * LATER_SHARE, "summing up levels");
        let put = |(query, stored): (&TermQuery, Result<Stored>)| {
            let stored =
                stored.inspect_err(|error| tracing::debug!(%error, took = ?started.elapsed(), "stored no terms"))?;
            Ok(self.put(query.id, laid_out(stored, query), started))
        };
        queries.iter().zip(all).map(put).collect()
    }
}

/// With a note of how further layers are to be stored.
fn laid_out(mut stored: Stored, query: &TermQuery) -> Stored {
    Arc::make_mut(&mut stored.relation).layout = Some(output(query).layout.into());
    stored
}

pub(crate) fn output(query: &TermQuery) -> Output {
    tracing::trace!(plan = %query.plan, clustering = ?query.clustering, "storing terms");
    let TermQuery { plan, clustering: Clustering { dimensions, runs, homes }, replicated, terms_max, .. } =
        query.clone();
    Output { plan, layout: Layout { dimensions, runs }, homes, replicated, rows_max: terms_max, may_subsume: false }
}
