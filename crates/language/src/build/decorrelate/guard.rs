//! Sparing a correlated subquery the outer rows for which a guard never lets it be read.
//!
//! ```sql
//! SELECT CASE WHEN o.quantity <> 0 THEN (SELECT sum(s.fee / o.quantity) FROM s WHERE s.shop = o.shop) END FROM o
//! ```
//!
//! PostgreSQL runs the subquery only in that branch, whereas we join it to all rows first. So if it can fail, its
//! domain is taken only from the rows that pass the guards, and a join tests the guards first. The other rows get some
//! answer that nobody reads.

use algebra::Plan;
use exact::{Column, Expr, Function};

use crate::build::expr::{boolean_call, fails_on_rows, is_null, not};

/// Conditions over `outer` that hold wherever `expr` reads `stand_in`, which stands for the subquery `rows`.
pub(super) fn guards(outer: &Plan, rows: &Plan, stand_in: Column, expr: &Expr) -> Vec<Expr> {
    let mut guards = Vec::new();
    if rows.contains(&|node| node.exprs().into_iter().any(fails_on_rows)) {
        find_guards(expr, stand_in, &mut guards);
    }
    // A guard is tested before its turn, so it must not fail. One without columns, like a switch of WHY NOT, may
    // differ between the uses of one subquery.
    guards.retain(|guard| {
        let (read, known) = (guard.columns(), outer.columns());
        !read.is_empty() && read.iter().all(|column| known.contains(column)) && !guard.can_fail()
    });
    guards
}

/// Finds conditions that are true wherever the expression reads the column.
fn find_guards(expr: &Expr, column: Column, guards: &mut Vec<Expr>) {
    let Expr::Call { function, args, .. } = expr else { return };
    let reads = |at: &usize| args[*at].contains(&|part| *part == Expr::Column(column));
    let [place] = (0..args.len()).filter(reads).collect::<Vec<_>>()[..] else { return };
    let is_not =
        |value: bool, condition: &Expr| not(boolean_call(Function::Same, vec![condition.clone(), value.into()]));
    for (at, earlier) in args[..place].iter().enumerate() {
        guards.push(match function {
            Function::And => is_not(false, earlier),
            Function::Or => is_not(true, earlier),
            Function::Coalesce => is_null(earlier.clone()),
            Function::Case if at % 2 == 1 => continue,
            Function::Case if at + 1 == place => earlier.clone(),
            Function::Case => is_not(true, earlier),
            _ => break,
        });
    }
    find_guards(&args[place], column, guards);
}
