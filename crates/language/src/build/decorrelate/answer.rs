//! The joins that tell, for each outer row, what its subquery answers.

use std::collections::BTreeMap;

use algebra::{JoinKind, Plan};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type};

use super::Decorrelator;
use crate::build::expr::{any_value, bigint, boolean_call, is_null, not, size, split_conjuncts, substitute};

/// An expression is no longer written into those above it once they have this many nodes.
const MAX_INLINED_NODES: usize = 200;

/// What is asked of a subquery's rows.
#[derive(Clone)]
pub enum SubqueryKind {
    /// The value of the only row, or NULL.
    Scalar(Expr),
    Exists,
    /// Whether the comparison holds for any row: NULL if it is never true, but NULL for some.
    Any(Expr),
}

impl SubqueryKind {
    /// The conditions of the row that ends the search, if it is one.
    fn matching(&self) -> Option<Vec<Expr>> {
        match self {
            SubqueryKind::Scalar(_) => None,
            SubqueryKind::Exists => Some(vec![]),
            SubqueryKind::Any(comparison) => Some(vec![comparison.clone()]),
        }
    }

    /// The expression over the subquery's rows, if it has one.
    pub fn expr_mut(&mut self) -> Option<&mut Expr> {
        match self {
            SubqueryKind::Scalar(expr) | SubqueryKind::Any(expr) => Some(expr),
            SubqueryKind::Exists => None,
        }
    }
}

