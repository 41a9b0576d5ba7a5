//! What a plan's sources stand for.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::{ColumnFacts, Distribution, Facts, Source, Sources};
use exact::{Type, Value, Vector};
use tables::{Found, Relation};
use term_executor::Batch;

use crate::budget::Held;
use crate::shards::ShardTask;
use crate::shuffle::Scratch;

/// Cheap to clone.
#[derive(Clone)]
pub enum Input {
    /// The relation at this place in an entry. Other nodes are sent only the manifest's name.
    Committed(Found, usize),
    /// A relation of a write that is still running.
    Staged(Arc<Relation>),
    /// An earlier stage, whose rows were moved to the shards of their keys.
    Shuffled {
        relation: Arc<Relation>,
        _scratch: Arc<Scratch>,
    },
    Rows(Arc<Held>),
    /// An earlier stage that is run as it is read, a few shards at a time.
    Waves(Arc<ShardTask>),
}

pub type Inputs = BTreeMap<Source, Input>;

impl Input {
    /// A few rows, such as those that a scenario inserts.
    pub fn of_values(types: &[Type], rows: &[Vec<Value>]) -> Input {
        Input::Rows(Arc::new(Held::uncounted(vec![batch_of(types, rows)])))
    }

    pub fn relation(&self) -> Option<&Arc<Relation>> {
        match self {
            Input::Committed(found, place) => Some(&found.entry.relations[*place]),
            Input::Staged(relation) | Input::Shuffled { relation, .. } => Some(relation),
            Input::Rows(_) | Input::Waves(_) => None,
        }
    }

    /// An estimate, if the rows are yet to be made.
    pub fn rows(&self) -> u64 {
        match self {
            Input::Rows(held) => held.rows(),
            Input::Waves(task) => task.estimate_rows(),
            _ => self.relation().map_or(0, |relation| relation.facts.rows),
        }
    }

    fn facts(&self) -> Facts {
        let width = match self {
            Input::Rows(held) => held.batches.first().map_or(0, |batch| batch.columns.len()),
            Input::Waves(task) => task.types().len(),
            _ => return self.relation().expect("it is stored").facts.clone(),
        };
        gathered_facts(self.rows(), width)
    }
}

/// Of rows that are only counted.
pub(crate) fn gathered_facts(rows: u64, width: usize) -> Facts {
    let columns = vec![ColumnFacts { distinct: rows, nullable: true, range: None }; width];
    Facts { rows, distribution: Distribution::Whole, columns }
}

/// What the optimiser should know of these inputs.
pub fn facts(inputs: &Inputs) -> Sources {
    let known = inputs.iter().filter(|(_, input)| input.relation().is_some() || input.rows() > 0);
    known.map(|(source, input)| (source.clone(), input.facts())).collect()
}

pub fn batch_of(types: &[Type], rows: &[Vec<Value>]) -> Batch {
    let column = |(position, ty): (usize, &Type)| {
        Vector::from_values(&rows.iter().map(|row| row[position].clone()).collect::<Vec<_>>(), *ty)
    };
    Batch { rows: rows.len(), columns: types.iter().enumerate().map(column).collect() }
}
