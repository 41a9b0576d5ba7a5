"""Of equal numbers in a sorted subquery, GROUP BY, DISTINCT, min and max may keep another than every plan of PostgreSQL's does.

Promise: "the same digits" (README.md). It lets us keep either, but as one of the outcomes that PostgreSQL can have.

Cause: `group_by_value` in crates/language/src/build/mod.rs folds the rows in no order.
"""
from lab import Cluster, must, postgres, verdict

TABLES = "CREATE TABLE t (id int, x numeric); INSERT INTO t VALUES (1, 1.0), (2, 1.00)"
STATEMENTS = [
    f"SELECT kept::text FROM (SELECT {item} AS kept FROM (SELECT x FROM t ORDER BY id {direction}) sorted {grouping}) groups"
    for item, grouping in [("x", "GROUP BY x"), ("max(x)", "")] for direction in ["ASC", "DESC"]
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = must(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += got != right
verdict(bad, f"{bad} of {len(STATEMENTS)} have other trailing zeros")
