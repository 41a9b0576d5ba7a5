//! The operators, functions and aggregates that queries are made of, each with its weight.
//!
//! A hole's letter gives its argument's kind: `b`oolean, `i`nteger, `n`umber, `t`ext, `d`ate, time`s`tamp,
//! inter`v`al, `f`loat, `z`oned, `j`son, `a`rray, or `x` for the result's own.
//! `I` and `N` are divisors, which are mostly kept from being zero.

use crate::sql::Kind;

pub(super) type Templates = &'static [(u32, &'static str)];

pub(super) const ANY: Templates = &[
    (6, "CASE WHEN {b} THEN {x} ELSE {x} END"),
    (2, "CASE WHEN {b} THEN {x} END"),
    (1, "CASE WHEN {b} THEN {x} WHEN {b} THEN {x} ELSE {x} END"),
    (1, "CASE {i} WHEN 1 THEN {x} WHEN 2 THEN {x} END"),
    (4, "coalesce({x}, {x})"),
    (2, "nullif({x}, {x})"),
    (2, "greatest({x}, {x})"),
    (2, "least({x}, {x})"),
    (1, "least({x}, {x}, {x})"),
];

const BOOLEAN: Templates = &[
    (8, "({b} OR {b})"),
    (4, "({b} AND {b})"),
    (4, "(NOT {b})"),
    (1, "({b} IS TRUE)"),
    (1, "({b} IS NOT TRUE)"),
    (1, "({b} IS NOT FALSE)"),
    (1, "({t} LIKE 'a%')"),
    (1, "({t} NOT LIKE '%b_')"),
    (1, "({t} LIKE {t})"),
    (1, "({t} ILIKE '%A%')"),
    (1, "({t} ~ '^[a-c]+$|b.')"),
    (1, "(CAST({n} AS real) < {n})"),
    (1, "(date_part('month', {d}) * CAST({n} AS float8) >= {i})"),
    (1, "({i} < {n})"),
    (1, "({n} = {i})"),
    (1, "({d} <= {s})"),
    (2, "({i} % 2 = 0)"),
    (1, "({s} - {s} < {v})"),
    // A quoted literal among values of several types: which of them it is read as decides the outcome.
    (1, "({d} IN ('2024-03-01 08:30', {s}))"),
    (1, "({d} NOT IN ({s}, '2024-01-31 12:00', '2024-02-29 08:30', {d}))"),
    (1, "('2024-01-31 08:30' IN ({d}, {s}))"),
    (1, "({i} IN ('1', {n}, {i}))"),
    (1, "({s} = ANY (ARRAY['2024-01-01 08:30', {d}]))"),
    (1, "({d} BETWEEN '2024-01-31 12:00' AND {s})"),
    (1, "(coalesce({d}, '2024-03-01 08:30') < {s})"),
    (1, "(CASE WHEN {b} THEN '2024-03-01 08:30' WHEN {b} THEN {s} ELSE {d} END >= {d})"),
];

const INTEGER: Templates = &[
    (10, "({i} + {i})"),
    (6, "({i} - {i})"),
    (8, "({i} * {i})"),
    (4, "({i} / {I})"),
    (4, "({i} % {I})"),
    (1, "mod({i}, {I})"),
    (2, "(- {i})"),
    (2, "abs({i})"),
    (2, "CAST({n} AS integer)"),
    (1, "({n})::bigint"),
    (1, "CAST({i} AS bigint)"),
    (1, "CAST({i} AS smallint)"),
    (1, "CAST({b} AS integer)"),
    (1, "CAST(ceil({i} / CAST(60 AS float8)) AS bigint)"),
    (1, "length({t})"),
    (1, "position('b' IN {t})"),
    (1, "({d} - {d})"),
];

const NUMBER: Templates = &[
    (10, "({n} + {n})"),
    (6, "({n} - {n})"),
    (14, "({n} * {n})"),
    (10, "({i} * {n})"),
    (3, "({n} + {i})"),
    (4, "({n} * (1 - {n}))"),
    (4, "({n} / {N})"),
    (2, "({n} / {I})"),
    (2, "({i} / 60.0)"),
    (2, "({n} % {N})"),
    (2, "(- {n})"),
    (2, "abs({n})"),
    (5, "round({n}, 2)"),
    (1, "round({n}, 1)"),
    (1, "round({n}, -1)"),
    (2, "round({n})"),
    (1, "trunc({n}, 1)"),
    (2, "ceil({n})"),
    (2, "floor({n})"),
    (1, "sign({n})"),
    (1, "sqrt(abs({n}))"),
    (1, "ln(1 + abs({n}))"),
    (1, "round(exp(least({n}, 5.0)), 4)"),
    (1, "power(abs({n}) + 0.5, -0.4)"),
    (1, "CAST({n} * CAST({n} AS float8) AS numeric)"),
    (1, "CAST(greatest(CAST({n} AS real), 0) / {I} AS numeric(20,3))"),
    (2, "CAST({n} AS numeric(12,2))"),
    (1, "({i})::numeric"),
    (1, "coalesce({n}, 0)"),
    (1, "greatest(0, {n})"),
    (1, "extract(year FROM {d})"),
    (1, "extract(month FROM {s})"),
    (1, "extract(dow FROM {d})"),
    (1, "extract(second FROM {s})"),
];

