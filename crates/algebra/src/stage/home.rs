//! Bringing the rows of a scattered source to the shards in which they are to be stored.
//!
//! They could be shuffled as they are read, and the rest of the plan would then be that of any sharded table. But most
//! plans filter and sum them first, and many keep no trace of the key. So they move as late as they can: at the first
//! aggregate or window that goes by the key, or else at the end. Spreading rows by any column is right, so nothing here
//! bears on the answer.

use std::collections::BTreeMap;

use exact::{Column, Expr, Function};

use super::part::{Part, same_value_as};
use super::{Planner, Wanted};
use crate::{Plan, Source};

/// For each source whose rows may be read in any shard, the position of the column by which they are to be stored.
pub type Homes = BTreeMap<Source, usize>;

/// The columns of a plan that have the value of a scattered source's home column.
pub(super) fn columns(plan: &Plan, sources: &Homes) -> Wanted {
    let mut homes = Wanted::from_iter(plan.inputs().into_iter().flat_map(|input| columns(input, sources)));
    let mut equal = vec![];
    match plan {
        Plan::Scan { source, columns } => {
            if let Some(home) = sources.get(source) {
                homes.extend(columns.iter().filter(|(position, _)| position == home).map(|(_, column)| *column));
            }
        }
        Plan::Extend { column, value, .. } => equal.extend(same_value_as(value).map(|value| [*column, value])),
        Plan::Join { on, .. } => equal.extend(on.iter().filter_map(|condition| match condition {
            Expr::Call { function: Function::Equal, args, .. } => {
                Some([same_value_as(&args[0])?, same_value_as(&args[1])?])
            }
            _ => None,
        })),
        _ => {}
    }
    equal.retain(|pair| pair.iter().any(|column| homes.contains(column)));
    homes.extend(equal.into_iter().flatten());
    homes
}

impl Planner<'_> {
    /// A home among these columns, unless the part is replicated or already spread by one of them.
    pub(super) fn home_away(&self, part: &Part, columns: &[Column]) -> Option<Column> {
        let is_placed = part.is_replicated() || part.keys.iter().flatten().any(|key| columns.contains(&key.column));
        columns
            .iter()
            .find(|column| self.homes.contains(column) && !column.ty.has_synonyms())
            .filter(|_| !is_placed)
            .copied()
    }
}
