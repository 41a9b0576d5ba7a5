"""A few rare uses of parentheses are syntax errors.

Promise: the SQL is PostgreSQL's, and docs/sql.md offers ROLLUP and INSERT.

Cause: the general parser, which crates/language/src/parse does not correct here.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (id int); INSERT INTO t VALUES (1)"
STATEMENTS = [
    "SELECT count(*) FROM t GROUP BY ROLLUP ((id + 1) * 2)",
    "SELECT id FROM ONLY (t)",
    "INSERT INTO t (VALUES (DEFAULT))",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = run(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(STATEMENTS)} statements are refused")
