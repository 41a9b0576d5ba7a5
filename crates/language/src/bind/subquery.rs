//! Subqueries in expressions. Each is bound here, and joined to the plan later: see [`crate::build::subqueries`].

use std::ops::ControlFlow;

use algebra::Plan;
use exact::{Code, Column, Error, Expr, Function, Result, Type};
use sqlparser::ast;

use super::Binder;
use super::aggregate::with_failure;
use super::naming::query_position;
use super::order::Consumer;
use super::query::{BoundQuery, Output};
use super::scope::{Clause, GROUP_KEYS, GROUPING_ARGUMENT};
use super::typing::Operand;
use crate::build::decorrelate::SubqueryKind;
use crate::build::subqueries::Spelling;

impl Binder<'_> {
    pub(super) fn scalar(&mut self, query: &ast::Query) -> Result<Expr> {
        let operators = self.switches.operator_count();
        let rows = self.subquery(query)?;
        let output = single_column(&rows)?;
        let column = output.column;
        self.scalars.extend(query_position(query).map(|position| (position, output.clone())));
        let stand_in = self.stand_in(column.ty, rows.plan, SubqueryKind::Scalar(column.into()));
        Ok(self.spelled(stand_in, "", None, query, operators))
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let operators = self.switches.operator_count();
        let failing_aggregates = self.failing_aggregates;
        let rows = self.subquery_with_all_groups(query)?;
        // We drop its select list, but PostgreSQL keeps one that has an aggregate. So a failure there moves to its value.
        let mut values = Vec::new();
        if self.failing_aggregates > failing_aggregates {
            rows.plan.walk(&mut |node| values.extend(node.exprs()));
        }
        let failure = values.into_iter().find_map(|value| self.failing_constant_in(value));
        let stand_in = self.stand_in(Type::Bool, rows.plan, SubqueryKind::Exists);
        Ok(with_failure(failure, self.spelled(stand_in, "EXISTS", None, query, operators)))
    }

    /// The `quantifier` that was written only tells group keys apart.
    pub(super) fn any_row(
        &mut self,
        value: &ast::Expr,
        comparison: Function,
        query: &ast::Query,
        quantifier: &str,
    ) -> Result<Expr> {
        let operators = self.switches.operator_count();
        // PostgreSQL binds the subquery first.
        let early = self.is_rehearsal.then(|| self.subquery(query)).transpose()?;
        let row = self.row(value)?;
        let rows = early.map_or_else(|| self.subquery_with_all_groups(query), Ok)?;
        if rows.outputs.len() != row.len() {
            let how = if rows.outputs.len() > row.len() { "many" } else { "few" };
            return Err(Error::new(Code::SYNTAX, format!("subquery has too {how} columns")));
        }
        let columns = rows
            .outputs
            .iter()
            .map(|output| (Operand::Typed(output.column.into()), self.declarations.text_type(&output.column.into())))
            .collect();
        let question =
            SubqueryKind::Any(self.compare_rows(self.with_text_types(row, value), comparison.clone(), columns)?);
        let stand_in = self.stand_in(Type::Bool, rows.plan, question);
        Ok(self.spelled(stand_in, &format!("{comparison:?} {quantifier}"), Some(value), query, operators))
    }

    pub(super) fn subquery(&mut self, query: &ast::Query) -> Result<BoundQuery> {
        match self.scopes.current().clause {
            Clause::Question => Err(Error::unsupported("a subquery in this condition")),
            Clause::Plain(place) => Err(Error::unsupported(format_args!("a subquery in {place}"))),
            _ => {
                self.count_relation()?;
                self.subquery_depth += 1;
                let rows = self.without_marks(|binder| binder.rows(query, Consumer::Query));
                self.subquery_depth -= 1;
                rows
            }
        }
    }

    /// A subquery that is only asked for a match. PostgreSQL still computes every aggregate of its own, for every group.
    fn subquery_with_all_groups(&mut self, query: &ast::Query) -> Result<BoundQuery> {
        let rows = self.subquery(query)?;
        if let (ast::SetExpr::Select(_), Some(first)) = (&*query.body, self.last_aggregates.first())
            && rows.plan.check().is_ok()
        {
            self.builder.note_whole(&rows.plan, *first, self.last_aggregates.clone());
        }
        Ok(rows)
    }

    pub(super) fn stand_in(&mut self, ty: Type, plan: Plan, question: SubqueryKind) -> Column {
        let column = self.builder.column(ty);
        self.subqueries.add(&self.builder, column, plan, question);
        column
    }

    /// Notes a subquery's text, by which a group key is recognised. One that has added to the count of `operators` is
    /// like no other, since `WHY NOT` could relax it alone.
    pub(super) fn spelled(
        &mut self,
        stand_in: Column,
        test: &str,
        subject: Option<&ast::Expr>,
        query: &ast::Query,
        operators: usize,
    ) -> Expr {
        let level = self.scopes.current();
        if level.has_group_by
            && matches!(level.clause, Clause::Result | GROUP_KEYS | GROUPING_ARGUMENT)
            && self.switches.operator_count() == operators
        {
            let rows = ast::Expr::Subquery(Box::new(query.clone()));
            let mut parts = ast::Expr::Tuple(subject.cloned().into_iter().chain([rows]).collect());
            let text = format!("{test} {parts}");
            unqualify(&mut parts);
            self.subqueries.spell(stand_in, Spelling { text, unqualified: format!("{test} {parts}") });
        }
        stand_in.into()
    }
}

pub(super) fn single_column(rows: &BoundQuery) -> Result<&Output> {
    match &rows.outputs[..] {
        [output] => Ok(output),
        _ => Err(Error::new(Code::SYNTAX, "subquery must return only one column")),
    }
}

fn unqualify(expr: &mut ast::Expr) {
    _ = ast::visit_expressions_mut(expr, |part| {
        if let ast::Expr::CompoundIdentifier(path) = part
            && let Some(name) = path.pop()
        {
            *part = ast::Expr::Identifier(name);
        }
        ControlFlow::<()>::Continue(())
    });
}
