//! Dropping the keys of subtotals that are only added up again.
//!
//! Under `ROLLUP`, the rows are first grouped by all keys, and by the argument of each `DISTINCT` count. Once the sums are
//! [apart](super::apart) from that count, nothing reads its argument, and their groups need not be kept apart by it.

use algebra::{JoinKind, Plan};
use exact::{Column, Columns};

use super::through::{are_sums, is_linear, takes_parts};

/// The way from an aggregate down to the subtotals that it reads.
struct Way {
    /// The input to take at each operator.
    sides: Vec<usize>,
    /// The columns whose values for a group are the sums of those for its parts.
    linear: Columns,
}

/// Takes from the aggregate below this one the keys that nothing reads, if any is left. Gives each with the rows that it grouped.
pub(super) fn drop_idle_keys(plan: &mut Plan) -> Vec<(Plan, Column)> {
    let mut outer = plan;
    while let Plan::Keep { input, .. } = outer {
        outer = input;
    }
    let Plan::Aggregate { input, keys, aggregates, .. } = &*outer else { return vec![] };
    let Some(Way { sides, linear }) = way_down(input) else { return vec![] };
    if keys.iter().any(|key| linear.contains(key)) || !aggregates.iter().all(|(_, own)| takes_parts(own, &linear)) {
        return vec![];
    }
    let (mut read, mut inner) = (Columns::new(), outer);
    for side in [0].into_iter().chain(sides) {
        read.extend(inner.reads());
        inner = inner.inputs_mut().swap_remove(side);
    }
    let Plan::Aggregate { input, keys, .. } = inner else { unreachable!("the way ends at one") };
    if !keys.iter().any(|key| read.contains(key)) {
        return vec![];
    }
    keys.extract_if(.., |key| !read.contains(key)).map(|key| ((**input).clone(), key)).collect()
}

/// Absent unless all that lies between treats the parts of a group alike.
fn way_down(plan: &Plan) -> Option<Way> {
    let sides = match plan {
        Plan::Aggregate { aggregates, .. } if are_sums(aggregates) => {
            return Some(Way { sides: vec![], linear: aggregates.iter().map(|(column, _)| *column).collect() });
        }
        Plan::Join { kind: JoinKind::Inner, .. } => 2,
        Plan::Keep { .. } | Plan::Extend { .. } | Plan::Filter { .. } | Plan::Union { .. } => 1,
        _ => 0,
    };
    let (side, mut way) = (0..sides).find_map(|side| Some((side, way_down(plan.inputs()[side])?)))?;
    match plan {
        Plan::Keep { .. } => {}
        Plan::Union { inputs, columns } => {
            let united = inputs[0].columns().into_iter().zip(columns).filter(|(own, _)| way.linear.contains(own));
            way.linear = united.map(|(_, column)| *column).collect();
        }
        Plan::Extend { column, value, .. } if is_linear(value, &way.linear) => _ = way.linear.insert(*column),
        _ if !plan.reads().is_disjoint(&way.linear) => return None,
        _ => {}
    }
    way.sides.insert(0, side);
    Some(way)
}
