"""A constant fails in a column that nothing reads, if its subquery limits or picks its rows.

Promise: an answer equals PostgreSQL's.

Cause: ties are broken by all columns, so `without_unread_failures` in crates/language/src/build/mod.rs leaves it.
"""
from lab import differences, verdict

STATEMENTS = ["SELECT n FROM (SELECT k AS n, 1 / 0 FROM t LIMIT 1) q", "SELECT n FROM (SELECT DISTINCT ON (k) k AS n, 1 / 0 FROM t) q"]

bad = differences("CREATE TABLE t (k integer); INSERT INTO t VALUES (1)", STATEMENTS)
verdict(bad, f"{bad} of {len(STATEMENTS)} wrongly fail")
