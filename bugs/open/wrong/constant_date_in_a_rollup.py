"""Under ROLLUP, an expression over a key that is a constant date differs in the totals.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: crates/language/src/bind/group.rs cannot tell which dates PostgreSQL computes when it plans.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (id int); INSERT INTO t VALUES (1)"
STATEMENTS = [
    "SELECT DATE '2026-01-01' + 1 IS NULL FROM t GROUP BY ROLLUP (DATE '2026-01-01' + 1) ORDER BY 1",
    "SELECT current_date IS NULL FROM t GROUP BY ROLLUP (current_date) ORDER BY 1",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = run(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(STATEMENTS)} totals differ")
