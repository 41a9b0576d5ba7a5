//! Running what a family's planning asks for. All that is held counts against the node's budget for results in transit.

use std::sync::Arc;

use algebra::{ColumnStatistics, Distribution, Fresh, Goal, Plan, Source, Sources, Statistics};
use cluster::Segment;
use dataflow::{Dataflow, Executor, Held, Input, Inputs, Key, statistics};
use exact::{Result, Vector};
use futures::TryStreamExt;
use futures::future::BoxFuture;
use provenance::Rows;
use term_executor::Batch;

use super::Subject;
use super::family::Family;
use crate::ask;
use crate::levels::Levels;
use crate::stored::rows_of;

/// A plan's rows as the cache has them, under their capture's manifest. None if they are too many.
struct Folded(Option<Rows>);

pub(super) struct Keeper<'a> {
    dataflow: &'a Dataflow,
    levels: &'a Levels<'a>,
    /// Optimised, and what it calls the capture.
    select: (Plan, Source),
    /// Its other sources.
    tables: Inputs,
    held: Inputs,
    manifest: Option<Segment>,
}

impl<'a> Keeper<'a> {
    pub fn new(subject: &'a Subject, family: &Family, levels: &'a Levels<'a>) -> Result<Keeper<'a>> {
        let (read, capture) = (family.select.sources(), Source::Named(family.name.into()));
        let tables: Inputs = subject.scope.inputs().into_iter().filter(|(source, _)| read.contains(source)).collect();
        let mut sizes = statistics(&tables);
        let (_, rows) = levels.polynomials().levels().min_by_key(|(_, terms)| *terms).expect("it has a level");
        sizes.insert(capture.clone(), counted(rows, family.capture.fields.len()));
        let select = (algebra::optimize(family.select.clone(), &sizes)?, capture);
        Ok(Keeper {
            dataflow: &subject.call.dataflow,
            levels,
            select,
            tables,
            held: Inputs::new(),
            manifest: family.found.snapshot.as_ref().map(|snapshot| snapshot.id()),
        })
    }

    pub fn inputs(&self, plan: &Plan) -> Inputs {
        let (read, others) = (plan.sources(), self.tables.iter().chain(&self.held));
        let others =
            others.filter(|(source, _)| read.contains(source)).map(|(source, input)| (source.clone(), input.clone()));
        others.chain(self.levels.inputs(read.clone())).collect()
    }
}

impl provenance::Keeper for Keeper<'_> {
    fn run(&mut self, plan: Plan, rows_max: u64) -> BoxFuture<'_, Result<Option<Rows>>> {
        Box::pin(async move {
            let held = gather(self.dataflow, (plan.clone(), self.inputs(&plan)), Goal::Merge, rows_max).await?;
            Ok((held.rows() <= rows_max).then(|| rows_of(&held, &plan.columns())))
        })
    }

    fn hold(&mut self, Rows { count, columns }: Rows) -> Result<(Source, Statistics)> {
        let named = (Source::Named(format!("whatif.held {}", self.held.len())), counted(count as u64, columns.len()));
        let mut held = self.dataflow.node.transit.hold();
        held.push(Batch { rows: count, columns })?;
        self.held.insert(named.0.clone(), Input::Rows(Arc::new(held)));
        Ok(named)
    }

    fn run_once(&mut self, plan: Plan, rows_max: u64) -> BoxFuture<'_, Result<Option<Rows>>> {
        Box::pin(async move {
            let names: Option<Vec<_>> = self.inputs(&plan).values().map(Input::identity).collect();
            let Some((manifest, names)) = self.manifest.filter(|_| self.tables.is_empty()).zip(names) else {
                return self.run(plan, rows_max).await;
            };
            let (key, cache) = (Key::new(manifest, &("folded", &plan, names, rows_max)), &self.dataflow.node.cache);
            let making = async {
                let rows = self.run(plan, rows_max).await?;
                let bytes = rows.iter().flat_map(|rows| &rows.columns).map(Vector::size_bytes).sum();
                Ok((Folded(rows), bytes))
            };
            Ok(cache.get_or_make(key, making).await?.0.clone())
        })
    }

    fn as_asked(&self, plan: &Plan) -> Result<Plan> {
        let (mut asked, capture) = self.select.clone();
        ask::splice(&mut asked, &capture, plan, &mut Fresh::after([&self.select.0]))?;
        Ok(algebra::prune(ask::push_down(asked)))
    }

    fn asks_every_row(&self) -> bool {
        !self.select.0.contains(&|node| matches!(node, Plan::Filter { .. } | Plan::Join { .. } | Plan::Limit { .. }))
    }

    fn sources(&self) -> Sources {
        statistics(&self.tables)
    }

    fn nodes(&self) -> usize {
        self.dataflow.cluster.node_count()
    }
}

/// The plan's rows, or at least one more than so many.
pub(super) async fn gather(
    dataflow: &Dataflow,
    (plan, inputs): (Plan, Inputs),
    goal: Goal,
    rows_max: u64,
) -> Result<Held> {
    let mut flow = dataflow.run_awaited(plan, inputs, Executor::Terms, goal).await?;
    let mut held = dataflow.node.transit.hold();
    while held.rows() <= rows_max
        && let Some(batch) = flow.batches.try_next().await?
    {
        held.push(batch)?;
    }
    Ok(held)
}

fn counted(rows: u64, width: usize) -> Statistics {
    let columns = vec![ColumnStatistics { distinct: rows, nullable: true, range: None }; width];
    Statistics { rows, distribution: Distribution::Replicated, columns }
}
