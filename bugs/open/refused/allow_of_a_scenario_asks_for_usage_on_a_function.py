"""An analyst cannot ALLOW a named scenario that calls a function. The hint asks for USAGE on the function, which cannot be granted.

Promise: P138, P71. A function takes EXECUTE, which everybody has.
Cause: `lines_needed` (crates/capture/src/scenarios.rs) checks USAGE on all that the scenario has `used`, which now has functions and their tables.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        "CREATE TABLE t (v integer); INSERT INTO t VALUES (1); CREATE FUNCTION twice(x integer) RETURNS integer RETURN x * 2",
    )
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"), lab.must(admin, "GRANT SELECT ON t TO ann")
    ann = cluster.connect(user="ann", password="a long phrase")
    (
        lab.must(ann, "CREATE SCENARIO plain AS (UPDATE t SET v = v * 2)"),
        lab.must(ann, "CREATE SCENARIO calls AS (UPDATE t SET v = twice(v))"),
    )
    assert lab.run(ann, "WHAT IF (SCENARIO calls) TABLE t") == [(2,)], "the control fails"
    lab.must(ann, "CREATE CAPTURE first AS SELECT sum(v) FROM t ALLOW (SCENARIO plain)")
    got = lab.run(ann, "CREATE CAPTURE second AS SELECT sum(v) FROM t ALLOW (SCENARIO calls)")
    print(got)
lab.verdict(lab.failed(got), "ALLOW (SCENARIO …) is refused for a scenario that calls a function")
