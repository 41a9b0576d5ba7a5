//! Queries over a capture. Their conditions, limits and totals are moved into its plan, so each can spoil a quick path.

use super::Random;
use super::expr::Operand;
use super::query::MAX_JOINED_ROWS;
use crate::sql::{Capture, Expr, Form, Item, Kind, Query, Relation, Select, Source};

/// What a capture is taken to have, so that it is joined to itself only by keys, if at all.
const CAPTURE_ROWS: usize = MAX_JOINED_ROWS / 10;

impl Random {
    /// A query over `capture` alone, if any of its columns has an alias.
    pub fn query_over(&mut self, capture: &Capture) -> Option<Query> {
        self.sources = vec![self.outputs(&capture.query, Source::Named(capture.name.clone()), CAPTURE_ROWS)];
        if self.sources[0].operands("").is_empty() {
            return None;
        } else if self.bills && self.chance(50) {
            return Some(self.quote(capture));
        } else if !self.wide {
            return Some(self.query(0, true).0);
        }
        let query = match self.between(0..=9) {
            0..=2 if !capture.query.order_by.is_empty() => self.first_rows(capture),
            0..=3 => self.filtered_rows(capture),
            4..=5 => self.filtered_total(capture),
            6 => self.rows_against_others(capture),
            _ => {
                let nesting = self.between(0..=1);
                return Some(self.query(nesting, true).0);
            }
        };
        Some(if self.chance(40) { self.wrapped(query) } else { query })
    }

    fn filtered_rows(&mut self, capture: &Capture) -> Query {
        let (mut select, scope) = self.all_of(&capture.query, Source::Named(capture.name.clone()));
        select.filter = self.several(1..=1, |this| this.condition(&scope, 0));
        Query::of(select)
    }

    /// The rows with a few values of one column, which may be what the terms are distributed by.
    fn quote(&mut self, capture: &Capture) -> Query {
        let (mut select, scope) = self.all_of(&capture.query, Source::Named(capture.name.clone()));
        let Operand { expr, samples } = if self.chance(60) { &scope[0] } else { self.pick(&scope) };
        let template = *self.pick(&["({x} = {x})", "({x} IN ({x}, {x}, {x}))"]);
        let mut arguments = vec![expr.clone()];
        arguments.resize_with(template.matches('{').count(), || self.constant(expr.kind, samples));
        select.filter.push(Expr::call(Kind::Boolean, template, arguments));
        Query::of(select)
    }

    /// Its condition is narrow, so that it is often a total of no rows.
    fn filtered_total(&mut self, capture: &Capture) -> Query {
        let (mut select, scope) = self.all_of(&capture.query, Source::Named(capture.name.clone()));
        select.filter = self.several(0..=2, |this| this.condition(&scope, 0));
        select.items = self.several(1..=2, |this| {
            let total = this.aggregate(&scope);
            this.aliased(total)
        });
        Query::of(select)
    }

    /// The rows that compare in some way with a subquery over the same capture.
    fn rows_against_others(&mut self, capture: &Capture) -> Query {
        let (mut select, scope) = self.all_of(&capture.query, Source::Named(capture.name.clone()));
        let mut others = self.filtered_rows(capture);
        let place = self.between(0..=scope.len() - 1);
        others.selects[0].items = vec![others.selects[0].items[place].clone()];
        let template = *self.pick(&["({x} IN ({query}))", "({x} NOT IN ({query}))", "({x} >= ALL ({query}))"]);
        let arguments = vec![scope[place].expr.clone()];
        let form = Form::Subquery { template: template.into(), arguments, query: others.into() };
        select.filter.push(Expr { kind: Kind::Boolean, form });
        Query::of(select)
    }

    /// What relies on the order of a sorted capture: a `LIMIT`, or a window that has no order of its own.
    fn first_rows(&mut self, capture: &Capture) -> Query {
        let (mut select, scope) = self.all_of(&capture.query, Source::Named(capture.name.clone()));
        select.filter = self.several(0..=1, |this| this.mild_condition(&scope, 0));
        if self.chance(70) {
            return Query { limit: Some(self.limit()), ..Query::of(select) };
        }
        let form = Form::Aggregate { template: "row_number() OVER ()".into(), arguments: Vec::new() };
        select.items.push(self.aliased(Expr { kind: Kind::Integer, form }));
        Query::of(select)
    }

    /// As BI tools wrap every query.
    fn wrapped(&mut self, query: Query) -> Query {
        let (mut select, scope) = self.all_of(&query, Source::Query(query.clone()));
        select.filter = self.several(0..=1, |this| this.mild_condition(&scope, 0));
        Query::of(select)
    }

    /// `SELECT` of all the named outputs of `query`, which `source` stands for.
    fn all_of(&mut self, query: &Query, source: Source) -> (Select, Vec<Operand>) {
        let alias = self.fresh_name("r");
        let scope = self.outputs(query, source.clone(), CAPTURE_ROWS).operands(&alias);
        let items = scope.iter().map(|operand| self.aliased(operand.expr.clone())).collect();
        (Select { items, from: vec![Relation::new(source, alias)], ..Select::default() }, scope)
    }

    fn aliased(&mut self, expr: Expr) -> Item {
        Item { expr, alias: Some(self.fresh_name("c")) }
    }
}
