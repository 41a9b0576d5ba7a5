"""CREATE CAPTURE over a.fee(integer) fails because of b.fee(integer), which comes later in the path and is never called. 0.6 makes the capture.

It gets XX000 if that body's table is gone, and 0A000 if it reads a capture. If it reads a table, the capture pins that, and is stale after a write to it.
Promise: P135, P136. A call means one function.
Cause: `functions_for` (crates/tables/src/functions.rs) gives a typed call the definitions of all schemas, hidden ones too, and a capture takes the relations of them all.
Control: b.fee reads nothing.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()
    lab.must(
        sql,
        """CREATE SCHEMA a; CREATE SCHEMA b; SET search_path = a, b; CREATE TABLE t AS SELECT 1 AS n;
CREATE TABLE other (n integer); CREATE FUNCTION a.fee(x integer) RETURNS integer RETURN x * 2""",
    )
    lab.must(sql, "CREATE CAPTURE total AS SELECT max(n) AS n FROM t")

    def is_stale(body, before="SELECT 1", after="SELECT 1"):
        lab.must(sql, f"CREATE OR REPLACE FUNCTION b.fee(x integer) RETURNS integer LANGUAGE sql AS '{body}'; {before}")
        if lab.failed(made := lab.run(sql, "CREATE OR REPLACE CAPTURE fees AS SELECT fee(n) FROM t")):
            return made
        lab.must(sql, after)
        return lab.must(sql, "SELECT stale FROM whatif.captures WHERE name = 'a.fees'")[0][0]

    assert is_stale("SELECT 1") is False, "the control fails"
    got = [
        is_stale("SELECT n FROM total"),
        is_stale("SELECT n FROM other", after="INSERT INTO other VALUES (1)"),
        is_stale("SELECT n FROM other", before="DROP TABLE other"),
    ]
    print(*got, sep="\n")
lab.verdict(any(got), "a function that is never called stops a capture, or makes it stale")
