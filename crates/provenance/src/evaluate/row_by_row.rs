//! Operators that work row by row, and unions.
//!
//! A change of the input passes through them. One in which a statement acts, or a parameter, also changes the rows that it picks.

use algebra::{Edited, Plan, Vary};
use exact::{Column, Expr, Function, Result, Value};
use itertools::Itertools;
use language::Edit;

use super::Evaluator;
use super::change::{Change, Delta};
use super::graph::Node;
use crate::build::{conjuncts, not, same, union};
use crate::lift::PRESENT;
use crate::vary::over;

impl Evaluator<'_> {
    pub(super) fn row_by_row(&mut self, operator: &Plan, mut input: Node) -> Result<Node> {
        self.note_sweeping(operator);
        self.add_picked(operator, &mut input)?;
        let change = match std::mem::replace(&mut input.change, Change::All) {
            Change::Some(delta) => {
                let mut delta = delta.map(|plan, is_added| self.as_at(is_added, operator, vec![plan]))?;
                match operator {
                    Plan::Keep { columns, .. } => delta.bounds = delta.bounds.within(columns),
                    Plan::Extend { column, value: Expr::Column(own), .. } => delta.bounds.alias(*own, *column),
                    Plan::Vary { vary, .. } => {
                        self.unset(vary).into_iter().for_each(|(own, alias)| delta.bounds.alias(own, alias));
                    }
                    _ => {}
                }
                Change::Some(delta)
            }
            change => change,
        };
        Ok(Node { change, ..self.recomputed(operator, vec![input])? })
    }

    /// Notes which of the operator's columns plainly differ in nearly all rows.
    fn note_sweeping(&mut self, operator: &Plan) {
        match operator {
            Plan::Extend { column, value, .. } if value.ty().is_number() && !value.contains(&is_choice) => {
                self.sweeping.extend(self.alters(value, &self.sweeping).then_some(*column));
            }
            Plan::Vary { vary, .. } => {
                for (class, edit) in &self.now.edits {
                    let Edit::Update { set, condition: Expr::Literal(Value::Bool(true), _) } = edit else { continue };
                    let is_everywhere = vary.classes.iter().any(|(own, _)| own == class)
                        && self.now.declaration.classes[*class].scope.is_none();
                    let sweeps = |position: usize| set.iter().any(|(at, value)| *at == position && !may_stay(value));
                    let swept = vary.after.iter().filter(|(position, _)| is_everywhere && sweeps(*position));
                    self.sweeping.extend(swept.map(|(_, column)| *column));
                }
            }
            _ => {}
        }
    }

    /// The operator as it is now, or else as it was.
    pub(super) fn as_at(&mut self, is_now: bool, operator: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
        if is_now { self.as_now(operator, inputs) } else { self.as_before(operator, inputs) }
    }

    pub(super) fn union(&mut self, operator: &Plan, mut inputs: Vec<Node>, own: Vec<Vec<Column>>) -> Result<Node> {
        let columns = operator.defines();
        let (mut kept, mut all) = (vec![], Delta::none(Plan::unit()));
        let has_changed = !inputs.iter().all(Node::is_unchanged);
        for (input, own) in inputs.iter_mut().zip(own) {
            if has_changed {
                let delta = input.delta();
                let bounds = delta.bounds.renamed(own.iter().copied().zip(columns.iter().copied()));
                let alone = |parts: Vec<Plan>| {
                    parts.into_iter().map(|part| union(vec![part.keep(own.clone())], columns.clone())).collect()
                };
                all.extend(alone(delta.removed), alone(delta.added), bounds);
                kept.push(delta.kept.keep(own.clone()));
            }
            input.before = input.before.take().keep(own.clone());
            input.now = input.now.take().keep(own);
        }
        all.kept = union(kept, columns);
        let change = if has_changed { Change::Some(all) } else { Change::None };
        Ok(Node { change, ..self.recomputed(operator, inputs)? })
    }

    /// The rows of all these plans, which may use the same numbers, with these columns.
    pub(super) fn together(&mut self, plans: Vec<Plan>, columns: &[Column]) -> Plan {
        let apart = plans.into_iter().map(|plan| plan.keep(columns.to_vec()).renumbered(&mut self.fresh));
        union(apart.collect(), columns.to_vec())
    }

    /// Counts among the input's changed rows those of which the operator itself makes something else now.
    pub(super) fn add_picked(&self, operator: &Plan, input: &mut Node) -> Result<()> {
        let (mut alternatives, mut are_deleted) = (vec![], false);
        if let Plan::Vary { vary, .. } = operator {
            are_deleted = vary.before.iter().all(|(position, _)| *position != PRESENT)
                && self.now.edits_at(vary).all(|(_, edit)| matches!(edit, Edit::Delete { .. }));
            let captured = Edited { plan: Plan::unit(), row: vary.before.iter().copied().collect() };
            // The first statement to change a row sees its captured values.
            alternatives.extend(self.now.edits_at(vary).filter_map(|(scope, edit)| changed_by(edit, scope, &captured)));
        }
        for expr in operator.exprs() {
            self.add_differences(expr, &mut alternatives)?;
        }
        if !alternatives.is_empty() {
            let any = Expr::any(alternatives.into_iter().unique()).simplify()?;
            // Both ends of a range have to be in one condition, for its terms to be found without a scan.
            let conditions = Vec::from_iter(conjuncts(any).into_iter().filter(|condition| *condition != true.into()));
            let by_columns = conditions.chunk_by(|a, b| a.columns() == b.columns());
            input.pick(by_columns.map(|alike| Expr::all(alike.to_vec())).collect(), are_deleted);
        }
        Ok(())
    }

    /// Adds conditions of which one holds wherever the scenario's parameters give the expression another value.
    fn add_differences(&self, expr: &Expr, found: &mut Vec<Expr>) -> Result<()> {
        if !self.sets_parameter_of(expr) {
            return Ok(());
        }
        let mut inner = vec![];
        expr.args().iter().try_for_each(|arg| self.add_differences(arg, &mut inner))?;
        if !inner.is_empty() && !inner.contains(&true.into()) {
            found.append(&mut inner);
            return Ok(());
        }
        let (before, now) = (self.before.filled(expr)?, self.now.filled(expr)?);
        // Two tests of one value against constants are NULL together, and this form of their difference is a range.
        let tested = |test: &Expr| match test {
            Expr::Call { function, args, .. } if function.is_comparison() => {
                args.iter().filter(|arg| arg.literal().is_none_or(Value::is_null)).exactly_one().ok().cloned()
            }
            _ => None,
        };
        found.push(match tested(&before) {
            Some(value) if Some(&value) == tested(&now).as_ref() => {
                Expr::any([Expr::all([before.clone(), not(now.clone())]), Expr::all([now, not(before)])])
            }
            _ if expr.ty() == exact::Type::Bool || (is_choice(expr) && !expr.ty().has_synonyms()) => {
                not(same(before, now))
            }
            _ => true.into(),
        });
        Ok(())
    }

    /// The columns that no statement sets, each as the `Vary` reads it and as it gives it.
    fn unset(&self, vary: &Vary) -> Vec<(Column, Column)> {
        let sets = |edit: &Edit, position: usize| match edit {
            Edit::Update { set, .. } => set.iter().any(|(at, _)| *at == position),
            _ => position == PRESENT,
        };
        let pairs = vary.before.iter().cartesian_product(&vary.after).filter(|((a, _), (b, _))| a == b);
        let unset = pairs.filter(|((position, _), _)| !self.now.edits_at(vary).any(|(_, edit)| sets(edit, *position)));
        unset.map(|((_, before), (_, after))| (*before, *after)).collect()
    }
}

/// The condition under which a statement changes a row that still has its captured values.
fn changed_by(edit: &Edit, scope: Option<Column>, captured: &Edited) -> Option<Expr> {
    match edit {
        Edit::Update { condition, set } => {
            let differs = |(position, value): &(usize, Expr)| {
                (may_stay(value) && !value.can_fail() && !value.ty().has_synonyms())
                    .then(|| not(same(captured.row[position].into(), over(value, &captured.row))))
            };
            let differences: Option<Vec<Expr>> = set.iter().map(differs).collect();
            Some(Expr::all([captured.picks(condition, scope)].into_iter().chain(differences.map(Expr::any))))
        }
        Edit::Delete { condition } => Some(captured.picks(condition, scope)),
        Edit::Insert { .. } => None,
    }
}

/// Whether many rows may have this value already. Arithmetic changes nearly all, and is not worth doing twice to find the others.
fn may_stay(value: &Expr) -> bool {
    value.contains(&is_choice) || value.literal().is_some()
}

/// Whether it is one of its arguments.
fn is_choice(value: &Expr) -> bool {
    use Function::{Case, Coalesce, Greatest, Least};
    matches!(value, Expr::Call { function: Case | Coalesce | Greatest | Least, .. })
}
