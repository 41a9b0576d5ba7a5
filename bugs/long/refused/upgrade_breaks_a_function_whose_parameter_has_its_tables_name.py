"""A function of 0.6 with `FROM customer WHERE id = customer` fails after the upgrade. So do its views, and its captures block PURGE. Nothing warns of it.

Promise: P24, P72, P94. What is stored keeps its meaning through an upgrade.
What happens: the view gets 0A000, and PURGE gets WI004 until the function is replaced and each capture refreshed. The capture is neither stale nor in doubt.
So does a capture of `SELECT id + 1 … GROUP BY ROLLUP (next(id))`, with 42803, and that one must be written anew.
So does a capture of `row_to_json(i) FROM ids() i`, for a function of one column, with 42883. PostgreSQL would have refused all three when they were made.
Cause: Scopes::parameter (language/src/bind/parameters.rs) and as_call (spelling.rs) apply to texts that 0.6 stored. The migration says nothing of a text that no longer binds.
Control: a function whose parameter has another name. All of it works before the upgrade.
"""

import os
import signal

import lab

EARLIER = os.environ["EARLIER"]  # the released program, 0.6

cluster = lab.Cluster(flags=["--memory-mib", "1024"])
cluster.program[0] = EARLIER

STEPS = ["TABLE v_{}", "PURGE TABLE {}"]
with cluster:
    sql = cluster.connect()
    for table, parameter in ("customer", "customer"), ("client", "wanted"):
        lab.must(sql, f"CREATE TABLE {table} (id integer, fee integer); INSERT INTO {table} VALUES (1, 5), (2, 6)")
        lab.must(
            sql,
            f"CREATE FUNCTION f_{table}({parameter} integer) RETURNS integer RETURN (SELECT fee FROM {table} WHERE id = {parameter})",
        )
        lab.must(sql, f"CREATE VIEW v_{table} AS SELECT f_{table}(1); CREATE CAPTURE c_{table} AS SELECT f_{table}(1)")
        for step in STEPS:
            lab.must(sql, step.format(table))
    lab.must(sql, "CREATE TABLE t (id) AS VALUES (1); CREATE FUNCTION next(k integer) RETURNS integer RETURN k + 1")
    (
        lab.must(sql, "CREATE CAPTURE rolled AS SELECT id + 1 AS n FROM t GROUP BY ROLLUP (next(id))"),
        lab.must(sql, "PURGE TABLE t"),
    )
    lab.must(
        sql,
        "CREATE TABLE p (id) AS VALUES (1); CREATE FUNCTION ids() RETURNS TABLE (id integer) LANGUAGE sql AS 'TABLE p'",
    )
    lab.must(sql, "CREATE CAPTURE objects AS SELECT row_to_json(i)::text FROM ids() i"), lab.must(sql, "PURGE TABLE p")
    cluster.kill(0, sig=signal.SIGTERM)
    del cluster.program[0]
    cluster.start(0), cluster.wait(0)
    sql = cluster.connect()
    print(lab.must(sql, "SELECT name, stale, reason FROM whatif.captures"))
    for step in STEPS:
        lab.must(sql, step.format("client"))
    outcomes = [
        lab.run(sql, step) for step in [step.format("customer") for step in STEPS] + ["PURGE TABLE t", "PURGE TABLE p"]
    ]
    print(*outcomes, sep="\n")
lab.verdict(any(map(lab.failed, outcomes)), "what 0.6 stored no longer binds")
