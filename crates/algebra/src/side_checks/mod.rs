//! Raising the errors of what PostgreSQL computes though no row of the answer needs it.
//!
//! ```sql
//! WITH w AS MATERIALIZED (SELECT id, n / d AS share FROM t) SELECT share FROM w WHERE id > 1
//! ```
//!
//! PostgreSQL divides in every row of `t`. The optimiser would do so only where `id > 1`, and not at all if nothing read `share`. To keep it
//! out of `w` would cost the answer its plan, and a capture its folding. So the answer stays as it is, and beside it stands a *side check*:
//! `SELECT count(n / d) FROM t`. That gives no row, and is joined so that it takes none away. It only fails.
//!
//! A check must not fail where PostgreSQL never gets to its part, as when that is joined to no rows. To learn whether it does takes work of its
//! own, which is put off as that of [gates](crate::gate) is:
//!
//! | Try | Its checks |
//! |---|---|
//! | The first | compute their parts in any case, and only those that the answer does not compute anyway |
//! | The [gated](Plan::gated) one, after an error | compute each part only if all that it *needs* has a row |
//!
//! The second try also keeps a [one-time test](crate::one_time) from failing over no rows. So each that can fail is a part too.
//!
//! [`search`] finds the parts, [`needs`] what they need, and [`least_work`] makes their checks. [`per_row`] has those of correlated subqueries.

mod block;
mod demand;
mod least_work;
mod needs;
mod per_row;
mod search;
mod tests_and_limits;

use std::collections::BTreeMap;

use exact::{Code, Column, Columns, Error, Expr, Result, Type, Value};

pub use self::per_row::Unnesting;
use crate::gate::{if_empty, operators};
use crate::{Fresh, JoinKind, Plan, prune};

/// Each is a further join on top of the plan. A statement that passes one of these bounds is refused, and no check is left out.
const CHECKS_MAX: usize = 1_000;
/// Of all checks together, with what they need and with their gates.
const OPERATORS_MAX: usize = 1_000_000;

fn check_size(count: usize, limit: usize, what: &str) -> Result<()> {
    if count <= limit {
        return Ok(());
    }
    let message = format!("the statement is too complex: raising its errors takes more than {limit} {what}");
    Err(Error::new(Code::new(b"54001"), message).with_hint("Write NOT MATERIALIZED in some of its WITH queries."))
}

/// What only the binder knows of the way in which PostgreSQL runs a query.
#[derive(Clone, Default)]
pub struct WholeParts {
    /// The queries that it computes by themselves, each by a column that its top operator defines, with all that it computes of them.
    pub outputs: BTreeMap<Column, Vec<Column>>,
    /// Those of them that it computes to the end before it takes their first row, as it does a function's rows.
    pub at_once: Columns,
    /// The same as `outputs` for those that were run anew for each outer row, and are now computed for all at once.
    pub unnested: BTreeMap<Column, Vec<Column>>,
    /// For each recursion whose step has whole parts, by its first column: that step over [`crate::LAST_ROUND`], with its marks.
    pub steps: BTreeMap<Column, Plan>,
    /// The marks of the joins that are only there to hold such a query.
    pub holders: Columns,
    /// The marks of the joins that hold the checks of a correlated subquery. Each has the columns of its answer, if that may go unread.
    pub per_row: BTreeMap<Column, Vec<Column>>,
    /// The first key of each sort that only we make, below a `LIMIT` that has no `ORDER BY`.
    pub unasked_sorts: Columns,
    /// The written keys of each sort whose order does not show, by the first. A capture drops such a sort.
    pub idle_sorts: BTreeMap<Column, Vec<Column>>,
}

/// In which tries a check runs. This is the value of an idle column on its top, and no text of a user's has a NUL.
#[derive(Clone, Copy, PartialEq)]
enum Tries {
    Both,
    First,
    /// Its plan is a semi join of all that it needs to the check proper.
    Second,
}

impl Tries {
    fn mark(self) -> &'static str {
        match self {
            Tries::Both => "\0check",
            Tries::First => "\0first check",
            Tries::Second => "\0second check",
        }
    }

    /// Absent unless the operator is the top of a check.
    fn of(top: &Plan) -> Option<Tries> {
        let Plan::Extend { value: Expr::Literal(Value::Text(text), _), .. } = top else { return None };
        [Tries::Both, Tries::First, Tries::Second].into_iter().find(|tries| tries.mark() == &**text)
    }

    /// Absent unless the operator joins a check.
    fn of_join(node: &Plan) -> Option<Tries> {
        if let Plan::Join { kind: JoinKind::Anti, right, .. } = node { Tries::of(right) } else { None }
    }
}

pub(crate) fn is_top_of_a_check(node: &Plan) -> bool {
    Tries::of(node).is_some()
}

pub(crate) fn joins_a_check(node: &Plan) -> bool {
    Tries::of_join(node).is_some()
}

/// Whether the operator joins a check that makes a second try differ from the first.
pub(crate) fn asks_for_a_second_try(node: &Plan) -> bool {
    Tries::of_join(node).is_some_and(|tries| tries != Tries::Both)
}

/// Some checks, whose columns are numbered from 0 so that equal ones are kept once.
#[derive(Default)]
pub(crate) struct Checks(Vec<(Tries, Plan)>);

impl Checks {
    fn add(&mut self, tries: Tries, check: Plan) {
        let check = (tries, check.renumbered(&mut Fresh::default()));
        if !self.0.contains(&check) {
            self.0.push(check);
        }
    }

