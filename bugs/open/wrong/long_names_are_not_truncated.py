"""A name of over 63 bytes is not truncated.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: crates/language/src/parse/tokens.rs keeps names as they are written.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (id int); INSERT INTO t VALUES (1)"
STATEMENTS = [
    f"SELECT {'n' * 63}a FROM (SELECT id AS {'n' * 63}b FROM t) s",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for statement in STATEMENTS:
        got, right = run(ours, statement), must(oracle, statement)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(STATEMENTS)} names are not truncated")
