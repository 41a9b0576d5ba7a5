//! `ORDER BY`, `LIMIT` and `OFFSET`.

use algebra::{Plan, SortKey};
use exact::{Code, Column, Error, Expr, Result, Type};
use sqlparser::ast::{self, LimitClause, OrderByKind};

use super::Binder;
use super::expr::blame;
use super::naming::{limit_position, tail_position};
use super::query::BoundQuery;
use super::scope::{Clause, Scope};
use super::select::Target;
use crate::build::expr::{bigint, canonical};
use crate::build::inherit::{inherited_order, is_listed, is_sorted, limit_branches};
use crate::limits::{MAX_COLUMNS, too_complex};

/// What takes a query's rows.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Consumer {
    /// It is given the rows once, so a `LIMIT` of rows that have no order may pick any.
    Client,
    /// It is asked many times, so a `LIMIT` must pick the same rows each time.
    Capture,
    /// A query around this one, which may compute it several times.
    #[default]
    Query,
}

/// What follows a query's body.
#[derive(Default)]
pub(super) struct OrderAndLimit<'q> {
    pub order: &'q [ast::OrderByExpr],
    offset: Option<&'q ast::Expr>,
    /// `FETCH FIRST ROW ONLY` has no expression.
    count: Option<Option<&'q ast::Expr>>,
    consumer: Consumer,
    /// Where [`Wording`](crate::Wording) finds the clause again.
    position: Option<u32>,
    limit_position: Option<u32>,
}

impl<'q> OrderAndLimit<'q> {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty() && !self.limits()
    }

    fn limits(&self) -> bool {
        self.offset.is_some() || self.count.is_some()
    }

    /// Whether it has no order of its own, and the one in which these rows come shows in the result.
    fn inherits_order(&self, rows: &Plan) -> bool {
        match self.order.is_empty() {
            true if self.limits() => is_sorted(rows) || is_listed(rows),
            true => self.consumer != Consumer::Query && is_sorted(rows),
            false => false,
        }
    }

    pub fn of(query: &'q ast::Query, consumer: Consumer) -> Result<OrderAndLimit<'q>> {
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) if keys.len() > MAX_COLUMNS => {
                return Err(too_complex("sort keys", MAX_COLUMNS));
            }
            Some(OrderByKind::Expressions(keys)) => keys.as_slice(),
            Some(OrderByKind::All(_)) => return Err(Error::unsupported("ORDER BY ALL")),
            None => &[],
        };
        let (mut count, offset) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => {
                (limit.as_ref().map(Some), offset.as_ref().map(|offset| &offset.value))
            }
            Some(LimitClause::OffsetCommaLimit { .. }) => return Err(Error::unsupported("LIMIT #,#")),
            None => (None, None),
        };
        if let Some(fetch) = &query.fetch {
            if fetch.with_ties || fetch.percent {
                return Err(Error::unsupported("FETCH with TIES or PERCENT"));
            } else if count.replace(fetch.quantity.as_ref()).is_some() {
                return Err(Error::new(Code::SYNTAX, "multiple LIMIT clauses not allowed"));
            }
        }
        Ok(OrderAndLimit {
            order,
            offset,
            count,
            consumer,
            position: tail_position(query),
            limit_position: limit_position(query),
        })
    }
}

