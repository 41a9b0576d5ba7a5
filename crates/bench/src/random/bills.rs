//! Totals over bills: tariffs whose rows are grouped or ranked by their keys first, and then added up again.
//!
//! They reach the rules that fold through inner aggregates and windows, store a search's pairs, share a `WITH` query and
//! make products of quotients.

use super::Random;
use super::data::KEY_NAMES;
use super::expr::Operand;
use super::from::{Body, column_name};
use super::query::MAX_JOINED_ROWS;
use super::templates::Templates;
use crate::sql::{Expr, Form, Item, Join, Kind, Query, Relation, Select, Source};

/// The largest table that is joined to the bills again.
const MAX_TABLE_ROWS: usize = 500;

pub(super) const CHARGES: Templates = &[
    (6, "({n} * {n} / 100)"),
    (3, "({i} * {n} / 1000)"),
    (2, "({n} * {n} / 100 * {n} / 8)"),
    (2, "({n} + {i} * {n} / 0.4)"),
    (2, "({n} * (1 - {n} / 100.0))"),
    (1, "({i} * {i} / -25.0)"),
    (1, "({n} * {i} / 1048576)"),
    (1, "({n} * {n} / 12)"),
    (3, "coalesce({n} * {n}, {n})"),
    (2, "({i} * {n} * {n})"),
    (1, "CAST({i} * {n} AS numeric(14,6))"),
    (1, "round({n} * {n}, 9)"),
    (1, "({n} + (CAST({i} AS bigint) * {i} - {i}))"),
    (1, "greatest({n} / 50, {n})"),
];

/// Aggregates of plain columns that fold only by rules of their own.
const REPORTED: Templates = &[
    (4, "round(sum({n} * {n} / 12), 2)"),
    (2, "round(sum({n} + {i} * {n} / 60 - {n} / 7), 1)"),
    (2, "round(avg({n} * {i} / 3), 3)"),
    (2, "CAST(sum({n} * {n} / {N}) AS numeric(9,2))"),
    (1, "floor(sum({i} * {i} / 6.0 / {I}))"),
    (1, "round(sum(CASE WHEN {b} THEN {n} / 3 ELSE coalesce({n} / 7, {n}) END), 2)"),
    (1, "round(100 * sum({n} * {n} / 12) / nullif(sum({n} / 3), 0), 1)"),
    (1, "round(CASE WHEN sum({n} / 3) >= 1 THEN greatest(sum({n} * {n} / 7), 0) END, 2)"),
    (4, "CAST(count(DISTINCT {i}) AS numeric(9,0))"),
    (3, "CAST(sum({i} * {i} - {i} * {i} + {i}) AS numeric(30,0))"),
    (1, "CASE WHEN bool_and({n} * {n} < {n}) THEN 1.0 END"),
    (1, "max(least({n} * {n}, {n}))"),
    (1, "percentile_disc(0.3) WITHIN GROUP (ORDER BY {i} * {n})"),
    (1, "CAST(percentile_cont(0.3) WITHIN GROUP (ORDER BY {i}) AS numeric(30,2))"),
];

/// Conditions that cannot tell all values apart, and some that just can.
pub(super) const COARSE: Templates = &[
    (3, "({i} % 3 = 1)"),
    (1, "({i} % 2 < 0)"),
    (2, "({s} >= TIMESTAMP '2024-02-29')"),
    (1, "({s} > TIMESTAMP '2024-02-29')"),
    (1, "(TIMESTAMP '2024-02-29 12:00' > {s})"),
    (1, "({s} < DATE '2024-03-01')"),
    (1, "(CAST({s} AS date) = DATE '2024-01-31')"),
    (2, "(extract(hour FROM {s}) < 9)"),
    (1, "(extract(dow FROM {s}) < 4)"),
];

