"""`generate_series` is refused in the select list of `DISTINCT ON`.

Promise: "`SELECT` has … `DISTINCT ON` … and `generate_series`" (docs/sql.md).

Cause: crates/language/src/bind/select.rs cannot make the series after it has picked the rows.
"""
from lab import differences, verdict

TABLES = "CREATE TABLE t (id int); INSERT INTO t VALUES (1), (2), (2)"
STATEMENTS = [
    "SELECT DISTINCT ON (id) generate_series(1, id) FROM t ORDER BY id",
    "SELECT DISTINCT ON (n) generate_series(1, id) AS n, id FROM t ORDER BY n, id",
]

bad = differences(TABLES, STATEMENTS)
verdict(bad, f"{bad} of {len(STATEMENTS)} are wrongly refused")
