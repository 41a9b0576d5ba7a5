//! The marks of the mistakes that version 0.2 could make in a capture's terms.
//!
//! Stored terms are otherwise trusted. Each test here errs towards doubt, which costs a rerun and no wrong answer.

use algebra::{JoinKind, Plan, Source, Vary};
use exact::{Expr, Function, Type, Value};
use language::{Action, Declaration, Edit, Scenario};

use crate::levels::Polynomials;
use crate::lift::PRESENT;
use crate::registry::terms_in;

/// From here on, a `real` may be equal to itself plus 1.
const FLOAT_WITHOUT_NEIGHBOURS: f64 = (1u64 << f32::MANTISSA_DIGITS) as f64;

impl Polynomials {
    /// Whether version 0.2 may have made these terms so that any answer is wrong.
    pub fn may_be_flawed(&self) -> bool {
        (0..self.registry.len()).any(|id| {
            let definition = &self.registry.get(id).definition;
            let is_flawed = |part: &Expr| clamps_to_the_end(part) || converts_otherwise(part);
            definition.contains(&|node| node.exprs().into_iter().any(|expr| expr.contains(&is_flawed)))
                || may_lack_a_total(definition, self.registry.statistics(id).rows)
        })
    }

    /// The tables that version 0.2 may have taken for having a unique key in a left join of this `query`, since it mixed
    /// up the answers about several. Only a `DELETE` relies on that (see `lift`).
    pub fn doubtfully_unique(&self, query: &Plan, declaration: &Declaration) -> Vec<String> {
        let is_deletable = |table: &String| {
            declaration.classes.iter().any(|class| class.table == *table && class.action == Action::Delete)
        };
        let (mut outer_joins, mut deletable_scans) = (0, 0);
        query.walk(&mut |node| match node {
            Plan::Join { kind: JoinKind::Left | JoinKind::Full, .. } => outer_joins += 1,
            Plan::Scan { source: Source::Named(table), .. } if is_deletable(table) => deletable_scans += 1,
            _ => {}
        });
        let mut tables = vec![];
        self.levels[0].residual.walk(&mut |node| {
            if let Plan::Vary { vary: Vary { table, before, .. }, .. } = node
                && outer_joins.min(deletable_scans) > 1
                && is_deletable(table)
                && before.iter().any(|(position, _)| *position == PRESENT)
            {
                tables.push(table.clone());
            }
        });
        tables
    }
}

/// Whether the scenario deletes from any of these tables.
pub fn deletes_from(scenario: &Scenario, tables: &[String]) -> bool {
    scenario.changes.iter().any(|change| matches!(change.edit, Edit::Delete { .. }) && tables.contains(&change.table))
}

/// Whether it stores the floats beyond a parameter's range as a value that is the range's own end.
fn clamps_to_the_end(expr: &Expr) -> bool {
    let Expr::Call { function: Function::Case, args, .. } = expr else { return false };
    let is_large =
        |value: &Expr| matches!(value, Expr::Literal(Value::Float(bits), _) if is_large(f64::from_bits(*bits)));
    args.chunks_exact(2).any(|arm| match &arm[0] {
        Expr::Call { function: Function::Less | Function::Greater, args, .. } => {
            is_large(&arm[1]) && args.iter().any(|end| end.literal() == arm[1].literal())
        }
        _ => false,
    })
}

fn is_large(float: f64) -> bool {
    float.is_nan() || float.abs() >= FLOAT_WITHOUT_NEIGHBOURS
}

/// Whether it prints a float or reads a time of day. For a few values, version 0.2 got those wrong.
fn converts_otherwise(expr: &Expr) -> bool {
    match expr {
        Expr::Call { function: Function::Cast, args, ty: Type::Timestamp | Type::Timestamptz } => {
            args[0].ty() == Type::Text
        }
        Expr::Call { args, ty: Type::Text, function: Function::Cast | Function::Concat | Function::ConcatWith } => {
            args.iter().any(|arg| arg.ty().is_float())
        }
        _ => false,
    }
}

/// Whether terms that were made from other terms, and have so many `rows`, may lack the row of a total over no groups.
fn may_lack_a_total(definition: &Plan, rows: u64) -> bool {
    let is_total_of_groups = |node: &Plan| match node {
        Plan::Aggregate { input, keys, .. } => {
            keys.is_empty() && input.contains(&|below| matches!(below, Plan::Aggregate { .. } | Plan::Window { .. }))
        }
        _ => false,
    };
    let has_rows_without_it = |node: &Plan| match node {
        Plan::Join { kind: JoinKind::Inner | JoinKind::Semi, .. } => false,
        Plan::Join { .. } | Plan::Union { .. } => node.contains(&is_total_of_groups),
        _ => false,
    };
    terms_in(definition).next().is_some()
        && definition.contains(&is_total_of_groups)
        && (rows == 0 || definition.contains(&has_rows_without_it))
}
