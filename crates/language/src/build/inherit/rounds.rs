//! The order of a recursion's rows: round by round, and within a round as the step gives them.
//!
//! The step is an ordinary plan over a last round that is sorted, and inherits an order like any other. A step that adds no order of
//! its own hands on the seed's keys. One that does, as by a series, would add keys in every round, so each round is numbered instead.

use algebra::{Fresh, JoinKind, Plan, Recursion, SortKey, Source, Window};
use exact::Column;
use itertools::Itertools;

use super::{Order, Twins, inherited_order, is_last_round, is_led_by_right};
use crate::build::PlanBuilder;

pub(super) fn order_of_recursion(
    inputs: &mut [Plan],
    recursion: &mut Recursion,
    builder: &mut PlanBuilder,
) -> Vec<SortKey> {
    if !recursion.keys.is_empty() {
        return recursion.keys.clone();
    }
    // The builder knows columns by their numbers, and a step has numbers of its own.
    let mut step = recursion.step.renumbered(&mut builder.fresh);
    let (outputs, place) = (step.columns(), recursion.columns.len());
    for (number, input) in inputs.iter_mut().enumerate().skip(1).filter(|(_, input)| Order::of(input).is_nested) {
        show_order_of_input(&mut step, number, (input, &mut recursion.rows[number]), builder);
    }
    let (seed, is_numbered) = (&mut inputs[0], Order::of(&step).shows());
    let mut of_seed = vec![];
    if is_numbered {
        of_seed.push(numbered(seed, &recursion.rows[0], builder));
    } else if Order::of(seed).shows() && leading_scan(&mut step).is_some() {
        for key in inherited_order(seed, Twins::Together, builder) {
            // The step may change the column that a key is.
            let column = builder.compute(seed, key.column.into());
            builder.tie_breakers.extend(builder.tie_breakers.contains(&key.column).then_some(column));
            of_seed.push(SortKey { column, ..key });
        }
    }
    if let Some(scan) = leading_scan(&mut step).filter(|_| !of_seed.is_empty()) {
        sort_scan(scan, place, &of_seed, builder);
    }
    let of_step = match is_numbered {
        true => vec![numbered(&mut step, &outputs, builder)],
        false => inherited_order(&mut step, Twins::Together, builder),
    };
    let outputs = outputs.into_iter().chain(of_step.iter().map(|key| key.column)).collect();
    recursion.give_order(&of_seed, step.keep(outputs).renumbered(&mut Fresh::default()), &mut builder.fresh);
    for (key, carried) in of_seed.iter().zip(&recursion.keys[1..]) {
        builder.tie_breakers.extend(builder.tie_breakers.contains(&key.column).then_some(carried.column));
    }
    recursion.keys.clone()
}

/// Numbers the rows in the order that they inherit, and then in that of the columns which they show.
fn numbered(rows: &mut Plan, shown: &[Column], builder: &mut PlanBuilder) -> SortKey {
    let ties = builder.with_values(rows, shown.to_vec()).into_iter().map(SortKey::ascending);
    let order = inherited_order(rows, Twins::Together, builder).into_iter().chain(ties).unique_by(|key| key.column);
    builder.number_within(rows, Window { order: order.collect(), ..Window::default() })
}

/// The scan of the last round whose order the step hands on. Others are copies that a subquery is computed for.
fn leading_scan(step: &mut Plan) -> Option<&mut Plan> {
    if is_last_round(step) {
        return Some(step);
    }
    let place = match &*step {
        Plan::Aggregate { .. } | Plan::Join { kind: JoinKind::Full, .. } => return None,
        Plan::Union { inputs, .. } => inputs.iter().position(|input| input.contains(&is_last_round))?,
        _ => usize::from(is_led_by_right(step)),
    };
    leading_scan(step.inputs_mut().into_iter().nth(place)?)
}

/// Makes a scan a sorted subquery. Its source has columns like these keys from this `place` on.
fn sort_scan(scan: &mut Plan, place: usize, keys: &[SortKey], builder: &mut PlanBuilder) {
    let keys = Vec::from_iter(keys.iter().map(|key| SortKey { column: builder.column(key.column.ty), ..*key }));
    let Plan::Scan { columns, .. } = scan else { unreachable!("it is a scan") };
    columns.extend((place..).zip(keys.iter().map(|key| key.column)));
    *scan = Plan::Sort { input: Box::new(scan.take()), keys };
}

/// For a join's right side that keeps its order, and has been taken out of the step since it is the same in each round.
fn show_order_of_input(
    step: &mut Plan,
    number: usize,
    (input, columns): (&mut Plan, &mut Vec<Column>),
    builder: &mut PlanBuilder,
) {
    let keys = inherited_order(input, Twins::Together, builder);
    step.walk_mut(&mut |node| {
        if !keys.is_empty() && matches!(node, Plan::Scan { source, .. } if *source == Source::Round(number as u32)) {
            let own = node.columns();
            sort_scan(node, columns.len(), &keys, builder);
            *node = Plan::Sort { input: Box::new(node.take().keep(own)), keys: vec![] };
        }
    });
    columns.extend(keys.iter().map(|key| builder.compute(input, key.column.into())));
}