pub(super) const POLYNOMIAL: Templates = &[
    (4, "({n} + {n})"),
    (2, "({n} - {n})"),
    (6, "({n} * {n})"),
    (5, "({i} * {n})"),
    (3, "({n} * (1 - {n}))"),
    (1, "round({n} * {n}, 2)"),
    (1, "CASE WHEN {b} THEN {n} ELSE 0 END"),
];

const TEXT: Templates = &[
    (4, "({t} || {t})"),
    (1, "({t} || {i})"),
    (2, "upper({t})"),
    (2, "lower({t})"),
    (2, "substring({t} FROM 1 FOR 2)"),
    (1, "substr({t}, 2)"),
    (1, "left({t}, 1)"),
    (1, "right({t}, -1)"),
    (1, "trim({t})"),
    (1, "replace({t}, 'a', 'xy')"),
    (1, "md5({t})"),
    (1, "regexp_replace({t}, 'a|ab*', '-', 'g')"),
    (1, "substring({t} FROM '[ab](.)')"),
    (1, "concat({t}, '-', {i})"),
    (1, "split_part({t}, ' ', 1)"),
    (1, "CAST({t} AS varchar(2))"),
    (1, "CAST({i} AS text)"),
    (1, "CAST({n} AS text)"),
    (1, "CAST({d} AS text)"),
    (1, "to_char({s}, 'YYYY-MM')"),
];

const DATE: Templates = &[
    (3, "date_trunc('month', {s})::date"),
    (1, "date_trunc('year', {d})::date"),
    (2, "CAST({s} AS date)"),
    (2, "({d} + CAST({i} % 400 AS integer))"),
    (1, "({d} - 30)"),
    (1, "CAST({d} + INTERVAL '1 month' AS date)"),
];

const TIMESTAMP: Templates = &[
    (2, "date_trunc('day', {s})"),
    (1, "date_trunc('week', {s})"),
    (1, "date_trunc('quarter', {s})"),
    (1, "date_trunc('hour', {s})"),
    (1, "({s} + INTERVAL '1 month')"),
    (1, "({s} - INTERVAL '90 minutes')"),
    (1, "({d} + INTERVAL '36 hours')"),
    (1, "({d} - INTERVAL '1' YEAR)"),
    (1, "CAST({d} AS timestamp)"),
    (1, "({s} AT TIME ZONE 'Europe/Paris' AT TIME ZONE 'America/New_York')"),
    (2, "({s} + {v})"),
    (1, "({d} - {v})"),
];

const INTERVAL: Templates = &[(2, "({v} + {v})"), (1, "({v} * 2)"), (1, "(- {v})")];

/// `+ 0` keeps a result from being -0, which equals 0, so that it would be open which of them a group keeps.
const FLOAT: Templates = &[
    (4, "({f} + {f})"),
    (2, "({f} - {f})"),
    (3, "({f} * {f} + 0)"),
    (2, "({f} * {n} + 0)"),
    (2, "({f} / {I} + 0)"),
    (1, "abs({f})"),
    (1, "(round({f}) + 0)"),
    (1, "(floor({f}) + 0)"),
    (1, "sqrt(abs({f}))"),
    (1, "CAST({n} AS float8)"),
    (1, "CAST({i} AS real)"),
    (1, "date_part('epoch', {z})"),
];

const ZONED: Templates = &[
    (2, "date_trunc('day', {z})"),
    (1, "date_trunc('month', {z})"),
    (2, "({z} + {v})"),
    (1, "({z} - INTERVAL '90 minutes')"),
    (1, "({z} + (now() - now()))"),
    (2, "({s} AT TIME ZONE 'Europe/Paris')"),
    (1, "CAST({s} AS timestamptz)"),
    (1, "CAST({d} AS timestamptz)"),
];

pub(super) const COMPARISONS: Templates = &[
    (5, "({x} = {x})"),
    (5, "({x} <> {x})"),
    (4, "({x} < {x})"),
    (5, "({x} <= {x})"),
    (4, "({x} > {x})"),
    (5, "({x} >= {x})"),
    (2, "({x} BETWEEN {x} AND {x})"),
    (1, "({x} NOT BETWEEN {x} AND {x})"),
    (3, "({x} IN ({x}, {x}, {x}))"),
    (1, "({x} NOT IN ({x}, {x}))"),
    (1, "({x} IS NULL)"),
    (2, "({x} IS NOT NULL)"),
    (1, "({x} IS DISTINCT FROM {x})"),
    (1, "({x} IS NOT DISTINCT FROM {x})"),
];

pub(super) const SUMS: &[(u32, (Kind, &str))] = &[
    (4, (Kind::Integer, "count(*)")),
    (2, (Kind::Integer, "sum({i})")),
    (10, (Kind::Number, "sum({n})")),
    (1, (Kind::Number, "avg({n})")),
];

