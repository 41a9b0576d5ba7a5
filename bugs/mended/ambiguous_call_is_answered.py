"""With ov(date) and ov(float8), ov('20260101') is taken for a float. PostgreSQL gives 42725.

Promise: P135, P12. A call means what it means in PostgreSQL.
Cause: `Definition::fit` (crates/language/src/bind/inline.rs) prefers float8 and timestamptz for a quoted literal whatever the categories of the candidates are, and knows only `text` as a string.
"""

import lab

SETUP = [
    "CREATE FUNCTION ov(x date) RETURNS text RETURN 'date'",
    "CREATE FUNCTION ov(x float8) RETURNS text RETURN 'float'",
]
CONTROLS = [
    "SELECT ov(1), ov(date '20260101')",
]
QUESTIONS = [
    "SELECT ov('20260101')",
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
lab.verdict(shows, "an ambiguous call is answered")
