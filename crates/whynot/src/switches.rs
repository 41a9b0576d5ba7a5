//! Setting the switches of a relaxable plan, and telling which of them can matter.

use std::collections::HashMap;

use algebra::{JoinKind, Plan, Source};
use exact::{Bounds, Column, Expr, Function, Result, Value};
use language::OperatorKind;

use crate::envelope::envelope;
use crate::{Relaxations, Set};

impl Relaxations {
    /// Every operator.
    pub fn all(&self) -> Set {
        (0..self.operators.len()).collect()
    }

    /// The `LIMIT` of the query itself, if it is an operator.
    pub fn outermost_limit(&self) -> Option<usize> {
        self.operators
            .iter()
            .position(|operator| operator.kind == OperatorKind::Limit && self.wording.is_outermost(operator))
    }

    fn operator_of(&self, expr: &Expr) -> Option<usize> {
        if let Expr::Parameter(index, _) = expr { index.checked_sub(self.first_switch) } else { None }
    }

    /// The plan with the switches of `set` on, and the others off. What only a dropped conjunct needed is gone, and
    /// can raise no error.
    pub fn relax(&self, plan: &Plan, set: Set) -> Result<Plan> {
        self.set_switches(plan, |operator| Some(set.contains(operator))).map(algebra::prune)
    }

    /// The plan as it would be if `EXCEPT` listed the operator.
    pub fn pin(&self, plan: &Plan, pinned: usize) -> Result<Plan> {
        self.set_switches(plan, |operator| (operator == pinned).then_some(false))
    }

    /// The plan with one operator relaxed, and the other switches still open.
    pub fn relax_one(&self, plan: &Plan, relaxed: usize) -> Result<Plan> {
        self.set_switches(plan, |operator| (operator == relaxed).then_some(true))
    }

    /// A plan that has a row if this one has any with all of `relaxed` and some subset of `open` relaxed.
    pub fn envelope(&self, plan: &Plan, relaxed: Set, open: Set) -> Result<Plan> {
        let plan =
            self.set_switches(plan, |operator| (!open.contains(operator)).then_some(relaxed.contains(operator)))?;
        Ok(algebra::prune(envelope(algebra::prune(plan)).keep(Vec::new())))
    }

    fn set_switches(&self, plan: &Plan, setting: impl Fn(usize) -> Option<bool>) -> Result<Plan> {
        plan.clone().rewrite(&mut |mut node| {
            for expr in
                node.exprs_mut().into_iter().filter(|expr| expr.contains(&|part| self.operator_of(part).is_some()))
            {
                expr.replace(&mut |part| self.operator_of(part).and_then(&setting).map(Expr::from));
                *expr = std::mem::replace(expr, false.into()).simplify()?;
            }
            Ok(match node {
                Plan::Filter { input, mut conditions } => {
                    conditions.retain(|condition| *condition != true.into());
                    input.filter(conditions)
                }
                Plan::Limit { input, offset: Expr::Literal(Value::Null, _), count: Expr::Literal(Value::Null, _) } => {
                    *input
                }
                other => other,
            })
        })
    }

    /// The operators whose switches can change the plan's rows, given bounds on its sources' columns.
    pub fn suspects(&self, plan: &Plan, bounds: &dyn Fn(&Source, usize) -> Bounds) -> Set {
        let mut suspects = Set::EMPTY;
        self.find_suspects(plan, bounds, &mut suspects);
        suspects
    }

    /// Each conjunct of a filter that is only a switch and a test, with a plan that has a row if that test holds one back.
    pub fn holding_back(&self, plan: &Plan) -> Result<Vec<(Expr, Plan)>> {
        let is_plain = |expr: &Expr| !expr.can_fail() && !expr.contains(&|part| self.operator_of(part).is_some());
        let (mut filters, mut tests) = (vec![], vec![]);
        plan.walk(&mut |node| {
            if let Plan::Filter { input, conditions } = node {
                filters.push((input, conditions));
            }
        });
        for (input, conditions) in filters {
            for condition in conditions {
                if let Expr::Call { function: Function::Or, args, .. } = condition
                    && self.operator_of(&args[0]).is_some()
                    && args[1..].iter().all(is_plain)
                {
                    let fails =
                        Expr::call(Function::Case, vec![Expr::any(args[1..].to_vec()), false.into(), true.into()])?;
                    let others = conditions.iter().filter(|other| is_plain(other)).cloned();
                    let held_back = (**input).clone().filter(others.chain([fails]).collect());
                    tests.push((condition.clone(), self.envelope(&held_back, Set::EMPTY, self.all())?));
                }
            }
        }
        Ok(tests)
    }

    /// The operators with which a call that can fail leaves the plan, when they go first or last.
    pub fn fallible(&self, plan: &Plan) -> Result<Set> {
        let calls_left = |relaxed: Set| -> Result<usize> {
            let mut calls = 0;
            self.relax(plan, relaxed)?.walk(&mut |node| {
                node.exprs()
                    .into_iter()
                    .for_each(|expr| expr.walk(&mut |part| calls += usize::from(part.call_can_fail())))
            });
            Ok(calls)
        };
        let (most, fewest) = (calls_left(Set::EMPTY)?, calls_left(self.all())?);
        let mut fallible = Set::EMPTY;
        for operator in self.all().members() {
            if calls_left(Set::EMPTY.with(operator))? < most || calls_left(self.all().without(operator))? > fewest {
                fallible = fallible.with(operator);
            }
        }
        Ok(fallible)
    }

    /// Gives bounds on the plan's columns that hold for every setting of the switches.
    fn find_suspects(&self, plan: &Plan, stored: &dyn Fn(&Source, usize) -> Bounds, suspects: &mut Set) -> Known {
        let mut inputs: Vec<_> =
            plan.inputs().into_iter().map(|input| self.find_suspects(input, stored, suspects)).collect();
        let mut known: Known = inputs.iter_mut().flat_map(Known::drain).collect();
        for expr in plan.exprs() {
            self.note_switches(expr, &known, suspects);
        }
        match plan {
            Plan::Scan { source, columns } => {
                known.extend(columns.iter().map(|(at, column)| (*column, stored(source, *at))))
            }
            Plan::Extend { column, value, .. } => _ = known.insert(*column, bounds_of(value, &known)),
            Plan::Join { kind: JoinKind::Left, right, .. } => {
                right.columns().iter().for_each(|column| _ = known.remove(column))
            }
            Plan::Join { kind: JoinKind::Full, .. } => known.clear(),
            _ => {}
        }
        known
    }

    fn note_switches(&self, expr: &Expr, known: &Known, suspects: &mut Set) {
        let always = |arg: &Expr| bounds_of(arg, known).decided() == Some(true) && !arg.can_fail();
        match expr {
            Expr::Call { function: Function::Or, args, .. } if !expr.can_fail() && args.iter().any(always) => {}
            Expr::Call { args, .. } => args.iter().for_each(|arg| self.note_switches(arg, known, suspects)),
            leaf => *suspects = *suspects | self.operator_of(leaf).into_iter().collect(),
        }
    }
}

type Known = HashMap<Column, Bounds>;

fn bounds_of(expr: &Expr, known: &Known) -> Bounds {
    expr.bounds(&|column| known.get(&column).cloned().unwrap_or(Bounds::ANY))
}
