//! `FROM` and `WHERE`.

use super::Random;
use super::data::KEY_NAMES;
use super::expr::Operand;
use super::nested::MAX_PARTS;
use super::query::DIRECTIONS;
use crate::sql::{Expr, Form, Item, Join, Kind, Order, Query, Relation, Select, Source, Table};

const MAX_LATERAL_ROWS: usize = 3;

/// Something that `FROM` can name.
#[derive(Clone)]
pub(super) struct Readable {
    pub source: Source,
    /// Each column's name, kind and samples.
    pub columns: Vec<(String, Kind, Vec<String>)>,
    pub rows: usize,
}

impl Readable {
    pub(super) fn table(table: &Table) -> Readable {
        let columns = table.columns.iter().map(|c| (c.name.clone(), c.ty.kind(), c.samples.clone())).collect();
        Readable { source: Source::Named(table.name.clone()), columns, rows: table.rows.len() }
    }

    /// Its columns, as a query that gives it this alias names them.
    pub(super) fn operands(&self, alias: &str) -> Vec<Operand> {
        let operand = |(name, kind, samples): &(String, Kind, Vec<String>)| Operand {
            expr: Expr::column(*kind, alias, name),
            samples: samples.clone(),
        };
        self.columns.iter().map(operand).collect()
    }
}

/// A `SELECT` whose `FROM` and `WHERE` are written.
pub(super) struct Body {
    pub select: Select,
    pub scope: Vec<Operand>,
    pub rows: usize,
}

