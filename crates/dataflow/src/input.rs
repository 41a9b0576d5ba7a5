//! What a plan's sources stand for.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::{ColumnStatistics, Distribution, Source, Sources, Statistics};
use cluster::Scratch;
use exact::{Type, Value, Vector};
use tables::{Found, Relation};
use term_executor::Batch;

use crate::budget::Held;
use crate::cache::Key;
use crate::cached::CachedTable;
use crate::shards::ShardTask;
use crate::wired::WiredRows;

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
    /// Terms that are only in the nodes' memory.
    Cached(Arc<CachedTable>),
    Rows(Arc<Held>),
    /// An earlier stage that is run as it is read, a few shards at a time.
    Waves(Arc<ShardTask>),
    /// A scenario's rows that lie in shards, and are made by each run that reads them.
    Wired(Arc<WiredRows>),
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
            Input::Cached(table) => Some(&table.relation),
            Input::Wired(rows) => Some(&rows.relation),
            Input::Rows(_) | Input::Waves(_) => None,
        }
    }

    /// Names its rows on every node and for good, if they are committed or cached.
    pub fn identity(&self) -> Option<Key> {
        match self {
            Input::Committed(found, place) => Some(Key::new(found.snapshot.as_ref()?.id(), place)),
            Input::Cached(table) => Some(table.key),
            _ => None,
        }
    }

    /// An estimate, if the rows are yet to be made.
    pub fn rows(&self) -> u64 {
        match self {
            Input::Rows(held) => held.rows(),
            Input::Waves(task) => task.estimate_rows(),
            _ => self.relation().map_or(0, |relation| relation.statistics.rows),
        }
    }

    fn statistics(&self) -> Statistics {
        let width = match self {
            Input::Rows(held) => held.width(),
            Input::Waves(task) => task.types().len(),
            _ => return self.relation().expect("it is stored").statistics.clone(),
        };
        gathered_statistics(self.rows(), width)
    }
}

/// Of rows that are only counted.
pub(crate) fn gathered_statistics(rows: u64, width: usize) -> Statistics {
    let columns = vec![ColumnStatistics { distinct: rows, nullable: true, range: None }; width];
    Statistics { rows, distribution: Distribution::Replicated, columns }
}

/// What the optimiser should know of these inputs.
pub fn statistics(inputs: &Inputs) -> Sources {
    let counted = inputs.iter().filter(|(_, input)| input.relation().is_some() || input.rows() > 0);
    counted.map(|(source, input)| (source.clone(), input.statistics())).collect()
}

pub fn batch_of(types: &[Type], rows: &[Vec<Value>]) -> Batch {
    let column = |(position, ty): (usize, &Type)| {
        Vector::from_values(&rows.iter().map(|row| row[position].clone()).collect::<Vec<_>>(), *ty)
    };
    Batch { rows: rows.len(), columns: types.iter().enumerate().map(column).collect() }
}
