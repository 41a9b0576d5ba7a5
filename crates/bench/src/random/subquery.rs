//! Subqueries in expressions.

use super::Random;
use super::expr::Operand;
use super::from::Body;
use super::query::{DIRECTIONS, MAX_JOINED_ROWS};
use crate::sql::{Expr, Form, Item, Kind, Order, Query};

/// A correlated subquery may be run once for each row outside it.
const MAX_CORRELATED_ROWS: usize = 2_000_000;
/// For more outer rows than this, only a subquery's own `WHERE` reads them.
const MAX_RERUNS: usize = 500;
const QUANTIFIED: &[&str] = &["({x} < ANY ({query}))", "({x} >= ALL ({query}))", "({x} <> ANY ({query}))"];

impl Random {
    /// `EXISTS`, `IN` or a comparison with a scalar subquery. It may be correlated if the outer rows are given.
    pub(super) fn subquery_condition(&mut self, scope: &[Operand], outer_rows: Option<usize>, nesting: usize) -> Expr {
        let (outer, rows) = outer_rows.map_or((&[][..], 1), |rows| (scope, rows));
        let shape = self.between(0..=2);
        let condition = if shape == 0 {
            let scalar = self.scalar_subquery(outer, rows, nesting);
            let subject = self.expr(scope, scalar.kind, 1);
            Expr::call(Kind::Boolean, *self.pick(&["({x} < {x})", "({x} >= {x})", "({x} = {x})"]), [subject, scalar])
        } else {
            let exists = shape == 1;
            let Body { mut select, scope: inner, .. } =
                self.correlated(outer, rows, nesting, if exists { 92 } else { 25 });
            let (template, arguments, expr) = match self.link(scope, &inner, "=").filter(|_| !exists) {
                Some(link) => {
                    let mut sides = link.arguments().to_vec();
                    let is_inner = |side: &Expr| side.parts().iter().any(|part| inner.iter().any(|o| o.expr == **part));
                    sides.sort_by_key(is_inner);
                    let member = sides.remove(1);
                    let usual = self.weighted(&[(2, "({x} IN ({query}))"), (1, "({x} NOT IN ({query}))")]);
                    (if self.rarely(30) { *self.pick(QUANTIFIED) } else { usual }, sides, member)
                }
                None => (
                    *self.pick(&["EXISTS ({query})", "(NOT EXISTS ({query}))"]),
                    vec![],
                    Expr::literal(Kind::Integer, "1"),
                ),
            };
            if !arguments.is_empty() && self.chance(20) {
                select.group_by = vec![expr.clone()];
                let aggregate = self.aggregate(&inner).into();
                select.having = vec![self.condition(&[aggregate], 0)];
            }
            select.items = vec![Item { expr, alias: None }];
            Expr {
                kind: Kind::Boolean,
                form: Form::Subquery { template: template.into(), arguments, query: Query::of(select).into() },
            }
        };
        if self.chance(30) {
            Expr::call(Kind::Boolean, "({b} OR {b})", [condition, self.condition(scope, 0)])
        } else {
            condition
        }
    }

    pub(super) fn scalar_subquery(&mut self, outer: &[Operand], outer_rows: usize, nesting: usize) -> Expr {
        let Body { select, scope, .. } = self.correlated(outer, outer_rows, nesting, 60);
        let mut query = Query::of(select);
        let expr = if self.chance(85) {
            self.aggregate(&scope)
        } else {
            // Without the limit it fails wherever it finds two rows, as it should.
            if self.chance(70) {
                query.order_by = vec![Order { column: 0, direction: self.weighted(DIRECTIONS) }];
                query.limit = Some(Expr::literal(Kind::Integer, "1"));
            }
            self.reading(&scope, 20).expr
        };
        let kind = expr.kind;
        query.selects[0].items = vec![Item { expr, alias: None }];
        Expr { kind, form: Form::Subquery { template: "({query})".into(), arguments: Vec::new(), query: query.into() } }
    }

    /// The body of a subquery, which with the given chance reads `outer` in its `WHERE`.
    pub(super) fn correlated(&mut self, outer: &[Operand], outer_rows: usize, nesting: usize, percent: u32) -> Body {
        let max_rows = (MAX_CORRELATED_ROWS / outer_rows.max(1)).min(MAX_JOINED_ROWS);
        // Joins and windows, at any depth, read the outer rows too. Each outer row then costs a whole run.
        let reach = if self.wide && outer_rows <= MAX_RERUNS { outer.to_vec() } else { Vec::new() };
        let around = std::mem::replace(&mut self.outer, reach);
        let mut body = self.body(nesting, max_rows);
        self.outer = around;
        if !outer.is_empty() && body.rows <= max_rows && self.chance(percent) {
            let operator = self.weighted(&[(8, "="), (1, "<"), (1, "<>")]);
            body.select.filter.extend(self.link(outer, &body.scope, operator));
            if self.chance(20) {
                let condition = self.mild_condition(&[outer, &body.scope].concat(), 1);
                body.select.filter.push(condition);
            }
        }
        body
    }
}
