"""Under several grouping sets, a key that is an AND is not found inside a wider AND, and the query gets 42803.

Promise: ROLLUP is as in PostgreSQL, or refused by name (docs/sql.md).

Cause: conditions are split into their operands, and put together again only where there is one grouping set.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (k int, b bool, e bool); INSERT INTO t VALUES (2, true, true)"
STATEMENTS = ["SELECT k > 1 AND (b AND e) FROM t GROUP BY ROLLUP (b AND e, k)"]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = run(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += not same(got, right) and "0A000" not in got
verdict(bad, f"{bad} of {len(STATEMENTS)} are wrongly refused")
