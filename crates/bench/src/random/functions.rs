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
    // Each of the rest shows an order that PostgreSQL fixes. `DISTINCT` makes a row that has none, as a table's.
    "rebuilt(a integer[]) RETURNS integer[] RETURN (SELECT array_agg(m) FROM (SELECT DISTINCT a AS list) s, unnest(list) m)",
    "padded(a integer[]) RETURNS integer[]
     RETURN (SELECT array_agg(m) FROM (SELECT DISTINCT a AS list) s LEFT JOIN unnest(list) m ON true)",
    "beside(a integer[]) RETURNS integer[] RETURN (SELECT array_agg(m) || array_agg(DISTINCT m) FROM unnest(a) m)",
    "falling(a integer[]) RETURNS SETOF integer LANGUAGE sql STRICT AS 'SELECT m FROM unnest(a) m ORDER BY m DESC'",
    "first_of(a integer[]) RETURNS integer RETURN (SELECT m FROM falling(a) m LIMIT 1)",
    "branched(a integer[]) RETURNS integer[] RETURN (WITH RECURSIVE r (n, depth) AS (SELECT 0, 0
     UNION ALL SELECT m, depth + 1 FROM r, unnest(a[1:3] || depth) m WHERE depth < 2) SELECT array_agg(n) FROM r)",
    "carried(a integer[]) RETURNS integer[] RETURN (WITH RECURSIVE r (n, depth) AS (SELECT unnest(a), 0 UNION ALL
     SELECT n, depth + (SELECT g FROM generate_series(1, 3) g WHERE g > depth ORDER BY g LIMIT 1) FROM r WHERE depth < 2)
     SELECT array_agg(n) FROM r)",
    "joined(a integer[]) RETURNS integer[] RETURN (SELECT array_agg(m) FROM (SELECT DISTINCT cardinality(a) AS k) o
     LEFT JOIN (SELECT cardinality(list) AS k, m FROM (SELECT DISTINCT a AS list) s, unnest(list) m) members USING (k))",
    "leading_member(a integer[]) RETURNS integer
     RETURN (SELECT unnest(list) FROM (SELECT DISTINCT a AS list) s ORDER BY cardinality(list) LIMIT 1)",
    "unseeded(a integer[]) RETURNS bigint RETURN (WITH RECURSIVE r (n) AS (SELECT m FROM unnest(a) m WHERE m > 4
     UNION (SELECT n - 1 FROM r WHERE n > 0 UNION SELECT 2)) SELECT sum(n) FROM r)",
];

pub(super) fn calls_in_order(kind: Kind) -> Option<Templates> {
    Some(match kind {
        Kind::Array => &[
            (3, "rebuilt({a})"),
            (1, "padded({a})"),
            (2, "beside({a})"),
            (1, "branched({a})"),
            (1, "carried({a})"),
            (1, "joined({a})"),
        ],
        Kind::Integer => {
            &[(2, "first_of({a})"), (1, "(rebuilt({a}))[1]"), (1, "leading_member({a})"), (1, "unseeded({a})")]
        }
        _ => return None,
    })
}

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
