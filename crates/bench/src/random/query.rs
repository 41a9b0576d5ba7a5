//! Queries. A rough bound on rows travels with each relation, and keeps joins and subqueries small enough to rerun.

use super::Random;
use super::expr::Operand;
use super::from::{Body, Readable};
use crate::sql::{Expr, Form, Item, Kind, Order, Query, Relation, Select, Source, Type};

pub(super) const MAX_JOINED_ROWS: usize = 150_000;
const SET_OPERATORS: &[&str] = &["UNION", "UNION", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"];
const GROUPING_SETS: &[&str] =
    &["ROLLUP ({keys})", "CUBE ({keys})", "GROUPING SETS ({keys})", "GROUPING SETS (({keys}), ())"];
pub(super) const DIRECTIONS: &[(u32, &str)] = &[(5, ""), (4, " DESC"), (1, " NULLS FIRST"), (1, " DESC NULLS LAST")];

impl Random {
    /// The query's outputs that have an alias. In a wide case each has the samples of a column that it reads.
    pub(super) fn outputs(&self, query: &Query, source: Source, rows: usize) -> Readable {
        let samples = |expr: &Expr| {
            let read = self.seen.iter().find(|seen| seen.expr.kind == expr.kind && expr.parts().contains(&&seen.expr));
            read.filter(|_| self.wide).map(|read| read.samples.clone()).unwrap_or_default()
        };
        let column = |item: &Item| Some((item.alias.clone()?, item.expr.kind, samples(&item.expr)));
        Readable { source, columns: query.selects[0].items.iter().filter_map(column).collect(), rows }
    }

    pub(super) fn outermost_query(&mut self) -> Query {
        let mut with = Vec::new();
        for _ in 0..self.weighted(&[(85, 0), (12, 1), (3, 2)]) + usize::from(self.widely(15)) {
            let (name, (query, rows)) = (self.fresh_name("w"), self.query(0, false));
            let readable = self.outputs(&query, Source::Named(name.clone()), rows);
            self.sources.extend([readable.clone(), readable]);
            with.push((name, query));
        }
        if self.recursive {
            let name = self.fresh_name("w");
            let (query, rows) = self.recursion(&name);
            let readable = self.outputs(&query, Source::Named(name.clone()), rows);
            self.sources.splice(..0, vec![readable; 3]);
            with.push((name, query));
        }
        let nesting = if self.as_a_tariff() { 0 } else { self.weighted(&[(3, 0), (6, 1), (1, 2)]) };
        let mut query = self.query(nesting, true).0;
        query.with.splice(..0, with);
        for item in &mut query.selects[0].items {
            // A parameter has no spelling in PostgreSQL, and so no name there to compare with.
            let nameable = !item.expr.has(|form| matches!(form, Form::Parameter(_) | Form::Subquery { .. }));
            if nameable && self.chance(15) {
                item.alias = None;
            }
        }
        query
    }

    /// A query with up to `nesting` levels of queries inside it, and a bound on its rows.
    pub(super) fn query(&mut self, nesting: usize, outermost: bool) -> (Query, usize) {
        if nesting > 0 && self.chance(8) {
            return self.first_of_sorted(nesting - 1);
        }
        let (select, mut rows) = self.select(nesting, if outermost { 75 } else { 50 }, None);
        let kinds: Vec<_> = select.items.iter().map(|item| item.expr.kind).collect();
        let mut query = Query::of(select);
        query.set_operator = self.rarely(50).then(|| *self.pick(SET_OPERATORS));
        while self.chance(9) || self.rarely(8) {
            let (select, more_rows) = self.select(nesting.saturating_sub(1), 30, Some(&kinds));
            query.selects.push(select);
            rows += more_rows;
        }
        if self.chance(if outermost { 35 } else { 10 }) {
            let columns = self.subset(&Vec::from_iter(0..kinds.len()), 1..=2);
            query.order_by =
                columns.into_iter().map(|column| Order { column, direction: self.weighted(DIRECTIONS) }).collect();
            if let [select] = &mut query.selects[..]
                && !select.distinct
                && self.chance(25)
            {
                select.distinct_on = vec![query.order_by[0].column];
            }
            // Over a sorted capture or view, `DISTINCT ON` would break ties by that order.
            if !outermost || self.wide && !query.selects[0].distinct_on.is_empty() {
                query.break_ties();
            }
            if !outermost || self.chance(45) {
                query.limit = Some(self.limit());
                query.offset = self.weighted(&[(8, 0), (1, 1), (1, 3)]);
            }
        }
        (query, rows)
    }

    /// A `LIMIT` without `ORDER BY`, over a subquery or a `WITH` query that has one.
    fn first_of_sorted(&mut self, nesting: usize) -> (Query, usize) {
        let (mut sorted, rows) = self.query(nesting, false);
        if sorted.order_by.is_empty() && sorted.limit.is_none() {
            let column = self.between(0..=sorted.width() - 1);
            sorted.order_by = vec![Order { column, direction: self.weighted(DIRECTIONS) }];
            sorted.break_ties();
        }
        let (name, alias) = (self.fresh_name("w"), self.fresh_name("r"));
        let scope = self.outputs(&sorted, Source::Named(name.clone()), rows).operands(&alias);
        let (source, with) = if self.chance(50) {
            (Source::Named(name.clone()), vec![(name, sorted)])
        } else {
            (Source::Query(sorted), vec![])
        };
        let select = Select {
            items: self
                .several(1..=2, |this| Item { expr: this.reading(&scope, 20).expr, alias: Some(this.fresh_name("c")) }),
            from: vec![Relation::new(source, alias)],
            filter: self.several(0..=1, |this| this.mild_condition(&scope, 1)),
            ..Select::default()
        };
        (Query { with, limit: Some(self.limit()), ..Query::of(select) }, rows)
    }

    pub(super) fn limit(&mut self) -> Expr {
        let counts = ["0", "1", "2", "3", "5", "10", "100"].map(String::from);
        // No other parameter is a smallint, so none that may be negative is taken for this one.
        let parameter = if self.chance(40) { self.parameter(Type::Smallint, counts.to_vec()) } else { None };
        parameter.unwrap_or_else(|| Expr::literal(Kind::Integer, self.pick(&counts[1..])))
    }

    fn select(&mut self, nesting: usize, grouped_percent: u32, kinds: Option<&[Kind]>) -> (Select, usize) {
        let Body { mut select, mut scope, mut rows } = self.body(nesting, MAX_JOINED_ROWS);
        if nesting > 0 && self.rarely(30) {
            let subquery = match self.chance(50) {
                true => self.scalar_subquery(&scope, rows, nesting - 1),
                false => self.subquery_condition(&scope, Some(rows), nesting - 1),
            };
            scope.extend(std::iter::repeat_n(subquery.into(), 3));
        }
        let grouped = self.as_a_tariff() || self.chance(grouped_percent);
        if grouped {
            scope = self.group(&mut select, &scope, nesting);
            rows = if select.group_by.is_empty() { 1 } else { rows };
        }
        let mut exprs = match kinds {
            Some(kinds) => kinds.iter().map(|&kind| self.typed_output(&scope, kind)).collect(),
            None if grouped => {
                let mut shown: Vec<_> = scope.iter().filter(|_| self.chance(92)).map(|o| o.expr.clone()).collect();
                if shown.is_empty() || self.chance(25) {
                    shown.push(self.reading(&scope, 100).expr);
                }
                shown
            }
            None => self.several(2..=4, |this| this.reading(&scope, 35).expr),
        };
        if kinds.is_none() && nesting > 0 && self.chance(12) {
            exprs.push(self.scalar_subquery(if grouped { &[] } else { &scope }, rows, nesting - 1));
        }
        let has_subquery = |expr: &Expr| expr.subqueries().next().is_some();
        if kinds.is_none() && !exprs.iter().chain(scope.iter().map(|operand| &operand.expr)).any(has_subquery) {
            if self.chance(20) || !self.tariff && self.widely(15) {
                exprs.extend(self.window_calls(&scope, &exprs));
            } else if self.chance(4) {
                let arguments = vec![self.expr(&scope, Kind::Integer, 0)];
                let form = Form::Aggregate { template: "generate_series(1, {i} % 4)".into(), arguments };
                exprs.push(Expr { kind: Kind::Integer, form });
                rows *= 2;
            }
        }
        select.distinct = self.chance(if grouped { 3 } else { 25 });
        select.items = exprs.into_iter().map(|expr| Item { expr, alias: Some(self.fresh_name("c")) }).collect();
        (select, rows)
    }

    fn typed_output(&mut self, scope: &[Operand], kind: Kind) -> Expr {
        let depth = self.between(0..=1);
        self.expr(scope, kind, depth)
    }

    /// Adds `GROUP BY` and `HAVING`, and returns the keys and aggregates.
    pub(super) fn group(&mut self, select: &mut Select, scope: &[Operand], nesting: usize) -> Vec<Operand> {
        let key_count = self.weighted(&[(5, 0), (10, 1), (5, 2), (1, 3)]);
        let mut outputs = self.several(key_count..=key_count, |this| this.reading(scope, 25));
        // Equal quotients may show other places, and it is open which of them a group keeps.
        outputs.retain(|key| !self.bills || key.expr.kind != Kind::Number);
        select.group_by = outputs.iter().map(|key| key.expr.clone()).collect();
        if !outputs.is_empty()
            && select.group_by.iter().all(|key| key.arguments().is_empty() && key.subqueries().next().is_none())
            && self.chance(20)
        {
            select.grouping_sets = Some(*self.pick(GROUPING_SETS));
            let form = Form::Aggregate {
                template: "grouping({x})".into(),
                arguments: vec![self.pick(&select.group_by).clone()],
            };
            outputs.extend(self.chance(50).then(|| Expr { kind: Kind::Integer, form }.into()));
        }
        outputs.extend(self.several(1..=3, |this| this.aggregate(scope).into()));
        for _ in 0..self.weighted(&[(15, 0), (4, 1), (1, 2)]) {
            let mut readable = outputs.clone();
            readable.push(self.aggregate(scope).into());
            let nested = nesting > 0 && self.chance(20);
            let condition =
                if nested { self.subquery_condition(&readable, None, 0) } else { self.mild_condition(&readable, 1) };
            select.having.push(condition);
        }
        outputs
    }
}
