//! Keeping from what can fail in a subquery the rows that match no outer one.
//!
//! PostgreSQL runs a correlated subquery only on the rows that match, so this never casts the value of another key:
//!
//! ```sql
//! SELECT (SELECT count(*) FROM attributes a WHERE a.key = n.key AND a.value::integer > 0) FROM numeric_keys n
//! ```
//!
//! A plan [with gates](Plan::gated) therefore has *sieves* too, which are semi joins to the outer rows. Where the subquery
//! is computed for a domain of outer values, that domain is sieved, and is then the sieve of what it is joined to.

use exact::{Column, Expr, Function, Type, Value};

use crate::{Fresh, JoinKind, Plan, Window, prune};

/// Sieves `rows`, which are joined to `outer` by these conditions. `fails_above` tells whether those can fail on them.
pub(crate) fn sift(rows: &mut Plan, outer: &Plan, on: &[Expr], fails_above: bool, fresh: &mut Fresh) {
    let columns = outer.columns();
    let is_outer = |expr: &Expr| expr.columns().iter().all(|read| columns.contains(read));
    let (guards, mut matches): (Vec<_>, _) =
        on.iter().filter(|it| is_steady(it, &columns)).cloned().partition(is_outer);
    // A later one may rely on the first as its guard.
    let first_failing = on.iter().find(|condition| fails_within(condition, &columns));
    let fails_on_pairs = |part: &Expr| part.call_can_fail() && !is_outer(part) && reads(part, &columns);
    let is_usable = |condition: &&Expr| {
        // Without a key it would compare all pairs of rows, where the join itself need not.
        (matches.is_empty() || matches!(condition, Expr::Call { function: Function::Equal, .. }))
            && reads(condition, &columns)
            && !condition.contains(&fails_on_pairs)
            && on.iter().all(|other| !reads_floats(other) && (reads(other, &columns) || other.can_fail()))
    };
    let usable = first_failing.filter(is_usable);
    matches.extend(usable.cloned());
    Sieve { outer: &outer.clone().filter(guards), fresh }.put_into(rows, matches, fails_above);
}

/// The columns that a condition takes for identical, as a domain's are matched with the outer ones.
pub(crate) fn identical(condition: &Expr) -> Option<[Column; 2]> {
    let Expr::Call { function: Function::Same, args, .. } = condition else { return None };
    Some([identified(&args[0])?, identified(&args[1])?]).filter(|[one, other]| one.ty == other.ty)
}

/// The column whose values the expression tells apart, even 1.0 from 1.00.
fn identified(expr: &Expr) -> Option<Column> {
    match expr {
        Expr::Column(column) => Some(*column).filter(|column| !column.ty.has_synonyms()),
        Expr::Call { function: Function::Cast, args, ty: Type::Text } => match args[0] {
            Expr::Column(column) if column.ty.has_synonyms() => Some(column),
            _ => None,
        },
        _ => None,
    }
}

fn reads(expr: &Expr, columns: &[Column]) -> bool {
    expr.columns().iter().any(|read| columns.contains(read))
}

/// A second copy of some rows may have other floats, since their sum depends on the order of its terms.
pub(crate) fn reads_floats(expr: &Expr) -> bool {
    expr.columns().iter().any(|column| column.ty.is_float())
}

/// Whether it can fail on more than the `outer` row.
fn fails_within(expr: &Expr, outer: &[Column]) -> bool {
    expr.contains(&|part| part.call_can_fail() && part.columns().iter().any(|read| !outer.contains(read)))
}

/// Whether a condition can fail only on the `outer` row, and is sure to go the same way on a second copy of its rows.
fn is_steady(condition: &Expr, outer: &[Column]) -> bool {
    !fails_within(condition, outer) && !reads_floats(condition)
}

/// The conditions, with each column that is the first of a pair replaced by the second.
fn renamed(conditions: &[Expr], pairs: &[(Column, Column)]) -> Vec<Expr> {
    let mut new = |part: &Expr| pairs.iter().find(|(old, _)| *part == Expr::Column(*old)).map(|(_, new)| (*new).into());
    let mut conditions = conditions.to_vec();
    conditions.iter_mut().for_each(|condition| condition.replace(&mut new));
    conditions
}

/// The columns of `input` that have one value in each of the window's partitions.
fn partitioning(input: &Plan, window: &Window) -> Vec<Column> {
    let mut columns = window.partition.clone();
    input.walk(&mut |node| match node {
        Plan::Extend { column, value, .. } if window.partition.contains(column) => columns.extend(identified(value)),
        _ => {}
    });
    columns
}

struct Sieve<'a> {
    outer: &'a Plan,
    fresh: &'a mut Fresh,
}

