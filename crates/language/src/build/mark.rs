//! The conditions by which `trace()` finds places in a plan.

use exact::{Expr, Function, Type};

use super::expr::is_null;

/// The marks of operators have lower numbers. One from here on stands at the join of a subquery, and on the subquery's copies of the
/// outer rows. At the join, its keys are the values that those copies are grouped by.
pub(super) const FIRST_OF_OUTER_ROWS: usize = 1 << 32;

/// `CASE WHEN $mark THEN key IS NULL … WHEN $mark THEN $mark ELSE conjunct END`. No simplification sees through it,
/// and the keys follow the conjunct wherever its columns are renamed. The parameter is always false.
pub fn mark(number: usize, keys: Vec<Expr>, conjunct: Expr) -> Expr {
    let parameter = Expr::Parameter(number, Type::Bool);
    let results = keys.into_iter().map(is_null).chain([parameter.clone()]);
    let args = results.flat_map(|result| [parameter.clone(), result]).chain([conjunct]).collect();
    Expr::Call { function: Function::Case, args, ty: Type::Bool }
}
