//! Storing terms without copying a small table's columns to every row: the run-time half of [`algebra::defer`].

use std::sync::Arc;

use algebra::{Lookup, Plan};
use cluster::Shard;
use exact::{Column, Result, Vector};
use futures::TryStreamExt;
use term_executor::{Batch, Dictionary};

use crate::budget::Held;
use crate::input::{Input, statistics};
use crate::pools::Permit;
use crate::stage_run::{Executor, StageRun};

/// The most rows of a join's side that one run numbers in advance.
const LOOKUP_ROWS_MAX: usize = 500_000;

impl StageRun {
    /// A step that gives numbers in place of some of these columns, and the dictionaries for those numbers.
    pub(crate) async fn deferred(
        &self,
        deferrable: &[Column],
        shards: &[Shard],
        permit: &Permit,
    ) -> Result<(StageRun, Vec<Dictionary>)> {
        // The term executor keeps a join's side factored by itself.
        if self.executor == Executor::Terms || self.waits_for_others() {
            return Ok((self.clone(), vec![]));
        }
        let (plan, lookups) = {
            let sources = statistics(&self.inputs);
            let fits = |side: &Plan| {
                algebra::estimate_rows(side, &sources) / self.runs_over(side, shards) <= LOOKUP_ROWS_MAX as f64
            };
            algebra::defer((*self.plan).clone(), deferrable, &sources, &fits)
        };
        let (mut inputs, mut dictionaries) = ((*self.inputs).clone(), vec![]);
        for Lookup { plan, source, positions } in lookups {
            let side = StageRun::new(self.dataflow.clone(), plan, &self.inputs, self.executor);
            let (types, batches) = (side.types(), side.batches(side.start(shards, Some(permit)).await?));
            let numbering = async move {
                let batches: Vec<Batch> = batches.try_collect().await?;
                let column = |(at, ty): (usize, _)| {
                    Vector::concat(&batches.iter().map(|batch| batch.columns[at].clone()).collect::<Vec<_>>(), ty)
                };
                let mut columns: Vec<Vector> = types.into_iter().enumerate().map(column).collect();
                let rows = batches.iter().map(|batch| batch.rows).sum();
                if positions.is_empty() {
                    return Ok((None, Batch { rows, columns }));
                }
                let deferred = columns.split_off(columns.len() - positions.len());
                let (dictionary, numbers) = Dictionary::new(positions, &deferred);
                columns.push(numbers);
                Ok((Some(dictionary), Batch { rows, columns }))
            };
            let (dictionary, rows) = self.pool().spawn(numbering).await?;
            inputs.insert(source, Input::Rows(Arc::new(Held::uncounted(vec![rows]))));
            dictionaries.extend(dictionary);
        }
        Ok((StageRun::new(self.dataflow.clone(), plan, &inputs, self.executor), dictionaries))
    }

    /// Over how many runs like this one a plan's rows are spread.
    fn runs_over(&self, plan: &Plan, shards: &[Shard]) -> f64 {
        let is_sharded = |source| {
            self.inputs.get(source).and_then(Input::relation).is_some_and(|relation| !relation.is_replicated())
        };
        match !shards.is_empty() && plan.sources().iter().any(is_sharded) {
            true => f64::from(self.dataflow.cluster.shard_count()) / shards.len() as f64,
            false => 1.0,
        }
    }
}
