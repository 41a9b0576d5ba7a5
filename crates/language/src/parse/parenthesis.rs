//! The clauses around a query in parentheses are that query's own.
//!
//! `(SELECT day FROM prices LIMIT 2) ORDER BY day` sorts first and then limits, just as it would without them.

use std::ops::ControlFlow;

use exact::{Code, Error, Result};
use sqlparser::ast::{LimitClause, Query, SetExpr, VisitMut, VisitorMut};

/// Takes away the parentheses around each query that has clauses outside them.
pub(super) fn merge_clauses(syntax: &mut impl VisitMut) -> Result<()> {
    struct Merger;
    impl VisitorMut for Merger {
        type Break = Error;

        fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
            merge(query).map_or_else(ControlFlow::Break, ControlFlow::Continue)
        }
    }
    syntax.visit(&mut Merger).break_value().map_or(Ok(()), Err)
}

fn merge(outer: &mut Query) -> Result<()> {
    while (outer.order_by.is_some() || outer.limit_clause.is_some() || outer.fetch.is_some())
        && let SetExpr::Query(inner) = &mut *outer.body
    {
        one_of(&mut outer.with, inner.with.take(), "WITH")?;
        one_of(&mut outer.order_by, inner.order_by.take(), "ORDER BY")?;
        one_of(&mut outer.fetch, inner.fetch.take(), "LIMIT")?;
        match (&mut outer.limit_clause, inner.limit_clause.take()) {
            (
                Some(LimitClause::LimitOffset { limit, offset, .. }),
                Some(LimitClause::LimitOffset { limit: inner_limit, offset: inner_offset, .. }),
            ) => {
                one_of(offset, inner_offset, "OFFSET")?;
                one_of(limit, inner_limit, "LIMIT")?;
            }
            (clause, inner_clause) => one_of(clause, inner_clause, "LIMIT")?,
        }
        outer.locks.append(&mut inner.locks);
        one_of(&mut outer.for_clause, inner.for_clause.take(), "FOR")?;
        *outer.body = std::mem::replace(&mut *inner.body, SetExpr::Table(Box::new(nothing())));
    }
    Ok(())
}

/// Fills the place of a body that has been moved out.
fn nothing() -> sqlparser::ast::Table {
    sqlparser::ast::Table { table_name: None, schema_name: None }
}

fn one_of<T>(outer: &mut Option<T>, inner: Option<T>, clause: &str) -> Result<()> {
    match inner.and_then(|inner| outer.replace(inner)) {
        None => Ok(()),
        Some(_) => Err(Error::new(Code::SYNTAX, format!("multiple {clause} clauses not allowed"))),
    }
}
