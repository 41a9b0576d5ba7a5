//! JSON and arrays: their values, and the calls that take or give them. Ranges and `character`s come up inside calls. Only *nested* cases have any.
//!
//! Each number inside a value has one spelling, or it would be open which of two equal values a group keeps.

use itertools::Itertools;

use super::Random;
use super::expr::Operand;
use super::templates::Templates;
use crate::sql::{Expr, Form, Kind, Type};

const SCALARS: &[&str] = &["0", "1", "2", "-3", "12", "1.50", "0.25", "\"a\"", "\"12\"", "\"é\"", "true", "null"];
/// No set has more rows, as a rule.
pub(super) const MAX_PARTS: usize = 4;

const SETS: &[(u32, (Kind, &str))] = &[
    (4, (Kind::Integer, "unnest({a})")),
    (1, (Kind::Text, "unnest(string_to_array({t}, 'b'))")),
    (2, (Kind::Json, "jsonb_array_elements({j} -> 'list')")),
    (2, (Kind::Text, "jsonb_array_elements_text({j} -> 'list')")),
    (1, (Kind::Text, "jsonb_object_keys({j})")),
];

/// Their members are distinct and so have an order, whatever that of the rows.
pub(super) const AGGREGATES: &[(u32, (Kind, &str))] = &[
    (3, (Kind::Array, "array_agg(DISTINCT CAST({i} AS integer))")),
    (1, (Kind::Array, "max({a})")),
    (2, (Kind::Json, "jsonb_agg(DISTINCT {j})")),
    (1, (Kind::Json, "jsonb_object_agg(coalesce({t}, ''), 1)")),
    (1, (Kind::Integer, "count(DISTINCT {j})")),
    (1, (Kind::Integer, "count(DISTINCT {a})")),
    (4, (Kind::Number, "sum(({j} ->> 'n')::numeric)")),
];

pub(super) fn returning(kind: Kind) -> Option<Templates> {
    Some(match kind {
        Kind::Boolean => &[
            (2, "({j} ? {t})"),
            (1, "({j} ?| ARRAY['list', {t}])"),
            (1, "({j} @> {j})"),
            (2, "({j} @> jsonb_build_object('n', {i}))"),
            (4, "({i} = ANY ({a}))"),
            (1, "({n} > ALL ({a}))"),
            (2, "({a} && {a})"),
            (1, "({a} @> {a})"),
            (2, "(CAST({t} AS char(2)) = {t})"),
            (2, "(CAST({t} AS char(1)) < CAST({t} AS char(3)))"),
            (2, "(numrange({n}, NULL, '(]') @> CAST({n} AS numeric))"),
            (1, "(daterange({d}, NULL) && daterange(NULL, {d}, '[]'))"),
            (2, "(({d}, {d}) OVERLAPS ({d}, {d}))"),
        ],
        Kind::Integer => &[
            (3, "({a})[1]"),
            (2, "({a})[{i}]"),
            (2, "cardinality({a})"),
            (1, "array_position({a}, {i})"),
            (1, "jsonb_array_length({j} -> 'list')"),
            (1, "upper(int8range(NULL, {i}, '[]') - int8range({i}, NULL))"),
        ],
        Kind::Number => &[(4, "({j} ->> 'n')::numeric"), (1, "({j} -> 'n')::numeric"), (1, "(ARRAY[{n}, {n}])[{i}]")],
        Kind::Text => &[
            (3, "({j} ->> 'a')"),
            (1, "({j} ->> {t})"),
            (1, "({j} #>> ARRAY['list', '0'])"),
            (1, "jsonb_typeof({j} -> 'a')"),
            (1, "CAST({j} AS text)"),
            (1, "array_to_string({a}, '-')"),
            (2, "concat(coalesce(CAST({t} AS char(3)), CAST({t} AS char(2))), '|')"),
            (1, "CAST(daterange({d}, NULL) * daterange(NULL, {d}) AS text)"),
        ],
        Kind::Json => &[
            (2, "jsonb_build_object('n', {i}, 'a', {t})"),
            (1, "jsonb_build_object('list', {a})"),
            (2, "({j} || {j})"),
            (2, "({j} - {t})"),
            (1, "jsonb_set({j}, ARRAY['n'], to_jsonb({i}))"),
            (1, "jsonb_strip_nulls({j})"),
            (1, "({j} -> 'a')"),
        ],
        Kind::Array => &[
            (2, "ARRAY[{i}, {i}]::integer[]"),
            (2, "({a} || {a})"),
            (2, "array_append({a}, CAST({i} AS integer))"),
            (1, "array_remove({a}, CAST({i} AS integer))"),
            (1, "({a})[2:]"),
        ],
        _ => return None,
    })
}

impl Random {
    /// Like [`Random::chance`] in a nested case. In any other it is false, and draws nothing.
    pub(super) fn nests(&mut self, percent: u32) -> bool {
        self.nested && self.chance(percent)
    }

    /// An object. In a harsh case its number may be something else.
    pub(super) fn json_literal(&mut self) -> String {
        let scalar = |this: &mut Self| *this.pick(SCALARS);
        let number = if self.harsh && self.chance(10) { scalar(self) } else { self.pick(&SCALARS[..7]) };
        let list = format!("[{}]", self.several(0..=MAX_PARTS, scalar).join(", "));
        let pairs = [("n", number), ("list", &list), ("a", scalar(self)), ("ab", scalar(self))];
        let pairs = self.subset(&pairs, 1..=4).into_iter().map(|(key, value)| format!("\"{key}\": {value}"));
        format!("'{{{}}}'::jsonb", pairs.format(", "))
    }

    pub(super) fn array_literal(&mut self) -> String {
        let member = |this: &mut Self| if this.chance(10) { "NULL".into() } else { this.between(0..=5).to_string() };
        format!("'{{{}}}'::{}", self.several(0..=MAX_PARTS, member).join(","), Type::Integers)
    }

    /// A call that gives a row for each part of a value.
    pub(super) fn parts(&mut self, scope: &[Operand]) -> Expr {
        let (kind, template) = self.weighted(SETS);
        let arguments = self.arguments(scope, template, kind, 0);
        Expr { kind, form: Form::Aggregate { template: template.into(), arguments } }
    }
}
