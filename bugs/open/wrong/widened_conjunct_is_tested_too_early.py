"""A DELETE or UPDATE whose WHERE widens an integer can succeed where PostgreSQL fails.

Promise: a change, real or in a scenario, has the outcome that it has in PostgreSQL, errors included.
What happens: in `10 / z > 1 AND id::bigint > b` PostgreSQL divides first, since the cast makes the other conjunct as dear. We do not.
Cause: language/src/bind/qualify.rs `cost` takes every widening to be free. PostgreSQL counts a call for one that is written out
(`i::bigint`, `f::float8`) or that a function needs (`coalesce(i, b)`, `mod(i, b)`).
"""
from lab import Cluster, must, postgres, rerun, run, same, verdict

TABLE = """CREATE TABLE t (id int, a int, z int, s text, b bigint);
INSERT INTO t VALUES (1, 5, 0, 'x', 9), (2, NULL, 1, '12', 9), (3, 2147483647, 2, NULL, 9)"""
CONDITIONS = [
    "10 / z > 1 AND id::bigint > b",
    "10 / z > 1 AND coalesce(id, b) > 1",
]
QUERY = "SELECT id FROM t ORDER BY 1"

with Cluster(flags=["--memory-mib", "1024"]) as cluster, postgres() as oracle:
    admin, bad = cluster.connect(), 0
    must(admin, TABLE), must(oracle, TABLE)
    for condition in CONDITIONS:
        change = f"DELETE FROM t WHERE {condition}"
        real, scenario, right = rerun(admin, change, QUERY), run(admin, f"WHAT IF ({change}) {QUERY}"), rerun(oracle, change, QUERY)
        print(f"{change}\n  for real: {real}\n  what if:  {scenario}\n  right:    {right}")
        bad += not (same(real, right) and same(scenario, right))
verdict(bad, f"{bad} of {len(CONDITIONS)} conditions with a cast are tested in another order than in PostgreSQL")
