//! Subqueries in expressions, which become joins.
//!
//! While an expression is bound, a fresh column stands in for each subquery in it. When the expression gets its place
//! in the plan, below or above the grouping, the subquery is *attached*: joined to the plan there, and the stand-in
//! replaced by an expression over what the join adds. For a row of `customers cu`,
//!
//! ```sql
//! (SELECT count(*) + 1 FROM calls c WHERE c.customer_id = cu.customer_id)
//! ```
//!
//! is `coalesce(n, 0) + 1` after a left join to the counts `n` by customer. The arithmetic stays in the expression, so
//! that it sees the count of an empty group, and raises no error in a `CASE` branch that is not taken.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use algebra::{JoinKind, Plan};
use exact::{Aggregate, Code, Column, Error, Expr, Fold, Function, Result, Type, Value};
use sqlparser::ast;

use super::group::any_value;
use super::guard::guards;
use super::naming::query_position;
use super::operand::Operand;
use super::order::Consumer;
use super::query::Rows;
use super::scope::{Clause, GROUP_KEYS};
use super::{Binder, bigint, is_null, not, size, split, substitute, test};

/// An expression is no longer written into those above it once they have this many nodes.
const MAX_INLINED_NODES: usize = 200;

pub(super) enum Subquery {
    Pending {
        plan: Plan,
        question: Question,
    },
    /// It has been joined, and this is its value.
    Attached(Expr),
}

/// What is asked of a subquery's rows.
#[derive(Clone)]
pub(super) enum Question {
    /// The value of the only row, or NULL.
    Scalar(Expr),
    Exists,
    /// Whether the comparison holds for any row: NULL if it is never true, but NULL for some.
    Any(Expr),
}

impl Question {
    fn expr_mut(&mut self) -> Option<&mut Expr> {
        match self {
            Question::Scalar(expr) | Question::Any(expr) => Some(expr),
            Question::Exists => None,
        }
    }
}

