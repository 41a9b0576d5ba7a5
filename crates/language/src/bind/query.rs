//! Whole queries: `WITH`, and the kinds of body.

use algebra::Plan;
use exact::{Code, Column, Error, Result};
use sqlparser::ast::{self, SetExpr};

use super::Binder;
use super::inherit::{is_listed, is_sorted};
use super::operand::Untyped;
use super::order::{Consumer, Tail};
use super::scope::{Clause, Columns, Scope};
use crate::limits::{MAX_COLUMNS, MAX_PLAN_DEPTH, too_complex};
use crate::syntax::start;

/// A query's result. The plan has exactly the outputs' columns, in order.
pub(super) struct Rows {
    pub plan: Plan,
    pub outputs: Vec<Output>,
}

/// A query that `WITH` names.
pub(super) struct NamedQuery {
    name: String,
    rows: Rows,
    /// What it says about `MATERIALIZED`, if anything.
    materialized: Option<bool>,
    /// The columns of each copy so far.
    uses: Vec<Vec<Column>>,
}

#[derive(Clone)]
pub(super) struct Output {
    pub name: String,
    pub column: Column,
    /// The literal that it is, if that is text only until a set operator finds it another type.
    pub untyped: Option<Untyped>,
}

impl Rows {
    pub fn named(plan: Plan, names: impl IntoIterator<Item = String>) -> Rows {
        let outputs =
            names.into_iter().zip(plan.columns()).map(|(name, column)| Output { name, column, untyped: None });
        Rows { outputs: outputs.collect(), plan }
    }

    pub fn columns(&self) -> Columns {
        self.outputs.iter().map(|output| (output.name.clone(), output.column.into())).collect()
    }
}

impl Binder<'_> {
    pub(super) fn rows(&mut self, query: &ast::Query, consumer: Consumer) -> Result<Rows> {
        if !query.locks.is_empty() || query.for_clause.is_some() {
            return Err(Error::unsupported("SELECT … FOR").with_hint("Rows never change, so they need no lock."));
        }
        let in_sight = self.named_queries.len();
        if let Some(with) = &query.with {
            self.with(with)?;
        }
        let tail = Tail::of(query, consumer)?;
        let rows = match &*query.body {
            SetExpr::Select(select) => self.select(select, &tail)?,
            body => {
                let rows = self.body(body)?;
                self.order_result(rows, &tail)?
            }
        };
        for NamedQuery { materialized, uses, .. } in self.named_queries.drain(in_sight..) {
            if materialized.unwrap_or(uses.len() > 1) {
                for column in uses.iter().flatten() {
                    self.pullable.remove(column);
                }
            }
        }
        if depth(&rows.plan) > MAX_PLAN_DEPTH {
            return Err(too_complex("steps of computation on top of one another", MAX_PLAN_DEPTH));
        }
        Ok(rows)
    }

    pub(super) fn body(&mut self, body: &SetExpr) -> Result<Rows> {
        match body {
            SetExpr::Select(select) => self.select(select, &Tail::default()),
            SetExpr::Query(query) => self.rows(query, Consumer::Query),
            SetExpr::Values(values) => self.values(values),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let left = self.branch(left)?;
                let right = self.branch(right)?;
                self.set_operation(left, *op, *set_quantifier, right)
            }
            _ => Err(Error::unsupported("a statement other than SELECT or VALUES inside a query")),
        }
    }

    /// One side of a set operation.
    fn branch(&mut self, body: &SetExpr) -> Result<Rows> {
        let rows = self.body(body)?;
        // To sort by a literal would settle its type.
        if let (SetExpr::Select(select), Some(relaxing)) = (body, &mut self.relaxing)
            && rows.outputs.iter().all(|output| output.untyped.is_none())
            && !is_sorted(&rows.plan)
            && !is_listed(&rows.plan)
        {
            relaxing.branches.push((start(select.select_token.0.span), rows.outputs.len()));
        }
        Ok(rows)
    }

    fn with(&mut self, with: &ast::With) -> Result<()> {
        if with.recursive {
            return Err(Error::unsupported("WITH RECURSIVE").at(start(with.with_token.0.span)));
        }
        let first = self.named_queries.len();
        for cte in &with.cte_tables {
            let name = &cte.alias.name;
            if self.named_queries[first..].iter().any(|known| known.name == name.value) {
                let message = format!("WITH query name \"{}\" specified more than once", name.value);
                return Err(Error::new(Code::new(b"42712"), message).at(start(name.span)));
            }
            self.count_relation()?;
            let mut rows = self.rows(&cte.query, Consumer::Query)?;
            rename(rows.outputs.iter_mut().map(|output| &mut output.name), &cte.alias)?;
            let materialized = cte.materialized.map(|said| said == ast::CteAsMaterialized::Materialized);
            self.named_queries.push(NamedQuery { name: name.value.clone(), rows, materialized, uses: Vec::new() });
        }
        Ok(())
    }

    /// A copy of the `WITH` query of this name, if there is one.
    pub(super) fn named_query(&mut self, name: &str) -> Result<Option<Rows>> {
        let Some(place) = self.named_queries.iter().rposition(|known| known.name == name) else { return Ok(None) };
        let rows = &self.named_queries[place].rows;
        let (plan, names) =
            (rows.plan.clone(), rows.outputs.iter().map(|output| output.name.clone()).collect::<Vec<_>>());
        let copy = self.copy_plan(&plan)?;
        self.named_queries[place].uses.push(copy.columns());
        Ok(Some(Rows::named(copy, names)))
    }

    fn values(&mut self, values: &ast::Values) -> Result<Rows> {
        let width = values.rows[0].content.len();
        if let Some(odd) = values.rows.iter().find(|row| row.content.len() != width) {
            let error = Error::new(Code::SYNTAX, "VALUES lists must all be the same length");
            return Err(error.at(start(odd.opening_token.0.span)));
        } else if width > MAX_COLUMNS {
            return Err(too_complex("columns", MAX_COLUMNS));
        }
        let (mut columns, mut rows) = (Vec::new(), vec![Vec::with_capacity(width); values.rows.len()]);
        for at in 0..width {
            let operands = self.within(Scope::default(), Clause::Plain("VALUES"), |binder| {
                values.rows.iter().map(|row| binder.operand(&row.content[at])).collect()
            })?;
            let column = self.unify(operands, "VALUES")?;
            columns.push(self.fresh.column(column[0].ty()));
            rows.iter_mut().zip(column).for_each(|(row, value)| row.push(value));
        }
        Ok(Rows::named(Plan::Values { columns, rows }, (1..).map(|number| format!("column{number}"))))
    }
}

/// Gives the leading columns the names that an alias lists.
pub(super) fn rename<'n>(names: impl ExactSizeIterator<Item = &'n mut String>, alias: &ast::TableAlias) -> Result<()> {
    let (available, specified) = (names.len(), alias.columns.len());
    if specified > available {
        let name = &alias.name.value;
        let message = format!("table \"{name}\" has {available} columns available but {specified} columns specified");
        return Err(Error::new(Code::new(b"42P10"), message).at(start(alias.name.span)));
    }
    names.zip(&alias.columns).for_each(|(name, new)| name.clone_from(&new.name.value));
    Ok(())
}

fn depth(plan: &Plan) -> usize {
    let (mut deepest, mut pending) = (0, vec![(plan, 1)]);
    while let Some((plan, depth)) = pending.pop() {
        deepest = deepest.max(depth);
        pending.extend(plan.inputs().into_iter().map(|input| (input, depth + 1)));
    }
    deepest
}
