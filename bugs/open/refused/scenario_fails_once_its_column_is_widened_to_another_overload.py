"""A named scenario with fee(n) gets 42883 "fee(numeric) does not exist" once n becomes a numeric, though that function exists. 0.6 answers.

REFRESH SCENARIO mends it.
Promise: P23. A scenario gives what its statements give under WHAT IF.
Cause: `bind` (crates/capture/src/scenarios.rs) records only the chosen overload, and a scenario, unlike a view, keeps no column from being retyped.
Control: the same statement, typed.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()
    for step in [
        "CREATE TABLE t AS SELECT 1 AS n",
        "CREATE FUNCTION fee(x integer) RETURNS integer RETURN 10; CREATE FUNCTION fee(x numeric) RETURNS integer RETURN 20",
        "CREATE SCENARIO raised AS (UPDATE t SET n = fee(n))",
        "ALTER TABLE t ALTER n TYPE numeric",
    ]:
        lab.must(sql, step)
    assert lab.run(sql, "WHAT IF (UPDATE t SET n = fee(n)) TABLE t") == [(20,)], "the control fails"
    print(got := lab.run(sql, "WHAT IF (SCENARIO raised) TABLE t"))
lab.verdict(got != [(20,)], "a scenario fails after its column is widened")
