//! Dropping the operators that only give a column another name.
//!
//! Filling in a scenario leaves several for each column. They compute nothing, but each costs every later pass over the
//! plan, and every segment that is read, as much as any other operator does.

use exact::{Column, Expr};
use itertools::Itertools;

use crate::Plan;

/// Each with the column that stands for it.
type Aliases = Vec<(Column, Column)>;

/// The same rows. Their columns may have other numbers, and one number may stand in several places.
pub fn without_aliases(mut plan: Plan) -> Plan {
    let (mut columns, mut aliases) = (plan.columns(), vec![]);
    drop_aliases(&mut plan, &mut aliases);
    columns.iter_mut().for_each(|column| *column = original(*column, &aliases).unwrap_or(*column));
    plan.keep(columns)
}

fn original(alias: Column, aliases: &[(Column, Column)]) -> Option<Column> {
    aliases.iter().find(|(own, _)| own.id == alias.id).map(|(_, original)| *original)
}

/// Adds those that the operators above may read.
fn drop_aliases(plan: &mut Plan, aliases: &mut Aliases) {
    if let Plan::Union { inputs, .. } = plan {
        return inputs.iter_mut().for_each(|input| *input = without_aliases(input.take()));
    }
    let first = aliases.len();
    plan.each_input_mut().for_each(|input| drop_aliases(input, aliases));
    if aliases.len() > first {
        plan.rename_own(&|column| original(column, &aliases[first..]));
    }
    match plan {
        Plan::Extend { input, column, value: Expr::Column(same) } => {
            aliases.push((*column, *same));
            *plan = input.take();
        }
        Plan::Aggregate { keys, .. } if aliases.len() > first => *keys = keys.iter().copied().unique().collect(),
        _ => {}
    }
}
