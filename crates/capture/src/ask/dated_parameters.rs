//! The text parameters of which a capture makes dates. It reads them with the month first, whatever the session's `DateStyle`.

use std::collections::BTreeSet;

use algebra::Plan;
use exact::{Columns, Expr, Function, Type};

use crate::stored::Capture;

pub(super) fn of(capture: &Capture) -> BTreeSet<String> {
    let texts = capture.declaration.parameters.iter().enumerate().filter(|(_, parameter)| parameter.ty == Type::Text);
    let dated = texts.filter(|(place, _)| casts_to_date(capture.query(), *place, &mut Columns::new()));
    dated.map(|(_, parameter)| parameter.name.clone()).collect()
}

/// Adds to the `carriers` those of the plan's columns that may have the text of the parameter at this place.
fn casts_to_date(plan: &Plan, place: usize, carriers: &mut Columns) -> bool {
    if plan.inputs().into_iter().any(|input| casts_to_date(input, place, carriers)) {
        return true;
    }
    let is_carrier = |part: &Expr| match part {
        Expr::Parameter(own, _) => *own == place,
        Expr::Column(column) => carriers.contains(column),
        _ => false,
    };
    let is_cast = |part: &Expr| {
        matches!(part, Expr::Call { function: Function::Cast, args, ty: Type::Date | Type::Timestamp | Type::Timestamptz }
            if args[0].ty() == Type::Text && args[0].contains(&is_carrier))
    };
    if plan.exprs().into_iter().any(|expr| expr.contains(&is_cast)) {
        return true;
    }
    if plan.exprs().into_iter().any(|expr| expr.contains(&is_carrier)) || !plan.reads().is_disjoint(carriers) {
        carriers.extend(plan.defines().into_iter().filter(|column| column.ty == Type::Text));
    }
    false
}
