//! Makes a failing case smaller, one simplification at a time, while it goes on failing in the same way.
//!
//! A simplification need not leave valid SQL: one that PostgreSQL rejects no longer fails in the same way, and is
//! undone. All of a case's simplifications are numbered by one walk over it, coarse ones first.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::case::{Case, Request};
use crate::sql::{Action, Expr, Form, Join, Query, Select, Source, Statement};

const MAX_SHRINKING: Duration = Duration::from_secs(40);
/// A table's rows are dropped in halves, then quarters, and so on down to this fraction.
const MAX_ROW_PIECES: usize = 8;

pub fn shrink(mut case: Case, mut still_fails: impl FnMut(&Case) -> Result<bool>) -> Result<Case> {
    let deadline = Instant::now() + MAX_SHRINKING;
    let (mut number, mut progressed) = (0, false);
    // An outer query may rely on the capture's order, and its answer would be open without.
    let needs_order = !case.capture.query.order_by.is_empty();
    let is_determined = |case: &Case| {
        let has_outer = case.requests.iter().any(|request| matches!(request, Request::Scenario { outer: Some(_), .. }));
        !(needs_order && has_outer && case.capture.query.order_by.is_empty())
    };
    while Instant::now() < deadline {
        let mut smaller = case.clone();
        if Walk(number).case(&mut smaller).is_ok() {
            if !std::mem::take(&mut progressed) {
                break;
            }
            number = 0;
        } else if is_well_declared(&smaller) && is_determined(&smaller) && still_fails(&smaller)? {
            (case, progressed) = (smaller, true);
        } else {
            number += 1;
        }
    }
    Ok(case)
}

/// What PostgreSQL cannot check for us: that classes name what exists, and statements what the query reads.
fn is_well_declared(case: &Case) -> bool {
    let read = |table: &str| case.capture.query.reads(table);
    let classes_hold = case.capture.classes.iter().all(|class| {
        let mut columns = class.by.clone().unwrap_or_default();
        if let Action::Update(set) = &class.action {
            columns.extend(set.iter().map(|(name, _)| name.clone()));
        }
        let table = case.tables.iter().find(|table| table.name == class.table);
        read(&class.table)
            && table.is_some_and(|t| columns.iter().all(|name| t.columns.iter().any(|c| c.name == *name)))
    });
    let keys_exist = case.tables.iter().all(|t| t.key.iter().all(|key| t.columns.iter().any(|c| c.name == *key)));
    classes_hold
        && keys_exist
        && case.requests.iter().flat_map(Request::statements).filter_map(Statement::table).all(read)
}

/// The number of simplifications to pass over before making one.
struct Walk(usize);

/// Ends the walk.
struct Simplified;

type Step = Result<(), Simplified>;

impl Walk {
    fn offer(&mut self, applies: bool, simplify: impl FnOnce()) -> Step {
        if applies && self.0 == 0 {
            simplify();
            return Err(Simplified);
        }
        self.0 -= usize::from(applies);
        Ok(())
    }

    fn drop_one<T>(&mut self, list: &mut Vec<T>, min_len: usize) -> Step {
        (0..list.len()).rev().try_for_each(|place| self.offer(list.len() > min_len, || drop(list.remove(place))))
    }

    fn clear<T>(&mut self, option: &mut Option<T>) -> Step {
        self.offer(option.is_some(), || *option = None)
    }

