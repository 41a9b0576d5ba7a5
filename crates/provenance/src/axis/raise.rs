//! Moving what differs among the points up past joins, so that those are made once.
//!
//! `usage LEFT JOIN Vary(plans)` becomes `Vary(usage LEFT JOIN plans)`. Nothing overtakes a step that can fail, which would
//! hide its errors. Those of a `Vary` are found when its scenario is admitted.

use algebra::{Fresh, JoinKind, Plan};
use exact::{Expr, Type};
use language::Edit;

use super::{Family, is_fixed};
use crate::build::only_if;

/// Some rows, and operators that have yet to be put over them, the lowest first. Those have empty inputs.
struct Pending {
    rows: Plan,
    steps: Vec<Plan>,
}

impl Pending {
    fn done(self) -> Plan {
        self.steps.into_iter().fold(self.rows, |rows, mut step| {
            *step.inputs_mut()[0] = rows;
            step
        })
    }

    fn done_if(self, is_due: bool) -> Pending {
        if is_due { Pending { rows: self.done(), steps: vec![] } } else { self }
    }

    fn can_fail(&self) -> bool {
        self.steps.iter().any(Plan::can_fail)
    }

    fn is_read_by(&self, expr: &Expr) -> bool {
        let read = expr.columns();
        self.steps.iter().flat_map(Plan::defines).any(|column| read.contains(&column))
    }

    fn then(mut self, mut step: Plan) -> Pending {
        let waits = match &step {
            Plan::Vary { .. } => true,
            Plan::Filter { .. } if self.can_fail() => true,
            _ if step.can_fail() && self.steps.iter().any(|own| matches!(own, Plan::Filter { .. })) => true,
            _ => step.exprs().into_iter().any(|expr| expr.has_parameter() || self.is_read_by(expr)),
        };
        if waits {
            self.steps.push(step);
        } else {
            *step.inputs_mut()[0] = self.rows;
            self.rows = step;
        }
        self
    }

    fn filter(self, conditions: Vec<Expr>) -> Pending {
        conditions.into_iter().fold(self, |rows, condition| rows.then(Plan::unit().filter(vec![condition])))
    }
}

impl Family<'_> {
    pub(super) fn raised(&self, plan: Plan) -> Plan {
        let mut fresh = Fresh::after([&plan]);
        self.whole(plan, &mut fresh)
    }

    fn whole(&self, plan: Plan, fresh: &mut Fresh) -> Plan {
        let columns = plan.columns();
        self.raise(plan, fresh).done().keep(columns)
    }

    fn raise(&self, mut plan: Plan, fresh: &mut Fresh) -> Pending {
        match plan {
            _ if is_fixed(&plan) => Pending { rows: plan, steps: vec![] },
            Plan::Keep { input, .. } => self.raise(*input, fresh),
            Plan::Filter { input, conditions } => self.raise(*input, fresh).filter(conditions),
            Plan::Extend { ref mut input, .. } | Plan::Vary { ref mut input, .. } => {
                self.raise(input.take(), fresh).then(plan)
            }
            Plan::Join { kind, left, right, on } if kind != JoinKind::Full => {
                self.join(kind, [self.raise(*left, fresh), self.raise(*right, fresh)], on, fresh)
            }
            _ => {
                plan.inputs_mut().into_iter().for_each(|input| *input = self.whole(input.take(), fresh));
                Pending { rows: plan, steps: vec![] }
            }
        }
    }

    fn join(&self, kind: JoinKind, sides: [Pending; 2], on: Vec<Expr>, fresh: &mut Fresh) -> Pending {
        let [left, right] = sides.map(|side| {
            let is_due = side.can_fail() || on.iter().any(|condition| side.is_read_by(condition));
            side.done_if(is_due)
        });
        let keeps_all = |step: &Plan| match step {
            Plan::Vary { vary, .. } => {
                !self.valuation.edits_at(vary).any(|(_, edit)| matches!(edit, Edit::Delete { .. }))
            }
            _ => matches!(step, Plan::Extend { .. }),
        };
        let may_wait = kind == JoinKind::Inner || (kind == JoinKind::Left && right.steps.iter().all(keeps_all));
        let Pending { mut rows, mut steps } = right.done_if(!may_wait);
        if kind == JoinKind::Left && !steps.is_empty() {
            // The steps must leave the rows alone that have found no partner. A scope is NULL there already.
            let found = fresh.column(Type::Bool);
            rows = rows.extend(found, true.into());
            for step in &mut steps {
                match step {
                    Plan::Vary { vary, .. } => {
                        vary.classes.iter_mut().for_each(|(_, scope)| *scope = scope.or(Some(found)))
                    }
                    Plan::Extend { value: Expr::Column(_), .. } => {}
                    _ => step.exprs_mut().into_iter().for_each(|value| *value = only_if(found.into(), value.clone())),
                }
            }
        }
        Pending { rows: left.rows.join(kind, rows, on), steps: left.steps.into_iter().chain(steps).collect() }
    }
}