pub(super) const AGGREGATES: &[(u32, (Kind, &str))] = &[
    (14, (Kind::Integer, "count(*)")),
    (2, (Kind::Integer, "count({n})")),
    (2, (Kind::Integer, "count({t})")),
    (3, (Kind::Integer, "count(DISTINCT {i})")),
    (1, (Kind::Integer, "count(DISTINCT {t})")),
    (1, (Kind::Integer, "count(DISTINCT {n})")),
    (10, (Kind::Integer, "sum({i})")),
    (1, (Kind::Integer, "sum(DISTINCT {i})")),
    (2, (Kind::Integer, "min({i})")),
    (2, (Kind::Integer, "max({i})")),
    (30, (Kind::Number, "sum({n})")),
    (1, (Kind::Number, "sum(DISTINCT {n})")),
    (5, (Kind::Number, "avg({n})")),
    (3, (Kind::Number, "avg({i})")),
    (1, (Kind::Number, "avg(DISTINCT {i})")),
    (3, (Kind::Number, "min({n})")),
    (3, (Kind::Number, "max({n})")),
    (1, (Kind::Text, "min({t})")),
    (1, (Kind::Text, "max(DISTINCT {t})")),
    (1, (Kind::Date, "max({d})")),
    (1, (Kind::Timestamp, "min({s})")),
    (2, (Kind::Number, "percentile_disc(0.5) WITHIN GROUP (ORDER BY {n})")),
    (1, (Kind::Integer, "percentile_disc(0.9) WITHIN GROUP (ORDER BY {i} DESC)")),
    (1, (Kind::Integer, "mode() WITHIN GROUP (ORDER BY {i})")),
    (1, (Kind::Text, "mode() WITHIN GROUP (ORDER BY {t})")),
    (1, (Kind::Text, "string_agg(DISTINCT {t}, '/')")),
];

/// No sum of floats is among them, since its digits depend on the order of the rows.
pub(super) const WIDE_AGGREGATES: &[(u32, (Kind, &str))] = &[
    (6, (Kind::Number, "max({n})")),
    (4, (Kind::Number, "min({n})")),
    (4, (Kind::Integer, "max({i})")),
    (2, (Kind::Float, "max({f})")),
    (1, (Kind::Float, "min({f})")),
    (1, (Kind::Integer, "count(DISTINCT {f})")),
    (2, (Kind::Zoned, "max({z})")),
    (1, (Kind::Boolean, "bool_and({b})")),
    (1, (Kind::Boolean, "bool_or({b})")),
];

/// What wide cases have besides. The data is far from `now()`, so the two servers' clocks give one answer.
pub(super) fn widely_returning(kind: Kind) -> Templates {
    match kind {
        Kind::Boolean => &[
            (2, "({z} < now())"),
            (1, "({s} > now() - INTERVAL '20 years')"),
            (1, "({d} <= current_date)"),
            (1, "({z} >= {s})"),
            (1, "({z} < {d})"),
            (2, "({f} < {n})"),
            (1, "({f} >= {i})"),
        ],
        Kind::Integer => &[(1, "CAST(least(abs({f}), 1000) AS integer)"), (1, "CAST({z} < now() AS integer)")],
        Kind::Number => &[(1, "CAST(least(abs({f}), 1e9) AS numeric)"), (1, "extract(hour FROM {z})")],
        Kind::Text => &[(2, "CAST({f} AS text)"), (2, "CAST({z} AS text)"), (1, "substr({t}, '2')")],
        Kind::Date => &[(1, "CAST({z} AS date)")],
        Kind::Timestamp => &[(1, "({z} AT TIME ZONE 'America/New_York')"), (1, "CAST({z} AS timestamp)")],
        Kind::Float | Kind::Zoned | Kind::Interval | Kind::Json | Kind::Array => returning(kind),
    }
}

pub(super) fn returning(kind: Kind) -> Templates {
    match kind {
        Kind::Boolean => BOOLEAN,
        Kind::Integer => INTEGER,
        Kind::Number => NUMBER,
        Kind::Float => FLOAT,
        Kind::Zoned => ZONED,
        Kind::Text => TEXT,
        Kind::Date => DATE,
        Kind::Timestamp => TIMESTAMP,
        Kind::Interval => INTERVAL,
        Kind::Json | Kind::Array => super::nested::returning(kind).expect("their own calls"),
    }
}

pub(super) fn kind_of_hole(hole: &str, result: Kind) -> Kind {
    match hole {
        "b" => Kind::Boolean,
        "i" | "I" => Kind::Integer,
        "n" | "N" => Kind::Number,
        "f" => Kind::Float,
        "z" => Kind::Zoned,
        "t" => Kind::Text,
        "d" => Kind::Date,
        "s" => Kind::Timestamp,
        "v" => Kind::Interval,
        "j" => Kind::Json,
        "a" => Kind::Array,
        _ => result,
    }
}
