"""Under grouping sets, a key in another spelling is not found where PostgreSQL finds it.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: crates/language/src/bind/group.rs compares bound expressions, and PostgreSQL those that its planner has rewritten.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (k int, d timestamp); INSERT INTO t VALUES (1, '2026-01-01')"
STATEMENTS = [
    "SELECT k + (1 + 1) FROM t GROUP BY ROLLUP (k, k + 2)",
    "SELECT k <> 1 FROM t GROUP BY ROLLUP (k, NOT k = 1)",
    "SELECT d AT TIME ZONE 'UTC' FROM t GROUP BY ROLLUP (d, d::timestamptz)",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = run(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(STATEMENTS)} subtotals differ")
