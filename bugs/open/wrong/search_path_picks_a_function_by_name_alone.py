"""With two schemas in the path, `fee(1)` calls `a.fee(numeric)`, though `b.fee(integer)` fits exactly.

Promise: P135, P12. A function gives PostgreSQL's results.
Cause: `SearchPath::qualify` (crates/tables/src/schemas.rs) settles a call's schema by its name alone. PostgreSQL compares the candidates of all schemas.
"""

import lab

SETUP = [
    "CREATE SCHEMA a; CREATE SCHEMA b",
    "CREATE FUNCTION a.fee(x numeric) RETURNS numeric RETURN x * 2",
    "CREATE FUNCTION b.fee(x integer) RETURNS numeric RETURN x * 3",
    "SET search_path = a, b",
]
CONTROLS = [
    "SELECT fee(1.5)",
]
QUESTIONS = [
    "SELECT fee(1)",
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
lab.verdict(shows, "the first schema's function is called, though another fits better")
