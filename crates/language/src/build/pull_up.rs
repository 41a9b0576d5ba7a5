//! Computing a subquery's column only where a guard lets it be read.
//!
//! PostgreSQL *pulls up* a subquery in `FROM` that neither groups, sorts nor limits: it writes the expressions of its
//! select list wherever the outer query names them. So this never divides by zero there:
//!
//! ```sql
//! SELECT CASE WHEN b <> 0 THEN q END FROM (SELECT b, a / b AS q FROM t) s
//! ```
//!
//! We do the same, but only where it can be told: for a value that can fail, read in a place that is not always
//! reached. The column is still defined where it was, and is pruned if that was its last use.

use std::collections::{BTreeMap, HashMap};

use algebra::{JoinKind, Plan};
use exact::{Column, Columns, Expr, Function, Result};

use super::PlanBuilder;
use super::expr::{is_null_when_padded, size, substitute};

/// The most nodes that are written out for one use of a column.
const MAX_PULLED_NODES: usize = 200;

/// `pullable` has the output columns of the subqueries that PostgreSQL pulls up.
pub(super) fn behind_guards(plan: Plan, pullable: &Columns) -> Result<Plan> {
    plan.rewrite(&mut |mut node| {
        let mut guarded = Columns::new();
        node.exprs().into_iter().for_each(|expr| find_guarded(expr, &mut guarded));
        if guarded.is_disjoint(pullable) {
            return Ok(node);
        }
        let (columns, mut values) = (node.columns(), BTreeMap::new());
        for column in guarded.intersection(pullable) {
            let value = node.inputs_mut().into_iter().find_map(|input| written_out(input, *column, pullable));
            values.extend(value.map(|value| (*column, value)));
        }
        node.exprs_mut().into_iter().for_each(|expr| substitute(expr, &values));
        Ok(node.keep(columns))
    })
}

/// A column of such a subquery as an expression over the plan's rows, if it can fail. The plan then hands on all that the expression reads.
pub(super) fn written_out(plan: &mut Plan, column: Column, pullable: &Columns) -> Option<Expr> {
    pullable.contains(&column).then(|| Puller { pullable, nodes_left: MAX_PULLED_NODES }.value(plan, column))?
}

impl PlanBuilder {
    /// Computes such columns after each window that numbers the rows which runs are made from. PostgreSQL has no such window, which would
    /// compute them for all its rows, whatever guard or join comes later.
    pub(super) fn past_numbers_of_runs(&mut self, mut plan: Plan) -> Plan {
        plan.walk_mut(&mut |node| {
            let Plan::Window { input, window } = node else { return };
            if !window.only_numbers() || !self.tie_breakers.contains(&window.calls[0].0) {
                return;
            }
            let columns = [input.columns(), vec![window.calls[0].0]].concat();
            let unread = columns.iter().filter(|column| !window.partition.contains(column));
            let later = Vec::from_iter(unread.filter_map(|it| Some((*it, written_out(input, *it, &self.pullable)?))));
            let earlier = HashMap::from_iter(later.iter().map(|(column, _)| (*column, self.column(column.ty))));
            self.pullable.extend(earlier.values());
            input.rename(&earlier);
            let earlier = earlier.into_iter().map(|(column, own)| (column, own.into())).collect();
            let extended = later.into_iter().fold(node.take(), |rows, (column, mut value)| {
                substitute(&mut value, &earlier);
                rows.extend(column, value)
            });
            *node = extended.keep(columns);
        });
        plan
    }
}

/// Fails where a condition reads a stable constant of such a subquery, and [its estimate](Expr::simplify_estimated) fails.
pub(super) fn estimate_constants(plan: &Plan, pullable: &Columns) -> Result<()> {
    let (mut nodes, mut constants) = (Vec::new(), BTreeMap::<Column, Expr>::new());
    plan.walk(&mut |node| nodes.push(node));
    let reads_one =
        |expr: &Expr, constants: &BTreeMap<_, _>| expr.columns().iter().any(|own| constants.contains_key(own));
    for node in nodes.into_iter().rev() {
        match node {
            Plan::Extend { column, value, .. }
                if (pullable.contains(column) && value.contains(&Expr::is_stable_call))
                    || (!constants.is_empty() && reads_one(value, &constants)) =>
            {
                let mut value = value.clone();
                substitute(&mut value, &constants);
                let is_constant = value.columns().is_empty() && size(&value) <= MAX_PULLED_NODES;
                if is_constant && value.clone().simplify_estimated().is_err() {
                    constants.insert(*column, value);
                }
            }
            // A condition is handed to each side.
            Plan::Union { inputs, columns } if !constants.is_empty() => {
                for (own, column) in inputs.iter().flat_map(|input| input.columns().into_iter().zip(columns)) {
                    if let Some(value) = constants.get(&own).cloned() {
                        constants.insert(*column, value);
                    }
                }
            }
            Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } if !constants.is_empty() => {
                for mut condition in conditions.iter().filter(|own| reads_one(own, &constants)).cloned() {
                    substitute(&mut condition, &constants);
                    condition.simplify_estimated()?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// Finds the columns that the expression may leave unread.
pub(super) fn find_guarded(expr: &Expr, guarded: &mut Columns) {
    expr.walk(&mut |part| {
        if let Expr::Call {
            function: Function::Case | Function::Coalesce | Function::And | Function::Or, args, ..
        } = part
        {
            guarded.extend(args.iter().skip(1).flat_map(Expr::columns));
        }
    });
}

struct Puller<'a> {
    pullable: &'a Columns,
    nodes_left: usize,
}

impl Puller<'_> {
    /// The column as an expression over the plan's rows, if it can fail. The plan then hands on all that it reads.
    fn value(&mut self, plan: &mut Plan, column: Column) -> Option<Expr> {
        match plan {
            Plan::Extend { input, column: defined, value } if *defined == column => {
                self.nodes_left =
                    self.nodes_left.checked_sub(size(value)).filter(|_| self.pullable.contains(&column))?;
                let inner = value.columns().into_iter().filter_map(|read| Some((read, self.value(input, read)?)));
                let (inner, mut value) = (inner.collect(), value.clone());
                substitute(&mut value, &inner);
                (value.can_fail() && size(&value) <= MAX_PULLED_NODES).then_some(value)
            }
            Plan::Extend { input, .. } | Plan::Filter { input, .. } => self.value(input, column),
            Plan::Keep { input, columns } if columns.contains(&column) => {
                let value = self.value(input, column)?;
                let hidden: Vec<_> = value.columns().into_iter().filter(|read| !columns.contains(read)).collect();
                columns.extend(hidden);
                Some(value)
            }
            Plan::Join { kind, left, right, .. } => {
                let (side, padded) = match left.columns().contains(&column) {
                    true => (left, *kind == JoinKind::Full),
                    false => (right, *kind != JoinKind::Inner),
                };
                // On a padded row the column is NULL, so the expression has to be too.
                self.value(side, column).filter(|value| !padded || is_null_when_padded(value, &side.columns()))
            }
            _ => None,
        }
    }
}
