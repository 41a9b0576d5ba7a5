//! One-time tests, searches for a match and limits, as plans that tell how far PostgreSQL gets.

use exact::{
    Aggregate, Column, Columns, Expr, FrameBound, FrameUnit, Function, Result, Type, Value, WindowCall, WindowFunction,
};

use super::WholeParts;
use crate::build::{fails, not, unless_failing};
use crate::gate::{is_gate, is_subquery};
use crate::one_time::length_of_test;
use crate::{Fresh, JoinKind, Plan, prune};

/// The operators of a one-time test, from the top.
pub(super) struct Test<'p>(pub Vec<&'p Plan>);

impl<'p> Test<'p> {
    pub fn at(top: &'p Plan) -> Option<Test<'p>> {
        let below = std::iter::successors(Some(top), |node| node.each_input().next());
        let test = Test(below.take(length_of_test(top)?).collect());
        // Groups in `FROM` look like a subquery's.
        let joins_groups = |node: &&Plan| match node {
            Plan::Join { kind, right, .. } => {
                !(kind.is_existence_test() || (*kind == JoinKind::Inner && is_total(right)))
            }
            _ => false,
        };
        // An `IN` in `HAVING` is tested for each group.
        let compares = |node: &&Plan| matches!(node, Plan::Join { on, .. } if !on.is_empty());
        let mut rows = std::iter::successors(Some(test.input()), |node| node.each_input().next());
        let source = rows.find(|node| !matches!(node, Plan::Filter { .. } | Plan::Extend { .. } | Plan::Join { .. }));
        let is_for_groups = test.0.iter().any(compares) && matches!(source, Some(Plan::Aggregate { .. }));
        (!test.0.iter().any(joins_groups) && !is_for_groups).then_some(test)
    }

    pub fn input(&self) -> &'p Plan {
        self.0[self.0.len() - 1].inputs()[0]
    }

    fn has_subquery(&self) -> bool {
        self.0.iter().any(|node| matches!(node, Plan::Join { .. }) && !is_gate(node))
    }

    pub fn can_fail(&self) -> bool {
        self.has_subquery() && self.alone(0).can_fail()
    }

    /// Its operators but the first so many, over one row.
    pub fn alone(&self, skipped: usize) -> Plan {
        self.0[skipped..].iter().rfold(Plan::unit(), |rows, node| match node {
            Plan::Join { kind, right, on, .. } => rows.join(*kind, with_gates_over_one_row(right), on.clone()),
            _ => rows.filter(node.exprs().into_iter().cloned().collect()),
        })
    }
}

/// The plan with NULL for each value that fails where a search or a limit may have ended before. All of it may if it `is_searched`.
pub(super) fn passing_over_failures(mut test: Plan, is_searched: bool) -> Plan {
    fn descend(plan: &mut Plan, is_searched: bool) {
        let is_search = matches!(plan, Plan::Join { kind, .. } if kind.is_existence_test());
        // These take all their rows before they give one.
        let is_searched =
            is_searched && !matches!(plan, Plan::Aggregate { .. } | Plan::Sort { .. } | Plan::Window { .. });
        plan.exprs_mut().into_iter().filter(|value| (is_searched || is_search) && value.can_fail()).for_each(pass_over);
        for (place, input) in plan.inputs_mut().into_iter().enumerate() {
            descend(input, is_searched || (is_search && place == 1));
        }
    }
    descend(&mut test, is_searched);
    test
}

pub(super) fn is_total(plan: &Plan) -> bool {
    matches!(plan, Plan::Aggregate { keys, .. } if keys.is_empty())
}

/// A test's subquery. The gate that a guard such as `OR` has given it asks for an outer row, and is made to ask only the guard.
fn with_gates_over_one_row(subquery: &Plan) -> Plan {
    let mut subquery = subquery.clone();
    subquery.walk_mut(&mut |node| {
        if !is_gate(node) {
            return;
        }
        let (mut gate, mut is_below_the_total) = (node.inputs()[1].clone(), false);
        let (mut rows, mut read) = (&mut gate, Columns::new());
        loop {
            let is_of_the_guard = match &*rows {
                Plan::Join { kind, right, .. } if is_subquery(*kind, right) => {
                    rows.defines().iter().chain(&right.columns()).any(|column| read.contains(column))
                }
                _ => false,
            };
            if is_below_the_total && !is_of_the_guard {
                break;
            }
            is_below_the_total |= is_total(rows);
            rows.add_reads(&mut read);
            let Some(input) = rows.inputs_mut().into_iter().next() else { return };
            rows = input;
        }
        *rows = Plan::unit();
        if !read.is_empty() && gate.check().is_ok() {
            *node.inputs_mut().remove(1) = gate;
        }
    });
    subquery
}

/// For a join that searches its right side once for all rows: a plan with a row if nothing matches.
pub(super) fn if_nothing_matches(join: &Plan) -> Option<Plan> {
    let Plan::Join { kind, right, on, .. } = join else { return None };
    let own = Columns::from_iter(right.columns());
    let is_made_once = kind.is_existence_test() && !is_gate(join) && on.iter().all(|it| it.columns().is_subset(&own));
    is_made_once.then(|| Plan::unit().join(JoinKind::Anti, with_gates_over_one_row(right), on.clone()))
}

