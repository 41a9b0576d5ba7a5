//! Recursive queries: walks along keys, and values that are carried from round to round.

use super::Random;
use super::data::KEY_NAMES;
use super::expr::Operand;
use super::from::Body;
use crate::sql::{Expr, Item, Join, Kind, Query, Relation, Select, Source};

const ROUNDS: usize = 3;
/// Of the first round, and of what each is joined to.
const ROWS_MAX: usize = 40;

impl Random {
    /// A query that reads this name, and a bound on its rows. Its first column counts the rounds, and so ends them.
    pub(super) fn recursion(&mut self, name: &str) -> (Query, usize) {
        let Body { select: mut first, scope, mut rows } = self.body(0, ROWS_MAX);
        let mut kinds = self
            .several(1..=2, |this| *this.pick(&[Kind::Integer, Kind::Number, Kind::Number, Kind::Text, Kind::Date]));
        kinds.insert(0, Kind::Integer);
        let round = self.fresh_name("c");
        first.items.push(Item { expr: Expr::literal(Kind::Integer, "0"), alias: Some(round.clone()) });
        for (place, kind) in kinds.iter().enumerate() {
            let alias = if place == 0 { KEY_NAMES[0].to_owned() } else { self.fresh_name("c") };
            first.items.push(Item { expr: self.of_fixed_type(&scope, *kind, place.min(1)), alias: Some(alias) });
        }
        let (mut query, alias) = (Query::of(first), self.fresh_name("r"));
        let last = self.outputs(&query, Source::Named(name.into()), rows).operands(&alias);
        let mut step = Select { from: vec![Relation::new(Source::Named(name.into()), alias)], ..Select::default() };
        let mut scope = last.clone();
        let small = Vec::from_iter(self.sources.iter().filter(|source| source.rows <= ROWS_MAX).cloned());
        let mut rounds = ROUNDS;
        if !small.is_empty() && rows <= ROWS_MAX && self.chance(85) {
            let (other, alias) = (self.pick(&small).clone(), self.fresh_name("r"));
            let columns = other.operands(&alias);
            let (join, on) =
                (self.weighted(&[(2, Join::Inner), (1, Join::Left)]), self.link(&last[1..], &columns, "="));
            step.from.push(Relation { join, on: on.into_iter().collect(), ..Relation::new(other.source, alias) });
            scope.extend(columns);
            rounds = if other.rows > ROWS_MAX / 4 { 2 } else { ROUNDS };
            rows *= (other.rows / 3).max(1).pow(rounds as u32);
        }
        step.filter.push(Expr::call(Kind::Boolean, format!("({{i}} < {rounds})"), [last[0].expr.clone()]));
        step.filter.extend(self.chance(40).then(|| self.mild_condition(&scope, 1)));
        step.items
            .push(Item { expr: Expr::call(Kind::Integer, "({i} + 1)", [last[0].expr.clone()]), alias: Some(round) });
        for (place, before) in last[1..].iter().enumerate() {
            let is_carried = self.chance(if place == 0 { 50 } else { 20 });
            let expr = if is_carried {
                before.expr.clone()
            } else {
                self.of_fixed_type(&scope, before.expr.kind, 2 * place.min(1))
            };
            step.items.push(Item { expr, alias: Some(self.fresh_name("c")) });
        }
        query.selects.push(step);
        // Of 1.0 and 1.00, it is open which a `UNION` keeps.
        query.set_operator = (!kinds.contains(&Kind::Number) && self.chance(60)).then_some("UNION");
        (query, rows * (ROUNDS + 1))
    }

    /// Each round must have just the types of the first.
    fn of_fixed_type(&mut self, scope: &[Operand], kind: Kind, depth: usize) -> Expr {
        let template = match kind {
            Kind::Integer => "CAST({i} AS bigint)",
            Kind::Number => "CAST({n} AS numeric)",
            Kind::Text => "CAST({t} AS text)",
            _ => "CAST({d} AS date)",
        };
        Expr::call(kind, template, [self.expr(scope, kind, depth)])
    }
}
