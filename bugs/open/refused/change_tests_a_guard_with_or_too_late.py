"""A change fails on a row that its guard leaves out, if the guard is an OR whose branches share a condition.

Promise (docs/sql.md): an answer has one of the outcomes that PostgreSQL could give.

Cause: PostgreSQL takes the shared condition out before it orders by cost. crates/language/src/bind/qualify.rs does not.
"""

from lab import Cluster, must, postgres, rerun, run, same, verdict

CHANGE = "UPDATE t SET v = 2 WHERE (k BETWEEN 3 AND 5 OR k >= 3) AND 8 / k = 2"
QUERY = "SELECT v FROM t"

with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    for side in ours, oracle:
        must(side, "CREATE TABLE t (k integer, v integer); INSERT INTO t VALUES (0, 1), (4, 1)")
    must(ours, f"CREATE CAPTURE c AS {QUERY}")
    given = [run(ours, f"WHAT IF ({CHANGE}) SELECT v FROM c"), rerun(ours, CHANGE, QUERY)]
    right = must(oracle, f"{CHANGE}; {QUERY}")
print(f"as a scenario {given[0]}\nas a write    {given[1]}\nright         {right}")
verdict(not all(same(outcome, right) for outcome in given), "a change fails on a row that its guard leaves out")
