"""In a function's body, `$1` reads a subquery's column in the place of the argument: 44 becomes 40.

Promise: P135, P12. A function gives PostgreSQL's results.
Cause: `with_named_placeholders` (crates/language/src/function.rs) turns `$1` into the name "$1". A subquery that selects it then has a column of that name, which hides the parameter.
"""

import lab

SETUP = [
    "CREATE FUNCTION named(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT $1 * 10 FROM (SELECT $1::integer AS whole) q'",
    "CREATE FUNCTION tenfold(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT $1 * 10 FROM (SELECT $1::integer) q'",
]
CONTROLS = [
    "SELECT named(4.4)",
]
QUESTIONS = [
    "SELECT tenfold(4.4)",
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
lab.verdict(shows, "$1 is taken for a column")
