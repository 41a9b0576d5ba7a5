"""A sweep runs a statement's trace() again at each point, though it reads no input. Version 0.4 ran it once.

Promise: docs/sql.md: trace() and why_not() take only their own scenario, so no earlier statement can change their rows.
What happens: if the statement with the input comes first, the sweep takes many times as long as in the other order.
Cause: capture/src/explore/inputs.rs, steady_places stops at the first statement that reads an input, for these calls as
for questions.
"""
import lab

INPUT, TRACE = "UPDATE plans SET fee = fee + $x", "UPDATE plans SET fee = fee + (SELECT count(*) FROM trace({}))"
TRACE = TRACE.format("'kinds', 'kind = 1'")
ASK = "WHAT IF ({}; {}) SWEEP $x FROM 1 TO 300 TABLE fees"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans AS SELECT 1 AS fee")
    lab.must(db, "CREATE TABLE notes AS SELECT g, repeat('x', 200) || g AS note FROM generate_series(1, 400000) g")
    lab.must(db, "CREATE CAPTURE fees AS SELECT sum(fee) FROM plans ALLOW (ALL)")
    lab.must(db, """CREATE CAPTURE kinds AS SELECT g % 10 AS kind, count(*) FROM notes WHERE length(note) > 203
        GROUP BY 1 ALLOW (WHY NOT)""")
    right, quick = lab.timed(lab.must, db, ASK.format(TRACE, INPUT))  # the control
    got, slow = lab.timed(lab.must, db, ASK.format(INPUT, TRACE))
    assert got == right
    lab.verdict(slow > 5 * quick + 1, f"{slow} s, and {quick} s in the other order")
