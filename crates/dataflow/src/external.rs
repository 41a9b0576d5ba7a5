//! An external table, as the table executor reads it.

use std::sync::Arc;

use algebra::{Selection, Source};
use cluster::Shard;
use exact::Result;
use futures::{StreamExt, TryStreamExt};
use lake::{RowGroupTest, Share};
use tables::{External, Relation};

use crate::step::Step;

impl Step {
    /// These shards' share of the table, or all of it if it is replicated.
    pub(crate) fn scan_external(
        &self,
        source: &Source,
        relation: &Relation,
        shards: &[Shard],
    ) -> Result<table_executor::Scan> {
        let external = relation.external.clone().expect("the table is external");
        let share = match relation.is_replicated() {
            true => Share { shards: vec![0], shard_count: 1 },
            false => Share { shards: shards.to_vec(), shard_count: external.shard_count },
        };
        let (snapshot, lakes, test) =
            (external.snapshot()?.clone(), self.dataflow.node.lakes.clone(), self.test_of(source));
        Ok(Arc::new(move |positions| {
            let external = external.clone();
            let batches = snapshot.clone().scan(lakes.clone(), share.clone(), positions, test.clone())?;
            let counted = batches.inspect_ok(|batch| {
                metrics::counter!("whatif_external_rows_read_total").increment(batch.num_rows() as u64);
            });
            Ok(counted.map_err(move |error| external.blame(error)).boxed())
        }))
    }

    /// The shards whose share may have a row that the step selects. None stands for all.
    pub(crate) fn shards_of_external(&self, source: &Source, external: &External) -> Option<Vec<Shard>> {
        Some(external.snapshot().ok()?.shards_with(&self.test_of(source), external.shard_count))
    }

    fn test_of(&self, source: &Source) -> RowGroupTest {
        let (plan, source) = (self.plan.clone(), source.clone());
        Arc::new(move |bounds| Selection::of(&plan, &source).may_overlap(bounds))
    }
}
