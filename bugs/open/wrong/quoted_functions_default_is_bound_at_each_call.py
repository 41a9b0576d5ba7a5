"""The default of a function with a quoted body is read in the caller's time zone, and so is six hours off.

Promise: P135, P143. Only a quoted body is bound at each call; its defaults keep what they meant.
Cause: `Writer::definitions_for` (crates/tables/src/write_out.rs) and `stored_text` (crates/session/src/function.rs) take the whole definition for late-bound.
"""

import lab

SETUP = [
    "SET TIME ZONE 'Europe/Berlin'",
    "CREATE FUNCTION since(t timestamptz DEFAULT '2026-01-01 00:00') RETURNS numeric LANGUAGE sql AS 'SELECT extract(epoch FROM t)'",
]
CONTROLS = [
    "SELECT since()",
]
TRIGGER = [
    "SET TIME ZONE 'America/New_York'",
]
QUESTIONS = [
    "SELECT since()",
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
lab.verdict(shows, "a default takes the caller's zone")
