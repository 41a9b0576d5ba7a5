"""Under grouping sets, a key in another spelling is taken for the key.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: crates/language/src/bind/group.rs compares bound expressions, which have lost their spelling.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (k int); INSERT INTO t VALUES (1)"
STATEMENTS = [
    "SELECT mod(k, 2) FROM t GROUP BY ROLLUP (k, k % 2)",
    "SELECT CASE k WHEN 1 THEN 'one' END FROM t GROUP BY ROLLUP (k, k = 1)",
    "SELECT k + 0.5 FROM t GROUP BY ROLLUP (k, k::numeric)",
    "SELECT current_timestamp IS NULL FROM t GROUP BY ROLLUP (now())",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = run(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(STATEMENTS)} subtotals differ")