impl Decorrelator<'_> {
    /// The rows of `plan` for which `EXISTS` or `ANY` has the `wanted` answer.
    pub fn filter_by_membership(
        &mut self,
        mut plan: Plan,
        mut rows: Plan,
        question: SubqueryKind,
        wanted: bool,
    ) -> Result<Plan> {
        let mut on = Vec::new();
        self.hold_checks(&mut plan, &mut rows, question.matching())?;
        if let SubqueryKind::Any(mut comparison) = question {
            rows = self.inline_projection(rows, &mut comparison);
            if !wanted {
                let unknown = self.is_ever_null(&mut plan, &rows, &comparison)?;
                plan = plan.filter(vec![not(unknown)]);
            }
            split_conjuncts(comparison, &mut on);
        }
        self.join_to_each(plan, if wanted { JoinKind::Semi } else { JoinKind::Anti }, rows, on)
    }

    /// As [`Decorrelator::answer`], with a plan of its own for each setting of these switches of `WHY NOT`.
    pub fn answer_for_each_setting(
        &mut self,
        plan: &mut Plan,
        rows: Plan,
        question: SubqueryKind,
        switches: &[Expr],
    ) -> Result<Expr> {
        let Some((switch, others)) = switches.split_first() else { return self.answer(plan, rows, question) };
        let mut args = vec![switch.clone()];
        for on in [true, false] {
            let ((rows, columns), mut question) = (self.with_switch(&rows, switch, on)?, question.clone());
            question.expr_mut().into_iter().for_each(|expr| substitute(expr, &columns));
            args.push(self.answer_for_each_setting(plan, rows, question, others)?);
        }
        Expr::call(Function::Case, args)
    }

    /// A copy of the subquery for one setting of a switch, and what its columns have become.
    fn with_switch(&mut self, rows: &Plan, switch: &Expr, on: bool) -> Result<(Plan, BTreeMap<Column, Expr>)> {
        let mut copy = self.builder.copy_plan(rows)?;
        copy.walk_mut(&mut |node| {
            let Plan::Filter { conditions, .. } = node else { return };
            for condition in conditions {
                if let Expr::Call { function: Function::Or, args, .. } = condition
                    && args[0] == *switch
                {
                    *condition = if on { true.into() } else { Expr::any(args.drain(1..)) };
                }
            }
        });
        let columns = rows.columns().into_iter().zip(copy.columns().into_iter().map(Expr::from)).collect();
        Ok((copy, columns))
    }

    /// Joins `rows` to `plan`, keeping each row of `plan` once, and gives the answer for that row.
    fn answer(&mut self, plan: &mut Plan, mut rows: Plan, question: SubqueryKind) -> Result<Expr> {
        let holders = self.hold_checks(plan, &mut rows, question.matching())?;
        let outer = if holders.is_empty() { vec![] } else { plan.columns() };
        let answer = self.joined_answer(plan, rows, question)?;
        self.note_answer(holders, answer.columns().into_iter().filter(|column| !outer.contains(column)).collect());
        Ok(answer)
    }

    fn joined_answer(&mut self, plan: &mut Plan, rows: Plan, question: SubqueryKind) -> Result<Expr> {
        match question {
            SubqueryKind::Exists => self.mark(plan, rows, true.into()),
            SubqueryKind::Any(mut comparison) => {
                let rows = self.inline_projection(rows, &mut comparison);
                let unknown = self.is_ever_null(plan, &rows, &comparison)?;
                let found = self.mark(plan, rows, comparison)?;
                Ok(Expr::any([found, Expr::all([unknown, Expr::null(Type::Bool)])]))
            }
            SubqueryKind::Scalar(mut value) => {
                let whole = self.whole_total(&rows)?;
                match self.inline_projection(rows, &mut value) {
                    Plan::Values { columns, rows } if columns.is_empty() && rows.len() == 1 => {}
                    Plan::Aggregate { mut input, keys, aggregates, .. } if keys.is_empty() => {
                        if let Some(whole) = whole {
                            let holder = self.builder.column(Type::Bool);
                            self.builder.whole.holders.insert(holder);
                            *input = input.join(JoinKind::Mark(holder), whole, Vec::new());
                        }
                        let (columns, aggregates): (Vec<_>, _) = aggregates.into_iter().unzip();
                        let results = self.summarize(plan, *input, aggregates)?;
                        substitute(&mut value, &columns.into_iter().zip(results).collect());
                    }
                    rows => {
                        let ty = value.ty();
                        let args = self.summarize(plan, rows, vec![Aggregate::count_rows(), any_value(value)])?;
                        value = Expr::Call { function: Function::OnlyRow, args, ty };
                    }
                }
                Ok(value)
            }
        }
    }

    /// If the rows are those of a total that is computed whole, a copy of that for its side check. The total itself is taken apart.
    fn whole_total(&mut self, mut rows: &Plan) -> Result<Option<Plan>> {
        let mut whole = None;
        while let Plan::Keep { input, .. } | Plan::Sort { input, .. } | Plan::Extend { input, .. } = rows {
            let outputs = rows.defines().first().and_then(|column| self.builder.whole.outputs.get(column));
            whole = whole.or(outputs.filter(|outputs| outputs.len() > 1).map(|_| rows));
            rows = input;
        }
        let is_total = matches!(rows, Plan::Aggregate { keys, .. } if keys.is_empty());
        whole
            .filter(|_| is_total && self.builder.has_copies_to_spare())
            .map(|whole| self.builder.copy_plan(whole))
            .transpose()
    }

    /// Moves the computations at the top of a plan into an expression over its rows. Those of a query that is computed whole also
    /// stay, unread, for its side check.
    fn inline_projection(&self, mut plan: Plan, expr: &mut Expr) -> Plan {
        let mut staying = vec![];
        loop {
            plan = match plan {
                Plan::Keep { input, .. } | Plan::Sort { input, .. } => *input,
                Plan::Extend { input, column, value } if size(expr) < MAX_INLINED_NODES => {
                    if !staying.is_empty() || self.builder.whole.outputs.contains_key(&column) {
                        staying.push((column, value.clone()));
                    }
                    substitute(expr, &BTreeMap::from([(column, value)]));
                    *input
                }
                Plan::Aggregate { ref keys, .. } if keys.is_empty() => return plan,
                _ if plan == Plan::unit() => return plan,
                _ => return staying.into_iter().rfold(plan, |rows, (column, value)| rows.extend(column, value)),
            }
        }
    }

    fn mark(&mut self, plan: &mut Plan, rows: Plan, condition: Expr) -> Result<Expr> {
        let (mark, mut on) = (self.builder.column(Type::Bool), Vec::new());
        let rows = self.gated(plan, rows, &[&condition])?;
        split_conjuncts(condition, &mut on);
        *plan = self.join_to_each(plan.take(), JoinKind::Mark(mark), rows, on)?;
        Ok(mark.into())
    }

    /// Whether the comparison is NULL for any of the rows.
    fn is_ever_null(&mut self, plan: &mut Plan, rows: &Plan, comparison: &Expr) -> Result<Expr> {
        let (copy, mut comparison) = (self.builder.copy_plan(rows)?, self.builder.copy_expr(comparison)?);
        let copy = self.builder.feeding_nothing(copy);
        substitute(
            &mut comparison,
            &rows.columns().into_iter().zip(copy.columns().into_iter().map(Expr::from)).collect(),
        );
        let (value, member) = match comparison {
            Expr::Call { function, args, .. } if function.is_comparison() => (args[0].clone(), args[1].clone()),
            of_rows => return self.mark(plan, copy, is_null(of_rows)),
        };
        // Two counts tell, and no row need be compared with every other.
        let members = Aggregate { argument: member, ..Aggregate::count_rows() };
        let counts = self.summarize(plan, copy, vec![Aggregate::count_rows(), members])?;
        let any = boolean_call(Function::Greater, vec![counts[0].clone(), bigint(0)]);
        Ok(Expr::any([boolean_call(Function::Greater, counts), Expr::all([any, is_null(value)])]))
    }

    /// For each row of `plan`, the aggregates of the `rows` that the subquery has for it.
    fn summarize(&mut self, plan: &mut Plan, rows: Plan, aggregates: Vec<Aggregate>) -> Result<Vec<Expr>> {
        let rows = self.gated(plan, rows, &aggregates.iter().map(|each| &each.argument).collect::<Vec<_>>())?;
        let mut aggregates: Vec<_> = aggregates.into_iter().map(|each| (self.builder.column(each.ty), each)).collect();
        let (rows, keys, mut on) = self.keyed(plan, rows, &mut aggregates)?;
        if self.builder.is_for_tracing && !self.guards.is_empty() {
            // A subquery feeds no row for which it is not read.
            on.insert(0, self.only_if_guarded(true.into()));
        }
        let results = aggregates.iter().map(|(column, aggregate)| match keys.is_empty() && on.is_empty() {
            true => Expr::from(*column),
            false => or_of_no_rows(*column, aggregate),
        });
        let results = results.collect();
        let kind = if on.is_empty() { JoinKind::Inner } else { JoinKind::Left };
        *plan = self.join(plan.take(), kind, rows.aggregate(keys, aggregates), on);
        Ok(results)
    }
}

/// An aggregate's column after a left join, with the value that it has for no rows where nothing matched.
pub(super) fn or_of_no_rows(column: Column, aggregate: &Aggregate) -> Expr {
    match aggregate.fold {
        Fold::Count => Expr::Call { function: Function::Coalesce, args: vec![column.into(), bigint(0)], ty: column.ty },
        _ => column.into(),
    }
}