    /// Takes a plan's checks out of it.
    pub(crate) fn out_of(plan: &mut Plan) -> Checks {
        let mut checks = Checks::default();
        remove(
            plan,
            &mut |tries, mut top| {
                checks.add(tries, top.inputs_mut().remove(0).take());
            },
            |_| true,
        );
        checks
    }

    /// Those of a second try.
    pub(crate) fn gated(self) -> Result<Checks> {
        let (mut gated, mut size) = (Checks::default(), 0);
        for (tries, check) in self.0 {
            match (tries, check) {
                (Tries::Both, check) => gated.add(Tries::Both, check.gated()?),
                (Tries::Second, Plan::Join { left: needed, right: check, .. }) => {
                    let (needed, mut check) = (needed.gated()?, check.gated()?);
                    let mut fresh = Fresh::after([&needed, &check]);
                    let if_unasked = if_empty(needed, &mut fresh)?;
                    check.put_gates(false, &Expr::can_fail, &mut || {
                        size += operators(&if_unasked);
                        check_size(size, OPERATORS_MAX, "operators").map(|()| if_unasked.renumbered(&mut fresh))
                    })?;
                    gated.add(Tries::Both, check);
                }
                _ => {}
            }
        }
        Ok(gated)
    }

    /// Puts them beside a plan, below the sort that gives it its order.
    pub(crate) fn put_beside(self, plan: &mut Plan, fresh: &mut Fresh) {
        if !plan.order().is_empty() {
            let is_sort = matches!(plan, Plan::Sort { .. });
            let input = plan.inputs_mut().remove(0);
            return if is_sort { self.join_to(input, fresh) } else { self.put_beside(input, fresh) };
        }
        self.join_to(plan, fresh)
    }

    fn join_to(self, plan: &mut Plan, fresh: &mut Fresh) {
        for (tries, check) in self.0 {
            let mark = Expr::Literal(Value::Text(tries.mark().into()), Type::Text);
            let check = if tries == Tries::Both { least_work::as_due(check) } else { check };
            let check = check.renumbered(fresh).extend(fresh.column(Type::Text), mark);
            *plan = plan.take().join(JoinKind::Anti, check, vec![]);
        }
    }
}

/// Hands the checks that `go` to `take`.
fn remove(plan: &mut Plan, take: &mut dyn FnMut(Tries, Plan), go: fn(Tries) -> bool) {
    plan.walk_mut(&mut |node| {
        if let Some(tries) = Tries::of_join(node).filter(|tries| go(*tries))
            && let Plan::Join { left, right, .. } = node.take()
        {
            take(tries, *right);
            *node = *left;
        }
    });
}

impl Plan {
    /// The same rows, with the side checks of a query that has just been bound.
    ///
    /// If it `is_captured`, a scenario may have only terms, and no second try. So the checks of its tests ask at once whether they are due.
    pub fn with_side_checks(
        mut self,
        whole: &WholeParts,
        binder: &mut dyn Unnesting,
        is_captured: bool,
    ) -> Result<Plan> {
        let (parts, mut checks) = (search::parts(&self, whole, binder)?, Checks::default());
        self = self.without_checks_for_outer_rows(whole);
        let mut size = 0;
        let is_computed = |check: &Plan| parts.iter().any(|part| part.is_computed && part.check == *check);
        for search::Part { check, needs, is_a_test, .. } in &parts {
            let asks_at_once = is_captured && *is_a_test && !needs.is_empty();
            if !is_computed(check) && !asks_at_once {
                let is_sure = parts.iter().any(|part| part.needs.is_empty() && part.check == *check);
                checks.add(if is_sure { Tries::Both } else { Tries::First }, check.clone());
                if is_sure {
                    continue;
                }
            }
            let mut own = Fresh::default();
            let mut then =
                |rows: Plan, next: &Plan| rows.join(JoinKind::Semi, next.renumbered(&mut own).keep(vec![]), vec![]);
            let needed = prune(needs.iter().fold(Plan::unit(), &mut then));
            size += operators(&needed);
            check_size(size, OPERATORS_MAX, "operators")?;
            let later = Checks(vec![(Tries::Second, then(needed, check))]);
            let own = if asks_at_once { later.gated()? } else { later };
            own.0.into_iter().for_each(|(tries, check)| checks.add(tries, check));
        }
        check_size(checks.0.len(), CHECKS_MAX, "checks")?;
        checks.put_beside(&mut self, binder.fresh());
        Ok(self)
    }

    /// Whether it is a side check that fails only where PostgreSQL does. That shows even once its mark is gone, as in a residual.
    pub fn is_due_check(&self) -> bool {
        match self {
            Plan::Keep { input, .. } | Plan::Extend { input, .. } => input.is_due_check(),
            Plan::Filter { conditions, .. } => {
                conditions.iter().any(|it| it.contains(&|part| *part == least_work::due()))
            }
            _ => false,
        }
    }

    /// How many side checks run when it is first tried.
    pub fn side_checks_of_first_try(&self) -> usize {
        let mut count = 0;
        self.walk(&mut |node| count += usize::from(Tries::of_join(node).is_some_and(|tries| tries != Tries::Second)));
        count
    }

    /// The plan without its side checks, which decide only whether it fails.
    pub fn without_side_checks(mut self) -> Plan {
        remove(&mut self, &mut |_, _| {}, |_| true);
        self
    }

    /// The plan as it runs unless it is gated: without the side checks that wait for that.
    pub fn as_first_tried(mut self) -> Plan {
        remove(&mut self, &mut |_, _| {}, |tries| tries == Tries::Second);
        self
    }
}
