//! Lifting a `Vary` out of the right side of a left join.
//!
//! While it is there the join cannot be made in advance, so the left side's terms are told apart by the join's key:
//! one set for each customer, where one for each region and segment would do. If no scenario changes the key, the join
//! can go first, and the statements act on the rows that found a partner.
//!
//! A deleted partner then has to leave its row padded with NULLs, not gone. That is right only if it was the row's one
//! partner, so where rows can be deleted, the key must be known to be unique.

pub use algebra::PRESENT;
use algebra::{Fresh, JoinKind, Plan, Sources, Vary, estimate_rows, join_keys};
use exact::{Column, Columns, Expr, Result, Type};

use crate::build::{is_null, name, not, only_if};
use crate::classes::parameters_in;
use crate::unique::{plain, repeated};

/// Lifts every `Vary` that can be. `is_empty` is asked about plans that give the repeated keys. Which are asked about
/// depends on the earlier answers, but the same question is always the same plan.
pub fn lift(plan: Plan, tables: &Sources, is_empty: &mut dyn FnMut(Plan) -> bool) -> Result<Plan> {
    let mut fresh = Fresh::after([&plan]);
    let varying = varying_columns(&plan);
    plan.rewrite(&mut |node| {
        let Plan::Join { kind: JoinKind::Left, left, right, on } = &node else { return Ok(node) };
        let Some(side) = Side::of(right) else { return Ok(node) };
        let (keys, _) = join_keys(on, &left.columns());
        let keys: Vec<Column> =
            keys.iter().filter(|key| !key.nulls_equal).filter_map(|key| plain(&key.right)).collect();
        let own: Columns = left.columns().into_iter().chain(side.fixed.columns()).collect();
        let is_fixed = |condition: &Expr| {
            let columns = condition.columns();
            parameters_in(condition).is_empty() && columns.is_disjoint(&varying) && columns.is_subset(&own)
        };
        let is_smaller = estimate_rows(right, tables) <= estimate_rows(left, tables);
        if keys.is_empty() || !on.iter().all(is_fixed) || !is_smaller {
            return Ok(node);
        }
        if side.vary.deletes && !is_empty(repeated(side.fixed, &keys)?) {
            return Ok(node);
        }
        let lifted = side.above((**left).clone(), on, keys[0], &right.columns(), &mut fresh);
        Ok(lifted.keep(node.columns()))
    })
}

/// The right side of a left join that is one table, varied, and then given further columns.
struct Side<'a> {
    fixed: &'a Plan,
    vary: &'a Vary,
    /// The innermost first.
    extensions: Vec<(Column, &'a Expr)>,
}

impl<'a> Side<'a> {
    fn of(plan: &'a Plan) -> Option<Side<'a>> {
        let is_row_wise = |plan: &Plan| {
            matches!(plan, Plan::Scan { .. } | Plan::Keep { .. } | Plan::Extend { .. } | Plan::Filter { .. })
        };
        match plan {
            Plan::Keep { input, .. } => Side::of(input),
            Plan::Extend { input, column, value } => {
                let mut side = Side::of(input)?;
                side.extensions.push((*column, value));
                Some(side)
            }
            Plan::Vary { input, vary } if !input.contains(&|node| !is_row_wise(node)) => {
                Some(Side { fixed: input, vary, extensions: vec![] })
            }
            _ => None,
        }
    }

    /// The join, and above it all that the side did after reading its table. It defines the side's `outputs` anew.
    fn above(&self, left: Plan, on: &[Expr], key: Column, outputs: &[Column], fresh: &mut Fresh) -> Plan {
        let mut plan = left.join(JoinKind::Left, self.fixed.clone(), on.to_vec());
        let found = name(&mut plan, not(is_null(key.into())), fresh);
        let present = fresh.column(Type::Bool);
        let mut vary = Vary { deletes: false, ..self.vary.clone() };
        vary.before.push((PRESENT, found));
        vary.after.push((PRESENT, present));
        plan = Plan::Vary { input: Box::new(plan), vary };
        for (column, value) in &self.extensions {
            plan = plan.extend(*column, only_if(present.into(), (*value).clone()));
        }
        if !self.vary.deletes {
            return plan;
        }
        let twins: Vec<(Column, Column)> = outputs.iter().map(|output| (*output, fresh.column(output.ty))).collect();
        plan.rename(&twins.iter().copied().collect());
        twins.into_iter().fold(plan, |plan, (output, twin)| plan.extend(output, only_if(present.into(), twin.into())))
    }
}

/// The columns whose values a scenario or a parameter can change, as far as row-wise operators show.
fn varying_columns(plan: &Plan) -> Columns {
    let mut varying: Columns = plan.inputs().into_iter().flat_map(varying_columns).collect();
    let is_varying = |expr: &Expr| !parameters_in(expr).is_empty() || !expr.columns().is_disjoint(&varying);
    if matches!(plan, Plan::Vary { .. }) || plan.exprs().into_iter().any(is_varying) {
        varying.extend(plan.defines());
    }
    varying
}