    fn case(&mut self, case: &mut Case) -> Step {
        for request in &mut case.requests {
            if let Request::Scenario { statements, outer } = request {
                self.drop_one(statements, 0)?;
                self.clear(outer)?;
            }
        }
        self.drop_one(&mut case.alterations, 0)?;
        self.drop_one(&mut case.changes, 0)?;
        case.changes.iter_mut().try_for_each(|statements| self.drop_one(statements, 1))?;
        self.offer(!case.renames.is_empty(), || case.renames.clear())?;
        self.offer(case.has_views, || case.has_views = false)?;
        self.offer(case.binds_parameters, || case.binds_parameters = false)?;
        self.offer(case.why_not, || case.why_not = false)?;
        self.drop_one(&mut case.settings, 0)?;
        self.drop_one(&mut case.capture.classes, 0)?;
        self.query(&mut case.capture.query)?;
        self.drop_one(&mut case.tables, 1)?;
        for rows in case.tables.iter_mut().map(|table| &mut table.rows) {
            let count = rows.len();
            for pieces in (0..=MAX_ROW_PIECES.ilog2()).map(|power| 1 << power).filter(|pieces| pieces / 2 < count) {
                for piece in 0..pieces {
                    let range = count * piece / pieces..count * (piece + 1) / pieces;
                    self.offer(!range.is_empty(), || drop(rows.drain(range)))?;
                }
            }
        }
        self.drop_one(&mut case.capture.parameters, 0)?;
        case.capture.parameters.iter_mut().try_for_each(|parameter| self.clear(&mut parameter.domain))?;
        for class in &mut case.capture.classes {
            self.clear(&mut class.scope)?;
            self.clear(&mut class.by)?;
            if let Action::Update(columns) = &mut class.action {
                self.drop_one(columns, 1)?;
                columns.iter_mut().try_for_each(|(_, domain)| self.clear(domain))?;
            }
        }
        for request in &mut case.requests {
            if let Request::Scenario { statements, outer } = request {
                statements.iter_mut().try_for_each(|statement| self.statement(statement))?;
                outer.iter_mut().try_for_each(|query| self.query(query))?;
            }
        }
        for table in &mut case.tables {
            self.clear(&mut table.key)?;
            self.offer(table.loads > 1, || table.loads = 1)?;
            for place in (0..table.columns.len()).rev() {
                self.offer(table.columns.len() > 1, || {
                    table.columns.remove(place);
                    table.rows.iter_mut().for_each(|row| drop(row.remove(place)));
                })?;
            }
        }
        Ok(())
    }

    fn statement(&mut self, statement: &mut Statement) -> Step {
        if let Some(filter) = statement.filter_mut() {
            self.drop_one(filter, 0)?;
            filter.iter_mut().try_for_each(|condition| self.expr(condition))?;
        }
        match statement {
            Statement::Update { set, .. } => {
                self.drop_one(set, 1)?;
                set.iter_mut().try_for_each(|(_, value)| self.expr(value))
            }
            Statement::Insert { rows, .. } => self.drop_one(rows, 1),
            _ => Ok(()),
        }
    }

    fn query(&mut self, query: &mut Query) -> Step {
        self.drop_one(&mut query.selects, 1)?;
        self.clear(&mut query.set_operator)?;
        self.drop_one(&mut query.with, 0)?;
        // `DISTINCT ON` needs its order and its columns.
        let is_free = query.selects[0].distinct_on.is_empty();
        self.offer(!is_free, || query.selects[0].distinct_on.clear())?;
        self.offer(is_free && !query.order_by.is_empty(), || {
            (query.order_by, query.limit, query.offset) = (Vec::new(), None, 0)
        })?;
        for column in (0..query.width()).rev() {
            self.offer(is_free && query.width() > 1, || {
                query.selects.iter_mut().for_each(|select| drop(select.items.remove(column)));
                query.order_by.retain(|order| order.column != column);
                query.order_by.iter_mut().for_each(|order| order.column -= usize::from(order.column > column));
                // A limit without an order would leave the answer open.
                if query.order_by.is_empty() {
                    (query.limit, query.offset) = (None, 0);
                }
            })?;
        }
        query.selects.iter_mut().try_for_each(|select| self.select(select))?;
        query.with.iter_mut().try_for_each(|(_, query)| self.query(query))
    }

    fn select(&mut self, select: &mut Select) -> Step {
        self.drop_one(&mut select.filter, 0)?;
        self.drop_one(&mut select.having, 0)?;
        self.clear(&mut select.grouping_sets)?;
        self.drop_one(&mut select.group_by, 0)?;
        self.drop_one(&mut select.from, 1)?;
        self.offer(select.distinct, || select.distinct = false)?;
        for relation in &mut select.from {
            self.drop_one(&mut relation.on, 0)?;
            self.offer(!matches!(relation.join, Join::Comma | Join::Inner), || relation.join = Join::Inner)?;
            if let Source::Query(query) = &mut relation.source {
                self.query(query)?;
            }
        }
        select.exprs_mut().try_for_each(|expr| self.expr(expr))
    }

    fn expr(&mut self, expr: &mut Expr) -> Step {
        for part in expr.parts().into_iter().skip(1).cloned().collect::<Vec<_>>() {
            // An untyped literal would take its type from where it lands, so only what has its own moves up.
            self.offer(part.kind == expr.kind && !matches!(part.form, Form::Literal(_)), || *expr = part)?;
        }
        if let Form::Subquery { query, .. } = &mut expr.form {
            self.query(query)?;
        }
        expr.arguments_mut().iter_mut().try_for_each(|argument| self.expr(argument))
    }
}
