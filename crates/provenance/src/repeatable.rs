//! Whether a plan gives the same rows each time that it is run. Only then can a part of it be recomputed.

use algebra::Plan;

pub(crate) fn is_repeatable(plan: &Plan) -> bool {
    let may_choose = |node: &Plan| match node {
        Plan::Limit { .. } => true,
        Plan::Window { input, window } => {
            window.calls.iter().any(|(column, _)| column.ty.is_float()) || ignores_numbering_below(window, input)
        }
        _ => false,
    };
    !plan.contains(&may_choose) && algebra::is_steady(plan)
}

/// Whether a window takes rows for alike that the one just below has told apart, as in a capture of whatif 0.2.
fn ignores_numbering_below(window: &algebra::Window, mut below: &Plan) -> bool {
    let numbering = |window: &algebra::Window| -> Vec<_> {
        window.calls.iter().filter(|(_, call)| call.depends_on_order_of_peers()).map(|(column, _)| *column).collect()
    };
    let mut keys: Vec<_> = window.sort_keys().iter().map(|key| key.column).collect();
    loop {
        below = match below {
            Plan::Extend { input, column, value } => {
                keys.extend(value.columns().into_iter().filter(|_| keys.contains(column)).collect::<Vec<_>>());
                input
            }
            Plan::Keep { input, .. } => input,
            Plan::Window { input, window: earlier } => {
                let told_apart = numbering(earlier);
                if !(numbering(window).is_empty()
                    || told_apart.is_empty()
                    || told_apart.iter().any(|column| keys.contains(column)))
                {
                    return true;
                }
                input
            }
            _ => return false,
        };
    }
}
