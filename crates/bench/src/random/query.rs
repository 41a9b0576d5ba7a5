//! Queries. A rough bound on rows travels with each relation, and keeps joins and subqueries small enough to rerun.

use super::Random;
use super::data::KEY_NAMES;
use super::expr::Operand;
use crate::sql::{Capture, Expr, Form, Item, Join, Kind, Order, Query, Relation, Select, Source, Table, Type};

const MAX_JOINED_ROWS: usize = 150_000;
/// A correlated subquery may be run once for each row outside it.
const MAX_CORRELATED_ROWS: usize = 2_000_000;
const SET_OPERATORS: &[&str] = &["UNION", "UNION", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"];
const QUANTIFIED: &[&str] = &["({x} < ANY ({query}))", "({x} >= ALL ({query}))", "({x} <> ANY ({query}))"];
const GROUPING_SETS: &[&str] =
    &["ROLLUP ({keys})", "CUBE ({keys})", "GROUPING SETS ({keys})", "GROUPING SETS (({keys}), ())"];
pub(super) const DIRECTIONS: &[(u32, &str)] = &[(5, ""), (4, " DESC"), (1, " NULLS FIRST"), (1, " DESC NULLS LAST")];

/// Something that `FROM` can name.
#[derive(Clone)]
pub(super) struct Readable {
    source: Source,
    /// Each column's name, kind and samples.
    columns: Vec<(String, Kind, Vec<String>)>,
    rows: usize,
}

impl Readable {
    pub(super) fn table(table: &Table) -> Readable {
        let columns = table.columns.iter().map(|c| (c.name.clone(), c.ty.kind(), c.samples.clone())).collect();
        Readable { source: Source::Named(table.name.clone()), columns, rows: table.rows.len() }
    }

    fn of(query: &Query, source: Source, rows: usize) -> Readable {
        let column = |item: &Item| Some((item.alias.clone()?, item.expr.kind, Vec::new()));
        Readable { source, columns: query.selects[0].items.iter().filter_map(column).collect(), rows }
    }

    /// Its columns, as a query that gives it this alias names them.
    fn operands(&self, alias: &str) -> Vec<Operand> {
        let operand = |(name, kind, samples): &(String, Kind, Vec<String>)| Operand {
            expr: Expr::column(*kind, alias, name),
            samples: samples.clone(),
        };
        self.columns.iter().map(operand).collect()
    }
}

/// A `SELECT` whose `FROM` and `WHERE` are written.
struct Body {
    select: Select,
    scope: Vec<Operand>,
    rows: usize,
}

impl Random {
    /// A query over `capture` alone, if any of its columns has an alias.
    pub fn query_over(&mut self, capture: &Capture) -> Option<Query> {
        let readable = Readable::of(&capture.query, Source::Named(capture.name.clone()), MAX_JOINED_ROWS / 10);
        self.sources = vec![readable];
        (!self.sources[0].columns.is_empty()).then(|| self.query(0, true).0)
    }

    pub(super) fn outermost_query(&mut self) -> Query {
        let mut with = Vec::new();
        for _ in 0..self.weighted(&[(85, 0), (12, 1), (3, 2)]) {
            let (name, (query, rows)) = (self.fresh_name("w"), self.query(0, false));
            let readable = Readable::of(&query, Source::Named(name.clone()), rows);
            self.sources.extend([readable.clone(), readable]);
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
    fn query(&mut self, nesting: usize, outermost: bool) -> (Query, usize) {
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
            if !outermost {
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
        let scope = Readable::of(&sorted, Source::Named(name.clone()), rows).operands(&alias);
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

    fn limit(&mut self) -> Expr {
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
            if self.chance(20) {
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
    fn group(&mut self, select: &mut Select, scope: &[Operand], nesting: usize) -> Vec<Operand> {
        let key_count = self.weighted(&[(5, 0), (10, 1), (5, 2), (1, 3)]);
        let mut outputs = self.several(key_count..=key_count, |this| this.reading(scope, 25));
        select.group_by = outputs.iter().map(|key| key.expr.clone()).collect();
        if key_count > 0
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

    fn body(&mut self, nesting: usize, max_rows: usize) -> Body {
        let mut body = Body { select: Select::default(), scope: Vec::new(), rows: 1 };
        let commas = self.chance(15);
        for place in 0..self.weighted(&[(7, 1), (9, 2), (4, 3), (1, 4)]) {
            let in_turn = self.sources.get(place).cloned().filter(|next| next.rows <= max_rows && self.as_a_tariff());
            let readable = in_turn.unwrap_or_else(|| self.readable(nesting, max_rows));
            let keyed = self.as_a_tariff() || self.chance(88);
            let joined_rows = (body.rows * readable.rows / if keyed { 3 } else { 1 }).max(body.rows).max(readable.rows);
            if place > 0 && joined_rows > max_rows {
                break;
            }
            let alias = self.fresh_name("r");
            let columns = readable.operands(&alias);
            let mut relation = Relation::new(readable.source, alias);
            if place > 0 {
                self.join(&mut relation, &body, &columns, keyed, commas);
            }
            if commas {
                body.select.filter.append(&mut relation.on);
            }
            body.select.from.push(relation);
            body.scope.extend(columns);
            body.rows = joined_rows;
        }
        for _ in 0..self.weighted(&[(10, 0), (9, 1), (2, 2), (1, 3)]) {
            let condition = self.mild_condition(&body.scope, 2);
            body.select.filter.push(condition);
        }
        if self.chance(50) {
            body.select.filter.extend(self.threshold(&body.scope));
        }
        if nesting > 0 && self.chance(35) {
            let condition = self.subquery_condition(&body.scope, Some(body.rows), nesting - 1);
            body.select.filter.push(condition);
        }
        body
    }

    fn readable(&mut self, nesting: usize, max_rows: usize) -> Readable {
        if nesting > 0 && self.chance(30) {
            let (query, rows) = self.query(nesting - 1, false);
            return Readable::of(&query, Source::Query(query.clone()), rows);
        }
        let smallest = self.sources.iter().map(|source| source.rows).min().unwrap_or_default();
        let fitting: Vec<_> = self.sources.iter().filter(|s| s.rows <= max_rows.max(smallest)).cloned().collect();
        self.pick(&fitting).clone()
    }

    fn join(&mut self, relation: &mut Relation, left: &Body, right: &[Operand], keyed: bool, commas: bool) {
        if !commas {
            relation.join = self.weighted(&[(2, Join::Inner), (1, Join::Left)]);
            if self.rarely(35) {
                relation.join = if keyed { *self.pick(&[Join::Right, Join::Full]) } else { Join::Right };
            }
            let shared = *self.pick(&KEY_NAMES);
            let count = |scope: &[Operand]| scope.iter().filter(|operand| column_name(operand) == shared).count();
            if keyed && count(&left.scope) == 1 && count(right) == 1 && self.chance(20) {
                relation.using = Some(shared.into());
                return;
            }
        }
        if let (true, Some(id)) = (self.as_a_tariff(), right.iter().find(|key| column_name(key) == KEY_NAMES[0])) {
            let foreign: Vec<_> = left.scope.iter().filter(|key| column_name(key) != KEY_NAMES[0]).cloned().collect();
            relation.on.extend(self.link(&foreign, std::slice::from_ref(id), "="));
            return;
        }
        let operators = if keyed { &["="; 2][..self.weighted(&[(15, 1), (1, 2)])] } else { &["<"][..] };
        for operator in operators {
            relation.on.extend(self.link(&left.scope, right, operator));
        }
        if self.chance(25) {
            relation.on.push(self.mild_condition(&[&left.scope, right, right].concat(), 1));
        }
    }

    /// Compares something of `left` with something of `right`: most often their keys.
    fn link(&mut self, left: &[Operand], right: &[Operand], operator: &str) -> Option<Expr> {
        let keys = |scope: &[Operand]| -> Vec<_> {
            scope.iter().filter(|operand| KEY_NAMES.contains(&column_name(operand))).cloned().collect()
        };
        let narrow = self.chance(93);
        let [left, right] = [left, right].map(|side| match keys(side) {
            keys if narrow && !keys.is_empty() => keys,
            _ => side.to_vec(),
        });
        let numeric = |operand: &Operand| matches!(operand.expr.kind, Kind::Integer | Kind::Number);
        let pairs = itertools::iproduct!(&left, &right);
        let pairs: Vec<_> = pairs.filter(|(a, b)| a.expr.kind == b.expr.kind || numeric(a) && numeric(b)).collect();
        let (a, b) = if pairs.is_empty() { return None } else { *self.pick(&pairs) };
        let mut sides = [a.expr.clone(), b.expr.clone()];
        if numeric(a) && self.chance(12) {
            let shift = self.constant(Kind::Integer, &["1".into()]);
            sides[0] =
                Expr::call(a.expr.kind, *self.pick(&["({x} + {i})", "({x} % 3 + {i})"]), [a.expr.clone(), shift]);
        }
        sides.rotate_left(self.between(0..=1));
        Some(Expr::call(Kind::Boolean, format!("({{x}} {operator} {{x}})"), sides))
    }

    /// `EXISTS`, `IN` or a comparison with a scalar subquery. It may be correlated if the outer rows are given.
    fn subquery_condition(&mut self, scope: &[Operand], outer_rows: Option<usize>, nesting: usize) -> Expr {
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

    fn scalar_subquery(&mut self, outer: &[Operand], outer_rows: usize, nesting: usize) -> Expr {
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
    fn correlated(&mut self, outer: &[Operand], outer_rows: usize, nesting: usize, percent: u32) -> Body {
        let max_rows = (MAX_CORRELATED_ROWS / outer_rows.max(1)).min(MAX_JOINED_ROWS);
        let mut body = self.body(nesting, max_rows);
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

/// The name of a column, or nothing for another operand.
fn column_name(operand: &Operand) -> &str {
    if let Form::Column { name, .. } = &operand.expr.form { name } else { "" }
}