impl Sieve<'_> {
    /// Tests `matches` as far down in the plan as they can go, if something can fail on the way or `fails_above`.
    fn put_into(&mut self, plan: &mut Plan, mut matches: Vec<Expr>, fails_above: bool) {
        let outer = self.outer.columns();
        let own = plan.columns();
        matches.retain(|condition| self.is_within(condition, &own));
        if matches.is_empty() {
            return;
        }
        // One that can fail goes only where it meets no further rows, and never ahead of the others.
        let mut failing: Vec<_> = matches.extract_if(.., |condition| fails_within(condition, &outer)).collect();
        let mut fails = fails_above || plan.operator_can_fail(&Expr::can_fail);
        let domain_columns: Vec<_> = matches.iter().filter_map(identical).flatten().collect();
        let (mut passable, mut keeps_rows) = (vec![], true);
        match plan {
            Plan::Extend { input, column, value } => {
                let mut defined =
                    |part: &Expr| (*part == Expr::Column(*column) && is_steady(value, &outer)).then(|| value.clone());
                matches.iter_mut().chain(&mut failing).for_each(|condition| condition.replace(&mut defined));
                passable.push(input.columns());
            }
            Plan::Join { kind: JoinKind::Full, .. } => {}
            Plan::Join { kind, left, right, on } => {
                let pairs = on.iter().filter_map(identical).flat_map(|[one, other]| [(one, other), (other, one)]);
                let (of_left, of_right) = (left.columns(), right.columns());
                let pairs: Vec<_> =
                    pairs.filter(|(old, new)| of_left.contains(old) && of_right.contains(new)).collect();
                // No row that is left has a partner that differs from it.
                let on_left = matches.iter().filter(|condition| self.is_within(condition, &of_left));
                self.put_into(right, renamed(&Vec::from_iter(on_left.cloned()), &pairs), false);
                keeps_rows = on.is_empty() && *kind == JoinKind::Inner;
                // The right side may be a domain, which has to be sieved before it is a sieve.
                fails |= keeps_rows && left.can_fail();
                passable.push(of_left);
                passable.extend((*kind == JoinKind::Inner).then_some(of_right));
            }
            Plan::Filter { input, .. } | Plan::Series { input, .. } => {
                keeps_rows = false;
                passable.push(input.columns());
            }
            Plan::Keep { input, .. } | Plan::Sort { input, .. } => passable.push(input.columns()),
            Plan::Aggregate { keys, .. } => passable.push(keys.clone()),
            Plan::Window { input, window } => passable.push(partitioning(input, window)),
            Plan::Union { inputs, columns } => {
                matches.append(&mut failing);
                for input in inputs {
                    let pairs: Vec<_> = columns.iter().copied().zip(input.columns()).collect();
                    self.put_into(input, renamed(&matches, &pairs), fails);
                }
                return;
            }
            _ => {}
        }
        for (input, columns) in plan.inputs_mut().into_iter().zip(passable) {
            let mut passed: Vec<_> = matches.extract_if(.., |condition| self.is_within(condition, &columns)).collect();
            if keeps_rows && matches.is_empty() {
                passed.extend(failing.extract_if(.., |condition| self.is_within(condition, &columns)));
            }
            self.put_into(input, passed, fails);
        }
        if let Plan::Filter { input, conditions } = plan
            && let Plan::Join { kind: JoinKind::Inner, left, right: domain, on } = &mut **input
            && on.is_empty()
            && domain.columns().iter().all(|column| domain_columns.contains(column))
            && domain.may_be_a_gate()
        {
            sift(left, domain, conditions, conditions.iter().any(Expr::can_fail), self.fresh);
        }
        if fails_above {
            self.put_above(plan, matches);
            self.put_above(plan, failing);
        }
    }

    /// Whether the condition reads some of these columns, and no others but outer ones.
    fn is_within(&self, condition: &Expr, columns: &[Column]) -> bool {
        let outer = self.outer.columns();
        let read: Vec<_> = condition.columns().into_iter().filter(|column| !outer.contains(column)).collect();
        !read.is_empty() && read.iter().all(|column| columns.contains(column))
    }

    fn put_above(&mut self, plan: &mut Plan, matches: Vec<Expr>) {
        if matches.is_empty() {
            return;
        }
        let read = self.outer.columns().into_iter().filter(|column| matches.iter().any(|it| reads(it, &[*column])));
        let values = prune(self.outer.clone().keep(read.collect()));
        let copy = values.renumbered(self.fresh);
        let copies: Vec<_> = values.columns().into_iter().zip(copy.columns()).collect();
        // Nothing moves through `OFFSET 0`.
        let input = Box::new(plan.take().join(JoinKind::Semi, copy, renamed(&matches, &copies)));
        *plan = Plan::Limit { input, offset: Expr::Literal(Value::Int(0), Type::Int8), count: Expr::null(Type::Int8) };
    }
}