impl Binder<'_> {
    pub(super) fn scalar(&mut self, query: &ast::Query) -> Result<Expr> {
        let operators = self.operator_count();
        let rows = self.subquery(query)?;
        let [output] = &rows.outputs[..] else {
            return Err(Error::new(Code::SYNTAX, "subquery must return only one column"));
        };
        let column = output.column;
        self.scalar_names.extend(query_position(query).map(|position| (position, output.name.clone())));
        let stand_in = self.stand_in(column.ty, rows.plan, Question::Scalar(column.into()));
        Ok(self.spelled(stand_in, format_args!("({query})"), operators))
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let operators = self.operator_count();
        let rows = self.subquery(query)?;
        let stand_in = self.stand_in(Type::Bool, without_projection(rows.plan), Question::Exists);
        Ok(self.spelled(stand_in, format_args!("EXISTS ({query})"), operators))
    }

    pub(super) fn any_row(&mut self, value: &ast::Expr, comparison: Function, query: &ast::Query) -> Result<Expr> {
        let operators = self.operator_count();
        let row = self.row(value)?;
        let rows = self.subquery(query)?;
        if rows.outputs.len() != row.len() {
            let how = if rows.outputs.len() > row.len() { "many" } else { "few" };
            return Err(Error::new(Code::SYNTAX, format!("subquery has too {how} columns")));
        }
        let columns = rows.outputs.iter().map(|output| Operand::Typed(output.column.into())).collect();
        let question = Question::Any(self.compare_rows(row, comparison.clone(), columns)?);
        let stand_in = self.stand_in(Type::Bool, rows.plan, question);
        Ok(self.spelled(stand_in, format_args!("{value} {comparison:?} ANY ({query})"), operators))
    }

    fn subquery(&mut self, query: &ast::Query) -> Result<Rows> {
        match self.frame().clause {
            Clause::Scenario => Err(Error::new(Code::UNDECLARED, "a scenario's statement cannot have a subquery")
                .with_hint("No line of ALLOW admits it. Run the subquery first, and list its values.")),
            Clause::Question => Err(Error::unsupported("a subquery in this condition")),
            Clause::Plain(place) => Err(Error::unsupported(format_args!("a subquery in {place}"))),
            _ => self.count_relation().and_then(|()| self.rows(query, Consumer::Query)),
        }
    }

    fn stand_in(&mut self, ty: Type, plan: Plan, question: Question) -> Column {
        let column = self.fresh.column(ty);
        self.subqueries.insert(column, Subquery::Pending { plan, question });
        column
    }

    /// Notes a subquery's text, by which a group key is recognised. One that has added to the count of `operators` is
    /// like no other, since `WHY NOT` could relax it alone.
    fn spelled(&mut self, stand_in: Column, spelling: fmt::Arguments, operators: usize) -> Expr {
        if matches!(self.frame().clause, Clause::Result | GROUP_KEYS) && self.operator_count() == operators {
            self.spellings.insert(stand_in, spelling.to_string());
        }
        stand_in.into()
    }

    fn stand_ins(&self, expr: &Expr) -> Vec<Column> {
        if self.subqueries.is_empty() {
            return Vec::new();
        }
        expr.columns().into_iter().filter(|column| self.subqueries.contains_key(column)).collect()
    }

    pub(super) fn has_subquery(&self, expr: &Expr) -> bool {
        !self.stand_ins(expr).is_empty()
    }

    /// The expression with the stand-ins of `model` for those of its own subqueries that are spelled the same.
    pub(super) fn with_subqueries_of(&self, model: &Expr, mut expr: Expr) -> Expr {
        let known = self.stand_ins(model);
        let twins = self.stand_ins(&expr).into_iter().filter(|own| !known.contains(own)).filter_map(|own| {
            let spelling = self.spellings.get(&own)?;
            let twin = known.iter().find(|other| self.spellings.get(other) == Some(spelling))?;
            Some((own, Expr::from(*twin)))
        });
        let twins = twins.collect();
        substitute(&mut expr, &twins);
        expr
    }

    /// The expressions of the subquery that this column stands in for, if it is one that is not yet attached.
    pub(super) fn subquery_exprs(&self, column: Column) -> Vec<&Expr> {
        let Some(Subquery::Pending { plan, question }) = self.subqueries.get(&column) else { return Vec::new() };
        let mut exprs = match question {
            Question::Scalar(asked) | Question::Any(asked) => vec![asked],
            Question::Exists => Vec::new(),
        };
        plan.walk(&mut |node| exprs.extend(node.exprs()));
        exprs
    }

    /// Calls `visit` on every expression of the subqueries in `expr` that are not yet attached.
    pub(super) fn visit_subqueries(&mut self, expr: &Expr, visit: &mut dyn FnMut(&mut Expr)) {
        for column in self.stand_ins(expr) {
            if let Some(Subquery::Pending { plan, question }) = self.subqueries.get_mut(&column) {
                plan.walk_mut(&mut |node| node.exprs_mut().into_iter().for_each(&mut *visit));
                if let Some(asked) = question.expr_mut() {
                    visit(asked);
                    let asked = asked.clone();
                    self.visit_subqueries(&asked, visit);
                }
            }
        }
    }

    /// Joins the subqueries of these expressions to `plan`, and makes the expressions read the result.
    pub(super) fn attach<'e>(&mut self, mut plan: Plan, exprs: impl IntoIterator<Item = &'e mut Expr>) -> Result<Plan> {
        for expr in exprs {
            for column in self.stand_ins(expr) {
                self.attach_one(&mut plan, column, expr)?;
            }
        }
        Ok(plan)
    }

    fn attach_one(&mut self, plan: &mut Plan, stand_in: Column, expr: &mut Expr) -> Result<()> {
        let value = match self.subqueries.remove(&stand_in).expect("it is a stand-in") {
            Subquery::Attached(value) => value,
            Subquery::Pending { plan: rows, mut question } => {
                *plan = self.attach(plan.take(), question.expr_mut())?;
                let switches = self.correlation_switches(plan, &rows);
                self.guards = guards(plan, &rows, stand_in, expr);
                let value = self.answer_for_each_setting(plan, rows, question, &switches)?;
                self.guards.clear();
                value
            }
        };
        substitute(expr, &BTreeMap::from([(stand_in, self.copy_expr(&value)?)]));
        self.subqueries.insert(stand_in, Subquery::Attached(value));
        Ok(())
    }

    /// Attaches each subquery of an outer join's conditions to the `kept` side if it reads only that one. Any other goes
    /// to the `padded` side, which may thereby come to depend on the kept one.
    pub(super) fn attach_to_sides(&mut self, kept: &mut Plan, padded: &mut Plan, on: &mut [Expr]) -> Result<()> {
        for condition in on {
            for column in self.stand_ins(condition) {
                let mut read = BTreeSet::new();
                self.visit_subqueries(&column.into(), &mut |expr| read.extend(expr.columns()));
                let reads = |side: &Plan| side.columns().iter().any(|column| read.contains(column));
                let side = if reads(kept) && !reads(padded) { &mut *kept } else { &mut *padded };
                self.attach_one(side, column, condition)?;
            }
        }
        Ok(())
    }

    /// The rows that meet all conditions. Those without a subquery are tested first.
    pub(super) fn filter(&mut self, plan: Plan, mut conditions: Vec<Expr>) -> Result<Plan> {
        let later: Vec<_> = conditions.extract_if(.., |condition| self.has_subquery(condition)).collect();
        let mut plan = plan.filter(conditions);
        for mut condition in later {
            plan = match self.take_membership(&plan, &condition) {
                Some((rows, question, wanted)) => self.filter_by_membership(plan, rows, question, wanted)?,
                None => self.attach(plan, [&mut condition])?.filter(vec![condition]),
            };
        }
        Ok(plan)
    }

    /// The subquery, if the condition is just `[NOT] EXISTS` or `[NOT] IN`, and the answer that lets a row pass.
    fn take_membership(&mut self, outer: &Plan, mut condition: &Expr) -> Option<(Plan, Question, bool)> {
        let mut wanted = true;
        while let Expr::Call { function: Function::Not, args, .. } = condition {
            (condition, wanted) = (&args[0], !wanted);
        }
        let Expr::Column(column) = condition else { return None };
        let Subquery::Pending { plan: rows, .. } = self.subqueries.get(column)? else { return None };
        if !self.correlation_switches(outer, rows).is_empty() {
            return None;
        }
        let subquery = self.subqueries.get_mut(column)?;
        match std::mem::replace(subquery, Subquery::Attached(wanted.into())) {
            Subquery::Pending { plan, question: question @ (Question::Exists | Question::Any(_)) } => {
                Some((plan, question, wanted))
            }
            other => {
                *subquery = other;
                None
            }
        }
    }

    fn filter_by_membership(
        &mut self,
        plan: Plan,
        mut rows: Plan,
        mut question: Question,
        wanted: bool,
    ) -> Result<Plan> {
        let mut plan = self.attach(plan, question.expr_mut())?;
        let mut on = Vec::new();
        if let Question::Any(mut comparison) = question {
            rows = inline_projection(rows, &mut comparison);
            if !wanted {
                let unknown = self.is_ever_null(&mut plan, &rows, &comparison)?;
                plan = plan.filter(vec![not(unknown)]);
            }
            split(comparison, &mut on);
        }
        self.dependent_join(plan, if wanted { JoinKind::Semi } else { JoinKind::Anti }, rows, on)
    }

    fn answer_for_each_setting(
        &mut self,
        plan: &mut Plan,
        rows: Plan,
        question: Question,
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

    /// Joins `rows` to `plan`, keeping each row of `plan` once, and gives the answer for that row.
    fn answer(&mut self, plan: &mut Plan, rows: Plan, question: Question) -> Result<Expr> {
        match question {
            Question::Exists => self.mark(plan, rows, true.into()),
            Question::Any(mut comparison) => {
                let rows = inline_projection(rows, &mut comparison);
                let unknown = self.is_ever_null(plan, &rows, &comparison)?;
                let found = self.mark(plan, rows, comparison)?;
                Ok(Expr::any([found, Expr::all([unknown, Expr::null(Type::Bool)])]))
            }
            Question::Scalar(mut value) => {
                match inline_projection(rows, &mut value) {
                    Plan::Values { columns, rows } if columns.is_empty() && rows.len() == 1 => {}
                    Plan::Aggregate { input, keys, aggregates, .. } if keys.is_empty() => {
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

    fn mark(&mut self, plan: &mut Plan, rows: Plan, condition: Expr) -> Result<Expr> {
        let (mark, mut on) = (self.fresh.column(Type::Bool), Vec::new());
        split(condition, &mut on);
        *plan = self.dependent_join(plan.take(), JoinKind::Mark(mark), rows, on)?;
        Ok(mark.into())
    }

    /// Whether the comparison is NULL for any of the rows.
    fn is_ever_null(&mut self, plan: &mut Plan, rows: &Plan, comparison: &Expr) -> Result<Expr> {
        let (copy, mut comparison) = (self.copy_plan(rows)?, self.copy_expr(comparison)?);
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
        let any = test(Function::Greater, vec![counts[0].clone(), bigint(0)]);
        Ok(Expr::any([test(Function::Greater, counts), Expr::all([any, is_null(value)])]))
    }

    /// For each row of `plan`, the aggregates of the `rows` that the subquery has for it.
    fn summarize(&mut self, plan: &mut Plan, rows: Plan, aggregates: Vec<Aggregate>) -> Result<Vec<Expr>> {
        let mut aggregates: Vec<_> = aggregates.into_iter().map(|each| (self.fresh.column(each.ty), each)).collect();
        let (rows, keys, on) = self.keyed(plan, rows, &mut aggregates)?;
        let results = aggregates.iter().map(|(column, aggregate)| match keys.is_empty() && on.is_empty() {
            true => Expr::from(*column),
            false => or_of_no_rows(*column, aggregate),
        });
        let results = results.collect();
        let kind = if on.is_empty() { JoinKind::Inner } else { JoinKind::Left };
        *plan = plan.take().join(kind, rows.aggregate(keys, aggregates), on);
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

/// A plan that has a row exactly when this one does.
fn without_projection(mut plan: Plan) -> Plan {
    /// The constants that a count may be, whether or not `WHY NOT` drops it.
    fn always(count: &Expr, test: fn(&Value) -> bool) -> bool {
        match count {
            Expr::Literal(value, _) => test(value),
            Expr::Call { function: Function::Case, args, .. } if args.len() == 3 => {
                args[1..].iter().all(|branch| always(branch, test))
            }
            _ => false,
        }
    }
    loop {
        plan = match plan {
            Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Sort { input, .. } => *input,
            Plan::Limit { input, offset, count }
                if always(&offset, Value::is_null)
                    && always(&count, |count| matches!(count, Value::Null | Value::Int(1..))) =>
            {
                *input
            }
            other => return other,
        }
    }
}

/// Moves the computations at the top of a plan into an expression over its rows.
fn inline_projection(mut plan: Plan, expr: &mut Expr) -> Plan {
    loop {
        plan = match plan {
            Plan::Keep { input, .. } | Plan::Sort { input, .. } => *input,
            Plan::Extend { input, column, value } if size(expr) < MAX_INLINED_NODES => {
                substitute(expr, &BTreeMap::from([(column, value)]));
                *input
            }
            other => return other,
        }
    }
}
