//! A cached table that any node can read alone.

use std::sync::Arc;

use algebra::{Distribution, Goal};
use exact::Result;
use serde::{Deserialize, Serialize};

use super::owned::{Errand, obtain};
use super::{CachedTable, Effort, Made, Piece, Recipe};
use crate::step::Step;

impl Recipe {
    pub(super) async fn merged(&self, effort: Effort) -> Result<CachedTable> {
        let piece = obtain(self.key, self.step.clone(), Merge(self.with_step(())), effort).await?;
        Ok(self.table(Distribution::Replicated, &piece.encoded.summary, Some(piece.clone())))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Merge(Recipe<()>);

impl Errand for Merge {
    const KIND: &'static str = "merge";
    type Value = Piece;

    async fn make(&self, whole: &Step) -> Made {
        let stages = whole.dataflow.stage((*whole.plan).clone(), &whole.inputs, Goal::Merge)?.stages;
        let (last, _) =
            whole.dataflow.run_to_last(stages, (*whole.inputs).clone(), whole.executor, Goal::Merge).await?;
        self.0.with_step(last).piece(&[], Arc::default()).await
    }

    fn rows_max(&self) -> u64 {
        self.0.rows_max
    }

    fn bytes(piece: &Piece) -> usize {
        piece.bytes()
    }
}
