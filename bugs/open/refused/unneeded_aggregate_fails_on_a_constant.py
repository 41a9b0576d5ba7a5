"""A constant that fails in a filtered aggregate does so even where PostgreSQL's planner drops the aggregate.

Promise: an answer equals PostgreSQL's.

Cause: `folded_if_filtered` in crates/language/src/bind/aggregate.rs folds it as it is bound.
"""
from lab import differences, verdict

TABLES = "CREATE TABLE t (k integer); INSERT INTO t VALUES (1)"
STATEMENTS = [
    "SELECT CASE WHEN false THEN string_agg((1 / 0)::text, ',') FILTER (WHERE false) END FROM t",
    "SELECT CASE WHEN false THEN sum(1 / 0) FILTER (WHERE k > 0) END FROM t",
    "SELECT n FROM (SELECT count(*) AS n, string_agg((1 / 0)::text, ',') FILTER (WHERE k > 0) FROM t) q",
]

bad = differences(TABLES, STATEMENTS)
verdict(bad, f"{bad} of {len(STATEMENTS)} wrongly fail")
