"""A DELETE or UPDATE tests a few kinds of conjunct in another order than PostgreSQL, and so fails otherwise.

Promise: a change, real or in a scenario, has the outcome that it has in PostgreSQL, errors included.

Cause: crates/language/src/bind/qualify.rs counts the operators that the binder has written these forms out as.
"""
from lab import Cluster, must, postgres, rerun, same, verdict

TABLE = "CREATE TABLE t (id int, z int); INSERT INTO t VALUES (1, 0)"
CONDITIONS = ["(10 / z) IS NULL AND (+id) IS NULL", "(id, z) > (5, 0) AND (10 / z + z) IS NULL"]

with Cluster() as cluster, postgres() as oracle:
    ours, bad = cluster.connect(), 0
    must(ours, TABLE), must(oracle, TABLE)
    for condition in CONDITIONS:
        got, right = (rerun(side, f"DELETE FROM t WHERE {condition}", "SELECT id FROM t") for side in (ours, oracle))
        print(f"{condition}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(CONDITIONS)} conditions are tested in another order than in PostgreSQL")
