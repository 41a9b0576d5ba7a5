"""A view's `fee(1)` goes over to fee(integer, integer), which it calls elsewhere, once that is given a default.

Promise: P137. A view takes no other overload than it was made with.
Cause: `Transaction::functions_as_stored` (crates/tables/src/functions.rs) keeps one list of functions for the whole text, and picks among them again at each reading.
"""

import lab

SETUP = [
    "CREATE FUNCTION fee(x numeric) RETURNS numeric RETURN x * 2",
    "CREATE FUNCTION fee(x integer, extra integer) RETURNS numeric RETURN x * 100 + extra",
    "CREATE VIEW fees AS SELECT fee(1) AS plain, fee(1, 2) AS with_extra",
]
CONTROLS = [
    "TABLE fees",
]
TRIGGER = [
    "CREATE OR REPLACE FUNCTION fee(x integer, extra integer DEFAULT 0) RETURNS numeric RETURN x * 100 + extra",
]
QUESTIONS = [
    "TABLE fees",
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
    for step in TRIGGER:
        lab.must(sql, step), lab.must(oracle, step)
    shows = not all([agrees(it) for it in QUESTIONS])
lab.verdict(shows, "a view's call goes over to another overload")
