//! Functions in SQL, and calls of them.

use super::templates::Templates;
use crate::sql::Kind;

/// What follows `CREATE FUNCTION`.
pub const FUNCTIONS: &[&str] = &[
    "capped(v numeric, low numeric DEFAULT 0, high numeric DEFAULT 50.5) RETURNS numeric RETURN least(greatest(v, low), high)",
    "gross(numeric, numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT round($1 * (1 + $2), 2)'",
    "or_one(v numeric, w numeric) RETURNS numeric LANGUAGE sql STRICT AS 'SELECT coalesce(nullif(v, w), 1)'",
    "whole(v numeric) RETURNS bigint RETURN least(greatest(v, -1000), 1000)",
    "labelled(v numeric) RETURNS text RETURN 'number ' || v",
    "labelled(v text) RETURNS text RETURN 'text ' || v",
    "labelled(v date) RETURNS text RETURN labelled(extract(day FROM v))",
    "band(v numeric) RETURNS numeric LANGUAGE sql STABLE
     AS 'SELECT rate FROM (VALUES (0, 0.5), (3, 0.25), (20, 0.1)) AS bands (start, rate) WHERE start <= v ORDER BY start DESC'",
    "is_small(v numeric) RETURNS boolean LANGUAGE sql STRICT AS 'SELECT EXISTS (SELECT 1 FROM generate_series(1, 5) n WHERE n > v)'",
];

pub(super) fn calls_returning(kind: Kind) -> Option<Templates> {
    Some(match kind {
        Kind::Number => &[
            (2, "capped({n})"),
            (1, "capped({i}, {n})"),
            (1, "capped(high => {n}, v => {n})"),
            (2, "gross({n}, {n})"),
            (2, "or_one({n}, {i})"),
            (2, "band({n})"),
        ],
        Kind::Integer => &[(1, "whole({n})")],
        Kind::Text => &[(1, "labelled({i})"), (1, "labelled({t})"), (1, "labelled({d})")],
        Kind::Boolean => &[(1, "is_small({i})")],
        _ => return None,
    })
}
