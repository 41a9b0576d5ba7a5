//! Running the term queries that [`provenance`] orders.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use algebra::{Facts, Plan, Source};
use cluster::Write;
use evaluate::Layout;
use exact::{Code, Result};
use provenance::{Grouping, Keeper, Order, Widened, widen};
use tokio::sync::watch;

use super::Shelved;
use crate::call::Call;
use crate::dataflow::{Executor, Input, Inputs, Materialized, Stored, Storing, check_budget};
use crate::relation::Relation;

/// A client is told of progress in steps of at least this share.
const NOTICE_STEP: f32 = 0.1;

/// The relations of a capture that is being made.
pub(crate) struct Shelves<'a> {
    call: &'a Call,
    write: &'a Write,
    tables: Inputs,
    budget_bytes: u64,
    kept: Vec<Stored>,
    /// What a later reader will most likely order.
    expected: Vec<Order>,
    /// Terms that were stored for it along with the present one's, each with the plan that it will order.
    ahead: Vec<(Plan, Stored)>,
    /// Where those of the reader at hand begin.
    first: usize,
    doing: &'static str,
    /// The part of the whole progress that is left for the reader at hand.
    share: Range<f32>,
    noticed: f32,
}

impl<'a> Shelves<'a> {
    pub fn new(call: &'a Call, write: &'a Write, tables: Inputs, budget_bytes: u64) -> Shelves<'a> {
        Shelves {
            call,
            write,
            tables,
            budget_bytes,
            kept: vec![],
            expected: vec![],
            ahead: vec![],
            first: 0,
            doing: "",
            share: 0.0..1.0,
            noticed: 0.0,
        }
    }

    pub fn begin(&mut self, doing: &'static str, share: Range<f32>) {
        (self.doing, self.share) = (doing, share);
    }

    /// Lets the reader at hand share its passes over the tables with these orders of a later one.
    pub fn expect(&mut self, orders: Vec<Order>) {
        self.expected = orders;
    }

    /// Ends a reader, which has turned out to need so many of the tables that it ordered.
    pub fn close<T>(&mut self, tables: usize, reader: T) -> Shelved<T> {
        let first = self.first;
        self.first += tables;
        self.kept.truncate(self.first);
        self.expected.clear();
        Shelved { reader, first }
    }

    pub fn into_kept(self) -> Vec<Stored> {
        self.kept
    }

    fn report(&mut self, progress: f32) {
        self.write.set_progress(progress);
        if progress - self.noticed >= NOTICE_STEP {
            self.noticed = progress;
            self.call.notice(format!("{:.0}%: storing {}", progress * 100.0, self.doing));
        }
    }

    /// Stores the order's terms together with those of an expected one, which are then [`Shelves::ahead`]. None if there
    /// is no such order, or if the two turn out to be better run apart.
    async fn store_with_wider(&mut self, order: &Order) -> Result<Option<Stored>> {
        let widened = |(at, wider): (usize, &Order)| Some((at, widen(&order.plan, &wider.plan)?));
        let Some((at, widened)) = self.expected.iter().enumerate().find_map(widened) else { return Ok(None) };
        let (wider, Widened { plan, positions, finer_keys }) = (self.expected.remove(at), widened);
        let own: Vec<usize> = (0..order.plan.columns().len()).collect();
        let layouts = (layout(&order.grouping, &own), Some(layout(&wider.grouping, &positions)));
        let both = match self.store(order.id, plan, layouts, order.whole && wider.whole).await {
            // Either error may come from the rows that only the other wants.
            Err(error) if error.code.is_about_data() || error.code == Code::OVER_BUDGET => return Ok(None),
            both => both?,
        };
        self.ahead.push((wider.plan, both.all().select(&positions)));
        let chosen = both.chosen();
        let has_folded = finer_keys.iter().all(|key| chosen.relation.facts.columns[*key].distinct <= 1);
        Ok(has_folded.then(|| chosen.select(&own)))
    }

    async fn store(
        &mut self,
        id: u32,
        plan: Plan,
        layouts: (Layout, Option<Layout>),
        whole: bool,
    ) -> Result<Materialized> {
        let reads_tables = plan.sources().iter().any(|source| matches!(source, Source::Named(_)));
        let terms = self.kept[self.first..].iter().zip(0..);
        let terms = terms.map(|(stored, id)| (Source::Terms(id), Input::Staged(stored.relation.clone())));
        let inputs = self.tables.clone().into_iter().chain(terms).collect();

        let (sender, mut progress) = watch::channel(0.0);
        let storing = Storing {
            write: self.write.id(),
            layout: layouts.0,
            rest: layouts.1,
            whole,
            budget_bytes: self.budget_bytes.saturating_sub(self.spent_bytes(self.first + id as usize)),
            progress: Some(Arc::new(move |done| _ = sender.send_replace(done))),
        };
        tracing::trace!(%plan, grouping = ?storing.layout, "storing terms");
        let executor = if reads_tables { Executor::General } else { Executor::Fast };
        let call = self.call;
        let mut storing = std::pin::pin!(call.engine.materialize(plan, inputs, executor, storing));
        // How many orders will follow is not known, so each takes a part of what is left.
        let (start, span) =
            (self.share.start, (self.share.end - self.share.start) * if reads_tables { 0.7 } else { 0.2 });
        let stored = loop {
            tokio::select! {
                stored = &mut storing => break stored?,
                Ok(()) = progress.changed() => {
                    let done = *progress.borrow();
                    self.report(start + span * done);
                }
            }
        };
        self.share.start += span;
        self.report(self.share.start);
        Ok(stored)
    }

    /// By the relations before this place.
    fn spent_bytes(&self, place: usize) -> u64 {
        Relation::bytes_of(self.kept[..place].iter().map(|stored| &stored.relation))
    }
}

impl Keeper for Shelves<'_> {
    async fn keep(&mut self, order: Order) -> Result<Facts> {
        let (place, started) = (self.first + order.id as usize, Instant::now());
        let stored = if let Some(at) = self.ahead.iter().position(|(plan, _)| *plan == order.plan) {
            self.ahead.remove(at).1
        } else if let Some(stored) = self.store_with_wider(&order).await? {
            stored
        } else {
            let own: Vec<usize> = (0..order.plan.columns().len()).collect();
            self.store(order.id, order.plan, (layout(&order.grouping, &own), None), order.whole).await?.all()
        };
        let facts = stored.relation.facts.clone();
        let (terms, bytes, took_ms) = (facts.rows, stored.relation.bytes(), started.elapsed().as_millis() as u64);
        tracing::debug!(place, whole = order.whole, terms, bytes, took_ms, "stored terms");
        self.kept.truncate(place);
        self.kept.push(stored);
        check_budget(self.spent_bytes(place + 1), self.budget_bytes).map(|()| facts)
    }

    fn merge_limit_terms(&self) -> u64 {
        self.call.settings.merge_limit_terms()
    }
}

/// For terms whose columns are stored at these positions.
fn layout(grouping: &Grouping, positions: &[usize]) -> Layout {
    let group = |own: &Vec<usize>| Layout::Group(own.iter().map(|at| Layout::Column(positions[*at])).collect());
    let outer = Layout::Group(grouping.outer.iter().map(group).collect());
    if grouping.inner.is_empty() { outer } else { Layout::Group(vec![outer, group(&grouping.inner)]) }
}
