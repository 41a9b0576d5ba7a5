//! Window functions.
//!
//! PostgreSQL may put peers in any order. So where a function can tell, its window is also ordered by everything that
//! the `SELECT` shows or the function reads, and rows that are still tied give the same output whichever comes first.

use itertools::Itertools;

use super::Random;
use super::expr::Operand;
use super::query::DIRECTIONS;
use crate::sql::{Expr, Form, Kind};

/// Each function comes with the kind of its result, unless that is its argument's.
const OF_PEERS: &[(Option<Kind>, &str)] = &[(Some(Kind::Integer), "rank()"), (Some(Kind::Integer), "dense_rank()")];
const OF_ROWS: &[(Option<Kind>, &str)] = &[
    (Some(Kind::Integer), "row_number()"),
    (Some(Kind::Integer), "ntile(3)"),
    (None, "lag({x})"),
    (None, "lead({x}, 2)"),
    (None, "lag({x}, 1, {x})"),
    (None, "first_value({x})"),
    (None, "last_value({x})"),
    (None, "nth_value({x}, 2)"),
];
const OF_NUMBERS: &[(Option<Kind>, &str)] =
    &[(None, "sum({x})"), (None, "sum({x})"), (Some(Kind::Number), "avg({x})"), (None, "min({x})"), (None, "max({x})")];
const OF_ANYTHING: &[(Option<Kind>, &str)] = &[(Some(Kind::Integer), "count({x})"), (Some(Kind::Integer), "count(*)")];
const STARTS: &[&str] = &["UNBOUNDED PRECEDING", "{far} PRECEDING", "{near} PRECEDING", "CURRENT ROW"];
const ENDS: &[&str] = &["CURRENT ROW", "{near} FOLLOWING", "{far} FOLLOWING", "UNBOUNDED FOLLOWING"];
const ASIDE: &[&str] = &["{far} PRECEDING AND {near} PRECEDING", "{near} FOLLOWING AND UNBOUNDED FOLLOWING"];
const EXCLUSIONS: &[(u32, &str)] =
    &[(12, ""), (1, " EXCLUDE CURRENT ROW"), (1, " EXCLUDE GROUP"), (1, " EXCLUDE TIES")];

impl Random {
    /// Calls over `scope`, for a `SELECT` whose other outputs are `shown`.
    ///
    /// Only one of their windows tells peers apart. If two did, duplicate rows could pair their results up in any way.
    pub(super) fn window_calls(&mut self, scope: &[Operand], shown: &[Expr]) -> Vec<Expr> {
        let scope = &[scope, &self.outer].concat();
        let mut others = Vec::new();
        while self.widely(40) {
            others.extend(self.calls_of_one_window(scope, None));
        }
        let shown = shown.iter().chain(others.iter().flat_map(Expr::arguments)).cloned().collect_vec();
        [self.calls_of_one_window(scope, Some(&shown)), others].concat()
    }

    /// One or two calls. They may tell peers apart only if it is given what else is `shown` of a row.
    fn calls_of_one_window(&mut self, scope: &[Operand], shown: Option<&[Expr]>) -> Vec<Expr> {
        let partition = self.several(0..=2, |this| this.reading(scope, 15).expr);
        self.calls_in_partitions(scope, partition, shown)
    }

    /// The same, for a window with this `PARTITION BY`.
    pub(super) fn calls_in_partitions(
        &mut self,
        scope: &[Operand],
        partition: Vec<Expr>,
        shown: Option<&[Expr]>,
    ) -> Vec<Expr> {
        let order = self.several(0..=2, |this| (this.reading(scope, 15).expr, this.weighted(DIRECTIONS)));
        let argument = self.pick(scope).expr.clone();
        let tie_breakers = shown.into_iter().flatten().chain([&argument]).map(|expr| (expr.clone(), ""));
        let total_order: Vec<_> = order.iter().cloned().chain(tie_breakers).collect();
        self.several(1..=2, |this| {
            let aggregates =
                if matches!(argument.kind, Kind::Integer | Kind::Number) { OF_NUMBERS } else { OF_ANYTHING };
            let functions =
                this.weighted(&[(1, OF_PEERS), (if shown.is_some() { 2 } else { 0 }, OF_ROWS), (4, aggregates)]);
            let (kind, function) = *this.pick(functions);
            let is_total = functions == OF_ROWS || shown.is_some() && this.chance(30);
            let order = if is_total { &total_order } else { &order };
            let holes = |keyword: &str, holes: Vec<String>| match holes.is_empty() {
                true => String::new(),
                false => format!(" {keyword} {}", holes.join(", ")),
            };
            let window = [
                holes("PARTITION BY", partition.iter().map(|_| "{x}".to_owned()).collect()),
                holes("ORDER BY", order.iter().map(|(_, direction)| format!("{{x}}{direction}")).collect()),
                this.frame(function, &order.iter().map(|(key, _)| key.kind).collect_vec(), is_total),
            ];
            let own = std::iter::repeat_n(&argument, function.matches('{').count());
            let arguments = own.chain(&partition).chain(order.iter().map(|(key, _)| key)).cloned().collect();
            let template = format!("{function} OVER ({})", window.concat().trim_start());
            Expr { kind: kind.unwrap_or(argument.kind), form: Form::Aggregate { template, arguments } }
        })
    }

    /// Nothing, or a frame that suits the function and keys of these kinds. It counts rows only if their order `is_total`.
    fn frame(&mut self, function: &str, keys: &[Kind], is_total: bool) -> String {
        let (unit, near, far) = match keys {
            _ if keys.is_empty() || self.chance(40) => return String::new(),
            _ if is_total => ("ROWS", "1", "3"),
            [Kind::Integer] if self.chance(70) => ("RANGE", "1", "10"),
            [Kind::Number] if self.chance(70) => ("RANGE", "0.5", "20"),
            [Kind::Date | Kind::Timestamp | Kind::Zoned] if self.chance(70) => {
                ("RANGE", "INTERVAL '1 day'", "INTERVAL '45 days'")
            }
            _ => ("GROUPS", "1", "2"),
        };
        let exclusion = self.weighted(EXCLUSIONS);
        let is_refused_aside = function.contains("_value(") && unit == "ROWS" && exclusion == " EXCLUDE TIES";
        let bounds = match self.chance(20) && !is_refused_aside {
            true => self.pick(ASIDE).to_string(),
            false => format!("{} AND {}", self.pick(STARTS), self.pick(ENDS)),
        };
        format!(" {unit} BETWEEN {}{}", bounds.replace("{near}", near).replace("{far}", far), exclusion)
    }
}
