//! How a node's shards are divided among the runs of a step.

use algebra::{Distribution, Plan, Sources};
use cluster::Shard;
use exact::Result;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tables::Format;

use super::{Executor, Step};
use crate::input::{Input, statistics};
use crate::node::Dataflow;
use crate::pools::Priority;

impl Step {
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
    pub(super) fn options(&self, shards: &[Shard]) -> table_executor::Options {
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