/// The most rows that a limit pulls.
pub(super) fn reach_of(offset: &Expr, count: &Expr) -> Result<Expr> {
    use Function::{Add, Greatest, Least, Subtract};
    if offset.literal() == Some(&Value::Null) {
        return Ok(count.clone());
    }
    let skipped = Expr::call(Greatest, vec![offset.clone(), Expr::integer(0)])?;
    let room = Expr::call(Subtract, vec![Expr::Literal(Value::Int(i64::MAX), Type::Int8), skipped.clone()])?;
    Expr::call(Add, vec![Expr::call(Least, vec![count.clone(), room])?, skipped])?.simplify()
}

/// Whether the call has no result before it has seen the last peer of its row.
pub(super) fn folds_all_its_peers(call: &WindowCall) -> bool {
    let reaches_the_last = match call.frame.end {
        FrameBound::CurrentRow => call.frame.unit != FrameUnit::Rows,
        ref end => *end == FrameBound::Unbounded,
    };
    reaches_the_last && matches!(call.function, WindowFunction::Fold(_) | WindowFunction::StringAgg)
}

/// A plan with a row if a limit of this `count` gets to the end of these rows, or to one that fails in a whole part.
pub(super) fn if_fewer(rows: &Plan, count: &Expr, whole: &WholeParts) -> Result<Plan> {
    let (found, mut sound) = (Fresh::after([rows]).column(Type::Int8), rows.clone());
    sound.walk_mut(&mut |node| {
        if let Plan::Extend { input, column: mark, .. } = node
            && let Some(outputs) = whole.outputs.get(mark).or(whole.unnested.get(mark))
        {
            drop_failing_rows(input, outputs);
        }
    });
    let rows = passing_over_failures(prune(sound.keep(vec![])), true);
    let reaches_it = Expr::call(Function::GreaterOrEqual, vec![found.into(), count.clone()])?;
    let falls_short = Expr::call(Function::Not, vec![Expr::call(Function::Same, vec![reaches_it, true.into()])?])?;
    Ok(rows.aggregate(vec![], vec![(found, Aggregate::count_rows())]).filter(vec![falls_short]))
}

/// Leaves out the rows for which one of these columns fails, among those that the plan computes last.
fn drop_failing_rows(plan: &mut Plan, columns: &[Column]) {
    match plan {
        Plan::Keep { input, .. } => drop_failing_rows(input, columns),
        Plan::Extend { input, column, value } => {
            drop_failing_rows(input, columns);
            if columns.contains(column) && value.can_fail() {
                **input = input.take().filter(vec![not(fails(value.clone()))]);
            }
        }
        _ => {}
    }
}

/// A plan with a row if some value of this one fails. Each is tried on the rows that are left once the failures below it are passed over.
pub(super) fn if_fails(plan: &Plan) -> Plan {
    let mut passing = plan.clone();
    let (mut inputs, mut fresh) = (vec![], Fresh::default());
    passing.walk_mut(&mut |node| {
        let values = Vec::from_iter(node.exprs().into_iter().cloned());
        let are_conditions = matches!(node, Plan::Filter { .. } | Plan::Join { .. });
        let failing = if are_conditions { vec![Expr::all(values)] } else { values };
        let failing = Vec::from_iter(failing.into_iter().filter(Expr::can_fail).map(fails));
        if !failing.is_empty() && !matches!(node, Plan::Join { .. }) {
            let rows = node.each_input().next().cloned().unwrap_or_else(Plan::unit);
            inputs.push(prune(rows.filter(vec![Expr::any(failing)]).keep(vec![])).renumbered(&mut fresh));
        } else if let (false, Plan::Join { left, right, .. }) = (failing.is_empty(), &*node) {
            let pairs = Plan::clone(left).join(JoinKind::Semi, Plan::clone(right), failing);
            inputs.push(prune(pairs.keep(vec![])).renumbered(&mut fresh));
        }
        node.exprs_mut().into_iter().filter(|value| value.can_fail()).for_each(pass_over);
    });
    if inputs.is_empty() {
        Plan::Values { columns: vec![], rows: vec![] }
    } else {
        Plan::Union { inputs, columns: vec![] }
    }
}

/// Makes a value NULL where it would fail.
fn pass_over(value: &mut Expr) {
    *value = unless_failing(value.clone());
}

/// A plan with a row unless some row of this one gets its last values without an error. Absent if those cannot fail.
pub(super) fn if_every_row_fails(mut plan: &Plan) -> Option<Plan> {
    let mut values = vec![];
    while let Plan::Extend { input, .. } | Plan::Keep { input, .. } = plan {
        values.extend(plan.defines().into_iter().zip(plan.exprs()));
        plan = input;
    }
    let sound = values.iter().rfold(passing_over_failures(plan.clone(), true), |rows, (column, value)| {
        rows.filter(vec![not(fails((*value).clone()))]).extend(*column, unless_failing((*value).clone()))
    });
    let can_fail = values.iter().any(|(_, value)| value.can_fail());
    can_fail.then(|| Plan::unit().join(JoinKind::Anti, prune(sound.keep(vec![])), vec![]))
}
