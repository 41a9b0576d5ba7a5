"""Some valid SQL that we lack gets 42601, and not 0A000.

Promise: "What cannot be computed exactly is refused by name" (docs/sql.md).

Cause: `sqlparser` does not read these forms.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (k int, s text)"
STATEMENTS = [
    "SELECT k FROM t WHERE k BETWEEN ASYMMETRIC 1 AND 2",
    "SELECT k FROM t ORDER BY k USING <",
    "SELECT k FROM t GROUP BY DISTINCT ROLLUP (k), k",
    "SELECT k FROM t GROUP BY GROUPING SETS (k, GROUPING SETS (k, ()))",
    "SELECT 1 FROM t JOIN t u USING (k) AS j",
    "SELECT substring(s FOR 2 FROM 1) FROM t",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = run(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += not same(got, right) and "0A000" not in got
verdict(bad, f"{bad} of {len(STATEMENTS)} are wrongly refused")
