//! Finds the clusters that no other frame has a part of.
//!
//! A window or an aggregate can be a step of a frame only for partitions that lie wholly in it. A shard is mostly one
//! segment, but a scenario may insert rows, and a large shard has several segments. So the keys of all frames' clusters
//! are compared, and the clusters that share theirs are taken out and treated together.

use exact::{Expr, Function, Result, Type, Vector, lanes};

use crate::context::Context;
use crate::frame::{Clusters, Frame};
use crate::table::{Classes, Columns, Table};

/// Takes from the frames the rows that may share a partition with another frame's rows, or with those of the tables.
/// `reduce` makes a table of such rows that has the keys, and it is added to the others.
pub fn separate(
    frames: Vec<(Frame, Clusters)>,
    tables: &mut Vec<Table>,
    context: &mut Context,
    reduce: impl Fn(Frame, &mut Context) -> Result<Table>,
) -> Result<Vec<(Frame, Clusters)>> {
    let Some((_, largest)) = frames.iter().max_by_key(|(frame, _)| frame.live_rows()) else { return Ok(frames) };
    tables.retain(|table| table.rows > 0);
    if frames.len() == 1 && tables.is_empty() {
        return Ok(frames);
    }
    let keys = largest.keys.clone();
    let (frames, unlike): (Vec<_>, Vec<_>) = frames.into_iter().partition(|(_, clusters)| clusters.keys == keys);
    for (frame, _) in unlike {
        reduce(frame, context).and_then(|table| context.hold(table, tables))?;
    }
    let own_table = |(frame, clusters): &(Frame, Clusters)| frame.dimensions[clusters.dimension].1.classes(&keys);
    let classes: Vec<Classes> =
        frames.iter().map(own_table).chain(tables.iter().map(|own| own.classes(&keys))).collect();
    let are_shared = shared(&classes, &keys, context)?;

    let mut whole = vec![];
    for (((mut frame, mut clusters), classes), is_shared) in frames.into_iter().zip(classes).zip(are_shared) {
        if is_shared.truths().count_set_bits() > 0 {
            let column = context.fresh.column(Type::Bool);
            frame.dimensions[clusters.dimension].1.columns.push((column, is_shared.take(&classes.all_ids())));
            let mut others = frame.clone();
            others.filter(&column.into(), context);
            reduce(others, context).and_then(|table| context.hold(table, tables))?;
            frame.filter(&Expr::call(Function::Not, vec![column.into()])?, context);
            // Filtering may have rearranged the frame.
            let Some(remaining) = frame.clusters(&keys).filter(|remaining| remaining.keys == keys) else {
                reduce(frame, context).and_then(|table| context.hold(table, tables))?;
                continue;
            };
            clusters = remaining;
        }
        whole.push((frame, clusters));
    }
    Ok(whole)
}

/// For each class of each table, whether another table has its keys too.
fn shared(classes: &[Classes], keys: &Columns, context: &mut Context) -> Result<Vec<Vector>> {
    let all = context.concat(classes.iter().map(|own| own.keys.clone()).collect(), keys)?.classes(keys);
    let ids = all.all_ids();
    let mut uses = vec![0_u32; all.keys.rows];
    ids.iter().for_each(|id| uses[*id as usize] += 1);
    let mut rest = &ids[..];
    let own = |classes: &Classes| {
        let own = rest.split_off(..classes.keys.rows).expect("all were concatenated");
        Vector::booleans(lanes::test(own, |id| uses[id as usize] > 1), None)
    };
    Ok(classes.iter().map(own).collect())
}