impl Binder<'_> {
    /// Applies the tail to `VALUES`, a set operation or a query in parentheses.
    pub(super) fn order_result(&mut self, rows: BoundQuery, tail: &OrderAndLimit) -> Result<BoundQuery> {
        if tail.is_empty() && !tail.inherits_order(&rows.plan) {
            return Ok(rows);
        }
        let columns = rows.columns();
        let width = columns.len();
        let mut targets: Vec<_> =
            columns.iter().map(|(name, value)| Target::new(name.clone(), value.clone())).collect();
        let keys = self.within(Scope::of(None, columns), Clause::Plain("ORDER BY"), |binder| {
            binder.sort_targets(tail.order, &mut targets)
        })?;
        let mut plan = rows.plan;
        let names: Vec<_> = targets[..width].iter().map(|target| target.name.clone()).collect();
        let columns = self.builder.materialize(&mut plan, targets.into_iter().map(|target| target.value).collect());
        Ok(BoundQuery::named(self.finish(plan, &columns, width, &keys, tail)?, names))
    }

    /// The target that each item of `ORDER BY` names. One that is not in the select list is added after it.
    pub(super) fn sort_targets(&mut self, order: &[ast::OrderByExpr], targets: &mut Vec<Target>) -> Result<Vec<usize>> {
        let width = targets.len();
        let mut places = Vec::new();
        for item in order {
            places.push(match Target::find(&targets[..width], &item.expr, "ORDER BY")? {
                Some(place) => place,
                None => {
                    let value = self.expr(&item.expr)?;
                    targets.iter().position(|target| target.value == value).unwrap_or_else(|| {
                        targets.push(Target::new(String::new(), value));
                        targets.len() - 1
                    })
                }
            });
        }
        Ok(places)
    }

    /// Sorts by the columns at `places` and then by the others among the first `width`, limits, and keeps only those.
    pub(super) fn finish(
        &mut self,
        mut plan: Plan,
        columns: &[Column],
        width: usize,
        places: &[usize],
        tail: &OrderAndLimit,
    ) -> Result<Plan> {
        let offset = self.row_count(tail.offset, "OFFSET")?;
        let count = match tail.count {
            Some(None) => bigint(1),
            count => self.row_count(count.flatten(), "LIMIT")?,
        };
        let is_inherited = tail.inherits_order(&plan);
        if is_inherited && tail.consumer == Consumer::Client && tail.count.is_some() && tail.offset.is_none() {
            limit_branches(&mut plan, &count);
        }
        if is_inherited || !tail.order.is_empty() || (tail.limits() && tail.consumer != Consumer::Client) {
            let mut keys = if is_inherited { inherited_order(&mut plan, &mut self.builder) } else { Vec::new() };
            let written = places.iter().zip(tail.order).map(|(place, item)| {
                let descending = item.options.asc == Some(false);
                (*place, descending, item.options.nulls_first.unwrap_or(descending))
            });
            let mut used = vec![false; columns.len()];
            for (place, descending, nulls_first) in written.chain((0..width).map(|place| (place, false, false))) {
                if !std::mem::replace(&mut used[place], true) {
                    let column = match canonical(columns[place].into()) {
                        Expr::Column(column) => column,
                        other => self.builder.compute(&mut plan, other),
                    };
                    if keys.iter().all(|key| key.column != column) {
                        keys.push(SortKey { column, descending, nulls_first });
                    }
                }
            }
            if !keys.is_empty() {
                plan = Plan::Sort { input: Box::new(plan), keys };
            }
            // Ties show where a limit cuts through them, which may be one of a query further out.
            if is_inherited && tail.limits() {
                self.switches.note_inherited_order();
            }
            if !is_inherited && (tail.limits() || tail.consumer == Consumer::Query) {
                self.switches.note_ties(tail.position, width);
            }
        }
        if tail.limits() {
            let [offset, count] = match tail.count {
                Some(_) => self.switches.droppable_limit(tail.limit_position, [offset, count]),
                None => [offset, count],
            };
            plan = Plan::Limit { input: Box::new(plan), offset, count };
        }
        Ok(plan.keep(columns[..width].to_vec()))
    }

    fn row_count(&mut self, written: Option<&ast::Expr>, clause: &'static str) -> Result<Expr> {
        let Some(written) = written else { return Ok(Expr::null(Type::Int8)) };
        let operand = self.within(Scope::default(), Clause::Plain(clause), |binder| binder.operand(written))?;
        let count = self.typing.typed(operand, Type::Int8)?;
        let error = if !count.columns().is_empty() {
            Error::unsupported(format_args!("a column in {clause}"))
        } else if !count.ty().is_number() {
            let message = format!("argument of {clause} must be type bigint, not type {}", count.ty().name());
            Error::new(Code::TYPE_MISMATCH, message)
        } else {
            match self.typing.simplified(count.cast(Type::Int8)?)? {
                Expr::Literal(exact::Value::Int(..0), _) => {
                    let code = if clause == "LIMIT" { b"2201W" } else { b"2201X" };
                    Error::new(Code::new(code), format!("{clause} must not be negative"))
                }
                count => return Ok(count),
            }
        };
        Err(blame(written)(error))
    }
}
