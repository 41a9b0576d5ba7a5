//! Running the term queries that [`provenance`] orders.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use algebra::{Facts, Source};
use cluster::Write;
use evaluate::Layout;
use exact::Result;
use provenance::{Grouping, Keeper, Order};
use tokio::sync::watch;

use super::Shelved;
use crate::call::Call;
use crate::dataflow::{Executor, Input, Inputs, Stored, Storing};

/// A client is told of progress in steps of at least this share.
const NOTICE_STEP: f32 = 0.1;

/// The relations of a capture that is being made.
pub(crate) struct Shelves<'a> {
    call: &'a Call,
    write: &'a Write,
    tables: Inputs,
    budget_bytes: u64,
    kept: Vec<Stored>,
    /// Where those of the reader at hand begin.
    first: usize,
    doing: &'static str,
    /// The part of the whole progress that is left for the reader at hand.
    share: Range<f32>,
    noticed: f32,
}

impl<'a> Shelves<'a> {
    pub fn new(call: &'a Call, write: &'a Write, tables: Inputs, budget_bytes: u64) -> Shelves<'a> {
        Shelves { call, write, tables, budget_bytes, kept: vec![], first: 0, doing: "", share: 0.0..1.0, noticed: 0.0 }
    }

    pub fn begin(&mut self, doing: &'static str, share: Range<f32>) {
        (self.doing, self.share) = (doing, share);
    }

    /// Ends a reader, which has turned out to need so many of the tables that it ordered.
    pub fn close<T>(&mut self, tables: usize, reader: T) -> Shelved<T> {
        let first = self.first;
        self.first += tables;
        self.kept.truncate(self.first);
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
}

impl Keeper for Shelves<'_> {
    async fn keep(&mut self, order: Order) -> Result<Facts> {
        let (place, started) = (self.first + order.id as usize, Instant::now());
        let reads_tables = order.plan.sources().iter().any(|source| matches!(source, Source::Named(_)));
        let terms = self.kept[self.first..].iter().zip(0..);
        let terms = terms.map(|(stored, id)| (Source::Terms(id), Input::Staged(stored.relation.clone())));
        let inputs = self.tables.clone().into_iter().chain(terms).collect();
        let spent_bytes: u64 = self.kept[..place].iter().map(|stored| stored.relation.bytes()).sum();

        let (sender, mut progress) = watch::channel(0.0);
        let storing = Storing {
            write: self.write.id(),
            layout: layout(order.grouping),
            whole: order.whole,
            budget_bytes: self.budget_bytes.saturating_sub(spent_bytes),
            progress: Some(Arc::new(move |done| _ = sender.send_replace(done))),
        };
        tracing::trace!(plan = %order.plan, grouping = ?storing.layout, "storing terms");
        let executor = if reads_tables { Executor::General } else { Executor::Fast };
        let call = self.call;
        let mut storing = std::pin::pin!(call.engine.materialize(order.plan, inputs, executor, storing));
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

        let facts = stored.relation.facts.clone();
        let (terms, bytes, took_ms) = (facts.rows, stored.relation.bytes(), started.elapsed().as_millis() as u64);
        tracing::debug!(place, whole = order.whole, terms, bytes, took_ms, "stored terms");
        self.kept.truncate(place);
        self.kept.push(stored);
        Ok(facts)
    }

    fn merge_limit_terms(&self) -> u64 {
        self.call.settings.merge_limit_terms()
    }
}

fn layout(grouping: Grouping) -> Layout {
    let group = |positions: Vec<usize>| Layout::Group(positions.into_iter().map(Layout::Column).collect());
    let outer = Layout::Group(grouping.outer.into_iter().map(group).collect());
    if grouping.inner.is_empty() { outer } else { Layout::Group(vec![outer, group(grouping.inner)]) }
}
