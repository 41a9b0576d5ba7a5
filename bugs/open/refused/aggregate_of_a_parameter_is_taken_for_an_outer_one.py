"""A function whose body is `SELECT sum(k) FROM t`, for its parameter k, gets 0A000 when it is called with a column.

Promise: P135. A function of one query gives PostgreSQL's results.
Cause: `Definition::scope` (crates/language/src/bind/inline.rs) makes parameters outer columns, so crates/language/src/bind/aggregate.rs takes the sum for the caller's.
"""

import lab

SETUP = [
    "CREATE TABLE t (id integer); INSERT INTO t VALUES (1), (2), (3)",
    "CREATE FUNCTION total(k integer) RETURNS bigint LANGUAGE sql AS 'SELECT sum(k) FROM t'",
]
CONTROLS = [
    "SELECT total(5)",
]
QUESTIONS = [
    "SELECT total(id) FROM t",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()

    def agrees(question):
        got, right = lab.run(sql, question), lab.run(oracle, question)
        print(f"{question}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    for step in SETUP:
        lab.must(sql, step), lab.must(oracle, step)
    assert all(agrees(it) for it in CONTROLS), "the control fails"
    shows = not all([agrees(it) for it in QUESTIONS])
lab.verdict(shows, "an aggregate of a parameter is refused")
