//! Cutting a plan over sharded sources into stages.

use exact::Result;
use serde::{Deserialize, Serialize};

use crate::{Distribution, Plan, Sources};

/// What is to become of a plan's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// They are wanted in one place: the last stage runs once.
    Answer,
    /// They are stored, and may stay in the shards that made them. If they are `additive`, the reader will merge the
    /// rows of the topmost aggregate again, so each shard may keep its own partial results.
    Store { additive: bool },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub plan: Plan,
    pub runs: Runs,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Runs {
    /// Anywhere. It reads only whole sources and earlier stages.
    Once,
    /// Once for each shard, reading that shard of each sharded source, and all of the others. Its result is the
    /// rows of all these runs.
    PerShard {
        /// Makes fewer rows of the same meaning from the rows of some runs, which it reads as this stage's own
        /// `Source::Stage`. It may be applied any number of times, or never.
        combine: Option<Plan>,
    },
}

/// Stages in an order in which they can run. `Source::Stage(n)` is the whole result of the one at place `n`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Staged {
    /// The last gives the plan's rows.
    pub stages: Vec<Stage>,
    /// Where those rows are: whole if the last stage runs once.
    pub distribution: Distribution,
}

/// Cuts an optimised plan, without parameters or `Vary`, into stages.
pub fn stage(plan: Plan, _sources: &Sources, _goal: Goal) -> Result<Staged> {
    Ok(Staged { stages: vec![Stage { plan, runs: Runs::Once }], distribution: Distribution::Whole })
}
