"""Under ROLLUP, a call whose body equals another key is merged with that key, and the subtotals show a value in the place of NULL.

Promise: P135, P12. A function gives PostgreSQL's results.
Cause: `Binder::inlined` (crates/language/src/bind/inline.rs) puts the body in the call's place before grouping keys are matched, so a call is taken for its body.
"""

import lab

SETUP = [
    "CREATE TABLE t (id integer); INSERT INTO t VALUES (1), (2), (3)",
    "CREATE FUNCTION same(k integer) RETURNS integer RETURN k",
    "CREATE FUNCTION next(k integer) RETURNS integer RETURN k + 1",
]
CONTROLS = [
    "SELECT next(id), count(*) FROM t GROUP BY id, ROLLUP (next(id))",
]
QUESTIONS = [
    "SELECT same(id), count(*) FROM t GROUP BY id, ROLLUP (same(id))",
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
lab.verdict(shows, "a call is merged with another grouping key")
