//! The checks of a subquery that PostgreSQL runs anew for each outer row.
//!
//! ```sql
//! SELECT (WITH w AS MATERIALIZED (SELECT k, 1 / q FROM s WHERE s.k = o.k) SELECT max(k) FROM w) FROM o
//! ```
//!
//! How much of `w` is read shows only before the subquery is joined, and which rows of `o` ask for it only once the whole query is bound. So
//! it is searched at once, with the outer columns as parameters. What is found still reads the outer row, and waits in a *holder*: a mark
//! join that nothing reads. The search of the whole query then joins it to the rows that ask, as it would any other subquery.

use exact::{Column, Columns, Expr, Result};

use super::{WholeParts, search};
use crate::{Fresh, JoinKind, Plan};

/// What the search needs of the binder.
pub trait Unnesting {
    /// The rows for which the subquery, which may read their columns, has a row.
    fn semi_join(&mut self, rows: Plan, subquery: Plan) -> Result<Plan>;

    fn fresh(&mut self) -> &mut Fresh;
}

/// The number of the parameter that stands for the first outer column. No statement has so many of its own.
const FIRST_OUTER: usize = usize::MAX / 2;

/// The columns that the plan reads and does not define.
fn outer_columns(plan: &Plan) -> Vec<Column> {
    let mut read = Columns::new();
    plan.walk(&mut |node| node.add_reads(&mut read));
    plan.walk(&mut |node| node.defines().iter().for_each(|own| _ = read.remove(own)));
    read.into_iter().collect()
}

fn replace(plan: &mut Plan, with: &mut impl FnMut(&Expr) -> Option<Expr>) {
    plan.walk_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| expr.replace(with)));
}

impl Plan {
    /// For each whole part of a subquery, what a holder is to hold: a chain of semi joins over one row, first to what the part needs.
    pub fn checks_for_an_outer_row(mut self, whole: &WholeParts, binder: &mut dyn Unnesting) -> Result<Vec<Plan>> {
        let outer = outer_columns(&self);
        replace(&mut self, &mut |part| {
            let place = outer.iter().position(|column| *part == Expr::Column(*column))?;
            Some(Expr::Parameter(FIRST_OUTER + place, part.ty()))
        });
        let parts = search::parts(&self, whole, binder)?.into_iter().filter(|part| !part.is_a_test);
        let chains = parts.map(|part| {
            let then = |rows: Plan, next: &Plan| rows.join(JoinKind::Semi, next.renumbered(binder.fresh()), vec![]);
            let mut chain = part.needs.iter().chain([&part.check]).fold(Plan::unit(), then);
            replace(&mut chain, &mut |part| match part {
                Expr::Parameter(number, _) => Some(outer[number.checked_sub(FIRST_OUTER)?].into()),
                _ => None,
            });
            chain
        });
        Ok(chains.collect())
    }

    /// The plan without the holders of such checks.
    pub fn without_checks_for_outer_rows(mut self, whole: &WholeParts) -> Plan {
        if !whole.per_row.is_empty() {
            self.walk_mut(&mut |node| {
                if matches!(node, Plan::Join { kind: JoinKind::Mark(holder), .. } if whole.per_row.contains_key(holder))
                {
                    *node = node.inputs_mut().remove(0).take();
                }
            });
        }
        self
    }
}

/// The check that a held `chain` comes to for these rows.
pub(super) fn for_rows(asking: Plan, chain: &Plan, binder: &mut dyn Unnesting) -> Result<Plan> {
    let Plan::Join { left, right, .. } = chain else { return Ok(asking) };
    let asking = for_rows(asking, left, binder)?;
    binder.semi_join(asking, Plan::clone(right))
}