impl Random {
    pub(super) fn body(&mut self, nesting: usize, max_rows: usize) -> Body {
        let mut body = Body { select: Select::default(), scope: Vec::new(), rows: 1 };
        let commas = self.chance(15) && !self.chain;
        let count = self.weighted(&[(7, 1), (9, 2), (4, 3), (1, 4)]);
        for place in 0..if self.chain { self.between(3..=4) } else { count } {
            if place > 0 && !self.tariff && body.rows * MAX_LATERAL_ROWS <= max_rows && self.widely(15) {
                self.join_laterally(&mut body, nesting.saturating_sub(1), commas);
                continue;
            }
            if place > 0 && !self.chain && body.rows * MAX_PARTS <= max_rows && self.nests(20) {
                self.join_parts(&mut body, commas);
                continue;
            }
            let in_turn = self.sources.get(place).cloned().filter(|next| next.rows <= max_rows && self.as_a_tariff());
            let readable = in_turn.unwrap_or_else(|| self.readable(nesting, max_rows));
            let keyed = self.as_a_tariff() || self.chance(88);
            let joined_rows = body.rows * readable.rows / if keyed { 3 } else { 1 };
            // A chain joins to `id`, which is most often unique.
            let joined_rows = if self.chain { joined_rows.min(body.rows * 3) } else { joined_rows };
            let joined_rows = joined_rows.max(body.rows).max(readable.rows);
            if place > 0 && joined_rows > max_rows {
                break;
            }
            let is_whole = self.whole_rows && self.chance(60);
            let readable = if is_whole { self.as_subquery(readable) } else { readable };
            let alias = self.alias_for(&readable.source);
            let columns = readable.operands(&alias);
            self.seen.extend(columns.iter().cloned());
            let mut relation = Relation::new(readable.source, alias);
            if place > 0 {
                self.join(&mut relation, &body, &columns, keyed, commas);
            }
            if commas {
                body.select.filter.append(&mut relation.on);
            }
            if is_whole {
                let row = Expr::call(Kind::Json, "to_jsonb({x})", [Expr::column(Kind::Json, &relation.alias, "*")]);
                body.scope.extend(std::iter::repeat_n(Operand::from(row), 3));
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

    /// PostgreSQL's copy of a table has further columns, which a whole row would show.
    fn as_subquery(&mut self, readable: Readable) -> Readable {
        let Source::Named(_) = readable.source else { return readable };
        let alias = self.fresh_name("r");
        let item = |own: Operand| Item { alias: Some(column_name(&own).to_owned()), expr: own.expr };
        let items = readable.operands(&alias).into_iter().map(item).collect();
        let select = Select { items, from: vec![Relation::new(readable.source, alias)], ..Select::default() };
        Readable { source: Source::Query(Query::of(select)), ..readable }
    }

    /// A table in a schema may go by its whole name, once in a case.
    fn alias_for(&mut self, source: &Source) -> String {
        let name = source.to_string();
        let is_taken = |seen: &Operand| matches!(&seen.expr.form, Form::Column { relation, .. } if *relation == name);
        let is_free = matches!(source, Source::Named(_)) && name.contains('.') && !self.seen.iter().any(is_taken);
        if is_free && self.chance(60) { name } else { self.fresh_name("r") }
    }

    /// Adds a subquery that reads the relations before it: a total, or its first few rows.
    fn join_laterally(&mut self, body: &mut Body, nesting: usize, commas: bool) {
        let Body { select, scope, .. } = self.correlated(&body.scope, body.rows, nesting, 90);
        let mut query = Query::of(select);
        let is_total = self.chance(50);
        let mut exprs = match is_total {
            true => self.several(1..=2, |this| this.aggregate(&scope)),
            false => self.several(1..=2, |this| this.reading(&scope, 30).expr),
        };
        if !is_total && self.chance(30) {
            exprs.extend(self.window_calls(&[&scope[..], &body.scope].concat(), &exprs));
        }
        query.selects[0].items =
            exprs.into_iter().map(|expr| Item { expr, alias: Some(self.fresh_name("c")) }).collect();
        if !is_total {
            query.order_by = vec![Order { column: 0, direction: self.weighted(DIRECTIONS) }];
            query.break_ties();
            query.limit = Some(Expr::literal(Kind::Integer, self.between(1..=MAX_LATERAL_ROWS).to_string()));
            body.rows *= MAX_LATERAL_ROWS;
        }
        self.add_lateral(body, query, commas);
    }

    /// Adds the parts of an array or of JSON that the relations before it hold.
    fn join_parts(&mut self, body: &mut Body, commas: bool) {
        let items = vec![Item { expr: self.parts(&body.scope), alias: Some(self.fresh_name("c")) }];
        body.rows *= MAX_PARTS;
        self.add_lateral(body, Query::of(Select { items, ..Select::default() }), commas);
    }

    fn add_lateral(&mut self, body: &mut Body, query: Query, commas: bool) {
        let (readable, alias) = (self.outputs(&query, Source::Query(query.clone()), 1), self.fresh_name("r"));
        body.scope.extend(readable.operands(&alias));
        let join = if commas { Join::Comma } else { *self.pick(&[Join::Inner, Join::Left]) };
        body.select.from.push(Relation { join, lateral: true, ..Relation::new(readable.source, alias) });
    }

    fn readable(&mut self, nesting: usize, max_rows: usize) -> Readable {
        if nesting > 0 && self.chance(30) {
            let (query, rows) = self.query(nesting - 1, false);
            return self.outputs(&query, Source::Query(query.clone()), rows);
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
            if self.chain && self.chance(90) {
                relation.join = Join::Left;
            }
            let shared = *self.pick(&KEY_NAMES);
            let count = |scope: &[Operand]| scope.iter().filter(|operand| column_name(operand) == shared).count();
            if keyed && count(&left.scope) == 1 && count(right) == 1 && self.chance(20) {
                relation.using = Some(shared.into());
                return;
            }
        }
        if self.bills && self.chance(25) {
            relation
                .on
                .extend(["=", "<="].map(|operator| self.link(&left.scope, right, operator)).into_iter().flatten());
            return;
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
        if !self.outer.is_empty() && relation.join != Join::Full && self.chance(35) {
            let operator = *self.pick(&["=", "<=", "<>"]);
            relation.on.extend(self.link(&self.outer.clone(), right, operator));
        }
    }

    /// Compares something of `left` with something of `right`: most often their keys.
    pub(super) fn link(&mut self, left: &[Operand], right: &[Operand], operator: &str) -> Option<Expr> {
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
}

/// The name of a column, or nothing for another operand.
pub(super) fn column_name(operand: &Operand) -> &str {
    if let Form::Column { name, .. } = &operand.expr.form { name } else { "" }
}
