//! Which stored values depend on how groups happen to be parted.
//!
//! An additive aggregate may give a group in any number of parts: one for each shard and layer, or one for all once they are merged.
//! Its *coefficients*, and all that is computed from them, are right only when added up. No term can be looked for by them.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{Plan, Source};
use exact::Columns;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// For each source whose rows are parts of groups, the positions of its coefficients.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Coefficients(BTreeMap<Source, BTreeSet<usize>>);

impl Coefficients {
    /// Takes note of a table of terms. Those that it reads come first.
    pub fn define(&mut self, source: Source, query: &Plan) {
        if let Some(own) = self.of(query) {
            self.0.insert(source, query.columns().iter().positions(|column| own.contains(column)).collect());
        }
    }

    /// None if the plan's rows are no parts, but the same bag however its inputs are parted.
    pub(super) fn of(&self, plan: &Plan) -> Option<Columns> {
        let mut inputs = Vec::from_iter(plan.inputs().into_iter().map(|input| self.of(input)));
        let reads_one = inputs.iter().flatten().any(|below| !below.is_disjoint(&plan.reads()));
        match plan {
            Plan::Scan { source, columns } => {
                let positions = self.0.get(source)?;
                return Some(columns.iter().filter(|(at, _)| positions.contains(at)).map(|(_, own)| *own).collect());
            }
            Plan::Aggregate { additive: false, keys, .. } => {
                inputs.retain(|below| below.iter().flatten().any(|column| keys.contains(column)));
            }
            Plan::Aggregate { .. } => inputs.push(Some(plan.defines().into_iter().collect())),
            Plan::Join { kind, .. } if kind.is_existence_test() && !reads_one => inputs.truncate(1),
            _ => {}
        }
        let mut own = inputs.into_iter().flatten().reduce(|a, b| &a | &b)?;
        own.extend(plan.defines().into_iter().filter(|_| reads_one));
        Some(own)
    }
}
