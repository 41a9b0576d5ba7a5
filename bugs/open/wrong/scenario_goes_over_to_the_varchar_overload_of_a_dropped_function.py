"""A named scenario that calls label(text) answers by label(varchar) once its own function is dropped. It has to get 42883.

Promise: P137. A named scenario gets 42883 while its function is gone, and takes no other overload.
Cause: `function_known_as` (crates/tables/src/functions.rs) takes any f(varchar) for the heir of a recorded f(text), also where both were made today.
Control: the other overload is label(bpchar).
"""

import lab


def after_the_drop(other):
    with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
        sql = cluster.connect()
        for step in [
            "CREATE TABLE t AS SELECT 'a'::text AS name",
            "CREATE FUNCTION label(x text) RETURNS text RETURN 'of text'",
            "CREATE SCENARIO labelled AS (UPDATE t SET name = label(name))",
            f"CREATE OR REPLACE FUNCTION label(x {other}) RETURNS text RETURN 'of the other'",
            "DROP FUNCTION label(text)",
        ]:
            lab.must(sql, step)
        print(other, got := lab.run(sql, "WHAT IF (SCENARIO labelled) TABLE t"))
        return got


assert "42883" in after_the_drop("bpchar"), "the control fails"
lab.verdict("42883" not in after_the_drop("varchar"), "a scenario goes over to another overload")