impl Random {
    pub(super) fn total_of_bills(&mut self) -> Query {
        let Body { mut select, scope, .. } = self.body(0, MAX_JOINED_ROWS / 10);
        if self.chance(30) {
            select.group_by = self.several(0..=1, |this| this.pick(&scope).expr.clone());
            select.group_by.retain(|key| key.kind != Kind::Number);
            let shown = [select.group_by.clone(), self.several(1..=2, |this| this.reported(&scope))].concat();
            return self.showing(select, shown);
        }
        if self.chance(25) {
            return self.total(select, &scope);
        }
        let keys = Vec::from_iter(scope.iter().filter(|key| KEY_NAMES.contains(&column_name(key))));
        let mut keys = if self.chance(40) { vec![keys[0]] } else { self.subset(&keys, 1..=2) };
        let mut shown = self.several(1..=3, |this| this.pick(&scope).expr.clone());
        if self.chance(65) {
            keys.extend(self.several(0..=2, |this| this.pick(&scope)));
            select.group_by = keys.iter().map(|key| key.expr.clone()).collect();
            shown = [select.group_by.clone(), self.several(1..=3, |this| this.aggregate(&scope))].concat();
        } else {
            let partition = keys.iter().map(|key| key.expr.clone()).collect();
            let tells_peers_apart = self.chance(50);
            let calls = self.calls_in_partitions(&scope, partition, tells_peers_apart.then_some(&shown));
            shown.extend(calls);
        }
        let bills = self.showing(select, shown);

        let (name, alias) = (self.fresh_name("w"), self.fresh_name("r"));
        let readable = self.outputs(&bills, Source::Named(name.clone()), 0);
        let over = |alias: &str| Select {
            from: vec![Relation::new(readable.source.clone(), alias.into())],
            ..Select::default()
        };
        let (mut select, mut scope) = (over(&alias), readable.operands(&alias));
        if self.chance(25) {
            let (table, alias) = (self.pick(&self.sources.clone()).clone(), self.fresh_name("r"));
            let columns = table.operands(&alias);
            select.from[0].join = Join::Left;
            select.from[0].on = Vec::from_iter(self.link(&columns[..2], &scope[..1], "="));
            if !select.from[0].on.is_empty() && table.rows < MAX_TABLE_ROWS {
                select.from.insert(0, Relation::new(table.source, alias));
                scope.extend(columns);
            } else {
                select = over(&select.from[0].alias);
            }
        }
        if self.chance(30) {
            let (inner, alias) = (self.fresh_name("r"), self.fresh_name("r"));
            let totals = self.several(1..=2, |this| this.aggregate(&readable.operands(&inner)));
            let totals = self.showing(over(&inner), totals);
            scope.extend(self.outputs(&totals, Source::Query(totals.clone()), 1).operands(&alias));
            select.from.push(Relation { join: Join::Inner, ..Relation::new(Source::Query(totals), alias) });
        }
        select.filter = self.several(0..=1, |this| this.mild_condition(&scope, 1));
        Query { with: vec![(name, bills)], ..self.total(select, &scope) }
    }

    fn reported(&mut self, scope: &[Operand]) -> Expr {
        let template = self.weighted(REPORTED);
        let arguments = self.arguments(scope, template, Kind::Number, 0);
        Expr { kind: Kind::Number, form: Form::Aggregate { template: template.into(), arguments } }
    }

    fn total(&mut self, mut select: Select, scope: &[Operand]) -> Query {
        let mut shown = Vec::from_iter(self.group(&mut select, scope, 0).into_iter().map(|output| output.expr));
        for number in shown.iter_mut().filter(|it| it.kind == Kind::Number && !select.group_by.contains(it)) {
            if self.chance(40) {
                *number = Expr::call(number.kind, *self.pick(&["round({n}, 2)", "round({n}, 25)"]), [number.clone()]);
            }
        }
        self.showing(select, shown)
    }

    fn showing(&mut self, mut select: Select, shown: Vec<Expr>) -> Query {
        select.items = shown.into_iter().map(|expr| Item { expr, alias: Some(self.fresh_name("c")) }).collect();
        Query::of(select)
    }
}
